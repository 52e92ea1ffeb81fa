//! Who reads the other copies' messages.
//!
//! As a rule one of two threads does, and at a follower it syncs the entries too. If that sync keeps it, the other takes
//! over. A light leader's kernel [borrows](super::Loan) the job, since it is the one that waits for the answers. The copy's
//! clock then reads what is waiting before each tick, and ends the loan if the kernel is stuck.
//!
//! Any thread may read at any time, so it does no harm that one hears late that it is off duty.

use std::{
    io::{self, ErrorKind},
    mem::{MaybeUninit, replace},
    os::fd::OwnedFd,
    sync::{
        Arc, Mutex, OnceLock,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    thread::{self, Thread},
};

use rustix::event::{
    Timespec,
    epoll::{self, CreateFlags, EventFlags},
};
use vatkeep_copies::{Inlet, ReaderSync};

use super::wire::{Arrivals, Wire};
use crate::{
    connect::Stream,
    outlets::{MODULE, RAFT, Word, is_about_wires},
    shared::{Shared, lock},
};

/// Besides the two threads' numbers.
const KERNEL: usize = 2;
/// Messages that never stop must not put off the sync, or the caller's other work, for ever.
const MOST_ROUNDS: usize = 16;
const EVENTS_AT_ONCE: usize = 16;

pub(crate) struct Readers {
    shared: Arc<Shared>,
    pub(super) epoll: Arc<OwnedFd>,
    wires: Mutex<Vec<Arc<Wire>>>,
    threads: OnceLock<[Thread; 2]>,
    on_duty: AtomicUsize,
    /// The thread that began the last sync, and may still be in it.
    syncer: AtomicUsize,
    /// The turn that the kernel was in at the last tick.
    kernels_turn: Mutex<Option<u64>>,
}

impl Readers {
    pub fn new(shared: Arc<Shared>) -> io::Result<Arc<Self>> {
        Ok(Arc::new(Self {
            shared,
            epoll: Arc::new(epoll::create(CreateFlags::CLOEXEC)?),
            wires: Mutex::default(),
            threads: OnceLock::new(),
            on_duty: 0.into(),
            syncer: 1.into(),
            kernels_turn: Mutex::default(),
        }))
    }

    /// The threads last as long as the process.
    pub(super) fn start(self: &Arc<Self>, inlet: &Inlet) {
        let start = |number| {
            let (readers, inlet) = (self.clone(), inlet.clone());
            vatkeep_store::spawn("copies", move || readers.serve(number, &inlet)).thread().clone()
        };
        self.threads.get_or_init(|| [0, 1].map(start));
    }

    pub(super) fn wire(&self, copy: u64, stream: Stream, preface: &[u8]) -> io::Result<Arc<Wire>> {
        Wire::new(copy, stream, preface, self.epoll.clone()).map(Arc::new)
    }

    /// From now until it ends.
    pub(super) fn watch(&self, wire: &Arc<Wire>) {
        lock(&self.wires).push(wire.clone());
        if wire.watch().is_err() {
            self.forget(wire);
        }
    }

    /// Returns whether the other copy may have gone.
    fn forget(&self, wire: &Arc<Wire>) -> bool {
        let was_open = lock(&self.wires).extract_if(.., |it| Arc::ptr_eq(it, wire)).count() > 0;
        let was_needed = self.shared.outlets.close(wire);
        wire.end();
        was_open && was_needed && !wire.is_retired()
    }

    fn serve(&self, number: usize, inlet: &Inlet) {
        loop {
            if self.on_duty.load(SeqCst) != number {
                thread::park();
            } else if let (Some(sync), _) = self.read(inlet, None) {
                self.syncer.store(number, SeqCst);
                sync.run();
            }
        }
    }

    /// It leaves any sync to the copy's own thread. Returns whether more may be waiting.
    pub(super) fn read_waiting(&self, inlet: &Inlet) -> bool {
        self.read(inlet, Some(Timespec::default())).1
    }

    fn read(&self, inlet: &Inlet, mut patience: Option<Timespec>) -> (Option<ReaderSync>, bool) {
        let (mut sync, mut events) = (None, [MaybeUninit::uninit(); EVENTS_AT_ONCE]);
        for _ in 0..MOST_ROUNDS {
            let timeout = patience.replace(Timespec::default());
            let Ok((events, room)) = epoll::wait(&self.epoll, &mut events, timeout.as_ref()) else {
                continue;
            };
            let mut has_more = room.is_empty();
            for &mut epoll::Event { flags, data, .. } in events {
                let wire = lock(&self.wires).iter().find(|wire| wire.token() == data.u64()).cloned();
                let Some(wire) = wire else { continue };
                if flags.contains(EventFlags::OUT) {
                    wire.resume();
                }
                match wire.read(|arrivals| self.hear(&wire, arrivals, inlet, &mut sync)) {
                    Ok(is_full) => has_more |= is_full || flags.contains(EventFlags::RDHUP),
                    Err(_) if self.forget(&wire) => inlet.lost(wire.copy),
                    Err(_) => {}
                }
            }
            if !has_more {
                return (sync, false);
            }
        }
        (sync, true)
    }

    fn hear(
        &self,
        wire: &Arc<Wire>,
        Arrivals { messages, is_arriving }: Arrivals,
        inlet: &Inlet,
        sync: &mut Option<ReaderSync>,
    ) -> io::Result<()> {
        let is_for_core = |&(kind, message): &(u8, &[u8])| {
            kind == RAFT && !is_about_wires(message) && Word::decode(message).is_none()
        };
        for &(kind, message) in messages.iter().filter(|it| !is_for_core(it)) {
            match kind {
                RAFT if let Some(word) = Word::decode(message) => self.hear_of_module(wire, word),
                RAFT => self.shared.outlets.hear(wire, message),
                MODULE => {
                    let (compiler, module) = (self.shared.compiler.clone(), message.to_vec());
                    self.shared.side.spawn_blocking(move || drop(compiler.prepare(&module)));
                }
                _ => return Err(ErrorKind::InvalidData.into()),
            }
        }
        if is_arriving {
            inlet.arriving(wire.copy);
        } else if let Some(due) = inlet.receive(messages.iter().filter(|it| is_for_core(it)).map(|it| it.1)) {
            *sync = Some(due);
        }
        Ok(())
    }

    fn hear_of_module(&self, wire: &Arc<Wire>, word: Word) {
        let Word::Offer(code) = word else { return self.shared.outlets.hear_answer(wire, word) };
        let (compiler, wire) = (self.shared.compiler.clone(), wire.clone());
        self.shared.side.spawn_blocking(move || {
            let answer = if compiler.prepare_compiled(code) { Word::Has(code) } else { Word::Lacks(code) };
            wire.send(RAFT, answer.encode());
        });
    }

    /// See [`vatkeep_copies::Post::relieve_reader`].
    pub fn relieve(&self) {
        self.take_over_from(self.syncer.load(SeqCst));
    }

    fn take_over_from(&self, reader: usize) {
        let free = 1 - self.syncer.load(SeqCst);
        if self.on_duty.compare_exchange(reader, free, SeqCst, SeqCst).is_ok() {
            self.threads.wait()[free].unpark();
        }
    }

    /// See [`vatkeep_copies::Post::before_tick`].
    pub fn before_tick(&self, inlet: &Inlet) {
        if self.is_lent() {
            let [turn, _] = self.shared.mailbox.work_in_hand();
            let is_stuck = replace(&mut *lock(&self.kernels_turn), turn) == turn && turn.is_some();
            if self.read_waiting(inlet) || is_stuck {
                self.take_back();
            }
        }
    }

    pub(super) fn lend(&self) {
        self.on_duty.store(KERNEL, SeqCst);
    }

    pub(super) fn is_lent(&self) -> bool {
        self.on_duty.load(SeqCst) == KERNEL
    }

    pub(super) fn take_back(&self) {
        self.take_over_from(KERNEL);
    }
}

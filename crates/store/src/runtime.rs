//! What a node sees of its store, whether the kernel has one copy or three, and the threads that serve one copy.
//!
//! Events come in order. Every [`Event::Durable`] and [`Event::Checkpointed`] belongs to the tenure that the last
//! [`Event::Lead`] began, and none comes between [`Event::Stopped`] and the next tenure.

use std::{
    sync::Arc,
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use parking_lot::{Condvar, Mutex};

use crate::{Disk, Error, Options, Position, Result, Store};

/// The pause before a failed store is opened again, and between looks for space on a full disk.
const RETRY: Duration = Duration::from_millis(250);

pub enum Event {
    /// Boot a kernel.
    Lead(Tenure),
    /// The log is free for another record, though this ticket still waits for the other copies. It lets nothing leave.
    Written { ticket: u64 },
    /// Outputs that wait for this ticket, or an earlier one, may leave.
    Durable { ticket: u64, sync_time: Duration },
    /// Call [`crate::Reader::advance`], then tell the kernel.
    Checkpointed,
    /// While true, refuse new work.
    SpaceLow(bool),
    /// See [`Store::damage`].
    Damage(Option<Error>),
    /// Drop the kernel, its reader and every output that it still holds. Unless `fatal`, a new tenure may follow.
    Stopped { why: String, fatal: bool },
    /// The number of the other copy that leads, if one is known to. It never comes during a tenure.
    Follow { leader: Option<u64> },
    /// What the copy that leads gave to [`Append::set_incarnation`].
    Incarnation(u64),
}

/// Called on the store's threads, so it should only queue the event.
pub type Events = Arc<dyn Fn(Event) + Send + Sync>;

/// One kernel's time in charge of the log.
pub struct Tenure {
    /// For [`Store::recover`], backups and figures. Append only through `log`.
    pub store: Store,
    /// The store is a backup or a copy.
    pub copied: bool,
    /// Until an [`Event::SpaceLow`] says otherwise.
    pub is_space_low: bool,
    /// What the copies knew, if there are any, and when.
    pub dating: Option<(crate::Dating, Instant)>,
    pub log: Box<dyn Append>,
}

/// It blocks, and reports by an [`Event`].
pub type DueSync = Box<dyn FnOnce() + Send>;

/// Tickets count from 1 in each tenure. Once the tenure has ended, calls do nothing.
pub trait Append: Send {
    fn append(&mut self, record: Vec<u8>) -> u64;
    /// Like `append`, but it may leave the sync to the caller, which saves waking two threads.
    fn append_here(&mut self, record: Vec<u8>) -> (u64, Option<DueSync>) {
        (self.append(record), None)
    }
    /// Like `append`, for when another record or a barrier follows at once and can carry this one with it.
    fn stage(&mut self, record: Vec<u8>) -> u64;
    /// The ticket for outputs that have no record of their own. With one copy it is the last ticket, which may be
    /// durable already or zero. With three it also proves that this copy still leads.
    fn barrier(&mut self) -> u64;
    /// Like `barrier`, as `append_here` is like `append`. Its [`DueSync`] stands for any earlier one too.
    fn barrier_here(&mut self) -> (u64, Option<DueSync>) {
        (self.barrier(), None)
    }
    /// Tells any other copies which incarnation the kernel runs as. Its boot's record must be durable.
    fn set_incarnation(&mut self, _incarnation: u64) {}
    /// Tells any other copies that the kernel's members know of no later history, so its successors need not ask them.
    fn note_mustered(&mut self) {}
    /// Ends the tenure because a read failed.
    fn fail(&mut self, error: Error);
}

/// Work for one thread: it sleeps until told, and stops when told.
#[derive(Default)]
struct Bell {
    state: Mutex<Ring>,
    changed: Condvar,
}

#[derive(Default)]
struct Ring {
    rung: bool,
    failure: Option<Error>,
    stop: bool,
}

impl Bell {
    fn ring(&self, change: impl FnOnce(&mut Ring)) {
        let mut state = self.state.lock();
        state.rung = true;
        change(&mut state);
        drop(state);
        self.changed.notify_one();
    }

    fn fail(&self, error: Error) {
        self.ring(|ring| ring.failure = ring.failure.take().or(Some(error)));
    }

    /// Returns whether to go on.
    fn wait(&self) -> Result<bool> {
        let mut state = self.state.lock();
        self.changed.wait_while(&mut state, |ring| !ring.rung && !ring.stop);
        state.rung = false;
        state.failure.take().map_or(Ok(!state.stop), Err)
    }

    /// Like `wait`, for a thread that is never told of a failure.
    fn wait_for(&self, time: Duration) -> bool {
        let mut state = self.state.lock();
        self.changed.wait_while_for(&mut state, |ring| !ring.rung && !ring.stop, time);
        state.rung = false;
        !state.stop
    }

    /// Returns whether to go on.
    fn pause(&self, time: Duration) -> bool {
        let mut state = self.state.lock();
        self.changed.wait_while_for(&mut state, |ring| !ring.stop, time);
        !state.stop
    }
}

fn maintain(syncer: &Syncer) -> Result<()> {
    let (Syncer { store, maintainer: bell, events: report, .. }, began) = (syncer, Instant::now());
    loop {
        let damage = store.damage();
        store.set_time(began.elapsed().as_micros() as u64);
        let moved = store.maintain()?;
        if moved {
            report(Event::Checkpointed);
        }
        syncer.report_space();
        if store.damage() != damage {
            report(Event::Damage(store.damage()));
        }
        let go_on = match (moved, store.is_space_low()) {
            (true, _) => bell.pause(Duration::ZERO),
            (false, true) => bell.wait_for(RETRY),
            (false, false) => bell.wait_for(Duration::from_micros(store.upkeep_due_in_us())),
        };
        if !go_on {
            return Ok(());
        }
    }
}

/// A kernel's only copy: a thread that syncs whatever has gathered, and one that checkpoints. After a disk failure it
/// opens the store again by itself. Dropping it syncs what was appended and waits for both threads.
pub struct Solo {
    bell: Arc<Bell>,
    thread: Option<JoinHandle<()>>,
}

impl Solo {
    /// Fails at once if the store is damaged, of another format or one of several copies. A full or failing disk is waited for.
    pub fn start(disk: Arc<dyn Disk>, options: Options, events: Events) -> Result<Self> {
        let open = move || match Store::open(disk.clone(), options)? {
            store if store.ballot().is_empty() => Ok(store),
            _ => Err(Error::OneOfSeveral),
        };
        let mut opened = match open() {
            Err(error) if error.is_lasting() => return Err(error),
            opened => opened,
        };
        let bell = Arc::new(Bell::default());
        let its_bell = bell.clone();
        let thread = spawn("sync", move || {
            let (mut reported, mut reached, mut wanted_bytes) = (None, Position::default(), None);
            loop {
                let result = opened.and_then(|store| {
                    refuse_if_behind(&store, reached)?;
                    store.commit(store.last().index);
                    match wanted_bytes {
                        Some(bytes) if !await_room(&store, bytes, &its_bell)? => return Ok(()),
                        Some(_) => {}
                        None => store.look_for_space()?,
                    }
                    reported = None;
                    let was_low = store.is_space_low();
                    let served = serve(store.clone(), &its_bell, &events);
                    reached = store.durable();
                    // A kernel that did not know of the shortage may do without the records that failed.
                    let bytes = if was_low { store.refused_bytes() } else { 0 };
                    wanted_bytes = served.as_ref().is_err_and(Error::is_disk_full).then_some(bytes);
                    store.close(
                        served.clone().err().unwrap_or(std::io::Error::other("the store was closed").into()),
                    );
                    served
                });
                let Err(error) = result else { return };
                if reported.replace(error.clone()).as_ref() != Some(&error) {
                    events(Event::Stopped { why: error.to_string(), fatal: error.is_lasting() });
                }
                if error.is_lasting() || !its_bell.pause(RETRY) {
                    return;
                }
                opened = open();
            }
        });
        Ok(Self { bell, thread: Some(thread) })
    }
}

impl Drop for Solo {
    fn drop(&mut self) {
        stop(&self.bell, &mut self.thread);
    }
}

/// A volume that has failed may come back as an old image, or empty. No later process could tell, so it is marked.
fn refuse_if_behind(store: &Store, reached: Position) -> Result<()> {
    if store.holds(reached) {
        return Ok(());
    }
    store.set_copied(true)?;
    let why = "it has come back without records that were confirmed. Bring those back, or restart the kernel to \
               treat what is there as a backup";
    Err(std::io::Error::other(why).into())
}

/// A kernel that booted without room for its records would only fail again. Returns whether to go on.
fn await_room(store: &Store, bytes: u64, bell: &Bell) -> Result<bool> {
    loop {
        match store.make_room(bytes) {
            Err(error) if error.is_disk_full() && !store.has_failed() => {}
            made => return made.map(|()| true),
        }
        if !bell.pause(RETRY) {
            return Ok(false);
        }
    }
}

/// Runs one tenure.
fn serve(store: Store, bell: &Arc<Bell>, events: &Events) -> Result<()> {
    let (base, is_space_low) = (store.last().index, store.is_space_low());
    bell.state.lock().failure = None;
    let syncer = Arc::new(Syncer {
        store: store.clone(),
        base,
        durable: Mutex::new(Some(base)),
        was_space_low: Mutex::new(is_space_low),
        events: events.clone(),
        bell: bell.clone(),
        maintainer: Bell::default(),
    });
    let log = Box::new(SoloLog { syncer: syncer.clone(), last_ticket: 0, has_staged: false });
    events(Event::Lead(Tenure { copied: store.is_copied(), is_space_low, dating: None, store, log }));
    let its_syncer = syncer.clone();
    let mut maintainer = Some(spawn("checkpoint", move || {
        if let Err(error) = maintain(&its_syncer) {
            its_syncer.bell.fail(error);
        }
    }));
    let result = loop {
        match bell.wait().and_then(|go_on| syncer.sync().map(|()| go_on)) {
            Ok(true) => {}
            ending => break ending.map(drop),
        }
    };
    *syncer.durable.lock() = None;
    stop(&syncer.maintainer, &mut maintainer);
    result
}

struct Syncer {
    store: Store,
    /// The index before the tenure's first.
    base: u64,
    /// `None` once the tenure has ended, after which the files may belong to another `Store`.
    durable: Mutex<Option<u64>>,
    /// What the kernel was last told.
    was_space_low: Mutex<bool>,
    events: Events,
    bell: Arc<Bell>,
    maintainer: Bell,
}

impl Syncer {
    fn fail(&self, error: Error) {
        if self.durable.lock().take().is_some() {
            self.bell.fail(error);
        }
    }

    fn report_space(&self) {
        let mut was_low = self.was_space_low.lock();
        if std::mem::replace(&mut *was_low, self.store.is_space_low()) != *was_low {
            (self.events)(Event::SpaceLow(*was_low));
        }
    }

    fn sync(&self) -> Result<()> {
        let Some(durable) = &mut *self.durable.lock() else { return Ok(()) };
        let began = Instant::now();
        let synced = self.store.sync()?;
        self.report_space();
        if synced > std::mem::replace(durable, synced) {
            // Committed first, so that a backup holds all that anyone has been told.
            self.store.commit(synced);
            (self.events)(Event::Durable { ticket: synced - self.base, sync_time: began.elapsed() });
            if self.store.needs_maintenance() {
                self.maintainer.ring(|_| {});
            }
        }
        Ok(())
    }
}

struct SoloLog {
    syncer: Arc<Syncer>,
    last_ticket: u64,
    has_staged: bool,
}

impl Append for SoloLog {
    fn stage(&mut self, record: Vec<u8>) -> u64 {
        self.last_ticket = self.syncer.store.append_record(record) - self.syncer.base;
        self.has_staged = true;
        self.last_ticket
    }

    fn append(&mut self, record: Vec<u8>) -> u64 {
        self.stage(record);
        self.barrier()
    }

    fn append_here(&mut self, record: Vec<u8>) -> (u64, Option<DueSync>) {
        let (ticket, syncer) = (self.stage(record), self.syncer.clone());
        self.has_staged = false;
        let sync = move || syncer.sync().unwrap_or_else(|error| syncer.fail(error));
        (ticket, Some(Box::new(|| abort_on_panic(sync))))
    }

    fn barrier(&mut self) -> u64 {
        if std::mem::take(&mut self.has_staged) {
            self.syncer.bell.ring(|_| {});
        }
        self.last_ticket
    }

    fn fail(&mut self, error: Error) {
        self.syncer.fail(error);
    }
}

/// Starts a thread whose panic ends the process, rather than leave a kernel that answers nothing and never restarts.
pub fn spawn(name: &str, run: impl FnOnce() + Send + 'static) -> JoinHandle<()> {
    let run = || abort_on_panic(run);
    thread::Builder::new().name(name.into()).spawn(run).expect("the system can start a thread")
}

fn abort_on_panic(run: impl FnOnce()) {
    if std::panic::catch_unwind(std::panic::AssertUnwindSafe(run)).is_err() {
        std::process::abort();
    }
}

fn stop(bell: &Bell, thread: &mut Option<JoinHandle<()>>) {
    bell.ring(|ring| ring.stop = true);
    if let Some(thread) = thread.take() {
        thread.join().expect("a panic in the thread aborts the process");
    }
}

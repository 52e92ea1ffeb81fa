//! A [`Core`] on four threads: one syncs, one checkpoints, one reads for other copies, and one keeps time.
//!
//! No thread owns the core. Whoever has something for it (a connection, a finished sync, an idle kernel) takes the
//! lock and queues the outputs before letting go, which keeps them in order and costs no hop between threads. Sockets
//! are written after that. A busy kernel takes no lock and writes no socket: it leaves its records in an inbox.
//! A follower with a quick disk syncs on the thread that read the entries.
//!
//! A disk that hangs can do so under the lock. So nothing that the kernel's thread calls waits long for it, and that
//! thread stays free to redirect clients and to say what is wrong.

use std::{
    hash::{BuildHasher, RandomState},
    sync::{Arc, OnceLock},
    thread::{self, JoinHandle, Thread},
    time::{Duration, Instant},
};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use vatkeep_store::{Append, Disk, Error, Event, Events, Options, Store, Tenure, spawn};

use crate::{Config, Core, InHand, Job, Lane, Output, Packets, Status, Trouble};

/// A sync that takes longer is left to the sync thread next time, so that messages are read meanwhile.
const QUICK_SYNC: Duration = Duration::from_millis(5);
/// How long a status and a hand-over wait for the core's lock.
const STATUS_PATIENCE: Duration = Duration::from_millis(10);
const HAND_OVER_PATIENCE: Duration = Duration::from_secs(1);
/// How often the status is saved for those who cannot get the lock, and the age at which that shows a hung disk.
const STATUS_GAP: Duration = Duration::from_millis(500);
const HUNG: Duration = Duration::from_millis(2500);

/// A copy's way out. None of these may wait for a socket or a disk: heartbeats would wait too.
pub trait Post: Send + Sync {
    /// Queues a message for the copy with this number, or drops it. It is called under the core's lock.
    fn queue(&self, to: u64, message: Bytes);
    /// Starts to send what is queued for that copy.
    fn flush(&self, to: u64);
    /// See [`Output::Redial`].
    fn redial(&self, to: u64);
    /// See [`Core::count_packets`].
    fn take_packets(&self) -> Vec<(u64, Packets)>;
    /// For the operator's log.
    fn note(&self, text: String);
    /// See [`Core::set_notice`]. It is called under the core's lock.
    fn notice(&self, bytes: Bytes);
    /// See [`Core::send_errand`]. It is called under the core's lock.
    fn errand(&self, bytes: Bytes);
    /// See [`Output::StandBy`]. It is called under the core's lock, in order with the events.
    fn stand_by(&self, log: Option<(Store, u64)>);
    /// See [`Core::watch_kernel`].
    fn work_in_hand(&self) -> InHand;
    /// See [`Core::watch_certificate`].
    fn has_certificate_expired(&self) -> bool;
    /// Called within [`Copies::receive`], it runs `job` on that thread once no more messages are waiting. Called from
    /// elsewhere, it wakes a spare thread, which runs `job` and takes over the reading if the first is stuck.
    fn run_by_reader(&self, job: Box<dyn FnOnce() + Send>);
}

/// Dropping it waits for its own threads' disk work.
pub struct Copies {
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<()>>,
}

struct Shared {
    began: Instant,
    state: Mutex<State>,
    inbox: Mutex<Inbox>,
    last_status: Mutex<(Instant, Status)>,
    last_durable: Mutex<Instant>,
    threads: OnceLock<Threads>,
    events: Events,
    post: Arc<dyn Post>,
}

struct Threads {
    sync: Thread,
    maintain: Thread,
    read: Thread,
    clock: Thread,
}

struct State {
    /// `None` once stopped, so that a tenure that is still held keeps no file open.
    core: Option<Core>,
    last_sync_time: Duration,
    /// Since when the next sync has been the reader's to make.
    reader_syncs_since: Option<Instant>,
    /// The core's, after its last step. The clock's thread must hear if that comes forward.
    wake_at_us: u64,
}

/// What the kernel has asked for and the core has yet to see. It is emptied only under the core's lock.
#[derive(Default)]
struct Inbox {
    /// Each is a tenure and its records. No records make a barrier.
    appends: Vec<(u64, Vec<Vec<u8>>)>,
    chores: Vec<Chore>,
    /// Otherwise the sync thread empties the inbox, since it would have to be woken for these records anyway.
    is_syncing: bool,
}

type Chore = Box<dyn FnOnce(&mut Core) + Send>;

impl Copies {
    /// `events` is called under a lock, so it must only queue.
    pub fn start(
        disk: Arc<dyn Disk>,
        options: Options,
        config: Config,
        events: Events,
        post: Arc<dyn Post>,
    ) -> Self {
        let began = Instant::now();
        let core = Core::new(disk, options, config, RandomState::new().hash_one(0), 0);
        let last_status = Mutex::new((Instant::now(), core.status()));
        let state = Mutex::new(State {
            core: Some(core),
            last_sync_time: Duration::ZERO,
            reader_syncs_since: None,
            wake_at_us: 0,
        });
        let shared = Arc::new(Shared {
            began,
            state,
            inbox: Mutex::default(),
            last_status,
            last_durable: Mutex::new(began),
            threads: OnceLock::new(),
            events,
            post,
        });
        let [for_sync, for_checkpoints, for_reads, for_clock] = [(); 4].map(|()| shared.clone());
        let threads = [
            spawn("sync", move || for_sync.sync()),
            spawn("checkpoint", move || for_checkpoints.work(Lane::Maintain)),
            spawn("refill", move || for_reads.work(Lane::Read)),
            spawn("copies-clock", move || for_clock.keep_time()),
        ];
        let [sync, maintain, read, clock] = threads.each_ref().map(|handle| handle.thread().clone());
        shared.threads.get_or_init(|| Threads { sync, maintain, read, clock });
        Self { shared, threads: threads.into() }
    }

    /// It may wait for the disk.
    pub fn receive(&self, bytes: &[u8]) {
        let mut state = self.shared.state.lock();
        let is_free = state.reader_syncs_since.is_none() && state.last_sync_time <= QUICK_SYNC;
        let Some(core) = &mut state.core else { return };
        core.set_time(self.shared.now_us());
        core.receive(bytes);
        if is_free && !core.leads() && core.has_job(Lane::Sync) {
            state.reader_syncs_since = Some(Instant::now());
            let shared = self.shared.clone();
            self.shared.post.run_by_reader(Box::new(move || shared.sync_as_reader()));
        }
        self.shared.release(state);
    }

    /// See [`Core::arriving`].
    pub fn arriving(&self, copy: u64) {
        self.shared.with(|core| core.arriving(copy));
    }

    /// See [`Core::lost`].
    pub fn lost(&self, copy: u64) {
        self.shared.with(|core| core.lost(copy));
    }

    /// See [`Config::wanted`].
    pub fn set_wanted(&self, wanted: Vec<u64>) {
        self.shared.soon(|core| core.set_wanted(wanted));
    }

    /// See [`Config::is_preferred`].
    pub fn set_preferred(&self, is_preferred: bool) {
        self.shared.soon(move |core| core.set_preferred(is_preferred));
    }

    /// See [`Core::send_errand`].
    pub fn send_errand(&self, bytes: Bytes) {
        self.shared.soon(move |core| core.send_errand(&bytes));
    }

    /// See [`Core::set_notice`].
    pub fn set_notice(&self, bytes: Bytes) {
        self.shared.soon(|core| core.set_notice(bytes));
    }

    /// See [`Core::hand_over`].
    pub fn hand_over(&self, to: Option<u64>) -> Result<u64, String> {
        let asked = self.shared.within(HAND_OVER_PATIENCE, |core| core.hand_over(to));
        asked.unwrap_or_else(|| Err("this copy is waiting for its disk".into()))
    }

    /// See [`Core::step_aside`].
    pub fn step_aside(&self) {
        self.shared.soon(Core::step_aside);
    }

    /// See [`Core::leave`]. It waits for the other copies, 10 s at most.
    pub fn leave(&self) {
        let has_left = |core: &mut Core| {
            core.leave();
            core.has_left()
        };
        while self.shared.within(HAND_OVER_PATIENCE, has_left) == Some(false) {
            thread::sleep(Duration::from_millis(1));
        }
    }

    /// See [`Core::join_without_the_others`].
    pub fn join_without_the_others(&self) {
        self.shared.soon(Core::join_without_the_others);
    }

    pub fn status(&self) -> Status {
        self.shared.within(STATUS_PATIENCE, |core| core.status()).unwrap_or_else(|| {
            let (at, mut status) = self.shared.last_status.lock().clone();
            if at.elapsed() > HUNG {
                let numbers: Vec<_> = status.copies.iter().map(|copy| copy.number).collect();
                let alarm = format!("this copy has waited {} s for its disk", at.elapsed().as_secs());
                status.go_down(&numbers, Trouble::Hung, alarm);
            }
            status
        })
    }
}

impl Drop for Copies {
    fn drop(&mut self) {
        self.shared.state.lock().core = None;
        for handle in self.threads.drain(..) {
            handle.thread().unpark();
            handle.join().expect("a panic in the thread aborts the process");
        }
    }
}

impl Shared {
    fn now_us(&self) -> u64 {
        self.began.elapsed().as_micros() as u64
    }

    /// Returns `None` once the core has stopped.
    fn with<T>(self: &Arc<Self>, step: impl FnOnce(&mut Core) -> T) -> Option<T> {
        let mut state = self.state.lock();
        let core = state.core.as_mut()?;
        core.set_time(self.now_us());
        let value = step(core);
        self.release(state);
        Some(value)
    }

    /// Like `with`, after all that is in the inbox. Returns `None` too if the lock is not to be had in time.
    fn within<T>(self: &Arc<Self>, patience: Duration, step: impl FnOnce(&mut Core) -> T) -> Option<T> {
        let mut state = self.state.try_lock_for(patience)?;
        let core = state.core.as_mut()?;
        core.set_time(self.now_us());
        self.empty_inbox(core);
        let value = step(core);
        self.release(state);
        Some(value)
    }

    fn soon(&self, chore: impl FnOnce(&mut Core) + Send + 'static) {
        self.change_inbox(|inbox| inbox.chores.push(Box::new(chore)));
    }

    /// Follows every step of the core.
    fn release(self: &Arc<Self>, mut state: MutexGuard<'_, State>) {
        let State { core: Some(core), last_sync_time, reader_syncs_since, wake_at_us } = &mut *state else {
            return;
        };
        let addressed = self.pass_on(core, *last_sync_time);
        let has_job = [
            core.has_job(Lane::Sync) && reader_syncs_since.is_none(),
            core.has_job(Lane::Maintain),
            core.has_job(Lane::Read),
            core.wake_at() < std::mem::replace(wake_at_us, core.wake_at()),
        ];
        drop(state);
        addressed.into_iter().for_each(|copy| self.post.flush(copy));
        let Threads { sync, maintain, read, clock } = self.threads.wait();
        [sync, maintain, read, clock].into_iter().zip(has_job).filter(|it| it.1).for_each(|it| it.0.unpark());
    }

    /// Returns the copies for which messages were queued.
    fn pass_on(self: &Arc<Self>, core: &mut Core, sync_time: Duration) -> Vec<u64> {
        let mut addressed = Vec::new();
        while let Some(output) = core.next_output() {
            match output {
                Output::Send { to, bytes } => {
                    self.post.queue(to, bytes);
                    if !addressed.contains(&to) {
                        addressed.push(to);
                    }
                }
                Output::Redial { to } => self.post.redial(to),
                Output::Note(text) => self.post.note(text),
                Output::StandBy(log) => self.post.stand_by(log),
                Output::Notice(bytes) => self.post.notice(bytes),
                Output::Errand(bytes) => self.post.errand(bytes),
                Output::Incarnation(number) => (self.events)(Event::Incarnation(number)),
                Output::Lead { tenure, store, copied, last_record: (age, at_us) } => {
                    *self.last_status.lock() = (Instant::now(), core.status());
                    let log = LeaderLog { shared: self.clone(), tenure, staged: Vec::new(), last_ticket: 0 };
                    (self.events)(Event::Lead(Tenure {
                        store,
                        copied,
                        is_space_low: false,
                        last_record: Some((age, self.began + Duration::from_micros(at_us))),
                        log: Box::new(log),
                    }));
                }
                Output::Written { ticket } => (self.events)(Event::Written { ticket }),
                Output::Durable { ticket } => {
                    // The followers confirm many tickets after one slow sync here, and none of them waited for it.
                    let since = std::mem::replace(&mut *self.last_durable.lock(), Instant::now());
                    (self.events)(Event::Durable { ticket, sync_time: sync_time.min(since.elapsed()) })
                }
                Output::Checkpointed => (self.events)(Event::Checkpointed),
                Output::SpaceLow(low) => (self.events)(Event::SpaceLow(low)),
                Output::Stopped { why } => (self.events)(Event::Stopped { why, fatal: false }),
                Output::Follow { leader } => (self.events)(Event::Follow { leader }),
            }
        }
        addressed
    }

    fn empty_inbox(&self, core: &mut Core) {
        let mut inbox = self.inbox.lock();
        let (appends, chores) = (std::mem::take(&mut inbox.appends), std::mem::take(&mut inbox.chores));
        drop(inbox);
        // A record must not be dated before it was made, or a later kernel would end its spans early.
        core.set_time(self.now_us());
        for (tenure, records) in appends {
            if records.is_empty() {
                core.barrier(tenure)
            } else {
                core.append_all(tenure, records)
            };
        }
        chores.into_iter().for_each(|chore| chore(core));
    }

    /// Wakes a thread that is free to empty the inbox, if there is anything in it after `change`.
    fn change_inbox(&self, change: impl FnOnce(&mut Inbox)) {
        let mut inbox = self.inbox.lock();
        change(&mut inbox);
        let Threads { sync, clock, .. } = self.threads.wait();
        let has_mail = !inbox.appends.is_empty() || !inbox.chores.is_empty();
        let free = has_mail.then_some(if inbox.is_syncing { clock } else { sync });
        drop(inbox);
        free.inspect(|thread| thread.unpark());
    }

    fn sync(self: Arc<Self>) {
        let take_job = |core: &mut Core| {
            self.empty_inbox(core);
            core.take_job(Lane::Sync)
        };
        while let Some(job) = self.with(take_job) {
            let Some(job) = job else {
                thread::park();
                continue;
            };
            self.change_inbox(|inbox| inbox.is_syncing = true);
            self.run_sync(job, |_| self.inbox.lock().is_syncing = false);
        }
    }

    fn sync_as_reader(self: &Arc<Self>) {
        let mut state = self.state.lock();
        match state.core.as_mut().and_then(|core| core.take_job(Lane::Sync)) {
            Some(job) => {
                drop(state);
                self.run_sync(job, |state| state.reader_syncs_since = None);
            }
            None => state.reader_syncs_since = None,
        }
    }

    fn run_sync(self: &Arc<Self>, job: Job, on_return: impl FnOnce(&mut State)) {
        let began = Instant::now();
        let (done, time) = (job.run(), began.elapsed());
        let mut state = self.state.lock();
        state.last_sync_time = time;
        on_return(&mut state);
        if let Some(core) = &mut state.core {
            core.set_time(self.now_us());
            core.finish(done);
        }
        self.release(state);
    }

    fn work(self: Arc<Self>, lane: Lane) {
        while let Some(job) = self.with(|core| core.take_job(lane)) {
            let Some(job) = job else {
                thread::park();
                continue;
            };
            let (began, throttle) = (Instant::now(), job.throttle());
            let done = job.hurried().run();
            self.with(|core| core.finish(done));
            throttle.inspect(|throttle| thread::sleep(throttle.delay_after(began.elapsed())));
        }
    }

    fn keep_time(self: Arc<Self>) {
        let tick = |core: &mut Core| {
            self.empty_inbox(core);
            core.watch_kernel(self.post.work_in_hand());
            core.watch_certificate(self.post.has_certificate_expired());
            self.post.take_packets().into_iter().for_each(|(to, packets)| core.count_packets(to, packets));
            core.tick(self.now_us());
            let last_status = &mut *self.last_status.lock();
            if last_status.0.elapsed() >= STATUS_GAP {
                *last_status = (Instant::now(), core.status());
            }
            Duration::from_micros(core.wake_at())
        };
        while let Some(wake_at) = self.with(tick) {
            if self.state.lock().reader_syncs_since.is_some_and(|since| since.elapsed() > QUICK_SYNC) {
                self.post.run_by_reader(Box::new(|| {}));
            }
            thread::park_timeout(wake_at.saturating_sub(self.began.elapsed()));
        }
    }
}

struct LeaderLog {
    shared: Arc<Shared>,
    tenure: u64,
    staged: Vec<Vec<u8>>,
    last_ticket: u64,
}

impl LeaderLog {
    /// Committing the staged records proves as much as a round of heartbeats, so a barrier is needed only without any.
    fn take_staged(&mut self) -> (u64, Vec<Vec<u8>>) {
        self.last_ticket += u64::from(self.staged.is_empty());
        (self.tenure, std::mem::take(&mut self.staged))
    }
}

impl Append for LeaderLog {
    fn stage(&mut self, record: Vec<u8>) -> u64 {
        self.staged.push(record);
        self.last_ticket += 1;
        self.last_ticket
    }

    fn append(&mut self, record: Vec<u8>) -> u64 {
        self.stage(record);
        self.barrier()
    }

    fn barrier(&mut self) -> u64 {
        let staged = self.take_staged();
        self.shared.change_inbox(|inbox| inbox.appends.push(staged));
        self.last_ticket
    }

    fn set_incarnation(&mut self, incarnation: u64) {
        let tenure = self.tenure;
        self.shared.soon(move |core| core.set_incarnation(tenure, incarnation));
    }

    fn note_mustered(&mut self) {
        let tenure = self.tenure;
        self.shared.soon(move |core| core.note_mustered(tenure));
    }

    fn fail(&mut self, error: Error) {
        let tenure = self.tenure;
        self.shared.soon(move |core| core.fail(tenure, error));
    }
}

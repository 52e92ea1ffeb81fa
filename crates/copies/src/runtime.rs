//! A [`Core`] on four threads: one syncs, one checkpoints, one reads for other copies, and one keeps time.
//!
//! No thread owns the core. Whoever has something for it (a connection, a finished sync, an idle kernel) takes the
//! lock and queues the outputs before letting go, which keeps them in order and costs no hop between threads. Sockets
//! are written after that. A busy kernel takes no lock and writes no socket: it leaves its records in an inbox.
//! If the disk is quick, a follower syncs on the thread that read the entries, and a light leader on its kernel's.
//!
//! A disk that hangs can do so under the lock. So nothing that the kernel's thread calls waits long for it, and that
//! thread stays free to redirect clients and to say what is wrong. Only a [`DueSync`] may wait, as with one copy.

mod alarm;

use std::{
    hash::{BuildHasher, RandomState},
    sync::{Arc, OnceLock},
    thread::{self, JoinHandle, Thread},
    time::{Duration, Instant},
};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use vatkeep_store::{Append, Clocks, Disk, DueSync, Error, Event, Events, Options, Store, Tenure, spawn};

pub use self::alarm::Alarm;
use crate::{Config, Core, InHand, Job, Lane, Output, Packets, Status, Trouble};

/// A sync that takes longer is left to the sync thread next time, so that messages are read meanwhile.
const QUICK_SYNC: Duration = Duration::from_millis(5);
/// A reader whose sync has taken this long is relieved.
const READER_PATIENCE_US: u64 = 20_000;
/// A kernel that waits for a slow sync holds up what the followers could commit. So it then leaves its syncs to the sync
/// thread, for this many times as long.
const WARY_FACTOR: u32 = 20;
const LONGEST_WARINESS: Duration = Duration::from_secs(10);
/// How long a status and a hand-over wait for the core's lock.
const STATUS_PATIENCE: Duration = Duration::from_millis(10);
const HAND_OVER_PATIENCE: Duration = Duration::from_secs(1);
/// How often the status is saved for those who cannot get the lock, and the age at which that shows a hung disk.
const STATUS_GAP_US: u64 = 500_000;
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
    /// See [`Core::watch_clocks`].
    fn read_clocks(&self) -> Option<Clocks>;
    /// Passes on what has come, unless a thread is sure to do so at once. The core would take that delay for a silence.
    fn before_tick(&self, inlet: &Inlet);
    /// A [`ReaderSync`] is slow, so another thread must take over the reading, if none has.
    fn relieve_reader(&self);
}

/// Dropping it waits for its own threads' disk work.
pub struct Copies {
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<()>>,
}

/// A copy's way in. Any of these may wait for the disk.
#[derive(Clone)]
pub struct Inlet(Arc<Shared>);

/// The next sync, for the reader to run once no more messages are waiting. Dropping it leaves that to the sync thread.
pub struct ReaderSync(Option<Arc<Shared>>);

struct Shared {
    began: Instant,
    state: Mutex<State>,
    inbox: Mutex<Inbox>,
    last_status: Mutex<(Instant, Status)>,
    last_durable: Mutex<Instant>,
    threads: OnceLock<Threads>,
    /// Wakes the clock's thread.
    alarm: Alarm,
    events: Events,
    post: Arc<dyn Post>,
}

struct Threads {
    sync: Thread,
    maintain: Thread,
    read: Thread,
}

struct State {
    /// `None` once stopped, so that a tenure that is still held keeps no file open.
    core: Option<Core>,
    last_sync_time: Duration,
    /// The next sync is the reader's to make.
    is_readers_sync: bool,
    /// Unless that has ended, or it has been relieved.
    relieve_at_us: Option<u64>,
    /// Until then the kernel makes no sync.
    wary_until: Instant,
    /// What the alarm is set for, unless it has rung.
    alarm_us: Option<u64>,
    /// When the status is next saved.
    look_at_us: u64,
    /// The copies for which messages have been queued since the lock was taken.
    addressed: Vec<u64>,
}

impl State {
    fn end_readers_sync(&mut self) {
        (self.is_readers_sync, self.relieve_at_us) = (false, None);
    }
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
    ) -> std::io::Result<Self> {
        let began = Instant::now();
        let core = Core::new(disk, options, config, RandomState::new().hash_one(0), 0);
        let last_status = Mutex::new((Instant::now(), core.status()));
        let state = Mutex::new(State {
            core: Some(core),
            last_sync_time: Duration::ZERO,
            is_readers_sync: false,
            relieve_at_us: None,
            wary_until: began,
            alarm_us: None,
            look_at_us: 0,
            addressed: Vec::new(),
        });
        let shared = Arc::new(Shared {
            began,
            state,
            inbox: Mutex::default(),
            last_status,
            last_durable: Mutex::new(began),
            threads: OnceLock::new(),
            alarm: Alarm::new()?,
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
        let [sync, maintain, read, _] = threads.each_ref().map(|handle| handle.thread().clone());
        shared.threads.get_or_init(|| Threads { sync, maintain, read });
        Ok(Self { shared, threads: threads.into() })
    }

    pub fn inlet(&self) -> Inlet {
        Inlet(self.shared.clone())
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

    /// See [`Core::leave`]. It waits for the other copies, 10 s at most. Returns the [`Core::stop_token`].
    pub fn leave(&self) -> Option<u64> {
        let mut token = None;
        let mut has_left = |core: &mut Core| {
            core.leave();
            token = core.stop_token();
            core.has_left()
        };
        while self.shared.within(HAND_OVER_PATIENCE, &mut has_left) == Some(false) {
            thread::sleep(Duration::from_millis(1));
        }
        token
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

impl Inlet {
    /// Their answers to one copy leave together.
    pub fn receive<'a>(&self, messages: impl IntoIterator<Item = &'a [u8]>) -> Option<ReaderSync> {
        let mut messages = messages.into_iter().peekable();
        messages.peek()?;
        let mut state = self.0.state.lock();
        let State { core: Some(core), last_sync_time, is_readers_sync, addressed, .. } = &mut *state else {
            return None;
        };
        for message in messages {
            // A kernel must hear that it is deposed before the next step, which may hang.
            self.0.pass_on(core, *last_sync_time, addressed);
            core.set_time(self.0.now_us());
            core.receive(message);
        }
        let is_free = !*is_readers_sync && *last_sync_time <= QUICK_SYNC;
        let sync = (is_free && !core.leads() && core.has_job(Lane::Sync)).then(|| {
            *is_readers_sync = true;
            ReaderSync(Some(self.0.clone()))
        });
        self.0.release(state);
        sync
    }

    /// See [`Core::arriving`].
    pub fn arriving(&self, copy: u64) {
        self.0.with(|core| core.arriving(copy));
    }

    /// See [`Core::lost`].
    pub fn lost(&self, copy: u64) {
        self.0.with(|core| core.lost(copy));
    }
}

impl ReaderSync {
    pub fn run(mut self) {
        self.0.take().inspect(Shared::sync_as_reader);
    }
}

impl Drop for ReaderSync {
    fn drop(&mut self) {
        if let Some(shared) = &self.0 {
            let mut state = shared.state.lock();
            state.end_readers_sync();
            shared.release(state);
        }
    }
}

impl Drop for Copies {
    fn drop(&mut self) {
        self.shared.state.lock().core = None;
        self.shared.alarm.ring();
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
        let state_now = &mut *state;
        let Some(core) = &mut state_now.core else { return };
        let now_us = self.now_us();
        // A follower's clock may never have to wake.
        if now_us >= state_now.look_at_us {
            state_now.look_at_us = now_us + STATUS_GAP_US;
            self.look_around(core);
            *self.last_status.lock() = (Instant::now(), core.status());
        }
        self.pass_on(core, state_now.last_sync_time, &mut state_now.addressed);
        let addressed = std::mem::take(&mut state_now.addressed);
        let has_job = [
            !state_now.is_readers_sync && core.has_job(Lane::Sync),
            core.has_job(Lane::Maintain),
            core.has_job(Lane::Read),
        ];
        let alarm_us = core.wake_at().min(state_now.relieve_at_us.unwrap_or(u64::MAX));
        if state_now.alarm_us.replace(alarm_us) != Some(alarm_us) {
            self.alarm.set(Some(Duration::from_micros(alarm_us.saturating_sub(now_us))));
        }
        drop(state);
        addressed.into_iter().for_each(|copy| self.post.flush(copy));
        let Threads { sync, maintain, read } = self.threads.wait();
        [sync, maintain, read].into_iter().zip(has_job).filter(|it| it.1).for_each(|it| it.0.unpark());
    }

    fn look_around(&self, core: &mut Core) {
        core.watch_certificate(self.post.has_certificate_expired());
        let (before_us, clocks, after_us) = (self.now_us(), self.post.read_clocks(), self.now_us());
        clocks.into_iter().for_each(|clocks| core.watch_clocks(clocks, before_us..=after_us));
        self.post.take_packets().into_iter().for_each(|(to, packets)| core.count_packets(to, packets));
    }

    fn pass_on(self: &Arc<Self>, core: &mut Core, sync_time: Duration, addressed: &mut Vec<u64>) {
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
                Output::Lead { tenure, store, copied, dating: (dating, at_us) } => {
                    *self.last_status.lock() = (Instant::now(), core.status());
                    let log = LeaderLog { shared: self.clone(), tenure, staged: Vec::new(), last_ticket: 0 };
                    (self.events)(Event::Lead(Tenure {
                        store,
                        copied,
                        is_space_low: false,
                        dating: Some((dating, self.began + Duration::from_micros(at_us))),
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
        let (has_mail, is_syncing) =
            (!inbox.appends.is_empty() || !inbox.chores.is_empty(), inbox.is_syncing);
        drop(inbox);
        match (has_mail, is_syncing) {
            (true, true) => self.alarm.ring(),
            (true, false) => self.threads.wait().sync.unpark(),
            (false, _) => {}
        }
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
                // Only now does the owner know which thread is to be relieved.
                state.relieve_at_us = Some(self.now_us() + READER_PATIENCE_US);
                self.release(state);
                self.run_sync(job, State::end_readers_sync);
            }
            None => {
                state.end_readers_sync();
                self.release(state);
            }
        }
    }

    fn sync_as_kernel(self: &Arc<Self>) {
        let mut state = self.state.lock();
        let is_quick = state.last_sync_time <= QUICK_SYNC && state.wary_until <= Instant::now();
        let Some(core) = &mut state.core else { return };
        self.empty_inbox(core);
        let job = is_quick.then(|| core.take_job(Lane::Sync)).flatten();
        self.release(state);
        job.into_iter().for_each(|job| self.run_sync(job, |_| {}));
    }

    fn run_sync(self: &Arc<Self>, job: Job, on_return: impl FnOnce(&mut State)) {
        let began = Instant::now();
        let (done, time) = (job.run(), began.elapsed());
        let mut state = self.state.lock();
        state.last_sync_time = time;
        if time > QUICK_SYNC {
            state.wary_until = Instant::now() + LONGEST_WARINESS.min(WARY_FACTOR * time);
        }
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
        let inlet = Inlet(self.clone());
        loop {
            let mut state = self.state.lock();
            if state.relieve_at_us.take_if(|at_us| *at_us <= self.now_us()).is_some() {
                self.post.relieve_reader();
            }
            let Some(core) = &mut state.core else { return };
            self.empty_inbox(core);
            core.watch_kernel(self.post.work_in_hand());
            self.look_around(core);
            core.tick(self.now_us());
            state.alarm_us.take_if(|at_us| *at_us <= self.now_us());
            self.release(state);
            self.alarm.wait();
            self.post.before_tick(&inlet);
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

    fn append_here(&mut self, record: Vec<u8>) -> (u64, Option<DueSync>) {
        self.stage(record);
        self.barrier_here()
    }

    fn barrier_here(&mut self) -> (u64, Option<DueSync>) {
        let (staged, shared) = (self.take_staged(), self.shared.clone());
        shared.inbox.lock().appends.push(staged);
        (self.last_ticket, Some(Box::new(move || shared.sync_as_kernel())))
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

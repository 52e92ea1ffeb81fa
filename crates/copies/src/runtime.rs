//! A [`Core`] on three threads: one syncs, one checkpoints, and one keeps time.
//!
//! No thread owns the core. Whoever has something for it (the kernel, a connection, a finished sync) takes the lock
//! and passes on the outputs before letting go, which keeps them in order and costs no hop between threads.

use std::{
    hash::{BuildHasher, RandomState},
    sync::Arc,
    thread::JoinHandle,
    time::{Duration, Instant},
};

use bytes::Bytes;
use parking_lot::{Condvar, Mutex, MutexGuard};
use vatkeep_store::{Append, Disk, Error, Event, Events, Options, Tenure, spawn};

use crate::{Config, Core, Lane, Output, Status};

/// Queues a message for the copy with this number. It may drop the message, and must not block.
pub type Sender = Arc<dyn Fn(u64, Bytes) + Send + Sync>;

/// Dropping it waits for the disk work in progress.
pub struct Copies {
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<()>>,
}

struct Shared {
    state: Mutex<State>,
    work: [Condvar; 2],
    clock: Condvar,
    events: Events,
    send: Sender,
}

struct State {
    /// `None` once stopped, so that a tenure that is still held keeps no file open.
    core: Option<Core>,
    last_sync_time: Duration,
}

impl Copies {
    /// `events` and `send` are called under a lock, so they must only queue.
    pub fn start(
        disk: Arc<dyn Disk>,
        options: Options,
        config: Config,
        events: Events,
        send: Sender,
    ) -> Self {
        let began = Instant::now();
        let core = Some(Core::new(disk, options, config, RandomState::new().hash_one(0), 0));
        let state = Mutex::new(State { core, last_sync_time: Duration::ZERO });
        let shared =
            Arc::new(Shared { state, work: Default::default(), clock: Condvar::new(), events, send });
        let [for_sync, for_checkpoints, for_clock] = [(); 3].map(|()| shared.clone());
        let threads = vec![
            spawn("sync", move || for_sync.work(Lane::Sync)),
            spawn("checkpoint", move || for_checkpoints.work(Lane::Maintain)),
            spawn("copies-clock", move || for_clock.keep_time(began)),
        ];
        Self { shared, threads }
    }

    /// It may wait for the disk.
    pub fn receive(&self, bytes: &[u8]) {
        self.shared.with(|core| core.receive(bytes));
    }

    /// See [`Core::lost`].
    pub fn lost(&self, copy: u64) {
        self.shared.with(|core| core.lost(copy));
    }

    /// See [`Config::wanted`].
    pub fn set_wanted(&self, wanted: Vec<u64>) {
        self.shared.with(|core| core.set_wanted(wanted));
    }

    /// See [`Core::hand_over`].
    pub fn hand_over(&self, to: Option<u64>) -> Result<u64, String> {
        self.shared.with(|core| core.hand_over(to)).expect("only `drop` stops the core")
    }

    /// See [`Core::join_without_the_others`].
    pub fn join_without_the_others(&self) {
        self.shared.with(Core::join_without_the_others);
    }

    pub fn status(&self) -> Status {
        self.shared.with(|core| core.status()).expect("only `drop` stops the core")
    }
}

impl Drop for Copies {
    fn drop(&mut self) {
        self.shared.state.lock().core = None;
        for signal in self.shared.work.iter().chain([&self.shared.clock]) {
            signal.notify_one();
        }
        for thread in self.threads.drain(..) {
            thread.join().expect("a panic in the thread aborts the process");
        }
    }
}

impl Shared {
    fn with<T>(self: &Arc<Self>, step: impl FnOnce(&mut Core) -> T) -> Option<T> {
        let state = &mut *self.state.lock();
        let value = step(state.core.as_mut()?);
        self.pass_on(state);
        Some(value)
    }

    fn pass_on(self: &Arc<Self>, state: &mut State) {
        let Some(core) = &mut state.core else { return };
        for lane in [Lane::Sync, Lane::Maintain].into_iter().filter(|&lane| core.has_job(lane)) {
            self.work[lane as usize].notify_one();
        }
        while let Some(output) = core.next_output() {
            match output {
                Output::Send { to, bytes } => (self.send)(to, bytes),
                Output::Note(text) => tracing::info!("{text}"),
                Output::Lead { tenure, store, copied } => {
                    let log = Box::new(LeaderLog {
                        shared: self.clone(),
                        tenure,
                        staged: Vec::new(),
                        last_ticket: 0,
                    });
                    (self.events)(Event::Lead(Tenure { store, copied, log }));
                }
                Output::Durable { ticket } => {
                    (self.events)(Event::Durable { ticket, sync_time: state.last_sync_time })
                }
                Output::Checkpointed => (self.events)(Event::Checkpointed),
                Output::SpaceLow(low) => (self.events)(Event::SpaceLow(low)),
                Output::Stopped { why } => (self.events)(Event::Stopped { why, fatal: false }),
                Output::Follow { leader } => (self.events)(Event::Follow { leader }),
            }
        }
    }

    fn work(self: Arc<Self>, lane: Lane) {
        let mut state = self.state.lock();
        while let Some(core) = &mut state.core {
            let Some(job) = core.take_job(lane) else {
                self.work[lane as usize].wait(&mut state);
                continue;
            };
            let began = Instant::now();
            let done = MutexGuard::unlocked(&mut state, || job.run());
            if lane == Lane::Sync {
                state.last_sync_time = began.elapsed();
            }
            if let Some(core) = &mut state.core {
                core.finish(done);
            }
            self.pass_on(&mut state);
        }
    }

    fn keep_time(self: Arc<Self>, began: Instant) {
        let mut state = self.state.lock();
        while let Some(core) = &mut state.core {
            core.tick(began.elapsed().as_micros() as u64);
            let wake_at = began + Duration::from_micros(core.wake_at());
            self.pass_on(&mut state);
            self.clock.wait_until(&mut state, wake_at);
        }
    }
}

struct LeaderLog {
    shared: Arc<Shared>,
    tenure: u64,
    staged: Vec<Vec<u8>>,
    last_ticket: u64,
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

    /// Committing the staged records proves as much as a round of heartbeats.
    fn barrier(&mut self) -> u64 {
        if self.staged.is_empty() {
            self.last_ticket += 1;
            self.shared.with(|core| core.barrier(self.tenure));
        } else {
            self.shared.with(|core| core.append_all(self.tenure, self.staged.drain(..)));
        }
        self.last_ticket
    }

    fn fail(&mut self, error: Error) {
        self.shared.with(|core| core.fail(self.tenure, error));
    }
}

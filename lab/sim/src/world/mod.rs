//! A network of real kernels, engines and stores, driven by one queue of events.
//!
//! Time moves only from one event to the next, and every choice comes from the seed, so a run replays exactly.

mod babble;
mod checks;
mod cold;
mod copies;
mod counting;
mod crew;
mod faults;
mod leader;
mod machine;
mod meter;
mod net;
mod operator;
mod requests;
mod rogue;
mod rows;
mod setup;
mod solo;
mod story;

use std::{
    cell::RefCell,
    cmp::Reverse,
    collections::BinaryHeap,
    hash::{DefaultHasher, Hasher},
    ops::Range,
    rc::Rc,
};

pub use faults::{Backup, Restore};
use machine::{Chore, Machine};
use net::Net;
use requests::Requests;
pub use requests::Url;
pub use rogue::{batch, encode, export_of};
pub use setup::Setup;
use vatkeep_store::SimDisk;
use vatkeep_wire::KernelId;

use crate::stage::{Counters, Shared, Stage};

/// A run that takes this many events without time passing a second is going round in circles.
const MOST_EVENTS_A_SECOND: u64 = 3_000_000;

enum Event {
    Chore { machine: usize, generation: u64, chore: Chore },
    Arrive(usize),
    Later(Box<dyn FnOnce(&mut World)>),
}

pub struct World {
    pub setup: Setup,
    pub(crate) stage: Shared,
    pub(crate) rng: fastrand::Rng,
    now_us: u64,
    /// When, in what order, and where in `events`.
    queue: BinaryHeap<Reverse<(u64, u64, usize)>>,
    events: Vec<Option<Event>>,
    free_events: Vec<usize>,
    scheduled: u64,
    machines: Vec<Machine>,
    /// For each kernel, the latest term in which a copy has led.
    terms: Vec<u64>,
    /// The machine that sent the reply being handled.
    last_replier: usize,
    net: Net,
    requests: Requests,
    operator: operator::Operator,
    /// Of every byte that reached a log or the network.
    fingerprint: DefaultHasher,
}

pub fn kernel_id(kernel: usize) -> KernelId {
    KernelId([kernel as u8 + 1; 8])
}

fn kernel_of(id: KernelId) -> usize {
    usize::from(id.0[0]) - 1
}

impl World {
    /// Starts the kernels, which have no vats yet.
    pub fn new(seed: u64, setup: Setup) -> Self {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut stage = Stage { rng: rng.fork(), trace: setup.trace.then(String::new), ..Stage::default() };
        stage.oracle.open_promise_ms = setup.limits.open_promise_ms;
        stage.oracle.outcome_retention_ms = setup.limits.outcome_retention_ms;
        stage.oracle.tight_limits = setup.has_tight_limits();
        let mut machines = vec![];
        for kernel in 0..setup.kernels {
            stage.oracle.add_kernel();
            machines.extend((0..setup.copies).map(|_| Machine::new(kernel, SimDisk::new(rng.u64(..)))));
        }
        let mut world = Self {
            stage: Rc::new(RefCell::new(stage)),
            rng,
            now_us: 0,
            queue: BinaryHeap::new(),
            events: vec![],
            free_events: vec![],
            scheduled: 0,
            machines,
            terms: vec![0; setup.kernels],
            last_replier: 0,
            net: Net::default(),
            requests: Requests::default(),
            operator: operator::Operator::new(setup.kernels),
            fingerprint: DefaultHasher::new(),
            setup,
        };
        for machine in 0..world.machines.len() {
            world.start_machine(machine);
        }
        world
    }

    /// The machines of a kernel.
    pub fn copies_of(&self, kernel: usize) -> Range<usize> {
        kernel * self.setup.copies..(kernel + 1) * self.setup.copies
    }

    pub fn all_kernels(&self) -> Range<usize> {
        0..self.setup.kernels
    }

    pub fn now_ms(&self) -> u64 {
        self.now_us / 1000
    }

    pub(crate) fn say(&self, line: std::fmt::Arguments<'_>) {
        if self.setup.trace {
            self.stage.borrow_mut().say(line);
        }
    }

    pub(crate) fn count(&self, name: &'static str) {
        self.stage.borrow_mut().count(name);
    }

    /// How often each path has been reached so far.
    pub fn counters(&mut self) -> Counters {
        let mut counters = self.stage.borrow().counters.clone();
        for machine in &mut self.machines {
            machine.add_counters(&mut counters);
        }
        counters
    }

    fn note_record(&mut self, record: &[u8]) {
        self.fingerprint.write(record);
        let longest = &mut self.stage.borrow_mut().longest_record_bytes;
        *longest = record.len().max(*longest);
    }

    /// The longest that any kernel has sealed.
    pub fn longest_record_bytes(&self) -> usize {
        self.stage.borrow().longest_record_bytes
    }

    pub fn fingerprint(&self) -> u64 {
        self.fingerprint.finish()
    }

    fn schedule(&mut self, delay_us: u64, event: Event) {
        let slot = self.free_events.pop().unwrap_or(self.events.len());
        self.events.resize_with(self.events.len().max(slot + 1), || None);
        self.events[slot] = Some(event);
        self.scheduled += 1;
        self.queue.push(Reverse((self.now_us + delay_us, self.scheduled, slot)));
    }

    pub fn later(&mut self, delay_us: u64, action: impl FnOnce(&mut Self) + 'static) {
        self.schedule(delay_us, Event::Later(Box::new(action)));
    }

    fn move_to(&mut self, at_us: u64) {
        self.now_us = at_us;
        self.stage.borrow_mut().oracle.now_us = at_us;
    }

    /// Runs one event at a time until `done`, for at most this long. Returns whether it is done.
    pub fn run_until(&mut self, most_ms: u64, mut done: impl FnMut(&mut Self) -> bool) -> bool {
        let end_us = self.now_us + most_ms * 1000;
        let mut second = (self.now_us, self.scheduled);
        while !done(self) {
            let Some(&Reverse((at_us, _, slot))) = self.queue.peek().filter(|next| next.0.0 <= end_us) else {
                self.move_to(end_us);
                return false;
            };
            self.queue.pop();
            self.move_to(at_us);
            if at_us > second.0 + 1_000_000 {
                second = (at_us, self.scheduled);
            }
            assert!(self.scheduled - second.1 < MOST_EVENTS_A_SECOND, "settling: the world is in a livelock");
            self.free_events.push(slot);
            match self.events[slot].take().expect("a queued slot is filled") {
                Event::Chore { machine, generation, chore } => self.do_chore(machine, generation, chore),
                Event::Arrive(end) => self.arrive(end),
                Event::Later(action) => action(self),
            }
        }
        true
    }

    pub fn run_for_ms(&mut self, ms: u64) {
        self.run_until(ms, |_| false);
    }
}

/// A failing scenario shows what led up to it.
impl Drop for World {
    fn drop(&mut self) {
        if let Ok(stage) = self.stage.try_borrow()
            && let Some(trace) = stage.trace.as_ref().filter(|_| std::thread::panicking())
        {
            let lines: Vec<&str> = trace.lines().collect();
            eprintln!("{}", lines[lines.len().saturating_sub(300)..].join("\n"));
        }
    }
}

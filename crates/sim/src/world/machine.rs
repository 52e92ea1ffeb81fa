//! One machine: its disk, and the process that runs on it. This does what the node's threads do, as events.
//!
//! A machine's epoch changes whenever its process or its kernel ends, which voids the chores that were planned.

use std::{
    cell::Cell,
    collections::BTreeMap,
    hash::Hasher,
    panic::{self, AssertUnwindSafe},
    rc::Rc,
    sync::Arc,
};

use vatkeep_abi::Time;
use vatkeep_engine::{Action, Closing, ConnId, Engine};
use vatkeep_kernel::{Boot, LinkError, Now, Recovery, Start, Storage};
use vatkeep_store::{Error, Reader, SimDisk, Store};

use super::{Event, World, kernel_id, kernel_of};
use crate::{stage::Counters, vat::NativeVm};

/// The wall clock when a run begins.
const FIRST_WALL_MS: u64 = 1_800_000_000_000;
/// How long the node waits before it opens a failed store again, or looks for space on a full disk.
const RETRY_US: u64 = 250_000;

#[derive(Clone, Copy, Debug)]
pub enum Chore {
    Start,
    Step,
    Sync,
    /// The sync of the log up to this index has returned.
    Durable(u64),
    Maintain,
    Dial(usize),
}

pub struct Machine {
    pub kernel: usize,
    /// Whose facts the oracle takes its log to hold. Only a twin's is not its kernel's.
    pub journal: usize,
    pub disk: SimDisk,
    /// What to add to a log index to get the oracle's position. A restored backup numbers its log afresh.
    pub position_offset: u64,
    pub has_power: bool,
    pub is_paused: bool,
    /// A bit of its disk has been flipped.
    pub is_damaged: bool,
    /// Its disk may lack records that were durable.
    pub may_be_old: bool,
    pub clock_skew_ms: i64,
    pub process: Option<Process>,
    /// Chores that fell due while it was paused.
    pub put_off: Vec<Chore>,
    epoch: u64,
}

pub struct Process {
    pub store: Store,
    pub leader: Option<Leader>,
    is_syncing: bool,
    is_maintaining: bool,
}

/// A running kernel.
pub struct Leader {
    pub engine: Engine,
    pub ends: BTreeMap<ConnId, usize>,
    reader: Reader,
    /// The log's last index when the kernel booted.
    base: u64,
    start: Start,
    /// What to take from the world's time to get the steady clock's.
    born_us: u64,
    step_at_us: Option<u64>,
}

impl Machine {
    pub fn new(kernel: usize, seed: u64) -> Self {
        Self {
            kernel,
            journal: kernel,
            disk: SimDisk::new(seed),
            position_offset: 0,
            has_power: true,
            is_paused: false,
            is_damaged: false,
            may_be_old: false,
            clock_skew_ms: 0,
            process: None,
            put_off: vec![],
            epoch: 0,
        }
    }

    pub fn leader_mut(&mut self) -> Option<&mut Leader> {
        self.process.as_mut()?.leader.as_mut()
    }

    fn now(&self, now_us: u64, born_us: u64) -> Now {
        let wall = Time((FIRST_WALL_MS + now_us / 1000).strict_add_signed(self.clock_skew_ms));
        Now { wall, steady_us: now_us - born_us }
    }

    pub fn catch_up_with(&mut self, wall: Time, now_us: u64) {
        self.clock_skew_ms += wall.0.saturating_sub(self.now(now_us, 0).wall.0) as i64;
    }

    /// Adds what the present process has counted.
    pub fn add_counters(&mut self, counters: &mut Counters) {
        let Some(process) = &mut self.process else { return };
        counters.add("checkpoints", process.store.stats().checkpoints);
        let Some(leader) = &mut process.leader else { return };
        let links = leader.engine.counters();
        let Ok(kernel) = reading(|| leader.engine.kernel_mut().status().counters) else { return };
        for (name, count) in [
            ("cranks", kernel.cranks),
            ("cranks rolled back", kernel.cranks_rolled_back),
            ("entries received", kernel.entries_received),
            ("sends refused", kernel.sends_refused),
            ("drops sent", kernel.drops_sent),
            ("handoffs", kernel.handoffs),
            ("stale drops", kernel.stale_drops),
            ("claims making exports", kernel.claims_making_exports),
            ("claims crossing drops", kernel.claims_crossing_drops),
            ("claims refused", kernel.claims_refused),
            ("embargoes", kernel.embargoes),
            ("incarnations ended", kernel.incarnations_ended),
            ("tables confirmed", kernel.tables_confirmed),
            ("table differences", kernel.table_differences),
            ("cycle objects collected", kernel.cycle_objects_collected),
            ("cycle traces cancelled", kernel.cycle_traces_cancelled),
            ("promise cycles", kernel.promise_cycles),
            ("handshakes", links.handshakes),
            ("dials crossed", links.dials_crossed),
            ("silent links", links.silent_links),
            ("give-ups", links.give_ups),
            ("violations", links.violations),
        ] {
            counters.add(name, count);
        }
    }
}

struct Rows(Reader);

impl Storage for Rows {
    fn get(&mut self, key: &[u8], found: &mut dyn FnMut(&[u8])) {
        self.0.get(key, found).unwrap_or_else(|error| panic::resume_unwind(Box::new(error)));
    }

    fn scan(&mut self, from: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        self.0.scan(from, visit).unwrap_or_else(|error| panic::resume_unwind(Box::new(error)));
    }
}

/// Runs kernel code, which unwinds if it cannot read its rows.
fn reading<T>(run: impl FnOnce() -> T) -> Result<T, Error> {
    panic::catch_unwind(AssertUnwindSafe(run))
        .map_err(|cause| *cause.downcast::<Error>().unwrap_or_else(|other| panic::resume_unwind(other)))
}

impl World {
    pub(super) fn plan(&mut self, machine: usize, delay_us: u64, chore: Chore) {
        self.schedule(delay_us, Event::Chore { machine, epoch: self.machines[machine].epoch, chore });
    }

    /// The machine on which this kernel is running.
    pub(super) fn leader_of(&self, kernel: usize) -> Option<usize> {
        let leads =
            |&machine: &usize| self.machines[machine].process.as_ref().is_some_and(|p| p.leader.is_some());
        self.copies_of(kernel).find(leads)
    }

    pub(super) fn do_chore(&mut self, machine: usize, epoch: u64, chore: Chore) {
        if self.machines[machine].epoch != epoch {
            return;
        }
        if self.machines[machine].is_paused {
            return self.machines[machine].put_off.push(chore);
        }
        let done = match chore {
            Chore::Start => return self.start_machine(machine),
            Chore::Dial(peer) => return self.finish_dial(machine, peer),
            Chore::Step => self.step(machine),
            Chore::Sync => self.sync(machine),
            Chore::Durable(index) => self.confirm(machine, index),
            Chore::Maintain => self.maintain(machine),
        };
        if let Err(error) = done {
            self.fail(machine, error);
        }
    }

    /// Starts the process, unless it is running.
    pub(super) fn start_machine(&mut self, machine: usize) {
        if self.machines[machine].process.is_some() {
            return;
        }
        self.machines[machine].epoch += 1;
        self.machines[machine].has_power = true;
        self.retry_stalled();
        if let Err(error) = self.open_store(machine) {
            self.count("failures during recovery");
            self.fail(machine, error);
        }
    }

    fn open_store(&mut self, machine: usize) -> Result<(), Error> {
        let options = vatkeep_store::Options { salt: self.rng.u64(..), ..self.setup.store };
        let store = Store::open(Arc::new(self.machines[machine].disk.clone()), options)?;
        if store.stats().torn_tail {
            self.count("torn tails");
        }
        store.commit(store.last().index);
        self.machines[machine].process =
            Some(Process { store, leader: None, is_syncing: false, is_maintaining: false });
        self.boot(machine)?;
        self.plan_maintenance(machine, 0);
        Ok(())
    }

    fn process(&mut self, machine: usize) -> &mut Process {
        self.machines[machine].process.as_mut().expect("a process's chores end with it")
    }

    fn boot(&mut self, machine: usize) -> Result<(), Error> {
        let (kernel, store) = (self.machines[machine].kernel, self.process(machine).store.clone());
        let base = store.last().index;
        let start = self.way_to_start(kernel, &store);
        self.say(format_args!("k{kernel} boots on m{machine} from record {base}: {start:?}"));
        let born_us = self.now_us - self.rng.u64(..=self.now_us);
        let now = self.machines[machine].now(self.now_us, born_us);
        let may_be_old = std::mem::take(&mut self.machines[machine].may_be_old);
        let mut stage = self.stage.borrow_mut();
        let Machine { journal, position_offset, .. } = self.machines[machine];
        stage.oracle.recovered(journal, base.wrapping_add(position_offset), may_be_old);
        stage.oracle.wall_reads(kernel, now.wall);
        if matches!(start, Start::NewIncarnation { .. }) && self.operator.has_run(kernel) {
            stage.oracle.lose_state();
        }
        drop(stage);

        let (id, roster) = (kernel_id(kernel), self.roster(kernel));
        let boot = Boot { id, now, entropy: std::array::from_fn(|_| self.rng.u8(..)), start };
        let vm =
            NativeVm { stage: self.stage.clone(), kernel, deposed: Rc::new(Cell::new(journal != kernel)) };
        let (reader, tail) = store.recover();
        let (limits, options, seed) = (self.setup.limits, self.setup.engine, self.rng.u64(..));
        let engine = reading(|| {
            let mut recovery = Recovery::new(Box::new(Rows(reader.clone())), Box::new(vm), limits, boot);
            for record in tail {
                recovery.replay(&record?).expect("a kernel can read its own log");
            }
            let booted = recovery.boot(&roster).expect("a kernel boots from its own store");
            Ok::<_, Error>(Engine::new(booted, id, &roster, options, now, seed))
        })??;
        let ends = BTreeMap::new();
        self.process(machine).leader =
            Some(Leader { engine, ends, reader, base, start, born_us, step_at_us: None });
        self.seal(machine)?;
        self.wake(machine);
        self.send_waiting_requests(kernel);
        Ok(())
    }

    /// Gives the engine an input, if there is one to give it to.
    pub(super) fn with_engine<T>(
        &mut self,
        machine: usize,
        input: impl FnOnce(&mut Engine) -> T,
    ) -> Option<T> {
        let result = self.peek(machine, input);
        self.wake(machine);
        result
    }

    /// Looks at the engine without waking it, so that a wake-up which it forgets to ask for is missed.
    pub(super) fn peek<T>(&mut self, machine: usize, look: impl FnOnce(&mut Engine) -> T) -> Option<T> {
        self.machines[machine].leader_mut()?;
        self.drive(machine, look).map_err(|error| self.fail(machine, error)).ok()
    }

    fn drive<T>(&mut self, machine: usize, run: impl FnOnce(&mut Engine) -> T) -> Result<T, Error> {
        let host = &mut self.machines[machine];
        let born_us = host.leader_mut().expect("callers have a running kernel").born_us;
        let now = host.now(self.now_us, born_us);
        self.stage.borrow_mut().oracle.wall_reads(host.kernel, now.wall);
        let engine = &mut host.leader_mut().expect("read above").engine;
        reading(|| {
            engine.set_time(now);
            run(engine)
        })
    }

    pub(super) fn wake(&mut self, machine: usize) {
        let delay_us = self.rng.u64(5..100);
        self.step_by(machine, self.now_us + delay_us);
    }

    fn step_by(&mut self, machine: usize, at_us: u64) {
        let Some(leader) = self.machines[machine].leader_mut() else { return };
        if leader.step_at_us.is_none_or(|planned_us| at_us < planned_us) {
            leader.step_at_us = Some(at_us);
            self.plan(machine, at_us - self.now_us, Chore::Step);
        }
    }

    fn step(&mut self, machine: usize) -> Result<(), Error> {
        let now_us = self.now_us;
        let leader = self.machines[machine].leader_mut();
        if leader.and_then(|leader| leader.step_at_us.take_if(|at_us| *at_us <= now_us)).is_none() {
            return Ok(());
        }
        let budget_us = self.rng.u64(1..=self.setup.budget_us);
        let has_more = self.drive(machine, |engine| engine.work(budget_us))?;
        if !has_more || self.rng.bool() {
            self.seal(machine)?;
        }
        self.act(machine);
        Ok(())
    }

    fn seal(&mut self, machine: usize) -> Result<(), Error> {
        if let Some(record) = self.drive(machine, Engine::seal)? {
            self.fingerprint.write(&record.bytes);
            self.process(machine).store.append_record(record.bytes);
            self.plan_sync(machine);
        }
        let position =
            self.process(machine).store.last().index.wrapping_add(self.machines[machine].position_offset);
        self.stage.borrow_mut().oracle.sealed(self.machines[machine].journal, position);
        Ok(())
    }

    /// Carries out the engine's actions, and plans its next step.
    fn act(&mut self, machine: usize) {
        let kernel = self.machines[machine].kernel;
        while let Some(leader) = self.machines[machine].leader_mut() {
            let Some(action) = leader.engine.next_action() else {
                let wake_at_us = leader.engine.wake_at().map(|at_us| at_us.saturating_add(leader.born_us));
                if leader.engine.is_ready() || wake_at_us.is_some_and(|at_us| at_us <= self.now_us) {
                    self.wake(machine);
                } else if let Some(at_us) = wake_at_us {
                    self.step_by(machine, at_us);
                }
                return;
            };
            match action {
                Action::Dial(peer) if kernel_of(peer) < self.setup.kernels => {
                    let delay_us = 2 * self.latency_us();
                    self.plan(machine, delay_us, Chore::Dial(kernel_of(peer)));
                }
                Action::Write(conn) => match leader.ends.get(&conn) {
                    Some(&end) => self.flush(end),
                    None => leader.engine.wrote(conn, leader.engine.outbound(conn).len()),
                },
                Action::Connected(_, peer) => {
                    self.say(format_args!("k{kernel} connects to k{}", kernel_of(peer)))
                }
                Action::Close { conn, peer, why, last_bytes } => {
                    let Some(end) = leader.ends.remove(&conn) else { continue };
                    self.say(format_args!("k{kernel} closes its link to k{}: {why}", kernel_of(peer)));
                    let is_violation =
                        matches!(why, Closing::Violation(_) | Closing::Kernel(LinkError::Violation(_)));
                    assert!(!is_violation, "links: k{kernel} blamed the honest k{}: {why}", kernel_of(peer));
                    self.close_end(end, last_bytes);
                }
                Action::Reply(id, reply) => self.take_reply(id, reply),
                Action::Alarm(text) => self.hear_alarm(kernel, text),
                Action::GaveUp(peer) => {
                    self.hear_alarm(kernel, format!("k{} is unreachable", kernel_of(peer)))
                }
                Action::Dial(_) | Action::Log { .. } => {}
            }
        }
    }

    fn plan_sync(&mut self, machine: usize) {
        if !std::mem::replace(&mut self.process(machine).is_syncing, true) {
            let delay_us = self.rng.u64(..=self.setup.sync_us / 2);
            self.plan(machine, delay_us, Chore::Sync);
        }
    }

    fn sync(&mut self, machine: usize) -> Result<(), Error> {
        let index = self.process(machine).store.sync()?;
        let Machine { journal, position_offset, .. } = self.machines[machine];
        self.stage.borrow_mut().oracle.synced(journal, index.wrapping_add(position_offset));
        let delay_us = self.rng.u64(..=self.setup.sync_us / 2);
        self.plan(machine, delay_us, Chore::Durable(index));
        Ok(())
    }

    fn confirm(&mut self, machine: usize, index: u64) -> Result<(), Error> {
        let process = self.process(machine);
        process.store.commit(index);
        process.is_syncing = false;
        let leader = process.leader.as_mut().expect("one copy always leads");
        let (base, start) = (leader.base, std::mem::replace(&mut leader.start, Start::Resume));
        if process.store.last().index > index {
            self.plan_sync(machine);
        }
        self.plan_maintenance(machine, 0);
        self.drive(machine, |engine| engine.durable(index - base))?;
        if start != Start::Resume {
            self.has_started(self.machines[machine].kernel);
        }
        self.act(machine);
        Ok(())
    }

    fn plan_maintenance(&mut self, machine: usize, least_us: u64) {
        let Some(process) = &mut self.machines[machine].process else { return };
        if process.store.needs_maintenance() && !std::mem::replace(&mut process.is_maintaining, true) {
            let delay_us = least_us + self.rng.u64(..=self.setup.checkpoint_us);
            self.plan(machine, delay_us, Chore::Maintain);
        }
    }

    fn maintain(&mut self, machine: usize) -> Result<(), Error> {
        let store = self.process(machine).store.clone();
        let has_moved = store.maintain().inspect_err(|_| self.count("failures during a checkpoint"))?;
        self.process(machine).is_maintaining = false;
        self.plan_maintenance(machine, if store.is_space_low() && !has_moved { RETRY_US } else { 0 });
        if let Some(leader) = self.machines[machine].leader_mut().filter(|_| has_moved) {
            leader.reader.advance();
            self.with_engine(machine, Engine::checkpointed);
        }
        Ok(())
    }

    /// The disk has failed the process.
    fn fail(&mut self, machine: usize, error: Error) {
        let (kernel, disk) = (self.machines[machine].kernel, self.machines[machine].disk.clone());
        self.say(format_args!("the store of k{kernel} on m{machine} fails: {error}"));
        if disk.has_crashed() {
            self.count("crashes inside the disk's work");
            let loses_power = self.rng.u32(..4) > 0;
            self.stop_machine(machine, loses_power);
            if loses_power {
                disk.power_loss()
            } else {
                disk.crash()
            }
            let delay_us = self.rng.u64(..RETRY_US);
            return self.plan(machine, delay_us, Chore::Start);
        }
        self.stop_machine(machine, false);
        if error.is_lasting() {
            assert!(
                self.machines[machine].is_damaged,
                "durability: k{kernel} found damage that no fault made: {error}"
            );
            self.count("flipped bits detected");
            return self.replace_damaged_disk(machine);
        }
        self.count(if error.is_disk_full() { "writes failed by a full disk" } else { "failed syncs" });
        self.plan(machine, RETRY_US, Chore::Start);
    }

    /// Ends the process. If `silently`, no one is told.
    pub(super) fn stop_machine(&mut self, machine: usize, silently: bool) {
        let host = &mut self.machines[machine];
        host.add_counters(&mut self.stage.borrow_mut().counters);
        (host.epoch, host.is_paused, host.has_power) = (host.epoch + 1, false, !silently);
        host.put_off.clear();
        let Some(leader) = host.process.take().and_then(|process| process.leader) else { return };
        for end in leader.ends.into_values() {
            if silently { self.abandon_end(end) } else { self.close_end(end, vec![]) }
        }
        self.lose_requests(machine);
    }
}

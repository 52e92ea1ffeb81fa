//! A running kernel: booting it, giving it turns, and carrying out what its engine asks.
//!
//! At most one of a kernel's processes writes its true history. Any other has been deposed: its vats do nothing,
//! the oracle does not listen to it, and none of its later records may become durable.

use std::{
    cell::Cell,
    collections::{BTreeMap, VecDeque},
    rc::Rc,
};

use vatkeep_engine::{Action, Closing, ConnId, Engine, Options};
use vatkeep_kernel::{Boot, LinkError, Recovery, Request, Start, admin::Command};
use vatkeep_store::{Age, Clocks, Dating, Error, Reader, Store};

use super::{
    World,
    checks::Quiet,
    cold::{ColdRows, PageCache},
    crew::SimCrew,
    kernel_id, kernel_of,
    machine::Chore,
    meter::SimMeter,
    rogue::Ears,
    rows::{History, Rows, add_position, reading},
};
use crate::vat::NativeVm;

pub struct Leader {
    pub engine: Engine,
    pub ends: BTreeMap<ConnId, usize>,
    pub tenure: u64,
    /// A peer has said that it knows a later incarnation.
    pub is_superseded: bool,
    pub rogue: Ears,
    pub pages: PageCache,
    pub held_errands: Option<Vec<vatkeep_kernel::Errand>>,
    reader: Reader,
    /// How many records the kernel has ever written.
    pub(super) position: u64,
    pub(super) quiet: Option<Quiet>,
    /// The position of each record that the engine has kept back.
    kept: VecDeque<u64>,
    waiting: VecDeque<Waiting>,
    is_deposed: Rc<Cell<bool>>,
    /// Once it is deposed, how much of its history its successor has.
    kept_position: u64,
    /// It began an incarnation, and that is not yet durable.
    is_starting: bool,
    /// When its steady clock read zero.
    born_us: u64,
    step_at_us: Option<u64>,
    /// Work takes as long as its budget.
    busy_until_us: u64,
}

impl Leader {
    /// Whether the record with this ticket has yet to become durable.
    pub(super) fn awaits(&self, ticket: u64) -> bool {
        self.waiting.iter().any(|waiting| waiting.ticket == ticket)
    }

    /// Whether the engine knows that the records up to this position are durable.
    pub(super) fn has_synced(&self, position: u64) -> bool {
        let first = self.waiting.front().map(|waiting| &waiting.position).or(self.kept.front());
        first.is_none_or(|&first| first > position)
    }
}

/// One of the engine's records, which the engine has not been told is durable.
struct Waiting {
    ticket: u64,
    number: u64,
    position: u64,
}

impl World {
    /// The machine on which this kernel is running.
    pub fn leader_of(&self, kernel: usize) -> Option<usize> {
        let leads = |leader: &Leader| !leader.is_deposed.get();
        self.copies_of(kernel).find(|&machine| self.machines[machine].leader.as_deref().is_some_and(leads))
    }

    pub(super) fn boot(
        &mut self,
        machine: usize,
        store: &Store,
        is_copied: bool,
        tenure: u64,
        Dating { last_record, clocks }: Dating,
    ) -> Result<(), Error> {
        let (kernel, term) = (self.machines[machine].kernel, store.last().term);
        let History { checkpoint: reader, tail, position } = History::of(store)?;
        let start = self.way_to_start(kernel, is_copied);
        let is_starting = matches!(start, Start::NewIncarnation { .. });
        self.say(format_args!("k{kernel} boots on m{machine} from record {position}: {start:?}"));
        let is_deposed = self.machines[machine].is_twin || self.setup.copies > 1 && term < self.terms[kernel];
        if !is_deposed {
            self.terms[kernel] = term;
            self.depose_leader(kernel, position);
            let oracle = &mut self.stage.borrow_mut().oracle;
            oracle.recovered(kernel, position, std::mem::take(&mut self.machines[machine].may_be_old));
            oracle.set_space_low(kernel, false);
            // A copy cannot know whether it is the whole history, so it rightly doubts what it has sent.
            if start == Start::Copied {
                oracle.lose_state(kernel);
            }
            if is_starting && self.operator.has_run(kernel) {
                oracle.lose_state(kernel);
                if position > 0 {
                    oracle.renew();
                }
            }
        }

        let born_us = self.rng.u64(..=self.now_us);
        let (id, roster, now) =
            (kernel_id(kernel), self.roster(kernel), self.machines[machine].now(self.now_us, born_us));
        let boot = Boot {
            id,
            now,
            entropy: std::array::from_fn(|_| self.rng.u8(..)),
            key: [id.0[0] ^ self.operator.key; 32],
            start,
        };
        let is_deposed = Rc::new(Cell::new(is_deposed));
        let vm = NativeVm {
            stage: self.stage.clone(),
            kernel,
            deposed: is_deposed.clone(),
            last: (0, None),
            compiled: (self.setup.cold_percent > 0).then(Vec::new),
        };
        let is_only_copy = self.setup.copies == 1;
        let has_stayed_up = self.core(machine).is_some_and(|core| core.status().has_stayed_up);
        let options =
            Options { read_barrier: !is_only_copy, is_only_copy, has_stayed_up, ..self.setup.engine };
        let seed = self.rng.u64(..);
        let meter = SimMeter { stage: self.stage.clone(), rng: self.rng.fork() };
        let crew = (self.setup.cores > 1).then(|| SimCrew {
            stage: self.stage.clone(),
            kernel,
            threads: self.setup.cores,
            round_bytes: self.setup.round_bytes,
            rng: self.rng.fork(),
            savepoints: Default::default(),
        });
        let pages = PageCache::default();
        let hear = |(it, age): (Clocks, Age)| vatkeep_kernel::HeardTime {
            machine: vatkeep_kernel::MachineTime { clock: it.name, us: it.monotonic_us },
            wall: vatkeep_abi::Time(it.wall_ms),
            age_us: (age.least_us, age.most_us),
        };
        let (incarnation, engine) = reading(|| {
            let mut recovery = Recovery::new(
                Box::new(ColdRows(Rows(reader.clone()), pages.clone())),
                Box::new(vm),
                self.setup.limits,
                boot,
            )
            .on_machine(Some(self.machines[machine].time(machine, self.now_us)))
            .last_record_between(last_record.least_us, last_record.most_us)
            .beside_machines(clocks.into_iter().map(hear).collect());
            tail.iter().for_each(|record| recovery.replay(record).expect("a kernel can read its own log"));
            let mut booted = recovery.boot(&roster).expect("a kernel boots from its own store");
            booted.set_meter(Box::new(meter));
            crew.into_iter().for_each(|crew| booted.set_crew(Box::new(crew)));
            (booted.status().incarnation, Engine::new(booted, id, &roster, options, now, seed))
        })?;
        if !is_deposed.get() && self.operator.has_ended(kernel, incarnation) {
            self.stage.borrow_mut().oracle.cast_out(kernel);
        }
        pages.chill(&self.setup);
        self.machines[machine].leader = Some(Box::new(Leader {
            pages,
            held_errands: None,
            engine,
            ends: BTreeMap::new(),
            tenure,
            is_superseded: false,
            rogue: Ears::default(),
            reader,
            position,
            quiet: None,
            kept: VecDeque::new(),
            waiting: VecDeque::new(),
            is_deposed,
            kept_position: if self.machines[machine].is_twin { u64::MAX } else { position },
            is_starting,
            born_us,
            step_at_us: None,
            busy_until_us: 0,
        }));
        self.seal(machine)?;
        self.leader(machine).engine.keep_nothing_back();
        self.append_due(machine);
        self.wake(machine);
        self.send_waiting_requests(kernel);
        Ok(())
    }

    /// Another copy has taken over, with this much of the history. The old leader may not know for a long time.
    fn depose_leader(&mut self, kernel: usize, kept_position: u64) {
        let Some(machine) = self.leader_of(kernel) else { return };
        self.count("leaders deposed unawares");
        self.submit(kernel, Request::Admin(Box::new(Command::Status)), move |world, _, _| {
            assert!(
                world.last_replier != machine || world.leader_of(kernel) == Some(machine),
                "copies: a stale read"
            );
        });
        let leader = self.machines[machine].leader.as_mut().expect("it leads");
        leader.is_deposed.set(true);
        leader.kept_position = kept_position;
    }

    pub(super) fn end_tenure(&mut self, machine: usize, silently: bool) {
        let Some(mut leader) = self.machines[machine].leader.take() else { return };
        leader.add_counters(&mut self.stage.borrow_mut().counters);
        for end in leader.ends.into_values() {
            if silently { self.abandon_end(end) } else { self.close_end(end, vec![]) }
        }
        self.lose_requests(machine);
        self.send_waiting_requests(self.machines[machine].kernel);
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
        self.machines[machine].leader.as_ref()?;
        self.drive(machine, look).map_err(|error| self.fail(machine, error)).ok()
    }

    pub(super) fn leader(&mut self, machine: usize) -> &mut Leader {
        self.machines[machine].leader.as_mut().expect("callers have a running kernel")
    }

    fn drive<T>(&mut self, machine: usize, run: impl FnOnce(&mut Engine) -> T) -> Result<T, Error> {
        let born_us = self.leader(machine).born_us;
        let now = self.machines[machine].now(self.now_us, born_us);
        self.stage.borrow_mut().oracle.wall_reads(self.machines[machine].kernel, now.wall);
        let engine = &mut self.leader(machine).engine;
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
        let Some(leader) = &mut self.machines[machine].leader else { return };
        let at_us = at_us.max(leader.busy_until_us);
        if leader.step_at_us.is_none_or(|planned_us| at_us < planned_us) {
            leader.step_at_us = Some(at_us);
            self.plan(machine, at_us - self.now_us, Chore::Step);
        }
    }

    /// A call may be declined for a long message only once the outboxes have had their share. They shrink only in a seal.
    fn check_backlog(&mut self, machine: usize) {
        let Some((call, was_full)) = self.stage.borrow_mut().oracle.declined_for_backlog.take() else {
            return;
        };
        let leader = self.machines[machine].leader.as_ref();
        let is_short = was_full || leader.is_none_or(|leader| leader.reader.room_bytes() < 8 << 20);
        let share_bytes =
            (self.setup.limits.peer_outbox_bytes / 2).min(if is_short { 1 << 20 } else { u64::MAX });
        let status =
            self.without_counting_waits(machine, |world| world.peek(machine, |engine| engine.status()));
        let bytes = status.map_or(share_bytes, |status| status.outbox_bytes);
        assert!(
            bytes >= share_bytes,
            "backpressure: {call:?} was declined, with only {bytes} bytes in the outboxes"
        );
    }

    fn measure_outboxes(&mut self, machine: usize) {
        let kernel = self.machines[machine].kernel;
        if self.stage.borrow().oracle.has_sent_for_clients(kernel) && self.machines[machine].leader.is_some()
        {
            let peers =
                self.without_counting_waits(machine, |world| world.peek(machine, |engine| engine.peers()));
            let outboxes = peers.iter().flatten().map(|peer| (peer.outbox_entries, peer.outbox_bytes));
            self.stage.borrow_mut().oracle.measure_outboxes(kernel, outboxes);
        }
    }

    pub(super) fn step(&mut self, machine: usize) -> Result<(), Error> {
        let (now_us, leader) = (self.now_us, self.machines[machine].leader.as_mut());
        if leader.and_then(|leader| leader.step_at_us.take_if(|at_us| *at_us <= now_us)).is_none() {
            return Ok(());
        }
        let budget_us = self.rng.u64(1..=self.setup.budget_us);
        let has_more = self.drive(machine, |engine| engine.work(budget_us))?;
        self.check_backlog(machine);
        self.measure_outboxes(machine);
        // A node's turns are far more even than these, so batches must also be safe if they end anywhere.
        let ends_early = self.rng.u32(..8) == 0;
        let leader = self.leader(machine);
        leader.busy_until_us = now_us + if has_more { budget_us } else { 0 };
        if leader.engine.ends_batch() || ends_early {
            self.seal(machine)?;
        }
        self.append_due(machine);
        self.tell_copy_of_muster(machine);
        self.act(machine);
        Ok(())
    }

    fn seal(&mut self, machine: usize) -> Result<(), Error> {
        let next = self.leader(machine).position + 1;
        let seal = |engine: &mut Engine| {
            let bytes = &mut engine.seal()?.bytes;
            if !bytes.is_empty() {
                add_position(bytes, next);
            }
            Some(bytes.clone())
        };
        if let Some(bytes) = self.drive(machine, seal)? {
            let leader = self.leader(machine);
            leader.position += u64::from(!bytes.is_empty());
            leader.kept.push_back(leader.position);
            self.note_record(&bytes);
        }
        let leader = self.leader(machine);
        if let Some(position) = Some(leader.position).filter(|_| !leader.is_deposed.get()) {
            self.stage.borrow_mut().oracle.sealed(self.machines[machine].kernel, position);
        }
        Ok(())
    }

    /// Has the kernel sync what it has done, though no one waits for that.
    pub fn append_kept_records(&mut self, kernel: usize) {
        let machine = self.machine_of(kernel);
        self.leader(machine).engine.keep_nothing_back();
        self.wake(machine);
    }

    fn append_due(&mut self, machine: usize) {
        let (leader, mut due) = (self.leader(machine), Vec::new());
        leader.engine.append_due(|record, _| due.push(record));
        let tenure = leader.tenure;
        for record in due {
            let ticket = match self.setup.copies {
                1 => self.append_solo(machine, record.bytes),
                _ => self.append_to_copies(machine, tenure, record.bytes),
            };
            let leader = self.leader(machine);
            let position = leader.kept.pop_front().expect("it was sealed");
            leader.waiting.push_back(Waiting { ticket, number: record.number, position });
        }
    }

    /// The records up to this ticket have become durable, whether or not the engine knows yet.
    pub(super) fn tell_oracle_of_sync(&mut self, machine: usize, ticket: u64) {
        let host = &self.machines[machine];
        let Some(leader) = &host.leader else { return };
        let Some(last) = leader.waiting.iter().take_while(|waiting| waiting.ticket <= ticket).last() else {
            return;
        };
        if leader.is_deposed.get() {
            assert!(
                last.position <= leader.kept_position,
                "copies: the deposed m{machine} committed a record"
            );
        } else {
            self.stage.borrow_mut().oracle.synced(host.kernel, last.position);
        }
    }

    /// Tells the engine that the records up to this ticket are durable.
    pub(super) fn release(&mut self, machine: usize, ticket: u64) -> Result<(), Error> {
        self.free_log(machine, ticket);
        let Some(leader) = &mut self.machines[machine].leader else { return Ok(()) };
        let durable = std::iter::from_fn(|| leader.waiting.pop_front_if(|waiting| waiting.ticket <= ticket));
        let Some(Waiting { number, .. }) = durable.last() else { return Ok(()) };
        if std::mem::take(&mut leader.is_starting) && !leader.is_deposed.get() {
            let incarnation = self.drive(machine, |engine| engine.status().incarnation)?;
            self.operator.has_begun(self.machines[machine].kernel, incarnation);
        }
        if self.setup.is_paced {
            self.pace(machine);
        }
        self.drive(machine, |engine| engine.durable(number))?;
        self.act(machine);
        Ok(())
    }

    fn pace(&mut self, machine: usize) {
        let (sync_us, load_percent) = (self.rng.u64(1..=self.setup.sync_us), self.rng.u64(60..=130));
        let engine = &mut self.leader(machine).engine;
        engine.note_sync_time(std::time::Duration::from_micros(sync_us));
        engine.note_load(load_percent);
        if engine.rests_until().is_some() {
            self.count("groups of a crowded kernel");
        }
    }

    /// Tells the commit policy that the log has finished writing the records up to this ticket.
    pub(super) fn free_log(&mut self, machine: usize, ticket: u64) {
        let Some(Leader { waiting, engine, .. }) = self.machines[machine].leader.as_deref_mut() else {
            return;
        };
        let Some(last) = waiting.iter().rfind(|waiting| waiting.ticket <= ticket) else { return };
        engine.written(last.number);
        if engine.has_batch() {
            self.wake(machine);
        }
    }

    pub(super) fn hear_of_space(&mut self, machine: usize, is_low: bool) {
        let kernel = self.machines[machine].kernel;
        if self.leader_of(kernel) == Some(machine) {
            self.stage.borrow_mut().oracle.set_space_low(kernel, is_low);
        }
        self.peek(machine, |engine| engine.set_space_low(is_low));
    }

    pub(super) fn advance_checkpoint(&mut self, machine: usize) {
        if let Some(leader) = &self.machines[machine].leader {
            leader.reader.advance();
            if self.setup.cold_percent > 0 && self.rng.u32(..100) < self.setup.eviction_percent {
                leader.pages.chill(&self.setup);
            }
            self.count("checkpoints");
            self.with_engine(machine, Engine::checkpointed);
        }
    }

    /// Carries out the engine's actions, and plans its next step.
    fn act(&mut self, machine: usize) {
        self.plan_errands(machine);
        while let Some(leader) = &mut self.machines[machine].leader {
            if let Some(action) = leader.engine.next_action() {
                self.take_action(machine, action);
                continue;
            }
            let wake_at_us = leader.engine.wake_at();
            let wake_at_us = wake_at_us.map(|at_us| at_us.saturating_add(leader.born_us));
            if leader.engine.is_ready() || wake_at_us.is_some_and(|at_us| at_us <= self.now_us) {
                self.wake(machine);
            } else if let Some(at_us) = wake_at_us {
                self.step_by(machine, at_us);
            }
            return;
        }
    }

    /// The rogue's connections have no end in the network.
    fn take_action(&mut self, machine: usize, action: Action) {
        let (kernel, rogue) = (self.machines[machine].kernel, self.rogue());
        let leader = self.leader(machine);
        match action {
            Action::Dial(peer) if kernel_of(peer) != rogue => {
                let delay_us = 2 * self.latency_us();
                self.plan(machine, delay_us, Chore::Dial(kernel_of(peer)));
            }
            Action::Dial(_) => self.later(1000, move |world| world.confirm_as_rogue(kernel)),
            Action::Write(conn) => match leader.ends.get(&conn) {
                Some(&end) => self.flush(end),
                None => {
                    leader.rogue.hear(conn, leader.engine.outbound(conn));
                    leader.engine.wrote(conn, leader.engine.outbound(conn).len());
                }
            },
            // The paused machine may be another, and then this is a cut behind a relay.
            Action::Doubt(conn) => {
                if self.machines.iter().any(|machine| machine.is_paused) {
                    self.leader(machine).engine.excuse(conn);
                }
            }
            Action::Connected(_, peer) => {
                self.say(format_args!("k{kernel} connects to k{}", kernel_of(peer)))
            }
            Action::Close { conn, peer, why, last_bytes } => {
                let end = leader.ends.remove(&conn);
                self.say(format_args!("k{kernel} closes its link to k{}: {why}", kernel_of(peer)));
                let Some(end) = end else { return };
                let blames = matches!(why, Closing::Violation(_) | Closing::Kernel(LinkError::Violation(_)));
                assert!(!blames, "links: k{kernel} blamed the honest k{}: {why}", kernel_of(peer));
                if matches!(why, Closing::Kernel(LinkError::Superseded(_))) {
                    self.leader(machine).is_superseded = true;
                }
                self.close_end(end, last_bytes);
            }
            Action::Reply(id, reply) => {
                self.last_replier = machine;
                self.take_reply(id, reply);
            }
            Action::Alarm(text) => self.hear_alarm(kernel, text),
            Action::GaveUp(peer) => self.hear_alarm(kernel, format!("k{} is unreachable", kernel_of(peer))),
            Action::Log { .. } => {}
        }
    }
}

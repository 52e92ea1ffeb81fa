//! One of a kernel's copies. Messages between copies may be lost, late or out of order.

use std::sync::Arc;

use vatkeep_copies::{Config, Core, Done, Job, Lane, Output, Status, Trouble};
use vatkeep_store::{Error, Options};

use super::{
    World,
    machine::{Chore, Process},
};

/// Half the shipped tick, so that a short run holds several elections.
const TICK_US: u64 = 25_000;

pub enum CopyChore {
    Tick,
    /// Carry out whatever the core has to say.
    Listen,
    Receive {
        from: usize,
        bytes: bytes::Bytes,
    },
    /// The connection to this machine has closed.
    Lost(usize),
    Run(Job),
    Finish(Done),
}

impl World {
    pub(super) fn core(&mut self, machine: usize) -> Option<&mut Core> {
        match &mut self.machines[machine].process {
            Some(Process::Copy(core)) => Some(core),
            _ => None,
        }
    }

    fn copy_number(&self, machine: usize) -> u64 {
        (machine % self.setup.copies) as u64 + 1
    }

    /// Whether all of the kernel's copies are running, have joined and see each other.
    pub fn has_sound_copies(&mut self, kernel: usize) -> bool {
        self.setup.copies == 1
            || self
                .copies_of(kernel)
                .all(|machine| self.core(machine).is_some_and(|core| core.status().alarm.is_none()))
    }

    /// Whether another of three is voted out, and this copy and its partner both say so, and are sound.
    pub fn is_in_sound_pair(&mut self, machine: usize) -> bool {
        let (kernel, this) = (self.machines[machine].kernel, self.copy_number(machine));
        let sees_pair = |status: Status| {
            let voters = Vec::from_iter(status.copies.iter().filter(|copy| copy.voter));
            let has_both = [this, status.this].iter().all(|&it| voters.iter().any(|copy| copy.number == it));
            status.copies.len() == 3 && has_both && voters.len() == 2 && voters.iter().all(|copy| copy.sound)
        };
        let statuses = self.copies_of(kernel).filter_map(|machine| Some(self.core(machine)?.status()));
        statuses.map(sees_pair).filter(|&sees| sees).count() == 2
    }

    pub(super) fn start_copy(&mut self, machine: usize, options: Options) {
        let (this, kernel) = (self.copy_number(machine), self.machines[machine].kernel);
        let may_found = this == 1 && !self.operator.has_run(kernel);
        let numbers = self.copies_of(kernel).map(|copy| self.copy_number(copy)).collect();
        let shipped = Config::new(this, numbers);
        let absent_ticks = self.setup.absent_ticks.unwrap_or(shipped.absent_ticks);
        let config = Config { may_found, tick_us: TICK_US, absent_ticks, message_bytes: 2048, ..shipped };
        let disk = Arc::new(self.machines[machine].disk.clone());
        (self.machines[machine].tick_at_us, self.machines[machine].jobs_end_at_us) = (0, 0);
        let core = Core::new(disk, options, config, self.rng.u64(..), self.now_us);
        self.machines[machine].process = Some(Process::Copy(Box::new(core)));
        self.plan(machine, 0, Chore::Copy(CopyChore::Tick));
    }

    /// Returns the ticket. An empty record only asks whether this copy still leads.
    pub(super) fn append_to_copies(&mut self, machine: usize, tenure: u64, record: Vec<u8>) -> u64 {
        self.plan(machine, 0, Chore::Copy(CopyChore::Listen));
        let now_us = self.now_us;
        let core = self.core(machine).expect("a kernel runs in a process");
        core.set_time(now_us);
        if record.is_empty() { core.barrier(tenure) } else { core.append(tenure, record) }
    }

    pub(super) fn tell_copy_of_muster(&mut self, machine: usize) {
        let leader = self.leader(machine);
        let tenure = leader.engine.has_mustered().then_some(leader.tenure);
        if let Some((tenure, core)) = tenure.zip(self.core(machine))
            && !core.status().has_stayed_up
        {
            core.note_mustered(tenure);
            self.plan(machine, 0, Chore::Copy(CopyChore::Listen));
        }
    }

    /// The kernel could not read its store.
    pub(super) fn fail_copy(&mut self, machine: usize, error: Error) {
        let tenure = self.machines[machine].leader.as_ref().map(|leader| leader.tenure);
        self.end_tenure(machine, false);
        if let Some((tenure, core)) = tenure.zip(self.core(machine)) {
            core.fail(tenure, error);
        }
        self.plan(machine, 0, Chore::Copy(CopyChore::Listen));
    }

    pub fn hand_over(&mut self, kernel: usize) {
        let machine = self.machine_of(kernel);
        self.say(format_args!("m{machine} is asked to hand over the lead of k{kernel}"));
        if self.core(machine).is_some_and(|core| core.hand_over(None).is_ok()) {
            self.plan(machine, 0, Chore::Copy(CopyChore::Listen));
        }
    }

    pub(super) fn tell_copies_of_loss(&mut self, machine: usize) {
        for other in self.copies_of(self.machines[machine].kernel).filter(|&other| other != machine) {
            self.plan(other, 200, Chore::Copy(CopyChore::Lost(machine)));
        }
    }

    pub(super) fn do_copy_chore(&mut self, machine: usize, chore: CopyChore) {
        let (now_us, from) = (
            self.now_us,
            match chore {
                CopyChore::Receive { from, .. } | CopyChore::Lost(from) => from,
                _ => machine,
            },
        );
        let (passes, sender) = (self.net.passes(from, machine), self.copy_number(from));
        let leader = self.machines[machine].leader.as_ref();
        let is_host_failing = leader.is_some_and(|leader| leader.engine.kernel().is_host_failing());
        let is_tick_due = now_us >= self.machines[machine].tick_at_us;
        let clocks = self.machines[machine].clocks(machine, now_us);
        let Some(core) = self.core(machine).filter(|_| passes) else { return };
        core.set_time(now_us);
        core.watch_clocks(clocks, now_us..=now_us);
        match chore {
            CopyChore::Tick if !is_tick_due => return,
            CopyChore::Tick => {
                if is_host_failing {
                    core.step_aside();
                }
                core.tick(now_us);
                self.machines[machine].tick_at_us = u64::MAX;
            }
            CopyChore::Listen => {}
            CopyChore::Receive { bytes, .. } => core.receive(&bytes),
            CopyChore::Lost(_) => core.lost(sender),
            CopyChore::Run(job) => {
                let (done, delay_us) = (job.run(), self.rng.u64(..=self.setup.sync_us / 2));
                self.plan(machine, delay_us, Chore::Copy(CopyChore::Finish(done)));
            }
            CopyChore::Finish(done) => core.finish(done),
        }
        if self.has_just_crashed(machine) {
            return;
        }
        while let Some(output) = self.core(machine).and_then(Core::next_output) {
            self.take_copy_output(machine, output);
        }
        for (lane, most_us) in [
            (Lane::Sync, self.setup.sync_us / 2),
            (Lane::Maintain, self.setup.checkpoint_us),
            (Lane::Read, self.setup.checkpoint_us),
        ] {
            if let Some(job) = self.core(machine).and_then(|core| core.take_job(lane)) {
                let mut delay_us = self.rng.u64(..=most_us);
                // The two background lanes share one disk.
                if lane != Lane::Sync {
                    let end_us = &mut self.machines[machine].jobs_end_at_us;
                    *end_us = now_us.max(*end_us) + delay_us;
                    delay_us = *end_us - now_us;
                }
                self.plan(machine, delay_us, Chore::Copy(CopyChore::Run(job)));
            }
        }
        // Any step may bring that forward.
        let wake_at_us = self.core(machine).map_or(u64::MAX, |core| core.wake_at().max(now_us));
        if wake_at_us < self.machines[machine].tick_at_us {
            self.machines[machine].tick_at_us = wake_at_us;
            self.plan(machine, wake_at_us - now_us, Chore::Copy(CopyChore::Tick));
        }
    }

    fn count_trouble(&mut self, machine: usize, note: &str) {
        let names = [
            (Trouble::Full, "leaders whose disk was full"),
            (Trouble::Hung, "leaders whose disk had hung"),
            (Trouble::Unfit, "leaders that could not run a vat"),
        ];
        if self.machines[machine].leader.is_some()
            && let Some((_, name)) = names.iter().find(|(trouble, _)| note.ends_with(&trouble.to_string()))
        {
            self.count(name);
        }
    }

    fn take_copy_output(&mut self, machine: usize, output: Output) {
        match output {
            Output::Send { to, bytes } => {
                let to = self.copies_of(self.machines[machine].kernel).start + to as usize - 1;
                let delay_us = if self.rng.u32(..500) == 0 { self.rng.u64(..100_000) } else { 200 };
                self.plan(to, delay_us, Chore::Copy(CopyChore::Receive { from: machine, bytes }));
            }
            Output::Lead { tenure, store, copied, dating: (dating, at_us) } => {
                self.count("leaders elected");
                if let Err(error) =
                    self.boot(machine, &store, copied, tenure, dating.after_us(self.now_us - at_us))
                {
                    self.core(machine).expect("it has just spoken").fail(tenure, error.clone());
                    self.fail(machine, error);
                }
            }
            Output::Written { ticket } => {
                if self.machines[machine].leader.as_ref().is_some_and(|leader| leader.awaits(ticket)) {
                    self.count("syncs that freed the log before their round ended");
                }
                self.free_log(machine, ticket)
            }
            Output::Durable { ticket } => {
                self.tell_oracle_of_sync(machine, ticket);
                if let Err(error) = self.release(machine, ticket) {
                    self.fail(machine, error);
                }
            }
            Output::Checkpointed => self.advance_checkpoint(machine),
            Output::Stopped { why } => {
                self.say(format_args!("m{machine} stops leading: {why}"));
                self.end_tenure(machine, false);
            }
            Output::Note(text) => {
                self.say(format_args!("m{machine} notes: {text}"));
                self.count_trouble(machine, &text);
                if text.contains("is voted out") && self.machines[machine].leader.is_some() {
                    self.count("copies voted out");
                }
                if text.contains("the store is damaged") {
                    self.note_damage(machine, &text);
                }
            }
            Output::SpaceLow(is_low) => self.hear_of_space(machine, is_low),
            Output::Follow { .. }
            | Output::Redial { .. }
            | Output::Errand(_)
            | Output::Notice(_)
            | Output::StandBy(_)
            | Output::Incarnation(_) => {}
        }
    }
}

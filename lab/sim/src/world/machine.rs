//! One machine: its disk, its clock, and the process that runs on it.
//!
//! What the node does on threads is done here as chores. A machine's generation changes whenever its process ends, which
//! voids the chores that were planned.

use vatkeep_abi::Time;
use vatkeep_copies::Core;
use vatkeep_kernel::{MachineTime, Now};
use vatkeep_store::{Clocks, Error, SimDisk};

use super::{
    Event, World,
    copies::CopyChore,
    leader::Leader,
    solo::{Solo, SoloChore},
};
use crate::stage::Counters;

/// The wall clock when a run begins.
const FIRST_WALL_MS: u64 = 1_800_000_000_000;
/// How long the node waits before it opens a failed store again, or looks for space on a full disk.
pub const RETRY_US: u64 = 250_000;
const HUNG_RETRY_US: u64 = 10_000;

pub enum Chore {
    Start,
    Step,
    Dial(usize),
    /// With the tenure that it is for.
    Errand(u64, vatkeep_kernel::Errand),
    Solo(SoloChore),
    Copy(CopyChore),
}

pub enum Process {
    Solo(Solo),
    Copy(Box<Core>),
}

pub struct Machine {
    pub kernel: usize,
    pub disk: SimDisk,
    /// It is a second process with the kernel's key, and no part of the kernel's true history.
    pub is_twin: bool,
    pub has_power: bool,
    pub is_paused: bool,
    /// Its syncs and checkpoints wait.
    pub is_disk_hung: bool,
    /// A bit of its disk has been flipped.
    pub is_damaged: bool,
    /// It is the kernel's only disk, and may lack records that were durable.
    pub may_be_old: bool,
    pub disks_swapped: u32,
    pub clock_skew_ms: i64,
    /// When it last lost power, which is when its monotonic clock read zero.
    pub powered_us: u64,
    /// Its monotonic clock has missed so much.
    pub stood_still_us: u64,
    pub process: Option<Process>,
    pub leader: Option<Box<Leader>>,
    /// Chores that fell due while it was paused.
    pub put_off: Vec<Chore>,
    /// When its copy is next to be ticked, and when its disk will have done the background jobs that it has.
    pub tick_at_us: u64,
    pub jobs_end_at_us: u64,
    generation: u64,
}

impl Machine {
    pub fn new(kernel: usize, disk: SimDisk) -> Self {
        Self {
            kernel,
            disk,
            is_twin: false,
            has_power: true,
            is_paused: false,
            is_disk_hung: false,
            is_damaged: false,
            may_be_old: false,
            disks_swapped: 0,
            clock_skew_ms: 0,
            powered_us: 0,
            stood_still_us: 0,
            process: None,
            leader: None,
            tick_at_us: 0,
            jobs_end_at_us: 0,
            put_off: vec![],
            generation: 0,
        }
    }

    /// `born_us` is when its steady clock read zero.
    pub fn now(&self, now_us: u64, born_us: u64) -> Now {
        let wall = Time((FIRST_WALL_MS + now_us / 1000).strict_add_signed(self.clock_skew_ms));
        Now { wall, steady_us: now_us - born_us }
    }

    pub fn time(&self, number: usize, now_us: u64) -> MachineTime {
        let clock = (u128::from(self.powered_us) << 64 | number as u128).to_le_bytes();
        MachineTime { clock, us: (now_us - self.powered_us).saturating_sub(self.stood_still_us) }
    }

    pub fn clocks(&self, number: usize, now_us: u64) -> Clocks {
        let MachineTime { clock, us } = self.time(number, now_us);
        Clocks { name: clock, monotonic_us: us, wall_ms: self.now(now_us, 0).wall.0 }
    }

    pub fn catch_up_with(&mut self, wall: Time, now_us: u64) {
        self.clock_skew_ms += wall.0.saturating_sub(self.now(now_us, 0).wall.0) as i64;
    }

    /// Adds what the present process has counted.
    pub fn add_counters(&mut self, counters: &mut Counters) {
        if let Some(Process::Copy(core)) = &self.process {
            counters.add("checkpoints sent to a copy", core.status().checkpoints_received);
        }
        if let Some(leader) = &mut self.leader {
            leader.add_counters(counters);
        }
    }
}

impl World {
    pub(super) fn plan(&mut self, machine: usize, delay_us: u64, chore: Chore) {
        self.schedule(
            delay_us,
            Event::Chore { machine, generation: self.machines[machine].generation, chore },
        );
    }

    pub(super) fn do_chore(&mut self, machine: usize, generation: u64, chore: Chore) {
        if self.machines[machine].generation != generation {
            return;
        }
        if self.machines[machine].is_paused {
            return self.machines[machine].put_off.push(chore);
        }
        let needs_disk = matches!(
            chore,
            Chore::Solo(SoloChore::Sync | SoloChore::Maintain) | Chore::Copy(CopyChore::Run(_))
        );
        if needs_disk && self.machines[machine].is_disk_hung {
            return self.plan(machine, HUNG_RETRY_US, chore);
        }
        let done = match chore {
            Chore::Start => return self.start_machine(machine),
            Chore::Dial(peer) => return self.finish_dial(machine, peer),
            Chore::Errand(tenure, errand) => return self.do_errand(machine, tenure, errand),
            Chore::Copy(chore) => return self.do_copy_chore(machine, chore),
            Chore::Solo(chore) => self.do_solo_chore(machine, chore),
            Chore::Step => self.step(machine),
        };
        if let Err(error) = done {
            self.fail(machine, error);
        }
    }

    /// Starts the process, unless it is running.
    pub fn start_machine(&mut self, machine: usize) {
        if self.machines[machine].process.is_some() {
            return;
        }
        self.machines[machine].generation += 1;
        self.machines[machine].has_power = true;
        self.retry_stalled();
        let options = vatkeep_store::Options { salt: self.rng.u64(..), ..self.setup.store };
        if self.setup.copies > 1 {
            self.start_copy(machine, options);
        } else if let Err(error) = self.start_solo(machine, options) {
            self.count("failures during recovery");
            self.fail(machine, error);
        }
    }

    /// The disk has failed the process.
    pub(super) fn fail(&mut self, machine: usize, error: Error) {
        let kernel = self.machines[machine].kernel;
        self.say(format_args!("the store of k{kernel} on m{machine} fails: {error}"));
        if self.has_just_crashed(machine) {
            return;
        }
        if self.setup.copies > 1 {
            return self.fail_copy(machine, error);
        }
        self.stop_machine(machine, false);
        if error.is_lasting() {
            self.note_damage(machine, &error.to_string());
            return self.replace_damaged_disk(machine);
        }
        self.count(if error.is_disk_full() { "writes failed by a full disk" } else { "failed syncs" });
        self.plan(machine, RETRY_US, Chore::Start);
    }

    pub(super) fn note_damage(&mut self, machine: usize, what: &str) {
        assert!(
            self.machines[machine].is_damaged,
            "durability: m{machine} found damage that no fault made: {what}"
        );
        self.count("flipped bits detected");
    }

    /// Whether a crash that was set for the middle of the disk's work has struck. If so, it is carried out.
    pub(super) fn has_just_crashed(&mut self, machine: usize) -> bool {
        let has_crashed = self.machines[machine].disk.has_crashed();
        if has_crashed {
            self.count("crashes inside the disk's work");
            if self.rng.u32(..4) > 0 {
                self.power_off(machine)
            } else {
                self.kill_machine(machine)
            }
            let delay_us = self.rng.u64(..RETRY_US);
            self.plan(machine, delay_us, Chore::Start);
        }
        has_crashed
    }

    /// Ends the process. If `silently`, no one is told.
    pub(super) fn stop_machine(&mut self, machine: usize, silently: bool) {
        let host = &mut self.machines[machine];
        (host.generation, host.is_paused, host.has_power) = (host.generation + 1, false, !silently);
        host.put_off.clear();
        self.end_tenure(machine, silently);
        self.machines[machine].add_counters(&mut self.stage.borrow_mut().counters);
        if matches!(self.machines[machine].process.take(), Some(Process::Copy(_))) && !silently {
            self.tell_copies_of_loss(machine);
        }
    }
}

//! What can be done to a kernel from outside. A fault that names a kernel hits the machine on which it is running.

use std::sync::Arc;

use vatkeep_kernel::{admin::Mode, census::Plant};
use vatkeep_store::{SimDisk, Store};

use super::{
    World, kernel_id,
    machine::{Chore, Machine},
};

/// A disk as it once was.
#[derive(Clone)]
pub struct Backup {
    disk: SimDisk,
    is_damaged: bool,
}

/// How an old disk comes back.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub enum Restore {
    /// Underneath the files, so that the store cannot tell.
    Unnoticed,
    /// As a copy of the files, which waits for its peers to confirm it.
    Copied,
    /// As the start of a new incarnation.
    NewIncarnation,
}

/// Faults of the network.
impl World {
    fn each_pair(&mut self, a: usize, b: usize, action: fn(&mut Self, usize, usize)) {
        for from in self.copies_of(a) {
            self.copies_of(b).for_each(|to| action(self, from, to));
        }
    }

    pub fn cut_one_way(&mut self, from: usize, to: usize) {
        self.say(format_args!("FAULT: nothing passes from k{from} to k{to}"));
        self.each_pair(from, to, Self::cut_machines);
    }

    pub fn cut(&mut self, a: usize, b: usize) {
        self.cut_one_way(a, b);
        self.cut_one_way(b, a);
    }

    pub fn isolate(&mut self, kernel: usize) {
        self.isolate_machine(self.machine_of(kernel));
    }

    pub fn isolate_machine(&mut self, machine: usize) {
        self.say(format_args!("FAULT: m{machine} of k{} is cut off", self.machines[machine].kernel));
        for other in (0..self.machines.len()).filter(|&other| other != machine) {
            self.cut_machines(machine, other);
            self.cut_machines(other, machine);
        }
    }

    pub fn reconnect_machine(&mut self, machine: usize) {
        self.say(format_args!("m{machine} of k{} can reach everyone", self.machines[machine].kernel));
        for other in 0..self.machines.len() {
            self.join_machines(machine, other);
            self.join_machines(other, machine);
        }
    }

    pub fn join(&mut self, a: usize, b: usize) {
        self.say(format_args!("k{a} and k{b} can reach each other"));
        self.each_pair(a, b, Self::join_machines);
        self.each_pair(b, a, Self::join_machines);
    }

    pub fn reset(&mut self, a: usize, b: usize) {
        self.say(format_args!("FAULT: the connections between k{a} and k{b} are reset"));
        self.each_pair(a, b, Self::reset_machines);
    }
}

/// Faults of processes and clocks.
impl World {
    pub fn machine_of(&self, kernel: usize) -> usize {
        self.leader_of(kernel).unwrap_or(self.copies_of(kernel).start)
    }

    /// Kills the process. The disk keeps even what was not synced.
    pub fn kill(&mut self, kernel: usize) {
        self.kill_machine(self.machine_of(kernel));
    }

    pub fn kill_machine(&mut self, machine: usize) {
        self.say(format_args!("FAULT: m{machine} of k{} is killed", self.machines[machine].kernel));
        self.stop_machine(machine, false);
        self.machines[machine].disk.crash();
    }

    pub fn lose_power(&mut self, kernel: usize) {
        self.power_off(self.machine_of(kernel));
    }

    pub fn power_off(&mut self, machine: usize) {
        self.say(format_args!("FAULT: m{machine} of k{} loses power", self.machines[machine].kernel));
        self.stop_machine(machine, true);
        self.machines[machine].disk.power_loss();
        self.machines[machine].powered_us = self.now_us;
    }

    /// Starts whatever of the kernel is not running.
    pub fn start(&mut self, kernel: usize) {
        self.copies_of(kernel).for_each(|machine| self.start_machine(machine));
    }

    pub fn lose_power_and_recover(&mut self, kernel: usize) {
        self.lose_power(kernel);
        self.start(kernel);
    }

    pub fn pause_machine(&mut self, machine: usize) {
        self.say(format_args!("FAULT: m{machine} of k{} is paused", self.machines[machine].kernel));
        self.machines[machine].is_paused = self.machines[machine].process.is_some();
    }

    pub fn resume_machine(&mut self, machine: usize) {
        let host = &mut self.machines[machine];
        if !std::mem::take(&mut host.is_paused) {
            return;
        }
        let (kernel, chores) = (host.kernel, std::mem::take(&mut host.put_off));
        let ends = Vec::from_iter(host.leader.iter().flat_map(|leader| leader.ends.values().copied()));
        self.say(format_args!("m{machine} of k{kernel} carries on"));
        chores.into_iter().for_each(|chore| self.plan(machine, 0, chore));
        ends.into_iter().for_each(|end| self.flush(end));
        self.retry_stalled();
        self.send_waiting_requests(kernel);
    }

    /// Sets how far the wall clock is from the truth.
    pub fn skew_clock(&mut self, kernel: usize, skew_ms: i64) {
        self.skew_machine_clock(self.machine_of(kernel), skew_ms);
    }

    pub fn skew_machine_clock(&mut self, machine: usize, skew_ms: i64) {
        self.say(format_args!("FAULT: the wall clock of m{machine} is now off by {skew_ms} ms"));
        self.machines[machine].clock_skew_ms = skew_ms;
    }

    /// Time passes for all but both clocks of this machine, which runs no process.
    pub fn freeze_clocks_for_ms(&mut self, machine: usize, ms: u64) {
        self.run_for_ms(ms);
        self.machines[machine].stood_still_us += ms * 1000;
        self.machines[machine].clock_skew_ms -= ms.cast_signed();
    }

    /// Ends every fault.
    pub(crate) fn mend(&mut self) {
        self.heal();
        self.stage.borrow_mut().sick.clear();
        for machine in 0..self.machines.len() {
            let host = &mut self.machines[machine];
            host.is_disk_hung = false;
            host.disk.set_full(false);
            host.disk.set_capacity(None);
            if !host.disk.has_crashed() {
                host.disk.crash_after(u32::MAX.into());
            }
            // A deadline stated by a clock that ran ahead would otherwise be a day away.
            host.catch_up_with(self.stage.borrow().oracle.latest_wall(host.kernel), self.now_us);
            self.resume_machine(machine);
            self.start_machine(machine);
            if self.machines[machine].is_damaged && self.setup.copies == 1 {
                self.scrub(machine);
            }
        }
    }
}

impl World {
    /// While a kernel is sick, its machines fail to load any module and to finish any crank.
    pub fn set_sick(&mut self, kernel: usize, is_sick: bool) {
        self.say(format_args!("FAULT: k{kernel} is sick: {is_sick}"));
        let sick = &mut self.stage.borrow_mut().sick;
        _ = if is_sick { sick.insert(kernel) } else { sick.remove(&kernel) };
    }
}

/// Faults of disks.
impl World {
    pub fn set_disk_hung(&mut self, machine: usize, is_hung: bool) {
        self.say(format_args!("FAULT: the disk of m{machine} has hung: {is_hung}"));
        self.machines[machine].is_disk_hung = is_hung;
    }

    pub fn disk(&self, kernel: usize) -> SimDisk {
        self.disk_of(self.machine_of(kernel))
    }

    pub fn disk_of(&self, machine: usize) -> SimDisk {
        self.machines[machine].disk.clone()
    }

    pub(super) fn open_store(&self, disk: &SimDisk) -> vatkeep_store::Result<Store> {
        let store = Store::open(Arc::new(disk.clone()), self.setup.store)?;
        store.commit(store.last().index);
        Ok(store)
    }

    /// Damages one row of the kernel's tables with `peer`.
    pub fn plant_difference(&mut self, kernel: usize, peer: usize, plant: Plant) {
        self.say(format_args!("FAULT: k{kernel} has a {plant:?} for k{peer}"));
        let planted = self
            .with_engine(self.machine_of(kernel), |engine| engine.plant_difference(kernel_id(peer), plant));
        assert!(planted == Some(true), "there was no row to damage");
    }

    pub fn flip_bit(&mut self, machine: usize) {
        self.machines[machine].is_damaged = true;
        let place = self.machines[machine].disk.flip_bit();
        self.say(format_args!("FAULT: a bit of m{machine} flips at {place:?}"));
    }

    /// Whether a bit of one of the kernel's disks has been flipped.
    pub(crate) fn is_damaged(&self, kernel: usize) -> bool {
        self.copies_of(kernel).any(|machine| self.machines[machine].is_damaged)
    }

    /// Reads all of a store, so that any damage shows now.
    fn scrub(&mut self, machine: usize) {
        self.stop_machine(machine, false);
        let opened = self.open_store(&self.machines[machine].disk.image());
        match opened.and_then(|store| store.backup(std::io::sink())) {
            Ok(_) => self.plan(machine, 0, Chore::Start),
            Err(error) => {
                self.note_damage(machine, &error.to_string());
                self.replace_damaged_disk(machine);
            }
        }
    }

    /// An image of the disk of a running kernel.
    pub fn image(&mut self, kernel: usize) -> Option<Backup> {
        let machine = self.leader_of(kernel).filter(|_| !self.operator.is_starting(kernel))?;
        Some(self.image_of(machine))
    }

    pub fn image_of(&mut self, machine: usize) -> Backup {
        self.say(format_args!("the disk of m{machine} is imaged"));
        Backup { disk: self.machines[machine].disk.image(), is_damaged: self.machines[machine].is_damaged }
    }

    /// What the backup and restore commands would make of the kernel now.
    pub fn back_up(&mut self, kernel: usize) -> Option<Backup> {
        let (image, disk, mut stream) = (self.image(kernel)?, SimDisk::new(self.rng.u64(..)), vec![]);
        self.open_store(&image.disk).and_then(|store| store.backup(&mut stream)).ok()?;
        Store::restore(Arc::new(disk.clone()), self.setup.store, &stream[..])
            .expect("a backup can be restored");
        Some(Backup { disk, is_damaged: false })
    }

    /// Stops a kernel that has one copy, and puts an old disk in its place.
    pub fn restore(&mut self, kernel: usize, backup: &Backup, how: Restore) {
        self.say(format_args!("FAULT: k{kernel} is to be restored: {how:?}"));
        let disk = if how == Restore::Unnoticed { backup.disk.clone() } else { backup.disk.copy() };
        self.swap_disk(self.machine_of(kernel), Some(&Backup { disk, ..*backup }));
        if how == Restore::NewIncarnation {
            self.order_new_incarnation(kernel);
        }
    }

    /// Stops a kernel that has one copy, and empties its disk. It will start as a new incarnation with no vats.
    pub fn wipe(&mut self, kernel: usize) {
        self.swap_disk(self.machine_of(kernel), None);
        self.forget_vats(kernel);
        self.order_new_incarnation(kernel);
    }

    /// Stops a machine and gives it an old disk, or with `None` an empty one.
    pub fn swap_disk(&mut self, machine: usize, old: Option<&Backup>) {
        self.say(format_args!(
            "FAULT: m{machine} gets {} disk",
            if old.is_some() { "an old" } else { "an empty" }
        ));
        self.stop_machine(machine, true);
        let host = &mut self.machines[machine];
        host.disk = old.map_or_else(|| SimDisk::new(self.rng.u64(..)), |old| old.disk.image());
        host.is_damaged = old.is_some_and(|old| old.is_damaged);
        host.may_be_old = self.setup.copies == 1;
        host.disks_swapped += 1;
    }

    pub(crate) fn disks_swapped(&self, machine: usize) -> u32 {
        self.machines[machine].disks_swapped
    }

    pub(super) fn replace_damaged_disk(&mut self, machine: usize) {
        self.wipe(self.machines[machine].kernel);
        self.plan(machine, 100_000, Chore::Start);
    }

    /// Runs a second process with the kernel's key on an old disk, for as long as `meanwhile` takes, and returns the
    /// mode that it ended in. The oracle knows nothing of it, so nothing that it says may be believed.
    pub fn with_twin(&mut self, kernel: usize, backup: &Backup, meanwhile: impl FnOnce(&mut Self)) -> Mode {
        self.say(format_args!("FAULT: a second k{kernel} starts on an old disk"));
        let machine = self.machines.len();
        self.machines.push(Machine::new(kernel, backup.disk.image()));
        self.machines[machine].is_twin = true;
        self.start_machine(machine);
        meanwhile(self);
        let mode = self.peek(machine, |engine| engine.status().mode);
        self.stop_machine(machine, false);
        mode.expect("the twin was running")
    }

    /// During [`World::with_twin`], leaves the original only this member, and the twin only the others.
    pub fn part_twin(&mut self, member: usize) {
        let twin = self.machines.len() - 1;
        let original = self.machine_of(self.machines[twin].kernel);
        for other in (0..twin).filter(|&other| other != original) {
            let parted = if self.machines[other].kernel == member { twin } else { original };
            self.cut_machines(parted, other);
            self.cut_machines(other, parted);
        }
    }

    /// Call it during [`World::with_twin`].
    pub fn restart_twin(&mut self) {
        let twin = self.machines.len() - 1;
        self.kill_machine(twin);
        self.start_machine(twin);
    }
}

//! What can be done to a kernel from outside. Each fault hits the machine on which the kernel is running.

use std::sync::Arc;

use vatkeep_kernel::admin::Mode;
use vatkeep_store::{SimDisk, Store};

use super::{
    World,
    machine::{Chore, Machine},
};

/// A kernel's disk as it once was.
#[derive(Clone)]
pub struct Backup {
    disk: SimDisk,
    position_offset: u64,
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

impl World {
    pub(crate) fn machine_of(&self, kernel: usize) -> usize {
        self.leader_of(kernel).unwrap_or(self.copies_of(kernel).start)
    }

    pub fn disk(&self, kernel: usize) -> SimDisk {
        self.machines[self.machine_of(kernel)].disk.clone()
    }

    pub fn is_running(&self, kernel: usize) -> bool {
        self.leader_of(kernel).is_some()
    }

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
        self.all_kernels().filter(|&other| other != kernel).for_each(|other| self.cut(kernel, other));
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

    /// Kills the process. The disk keeps even what was not synced.
    pub fn kill(&mut self, kernel: usize) {
        self.say(format_args!("FAULT: k{kernel} is killed"));
        let machine = self.machine_of(kernel);
        self.stop_machine(machine, false);
        self.machines[machine].disk.crash();
    }

    pub fn lose_power(&mut self, kernel: usize) {
        self.cut_power(self.machine_of(kernel));
    }

    pub(crate) fn cut_power(&mut self, machine: usize) {
        self.say(format_args!("FAULT: m{machine} of k{} loses power", self.machines[machine].kernel));
        self.stop_machine(machine, true);
        self.machines[machine].disk.power_loss();
    }

    /// Starts whatever of the kernel is not running.
    pub fn start(&mut self, kernel: usize) {
        self.copies_of(kernel).for_each(|machine| self.start_machine(machine));
    }

    pub fn lose_power_and_recover(&mut self, kernel: usize) {
        self.lose_power(kernel);
        self.start(kernel);
    }

    pub fn pause(&mut self, kernel: usize) {
        self.pause_machine(self.machine_of(kernel));
    }

    pub(crate) fn pause_machine(&mut self, machine: usize) {
        self.say(format_args!("FAULT: m{machine} of k{} is paused", self.machines[machine].kernel));
        self.machines[machine].is_paused = self.machines[machine].process.is_some();
    }

    pub fn resume(&mut self, kernel: usize) {
        for machine in self.copies_of(kernel) {
            if !std::mem::take(&mut self.machines[machine].is_paused) {
                continue;
            }
            self.say(format_args!("m{machine} of k{kernel} carries on"));
            for chore in std::mem::take(&mut self.machines[machine].put_off) {
                self.plan(machine, 0, chore);
            }
            let ends =
                self.machines[machine].leader_mut().map(|leader| leader.ends.values().copied().collect());
            ends.unwrap_or(vec![]).into_iter().for_each(|end| self.flush(end));
        }
        self.retry_stalled();
        self.send_waiting_requests(kernel);
    }

    /// Sets how far the wall clock is from the truth.
    pub fn skew_clock(&mut self, kernel: usize, skew_ms: i64) {
        self.say(format_args!("FAULT: the wall clock of k{kernel} is now off by {skew_ms} ms"));
        let machine = self.machine_of(kernel);
        self.machines[machine].clock_skew_ms = skew_ms;
        self.wake(machine);
    }

    pub fn flip_bit(&mut self, kernel: usize) {
        let machine = self.machine_of(kernel);
        self.machines[machine].is_damaged = true;
        let place = self.machines[machine].disk.flip_bit();
        self.say(format_args!("FAULT: a bit of k{kernel} flips at {place:?}"));
    }

    /// Ends every fault.
    pub(crate) fn mend(&mut self) {
        self.heal();
        for machine in 0..self.machines.len() {
            let kernel = self.machines[machine].kernel;
            let disk = &self.machines[machine].disk;
            disk.set_full(false);
            disk.set_capacity(None);
            if !disk.has_crashed() {
                disk.crash_after(u32::MAX.into());
            }
            // A deadline stated by a clock that ran ahead would otherwise be a day away.
            let latest = self.stage.borrow().oracle.latest_wall(kernel);
            self.machines[machine].catch_up_with(latest, self.now_us);
            self.resume(kernel);
            self.start_machine(machine);
            self.wake(machine);
        }
        self.scrub();
    }

    /// Reads all of every store in which a bit was flipped, so that any damage shows now.
    fn scrub(&mut self) {
        for machine in 0..self.machines.len() {
            if !self.machines[machine].is_damaged {
                continue;
            }
            self.stop_machine(machine, false);
            let opened = Store::open(Arc::new(self.machines[machine].disk.image()), self.setup.store);
            match opened.and_then(|store| store.backup(std::io::sink())) {
                Ok(_) => self.plan(machine, 0, Chore::Start),
                Err(_) => {
                    self.count("flipped bits detected");
                    self.replace_damaged_disk(machine);
                }
            }
        }
    }

    /// An image of the disk of a running kernel.
    pub fn image(&mut self, kernel: usize) -> Option<Backup> {
        let host = &self.machines[self.leader_of(kernel).filter(|_| !self.operator.is_starting(kernel))?];
        self.say(format_args!("the disk of k{kernel} is imaged"));
        Some(Backup {
            disk: host.disk.image(),
            position_offset: host.position_offset,
            is_damaged: host.is_damaged,
        })
    }

    /// What the backup and restore commands would make of the kernel now.
    pub fn back_up(&mut self, kernel: usize) -> Option<Backup> {
        let image = self.image(kernel)?;
        let (disk, mut stream) = (SimDisk::new(self.rng.u64(..)), vec![]);
        let open = |disk: &SimDisk| Store::open(Arc::new(disk.clone()), self.setup.store);
        let source = open(&image.disk).ok()?;
        source.commit(source.last().index);
        source.backup(&mut stream).ok()?;
        Store::restore(Arc::new(disk.clone()), self.setup.store, &stream[..])
            .expect("a backup can be restored");
        let shift =
            source.last().index.wrapping_sub(open(&disk).expect("a restored store opens").last().index);
        Some(Backup { disk, position_offset: image.position_offset.wrapping_add(shift), is_damaged: false })
    }

    /// Stops the kernel and puts an old disk in its place. It is not started.
    pub fn restore(&mut self, kernel: usize, backup: &Backup, how: Restore) {
        self.say(format_args!("FAULT: k{kernel} gets an old disk: {how:?}"));
        let disk = if how == Restore::Unnoticed { backup.disk.image() } else { backup.disk.copy() };
        let machine = self.machine_of(kernel);
        self.swap_disk(machine, Backup { disk, ..*backup });
        if how == Restore::NewIncarnation {
            self.order_new_incarnation(kernel);
        }
    }

    /// Stops the kernel and empties its disk. When it is started, it is a new incarnation with no vats.
    pub fn wipe(&mut self, kernel: usize) {
        self.say(format_args!("FAULT: the disk of k{kernel} is wiped"));
        let empty = Backup { disk: SimDisk::new(self.rng.u64(..)), position_offset: 0, is_damaged: false };
        self.swap_disk(self.machine_of(kernel), empty);
        self.forget_vats(kernel);
        self.order_new_incarnation(kernel);
    }

    /// Runs a second process with the kernel's key on an old disk, for as long as `meanwhile` takes, and returns the
    /// mode that it ended in. The oracle knows nothing of it, so nothing that it says may be believed.
    pub fn with_twin(&mut self, kernel: usize, backup: &Backup, meanwhile: impl FnOnce(&mut Self)) -> Mode {
        self.say(format_args!("FAULT: a second k{kernel} starts on an old disk"));
        let (machine, mut twin) = (self.machines.len(), Machine::new(kernel, 0));
        (twin.disk, twin.journal) = (backup.disk.image(), self.stage.borrow_mut().oracle.add_kernel());
        self.machines.push(twin);
        self.start_machine(machine);
        meanwhile(self);
        let mode = self.peek(machine, |engine| engine.kernel_mut().status().mode);
        self.stop_machine(machine, false);
        mode.expect("the twin was running")
    }

    fn swap_disk(&mut self, machine: usize, new: Backup) {
        self.stop_machine(machine, true);
        let host = &mut self.machines[machine];
        (host.disk, host.position_offset, host.is_damaged) = (new.disk, new.position_offset, new.is_damaged);
        host.may_be_old = true;
    }

    pub(super) fn replace_damaged_disk(&mut self, machine: usize) {
        self.wipe(self.machines[machine].kernel);
        self.plan(machine, 100_000, Chore::Start);
    }
}

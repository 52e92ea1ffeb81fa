//! A run's faults. They overlap freely, except that a kernel with three copies loses one disk at a time.

use vatkeep_kernel::admin::{Answer, Command, Paging};

use super::Run;

use crate::{
    vat::Task,
    world::{Backup, Restore, World, batch, kernel_id},
};

fn pair(world: &mut World) -> (usize, usize) {
    let (kernels, a) = (world.setup.kernels, world.rng.usize(world.all_kernels()));
    (a, (a + world.rng.usize(1..kernels)) % kernels)
}

/// One of a kernel's machines, more often the one that leads.
fn victim(world: &mut World, kernel: usize) -> usize {
    if world.rng.bool() { world.machine_of(kernel) } else { world.rng.usize(world.copies_of(kernel)) }
}

impl Run {
    /// With one copy, most seeds lose no state, so that the oracle is at its strictest. With three, none does.
    pub(super) fn plan_faults(&self, world: &mut World, load_us: u64) {
        self.plan_sickness(world, load_us);
        self.plan_hangs(world, load_us);
        if world.setup.absent_ticks.is_some() {
            self.plan_absences(world, load_us);
        }
        let count = world.rng.u32(4..14);
        self.plan_disturbances(world, load_us, count);
        for _ in 0..if world.rng.u32(..8) == 0 { 60 } else { 0 } {
            let at_us = world.rng.u64(..load_us);
            world.later(at_us, Self::lie);
        }
        for _ in 0..10 {
            let at_us = world.rng.u64(..load_us);
            world.later(at_us, Self::look);
        }
        let losses = match world.setup.copies {
            1 if world.rng.u32(..3) > 0 => 0,
            1 => world.rng.u32(1..4),
            _ => world.rng.u32(2..8),
        };
        for _ in 0..losses {
            let (kernel, at_us) = (world.rng.usize(world.all_kernels()), world.rng.u64(..load_us));
            let (run, age_us) = (self.clone(), world.rng.u64(..=at_us) / [1, 20][world.rng.usize(..2)]);
            world.later(at_us - age_us, move |world| run.plan_loss(world, kernel, age_us));
        }
    }

    /// In a quarter of runs. It draws apart from the other faults, so as not to shift them.
    fn plan_sickness(&self, world: &mut World, load_us: u64) {
        let mut rng = world.rng.clone().fork();
        for _ in 0..if rng.u32(..4) == 0 { rng.u32(1..5) } else { 0 } {
            let (run, kernel) = (self.clone(), rng.usize(world.all_kernels()));
            world.later(rng.u64(..load_us), move |world| {
                world.set_sick(kernel, true);
                run.undo_later(world, move |world| world.set_sick(kernel, false));
            });
        }
    }

    /// In a quarter of runs, and apart from the other faults too. Some last until the copies give up on the disk.
    fn plan_hangs(&self, world: &mut World, load_us: u64) {
        let mut rng = world.rng.clone().fork().fork();
        for _ in 0..if rng.u32(..4) == 0 { rng.u32(1..3) } else { 0 } {
            let (kernel, for_us) = (rng.usize(world.all_kernels()), rng.u64(..3_000_000));
            world.later(rng.u64(..load_us), move |world| {
                let machine = victim(world, kernel);
                world.count("hung disks");
                world.set_disk_hung(machine, true);
                world.later(for_us, move |world| world.set_disk_hung(machine, false));
            });
        }
    }

    /// Copies stay away for long enough to be voted out. Meanwhile another may come back on an old or empty disk.
    fn plan_absences(&self, world: &mut World, load_us: u64) {
        for _ in 0..world.rng.u32(2..8) {
            let (run, at_us) = (self.clone(), world.rng.u64(..load_us));
            world.later(at_us, move |world| {
                let kernel = world.rng.usize(world.all_kernels());
                let (absent, forgetful) = (victim(world, kernel), victim(world, kernel));
                let (away_us, image) = (world.rng.u64(300_000..1_500_000), world.image_of(forgetful));
                if world.rng.bool() {
                    world.isolate_machine(absent)
                } else {
                    world.power_off(absent)
                }
                world.later(away_us, move |world| {
                    world.reconnect_machine(absent);
                    world.start_machine(absent);
                });
                let strikes_us = world.rng.u64(..away_us + 300_000);
                world.later(strikes_us, move |world| {
                    if world.is_in_sound_pair(forgetful) && !run.memory.borrow().is_healed {
                        world.count("disks lost beside a copy that was voted out");
                        run.lose_disk(world, kernel, forgetful, &image);
                    }
                });
            });
        }
    }

    pub(super) fn plan_disturbances(&self, world: &mut World, load_us: u64, count: u32) {
        for _ in 0..count {
            let (run, at_us) = (self.clone(), world.rng.u64(..load_us));
            world.later(at_us, move |world| run.disturb(world));
        }
    }

    /// Takes a backup now, for a fault that strikes once it is this old.
    fn plan_loss(&self, world: &mut World, kernel: usize, age_us: u64) {
        let (run, machine) = (self.clone(), victim(world, kernel));
        if world.setup.copies > 1 {
            let image = world.image_of(machine);
            return world.later(age_us, move |world| run.lose_copy(world, kernel, machine, &image));
        }
        // The oracle can follow a kernel back along its history, but not onto a branch that it has left.
        let backup = if world.rng.u32(..4) == 0 { world.back_up(kernel) } else { world.image(kernel) };
        let branch = world.disks_swapped(machine);
        world.later(age_us, move |world| {
            let backup = backup.filter(|_| world.disks_swapped(machine) == branch);
            run.lose_state(world, kernel, backup);
        });
    }

    /// Undoes a fault after a while, unless everything has been healed by then.
    fn undo_later(&self, world: &mut World, undo: impl FnOnce(&mut World) + 'static) {
        let most_us = [2000, 50_000, 400_000, 2_000_000][world.rng.usize(..4)];
        let (memory, delay_us) = (self.memory.clone(), world.rng.u64(..most_us));
        world.later(delay_us, move |world| {
            if !memory.borrow().is_healed {
                undo(world);
            }
        });
    }

    /// A fault that loses nothing durable.
    fn disturb(&self, world: &mut World) {
        let (a, b) = pair(world);
        let machine = victim(world, a);
        let disk = world.disk_of(machine);
        world.count("faults");
        match world.rng.u32(..if world.setup.copies > 1 { 30 } else { 24 }) {
            0..3 => {
                world.cut(a, b);
                self.undo_later(world, move |world| world.join(a, b));
            }
            3..5 => {
                world.cut_one_way(a, b);
                self.undo_later(world, move |world| world.join(a, b));
            }
            5 | 24 | 25 => {
                world.isolate_machine(machine);
                self.undo_later(world, move |world| world.reconnect_machine(machine));
            }
            6..8 => world.reset(a, b),
            choice @ 8..12 => {
                if choice < 10 {
                    world.kill_machine(machine)
                } else {
                    world.power_off(machine)
                }
                self.undo_later(world, move |world| {
                    if world.rng.u32(..3) == 0 {
                        world.disk_of(machine).crash_after(world.rng.u64(..12));
                    }
                    world.start_machine(machine);
                });
            }
            12..16 => {
                world.say(format_args!("FAULT: m{machine} will crash in the middle of its disk's work"));
                disk.crash_after(world.rng.u64(..30));
            }
            16 | 26 | 27 => {
                world.pause_machine(machine);
                self.undo_later(world, move |world| world.resume_machine(machine));
            }
            17 => {
                let skew_ms = [-86_400_000, -2000, 2000, 86_400_000][world.rng.usize(..4)];
                world.skew_machine_clock(machine, skew_ms);
            }
            18 => {
                world.say(format_args!("FAULT: the disk of m{machine} is full"));
                if world.rng.bool() {
                    disk.set_full(true)
                } else {
                    disk.set_capacity(Some(disk.used_bytes()))
                }
                self.undo_later(world, move |_| {
                    disk.set_full(false);
                    disk.set_capacity(None);
                });
            }
            19 => {
                world.say(format_args!("FAULT: the next sync of m{machine} will fail"));
                disk.fail_next_sync();
            }
            20 | 21 => {
                let peer = world.rng.bool().then(|| kernel_id(b));
                world.command(a, Command::Audit { peer, recount: true }, move |world, answer| {
                    let Ok(Answer::Audit(report)) = answer else { return };
                    let is_clean = report.difference_count == 0 || peer.is_none() && world.has_heard_rogue();
                    assert!(is_clean, "tables: an audit of the busy k{a} found {report:?}");
                    world.count("audits under traffic");
                });
            }
            28 => world.hand_over(a),
            29 => {
                world.copies_of(a).for_each(|machine| world.power_off(machine));
                self.undo_later(world, move |world| world.start(a));
            }
            choice => {
                let Some(index) = world.rng.choice(0..world.roots().len()) else { return };
                let vat = world.roots()[index].0;
                if choice == 22 || world.rng.bool() {
                    return world.order_upgrade(vat);
                }
                world.count("vats terminated");
                world.order_termination(vat);
                self.replace_vat(world, vat.kernel);
            }
        }
    }

    /// An operator looks at a busy kernel. The answer goes unchecked, but must come and must do no harm.
    fn look(world: &mut World) {
        let (kernel, peer) = pair(world);
        let (id, export) = (world.rng.u64(..500), world.rng.bool());
        let paging = Paging { from: id * u64::from(world.rng.bool()), limit: world.rng.u32(..20) };
        let command = match world.rng.u32(..9) {
            0 => Command::Outbox { peer: kernel_id(peer), paging },
            1 => Command::Promises { paging },
            2 => Command::Promise { id },
            3 => Command::DeadLetters { export, paging },
            4 => Command::Breaks { paging },
            5 => Command::Actions { paging },
            6 => Command::Calls { vat: None, stuck: export, paging },
            _ => Command::Why { object: id },
        };
        world.command(kernel, command, |_, _| {});
    }

    /// The rogue learns two roots' names. It babbles at the first, or hands it a forgery of the second.
    fn lie(world: &mut World) {
        let roots = world.roots().to_vec();
        let Some([(_, target), (_, other)]) =
            world.rng.choice(&roots).zip(world.rng.choice(&roots)).map(|(a, b)| [*a, *b])
        else {
            return;
        };
        world.order_name(other, move |world, other| {
            world.order_name(target, move |world, name| {
                if world.stage.borrow().mood.calm {
                    return;
                }
                if world.rng.u32(..5) > 0 {
                    return world.talk_nonsense(target.kernel, name);
                }
                let forged = [world.forge(other)];
                let (entry, _) = world.rogue_call(target.label.id, name, "forged", &forged, Task::Random(20));
                let frames = [batch(world.taken_from_rogue(target.kernel) + 1, &[entry])];
                world.count("forged names");
                world.speak_as_rogue(target.kernel, &frames, &[]);
            });
        });
    }

    pub(super) fn replace_vat(&self, world: &mut World, kernel: usize) {
        let (run, vat) = (self.clone(), world.order_vat(kernel));
        self.undo_later(world, move |world| run.introduce(world, vat, true));
    }

    fn lose_copy(&self, world: &mut World, kernel: usize, machine: usize, image: &Backup) {
        if world.has_sound_copies(kernel) {
            self.lose_disk(world, kernel, machine, image);
        }
    }

    /// A flipped bit may lie unnoticed, so it is the last disk that its kernel loses.
    fn lose_disk(&self, world: &mut World, kernel: usize, machine: usize, image: &Backup) {
        if world.is_damaged(kernel) {
            return;
        }
        world.count("faults");
        match world.rng.u32(..7) {
            0 => return world.flip_bit(machine),
            1..4 => {
                world.count("old disks");
                world.swap_disk(machine, Some(image));
            }
            _ => {
                world.count("wiped disks");
                world.swap_disk(machine, None);
            }
        }
        self.undo_later(world, move |world| world.start_machine(machine));
    }

    fn lose_state(&self, world: &mut World, kernel: usize, backup: Option<Backup>) {
        world.count("faults");
        match (world.rng.u32(..12), backup) {
            (0..6, Some(backup)) => {
                let how =
                    [Restore::Unnoticed, Restore::Copied, Restore::NewIncarnation][world.rng.usize(..3)];
                world.count("old disks");
                world.restore(kernel, &backup, how);
            }
            (6 | 7, _) => return world.flip_bit(kernel),
            (8, _) => {
                let (a, b) = pair(world);
                world.count("peers retired");
                return world.order_retirement(a, b);
            }
            (9, _) => {
                world.kill(kernel);
                world.order_new_incarnation(kernel);
            }
            _ => {
                world.count("wiped disks");
                world.wipe(kernel);
            }
        }
        self.undo_later(world, move |world| world.start(kernel));
    }
}

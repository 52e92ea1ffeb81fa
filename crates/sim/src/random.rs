//! One seed's run: random clients and random faults, then healing and every closing check.

use std::{cell::RefCell, rc::Rc};

use vatkeep_kernel::{
    Request,
    admin::{Answer, Command},
};

use crate::{
    oracle::{Kind, Vat},
    vat::{FIRST_FRIEND, Finish, Mood, Task},
    world::{Backup, Restore, Setup, Url, World, kernel_id},
};

/// What a run's clients and operators remember.
#[derive(Default)]
struct Memory {
    urls: Vec<Url>,
    backups: Vec<Option<Backup>>,
    is_healed: bool,
}

#[derive(Clone)]
struct Run {
    memory: Rc<RefCell<Memory>>,
    /// Has a root keep its argument, another root, as a friend.
    befriend: Task,
}

pub fn new_world(seed: u64, copies: usize, trace: bool) -> World {
    let mut rng = fastrand::Rng::with_seed(seed);
    let world = World::new(rng.u64(..), Setup { copies, trace, ..Setup::draw(&mut rng) });
    world.say(format_args!("{:?}", world.setup));
    world.stage.borrow_mut().mood = Mood::draw(&mut rng);
    world
}

pub fn run(world: &mut World) {
    let befriend = world.script(|vat| {
        let friend = vat.args[0];
        let number = vat.vat_of(friend).number;
        vat.set_numbered(vat.root, FIRST_FRIEND + number, Some(&[friend]));
        Finish::DONE
    });
    let run = Run { memory: Rc::default(), befriend };
    run.memory.borrow_mut().backups.resize(world.setup.kernels, None);
    for kernel in world.all_kernels() {
        for _ in 0..[1, 1, 2, 3][world.rng.usize(..4)] {
            world.deploy(kernel);
        }
    }
    world.take_renewed();
    for (vat, _) in world.roots().to_vec() {
        run.introduce(world, vat, false);
    }
    world.run_until_quiet();

    let load_us = [300_000, 1_000_000, 3_000_000][world.rng.usize(..3)];
    run.plan_clients(world, load_us);
    run.plan_faults(world, load_us);
    for _ in 0..load_us / 100_000 + 1 {
        world.run_for_ms(100);
        run.tend(world);
    }
    run.heal(world);

    world.say(format_args!("everything has settled; a census follows"));
    world.tell_every_root(Task::Census);
    world.assert_tables_agree();
    world.say(format_args!("the roots let go of everything"));
    world.assert_all_is_collected();
    let differences = world.counters().get("table differences");
    assert!(differences == 0, "tables: {differences} false alarms");
}

impl Run {
    /// Makes a vat's root known to most other vats and, if it is `new`, theirs to it.
    fn introduce(&self, world: &mut World, vat: Vat, new: bool) {
        let roots = world.roots().to_vec();
        let Some(&(_, root)) = roots.iter().find(|(other, _)| *other == vat) else { return };
        for (_, other) in roots.into_iter().filter(|(other, _)| *other != vat) {
            for (friend, holder) in [(root, other), (other, root)].into_iter().take(1 + usize::from(new)) {
                let befriend = self.befriend;
                let tell = move |world: &mut World, friend| {
                    let (id, request) = world.prepare_call(holder, &[friend], befriend, false);
                    world.submit(holder.kernel, request, move |world, reply, repeated| {
                        world.read_reply(holder.kernel, id, reply, repeated);
                    });
                };
                match world.rng.u32(..5) {
                    0 => {}
                    _ if friend.kernel == holder.kernel => tell(world, friend),
                    _ => world.order_import(friend, holder.kernel, tell),
                }
            }
        }
    }

    fn plan_clients(&self, world: &mut World, load_us: u64) {
        let mut energy_left = 3500_u32;
        while energy_left > 0 {
            let at_us = world.rng.u64(..load_us);
            for _ in 0..[1, 2, 8][world.rng.usize(..3)] {
                let (run, energy) = (self.clone(), world.rng.u32(4..40));
                energy_left = energy_left.saturating_sub(energy / 2);
                world.later(at_us, move |world| run.act_as_client(world, energy));
            }
        }
    }

    fn act_as_client(&self, world: &mut World, energy: u32) {
        let Some(index) = world.rng.choice(0..world.roots().len()) else { return };
        let root = world.roots()[index].1;
        let kernel = root.kernel;
        let recent = |world: &mut World| {
            let memory = self.memory.borrow();
            let mut urls = memory.urls.iter().rev().filter(|url| url.kernel == kernel);
            urls.nth(world.rng.usize(..6)).copied()
        };
        match (world.rng.u32(..40), recent(world)) {
            (0, Some(url)) if !world.roots().iter().any(|(_, root)| root.token == url.token) => {
                world.note_pin(url);
                let request =
                    if world.rng.bool() { Request::Pin(url.token) } else { Request::Revoke(url.token) };
                world.submit(kernel, request, |_, _, _| {});
            }
            (1..4, Some(url)) if url.label.kind == Kind::Promise => {
                let request = Request::Promise { promise: url.token, wait: world.rng.bool() };
                world.submit(kernel, request, move |world, reply, _| {
                    drop(world.read_reply(kernel, url.label.id, reply, true))
                });
            }
            (choice, url) => {
                let target = url.filter(|_| choice < 10).unwrap_or(root);
                let args = Vec::from_iter(recent(world).filter(|_| world.rng.u32(..4) == 0));
                self.call(world, target, &args, energy);
            }
        }
    }

    fn call(&self, world: &mut World, target: Url, args: &[Url], energy: u32) {
        let keyed = world.rng.u32(..3) == 0;
        let (id, request) = world.prepare_call(target, args, Task::Random(energy), keyed);
        let mut requests = vec![request.clone()];
        match (world.rng.u32(..8), keyed) {
            (0, true) => requests.push(request),
            (1, true) => {
                requests.push(Request::Outcome { target: target.token, key: format!("{id:?}"), wait: true })
            }
            _ => {}
        }
        let is_doubled = requests.len() > 1;
        for request in requests {
            let memory = self.memory.clone();
            let sent = world.submit(target.kernel, request, move |world, reply, repeated| {
                let urls = world.read_reply(target.kernel, id, reply, repeated || is_doubled);
                memory.borrow_mut().urls.extend(urls.unwrap_or_default());
            });
            if world.rng.u32(..30) == 0 {
                let delay_us = world.rng.u64(..20_000);
                world.later(delay_us, move |world| world.hang_up(sent));
            }
        }
    }

    /// Most seeds lose no state, so that the oracle is at its strictest.
    fn plan_faults(&self, world: &mut World, load_us: u64) {
        let loses_state = world.rng.u32(..3) == 0;
        for _ in 0..world.rng.u32(4..14) {
            let (run, at_us) = (self.clone(), world.rng.u64(..load_us));
            world.later(at_us, move |world| run.disturb(world));
        }
        for _ in 0..if loses_state { world.rng.u32(1..4) } else { 0 } {
            let (kernel, at_us) = (world.rng.usize(world.all_kernels()), world.rng.u64(..load_us));
            let (run, earlier_us) =
                (self.clone(), at_us - world.rng.u64(..=at_us) / [1, 20][world.rng.usize(..2)]);
            world.later(earlier_us, move |world| {
                let backup =
                    if world.rng.u32(..4) == 0 { world.back_up(kernel) } else { world.image(kernel) };
                run.memory.borrow_mut().backups[kernel] = backup;
            });
            let run = self.clone();
            world.later(at_us, move |world| run.destroy(world, kernel));
        }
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

    fn pair(world: &mut World) -> (usize, usize) {
        let (kernels, a) = (world.setup.kernels, world.rng.usize(world.all_kernels()));
        (a, (a + world.rng.usize(1..kernels)) % kernels)
    }

    /// A fault that loses nothing durable.
    fn disturb(&self, world: &mut World) {
        let (a, b) = Self::pair(world);
        let disk = world.disk(a);
        world.count("faults");
        match world.rng.u32(..24) {
            0..3 => {
                world.cut(a, b);
                self.undo_later(world, move |world| world.join(a, b));
            }
            3..5 => {
                world.cut_one_way(a, b);
                self.undo_later(world, move |world| world.join(a, b));
            }
            5 => {
                world.isolate(a);
                self.undo_later(world, move |world| {
                    world.all_kernels().for_each(|other| world.join(a, other))
                });
            }
            6..8 => world.reset(a, b),
            choice @ 8..12 => {
                if choice < 10 {
                    world.kill(a)
                } else {
                    world.lose_power(a)
                }
                self.undo_later(world, move |world| {
                    if world.rng.u32(..3) == 0 {
                        world.disk(a).crash_after(world.rng.u64(..12));
                    }
                    world.start(a);
                });
            }
            12..16 => {
                world.say(format_args!("FAULT: k{a} will crash in the middle of its disk's work"));
                disk.crash_after(world.rng.u64(..30));
            }
            16 => {
                world.pause(a);
                self.undo_later(world, move |world| world.resume(a));
            }
            17 => {
                let skew_ms = [-86_400_000, -2000, 2000, 86_400_000][world.rng.usize(..4)];
                world.skew_clock(a, skew_ms);
            }
            18 => {
                world.say(format_args!("FAULT: the disk of k{a} is full"));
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
                world.say(format_args!("FAULT: the next sync of k{a} will fail"));
                disk.fail_next_sync();
            }
            20 | 21 => {
                let peer = world.rng.bool().then(|| kernel_id(b));
                world.command(a, Command::Audit { peer, recount: true }, move |world, answer| {
                    let Ok(Answer::Audit(report)) = answer else { return };
                    assert!(
                        report.difference_count == 0,
                        "tables: an audit of the busy k{a} found {report:?}"
                    );
                    world.count("audits under traffic");
                });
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

    fn replace_vat(&self, world: &mut World, kernel: usize) {
        let (run, vat) = (self.clone(), world.order_vat(kernel));
        self.undo_later(world, move |world| run.introduce(world, vat, true));
    }

    /// A fault that loses state.
    fn destroy(&self, world: &mut World, kernel: usize) {
        world.count("faults");
        let backup = self.memory.borrow_mut().backups[kernel].take();
        match (world.rng.u32(..12), backup) {
            (0..6, Some(backup)) => {
                let how =
                    [Restore::Unnoticed, Restore::Copied, Restore::NewIncarnation][world.rng.usize(..3)];
                world.count("old disks");
                world.restore(kernel, &backup, how);
            }
            (6 | 7, _) => return world.flip_bit(kernel),
            (8, _) => {
                let (a, b) = Self::pair(world);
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

    /// What an operator on duty does.
    fn tend(&self, world: &mut World) {
        for kernel in world.all_kernels() {
            if world.is_fenced(kernel) {
                assert!(
                    world.stage.borrow().oracle.has_lost_state(),
                    "fencing: k{kernel} is sound, but fenced"
                );
                world.count("fences");
                world.kill(kernel);
                world.order_new_incarnation(kernel);
                world.start(kernel);
            }
            if world.status(kernel).is_some_and(|status| status.rows.trapped_calls > 0) {
                world.order_retries(kernel);
            }
        }
        world.complete_retirements();
        if self.memory.borrow().is_healed {
            return;
        }
        for kernel in world.take_renewed() {
            let vats: Vec<Vat> =
                world.roots().iter().map(|root| root.0).filter(|vat| vat.kernel == kernel).collect();
            if vats.is_empty() {
                self.replace_vat(world, kernel);
            }
            vats.into_iter().for_each(|vat| self.introduce(world, vat, true));
        }
    }

    fn heal(&self, world: &mut World) {
        self.memory.borrow_mut().is_healed = true;
        world.stage.borrow_mut().mood.calm = true;
        world.mend();
        world.run_until_content(60_000, |world| {
            self.tend(world);
            world.first_unsettled()
        });
        if world.stage.borrow().oracle.has_lost_state() {
            // An old disk shows only on contact, and a quiet pair makes contact slowly.
            for kernel in world.all_kernels() {
                world.command(kernel, Command::Audit { peer: None, recount: false }, |_, _| {});
            }
            world.run_until_content(60_000, |world| {
                self.tend(world);
                world.first_unsettled()
            });
        }
    }
}

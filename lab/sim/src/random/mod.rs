//! One seed's run: random clients and random faults, then healing and every closing check.

mod clients;
mod faults;
mod tills;

use std::{cell::RefCell, rc::Rc};

use vatkeep_kernel::admin::Command;

use crate::{
    oracle::Vat,
    vat::{FIRST_FRIEND, Finish, Mood, Task},
    world::{Setup, Url, World},
};

/// Vats do more kinds of thing from this seed on, so that each earlier seed still tells the story that it always has.
pub const FIRST_WIDE_SEED: u64 = 1_000_000_000;
/// And from this one, kernels have more vats, and run them on several cores.
pub const FIRST_SEED_WITH_CORES: u64 = 2_000_000_000;
/// And from this one, cranks often pass their round's budget of bytes.
pub const FIRST_CRAMPED_SEED: u64 = 3_000_000_000;
/// And from this one, a silent copy of three is voted out in well under a second, and copies are often that long away.
pub const FIRST_HASTY_SEED: u64 = 4_000_000_000;
/// And from this one, clients also call in bursts, which are joined into batches.
pub const FIRST_SEED_WITH_BATCHES: u64 = 5_000_000_000;
/// And from this one, kernels are told their syncs' time and their load, and so space their groups.
pub const FIRST_PACED_SEED: u64 = 6_000_000_000;
const FEWEST_CRANKS: u64 = 2000;

/// What a run's clients and operators remember.
#[derive(Default)]
struct Memory {
    urls: Vec<Url>,
    tills: Vec<tills::Till>,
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
    // With batches, a seed has the shape of any earlier kind.
    let shape = if seed < FIRST_SEED_WITH_BATCHES { seed } else { (1 + seed / 48 % 4) * FIRST_WIDE_SEED };
    let cores = if shape < FIRST_SEED_WITH_CORES { 1 } else { [2, 7][seed as usize % 2] };
    let round_bytes = if shape < FIRST_CRAMPED_SEED { usize::MAX } else { 32 << (seed / 2 % 8) };
    let absent_ticks = (shape >= FIRST_HASTY_SEED).then_some([12, 16, 24][seed as usize % 3]);
    let (world_seed, is_paced) = (rng.u64(..), seed >= FIRST_PACED_SEED);
    let mut setup =
        Setup { copies, absent_ticks, cores, round_bytes, is_paced, trace, ..Setup::draw(&mut rng) };
    if is_paced {
        setup.engine.spare_wait_us =
            [None, Some(0), Some(5000), Some(100_000), Some(255_000)][seed as usize % 5];
    }
    let world = World::new(world_seed, setup);
    world.say(format_args!("{:?}", world.setup));
    world.stage.borrow_mut().mood = Mood::draw(&mut rng);
    world.stage.borrow_mut().mood.is_wide = seed >= FIRST_WIDE_SEED;
    world
}

pub fn run(world: &mut World, seed: u64) {
    let befriend = world.script(|vat| {
        let friend = vat.args[0];
        let number = vat.vat_of(friend).number;
        vat.set_numbered(vat.root, FIRST_FRIEND + number, Some(&[friend]));
        Finish::DONE
    });
    let run = Run { memory: Rc::default(), befriend };
    for kernel in world.all_kernels() {
        for _ in 0..[1, 1, 2, 3][world.rng.usize(..4)] + world.setup.cores / 3 {
            world.deploy(kernel);
        }
    }
    world.take_renewed();
    for (vat, _) in world.roots().to_vec() {
        run.introduce(world, vat, false);
    }
    world.run_until_quiet();

    let mut stage = world.stage.borrow_mut();
    stage.mood.named_vats = if stage.mood.is_wide { stage.vats.len() as u32 } else { 0 };
    drop(stage);

    let load_us = [300_000, 1_000_000, 3_000_000][world.rng.usize(..3)] * world.setup.copies.min(2) as u64;
    for _ in 0..if seed < FIRST_SEED_WITH_BATCHES { 0 } else { 2 } {
        let place = world.rng.usize(..world.roots().len());
        let Some(till) = tills::Till::open(world, world.roots()[place].1) else { continue };
        run.memory.borrow_mut().tills.push(till);
    }
    run.memory.borrow().tills.iter().for_each(|till| till.plan_bursts(world, load_us));
    run.plan_faults(world, load_us);
    run.plan_clients(world, load_us, 4500);
    run.watch_over(world, load_us);
    // Faults may have kept most clients out. Those that were planned are over by now, so more are added.
    while let Some(missing) = FEWEST_CRANKS.checked_sub(world.counters().get("cranks")) {
        assert!(world.now_ms() < 600_000, "settling: the kernels are hardly running");
        if world.now_ms() > 20_000 {
            // Perhaps every vat is gone, or a copied store waits for the rogue to confirm it.
            let kernel = world.rng.usize(world.all_kernels());
            world.order_retirement(kernel, world.rogue());
            run.replace_vat(world, kernel);
        }
        run.plan_disturbances(world, 300_000, 2);
        run.plan_clients(world, 300_000, 500 + 2 * missing as u32);
        run.watch_over(world, 300_000);
    }
    run.heal(world);

    world.run_until_content(60_000, |world| {
        let unsound = world.all_kernels().find(|&kernel| !world.has_sound_copies(kernel));
        unsound.map(|kernel| format!("copies: k{kernel} has not got all its copies back"))
    });
    world.say(format_args!("everything has settled; a census follows"));
    world.tell_every_root(Task::Census);
    world.assert_tables_agree();
    world.say(format_args!("the roots let go of everything"));
    world.complete_retirements();
    world.assert_all_is_collected();
    let differences = world.counters().get("table differences");
    assert!(differences == 0 || world.has_heard_rogue(), "tables: {differences} false alarms");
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

    fn watch_over(&self, world: &mut World, for_us: u64) {
        for _ in 0..for_us / 100_000 + 1 {
            world.run_for_ms(100);
            self.tend(world);
        }
    }

    /// What an operator on duty does.
    fn tend(&self, world: &mut World) {
        for kernel in world.all_kernels() {
            if world.is_fenced(kernel) || world.is_superseded(kernel) || world.waits_in_vain(kernel) {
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
        let tills = self.memory.borrow().tills.clone();
        tills.iter().for_each(|till| till.tend(world));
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
        if world.has_heard_rogue() {
            world.all_kernels().for_each(|kernel| world.order_retirement(kernel, world.rogue()));
        }
        let healed_ms = world.now_ms();
        world.run_until_content(60_000, |world| {
            self.tend(world);
            world.first_unsettled()
        });
        match world.now_ms() - healed_ms {
            45_000.. => world.count("seeds that settled in over 45 s"),
            30_000.. => world.count("seeds that settled in 30 to 45 s"),
            _ => {}
        }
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

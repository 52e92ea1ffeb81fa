//! Set `COPIES_SEEDS=A..B` for a longer run, and `COPIES_NOTES` to see what the copies log.

use std::collections::BTreeMap;

use vatkeep_store::SimDisk;

use crate::world::World;

/// Any number of copies may crash, stall or be cut off at once, but only one in a round loses what it had synced.
fn round(world: &mut World, images: &mut BTreeMap<u64, SimDisk>) {
    let pick = |world: &mut World| match world.leader() {
        leader if world.rng.bool() && world.wanted.contains(&leader) => leader,
        _ => world.wanted[world.rng.usize(..world.wanted.len())],
    };
    let forgetful = pick(world);
    for _ in 0..world.rng.usize(1..8) {
        let (copy, other, number) = (pick(world), pick(world), world.rng.u64(..));
        let is_up = world.machine(copy).core.is_some();
        match world.rng.u8(..20) {
            0 => world.kill(copy),
            1 => world.power_off(copy),
            2 => world.wanted.clone().into_iter().for_each(|copy| world.power_off(copy)),
            3 => world.machine(copy).paused ^= true,
            4 => world.isolate(copy),
            5 => world.cuts.push((copy, other)),
            6 => world.cuts.clear(),
            7 => world.machine(copy).sync_us = 100_000,
            8 => world.machine(copy).disk.fail_next_sync(),
            9 => world.machine(copy).disk.set_full(true),
            10 => world.machine(copy).disk.crash_after(number % 30),
            11 => _ = images.insert(copy, world.machine(copy).disk.image()),
            12 => world.swap_disk(forgetful, SimDisk::new(number)),
            13..=15 => {
                let old = images.get(&forgetful).map_or(SimDisk::new(number), SimDisk::image);
                world.swap_disk(forgetful, old);
                world.start(forgetful);
            }
            16 if is_up => _ = world.core(copy).hand_over(None),
            17 if is_up => world.core(copy).lost(other),
            18 => world.machine(copy).disk_hangs = true,
            _ => {}
        }
        for copy in world.wanted.clone() {
            if world.machine(copy).core.is_none() && world.rng.bool() {
                world.start(copy);
            }
        }
        let longest = [10, 100, 1000, 2000][world.rng.usize(..4)];
        let ms = world.rng.u64(..longest);
        world.run_ms(ms);
    }
    // A crash that was set may not have come yet.
    world.machines.values().for_each(|machine| machine.disk.crash_after(u64::MAX / 2));
    world.heal();
}

/// The old copy may be dead or alive, and the others crash while the members change.
fn replace_a_copy(world: &mut World) {
    let mut wanted = world.wanted.clone();
    let old = wanted.remove(world.rng.usize(..wanted.len()));
    let new = world.machines.keys().max().unwrap() + 1;
    wanted.push(new);
    let is_dead = world.rng.bool();
    if is_dead {
        world.kill(old);
    }
    world.set_wanted(&wanted);
    world.start(new);
    for _ in 0..world.rng.usize(..4) {
        let (ms, copy) = (world.rng.u64(..400), wanted[world.rng.usize(..wanted.len())]);
        world.run_ms(ms);
        // With one copy dead, restarting another would rightly wait for the operator.
        if !is_dead || copy == new {
            world.power_off(copy);
            world.start(copy);
        }
    }
    world.heal();
}

pub fn run(mut world: World, is_busy: bool) {
    let copies = world.wanted.len();
    world.is_busy = is_busy;
    world.mishaps_per_mille = [0, 5, 50][world.rng.usize(..3)];
    let mut images = BTreeMap::new();
    for _ in 0..5 {
        if world.rng.u8(..8) == 0 && copies > 2 {
            replace_a_copy(&mut world)
        } else {
            round(&mut world, &mut images)
        }
    }
    assert!(!world.notes.iter().any(|note| note.contains("gone back")));
}

/// One copy in each round stops, cleanly or not, and comes back on any disk that it has ever had, again and again,
/// while the others stop, die or are cut off.
pub fn stop_and_roll_back(mut world: World) {
    let copies = world.wanted.len() as u64;
    world.mishaps_per_mille = [0, 0, 20][world.rng.usize(..3)];
    let mut images = Vec::new();
    for _ in 0..5 {
        let forgetful = world.rng.u64(1..=copies);
        for _ in 0..world.rng.usize(2..14) {
            let (copy, other) = (world.rng.u64(1..=copies), world.rng.u64(1..=copies));
            images.push((forgetful, world.machine(forgetful).disk.image()));
            match world.rng.u8(..12) {
                0 => world.power_off(copy),
                1 => world.stop(copy),
                2 => world.isolate(copy),
                3 => world.cuts.push((copy, other)),
                4 | 5 => world.cuts.clear(),
                6 => world.machine(copy).paused ^= true,
                7 if world.machine(copy).core.is_none() => world.start(copy),
                7 => {}
                kind => {
                    if kind > 8 {
                        world.stop(forgetful)
                    } else {
                        world.power_off(forgetful)
                    }
                    let own: Vec<_> = images.iter().filter(|(copy, _)| *copy == forgetful).collect();
                    let old = own[world.rng.usize(..own.len())].1.image();
                    world.swap_disk(forgetful, old);
                    world.run_ms(10);
                    world.start(forgetful);
                }
            }
            let longest = [20, 300, 1000][world.rng.usize(..3)];
            let ms = world.rng.u64(..longest);
            world.run_ms(ms);
        }
        world.heal();
    }
}

/// One copy in each round has its volume replaced under its process, by any image of it or by an empty one.
pub fn replace_volumes(mut world: World, seed: u64) {
    let copies = world.wanted.len() as u64;
    let mut images: BTreeMap<u64, Vec<SimDisk>> = BTreeMap::new();
    for _ in 0..5 {
        let forgetful = world.rng.u64(1..=copies);
        let own = images.entry(forgetful).or_insert_with(|| vec![SimDisk::new(seed)]);
        for _ in 0..world.rng.usize(2..10) {
            own.push(world.machine(forgetful).disk.image());
            let copy = world.rng.u64(1..=copies);
            match world.rng.u8(..4) {
                0 => world.cuts.clear(),
                1 => {
                    world.cuts.clear();
                    world.isolate(copy);
                }
                _ => {
                    let old = &own[world.rng.usize(..own.len())];
                    world.machine(forgetful).disk.replace_with(old);
                }
            }
            let ms = world.rng.u64(..800);
            world.run_ms(ms);
        }
        // It meets the new volume at its next write.
        world.cuts.clear();
        world.run_ms(2000);
        world.heal();
    }
}

#[test]
fn no_volume_that_is_replaced_under_a_running_copy_loses_a_confirmed_record() {
    each_seed(100, |seed| replace_volumes(World::of(3, seed), seed));
}

pub fn each_seed(count: u64, run: fn(u64)) {
    let range = std::env::var("COPIES_SEEDS").unwrap_or(format!("0..{count}"));
    let (first, end) = range.split_once("..").unwrap();
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        assert!(std::panic::catch_unwind(|| run(seed)).is_ok(), "seed {seed} failed");
    }
}

#[test]
fn no_mix_of_clean_stops_and_old_disks_loses_a_confirmed_record() {
    each_seed(200, |seed| stop_and_roll_back(World::of(3, seed)));
}

#[test]
fn a_leader_that_commits_its_own_removal_steps_down() {
    for ms in (0..120).step_by(2) {
        // Copy 3 seems dead to the leader, which proposes its removal and is cut off. Copy 3 is then elected.
        let mut world = World::with_seed(ms);
        world.run_ms(3000);
        world.writing = false;
        world.cuts.push((3, 1));
        world.run_ms(2000);
        world.cuts.push((2, 1));
        world.set_wanted(&[1, 2, 4]);
        world.run_ms(ms);
        world.isolate(1);
        world.core(2).lost(1);
        world.core(3).lost(1);
        world.writing = true;
        world.run_ms(2000);
        world.heal();
    }
}

#[test]
fn no_mix_of_faults_loses_a_confirmed_record_or_lets_a_stale_leader_answer() {
    each_seed(400, |seed| run(World::of(3, seed), false));
}

#[test]
fn no_mix_of_faults_loses_a_confirmed_record_while_a_follower_is_spared() {
    each_seed(60, |seed| run(World::of(3, seed), true));
}

#[test]
fn no_mix_of_faults_loses_a_record_that_four_copies_confirmed() {
    each_seed(100, |seed| run(World::of(4, seed), seed % 8 == 0));
}

#[test]
fn no_mix_of_faults_or_old_disks_loses_a_record_that_a_pair_confirmed() {
    each_seed(100, |seed| {
        run(World::of(2, seed), seed % 16 == 0);
        stop_and_roll_back(World::of(2, seed));
        replace_volumes(World::of(2, seed), seed);
    });
}

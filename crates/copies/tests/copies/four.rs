//! Four copies, which outlast two faults.

use vatkeep_copies::Role;
use vatkeep_store::SimDisk;

use crate::{random::each_seed, world::World};

/// A kernel that boots checks its copy's whole log.
fn assert_all_agree(world: &mut World) {
    world.mishaps_per_mille = 0;
    world.heal();
    for copy in world.wanted.clone() {
        for tries in 0.. {
            assert!(tries < 200, "copy {copy} never led");
            match world.leader() {
                leader if leader == copy => break,
                0 => {}
                leader => _ = world.core(leader).hand_over(Some(copy)),
            }
            world.run_ms(60);
        }
        world.confirm_more();
    }
}

fn cut_off(world: &mut World, copies: &[u64]) {
    world.cuts.clear();
    copies.iter().for_each(|&copy| world.isolate(copy));
}

fn has_noted(world: &World, text: &str) -> bool {
    world.notes.iter().any(|note| note.contains(text))
}

#[test]
fn a_resumed_follower_and_a_lagging_one_lose_nothing_beside_a_dead_leader() {
    for seed in 0..20 {
        let mut world = World::of(4, seed);
        let (leader, [resumed, lagging, holder]) = (world.leader(), world.all_followers());
        world.isolate(lagging);
        world.run_ms(300);
        world.power_off(leader);
        world.resume(resumed, World::of(4, seed));
        cut_off(&mut world, &[holder]);
        world.assert_nothing_is_confirmed_for_ms(3000);
        world.cuts.clear();
        world.confirm_more();
        assert_all_agree(&mut world);
    }
}

#[test]
fn a_resumed_follower_learns_of_it_from_its_leader_and_rejoins() {
    for copies in [3, 4] {
        let mut world = World::of(copies, 1);
        world.run_ms(2000);
        world.resume(2, World::of(copies, 1));
        world.run_until("it knew", |world| has_noted(world, "gone back in time"));
        assert_all_agree(&mut world);
    }
}

/// Copy 1 leads, and writes one branch for each of `lives`: the copies that it cannot reach, and for how long.
fn forked(seed: u64, lives: [(&[u64], u64); 2]) -> World {
    let mut world = World::of(4, seed);
    assert_eq!(world.leader(), 1);
    world.is_repetitive = seed % 2 == 1;
    for (nth, (unreached, ms)) in lives.into_iter().enumerate() {
        if nth > 0 {
            world.resume(1, World::of(4, seed));
        }
        cut_off(&mut world, unreached);
        world.is_busy = true;
        world.run_ms(ms);
        cut_off(&mut world, &[1, 2, 3]);
        world.run_ms(10);
    }
    (world.is_busy, world.is_repetitive) = (false, false);
    world
}

#[test]
fn a_resumed_leader_confirms_nothing_by_what_its_followers_hold() {
    for seed in 0..10 {
        let mut world = forked(seed, [(&[], 10 + 4 * seed), (&[], 100)]);
        assert!(has_noted(&world, "gone back in time"));
        assert_all_agree(&mut world);
    }
}

#[test]
fn a_resumed_leader_that_has_written_the_same_records_again_does_not_confirm_them_twice() {
    for seed in [1, 3, 5] {
        let mut world = forked(seed, [(&[], 16), (&[1], 24)]);
        world.cuts.clear();
        world.run_until("it knew", |world| has_noted(world, "gone back in time"));
        assert_all_agree(&mut world);
    }
}

#[test]
fn a_resumed_leader_answers_no_stale_read() {
    let quiet = || {
        let mut world = World::of(4, 1);
        world.writing = false;
        world.run_ms(100);
        world
    };
    let mut world = quiet();
    world.writing = true;
    world.confirm_more();
    world.writing = false;
    world.run_ms(100);
    world.resume(1, quiet());
    world.run_until("it knew", |world| has_noted(world, "gone back in time"));
}

#[test]
fn the_confirmed_branch_of_a_fork_wins_though_the_other_is_longer() {
    for seed in 0..16 {
        let mut lives = [(&[3, 4][..], 60), (&[2][..], 30)];
        lives.rotate_left(seed as usize / 2 % 2);
        let mut world = forked(seed, lives);
        world.power_off(1);
        for copy in (2..=4).filter(|_| seed >= 8) {
            world.kill(copy);
            world.start(copy);
        }
        world.cuts.clear();
        world.run_ms(200);
        (2..=4).filter(|_| seed >= 8).for_each(|copy| world.core(copy).join_without_the_others());
        world.confirm_more();
        assert_all_agree(&mut world);
    }
}

#[test]
fn a_fork_of_which_either_branch_may_be_confirmed_waits_for_the_copy_that_knows() {
    for seed in 0..6 {
        let mut world = forked(seed, [(&[4], 30), (&[2, 3], 30 + 6 * seed)]);
        cut_off(&mut world, &[3]);
        world.assert_nothing_is_confirmed_for_ms(8000);
        assert!(world.status(2).alarm.unwrap().contains("cannot tell which of its records"));
        assert_all_agree(&mut world);
    }
}

/// Short enough that a term often outlasts them.
fn disturb(world: &mut World) {
    for _ in 0..world.rng.usize(1..4) {
        let (copy, other) = (world.rng.u64(1..=4), world.rng.u64(1..=4));
        let leader = world.leader().max(1);
        match world.rng.u8(..12) {
            0..=2 => cut_off(world, &[copy]),
            3..=5 => cut_off(world, &[copy, other]),
            6 => world.cuts.push((copy, other)),
            7 => world.cuts.clear(),
            8 => _ = world.core(leader).hand_over(Some(copy)),
            9 => (1..=4).for_each(|copy| world.core(copy).lost(leader)),
            10 => world.machine(copy).sync_us = 20_000,
            _ => {
                world.power_off(copy);
                world.start(copy);
            }
        }
        let longest = [10, 40, 40, 150, 1000][world.rng.usize(..5)];
        let ms = world.rng.u64(..longest);
        world.run_ms(ms);
    }
}

#[test]
fn no_copy_that_is_resumed_among_other_faults_loses_a_record_or_answers_a_stale_read() {
    each_seed(300, |seed| {
        let until_snapshot = || {
            let mut world = World::of(4, seed);
            (world.is_busy, world.mishaps_per_mille) = (world.rng.bool(), [0, 0, 50][world.rng.usize(..3)]);
            (0..seed % 3).for_each(|_| disturb(&mut world));
            world
        };
        let mut world = until_snapshot();
        let led_then = world.leader();
        disturb(&mut world);
        let choices = [led_then, led_then, world.leader(), world.rng.u64(1..=4)];
        let resumed = choices[world.rng.usize(..4)].max(1);
        world.resume(resumed, until_snapshot());
        (0..3).for_each(|_| disturb(&mut world));
        let dead = world.rng.u64(1..=4);
        cut_off(&mut world, &[dead]);
        world.run_ms(1500);
        assert_all_agree(&mut world);
    });
}

#[test]
fn beside_a_dead_machine_copies_crash_in_turn_and_one_loses_its_disk_with_no_operator() {
    each_seed(60, |seed| {
        let mut world = World::of(4, seed);
        let mut copies = [1, 2, 3, 4];
        world.rng.shuffle(&mut copies);
        let [dead, forgetful, lagging, _] = copies;
        let old = world.machine(forgetful).disk.image();
        world.isolate(lagging);
        world.run_ms(1000);
        world.power_off(dead);
        world.cuts.clear();
        world.kill(forgetful);
        match seed % 4 {
            0 => world.swap_disk(forgetful, old),
            1 => world.swap_disk(forgetful, SimDisk::new(seed)),
            2 => {
                [20, 4116].into_iter().for_each(|at| world.machine(forgetful).disk.flip_bit_at("rows", at, 0))
            }
            _ => {}
        }
        world.start(forgetful);
        for _ in 0..8 {
            world.confirm_more();
            world.run_until("it had rejoined", |world| {
                (1..=4).all(|it| world.status(it).role != Role::Rejoining)
            });
            let (copy, ms) = (copies[world.rng.usize(1..4)], world.rng.u64(..60));
            world.power_off(copy);
            world.run_ms(ms);
            world.start(copy);
        }
        world.confirm_more();
        assert_all_agree(&mut world);
    });
}

#[test]
fn beside_a_dead_machine_copies_that_crash_together_wait_for_it_or_for_an_override_at_each() {
    each_seed(16, |seed| {
        let mut world = World::of(4, seed);
        let mut copies = [1, 2, 3, 4];
        world.rng.shuffle(&mut copies);
        let (dead, crashed) = (copies[0], &copies[1..3 + seed as usize % 2]);
        world.power_off(dead);
        world.confirm_more();
        crashed.iter().for_each(|&copy| world.power_off(copy));
        world.run_ms(20);
        crashed.iter().for_each(|&copy| world.start(copy));
        world.assert_nothing_is_confirmed_for_ms(8000);
        assert!(crashed.iter().all(|&copy| world.status(copy).waiting_for == [dead]));
        match seed % 4 < 2 {
            true => world.start(dead),
            false => crashed.iter().for_each(|&copy| world.core(copy).join_without_the_others()),
        }
        assert!(world.confirm_more() <= 2000);
        assert_all_agree(&mut world);
    });
}

#[test]
fn a_copy_does_not_wait_for_entries_that_died_with_the_leader_that_it_had_heard() {
    let mut world = World::of(4, 2);
    world.kill(2);
    world.cuts = vec![(1, 3), (1, 4)];
    world.run_ms(100);
    world.start(2);
    world.run_until("it had heard", |world| world.status(2).waiting_for.is_empty());
    world.isolate(1);
    world.power_off(1);
    world.confirm_more();
    assert_all_agree(&mut world);
}

#[test]
fn two_emptied_copies_are_refilled_once_both_of_the_others_answer() {
    let mut world = World::of(4, 3);
    world.isolate(4);
    world.run_ms(300);
    cut_off(&mut world, &[3]);
    for copy in [1, 2] {
        world.swap_disk(copy, SimDisk::new(copy));
        world.start(copy);
    }
    world.assert_nothing_is_confirmed_for_ms(8000);
    assert_all_agree(&mut world);
}

#[test]
fn two_disks_that_go_back_again_and_again_lose_no_record_however_late_or_briefly_its_holder_answers() {
    each_seed(100, |seed| {
        let mut world = World::of(4, seed);
        let mut copies = [1, 2, 3, 4];
        world.rng.shuffle(&mut copies);
        let [first, second, lagging, holder] = copies;
        let images = [first, second].map(|copy| (copy, world.machine(copy).disk.image()));
        world.isolate(lagging);
        world.run_ms(1000);
        world.confirm_more();
        world.isolate(holder);
        images.iter().for_each(|(copy, image)| world.swap_disk(*copy, image.image()));
        copies[2..].iter().for_each(|&copy| _ = world.rng.bool().then(|| world.power_off(copy)));
        world.run_ms(20);
        for _ in 0..4 {
            let (copy, image) = &images[world.rng.usize(..2)];
            match world.rng.u8(..4) {
                0 => world.swap_disk(*copy, image.image()),
                1 => world.power_off(*copy),
                _ => {}
            }
            (1..=4).for_each(|copy| _ = world.machine(copy).core.is_none().then(|| world.start(copy)));
            let unreached = copies.into_iter().filter(|_| world.rng.bool());
            world.cuts = unreached.flat_map(|copy| [(holder, copy), (copy, holder)]).collect();
            let ms = [0, 10, 100][world.rng.usize(..3)];
            world.run_ms(ms);
            cut_off(&mut world, &[holder]);
            world.run_ms(4500);
        }
        assert_all_agree(&mut world);
    });
}

#[test]
fn three_copies_become_four_and_then_three_again() {
    let mut world = World::with_seed(4);
    world.run_ms(3000);
    let term = world.status(1).term;
    world.set_wanted(&[1, 2, 3, 4]);
    world.heal();
    assert_eq!((world.status(1).term, world.status(1).alarm), (term, None));

    world.kill(4);
    world.run_ms(2000);
    assert!(world.status(1).alarm.unwrap().contains("down to 3 of four"));
    world.isolate(3);
    world.run_ms(20);
    world.assert_nothing_is_confirmed_for_ms(3000);
    world.set_wanted(&[1, 2, 3]);
    assert_all_agree(&mut world);
    world.kill(3);
    world.confirm_more();
}

#[test]
fn a_leader_that_is_resumed_from_when_there_were_three_confirms_nothing() {
    let mut world = World::with_seed(5);
    world.set_wanted(&[1, 2, 3, 4]);
    world.heal();
    world.resume(1, World::with_seed(5));
    world.run_ms(3000);
    world.set_wanted(&[1, 2, 3, 4]);
    assert_all_agree(&mut world);
}

#[test]
fn four_copies_fail_over_as_soon_as_three() {
    each_seed(60, |seed| {
        let mut world = World::of(4, seed);
        world.is_busy = true;
        world.run_ms(600 + 2 * (seed % 50));
        world.power_off(1);
        let ms = world.confirm_more();
        assert!(ms <= 110, "{ms} ms");
    });
}

//! Copies that go on without one that is dead or damaged where that is provably safe, and only there.

use std::sync::Arc;

use vatkeep_copies::{Role, Trouble};
use vatkeep_store::{Disk, Options, SimDisk, Store};

use crate::world::{World, numbered};

/// Flips bits all through the pages of the checkpoint, which a running kernel does not read.
fn damage_pages(world: &mut World, copy: u64) {
    (8192..40_000).step_by(100).for_each(|offset| world.machine(copy).disk.flip_bit_at("rows", offset, 0));
}

fn is_damaged(world: &World, copy: u64) -> bool {
    world.status(copy).own_trouble() == Some(Trouble::Damaged)
}

/// With a checkpoint that a new copy must be sent, and which no later one will read.
fn aged(seed: u64) -> World {
    let mut world = World::with_seed(seed);
    world.run_ms(3000 + seed);
    world.writing = false;
    world.run_ms(500);
    world
}

#[test]
fn a_leader_that_finds_a_flipped_bit_while_it_fills_a_replacement_is_refilled_from_the_intact_copy() {
    for (seed, newcomer) in (0..20).zip([3, 4].repeat(10)) {
        let mut world = aged(seed);
        damage_pages(&mut world, 1);
        world.swap_disk(3, SimDisk::new(seed));
        world.set_wanted(&[1, 2, newcomer]);
        world.start(newcomer);
        world.run_until("the damage was found", |world| world.status(1).disk_errors > 0);
        world.writing = true;
        world.heal();
    }
}

#[test]
fn a_flipped_bit_that_nothing_reads_is_found_and_repaired() {
    let mut world = aged(1);
    world.upkeep_us = 2_000_000;
    (1..=3).for_each(|copy| world.kill(copy));
    world.writing = true;
    world.heal();
    world.writing = false;
    world.run_ms(200);
    let leader = world.leader();
    damage_pages(&mut world, leader);
    world.run_until("it was refilled", |world| world.status(leader).checkpoints_received > 0);
    world.writing = true;
    world.heal();
}

#[test]
fn a_damaged_copy_is_refilled_beside_a_dead_one_if_the_third_has_all_that_it_confirmed() {
    let mut world = aged(2);
    world.kill(3);
    damage_pages(&mut world, 1);
    world.fail_reading(1);
    world.writing = true;
    world.confirm_more();
    assert_eq!(world.status(1).checkpoints_received, 1);
}

#[test]
fn a_damaged_copy_that_alone_has_a_confirmed_record_is_not_erased_and_the_alarms_say_what_to_do() {
    for is_replaced in [false, true] {
        let mut world = World::with_seed(3);
        world.isolate(2);
        world.run_ms(300);
        world.swap_disk(3, SimDisk::new(3));
        world.fail_reading(1);
        world.cuts.clear();
        if is_replaced {
            world.start(3);
        }
        world.assert_nothing_is_confirmed_for_ms(10_000);
        assert!(is_damaged(&world, 1) && world.leader() == 0);
        for copy in 1..=2 + u64::from(is_replaced) {
            let alarm = world.status(copy).alarm.unwrap();
            assert!(alarm.contains("`vatkeep restore FILE` at a copy whose store is intact"), "{alarm}");
        }
    }
}

#[test]
fn two_empty_copies_do_not_elect_a_third_that_may_be_behind() {
    let mut world = World::with_seed(4);
    world.isolate(2);
    world.run_ms(300);
    [1, 3].into_iter().for_each(|copy| world.swap_disk(copy, SimDisk::new(copy)));
    [1, 3].into_iter().for_each(|copy| world.start(copy));
    world.cuts.clear();
    world.assert_nothing_is_confirmed_for_ms(10_000);
    assert!(world.status(1).alarm.unwrap().contains("copy 3 has lost its store too"));
}

/// The copy's disk is not the one that it stopped on, so it waits for the other until the operator says not to.
fn force_past(world: &mut World, copy: u64, other: u64) {
    world.run_until("it heard from one", |world| world.status(copy).waiting_for.len() < 2);
    assert_eq!(world.status(copy).waiting_for, [other]);
    world.core(copy).join_without_the_others();
}

#[test]
fn with_one_machine_dead_the_other_two_can_be_restarted_cleanly_in_turn_and_on_any_disk_if_forced() {
    for seed in 0..30 {
        let mut world = World::with_seed(seed);
        let dead = seed % 3 + 1;
        let images = [1, 2, 3].map(|copy| world.machine(copy).disk.image());
        world.kill(dead);
        for copy in (1..=3).cycle().filter(|&copy| copy != dead).take(4) {
            world.confirm_more();
            world.run_until("it had joined", |world| {
                (1..=3).all(|copy| world.status(copy).role != Role::Rejoining)
            });
            world.stop(copy);
            let disk = world.rng.u8(..3);
            match disk {
                0 => world.swap_disk(copy, images[copy as usize - 1].image()),
                1 => world.swap_disk(copy, SimDisk::new(seed)),
                _ => {}
            }
            world.run_ms(seed * 50);
            world.start(copy);
            if disk < 2 {
                force_past(&mut world, copy, dead);
            }
        }
        world.confirm_more();
    }
}

#[test]
fn a_clean_stop_does_not_let_an_old_disk_elect_a_copy_that_lacks_what_it_confirmed() {
    let mut world = World::with_seed(5);
    let old = world.machine(3).disk.image();
    world.cuts.push((1, 2));
    world.run_ms(300);
    world.power_off(1);
    world.stop(3);
    world.run_ms(10);
    let intact = world.machine(3).disk.image();
    world.swap_disk(3, old);
    world.start(3);
    world.assert_nothing_is_confirmed_for_ms(5000);
    assert_eq!(world.status(3).waiting_for, [1]);
    world.swap_disk(3, intact);
    world.heal();
}

#[test]
fn what_a_copy_said_at_a_clean_stop_serves_only_its_next_start() {
    let mut world = World::with_seed(6);
    world.stop(3);
    let old = world.machine(3).disk.image();
    world.run_ms(10);
    world.heal();
    world.isolate(2);
    world.run_ms(300);
    world.power_off(1);
    world.swap_disk(3, old);
    world.cuts.clear();
    world.start(3);
    world.assert_nothing_is_confirmed_for_ms(5000);
    world.heal();
}

#[test]
fn a_copy_that_stopped_cleanly_and_forgot_its_term_does_not_help_a_deposed_leader_to_commit() {
    for seed in 0..20 {
        let mut world = World::with_seed(seed);
        let images = [2, 3].map(|copy| world.machine(copy).disk.image());
        world.machine(1).paused = true;
        world.isolate(1);
        world.confirm_more();
        let (leader, forgetful) = (world.leader(), 5 - world.leader());
        world.stop(forgetful);
        world.run_ms(10);
        world.swap_disk(forgetful, images[forgetful as usize - 2].image());
        world.start(forgetful);
        force_past(&mut world, forgetful, 1);
        world.cuts.clear();
        world.isolate(leader);
        world.machine(1).paused = false;
        world.run_ms(3000);
        world.heal();
    }
}

#[test]
fn a_copy_that_stopped_cleanly_and_forgot_its_vote_does_not_vote_again_in_that_term() {
    let mut world = World::with_seed(7);
    world.writing = false;
    world.run_ms(500);
    let (old, term) = (world.machine(3).disk.image(), world.status(3).term);
    world.cuts.extend([(1, 2), (2, 1), (1, 3), (3, 1)]);
    world.run_until("copy 3 had voted for copy 2", |world| world.status(3).term > term);
    // Copy 1 is the last that it hears from, and has not heard of the new term.
    world.cuts = vec![(1, 2), (2, 1), (3, 1), (2, 3)];
    world.run_ms(600);
    world.cuts = vec![(1, 2), (2, 1), (1, 3), (2, 3)];
    world.stop(3);
    world.run_ms(10);
    assert_eq!((world.status(2).elections_won, world.status(1).term), (1, term));
    world.cuts = vec![(1, 2), (2, 1), (2, 3), (3, 2)];
    world.swap_disk(3, old);
    world.run_ms(1500);
    world.start(3);
    force_past(&mut world, 3, 2);
    world.writing = true;
    world.confirm_more();
    world.heal();
}

#[test]
fn a_copy_that_slept_through_a_clean_restart_does_not_vouch_for_a_later_one() {
    for sleeper in [2, 3] {
        let mut world = World::with_seed(8);
        let forgetful = 5 - sleeper;
        world.machine(sleeper).paused = true;
        world.run_ms(50);
        world.stop(forgetful);
        let old = world.machine(forgetful).disk.image();
        world.run_ms(10);
        world.start(forgetful);
        world.run_ms(500);
        world.confirm_more();
        world.power_off(1);
        world.swap_disk(forgetful, old);
        world.start(forgetful);
        world.machine(sleeper).paused = false;
        world.assert_nothing_is_confirmed_for_ms(5000);
        world.heal();
    }
}

#[test]
fn a_clean_stop_leaves_its_pledge_with_a_copy_that_is_alive_though_messages_are_lost() {
    for seed in 0..20 {
        let mut world = World::with_seed(seed);
        world.machine(1).paused = true;
        world.mishaps_per_mille = 300;
        world.stop(2 + seed % 2);
        world.mishaps_per_mille = 0;
        world.start(2 + seed % 2);
        world.confirm_more();
    }
}

#[test]
fn copies_that_stop_together_do_not_wait_for_each_other() {
    let mut world = World::with_seed(1);
    (2..=3).for_each(|copy| world.core(copy).leave());
    let began_us = world.now_us;
    world.stop(1);
    assert!(world.now_us - began_us < 20_000);
}

#[test]
fn a_store_that_is_damaged_after_a_clean_stop_is_kept_until_the_operator_empties_it_and_forces_a_join() {
    let mut world = aged(3);
    world.kill(3);
    world.run_ms(3000);
    world.stop(2);
    [20, 4116].into_iter().for_each(|offset| world.machine(2).disk.flip_bit_at("rows", offset, 0));
    world.run_ms(200);
    let before = world.machine(2).disk.used_bytes();
    world.start(2);
    world.writing = true;
    world.assert_nothing_is_confirmed_for_ms(5000);
    assert_eq!((world.status(2).role, world.machine(2).disk.used_bytes()), (Role::Down, before));
    world.swap_disk(2, SimDisk::new(1));
    world.start(2);
    force_past(&mut world, 2, 3);
    world.confirm_more();
}

#[test]
fn a_pledge_outlasts_its_keepers_change_of_members() {
    let mut world = aged(3);
    world.kill(3);
    world.run_ms(3000);
    world.stop(2);
    world.set_wanted(&[1, 2, 4]);
    world.run_ms(200);
    world.start(2);
    world.writing = true;
    world.confirm_more();
}

#[test]
fn the_only_voter_does_not_believe_a_log_that_has_lost_its_end() {
    for seed in 0..20 {
        let mut world = World::empty(seed, &[1, 2, 3]);
        let store = Store::open(Arc::new(world.machine(1).disk.clone()), Options::tiny()).unwrap();
        store.append_record(numbered(0, 42));
        store.sync().unwrap();
        world.writing = false;
        world.start_with(1, |config| config.trusted = true);
        world.run_ms(1000);
        let before = world.machine(1).disk.image().open("log.0").unwrap();
        world.writing = true;
        world.confirm_more();
        world.power_off(1);
        let log = world.machine(1).disk.open("log.0").unwrap();
        log.write_at(0, &before.read_new(0, before.size().unwrap() as usize).unwrap()).unwrap();
        (1..=3).for_each(|copy| world.start(copy));
        world.assert_nothing_is_confirmed_for_ms(5000);
        assert!(world.status(1).alarm.unwrap().contains("has lost the"), "seed {seed}");
    }
}

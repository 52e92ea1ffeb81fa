//! If enough sound copies can reach each other, one serves, and it keeps the lead.

use vatkeep_copies::{Role, Trouble};
use vatkeep_store::SimDisk;

use crate::world::World;

#[test]
fn a_delay_of_every_message_deposes_no_one() {
    for seed in 0..100 {
        let mut world = World::with_seed(seed);
        world.delay_us = 5000;
        let term = world.status(1).term;
        // Traffic is steady but light, so that mostly pulses are under way.
        for turn in 0..30 + seed % 7 {
            world.reading = true;
            world.run_ms(12);
            world.reading = false;
            world.run_ms(20 + turn % 5 * 2);
        }
        (1..=3).for_each(|copy| world.machine(copy).reads_nothing = true);
        world.run_ms(100 + 3 * seed);
        (1..=3).for_each(|copy| world.machine(copy).reads_nothing = false);
        world.run_ms(1000);
        assert_eq!(world.status(1).term, term, "seed {seed}: {:#?}", world.notes);
    }
}

#[test]
fn a_leader_refuses_new_work_while_too_few_followers_have_room() {
    for is_one_dead in [false, true] {
        let mut world = World::with_seed(2);
        world.machine(2).disk.set_full(true);
        world.run_until("it was full", |world| world.status(1).copies[1].trouble == Some(Trouble::Full));
        assert_eq!(world.told_space_low, 0);
        if is_one_dead {
            world.kill(3)
        } else {
            world.machine(3).disk.set_full(true)
        }
        world.run_until("the kernel was told", |world| world.told_space_low > 0);
        world.heal();
    }
}

#[test]
fn a_copy_whose_checkpoint_hangs_is_not_sound_and_does_not_lead() {
    for hung in [1, 2] {
        let mut world = World::with_seed(3);
        world.machine(hung).checkpoints_hang = true;
        world.run_until("it was named, and another led", |world| {
            let trouble = world.status(3).copies[hung as usize - 1].trouble;
            trouble == Some(Trouble::Hung) && ![0, hung].contains(&world.leader())
        });
        world.confirm_more();
        world.machine(hung).checkpoints_hang = false;
        world.heal();
    }
}

#[test]
fn a_leader_whose_disk_hangs_while_a_follower_is_behind_hands_over() {
    let mut world = World::with_seed(4);
    world.stop(3);
    world.run_ms(30_000);
    world.machine(1).disk_hangs = true;
    world.run_ms(200);
    world.start(3);
    world.run_until("another led", |world| world.leader() == 2);
    world.confirm_more();
}

#[test]
fn a_copy_that_restarts_and_hears_nothing_is_dialled_again() {
    let mut world = World::with_seed(5);
    world.power_off(3);
    world.cuts = vec![(1, 3), (2, 3)];
    world.start(3);
    world.run_until("both dialled it", |world| world.cuts.iter().all(|link| world.redials.contains(link)));
}

#[test]
fn four_copies_elect_the_one_that_reaches_both_others_that_are_left() {
    for one in 0..3 {
        let mut world = World::of(4, 6);
        world.writing = false;
        world.run_ms(1000);
        let (leader, followers) = (world.leader(), world.all_followers::<3>());
        let (one, other) = (followers[one], followers[(one + 1) % 3]);
        world.cuts = vec![(one, other), (other, one)];
        world.kill(leader);
        assert!(world.run_until("one led", |world| world.leader() != 0) < 3000);
    }
}

#[test]
fn a_refill_that_commits_wait_for_outlasts_slow_writes_at_its_receiver() {
    let mut world = World::of(4, 7);
    world.run_ms(30_000);
    let [dead, emptied, _] = world.all_followers();
    world.kill(dead);
    world.swap_disk(emptied, SimDisk::new(1));
    world.start(emptied);
    world.notes.clear();
    let tries = |world: &World| world.notes.iter().filter(|note| note.starts_with("sending copy")).count();
    world.run_until("it was being sent", |world| tries(world) > 0);
    for _ in 0..3 {
        world.run_ms(10);
        assert_eq!(world.status(emptied).checkpoints_received, 0);
        world.stall(emptied, 800);
    }
    world.run_until("it was filled", |world| world.status(emptied).checkpoints_received > 0);
    assert_eq!(tries(&world), 1);
}

#[test]
fn a_clean_stop_is_noted_by_a_copy_whose_trouble_does_not_touch_its_log() {
    for is_full in [true, false] {
        let mut world = World::with_seed(8);
        world.kill(3);
        if is_full {
            world.machine(2).disk.set_full(true)
        } else {
            world.core(2).watch_certificate(true)
        }
        world.run_until("it had trouble", |world| world.status(1).copies[1].trouble.is_some());
        world.run_ms(5000);
        world.stop(1);
        world.start(1);
        world.run_until("it rejoined", |world| world.status(1).role != Role::Rejoining);
    }
}

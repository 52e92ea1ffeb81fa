//! Old, empty, restored and copied stores, none of which may pass for the live history.

use std::sync::Arc;

use vatkeep_copies::Role;
use vatkeep_store::{Options, SimDisk, Store};

use crate::world::{World, numbered};

/// Adds records as a kernel's only copy does.
fn run_alone(disk: &SimDisk, records: impl IntoIterator<Item = (usize, u64)>) {
    let store = Store::open(Arc::new(disk.clone()), Options::tiny()).unwrap();
    for (number, id) in records {
        store.append_record(numbered(number, id));
        store.commit(store.sync().unwrap());
        store.maintain().unwrap();
    }
}

/// Copy 1 has confirmed this many records alone, and the other two have not started.
fn one_copy(seed: u64, records: usize) -> World {
    let mut world = World::empty(seed, &[1, 2, 3]);
    world.confirmed.extend(0..records as u64);
    run_alone(&world.machine(1).disk, (0..records).zip(0..));
    world
}

fn backup_of(disk: &SimDisk) -> Vec<u8> {
    let mut backup = Vec::new();
    Store::backup_stopped(Arc::new(disk.image()), Options::tiny(), &mut backup).unwrap();
    backup
}

fn restore(world: &mut World, copy: u64, backup: &[u8]) {
    Store::restore(Arc::new(world.machine(copy).disk.clone()), Options::tiny(), backup).unwrap();
}

fn is_receiving(world: &World, copy: u64) -> bool {
    world.status(copy).alarm.is_some_and(|alarm| alarm.contains("receiving a checkpoint"))
}

fn assert_is_foreign(world: &mut World, copy: u64) {
    world.run_ms(3000);
    assert_eq!(world.status(copy).role, Role::Rejoining);
    assert!(world.status(world.leader()).alarm.unwrap().contains("holds a different store"));
}

#[test]
fn a_volume_that_comes_back_as_an_old_image_under_a_running_copy_elects_no_one() {
    let mut world = World::with_seed(1);
    let (leader, [forgetful, lagging]) = (world.leader(), world.followers());
    let old = world.machine(forgetful).disk.image();
    world.isolate(lagging);
    world.run_ms(300);
    world.machine(forgetful).disk.replace_with(&old);
    world.run_until("its store failed", |world| world.status(forgetful).role == Role::Down);
    world.cuts.clear();
    world.isolate(leader);
    world.assert_nothing_is_confirmed_for_ms(5000);
    assert_eq!(world.status(forgetful).role, Role::Rejoining);
    world.heal();
}

#[test]
fn an_image_that_has_run_alone_since_it_was_taken_is_another_history() {
    let mut world = one_copy(2, 3);
    let old = world.machine(1).disk.image();
    run_alone(&world.machine(1).disk, [(3, 3)]);
    world.confirmed.push(3);
    world.writing = false;
    world.start_with(1, |config| config.trusted = true);
    (2..=3).for_each(|copy| world.start(copy));
    world.run_until("all were sound", |world| (1..=3).all(|copy| world.status(copy).alarm.is_none()));
    run_alone(&old, [(3, 99)]);
    world.swap_disk(1, old);
    world.start(1);
    assert_is_foreign(&mut world, 1);
}

/// Copy 1 is sending its first checkpoint to the others.
fn being_filled(seed: u64) -> World {
    let mut world = one_copy(seed, 2000);
    world.start_with(1, |config| config.trusted = true);
    (2..=3).for_each(|copy| world.start(copy));
    world.run_until("one was being filled", |world| is_receiving(world, 2) || is_receiving(world, 3));
    world
}

#[test]
fn a_founder_that_starts_without_its_store_leads_no_empty_kernel() {
    let mut world = being_filled(3);
    let own = world.machine(1).disk.clone();
    world.swap_disk(1, SimDisk::new(1));
    world.start(1);
    world.run_ms(3000);
    world.core(1).join_without_the_others();
    world.run_ms(3000);
    assert_eq!(world.leader(), 0);
    world.swap_disk(1, own);
    world.heal();
}

#[test]
fn copies_that_were_being_filled_take_a_restored_backup_without_a_restart() {
    let mut world = being_filled(4);
    world.kill(1);
    let backup = backup_of(&world.machine(1).disk);
    world.swap_disk(1, SimDisk::new(1));
    restore(&mut world, 1, &backup);
    world.heal();
}

#[test]
fn a_backup_restored_over_an_interrupted_refill_is_another_history() {
    let mut world = World::with_seed(5);
    let backup = backup_of(&world.machine(1).disk);
    world.run_ms(10_000);
    let [copy, _] = world.followers();
    world.swap_disk(copy, SimDisk::new(1));
    world.start(copy);
    world.run_until("it was being filled", |world| is_receiving(world, copy));
    world.kill(copy);
    restore(&mut world, copy, &backup);
    world.start(copy);
    assert_is_foreign(&mut world, copy);
}

#[test]
fn two_empty_copies_that_have_heard_the_old_history_vote_once_the_third_is_restored() {
    let mut world = World::with_seed(6);
    for _ in 0..6 {
        world.kill(world.leader());
        world.heal();
    }
    for copy in 1..=2 {
        world.swap_disk(copy, SimDisk::new(copy));
    }
    (1..=2).for_each(|copy| world.start(copy));
    world.run_ms(3000);
    world.kill(3);
    let backup = backup_of(&world.machine(3).disk);
    world.swap_disk(3, SimDisk::new(3));
    restore(&mut world, 3, &backup);
    world.begin_another_history();
    world.heal();
}

#[test]
fn copied_files_stay_suspect_until_a_kernel_that_was_told_so_has_written() {
    for is_emptied in [false, true] {
        let mut world = World::with_seed(7);
        let [behind, _] = world.followers();
        world.kill(behind);
        world.run_ms(200);
        world.writing = false;
        for copy in 1..=3 {
            let disk = world.machine(copy).disk.copy();
            world.swap_disk(copy, if is_emptied && copy == behind { SimDisk::new(1) } else { disk });
        }
        world.told_copied.clear();
        for _ in 0..2 {
            (1..=3).for_each(|copy| world.start(copy));
            world.run_ms(3000);
            (1..=3).for_each(|copy| world.kill(copy));
        }
        world.writing = true;
        world.heal();
        assert!(
            world.told_copied.len() >= 3 && world.told_copied.iter().all(|&it| it),
            "{:?}",
            world.told_copied
        );

        world.run_ms(200);
        (1..=3).for_each(|copy| world.kill(copy));
        world.heal();
        assert_eq!(world.told_copied.last(), Some(&false));
    }
}

#[test]
fn every_copy_hears_of_an_incarnation_once_it_is_durable_and_no_sooner() {
    let mut world = World::with_seed(8);
    let [away, near] = world.followers();
    world.kill(away);
    assert_eq!(world.incarnations, []);
    world.boot_as(world.leader(), 77);
    world.run_ms(2000);
    world.heal();
    assert_eq!(world.incarnations, [world.leader(), near, away].map(|copy| (copy, 77)));
}

#[test]
fn a_distant_copy_gets_its_vote_and_can_be_handed_the_lead_under_traffic() {
    for delay_us in [60_000, 150_000] {
        let mut world = one_copy(9, 10);
        (world.is_busy, world.kept_log_bytes, world.machine(3).delay_us) = (true, 1 << 20, delay_us);
        world.start_with(1, |config| config.trusted = true);
        (2..=3).for_each(|copy| world.start(copy));
        world.run_until("all three voted", |world| world.status(1).alarm.is_none());
        world.core(1).hand_over(Some(3)).unwrap();
        world.run_until("it led", |world| world.leader() == 3);
    }
}

#[test]
fn a_store_of_another_history_does_not_keep_out_a_copy_that_stopped_cleanly() {
    let mut world = World::with_seed(10);
    let backup = backup_of(&world.machine(3).disk);
    world.swap_disk(3, SimDisk::new(1));
    restore(&mut world, 3, &backup);
    world.start(3);
    assert_is_foreign(&mut world, 3);
    world.stop(2);
    world.start(2);
    world.stall(1, 300);
    world.confirm_more();
}

#[test]
fn any_copies_that_are_asked_to_found_an_empty_kernel_found_one() {
    for (seed, asked) in (0..12).zip([&[2][..], &[3], &[2, 3], &[1, 2, 3]].repeat(3)) {
        let mut world = World::empty(seed, &[1, 2, 3]);
        (1..=3).for_each(|copy| world.start_with(copy, |config| config.may_found = asked.contains(&copy)));
        world.heal();
    }
}

#[test]
fn every_copy_knows_whether_the_founder_began_the_kernels_first_log() {
    for is_first in [true, false] {
        let mut world = World::empty(1, &[1, 2, 3]);
        for copy in 1..=3 {
            world.start_with(copy, |config| {
                (config.may_found, config.is_first_run) = (copy == 1, (copy == 1) == is_first)
            });
        }
        world.heal();
        world.kill(1);
        world.kill(2);
        world.start(2);
        world.run_ms(1000);

        assert_eq!([2, 3].map(|copy| world.status(copy).is_first_log), [is_first; 2]);
    }
}

#[test]
fn a_copy_that_may_be_behind_does_not_vouch_for_two_whose_files_were_put_back() {
    for seed in 0..12 {
        let (is_emptied, is_restarted) = (seed % 2 == 0, seed % 4 < 2);
        let mut world = World::with_seed(seed);
        let old = [1, 2].map(|copy| world.machine(copy).disk.copy());
        world.run_ms(100);
        world.isolate(3);
        world.run_ms(1000);
        world.swap_disk(1, old[0].clone());
        world.swap_disk(2, if is_emptied { SimDisk::new(1) } else { old[1].clone() });
        if is_restarted {
            world.kill(3);
        }
        world.begin_another_history();
        world.told_copied.clear();
        world.heal();
        assert_eq!(world.told_copied, [true], "seed {seed}");
        world.kill(world.leader());
        world.heal();
        assert_eq!(world.told_copied, [true, false], "seed {seed}");
    }
}

#[test]
fn stores_that_are_moved_one_at_a_time_are_no_backup() {
    let mut world = World::with_seed(11);
    for copy in [1, 2, 3, 1] {
        world.stop(copy);
        let moved = world.machine(copy).disk.copy();
        world.swap_disk(copy, moved);
        world.heal();
    }
    assert!(!world.told_copied.contains(&true));
}

#[test]
fn a_leader_that_was_paused_does_not_go_on_beside_two_stores_that_were_put_back() {
    for seed in 0..16 {
        let mut world = World::with_seed(seed);
        let (paused, others) = (world.leader(), world.followers());
        let old = others.map(|copy| world.machine(copy).disk.copy());
        world.machine(paused).paused = true;
        world.run_ms(2000);
        world.confirm_more();
        for (nth, (copy, old)) in (0..).zip(others.into_iter().zip(old)) {
            world.swap_disk(copy, if seed % 4 == nth { SimDisk::new(1) } else { old });
            // Either may be the first to rejoin, and make a majority with the leader.
            world.machine(copy).delay_us = if seed / 4 % 2 == nth { 20_000 } else { 0 };
            world.start(copy);
        }
        world.take_inbox(paused);
        world.begin_another_history();
        world.told_copied.clear();
        world.machine(paused).paused = false;
        world.run_until("more was confirmed", |world| !world.confirmed.is_empty());
        assert_eq!(world.told_copied, [true], "seed {seed}");
        world.heal();
    }
}

#[test]
fn a_copy_whose_files_were_put_back_doubts_the_history_as_soon_as_it_hears_of_an_empty_one() {
    let mut world = World::with_seed(13);
    let old = world.machine(2).disk.copy();
    world.isolate(3);
    world.run_ms(1000);
    world.swap_disk(1, SimDisk::new(1));
    world.swap_disk(2, old);
    world.cuts = vec![(1, 3), (3, 1)];
    world.begin_another_history();
    world.told_copied.clear();
    (1..=2).for_each(|copy| world.start(copy));
    world.confirm_more();
    assert_eq!(world.told_copied, [true]);
}

#[test]
fn a_request_for_a_new_incarnation_counts_only_while_its_copy_runs_and_no_leader_has_settled_one() {
    let mut world = World::with_seed(14);
    let ask = |world: &mut World| world.start_with(2, |config| config.incarnation_to_end = Some(7));
    world.kill(2);
    ask(&mut world);
    world.run_until("it was heard", |world| world.status(3).incarnation_to_end == Some(7));
    world.kill(2);
    world.core(3).lost(2);
    assert_eq!(world.status(3).incarnation_to_end, None);

    world.boot_as(1, 7);
    world.run_ms(100);
    world.cuts = vec![(1, 2), (1, 3)];
    ask(&mut world);
    world.run_ms(200);
    assert_eq!(world.status(3).incarnation_to_end, None);
}

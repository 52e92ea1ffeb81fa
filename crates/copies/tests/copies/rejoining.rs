use std::sync::Arc;

use vatkeep_copies::Role;
use vatkeep_store::{Disk, Options, SimDisk, Store};

use crate::world::{World, numbered};

/// The leader, which is off, and one follower confirmed records that the other lacks. Then the first follower's
/// disk went back to before them. Returns the three in that order.
fn old_disk_beside_a_lagging_copy(seed: u64) -> (World, [u64; 3]) {
    let mut world = World::with_seed(seed);
    let (leader, [forgetful, lagging]) = (world.leader(), world.followers());
    let old = world.machine(forgetful).disk.image();
    world.isolate(lagging);
    world.run_ms(300);
    world.power_off(leader);
    world.swap_disk(forgetful, old);
    world.start(forgetful);
    world.cuts.clear();
    (world, [leader, forgetful, lagging])
}

#[test]
fn an_old_disk_and_a_lagging_copy_wait_for_the_one_that_is_up_to_date() {
    let (mut world, [leader, forgetful, _]) = old_disk_beside_a_lagging_copy(1);
    world.assert_nothing_is_confirmed_for_ms(10_000);
    assert_eq!((world.leader(), world.status(forgetful).waiting_for), (0, vec![leader]));
    world.heal();
}

#[test]
fn an_old_disk_that_has_heard_of_later_entries_elects_no_copy_that_lacks_them() {
    let (mut world, [leader, forgetful, _]) = old_disk_beside_a_lagging_copy(2);
    world.start(leader);
    world.run_until("it heard from both", |world| world.status(forgetful).waiting_for.is_empty());
    world.power_off(leader);
    world.assert_nothing_is_confirmed_for_ms(10_000);
    assert_eq!((world.leader(), world.status(forgetful).role), (0, Role::Rejoining));
    world.heal();
}

#[test]
fn an_old_disk_does_not_help_a_deposed_leader_to_commit() {
    let mut world = World::with_seed(3);
    let (deposed, followers) = (world.leader(), world.followers());
    let images = followers.map(|copy| world.machine(copy).disk.image());
    world.machine(deposed).paused = true;
    world.isolate(deposed);
    world.confirm_more();
    let (leader, forgetful) = (world.leader(), usize::from(world.leader() == followers[0]));
    world.swap_disk(followers[forgetful], images[forgetful].image());
    world.start(followers[forgetful]);
    world.run_until("it heard of the new term", |world| {
        world.status(followers[forgetful]).waiting_for == [deposed]
    });
    world.cuts.clear();
    world.isolate(leader);
    world.machine(deposed).paused = false;
    world.run_ms(20);
    world.assert_nothing_is_confirmed_for_ms(5000);
    world.heal();
}

#[test]
fn with_one_machine_dead_a_second_restart_waits_for_the_operator() {
    let mut world = World::with_seed(4);
    let [dead, restarted] = world.followers();
    world.kill(dead);
    world.run_ms(2000);
    assert!(world.status(world.leader()).alarm.unwrap().contains("down to 2 of three"));
    world.power_off(restarted);
    world.start(restarted);
    world.run_ms(20);
    world.assert_nothing_is_confirmed_for_ms(5000);
    assert!(world.status(restarted).alarm.unwrap().contains(&format!("until copy {dead} answers")));
    world.core(restarted).join_without_the_others();
    world.confirm_more();
}

#[test]
#[should_panic(expected = "never saw that more was confirmed")]
fn known_issue_a_crash_before_a_dead_copy_is_voted_out_stops_two_intact_ones() {
    let mut world = World::with_seed(4);
    let [dead, crashed] = world.followers();
    world.kill(dead);
    world.run_ms(2000);
    world.kill(crashed);
    world.start(crashed);
    world.confirm_more();
}

#[test]
fn a_machine_that_goes_back_to_a_snapshot_taken_after_a_crash_vouches_for_nothing() {
    let mut world = World::with_seed(4);
    let (leader, [lagging, crashed]) = (world.leader(), world.followers());
    world.kill(crashed);
    let snapshot = world.machine(crashed).disk.image();
    world.isolate(lagging);
    world.run_ms(20);
    world.start(crashed);
    // The leader's word alone would let it confirm records, and the lagging copy's alone would then let it forget them.
    for _ in 0..2 {
        world.assert_nothing_is_confirmed_for_ms(10_000);
        assert_eq!(world.status(crashed).waiting_for.len(), 1);
        world.power_off(leader);
        world.swap_disk(crashed, snapshot.image());
        world.cuts.clear();
        world.start(crashed);
    }
    world.heal();
}

#[test]
fn all_three_losing_power_together_recover_unaided() {
    for seed in 0..50 {
        let mut world = World::with_seed(seed);
        (1..=3).for_each(|copy| world.power_off(copy));
        world.heal();
    }
}

#[test]
fn an_empty_copy_is_sent_a_checkpoint_in_small_pieces_while_traffic_runs() {
    let mut world = World::with_seed(5);
    world.run_ms(20_000);
    let ([wiped, other], term) = (world.followers(), world.status(1).term);
    world.swap_disk(wiped, SimDisk::new(1));
    world.heal();
    assert_eq!((world.status(wiped).checkpoints_received, world.status(1).term), (1, term));
    assert!(world.confirmed.len() * 40 > 50_000 && world.largest_message < 2000);

    world.kill(other);
    world.run_ms(200);
    let leader = world.leader();
    assert_eq!(world.core(leader).hand_over(None).map(|_| wiped), Ok(wiped));
    world.run_until("it led", |world| world.leader() == wiped);
    world.confirm_more();
}

#[test]
fn two_copies_that_need_a_long_checkpoint_at_once_are_each_sent_it_once() {
    let mut world = World::with_seed(6);
    let (leader, followers) = (world.leader(), world.followers());
    world.run_ms(10_000);
    world.isolate(followers[0]);
    world.run_ms(30_000);
    world.swap_disk(followers[1], SimDisk::new(1));
    world.machine(leader).sync_us = 150_000;
    (world.cuts, world.writing) = (Vec::new(), false);
    world.start(followers[1]);
    for copy in followers {
        world.run_until("it was filled", |world| world.status(copy).checkpoints_received > 0);
    }
    assert_eq!(world.notes.iter().filter(|note| note.starts_with("sending copy")).count(), 2);
}

#[test]
fn a_checkpoint_goes_at_full_speed_once_commits_wait_for_it() {
    let mut world = World::with_seed(7);
    let [behind, lost] = world.followers();
    world.isolate(behind);
    world.run_ms(30_000);
    world.cuts.clear();
    world.run_until("it was being sent", |world| world.slowed_pieces > 0);
    world.kill(lost);
    let leader = world.leader();
    world.core(leader).lost(lost);
    world.slowed_pieces = 0;
    world.run_until("it was filled", |world| world.status(behind).checkpoints_received > 0);
    assert_eq!(world.slowed_pieces, 0);
}

#[test]
fn a_copy_that_lags_is_sent_a_little_at_a_time_but_enough_to_catch_up_from_far_away() {
    for (delay_us, most_bytes) in [(2000, 4000), (150_000, usize::MAX)] {
        let mut world = World::with_seed(13);
        world.kept_log_bytes = 1 << 20;
        (1..=3).for_each(|copy| world.kill(copy));
        world.heal();
        let (leader, [lagging, _]) = (world.leader(), world.followers());
        world.isolate(lagging);
        world.run_ms(8000);
        (world.cuts, world.largest_burst, world.delay_us) = (Vec::new(), 0, delay_us);
        world.run_until("it had caught up", |world| {
            world.status(leader).copies[lagging as usize - 1].behind == Some(0)
        });
        assert!(world.largest_burst < most_bytes, "{}", world.largest_burst);
        assert_eq!(world.status(lagging).checkpoints_received, 0);
    }
}

fn damage(world: &mut World, copy: u64) {
    world.kill(copy);
    [20, 4116].into_iter().for_each(|offset| world.machine(copy).disk.flip_bit_at("rows", offset, 0));
    world.start(copy);
}

#[test]
fn a_damaged_copy_is_refilled_by_the_others() {
    let mut world = World::with_seed(6);
    let leader = world.leader();
    damage(&mut world, leader);
    assert!(world.status(leader).alarm.unwrap().contains("damaged"));
    world.heal();
}

#[test]
fn a_flipped_bit_on_a_running_copy_loses_nothing() {
    for seed in 0..200 {
        let mut world = World::with_seed(seed);
        world.run_ms(1000);
        let copy = seed % 3 + 1;
        (0..20).for_each(|_| _ = world.machine(copy).disk.flip_bit());
        let leader = world.leader();
        world.core(leader).hand_over(Some(copy)).unwrap();
        world.run_ms(2000);
        world.heal();
    }
}

#[test]
fn two_damaged_copies_erase_nothing() {
    let mut world = World::with_seed(7);
    (1..=2).for_each(|copy| damage(&mut world, copy));
    let before = world.machine(1).disk.used_bytes();
    world.run_ms(10_000);
    assert_eq!((world.status(1).role, world.machine(1).disk.used_bytes()), (Role::Down, before));
}

#[test]
fn a_store_with_another_history_is_neither_used_nor_overwritten() {
    let mut world = World::with_seed(8);
    let (disk, [copy, _]) = (SimDisk::new(99), world.followers());
    let store = Store::open(Arc::new(disk.clone()), Options::tiny()).unwrap();
    store.append_record(numbered(0, 42));
    store.sync().unwrap();
    world.swap_disk(copy, disk.clone());
    world.start(copy);
    world.run_ms(5000);
    world.confirm_more();
    assert!(world.status(world.leader()).alarm.unwrap().contains("holds a different store"));
    let store = Store::open(Arc::new(disk.image()) as Arc<dyn Disk>, Options::tiny()).unwrap();
    assert_eq!((world.status(copy).role, store.last().index), (Role::Rejoining, 1));
}

#[test]
fn three_empty_copies_start_nothing_unless_one_is_told_to() {
    let mut world = World::empty(9, &[1, 2, 3]);
    (1..=3).for_each(|copy| world.start(copy));
    world.assert_nothing_is_confirmed_for_ms(5000);
    assert!(world.status(1).alarm.unwrap().contains("no copy has the kernel's store"));
}

#[test]
fn a_learner_is_never_ahead_of_a_leader_that_loses_power() {
    let mut world = World::empty(10, &[1, 2, 3]);
    let store = Store::open(Arc::new(world.machine(1).disk.clone()), Options::tiny()).unwrap();
    store.append_record(numbered(0, 42));
    store.sync().unwrap();
    world.start_with(1, |config| config.trusted = true);
    (2..=3).for_each(|copy| world.start(copy));
    world.run_until("copy 2 heard from both", |world| world.status(2).waiting_for.is_empty());
    // With copy 3 away, copy 2 stays a learner.
    world.kill(3);
    world.run_ms(2000);
    world.machine(1).disk_hangs = true;
    world.run_ms(200);
    world.power_off(1);
    world.heal();
}

/// A backup is restored at copy 2, and none has started.
fn restored() -> World {
    let (source, mut backup) = (SimDisk::new(1), Vec::new());
    let store = Store::open(Arc::new(source.clone()), Options::tiny()).unwrap();
    store.append_record(numbered(0, 42));
    store.sync().unwrap();
    Store::backup_stopped(Arc::new(source), Options::tiny(), &mut backup).unwrap();
    let mut world = World::empty(11, &[1, 2, 3]);
    Store::restore(Arc::new(world.machine(2).disk.clone()), Options::tiny(), &backup[..]).unwrap();
    world
}

#[test]
fn a_backup_that_founds_three_copies_is_still_known_for_a_backup() {
    let mut world = restored();
    world.heal();
    assert_eq!((&world.told_copied[..], world.confirmed[0]), (&[true, false][..], 42));
}

#[test]
fn a_restored_copy_confirms_nothing_on_its_disk_alone_even_if_it_is_forced_or_its_store_is_opened_again() {
    let mut world = restored();
    (1..=3).for_each(|copy| world.start(copy));
    world.run_until("its kernel booted", |world| !world.told_copied.is_empty());
    [1, 3].into_iter().for_each(|copy| world.kill(copy));
    world.assert_nothing_is_confirmed_for_ms(5000);
    world.core(2).join_without_the_others();
    world.assert_nothing_is_confirmed_for_ms(5000);
    world.machine(2).disk.fail_next_sync();
    world.set_wanted(&[1, 2]);
    world.assert_nothing_is_confirmed_for_ms(5000);
    let status = world.status(2);
    assert!(status.disk_errors > 0 && status.alarm.unwrap().contains("have been filled"));
    world.heal();
}

#[test]
fn a_stop_that_one_copy_noted_vouches_for_no_disk_once_the_next_start_was_forced_past_that_copy() {
    lose_the_disk_after_a_forced_join(&[
        "empty",
        "an image from before the stop",
        "files from after it",
        "an image from after the start",
    ]);
}

#[test]
#[should_panic(expected = "a stale or forgetful leader answered")]
fn known_issue_an_image_from_between_a_clean_stop_and_a_forced_join_helps_to_lose_a_record() {
    lose_the_disk_after_a_forced_join(&["an image from the stop"]);
}

fn lose_the_disk_after_a_forced_join(replacements: &[&str]) {
    for &lost in replacements {
        let mut world = World::with_seed(4);
        let (leader, [keeper, forced]) = (world.leader(), world.followers());
        let before = world.machine(forced).disk.image();
        world.isolate(leader);
        world.stop(forced);
        let (files, stopped) = (world.machine(forced).disk.copy(), world.machine(forced).disk.image());
        world.cuts.clear();
        world.run_ms(50);
        world.isolate(keeper);
        world.start(forced);
        world.run_until("it waited for the keeper", |world| world.status(forced).waiting_for == [keeper]);
        world.core(forced).join_without_the_others();
        let after = world.machine(forced).disk.image();
        world.confirm_more();
        world.run_ms(300);
        world.kill(leader);
        let disk = match lost {
            "empty" => SimDisk::new(1),
            "an image from before the stop" => before,
            "files from after it" => files,
            "an image from the stop" => stopped,
            _ => after,
        };
        world.swap_disk(forced, disk);
        world.cuts.clear();
        world.start(forced);
        world.assert_nothing_is_confirmed_for_ms(5000);
        assert_eq!(world.status(forced).waiting_for, [leader], "{lost}");
        world.heal();
    }
}

#[test]
fn copied_files_are_suspect_only_if_no_copy_has_its_own() {
    for copied in [&[1][..], &[1, 2, 3]] {
        let mut world = World::with_seed(12);
        world.writing = false;
        world.run_ms(200);
        for &copy in copied {
            let disk = world.machine(copy).disk.copy();
            world.swap_disk(copy, disk);
        }
        copied.iter().for_each(|&copy| world.start(copy));
        world.run_ms(3000);
        let leader = world.leader();
        world.core(leader).hand_over(Some(1)).unwrap();
        world.run_until("copy 1 led", |world| world.leader() == 1);
        assert_eq!(world.told_copied.last(), Some(&(copied.len() == 3)));
    }
}

#[test]
fn one_copied_store_is_no_backup_for_a_leader_that_is_elected_as_it_starts() {
    for ms in (0..80).step_by(2) {
        let mut world = World::with_seed(ms);
        world.run_ms(500);
        let (leader, [copied, next]) = (world.leader(), world.followers());
        let disk = world.machine(copied).disk.copy();
        world.swap_disk(copied, disk);
        world.start(copied);
        world.run_ms(ms);
        world.core(leader).hand_over(Some(next)).unwrap();
        world.run_until("another led", |world| world.leader() == next);
        assert_eq!(world.told_copied.last(), Some(&false), "after {ms} ms");
    }
}

#[test]
fn after_a_cut_the_alarm_lasts_until_the_copy_has_what_it_missed() {
    let mut world = World::with_seed(14);
    world.isolate(3);
    world.run_ms(20_000);
    world.writing = false;
    world.run_ms(3000);
    (world.cuts, world.machine(3).delay_us) = (Vec::new(), 200_000);
    world.run_until("a copy's alarm had cleared", |world| {
        (1..=3).any(|copy| world.status(copy).alarm.is_none())
    });
    assert_eq!(world.status(3).last_index, world.status(1).last_index);
}

#[test]
fn a_copy_behind_a_slow_link_is_sent_long_records_about_once_from_the_log_or_a_checkpoint() {
    for is_emptied in [false, true] {
        let mut world = World::with_seed(15);
        world.kept_log_bytes = if is_emptied { 4096 } else { 4 << 20 };
        (1..=3).for_each(|copy| world.kill(copy));
        world.heal();
        let (leader, [slow, _], before) = (world.leader(), world.followers(), world.confirmed.len());
        world.kill(slow);
        world.padding_bytes = 8000;
        world.run_until("there was enough", |world| world.confirmed.len() > before + 40);
        (world.writing, world.reading) = (false, false);
        if is_emptied {
            world.run_ms(15_000);
            (world.padding_bytes, world.writing, world.reading) = (0, true, true);
            world.run_ms(500);
            (world.writing, world.reading) = (false, false);
            world.swap_disk(slow, SimDisk::new(1));
        }
        world.machine(slow).bytes_per_ms = 12;
        world.start(slow);
        world.run_until("it had caught up", |world| {
            world.status(slow).last_index == world.status(leader).last_index
        });
        assert_eq!(world.status(slow).checkpoints_received, u64::from(is_emptied));
        assert!(world.machine(slow).bytes_sent_to < 500_000, "{}", world.machine(slow).bytes_sent_to);
    }
}

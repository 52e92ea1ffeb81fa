//! What copies leave unsaid while all is well, and that nothing is lost or late for it.

use crate::{random::each_seed, world::World};

/// One record after each gap.
fn write_lone_records(world: &mut World, records: u64, gap_ms: u64) {
    world.is_busy = true;
    for _ in 0..records {
        world.reading = true;
        world.run_ms(2);
        world.reading = false;
        world.run_ms(gap_ms - 2);
    }
}

/// Returns the leader, the follower that answers first, and the reserve.
fn calm_world(seed: u64, gap_ms: u64) -> (World, [u64; 3]) {
    let mut world = World::with_seed(seed);
    let (leader, [first, reserve]) = (world.leader(), world.followers());
    (1..=3).for_each(|copy| world.machine(copy).sync_us = 0);
    world.machine(reserve).delay_us = 2000;
    write_lone_records(&mut world, 2000 / gap_ms + seed % 7, gap_ms);
    (world, [leader, first, reserve])
}

#[test]
fn a_lone_record_costs_three_packets_and_the_reserve_syncs_a_few_times_a_second() {
    let (mut world, _) = calm_world(0, 100);
    let before = (world.packets_sent, world.syncs, world.confirmed.len());
    write_lone_records(&mut world, 100, 100);
    let (packets, syncs) = (world.packets_sent - before.0, world.syncs - before.1);
    assert_eq!(world.confirmed.len() - before.2, 100);
    assert!(packets <= 3 * 100 + 10 * 27 && syncs <= 2 * 100 + 10 * 4, "{packets} packets, {syncs} syncs");
    assert_eq!(world.notes, [""; 0]);
}

#[test]
fn followers_of_light_traffic_seldom_need_their_clocks() {
    let (mut world, _) = calm_world(0, 100);
    let wakings = world.wakings;
    write_lone_records(&mut world, 100, 100);
    assert!(world.wakings - wakings <= 10 * (20 + 3), "{}", world.wakings - wakings);
}

#[test]
fn the_reserve_is_called_up_as_soon_as_a_commit_is_overdue() {
    each_seed(40, |seed| {
        let (mut world, [leader, first, _]) = calm_world(seed, [24, 80, 300, 1000][seed as usize % 4]);
        match seed / 4 % 3 {
            0 => world.machine(first).paused = true,
            1 => world.machine(first).disk_hangs = true,
            _ => world.machine(leader).disk_hangs = true,
        }
        write_lone_records(&mut world, 1, 2);
        let ms = world.confirm_all();
        assert!((1..=30).contains(&ms), "{ms} ms");
        write_lone_records(&mut world, 1, 2);
        assert!(world.confirm_all() <= 12, "it was called up only for one record");
    });
}

#[test]
fn the_reserve_has_synced_the_last_record_within_half_a_second() {
    each_seed(20, |seed| {
        let (mut world, [leader, _, reserve]) = calm_world(seed, [24, 80][seed as usize % 2]);
        world.run_ms(500);
        assert_eq!(world.status(leader).copies[reserve as usize - 1].behind, Some(0));
    });
}

#[test]
fn a_leader_of_lone_records_is_replaced_as_soon_as_an_idle_one_and_outlasts_either_follower() {
    each_seed(60, |seed| {
        let (mut world, [leader, first, reserve]) = calm_world(seed, 80 + seed % 4 * 70);
        match seed % 5 {
            0 => world.power_off(leader),
            1 => world.isolate(leader),
            2 => world.cuts.extend([(first, leader), (reserve, leader)]),
            kind => {
                world.isolate(if kind == 3 { first } else { reserve });
                world.run_ms(3000);
                return assert_eq!((world.leader(), world.status(leader).elections_won), (leader, 1));
            }
        }
        let ms = world.run_until("another led", |world| ![0, leader].contains(&world.leader()));
        assert!(ms <= 630, "{ms} ms");
    });
}

#[test]
fn however_recent_its_snapshot_a_resumed_copy_loses_nothing_if_another_dies_and_no_link_is_cut() {
    each_seed(120, |seed| {
        let gap_ms = [16, 40, 80][seed as usize % 3];
        let (mut world, copies) = calm_world(seed, gap_ms);
        let nth = world.rng.usize(..3);
        let (resumed, dead) = (copies[nth], copies[(nth + world.rng.usize(1..3)) % 3]);
        let records = world.rng.u64(..6);
        write_lone_records(&mut world, records, gap_ms);
        write_lone_records(&mut world, 1, 2);
        world.confirm_all();
        world.power_off(dead);
        world.resume(resumed, calm_world(seed, gap_ms).0);
        world.reading = true;
        world.run_ms(2000);
        world.is_busy = false;
        world.heal();
    });
}

#[test]
fn a_resumed_copy_is_found_out_by_one_that_has_since_heard_only_from_the_third() {
    each_seed(20, |seed| {
        let (mut world, [leader, first, reserve]) = calm_world(seed, 24);
        let (resumed, dead) = if seed % 2 == 0 { (first, leader) } else { (leader, first) };
        // A leader's records reach its reserve, which says nothing back.
        world.cuts = vec![(reserve, resumed)];
        write_lone_records(&mut world, 4, 24);
        world.isolate(reserve);
        write_lone_records(&mut world, 1, 24);
        world.power_off(dead);
        world.run_ms(20);
        world.resume(resumed, calm_world(seed, 24).0);
        (world.cuts, world.reading) = (Vec::new(), true);
        world.assert_nothing_is_confirmed_for_ms(3000);
        assert_eq!(world.status(resumed).waiting_for, [dead]);
        world.is_busy = false;
        world.heal();
    });
}

#[test]
fn at_any_pace_a_resumed_copy_loses_nothing_if_the_third_was_in_touch_for_a_moment_after_its_snapshot() {
    each_seed(150, |seed| {
        let (gap_ms, touch_ms) =
            [(4, 200), (24, 200), (80, 1000), (300, 1000), (3000, 1000)][seed as usize % 5];
        let make = || {
            let (mut world, copies) = calm_world(seed, gap_ms.min(300));
            write_lone_records(&mut world, 1, gap_ms + if touch_ms < 1000 { 0 } else { 6 * seed });
            (world, copies)
        };
        let (mut world, mut copies) = make();
        world.rng.shuffle(&mut copies);
        let [resumed, dead, third] = copies;
        write_lone_records(&mut world, touch_ms / gap_ms, gap_ms);
        world.run_ms(touch_ms % gap_ms);
        world.isolate(third);
        world.reading = true;
        world.confirm_more();
        world.power_off(dead);
        world.run_ms(20);
        world.resume(resumed, make().0);
        (world.cuts, world.is_busy) = (Vec::new(), false);
        world.run_ms(3000);
        world.heal();
    });
}

#[test]
fn among_two_or_four_calm_copies_a_resumed_one_loses_nothing_beside_any_that_dies_or_lags() {
    each_seed(120, |seed| {
        let (copies, gap_ms) = (2 + seed % 2 * 2, [16, 80, 300, 3000][seed as usize / 2 % 4]);
        let make = || {
            let mut world = World::of(copies, seed);
            write_lone_records(&mut world, 1 + 2000 / gap_ms, gap_ms);
            world
        };
        let mut world = make();
        let [resumed, dead, lagging] = [(); 3].map(|()| world.rng.u64(1..=copies));
        if copies == 4 {
            world.isolate(lagging);
        }
        let records = world.rng.u64(1..6);
        write_lone_records(&mut world, records, gap_ms.min(300));
        world.power_off(dead);
        world.run_ms(20);
        world.resume(resumed, make());
        (world.cuts, world.reading, world.is_busy) = (Vec::new(), true, false);
        world.run_ms(2000);
        world.heal();
    });
}

#[test]
fn records_that_come_often_enough_take_the_place_of_pulses() {
    let (mut world, _) = calm_world(0, 12);
    let before = (world.packets_sent, world.wakings);
    write_lone_records(&mut world, 1000, 12);
    let (packets, wakings) = (world.packets_sent - before.0, world.wakings - before.1);
    assert!(
        packets <= 3 * 1000 + 12 * (9 + 20) && wakings <= 12 * 35,
        "{packets} packets, {wakings} wakings"
    );
}

#[test]
fn followers_that_miss_the_end_of_steady_traffic_are_told_again() {
    each_seed(20, |seed| {
        let (mut world, [leader, first, _]) = calm_world(seed, 24);
        world.cuts = vec![(leader, first)];
        world.run_ms(500);
        world.cuts.clear();
        world.run_ms(1000);
        world.notes.clear();
        world.run_ms(3000);
        assert_eq!(world.notes, [""; 0]);
    });
}

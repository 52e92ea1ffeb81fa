//! What a new leader is told of the age of its log's last record. The world checks that it is true, and these that it is close.

use crate::world::World;

/// A round trip, and a step at each end.
const TRIP_US: u64 = 8000;

fn assert_hand_over_is_measured(world: &mut World, heir: u64) {
    world.core(world.leader()).hand_over(Some(heir)).unwrap();
    world.run_until("it led", |world| world.leader() == heir);
    assert!(world.told_age.doubt_us() <= TRIP_US, "{:?}", world.told_age);
}

#[test]
fn a_copy_that_was_long_cut_off_knows_the_age_when_it_is_handed_the_lead() {
    let mut world = World::with_seed(1);
    let [away, _] = world.followers();
    world.isolate(away);
    world.run_ms(120_000);
    world.heal();
    assert_hand_over_is_measured(&mut world, away);
}

#[test]
fn every_hand_over_of_a_rolling_restart_is_measured_even_if_no_record_comes_meanwhile() {
    for (seed, writing) in (0..10).flat_map(|seed| [(seed, false), (seed, true)]) {
        let mut world = World::with_seed(seed);
        world.is_busy = writing;
        for copy in [2, 3, 1, 2] {
            // A kernel's boot writes a record.
            world.writing = true;
            world.confirm_more();
            world.writing = writing;
            world.run_ms(5000);
            world.stop(copy);
            world.start(copy);
            world.run_until("it was sound", |world| (1..=3).all(|copy| world.status(copy).alarm.is_none()));
            assert_hand_over_is_measured(&mut world, copy);
        }
    }
}

#[test]
fn a_failover_leaves_no_more_doubt_than_the_time_between_reports_though_the_followers_were_paused() {
    for (seed, paused_ms) in (0..10).flat_map(|seed| [(seed, 0), (seed, 20_000)]) {
        let mut world = World::with_seed(seed);
        world.run_ms(3000);
        let (leader, followers) = (world.leader(), world.followers());
        followers.into_iter().for_each(|copy| world.machine(copy).paused = paused_ms > 0);
        world.run_ms(100);
        world.power_off(leader);
        world.run_ms(paused_ms);
        followers.into_iter().for_each(|copy| world.machine(copy).paused = false);
        world.run_until("another led", |world| ![0, leader].contains(&world.leader()));
        let doubt_ms = world.told_age.doubt_us() / 1000;
        assert!(doubt_ms <= if paused_ms > 0 { paused_ms + 200 } else { 60 }, "{doubt_ms} ms");
    }
}

#[test]
fn the_time_for_which_a_kernel_was_idle_before_a_failover_is_in_no_doubt() {
    let mut world = World::with_seed(1);
    world.writing = false;
    world.run_ms(30_000);
    let leader = world.leader();
    world.power_off(leader);
    world.run_until("another led", |world| ![0, leader].contains(&world.leader()));
    assert!(
        world.told_age.least_us > 30_000_000 && world.told_age.doubt_us() <= TRIP_US,
        "{:?}",
        world.told_age
    );
}

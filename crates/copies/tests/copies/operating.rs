use std::sync::Arc;

use vatkeep_store::{Options, Store};

use crate::world::{World, numbered};

#[test]
fn nothing_is_confirmed_until_two_copies_have_synced_it() {
    let mut world = World::with_seed(1);
    let (leader, [one, _]) = (world.leader(), world.followers());
    world.machine(leader).disk_hangs = true;
    world.run_ms(50);
    world.confirm_more();
    world.machine(one).disk_hangs = true;
    world.run_ms(50);
    world.assert_nothing_is_confirmed_for_ms(3000);
}

#[test]
fn the_log_is_free_for_another_record_once_the_leaders_own_sync_has_ended() {
    let mut world = World::with_seed(1);
    world.followers().into_iter().for_each(|copy| world.machine(copy).disk_hangs = true);
    world.run_ms(50);
    world.told_written = 0;
    world.assert_nothing_is_confirmed_for_ms(100);
    assert!(world.told_written > 1, "each round waited for the one before");

    world.machine(world.leader()).disk_hangs = true;
    world.run_ms(50);
    world.told_written = 0;
    world.run_ms(100);
    assert_eq!(world.told_written, 0);
}

#[test]
fn a_leader_whose_own_disk_hangs_hands_over_but_a_stall_of_all_three_changes_nothing() {
    let mut world = World::with_seed(11);
    let (leader, term) = (world.leader(), world.status(1).term);
    (1..=3).for_each(|copy| world.machine(copy).disk_hangs = true);
    world.run_ms(5000);
    (1..=3).for_each(|copy| world.machine(copy).disk_hangs = false);
    world.heal();
    assert_eq!((world.leader(), world.status(1).term), (leader, term));

    world.machine(leader).disk_hangs = true;
    world.run_until("another led", |world| ![0, leader].contains(&world.leader()));
    world.confirm_more();
    world.run_until("the alarm rang", |world| world.status(world.leader()).alarm.is_some());
}

/// The time is simulated, so this checks the timeouts' arithmetic and not a machine's speed.
#[test]
fn a_silent_leader_is_mostly_replaced_within_a_second_and_one_that_hangs_up_sooner() {
    let (mut silent, mut hung_up) = (Vec::new(), Vec::new());
    for seed in 0..200 {
        let mut world = World::with_seed(seed);
        let (leader, followers) = (world.leader(), world.followers());
        world.power_off(leader);
        world.run_ms(10);
        if seed % 2 == 0 {
            followers.into_iter().for_each(|copy| world.core(copy).lost(leader));
        }
        if seed % 2 == 0 { &mut hung_up } else { &mut silent }.push(world.confirm_more());
    }
    silent.sort();
    hung_up.sort();
    println!("failover in ms: silent {silent:?}, hung up {hung_up:?}");
    assert!(silent[89] < 1000 && silent[99] < 1500 && hung_up[89] < 500);
}

#[test]
fn a_leader_that_goes_silent_under_traffic_is_replaced_sooner_and_the_vote_is_never_split() {
    let mut times = Vec::new();
    for seed in 0..100 {
        let mut world = World::with_seed(seed);
        world.run_ms(500 + seed);
        let (leader, term) = (world.leader(), world.status(1).term);
        world.power_off(leader);
        world.run_ms(10);
        // Otherwise the new leader waits a random time before it writes.
        world.is_busy = true;
        times.push(world.confirm_more());
        assert_eq!(world.status(world.leader()).term, term + 1);
    }
    times.sort();
    println!("failover in ms: {times:?}");
    assert!(times[99] < 100);
}

#[test]
fn an_idle_leader_that_goes_silent_is_replaced_as_soon_as_both_followers_have_given_it_up() {
    let mut times = Vec::new();
    for seed in 0..50 {
        let mut world = World::with_seed(seed);
        (world.writing, world.reading) = (false, false);
        // So that their ticks do not fall together.
        world.stall(world.followers()[seed as usize % 2], 100 + seed);
        world.run_ms(2000 + seed * 2);
        let old = world.leader();
        world.power_off(old);
        times.push(world.run_until("another led", |world| ![0, old].contains(&world.leader())));
    }
    times.sort();
    println!("failover in ms: {times:?}");
    assert!(times[49] <= 620);
}

#[test]
fn a_leader_that_stalls_briefly_keeps_the_lead_and_an_idle_one_may_stall_for_longer() {
    for (writing, stall_ms) in [(true, 50), (false, 440)] {
        let mut world = World::with_seed(12);
        let (leader, term) = (world.leader(), world.status(1).term);
        world.writing = writing;
        for round in 0..50 {
            world.run_ms(4000 + round * 2);
            world.stall(leader, stall_ms);
        }
        assert_eq!((world.leader(), world.status(leader).term), (leader, term));
    }
}

#[test]
fn a_false_alarm_is_not_repeated_and_patience_shrinks_again_once_the_stalls_end() {
    for (seed, stall_ms) in (3..6).zip([120, 200, 300]) {
        let mut world = World::with_seed(seed);
        let term = world.status(1).term;
        for round in 0..20 {
            world.run_ms(2500 + round * 2);
            world.stall(world.leader(), stall_ms);
        }
        world.run_ms(200_000);
        assert_eq!(world.status(world.leader()).term, term + 1);
        world.power_off(world.leader());
        world.run_ms(10);
        assert!(world.confirm_more() < 130);
    }
}

#[test]
fn no_history_of_stalls_makes_a_failover_under_traffic_take_400_ms() {
    for (seed, stall_ms) in (0..20).zip([120, 200, 300, 440, 520].repeat(4)) {
        let mut world = World::with_seed(seed);
        for round in 0..5 {
            world.run_ms(2500 + round * 2);
            world.stall(world.leader(), stall_ms);
        }
        world.run_ms(1000 + seed * 2);
        world.power_off(world.leader());
        // Otherwise the new leader waits a random time before it writes.
        world.is_busy = true;
        let ms = world.confirm_more();
        assert!(ms < 400, "{ms} ms after stalls of {stall_ms}");
    }
}

#[test]
fn a_hand_over_to_a_copy_that_is_behind_waits_for_it_while_the_leader_serves() {
    let mut world = World::with_seed(19);
    let (leader, [behind, _]) = (world.leader(), world.followers());
    world.machine(behind).disk_hangs = true;
    world.run_ms(300);
    assert_eq!(world.core(leader).hand_over(Some(behind)), Ok(behind));
    for _ in 0..10 {
        assert!(world.confirm_more() < 100 && world.leader() == leader);
    }
    world.machine(behind).disk_hangs = false;
    world.run_until("it led", |world| world.leader() == behind);
    world.confirm_more();
    assert_eq!(world.core(leader).hand_over(Some(behind)), Ok(behind));
}

#[test]
fn copies_that_are_far_apart_hold_no_needless_election() {
    let mut world = World::with_seed(17);
    world.delay_us = 20_000;
    let term = world.status(1).term;
    for round in 0..100 {
        world.writing = round % 3 > 0;
        world.run_ms(round * 10);
    }
    assert_eq!(world.status(world.leader()).term, term);
}

#[test]
fn copies_go_back_to_their_slow_heartbeat_when_the_traffic_ends() {
    let mut world = World::with_seed(18);
    world.run_ms(1000);
    (world.writing, world.reading) = (false, false);
    world.run_ms(1000);
    let (messages, wakings) = (world.messages_sent, world.wakings);
    world.run_ms(10_000);
    // In each second: ten heartbeats and answers for each follower, two reports each way, and twenty ticks each.
    assert!(world.messages_sent - messages <= 10 * (40 + 12) && world.wakings - wakings <= 10 * 60);
}

#[test]
fn a_record_that_takes_seconds_to_reach_the_followers_causes_no_election() {
    let mut world = World::with_seed(13);
    let (leader, followers, term) = (world.leader(), world.followers(), world.status(1).term);
    world.cuts.extend(followers.map(|copy| (leader, copy)));
    for _ in 0..100 {
        world.run_ms(30);
        followers.into_iter().for_each(|copy| world.core(copy).arriving(leader));
    }
    world.heal();
    assert_eq!((world.leader(), world.status(leader).term), (leader, term));
    assert_eq!(world.redials, [].into());
}

#[test]
fn a_voter_that_takes_longer_than_a_timeout_to_save_each_vote_still_elects_a_leader() {
    let mut world = World::with_seed(14);
    let (leader, followers) = (world.leader(), world.followers());
    world.power_off(leader);
    let lagging = |world: &World| {
        let [first, second] = followers.map(|copy| world.status(copy).term);
        (first != second).then(|| followers[usize::from(first > second)])
    };
    let mut rounds = 0;
    while world.leader() == 0 {
        world.run_until("one stood or led", |world| world.leader() != 0 || lagging(world).is_some());
        if let Some(voter) = lagging(&world) {
            rounds += 1;
            assert!(rounds <= 3, "every candidate gives up before its vote comes");
            world.machine(voter).paused = true;
            world.run_ms(1500);
            world.machine(voter).paused = false;
            world.run_ms(2);
        }
    }
    world.confirm_more();
}

#[test]
fn a_slow_disk_a_flapping_follower_and_false_alarms_cause_no_election() {
    let mut world = World::with_seed(2);
    let (leader, [flapping, slow], term) = (world.leader(), world.followers(), world.status(1).term);
    world.machine(slow).sync_us = 1_000_000;
    for _ in 0..10 {
        world.isolate(flapping);
        world.core(flapping).lost(leader);
        world.run_ms(2000);
        world.cuts.clear();
        world.run_ms(1000);
    }
    assert_eq!((world.leader(), world.status(leader).term), (leader, term));
}

#[test]
fn a_paused_leader_that_wakes_answers_no_read() {
    let mut world = World::with_seed(3);
    let old = world.leader();
    world.writing = false;
    world.run_ms(100);
    world.machine(old).paused = true;
    world.isolate(old);
    world.writing = true;
    world.confirm_more();
    world.writing = false;
    world.machine(old).paused = false;
    world.run_until("it stepped down", |world| world.status(old).leader.is_none());
}

#[test]
fn reads_add_nothing_to_the_log() {
    let mut world = World::with_seed(4);
    world.writing = false;
    let before = world.status(world.leader()).last_index;
    world.run_ms(2000);
    assert_eq!(world.status(world.leader()).last_index, before);
}

#[test]
fn a_dead_follower_does_not_pin_the_log() {
    let mut world = World::with_seed(5);
    let (leader, [dead, _]) = (world.leader(), world.followers());
    world.kill(dead);
    world.run_ms(30_000);
    let store = Store::open(Arc::new(world.machine(leader).disk.image()), Options::tiny()).unwrap();
    assert!(world.confirmed.len() > 2000 && store.stats().log_bytes_held < 4096);
    let rows_bytes = world.confirmed.len() as u64 * 60;
    assert!(world.machine(leader).disk.used_bytes() < rows_bytes + 80_000);
}

#[test]
fn a_leader_that_is_cut_off_for_long_is_sent_the_log_if_that_is_less_than_the_checkpoint() {
    let mut world = World::with_seed(20);
    world.run_ms(20_000);
    world.kept_log_bytes = 1 << 20;
    (1..=3).for_each(|copy| world.kill(copy));
    world.heal();
    let old = world.leader();
    world.isolate(old);
    for _ in 0..15 {
        world.writing = true;
        world.run_ms(200);
        world.writing = false;
        world.run_ms(1000);
    }
    world.writing = true;
    world.heal();
    world.run_ms(2000);
    let status = world.status(world.leader());
    assert!(status.leader != Some(old) && status.copies[old as usize - 1].behind < Some(10));
    assert_eq!(world.status(old).checkpoints_received, 0);
}

#[test]
fn leadership_goes_to_the_copy_that_was_asked_and_never_to_a_dead_one() {
    let mut world = World::with_seed(6);
    let (leader, [dead, heir]) = (world.leader(), world.followers());
    world.kill(dead);
    world.run_ms(1000);
    assert!(world.core(leader).hand_over(Some(dead)).unwrap_err().contains("is not a voter that answers"));
    assert_eq!(world.core(heir).hand_over(None), Err(format!("copy {leader} leads; ask it")));
    assert_eq!(world.core(leader).hand_over(Some(heir)), Ok(heir));
    world.confirm_more();
    assert_eq!(world.leader(), heir);
}

#[test]
fn one_copy_becomes_three_while_it_serves() {
    let mut world = World::empty(7, &[1, 2, 3]);
    let store = Store::open(Arc::new(world.machine(1).disk.clone()), Options::tiny()).unwrap();
    for number in 0..500 {
        store.append_record(numbered(number, number as u64));
        world.confirmed.push(number as u64);
        store.commit(store.sync().unwrap());
        store.maintain().unwrap();
    }
    world.start_with(1, |config| config.trusted = true);
    world.confirm_more();
    world.heal();
    world.kill(1);
    world.confirm_more();
}

#[test]
fn a_dead_copy_a_live_one_and_the_leader_are_each_replaced() {
    let mut world = World::with_seed(8);
    assert_eq!(world.leader(), 1);
    world.kill(3);
    for wanted in [[1, 2, 4], [1, 4, 5], [4, 5, 6]] {
        world.set_wanted(&wanted);
        world.heal();
    }
    (1..=4).for_each(|copy| world.kill(copy));
    world.confirm_more();
}

#[test]
fn a_follower_that_lags_is_not_held_back_once_commits_wait_for_it() {
    let mut world = World::empty(15, &[1, 2, 3]);
    (world.delay_us, world.kept_log_bytes) = (20_000, 1 << 20);
    (1..=3).for_each(|copy| world.start_with(copy, |config| config.may_found = copy == 1));
    world.heal();
    let [lagging, lost] = world.followers();
    world.isolate(lagging);
    world.run_ms(9000);
    world.cuts.clear();
    world.run_ms(100);
    world.power_off(lost);
    let frozen_ms = world.confirm_more();
    assert!(frozen_ms < 600, "nothing was confirmed for {frozen_ms} ms");
}

#[test]
fn a_short_list_of_copies_removes_none() {
    let mut world = World::with_seed(9);
    world.set_wanted(&[1]);
    world.run_ms(10_000);
    assert_eq!(world.status(1).copies.iter().filter(|copy| copy.voter).count(), 3);
}

#[test]
fn the_alarm_is_raised_as_soon_as_a_copy_hangs_up() {
    let mut world = World::with_seed(10);
    let (leader, [gone, _]) = (world.leader(), world.followers());
    assert_eq!(world.status(leader).alarm, None);
    world.core(leader).lost(gone);
    assert!(world.status(leader).alarm.unwrap().contains("down to 2 of three"));
}

#[test]
fn a_notice_reaches_a_copy_that_was_down_when_it_was_set_and_is_not_repeated() {
    let mut world = World::with_seed(16);
    world.kill(3);
    world.core(2).set_notice("first".into());
    world.core(2).set_notice("second".into());
    world.run_ms(100);
    world.heal();
    world.run_ms(5000);
    assert_eq!(world.notices, [(1, "first".into()), (1, "second".into()), (3, "second".into())]);
}

#[test]
fn a_connection_is_replaced_if_either_end_hears_nothing_and_not_otherwise() {
    let mut world = World::with_seed(1);
    world.redials.clear();
    world.run_ms(5000);
    assert_eq!(world.redials, [].into());
    world.cuts.push((2, 3));
    world.run_ms(3000);
    assert_eq!(world.redials, [(2, 3), (3, 2)].into());
}

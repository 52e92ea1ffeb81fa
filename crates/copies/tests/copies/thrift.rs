//! What copies leave undone under steady traffic, and that a fault is met no later for it.

use crate::world::World;

/// Returns the follower that answers first, and the other.
fn busy_world(seed: u64) -> (World, [u64; 2]) {
    let mut world = World::with_seed(seed);
    let followers = world.followers();
    (1..=3).for_each(|copy| world.machine(copy).sync_us = 0);
    world.machine(followers[1]).delay_us = 2000;
    world.is_busy = true;
    world.run_ms(1000 + 2 * seed);
    (world, followers)
}

#[test]
fn a_busy_leader_sends_its_later_follower_several_rounds_in_one_message() {
    let (mut world, _) = busy_world(0);
    let (messages, confirmed) = (world.messages_sent, world.confirmed.len());
    world.run_ms(2000);
    let (messages, rounds) = (world.messages_sent - messages, (world.confirmed.len() - confirmed) as u64);
    assert!(messages < 3 * rounds, "{messages} messages for {rounds} rounds");
}

#[test]
fn a_follower_that_was_spared_is_sent_everything_when_a_commit_is_overdue() {
    let mut times = Vec::from_iter((0..25).map(|seed| {
        let (mut world, [first, _]) = busy_world(seed);
        world.machine(first).paused = true;
        world.run_ms(10);
        world.confirm_all()
    }));
    times.sort_unstable();
    assert!(times[24] <= 12, "{times:?}");
}

#[test]
fn a_follower_that_was_spared_is_sent_the_last_round_though_no_other_follows() {
    for seed in 0..25 {
        let (mut world, [first, _]) = busy_world(seed);
        world.machine(first).paused = true;
        world.run_ms(2);
        world.reading = false;
        let ms = world.confirm_all();
        assert!(ms <= 26, "{ms} ms");
    }
}

#[test]
fn followers_that_hear_their_leader_wake_only_at_each_tick() {
    let (mut world, _) = busy_world(0);
    let wakings = world.wakings;
    world.run_ms(10_000);
    assert!(world.wakings - wakings <= 10 * (80 + 2 * 20) + 3, "{}", world.wakings - wakings);
}

#[test]
fn dozing_followers_give_up_a_silent_leader_as_soon_whenever_it_falls_silent() {
    for seed in 0..25 {
        let (mut world, _) = busy_world(seed);
        let old = world.leader();
        world.machine(old).paused = true;
        let has_noted = |world: &World| world.notes.iter().any(|note| note.contains("has been silent"));
        let ms = world.run_until("one gave up", has_noted);
        assert!((50..=84).contains(&ms), "{ms} ms");
    }
}

#[test]
fn dozing_followers_do_not_count_their_own_pause_as_the_leaders_silence() {
    for seed in 0..25 {
        let (mut world, followers) = busy_world(seed);
        let leader = world.leader();
        world.machine(leader).paused = true;
        world.run_ms(6);
        followers.into_iter().for_each(|copy| world.machine(copy).paused = true);
        world.run_ms(200);
        followers.into_iter().for_each(|copy| world.machine(copy).paused = false);
        world.run_ms(26);
        assert_eq!(world.notes, [""; 0]);
    }
}

#[test]
fn a_dozing_follower_wants_the_next_beat_once_its_leader_hangs_up() {
    for seed in 0..25 {
        let (mut world, [follower, _]) = busy_world(seed);
        let (leader, now_us) = (world.leader(), world.now_us);
        world.core(follower).lost(leader);
        assert!(world.core(follower).wake_at() <= now_us + 12_500);
    }
}

#[test]
fn rounds_overlap_only_if_a_round_trip_is_long_beside_a_sync() {
    for (sync_us, overlaps) in [(2000, true), (20_000, false)] {
        let mut world = World::with_seed(0);
        (1..=3).for_each(|copy| world.machine(copy).sync_us = sync_us);
        world.run_ms(2000);
        let before = world.told_written;
        world.run_ms(2000);
        assert_eq!(world.told_written > before, overlaps);
    }
}

fn idle_world(seed: u64) -> World {
    let mut world = World::with_seed(seed);
    world.reading = false;
    world.run_ms(3000 + 22 * seed);
    world
}

#[test]
fn idle_copies_wake_and_speak_a_few_times_a_second() {
    let mut world = idle_world(0);
    let before = (world.wakings, world.messages_sent);
    world.run_ms(10_000);
    let (wakings, messages) = (world.wakings - before.0, world.messages_sent - before.1);
    assert!(wakings <= 10 * 5 && messages <= 10 * 25, "{wakings} wakings, {messages} messages");
    assert_eq!(world.notes, [""; 0]);
}

fn assert_replaces_dead_cut_off_and_deaf_leaders(make: fn(u64) -> World, seeds: u64, most_ms: u64) {
    for seed in 0..seeds {
        let mut world = make(seed);
        let (old, followers) = (world.leader(), world.followers());
        match seed % 3 {
            0 => world.power_off(old),
            1 => world.isolate(old),
            _ => world.cuts.extend(followers.map(|copy| (copy, old))),
        }
        let ms = world.run_until("another led", |world| ![0, old].contains(&world.leader()));
        assert!(ms <= most_ms, "seed {seed}: {ms} ms");
    }
}

#[test]
fn an_idle_leader_that_is_dead_cut_off_or_deaf_is_replaced_as_soon_as_ever() {
    assert_replaces_dead_cut_off_and_deaf_leaders(idle_world, 36, 630);
}

#[test]
fn an_idle_leader_outlasts_either_follower_though_the_other_then_answers_late() {
    for seed in 0..50 {
        let mut world = idle_world(seed);
        let (term, mut followers) = (world.status(1).term, world.followers());
        followers.rotate_left(seed as usize % 2);
        world.power_off(followers[0]);
        world.machine(followers[1]).delay_us = 100_000;
        world.run_ms(3000);
        assert_eq!(world.status(followers[1]).term, term, "seed {seed}");
    }
}

#[test]
fn an_idle_leader_whose_kernel_sticks_hands_over() {
    let mut world = idle_world(0);
    let old = world.leader();
    world.machine(old).kernel_hangs = true;
    let ms = world.run_until("another led", |world| ![0, old].contains(&world.leader()));
    assert!(ms <= 3600, "{ms} ms");
}

#[test]
fn idle_copies_that_are_all_paused_keep_their_leader() {
    for seed in 0..25 {
        let mut world = idle_world(seed);
        (1..=3).for_each(|copy| world.machine(copy).paused = true);
        world.run_ms(3000);
        world.followers().into_iter().for_each(|copy| world.machine(copy).paused = false);
        world.run_ms(50);
        let leader = world.leader();
        world.machine(leader).paused = false;
        world.run_ms(2000);
        assert_eq!(world.notes, [""; 0], "seed {seed}");
    }
}

/// A record every 24 ms.
fn trickle(world: &mut World, ms: u64) {
    for step in 0..ms / 2 {
        world.reading = step % 12 == 0;
        world.run_ms(2);
    }
}

fn light_world(seed: u64) -> World {
    let mut world = World::with_seed(seed);
    world.is_busy = true;
    trickle(&mut world, 1000 + 2 * seed);
    world
}

#[test]
fn copies_under_light_traffic_wake_and_speak_less_than_at_every_beat() {
    let mut world = light_world(0);
    let before = (world.wakings, world.messages_sent, world.confirmed.len());
    trickle(&mut world, 10_000);
    let records = (world.confirmed.len() - before.2) as u64;
    let (wakings, chatter) = (world.wakings - before.0, world.messages_sent - before.1 - 4 * records);
    assert!(records > 400 && wakings <= 10 * 95 && chatter <= 10 * 320, "{records}, {wakings}, {chatter}");
    assert_eq!(world.notes, [""; 0]);
}

#[test]
fn a_leader_of_light_traffic_that_is_dead_cut_off_or_deaf_is_replaced_as_soon_as_a_busy_one() {
    assert_replaces_dead_cut_off_and_deaf_leaders(light_world, 75, 94);
}

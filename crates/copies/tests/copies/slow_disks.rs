//! Disk work that holds a copy's core, and what must not wait for it.

use vatkeep_copies::Output;

use crate::{random::each_seed, world::World};

#[test]
fn an_election_ends_however_long_a_ballot_takes_to_save() {
    for seed in 0..5 {
        let mut world = World::with_seed(seed);
        (1..=3).for_each(|copy| world.machine(copy).ballot_us = 5_200_000);
        let term = world.status(2).term;
        world.kill(1);
        world.confirm_more();
        assert_eq!(world.status(world.leader()).term, term + 1);
    }
}

#[test]
fn however_slow_the_disks_that_a_commit_needs_a_new_leader_serves_after_a_few_of_their_syncs() {
    each_seed(60, |seed| {
        let mut world = World::of(2 + seed % 2, seed);
        let sync_us = world.rng.u64(100_000..1_500_000);
        for copy in world.wanted.clone() {
            if copy == 2 || world.rng.bool() {
                let machine = world.machine(copy);
                (machine.sync_us, machine.ballot_us) = (sync_us / 2, 2 * sync_us);
            }
        }
        world.reading = false;
        world.run_ms(4000);
        let (old, term) = (world.leader(), world.status(1).term);
        if seed % 2 == 1 {
            world.power_off(old);
        } else {
            world.core(old).hand_over(None).unwrap();
        }
        let ms = world.run_until("another served", |world| ![0, old].contains(&world.leader()));
        assert!(ms < 1000 + 10 * sync_us / 1000, "{ms} ms, {sync_us} us: {:?}", world.notes);
        assert!(world.status(world.leader()).term <= term + 2, "{:?}", world.notes);
    });
}

#[test]
fn a_leader_whose_every_sync_takes_most_of_a_second_starts_its_kernel_after_the_first() {
    let mut world = World::of(2, 1);
    world.reading = false;
    world.run_ms(1000);
    world.machine(2).disk_hangs = true;
    world.core(1).hand_over(Some(2)).unwrap();
    world.run_ms(900);
    assert_eq!(world.status(2).last_index, world.status(2).committed_index + 1);
    world.machine(2).disk_hangs = false;
    world.run_until("it served", |world| world.leader() == 2);
}

#[test]
fn a_deposed_leader_stops_its_kernel_before_it_touches_its_disk() {
    let mut world = World::with_seed(1);
    world.machine(1).paused = true;
    world.run_until("another led", |world| world.leader() != 1);
    world.run_ms(200);
    let operations = world.machine(1).disk.operations();
    let has_stopped = world.take_inbox(1).iter().any(|bytes| {
        let core = world.core(1);
        core.receive(bytes);
        std::iter::from_fn(|| core.next_output()).any(|output| matches!(output, Output::Stopped { .. }))
    });
    assert!(has_stopped && world.machine(1).disk.operations() == operations);
}

#[test]
fn a_leader_reads_old_entries_only_in_a_job() {
    let mut world = World::with_seed(2);
    world.kept_log_bytes = 1 << 20;
    (1..=3).for_each(|copy| world.kill(copy));
    world.heal();
    let (leader, [behind, _]) = (world.leader(), world.followers());
    world.isolate(behind);
    world.run_ms(3000);
    (world.writing, world.reading) = (false, false);
    world.run_ms(3000);
    (world.cuts, world.machine(leader).disk_hangs) = (Vec::new(), true);
    let reads = world.machine(leader).disk.reads();
    world.run_ms(1000);
    assert_eq!(world.machine(leader).disk.reads(), reads);
    world.machine(leader).disk_hangs = false;
    world.run_until("it had caught up", |world| {
        world.status(behind).last_index == world.status(leader).last_index
    });
    assert_eq!(world.status(behind).checkpoints_received, 0);
}

#[test]
fn a_voter_whose_saves_take_uneven_times_costs_an_election_no_second_term() {
    each_seed(60, |seed| {
        let mut world = World::of(2 + seed % 2, seed);
        let (old, least_us) = (world.leader(), world.rng.u64(200_000..1_200_000));
        // Its syncs may have been quick until now, so that no copy knows what to expect.
        for copy in world.wanted.clone() {
            world.machine(copy).sync_us = if seed % 4 < 2 { least_us / 4 } else { 2000 };
        }
        world.reading = false;
        world.run_ms(4000);
        let (term, is_alone, until_us) =
            (world.status(old).term, world.rng.bool(), world.now_us + 60_000_000);
        if seed % 2 == 1 {
            world.power_off(old);
        } else {
            world.core(old).hand_over(None).unwrap();
        }
        while [0, old].contains(&world.leader()) && world.now_us < until_us {
            for copy in world.wanted.clone() {
                let is_slow = !is_alone || copy == if seed % 2 == 1 { 3 } else { old };
                world.machine(copy).ballot_us = u64::from(is_slow) * world.rng.u64(least_us..6 * least_us);
            }
            world.run_ms(2);
        }
        assert_eq!(world.status(world.leader()).term, term + 1, "{least_us} us: {:?}", world.notes);
    });
}

#[test]
fn an_idle_leader_whose_syncs_are_slower_than_its_followers_stops_adding_entries() {
    each_seed(20, |seed| {
        let mut world = World::of(2 + seed % 2, seed);
        let (leader, sync_ms) = (world.leader(), world.rng.u64(600..1900));
        world.reading = false;
        world.run_ms(1000);
        // No other copy may take over.
        for copy in world.wanted.clone().into_iter().filter(|&copy| copy != leader) {
            world.core(copy).watch_certificate(true);
        }
        let mut indexes = Vec::new();
        for round in 0..20 {
            (world.reading, world.machine(leader).disk_hangs) = (round == 0, true);
            world.run_ms(sync_ms);
            world.machine(leader).disk_hangs = false;
            world.run_ms(2);
            indexes.push(world.status(leader).last_index);
        }
        assert_eq!((world.leader(), indexes[3]), (leader, indexes[19]));
    });
}

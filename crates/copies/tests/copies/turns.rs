//! Machines that stall in turn move the lead a few times, and then no more.

use crate::world::World;

type Stall = fn(&mut World, u64);

const PAUSE: Stall = |world, copy| world.stall(copy, 400);
const SLOW_SYNC: Stall = |world, copy| hang(world, copy, 2300, false);
const SLOW_READ: Stall = |world, copy| hang(world, copy, 900, true);

fn hang(world: &mut World, copy: u64, ms: u64, stops_kernel: bool) {
    let machine = world.machine(copy);
    (machine.disk_hangs, machine.kernel_hangs) = (true, stops_kernel);
    world.run_ms(ms);
    let machine = world.machine(copy);
    (machine.disk_hangs, machine.kernel_hangs) = (false, false);
}

/// Returns how many terms they cost.
fn take_turns(world: &mut World, stall: Stall, rounds: u64) -> u64 {
    let term = world.status(1).term;
    for turn in 0..3 * rounds {
        world.run_ms(1500);
        stall(world, 1 + turn % 3);
    }
    world.run_ms(1500);
    world.status(1).term - term
}

#[test]
fn pauses_slow_syncs_and_slow_reads_in_turn_cause_a_few_moves_and_then_none() {
    for (seed, stall) in (0..6).zip([PAUSE, SLOW_SYNC, SLOW_READ].repeat(2)) {
        let mut world = World::with_seed(seed);
        let moves = [1, 20].map(|rounds| take_turns(&mut world, stall, rounds));
        assert!(moves[0] <= 3 && moves[1] == 0, "seed {seed}: {moves:?}");
    }
}

#[test]
fn after_any_of_those_a_dead_or_cut_off_leader_is_replaced_as_soon_as_an_idle_one() {
    for (seed, stall) in (0..12).zip([PAUSE, SLOW_SYNC, SLOW_READ].repeat(4)) {
        let mut world = World::with_seed(seed);
        take_turns(&mut world, stall, 2);
        let old = world.leader();
        if seed % 2 == 0 {
            world.power_off(old)
        } else {
            world.isolate(old)
        }
        let ms = world.run_until("another led", |world| ![0, old].contains(&world.leader()));
        assert!(ms <= 600, "seed {seed}: {ms} ms");
    }
}

#[test]
fn a_disk_that_hangs_for_good_still_loses_the_lead_and_patience_fades() {
    for (calm_ms, most_ms) in [(0, 6100), (120_000, 2100)] {
        let mut world = World::with_seed(1);
        take_turns(&mut world, SLOW_SYNC, 2);
        world.run_ms(calm_ms);
        let old = world.leader();
        world.machine(old).disk_hangs = true;
        let ms = world.run_until("another led", |world| ![0, old].contains(&world.leader()));
        assert!(ms <= most_ms, "{ms} ms");
    }
}

/// Each machine has spells of a few seconds, at times of its own, in which its disk and its messages are slow, and its
/// kernel now and then waits for that disk, for less than the 0.5 s that count as a hang. Returns how many terms they cost.
fn run_crowded(world: &mut World, seconds: u64) -> u64 {
    let (term, mut slow_until_step, mut waits_in_a_row) = (world.status(1).term, [0; 3], 0);
    for step in 0..10 * seconds {
        for (copy, until_step) in (1..).zip(&mut slow_until_step) {
            if step >= *until_step + 40 && world.rng.u8(..40) == 0 {
                *until_step = step + world.rng.u64(20..50);
            }
            let machine = world.machine(copy);
            (machine.sync_us, machine.delay_us) = if step < *until_step { (60_000, 4000) } else { (2000, 0) };
        }
        let leader = world.leader();
        let is_slow = leader > 0 && step < slow_until_step[leader as usize - 1];
        let waits = is_slow && world.rng.u8(..20) == 0 && waits_in_a_row < 2;
        waits_in_a_row = if waits { waits_in_a_row + 1 } else { 0 };
        if waits { hang(world, leader, 200, true) } else { world.run_ms(100) }
    }
    world.heal();
    world.status(1).term - term
}

#[test]
fn machines_that_are_slow_in_spells_keep_their_leader_but_not_one_that_is_dead_hung_or_slow_for_good() {
    let faults: [(Stall, u64); 3] = [
        (World::power_off, 600),
        (
            |world, copy| (world.machine(copy).disk_hangs, world.machine(copy).kernel_hangs) = (true, true),
            1200,
        ),
        (|world, copy| world.machine(copy).sync_us = 60_000, 35_000),
    ];
    for (seed, (fault, most_ms)) in (0..9).zip(faults.repeat(3)) {
        let mut world = World::with_seed(seed);
        let moves = [40, 150].map(|seconds| run_crowded(&mut world, seconds));
        assert!(moves[0] <= 2 && moves[1] == 0, "seed {seed}: {moves:?}, {:?}", world.notes);
        let old = world.leader();
        fault(&mut world, old);
        let ms = world.run_until("another led", |world| ![0, old].contains(&world.leader()));
        assert!(ms <= most_ms, "seed {seed}: {ms} ms");
    }
}

#[test]
#[should_panic(expected = "the lead moved")]
fn known_issue_the_lead_moves_if_all_disks_stall_and_the_leaders_is_the_first() {
    for head_start_ms in 1..30 {
        let mut world = World::with_seed(head_start_ms);
        world.run_ms(1000);
        let (leader, term) = (world.leader(), world.status(1).term);
        world.machine(leader).disk_hangs = true;
        world.run_ms(head_start_ms);
        (1..=3).for_each(|copy| world.machine(copy).disk_hangs = true);
        world.run_ms(2050 - head_start_ms);
        (1..=3).for_each(|copy| world.machine(copy).disk_hangs = false);
        world.run_ms(1000);
        assert!(world.status(1).term == term, "the lead moved, {head_start_ms} ms: {:?}", world.notes);
    }
}

#[test]
#[should_panic(expected = "the lead went on moving")]
fn known_issue_pauses_of_over_half_a_second_in_turn_never_stop_moving_the_lead() {
    let mut world = World::with_seed(1);
    let moves = [3, 10].map(|rounds| take_turns(&mut world, |world, copy| world.stall(copy, 800), rounds));
    assert!(moves[1] == 0, "the lead went on moving: {moves:?}");
}

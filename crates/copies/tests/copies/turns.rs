//! Machines that stall in turn move the lead a few times, and then no more.

use crate::{random::each_seed, world::World};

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

/// For a step of 100 ms.
fn crowd(world: &mut World, step: u64, slow_until_step: &mut [u64; 3]) {
    for (copy, until_step) in (1..).zip(slow_until_step) {
        if step >= *until_step + 40 && world.rng.u8(..40) == 0 {
            *until_step = step + world.rng.u64(20..50);
        }
        let machine = world.machine(copy);
        (machine.sync_us, machine.delay_us) = if step < *until_step { (60_000, 4000) } else { (2000, 0) };
    }
}

/// Each machine has spells of a few seconds, at times of its own, in which its disk and its messages are slow, and its
/// kernel now and then waits 200 ms for that disk. Returns how many terms they cost, less one for each time that
/// such waits came in a row for longer than the 0.5 s that count as a hang.
fn run_crowded(world: &mut World, seconds: u64) -> u64 {
    let (mut term, mut slow_until_step, mut waits_in_a_row) = (world.status(1).term, [0; 3], 0);
    for step in 0..10 * seconds {
        crowd(world, step, &mut slow_until_step);
        let leader = world.leader();
        let is_slow = leader > 0 && step < slow_until_step[leader as usize - 1];
        let waits = is_slow && world.rng.u8(..20) == 0;
        let has_hung = waits_in_a_row + u8::from(waits) > 2;
        waits_in_a_row = if waits { waits_in_a_row + 1 } else { 0 };
        let before = world.status(1).term;
        if waits {
            hang(world, leader, 200, true)
        } else {
            world.run_ms(100)
        }
        term += if has_hung { world.status(1).term - before } else { 0 };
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
        (|world, copy| world.machine(copy).sync_us = 60_000, 20_000),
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
fn among_crowded_machines_a_wait_of_400_ms_keeps_the_lead_and_one_of_600_ms_moves_it() {
    each_seed(8, |seed| {
        let mut world = World::with_seed(seed);
        // Each copy has a slow spell, which shows no leader to be at fault.
        (1..=3).for_each(|copy| world.machine(copy).sync_us = 80_000);
        world.run_ms(5000);
        world.heal();
        world.run_ms(3000);
        let (ms, leader) = ([400, 600][seed as usize % 2], world.leader());
        hang(&mut world, leader, ms, true);
        world.run_ms(1000);
        assert_eq!(world.leader() == leader, ms == 400, "{ms} ms: {:?}", world.notes);
    });
}

/// From none to a record at each step.
fn run_at_pace(world: &mut World, gap_ms: u64, ms: u64) {
    world.is_busy = true;
    for _ in 0..ms / 2 {
        world.reading = (world.now_us / 2000).is_multiple_of(gap_ms / 2);
        world.run_ms(2);
    }
}

const GAPS_MS: [u64; 5] = [2, 10, 60, 500, 1000];

#[test]
fn no_stall_of_all_the_disks_moves_the_lead_whichever_is_the_first_to_stop_or_to_go_on() {
    each_seed(300, |seed| {
        let mut world = World::of(2 + seed % 3, seed);
        let (gap_ms, stops_kernel) = (GAPS_MS[world.rng.usize(..5)], world.rng.bool());
        run_at_pace(&mut world, gap_ms, 1000 + seed % 50 * 20);
        let (leader, term, copies) = (world.leader(), world.status(1).term, world.wanted.clone());
        // Less than it takes to call a disk hung.
        let most_apart_ms = if stops_kernel { 18 } else { [30, 600][world.rng.usize(..2)] };
        let stall_ms = [world.rng.u64(1950..2100), world.rng.u64(600..8000)][world.rng.usize(..2)];
        let mut edge = |from_ms| from_ms + world.rng.u64(..most_apart_ms);
        let stalls = Vec::from_iter(copies.iter().map(|&copy| (copy, edge(0)..edge(stall_ms))));
        for ms in (0..stall_ms + 2000).step_by(2) {
            for (copy, stall) in &stalls {
                let machine = world.machine(*copy);
                machine.disk_hangs = stall.contains(&ms);
                machine.kernel_hangs = machine.disk_hangs && stops_kernel;
            }
            run_at_pace(&mut world, gap_ms, 2);
        }
        assert_eq!((world.leader(), world.status(1).term), (leader, term), "{stalls:?}: {:?}", world.notes);
    });
}

#[test]
fn a_kernel_with_little_to_do_keeps_its_leader_too_once_each_machine_has_had_its_spells() {
    let mut all = Vec::new();
    for seed in 0..12 {
        let (mut world, mut slow_until_step) = (World::with_seed(seed), [0; 3]);
        let moves = [0..600, 600..2400].map(|steps| {
            let term = world.status(1).term;
            for step in steps {
                crowd(&mut world, step, &mut slow_until_step);
                run_at_pace(&mut world, [100, 500, 1000][seed as usize % 3], 100);
            }
            world.status(1).term - term
        });
        all.push(moves);
    }
    assert!(all.iter().all(|moves| moves[0] <= 2 && moves[1] == 0), "{all:?}");
}

type Slowing = fn(&mut World, u64);

const SLOWINGS: [Slowing; 2] = [
    |world, copy| world.machine(copy).sync_us = 100_000,
    |world, copy| world.machine(copy).delay_us = 100_000,
];

#[test]
fn at_any_pace_a_leader_that_alone_becomes_slow_goes_within_seconds_and_one_of_three_that_do_stays() {
    each_seed(80, |seed| {
        let mut world = World::with_seed(seed);
        let (gap_ms, slow, is_alone) =
            (GAPS_MS[seed as usize % 5], SLOWINGS[seed as usize % 2], seed % 4 < 2);
        run_at_pace(&mut world, gap_ms, 5000 + 12 * seed);
        let (leader, term) = (world.leader(), world.status(1).term);
        (1..=3).filter(|&copy| copy == leader || !is_alone).for_each(|copy| slow(&mut world, copy));
        run_at_pace(&mut world, gap_ms, if is_alone { 3000 + 2 * gap_ms } else { 20_000 });
        assert_eq!(world.status(leader).term, term + u64::from(is_alone), "{:?}", world.notes);
    });
}

#[test]
fn a_slow_spell_that_has_ended_moves_no_lead_and_keeps_out_no_preferred_copy_though_the_kernel_is_idle() {
    each_seed(24, |seed| {
        let mut world = World::with_seed(seed);
        let (leader, [preferred, _]) = (world.leader(), world.followers());
        let (slow, ms) = if seed % 2 == 0 { (leader, 1200) } else { (preferred, 5000) };
        SLOWINGS[0](&mut world, slow);
        world.run_ms(ms);
        (world.reading, world.machine(slow).sync_us) = (false, 2000);
        world.run_ms(5000 + 700 * seed);
        assert_eq!(world.leader(), leader, "{:?}", world.notes);
        world.core(preferred).set_preferred(true);
        assert!(world.run_until("it led", |world| world.leader() == preferred) < 35_000);
    });
}

#[test]
fn trials_of_a_preferred_copy_that_stays_slow_stop_adding_to_an_idle_kernels_log() {
    let mut world = World::with_seed(1);
    let (leader, [preferred, _]) = (world.leader(), world.followers());
    SLOWINGS[0](&mut world, preferred);
    world.run_ms(5000);
    world.reading = false;
    world.core(preferred).set_preferred(true);
    let indexes = [0, 900_000, 100_000].map(|ms| {
        world.run_ms(ms);
        world.status(leader).last_index
    });
    assert!(indexes[0] < indexes[1] && indexes[1] == indexes[2], "{indexes:?}");
}

#[test]
fn a_copy_that_was_slow_while_it_led_is_tried_again_as_soon_as_the_operator_prefers_it() {
    let mut world = World::with_seed(1);
    let slow = world.leader();
    SLOWINGS[0](&mut world, slow);
    world.run_until("another led", |world| ![0, slow].contains(&world.leader()));
    world.heal();
    world.core(slow).set_preferred(true);
    assert!(world.run_until("it led", |world| world.leader() == slow) < 20_000);
}

#[test]
fn one_short_spell_at_both_rivals_keeps_a_slow_leader_for_only_a_few_seconds_more() {
    each_seed(6, |seed| {
        let mut world = World::with_seed(seed);
        (1..=3).for_each(|copy| world.machine(copy).sync_us = 60_000);
        world.run_ms(1500);
        world.heal();
        world.run_ms(5000);
        let slow = world.leader();
        world.machine(slow).sync_us = 60_000;
        let ms = world.run_until("another led", |world| ![0, slow].contains(&world.leader()));
        assert!(ms < 12_000, "{ms} ms");
    });
}

/// Returns the terms that the first three rounds cost, and the next ten.
fn pause_in_turn(world: &mut World, gap_ms: u64, ms: u64, at_once: u64) -> [u64; 2] {
    [3, 10].map(|rounds| {
        let term = world.status(1).term;
        for turn in 0..3 * rounds {
            for is_paused in [true, false] {
                (0..at_once).for_each(|nth| world.machine(1 + (turn + nth) % 3).paused = is_paused);
                run_at_pace(world, gap_ms, if is_paused { ms } else { 1500 });
            }
        }
        world.status(1).term - term
    })
}

#[test]
fn long_pauses_in_turn_stop_moving_the_lead_and_a_dead_leader_still_goes_within_two_seconds() {
    each_seed(24, |seed| {
        let mut world = World::with_seed(seed);
        let (gap_ms, ms) = ([10, 500][seed as usize % 2], [600, 800, 1200, 1800][seed as usize / 2 % 4]);
        let moves = pause_in_turn(&mut world, gap_ms, ms, 1 + u64::from(seed >= 16));
        assert!(moves[1] == 0, "{ms} ms: {moves:?}");
        for (calm_ms, most_ms) in [(0, 2100), (130_000, 630)] {
            run_at_pace(&mut world, 500, calm_ms);
            let old = world.leader();
            world.power_off(old);
            assert!(world.run_until("another led", |world| ![0, old].contains(&world.leader())) <= most_ms);
            world.reading = true;
            world.heal();
        }
    });
}

#[test]
fn one_follower_that_stalls_lengthens_no_failover() {
    let mut world = World::with_seed(1);
    let (old, [stalling, _]) = (world.leader(), world.followers());
    world.stall(stalling, 1500);
    world.run_ms(2000);
    world.power_off(old);
    assert!(world.confirm_more() <= 600);
}

#[test]
#[should_panic(expected = "the lead went on moving")]
fn known_issue_pauses_of_over_two_seconds_in_turn_never_stop_moving_the_lead() {
    let moves = pause_in_turn(&mut World::with_seed(1), 10, 2500, 1);
    assert!(moves[1] == 0, "the lead went on moving: {moves:?}");
}

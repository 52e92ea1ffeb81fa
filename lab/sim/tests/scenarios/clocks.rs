//! Spans and incarnations on machines whose wall clocks are wrong. The oracle fails any span that ends early.

use super::*;

const HOUR_MS: i64 = 3_600_000;

#[test]
fn a_span_ends_on_time_through_a_failover_to_a_machine_with_another_clock() {
    for skew_ms in [HOUR_MS, -HOUR_MS] {
        let (mut world, [a, _]) = World::with_setup(1, Setup { copies: 3, ..Setup::default() });
        world.run_for_ms(3000);
        let promise = world.crank(a, |vat| {
            let deadline = vat.after_ms(20_000);
            let (promise, resolver) = vat.open(Some(deadline));
            vat.keep(resolver);
            vat.follow(promise)
        });
        world.skew_clock(a.kernel, skew_ms);
        world.run_for_ms(15_000);
        world.lose_power(a.kernel);
        world.run_for_ms(8000);

        assert_eq!(world.outcome(promise), rejected(Code::Overdue, Effect::Ran));
    }
}

/// Checks that the steady clock counts no more than has passed through the fault, and doubts all the rest. Returns that doubt.
fn doubt_ms_after(world: &mut World, vat: Vat, fault: impl FnOnce(&mut World)) -> u64 {
    world.run_for_ms(3000);
    let asked_ms = world.now_ms();
    let (begun, _) = world.crank(vat, |vat| vat.steady_ms(0));
    let begun_ms = world.now_ms();
    fault(world);
    world.run_for_ms(3000);

    let least_ms = world.now_ms() - begun_ms;
    let (now, doubt_ms) = world.crank(vat, move |vat| vat.steady_ms(begun));
    let (counted_ms, most_ms) = (now - begun, world.now_ms() - asked_ms);
    // Each clock is read in whole milliseconds.
    assert!(counted_ms <= most_ms + 1, "{counted_ms} ms were counted, of {most_ms}");
    assert!(
        least_ms <= doubt_ms.saturating_add(counted_ms + 2),
        "{counted_ms} + {doubt_ms} ms, of {least_ms}"
    );
    doubt_ms
}

#[test]
fn a_restart_of_all_copies_is_measured_whichever_leads_next() {
    let mut moves = 0;
    for (seed, skew_ms) in (0..60).flat_map(|seed| [(seed, 400), (seed, HOUR_MS)]) {
        let mut random = fastrand::Rng::with_seed(seed);
        let (mut world, [a, _]) = World::with_setup(seed, Setup { copies: 3, ..Setup::default() });
        let mut machines = Vec::from_iter(world.copies_of(a.kernel));
        machines.iter().for_each(|it| world.skew_machine_clock(*it, random.i64(-skew_ms..skew_ms)));
        for _ in 0..3 {
            let leader = world.machine_of(a.kernel);
            let doubt_ms = doubt_ms_after(&mut world, a, |world| {
                world.run_for_ms(random.u64(..2000));
                let (kill, start) = (World::kill_machine, World::start_machine);
                for (act, most_gap_ms) in [(kill as fn(&mut World, usize), 100), (start, 5000)] {
                    random.shuffle(&mut machines);
                    for machine in &machines {
                        world.run_for_ms(random.u64(..most_gap_ms) * random.u64(..2));
                        act(world, *machine);
                    }
                }
            });

            let most_ms = if skew_ms < 500 { 20 } else { 3 * HOUR_MS as u64 };
            assert!(doubt_ms < most_ms, "seed {seed}: {doubt_ms} ms are in doubt");
            moves += usize::from(world.machine_of(a.kernel) != leader);
        }
    }
    assert!(moves > 30, "the lead moved only {moves} times");
}

#[test]
fn an_outage_is_not_hidden_by_a_leader_whose_clocks_stood_still_whoever_restarts_with_it() {
    for seed in 0..90 {
        let mut random = fastrand::Rng::with_seed(seed);
        let (mut world, [a, _]) = World::with_setup(seed, Setup { copies: 3, ..Setup::default() });
        doubt_ms_after(&mut world, a, |world| {
            let leader = world.machine_of(a.kernel);
            let followers = world.copies_of(a.kernel).filter(|it| *it != leader);
            let killed = random.choose_multiple(followers, seed as usize % 3);
            killed.into_iter().chain([leader]).for_each(|machine| world.kill_machine(machine));
            world.freeze_clocks_for_ms(leader, random.u64(1100..20_000));
            world.start(a.kernel);
        });
    }
}

#[test]
#[should_panic(expected = " ms, of ")]
fn known_issue_an_outage_is_hidden_if_the_clocks_of_every_copy_stood_still() {
    let (mut world, [a, _]) = World::with_setup(1, Setup::default());
    doubt_ms_after(&mut world, a, |world| {
        let machine = world.machine_of(a.kernel);
        world.kill_machine(machine);
        world.freeze_clocks_for_ms(machine, 12_000);
        world.start(a.kernel);
    });
}

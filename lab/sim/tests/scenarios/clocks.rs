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

#[test]
fn a_restart_of_all_copies_is_measured_whichever_leads_next() {
    let mut moves = 0;
    for seed in 0..60 {
        let mut random = fastrand::Rng::with_seed(seed);
        let (mut world, [a, _]) = World::with_setup(seed, Setup { copies: 3, ..Setup::default() });
        let mut machines = Vec::from_iter(world.copies_of(a.kernel));
        machines.iter().for_each(|it| world.skew_machine_clock(*it, random.i64(-HOUR_MS..HOUR_MS)));
        for _ in 0..3 {
            world.run_for_ms(3000);
            let asked_ms = world.now_ms();
            let (begun, _) = world.crank(a, |vat| vat.steady_ms(0));
            let (begun_ms, leader) = (world.now_ms(), world.machine_of(a.kernel));
            world.run_for_ms(random.u64(..2000));
            let (kill, start) = (World::kill_machine, World::start_machine);
            for (act, most_gap_ms) in [(kill as fn(&mut World, usize), 100), (start, 5000)] {
                random.shuffle(&mut machines);
                for machine in &machines {
                    world.run_for_ms(random.u64(..most_gap_ms) * random.u64(..2));
                    act(&mut world, *machine);
                }
            }
            world.run_for_ms(3000);

            let least_ms = world.now_ms() - begun_ms;
            let (now, uncounted_ms) = world.crank(a, move |vat| vat.steady_ms(begun));
            let (counted_ms, most_ms) = (now - begun, world.now_ms() - asked_ms);
            assert!(uncounted_ms < 20, "seed {seed}: {uncounted_ms} ms are in doubt");
            // Each clock is read in whole milliseconds.
            assert!(counted_ms <= most_ms + 1 && least_ms <= counted_ms + uncounted_ms + 1, "seed {seed}");
            moves += usize::from(world.machine_of(a.kernel) != leader);
        }
    }
    assert!(moves > 30, "the lead moved only {moves} times");
}

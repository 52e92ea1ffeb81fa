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

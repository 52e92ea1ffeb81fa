//! A bank's copy of its ledger's statement.

use crate::*;

#[test]
fn each_line_counts_at_its_own_time_whatever_the_clock_said_before() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let hours = [0, 700, 0, 0, -700, 0, 3, 0, 0, 0, 0, 800];
    for (nth, skew) in hours.into_iter().enumerate() {
        world.advance(HOUR);
        world.skew_clock(scheme.kernels[0], skew * HOUR.as_millis() as i64);
        scheme.pay(0, &nth.to_string(), "bo@south", nth as i64 + 1);
    }
    let bank = scheme.banks[0];
    let lines = bank.statement(1, None, None, None).wait().unwrap().rows;
    assert_eq!(lines.len(), hours.len() + 1);
    for time in lines.iter().flat_map(|it| [Time(it.at.unwrap().0 - 1), it.at.unwrap()]) {
        let until = Vec::from_iter(lines.iter().filter(|it| it.at <= Some(time)).cloned());
        assert_eq!(bank.balance_at(1, time).wait(), Ok(until.iter().map(|it| it.amount).sum()));
        let period = Period { since: None, before: Some(Time(time.0 + 1)) };
        assert_eq!(bank.statement(1, Some(period), None, None).wait().unwrap().rows, until);
    }
}

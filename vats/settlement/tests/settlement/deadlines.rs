//! The escrow's own timers hide no cycle. Nothing commits after its timeout, or times out before it.

use std::time::Duration;

use super::{
    conditions::{Conditions, ConditionsCalls},
    *,
};

#[test]
fn settlements_that_wait_on_each_other_end_within_a_minute() {
    let world = sandboxed();
    let market = Market::built(&world);
    let broker = world.deploy::<Conditions>(market.banks[0], "broker", conditions::run, ());
    let desk = market.escrow.desk().wait().unwrap();
    let crossing = broker.cross(desk, market.swap("payment", 1), market.swap("delivery", 1));
    world.run();
    assert_eq!(market.open_holds(0), 2);
    world.advance(Duration::from_secs(60));
    assert!(crossing.poll().is_some());
    market.assert_nothing_frozen();
}

#[test]
fn a_condition_that_is_on_no_cycle_is_waited_for() {
    let world = World::new();
    let market = Market::native(&world);
    market.escrow.settle(Settlement { when: Some(market.condition("when")), ..market.swap("x", 1) });
    world.advance(Duration::from_secs(100));
    world.crash_and_restart(market.hub);
    world.advance(Duration::from_secs(3000));
    assert!(market.escrow.status("x").wait().unwrap().unwrap().funded);
}

#[test]
fn the_timeout_of_a_deal_that_lacks_a_vote_counts_from_its_condition() {
    for (cut_s, outcome) in [(59, Outcome::Committed), (61, Outcome::Refunded)] {
        let world = World::new();
        let market = Market::native(&world);
        let keeper = world.deploy::<Conditions>(market.hub, "keeper", conditions::run, ());
        world.cut(market.hub, market.banks[1]);
        let deal = market
            .escrow
            .settle(Settlement { when: Some(keeper.open().wait().unwrap().0), ..market.swap("x", 1) });
        world.advance(Duration::from_secs(100));
        keeper.fulfil(Vec::new()).wait().unwrap();
        world.advance(Duration::from_secs(cut_s));
        assert_eq!(market.open_holds(0), u64::from(outcome == Outcome::Committed));
        world.heal();
        assert_eq!(deal.wait().unwrap().outcome, outcome);
        market.assert_nothing_frozen();
    }
}

#[test]
fn no_commit_is_decided_after_its_deadline_however_the_clock_got_there() {
    use Outcome::{Committed, Refunded};
    for (count, (wait_s, jump_s, outcome)) in [1, 40].into_iter().flat_map(|count| {
        [(9, 0, Committed), (11, 0, Refunded), (1, 8, Committed), (1, 10, Refunded)].map(|case| (count, case))
    }) {
        let world = World::new();
        let market = Market::native(&world);
        let deadline = Some(world.now() + Duration::from_secs(10));
        world.cut(market.hub, market.banks[1]);
        let timely = |nth: u32| Settlement { deadline, ..market.swap(&format!("x{nth}"), 1) };
        let calls = Vec::from_iter((0..count).map(|nth| market.escrow.settle(timely(nth))));
        let other = market.escrow.settle(market.swap("other", 1));
        world.advance(Duration::from_secs(wait_s));
        world.skew_clock(market.hub, 1000 * jump_s);
        world.heal();
        for call in calls {
            assert_eq!(call.wait().unwrap().outcome, outcome, "{count} after {wait_s} s and {jump_s} s");
        }
        assert_eq!(other.wait().unwrap().outcome, Committed);
        let late = Settlement { deadline: Some(vatkeep_sdk::Time(1)), ..market.swap("late", 1) };
        assert_eq!(market.escrow.settle(late).wait().unwrap().code, Some(Cause::TimedOut));
        market.assert_nothing_frozen();
    }
}

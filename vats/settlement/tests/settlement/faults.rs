use std::time::Duration;

use vatkeep_testkit::{Limits, admin::Command};

use super::{conditions::ConditionsCalls, *};

#[test]
fn a_crash_of_any_kernel_at_any_step_changes_no_outcome() {
    for (amount, outcome, moved) in [(250, Outcome::Committed, 250), (5000, Outcome::Refunded, 0)] {
        for (victim, steps) in (0..3).flat_map(|victim| (0..20).map(move |steps| (victim, steps))) {
            let world = World::new();
            let market = Market::native(&world);
            let settling = market.settle("x", amount);
            (0..steps).for_each(|_| _ = world.step());
            world.crash_and_restart([market.hub, market.banks[0], market.banks[1]][victim]);

            assert_eq!(settling.wait().unwrap().outcome, outcome);
            assert_eq!(market.balances(), [OPENING - moved, OPENING + moved]);
            market.assert_nothing_frozen();
        }
    }
}

#[test]
fn a_cut_at_any_step_frees_the_other_leg_and_half_applies_nothing() {
    let mut outcomes = Vec::new();
    for steps in 0..20 {
        let world = World::new();
        let market = Market::native(&world);
        let settling = market.settle("x", 250);
        (0..steps).for_each(|_| _ = world.step());
        world.cut(market.hub, market.banks[1]);
        world.advance(Duration::from_secs(61));
        assert_eq!(market.open_holds(0), 0);
        let decided = market.escrow.status("x").wait().unwrap().unwrap().outcome;

        world.heal();
        assert_eq!(settling.wait().unwrap().outcome, decided);
        let moved = if decided == Outcome::Committed { 250 } else { 0 };
        assert_eq!(market.balances(), [OPENING - moved, OPENING + moved]);
        market.assert_nothing_frozen();
        outcomes.push(decided);
    }
    outcomes.dedup();
    assert_eq!(outcomes, [Outcome::Refunded, Outcome::Committed]);
}

#[test]
fn a_full_outbox_refuses_new_settlements_whole_and_the_old_ones_still_end() {
    let tight = Limits {
        peer_outbox_entries: 8,
        short_outbox_entries: 1,
        vat_overdraft_entries: 2,
        ..Limits::default()
    };
    let world = World::with_limits(tight);
    let market = Market::native(&world);
    world.cut(market.hub, market.banks[1]);
    let calls: Vec<_> = (0..20)
        .map(|n| (market.settle(&n.to_string(), 1), world.advance(Duration::from_millis(20))).0)
        .collect();
    world.advance(Duration::from_secs(120));
    assert_eq!(market.open_holds(0), 0);

    world.heal();
    let mut refused = 0;
    for (n, call) in calls.into_iter().enumerate() {
        match call.wait() {
            Ok(status) => assert_eq!((status.outcome, status.applied), (Outcome::Refunded, true)),
            Err(error) => {
                assert!(error.is_backpressure(), "{error}");
                assert_eq!(market.escrow.status(n.to_string()).wait(), Ok(None));
                refused += 1;
            }
        }
    }
    assert!((10..20).contains(&refused), "{refused}");
    market.assert_nothing_frozen();
}

#[test]
fn settlements_that_time_out_behind_a_full_outbox_do_nothing_until_the_link_is_back() {
    let tight = Limits { peer_outbox_entries: 8, vat_overdraft_entries: 2, ..Limits::default() };
    for timeout_ms in [1000, u64::MAX] {
        let world = World::with_limits(Limits { short_outbox_entries: 1, ..tight });
        let market = Market::native(&world);
        world.advance(Duration::from_secs(1));
        world.cut(market.hub, market.banks[1]);
        // With no timeout, the other ledger declines, and the reserves are not withdrawn.
        let amount = if timeout_ms == 1000 { 1 } else { 5000 };
        let settle = |id: u32| {
            let terms = Settlement { timeout_ms: Some(timeout_ms), ..market.swap(&id.to_string(), amount) };
            (market.escrow.settle(terms), world.run()).0
        };
        let calls: Vec<_> = (0..6).map(settle).collect();
        world.advance(Duration::from_secs(5));
        let cranks = world.status(market.hub).counters.cranks;
        world.advance(Duration::from_secs(60));
        assert_eq!((world.status(market.hub).counters.cranks, market.open_holds(0)), (cranks, 0));

        world.heal();
        calls.into_iter().for_each(|call| assert!(call.wait().unwrap().applied));
        market.assert_nothing_frozen();
    }
}

#[test]
fn a_cancelled_settlement_is_refunded_at_once_and_seen_through() {
    for has_when in [false, true] {
        let world = World::new();
        let market = Market::native(&world);
        world.cut(market.hub, market.banks[1]);
        let settling = market
            .escrow
            .settle(Settlement { when: has_when.then(|| market.condition("when")), ..market.swap("x", 250) });
        world.advance(Duration::from_secs(2));
        world.admin(market.hub, Command::CancelCall { id: world.suspended_calls(market.hub)[0].id }).unwrap();
        world.run();
        let status = market.escrow.status("x").wait().unwrap().unwrap();
        assert_eq!((status.code, status.applied, market.open_holds(0)), (Some(Cause::ByOperator), false, 0));

        world.heal();
        assert_eq!(settling.wait(), Ok(Status { applied: true, ..status }));
        market.assert_nothing_frozen();
    }
}

#[test]
fn a_commit_is_said_only_once_a_ledger_at_another_kernel_has_it() {
    let world = World::new();
    let mut market = Market::native(&world);
    market.ledgers[0] = world.deploy(market.hub, "ledger", ledger::run, ());
    market.ledgers[0].open_accounts(1, 3, OPENING, None).wait().unwrap();
    market.tellers[0] = market.escrow.connect("beside", market.ledgers[0].reference().cast()).wait().unwrap();
    let keeper = world.deploy::<conditions::Conditions>(market.hub, "keeper", conditions::run, ());
    market.escrow.settle(Settlement { when: Some(keeper.open().wait().unwrap().0), ..market.swap("x", 250) });
    world.run();
    world.cut(market.hub, market.banks[1]);
    keeper.fulfil(Vec::new()).wait().unwrap();
    world.advance(Duration::from_secs(100));
    assert_eq!((market.outcome("x"), market.balances()), (Some(Outcome::Pending), [1000, 1000]));
    world.heal();
    world.run();
    assert_eq!((market.outcome("x"), market.balances()), (Some(Outcome::Committed), [750, 1250]));
}

#[test]
fn money_is_freed_as_soon_as_a_settlement_with_a_condition_can_no_longer_commit() {
    let world = World::new();
    let market = Market::native(&world);
    let keeper = world.deploy::<conditions::Conditions>(market.hub, "keeper", conditions::run, ());
    for ledger_declines in [true, false] {
        let mut settlement = market.swap(&ledger_declines.to_string(), 250);
        settlement.when = Some(keeper.open().wait().unwrap().0);
        settlement.legs[1].account = 99;
        world.cut(market.hub, market.banks[1]);
        let settling = market.escrow.settle(settlement);
        // The one comes after the timeout, and the other before it.
        world.advance(Duration::from_secs(if ledger_declines { 100 } else { 1 }));
        assert_eq!(market.open_holds(0), 1);
        if ledger_declines {
            world.heal();
        } else {
            assert_eq!(keeper.refuse().wait(), Ok(true));
        }
        world.advance(Duration::from_secs(1));
        assert_eq!(market.open_holds(0), 0);
        world.heal();
        assert_eq!(settling.wait().unwrap().outcome, Outcome::Refunded);
    }
    market.assert_nothing_frozen();
}

#[test]
fn a_long_cut_refuses_new_settlements_before_anything_is_held_and_stale_reserves_never_run() {
    let world = World::new();
    let market = Market::native(&world);
    let settle = |id| market.escrow.settle(Settlement { timeout_ms: Some(10_000), ..market.swap(id, 1) });
    world.cut(market.hub, market.banks[1]);
    let stranded = settle("stranded");
    world.advance(Duration::from_secs(30));
    assert!(settle("late").wait().unwrap_err().is_backpressure());
    assert_eq!((market.open_holds(0), market.escrow.status("late").wait()), (0, Ok(None)));

    let cranks = || world.status(market.banks[1]).counters.cranks;
    let before = cranks();
    world.heal();
    let status = stranded.wait().unwrap();
    assert_eq!((status.outcome, status.applied, cranks()), (Outcome::Refunded, true, before));
    assert_eq!(settle("late").wait().unwrap().outcome, Outcome::Committed);
    market.assert_nothing_frozen();
}

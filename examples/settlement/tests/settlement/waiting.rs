//! Settlements that wait for a `when`.

use std::time::Duration;

use vatkeep_sdk::abi::{Delivery, Host};

use super::{
    conditions::{Conditions, ConditionsCalls},
    *,
};

impl<'w> Market<'w> {
    /// Funds `x`, on a condition that is kept at `kernel`.
    fn fund(&self, kernel: Kernel) -> (Remote<'w, Conditions>, Pending<'w, Status>) {
        let keeper = self.world.deploy::<Conditions>(kernel, "keeper", conditions::run, ());
        let when = Some(keeper.open().wait().unwrap().0);
        let settling = self.escrow.settle(Settlement { when, ..self.swap("x", 250) });
        self.world.run();
        assert!(self.status().funded);
        (keeper, settling)
    }

    fn status(&self) -> Status {
        self.escrow.status("x").wait().unwrap().unwrap()
    }
}

#[test]
fn the_value_of_a_condition_is_not_read_however_long() {
    let (world, counts) = cost::counted();
    let market = Market::built(&world);
    let (keeper, settling) = market.fund(market.hub);
    counts.take();
    assert_eq!(keeper.fulfil(vec![1; 2_000_000]).wait(), Ok(true));
    assert_eq!(settling.wait().unwrap().outcome, Outcome::Committed);
    // What a crank has without earning any. The value is only copied.
    assert!(counts.get().1 < 50_000_000, "{} fuel", counts.get().1);
}

#[test]
fn any_number_of_settlements_may_share_a_condition() {
    let world = World::new();
    let market = Market::native(&world);
    let keeper = world.deploy::<Conditions>(market.hub, "keeper", conditions::run, ());
    let when = Some(keeper.open().wait().unwrap().0);
    let settle = |id: u32| {
        let settling = market.escrow.settle(Settlement { when, ..market.swap(&id.to_string(), 0) });
        world.run();
        settling
    };
    let settling: Vec<_> = (0..1100).map(settle).collect();
    keeper.fulfil(Vec::new()).wait().unwrap();
    settling.into_iter().for_each(|it| assert_eq!(it.wait().unwrap().outcome, Outcome::Committed));
}

#[test]
fn a_settlement_whose_hold_is_lost_is_refunded_at_once() {
    let world = World::new();
    let market = Market::native(&world);
    let backup = world.backup(market.banks[0]);
    market.fund(market.hub);
    world.restore(market.banks[0], &backup);
    world.advance(Duration::from_secs(1));
    let status = market.status();
    assert_eq!((status.outcome, status.funded, market.open_holds(1)), (Outcome::Refunded, false, 0));
}

#[test]
fn a_restored_escrow_calls_nothing_funded_and_lists_it_without_waiting_for_the_condition() {
    for is_local in [false, true] {
        let world = World::new();
        let mut market = Market::native(&world);
        let beside = world.deploy::<Ledger>(market.hub, "ledger", ledger::run, ());
        beside.open_accounts(1, 2, OPENING, None).wait().unwrap();
        let connect =
            move |escrow: Remote<'_, Escrow>| escrow.connect("beside", beside.reference().cast()).wait();
        if is_local {
            market.tellers = [connect(market.escrow).unwrap(); 2];
        }
        market.fund(market.hub);
        world.restore(market.hub, &world.backup(market.hub));
        assert!(!market.status().funded);
        if is_local {
            connect(market.escrow).unwrap();
        }
        world.run();
        assert_eq!(market.status().in_doubt, [0, 1]);
    }
}

#[test]
fn a_settlement_may_be_repeated_from_another_kernel_after_its_condition_has_settled() {
    let world = World::new();
    let market = Market::native(&world);
    let keeper = world.deploy::<Conditions>(market.banks[0], "keeper", conditions::run, ());
    let settlement = Settlement { when: Some(keeper.open().wait().unwrap().0), ..market.swap("x", 250) };
    let desk = market.escrow.desk().wait().unwrap();
    let settling = keeper.relay(desk, &settlement);
    world.run();
    keeper.fulfil(Vec::new()).wait().unwrap();
    let paid = settling.wait().unwrap();
    world.advance(Duration::from_secs(5));
    assert_eq!(keeper.relay(desk, &settlement).wait(), Ok(paid.clone()));

    let other = Settlement { when: Some(keeper.open().wait().unwrap().0), ..settlement };
    assert_eq!(keeper.relay(desk, other).wait().unwrap_err().data(), Some(paid));
}

#[test]
fn the_largest_settlement_fits_in_a_crank_whatever_becomes_of_its_holds() {
    let world = sandboxed();
    let market = Market::built(&world);
    let backup = world.backup(market.hub);
    let keeper = world.deploy::<Conditions>(market.hub, "keeper", conditions::run, ());
    let large = |id: &str| Settlement {
        note: Some(vec![7; 4096].into()),
        ..Settlement::new(id.repeat(128), vec![Leg::new(market.tellers[1], 1, 0); 1000])
    };
    let settle =
        |id| market.escrow.settle(Settlement { when: Some(keeper.open().wait().unwrap().0), ..large(id) });
    let paid = settle("p");
    world.run();
    market.connect(market.escrow);
    keeper.fulfil(Vec::new()).wait().unwrap();
    assert_eq!(paid.wait().unwrap().outcome, Outcome::Committed);

    let lost = settle("l");
    world.run();
    world.restore(market.banks[1], &world.backup(market.banks[1]));
    assert_eq!(lost.wait().unwrap().in_doubt.len(), 1000);
    world.restore(market.hub, &backup);
    market.connect(market.escrow);
    assert_eq!(market.escrow.settle(large("p")).wait().unwrap().outcome, Outcome::Committed);
}

#[test]
fn a_funded_settlement_carries_on_after_its_escrows_store_is_moved() {
    for connects in [false, true] {
        let world = World::new();
        let market = Market::native(&world);
        let (keeper, _) = market.fund(market.hub);
        world.advance(Duration::from_secs(1));
        world.resume_from(market.hub, &world.backup(market.hub));
        world.advance(Duration::from_secs(1));
        if connects {
            market.connect(market.escrow);
            world.run();
            assert!(market.status().funded);
        }
        keeper.fulfil(Vec::new()).wait().unwrap();
        market.assert_nothing_frozen_once_reconciled();
        assert_eq!((market.status().outcome, market.balances()), (Outcome::Committed, [750, 1250]));
    }
}

#[test]
fn after_its_escrows_move_a_deal_is_refunded_though_one_ledger_is_cut_off() {
    let world = World::new();
    let market = Market::native(&world);
    let (keeper, _) = market.fund(market.hub);
    world.advance(Duration::from_secs(1));
    world.resume_from(market.hub, &world.backup(market.hub));
    world.advance(Duration::from_secs(1));
    world.cut(market.hub, market.banks[1]);
    keeper.refuse().wait().unwrap();
    world.advance(Duration::from_secs(5));
    assert_eq!((market.status().outcome, market.open_holds(0)), (Outcome::Refunded, 0));
}

#[test]
fn a_deal_that_is_taken_over_as_its_condition_is_met_leaves_no_promise_open() {
    for steps in 0..6 {
        let world = World::new();
        let market = Market::native(&world);
        let keeper = world.deploy::<Conditions>(market.hub, "keeper", conditions::run, ());
        let when = Some(keeper.open().wait().unwrap().0);
        let deal = |id: u32| market.escrow.settle(Settlement { when, ..market.swap(&id.to_string(), 1) });
        let deals: Vec<_> = (0..500).map(deal).collect();
        world.run();
        let next = |delivery: Delivery<'_>, host: &mut dyn Host| escrow::run(delivery, host);
        world.upgrade(market.hub, "escrow", next, ()).unwrap();
        (0..steps).for_each(|_| _ = world.step());
        keeper.fulfil(Vec::new());
        deals.into_iter().for_each(|deal| assert_eq!(deal.wait().unwrap().outcome, Outcome::Committed));
        world.advance(Duration::from_secs(60));
        assert_eq!(world.status(market.hub).rows.open_promises, 0);
    }
}

#[test]
fn a_ledger_that_is_restored_with_its_escrow_lists_the_hold_that_is_in_the_way_of_a_lost_leg() {
    let world = World::new();
    let mut market = Market::native(&world);
    let beside = world.deploy::<Ledger>(market.hub, "ledger", ledger::run, ());
    beside.open_accounts(1, 3, OPENING, None).wait().unwrap();
    beside.reopen().wait().unwrap();
    market.ledgers[0] = beside;
    market.tellers = market.connect(market.escrow);
    let keeper = world.deploy::<Conditions>(market.hub, "keeper", conditions::run, ());
    let when = Some(keeper.open().wait().unwrap().0);
    let first = market.escrow.settle(Settlement { when, ..market.swap("first", 800) });
    world.run();
    let backup = world.backup(market.hub);
    keeper.refuse().wait().unwrap();
    assert_eq!(first.wait().unwrap().outcome, Outcome::Refunded);
    assert_eq!(market.settle("second", 800).wait().unwrap().outcome, Outcome::Committed);
    world.restore(market.hub, &backup);
    market.connect(market.escrow);
    world.advance(Duration::from_secs(2));

    for hold in beside.in_doubt(None, None).wait().unwrap().rows {
        beside.resolve(hold.hold, Decision::Release, "in no statement").wait().unwrap();
    }
    beside.adjust("second", 0, 1, -800, "lost", None, None, Some(2)).wait().unwrap();
    market.escrow.reconciled().wait().unwrap();
    _ = [0, 1].map(|leg| market.escrow.resolve("first", leg, Decision::Release, "-").wait().unwrap());
    beside.reopen().wait().unwrap();
    assert_eq!(market.balances(), [200, 1800]);
    market.assert_nothing_frozen();
}

#[test]
fn a_check_of_holds_that_outlasts_the_timeout_refunds() {
    let world = World::new();
    let market = Market::native(&world);
    let keeper = world.deploy::<Conditions>(market.hub, "keeper", conditions::run, ());
    let when = Some(keeper.open().wait().unwrap().0);
    market.escrow.settle(Settlement { when, timeout_ms: Some(1500), ..market.swap("x", 250) });
    world.run();
    let mandate = market.ledgers[0].mandate("hub", any_terms()).wait().unwrap();
    let connect = || market.escrow.connect(NAMES[0], mandate).wait().unwrap();
    connect();
    world.cut(market.hub, market.banks[1]);
    keeper.fulfil(Vec::new()).wait().unwrap();
    // Each makes it check again.
    for _ in 0..5 {
        world.advance(Duration::from_millis(600));
        connect();
    }
    assert_eq!((market.status().outcome, market.open_holds(0)), (Outcome::Refunded, 0));
}

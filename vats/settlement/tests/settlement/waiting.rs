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
fn the_largest_settlement_with_a_condition_fits_in_a_crank() {
    let world = sandboxed();
    let market = Market::built(&world);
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
fn a_condition_that_releases_many_settlements_holds_up_no_other() {
    let world = World::new();
    let market = Market::native(&world);
    let keeper = world.deploy::<Conditions>(market.hub, "keeper", conditions::run, ());
    let when = Some(keeper.open().wait().unwrap().0);
    (0..3000).for_each(|id| _ = market.escrow.settle(Settlement { when, ..market.swap(&id.to_string(), 0) }));
    world.run();
    let desk = market.escrow.desk().wait().unwrap();
    keeper.fulfil_and_relay(desk, market.swap("bystander", 1)).wait().unwrap();
    market.assert_nothing_frozen();
    let ahead =
        statement(market.ledgers[0]).iter().position(|line| line.id.as_deref() == Some("bystander")).unwrap();
    assert!(ahead < 1000, "{ahead}");
}

#[test]
fn a_deal_whose_when_breaks_with_its_escrows_restores_stays_funded_for_a_repeat() {
    let world = World::new();
    let market = Market::native(&world);
    let [near, far] = [market.hub, market.banks[1]]
        .map(|kernel| world.deploy::<Conditions>(kernel, "when", conditions::run, ()));
    let deal = |(when,)| market.escrow.settle(Settlement { when: Some(when), ..market.swap("x", 5) });
    deal(near.open_at(far.reference()).wait().unwrap());
    world.run();
    for _ in 0..2 {
        world.restore(market.hub, &world.backup(market.hub));
        world.advance(recovery::A_WHILE);
        market.escrow.open_without("directory").wait().unwrap();
        assert!(market.status().funded);
    }
    let repeat = deal(near.open().wait().unwrap());
    near.fulfil(Vec::new()).wait().unwrap();
    assert_eq!(repeat.wait().unwrap().outcome, Outcome::Committed);
    market.assert_nothing_frozen();
}

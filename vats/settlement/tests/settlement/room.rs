//! What finishes a settlement, when not even the room that is kept for that is enough.

use std::time::Duration;

use vatkeep_testkit::Limits;

use super::{
    conditions::{Conditions, ConditionsCalls},
    *,
};

pub fn tight() -> World {
    let limits = Limits { peer_outbox_entries: 8, vat_overdraft_entries: 2, ..Limits::default() };
    World::with_limits(Limits { short_outbox_entries: 1, ..limits })
}

#[test]
fn refused_decisions_wait_together() {
    const DEALS: u64 = 60;
    let world = tight();
    let market = Market::native(&world);
    let keeper = world.deploy::<Conditions>(market.hub, "keeper", conditions::run, ());
    let when = Some(keeper.open().wait().unwrap().0);
    let open = |id: u64| {
        let deal = market.escrow.settle(Settlement { when, ..market.swap(&id.to_string(), 1) });
        world.advance(Duration::from_secs(1));
        deal
    };
    let deals: Vec<_> = (0..DEALS).map(open).collect();
    world.cut(market.hub, market.banks[1]);
    keeper.fulfil(Vec::new()).wait().unwrap();
    world.advance(Duration::from_secs(10));
    assert_eq!(market.balances()[0], OPENING - DEALS as i64);
    let cranks = || world.status(market.hub).counters.cranks;
    let before = cranks();
    world.advance(Duration::from_secs(60));
    assert!(cranks() - before <= 250, "{} cranks", cranks() - before);

    world.heal();
    deals.into_iter().for_each(|deal| assert!(deal.wait().unwrap().applied));
    world.advance(Duration::from_secs(10));
    market.assert_nothing_frozen();
}

#[test]
fn deals_that_meet_a_closed_ledger_are_not_refunded_when_their_releases_are_refused() {
    let world = tight();
    let market = recovery::Enrolled::new(&world);
    // It stays closed for want of this escrow's book.
    world.wipe(market.spare().hub);
    let (when, [payer, payee]) = (Some(market.condition("when")), market.tellers);
    world.resume_from(market.banks[0], &world.backup(market.banks[0]));
    world.advance(Duration::from_secs(1));
    world.cut(market.hub, market.banks[0]);
    let open = |id: u32| {
        let legs = [vec![Leg::new(payer, 1, -5)], vec![Leg::new(payee, 2, 1); 5]].concat();
        let deal = market.escrow.settle(Settlement { when, ..Settlement::new(id.to_string(), legs) });
        world.advance(Duration::from_secs(1));
        deal
    };
    let deals: Vec<_> = (0..6).map(open).collect();
    assert_eq!(market.open_holds(1), 30);
    world.heal();
    for deal in deals {
        assert!(deal.wait().unwrap_err().message().contains("may be repeated"));
    }
    assert_eq!(market.open_holds(1), 0);
}

#[test]
fn gathered_settlements_that_find_no_room_wait_in_order_and_later_ones_are_refused() {
    for cut_s in [5, 70] {
        let world = tight();
        let market = Market::native(&world);
        world.cut(market.hub, market.banks[1]);
        let group = |first: u32| {
            (Vec::from_iter((first..first + 5).map(|id| market.settle(&id.to_string(), 25))), world.run()).0
        };
        let mut calls: Vec<_> = (0..6).flat_map(|nth| group(5 * nth)).collect();
        // These come while the outbox has room for two messages, and need more.
        calls.extend((30..55).map(|id: u32| {
            let mut long = market.swap(&id.to_string(), 25);
            long.legs[1].memo = Some(vec![0; 100 << 10].into());
            market.escrow.settle(long)
        }));
        world.run();
        calls.extend((11..30).flat_map(|nth| group(5 * nth)));
        world.advance(Duration::from_secs(cut_s));
        assert_eq!(market.open_holds(0), if cut_s < 60 { 40 } else { 0 });
        world.heal();
        let mut ends: Vec<_> = calls
            .into_iter()
            .map(|it| it.wait().map(|it| it.code).map_err(|it| it.is_backpressure()))
            .collect();
        ends.dedup();
        assert_eq!(
            ends,
            [Ok((cut_s > 60).then_some(Cause::TimedOut)), Ok(Some(Cause::InsufficientFunds)), Err(true)]
        );
        world.advance(Duration::from_secs(2));
        market.assert_nothing_frozen();
    }
}

#[test]
fn a_settlement_that_has_company_is_refused_for_a_link_that_has_long_been_down() {
    let world = World::new();
    let market = Market::native(&world);
    world.cut(market.hub, market.banks[1]);
    world.advance(Duration::from_secs(20));
    let legs = vec![Leg::new(market.tellers[0], 1, -1), Leg::new(market.tellers[0], 2, 1)];
    (0..19).for_each(|id| _ = market.escrow.settle(Settlement::new(id.to_string(), legs.clone())));
    let answer = market.escrow.settle(Settlement { timeout_ms: Some(1000), ..market.swap("x", -1) });
    world.run();
    assert_eq!(answer.poll().map(|it| it.unwrap_err().is_backpressure()), Some(true));
    assert_eq!(market.outcome("x"), None);
}

#[test]
fn a_dead_link_is_probed_though_its_name_shares_a_bit_with_a_busy_one() {
    let world = World::new();
    let market = Market::native(&world);
    let teller = market.escrow.connect("bank-213", market.ledgers[1].reference().cast()).wait().unwrap();
    world.cut(market.hub, market.banks[1]);
    world.advance(Duration::from_secs(20));
    let legs = |payer| vec![Leg::new(payer, 1, -1), Leg::new(market.tellers[0], 2, 1)];
    (0..19).for_each(|id| _ = market.escrow.settle(Settlement::new(id.to_string(), legs(market.tellers[0]))));
    market.escrow.settle(Settlement { timeout_ms: Some(1000), ..Settlement::new("x", legs(teller)) });
    world.run();
    assert_eq!(market.escrow.status("x").wait(), Ok(None));
}

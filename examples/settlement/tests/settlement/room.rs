//! What finishes a settlement, when not even the room that is kept for that is enough.

use std::time::Duration;

use vatkeep_testkit::{Limits, admin::Command};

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
fn a_ruling_that_is_refused_is_sent_again() {
    let world = tight();
    let market = Market::native(&world);
    let when = Some(market.condition("when"));
    let ids = (0..30).map(|id: u32| id.to_string());
    for id in ids.clone() {
        market.escrow.settle(Settlement { when, ..market.swap(&id, 1) });
        world.advance(Duration::from_secs(1));
    }
    world.cut(market.hub, market.banks[1]);
    for call in world.suspended_calls(market.hub) {
        world.admin(market.hub, Command::CancelCall { id: call.id }).unwrap();
        world.advance(Duration::from_secs(1));
    }
    for (id, leg) in ids.flat_map(|id| [(id.clone(), 0), (id, 1)]) {
        assert_eq!(market.escrow.resolve(id, leg, Decision::Release, "-").wait().unwrap().applied, leg == 0);
    }
    world.heal();
    world.advance(Duration::from_secs(30));
    market.assert_nothing_frozen();
    assert!(market.escrow.resolutions(None, None).wait().unwrap().rows.iter().all(|row| row.applied));
}

#[test]
fn deals_that_meet_a_closed_ledger_are_not_refunded_when_their_releases_are_refused() {
    let world = tight();
    let market = Market::native(&world);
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
    market.connect(market.escrow);
    market.ledgers[0].reopen().wait().unwrap();
    market.assert_nothing_frozen();
}

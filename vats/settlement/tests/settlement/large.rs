//! Settlements that take most of what a limit has left.

use std::time::Duration;

use vatkeep_testkit::admin::Command;

use super::*;

fn limited(world: &World, side: usize) -> Market<'_> {
    let market = Market::native(world);
    market.ledgers[side].mandate("hub", Terms { limit: 100, ..any_terms() }).wait().unwrap();
    market
}

#[test]
fn cancelling_a_large_deals_call_refunds_it_at_any_step() {
    for (steps, id_per_payer) in (0..16).flat_map(|steps| [(steps, false), (steps, true)]) {
        let world = World::new();
        let market = limited(&world, 1);
        let when = Some(market.condition("when"));
        let deal = market.escrow.settle(Settlement { when, id_per_payer, ..market.swap("x", 60) });
        (0..steps).for_each(|_| _ = world.step());
        market.cut_off_the_hub();
        world.run();
        let calls = world.suspended_calls(market.hub);
        let id = calls[0].id;
        world.admin(market.hub, Command::CancelCall { id }).unwrap();
        world.run();
        world.heal();
        assert_eq!(deal.wait().map(|it| it.code), Ok(Some(Cause::ByOperator)), "{steps}");
        market.assert_nothing_frozen();
    }
}

#[test]
fn a_hold_whose_payer_stays_silent_gives_way_to_another_payment() {
    let world = World::new();
    let market = limited(&world, 1);
    let (bank, _, empty) = market.another_ledger("north", 1);
    world.cut(market.hub, bank);
    let legs = vec![Leg::new(empty, 1, -50), Leg::new(market.tellers[1], 1, 50)];
    let bluff =
        market.escrow.settle(Settlement { timeout_ms: Some(1 << 40), ..Settlement::new("bluff", legs) });
    world.advance(Duration::from_secs(6));
    market.settle("rent", 60).wait().unwrap_err();
    world.advance(Duration::from_secs(1));
    assert_eq!(market.settle("rent", 60).wait().unwrap().outcome, Outcome::Committed);

    world.heal();
    assert!(bluff.wait().unwrap_err().data::<Refusal>().unwrap().repeat);
    market.assert_nothing_frozen();
}

#[test]
fn a_large_payment_times_out_though_its_payee_is_cut_off_after_its_vote() {
    let world = World::new();
    let market = limited(&world, 0);
    world.cut(market.hub, market.banks[0]);
    let (wait_until, timeout_ms) = (escrow::WaitUntil::Decided, Some(3000));
    let answer = market.escrow.settle(Settlement { wait_until, timeout_ms, ..market.swap("x", 60) });
    world.run();
    world.heal();
    world.cut(market.hub, market.banks[1]);
    world.advance(Duration::from_secs(6));
    assert_eq!(answer.poll().map(|it| it.unwrap().code), Some(Some(Cause::TimedOut)));
    world.heal();
    world.advance(Duration::from_secs(6));
    market.assert_nothing_frozen();
}

#[test]
fn another_settlements_hold_near_an_accounts_bound_refunds_nothing() {
    for sign in [1, -1] {
        let world = World::new();
        let market = Market::native(&world);
        let (ledger, teller) = (market.ledgers[0], market.tellers[0]);
        ledger.open_accounts(9, 1, sign.max(0) * (i64::MAX - 100), Some(true)).wait().unwrap();
        let terms = |id, legs: &[(u64, i64)]| {
            Settlement::new(id, legs.iter().map(|it| Leg::new(teller, it.0, sign * it.1)).collect())
        };
        if sign < 0 {
            ledger.open_accounts(8, 1, 0, None).wait().unwrap();
            market.escrow.settle(terms("sink", &[(9, i64::MAX - 100), (8, 100 - i64::MAX)])).wait().unwrap();
        }
        let when = Some(market.condition("when"));
        market.escrow.settle(Settlement { when, ..terms("deal", &[(1, -80), (9, 80)]) });
        world.run();
        let error = market.escrow.settle(terms("x", &[(1, -550), (2, 500), (9, 50)])).wait().unwrap_err();
        assert_eq!(error.data::<Refusal>().map(|it| (it.code, it.repeat)), Some((Cause::Overflow, true)));
    }
}

#[test]
fn the_widest_settlements_can_be_followed_and_repeated_at_a_ledger_of_a_thousand_names() {
    let world = sandboxed();
    let first = Market::built(&world);
    let spare = first.spare(vatkeep_vats::ESCROW);
    let names = Vec::from_iter((0..1000).map(|it| format!("{it:064}")));
    for (market, count) in [(&first, 5), (&spare, 1)] {
        let all = Vec::from_iter(names.iter().map(|it| (it.clone(), first.ledgers[0].reference().cast())));
        assert_eq!(market.escrow.connect_all(all).wait(), Ok(Vec::new()));
        let tellers = Vec::from_iter(names.iter().map(|it| market.escrow.teller(it, Accounts::all())));
        let legs = tellers.into_iter().zip([(1, -1), (2, 1)].into_iter().cycle());
        let legs = Vec::from_iter(legs.map(|(teller, it)| Leg::new(teller.wait().unwrap(), it.0, it.1)));
        for id in 0..count {
            let status = market.escrow.settle(Settlement::new(id.to_string(), legs.clone())).wait().unwrap();
            assert_eq!(status.outcome == Outcome::Committed, id < 2);
        }
    }
    let reader = world.remote(first.escrow.reader().wait().unwrap());
    assert!(reader.follow(None, None, None).wait().unwrap().rows.len() > 1);
}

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

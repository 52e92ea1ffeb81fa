//! Work that version 0.6 began.

use std::time::Duration;

use vatkeep_testkit::admin::Command;

use crate::{beside::beside_in_0_6, recovery::*, *};

#[test]
fn a_file_and_a_large_deal_that_0_6_began_end_after_either_order_of_upgrades() {
    for order in [[0, 1, 2], [2, 1, 0]] {
        let world = sandboxed();
        let market = Market::new(&world, ESCROW_0_6, LEDGER_0_6);
        market.ledgers[1].mandate("hub", Terms { limit: 1000, ..any_terms() }).wait().unwrap();
        let when = Some(market.condition("when"));
        let deal = market.escrow.settle(Settlement { when, ..market.swap("deal", 600) });
        world.run();
        world.cut(market.hub, market.banks[1]);
        market.escrow.submit_file(market.file([1; 100])).wait().unwrap();
        world.advance(Duration::from_secs(1));
        for part in order {
            market.upgrade(part);
            world.heal();
            market
                .escrow
                .connect(NAMES[0], market.ledgers[0].mandate("hub", any_terms()).wait().unwrap())
                .wait()
                .unwrap();
            assert_eq!(market.settle(&part.to_string(), 1).wait().unwrap().outcome, Outcome::Committed);
        }
        assert_eq!((market.follow_file().len(), market.tally()), (100, ([100, 0, 0], true)));
        world.run();
        world.admin(market.hub, Command::CancelCall { id: world.suspended_calls(market.hub)[0].id }).unwrap();
        assert_eq!(deal.wait().unwrap().code, Some(Cause::ByOperator));
        market.assert_nothing_frozen();
    }
}

#[test]
fn a_refund_of_what_0_6_began_beside_a_ledger_outlasts_a_restore() {
    for is_deal in [true, false] {
        let world = sandboxed();
        let market = beside_in_0_6(&world);
        let keeper = is_deal.then(|| market.offer(market.swap("x", 10), "keeper"));
        assert_eq!(market.is_funded("x"), is_deal);
        world.cut(market.hub, market.banks[1]);
        if !is_deal {
            market.escrow.settle(Settlement { timeout_ms: Some(5000), ..market.swap("x", 10) });
        }
        world.run();
        (0..3).for_each(|part| market.upgrade(part));
        let backups = back_up(&world, &[market.hub]);
        keeper.inspect(|_| market.escrow.cancel("x", None).wait().unwrap());
        world.advance(A_WHILE);
        assert_eq!(market.outcome("x"), Some(Outcome::Pending), "{is_deal}");
        assert_eq!(market.open_holds(0), 0);
        world.heal();
        world.advance(A_WHILE);
        assert_eq!(market.outcome("x"), Some(Outcome::Refunded));
        restore(&world, &backups);
        assert_eq!(market.outcome("x"), Some(Outcome::Refunded));
    }
}

#[test]
fn a_deal_that_0_6_began_and_that_was_funded_after_the_backup_outlasts_a_restore() {
    let world = sandboxed();
    let market = beside_in_0_6(&world);
    market.pay("first", 1);
    world.cut(market.hub, market.banks[1]);
    let _keeper = market.offer(market.swap("x", 10), "keeper");
    (0..3).for_each(|part| market.upgrade(part));
    assert!(!market.is_funded("x"));
    let backups = back_up(&world, &[market.hub]);
    world.heal();
    world.advance(Duration::from_secs(2));
    assert!(market.is_funded("x"));
    restore(&world, &backups);
    world.advance(A_WHILE);
    assert!(market.is_funded("x"), "the deal was dropped: {:?}", market.outcome("x"));
}

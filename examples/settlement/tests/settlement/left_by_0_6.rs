//! Work that version 0.6 began.

use std::time::Duration;

use vatkeep_testkit::admin::Command;

use super::*;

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

//! What a desk says while its restored escrow is open, and has yet to hear from every ledger.

use crate::{beside::beside, recovery::*, *};

#[test]
fn a_desk_calls_nothing_pending_that_it_had_given_an_outcome() {
    for case in 0..8 {
        let [is_beside, is_in_backup, is_refunded] = [1, 2, 4].map(|bit| case & bit != 0);
        let world = World::new();
        let market = if is_beside { beside(&world) } else { Enrolled::new(&world) };
        let desk = world.remote(market.escrow.desk().wait().unwrap());
        let early = back_up(&world, &[market.hub]);
        let terms = market.swap("x", if is_refunded { 5000 } else { 10 });
        world.cut(market.hub, market.banks[0]);
        let settling = desk.settle(terms.clone());
        world.step();
        let backups = if is_in_backup { back_up(&world, &[market.hub]) } else { early };
        world.heal();
        let outcome = settling.wait().unwrap().outcome;

        let last = market.banks[usize::from(is_beside)];
        world.cut(market.hub, last);
        restore(&world, &backups);
        assert!(recovery(market.escrow).open);
        let said = [desk.status("x").wait().map(Option::unwrap), desk.settle(terms).wait()];
        for said in said {
            let said = said.map(|it| it.outcome).map_err(|error| error.data::<Refusal>().unwrap().repeat);
            assert!(said == Ok(outcome) || said == Err(true), "{case}: {said:?}");
        }
        world.heal();
        world.advance(A_WHILE);
        assert_eq!(desk.status("x").wait().unwrap().unwrap().outcome, outcome, "{case}");
    }
}

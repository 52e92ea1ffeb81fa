//! What a file says of its items is true, whatever else happens meanwhile.

use std::time::Duration;

use super::*;

#[test]
fn a_file_that_is_sent_again_lists_no_refusal_of_the_earlier_sending() {
    let world = World::new();
    let market = Market::native(&world);
    let mut file = market.file([1; 600]);
    file.items[..599].iter_mut().for_each(|item| item.0 = 0);
    market.escrow.submit_file(&file).wait().unwrap();
    market.escrow.disconnect(NAMES[1]).wait().unwrap();
    assert_eq!(market.follow_file()[599].outcome, None);

    market.connect(market.escrow);
    let status = market.escrow.submit_file(&file).wait().unwrap();
    let rows = market.escrow.file_outcomes("wages", Some(599), None).wait().unwrap().rows;
    assert!(rows.iter().all(|row| row.outcome.is_some()), "{rows:?}");
    assert_eq!((status.committed, market.follow_file()[599].outcome), (599, Some(Outcome::Committed)));
    assert_eq!(market.tally(), ([600, 0, 0], true));
}

#[test]
fn a_file_counts_its_outcomes_while_a_payees_ledger_is_away() {
    let world = World::new();
    let market = Market::native(&world);
    world.cut(market.hub, market.banks[1]);
    market.escrow.submit_file(market.file([1; 100])).wait().unwrap();
    world.advance(Duration::from_secs(3));
    assert_eq!(market.tally(), ([50, 0, 0], false));
    world.advance(Duration::from_secs(60));
    assert_eq!(market.tally(), ([50, 50, 0], true));
    world.heal();
    world.advance(Duration::from_secs(5));
    market.assert_nothing_frozen();
}

#[test]
fn revoking_a_payees_teller_stops_its_items() {
    let world = World::new();
    let market = Market::native(&world);
    market.escrow.submit_file(market.file([1; 900])).wait().unwrap();
    market.escrow.revoke_teller(market.tellers[1]).wait().unwrap();
    assert_eq!(market.follow_file()[899].code, Some(Cause::NotAllowed));
    assert_eq!(market.tally(), ([471, 0, 429], true));
}

#[test]
fn another_payers_settlement_uses_up_no_id_of_a_file() {
    for is_pruned in [false, true] {
        let world = World::new();
        let market = Market::native(&world);
        market.exchange("wages/1", &[(0, 3, -5000), (1, 1, 5000)]).wait().unwrap();
        is_pruned.then(|| market.prune_all());
        market.escrow.submit_file(market.file([1; 2])).wait().unwrap();
        assert_eq!(market.follow_file()[1].outcome, Some(Outcome::Committed));
        assert_eq!(
            market
                .escrow
                .settle(Settlement { id_per_payer: true, ..market.swap("wages/1", 1) })
                .wait()
                .unwrap()
                .outcome,
            Outcome::Committed
        );
        assert_eq!(market.balances(), [OPENING - 2, OPENING + 1]);
    }
}

#[test]
fn an_item_that_was_paid_with_its_legs_in_another_order_is_committed() {
    let world = World::new();
    let market = Market::native(&world);
    market.exchange("wages/1", &[(1, 2, 1), (0, 1, -1)]).wait().unwrap();
    market.escrow.submit_file(market.file([1; 2])).wait().unwrap();
    assert_eq!(market.follow_file()[1].outcome, Some(Outcome::Committed));
}

#[test]
fn a_settlement_is_listed_once_whether_or_not_its_repeat_has_id_per_payer() {
    let world = World::new();
    let market = Market::native(&world);
    for (id, amount, first) in [("a", 1, true), ("b", 1, false), ("c", 5000, true), ("d", 5000, false)] {
        let [first, repeat] = [first, !first].map(|id_per_payer| {
            market.escrow.settle(Settlement { id_per_payer, ..market.swap(id, amount) }).wait().unwrap()
        });
        assert_eq!(first.outcome, repeat.outcome);
        let payer = Side { ledger: NAMES[0].into(), account: 1 };
        assert_eq!(market.escrow.status_of(id, payer).wait().unwrap().unwrap().outcome, first.outcome);
    }
    let rows = market.escrow.outcomes(None, None, None).wait().unwrap().rows;
    assert_eq!(Vec::from_iter(rows.iter().map(|row| &row.id)), ["-", "a", "b", "c", "d"]);
}

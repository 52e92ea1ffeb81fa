//! A cursor that is given where it does not belong.

use crate::{recovery::*, *};

#[test]
fn another_vats_cursor_is_not_taken_for_a_restore() {
    let world = World::new();
    let market = Enrolled::new(&world);
    restore(&world, &back_up(&world, &[market.hub]));
    market.pay("x", 1);
    let cursor = market.ledgers[0].statement(None, None).wait().unwrap().next;
    for error in [
        market.ledgers[1].statement(&cursor, None).wait().unwrap_err(),
        market.escrow.outcomes(&cursor, None, None).wait().unwrap_err(),
    ] {
        assert!(error.data::<Parted>().is_none() && error.message().contains("another vat"), "{error}");
    }
}

#[test]
fn a_filtered_pages_cursor_can_be_followed_but_prunes_nothing() {
    let world = World::new();
    let market = Market::native(&world);
    let filter = Some(Filter { ledger: Some(Label::Connected("north".into())), since: None });
    let page = |after| market.escrow.outcomes(after, None, &filter).wait().unwrap().next;
    let error = market.escrow.prune(page(page(None)).unwrap()).wait().unwrap_err();
    assert!(error.message().contains("filter"), "{error}");
    assert_eq!(market.escrow.outcomes(None, None, None).wait().unwrap().rows.len(), 1);
}

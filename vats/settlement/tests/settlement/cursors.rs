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

/// A line's webhook key goes by whether its time is after the upgrade's.
fn restore_a_ledger_from_before_its_upgrade(is_escrow_upgraded: bool) {
    let world = sandboxed();
    let market = Enrolled::of(Market::new(&world, ESCROW_0_6, LEDGER_0_6));
    let backups = back_up(&world, &[market.banks[1]]);
    market.pay("before", 1);
    world.advance(A_WHILE);
    (usize::from(!is_escrow_upgraded)..3).for_each(|part| market.upgrade(part));
    world.advance(A_WHILE);
    market.pay("after", 1);
    restore(&world, &backups);
    market.upgrade(2);
    world.advance(A_WHILE);
    let upgraded = world.remote(market.ledgers[1].reader().wait().unwrap()).source().wait().unwrap().left_0_6;
    let [.., before, after] = &statement(market.ledgers[1])[..] else { panic!() };
    assert_eq!([&before.id, &after.id].map(Option::as_deref), [Some("before"), Some("after")]);
    let earliest = before.between.map_or(before.at, |(since, _)| Some(since));
    assert!(earliest <= upgraded && upgraded < after.at, "a line has another key");
    assert_eq!(after.between.is_none(), is_escrow_upgraded);
    assert!(before.at <= upgraded || !is_escrow_upgraded, "a line's likeliest time is on the wrong side");
}

#[test]
fn a_restore_keeps_each_line_on_its_side_of_the_upgrade() {
    restore_a_ledger_from_before_its_upgrade(true);
}

#[test]
fn a_line_that_an_escrow_of_0_6_gives_back_says_that_it_may_be_from_before_the_upgrade() {
    restore_a_ledger_from_before_its_upgrade(false);
}

#[test]
fn an_opening_balance_of_0_6_stays_before_the_upgrade() {
    let world = sandboxed();
    let market = Enrolled::of(Market::new(&world, ESCROW_0_6, LEDGER_0_6));
    let (ledger, backups) = (market.ledgers[1], back_up(&world, &[market.banks[1]]));
    ledger.open_accounts(70, 1, 500, None).wait().unwrap();
    market.upgrade(2);
    world.advance(A_WHILE);
    ledger.open_accounts(71, 1, 500, None).wait().unwrap();
    restore(&world, &backups);
    market.upgrade(2);
    world.advance(A_WHILE);
    let upgraded = world.remote(ledger.reader().wait().unwrap()).source().wait().unwrap().left_0_6;
    let [.., before, after] = &statement(ledger)[..] else { panic!() };
    assert_eq!([before.account, after.account], [70, 71]);
    assert!(before.at.is_some() && before.at <= upgraded && upgraded < after.at, "a line has another key");
}

//! Files of payments.

use std::time::Duration;

use super::*;

impl Market<'_> {
    /// Account 1 of the first ledger pays these amounts, by turns to account 2 of each ledger.
    pub fn file(&self, amounts: impl IntoIterator<Item = i64>) -> PaymentFile {
        let items = amounts
            .into_iter()
            .enumerate()
            .map(|(nth, amount)| Payment(nth % 2, 2, amount, Some(format!("pay {nth}"))));
        let (payer, ledgers) = (Payer { ledger: self.tellers[0], account: 1 }, self.tellers.into());
        PaymentFile {
            id: "wages".into(),
            payer,
            ledgers,
            items: items.collect(),
            count: None,
            first: 0,
            timeout_ms: None,
        }
    }

    pub fn follow_file(&self) -> Vec<ItemOutcome> {
        let page = |after| self.escrow.file_outcomes("wages", after, None).wait().unwrap();
        let pages = std::iter::successors(Some(page(None)), |last| last.next.map(Some).map(page));
        let rows: Vec<_> = pages.take(1000).flat_map(|page| page.rows).collect();
        assert!(rows.iter().zip(0..).all(|(row, item)| row.item == item));
        rows
    }

    pub fn tally(&self) -> ([u32; 3], bool) {
        let FileStatus { committed, refunded, refused, done, .. } =
            self.escrow.file("wages").wait().unwrap().unwrap();
        ([committed, refunded, refused], done)
    }
}

#[test]
fn each_item_has_its_outcome_and_is_paid_once_however_often_and_wherever_the_file_is_sent() {
    let world = sandboxed();
    let first = Market::built(&world);
    let spare = first.spare(vatkeep_vats::ESCROW);
    for (market, code) in [
        (&first, Cause::InsufficientFunds),
        (&first, Cause::InsufficientFunds),
        (&spare, Cause::RefundedBefore),
    ] {
        let desk = world.remote(market.escrow.desk().wait().unwrap());
        let file = market.file((0..700).map(|nth| if nth == 77 { 5000 } else { 1 }));
        assert_eq!(desk.submit_file(file).wait().unwrap().received, 700);
        let rows = market.follow_file();
        assert_eq!((rows.len(), rows[77].code), (700, Some(code)));
        assert_eq!((market.tally(), market.balances()), (([699, 1, 0], true), [301, 1349]));
        market.assert_nothing_frozen();
    }
    let line = statement(first.ledgers[1]).remove(3);
    assert_eq!((line.id.unwrap(), line.reference.unwrap()), ("wages/1".into(), "pay 1".into()));
}

#[test]
fn a_file_in_parts_goes_on_through_crashes_and_takes_no_part_that_differs() {
    let world = World::new();
    let market = Market::native(&world);
    let whole = market.file([1; 300]);
    let part = |first: u32, end: usize| PaymentFile {
        items: whole.items[first as usize..end].into(),
        count: Some(300),
        first,
        ..whole.clone()
    };
    let submit =
        |file| market.escrow.submit_file(file).wait().map(|it| it.received).map_err(|it| it.to_string());
    assert_eq!(submit(part(0, 120)), Ok(120));
    world.crash_and_restart(market.hub);
    assert!(submit(part(121, 300)).unwrap_err().contains("120 items so far"));
    let mut changed = part(70, 300);
    changed.items[9].2 = 2;
    assert!(submit(changed).unwrap_err().contains("other items"));
    assert!(submit(PaymentFile { count: Some(301), ..part(120, 300) }).unwrap_err().contains("other terms"));
    assert_eq!(submit(part(70, 300)), Ok(300));
    for kernel in [market.hub, market.banks[0], market.banks[1]].repeat(3) {
        world.step();
        world.crash_and_restart(kernel);
    }
    assert_eq!(market.follow_file().len(), 300);
    assert_eq!((market.tally(), market.balances()), (([300, 0, 0], true), [700, 1150]));
    market.assert_nothing_frozen();
}

#[test]
fn a_bad_file_is_refused_whole() {
    let world = World::new();
    let market = Market::native(&world);
    let narrow = market.escrow.teller(NAMES[0], Accounts::range(2, 3)).wait().unwrap();
    type Spoil<'a> = &'a dyn Fn(&mut PaymentFile);
    let faults: [(Spoil<'_>, &str); 5] = [
        (&|file| file.items[1].2 = -1, "item 1: its amount"),
        (&|file| file.items[1].0 = 2, "item 1: `ledgers`"),
        (&|file| file.items[1].3 = Some("x".repeat(141)), "item 1: a reference"),
        (&|file| file.items.clear(), "a file has 1 to"),
        (&|file| file.payer.ledger = narrow, "this teller may not debit"),
    ];
    for (spoil, message) in faults {
        let mut file = market.file([1; 2]);
        spoil(&mut file);
        assert!(market.escrow.submit_file(file).wait().unwrap_err().message().starts_with(message));
    }
    assert_eq!((market.escrow.file("wages").wait(), market.balances()), (Ok(None), [OPENING; 2]));
}

#[test]
fn a_payee_that_is_cut_off_holds_up_only_its_own_items() {
    let world = World::new();
    let market = Market::native(&world);
    world.cut(market.hub, market.banks[1]);
    market.escrow.submit_file(market.file([1; 1000])).wait().unwrap();
    world.advance(Duration::from_millis(500));
    assert_eq!(market.ledgers[0].balance(2).wait().unwrap().balance, OPENING + 500);
    world.heal();
    assert_eq!((market.follow_file().len(), market.tally()), (1000, ([1000, 0, 0], true)));
}

#[test]
fn refused_items_are_tried_again_when_the_file_is_and_a_done_file_is_pruned() {
    let world = World::new();
    let market = Market::native(&world);
    market.settle("wages/0", 9).wait().unwrap();
    let send = || {
        market.escrow.submit_file(market.file([1; 60])).wait().unwrap();
        world.advance(Duration::from_secs(1));
        market.tally()
    };
    market.ledgers[0].mandate("hub", Terms { debit: Accounts::range(2, 3), ..any_terms() }).wait().unwrap();
    assert_eq!(send(), ([0, 0, 60], true));
    market.connect(market.escrow);
    assert_eq!([send(), send()], [([59, 0, 1], true); 2]);
    assert_eq!(market.follow_file()[0].code, Some(Cause::IdUsed));

    market.prune_all();
    assert_eq!(market.escrow.file("wages").wait(), Ok(None));
}

#[test]
fn an_item_that_another_escrow_has_on_hold_past_the_timeout_is_not_called_refused() {
    let world = World::new();
    let first = Market::native(&world);
    let spare = first.spare(escrow::run);
    world.cut(first.hub, first.banks[1]);
    for (market, timeout_ms) in [(&first, 600_000), (&spare, 1000)] {
        market
            .escrow
            .submit_file(PaymentFile { timeout_ms: Some(timeout_ms), ..market.file([1; 2]) })
            .wait()
            .unwrap();
        world.advance(Duration::from_secs(100));
    }
    assert_eq!(spare.tally(), ([1, 0, 0], false));
    world.heal();
    world.advance(Duration::from_secs(31));
    assert_eq!((spare.tally(), spare.balances()), (([2, 0, 0], true), [998, 1001]));
}

#[test]
fn revoking_the_payers_teller_stops_a_file() {
    let world = World::new();
    let market = Market::native(&world);
    market.escrow.submit_file(market.file([1; 900])).wait().unwrap();
    market.escrow.revoke_teller(market.tellers[0]).wait().unwrap();
    assert_eq!(market.follow_file()[899].code, Some(Cause::NotAllowed));
    assert_eq!(market.tally(), ([43, 0, 857], true));
}

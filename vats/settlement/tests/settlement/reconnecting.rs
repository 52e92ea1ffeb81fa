//! A ledger that is rebuilt from nothing, and connected again by its new root.

use crate::{recovery::*, *};

/// Returns once the first ledger has its log back. The escrow's kernel has a URL of its root, which is not connected.
fn rebuild(market: &mut Enrolled) {
    let (world, bank) = (market.world, market.banks[0]);
    let key = market.ledgers[0].recovery_key().wait().unwrap();
    world.wipe(bank);
    let ledger = world.deploy::<Ledger>(bank, "ledger", ledger::run, ());
    market.enrol(ledger, Some(&key));
    assert!((0..100).any(|_| recovery(ledger).waits_for.iter().all(|it| it.party != "directory")));
    (market.market.ledgers[0], market.market.tellers[0]) = (ledger, ledger.reference().cast());
    let refusal = market.settle("early", 1).wait().unwrap_err();
    assert!(refusal.message().contains("`connect` it first"), "{refusal}");
}

#[test]
fn a_repeat_by_a_root_that_a_restore_has_made_unknown_is_not_said_to_have_other_legs() {
    let world = World::new();
    let mut market = Enrolled::new(&world);
    rebuild(&mut market);
    let backups = back_up(&world, &[market.hub]);
    market.escrow.connect(NAMES[0], market.tellers[0].cast()).wait().unwrap();
    world.advance(A_WHILE);
    let paid = market.settle("x", 10).wait().unwrap();
    restore(&world, &backups);

    let error = market.settle("x", 10).wait().unwrap_err();
    assert!(error.message().contains("cannot tell whether for these legs: leg 0: its `ledger`"), "{error}");
    assert_eq!(error.data(), Some(paid.clone()));

    market.market.tellers[0] = market.escrow.teller(NAMES[0], Accounts::all()).wait().unwrap();
    assert_eq!(market.settle("x", 10).wait(), Ok(paid));
    assert!(market.settle("x", 11).wait().unwrap_err().message().contains("was used for other ledgers"));
    assert_eq!(market.balances(), [990, 1010]);
}

#[test]
fn connect_is_answered_once_a_rebuilt_ledger_has_its_book() {
    let world = World::new();
    let mut market = Enrolled::new(&world);
    let pending = Vec::from_iter((0..900).map(|it| market.settle(&it.to_string(), 1)));
    assert!(pending.into_iter().all(|it| it.wait().unwrap().applied));
    rebuild(&mut market);
    market.escrow.connect(NAMES[0], market.tellers[0].cast()).wait().unwrap();
    market.pay("x", 10);
}

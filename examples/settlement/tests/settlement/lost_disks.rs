use super::*;

/// Stops when the escrow has decided to commit, and its commit to the second ledger is stuck behind a cut.
pub fn commit_one_leg<'w>(market: &Market<'w>) -> Pending<'w, Status> {
    let Market { world, hub, banks, .. } = *market;
    world.cut(hub, banks[0]);
    let settling = market.settle("x", 250);
    world.run();
    world.heal();
    world.cut(hub, banks[1]);
    world.run();
    assert_eq!(market.balances(), [750, 1000]);
    settling
}

#[test]
fn a_commit_whose_ledger_is_lost_is_listed_and_never_refunded() {
    let world = World::new();
    let market = Market::native(&world);
    let before_the_reserve = world.backup(market.banks[1]);
    let settling = commit_one_leg(&market);
    world.restore(market.banks[1], &before_the_reserve);
    world.heal();

    let status = settling.wait().unwrap();
    assert_eq!((status.outcome, status.applied, status.in_doubt), (Outcome::Committed, false, vec![1]));
    let [doubt] = &market.escrow.in_doubt(None, None).wait().unwrap().rows[..] else { panic!() };
    assert_eq!((doubt.leg, doubt.account, doubt.amount, doubt.decision), (1, 2, 250, Some(Decision::Commit)));

    for _ in 0..2 {
        assert_eq!(market.ledgers[1].adjust("x", 1, 2, 250, "lost with disk 4", None).wait(), Ok(4));
        assert!(!market.escrow.resolve("x", 1, Decision::Commit, "adjusted").wait().unwrap().applied);
    }
    assert!(market.ledgers[1].adjust("x", 1, 2, 251, "typo", None).wait().is_err());
    assert!(market.escrow.resolve("x", 1, Decision::Release, "second thoughts").wait().is_err());
    assert_eq!(market.escrow.in_doubt(None, None).wait().unwrap().rows, []);
    assert_eq!(market.escrow.resolutions(None, None).wait().unwrap().rows[0].note, "adjusted");
    assert_eq!(market.balances(), [750, 1250]);
    market.assert_nothing_frozen();
}

#[test]
fn a_hold_whose_escrow_is_lost_stays_frozen_and_listed_until_it_is_resolved() {
    let world = World::new();
    let market = Market::native(&world);
    commit_one_leg(&market);
    let ledger = market.ledgers[1];
    assert_eq!(ledger.in_doubt(None, None).wait().unwrap().rows, []);
    world.wipe(market.hub);
    world.heal();
    world.run();

    let [hold] = &ledger.in_doubt(None, None).wait().unwrap().rows[..] else { panic!() };
    assert_eq!((hold.id.as_str(), hold.account, hold.amount), ("x", 2, 250));
    let resolution = ledger.resolve(hold.hold, Decision::Commit, "the payer's bank confirms").wait().unwrap();
    assert_eq!(ledger.resolve(hold.hold, Decision::Commit, "again").wait(), Ok(resolution.clone()));
    assert!(ledger.resolve(hold.hold, Decision::Release, "second thoughts").wait().is_err());
    assert_eq!(ledger.resolutions(None, None).wait().unwrap().rows, [resolution]);
    assert_eq!(market.balances(), [750, 1250]);
    market.assert_nothing_frozen();
}

#[test]
fn a_ledger_restored_with_a_hold_open_lists_it() {
    let world = World::new();
    let market = Market::native(&world);
    let settling = commit_one_leg(&market);
    let with_the_hold = world.backup(market.banks[1]);
    world.heal();
    assert!(settling.wait().unwrap().applied);

    world.restore(market.banks[1], &with_the_hold);
    world.run();
    let listed = market.ledgers[1].in_doubt(None, None).wait().unwrap().rows;
    assert_eq!(listed.iter().map(|hold| hold.amount).collect::<Vec<_>>(), [250]);
}

#[test]
fn a_commit_that_meets_an_operators_release_is_listed() {
    let world = World::new();
    let market = Market::native(&world);
    let settling = commit_one_leg(&market);
    market.ledgers[1].resolve(1, Decision::Release, "impatient").wait().unwrap();
    world.heal();

    assert_eq!(settling.wait().unwrap().in_doubt, [1]);
    let doubts = market.escrow.in_doubt(None, None).wait().unwrap().rows;
    assert_eq!(doubts[0].error, "the operator has released hold 1");
}

#[test]
fn an_escrow_restored_from_before_its_decision_does_not_guess() {
    let world = World::new();
    let market = Market::native(&world);
    let beside = world.deploy::<Ledger>(market.hub, "ledger", ledger::run, ());
    beside.open_accounts(1, 1, OPENING, None).wait().unwrap();
    let mut settlement = market.swap("x", 250);
    settlement.legs[0].ledger = market.escrow.connect("beside", beside.reference().cast()).wait().unwrap();
    world.cut(market.hub, market.banks[1]);
    let settling = market.escrow.settle(settlement);
    world.run();
    let undecided = world.backup(market.hub);
    world.heal();
    assert_eq!(settling.wait().unwrap().outcome, Outcome::Committed);

    world.restore(market.hub, &undecided);
    world.advance(std::time::Duration::from_secs(120));
    let status = market.escrow.status("x").wait().unwrap().unwrap();
    assert_eq!((status.outcome, status.in_doubt), (Outcome::Pending, vec![0, 1]));
    let doubts = market.escrow.in_doubt(None, None).wait().unwrap().rows;
    assert_eq!(
        doubts.iter().map(|it| (it.amount, it.decision)).collect::<Vec<_>>(),
        [(-250, None), (250, None)]
    );
    assert_eq!(beside.balance(1).wait().unwrap().held, 250);

    assert!(
        market.escrow.resolve("x", 0, Decision::Commit, "leg 1 is in its statement").wait().unwrap().applied
    );
    assert_eq!(market.escrow.status("x").wait().unwrap().unwrap().outcome, Outcome::Committed);
    assert_eq!([beside.balance(1).wait().unwrap().balance, market.balances()[1]], [750, 1250]);
}

#[test]
fn money_that_was_spent_after_a_backup_cannot_be_spent_again_before_the_ledger_is_put_right() {
    let world = World::new();
    let market = Market::native(&world);
    let (payer, backup) = (market.ledgers[0], world.backup(market.banks[0]));
    market.settle("all of it", OPENING).wait().unwrap();
    world.restore(market.banks[0], &backup);
    market.connect(market.escrow);
    let again = market.settle("again", OPENING).wait().unwrap();
    assert_eq!(
        again.reason.unwrap(),
        "leg 0: the ledger was restored, and its operator has not called `reopen`"
    );

    payer.adjust("all of it", 0, 1, -OPENING, "lost", None).wait().unwrap();
    payer.reopen().wait().unwrap();
    assert_eq!(market.settle("back", -1).wait().unwrap().outcome, Outcome::Committed);
    market.assert_nothing_frozen();
}

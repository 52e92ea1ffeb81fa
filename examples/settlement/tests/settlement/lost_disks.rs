use super::*;

/// Stops when the escrow has decided to commit, and its commit to the second ledger is stuck behind a cut.
pub fn commit_one_leg<'w>(market: &Market<'w>) -> Pending<'w, Status> {
    commit_one_leg_of(market, "x", 250)
}

pub fn commit_one_leg_of<'w>(market: &Market<'w>, id: &str, amount: i64) -> Pending<'w, Status> {
    let [payer, payee] = market.balances();
    let Market { world, hub, banks, .. } = *market;
    world.cut(hub, banks[0]);
    let settling = market.settle(id, amount);
    world.run();
    world.heal();
    world.cut(hub, banks[1]);
    world.run();
    assert_eq!(market.balances(), [payer - amount, payee]);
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
        assert_eq!(
            market.ledgers[1].adjust("x", 1, 2, 250, "lost with disk 4", None, None, None).wait(),
            Ok(4)
        );
        assert!(!market.escrow.resolve("x", 1, Decision::Commit, "adjusted").wait().unwrap().applied);
    }
    assert!(market.ledgers[1].adjust("x", 1, 2, 251, "typo", None, None, None).wait().is_err());
    assert!(market.escrow.resolve("x", 1, Decision::Release, "second thoughts").wait().is_err());
    assert_eq!(market.escrow.in_doubt(None, None).wait().unwrap().rows, []);
    assert_eq!(market.escrow.resolutions(None, None).wait().unwrap().rows[0].note, "adjusted");
    assert_eq!(market.balances(), [750, 1250]);
    market.connect(market.escrow);
    market.ledgers[1].reopen().wait().unwrap();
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

    market.connect(market.escrow);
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
    assert_eq!(
        market.settle("again", OPENING).wait().unwrap_err().message(),
        "leg 0: the ledger was restored or replaced, and its operator has not called `reopen`; this try moved nothing, and may be repeated"
    );

    payer.adjust("all of it", 0, 1, -OPENING, "lost", None, None, None).wait().unwrap();
    payer.reopen().wait().unwrap();
    assert_eq!(market.settle("back", -1).wait().unwrap().outcome, Outcome::Committed);
    market.assert_nothing_frozen();
}

#[test]
fn a_ruling_contradicts_neither_the_outcome_nor_the_ledgers() {
    for (was_paid, pruned) in [(false, false), (true, false), (true, true)] {
        let world = World::new();
        let market = Market::native(&world);
        world.cut(market.hub, market.banks[1]);
        let settling = market.settle("x", 250);
        world.run();
        let undecided = world.backup(market.hub);
        if was_paid {
            world.heal();
            settling.wait().unwrap();
        }
        for ledger in market.ledgers.iter().filter(|_| pruned) {
            ledger.prune(ledger.statement(None, None).wait().unwrap().next.unwrap()).wait().unwrap();
        }
        world.restore(market.hub, &undecided);
        world.heal();
        world.run();
        let resolve = |leg: u32, decision: Decision| market.escrow.resolve("x", leg, decision, "-").wait();
        assert!(resolve(0, Decision::Release).unwrap_err().message().contains("`connect` it again"));
        market.connect(market.escrow);

        let [right, wrong] = if was_paid {
            [Decision::Commit, Decision::Release]
        } else {
            [Decision::Release, Decision::Commit]
        };
        for leg in [0, 1] {
            resolve(leg, wrong).unwrap_err();
            resolve(leg, right).unwrap();
        }
    }
}

#[test]
fn a_restored_escrow_raises_an_alarm_until_the_statements_have_been_checked() {
    let world = World::new();
    let market = repeats::forgetful(&world);
    assert_eq!(market.alarms(market.hub), [("unreconciled".to_owned(), 1)]);
    market.escrow.reconciled().wait().unwrap();
    market.connect(market.escrow);
    assert_eq!(market.alarms(market.hub), []);
}

#[test]
fn a_settlement_does_not_commit_on_a_hold_that_was_lost_while_it_waited_for_another() {
    let world = World::new();
    let market = Market::native(&world);
    let backup = world.backup(market.banks[0]);
    world.cut(market.hub, market.banks[1]);
    let settling = market.settle("x", 250);
    world.run();
    world.restore(market.banks[0], &backup);
    let mandate = market.ledgers[0].mandate("hub", any_terms()).wait().unwrap();
    market.escrow.connect(NAMES[0], mandate).wait().unwrap();
    world.heal();
    assert!(settling.wait().unwrap_err().message().contains("its hold was lost"));
    assert_eq!(market.balances(), [1000, 1000]);
}

#[test]
fn a_restore_that_keeps_the_incarnation_closes_a_ledger_too() {
    let world = World::new();
    let market = Market::native(&world);
    world.resume_from(market.banks[0], &world.backup(market.banks[0]));
    for (name, ledger) in ["east's root", "west's root"].into_iter().zip(market.ledgers) {
        market.escrow.connect(name, ledger.reference().cast()).wait().unwrap();
    }
    let roots = Market { tellers: market.ledgers.map(|ledger| ledger.reference().cast()), ..market };
    for settling in [market.settle("by a mandate", 1), roots.settle("by the root", 1)] {
        assert!(settling.wait().unwrap_err().message().contains("has not called `reopen`"));
    }
    assert_eq!(market.alarms(market.banks[0]), [("closed_ledger".to_owned(), 1)]);
    market.connect(market.escrow);
    market.ledgers[0].reopen().wait().unwrap();
    market.assert_nothing_frozen();
}

/// The escrow is restored from before its decision on `x`, which was then paid.
pub fn forget_the_decision(market: &Market<'_>) {
    let world = market.world;
    world.cut(market.hub, market.banks[1]);
    let settling = market.settle("x", 250);
    world.run();
    let undecided = world.backup(market.hub);
    world.heal();
    settling.wait().unwrap();
    world.restore(market.hub, &undecided);
    world.advance(std::time::Duration::from_secs(120));
}

#[test]
fn a_ruling_on_direct_legs_goes_by_what_the_connected_ledgers_have() {
    let world = World::new();
    let market = Market::direct(&world, escrow::run, ledger::run);
    forget_the_decision(&market);
    let resolve = |leg: u32, decision: Decision| market.escrow.resolve("x", leg, decision, "-").wait();
    for decision in [Decision::Commit, Decision::Release] {
        assert!(resolve(0, decision).unwrap_err().message().contains("`connect`"));
    }
    market.connect(market.escrow);
    for leg in [0, 1] {
        resolve(leg, Decision::Release).unwrap_err();
        resolve(leg, Decision::Commit).unwrap();
    }
}

#[test]
fn direct_legs_do_not_commit_on_a_lost_hold_though_nothing_was_connected() {
    let world = World::new();
    let market = Market::direct(&world, escrow::run, ledger::run);
    let backup = world.backup(market.banks[0]);
    world.cut(market.hub, market.banks[1]);
    let settling = market.settle("x", 250);
    world.run();
    world.restore(market.banks[0], &backup);
    world.advance(std::time::Duration::from_secs(5));
    world.heal();
    assert_eq!(settling.wait().unwrap().outcome, Outcome::Refunded);
    assert_eq!(market.balances(), [1000, 1000]);
}

#[test]
fn a_settlement_does_not_commit_on_a_lost_hold_whose_mandate_was_revoked() {
    let world = World::new();
    let market = Market::native(&world);
    let backup = world.backup(market.banks[0]);
    world.cut(market.hub, market.banks[1]);
    let settling = market.settle("x", 250);
    world.run();
    market.ledgers[0].revoke_mandate("hub").wait().unwrap();
    world.run();
    world.restore(market.banks[0], &backup);
    world.advance(std::time::Duration::from_secs(5));
    world.heal();
    assert_eq!((settling.wait().unwrap().outcome, market.balances()), (Outcome::Refunded, [1000, 1000]));
}

/// The escrow is restored from before its decision on the direct legs of `x`. If it was paid, only the first ledger knows.
fn forget_direct_legs(world: &World, was_paid: bool) -> Market<'_> {
    let market = Market::direct(world, ESCROW_0_5, LEDGER_0_5);
    world.cut(market.hub, market.banks[0]);
    market.settle("x", 250);
    world.run();
    let undecided = world.backup(market.hub);
    if was_paid {
        world.heal();
        world.cut(market.hub, market.banks[1]);
        world.run();
    }
    world.restore(market.hub, &undecided);
    world.heal();
    world.advance(std::time::Duration::from_secs(120));
    market.upgrade(0);
    market
}

#[test]
fn direct_legs_are_not_released_until_each_ledger_has_been_asked() {
    for was_paid in [false, true] {
        let world = sandboxed();
        let market = forget_direct_legs(&world, was_paid);
        let connect = |side: usize| {
            let mandate = market.ledgers[side].mandate("hub", any_terms()).wait().unwrap();
            market.escrow.connect(NAMES[side], mandate).wait().unwrap()
        };
        connect(1);
        let release = || market.escrow.resolve("x", 0, Decision::Release, "-").wait();
        let refusal = release().unwrap_err();
        let number = refusal.message().split("which is number ").nth(1).unwrap().split(')').next().unwrap();
        let identify =
            || market.escrow.identify(number.parse::<u64>().unwrap(), Some(NAMES[0].to_owned())).wait();
        identify().unwrap_err();
        connect(0);
        identify().unwrap();
        assert_eq!(release().is_err(), was_paid);
    }
}

#[test]
fn a_ruling_leaves_like_legs_at_their_own_ledgers() {
    for order in [[0, 1], [1, 0]] {
        let world = World::new();
        let market = Market::direct(&world, escrow::run, ledger::run);
        let mut legs = order.map(|side| Leg::new(market.tellers[side], 1, -5)).to_vec();
        legs.push(Leg::new(market.tellers[0], 2, 10));
        world.cut(market.hub, market.banks[1]);
        let settling = market.escrow.settle(Settlement::new("x", legs));
        world.run();
        let undecided = world.backup(market.hub);
        world.heal();
        settling.wait().unwrap();
        let listed = || market.escrow.outcomes(None, None, None).wait().unwrap().rows.pop().unwrap().legs;
        let paid = listed();
        world.restore(market.hub, &undecided);
        market.connect(market.escrow);
        market.escrow.resolve("x", 0, Decision::Commit, "-").wait().unwrap();
        assert_eq!(listed(), paid);
    }
}

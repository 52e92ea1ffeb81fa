//! An escrow that comes to a ledger under a new name, at a kernel that knows of no loss.

use super::*;

/// Once `x` is paid, the escrow's kernel is wiped or only vanishes. Another kernel then has a new escrow.
fn after_a_loss(world: &World, is_noticed: bool) -> (Market<'_>, String) {
    let market = Market::native(world);
    market.settle("x", 250).wait().unwrap();
    let name = market.escrow.name().wait().unwrap();
    if is_noticed {
        world.wipe(market.hub)
    } else {
        world.crash(market.hub)
    }
    world.run();
    (market.with_another_escrow(), name)
}

impl Market<'_> {
    /// Its legs name the ledgers' roots.
    fn with_another_escrow(self) -> Self {
        let [hub] = self.world.kernels();
        let escrow = self.world.deploy::<Escrow>(hub, "escrow", escrow::run, ());
        Self { hub, escrow, tellers: self.ledgers.map(|ledger| ledger.reference().cast()), ..self }
    }
}

#[test]
fn a_replacement_at_another_kernel_pays_no_id_again_and_is_told_the_name_that_it_needs() {
    for is_noticed in [true, false] {
        let world = World::new();
        let (mut market, name) = after_a_loss(&world, is_noticed);
        let mandate = market.ledgers[0].mandate("new", any_terms()).wait().unwrap();
        assert!(market.escrow.connect("east", mandate).wait().unwrap_err().message().contains(&name));
        market.settle("x", 250).wait().unwrap_err();
        assert_eq!(market.escrow.status("x").wait(), Ok(None));

        market.escrow.replace(&name).wait().unwrap();
        market.tellers = market.connect(market.escrow);
        assert_eq!(market.settle("x", 250).wait().unwrap().outcome, Outcome::Committed);
        assert_eq!(market.balances(), [750, 1250]);
        market.assert_nothing_frozen_once_reconciled();
    }
}

#[test]
fn on_either_operators_word_a_newcomer_is_another_escrow() {
    for is_the_ledgers_word in [true, false] {
        let world = World::new();
        let (market, _) = after_a_loss(&world, true);
        market.settle("x", 250).wait().unwrap_err();
        if is_the_ledgers_word {
            _ = market.ledgers.map(|it| it.admit(market.escrow.name().wait().unwrap()).wait().unwrap());
        } else {
            market.escrow.never_restored().wait().unwrap();
        }
        market.connect_roots(market.escrow);
        assert_eq!(market.settle("x", 250).wait().unwrap().outcome, Outcome::Committed);
        assert_eq!(market.balances(), [500, 1500]);
        market.assert_nothing_frozen();
    }
}

#[test]
fn a_newcomer_needs_no_word_while_the_earlier_escrow_answers() {
    for has_tellers in [true, false] {
        let world = World::new();
        let first = Market::native(&world);
        _ = ["x", "y"].map(|id| first.settle(id, 100).wait().unwrap());
        let first_hub = first.hub;
        let mut market = first.with_another_escrow();
        if has_tellers {
            market.tellers = market.connect(market.escrow);
        } else {
            market.connect_roots(market.escrow);
        }
        assert_eq!(market.settle("x", 100).wait().unwrap().outcome, Outcome::Committed);
        world.crash(first_hub);
        assert_eq!(market.settle("y", 100).wait().unwrap().outcome, Outcome::Committed);
        assert_eq!(market.balances(), [600, 1400]);
        market.assert_nothing_frozen();
    }
}

#[test]
fn a_new_ledger_that_an_heir_connects_may_be_a_replacement_too() {
    let world = World::new();
    let (market, name) = after_a_loss(&world, true);
    market.escrow.replace(name).wait().unwrap();
    let ledger = world.deploy::<Ledger>(market.hub, "ledger", ledger::run, ());
    market.escrow.connect("north", ledger.mandate("hub", any_terms()).wait().unwrap()).wait().unwrap();
    assert!(market.alarms(market.hub).contains(&("closed_ledger".to_owned(), 1)));
}

#[test]
fn the_holds_of_an_escrow_are_listed_once_it_is_replaced_though_its_kernel_is_only_silent() {
    let world = World::new();
    let market = Market::native(&world);
    let name = market.escrow.name().wait().unwrap();
    market.escrow.settle(Settlement { when: Some(market.condition("when")), ..market.swap("x", 5) });
    world.run();
    market.connect(market.escrow);
    let listed = |ledger: Remote<'_, Ledger>| ledger.in_doubt(None, None).wait().unwrap().rows.len();
    assert_eq!(market.ledgers.map(listed), [0, 0]);

    world.crash(market.hub);
    let market = market.with_another_escrow();
    market.escrow.replace(name).wait().unwrap();
    market.connect(market.escrow);
    assert_eq!(market.ledgers.map(listed), [1, 1]);
    assert_eq!(market.alarms(market.banks[0]), [("overdue_hold".to_owned(), 1)]);
}

#[test]
fn an_escrow_that_was_restored_and_has_connected_again_is_not_missing() {
    let world = World::new();
    let market = repeats::forgetful(&world).with_another_escrow();
    let market = Market { tellers: market.connect(market.escrow), ..market };
    assert_eq!(market.settle("y", 1).wait().unwrap().outcome, Outcome::Committed);
}

#[test]
fn an_escrow_that_has_only_connected_is_not_missing_once_another_has_been_restored() {
    let world = World::new();
    let market = Market::native(&world);
    let [other] = world.kernels();
    market.connect(world.deploy::<Escrow>(other, "idle", escrow::run, ()));
    market.settle("x", 250).wait().unwrap();
    world.restore(market.hub, &world.backup(market.hub));
    market.connect(market.escrow);
    market.connect(world.deploy::<Escrow>(other, "third", escrow::run, ()));
}

#[test]
fn a_ledger_that_was_connected_before_replace_takes_no_leg_until_it_is_reopened() {
    for is_connected_again in [true, false] {
        let world = World::new();
        let (market, name) = after_a_loss(&world, true);
        let ledger = world.deploy::<Ledger>(market.hub, "ledger", ledger::run, ());
        ledger.open_accounts(1, 2, OPENING, None).wait().unwrap();
        let mandate = ledger.mandate("hub", any_terms()).wait().unwrap();
        let connect = || market.escrow.connect("north", mandate).wait().unwrap();
        let teller = connect();
        let legs = vec![Leg::new(teller, 1, -5), Leg::new(teller, 2, 5)];
        let pay = || market.escrow.settle(Settlement::new("y", legs.clone())).wait();
        market.escrow.replace(name).wait().unwrap();
        assert!(pay().unwrap_err().message().contains("has not been connected again"));

        if is_connected_again {
            connect();
        }
        market.escrow.reconciled().wait().unwrap();
        assert!(pay().unwrap_err().message().contains("`reopen`"));
        ledger.reopen().wait().unwrap();
        assert_eq!(pay().unwrap().outcome, Outcome::Committed);
    }
}

#[test]
fn an_heir_sends_no_direct_leg_to_a_ledger_that_may_have_been_replaced_too() {
    let world = World::new();
    let (mut market, name) = after_a_loss(&world, true);
    market.escrow.replace(&name).wait().unwrap();
    world.crash(market.banks[0]);
    [market.banks[0]] = world.kernels();
    let ledger = world.deploy::<Ledger>(market.banks[0], "ledger", ledger::run, ());
    ledger.open_accounts(1, 3, OPENING, None).wait().unwrap();
    (market.ledgers[0], market.tellers[0]) = (ledger, ledger.reference().cast());
    let spend_everything = || market.settle("y", OPENING).wait();
    assert!(spend_everything().unwrap_err().message().contains("`connect`"));

    market.connect_roots(market.escrow);
    ledger.adjust("x", 0, 1, -250, "lost", Some(name), None, Some(2)).wait().unwrap();
    market.escrow.reconciled().wait().unwrap();
    ledger.reopen().wait().unwrap();
    assert_eq!(spend_everything().unwrap().outcome, Outcome::Refunded);
    market.assert_nothing_frozen();
}

/// A second escrow connects the ledgers while the first runs, with a deal open. The first's kernel then vanishes.
fn with_a_spare(world: &World) -> (Market<'_>, String) {
    let first = Market::native(world);
    first.escrow.settle(Settlement { when: Some(first.condition("when")), ..first.swap("open", 5) });
    let (lost, name) = (first.hub, first.escrow.name().wait().unwrap());
    let market = first.with_another_escrow();
    let tellers = market.connect(market.escrow);
    world.crash(lost);
    (Market { tellers, ..market }, name)
}

#[test]
fn reconciled_has_a_replaced_escrows_holds_listed_as_connect_does() {
    let world = World::new();
    let (market, name) = with_a_spare(&world);
    market.escrow.replace(name).wait().unwrap();
    market.escrow.reconciled().wait().unwrap();
    assert_eq!(market.ledgers.map(|it| it.in_doubt(None, None).wait().unwrap().rows.len()), [1, 1]);
    assert_eq!(market.settle("x", 250).wait().unwrap().outcome, Outcome::Committed);
}

#[test]
fn an_escrow_that_is_restored_from_before_its_replace_is_refused_until_it_has_that_name_again() {
    let world = World::new();
    let (mut market, name) = with_a_spare(&world);
    let backup = world.backup(market.hub);
    let pay = |market: &mut Market| {
        market.escrow.replace(&name).wait().unwrap();
        market.tellers = market.connect(market.escrow);
        assert_eq!(market.settle("x", 250).wait().unwrap().outcome, Outcome::Committed);
        assert_eq!(market.balances(), [750, 1250]);
    };
    pay(&mut market);
    world.restore(market.hub, &backup);
    let mandates = market.ledgers.map(|ledger| ledger.mandate("hub", any_terms()).wait().unwrap());
    market.tellers = mandates.map(Ref::cast);
    assert!(market.escrow.connect("east", mandates[0]).wait().unwrap_err().message().contains(&name));
    assert!(market.settle("x", 250).wait().unwrap_err().message().contains("`connect`"));
    market.escrow.reconciled().wait().unwrap();
    market.settle("x", 250).wait().unwrap_err();
    pay(&mut market);
}

#[test]
fn a_connect_that_was_under_way_at_replace_does_not_count() {
    let world = World::new();
    let (market, name) = after_a_loss(&world, true);
    let [bank] = world.kernels();
    let ledger = world.deploy::<Ledger>(bank, "ledger", ledger::run, ());
    let mandate = ledger.mandate("hub", any_terms()).wait().unwrap();
    world.cut(market.hub, bank);
    let connecting = market.escrow.connect("north", mandate);
    world.run();
    market.escrow.replace(name).wait().unwrap();
    world.heal();
    assert!(connecting.wait().unwrap_err().message().contains("`connect` again"));
    market.escrow.connect("north", mandate).wait().unwrap();
    assert_eq!(market.alarms(bank), [("closed_ledger".to_owned(), 1)]);
}

#[test]
fn no_direct_leg_bars_the_repeat_of_a_replace_that_a_restore_has_undone() {
    let world = World::new();
    let (mut market, name) = after_a_loss(&world, true);
    let roots = market.tellers;
    let backup = world.backup(market.hub);
    market.escrow.replace(&name).wait().unwrap();
    market.connect(market.escrow);
    world.restore(market.hub, &backup);
    market.tellers = roots;
    assert!(market.settle("y", 1).wait().unwrap_err().message().contains("`connect`"));

    market.escrow.replace(&name).wait().unwrap();
    market.tellers = market.connect(market.escrow);
    assert_eq!(market.settle("x", 250).wait().unwrap().outcome, Outcome::Committed);
    assert_eq!(market.balances(), [750, 1250]);
}

#[test]
#[should_panic = "paid twice"]
fn known_issue_a_spare_that_is_not_given_the_lost_escrows_name_pays_its_id_again() {
    let world = World::new();
    let first = Market::native(&world);
    first.settle("x", 250).wait().unwrap();
    let lost = first.hub;
    let mut market = first.with_another_escrow();
    market.tellers = market.connect(market.escrow);
    world.wipe(lost);
    world.run();
    _ = market.settle("x", 250).wait();
    assert_eq!(market.balances(), [750, 1250], "paid twice");
}

#[test]
#[should_panic = "paid twice"]
fn known_issue_no_ledger_misses_an_undone_replace_that_came_straight_after_a_restore() {
    let world = World::new();
    let (mut market, name) = with_a_spare(&world);
    let backup = world.backup(market.hub);
    world.restore(market.hub, &backup);
    market.escrow.replace(&name).wait().unwrap();
    market.tellers = market.connect(market.escrow);
    market.settle("x", 250).wait().unwrap();
    world.restore(market.hub, &backup);
    market.tellers = market.connect(market.escrow);
    _ = market.settle("x", 250).wait();
    assert_eq!(market.balances(), [750, 1250], "paid twice");
}

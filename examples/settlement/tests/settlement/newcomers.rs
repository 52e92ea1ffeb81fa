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
        let refusals =
            [market.escrow.connect("east", mandate).wait().err(), market.settle("x", 250).wait().err()];
        assert!(
            refusals.iter().all(|it| it.as_ref().is_some_and(|it| it.message().contains(&name))),
            "{refusals:?}"
        );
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
        assert_eq!(market.settle("y", 1).wait().unwrap().outcome, Outcome::Committed);
        market.settle("x", 250).wait().unwrap_err();
        if is_the_ledgers_word {
            _ = market.ledgers.map(|it| it.admit(market.escrow.name().wait().unwrap()).wait().unwrap());
        } else {
            market.escrow.never_restored().wait().unwrap();
            market.connect(market.escrow);
        }
        assert_eq!(market.settle("x", 250).wait().unwrap().outcome, Outcome::Committed);
        assert_eq!(market.balances(), [499, 1501]);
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

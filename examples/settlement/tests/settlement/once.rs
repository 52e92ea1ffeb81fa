//! A ledger applies each leg once, by any route.

use super::{lost_disks::commit_one_leg, repeats::forgetful, *};

/// The escrow has forgotten `x`, which has been paid at the first ledger and is on hold at the second.
fn forgetful_half_way(world: &World) -> Market<'_> {
    let market = Market::native(world);
    let backup = world.backup(market.hub);
    let first_try = commit_one_leg(&market);
    world.restore(market.hub, &backup);
    world.heal();
    // Its client tries again before the operator has done anything, and must not hear of a refund.
    assert!(first_try.wait().unwrap_err().message().ends_with("has not been connected again"));
    market.connect(market.escrow);
    market
}

#[test]
fn adjust_does_not_apply_a_leg_that_is_in_the_statement_or_on_hold() {
    let world = World::new();
    let market = Market::native(&world);
    let name = market.escrow.name().wait().unwrap();
    let settling = commit_one_leg(&market);
    for escrow in [None, Some(name)] {
        assert_eq!(market.ledgers[0].adjust("x", 0, 1, -250, "again", &escrow, None, None).wait(), Ok(4));
        assert!(market.ledgers[0].adjust("x", 0, 1, -251, "typo", &escrow, None, None).wait().is_err());
        let error =
            market.ledgers[1].adjust("x", 1, 2, 250, "early", &escrow, None, None).wait().unwrap_err();
        assert_eq!(error.message(), "leg 1 of `x` is on hold, as hold 1");
    }
    let misspelt =
        market.ledgers[0].adjust("x", 0, 1, -250, "again", Some("hbu".to_owned()), None, None).wait();
    assert!(misspelt.unwrap_err().message().ends_with("check the name"));
    world.heal();
    settling.wait().unwrap();
    assert_eq!(market.balances(), [750, 1250]);
}

#[test]
fn a_restored_escrow_that_repeats_a_settlement_learns_that_it_was_committed() {
    for direct in [false, true] {
        let world = World::new();
        let mut market = Market::native(&world);
        let backup = world.backup(market.hub);
        market.settle("x", 250).wait().unwrap();
        world.restore(market.hub, &backup);
        world.run();
        // Under another name, or with none, it is still the same escrow's leg.
        let mandates = market.ledgers.map(|ledger| ledger.mandate("other", any_terms()).wait().unwrap());
        let tellers = [0, 1].map(|side| market.escrow.connect(NAMES[side], mandates[side]).wait().unwrap());
        market.tellers = if direct { mandates.map(Ref::cast) } else { tellers };

        let status = market.settle("x", 250).wait().unwrap();
        assert_eq!((status.outcome, status.applied), (Outcome::Committed, true));
        assert_eq!(market.settle("y", 1).wait().unwrap().outcome, Outcome::Committed);
        assert_eq!(market.balances(), [749, 1251]);
        market.assert_nothing_frozen_once_reconciled();
    }
}

#[test]
fn a_repeat_with_its_legs_in_another_order_does_not_pay_again() {
    for payee in [0, 1] {
        let world = World::new();
        let market = Market::native(&world);
        let backup = world.backup(market.hub);
        let mut legs = vec![Leg::new(market.tellers[0], 1, -250), Leg::new(market.tellers[payee], 2, 250)];
        market.escrow.settle(Settlement::new("x", legs.clone())).wait().unwrap();
        world.restore(market.hub, &backup);
        market.connect(market.escrow);

        legs.reverse();
        for _ in 0..2 {
            let status = market.escrow.settle(Settlement::new("x", legs.clone())).wait().unwrap();
            assert_eq!((status.outcome, market.balances()[0]), (Outcome::Committed, 750));
        }
        // `outcomes` has the legs where the ledgers have them, so putting them all back moves nothing.
        let listed = market.escrow.outcomes(None, None, None).wait().unwrap().rows.pop().unwrap().legs;
        for (Posting { leg, account, amount, .. }, side) in listed.into_iter().zip([0, payee]) {
            market.ledgers[side].adjust("x", leg, account, amount, "again", None, None, None).wait().unwrap();
        }
        market.assert_nothing_frozen_once_reconciled();
    }
}

#[test]
fn a_repeat_in_another_order_does_not_double_holds_that_the_lost_history_left() {
    let world = World::new();
    let market = forgetful_half_way(&world);

    let mut repeat = market.swap("x", 250);
    repeat.legs.reverse();
    assert!(market.escrow.settle(repeat).wait().unwrap_err().message().contains("still on hold"));
    assert_eq!((market.open_holds(1), market.balances()), (1, [750, 1000]));
}

#[test]
fn a_forgotten_id_with_one_old_leg_and_one_new_makes_no_money() {
    let world = World::new();
    let market = forgetful(&world);

    let legs = vec![Leg::new(market.tellers[0], 1, -250), Leg::new(market.tellers[0], 3, 250)];
    assert!(
        market
            .escrow
            .settle(Settlement::new("x", legs))
            .wait()
            .unwrap_err()
            .message()
            .contains("are not these")
    );
    assert_eq!(market.balances(), [750, 1250]);
    market.assert_nothing_frozen_once_reconciled();
}

#[test]
fn a_repeat_does_not_double_a_hold_that_the_lost_history_left() {
    let world = World::new();
    let market = forgetful_half_way(&world);

    assert!(market.settle("x", 250).wait().unwrap_err().message().contains("still on hold"));
    market.ledgers[1].resolve(1, Decision::Commit, "leg 0 was paid").wait().unwrap();
    assert_eq!(market.settle("x", 250).wait().unwrap().outcome, Outcome::Committed);
    assert_eq!(market.balances(), [750, 1250]);
    market.assert_nothing_frozen_once_reconciled();
}

#[test]
fn a_payees_refusal_does_not_make_a_refund_of_what_was_paid() {
    let world = World::new();
    let market = forgetful(&world);
    // A ledger that had no part in it declines at once, and the payer's answers later.
    let third = world.deploy::<Ledger>(market.hub, "third", ledger::run, ());
    third.reopen().wait().unwrap();
    let mut repeat = market.swap("x", 250);
    repeat.legs[1].ledger = market.escrow.connect("third", third.reference().cast()).wait().unwrap();
    world.cut(market.hub, market.banks[0]);
    let settling = market.escrow.settle(repeat);
    world.run();
    world.heal();
    settling.wait().unwrap_err();
    assert_eq!((market.outcome("x"), market.balances()), (None, [750, 1250]));
}

#[test]
fn two_payers_equal_ids_do_not_collide_even_after_a_restore() {
    let world = World::new();
    let market = Market::native(&world);
    let second = world.deploy::<Escrow>(market.hub, "second", escrow::run, ());
    let tellers = market.connect(second);
    let backup = world.backup(market.banks[1]);
    let swap = |id| Settlement::new(id, vec![Leg::new(tellers[0], 3, -100), Leg::new(tellers[1], 2, 100)]);
    for settling in [market.settle("x", 100), second.settle(swap("x"))] {
        assert_eq!(settling.wait().unwrap().outcome, Outcome::Committed);
    }
    assert_eq!(market.balances(), [900, 1200]);

    world.restore(market.banks[1], &backup);
    let ledger = market.ledgers[1];
    assert!(
        ledger
            .adjust("x", 1, 2, 100, "whose?", None, None, None)
            .wait()
            .unwrap_err()
            .message()
            .starts_with("several")
    );
    for escrow in [market.escrow, second, market.escrow, second] {
        ledger
            .adjust("x", 1, 2, 100, "lost", Some(escrow.name().wait().unwrap()), None, None)
            .wait()
            .unwrap();
        market.connect(escrow);
    }
    ledger.reopen().wait().unwrap();
    for settling in [market.settle("y", 100), second.settle(swap("y"))] {
        assert_eq!(settling.wait().unwrap().outcome, Outcome::Committed);
    }
    assert_eq!(market.balances(), [800, 1400]);
    market.assert_nothing_frozen();
}

#[test]
fn a_ledgers_word_that_an_id_was_paid_counts_for_more_than_an_escrows_that_it_has_forgotten_nothing() {
    let world = World::new();
    let market = Market::native(&world);
    let name = Some(market.escrow.name().wait().unwrap());
    for (id, escrow, outcome) in [("its own", name, Some(Outcome::Committed)), ("anyone's", None, None)] {
        for (leg, account, amount) in [(0, 1, -5), (1, 2, 5)] {
            let ledger = market.ledgers[leg as usize];
            ledger.adjust(id, leg, account, amount, "by hand", &escrow, None, Some(2)).wait().unwrap();
        }
        assert_eq!(market.settle(id, 5).wait().ok().map(|status| status.outcome), outcome);
    }
    assert_eq!(market.balances(), [990, 1010]);
}

#[test]
fn ids_of_every_form_are_told_apart_shown_as_given_and_paid_once() {
    let world = World::new();
    let market = Market::native(&world);
    let (backup, name) = (world.backup(market.hub), market.escrow.name().wait().unwrap());
    let near = [UUID.to_uppercase(), UUID.replace('-', ""), format!("{UUID}0"), UUID[..16].to_owned()];
    let ids: Vec<_> = near.into_iter().chain([UUID, "a", "a\0"].map(str::to_owned)).collect();
    world.cut(market.hub, market.banks[1]);
    let settling: Vec<_> = ids.iter().map(|id| market.settle(id, 1)).collect();
    world.run();
    let holds = market.ledgers[0].holds(None, None).wait().unwrap().rows;
    assert!(
        holds.iter().map(|hold| (&hold.id, hold.escrow.as_ref())).eq(ids.iter().map(|id| (id, Some(&name))))
    );
    world.heal();
    settling.into_iter().for_each(|it| assert_eq!(it.wait().unwrap().outcome, Outcome::Committed));
    let outcomes = market.escrow.outcomes(None, None, None).wait().unwrap().rows;
    assert!(outcomes[1..].iter().map(|row| &row.id).eq(&ids));

    world.restore(market.hub, &backup);
    market.connect(market.escrow);
    for (id, entry) in ids.iter().zip(&statement(market.ledgers[0])[3..]) {
        assert_eq!((entry.id.as_ref(), entry.escrow.as_ref()), (Some(id), Some(&name)));
        assert_eq!(market.settle(id, 1).wait().unwrap().outcome, Outcome::Committed);
        assert_eq!(market.escrow.status(id).wait().unwrap().unwrap().id, *id);
        assert_eq!(
            market.ledgers[0].adjust(id, 0, 1, -1, "again", None, None, None).wait(),
            Ok(entry.number)
        );
    }
    assert_eq!(market.balances(), [993, 1007]);
    market.assert_nothing_frozen_once_reconciled();
}

#[test]
fn one_witness_may_give_several_names_and_each_has_its_own_legs() {
    let world = World::new();
    let market = Market::native(&world);
    let (ledger, witness) = (market.ledgers[0], market.escrow.reference().cast());
    let reserve = |name: Option<&str>| {
        ledger
            .reserve(UUID, 0, 1, 1, witness, None, name.map(str::to_owned), None, None, Some(2))
            .wait()
            .is_ok()
    };
    let names = [Some("a"), Some("b"), None, Some("a"), Some("b"), Some("")];
    assert_eq!(names.map(reserve), [true, true, false, false, false, false]);
    let holds = ledger.holds(None, None).wait().unwrap().rows;
    assert!(holds.iter().map(|hold| hold.escrow.as_deref()).eq(names.into_iter().take(2)));
}

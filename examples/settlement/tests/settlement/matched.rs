//! Matched instructions: each party instructs its own ledger.

use std::time::Duration;

use vatkeep_settlement::ledger::{Clerk, ClerkCalls, Instructed, Instruction, NamedLeg};

use super::*;

struct Parties<'w>(Market<'w>, [Remote<'w, Clerk>; 2]);

fn clerk<'w>(market: &Market<'w>, side: usize, name: &str) -> Remote<'w, Clerk> {
    let matcher = market.escrow.matcher(name).wait().unwrap();
    market.world.remote(market.ledgers[side].clerk("hub", matcher, Accounts::range(1, 2)).wait().unwrap())
}

fn instruction(leg: usize, amount: i64) -> Instruction {
    let legs = [(0, 1, -amount), (1, 2, amount)].map(|(side, account, amount): (usize, _, _)| NamedLeg {
        ledger: NAMES[side].into(),
        account,
        amount,
    });
    Instruction { id: "x".into(), legs: legs.into(), leg: leg as u32, timeout_ms: None }
}

impl<'w> Parties<'w> {
    fn new(world: &'w World) -> Self {
        let market = Market::native(world);
        let clerks = [0, 1].map(|side| clerk(&market, side, NAMES[side]));
        Self(market, clerks)
    }

    fn instruct(&self, side: usize, amount: i64) -> Pending<'w, Instructed> {
        self.1[side].instruct(instruction(side, amount))
    }

    #[track_caller]
    fn assert_ended(&self, calls: [Pending<'w, Instructed>; 2]) -> Outcome {
        let [outcome, other] = calls.map(|call| call.wait().map_or(Outcome::Refunded, |it| it.outcome));
        assert_eq!(outcome, other);
        let moved = if outcome == Outcome::Committed { 250 } else { 0 };
        assert_eq!(self.0.balances(), [OPENING - moved, OPENING + moved]);
        self.0.assert_nothing_frozen();
        assert_eq!(self.0.escrow.status("x").wait().unwrap().unwrap().outcome, outcome);
        outcome
    }
}

#[test]
fn a_crash_of_any_kernel_at_any_step_changes_no_match() {
    for (victim, steps) in (0..3).flat_map(|victim| (0..20).map(move |steps| (victim, steps))) {
        let world = World::new();
        let parties = Parties::new(&world);
        let calls = [0, 1].map(|side| parties.instruct(side, 250));
        (0..steps).for_each(|_| _ = world.step());
        world.crash_and_restart([parties.0.hub, parties.0.banks[0], parties.0.banks[1]][victim]);
        assert_eq!(parties.assert_ended(calls), Outcome::Committed);
    }
}

#[test]
fn a_cut_at_any_step_frees_the_other_party_and_half_applies_no_match() {
    let mut outcomes = Vec::new();
    for steps in 0..20 {
        let world = World::new();
        let parties = Parties::new(&world);
        let calls = [0, 1].map(|side| parties.instruct(side, 250));
        (0..steps).for_each(|_| _ = world.step());
        world.cut(parties.0.hub, parties.0.banks[1]);
        world.advance(Duration::from_secs(61));
        assert_eq!(parties.0.open_holds(0), 0);
        world.heal();
        outcomes.push(parties.assert_ended(calls));
    }
    outcomes.dedup();
    assert_eq!(outcomes, [Outcome::Refunded, Outcome::Committed]);
}

#[test]
fn an_offer_on_other_terms_or_from_another_ledger_is_not_counted() {
    let world = World::new();
    let parties = Parties::new(&world);
    let payee = parties.instruct(1, 250);
    world.run();
    let reason = |call: Pending<'_, Instructed>| call.wait().unwrap().reason.unwrap();
    assert!(reason(parties.instruct(0, 1)).ends_with("other ledgers, accounts or amounts"));
    let hasty = Instruction { timeout_ms: Some(1000), ..instruction(0, 250) };
    assert!(reason(parties.1[0].instruct(hasty)).ends_with("another timeout"));
    assert!(reason(parties.1[1].instruct(instruction(0, 250))).ends_with("this ledger is `west`"));
    let mut theft = instruction(0, 250);
    theft.legs[0].account = 3;
    assert!(parties.1[0].instruct(theft).wait().unwrap_err().message().contains("may not debit"));
    let mut unbalanced = Instruction { id: "y".into(), ..instruction(0, 250) };
    unbalanced.legs[1].amount += 1;
    assert!(reason(parties.1[0].instruct(unbalanced)).contains("add up to zero"));
    assert_eq!(parties.assert_ended([parties.instruct(0, 250), payee]), Outcome::Committed);
}

#[test]
fn a_matched_id_pays_once_by_either_route_and_can_be_pruned() {
    let world = World::new();
    let parties = Parties::new(&world);
    parties.assert_ended([0, 1].map(|side| parties.instruct(side, 250)));
    let market = &parties.0;
    assert_eq!(parties.instruct(0, 250).wait().unwrap_err().data(), Some(ledger::Earlier::Applied(4)));
    assert_eq!(market.settle("x", 250).wait().unwrap().outcome, Outcome::Committed);
    let page = market.escrow.outcomes(None, None, None).wait().unwrap();
    assert_eq!((page.rows[1].outcome, page.rows[1].legs.len()), (Outcome::Committed, 2));
    assert!(market.escrow.prune(page.next.unwrap()).wait().unwrap().done);
    assert_eq!(market.balances(), [750, 1250]);
}

#[test]
fn an_offer_whose_escrow_goes_back_to_a_backup_stays_on_hold_and_is_never_matched_again() {
    let world = World::new();
    let parties = Parties::new(&world);
    let market = &parties.0;
    let payer = parties.instruct(0, 250);
    world.run();
    world.restore(market.hub, &world.backup(market.hub));
    assert!(payer.wait().unwrap_err().message().starts_with("hold 1 is in doubt"));
    assert_eq!(market.ledgers[0].in_doubt(None, None).wait().unwrap().rows.len(), 1);

    market.connect(market.escrow);
    let payee = clerk(market, 1, NAMES[1]).instruct(instruction(1, 250)).wait().unwrap();
    assert_eq!(payee.outcome, Outcome::Refunded);
    market.ledgers[0].resolve(1, Decision::Release, "in no statement").wait().unwrap();
    market.assert_nothing_frozen();
}

#[test]
fn a_ledger_that_goes_back_to_before_its_offer_left_does_not_release_a_committed_leg() {
    let world = World::new();
    let parties = Parties::new(&world);
    let market = &parties.0;
    world.cut(market.hub, market.banks[0]);
    let calls = [0, 1].map(|side| parties.instruct(side, 250));
    world.run();
    let backup = world.backup(market.banks[0]);
    world.heal();
    assert_eq!(parties.assert_ended(calls), Outcome::Committed);

    world.restore(market.banks[0], &backup);
    world.advance(Duration::from_secs(120));
    assert_eq!(market.ledgers[0].in_doubt(None, None).wait().unwrap().rows.len(), 1);
}

#[test]
fn an_open_instruction_outlives_its_clerk_and_its_mandate_and_no_new_one_is_taken() {
    let world = World::new();
    let parties = Parties::new(&world);
    let market = &parties.0;
    let (payer, other) = (parties.instruct(0, 250), clerk(market, 0, NAMES[0]));
    world.run();
    market.ledgers[0].revoke_clerk(parties.1[0].reference()).wait().unwrap();
    market.ledgers[0].revoke_mandate("hub").wait().unwrap();
    for clerk in [parties.1[0], other] {
        clerk.instruct(Instruction { id: "y".into(), ..instruction(0, 1) }).wait().unwrap_err();
    }
    assert_eq!(parties.assert_ended([payer, parties.instruct(1, 250)]), Outcome::Committed);
}

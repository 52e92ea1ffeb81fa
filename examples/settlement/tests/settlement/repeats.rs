//! A restored escrow says "refunded" only once a ledger has told it that the ID was not paid before.

use std::time::Duration;

use vatkeep_testkit::admin::Command;

use super::*;

/// The escrow has forgotten that it paid `x`.
pub fn forgetful(world: &World) -> Market<'_> {
    let market = Market::native(world);
    let backup = world.backup(market.hub);
    assert_eq!(market.settle("x", 250).wait().unwrap().outcome, Outcome::Committed);
    world.restore(market.hub, &backup);
    market.connect(market.escrow);
    market
}

impl Market<'_> {
    pub fn outcome(&self, id: &str) -> Option<Outcome> {
        self.escrow.status(id).wait().unwrap().map(|status| status.outcome)
    }

    pub fn cut_off_the_hub(&self) {
        self.banks.iter().for_each(|&bank| self.world.cut(self.hub, bank));
    }
}

#[test]
fn a_repeat_of_a_paid_id_that_reaches_no_ledger_is_never_refunded() {
    let world = World::new();
    let market = forgetful(&world);
    market.cut_off_the_hub();
    let repeat = market.settle("x", 250);
    world.advance(Duration::from_secs(90));
    assert_eq!(market.outcome("x"), Some(Outcome::Pending));
    world.heal();
    assert_eq!(repeat.wait().unwrap().outcome, Outcome::Committed);
    assert_eq!(market.balances(), [750, 1250]);
    market.assert_nothing_frozen_once_reconciled();
}

#[test]
fn a_repeat_whose_condition_fails_first_waits_for_the_ledgers() {
    let world = World::new();
    let market = forgetful(&world);
    market.cut_off_the_hub();
    let when = Some(market.condition("keeper"));
    let settling = ["x", "new"].map(|id| market.escrow.settle(Settlement { when, ..market.swap(id, 250) }));
    world.advance(Duration::from_secs(2 * 3600));
    assert_eq!(["x", "new"].map(|id| market.outcome(id)), [Some(Outcome::Pending); 2]);
    world.heal();
    assert_eq!(settling.map(|it| it.wait().unwrap().outcome), [Outcome::Committed, Outcome::Refunded]);
    assert_eq!(market.balances(), [750, 1250]);
    market.assert_nothing_frozen_once_reconciled();
}

#[test]
fn a_repeat_that_the_ledgers_decline_without_looking_is_refused() {
    let world = World::new();
    let market = forgetful(&world);
    _ = market.ledgers.map(|ledger| ledger.revoke_mandate("hub").wait().unwrap());
    market.settle("x", 250).wait().unwrap_err();
    assert_eq!(market.outcome("x"), None);
    market.assert_nothing_frozen_once_reconciled();
}

#[test]
fn a_restored_ledger_does_not_vouch_for_a_repeat() {
    let world = World::new();
    let market = Market::native(&world);
    let backups = [market.hub, market.banks[0]].map(|kernel| (kernel, world.backup(kernel)));
    market.settle("x", 250).wait().unwrap();
    backups.iter().for_each(|(kernel, backup)| world.restore(*kernel, backup));
    market.connect(market.escrow);
    world.cut(market.hub, market.banks[1]);
    let repeat = market.settle("x", 250);
    world.run();
    world.heal();
    assert_eq!(
        repeat.wait().unwrap_err().message(),
        "a ledger has met an earlier `x`, whose legs, as the ledgers have them now, are not these; this try moved nothing"
    );
    assert_eq!((market.outcome("x"), market.balances()), (None, [1000, 1250]));
    assert_eq!([0, 1].map(|side| market.open_holds(side)), [0, 0]);
    assert_eq!(market.alarms(market.hub), [("unreconciled".to_owned(), 1)]);
}

#[test]
fn a_repeat_whose_legs_are_not_one_for_one_those_that_were_paid_is_refused() {
    let world = World::new();
    let market = Market::native(&world);
    let backup = world.backup(market.hub);
    let leg = |side: usize, account, amount| Leg::new(market.tellers[side], account, amount);
    let paid = [leg(0, 1, -5), leg(0, 2, 5), leg(1, 1, -7), leg(1, 2, 7)];
    let settle = |legs: &[&[Leg]]| market.escrow.settle(Settlement::new("x", legs.concat())).wait();
    settle(&[&paid]).unwrap();
    world.restore(market.hub, &backup);
    market.connect(market.escrow);

    let (first, other_payee, more) = (&paid[..2], [leg(1, 3, 5)], [leg(1, 1, -8), leg(1, 2, 8)]);
    for legs in
        [&[&paid[..], &paid][..], &[first, first], &[first], &[&paid[..1], &other_payee], &[first, &more]]
    {
        assert!(settle(legs).unwrap_err().message().contains("are not these"));
        assert_eq!(market.outcome("x"), None);
    }
    assert_eq!(settle(&[&paid]).unwrap().outcome, Outcome::Committed);
    assert_eq!(market.balances(), [995, 1007]);
    market.assert_nothing_frozen_once_reconciled();
}

#[test]
fn a_paid_repeat_is_committed_though_one_of_its_reserves_was_withdrawn() {
    let world = World::new();
    let market = forgetful(&world);
    world.cut(market.hub, market.banks[1]);
    let repeat = market.settle("x", 250);
    world.advance(Duration::from_secs(90));
    world.heal();
    assert_eq!(repeat.wait().unwrap().outcome, Outcome::Committed);
    market.assert_nothing_frozen_once_reconciled();
}

#[test]
fn a_repeat_that_is_cancelled_before_any_answer_is_in_doubt() {
    let world = World::new();
    let market = forgetful(&world);
    market.cut_off_the_hub();
    let repeat = market.settle("x", 250);
    world.run();
    world.admin(market.hub, Command::CancelCall { id: world.suspended_calls(market.hub)[0].id }).unwrap();
    let status = repeat.wait().unwrap();
    assert_eq!((status.outcome, status.in_doubt), (Outcome::Pending, vec![0, 1]));
}

#[test]
fn one_ledgers_answer_is_enough_to_refund_a_new_id_and_free_its_money() {
    let world = World::new();
    let market = forgetful(&world);
    world.cut(market.hub, market.banks[1]);
    let settling = [market.settle("too much", 5000), market.settle("too late", 1)];
    world.run();
    assert_eq!(market.outcome("too much"), Some(Outcome::Refunded));
    world.advance(Duration::from_secs(61));
    assert_eq!((market.outcome("too late"), market.open_holds(0)), (Some(Outcome::Refunded), 0));
    world.heal();
    assert_eq!(settling.map(|it| it.wait().unwrap().applied), [true; 2]);
    market.assert_nothing_frozen_once_reconciled();
}

/// The second ledger's half of an exchange with direct legs is lost, and so is the escrow's record of it.
fn repeat_the_surviving_half(
    market: &Market<'_>,
    once_restored: impl Fn(),
) -> Result<Status, vatkeep_sdk::Error> {
    let exchange = |ledgers: &[Remote<'_, Ledger>]| {
        let mandates = ledgers.iter().map(|ledger| ledger.mandate("hub", any_terms()).wait().unwrap());
        let legs = mandates.flat_map(|mandate| [Leg::new(mandate, 1, -5), Leg::new(mandate, 2, 5)]);
        market.escrow.settle(Settlement::new("x", legs.collect())).wait()
    };
    let backups = [market.hub, market.banks[1]].map(|kernel| (kernel, market.world.backup(kernel)));
    market.connect(market.escrow);
    assert_eq!(exchange(&market.ledgers).unwrap().outcome, Outcome::Committed);
    backups.iter().for_each(|(kernel, backup)| market.world.restore(*kernel, backup));
    once_restored();
    market.connect(market.escrow);
    exchange(&market.ledgers[..1])
}

#[test]
fn the_surviving_half_of_an_exchange_with_direct_legs_does_not_pass_for_the_whole() {
    let world = World::new();
    let market = Market::direct(&world, escrow::run, ledger::run);
    assert!(repeat_the_surviving_half(&market, || ()).unwrap_err().message().contains("are not these"));
    let lines = statement(market.ledgers[0]).into_iter().filter(|line| line.id.is_some());
    assert_eq!(lines.map(|line| line.legs).collect::<Vec<_>>(), [Some(4); 2]);
}

#[test]
fn a_pair_that_only_this_version_settled_is_known_to_be_whole_while_another_ledger_is_closed() {
    let world = World::new();
    let market = Market::native(&world);
    let backups = [market.hub, market.banks[1]].map(|kernel| (kernel, world.backup(kernel)));
    let pay = || {
        let mandate = market.ledgers[0].mandate("hub", any_terms()).wait().unwrap();
        let legs = vec![Leg::new(mandate, 1, -5), Leg::new(mandate, 2, 5)];
        assert_eq!(
            market.escrow.settle(Settlement::new("x", legs)).wait().unwrap().outcome,
            Outcome::Committed
        );
    };
    pay();
    backups.iter().for_each(|(kernel, backup)| world.restore(*kernel, backup));
    market.connect(market.escrow);
    pay();
    assert_eq!(market.balances()[0], OPENING - 5);
}

#[test]
fn step_4_brings_back_what_an_escrow_has_from_a_history_that_was_given_up() {
    let world = World::new();
    let market = Market::native(&world);
    let before = [market.hub, market.banks[0], market.banks[1]].map(|kernel| (kernel, world.backup(kernel)));
    market.settle("x", 250).wait().unwrap();
    let after = world.backup(market.hub);
    before.iter().for_each(|(kernel, backup)| world.restore(*kernel, backup));
    _ = market.ledgers.map(|ledger| ledger.force_reopen().wait().unwrap());
    world.restore(market.hub, &after);
    market.connect(market.escrow);
    assert_eq!((market.outcome("x"), market.balances()), (Some(Outcome::Committed), [1000, 1000]));

    let legs = market.escrow.outcomes(None, None, None).wait().unwrap().rows.pop().unwrap().legs;
    for (Posting { leg, account, amount, .. }, ledger) in legs.into_iter().zip(market.ledgers) {
        ledger.adjust("x", leg, account, amount, "lost", None, None, Some(2)).wait().unwrap();
    }
    assert_eq!(market.balances(), [750, 1250]);
    market.assert_nothing_frozen_once_reconciled();
}

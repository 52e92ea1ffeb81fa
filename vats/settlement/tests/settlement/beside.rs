//! An escrow that shares its kernel with a ledger, so that one lost disk takes both.

use std::time::Duration;

use vatkeep_settlement::escrow::WaitUntil;

use crate::{
    conditions::{Conditions, ConditionsCalls},
    recovery::*,
    *,
};

/// The escrow is beside the first ledger.
pub fn beside(world: &World) -> Enrolled<'_> {
    deploy_beside(world, escrow::run, ledger::run)
}

pub fn beside_in_0_6(world: &World) -> Enrolled<'_> {
    deploy_beside(world, ESCROW_0_6, LEDGER_0_6)
}

fn deploy_beside(world: &World, escrow: impl Program + Copy, ledger: impl Program + Copy) -> Enrolled<'_> {
    let mut market = Market::deployed(world, escrow, ledger);
    market.hub = market.banks[0];
    market.escrow = world.deploy(market.hub, "escrow", escrow, ());
    market.tellers = market.connect(market.escrow);
    Enrolled::of(market)
}

impl<'w> Market<'w> {
    /// Sends a deal, and returns the new vat that has its `when`.
    pub fn offer(&self, settlement: Settlement, keeper: &str) -> Remote<'w, Conditions> {
        let keeper = self.world.deploy::<Conditions>(self.hub, keeper, conditions::run, ());
        self.escrow.settle(Settlement { when: Some(keeper.open().wait().unwrap().0), ..settlement });
        keeper
    }

    pub fn is_funded(&self, id: &str) -> bool {
        self.world.run();
        self.escrow.status(id).wait().unwrap().is_some_and(|it| it.funded)
    }

    pub fn cut_after(&self, steps: usize) {
        (0..steps).for_each(|_| _ = self.world.step());
        self.world.cut(self.hub, self.banks[1]);
        self.world.advance(Duration::from_secs(2));
    }
}

#[test]
fn an_outcome_stands_though_the_link_is_cut_at_any_step_and_the_disk_is_then_lost() {
    for amount in [10, 5000] {
        let mut said = 0;
        for steps in 0..12 {
            let world = World::new();
            let market = beside(&world);
            let backups = back_up(&world, &[market.hub]);
            market.escrow.settle(Settlement { wait_until: WaitUntil::Decided, ..market.swap("x", amount) });
            market.cut_after(steps);
            let outcome = market.outcome("x");
            restore(&world, &backups);
            world.heal();
            world.advance(A_WHILE);
            if outcome != Some(Outcome::Pending) {
                assert_eq!(market.outcome("x"), outcome, "{amount}, {steps}");
                said += 1;
            }
            market.assert_nothing_frozen();
        }
        assert!((1..12).contains(&said));
    }
}

#[test]
fn a_refund_that_a_revoked_mandate_cannot_store_is_an_error() {
    let world = World::new();
    let market = beside(&world);
    market.ledgers[1].revoke_mandate("hub").wait().unwrap();
    market.refuses("x", Cause::NotAllowed);
    market.assert_nothing_frozen();
}

#[test]
fn a_credit_beside_the_escrow_is_shown_only_once_no_lost_disk_can_undo_it() {
    let mut shown = Vec::new();
    for steps in 0..12 {
        let world = World::new();
        let market = beside(&world);
        let backups = back_up(&world, &[market.hub]);
        market.settle("x", -10);
        market.cut_after(steps);
        shown.push(market.balances()[0]);
        restore(&world, &backups);
        world.heal();
        world.advance(A_WHILE);
        assert!(market.balances()[0] >= shown[steps], "{steps}");
        market.assert_nothing_frozen();
    }
    assert_eq!((shown[0], shown[11]), (1000, 1010));
}

#[test]
fn holds_alone_commit_nothing_after_the_timeout() {
    let world = World::new();
    let market = Enrolled::new(&world);
    let backups = back_up(&world, &[market.hub]);
    for steps in 0..8 {
        let terms = market.swap(&steps.to_string(), 10);
        market.escrow.settle(Settlement { wait_until: WaitUntil::Decided, timeout_ms: Some(3000), ..terms });
        (0..steps).for_each(|_| _ = world.step());
        market.cut_off_the_hub();
        restore(&world, &backups);
        let (before, is_only_held) =
            (market.balances(), [market.open_holds(0), market.open_holds(1)] == [1, 1]);
        world.heal();
        world.advance(A_WHILE);
        if is_only_held {
            assert_eq!(market.balances(), before);
            return market.assert_nothing_frozen();
        }
    }
    panic!("no step left both ledgers holding");
}

#[test]
fn a_deal_that_was_called_funded_outlasts_losses_in_turn() {
    let mut funded = 0;
    for (steps, is_in_backup) in (0..12).flat_map(|it| [(it, false), (it, true)]) {
        let world = World::new();
        let market = beside(&world);
        let (early, of_payee) = (back_up(&world, &[market.hub]), back_up(&world, &[market.banks[1]]));
        let first = market.offer(market.swap("deal", 1000), "first");
        market.cut_after(steps);
        if !market.is_funded("deal") {
            continue;
        }
        world.heal();
        let late = back_up(&world, &[market.hub]);
        let own = if is_in_backup { &late } else { &early };
        for backups in [own, &of_payee, own] {
            restore(&world, backups);
            assert!(market.is_funded("deal"), "{steps}, {is_in_backup}");
            assert_eq!(market.ledgers[0].balance(1).wait().unwrap().held, 1000);
        }
        let keeper = if is_in_backup { first } else { market.offer(market.swap("deal", 1000), "second") };
        keeper.fulfil(Vec::new()).wait().unwrap();
        world.run();
        assert_eq!(market.balances(), [0, 2000]);
        market.assert_nothing_frozen();
        funded += 1;
    }
    assert!(funded > 0);
}

#[test]
fn a_deal_that_only_the_lost_ledger_had_declined_is_not_revived() {
    for steps in 0..8 {
        let world = World::new();
        let market = beside(&world);
        let backups = back_up(&world, &[market.hub]);
        market.ledgers[0].freeze(1, None).wait().unwrap();
        market.offer(market.swap("deal", 10), "keeper");
        market.cut_after(steps);
        restore(&world, &backups);
        world.heal();
        world.advance(A_WHILE);
        market.assert_nothing_frozen();
    }
}

#[test]
fn a_deal_whose_money_was_freed_gives_way_to_the_one_that_took_it() {
    let world = World::new();
    let market = beside(&world);
    let [far] = world.kernels();
    let third = world.deploy::<Ledger>(far, "ledger", ledger::run, ());
    third.open_accounts(1, 1, 0, None).wait().unwrap();
    let teller = market.escrow.connect("third", third.reference().cast()).wait().unwrap();
    let backups = back_up(&world, &[market.hub]);
    let keeper = market.offer(market.swap("old", 1000), "first");
    assert!(market.is_funded("old"));
    world.cut(market.hub, market.banks[1]);
    keeper.refuse().wait().unwrap();
    world.advance(Duration::from_secs(1));
    let legs = vec![Leg::new(market.tellers[0], 1, -1000), Leg::new(teller, 1, 1000)];
    market.offer(Settlement::new("new", legs), "second");
    assert!(market.is_funded("new"));

    restore(&world, &backups);
    world.heal();
    world.advance(A_WHILE);
    assert_eq!((market.outcome("old"), market.is_funded("new")), (Some(Outcome::Refunded), true));
    assert!(market.ledgers[0].conflicts(None, None).wait().unwrap().rows.is_empty());
}

/// The first ledger pays one to each of `legs` accounts, at the second and at these others.
pub fn wide<'w>(
    market: &Enrolled<'w>,
    others: &[Kernel],
    legs: usize,
) -> (Settlement, Vec<Remote<'w, Ledger>>) {
    let (mut ledgers, mut tellers) = (vec![market.ledgers[1]], vec![market.tellers[1]]);
    for (name, &kernel) in others.iter().enumerate() {
        let ledger = market.world.deploy::<Ledger>(kernel, &format!("l{name}"), ledger::run, ());
        market.enrol(ledger, None);
        ledger.open_accounts(1, 1, OPENING, None).wait().unwrap();
        tellers.push(market.escrow.connect(name.to_string(), ledger.reference().cast()).wait().unwrap());
        ledgers.push(ledger);
    }
    let credits = tellers.iter().cycle().take(legs).map(|&teller| Leg::new(teller, 1, 1));
    let legs = [Leg::new(market.tellers[0], 1, -(legs as i64))].into_iter().chain(credits);
    (Settlement::new("wide", legs.collect()), ledgers)
}

#[test]
fn any_one_ledger_of_a_wide_settlement_gives_it_back_to_all() {
    let world = World::new();
    let (market, others) = (beside(&world), world.kernels::<4>());
    let (settlement, ledgers) = wide(&market, &others, 5);
    let backups = back_up(&world, &[&market.banks, &others[1..]].concat());
    assert!(market.escrow.settle(settlement).wait().unwrap().applied);
    restore(&world, &backups);
    assert_eq!(market.balances()[0], 995);
    assert!(ledgers.iter().all(|it| it.balance(1).wait().unwrap().balance == 1001));
}

#[test]
fn a_hold_whose_terms_are_lost_is_committed_if_another_ledger_has_that_end() {
    let world = World::new();
    let (market, [third, fourth, sound, late]) = (Enrolled::new(&world), world.kernels());
    let (settlement, ledgers) = wide(&market, &[third, fourth, sound, late, fourth], 996);
    let backups = back_up(&world, &[market.hub, market.banks[0], market.banks[1], third, fourth]);
    let keeper = market.offer(settlement, "keeper");
    assert!(market.is_funded("wide"));
    world.cut(market.hub, late);
    keeper.fulfil(Vec::new()).wait().unwrap();
    world.run();
    restore(&world, &backups);
    world.heal();
    world.advance(A_WHILE);
    assert_eq!([3, 4].map(|it| ledgers[it].balance(1).wait().unwrap().balance), [1166, 1166]);
}

#[test]
fn a_debit_beside_the_escrow_has_no_line_while_its_settlement_is_pending() {
    for steps in 0..12 {
        let world = World::new();
        let market = beside(&world);
        market.settle("x", 10);
        market.cut_after(steps);
        assert_eq!(market.balances()[0] == 990, market.outcome("x") == Some(Outcome::Committed), "{steps}");
    }
}

//! Settlements whose ledgers all share their escrow's kernel.

use std::{
    cell::{Cell, RefCell},
    rc::Rc,
    time::Duration,
};

use vatkeep_sdk::{
    Bytes,
    abi::{Delivery, Host},
};
use vatkeep_settlement::{escrow::WaitUntil, wire::Item};

use crate::{
    beside::{beside, beside_in_0_6},
    conditions::ConditionsCalls,
    recovery::*,
    *,
};

impl<'w> Enrolled<'w> {
    pub fn inside(&self, id: &str, amount: i64) -> Settlement {
        Settlement::new(id, vec![Leg::new(self.tellers[0], 1, -amount), Leg::new(self.tellers[0], 2, amount)])
    }

    fn settle_inside(&self, id: &str, amount: i64) -> Outcome {
        self.escrow.settle(self.inside(id, amount)).wait().unwrap().outcome
    }

    /// Connects a ledger at a kernel of its own, which is asked after the market's second.
    pub fn with_third(&self) -> Kernel {
        let [far] = self.world.kernels();
        let third = self.world.deploy::<Ledger>(far, "ledger", ledger::run, ());
        self.enrol(third, None);
        self.escrow.connect("yonder", third.reference().cast()).wait().unwrap();
        far
    }
}

#[test]
fn what_was_said_or_shown_stands_though_the_disk_is_lost_at_any_step() {
    for (amount, is_in_backup) in [(10, false), (10, true), (5000, false), (5000, true)] {
        let mut said = 0;
        for steps in 0..16 {
            let world = World::new();
            let market = beside(&world);
            let early = back_up(&world, &[market.hub]);
            market.escrow.settle(Settlement { wait_until: WaitUntil::Decided, ..market.inside("x", amount) });
            (0..steps.min(1)).for_each(|_| _ = world.step());
            let backups = if is_in_backup { back_up(&world, &[market.hub]) } else { early };
            market.cut_after(steps);
            let (outcome, shown) = (market.outcome("x"), market.balances()[0]);
            restore(&world, &backups);
            world.heal();
            world.advance(A_WHILE);
            if outcome != Some(Outcome::Pending) {
                assert_eq!(market.outcome("x"), outcome, "{amount}, {steps}");
                said += 1;
            }
            assert!(market.balances()[0] <= shown);
            market.assert_nothing_frozen();
        }
        assert!(said > 0);
    }
}

#[test]
fn outcomes_outlast_the_loss_of_the_witness_and_then_of_the_bank() {
    let world = World::new();
    let market = beside(&world);
    let (own, of_witness) = (back_up(&world, &[market.hub]), back_up(&world, &[market.banks[1]]));
    assert_eq!(market.settle_inside("short", 1100), Outcome::Refunded);
    let mixed = |it: u32| {
        let id = it.to_string();
        market.escrow.settle(if it.is_multiple_of(3) { market.swap(&id, -1) } else { market.inside(&id, 1) })
    };
    assert!(Vec::from_iter((0..1200).map(mixed)).into_iter().all(|it| it.wait().unwrap().applied));
    assert_eq!(market.settle_inside("back", -900), Outcome::Committed);
    for backups in [&of_witness, &own, &of_witness, &own] {
        restore(&world, backups);
        assert_eq!(market.balances(), [1500, 600]);
        assert_eq!(market.settle_inside("short", 1100), Outcome::Refunded);
        assert_eq!(market.settle_inside("1", 1), Outcome::Committed);
    }
    assert_eq!(market.balances(), [1500, 600]);
    market.assert_nothing_frozen();
}

#[test]
fn a_witness_that_is_cut_off_or_refuses_gives_way_to_another() {
    for is_cut in [true, false] {
        let world = World::new();
        let market = beside(&world);
        market.with_third();
        let backups = back_up(&world, &[market.hub]);
        if is_cut {
            world.cut(market.hub, market.banks[1]);
        } else {
            market.ledgers[1].revoke_mandate("hub").wait().unwrap();
        }
        market.escrow.settle(Settlement { timeout_ms: Some(100), ..market.inside("x", 10) });
        world.advance(Duration::from_secs(2));
        assert_eq!(market.outcome("x"), Some(Outcome::Committed));
        restore(&world, &backups);
        world.heal();
        world.advance(A_WHILE);
        assert_eq!(market.balances()[0], 990);
        market.assert_nothing_frozen();
    }
}

#[test]
fn with_no_witness_in_reach_a_settlement_waits_or_is_to_be_repeated() {
    let world = World::new();
    let market = beside(&world);
    world.cut(market.hub, market.home);
    world.cut(market.hub, market.banks[1]);
    market.escrow.settle(market.inside("x", 10));
    world.advance(5 * A_WHILE);
    cancel_calls(&world, market.hub);
    assert_eq!((market.outcome("x"), market.balances()[0]), (Some(Outcome::Pending), 1000));
    assert!(market.alarms(market.hub).contains(&("no_witness".to_owned(), 1)));
    let refusal = market.escrow.settle(market.inside("y", 10)).wait().unwrap_err();
    assert_eq!(refusal.data::<Refusal>().map(|it| it.code), Some(Cause::LedgerUnavailable));
    world.heal();
    world.advance(A_WHILE);
    assert_eq!((market.settle_inside("y", 10), market.balances()[0]), (Outcome::Committed, 980));
    market.assert_nothing_frozen();
}

#[test]
fn a_funded_deal_and_its_end_come_back_from_different_witnesses() {
    for (is_in_backup, is_approved) in [(false, false), (false, true), (true, false), (true, true)] {
        let world = World::new();
        let market = beside(&world);
        let far = market.with_third();
        let early = back_up(&world, &[market.hub]);
        let first = market.offer(market.inside("deal", 1000), "first");
        assert!(market.is_funded("deal"));
        let backups = if is_in_backup { back_up(&world, &[market.hub]) } else { early };
        restore(&world, &backups);
        assert!(market.is_funded("deal"));
        assert_eq!(market.ledgers[0].balance(1).wait().unwrap().held, 1000);

        let keeper = if is_in_backup { first } else { market.offer(market.inside("deal", 1000), "second") };
        world.cut(market.hub, market.banks[1]);
        if is_approved { keeper.fulfil(Vec::new()).wait() } else { keeper.refuse().wait() }.unwrap();
        world.advance(A_WHILE);
        let end = if is_approved { (Some(Outcome::Committed), 0) } else { (Some(Outcome::Refunded), 1000) };
        assert_eq!((market.outcome("deal"), market.balances()[0]), end);
        world.cut(market.hub, far);
        restore(&world, &backups);
        world.heal();
        world.cut(market.hub, far);
        world.advance(A_WHILE);
        world.heal();
        world.advance(A_WHILE);
        assert_eq!((market.outcome("deal"), market.balances()[0]), end);
        market.assert_nothing_frozen();
    }
}

#[test]
fn an_escrow_that_had_no_witness_opens_only_on_its_operators_word() {
    let world = World::new();
    let market = beside(&world);
    let early = back_up(&world, &[market.hub]);
    market.escrow.gone("directory").wait().unwrap();
    market.escrow.disconnect(NAMES[1]).wait().unwrap();
    assert_eq!(market.settle_inside("x", 10), Outcome::Committed);
    market.enrol(market.escrow, None);
    restore(&world, &back_up(&world, &[market.hub]));
    market.assert_nothing_frozen();

    restore(&world, &early);
    assert_waits(market.escrow, "directory", "with no witness");
    assert!(!recovery(market.escrow).open && !recovery(market.ledgers[0]).open);
    market.escrow.open_without("directory").wait().unwrap();
    world.advance(A_WHILE);
    assert_eq!((market.settle_inside("x", 10), market.balances()[0]), (Outcome::Committed, 990));
    market.assert_nothing_frozen();
}

#[test]
fn with_no_ledger_elsewhere_what_was_said_stands_though_the_directory_is_cut_off_at_any_step() {
    for (amount, is_in_backup) in [(10, false), (10, true), (5000, false), (5000, true)] {
        let mut said = 0;
        for steps in 0..20 {
            let world = World::new();
            let market = beside(&world);
            market.escrow.disconnect(NAMES[1]).wait().unwrap();
            let early = back_up(&world, &[market.hub]);
            market.escrow.settle(market.inside("x", amount));
            world.step();
            let backups = if is_in_backup { back_up(&world, &[market.hub]) } else { early };
            (0..steps).for_each(|_| _ = world.step());
            world.cut(market.hub, market.home);
            world.advance(3 * A_WHILE);
            let before = (market.outcome("x"), market.balances()[0]);
            restore(&world, &backups);
            world.heal();
            world.advance(A_WHILE);
            if before != (Some(Outcome::Pending), 1000) {
                assert_eq!((market.outcome("x"), market.balances()[0]), before, "{amount}, {steps}");
                said += 1;
            } else if amount == 10 && !is_in_backup {
                assert_eq!(market.settle_inside("x", 10), Outcome::Committed);
            }
            market.assert_nothing_frozen();
        }
        assert!((1..20).contains(&said), "{said}");
    }
}

#[test]
fn with_no_ledger_elsewhere_payments_and_deals_outlast_the_loss_of_the_directory_and_then_of_the_bank() {
    let world = World::new();
    let market = beside(&world);
    market.escrow.disconnect(NAMES[1]).wait().unwrap();
    let (own, of_directory) = (back_up(&world, &[market.hub]), back_up(&world, &[market.home]));
    let keepers = ["open", "paid", "off"].map(|id| market.offer(market.inside(id, 10), id));
    world.advance(A_WHILE);
    assert!(market.is_funded("off"));
    keepers[1].fulfil(Vec::new()).wait().unwrap();
    keepers[2].refuse().wait().unwrap();
    let all = Vec::from_iter((0..900).map(|id| market.escrow.settle(market.inside(&id.to_string(), 1))));
    assert!(all.into_iter().all(|it| it.wait().unwrap().applied));
    for backups in [&of_directory, &own, &of_directory, &own] {
        restore(&world, backups);
        assert_eq!((market.balances()[0], market.is_funded("open")), (90, true));
        assert_eq!(
            ["paid", "off"].map(|id| market.outcome(id)),
            [Outcome::Committed, Outcome::Refunded].map(Some)
        );
        assert_eq!(market.settle_inside("7", 1), Outcome::Committed);
    }
    market.escrow.cancel("open", None).wait().unwrap();
    world.advance(A_WHILE);
    market.assert_nothing_frozen();
}

#[test]
fn a_restore_brings_back_no_deal_whose_money_was_freed_and_refunds_no_other() {
    for case in 0..16 {
        let [is_inside, is_in_backup, is_cancelled, lacks_directory] =
            [1, 2, 4, 8].map(|bit| case & bit != 0);
        let world = World::new();
        let market = beside(&world);
        let spare = market.spare();
        let early = back_up(&world, &[market.hub]);
        market.offer(market.swap("shipped", 500), "first");
        let keeper = market
            .offer(if is_inside { market.inside("off", 500) } else { market.swap("off", 500) }, "second");
        assert!(market.is_funded("shipped") && market.is_funded("off"));
        let backups = if is_in_backup { back_up(&world, &[market.hub]) } else { early };
        world.cut(market.hub, market.banks[1]);
        if lacks_directory {
            world.cut(market.hub, market.home);
        }
        if is_cancelled {
            market.escrow.cancel("off", None).wait().unwrap();
        } else {
            keeper.refuse().wait().unwrap();
        }
        world.advance(Duration::from_secs(2));
        let legs = vec![Leg::new(spare.tellers[0], 1, -500), Leg::new(spare.tellers[0], 3, 500)];
        let is_spent =
            spare.escrow.settle(Settlement::new("rent", legs)).wait().unwrap().outcome == Outcome::Committed;
        restore(&world, &backups);
        world.heal();
        world.advance(2 * A_WHILE);
        assert_eq!((market.is_funded("shipped"), market.is_funded("off")), (true, !is_spent), "{case}");
        assert_eq!(is_spent, !lacks_directory, "{case}");
        assert!(market.ledgers[0].conflicts(None, None).wait().unwrap().rows.is_empty());
    }
}

#[test]
fn if_all_forget_which_deal_was_freed_none_is_refunded_and_the_account_is_listed() {
    let world = World::new();
    let market = beside(&world);
    let spare = market.spare();
    market.offer(market.swap("shipped", 500), "first");
    let keeper = market.offer(market.swap("off", 500), "second");
    assert!(market.is_funded("off"));
    let backups = back_up(&world, &market.banks);
    keeper.refuse().wait().unwrap();
    world.run();
    spare.pay("rent", 500);
    restore(&world, &backups);
    assert!(market.is_funded("shipped"));
    let conflicts = || market.ledgers[0].conflicts(None, None).wait().unwrap().rows;
    assert_eq!(conflicts(), ["account 1 is overdrawn"]);
    keeper.refuse().wait().unwrap();
    assert!(market.is_funded("shipped"));
    assert_eq!(market.ledgers[0].balance(1).wait().unwrap().held, 500);
}

#[test]
fn a_deal_that_is_older_than_what_its_witness_keeps_outlasts_a_restore() {
    let world = World::new();
    let market = beside(&world);
    let keeper = market.offer(market.inside("deal", 10), "keeper");
    assert!(market.is_funded("deal"));
    market.pay("later", 1);
    market.prune_all();
    let backups = back_up(&world, &[market.hub]);
    restore(&world, &backups);
    assert_eq!(recovery(market.escrow).waits_for, []);
    assert!(market.is_funded("deal"));

    keeper.refuse().wait().unwrap();
    world.run();
    market.prune_all();
    restore(&world, &backups);
    assert_eq!(market.outcome("deal"), Some(Outcome::Refunded));
}

#[test]
fn a_deals_line_keeps_its_time_though_its_escrow_was_restored_too() {
    let world = World::new();
    let market = beside(&world);
    let backups = back_up(&world, &[market.hub]);
    let keeper = market.offer(market.inside("deal", 10), "keeper");
    world.advance(A_WHILE);
    let paid_at = world.now();
    keeper.fulfil(Vec::new()).wait().unwrap();
    world.advance(A_WHILE);
    restore(&world, &backups);
    let line = statement(market.ledgers[0]).pop().unwrap();
    assert_eq!(line.amount, 10);
    assert_eq!(line.at, Some(paid_at));
}

#[test]
fn a_backup_that_lacks_what_a_gone_witness_had_stays_closed() {
    for is_deal in [false, true] {
        let world = World::new();
        let market = beside(&world);
        market.with_third();
        let keeper = is_deal.then(|| market.offer(market.inside("deal", 10), "keeper"));
        world.run();
        let early = back_up(&world, &[market.hub]);
        match keeper {
            Some(keeper) => _ = keeper.fulfil(Vec::new()).wait().unwrap(),
            None => _ = market.settle_inside("x", 10),
        }
        world.run();
        let late = back_up(&world, &[market.hub]);
        market.escrow.gone(NAMES[1]).wait().unwrap();
        restore(&world, &late);
        assert_eq!((recovery(market.escrow).open, market.balances()[0]), (true, 990));
        restore(&world, &early);
        assert_waits(market.escrow, "directory", "restore a newer backup");
    }
}

#[test]
fn a_witness_gets_back_the_facts_that_its_escrow_had_rebuilt() {
    let world = World::new();
    let market = beside(&world);
    let (own, of_witness) = (back_up(&world, &[market.hub]), back_up(&world, &[market.banks[1]]));
    (0..1100).for_each(|id| _ = market.escrow.settle(market.inside(&id.to_string(), id % 2)));
    world.run();
    for backups in [&own, &of_witness, &own] {
        restore(&world, backups);
        assert_eq!(market.balances()[0], 450);
    }
}

#[test]
fn a_witness_that_lacks_a_pruned_fact_stays_closed() {
    let world = World::new();
    let market = beside(&world);
    let backups = back_up(&world, &[market.banks[1]]);
    market.settle_inside("x", 10);
    market.prune_all();
    restore(&world, &backups);
    assert_waits(market.ledgers[1], &market.hub.address_of("escrow"), "restore a newer backup");
}

#[test]
fn a_backup_of_0_6_recovers_only_once_it_is_upgraded_again() {
    for lacks_directory in [false, true] {
        let world = sandboxed();
        let market = beside_in_0_6(&world);
        let backups = back_up(&world, &[market.hub]);
        if lacks_directory {
            world.cut(market.hub, market.home);
        }
        (0..3).for_each(|part| market.upgrade(part));
        market.escrow.settle(market.inside("x", 10));
        world.advance(A_WHILE);
        let shown = market.balances();
        restore(&world, &backups);
        world.heal();
        world.advance(A_WHILE);
        (0..3).for_each(|part| market.upgrade(part));
        world.advance(A_WHILE);
        assert_eq!((market.balances(), shown[0] == 1000), (shown, lacks_directory));
        assert_eq!(market.open_holds(0), 0);
        market.pay("next", 1);
        market.assert_nothing_frozen();
    }
}

#[test]
fn a_restore_lists_no_conflict_over_the_limit_that_a_refunded_deal_had_freed() {
    let world = World::new();
    let market = beside(&world);
    let [far] = world.kernels();
    let third = world.deploy::<Ledger>(far, "ledger", ledger::run, ());
    market.enrol(third, None);
    third.open_accounts(1, 1, 0, None).wait().unwrap();
    let teller = market.escrow.connect("yonder", third.reference().cast()).wait().unwrap();
    market.ledgers[0].mandate("hub", Terms { limit: 500, ..any_terms() }).wait().unwrap();
    let keeper = market.offer(market.swap("deal", 400), "keeper");
    assert!(market.is_funded("deal"));
    let backups = back_up(&world, &[market.hub]);
    world.cut(market.hub, market.banks[1]);
    keeper.refuse().wait().unwrap();
    world.advance(Duration::from_secs(2));
    let legs = vec![Leg::new(market.tellers[0], 3, -200), Leg::new(teller, 1, 200)];
    assert_eq!(
        market.escrow.settle(Settlement::new("rent", legs)).wait().unwrap().outcome,
        Outcome::Committed
    );
    restore(&world, &backups);
    world.heal();
    world.advance(2 * A_WHILE);
    assert_eq!(market.ledgers[0].conflicts(None, None).wait().unwrap().rows, [""; 0]);
    assert_eq!((recovery(market.ledgers[0]).open, market.outcome("deal")), (true, Some(Outcome::Refunded)));
}

impl Enrolled<'_> {
    /// Restores the escrow's kernel, which hears last from `last`. The line may have waited a second for a silent ledger.
    #[track_caller]
    fn assert_line_keeps_its_time(&self, backups: &[(Kernel, vatkeep_testkit::Backup)], last: Kernel) {
        let before = statement(self.ledgers[0]).pop().unwrap();
        self.world.cut(self.hub, last);
        restore(self.world, backups);
        self.world.heal();
        self.world.advance(3 * A_WHILE);
        let after = statement(self.ledgers[0]).pop().unwrap();
        assert_eq!([before.id.as_deref(), after.id.as_deref()], [Some("x"); 2]);
        assert!(
            after.at <= before.at && before.at.unwrap().0 - after.at.unwrap().0 <= 1000,
            "its line has moved from {:?} to {:?}",
            before.at,
            after.at
        );
    }
}

#[test]
fn a_line_beside_the_escrow_keeps_its_time_though_a_late_ledger_reports_first() {
    let world = World::new();
    let market = beside(&world);
    let [far] = world.kernels();
    let third = world.deploy::<Ledger>(far, "ledger", ledger::run, ());
    third.open_accounts(1, 1, OPENING, None).wait().unwrap();
    market.enrol(third, None);
    let teller = market.escrow.connect("yonder", third.reference().cast()).wait().unwrap();
    let backups = back_up(&world, &[market.hub]);
    let legs = [(market.tellers[0], -20), (market.tellers[1], 10), (teller, 10)];
    world.cut(market.hub, market.banks[1]);
    market.escrow.settle(Settlement::new("x", legs.map(|(it, amount)| Leg::new(it, 1, amount)).to_vec()));
    world.run();
    world.heal();
    world.cut(market.hub, far);
    world.advance(A_WHILE);
    world.heal();
    world.advance(A_WHILE);
    for last in [market.banks[1], far] {
        market.assert_line_keeps_its_time(&backups, last);
    }
}

#[test]
fn a_line_that_waited_for_a_lost_ledger_keeps_its_time() {
    let world = World::new();
    let market = beside(&world);
    let [here, there] = [market.hub, market.banks[1]].map(|it| back_up(&world, &[it]));
    let keeper = market.offer(market.swap("x", 10), "when");
    world.run();
    world.cut(market.hub, market.banks[1]);
    keeper.fulfil(Vec::new()).wait().unwrap();
    world.advance(A_WHILE);
    restore(&world, &there);
    world.heal();
    world.advance(A_WHILE);
    let lines = || market.ledgers.map(|it| statement(it).pop().map(|it| (it.amount, it.at)).unwrap());
    let before = lines();
    assert!(before[0].0 == -10 && before[0].1 > before[1].1, "{before:?}");
    for backups in [&here, &there, &here] {
        restore(&world, backups);
        assert_eq!(lines(), before);
    }
}

#[test]
fn a_line_keeps_its_time_though_a_late_witness_reports_first() {
    let world = World::new();
    let market = beside(&world);
    let far = market.with_third();
    let backups = back_up(&world, &[market.hub]);
    world.cut(market.hub, market.banks[1]);
    market.escrow.settle(market.inside("x", 10));
    world.advance(Duration::from_secs(5));
    world.heal();
    world.advance(A_WHILE);
    for last in [far, market.banks[1]] {
        market.assert_line_keeps_its_time(&backups, last);
    }
}

#[test]
fn a_line_keeps_its_time_through_the_loss_of_the_witness_and_then_of_the_bank() {
    for skew in [0, 5000, -5000] {
        let world = World::new();
        let market = beside(&world);
        world.skew_clock(market.banks[1], skew);
        world.advance(A_WHILE);
        let (own, of_witness) = (back_up(&world, &[market.hub]), back_up(&world, &[market.banks[1]]));
        assert_eq!(market.settle_inside("x", 10), Outcome::Committed);
        world.advance(A_WHILE);
        for _ in 0..2 {
            restore(&world, &of_witness);
            market.assert_line_keeps_its_time(&own, market.home);
        }
    }
}

#[test]
fn a_line_never_gets_the_time_of_its_hold() {
    let world = World::new();
    let market = Enrolled::new(&world);
    let backups = back_up(&world, &[market.banks[1]]);
    let keepers = ["a", "b"].map(|id| market.offer(market.swap(id, 1), id));
    world.run();
    // So that its reserve shares a batch with a commit.
    world.cut(market.hub, market.banks[1]);
    for keeper in keepers {
        keeper.fulfil(Vec::new()).wait().unwrap();
        world.advance(Duration::from_secs(3));
    }
    let keeper = market.offer(market.swap("x", 10), "x");
    world.run();
    world.heal();
    world.advance(A_WHILE);
    world.cut(market.hub, market.banks[1]);
    keeper.fulfil(Vec::new()).wait().unwrap();
    world.run();
    restore(&world, &backups);
    world.heal();
    world.advance(A_WHILE);
    let [paid, received] = market.ledgers.map(|it| statement(it).pop().unwrap());
    assert_eq!(received.id.as_deref(), Some("x"));
    assert!(received.at >= paid.at, "{:?} is before {:?}", received.at, paid.at);
}

#[test]
fn a_line_that_moves_by_the_error_of_a_clock_out_of_reach_says_that_its_time_is_a_guess() {
    let world = World::new();
    let market = beside(&world);
    world.skew_clock(market.banks[1], -5000);
    world.advance(A_WHILE);
    let backups = back_up(&world, &[market.hub]);
    assert_eq!(market.settle_inside("x", 10), Outcome::Committed);
    let first = statement(market.ledgers[0]).pop().unwrap();
    world.cut(market.hub, market.banks[1]);
    restore(&world, &backups);
    world.heal();
    world.advance(3 * A_WHILE);
    crate::clocks::assert_is_dated_truly(&statement(market.ledgers[0]).pop().unwrap(), &first);
}

#[test]
fn if_all_forget_that_its_only_deal_was_freed_an_account_that_spent_the_money_refunds_it() {
    let world = World::new();
    let market = beside(&world);
    let spare = market.spare();
    let keeper = market.offer(market.swap("off", 1000), "keeper");
    assert!(market.is_funded("off"));
    let backups = back_up(&world, &market.banks);
    keeper.refuse().wait().unwrap();
    world.run();
    spare.pay("rent", 500);
    restore(&world, &backups);
    world.advance(A_WHILE);
    assert_eq!(market.outcome("off"), Some(Outcome::Refunded));
    assert!(market.ledgers[0].conflicts(None, None).wait().unwrap().rows.is_empty());
}

#[test]
fn an_escrow_with_no_directory_has_a_ledger_elsewhere_as_its_witness_and_waits_for_that() {
    let world = World::new();
    let market = beside(&world);
    market.escrow.gone("directory").wait().unwrap();
    let backups = back_up(&world, &[market.hub]);
    assert_eq!(market.settle_inside("x", 10), Outcome::Committed);
    restore(&world, &backups);
    market.escrow.open_without("directory").wait().unwrap();
    world.advance(A_WHILE);
    assert_eq!((market.outcome("x"), market.balances()[0]), (Some(Outcome::Committed), 990));

    world.cut(market.hub, market.banks[1]);
    let settling = market.escrow.settle(market.inside("y", 10));
    world.advance(A_WHILE);
    assert!(settling.poll().is_none(), "it is answered with no witness");
    let refusal = market.escrow.settle(market.inside("z", 10)).wait().unwrap_err();
    assert_eq!(refusal.data(), Some(Refusal { code: Cause::LedgerUnavailable, repeat: true }));
    world.heal();
    assert_eq!(settling.wait().unwrap().outcome, Outcome::Committed);
    restore(&world, &backups);
    market.escrow.open_without("directory").wait().unwrap();
    world.advance(A_WHILE);
    assert_eq!(market.balances()[0], 980);
}

#[test]
#[should_panic = "the settlement is lost"]
fn known_issue_an_escrow_with_no_directory_and_no_witness_loses_its_settlements_with_its_disk() {
    let world = World::new();
    let market = beside(&world);
    market.escrow.disconnect(NAMES[1]).wait().unwrap();
    market.escrow.gone("directory").wait().unwrap();
    let backups = back_up(&world, &[market.hub]);
    assert_eq!(market.settle_inside("x", 10), Outcome::Committed);
    restore(&world, &backups);
    assert!(market.outcome("x").is_some(), "the settlement is lost");
}

#[test]
fn an_end_that_a_backup_had_yet_to_log_is_said_after_its_restore() {
    for (amount, outcome) in [(10, Outcome::Committed), (5000, Outcome::Refunded)] {
        let world = World::new();
        let market = beside(&world);
        market.escrow.disconnect(NAMES[1]).wait().unwrap();
        world.cut(market.hub, market.home);
        let settling = market.escrow.settle(market.inside("x", amount));
        world.advance(Duration::from_secs(1));
        let backups = back_up(&world, &[market.hub]);
        world.heal();
        assert_eq!(settling.wait().unwrap().outcome, outcome);
        // The second replays what the first has logged.
        for _ in 0..2 {
            restore(&world, &backups);
            assert_eq!(market.outcome("x"), Some(outcome));
            market.assert_nothing_frozen();
        }
    }
}

/// A restored ledger asks for no try before its last.
#[test]
fn no_fact_overtakes_a_reserve_on_its_way_to_the_witness() {
    for seed in seeds(0..20) {
        let (mut random, world) = (fastrand::Rng::with_seed(seed), World::new());
        let (market, reserves) = (beside(&world), Rc::new(RefCell::new(Vec::new())));
        let (last, seen) = (Cell::new(0), reserves.clone());
        let watched = move |delivery: Delivery<'_>, host: &mut dyn Host| {
            if let Delivery::Call { method: "exchange", args, .. } = &delivery {
                let (_, batch): (String, Bytes) = vatkeep_sdk::cbor::decode(*args).unwrap();
                for item in wire::items(&batch) {
                    match item.unwrap() {
                        Item::Reserve { number, .. } => seen.borrow_mut().push((number, last.get())),
                        Item::End { number, .. } => last.set(last.get().max(number)),
                        Item::Recall { .. } => {}
                    }
                }
            }
            ledger::run(delivery, host)
        };
        world.upgrade(market.banks[1], "ledger", watched, ()).unwrap();
        let desks = [(); 4].map(|()| world.remote(market.escrow.desk().wait().unwrap()).pin());
        let west = market.tellers[1];
        for id in 0..60 {
            let terms = Settlement::new(id.to_string(), vec![Leg::new(west, 1, -1), Leg::new(west, 2, 1)]);
            desks[id % 4].settle(if random.u8(..4) == 0 { market.inside(&terms.id, 1) } else { terms });
            match random.u8(..8) {
                0 => world.advance(Duration::from_secs(1)),
                1 => _ = world.step(),
                _ => {}
            }
        }
        market.assert_nothing_frozen();
        let reserves = reserves.borrow();
        assert!(
            !reserves.is_empty() && reserves.iter().all(|(its, last)| its > last),
            "seed {seed}: {reserves:?}"
        );
    }
}

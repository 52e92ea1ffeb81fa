//! Upgrades, above all from the modules that earlier versions shipped.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use vatkeep_sdk::abi::{Delivery, End, Host};
use vatkeep_testkit::admin::Command;
use vatkeep_vats::{ESCROW, LEDGER};

use super::{conditions::ConditionsCalls, *};

impl<'w> Market<'w> {
    /// As the manual of version 0.3 had it.
    fn old(world: &'w World) -> Self {
        let market = Self::direct(world, escrow_0_3(), ledger_0_3());
        Self { tellers: market.ledgers.map(|ledger| ledger.call("teller", ()).wait().unwrap()), ..market }
    }

    /// The escrow is part 0, and the ledgers are 1 and 2.
    pub fn upgrade(&self, part: usize) {
        match part {
            0 => self.world.upgrade(self.hub, "escrow", ESCROW, ()),
            _ => self.world.upgrade(self.banks[part - 1], "ledger", LEDGER, ()),
        }
        .unwrap();
    }

    fn commit(&self, id: &str, amount: i64) {
        let status = self.settle(id, amount).wait().unwrap();
        assert_eq!((status.outcome, status.applied), (Outcome::Committed, true), "{id}");
    }
}

#[test]
fn an_upgrade_to_the_wrong_module_changes_nothing() {
    let world = sandboxed();
    let market = Market::built(&world);
    let error = world.upgrade(market.banks[0], "ledger", ESCROW, ()).unwrap_err();
    assert!(error.message().contains("is this the right module?"), "{error}");
    market.commit("x", 5);
}

#[test]
fn open_settlements_carry_on_through_a_rolling_upgrade() {
    for order in [[1, 2, 0], [2, 1, 0], [0, 1, 2]] {
        let world = sandboxed();
        let market = Market::new(&world, ESCROW_0_6, LEDGER_0_6);
        for part in order {
            market.commit(&format!("before {part}"), 1);
            world.cut(market.hub, market.banks[1]);
            let open = [10, 5000].map(|amount| market.settle(&format!("open {part} {amount}"), amount));
            world.run();
            market.upgrade(part);
            world.advance(Duration::from_secs(5));
            assert_eq!(
                market.settle(&format!("open {part} 10"), 10).wait().unwrap().outcome,
                Outcome::Pending
            );
            world.heal();
            assert_eq!(open.map(|it| it.wait().unwrap().outcome), [Outcome::Committed, Outcome::Refunded]);
            market.commit(&format!("before {part}"), 1);
        }
        world.advance(Duration::from_secs(5));
        market.commit("after", 100);
        world.advance(Duration::from_secs(1));
        assert_eq!(market.balances(), [867, 1133]);
        assert_eq!(market.escrow.settlements(None, None).wait().unwrap().rows.len(), 11);
        let outcomes = market.escrow.outcomes(None, None, None).wait().unwrap().rows;
        assert_eq!((outcomes.len(), outcomes.iter().map(|row| row.legs.len()).sum::<usize>()), (11, 22));
        market.assert_nothing_frozen();
    }
}

#[test]
fn what_0_5_had_begun_ends_once_in_whichever_order_its_vats_are_upgraded() {
    for order in [[1, 2, 0], [2, 0, 1], [0, 1, 2]] {
        let world = sandboxed();
        let market = Market::new(&world, escrow_0_5(), ledger_0_5());
        market.commit("before", 1);
        world.cut(market.hub, market.banks[1]);
        let terms = [("small", 10), ("large", 5000)];
        let open = terms.map(|(id, amount)| market.settle(id, amount));
        world.run();
        _ = order.map(|part| market.upgrade(part));
        world.heal();
        world.advance(Duration::from_secs(120));
        let first = open.map(|it| it.wait().ok().map(|it| it.outcome));
        let repeats = terms.map(|(id, amount)| market.settle(id, amount).wait().unwrap().outcome);
        assert!(first.iter().zip(repeats).all(|(first, repeat)| first.is_none_or(|it| it == repeat)));
        assert_eq!(repeats, [Outcome::Committed, Outcome::Refunded], "{order:?} {first:?}");
        market.commit("before", 1);
        assert_eq!(market.balances(), [989, 1011]);
        market.assert_nothing_frozen();
    }
}

#[test]
fn no_settlement_fails_while_each_vat_is_upgraded_under_load() {
    for steps in 1..4 {
        let world = sandboxed();
        let market = Market::new(&world, ESCROW_0_6, LEDGER_0_6);
        let readers = (
            world.remote(market.escrow.reader().wait().unwrap()),
            world.remote(market.ledgers[0].reader().wait().unwrap()),
        );
        let ends = (
            readers.0.outcomes(None, None, None).wait().unwrap().next,
            readers.1.statement(None, None).wait().unwrap().next,
        );
        let followers = (readers.0.follow(ends.0, None, None), readers.1.follow(ends.1, None));
        world.run();
        let mut settling = Vec::new();
        for nth in 0..40 {
            if let Some(part) = [0, 10, 20].iter().position(|at| *at == nth) {
                market.upgrade((part + 1) % 3);
            }
            settling.extend(["a", "b", "c"].map(|id| market.settle(&format!("{id}{nth}"), 1)));
            (0..steps).for_each(|_| _ = world.step());
        }
        settling.into_iter().for_each(|it| assert_eq!(it.wait().unwrap().outcome, Outcome::Committed));
        assert!(followers.0.wait().is_ok() && followers.1.wait().is_ok());
        assert_eq!(market.balances(), [880, 1120]);
        world.advance(Duration::from_secs(1));
        market.assert_nothing_frozen();
    }
}

#[test]
fn an_escrow_that_is_upgraded_before_a_ledger_refuses_its_settlements_until_that_follows() {
    for side in [0, 1] {
        let world = sandboxed();
        let market = Market::new(&world, escrow_0_5(), ledger_0_5());
        let begun = market.commit_one_leg("begun", 1);
        _ = [0, 2 - side].map(|part| market.upgrade(part));
        world.heal();
        assert!(begun.wait().unwrap().applied);
        for _ in 0..2 {
            let refusal = market.settle("x", 5).wait().unwrap_err().data();
            assert_eq!(refusal, Some(Refusal { code: Cause::LedgerUnavailable, repeat: true }));
            world.advance(Duration::from_secs(1));
            market.assert_nothing_frozen();
        }
        market.upgrade(1 + side);
        market.commit("x", 5);
    }
}

#[test]
fn a_deal_of_the_last_version_stays_funded_through_the_upgrade_and_can_be_paid_or_cancelled() {
    let world = sandboxed();
    let market = Market::new(&world, escrow_0_5(), ledger_0_5());
    let keeper = world.deploy::<conditions::Conditions>(market.hub, "keeper", conditions::run, ());
    let [cancelled, paid] = ["cancelled", "paid"].map(|id| {
        market.escrow.settle(Settlement { when: Some(keeper.open().wait().unwrap().0), ..market.swap(id, 5) })
    });
    world.run();
    _ = [0, 1, 2].map(|part| market.upgrade(part));
    assert!(market.escrow.status("paid").wait().unwrap().unwrap().funded);
    keeper.fulfil(Vec::new()).wait().unwrap();
    assert_eq!(paid.wait().unwrap().outcome, Outcome::Committed);
    world.admin(market.hub, Command::CancelCall { id: world.suspended_calls(market.hub)[0].id }).unwrap();
    assert_eq!(cancelled.wait().unwrap().outcome, Outcome::Refunded);
    world.run();
    assert_eq!((market.balances(), market.open_holds(0)), ([995, 1005], 0));
}

#[test]
fn old_tellers_desks_and_ledgers_take_part_in_nothing_new_and_what_had_begun_ends() {
    let world = sandboxed();
    let old = Market::old(&world);
    let desk = world.remote(old.escrow.desk().wait().unwrap());
    old.commit("paid", 1);
    let waiting = old.commit_one_leg("x", 249);
    old.upgrade(0);
    world.advance(Duration::from_secs(5));
    let filter = Filter { ledger: Some(Label::Connected(NAMES[0].to_owned())), since: None };
    let listed = || old.escrow.outcomes(None, None, Some(filter.clone())).wait().unwrap().rows;
    assert_eq!(listed().iter().filter(|row| row.id == "x" && row.unplaced.len() == 2).count(), 1);
    world.heal();
    assert!(waiting.wait().unwrap().applied);
    world.advance(Duration::from_secs(5));
    assert_eq!((listed().len(), old.escrow.settlements(None, None).wait().unwrap().rows.len()), (3, 3));

    let connect = || old.escrow.connect(NAMES[0], old.tellers[0].cast()).wait().unwrap_err();
    assert!(connect().message().contains("older than 0.6"));
    assert!(desk.settle(old.swap("new", 1)).wait().unwrap_err().message().contains("not a teller"));
    _ = [1, 2].map(|part| old.upgrade(part));
    assert!(connect().message().contains("a teller of version 0.3"));
    assert!(old.settle("too late", 1).wait().unwrap_err().message().contains("`connect` it first"));
    assert!(old.ledgers[0].mandate("0.3", any_terms()).wait().is_err());
    assert!(old.ledgers[0].renew_mandate("0.3").wait().is_err());

    let new = Market { tellers: old.connect(old.escrow), ..old };
    let elsewhere = Market { tellers: [new.tellers[1], new.tellers[0]], ..new }.settle("paid", 1).wait();
    assert_eq!(elsewhere.unwrap_err().data::<Status>().unwrap().outcome, Outcome::Committed);
    new.commit("paid", 1);
    new.commit("new", 1);
    assert_eq!(new.balances(), [749, 1251]);
}

#[test]
fn an_old_line_bars_its_id_to_every_account_only_if_an_old_version_pruned_it() {
    for pruner in [ledger_0_4(), LEDGER] {
        let world = sandboxed();
        let market = Market::old(&world);
        market.commit("x", 250);
        let ledger = market.ledgers[0];
        world.upgrade(market.banks[0], "ledger", pruner, ()).unwrap();
        ledger.prune(ledger.statement(None, None).wait().unwrap().next.unwrap()).wait().unwrap();
        _ = [1, 2].map(|part| market.upgrade(part));
        let anothers = market.spare(ESCROW).exchange("x", &[(0, 3, -900), (1, 3, 900)]).wait();
        assert_eq!(anothers.is_ok(), pruner == LEDGER);
    }
}

#[test]
fn legs_that_old_modules_applied_are_not_applied_again() {
    let world = sandboxed();
    let mut market = Market::old(&world);
    let backup = world.backup(market.hub);
    market.commit("x", 250);
    // More than one slice lies between that leg and the end.
    market.ledgers[0].open_accounts(10, 2000, 0, None).wait().unwrap();
    _ = [1, 2].map(|part| market.upgrade(part));
    world.advance(Duration::from_secs(1));
    assert_eq!(
        market.ledgers[0].statement(Some(Cursor::Number(3)), Some(1)).wait().unwrap().rows[0].at,
        None
    );

    world.restore(market.hub, &backup);
    market.upgrade(0);
    market.tellers = market.connect(market.escrow);
    market.escrow.open_without("directory").wait().unwrap();
    let refusal = market.exchange("x", &[(1, 2, 250), (0, 1, -250)]).wait().unwrap_err();
    assert!(refusal.message().contains("which was committed"), "{refusal}");
    assert_eq!(market.balances(), [750, 1250]);
}

#[test]
fn uuids_that_old_modules_kept_as_text_are_the_same_ids() {
    let world = sandboxed();
    let market = Market::direct(&world, escrow_0_3(), ledger_0_3());
    let (open, adjusted) = (UUID.replace('6', "7"), UUID.replace('6', "8"));
    market.commit(UUID, 250);
    let adjust =
        |id: &str, amount: i64| market.ledgers[0].call::<u64>("adjust", (id, 0, 1, amount, "by hand")).wait();
    assert_eq!(adjust(&adjusted, 0), Ok(5));
    world.cut(market.hub, market.banks[1]);
    let settling = market.settle(&open, 5);
    world.run();
    _ = [0, 1].map(|part| market.upgrade(part));
    world.advance(Duration::from_secs(5));
    world.heal();
    assert_eq!(settling.wait().unwrap().outcome, Outcome::Committed);
    market.upgrade(2);
    world.advance(Duration::from_secs(5));

    let spare = market.spare(ESCROW);
    _ = [(UUID, 250), (&open, 5)].map(|(id, amount)| spare.settle(id, amount).wait().unwrap_err());
    for (id, entry) in [(UUID, 4), (&adjusted, 5), (&open, 6)] {
        assert_eq!(statement(market.ledgers[0])[entry as usize - 1].id.as_deref(), Some(id));
    }
    market.commit(UUID, 250);
    market.commit(&open, 5);
    assert_eq!(market.balances(), [745, 1255]);
    market.assert_nothing_frozen();
}

#[test]
fn an_old_call_is_cancelled_into_the_new_code_and_old_doubts_raise_alarms() {
    let world = sandboxed();
    let market = Market::old(&world);
    world.cut(market.hub, market.banks[1]);
    let long = |id| market.escrow.settle(Settlement { timeout_ms: Some(600_000), ..market.swap(id, 5) });
    let cancel = || {
        let id = world.suspended_calls(market.hub)[0].id;
        world.admin(market.hub, Command::CancelCall { id }).unwrap();
        world.run();
    };
    let settling = [long("a"), long("b")];
    world.run();
    cancel();
    _ = [0, 1].map(|part| market.upgrade(part));
    world.advance(Duration::from_secs(71));
    assert_eq!(market.alarms(market.hub), [("leg_in_doubt".to_owned(), 2)]);
    // An old hold may wait for a `when`, so it has no time.
    assert_eq!(market.alarms(market.banks[0]), []);

    cancel();
    world.heal();
    market.upgrade(2);
    for (id, settling) in ["a", "b"].into_iter().zip(settling) {
        assert_eq!(settling.wait().unwrap().outcome, Outcome::Refunded);
        _ = [0, 1].map(|leg| market.escrow.resolve(id, leg, Decision::Release, "checked").wait().unwrap());
    }
    world.advance(Duration::from_secs(5));
    market.assert_nothing_frozen();
}

#[test]
fn a_deal_of_the_last_version_in_a_currency_can_be_cancelled() {
    let world = sandboxed();
    let market = Market::new(&world, escrow_0_5(), ledger_0_5());
    let euros = world.deploy::<Ledger>(market.banks[0], "euros", ledger_0_5(), ("EUR",));
    euros.open_accounts(1, 2, OPENING, None).wait().unwrap();
    let mandate = euros.mandate("hub", any_terms()).wait().unwrap();
    let market = Market { tellers: [market.escrow.connect("euros", mandate).wait().unwrap(); 2], ..market };
    let deal =
        market.escrow.settle(Settlement { when: Some(market.condition("when")), ..market.swap("x", 5) });
    world.run();
    world.upgrade(market.banks[0], "euros", LEDGER, ()).unwrap();
    market.upgrade(0);
    world.admin(market.hub, Command::CancelCall { id: world.suspended_calls(market.hub)[0].id }).unwrap();
    assert_eq!(deal.wait().unwrap().outcome, Outcome::Refunded);
    world.run();
    assert_eq!(euros.summary().wait().unwrap().open_holds, 0);
}

#[test]
fn a_sound_deal_of_0_4_stays_funded_though_its_escrow_was_once_restored() {
    let world = sandboxed();
    let market = Market::new(&world, escrow_0_4(), ledger_0_4());
    world.restore(market.hub, &world.backup(market.hub));
    world.upgrade(market.hub, "escrow", escrow_0_4(), ()).unwrap();
    market.connect(market.escrow);
    market.escrow.settle(Settlement { when: Some(market.condition("when")), ..market.swap("x", 5) });
    world.run();
    market.upgrade(0);
    world.run();
    assert!(market.escrow.status("x").wait().unwrap().unwrap().funded);
}

/// The markets of versions 0.3, 0.4 and 0.5.
pub const EARLIER: [for<'w> fn(&'w World) -> Market<'w>; 3] = [
    |world| Market::old(world),
    |world| Market::new(world, escrow_0_4(), ledger_0_4()),
    |world| Market::new(world, escrow_0_5(), ledger_0_5()),
];

#[test]
fn deals_of_earlier_versions_are_taken_over_and_refunded_once_a_hold_is_lost() {
    for (begin, is_lost_first) in EARLIER.into_iter().flat_map(|begin| [(begin, false), (begin, true)]) {
        let world = sandboxed();
        let market = begin(&world);
        let backup = world.backup(market.banks[0]);
        let keeper = world.deploy::<conditions::Conditions>(market.hub, "keeper", conditions::run, ());
        let [lost, paid] = ["lost", "paid"].map(|id| {
            let mut deal = Settlement { when: Some(keeper.open().wait().unwrap().0), ..market.swap(id, 5) };
            deal.legs[0].ledger = market.tellers[usize::from(id == "paid")];
            market.escrow.settle(deal)
        });
        world.run();
        if !is_lost_first {
            market.upgrade(0);
        }
        world.restore(market.banks[0], &backup);
        market.upgrade(1);
        world.advance(Duration::from_secs(1));
        if is_lost_first {
            market.upgrade(0);
        }
        world.advance(Duration::from_secs(1));
        assert_eq!(lost.poll().unwrap().unwrap().outcome, Outcome::Refunded);
        assert!(market.escrow.status("paid").wait().unwrap().unwrap().funded);
        keeper.fulfil(Vec::new()).wait().unwrap();
        assert_eq!(paid.wait().unwrap().outcome, Outcome::Committed);
        world.advance(Duration::from_secs(5));
        let outcomes = market.escrow.outcomes(None, None, None).wait().unwrap().rows;
        assert_eq!((outcomes.len(), market.balances(), market.open_holds(1)), (3, [1000, 1005], 0));
    }
}

#[test]
fn a_settlement_of_an_earlier_version_does_not_commit_on_a_hold_that_was_lost_while_it_waited_for_another() {
    for begin in EARLIER {
        let world = sandboxed();
        let market = begin(&world);
        let backup = world.backup(market.banks[0]);
        world.cut(market.hub, market.banks[1]);
        let settling = market.settle("x", 250);
        world.run();
        market.upgrade(0);
        world.restore(market.banks[0], &backup);
        market.upgrade(1);
        world.advance(Duration::from_secs(5));
        world.heal();
        assert_eq!(settling.wait().unwrap().outcome, Outcome::Refunded);
        assert_eq!((market.balances(), market.open_holds(1)), ([1000, 1000], 0));
    }
}

#[test]
fn a_reserve_that_0_4_sent_again_to_a_ledger_of_0_3_is_ended_or_listed_after_the_upgrade() {
    let mut ends = Vec::new();
    for (steps, end) in (0..5).flat_map(|steps| ["healed", "fulfilled", "cancelled"].map(|end| (steps, end)))
    {
        let world = sandboxed();
        let mut market = Market::direct(&world, escrow_0_4(), ledger_0_3());
        market.tellers[1] = market.tellers[0];
        let keeper = world.deploy::<conditions::Conditions>(market.hub, "keeper", conditions::run, ());
        let when = Some(keeper.open().wait().unwrap().0);
        let deal = market.escrow.settle(Settlement { when, ..market.swap("x", 250) });
        (0..steps).for_each(|_| _ = world.step());
        market.cut_off_the_hub();
        world.run();
        let is_unheard =
            market.open_holds(0) > 0 && !market.escrow.status("x").wait().unwrap().unwrap().funded;
        if !is_unheard {
            continue;
        }
        market.upgrade(0);
        world.run();
        match end {
            "healed" => world.heal(),
            "cancelled" => {
                let id = world.suspended_calls(market.hub)[0].id;
                world.admin(market.hub, Command::CancelCall { id }).unwrap();
            }
            _ => {}
        }
        world.advance(Duration::from_secs(5));
        keeper.fulfil(Vec::new()).wait().unwrap();
        world.run();
        world.heal();
        let status = deal.wait().unwrap();
        world.run();
        let holds = market.ledgers[0].holds(None, None).wait().unwrap().rows;
        assert!(holds.iter().all(|hold| status.in_doubt.contains(&hold.leg)), "{end}: {status:?}, {holds:?}");
        ends.push((status.outcome, holds.is_empty()));
    }
    assert_eq!(ends, [(Outcome::Committed, true), (Outcome::Committed, true), (Outcome::Pending, false)]);
}

#[test]
fn an_upgrade_to_the_same_module_offers_it_the_calls_that_are_still_on_old_code() {
    static IS_OFFERED: AtomicBool = AtomicBool::new(false);
    // A kernel of version 0.4 offers none.
    let new = |delivery: Delivery<'_>, host: &mut dyn Host| match delivery {
        Delivery::TakeOver { .. } if !IS_OFFERED.load(Relaxed) => End::NoSuchMethod(String::new()),
        delivery => escrow::run(delivery, host),
    };
    let world = World::new();
    let market = Market::native(&world);
    market.escrow.settle(Settlement { when: Some(market.condition("when")), ..market.swap("x", 250) });
    world.run();
    for is_offered in [false, true] {
        IS_OFFERED.store(is_offered, Relaxed);
        world.upgrade(market.hub, "escrow", new, ()).unwrap();
        world.run();
        assert_eq!(world.suspended_calls(market.hub)[0].old_code, !is_offered);
    }
}

#[test]
fn undecided_settlements_of_0_3_end_rightly_through_the_upgrade_in_the_manuals_order() {
    for has_tellers in [false, true] {
        let world = sandboxed();
        let market = if has_tellers {
            Market::old(&world)
        } else {
            Market::direct(&world, escrow_0_3(), ledger_0_3())
        };
        world.cut(market.hub, market.banks[1]);
        let open = [10, 5000].map(|amount| market.settle(&format!("open {amount}"), amount));
        world.run();
        _ = [1, 2, 0].map(|part| market.upgrade(part));
        world.advance(Duration::from_secs(5));
        world.heal();
        let [in_flight, short] = open.map(|it| it.wait().unwrap());
        assert_eq!((short.outcome, short.applied, in_flight.applied), (Outcome::Refunded, true, true));
        assert_eq!((in_flight.outcome, market.balances()), (Outcome::Refunded, [1000, 1000]));
        world.advance(Duration::from_secs(5));
        market.assert_nothing_frozen();
    }
}

#[test]
fn a_deal_with_direct_legs_that_is_taken_over_needs_every_ledgers_word_to_commit() {
    for escrow in [escrow_0_3(), escrow_0_4()] {
        let world = sandboxed();
        let market = Market::direct(&world, escrow, ledger_0_5());
        let backup = world.backup(market.banks[0]);
        let keeper = world.deploy::<conditions::Conditions>(market.hub, "keeper", conditions::run, ());
        market
            .escrow
            .settle(Settlement { when: Some(keeper.open().wait().unwrap().0), ..market.swap("x", 5) });
        world.run();
        market.upgrade(0);
        world.run();
        world.cut(market.hub, market.banks[0]);
        world.restore(market.banks[0], &backup);
        keeper.fulfil(Vec::new()).wait().unwrap();
        world.advance(Duration::from_secs(70));
        assert_eq!(market.escrow.status("x").wait().unwrap().unwrap().outcome, Outcome::Refunded);
        assert_eq!(market.balances(), [1000, 1000]);
    }
}

#[test]
fn a_move_is_an_alarm_for_a_module_of_0_4_whichever_release_installed_it() {
    for (first, then, alarm) in [
        (ledger_0_4(), ledger_0_4(), "restored_on_old_code"),
        (ledger_0_3(), ledger_0_4(), "restored_on_old_code"),
        (ledger_0_4(), LEDGER, "closed_ledger"),
        (LEDGER, LEDGER, "closed_ledger"),
    ] {
        let world = sandboxed();
        let [bank] = world.kernels();
        world.deploy::<Ledger>(bank, "ledger", first, ());
        world.upgrade(bank, "ledger", then, ()).unwrap();
        let alarms = || world.status(bank).alarms.into_iter().map(|alarm| alarm.name).collect::<Vec<_>>();
        assert!(alarms().is_empty());
        world.resume_from(bank, &world.backup(bank));
        assert_eq!(alarms(), [alarm, "waits_for"][..1 + usize::from(then == LEDGER)]);
    }
}

#[test]
fn vats_of_0_3_that_are_upgraded_after_a_restore_count_as_restored() {
    let world = sandboxed();
    let market = Market::old(&world);
    market.commit("x", 5);
    [market.hub, market.banks[0]].into_iter().for_each(|kernel| world.restore(kernel, &world.backup(kernel)));
    _ = [1, 2, 0].map(|part| market.upgrade(part));
    let alarms = [market.hub, market.banks[0], market.banks[1]].map(|kernel| market.alarms(kernel));
    let closed = |name: &str| vec![("waits_for".to_owned(), 1), (name.to_owned(), 1)];
    assert_eq!(alarms, [closed("closed_escrow"), closed("closed_ledger"), vec![]]);
}

#[test]
fn a_hold_of_0_4_that_is_restored_beside_its_escrow_is_listed() {
    let world = sandboxed();
    let market = Market::new(&world, escrow_0_4(), ledger_0_5());
    let own = world.deploy::<Ledger>(market.hub, "ledger", ledger_0_4(), ());
    own.open_accounts(1, 1, OPENING, None).wait().unwrap();
    let connect =
        || market.escrow.connect("own", own.mandate("hub", any_terms()).wait().unwrap()).wait().unwrap();
    let legs = vec![Leg::new(connect(), 1, -5), Leg::new(market.tellers[1], 1, 5)];
    world.cut(market.hub, market.banks[1]);
    market.escrow.settle(Settlement::new("x", legs));
    world.run();
    world.restore(market.hub, &world.backup(market.hub));
    world.heal();
    world.advance(Duration::from_secs(70));
    market.upgrade(0);
    world.upgrade(market.hub, "ledger", LEDGER, ()).unwrap();
    connect();
    world.run();
    assert_eq!(market.escrow.in_doubt(None, None).wait().unwrap().rows.len(), 2);
    assert_eq!(own.holds(None, None).wait().unwrap().rows.len(), 1);
}

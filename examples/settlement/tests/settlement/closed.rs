//! From a restore or a move until the ledgers reopen.

use std::time::Duration;

use vatkeep_testkit::{Limits, admin::Command};

use super::{
    conditions::{Conditions, ConditionsCalls},
    *,
};

#[test]
fn each_move_raises_the_vats_alarms_at_once_and_a_restart_raises_none() {
    let world = World::new();
    let market = Market::native(&world);
    let kernels = [market.hub, market.banks[0]];
    for _ in 0..2 {
        for kernel in kernels {
            world.crash(kernel);
            world.restart(kernel);
        }
        market.assert_nothing_frozen();
        for (kernel, alarm) in kernels.into_iter().zip(["unreconciled", "closed_ledger"]) {
            world.resume_from(kernel, &world.backup(kernel));
            assert_eq!(market.alarms(kernel), [(alarm.to_owned(), 1)]);
            world.advance(Duration::from_secs(1));
        }
        market.escrow.reconciled().wait().unwrap();
        market.ledgers[0].reopen().wait().unwrap();
    }
}

#[test]
fn a_payment_that_meets_a_closed_ledger_is_not_refunded_and_can_be_repeated() {
    for side in [0, 1] {
        let world = World::new();
        let market = Market::native(&world);
        world.resume_from(market.banks[side], &world.backup(market.banks[side]));
        let deal = Settlement { when: Some(market.condition("when")), ..market.swap("x", 250) };
        for settlement in [deal, market.swap("x", 250)] {
            assert!(market.escrow.settle(settlement).wait().unwrap_err().message().contains("`reopen`"));
            assert_eq!((market.escrow.status("x").wait(), market.open_holds(1 - side)), (Ok(None), 0));
        }
        market.connect(market.escrow);
        market.ledgers[side].reopen().wait().unwrap();
        assert_eq!(market.settle("x", 250).wait().unwrap().outcome, Outcome::Committed);
        market.assert_nothing_frozen();
    }
}

#[test]
fn a_ledger_does_not_reopen_until_an_escrow_that_has_ever_forgotten_is_reconciled() {
    let world = World::new();
    let market = repeats::forgetful(&world);
    let ledger = market.ledgers[0];
    for is_forced in [false, false, true] {
        world.restore(market.banks[0], &world.backup(market.banks[0]));
        market.connect(market.escrow);
        assert!(ledger.reopen().wait().unwrap_err().message().contains("`reconciled`"));
        if is_forced { ledger.force_reopen().wait() } else { market.escrow.reconciled().wait() }.unwrap();
        ledger.reopen().wait().unwrap();
        market.assert_nothing_frozen();
    }
}

#[test]
fn a_deal_whose_only_applied_leg_may_be_lost_is_not_released_before_the_statements_are_checked() {
    let world = World::new();
    let market = Market::native(&world);
    let keeper = world.deploy::<Conditions>(market.hub, "keeper", conditions::run, ());
    market.escrow.settle(Settlement { when: Some(keeper.open().wait().unwrap().0), ..market.swap("x", 250) });
    world.run();
    let backups = [market.hub, market.banks[1]].map(|kernel| (kernel, world.backup(kernel)));
    backups.iter().for_each(|(kernel, backup)| world.restore(*kernel, backup));
    market.connect(market.escrow);
    world.run();
    let release = || market.escrow.resolve("x", 0, Decision::Release, "-").wait();
    assert!(release().unwrap_err().message().contains("`reconciled`"));
    market.escrow.reconciled().wait().unwrap();
    release().unwrap();
}

#[test]
fn a_new_ledger_that_is_connected_in_anothers_place_is_closed_until_it_is_reopened() {
    for is_reopened_first in [false, true] {
        let world = World::new();
        let mut market = Market::native(&world);
        market.settle("all of it", OPENING).wait().unwrap();
        world.wipe(market.banks[0]);
        [market.banks[0]] = world.kernels();
        let heir = world.deploy::<Ledger>(market.banks[0], "ledger", ledger::run, ());
        heir.open_accounts(1, 3, OPENING, None).wait().unwrap();
        market.ledgers[0] = heir;
        if is_reopened_first {
            heir.reopen().wait().unwrap();
        }
        market.connect(market.escrow);
        assert_eq!(market.settle("again", OPENING).wait().is_ok(), is_reopened_first);
        assert_eq!(market.alarms(market.banks[0]).is_empty(), is_reopened_first);
    }
}

#[test]
fn so_it_is_if_that_escrow_has_first_connected_it_under_another_name() {
    let world = World::new();
    let mut market = Market::native(&world);
    market.settle("all of it", OPENING).wait().unwrap();
    world.wipe(market.banks[0]);
    [market.banks[0]] = world.kernels();
    let heir = world.deploy::<Ledger>(market.banks[0], "ledger", ledger::run, ());
    heir.open_accounts(1, 3, OPENING, None).wait().unwrap();
    market.ledgers[0] = heir;
    for mandate in ["hub", "another"] {
        let mandate = heir.mandate(mandate, any_terms()).wait().unwrap();
        market.escrow.connect("spare", mandate).wait().unwrap();
    }
    assert_eq!(market.alarms(market.banks[0]), []);
    market.connect(market.escrow);
    assert!(market.settle("again", OPENING).wait().unwrap_err().message().contains("`reopen`"));
}

/// Each leaves the kernel without what was deployed after the backup.
const LOSSES: [fn(&World, Kernel, &vatkeep_testkit::Backup); 2] =
    [|world, kernel, _| world.wipe(kernel), World::restore];

#[test]
fn a_ledger_that_is_deployed_after_a_loss_takes_no_direct_leg_until_it_is_reopened() {
    for lose in LOSSES {
        let world = World::new();
        let mut market = Market::direct(&world, escrow::run, ledger::run);
        let (bank, backup) = (market.banks[0], world.backup(market.banks[0]));
        let mut spend_everything = |id| {
            let ledger = world.deploy::<Ledger>(bank, "later", ledger::run, ());
            ledger.open_accounts(1, 3, OPENING, None).wait().unwrap();
            (market.ledgers[0], market.tellers[0]) = (ledger, ledger.reference().cast());
            market.escrow.connect(id, ledger.reference().cast()).wait().unwrap();
            market.settle(id, OPENING).wait()
        };
        assert_eq!(spend_everything("first").unwrap().outcome, Outcome::Committed);
        lose(&world, bank, &backup);
        assert!(spend_everything("again").unwrap_err().message().contains("`reopen`"));
        assert_eq!(market.alarms(bank)[0].0, "closed_ledger");

        market.ledgers[0].adjust("first", 0, 1, -OPENING, "lost", None, None, None).wait().unwrap();
        market.ledgers[0].reopen().wait().unwrap();
        assert_eq!(market.settle("again", OPENING).wait().unwrap().outcome, Outcome::Refunded);
        assert_eq!(market.balances(), [0, 2 * OPENING]);
    }
}

#[test]
fn a_ledger_that_is_replaced_while_its_kernel_is_only_silent_is_closed_and_its_holds_are_not_believed() {
    for is_disconnected_first in [false, true] {
        let world = World::new();
        let mut market = Market::native(&world);
        let keeper = world.deploy::<Conditions>(market.hub, "keeper", conditions::run, ());
        market
            .escrow
            .settle(Settlement { when: Some(keeper.open().wait().unwrap().0), ..market.swap("x", 250) });
        world.run();
        let lost = market.banks[0];
        world.crash(lost);
        if is_disconnected_first {
            market.escrow.disconnect(NAMES[0]).wait().unwrap();
        }
        [market.banks[0]] = world.kernels();
        market.ledgers[0] = world.deploy::<Ledger>(market.banks[0], "ledger", ledger::run, ());
        market.connect(market.escrow);
        assert_eq!(market.alarms(market.banks[0]), [("closed_ledger".to_owned(), 1)]);

        let status = || market.escrow.status("x").wait().unwrap().unwrap();
        assert!(!status().funded);
        keeper.fulfil(Vec::new()).wait().unwrap();
        world.advance(Duration::from_secs(70));
        assert_eq!((status().outcome, market.open_holds(1)), (Outcome::Pending, 0));
        world.admin(market.hub, Command::RetirePeer { peer: lost.id() }).unwrap();
        world.advance(Duration::from_secs(1));
        assert_eq!(market.outcome("x"), None);
    }
}

#[test]
fn once_an_escrow_is_reconciled_its_tellers_work_wherever_their_mandates_do() {
    let world = World::new();
    let market = Market::native(&world);
    world.resume_from(market.hub, &world.backup(market.hub));
    market.settle("x", 250).wait().unwrap_err();
    market.assert_nothing_frozen_once_reconciled();
    assert_eq!(market.settle("x", 250).wait().unwrap().outcome, Outcome::Committed);
}

#[test]
fn a_restored_deal_is_listed_though_only_reconciled_connects_its_ledger() {
    let world = World::new();
    let market = Market::native(&world);
    let ledger = world.deploy::<Ledger>(market.hub, "ledger", ledger::run, ());
    ledger.open_accounts(1, 2, OPENING, None).wait().unwrap();
    let mandate = ledger.mandate("hub", any_terms()).wait().unwrap();
    let teller = market.escrow.connect("north", mandate).wait().unwrap();
    let deal = Settlement::new("x", vec![Leg::new(teller, 1, -5), Leg::new(teller, 2, 5)]);
    market.escrow.settle(Settlement { when: Some(market.condition("when")), ..deal });
    world.run();
    world.restore(market.hub, &world.backup(market.hub));
    market.escrow.reconciled().wait().unwrap();
    world.advance(Duration::from_secs(2));
    let status = market.escrow.status("x").wait().unwrap().unwrap();
    assert_eq!((status.outcome, status.in_doubt), (Outcome::Pending, vec![0, 1]));
    assert_eq!(ledger.in_doubt(None, None).wait().unwrap().rows.len(), 2);
}

#[test]
fn a_deal_stays_funded_if_its_ledger_is_disconnected_and_connected_with_the_same_mandate() {
    let world = World::new();
    let market = Market::native(&world);
    market.escrow.settle(Settlement { when: Some(market.condition("when")), ..market.swap("x", 250) });
    world.run();
    for (mandate, is_funded) in [("hub", true), ("another", false)] {
        market.escrow.disconnect(NAMES[0]).wait().unwrap();
        let mandate = market.ledgers[0].mandate(mandate, any_terms()).wait().unwrap();
        market.escrow.connect(NAMES[0], mandate).wait().unwrap();
        assert_eq!(market.escrow.status("x").wait().unwrap().unwrap().funded, is_funded);
    }
}

#[test]
fn a_payment_that_comes_between_a_ledgers_restore_and_its_connect_is_refused_and_can_be_repeated() {
    let world = World::new();
    let market = Market::native(&world);
    world.restore(market.banks[0], &world.backup(market.banks[0]));
    world.advance(Duration::from_secs(1));
    assert!(
        market.settle("x", 250).wait().unwrap_err().message().contains("`east` has not been connected again")
    );
    market.connect(market.escrow);
    market.ledgers[0].reopen().wait().unwrap();
    assert_eq!(market.settle("x", 250).wait().unwrap().outcome, Outcome::Committed);
    market.assert_nothing_frozen();
}

#[test]
fn reconciled_fails_if_a_ledgers_link_is_full_and_may_be_repeated() {
    let tight = Limits {
        peer_outbox_entries: 8,
        short_outbox_entries: 1,
        vat_overdraft_entries: 2,
        ..Limits::default()
    };
    let world = World::with_limits(tight);
    let market = repeats::forgetful(&world);
    world.restore(market.banks[0], &world.backup(market.banks[0]));
    market.connect(market.escrow);
    world.cut(market.hub, market.banks[0]);
    (0..20).for_each(|number| _ = market.settle(&number.to_string(), 1));
    world.run();
    let reconciled = market.escrow.reconciled();
    world.run();
    world.heal();
    let error = reconciled.wait().unwrap_err();
    assert!(error.message().contains("`east`"), "{error}");
    world.advance(Duration::from_secs(60));
    market.escrow.reconciled().wait().unwrap();
    market.ledgers[0].reopen().wait().unwrap();
}

#[test]
fn a_payment_to_a_ledger_whose_kernel_is_retired_is_refused_and_leaves_its_id_unused() {
    let world = World::new();
    let market = Market::native(&world);
    world.crash(market.banks[0]);
    world.admin(market.hub, Command::RetirePeer { peer: market.banks[0].id() }).unwrap();
    world.advance(Duration::from_secs(1));
    let refusal = market.settle("x", 250).wait().unwrap_err();
    assert!(refusal.message().contains("`east` has not been connected again"), "{refusal}");
    assert_eq!(market.escrow.status("x").wait(), Ok(None));
}

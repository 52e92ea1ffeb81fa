//! In a new incarnation, a module from before 0.5 runs nothing until its upgrade.

use std::time::Duration;

use vatkeep_testkit::admin::{Answer, Command, VatInfo};
use vatkeep_vats::LEDGER;

use super::*;

fn listed(world: &World, kernel: Kernel, name: &str) -> VatInfo {
    let Ok(Answer::Vats(vats)) = world.admin(kernel, Command::Vats) else { panic!("no list") };
    vats.into_iter().find(|vat| vat.name == name).unwrap()
}

fn assert_waits_idle(world: &World, kernel: Kernel, name: &str) {
    for _ in 0..2 {
        world.advance(Duration::from_secs(100));
        let vat = listed(world, kernel, name);
        assert!(vat.cranks == 0 && vat.queued > 0, "{vat:?}");
        world.crash_and_restart(kernel);
    }
}

/// A ledger beside the escrow has forgotten that it paid all of account 1 away. Returns it, and the `connect` that a second payment would need.
fn spend_twice(world: &World) -> (Market<'_>, Remote<'_, Ledger>, Pending<'_, Ref<Teller>>) {
    let market = Market::new(world, escrow_0_5(), ledger_0_5());
    market.escrow.call::<()>("never_restored", ()).wait().unwrap();
    let own = world.deploy::<Ledger>(market.hub, "ledger", ledger_0_4(), ());
    own.open_accounts(1, 2, OPENING, None).wait().unwrap();
    let connect = || market.escrow.connect("own", own.reference().cast());
    connect().wait().unwrap();
    let backup = world.backup(market.hub);
    let spend = |id, payee: Ref<Ledger>| {
        let legs = vec![Leg::new(own.reference(), 1, -OPENING), Leg::new(payee, 2, OPENING)];
        market.escrow.settle(Settlement::new(id, legs))
    };
    assert_eq!(spend("x", market.ledgers[0].reference()).wait().unwrap().outcome, Outcome::Committed);
    world.restore(market.hub, &backup);
    let second = connect();
    world.run();
    (market, own, second)
}

#[test]
fn a_restored_ledger_of_0_4_takes_no_direct_leg() {
    let world = sandboxed();
    let (market, own, second) = spend_twice(&world);
    world.upgrade(market.hub, "ledger", LEDGER, ()).unwrap();
    let refusal = second.wait().unwrap_err();
    assert!(refusal.message().contains("upgrade the escrow"), "{refusal}");
    market.upgrade(0);
    market.escrow.open_without("directory").wait().unwrap();
    let teller = own.reference().cast();
    let again = Market { tellers: [teller; 2], ..market }.settle("y", OPENING);
    let error = again.wait().expect_err("the money was spent twice");
    assert!(error.message().contains("the ledger was restored or replaced, and is still closed"), "{error}");
    world.run();
    assert_eq!([1, 2].map(|account| own.balance(account).wait().unwrap().balance), [OPENING; 2]);
    assert_eq!(own.summary().wait().unwrap().open_holds, 0);
}

#[test]
#[should_panic = "it is still open"]
fn known_issue_a_call_waits_at_a_stopped_vat_for_as_long_as_its_operator_does() {
    let world = sandboxed();
    let (_, _, second) = spend_twice(&world);
    world.advance(Duration::from_secs(61));
    assert!(second.poll().is_some(), "it is still open");
}

#[test]
fn a_stop_is_told_and_lasts_through_a_restart_a_move_and_a_failed_upgrade() {
    for module in [ledger_0_3(), ledger_0_4()] {
        let world = sandboxed();
        let [bank] = world.kernels();
        let ledger = world.deploy::<Ledger>(bank, "ledger", module, ());
        let open = || ledger.call::<u64>("open_accounts", (1, 1, 0)).wait();
        world.resume_from(bank, &world.backup(bank));
        assert!(!listed(&world, bank, "ledger").stopped);

        let steps: [&dyn Fn(); 4] = [
            &|| world.restore(bank, &world.backup(bank)),
            &|| world.crash_and_restart(bank),
            &|| world.resume_from(bank, &world.backup(bank)),
            &|| _ = world.upgrade(bank, "ledger", &module[..100], ()).unwrap_err(),
        ];
        for step in steps {
            step();
            assert!(open().unwrap_err().message().contains("stopped until `vatkeep vat upgrade`"));
            assert!(listed(&world, bank, "ledger").stopped);
            assert!(world.status(bank).alarms[0].advice.contains("is stopped"));
        }
        assert!(world.logs().iter().any(|line| line.contains("is stopped")));

        world.upgrade(bank, "ledger", module, ()).unwrap();
        assert_eq!(open(), Ok(1));
        world.crash_and_restart(bank);
        assert!(!listed(&world, bank, "ledger").stopped && world.status(bank).alarms.is_empty());
    }
}

#[test]
fn calls_wait_idle_at_a_stopped_vat_and_then_run_on_the_code_that_its_operator_keeps() {
    let world = sandboxed();
    let [hub, bank] = world.kernels();
    let escrow = world.deploy::<Escrow>(hub, "escrow", escrow_0_5(), ());
    escrow.call::<()>("never_restored", ()).wait().unwrap();
    let ledger = world.deploy::<Ledger>(bank, "ledger", ledger_0_4(), ());
    ledger.open_accounts(1, 2, OPENING, None).wait().unwrap();
    world.restore(bank, &world.backup(bank));
    let legs = vec![Leg::new(ledger.reference(), 1, -5), Leg::new(ledger.reference(), 2, 5)];
    let connecting = escrow.connect("bank", ledger.reference().cast());

    assert_waits_idle(&world, bank, "ledger");
    world.upgrade(bank, "ledger", ledger_0_4(), ()).unwrap();

    connecting.wait().unwrap();
    assert_eq!(escrow.settle(Settlement::new("x", legs)).wait().unwrap().outcome, Outcome::Committed);
    assert_eq!([1, 2].map(|account| ledger.balance(account).wait().unwrap().balance), [995, 1005]);
}

#[test]
fn a_begun_call_of_a_stopped_vat_resumes_after_its_upgrade_and_no_sooner() {
    let world = sandboxed();
    let market = Market::new(&world, escrow_0_4(), ledger_0_4());
    world.cut(market.hub, market.banks[1]);
    market.settle("x", 5);
    world.run();
    world.restore(market.hub, &world.backup(market.hub));

    assert_waits_idle(&world, market.hub, "escrow");
    world.upgrade(market.hub, "escrow", escrow_0_4(), ()).unwrap();

    world.run();
    assert_eq!(market.escrow.in_doubt(None, None).wait().unwrap().rows.len(), 2);
}

#[test]
fn the_calls_that_wait_at_a_stopped_vat_fail_once_it_is_terminated() {
    let world = sandboxed();
    let (market, _, second) = spend_twice(&world);
    world.admin(market.hub, Command::Terminate { vat: "ledger".to_owned() }).unwrap();
    world.run();
    assert_eq!((world.status(market.hub).queued, second.poll().is_some()), (0, true));
}

#[test]
fn a_stopped_vat_is_upgraded_however_long_its_queue_is() {
    let limits = vatkeep_testkit::Limits { vat_queue_entries: 20, ..Default::default() };
    let world = World::with_limits(limits).with_vm(move || Box::new(sandbox()));
    let market = Market::direct(&world, escrow_0_3(), ledger_0_3());
    world.cut(market.hub, market.banks[1]);
    for number in 0..30 {
        market.settle(&format!("s{number}"), 1);
        world.run();
    }
    world.restore(market.hub, &world.backup(market.hub));
    world.run();
    assert!(listed(&world, market.hub, "escrow").queued >= 30);

    market.upgrade(0);

    world.advance(Duration::from_secs(5));
    assert_eq!(listed(&world, market.hub, "escrow").queued, 0);
    assert_eq!(market.escrow.in_doubt(None, None).wait().unwrap().rows.len(), 60);
}

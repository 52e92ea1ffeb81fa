use std::time::Duration;

use super::*;

#[test]
fn a_hold_past_its_time_raises_an_alarm_until_it_ends() {
    let world = World::new();
    let market = Market::native(&world);
    world.crash(market.banks[1]);
    let settling = market.escrow.settle(Settlement { timeout_ms: Some(3000), ..market.swap("x", 250) });
    world.run();
    world.crash(market.hub);
    world.advance(Duration::from_secs(12));
    assert_eq!(market.alarms(market.banks[0]), []);
    world.crash_and_restart(market.banks[0]);
    world.advance(Duration::from_secs(14));
    assert_eq!(market.alarms(market.banks[0]), [("overdue_hold".to_owned(), 1)]);

    world.restart(market.hub);
    world.advance(Duration::from_secs(4));
    world.restart(market.banks[1]);
    settling.wait().unwrap();
    market.assert_nothing_frozen();
}

#[test]
fn holds_that_wait_for_a_condition_raise_none_until_their_escrow_of_0_5_is_lost() {
    let world = sandboxed();
    let market = Market::new(&world, escrow_0_5(), ledger_0_5());
    let when = Some(market.condition("never"));
    let legs = [(0, 1, -1), (1, 2, 1)]
        .map(|(side, account, amount)| Leg::new(market.tellers[side], account, amount));
    for id in ["a", "b"] {
        let legs = legs.iter().cycle().take(700).cloned().collect();
        market.escrow.settle(Settlement { when, ..Settlement::new(id, legs) });
    }
    world.run();
    _ = [1, 2].map(|part| market.upgrade(part));
    world.advance(Duration::from_secs(600));
    assert_eq!((market.open_holds(0), market.alarms(market.banks[0])), (700, vec![]));
    world.wipe(market.hub);
    world.advance(Duration::from_secs(1));
    assert_eq!(market.alarms(market.banks[0]), [("overdue_hold".to_owned(), 700)]);
    for hold in market.ledgers[0].in_doubt(None, None).wait().unwrap().rows {
        market.ledgers[0].resolve(hold.hold, Decision::Release, "no leg was paid").wait().unwrap();
    }
    assert_eq!(market.alarms(market.banks[0]), []);
}

#[test]
fn holds_that_share_an_alarm_keep_it_until_the_last_of_them_ends() {
    let world = World::new();
    let market = Market::native(&world);
    let spares = [1000, 1500, 600_000, 1000, 1000].map(|timeout_ms| (market.spare(escrow::run), timeout_ms));
    for (id, (spare, timeout_ms)) in spares.iter().enumerate() {
        world.cut(spare.hub, spare.banks[1]);
        spare.escrow.settle(Settlement { timeout_ms: Some(*timeout_ms), ..spare.swap(&id.to_string(), 1) });
        world.run();
        world.crash(spare.hub);
    }
    let [a, b, long, c, d] = spares.map(|(spare, _)| spare.hub);
    let release = |hub| (world.restart(hub), world.advance(Duration::from_secs(3)));
    release(a);
    world.advance(Duration::from_secs(12));
    for (hub, raised) in [(d, 2), (c, 2), (b, 1)] {
        assert_eq!(market.alarms(market.banks[0]), [("overdue_hold".to_owned(), raised)]);
        release(hub);
    }
    assert_eq!(market.alarms(market.banks[0]), []);
    world.heal();
    release(long);
    world.advance(Duration::from_secs(700));
    market.assert_nothing_frozen();
}

#[test]
fn a_directory_on_a_partys_kernel_is_refused_and_a_stored_one_is_an_alarm_until_it_is_left() {
    let world = sandboxed();
    let market = Market::new(&world, ESCROW_0_6, LEDGER_0_6);
    let (bank, ledger) = (market.banks[0], market.ledgers[0]);
    for kernel in [bank, market.hub] {
        world.deploy::<Directory>(kernel, "directory", directory::run, ());
    }
    let enrol = |kernel: Kernel| ledger.enrol(kernel.address_of("directory"), None).wait();
    enrol(bank).unwrap();
    _ = [0, 1].map(|part| market.upgrade(part));
    assert_eq!(market.alarms(bank), [("directory_beside".to_owned(), 1)]);
    enrol(bank).unwrap();
    ledger.gone("directory").wait().unwrap();
    assert!(enrol(bank).unwrap_err().message().contains("one lost disk would take both"));
    let own_key = ledger.recovery_key().wait().unwrap();
    let refusal = ledger.enrol(bank.address_of("directory"), Some(own_key)).wait().unwrap_err();
    assert!(refusal.message().contains("one lost disk would take both"));
    enrol(market.hub).unwrap();
    assert_eq!(market.alarms(bank), []);
}

use std::time::Duration;

use super::{lost_disks::commit_one_leg, *};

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
fn holds_that_wait_for_a_condition_raise_none_until_their_escrow_is_lost() {
    let world = World::new();
    let market = Market::native(&world);
    let when = Some(market.condition("never"));
    let legs = [(0, 1, -1), (1, 2, 1)]
        .map(|(side, account, amount)| Leg::new(market.tellers[side], account, amount));
    for id in ["a", "b"] {
        let legs = legs.iter().cycle().take(700).cloned().collect();
        market.escrow.settle(Settlement { when, ..Settlement::new(id, legs) });
    }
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
fn a_leg_in_doubt_raises_an_alarm_that_outlasts_a_restart() {
    let world = World::new();
    let market = Market::native(&world);
    let settling = commit_one_leg(&market);
    world.wipe(market.banks[1]);
    world.heal();
    settling.wait().unwrap();
    world.crash_and_restart(market.hub);
    assert_eq!(market.alarms(market.hub), [("leg_in_doubt".to_owned(), 1)]);
    market.escrow.resolve("x", 1, Decision::Commit, "adjusted").wait().unwrap();
    assert_eq!(market.alarms(market.hub), []);
}

#[test]
fn holds_that_share_an_alarm_keep_it_until_the_last_of_them_ends() {
    let world = World::new();
    let market = Market::native(&world);
    let ledger = market.ledgers[0];
    let reserve = |(id, timeout_ms): (&str, u64)| {
        let (witness, name) = (ledger.reference().cast(), Some("by hand".to_owned()));
        world.remote(
            ledger
                .reserve(id, 0, 1, -1, witness, None, name, None, Some(timeout_ms), Some(1))
                .wait()
                .unwrap(),
        )
    };
    let [a, b, long, c, d] =
        [("a", 1000), ("b", 1500), ("long", 600_000), ("c", 1000), ("d", 1000)].map(reserve);
    a.release(None).wait().unwrap();
    world.advance(Duration::from_secs(12));
    for (hold, raised) in [(d, 2), (c, 2), (b, 1)] {
        assert_eq!(market.alarms(market.banks[0]), [("overdue_hold".to_owned(), raised)]);
        hold.release(None).wait().unwrap();
    }
    assert_eq!(market.alarms(market.banks[0]), []);
    long.release(None).wait().unwrap();
    world.advance(Duration::from_secs(700));
    market.assert_nothing_frozen();
}

use std::time::Duration;

use vatkeep_sdk::{Any, Bytes, Code};
use vatkeep_testkit::Target;

use super::*;

#[test]
fn a_swap_moves_the_money_once_and_leaves_nothing_behind() {
    let world = sandboxed();
    let market = Market::built(&world);
    market.settle("first", 0).wait().unwrap();
    world.advance(Duration::from_secs(60));
    let objects = |kernel| world.status(kernel).rows.objects;
    let before = [market.hub, market.banks[0], market.banks[1]].map(objects);

    let status = market.settle("rent", 250).wait().unwrap();
    assert_eq!((status.outcome, status.applied), (Outcome::Committed, true));
    assert_eq!(market.settle("rent", 250).wait(), Ok(status.clone()));
    assert_eq!(market.escrow.status("rent").wait(), Ok(Some(status)));

    assert_eq!(market.balances(), [750, 1250]);
    market.assert_nothing_frozen();
    world.advance(Duration::from_secs(60));
    assert_eq!([market.hub, market.banks[0], market.banks[1]].map(objects), before);
}

#[test]
fn an_id_cannot_be_used_again_for_another_ledger_account_or_amount() {
    let world = World::new();
    let market = Market::native(&world);
    market.settle("rent", 250).wait().unwrap();
    let mut others = [250, 250, 251].map(|amount| market.swap("rent", amount));
    others[0].legs[1].ledger = others[0].legs[0].ledger;
    others[1].legs[1].account = 3;
    for other in others {
        let error = market.escrow.settle(other).wait().unwrap_err();
        assert_eq!(error.message(), "the ID `rent` was used for other ledgers, accounts or amounts");
    }
    assert_eq!(market.balances(), [750, 1250]);
}

#[test]
fn held_money_cannot_be_spent_twice() {
    let world = World::new();
    let market = Market::native(&world);
    let (first, second) = (market.settle("a", 600), market.settle("b", 600));
    assert_eq!(first.wait().unwrap().outcome, Outcome::Committed);
    let second = second.wait().unwrap();
    assert_eq!((second.outcome, second.applied), (Outcome::Refunded, true));
    assert_eq!(second.reason.unwrap(), "leg 0: insufficient funds in account 1");
    assert_eq!(market.balances(), [400, 1600]);
    market.assert_nothing_frozen();
}

#[test]
fn an_amount_that_would_overflow_is_declined_before_anything_commits() {
    let world = World::new();
    let market = Market::native(&world);
    market.ledgers[0].open_accounts(9, 1, 0, Some(true)).wait().unwrap();
    let mut settlement = market.swap("huge", i64::MAX - OPENING + 1);
    settlement.legs[0].account = 9;
    let status = market.escrow.settle(settlement).wait().unwrap();
    assert_eq!(status.reason.unwrap(), "leg 1: the amount would overflow account 2");
    market.assert_nothing_frozen();
}

#[test]
fn a_leg_that_is_no_ledger_is_refused() {
    let world = World::new();
    let market = Market::direct(&world, escrow::run, ledger::run);
    let mut settlement = market.swap("odd", 5);
    settlement.legs[1].ledger = market.escrow.reference().cast();
    assert!(market.escrow.settle(settlement).wait().unwrap_err().message().starts_with("leg 1"));
    market.assert_nothing_frozen();
}

#[test]
fn bad_terms_are_refused_and_not_recorded() {
    let world = sandboxed();
    let market = Market::built(&world);
    let mut lopsided = market.swap("bad", 5);
    lopsided.legs[0].amount = 5;
    let error = market.escrow.settle(lopsided).wait().unwrap_err();
    assert_eq!(error.message(), "the legs' amounts must add up to zero");
    let error = market.escrow.call::<Any>("settle", ("bad",)).wait().unwrap_err();
    assert_eq!(error.code(), Some(Code::BadArguments));
    assert_eq!(error.message(), "argument `settlement`: expected a map, found text");
    let object = vatkeep_sdk::cbor::encode(&market.escrow.reference());
    let when = Some(vatkeep_sdk::cbor::decode(object.as_value()).unwrap());
    let error = market.escrow.settle(Settlement { when, ..market.swap("bad", 5) }).wait().unwrap_err();
    assert_eq!(error.message(), "argument `settlement`: `when`: expected a promise, found an object");
    assert_eq!(market.escrow.status("bad").wait(), Ok(None));
}

#[test]
fn a_hold_of_0_5_ends_once_however_often_it_is_told() {
    let world = sandboxed();
    let market = Market::deployed(&world, escrow_0_5(), ledger_0_5());
    let ledger = market.ledgers[0];
    let leg = ("x", 0, 1, -10, ledger.reference(), (), "own", (), (), 1);
    let hold = world.remote(ledger.call::<Ref<Hold>>("reserve", leg).wait().unwrap());
    market.upgrade(1);
    assert_eq!([hold.commit(None).wait(), hold.commit(None).wait()], [Ok(()), Ok(())]);
    assert_eq!(hold.release(None).wait().unwrap_err().message(), "hold 1 has been committed");
    assert_eq!(market.balances()[0], 990);
}

#[test]
fn the_largest_settlement_opening_and_pages_fit_in_a_crank() {
    let world = sandboxed();
    let market = Market::built(&world);
    assert_eq!(market.ledgers[0].open_accounts(1, 5000, 0, None).wait(), Ok(4997));
    let ledgers = market.tellers;
    let legs = (0..500).flat_map(|n| [Leg::new(ledgers[1], 1, -1), Leg::new(ledgers[0], n + 1, 1)]).collect();
    let mut settlement = Settlement::new("w".repeat(128), legs);
    settlement.legs[0].memo = Some(Bytes::from(vec![7; 1 << 20]));
    settlement.note = Some(Bytes::from(vec![7; 4096]));
    assert_eq!(market.escrow.settle(&settlement).wait().unwrap().outcome, Outcome::Committed);

    (settlement.id, settlement.legs[999].account) = ("declined".to_owned(), 0);
    assert_eq!(market.escrow.settle(&settlement).wait().unwrap().outcome, Outcome::Refunded);
    assert_eq!(statement(market.ledgers[0]).len(), 5500);
    for n in 0..6 {
        settlement.id = n.to_string();
        market.escrow.settle(&settlement).wait().unwrap();
    }
    assert_eq!(market.escrow.outcomes(None, None, None).wait().unwrap().rows.len(), 6);
    assert_eq!([market.open_holds(0), market.open_holds(1)], [0, 0]);
    assert_eq!(market.ledgers[1].balance(1).wait().unwrap().balance, 500);
}

#[test]
fn an_id_cannot_be_used_again_with_another_condition() {
    let world = World::new();
    let market = Market::native(&world);
    let [one, other] = [market.condition("one"), market.condition("other")];
    let settle = |when| market.escrow.settle(Settlement { when, ..market.swap("x", 5) });
    let _first = settle(Some(one));
    world.run();
    assert!(settle(Some(one)).wait().unwrap().funded);
    for when in [None, Some(other)] {
        assert_eq!(settle(when).wait().unwrap_err().message(), "the ID `x` was used with another `when`");
    }
}

#[test]
fn legs_balance_in_each_currency() {
    let world = World::new();
    let market = Market::native(&world);
    let ledgers = ["EUR", "USD"].map(|currency| {
        let ledger = world.deploy::<Ledger>(market.banks[0], currency, ledger::run, (currency,));
        ledger.open_accounts(1, 2, OPENING, None).wait().unwrap();
        ledger
    });
    let [euros, dollars] = ledgers.map(|ledger| {
        let name = ledger.summary().wait().unwrap().currency.unwrap();
        market.escrow.connect(name, ledger.mandate("hub", any_terms()).wait().unwrap()).wait().unwrap()
    });
    let settle = |id, legs| market.escrow.settle(Settlement::new(id, legs)).wait();
    for other in [dollars, market.tellers[0]] {
        let error = settle("odd", vec![Leg::new(euros, 1, -100), Leg::new(other, 1, 100)]).unwrap_err();
        assert_eq!(error.message(), "the legs' amounts must add up to zero in each currency");
    }
    let exchange = [(euros, 1, -100), (euros, 2, 100), (dollars, 2, -110), (dollars, 1, 110)];
    let legs = exchange.map(|(teller, account, amount)| Leg::new(teller, account, amount));
    assert_eq!(settle("exchange", legs.into()).unwrap().outcome, Outcome::Committed);
    assert_eq!(ledgers.map(|ledger| ledger.balance(1).wait().unwrap().balance), [900, 1110]);
}

#[test]
fn a_timeout_is_a_span_whatever_the_wall_clock_does() {
    for skew_ms in [-3_600_000, 3_600_000] {
        let world = World::new();
        let market = Market::native(&world);
        world.cut(market.hub, market.banks[1]);
        let _settling = market.escrow.settle(Settlement { timeout_ms: Some(3000), ..market.swap("x", 5) });
        world.run();
        world.skew_clock(market.hub, skew_ms);
        world.advance(Duration::from_secs(2));
        assert_eq!(market.open_holds(0), 1);
        world.advance(Duration::from_secs(2));
        assert_eq!(market.open_holds(0), 0);
    }
}

#[test]
fn the_shortest_and_the_longest_timeout_both_get_an_outcome() {
    let world = World::new();
    let market = Market::native(&world);
    for ms in [0, u64::MAX] {
        let settlement = Settlement { timeout_ms: Some(ms), ..market.swap(&ms.to_string(), 5) };
        let status = market.escrow.settle(settlement).wait().unwrap();
        assert!(status.applied && (ms == 0 || status.outcome == Outcome::Committed), "{status:?}");
    }
    market.assert_nothing_frozen();
}

#[test]
fn a_known_id_gets_its_status_before_anything_else_is_judged() {
    let world = World::new();
    let mut market = Market::native(&world);
    market.tellers[0] = market.escrow.teller(NAMES[0], Accounts::all()).wait().unwrap();
    let paid = market.settle("x", 250).wait().unwrap();
    market.escrow.disconnect(NAMES[1]).wait().unwrap();
    assert_eq!(market.settle("x", 250).wait(), Ok(paid.clone()));
    market.escrow.revoke_teller(market.tellers[0]).wait().unwrap();
    assert_eq!(market.settle("x", 250).wait(), Ok(paid.clone()));
    for other in [market.swap("x", 251), Settlement::new("x", Vec::new())] {
        assert_eq!(market.escrow.settle(other).wait().unwrap_err().data(), Some(paid.clone()));
    }
}

#[test]
fn a_page_of_large_settlements_ends_early() {
    let world = World::new();
    let market = Market::native(&world);
    let mandate = market.ledgers[0].mandate("hub", any_terms()).wait().unwrap();
    let teller = market.escrow.connect("n".repeat(64), mandate).wait().unwrap();
    for id in 0..40 {
        market
            .escrow
            .settle(Settlement::new(id.to_string(), vec![Leg::new(teller, 99, 0); 1000]))
            .wait()
            .unwrap();
    }
    let first = market.escrow.settlements(None, None).wait().unwrap();
    let rest = market.escrow.settlements(&first.next, None).wait().unwrap();
    assert!(first.next.is_some() && rest.next.is_none());
    assert_eq!(first.rows.len() + rest.rows.len(), 41);
}

#[test]
fn a_repeat_that_names_its_ledgers_in_the_other_way_is_not_taken_on_trust() {
    let world = World::new();
    let market = Market::native(&world);
    let mandates = market.ledgers.map(|ledger| ledger.mandate("hub", any_terms()).wait().unwrap().cast());
    for (id, one, other) in [("x", mandates, market.tellers), ("y", market.tellers, mandates)] {
        let settle = |tellers| Market { tellers, ..market }.settle(id, 5).wait();
        let paid = settle(one).unwrap();
        assert_eq!(settle([other[1], other[0]]).unwrap_err().data(), Some(paid.clone()));
        assert_eq!(settle(other), Ok(paid));
    }
}

#[test]
fn a_revoked_teller_or_a_stray_reference_passes_for_no_other_ledger() {
    let world = World::new();
    let market = Market::native(&world);
    let paid = market.settle("x", 5).wait().unwrap();
    let desk = world.remote(market.escrow.desk().wait().unwrap());
    let [payer, payee] = market.tellers;
    _ = market.tellers.map(|teller| market.escrow.revoke_teller(teller).wait().unwrap());
    let repeat = |tellers| desk.settle(Market { tellers, ..market }.swap("x", 5)).wait();
    assert_eq!(repeat([payer, payee]), Ok(paid.clone()));
    for others in [[payee, payer], [payer, market.ledgers[0].reference().cast()]] {
        assert_eq!(repeat(others).unwrap_err().data(), Some(paid.clone()));
    }
}

#[test]
fn a_field_that_is_null_has_its_default() {
    #[vatkeep_sdk::record]
    #[derive(Default)]
    struct Spelt {
        id: String,
        legs: Vec<Leg>,
        wait_until: (),
        timeout_ms: (),
        when: (),
    }
    let world = World::new();
    let market = Market::native(&world);
    let spelt = Spelt { id: "x".into(), legs: market.swap("x", 5).legs, ..Spelt::default() };
    assert!(market.escrow.call::<Status>("settle", (spelt,)).wait().unwrap().applied);
}

/// The hub stops with a settlement open, and `outage` ends with it running again. Returns the settlement's end.
fn across(timeout_ms: u64, outage: impl FnOnce(&World, vatkeep_testkit::Kernel)) -> Result<Status, Refusal> {
    let world = World::new();
    let market = Market::native(&world);
    let terms = Settlement { timeout_ms: Some(timeout_ms), ..market.swap("x", 5) };
    world.cut(market.hub, market.banks[1]);
    let settling = market.escrow.settle(terms.clone());
    world.run();
    world.crash(market.hub);
    world.heal();
    outage(&world, market.hub);
    let end = settling.wait().map_err(|error| error.data::<Refusal>().unwrap());
    market.assert_nothing_frozen();
    if end.is_err() {
        assert_eq!(market.escrow.settle(terms).wait().unwrap().outcome, Outcome::Committed);
    }
    end
}

#[test]
fn a_settlement_does_not_commit_after_an_outage_that_its_kernel_could_not_measure() {
    // The second wall clock hides the outage.
    for skew_ms in [0, -20_000] {
        let end = across(5000, |world, hub| {
            world.change_machine(hub);
            world.advance(Duration::from_secs(20));
            world.skew_clock(hub, skew_ms);
            world.restart(hub);
        });
        assert!(end.unwrap_err().repeat);
    }
}

#[test]
fn a_settlement_that_may_be_late_and_has_under_a_second_left_times_out_with_no_error() {
    let end = across(1000, |world, hub| {
        world.change_machine(hub);
        world.restart(hub);
    });
    assert_eq!(end.unwrap().outcome, Outcome::Refunded);
}

#[test]
fn a_settlement_goes_on_after_a_restart_unless_the_two_clocks_differ_on_whether_its_time_is_up() {
    let after = |down_s, skew_ms| {
        let end = across(3_600_000, |world, hub| {
            world.advance(Duration::from_secs(down_s));
            world.skew_clock(hub, skew_ms);
            world.restart(hub);
        });
        end.map(|status| status.outcome).map_err(|refusal| refusal.repeat)
    };
    assert_eq!(after(20, 0), Ok(Outcome::Committed));
    assert_eq!(after(20, 60_000), Ok(Outcome::Committed));
    assert_eq!(after(7200, 0), Ok(Outcome::Refunded));
    // As at a clone of the machine, whose clock is two hours further on.
    assert_eq!(after(7200, -7_199_000), Err(true));
}

//! An escrow settles only with the ledgers that it has connected.

use std::time::Duration;

use super::{
    conditions::{Conditions, ConditionsCalls},
    *,
};

#[test]
fn a_ledger_at_another_address_cannot_take_a_lost_ones_name() {
    let world = World::new();
    let mut market = Market::direct(&world, escrow::run, ledger::run);
    market.settle("x", OPENING).wait().unwrap();
    world.crash(market.banks[0]);
    [market.banks[0]] = world.kernels();
    let ledger = world.deploy::<Ledger>(market.banks[0], "ledger", ledger::run, ());
    ledger.open_accounts(1, 3, OPENING, None).wait().unwrap();
    (market.ledgers[0], market.tellers[0]) = (ledger, ledger.reference().cast());
    let spend_again = || market.settle("y", OPENING).wait().unwrap_err();
    assert!(spend_again().message().contains("`connect` it first"));
    let refusal = market.escrow.connect(NAMES[0], ledger.reference().cast()).wait().unwrap_err();
    assert!(refusal.message().contains("belongs to the ledger at"));
    spend_again();
    assert_eq!((market.outcome("y"), market.balances()[1]), (None, 2 * OPENING));
}

#[test]
fn only_the_root_takes_a_connected_reference_for_a_teller_and_only_while_it_is_connected() {
    let world = World::new();
    let market = Market::native(&world);
    let mandate = |name| market.ledgers[0].mandate(name, any_terms()).wait().unwrap();
    let by = |mandate: Ref<Mandate>| Market { tellers: [mandate.cast(), market.tellers[1]], ..market };
    let desk = world.remote(market.escrow.desk().wait().unwrap());
    desk.settle(by(mandate("hub")).swap("x", 1)).wait().unwrap_err();
    let paid = by(mandate("hub")).settle("x", 1).wait().unwrap();
    assert_eq!(market.settle("x", 1).wait(), Ok(paid));

    market.escrow.connect(NAMES[0], mandate("next")).wait().unwrap();
    by(mandate("hub")).settle("y", 1).wait().unwrap_err();
    market.escrow.connect("alias", mandate("next")).wait().unwrap();
    market.escrow.disconnect("alias").wait().unwrap();
    by(mandate("next")).settle("y", 1).wait().unwrap();
    market.escrow.disconnect(NAMES[0]).wait().unwrap();
    by(mandate("next")).settle("z", 1).wait().unwrap_err();
    assert_eq!(market.balances(), [OPENING - 2, OPENING + 2]);
}

#[test]
fn connect_all_keeps_those_that_answer_and_lists_the_rest() {
    let world = World::new();
    let market = Market::deployed(&world, escrow::run, ledger::run);
    let [east, west] = market.tellers.map(Ref::cast);
    world.cut(market.hub, market.banks[1]);
    let all = [("east", east), ("west", west), ("no ledger", market.escrow.reference().cast())];
    let all: Vec<_> = all.map(|(name, it)| (name.to_owned(), it)).into();
    let failures = market.escrow.connect_all(all).wait().unwrap();
    assert_eq!(failures.iter().map(|it| &it.ledger).collect::<Vec<_>>(), ["west", "no ledger"]);
    assert!(market.settle("x", 1).wait().unwrap_err().message().starts_with("leg 1"));
    let at_east = Market { tellers: [east.cast(); 2], ..market };
    assert_eq!(at_east.settle("x", 1).wait().unwrap().outcome, Outcome::Committed);
}

/// The link goes down after so many steps of a `connect_all`, which gives up. Returns whether it did.
fn connect_until_cut(world: &World, market: &Market, mandate: Ref<Mandate>, steps: u32) -> bool {
    let connecting = market.escrow.connect_all(vec![("late".to_owned(), mandate)]);
    (0..steps).for_each(|_| _ = world.step());
    world.cut(market.hub, market.banks[0]);
    !connecting.wait().unwrap().is_empty()
}

#[test]
fn repeats_of_connect_all_send_a_silent_ledger_nothing_more_and_end_once_it_answers() {
    for steps in 0..8 {
        let world = World::new();
        let market = Market::native(&world);
        let mandate = market.ledgers[0].mandate("hub", any_terms()).wait().unwrap();
        if !connect_until_cut(&world, &market, mandate, steps) {
            continue;
        }
        let repeat = || market.escrow.connect_all(vec![("late".to_owned(), mandate)]);
        let owed = world.status(market.hub).outbox_entries;
        (0..3).for_each(|_| assert_eq!(repeat().wait().unwrap().len(), 1));
        let last = repeat();
        world.run();
        assert_eq!(world.status(market.hub).outbox_entries, owed, "after {steps} steps");
        world.heal();
        assert_eq!(last.wait(), Ok(Vec::new()));
    }
}

#[test]
fn the_ledger_has_the_mandate_of_the_last_connect_however_those_before_were_left_unanswered() {
    for seed in 0..60 {
        let (world, mut rng) = (World::new(), fastrand::Rng::with_seed(seed));
        let market = Market::native(&world);
        let mandates =
            [1, 2].map(|it| market.ledgers[0].mandate(it.to_string(), rights::debiting(it)).wait().unwrap());
        for _ in 0..rng.u32(1..4) {
            let [first, second] = [(); 2].map(|()| mandates[rng.usize(..2)]);
            rng.bool().then(|| world.heal());
            rng.bool().then(|| market.escrow.connect_all(vec![("late".to_owned(), first)]));
            connect_until_cut(&world, &market, second, rng.u32(..8));
        }
        let connecting = market.escrow.connect("late", mandates[0]);
        world.run();
        world.heal();
        let market = Market { tellers: [connecting.wait().unwrap(), market.tellers[1]], ..market };
        let paid = market.exchange("x", &[(0, 1, -1), (1, 1, 1)]).wait().unwrap();
        assert_eq!(paid.outcome, Outcome::Committed, "seed {seed}");
    }
}

#[test]
fn a_thousand_connections_fit_in_three_cranks_of_the_escrow() {
    let world = sandboxed();
    let market = Market::deployed(&world, vatkeep_vats::ESCROW, ledger::run);
    let mandate = |name: u32| market.ledgers[0].mandate(name.to_string(), any_terms()).wait().unwrap();
    let all: Vec<_> = (0..1001).map(|name| (format!("{name:064}"), mandate(name))).collect();
    assert!(market.escrow.connect_all(&all).wait().unwrap_err().message().contains("at most 1000"));
    let before = world.status(market.hub).counters.cranks;
    assert_eq!(market.escrow.connect_all(all[..1000].to_vec()).wait(), Ok(Vec::new()));
    assert_eq!(world.status(market.hub).counters.cranks - before, 3);
}

#[test]
fn what_0_5_had_connected_may_be_named_by_its_mandate_after_the_upgrade() {
    let world = sandboxed();
    let mut market = Market::new(&world, escrow_0_5(), ledger_0_5());
    market.tellers = market.ledgers.map(|it| it.mandate("hub", any_terms()).wait().unwrap().cast());
    let paid = market.settle("x", 1).wait().unwrap();
    _ = [1, 2, 0].map(|part| market.upgrade(part));
    assert_eq!(market.settle("x", 1).wait(), Ok(paid));
    market.settle("y", 1).wait().unwrap();
    assert_eq!(market.balances(), [OPENING - 2, OPENING + 2]);
}

#[test]
fn a_deal_that_0_5_funded_at_unconnected_ledgers_commits_only_if_they_all_answer() {
    for (is_silent, outcome) in [(false, Outcome::Committed), (true, Outcome::Refunded)] {
        let world = sandboxed();
        let market = Market::direct(&world, escrow_0_5(), ledger_0_5());
        let keeper = world.deploy::<Conditions>(market.hub, "keeper", conditions::run, ());
        let when = Some(keeper.open().wait().unwrap().0);
        market.escrow.settle(Settlement { when, ..market.swap("x", 250) });
        world.run();
        market.upgrade(0);
        if is_silent {
            world.cut(market.hub, market.banks[1]);
        }
        keeper.fulfil(Vec::new()).wait().unwrap();
        world.advance(Duration::from_secs(61));
        assert_eq!(market.outcome("x"), Some(outcome));
    }
}

/// The second ledger's accounts from 100 on are kept by another, where the first of them has 20.
fn split_market(world: &World) -> Market<'_> {
    let market = Market::native(world);
    market.another_ledger("upper", 100);
    market.escrow.split(NAMES[1], vec![(100, "upper".to_owned())]).wait().unwrap();
    market.exchange("funds", &[(0, 1, -20), (1, 100, 20)]).wait().unwrap();
    market
}

const FROM_THE_UPPER_RANGE: [(usize, u64, i64); 2] = [(1, 100, -5), (0, 1, 5)];

#[test]
fn a_disconnected_ledgers_tellers_reach_none_of_its_ranges() {
    let world = World::new();
    let market = split_market(&world);
    assert_eq!(market.exchange("x", &FROM_THE_UPPER_RANGE).wait().unwrap().outcome, Outcome::Committed);
    market.escrow.disconnect(NAMES[1]).wait().unwrap();
    let refusal = market.exchange("y", &FROM_THE_UPPER_RANGE).wait().unwrap_err();
    assert_eq!(refusal.message(), "leg 0: no ledger `west` is connected");
}

#[test]
fn an_escrow_that_lacks_a_split_calls_no_id_of_that_range_refunded() {
    let world = World::new();
    let market = split_market(&world);
    let spare = market.spare(escrow::run);
    assert_eq!(market.exchange("x", &FROM_THE_UPPER_RANGE).wait().unwrap().outcome, Outcome::Committed);
    for times_out in [false, true] {
        if times_out {
            spare.cut_off_the_hub();
        }
        let repeat = spare.exchange("x", &FROM_THE_UPPER_RANGE);
        world.advance(Duration::from_secs(61));
        world.heal();
        assert_eq!(
            repeat.wait().unwrap_err().data(),
            Some(Refusal { code: Cause::NoAccount, repeat: false })
        );
    }
    assert_eq!(market.open_holds(0), 0);
}

#[test]
fn an_escrow_that_was_given_up_is_not_listed_and_is_told_so() {
    let world = World::new();
    let market = Market::native(&world);
    market.ledgers[0].gone(market.hub.address_of("escrow")).wait().unwrap();
    assert!(market.ledgers[0].escrows(None, None).wait().unwrap().rows.is_empty());
    let refusal = market.settle("x", 1).wait().unwrap_err();
    assert!(refusal.message().contains("`gone`"), "{refusal}");
}

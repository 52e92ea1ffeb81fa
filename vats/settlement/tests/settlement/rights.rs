//! A call that gives or withdraws a right has done just what its answer says.

use std::time::Duration;

use super::{by_name::*, *};

pub(crate) fn debiting(account: u64) -> Terms {
    Terms { debit: Accounts::range(account, account), ..any_terms() }
}

#[test]
fn a_clients_payee_never_replaces_the_operators_mandate() {
    for lead in -8..8 {
        let world = World::new();
        let [(_, escrow, own), (ledger, ..), _] = members(&world);
        ledger.accept_members(Some(100), None).wait().unwrap();
        let mandate = ledger.mandate("hub", any_terms()).wait().unwrap();
        escrow.connect("introduces the mandate", mandate).wait().unwrap();
        (lead < 0).then(|| escrow.payee("k1"));
        (lead..-1).for_each(|_| _ = world.step());
        let connecting = escrow.connect("k1", mandate);
        (0..lead).for_each(|_| _ = world.step());
        (lead >= 0).then(|| escrow.payee("k1"));
        let teller = connecting.wait().unwrap();
        escrow.payee("k1").wait().unwrap();
        world.run();
        assert_eq!(pay(escrow, "x", [teller, own], 5), Ok(None), "{lead}");
    }
}

#[test]
fn a_disconnected_member_is_paid_at_none_of_its_ledgers() {
    let world = World::new();
    let kernels = world.kernels();
    let [(_, escrow, own), (ledger, ..), (third, ..)] = members_at(&world, kernels);
    let savings = world.deploy::<Ledger>(kernels[2], "savings", ledger::run, ());
    savings.open_accounts(2, 1, 0, None).wait().unwrap();
    [ledger, third, savings].iter().for_each(|it| it.accept_members(Some(100), None).wait().unwrap());
    let kept = escrow.payee("k2/savings").wait().unwrap();
    ["k1", "k2"].into_iter().for_each(|member| escrow.disconnect(member).wait().unwrap());
    assert_refused(escrow.payee("k1"), "has been disconnected");
    pay(escrow, "x", [own, kept], 1).unwrap_err();

    escrow.connect_member("k2").wait().unwrap();
    assert_eq!(pay(escrow, "y", [own, kept], 1), Ok(None));
    escrow.connect_member("k1").wait().unwrap();
    assert_eq!(pay(escrow, "x", [own, escrow.payee("k1").wait().unwrap()], 1), Ok(None));
}

#[test]
fn a_payee_that_is_under_way_undoes_no_withdrawal() {
    for (steps, way) in (0..12).flat_map(|steps| [0, 1, 2].map(|way| (steps, way))) {
        let world = World::new();
        let kernels = world.kernels();
        let [(_, escrow, _), (ledger, ..), _] = members_at(&world, kernels);
        ledger.accept_members(Some(100), None).wait().unwrap();
        escrow.pay_by_name(true).wait().unwrap();
        let desk = escrow.desk().wait().unwrap();
        let asking = world.remote(desk).payee("k1");
        (0..steps).for_each(|_| _ = world.step());
        world.cut(kernels[0], kernels[1]);
        world.run();
        if asking.poll().is_none() {
            match way {
                0 => escrow.disconnect("k1").wait().unwrap(),
                1 => escrow.pay_by_name(false).wait().unwrap(),
                _ => escrow.revoke_given(desk.cast()).wait().unwrap(),
            }
            world.heal();
            assert!(asking.wait().is_err(), "{steps} {way}");
        }
    }
}

#[test]
fn refusing_a_member_refuses_each_of_its_escrows() {
    let world = World::new();
    let kernels = world.kernels();
    let [_, (ledger, ..), _] = members_at(&world, kernels);
    let spare = world.deploy::<Escrow>(kernels[0], "spare", escrow::run, ());
    ledger.mandate("member:k0/spare", any_terms()).wait().unwrap();
    let teller = spare.connect_member("k1").wait().unwrap();
    ledger.refuse("k0").wait().unwrap();
    assert!(pay(spare, "x", [teller; 2], 1).unwrap_err().contains("may not debit"));
}

#[test]
fn a_revocation_fails_for_a_reference_that_it_leaves_working() {
    let world = World::new();
    let market = Market::native(&world);
    let spare = market.spare(escrow::run);
    let mandate = market.ledgers[0].mandate("hub", any_terms()).wait().unwrap();
    for other in [spare.tellers[0], mandate.cast(), spare.escrow.desk().wait().unwrap().cast()] {
        market.escrow.revoke_teller(other).wait().unwrap_err();
        market.escrow.revoke_given(other.cast()).wait().unwrap_err();
        market.ledgers[1].revoke_given(other.cast()).wait().unwrap_err();
    }
    for _ in 0..2 {
        market.escrow.revoke_teller(market.tellers[0]).wait().unwrap();
        market.ledgers[0].revoke_given(mandate.cast()).wait().unwrap();
    }
}

#[test]
fn a_connect_that_fails_gives_no_teller_the_new_mandate() {
    for cut_after in (0..8).map(Some).chain([None]) {
        let world = World::new();
        let market = Market::native(&world);
        let [home] = world.kernels();
        world.deploy::<Directory>(home, "directory", directory::run, ());
        market.ledgers[0].enrol(home.address_of("directory"), None).wait().unwrap();
        let [old, new] =
            [1, 2].map(|it| market.ledgers[0].mandate(it.to_string(), debiting(it)).wait().unwrap());
        market.escrow.connect("introduces the mandate", new).wait().unwrap();
        market.escrow.connect(NAMES[0], old).wait().unwrap();
        cut_after.is_none().then(|| world.crash(home));
        let connecting = market.escrow.connect_all(vec![(NAMES[0].to_owned(), new)]);
        if let Some(steps) = cut_after {
            (0..steps).for_each(|_| _ = world.step());
            world.cut(market.hub, market.banks[0]);
        }
        let is_connected = connecting.wait().unwrap().is_empty();
        world.heal();
        world.advance(Duration::from_secs(5));
        let paid = market.exchange("x", &[(0, 2, -1), (1, 1, 1)]).wait();
        assert_eq!(paid.is_ok(), is_connected, "{cut_after:?}");
    }
}

#[test]
fn ledgers_that_are_given_currencies_hold_nothing_that_was_drafted_without_them() {
    for steps in 0..10 {
        let world = World::new();
        let market = Market::native(&world);
        for (bank, currency) in market.banks.into_iter().zip(["JPY", "EUR"]) {
            world.upgrade(bank, "ledger", ledger::run, (currency,)).unwrap();
        }
        let refusal = market.settle("x", 5).wait().unwrap_err();
        assert_eq!(refusal.data(), Some(Refusal { code: Cause::LedgerUnavailable, repeat: true }));

        let mandate = |side: usize| market.ledgers[side].mandate("hub", any_terms()).wait().unwrap();
        let connecting =
            market.escrow.connect_all(Vec::from([0, 1].map(|it| (NAMES[it].to_owned(), mandate(it)))));
        (0..steps).for_each(|_| _ = world.step());
        market.settle("x", 5).wait().unwrap_err();
        assert_eq!(connecting.wait(), Ok(Vec::new()));
        assert_eq!(
            market.exchange("x", &[(0, 1, -5), (0, 2, 5)]).wait().unwrap().outcome,
            Outcome::Committed
        );
        assert_eq!(market.balances(), [OPENING - 5, OPENING]);
    }
}

#[test]
#[should_panic = "was used for other ledgers"]
fn known_issue_one_client_can_use_up_anothers_plain_id() {
    let world = World::new();
    let market = Market::native(&world);
    for account in [1, 3] {
        let desk = world.remote(market.escrow.desk().wait().unwrap());
        let own = market.escrow.teller(NAMES[0], Accounts::range(account, account)).wait().unwrap();
        let legs = vec![Leg::new(own, account, -1), Leg::new(market.tellers[1], 2, 1)];
        desk.settle(Settlement::new("invoice-1", legs)).wait().unwrap();
    }
}

#[test]
#[should_panic = "the deal still has the whole limit"]
fn known_issue_one_clients_deal_keeps_a_mandates_limit_from_the_others() {
    let world = World::new();
    let market = Market::native(&world);
    market.ledgers[0].mandate("hub", Terms { limit: 500, ..any_terms() }).wait().unwrap();
    market.offer(market.swap("deal", 500), "keeper");
    world.advance(Duration::from_secs(3000));
    let legs = vec![Leg::new(market.tellers[0], 3, -1), Leg::new(market.tellers[1], 2, 1)];
    let outcome = market.escrow.settle(Settlement::new("x", legs)).wait().map(|it| it.outcome);
    assert_eq!(outcome, Ok(Outcome::Committed), "the deal still has the whole limit");
}

//! What each reference can and cannot do to the money.

use vatkeep_sdk::Code;

use super::*;

fn reason(status: Pending<'_, Status>) -> String {
    let status = status.wait().unwrap();
    assert_eq!((status.outcome, status.applied), (Outcome::Refunded, true));
    status.reason.unwrap()
}

#[test]
fn nothing_that_a_client_or_a_back_office_holds_can_reserve_or_administer() {
    let world = World::new();
    let market = Market::native(&world);
    let desk = world.remote(market.escrow.desk().wait().unwrap());
    assert_eq!(desk.settle(market.swap("x", 7)).wait().unwrap().outcome, Outcome::Committed);

    let held: [Ref; 4] = [
        desk.reference().cast(),
        market.tellers[0].cast(),
        market.escrow.reader().wait().unwrap().cast(),
        market.ledgers[0].reader().wait().unwrap().cast(),
    ];
    let methods = "reserve refund receipt greet commit adjust resolve open_accounts mandate shift_position connect teller \
                   desk prune upkeep decide insist";
    for (reference, method) in held.iter().flat_map(|it| methods.split(' ').map(move |method| (it, method))) {
        let error = world.remote(*reference).call::<Any>(method, ()).wait().unwrap_err();
        assert_eq!(error.code(), Some(Code::NoSuchMethod), "{method}");
    }
    let mandate = world.remote(market.ledgers[0].mandate("hub", any_terms()).wait().unwrap());
    let error = mandate.cast::<Ledger>().open_accounts(9, 1, 9, None).wait().unwrap_err();
    assert_eq!(error.code(), Some(Code::NoSuchMethod));
    assert_eq!(market.balances(), [993, 1007]);
}

#[test]
fn a_ledger_or_an_escrow_of_the_clients_own_cannot_pay_a_real_ledger() {
    let world = World::new();
    let market = Market::native(&world);
    let desk = world.remote(market.escrow.desk().wait().unwrap());
    let fake = world.deploy::<Ledger>(market.hub, "fake", ledger::run, ());
    fake.open_accounts(1, 1, 0, Some(true)).wait().unwrap();
    let own_escrow = world.deploy::<Escrow>(market.hub, "own", escrow::run, ());
    // It has the name of a real ledger.
    let own_teller = own_escrow.connect(NAMES[0], fake.reference().cast()).wait().unwrap();

    for payer in [fake.reference().cast(), own_teller] {
        let mint =
            Settlement::new("mint", vec![Leg::new(payer, 1, -500), Leg::new(market.tellers[1], 2, 500)]);
        for refusal in [desk.settle(&mint), market.escrow.settle(&mint)] {
            assert!(refusal.wait().unwrap_err().message().starts_with("leg 0: its `ledger` is not a teller"));
        }
    }
    let both_fake = vec![Leg::new(fake.reference(), 1, -5), Leg::new(fake.reference(), 1, 5)];
    assert!(desk.settle(Settlement::new("says paid", both_fake)).wait().is_err());

    // The real teller is of no use to another escrow, in a leg or as a mandate.
    let through_own = vec![Leg::new(fake.reference(), 1, -500), Leg::new(market.tellers[1], 2, 500)];
    assert!(own_escrow.settle(Settlement::new("mint", through_own)).wait().is_err());
    assert!(own_escrow.connect("real", market.tellers[1].cast()).wait().is_err());
    assert_eq!(market.balances(), [OPENING; 2]);
    market.assert_nothing_frozen();
}

#[test]
fn a_mandate_and_a_teller_debit_only_their_own_accounts() {
    let world = World::new();
    let market = Market::native(&world);
    let terms = Terms { debit: Accounts::range(1, 2), credit: Some(Accounts::range(3, 3)), limit: 5000 };
    market.ledgers[0].mandate("hub", terms).wait().unwrap();
    let narrow = market.escrow.teller(NAMES[0], Accounts(vec![(1, 1), (3, 3)])).wait().unwrap();
    let pay = |id, teller, account, amount: i64| {
        let legs = vec![Leg::new(teller, account, -amount), Leg::new(market.tellers[1], 2, amount)];
        market.escrow.settle(Settlement::new(id, legs))
    };
    for teller in [market.tellers[0], narrow] {
        let refusal = pay("a", teller, 3, 5).wait().unwrap_err();
        assert!(refusal.message().starts_with("leg 0: the mandate `hub` may not debit account 3"));
    }
    assert_eq!(reason(pay("c", narrow, 1, -5)), "leg 0: the mandate `hub` may not credit account 1");
    assert_eq!(
        pay("d", narrow, 2, 5).wait().unwrap_err().message(),
        "leg 0: this teller may not debit account 2"
    );
    assert_eq!(pay("e", narrow, 1, 5).wait().unwrap().outcome, Outcome::Committed);

    market.escrow.revoke_teller(narrow).wait().unwrap();
    assert!(pay("f", narrow, 1, 5).wait().unwrap_err().message().contains("revoked"));
    market.escrow.disconnect(NAMES[0]).wait().unwrap();
    assert!(pay("g", market.tellers[0], 1, 5).wait().unwrap_err().message().contains("no ledger `east`"));
    assert_eq!(market.balances(), [995, 1005]);
    market.assert_nothing_frozen();
}

#[test]
fn a_mandates_holder_cannot_pass_its_limit_however_its_holds_end() {
    let world = World::new();
    let ledger = Market::native(&world).ledgers[0];
    let terms = || Terms { limit: 100, ..any_terms() };
    let mandate = world.remote(ledger.mandate("rogue", terms()).wait().unwrap());
    let reserve = |id, amount| {
        let hold = mandate
            .reserve(
                id,
                0,
                1,
                amount,
                mandate.reference().cast(),
                None,
                Some("own".to_owned()),
                None,
                None,
                Some(1),
            )
            .wait();
        hold.map(|hold| world.remote(hold)).map_err(|error| error.to_string())
    };
    let refused = Some("the mandate `rogue` would pass its limit of 100".to_owned());
    assert_eq!(reserve("a", 1_000_000_000_000_000).err(), refused);
    let (credit, debit) = (reserve("b", 100).unwrap(), reserve("c", -100).unwrap());
    assert_eq!([reserve("d", 1).err(), reserve("e", -1).err()], [refused.clone(), refused.clone()]);
    debit.release(None).wait().unwrap();
    credit.commit(None).wait().unwrap();

    // Neither revoking it nor giving it again forgets what it owes.
    ledger.revoke_mandate("rogue").wait().unwrap();
    ledger.renew_mandate("rogue").wait().unwrap();
    let again = world.remote(ledger.mandate("rogue", terms()).wait().unwrap());
    let reserve = |id| {
        again
            .reserve(id, 0, 1, 1, again.reference().cast(), None, Some("own".to_owned()), None, None, Some(1))
            .wait()
    };
    assert_eq!(reserve("f").err().map(|error| error.to_string()), refused);
    assert_eq!(ledger.shift_position("rogue", -100).wait().unwrap().net, 0);
    assert!(reserve("g").is_ok());
}

#[test]
fn a_revoked_mandate_fails_at_the_kernel_that_imported_it_and_its_holds_still_end() {
    let world = World::new();
    let market = Market::native(&world);
    world.cut(market.hub, market.banks[1]);
    let begun = market.settle("begun", 250);
    world.run();
    assert_eq!(market.ledgers[0].revoke_mandate("hub").wait().unwrap().held, 250);
    world.heal();
    assert_eq!(begun.wait().unwrap().outcome, Outcome::Committed);
    assert!(market.settle("later", 5).wait().unwrap_err().message().starts_with("leg 0: Revoked"));

    // The same tellers lead to a new mandate.
    assert!(market.ledgers[0].mandate("hub", any_terms()).wait().unwrap_err().message().contains("revoked"));
    market.ledgers[0].renew_mandate("hub").wait().unwrap();
    market.connect(market.escrow);
    assert_eq!(market.settle("again", 5).wait().unwrap().outcome, Outcome::Committed);
    assert_eq!(market.ledgers[0].mandates(None, None).wait().unwrap().rows[0].net, -255);
    market.assert_nothing_frozen();
}

#[test]
fn a_page_of_wide_mandates_fits_in_a_message() {
    let world = sandboxed();
    let ledger = Market::built(&world).ledgers[0];
    let wide = Accounts((0..100).map(|range| (u64::MAX - range, u64::MAX)).collect());
    for name in 0..600 {
        let terms = Terms { debit: wide.clone(), credit: Some(wide.clone()), limit: 0 };
        ledger.mandate(name.to_string(), terms).wait().unwrap();
    }
    let page = |after: Option<String>| ledger.mandates(after, None).wait().unwrap();
    let pages = std::iter::successors(Some(page(None)), |last| last.next.clone().map(Some).map(page));
    assert_eq!(pages.map(|page| page.rows.len()).sum::<usize>(), 601);
}

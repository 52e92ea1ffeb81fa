//! What each reference can and cannot do to the money.

use vatkeep_sdk::{Bytes, Code};
use vatkeep_settlement::wire::{Id, Item, Owner};

use super::{
    conditions::{Conditions, ConditionsCalls},
    *,
};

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
    let methods = "reserve exchange join address greet commit resolve open_accounts mandate shift_position connect teller \
                   desk prune upkeep settling carry run_errand insist split keep_for";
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
    let market = Market::native(&world);
    let ledger = market.ledgers[0];
    let connect = || {
        let mandate = ledger.mandate("hub", Terms { limit: 100, ..any_terms() }).wait().unwrap();
        market.escrow.connect(NAMES[0], mandate).wait().unwrap();
    };
    connect();
    let code = |id, amount| market.settle(id, amount).wait().unwrap().code;
    assert_eq!(code("a", -101), Some(Cause::OverLimit));
    let keeper = world.deploy::<Conditions>(market.hub, "keeper", conditions::run, ());
    for (id, amount) in [("credit", -100), ("debit", 100)] {
        market
            .escrow
            .settle(Settlement { when: Some(keeper.open().wait().unwrap().0), ..market.swap(id, amount) });
    }
    world.run();
    for amount in [1, -1] {
        let refusal = market.settle("d", amount).wait().unwrap_err();
        assert_eq!(refusal.data(), Some(Refusal { code: Cause::OverLimit, repeat: true }));
    }
    keeper.refuse().wait().unwrap();
    keeper.fulfil(Vec::new()).wait().unwrap();
    world.run();

    // Neither revoking it nor giving it again forgets what it owes.
    ledger.revoke_mandate("hub").wait().unwrap();
    ledger.renew_mandate("hub").wait().unwrap();
    assert_eq!(code("with the old reference", -1), Some(Cause::NotAllowed));
    connect();
    assert_eq!(code("f", -1), Some(Cause::OverLimit));
    assert_eq!(ledger.shift_position("hub", -100, Some("wire".to_owned())).wait().unwrap().net, 0);
    assert_eq!(code("g", -1), None);
}

#[test]
fn a_vat_that_has_shown_no_mandate_gets_nothing_at_a_ledgers_door() {
    let world = World::new();
    let market = Market::native(&world);
    let address = market.ledgers[0].address().wait().unwrap();
    let stranger = world.deploy::<Conditions>(market.hub, "stranger", conditions::run, ());
    let knock = |shown: Option<Ref<Mandate>>| stranger.knock(&address, NAMES[0], shown).wait().unwrap_err();
    assert!(knock(None).message().contains("does not know this escrow"));
    let others = [
        market.tellers[0].cast(),
        market.ledgers[0].reader().wait().unwrap().cast(),
        market.ledgers[1].reference().cast(),
    ];
    assert!(others.into_iter().all(|shown| knock(Some(shown)).message().contains("no mandate")));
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
    assert!(
        market
            .settle("later", 5)
            .wait()
            .unwrap_err()
            .message()
            .starts_with("leg 0: the mandate `hub` has been revoked")
    );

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

#[test]
fn a_payment_with_no_funds_takes_up_neither_its_payees_limit_nor_its_account() {
    for (limit, amount) in [(5000, 5000), (u64::MAX, i64::MAX - OPENING)] {
        let world = World::new();
        let market = Market::native(&world);
        market.ledgers[1].mandate("hub", Terms { limit, ..any_terms() }).wait().unwrap();
        world.cut(market.hub, market.banks[0]);
        let unfunded =
            [amount, amount / 2, amount / 2 - 1, 1001].map(|it| market.settle(&it.to_string(), it));
        world.run();
        let sound = market.exchange("sound", &[(1, 1, -900), (1, 2, 900)]);
        assert_eq!(sound.wait().unwrap().outcome, Outcome::Committed);
        world.heal();
        assert_eq!(unfunded.map(|it| it.wait().unwrap().code), [Some(Cause::InsufficientFunds); 4]);
        market.assert_nothing_frozen();
    }
}

#[test]
fn a_sound_payment_or_deal_may_take_all_of_a_limit_whenever_its_condition_is_met() {
    for steps in 0..30 {
        let world = World::new();
        let market = Market::native(&world);
        market.ledgers[1].mandate("hub", Terms { limit: 500, ..any_terms() }).wait().unwrap();
        assert_eq!(market.settle("x", 500).wait().unwrap().outcome, Outcome::Committed);
        let keeper = world.deploy::<Conditions>(market.hub, "keeper", conditions::run, ());
        let when = Some(keeper.open().wait().unwrap().0);
        let deal = market.escrow.settle(Settlement { when, ..market.swap("deal", -1000) });
        (0..steps).for_each(|_| _ = world.step());
        keeper.fulfil(Vec::new());
        assert_eq!(deal.wait().unwrap().outcome, Outcome::Committed);
        assert_eq!(market.balances(), [1500, 500]);
        assert_eq!(market.escrow.outcomes(None, None, None).wait().unwrap().rows.len(), 3);
        market.assert_nothing_frozen();
    }
}

#[test]
fn a_restore_revives_no_revoked_reader_or_desk_and_spoils_no_new_one() {
    for (kind, method) in [(0, "summary"), (1, "status"), (2, "status")] {
        let world = World::new();
        let market = Market::native(&world);
        let ([home], kernel) = (world.kernels(), if kind == 0 { market.banks[0] } else { market.hub });
        let root: Ref =
            if kind == 0 { market.ledgers[0].reference().cast() } else { market.escrow.reference().cast() };
        let root = world.remote(root);
        world.deploy::<Directory>(home, "directory", directory::run, ());
        root.call::<()>("enrol", (home.address_of("directory"),)).wait().unwrap();
        let make = || root.call::<Ref>(if kind == 2 { "desk" } else { "reader" }, ()).wait().unwrap();
        let works = |given: Ref| match method {
            "status" => world.remote(given).call::<Any>(method, ("-",)).wait().is_ok(),
            _ => world.remote(given).call::<Any>(method, ()).wait().is_ok(),
        };
        let (kept, revoked) = (make(), make());
        let backup = world.backup(kernel);
        for given in [(); 30].map(|()| make()).into_iter().chain([revoked]) {
            root.call::<()>("revoke_given", (given,)).wait().unwrap();
        }
        world.cut(kernel, home);
        world.restore(kernel, &backup);
        let early = [(); 5].map(|()| make());
        assert!(!works(revoked));
        if kind < 2 {
            let page = world.remote(kept).call::<Page<Any, Cursor>>("follow", ()).wait().unwrap();
            assert!(page.rows.is_empty() && page.next.is_some());
        }
        world.heal();
        world.advance(recovery::A_WHILE);
        assert!(!works(revoked) && works(kept) && works(make()) && early.into_iter().all(works));
        if kind == 2 {
            world.remote(revoked.cast::<Desk>()).settle(market.swap("x", 1)).wait().unwrap_err();
        }
    }
}

#[test]
fn an_escrow_recalls_only_legs_that_its_mandate_allows() {
    let world = World::new();
    let market = Market::native(&world);
    market.settle("x", 7).wait().unwrap();
    let (ledger, other) =
        (market.ledgers[0], world.deploy::<Conditions>(market.hub, "other", conditions::run, ()));
    let address = ledger.address().wait().unwrap();
    let allow = |debit| ledger.mandate("other", Terms { debit, ..any_terms() }).wait().unwrap();
    other.knock(&address, NAMES[0], Some(allow(Accounts::all()))).wait().unwrap();
    let is_confirmed = || {
        let owner = Owner { escrow: String::new(), attempt: Some((market.hub.address_of("escrow"), 2)) };
        let batch: Bytes =
            wire::pack(&Item::Recall { owner, id: Id::of("x"), leg_count: 2, terms: vec![(1, -7)] });
        other.exchange(&address, NAMES[0], batch).wait().is_ok()
    };
    assert!(is_confirmed());
    allow(Accounts::range(2, 3));
    assert!(!is_confirmed());
    allow(Accounts::all());
    ledger.revoke_mandate("other").wait().unwrap();
    assert!(!is_confirmed());
}

#[test]
fn a_mandate_calls_itself_one() {
    let world = World::new();
    let mandate = Market::native(&world).ledgers[0].mandate("hub", any_terms()).wait().unwrap();
    let error = world.remote(mandate).call::<()>("settle", ()).wait().unwrap_err();
    assert!(error.message().starts_with("Mandate has no method"), "{error}");
}

use crate::*;

pub fn request(id: &str, amount: i64, expires: Time) -> Request {
    Request {
        id: id.into(),
        account: 1,
        payer: "ann@north".into(),
        amount,
        expires,
        reference: None,
        name: None,
    }
}

pub fn full(id: &str) -> String {
    format!("request~south~{id}")
}

#[test]
fn a_request_is_accepted_or_declined_or_expires() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let ([payer, payee, _], expires) = (scheme.banks, scheme.in_an_hour());
    for id in ["a", "b", "c"] {
        assert_eq!(payee.request(request(id, 1100, expires)).wait().unwrap().state, RequestState::Open);
    }
    assert_eq!(code(payee.request(request("a", 1, expires)).wait().unwrap_err()), "error: id_used");
    assert_eq!(
        Vec::from_iter(payer.requests(1, None, None).wait().unwrap().rows.into_iter().map(|it| it.id)),
        ["a", "b", "c"].map(full)
    );
    assert_eq!(fate(payer.accept(1, full("a")).wait()), "later: insufficient_funds");
    assert_eq!(fate(payer.accept(2, full("a")).wait()), "error: no_payment");
    scheme.pay(2, "funds", "ann@north", 500);
    assert_eq!(scheme.balances(), [1500, 1000, 500]);
    assert_eq!(
        [payer.accept(1, full("a")).wait(), payer.decline(1, full("a")).wait()].map(fate),
        ["committed"; 2]
    );
    assert_eq!(
        [payer.decline(1, full("b")).wait(), payer.accept(1, full("b")).wait()].map(fate),
        ["refunded request_declined"; 2]
    );
    world.advance(HOUR + A_WHILE);
    assert_eq!(fate(payer.accept(1, full("c")).wait()), "refunded expired");

    let told = payee.follow(None, None).wait().unwrap().rows.into_iter().map(|it| it.request.unwrap().state);
    assert_eq!(Vec::from_iter(told), [RequestState::Paid, RequestState::Declined, RequestState::Expired]);
    assert_eq!(payer.follow(None, None).wait().unwrap().rows.len(), 6);
    assert_eq!(scheme.balances(), [400, 2100, 500]);
}

#[test]
fn a_request_is_paid_once_and_stays_declined_after_any_loss() {
    for (lost, is_backed_up) in LOSSES.flat_map(|lost| [(lost, false), (lost, true)]) {
        let world = World::new();
        let mut scheme = Scheme::new(&world);
        let ([payer, payee, _], expires) = (scheme.banks, scheme.in_an_hour());
        let ask = |id| payee.request(request(id, 10, expires)).wait().unwrap().state;
        let early = scheme.back_up(lost);
        assert_eq!(["a", "b"].map(ask), [RequestState::Open; 2]);
        let late = scheme.back_up(lost);
        assert_eq!(fate(payer.accept(1, full("a")).wait()), "committed");
        payer.decline(1, full("b")).wait().unwrap();

        scheme.restore(if is_backed_up { &late } else { &early });
        scheme.move_to_a_spare_hub();
        ask("b");
        payer.set_aliases(vec![moved(alias("ann", 2, "Ann Archer"), 1)]).wait().unwrap();
        assert_eq!(ask("a"), RequestState::Paid, "{lost}");
        assert_eq!(fate(payer.accept(1, full("a")).wait()), "committed");
        assert_eq!(fate(payer.accept(1, full("b")).wait()), "refunded request_declined", "{lost}");
        assert_eq!(ask("b"), RequestState::Declined);
        assert_eq!(scheme.balances(), [990, 1010, 1000]);
    }
}

#[test]
fn a_payers_bank_gets_back_a_request_that_it_lost_and_its_follower_misses_no_notice() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let ([payer, payee, _], backups) = (scheme.banks, scheme.back_up(NORTH));
    payee.request(request("lost", 10, scheme.in_an_hour())).wait().unwrap();
    let cursor = payer.follow(None, None).wait().unwrap().next;
    scheme.restore(&backups);
    payee.request(request("new", 10, scheme.in_an_hour())).wait().unwrap();
    world.advance(3 * A_WHILE);
    let told = payer.follow(cursor, None).wait().unwrap().rows.into_iter().map(|it| it.payment.unwrap().id);
    assert_eq!(Vec::from_iter(told), ["lost", "new"].map(full));
}

#[test]
fn a_paid_request_is_not_opened_again_once_its_payers_bank_has_pruned_it() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let ([payer, payee, _], backups) = (scheme.banks, scheme.back_up(SOUTH));
    let ask = || payee.request(request("a", 10, scheme.in_an_hour())).wait().unwrap().state;
    ask();
    payer.accept(1, full("a")).wait().unwrap();
    payer.set_aliases(vec![moved(alias("ann", 2, "Ann Archer"), 1)]).wait().unwrap();
    scheme.restore(&backups);
    for bank in [payer, payee] {
        while !bank.prune(world.now()).wait().unwrap() {}
    }
    assert_eq!((ask(), payer.requests(2, None, None).wait().unwrap().rows), (RequestState::Paid, Vec::new()));
}

#[test]
fn one_id_reaches_only_one_payer() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let ask = |payer: &str| {
        scheme.banks[1].request(Request { payer: payer.into(), ..request("a", 10, scheme.in_an_hour()) })
    };
    assert_eq!(code(ask("al@north").wait().unwrap_err()), "error: no_alias");
    let taken = ["ann@north", "cy@west"].map(ask).map(|it| usize::from(it.wait().is_ok()));
    assert_eq!(
        [0, 2].map(|bank| scheme.banks[bank].requests(1, None, None).wait().unwrap().rows.len()),
        taken
    );
    assert_eq!(taken[0] + taken[1], 1);
}

#[test]
fn a_requests_id_keeps_its_terms_and_its_end_through_a_prune_or_a_restore() {
    for is_restored in [false, true] {
        let world = World::new();
        let scheme = Scheme::new(&world);
        let ([payer, payee, _], backups) = (scheme.banks, scheme.back_up(SOUTH));
        payer.set_aliases(vec![alias("acme", 2, "Acme")]).wait().unwrap();
        let ask = |id, payer: &str, amount| {
            let asking =
                payee.request(Request { payer: payer.into(), ..request(id, amount, scheme.in_an_hour()) });
            asking.wait().map_or_else(code, |it| format!("{:?}", it.state))
        };
        assert_eq!(["paid", "late"].map(|id| ask(id, "ann@north", 10)), ["Open"; 2]);
        payer.accept(1, full("paid")).wait().unwrap();
        world.advance(HOUR + A_WHILE);
        scheme.prune_bank(0);
        if is_restored {
            scheme.restore(&backups)
        } else {
            scheme.prune_bank(1)
        }
        for (id, payer, amount) in [
            ("paid", "cy@west", 10),
            ("paid", "acme@north", 10),
            ("paid", "ann@north", 11),
            ("late", "acme@north", 10),
        ] {
            assert_eq!(ask(id, payer, amount), "error: id_used", "{is_restored} {id} {payer}");
        }
        assert_eq!(["paid", "late"].map(|id| ask(id, "ANN@north", 10)), ["Paid", "Expired"]);
        assert_eq!(payer.requests(1, None, None).wait().unwrap().rows, []);
    }
}

#[test]
fn a_request_that_no_payer_has_had_leaves_its_id_unused() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let right = request("a", 10, scheme.in_an_hour());
    let mistyped = || {
        code(
            scheme.banks[1]
                .request(Request { payer: "al@north".into(), ..right.clone() })
                .wait()
                .unwrap_err(),
        )
    };
    world.cut(scheme.centre.kernel, scheme.kernels[0]);
    assert_eq!(mistyped(), "later: unavailable");
    world.heal();
    assert_eq!(mistyped(), "error: no_alias");
    assert_eq!(scheme.banks[1].request(&right).wait().unwrap().state, RequestState::Open);
    scheme.centre.hub.expel("north").wait().unwrap();
    assert_eq!(scheme.banks[1].request(&right).wait().unwrap().state, RequestState::Open);
}

#[test]
fn a_request_to_an_account_outside_the_mandate_is_declined_or_expires() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let ([payer, payee, _], expires) = (scheme.banks, scheme.in_an_hour());
    let terms = Terms { debit: Accounts::range(2, 3), credit: None, limit: u64::MAX };
    scheme.ledgers[0].mandate("hub", terms).wait().unwrap();
    let states = || ["a", "b"].map(|id| payee.request(request(id, 10, expires)).wait().unwrap().state);
    assert_eq!(states(), [RequestState::Open; 2]);
    assert_eq!(fate(payer.decline(1, full("a")).wait()), "refunded request_declined");
    world.advance(HOUR + A_WHILE);
    assert_eq!(states(), [RequestState::Declined, RequestState::Expired]);
}

#[test]
fn a_request_stays_one_when_its_bank_is_renamed() {
    let world = World::new();
    let (scheme, [kernel]) = (Scheme::new(&world), world.kernels());
    let ([payer, payee, _], request) = (scheme.banks, request("a", 10, scheme.in_an_hour()));
    payee.request(&request).wait().unwrap();
    // Only another hub can give it another name.
    let escrow = world.deploy::<Escrow>(kernel, "escrow", settlement::escrow::run, ());
    escrow.enrol(scheme.directory.address_of("directory"), None).wait().unwrap();
    let hub = world.deploy::<Hub>(kernel, "hub", hub::run, (escrow.reference(),));
    connect(escrow, "south", scheme.ledgers[1]);
    for (place, name) in [(0, "north"), (1, "southern")] {
        connect(escrow, name, scheme.ledgers[place]);
        hub.admit(name, scheme.kernels[place].address_of("bank")).wait().unwrap();
        scheme.banks[place].join(kernel.address_of("hub")).wait().unwrap();
    }
    payee.request(&request).wait().unwrap();
    for open in payer.requests(1, None, None).wait().unwrap().rows {
        payer.accept(1, open.id).wait().unwrap();
    }
    assert_eq!(scheme.balances(), [990, 1010, 1000]);
    assert_eq!(payee.request(&request).wait().unwrap().state, RequestState::Paid);
}

#[test]
fn a_request_that_was_accepted_and_refunded_is_not_called_declined() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let terms = request("x", 10, scheme.in_an_hour());
    scheme.banks[1].request(&terms).wait().unwrap();
    scheme.ledgers[1].freeze(1, None).wait().unwrap();
    assert_eq!(fate(scheme.banks[0].accept(1, full("x")).wait()), "refunded frozen");
    assert_eq!(format!("{:?}", scheme.banks[1].request(&terms).wait().unwrap().state), "Failed");
}

#[test]
fn a_request_that_an_expelled_bank_may_have_keeps_its_id() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let terms = request("x", 10, scheme.in_an_hour());
    let ask = |terms: &Request| scheme.banks[1].request(terms).wait().map_or_else(code, |_| "taken".into());
    world.cut(scheme.kernels[0], scheme.directory);
    assert_eq!(ask(&terms), "later: unavailable");
    world.heal();
    scheme.centre.hub.expel("north").wait().unwrap();
    let other = Request { payer: "cy@west".into(), ..terms.clone() };
    assert_eq!([ask(&terms), ask(&other)], ["later: under_way", "error: id_used"]);
}

/// Unless a history that is lost may have taken it to a bank, which the hub has since expelled.
#[test]
fn a_request_that_reached_no_bank_while_the_hub_was_away_frees_its_id() {
    for is_restored in [false, true] {
        let world = World::new();
        let scheme = Scheme::new(&world);
        let terms = request("x", 10, scheme.in_an_hour());
        let ask =
            |terms: &Request| scheme.banks[1].request(terms).wait().map_or_else(code, |_| "taken".into());
        world.cut(scheme.kernels[1], scheme.centre.kernel);
        scheme.centre.hub.expel("north").wait().unwrap();
        assert_eq!(ask(&terms), "later: unavailable");
        world.advance(A_WHILE);
        scheme.restore(&scheme.back_up(if is_restored { SOUTH } else { 0 }));
        world.heal();
        world.advance(3 * A_WHILE);
        let other = Request { payer: "cy@west".into(), ..terms.clone() };
        let expected =
            if is_restored { ["later: under_way", "error: id_used"] } else { ["error: no_bank", "taken"] };
        assert_eq!([ask(&terms), ask(&other)], expected);
    }
}

/// Its payer's bank is expelled, or its own moves to a hub that the payer's has not joined.
#[test]
fn a_repeat_that_is_refused_frees_no_id_while_the_first_is_on_its_way() {
    for (moves, pause_ms) in [false, true].into_iter().flat_map(|it| [0, 100, 2000].map(|ms| (it, ms))) {
        let world = World::new();
        let scheme = Scheme::new(&world);
        let ([north, south, west], centre) = (scheme.banks, scheme.centre);
        let spare =
            Centre::new(&world, scheme.directory, scheme.ledgers, scheme.banks).kernel.address_of("hub");
        let stayers = if moves { &scheme.banks[..2] } else { &scheme.banks[..] };
        stayers.iter().for_each(|it| it.join(centre.kernel.address_of("hub")).wait().unwrap());
        south.check_payee("ann@north", None).wait().unwrap();
        let first = request("fee", 100, scheme.in_an_hour());
        world.cut(centre.kernel, scheme.kernels[0]);
        _ = south.request(&first);
        world.advance(Duration::from_millis(pause_ms));
        if moves { south.join(&spare) } else { centre.hub.expel("north") }.wait().unwrap();
        _ = south.request(&first).wait();
        _ = south.request(Request { payer: "cy@west".into(), ..first }).wait();
        world.heal();
        world.advance(Duration::from_secs(5));
        let asked = [north, west].map(|it| it.requests(1, None, None).wait().unwrap().rows.len());
        assert_eq!(asked[0] + asked[1], 1, "{moves}, {pause_ms}");
    }
}

#[test]
fn a_payers_bank_that_lacks_the_alias_frees_no_id_while_an_old_hub_has_the_request() {
    let world = World::new();
    let mut scheme = Scheme::new(&world);
    let south = scheme.banks[1];
    let first = Request { payer: "al@north".into(), ..request("fee", 100, scheme.in_an_hour()) };
    world.cut(scheme.centre.kernel, scheme.kernels[1]);
    _ = south.request(&first);
    world.advance(Duration::from_secs(2));
    scheme.move_to_a_spare_hub();
    assert_eq!(code(south.request(&first).wait().unwrap_err()), "later: under_way");
    world.heal();
    world.advance(Duration::from_secs(5));
    assert_eq!(code(south.request(&first).wait().unwrap_err()), "error: no_alias");
}

/// The backup is from before the request or from while it waited at the old hub, or the vat is deployed anew.
#[test]
fn a_bank_that_has_lost_a_presenting_frees_no_id_while_an_old_hub_may_have_it() {
    for (fault, moves) in (0..3).flat_map(|it| [(it, true), (it, false)]) {
        let world = World::new();
        let mut scheme = Scheme::new(&world);
        let first = Request { payer: "al@north".into(), ..request("fee", 100, scheme.in_an_hour()) };
        scheme.banks[1].check_payee("ann@north", None).wait().unwrap();
        let mut backups = scheme.back_up(SOUTH);
        world.cut(scheme.centre.kernel, scheme.kernels[0]);
        _ = scheme.banks[1].request(&first);
        world.advance(Duration::from_secs(1));
        if fault == 1 {
            backups = scheme.back_up(SOUTH);
        }
        if fault < 2 {
            world.restore(scheme.kernels[1], &backups[0].1);
        } else {
            let (kernel, ledger) = (scheme.kernels[1], scheme.ledgers[1].reference());
            world.admin(kernel, vatkeep_testkit::admin::Command::Terminate { vat: "bank".into() }).unwrap();
            scheme.banks[1] = world.deploy::<Bank>(kernel, "bank", bank::run, (ledger,));
        }
        world.advance(Duration::from_secs(3));
        if moves {
            scheme.move_to_a_spare_hub();
        } else {
            world.heal();
            world.advance(A_WHILE);
        }
        let ask =
            |terms: &Request| scheme.banks[1].request(terms).wait().map_or_else(code, |_| "taken".into());
        let answers = [ask(&first), ask(&Request { payer: "cy@west".into(), ..first })];
        let expected =
            if moves { ["later: under_way", "error: id_used"] } else { ["error: no_alias", "taken"] };
        assert_eq!(answers, expected, "{fault}");
    }
}

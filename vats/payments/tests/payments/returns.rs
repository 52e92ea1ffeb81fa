use crate::{
    cores::{ACCOUNT, Cores},
    *,
};

fn part(part: u32, amount: i64) -> Return {
    Return {
        payment: "x".into(),
        account: 1,
        amount: (amount > 0).then_some(amount),
        part: Some(part),
        ..Return::default()
    }
}

#[test]
fn a_return_is_linked_to_its_payment_and_goes_on_after_a_refund() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let give = |number, amount| fate(scheme.banks[1].return_payment(part(number, amount)).wait());
    assert_eq!(give(1, 0), "error: no_payment");
    scheme.pay(0, "x", "bo@south", 100);
    assert_eq!(fate(scheme.banks[0].return_payment(part(1, 0)).wait()), "error: no_payment");
    assert_eq!([give(1, 101), give(2, 1)], ["error: exceeds_payment", "error: part_missing"]);
    assert_eq!([give(1, 30), give(1, 30), give(1, 31)], ["committed", "committed", "error: id_used"]);
    scheme.ledgers[0].freeze(1, None).wait().unwrap();
    assert_eq!(give(2, 0), "refunded frozen");
    scheme.ledgers[0].unfreeze(1).wait().unwrap();
    assert_eq!([give(3, 0), give(3, 0), give(4, 1)], ["committed", "committed", "error: exceeds_payment"]);
    assert_eq!(scheme.balances(), [OPENING; 3]);
    let line = scheme.banks[0].statement(1, None, None, None).wait().unwrap().rows.pop().unwrap();
    assert!(line.id.unwrap().starts_with("return~x~") && line.amount == 70);
}

#[test]
fn returns_never_exceed_their_payment_at_any_hub_after_a_loss_at_any_step() {
    for (lost, steps) in LOSSES.flat_map(|lost| (lost % 3..36).step_by(3).map(move |steps| (lost, steps))) {
        let world = World::new();
        let mut scheme = Scheme::new(&world);
        let bank = scheme.banks[1];
        scheme.pay(0, "x", "bo@south", 100);
        let backups = scheme.back_up(lost);
        for amount in [70, 80] {
            bank.return_payment(part(1, amount));
        }
        (0..steps).for_each(|_| _ = world.step());
        backups.iter().for_each(|(kernel, backup)| world.restore(*kernel, backup));
        _ = bank.return_payment(part(1, 60)).wait();
        world.advance(A_WHILE);
        scheme.move_to_a_spare_hub();
        for (number, amount) in [(1, 90), (1, 70), (2, 50), (2, 0), (3, 0), (3, 1)] {
            _ = bank.return_payment(part(number, amount)).wait();
        }
        assert_eq!(scheme.balances(), [OPENING; 3], "{lost}, {steps}");
    }
}

#[test]
fn a_refunded_part_stays_refunded_when_the_only_parties_that_knew_are_lost() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let give = |number| fate(scheme.banks[1].return_payment(part(number, 100)).wait());
    scheme.banks[1].pay(Order { account: 2, ..order("x", "bo@south", 100) }).wait().unwrap();
    let backups = scheme.back_up(SOUTH | HUB);
    scheme.ledgers[1].freeze(1, None).wait().unwrap();
    assert_eq!(give(1), "refunded frozen");
    scheme.ledgers[1].unfreeze(1).wait().unwrap();
    Centre::new(&world, scheme.directory, scheme.ledgers, scheme.banks);
    assert_eq!(give(2), "committed");
    scheme.restore(&backups);
    assert_eq!([give(2), give(1)], ["committed", "error: refunded_before"]);
    assert_eq!(scheme.balances(), [OPENING; 3]);
}

#[test]
fn a_return_goes_to_the_ledger_that_paid_whatever_its_escrow_called_that() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let [kernel, outside] = world.kernels();
    let market = world.deploy::<Escrow>(kernel, "escrow", settlement::escrow::run, ());
    market.enrol(scheme.directory.address_of("directory"), None).wait().unwrap();
    let south = connect(market, "south", scheme.ledgers[1]);
    for (name, ledger) in
        [("north", scheme.ledgers[2]), ("west", open_ledger(&world, scheme.directory, outside, "EUR"))]
    {
        let legs = vec![Leg::new(connect(market, name, ledger), 1, -400), Leg::new(south, 1, 400)];
        market.settle(Settlement::new(name, legs)).wait().unwrap();
    }
    world.advance(A_WHILE);
    world.crash(kernel);
    let give =
        |id: &str| fate(scheme.banks[1].return_payment(Return { payment: id.into(), ..part(1, 0) }).wait());
    assert_eq!([give("north"), give("west")], ["committed", "error: no_bank"]);
    assert_eq!(scheme.balances(), [1000, 1400, 1000]);
}

#[test]
fn a_return_that_its_hub_turns_back_is_not_sent_to_another_under_the_first_ones_name() {
    let (mut fates, give) = (Vec::new(), part(1, 0));
    for steps in 0..30 {
        let world = World::new();
        let scheme = Scheme::new(&world);
        let ([north, south, west], [norths, souths, wests]) = (scheme.banks, scheme.ledgers);
        let other = Centre::new(&world, scheme.directory, [wests, souths, norths], [west, south, north]);
        scheme.banks.iter().for_each(|it| it.join(scheme.centre.kernel.address_of("hub")).wait().unwrap());
        scheme.pay(0, "x", "bo@south", 100);
        let giving = south.return_payment(&give);
        (0..steps).for_each(|_| _ = world.step());
        world.cut(scheme.kernels[1], scheme.centre.kernel);
        scheme.centre.hub.expel("south").wait().unwrap();
        south.join(other.kernel.address_of("hub")).wait().unwrap();
        world.heal();
        fates.push(fate(giving.wait()));
        world.advance(A_WHILE);
        assert_eq!(fate(south.return_payment(&give).wait()), "committed", "{steps}");
        assert_eq!(scheme.balances(), [OPENING; 3], "{steps}");
    }
    assert!(fates.iter().any(|it| *it != fates[0]), "{fates:?}");
}

/// Its bank is expelled, moves to a hub that lacks the payer, or prunes the first payment, at any step.
#[test]
fn no_repeat_says_that_nothing_was_returned_while_a_return_may_be_paid() {
    let mut were_in_doubt = [0; 3];
    for (fault, steps) in (0..3).flat_map(|it| (0..=100).step_by(10).map(move |steps| (it, steps))) {
        let world = World::new();
        let scheme = Scheme::new(&world);
        let (south, centre) = (scheme.banks[1], scheme.centre);
        let other = Centre::new(&world, scheme.directory, scheme.ledgers, scheme.banks);
        other.escrow.disconnect("north").wait().unwrap();
        scheme.banks.iter().for_each(|it| it.join(centre.kernel.address_of("hub")).wait().unwrap());
        scheme.pay(0, "x", "bo@south", 100);
        world.advance(A_WHILE);
        let between = world.now();
        world.cut(scheme.kernels[0], centre.kernel);
        _ = south.return_payment(part(1, 0));
        (0..steps).for_each(|_| _ = world.step());
        if steps >= 100 {
            world.advance(Duration::from_secs(1));
        }
        match fault {
            0 => centre.hub.expel("south").wait().unwrap(),
            1 => south.join(other.kernel.address_of("hub")).wait().unwrap(),
            _ => while !south.prune(between).wait().unwrap() {},
        }
        let repeat = fate(south.return_payment(part(1, 0)).wait());
        world.heal();
        world.advance(A_WHILE);
        if scheme.balances() == [OPENING; 3] {
            assert!(repeat == "later: under_way" || repeat == "error: too_old", "{fault}, {steps}: {repeat}");
            were_in_doubt[fault] += 1;
        }
    }
    assert!(!were_in_doubt.contains(&0), "{were_in_doubt:?}");
}

#[test]
fn a_repeat_with_no_payer_returns_no_later_payment_under_that_id() {
    for (prunes, is_restored) in [(false, false), (true, false), (false, true), (true, true)] {
        let world = World::new();
        let scheme = Scheme::new(&world);
        let south = scheme.banks[1];
        scheme.pay(0, "x", "bo@south", 100);
        world.advance(A_WHILE);
        let (between, backups) = (world.now(), scheme.back_up(if is_restored { SOUTH } else { 0 }));
        assert_eq!(fate(south.return_payment(part(1, 0)).wait()), "committed");
        scheme.restore(&backups);
        scheme.pay(2, "x", "bo@south", 100);
        while prunes && !south.prune(between).wait().unwrap() {}
        assert_eq!(fate(south.return_payment(part(1, 0)).wait()), "error: paid_before");
        assert_eq!(scheme.balances(), [1000, 1100, 900]);
        let payer = Some(Side { ledger: "west".into(), account: 1 });
        assert_eq!(fate(south.return_payment(Return { payer, ..part(1, 0) }).wait()), "committed");
    }
}

#[test]
fn long_ids_that_begin_alike_are_each_returned_once_at_a_bank_that_has_pruned() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    scheme.pay(0, "early", "bo@south", 1);
    scheme.prune_bank(1);
    let ids = ["a", "b"].map(|it| "x".repeat(110) + it);
    let give = |id: &String| {
        fate(scheme.banks[1].return_payment(Return { payment: id.clone(), ..part(1, 0) }).wait())
    };
    for id in &ids {
        scheme.pay(0, id, "bo@south", 100);
        assert_eq!(give(id), "committed");
    }
    scheme.pay(2, &ids[0], "bo@south", 100);
    assert_eq!(give(&ids[0]), "error: paid_before");
}

#[test]
fn an_exchanged_payment_is_returned_only_to_a_payer_that_is_named() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let Centre { escrow, tellers: [north, south, _], .. } = scheme.centre;
    let usd = connect(escrow, "usd", open_ledger(&world, scheme.directory, scheme.kernels[0], "USD"));
    let legs = [(usd, 2, -550), (usd, 1, 550), (north, 1, -500), (south, 1, 500)];
    escrow.settle(Settlement::new("x", legs.map(|it| Leg::new(it.0, it.1, it.2)).to_vec())).wait().unwrap();
    let give = |payer| fate(scheme.banks[1].return_payment(Return { payer, ..part(1, 0) }).wait());
    assert!(give(None).contains("give the `payer`"));
    assert_eq!(give(Some(Side { ledger: "north".into(), account: 1 })), "committed");
}

#[test]
fn a_payment_that_its_payer_knows_as_paid_is_not_unknown_to_a_payee_that_was_cut_off() {
    let mut were_told_early = 0;
    for steps in 0..40 {
        let world = World::new();
        let scheme = Scheme::new(&world);
        let order = order_to("x", "south", 1, 100);
        let give = |payment: &str| {
            fate(scheme.banks[1].return_payment(Return { payment: payment.into(), ..part(1, 0) }).wait())
        };
        scheme.banks[0].pay(&order);
        (0..steps).for_each(|_| _ = world.step());
        world.cut(scheme.centre.kernel, scheme.kernels[1]);
        world.advance(Duration::from_secs(1));
        let is_on_hold = || scheme.ledgers[1].balance(1).wait().unwrap().incoming > 0;
        if fate(scheme.banks[0].pay(&order).wait()) == "committed" && is_on_hold() {
            were_told_early += 1;
            assert_eq!([give("x"), give("y")], ["later: under_way", "error: no_payment"], "{steps}");
            world.heal();
            world.advance(A_WHILE);
            assert_eq!(give("x"), "committed");
        }
    }
    assert!(were_told_early > 0);
}

#[test]
fn a_return_of_a_payment_that_has_yet_to_come_lists_no_holds() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    scheme.pay(0, "first", "bo@south", 1);
    let ids = ["0b5e7a52-6f1c-4d0e-9a43-2c1f8e7d6b10".to_owned()]
        .into_iter()
        .chain((1..900).map(|it| it.to_string()));
    // The payer's ledger never votes, so the payee's has them all on hold.
    world.cut(scheme.centre.kernel, scheme.kernels[0]);
    let [north, south, _] = scheme.centre.tellers;
    for id in ids.clone() {
        scheme.centre.escrow.settle(Settlement::new(id, vec![Leg::new(north, 1, -1), Leg::new(south, 1, 1)]));
    }
    world.advance(Duration::from_secs(1));
    let give = |payment: &str, account| {
        fate(scheme.banks[1].return_payment(Return { payment: payment.into(), account, ..part(1, 0) }).wait())
    };
    for id in ids.step_by(200) {
        assert_eq!(give(&id, 1), "later: under_way", "{id}");
    }
    assert_eq!([give("900", 1), give("1", 2)], ["error: no_payment"; 2]);
    let asked = [(1, "1"), (1, "900"), (2, "1")]
        .map(|(account, id)| scheme.ledgers[1].is_incoming(account, id).wait());
    assert_eq!(asked, [true, false, false].map(|it| Ok(Some(it))));
}

#[test]
fn returns_share_the_escrows_messages() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let ids = || (0..40).map(|nth| nth.to_string());
    ids().for_each(|id| scheme.pay(0, &id, "bo@south", 1));
    let give = |payment| scheme.banks[1].return_payment(Return { payment, ..part(1, 0) });
    let cranks = || world.status(scheme.centre.kernel).counters.cranks;
    let (before, giving) = (cranks(), Vec::from_iter(ids().map(give)));
    giving.into_iter().for_each(|it| assert_eq!(fate(it.wait()), "committed"));
    // Each takes three to name its payer's ledger, and one to join the round.
    assert!(cranks() - before < 5 * 40, "{}", cranks() - before);
    assert_eq!(scheme.balances(), [OPENING; 3]);
}

#[test]
fn a_part_that_only_its_line_tells_of_is_known_on_either_side_of_an_upgrade() {
    for upgraded_after in 0..4 {
        let world = World::new();
        let scheme = Scheme::new(&world);
        let give = |number, amount| fate(scheme.banks[1].return_payment(part(number, amount)).wait());
        let end = vatkeep_testkit::admin::Command::Terminate { vat: "bank".into() };
        scheme.pay(0, "x", "bo@south", 100);
        assert_eq!([give(1, 30), give(2, 30)], ["committed"; 2]);
        world.admin(scheme.kernels[1], end).unwrap();
        let other =
            world.deploy::<Bank>(scheme.kernels[1], "bank", bank::run, (scheme.ledgers[1].reference(),));
        let asked = [(3, 41, "error: exceeds_payment"), (2, 31, "error: id_used"), (1, 30, "committed")];
        for (nth, (number, amount, its)) in asked.into_iter().enumerate() {
            if nth == upgraded_after {
                world.upgrade(scheme.kernels[1], "bank", bank::run, ()).unwrap();
            }
            assert_eq!(fate(other.return_payment(part(number, amount)).wait()), its, "{upgraded_after}");
        }
    }
}

#[test]
fn a_bank_that_has_only_their_lines_knows_every_part() {
    for parts in [2, 40] {
        let world = World::new();
        let scheme = Scheme::new(&world);
        scheme.pay(0, "x", "bo@south", 100);
        for number in 1..=parts {
            assert_eq!(fate(scheme.banks[1].return_payment(part(number, 2)).wait()), "committed");
        }
        let end = vatkeep_testkit::admin::Command::Terminate { vat: "bank".into() };
        world.admin(scheme.kernels[1], end).unwrap();
        let other =
            world.deploy::<Bank>(scheme.kernels[1], "bank", bank::run, (scheme.ledgers[1].reference(),));
        let give = |number, amount| fate(other.return_payment(part(number, amount)).wait());
        let too_much = 101 - 2 * i64::from(parts);
        assert_eq!(
            [give(1, 2), give(parts, 3), give(parts + 1, too_much)],
            ["committed", "error: id_used", "error: exceeds_payment"]
        );
    }
}

/// The first return is plain or has details, is paid or refunded, and may be known only by its line.
#[test]
fn a_repeat_with_no_payer_returns_no_later_payment_once_its_first_return_is_pruned() {
    for case in 0..12 {
        let (has_details, is_long, fault) = (case & 1 == 1, case & 2 == 2, case / 4);
        let world = World::new();
        let mut cores = Cores::new(&world);
        let Scheme { banks: [north, _, west], ledgers, .. } = cores.scheme;
        let (id, account) =
            ("x".repeat(if is_long { 110 } else { 1 }), if has_details { ACCOUNT } else { 1 });
        let give = |cores: &mut Cores, id: &str, payer| {
            let deadline = Some(world.now() + A_WHILE);
            let terms = Return { payment: id.into(), account, payer, deadline, ..part(1, 0) };
            fate(cores.finish(cores.scheme.banks[1].return_payment(terms)))
        };
        let order = |cores: &Cores, id: &str| match has_details {
            true => Order { account: 1, ..cores.order(id, "Bo", 100) },
            false => order(id, "bo@south", 100),
        };
        assert_eq!(fate(cores.finish(north.pay(order(&cores, &id)))), "committed");
        cores.check();
        let backups = cores.scheme.back_up(if fault == 1 { SOUTH } else { 0 });
        (fault == 2).then(|| ledgers[0].freeze(1, None).wait().unwrap());
        assert_eq!(
            give(&mut cores, &id, None),
            ["committed", "committed", "refunded frozen"][fault],
            "{case}"
        );
        cores.scheme.restore(&backups);
        cores.check();
        cores.scheme.prune_bank(1);
        let parts = cores.books[1].core.returns(&id, None).wait().unwrap().parts;
        let shown = Vec::from_iter(parts.iter().map(|it| (it.state, &it.bank[..])));
        assert_eq!(shown, Vec::from_iter(has_details.then_some((State::TooOld, "north"))), "{case}");
        let alike = format!("{id}y");
        for id in [&id, &alike] {
            assert_eq!(fate(cores.finish(west.pay(order(&cores, id)))), "committed");
        }
        let repeat = give(&mut cores, &id, None);
        assert!(
            repeat == "error: paid_before" || fault == 2 && repeat.contains("`payer`"),
            "{case}: {repeat}"
        );
        assert_eq!(give(&mut cores, &alike, None), "committed", "{case}");
        assert_eq!(
            give(&mut cores, &id, Some(Side { ledger: "west".into(), account: 1 })),
            "committed",
            "{case}"
        );
    }
}

/// They are of one ID at many accounts, or of long IDs that begin alike.
#[test]
fn no_number_of_like_returns_hides_the_one_that_a_repeat_is_of() {
    for (count, is_long, is_restored) in
        [(60, false, true), (60, true, false), (230, true, false), (230, true, true)]
    {
        let world = World::new();
        let scheme = Scheme::new(&world);
        scheme.ledgers[1].open_accounts(100, count, 0, None).wait().unwrap();
        let payments = || {
            (0..count)
                .map(|it| if is_long { (format!("{it:k>110}"), 100) } else { ("rent".to_owned(), 100 + it) })
        };
        let pay_all = |bank: usize| {
            for (nth, (id, account)) in (1000..).zip(payments()) {
                scheme.ledgers[bank].open_accounts(nth, 1, 1, None).wait().unwrap();
                let order = Order { account: nth, ..order_to(&id, "south", account, 1) };
                assert_eq!(fate(scheme.banks[bank].pay(order).wait()), "committed");
            }
            world.advance(A_WHILE);
        };
        let returned = || {
            let give = |(payment, account)| {
                scheme.banks[1].return_payment(Return { payment, account, ..part(1, 0) })
            };
            payments().filter_map(|it| give(it).wait().ok()).count() as u64
        };
        scheme.pay(0, "early", "bo@south", 1);
        world.advance(A_WHILE);
        let early = world.now();
        pay_all(0);
        let (between, backups) = (world.now(), scheme.back_up(if is_restored { SOUTH } else { 0 }));
        assert_eq!(returned(), count);
        scheme.restore(&backups);
        while !scheme.banks[1].prune(early).wait().unwrap() {}
        assert_eq!(returned(), count, "each repeat has its answer");
        pay_all(2);
        while !scheme.banks[1].prune(between).wait().unwrap() {}
        assert_eq!(returned(), 0, "{count}, {is_long}, {is_restored}");
    }
}

#[test]
fn a_return_that_an_earlier_bank_had_only_as_a_line_is_remembered() {
    let world = crate::left_by_0_6::sandboxed();
    let cores = Cores::with_earlier(&world, 1);
    let (scheme, give) = (&cores.scheme, || fate(cores.scheme.banks[1].return_payment(part(1, 0)).wait()));
    scheme.pay(0, "x", "bo@south", 100);
    let backups = scheme.back_up(SOUTH);
    assert_eq!(give(), "committed");
    scheme.restore(&backups);
    cores.upgrade(1);
    scheme.prune_bank(1);
    scheme.pay(2, "x", "bo@south", 100);
    assert_eq!(give(), "error: paid_before");
}

#[test]
#[should_panic = "the repeat has returned another payment"]
fn known_issue_a_repeat_with_no_payer_returns_a_later_payment_if_an_earlier_bank_pruned_its_first_return() {
    let world = crate::left_by_0_6::sandboxed();
    let cores = Cores::with_earlier(&world, 1);
    let scheme = &cores.scheme;
    for payer in [0, 2] {
        (payer == 2).then(|| cores.upgrade(1));
        scheme.pay(payer, "x", "bo@south", 100);
        _ = scheme.banks[1].return_payment(part(1, 0)).wait();
        scheme.prune_bank(1);
    }
    assert_eq!(scheme.balances(), [1000, 1100, 900], "the repeat has returned another payment");
}

//! A payment between cores has one identity and one end, and no size or clock stops the next.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    cores::{ACCOUNT, Cores, SECOND, details},
    *,
};

fn give_back(world: &World, id: &str, payer: Option<Side>) -> Return {
    let deadline = Some(world.now() + 10 * SECOND);
    Return { payment: id.into(), account: ACCOUNT, payer, deadline, ..Return::default() }
}

fn whole_feed(core: Remote<'_, Core>) -> Vec<CoreRow> {
    let (mut rows, mut after) = (Vec::new(), None);
    loop {
        let page = core.follow(&after, None, Some(true)).wait().unwrap();
        rows.extend(page.rows);
        if !page.more {
            return rows;
        }
        after = Some(page.next);
    }
}

/// Three banks' accounts pay South under few IDs and on few terms. Its core decides on each by itself, and returns all that it got.
#[test]
fn each_payment_has_its_own_verdict_and_key_and_is_returned_to_the_account_that_paid() {
    for seed in 1..=16_u64 {
        let world = World::new();
        let mut cores = Cores::new(&world);
        let Scheme { banks, ledgers, .. } = cores.scheme;
        ledgers[2].open_accounts(ACCOUNT, 1, 0, Some(true)).wait().unwrap();
        let mut state = seed.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let mut pick = |count: usize| {
            state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
            (state >> 33) as usize % count
        };
        let (deadline, mut calls) = (Some(world.now() + 60 * SECOND), BTreeMap::new());
        let (south, mut wanted, mut keys) = (cores.books[1].core, BTreeMap::new(), BTreeMap::new());
        let backups = cores.scheme.back_up(SOUTH);
        for _ in 0..16 {
            let (bank, id) = (pick(3), ["rent", "tax"][pick(2)]);
            let account = [1, 2, ACCOUNT][pick(if bank == 1 { 2 } else { 3 })];
            let order = Order { account, deadline, ..cores.order(id, "Bo", 5) };
            let whose = (NAMES[bank].to_owned(), account, id.to_owned());
            wanted.entry(whose.clone()).or_insert(pick(3) > 0);
            calls.entry(whose).or_insert_with(|| banks[bank].pay(order));
            if pick(2) == 0 {
                continue;
            }
            world.run();
            let offers = whole_feed(south).into_iter().filter(|it| it.event == Event::Offered);
            for CoreRow { key, bank, account, id, .. } in offers.filter(|_| pick(2) == 0) {
                let code = (!wanted[&(bank, account, id)]).then(|| "AC01".to_owned());
                south.answer(vec![Verdict { key, code, reason: None }]).wait().unwrap();
            }
        }
        world.run();
        for CoreRow { key, bank, account, id, event, .. } in whole_feed(south) {
            let code = (!wanted[&(bank.clone(), account, id.clone())]).then(|| "AC01".to_owned());
            if event == Event::Offered {
                assert_eq!(keys.insert((bank, account, id), key.clone()), None, "seed {seed}");
                cores.books[1].verdicts.insert(key.clone(), Verdict { key, code, reason: None });
            }
        }
        assert_eq!(BTreeSet::from_iter(keys.values()).len(), wanted.len(), "seed {seed}: {keys:?}");
        for (whose, call) in calls {
            let expected = if wanted[&whose] { "committed" } else { "refunded ac01" };
            assert_eq!(fate(cores.finish(call)), expected, "seed {seed}: {whose:?}");
        }
        cores.check();
        if seed % 2 == 0 {
            cores.scheme.restore(&backups);
            cores.check();
        }
        for (whose @ (ledger, account, id), _) in wanted.iter().filter(|it| *it.1) {
            let (end, payer) =
                (&cores.books[1].ends[&keys[whose]], Side { ledger: ledger.clone(), account: *account });
            assert_eq!(
                (end.event, &end.bank, end.account),
                (Event::Committed, ledger, *account),
                "seed {seed}"
            );
            assert_eq!(south.returns(id, Some(payer.clone())).wait().unwrap().parts, []);
            // No other bank has the details of South's own.
            let details = (ledger == "south").then(|| details("Ann"));
            let terms = Return { details, ..give_back(&world, id, Some(payer.clone())) };
            let back = cores.finish(south.return_payment(terms)).unwrap();
            assert_eq!((back.outcome, &back.payee), (Outcome::Committed, &payer), "seed {seed}");
            let parts = south.returns(id, Some(payer)).wait().unwrap().parts;
            assert_eq!(Vec::from_iter(parts.iter().map(|it| &it.id)), [&back.id]);
        }
        assert_eq!(cores.check(), 0);
        for ledger in ledgers {
            let balances = [1, 2, ACCOUNT].map(|it| ledger.balance(it).wait().unwrap().balance);
            assert_eq!(balances, [OPENING, OPENING, 0], "seed {seed}");
        }
        // North's core has heard only of what moved its own account.
        let paid = wanted
            .iter()
            .filter(|((bank, account, _), is_paid)| **is_paid && (&bank[..], *account) == ("north", ACCOUNT));
        assert_eq!(cores.books[0].verdicts.len(), paid.count(), "seed {seed}");
    }
}

#[test]
fn a_core_can_decline_a_return_with_any_code() {
    let world = World::new();
    let mut cores = Cores::new(&world);
    assert_eq!(cores.pay(&cores.order("p", "Bo", 100)), "committed");
    let call = cores.books[1].core.return_payment(give_back(&world, "p", None));
    world.advance(SECOND);
    cores.books[0].read(&world);
    cores.books[0].verdicts.values_mut().for_each(|it| it.code = Some("no_core".into()));
    assert_eq!((fate(cores.finish(call)), cores.check()), ("refunded no_core".into(), 100));
}

#[test]
fn both_banks_say_whether_a_refunds_code_is_the_cores_own() {
    let by_core = |answer: &dyn std::fmt::Debug| format!("{answer:?}").contains("by_core: true");
    for (id, is_declined) in [("declined", true), ("frozen", false)] {
        let world = World::new();
        let mut cores = Cores::new(&world);
        cores.scheme.ledgers[1].freeze(ACCOUNT, None).wait().unwrap();
        let order = cores.order(id, "Bo", 100);
        let call = cores.books[0].core.pay(&order);
        world.run();
        cores.books[1].read(&world);
        for verdict in cores.books[1].verdicts.values_mut().filter(|_| is_declined) {
            (verdict.code, verdict.reason) = (Some("frozen".into()), Some("since May".into()));
        }
        assert_eq!(fate(cores.finish(call)), "refunded frozen");
        cores.check();
        for books in &cores.books {
            let found = books.core.look_up(id).wait().unwrap();
            assert_eq!([by_core(&found), by_core(&books.ends)], [is_declined; 2], "{id}");
        }
    }
}

#[test]
fn a_restored_bank_fetches_the_details_of_a_return_that_no_core_was_offered() {
    for bank in [0, 2] {
        let world = World::new();
        let mut cores = Cores::new(&world);
        let (south, order) = (cores.books[1].core, Order { account: 1, ..cores.order("p", "Bo", 100) });
        assert_eq!(fate(cores.finish(cores.scheme.banks[bank].pay(order))), "committed");
        cores.check();
        let backups = cores.scheme.back_up(SOUTH);
        let back = cores.finish(south.return_payment(give_back(&world, "p", None))).unwrap();
        let before = cores.look_up(1, &back.id);
        assert!(matches!(before[..], [(State::Committed, Some(_))]), "{before:?}");
        cores.scheme.restore(&backups);
        assert_eq!((cores.check(), cores.look_up(1, &back.id)), (0, before), "{bank}");
        assert_eq!((cores.look_up(0, &back.id), cores.books[0].verdicts.len()), (vec![], 0));
    }
}

#[test]
fn a_return_of_a_return_does_not_carry_that_ones_data() {
    let world = World::new();
    let mut cores = Cores::new(&world);
    assert_eq!(cores.pay(&cores.order("p", "Bo", 100)), "committed");
    let back = cores.finish(cores.books[1].core.return_payment(give_back(&world, "p", None))).unwrap();
    let again = cores.finish(cores.books[0].core.return_payment(give_back(&world, &back.id, None))).unwrap();
    let expected = Details { data: None, return_of: Some(back.id), ..details("Bo") };
    assert_eq!(cores.look_up(1, &again.id), [(State::Committed, Some(expected))]);
}

/// Whatever is restored, pruned or deployed anew, and whoever is away meanwhile. The deadline may be past or far.
#[test]
fn no_answer_about_a_payment_that_has_ended_says_less_unless_it_says_that_it_does_not_know() {
    let cases = (0..4).flat_map(|it| [(it, 0, "Bo"), (it, 1, "Bo"), (it, 0, "Nobody"), (it, 1, "Nobody")]);
    for ((fault, bank, payee), seconds) in cases.flat_map(|it| [(it, 10), (it, 3000)]) {
        let world = World::new();
        let mut cores = Cores::new(&world);
        let Scheme { kernels, centre, ledgers, .. } = cores.scheme;
        let mut backup = world.backup(kernels[bank]);
        let deadline = Some(world.now() + seconds * SECOND);
        let call = cores.books[0].core.pay(Order { deadline, ..cores.order("p", payee, 100) });
        world.run();
        if fault == 1 {
            backup = world.backup(kernels[bank]);
        }
        let end = if fate(cores.finish(call)) == "committed" { State::Committed } else { State::Released };
        cores.check();
        let mut core = cores.books[bank].core;
        world.cut(kernels[bank], centre.kernel);
        match fault {
            0 | 1 => world.restore(kernels[bank], &backup),
            2 => cores.scheme.prune_bank(bank),
            _ => {
                let terminate = vatkeep_testkit::admin::Command::Terminate { vat: "bank".into() };
                world.admin(kernels[bank], terminate).unwrap();
                let root =
                    world.deploy::<Bank>(kernels[bank], "bank", bank::run, (ledgers[bank].reference(),));
                core = world.remote(root.core().wait().unwrap());
            }
        }
        for is_healed in [false, true] {
            world.advance(A_WHILE);
            let states = match bank {
                0 => core.look_up("p").wait().map(|all| Vec::from_iter(all.iter().map(|it| it.state))),
                _ => core.answer(Vec::from_iter(cores.books[1].verdicts.values().cloned())).wait(),
            };
            let states = states.map_err(code);
            let is_unknown = states == Ok(vec![State::TooOld])
                || !is_healed && states == Err("later: unavailable".into())
                || end == State::Released
                    && (seconds > 10 || !is_healed)
                    && format!("{states:?}") == "Ok([Unknown])";
            assert!(
                states == Ok(vec![end]) || is_unknown,
                "{states:?}: {fault}, {bank}, {payee}, {seconds}, {is_healed}"
            );
            for key in cores.books[bank].ends.keys() {
                let state = core.look_up_key(key).wait().ok().flatten().map(|it| it.state);
                let is_open = matches!(state, Some(State::Offered | State::Accepted | State::Declined));
                assert!(!is_open, "{state:?}: {fault}, {bank}, {payee}, {seconds}, {is_healed}");
            }
            if bank == 0 && is_healed && (fault != 2 || seconds == 10) {
                // A refund's part may be gone too.
                assert!(core.returns("p", None).wait().unwrap().restored.is_some(), "{fault}");
            }
            world.heal();
        }
    }
}

#[test]
fn a_restored_bank_gives_a_whole_commit_only_with_its_details_and_at_its_lines_time() {
    let world = World::new();
    let mut cores = Cores::new(&world);
    let backups = cores.scheme.back_up(SOUTH);
    assert_eq!(cores.pay(&cores.order("p", "Bo", 100)), "committed");
    world.advance(A_WHILE);
    world.cut(cores.scheme.kernels[0], cores.scheme.centre.kernel);
    cores.scheme.restore(&backups);
    let south = cores.books[1].core;
    let (bare, whole) = (
        south.follow(None, None, None).wait().unwrap(),
        south.follow(None, None, Some(true)).wait().unwrap(),
    );
    assert_eq!((bare.rows.len(), whole.rows), (1, vec![]));
    world.heal();
    world.advance(A_WHILE);
    let rows = south.follow(Some(whole.next), None, Some(true)).wait().unwrap().rows;
    let line = south.statement(None, None, None).wait().unwrap().rows.pop().unwrap();
    let shown = Vec::from_iter(rows.into_iter().map(|it| (it.key, Some(it.at), it.details)));
    assert_eq!(shown, [(bare.rows[0].key.clone(), line.at, Some(details("Bo")))]);
}

#[test]
fn a_restored_bank_gets_its_details_once_it_has_followed_the_other_to_a_new_hub() {
    let world = World::new();
    let mut cores = Cores::new(&world);
    let Scheme { banks, ledgers, centre, directory, .. } = cores.scheme;
    let spare = Centre::new(&world, directory, ledgers, banks).kernel.address_of("hub");
    banks.iter().for_each(|it| it.join(centre.kernel.address_of("hub")).wait().unwrap());
    let backups = cores.scheme.back_up(SOUTH);
    assert_eq!((cores.pay(&cores.order("p", "Bo", 100)), cores.check()), ("committed".into(), 100));
    banks[0].join(&spare).wait().unwrap();
    cores.scheme.restore(&backups);
    banks[1].join(&spare).wait().unwrap();
    world.advance(A_WHILE);
    assert_eq!(cores.look_up(1, "p"), [(State::Committed, Some(details("Bo")))]);
}

#[test]
fn a_made_up_deadline_is_not_shown_and_is_pruned() {
    let world = World::new();
    let mut cores = Cores::new(&world);
    let Centre { escrow, tellers, .. } = cores.scheme.centre;
    let reference = Some(format!("{:032x}~{}~details", 0, 1_u64 << 63));
    let legs = vec![Leg::new(tellers[2], 1, -1), Leg::new(tellers[1], ACCOUNT, 1)];
    escrow.settle(Settlement { reference, ..Settlement::new("p", legs) }).wait().unwrap();
    assert_eq!(cores.check(), 1);
    assert_eq!(Vec::from_iter(cores.books[1].ends.values().map(|it| it.deadline)), [None]);
    world.advance(HOUR);
    cores.scheme.prune_bank(1);
    assert_eq!(cores.look_up(1, "p"), []);
}

#[test]
fn a_wrong_clock_holds_up_nothing_once_it_is_right() {
    for (bank, jump_ms) in [(0, 86_400_000), (1, 86_400_000), (0, 600_000), (1, 600_000)] {
        let world = World::new();
        let mut cores = Cores::new(&world);
        let Scheme { kernels, centre, .. } = cores.scheme;
        let open = Order { deadline: Some(world.now() + 300 * SECOND), ..cores.order("p", "Bo", 100) };
        _ = cores.books[0].core.pay(&open);
        world.run();
        // What the bank tries meanwhile fails, and is to be tried again by that clock.
        world.cut(kernels[bank], centre.kernel);
        world.skew_clock(kernels[bank], jump_ms);
        world.advance(100 * SECOND);
        world.skew_clock(kernels[bank], 0);
        world.heal();
        assert!(cores.pay(&open).starts_with("refunded"), "{bank}, {jump_ms}");
        assert_eq!(cores.pay(&cores.order("q", "Bo", 7)), "committed", "{bank}, {jump_ms}");
        assert_eq!(cores.check(), 7);
    }
}

/// An earlier bank has called off both by its ledger's floor, and kept no record of either.
#[test]
fn a_ledger_that_a_fast_clock_has_shut_pays_new_payments_and_none_that_was_on_its_way() {
    for bank in [0, 1] {
        let world = World::new();
        let mut cores = Cores::new(&world);
        let Scheme { kernels, ledgers, centre, .. } = cores.scheme;
        world.skew_clock(kernels[bank], 86_400_000);
        let passed = ledgers[bank].pass_deadlines(ACCOUNT).wait().unwrap();
        world.skew_clock(kernels[bank], 0);
        assert_eq!(cores.pay(&cores.order("first", "Bo", 7)), "committed", "{bank}");
        assert_eq!(cores.pay(&cores.order("second", "Bo", 1)), "committed", "{bank}");

        for (id, deadline) in [("near", cores.scheme.in_an_hour()), ("far", passed)] {
            let legs = [(0, -5), (1, 5)].map(|(it, amount)| Leg::new(centre.tellers[it], ACCOUNT, amount));
            let reference = Some(format!("{:032x}~{}~details", 1, deadline.0));
            let status = centre.escrow.settle(Settlement { reference, ..Settlement::new(id, legs.to_vec()) });
            assert_eq!(status.wait().unwrap().outcome, settlement::Outcome::Refunded, "{bank}, {id}");
        }
        assert_eq!(cores.check(), 8);
    }
}

#[test]
fn entries_keep_their_earlier_references_until_a_later_worker_asks_and_no_restore_moves_that_time() {
    let world = crate::left_by_0_6::sandboxed();
    let [directory, kernel] = world.kernels();
    world.deploy::<settlement::Directory>(directory, "directory", settlement::directory::run, ());
    let ledger = open_ledger(&world, directory, kernel, "EUR");
    ledger.open_accounts(ACCOUNT, 1, 0, Some(true)).wait().unwrap();
    let earlier = &include_bytes!("../3ff6ef27/bank.wasm")[..];
    let bank = world.deploy::<Bank>(kernel, "bank", earlier, (ledger.reference(),));
    bank.use_core(ACCOUNT).wait().unwrap();
    let core: Remote<'_, Core> = world.remote(bank.core().wait().unwrap());
    let (backup, mut first) = (world.backup(kernel), None);
    for _ in 0..2 {
        world.upgrade(kernel, "bank", vatkeep_vats::BANK, ()).unwrap();
        world.advance(A_WHILE);
        let (served_until, upgraded) = (world.now(), core.upgraded().wait().unwrap());
        assert!(first.is_some() || upgraded >= served_until);
        assert_eq!(*first.get_or_insert(upgraded), upgraded);
        world.restore(kernel, &backup);
    }
    assert_eq!(Cores::new(&world).books[0].core.upgraded().wait(), Ok(Time(0)));
}

#[test]
fn no_worker_is_told_a_time_of_the_upgrade_that_a_restore_can_move() {
    for steps in [0, 4, 8, 16, 32, 64] {
        let world = crate::left_by_0_6::sandboxed();
        let cores = Cores::with_earlier(&world, 0);
        let (scheme, core) = (&cores.scheme, cores.books[0].core);
        cores.upgrade(0);
        world.advance(A_WHILE);
        let (backups, first) = (scheme.back_up(NORTH), core.upgraded());
        (0..steps).for_each(|_| _ = world.step());
        world.cut(scheme.kernels[0], scheme.directory);
        world.advance(SECOND);
        let second = core.upgraded();
        world.advance(SECOND);
        let told = Vec::from_iter([first, second].iter().filter_map(|it| it.poll()?.ok()));
        world.restore(scheme.kernels[0], &backups[0].1);
        world.heal();
        world.advance(A_WHILE);
        let time = core.upgraded().wait().unwrap();
        assert!(told.iter().all(|it| *it == time), "{steps}: {told:?}, and then {time:?}");
        scheme.restore(&backups);
        assert_eq!(core.upgraded().wait(), Ok(time), "{steps}");
    }
}

#[test]
fn a_short_keep_for_refuses_no_new_id_that_is_dated_at_its_days_start() {
    let world = World::new();
    let mut cores = Cores::new(&world);
    let (ledger, day) = (cores.scheme.ledgers[0], 24 * HOUR);
    ledger.keep_for(1000).wait().unwrap();
    world.advance(Duration::from_millis(day.as_millis() as u64 - world.now().0 % day.as_millis() as u64));
    let [first, second, declined] = [1, 2, 4].map(|it| crate::queues::dated(&world, it));
    let prune = |cores: &mut Cores<'_>| {
        cores.check();
        let end = ledger.statement(None, Some(1000)).wait().unwrap().next.unwrap();
        while !ledger.prune(&end).wait().unwrap().done {}
        cores.scheme.prune_bank(0);
    };
    world.advance(HOUR);
    for id in [&first, &crate::queues::dated(&world, 3)] {
        assert_eq!(cores.pay(&cores.order(id, "Bo", 1)), "committed");
    }
    assert_eq!(cores.pay(&cores.order(&declined, "Nobody", 1)), "refunded ac01");
    prune(&mut cores);
    assert_eq!(cores.pay(&cores.order(&first, "Bo", 1)), "error: paid_before");
    assert_eq!(cores.pay(&cores.order(&second, "Bo", 1)), "committed");
    world.advance(2 * day);
    prune(&mut cores);
    assert_eq!((cores.pay(&cores.order(&second, "Bo", 1)), cores.check()), ("error: paid_before".into(), 3));
    cores.scheme.prune_escrow();
    assert_eq!(cores.pay(&cores.order(&second, "Bo", 1)), "error: too_old");
}

#[test]
fn each_refusal_of_one_order_has_its_own_count_through_a_restore() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let [kernel] = world.kernels();
    connect(scheme.centre.escrow, "east", open_ledger(&world, scheme.directory, kernel, "USD"));
    let order = Order {
        queue: Some(Queueing { deadline: scheme.in_an_hour(), priority: 0 }),
        ..order_to("p", "east", 1, 5)
    };
    let backups = scheme.back_up(NORTH);
    for _ in 0..3 {
        assert_eq!(fate(scheme.banks[0].pay(&order).wait()), "queued");
        world.advance(A_WHILE);
    }
    for backups in [vec![], backups] {
        scheme.restore(&backups);
        let notices = scheme.banks[0].follow(None, None).wait().unwrap().rows;
        assert_eq!(Vec::from_iter(notices.iter().map(|it| it.refused_before)), [None, Some(1), Some(2)]);
    }
}

/// Each of many accounts pays under one ID, in a parcel of its own, so whatever goes through them reads much.
#[test]
fn no_loop_over_payments_with_details_passes_a_small_limit() {
    const PAYERS: u64 = 40;
    let world = World::with_small_limits();
    let mut cores = Cores::new(&world);
    let Scheme { banks, ledgers, kernels, centre, .. } = cores.scheme;
    ledgers[0].open_accounts(100, PAYERS, 10, None).wait().unwrap();
    let (south, backups) = (cores.books[1].core, cores.scheme.back_up(SOUTH));
    let pay_all = |cores: &Cores<'_>, id: &str, seconds: u32| {
        for account in 100..100 + PAYERS {
            let deadline = Some(world.now() + seconds * SECOND);
            let ballast = Details { data: Some(vec![0; 7000].into()), ..details("Bo") };
            let small = Details { remittance: None, ..details("Bo") };
            for (id, details) in [(id.to_owned(), small), (format!("{id}'s ballast"), ballast)] {
                _ = banks[0].pay(Order {
                    account,
                    deadline,
                    details: Some(details),
                    ..cores.order(&id, "Bo", 1)
                });
            }
            world.run();
        }
    };
    // These are offered again, in one list.
    world.cut(kernels[1], centre.kernel);
    pay_all(&cores, "rent", 600);
    world.advance(2 * A_WHILE);
    world.heal();
    cores.work(60);
    assert_eq!(cores.check(), 2 * PAYERS as i64);
    cores.scheme.restore(&backups);
    cores.work(60);
    let found = south.look_up("rent").wait().unwrap();
    assert_eq!(found.iter().filter(|it| it.details.is_some()).count(), PAYERS as usize);
    assert_eq!(south.look_up_key(&found[7].key).wait().unwrap().as_ref(), Some(&found[7]));
    assert_eq!(whole_feed(south).iter().filter(|it| it.details.is_some()).count(), 2 * PAYERS as usize);
    let payer = Some(Side { ledger: "north".into(), account: 107 });
    assert_eq!(fate(cores.finish(south.return_payment(give_back(&world, "rent", payer)))), "committed");
    // These expire while their payer is away, and are then pruned.
    pay_all(&cores, "tax", 10);
    world.cut(kernels[0], centre.kernel);
    world.advance(2 * A_WHILE);
    assert!(south.look_up("tax").wait().unwrap().iter().all(|it| it.state == State::Released));
    world.heal();
    world.advance(HOUR);
    (0..2).for_each(|bank| cores.scheme.prune_bank(bank));
    assert_eq!([cores.look_up(0, "rent"), cores.look_up(1, "tax")], [[], []]);
}

#[test]
#[should_panic = "the commit waits for the other bank"]
fn known_issue_a_restored_bank_gives_no_whole_commit_while_the_other_bank_is_away() {
    let world = World::new();
    let mut cores = Cores::new(&world);
    let backups = cores.scheme.back_up(SOUTH);
    assert_eq!((cores.pay(&cores.order("p", "Bo", 100)), cores.check()), ("committed".into(), 100));
    world.crash(cores.scheme.kernels[0]);
    cores.scheme.restore(&backups);
    world.advance(3 * A_WHILE);
    assert_eq!(whole_feed(cores.books[1].core).len(), 1, "the commit waits for the other bank");
}

/// The payer's backup is from before the order or from while it was open, and its core repeats that at once or later.
#[test]
fn an_offer_whose_refund_both_banks_have_lost_is_not_open_again() {
    for case in 0..8 {
        let (was_open, waits, is_cut_off) = (case & 1 == 1, case & 2 == 2, case & 4 == 4);
        let world = World::new();
        let mut cores = Cores::new(&world);
        let mut backups = cores.scheme.back_up(NORTH | SOUTH);
        let deadline = Some(cores.scheme.in_an_hour());
        let [order, new] =
            [("p", "Nobody"), ("q", "Bo")].map(|it| Order { deadline, ..cores.order(it.0, it.1, 100) });
        let paying = cores.books[0].core.pay(&order);
        world.run();
        if was_open {
            backups[0] = cores.scheme.back_up(NORTH).remove(0);
        }
        assert_eq!((fate(cores.finish(paying)), cores.check()), ("refunded ac01".into(), 0));
        backups.iter().for_each(|(kernel, backup)| world.restore(*kernel, backup));
        if is_cut_off {
            world.cut(cores.scheme.kernels[0], cores.scheme.directory);
        }
        for second in 0..40 {
            (second == 10).then(|| world.heal());
            if !waits || second >= 20 {
                _ = [&order, &new].map(|it| cores.books[0].core.pay(it));
            }
            world.advance(SECOND);
        }
        assert_eq!(cores.look_up(1, "p"), [], "{case}");
        assert!(cores.pay(&order).starts_with("refunded"), "{case}");
        assert_eq!((cores.pay(&new), cores.check()), ("committed".into(), 100), "{case}");
    }
}

//! What a bank says of a payment is true of that payment, for good.

use crate::*;

#[test]
fn a_cancellation_that_follows_its_payment_at_once_ends_it() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let queue = Some(Queueing { deadline: scheme.in_an_hour(), priority: 0 });
    for order in [order_to("x", "south", 1, 1100), order("y", "bo@south", 1100)] {
        scheme.banks[0].pay(Order { queue, ..order.clone() });
        assert_eq!(fate(scheme.banks[0].cancel(1, order.id).wait()), "refunded cancelled");
    }
    scheme.pay(2, "funds", "ann@north", 500);
    world.advance(A_WHILE);
    assert_eq!(scheme.balances(), [1500, 1000, 500]);
}

#[test]
fn a_payment_that_is_under_way_is_pending() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let bank = scheme.banks[0];
    world.cut(scheme.centre.kernel, scheme.kernels[1]);
    bank.pay(order_to("x", "south", 1, 5));
    bank.pay(order("y", "bo@south", 5));
    world.run();
    assert_eq!(bank.payment(1, "x", None).wait().unwrap().map(|it| it.outcome), Some(Outcome::Pending));
    let (cancelling, waiting) = (bank.cancel(1, "x"), bank.payment(1, "y", Some(true)));
    world.run();
    world.heal();
    assert_eq!([cancelling.wait(), waiting.wait().map(Option::unwrap)].map(fate), ["committed"; 2]);

    for order in [order_to("z", "east", 1, 5), Order { may_wait: true, ..order("z", "bo@south", 5000) }] {
        bank.pay(order).wait().unwrap_err();
        assert_eq!(bank.payment(1, "z", None).wait().unwrap(), None);
    }
    scheme.pay(0, "z", "cy@west", 1);
}

#[test]
fn no_payment_is_refused_while_another_hub_may_pay_it() {
    for (steps, is_queued) in (0..40).map(|it| (it, it % 4 > 0)) {
        let world = World::new();
        let mut scheme = Scheme::new(&world);
        let (bank, spare) = (scheme.banks[0], scheme.centre);
        spare.hub.expel("north").wait().unwrap();
        scheme.move_to_a_spare_hub();
        let queue = is_queued.then(|| Queueing { deadline: scheme.in_an_hour(), priority: 0 });
        let order = Order { queue, ..order_to("x", "south", 1, 5) };
        bank.pay(&order);
        (0..steps).for_each(|_| _ = world.step());
        world.cut(scheme.centre.kernel, scheme.kernels[0]);
        bank.join(spare.kernel.address_of("hub")).wait().unwrap();
        world.advance(5 * A_WHILE);
        let said = fate(if is_queued {
            bank.payment(1, "x", None).wait().map(Option::unwrap)
        } else {
            bank.pay(&order).wait()
        });
        world.heal();
        world.advance(A_WHILE);
        if scheme.balances()[1] > OPENING {
            assert!(!said.contains("not_allowed"), "{steps}: {said}");
            assert_eq!(scheme.fates(["x"]), ["committed"]);
        }
    }
}

#[test]
fn a_pruned_id_is_still_called_paid_or_refunded() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let bank = scheme.banks[0];
    scheme.pay(0, "paid", "bo@south", 5);
    let april = Order { reference: Some("April".into()), ..order("paid", "bo@south", 5) };
    assert_eq!(fate(bank.pay(april).wait()), "error: paid_before");
    bank.pay(order("short", "bo@south", 5000)).wait().unwrap();
    scheme.prune_escrow();
    scheme.prune_bank(0);
    assert_eq!(fate(bank.cancel(1, "paid").wait()), "error: paid_before");
    for queue in [Some(Queueing { deadline: scheme.in_an_hour(), priority: 0 }), None] {
        let again = |id, amount| fate(bank.pay(Order { queue, ..order(id, "bo@south", amount) }).wait());
        assert_eq!(
            [again("paid", 5), again("short", 5000)],
            ["error: paid_before", "error: refunded_before"]
        );
    }
}

#[test]
fn a_repeat_is_not_called_paid_with_its_own_reference_once_the_bank_alone_has_pruned() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let bank = scheme.banks[0];
    scheme.pay(0, "paid", "bo@south", 5);
    scheme.prune_bank(0);
    let april = Order { reference: Some("April".into()), ..order("paid", "bo@south", 5) };
    assert_eq!(fate(bank.pay(april).wait()), "error: paid_before");
    assert_eq!(fate(bank.payment(1, "paid", None).wait().map(Option::unwrap)), "error: paid_before");
}

#[test]
fn a_bank_neither_pays_from_nor_speaks_for_an_account_that_was_split_off() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let (bank, escrow, [kernel]) = (scheme.banks[0], scheme.centre.escrow, world.kernels());
    scheme.pay(0, "before", "bo@south", 5);
    let annex = open_ledger(&world, scheme.directory, kernel, "EUR");
    annex.open_accounts(100, 2, OPENING, None).wait().unwrap();
    connect(escrow, "annex", annex);
    escrow.split("north", vec![(100, "annex".to_owned())]).wait().unwrap();
    scheme.ledgers[0].open_accounts(101, 1, OPENING, None).wait().unwrap();
    let backups = scheme.back_up(NORTH);
    for account in [100, 101] {
        let order = Order { account, ..order("x", "bo@south", 5) };
        assert_eq!(fate(bank.pay(&order).wait()), "error: not_allowed");
        let queue = Some(Queueing { deadline: scheme.in_an_hour(), priority: 0 });
        let queued = fate(bank.pay(Order { queue, ..order }).wait());
        world.advance(A_WHILE);
        let shown = bank.payment(account, "x", None).wait().transpose().map(fate);
        let expected = if account == 100 {
            ("error: not_allowed", None)
        } else {
            ("queued", Some("refused not_allowed"))
        };
        assert_eq!((&queued[..], shown.as_deref()), expected);
    }
    scheme.pay(0, "after", "bo@south", 5);
    assert_eq!(fate(bank.pay(order_to("in", "north", 100, 5)).wait()), "committed");
    assert_eq!([100, 101].map(|it| annex.balance(it).wait().unwrap().balance), [1005, 1000]);
    scheme.queue("short", "bo@south", 5000, 0);
    assert_eq!(fate(bank.cancel(1, "short").wait()), "refunded cancelled");

    scheme.restore(&backups);
    assert_eq!(bank.payment(1, "unknown", None).wait(), Ok(None));
    assert!(bank.payment(100, "unknown", None).wait().unwrap_err().message().contains("no account 100"));
}

#[test]
fn a_refund_stands_through_a_repeat_that_the_hub_has_yet_to_answer() {
    for (is_restored, amount) in [(false, 5000), (true, 5000), (false, 7), (true, 7)] {
        let world = World::new();
        let scheme = Scheme::new(&world);
        let (bank, backups) = (scheme.banks[0], scheme.back_up(NORTH));
        let refund = fate(bank.pay(order_to("x", "south", 1, 5000)).wait());
        if is_restored {
            scheme.restore(&backups)
        } else {
            scheme.prune_bank(0)
        }
        world.cut(scheme.kernels[0], scheme.centre.kernel);
        bank.pay(order_to("x", "south", 1, amount));
        world.run();
        assert_eq!(scheme.fates(["x"]), ["later: unavailable"]);
        world.heal();
        world.advance(A_WHILE);
        let again = |amount| fate(bank.pay(order_to("x", "south", 1, amount)).wait());
        assert_eq!([again(7), again(5000)], ["error: id_used", &refund]);
    }
}

#[test]
fn a_repeat_on_other_terms_does_not_take_a_forgotten_refund_from_the_first() {
    for (is_restored, ledger, expected) in [
        (true, "east", ["error: refunded_before", "refunded insufficient_funds"]),
        (false, "south", ["error: refunded_before"; 2]),
    ] {
        let world = World::new();
        let scheme = Scheme::new(&world);
        let (bank, backups) = (scheme.banks[0], scheme.back_up(NORTH));
        let first = order_to("x", "south", 1, 5000);
        bank.pay(&first).wait().unwrap();
        if is_restored {
            scheme.restore(&backups);
        } else {
            scheme.prune_escrow();
            scheme.prune_bank(0);
        }
        assert_eq!([order_to("x", ledger, 2, 7), first].map(|it| fate(bank.pay(it).wait())), expected);
    }
}

#[test]
fn a_refused_debit_of_a_split_off_account_leaves_its_id_unused() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let (escrow, [kernel]) = (scheme.centre.escrow, world.kernels());
    let annex = open_ledger(&world, scheme.directory, kernel, "EUR");
    connect(escrow, "annex", annex);
    escrow.split("north", vec![(100, "annex".to_owned())]).wait().unwrap();
    for (account, unlimited) in [(100, false), (101, true)] {
        annex.open_accounts(account, 1, OPENING, Some(unlimited)).wait().unwrap();
        let order = Order { account, ..order("x", "bo@south", 5) };
        assert_eq!(fate(scheme.banks[0].pay(order).wait()), "error: not_allowed", "account {account}");
        assert_eq!(annex.id_state(account, "x").wait(), Ok(settlement::ledger::IdState::Unused));
    }
}

#[test]
fn a_pruned_payment_shows_no_terms_and_is_not_called_unknown() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let bank = scheme.banks[0];
    scheme.pay(0, "paid", "bo@south", 5);
    bank.pay(order("short", "bo@south", 5000)).wait().unwrap();
    scheme.prune_escrow();
    scheme.prune_bank(0);
    let shown = |id| bank.payment(1, id, None).wait().map_err(code);
    assert_eq!(shown("paid"), Err("error: paid_before".into()));
    assert_eq!(shown("short"), Err("error: refunded_before".into()));
    assert_eq!(fate(bank.pay(order("short", "cy@west", 7)).wait()), "error: refunded_before");
    assert_eq!(shown("short"), Err("error: refunded_before".into()));
    assert_eq!(fate(bank.cancel(1, "short").wait()), "error: refunded_before");
}

#[test]
fn a_bank_says_whom_a_slow_payment_waited_for() {
    for (absent, to, whom) in
        [(SOUTH, "bo@south", "south"), (HUB, "bo@south", "the hub"), (HUB, "", "the hub")]
    {
        let world = World::new();
        let scheme = Scheme::new(&world);
        let (bank, kernel) = (scheme.banks[0], scheme.some_kernels(absent)[0]);
        let evidence =
            |id| bank.evidence(id, Some(Side { ledger: "north".into(), account: 1 })).wait().unwrap();
        scheme.pay(0, "quick", "bo@south", 1);
        world.crash(kernel);
        let paying = bank.pay(if to.is_empty() { order_to("x", "south", 1, 5) } else { order("x", to, 5) });
        world.advance(Duration::from_secs(4));
        world.restart(kernel);
        assert_eq!(fate(paying.wait()), "committed");
        let longest = evidence("x").unwrap().waits.remove(0);
        assert_eq!((&longest.whom[..], longest.ms >= 4000, evidence("quick")), (whom, true, None));
        scheme.prune_bank(0);
        assert_eq!(evidence("x"), None);
    }
}

#[test]
fn a_payment_to_an_unknown_bank_does_not_stay_pending_after_its_hub_is_restored() {
    for steps in 0..12 {
        let world = World::new();
        let scheme = Scheme::new(&world);
        let backups = scheme.back_up(HUB);
        let call = scheme.banks[0].pay(order_to("p", "east", 1, 5));
        (0..steps).for_each(|_| _ = world.step());
        scheme.restore(&backups);
        call.wait().unwrap_err();
        assert_eq!(scheme.banks[0].payment(1, "p", None).wait(), Ok(None), "after {steps} steps");
        assert_eq!(fate(scheme.banks[0].pay(order_to("p", "south", 1, 5)).wait()), "committed");
    }
}

#[test]
fn a_payment_that_only_its_lines_tell_of_is_never_shown_with_part_of_its_amount() {
    const LEGS: i64 = 60;
    let world = World::with_small_limits();
    let scheme = Scheme::new(&world);
    let Centre { escrow, tellers: [north, south, _], .. } = scheme.centre;
    for nth in 0..15 {
        let debits = (0..LEGS).map(|_| Leg::new(north, 1, -1));
        _ = escrow
            .settle(Settlement::new(nth.to_string(), debits.chain([Leg::new(south, 1, LEGS)]).collect()));
    }
    let mut asked = Vec::new();
    while asked.len() < 3000 && (world.step() || asked.is_empty()) {
        asked.extend((0..15).map(|nth| scheme.banks[0].payment(1, nth.to_string(), None)));
        (0..20).for_each(|_| _ = world.step());
    }
    let amounts = Vec::from_iter(asked.into_iter().filter_map(|it| Some(it.wait().ok()??.amount)));
    assert!(!amounts.is_empty() && amounts.iter().all(|it| *it == LEGS), "{amounts:?}");
}

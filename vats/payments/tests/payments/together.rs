//! Payments that come together share rows and messages, and still end each by itself.

use vatkeep_testkit::{Pending, admin::Command};

use crate::*;

/// Orders of every kind from the first bank, each with its fate. Each that is paid has a bit of its own as its amount.
pub fn medley() -> Vec<(Order, &'static str)> {
    let named = |id, to, name: &str, amount| Order { name: Some(name.into()), ..order(id, to, amount) };
    vec![
        (order("a", "bo@south", 1), "committed"),
        (named("b", "Cy@west", "cooper, cy", 2), "committed"),
        (order_to("c", "south", 1, 4), "committed"),
        (order("d", "bo@south", 5000), "refunded insufficient_funds"),
        (Order { may_wait: true, ..order_to("e", "west", 1, 5000) }, "later: insufficient_funds"),
        (named("f", "bo@south", "Cy Cooper", 9), "error: name_mismatch"),
        (order("g", "nobody@south", 9), "error: no_alias"),
        (order("h", "bo@east", 9), "error: no_bank"),
        (order_to("i", "east", 1, 9), "error: no_bank"),
        (order_to("j", "south", 99, 9), "refunded no_account"),
        (Order { account: 9, ..order("k", "bo@south", 9) }, "error: no_account"),
        (order("l", "bo@south", 0), "an amount must be above zero"),
        (Order { reference: Some("rent".into()), ..named("m", "bo@south", "Bo Baker", 8) }, "committed"),
        (order_to("n", "west", 2, 16), "committed"),
    ]
}

const AFTER_THE_MEDLEY: [i64; 3] = [OPENING - 31, OPENING + 13, OPENING + 2];

impl<'w> Scheme<'w> {
    /// The kernel joins calls only once it has seen one.
    pub fn pay_together(&self, orders: impl IntoIterator<Item = Order>) -> Vec<Pending<'w, Payment>> {
        self.banks[0].pay(order("", "", 0)).wait().unwrap_err();
        orders.into_iter().map(|order| self.banks[0].pay(order)).collect()
    }

    pub fn begin_medley(&self) -> Vec<Pending<'w, Payment>> {
        self.pay_together(medley().into_iter().map(|it| it.0))
    }

    #[track_caller]
    pub fn end_medley(&self, paying: Vec<Pending<'w, Payment>>) {
        let fates = Vec::from_iter(paying.into_iter().map(|it| fate(it.wait())));
        assert_eq!(fates, Vec::from_iter(medley().into_iter().map(|it| it.1)));
        assert_eq!(self.balances(), AFTER_THE_MEDLEY);
    }
}

#[test]
fn each_gets_the_answer_that_it_would_get_alone_and_so_does_its_repeat() {
    let (world, other) = (World::new(), World::new());
    let (scheme, singly) = (Scheme::new(&world), Scheme::new(&other));
    let alone = Vec::from_iter(medley().into_iter().map(|it| singly.banks[0].pay(it.0).wait()));
    for _ in 0..2 {
        let answers = Vec::from_iter(scheme.begin_medley().into_iter().map(|it| it.wait()));
        assert_eq!(answers, alone);
        for ((order, _), answer) in medley().into_iter().zip(answers) {
            assert_eq!(scheme.banks[0].payment(order.account, order.id, None).wait(), Ok(answer.ok()));
        }
    }
    scheme.end_medley(scheme.begin_medley());
    let others = ["a", "d"].map(|id| fate(scheme.banks[0].pay(order(id, "cy@west", 7)).wait()));
    assert_eq!(others, ["error: paid_before", "error: id_used"]);
}

#[test]
fn a_repeat_of_any_of_them_at_any_step_changes_no_outcome() {
    for (steps, every) in (0..30).flat_map(|steps| [(steps, 1), (steps, 3)]) {
        let world = World::new();
        let scheme = Scheme::new(&world);
        let paying = scheme.begin_medley();
        (0..steps).for_each(|_| _ = world.step());
        let repeats = medley().into_iter().skip(steps % every).step_by(every);
        let repeats = Vec::from_iter(repeats.map(|(order, its)| (scheme.banks[0].pay(order), its)));
        let paying = paying.into_iter().zip(medley().into_iter().map(|it| it.1));
        for (answer, its) in paying.chain(repeats) {
            let said = fate(answer.wait());
            assert!(said == its || said == "later: under_way", "{steps}, {every}: {said} for {its}");
        }
        assert_eq!(scheme.balances(), AFTER_THE_MEDLEY);
        scheme.end_medley(scheme.begin_medley());
    }
}

#[test]
fn a_repeat_with_another_reference_at_any_step_is_shown_as_its_line_is() {
    for (steps, is_queued) in (0..40).flat_map(|steps| [(steps, false), (steps, true)]) {
        let world = World::new();
        let scheme = Scheme::new(&world);
        let (bank, key) = (scheme.banks[0], "a");
        let given = |text: &str| Order { reference: Some(text.into()), ..order_to(key, "south", 1, 5) };
        scheme.pay(0, "known", "bo@south", 1);
        let first = scheme.pay_together([given("first"), order_to("b", "south", 1, 1)]).remove(0);
        (0..steps).for_each(|_| _ = world.step());
        let queue =
            is_queued.then(|| Queueing { deadline: world.now() + Duration::from_secs(60), priority: 0 });
        let answers = [("first", first), ("second", bank.pay(Order { queue, ..given("second") }))];
        let answers = answers.map(|(text, it)| (text, it.wait()));
        world.advance(Duration::from_secs(10));
        let lines = scheme.ledgers[0].statement(None, None).wait().unwrap().rows;
        let paid = lines.into_iter().find(|it| it.id.as_deref() == Some(key)).unwrap().reference.unwrap();
        assert_eq!(bank.payment(1, key, None).wait().unwrap().unwrap().reference.unwrap(), paid, "{steps}");
        for (text, answer) in answers {
            let (said, its) = (fate(answer), if text == paid { "committed" } else { "error: paid_before" });
            assert!([its, "queued", "later: under_way"].contains(&&*said), "{steps}: {said} for {text}");
        }
    }
}

#[test]
fn a_cancellation_at_any_step_says_what_became_of_the_payment() {
    for steps in 0..30 {
        let world = World::new();
        let scheme = Scheme::new(&world);
        let paying = scheme.pay_together((0..6).map(|nth| order(&nth.to_string(), "bo@south", 1 << nth)));
        (0..steps).for_each(|_| _ = world.step());
        let cancelled = fate(scheme.banks[0].cancel(1, "2").wait());
        let fates = Vec::from_iter(paying.into_iter().map(|it| fate(it.wait())));
        assert_eq!(fates[2], cancelled, "{steps}");
        let paid: i64 = (0..6).filter(|nth| fates[*nth] == "committed").map(|nth| 1 << nth).sum();
        assert_eq!((paid | 4, scheme.balances()), (63, [OPENING - paid, OPENING + paid, OPENING]));
    }
}

#[test]
fn a_crash_of_any_kernel_at_any_step_changes_no_outcome() {
    for (victim, steps) in
        [NORTH, SOUTH, HUB].into_iter().flat_map(|it| (0..24).map(move |steps| (it, steps)))
    {
        let world = World::new();
        let scheme = Scheme::new(&world);
        let paying = scheme.begin_medley();
        (0..steps).for_each(|_| _ = world.step());
        world.crash_and_restart(scheme.some_kernels(victim)[0]);
        scheme.end_medley(paying);
    }
}

#[test]
fn a_backup_from_any_step_pays_none_twice() {
    for (lost, steps) in LOSSES.flat_map(|lost| (0..24).step_by(2).map(move |it| (lost, it + lost % 2))) {
        let world = World::new();
        let scheme = Scheme::new(&world);
        let paying = scheme.begin_medley();
        (0..steps).for_each(|_| _ = world.step());
        let backups = scheme.back_up(lost);
        scheme.end_medley(paying);
        scheme.restore(&backups);
        world.advance(5 * A_WHILE);
        for (order, _) in medley().into_iter().filter(|it| it.1 == "committed") {
            let shown = scheme.banks[0].payment(1, &order.id, None).wait().unwrap().unwrap();
            assert_eq!((shown.outcome, shown.amount), (Outcome::Committed, order.amount), "{lost}, {steps}");
            let other = Order { reference: Some("another".into()), ..order.clone() };
            assert_eq!(fate(scheme.banks[0].pay(other).wait()), "error: paid_before", "{lost}, {steps}");
        }
        for (paying, (_, its)) in scheme.begin_medley().into_iter().zip(medley()) {
            assert_eq!(fate(paying.wait()) == "committed", its == "committed", "{lost}, {steps}: {its}");
        }
        assert_eq!(scheme.balances(), AFTER_THE_MEDLEY);
    }
}

#[test]
fn a_bank_that_is_away_holds_up_only_its_own() {
    for is_healed_in_time in [true, false] {
        let world = World::new();
        let scheme = Scheme::new(&world);
        scheme.pay(0, "first", "bo@south", 1);
        world.cut(scheme.centre.kernel, scheme.kernels[1]);
        let kinds = |id: &str| {
            [
                order(id, "cy@west", 1),
                order_to(id, "west", 1, 1),
                order(id, "bo@south", 1),
                order_to(id, "south", 1, 1),
            ]
        };
        let paying = scheme.pay_together((0..200).map(|nth| kinds(&nth.to_string())[nth % 4].clone()));
        world.advance(Duration::from_millis(100));
        assert!(paying.iter().enumerate().all(|(nth, it)| it.poll().is_some() == (nth % 4 < 2)));
        let shown =
            ["0", "3"].map(|id| fate(scheme.banks[0].payment(1, id, None).wait().map(Option::unwrap)));
        assert_eq!(shown, ["committed", "pending"]);
        world.advance(if is_healed_in_time { Duration::from_secs(3) } else { 4 * A_WHILE });
        world.heal();
        let ends = match is_healed_in_time {
            true => ["committed"; 4],
            false => ["committed", "committed", "later: unavailable", "refunded timed_out"],
        };
        paying
            .into_iter()
            .enumerate()
            .for_each(|(nth, it)| assert_eq!(fate(it.wait()), ends[nth % 4], "{nth}"));
        world.advance(A_WHILE);
        let south = if is_healed_in_time { 101 } else { 1 };
        assert_eq!(scheme.balances(), [OPENING - 100 - south, OPENING + south, OPENING + 100]);
        let waited = |id| {
            scheme.banks[0].evidence(id, Some(Side { ledger: "north".into(), account: 1 })).wait().unwrap()
        };
        assert_eq!((waited("0"), waited("3").unwrap().waits[0].what.as_str()), (None, "settle it"));
        assert_eq!(waited("2").map(|it| it.waits[0].whom.clone()), is_healed_in_time.then(|| "south".into()));
    }
}

#[test]
fn a_prune_deletes_those_that_ended_before_its_time_and_no_other() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let bank = scheme.banks[0];
    scheme.pay(0, "first", "bo@south", 1);
    world.cut(scheme.centre.kernel, scheme.kernels[1]);
    let orders =
        [order("early", "cy@west", 5000), order("paid", "cy@west", 1), order("late", "bo@south", 5000)];
    let paying = scheme.pay_together(orders);
    world.advance(Duration::from_secs(2));
    let (between, shown) = (world.now(), |id| fate(bank.payment(1, id, None).wait().map(Option::unwrap)));
    while !bank.prune(between).wait().unwrap() {}
    world.advance(Duration::from_secs(1));
    world.heal();
    paying.into_iter().for_each(|it| _ = it.wait().unwrap());
    while !bank.prune(between).wait().unwrap() {}
    let ids = ["early", "paid", "late"];
    assert_eq!(
        ids.map(shown),
        ["error: refunded_before", "error: paid_before", "refunded insufficient_funds"]
    );
    scheme.prune_bank(0);
    assert_eq!(shown("late"), "error: refunded_before");
}

#[test]
fn a_cancellation_does_not_overtake_its_payments_list_at_the_hub() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    scheme.pay(0, "first", "bo@south", 1);
    // Both then come to the hub in one commit group.
    world.cut(scheme.centre.kernel, scheme.kernels[0]);
    let answers = [scheme.banks[0].pay(order_to("x", "south", 1, 5)), scheme.banks[0].cancel(1, "x")];
    world.run();
    world.heal();
    assert_eq!(answers.map(|it| fate(it.wait())), ["committed"; 2]);
}

#[test]
fn an_operator_who_cancels_any_call_at_any_step_loses_no_payment() {
    for (victim, steps) in [NORTH, HUB].into_iter().flat_map(|it| (0..20).map(move |steps| (it, steps))) {
        let world = World::new();
        let scheme = Scheme::new(&world);
        let orders = || (0..5).map(|nth| order(&nth.to_string(), ["bo@south", "cy@west"][nth % 2], 1 << nth));
        let paying = scheme.pay_together(orders().take(if steps % 2 == 0 { 5 } else { 1 }));
        (0..steps).for_each(|_| _ = world.step());
        let kernel = scheme.some_kernels(victim)[0];
        for call in world.suspended_calls(kernel).into_iter().filter(|it| it.vat != "escrow") {
            _ = world.admin(kernel, Command::CancelCall { id: call.id });
        }
        world.advance(A_WHILE);
        assert!(paying.iter().all(|it| it.poll().is_some()), "{victim}, {steps}");
        scheme.pay_together(orders()).into_iter().for_each(|it| assert_eq!(fate(it.wait()), "committed"));
        assert_eq!(scheme.balances(), [OPENING - 31, OPENING + 21, OPENING + 10]);
    }
}

#[test]
fn the_payments_of_several_banks_share_their_cranks() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let to = |bank: usize| format!("{}@{}", HOLDERS[bank % 3].0, NAMES[bank % 3]);
    (0..3).for_each(|bank| scheme.pay(bank, "first", &to(bank + 1), 1));
    let cranks = || world.status(scheme.centre.kernel).counters.cranks;
    let before = cranks();
    let pay = |nth: usize| scheme.banks[nth % 3].pay(order(&nth.to_string(), &to(nth + 1 + nth / 3 % 2), 1));
    Vec::from_iter((0..300).map(pay)).into_iter().for_each(|it| assert_eq!(fate(it.wait()), "committed"));
    assert!(cranks() - before < 150, "{}", cranks() - before);
    assert_eq!(scheme.balances(), [OPENING; 3]);
}

#[test]
fn wrong_names_and_aliases_are_refused_with_no_second_look_up() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let shy = Alias { reveal: Reveal::Nothing, ..alias("shy", 2, "Bo Baker") };
    scheme.banks[1].set_aliases(vec![shy]).wait().unwrap();
    let kinds = [("bo", "Bo Bakes"), ("bo", "Cy Cooper"), ("shy", "Bo Baker"), ("nobody", "Bo Baker")];
    let wrong = |nth: usize| {
        let (alias, name) = kinds[nth % 4];
        Order { name: Some(name.into()), ..order(&nth.to_string(), &format!("{alias}@south"), 1) }
    };
    // One that may be queued is in no lot.
    let queue = Some(Queueing { deadline: scheme.in_an_hour(), priority: 0 });
    let alone = [0, 1, 2, 3].map(|nth| scheme.banks[0].pay(Order { queue, ..wrong(nth) }).wait());
    let codes = ["error: name_mismatch", "error: name_mismatch", "error: name_unchecked", "error: no_alias"];
    assert_eq!(alone.clone().map(fate), codes);
    let cranks = || world.status(scheme.centre.kernel).counters.cranks;
    for (count, most_cranks) in [(20, 10), (100, 300)] {
        let before = cranks();
        for (nth, paying) in scheme.pay_together((0..count).map(wrong)).into_iter().enumerate() {
            assert_eq!(paying.wait(), alone[nth % 4]);
        }
        assert!(cranks() - before < most_cranks, "{count}: {}", cranks() - before);
    }
}

#[test]
fn wrong_names_share_the_banks_cranks_and_hide_no_id_that_was_used() {
    for seed in 0..8 {
        let world = World::new();
        let scheme = Scheme::new(&world);
        let mut rng = fastrand::Rng::with_seed(seed);
        let was_paid = Vec::from_iter((0..12).map(|_| seed > 0 && rng.u8(..3) == 0));
        let right = |nth: usize| order(&nth.to_string(), "bo@south", 1);
        scheme.pay(0, "first", "bo@south", 1);
        for nth in (0..12).filter(|nth| was_paid[*nth]) {
            assert_eq!(fate(scheme.banks[0].pay(right(nth)).wait()), "committed");
        }
        scheme.prune_bank(0);
        let cranks = || world.status(scheme.kernels[0]).counters.cranks;
        let before = cranks();
        let wrong = (0..12).map(|nth| Order { name: Some("Cy Cooper".into()), ..right(nth) });
        for (paying, was_paid) in scheme.pay_together(wrong).into_iter().zip(&was_paid) {
            let its = if *was_paid { "error: paid_before" } else { "error: name_mismatch" };
            assert_eq!(fate(paying.wait()), its, "{seed}");
        }
        assert!(seed > 0 || cranks() - before < 12, "{}", cranks() - before);
        for nth in (0..12).filter(|nth| !was_paid[*nth]) {
            assert_eq!(fate(scheme.banks[0].pay(right(nth)).wait()), "committed", "{seed}");
        }
        assert_eq!(scheme.balances()[1], OPENING + 13);
    }
}

#[test]
fn no_backup_pays_what_its_client_has_heard_to_have_failed() {
    // A payroll's row goes by itself.
    let row = order_to("march/0123456789abcdef", "west", 1, OPENING + 1);
    let orders = [order_to("x", "west", 1, OPENING + 1), order("x", "cy@west", OPENING + 1), row];
    for (lost, order) in [HUB, NORTH].into_iter().flat_map(|lost| orders.iter().map(move |it| (lost, it))) {
        for steps in 1..14 {
            let world = World::new();
            let scheme = Scheme::new(&world);
            let paying = scheme.banks[0].pay(Order { may_wait: true, ..order.clone() });
            (0..steps).for_each(|_| _ = world.step());
            let backups = scheme.back_up(lost);
            assert_eq!(fate(paying.wait()), "later: insufficient_funds");
            scheme.pay(1, "funds", "ann@north", 5);
            scheme.restore(&backups);
            world.advance(5 * A_WHILE);
            assert_eq!(scheme.balances(), [OPENING + 5, OPENING - 5, OPENING], "{lost}, {steps}: {order:?}");
        }
    }
}

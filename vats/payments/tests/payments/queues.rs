use crate::*;

impl Scheme<'_> {
    pub fn queue(&self, id: &str, to: &str, amount: i64, priority: u8) -> String {
        let queue = Some(Queueing { deadline: self.in_an_hour(), priority });
        fate(self.banks[0].pay(Order { queue, ..order(id, to, amount) }).wait())
    }

    pub fn fates<const N: usize>(&self, ids: [&str; N]) -> [String; N] {
        self.world.advance(A_WHILE);
        ids.map(|id| fate(self.banks[0].payment(1, id, None).wait().map(Option::unwrap)))
    }
}

#[test]
fn a_queue_is_paid_by_priority_as_funds_come_until_its_deadline() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    scheme.pay(0, "all", "cy@west", OPENING);
    for (id, amount, priority) in [("first", 300, 0), ("small", 10, 0), ("urgent", 200, 9), ("huge", 9000, 0)]
    {
        assert_eq!(scheme.queue(id, "bo@south", amount, priority), "queued");
    }
    let listed = scheme.banks[0].queued(1, None, None).wait().unwrap().rows;
    assert_eq!(Vec::from_iter(listed.into_iter().map(|it| it.id)), ["urgent", "first", "small", "huge"]);
    scheme.pay(2, "some", "ann@north", 400);
    assert_eq!(scheme.fates(["urgent", "first", "small"]), ["committed", "queued", "queued"]);
    let waiting = scheme.banks[0].payment(1, "small", Some(true));
    scheme.pay(2, "more", "ann@north", 400);
    assert_eq!(waiting.wait().unwrap().unwrap().outcome, Outcome::Committed);
    world.advance(HOUR);
    assert_eq!(scheme.fates(["first", "huge"]), ["committed", "refunded expired"]);
    assert_eq!(scheme.balances(), [290, 1510, 1200]);
}

#[test]
fn a_queued_payment_keeps_its_id_through_a_race_for_the_funds_and_a_crash() {
    for steps in 0..40 {
        let world = World::new();
        let scheme = Scheme::new(&world);
        scheme.queue("x", "bo@south", 1500, 0);
        world.advance(A_WHILE);
        scheme.banks[2].pay(order("some", "ann@north", 500));
        (0..steps).for_each(|_| _ = world.step());
        world.crash_and_restart(scheme.some_kernels(7)[steps % 3]);
        let [north, _, west] = scheme.centre.tellers;
        scheme
            .centre
            .escrow
            .settle(Settlement::new("rival", vec![Leg::new(north, 1, -100), Leg::new(west, 1, 100)]))
            .wait()
            .unwrap();
        world.advance(A_WHILE);
        scheme.pay(2, "some", "ann@north", 500);
        scheme.pay(2, "more", "ann@north", 100);
        assert_eq!((scheme.fates(["x"]), scheme.balances()[1]), (["committed".into()], 2500), "{steps}");
    }
}

#[test]
fn a_restore_neither_revives_a_cancelled_payment_nor_repeats_a_paid_one() {
    for (lost, moves) in LOSSES.flat_map(|lost| [(lost, false), (lost, true)]) {
        let world = World::new();
        let mut scheme = Scheme::new(&world);
        scheme.queue("cancelled", "bo@south", 1100, 0);
        scheme.queue("paid", "bo@south", 700, 0);
        world.advance(A_WHILE);
        let backups = scheme.back_up(lost);
        assert_eq!(fate(scheme.banks[0].cancel(1, "cancelled").wait()), "refunded cancelled");
        assert_eq!(scheme.fates(["paid"]), ["committed"]);
        scheme.pay(1, "funds", "ann@north", 1000);
        if moves {
            scheme.move_to_a_spare_hub();
        }
        scheme.restore(&backups);
        assert_eq!(fate(scheme.banks[0].cancel(1, "paid").wait()), "committed");
        assert!(scheme.fates(["cancelled"])[0].starts_with("refunded"), "{lost}");
        assert_eq!(scheme.balances(), [1300, 700, 1000], "{lost}");
    }
}

#[test]
fn a_payee_that_is_recovering_holds_up_no_other() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    scheme.queue("south", "bo@south", 1100, 0);
    scheme.queue("west", "cy@west", 10, 0);
    world.cut(scheme.kernels[1], scheme.directory);
    scheme.restore(&scheme.back_up(SOUTH));
    scheme.pay(2, "funds", "ann@north", 500);
    assert_eq!(scheme.fates(["south", "west"]), ["queued", "committed"]);
    world.heal();
    assert_eq!(scheme.fates(["south"]), ["committed"]);
}

#[test]
fn a_restored_bank_that_was_expelled_does_not_call_a_paid_payment_refused() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    scheme.queue("paid", "bo@south", 1100, 0);
    scheme.queue("unpaid", "bo@south", 1100, 0);
    let backups = scheme.back_up(NORTH);
    scheme.pay(2, "funds", "ann@north", 100);
    assert_eq!(scheme.fates(["paid"]), ["committed"]);
    scheme.centre.hub.expel("north").wait().unwrap();
    scheme.restore(&backups);
    assert_eq!(scheme.fates(["paid", "unpaid"]), ["committed", "refused not_allowed"]);
}

#[test]
fn a_cancellation_waits_for_an_offer_that_is_under_way() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    world.cut(scheme.centre.kernel, scheme.kernels[1]);
    let to = Payee::Account { ledger: "south".into(), account: 1 };
    let queue = Some(Queueing { deadline: scheme.in_an_hour(), priority: 0 });
    scheme.banks[0].pay(Order { to, queue, ..order("x", "", 1100) }).wait().unwrap();
    world.run();
    let cancelling = scheme.banks[0].cancel(1, "x");
    world.run();
    world.heal();
    assert_eq!(fate(cancelling.wait()), "refunded cancelled");
}

#[test]
fn a_clock_that_is_set_back_does_not_stop_a_queue() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let limit = |limit| {
        scheme.ledgers[0]
            .mandate("hub", Terms { debit: Accounts::all(), credit: None, limit })
            .wait()
            .unwrap()
    };
    limit(1);
    world.skew_clock(scheme.kernels[0], 1_800_000);
    scheme.queue("x", "bo@south", 10, 0);
    assert_eq!(scheme.fates(["x"]), ["queued"]);
    world.skew_clock(scheme.kernels[0], 0);
    limit(100);
    assert_eq!(scheme.fates(["x"]), ["committed"]);
}

#[test]
fn what_passes_a_payment_leaves_it_its_funds() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    world.cut(scheme.kernels[1], scheme.directory);
    scheme.restore(&scheme.back_up(SOUTH));
    let queue = Some(Queueing { deadline: scheme.in_an_hour(), priority: 9 });
    scheme.banks[0].pay(Order { queue, ..order_to("wages", "south", 1, 990) }).wait().unwrap();
    for id in ["fits", "waits"] {
        scheme.queue(id, "cy@west", 10, 0);
    }
    assert_eq!(scheme.fates(["wages", "fits", "waits"]), ["queued", "committed", "queued"]);
    world.heal();
    assert_eq!(scheme.fates(["wages", "waits"]), ["committed", "queued"]);
}

#[test]
fn an_overdue_payment_to_an_absent_bank_holds_up_no_other() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    world.cut(scheme.centre.kernel, scheme.kernels[1]);
    let queue = Some(Queueing { deadline: world.now() + A_WHILE / 4, priority: 9 });
    scheme.banks[0].pay(Order { queue, ..order_to("late", "south", 1, 5000) }).wait().unwrap();
    world.advance(A_WHILE);
    scheme.queue("x", "cy@west", 10, 0);
    assert_eq!(scheme.fates(["x"]), ["committed"]);
    world.heal();
    assert_eq!(scheme.fates(["late"]), ["refunded expired"]);
}

pub fn dated(world: &World, end: u8) -> String {
    let ms = world.now().0;
    format!("{:08x}-{:04x}-7000-8000-{end:012x}", ms >> 16, ms & 0xffff)
}

#[test]
fn a_prune_straight_after_a_restore_spares_a_queued_id() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let (ledger, [rent, other]) = (scheme.ledgers[0], [1, 2].map(|end| dated(&world, end)));
    ledger.keep_for(0).wait().unwrap();
    scheme.pay(0, &other, "bo@south", 1);
    world.advance(A_WHILE);
    let through = ledger.statement(None, None).wait().unwrap().next.unwrap();
    let backup = world.backup(scheme.kernels[0]);
    assert_eq!(scheme.queue(&rent, "bo@south", 1001, 0), "queued");
    world.restore(scheme.kernels[0], &backup);
    for _ in 0..200 {
        _ = ledger.prune(&through).wait();
        world.advance(Duration::from_millis(10));
    }
    assert_eq!(ledger.id_state(1, other).wait().unwrap(), settlement::ledger::IdState::TooOld);
    scheme.pay(2, "funds", "ann@north", 1000);
    assert_eq!(scheme.fates([&rent]), ["committed"]);
}

#[test]
fn no_prune_makes_a_queued_payment_too_old_or_lets_it_be_paid_twice() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let prune_ledger = || {
        let ledger = scheme.ledgers[0];
        ledger.keep_for(0).wait().unwrap();
        world.advance(A_WHILE);
        let through = ledger.statement(None, None).wait().unwrap().next.unwrap();
        while !ledger.prune(&through).wait().unwrap().done {}
    };
    let [rent, cancelled, other, unused] = [1, 2, 3, 4].map(|end| dated(&world, end));
    scheme.queue(&rent, "bo@south", 1000 + 1, 0);
    scheme.queue(&cancelled, "bo@south", 1, 0);
    scheme.pay(0, &other, "bo@south", 1);
    scheme.prune_escrow();
    scheme.prune_bank(0);
    scheme.banks[0].pay(order(&other, "bo@south", 1)).wait().ok();
    prune_ledger();
    assert_eq!(fate(scheme.banks[0].cancel(1, &cancelled).wait()), "refunded cancelled");
    scheme.pay(2, "funds", "ann@north", 1000);
    assert_eq!(scheme.fates([&rent]), ["committed"]);
    assert_eq!(scheme.centre.hub.close_window(1).wait().unwrap().positions[1].net, 1002);
    scheme.prune_escrow();
    scheme.prune_bank(0);
    prune_ledger();
    for id in [rent, cancelled, other, unused] {
        assert_eq!(scheme.queue(&id, "bo@south", 1, 0), "error: too_old");
    }
    assert_eq!(scheme.balances(), [998, 2002, 0]);
}

#[test]
fn an_offers_hold_refunds_no_other_payment() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    scheme.pay(0, "first", "bo@south", 1);
    scheme.ledgers[2]
        .mandate("hub", Terms { debit: Accounts::all(), credit: None, limit: 100 })
        .wait()
        .unwrap();
    world.cut(scheme.centre.kernel, scheme.kernels[2]);
    let queue = Some(Queueing { deadline: scheme.in_an_hour(), priority: 0 });
    scheme.banks[0].pay(Order { queue, ..order_to("large", "west", 1, 900) }).wait().unwrap();
    world.advance(Duration::from_secs(1));
    assert_eq!(scheme.ledgers[0].balance(1).wait().unwrap().held, 900);
    assert_eq!(
        fate(scheme.banks[0].pay(order("huge", "bo@south", 1000)).wait()),
        "refunded insufficient_funds"
    );
    let paying = scheme.banks[0].pay(order("rent", "bo@south", 200));
    world.advance(Duration::from_millis(100));
    world.heal();
    assert_eq!(fate(paying.wait()), "committed");
}

impl Scheme<'_> {
    fn queue_to(&self, id: &str, ledger: &str, amount: i64, priority: u8) {
        let queue = Some(Queueing { deadline: self.in_an_hour(), priority });
        let order = Order { queue, ..order_to(id, ledger, 1, amount) };
        assert_eq!(fate(self.banks[0].pay(order).wait()), "queued");
    }

    /// Moves money to or from the first bank's first account, by an escrow of its own.
    fn shift_by_another_escrow(&self, id: &str, amount: i64) {
        let [kernel] = self.world.kernels();
        let escrow = self.world.deploy::<Escrow>(kernel, "other", settlement::escrow::run, ());
        let [north, west] = [0, 2].map(|it| connect(escrow, NAMES[it], self.ledgers[it]));
        let legs = vec![Leg::new(north, 1, amount), Leg::new(west, 1, -amount)];
        let status = escrow.settle(Settlement::new(id, legs)).wait().unwrap();
        assert_eq!(status.outcome, settlement::Outcome::Committed);
    }

    fn listed_singly(&self) -> Vec<String> {
        let (mut ids, mut after) = (Vec::new(), None);
        loop {
            let page = self.banks[0].queued(1, after, Some(1)).wait().unwrap();
            ids.extend(page.rows.into_iter().map(|it| it.id));
            after = page.next;
            if after.is_none() {
                return ids;
            }
        }
    }
}

#[test]
fn what_was_queued_while_the_hub_was_away_does_not_take_the_heads_funds() {
    for is_bank_crashed in [false, true] {
        let world = World::new();
        let scheme = Scheme::new(&world);
        scheme.pay(0, "all", "cy@west", OPENING);
        world.crash(scheme.centre.kernel);
        scheme.queue_to("sweets", "south", 1, 0);
        world.advance(Duration::from_secs(1));
        scheme.queue_to("wages", "south", 1000, 255);
        scheme.shift_by_another_escrow("funds", 1000);
        if is_bank_crashed {
            world.crash_and_restart(scheme.kernels[0]);
        }
        world.restart(scheme.centre.kernel);
        assert_eq!(scheme.fates(["wages", "sweets"]), ["committed", "queued"]);
    }
}

#[test]
fn a_funded_payment_that_has_left_is_listed_and_paid_in_its_turn() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    world.crash(scheme.centre.kernel);
    scheme.queue_to("sweets", "south", 1, 0);
    world.advance(Duration::from_secs(1));
    scheme.queue_to("last", "south", 1, 0);
    scheme.queue_to("wages", "south", 1000, 255);
    for _ in 0..5 {
        assert_eq!(scheme.listed_singly(), ["wages", "sweets", "last"]);
        world.advance(A_WHILE);
    }
    world.restart(scheme.centre.kernel);
    assert_eq!(scheme.fates(["wages", "sweets", "last"]), ["committed", "queued", "queued"]);
}

#[test]
fn a_payment_that_is_queued_during_a_pass_keeps_its_priority() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    world.cut(scheme.kernels[1], scheme.directory);
    scheme.restore(&scheme.back_up(SOUTH));
    world.cut(scheme.centre.kernel, scheme.kernels[2]);
    for (id, ledger, priority) in [("away", "south", 5), ("slow", "west", 1), ("small", "north", 0)] {
        scheme.queue_to(id, ledger, 10, priority);
    }
    world.advance(Duration::from_secs(1));
    scheme.queue_to("wages", "north", 5000, 9);
    world.heal();
    assert_eq!(scheme.fates(["wages", "small"]), ["queued"; 2]);
}

#[test]
fn a_restored_bank_pays_nothing_ahead_of_what_it_has_yet_to_get_back() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let limit =
        |limit| scheme.ledgers[0].mandate("hub", Terms { debit: Accounts::all(), credit: None, limit });
    limit(1).wait().unwrap();
    scheme.queue_to("sweets", "south", 10, 0);
    world.advance(A_WHILE);
    let backups = scheme.back_up(NORTH);
    // The log comes back in pages.
    (0..300).for_each(|nth| scheme.queue_to(&format!("filler{nth}"), "south", 5000, 0));
    scheme.queue_to("wages", "south", 1001, 9);
    limit(u64::MAX).wait().unwrap();
    world.cut(scheme.kernels[0], scheme.directory);
    scheme.restore(&backups);
    world.heal();
    assert_eq!(scheme.fates(["wages", "sweets"]), ["queued"; 2]);
}

#[test]
fn a_bank_that_has_gone_silent_holds_up_no_payment_to_another() {
    for silence in [Duration::ZERO, 4 * A_WHILE] {
        let world = World::new();
        let scheme = Scheme::new(&world);
        world.crash(scheme.kernels[1]);
        scheme.banks[0].pay(Order { account: 2, ..order_to("first", "south", 1, 1) });
        world.advance(silence);
        for nth in 0..30 {
            scheme.queue_to(&format!("south{nth}"), "south", 33, 0);
        }
        scheme.queue_to("fits", "west", 10, 0);
        scheme.queue_to("waits", "west", 10, 0);
        assert_eq!(scheme.fates(["fits", "waits"]), ["committed", "queued"], "{silence:?}");
        world.restart(scheme.kernels[1]);
        world.advance(A_WHILE);
        assert_eq!(scheme.fates(["south0", "south29", "waits"]), ["committed", "committed", "queued"]);
    }
}

#[test]
fn a_short_payment_to_no_bank_holds_up_no_other() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    scheme.queue_to("typo", "suoth", 5000, 9);
    scheme.queue_to("rent", "south", 10, 0);
    assert_eq!(scheme.fates(["typo", "rent"]), ["refused no_bank", "committed"]);
}

#[test]
fn a_queued_payment_that_has_left_outlasts_an_outage_at_any_step() {
    for (steps, is_hub) in (0..40).flat_map(|it| [(it, false), (it, true)]) {
        let world = World::new();
        let scheme = Scheme::new(&world);
        let absent = if is_hub { scheme.centre.kernel } else { scheme.kernels[1] };
        let queue = Some(Queueing { deadline: scheme.in_an_hour(), priority: 0 });
        scheme.banks[0].pay(Order { queue, ..order_to("rent", "south", 1, 10) });
        (0..steps).for_each(|_| _ = world.step());
        world.crash(absent);
        world.advance(4 * A_WHILE);
        world.restart(absent);
        world.advance(A_WHILE);
        assert_eq!(scheme.fates(["rent"]), ["committed"], "{steps}");
        assert_eq!(scheme.balances(), [990, 1010, 1000]);
    }
}

#[test]
fn a_queued_payment_that_has_left_for_an_absent_bank_frees_its_funds_and_can_still_end() {
    for is_cancelled in [false, true] {
        let world = World::new();
        let scheme = Scheme::new(&world);
        world.crash(scheme.kernels[1]);
        scheme.queue_to("rent", "south", 10, 0);
        world.advance(4 * A_WHILE);
        assert_eq!(scheme.fates(["rent"]), ["queued"]);
        assert_eq!(scheme.ledgers[0].balance(1).wait().unwrap().held, 0);
        if is_cancelled {
            scheme.banks[0].cancel(1, "rent").wait().unwrap();
        }
        world.advance(HOUR);
        assert_eq!(
            scheme.fates(["rent"]),
            [if is_cancelled { "refunded cancelled" } else { "refunded expired" }]
        );
        world.restart(scheme.kernels[1]);
        world.advance(A_WHILE);
        assert_eq!(scheme.balances(), [OPENING; 3]);
    }
}

#[test]
fn a_short_payment_that_its_accounts_controls_decline_holds_up_no_other() {
    use settlement::Limits;
    for limits in
        [Limits { payment: Some(100), ..Limits::default() }, Limits { day: Some(100), ..Limits::default() }]
    {
        let world = World::new();
        let scheme = Scheme::new(&world);
        scheme.ledgers[0].limit_account(1, limits).wait().unwrap();
        scheme.queue_to("large", "south", 5000, 9);
        scheme.queue_to("rent", "south", 10, 0);
        assert_eq!(scheme.fates(["large", "rent"]), ["refunded over_account_limit", "committed"]);
        scheme.ledgers[0].limit_account(1, Limits::default()).wait().unwrap();
        scheme.ledgers[0].freeze(1, None).wait().unwrap();
        scheme.queue_to("late", "south", 5000, 0);
        assert_eq!(scheme.fates(["late"]), ["refunded frozen"]);
    }
}

#[test]
fn an_offer_that_has_left_does_not_take_the_funds_of_a_later_and_higher_priority() {
    for is_restored in [false, true] {
        let world = World::new();
        let scheme = Scheme::new(&world);
        let (hub, backups) = (scheme.centre.kernel, scheme.back_up(NORTH));
        world.cut(hub, scheme.kernels[0]);
        scheme.queue_to("sweets", "south", 1, 0);
        world.advance(Duration::from_secs(1));
        scheme.shift_by_another_escrow("unqueued", -OPENING);
        scheme.queue_to("wages", "south", 1000, 255);
        scheme.shift_by_another_escrow("funds", 1000);
        world.heal();
        if is_restored {
            (0..3).for_each(|_| _ = world.step());
            scheme.restore(&backups);
        }
        assert_eq!(scheme.fates(["wages", "sweets"]), ["committed", "queued"]);
        scheme.shift_by_another_escrow("more", 1);
        assert_eq!(scheme.fates(["sweets"]), ["committed"]);
    }
}

#[test]
fn an_offer_that_passes_another_leaves_it_its_funds_however_late_it_comes() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let (ledger, [north, south, _]) = (scheme.ledgers[0], scheme.centre.tellers);
    let offer = |amount: i64| {
        let legs = vec![Leg::new(north, 1, -amount), Leg::new(south, 1, amount)];
        let offer = Settlement { may_wait: true, ..Settlement::new("x", legs) };
        scheme.centre.escrow.settle(offer).wait().map(|it| it.applied).map_err(code)
    };
    ledger.keep_back(1, "x", 990).wait().unwrap();
    assert_eq!([offer(11), offer(10)], [Err("later: insufficient_funds".into()), Ok(true)]);
}

#[test]
fn accounts_that_wait_for_one_limit_share_their_tries_and_are_paid_as_it_has_room() {
    let cranks = [1, 200].map(|count| {
        let world = World::new();
        let scheme = Scheme::new(&world);
        let limit =
            |limit| scheme.ledgers[1].mandate("hub", Terms { debit: Accounts::all(), credit: None, limit });
        limit(5).wait().unwrap();
        scheme.ledgers[0].open_accounts(100, count, OPENING, None).wait().unwrap();
        let queue = Some(Queueing { deadline: scheme.in_an_hour(), priority: 0 });
        for account in 100..100 + count {
            // The last has the least.
            let amount = if account == 99 + count { 10 } else { 50 };
            scheme.banks[0]
                .pay(Order { account, queue, ..order_to("tax", "south", 1, amount) })
                .wait()
                .unwrap();
        }
        world.advance(A_WHILE);
        let cranks = || world.status(scheme.centre.kernel).counters.cranks;
        let before = cranks();
        world.advance(10 * A_WHILE);
        let waiting = cranks() - before;
        for (room, paid) in [(20, 10), (u64::MAX, 50 * count as i64 - 40)] {
            limit(room).wait().unwrap();
            world.advance(A_WHILE / 2);
            assert_eq!(scheme.balances()[1], OPENING + paid, "{count}");
        }
        waiting
    });
    assert!(cranks[1] < 2 * cranks[0], "{cranks:?}");
}

impl Scheme<'_> {
    /// Queues these behind one that is short, and cancels that, so that all have their turn at once.
    fn queue_together(&self, orders: &[(&str, i64)], meanwhile: impl FnOnce()) {
        self.queue_to("short", "south", i64::MAX, 1);
        self.queue_to("first", "north", 1, 0);
        orders
            .iter()
            .enumerate()
            .for_each(|(nth, (to, amount))| self.queue_to(&nth.to_string(), to, *amount, 0));
        meanwhile();
        self.banks[0].cancel(1, "short");
    }

    fn limit(&self, ledger: usize, limit: u64) {
        self.ledgers[ledger]
            .mandate("hub", Terms { debit: Accounts::all(), credit: None, limit })
            .wait()
            .unwrap();
    }
}

#[test]
#[should_panic = "each waits for the one before"]
fn known_issue_orders_that_join_a_queue_wait_for_those_that_have_left() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    scheme.pay(0, "first", "bo@south", 1);
    world.cut(scheme.centre.kernel, scheme.kernels[1]);
    (0..20).for_each(|nth| scheme.queue_to(&nth.to_string(), "south", 1, 0));
    world.advance(Duration::from_secs(1));
    assert!(scheme.ledgers[0].balance(1).wait().unwrap().held > 1, "each waits for the one before");
}

#[test]
fn an_accounts_funded_queue_is_paid_many_at_a_time() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    scheme.pay(0, "known", "bo@south", 1);
    scheme.queue_together(&[("south", 1); 20], || world.cut(scheme.centre.kernel, scheme.kernels[1]));
    world.advance(Duration::from_secs(1));
    assert_eq!(scheme.ledgers[0].balance(1).wait().unwrap().held, 20);
    world.heal();
    assert_eq!(scheme.fates(["0", "19"]), ["committed"; 2]);
    assert_eq!(scheme.balances(), [979, 1021, 1000]);
}

#[test]
fn none_that_left_together_takes_the_funds_that_one_ahead_of_it_lacks() {
    let mut outcomes = std::collections::BTreeSet::new();
    for steps in 0..90 {
        let world = World::new();
        let scheme = Scheme::new(&world);
        let [north, _, west] = scheme.centre.tellers;
        scheme.queue_together(&[("south", 800), ("south", 10), ("west", 10)], || ());
        (0..steps).for_each(|_| _ = world.step());
        let legs = vec![Leg::new(north, 1, -500), Leg::new(west, 1, 500)];
        _ = scheme.centre.escrow.settle(Settlement::new("rival", legs)).wait();
        let fates = scheme.fates(["0", "1", "2"]);
        assert!(fates.iter().all(|it| *it == fates[0]), "{steps}: {fates:?}");
        outcomes.insert(fates[0].clone());
    }
    assert_eq!(Vec::from_iter(outcomes), ["committed", "queued"]);
}

#[test]
fn none_that_left_together_takes_the_room_in_a_limit_that_one_ahead_of_it_lacks() {
    for limited in [0, 1] {
        let world = World::new();
        let scheme = Scheme::new(&world);
        scheme.queue_together(&[("south", 5), ("south", 800), ("south", 10)], || scheme.limit(limited, 500));
        assert_eq!(scheme.fates(["0", "1", "2"]), ["committed", "queued", "queued"], "{limited}");
        scheme.limit(limited, 2000);
        assert_eq!(scheme.fates(["1", "2"]), ["committed"; 2]);
    }
}

#[test]
fn a_long_queue_passes_an_absent_bank_in_few_steps_and_leaves_it_its_funds() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let mut orders = [("south", 3), ("west", 2)].repeat(199);
    orders.push(("west", 6));
    scheme.queue_together(&orders, || world.crash(scheme.kernels[1]));
    assert_eq!(scheme.fates(["0", "1", "397", "398"]), ["queued", "committed", "committed", "queued"]);
    world.restart(scheme.kernels[1]);
    world.advance(A_WHILE);
    assert_eq!(scheme.fates(["0", "396", "398"]), ["committed", "committed", "queued"]);
    assert_eq!(scheme.balances(), [5, 1597, 1398]);
    world.advance(HOUR);
}

#[test]
fn a_crash_or_a_restore_at_any_step_of_a_run_pays_each_once() {
    for (steps, is_restored) in (0..120).step_by(3).flat_map(|it| [(it, false), (it, true)]) {
        let world = World::new();
        let scheme = Scheme::new(&world);
        scheme.queue_together(
            &[("south", 400), ("west", 300), ("south", 200), ("west", 200), ("west", 1)],
            || (),
        );
        (0..steps).for_each(|_| _ = world.step());
        if is_restored {
            let backups = scheme.back_up(NORTH);
            world.run();
            scheme.restore(&backups);
        } else {
            world.crash_and_restart(scheme.some_kernels(7)[steps / 3 % 3]);
        }
        _ = scheme.banks[0].cancel(1, "short").wait();
        assert_eq!(scheme.fates(["2", "3", "4"]), ["committed", "queued", "queued"], "{steps}");
        assert_eq!(scheme.balances(), [100, 1600, 1300], "{steps}");
    }
}

#[test]
fn overdue_payments_are_voided_many_at_a_time() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    scheme.pay(0, "known", "bo@south", 1);
    let queue = Some(Queueing { deadline: scheme.in_an_hour(), priority: 0 });
    for nth in 0..100 {
        scheme.banks[0].pay(Order { queue, ..order_to(&nth.to_string(), "south", 1, 5000) }).wait().unwrap();
    }
    world.advance(HOUR - A_WHILE);
    let cranks = || world.status(scheme.centre.kernel).counters.cranks;
    let before = cranks();
    world.advance(A_WHILE);
    assert_eq!(scheme.fates(["0", "99"]), ["refunded expired"; 2]);
    assert!(cranks() - before < 100, "{}", cranks() - before);
}

#[test]
fn a_repeat_of_a_pruned_payment_that_expired_is_not_called_cancelled() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    let queue = Some(Queueing { deadline: world.now() + A_WHILE, priority: 0 });
    for (id, is_cancelled_late) in [("a", false), ("b", true)] {
        let order = Order { queue, ..order(id, "bo@south", 5000) };
        scheme.banks[0].pay(&order).wait().unwrap();
        world.advance(2 * A_WHILE);
        assert_eq!(scheme.fates([id]), ["refunded expired"]);
        if is_cancelled_late {
            assert_eq!(fate(scheme.banks[0].cancel(1, id).wait()), "refunded expired");
        }
        scheme.prune_bank(0);
        assert_eq!(fate(scheme.banks[0].pay(order).wait()), "error: refunded_before");
    }
}

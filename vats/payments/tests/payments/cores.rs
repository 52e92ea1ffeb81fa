//! Banks whose accounts are in their own cores.

use std::collections::BTreeMap;

use vatkeep_testkit::Pending;

use super::*;

pub(super) const ACCOUNT: u64 = 9;
pub(super) const SECOND: Duration = Duration::from_secs(1);

/// A bank's core, as the manual says to write one. It fails if a key has two ends.
pub(super) struct Books<'w> {
    pub core: Remote<'w, Core>,
    pub cursor: Option<String>,
    pub verdicts: BTreeMap<String, Verdict>,
    pub ends: BTreeMap<String, CoreRow>,
}

impl Books<'_> {
    /// It declines a payee whose name is `Nobody`.
    pub fn read(&mut self, world: &World) {
        let page = self.core.follow(&self.cursor, None, None);
        world.run();
        let Some(Ok(page)) = page.poll() else { return };
        for row in page.rows {
            if row.event == Event::Offered {
                let code = (row.details.unwrap().payee.name == "Nobody").then(|| "AC01".to_owned());
                self.verdicts.entry(row.key.clone()).or_insert(Verdict { key: row.key, code, reason: None });
            } else {
                let first = self.ends.entry(row.key.clone()).or_insert(row.clone());
                assert_eq!(first.event, row.event, "{first:?}, and then {row:?}");
            }
        }
        self.cursor = Some(page.next);
    }

    pub fn open(&self) -> Vec<Verdict> {
        self.verdicts.values().filter(|it| !self.ends.contains_key(&it.key)).cloned().collect()
    }

    pub fn work(&mut self, world: &World) {
        self.read(world);
        _ = self.core.answer(self.open());
        world.run();
    }

    pub fn total(&self) -> i64 {
        let paid = self.ends.values().filter(|it| it.event == Event::Committed);
        paid.map(|it| if it.direction == Direction::In { it.amount } else { -it.amount }).sum()
    }
}

/// North and South have cores, and West has none.
pub(super) struct Cores<'w> {
    pub scheme: Scheme<'w>,
    pub books: [Books<'w>; 2],
}

impl<'w> Cores<'w> {
    pub fn new(world: &'w World) -> Self {
        Self::of(Scheme::new(world))
    }

    /// That bank runs 3ff6ef27.
    pub fn with_earlier(world: &'w World, bank: usize) -> Self {
        let earlier = &include_bytes!("../3ff6ef27/bank.wasm")[..];
        Self::of(Scheme::with_modules(world, [0, 1, 2].map(|it| (it == bank).then_some(earlier))))
    }

    pub fn upgrade(&self, bank: usize) {
        self.scheme.world.upgrade(self.scheme.kernels[bank], "bank", bank::run, ()).unwrap();
    }

    fn of(scheme: Scheme<'w>) -> Self {
        let world = scheme.world;
        let books = [0, 1].map(|it| {
            scheme.ledgers[it].open_accounts(ACCOUNT, 1, 0, Some(true)).wait().unwrap();
            scheme.banks[it].use_core(ACCOUNT).wait().unwrap();
            let core = world.remote(scheme.banks[it].core().wait().unwrap());
            Books { core, cursor: None, verdicts: BTreeMap::new(), ends: BTreeMap::new() }
        });
        Self { scheme, books }
    }

    pub fn order(&self, id: &str, payee: &str, amount: i64) -> Order {
        let deadline = Some(self.scheme.world.now() + 10 * SECOND);
        Order { account: ACCOUNT, deadline, details: Some(details(payee)), ..order(id, "@south", amount) }
    }

    pub fn work(&mut self, seconds: u32) {
        for _ in 0..seconds {
            self.books.iter_mut().for_each(|books| books.work(self.scheme.world));
            self.scheme.world.advance(SECOND);
        }
    }

    #[track_caller]
    pub fn finish(&mut self, call: Pending<'w, Payment>) -> Result<Payment, Error> {
        for _ in 0..100 {
            match call.poll() {
                Some(answer) => return answer,
                None => self.work(1),
            }
        }
        panic!("it has no answer");
    }

    #[track_caller]
    pub fn pay(&mut self, order: &Order) -> String {
        fate(self.finish(self.books[0].core.pay(order)))
    }

    /// Nothing is pending, and each core's total is its position. Returns South's.
    #[track_caller]
    pub fn check(&mut self) -> i64 {
        self.work(25);
        for (books, ledger) in self.books.iter().zip(self.scheme.ledgers) {
            let funds = ledger.balance(ACCOUNT).wait().unwrap();
            assert_eq!(
                (books.open(), books.total(), 0, 0),
                (vec![], funds.balance, funds.held, funds.incoming)
            );
        }
        self.books[1].total()
    }

    pub fn look_up(&self, bank: usize, id: &str) -> Vec<(State, Option<Details>)> {
        Vec::from_iter(
            self.books[bank].core.look_up(id).wait().unwrap().into_iter().map(|it| (it.state, it.details)),
        )
    }
}

pub(super) fn details(payee: &str) -> Details {
    Details {
        payer: Party {
            account: "DE02120300000000202051".into(), name: "अनिता शर्मा".into()
        },
        payee: Party { account: "FR1420041010050500013M02606".into(), name: payee.into() },
        end_to_end_id: Some("e2e-1".into()),
        remittance: Some("किराया ".repeat(20)),
        data: Some(vec![0, 255, 7].into()),
        return_of: None,
    }
}

#[test]
fn a_payment_is_offered_paid_once_and_kept_by_both_banks() {
    let world = World::new();
    let mut cores = Cores::new(&world);
    let order = cores.order("p", "Bo", 100);
    let paid = cores.finish(cores.books[0].core.pay(&order)).unwrap();
    assert_eq!(
        (paid.outcome, &paid.payee),
        (Outcome::Committed, &Side { ledger: "south".into(), account: ACCOUNT })
    );
    assert_eq!(cores.scheme.banks[0].pay(cores.order("p", "Bo", 100)).wait().as_ref(), Ok(&paid));
    assert_eq!(cores.scheme.banks[0].payment(ACCOUNT, "p", None).wait(), Ok(Some(paid)));
    assert_eq!(cores.pay(&cores.order("p", "Cy", 100)), "error: paid_before");
    assert_eq!(cores.check(), 100);
    for bank in 0..2 {
        assert_eq!(cores.look_up(bank, "p"), [(State::Committed, Some(details("Bo")))]);
    }
    let rows = cores.books[1].core.follow(None, None, Some(true)).wait().unwrap().rows;
    assert!(
        rows.len() == 2 && rows.iter().all(|it| (&it.key, &it.details) == (&rows[0].key, &order.details))
    );
    let kept = cores
        .scheme
        .centre
        .escrow
        .outcomes(None, None, None)
        .wait()
        .unwrap()
        .rows
        .remove(0)
        .reference
        .unwrap();
    assert!(kept.ends_with(&format!("~{}~details", order.deadline.unwrap().0)), "{kept}");
}

#[test]
fn a_batch_gets_each_payments_own_end() {
    let world = World::new();
    let mut cores = Cores::new(&world);
    assert_eq!(cores.pay(&cores.order("first", "Bo", 1)), "committed");
    let to = |bank: &str, order| Order { to: Payee::Alias(bank.into()), ..order };
    let sized = |bytes: usize| {
        let party = || Party { account: "a".into(), name: String::new() };
        Some(Details {
            payer: party(),
            payee: party(),
            data: Some(vec![1; bytes - 2].into()),
            ..Details::default()
        })
    };
    let cases = [
        (cores.order("paid", "Bo", 10), "committed"),
        (cores.order("paid", "Bo", 10), "committed"),
        (cores.order("declined", "Nobody", 20), "refunded ac01"),
        (cores.order("declined", "Bo", 20), "error: id_used"),
        (to("@west", cores.order("plain", "Bo", 30)), "refunded no_core"),
        (to("@east", cores.order("unknown", "Bo", 40)), "refunded no_bank"),
        (Order { deadline: Some(Time(1)), ..cores.order("late", "Bo", 50) }, "refunded expired"),
        (Order { account: 1, ..cores.order("other", "Bo", 60) }, "error: not_allowed"),
        (Order { details: sized(8192), ..cores.order("large", "Bo", 100) }, "committed"),
        (Order { details: sized(8193), ..cores.order("larger", "Bo", 70) }, "error: too_large"),
    ];
    let calls = Vec::from_iter(cases.iter().map(|it| cores.books[0].core.pay(&it.0)));
    for (call, (order, expected)) in calls.into_iter().zip(&cases) {
        assert_eq!(&fate(cores.finish(call)), expected, "{}", order.id);
    }
    let root = cores.scheme.banks[0];
    assert_eq!(
        fate(cores.finish(root.pay(Order { account: 77, ..cores.order("x", "Bo", 1) }))),
        "error: no_account"
    );
    let short = Order { account: 1, ..cores.order("short", "Bo", OPENING + 1) };
    assert_eq!(fate(cores.finish(root.pay(short))), "refunded insufficient_funds");
    assert_eq!(cores.check(), 111);
    let code_of = |id| cores.books[1].ends.values().find(|it| it.id == id).unwrap().code.clone().unwrap();
    assert_eq!(["declined", "short", "x"].map(code_of), ["AC01", "insufficient_funds", "expired"]);
}

#[test]
fn an_offer_that_is_answered_late_is_released_and_its_id_is_used_up() {
    let world = World::new();
    let mut cores = Cores::new(&world);
    let call = cores.books[0].core.pay(cores.order("p", "Bo", 100));
    world.run();
    cores.books[1].read(&world);
    assert_eq!(fate(call.wait()), "refunded expired");
    assert_eq!(cores.books[1].core.answer(cores.books[1].open()).wait().unwrap(), [State::Released]);
    assert_eq!(cores.pay(&cores.order("p", "Bo", 100)), "refunded expired");
    let call = cores.books[0].core.pay(cores.order("q", "Bo", 100));
    world.run();
    assert_eq!(fate(cores.scheme.banks[0].cancel(ACCOUNT, "q").wait()), "refunded cancelled");
    assert_eq!((fate(call.wait()), cores.check()), ("refunded cancelled".into(), 0));
}

/// Has `fault` strike after each number of steps from the payee's verdict on. Returns how often that left it paid.
fn at_each_step(fault: impl Fn(&mut Cores<'_>, &Order)) -> (usize, usize) {
    let totals = Vec::from_iter((0..24).map(|steps| {
        let world = World::new();
        let mut cores = Cores::new(&world);
        assert_eq!(cores.pay(&cores.order("first", "Bo", 1)), "committed");
        cores.work(2);
        let order = cores.order("p", "Bo", 100);
        _ = cores.books[0].core.pay(&order);
        world.run();
        cores.books[1].read(&world);
        _ = cores.books[1].core.answer(cores.books[1].open());
        (0..steps).for_each(|_| _ = world.step());
        fault(&mut cores, &order);
        let fate = cores.pay(&order);
        let total = cores.check();
        assert_eq!(total, if fate == "committed" { 101 } else { 1 }, "{fate} after {steps} steps");
        assert!(fate == "committed" || fate.starts_with("refunded"), "{fate} after {steps} steps");
        total
    }));
    (totals.iter().filter(|it| **it > 1).count(), totals.len())
}

#[test]
fn a_decided_commit_is_applied_however_late_and_no_other_is() {
    for cut in 0..2 {
        let (paid, all) = at_each_step(|cores, _| {
            let world = cores.scheme.world;
            world.cut(cores.scheme.kernels[cut], cores.scheme.centre.kernel);
            cores.work(40);
            world.heal();
        });
        assert!((1..all).contains(&paid), "{paid} of {all}");
    }
}

#[test]
fn a_payee_that_has_released_a_payment_never_holds_it_though_the_other_clocks_are_slow() {
    let (paid, all) = at_each_step(|cores, _| {
        let Scheme { world, kernels, centre, .. } = cores.scheme;
        world.cut(kernels[1], centre.kernel);
        world.skew_clock(kernels[1], 60_000);
        cores.work(2);
        world.skew_clock(kernels[1], -60_000);
        world.heal();
    });
    assert!((1..all).contains(&paid), "{paid} of {all}");
}

#[test]
fn a_payment_has_one_end_through_a_move_to_another_hub() {
    at_each_step(|cores, _| {
        let Scheme { world, kernels, centre, .. } = cores.scheme;
        kernels.into_iter().for_each(|kernel| world.cut(kernel, centre.kernel));
        cores.scheme.move_to_a_spare_hub();
        cores.work(15);
        world.heal();
    });
}

#[test]
fn a_payment_has_one_end_through_any_restore_from_before_it_or_during_it() {
    for (bits, steps, is_early) in
        LOSSES.flat_map(|bits| (0..16).flat_map(move |it| [(bits, it, true), (bits, it, false)]))
    {
        let world = World::new();
        let mut cores = Cores::new(&world);
        let mut backups = cores.scheme.back_up(bits);
        let order = cores.order("p", "Bo", 100);
        _ = cores.books[0].core.pay(&order);
        world.run();
        cores.books[1].read(&world);
        _ = cores.books[1].core.answer(cores.books[1].open());
        (0..steps).for_each(|_| _ = world.step());
        if !is_early {
            backups = cores.scheme.back_up(bits);
            cores.work(1);
        }
        cores.scheme.restore(&backups);
        let fate = cores.pay(&cores.order("p", "Bo", 100));
        assert!(fate == "committed" || fate.starts_with("refunded"), "{fate}: {bits}, {steps}, {is_early}");
        assert_eq!(cores.check(), if fate == "committed" { 100 } else { 0 }, "{bits}, {steps}, {is_early}");
    }
}

#[test]
fn a_repeat_with_other_details_after_a_restore_is_never_taken_for_the_first() {
    for wait in [Duration::ZERO, A_WHILE] {
        let world = World::new();
        let mut cores = Cores::new(&world);
        let backup = world.backup(cores.scheme.kernels[0]);
        assert_eq!(cores.pay(&cores.order("p", "Bo", 100)), "committed");
        world.restore(cores.scheme.kernels[0], &backup);
        world.advance(wait);
        assert_eq!(cores.pay(&cores.order("p", "Cy", 100)), "error: paid_before");
        assert_eq!(cores.check(), 100);
        assert_eq!(cores.look_up(0, "p"), [(State::Committed, Some(details("Bo")))]);
    }
}

#[test]
fn a_restored_bank_fetches_details_or_lists_the_payment() {
    for bits in [NORTH, SOUTH, NORTH | SOUTH] {
        let world = World::new();
        let mut cores = Cores::new(&world);
        let backups = cores.scheme.back_up(bits);
        assert_eq!(cores.pay(&cores.order("p", "Bo", 100)), "committed");
        cores.scheme.restore(&backups);
        assert_eq!(cores.check(), 100);
        for (bank, is_lost) in [0, 1].map(|it| (it, bits == NORTH | SOUTH)) {
            assert_eq!(cores.look_up(bank, "p"), [(State::Committed, (!is_lost).then(|| details("Bo")))]);
            let root = cores.scheme.banks[bank];
            let listed = root.without_details(None, None).wait().unwrap().rows;
            assert_eq!(listed.len(), usize::from(is_lost));
            listed.iter().for_each(|it| root.dismiss(&it.key).wait().unwrap());
            assert_eq!(root.without_details(None, None).wait().unwrap().rows, []);
        }
    }
}

#[test]
fn a_payment_is_returned_in_parts_that_are_offered_to_its_payers_core() {
    let world = World::new();
    let mut cores = Cores::new(&world);
    assert_eq!(cores.pay(&cores.order("p", "Bo", 100)), "committed");
    let mut give_back = |part, amount, details| {
        let (payment, deadline) = ("p".into(), Some(world.now() + 10 * SECOND));
        let terms = Return {
            payment,
            account: ACCOUNT,
            amount,
            part: Some(part),
            deadline,
            details,
            ..Return::default()
        };
        fate(cores.finish(cores.books[1].core.return_payment(terms)))
    };
    assert_eq!([give_back(1, Some(30), None), give_back(1, Some(30), None)], ["committed"; 2]);
    assert_eq!(give_back(2, Some(71), None), "error: exceeds_payment");
    assert_eq!(give_back(2, None, Some(details("Nobody"))), "refunded ac01");
    assert_eq!(give_back(3, None, None), "committed");
    assert_eq!(give_back(4, Some(1), None), "error: exceeds_payment");
    assert_eq!(cores.check(), 0);
    let rows = cores.books[0].core.follow(None, None, None).wait().unwrap().rows;
    let (offered, first) = (rows.into_iter().find_map(|it| it.details), details("Bo"));
    assert_eq!(
        offered,
        Some(Details {
            payer: first.payee.clone(),
            payee: first.payer.clone(),
            return_of: Some("p".into()),
            ..first
        })
    );
}

#[test]
fn a_bank_with_no_core_pays_one_that_has_and_gets_its_return() {
    let world = World::new();
    let mut cores = Cores::new(&world);
    for (bank, id) in [(2, "west's"), (0, "north's")] {
        let order = Order { account: 2, ..cores.order(id, "Bo", 100) };
        assert_eq!(fate(cores.finish(cores.scheme.banks[bank].pay(order))), "committed");
    }
    let deadline = Some(cores.scheme.world.now() + 10 * SECOND);
    let terms = Return {
        payment: "west's".into(),
        account: ACCOUNT,
        amount: Some(30),
        deadline,
        ..Return::default()
    };
    assert_eq!(fate(cores.finish(cores.books[1].core.return_payment(terms))), "committed");
    assert_eq!(
        (cores.check(), cores.scheme.ledgers[2].balance(2).wait().unwrap().balance),
        (170, OPENING - 70)
    );
}

#[test]
fn a_plain_payment_keeps_its_deadline_alone_and_in_a_list() {
    for count in [1, 20] {
        let world = World::new();
        let scheme = Scheme::new(&world);
        let payer = world.remote(scheme.banks[0].payer(vec![(1, 1)], None).wait().unwrap());
        let timely =
            |id: &str| Order { deadline: Some(world.now() + 10 * SECOND), ..order_to(id, "south", 1, 1) };
        assert_eq!(fate(payer.pay(timely("first")).wait()), "committed");
        assert_eq!(
            fate(payer.pay(Order { deadline: Some(Time(1)), ..timely("late") }).wait()),
            "refunded expired"
        );
        world.cut(scheme.centre.kernel, scheme.kernels[1]);
        let calls = Vec::from_iter((0..count).map(|nth| payer.pay(timely(&format!("p{nth}")))));
        world.advance(SECOND);
        world.skew_clock(scheme.centre.kernel, 10_000);
        world.heal();
        calls.into_iter().for_each(|call| assert_eq!(fate(call.wait()), "refunded timed_out"));
        assert_eq!(fate(payer.pay(timely("p0")).wait()), "refunded timed_out");
        assert_eq!(scheme.balances(), [OPENING - 1, OPENING + 1, OPENING]);
    }
}

#[test]
fn money_that_no_offer_came_before_is_shown_once_too() {
    let world = World::new();
    let mut cores = Cores::new(&world);
    let backups = cores.scheme.back_up(SOUTH);
    for account in [1, 2] {
        let order = Order { account, ..order_to("p", "south", ACCOUNT, 5) };
        assert_eq!(fate(cores.scheme.banks[2].pay(order).wait()), "committed");
    }
    let Centre { escrow, tellers, .. } = cores.scheme.centre;
    let twice =
        vec![Leg::new(tellers[2], 1, -6), Leg::new(tellers[1], ACCOUNT, 3), Leg::new(tellers[1], ACCOUNT, 3)];
    escrow.settle(Settlement::new("p2", twice)).wait().unwrap();
    assert_eq!(cores.check(), 16);
    cores.scheme.restore(&backups);
    assert_eq!(cores.check(), 16);
    assert!(cores.books[1].ends.values().all(|it| it.deadline.is_none()));
}

#[test]
fn pruning_forgets_only_what_has_ended_and_then_claims_nothing() {
    let world = World::new();
    let mut cores = Cores::new(&world);
    assert_eq!(cores.pay(&cores.order("p", "Bo", 100)), "committed");
    cores.check();
    let verdicts = Vec::from_iter(cores.books[1].verdicts.values().cloned());
    let open = cores.books[0]
        .core
        .pay(Order { deadline: Some(cores.scheme.in_an_hour()), ..cores.order("q", "Bo", 1) });
    world.run();
    cores.books[1].read(&world);
    (0..2).for_each(|bank| cores.scheme.prune_bank(bank));
    assert_eq!([cores.look_up(0, "p"), cores.look_up(1, "p")], [vec![(State::TooOld, None)], vec![]]);
    assert_eq!(cores.books[1].core.answer(verdicts).wait().unwrap(), [State::TooOld]);
    assert_eq!(fate(cores.finish(open)), "committed");
    assert_eq!(cores.pay(&cores.order("p", "Bo", 100)), "error: paid_before");
    assert_eq!(cores.check(), 101);
    assert_eq!(cores.look_up(1, "q"), [(State::Committed, Some(details("Bo")))]);
}

#[test]
fn a_payer_only_pays_from_its_accounts_until_it_is_revoked_and_restores_change_neither() {
    let world = World::new();
    let mut cores = Cores::new(&world);
    let (root, backups) = (cores.scheme.banks[0], cores.scheme.back_up(NORTH));
    let holders = Some(vec![details("").payer.account]);
    let [app, customer, revoked] =
        [(vec![(2, 3)], None), (vec![(ACCOUNT, ACCOUNT)], holders), (vec![(1, 1)], None)]
            .map(|(accounts, holders)| world.remote(root.payer(accounts, holders).wait().unwrap()));
    [app, customer, revoked].iter().for_each(|it| _ = it.pin());
    assert_eq!(fate(revoked.pay(order("before", "bo@south", 1)).wait()), "committed");
    root.revoke_given(revoked.reference().cast()).wait().unwrap();
    for (round, backups) in [vec![], backups].iter().enumerate() {
        cores.scheme.restore(backups);
        let id = &format!("p{round}");
        assert!(revoked.pay(order(id, "bo@south", 1)).wait().is_err());
        assert_eq!(fate(app.pay(order(id, "bo@south", 1)).wait()), "error: not_allowed");
        assert_eq!(fate(app.pay(Order { account: 2, ..order(id, "bo@south", 1) }).wait()), "committed");
        assert!(app.call::<()>("remove_aliases", (["ann"],)).wait().is_err());
        let mut order = cores.order(id, "Bo", 5);
        assert_eq!(fate(cores.finish(customer.pay(&order))), "committed");
        order.details.as_mut().unwrap().payer.account.push('0');
        assert_eq!(fate(customer.pay(order).wait()), "error: not_allowed");
    }
}

#[test]
fn a_plain_order_is_never_taken_for_the_payment_with_details_that_has_its_id() {
    for (steps, is_plain_first) in (0..24).flat_map(|it| [(it, false), (it, true)]) {
        let world = World::new();
        let mut cores = Cores::new(&world);
        assert_eq!(cores.pay(&cores.order("first", "Bo", 1)), "committed");
        cores.work(2);
        let plain = Order { account: ACCOUNT, ..order_to("p", "south", ACCOUNT, 100) };
        let mut orders = [cores.order("p", "Bo", 100), plain];
        orders.rotate_left(is_plain_first.into());
        let first = cores.books[0].core.pay(&orders[0]);
        if is_plain_first {
            world.step();
        } else {
            world.run();
            cores.books[1].read(&world);
            _ = cores.books[1].core.answer(cores.books[1].open());
        }
        (0..steps).for_each(|_| _ = world.step());
        let early = cores.pay(&orders[1]);
        assert!(early == "error: paid_before" || early == "later: under_way", "{early} after {steps} steps");
        let fates = [fate(cores.finish(first)), cores.pay(&orders[1])];
        assert_eq!(fates, ["committed", "error: paid_before"], "after {steps} steps");
        assert_eq!(cores.check(), 101);
    }
}

#[test]
fn a_return_is_never_taken_for_an_earlier_one_with_other_details() {
    let world = World::new();
    let mut cores = Cores::new(&world);
    assert_eq!(cores.pay(&cores.order("p", "Bo", 100)), "committed");
    let fates = [(1, "Nobody"), (1, "Ann"), (2, "Ann"), (2, "Cy"), (2, "Ann")].map(|(part, payee)| {
        let (deadline, details) = (Some(world.now() + 10 * SECOND), Some(details(payee)));
        let terms = Return {
            payment: "p".into(),
            account: ACCOUNT,
            part: Some(part),
            deadline,
            details,
            ..Return::default()
        };
        fate(cores.finish(cores.books[1].core.return_payment(terms)))
    });
    assert_eq!(fates, ["refunded ac01", "error: id_used", "committed", "error: paid_before", "committed"]);
    assert_eq!(cores.check(), 0);
}

#[test]
fn a_settlement_that_reuses_a_payments_id_and_reference_is_shown_to_both_cores_or_moves_nothing() {
    let world = World::new();
    let mut cores = Cores::new(&world);
    assert_eq!(cores.pay(&cores.order("p", "Bo", 100)), "committed");
    let Centre { escrow, tellers, .. } = cores.scheme.centre;
    let reference = escrow.outcomes(None, None, None).wait().unwrap().rows.remove(0).reference;
    let legs = vec![Leg::new(tellers[0], ACCOUNT, -100), Leg::new(tellers[1], ACCOUNT, 100)];
    _ = escrow.settle(Settlement { reference, ..Settlement::new("p", legs) }).wait();
    assert!([100, 200].contains(&cores.check()));
}

#[test]
fn an_order_of_the_other_kind_under_a_refunded_id_is_a_conflict() {
    let world = World::new();
    let mut cores = Cores::new(&world);
    let root = cores.scheme.banks[0];
    let plain = |id| Order { account: ACCOUNT, ..order_to(id, "south", ACCOUNT, 100) };
    assert_eq!(cores.pay(&cores.order("p", "Nobody", 100)), "refunded ac01");
    let queue = Some(Queueing { deadline: cores.scheme.in_an_hour(), priority: 0 });
    let repeats =
        [plain("p"), Order { queue, ..plain("p") }, Order { deadline: Some(Time(1)), ..plain("p") }];
    for order in &repeats {
        assert_eq!(cores.pay(order), "error: id_used");
    }
    for call in repeats.map(|it| root.pay(it)) {
        assert_eq!(fate(call.wait()), "error: id_used");
    }
    assert_eq!(fate(root.cancel(ACCOUNT, "p").wait()), "refunded ac01");
    assert_eq!(cores.pay(&cores.order("p", "Nobody", 100)), "refunded ac01");

    assert_eq!(cores.pay(&Order { deadline: Some(Time(1)), ..plain("q") }), "refunded expired");
    assert_eq!(cores.pay(&cores.order("q", "Nobody", 100)), "error: id_used");
    assert_eq!(fate(root.payment(ACCOUNT, "q", None).wait().map(Option::unwrap)), "refunded expired");
    assert_eq!(cores.check(), 0);
}

#[test]
fn a_bank_that_has_lost_or_pruned_a_refunds_reason_gives_no_other() {
    for (is_pruned, repeat) in [false, true].into_iter().flat_map(|it| (0..5).map(move |nth| (it, nth))) {
        let world = World::new();
        let mut cores = Cores::new(&world);
        let backups = cores.scheme.back_up(NORTH);
        let first = cores.books[0].core.pay(cores.order("p", "Nobody", 100));
        world.run();
        assert_eq!(fate(cores.scheme.banks[0].cancel(ACCOUNT, "p").wait()), "refunded cancelled");
        assert_eq!((fate(first.wait()), cores.check()), ("refunded cancelled".into(), 0));
        if is_pruned {
            cores.scheme.prune_bank(0)
        } else {
            cores.scheme.restore(&backups)
        }
        let plain = Order { account: ACCOUNT, ..order_to("p", "south", ACCOUNT, 100) };
        let late = |order| Order { deadline: Some(Time(1)), ..order };
        let [declined, accepted] = ["Nobody", "Bo"].map(|it| cores.order("p", it, 100));
        let repeats = [late(plain.clone()), plain, late(declined.clone()), declined, accepted];
        let said = cores.pay(&repeats[repeat]);
        assert!(said.ends_with("refunded_before"), "{said}: {is_pruned}, {repeat}");
        assert_eq!(cores.check(), 0);
    }
}

#[test]
fn both_banks_give_the_reason_that_came_first_at_the_payers() {
    let world = World::new();
    let mut cores = Cores::new(&world);
    let call = cores.books[0].core.pay(cores.order("p", "Nobody", 100));
    world.run();
    cores.books[1].read(&world);
    world.cut(cores.scheme.kernels[1], cores.scheme.centre.kernel);
    assert_eq!(fate(cores.scheme.banks[0].cancel(ACCOUNT, "p").wait()), "refunded cancelled");
    assert_eq!(cores.books[1].core.answer(cores.books[1].open()).wait().unwrap(), [State::Declined]);
    world.heal();
    assert_eq!((fate(call.wait()), cores.check()), ("refunded cancelled".into(), 0));
    for books in &cores.books {
        assert_eq!(Vec::from_iter(books.ends.values().map(|it| it.code.as_deref())), [Some("cancelled")]);
    }
}

#[test]
fn a_made_up_reference_is_no_loss_of_details() {
    let world = World::new();
    let mut cores = Cores::new(&world);
    let Centre { escrow, tellers, .. } = cores.scheme.centre;
    let reference = Some(format!("{:032x}~{}~details", 7, (world.now() + 10 * SECOND).0));
    let legs = vec![Leg::new(tellers[0], ACCOUNT, -100), Leg::new(tellers[1], ACCOUNT, 100)];
    escrow.settle(Settlement { reference, ..Settlement::new("p", legs) }).wait().unwrap();
    assert_eq!(cores.check(), 100);
    for bank in &cores.scheme.banks[..2] {
        assert_eq!(bank.without_details(None, None).wait().unwrap().rows, []);
    }
}

#[test]
fn a_bank_that_is_deployed_anew_fetches_details() {
    let world = World::new();
    let mut cores = Cores::new(&world);
    assert_eq!(cores.pay(&cores.order("p", "Bo", 100)), "committed");
    let Scheme { kernels: [_, south, _], ledgers, .. } = cores.scheme;
    world.admin(south, vatkeep_testkit::admin::Command::Terminate { vat: "bank".into() }).unwrap();
    let bank = world.deploy::<Bank>(south, "bank", bank::run, (ledgers[1].reference(),));
    world.advance(A_WHILE);
    assert_eq!(bank.look_up("p").wait().unwrap()[0].details, Some(details("Bo")));
}

#[test]
fn dated_payments_with_details_leave_no_row_at_any_party() {
    let world = World::new();
    let mut cores = Cores::new(&world);
    cores.scheme.keep_for_an_hour();
    cores.scheme.check_level(|scheme| {
        for (nth, payee) in (100..).zip(["Bo", "Nobody"]) {
            let deadline = Some(world.now() + 10 * SECOND);
            let order = order(&crate::queues::dated(&world, nth), "@south", 1);
            let order = Order { account: ACCOUNT, deadline, details: Some(details(payee)), ..order };
            let call = scheme.banks[0].pay(order);
            (0..3).for_each(|_| cores.books.iter_mut().for_each(|it| it.work(&world)));
            assert_eq!(fate(call.wait()), if payee == "Bo" { "committed" } else { "refunded ac01" });
        }
    });
}

#[test]
fn a_repeat_is_answered_though_the_banks_clock_has_gone_back() {
    let world = World::new();
    let mut cores = Cores::new(&world);
    let deadline = Some(cores.scheme.in_an_hour());
    let [order, other] = ["p", "q"].map(|id| Order { deadline, ..cores.order(id, "Bo", 100) });
    let backups = cores.scheme.back_up(NORTH);
    assert_eq!(cores.pay(&order), "committed");
    world.skew_clock(cores.scheme.kernels[0], -600_000);
    assert_eq!(cores.pay(&order), "committed");
    assert!(cores.pay(&other).contains("at most an hour away"));
    world.cut(cores.scheme.kernels[0], cores.scheme.centre.kernel);
    cores.scheme.restore(&backups);
    assert_eq!(cores.pay(&order), "later: unavailable");
}

#[test]
fn a_return_waits_for_the_details_that_a_restored_bank_is_fetching() {
    let world = World::new();
    let mut cores = Cores::new(&world);
    let backups = cores.scheme.back_up(SOUTH);
    assert_eq!(cores.pay(&cores.order("p", "Bo", 100)), "committed");
    world.cut(cores.scheme.kernels[0], cores.scheme.centre.kernel);
    cores.scheme.restore(&backups);
    let give_back = |cores: &mut Cores<'_>| {
        let deadline = Some(world.now() + 10 * SECOND);
        let terms = Return { payment: "p".into(), account: ACCOUNT, deadline, ..Return::default() };
        fate(cores.finish(cores.books[1].core.return_payment(terms)))
    };
    assert_eq!(give_back(&mut cores), "later: unavailable");
    world.heal();
    cores.work(30);
    assert_eq!(give_back(&mut cores), "committed");
}

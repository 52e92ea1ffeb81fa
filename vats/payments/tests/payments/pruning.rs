//! A scheme that exports and prunes all the time, and keeps terms for an hour.

use vatkeep_testkit::admin::Command;

use crate::{
    queues::dated,
    requests::{full, request},
    *,
};

impl Scheme<'_> {
    pub fn keep_for_an_hour(&self) {
        let ms = HOUR.as_millis() as u64;
        self.centre.escrow.keep_for(ms).wait().unwrap();
        self.ledgers.iter().for_each(|it| it.keep_for(ms).wait().unwrap());
    }

    /// Payments of every kind, which take 20 from the first account. Returns the queued ones that are paid.
    fn trade(&self) -> Vec<Order> {
        let queue = Some(Queueing { deadline: self.world.now() + HOUR / 6, priority: 0 });
        let kinds = [("south", 1, queue), ("south", 1, None), ("north", 1, None), ("west", 1, queue)];
        let ends = [("suoth", 1, queue), ("south", 5000, None), ("south", 5000, queue)];
        let all = (0..).zip([kinds; 5].concat().into_iter().chain(ends));
        let orders = Vec::from_iter(all.map(|(nth, (to, amount, queue))| Order {
            queue,
            ..order_to(&dated(self.world, nth), to, 2, amount)
        }));
        orders.iter().for_each(|it| _ = self.banks[0].pay(it).wait().unwrap());
        Vec::from_iter(orders.into_iter().take(20).filter(|it| it.queue.is_some()))
    }

    fn prune_all(&self) {
        let Centre { hub, escrow, .. } = self.centre;
        self.world.advance(HOUR / 2);
        self.banks[0].balance_at(1, Time(self.world.now().0 - 1)).wait().unwrap();
        let window = hub.window(None).wait().unwrap().number;
        hub.close_window(window).wait().unwrap();
        while !hub.prune(window).wait().unwrap() {}
        (0..3).for_each(|bank| self.prune_bank(bank));
        let end = escrow.outcomes(None, Some(1000), None).wait().unwrap().next.unwrap();
        while !escrow.prune(&end).wait().unwrap().done {}
        for ledger in self.ledgers {
            let end = ledger.statement(None, Some(1000)).wait().unwrap().next.unwrap();
            while !ledger.prune(&end).wait().unwrap().done {}
        }
        self.world.advance(A_WHILE);
    }

    /// At each bank, the hub and the directory, after so many more rounds.
    pub fn rows_after(&self, rounds: usize) -> [u64; 5] {
        for _ in 0..rounds {
            self.trade();
            self.prune_all();
        }
        let [north, south, west] = self.kernels;
        [north, south, west, self.centre.kernel, self.directory]
            .map(|it| self.world.status(it).rows.map_entries)
    }

    /// Has `work` add to each round. Only the windows may leave rows, once the first have come to be pruned.
    #[track_caller]
    pub fn check_level(&self, mut work: impl FnMut(&Self)) {
        const ROUNDS: u64 = 6;
        /// A closed window keeps its positions, its count and its cut's try, and its note is in three maps.
        const OF_A_WINDOW: u64 = 7;
        let [before, after] = [10, ROUNDS].map(|rounds| {
            (0..rounds).for_each(|_| _ = (work(self), self.rows_after(1)));
            self.rows_after(0)
        });
        let windows = [0, 0, 0, OF_A_WINDOW * ROUNDS, ROUNDS];
        assert!((0..5).all(|it| after[it] <= before[it] + windows[it]), "{before:?} became {after:?}");
    }
}

#[test]
fn dated_payments_leave_no_row_at_any_party() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    scheme.keep_for_an_hour();
    scheme.check_level(|_| {});
}

#[test]
fn a_pruned_log_gives_back_what_is_open_and_pays_nothing_twice() {
    for loss in ["bank", "directory", "vat"] {
        let world = World::new();
        let mut scheme = Scheme::new(&world);
        scheme.keep_for_an_hour();
        let of_directory = world.backup(scheme.directory);
        let queue = Some(Queueing { deadline: world.now() + 24 * HOUR, priority: 0 });
        let [open, cancelled] = [250, 251].map(|end| Order {
            account: 3,
            queue,
            ..order_to(&dated(&world, end), "west", 1, 2000)
        });
        [&open, &cancelled].iter().for_each(|it| _ = scheme.banks[0].pay(*it).wait().unwrap());
        scheme.banks[0].cancel(3, &cancelled.id).wait().unwrap();
        let mut paid = scheme.trade();
        scheme.rows_after(7);
        if loss == "directory" {
            scheme.restore(&[(scheme.directory, of_directory)]);
        }
        let backups = scheme.back_up(NORTH);
        paid.extend(scheme.trade());
        scheme.banks[0].set_aliases(vec![alias("al", 2, "Al")]).wait().unwrap();
        scheme.prune_all();
        let (before, north) = (scheme.balances(), scheme.kernels[0]);
        scheme.restore(&backups);
        if loss == "vat" {
            world.admin(north, Command::Terminate { vat: "bank".into() }).unwrap();
            scheme.banks[0] = world.deploy(north, "bank", bank::run, (scheme.ledgers[0].reference(),));
        }

        let bank = scheme.banks[0];
        for order in &paid {
            let said = fate(bank.pay(Order { queue, ..order.clone() }).wait());
            assert!(
                matches!(&*said, "committed" | "error: too_old" | "error: paid_before"),
                "{loss}: {said}"
            );
        }
        assert_ne!(fate(bank.pay(&cancelled).wait()), "queued", "{loss}");
        assert_eq!(scheme.balances(), before, "{loss}");
        scheme.banks[1].check_payee("al@north", None).wait().unwrap();
        scheme.banks[2].pay(order_to("funds", "north", 3, 1000)).wait().unwrap();
        let open = bank.payment(3, &open.id, Some(true)).wait().unwrap().unwrap();
        assert_eq!(open.outcome, Outcome::Committed, "{loss}");
    }
}

impl Scheme<'_> {
    /// A payroll with a row of each kind, and a cancelled payment. Returns its first row spelt otherwise, and that payment.
    fn pay_wages(&self, name: &str) -> [Order; 2] {
        let bank = self.banks[0];
        let row = |nth: u64, to, account, amount| Order {
            may_wait: true,
            ..order_to(&format!("{name}/{nth:016x}"), to, account, amount)
        };
        let rows =
            [row(0, "south", 1, 1), row(1, "west", 1, 1), row(2, "west", 9, 1), row(3, "south", 2, 5000)];
        assert_eq!(bank.pay_rows(rows.to_vec()).wait().unwrap(), [true, true, false, false]);
        assert_eq!(fate(bank.pay_row(row(4, "south", 3, 1), None).wait()), "committed");
        let queue = Some(Queueing { deadline: self.world.now() + HOUR / 6, priority: 0 });
        let cancelled = Order { queue, ..order_to(&dated(self.world, 99), "south", 1, 5000) };
        bank.pay(&cancelled).wait().unwrap();
        assert_eq!(fate(bank.cancel(1, &cancelled.id).wait()), "refunded cancelled");
        [row(5, "south", 1, 1), Order { queue: None, amount: 1, ..cancelled }]
    }
}

#[test]
fn dated_payrolls_and_cancelled_ids_leave_no_row_and_are_never_paid_again() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    scheme.keep_for_an_hour();
    let [undated, _] = scheme.pay_wages("march");
    let mut repeats = Vec::new();
    scheme.check_level(|scheme| repeats.push(scheme.pay_wages(&dated(&world, 98))));

    let (balances, backups) = (scheme.balances(), scheme.back_up(NORTH));
    scheme.restore(&backups);
    for [row, cancelled] in &repeats[..10] {
        assert_eq!(scheme.banks[0].pay_rows(vec![row.clone()]).wait().unwrap(), [false]);
        assert_eq!(fate(scheme.banks[0].pay_row(row, None).wait()), "error: too_old");
        assert_eq!(fate(scheme.banks[0].pay(cancelled).wait()), "error: too_old");
    }
    assert_eq!(scheme.banks[0].pay_row(undated, None).wait().unwrap().id, "march/0000000000000000");
    assert_eq!(scheme.balances(), balances);
}

impl Scheme<'_> {
    /// South asks North's first account: one request is paid, one declined, one expires, and one has no payer.
    fn ask_for_fees(&self) -> [Request; 3] {
        let [payer, payee, _] = self.banks;
        let [paid, declined, expired, stray] =
            [100, 101, 102, 103].map(|nth| request(&dated(self.world, nth), 1, self.world.now() + HOUR / 6));
        [&paid, &declined, &expired].iter().for_each(|it| _ = payee.request(*it).wait().unwrap());
        let stray = payee.request(Request { payer: "nobody@north".into(), ..stray });
        assert_eq!(code(stray.wait().unwrap_err()), "error: no_alias");
        assert_eq!(fate(payer.accept(1, full(&paid.id)).wait()), "committed");
        assert_eq!(fate(payer.decline(1, full(&declined.id)).wait()), "refunded request_declined");
        [paid, declined, expired]
    }
}

#[test]
fn dated_requests_leave_no_row_at_any_party() {
    let world = World::new();
    let scheme = Scheme::new(&world);
    scheme.keep_for_an_hour();
    scheme.check_level(|scheme| _ = scheme.ask_for_fees());
}

#[test]
fn a_pruned_request_is_never_paid_again_and_an_old_one_that_is_open_can_be() {
    for loss in ["none", "payer", "payee", "directory", "vats"] {
        let world = World::new();
        let mut scheme = Scheme::new(&world);
        scheme.keep_for_an_hour();
        let of_directory = world.backup(scheme.directory);
        let open = request(&dated(&world, 200), 7, world.now() + 24 * HOUR);
        let undated = request("fee", 1, world.now() + HOUR / 6);
        [&open, &undated].iter().for_each(|it| _ = scheme.banks[1].request(*it).wait().unwrap());
        scheme.banks[0].accept(1, full(&undated.id)).wait().unwrap();
        let ended = scheme.ask_for_fees();
        // The backup still has the requests, and the log soon has none of their notes.
        scheme.rows_after(2);
        let backups = scheme.back_up(match loss {
            "payer" => NORTH,
            "payee" => SOUTH,
            _ => 0,
        });
        scheme.centre.escrow.keep_for(24 * HOUR.as_millis() as u64).wait().unwrap();
        scheme.rows_after(5);
        scheme.restore(&backups);
        if loss == "directory" {
            scheme.restore(&[(scheme.directory, of_directory)]);
        }
        if loss == "directory" || loss == "vats" {
            for bank in 0..2 {
                world.admin(scheme.kernels[bank], Command::Terminate { vat: "bank".into() }).unwrap();
                let ledger = scheme.ledgers[bank].reference();
                scheme.banks[bank] = world.deploy(scheme.kernels[bank], "bank", bank::run, (ledger,));
            }
        }

        let ([payer, payee, _], before) = (scheme.banks, scheme.balances());
        // The alias now leads to an account that has no key of any.
        payer.set_aliases(vec![moved(alias("ann", 2, "Ann Archer"), 1)]).wait().unwrap();
        for again in ended.iter().chain([&undated]) {
            for asked in ["ann@north", "cy@west"] {
                let again = Request { expires: scheme.in_an_hour(), payer: asked.into(), ..again.clone() };
                let said = payee.request(&again).wait().map(|it| it.state).map_err(code);
                assert_ne!(said, Ok(RequestState::Open), "{loss}");
                assert!(
                    loss != "none" || again.id == "fee" || said == Err("error: too_old".into()),
                    "{said:?}"
                );
            }
        }
        // A bank that has never had the ID gets no further.
        let again = Request { expires: scheme.in_an_hour(), ..ended[0].clone() };
        let said = scheme.banks[2].request(again).wait().map(|it| it.state).map_err(code);
        assert_eq!(said, Err("error: too_old".into()), "{loss}");
        assert_eq!(payer.requests(2, None, None).wait().unwrap().rows, [], "{loss}");
        ended.iter().for_each(|it| _ = payer.accept(1, full(&it.id)).wait());
        let shown = payer.payment(1, full(&ended[0].id), None).wait();
        let shown = fate(shown.map(|it| it.unwrap_or_else(|| panic!("{loss}: a paid request looks unused"))));
        assert!(matches!(&*shown, "committed" | "error: too_old" | "error: paid_before"), "{loss}: {shown}");
        assert_eq!(scheme.balances(), before, "{loss}");
        assert_eq!(fate(payer.accept(1, full(&open.id)).wait()), "committed", "{loss}");
        assert_eq!(payee.request(&open).wait().unwrap().state, RequestState::Paid, "{loss}");
    }
}

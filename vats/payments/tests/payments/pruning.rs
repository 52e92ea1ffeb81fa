//! A scheme that exports and prunes all the time, and keeps terms for an hour.

use vatkeep_testkit::admin::Command;

use crate::{queues::dated, *};

impl Scheme<'_> {
    fn keep_for_an_hour(&self) {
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
    fn rows_after(&self, rounds: usize) -> [u64; 5] {
        for _ in 0..rounds {
            self.trade();
            self.prune_all();
        }
        let [north, south, west] = self.kernels;
        [north, south, west, self.centre.kernel, self.directory]
            .map(|it| self.world.status(it).rows.map_entries)
    }
}

#[test]
fn dated_payments_leave_no_row_at_any_party() {
    const ROUNDS: u64 = 6;
    /// A closed window keeps its positions, its count and its cut's try, and its note is in three maps.
    const OF_A_WINDOW: u64 = 7;
    let world = World::new();
    let scheme = Scheme::new(&world);
    scheme.keep_for_an_hour();
    let (before, after) = (scheme.rows_after(10), scheme.rows_after(ROUNDS as usize));
    let windows = [0, 0, 0, OF_A_WINDOW * ROUNDS, ROUNDS];
    assert!((0..5).all(|it| after[it] <= before[it] + windows[it]), "{before:?} became {after:?}");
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
    let rows_after = |rounds| {
        let repeats = Vec::from_iter(
            (0..rounds).flat_map(|_| (scheme.pay_wages(&dated(&world, 98)), scheme.rows_after(1)).0),
        );
        (scheme.rows_after(0), repeats)
    };
    let ((before, repeats), (after, _)) = (rows_after(10), rows_after(6));
    assert!(after[0] <= before[0] && after[4] <= before[4] + 6, "{before:?} became {after:?}");

    let (balances, backups) = (scheme.balances(), scheme.back_up(NORTH));
    scheme.restore(&backups);
    for [row, cancelled] in repeats.as_chunks().0 {
        assert_eq!(scheme.banks[0].pay_rows(vec![row.clone()]).wait().unwrap(), [false]);
        assert_eq!(fate(scheme.banks[0].pay_row(row, None).wait()), "error: too_old");
        assert_eq!(fate(scheme.banks[0].pay(cancelled).wait()), "error: too_old");
    }
    assert_eq!(scheme.banks[0].pay_row(undated, None).wait().unwrap().id, "march/0000000000000000");
    assert_eq!(scheme.balances(), balances);
}

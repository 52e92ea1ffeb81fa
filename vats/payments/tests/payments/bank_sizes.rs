//! No size or history traps a bank. These run under limits that are a hundred times smaller than the usual.

use fastrand::Rng;
use vatkeep_testkit::Pending;

use crate::{bank_rules::link_a_second_hub, requests::request, *};

const FIRST: u64 = 10;
const ACCOUNTS: u64 = 400;
/// It has nothing, so what it queues stays there.
const POOR: u64 = 5;
const SECOND: Duration = Duration::from_secs(1);
/// So many calls come at once.
const BURST: usize = 16;
const OPERATIONS: u8 = 12;

struct Mix<'w> {
    scheme: Scheme<'w>,
    hubs: Vec<String>,
    rng: Rng,
    /// Those that have been sent, each with its call.
    orders: Vec<(Order, Pending<'w, Payment>)>,
    serial: u64,
}

fn long(what: &str, serial: u64, bytes: usize) -> String {
    format!("{what}{serial:0>width$}", width = bytes - what.len())
}

impl<'w> Mix<'w> {
    fn new(world: &'w World, seed: u64) -> Self {
        let scheme = Scheme::new(world);
        for ledger in scheme.ledgers {
            ledger.open_accounts(POOR, 1, 0, None).wait().unwrap();
            for first in (FIRST..FIRST + ACCOUNTS).step_by(10) {
                ledger.open_accounts(first, 10, 1_000_000, None).wait().unwrap();
            }
        }
        Self {
            hubs: link_a_second_hub(&scheme),
            scheme,
            rng: Rng::with_seed(seed),
            orders: Vec::new(),
            serial: 0,
        }
    }

    /// Half of them are to one account.
    fn order(&mut self) -> Order {
        self.serial += 1;
        let (payer, payee) = (self.rng.u64(..ACCOUNTS), self.rng.u64(..ACCOUNTS) * self.rng.u64(..2));
        let plain = order_to(&long("p", self.serial, 128), "south", FIRST + payee, self.rng.i64(1..9));
        Order { account: FIRST + payer, reference: Some(long("r", self.serial, 140)), ..plain }
    }

    fn send(&mut self, orders: Vec<Order>) {
        for burst in orders.chunks(BURST) {
            self.orders.extend(burst.iter().map(|it| (it.clone(), self.scheme.banks[0].pay(it))));
            self.scheme.world.run();
        }
    }

    fn pay(&mut self, count: usize) {
        let orders = Vec::from_iter((0..count).map(|_| self.order()));
        self.send(orders);
    }

    fn queue(&mut self, account: u64, count: usize) {
        let queue = Some(Queueing { deadline: self.scheme.in_an_hour(), priority: self.rng.u8(..2) });
        let orders = Vec::from_iter((0..count).map(|_| Order { account, queue, ..self.order() }));
        self.send(orders);
    }

    fn move_north(&self, hub: usize) {
        self.scheme.banks[0].join_scheme(&self.hubs[hub], &self.hubs).wait().unwrap();
    }

    /// Leaves so many open, until the world is healed.
    fn stall(&mut self, count: usize) {
        self.move_north(0);
        self.scheme.world.cut(self.scheme.centre.kernel, self.scheme.kernels[1]);
        self.pay(count);
    }

    fn recover(&self) {
        self.scheme.world.heal();
        self.scheme.world.advance(2 * A_WHILE);
    }

    fn step(&mut self, operation: u8) {
        let (world, [north, south, _], kernels) = (self.scheme.world, self.scheme.banks, self.scheme.kernels);
        let (count, bank) = (self.rng.usize(100..300), self.rng.usize(..2));
        self.serial += 1;
        match operation {
            0 => self.pay(count),
            1 => self.queue(POOR, count / 2),
            2 => self.queue(FIRST, count / 2),
            3 => {
                self.stall(count);
                let repeats = self.orders.iter().rev().take(count).map(|it| it.0.clone()).collect();
                self.send(repeats);
                self.recover();
            }
            4 => {
                self.stall(count);
                let backup = world.backup(kernels[bank]);
                self.recover();
                for hub in [1, 0, 1] {
                    self.move_north(hub);
                    self.pay(if hub == 0 { 3 * count } else { 3 });
                    world.advance(SECOND);
                }
                world.restore(kernels[bank], &backup);
                self.recover();
            }
            5 => {
                world.skew_clock(kernels[bank], -5000);
                self.pay(2 * count);
                world.skew_clock(kernels[bank], 0);
                world.advance(A_WHILE);
            }
            6 => self.scheme.prune_bank(0),
            7 => {
                self.stall(count);
                let Centre { escrow, tellers, .. } = self.scheme.centre;
                let legs = vec![Leg::new(tellers[1], 2, -1), Leg::new(tellers[0], FIRST, 1)];
                _ = escrow.settle(Settlement::new(long("incoming", self.serial, 128), legs));
                let window = self.scheme.centre.hub.window(None).wait().unwrap().number;
                let terms = Return { payment: "unused".into(), account: FIRST, ..Return::default() };
                let calls = (self.scheme.centre.hub.close_window(window), north.return_payment(terms));
                world.advance(SECOND);
                self.move_north(1);
                self.recover();
                calls.0.wait().unwrap();
                let has_pruned =
                    north.statement(FIRST, None, None, Some(1)).wait().unwrap().whole_since.is_some();
                assert_eq!(
                    fate(calls.1.wait()),
                    if has_pruned { "error: too_old" } else { "error: no_payment" }
                );
                self.scheme.centre.hub.window_of(&self.orders[0].0.id, None).wait().unwrap();
                north.window_payments(window, None, Some(10)).wait().unwrap();
            }
            8 => {
                let payroll = long("wages", self.serial, 111);
                for first in (FIRST..FIRST + 64).step_by(BURST) {
                    let row = |payee| order_to(&format!("{payroll}/{payee:016x}"), "south", payee, 1);
                    let rows = (first..first + BURST as u64).map(|it| Order {
                        account: FIRST,
                        may_wait: true,
                        ..row(it)
                    });
                    assert_eq!(north.pay_rows(Vec::from_iter(rows)).wait(), Ok(vec![true; BURST]));
                }
            }
            9 => {
                for nth in 0..20 {
                    let id = long("fee", self.serial * 100 + nth, 80);
                    south.request(request(&id, 1, self.scheme.in_an_hour())).wait().unwrap();
                    let id = requests::full(&id);
                    if nth % 2 == 0 { north.accept(1, id) } else { north.decline(1, id) }.wait().unwrap();
                }
            }
            10 => {
                self.pay(1);
                let (paid, call) = self.orders.pop().unwrap();
                let account = call.wait().unwrap().payee.account;
                let terms = Return { payment: paid.id, account, ..Return::default() };
                assert_eq!(fate(south.return_payment(terms).wait()), "committed");
            }
            _ => {
                self.queue(POOR, 1);
                let id = &self.orders[self.orders.len() - 1].0.id;
                let waiting = north.payment(POOR, id, Some(true));
                for _ in 0..50 {
                    let queue = Some(Queueing { deadline: world.now(), priority: 0 });
                    _ = north.pay(Order { queue, ..self.order() });
                    world.advance(SECOND / 4);
                }
                assert_eq!(fate(waiting.wait().map(Option::unwrap)), "queued");
            }
        }
    }

    /// South's busy account has the ledger's lines and balances, and North's queue what was put there.
    fn check(&self) {
        let ([north, south, _], world) = (self.scheme.banks, self.scheme.world);
        world.advance(A_WHILE);
        let lines = &self.scheme.lines_at_ledger(1, 0)[&FIRST];
        assert_eq!(self.scheme.lines_at_bank(1, FIRST, Period::default(), 10), *lines);
        let (since, before) = (lines[lines.len() / 3].at, lines[lines.len() * 2 / 3].at);
        let within = lines.iter().filter(|it| (since..before).contains(&it.at));
        assert!(self.scheme.lines_at_bank(1, FIRST, Period { since, before }, 10).iter().eq(within));
        let sums =
            [(lines[0].at.unwrap(), lines[0].amount), (world.now(), lines.iter().map(|it| it.amount).sum())];
        sums.into_iter().for_each(|(time, sum)| assert_eq!(south.balance_at(FIRST, time).wait(), Ok(sum)));
        let (mut listed, mut after) = (0, None);
        loop {
            let page = north.queued(POOR, after, Some(50)).wait().unwrap();
            (listed, after) = (listed + page.rows.len(), page.next);
            if !page.more {
                break;
            }
        }
        assert_eq!(listed, self.orders.iter().filter(|it| it.0.account == POOR).count());
    }
}

#[test]
fn nothing_traps_in_a_mix_of_every_operation() {
    for seed in 0..3 {
        let world = World::with_small_limits();
        let mut mix = Mix::new(&world, seed);
        world.advance(A_WHILE);
        mix.pay(500);
        let mut operations =
            Vec::from_iter((0..OPERATIONS).chain([(); 3].map(|()| mix.rng.u8(..OPERATIONS))));
        mix.rng.shuffle(&mut operations);
        operations.into_iter().for_each(|it| mix.step(it));
        mix.check();
        for (order, call) in mix.orders.iter().filter(|it| it.0.queue.is_none()) {
            let fate = call.poll().map(fate).unwrap_or_default();
            assert!(!fate.starts_with("refunded"), "seed {seed}: {} was {fate}", order.id);
        }
    }
}

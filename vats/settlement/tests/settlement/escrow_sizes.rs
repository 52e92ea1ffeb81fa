//! No size or history traps an escrow. Cranks have a hundredth of their usual limits here, and any trap fails a test.

use std::{collections::BTreeSet, time::Duration};

use crate::{lines::dated, recovery::*, *};

const KEPT: Duration = Duration::from_secs(2);

/// A busy escrow, with two ledgers beside it, and a small bank that has one settlement in each batch.
struct Scheme<'w> {
    market: Enrolled<'w>,
    small: Kernel,
    /// East, west, the small bank, and the two beside the escrow.
    ledgers: Vec<(Remote<'w, Ledger>, Ref<Teller>)>,
    random: fastrand::Rng,
    calls: Vec<(Settlement, Pending<'w, Status>)>,
}

impl<'w> Scheme<'w> {
    const FUNDS: i64 = 1_000_000;

    fn new(world: &'w World, seed: u64) -> Self {
        let (market, [small]) = (Enrolled::new(world), world.kernels());
        let mut ledgers = Vec::from_iter(market.ledgers.into_iter().zip(market.tellers));
        for (kernel, name) in [(small, "small"), (market.hub, "own"), (market.hub, "other")] {
            let ledger = world.deploy::<Ledger>(kernel, name, ledger::run, ());
            market.enrol(ledger, None);
            let mandate = ledger.mandate("hub", any_terms()).wait().unwrap();
            ledgers.push((ledger, market.escrow.connect(name, mandate).wait().unwrap()));
        }
        for (ledger, _) in &ledgers {
            ledger.open_accounts(10, 1, Self::FUNDS, None).wait().unwrap();
            ledger.keep_for(KEPT.as_millis() as u64).wait().unwrap();
        }
        market.escrow.keep_for(KEPT.as_millis() as u64).wait().unwrap();
        Self { market, small, ledgers, random: fastrand::Rng::with_seed(seed), calls: Vec::new() }
    }

    fn terms(&mut self, payer: usize, payee: usize) -> Settlement {
        let (world, random) = (self.market.world, &mut self.random);
        let id = format!("{:-<128}", dated(world, self.calls.len() as u32));
        let amount = if random.u8(..10) == 0 { 2 * Self::FUNDS } else { 1 };
        let legs =
            vec![Leg::new(self.ledgers[payer].1, 10, -amount), Leg::new(self.ledgers[payee].1, 10, amount)];
        Settlement {
            reference: Some("r".repeat(140)),
            note: Some(vec![7; 300].into()),
            timeout_ms: Some(random.u64(1000..40_000)),
            may_wait: random.u8(..4) == 0,
            id_per_payer: random.bool(),
            ..Settlement::new(id, legs)
        }
    }

    fn send(&mut self, terms: Settlement) {
        self.calls.push((terms.clone(), self.market.escrow.settle(terms)));
    }

    /// So many batches, each of which is taken before the next is sent.
    fn pay(&mut self, batches: usize, (payer, payee): (usize, usize)) {
        for _ in 0..batches {
            for nth in 0..24 {
                let terms = self.terms(payer, if nth == 0 { 2 } else { payee });
                self.send(terms);
            }
            self.market.world.run();
        }
    }

    /// Repeats one settlement from each of many batches, as its twin if that can be.
    fn repeat(&mut self) {
        let first = self.random.usize(..24);
        let earlier =
            Vec::from_iter(self.calls.iter().rev().skip(first).step_by(24).take(40).map(|it| it.0.clone()));
        earlier.into_iter().for_each(|it| self.send(Settlement { id_per_payer: !it.id_per_payer, ..it }));
    }

    /// Goes through every listing. Returns the outcomes' last cursor.
    fn read(&self) -> Cursor {
        let escrow = self.market.escrow;
        follow(|after| escrow.settlements(after, None).wait().unwrap().next);
        follow(|after| escrow.unfinished(after, None, None).wait().unwrap().next);
        follow(|after| escrow.unended("east", after, None).wait().unwrap().next);
        let mut counts = [0; 2];
        follow(|after| {
            let page = escrow.packed_commits(after, None).wait().unwrap();
            counts[0] += page.count as usize;
            page.more.then_some(page.next)
        });
        let mut last = None;
        follow(|after| {
            let page = escrow.outcomes(after, Some(1000), None).wait().unwrap();
            (counts[1], last) = (counts[1] + page.rows.len(), page.next.clone());
            page.next.filter(|_| page.more == Some(true))
        });
        assert_eq!(counts[0], counts[1]);
        last.unwrap()
    }

    /// Returns how many calls the escrow took.
    fn prune(&self) -> usize {
        let (end, world) = (self.read(), self.market.world);
        world.advance(2 * KEPT);
        let is_done = |_: &usize| {
            // An operator's calls take their time.
            world.advance(Duration::from_secs(2));
            self.market.escrow.prune(&end).wait().unwrap().done
        };
        (1..2000).find(is_done).expect("pruning comes to an end")
    }

    fn assert_settled(&self) {
        self.market.world.heal();
        self.market.world.advance(Duration::from_secs(120));
        assert!(self.calls.iter().all(|(_, call)| call.poll().is_some()));
        assert!(recovery(self.market.escrow).waits_for.is_empty());
        let funds = Vec::from_iter(self.ledgers.iter().map(|(ledger, _)| ledger.balance(10).wait().unwrap()));
        assert!(funds.iter().all(|it| (it.held, it.incoming) == (0, 0)), "{funds:?}");
        assert_eq!(funds.iter().map(|it| it.balance).sum::<i64>(), 5 * Self::FUNDS);
        assert_eq!(self.market.escrow.unfinished(None, None, None).wait().unwrap().rows, []);
        self.prune();
        assert_eq!(self.market.escrow.settlements(None, None).wait().unwrap().rows, []);
    }
}

fn follow<C>(mut next: impl FnMut(Option<C>) -> Option<C>) {
    let mut after = next(None);
    while after.is_some() {
        after = next(after);
    }
}

#[test]
fn no_mix_of_scattered_work_traps() {
    // From 13 on, they once found a message of ends, a slice of judging, a prune and a message of recalls.
    seeds((0..14).chain([20, 71, 135])).for_each(do_scattered_work);
}

fn do_scattered_work(seed: u64) {
    println!("seed {seed}");
    let world = World::with_small_limits();
    let mut scheme = Scheme::new(&world, seed);
    let (hub, others) = (scheme.market.hub, [scheme.market.banks[0], scheme.market.banks[1], scheme.small]);
    let mut backup = None;
    world.cut(hub, scheme.small);
    for _ in 0..24 {
        let kernel = [hub, others[0], others[1], others[2]][scheme.random.usize(..4)];
        match scheme.random.u8(..14) {
            0..3 => scheme.pay(25, (0, 1)),
            3 => scheme.pay(10, (3, 4)),
            4 => scheme.repeat(),
            5 => others.iter().filter(|_| scheme.random.bool()).for_each(|other| world.cut(hub, *other)),
            6 => world.heal(),
            7 => world.advance(Duration::from_millis(scheme.random.u64(..20_000))),
            8 => _ = scheme.read(),
            9 => (_, backup) = (scheme.prune(), None),
            10 => world.skew_clock(kernel, scheme.random.i64(-2000..2000)),
            11 => {
                for (terms, _) in scheme.calls.iter().step_by(48) {
                    scheme.market.escrow.cancel(&terms.id, None);
                }
            }
            _ => match backup.take() {
                None => backup = Some(back_up(&world, &[kernel])),
                Some(backup) => {
                    world.heal();
                    restore(&world, &backup)
                }
            },
        }
    }
    scheme.assert_settled();
}

#[test]
fn settlements_that_wait_for_a_ledger_take_nothing_from_later_prunes() {
    let world = World::with_small_limits();
    let mut scheme = Scheme::new(&world, 0);
    world.cut(scheme.market.hub, scheme.small);
    scheme.pay(20, (0, 2));
    world.advance(Duration::from_secs(41));
    scheme.prune();
    assert_eq!(scheme.prune(), 1);
    let sound = Settlement { id_per_payer: false, may_wait: false, ..scheme.terms(0, 1) };
    scheme.market.escrow.settle(&sound).wait().unwrap();
    scheme.prune();
    assert_eq!(scheme.market.outcome(&sound.id), None);
    scheme.assert_settled();
}

#[test]
fn a_report_of_wide_settlements_is_taken_in_slices() {
    let world = World::with_small_limits();
    let (market, [many, late]) = (Enrolled::new(&world), world.kernels());
    let connect = |nth: usize| {
        let name = format!("{nth:-<60}");
        let ledger = world.deploy::<Ledger>(if nth < 59 { many } else { late }, &name, ledger::run, ());
        ledger.open_accounts(1, 1, 0, None).wait().unwrap();
        let mandate = ledger.mandate("hub", any_terms()).wait().unwrap();
        Leg::new(market.escrow.connect(&name, mandate).wait().unwrap(), 1, 1)
    };
    let legs = Vec::from_iter([Leg::new(market.tellers[0], 1, -60)].into_iter().chain((0..60).map(connect)));
    let backup = back_up(&world, &[market.hub]);
    let ids = Vec::from_iter((0..16).map(|id| id.to_string()));
    for id in &ids {
        assert!(market.escrow.settle(Settlement::new(id, legs.clone())).wait().unwrap().applied);
    }
    world.cut(market.hub, late);
    restore(&world, &backup);
    world.heal();
    world.advance(A_WHILE);
    assert_eq!(recovery(market.escrow).waits_for, []);
    assert!(ids.iter().all(|id| market.escrow.status(id).wait().unwrap().unwrap().applied));
}

#[test]
fn a_listing_ends_with_the_tries_that_there_were_when_it_began() {
    let world = World::new();
    let market = Market::native(&world);
    world.cut(market.hub, market.banks[1]);
    let mut ids = (0..).map(|id: u32| id.to_string());
    let mut begin_more = || {
        ids.by_ref().take(5).for_each(|id| _ = market.settle(&id, 1));
        world.run();
    };
    begin_more();
    let (through, mut listed) =
        (market.escrow.last_try().wait().unwrap(), [BTreeSet::new(), BTreeSet::new()]);
    follow(|after| {
        let page = market.escrow.unfinished(after, Some(2), Some(through)).wait().unwrap();
        listed[0].extend(page.rows.into_iter().map(|it| it.id));
        begin_more();
        page.next.filter(|_| listed[0].len() < 100)
    });
    follow(|after| {
        let page = market.escrow.settlements(after, Some(2)).wait().unwrap();
        listed[1].extend(page.rows.into_iter().map(|it| it.id));
        begin_more();
        page.next.filter(|_| listed[1].len() < 100)
    });
    assert_eq!(listed.map(|it| it.len()), [5, 21]);
}

//! No answer of a ledger depends on whether it keeps a try in a batch or apart.

use std::time::Duration;

use fastrand::Rng;
use vatkeep_sdk::Bytes;
use vatkeep_settlement::wire::{self, End, Id, Item, Move, Owner, Share};

use crate::{
    conditions::{Conditions, ConditionsCalls},
    recovery::*,
    *,
};

const ACCOUNTS: u64 = 20;
const NAMES: [&str; 2] = ["one", "other"];

fn dated_id(world: &World, nth: u64) -> String {
    let digits = format!("{:012x}70008000{nth:012x}", world.now().0);
    [0..8, 8..12, 12..16, 16..20, 20..32].map(|group| &digits[group]).join("-")
}

/// Plays an escrow under two names, which keeps to no rule, and writes down all that the ledger says.
struct Player<'w> {
    world: &'w World,
    dice: Rng,
    ledger: Remote<'w, Ledger>,
    caller: Remote<'w, Conditions>,
    addresses: [String; 2],
    last: u64,
    sent: Vec<(u64, Share)>,
    open: [Vec<u64>; 2],
    heard: Vec<String>,
}

impl<'w> Player<'w> {
    fn new(world: &'w World, seed: u64) -> Self {
        let [bank, hub] = world.kernels();
        let ledger = world.deploy::<Ledger>(bank, "ledger", ledger::run, ());
        let caller = world.deploy::<Conditions>(hub, "caller", conditions::run, ());
        ledger.open_accounts(0, ACCOUNTS, OPENING, None).wait().unwrap();
        ledger.limit_account(1, Limits { day: Some(900), ..Limits::default() }).wait().unwrap();
        ledger.freeze(2, Some(Freeze::Debits)).wait().unwrap();
        let addresses = [bank.address_of("ledger"), hub.address_of("caller")];
        for name in NAMES {
            let mandate = ledger.mandate(name, Terms { limit: 40_000, ..any_terms() }).wait().unwrap();
            caller.knock(&addresses[0], name, Some(mandate)).wait().unwrap();
        }
        let (last, sent, open, heard) = Default::default();
        Self { world, dice: Rng::with_seed(seed), ledger, caller, addresses, last, sent, open, heard }
    }

    fn hear(&mut self, answer: impl std::fmt::Debug) {
        self.heard.push(format!("{answer:?}"));
    }

    fn earlier(&mut self) -> Option<(u64, Share)> {
        self.dice.choice(&self.sent).cloned()
    }

    fn share(&mut self) -> Share {
        let id = match self.dice.u8(..20) {
            0 if let Some((_, share)) = self.earlier() => return share,
            1..5 => format!("invoice {}", self.last),
            _ => dated_id(self.world, self.last),
        };
        let (dice, side) =
            (&mut self.dice, |ledger: &str, account| Some(Side { ledger: ledger.into(), account }));
        let legs = 0..if dice.u8(..8) == 0 { dice.u32(2..6) } else { 1 };
        Share {
            id: Id::of(&id),
            moves: legs
                .map(|leg| Move { leg, account: dice.u64(..=ACCOUNTS), amount: dice.i64(-200..200) })
                .collect(),
            leg_count: 6,
            named: dice.bool().then(|| "süd".into()),
            payer: side("north", dice.u64(..)),
            payee: side("west", dice.u64(..)),
            reference: dice.bool().then(|| "x".repeat(dice.usize(..140))),
            sealed: vec![dice.u8(..); if dice.u8(..50) == 0 { 5000 } else { dice.usize(..200) }].into(),
        }
    }

    /// One of the latest tries that the ledger holds.
    fn held_again(&mut self, side: usize) -> Option<u64> {
        let from = self.last.saturating_sub(200);
        let survey = self.caller.survey(&self.addresses[0], NAMES[side], from, Vec::new());
        let holds = survey.wait().ok()?.1;
        self.dice.choice(holds).filter(|number| self.open[side].contains(number))
    }

    fn reserve(&mut self, side: usize) -> Item<'static> {
        self.last += if self.dice.u16(..300) == 0 { 1 << 33 } else { 2 * self.dice.u64(1..4) };
        // One that was put off comes late, and one that is held may come again.
        let number = match self.dice.u8(..30) {
            0 if let Some((number, _)) = self
                .earlier()
                .filter(|it| it.0 % 2 == 0 && !self.sent.iter().any(|other| other.0 == it.0 - 1)) =>
            {
                number - 1
            }
            1 if let Some(number) = self.held_again(side) => number,
            _ => self.last,
        };
        let (share, timeout_ms) =
            (self.share(), (self.dice.u8(..20) > 0).then(|| 1000 * self.dice.u64(1..4)));
        self.sent.push((number, share.clone()));
        if !self.open[side].contains(&number) {
            self.open[side].push(number);
        }
        Item::Reserve {
            number,
            share,
            timeout_ms,
            is_firm: true,
            may_wait: self.dice.u8(..20) == 0,
            memo: &[],
        }
    }

    fn end(&mut self, side: usize) -> Item<'static> {
        let end = [End::Refunded, End::Dropped].get(self.dice.usize(..12)).copied().unwrap_or(End::Committed);
        let (open, tag) = (self.open[side].len(), self.dice.u64(..).to_le_bytes());
        let (number, share) = match (self.dice.u8(..12), self.earlier()) {
            (0, Some((number, Share { id, moves, .. }))) => {
                let owner =
                    Owner { escrow: "stranger".into(), attempt: Some((self.addresses[1].clone(), number)) };
                let terms = moves.iter().map(|it| (it.account, it.amount)).collect();
                return Item::Recall { owner, id, leg_count: 6, terms };
            }
            (1, Some((number, share))) => (number, Some(share)),
            _ if open == 0 => (self.last, None),
            _ => (self.open[side].remove(self.dice.usize(..open.min(40))), None),
        };
        Item::End { number, end, tag, share, note: &[] }
    }

    /// So many in ten of its items are reserves.
    fn send(&mut self, side: usize, items: usize, reserves: u8) {
        let mut batch = Vec::new();
        for _ in 0..items {
            let item = if self.dice.u8(..10) < reserves { self.reserve(side) } else { self.end(side) };
            let is_repeated = matches!(item, Item::End { .. }) && self.dice.u8(..30) == 0;
            (0..1 + usize::from(is_repeated)).for_each(|_| wire::append(&mut batch, &item));
        }
        let answer = self
            .caller
            .call::<Option<Bytes>>("exchange", (&self.addresses[0], NAMES[side], Bytes::from(batch)));
        let answer = answer.wait().unwrap_or_else(|error| Some(error.data().expect("it has objections")));
        self.hear(answer);
        self.world.advance(Duration::from_millis(self.dice.u64(..3)));
    }

    fn look(&mut self) {
        let (after, limit) = (self.earlier().map_or(0, |it| it.0), Some(self.dice.usize(20..200)));
        let numbers = Vec::from_iter((0..30).filter_map(|_| Some(self.earlier()?.0)));
        for name in NAMES {
            self.hear(self.caller.survey(&self.addresses[0], name, after, &numbers).wait());
        }
        let holds = |after| self.ledger.holds(after, limit).wait().unwrap();
        let holds = Vec::from_iter(std::iter::successors(Some(holds(None)), |it| {
            Some(holds(Some(it.next.clone()?)))
        }));
        let lines = |after| self.ledger.statement(after, limit).wait().unwrap();
        let next = |it: &Page<Entry, Cursor>| (it.more == Some(true)).then(|| lines(it.next.clone()));
        let lines = Vec::from_iter(std::iter::successors(Some(lines(None)), next));
        let through = self.dice.choice(&lines).unwrap().next.clone().unwrap();
        self.hear((
            holds,
            lines,
            self.ledger.balances(None, None).wait(),
            self.ledger.mandates(None, None).wait(),
        ));
        while !self.ledger.prune(&through).wait().unwrap().done {}
        self.hear((self.ledger.summary().wait(), self.ledger.controls(1).wait()));
    }

    fn play(mut self) -> Vec<String> {
        for round in 0..60 {
            let (side, items) = (self.dice.usize(..2), *self.dice.choice(&[1, 1, 2, 3, 8, 30, 300]).unwrap());
            let reserves = *self.dice.choice(&[0, 5, 10]).unwrap();
            self.send(side, items, reserves);
            if round % 15 == 14 {
                self.look();
            }
        }
        // More batches are open than a tip lists.
        (0..80).for_each(|_| self.send(0, 4, 10));
        self.look();
        for side in 0..2 {
            while !self.open[side].is_empty() {
                let items = self.dice.usize(1..30);
                self.send(side, items, 0);
            }
        }
        assert_eq!(self.ledger.summary().wait().unwrap().open_holds, 0);
        self.ledger.keep_for(0).wait().unwrap();
        self.look();
        (0..5).for_each(|_| self.send(0, 100, 7));
        self.hear(self.ledger.statement(None, None).wait());
        self.heard
    }
}

#[test]
fn a_ledger_says_the_same_however_it_keeps_its_tries() {
    for seed in 0..4 {
        let [apart, others @ ..] =
            [Layout::Apart, Layout::Usual, Layout::Batched, Layout::Random].map(|layout| {
                layout.choose();
                let world = World::new();
                (layout, Player::new(&world, seed).play())
            });
        for (layout, heard) in others {
            assert_eq!(heard.len(), apart.1.len());
            let difference = heard.iter().zip(&apart.1).enumerate().find(|(_, (own, other))| own != other);
            assert_eq!(difference, None, "{layout:?}, seed {seed}");
        }
    }
}

#[test]
fn nothing_pays_twice_after_a_prune_and_a_restore_though_an_open_try_keeps_its_batch() {
    for lost in 0..3 {
        let world = World::new();
        let market = Enrolled::new(&world);
        let (bank, _, north) = market.another_ledger("north", 1);
        let northward = Market { tellers: [market.tellers[0], north], ..*market };
        let id = |nth| if nth % 5 == 0 { format!("invoice {nth}") } else { dated_id(&world, nth) };
        let ids = Vec::from_iter((0..300).map(id));
        world.cut(market.hub, bank);
        let settle = |market: &Market<'_>, ids: &[String]| {
            let pending = Vec::from_iter(ids.iter().map(|id| market.settle(id, 1)));
            Vec::from_iter(pending.into_iter().map(|it| it.wait().map(|it| it.applied)))
        };
        let slow = Settlement { timeout_ms: Some(3_600_000), ..northward.swap("slow", 7) };
        let early = Vec::from_iter(ids[..20].iter().map(|id| market.settle(id, 1)));
        let slow = market.escrow.settle(slow);
        assert!(settle(&market, &ids[20..]).into_iter().all(|it| it == Ok(true)));
        assert!(early.into_iter().all(|it| it.wait().unwrap().applied));
        world.advance(A_WHILE);
        market.prune_all();
        assert_eq!((market.open_holds(0), slow.poll().is_none()), (1, true));

        let spare = market.spare();
        restore(&world, &back_up(&world, &[[market.hub, market.banks[0], market.banks[1]][lost]]));
        world.heal();
        world.advance(A_WHILE);
        let balances = market.balances();
        assert!([[693, 1300], [700, 1300]].contains(&balances), "{balances:?}");
        for market in [&spare, &market] {
            settle(market, &ids);
        }
        market.pay("new", 5);
        assert_eq!((market.balances(), market.open_holds(0)), ([balances[0] - 5, 1305], 0));
    }
}

#[test]
fn a_full_disk_takes_every_end_of_a_batch_though_some_of_its_tries_stay_open() {
    let world = World::new();
    let market = Market::native(&world);
    let (bank, _, north) = market.another_ledger("north", 1);
    let northward = Market { tellers: [market.tellers[0], north], ..market };
    world.cut(market.hub, bank);
    world.cut(market.hub, market.banks[1]);
    let settle = |nth: u64| {
        [&northward, &market][usize::from(!nth.is_multiple_of(9))].settle(&dated_id(&world, nth), 1)
    };
    let settling = Vec::from_iter((0..900).map(settle));
    world.run();
    assert_eq!(market.open_holds(0), 900);
    world.set_disk_full(market.banks[0], true);
    world.heal();
    world.cut(market.hub, bank);
    world.advance(Duration::from_secs(1));
    assert_eq!(settling.iter().filter(|it| it.poll().is_some()).count(), 800);
    world.heal();
    assert!(settling.into_iter().all(|it| it.wait().unwrap().applied));
    let later = Vec::from_iter((900..910).map(settle));
    assert!(later.into_iter().all(|it| !it.wait().is_ok_and(|it| it.outcome == Outcome::Committed)));
    world.set_disk_full(market.banks[0], false);
    assert_eq!(market.balances(), [100, 1800]);
}

#[test]
fn holds_of_0_7_end_beside_batches_and_that_version_cannot_come_back() {
    let world = sandboxed();
    let market = Market::new(&world, ESCROW_0_7, LEDGER_0_7);
    let send = |ids: std::ops::Range<u32>| Vec::from_iter(ids.map(|id| market.settle(&id.to_string(), 1)));
    assert!(send(0..50).into_iter().all(|it| it.wait().unwrap().applied));
    let cursor = market.ledgers[0].statement(None, Some(20)).wait().unwrap().next;
    world.cut(market.hub, market.banks[1]);
    let mut settling = send(50..100);
    world.run();
    market.upgrade(1);
    settling.extend(send(100..200));
    world.run();
    let holds = market.ledgers[0].holds(None, None).wait().unwrap().rows;
    assert!(holds.iter().map(|it| it.id.parse::<u32>().unwrap()).eq(50..200));
    world.heal();
    assert!(settling.into_iter().all(|it| it.wait().unwrap().outcome == Outcome::Committed));
    let refusal = world.upgrade(market.banks[0], "ledger", LEDGER_0_7, ()).unwrap_err();
    assert!(refusal.message().contains("the new code"), "{refusal}");
    let lines = market.ledgers[0].statement(cursor, None).wait().unwrap().rows;
    assert!(lines.iter().map(|it| OPENING - it.balance.unwrap()).eq(18..=200));
    market.assert_nothing_frozen();
}

#[test]
fn a_full_disk_takes_every_end_whatever_its_lines_say() {
    for (id_bytes, reference_bytes, name_bytes) in [(128, 0, 1), (36, 140, 1), (128, 140, 64), (90, 0, 64)] {
        let world = World::new();
        let market = Market::native(&world);
        let (bank, _, payee) = market.another_ledger(&"n".repeat(name_bytes), 1 << 60);
        world.cut(market.hub, bank);
        let settle = |nth: u64| {
            let legs = vec![Leg::new(market.tellers[0], 1, -1), Leg::new(payee, 1 << 60, 1)];
            let reference = Some("r".repeat(reference_bytes));
            market
                .escrow
                .settle(Settlement { reference, ..Settlement::new(format!("{nth:id_bytes$}"), legs) })
        };
        let settling = Vec::from_iter((0..400).map(settle));
        world.run();
        assert_eq!(market.open_holds(0), 400);
        world.set_disk_full(market.banks[0], true);
        world.heal();
        world.advance(Duration::from_secs(5));
        let applied = settling.iter().filter(|it| it.poll().is_some_and(|it| it.unwrap().applied));
        assert_eq!(applied.count(), 400, "{id_bytes} {reference_bytes} {name_bytes}");
        world.set_disk_full(market.banks[0], false);
        assert_eq!(market.balances()[0], OPENING - 400);
    }
}

#[test]
fn a_full_disk_takes_a_commit_of_any_number_of_lines() {
    for (count, amount) in [(999, 1), (999, -(1 << 40)), (500, 1 << 50), (101, -1), (100, -(1 << 40))] {
        let world = World::new();
        let market = Market::native(&world);
        let (bank, ledger, teller) = market.another_ledger("north", 1 << 60);
        ledger.open_accounts(1 << 61, count, 1 << 50, None).wait().unwrap();
        market.ledgers[0].open_accounts(9, 1, 0, Some(true)).wait().unwrap();
        world.cut(market.hub, market.banks[0]);
        let lines = (0..count).map(|nth| Leg::new(teller, (1 << 61) + nth, amount));
        let legs = lines.chain([Leg::new(market.tellers[0], 9, -amount * count as i64)]).collect();
        let settling = market.escrow.settle(Settlement::new("wages", legs));
        world.run();
        world.set_disk_full(bank, true);
        world.heal();
        world.advance(Duration::from_secs(5));
        let outcome = settling.poll().map(|it| it.unwrap().outcome);
        assert_eq!(outcome, Some(Outcome::Committed), "{count} lines of {amount} stay on hold");
    }
}

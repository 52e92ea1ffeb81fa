//! Seeded runs that restore any kernels at any step, follow the manual, and check the books.

use std::{collections::BTreeMap, time::Duration};

use fastrand::Rng;
use vatkeep_sdk::Error;
use vatkeep_testkit::Backup;

use super::{
    conditions::{Conditions, ConditionsCalls},
    *,
};

const SEEDS: u64 = 300;
/// The first is on the escrow's kernel.
const LEDGERS: [&str; 3] = ["north", "east", "west"];

/// A leg's place, ledger, account and amount.
type Line = (u32, usize, u64, i64);

/// An ID, one of its legs, and how many it has.
type Lost = (String, Line, u32);

fn account_at(is_direct: bool, ledger: usize, account: u64) -> u64 {
    if is_direct { 10 * ledger as u64 + account % 10 } else { account }
}

fn each_of(id: &str, legs: &[Line]) -> Vec<Lost> {
    legs.iter().map(|line| (id.to_owned(), *line, legs.len() as u32)).collect()
}

/// Some legs of one ID, and how many the ledgers say that there are.
#[derive(Clone, Default, Debug)]
struct Legs(Vec<Line>, Option<u32>);

impl Legs {
    fn add(&mut self, line: Line, count: Option<u32>) {
        self.0.push(line);
        self.1 = self.1.max(count);
    }

    fn add_up(&self) -> bool {
        self.0.iter().map(|line| line.3).sum::<i64>() == 0 && self.0.len() >= self.1.unwrap_or(0) as usize
    }

    /// Step 3 of the manual, for these lines of an ID that `outcomes` lacks: the holds to commit, unless only its
    /// client can say. `all` has its holds too.
    fn to_commit(&self, all: &Self) -> Option<Vec<Line>> {
        if self.0.is_empty() || self.1.is_some() && self.add_up() {
            return Some(Vec::new());
        }
        (!self.add_up() && all.add_up()).then(|| all.0.clone())
    }
}

struct Model<'w> {
    world: &'w World,
    dice: Rng,
    kernels: [Kernel; 3],
    escrow: Remote<'w, Escrow>,
    ledgers: [Remote<'w, Ledger>; 3],
    keepers: [Remote<'w, Conditions>; 2],
    tellers: [Ref<Teller>; 3],
    backups: [Vec<Backup>; 3],
    /// The legs name mandates that were never connected, and so a pair of them states no count. Each ledger then has accounts of its
    /// own, by which a client knows a leg's ledger.
    is_direct: bool,
    is_cut: bool,
    escrow_was_restored: bool,
    /// The clients' own records.
    asked: Vec<(String, Vec<Line>)>,
}

impl<'w> Model<'w> {
    fn new(world: &'w World, seed: u64, is_direct: bool) -> Self {
        let kernels: [Kernel; 3] = world.kernels();
        let escrow = world.deploy::<Escrow>(kernels[0], "escrow", escrow::run, ());
        let ledgers = kernels.map(|kernel| world.deploy::<Ledger>(kernel, "ledger", ledger::run, ()));
        for (place, ledger) in ledgers.into_iter().enumerate() {
            ledger.open_accounts(account_at(is_direct, place, 1), 2, OPENING, None).wait().unwrap();
        }
        Self {
            keepers: [0, 1].map(|place| world.deploy(kernels[place], "keeper", conditions::run, ())),
            tellers: connect(escrow, ledgers, is_direct),
            is_direct,
            backups: kernels.map(|kernel| vec![world.backup(kernel)]),
            dice: Rng::with_seed(seed),
            is_cut: false,
            escrow_was_restored: false,
            asked: Vec::new(),
            world,
            kernels,
            escrow,
            ledgers,
        }
    }

    fn new_legs(&mut self) -> Vec<(usize, u64, i64)> {
        let (one, other) = (self.dice.i64(1..500), self.dice.i64(1..500));
        let amounts = [vec![-one, one], vec![-one - other, one, other], vec![-one, one, -other, other]];
        let amounts = &amounts[self.dice.usize(..3)];
        amounts.iter().map(|&amount| (self.dice.usize(..3), self.dice.u64(1..=2), amount)).collect()
    }

    fn submit(&mut self) {
        let (mut id, mut legs) = (self.asked.len().to_string(), self.new_legs());
        if !self.asked.is_empty() && self.dice.bool() {
            let earlier = &self.asked[self.dice.usize(..self.asked.len())];
            (id, legs) = (earlier.0.clone(), earlier.1.iter().map(|it| (it.1, it.2, it.3)).collect());
            match self.dice.u8(..7) {
                0 => legs.reverse(),
                // With no count, not even its client could say which try was paid.
                1 | 3 if self.is_direct => {}
                1 => legs.extend(legs.clone()),
                2 => legs[1].0 = (legs[1].0 + 1) % 3,
                3 if legs[0].2 + legs[1].2 == 0 => legs.truncate(2),
                _ => {}
            }
        }
        legs.iter_mut().for_each(|leg| leg.1 = account_at(self.is_direct, leg.0, leg.1));
        let keeper = self.keepers[usize::from(!self.is_cut && self.dice.bool())];
        let when = (self.dice.u8(..3) == 0)
            .then(|| self.keepers[0].open_at(keeper.itself().wait().unwrap()).wait().unwrap().0);
        let timeout_ms = Some([1000, 600_000][self.dice.usize(..2)]);
        let given =
            legs.iter().map(|&(ledger, account, amount)| Leg::new(self.tellers[ledger], account, amount));
        self.escrow.settle(Settlement { when, timeout_ms, ..Settlement::new(&id, given.collect()) });
        self.asked.push((id, (0..).zip(legs).map(|(place, it)| (place, it.0, it.1, it.2)).collect()));
    }

    fn act(&mut self) {
        let (place, keeper) = (self.dice.usize(..3), self.keepers[self.dice.usize(..2)]);
        match self.dice.u8(..13) {
            0..4 => self.submit(),
            4..7 => self.backups[place].push(self.world.backup(self.kernels[place])),
            7 => _ = keeper.refuse(),
            8 | 9 => _ = keeper.fulfil(Vec::new()),
            10 => {
                self.world.cut(self.kernels[0], self.kernels[place.max(1)]);
                self.is_cut = true;
            }
            11 => self.heal(),
            _ => self.world.advance(Duration::from_secs(2)),
        }
        (0..self.dice.u8(..8)).for_each(|_| _ = self.world.step());
    }

    fn heal(&mut self) {
        self.world.heal();
        self.is_cut = false;
    }

    /// Returns which kernels went back.
    fn restore_some(&mut self) -> [bool; 3] {
        let chosen = self.dice.u8(1..8);
        if chosen < 3 && self.dice.bool() {
            return self.resume(usize::from(chosen - 1));
        }
        let restored = [0, 1, 2].map(|place| chosen >> place & 1 == 1);
        for place in (0..3).filter(|&place| restored[place]) {
            let backups = &mut self.backups[place];
            backups.truncate(self.dice.usize(1..=backups.len()));
            self.world.restore(self.kernels[place], backups.last().unwrap());
        }
        self.escrow_was_restored |= restored[0];
        self.heal();
        restored
    }

    /// A restore with no new incarnation, which takes a backup that no peer has seen past.
    fn resume(&mut self, place: usize) -> [bool; 3] {
        self.heal();
        self.world.resume_from(self.kernels[place], &self.world.backup(self.kernels[place]));
        self.escrow_was_restored |= place == 0;
        [0, 1, 2].map(|other| other == place)
    }

    fn applied(&self) -> BTreeMap<String, Legs> {
        let mut applied = BTreeMap::<_, Legs>::new();
        for (place, ledger) in self.ledgers.into_iter().enumerate() {
            for Entry { id, leg, legs, account, amount, .. } in statement(ledger) {
                if let Some((id, leg)) = id.zip(leg) {
                    applied.entry(id).or_default().add((leg, place, account, amount), legs);
                }
            }
        }
        applied
    }

    fn outcomes(&self, wanted: Outcome) -> BTreeMap<String, Vec<Line>> {
        let line = |Posting { leg, ledger, account, amount }| {
            let place = LEDGERS.iter().position(|name| ledger == Label::Connected((*name).to_owned()));
            (leg, place.unwrap_or(account as usize / 10), account, amount)
        };
        let rows = self.escrow.outcomes(None, Some(1000), None).wait().unwrap().rows;
        let rows = rows.into_iter().filter(|row| row.outcome == wanted);
        rows.map(|row| (row.id, row.legs.into_iter().map(line).collect())).collect()
    }

    /// Holds whose escrow was lost, by ID and number.
    fn orphans(&self) -> BTreeMap<String, Vec<(u64, Line, Option<u32>)>> {
        let mut orphans = BTreeMap::<_, Vec<_>>::new();
        for (place, ledger) in self.ledgers.into_iter().enumerate() {
            for OpenHold { hold, id, leg, legs, account, amount, .. } in
                ledger.in_doubt(None, None).wait().unwrap().rows
            {
                orphans.entry(id).or_default().push((hold, (leg, place, account, amount), legs));
            }
        }
        orphans
    }

    /// What `adjust` is short of funds for comes back.
    fn adjust(&self, legs: Vec<Lost>) -> Vec<Lost> {
        let name = Some(self.escrow.name().wait().unwrap());
        let (credits, debits): (Vec<_>, Vec<_>) = legs.into_iter().partition(|(_, line, _)| line.3 > 0);
        let is_short = |(id, (leg, ledger, account, amount), count): &Lost| {
            let mandate = Some("hub".to_owned());
            let answer = self.ledgers[*ledger]
                .adjust(id, leg, account, amount, "lost", &name, mandate, Some(*count))
                .wait();
            answer.is_err_and(|error| {
                // Its commit is on its way.
                assert!(
                    error.message().contains("insufficient") || error.message().contains("on hold"),
                    "{error}"
                );
                error.message().contains("insufficient")
            })
        };
        credits.into_iter().chain(debits).filter(is_short).collect()
    }

    /// The legs of an ID that the statements list as not adding up, as its client has them. `known` has
    /// those on hold too.
    fn ask_the_client(
        &self,
        id: &str,
        Legs(paid, count): &Legs,
        known: &[Line],
        restored: [bool; 3],
    ) -> Vec<Line> {
        assert!(self.escrow_was_restored, "`{id}` lacks legs, and the escrow has forgotten nothing");
        let fits = |legs: &&Vec<Line>| {
            count.is_none_or(|count| count as usize == legs.len())
                && paid.iter().all(|line| legs.contains(line))
                && legs.iter().all(|line| known.contains(line) || restored[line.1])
        };
        let legs = self.asked.iter().filter(|(other, _)| other == id).map(|(_, legs)| legs).find(fits);
        legs.unwrap_or_else(|| panic!("`{id}` has {known:?}, and no restore explains that: {:?}", self.asked))
            .clone()
    }

    fn is_committed(&self, id: &str) -> bool {
        self.escrow.status(id).wait().unwrap().is_some_and(|status| status.outcome == Outcome::Committed)
    }

    fn doubts(&self) -> Vec<Doubt> {
        self.escrow.in_doubt(None, None).wait().unwrap().rows
    }

    /// The escrow takes only the ruling that is right.
    fn resolve_at_the_escrow(&self) -> Result<(), Error> {
        let resolve = |doubt: Doubt| {
            let rule = |decision: Decision| self.escrow.resolve(&doubt.id, doubt.leg, decision, "-").wait();
            loop {
                let Err(refusal) = rule(Decision::Release) else { return Ok(()) };
                let Some((_, text)) = refusal.message().split_once("no connected ledger has leg ") else {
                    break;
                };
                let mut numbers = text.split(|c: char| !c.is_ascii_digit()).flat_map(str::parse::<u64>);
                let (leg, number) = (numbers.next().unwrap(), numbers.next().unwrap());
                let listed =
                    self.doubts().into_iter().find(|it| it.id == doubt.id && u64::from(it.leg) == leg);
                let name = LEDGERS[listed.unwrap().account as usize / 10].to_owned();
                self.escrow.identify(number, Some(name)).wait().unwrap();
            }
            rule(Decision::Commit).map(drop)
        };
        self.doubts().into_iter().map(resolve).fold(Ok(()), Result::and)
    }

    /// "After an in-doubt settlement" in docs/operations.md. Clients carry on meanwhile. Returns whether it
    /// reached the end.
    fn follow_the_manual(&mut self, restored: [bool; 3]) -> bool {
        self.tellers = connect(self.escrow, self.ledgers, self.is_direct);
        (0..self.dice.u8(..3)).for_each(|_| self.submit());
        self.world.advance(Duration::from_secs(2));

        // It may ask that the ledgers be put right first.
        let applied = self.applied();
        for Doubt { id, leg, decision, .. } in self.doubts() {
            if let Some(decision) = decision.or(applied.contains_key(&id).then_some(Decision::Commit)) {
                _ = self.escrow.resolve(id, leg, decision, "-").wait();
            }
        }
        let mut releases = Vec::new();
        let (committed, applied) = (self.outcomes(Outcome::Committed), self.applied());
        let mut lost: Vec<_> = committed.iter().flat_map(|(id, legs)| each_of(id, legs)).collect();
        for (id, holds) in self.orphans() {
            let paid = applied.get(&id).cloned().unwrap_or_default();
            let mut all = paid.clone();
            holds.iter().for_each(|&(_, line, count)| all.add(line, count));
            let whole = match committed.get(&id) {
                Some(legs) => legs.clone(),
                None => {
                    paid.to_commit(&all).unwrap_or_else(|| self.ask_the_client(&id, &paid, &all.0, restored))
                }
            };
            for (hold, line, count) in holds {
                let is_its = whole.contains(&line) && count.is_none_or(|count| count == whole.len() as u32);
                let decision = if is_its { Decision::Commit } else { Decision::Release };
                if whole.is_empty() && paid.0.is_empty() && !restored[line.1] {
                    releases.push((line.1, hold));
                } else {
                    self.ledgers[line.1].resolve(hold, decision, "-").wait().unwrap();
                }
            }
        }
        lost = self.adjust(lost);
        self.world.run();
        for (id, mut known) in self.applied() {
            known.0.extend(lost.iter().filter(|(other, ..)| *other == id).map(|(_, line, _)| line));
            let is_vouched_for = known.1.is_some() || self.is_committed(&id);
            if !known.add_up() || !is_vouched_for && self.escrow_was_restored {
                lost.extend(each_of(&id, &self.ask_the_client(&id, &known, &known.0, restored)));
            }
        }
        if let Some((id, debit, _)) = self.adjust(lost).pop() {
            // It spent what it got from a settlement that every kernel has lost. It stays listed, and its ledger closed.
            let applied = self.applied();
            let paid_in = |line: &Line| (line.1, line.2) == (debit.1, debit.2) && line.3 > 0;
            let is_gone = |(id, legs): &(String, Vec<Line>)| {
                legs.iter().any(paid_in)
                    && !applied.contains_key(id)
                    && legs.iter().all(|line| restored[line.1])
            };
            assert!(self.escrow_was_restored && self.asked.iter().any(is_gone) && !applied[&id].add_up());
            return false;
        }
        self.escrow.reconciled().wait().unwrap();
        self.resolve_at_the_escrow().unwrap();
        for (ledger, hold) in releases {
            self.ledgers[ledger].resolve(hold, Decision::Release, "-").wait().unwrap();
        }
        _ = self.ledgers.map(|ledger| ledger.reopen().wait().unwrap());
        true
    }

    fn check_books(&self) {
        self.world.advance(Duration::from_secs(2));
        let (mut total, mut holds, applied) = (0, Vec::new(), self.applied());
        for ledger in self.ledgers {
            let gain = ledger.summary().wait().unwrap().total - i128::from(2 * OPENING);
            let positions = ledger.mandates(None, None).wait().unwrap().rows;
            assert_eq!(positions.iter().map(|position| position.net).sum::<i128>(), gain);
            holds.extend(ledger.holds(None, None).wait().unwrap().rows);
            total += gain;
        }
        assert_eq!(total, 0, "{applied:?}");
        for (id, Legs(paid, _)) in &applied {
            let asked = self.asked.iter().filter(|(other, _)| other == id).map(|(_, legs)| legs);
            let whole: Vec<_> = asked.filter(|legs| legs.iter().all(|line| paid.contains(line))).collect();
            assert!(
                paid.iter().all(|line| whole.iter().any(|legs| legs.contains(line))),
                "`{id}` has {paid:?}"
            );
        }
        let is_paid = |id: &String, legs: &[Line]| {
            let count = |line| {
                applied.get(id).into_iter().flat_map(|paid| &paid.0).filter(|other| *other == line).count()
            };
            legs.iter().all(|line| count(line) == 1)
        };
        for (id, legs) in self.outcomes(Outcome::Committed) {
            assert!(is_paid(&id, &legs), "`{id}` is committed as {legs:?}: {applied:?}");
        }
        for (id, legs) in self.outcomes(Outcome::Refunded) {
            let is_part_of_another = applied.get(&id).is_some_and(|paid| paid.0.len() > legs.len());
            assert!(!is_paid(&id, &legs) || is_part_of_another, "`{id}` is refunded: {applied:?}");
        }
        for status in self.escrow.settlements(None, None).wait().unwrap().rows {
            let held = holds.iter().filter(|hold| hold.id == status.id && !hold.escrow_lost);
            let amounts: Vec<_> = held.map(|hold| hold.amount).collect();
            assert!(!status.funded || !amounts.is_empty() && amounts.iter().sum::<i64>() == 0, "{status:?}");
        }
    }
}

/// Returns what legs name.
fn connect(
    escrow: Remote<'_, Escrow>,
    ledgers: [Remote<'_, Ledger>; 3],
    is_direct: bool,
) -> [Ref<Teller>; 3] {
    [0, 1, 2].map(|place| {
        let mandate = |name: &str| ledgers[place].mandate(name, any_terms()).wait().unwrap();
        let teller = escrow.connect(LEDGERS[place], mandate("hub")).wait().unwrap();
        if is_direct { mandate("direct").cast() } else { teller }
    })
}

#[test]
fn after_any_restores_the_manual_conserves_money_or_lists_what_is_missing() {
    run_seeds(false);
}

#[test]
fn so_it_does_for_direct_legs() {
    run_seeds(true);
}

/// `VATKEEP_SEEDS=10000` runs more.
fn run_seeds(is_direct: bool) {
    'seeds: for seed in 0..std::env::var("VATKEEP_SEEDS").map_or(SEEDS, |count| count.parse().unwrap()) {
        println!("seed {seed}");
        let world = World::new();
        let mut model = Model::new(&world, seed, is_direct);
        for _ in 0..3 {
            (0..model.dice.u8(..25)).for_each(|_| model.act());
            let restored = model.restore_some();
            if !model.follow_the_manual(restored) {
                continue 'seeds;
            }
            model.check_books();
        }
        world.advance(Duration::from_secs(2 * 3600));
        assert!(model.follow_the_manual([false; 3]));
        world.advance(Duration::from_secs(2 * 3600));
        model.check_books();
        for (kernel, ledger) in model.kernels.into_iter().zip(model.ledgers) {
            assert_eq!(ledger.holds(None, None).wait().unwrap().rows, []);
            assert_eq!((world.status(kernel).alarms, world.suspended_calls(kernel)), (vec![], vec![]));
        }
    }
}

#[test]
fn the_manual_does_not_take_half_of_an_exchange_with_direct_legs_for_the_whole() {
    let world = sandboxed();
    let market = Market::direct(&world, escrow_0_4(), ledger_0_4());
    let Market { hub, banks, ledgers, tellers, .. } = market;
    let backup = world.backup(hub);
    world.cut(hub, banks[0]);
    let legs = tellers.into_iter().flat_map(|teller| [Leg::new(teller, 1, -5), Leg::new(teller, 2, 5)]);
    market.escrow.settle(Settlement::new("x", legs.collect()));
    world.run();
    world.heal();
    world.cut(hub, banks[1]);
    world.advance(Duration::from_secs(2));
    world.restore(hub, &backup);
    world.heal();
    world.run();

    let mut paid = Legs::default();
    for entry in statement(ledgers[0]).into_iter().filter(|entry| entry.id.is_some()) {
        paid.add((entry.leg.unwrap(), 0, entry.account, entry.amount), entry.legs);
    }
    let mut all = paid.clone();
    for hold in ledgers[1].in_doubt(None, None).wait().unwrap().rows {
        all.add((hold.leg, 1, hold.account, hold.amount), hold.legs);
    }
    assert_eq!((paid.0.len(), all.0.len(), paid.to_commit(&all)), (2, 4, None));
}

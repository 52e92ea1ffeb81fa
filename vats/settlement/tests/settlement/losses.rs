//! Random runs in which kernels lose their disks at any step, while clients repeat IDs at any escrow.
//!
//! `SEEDS=FIRST..END` runs others.

use std::{collections::BTreeMap, time::Duration};

use fastrand::Rng;
use vatkeep_settlement::escrow::WaitUntil;
use vatkeep_testkit::Backup;

use crate::{recovery::*, *};

const IDS: usize = 24;
/// The IDs from this one on have a `when`.
const DEALS: usize = 18;

#[derive(Clone, Copy, PartialEq, Debug)]
enum Losses {
    /// Each waits until all have recovered. Every answer stands, no account is overdrawn, and no operator acts.
    InTurn,
    /// Any overlap, but the first ledger is never lost or cut off, and has a leg of everything.
    /// Every answer that says `applied` stands.
    SparingOne,
    /// A settlement that all its parties forget is undone, but everywhere.
    Any,
}

struct Run<'w> {
    world: &'w World,
    rng: Rng,
    losses: Losses,
    /// The directory's is the first, and then come the ledgers'.
    kernels: Vec<Kernel>,
    backups: Vec<Vec<Backup>>,
    ledgers: Vec<Remote<'w, Ledger>>,
    /// Each with the place of its kernel, and its tellers.
    escrows: Vec<(Remote<'w, Escrow>, usize, Vec<Ref<Teller>>)>,
    /// Of conditions, beside each escrow.
    keepers: Vec<Remote<'w, Any>>,
    /// The ledger and the amount of each ID's legs.
    terms: Vec<Vec<(usize, i64)>>,
    calls: Vec<(usize, Pending<'w, Status>)>,
    answers: Vec<Status>,
    /// For each ID that has been sent, the places of the kernels that were lost since.
    lost_since: BTreeMap<usize, Vec<usize>>,
    /// The place of each kernel that has been lost.
    lost: Vec<usize>,
}

impl<'w> Run<'w> {
    fn new(world: &'w World, seed: u64) -> Self {
        let mut rng = Rng::with_seed(seed);
        let losses = [Losses::InTurn, Losses::SparingOne, Losses::Any][seed as usize % 3];
        let count = if losses == Losses::InTurn && rng.bool() { 5 } else { 3 };
        let mut kernels = Vec::from_iter((0..=count).map(|_| world.kernels::<1>()[0]));
        let directory =
            world.deploy::<Directory>(kernels[0], "directory", directory::run, ()).address().wait().unwrap();
        let ledgers = Vec::from_iter(kernels[1..].iter().map(|&kernel| {
            let ledger = world.deploy::<Ledger>(kernel, "ledger", ledger::run, ());
            ledger.enrol(&directory, None).wait().unwrap();
            ledger.open_accounts(1, 1, OPENING, None).wait().map(|_| ledger).unwrap()
        }));
        let is_mesh = rng.bool();
        let escrows = Vec::from_iter((2..4).map(|beside| {
            kernels.extend((!is_mesh).then(|| world.kernels::<1>()[0]));
            let place = if is_mesh { beside } else { kernels.len() - 1 };
            let escrow = world.deploy::<Escrow>(kernels[place], "escrow", escrow::run, ());
            escrow.enrol(&directory, None).wait().unwrap();
            let connect = |(name, ledger): (usize, &Remote<'w, Ledger>)| {
                escrow
                    .connect(name.to_string(), ledger.mandate("all", any_terms()).wait().unwrap())
                    .wait()
                    .unwrap()
            };
            (escrow, place, ledgers.iter().enumerate().map(connect).collect())
        }));
        let keepers = escrows
            .iter()
            .map(|it: &(_, usize, _)| world.deploy(kernels[it.1], "keeper", conditions::run, ()))
            .collect();
        let terms = Vec::from_iter((0..IDS).map(|_| {
            let mut places = Vec::from_iter(0..count);
            rng.shuffle(&mut places[usize::from(losses == Losses::SparingOne)..]);
            let mut legs = Vec::from_iter(places[..rng.usize(2..=count)].iter().map(|&place| (place, 0)));
            let amount = rng.i64(1..500) * if rng.bool() { 1 } else { -1 };
            legs.iter_mut().for_each(|leg| leg.1 = amount);
            legs[0].1 *= 1 - legs.len() as i64;
            legs
        }));
        let backups = kernels.iter().map(|&kernel| vec![world.backup(kernel)]).collect();
        Self {
            world,
            rng,
            losses,
            kernels,
            backups,
            ledgers,
            escrows,
            keepers,
            terms,
            calls: Vec::new(),
            answers: Vec::new(),
            lost_since: BTreeMap::new(),
            lost: Vec::new(),
        }
    }

    fn submit(&mut self, id: usize) {
        let which = self.rng.usize(..2);
        self.lost_since.entry(id).or_default();
        let (escrow, place, tellers) = &self.escrows[which];
        let legs = self.terms[id].iter().map(|&(ledger, amount)| Leg::new(tellers[ledger], 1, amount));
        let mut settlement = Settlement::new(id.to_string(), legs.collect());
        settlement.timeout_ms = Some(if self.rng.bool() { 100 } else { 5000 });
        if self.rng.u8(..3) == 0 {
            settlement.wait_until = WaitUntil::Decided;
        }
        settlement.when =
            (id >= DEALS).then(|| self.keepers[which].call::<(Promise,)>("open", ()).wait().unwrap().0);
        self.calls.push((*place, escrow.settle(settlement)));
    }

    fn collect(&mut self) {
        self.calls.retain(|(_, call)| call.poll().map(|answer| self.answers.extend(answer)).is_none());
    }

    /// A backup that is newer than the one restored is of a history that has been given up.
    fn lose(&mut self, place: usize) {
        self.collect();
        self.calls.retain(|(its, _)| *its != place);
        self.lost_since.values_mut().for_each(|it| it.push(place));
        self.lost.push(place);
        let backups = &mut self.backups[place];
        backups.truncate(self.rng.usize(1..=backups.len()));
        self.world.restore(self.kernels[place], backups.last().unwrap());
    }

    /// Whether an escrow has been lost since the ID was sent, and at another kernel one of its ledgers, or else all of them.
    fn may_be_forgotten(&self, id: usize, by_all: bool) -> bool {
        let Some(lost) = self.lost_since.get(&id) else { return false };
        let ledgers = || self.terms[id].iter().map(|(ledger, _)| ledger + 1);
        let is_lost_with_one =
            |escrow: usize| lost.contains(&escrow) && ledgers().any(|it| it != escrow && lost.contains(&it));
        self.losses != Losses::InTurn
            && self.escrows.iter().any(|it| is_lost_with_one(it.1))
            && (!by_all || ledgers().all(|it| lost.contains(&it)))
    }

    fn parties(&self) -> Vec<Remote<'w, Ledger>> {
        let escrows = self.escrows.iter().map(|(escrow, ..)| self.world.remote(escrow.reference().cast()));
        escrows.chain(self.ledgers.iter().copied()).collect()
    }

    /// For those that were lost together with the directory.
    fn give_words(&self) {
        for party in self.parties().into_iter().filter(|_| self.losses != Losses::InTurn) {
            if recovery(party)
                .waits_for
                .iter()
                .any(|it| it.party == "directory" && it.why.contains("cannot vouch"))
            {
                party.open_without("directory").wait().unwrap();
            }
        }
    }

    fn come_to_rest(&self) {
        self.world.heal();
        self.world.advance(A_WHILE);
        self.give_words();
        self.world.advance(A_WHILE);
        for party in self.parties().into_iter().map(recovery) {
            assert!(party.open && party.waits_for.is_empty(), "{party:?}");
        }
    }

    fn act(&mut self) {
        let place = self.rng.usize(..self.kernels.len());
        match self.rng.u8(..100) {
            0..25 => {
                let id = self.rng.usize(..IDS);
                self.submit(id);
            }
            25..40 => self.backups[place].push(self.world.backup(self.kernels[place])),
            40..43 if self.losses == Losses::InTurn => {
                self.lose(place);
                (0..20).for_each(|_| self.stir());
                self.come_to_rest();
            }
            40..46 if self.losses == Losses::Any || self.losses == Losses::SparingOne && place != 1 => {
                self.lose(place)
            }
            46..48 if place > 1 => {
                let other = self.rng.usize(..place);
                if other != 1 || self.losses != Losses::SparingOne {
                    self.world.cut(self.kernels[place], self.kernels[other]);
                }
            }
            48..52 => self.world.heal(),
            52..54 => self.world.crash_and_restart(self.kernels[place]),
            54..57 => self.give_words(),
            57..67 => self.world.advance(Duration::from_millis(1 << self.rng.u8(..13))),
            67..73 => _ = self.keepers[place % 2].call::<bool>("fulfil", ([0u8; 0],)).wait().unwrap(),
            _ => (0..self.rng.u8(1..12)).for_each(|_| _ = self.world.step()),
        }
    }

    fn stir(&mut self) {
        let id = self.rng.usize(..3 * IDS);
        (id < IDS).then(|| self.submit(id));
        (0..self.rng.u8(..6)).for_each(|_| _ = self.world.step());
    }

    /// Returns the IDs that have been paid.
    fn check_books(&self) -> Vec<String> {
        let mut paid = BTreeMap::<_, Vec<_>>::new();
        for (place, &ledger) in self.ledgers.iter().enumerate() {
            let entries = statement(ledger);
            let (funds, sum) = (ledger.balance(1).wait().unwrap(), entries.iter().map(|it| it.amount).sum());
            assert_eq!((funds.balance, funds.held, funds.incoming), (sum, 0, 0));
            let position = ledger.mandates(None, None).wait().unwrap().rows.remove(0);
            assert_eq!((position.net, position.held, position.incoming), ((sum - OPENING).into(), 0, 0));
            for entry in entries {
                entry.id.into_iter().for_each(|id| paid.entry(id).or_default().push((place, entry.amount)));
            }
            let may_lack = |id: usize| {
                self.terms[id].iter().any(|leg| leg.0 == place && (leg.1 > 0 || id >= DEALS))
                    && self.may_be_forgotten(id, false)
            };
            let may_be_overdrawn = (0..IDS).any(may_lack);
            for conflict in ledger.conflicts(None, None).wait().unwrap().rows {
                assert!(may_be_overdrawn && conflict.contains("overdrawn"), "{conflict}");
                ledger.dismiss(conflict).wait().unwrap();
            }
            assert!(sum >= 0 || may_be_overdrawn);
        }
        for (id, legs) in &paid {
            let mut terms = self.terms[id.parse::<usize>().unwrap()].clone();
            terms.sort_unstable();
            assert_eq!(*legs, terms, "{id} is not paid once and whole");
        }
        // Any other alarm of a joint loss is a false one.
        for (escrow, place, _) in self.escrows.iter().filter(|_| self.losses != Losses::InTurn) {
            let were_both_lost =
                |other| other != *place && [other, *place].iter().all(|it| self.lost.contains(it));
            for ledger in (0..self.ledgers.len()).filter(|ledger| were_both_lost(ledger + 1)) {
                escrow.dismiss(ledger.to_string()).wait().unwrap();
            }
        }
        for &kernel in &self.kernels {
            assert_eq!(
                (self.world.status(kernel).alarms, self.world.suspended_calls(kernel)),
                (vec![], vec![])
            );
        }
        for (escrow, ..) in &self.escrows {
            let outcomes = escrow.outcomes(None, None, None).wait().unwrap().rows;
            assert_eq!(BTreeMap::from_iter(outcomes.iter().map(|it| (&it.id, ()))).len(), outcomes.len());
            assert_eq!(escrow.unfinished(None, None, None).wait().unwrap().rows, []);
        }
        paid.into_keys().collect()
    }

    fn check_answers(&mut self, stands: impl Fn(&Status) -> bool) {
        self.come_to_rest();
        self.collect();
        let paid = self.check_books();
        assert!(self.calls.is_empty());
        // An escrow that has only answered a repeat is no party to a payment, and does not hear that all those forgot it.
        let outcomes =
            self.escrows.iter().flat_map(|it| it.0.outcomes(None, None, None).wait().unwrap().rows);
        let is_undone = |it: &Decided| {
            self.may_be_forgotten(it.id.parse().unwrap(), true)
                && it.settled_by.is_some()
                && !paid.contains(&it.id)
        };
        let undone = Vec::from_iter(outcomes.filter(is_undone).map(|it| it.id));
        for answer in self.answers.iter().filter(|it| it.outcome != Outcome::Pending && stands(it)) {
            let is_true = (answer.outcome == Outcome::Committed) == paid.contains(&answer.id);
            assert!(is_true || undone.contains(&answer.id), "{answer:?}");
        }
        self.answers.retain(stands);
    }
}

fn run(seed: u64) {
    println!("seed {seed}");
    let world = World::new();
    let mut run = Run::new(&world, seed);
    (0..200).for_each(|_| run.act());
    run.come_to_rest();
    world.advance(Duration::from_secs(25 * 3600));
    // Only deals that have lost their `when` may be left, each with its alarm.
    for kernel in run.escrows.iter().map(|it| run.kernels[it.1]) {
        let lost = world.status(kernel).alarms.into_iter().find(|it| it.name == "lost_when");
        assert_eq!(lost.map_or(0, |it| it.count), world.suspended_calls(kernel).len() as u64);
        cancel_calls(&world, kernel);
    }
    let excused =
        Vec::from_iter((0..IDS).map(|id| [false, true].map(|by_all| run.may_be_forgotten(id, by_all))));
    let is_spared = run.losses == Losses::SparingOne;
    run.check_answers(|answer| {
        let needs_all = answer.applied && (answer.outcome == Outcome::Committed || is_spared);
        !excused[answer.id.parse::<usize>().unwrap()][usize::from(needs_all)]
    });

    let before = run.answers.len();
    for id in (0..DEALS).chain(0..DEALS) {
        run.submit(id);
        world.run();
    }
    run.check_answers(|_| true);
    assert_eq!(run.answers[before..].iter().filter(|it| it.outcome != Outcome::Pending).count(), 2 * DEALS);
}

#[test]
fn any_parties_are_lost_at_any_step_and_each_id_is_paid_whole_and_at_most_once() {
    seeds(0..30).for_each(run);
}

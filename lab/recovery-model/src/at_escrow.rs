//! An escrow's tries, run by the rules that ship.
//!
//! So that states stay few, the model stores less of a try than a vat does: its end, its votes and its reports. For
//! each step it makes the try from those, gives it an event, and stores the result. It takes a rule out by
//! misinforming the try, so the rules themselves have no switch.

use smallvec::{SmallVec, smallvec};
use vatkeep_settlement_core::{
    self as core, End, Kind as Cause, Objection, Why,
    escrow::{
        Abort, Attempt, Booking, Clock, Event, Findings, Head, Outcome, Owed, Part, Site, Stage, State, Terms,
    },
};

use crate::{
    protocol::{Model, Rule, about, send},
    scenarios::Mode,
    state::{Record::*, *},
};

#[derive(Clone, Copy)]
pub struct Reason(pub Cause);

pub const OTHER: Reason = Reason(Cause::Other);

impl From<Why<Self>> for Reason {
    fn from(_: Why<Self>) -> Self {
        OTHER
    }
}

impl core::Reason for Reason {
    fn kind(&self) -> Cause {
        self.0
    }
}

/// Sets of ledgers. A part's place is its ledger's among `all`.
#[derive(Clone, Copy)]
pub struct Legs {
    pub all: Set,
    payers: Set,
    beside: Set,
}

impl Legs {
    fn ledger(&self, part: usize) -> usize {
        self.all.iter().nth(part).expect("the try has that part")
    }

    pub fn part(&self, ledger: usize) -> usize {
        self.all.iter().position(|it| it == ledger).expect("the try has that ledger")
    }

    pub fn heard(&self, ledger: usize, objection: Option<Objection<Reason, ()>>) -> Event<'static, Self> {
        let is_remote = !self.beside.has(ledger);
        Event::Heard { part: self.part(ledger), answer: Ok(objection), is_vote: false, is_remote }
    }
}

impl Terms for Legs {
    type Reason = Reason;
    type Owner = ();
    type Witness = ();

    fn pays(&self, part: usize) -> bool {
        self.payers.has(self.ledger(part))
    }

    fn timeout_ms(&self) -> u64 {
        0
    }

    fn submitted_ms(&self) -> u64 {
        0
    }

    fn site(&self, part: usize) -> Site {
        Site { is_beside: self.beside.has(self.ledger(part)), keeps_terms: true }
    }

    fn is_sound((): &()) -> bool {
        true
    }
}

/// Every try is due at moment 0.
struct At(u64);

impl Clock for At {
    fn now(&self) -> u64 {
        self.0
    }

    fn uncounted_since(&self, _: u64) -> u64 {
        0
    }

    fn wall_ms(&self) -> u64 {
        self.0
    }
}

pub type Life = Attempt<Legs, SmallVec<[Part; PARTIES - A]>>;

/// The ledger is sent whatever it is owed, and answers.
pub fn exchange(life: &mut Life, ledger: usize, objection: Option<Objection<Reason, ()>>) {
    life.apply(Event::Sent(life.terms.part(ledger)));
    life.apply(life.terms.heard(ledger, objection));
}

fn ledgers_at(life: &Life, stage: Stage) -> Set {
    Set::of(life.terms.all.iter().zip(life.parts()).filter(|it| it.1.stage == stage).map(|it| it.0))
}

impl Model<'_> {
    pub fn is_deal(&self, t: usize) -> bool {
        self.scenario.requests[t].mode == Mode::When
    }

    fn fresh(&self, escrow: u8, t: usize) -> Life {
        let all = self.ledgers(t);
        let payers = Set::of(all.iter().filter(|&it| self.amount(t, it) < 0));
        let beside = Set::of(all.iter().filter(|&it| self.is_beside(escrow, it)));
        let parts = smallvec![Part::default(); all.iter().count()];
        let mut life = Attempt::begin(Legs { all, payers, beside }, Head::new(0, 0, self.is_deal(t)), parts);
        if life.is_inside() && self.keeps(Rule::InsideHasAWitness) {
            life.apply(Event::NeedsWitness { has_mark: self.is_deal(t) });
        }
        life
    }

    /// The try as `me` has it. Of one that has ended, it has forgotten who has confirmed that.
    pub fn life(&self, me: &Process, t: usize) -> Life {
        let (legs, mut head, mut parts) = self.fresh(me.name, t).into_stored();
        let end = me.store.records[t].end();
        let abort = |is_refund| Abort { is_refund, reason: OTHER, bar: None, outcome: Outcome::Pending };
        head.state = match end {
            None => State::Preparing,
            Some(End::Committed) => State::Committing { is_proven: false },
            Some(end) => State::Aborting(abort(end == End::Refunded)),
        };
        for (ledger, part) in legs.all.iter().zip(&mut parts) {
            part.stage = match () {
                () if end.is_some() || me.doubts.has(t) => Stage::Unknown,
                () if me.yes[t].has(ledger) => Stage::Held,
                () if me.revived[t].has(ledger) => Stage::Revived,
                () if me.put_off[t].has(ledger) => Stage::Absent,
                () => Stage::Asked,
            };
            part.is_sent = part.stage == Stage::Asked;
            part.duties.may_disagree &= !me.yes[t].has(ledger);
            part.duties.keeps_mark &= !me.doubts.has(t);
        }
        let mut life = Attempt::resume(legs, head, parts);
        if life.witnessed.is_some() && me.store.marks.has(t) {
            life.apply(Event::Testified(None, ()));
        }
        if life.witnessed.is_some() && !me.store.witnesses[t].is_empty() {
            life.apply(Event::Testified(end, ()));
        }
        self.misplace(&mut life);
        if me.doubts.has(t) {
            self.hear_reports(me, t, &mut life);
        }
        life
    }

    /// Without a rule, a leg beside the escrow is told that another kernel has the end.
    fn misplace(&self, life: &mut Life) {
        let rule = match life.end() {
            None => return,
            Some(End::Committed) => Rule::CreditBesideCommitsLast,
            Some(_) => Rule::DealIsFreedLast,
        };
        if !self.keeps(rule) {
            life.apply(Event::Released);
        }
    }

    fn hear_reports(&self, me: &Process, t: usize, life: &mut Life) {
        let legs = life.terms;
        for ledger in (A..PARTIES).filter(|&it| !me.awaits.has(it)) {
            let record = match me.reports[ledger][t] {
                Committed | Refunded | Dropped if !self.keeps(Rule::AnyEndStands) => Nothing,
                Nothing if !self.keeps(Rule::GoingOnNeedsEveryHold) => Held,
                record => record,
            };
            if legs.all.has(ledger) {
                let is_whole = me.were_whole.has(ledger) || !self.keeps(Rule::GoingOnNeedsWholePayers);
                let (part, is_remote) = (legs.part(ledger), !legs.beside.has(ledger));
                life.apply(Event::Reported { part, record: record.into(), is_whole, is_remote });
            } else if record.end().is_some() {
                life.apply(Event::Testified(record.end(), ()));
            }
        }
    }

    /// Rule 2. The escrow does not look for the ID in its own records, since safety must not rest on them.
    pub fn begin(&self, w: &mut World, slot: usize, t: usize) {
        (w.tries[t].escrow, w.tries[t].epoch) = (w.slots[slot].name, w.slots[slot].epoch);
        w.slots[slot].store.records[t] = Held;
        let life = self.fresh(w.slots[slot].name, t);
        for (part, ledger) in life.terms.all.iter().enumerate() {
            if let Some(Owed::Reserve { .. }) = life.owes(part) {
                send(w, slot, ledger, about(Kind::Reserve, t, Nothing));
            }
        }
    }

    pub fn run(&self, w: &mut World, slot: usize, t: usize, event: Event<Legs>) {
        let mut life = self.life(&w.slots[slot], t);
        life.apply(event);
        self.put_down(w, slot, t, life, At(0));
    }

    /// A timeout, or a `when` that settles.
    pub fn decide(&self, w: &mut World, slot: usize, t: usize, end: Record) {
        match end {
            Committed => self.run(w, slot, t, Event::Fulfilled(0)),
            _ if self.is_deal(t) => self.run(w, slot, t, Event::Refund(OTHER)),
            _ => self.put_down(w, slot, t, self.life(&w.slots[slot], t), At(1)),
        }
    }

    /// Rule 4.
    pub fn count_vote(&self, w: &mut World, slot: usize, t: usize, ledger: usize, vote: Record) {
        let me = &mut w.slots[slot];
        if me.store.records[t] != Held {
            return;
        }
        if vote == Held && !self.keeps(Rule::CommitNeedsEveryHold) {
            me.yes[t] = Set::of(self.ledgers(t).iter().filter(|&it| it != ledger));
        }
        let objection = match vote {
            Held => None,
            Declined => Some(Objection::Declined(OTHER)),
            Nothing => Some(Objection::Deferred),
            _ => Some(Objection::Refused(OTHER)),
        };
        let mut life = self.life(me, t);
        if me.revived[t].has(ledger) {
            exchange(&mut life, ledger, objection);
        } else {
            life.apply(life.terms.heard(ledger, objection));
        }
        self.put_down(w, slot, t, life, At(0));
    }

    /// Amendment 3. Takes what has been reported of a try in doubt, and judges it once that is all.
    pub fn review(&self, w: &mut World, slot: usize, t: usize) {
        let me = &mut w.slots[slot];
        let mut life = self.life(me, t);
        let legs = life.terms;
        let awaits_all = life.awaits_every_report() && self.keeps(Rule::InsideAwaitsEveryReport);
        let awaited = if awaits_all { Set::of(A..PARTIES) } else { legs.all };
        if me.awaits.meets(awaited) && self.keeps(Rule::EveryReport) {
            return me.store.records[t] = life.end().map_or(Held, Record::from);
        }
        me.doubts.remove(t);
        let is_remote: SmallVec<[bool; PARTIES]> = legs.all.iter().map(|it| !legs.beside.has(it)).collect();
        let goes_on = self.keeps(Rule::LastingTryGoesOn);
        life.apply(Event::Judged(Findings {
            is_remote: &is_remote,
            marked: is_remote.iter().position(|it| *it).filter(|_| me.store.marks.has(t)),
            logged_end: w.directory.ends[t].end().filter(|_| self.keeps(Rule::LoggedEndStands)),
            is_logged_funded: false,
            may_be_said: self.scenario.requests[t].mode == Mode::Early && goes_on,
        }));
        if life.any(Stage::Revived) && !self.keeps(Rule::DealIsRevived) {
            life.apply(Event::Drop(OTHER));
        }
        self.put_down(w, slot, t, life, At(0));
    }

    /// Stores a try that had no end. An end leaves at once, behind any reserve that is on its way. A ledger that has
    /// not been given the book finds the end in it.
    fn put_down(&self, w: &mut World, slot: usize, t: usize, mut life: Life, clock: At) {
        life.advance(Some(&clock));
        self.misplace(&mut life);
        let me = &mut w.slots[slot];
        let Some(end) = life.end() else {
            let agreed = [Stage::Held, Stage::Unmarked].map(|stage| ledgers_at(&life, stage));
            me.yes[t] = Set::of(agreed.into_iter().flat_map(Set::iter));
            me.revived[t] = ledgers_at(&life, Stage::Revived);
            me.put_off[t] = ledgers_at(&life, Stage::Absent);
            return;
        };
        (me.yes[t], me.revived[t], me.put_off[t]) = Default::default();
        me.store.records[t] = end.into();
        let (gave, listeners) = (me.gave, me.listeners);
        let (legs, head, mut parts) = life.into_stored();
        for part in parts.iter_mut().filter(|it| it.is_sent || it.stage == Stage::Revived) {
            (part.stage, part.is_sent) = (Stage::Unknown, false);
        }
        let life = Attempt::resume(legs, head, parts);
        for (part, ledger) in legs.all.iter().enumerate().filter(|it| gave.has(it.1)) {
            let kind = match life.owes(part) {
                Some(Owed::End { with_share: true, .. }) => Kind::Refund,
                Some(Owed::End { .. }) => Kind::End,
                // Its next book would have it.
                _ if end != End::Committed && listeners.has(ledger) => Kind::End,
                _ => continue,
            };
            send(w, slot, ledger, about(kind, t, end.into()));
        }
    }

    pub fn booking(&self, me: &Process, t: usize, ledger: usize) -> Booking {
        let life = self.life(me, t);
        life.booking(life.terms.part(ledger))
    }

    /// A deal that all hold, as it is once `last` has voted.
    pub fn agreed_deal(&self, me: &Process, t: usize, last: usize) -> Life {
        let mut before = *me;
        before.yes[t].remove(last);
        let mut life = self.life(&before, t);
        life.apply(life.terms.heard(last, None));
        life
    }

    /// Rule 5. What the escrow says of a try that has ended, if just these ledgers confirm that.
    pub fn outcome(&self, me: &Process, t: usize, confirmers: Set) -> Option<Outcome> {
        let mut life = self.life(me, t);
        for ledger in confirmers.iter() {
            if life.parts()[life.terms.part(ledger)].stage != Stage::Done {
                exchange(&mut life, ledger, None);
            }
        }
        life.proven_outcome()
    }
}

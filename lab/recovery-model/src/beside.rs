//! Amendment 6: a try that has a ledger beside its escrow, which one loss takes together with it.
//! Each exchange here is one step, between processes that have met.

use vatkeep_settlement_core::escrow::Owed;

use crate::{
    at_escrow::{Life, exchange},
    protocol::{Model, Rule},
    state::{Record::*, *},
};

#[derive(Clone, Copy, PartialEq, Debug)]
pub enum Errand {
    /// Tells a ledger elsewhere that the one beside the escrow has agreed to a deal.
    Mark,
    /// Asks a restored ledger whether a deal's hold stands.
    Confirm,
    /// Ends a leg beside the escrow.
    Credit,
    /// Gives the directory the end of a deal, and then frees its leg beside the escrow.
    Log,
    /// Gives a ledger elsewhere the end of a try that has none there, or the mark of such a deal.
    Witness,
    /// Gives the directory that, as when no ledger elsewhere answers.
    Testify,
}

impl Model<'_> {
    pub fn is_beside(&self, escrow: u8, ledger: usize) -> bool {
        self.scenario.kernels.contains(&(escrow as usize, ledger))
    }

    pub fn is_inside(&self, escrow: u8, t: usize) -> bool {
        self.ledgers(t).iter().all(|it| self.is_beside(escrow, it))
    }

    fn needs_witness(&self, escrow: u8, t: usize) -> bool {
        self.is_inside(escrow, t) && self.keeps(Rule::InsideHasAWitness)
    }

    /// The ledgers that may have a record of the try.
    pub fn keepers(&self, escrow: u8, t: usize) -> Set {
        if self.needs_witness(escrow, t) { Set::of(A..PARTIES) } else { self.ledgers(t) }
    }

    fn have_met(me: &Process, other: &Process) -> bool {
        me.gave.has(other.name as usize)
            && other.got.has(me.name as usize)
            && (me.known[other.name as usize], other.known[me.name as usize]) == (other.epoch, me.epoch)
    }

    fn is_on_its_way(w: &World, me: &Process, other: &Process, is_meant: impl Fn(Kind) -> bool) -> bool {
        let stream = ([me.name, me.epoch], [other.name, other.epoch], false);
        w.messages().iter().any(|it| it.stream() == stream && is_meant(it.kind))
    }

    /// The try, with the answer of each ledger that has taken its end.
    fn life_with_answers(&self, w: &World, me: &Process, t: usize) -> Life {
        let mut life = self.life(me, t);
        let Some(end) = life.end() else { return life };
        for (part, ledger) in life.terms.all.iter().enumerate() {
            let (other, owed) = (&w.slots[ledger], life.owes(part));
            let is_idle = || Self::have_met(me, other) && !Self::is_on_its_way(w, me, other, |_| true);
            if other.store.records[t] > Held
                || other.store.records[t] == Nothing && owed.is_some() && is_idle()
            {
                let with_share = matches!(owed, Some(Owed::End { with_share: true, .. }));
                let step = self.step_at_end(w, ledger, t, end, with_share);
                if step.effect.is_none() {
                    exchange(&mut life, ledger, step.answer.err());
                }
            }
        }
        life
    }

    pub fn errand(&self, w: &World, slot: usize, t: usize, ledger: usize) -> Option<Errand> {
        let (me, other, ledgers) = (&w.slots[slot], &w.slots[ledger], self.ledgers(t));
        let record = me.store.get(t);
        let has_beside = || ledgers.iter().any(|it| self.is_beside(me.name, it));
        if record == Nothing || me.doubts.has(t) || me.revived[t].is_empty() && !has_beside() {
            return None;
        }
        let is_current = w.directory.epochs[me.name as usize] <= me.epoch;
        let has_fact = || self.life_with_answers(w, me, t).unwitnessed().is_some();
        let is_inside = self.needs_witness(me.name, t) && ledgers.has(ledger);
        if is_inside && is_current && has_fact() {
            return Some(Errand::Testify);
        }
        if !Self::have_met(me, other) {
            return None;
        }
        if !ledgers.has(ledger) {
            // A restored ledger asks for no try before its last, so a fact overtakes no reserve.
            let overtakes = Self::is_on_its_way(w, me, other, |kind| kind == Kind::Reserve);
            return (other.open && !overtakes && has_fact()).then_some(Errand::Witness);
        }
        let life = match record {
            Held if me.yes[t] == ledgers && !other.store.marks.has(t) => self.agreed_deal(me, t, ledger),
            Held if other.open && other.is_whole_for(me.name as usize) => self.life(me, t),
            Held => return None,
            _ if self.is_beside(me.name, ledger) && other.store.records[t] == Held => {
                self.life_with_answers(w, me, t)
            }
            _ => return None,
        };
        match life.owes(life.terms.part(ledger)) {
            Some(Owed::Mark) => Some(Errand::Mark),
            Some(Owed::Reserve { .. }) => Some(Errand::Confirm),
            Some(Owed::End { .. }) if !Self::is_on_its_way(w, me, other, Kind::is_end) => {
                Some(Errand::Credit)
            }
            _ => (life.awaits_release() && is_current).then_some(Errand::Log),
        }
    }

    pub fn run_errand(&self, w: &mut World, slot: usize, t: usize, ledger: usize, errand: Errand) {
        let record = w.slots[slot].store.records[t];
        match errand {
            Errand::Witness if record > Held => {
                w.slots[slot].store.witnesses[t].add(ledger);
                if w.slots[ledger].store.records[t] == Nothing {
                    w.slots[ledger].store.records[t] = record;
                }
            }
            Errand::Mark | Errand::Witness => {
                [slot, ledger].into_iter().for_each(|it| w.slots[it].store.marks.add(t))
            }
            Errand::Testify if record > Held => {
                w.slots[slot].store.witnesses[t].add(DIRECTORY);
                w.directory.facts[t] = record;
            }
            Errand::Testify => {
                w.slots[slot].store.marks.add(t);
                w.directory.marks.add(t);
            }
            Errand::Credit => self.take_end(w, ledger, t, record, false),
            Errand::Log => {
                w.directory.ends[t] = record;
                self.take_end(w, ledger, t, record, false);
            }
            Errand::Confirm => {
                let vote =
                    if w.slots[ledger].store.get(t) > Held { Dropped } else { self.reserve(w, ledger, t) };
                self.count_vote(w, slot, t, ledger, vote);
            }
        }
    }

    /// A restored escrow's log gives back each try of which the directory is the witness, and puts it in doubt.
    pub fn replay_facts(&self, w: &mut World, escrow: usize) {
        let (me, directory) = (&mut w.slots[escrow], &w.directory);
        let is_logged = |&t: &usize| directory.marks.has(t) || directory.facts[t] != Nothing;
        for t in (0..TRIES).filter(is_logged).filter(|&t| w.tries[t].escrow as usize == escrow) {
            if me.store.records[t] <= Held {
                me.store.records[t] = directory.facts[t].max(Held);
                me.doubts.add(t);
            }
            if directory.marks.has(t) {
                me.store.marks.add(t);
            }
            if directory.facts[t] != Nothing {
                me.store.witnesses[t].add(DIRECTORY);
            }
        }
    }
}

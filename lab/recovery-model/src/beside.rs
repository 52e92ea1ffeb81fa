//! Amendment 6: a try that has a ledger beside its escrow, which one loss takes together with it.
//! Each exchange here is one step, between processes that have met.

use crate::{
    protocol::{Model, Rule},
    scenarios::Mode,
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
}

impl Model<'_> {
    fn is_beside(&self, escrow: u8, ledger: usize) -> bool {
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

    pub fn ends_elsewhere_first(&self, t: usize, end: Record) -> bool {
        end == Committed
            || end > Held && self.scenario.requests[t].mode == Mode::When && self.keeps(Rule::DealIsFreedLast)
    }

    pub fn commits_last(&self, w: &World, t: usize, ledger: usize) -> bool {
        self.needs_witness(w.tries[t].escrow, t)
            || self.keeps(Rule::CreditBesideCommitsLast) && self.is_beside(w.tries[t].escrow, ledger)
    }

    /// The ledgers that must confirm a deal of which none has an end. There are none if it cannot go on, or needs none.
    pub fn to_revive(&self, me: &Process, t: usize) -> Set {
        let holds = |it: usize| me.reports[it][t] == Held;
        let had_agreed = |it: usize| holds(it) || me.store.marks.has(t) && self.is_beside(me.name, it);
        let goes_on = self.scenario.requests[t].mode == Mode::When
            && self.keeps(Rule::DealIsRevived)
            && self.ledgers(t).iter().all(had_agreed);
        let is_sure = |it: usize| holds(it) && (self.amount(t, it) > 0 || me.were_whole.has(it));
        Set::of(self.ledgers(t).iter().filter(|&it| goes_on && !is_sure(it)))
    }

    pub fn errand(&self, w: &World, slot: usize, t: usize, ledger: usize) -> Option<Errand> {
        let (me, other, ledgers) = (&w.slots[slot], &w.slots[ledger], self.ledgers(t));
        let have_met = me.gave.has(ledger)
            && other.got.has(me.name as usize)
            && (me.known[ledger], other.known[me.name as usize]) == (other.epoch, me.epoch);
        let needs_mark = || {
            self.scenario.requests[t].mode == Mode::When
                && ledgers.iter().any(|it| it != ledger && self.is_beside(me.name, it))
        };
        match me.store.records[t] {
            _ if !have_met => None,
            record if !ledgers.has(ledger) => {
                let is_new = match record {
                    Nothing => false,
                    Held => me.yes[t] == ledgers && needs_mark() && !me.store.marks.has(t),
                    _ => me.store.witnesses[t].is_empty(),
                };
                // A restored ledger asks for no try before its last, so a fact overtakes no reserve.
                let is_ahead = |it: &Message| {
                    it.kind == Kind::Reserve
                        && it.stream() == ([me.name, me.epoch], [other.name, other.epoch], false)
                };
                (is_new && other.open && !w.messages().iter().any(is_ahead)).then_some(Errand::Witness)
            }
            Held if me.revived[t].has(ledger) && other.open && other.is_whole_for(me.name as usize) => {
                Some(Errand::Confirm)
            }
            Held if me.yes[t] == ledgers && !other.store.marks.has(t) && needs_mark() => Some(Errand::Mark),
            end if self.ends_elsewhere_first(t, end)
                && self.commits_last(w, t, ledger)
                && other.store.records[t] == Held =>
            {
                let is_kept = self.keepers(me.name, t).iter().any(|it| w.slots[it].store.records[t] == end);
                let may_log = end != Committed
                    && !self.is_inside(me.name, t)
                    && w.directory.epochs[me.name as usize] <= me.epoch;
                is_kept.then_some(Errand::Credit).or(may_log.then_some(Errand::Log))
            }
            _ => None,
        }
    }

    pub fn run_errand(&self, w: &mut World, slot: usize, t: usize, ledger: usize, errand: Errand) {
        match errand {
            Errand::Witness if w.slots[slot].store.records[t] > Held => {
                w.slots[slot].store.witnesses[t].add(ledger);
                if w.slots[ledger].store.records[t] == Nothing {
                    w.slots[ledger].store.records[t] = w.slots[slot].store.records[t];
                }
            }
            Errand::Mark | Errand::Witness => {
                [slot, ledger].into_iter().for_each(|it| w.slots[it].store.marks.add(t))
            }
            Errand::Credit => w.slots[ledger].store.records[t] = w.slots[slot].store.records[t],
            Errand::Log => {
                w.directory.ends[t] = w.slots[slot].store.records[t];
                w.slots[ledger].store.records[t] = w.directory.ends[t];
            }
            Errand::Confirm => {
                let me = &w.slots[ledger];
                let rivals = self.rivals(w, t, ledger);
                let is_taken = rivals.iter().any(|u| matches!(me.store.records[u], Held | Committed));
                let is_only_hold = (0..TRIES)
                    .all(|u| (u == t) == (me.store.records[u] == Held && self.amount(u, ledger) < 0));
                let vote = match me.store.records[t] {
                    Held if !self.keeps(Rule::RevivedHoldIsChecked) => Held,
                    Held if is_taken => Dropped,
                    // A ledger's record of a refund uses up the key only if it confirmed that.
                    Held if rivals.meets(w.ghost.said_refunded) => Refunded,
                    Held if is_only_hold && self.spendable(me) < 0 => Refunded,
                    Held => Held,
                    _ => Dropped,
                };
                w.slots[slot].revived[t].remove(ledger);
                self.count_vote(w, slot, t, ledger, vote);
            }
        }
    }
}

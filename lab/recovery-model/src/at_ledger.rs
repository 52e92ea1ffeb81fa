//! A ledger's tries, run by the rules that ship. The model only keeps their records, and answers what the rules
//! ask of its one account.

use vatkeep_settlement_core::{
    self as core, End, Kind as Cause, Objection,
    ledger::{self, Books, Effect, Entry, Standing, Step, StepOf, Verdict},
};

use crate::{
    at_escrow::{OTHER, Reason},
    protocol::{Model, Rule},
    state::{Record::*, *},
};

impl Record {
    pub fn end(self) -> Option<End> {
        if let ledger::Record::Ended(end) = self.into() { Some(end) } else { None }
    }
}

impl From<End> for Record {
    fn from(end: End) -> Self {
        match end {
            End::Committed => Committed,
            End::Refunded => Refunded,
            End::Dropped => Dropped,
        }
    }
}

impl From<Record> for ledger::Record {
    fn from(record: Record) -> Self {
        match record {
            Nothing => Self::Nothing,
            Lapsed => Self::Screening,
            Held => Self::Held,
            Committed => Self::Ended(End::Committed),
            Refunded => Self::Ended(End::Refunded),
            Dropped => Self::Ended(End::Dropped),
            Declined => Self::Declined,
        }
    }
}

impl From<ledger::Record> for Record {
    fn from(record: ledger::Record) -> Self {
        match record {
            ledger::Record::Nothing => Nothing,
            ledger::Record::Screening => Lapsed,
            ledger::Record::Held => Held,
            ledger::Record::Declined => Declined,
            ledger::Record::Ended(end) => end.into(),
        }
    }
}

/// One try's leg at one process of a ledger.
pub struct Share<'a> {
    model: &'a Model<'a>,
    w: &'a World,
    me: &'a Process,
    t: usize,
}

impl Share<'_> {
    fn ledger(&self) -> usize {
        self.me.name as usize
    }

    fn rivals(&self) -> Set {
        self.model.rivals(self.w, self.t, self.ledger())
    }

    fn standing(&self) -> Standing {
        let Self { model, me, t, .. } = *self;
        let is_debit = |u: usize| me.store.records[u] == Held && model.amount(u, self.ledger()) < 0;
        let is_only_hold = (0..TRIES).all(|u| (u == t) == is_debit(u));
        let is_taken = self.rivals().iter().any(|u| matches!(me.store.records[u], Held | Committed));
        match () {
            () if !model.keeps(Rule::RevivedHoldIsChecked) => Standing::Sound,
            () if !me.open => Standing::Unsure,
            () if is_taken => Standing::KeyTaken,
            // A ledger's record of a refund uses up the key only if it confirmed that.
            () if self.rivals().meets(self.w.ghost.said_refunded) => Standing::Freed,
            () if is_only_hold && model.spendable(me) < 0 => Standing::Freed,
            () => Standing::Sound,
        }
    }
}

impl Books for Share<'_> {
    type Reason = Reason;
    type Owner = ();

    fn is_open(&self) -> bool {
        self.me.open
    }

    /// Rules 1 and 3.
    fn check_keys(&mut self) -> Verdict<Self> {
        let Self { model, w, me, t } = *self;
        let is_unsure = model.is_unsure(w, me, t) && model.keeps(Rule::AbsenteesAreRefused);
        let is_too_old = model.is_too_old(me.store, t) && model.keeps(Rule::OldIdIsRefused);
        if !me.open || is_unsure || is_too_old {
            return Err(Objection::Refused(OTHER));
        }
        ledger::weigh_keys(self.rivals().iter().map(|u| match me.store.get(u) {
            Held => Err(Objection::Refused(OTHER)),
            Committed => Err(Objection::Paid(())),
            Refunded | Declined if model.keeps(Rule::RefundUsesUpTheKey) => Err(Objection::Declined(OTHER)),
            _ => Ok(()),
        }))
    }

    fn check_mandate(&self) -> Result<(), Reason> {
        Ok(())
    }

    fn check_payers(&self) -> Result<(), Reason> {
        let lacks_payer = self.model.lacks_payer(self.t, self.ledger());
        if lacks_payer && self.model.keeps(Rule::RefundNeedsTheAccount) { Err(OTHER) } else { Ok(()) }
    }

    fn set_aside(&mut self) -> Verdict<Self> {
        let (model, amount) = (self.model, self.model.amount(self.t, self.ledger()));
        match () {
            () if model.lacks_payer(self.t, self.ledger()) => Err(Objection::Declined(OTHER)),
            () if model.scenario.requests[self.t].deferred_at == Some(self.ledger()) => {
                Err(Objection::Deferred)
            }
            () if amount < 0 && model.spendable(self.me) + amount < 0 => {
                Err(Objection::Declined(Reason(Cause::InsufficientFunds)))
            }
            () => Ok(()),
        }
    }

    fn is_screened(&self) -> bool {
        false
    }

    fn is_behind_offers(&self) -> bool {
        false
    }
}

fn carry_out(me: &mut Process, t: usize, before: Record, effect: Option<Effect>) {
    if let Some(effect) = effect {
        me.store.records[t] = core::ledger::Record::from(before).after(effect).into();
    }
}

impl Model<'_> {
    fn share<'a>(&'a self, w: &'a World, slot: usize, t: usize) -> Share<'a> {
        Share { model: self, w, me: &w.slots[slot], t }
    }

    /// Rule 3, and the confirmation of amendment 6. Returns the vote.
    pub fn reserve(&self, w: &mut World, slot: usize, t: usize) -> Record {
        let mut share = self.share(w, slot, t);
        let (before, Step { effect, answer }) = match share.me.store.get(t) {
            Held => (Held, ledger::confirm(self.is_deal(t), || share.standing())),
            _ => (Nothing, ledger::reserve(false, &mut share)),
        };
        carry_out(&mut w.slots[slot], t, before, effect);
        match answer {
            Ok(()) => Held,
            Err(Objection::Declined(_)) => Declined,
            Err(Objection::Deferred) => Nothing,
            Err(_) => Dropped,
        }
    }

    pub fn step_at_end<'a>(
        &'a self,
        w: &'a World,
        slot: usize,
        t: usize,
        end: End,
        with_share: bool,
    ) -> StepOf<Share<'a>> {
        let (mut share, store) = (self.share(w, slot, t), w.slots[slot].store);
        ledger::end(store.get(t).into(), end, with_share.then_some(&mut share), store.pruned.has(t))
    }

    /// A ledger that is still recovering would be given the end with its next book.
    pub fn take_end(&self, w: &mut World, slot: usize, t: usize, told: Record, with_share: bool) {
        let me = &w.slots[slot];
        if !me.open || !me.is_whole_for(w.tries[t].escrow as usize) {
            return self.take_entry(w, slot, t, told);
        }
        let end = told.end().expect("an escrow sends only an end");
        let (before, effect) = (me.store.get(t), self.step_at_end(w, slot, t, end, with_share).effect);
        carry_out(&mut w.slots[slot], t, before, effect);
    }

    /// Amendment 2. A ledger only adds to what it has, and once it is whole it commits only what it holds.
    pub fn take_entry(&self, w: &mut World, slot: usize, t: usize, told: Record) {
        let me = &mut w.slots[slot];
        let (mine, is_witness) = (me.store.get(t), self.amount(t, me.name as usize) == 0);
        if told == Nothing || self.ignores(me.store, t) {
            return;
        }
        if mine > Held && !self.keeps(Rule::EndsAreFinal) {
            return me.store.records[t] = told.max(mine);
        }
        let in_gap = !me.missing[w.tries[t].escrow as usize].is_empty();
        let entry = match told.end() {
            // A fact has the form of a refund.
            _ if is_witness => Entry::Try { end: Some(End::Refunded), in_gap, is_pruned: false },
            Some(end) if mine == Held || end == End::Dropped => Entry::End(end),
            end => Entry::Try { end, in_gap, is_pruned: me.store.pruned.has(t) },
        };
        let effect = ledger::Record::from(mine).take_entry(entry);
        w.ghost.is_reapplied |= effect.is_some() && me.store.pruned.has(t) && told == Committed;
        match effect {
            Some(_) if is_witness => me.store.records[t] = told,
            _ => carry_out(me, t, mine, effect),
        }
    }

    pub fn report(&self, w: &World, slot: usize, t: usize) -> Record {
        let share = self.share(w, slot, t);
        ledger::Record::from(share.me.store.get(t)).reported(|| share.standing() == Standing::KeyTaken).into()
    }
}

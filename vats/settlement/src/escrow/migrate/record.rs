//! Their records, which their own calls go on reading and writing.

use std::collections::BTreeMap;

use vatkeep_sdk::{abi::Value, cbor, prelude::*};

use super::{Earlier, Run};
use crate::{
    Cause, Decision, Doubt, Escrow, HoldCalls, Label, Outcome, Posting, Status,
    cause::Reason,
    escrow::book::Kept,
    id::{Id, IdKey},
    wire::{Move, Share},
};

const MAX_REASON_BYTES: usize = 256;

pub(in crate::escrow) const IN_DOUBT: Alarm = Alarm::new(
    "leg_in_doubt",
    "A ledger never confirmed a leg of a settlement from before 0.6. The escrow's `in_doubt` lists it. Check its \
     ledger's statement, and then `resolve` it at the escrow.",
);

/// The number of a settlement whose record is still where version 0.3 put it.
pub(in crate::escrow) const EARLIER: u64 = 0;

/// It is not rewritten on the usual way, so read it [`Record::with_progress`].
#[record(compact)]
#[derive(Clone)]
pub(in crate::escrow) struct Record {
    id: Id,
    /// When it was submitted, unless that was to version 0.3.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub at: Option<Time>,
    /// Mostly just compared or copied, so it stays encoded. It keeps no ledger alive.
    legs: Bytes,
    #[serde(default, skip_serializing_if = "crate::is_default")]
    outcome: Outcome,
    /// Every leg has been confirmed or listed as in doubt.
    #[serde(default, skip_serializing_if = "crate::is_default")]
    pub closed: bool,
    #[serde(default, skip_serializing_if = "crate::is_default")]
    pub funded: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    reason: Option<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub in_doubt: Vec<u32>,
    /// Legs that an operator has closed, but that no ledger has confirmed ended as the escrow decided.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unconfirmed: Vec<u32>,
    /// The fingerprint of its condition.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub when: Option<u64>,
    /// This try moves nothing, and says nothing of its ID. It is forgotten once no leg is in doubt.
    #[serde(default, skip_serializing_if = "crate::is_default")]
    pub is_dropped: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    code: Option<Cause>,
}

/// A record in the form that calls of version 0.3 read and write.
#[record]
pub(in crate::escrow) struct EarlierRecord {
    legs: Bytes,
    outcome: Outcome,
    closed: bool,
    #[serde(default)]
    funded: bool,
    reason: Option<String>,
    #[serde(default)]
    in_doubt: Vec<u32>,
    #[serde(default)]
    unconfirmed: Vec<u32>,
}

impl EarlierRecord {
    pub fn under(self, id: &str) -> Record {
        let id = Id::of(id);
        let Self { legs, outcome, closed, funded, reason, in_doubt, unconfirmed } = self;
        Record {
            id,
            at: None,
            legs,
            outcome,
            closed,
            funded,
            reason,
            in_doubt,
            unconfirmed,
            when: None,
            is_dropped: false,
            code: None,
        }
    }

    fn of(record: &Record) -> Self {
        let Record { legs, outcome, closed, funded, reason, in_doubt, unconfirmed, .. } = record.clone();
        Self { legs, outcome, closed, funded, reason, in_doubt, unconfirmed }
    }
}

impl Record {
    pub fn with_progress(mut self, [committed, closed]: [bool; 2]) -> Self {
        if committed {
            self.decide(None);
        }
        self.closed |= closed;
        self
    }

    pub fn status(self) -> Status {
        let applied = self.is_finished() && self.unconfirmed.is_empty() && !self.is_dropped;
        let funded = self.funded && !self.closed && self.outcome == Outcome::Pending;
        let Self { id, outcome, code, reason, in_doubt, .. } = self;
        Status { id: id.into(), outcome, applied, funded, code, reason, in_doubt, pruned: false, payer: None }
    }

    pub fn is_refunded(&self) -> bool {
        self.outcome == Outcome::Refunded
    }

    pub fn is_finished(&self) -> bool {
        self.closed && self.in_doubt.is_empty()
    }

    pub fn postings(&self) -> Vec<Posting> {
        let legs: Vec<(Label, u64, i64)> =
            cbor::decode(Value { body: &self.legs, refs: &[] }).expect("the escrow encoded them");
        (0..)
            .zip(legs)
            .map(|(leg, (ledger, account, amount))| Posting { leg, ledger, account, amount })
            .collect()
    }

    /// Puts each leg at the place that it had when it was paid, by which its ledger knows it.
    pub fn reorder(&mut self, places: &[u32]) {
        let mut legs: Vec<_> = places.iter().zip(self.postings()).collect();
        legs.sort_unstable_by_key(|(place, _)| **place);
        let legs: Vec<_> = legs.iter().map(|(_, leg)| (&leg.ledger, leg.account, leg.amount)).collect();
        self.legs = cbor::encode(&legs).body.into();
    }

    pub fn decision(&self) -> Option<Decision> {
        match self.outcome {
            Outcome::Pending => self.is_dropped.then_some(Decision::Release),
            Outcome::Committed => Some(Decision::Commit),
            Outcome::Refunded => Some(Decision::Release),
        }
    }

    /// Version 0.3's form of a record cannot say that, and its operator's release is a refund, as it was then.
    pub fn drop_try(&mut self) {
        if self.at.is_none() {
            self.decide(Some(&Reason::new(Cause::ByOperator, "an operator ended the settlement")));
        }
        self.is_dropped = self.outcome == Outcome::Pending;
    }

    /// Commits unless there is a reason not to. The first decision stands.
    pub fn decide(&mut self, objection: Option<&Reason>) {
        if self.decision().is_none() {
            self.outcome = if objection.is_none() { Outcome::Committed } else { Outcome::Refunded };
            (self.code, self.reason) = objection.map(|it| (it.code, shorten(&it.text))).unzip();
        }
    }
}

/// A ledger chooses its error's text, and a page of them must fit in a message.
fn shorten(text: &str) -> String {
    text[..text.floor_char_boundary(MAX_REASON_BYTES)].to_owned()
}

/// What the ledgers' answers allow.
pub(in crate::escrow) enum Verdict {
    Commit,
    Refund(Reason),
    /// It cannot commit, but its ID may have been paid.
    Drop,
}

const KEPT: &str = "a settlement is kept until it has finished";

impl Earlier {
    pub fn by_id(&self, id: &str) -> Option<Record> {
        let record = self.has_records_by_id.then(|| self.settlements.get(id))??;
        Some(record.under(id))
    }

    pub fn numbered(&self, number: u64) -> Option<Record> {
        self.records.get(&number).map(|record| record.with_progress(self.progress()(number)))
    }
}

impl Escrow {
    pub(in crate::escrow) fn key(&self, id: &str) -> IdKey {
        Id::of(id).key(self.counts.salt)
    }

    pub(super) fn find_record(&self, id: &str) -> Option<(u64, Record)> {
        self.earlier.by_id(id).map(|record| (EARLIER, record)).or_else(|| {
            let number = self.numbers.get(&self.key(id))?;
            Some((number, self.earlier.numbered(number)?))
        })
    }

    pub(in crate::escrow) fn show_record(&self, number: u64, record: Record) -> Kept {
        let (submitted, legs, when, is_finished) =
            (record.at, record.postings(), record.when, record.is_finished());
        let mut status = record.status();
        // A call that has yet to be taken over has left no note of its history.
        let history = || self.earlier.waiting.get(&number).map_or(self.counts.born, |it| it.history);
        status.funded = status.funded && history() == incarnation();
        Kept {
            number,
            status,
            submitted,
            legs,
            when,
            settled_by: None,
            reference: None,
            is_finished,
            is_try: false,
            bytes: 0,
        }
    }

    pub(in crate::escrow) fn save(&mut self, number: u64, record: &Record, newly_decided: bool) {
        if number == EARLIER {
            return self.earlier.settlements.insert(&record.id.to_string(), &EarlierRecord::of(record));
        }
        self.earlier.records.insert(&number, record);
        if newly_decided {
            self.outcomes.append(&[number]);
            self.note_refund(number, record);
        }
    }

    /// Its legs at each ledger.
    pub(in crate::escrow) fn shares_of(&self, record: &Record) -> BTreeMap<Label, Share> {
        let (postings, mut shares) = (self.named_postings(record.postings()), BTreeMap::new());
        let leg_count = postings.len() as u32;
        for Posting { leg, ledger, account, amount } in postings {
            let (moves, named, payer, payee, reference, sealed) = Default::default();
            let empty =
                Share { id: record.id.clone(), moves, leg_count, named, payer, payee, reference, sealed };
            shares.entry(ledger).or_insert(empty).moves.push(Move { leg, account, amount });
        }
        shares
    }

    pub(in crate::escrow) fn kept(&self, number: u64, id: &str) -> Record {
        if number == EARLIER { self.earlier.by_id(id) } else { self.earlier.numbered(number) }.expect(KEPT)
    }

    /// Every change to a record comes through here, so that its outcome is listed once.
    pub(in crate::escrow) fn change<R>(
        &mut self,
        number: u64,
        id: &str,
        change: impl FnOnce(&mut Record) -> R,
    ) -> (R, Record) {
        let mut record = self.kept(number, id);
        let was = record.outcome;
        let result = change(&mut record);
        self.save(number, &record, record.outcome != was);
        (result, record)
    }

    pub(in crate::escrow) fn change_by_id(&mut self, id: &str, change: impl FnOnce(&mut Record)) {
        if let Some((number, _)) = self.find_record(id) {
            self.change(number, id, change);
        }
    }

    pub(in crate::escrow) fn number_anew(&mut self, key: &IdKey) -> u64 {
        self.counts.admitted += 1;
        self.numbers.insert(key, &self.counts.admitted);
        self.counts.admitted
    }

    /// Frees the ID of a try that was dropped.
    pub(in crate::escrow) fn forget(&mut self, number: u64, id: &str) {
        self.numbers.remove(&self.key(id));
        self.earlier.records.remove(&number);
    }

    /// Returns the decision, which is the earlier one if there was one. If only an operator can decide, it lists
    /// every leg as in doubt instead.
    pub(in crate::escrow) fn record(&mut self, run: &Run, verdict: &Verdict) -> Option<Decision> {
        let is_restored = run.incarnation != incarnation();
        let ((), record) = self.change(run.number, &run.id, |record| match verdict {
            _ if is_restored => {}
            Verdict::Commit => record.decide(None),
            Verdict::Refund(reason) => record.decide(Some(reason)),
            Verdict::Drop => record.drop_try(),
        });
        if record.decision().is_none() {
            let why = "the escrow was restored from before its decision";
            let doubts: Vec<_> = (0..run.legs.len() as u32).map(|leg| (leg, why.to_owned())).collect();
            self.doubt(run, None, &doubts);
            run.legs.iter().filter(|leg| !leg.declined()).for_each(|leg| _ = leg.hold.doubt());
        }
        record.decision()
    }

    /// Lists these legs, each with its error.
    pub(in crate::escrow) fn doubt(&mut self, run: &Run, decision: Option<Decision>, legs: &[(u32, String)]) {
        let ((), record) = self.change(run.number, &run.id, |record| {
            record.in_doubt.extend(legs.iter().map(|(leg, _)| leg));
            record.in_doubt.sort_unstable();
            record.in_doubt.dedup();
        });
        let (id, postings) = (&run.id, record.postings());
        for (place, error) in legs {
            let Posting { leg, account, amount, .. } = postings[*place as usize];
            error!("leg {leg} of `{id}` is in doubt: {error}");
            IN_DOUBT.raise(format_args!("{id} leg {leg}"));
            let doubt = Doubt { id: id.clone(), leg, account, amount, decision, error: shorten(error) };
            self.earlier.doubts.insert(&(id.clone(), leg), &(doubt, run.legs[leg as usize].hold));
        }
    }

    /// Ends the escrow's own work on a settlement.
    pub(in crate::escrow) fn close(&mut self, run: &Run) -> Status {
        let ((), record) = self.change(run.number, &run.id, |record| record.closed = true);
        self.forget_if_dropped(run.number, &run.id, &record);
        record.status()
    }

    pub(in crate::escrow) fn forget_if_dropped(&mut self, number: u64, id: &str, record: &Record) {
        if record.is_dropped && record.is_finished() {
            self.forget(number, id);
        }
    }
}

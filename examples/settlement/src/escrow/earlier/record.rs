//! The escrow's records.
//!
//! Settlements are numbered as they come, and their records are kept in that order. Only the way from an ID to its
//! number is under a random key. It is kept for ever once the settlement has an outcome.

use vatkeep_sdk::{abi::Value, cbor, prelude::*};

use super::{
    Doubt, Escrow, Label, Outcome, Posting, Reason, Run, Settlement, Status, progress::Progress,
    tellers::Route, when::fingerprint,
};
use crate::{
    Cause, Decision, HoldCalls,
    id::{Id, IdKey},
};

const MAX_REASON_BYTES: usize = 256;

pub(super) const IN_DOUBT: Alarm = Alarm::new(
    "leg_in_doubt",
    "A ledger never confirmed a leg of a settlement. The escrow's `in_doubt` lists it. Put it right at its ledger, \
     and then `resolve` it at the escrow.",
);

/// The number of a settlement whose record is still where version 0.3 put it.
pub(super) const EARLIER: u64 = 0;

/// It is not rewritten on the usual way, so read it [`Record::with_progress`].
#[record(compact)]
#[derive(Clone)]
pub(super) struct Record {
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
    /// The escrow that had committed it already.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub settled_by: Option<String>,
    /// This try moves nothing, and says nothing of its ID. It is forgotten once no leg is in doubt.
    #[serde(default, skip_serializing_if = "crate::is_default")]
    pub is_dropped: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    code: Option<Cause>,
}

/// A record in the form that calls of version 0.3 read and write.
#[record]
pub(super) struct EarlierRecord {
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
            settled_by: None,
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
        Status { id: id.into(), outcome, applied, funded, code, reason, in_doubt, pruned: false }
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

    /// Only code before version 0.6 settled with a ledger that it had not connected.
    pub fn has_unconnected_ledger(&self) -> bool {
        self.postings().iter().any(|leg| matches!(leg.ledger, Label::Direct(_)))
    }

    /// Puts each leg at the place that it had when it was paid, by which its ledger knows it.
    pub fn reorder(&mut self, places: &[u32]) {
        let mut legs: Vec<_> = places.iter().zip(self.postings()).collect();
        legs.sort_unstable_by_key(|(place, _)| **place);
        let legs: Vec<_> = legs.iter().map(|(_, leg)| (&leg.ledger, leg.account, leg.amount)).collect();
        self.legs = cbor::encode(&legs).body.into();
    }

    pub fn size_bytes(&self) -> usize {
        self.legs.len()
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

/// What is left of an ID that has been used.
pub(super) enum Found {
    Kept(u64, Record),
    Pruned(Status),
}

impl Found {
    /// The outcome of a pruned settlement, and whether it was applied, unless the escrow has noted otherwise.
    pub const USUAL: (Outcome, bool) = (Outcome::Committed, true);
}

/// What the ledgers' answers allow.
pub(super) enum Verdict {
    Commit,
    Refund(Reason),
    /// It cannot commit, but its ID may have been paid.
    Drop,
}

const KEPT: &str = "a settlement is kept until it has finished";

impl Escrow {
    fn earlier(&self, id: &str) -> Option<Record> {
        let record = self.has_earlier.then(|| self.settlements.get(id))??;
        Some(record.under(id))
    }

    pub(super) fn numbered(&self, number: u64) -> Option<Record> {
        self.records.get(&number).map(|record| record.with_progress(self.progress()(number)))
    }

    pub(super) fn key(&self, id: &str) -> IdKey {
        Id::of(id).key(self.counts.salt)
    }

    pub(super) fn find(&self, id: &str) -> Option<Found> {
        self.find_by(id, &self.key(id))
    }

    pub(super) fn find_by(&self, id: &str, key: &IdKey) -> Option<Found> {
        if let Some(record) = self.earlier(id) {
            return Some(Found::Kept(EARLIER, record));
        }
        let number = self.numbers.get(key)?;
        if let Some(record) = self.numbered(number) {
            return Some(Found::Kept(number, record));
        }
        let (outcome, applied) = self.unusual.get(&number).map_or(Found::USUAL, |(committed, applied)| {
            (if committed { Outcome::Committed } else { Outcome::Refunded }, applied)
        });
        Some(Found::Pruned(Status::pruned(id.to_owned(), outcome, applied)))
    }

    pub(super) fn show(&self, number: u64, record: Record) -> Status {
        let is_waiting = record.funded && record.outcome == Outcome::Pending;
        let is_trusted = is_waiting && self.trusts_holds(number) && !self.has_former_ledger(number, &record);
        let status = record.status();
        Status { funded: status.funded && is_trusted, ..status }
    }

    pub(super) fn status_of(&self, found: Found) -> Status {
        match found {
            Found::Kept(number, record) => self.show(number, record),
            Found::Pruned(status) => status,
        }
    }

    pub(super) fn save(&mut self, number: u64, record: &Record, newly_decided: bool) {
        if number == EARLIER {
            return self.settlements.insert(&record.id.to_string(), &EarlierRecord::of(record));
        }
        self.records.insert(&number, record);
        if newly_decided {
            self.feed.append(&mut self.outcomes, |at| (number, at));
        }
    }

    pub(super) fn kept(&self, number: u64, id: &str) -> Record {
        if number == EARLIER { self.earlier(id) } else { self.numbered(number) }.expect(KEPT)
    }

    /// Every change to a record comes through here, so that its outcome is listed once.
    pub(super) fn change<R>(
        &mut self,
        number: u64,
        id: &str,
        change: impl FnOnce(&mut Record) -> R,
    ) -> (R, Record) {
        let mut record = self.kept(number, id);
        let was = record.outcome;
        let result = change(&mut record);
        self.save(number, &record, record.outcome != was);
        if (was, record.outcome) == (Outcome::Pending, Outcome::Refunded) {
            self.keep_refund(number, id, &record);
        }
        (result, record)
    }

    pub(super) fn change_by_id(&mut self, id: &str, change: impl FnOnce(&mut Record)) {
        if let Some(Found::Kept(number, _)) = self.find(id) {
            self.change(number, id, change);
        }
    }

    /// Returns the new settlement's number. `key` is its ID's, and must be unused.
    pub(super) fn admit(&mut self, settlement: &Settlement, key: &IdKey, routes: &[Route]) -> u64 {
        let legs = routes.iter().zip(&settlement.legs);
        let legs: Vec<_> = legs.map(|(route, leg)| (&route.name, leg.account, leg.amount)).collect();
        let record = Record {
            legs: cbor::encode(&legs).body.into(),
            outcome: Outcome::Pending,
            closed: false,
            funded: false,
            reason: None,
            in_doubt: Vec::new(),
            unconfirmed: Vec::new(),
            id: Id::of(&settlement.id),
            at: Some(now()),
            when: settlement.when.map(fingerprint),
            settled_by: None,
            is_dropped: false,
            code: None,
        };
        let number = self.number_anew(key);
        self.records.insert(&number, &record);
        number
    }

    pub(super) fn number_anew(&mut self, key: &IdKey) -> u64 {
        self.counts.admitted += 1;
        self.numbers.insert(key, &self.counts.admitted);
        self.counts.admitted
    }

    /// Whether this escrow may have settled something that it no longer knows.
    pub(super) fn may_have_forgotten(&self) -> bool {
        self.counts.born != incarnation()
    }

    /// Frees the ID of a try that was dropped.
    pub(super) fn forget(&mut self, number: u64, id: &str) {
        self.numbers.remove(&self.key(id));
        self.records.remove(&number);
    }

    pub(super) fn mark_funded(&mut self, run: &Run) {
        self.change(run.number, &run.id, |record| record.funded = true);
    }

    /// For the call that is the only one which could have decided it.
    pub(super) fn commit(&mut self, number: u64) {
        self.advance(number, Progress::Committed);
        self.feed.append(&mut self.outcomes, |at| (number, at));
    }

    /// Returns the decision, which is the earlier one if there was one. If only an operator can decide, it lists
    /// every leg as in doubt instead.
    pub(super) fn record(&mut self, run: &Run, verdict: &Verdict) -> Option<Decision> {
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
    pub(super) fn doubt(&mut self, run: &Run, decision: Option<Decision>, legs: &[(u32, String)]) {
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
            self.doubts.insert(&(id.clone(), leg), &(doubt, run.legs[leg as usize].hold));
        }
    }

    /// Ends the escrow's own work on a settlement.
    pub(super) fn close(&mut self, run: &Run) -> Status {
        let ((), record) = self.change(run.number, &run.id, |record| record.closed = true);
        self.forget_if_dropped(run.number, &run.id, &record);
        record.status()
    }

    pub(super) fn forget_if_dropped(&mut self, number: u64, id: &str, record: &Record) {
        if record.is_dropped && record.is_finished() {
            self.forget(number, id);
        }
    }
}

//! The escrow's records. A settlement's record is kept for ever, so that its ID can never be settled twice.

use vatkeep_sdk::prelude::*;

use super::{Doubt, Escrow, LegId, LegResolution, Outcome, Run, Settlement, Status, Witness};
use crate::{Decision, HoldCalls, TellerCalls};

const MAX_REASON_BYTES: usize = 256;

#[record]
pub(super) struct Record {
    /// Only ever compared, so it stays encoded.
    legs: Bytes,
    outcome: Outcome,
    /// Every leg has been confirmed or listed as in doubt.
    closed: bool,
    #[serde(default, skip_serializing_if = "crate::is_default")]
    funded: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    reason: Option<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    in_doubt: Vec<u32>,
    /// Legs that an operator has closed, but that no ledger has confirmed ended as the escrow decided.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    unconfirmed: Vec<u32>,
}

impl Record {
    pub fn status(self, id: String) -> Status {
        let applied = self.closed && self.in_doubt.is_empty() && self.unconfirmed.is_empty();
        let funded = self.funded && !self.closed && self.outcome == Outcome::Pending;
        Status { id, outcome: self.outcome, applied, funded, reason: self.reason, in_doubt: self.in_doubt }
    }

    fn decision(&self) -> Option<Decision> {
        match self.outcome {
            Outcome::Pending => None,
            Outcome::Committed => Some(Decision::Commit),
            Outcome::Refunded => Some(Decision::Release),
        }
    }

    /// Commits unless there is a reason not to. The first decision stands.
    fn decide(&mut self, objection: Option<&str>) {
        if self.outcome == Outcome::Pending {
            self.outcome = if objection.is_none() { Outcome::Committed } else { Outcome::Refunded };
            self.reason = objection.map(shorten);
        }
    }
}

/// A ledger chooses its error's text, and a page of them must fit in a message.
fn shorten(text: &str) -> String {
    text[..text.floor_char_boundary(MAX_REASON_BYTES)].to_owned()
}

const KEPT: &str = "settlements are kept";

impl Escrow {
    /// Returns the witness for a new settlement's reserves, or the status of a known one.
    pub(super) fn admit(&mut self, settlement: &Settlement) -> Result<Result<Ref<Witness>, Status>> {
        let (id, legs) = (&settlement.id, settlement.encode_legs());
        if let Some(known) = self.settlements.get(id) {
            ensure!(known.legs == legs, "the ID `{id}` was used for other ledgers, accounts or amounts");
            return Ok(Err(known.status(id.clone())));
        }
        let (in_doubt, unconfirmed) = (Vec::new(), Vec::new());
        let record = Record {
            legs,
            outcome: Outcome::Pending,
            closed: false,
            funded: false,
            reason: None,
            in_doubt,
            unconfirmed,
        };
        self.settlements.insert(id, &record);
        Ok(Ok(self.witness))
    }

    pub(super) fn mark_funded(&mut self, id: &str) {
        self.settlements.update(id, |record| record.funded = true);
    }

    /// Returns the decision, which is the earlier one if there was one. If only an operator can decide, it lists
    /// every leg as in doubt instead.
    pub(super) fn record(&mut self, run: &Run, verdict: &Result<(), String>) -> Option<Decision> {
        let restored = run.incarnation != incarnation();
        let decision = self.settlements.update(&run.id, |record| {
            if !restored {
                record.decide(verdict.as_ref().err().map(String::as_str));
            }
            record.decision()
        });
        let decision = decision.expect(KEPT);
        if decision.is_none() {
            for leg in 0..run.legs.len() as u32 {
                self.doubt(run, leg, None, "the escrow was restored from before its decision".to_owned());
            }
        }
        decision
    }

    pub(super) fn doubt(&mut self, run: &Run, leg: u32, decision: Option<Decision>, error: String) {
        let (id, sent) = (run.id.clone(), run.legs[leg as usize]);
        error!("leg {leg} of `{id}` is in doubt: {error}");
        self.settlements.update(&id, |record| {
            if let Err(place) = record.in_doubt.binary_search(&leg) {
                record.in_doubt.insert(place, leg);
            }
        });
        let doubt =
            Doubt { id, leg, account: sent.account, amount: sent.amount, decision, error: shorten(&error) };
        self.doubts.insert(&(run.id.clone(), leg), &(doubt, sent.hold));
    }

    /// Ends the escrow's own work on a settlement, and sends receipts if every leg was committed.
    pub(super) fn close(&mut self, run: &Run) -> Status {
        let mut record = self.settlements.get(&run.id).expect(KEPT);
        record.closed = true;
        self.settlements.insert(&run.id, &record);
        let status = record.status(run.id.clone());
        if status.applied && status.outcome == Outcome::Committed {
            for (place, leg) in (0..).zip(&run.legs) {
                if let Err(refusal) = leg.ledger.notify().receipt(&run.id, place, &run.note) {
                    warn!("no receipt for leg {place} of `{}`: {refusal}", run.id);
                }
            }
        }
        status
    }

    /// Records an operator's decision and sends it to the hold, unless this repeats an earlier one.
    pub(super) fn rule(
        &mut self,
        key: &LegId,
        decision: Decision,
        note: &str,
    ) -> Result<Option<Promise<()>>> {
        let Some((Doubt { id, leg, account, amount, .. }, hold)) = self.doubts.remove(key) else {
            let Some(earlier) = self.resolutions.get(key) else {
                bail!("leg {} of `{}` is not in doubt", key.1, key.0)
            };
            ensure!(earlier.decision == decision, "this leg has been {}", earlier.decision.past_tense());
            return Ok(None);
        };
        self.settlements.update(&id, |record| {
            record.in_doubt.retain(|&other| other != leg);
            record.unconfirmed.push(leg);
            record.decide((decision == Decision::Release).then_some(note));
        });
        let note = note.to_owned();
        self.resolutions.insert(
            key,
            &LegResolution { id, leg, account, amount, decision, note, at: now(), applied: false },
        );
        Ok(Some(if decision == Decision::Commit { hold.commit(None) } else { hold.release(None) }))
    }

    pub(super) fn confirm_ruling(&mut self, key: &LegId, applied: bool) -> LegResolution {
        let mut resolution = self.resolutions.get(key).expect("resolutions are kept");
        if applied {
            resolution.applied = true;
            self.resolutions.insert(key, &resolution);
            self.settlements.update(&key.0, |record| {
                if record.decision() == Some(resolution.decision) {
                    record.unconfirmed.retain(|&other| other != key.1);
                }
            });
        }
        resolution
    }
}

//! An operator's ruling on a leg in doubt. It cannot contradict the settlement's outcome, and the ruling that sets an
//! outcome cannot contradict the ledgers.

use vatkeep_sdk::prelude::*;

use super::{
    LegId, Record,
    closer::{Closer, CloserCalls},
    is_backpressure,
    recall::{Findings, Inquiry},
    record::IN_DOUBT,
};
use crate::{
    Cause, Decision, Doubt, Escrow, Hold, HoldCalls, Label, LegResolution, PATIENCE, cause::Reason,
    escrow::links::LONGEST_PAUSE_MS,
};

#[tails]
pub(in crate::escrow) async fn resolve(
    this: Ref<Escrow>,
    key: LegId,
    decision: Decision,
    note: String,
) -> Result<LegResolution> {
    let inquiry = this.read(|escrow| escrow.inquire_before_ruling(&key));
    if let Some(inquiry) = &inquiry {
        _ = timeout(PATIENCE, join_all(&inquiry.answers)).await;
    }
    let Some(hold) = this.update(|escrow| escrow.rule(&key, decision, &note, inquiry.as_ref()))? else {
        return Ok(this.update(|escrow| escrow.confirm_ruling(&key, false)));
    };
    let attempt = this.read(|escrow| escrow.send_ruling(&key, hold));
    let end = timeout(PATIENCE, attempt).await.ok().filter(|end| !is_backpressure(end));
    if end.is_none() {
        let (begun, resolver) = Promise::open();
        let sent = Closer::of(this).notify().see_ruling_through(&key, hold, attempt, resolver);
        if sent.is_err() || begun.await.is_err() {
            tail!(Escrow::deliver_ruling(this, key, hold, attempt));
        }
    }
    Ok(this.update(|escrow| escrow.confirm_ruling(&key, end == Some(Ok(())))))
}

/// Sends a ruling again for as long as backpressure refuses it.
#[tails]
pub(in crate::escrow) async fn deliver(
    this: Ref<Escrow>,
    key: LegId,
    hold: Promise<Ref<Hold>>,
    attempt: Promise<()>,
) -> Result<LegResolution> {
    let end = attempt.await;
    if !is_backpressure(&end) {
        return Ok(this.update(|escrow| escrow.confirm_ruling(&key, end.is_ok())));
    }
    sleep(Duration::from_millis(LONGEST_PAUSE_MS)).await;
    let attempt = this.read(|escrow| escrow.send_ruling(&key, hold));
    tail!(Escrow::deliver_ruling(this, key, hold, attempt))
}

impl Findings {
    fn allow(&self, id: &str, decision: Decision) -> Result<()> {
        // These legs may be a changed repeat, which shares some with the settlement that was paid.
        let is_begun = self.applied > 0 && !self.has_paid_others;
        if decision == Decision::Release {
            ensure!(
                !self.is_paid() && !is_begun,
                "a ledger has applied a leg of `{id}`, so it was committed"
            );
        } else if !self.is_paid() {
            ensure!(
                !self.has_paid_others,
                "the ledgers have applied other legs under `{id}`, so release these"
            );
            ensure!(is_begun || !self.lacks_some, "no leg of `{id}` was applied, and one is not on hold");
            let has_moved = (0..).zip(&self.places).any(|(own, place)| place.is_some_and(|it| it != own));
            ensure!(
                !has_moved || self.all_places().is_some(),
                "the ledgers have `{id}` with its legs in another order; put every leg right there first"
            );
        }
        match &self.silence {
            Some(silence) if !(is_begun && decision == Decision::Commit) => bail!(
                "a ledger has not said what it has of `{id}` ({silence}); `connect` it again, or `disconnect` it if it \
                 is gone for good"
            ),
            _ => Ok(()),
        }
    }
}

impl Escrow {
    fn record_in_doubt(&self, key: &LegId) -> Option<(u64, Record)> {
        self.earlier.doubts.contains(key).then(|| self.find_record(&key.0))?
    }

    fn inquire_before_ruling(&self, key: &LegId) -> Option<Inquiry> {
        let (_, record) = self.record_in_doubt(key).filter(|(_, record)| record.decision().is_none())?;
        let legs = self.named_postings(record.postings());
        let ledgers = legs.iter().map(|leg| match &leg.ledger {
            Label::Connected(name) => self.connections.find(name).map(|connected| connected.mandate),
            Label::Direct(_) => None,
        });
        Some(self.ask_ledgers(&key.0, &legs, &ledgers.collect::<Vec<_>>()))
    }

    /// Records an operator's decision and returns the leg's hold, unless this repeats an earlier one.
    fn rule(
        &mut self,
        key: &LegId,
        decision: Decision,
        note: &str,
        inquiry: Option<&Inquiry>,
    ) -> Result<Option<Promise<Ref<Hold>>>> {
        let Some((number, record)) = self.record_in_doubt(key) else {
            let Some(earlier) = self.earlier.resolutions.get(key) else {
                bail!("leg {} of `{}` is not in doubt", key.1, key.0)
            };
            ensure!(earlier.decision == decision, "this leg has been {}", earlier.decision.past_tense());
            return Ok(None);
        };
        let (Doubt { id, leg, account, amount, .. }, hold) =
            self.earlier.doubts.remove(key).expect("it was just found");
        let (mut places, mut is_dropped) = (None, false);
        if let Some(outcome) = record.decision() {
            ensure!(outcome == decision, "`{id}` has been {}, so this leg must be too", outcome.past_tense());
        } else {
            let found = inquiry
                .expect("an outcome is never taken back")
                .findings(&self.named_postings(record.postings()));
            found.allow(&id, decision)?;
            ensure!(
                decision == Decision::Commit || !found.may_have_lost,
                "a restored ledger may have lost the only applied leg of `{id}`; release it once that ledger is open"
            );
            places = found.all_places().filter(|_| decision == Decision::Commit && !found.pruned);
            // Unless this try had the keys, another may have paid the ID.
            is_dropped = decision == Decision::Release && found.lacks_a_key && !record.funded;
        }
        IN_DOUBT.clear(format_args!("{id} leg {leg}"));
        let ((), record) = self.change(number, &id, |record| {
            places.inspect(|places| record.reorder(places));
            record.in_doubt.retain(|&other| other != leg);
            record.unconfirmed.push(leg);
            if is_dropped {
                record.drop_try();
            }
            record.decide((decision == Decision::Release).then_some(&Reason::new(Cause::ByOperator, note)));
        });
        self.forget_if_dropped(number, &id, &record);
        let note = note.to_owned();
        self.earlier.resolutions.insert(
            key,
            &LegResolution { id, leg, account, amount, decision, note, at: now(), applied: false },
        );
        Ok(Some(hold))
    }

    pub(in crate::escrow) fn send_ruling(&self, key: &LegId, hold: Promise<Ref<Hold>>) -> Promise<()> {
        let decision = self.earlier.resolutions.get(key).expect("resolutions are kept").decision;
        if decision == Decision::Commit { hold.commit(None) } else { hold.release(None) }
    }

    pub(in crate::escrow) fn confirm_ruling(&mut self, key: &LegId, applied: bool) -> LegResolution {
        let mut resolution = self.earlier.resolutions.get(key).expect("resolutions are kept");
        if applied {
            resolution.applied = true;
            self.earlier.resolutions.insert(key, &resolution);
            self.change_by_id(&key.0, |record| record.unconfirmed.retain(|&other| other != key.1));
        }
        resolution
    }
}

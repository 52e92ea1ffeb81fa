//! The answer to a settlement whose ID the escrow has. It is the status, or an error whose data is the status, so a
//! client that lost the first answer never takes a payment for one that failed.

use vatkeep_sdk::prelude::*;

use super::{
    Escrow, Outcome, PATIENCE, Posting, Settlement, Status,
    book::Found,
    migrate::Inquiry,
    when::{Unread, fingerprint},
};

/// How long the outcome of a promise that had settled when it was passed may take to follow it.
const OUTCOME_LAG: Duration = Duration::from_secs(2);

#[record]
pub(super) struct Known {
    status: Status,
    /// A promise that is passed again after it has settled may have another fingerprint, so only its being open
    /// shows that it is another.
    has_unknown_when: bool,
    /// Only the ledgers can say whether it was paid as these legs.
    inquiry: Option<(Inquiry, Vec<Posting>)>,
}

fn other_legs(status: &Status) -> Error {
    Error::new(format!("the ID `{}` was used for other ledgers, accounts or amounts", status.id))
        .with_data(status)
}

pub(super) fn unknown_ledger(status: &Status, why: &str) -> Error {
    let id = &status.id;
    Error::new(format!("the ID `{id}` is used, and the escrow cannot tell whether for these legs: {why}"))
        .with_data(status)
}

fn another_when(status: &Status) -> Error {
    Error::new(format!("the ID `{}` was used with another `when`", status.id)).with_data(status)
}

impl Known {
    pub async fn answer(self, when: Option<Promise>) -> Result<Status> {
        if let Some((inquiry, legs)) = &self.inquiry {
            _ = timeout(PATIENCE, join_all(inquiry.own_answers())).await;
            if inquiry.findings(legs).all_places().is_none() {
                return Err(other_legs(&self.status));
            }
        }
        match when.filter(|_| self.has_unknown_when) {
            Some(when) if timeout(OUTCOME_LAG, when.cast::<Unread>()).await.is_err() => {
                Err(another_when(&self.status))
            }
            _ => Ok(self.status),
        }
    }
}

impl Escrow {
    pub(super) fn recognise(
        &self,
        this: Ref<Self>,
        settlement: &Settlement,
        found: Found,
        is_operator: bool,
    ) -> Result<Known> {
        let id = &settlement.id;
        let record = match found {
            Found::Kept(kept) => kept,
            Found::Pruned(status) => {
                let outcome = if status.outcome == Outcome::Committed { "committed" } else { "refunded" };
                let message =
                    format!("the ID `{id}` was used for a settlement that was {outcome}, and is pruned");
                return Err(Error::new(message).with_data(&status));
            }
        };
        let same_legs = self.are_same(this, &record, &settlement.legs);
        let inquiry = if same_legs { None } else { self.ask_where_it_was_paid(this, &record, settlement) };
        // Version 0.3 kept no note of the `when`.
        let same_when = record.submitted.is_none() || record.when == settlement.when.map(fingerprint);
        let has_unknown_when = !same_when && record.when.is_some() && settlement.when.is_some();
        if !same_legs && inquiry.is_none() {
            return Err(match self.why_unknown(this, &record, &settlement.legs, is_operator) {
                Some(why) => unknown_ledger(&record.status, &why),
                None => other_legs(&record.status),
            });
        }
        let status = record.status;
        if !same_when && (!has_unknown_when || self.has_open_when(record.number)) {
            return Err(another_when(&status));
        }
        Ok(Known { status, has_unknown_when, inquiry })
    }
}

//! The answer to a settlement whose ID the escrow has. It is the status, or an error whose data is the status, so a
//! client that lost the first answer never takes a payment for one that failed.

use vatkeep_sdk::prelude::*;

use super::{
    Escrow, Label, Leg, Outcome, Record, Settlement, Status,
    book::Found,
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
}

fn another_when(status: &Status) -> Error {
    Error::new(format!("the ID `{}` was used with another `when`", status.id)).with_data(status)
}

impl Known {
    pub async fn answer(self, when: Option<Promise>) -> Result<Status> {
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
        direct: bool,
    ) -> Result<Known> {
        let id = &settlement.id;
        let (number, record) = match found {
            Found::Kept(number, record) => (number, record),
            Found::Pruned(status) => {
                let outcome = if status.outcome == Outcome::Committed { "committed" } else { "refunded" };
                let message =
                    format!("the ID `{id}` was used for a settlement that was {outcome}, and is pruned");
                return Err(Error::new(message).with_data(&status));
            }
        };
        let same_legs = self.are_same(this, &record, &settlement.legs, direct);
        // Version 0.3 kept no note of the `when`.
        let same_when = record.at.is_none() || record.when == settlement.when.map(fingerprint);
        let has_unknown_when = !same_when && record.when.is_some() && settlement.when.is_some();
        let status = self.show(number, record);
        if !same_legs {
            let message = format!("the ID `{id}` was used for other ledgers, accounts or amounts");
            return Err(Error::new(message).with_data(&status));
        }
        if !same_when && (!has_unknown_when || self.has_open_when(number)) {
            return Err(another_when(&status));
        }
        Ok(Known { status, has_unknown_when })
    }

    /// In any order. A leg's ledger is passed over only if an upgrade or a revocation has left nothing to compare.
    fn are_same(&self, this: Ref<Self>, record: &Record, given: &[Leg], direct: bool) -> bool {
        let kept = record.postings();
        if kept.len() != given.len() {
            return false;
        }
        // A teller and the mandate that it leads to are the same ledger.
        let by_mandate = |name: String| {
            self.ledgers
                .get(&name)
                .map_or(Label::Connected(name), |it| Label::Direct(it.mandate.fingerprint()))
        };
        let was_direct = matches!(kept[0].ledger, Label::Direct(_));
        let is_direct = direct && !given.iter().any(|leg| leg.ledger.is_own());
        let label = |leg: &Leg| match Escrow::name_of(this, leg) {
            // The upgrade from version 0.3 revoked what its settlements named.
            Some(name) if was_direct => record.at.map(|_| by_mandate(name)),
            Some(name) => Some(Label::Connected(name)),
            None => (was_direct || is_direct).then(|| Label::Direct(leg.ledger.fingerprint())),
        };
        let kept_label = |ledger| match ledger {
            Label::Connected(name) if is_direct => by_mandate(name),
            ledger => ledger,
        };
        let mut given: Vec<_> = given.iter().map(|leg| ((leg.account, leg.amount), label(leg))).collect();
        let mut kept: Vec<_> =
            kept.into_iter().map(|leg| ((leg.account, leg.amount), kept_label(leg.ledger))).collect();
        given.sort_unstable();
        kept.sort_unstable();
        let mut rest = kept.iter();
        given.iter().map(|(terms, _)| terms).eq(kept.iter().map(|(terms, _)| terms))
            && given.iter().all(|(terms, label)| {
                label.as_ref().is_none_or(|label| rest.any(|kept| (&kept.0, &kept.1) == (terms, label)))
            })
    }
}

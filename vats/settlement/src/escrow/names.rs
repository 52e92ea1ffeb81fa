//! Which ledger a leg means, if it has no live teller.
//!
//! A revoked teller has only a number, and so has a leg that code before version 0.6 sent to a ledger that it had not
//! connected. The escrow notes whose number each mandate and each revoked teller has, and its operator may say so of
//! others. A number that has no name is never taken for another ledger.

use vatkeep_sdk::prelude::*;

use super::{Escrow, Label, Leg, Outcome, Posting, Settlement, Teller, book::Kept, migrate::Inquiry};
use crate::Side;

/// The name of a ledger that is gone for good. None can be connected under it.
pub(super) const GONE: &str = "";

impl Escrow {
    /// The ledger of a live teller, whether or not it could be used now.
    pub(super) fn name_of(this: Ref<Self>, teller: Ref<Teller>) -> Option<String> {
        let name = |teller: &Teller| (teller.escrow == this).then(|| teller.ledger.clone());
        teller.is_own().then(|| teller.read(name))?
    }

    pub(super) fn named(&self, label: Label) -> Label {
        match label {
            Label::Direct(number) => self.connections.name_of(number).map_or(label, Label::Connected),
            label => label,
        }
    }

    pub(super) fn named_postings(&self, legs: Vec<Posting>) -> Vec<Posting> {
        let name = |leg: Posting| Posting { ledger: self.named(leg.ledger), ..leg };
        legs.into_iter().map(name).collect()
    }

    /// For the repeat of a settlement that was paid at ledgers with no name, as all of version 0.3 were.
    pub(super) fn ask_where_it_was_paid(
        &self,
        this: Ref<Self>,
        record: &Kept,
        Settlement { id, legs, .. }: &Settlement,
    ) -> Option<(Inquiry, Vec<Posting>)> {
        let kept = self.named_postings(record.legs.clone());
        let has_number = kept.iter().any(|leg| matches!(leg.ledger, Label::Direct(_)));
        if !has_number || record.status.outcome != Outcome::Committed || kept.len() != legs.len() {
            return None;
        }
        let (mut given, mut ledgers) = (Vec::new(), Vec::new());
        for (leg, &Leg { ledger, account, amount, .. }) in (0..).zip(legs) {
            let name =
                Self::name_of(this, ledger).or_else(|| self.connections.name_of_mandate(ledger.cast()))?;
            ledgers.push(Some(self.connections.find(&name)?.mandate));
            given.push(Posting { leg, ledger: Label::Connected(name), account, amount });
        }
        let terms = |legs: &[Posting]| {
            let mut terms: Vec<_> = legs.iter().map(|leg| (leg.account, leg.amount)).collect();
            terms.sort_unstable();
            terms
        };
        (terms(&kept) == terms(&given)).then(|| (self.ask_ledgers(id, &given, &ledgers), given))
    }

    fn label(&self, this: Ref<Self>, leg: &Leg) -> Label {
        Self::name_of(this, leg.ledger)
            .or_else(|| self.connections.name_of_mandate(leg.ledger.cast()))
            .map_or_else(|| Label::Direct(leg.ledger.fingerprint()), Label::Connected)
    }

    /// What a new ID would be told of the first leg that may mean any ledger, as a mandate that a restore has lost does.
    pub(super) fn why_unknown(
        &self,
        this: Ref<Self>,
        record: &Kept,
        given: &[Leg],
        is_operator: bool,
    ) -> Option<String> {
        let is_unknown = |leg: &Leg| {
            let label = self.named(self.label(this, leg));
            matches!(label, Label::Direct(_)) && record.legs.iter().all(|kept| kept.ledger != label)
        };
        let place = given.iter().position(is_unknown)?;
        let error = self.ledger_of(this, &given[place], is_operator).err()?;
        Some(format!("leg {place}: {error}"))
    }

    pub(super) fn only_payer(&self, this: Ref<Self>, legs: &[Leg]) -> Result<Side> {
        let debits = legs.iter().filter(|leg| leg.amount < 0);
        let mut payers = debits.map(|leg| (self.named(self.label(this, leg)), leg.account));
        match payers.next().filter(|first| payers.all(|other| other == *first)) {
            Some((Label::Connected(ledger), account)) => Ok(Side { ledger, account }),
            Some(_) => bail!("the paying leg's `ledger` is not a teller of this escrow"),
            None => bail!("`id_per_payer` needs just one paying account"),
        }
    }

    /// In any order.
    pub(super) fn are_same(&self, this: Ref<Self>, record: &Kept, given: &[Leg]) -> bool {
        let kept = record.legs.clone();
        if kept.len() != given.len() {
            return false;
        }
        let sorted = |legs: Vec<(u64, i64, Label)>| {
            let name = |account, label: Label| match self.named(label.clone()) {
                Label::Connected(name) if name == GONE => label,
                Label::Connected(name) => {
                    Label::Connected(self.splits.keeper_of(&name, account).unwrap_or(name))
                }
                named => named,
            };
            let mut legs: Vec<_> = legs
                .into_iter()
                .map(|(account, amount, label)| (account, amount, name(account, label)))
                .collect();
            legs.sort_unstable();
            legs
        };
        sorted(given.iter().map(|leg| (leg.account, leg.amount, self.label(this, leg))).collect())
            == sorted(kept.into_iter().map(|leg| (leg.account, leg.amount, leg.ledger)).collect())
    }
}

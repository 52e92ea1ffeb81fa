//! How a client names a ledger without holding any power over it.
//!
//! The escrow keeps each ledger's mandate, and sends reserves only there. A client holds a [`Teller`], which has no
//! methods, so it can neither reserve by itself nor bring a ledger of its own making into a settlement.

use vatkeep_sdk::prelude::*;

use super::{Escrow, Label, Leg, Record};
use crate::{Accounts, Mandate};

/// The right to name one ledger in one escrow's settlements.
#[object(name = "EscrowTeller", compact)]
pub struct Teller {
    pub(super) escrow: Ref<Escrow>,
    pub(super) ledger: String,
    /// Narrows what the mandate allows.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    debit: Option<Accounts>,
}

#[methods]
impl Teller {}

#[record(compact)]
pub(super) struct Connected {
    pub mandate: Ref<Mandate>,
    pub currency: Option<String>,
    teller: Ref<Teller>,
    incarnation: u64,
    /// A ledger of version 0.4 takes no count of legs.
    #[serde(default)]
    pub counts_legs: bool,
}

#[record]
#[derive(Clone, PartialEq, Eq, Debug)]
pub struct Connection {
    pub ledger: String,
    pub currency: Option<String>,
}

/// Where a leg goes.
pub(super) struct Route {
    pub label: Label,
    pub ledger: Ref<Mandate>,
    pub currency: Option<String>,
    pub counts_legs: bool,
}

impl Escrow {
    pub(super) fn add_ledger(
        &mut self,
        this: Ref<Self>,
        name: &str,
        mandate: Ref<Mandate>,
        currency: Option<String>,
        counts_legs: bool,
    ) -> Ref<Teller> {
        let known = self.ledgers.get(name);
        self.note_connection(
            known.as_ref().is_some_and(|it| (it.mandate, it.incarnation) != (mandate, incarnation())),
        );
        let is_as_left = self.disconnected.remove(name) == Some(mandate.fingerprint());
        if known
            .as_ref()
            .map_or_else(|| self.former.contains(name) && !is_as_left, |it| it.mandate != mandate)
        {
            self.former.insert(name, &self.counts.admitted);
        }
        mandate.object().inspect(|mandate| mandate.watch(this));
        self.names.insert(&mandate.fingerprint(), &name.to_owned());
        let teller = match known {
            Some(known) if known.teller.is_own() => known.teller,
            _ => Ref::new(Teller { escrow: this, ledger: name.to_owned(), debit: None }),
        };
        self.ledgers
            .insert(name, &Connected { mandate, currency, teller, incarnation: incarnation(), counts_legs });
        teller
    }

    /// Refuses these ledgers' tellers until they are connected again.
    pub(super) fn end_connections(&mut self, ends: impl Fn(&Connected) -> bool) {
        let names: Vec<_> = self.ledgers.iter().filter(|(_, it)| ends(it)).map(|(name, _)| name).collect();
        names.iter().for_each(|name| _ = self.ledgers.update(name, |it| it.incarnation = 0));
    }

    /// For a mandate that has shown that it outlasted a restore. Returns whether that is news.
    pub(super) fn keep_connection(&mut self, name: &str, mandate: Ref<Mandate>) -> bool {
        let renew = |it: &mut Connected| {
            it.mandate == mandate && std::mem::replace(&mut it.incarnation, incarnation()) != it.incarnation
        };
        let is_renewed = self.ledgers.update(name, renew) == Some(true);
        if is_renewed {
            self.note_connection(true);
        }
        is_renewed
    }

    /// Whether a leg was sent to a ledger that another may have replaced since. That one is silent, and not broken.
    pub(super) fn has_former_ledger(&self, number: u64, record: &Record) -> bool {
        let is_former = |name: &str| self.former.get(name).is_some_and(|last| number <= last);
        record.postings().iter().any(|leg| matches!(&leg.ledger, Label::Connected(name) if is_former(name)))
    }

    pub(super) fn new_teller(&self, this: Ref<Self>, ledger: String, debit: Accounts) -> Result<Ref<Teller>> {
        debit.check()?;
        self.connected(&ledger)?;
        Ok(Ref::new(Teller { escrow: this, ledger, debit: Some(debit) }))
    }

    pub(super) fn connected(&self, name: &str) -> Result<Connected> {
        self.ledgers.get(name).ok_or_else(|| format!("no ledger `{name}` is connected").into())
    }

    /// Finds each leg's ledger, and checks that the legs balance in each currency. With `direct`, the legs may
    /// instead all be references to ledgers, since whoever has those can do as much without an escrow. They cannot
    /// be mixed with tellers, or one that is no ledger would pay for a real one's credit.
    pub(super) fn route(&self, this: Ref<Self>, legs: &[Leg], direct: bool) -> Result<Vec<Route>> {
        let direct = direct && !legs.iter().any(|leg| leg.ledger.is_own());
        // The ledger may have been lost with the escrow, and a new one learns that only from `connect`.
        ensure!(
            !(direct && self.is_unreconciled() && self.is_replacement()),
            "the escrow has taken another's place, and takes only tellers until its operator has called `reconciled`"
        );
        // A settlement would bar the repeat of a `replace` that the restore has undone. That comes before any `connect`.
        let has_connected = || self.ledgers.iter().any(|(_, it)| it.incarnation == incarnation());
        ensure!(
            !(direct && self.is_unreconciled() && self.may_take_a_name() && !has_connected()),
            "the escrow was restored from before its first settlement. Its operator must repeat any `replace` that came \
             after the backup, and then call `connect` or `reconciled`"
        );
        let mut routes = Vec::with_capacity(legs.len());
        for (place, leg) in legs.iter().enumerate() {
            routes.push(if direct {
                let label = Label::Direct(leg.ledger.fingerprint());
                Route { label, ledger: leg.ledger.cast(), currency: leg.currency.clone(), counts_legs: false }
            } else {
                self.follow_teller(this, leg).map_err(|error| format!("leg {place}: {error}"))?
            });
        }
        let mut sums: Vec<(&Option<String>, i128)> = Vec::new();
        for (leg, Route { currency, .. }) in legs.iter().zip(&routes) {
            match sums.iter_mut().find(|(other, _)| *other == currency) {
                Some((_, sum)) => *sum += i128::from(leg.amount),
                None => sums.push((currency, leg.amount.into())),
            }
        }
        ensure!(
            sums.iter().all(|(_, sum)| *sum == 0),
            "the legs' amounts must add up to zero in each currency"
        );
        Ok(routes)
    }

    fn follow_teller(&self, this: Ref<Self>, leg: &Leg) -> Result<Route> {
        const NO_TELLER: &str = "its `ledger` is not a teller of this escrow, or has been revoked";
        ensure!(leg.ledger.is_own(), "{NO_TELLER}");
        let name = leg.ledger.read(|teller| -> Result<String> {
            ensure!(teller.escrow == this, "{NO_TELLER}");
            let in_scope = leg.amount >= 0 || teller.debit.as_ref().is_none_or(|it| it.contains(leg.account));
            ensure!(in_scope, "this teller may not debit account {}", leg.account);
            Ok(teller.ledger.clone())
        })?;
        let Connected { mandate, currency, incarnation: then, counts_legs, .. } = self.connected(&name)?;
        // The mandate has broken. A refund for that could belie a payment in the history that was lost.
        ensure!(
            then == incarnation(),
            "the escrow or the ledger was restored or lost, and `{name}` has not been connected again"
        );
        if let Some(stated) = &leg.currency {
            ensure!(leg.currency == currency, "the ledger `{name}` is not in {stated}");
        }
        Ok(Route { label: Label::Connected(name), ledger: mandate, currency, counts_legs })
    }
}

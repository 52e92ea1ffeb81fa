//! How a client names a ledger without holding any power over it.
//!
//! The escrow keeps each ledger's mandate, and sends reserves only there. A client holds a [`Teller`], which has no
//! methods, so it can neither reserve by itself nor bring a ledger of its own making into a settlement.

use vatkeep_sdk::prelude::*;

use super::{Connected, Escrow, Leg, Reason};
use crate::{Accounts, Cause, Mandate, Refusal};

const NO_TELLER: &str = "its `ledger` is not a teller of this escrow, or has been revoked";
const UNCONNECTED: &str = "its `ledger` is not a teller of this escrow, or has been revoked, and is no mandate or ledger that \
    the escrow has connected; `connect` it first";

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
impl Teller {
    pub(super) fn create(escrow: Ref<Escrow>, ledger: String, debit: Option<Accounts>) -> Ref<Self> {
        Ref::new(Self { escrow, ledger, debit })
    }

    /// Returns its ledger's name.
    fn admit(&self, escrow: Ref<Escrow>, leg: &Leg) -> Result<String> {
        ensure!(self.escrow == escrow, "{NO_TELLER}");
        let in_scope = leg.amount >= 0 || self.debit.as_ref().is_none_or(|it| it.contains(leg.account));
        if !in_scope {
            return Err(
                Cause::NotAllowed.refusal(format!("this teller may not debit account {}", leg.account))
            );
        }
        Ok(self.ledger.clone())
    }
}

/// Where a leg goes.
pub(super) struct Route {
    pub name: String,
    pub ledger: Ref<Mandate>,
    pub currency: Option<String>,
}

impl Escrow {
    pub(super) fn new_teller(&self, this: Ref<Self>, ledger: String, debit: Accounts) -> Result<Ref<Teller>> {
        debit.check()?;
        self.connected(&ledger)?;
        Ok(Teller::create(this, ledger, Some(debit)))
    }

    /// Finds each leg's ledger, and checks that the legs balance in each currency. The escrow's operator may name a
    /// ledger by the reference that was connected, in place of a teller.
    pub(super) fn route(&self, this: Ref<Self>, legs: &[Leg], is_operator: bool) -> Result<Vec<Route>> {
        let mut routes = Vec::with_capacity(legs.len());
        for (place, leg) in legs.iter().enumerate() {
            let name = if leg.ledger.is_own() {
                leg.ledger.read(|teller| teller.admit(this, leg))
            } else if is_operator {
                self.name_of_mandate(leg.ledger.cast()).ok_or_else(|| UNCONNECTED.into())
            } else {
                Err(NO_TELLER.into())
            };
            let route = name.and_then(|name| self.route_to(name, leg));
            routes.push(route.map_err(|error| match error.data::<Refusal>() {
                Some(_) => Reason::of_leg(place, &error).into_refusal(),
                None => format!("leg {place}: {error}").into(),
            })?);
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

    pub(super) fn name_of_mandate(&self, mandate: Ref<Mandate>) -> Option<String> {
        self.connected_as.get(&mandate.object()?)?.into_iter().next()
    }

    fn route_to(&self, name: String, leg: &Leg) -> Result<Route> {
        let Connected { mandate, currency, incarnation: then, .. } = self.connected(&name)?;
        // The mandate has broken. A refund for that could belie a payment in the history that was lost.
        if then != incarnation() {
            let message = format!(
                "the escrow or the ledger was restored or lost, and `{name}` has not been connected again"
            );
            return Err(Cause::LedgerUnavailable.refusal(message));
        }
        if let Some(stated) = &leg.currency {
            ensure!(leg.currency == currency, "the ledger `{name}` is not in {stated}");
        }
        Ok(Route { name, ledger: mandate, currency })
    }
}

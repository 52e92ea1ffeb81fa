//! What ledgers at other kernels are given, so that one lost disk cannot take a try together with its escrow.
//!
//! A deal's *mark* has the form of a refund with no debit, under the number after its deal's, so ledgers store, report and
//! prune it like any other. So has a witness's *fact*. Its ID and terms are sealed, and only its tag tells which fact it is.

pub(super) use vatkeep_settlement_core::escrow::Fact;

use super::{attempt::Try, seal::Secret};
use crate::{
    id::Id,
    resync::Booked,
    wire::{End, Move, Share},
};

/// In place of a ledger's name, for a fact that the directory keeps.
pub(super) const IN_LOG: &str = "";

impl Try {
    pub fn witness(&self) -> Option<&str> {
        Some(self.kept_fact()?.1.as_str()).filter(|it| *it != IN_LOG)
    }

    pub fn mark(&self) -> Share {
        let (leg_count, named, payer, payee, reference, sealed) = Default::default();
        let moves = vec![Move { leg: 0, account: 0, amount: 0 }];
        Share { id: self.id.clone(), moves, leg_count, named, payer, payee, reference, sealed }
    }

    /// Its ID and its terms. The log has a seal of its own.
    pub fn for_log(&self) -> vatkeep_sdk::prelude::Bytes {
        crate::packing::pack(&(self.id.to_string(), &*self.terms))
    }

    /// The number, the tag and the share under which a witness keeps a fact.
    pub fn testimony(&self, number: u64, fact: Fact, secret: &Secret) -> (u64, [u8; 8], Share) {
        let sealed = secret.seal_with_id(number, &self.id, &self.terms);
        let place = number + u64::from(fact.is_none());
        let id = Id::of(if self.has_when { crate::wire::DEAL_FACT } else { "-" });
        (place, secret.fact_tag(place, fact), Share { id, sealed, ..self.mark() })
    }

    /// What a restored ledger is given back, if it was the witness.
    pub fn booked_fact(&self, number: u64, ledger: &str, secret: &Secret) -> Option<Booked> {
        let (fact, _) = self.kept_fact().filter(|(_, witness)| witness == ledger)?;
        let (number, tag, share) = self.testimony(number, *fact, secret);
        Some(Booked::Try { number, share, timeout_ms: None, end: Some((End::Refunded, tag)) })
    }
}

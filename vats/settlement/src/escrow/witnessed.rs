//! A try whose ledgers are all [beside](super::beside) its escrow, so that one lost disk would take every trace of it.
//!
//! Any connected ledger at another kernel may be its *witness*, which is given a *fact* before that is said or applied: the
//! try's end, or that it is a funded deal. Like a mark, a fact has the form of a refund with no debit. Its ID and terms are
//! sealed, and only its tag tells which fact it is.

use serde::{Deserialize, Serialize};

use super::{
    attempt::{Stage, Try},
    seal::Secret,
};
use crate::{
    id::Id,
    resync::Booked,
    wire::{End, Share},
};

/// A try's end, or none for a deal that is funded.
pub(super) type Fact = Option<End>;

/// In place of a ledger's name, for a fact that the directory keeps.
pub(super) const IN_LOG: &str = "";

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Witnessed {
    /// The latest fact that a witness has, and that ledger.
    pub kept: Option<(Fact, String)>,
    /// A [search](super::witnesses) is under way.
    pub is_sought: bool,
    /// It is a deal that has the next number too, for the fact that it is funded.
    pub has_mark: bool,
    /// A witness may have that fact, and so needs any end.
    pub may_be_marked: bool,
}

impl Try {
    pub fn is_inside(&self) -> bool {
        self.terms.parts.iter().all(|it| it.is_beside)
    }

    /// What no witness has yet.
    #[inline(always)]
    pub fn unwitnessed(&self) -> Option<Fact> {
        self.fact_for(self.witnessed.as_deref()?)
    }

    fn fact_for(&self, witnessed: &Witnessed) -> Option<Fact> {
        let matters = match self.end {
            None => witnessed.has_mark && self.due.is_none() && self.all(Stage::Held),
            Some(End::Committed) => true,
            Some(_) if self.may_be_revived() => true,
            Some(End::Refunded) if self.bar.is_none() => self.has_kept_refund(),
            Some(_) => witnessed.may_be_marked,
        };
        (matters && witnessed.kept.as_ref().is_none_or(|(fact, _)| *fact != self.end)).then_some(self.end)
    }

    pub fn needs_search(&self) -> bool {
        self.witnessed.as_ref().is_some_and(|it| !it.is_sought) && self.unwitnessed().is_some()
    }

    pub fn note_witness(&mut self, fact: Fact, ledger: &str) {
        let witnessed = self.witnessed.get_or_insert_default();
        if fact.is_none() {
            (witnessed.has_mark, witnessed.may_be_marked) = (true, true);
        }
        if fact == self.end {
            witnessed.kept = Some((fact, ledger.to_owned()));
        }
    }

    /// Whether a witness has its end, or if it has none, that it is funded.
    pub fn is_witnessed(&self) -> bool {
        self.witnessed.as_ref().and_then(|it| it.kept.as_ref()).is_some_and(|(fact, _)| *fact == self.end)
    }

    pub fn witness(&self) -> Option<&str> {
        Some(self.witnessed.as_ref()?.kept.as_ref()?.1.as_str()).filter(|it| *it != IN_LOG)
    }

    /// Its ID and its terms. The log has a seal of its own.
    pub fn for_log(&self) -> vatkeep_sdk::prelude::Bytes {
        crate::packing::pack(&(self.id.to_string(), &*self.terms))
    }

    /// After a restore, whether any ledger at all may have a fact that changes it.
    pub fn awaits_every_report(&self) -> bool {
        self.witnessed.is_some()
            && (!self.is_witnessed() || self.has_when && self.end != Some(End::Committed))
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
        let (fact, _) = self.witnessed.as_ref()?.kept.as_ref().filter(|(_, witness)| witness == ledger)?;
        let (number, tag, share) = self.testimony(number, *fact, secret);
        Some(Booked::Try { number, share, timeout_ms: None, end: Some((End::Refunded, tag)) })
    }
}

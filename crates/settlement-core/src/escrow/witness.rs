//! A try that is *inside*: its ledgers are all [beside](super::beside) its escrow, so one lost disk would take
//! every trace of it.
//!
//! A ledger at another kernel, or else the directory, is its *witness*. That is given a *fact* before the fact
//! is said or applied: the try's end, or that it is a funded deal.
//!
//! So is a repeat whose payer's ledger is beside the escrow, since only that one knows that it is a repeat.

use core::ops::DerefMut;

use serde::{Deserialize, Serialize};

use super::{Attempt, Bar, Outcome, Part, Stage, State, Terms};
use crate::End;

/// A try's end, or none for a deal that is funded.
pub type Fact = Option<End>;

/// The fields' order is stored.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Debug, Serialize, Deserialize)]
pub struct Witnessed<W> {
    /// The latest fact that a witness has, and that witness.
    pub kept: Option<(Fact, W)>,
    /// A search is under way.
    pub is_sought: bool,
    /// It is a deal that has the next number too, for the fact that it is funded.
    pub has_mark: bool,
    /// A witness may have that fact, and so needs any end.
    pub may_be_marked: bool,
}

impl<W> Default for Witnessed<W> {
    fn default() -> Self {
        Self { kept: None, is_sought: false, has_mark: false, may_be_marked: false }
    }
}

impl<T: Terms, P: DerefMut<Target = [Part]>> Attempt<T, P> {
    /// Only for a try that has just been begun.
    pub fn is_inside(&self) -> bool {
        (0..self.parts.len()).all(|part| self.terms.site(part).is_beside)
    }

    /// What no witness has yet.
    #[inline(always)]
    pub fn unwitnessed(&self) -> Option<Fact> {
        let witnessed = self.witnessed.as_ref()?;
        (!self.is_witnessed() && self.has_fact(witnessed)).then(|| self.end())
    }

    fn has_fact(&self, witnessed: &Witnessed<T::Witness>) -> bool {
        match self.state {
            State::Preparing => witnessed.has_mark && self.due.is_none() && self.all(Stage::Held),
            State::Committing { .. } => true,
            State::Aborting(_) if self.may_be_revived() => true,
            State::Aborting(_) if self.is_unbarred_refund() => self.has_kept_refund(),
            State::Aborting(_) if self.is_confirmed_repeat() => true,
            State::Aborting(_) => witnessed.may_be_marked,
        }
    }

    /// Whether every ledger has said that the owner had these legs, and it has yet to be called committed for that.
    pub fn is_confirmed_repeat(&self) -> bool {
        matches!(self.bar(), Some(Bar::Paid { is_asked: true, .. }))
            && self.outcome() == Outcome::Pending
            && !self.has_when
            && self.all(Stage::Done)
    }

    /// The latest fact that a witness has, and that witness.
    pub fn kept_fact(&self) -> Option<&(Fact, T::Witness)> {
        self.witnessed.as_ref()?.kept.as_ref()
    }

    /// Whether a witness has its end, or if it has none, that it is funded.
    pub fn is_witnessed(&self) -> bool {
        self.kept_fact().is_some_and(|(fact, _)| *fact == self.end())
    }

    pub fn needs_search(&self) -> bool {
        self.witnessed.as_ref().is_some_and(|witnessed| !witnessed.is_sought) && self.unwitnessed().is_some()
    }

    /// After a restore, whether any ledger at all may have a fact that changes it.
    pub fn awaits_every_report(&self) -> bool {
        let may_have_gone_on = self.has_when && self.end() != Some(End::Committed);
        self.witnessed.is_some() && (!self.is_witnessed() || may_have_gone_on)
    }

    pub(super) fn need_witness(&mut self, has_mark: bool) {
        self.head.witnessed = Some(Witnessed { has_mark, ..Witnessed::default() });
    }

    pub(super) fn begin_search(&mut self) {
        assert!(self.needs_search(), "a try has one search at a time");
        let is_deal_fact = self.end().is_none();
        let witnessed = self.head.witnessed.get_or_insert_default();
        witnessed.is_sought = true;
        witnessed.may_be_marked |= is_deal_fact;
    }

    pub(super) fn end_search(&mut self, fact: Fact, witness: Option<T::Witness>) {
        let Some(witness) = witness else { return self.head.witnessed = None };
        self.head.witnessed.get_or_insert_default().is_sought = false;
        self.note_witness(fact, witness);
    }

    pub(super) fn note_witness(&mut self, fact: Fact, witness: T::Witness) {
        let is_latest = fact == self.end();
        let witnessed = self.head.witnessed.get_or_insert_default();
        if fact.is_none() {
            (witnessed.has_mark, witnessed.may_be_marked) = (true, true);
        }
        if is_latest {
            witnessed.kept = Some((fact, witness));
        }
    }
}

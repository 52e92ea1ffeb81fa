//! A try that has ledgers both at its escrow's kernel and at others. One lost disk takes the escrow and those
//! *beside* it, so nothing is said or spent on their word alone.
//!
//! One of the others is the try's *keeper*. It is given a refund, as a payer is. Once all have agreed to a
//! deal, one is given a *mark* of that, from which a restored escrow knows that the lost holds had been made.

use core::ops::DerefMut;

use super::{Attempt, Part, Stage, State, Terms};

/// Where a part's ledger is.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub struct Site {
    pub is_beside: bool,
    /// It is given the whole terms, sealed, from which the try can be rebuilt.
    pub keeps_terms: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash, Debug, Default)]
pub struct Duties {
    pub keeps_refund: bool,
    /// Only if no try has the mark's number, which is the one after its deal's.
    pub keeps_mark: bool,
    /// It is beside the escrow, and no other kernel has the end yet.
    pub ends_last: bool,
    /// It is beside the escrow, and not known to have agreed.
    pub may_disagree: bool,
}

impl<T: Terms, P: DerefMut<Target = [Part]>> Attempt<T, P> {
    pub(super) fn assign_duties(&mut self) {
        let (terms, places) = (&self.terms, 0..self.parts.len());
        let can_keep = |part: &usize| terms.site(*part) == Site { is_beside: false, keeps_terms: true };
        let keeper = match places.clone().any(|part| terms.site(part).is_beside) {
            true => places.filter(can_keep).min_by_key(|&part| !terms.pays(part)),
            false => None,
        };
        for (place, part) in self.parts.iter_mut().enumerate() {
            let keeps_refund = keeper == Some(place);
            let ends_last = keeper.is_some() && terms.site(place).is_beside;
            let keeps_mark = keeps_refund && self.head.has_when;
            let duties = Duties { keeps_refund, keeps_mark, ends_last, may_disagree: ends_last };
            *part = Part { duties, ..Part::default() };
        }
    }

    /// Whether a refund is said only once this part's ledger has it.
    pub fn keeps_refund(&self, part: usize) -> bool {
        self.parts[part].duties.keeps_refund || self.terms.pays(part)
    }

    pub(super) fn has_kept_refund(&self) -> bool {
        (0..self.parts.len()).all(|part| self.parts[part].stage == Stage::Done || !self.keeps_refund(part))
    }

    /// Whether it takes up the next number too.
    pub fn has_mark(&self) -> bool {
        match &self.witnessed {
            Some(witnessed) => witnessed.has_mark,
            None => self.has_when && self.parts.iter().any(|part| part.duties.keeps_mark),
        }
    }

    /// Whether a ledger beside the escrow is not known to have agreed.
    pub fn may_disagree(&self) -> bool {
        self.witnessed.is_some() && !self.is_witnessed()
            || self.parts.iter().any(|part| part.duties.may_disagree)
    }

    /// If all have agreed, a deal's mark is owed to the last one elsewhere that voted, as the likeliest in reach.
    pub(super) fn note_agreement(&mut self, agreed: usize, is_vote: bool) {
        let was_elsewhere = !core::mem::take(&mut self.parts[agreed].duties.may_disagree);
        if is_vote && was_elsewhere && self.witnessed.is_none() && self.has_mark() {
            for (place, part) in self.parts.iter_mut().enumerate() {
                part.duties.keeps_mark = place == agreed;
            }
        }
        if self.is_funded() {
            let keepers = self.parts.iter_mut().filter(|part| part.duties.keeps_mark);
            keepers.for_each(|part| part.stage = Stage::Unmarked);
        }
    }

    /// Whether it is a deal that every ledger may still hold. A restored escrow would go on with that.
    pub(super) fn may_be_revived(&self) -> bool {
        let lacks_hold = |part: &Part| matches!(part.stage, Stage::Done | Stage::Absent | Stage::Recalled);
        self.has_when && !self.parts.iter().any(lacks_hold)
    }

    /// Whether the part's money could be spent, and its end then be lost with the escrow.
    pub fn waits_to_end(&self, part: usize) -> bool {
        let is_exposed = self.parts[part].duties.ends_last || self.unwitnessed().is_some();
        match self.state {
            State::Preparing => false,
            State::Committing { .. } => is_exposed,
            State::Aborting(_) => is_exposed && self.may_be_revived(),
        }
    }

    /// Whether it is a deal whose holds beside the escrow stay until another kernel has its end. If none of
    /// its own ledgers answers, that may be the directory's.
    pub fn awaits_release(&self) -> bool {
        matches!(self.state, State::Aborting(_))
            && self.may_be_revived()
            && self.parts.iter().any(|part| part.duties.ends_last)
    }

    /// A ledger at another kernel has its end.
    pub(super) fn confirm(&mut self) {
        self.is_confirmed = true;
        self.let_all_end();
    }

    /// Another kernel has the end, or none ever will.
    pub(super) fn let_all_end(&mut self) {
        self.parts.iter_mut().for_each(|part| part.duties.ends_last = false);
    }
}

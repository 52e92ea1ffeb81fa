//! A try that has ledgers both at its escrow's kernel and at others. One lost disk takes the escrow and those *beside* it, so
//! nothing is said or spent on their word alone.
//!
//! One of the others is the try's *keeper*. It is given a refund, as a payer is. Once all have agreed to a deal, one is given
//! a *mark* of that, from which a restored escrow knows that the lost holds had been made. A mark has the form of a refund with
//! no debit, under the number after its deal's, so ledgers store, report and prune it like any other.

use super::attempt::{Progress, Stage, Terms, Try};
use crate::wire::{End, Move, Share};

#[derive(Clone, Copy, Default)]
pub(super) struct Duties {
    pub keeps_refund: bool,
    /// Only if no try has the mark's number.
    pub keeps_mark: bool,
    /// It is beside the escrow, and no other kernel has the end yet.
    pub ends_last: bool,
    /// It is beside the escrow, and not known to have agreed.
    pub may_disagree: bool,
}

impl Duties {
    /// For the high half of a byte.
    pub fn to_bits(self) -> u8 {
        let flags = [self.keeps_refund, self.keeps_mark, self.ends_last, self.may_disagree];
        flags.into_iter().rfold(0, |bits, flag| bits << 1 | u8::from(flag)) << 4
    }

    pub fn from_bits(bits: u8) -> Self {
        let [keeps_refund, keeps_mark, ends_last, may_disagree] =
            std::array::from_fn(|nth| bits >> (4 + nth) & 1 == 1);
        Self { keeps_refund, keeps_mark, ends_last, may_disagree }
    }
}

impl Terms {
    pub fn first_progress(&self) -> Vec<Progress> {
        let others = self.parts.iter().enumerate().filter(|(_, it)| !it.is_beside && it.keeps_terms);
        let keeper = others.min_by_key(|(_, it)| !it.pays()).map(|(place, _)| place);
        let keeper = keeper.filter(|_| self.parts.iter().any(|it| it.is_beside));
        let progress = |place: usize| {
            let (part, keeps_refund) = (&self.parts[place], keeper == Some(place));
            let is_beside = part.is_beside && keeper.is_some();
            let duties = Duties {
                keeps_refund,
                keeps_mark: keeps_refund && self.has_when,
                ends_last: is_beside,
                may_disagree: is_beside,
            };
            Progress { duties, ..Progress::default() }
        };
        (0..self.parts.len()).map(progress).collect()
    }
}

impl Try {
    /// Whether a refund is said only once this part's ledger has it.
    pub fn keeps_refund(&self, part: usize) -> bool {
        self.progress[part].duties.keeps_refund || self.terms.parts[part].pays()
    }

    pub fn has_kept_refund(&self) -> bool {
        (0..).zip(&self.progress).all(|(part, it)| it.stage == Stage::Done || !self.keeps_refund(part))
    }

    pub fn has_mark(&self) -> bool {
        match &self.witnessed {
            Some(witnessed) => witnessed.has_mark,
            None => self.progress.iter().any(|it| it.duties.keeps_mark),
        }
    }

    pub fn may_disagree(&self) -> bool {
        self.witnessed.is_some() && !self.is_witnessed()
            || self.progress.iter().any(|it| it.duties.may_disagree)
    }

    /// A ledger has agreed. If all have, a deal's mark is owed to the last one elsewhere that voted, as the likeliest in reach.
    pub fn note_agreement(&mut self, part: usize, is_vote: bool) {
        if is_vote && self.witnessed.is_none() && !self.progress[part].duties.may_disagree && self.has_mark()
        {
            (0..).zip(&mut self.progress).for_each(|(place, it)| it.duties.keeps_mark = place == part);
        }
        self.progress[part].duties.may_disagree = false;
        if self.is_funded() {
            self.progress
                .iter_mut()
                .filter(|it| it.duties.keeps_mark)
                .for_each(|it| it.stage = Stage::Unmarked);
        }
    }

    /// Whether it is a deal that every ledger may still hold. A restored escrow would go on with that.
    pub fn may_be_revived(&self) -> bool {
        self.has_when
            && !self
                .progress
                .iter()
                .any(|it| matches!(it.stage, Stage::Done | Stage::Absent | Stage::Recalled))
    }

    pub fn waits_to_end(&self, part: usize) -> bool {
        (self.progress[part].duties.ends_last || self.unwitnessed().is_some())
            && self.end.is_some_and(|end| end == End::Committed || self.may_be_revived())
    }

    /// Another kernel has the end, or none ever will.
    pub fn let_all_end(&mut self) {
        self.progress.iter_mut().for_each(|it| it.duties.ends_last = false);
    }

    pub fn mark(&self) -> Share {
        let (leg_count, named, payer, payee, reference, sealed) = Default::default();
        let moves = vec![Move { leg: 0, account: 0, amount: 0 }];
        Share { id: self.id.clone(), moves, leg_count, named, payer, payee, reference, sealed }
    }
}

//! Whether a line may stand for a payroll's row or a request of which the bank has no record.
//!
//! Anyone who may debit or credit an account chooses its lines' IDs, so an ID's form proves nothing. The bank notes each row and
//! request before it leaves, and goes by those notes. Only where some may be missing does it go by the form, since it must then
//! rather refuse a name than pay twice.

use vatkeep_sdk::{kernel_may_have_lost_state, prelude::*};

use super::{Bank, Line};

#[record]
#[derive(Default)]
pub(super) struct Provenance {
    /// One of the ledger's, when the bank last had all its lines. It ends if a recovery skips the log.
    era: Option<u64>,
    gap: Gap,
}

#[record]
#[derive(Clone, Copy, Default, PartialEq)]
enum Gap {
    #[default]
    None,
    /// Payments that have no note may be under way.
    Open,
    /// A [survey](super::survey) has taken those in, but an escrow that was away may yet bring the lines of others.
    Surveyed,
}

impl Bank {
    fn is_in_its_era(&self) -> bool {
        self.provenance.era.is_some_and(|era| self.place.eras.contains(&era))
    }

    pub(super) fn may_lack_notes(&self) -> bool {
        !self.is_in_its_era() || self.provenance.gap == Gap::Open
    }

    pub(super) fn may_lack_note_of(&self, line: &Line) -> bool {
        self.may_lack_notes() || self.provenance.gap == Gap::Surveyed && line.balance.is_none()
    }

    /// For when it has read every line of a ledger that lacks nothing.
    pub(super) fn review_provenance(&mut self, this: Ref<Self>) {
        if !self.is_in_its_era() {
            if self.provenance.era.is_some() || self.is_from_0_6() || kernel_may_have_lost_state() {
                self.provenance.gap = Gap::Open;
            }
            self.provenance.era = self.place.eras.first().copied();
        }
        if let Some(hub) = self.hub.clone().filter(|_| self.provenance.gap == Gap::Open)
            && self.survey(this, &hub).settled() == Some(Ok(()))
        {
            self.provenance.gap = Gap::Surveyed;
        }
    }
}

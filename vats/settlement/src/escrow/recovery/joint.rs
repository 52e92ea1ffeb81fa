//! An escrow and a ledger at another kernel that were both lost, with no recovery between. Neither can give back a settlement that
//! only they had, such as any payment between two of that ledger's accounts. No one can tell whether there was one.

use vatkeep_sdk::prelude::*;

use super::{Act, Restoration};
use crate::{escrow::Escrow, party::Role};

const JOINT_LOSS: Alarm = Alarm::new(
    "joint_loss",
    "This ledger and the escrow were both restored. A settlement since both their backups is undone unless a ledger that was not \
     restored has it, so payments within that bank are gone. Tell its operator, have clients repeat those in their first order, \
     and call the escrow's `dismiss` with this name.",
);

impl Restoration {
    pub fn set_joint_loss(&mut self, ledger: &str, stands: bool) {
        if stands {
            self.joint_losses.insert(ledger, &());
            JOINT_LOSS.raise(ledger);
        } else {
            self.joint_losses.remove(ledger);
            JOINT_LOSS.clear(ledger);
        }
    }
}

impl Escrow {
    /// For a ledger that asks for its book before it has reported.
    pub(super) fn note_joint_loss(&mut self, ledger: &str) {
        if !self.recovery.joint_losses.contains(ledger) {
            self.recovery.set_joint_loss(ledger, true);
            self.log(&Act::JointLoss(ledger.to_owned(), true));
        }
    }

    pub(in crate::escrow) fn dismiss_joint_loss(&mut self, ledger: &str) -> Result<()> {
        ensure!(self.links.contains(ledger), "the escrow has never connected a ledger `{ledger}`");
        self.recovery.set_joint_loss(ledger, false);
        self.log(&Act::JointLoss(ledger.to_owned(), false));
        Ok(())
    }
}

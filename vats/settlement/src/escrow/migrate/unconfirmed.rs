//! A restored ledger of version 0.6 cannot say whether a deal's hold still has its money and its key. That is no refusal, so
//! the deal waits for its upgrade, and its other settlements go on.

use vatkeep_sdk::prelude::*;

use crate::{
    escrow::{Courier, Escrow, Task, attempt::Event, round::InHand},
    wire::{ALREADY_HELD, Objection},
};

pub(in crate::escrow) const UNCONFIRMED: Alarm = Alarm::new(
    "unconfirmed_hold",
    "This ledger and the escrow were both restored, and version 0.6 cannot confirm a deal's hold. Such a deal stays pending, \
     with its money on hold, until the ledger is upgraded.",
);

impl Escrow {
    /// For the answer to a revived part. If it waits, it counts as sent meanwhile.
    #[cold]
    pub(in crate::escrow) fn awaits_upgrade(
        &self,
        it: &InHand,
        part: usize,
        said: Option<&Objection>,
    ) -> bool {
        let waits = matches!(said, Some(Objection::Refused(reason)) if reason.text == ALREADY_HELD);
        if waits {
            UNCONFIRMED.raise(it.attempt.ledger(part));
            Courier::spawn(self.this(), Task::AskAgain(it.number, part, incarnation()));
        } else {
            UNCONFIRMED.clear(it.attempt.ledger(part));
        }
        waits
    }

    pub(in crate::escrow) fn ask_again(&mut self, number: u64, part: usize, history: u64) {
        if history == incarnation() {
            self.revise(self.this(), number, |attempt| attempt.apply(Event::AskAgain(part)));
        }
    }
}

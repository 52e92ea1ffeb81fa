//! Taking over what version 0.3 stored.
//!
//! It kept each record under its ID, and its suspended calls go on doing so. A record moves once its call has ended.

use vatkeep_sdk::prelude::*;

use super::{Escrow, EscrowCalls, book::IN_DOUBT};
use crate::SLICE_ROWS;

impl Escrow {
    /// What [`Vat::upgrade`] does, for a vat that has an escrow inside it.
    pub fn upgraded(this: Ref<Self>) -> Result<()> {
        this.update(|escrow| {
            // A follower on the old code must read before the new code writes.
            escrow.feed.wake();
            if escrow.counts.salt != 0 {
                return Ok(());
            }
            // Not random, so that a backup from before the upgrade comes to the same name.
            escrow.name = format!("{:016x}", escrow.witness.fingerprint());
            (escrow.counts.salt, escrow.has_earlier) = (random() | 1, true);
            this.notify().upkeep(None)
        })
    }

    /// Returns where to go on from, or `None` at the end of a pass.
    pub(super) fn adopt_slice(&mut self, after: Option<&String>) -> Option<String> {
        let mut records: Vec<_> = self.settlements.iter_after(after).take(SLICE_ROWS / 2).collect();
        let last = records.last().map(|(id, _)| id.clone());
        for (id, record) in records.drain(..) {
            let record = record.under(&id);
            for leg in &record.in_doubt {
                IN_DOUBT.raise(format_args!("{id} leg {leg}"));
            }
            if record.closed {
                self.settlements.remove(&id);
                self.counts.admitted += 1;
                self.numbers.insert(&self.key(&id), &self.counts.admitted);
                self.save(self.counts.admitted, &record, record.decision().is_some());
            }
        }
        self.has_earlier = self.settlements.iter().next().is_some();
        last
    }
}

//! Version 0.7 showed a running balance in each line that a recovery put back, though books come in any order. A bank may have
//! copied those, and keeps its lines for longer than the ledger does.

use vatkeep_sdk::prelude::*;

use crate::{
    ledger::{Change, Ledger},
    party::{Party, Role},
};

#[section]
#[derive(Default)]
pub(in crate::ledger) struct PutBack {
    /// One row, from the first prune that noted them: how many lines had gone before.
    #[map(name = "pruned_unnoted")]
    unnoted: Map<u8, u64>,
    #[map(name = "pruned_put_back")]
    pruned: Map<u64, ()>,
}

impl PutBack {
    pub fn begin_pruning(&mut self, pruned: u64) {
        if !self.unnoted.contains(&0) {
            self.unnoted.insert(&0, &pruned);
        }
    }

    pub fn note_pruned(&mut self, number: u64, line: &Change) {
        if line.is_put_back() && line.recovered.is_none() {
            self.pruned.insert(&number, &());
        }
    }
}

impl Ledger {
    pub(in crate::ledger) fn may_have_put_back(&self, mut numbers: Vec<u64>) -> Vec<u64> {
        let unnoted = self.put_back.unnoted.get(&0).unwrap_or(self.feed.pruned());
        let sound = self.feed.rows_before_restores(self.party().read(Party::restores));
        numbers.retain(|number| match self.lines.apart.get(number) {
            Some(line) => line.is_put_back(),
            None => (sound + 1..=unnoted).contains(number) || self.put_back.pruned.contains(number),
        });
        numbers
    }
}

//! Version 0.7 gave a line that a recovery put back a running balance, though books come in any order, and did not mark it.
//!
//! A statement shows no balance in such a line, and only the ledger knows which they are.
//!
//! If it was ever restored, an account's lines up to the last whose time fell each count by their own time, as they did then.

use std::collections::BTreeSet;

use vatkeep_sdk::prelude::*;

use super::{History, Line};
use crate::{PATIENCE, answer_if_served, bank::THE_LEDGER};

impl History {
    pub(in crate::bank) fn note_upgrade(&mut self) {
        self.shelf.note_upgrade();
        // The code that ran until now may have given no roots.
        self.rooted_from = None;
        if !self.was_restored.contains(&0) {
            self.was_restored.insert(&0, &vatkeep_sdk::kernel_may_have_lost_state());
        }
    }

    pub(super) fn last_put_back(&self, account: u64) -> Option<u64> {
        let (number, _) = self.last_fall.get(&account)?;
        (self.was_restored.get(&0) == Some(true)).then_some(number)
    }
}

pub(super) async fn hide_balances(ledger: Ref, lines: &mut [Line]) -> Result<()> {
    let may_be_false = |line: &&Line| line.id.is_some() && line.balance.is_some();
    let numbers = Vec::from_iter(lines.iter().filter(may_be_false).map(|line| line.number));
    if !numbers.is_empty() && vatkeep_sdk::kernel_may_have_lost_state() {
        let asked = ledger.call::<BTreeSet<u64>>("false_balances", (numbers,));
        let numbers = answer_if_served(THE_LEDGER, PATIENCE, asked).await?.unwrap_or_default();
        lines.iter_mut().filter(|line| numbers.contains(&line.number)).for_each(|line| line.balance = None);
    }
    Ok(())
}

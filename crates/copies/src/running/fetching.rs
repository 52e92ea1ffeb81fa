//! Old entries for a copy that is far behind. They are read outside the core, so that a slow disk holds up no heartbeat.

use vatkeep_store::{Entries, Entry};

use super::{Running, WINDOW_MESSAGES};
use crate::{core::Context, measures::LAG_TICKS};

/// What one job reads.
const FETCHED_MESSAGES: usize = 8;

impl Running {
    /// At each tick.
    pub(super) fn age_entries(&mut self) {
        let (cold_through, is_needed) =
            (self.commits.ago(LAG_TICKS), self.leads() && !self.laggards.is_empty());
        let log = self.node.mut_store();
        log.cold_through = cold_through;
        if !is_needed {
            log.fetched = Vec::new();
        }
    }

    pub fn wants_entries(&self) -> bool {
        !self.node.store().wanted.borrow().is_empty()
    }

    /// Only committed ones, which no other leader can replace meanwhile.
    pub fn next_entries(&mut self, context: &Context) -> Option<Entries> {
        let first = self.node.mut_store().wanted.get_mut().pop_last()?;
        let most_bytes = FETCHED_MESSAGES * context.config.message_bytes;
        self.store().entries(first, self.node.raft.raft_log.committed, most_bytes as u64)
    }

    pub fn send_entries(&mut self, entries: Vec<Entry>) {
        let Some(first) = entries.first().map(|entry| entry.position.index).filter(|_| self.leads()) else {
            return;
        };
        // Asking for the entry after them begins the next job.
        let served = first..=(first + entries.len() as u64).min(self.node.raft.raft_log.last_index());
        self.node.mut_store().fetched = entries;
        let this = self.node.raft.id;
        for copy in self.history.current.all().filter(|&copy| copy != this) {
            for _ in 0..WINDOW_MESSAGES {
                if self.node.raft.prs().get(copy).is_some_and(|it| served.contains(&it.next_idx)) {
                    self.node.raft.send_append(copy);
                }
            }
        }
    }
}

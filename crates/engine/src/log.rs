//! The engine's side of the log: when a batch ends, and which records the driver is to append.

use std::time::Duration;

use vatkeep_kernel::Output;
use vatkeep_link::{Held, Message};

use crate::{Engine, Handover, Record, Waiting};

impl Engine {
    /// Whether to [seal](Self::seal) now. If not, ask again after more work, when a write ends, or at `wake_at`.
    pub fn ends_batch(&mut self) -> bool {
        self.committer.ends_batch(self.now_us, self.is_ready.then(|| self.kernel.pace()))
    }

    /// Whether work has been done since the last batch ended.
    pub fn has_batch(&self) -> bool {
        self.committer.has_batch()
    }

    /// Whether the kernel has run out of work so soon after the last append that more input is likely.
    pub fn expects_more(&self) -> bool {
        !self.is_ready && self.committer.expects_more()
    }

    /// No batch will end before this `steady_us`, so requests and peers' bytes may as well wait until then.
    pub fn rests_until(&self) -> Option<u64> {
        let spacing = &self.committer.spacing;
        (spacing.is_crowded() && !spacing.is_watching()).then_some(spacing.next_us)
    }

    /// Whether it wants the input that comes during the present sync no later than the news of its end.
    pub fn is_watching(&self) -> bool {
        self.committer.spacing.is_watching()
    }

    /// Gives `append` the sealed records that should go to the log now.
    pub fn append_due(&mut self, append: impl FnMut(Record, Handover)) {
        if let Some(first) = self.committer.first_kept() {
            let waiting = self.waiting_for(first);
            self.committer.append_due(self.now_us, waiting, append);
        }
    }

    /// The next `append_due` gives every sealed record, whether or not anyone waits for it.
    pub fn keep_nothing_back(&mut self) {
        self.committer.keep_nothing_back();
    }

    /// Every record up to this number is on this copy's disk, though it may still wait for the others.
    pub fn written(&mut self, number: u64) {
        self.committer.written(self.now_us, number);
    }

    pub fn note_sync_time(&mut self, time: Duration) {
        self.committer.spacing.sync_time = (self.recent_sync_time() * 7 + time) / 8;
    }

    /// For what share of the last few hundredths of a second the kernel's thread has run, or waited for a core.
    pub fn note_load(&mut self, percent: u64) {
        self.committer.spacing.note_load(percent);
    }

    pub fn recent_sync_time(&self) -> Duration {
        self.committer.spacing.sync_time
    }

    /// Who is waiting for record `number` or a later one.
    pub fn waiting_for(&self, number: u64) -> Waiting {
        let is_urgent = |conn, entry| {
            self.sessions.get(&conn).is_some_and(|session| entry <= self.kernel.last_urgent(session.peer))
        };
        if self.gate.unsynced_bytes() >= self.options.max_unsynced_bytes {
            return Waiting::Someone;
        }
        let mut waiting = Waiting::NoOne;
        for held in self.gate.held_from(number) {
            match held {
                Held::Message(_, Message::Ack(_)) | Held::Output(Output::Log { .. }) => {}
                Held::Message(conn, Message::Batch { batch, .. }) if !is_urgent(conn, batch.first) => {}
                _ => return Waiting::Someone,
            }
            waiting = Waiting::Bookkeeping;
        }
        waiting
    }

    /// Whether every record that has been sealed is durable.
    pub fn is_synced(&self) -> bool {
        self.gate.durable_records() == self.gate.records()
    }
}

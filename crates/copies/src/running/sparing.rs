//! A busy leader's thrift. A commit needs only one follower, so the one that answers later gets several rounds in one
//! message, and makes one sync for them.
//!
//! To Raft this is a delay on the network. It lasts a beat at most, so only a snapshot that is as recent escapes
//! [`crate::link::Hearsay`]. Whichever follower is the first to confirm an entry is served at once from then on.
//! All that has been saved up goes at each beat, and once a commit is overdue.

use raft::{
    ProgressState,
    eraftpb::{Message, MessageType},
};

use super::Running;
use crate::core::Context;

/// What has been saved up goes once it has reached either of these.
const MOST_ROUNDS: u32 = 16;
const MOST_BYTES: usize = 64 << 10;
/// Rounds are saved up only while there are this many to a beat. The next then comes soon, to find a commit overdue.
const LEAST_ROUNDS_PER_BEAT: u64 = 3;
/// A commit is overdue after this many times the usual wait for the next.
const OVERDUE_FACTOR: u64 = 3;

#[derive(Default)]
pub(super) struct Sparing {
    saved: Option<Saved>,
    /// The follower that was the first to confirm the most, and how much that is.
    quickest: (u64, u64),
    /// The log's last index at the last beat, and how much it had grown in that beat.
    growth: (u64, u64),
    /// The commit index, and since when entries have been waiting for it to move.
    awaited: Option<(u64, u64)>,
    usual_wait_us: u64,
}

struct Saved {
    message: Message,
    rounds: u32,
    bytes: usize,
}

impl Sparing {
    pub fn has_many_rounds(&self) -> bool {
        self.growth.1 >= LEAST_ROUNDS_PER_BEAT
    }

    /// For how long entries have waited for the commit index to move.
    pub fn awaited_us(&self, now_us: u64) -> u64 {
        self.awaited.map_or(0, |(_, since_us)| now_us.saturating_sub(since_us))
    }

    pub fn overdue_at_us(&self) -> Option<u64> {
        self.awaited.map(|(_, since_us)| since_us + OVERDUE_FACTOR * self.usual_wait_us + 1)
    }

    /// The copy has restarted, and will be asked afresh what it has.
    pub fn forget(&mut self, copy: u64) {
        self.saved.take_if(|saved| saved.message.to == copy);
    }
}

impl Running {
    /// Of three copies, the one that a commit can do without for now.
    pub(super) fn later_follower(&self, context: &Context) -> Option<u64> {
        let (raft, sparing) = (&self.node.raft, &self.sparing);
        let (quickest, log) = (sparing.quickest.0, &raft.raft_log);
        let is_ready = |copy| {
            self.history.current.voters.contains(&copy)
                && raft.prs().get(copy).is_some_and(|it| it.state == ProgressState::Replicate)
                && !self.laggards.contains_key(&copy)
        };
        let (&later, _) = self.followers().find(|(copy, _)| **copy != quickest)?;
        let is_needless = self.leads()
            && sparing.overdue_at_us().is_none_or(|at_us| context.now_us < at_us)
            && log.persisted >= log.committed
            && raft.lead_transferee.is_none()
            && self.has_three_voters()
            && is_ready(later)
            && is_ready(quickest);
        is_needless.then_some(later)
    }

    /// Whether entries for this copy may wait.
    fn is_spared(&self, context: &Context, copy: u64) -> bool {
        self.is_pulsing() && self.sparing.has_many_rounds() && self.later_follower(context) == Some(copy)
    }

    /// Gives the message back if it must go now, in which case all that was saved for that copy has gone ahead of it.
    pub(super) fn save_up(&mut self, context: &mut Context, mut message: Message) -> Option<Message> {
        let is_append = message.msg_type == MessageType::MsgAppend;
        let bytes = message.entries.iter().map(|entry| entry.data.len()).sum::<usize>();
        if let Some(saved) = self.sparing.saved.as_mut().filter(|saved| saved.message.to == message.to) {
            let first = &mut saved.message;
            let end = first.index + first.entries.len() as u64;
            if is_append && (message.term, message.index) == (first.term, end) && bytes <= MOST_BYTES {
                first.commit = message.commit;
                first.entries.extend(message.take_entries());
                (saved.rounds, saved.bytes) = (saved.rounds + 1, saved.bytes + bytes);
                return None;
            }
            self.send_saved(context);
        } else if is_append && self.sparing.saved.is_none() && self.is_spared(context, message.to) {
            self.sparing.saved = Some(Saved { message, rounds: 1, bytes });
            return None;
        }
        Some(message)
    }

    fn send_saved(&mut self, context: &mut Context) {
        // Its proof is made now, from a log that only its own leader is sure to have kept.
        let term = self.node.raft.term;
        if let Some(saved) = self.sparing.saved.take().filter(|saved| saved.message.term == term) {
            self.send_raft(context, saved.message);
        }
    }

    /// After every step.
    pub(super) fn send_saved_if_due(&mut self, context: &mut Context) {
        self.time_commits(context.now_us);
        let is_due = |saved: &Saved| {
            saved.rounds >= MOST_ROUNDS
                || saved.bytes >= MOST_BYTES
                || !self.is_spared(context, saved.message.to)
        };
        if self.sparing.saved.as_ref().is_some_and(is_due) {
            self.send_saved(context);
        }
    }

    /// At each beat, ahead of the pulse.
    pub(super) fn send_saved_at_beat(&mut self, context: &mut Context, beats: u64) {
        let last = self.node.raft.raft_log.last_index();
        self.sparing.growth = (last, last.saturating_sub(self.sparing.growth.0) / beats);
        self.send_saved(context);
    }

    fn time_commits(&mut self, now_us: u64) {
        let (leads, raft, sparing) = (self.leads(), &self.node.raft, &mut self.sparing);
        if !leads {
            return (sparing.quickest, sparing.awaited) = Default::default();
        }
        for (&copy, progress) in raft.prs().iter() {
            if copy != raft.id && progress.matched > sparing.quickest.1 {
                sparing.quickest = (copy, progress.matched);
            }
        }
        let committed = raft.raft_log.committed;
        if let Some((_, since_us)) = sparing.awaited.take_if(|(index, _)| *index != committed) {
            sparing.usual_wait_us = (sparing.usual_wait_us * 15 + now_us.saturating_sub(since_us)) / 16;
        }
        if committed < raft.raft_log.last_index() {
            sparing.awaited.get_or_insert((committed, now_us));
        }
    }
}

//! When a copy stands for election.
//!
//! Standing early is safe on a guess: with pre-vote, no term changes unless a second copy has lost the leader too.
//! So a follower does not wait out the whole timeout if the leader hangs up, or if a steady stream of entries stops.

use raft::{
    StateRole,
    eraftpb::{Message, MessageType},
};
use vatkeep_store::Position;

use super::{ELECTION_TICKS, HEARTBEAT_TICKS, Running};
use crate::core::Context;

/// A stream is steady once this many more ticks have brought entries than have brought only heartbeats.
const STEADY_TICKS: u32 = 4;
/// A steady stream that stops for this long has probably lost its leader, and every tick adds to a backlog.
const STOPPED_TICKS: usize = 6;
/// A candidate waits for its votes twice as long each time, up to this many doublings, since voters must sync first.
const MOST_DOUBLINGS: u32 = 3;

#[derive(Default)]
pub(super) struct Watch {
    last_index: u64,
    /// Silence leaves it as it is.
    streaming_ticks: u32,
    answered_at_tick: u64,
    /// The term of the last leader that was known.
    led_term: u64,
    ticks_as_candidate: usize,
}

impl Running {
    pub fn has_steady_traffic(&self) -> bool {
        self.watch.streaming_ticks >= STEADY_TICKS
    }

    /// Comes before Raft's own tick.
    pub(super) fn watch_leader(&mut self, context: &mut Context) {
        let (leads, watch, raft) = (self.leads(), &mut self.watch, &mut self.node.raft);
        let last_index = raft.raft_log.last_index();
        if std::mem::replace(&mut watch.last_index, last_index) != last_index {
            watch.streaming_ticks = (watch.streaming_ticks + 1).min(2 * STEADY_TICKS);
        } else if leads || raft.election_elapsed == 0 {
            watch.streaming_ticks = watch.streaming_ticks.saturating_sub(1);
        }
        if raft.leader_id != raft::INVALID_ID {
            watch.led_term = raft.term;
        }
        watch.ticks_as_candidate =
            if raft.state == StateRole::Candidate { watch.ticks_as_candidate + 1 } else { 0 };
        let doublings = raft.term.saturating_sub(watch.led_term + 1).min(MOST_DOUBLINGS.into());
        let awaits_votes = (1..ELECTION_TICKS << doublings).contains(&watch.ticks_as_candidate);

        let patience = if watch.streaming_ticks >= STEADY_TICKS { STOPPED_TICKS } else { ELECTION_TICKS - 1 };
        if !leads && raft.leader_id != raft::INVALID_ID && raft.election_elapsed + 1 >= patience {
            let silent_ms = raft.election_elapsed as u64 * context.config.tick_us / 1000;
            context.note(format!("copy {} leads, but has been silent for {silent_ms} ms", raft.leader_id));
            raft.leader_id = raft::INVALID_ID;
            raft.election_elapsed = raft.election_elapsed.max(ELECTION_TICKS - 3);
        }
        // The other follower may have been a tick or two from giving up on the leader.
        if raft.state == StateRole::PreCandidate {
            raft.election_elapsed = raft.election_elapsed.max(ELECTION_TICKS - 2);
        }
        // Raft asserts that a new leader's whole log is synced.
        if !leads && (awaits_votes || !self.unsynced.is_empty() || !self.has_joined()) {
            let raft = &mut self.node.raft;
            raft.election_elapsed = raft.election_elapsed.min(ELECTION_TICKS - 2);
        }
    }

    /// Ends the lease, and stands in two ticks unless a leader is heard.
    pub(super) fn hurry_election(&mut self) {
        let raft = &mut self.node.raft;
        if raft.state == StateRole::Follower {
            raft.leader_id = raft::INVALID_ID;
            raft.election_elapsed = raft.election_elapsed.max(ELECTION_TICKS - 2);
        }
    }

    /// The copy may have restarted, so it counts as sound only once it reports again.
    pub fn suspect(&mut self, copy: u64) {
        self.links.entry(copy).and_modify(|link| link.report = None);
        if self.node.raft.leader_id == copy {
            self.hurry_election();
        }
    }

    /// Takes the part of a long message for the heartbeats that are stuck behind it. The answer confirms no read.
    pub fn arriving(&mut self, context: &Context, from: u64) {
        let raft = &self.node.raft;
        let is_due = context.tick >= self.watch.answered_at_tick + HEARTBEAT_TICKS as u64;
        if is_due && raft.state == StateRole::Follower && raft.leader_id == from {
            self.watch.answered_at_tick = context.tick;
            let (msg_type, to, term) = (MessageType::MsgHeartbeat, raft.id, raft.term);
            // The only error is a message from a copy that is no longer a member.
            let _ = self.node.step(Message { msg_type, from, to, term, ..Default::default() });
        }
    }

    /// Of two copies that ask for pre-votes at once, only one may get the other's, or they would split the vote.
    pub(super) fn outranks(&self, rival: &Message) -> bool {
        let raft = &self.node.raft;
        raft.state == StateRole::PreCandidate
            && rival.term == raft.term + 1
            && self.store().last() == (Position { index: rival.index, term: rival.log_term })
            && raft.id < rival.from
    }
}

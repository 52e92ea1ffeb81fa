//! Two of three copies go on without the third only if they have not heard that it holds more.
//!
//! They are a quorum, but one of them may have been resumed from a snapshot, and have forgotten what it confirmed with the
//! third. A process that it talked to since would tell it (see `link`), and one that has restarted cannot. Nor does that
//! one know any more which of its entries are committed. So while it answers, all that it came back with counts as
//! committed: it is elected itself, or it [lends](super::lending) its entries until it can stand.

use raft::{
    INVALID_ID,
    eraftpb::{Message, MessageType::*},
};
use vatkeep_store::Position;

use super::{LEASE_TICKS, Running};
use crate::{core::Context, forks::Proof, link::Link, members::THREE, message::Report, rejoin::recency};

impl Running {
    pub(super) fn has_three_voters(&self) -> bool {
        self.history.current.voters.len() == THREE
    }

    pub(super) fn misses_a_voter(&self, context: &Context) -> bool {
        let is_heard = |copy| self.links.get(copy).is_some_and(|link| link.is_reachable(context.tick));
        self.history.current.voters.iter().any(|copy| *copy != context.config.this && !is_heard(copy))
    }

    fn other_voters(&self) -> impl Iterator<Item = (u64, &Link)> {
        let links = self.links.iter().filter(|(_, link)| link.holds == self.lineage);
        let voters =
            links.filter(|(copy, _)| self.has_three_voters() && self.history.current.voters.contains(copy));
        voters.map(|(&copy, link)| (copy, link))
    }

    /// The voters that are in touch and could pass on what they came back with, and where that ends.
    fn holders(&self, context: &Context) -> impl Iterator<Item = (u64, &Report, (u64, u64))> {
        let tick = context.tick;
        let heard = self.other_voters().filter(move |(_, link)| link.heard_within(LEASE_TICKS as u64, tick));
        heard.filter_map(|(copy, link)| {
            let report = link.report.as_ref().filter(|it| it.is_disk_usable() && !it.hears_nothing())?;
            let (term, index) = link.came_back_with?;
            // The longest log of a forked term may be one that cannot be elected.
            Some((copy, report, (term, if self.rejoin.forked_term == Some(term) { 0 } else { index })))
        })
    }

    /// The copy whose entries this one waits for.
    pub(super) fn awaited_holder(&self, context: &Context) -> Option<u64> {
        let last = recency(self.store().last());
        self.holders(context).find(|(.., held)| last < *held).map(|(copy, ..)| copy)
    }

    fn known_committed(&self) -> (u64, u64) {
        self.other_voters().map(|(_, link)| link.committed).max().unwrap_or_default()
    }

    /// Whether a leader or a candidate with this log may lack a confirmed entry.
    fn may_lack(&self, context: &Context, last: Position, committed: (u64, u64)) -> bool {
        let own = self.store().last();
        let may_be_forked = |report: &Report, held: (u64, u64)| {
            // Only digests tell a leader that has gone back and written as much again. If the holder cannot compare
            // them, its loan must come first.
            let will_lend = report.past.is_some_and(|it| it.misses_a_voter) && !report.has_joined();
            will_lend && self.node.raft.leader_id == INVALID_ID && last.term == held.0 && recency(own) < held
        };
        let is_held = |(_, report, held)| recency(last) < held || may_be_forked(report, held);
        recency(last) < committed || self.holders(context).any(is_held)
    }

    pub(super) fn is_known_to_lag(&self, context: &Context) -> bool {
        self.may_lack(context, self.store().last(), self.known_committed())
    }

    /// A copy that is behind the fork would elect it, though only a branch that a follower holds can have been confirmed.
    pub(super) fn has_forked_its_term(&self) -> bool {
        let term = self.store().last().term;
        self.has_three_voters() && self.rejoin.forked_term == Some(term) && !self.saved.followed.has(term)
    }

    /// Whether to keep one of Raft's messages from it.
    pub(super) fn defers(&mut self, context: &Context, message: &Message, proof: Option<Proof>) -> bool {
        let (raft, committed) = (&self.node.raft, self.known_committed());
        self.asked_of_leader.take_if(|asked| raft.leader_id != INVALID_ID || *asked > committed);
        match (message.msg_type, proof) {
            _ if message.term < raft.term => false,
            (MsgRequestPreVote | MsgRequestVote, _) => {
                self.may_lack(context, Position { index: message.index, term: message.log_term }, committed)
            }
            (MsgRequestPreVoteResponse | MsgRequestVoteResponse, _) => {
                !message.reject && (self.is_known_to_lag(context) || self.has_forked_its_term())
            }
            (MsgAppend | MsgHeartbeat, Some(proof)) if raft.leader_id != message.from => {
                // News of a far leader's commits may always come sooner by way of the third copy.
                let asked = *self.asked_of_leader.get_or_insert(committed);
                self.may_lack(context, proof.last, asked)
            }
            _ => false,
        }
    }
}

//! Applies the rules of [`crate::forks`] to each message before Raft sees it.

use std::collections::{BTreeMap, BTreeSet};

use raft::eraftpb::{Message, MessageType};

use super::Running;
use crate::{
    core::Context,
    forks::{self, Likeness, Proof, Vote},
    internals::Internals,
    message::Report,
    raft_log::from_raft,
};

/// The votes of one election, or the pre-votes for one.
#[derive(Default)]
pub(super) struct Poll {
    /// Their kind and term, and the digest of the log that they were set beside.
    of: Option<(MessageType, u64, Option<u64>)>,
    agreeing_witnesses: BTreeSet<u64>,
    rivals: BTreeMap<u64, Message>,
}

impl Running {
    pub(super) fn prove(&self, message: &Message) -> Option<Proof> {
        let (since, store) = (self.history.guarded_since()?, self.store());
        let index = match message.msg_type {
            MessageType::MsgAppend | MessageType::MsgAppendResponse => message.index,
            MessageType::MsgHeartbeat => {
                self.node.raft.prs().get(message.to).map_or(0, |it| it.matched).max(message.commit)
            }
            _ => message.commit,
        };
        let last = store.last();
        Some(Proof {
            since,
            last,
            last_digest: store.digest_at(last.index),
            index,
            digest: store.digest_at(index),
            followed: self.saved.followed,
            is_forked: self.rejoin.forked_term == Some(last.term),
        })
    }

    fn likeness(&self, since: u64, index: u64, digest: Option<u64>) -> Likeness {
        match self.store().digest_at(index).zip(digest) {
            Some((ours, theirs)) if ours == theirs => Likeness::Same,
            _ if index > self.store().last().index => Likeness::Absent,
            _ if index < since => Likeness::Same,
            Some(_) => Likeness::Differs,
            None => Likeness::Unknown,
        }
    }

    /// Returns whether Raft may see the message, which may have been changed.
    pub(super) fn screen(
        &mut self,
        context: &mut Context,
        message: &mut Message,
        proof: Option<Proof>,
    ) -> bool {
        use MessageType::*;
        let Some(proof) = proof else { return self.screen_unproven(message) };
        let (term, last) = (self.node.raft.term, self.store().last());
        let at_index = self.likeness(proof.since, proof.index, proof.digest);
        let at_last = self.likeness(proof.since, proof.last.index, proof.last_digest);
        let is_rival = proof.last.term == last.term && at_last == Likeness::Differs;
        if is_rival || proof.is_forked {
            self.rejoin.forked_term = self.rejoin.forked_term.max(Some(proof.last.term));
        }
        match message.msg_type {
            _ if message.term < term => true,
            MsgAppend => self.screen_append(context, message, at_index),
            MsgHeartbeat => {
                message.commit = if at_index == Likeness::Same { message.commit } else { 0 };
                self.has_gone_back |= at_index.is_lacking();
                !self.has_gone_back
            }
            MsgAppendResponse | MsgHeartbeatResponse if self.leads() && message.term == term => {
                let acknowledges = message.msg_type == MsgAppendResponse && !message.reject;
                self.has_gone_back |= (acknowledges && at_index.is_lacking())
                    || (proof.last.term == term && at_last.is_lacking());
                !self.has_gone_back
            }
            MsgRequestPreVote | MsgRequestVote if is_rival => {
                // The shorter branch may be the confirmed one, and only the candidate can tell.
                (message.index, message.commit) = (last.index + 1, 0);
                proof.last.index > self.node.raft.raft_log.committed
            }
            kind => {
                message.commit = if at_index == Likeness::Same { message.commit } else { 0 };
                let is_vote = matches!(kind, MsgRequestPreVoteResponse | MsgRequestVoteResponse);
                !is_vote || message.reject || self.screen_vote(message, &proof, at_last)
            }
        }
    }

    /// A copy that has restarted takes no part in Raft at first, so only its reports can tell a leader what it has lost.
    pub(super) fn screen_report(&mut self, report: &Report) {
        let (term, digest) = (self.node.raft.term, report.past.and_then(|past| past.digest));
        let since = self.history.guarded_since().unwrap_or(u64::MAX);
        let likeness = self.likeness(since, report.last.index, digest);
        if self.has_three_voters()
            && likeness == Likeness::Differs
            && report.last.term == self.store().last().term
        {
            self.rejoin.forked_term = self.rejoin.forked_term.max(Some(report.last.term));
        }
        if self.leads() && report.last.term > term {
            self.node.step_down();
        }
        self.has_gone_back |= self.leads() && report.last.term == term && likeness.is_lacking();
    }

    fn screen_unproven(&mut self, message: &Message) -> bool {
        use MessageType::*;
        match message.msg_type {
            // Its sender lacks a committed entry.
            MsgAppend | MsgHeartbeat | MsgRequestPreVote | MsgRequestVote
                if self.history.current.guard.is_some() =>
            {
                message.term < self.node.raft.term
            }
            MsgHeartbeat if message.term >= self.node.raft.term => {
                self.has_gone_back |= message.commit > self.node.raft.raft_log.last_index();
                !self.has_gone_back
            }
            _ => true,
        }
    }

    fn screen_append(&mut self, context: &mut Context, append: &Message, before: Likeness) -> bool {
        let (store, committed) = (self.store().clone(), self.node.raft.raft_log.committed);
        if append.index < committed || store.term_at(append.index) != Some(append.log_term) {
            return true;
        }
        if before == Likeness::Differs || (before == Likeness::Unknown && append.index > committed) {
            if let Some(refusal) = self.node.refusal_of(append) {
                self.send_raft(context, refusal);
            }
            return false;
        }
        let mut held = append.entries.iter().map_while(|entry| {
            let (before, ours) = store.digest_at(entry.index - 1).zip(store.digest_at(entry.index))?;
            Some(from_raft(entry).digest_after(before) == ours)
        });
        let Some(nth) = held.position(|is_same| !is_same) else { return true };
        let first = &append.entries[nth];
        if store.last().term == append.term {
            return false;
        }
        if store.term_at(first.index) == Some(first.term) {
            if !self.unsynced.is_empty() {
                return false;
            }
            context.note(format!("dropping the entries from {} on, of a leader that went back", first.index));
            self.node.replace_entries(&append.get_entries()[nth..]);
        }
        true
    }

    fn screen_vote(&mut self, vote: &Message, proof: &Proof, likeness: Likeness) -> bool {
        let (last, voters) = (self.store().last(), &self.history.current.voters);
        let of = Some((vote.msg_type, vote.term, self.store().digest_at(last.index)));
        if self.poll.of != of {
            // A late answer to an earlier question must not end this poll.
            if !self.node.awaits(vote) {
                return false;
            }
            let own = self.saved.followed.has(last.term).then_some(vote.to);
            self.poll = Poll { of, agreeing_witnesses: own.into_iter().collect(), rivals: BTreeMap::new() };
        }
        let weight = forks::weigh(last, self.node.raft.raft_log.committed, proof.last, likeness);
        match weight {
            Vote::Agrees if proof.followed.has(last.term) => {
                _ = self.poll.agreeing_witnesses.insert(vote.from)
            }
            Vote::Rival => _ = self.poll.rivals.insert(vote.from, vote.clone()),
            _ => {}
        }
        let witnesses = self.poll.agreeing_witnesses.intersection(voters).count();
        if forks::rivals_count(voters.len(), witnesses, self.rejoin.forked_term == Some(last.term)) {
            for rival in std::mem::take(&mut self.poll.rivals).into_values() {
                // The only error is an answer from a copy that is no longer a member.
                let _ = self.node.step(rival);
            }
        }
        weight == Vote::Agrees
    }
}

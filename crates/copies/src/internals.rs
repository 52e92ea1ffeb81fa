//! Every write to the `raft` crate's state that does not go through `RawNode`'s own methods.
//!
//! Each relies on how version 0.7.0 works inside, which is why `Cargo.toml` allows no other. Read these against the
//! source of a new version before moving to it.

use raft::{
    INVALID_ID, RawNode, StateRole,
    eraftpb::{Entry, Message, MessageType},
};

use crate::raft_log::RaftLog;

pub(crate) trait Internals {
    /// Ends a follower's lease, so that it may grant a pre-vote. We never tick a follower, so nothing else ends it.
    fn forget_leader(&mut self);
    /// Stops leading, with no new term to save.
    fn step_down(&mut self);
    /// Follows no one in `term`, and gives no candidate a vote in it.
    fn abstain_in(&mut self, term: u64);
    /// Takes it that the copy has acknowledged nothing.
    fn forget_progress(&mut self, copy: u64);
    /// Sends the copy no entries until the checkpoint at `index` has been reported on. Returns whether it is a member.
    fn await_checkpoint(&mut self, copy: u64, index: u64) -> bool;
    fn set_window(&mut self, copy: u64, messages: usize);
    /// For a leader's next look at whether it still has a quorum.
    fn count_as_active(&mut self, copy: u64);
    /// One that the copy takes only if it has all that it was sent, and that Raft does not count as sent.
    fn empty_append(&self, copy: u64) -> Option<Message>;
    /// An answer that has the leader of this term send all that follows what this copy knows to be committed.
    fn refusal_of(&self, append: &Message) -> Option<Message>;
    /// Puts them in place of entries with the same indexes and terms, and of all after those. No sync may be owed.
    fn replace_entries(&mut self, entries: &[Entry]);
    /// Takes them from a log that ends in `term`, with no leader, and gives up any candidacy. No sync may be owed.
    fn adopt_entries(&mut self, term: u64, entries: &[Entry], committed: u64);
    /// Whether this copy is asking for such a vote.
    fn awaits(&self, vote: &Message) -> bool;
    /// Proposes them all in one message to each follower. This copy must lead, and not be handing over.
    fn propose_all(&mut self, records: impl IntoIterator<Item = Vec<u8>>);
}

impl Internals for RawNode<RaftLog> {
    fn forget_leader(&mut self) {
        self.raft.leader_id = INVALID_ID;
    }

    fn step_down(&mut self) {
        let term = self.raft.term;
        self.raft.become_follower(term, INVALID_ID);
    }

    fn abstain_in(&mut self, term: u64) {
        self.raft.become_follower(term, INVALID_ID);
        // The crate reads this as a vote already cast.
        self.raft.vote = self.raft.id;
    }

    fn forget_progress(&mut self, copy: u64) {
        let next_index = self.raft.raft_log.last_index() + 1;
        if let Some(progress) = self.raft.mut_prs().get_mut(copy) {
            (progress.matched, progress.pending_snapshot) = (0, 0);
            progress.become_probe();
            progress.next_idx = next_index;
        }
    }

    fn await_checkpoint(&mut self, copy: u64, index: u64) -> bool {
        self.raft.mut_prs().get_mut(copy).map(|progress| progress.become_snapshot(index)).is_some()
    }

    fn set_window(&mut self, copy: u64, messages: usize) {
        self.raft.adjust_max_inflight_msgs(copy, messages);
    }

    fn count_as_active(&mut self, copy: u64) {
        self.raft.mut_prs().get_mut(copy).into_iter().for_each(|progress| progress.recent_active = true);
    }

    fn empty_append(&self, copy: u64) -> Option<Message> {
        let (raft, log) = (&self.raft, &self.raft.raft_log);
        let index = raft.prs().get(copy)?.next_idx - 1;
        // The crate gives zero for an entry that has left the log.
        let log_term = log.term(index).ok().filter(|&term| term > 0)?;
        let (msg_type, term, commit) = (MessageType::MsgAppend, raft.term, log.committed);
        Some(Message {
            msg_type,
            from: raft.id,
            to: copy,
            term,
            index,
            log_term,
            commit,
            ..Default::default()
        })
    }

    fn refusal_of(&self, append: &Message) -> Option<Message> {
        (append.term == self.raft.term).then(|| Message {
            msg_type: MessageType::MsgAppendResponse,
            from: append.to,
            to: append.from,
            term: append.term,
            index: append.index,
            reject: true,
            reject_hint: self.raft.raft_log.committed,
            ..Default::default()
        })
    }

    fn replace_entries(&mut self, entries: &[Entry]) {
        let log = &mut self.raft.raft_log;
        log.append(entries);
        log.persisted = log.persisted.min(entries[0].index - 1);
    }

    fn adopt_entries(&mut self, term: u64, entries: &[Entry], committed: u64) {
        if term > self.raft.term {
            self.abstain_in(term)
        } else {
            self.step_down()
        }
        self.replace_entries(entries);
        let log = &mut self.raft.raft_log;
        log.commit_to(committed.min(log.last_index()));
    }

    fn awaits(&self, vote: &Message) -> bool {
        match (self.raft.state, vote.msg_type) {
            (StateRole::PreCandidate, MessageType::MsgRequestPreVoteResponse) => {
                vote.term == self.raft.term + 1
            }
            (StateRole::Candidate, MessageType::MsgRequestVoteResponse) => vote.term == self.raft.term,
            _ => false,
        }
    }

    fn propose_all(&mut self, records: impl IntoIterator<Item = Vec<u8>>) {
        let entries =
            records.into_iter().map(|record| Entry { data: record.into(), ..Default::default() }).collect();
        let proposal =
            Message { msg_type: MessageType::MsgPropose, from: self.raft.id, entries, ..Default::default() };
        self.raft.step(proposal).expect("this copy leads");
    }
}

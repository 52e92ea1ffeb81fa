//! A copy that cannot stand for election lends the end of its log to one that can.
//!
//! Around a change of the voters, a learner can have helped to confirm entries that the other follower lacks. If the
//! leader's disk is then lost, the only log that may be elected would be one that cannot stand.
//!
//! One of three that has restarted cannot stand until it has heard from both others, and they [wait](super::deferring) for
//! what it has.
//!
//! The borrower acknowledges nothing. Its log grows into one that some leader had, and gives up entries only as it would
//! for a late message of that leader's. It also learns what is committed, so that it never stands by members that are
//! two changes old.

use vatkeep_store::Result;

use super::Running;
use crate::{
    core::Context,
    internals::Internals,
    message::{Body, Loan, Report},
    raft_log::to_raft,
    rejoin::{Phase, recency},
};

impl Running {
    pub(super) fn is_leaderless(&self) -> bool {
        self.rejoin.phase != Phase::Listening && self.node.raft.leader_id == raft::INVALID_ID
    }

    /// For a report from a copy of this lineage.
    pub(super) fn lend(&mut self, context: &mut Context, to: u64, report: &Report) -> Result<()> {
        let (raft, log, theirs) = (&self.node.raft, &self.node.raft.raft_log, report.last);
        let may_stand = report.vitals.voters.contains(&to) && !report.vitals.leads;
        let is_awaited =
            !self.has_joined() && self.has_three_voters() && !self.history.is_being_voted_out(to);
        let is_lender = is_awaited || (!raft.promotable() && self.rejoin.phase != Phase::Listening);
        if raft.leader_id != raft::INVALID_ID || !is_lender || !may_stand || self.disk_has_hung() {
            return Ok(());
        }
        let (last, committed) = (self.position(log.persisted), log.committed);
        // The borrower would pass for a witness of a branch that no follower has confirmed.
        let may_be_own_branch = self.has_forked_its_term() || context.lost_term == Some(last.term);
        if recency(last) <= recency(theirs) || may_be_own_branch {
            return Ok(());
        }
        let (shared_index, _) = log.find_conflict_by_term(theirs.index.min(last.index), theirs.term);
        let most_bytes = context.config.message_bytes as u64;
        let unshared = self.store().entries(shared_index + 1, last.index, most_bytes);
        if let Some(entries) = unshared.filter(|_| shared_index > 0) {
            let (after, digest) = (self.position(shared_index), self.store().digest_at(shared_index));
            let entries = entries.collect::<Result<_>>()?;
            self.send(context, to, Body::Loan(Loan { term: last.term, after, digest, entries, committed }));
        }
        Ok(())
    }

    pub(super) fn borrow(&mut self, context: &Context, loan: Loan) {
        let (store, raft, after) = (self.store(), &self.node.raft, loan.after);
        let Some(first) = loan.entries.first().map(|entry| entry.position) else { return };
        let follows_on = self.position(after.index) == after && store.digest_at(after.index) == loan.digest;
        let may_replace =
            first.term > store.last().term && loan.term >= raft.term && first.index > raft.raft_log.committed;
        let fits = follows_on && (store.last() == after || may_replace);
        let is_at_rest = self.unsynced.is_empty() && !self.node.has_ready();
        let can_store = !context.awaits_room() && !self.disk_has_hung();
        if self.is_leaderless() && fits && is_at_rest && can_store {
            let entries = Vec::from_iter(loan.entries.into_iter().map(to_raft));
            self.freshness.forget_marks();
            self.node.adopt_entries(loan.term, &entries, loan.committed);
        }
    }
}

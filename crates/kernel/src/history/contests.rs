//! A member's memory of a reservation by a peer's copied store.
//!
//! It has no time limit, and outlasts a restart. It ends when it is released, or when a mark of the winner has been saved.

use vatkeep_wire::{Contest, Hello, KernelId};

use super::{History, HistoryStep};
use crate::state::ContestRow;

fn saved_branch(ours: Hello, theirs: Hello) -> Option<u64> {
    ours.mark.filter(|_| ours.knows == theirs.incarnation).map(|mark| mark.branch)
}

impl History {
    /// The member that this store binds first, if it is a copy.
    pub fn arbiter(&self) -> Option<KernelId> {
        let members = &self.members;
        members.current().filter(|&peer| !members.has_retired_us(peer, members.latest(peer))).min()
    }

    fn contest_row(&self, peer: KernelId) -> Option<ContestRow> {
        self.db.contests.peek(&peer).expect("the table stays in memory").as_deref().copied()
    }

    /// The undecided contest that a start of the peer other than `boot` has begun.
    pub fn contest(&self, peer: KernelId, boot: u64, ours: Hello, theirs: Hello) -> Option<Contest> {
        let row = self.contest_row(peer).filter(|row| row.boot != boot)?;
        (row.incarnation == theirs.incarnation && row.saved_branch == saved_branch(ours, theirs))
            .then_some(row.contest)
    }
}

impl HistoryStep<'_> {
    /// The contest's ID is the copy's boot. One that takes over from another gets a different ID, so that it cannot release what
    /// the other, which may have won, relies on.
    pub fn open_contest(&mut self, peer: KernelId, mut contest: Contest, ours: Hello, theirs: Hello) {
        let boot = contest.id;
        if self.own.contest_row(peer).is_some_and(|row| row.boot == boot) {
            return;
        }
        if let Some(earlier) = self.own.contest(peer, boot, ours, theirs) {
            contest.id = boot.wrapping_add(earlier.id);
        }
        let (incarnation, saved_branch) = (theirs.incarnation, saved_branch(ours, theirs));
        self.own.db.contests.put(peer, ContestRow { contest, boot, incarnation, saved_branch });
    }

    pub fn release_contest(&mut self, peer: KernelId, id: u64) {
        if self.own.contest_row(peer).is_some_and(|row| row.contest.id == id) {
            self.own.db.contests.remove(&peer);
        }
    }
}

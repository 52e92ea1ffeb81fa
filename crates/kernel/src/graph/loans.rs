//! Storing a long value once: always for promises, and for the rest while the disk is short of [room](crate::room) or an outbox is crowded.
//!
//! One value may be owed to any number of promises, peers and clients, and nothing may overtake any of them. So each keeps its place, and
//! only borrows the value from the promise that has it:
//!
//! - a promise that follows that one is settled with a reference to it, which [`crate::graph::Graph::value`] sees through;
//! - an outbox entry is stored in a chunk of its own with no body, and is made whole as it is sent;
//! - an outcome under a key is stored with no body, and is made whole as it is read.
//!
//! The first two hold the promise. A key must not keep its references alive, so a promise that goes first leaves its body to its keys.

use super::Graph;
use crate::{
    commit::Log,
    graph::By,
    state::{Body, Borrower, Loan, PromiseId, Reader},
};

impl Graph {
    pub fn lend(&mut self, borrower: Borrower, loan: Loan) {
        if let Borrower::Entry(..) = borrower {
            self.hold(loan.owner, By::Root);
        } else if let Some(keys) = self.db.body_keys.get_mut(&loan.owner) {
            *keys += 1;
        } else {
            self.db.body_keys.create(loan.owner, 1);
        }
        self.db.loans.create(borrower, loan);
    }

    #[inline]
    pub fn lends_to_keys(&mut self, id: PromiseId) -> bool {
        !self.db.body_keys.is_empty() && self.db.body_keys.get(&id).is_some()
    }

    /// The promise is about to be emptied or collected.
    #[inline]
    pub fn leave_body_to_keys(&mut self, id: PromiseId, log: &mut Log) {
        if self.lends_to_keys(id)
            && let Some(body) = self.body_of(id)
        {
            log.count_written(body.len() as u64);
            log.room.note_rows(body.len() as u64, 0);
            self.db.bodies.create(id, body);
        }
    }

    /// Returns the bytes that it had borrowed. It may be called between steps.
    #[inline]
    pub fn end_loan(&mut self, borrower: Borrower, log: &mut Log) -> u64 {
        let Some(Loan { owner, bytes }) = self.db.loans.remove(&borrower) else { return 0 };
        if let Borrower::Entry(..) = borrower {
            self.release(owner, By::Root);
            if self.holds(owner.into()).is_some_and(|holds| holds.rooted == 0) {
                self.defer(owner.into());
            }
        } else if let Some(keys @ 2..) = self.db.body_keys.get_mut(&owner) {
            *keys -= 1;
        } else {
            self.db.body_keys.remove(&owner);
            if self.db.bodies.remove(&owner).is_some() {
                log.room.note_rows(0, bytes);
            }
        }
        bytes
    }

    /// A probe for reading or ending its loan. Returns the bytes that it has borrowed.
    #[inline]
    pub fn need_loan(&mut self, borrower: Borrower) -> u64 {
        let Some(&Loan { owner, bytes }) = self.db.loans.get(&borrower) else { return 0 };
        match borrower {
            Borrower::Entry(..) => self.need(owner),
            Borrower::Key(_) => _ = (self.lends_to_keys(owner), self.body_for_keys(owner)),
        }
        bytes
    }

    #[inline]
    pub fn borrowed_body(&mut self, borrower: Borrower) -> Option<Body> {
        let owner = self.db.loans.get(&borrower)?.owner;
        match borrower {
            Borrower::Entry(..) => self.body_of(owner),
            Borrower::Key(_) => self.body_for_keys(owner),
        }
    }

    fn body_for_keys(&mut self, owner: PromiseId) -> Option<Body> {
        self.db.bodies.get(&owner).cloned().or_else(|| self.body_of(owner))
    }

    /// One that was on a garbage cycle has none left.
    fn body_of(&mut self, owner: PromiseId) -> Option<Body> {
        Some(self.value(owner)?.1.as_ref().as_ref().ok()?.body.clone())
    }

    pub fn loans(&mut self) -> Reader<'_, Borrower, Loan> {
        self.db.loans.reader()
    }
}

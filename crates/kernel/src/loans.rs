//! Storing a long value once, while the disk is short of [room](crate::room).
//!
//! One value may be owed to any number of promises, peers and clients, and nothing may overtake any of them. So each keeps its place, and
//! only borrows the value from the promise that has it:
//!
//! - a promise that follows that one is settled with a reference to it, which [`crate::graph::Graph::value`] sees through;
//! - an outbox entry is stored in a chunk of its own with no body, and is made whole as it is sent;
//! - an outcome under a key is stored with no body, and is made whole as it is read.
//!
//! The first two hold the promise. A key must not keep its references alive, so a promise that goes first leaves its body to its keys.

use std::rc::Rc;

use vatkeep_abi::REF_BODY;
use vatkeep_wire::{Entry, record};

use crate::{
    Kernel,
    graph::By,
    room::SHORT_BYTES,
    state::{Body, Borrower, Chunk, Loan, Message, Outcome, PairId, PromiseId},
};

impl Kernel {
    /// What a follower of this settled promise stores in place of its value, if anything.
    pub(crate) fn loan_for_follower(&mut self, leader: PromiseId) -> Option<Rc<Outcome>> {
        if !self.is_short_of_room() {
            return None;
        }
        let (owner, outcome) = self.graph.value(leader)?;
        let is_long = matches!(&**outcome, Ok(value) if value.size_bytes() > SHORT_BYTES);
        is_long.then(|| Rc::new(Ok(Message { body: REF_BODY.into(), slots: [owner.into()].into() })))
    }

    /// The loan to make of the value that `owner` has, if it should not be copied.
    #[inline]
    pub(crate) fn loan_of(&self, owner: PromiseId, outcome: &Outcome) -> Option<Loan> {
        let bytes = outcome.as_ref().ok()?.body.len() as u64;
        (bytes > SHORT_BYTES && self.is_short_of_room()).then_some(Loan { owner, bytes })
    }

    pub(crate) fn lend(&mut self, borrower: Borrower, loan: Loan) {
        if let Borrower::Entry(..) = borrower {
            self.graph.hold(loan.owner, By::Root);
        } else if let Some(keys) = self.db.body_keys.get_mut(&loan.owner) {
            *keys += 1;
        } else {
            self.db.body_keys.create(loan.owner, 1);
        }
        self.db.loans.create(borrower, loan);
    }

    #[inline]
    pub(crate) fn lends_to_keys(&mut self, id: PromiseId) -> bool {
        self.db.body_keys.get(&id).is_some()
    }

    /// The promise is about to be emptied or collected.
    #[inline]
    pub(crate) fn leave_body_to_keys(&mut self, id: PromiseId) {
        if self.lends_to_keys(id)
            && let Some(body) = self.body_of(id)
        {
            self.log.count_written(body.len() as u64);
            self.log.room.note_rows(body.len() as u64, 0);
            self.db.bodies.create(id, body);
        }
    }

    /// Returns the bytes that it had borrowed. It may be called between steps.
    #[inline]
    pub(crate) fn end_loan(&mut self, borrower: Borrower) -> u64 {
        let Some(Loan { owner, bytes }) = self.db.loans.remove(&borrower) else { return 0 };
        if let Borrower::Entry(..) = borrower {
            self.graph.release(owner, By::Root);
            if self.graph.holds(owner.into()).is_some_and(|holds| holds.rooted == 0) {
                self.graph.defer(owner.into());
            }
        } else if let Some(keys @ 2..) = self.db.body_keys.get_mut(&owner) {
            *keys -= 1;
        } else {
            self.db.body_keys.remove(&owner);
            if self.db.bodies.remove(&owner).is_some() {
                self.log.room.note_rows(0, bytes);
            }
        }
        bytes
    }

    /// A probe for lending its value to a key.
    #[inline]
    pub(crate) fn need_to_lend(&mut self, owner: PromiseId) {
        if self.is_short_of_room() {
            self.lends_to_keys(owner);
        }
    }

    /// A probe for reading or ending its loan. Returns the bytes that it has borrowed.
    #[inline]
    pub(crate) fn need_loan(&mut self, borrower: Borrower) -> u64 {
        let Some(&Loan { owner, bytes }) = self.db.loans.get(&borrower) else { return 0 };
        match borrower {
            Borrower::Entry(..) => self.need(owner),
            Borrower::Key(_) => _ = (self.lends_to_keys(owner), self.body_for_keys(owner)),
        }
        bytes
    }

    #[inline]
    pub(crate) fn borrowed_body(&mut self, borrower: Borrower) -> Option<Body> {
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
        Some(self.graph.value(owner)?.1.as_ref().as_ref().ok()?.body.clone())
    }

    /// Whether the entry's dead letter may have a copy of what it borrowed: there is room, or nothing else has that value.
    pub(crate) fn may_keep_body(&mut self, pair: PairId, number: u64) -> bool {
        let Some(&Loan { owner, .. }) = self.db.loans.get(&Borrower::Entry(pair, number)) else {
            return false;
        };
        !self.is_short_of_room() || self.graph.holds(owner.into()).is_some_and(|holds| holds.all == 1)
    }

    /// The chunk as it is sent, if that is not how it is stored.
    #[inline]
    pub(crate) fn whole_chunk(&mut self, pair: PairId, key: u64) -> Option<Chunk> {
        let body = self.borrowed_body(Borrower::Entry(pair, key))?;
        let chunk = self.db.outbox.get(&(pair, key)).expect("a loan ends with its chunk");
        let stored = record::take_sized(&mut &chunk.entries[..]).ok().and_then(Entry::decode);
        let Some(Entry::Resolve { question, outcome: Ok(mut value), keep }) = stored else {
            unreachable!("only a resolution borrows")
        };
        value.body = &body;
        let (entry, mut entries) = (Entry::Resolve { question, outcome: Ok(value), keep }, Vec::new());
        record::write_sized(&mut entries, |out| record::append(out, &entry));
        Some(Chunk { entries: entries.into(), ..chunk.clone() })
    }
}

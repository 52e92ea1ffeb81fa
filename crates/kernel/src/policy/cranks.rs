//! Which of its peers' calls a kernel still takes once its disk is full.
//!
//! What room is left must last until all that has begun is finished, or money stays frozen at other kernels. The kernel
//! cannot know what a call means, but it sees what the call's first crank would do. One that only adds to the store
//! begins something, as a reserve does. One that also takes something out finishes something, as a commit does.
//! Either may also make rows longer, but only by a little.
//! Only peers' calls are judged so. Clients' are refused at the door, and a call between vats here is part of something
//! that has begun. But any call is declined for a long value that the disk has no [room](crate::room) for.

use vatkeep_abi::{Code, Effect, Rejection};

use super::Policy;
use crate::{
    limits::{GROWTH_BYTES, LITTLE_BYTES, SHORT_BYTES},
    state::PairId,
};

/// What a crank would do to the disk if it committed.
pub(crate) struct Bulk {
    /// What it stores in its vat's rows and its own call's, and what that replaces.
    pub added_bytes: u64,
    pub freed_bytes: u64,
    pub sent_bytes: u64,
    /// What it returns, and settles promises with.
    pub answered_bytes: u64,
    pub adds_rows: bool,
    pub removes_rows: bool,
    pub is_for_peer: bool,
    /// A pair that it has a long message for, while there is no room for one, and that message's bytes.
    pub unsendable: Option<(PairId, u64)>,
}

/// What there is no room for.
#[derive(Clone, Copy)]
pub(crate) enum Want {
    /// Another long message for this pair.
    Outbox(PairId),
    /// So many bytes more.
    Store(u64),
}

impl Policy<'_> {
    /// What a call that has begun must wait for, if there is no room for this crank of it.
    pub fn want_of_room(&self, bulk: &Bulk) -> Option<Want> {
        match bulk.unsendable {
            Some((pair, bytes)) if bytes > LITTLE_BYTES || !self.has_room_to_finish() => {
                Some(Want::Outbox(pair))
            }
            _ => self.want_of_store(bulk),
        }
    }

    pub fn want_of_store(&self, bulk: &Bulk) -> Option<Want> {
        let bytes =
            (bulk.added_bytes + bulk.sent_bytes + bulk.answered_bytes).saturating_sub(bulk.freed_bytes);
        // The reserve pays only for short rows, so others cannot all go unjudged.
        let is_long = bytes > LITTLE_BYTES
            || bulk.added_bytes > bulk.freed_bytes + SHORT_BYTES && !self.has_room_to_finish();
        (self.log.room.is_last() && is_long && !self.has_room_to_store(bytes)).then_some(Want::Store(bytes))
    }

    /// The rejection for a call's first crank, if there is no room for it.
    pub fn refuse_first_crank(&self, bulk: &Bulk) -> Option<Rejection> {
        let is_low = self.is_space_low();
        let text = if !is_low && bulk.unsendable.is_some() {
            "the caller's kernel has yet to take too many answers"
        } else if self.want_of_room(bulk).is_some() || is_low && bulk.is_new_work() {
            "the disk of the target's kernel is full, so it takes no new work"
        } else {
            return None;
        };
        Some(Rejection::new(Code::QueueFull, Effect::DidNotRun, text))
    }
}

impl Bulk {
    fn is_new_work(&self) -> bool {
        let growth_bytes = (self.added_bytes + self.sent_bytes).saturating_sub(self.freed_bytes);
        match self.removes_rows {
            true => self.is_for_peer && growth_bytes > LITTLE_BYTES,
            false => {
                self.is_for_peer && (self.adds_rows || growth_bytes > GROWTH_BYTES)
                    || self.unsendable.is_some()
            }
        }
    }
}

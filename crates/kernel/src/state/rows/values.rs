//! What programs store and send.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use vatkeep_abi::{NULL_BODY, REF_BODY, Rejection};

use crate::state::{Body, Footprints, Print, PromiseId, Slot};

/// What a reference counts for against limits in bytes.
pub(crate) const REF_BYTES: usize = 32;

#[derive(PartialEq, Eq, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Message {
    pub body: Body,
    pub slots: SmallVec<[Slot; 1]>,
}

impl Clone for Message {
    /// `SmallVec` clones one item at a time.
    #[inline]
    fn clone(&self) -> Self {
        Self { body: self.body.clone(), slots: SmallVec::from_slice(&self.slots) }
    }
}

impl Message {
    pub fn null() -> Self {
        Self { body: NULL_BODY.into(), slots: SmallVec::new() }
    }

    /// The reference that this value is, if it is just one.
    pub fn as_reference(&self) -> Option<Slot> {
        match self.slots[..] {
            [slot] if *self.body == *REF_BODY => Some(slot),
            _ => None,
        }
    }

    /// For the parts that are outside its row.
    #[inline]
    pub fn leave_footprint(&self, footprints: &Footprints) {
        if self.body.is_spilled() {
            footprints.leave(Print::of(&self.body[..]));
        }
        if self.slots.spilled() {
            footprints.leave(Print::of(&self.slots[..]));
        }
    }

    /// What it counts for against limits in bytes.
    pub fn size_bytes(&self) -> u64 {
        (self.body.len() + REF_BYTES * self.slots.len()) as u64
    }
}

pub(crate) type Outcome = Result<Message, Rejection>;

pub(crate) fn outcome_bytes(outcome: &Outcome) -> u64 {
    outcome.as_ref().map_or_else(|error| (error.message.len() + error.data.len()) as u64, Message::size_bytes)
}

/// The promise that it is, if it is just one.
#[inline]
pub(crate) fn promise_in(outcome: &Outcome) -> Option<PromiseId> {
    if let Slot::Promise(id) = outcome.as_ref().ok()?.as_reference()? { Some(id) } else { None }
}

//! Which requests keep their order at the kernel's door. The rest take turns, so a flood of look-ups holds up no payment.

use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use vatkeep_kernel::{Request, StreamId};

/// The default is that of all plain HTTP requests. Their clients know of an order only from answers, which come after the door.
#[derive(Clone, Copy, Default)]
pub struct Order {
    pub(crate) stream: u64,
    /// Otherwise only calls to the same method keep their order.
    pub(crate) spans_methods: bool,
}

impl Order {
    pub fn stream_of(self, request: &Request) -> StreamId {
        let kind = match request {
            // The door keeps it behind the call that has its key.
            Request::Outcome { .. } => None,
            Request::Call { method, .. } if !self.spans_methods => Some(method.as_str()),
            _ => Some(""),
        };
        StreamId(FixedState::default().hash_one((self.stream, kind)))
    }
}

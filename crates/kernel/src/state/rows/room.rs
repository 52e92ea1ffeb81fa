//! What is stored only while the disk is short of room, or of speed.

use serde::{Deserialize, Serialize};

use crate::state::{KeyHash, PairId, PromiseId, key_via};

/// What the next boot would otherwise have to find out by taking on too much.
#[derive(Clone, Copy, PartialEq, Eq, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Strain {
    pub growth: Growth,
    /// Earlier releases' rows end before this.
    #[serde(deserialize_with = "super::unless_ended")]
    pub has_stalled_lately: bool,
}

/// What long values have added to the store since only the last of the room was left, less what has gone.
#[derive(Clone, Copy, PartialEq, Eq, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Growth {
    /// Never more than the outboxes of live pairs hold, so that draining them ends it.
    pub outbox_bytes: u64,
    /// Of that, at most so much is references and errors that were copied from promises.
    pub copied_bytes: u64,
    pub row_bytes: u64,
}

/// What is stored without its value's body.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Debug)]
pub(crate) enum Borrower {
    /// The entry of this number in the pair's outbox.
    Entry(PairId, u64),
    /// The outcome under a client's key.
    Key(KeyHash),
}

key_via!(
    Borrower,
    |borrower| match borrower {
        Borrower::Entry(pair, number) => (0u8, pair, [0; 16], number),
        Borrower::Key(hash) => (1, PairId(0), hash, 0),
    },
    |(kind, pair, hash, number): (u8, PairId, KeyHash, u64)| match kind {
        0 => Borrower::Entry(pair, number),
        _ => Borrower::Key(hash),
    }
);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Loan {
    /// The settled promise that has the body, or for a key had it, and its length.
    pub owner: PromiseId,
    pub bytes: u64,
}

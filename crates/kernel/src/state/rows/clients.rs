//! Clients' URLs and idempotency keys.

use serde::{Deserialize, Serialize};
use vatkeep_wire::Tag;

use crate::{
    ClientOutcome,
    state::{KeyHash, PromiseId, Slot, TimerKey},
};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Url {
    /// `None` once revoked.
    pub target: Option<Slot>,
    /// Its timer among the expiries; `None` if pinned.
    pub lease: Option<(u64, u64)>,
}

/// How many calls with keys are open at one URL.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct OpenCalls {
    pub count: u64,
    /// The result of the first that was counted. Calls from before row format 4 are earlier.
    pub since: PromiseId,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Recorded {
    /// A hash of the method and arguments.
    pub call: Tag,
    pub outcome: Result<ClientOutcome, PromiseId>,
}

/// What an idempotency key stands for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum KeyRow {
    Open {
        call: Tag,
        result: PromiseId,
    },
    /// The timer among the expiries that holds its outcome.
    Ended(TimerKey),
}

/// An outcome under its key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Kept {
    pub key: KeyHash,
    /// A hash of the method and arguments.
    pub call: Tag,
    pub outcome: ClientOutcome,
}

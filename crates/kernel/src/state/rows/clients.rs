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

impl Url {
    /// A restore has lost its object, which its vat [may give again](crate::clients). Release 0.7 takes it for revoked.
    pub const LOST: Self = Self { target: None, lease: None };

    pub fn is_lost(&self) -> bool {
        self.target.is_none() && self.lease.is_none()
    }
}

/// What the idempotency keys of one URL may still give.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct UrlKeys {
    /// An uptime by which all their outcomes have expired.
    pub kept_until_ms: u64,
    /// The timer among the expiries that comes back to this row, while the URL has no row of its own.
    pub lapse: Option<TimerKey>,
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

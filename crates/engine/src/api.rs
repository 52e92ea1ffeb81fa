//! What an engine takes from its driver and gives back.

use serde::{Deserialize, Serialize};
use vatkeep_abi::Level;
use vatkeep_kernel::{LinkError, Reply, RequestId};
use vatkeep_link::{ConnId, Expired, Settings, Violation};
use vatkeep_wire::KernelId;

#[derive(Clone, Copy, Debug)]
pub struct Options {
    pub links: Settings,
    /// Cranks wait while this many bytes of records are not yet durable.
    pub max_unsynced_bytes: usize,
    /// Set this when the kernel has copies. A reply or greeting that changed nothing then waits for an empty
    /// record, so a leader that has been deposed answers no stale read.
    pub read_barrier: bool,
    /// No other copy vouches for the store, so the kernel greets its members before it runs or answers anything.
    pub is_only_copy: bool,
    /// It does that too unless one of its copies has stayed up since it last did.
    pub has_stayed_up: bool,
    /// What busy kernels may add to a settlement's wait, to share their work among more. By default it follows the round trips.
    pub spare_wait_us: Option<u64>,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            links: Settings::default(),
            max_unsynced_bytes: 16 << 20,
            read_barrier: false,
            is_only_copy: true,
            has_stayed_up: false,
            spare_wait_us: None,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub enum Side {
    Dialled,
    Accepted,
}

/// Append this to the log, and pass its number to [`crate::Engine::durable`] once it is synced.
#[derive(Debug)]
pub struct Record {
    /// Each engine counts from 1.
    pub number: u64,
    pub bytes: Vec<u8>,
}

/// Who is waiting for the records that have been sealed. A driver may put off a sync that no one needs yet.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Debug)]
pub enum Waiting {
    NoOne,
    /// Only acknowledgements, entries that tidy a peer's tables, and log lines.
    Bookkeeping,
    /// A client, or a peer's stream.
    Someone,
}

/// Something for the driver to do now. Whatever depends on a crank has already passed the gate.
#[derive(Debug)]
pub enum Action {
    /// Start an attempt, and end it with `opened` or `dial_failed`. The engine does not wait for an attempt that
    /// hangs: it asks for another.
    Dial(KernelId),
    /// This connection's `outbound` has bytes. Not repeated until it has been emptied.
    Write(ConnId),
    /// Its silence is about to close it. Call [`crate::Engine::excuse`] if the peer's machine is known to have all that was written.
    Doubt(ConnId),
    /// The handshake is done, or an excused peer has been heard again.
    Connected(ConnId, KernelId),
    /// Write `last_bytes` if that is possible, then close. The engine has forgotten the connection.
    Close {
        conn: ConnId,
        peer: KernelId,
        why: Closing,
        last_bytes: Vec<u8>,
    },
    Reply(RequestId, Reply),
    Log {
        vat: String,
        level: Level,
        text: String,
    },
    Alarm(String),
    /// Something has long been owed to a peer that cannot be reached. It is now dialled less often.
    GaveUp(KernelId),
}

/// Why a connection ended. Only a retirement touches an outbox, a table or a promise.
#[derive(Clone, PartialEq, Eq, Debug, thiserror::Error)]
pub enum Closing {
    #[error("another connection to the peer took its place")]
    Replaced,
    #[error("the handshake only checked this kernel's store")]
    Mustered,
    #[error("a backup or a copy of the store is being confirmed in its place")]
    Reserved,
    #[error("{0}")]
    Expired(Expired),
    #[error("the peer broke the protocol: {0}")]
    Violation(Violation),
    #[error("{0}")]
    Kernel(LinkError),
    #[error("the peer closed the link, saying {0:?}")]
    Goodbye(String),
    /// The driver's own reason, such as a socket error or a withdrawn key.
    #[error("{0}")]
    Lost(String),
}

impl Closing {
    /// Whether an operator need not hear of it.
    pub fn is_routine(&self) -> bool {
        matches!(
            self,
            Self::Replaced
                | Self::Mustered
                | Self::Expired(Expired::Idle)
                | Self::Kernel(LinkError::Probe | LinkError::Stale)
        )
    }
}

#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
pub struct LinkInfo {
    pub peer: KernelId,
    pub connected: bool,
    /// How long something has been owed with no connection.
    pub down_ms: Option<u64>,
    pub given_up: bool,
    pub last_error: Option<String>,
    /// The version of the peer protocol on the present connection.
    pub protocol: Option<u16>,
    pub round_trip_us: Option<u64>,
}

/// Events since the engine was made.
#[derive(Clone, Copy, PartialEq, Eq, Debug, Default, Serialize, Deserialize)]
pub struct Counters {
    pub bytes_sent: u64,
    pub bytes_received: u64,
    pub dials: u64,
    pub handshakes: u64,
    /// Connections refused because another to the same peer won.
    pub dials_crossed: u64,
    pub silent_links: u64,
    pub violations: u64,
    pub give_ups: u64,
}

//! A kernel's durable state: a redo log, and a checkpoint that the log is netted into.
//!
//! [`Store`] is synchronous steps with no threads or clock, so the simulator runs what we ship. [`Solo`] runs those
//! steps on two threads for a kernel with one copy.
//!
//! | File | Holds |
//! |---|---|
//! | `log.N` | one segment of the log (`log`) |
//! | `rows` | the checkpoint: a copy-on-write tree and sorted runs, in which each pointer carries its target's checksum (`tree`) |
//! | `state` | which disk the store was last used on, a copy's term and vote, and how far the log has been synced (`reach`) |
//! | `reserve` | space that is given up when the disk fills |

mod age;
mod backup;
mod disk;
mod fetch;
mod keys;
mod log;
mod net;
mod pace;
mod packing;
mod reach;
mod reserve;
mod runtime;
mod share;
mod store;
mod sum;
mod throttle;
mod tree;
mod twin;
mod upkeep;

use std::{
    hash::{BuildHasher, RandomState},
    io,
};

pub use age::{Age, Clocks, Dating};
pub use disk::{Disk, File, Identity, PacedFile, RealDisk, SimDisk};
pub use log::{Entries, Entry, Kind, Position, Tail};
pub use pace::Turns;
pub use packing::unpack;
pub use runtime::{Append, DueSync, Event, Events, Solo, Tenure, spawn};
pub use share::{Progress, Share};
pub use store::{Lineage, Restoring, Snapshot, Stats, Store, set_archived, stamp};
pub use throttle::Throttle;
pub use tree::{Miss, Reader, SharedView};

/// The version of a store's files and of what they hold. Every earlier one is read too.
pub const FORMAT_VERSION: u32 = 5;
/// That of 0.6 and 0.7. Its files are laid out as later ones are, whose numbers keep out programs that would misread
/// their rows, or could not run their modules.
pub const SHARED_FORMAT: u32 = 3;

#[derive(Clone, PartialEq, Eq, Debug, thiserror::Error)]
pub enum Error {
    /// Release nothing, and open the store again.
    #[error("the disk failed: {message}")]
    Io { kind: io::ErrorKind, message: String },
    #[error("the store is damaged: {0}; restore a backup, or let the other copies refill it")]
    Damaged(String),
    #[error("the store's file `{0}` has been removed or replaced")]
    Removed(String),
    #[error("the store has format {0}, and this version reads only formats up to {FORMAT_VERSION}")]
    Format(u32),
    #[error("not a whole backup: {0}")]
    BadBackup(&'static str),
    #[error("the store is not empty; move it aside before restoring")]
    NotEmpty,
    #[error("the store is one of several copies and may lack what the others saved, so it cannot run alone")]
    OneOfSeveral,
    #[error("this copy was still being filled; use another, or start it beside them")]
    NotWhole,
}

impl Error {
    pub fn is_disk_full(&self) -> bool {
        matches!(self, Self::Io { kind: io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded, .. })
    }

    /// Opening the store again will not help.
    pub fn is_lasting(&self) -> bool {
        !matches!(self, Self::Io { .. } | Self::Removed(_))
    }
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        Self::Io { kind: error.kind(), message: error.to_string() }
    }
}

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// Each later segment is twice as long, up to `segment_bytes`.
    pub first_segment_bytes: u64,
    pub segment_bytes: u64,
    /// The unit of space in `rows`. It is fixed when the store is made.
    pub page_bytes: u32,
    /// The most that the cache of checked blocks may grow to.
    pub cache_bytes: usize,
    /// A checkpoint that is behind takes several epochs, but nets no more than this at once unless one is longer.
    pub net_bytes: u64,
    /// A checkpoint puts a table's scattered changes in a run if they would dirty this many pages of the tree.
    pub scattered_pages: usize,
    /// The rows that one step of a merge moves.
    pub merge_bytes: usize,
    /// What is set aside for a full disk, beyond what is known to be owed. A small store sets aside less.
    pub reserve_bytes: u64,
    /// [`Store::keep_log_from`] holds back this much log, or as much as the checkpoint's size if that is more. A
    /// fixed limit would let the log run out each time that a large checkpoint is sent.
    pub kept_log_bytes: u64,
    /// While it is not known [what an archive lacks](Store::keep_for_archive), as in a follower, this much log is
    /// kept. As much is also found again at an opening, so neither a failover nor a restart leaves a gap in the archive.
    pub archive_log_bytes: u64,
    /// The least time between two checks of a stored page, and how long a cached block may go unused.
    pub upkeep_us: u64,
    /// Whether a kernel's only copy takes the newest format. One of several waits for [`Store::raise_format`].
    pub may_raise_format: fn() -> bool,
    /// Mixed into the log's checksums, so that no message can pass for an entry.
    pub salt: u64,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            first_segment_bytes: 256 << 10,
            segment_bytes: 4 << 20,
            page_bytes: 4096,
            cache_bytes: 32 << 20,
            net_bytes: 36 << 20,
            scattered_pages: 1024,
            merge_bytes: 8 << 20,
            reserve_bytes: 64 << 20,
            kept_log_bytes: 1 << 30,
            archive_log_bytes: 0,
            upkeep_us: 60_000_000,
            may_raise_format: || true,
            salt: RandomState::new().hash_one(0),
        }
    }
}

impl Options {
    /// For whatever opens a store without running its kernel, and so must shut out no earlier program.
    pub fn for_tools() -> Self {
        Self { may_raise_format: || false, ..Self::default() }
    }

    /// Sizes at which a few kilobytes of records reach every rare path.
    pub fn tiny() -> Self {
        Self {
            first_segment_bytes: 2048,
            segment_bytes: 8192,
            page_bytes: 256,
            cache_bytes: 8192,
            net_bytes: 16 << 10,
            scattered_pages: 4,
            merge_bytes: 1024,
            reserve_bytes: 4096,
            kept_log_bytes: 32 << 10,
            archive_log_bytes: 0,
            upkeep_us: 60_000_000,
            may_raise_format: || true,
            salt: 0,
        }
    }
}

//! What goes into a kernel and what comes out.

use vatkeep_abi::{Level, SlowWork, Time};
use vatkeep_requests::Reply;
use vatkeep_wire::{Ack, Incarnation, KernelId};

/// The rows of the newest checkpoint. The view may move to a later checkpoint between any two calls.
///
/// Reads cannot fail. An implementation that meets damage must unwind, and its owner must then drop the kernel.
pub trait Storage {
    /// Shows `found` the value at `key`, if there is one.
    fn get(&mut self, key: &[u8], found: &mut dyn FnMut(&[u8]));
    /// Shows `visit` each key and value from `from` on, in byte order, until it returns false.
    fn scan(&mut self, from: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool);

    /// Like `get`, unless that would wait for the disk. Then it returns what to do before another try.
    fn try_get(&mut self, key: &[u8], found: &mut dyn FnMut(&[u8])) -> Option<SlowWork> {
        self.get(key, found);
        None
    }

    /// A hint that these keys are about to be read. It never waits.
    fn expect(&mut self, _keys: &[&[u8]]) {}

    /// Like `scan`, up to the first row that it would have to wait for.
    fn try_scan(&mut self, from: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) -> Option<SlowWork> {
        self.scan(from, visit);
        None
    }

    /// A key before which there is no row from `from` on. It is `from`, a key that a row has had, or in a later table.
    /// It never waits for the disk.
    fn try_vacant_until(&mut self, from: &[u8]) -> Result<Vec<u8>, SlowWork> {
        Ok(from.to_vec())
    }

    /// How much more could lately be logged, and then checkpointed, before the disk was quite full. It never waits.
    fn room_bytes(&self) -> u64 {
        u64::MAX
    }

    /// Whether no copy of the store can still be opened by the last release. Once true, it stays so.
    fn is_upgraded(&self) -> bool {
        true
    }

    /// The store's format, which every program that can lead reads. It never falls.
    fn format(&self) -> u32 {
        u32::MAX
    }
}

/// Work that the kernel leaves to another thread. See [`crate::Kernel::next_errand`].
pub struct Errand {
    pub id: ErrandId,
    pub kind: ErrandKind,
    pub work: SlowWork,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash, Debug)]
pub struct ErrandId(pub(crate) u64);

#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub enum ErrandKind {
    Read,
    /// No call waits for it.
    BackgroundRead,
    Compile,
    /// Waits for a crank that is running aside.
    Crank,
}

/// Both clocks. Deadlines that programs state use `wall`. Everything else uses `steady_us`, so a wall clock that
/// jumps expires no lease, idempotency key or default deadline.
#[derive(Clone, Copy, PartialEq, Eq, Debug, Default)]
pub struct Now {
    pub wall: Time,
    /// Microseconds since any fixed moment of this process. It never goes back.
    pub steady_us: u64,
}

#[derive(Clone, Copy, Debug)]
pub struct Boot {
    pub id: KernelId,
    pub now: Now,
    /// Fresh and secret.
    pub entropy: [u8; 32],
    /// A secret that is kept apart from the store, so that an incarnation can recognise a later one's marks.
    pub key: [u8; 32],
    pub start: Start,
}

#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub enum Start {
    /// Carry on from the store, which must not be empty.
    Resume,
    /// The store is a backup or a copy: run nothing until every peer has confirmed it. The kernel saves this state.
    Copied,
    /// Begin an incarnation that is later than the store's, than `after` and than the wall clock's milliseconds.
    /// An empty store becomes an empty kernel. Any other keeps its vats, and every tie to a peer breaks.
    /// `after` is zero only if the kernel has never run.
    NewIncarnation { after: Incarnation },
}

#[derive(Clone, PartialEq, Eq, Debug, thiserror::Error)]
pub enum BootError {
    #[error("the store is empty; restore it, or start a new incarnation")]
    Empty,
    #[error("the store belongs to kernel {0}")]
    WrongKernel(KernelId),
    #[error("the store's rows have format {0}, which this version cannot read")]
    Format(u32),
    #[error("the log holds a malformed record")]
    Malformed,
}

/// Chosen by the caller of [`crate::Kernel::request`], unique among its open requests, and higher for later ones.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Debug)]
pub struct RequestId(pub u64);

/// Requests keep their order within a stream, and streams take turns. Those that came by none share the default.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Debug, Default)]
pub struct StreamId(pub u64);

/// Why a connection must close. The outbox and tables are untouched.
#[derive(Clone, PartialEq, Eq, Debug, thiserror::Error)]
pub enum LinkError {
    #[error("the peer broke the protocol: {0}")]
    Violation(String),
    #[error("the peer is incarnation {theirs}, which ended when {known} began")]
    EndedIncarnation { theirs: Incarnation, known: Incarnation },
    #[error("the peer knows a later incarnation of this kernel, {0}")]
    Superseded(Incarnation),
    #[error("the peer's store has gone back in time")]
    PeerRolledBack,
    #[error("the peer is retired, or not on the roster")]
    Stranger,
    #[error("the peer was retired by incarnation {}", .0.by)]
    Retired(vatkeep_wire::Retirement),
    #[error("the peer has retired this kernel")]
    HasRetiredUs,
    #[error("this kernel is fenced")]
    Fenced,
    /// Nothing is wrong. Dial again if the kernel still wants the peer.
    #[error("the handshake only checked a copied store")]
    Probe,
    /// Nothing is wrong. Dial again.
    #[error("another connection moved the streams during the handshake")]
    Stale,
}

/// Something that may be acted on once its [`Sealed`] batch is durable, and not before.
#[derive(Clone, Debug)]
pub enum Output {
    Reply(RequestId, Reply),
    /// Send this on the peer's current connection. Discard it if that has closed since the seal.
    Ack(KernelId, Ack),
    /// The peer's connection must close. The kernel has already disconnected it.
    Close(KernelId, LinkError),
    Log {
        vat: String,
        level: Level,
        text: String,
    },
    /// Something that an operator should hear about, such as a fence or a difference between two tables.
    Alarm(String),
}

/// The end of a batch of inputs and cranks.
#[derive(Debug, Default)]
pub struct Sealed {
    /// Append this to the log. With `None`, the outputs wait only for the records before them.
    pub record: Option<Vec<u8>>,
    pub outputs: Vec<Output>,
    /// Peers that have new entries for [`crate::Kernel::outgoing`], or whose [`Want`] may have changed. This may be
    /// acted on at once. The first batch after boot lists every known peer.
    pub peers: Vec<KernelId>,
}

/// The store has been put back, so it lacks any idempotency key that first came between these times.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub struct Restored {
    /// The last record in the backup.
    pub from: vatkeep_abi::Time,
    pub at: vatkeep_abi::Time,
    /// At least this long has passed since, by the steady clock.
    pub ago_ms: u64,
}

//! The bounds at which a kernel refuses work, delays it or stalls, and how they must relate.
//!
//! [`Limits`] are settings, and the rest are fixed. The [policy](crate::policy) applies them. Numbers that only tune a
//! scheduler, a cache or a trace are beside their code.

use serde::{Deserialize, Serialize};
use vatkeep_abi::{MAX_BODY_BYTES, MAX_REFS};

use crate::state::{Load, REF_BYTES};

#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    pub peer_outbox_entries: u64,
    pub peer_outbox_bytes: u64,
    pub kernel_outbox_entries: u64,
    pub kernel_outbox_bytes: u64,
    /// An outbox below this many entries, and 512 bytes for each, is never refused because of other peers'.
    pub short_outbox_entries: u64,
    /// How many sends past an outbox limit each vat may make to one peer to finish calls that it has begun.
    pub vat_overdraft_entries: u64,
    pub vat_overdraft_bytes: u64,
    /// New calls waiting for one vat.
    pub vat_queue_entries: u64,
    pub vat_queue_bytes: u64,
    /// Calls waiting for one promise.
    pub promise_queue_entries: u32,
    /// Clients' calls that are waiting for their turn. Under lasting overload far fewer are kept.
    pub client_queue_entries: u64,
    /// Clients' requests that wait for an outcome. Past it, the one that has waited longest is evicted.
    pub open_requests: usize,
    /// Fuel for one crank, before `fuel_per_byte` for each byte that it is delivered, reads, writes or sends.
    pub crank_fuel: u64,
    pub fuel_per_byte: u64,
    /// What one crank may read, write and send.
    pub crank_bytes: usize,
    /// How long a promise with no stated deadline stays open.
    pub open_promise_ms: u64,
    /// How long an outcome is kept under its idempotency key.
    pub outcome_retention_ms: u64,
    /// How long a URL lasts unless it is pinned.
    pub lease_ms: u64,
    /// A record is a cut once this many bytes have been logged since the last one.
    pub checkpoint_bytes: usize,
    /// The most rows that a background job handles in one slice.
    pub slice_rows: usize,
    /// How long an object must have been suspected before the cycle collector traces from it.
    pub suspect_ms: u64,
    /// How many nodes a batch of suspects may lead a trace to. It is no setting: only simulators lower it.
    #[serde(skip)]
    pub trace_nodes: usize,
    /// How many plain calls the outboxes may cost to settle, unless `kernel_outbox_entries` is more. It is no setting either.
    #[serde(skip)]
    pub backlog_entries: u64,
}

/// As many plain calls as settle in a minute: those of 20 minutes at 5,000 a second, and room for what goes with them.
const BACKLOG_ENTRIES: u64 = 6_100_000;

impl Default for Limits {
    fn default() -> Self {
        Self {
            peer_outbox_entries: BACKLOG_ENTRIES,
            peer_outbox_bytes: 4 << 30,
            kernel_outbox_entries: BACKLOG_ENTRIES,
            kernel_outbox_bytes: 4 << 30,
            short_outbox_entries: 4096,
            vat_overdraft_entries: 1_000_000,
            vat_overdraft_bytes: 512 << 20,
            vat_queue_entries: 100_000,
            vat_queue_bytes: 256 << 20,
            promise_queue_entries: 1024,
            client_queue_entries: 32_768,
            open_requests: 200_000,
            crank_fuel: 50_000_000,
            fuel_per_byte: 500,
            crank_bytes: 32 << 20,
            open_promise_ms: 30_000,
            outcome_retention_ms: 24 * 3_600_000,
            lease_ms: 24 * 3_600_000,
            checkpoint_bytes: 16 << 20,
            slice_rows: 256,
            suspect_ms: 5000,
            trace_nodes: crate::cycles::BATCH_NODES,
            backlog_entries: BACKLOG_ENTRIES,
        }
    }
}

impl Limits {
    pub(crate) fn is_short(&self, outbox: Load) -> bool {
        outbox.fits(self.short_outbox_entries, self.short_outbox_entries.saturating_mul(SHORT_ENTRY_BYTES))
    }

    /// How many rows a step may change. Nothing interrupts a step, and every hop of every call may wait behind one.
    pub(crate) fn step_rows(&self) -> usize {
        self.slice_rows.div_ceil(8)
    }
}

// Steps, batches and epochs.

/// A step is full once it has written this share of an epoch, within these bounds.
pub(crate) const STEPS_PER_EPOCH: u64 = 4;
pub(crate) const STEP_BYTES: (u64, u64) = (2 << 10, 4 << 20);
pub(crate) const FULL_STEPS_PER_BATCH: u64 = 8;
/// As a batch ends, wake-ups may set off others for this many rounds. None begins after this long.
pub(crate) const GROUP_END_ROUNDS: usize = 4;
pub(crate) const GROUP_END_NS: u64 = 4_000_000;
/// After each round, a kernel that had nothing else to do works for this long on what they have set off.
pub(crate) const GROUP_END_WORK_US: u64 = 250;
/// What the cranks of one round may read, write and send before any of them commits, and those of one vat.
pub(crate) const ROUND_BYTES: usize = 64 << 20;
pub(crate) const STINT_BYTES: usize = 4 << 20;
/// How many epochs' volume may wait for a checkpoint.
pub(crate) const STALL_EPOCHS: usize = 5;
pub(crate) const BEHIND_EPOCHS: usize = 2;

// Jobs wait well before everything else does, and one batch cannot take a kernel from there to a stall.
const _: () = assert!(BEHIND_EPOCHS + ((FULL_STEPS_PER_BATCH / STEPS_PER_EPOCH) as usize) < STALL_EPOCHS);
// A message of any size fits in a usual step.
const _: () = assert!(MAX_MESSAGE_BYTES <= STEP_BYTES.1);
const MAX_MESSAGE_BYTES: u64 = (MAX_BODY_BYTES + REF_BYTES * MAX_REFS) as u64;

// Queues.

/// Vats may fill only this share of another vat's queue, which keeps the rest for peers and clients.
pub(crate) const VAT_QUEUE_SHARE: u64 = 2;
/// The most bytes of calls that may wait for one promise. No other step runs while they move on.
pub(crate) const PROMISE_QUEUE_BYTES: u64 = 16 << 20;
/// How many tasks clients, and peers with a long backlog, may queue behind a cold row. It is enough to read ahead in.
pub(crate) const COLD_QUEUE_ENTRIES: u64 = 256;
/// How many clients may, while checkpoints hold the kernel up. A call that waits at the door can still be refused.
pub(crate) const SCARCE_QUEUE_ENTRIES: u64 = 16;
/// The most bytes of arguments that may wait for their turn.
pub(crate) const DOOR_BYTES: usize = 64 << 20;
/// The most bytes of results that may wait for the gate.
pub(crate) const LEAVING_BYTES: usize = 64 << 20;
/// A queue this short never becomes overloaded, unless it is an outbox of long entries. Nor does one with only a few of those.
pub(crate) const SHORT_ENTRIES: u64 = 256;
pub(crate) const FEW_ENTRIES: u64 = 32;
/// Bytes allowed for each entry of a short outbox.
pub(crate) const SHORT_ENTRY_BYTES: u64 = 512;
/// How far an outbox may grow towards a connected peer. One that takes nothing has no rate to judge its delay by.
pub(crate) const PEER_GROWTH_ENTRIES: u64 = 65_536;
/// A queue longer than this is crowded, and vats that add to it may be throttled.
pub(crate) const CROWDED_OUTBOX_ENTRIES: u64 = 65_536;
pub(crate) const CROWDED_OUTBOX_BYTES: u64 = 64 << 20;
pub(crate) const CROWDED_VAT_ENTRIES: u64 = 1024;

// No message is too large for a queue that is empty, and a promise's whole queue moves on within one batch.
const _: () = assert!(MAX_MESSAGE_BYTES <= PROMISE_QUEUE_BYTES && MAX_MESSAGE_BYTES <= DOOR_BYTES as u64);
const _: () = assert!(PROMISE_QUEUE_BYTES <= FULL_STEPS_PER_BATCH * STEP_BYTES.1);
// What clients queue behind a cold row gets no other vat throttled.
const _: () = assert!(SCARCE_QUEUE_ENTRIES <= COLD_QUEUE_ENTRIES && COLD_QUEUE_ENTRIES < CROWDED_VAT_ENTRIES);

// A disk that is nearly full.

/// A kernel may log twelve epochs' bytes before it stalls.
pub(crate) const EPOCHS_PER_ROOM: u64 = 16;
pub(crate) const LEAST_EPOCH_BYTES: u64 = 512 << 10;
pub(crate) const LAST_ROOM_BYTES: u64 = 8 << 20;
/// What long messages may hold of the outboxes in that last room.
pub(crate) const LAST_LONG_BYTES: u64 = 1 << 20;
/// Past their share, so many connected peers at a time may each be sent this much, so that one that is away holds up no other.
pub(crate) const DRAINING_PEERS: usize = 2;
pub(crate) const DRAINING_BYTES: u64 = 64 << 10;
/// How much the store may grow in the last room before no other peer is sent even a little, and the outboxes before the kernel stalls.
pub(crate) const FINISHING_BYTES: u64 = 2 << 20;
pub(crate) const STALL_BYTES: u64 = 3 << 20;
/// The room that no long value may take, so that short work goes on.
pub(crate) const FLOOR_BYTES: u64 = 1 << 20;
/// Spare segments count for no room, so a store that seems to have none may still grow by this much.
pub(crate) const GRACE_BYTES: u64 = 256 << 10;
/// A value of this size is paid for by the reserve.
pub(crate) const SHORT_BYTES: u64 = 512;
/// What a crank may add if it finishes something.
pub(crate) const LITTLE_BYTES: u64 = 16 << 10;
/// How much a crank that finishes nothing may add to what it replaces: enough for a count or a flag.
pub(crate) const GROWTH_BYTES: u64 = 64;
/// The promises in a value are weighed only so far.
pub(crate) const WEIGHED_BYTES: u64 = 64 << 10;
/// How much may wait for a vat, where nothing has yet seen what it would do.
pub(crate) const WAITING_BYTES: u64 = 1 << 20;
/// What a waiting call takes besides its arguments.
pub(crate) const ROWS_PER_CALL_BYTES: u64 = 128;
/// A log that cannot grow must reuse its segments, and only a checkpoint frees those.
pub(crate) const LOW_SPACE_EPOCH_BYTES: usize = 16 << 10;
/// So the kernel stalls once it has logged this much with no checkpoint, rather than run the log out of room.
pub(crate) const LOW_SPACE_STALL_BYTES: usize = 2 << 20;

// All that is logged before a stall can be checkpointed. An epoch may log twice its volume.
const _: () = assert!(2 * (STALL_EPOCHS as u64 + 1) < EPOCHS_PER_ROOM);
// New long messages stop first, then those that finish something, and only then the kernel. Short work still has its floor.
const _: () = assert!(LAST_LONG_BYTES + DRAINING_PEERS as u64 * DRAINING_BYTES < FINISHING_BYTES);
const _: () = assert!(FINISHING_BYTES < STALL_BYTES && STALL_BYTES + FLOOR_BYTES < LAST_ROOM_BYTES);
const _: () = assert!(GRACE_BYTES < FLOOR_BYTES && LOW_SPACE_EPOCH_BYTES < LOW_SPACE_STALL_BYTES);
// A value is weighed far enough to tell each kind from the next.
const _: () =
    assert!(GROWTH_BYTES < SHORT_BYTES && SHORT_BYTES < LITTLE_BYTES && LITTLE_BYTES < WEIGHED_BYTES);

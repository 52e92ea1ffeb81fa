//! The numbers that load control is tuned by. The bounds on what a kernel holds are in [`crate::limits`].

// Telling overload from a burst.

/// A delay stands if the queue holds this much work, and has not shrunk at so many checks in a row.
pub(super) const TARGET_US: u64 = 500_000;
pub(super) const CHECK_US: u64 = 250_000;
pub(super) const STANDING_CHECKS: u32 = 4;
/// A call that waited longer for its turn would have too little left of the 60 s in which it must settle.
pub(super) const LONGEST_US: u64 = 20_000_000;
/// A gap this long between two signs of service is no stall.
pub(super) const USUAL_GAP_US: u64 = 25_000;
/// A queue with a standing delay is kept to this much work, until there has been nothing to refuse for `TARGET_US`.
pub(super) const KEPT_US: u64 = 100_000;
/// An entry that took longer than this met a cut or a queue.
pub(super) const LONGEST_ROUND_TRIP_US: u64 = 1_000_000;
/// A window widens only while a queue stands, and takes so many round trips over it.
pub(super) const WIDENING_TRIPS: u64 = 6;

const _: () = assert!(KEPT_US < TARGET_US && TARGET_US < LONGEST_US);

// Cranks that do the work of many calls.

/// What each item may take without making its crank a costly one.
pub(crate) const CALL_NS: u64 = 30_000;
/// A crank that takes longer than so many may holds up others, whatever it declares.
pub(crate) const MOST_ALLOWED_CALLS: u64 = 1024;
/// For a crank that declares nothing: one call may write this many entries, and each of the next so many counts as another.
pub(crate) const OWN_WRITES: u64 = 4;
pub(crate) const WRITES_PER_CALL: u64 = 2;
pub(crate) const MOST_GUESSED_CALLS: u64 = 256;
/// What a stream's entry takes, unless that has been measured.
pub(crate) const PLAIN_ENTRY_NS: u64 = 4000;

// The door.

/// Once requests wait this long, those that begin nothing, such as repeats, are answered as they come. A call that has
/// waited less is never refused for the queue's delay.
pub(crate) const SLOW_US: u64 = 20_000;
/// A door that was full counts as full for this long.
pub(crate) const FULL_US: u64 = 500_000;
/// A full door's room is at least this, since repeats and look-ups on their way to it will take no place there.
pub(crate) const LEAST_FULL_ROOM: u64 = 1024;
/// A line is short below this share of the door's places.
pub(crate) const SHORT_LINE_SHARE: u64 = 128;

/// Clients are a crowd once this many of their calls are under way.
pub(crate) const CROWD_CALLS: u64 = 256;
/// They are none while the kernel answers this many of its peers' calls for each that they begin. Their calls are then
/// slow because of others' work, and yielding would starve them and shorten no queue.
pub(crate) const ANSWERS_PER_CALL: u64 = 8;
/// They are stuck while over this share of their recent calls have yet to end.
pub(crate) const STUCK_SHARE: u64 = 4;

// Shares of an overloaded door.

/// A flood of look-ups gets one place for this many that a flood of payments gets.
pub(super) const LOOK_UP_WEIGHT: u64 = 4;
/// A call counts as one more for each so many bytes.
pub(super) const BYTES_PER_ITEM: usize = 4 << 10;
/// How many places there are beyond the floods' room, for flows that keep within their share.
pub(super) const RESERVE: u64 = 1024;
/// Flows' leads are forgotten once there are this many.
pub(super) const KEPT_FLOWS: usize = 1 << 14;

// What operators are shown.

/// The thread's load is measured over at least this long.
pub(super) const GAUGE_US: u64 = 5_000_000;

//! The numbers that load control is tuned by.

// Shares of an overloaded door.

/// A flood of look-ups gets one place for this many that a flood of payments gets.
pub(super) const LOOK_UP_WEIGHT: u64 = 8;
/// A call counts as one more for each so many bytes.
pub(super) const BYTES_PER_ITEM: usize = 4 << 10;
/// The reserve for flows within their share is as large as the room for floods, up to this.
pub(super) const MOST_RESERVE: u64 = 1024;
/// Flows' leads are forgotten once there are this many.
pub(super) const KEPT_FLOWS: usize = 1 << 14;

// What operators are shown.

/// The thread's load is measured over at least this long.
pub(super) const GAUGE_US: u64 = 5_000_000;

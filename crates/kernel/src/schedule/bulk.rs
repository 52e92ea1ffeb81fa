//! Tells a crank that does the work of many calls from one that is merely long.
//!
//! A vat may [send one message for many calls](crate::vats::group_end), and does so the more, the busier it is. Were such cranks
//! judged by their length, and their queues by their entries, a kernel would put them last just when it fell behind with them.
//! So a crank counts as more calls for the map entries that it writes. That decides only whose turn is next.

/// One call may write this many entries. Each of the next so many counts as another call.
const OWN_WRITES: u64 = 4;
const WRITES_PER_CALL: u64 = 2;
/// What each such call may take without making its crank a costly one.
const CALL_NS: u64 = 30_000;
/// A crank that takes longer than these may holds up others, whatever it writes.
const MOST_CALLS: u64 = 256;

/// How many calls a crank stands for, besides its own.
pub(crate) fn extra_calls(map_writes: usize) -> u64 {
    ((map_writes as u64).saturating_sub(OWN_WRITES) / WRITES_PER_CALL).min(MOST_CALLS)
}

/// What the last few cranks or steps have been like.
#[derive(Clone, Copy, Default)]
pub(crate) struct Usual {
    pub ns: u64,
    /// What their extra calls may take.
    allowed_ns: u64,
}

impl Usual {
    pub const fn plain(ns: u64) -> Self {
        Self { ns, allowed_ns: 0 }
    }

    /// So many more took this long together.
    #[inline]
    pub fn note(&mut self, count: u64, ns: u64, extra_calls: u64) {
        self.ns = (3 * self.ns + ns / count) / 4;
        self.allowed_ns = (3 * self.allowed_ns + extra_calls * CALL_NS / count) / 4;
    }

    #[inline]
    pub fn unexplained_ns(self) -> u64 {
        self.ns.saturating_sub(self.allowed_ns)
    }

    /// Of so many more like them.
    #[inline]
    pub fn extra_calls(self, count: u64) -> u64 {
        count.saturating_mul(self.allowed_ns) / CALL_NS
    }
}

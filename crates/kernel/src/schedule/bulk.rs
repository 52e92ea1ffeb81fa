//! Tells a crank that does the work of many calls from one that is merely long.
//!
//! A vat may [send one message for many calls](crate::vats::group_end), and does so the more, the busier it is. Were such cranks
//! judged by their length, and their queues by their entries, a kernel would put them last just when it fell behind with them.
//! So a crank counts as a call for each item that it declares. That decides only whose turn is next.

use crate::load::tuning::{CALL_NS, MOST_ALLOWED_CALLS, MOST_GUESSED_CALLS, OWN_WRITES, WRITES_PER_CALL};

/// How many calls a crank stands for, besides its own. One that declares nothing goes by the map entries that it writes.
pub(crate) fn extra_calls(items: u32, map_writes: usize) -> u64 {
    match items.checked_sub(1) {
        Some(extra) => extra.into(),
        None => ((map_writes as u64).saturating_sub(OWN_WRITES) / WRITES_PER_CALL).min(MOST_GUESSED_CALLS),
    }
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
        let allowed_ns = extra_calls.min(count * MOST_ALLOWED_CALLS) * CALL_NS / count;
        self.allowed_ns = (3 * self.allowed_ns + allowed_ns) / 4;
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

//! Timing and window sizes. Two peers need not agree on any of them.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, PartialEq, Eq, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// How often a link with traffic in flight looks at its peer, and the longest that it holds back an
    /// acknowledgement.
    pub tick_ms: u64,
    /// A link that is owed an answer closes after hearing nothing for this long. Keep it above the round trip
    /// plus three ticks.
    pub silence_ms: u64,
    /// How long a peer that answers heartbeats may take to greet.
    pub handshake_ms: u64,
    /// How often a quiet link is checked while a promise is open across it.
    pub promise_ping_ms: u64,
    /// How often a quiet link is checked while only references cross it.
    pub table_ping_ms: u64,
    /// A link that neither side needs closes after this long.
    pub idle_ms: u64,
    /// An acknowledgement of this many entries goes out at once.
    pub ack_entries: u64,
    /// What any peer may always send ahead of what the kernel has taken.
    pub base_window_bytes: u64,
    /// The most that one busy peer may send ahead.
    pub max_window_bytes: u64,
    /// What busy peers share, above their base windows. As much again is shared for sending.
    pub pool_bytes: u64,
    /// The most that one seal reads from one outbox.
    pub batch_bytes: u64,
    /// The longest wait between two dials of a peer while anything is owed.
    pub redial_ms: u64,
    /// How long something is owed to an absent peer before the kernel raises an alarm and dials less often.
    pub give_up_ms: u64,
    /// The longest wait between two dials after giving up.
    pub given_up_redial_ms: u64,
    /// The longest wait between two dials while only references remain.
    pub table_redial_ms: u64,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            tick_ms: 100,
            silence_ms: 800,
            handshake_ms: 10_000,
            promise_ping_ms: 5000,
            table_ping_ms: 60_000,
            idle_ms: 150_000,
            ack_entries: 32,
            base_window_bytes: 64 << 10,
            max_window_bytes: 4 << 20,
            pool_bytes: 16 << 20,
            batch_bytes: 256 << 10,
            redial_ms: 400,
            give_up_ms: 60_000,
            given_up_redial_ms: 5000,
            table_redial_ms: 30_000,
        }
    }
}

impl Settings {
    /// For a link of a kernel that has met this many peers. Hundreds of base windows would together hold seconds of
    /// its work, all lost if the links are reset, so past 64 peers they narrow, down to a quarter.
    pub fn among(self, peers: usize) -> Self {
        Self { base_window_bytes: self.base_window_bytes * 64 / peers.clamp(64, 256) as u64, ..self }
    }

    /// The first key whose value cannot work, and why.
    pub fn check(&self) -> Result<(), (&'static str, String)> {
        const YEAR_MS: u64 = 365 * 86_400_000;
        let ranges = [
            ("tick_ms", self.tick_ms, 1, 60_000),
            ("silence_ms", self.silence_ms, self.tick_ms.saturating_mul(4), YEAR_MS),
            ("handshake_ms", self.handshake_ms, 1, YEAR_MS),
            ("promise_ping_ms", self.promise_ping_ms, 1, YEAR_MS),
            ("table_ping_ms", self.table_ping_ms, 1, YEAR_MS),
            ("idle_ms", self.idle_ms, 1, YEAR_MS),
            ("ack_entries", self.ack_entries, 1, 1 << 32),
            ("base_window_bytes", self.base_window_bytes, 16, 1 << 30),
            ("max_window_bytes", self.max_window_bytes, self.base_window_bytes, 1 << 30),
            ("pool_bytes", self.pool_bytes, 1, 1 << 40),
            ("batch_bytes", self.batch_bytes, 1, 1 << 20),
            ("redial_ms", self.redial_ms, 1, YEAR_MS),
            ("give_up_ms", self.give_up_ms, 1, YEAR_MS),
            ("given_up_redial_ms", self.given_up_redial_ms, 1, YEAR_MS),
            ("table_redial_ms", self.table_redial_ms, 1, YEAR_MS),
        ];
        match ranges.into_iter().find(|(_, value, least, most)| value < least || value > most) {
            Some((key, value, least, most)) => Err((key, format!("{value} is not from {least} to {most}"))),
            None => Ok(()),
        }
    }
}

//! Heartbeats, which cost nothing while traffic flows both ways and almost nothing while there is none.
//!
//! A side that is owed an answer *watches*: it pings after two silent ticks and gives up after `silence_ms`. Any
//! side answers a batch, or a part of one, within a tick, and a ping at once. Answers are never answered. So when
//! only one direction is cut, either the side that hears nothing is watching, or it stops sending and the other is.
//!
//! Silence is counted in ticks, not read from the clock, so a kernel that was itself paused blames no one. A peer that is
//! known to be only late can be *excused*, and then has several times as long.

use crate::Settings;

const TICKS_BEFORE_PING: u64 = 2;
const EXCUSED_SILENCES: u64 = 6;

/// What the kernel has at stake with the peer, besides entries in flight.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub enum Interest {
    Nothing,
    Table,
    Promises,
}

#[derive(Clone, Copy, PartialEq, Eq, Debug, thiserror::Error)]
pub enum Expired {
    #[error("the peer went silent")]
    Silent,
    #[error("the peer did not finish the handshake")]
    Handshake,
    #[error("neither side needed the link")]
    Idle,
}

#[derive(Debug)]
pub(crate) struct Pulse {
    heard_at_us: u64,
    silent_ticks: u64,
    pinged: bool,
    /// Until it is next heard.
    pub is_excused: bool,
    pub owes_answer: bool,
}

impl Pulse {
    pub fn new(now_us: u64) -> Self {
        Self { heard_at_us: now_us, silent_ticks: 0, pinged: false, is_excused: false, owes_answer: false }
    }

    pub fn hear(&mut self, now_us: u64) {
        self.heard_at_us = now_us;
        self.silent_ticks = 0;
        self.pinged = false;
        self.is_excused = false;
    }

    pub fn is_about_to_expire(&self, settings: &Settings) -> bool {
        !self.is_excused && (self.silent_ticks + 1) * settings.tick_ms > settings.silence_ms
    }

    pub fn is_active(&self) -> bool {
        self.pinged || self.owes_answer
    }

    /// When a link with nothing in flight next needs a tick.
    pub fn quiet_until_us(&self, interest: Interest, settings: &Settings) -> u64 {
        let quiet_ms = match interest {
            Interest::Nothing => settings.idle_ms,
            Interest::Table => settings.table_ping_ms,
            Interest::Promises => settings.promise_ping_ms,
        };
        // Rounded so that a hub checks its quiet links in a few wake-ups, not one each.
        (self.heard_at_us + quiet_ms * 1000).next_multiple_of(quiet_ms * 1000 / 8)
    }

    /// Whether to ping.
    pub fn tick(
        &mut self,
        now_us: u64,
        in_flight: bool,
        interest: Interest,
        settings: &Settings,
    ) -> Result<bool, Expired> {
        let is_ping_due = if in_flight || self.pinged {
            self.silent_ticks += 1;
            let silences = if self.is_excused { EXCUSED_SILENCES } else { 1 };
            if self.silent_ticks * settings.tick_ms > silences * settings.silence_ms {
                return Err(Expired::Silent);
            }
            self.silent_ticks > TICKS_BEFORE_PING
        } else if now_us < self.quiet_until_us(interest, settings) {
            false
        } else if interest == Interest::Nothing {
            return Err(Expired::Idle);
        } else {
            true
        };
        Ok(is_ping_due && !std::mem::replace(&mut self.pinged, true))
    }
}

//! Timing the backlog that a pair has when it connects, to learn how much the two machines can settle in time.
//!
//! A drain ends once its entries have been answered, and so have those that the answers set off. It bounds the pair's speed from
//! both sides: it was at least that fast, and would have been no faster than with the thread to itself and no round trips.
//!
//! One slow drain may have met a crowded machine, so what it showed wears off. Two in a row stand, until a faster one.

use super::{Pair, PairStep};
use crate::state::{Drainable, PairId};

/// How much of the 60 s a full outbox may take, at the speed of a short drain and of a long one. A short one's rows are in
/// memory, and it ends before its checkpoints do.
const DRAIN_US: (u64, u64) = (30_000_000, 50_000_000);
/// A backlog is timed from this share of the default limit. So much is always admitted, so that a pair can be timed again.
const TIMED_SHARE: u64 = 256;
const ROUNDS: u8 = 2;
/// About so many round trips go to widening the window, and to the rounds.
const TRIPS: u64 = 8;
/// A shorter drain does not show that a pair is slow.
const TELLING_US: u64 = 1_000_000;
/// A few stalls say nothing of speed, so a longer gap than this counts for at most twice what any before it did.
const USUAL_GAP_US: u64 = 250_000;
/// Only a gap this long may have been a wait for a round trip.
const IDLE_GAP_US: u64 = 20_000;
/// A limit that one drain has lowered doubles this often, so even the lowest is back within two hours.
const DOUBLING_S: u32 = 15 * 60;

impl Drainable {
    /// How many entries the pair is taken to settle in time, of the `default` for one that has never been timed.
    pub fn entries_at(&self, uptime_s: u32, default: u64) -> u64 {
        let Some(shown) = self.entries else { return default };
        let doublings = uptime_s.saturating_sub(self.drained_at_s) / DOUBLING_S;
        let doubled = shown.saturating_mul(2u64.saturating_pow(doublings));
        doubled.min(self.earlier_entries.unwrap_or(default)).max(shown)
    }
}

#[derive(Default)]
pub(super) struct Drain {
    /// Its entries at their cost, and how much of that is unacknowledged.
    cost: u64,
    cost_left: u64,
    entries: u64,
    /// What all pairs' drains had got through when it began.
    all_before: u64,
    /// The last entry of this round, and the last that the peer had for us when it acknowledged that.
    through: u64,
    answers_through: Option<u64>,
    rounds: u8,
    /// Entries acknowledged or taken, and when that last grew.
    moved: u64,
    moved_at_us: u64,
    first_trip_us: Option<u64>,
    longest_gap_us: u64,
    took_us: u64,
    idle_us: u64,
}

fn moved(pair: &Pair) -> u64 {
    pair.row.acknowledged + pair.row.received
}

impl PairStep<'_> {
    /// The pair has connected. A drain that a reset broke off goes on.
    pub(super) fn begin_drain(&mut self, id: PairId) {
        let (cost, pair) = (self.peers.outbox_cost(id), &mut self.peers.pairs[id.0 as usize]);
        let (entries, through) = (pair.outbox().entries, pair.row.sent);
        if pair.drain.is_none() && cost >= self.limits.backlog_entries / TIMED_SHARE && entries > 0 {
            let (moved, all_before) = (moved(pair), self.peers.drained_cost);
            pair.drain = Some(
                Drain { cost, cost_left: cost, entries, all_before, through, moved, ..Drain::default() }
                    .into(),
            );
        }
        pair.drain.iter_mut().for_each(|drain| drain.moved_at_us = self.clock.now.steady_us);
    }

    /// The pair's row has changed.
    pub(super) fn time_drain(&mut self, id: PairId) {
        let Some(mut drain) = self.peers[id].drain.take() else { return };
        let cost_before = drain.cost_left;
        drain.follow(&self.peers[id], self.clock.now.steady_us);
        self.peers.drained_cost += cost_before - drain.cost_left;
        if drain.rounds < ROUNDS {
            self.peers[id].drain = Some(drain);
            return;
        }
        let allowed_us = DRAIN_US.1.min(DRAIN_US.0 + drain.took_us);
        let in_time = |cost: u64, us: u64| cost.saturating_mul(allowed_us) / us.max(1);
        let trips_us = drain.idle_us.min(TRIPS * drain.first_trip_us.unwrap_or(0));
        let most = match drain.took_us.saturating_sub(trips_us) {
            us if us >= TELLING_US.max(trips_us) => in_time(self.peers.drained_cost - drain.all_before, us),
            _ => u64::MAX,
        };
        let (default, drainable) = (self.limits.backlog_entries, &mut self.peers[id].drainable);
        let uptime_s = self.clock.uptime_s();
        let before = drainable.entries_at(uptime_s, default);
        let entries = before.min(most).max(in_time(drain.cost, drain.took_us));
        // Drains in the same spell of slowness count as one.
        if uptime_s.saturating_sub(drainable.drained_at_s) >= DOUBLING_S {
            drainable.earlier_entries = drainable.entries;
        }
        (drainable.entries, drainable.drained_at_s) =
            (Some(entries.clamp(default / TIMED_SHARE, default)), uptime_s);
        self.db.drainable.put(id, *drainable);
    }
}

impl Drain {
    fn follow(&mut self, pair: &Pair, now_us: u64) {
        if std::mem::replace(&mut self.moved, moved(pair)) == moved(pair) {
            return;
        }
        let gap_us = now_us - std::mem::replace(&mut self.moved_at_us, now_us);
        let counted_us = gap_us.min(USUAL_GAP_US.max(2 * self.longest_gap_us));
        self.took_us += counted_us;
        self.idle_us += if gap_us >= IDLE_GAP_US { gap_us } else { 0 };
        self.longest_gap_us = self.longest_gap_us.max(counted_us);
        let left = self.through.saturating_sub(pair.row.acknowledged);
        if self.rounds == 0 && left < self.entries {
            self.first_trip_us.get_or_insert(self.took_us.max(gap_us));
            self.cost_left = (u128::from(self.cost) * u128::from(left) / u128::from(self.entries)) as u64;
        }
        while self.rounds < ROUNDS
            && pair.row.acknowledged >= self.through
            && pair.row.received
                >= *self
                    .answers_through
                    .get_or_insert(pair.row.received.saturating_add(pair.inbound_entries()))
        {
            (self.rounds, self.through, self.answers_through) = (self.rounds + 1, pair.row.sent, None);
        }
    }
}

//! Counting a waiting call at what it will cost, so that whatever is admitted behind a cut settles in time.
//!
//! A plain call ends with its answer. A settlement's answers set off more cranks, calls and drops, several times as much. The
//! kernel cannot know what a call will do when it wakes, and goes by the fuel of the crank that made it wait. What that
//! adds to an outbox's entries is its *surcharge*. It refuses only new work, so the room that it keeps is there for finishing.

use std::collections::BTreeMap;

use super::draft::{Draft, Queue};
use crate::{
    Kernel,
    state::{Load, PairId, Surcharge, Tables},
};

/// A crank adds one entry for each so much fuel beyond that of a plain one, up to a limit.
const PLAIN_FUEL: u64 = 20_000;
const FUEL_PER_ENTRY: u64 = 1500;
const MOST_PER_CRANK: u64 = 10;
/// Answers from several peers reach their calls out of order, and cost this many times as much.
const SCATTER_FACTOR: u64 = 3;

/// The stored rows, and the sum of their entries.
#[derive(Default)]
pub(super) struct Surcharges(BTreeMap<PairId, Surcharge>, u64);

impl Surcharges {
    pub fn load(db: &mut Tables) -> Self {
        let mut all = Self::default();
        db.surcharges.keep_resident(&PairId(0));
        db.surcharges.slice(&PairId(0), usize::MAX, |pair, surcharge| all.set(*pair, *surcharge));
        all
    }

    fn set(&mut self, pair: PairId, surcharge: Surcharge) {
        self.1 = self.1 + surcharge.entries - self.0.insert(pair, surcharge).map_or(0, |old| old.entries);
    }
}

impl Kernel {
    /// It wears off as the entries that it was charged for are acknowledged.
    fn surcharge(&self, id: PairId) -> u64 {
        let pair = &self.peers[id];
        let Some(charged) = self.runner.surcharges.0.get(&id).filter(|_| !pair.has_ended()) else { return 0 };
        let left = charged.through.saturating_sub(pair.row.acknowledged);
        (u128::from(charged.entries) * u128::from(left) / u128::from(charged.waiting)) as u64
    }

    /// The crank has committed, and waits.
    pub(super) fn add_surcharges(&mut self, draft: &Draft, fuel: u64) {
        let entries = (fuel.saturating_sub(PLAIN_FUEL) / FUEL_PER_ENTRY).min(MOST_PER_CRANK);
        for &(queue, load) in draft.queued.iter().filter(|(_, load)| entries > 0 && load.entries > 0) {
            let Queue::Outbox(id) = queue else { continue };
            let (pair, added) =
                (&self.peers[id], (entries * load.entries).div_ceil(draft.queued_in_outboxes.entries));
            let waiting = pair.outbox().entries;
            // What a live link has in flight is no backlog.
            if waiting > if pair.link.is_some() { self.limits.short_outbox_entries } else { 0 } {
                let surcharge =
                    Surcharge { entries: self.surcharge(id) + added, waiting, through: pair.row.sent };
                self.runner.surcharges.set(id, surcharge);
                self.db.surcharges.put(id, surcharge);
            }
        }
    }

    /// Whether new work for this peer could not be settled in time. A short outbox is never refused because of others.
    pub(crate) fn is_overcommitted(&self, id: PairId) -> bool {
        let room = self.most_backlog_entries().saturating_sub(self.peers.outbox.entries);
        SCATTER_FACTOR * self.runner.surcharges.1 > room
            && self.peers[id].outbox().entries > self.limits.short_outbox_entries
            && self.all_surcharges() > room
    }

    /// How full all outboxes are together, by whichever limit is nearest.
    pub(crate) fn outboxes_percent(&self) -> u64 {
        let (outbox, limits) = (self.peers.outbox, &self.limits);
        let cost = Load { entries: outbox.entries + self.all_surcharges(), bytes: 0 };
        let percent = outbox.percent_of(limits.kernel_outbox_entries, limits.kernel_outbox_bytes);
        percent.max(cost.percent_of(self.most_backlog_entries(), limits.kernel_outbox_bytes))
    }

    fn most_backlog_entries(&self) -> u64 {
        self.limits.backlog_entries.max(self.limits.kernel_outbox_entries)
    }

    fn all_surcharges(&self) -> u64 {
        let each = || self.runner.surcharges.0.keys().map(|pair| self.surcharge(*pair));
        SCATTER_FACTOR * each().sum::<u64>() - (SCATTER_FACTOR - 1) * each().max().unwrap_or(0)
    }
}

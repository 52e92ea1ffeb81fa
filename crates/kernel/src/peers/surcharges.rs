//! Counting a waiting call at what it will cost, so that whatever is admitted behind a cut settles in time.
//!
//! A plain call ends with its answer. A settlement's answers set off more cranks, calls and drops, several times as much. The
//! kernel cannot know what a call will do when it wakes, and goes by the fuel and the writes of the crank that made it wait. What that
//! adds to an outbox's entries is its *surcharge*. It refuses only new work, so the room that it keeps is there for finishing.

use std::collections::BTreeMap;

use super::Peers;
use crate::{
    Limits,
    state::{PairId, PairTables, Surcharge},
};

/// The stored rows, and the sum of their entries.
#[derive(Default)]
pub(crate) struct Surcharges(BTreeMap<PairId, Surcharge>, u64);

impl Surcharges {
    pub fn load(db: &mut PairTables) -> Self {
        let mut all = Self::default();
        db.surcharges.keep_resident(&PairId(0));
        db.surcharges.slice(&PairId(0), usize::MAX, |pair, surcharge| all.set(*pair, *surcharge));
        all
    }

    fn set(&mut self, pair: PairId, surcharge: Surcharge) {
        self.1 = self.1 + surcharge.entries - self.0.insert(pair, surcharge).map_or(0, |old| old.entries);
    }

    /// What they came to before any had worn off.
    pub fn at_most(&self) -> u64 {
        self.1
    }
}

impl Peers {
    /// It wears off as the entries that it was charged for are acknowledged.
    fn surcharge(&self, id: PairId) -> u64 {
        let pair = &self[id];
        let Some(charged) = self.surcharges.0.get(&id).filter(|_| !pair.has_ended()) else { return 0 };
        let left = charged.through.saturating_sub(pair.row.acknowledged);
        (u128::from(charged.entries) * u128::from(left) / u128::from(charged.waiting)) as u64
    }

    /// In plain calls.
    pub fn outbox_cost(&self, id: PairId) -> u64 {
        self[id].outbox().entries + self.surcharge(id)
    }

    pub fn each_surcharge(&self) -> impl Iterator<Item = u64> {
        self.surcharges.0.keys().map(|pair| self.surcharge(*pair))
    }

    pub(super) fn add_surcharge(&mut self, id: PairId, entries: u64, limits: &Limits, db: &mut PairTables) {
        let (pair, waiting) = (&self[id], self[id].outbox().entries);
        // What a live link has in flight is no backlog.
        if waiting > 0 && (pair.link.is_none() || !limits.is_short(pair.outbox())) {
            let surcharge =
                Surcharge { entries: self.surcharge(id) + entries, waiting, through: pair.row.sent };
            self.surcharges.set(id, surcharge);
            db.surcharges.put(id, surcharge);
        }
    }
}

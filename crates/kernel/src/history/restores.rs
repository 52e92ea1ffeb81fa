//! What the kernel remembers of the last start that may have lost something: a restore, a move or a new incarnation.

use vatkeep_abi::{Moment, Time};

use super::{HistoryStep, Past};
use crate::{Restored, clock::Clock, state::PairId};

/// Keys of the history's table. A store from before 0.8 has only the first, until its next restore.
const LAST_ID: u8 = 1;
const PAIRS: u8 = 2;
const SAVED_AT: u8 = 3;
const RESTORED_AT: u8 = 4;
const KEYS_LAST_UNTIL: u8 = 5;
const RESTORED_MOMENT: u8 = 6;
const LAST_ID_OF_INCARNATION: u8 = 7;

/// The store as a boot has found it.
#[derive(Clone, Copy)]
pub(crate) struct Found {
    /// The last ID that it had given out.
    pub last_id: u64,
    /// The time of its last record, or zero if it does not say.
    pub saved_at: Time,
    pub outcome_retention_ms: u64,
}

impl HistoryStep<'_> {
    pub(super) fn note_restore(&mut self, found: Found, is_new_incarnation: bool) {
        let uptime_ms = self.clock.uptime_ms();
        // This store may itself lack keys, from a restore shortly before.
        let earlier = Past::new(self.own).restored(self.clock);
        let saved_at = earlier.map_or(found.saved_at, |earlier| earlier.from.min(found.saved_at));
        let is_first = self.own.is_first();
        let rows = &mut self.own.db.history;
        rows.put(LAST_ID, found.last_id);
        if !is_first {
            rows.put(RESTORED_AT, self.clock.now.wall.0);
        }
        if found.last_id > 0 {
            is_new_incarnation.then(|| rows.put(LAST_ID_OF_INCARNATION, found.last_id));
            rows.put(PAIRS, self.peers.pairs.len() as u64);
            rows.put(RESTORED_MOMENT, self.clock.moment_rounded_up().0);
            rows.put(SAVED_AT, saved_at.0);
            rows.put(KEYS_LAST_UNTIL, uptime_ms.saturating_add(found.outcome_retention_ms));
        }
    }
}

impl Past<'_> {
    /// Whether this ID is from before the last restore, so that a lost history may have had it too.
    pub fn predates_restore(self, id: u64) -> bool {
        self.row(LAST_ID).is_some_and(|last| id <= last)
    }

    /// The same, and no peer has confirmed that nothing was lost.
    pub fn predates_incarnation(self, id: u64) -> bool {
        self.row(LAST_ID_OF_INCARNATION).is_some_and(|last| id <= last)
    }

    /// If an ID predates the restore, and the pair has not ended, its peer has confirmed that it saw nothing of a lost history.
    pub fn backup_had(self, pair: PairId) -> bool {
        self.row(PAIRS).is_some_and(|count| u64::from(pair.0) < count)
    }

    /// The last restore or empty start, however long ago: the time of its backup if that is known, and its own.
    pub fn last_loss(self) -> Option<(Option<Time>, Time)> {
        let from = self.row(SAVED_AT).filter(|ms| *ms > 0).map(Time);
        Some((from, Time(self.row(RESTORED_AT)?)))
    }

    /// The last restore, for as long as the lost history would still have known any of its keys.
    pub fn restored(self, clock: &Clock) -> Option<Restored> {
        self.row(KEYS_LAST_UNTIL).filter(|until_ms| clock.uptime_ms() < *until_ms)?;
        let ago_ms = clock.ms_since(Moment(self.row(RESTORED_MOMENT)?));
        Some(Restored { from: Time(self.row(SAVED_AT)?), at: Time(self.row(RESTORED_AT)?), ago_ms })
    }
}

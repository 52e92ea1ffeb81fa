//! A restored store that cannot learn all that was revoked or pinned since its backup *suspends* its URLs.
//!
//! Clients are refused, and no lease ends, until an operator keeps the URLs. Operators' own requests are served, since
//! whoever may make them may also do that. The suspension is a row, so it outlasts restarts, failovers and backups.
//!
//! Peers are served, but none can newly import what a named operator had shared, since a withdrawal may have closed that.

use std::collections::BTreeSet;

use super::Operator;
use crate::admin::SHARED;

/// Where the roster's table has a row for as long as it lasts.
const SUSPENDED: u8 = 4;
/// Where it has the boots that began one, but for those that have since found the lists whole.
const DOUBTS: u8 = 6;
/// Where it has the doubts of [sketches](crate::clients::sketches).
const DOUBTS_OF_SKETCHES: u8 = 7;

/// What clients are told, and the alarm.
pub const URLS_SUSPENDED: &str = "this kernel's URLs are suspended, since it was restored and cannot tell which were \
    revoked or pinned after the backup; its operator must revoke those again, and run `vatkeep url keep`";

impl Operator {
    pub(super) fn has_suspended_urls(&mut self) -> bool {
        self.db.roster.get(&SUSPENDED).is_some()
    }

    pub(super) fn begin_suspension(&mut self, boot: u64) {
        self.db.roster.put(SUSPENDED, Vec::new().into());
        self.change_doubts(|doubts| doubts.push(boot));
    }

    /// The objects that named operators have shared. It reads the whole record, and may wait for the disk.
    pub(super) fn shared_by_named(&mut self) -> BTreeSet<u64> {
        let mut objects = BTreeSet::new();
        self.db.actions.scan(&0, |_, action| {
            // Anyone else that the record names has a space.
            let shared = action.what.strip_prefix(SHARED).filter(|_| !action.by.contains(' '));
            objects.extend(shared.and_then(|rest| rest.split(' ').next()?.parse::<u64>().ok()));
            true
        });
        objects
    }

    fn numbers(&mut self, key: u8) -> Vec<u64> {
        let row = self.db.roster.get(&key).map_or(&[][..], |row| row.as_chunks().0);
        row.iter().copied().map(u64::from_be_bytes).collect()
    }

    fn change_numbers(&mut self, key: u8, change: impl FnOnce(&mut Vec<u64>)) {
        let mut numbers = self.numbers(key);
        change(&mut numbers);
        self.db.roster.put(key, Vec::from_iter(numbers.into_iter().flat_map(u64::to_be_bytes)).into());
    }

    pub(super) fn doubts(&mut self) -> Vec<u64> {
        self.numbers(DOUBTS)
    }

    pub(super) fn change_doubts(&mut self, change: impl FnOnce(&mut Vec<u64>)) {
        self.change_numbers(DOUBTS, change);
    }

    pub(super) fn doubts_of_sketches(&mut self) -> Vec<u64> {
        self.numbers(DOUBTS_OF_SKETCHES)
    }

    /// Returns whether it is new.
    pub(super) fn add_doubt_of_sketches(&mut self, doubt: u64) -> bool {
        let is_new = !self.doubts_of_sketches().contains(&doubt);
        is_new.then(|| self.change_numbers(DOUBTS_OF_SKETCHES, |doubts| doubts.push(doubt)));
        is_new
    }

    /// Returns whether there was one.
    pub(super) fn end_suspension(&mut self) -> bool {
        self.db.roster.remove(&SUSPENDED).is_some()
    }
}

//! The pinned URLs that restores have lost, until an operator dismisses them.
//!
//! Such a URL's object went with the store, and its vat has not given it again, so the kernel can only name it. A dismissal is listed outside the store as
//! the end of each, so that no later restore names one again, or revives one that has been replaced.

use std::collections::BTreeSet;

use super::{Operator, listings::MAX_PAGE_ROWS, refuse};
use crate::admin::{AdminError, LostUrls, Page, Paging, UrlId};

/// Where the roster's table has a row: a byte that is 1 if there may be others, and then each ID, in order.
const LOST: u8 = 5;
/// A row of the same form, with each that has had a deed while it was lost. Those stay when they are given again.
const RECALLED: u8 = 8;

type StoredId = [u8; 8];

fn decode(id: &StoredId) -> UrlId {
    UrlId(u64::from_be_bytes(*id))
}

impl Operator {
    /// Whether there may be others, and those that are known.
    fn lost_row(&mut self) -> (bool, &[StoredId]) {
        self.row_of_ids(LOST)
    }

    fn row_of_ids(&mut self, key: u8) -> (bool, &[StoredId]) {
        let row = self.db.roster.get(&key).and_then(|row| row.split_first());
        row.map_or((false, &[]), |(flag, ids)| (*flag == 1, ids.as_chunks().0))
    }

    fn save_lost_row(&mut self, may_be_more: bool, ids: &BTreeSet<UrlId>) {
        let mut row = vec![u8::from(may_be_more)];
        row.extend(ids.iter().flat_map(|id| id.0.to_be_bytes()));
        self.db.roster.put(LOST, row.into());
    }

    fn lost_ids(&mut self) -> BTreeSet<UrlId> {
        self.lost_row().1.iter().map(decode).collect()
    }

    pub(super) fn lost_urls(&mut self) -> LostUrls {
        let (may_be_more, ids) = self.lost_row();
        LostUrls { count: ids.len() as u64, may_be_more }
    }

    pub(super) fn is_url_lost(&mut self, id: UrlId) -> bool {
        self.lost_row().1.binary_search(&id.0.to_be_bytes()).is_ok()
    }

    pub(super) fn was_url_lost(&mut self, id: UrlId) -> bool {
        self.row_of_ids(RECALLED).1.binary_search(&id.0.to_be_bytes()).is_ok()
    }

    /// Adds those that are `missing`, and forgets those that were `taken_back`. Returns how many are new.
    pub(super) fn note_lost_urls(&mut self, missing: BTreeSet<UrlId>, taken_back: &BTreeSet<UrlId>) -> usize {
        let known = self.lost_ids();
        let lost = &(&known - taken_back) | &missing;
        if lost != known {
            let may_be_more = self.lost_row().0;
            self.save_lost_row(may_be_more, &lost);
        }
        lost.difference(&known).count()
    }

    pub(crate) fn set_url_lost(&mut self, id: UrlId, is_lost: bool) {
        self.set_in_row(LOST, id, is_lost);
        is_lost.then(|| self.set_in_row(RECALLED, id, true));
    }

    fn set_in_row(&mut self, key: u8, id: UrlId, is_in: bool) {
        let id = id.0.to_be_bytes();
        let found = self.row_of_ids(key).1.binary_search(&id);
        if found.is_ok() == is_in {
            return;
        }
        if self.db.roster.get(&key).is_none() {
            self.db.roster.put(key, vec![0].into());
        }
        let row = self.db.roster.get_mut(&key).expect("it was just made");
        let at = 1 + size_of::<StoredId>() * found.unwrap_or_else(|place| place);
        if is_in {
            row.splice(at..at, id);
        } else {
            row.drain(at..at + id.len());
        }
    }

    pub(super) fn doubt_lost_urls(&mut self) {
        let ids = self.lost_ids();
        self.save_lost_row(true, &ids);
    }

    pub(super) fn list_lost_urls(&mut self, paging: Paging) -> Page<UrlId> {
        let limit = (paging.limit as usize).clamp(1, MAX_PAGE_ROWS);
        let (_, ids) = self.lost_row();
        let rest = &ids[ids.partition_point(|id| decode(id).0 < paging.from)..];
        let rows = rest.iter().take(limit).map(decode).collect();
        Page { rows, next: rest.get(limit).map(|id| decode(id).0) }
    }

    /// A copy that was away may name more at any time, so the operator says how many they have `seen`.
    /// Returns them, unless there was nothing to dismiss.
    pub(super) fn take_lost_urls(&mut self, seen: u64) -> Result<Option<BTreeSet<UrlId>>, AdminError> {
        let ids = self.lost_ids();
        if ids.len() as u64 != seen {
            return refuse("the list has changed meanwhile; see `vatkeep url lost` again");
        }
        Ok(self.db.roster.remove(&LOST).map(|_| ids))
    }
}

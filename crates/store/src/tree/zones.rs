//! Filters in memory, each of every key in one range of the rows, in whichever run or leaf it is. One cache line then
//! proves a new key absent, however many runs there are and however tall the tree.
//!
//! A zone is [surveyed](super::survey) from one version, and each later checkpoint adds its keys before it is
//! published. So a filter has every live key of that version and of all later ones, and is used for no earlier one.
//!
//! Nothing is stored, and nothing is planned. Readers report the absent keys that they had to search for, and enough
//! reports pay for a survey of where one fell: a range that has no zone, or one whose filter has grown crowded.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use parking_lot::{Mutex, RwLock};
use smallvec::SmallVec;

use super::filter::{GrowingFilter, KeyHash};
use crate::{
    keys::{compare, shared_bytes, table},
    net::Edits,
    pace::Pace,
};

/// So many reports pay for one survey.
pub(super) const REPORTS_PER_SURVEY: usize = 8;
const MOST_REPORTS: usize = 8 * REPORTS_PER_SURVEY;
/// A zone's own keys have up to this many more bytes in common than all of their map's.
const SPREAD_BYTES: usize = 4;
/// Keys are added so many at a time, so that their misses in the processor's cache overlap.
const ADDED_KEYS: usize = 32;
/// What adding one costs, as so many bytes of log.
const KEY_BYTES: usize = 32;

pub(crate) struct Zones {
    /// Only the thread that makes versions changes them, so a reader never waits for longer than a splice.
    ranges: RwLock<Ranges>,
    searches_per_report: usize,
    searches: AtomicUsize,
    reports: Mutex<Vec<Vec<u8>>>,
}

/// Each lasts until the next one starts, and the first starts at the empty key.
struct Ranges {
    starts: Vec<SmallVec<[u8; 40]>>,
    zones: Vec<Option<Zone>>,
}

pub(super) struct Zone {
    filter: GrowingFilter,
    /// The number of the version that was surveyed.
    since: u64,
    is_used: AtomicBool,
}

impl Zone {
    pub fn new(hashes: &[KeyHash], since: u64) -> Self {
        Self { filter: GrowingFilter::of(hashes), since, is_used: true.into() }
    }

    pub fn bytes(&self) -> usize {
        self.filter.bytes()
    }
}

impl Ranges {
    fn new() -> Self {
        Self { starts: vec![SmallVec::new()], zones: vec![None] }
    }

    #[inline]
    fn place_of(&self, key: &[u8]) -> usize {
        self.starts[1..].partition_point(|start| compare(start, key).is_le())
    }

    fn join_gaps(&mut self) {
        let is_needed = |nth: usize| nth == 0 || self.zones[nth].is_some() || self.zones[nth - 1].is_some();
        let needed: Vec<_> = (0..self.zones.len()).map(is_needed).collect();
        let (mut of_starts, mut of_zones) = (needed.iter(), needed.iter());
        self.starts.retain(|_| of_starts.next() == Some(&true));
        self.zones.retain(|_| of_zones.next() == Some(&true));
    }
}

impl Zones {
    pub fn new(searches_per_report: usize) -> Self {
        let (ranges, searches_per_report) = (RwLock::new(Ranges::new()), searches_per_report.max(1));
        Self { ranges, searches_per_report, searches: 0.into(), reports: Mutex::default() }
    }

    /// Whether that version surely has no row at `key`.
    #[inline]
    pub(super) fn rule_out(&self, key: &[u8], hash: KeyHash, version: u64) -> bool {
        let ranges = self.ranges.read();
        let Some(zone) = &ranges.zones[ranges.place_of(key)] else { return false };
        let is_absent = zone.since <= version && !zone.filter.may_have(hash);
        if is_absent {
            zone.is_used.store(true, Relaxed);
        }
        is_absent
    }

    /// Draws what [`Self::rule_out`] will read for these keys into the processor's cache.
    pub(super) fn expect(&self, keys: &[&[u8]]) {
        let ranges = self.ranges.read();
        let word =
            |key: &&[u8]| Some(ranges.zones[ranges.place_of(key)].as_ref()?.filter.word_of(KeyHash::of(key)));
        let words: SmallVec<[_; 64]> = keys.iter().filter_map(word).collect();
        std::hint::black_box(words.iter().fold(0, |all, word| all ^ word.load(Relaxed)));
    }

    /// A search has found `key` absent.
    #[inline]
    pub(super) fn note_search(&self, key: &[u8]) {
        let is_reported = (self.searches.fetch_add(1, Relaxed) + 1).is_multiple_of(self.searches_per_report);
        // A zone ends at the next table, if not before.
        if is_reported && key.first().is_some_and(|&tag| tag < u8::MAX) {
            let mut reports = self.reports.lock();
            if reports.len() < MOST_REPORTS {
                reports.push(key.into());
            }
        }
    }

    pub fn wants_survey(&self) -> bool {
        self.reports.lock().len() >= REPORTS_PER_SURVEY
    }

    pub fn forget_reports(&self) {
        self.reports.lock().clear();
    }

    /// Where a survey should start, and where it must end, if one has been paid for.
    pub(super) fn next_survey(&self) -> Option<(Vec<u8>, Vec<u8>)> {
        let reports = self.reports.lock();
        let left = reports.len().checked_sub(REPORTS_PER_SURVEY)?;
        let reports = { reports }.split_off(left);
        let (ranges, key) = (self.ranges.read(), &reports[0]);
        let (Ranges { starts, zones }, place) = (&*ranges, ranges.place_of(key));
        // If the zone before is of the same map, this one joins it. If not, what lies between may be large, and unread.
        let goes_on = |before| {
            let shared = shared_bytes(&starts[place], key);
            shared > 0 && shared + SPREAD_BYTES >= shared_bytes(before, &starts[place])
        };
        let from = match zones[place].is_some() || starts[..place].last().is_some_and(|it| goes_on(it)) {
            true => &starts[place][..],
            false => {
                let near =
                    reports.iter().filter(|it| table(it) == table(key) && ranges.place_of(it) == place);
                near.min().unwrap_or(key)
            }
        };
        let next_table = [key[0] + 1];
        let to = starts.get(place + 1).map_or(&next_table[..], |next| next.as_slice().min(&next_table));
        Some((from.into(), to.into()))
    }

    /// Replaces part of what [`Zones::next_survey`] gave, from its start.
    pub(super) fn set(&self, from: &[u8], to: &[u8], zone: Option<Zone>) {
        let mut ranges = self.ranges.write();
        let mut place = ranges.place_of(from);
        if *ranges.starts[place] != *from {
            assert!(ranges.zones[place].is_none(), "a survey starts inside a zone");
            place += 1;
            ranges.starts.insert(place, from.into());
            ranges.zones.insert(place, None);
        }
        let mut old = std::mem::replace(&mut ranges.zones[place], zone);
        if ranges.starts.get(place + 1).is_none_or(|next| *to < **next) {
            ranges.starts.insert(place + 1, to.into());
            ranges.zones.insert(place + 1, old.take());
        }
        ranges.join_gaps();
        drop(ranges);
    }

    /// Takes a checkpoint's changes.
    pub(super) fn add(&self, mut edits: Edits<'_>, pace: &mut Pace) {
        let (ranges, mut hashes) = (self.ranges.read(), Vec::with_capacity(ADDED_KEYS));
        while let Some((key, _)) = edits.first {
            let place = ranges.place_of(key);
            let is_within =
                |key: &[u8]| ranges.starts.get(place + 1).is_none_or(|end| compare(key, end).is_lt());
            let Some(zone) = &ranges.zones[place] else {
                edits.skip_keys(is_within);
                continue;
            };
            while let Some((key, value)) =
                edits.first.filter(|(key, _)| hashes.len() < ADDED_KEYS && is_within(key))
            {
                hashes.extend(value.map(|_| KeyHash::of(key)));
                edits.next();
                pace.worked(KEY_BYTES);
            }
            zone.filter.add(&hashes);
            hashes.clear();
        }
    }

    /// Drops those that have proved no key absent since the last call.
    pub(super) fn age(&self) {
        let mut ranges = self.ranges.write();
        let is_unused = |zone: &mut Zone| !std::mem::take(zone.is_used.get_mut());
        let unused: Vec<_> = ranges.zones.iter_mut().filter_map(|zone| zone.take_if(is_unused)).collect();
        ranges.join_gaps();
        drop((ranges, unused));
    }

    pub(super) fn clear(&self) {
        let _old = std::mem::replace(&mut *self.ranges.write(), Ranges::new());
    }

    pub fn bytes(&self) -> usize {
        self.ranges.read().zones.iter().flatten().map(Zone::bytes).sum()
    }
}

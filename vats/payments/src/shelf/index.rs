//! The places of the pages that have each key.
//!
//! An *entry* is a key and a place. New ones wait in an inbox, which is level 0. A *segment* of level N has the entries of
//! some pages in 8^N *buckets*, by their keys' first bits, so a bucket has about 128 at any level. Eight segments are merged into
//! one of the next level, a bucket at a time, as more entries come. A search reads one bucket of each segment: 25 or so, for a
//! thousand million entries. A key that fills a bucket by itself, as a busy account's does, moves to *lists* of its own.

use vatkeep_sdk::prelude::*;

use super::{Key, Shelf, merge};
use crate::SLICE_ROWS;

const FAN_BITS: usize = 3;
const FAN: usize = 1 << FAN_BITS;
const BUCKET_ENTRIES: usize = 128;
/// The inbox's last segment takes more entries until it has so many.
const LEAST_SEGMENT: usize = BUCKET_ENTRIES / 2;
/// One would only just keep up.
const STEPS_PER_INBOX: usize = 2;
/// A bucket with more entries gives up each key that has the least of a list.
const CROWD: usize = 3 * BUCKET_ENTRIES;
const LEAST_LIST: usize = 32;
const MOST_LIST: usize = 512;

/// A key and a place have 48 bits each: the key and the top of the place in eight bytes, and the rest in four.
pub(super) type Entry = [u8; 12];
const SPARE_BITS: u32 = 16;

pub(super) fn indexed(key: Key) -> u64 {
    key.hash >> SPARE_BITS
}

fn entry(key: u64, place: u64) -> Entry {
    let mut entry = [0; 12];
    entry[..8].copy_from_slice(&(key << SPARE_BITS | place >> 32).to_le_bytes());
    entry[8..].copy_from_slice(&(place as u32).to_le_bytes());
    entry
}

#[inline(always)]
fn key_of(entry: &Entry) -> u64 {
    u64::from_le_bytes(*entry.first_chunk().expect("it is longer")) >> SPARE_BITS
}

#[inline(always)]
fn place_of(entry: &Entry) -> u64 {
    let rest = u32::from_le_bytes(*entry.last_chunk().expect("it is longer"));
    u64::from(u16::from_le_bytes([entry[0], entry[1]])) << 32 | u64::from(rest)
}

#[inline(always)]
fn bucket_of(key: u64, level: usize) -> u64 {
    key >> (64 - SPARE_BITS as usize - FAN_BITS * level)
}

fn buckets_at(level: usize) -> u64 {
    1 << (FAN_BITS * level)
}

#[record(compact)]
#[derive(Default)]
pub(super) struct Level {
    /// Each is known by its last place.
    segments: Vec<u64>,
    /// How many buckets of the first eight have gone to the next level's last.
    merged: u64,
    /// How many buckets of the first have been deleted, since all its pages are gone.
    swept: u64,
}

impl Shelf {
    pub(super) fn index_page(&mut self) {
        let place = self.open.last;
        for keys in [&mut self.open.keys, &mut self.open.direct_keys] {
            keys.sort_unstable();
            keys.dedup();
        }
        for key in std::mem::take(&mut self.open.direct_keys) {
            self.keep_list(key, &[place]);
        }
        self.open.entries.extend(self.open.keys.drain(..).map(|key| entry(key, place)));
        self.level(0);
        if self.inbox.0 + self.open.entries.len() >= FAN * BUCKET_ENTRIES {
            self.empty_inbox(place);
        }
    }

    fn level(&mut self, level: usize) -> &mut Level {
        if level == self.levels.len() {
            self.levels.push(Level::default());
        }
        &mut self.levels[level]
    }

    /// Puts the new entries in the inbox.
    pub(super) fn keep_entries(&mut self) {
        let mut entries = std::mem::take(&mut self.open.entries);
        if entries.is_empty() {
            return;
        }
        self.inbox.0 += entries.len();
        if self.inbox.1 < LEAST_SEGMENT
            && let Some(last) = self.levels[0].segments.pop()
        {
            self.take_buckets(0, 0, &[last], &mut entries);
        }
        self.inbox.1 = entries.len();
        self.buckets.insert(&(0, 0, self.open.last), &entries.into_flattened().into());
        self.levels[0].segments.push(self.open.last);
    }

    fn take_buckets(&mut self, level: usize, bucket: u64, segments: &[u64], into: &mut Vec<Entry>) {
        let keys = || segments.iter().map(|&segment| (level as u64, bucket, segment));
        let found = self.buckets.get_many(keys());
        found.iter().flatten().for_each(|bytes| into.extend_from_slice(bytes.as_chunks().0));
        let kept = keys().zip(&found).filter(|(_, it)| it.is_some());
        self.buckets.set_many(kept.map(|(key, _)| (key, None::<Bytes>)));
    }

    fn empty_inbox(&mut self, segment: u64) {
        let (mut entries, inbox) =
            (std::mem::take(&mut self.open.entries), std::mem::take(&mut self.levels[0]));
        self.take_buckets(0, 0, &inbox.segments, &mut entries);
        self.inbox = (0, 0);
        self.level(1).segments.push(segment);
        self.spread(1, 0, segment, &entries);
        for level in 1..self.levels.len() {
            for _ in 0..STEPS_PER_INBOX {
                if self.whole_segments(level).len() >= FAN {
                    self.merge_bucket(level);
                }
            }
        }
    }

    /// All but one that is still being merged from the level below.
    fn whole_segments(&self, level: usize) -> &[u64] {
        let segments = &self.levels[level].segments;
        &segments[..segments.len() - usize::from(level > 0 && self.levels[level - 1].merged > 0)]
    }

    fn merge_bucket(&mut self, level: usize) {
        let Level { segments, merged: bucket, .. } = &self.levels[level];
        let (bucket, segments) = (*bucket, *segments.first_chunk::<FAN>().expect("it has eight"));
        if bucket == 0 {
            self.level(level + 1).segments.push(segments[FAN - 1]);
        }
        let mut entries = Vec::with_capacity(CROWD * FAN);
        self.take_buckets(level, bucket, &segments, &mut entries);
        self.spread(level + 1, bucket, segments[FAN - 1], &entries);
        let own = &mut self.levels[level];
        (own.merged, own.swept) = ((bucket + 1) % buckets_at(level), 0);
        if own.merged == 0 {
            own.segments.drain(..FAN);
        }
    }

    /// Writes the eight buckets of a segment that one of the level below becomes.
    fn spread(&mut self, level: usize, parent: u64, segment: u64, entries: &[Entry]) {
        let mut parts: [Vec<Entry>; FAN] = std::array::from_fn(|_| Vec::with_capacity(entries.len() / 4));
        for entry in entries.iter().filter(|entry| place_of(entry) >= self.floor) {
            parts[bucket_of(key_of(entry), level) as usize % FAN].push(*entry);
        }
        for (bucket, mut part) in (parent << FAN_BITS..).zip(parts) {
            if part.len() > CROWD {
                part = self.thin_out(&part);
            }
            if !part.is_empty() {
                self.buckets.insert(&(level as u64, bucket, segment), &part.into_flattened().into());
            }
        }
    }

    /// Returns the entries that stay in the bucket.
    fn thin_out(&mut self, entries: &[Entry]) -> Vec<Entry> {
        let (mut pairs, mut rest) =
            (Vec::from_iter(entries.iter().map(|it| (key_of(it), place_of(it)))), Vec::new());
        pairs.sort_unstable();
        for own in pairs.chunk_by(|one, next| one.0 == next.0) {
            match own.len() < LEAST_LIST {
                true => rest.extend(own.iter().map(|&(key, place)| entry(key, place))),
                false => self.add_to_lists(own[0].0, &Vec::from_iter(own.iter().map(|it| it.1))),
            }
        }
        rest
    }

    /// A lower level may have given up later places of the key before, so some of these may belong in those lists.
    fn add_to_lists(&mut self, key: u64, mut places: &[u64]) {
        while let Some(&first) = places.first() {
            let mut list = self.lists_of(key, first).next().unwrap_or_default();
            let count = list.last().map_or(places.len(), |last| places.partition_point(|it| it <= last));
            list.extend(places.split_off(..count).expect("it has so many"));
            list.sort_unstable();
            list.chunks(MOST_LIST).for_each(|list| self.keep_list(key, list));
        }
    }

    fn keep_list(&mut self, key: u64, places: &[u64]) {
        let last = places[places.len() - 1];
        self.lists.insert(&(key, last), &places.to_vec());
        self.lists_by_place.insert(&(last, key), &());
    }

    fn lists_of(&self, key: u64, from: u64) -> impl Iterator<Item = Vec<u64>> + use<'_> {
        self.lists.iter_from(&(key, from)).map_while(move |((its, _), list)| (its == key).then_some(list))
    }

    /// In order, from this one on.
    pub(super) fn places_of(&self, sought: Key, from: u64) -> impl Iterator<Item = u64> + use<'_> {
        let (key, mut asked) = (indexed(sought), Vec::new());
        for (level, Level { segments, merged, .. }) in
            self.levels.iter().enumerate().filter(|_| !sought.is_direct)
        {
            let bucket = bucket_of(key, level);
            let left =
                segments.iter().skip(if bucket < *merged { FAN } else { 0 }).filter(|last| **last >= from);
            asked.extend(left.map(|&segment| (level as u64, bucket, segment)));
        }
        let mut places = Vec::new();
        self.buckets.prefetch(&asked);
        for bucket in asked.iter().filter_map(|key| self.buckets.shared(key)) {
            places.extend(bucket.as_chunks().0.iter().filter(|entry| key_of(entry) == key).map(place_of));
        }
        places.sort_unstable();
        let all = merge(places.into_iter(), self.lists_of(key, from).flatten(), |place| *place);
        // A direct key and another may look the same.
        let mut next = from;
        all.filter(move |&place| {
            let is_new = place >= next;
            next = next.max(place + 1);
            is_new
        })
    }

    /// Deletes a slice of the lists and the segments whose pages are all gone. Returns whether none was left.
    pub(super) fn sweep(&mut self) -> bool {
        let old = self.lists_by_place.iter().take_while(|((last, _), ())| *last < self.floor);
        let old = Vec::from_iter(old.take(SLICE_ROWS).map(|it| it.0));
        self.lists.set_many(old.iter().map(|&(last, key)| ((key, last), None::<Vec<u64>>)));
        self.lists_by_place.set_many(old.iter().map(|key| (key, None::<()>)));
        let is_stale =
            |level: &usize| self.whole_segments(*level).first().is_some_and(|last| *last < self.floor);
        let Some(level) = (0..self.levels.len()).find(is_stale) else { return old.is_empty() };
        if self.levels[level].merged > 0 {
            for _ in 0..SLICE_ROWS / FAN {
                if self.levels[level].merged > 0 {
                    self.merge_bucket(level);
                }
            }
        } else if level == 0 {
            let (first, mut entries) = (self.levels[0].segments.remove(0), Vec::new());
            self.take_buckets(0, 0, &[first], &mut entries);
            self.inbox.0 -= entries.len();
        } else {
            let own = &mut self.levels[level];
            let (segment, end) = (own.segments[0], buckets_at(level).min(own.swept + SLICE_ROWS as u64));
            self.buckets
                .set_many((own.swept..end).map(|bucket| ((level as u64, bucket, segment), None::<Bytes>)));
            own.swept = end % buckets_at(level);
            if own.swept == 0 {
                own.segments.remove(0);
            }
        }
        false
    }
}

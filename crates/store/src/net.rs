//! Nets a stretch of the log into at most one change for each key, in key order.
//!
//! Records are taken one at a time and need not be kept. Most rows are born and die within milliseconds, so what is
//! held is a small part of the log, and stays in the processor's cache.

use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use hashbrown::{HashTable, hash_table::Entry as Found};
use vatkeep_wire::record::{self, Change};

use crate::{Error, Result, keys::compare, pace::Pace};

/// A table is not compacted for less waste than this.
const LEAST_WASTE_BYTES: usize = 256 << 10;
/// What these cost, as so many bytes of log.
const CHANGE_BYTES: usize = 32;
const COMPARISON_BYTES: usize = 16;

/// A key, and its new value or `None` to delete it.
pub(crate) type Edit<'a> = (&'a [u8], Option<&'a [u8]>);

/// Keys are split by their first byte, the table, and stay in order of arrival. Most tables are written in key order,
/// and sorting those then takes one pass.
#[derive(Default)]
pub(crate) struct Net(Vec<Table>);

impl Net {
    pub fn add(&mut self, record: &[u8], pace: &mut Pace) -> Result<()> {
        for change in record::changes(record) {
            let (key, value, created) =
                match change.map_err(|error| Error::Damaged(format!("the log has a {error}")))? {
                    Change::Put { key, value } => (key, Some(value), false),
                    Change::Create { key, value } => (key, Some(value), true),
                    Change::Delete { key } => (key, None, false),
                };
            let table = usize::from(key.first().copied().unwrap_or(0));
            if table >= self.0.len() {
                self.0.resize_with(table + 1, Table::default);
            }
            self.0[table].add(key, value, created);
            pace.worked(CHANGE_BYTES + value.map_or(0, <[u8]>::len));
        }
        Ok(())
    }

    pub fn edits(&self, pace: &mut Pace) -> Vec<Edit<'_>> {
        let mut edits = Vec::with_capacity(self.0.iter().map(Table::keys).sum());
        for Table { rows, bytes, .. } in &self.0 {
            let start = edits.len();
            let rows = rows.iter().filter(|row| !row.is_cancelled());
            edits.extend(rows.map(|row| (row.key(bytes), row.value(bytes))));
            edits[start..].sort_by(|left, right| {
                pace.worked(COMPARISON_BYTES);
                compare(left.0, right.0)
            });
        }
        edits
    }
}

#[derive(Default)]
struct Table {
    rows: Vec<Row>,
    /// Each row's key, then its last value.
    bytes: Vec<u8>,
    /// How much of the two is cancelled or replaced.
    waste_bytes: usize,
    /// Some key has not been higher than all before it. Until then, `places` is not needed.
    mixed: bool,
    /// The hash and number of each row that is not cancelled.
    places: HashTable<(u32, u32)>,
    hasher: RandomState,
}

#[derive(Clone, Copy)]
struct Row {
    start: usize,
    key_bytes: u32,
    value_bytes: u32,
    hash: u32,
    deleted: bool,
    /// Its first change made it.
    created: bool,
}

impl Row {
    #[inline]
    fn store(bytes: &mut Vec<u8>, key: &[u8], value: Option<&[u8]>, hash: u32, created: bool) -> Self {
        let (start, deleted, value) = (bytes.len(), value.is_none(), value.unwrap_or_default());
        bytes.extend_from_slice(key);
        bytes.extend_from_slice(value);
        Self { start, key_bytes: key.len() as u32, value_bytes: value.len() as u32, hash, deleted, created }
    }

    #[inline]
    fn key<'a>(&self, bytes: &'a [u8]) -> &'a [u8] {
        &bytes[self.start..][..self.key_bytes as usize]
    }

    fn value<'a>(&self, bytes: &'a [u8]) -> Option<&'a [u8]> {
        (!self.deleted).then(|| &bytes[self.start + self.key_bytes as usize..][..self.value_bytes as usize])
    }

    fn size_bytes(&self) -> usize {
        self.key_bytes as usize + self.value_bytes as usize
    }

    fn is_cancelled(&self) -> bool {
        self.created && self.deleted
    }
}

/// The hash table takes its buckets from the low bits and its tags from the high ones.
#[inline]
fn widen(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

impl Table {
    fn keys(&self) -> usize {
        if self.mixed { self.places.len() } else { self.rows.len() }
    }

    #[inline]
    fn add(&mut self, key: &[u8], value: Option<&[u8]>, created: bool) {
        let hash = self.hasher.hash_one(key) as u32;
        if !self.mixed {
            if self.rows.last().is_none_or(|last| compare(last.key(&self.bytes), key).is_lt()) {
                return self.rows.push(Row::store(&mut self.bytes, key, value, hash, created));
            }
            self.mixed = true;
            self.index();
        }
        let Self { rows, bytes, places, waste_bytes, .. } = self;
        let is_it =
            |&(its, place): &(u32, u32)| its == hash && compare(rows[place as usize].key(bytes), key).is_eq();
        let place = match places.entry(widen(hash), is_it, |place| widen(place.0)) {
            Found::Occupied(place) => place,
            Found::Vacant(place) => {
                place.insert((hash, rows.len() as u32));
                return rows.push(Row::store(bytes, key, value, hash, created));
            }
        };
        let row = &mut rows[place.get().1 as usize];
        match value {
            None if row.created => {
                row.deleted = true;
                *waste_bytes += row.size_bytes() + size_of::<Row>();
                place.remove();
            }
            None => row.deleted = true,
            Some(value) if value.len() <= row.value_bytes as usize => {
                bytes[row.start + key.len()..][..value.len()].copy_from_slice(value);
                *waste_bytes += row.value_bytes as usize - value.len();
                (row.value_bytes, row.deleted) = (value.len() as u32, false);
            }
            Some(_) => {
                *waste_bytes += row.size_bytes();
                *row = Row::store(bytes, key, value, hash, row.created);
            }
        }
        if *waste_bytes > LEAST_WASTE_BYTES && 2 * *waste_bytes > bytes.len() + size_of_val(&rows[..]) {
            self.compact();
        }
    }

    #[cold]
    fn compact(&mut self) {
        let mut bytes = Vec::with_capacity(self.bytes.len());
        self.rows.retain(|row| !row.is_cancelled());
        for row in &mut self.rows {
            let start = std::mem::replace(&mut row.start, bytes.len());
            bytes.extend_from_slice(&self.bytes[start..][..row.size_bytes()]);
        }
        (self.bytes, self.waste_bytes) = (bytes, 0);
        self.index();
    }

    #[cold]
    fn index(&mut self) {
        self.places.clear();
        self.places.reserve(self.rows.len(), |place| widen(place.0));
        for (row, place) in self.rows.iter().zip(0..) {
            self.places.insert_unique(widen(row.hash), (row.hash, place), |place| widen(place.0));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    fn record(change: Change<'_>) -> Vec<u8> {
        let mut writer = record::Writer::with_capacity(0);
        writer.push(change);
        writer.finish(false)
    }

    #[test]
    fn a_long_log_of_brief_rows_is_netted_rightly_in_little_memory() {
        let mut rng = fastrand::Rng::with_seed(1);
        let before: BTreeMap<_, _> = (0..1000u16).step_by(2).map(|key| (key.to_le_bytes(), vec![])).collect();
        let (mut net, mut rows) = (Net::default(), before.clone());
        for _ in 0..500_000 {
            let name = rng.u16(..1000).to_le_bytes();
            let (key, value) = (&[&[1], &name[..]].concat(), &vec![rng.u8(..); rng.usize(..200)]);
            let change = match rng.bool() {
                true => {
                    rows.remove(&name);
                    Change::Delete { key }
                }
                false if rows.insert(name, value.clone()).is_some() => Change::Put { key, value },
                false => Change::Create { key, value },
            };
            net.add(&record(change), &mut Pace::new(1)).unwrap();
        }
        assert!(net.0[1].bytes.len() < 1 << 20);
        let (mut after, edits) = (before, net.edits(&mut Pace::new(1)));
        assert!(edits.is_sorted_by(|left, right| left.0 < right.0));
        for (key, value) in edits {
            let name = key[1..].try_into().unwrap();
            match value {
                Some(value) => after.insert(name, value.to_vec()),
                None => after.remove(&name),
            };
        }
        assert!(after == rows);
    }
}

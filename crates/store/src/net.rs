//! Nets a stretch of the log into at most one change for each key, in key order.
//!
//! Records are taken newest first, one at a time, and need not be kept. So the first change seen of a key is the one
//! that counts, and no other value is copied. Most rows are born and die within milliseconds, and leave nothing.
//!
//! A key is forgotten at its creation, since it was absent before that. If an earlier change of it then turns up,
//! sorting brings the two together and the later one wins.
//!
//! A deleted range hides the earlier changes within it, and ends as a delete of each row that the checkpoint has there.

mod deleted;
mod sort;
mod watch;

use std::{ops::Range, sync::Arc};

use vatkeep_wire::record::{self, Change};

use self::{deleted::Deleted, watch::Watch};
use crate::{
    Error, Result,
    fetch::{LINE_BYTES, fetch},
    keys,
    pace::Pace,
    tree::{Version, View},
};

/// A table that watches this many groups of keys forgets them all, which keeps them to a few MiB.
const MOST_GROUPS: usize = 28 << 10;
/// Sorted rows are scattered in memory, so they are fetched this many at a time.
const FETCHED_ROWS: usize = 32;
/// What a change costs, as so many bytes of log.
const CHANGE_BYTES: usize = 32;

/// A key, and its new value or `None` to delete it.
pub(crate) type Edit<'a> = (&'a [u8], Option<&'a [u8]>);

struct Logged<'a> {
    key: &'a [u8],
    value: Option<&'a [u8]>,
    creates: bool,
}

/// Keys are split by their first byte, the table, and stay in order of arrival. Most tables are written in key order,
/// and sorting those then takes one pass.
#[derive(Default)]
pub(crate) struct Net(Vec<Table>);

impl Net {
    /// `record` comes before all that have been added.
    pub fn add_earlier(&mut self, record: &[u8], pace: &mut Pace) -> Result<()> {
        let mut changes = Vec::with_capacity((record.len() / 16).min(4096));
        for change in record::changes(record) {
            changes.push(change.map_err(|error| Error::Damaged(format!("the log has a {error}")))?);
        }
        for &change in changes.iter().rev() {
            let table = keys::table(change.key());
            if table >= self.0.len() {
                self.0.resize_with(table + 1, Table::default);
            }
            let change = match change {
                Change::Put { key, value } => Logged { key, value: Some(value), creates: false },
                Change::Create { key, value } => Logged { key, value: Some(value), creates: true },
                Change::Delete { key } => Logged { key, value: None, creates: false },
                Change::DeleteRange { from, to } => {
                    self.0[table].deleted.add(from, to);
                    continue;
                }
            };
            self.0[table].add_earlier(&change, pace);
            pace.worked(CHANGE_BYTES + change.value.map_or(0, <[u8]>::len));
        }
        Ok(())
    }

    /// Once every record has been added. They are to be applied to `version`.
    pub fn list_deleted(&mut self, version: &Arc<Version>, pace: &mut Pace) -> Result<()> {
        for table in self.0.iter_mut().filter(|table| !table.deleted.is_empty()) {
            table.stop_watching(pace);
            let (mut view, first) = (View::bulk(version.clone()), table.rows.len());
            for (from, to) in table.deleted.take() {
                view.scan(&from, false, &mut |key, value| {
                    pace.worked(key.len() + value.len());
                    keys::compare(key, &to).is_lt() && (table.push((key, None)), true).1
                })?;
            }
            table.rows[first..].reverse();
        }
        Ok(())
    }

    /// Nothing more may be added until [`Net::clear`].
    pub fn sort(&mut self, pace: &mut Pace) -> &mut Self {
        for table in &mut self.0 {
            table.stop_watching(pace);
            table.rows.reverse();
            sort::sort(&mut table.rows, &table.bytes, pace);
            table.rows.retain(|row| !row.is_cancelled());
        }
        self
    }

    /// All that have not been set aside.
    pub fn sorted(&self) -> Edits<'_> {
        Edits::new(&[], &[], &self.0)
    }

    pub fn tables_mut(&mut self) -> impl Iterator<Item = (u8, &mut Table)> {
        (0..=u8::MAX).zip(&mut self.0)
    }

    /// Keeps about as much memory as was just used, because fresh pages cost more than filling them does.
    pub fn clear(&mut self) {
        fn clear<T>(items: &mut Vec<T>) {
            items.shrink_to(2 * items.len());
            items.clear();
        }
        for table in &mut self.0 {
            clear(&mut table.rows);
            clear(&mut table.aside);
            clear(&mut table.bytes);
        }
    }
}

/// In key order, with no key twice.
#[derive(Clone)]
pub(crate) struct Edits<'a> {
    pub first: Option<Edit<'a>>,
    rows: &'a [Row],
    bytes: &'a [u8],
    tables: &'a [Table],
}

impl<'a> Edits<'a> {
    fn new(rows: &'a [Row], bytes: &'a [u8], tables: &'a [Table]) -> Self {
        let mut edits = Self { first: None, rows, bytes, tables };
        edits.next();
        edits
    }

    pub fn none() -> Self {
        Self::new(&[], &[], &[])
    }

    /// Passes over the first keys that are `is_before`.
    pub fn skip_keys(&mut self, is_before: impl Fn(&[u8]) -> bool) {
        while self.first.is_some_and(|(key, _)| is_before(key)) {
            self.rows = &self.rows[count_before(self.rows, self.bytes, &is_before)..];
            self.next();
        }
    }

    #[inline(always)]
    fn second(&mut self) -> Option<Edit<'a>> {
        loop {
            let Some(row) = self.rows.split_off_first() else {
                let table = self.tables.split_off_first()?;
                (self.rows, self.bytes) = (&table.rows, &table.bytes);
                continue;
            };
            if self.rows.len().is_multiple_of(FETCHED_ROWS) {
                fetch_first(self.rows, self.bytes);
            }
            return Some((row.key(self.bytes), row.value(self.bytes)));
        }
    }
}

#[inline(never)]
fn fetch_first(rows: &[Row], bytes: &[u8]) {
    let places = rows.iter().take(FETCHED_ROWS).flat_map(|row| [row.start, row.start + LINE_BYTES]);
    fetch(places.filter_map(|place| bytes.get(place)));
}

/// How many of the first keys are `is_before`. Few usually are, and each look is a miss in the processor's cache, so it
/// searches outward from the first.
fn count_before(rows: &[Row], bytes: &[u8], is_before: impl Fn(&[u8]) -> bool) -> usize {
    let (is_before, mut reach) = (|row: &Row| is_before(row.key(bytes)), 1);
    while rows.get(reach - 1).is_some_and(is_before) {
        reach *= 2;
    }
    reach / 2 + rows[reach / 2..rows.len().min(reach - 1)].partition_point(is_before)
}

impl<'a> Iterator for Edits<'a> {
    type Item = Edit<'a>;

    #[inline]
    fn next(&mut self) -> Option<Edit<'a>> {
        let second = self.second();
        std::mem::replace(&mut self.first, second)
    }
}

#[derive(Default)]
pub(crate) struct Table {
    /// Of two with one key, the newer comes first.
    rows: Vec<Row>,
    aside: Vec<Row>,
    /// Each row's key, then its value.
    bytes: Vec<u8>,
    watch: Watch,
    deleted: Deleted,
}

#[derive(Clone, Copy)]
struct Row {
    /// The part of the key that it is being sorted by.
    word: u64,
    start: usize,
    key_bytes: u32,
    /// Or one of the two below, which no value is long enough for.
    value_bytes: u32,
}

const DELETED: u32 = u32::MAX;
const CANCELLED: u32 = u32::MAX - 1;

impl Row {
    #[inline]
    fn key<'a>(&self, bytes: &'a [u8]) -> &'a [u8] {
        &bytes[self.start..][..self.key_bytes as usize]
    }

    #[inline]
    fn value<'a>(&self, bytes: &'a [u8]) -> Option<&'a [u8]> {
        (self.value_bytes != DELETED)
            .then(|| &bytes[self.start + self.key_bytes as usize..][..self.value_bytes as usize])
    }

    fn cancel(&mut self) {
        self.value_bytes = CANCELLED;
    }

    fn is_cancelled(&self) -> bool {
        self.value_bytes == CANCELLED
    }
}

/// For a table that is sorted, or was filled in key order.
impl Table {
    pub fn count(&self) -> usize {
        self.rows.len()
    }

    pub fn edit(&self, nth: usize) -> Edit<'_> {
        (self.rows[nth].key(&self.bytes), self.rows[nth].value(&self.bytes))
    }

    pub fn partition_point(&self, within: Range<usize>, is_before: impl Fn(&[u8]) -> bool) -> usize {
        within.start + count_before(&self.rows[within], &self.bytes, is_before)
    }

    pub fn sorted(&self) -> Edits<'_> {
        Edits::new(&self.rows, &self.bytes, &[])
    }

    /// `choose` is given each edit's place and key, in order.
    pub fn set_aside(&mut self, mut choose: impl FnMut(usize, &[u8]) -> Result<bool>) -> Result<()> {
        let mut kept = 0;
        for nth in 0..self.rows.len() {
            let row = self.rows[nth];
            if nth.is_multiple_of(FETCHED_ROWS) {
                fetch_first(&self.rows[nth..], &self.bytes);
            }
            match choose(nth, row.key(&self.bytes))? {
                true => self.aside.push(row),
                false => (self.rows[kept], kept) = (row, kept + 1),
            }
        }
        self.rows.truncate(kept);
        Ok(())
    }

    pub fn aside(&self) -> Edits<'_> {
        Edits::new(&self.aside, &self.bytes, &[])
    }
}

impl Table {
    #[inline]
    pub fn push(&mut self, (key, value): Edit<'_>) {
        let (key_bytes, value_bytes) = (key.len() as u32, value.map_or(DELETED, |value| value.len() as u32));
        self.rows.push(Row { word: 0, start: self.bytes.len(), key_bytes, value_bytes });
        self.bytes.extend_from_slice(key);
        self.bytes.extend_from_slice(value.unwrap_or_default());
    }

    #[inline]
    fn add_earlier(&mut self, change: &Logged<'_>, pace: &mut Pace) {
        if self.deleted.has(change.key) || !self.watch.note_earlier(change) {
            return;
        }
        if change.value.is_some() {
            self.push((change.key, change.value));
        }
        if self.watch.groups() == MOST_GROUPS {
            self.stop_watching(pace);
        }
    }

    /// A delete that is still watched has hidden all before it, so it is older than any row with its key.
    #[cold]
    fn stop_watching(&mut self, pace: &mut Pace) {
        let Self { rows, bytes, watch, .. } = self;
        watch.drain(pace, |stem, last| {
            let start = bytes.len();
            bytes.extend_from_slice(stem);
            bytes.extend(last);
            rows.push(Row { word: 0, start, key_bytes: (bytes.len() - start) as u32, value_bytes: DELETED });
        });
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    impl Net {
        pub fn holds_memory(&self) -> bool {
            !self.0.is_empty()
        }
    }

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
        let mut records = Vec::new();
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
            records.push(record(change));
        }
        records.iter().rev().for_each(|record| net.add_earlier(record, &mut Pace::new(1)).unwrap());
        assert!(net.0[1].bytes.len() < 1 << 20);
        let (mut after, edits) = (before, net.sort(&mut Pace::new(1)).sorted().collect::<Vec<_>>());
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

    /// Nets `records` of changes to `keys`, and compares the outcome with what they do one by one.
    fn check(net: &mut Net, rng: &mut fastrand::Rng, keys: &[Vec<u8>], records: usize) {
        let before: BTreeMap<_, _> =
            keys.iter().filter(|_| rng.bool()).map(|key| (&key[..], vec![])).collect();
        let (mut rows, mut log) = (before.clone(), Vec::new());
        for _ in 0..records {
            let mut writer = record::Writer::with_capacity(0);
            for _ in 0..rng.usize(..8) {
                let (key, value) =
                    (&keys[rng.usize(..keys.len())][..], &rng.u32(..).to_le_bytes()[..rng.usize(..5)]);
                writer.push(match rng.u8(..5) {
                    ..2 => {
                        rows.remove(key);
                        Change::Delete { key }
                    }
                    kind if rows.insert(key, value.to_vec()).is_some() || kind == 2 => {
                        Change::Put { key, value }
                    }
                    _ => Change::Create { key, value },
                });
            }
            log.push(writer.finish(false));
        }
        log.iter().rev().for_each(|record| net.add_earlier(record, &mut Pace::new(1)).unwrap());
        let (mut after, edits) = (before, net.sort(&mut Pace::new(1)).sorted().collect::<Vec<_>>());
        assert!(edits.is_sorted_by(|left, right| left.0 < right.0));
        for (key, value) in edits {
            match value {
                Some(value) => after.insert(key, value.to_vec()),
                None => after.remove(key),
            };
        }
        assert!(after == rows);
    }

    #[test]
    fn keys_that_are_empty_long_or_the_starts_of_others_are_netted_rightly_by_one_net_in_turn() {
        let (mut net, mut rng) = (Net::default(), fastrand::Rng::with_seed(2));
        for _ in 0..500 {
            let mut keys = vec![vec![]];
            for _ in 0..rng.usize(..300) {
                let mut key = keys[rng.usize(..keys.len())].clone();
                key.truncate(key.len().saturating_sub(rng.usize(..2)));
                key.extend((0..rng.usize(..12)).map(|_| [0, 0, 0, 1, 8, 63, 64, 255][rng.usize(..8)]));
                keys.push(key);
            }
            let records = rng.usize(..400);
            check(&mut net, &mut rng, &keys, records);
            net.clear();
        }
    }

    #[test]
    fn more_scattered_keys_than_a_table_watches_are_netted_rightly() {
        let mut rng = fastrand::Rng::with_seed(3);
        let keys: Vec<_> =
            (0..3 * MOST_GROUPS).map(|_| [&[1], &rng.u64(..).to_le_bytes()[..]].concat()).collect();
        check(&mut Net::default(), &mut rng, &keys, 2 * keys.len());
    }
}

//! A table against a plain map, through seals, epochs, late checkpoints, eviction and restarts.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    rc::Rc,
};

use vatkeep_abi::SlowWork;
use vatkeep_wire::record::{self, Change};

use super::{AnyTable, Backing, Cold, Scope, Table, Tail};
use crate::Storage;

/// With a count of look-ups.
#[derive(Clone, Default)]
struct Rows(Rc<RefCell<BTreeMap<Vec<u8>, Vec<u8>>>>, Rc<Cell<u32>>);

impl Storage for Rows {
    fn get(&mut self, key: &[u8], found: &mut dyn FnMut(&[u8])) {
        self.1.update(|gets| gets + 1);
        self.0.borrow().get(key).into_iter().for_each(|value| found(value));
    }

    fn scan(&mut self, from: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        self.0.borrow().range(from.to_vec()..).all(|(key, value)| visit(key, value));
    }

    fn try_vacant_until(&mut self, from: &[u8]) -> Result<Vec<u8>, SlowWork> {
        Ok(self.0.borrow().range(from.to_vec()..).next().map_or(vec![from[0] + 1], |(key, _)| key.clone()))
    }
}

struct Rig {
    rows: Rows,
    /// The epoch that `rows` covers, which the table may not have been told yet.
    covered: u32,
    log: Vec<Vec<u8>>,
    backing: Rc<Backing>,
    table: Table<u64, u64>,
}

#[derive(Clone, Copy, PartialEq)]
enum Index {
    OnDemand,
    Ordered,
    Families,
}

fn family(key: &u64) -> (u64, u32) {
    (key / 16, (key / 4 % 4) as u32)
}

impl Rig {
    fn open(rows: Rows, covered: u32, log: Vec<Vec<u8>>, len: usize, index: Index) -> Self {
        let mut rig = Self::empty(rows, covered, index);
        log.into_iter().for_each(|record| rig.replay(record));
        rig.table.set_rows(len as u64);
        rig
    }

    /// Checkpoints come during its replay, and it leads before eviction has finished.
    fn stand_by(self, len: usize, index: Index, random: &mut fastrand::Rng) -> Self {
        let mut rig = Self::empty(self.rows, self.covered, index);
        for record in self.log {
            rig.replay(record);
            if random.bool() {
                rig.checkpoint();
                rig.backing.checkpointed.set(rig.covered);
                rig.table.evict(0, random.usize(1..8), false);
            }
        }
        rig.table.set_rows(len as u64);
        rig
    }

    fn empty(rows: Rows, covered: u32, index: Index) -> Self {
        let backing = Backing::new(Box::new(rows.clone()), covered, 1);
        let mut table = Table::new(1, index == Index::Ordered, &backing);
        if index == Index::Families {
            table = table.in_families(family);
        }
        Self { rows, covered, log: Vec::new(), backing, table }
    }

    fn replay(&mut self, record: Vec<u8>) {
        record::changes(&record).for_each(|change| self.table.replay(change.unwrap()).unwrap());
        self.backing.epoch.update(|epoch| epoch + u32::from(record::ends_epoch(&record)));
        self.log.push(record);
    }

    fn seal(&mut self, ends_epoch: bool) -> usize {
        let mut writer = record::Writer::with_capacity(0);
        self.table.log(&mut writer);
        self.log.push(writer.finish(ends_epoch));
        self.backing.epoch.update(|epoch| epoch + u32::from(ends_epoch));
        record::changes(self.log.last().unwrap()).count()
    }

    fn checkpoint(&mut self) {
        let Some(end) = self.log.iter().position(|record| record::ends_epoch(record)) else { return };
        let mut rows = self.rows.0.borrow_mut();
        for record in self.log.drain(..=end) {
            for change in record::changes(&record) {
                match change.unwrap() {
                    Change::Create { key, value } => assert_eq!(rows.insert(key.into(), value.into()), None),
                    Change::Put { key, value } => drop(rows.insert(key.into(), value.into())),
                    Change::Delete { key } => drop(rows.remove(key)),
                    range @ Change::DeleteRange { .. } => range.apply_to(&mut rows),
                }
            }
        }
        self.covered += 1;
    }
}

#[test]
fn a_table_always_reads_like_a_plain_map() {
    for seed in 0..450 {
        let mut random = fastrand::Rng::with_seed(seed);
        let index = [Index::OnDemand, Index::Ordered, Index::Families][random.usize(..3)];
        let keys = [3, 20, 60, 900][random.usize(..4)];
        let mut rig = Rig::open(Rows::default(), 0, Vec::new(), 0, index);
        let mut model = BTreeMap::new();
        let mut frozen: Option<(BTreeMap<u64, u64>, BTreeMap<u64, u64>)> = None;
        for value in 0..4500 {
            let key = random.u64(..keys);
            match random.u32(..100) {
                0..20 => assert_eq!(rig.table.put(key, value), model.insert(key, value), "seed {seed}"),
                20..30 if !model.contains_key(&key) => {
                    rig.table.create(key, value);
                    model.insert(key, value);
                }
                20..50 => assert_eq!(rig.table.remove(&key), model.remove(&key), "seed {seed}"),
                50..53 => (key..key + 12)
                    .for_each(|key| assert_eq!(rig.table.get(&key), model.get(&key), "seed {seed}")),
                53..56 => {
                    let (found, value) =
                        (model.contains_key(&key).then(Default::default), random.bool().then_some(value));
                    let old = value.and_then(|value| model.insert(key, value));
                    let old = if value.is_some() { old } else { model.remove(&key) };
                    assert_eq!(rig.table.set(found, key, value), old, "seed {seed}");
                }
                56..58 => {
                    let end = match index {
                        Index::Families => random.u64(key..key / 4 * 4 + 4),
                        _ => key + random.u64(..30),
                    };
                    let mut keys = Vec::new();
                    rig.table.scan_until(Scope::Family, &key, Some(&end), |key, _| (keys.push(*key), true).1);
                    assert!(
                        model.extract_if(key..end, |_, _| true).map(|(key, _)| key).eq(keys.clone()),
                        "seed {seed}"
                    );
                    rig.table.remove_all(key..end, &keys);
                }
                58..60 => assert_eq!(rig.table.get(&key), model.get(&key), "seed {seed}"),
                60..69 if index == Index::Families => {
                    let (scope, size) = [(Scope::Family, 4), (Scope::Owner, 16)][random.usize(..2)];
                    let mut seen = Vec::new();
                    rig.table.scan_within(scope, &key, |key, value| {
                        seen.push((*key, *value));
                        true
                    });
                    let expected =
                        model.range(key..(key / size + 1) * size).map(|(key, value)| (*key, *value));
                    assert_eq!(seen, expected.collect::<Vec<_>>(), "seed {seed}");
                }
                60..70 => {
                    let mut seen = Vec::new();
                    rig.table.slice(&key, 5, |key, value| seen.push((*key, *value)));
                    let expected: Vec<_> =
                        model.range(key..).take(5).map(|(key, value)| (*key, *value)).collect();
                    assert_eq!(seen, expected, "seed {seed}");
                }
                70..80 => _ = rig.seal(random.u32(..3) == 0),
                80..84 => rig.checkpoint(),
                84..88 => rig.backing.checkpointed.set(rig.covered),
                88..92 => _ = rig.table.evict(0, random.usize(1..600), random.bool()),
                92 => {
                    rig.seal(false);
                    rig = match random.bool() {
                        true => Rig::open(rig.rows, rig.covered, rig.log, model.len(), index),
                        false => rig.stand_by(model.len(), index, &mut random),
                    };
                    frozen = None;
                }
                _ => match &mut frozen {
                    None => {
                        rig.table.freeze(0);
                        frozen = Some((model.clone(), BTreeMap::new()));
                    }
                    Some((then, seen)) => {
                        if !rig.table.read_frozen(4, |key, value| assert_eq!(seen.insert(*key, *value), None))
                        {
                            assert_eq!(seen, then, "seed {seed}");
                            frozen = None;
                        }
                    }
                },
            }
            assert_eq!(rig.table.len(), model.len() as u64);
        }
    }
}

#[test]
fn a_row_that_dies_in_its_batch_is_never_logged_and_in_its_epoch_leaves_nothing_in_memory() {
    let mut rig = Rig::open(Rows::default(), 0, Vec::new(), 0, Index::OnDemand);
    rig.table.create(1, 1);
    rig.table.remove(&1);
    assert_eq!(rig.seal(false), 0);

    rig.table.create(2, 2);
    assert_eq!(rig.seal(false), 1);
    rig.table.remove(&2);
    assert_eq!(rig.seal(false), 1);
    assert_eq!((rig.table.cache.len(), rig.table.tombstones.groups()), (0, 0));
}

#[test]
fn draining_stored_rows_in_order_keeps_one_row_and_a_bit_for_each_in_memory() {
    let mut rig = Rig::open(Rows::default(), 0, Vec::new(), 0, Index::OnDemand);
    (0..6400).for_each(|key| rig.table.create(key, key));
    rig.seal(true);
    rig.checkpoint();
    let mut rig = Rig::open(rig.rows, rig.covered, rig.log, 6400, Index::OnDemand);

    (0..6399).for_each(|key| assert_eq!(rig.table.remove(&key), Some(key)));
    assert_eq!((rig.table.cache.places(), rig.table.tombstones.groups()), (64, 100));
    assert_eq!((rig.table.get(&6398).copied(), rig.table.get(&6399).copied()), (None, Some(6399)));

    assert_eq!(rig.seal(true), 6399);
    rig.checkpoint();
    rig.backing.checkpointed.set(rig.covered);
    rig.table.evict(0, 1000, false);
    assert_eq!((rig.table.tombstones.groups(), rig.table.get(&6398).copied()), (0, None));
}

#[test]
fn appending_to_a_family_stops_asking_the_storage_and_evicted_rows_are_still_found() {
    let mut rig = Rig::open(Rows::default(), 0, Vec::new(), 0, Index::OnDemand);
    rig.table = rig.table.appended(|key| (key >> 32, 0));
    let store_and_evict = |rig: &mut Rig| {
        rig.seal(true);
        rig.checkpoint();
        rig.backing.checkpointed.set(rig.covered);
        (0..2).for_each(|_| _ = rig.table.evict(0, 10_000, false));
        assert_eq!(rig.table.cache.len(), 0);
    };
    rig.table.create(5000, 1);
    store_and_evict(&mut rig);
    for round in 0..4 {
        (1000 * round..1000 * (round + 1)).for_each(|key| assert_eq!(rig.table.put(key, key), None));
        store_and_evict(&mut rig);
    }
    assert!(rig.rows.1.get() < 20, "{} look-ups", rig.rows.1.get());
    (0..4000).for_each(|key| assert_eq!(rig.table.get(&key), Some(&key)));
    assert_eq!(rig.table.get(&5000), Some(&1));
}

#[test]
fn a_scan_of_one_family_sorts_only_its_rows_and_later_writes_are_not_sorted() {
    let mut rig = Rig::open(Rows::default(), 0, Vec::new(), 0, Index::Families);
    (0..64).for_each(|key| rig.table.create(key, key));
    rig.table.scan_within(Scope::Family, &5, |_, _| true);
    (64..128).for_each(|key| rig.table.create(key, key));
    rig.table.scan_until(Scope::Family, &8, Some(&8), |_, _| true);
    assert_eq!(rig.table.index, Some([4, 5, 6, 7].into()));
}

#[test]
fn a_tail_is_stored_and_ordered_as_its_bytes_are() {
    let all: Vec<Vec<u8>> = (0..50).flat_map(|len| [vec![0; len], vec![200; len]]).collect();
    for bytes in &all {
        let (tail, stored) = (Tail::from_slice(bytes), postcard::to_stdvec(bytes).unwrap());
        assert_eq!(postcard::to_stdvec(&tail).as_ref(), Ok(&stored));
        assert_eq!(postcard::from_bytes(&stored).as_ref(), Ok(&tail));
        for other in &all {
            let other_tail = Tail::from_slice(other);
            assert_eq!((tail.cmp(&other_tail), tail == other_tail), (bytes.cmp(other), bytes == other));
        }
    }
}

#[test]
fn the_cache_grows_with_what_is_reread_and_only_within_its_budget() {
    let mut rig = Rig::open(Rows::default(), 0, Vec::new(), 0, Index::OnDemand);
    (0..1000).for_each(|key| rig.table.create(key, key));
    rig.seal(true);
    rig.checkpoint();
    rig.backing.checkpointed.set(1);
    let cached_after = |rig: &mut Rig, keys: std::ops::Range<u64>, passes: u32| {
        keys.for_each(|key| assert_eq!(rig.table.get(&key), Some(&key)));
        for _ in 0..passes {
            rig.backing.budget.begin_eviction(rig.backing.loaded_bytes.take(), false);
            rig.table.evict(0, 10_000, false);
        }
        rig.table.cache.len()
    };
    assert_eq!(cached_after(&mut rig, 0..0, 2), 0);
    assert_eq!(cached_after(&mut rig, 0..1000, 2), 0);
    assert_eq!(cached_after(&mut rig, 0..300, 10), 300);

    rig.backing.budget.most_bytes.set(rig.backing.budget.kept_bytes() / 3);
    assert!((90..=101).contains(&cached_after(&mut rig, 0..300, 1)));
    assert_eq!(cached_after(&mut rig, 0..0, 32), 0);
}

struct SlowDisk;

impl Storage for SlowDisk {
    fn get(&mut self, _: &[u8], found: &mut dyn FnMut(&[u8])) {
        found(&[7]);
    }

    fn scan(&mut self, _: &[u8], _: &mut dyn FnMut(&[u8], &[u8]) -> bool) {}

    fn try_get(&mut self, key: &[u8], _: &mut dyn FnMut(&[u8])) -> Option<SlowWork> {
        key.ends_with(&[1]).then(|| Box::new(|| {}) as SlowWork)
    }
}

#[test]
fn a_probe_tells_a_cold_row_from_an_absent_one_and_another_owner_fills_no_cache() {
    let backing = Backing::new(Box::new(SlowDisk), 1, 1);
    let mut table = Table::<u64, u64>::new(1, false, &backing);
    table.set_rows(1);

    backing.misses.is_probing.set(true);
    assert_eq!((table.peek(&1), table.peek(&2)), (Err(Cold), Ok(None)));
    assert_eq!(table.read(&1), Err(Cold));
    assert_eq!(table.read(&2), Ok(None));

    backing.misses.is_probing.set(false);
    assert_eq!(table.peek(&1).unwrap().as_deref(), Some(&7));
    assert_eq!(table.cached_bytes(), 0);
}

#[test]
fn a_walk_keeps_the_gap_that_it_began_with() {
    let mut rig = Rig::open(Rows::default(), 0, Vec::new(), 0, Index::Ordered);
    (50..60).for_each(|key| rig.table.create(key, key));
    [0, 50, 51, 52].iter().for_each(|from| rig.table.scan(from, |_, _| false));
    assert_eq!(rig.table.gap, Some((0, 50)));
}

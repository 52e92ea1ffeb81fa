//! A store beside the rows that it should hold after each entry.

use std::{collections::BTreeMap, sync::Arc};

use fastrand::Rng;
use vatkeep_store::{Options, Result, SimDisk, Store};
use vatkeep_wire::record::{self, Change};

pub type Rows = BTreeMap<Vec<u8>, Vec<u8>>;

pub fn open(disk: &SimDisk) -> Result<Store> {
    Store::open(Arc::new(disk.clone()), Options::tiny())
}

pub fn key(table: u8, number: u64) -> Vec<u8> {
    [&[table][..], &number.to_be_bytes()].concat()
}

pub fn record<'a>(changes: impl IntoIterator<Item = Change<'a>>, ends_epoch: bool) -> Vec<u8> {
    let mut writer = record::Writer::with_capacity(64);
    changes.into_iter().for_each(|change| writer.push(change));
    writer.finish(ends_epoch)
}

pub fn put(key: &[u8], value: &[u8], ends_epoch: bool) -> Vec<u8> {
    record([Change::Put { key, value }], ends_epoch)
}

pub fn apply(rows: &mut Rows, record: &[u8]) {
    for change in record::changes(record) {
        change.unwrap().apply_to(rows);
    }
}

/// What a kernel booting from the store would see.
pub fn recovered(store: &Store) -> Result<Rows> {
    let (reader, tail) = store.recover();
    let mut rows = Rows::new();
    reader.scan(&[], &mut |key, value| rows.insert(key.into(), value.into()).is_none())?;
    for record in tail {
        apply(&mut rows, &record?);
    }
    Ok(rows)
}

/// Syncs, commits, and checkpoints as far as epochs have ended.
pub fn settle(store: &Store) -> Result<()> {
    store.commit(store.sync()?);
    while store.maintain()? {}
    Ok(())
}

/// Short and long keys, empty and many-page values, and now and then a whole range deleted.
pub fn random_record(rng: &mut Rng, rows: &Rows) -> Vec<u8> {
    let mut edits = BTreeMap::new();
    for _ in 0..rng.usize(..12) {
        let mut key = key(rng.u8(..3), rng.u64(..150));
        if rng.u8(..30) == 0 {
            key.resize(rng.usize(..700), 7);
        }
        let most = [0, 8, 8, 40, 40, 40, 200, 1500][rng.usize(..8)];
        let (fill, length) = (rng.u8(1..), rng.usize(..=most));
        edits.insert(key, (rng.u8(..4) > 0).then(|| vec![fill; length]));
    }
    if rng.u8(..25) == 0 {
        let doomed = rows.range(key(rng.u8(..3), rng.u64(..150))..).take(rng.usize(..400));
        edits.extend(doomed.map(|(key, _)| (key.clone(), None)));
    }
    let changes = edits.iter().map(|(key, value)| match value {
        Some(value) if rows.contains_key(key) => Change::Put { key, value },
        Some(value) => Change::Create { key, value },
        None => Change::Delete { key },
    });
    let (table, first) = (rng.u8(..3), rng.u64(..150));
    let (from, to) = (&key(table, first), &key(table, first + rng.u64(1..60)));
    let range = (rng.u8(..20) == 0).then_some(Change::DeleteRange { from, to });
    record(range.into_iter().chain(changes), rng.u8(..5) == 0)
}

/// A store with a checkpoint and a tail, all synced.
pub fn filled(disk: &SimDisk, seed: u64, records: usize) -> (Store, Rows) {
    let (store, mut rng) = (open(disk).unwrap(), Rng::with_seed(seed));
    let mut rows = recovered(&store).unwrap();
    for nth in 0..records {
        let record = random_record(&mut rng, &rows);
        apply(&mut rows, &record);
        store.append_record(record);
        if nth + 5 < records { settle(&store) } else { store.sync().map(|index| store.commit(index)) }
            .unwrap();
    }
    (store, rows)
}

use std::{collections::BTreeMap, sync::Arc};

use vatkeep_store::{Options, SimDisk, Store};
use vatkeep_wire::record::{self, Change};

fn open(seed: u64) -> Store {
    Store::open(Arc::new(SimDisk::new(seed)), Options::tiny()).unwrap()
}

#[test]
fn a_snapshot_that_is_read_on_several_threads_gives_each_row_once_and_in_order() {
    for seed in 0..4 {
        let (mut rng, store, mut rows) = (fastrand::Rng::with_seed(seed), open(seed), BTreeMap::new());
        for _ in 0..60 {
            let mut record = record::Writer::with_capacity(0);
            for last in 0..100 {
                let (key, value) = (&[2 * rng.u8(..3), rng.u8(..), last][..], &vec![last; rng.usize(..120)]);
                if rows.remove(key).is_some() {
                    record.push(Change::Delete { key });
                } else {
                    record.push(Change::Put { key, value });
                    rows.insert(key.to_vec(), value.clone());
                }
            }
            store.append_record(record.finish(true));
            store.commit(store.sync().unwrap());
            while store.snapshot().position() != store.last() {
                store.maintain().unwrap();
            }
        }
        let (mut snapshot, mut expected, mut read_ahead) = (store.snapshot(), rows.iter(), 0);
        while let Some(chunk) = snapshot.next_chunk(3000).unwrap() {
            for change in record::changes(&chunk) {
                assert_eq!(change.ok(), expected.next().map(|(key, value)| Change::Put { key, value }));
            }
            if rng.u64(..1 + 4 * seed) == 0 {
                snapshot.read_ahead(rng.usize(100..5000)).unwrap();
            }
            read_ahead += usize::from(snapshot.has_read_ahead());
        }
        assert_eq!(expected.next(), None);
        assert!(read_ahead > 20 && store.stats().runs > 0);
    }
}

#[test]
fn rows_that_come_out_of_order_are_not_installed() {
    let (store, mut record) = (open(1), record::Writer::with_capacity(0));
    record.push(Change::Put { key: b"key", value: b"" });
    let chunk = record.finish(false);
    store.begin_install().unwrap();
    store.install_chunk(&chunk).unwrap();
    assert!(store.install_chunk(&chunk).is_err());
}

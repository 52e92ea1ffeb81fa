//! Filters in memory, which must prove new keys absent and never hide a row.

use std::sync::Arc;

use fastrand::Rng;
use vatkeep_store::{Options, Reader, SimDisk, Store};

use crate::{
    model::*,
    runs::{get, mixed_record, random_key, roomy, write},
};

/// Asks for keys that were never stored, until the store has made zones for them.
fn ask_for_new_keys(store: &Store, reader: &Reader, times: u64) {
    for number in 1 << 40..(1 << 40) + times {
        assert_eq!(get(reader, &random_key(number)), None);
        store.maintain().unwrap();
    }
}

/// How many of a thousand new keys need a block, on a disk that has nothing cached.
fn misses(disk: &SimDisk, reader: &Reader) -> usize {
    disk.set_cold(true);
    let misses = |number: &u64| reader.try_get(&random_key(*number), &mut |_| panic!()).unwrap().is_some();
    (1 << 41..(1 << 41) + 1000).filter(misses).count()
}

#[test]
fn new_keys_need_no_block_once_some_have_been_asked_for_even_as_the_store_grows() {
    let disk = SimDisk::new(1);
    let options = Options { cache_bytes: 192 << 10, merge_bytes: 64 << 10, ..Options::tiny() };
    let store = Store::open(Arc::new(disk.clone()), options).unwrap();
    let (reader, _) = store.recover();
    for numbers in [0..5000, 5000..20_000] {
        write(&store, numbers, Some(&[7; 20]));
        reader.advance();
        let before = misses(&disk, &reader);
        ask_for_new_keys(&store, &reader, 300_000);
        let after = misses(&disk, &reader);
        assert!(after < 50 && after < before / 5, "{before}, then {after}");
    }
    for minute in 0..3 {
        store.set_time(minute * 60_000_000);
        store.maintain().unwrap();
    }
    assert_eq!(store.stats().cache_bytes, 0);
}

#[test]
fn no_row_is_hidden_from_a_reader_of_any_version_however_surveys_and_merges_fall() {
    for seed in 0..12 {
        let (disk, mut rng, mut rows) = (SimDisk::new(seed), Rng::with_seed(seed), Rows::new());
        let store = if seed % 2 == 0 { roomy(&disk) } else { open(&disk).unwrap() };
        let mut readers = [(); 3].map(|()| (store.recover().0, Rows::new()));
        for round in 0..400 {
            let record = mixed_record(&mut rng, round);
            apply(&mut rows, &record);
            let index = store.append_record(record);
            store.commit(store.sync().unwrap());
            while (store.snapshot().position().index < index || rng.bool()) && store.maintain().unwrap() {}
            for ((reader, seen), period) in readers.iter_mut().zip([1, 7, 60]) {
                if round % period == 0 {
                    reader.advance();
                    seen.clone_from(&rows);
                }
                for _ in 0..40 {
                    let key =
                        if rng.u8(..8) > 0 { random_key(rng.u64(..6000)) } else { key(1, rng.u64(..500)) };
                    assert_eq!(get(reader, &key).as_ref(), seen.get(&key), "seed {seed}");
                }
            }
            store.set_time(round * 5_000_000);
        }
        let (reader, _) = store.recover();
        assert!(rows.iter().all(|(key, value)| get(&reader, key).as_ref() == Some(value)), "seed {seed}");
    }
}

#[test]
fn no_row_of_a_checkpoint_from_elsewhere_is_hidden() {
    let store = roomy(&SimDisk::new(1));
    write(&store, 0..500, Some(b"ours"));
    let (reader, _) = store.recover();
    ask_for_new_keys(&store, &reader, 2000);
    store.begin_install().unwrap();
    ask_for_new_keys(&store, &reader, 2000);
    let other = roomy(&SimDisk::new(2));
    write(&other, 500..1000, Some(b"theirs"));
    store.install_chunk(&other.snapshot().next_chunk(1 << 20).unwrap().unwrap()).unwrap();
    store.finish_install(vatkeep_store::Position { index: 100, term: 2 }, 0, Default::default()).unwrap();
    let (new_reader, _) = store.recover();
    assert!((500..1000).all(|number| get(&new_reader, &random_key(number)).is_some()));
    ask_for_new_keys(&store, &new_reader, 2000);
    assert!((0..500).all(|number| get(&reader, &random_key(number)).is_some()));
}

use fastrand::Rng;
use vatkeep_store::{Entry, Kind, Position, Reader, SimDisk};
use vatkeep_wire::record::Change;

use crate::model::*;

fn get(reader: &Reader, key: &[u8]) -> Option<Vec<u8>> {
    let mut found = None;
    reader.get(key, &mut |value| found = Some(value.to_vec())).unwrap();
    found
}

#[test]
fn gets_and_scans_agree_with_a_map_at_every_checkpoint() {
    for seed in 0..100 {
        let (store, mut rng, mut rows) =
            (open(&SimDisk::new(seed)).unwrap(), Rng::with_seed(seed), Rows::new());
        let (reader, _) = store.recover();
        for _ in 0..300 {
            let record = random_record(&mut rng, &rows);
            apply(&mut rows, &record);
            store.append_record(record);
            settle(&store).unwrap();
            for _ in 0..if reader.advance() { 40 } else { 0 } {
                let mut from = key(rng.u8(..4), rng.u64(..160));
                from.truncate(rng.usize(..40));
                assert_eq!(get(&reader, &from).as_ref(), rows.get(&from));
                let (most, mut seen) = (rng.usize(1..30), Vec::new());
                let mut visit = |key: &[u8], value: &[u8]| {
                    seen.push((key.to_vec(), value.to_vec()));
                    seen.len() < most
                };
                reader.scan(&from, &mut visit).unwrap();
                let table =
                    rows.range(from.clone()..).take_while(|(key, _)| from.is_empty() || key[0] == from[0]);
                assert!(seen.iter().map(|(key, value)| (key, value)).eq(table.take(most)));
            }
        }
    }
}

#[test]
fn a_reader_stays_at_its_checkpoint_until_it_advances() {
    let store = open(&SimDisk::new(1)).unwrap();
    let write_all = |value: &[u8]| {
        (0..200).for_each(|number| _ = store.append_record(put(&key(1, number), value, number == 199)));
        settle(&store).unwrap();
    };
    write_all(b"old");
    let (reader, _) = store.recover();
    (0..5).for_each(|_| write_all(b"new"));
    assert!((0..200).all(|number| get(&reader, &key(1, number)).unwrap() == b"old"));
    assert!(reader.advance());
    assert!((0..200).all(|number| get(&reader, &key(1, number)).unwrap() == b"new"));
}

#[test]
fn a_checkpoint_covers_whole_epochs_and_the_rest_is_the_tail() {
    let store = open(&SimDisk::new(1)).unwrap();
    store.append_record(put(b"before", b"", true));
    store.append_record(put(b"after", b"", false));
    settle(&store).unwrap();
    let (reader, tail) = store.recover();
    assert_eq!((get(&reader, b"before"), get(&reader, b"after")), (Some(vec![]), None));
    assert_eq!(tail.map(Result::unwrap).collect::<Vec<_>>(), [put(b"after", b"", false)]);
}

#[test]
fn a_checkpoint_of_a_log_that_takes_many_reads_has_the_last_of_everything() {
    let (store, mut rng, mut rows) = (open(&SimDisk::new(1)).unwrap(), Rng::with_seed(1), Rows::new());
    for nth in 0..2000u32 {
        let mut record = random_record(&mut rng, &rows);
        record[0] = 0;
        apply(&mut rows, &record);
        let position = Position { index: store.append_record(record) + 1, term: 1 };
        store.append(Entry { position, kind: Kind::Members, data: nth.to_le_bytes().to_vec().into() });
        store.sync().unwrap();
    }
    let end = store.append_record(record([], true));
    settle(&store).unwrap();
    assert!(store.stats().log_bytes_written > 1 << 20);
    assert_eq!((store.stats().checkpoints, store.snapshot().position().index), (1, end));
    assert_eq!(store.snapshot().members(), 1999u32.to_le_bytes()[..]);
    assert!(recovered(&store).unwrap() == rows);
}

#[test]
fn a_row_that_is_born_and_dies_in_one_epoch_is_never_written() {
    let store = open(&SimDisk::new(1)).unwrap();
    store.append_record(record([Change::Create { key: b"brief", value: &[1; 5000] }], false));
    store.append_record(record([Change::Delete { key: b"brief" }], true));
    settle(&store).unwrap();
    assert_eq!(store.stats().checkpoints, 1);
    assert!(store.stats().checkpoint_bytes_written < 1000);
}

#[test]
fn an_eight_mebibyte_value_is_not_rewritten_for_its_neighbours() {
    let (store, value) = (open(&SimDisk::new(1)).unwrap(), vec![5; 8 << 20]);
    store.append_record(put(b"big", &value, true));
    settle(&store).unwrap();
    let before = store.stats().checkpoint_bytes_written;
    store.append_record(put(b"bigger", b"small", true));
    settle(&store).unwrap();
    assert!(store.stats().checkpoint_bytes_written - before < 1000);
    assert!(get(&store.recover().0, b"big").unwrap() == value);
}

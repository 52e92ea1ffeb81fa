//! Random keys, which go through sorted runs.

use std::sync::Arc;

use fastrand::Rng;
use vatkeep_store::{Disk, Options, Reader, Result, SimDisk, Store};
use vatkeep_wire::record::Change;

use crate::model::*;

/// The same on every machine and in every release, since `format-1` and `format-2` hold such keys.
pub fn random_key(number: u64) -> Vec<u8> {
    [&[1 + number as u8 % 2][..], &xxhash_rust::xxh3::xxh3_128(&number.to_le_bytes()).to_le_bytes()].concat()
}

pub fn get(reader: &Reader, key: &[u8]) -> Option<Vec<u8>> {
    let mut found = None;
    reader.get(key, &mut |value| found = Some(value.to_vec())).unwrap();
    found
}

/// One checkpoint's record, which puts `value` at each key or deletes it.
pub fn change(numbers: impl IntoIterator<Item = u64>, value: Option<&[u8]>) -> Vec<u8> {
    let keys: Vec<_> = numbers.into_iter().map(random_key).collect();
    record(
        keys.iter().map(|key| value.map_or(Change::Delete { key }, |value| Change::Put { key, value })),
        true,
    )
}

pub fn write(store: &Store, numbers: std::ops::Range<u64>, value: Option<&[u8]>) {
    for first in numbers.step_by(50) {
        store.append_record(change(first..first + 50, value));
        settle(store).unwrap();
    }
}

pub fn roomy(disk: &SimDisk) -> Store {
    Store::open(Arc::new(disk.clone()), Options { cache_bytes: 1 << 20, ..Options::tiny() }).unwrap()
}

/// Adds, replaces and deletes scattered rows, some of them long, and appends to a queue among them.
pub fn mixed_record(rng: &mut Rng, round: u64) -> Vec<u8> {
    let mut edits = std::collections::BTreeMap::new();
    for _ in 0..rng.usize(..40) {
        let length = if rng.u8(..50) == 0 { 600 } else { rng.usize(..20) };
        edits.insert(random_key(rng.u64(..4000)), (rng.u8(..5) > 0).then(|| vec![rng.u8(..); length]));
    }
    edits.extend([(key(1, round + 20), Some(vec![1; 70])), (key(1, round), None)]);
    let changes = edits.iter().map(|(key, value)| match value {
        Some(value) => Change::Put { key, value },
        None => Change::Delete { key },
    });
    record(changes, true)
}

#[test]
fn gets_and_scans_agree_with_a_map_at_every_step_of_every_merge() {
    let mut most_runs = 0;
    for seed in 0..12 {
        let (disk, mut rng, mut rows) = (SimDisk::new(seed), Rng::with_seed(seed), Rows::new());
        let store = if seed % 2 == 0 { roomy(&disk) } else { open(&disk).unwrap() };
        let (reader, _) = store.recover();
        for round in 0..600 {
            let record = mixed_record(&mut rng, round);
            apply(&mut rows, &record);
            let index = store.append_record(record);
            store.commit(store.sync().unwrap());
            // Merges are left unfinished, so that several are under way at once.
            while (store.snapshot().position().index < index || rng.bool()) && store.maintain().unwrap() {}
            reader.advance();
            most_runs = most_runs.max(store.stats().runs);
            for _ in 0..20 {
                let mut from = random_key(rng.u64(..4400));
                assert_eq!(get(&reader, &from).as_ref(), rows.get(&from), "seed {seed}");
                from.truncate(rng.usize(1..20));
                let (most, mut seen) = (rng.usize(1..8), Vec::new());
                let mut visit = |key: &[u8], value: &[u8]| {
                    seen.push((key.to_vec(), value.to_vec()));
                    seen.len() < most
                };
                reader.scan(&from, &mut visit).unwrap();
                let table = rows.range(from.clone()..vec![from[0] + 1]);
                assert!(seen.iter().map(|(key, value)| (key, value)).eq(table.take(most)), "seed {seed}");
            }
        }
        assert!(recovered(&store).unwrap() == rows);
    }
    assert!((20..120).contains(&most_runs), "at most {most_runs} runs");
}

#[test]
fn gets_in_key_order_see_each_rows_latest_change() {
    for seed in 0..3 {
        let (disk, mut rng, mut rows) = (SimDisk::new(seed), Rng::with_seed(seed), Rows::new());
        let (store, mut keys) = (roomy(&disk), std::collections::BTreeSet::new());
        let (reader, _) = store.recover();
        for round in 0..300 {
            let record = mixed_record(&mut rng, round);
            apply(&mut rows, &record);
            keys.extend(rows.keys().cloned());
            let index = store.append_record(record);
            store.commit(store.sync().unwrap());
            while (store.snapshot().position().index < index || rng.bool()) && store.maintain().unwrap() {}
            reader.advance();
            let from = random_key(round / 8);
            for key in keys.range(from.clone()..).take(100).chain(keys.range(from..).take(200)) {
                assert_eq!(get(&reader, key).as_ref(), rows.get(key), "seed {seed}, round {round}");
            }
        }
    }
}

#[test]
fn power_loss_or_a_full_disk_in_any_merge_loses_nothing() {
    let mut opened_with_runs = 0;
    for seed in 0..20 {
        let (disk, mut rng, mut rows, mut round) = (SimDisk::new(seed), Rng::with_seed(seed), Rows::new(), 0);
        for _ in 0..40 {
            let store = open(&disk).unwrap();
            assert!(recovered(&store).unwrap() == rows, "seed {seed}");
            opened_with_runs += u32::from(store.stats().runs > 0);
            for _ in 0..10 {
                let record = mixed_record(&mut rng, round);
                apply(&mut rows, &record);
                round = store.append_record(record);
                store.commit(store.sync().unwrap());
                store.maintain().unwrap();
            }
            disk.set_full(rng.u8(..4) == 0);
            disk.crash_after(rng.u64(..150));
            assert!(!settle(&store).is_err_and(|error| error.is_lasting()), "seed {seed}");
            disk.set_full(false);
            disk.power_loss();
        }
    }
    assert!(opened_with_runs > 400);
}

#[test]
fn random_keys_are_proved_absent_without_reads_and_written_for_less_than_a_page_each() {
    let disk = SimDisk::new(1);
    let options = Options { page_bytes: 4096, cache_bytes: 8 << 20, merge_bytes: 1 << 20, ..Options::tiny() };
    let store = Store::open(Arc::new(disk.clone()), options).unwrap();
    for first in (0..200_000).step_by(1000) {
        store.append_record(change(first..first + 1000, Some(&[7; 50])));
        settle(&store).unwrap();
    }
    let (written, (reader, _)) = (store.stats().checkpoint_bytes_written / 200_000, store.recover());
    assert!(written < 800, "{written} bytes for each row");
    let look = |numbers: std::ops::Range<u64>| {
        let reads = disk.reads();
        assert!(numbers.map(random_key).all(|key| get(&reader, &key).is_none()));
        disk.reads() - reads
    };
    look(200_000..210_000);
    assert!(look(210_000..220_000) < 200);
}

#[test]
fn the_space_of_deleted_random_keys_is_used_again() {
    let disk = SimDisk::new(1);
    let (store, mut sizes) = (roomy(&disk), Vec::new());
    write(&store, 0..4000, Some(&[7; 40]));
    for first in (0..48_000).step_by(1000) {
        write(&store, first..first + 1000, None);
        write(&store, first + 4000..first + 5000, Some(&[7; 40]));
        sizes.push(disk.open("rows").unwrap().size().unwrap());
    }
    assert!(sizes[47] < sizes[11] * 5 / 4 && sizes[47] < 4 * 4000 * 57, "{sizes:?}");
}

#[test]
fn the_space_of_long_rows_under_random_keys_is_used_again() {
    // The second length is stored outside the leaves, which are mostly those of short rows that stay.
    for (length, short_rows) in [(400, 0), (4000, 20_000)] {
        let disk = SimDisk::new(1);
        let (store, value) = (roomy(&disk), vec![7; length]);
        write(&store, 1 << 20..(1 << 20) + short_rows, Some(&[7; 10]));
        let before = disk.used_bytes();
        write(&store, 0..500, Some(&value));
        for first in (0..6000).step_by(50) {
            write(&store, first..first + 50, None);
            write(&store, first + 500..first + 550, Some(&value));
        }
        let (grown, live) = (disk.used_bytes() - before, 500 * length as u64);
        assert!(grown < 4 * live, "{grown} bytes for {live}");
    }
}

fn checkpoint_and_no_more(store: &Store) {
    store.commit(store.sync().unwrap());
    let checkpoints = store.stats().checkpoints;
    while store.stats().checkpoints == checkpoints {
        store.maintain().unwrap();
    }
}

#[test]
fn the_space_of_deleted_rows_is_used_again_though_a_checkpoint_is_always_waiting() {
    let disk = SimDisk::new(1);
    let (store, value) = (roomy(&disk), [7; 400]);
    write(&store, 0..500, Some(&value));
    for first in (0..12_000).step_by(30) {
        store.append_record(change(first..first + 30, None));
        store.append_record(change(first + 500..first + 530, Some(&value)));
        checkpoint_and_no_more(&store);
    }
    let (used, live) = (disk.used_bytes(), 500 * value.len() as u64);
    assert!(used < 6 * live, "{used} bytes for {live}");
}

/// Such rows go straight into the tree, so it has grown by the time that their tombstones' merge can begin.
#[test]
fn dead_rows_of_a_page_each_take_at_most_twice_the_live_ones_though_a_checkpoint_is_always_waiting() {
    let (disk, value) = (SimDisk::new(1), [7; 4000]);
    let options = Options { merge_bytes: 256 << 10, scattered_pages: 16, ..Options::default() };
    let store = Store::open(Arc::new(disk.clone()), options).unwrap();
    write(&store, 0..2000, Some(&value));
    for first in (0..16_000).step_by(200) {
        store.append_record(change(first..first + 200, None));
        store.append_record(change(first + 2000..first + 2200, Some(&value)));
        checkpoint_and_no_more(&store);
    }
    let (used, live) = (disk.open("rows").unwrap().size().unwrap(), 2000 * value.len() as u64);
    assert!(used < 3 * live, "{used} bytes for {live}");
}

#[test]
fn deleted_rows_that_scans_keep_passing_are_merged_away_though_most_of_their_table_lives() {
    let store = roomy(&SimDisk::new(1));
    let puts = (0..40_000).map(|number| key(1, number)).collect::<Vec<_>>();
    store.append_record(record(puts.iter().map(|key| Change::Put { key, value: &[7; 40] }), true));
    settle(&store).unwrap();
    for first in 0..40 {
        let keys = puts[first..2000].iter().step_by(40);
        store.append_record(record(keys.map(|key| Change::Delete { key }), true));
        settle(&store).unwrap();
    }
    assert!(store.stats().runs > 0);
    let reader = store.recover().0;
    for _ in 0..100 {
        reader.scan(&key(1, 0), &mut |first, _| first != puts[2000]).unwrap();
    }
    settle(&store).unwrap();
    assert_eq!((store.stats().runs, recovered(&store).unwrap().len()), (0, 38_000));
}

#[test]
fn damage_anywhere_in_a_run_is_found_in_the_background() {
    let original = SimDisk::new(1);
    let store = roomy(&original);
    write(&store, 0..1200, Some(&[7; 10]));
    assert!(store.stats().runs > 2, "{:?}", store.stats());
    let mut found = 0;
    for offset in (8192..original.open("rows").unwrap().size().unwrap()).step_by(256) {
        let disk = original.image();
        let store = roomy(&disk);
        disk.flip_bit_at("rows", offset, 0);
        for second in 0..60 {
            store.set_time(second * 1_000_000);
            store.maintain().unwrap();
        }
        found += u32::from(store.damage().is_some());
        // Whatever was passed as sound can be opened, read and merged.
        if store.damage().is_none() {
            write(&roomy(&disk), 1000..3000, Some(&[7; 10]));
        }
    }
    assert!(found > 100);
}

/// Written by release 0.3.0 with [`Options::tiny`]: 1,000 random keys in its tree, and 50 more in its log, one of them
/// with 1,500 zeros.
fn format_1(seed: u64) -> SimDisk {
    released("format-1", seed)
}

fn released(name: &str, seed: u64) -> SimDisk {
    let disk = SimDisk::new(seed);
    for file in std::fs::read_dir(format!("{}/tests/{name}", env!("CARGO_MANIFEST_DIR"))).unwrap().flatten() {
        let copy = disk.open(file.file_name().to_str().unwrap()).unwrap();
        copy.write_at(0, &std::fs::read(file.path()).unwrap()).unwrap();
        copy.sync().unwrap();
    }
    disk
}

#[test]
fn a_store_of_format_1_opens_whole_and_gains_fingerprints_whenever_power_is_lost() {
    let value = |number| if number == 1049 { vec![0; 1500] } else { vec![7; 20] };
    let rows: Rows = (0..1050).map(|number| (random_key(number), value(number))).collect();
    let reads_for_absent_keys = |disk: &SimDisk| -> Result<u64> {
        let ((reader, _), reads) = (roomy(disk).recover(), disk.reads());
        (2000..4000).try_for_each(|number| reader.get(&random_key(number), &mut |_| unreachable!()))?;
        Ok(disk.reads() - reads)
    };
    let reads_before = reads_for_absent_keys(&format_1(0)).unwrap();
    for step in 0.. {
        let disk = format_1(step);
        let store = open(&disk).unwrap();
        disk.crash_after(step);
        let finished = settle(&store).is_ok();
        disk.power_loss();
        let store = open(&disk).unwrap();
        assert!(recovered(&store).unwrap() == rows, "at step {step}");
        settle(&store).unwrap();
        assert!(recovered(&store).unwrap() == rows, "after step {step}");
        assert!(reads_for_absent_keys(&disk).unwrap() < reads_before / 2);
        if finished {
            return assert!(step > 30);
        }
    }
}

/// Release 0.4.0 wrote it with [`Options::tiny`], and stopped in the middle of a merge, with tombstones in its runs.
#[test]
fn a_store_of_format_2_opens_whole_and_finishes_its_merges() {
    let value = |number| match number {
        200..400 => vec![8; 20],
        1500 => vec![0; 1500],
        _ => vec![7; 20],
    };
    let rows: Rows = (200..1550).map(|number| (random_key(number), value(number))).collect();
    let store = open(&released("format-2", 1)).unwrap();
    let runs = store.stats().runs;
    assert!(recovered(&store).unwrap() == rows);
    let reader = store.recover().0;
    for key in (0..1500).map(random_key) {
        assert_eq!(get(&reader, &key).as_ref(), rows.get(&key));
    }
    settle(&store).unwrap();
    assert!(store.stats().runs < runs && recovered(&store).unwrap() == rows);
}

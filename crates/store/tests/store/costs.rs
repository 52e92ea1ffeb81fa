//! What the store asks of its disk, counted.

use vatkeep_store::{Reader, SimDisk, Store};

use crate::model::*;

fn write(store: &Store, numbers: impl Iterator<Item = u64>) {
    numbers.for_each(|number| _ = store.append_record(put(&key(1, number), &[7; 40], false)));
    store.append_record(record([], true));
    settle(store).unwrap();
}

fn has(reader: &Reader, number: u64) -> bool {
    let mut found = false;
    reader.get(&key(1, number), &mut |_| found = true).unwrap();
    found
}

#[test]
fn scattered_pages_reach_the_disk_a_few_at_a_time() {
    let disk = SimDisk::new(1);
    let store = open(&disk).unwrap();
    write(&store, 0..20_000);
    for first in 0..3 {
        write(&store, (first * 30..20_000).step_by(100));
    }
    assert!(disk.longest_burst() <= 16, "{} writes at once", disk.longest_burst());
}

#[test]
fn reading_a_backlog_in_order_does_not_push_other_rows_out_of_the_cache() {
    let disk = SimDisk::new(1);
    let store = open(&disk).unwrap();
    write(&store, 0..2000);
    let (reader, _) = store.recover();
    let read_others = || assert!([1500, 1600, 1700].into_iter().all(|number| has(&reader, number)));
    read_others();
    assert!((0..200).all(|number| has(&reader, number)));
    let reads = disk.reads();
    read_others();
    assert_eq!(disk.reads(), reads);
}

#[test]
fn new_keys_at_the_ends_of_several_maps_cost_no_read_even_with_no_cache() {
    let disk = SimDisk::new(1);
    let options = vatkeep_store::Options { cache_bytes: 0, ..vatkeep_store::Options::tiny() };
    let store = Store::open(std::sync::Arc::new(disk.clone()), options).unwrap();
    write(&store, (0..4).flat_map(|map| map * 10_000..map * 10_000 + 500));
    let (reader, _) = store.recover();
    let look_past_the_ends = |number: u64| assert!((0..4).all(|map| !has(&reader, map * 10_000 + number)));
    look_past_the_ends(500);
    let reads = disk.reads();
    (501..600).for_each(look_past_the_ends);
    assert_eq!(disk.reads(), reads);
}

#[test]
fn reading_many_backlogs_in_short_runs_does_not_push_other_rows_out_of_the_cache() {
    let disk = SimDisk::new(1);
    let options =
        vatkeep_store::Options { page_bytes: 4096, cache_bytes: 256 << 10, ..vatkeep_store::Options::tiny() };
    let store = Store::open(std::sync::Arc::new(disk.clone()), options).unwrap();
    write(&store, 0..60_000);
    let (reader, _) = store.recover();
    let read_others = || assert!([55_000, 56_000, 57_000].into_iter().all(|number| has(&reader, number)));
    read_others();
    for first in (0..50_000).step_by(500) {
        assert!((first..first + 200).all(|number| has(&reader, number)));
    }
    let reads = disk.reads();
    read_others();
    assert_eq!(disk.reads(), reads);
}

#[test]
fn a_try_never_reads_a_cold_disk_and_finds_what_its_miss_has_fetched() {
    let disk = SimDisk::new(1);
    let store = open(&disk).unwrap();
    store.append_record(put(&key(1, 5000), &[1; 1000], false));
    write(&store, 0..2000);
    disk.set_cold(true);
    let (reader, _) = store.recover();
    for number in [700, 5000] {
        let (reads, mut found) = (disk.reads(), false);
        let miss = reader.try_get(&key(1, number), &mut |_| unreachable!()).unwrap().unwrap();
        assert_eq!(disk.reads(), reads);
        std::thread::spawn(|| miss.fetch()).join().unwrap();
        assert!(reader.try_get(&key(1, number), &mut |_| found = true).unwrap().is_none() && found);
    }
    assert_eq!(store.stats().waits, 0);
    assert!(has(&reader, 1200) && store.stats().waits > 0);
}

#[test]
fn a_scan_that_is_tried_again_after_each_miss_sees_every_row() {
    let disk = SimDisk::new(1);
    let options = vatkeep_store::Options { cache_bytes: 1 << 20, ..vatkeep_store::Options::tiny() };
    let store = Store::open(std::sync::Arc::new(disk.clone()), options).unwrap();
    write(&store, 0..2000);
    disk.set_cold(true);
    let (reader, _) = store.recover();
    let (mut seen, mut misses) = (0, 0);
    while let Some(miss) = reader
        .try_scan(&key(1, seen), &mut |found, _| {
            seen += 1;
            found == key(1, seen - 1)
        })
        .unwrap()
    {
        miss.fetch();
        misses += 1;
    }
    assert!(seen == 2000 && (1..6).contains(&misses), "{seen} rows, {misses} misses");
}

#[test]
fn the_cache_grows_for_rows_that_are_read_again_and_shrinks_when_they_are_not() {
    let options =
        vatkeep_store::Options { cache_bytes: 1 << 30, page_bytes: 4096, ..vatkeep_store::Options::tiny() };
    let store = Store::open(std::sync::Arc::new(SimDisk::new(1)), options).unwrap();
    (0..48_000).for_each(|number| _ = store.append_record(put(&key(1, number), &[7; 1000], false)));
    write(&store, 0..0);
    let (reader, _) = store.recover();
    let cached_mib = || store.stats().cache_bytes >> 20;
    let read_scattered = || assert!((0..12_000).all(|nth| has(&reader, nth * 7919 % 12_000 * 4)));
    (0..3).for_each(|_| reader.scan(&[], &mut |_, _| true).unwrap());
    read_scattered();
    assert!(cached_mib() <= 17, "{} MiB", cached_mib());
    (0..3).for_each(|_| read_scattered());
    assert!(cached_mib() >= 44, "{} MiB", cached_mib());
    for minute in 0..3 {
        store.set_time(minute * 60_000_000);
        store.maintain().unwrap();
    }
    assert_eq!(cached_mib(), 0);
}

#[test]
fn a_segment_is_used_again_without_being_zeroed() {
    let disk = SimDisk::new(1);
    let options =
        vatkeep_store::Options { segment_bytes: 256 << 10, reserve_bytes: 4096, ..Default::default() };
    let store = Store::open(std::sync::Arc::new(disk.clone()), options).unwrap();
    for nth in 0..500 {
        store.append_record(put(b"key", &[7; 50_000], nth % 20 == 0));
        // So that the store does not look idle, and give its segments back.
        store.append_record(put(b"key", b"", false));
        settle(&store).unwrap();
    }
    assert!(disk.written_bytes() < store.stats().log_bytes_written * 4 / 3, "{}", disk.written_bytes());
}

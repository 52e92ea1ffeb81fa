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

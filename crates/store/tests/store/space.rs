use std::sync::Arc;

use vatkeep_store::{Disk, Options, Result, SimDisk, Store};
use vatkeep_wire::record::{Change, OWED_KEY};

use crate::model::*;

fn enqueue(store: &Store, number: u64) -> Result<()> {
    store.append_record(put(&key(1, number), &[3; 40], number % 20 == 19));
    settle(store)
}

fn dequeue(store: &Store, number: u64) -> Result<()> {
    store.append_record(record([Change::Delete { key: &key(1, number) }], number % 20 == 19));
    settle(store)
}

#[test]
fn a_queue_filled_and_drained_again_and_again_reuses_its_space() {
    let disk = SimDisk::new(1);
    let mut sizes = Vec::new();
    for round in 0..6 {
        let store = open(&disk).unwrap();
        let numbers = round * 4000..(round + 1) * 4000;
        numbers.clone().try_for_each(|number| enqueue(&store, number)).unwrap();
        numbers.clone().try_for_each(|number| dequeue(&store, number)).unwrap();
        assert!(recovered(&store).unwrap().is_empty());
        sizes.push(disk.used_bytes());
    }
    assert!(sizes[5] < sizes[0] + sizes[0] / 10, "{sizes:?}");
}

#[test]
fn a_store_that_fills_its_disk_says_so_and_can_still_drain() {
    let disk = SimDisk::new(1);
    disk.set_capacity(Some(150_000));
    let store = open(&disk).unwrap();
    let mut count = 0;
    while !store.is_space_low() {
        enqueue(&store, count).unwrap();
        count += 1;
    }
    (0..count).try_for_each(|number| dequeue(&store, number)).unwrap();
    assert!(recovered(&store).unwrap().is_empty());
    assert!(store.stats().log_bytes_held < 4000);

    disk.set_capacity(None);
    store.maintain().unwrap();
    assert!(!store.is_space_low());
}

#[test]
fn a_full_disk_has_room_again_once_most_rows_are_deleted_though_they_were_scattered() {
    [200, 250, 400, 1200].into_iter().for_each(|length| fill_and_delete_most_rows(length, 600_000));
}

/// Their tombstones would take more than is left before they outweighed the table.
#[test]
fn that_is_so_for_very_short_rows_and_on_a_disk_that_is_many_times_its_reserve() {
    [0, 20, 50, 100].into_iter().for_each(|length| fill_and_delete_most_rows(length, 600_000));
    [20, 400].into_iter().for_each(|length| fill_and_delete_most_rows(length, 5_000_000));
}

fn fill_and_delete_most_rows(length: usize, capacity: u64) {
    let disk = SimDisk::new(1);
    disk.set_capacity(Some(capacity));
    let options = Options { reserve_bytes: 128 << 10, ..Options::tiny() };
    let store = Store::open(Arc::new(disk.clone()), options).unwrap();
    let mut count = 0;
    while !store.is_space_low() {
        store.append_record(put(&key(1, count), &vec![3; length], count % 5 == 4));
        settle(&store).unwrap();
        count += 1;
    }
    let mut doomed: Vec<_> = (0..count).map(|number| key(1, number)).collect();
    fastrand::Rng::with_seed(1).shuffle(&mut doomed);
    let mut times_us = (0..).step_by(1_000_000);
    for keys in doomed[..doomed.len() * 9 / 10].chunks(100) {
        store.set_time(times_us.next().unwrap());
        store.append_record(record(keys.iter().map(|key| Change::Delete { key }), true));
        settle(&store).unwrap();
    }
    for now_us in times_us.take(60) {
        store.set_time(now_us);
        settle(&store).unwrap();
    }
    assert!(!store.is_space_low(), "rows of {length} bytes: {:?}", store.stats());
}

#[test]
fn a_shortage_is_reported_before_any_other_work_can_make_it_old_news() {
    let disk = SimDisk::new(1);
    let store = open(&disk).unwrap();
    store.maintain().unwrap();
    for number in 0..40 {
        store.append_record(put(&key(1, 0), &[3; 40], number == 39));
        store.commit(store.sync().unwrap());
    }

    disk.set_capacity(Some(disk.used_bytes()));
    assert!(!store.maintain().unwrap() && store.is_space_low());
    assert!(store.maintain().unwrap(), "the checkpoint is written in the space of the reserve");
}

#[test]
fn the_log_is_kept_for_a_slow_copy_but_only_up_to_a_limit() {
    let store = open(&SimDisk::new(1)).unwrap();
    store.keep_log_from(10);
    (0..100).try_for_each(|number| enqueue(&store, number)).unwrap();
    assert_eq!(store.entries(10, 100, u64::MAX).unwrap().map(Result::unwrap).count(), 91);
    assert!(store.entries(9, 100, u64::MAX).is_none());
    (100..2000).try_for_each(|number| dequeue(&store, number)).unwrap();
    assert!(store.stats().log_bytes_held <= 32 << 10);
}

#[test]
fn a_large_store_that_empties_gives_its_space_back() {
    let disk = SimDisk::new(1);
    let (store, value) = (open(&disk).unwrap(), vec![1; 8 << 20]);
    for number in 0..12 {
        store.append_record(put(&key(1, number), &value, true));
        settle(&store).unwrap();
    }
    assert!(disk.used_bytes() > 96 << 20);
    (0..100).try_for_each(|number| dequeue(&store, number)).unwrap();
    assert!(disk.used_bytes() < 65 << 20, "{} bytes", disk.used_bytes());
}

#[test]
fn a_small_store_that_goes_idle_after_a_burst_gives_its_log_back_whenever_power_is_lost() {
    let original = SimDisk::new(1);
    let store = open(&original).unwrap();
    for number in 0..300 {
        store.append_record(put(b"key", &[number as u8; 1000], number % 50 == 40));
        store.commit(store.sync().unwrap());
        if number % 50 != 40 {
            store.maintain().unwrap();
        }
    }
    store.append_record(put(b"key", b"last", true));
    store.sync().unwrap();
    assert!(original.used_bytes() > 60_000);
    for step in 0.. {
        let disk = original.image();
        let store = open(&disk).unwrap();
        disk.crash_after(step);
        let finished = settle(&store).is_ok();
        assert!(!finished || disk.used_bytes() < 45_000, "{} bytes", disk.used_bytes());
        disk.power_loss();
        assert_eq!(recovered(&open(&disk).unwrap()).unwrap()[&b"key"[..]], b"last");
        let (_, rows) = filled(&disk, step, 100);
        assert!(recovered(&open(&disk).unwrap()).unwrap() == rows);
        if finished {
            break;
        }
    }
}

#[test]
fn a_snapshot_that_is_held_for_long_keeps_only_its_own_pages() {
    let disk = SimDisk::new(1);
    let (store, mut rows) = (open(&disk).unwrap(), Rows::new());
    let write_all = |round: u8| {
        (0..2000)
            .for_each(|number| _ = store.append_record(put(&key(1, number), &[round; 40], number == 1999)));
        settle(&store).unwrap();
    };
    (0..3).for_each(write_all);
    let (mut snapshot, expected, before) = (store.snapshot(), recovered(&store).unwrap(), disk.used_bytes());
    (3..40).for_each(write_all);
    assert!(disk.used_bytes() < 2 * before, "{before} bytes became {}", disk.used_bytes());
    while let Some(chunk) = snapshot.next_chunk(1000).unwrap() {
        apply(&mut rows, &chunk);
    }
    assert!(rows == expected);
}

#[test]
fn a_store_is_short_of_space_while_it_still_has_room_for_what_its_kernel_owes() {
    let disk = SimDisk::new(1);
    disk.set_capacity(Some(400_000));
    let (store, mut count) = (open(&disk).unwrap(), 0);
    let owe =
        |rows: u64| store.append_record(put(OWED_KEY, &postcard::to_stdvec(&(100 * rows)).unwrap(), false));
    while !store.is_space_low() {
        owe(count + 20);
        enqueue(&store, count).unwrap();
        count += 1;
    }
    assert_eq!(
        disk.refused_writes(),
        0,
        "the reserve took the last of the disk, which the log may have needed"
    );
    // Finishing each makes a row as long again.
    for number in 0..count {
        owe(count - number);
        enqueue(&store, count + number).unwrap();
    }
    assert!(store.stats().log_bytes_held < 4000);
    assert!(disk.open("reserve").unwrap().size().unwrap() < 40_000);
}

#[test]
fn a_checkpoint_that_would_rewrite_more_leaves_than_fit_is_made_in_the_room_that_is_left() {
    let disk = SimDisk::new(1);
    let store = open(&disk).unwrap();
    for number in 0..2000 {
        store.append_record(put(&key(1, number), &[3; 500], number % 20 == 19));
        settle(&store).unwrap();
    }
    disk.set_capacity(Some(disk.used_bytes() + 60_000));
    for number in 0..100 {
        store.append_record(put(&key(1, 20 * number), &[4; 70], number == 99));
    }
    let rows = recovered(&store).unwrap();
    (0..3).for_each(|_| settle(&store).unwrap());
    assert_eq!(store.stats().log_bytes_held, 0);
    disk.power_loss();
    assert!(recovered(&open(&disk).unwrap()).unwrap() == rows);
}

#[test]
fn a_shortage_ends_once_the_rows_that_caused_it_are_gone_though_the_file_cannot_shrink() {
    let disk = SimDisk::new(1);
    disk.set_capacity(Some(500_000));
    let (store, mut count) = (open(&disk).unwrap(), 0);
    while !store.is_space_low() {
        enqueue(&store, count).unwrap();
        count += 1;
    }
    (0..count).try_for_each(|number| dequeue(&store, number)).unwrap();
    assert!(!store.is_space_low());
}

#[test]
fn that_is_so_though_the_disk_has_no_room_for_the_whole_file_again() {
    let disk = SimDisk::new(1);
    let options = Options { reserve_bytes: 1 << 20, ..Options::tiny() };
    let store = Store::open(Arc::new(disk.clone()), options).unwrap();
    (0..8000).try_for_each(|number| enqueue(&store, number)).unwrap();
    disk.set_capacity(Some(disk.used_bytes() - disk.open("reserve").unwrap().size().unwrap() / 2));
    disk.open("reserve").unwrap().truncate(0).unwrap();
    store.maintain().unwrap();
    assert!(store.is_space_low());

    (0..7900).try_for_each(|number| dequeue(&store, number)).unwrap();

    assert!(!store.is_space_low(), "{:?}", store.stats());
}

#[test]
fn the_rows_shrink_with_no_further_checkpoint() {
    let disk = SimDisk::new(1);
    let (store, value) = (open(&disk).unwrap(), vec![1; 8 << 20]);
    for number in 0..12 {
        store.append_record(put(&key(1, number), &value, true));
        settle(&store).unwrap();
    }
    // The first checkpoint makes room at the start of the file for what the second writes.
    [0, 19].into_iter().try_for_each(|number| dequeue(&store, number)).unwrap();
    let reader = store.recover().0;
    (1..20).try_for_each(|number| dequeue(&store, number)).unwrap();
    assert!(disk.used_bytes() > 96 << 20 && store.upkeep_due_in_us() <= 1_000_000);
    reader.advance();
    store.maintain().unwrap();
    assert!(disk.used_bytes() < 65 << 20, "{} bytes", disk.used_bytes());
}

#[test]
fn the_log_that_is_kept_for_a_slow_copy_never_fills_the_disk() {
    let disk = SimDisk::new(1);
    disk.set_capacity(Some(200_000));
    let options = Options { kept_log_bytes: 1 << 30, ..Options::tiny() };
    let store = Store::open(Arc::new(disk), options).unwrap();
    store.keep_log_from(1);
    for number in 0..1000 {
        store.append_record(put(b"key", &[1; 1000], number % 5 == 0));
        settle(&store).unwrap();
        assert!(!store.is_space_low(), "after {number}");
    }
}

//! How long a checkpoint, and so the kernel, can wait. Time is counted in round trips, to read or sync a cold, slow disk.

use std::{io, ops::Range, sync::Arc};

use parking_lot::Mutex;
use vatkeep_store::{Disk, File, Identity, Options, SimDisk, Store};

use crate::{
    model::*,
    runs::{change, random_key},
};

#[derive(Clone)]
struct SlowDisk(SimDisk, Arc<Mutex<Trips>>);

struct SlowFile(Arc<dyn File>, Arc<Mutex<Trips>>);

/// What is read ahead comes with the next trip. Memory is short, so it has gone again by the one after.
#[derive(Default)]
struct Trips {
    count: u64,
    asked: Vec<Range<u64>>,
    arrived: Vec<Range<u64>>,
    /// Runs at the first read from that count on.
    interruption: Option<(u64, Box<dyn FnOnce() + Send>)>,
}

impl Trips {
    fn make(&mut self) {
        (self.count, self.arrived) = (self.count + 1, std::mem::take(&mut self.asked));
    }
}

impl Disk for SlowDisk {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(SlowFile(self.0.open(name)?, self.1.clone())))
    }

    fn names(&self) -> io::Result<Vec<String>> {
        self.0.names()
    }

    fn identity(&self) -> io::Result<Identity> {
        self.0.identity()
    }
}

impl File for SlowFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let (mut trips, end) = (self.1.lock(), offset + buffer.len() as u64);
        if !trips.arrived.iter().any(|range| range.start <= offset && end <= range.end) {
            trips.make();
        }
        let count = trips.count;
        let interruption = trips.interruption.take_if(|(at, _)| *at <= count);
        drop(trips);
        interruption.into_iter().for_each(|(_, run)| run());
        self.0.read_at(offset, buffer)
    }

    fn read_cached(&self, offset: u64, bytes: usize) -> io::Result<Option<Vec<u8>>> {
        self.0.read_cached(offset, bytes)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write_at(offset, bytes)
    }

    fn size(&self) -> io::Result<u64> {
        self.0.size()
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.0.truncate(size)
    }

    fn sync(&self) -> io::Result<()> {
        self.1.lock().make();
        self.0.sync()
    }

    fn read_ahead(&self, range: Range<u64>) {
        self.1.lock().asked.push(range);
    }
}

struct Slow {
    store: Store,
    disk: SimDisk,
    trips: Arc<Mutex<Trips>>,
}

impl Slow {
    fn new(options: Options) -> Self {
        let disk = SlowDisk(SimDisk::new(1), Arc::default());
        Self {
            disk: disk.0.clone(),
            trips: disk.1.clone(),
            store: Store::open(Arc::new(disk), options).unwrap(),
        }
    }

    fn write(&self, record: Vec<u8>) {
        self.store.append_record(record);
        self.store.commit(self.store.sync().unwrap());
    }

    fn trips_in(&self, work: impl FnOnce()) -> u64 {
        let before = self.trips.lock().count;
        work();
        self.trips.lock().count - before
    }

    /// Until the kernel would hear of it.
    fn trips_to_checkpoint(&self) -> u64 {
        let (store, before) = (&self.store, self.store.stats().checkpoints);
        self.trips_in(|| {
            while store.stats().checkpoints == before {
                assert!(store.maintain().unwrap());
            }
        })
    }
}

fn real_sizes() -> Options {
    Options { cache_bytes: 0, reserve_bytes: 4096, ..Options::default() }
}

/// A tree of 400,000 random keys, in 6,500 leaves.
fn large(options: Options) -> Slow {
    let slow = Slow::new(options);
    slow.write(change(0..400_000, Some(&[7; 50])));
    settle(&slow.store).unwrap();
    slow
}

#[test]
fn a_checkpoint_asks_for_the_leaves_of_scattered_changes_together() {
    let slow = large(real_sizes());
    slow.write(change(0..1000, Some(b"new")));
    let trips = slow.trips_to_checkpoint();
    assert!(slow.store.stats().runs == 0 && trips < 100, "{trips} trips");
}

#[test]
fn no_step_of_a_merge_waits_for_leaves_one_by_one() {
    let (slow, mut most_trips) = (large(real_sizes()), 0);
    for round in 0..8 {
        let numbers = round * 20_000..(round + 1) * 20_000;
        slow.write(if round < 6 { change(numbers, Some(&[8; 50])) } else { change(numbers, None) });
        let mut has_moved = true;
        while has_moved {
            most_trips = most_trips.max(slow.trips_in(|| has_moved = slow.store.maintain().unwrap()));
        }
    }
    assert!(slow.store.stats().runs <= 2 && most_trips < 200, "{most_trips} trips");
}

#[test]
fn a_merge_into_the_tree_stops_soon_when_checkpoints_come_to_wait_for_it_and_loses_no_row() {
    for trips_before in [1, 10, 40] {
        let slow = large(real_sizes());
        for first in (0..60_000).step_by(12_000) {
            slow.write(change(first..first + 12_000, None));
            slow.trips_to_checkpoint();
        }
        let (store, at) = (slow.store.clone(), slow.trips.lock().count + trips_before);
        let end_epochs = move || {
            (0..2).for_each(|_| _ = store.append_record(record([], true)));
            store.commit(store.sync().unwrap());
        };
        slow.trips.lock().interruption = Some((at, Box::new(end_epochs)));
        let written = || slow.store.stats().checkpoint_bytes_written;
        let (before, trips) = (written(), slow.trips_to_checkpoint());
        assert!(trips < trips_before + 40 && written() - before < 4 << 20, "{trips} trips");

        settle(&slow.store).unwrap();
        assert_eq!(slow.store.stats().runs, 0);
        let rows: Rows = (60_000..400_000).map(|number| (random_key(number), vec![7; 50])).collect();
        assert!(recovered(&slow.store).unwrap() == rows);
    }
}

#[test]
fn merges_that_are_behind_hold_up_a_checkpoint_only_in_proportion_to_the_last_one() {
    let slow = large(Options { scattered_pages: 16, merge_bytes: 16 << 10, ..real_sizes() });
    for first in (400_000..600_000).step_by(2000) {
        slow.write(change(first..first + 2000, Some(&[7; 50])));
        slow.trips_to_checkpoint();
    }
    assert!(slow.store.stats().runs > 24, "{:?}", slow.store.stats());
    slow.write(put(&key(3, 0), b"", true));
    slow.trips_to_checkpoint();
    slow.write(put(&key(3, 1), b"", true));
    let trips = slow.trips_to_checkpoint();
    assert!(trips < 20, "{trips} trips");
}

#[test]
fn no_checkpoint_waits_for_all_the_segments_that_a_lagging_copy_held_back() {
    let slow = Slow::new(Options { kept_log_bytes: 1 << 30, ..Options::tiny() });
    slow.store.keep_log_from(1);
    for _ in 0..1000 {
        slow.write(put(b"key", &[7; 4000], true));
        settle(&slow.store).unwrap();
    }
    slow.store.keep_log_from(u64::MAX);
    for most_trips in [10, 40] {
        slow.write(put(b"key", b"", true));
        let trips = slow.trips_to_checkpoint();
        assert!(trips < most_trips, "{trips} trips");
    }
    settle(&slow.store).unwrap();
    assert!(slow.store.stats().disk_bytes < 100 << 10);
}

#[test]
fn a_scan_that_missed_is_fetched_in_a_few_trips() {
    let slow = large(Options { cache_bytes: 1 << 20, ..real_sizes() });
    let (reader, _) = slow.store.recover();
    slow.disk.set_cold(true);
    let miss = reader.try_scan(&random_key(0), &mut |_, _| true).unwrap().unwrap();
    let trips = slow.trips_in(|| miss.fetch());
    assert!(trips <= 6, "{trips} trips");
}

//! How long log syncs take while checkpoints run, with background writes paced or left to one sync.

use std::{
    io,
    path::Path,
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};

use vatkeep_store::{Disk, Event, File, Options, RealDisk, Solo};
use vatkeep_wire::record::{Change, Writer};

use crate::{key, value};

/// Forwards all but `write_back`.
struct Burst<T>(T);

impl Disk for Burst<RealDisk> {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(Burst(self.0.open(name)?)))
    }
    fn names(&self) -> io::Result<Vec<String>> {
        self.0.names()
    }
    fn identity(&self) -> io::Result<u128> {
        self.0.identity()
    }
}

impl File for Burst<Arc<dyn File>> {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_at(offset, buffer)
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
        self.0.sync()
    }
    fn allocate(&self, size: u64) -> io::Result<()> {
        self.0.allocate(size)
    }
}

/// 2,000 records a second for 12 s, each of ten random rows of 800 bytes, with a cut each second.
pub fn run(name: &str, directory: &Path) {
    let disk = RealDisk::open(directory).unwrap();
    let disk: Arc<dyn Disk> = if name == "paced" { Arc::new(disk) } else { Arc::new(Burst(disk)) };
    let (sender, events) = mpsc::channel();
    let solo = Solo::start(
        disk,
        Options::default(),
        Arc::new(move |event| _ = sender.send((Instant::now(), event))),
    );
    let Ok((_, Event::Lead(mut tenure))) = events.recv() else { panic!("no tenure") };
    let (reader, began, mut sent) = (tenure.store.recover().0, Instant::now(), Vec::new());
    for nth in 0..24_000 {
        std::thread::sleep(
            (began + Duration::from_micros(500) * nth).saturating_duration_since(Instant::now()),
        );
        let mut record = Writer::with_capacity(9000);
        (0..10).for_each(|_| {
            record.push(Change::Put { key: &key(1, fastrand::u64(..)), value: &value(1, 800) })
        });
        sent.push(Instant::now());
        tenure.log.append(record.finish(nth % 2000 == 1999));
        reader.advance();
    }
    drop(solo);
    let mut waits = Vec::new();
    for (at, event) in events.try_iter() {
        if let Event::Durable { ticket, .. } = event {
            waits.extend(sent[waits.len()..ticket as usize].iter().map(|&sent| at - sent));
        }
    }
    waits.sort();
    let [p50, p99, p999, most] = [500, 990, 999, 1000].map(|share| waits[(waits.len() - 1) * share / 1000]);
    println!("  append to durable: p50 {p50:.2?}, p99 {p99:.2?}, p99.9 {p999:.2?}, most {most:.2?}");
}

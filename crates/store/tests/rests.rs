//! A stop, a reopening, the news of a full disk and the pieces of a snapshot all wait for `maintain` to return.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use vatkeep_store::{Disk, File, Options, SimDisk, Store};
use vatkeep_wire::record::{self, Change};

/// About 30 MB a second.
const PIECE: Duration = Duration::from_millis(8);

struct Slow<T> {
    inner: T,
    waited_us: Arc<AtomicU64>,
}

impl Disk for Slow<SimDisk> {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(Slow { inner: self.inner.open(name)?, waited_us: self.waited_us.clone() }))
    }

    fn names(&self) -> io::Result<Vec<String>> {
        self.inner.names()
    }

    fn identity(&self) -> io::Result<vatkeep_store::Identity> {
        self.inner.identity()
    }
}

impl File for Slow<Arc<dyn File>> {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.inner.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.inner.write_at(offset, bytes)
    }

    fn size(&self) -> io::Result<u64> {
        self.inner.size()
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.inner.truncate(size)
    }

    fn sync(&self) -> io::Result<()> {
        self.inner.sync()
    }

    fn write_back(&self) -> io::Result<()> {
        let began = Instant::now();
        std::thread::sleep(PIECE);
        self.waited_us.fetch_add(began.elapsed().as_micros() as u64, Relaxed);
        Ok(())
    }
}

#[test]
fn the_segments_that_a_checkpoint_frees_share_one_second_of_rest() {
    let waited_us = Arc::<AtomicU64>::default();
    let disk = Slow { inner: SimDisk::new(1), waited_us: waited_us.clone() };
    let store = Store::open(Arc::new(disk), Options { reserve_bytes: 4096, ..Options::default() }).unwrap();
    let append = |key: u8, cut| {
        let mut writer = record::Writer::with_capacity(0);
        writer.push(Change::Put { key: &[key], value: &vec![1; 256 << 10] });
        store.append_record(writer.finish(cut));
        store.commit(store.sync().unwrap());
    };
    // One epoch of the default size, whose rows are few.
    for _ in 0..128 {
        append(1, false);
        store.maintain().unwrap();
    }
    append(1, true);
    append(2, false);

    waited_us.store(0, Relaxed);
    let began = Instant::now();
    assert!(store.maintain().unwrap());
    let besides_the_disk = began.elapsed() - Duration::from_micros(waited_us.load(Relaxed));
    assert!(besides_the_disk < Duration::from_secs(3), "{besides_the_disk:?}");
}

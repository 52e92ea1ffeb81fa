//! `aged-alternatives runs|tree|fjall DIR MILLIONS`: an escrow's rows, with random IDs and no kernel.
//!
//! Each swap proves two random keys absent, and adds them and one row in order. The store grows with everything
//! cached. It is then opened with a cache of a twentieth of its size, and leaves the page cache after each checkpoint.

use std::{collections::BTreeMap, fs, os::fd::AsRawFd, path::Path, sync::Arc, time::Instant};

use fjall::config::PinningPolicy;
use vatkeep_store::{Options, Reader, RealDisk, Store};
use vatkeep_wire::record::{Change, Writer};

/// About as many as make 16 MiB of an escrow's log.
const SWAPS_PER_CHECKPOINT: u64 = 8000;
const COLD_CHECKPOINTS: u64 = 30;

type Edits = BTreeMap<Vec<u8>, Vec<u8>>;

trait Rows {
    fn commit(&mut self, edits: &Edits);
    fn has(&self, key: &[u8]) -> bool;
    /// Bytes so far, leaving out any log.
    fn written(&self) -> f64 {
        counter("/proc/self/io", "wchar:")
    }
}

struct Ours(Reader, Store);

impl Rows for Ours {
    fn commit(&mut self, edits: &Edits) {
        let mut writer = Writer::with_capacity(4 << 20);
        edits.iter().for_each(|(key, value)| writer.push(Change::Create { key, value }));
        self.1.append_record(writer.finish(true));
        self.1.commit(self.1.sync().unwrap());
        while self.1.maintain().unwrap() {
            self.0.advance();
        }
    }

    fn has(&self, key: &[u8]) -> bool {
        let mut found = false;
        self.0.get(key, &mut |_| found = true).unwrap();
        found
    }

    fn written(&self) -> f64 {
        self.1.stats().checkpoint_bytes_written as f64
    }
}

struct Fjall(fjall::Keyspace, fjall::Database);

impl Rows for Fjall {
    fn commit(&mut self, edits: &Edits) {
        let mut ingestion = self.0.start_ingestion().unwrap();
        edits.iter().for_each(|(key, value)| ingestion.write(&key[..], &value[..]).unwrap());
        ingestion.finish().unwrap();
        self.1.persist(fjall::PersistMode::SyncData).unwrap();
    }

    fn has(&self, key: &[u8]) -> bool {
        self.0.contains_key(key).unwrap()
    }
}

fn open(name: &str, directory: &Path, cache_bytes: u64) -> Box<dyn Rows> {
    if name == "fjall" {
        let database = fjall::Database::builder(directory).cache_size(cache_bytes).open().unwrap();
        let options = || {
            fjall::KeyspaceCreateOptions::default()
                .filter_block_pinning_policy(PinningPolicy::all(true))
                .index_block_pinning_policy(PinningPolicy::all(true))
        };
        return Box::new(Fjall(database.keyspace("rows", options).unwrap(), database));
    }
    let mut options = Options { cache_bytes: cache_bytes as usize, ..Options::default() };
    if name == "tree" {
        // Every change goes into the tree, whose leaves still have fingerprints.
        options.scattered_pages = usize::MAX;
    }
    let store = Store::open(Arc::new(RealDisk::open(directory).unwrap()), options).unwrap();
    Box::new(Ours(store.recover().0, store))
}

fn random_keys(number: u64) -> [Vec<u8>; 2] {
    let mut rng = fastrand::Rng::with_seed(number);
    let text = format!("{:032x}0000", rng.u128(..));
    [[&[27; 17], text.as_bytes()].concat(), [&[8; 21][..], &rng.u128(..).to_le_bytes()].concat()]
}

/// Returns the seconds spent on reads, and on checkpoints.
fn swaps(rows: &mut dyn Rows, first: u64) -> [f64; 2] {
    let (numbers, mut edits, mut rng) = (first..first + SWAPS_PER_CHECKPOINT, Edits::new(), fastrand::Rng::new());
    let mut value = |bytes: usize| (0..bytes).map(|_| rng.u8(..)).collect::<Vec<_>>();
    let keys: Vec<_> = numbers.clone().map(random_keys).collect();
    let start = Instant::now();
    assert!(keys.iter().flatten().all(|key| !rows.has(key)));
    let read_s = start.elapsed().as_secs_f64();
    for (number, [outcome, id]) in numbers.zip(keys) {
        let record = [&[8; 20][..], &[9], &number.to_be_bytes()].concat();
        edits.extend([(outcome, value(100)), (id, value(6)), (record, value(150))]);
    }
    let start = Instant::now();
    rows.commit(&edits);
    [read_s, start.elapsed().as_secs_f64()]
}

fn each_file(path: &Path, visit: &mut dyn FnMut(fs::File)) {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().for_each(|entry| each_file(&entry.path(), visit)),
        Err(_) => fs::File::open(path).into_iter().for_each(visit),
    }
}

fn counter(file: &str, name: &str) -> f64 {
    let text = fs::read_to_string(file).unwrap();
    text.lines().find_map(|line| line.strip_prefix(name)?.split_whitespace().next()?.parse().ok()).unwrap()
}

fn cpu_s() -> f64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is valid for the call.
    unsafe { libc::clock_gettime(libc::CLOCK_PROCESS_CPUTIME_ID, &mut time) };
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

fn stretch(label: &str, rows: &mut dyn Rows, next: &mut u64, checkpoints: u64, between: &dyn Fn()) {
    let counts = |rows: &dyn Rows| [rows.written(), counter("/proc/self/io", "read_bytes:"), cpu_s() * 1e6];
    let (before, mut seconds) = (counts(rows), [0.0; 2]);
    for _ in 0..checkpoints {
        between();
        let took = swaps(rows, *next);
        (seconds, *next) = ([seconds[0] + took[0], seconds[1] + took[1]], *next + SWAPS_PER_CHECKPOINT);
    }
    let (after, count) = (counts(rows), (checkpoints * SWAPS_PER_CHECKPOINT) as f64);
    let [written, read, cpu_us] = [0, 1, 2].map(|nth| (after[nth] - before[nth]) / count);
    let [gets_us, checkpoint_us] = seconds.map(|seconds| seconds * 1e6 / count);
    println!(
        "{label}, a swap: {gets_us:.1} us of gets, {checkpoint_us:.1} of checkpoints, {cpu_us:.1} of CPU, \
         {written:.0} bytes written, {read:.0} read from the disk"
    );
}

fn main() {
    let [_, name, directory, millions] = &std::env::args().collect::<Vec<_>>()[..] else { panic!("see the top") };
    let half = (millions.parse::<f64>().unwrap() * 1e6) as u64 / SWAPS_PER_CHECKPOINT / 2;
    let (directory, mut next, mut bytes) = (Path::new(directory), 0, 0);
    let mut rows = open(name, directory, 1 << 30);
    stretch("first half", &mut *rows, &mut next, half, &|| {});
    stretch("second half", &mut *rows, &mut next, half, &|| {});
    drop(rows);
    each_file(directory, &mut |file| bytes += file.metadata().unwrap().len());
    println!("{} MiB on disk", bytes >> 20);

    let mut rows = open(name, directory, bytes / 20);
    // SAFETY: the call takes no pointer, and `file` is open.
    let forget = |file: fs::File| _ = unsafe { libc::posix_fadvise(file.as_raw_fd(), 0, 0, libc::POSIX_FADV_DONTNEED) };
    let evict = || each_file(directory, &mut { forget });
    stretch("just opened", &mut *rows, &mut next, 3, &evict);
    stretch("cold", &mut *rows, &mut next, COLD_CHECKPOINTS, &evict);
    assert!((0..next).step_by(997).flat_map(random_keys).all(|key| rows.has(&key)));
    fs::remove_dir_all(directory).unwrap();
}

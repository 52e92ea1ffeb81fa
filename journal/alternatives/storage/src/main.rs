//! `storage-alternatives tree|redb|redb-packed|fjall queue|accounts|tiny|flips DIRECTORY`, or
//! `storage-alternatives paced|burst spikes DIRECTORY`
//!
//! CPU is the whole process's, so it includes fjall's background threads while they overlap a timed step.

mod spikes;
mod stores;

use std::{
    collections::BTreeMap,
    fs,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    time::Instant,
};

use stores::{Edits, Rows, open};
use xxhash_rust::xxh3::xxh3_64;

fn key(table: u8, number: u64) -> Vec<u8> {
    [&[table][..], &number.to_be_bytes()].concat()
}

fn value(number: u64, bytes: usize) -> Vec<u8> {
    let mut value = vec![0; bytes];
    fastrand::Rng::with_seed(number).fill(&mut value);
    value
}

fn usage() -> libc::rusage {
    // SAFETY: all zeros is a valid `rusage`, and the pointer is good for the call.
    unsafe {
        let mut usage = std::mem::zeroed();
        libc::getrusage(libc::RUSAGE_SELF, &mut usage);
        usage
    }
}

/// Bytes passed to `write` calls. The count of blocks in `rusage` charges a whole folio for each page dirtied.
fn written_bytes() -> f64 {
    let figures = fs::read_to_string("/proc/self/io").unwrap();
    figures.lines().find_map(|line| line.strip_prefix("wchar: ")).unwrap().parse().unwrap()
}

#[derive(Default)]
struct Meter {
    wall_s: f64,
    cpu_s: f64,
    written_bytes: f64,
}

impl Meter {
    fn time<T>(&mut self, work: impl FnOnce() -> T) -> T {
        let cpu_s = |it: &libc::rusage| {
            [it.ru_utime, it.ru_stime].map(|t| t.tv_sec as f64 + t.tv_usec as f64 / 1e6).iter().sum::<f64>()
        };
        let (written, before, began) = (written_bytes(), usage(), Instant::now());
        let result = work();
        self.wall_s += began.elapsed().as_secs_f64();
        self.cpu_s += cpu_s(&usage()) - cpu_s(&before);
        self.written_bytes += written_bytes() - written;
        result
    }

    fn commit(&mut self, rows: &mut dyn Rows, edits: &Edits) {
        rows.log(edits);
        self.time(|| rows.commit(edits));
    }

    fn print(&self, what: &str, count: u64) {
        let [wall, cpu, bytes] =
            [self.wall_s * 1e6, self.cpu_s * 1e6, self.written_bytes].map(|sum| sum / count as f64);
        println!("  {what}: {wall:.2} us wall, {cpu:.2} us CPU, {bytes:.0} B written");
    }
}

fn files(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect()
}

fn disk_mib(directory: &Path) -> u64 {
    files(directory).iter().filter_map(|path| path.metadata().ok()).map(|it| it.blocks() * 512).sum::<u64>()
        >> 20
}

/// An outbox entry, a promise and a continuation for each of 3 million calls, filled and then drained in order.
fn queue(name: &str, directory: &Path) {
    const COUNT: u64 = 3_000_000;
    const BATCH: u64 = 50_000;
    let keys =
        |start: u64| (1..4).flat_map(move |table| (start..start + BATCH).map(move |number| (table, number)));
    let (mut rows, [mut fill, mut reopen, mut read, mut drain]) = (open(name, directory), Default::default());
    for start in (0..COUNT).step_by(BATCH as usize) {
        let row = |(table, number): (u8, u64)| {
            (key(table, number), Some(value(number, [150, 20, 70][table as usize - 1])))
        };
        Meter::commit(&mut fill, &mut *rows, &keys(start).map(row).collect::<Vec<_>>());
    }
    println!("  full: {} MiB on disk", disk_mib(directory));
    drop(rows);
    rows = Meter::time(&mut reopen, || open(name, directory));
    for start in (0..COUNT).step_by(BATCH as usize) {
        let in_turn: Vec<_> =
            (start..start + BATCH).flat_map(|number| [1, 2, 3].map(|table| key(table, number))).collect();
        Meter::time(&mut read, || in_turn.iter().for_each(|key| assert!(rows.get(key).is_some())));
        Meter::commit(
            &mut drain,
            &mut *rows,
            &keys(start).map(|(table, number)| (key(table, number), None)).collect::<Vec<_>>(),
        );
    }
    fill.print("fill, a call", COUNT);
    reopen.print("open", 1);
    read.print("get in order", 3 * COUNT);
    drain.print("drain, a call", COUNT);
}

/// A million accounts. Each of a million swaps changes two, drawn with weight 1/rank, and adds a random key.
fn accounts(name: &str, directory: &Path) {
    const COUNT: u64 = 1_000_000;
    const BATCH: u64 = 10_000;
    let (mut rows, mut rng) = (open(name, directory), fastrand::Rng::with_seed(1));
    for start in (0..COUNT).step_by(100_000) {
        let edits: Vec<_> =
            (start..start + 100_000).map(|number| (key(1, number), Some(value(number, 40)))).collect();
        Meter::default().commit(&mut *rows, &edits);
    }
    let [mut hit, mut miss, mut write]: [Meter; 3] = Default::default();
    for _ in 0..COUNT / BATCH {
        let accounts: Vec<_> =
            (0..2 * BATCH).map(|_| key(1, (COUNT as f64).powf(rng.f64()) as u64 * 7919 % COUNT)).collect();
        let fresh: Vec<_> = (0..BATCH).map(|_| key(2, rng.u64(..))).collect();
        hit.time(|| accounts.iter().for_each(|key| assert!(rows.get(key).is_some())));
        miss.time(|| fresh.iter().for_each(|key| assert!(rows.get(key).is_none())));
        let edits: BTreeMap<_, _> =
            accounts.into_iter().chain(fresh).map(|key| (key, Some(value(rng.u64(..), 40)))).collect();
        write.commit(&mut *rows, &edits.into_iter().collect::<Vec<_>>());
    }
    hit.print("get an account", 2 * COUNT);
    miss.print("miss a key", COUNT);
    write.print("checkpoint, a swap", COUNT);
    println!("  end: {} MiB on disk", disk_mib(directory));
}

/// What a simulator asks for. Run it on a file system in memory.
fn tiny(name: &str, directory: &Path) {
    let [mut opening, mut commits]: [Meter; 2] = Default::default();
    for round in 0..50 {
        let mut rows = opening.time(|| open(name, directory));
        for batch in 0..10 {
            let edits: Vec<_> =
                (0..20).map(|number| (key(1, number * 10 + batch), Some(value(round, 40)))).collect();
            commits.commit(&mut *rows, &edits);
        }
    }
    opening.print("open", 50);
    commits.print("commit 20 rows", 500);
}

/// Flips one bit in a page that is not blank, reopens, and reads every row.
fn flips(name: &str, directory: &Path) {
    std::panic::set_hook(Box::new(|_| {}));
    let (mut rng, mut verdicts) = (fastrand::Rng::with_seed(1), BTreeMap::new());
    for _ in 0..300 {
        let _ = fs::remove_dir_all(directory);
        let edits: Vec<_> = (0..5000).map(|number| (key(1, number), Some(value(number, 40)))).collect();
        Meter::default().commit(&mut *open(name, directory), &edits);
        let mut pages = Vec::new();
        for path in files(directory).into_iter().filter(|path| !path.to_str().unwrap().contains("/log.")) {
            let bytes = fs::read(&path).unwrap();
            let used = bytes.chunks(4096).enumerate().filter(|(_, page)| *page != &[0; 4096][..page.len()]);
            pages.extend(used.map(|(nth, page)| (path.clone(), nth * 4096, page.to_vec())));
        }
        let (path, start, page) = rng.choice(pages).unwrap();
        let at = rng.usize(..page.len());
        let file = fs::File::options().write(true).open(path).unwrap();
        file.write_all_at(&[page[at] ^ 1 << rng.u8(..8)], (start + at) as u64).unwrap();
        let all_right = std::panic::catch_unwind(|| {
            let mut rows = open(name, directory);
            edits.iter().all(|(key, value)| rows.get(key) == value.as_deref().map(xxh3_64))
        });
        *verdicts
            .entry(all_right.map_or("reported", |right| if right { "harmless" } else { "wrong" }))
            .or_insert(0) += 1;
    }
    println!("  {verdicts:?}");
}

fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [name, work, directory] = &arguments[..] else { panic!("see the first line of main.rs") };
    assert!(!Path::new(directory).exists(), "give a directory that does not exist");
    let run = match &work[..] {
        "queue" => queue,
        "accounts" => accounts,
        "tiny" => tiny,
        "spikes" => spikes::run,
        _ => flips,
    };
    println!("{name} {work}");
    run(name, Path::new(directory));
    println!("  peak memory: {} MiB", usage().ru_maxrss >> 10);
    fs::remove_dir_all(directory).unwrap();
}

use bytes::Bytes;
use fastrand::Rng;
use vatkeep_store::{Entry, Kind, Position, Result, SimDisk, Store};

use crate::model::*;

/// The records appended so far, and how many a sync has confirmed.
#[derive(Default)]
struct History {
    records: Vec<Vec<u8>>,
    confirmed: usize,
}

impl History {
    fn run_until_it_fails(&mut self, disk: &SimDisk, rng: &mut Rng, torn_tails: &mut u64) -> Result<()> {
        let store = open(disk)?;
        *torn_tails += u64::from(store.stats().torn_tail);
        let found = store.last().index as usize;
        assert!((self.confirmed..=self.records.len()).contains(&found), "{found} of {}", self.confirmed);
        // What a boot has seen must survive the next fault, synced by its writer or not.
        self.records.truncate(found);
        self.confirmed = found;
        let mut rows = Rows::new();
        self.records.iter().for_each(|record| apply(&mut rows, record));
        assert!(recovered(&store)? == rows);
        for _ in 0..40 {
            for _ in 0..rng.usize(1..4) {
                let record = random_record(rng, &rows);
                apply(&mut rows, &record);
                self.records.push(record.clone());
                store.append_record(record);
            }
            self.confirmed = store.sync()? as usize;
            assert_eq!(self.confirmed, self.records.len());
            store.commit(self.confirmed as u64);
            if rng.bool() {
                store.maintain()?;
            }
            match rng.u8(..60) {
                0 => disk.fail_next_sync(),
                1 => disk.set_full(true),
                2 => disk.set_capacity(Some(disk.used_bytes() + rng.u64(..4000))),
                _ => {}
            }
        }
        Ok(())
    }
}

#[test]
fn no_crash_failed_sync_or_full_disk_loses_a_confirmed_record() {
    let mut torn_tails = 0;
    for seed in 0..1000 {
        let (disk, mut rng, mut history) = (SimDisk::new(seed), Rng::with_seed(seed), History::default());
        for _ in 0..12 {
            let soon = rng.bool();
            disk.crash_after(rng.u64(..if soon { 20 } else { 400 }));
            if let Err(error) = history.run_until_it_fails(&disk, &mut rng, &mut torn_tails) {
                assert!(!error.is_lasting(), "seed {seed}: {error}");
            }
            if rng.bool() {
                disk.power_loss()
            } else {
                disk.crash()
            }
            if rng.bool() {
                disk.set_full(false);
                disk.set_capacity(None);
            }
        }
    }
    assert!(torn_tails > 100, "only {torn_tails} torn tails were reached");
}

#[test]
fn nothing_is_confirmed_after_a_failed_sync_although_the_disk_recovers() {
    let disk = SimDisk::new(1);
    let store = open(&disk).unwrap();
    store.append_record(put(b"a", b"1", false));
    disk.fail_next_sync();
    assert!(store.sync().is_err());
    store.append_record(put(b"b", b"2", false));
    assert!(store.sync().is_err());
    assert!(!recovered(&open(&disk).unwrap()).unwrap().contains_key(&b"b"[..]));
}

fn entry(index: u64, term: u64, data: Vec<u8>) -> Entry {
    Entry { position: Position { index, term }, kind: Kind::Record, data: data.into() }
}

#[test]
fn a_replaced_suffix_never_reaches_a_checkpoint_or_a_restart() {
    let disk = SimDisk::new(2);
    let store = open(&disk).unwrap();
    store.append(entry(1, 1, put(b"kept", b"", true)));
    store.append(entry(2, 1, put(b"replaced", b"", true)));
    store.append(entry(3, 1, put(b"dropped", b"", true)));
    store.sync().unwrap();
    store.commit(1);
    assert!(store.maintain().unwrap());
    assert!(!store.maintain().unwrap());
    store.append(entry(2, 2, put(b"new", b"", false)));
    assert_eq!(store.sync(), Ok(2));

    disk.power_loss();
    let store = open(&disk).unwrap();
    assert_eq!(store.last(), Position { index: 2, term: 2 });
    assert_eq!(recovered(&store).unwrap().into_keys().collect::<Vec<_>>(), [&b"kept"[..], b"new"]);
}

fn install(from: &Store, to: &Store) -> Result<()> {
    let mut snapshot = from.snapshot();
    to.begin_install()?;
    while let Some(chunk) = snapshot.next_chunk(2000)? {
        to.install_chunk(&chunk)?;
    }
    to.finish_install(snapshot.position(), snapshot.digest(), snapshot.members())
}

#[test]
fn an_install_cut_short_at_any_step_leaves_the_old_store_or_the_new() {
    let (source, _) = filled(&SimDisk::new(3), 3, 120);
    let members = Entry { kind: Kind::Members, ..entry(121, 1, b"a, b, c".to_vec()) };
    source.append(members);
    source.append_record(put(b"last", b"", true));
    settle(&source).unwrap();
    let new_rows = recovered(&source).unwrap();
    let old_disk = SimDisk::new(4);
    let (_, old_rows) = filled(&old_disk, 4, 60);

    for step in 0.. {
        let disk = old_disk.image();
        let store = open(&disk).unwrap();
        disk.crash_after(step);
        let finished = install(&source, &store).is_ok();
        disk.power_loss();
        let rows = recovered(&open(&disk).unwrap()).unwrap();
        assert!(rows == new_rows || (rows == old_rows && !finished), "at step {step}");
        if finished {
            assert_eq!(open(&disk).unwrap().snapshot().members(), Bytes::from("a, b, c"));
            let (store, rows) = filled(&disk, 5, 100);
            assert!(recovered(&store).unwrap() == rows);
            break;
        }
    }
}

#[test]
fn an_erase_cut_short_never_leaves_an_older_store_that_looks_whole() {
    let original = SimDisk::new(5);
    let (_, rows) = filled(&original, 5, 60);
    for step in 0..30 {
        let disk = original.image();
        disk.crash_after(step);
        let finished = Store::erase(&disk).is_ok();
        disk.power_loss();
        match open(&disk) {
            Ok(store) => assert!(store.is_empty() || (!finished && recovered(&store).unwrap() == rows)),
            Err(error) => assert!(error.is_lasting() && !finished),
        }
    }
}

use std::sync::Arc;

use vatkeep_store::{Error, Options, RealDisk, Result, SimDisk, Store};

use crate::model::*;

fn backup() -> (Vec<u8>, Rows) {
    let (store, rows) = filled(&SimDisk::new(1), 1, 80);
    store.append_record(put(b"not committed", b"", false));
    let mut bytes = Vec::new();
    assert_eq!(store.backup(&mut bytes), Ok(bytes.len() as u64));
    (bytes, rows)
}

fn restore(disk: &SimDisk, bytes: &[u8]) -> Result<()> {
    Store::restore(Arc::new(disk.clone()), Options::tiny(), bytes)
}

#[test]
fn a_restored_store_is_known_for_a_copy_until_it_has_recorded_that() {
    let ((bytes, rows), disk) = (backup(), SimDisk::new(2));
    restore(&disk, &bytes).unwrap();
    assert_eq!(restore(&disk, &bytes), Err(Error::NotEmpty));
    assert!(open(&disk).unwrap().is_copied());
    let store = open(&disk).unwrap();
    assert!(store.is_copied() && recovered(&store).unwrap() == rows);
    store.append_record(put(b"unconfirmed", b"", false));
    store.sync().unwrap();
    assert!(!open(&disk).unwrap().is_copied());
    assert!(open(&disk.copy()).unwrap().is_copied());
}

#[test]
fn a_restore_cut_short_at_any_step_leaves_all_or_nothing() {
    let (bytes, rows) = backup();
    for step in 0.. {
        let disk = SimDisk::new(step);
        disk.crash_after(step);
        let finished = restore(&disk, &bytes).is_ok();
        disk.power_loss();
        let store = open(&disk).unwrap();
        assert!((store.is_empty() && !finished) || (store.is_copied() && recovered(&store).unwrap() == rows));
        if finished {
            break;
        }
    }
}

#[test]
fn a_short_or_damaged_backup_restores_nothing() {
    let (bytes, _) = backup();
    for at in (0..bytes.len()).step_by(97).chain([bytes.len() - 1]) {
        let mut flipped = bytes.clone();
        flipped[at] ^= 4;
        for bad in [&bytes[..at], &flipped] {
            let disk = SimDisk::new(3);
            assert!(matches!(restore(&disk, bad), Err(Error::BadBackup(_))), "at byte {at}");
            assert!(open(&disk).unwrap().is_empty());
        }
    }
}

#[test]
fn real_files_that_were_copied_are_known_for_a_copy_and_moved_ones_are_not() {
    let root = tempfile::tempdir().unwrap();
    let open =
        |name| Store::open(Arc::new(RealDisk::open(root.path().join(name)).unwrap()), Options::default());
    let store = open("first").unwrap();
    store.append_record(put(b"a", b"1", true));
    settle(&store).unwrap();
    drop(store);

    let copy = |from, to| {
        std::fs::create_dir_all(root.path().join(to)).unwrap();
        for file in std::fs::read_dir(root.path().join(from)).unwrap().map(Result::unwrap) {
            std::fs::copy(file.path(), root.path().join(to).join(file.file_name())).unwrap();
        }
    };
    copy("first", "copied");
    std::fs::rename(root.path().join("first"), root.path().join("moved")).unwrap();
    assert!(open("copied").unwrap().is_copied());
    assert!(!open("moved").unwrap().is_copied());

    // File times come from a clock that ticks every few milliseconds.
    std::thread::sleep(std::time::Duration::from_millis(20));
    copy("copied", "moved");
    assert!(open("moved").unwrap().is_copied());
}

#[test]
fn a_stopped_copy_is_backed_up_with_its_whole_log_and_restored_as_the_only_one() {
    let (survivor, fresh, mut bytes) = (SimDisk::new(4), SimDisk::new(5), Vec::new());
    let (store, rows) = filled(&survivor, 4, 40);
    store.save_ballot("term 3".into()).unwrap();
    Store::backup_stopped(Arc::new(survivor), Options::tiny(), &mut bytes).unwrap();
    restore(&fresh, &bytes).unwrap();
    let store = open(&fresh).unwrap();
    assert!(store.ballot().is_empty() && recovered(&store).unwrap() == rows);
}

#[test]
fn the_log_is_recycled_while_a_backup_waits_for_its_own_disk() {
    /// The store goes on being written during the backup's first write.
    struct Slow<'a>(Option<&'a Store>, Vec<u8>);

    impl std::io::Write for Slow<'_> {
        fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
            if let Some(store) = self.0.take() {
                for number in 0..1000 {
                    store.append_record(put(b"key", &[1; 1000], number % 5 == 0));
                    settle(store).unwrap();
                }
            }
            self.1.write(bytes)
        }

        fn flush(&mut self) -> std::io::Result<()> {
            Ok(())
        }
    }

    let (disk, other) = (SimDisk::new(1), SimDisk::new(2));
    let (store, rows) = filled(&disk, 1, 80);
    let (before, mut to) = (disk.used_bytes(), Slow(Some(&store), Vec::new()));
    store.backup(&mut to).unwrap();
    assert!(disk.used_bytes() < before + 100_000, "{before} bytes became {}", disk.used_bytes());
    restore(&other, &to.1).unwrap();
    assert!(recovered(&open(&other).unwrap()).unwrap() == rows);
}

/// The program that wrote each format reads backups up to the version beside it.
#[test]
fn a_backup_keeps_out_the_programs_that_its_store_does() {
    let options = Options { may_raise_format: || false, ..Options::tiny() };
    let (store, at) = (Store::open(Arc::new(SimDisk::new(1)), options).unwrap(), "vatkeep backup\n".len());
    let mut bytes = Vec::new();
    for (format, version) in [(3, 1), (4, 2), (vatkeep_store::FORMAT_VERSION, 3)] {
        store.raise_format(format).unwrap();
        bytes.clear();
        store.backup(&mut bytes).unwrap();
        let disk = Arc::new(SimDisk::new(2));
        Store::restore(disk.clone(), options, &bytes[..]).unwrap();
        assert_eq!((bytes[at], Store::open(disk, options).unwrap().format()), (version, format));
    }
    bytes[at] += 1;
    assert!(matches!(restore(&SimDisk::new(2), &bytes), Err(Error::BadBackup(_))));
}

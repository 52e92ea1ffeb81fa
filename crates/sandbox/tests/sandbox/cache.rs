use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::thread;
use std::time::UNIX_EPOCH;

use vatkeep_sandbox::{Compiler, Sandbox};

use crate::support::{Vat, module};

/// Runs a vat that returns `word`, as a newly started kernel would.
fn assert_runs(cache: &Path, word: &str) {
    let module = module(
        &format!(r#"(data (i32.const 500) "{word}")"#),
        "(call $finish (i32.const 500) (i32.const 3))",
    );
    assert_eq!(Vat::with(Compiler::new(Some(cache.into())).unwrap(), &module).returned(0), word.as_bytes());
}

fn files(cache: &Path) -> Vec<PathBuf> {
    fs::read_dir(cache).unwrap().map(|entry| entry.unwrap().path()).collect()
}

#[test]
fn kernels_that_start_together_share_one_file_and_later_ones_leave_it_alone() {
    let dir = tempfile::tempdir().unwrap();
    let cache = dir.path().join("cache");
    thread::scope(|scope| (0..8).for_each(|_| _ = scope.spawn(|| assert_runs(&cache, "one"))));
    let [file] = &files(&cache)[..] else { panic!("there should be one file") };
    let old = std::time::UNIX_EPOCH;
    fs::File::open(file).unwrap().set_modified(old).unwrap();
    assert_runs(&cache, "one");
    assert_eq!(fs::metadata(file).unwrap().modified().unwrap(), old);
}

#[test]
fn a_damaged_torn_or_misplaced_file_is_compiled_again() {
    let dir = tempfile::tempdir().unwrap();
    let (cache, other) = (dir.path().join("cache"), dir.path().join("other"));
    assert_runs(&cache, "one");
    assert_runs(&other, "two");
    let file = &files(&cache)[0];
    let good = fs::read(file).unwrap();
    let mut flipped = good.clone();
    flipped[good.len() / 2] ^= 1;
    let misplaced = fs::read(&files(&other)[0]).unwrap();
    for bad in [flipped, good[..100].to_vec(), [&good[..], b"more"].concat(), misplaced] {
        fs::write(file, bad).unwrap();
        assert_runs(&cache, "one");
        assert!(fs::read(file).unwrap() == good);
    }
}

#[test]
fn a_module_is_prepared_by_its_hash_alone_only_from_a_whole_file_in_a_private_cache() {
    let dir = tempfile::tempdir().unwrap();
    let cache = dir.path().join("cache");
    let started = || Compiler::new(Some(cache.clone())).unwrap();
    let (first, code) = (started(), Compiler::new(None).unwrap().prepare(&module("", "")).unwrap());
    assert!(!first.prepare_compiled(code) && files(&cache).is_empty());

    first.prepare(&module("", "")).unwrap();
    let later = started();
    assert!(later.prepare_compiled(code) && Sandbox::new(later).share(code));

    fs::set_permissions(&cache, Permissions::from_mode(0o777)).unwrap();
    assert!(!started().prepare_compiled(code));
    fs::set_permissions(&cache, Permissions::from_mode(0o700)).unwrap();
    let (file, good) = (&files(&cache)[0], fs::read(&files(&cache)[0]).unwrap());
    for bytes in [0, 20, 32, good.len() - 1] {
        fs::write(file, &good[..bytes]).unwrap();
        assert!(!started().prepare_compiled(code) && first.prepare_compiled(code));
    }
}

#[test]
fn a_cache_that_others_can_write_is_not_used() {
    let dir = tempfile::tempdir().unwrap();
    fs::set_permissions(dir.path(), Permissions::from_mode(0o777)).unwrap();
    assert_runs(dir.path(), "one");
    assert_eq!(files(dir.path()).len(), 0);
}

#[test]
fn code_that_no_kernel_has_loaded_for_a_long_time_makes_way() {
    let dir = tempfile::tempdir().unwrap();
    let cache = dir.path().join("cache");
    assert_runs(&cache, "one");
    let unused = files(&cache).remove(0);
    assert_runs(&cache, "two");
    fs::write(cache.join("notes"), "").unwrap();
    for file in files(&cache) {
        fs::File::open(file).unwrap().set_times(fs::FileTimes::new().set_accessed(UNIX_EPOCH)).unwrap();
    }
    assert_runs(&cache, "two");
    assert_runs(&cache, "new");
    assert!(!unused.exists() && files(&cache).len() == 3);
}

#[test]
fn a_module_that_is_refused_leaves_no_file() {
    let dir = tempfile::tempdir().unwrap();
    let cache = dir.path().join("cache");
    let why = Compiler::new(Some(cache.clone())).unwrap().prepare(b"text").unwrap_err();
    assert!(why.contains("not a WebAssembly module") && files(&cache).is_empty(), "{why}");
}

#[test]
fn a_module_that_leaves_the_store_leaves_a_cache_that_is_not_shared() {
    use vatkeep_abi::Vm;
    for is_shared in [false, true] {
        let dir = tempfile::tempdir().unwrap();
        let cache = dir.path().join("cache");
        let compiler = Compiler::within(u64::MAX, Some(cache.clone()), is_shared).unwrap();
        let code = compiler.prepare(&module("", "")).unwrap();
        vatkeep_sandbox::Sandbox::new(compiler).purge(code);
        assert_eq!(files(&cache).len(), usize::from(is_shared));
    }
}

/// What this process has synced, with its length at the time.
static SYNCED: Mutex<Vec<(PathBuf, u64)>> = Mutex::new(Vec::new());

/// Takes the place of the C library's, throughout these tests, since only a power cut would otherwise show a sync.
#[unsafe(no_mangle)]
extern "C" fn fsync(descriptor: i32) -> i32 {
    let link = format!("/proc/self/fd/{descriptor}");
    let synced = fs::read_link(&link).ok().zip(fs::metadata(&link).map(|it| it.len()).ok());
    SYNCED.lock().unwrap().extend(synced);
    0
}

#[test]
fn compiled_code_and_the_names_that_lead_to_it_are_synced_once() {
    let dir = tempfile::tempdir().unwrap();
    let home = dir.path().canonicalize().unwrap();
    let cache = home.join("cache");
    assert_runs(&cache, "one");
    assert_runs(&cache, "one");

    let synced = Vec::from_iter(SYNCED.lock().unwrap().iter().filter(|it| it.0.starts_with(&home)).cloned());
    let whole =
        [files(&cache).remove(0), cache, home].map(|path| (path.clone(), path.metadata().unwrap().len()));
    assert_eq!(synced, whole);
}

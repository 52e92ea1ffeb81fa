//! Compiled code on disk, shared by the kernels of one machine.
//!
//! A file is named by a hash of the module, of the checks and the rewriter, and of everything in wasmtime that affects its code. It
//! holds a checksum, keyed by that name, and then the code. One that is torn, damaged or misplaced is compiled
//! again. That takes a busy machine tens of seconds, so each is synced against a power cut. The files are native code, so no other user may be able to write them.

use std::fs::{DirBuilder, File, FileTimes};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io::{self, Read};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant, SystemTime};
use std::{fs, thread};

use vatkeep_abi::CodeId;
use wasmtime::Engine;

use crate::rewrite;

/// The kernel that holds a file's lock dates the file anew while it compiles. One that has not for so long may have been paused.
const LOCK_PATIENCE: Duration = Duration::from_millis(if cfg!(test) { 1000 } else { 10_000 });
const SIGNS_PER_PATIENCE: u32 = 10;
/// Code that has not been loaded for this long is removed when other code is added.
const KEPT: Duration = Duration::from_hours(90 * 24);

pub struct Cache {
    dir: PathBuf,
    is_shared: bool,
}

impl Cache {
    pub fn new(dir: PathBuf, is_shared: bool) -> Self {
        // A failure is reported at each use.
        _ = make_private(&dir);
        Self { dir, is_shared }
    }

    /// Another kernel may still run it, so a shared file is left to grow old.
    pub fn remove(&self, engine: &Engine, code: CodeId) {
        if !self.is_shared {
            _ = fs::remove_file(self.dir.join(name_of(engine, code).to_hex().as_str()));
        }
    }

    /// It does not wait for a kernel that is compiling the module.
    pub fn get(&self, engine: &Engine, code: CodeId) -> Option<Vec<u8>> {
        let name = name_of(engine, code);
        make_private(&self.dir).ok()?;
        read_code(&mut File::open(self.dir.join(name.to_hex().as_str())).ok()?, &name).ok()?
    }

    /// A cache that cannot be read or written, as on a full disk, costs only time.
    pub fn get_or_compile(
        &self,
        engine: &Engine,
        code: CodeId,
        compile: impl FnOnce() -> Result<Vec<u8>, String>,
    ) -> Result<Vec<u8>, String> {
        let name = name_of(engine, code);
        let path = self.dir.join(name.to_hex().as_str());
        let warn =
            |error: &io::Error| tracing::warn!("cannot use {} in the code cache: {error}", path.display());

        let file = match self.find(&path, &name).inspect_err(warn) {
            Ok(Found::Code(code)) => return Ok(code),
            Ok(Found::Missing(file)) => Some(file),
            Err(_) => None,
        };
        let code = showing_life(file.as_ref(), compile);
        let code = code.inspect_err(|_| file.iter().for_each(|_| _ = fs::remove_file(&path)))?;
        if let Some(file) = file {
            let contents = [blake3::keyed_hash(name.as_bytes(), &code).as_bytes(), &code[..]].concat();
            let written = file.write_all_at(&contents, 0).and_then(|()| file.set_len(contents.len() as u64));
            written
                .and_then(|()| self.sync(&file))
                .and_then(|()| self.trim())
                .unwrap_or_else(|error| warn(&error));
        }
        Ok(code)
    }

    fn sync(&self, file: &File) -> io::Result<()> {
        file.sync_all()?;
        File::open(&self.dir)?.sync_all()?;
        // The cache's own folder may be new. Its parent need not be ours to read.
        _ = File::open(self.dir.join("..")).and_then(|parent| parent.sync_all());
        Ok(())
    }

    fn trim(&self) -> io::Result<()> {
        for entry in fs::read_dir(&self.dir)? {
            let entry = entry?;
            let unused_for =
                entry.metadata().and_then(|it| it.accessed()).ok().and_then(|at| at.elapsed().ok());
            if unused_for > Some(KEPT) && blake3::Hash::from_hex(entry.file_name().as_encoded_bytes()).is_ok()
            {
                // Another kernel may have got there first.
                _ = fs::remove_file(entry.path());
            }
        }
        Ok(())
    }

    /// Of many kernels that start at once, one compiles and the others wait for it here.
    fn find(&self, path: &Path, name: &blake3::Hash) -> io::Result<Found> {
        make_private(&self.dir)?;
        let mut last_sign = (None, Instant::now());
        loop {
            let mut file =
                File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path)?;
            // Locking first means that whoever wrote the file before has finished.
            let locked = match file.try_lock() {
                Ok(()) => true,
                Err(fs::TryLockError::WouldBlock) => false,
                Err(fs::TryLockError::Error(error)) => return Err(error),
            };
            if let Some(code) = read_code(&mut file, name)? {
                return Ok(Found::Code(code));
            }
            if locked {
                return Ok(Found::Missing(file));
            }
            let date = Some(file.metadata()?.modified()?);
            if date != last_sign.0 {
                last_sign = (date, Instant::now());
            } else if last_sign.1.elapsed() > LOCK_PATIENCE {
                return Err(io::Error::other("another process keeps it locked"));
            }
            thread::sleep(Duration::from_millis(25));
        }
    }
}

/// `None` unless it is whole.
fn read_code(file: &mut File, name: &blake3::Hash) -> io::Result<Option<Vec<u8>>> {
    let (mut checksum, mut code) = (Vec::new(), Vec::new());
    file.take(blake3::OUT_LEN as u64).read_to_end(&mut checksum)?;
    file.read_to_end(&mut code)?;
    if blake3::keyed_hash(name.as_bytes(), &code) != checksum[..] {
        return Ok(None);
    }
    // A volume may be mounted so that reading does not do this.
    _ = file.set_times(FileTimes::new().set_accessed(SystemTime::now()));
    Ok(Some(code))
}

/// A compiler gives way to other work, so on a busy machine it takes long. If all who wait gave up, each would take longer still.
fn showing_life<T>(file: Option<&File>, work: impl FnOnce() -> T) -> T {
    let Some(file) = file else { return work() };
    thread::scope(|scope| {
        let (_working, ended) = mpsc::channel::<()>();
        _ = thread::Builder::new().spawn_scoped(scope, move || {
            while ended.recv_timeout(LOCK_PATIENCE / SIGNS_PER_PATIENCE) == Err(RecvTimeoutError::Timeout) {
                _ = file.set_modified(SystemTime::now());
            }
        });
        work()
    })
}

fn name_of(engine: &Engine, code: CodeId) -> blake3::Hash {
    let mut settings = DefaultHasher::new();
    (engine.precompile_compatibility_hash(), rewrite::VERSION).hash(&mut settings);
    blake3::Hasher::new().update(&settings.finish().to_le_bytes()).update(&code.0).finalize()
}

enum Found {
    Code(Vec<u8>),
    /// The file to write, locked.
    Missing(File),
}

fn make_private(dir: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(dir)?;
    let metadata = fs::metadata(dir)?;
    if metadata.uid() != rustix::process::geteuid().as_raw() || metadata.mode() & 0o022 != 0 {
        return Err(io::Error::other(
            "its folder holds native code, so this user must own it and be its only writer; delete it, and one is made",
        ));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    const CODE: CodeId = CodeId([7; 32]);

    fn cache(home: &Path) -> Cache {
        Cache::new(home.join("cache"), true)
    }

    #[test]
    fn a_slow_compiler_is_waited_for() {
        let (home, engine) = (tempfile::tempdir().unwrap(), Engine::default());
        let (cache, (began, has_begun)) = (cache(home.path()), mpsc::channel());
        thread::scope(|scope| {
            scope.spawn(|| {
                cache.get_or_compile(&engine, CODE, move || {
                    began.send(()).unwrap();
                    thread::sleep(2 * LOCK_PATIENCE);
                    Ok(b"first".to_vec())
                })
            });
            has_begun.recv().unwrap();
            assert_eq!(cache.get_or_compile(&engine, CODE, || Ok(b"second".to_vec())).unwrap(), b"first");
        });
    }

    #[test]
    fn a_paused_one_is_not() {
        let (home, engine) = (tempfile::tempdir().unwrap(), Engine::default());
        let cache = cache(home.path());
        let held = File::create(cache.dir.join(name_of(&engine, CODE).to_hex().as_str())).unwrap();
        held.lock().unwrap();
        assert_eq!(cache.get_or_compile(&engine, CODE, || Ok(b"second".to_vec())).unwrap(), b"second");
    }
}

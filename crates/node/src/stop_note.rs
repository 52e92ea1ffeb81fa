//! Carries a [stop token](vatkeep_copies::Core::stop_token) to the next process, in the machine's memory.
//!
//! A note that cannot be kept or read costs only a wait for the third copy, or for an operator.

use std::{
    fs::{self, File},
    io::Write,
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
    time::Duration,
};

use rustix::time::{ClockId, clock_gettime};

const FOLDER: &str = "/dev/shm";
const TMPFS_MAGIC: u64 = 0x0102_1994;

pub(crate) struct StopNote(PathBuf);

/// Since the machine began, with any time that it has slept.
pub(crate) fn now_us() -> u64 {
    let now = Duration::try_from(clock_gettime(ClockId::Boottime)).expect("an uptime is not negative");
    now.as_micros() as u64
}

impl StopNote {
    /// Its name has no path in it, so a process of this copy takes it even if it runs on other files.
    pub fn of(kernel: impl std::fmt::Display, copy: u64) -> Option<Self> {
        // A folder on a disk could go back with the store.
        let is_memory = u64::try_from(rustix::fs::statfs(FOLDER).ok()?.f_type) == Ok(TMPFS_MAGIC);
        is_memory.then(|| Self(Path::new(FOLDER).join(format!("vatkeep-stop-{kernel}-{copy}"))))
    }

    pub fn leave(&self, token: u64, stopped_at_us: u64) {
        let file = File::options().write(true).create_new(true).mode(0o600).open(&self.0);
        _ = file
            .and_then(|mut file| file.write_all([token, stopped_at_us].map(u64::to_le_bytes).as_flattened()));
    }

    /// Gives it and its age, only once no later process can have it.
    pub fn take(&self) -> Option<(u64, u64)> {
        // Anyone can put a pipe there.
        let is_note = fs::symlink_metadata(&self.0).is_ok_and(|it| it.is_file() && it.len() == 16);
        let bytes = is_note.then(|| fs::read(&self.0));
        fs::remove_file(&self.0).ok()?;
        let bytes = bytes?.ok()?;
        let (&[token, stopped_at_us], _) = bytes.as_chunks() else { return None };
        Some((u64::from_le_bytes(token), now_us().checked_sub(u64::from_le_bytes(stopped_at_us))?))
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_token_is_given_once_with_its_age() {
        let note = super::StopNote::of(format_args!("test-{}", std::process::id()), 1).unwrap();
        let stopped_at_us = super::now_us() - 1000;
        note.leave(7, stopped_at_us);
        let (token, age_us) = note.take().unwrap();
        assert!((1000..=super::now_us() - stopped_at_us).contains(&age_us));
        assert_eq!((token, note.take()), (7, None));
        note.leave(7, u64::MAX);
        assert_eq!(note.take(), None);
    }
}

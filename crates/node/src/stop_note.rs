//! Carries a [stop token](vatkeep_copies::Core::stop_token) to the next process, in the machine's memory.
//!
//! A note that cannot be kept or read costs only a wait for the third copy, or for an operator.

use std::{
    fs::{self, File},
    io::Write,
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
};

const FOLDER: &str = "/dev/shm";
const TMPFS_MAGIC: u64 = 0x0102_1994;

pub(crate) struct StopNote(PathBuf);

impl StopNote {
    /// Its name has no path in it, so a process of this copy takes it even if it runs on other files.
    pub fn of(kernel: impl std::fmt::Display, copy: u64) -> Option<Self> {
        // A folder on a disk could go back with the store.
        let is_memory = u64::try_from(rustix::fs::statfs(FOLDER).ok()?.f_type) == Ok(TMPFS_MAGIC);
        is_memory.then(|| Self(Path::new(FOLDER).join(format!("vatkeep-stop-{kernel}-{copy}"))))
    }

    pub fn leave(&self, token: u64) {
        let file = File::options().write(true).create_new(true).mode(0o600).open(&self.0);
        _ = file.and_then(|mut file| file.write_all(&token.to_le_bytes()));
    }

    /// Gives it only once no later process can have it.
    pub fn take(&self) -> Option<u64> {
        // Anyone can put a pipe there.
        let is_note = fs::symlink_metadata(&self.0).is_ok_and(|it| it.is_file() && it.len() == 8);
        let bytes = is_note.then(|| fs::read(&self.0));
        fs::remove_file(&self.0).ok()?;
        Some(u64::from_le_bytes(bytes?.ok()?.try_into().ok()?))
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_token_is_given_once() {
        let note = super::StopNote::of(format_args!("test-{}", std::process::id()), 1).unwrap();
        note.leave(7);
        assert_eq!([note.take(), note.take()], [Some(7), None]);
    }
}

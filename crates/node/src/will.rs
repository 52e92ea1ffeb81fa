//! Keeps a copy's [`Testament`] in the machine's shared memory, which goes back with no disk and ends with the machine.
//!
//! Without that memory a copy only has to hear from both others after a crash, so no failure here is an error.

use std::{
    fs::{self, File},
    os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt},
    path::PathBuf,
    sync::Mutex,
};

use vatkeep_copies::Testament;
use vatkeep_wire::KernelId;

use crate::shared::lock;

pub(crate) struct Will {
    path: PathBuf,
    /// The file, and what it holds.
    kept: Mutex<Option<(File, Option<Testament>)>>,
}

impl Will {
    /// Also takes what the last process left. Other users may make files there, and are not believed.
    pub fn open(kernel: KernelId, copy: u64) -> (Self, Option<Testament>) {
        let user = rustix::process::geteuid().as_raw();
        let path = PathBuf::from(format!("/dev/shm/vatkeep-{user}-{kernel}-{copy}"));
        let is_ours = fs::symlink_metadata(&path).is_ok_and(|it| it.is_file() && it.uid() == user);
        let bytes = is_ours.then(|| fs::read(&path).ok()).flatten();
        let left = bytes.filter(|_| fs::remove_file(&path).is_ok());
        let file = File::options().write(true).create_new(true).mode(0o600).open(&path);
        let will = Self { path, kept: Mutex::new(file.ok().map(|file| (file, None))) };
        (will, left.and_then(|bytes| postcard::from_bytes(&bytes).ok()?))
    }

    pub fn write(&self, testament: Option<Testament>) {
        let mut kept = lock(&self.kept);
        let Some((file, last)) = kept.as_mut().filter(|(_, last)| *last != testament) else { return };
        let bytes = postcard::to_stdvec(&testament).expect("it has a postcard encoding");
        *last = testament;
        if file.write_all_at(&bytes, 0).is_err() {
            file.set_len(0).expect("a file in memory can be emptied");
            *kept = None;
        }
    }

    pub fn remove(&self) {
        drop(fs::remove_file(&self.path));
    }
}

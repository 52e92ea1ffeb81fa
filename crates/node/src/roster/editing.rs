//! How a running kernel comes to match its files, even if the command that changes them is killed.
//!
//! The command takes a lock, and tells the kernel before it writes anything. The kernel reloads once the lock is free.

use std::{fs::File, sync::Arc};

use anyhow::Result;

use crate::{Dir, files, shared::Shared};

/// Held by each command that may change the roster, the key or `[copies]`.
#[must_use]
pub struct Editing {
    _lock: File,
}

impl Editing {
    pub fn begin(dir: &Dir) -> Result<Self> {
        Ok(Self { _lock: files::lock(&dir.editing_path(), File::lock_shared)? })
    }
}

impl Shared {
    /// Reloads once no command is [`Editing`]. This does not block.
    pub fn reload_after_edits(self: &Arc<Self>) {
        let shared = self.clone();
        self.side.spawn_blocking(move || {
            if files::open_to_lock(&shared.dir.editing_path()).and_then(|file| file.lock()).is_ok() {
                // A failure has raised an alarm.
                drop(shared.reload());
            }
        });
    }
}

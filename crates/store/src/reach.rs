//! How many frames the log is known to have synced. A log cannot show by itself that it has lost its end.
//!
//! The count is written after each sync, before anything is confirmed, so it is never too high. A copy that may
//! confirm alone syncs it too.
//! One of several voters need not: after every start it learns from the others what it has lost.

use std::sync::Arc;

use crate::{Error, File, Result, sum::xxh3_64, twin::TWIN_BYTES};

const BYTES: usize = 16;

/// It is in `state`, after the two headers, and so is erased with them.
pub(crate) struct Reach(pub Arc<dyn File>);

fn encode(frames: u64) -> Vec<u8> {
    [frames, xxh3_64(&frames.to_le_bytes())].map(u64::to_le_bytes).concat()
}

impl Reach {
    /// A count that is missing, damaged or unreadable claims nothing.
    pub fn read(&self) -> Result<u64> {
        if self.0.size()? < TWIN_BYTES + BYTES as u64 {
            return Ok(0);
        }
        // A file system may refuse to read what it failed to write back, and then to write part of it.
        let Ok(bytes) = self.0.read_new(TWIN_BYTES, BYTES) else {
            return Ok(self.0.truncate(TWIN_BYTES).map(|()| 0)?);
        };
        let frames = bytes.first_chunk().map(|&frames| u64::from_le_bytes(frames));
        Ok(frames.filter(|&frames| bytes == encode(frames)).unwrap_or(0))
    }

    pub fn write(&self, frames: u64, is_only_copy: bool) -> Result<()> {
        match self.0.write_at(TWIN_BYTES, &encode(frames)).map_err(Error::from) {
            Ok(()) if is_only_copy => Ok(self.0.sync()?),
            // Only the first needs space, and the kernel must be able to drain without it.
            Err(error) if error.is_disk_full() => Ok(()),
            written => written,
        }
    }
}

//! How much more may be logged. A kernel can log faster than the reserve grows, so it has to know that beforehand.

use std::sync::atomic::Ordering::Relaxed;

use super::Store;
use crate::Result;

impl Store {
    /// With the reserve, which would be given up.
    pub fn free_disk_bytes(&self) -> u64 {
        self.0.pages.file.free_bytes().saturating_add(self.0.reserve.bytes().unwrap_or(0))
    }

    /// Sets [`crate::Reader::room_bytes`]. Each byte may need space twice: in the log, and then in `rows`.
    pub(super) fn measure_room(&self) -> Result<()> {
        let (tree, log, pages) = (&self.0.rows.lock().tree, &self.0.log, &self.0.pages);
        let free = pages.file.free_bytes().saturating_add(self.0.reserve.bytes()?);
        let uncovered = log.bytes_after(tree.version().header.position.index);
        let for_rows = free.saturating_add(tree.free_bytes()?).saturating_sub(uncovered);
        // Spare segments count for nothing: a group that is longer than one makes it grow.
        pages.room_bytes.store(free.min(for_rows / 2), Relaxed);
        Ok(())
    }
}

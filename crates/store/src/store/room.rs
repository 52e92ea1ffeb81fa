//! How much more may be logged. A kernel can log faster than the reserve grows, so it has to know that beforehand.

use std::sync::atomic::Ordering::Relaxed;

use super::Store;
use crate::Result;

impl Store {
    /// Sets [`crate::Reader::room_bytes`]. Each byte may need space twice: in the log, and then in `rows`.
    pub(super) fn measure_room(&self) -> Result<()> {
        let (tree, log, pages) = (&self.0.rows.lock().tree, &self.0.log, &self.0.pages);
        let free = pages.file.free_bytes().saturating_add(self.0.reserve.bytes()?);
        let uncovered = log.bytes_after(tree.version().header.position.index);
        let (in_log, in_rows) = (log.spare_bytes(), tree.free_bytes()?);
        let for_log = free.saturating_add(in_log);
        let for_rows = free.saturating_add(in_rows).saturating_sub(uncovered);
        pages.room_bytes.store(for_log.min(for_rows).min(for_rows.saturating_add(in_log) / 2), Relaxed);
        Ok(())
    }
}

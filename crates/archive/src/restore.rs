//! From a point in the archive to a store.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use anyhow::{Result, ensure};
use serde::de::DeserializeOwned;
use vatkeep_store::{Disk, Options, Restoring};

use crate::{
    Archive, Point,
    bucket::{Fetched, READ_AT_ONCE, in_order},
    layout::{FIRST_FORMAT, Name, Piece, Rows, store_format_for},
};

/// Fewer objects that are longer than this are held at once.
const LONG_BYTES: u64 = 12 << 20;
const LONG_AT_ONCE: usize = 3;

impl Archive {
    /// Like [`vatkeep_store::Store::restore`]. `progress` is told of each part of [`Point::bytes`].
    pub fn restore(
        &self,
        point: &Point,
        disk: Arc<dyn Disk>,
        options: Options,
        progress: &dyn Fn(u64),
    ) -> Result<()> {
        let mut restoring = Restoring::begin(disk, options, point.base.after)?;
        // Only this point's objects count, and not those that were read to find it.
        let mut archive = self.clone();
        archive.format = Arc::new(FIRST_FORMAT.into());
        let format = || store_format_for(archive.format.load(Relaxed));
        restoring.raise_format(format())?;
        for rows in archive.fetch_all::<Rows>(point.base.rows.names(Name::Rows)) {
            let Rows { from, index, chunk } = rows??;
            restoring.add_rows(&chunk, &from, index)?;
            progress(chunk.len() as u64);
        }
        let (mut index, mut advice) = (point.base.after, String::new());
        for piece in archive.fetch_all::<Piece>(point.base.log.names(Name::Log)) {
            let piece = piece?.map_err(|fault| anyhow::anyhow!("{fault}{advice}"))?;
            let (last, bytes) = (piece.head.last(), piece.bytes());
            ensure!(
                index + piece.records.len() as u64 == last.index,
                "its log has a gap after entry {index}"
            );
            for record in piece.records.into_iter().take(point.index.saturating_sub(index) as usize) {
                restoring.add_record(record)?;
            }
            index = last.index;
            if piece.head.base.is_some() {
                advice = format!("; for the last point before it, give --at {}", last.at);
            }
            progress(bytes);
        }
        restoring.raise_format(format())?;
        Ok(restoring.finish()?)
    }

    pub(crate) fn fetch_all<T: DeserializeOwned + Send + 'static>(
        &self,
        names: impl IntoIterator<Item = Name>,
    ) -> impl Iterator<Item = Fetched<T>> {
        let (archive, again) = (self.clone(), self.clone());
        let short =
            in_order(names, || READ_AT_ONCE, move |name| (name, archive.fetch_up_to(name, LONG_BYTES)));
        in_order(
            short,
            || LONG_AT_ONCE,
            move |(name, short)| short?.transpose().map_or_else(|| again.fetch(name), Ok),
        )
    }
}

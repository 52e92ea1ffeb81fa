//! Space set aside so that a kernel whose disk fills can still finish what it has begun, checkpoint, and so drain.

use std::{io, sync::Arc};

use crate::{Disk, Error, File, Options, Result};

/// This share of the slack must suit values of any length.
const UNSCATTERED_SHARE: u64 = 4;

pub(crate) struct Reserve {
    file: Arc<dyn File>,
    most_slack_bytes: u64,
    /// A busy log rises and falls by this much with each checkpoint, which is no reason to give space back.
    swing_bytes: u64,
}

/// What the store would need if the disk filled now, and what it has for that already.
pub(crate) struct Needs {
    /// What the kernel's unfinished work may add.
    pub owed_bytes: u64,
    /// The log that no checkpoint covers.
    pub uncovered_bytes: u64,
    /// A checkpoint may write again as much as `rows` holds.
    pub rows_bytes: u64,
    /// The same without its free pages, which one live page near the end keeps in the file.
    pub live_bytes: u64,
    /// For the log's next segments.
    pub log_bytes: u64,
    pub free_in_rows_bytes: u64,
    /// Free too, but of no use to a long value, so it stands only for slack.
    pub scattered_in_rows_bytes: u64,
    pub free_in_log_bytes: u64,
}

impl Reserve {
    pub fn open(disk: &dyn Disk, options: &Options) -> Result<Self> {
        Ok(Self {
            file: disk.open("reserve")?,
            most_slack_bytes: options.reserve_bytes,
            swing_bytes: options.net_bytes,
        })
    }

    /// Holds what is owed, and some slack. After a shortage it asks for a second slack, for the rows that are live, so that
    /// the space it gave up is not mistaken for space that has come back. Scattered pages may stand for all of that.
    pub fn fill(&self, needs: &Needs, after_shortage: bool) -> Result<()> {
        let [slack, second] = [needs.rows_bytes, needs.live_bytes]
            .map(|rows| (rows + needs.log_bytes).min(self.most_slack_bytes));
        // The log cannot use the free pages of `rows`.
        let least = needs.log_bytes.min(slack).saturating_sub(needs.free_in_log_bytes);
        let with = |more: u64| {
            let slack =
                (slack + more).saturating_sub(needs.scattered_in_rows_bytes).max(slack / UNSCATTERED_SHARE);
            let bytes =
                (needs.owed_bytes + needs.uncovered_bytes + slack).saturating_sub(needs.free_in_rows_bytes);
            bytes.max(least).next_multiple_of(self.most_slack_bytes.div_ceil(64).max(1))
        };
        let (size, wanted) = (self.file.size()?, with(0));
        let asked = if after_shortage { with(second) } else { wanted };
        // A try that fails holds all the free space for a moment, in which a write of the log would fail.
        if asked.saturating_sub(size) > self.file.free_bytes() {
            return Err(io::Error::from(io::ErrorKind::StorageFull).into());
        }
        if asked > size {
            self.file.allocate(asked)?;
        }
        let swing = if needs.uncovered_bytes == 0 { 0 } else { self.swing_bytes };
        if asked > wanted || size > self.most_slack_bytes.max(2 * wanted + swing) {
            self.file.truncate(wanted)?;
        }
        Ok(())
    }

    pub fn bytes(&self) -> Result<u64> {
        Ok(self.file.size()?)
    }

    pub fn release(&self) -> Result<()> {
        self.file.truncate(0).map_err(Error::from)
    }
}

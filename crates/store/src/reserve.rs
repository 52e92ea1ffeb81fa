//! Space set aside so that a kernel whose disk fills can still checkpoint, and so drain.

use std::sync::Arc;

use crate::{Disk, Error, File, Result};

pub(crate) struct Reserve {
    file: Arc<dyn File>,
    most_bytes: u64,
}

impl Reserve {
    pub fn open(disk: &dyn Disk, most_bytes: u64) -> Result<Self> {
        Ok(Self { file: disk.open("reserve")?, most_bytes })
    }

    /// Holds about `needed_bytes`, up to the limit. After a shortage it asks for twice that, so that the space it gave
    /// up is not mistaken for space that has come back.
    pub fn fill(&self, needed_bytes: u64, after_shortage: bool) -> Result<()> {
        let wanted = needed_bytes.next_multiple_of(self.most_bytes.div_ceil(64).max(1)).min(self.most_bytes);
        if after_shortage {
            self.file.allocate(2 * wanted)?;
            self.file.truncate(wanted)?;
        } else if self.file.size()? < wanted {
            self.file.allocate(wanted)?;
        }
        Ok(())
    }

    pub fn release(&self) -> Result<()> {
        self.file.truncate(0).map_err(Error::from)
    }
}

//! The log's files. Each holds one segment: a label, then frames, then zeros.
//!
//! Overwriting zeros changes no file-system metadata, so a sync is one write to the device. A label is written only
//! after the zeros behind it are durable, and its serial number orders the segments. A segment whose serial is
//! before the checkpoint's is ignored, whatever it holds, and its file is zeroed and labelled again.

use std::sync::Arc;

use crate::{Disk, Error, File, Options, Result, pace::Pace, sum::xxh3_64};

const PREFIX: &str = "log.";
pub(super) const LABEL_BYTES: u64 = 24;

#[derive(Clone)]
pub(super) struct LogFile {
    pub name: String,
    pub file: Arc<dyn File>,
}

pub(super) struct Segment {
    pub home: LogFile,
    pub serial: u64,
    /// How far the zeros went. Frames may run past it.
    pub room_bytes: u64,
    salt: u64,
}

impl LogFile {
    pub fn all(disk: &dyn Disk) -> Result<Vec<Self>> {
        let count =
            disk.names()?.iter().filter_map(|name| name.strip_prefix(PREFIX)?.parse::<u16>().ok()).max();
        (0..count.map_or(0, |last| usize::from(last) + 1)).map(|nth| Self::open(disk, nth)).collect()
    }

    pub fn open(disk: &dyn Disk, nth: usize) -> Result<Self> {
        let name = format!("{PREFIX}{nth}");
        Ok(Self { file: disk.open(&name)?, name })
    }

    /// The segment in this file, if its label is good.
    pub fn segment(&self) -> Result<Option<Segment>> {
        let room_bytes = self.file.size()?;
        if room_bytes < LABEL_BYTES {
            return Ok(None);
        }
        let mut label = [0; LABEL_BYTES as usize];
        self.file.read_at(0, &mut label)?;
        let [serial, salt, sum] =
            [0, 8, 16].map(|at| u64::from_le_bytes(label[at..at + 8].try_into().unwrap()));
        Ok((sum == xxh3_64(&label[..16])).then(|| Segment { home: self.clone(), serial, room_bytes, salt }))
    }

    /// On a full disk, a file that cannot grow to the usual size is used as it is.
    pub fn prepare(&self, serial: u64, options: &Options, is_short: bool, mut pace: Pace) -> Result<Segment> {
        let file = &*self.file;
        let doublings = if is_short { 0 } else { serial.min(20) };
        let wanted = (options.first_segment_bytes << doublings).min(options.segment_bytes);
        if file.size()? > 2 * options.segment_bytes {
            file.truncate(options.segment_bytes)?;
        }
        let size = file.size()?;
        pace.write_zeros(file, LABEL_BYTES, size)?;
        match pace.write_zeros(file, size, wanted).map_err(Error::from) {
            Err(error) if error.is_disk_full() && size >= options.first_segment_bytes => {
                file.truncate(size)?
            }
            result => result?,
        }
        file.sync()?;
        let mut label = [serial, options.salt].map(u64::to_le_bytes).concat();
        label.extend(xxh3_64(&label).to_le_bytes());
        // The serial may now be on disk, so this is no shortage to wait out: another file could get the same one.
        let unknown = |error: std::io::Error| std::io::Error::other(error);
        file.write_at(0, &label).and_then(|()| file.sync()).map_err(unknown)?;
        Ok(Segment { home: self.clone(), serial, room_bytes: file.size()?, salt: options.salt })
    }

    /// Gives the file's space back. A label that may be left could be given out again, so a failure is no shortage.
    pub fn empty(&self) -> Result<()> {
        Ok(self.file.truncate(0).and_then(|()| self.file.sync()).map_err(std::io::Error::other)?)
    }

    pub fn damaged(&self, offset: u64, what: &str) -> Error {
        Error::Damaged(format!("`{}` {what} at byte {offset}", self.name))
    }
}

impl Segment {
    pub fn seed(&self, offset: u64) -> u64 {
        self.salt ^ self.serial.rotate_left(32) ^ offset
    }
}

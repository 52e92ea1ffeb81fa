//! How many frames the log is known to have synced. A log cannot show by itself that it has lost its end.
//!
//! `state` has two slots after its headers, and so they are erased with those. Each holds a count, and may then hold an
//! [echo](super::echo). A count is written after a sync, so it is never too high.
//!
//! A copy that may confirm alone first syncs `state` too, with the group's echo or else with the count. So a disk must lose two
//! syncs, of two files, to hide a loss. One of several voters need not: after every start it learns from the others what it has lost.

use std::sync::Arc;

use super::echo::{self, Echo};
use crate::{Error, File, Options, Result, sum::xxh3_64, twin::TWIN_BYTES};

const COUNT_BYTES: usize = 16;
/// No echo here needs one of its own, since its frames' checksums tie it to their segment.
const SEED: u64 = 0;

pub(super) struct Reach {
    file: Arc<dyn File>,
    slot_bytes: u64,
    /// The other has the last group's echo, which must outlast a torn write of the next.
    free_slot: u64,
}

/// What `state` says of the log.
#[derive(Default)]
pub(super) struct Evidence {
    pub frames: u64,
    /// Those that are whole, oldest first.
    pub echoes: Vec<Echo>,
}

fn encode(frames: u64) -> Vec<u8> {
    [frames, xxh3_64(&frames.to_le_bytes())].map(u64::to_le_bytes).concat()
}

/// Returns whether there was room.
fn write_if_room(file: &dyn File, offset: u64, bytes: &[u8]) -> Result<bool> {
    match file.write_at(offset, bytes).map_err(Error::from) {
        Err(error) if error.is_disk_full() => Ok(false),
        written => written.map(|()| true),
    }
}

impl Reach {
    /// What is missing, damaged or unreadable claims nothing.
    pub fn open(file: Arc<dyn File>, options: &Options) -> Result<(Self, Evidence)> {
        let reach = Self { file, slot_bytes: options.first_segment_bytes / 4, free_slot: 0 };
        let (mut frames, mut echoes) = (0, Vec::new());
        for slot in [1, 0] {
            let bytes = reach.read(slot)?;
            let Some((count, rest)) = bytes.split_first_chunk::<COUNT_BYTES>() else { continue };
            let claimed = u64::from_le_bytes(*count.first_chunk().expect("it has two words"));
            frames = frames.max(if count[..] == encode(claimed) { claimed } else { 0 });
            echoes.extend(echo::decode(SEED, rest));
        }
        echoes.sort_by_key(|echo| echo.reach);
        Ok((reach, Evidence { frames: echoes.iter().map(|echo| echo.reach).fold(frames, u64::max), echoes }))
    }

    fn place(&self, slot: u64) -> u64 {
        TWIN_BYTES + slot * self.slot_bytes
    }

    fn read(&self, slot: u64) -> Result<Vec<u8>> {
        let place = self.place(slot);
        let length = self.file.size()?.saturating_sub(place).min(self.slot_bytes);
        if length == 0 {
            return Ok(Vec::new());
        }
        // A file system may refuse to read what it failed to write back, and then to write part of it.
        let cut_off = |_| self.file.truncate(place).map(|()| Vec::new());
        Ok(self.file.read_new(place, length as usize).or_else(cut_off)?)
    }

    /// `None` if the group is too long for a slot. With it, the log has so many `frames`.
    pub fn echo_of(&self, offset: u64, frames: u64, group: &[u8]) -> Option<Vec<u8>> {
        let fits = (COUNT_BYTES + echo::HEADER_BYTES + group.len()) as u64 <= self.slot_bytes;
        fits.then(|| echo::encode(SEED, offset, frames, group))
    }

    /// Syncs the `log`, which has been given a group, and then its `echo`. The disk has both writes at once.
    pub fn sync_with_echo(&mut self, log: &dyn File, echo: &[u8], frames: u64) -> Result<()> {
        if !write_if_room(&*self.file, self.place(self.free_slot) + COUNT_BYTES as u64, echo)? {
            log.sync()?;
            return self.write(frames, true);
        }
        self.file.write_behind()?;
        log.sync()?;
        self.file.sync()?;
        self.free_slot ^= 1;
        // The next echo will be in the same page, so the disk gets no more writes for this.
        write_if_room(&*self.file, self.place(self.free_slot), &encode(frames)).map(drop)
    }

    /// The log has synced so many `frames`, and the last have no echo.
    pub fn write(&self, frames: u64, is_only_copy: bool) -> Result<()> {
        // Only the first needs space, and the kernel must be able to drain without it.
        if write_if_room(&*self.file, self.place(0), &encode(frames))? && is_only_copy {
            self.file.sync()?;
        }
        Ok(())
    }
}

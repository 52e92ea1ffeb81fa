//! Keeps background work out of the way of the log's syncs, on the disk and on the processor.

use std::io;

use crate::File;

/// How much a background job writes before it waits for the disk. A log sync queues behind at most this much.
pub(crate) const PIECE_BYTES: usize = 256 << 10;
/// A disk takes about as long over a separate write, however short, as over this many bytes.
const REQUEST_BYTES: usize = 16 << 10;

/// How much it goes through before it offers its core to others: about a fifth of a millisecond.
const TURN_BYTES: usize = 128 << 10;

pub(crate) struct Pace {
    behind: usize,
    unsent_bytes: usize,
    turn_bytes: usize,
}

impl Pace {
    /// A store that is `behind` by some checkpoints gives way less, so that a distant disk or a crowded machine can
    /// keep up.
    pub fn new(behind: usize) -> Self {
        Self { behind, unsent_bytes: 0, turn_bytes: 0 }
    }

    /// Linux often wakes a sync on the core that is checkpointing, even with others idle, and there it would wait
    /// out a whole time slice.
    #[inline]
    pub fn worked(&mut self, bytes: usize) {
        self.turn_bytes += bytes;
        if self.turn_bytes >= TURN_BYTES && self.behind == 0 {
            self.turn_bytes = 0;
            std::thread::yield_now();
        }
    }

    pub fn write(&mut self, file: &(impl File + ?Sized), offset: u64, bytes: &[u8]) -> io::Result<()> {
        file.write_at(offset, bytes)?;
        self.unsent_bytes += bytes.len().max(REQUEST_BYTES);
        if self.unsent_bytes >= PIECE_BYTES << self.behind.min(4) {
            self.unsent_bytes = 0;
            file.write_back()?;
        }
        Ok(())
    }

    pub fn write_zeros(&mut self, file: &(impl File + ?Sized), from: u64, to: u64) -> io::Result<()> {
        // Linux caches a long write as one large folio, and each later sync of a few bytes in it walks all of it.
        static ZEROS: [u8; 64 << 10] = [0; _];
        let mut at = from;
        while at < to {
            let end = (at + 1).next_multiple_of(ZEROS.len() as u64).min(to);
            self.write(file, at, &ZEROS[..(end - at) as usize])?;
            at = end;
        }
        Ok(())
    }
}

//! Keeps background work out of the way of the log's syncs, on the disk and on the processor.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use crate::File;

/// How much a background job writes before it waits for the disk. A log sync queues behind at most this much.
pub(crate) const PIECE_BYTES: usize = 256 << 10;
/// A disk takes about as long over a separate write, however short, as over this many bytes.
const REQUEST_BYTES: usize = 16 << 10;

/// How much it goes through before it offers its core to others: about a fifth of a millisecond.
const TURN_BYTES: usize = 128 << 10;

/// A job with time to spare rests this many times as long as each piece took. A dozen kernels that share a disk, and
/// checkpoint together, then have two pieces ahead of a log sync, and not twelve.
const REST_FACTOR: u32 = 5;
/// A job rests no longer than this in all, however quiet the log is.
const MOST_REST: Duration = Duration::from_secs(1);
/// A shorter rest would take as long as this anyway.
const LEAST_REST: Duration = Duration::from_micros(100);

/// A job has time to spare until the log's count of bytes reaches `until_bytes`.
struct Leisure {
    logged_bytes: Arc<AtomicU64>,
    until_bytes: u64,
    rest_left: Duration,
}

impl Leisure {
    fn rest_after(&mut self, piece: Duration) -> Option<Duration> {
        let rest = (piece * REST_FACTOR).min(self.rest_left);
        let rest =
            (rest >= LEAST_REST && self.logged_bytes.load(Relaxed) < self.until_bytes).then_some(rest)?;
        self.rest_left -= rest;
        Some(rest)
    }
}

pub(crate) struct Pace {
    leisure: Option<Leisure>,
    behind: usize,
    unsent_bytes: usize,
    turn_bytes: usize,
}

impl Pace {
    /// A store that is `behind` by some checkpoints gives way less, so that a distant disk or a crowded machine can
    /// keep up.
    pub fn new(behind: usize) -> Self {
        Self { leisure: None, behind, unsent_bytes: 0, turn_bytes: 0 }
    }

    /// Unless it is behind, the job also rests between pieces, until the log has grown by `spare_bytes`.
    pub fn at_leisure(self, logged_bytes: &Arc<AtomicU64>, spare_bytes: u64) -> Self {
        let until_bytes = logged_bytes.load(Relaxed) + spare_bytes;
        let leisure = Leisure { logged_bytes: logged_bytes.clone(), until_bytes, rest_left: MOST_REST };
        Self { leisure: (self.behind == 0).then_some(leisure), ..self }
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
            let began = Instant::now();
            file.write_back()?;
            if let Some(rest) = self.leisure.as_mut().and_then(|leisure| leisure.rest_after(began.elapsed()))
            {
                std::thread::sleep(rest);
            }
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

#[cfg(test)]
mod tests {
    use super::*;

    const PIECE: Duration = Duration::from_millis(30);

    #[test]
    fn a_job_rests_only_while_the_log_has_room_and_not_for_long() {
        let logged_bytes = Arc::new(AtomicU64::new(500));
        let leisure = |behind| Pace::new(behind).at_leisure(&logged_bytes, 100).leisure;
        assert!(leisure(1).is_none());

        let mut quiet = leisure(0).unwrap();
        assert_eq!(std::iter::from_fn(|| quiet.rest_after(PIECE)).sum::<Duration>(), MOST_REST);

        let mut busy = leisure(0).unwrap();
        assert_eq!(busy.rest_after(PIECE), Some(PIECE * REST_FACTOR));
        logged_bytes.fetch_add(100, Relaxed);
        assert_eq!(busy.rest_after(PIECE), None);
    }
}

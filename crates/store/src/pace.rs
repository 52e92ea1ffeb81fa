//! Keeps background work out of the way of the log's syncs, on the disk and on the processor.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use crate::File;

/// How much a background job writes before it waits for the disk. A log sync queues behind at most this much.
pub(crate) const PIECE_BYTES: usize = 256 << 10;
const MOST_DOUBLINGS: usize = 4;
pub(crate) const FLAT_OUT_BYTES: usize = PIECE_BYTES << MOST_DOUBLINGS;
/// A disk takes about as long over a separate write, however short, as over this many bytes.
const REQUEST_BYTES: usize = 16 << 10;

/// A file system takes time for each extent and cached page that a file loses, so it loses this much at a time.
const SHRUNK_BYTES: u64 = 256 << 20;

/// How much it goes through before it offers its core to others: about a fifth of a millisecond.
const TURN_BYTES: usize = 128 << 10;

/// A job with time to spare waits this many times as long as each piece took. A dozen kernels that share a disk, and
/// checkpoint together, then have two pieces ahead of a log sync, and not twelve.
const DELAY_FACTOR: u32 = 5;
/// One round of jobs waits no longer than this in all, however quiet the log is. A stop, the news of a full disk and a
/// snapshot's next piece all wait for the round.
const MOST_DELAY_US: u64 = 1_000_000;
/// A shorter delay would take as long as this anyway.
const LEAST_DELAY: Duration = Duration::from_micros(100);

/// A piece that took long may have waited for its reader, or for a paused machine.
const MOST_TURN_DELAY: Duration = Duration::from_millis(100);
const IDLE_AFTER: Duration = Duration::from_secs(2);

/// What a store's jobs share, to know whether they may wait.
#[derive(Default)]
pub(crate) struct Leisure {
    logged_bytes: AtomicU64,
    delayed_us: AtomicU64,
    ready_epochs: AtomicUsize,
    /// See [`crate::Store::progress`].
    pub steps: AtomicU64,
}

impl Leisure {
    pub fn logged(&self, bytes: usize) {
        self.logged_bytes.fetch_add(bytes as u64, Relaxed);
    }

    pub fn set_ready_epochs(&self, epochs: usize) {
        self.ready_epochs.store(epochs, Relaxed);
    }

    pub fn begin_round(&self) {
        self.delayed_us.store(0, Relaxed);
    }
}

pub(crate) struct Pace {
    /// With the count of logged bytes at which it ends.
    leisure: Option<(Arc<Leisure>, u64)>,
    behind: usize,
    is_flat_out: bool,
    unsent_bytes: usize,
    turn_bytes: usize,
}

impl Pace {
    /// A store that is `behind` by some checkpoints gives way less, so that a distant disk or a crowded machine can
    /// keep up.
    pub fn new(behind: usize) -> Self {
        Self { leisure: None, behind, is_flat_out: false, unsent_bytes: 0, turn_bytes: 0 }
    }

    /// For a store that is being filled, and so has no syncs to give way to.
    pub fn flat_out() -> Self {
        Self { is_flat_out: true, ..Self::new(MOST_DOUBLINGS) }
    }

    /// Unless it is behind, the job also waits between pieces, until the log has grown by `spare_bytes`.
    pub fn at_leisure(self, leisure: &Arc<Leisure>, spare_bytes: u64) -> Self {
        let until_bytes = leisure.logged_bytes.load(Relaxed) + spare_bytes;
        Self { leisure: Some((leisure.clone(), until_bytes)), ..self }
    }

    /// On a crowded disk a job can last so long that the store falls behind during it, and the kernel then waits for it.
    fn behind_now(&self) -> usize {
        let ready_epochs = self.leisure.as_ref().map_or(0, |(leisure, _)| leisure.ready_epochs.load(Relaxed));
        self.behind.max(ready_epochs.saturating_sub(1))
    }

    /// Two epochs wait, so the kernel has begun to hold back. A job that can stop should.
    pub fn is_awaited(&self) -> bool {
        self.leisure.as_ref().is_some_and(|(leisure, _)| leisure.ready_epochs.load(Relaxed) > 1)
    }

    /// Stops short of `size` if it is awaited.
    pub fn shrink(&self, file: &dyn File, size: u64) -> io::Result<()> {
        loop {
            let next = file.size()?.saturating_sub(SHRUNK_BYTES).max(size);
            file.truncate(next)?;
            if next == size || self.is_awaited() {
                return Ok(());
            }
        }
    }

    fn delay_after(&self, piece: Duration) -> Option<Duration> {
        let (leisure, until_bytes) = self.leisure.as_ref().filter(|_| self.behind_now() == 0)?;
        let left_us = MOST_DELAY_US.saturating_sub(leisure.delayed_us.load(Relaxed));
        let delay = (piece * DELAY_FACTOR).min(Duration::from_micros(left_us));
        (delay >= LEAST_DELAY && leisure.logged_bytes.load(Relaxed) < *until_bytes).then(|| {
            leisure.delayed_us.fetch_add(delay.as_micros() as u64, Relaxed);
            delay
        })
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
        self.leisure.iter().for_each(|(leisure, _)| _ = leisure.steps.fetch_add(1, Relaxed));
        self.unsent_bytes += bytes.len().max(REQUEST_BYTES);
        if self.unsent_bytes >= PIECE_BYTES << self.behind_now().min(MOST_DOUBLINGS) {
            self.unsent_bytes = 0;
            if self.is_flat_out {
                return file.write_behind();
            }
            let began = Instant::now();
            file.write_back()?;
            if let Some(delay) = self.delay_after(began.elapsed()) {
                std::thread::sleep(delay);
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

/// Paces a job that has no deadline, such as an archive's rows. While the log is in use, it has the disk a third of the time.
/// At full speed it would use up a disk's quota of bytes or requests, and every sync would wait for more.
pub struct Turns {
    last_index: u64,
    began: Instant,
    used_at: Option<Instant>,
}

impl Turns {
    pub fn new(last_index: u64, now: Instant) -> Self {
        Self { last_index, began: now, used_at: None }
    }

    /// No sync is expected, so the job need not keep the disk's queue short.
    pub(crate) fn is_log_idle(&self) -> bool {
        self.used_at.is_none_or(|at| self.began >= at + IDLE_AFTER)
    }

    /// How long to wait after a piece, given the log's last index.
    pub fn delay(&mut self, last_index: u64, now: Instant) -> Duration {
        let piece = now.saturating_duration_since(self.began);
        let delay =
            if self.note(last_index, now) { (2 * piece).min(MOST_TURN_DELAY) } else { Duration::ZERO };
        self.began = now + delay;
        delay
    }

    /// For a job that is paced otherwise. Returns whether the log has grown since the last piece.
    pub(crate) fn note(&mut self, last_index: u64, now: Instant) -> bool {
        let is_in_use = std::mem::replace(&mut self.last_index, last_index) != last_index;
        (self.began, self.used_at) = (now, is_in_use.then_some(now).or(self.used_at));
        is_in_use
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Disk, SimDisk};

    const PIECE: Duration = Duration::from_millis(30);

    #[test]
    fn jobs_wait_only_while_the_log_has_room_and_share_a_second_in_each_round() {
        let leisure = Arc::<Leisure>::default();
        leisure.logged(500);
        let job = |behind| Pace::new(behind).at_leisure(&leisure, 100);
        assert_eq!(job(1).delay_after(PIECE), None);
        assert_eq!(
            std::iter::from_fn(|| job(0).delay_after(PIECE)).sum::<Duration>(),
            Duration::from_secs(1)
        );

        leisure.begin_round();
        let busy = job(0);
        assert_eq!(busy.delay_after(PIECE), Some(PIECE * DELAY_FACTOR));
        leisure.logged(100);
        assert_eq!(busy.delay_after(PIECE), None);
    }

    #[test]
    fn a_job_that_began_with_time_to_spare_gives_way_less_once_checkpoints_wait_for_it() {
        let leisure = Arc::<Leisure>::default();
        let (mut job, file) = (Pace::new(0).at_leisure(&leisure, 100), SimDisk::new(1).open("rows").unwrap());
        leisure.set_ready_epochs(3);
        job.write(&*file, 0, &vec![1; 3 * PIECE_BYTES]).unwrap();
        assert_eq!((job.unsent_bytes, job.delay_after(PIECE)), (3 * PIECE_BYTES, None));
    }

    #[test]
    fn a_backup_waits_twice_as_long_as_it_worked_unless_the_log_is_idle() {
        let start = Instant::now();
        let mut turns = Turns::new(7, start);
        assert_eq!(turns.delay(7, start + PIECE), Duration::ZERO);
        assert!(turns.is_log_idle());
        assert_eq!(turns.delay(8, start + 2 * PIECE), 2 * PIECE);
        assert_eq!(turns.delay(9, start + 5 * PIECE), 2 * PIECE);
        assert_eq!(turns.delay(10, start + 1000 * PIECE), MOST_TURN_DELAY);
        for (pieces, is_idle) in [(1010, false), (1100, true)] {
            turns.delay(10, start + pieces * PIECE);
            assert_eq!(turns.is_log_idle(), is_idle);
        }
    }
}

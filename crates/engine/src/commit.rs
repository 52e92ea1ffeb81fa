//! When to seal, and when to sync.
//!
//! A batch ends once the log is free, so batches are as small as one call on an idle kernel and grow by themselves under
//! load. A kernel whose queues are long runs on for longer first. Records that no one waits for, such as a trimmed
//! outbox, are kept back to share the next sync.
//!
//! With three copies that are some way apart, the log is free once the leader's own sync has ended. So rounds overlap,
//! and a record waits for its own round trip and not also for the one before. Such rounds, and a crowded kernel's
//! groups, are [spaced](crate::spacing). At no other time does a client or a peer's stream wait for a timer.

use vatkeep_kernel::Pace;
use vatkeep_wire::record::ends_epoch;

use crate::{Record, Waiting, spacing::Spacing};

/// A batch ends after this long even if the log is busy, or after the second if all that it served are in long queues.
const LONGEST_BATCH_US: u64 = 1000;
const LONGEST_BULK_BATCH_US: u64 = 2000;
/// A record that is handed to a busy log shares the next sync here, but costs each other copy a message and perhaps a sync.
const LONGEST_BATCH_WITH_COPIES_US: u64 = 20_000;
/// Each batch costs a kernel tens of microseconds, which one that has a backlog to clear cannot pay at any rate.
const SHORTEST_BUSY_BATCH_US: u64 = 400;

/// How long records are kept back while only acknowledgements wait for them, and while nothing does.
const BOOKKEEPING_DELAY_US: u64 = 20_000;
const UNWAITED_DELAY_US: u64 = 1_000_000;
const MAX_KEPT_BYTES: usize = 32 << 10;

/// How a record is to be given to the log.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub enum Handover {
    /// It is empty: confirm that the records before it are still this copy's to commit.
    Barrier,
    /// Another follows at once, so begin no sync yet.
    Stage,
    Sync,
}

pub(crate) struct Committer {
    has_copies: bool,
    /// Sealed, and not yet given to the log.
    kept: Vec<Record>,
    kept_bytes: usize,
    append_by_us: Option<u64>,
    /// The newest record that the log has, until the log is free again.
    unwritten: Option<u64>,
    /// When the log was last given a record.
    handed_us: u64,
    batch_began_us: Option<u64>,
    last_began_us: u64,
    /// The batch would have ended, but for the spacing.
    is_held: bool,
    pub spacing: Spacing,
}

impl Committer {
    /// The boot is its first batch.
    pub fn new(has_copies: bool, spare_us: Option<u64>) -> Self {
        Self {
            has_copies,
            kept: Vec::new(),
            kept_bytes: 0,
            append_by_us: None,
            unwritten: None,
            handed_us: 0,
            batch_began_us: Some(0),
            last_began_us: 0,
            is_held: false,
            spacing: Spacing::new(has_copies, spare_us),
        }
    }

    /// Cranks have run, or input has been taken, since the last seal.
    pub fn note_work(&mut self, now_us: u64) {
        self.last_began_us = *self.batch_began_us.get_or_insert(now_us);
    }

    pub fn has_batch(&self) -> bool {
        self.batch_began_us.is_some()
    }

    /// Whether a batch could end now, and began so soon after the log was given the last that more input is likely.
    pub fn expects_more(&self) -> bool {
        let soon_us = self.handed_us + 2 * self.spacing.sync_time.as_micros() as u64;
        self.unwritten.is_none()
            && self.batch_began_us.is_some_and(|began_us| began_us <= soon_us || self.spacing.is_crowded())
    }

    /// Whether to seal now. If not, ask again after more work, when the sync in progress ends, or at `wake_at`.
    /// `pace` is `None` if the kernel has nothing more to run.
    pub fn ends_batch(&mut self, now_us: u64, pace: Option<Pace>) -> bool {
        // What a batch leaves over waits for a whole sync, so it is worth about that long to finish.
        let sync_us = LONGEST_BATCH_US.min(self.spacing.sync_time.as_micros() as u64);
        let length_us = match pace {
            None if self.unwritten.is_none() => 0,
            Some(Pace::Now) if self.unwritten.is_none() => sync_us,
            Some(Pace::Soon) if self.unwritten.is_none() => sync_us.max(SHORTEST_BUSY_BATCH_US),
            Some(Pace::Later) => LONGEST_BULK_BATCH_US,
            None | Some(Pace::Now) if self.has_copies => LONGEST_BATCH_WITH_COPIES_US,
            _ => LONGEST_BATCH_US,
        };
        let is_due = self.batch_began_us.is_some_and(|began_us| now_us >= began_us + length_us);
        // What came during a long rest would otherwise miss this group, and wait for as long again.
        let grace_us = pace.map_or(0, |_| self.spacing.wide_gap_us() * 3 / 4);
        self.is_held = is_due && now_us < self.spacing.next_us + grace_us;
        self.batch_began_us.take_if(|_| is_due && !self.is_held).is_some()
    }

    pub fn take(&mut self, record: Record) -> &mut Record {
        self.kept_bytes += record.bytes.len();
        if self.kept_bytes > MAX_KEPT_BYTES || ends_epoch(&record.bytes) {
            self.keep_nothing_back();
        }
        self.kept.push_mut(record)
    }

    pub fn first_kept(&self) -> Option<u64> {
        self.kept.first().map(|record| record.number)
    }

    /// Keeps nothing back at the next `append_due`.
    pub fn keep_nothing_back(&mut self) {
        self.append_by_us = Some(0);
    }

    pub fn wake_at(&self) -> Option<u64> {
        let append_at_us = self.append_by_us.filter(|_| !self.kept.is_empty());
        append_at_us.into_iter().chain(self.is_held.then_some(self.spacing.next_us)).min()
    }

    /// Gives `append` the records that should go to the log now. `waiting` says who waits for any that is kept.
    pub fn append_due(&mut self, now_us: u64, waiting: Waiting, mut append: impl FnMut(Record, Handover)) {
        let Some(first) = self.kept.first() else { return };
        let by_us = now_us
            + match waiting {
                Waiting::Someone => 0,
                Waiting::Bookkeeping => BOOKKEEPING_DELAY_US,
                Waiting::NoOne => UNWAITED_DELAY_US,
            };
        self.append_by_us = Some(self.append_by_us.map_or(by_us, |planned_us| planned_us.min(by_us)));
        if self.append_by_us.take_if(|by_us| *by_us <= now_us).is_none() {
            return;
        }
        (self.kept_bytes, self.handed_us) = (0, now_us);
        self.spacing.handed(now_us, self.last_began_us, first.number);
        let last = self.kept.iter().rposition(|record| !record.bytes.is_empty());
        for (index, record) in self.kept.drain(..).enumerate() {
            let handover = match record.bytes.is_empty() {
                true => Handover::Barrier,
                false if Some(index) != last => Handover::Stage,
                false => Handover::Sync,
            };
            self.unwritten = Some(record.number);
            append(record, handover);
        }
    }

    /// Every record up to this number is durable.
    pub fn durable(&mut self, now_us: u64, number: u64) {
        self.written(now_us, number);
        self.spacing.durable(now_us, number);
    }

    /// Every record up to this number is on this copy's disk, though it may still wait for the others.
    pub fn written(&mut self, now_us: u64, number: u64) {
        if self.unwritten.take_if(|last| *last <= number).is_some() {
            self.spacing.freed(now_us);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::{Handover::*, *};
    use crate::spacing::{MOST_EXTRA_GAP_US, ROUNDS_IN_FLIGHT};

    struct Rig(Committer, u64);

    impl Rig {
        fn new() -> Self {
            Self(Committer::new(false, None), 0)
        }

        fn seal(&mut self, bytes: usize) -> &mut Self {
            self.1 += 1;
            self.0.take(Record { number: self.1, bytes: vec![0; bytes] });
            self
        }

        fn turn(&mut self, now_us: u64, waiting: Waiting) -> Vec<Handover> {
            let mut handovers = Vec::new();
            self.0.append_due(now_us, waiting, |_, handover| handovers.push(handover));
            handovers
        }
    }

    #[test]
    fn records_that_no_one_waits_for_share_the_next_sync() {
        let mut rig = Rig::new();
        assert!(rig.seal(10).turn(0, Waiting::NoOne).is_empty());
        assert!(rig.seal(10).turn(1, Waiting::Bookkeeping).is_empty());
        assert_eq!(rig.seal(10).turn(2, Waiting::Someone), [Stage, Stage, Sync]);
        rig.0.written(0, 2);
        assert!(!rig.0.ends_batch(3, None), "the log is still busy");
        rig.0.written(0, 3);
        assert_eq!((rig.0.ends_batch(3, None), rig.0.wake_at()), (true, None));
    }

    #[test]
    fn a_kept_record_goes_when_a_read_waits_for_it_or_its_time_is_up() {
        for (now_us, waiting) in [(1, Waiting::Someone), (UNWAITED_DELAY_US, Waiting::NoOne)] {
            let mut rig = Rig::new();
            rig.seal(10).turn(0, Waiting::NoOne);
            assert_eq!(rig.0.wake_at(), Some(UNWAITED_DELAY_US));
            assert_eq!(rig.turn(now_us, waiting), [Sync]);
        }
    }

    #[test]
    fn a_batch_grows_while_there_is_work_or_the_log_is_busy_but_not_for_ever() {
        let mut rig = Rig::new();
        assert!(!rig.0.ends_batch(1, Some(Pace::Soon)) && rig.0.ends_batch(2, None));
        rig.seal(10).turn(2, Waiting::Someone);
        rig.0.note_work(5);
        assert!(!rig.0.ends_batch(6, None) && rig.0.ends_batch(5 + LONGEST_BATCH_US, Some(Pace::Soon)));
    }

    #[test]
    fn short_work_that_is_left_has_as_long_as_a_sync_to_join_the_batch() {
        let ends = |now_us, pace| {
            let mut rig = Rig::new();
            rig.0.spacing.sync_time = Duration::from_micros(600);
            rig.0.ends_batch(now_us, pace)
        };
        assert!(ends(1, None) && !ends(599, Some(Pace::Now)) && ends(600, Some(Pace::Now)));
    }

    #[test]
    fn with_copies_a_batch_waits_longer_for_a_busy_log() {
        let mut rig = Rig(Committer::new(true, None), 0);
        rig.seal(10).turn(0, Waiting::Someone);
        assert!(
            !rig.0.ends_batch(LONGEST_BATCH_US, None) && rig.0.ends_batch(LONGEST_BATCH_WITH_COPIES_US, None)
        );
    }

    #[test]
    fn more_input_is_expected_only_when_a_batch_follows_hard_on_the_last() {
        for (began_us, is_expected) in [(500, true), (1100, true), (2100, false)] {
            let mut rig = Rig::new();
            rig.0.spacing.sync_time = Duration::from_millis(1);
            rig.0.ends_batch(0, None);
            rig.seal(10).turn(0, Waiting::Someone);
            rig.0.note_work(began_us);
            assert!(!rig.0.expects_more(), "the log is still busy");
            rig.0.written(0, 1);
            assert_eq!(rig.0.expects_more(), is_expected);
        }
    }

    #[test]
    fn a_backlog_makes_batches_longer_only_while_no_one_else_is_served() {
        let length_us = |pace| (0..).find(|&now_us| Rig::new().0.ends_batch(now_us, Some(pace))).unwrap();
        assert!(
            length_us(Pace::Now) < length_us(Pace::Soon) && length_us(Pace::Soon) < length_us(Pace::Later)
        );
    }

    #[test]
    fn rounds_overlap_evenly_and_a_stall_does_not_space_them_out() {
        let (mut rig, round_us) = (Rig::new(), 1000 * ROUNDS_IN_FLIGHT);
        rig.seal(10).turn(0, Waiting::Someone);
        rig.0.durable(round_us, 1);
        rig.seal(10).turn(round_us, Waiting::Someone);
        rig.0.written(0, 2);
        let next_us = round_us + 1000 + MOST_EXTRA_GAP_US;
        assert_eq!((rig.0.ends_batch(round_us + 300, None), rig.0.wake_at()), (false, Some(next_us)));
        assert_eq!((rig.0.ends_batch(next_us, None), rig.0.wake_at()), (true, None));

        let later_us = 100 * round_us;
        rig.0.durable(later_us, 2);
        rig.seal(10).turn(later_us, Waiting::Someone);
        rig.0.written(0, 3);
        rig.0.note_work(later_us);
        assert!(rig.0.ends_batch(later_us + 1500 + MOST_EXTRA_GAP_US, None));
    }

    #[test]
    fn a_read_barrier_follows_the_records_kept_before_it() {
        assert_eq!(Rig::new().seal(10).seal(0).turn(0, Waiting::Someone), [Sync, Barrier]);
    }
}

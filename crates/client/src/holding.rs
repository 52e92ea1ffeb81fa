//! Bounds in time what a stream has written and its kernel has not read.
//!
//! One ping at a time, the *mark*, follows the requests. While it is late, new requests are held. They then go in
//! portions, each with a mark behind it, that grow or shrink to what the kernel reads in time. The first mark goes ahead of
//! every request, so that no queue is taken for distance.
//!
//! Only a standing delay sheds a held request. Each mark that comes back adds its delay to their waits, but no more than
//! [`LATE`]. So a stall, a failover or one long request counts for little, however long it takes, and distance for nothing.

use std::{collections::BTreeMap, time::Duration};

use tokio::time::Instant;

/// A mark is late once it has taken this much longer than the fastest.
const LATE: Duration = Duration::from_millis(250);
const SHED_AFTER: Duration = Duration::from_secs(1);
const FIRST_PORTION_BYTES: usize = 64 << 10;
const LEAST_PORTION_BYTES: usize = 4 << 10;
/// No request has it, and JavaScript can hold it.
pub(crate) const MARK_ID: u64 = (1 << 53) - 1;
const MARK: &[u8] = b"{\"id\":9007199254740991,\"op\":\"ping\"}\n";

#[derive(Default)]
pub(crate) struct Holding {
    /// By their IDs, which is the order that they came in.
    held: BTreeMap<u64, Held>,
    /// While requests are held, how much goes behind each mark.
    portion_bytes: Option<usize>,
    marked_at: Option<Instant>,
    has_unmarked: bool,
    fastest: Option<Duration>,
    /// The sum of the delays that count.
    delayed: Duration,
}

struct Held {
    line: Vec<u8>,
    /// What `delayed` was when it came.
    since: Duration,
}

impl Holding {
    /// A request's line is in `unsent` from `start` on. Takes it back if it must wait.
    pub fn offer(&mut self, id: u64, unsent: &mut Vec<u8>, start: usize, now: impl FnOnce() -> Instant) {
        if self.portion_bytes.is_some() {
            self.held.insert(id, Held { line: unsent.split_off(start), since: self.delayed });
            return;
        }
        if self.fastest.is_none() && self.marked_at.is_none() {
            self.mark(now(), unsent);
            unsent[start..].rotate_right(MARK.len());
        }
        self.has_unmarked = true;
    }

    /// Returns whether the request was held, and so will never be written.
    pub fn withdraw(&mut self, id: u64) -> bool {
        self.held.remove(&id).is_some()
    }

    /// Call it often while requests are open.
    pub fn tick(&mut self, now: Instant, unsent: &mut Vec<u8>) {
        match self.marked_at {
            Some(at) if now - at > self.fastest.unwrap_or_default() + LATE => {
                self.portion_bytes.get_or_insert(FIRST_PORTION_BYTES);
            }
            None if self.has_unmarked => self.mark(now, unsent),
            _ => {}
        }
    }

    /// The mark has come back. Writes the next portion, and returns the requests that are shed.
    pub fn release(&mut self, now: Instant, unsent: &mut Vec<u8>) -> Vec<u64> {
        let took = now - self.marked_at.take().unwrap_or(now);
        let fastest = self.fastest.map_or(took, |fastest| fastest.min(took));
        let delay = took - fastest;
        self.fastest = Some(fastest);
        self.delayed += delay.min(LATE);
        let Some(last_bytes) = self.portion_bytes.take() else { return Vec::new() };
        let portion_bytes =
            if delay > LATE { LEAST_PORTION_BYTES.max(last_bytes / 2) } else { 2 * last_bytes };
        let (end, mut shed) = (unsent.len() + portion_bytes, Vec::new());
        while unsent.len() < end
            && let Some((id, held)) = self.held.pop_first()
        {
            if self.delayed - held.since >= SHED_AFTER {
                shed.push(id);
            } else {
                unsent.extend(held.line);
            }
        }
        self.portion_bytes = (!self.held.is_empty()).then_some(portion_bytes);
        self.mark(now, unsent);
        shed
    }

    fn mark(&mut self, now: Instant, unsent: &mut Vec<u8>) {
        self.marked_at = Some(now);
        self.has_unmarked = false;
        unsent.extend(MARK);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LINE_BYTES: usize = 1000;

    /// Offers `offered` lines each millisecond for 20 s, to a kernel that reads `reads(ms)` bytes in each. Returns how
    /// many were shed, and the most bytes that were unread in the second half.
    fn run(round_trip_ms: u64, offered: usize, reads: impl Fn(u64) -> usize) -> (usize, usize) {
        let (mut holding, mut unsent, began) = (Holding::default(), Vec::new(), Instant::now());
        let (mut id, mut shed, mut most_unread, mut back_at) = (0, 0, 0, None);
        let (mut unread, mut before_mark) = (0, None);
        for ms in 0..20_000 {
            let now = began + Duration::from_millis(ms);
            for _ in 0..offered {
                let start = unsent.len();
                unsent.resize(start + LINE_BYTES, b' ');
                id += 1;
                holding.offer(id, &mut unsent, start, || now);
            }
            if back_at.take_if(|at| *at <= ms).is_some() {
                shed += holding.release(now, &mut unsent).len();
            } else if ms % 100 == 0 {
                holding.tick(now, &mut unsent);
            }
            if let Some(at) = memchr::memmem::find(&unsent, MARK) {
                before_mark = Some(unread + at + MARK.len());
            }
            unread += std::mem::take(&mut unsent).len();
            unread = unread.saturating_sub(reads(ms));
            before_mark = before_mark.map(|bytes: usize| bytes.saturating_sub(reads(ms)));
            if before_mark.take_if(|bytes| *bytes == 0).is_some() {
                back_at = Some(ms + round_trip_ms);
            }
            if ms > 10_000 {
                most_unread = most_unread.max(unread);
            }
        }
        (shed, most_unread)
    }

    #[test]
    fn a_kernel_that_reads_a_fifth_is_left_under_a_second_of_reading() {
        for round_trip_ms in [1, 80] {
            let (shed, most_unread) = run(round_trip_ms, 5, |_| LINE_BYTES);
            assert!((70_000..85_000).contains(&shed), "{shed} of 100,000 were shed");
            assert!(most_unread < 1000 * LINE_BYTES, "{most_unread}");
        }
    }

    #[test]
    fn a_first_burst_is_not_taken_for_distance() {
        let (mut holding, mut unsent, began) = (Holding::default(), Vec::new(), Instant::now());
        let at = |ms| began + Duration::from_millis(ms);
        let is_written = |holding: &mut Holding, unsent: &mut Vec<u8>, ms| {
            let start = unsent.len();
            unsent.push(b'\n');
            holding.offer(ms, unsent, start, || at(ms));
            !holding.withdraw(ms)
        };
        assert!(is_written(&mut holding, &mut unsent, 0));
        assert_eq!(unsent, [MARK, b"\n"].concat());
        holding.release(at(1), &mut unsent);
        holding.tick(at(100), &mut unsent);
        holding.release(at(1500), &mut unsent);
        assert!(is_written(&mut holding, &mut unsent, 1501));
        holding.tick(at(1600), &mut unsent);
        holding.tick(at(1900), &mut unsent);
        assert!(!is_written(&mut holding, &mut unsent, 1901));
    }

    #[test]
    fn neither_a_long_stall_nor_distance_sheds_anything() {
        for round_trip_ms in [1, 80, 600] {
            let stalls = |ms| if (2_000..8_000).contains(&ms) { 0 } else { 100 * LINE_BYTES };
            assert_eq!(run(round_trip_ms, 2, stalls).0, 0, "{round_trip_ms} ms away");
        }
    }
}

//! What a link is seen to deliver, by its acknowledgements.

use std::collections::VecDeque;

const SAMPLE_US: u64 = 1_000_000;
/// A fast line's sample ends early, at this many bytes.
const SAMPLE_BYTES: u64 = 8 << 20;
/// A line is full only while `FULL_S` of work waits for it, within these bounds, and twice what it carries in a round trip.
const FULL_BYTES: (u64, u64) = (64 << 10, 1 << 20);
const FULL_S: u64 = 8;

#[derive(Clone, Copy, Debug)]
pub struct Throughput {
    pub bytes_per_s: u64,
    /// It could have carried no more.
    pub was_full: bool,
}

#[derive(Debug)]
struct Sample {
    since_us: u64,
    bytes: u64,
    /// The least that was on the line when an acknowledgement came.
    least_waiting_bytes: u64,
    /// The least that was left after one, sent or not.
    least_owed_bytes: u64,
}

#[derive(Debug, Default)]
pub(crate) struct Meter {
    /// The last entry and the bytes of each unacknowledged batch.
    sent: VecDeque<(u64, u64)>,
    waiting_bytes: u64,
    /// About how much more the sender had ready when it sent the last.
    unsent_bytes: u64,
    sample: Option<Sample>,
    /// While every sample finds the line full: how long they have counted for, and the best of them.
    full: (u64, u64),
    pub news: Option<Throughput>,
}

impl Meter {
    pub fn note_sent(&mut self, last: u64, bytes: u64, unsent_bytes: u64) {
        self.unsent_bytes = unsent_bytes;
        self.sent.push_back((last, bytes));
        self.waiting_bytes += bytes;
    }

    pub fn hear_ack(&mut self, now_us: u64, received: u64, round_trip_us: Option<u64>) {
        let acknowledged = std::iter::from_fn(|| self.sent.pop_front_if(|(last, _)| *last <= received));
        let bytes: u64 = acknowledged.map(|(_, bytes)| bytes).sum();
        self.waiting_bytes -= bytes;
        let next = Sample {
            since_us: now_us,
            bytes: 0,
            least_waiting_bytes: u64::MAX,
            least_owed_bytes: self.waiting_bytes + self.unsent_bytes,
        };
        let Some(sample) = &mut self.sample else {
            self.sample = Some(next);
            return;
        };
        sample.bytes += bytes;
        sample.least_waiting_bytes = sample.least_waiting_bytes.min(self.waiting_bytes + bytes);
        sample.least_owed_bytes = sample.least_owed_bytes.min(next.least_owed_bytes);
        let took_us = now_us.saturating_sub(sample.since_us);
        if took_us < SAMPLE_US && sample.bytes < SAMPLE_BYTES {
            return;
        }
        let bytes_per_s = sample.bytes * 1_000_000 / took_us.max(1);
        let in_flight_bytes = bytes_per_s.saturating_mul(round_trip_us.unwrap_or(u64::MAX)) / 1_000_000;
        // A window that is still widening leaves the line idle. So would one long entry at a time, if it took only a round trip.
        let is_full = sample.least_owed_bytes >= (FULL_S * bytes_per_s).clamp(FULL_BYTES.0, FULL_BYTES.1)
            && sample.least_waiting_bytes >= in_flight_bytes.saturating_mul(2);
        // One stall makes one slow sample, however long it is, so it takes two to show a slow line.
        self.full = match is_full {
            true => (self.full.0 + took_us.min(SAMPLE_US), self.full.1.max(bytes_per_s)),
            false => (0, 0),
        };
        let (bytes_per_s, was_full) = (self.full.1.max(bytes_per_s), self.full.0 >= 2 * SAMPLE_US);
        (self.sample, self.news) = (Some(next), Some(Throughput { bytes_per_s, was_full }));
    }
}

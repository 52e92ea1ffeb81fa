//! What a link is seen to deliver, by its acknowledgements.

use std::collections::VecDeque;

use crate::round_trip::RoundTrip;

const SAMPLE_US: u64 = 1_000_000;
/// A fast line's sample ends early, at this many bytes.
const SAMPLE_BYTES: u64 = 8 << 20;
/// A line is full only while `FULL_S` of work waits for it, within these bounds, and each batch takes two round trips.
const FULL_BYTES: (u64, u64) = (64 << 10, 1 << 20);
const FULL_S: u64 = 8;
/// An echo must wait for this share of a batch's time. A peer that is only busy acknowledges late, but echoes at once.
const ON_LINE_SHARE: u64 = 4;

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
    /// Sent or not.
    least_waiting_bytes: u64,
    least_delay_us: u64,
}

#[derive(Debug, Default)]
pub(crate) struct Meter {
    /// The last entry and the bytes of each unacknowledged batch, and when it was sent.
    sent: VecDeque<(u64, u64, u64)>,
    sent_bytes: u64,
    /// About how much more the sender had ready when it sent the last.
    unsent_bytes: u64,
    /// The link's latest reading of the clock.
    pub now_us: u64,
    sample: Option<Sample>,
    /// While every sample finds the line full: how long they have counted for, and the best of them.
    full: (u64, u64),
    pub news: Option<Throughput>,
}

impl Meter {
    pub fn note_sent(&mut self, last: u64, bytes: u64, unsent_bytes: u64) {
        self.sent.push_back((last, bytes, self.now_us));
        (self.sent_bytes, self.unsent_bytes) = (self.sent_bytes + bytes, unsent_bytes);
    }

    pub fn hear_ack(&mut self, received: u64, round_trip: &RoundTrip) {
        let (now_us, mut bytes, mut delay_us) = (self.now_us, 0, u64::MAX);
        while let Some((_, its_bytes, at_us)) = self.sent.pop_front_if(|(last, ..)| *last <= received) {
            (bytes, delay_us) = (bytes + its_bytes, now_us.saturating_sub(at_us));
        }
        self.sent_bytes -= bytes;
        let waiting_bytes = self.sent_bytes.saturating_add(self.unsent_bytes);
        let next = Sample {
            since_us: now_us,
            bytes: 0,
            least_waiting_bytes: waiting_bytes,
            least_delay_us: u64::MAX,
        };
        let Some(sample) = &mut self.sample else {
            self.sample = Some(next);
            return;
        };
        (sample.bytes, sample.least_delay_us) = (sample.bytes + bytes, sample.least_delay_us.min(delay_us));
        let took_us = now_us.saturating_sub(sample.since_us);
        if took_us < SAMPLE_US && sample.bytes < SAMPLE_BYTES {
            sample.least_waiting_bytes = sample.least_waiting_bytes.min(waiting_bytes);
            return;
        }
        let bytes_per_s = sample.bytes * 1_000_000 / took_us.max(1);
        // A window that is still widening keeps much waiting too, but delays nothing that it lets through.
        let is_full = sample.least_waiting_bytes >= (FULL_S * bytes_per_s).clamp(FULL_BYTES.0, FULL_BYTES.1)
            && round_trip.least_us.is_some_and(|us| sample.least_delay_us / 2 >= us)
            && round_trip.current_us(now_us) >= sample.least_delay_us / ON_LINE_SHARE;
        // One stall makes one slow sample, however long it is, so it takes two to show a slow line.
        self.full = match is_full {
            true => (self.full.0 + took_us.min(SAMPLE_US), self.full.1.max(bytes_per_s)),
            false => (0, 0),
        };
        let (bytes_per_s, was_full) = (self.full.1.max(bytes_per_s), self.full.0 >= 2 * SAMPLE_US);
        (self.sample, self.news) = (Some(next), Some(Throughput { bytes_per_s, was_full }));
    }
}

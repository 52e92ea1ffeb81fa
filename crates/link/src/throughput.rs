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
    /// When the first of its bytes was sent, if that was earlier.
    sent_us: u64,
    bytes: u64,
    /// Sent or not.
    least_waiting_bytes: u64,
    least_delay_us: u64,
}

/// Samples in a row that found the line full.
#[derive(Debug, Default)]
struct Full {
    /// Each counts for at most a second.
    counted_us: u64,
    /// The time and bytes of all, and of the longest.
    all: (u64, u64),
    longest: (u64, u64),
}

impl Full {
    /// One stall makes one slow sample, however long it is, so the longest is left out, and it takes two to show a slow line.
    fn add(&mut self, us: u64, bytes: u64) -> Option<u64> {
        self.counted_us += us.min(SAMPLE_US);
        self.all = (self.all.0 + us, self.all.1 + bytes);
        if us > self.longest.0 {
            self.longest = (us, bytes);
        }
        (self.counted_us >= 2 * SAMPLE_US)
            .then(|| (self.all.1 - self.longest.1).saturating_mul(1_000_000) / (self.all.0 - self.longest.0))
    }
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
    full: Full,
    pub news: Option<Throughput>,
}

impl Meter {
    pub fn note_sent(&mut self, last: u64, bytes: u64, unsent_bytes: u64) {
        self.sent.push_back((last, bytes, self.now_us));
        (self.sent_bytes, self.unsent_bytes) = (self.sent_bytes + bytes, unsent_bytes);
    }

    /// Whether too little is waiting for the round trip to bear on whether the line is full.
    pub fn is_light(&self) -> bool {
        self.sent_bytes.saturating_add(self.unsent_bytes) < FULL_BYTES.0 / 4
    }

    pub fn hear_ack(&mut self, received: u64, round_trip: &RoundTrip) {
        let (now_us, mut bytes, mut delay_us) = (self.now_us, 0, u64::MAX);
        while let Some((_, its_bytes, at_us)) = self.sent.pop_front_if(|(last, ..)| *last <= received) {
            (bytes, delay_us) = (bytes + its_bytes, now_us.saturating_sub(at_us));
            self.sample.iter_mut().for_each(|sample| sample.sent_us = sample.sent_us.min(at_us));
        }
        self.sent_bytes -= bytes;
        let waiting_bytes = self.sent_bytes.saturating_add(self.unsent_bytes);
        let next = Sample {
            since_us: now_us,
            sent_us: now_us,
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
        if !is_full {
            self.full = Full::default();
        }
        let full_rate = is_full.then(|| self.full.add(took_us, sample.bytes)).flatten();
        // After a lost packet, seconds of bytes are acknowledged at once.
        let least_rate = sample.bytes * 1_000_000 / now_us.saturating_sub(sample.sent_us).max(1);
        let (bytes_per_s, was_full) = (full_rate.unwrap_or(least_rate), full_rate.is_some());
        (self.sample, self.news) = (Some(next), Some(Throughput { bytes_per_s, was_full }));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn acknowledgements_that_come_in_a_burst_make_no_line_seem_faster() {
        for burst_s in [12, 29] {
            let (mut meter, mut round_trip) = (Meter::default(), RoundTrip::default());
            round_trip.hear_echo(1000, 0);
            round_trip.asks(1000, false);
            (1..=30).for_each(|number| meter.note_sent(number, 1_000_000, 0));
            let mut learnt = 0;
            for second in 1..=30 {
                meter.now_us = second * 1_000_000;
                let is_held = (burst_s - 3..burst_s).contains(&second);
                meter.hear_ack(if is_held { burst_s - 4 } else { second }, &round_trip);
                if let Some(news) = meter.news.take().filter(|it| it.was_full || it.bytes_per_s > learnt) {
                    learnt = news.bytes_per_s;
                }
            }
            assert!((800_000..1_200_000).contains(&learnt), "{learnt} bytes a second");
        }
    }
}

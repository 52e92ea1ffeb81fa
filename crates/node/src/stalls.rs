//! The time that a kernel loses to its store, for the log and the metrics.

use std::time::Duration;

use vatkeep_gateway::Metrics;

/// A shorter stall is only counted.
const LOGGED: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
enum Cause {
    Checkpoint,
    Sync,
    Read,
}

const CAUSES: [(&str, &str); 3] = [
    ("checkpoint", "ran no cranks, because checkpoints were too far behind,"),
    ("sync", "gave no answers, because one sync of the log was slow,"),
    ("read", "waited for reads of the store"),
];

#[derive(Default)]
pub(crate) struct Stalls {
    lost: [Duration; CAUSES.len()],
    /// Since when checkpoints have been too far behind, and whether that has been logged.
    behind: Option<(u64, bool)>,
    waited_us: u64,
}

impl Stalls {
    fn add(&mut self, cause: Cause, time: Duration) {
        self.lost[cause as usize] += time;
        if time >= LOGGED {
            tracing::warn!("the kernel {} for {} ms", CAUSES[cause as usize].1, time.as_millis());
        }
    }

    pub fn synced(&mut self, time: Duration) {
        if time >= LOGGED {
            self.add(Cause::Sync, time);
        }
    }

    /// After each turn. `waited_us` is the total of the store's reader.
    pub fn note(&mut self, now_us: impl FnOnce() -> u64, is_behind: bool, waited_us: u64) {
        let newly_us = waited_us.saturating_sub(std::mem::replace(&mut self.waited_us, waited_us));
        self.add(Cause::Read, Duration::from_micros(newly_us));
        if !is_behind && self.behind.is_none() {
            return;
        }
        let now_us = now_us();
        let (since_us, is_logged) = self.behind.take().unwrap_or((now_us, false));
        let time = Duration::from_micros(now_us - since_us);
        if !is_behind {
            return self.add(Cause::Checkpoint, time);
        }
        if time >= LOGGED && !is_logged {
            tracing::warn!("the kernel runs no cranks until a checkpoint is written; the disk is too slow");
        }
        self.behind = Some((since_us, time >= LOGGED));
    }

    pub fn write(&self, to: &mut Metrics) {
        to.gauge("stalled", "1 while the kernel waits for a checkpoint.", u8::from(self.behind.is_some()));
        let mut lost = to.counters("stall_seconds", "Time that the kernel lost to its store, by cause.");
        for ((cause, _), time) in CAUSES.iter().zip(self.lost) {
            lost.sample(&[("cause", cause)], time.as_secs_f64());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_kind_of_stall_is_counted_once_under_its_cause() {
        let mut stalls = Stalls::default();
        for (now_ms, is_behind, waited_ms) in
            [(0, false, 0), (1000, true, 250), (1500, true, 250), (3000, false, 500)]
        {
            stalls.note(|| now_ms * 1000, is_behind, waited_ms * 1000);
        }
        [1, 750].into_iter().for_each(|ms| stalls.synced(Duration::from_millis(ms)));
        assert_eq!(stalls.lost.map(|time| time.as_millis()), [2000, 750, 500]);
        assert!(stalls.behind.is_none());
    }
}

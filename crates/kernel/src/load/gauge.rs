//! How full the kernel's thread has lately been, and which vat took most of it.

use super::tuning::GAUGE_US;
use crate::admin::{BusiestVat, ThreadLoad};

/// What a thread has done since it began.
#[derive(Clone, Copy, Default)]
pub struct ThreadTime {
    pub ran_ns: u64,
    /// It had work, and no core.
    pub starved_ns: u64,
}

#[derive(Default)]
pub(crate) struct Gauge {
    /// The last reading.
    taken: Option<(u64, ThreadTime)>,
    vats_ns: Vec<u64>,
    /// Between the last two.
    pub load: Option<ThreadLoad>,
}

impl Gauge {
    pub fn is_due(&self, now_us: u64) -> bool {
        self.taken.is_none_or(|(at_us, _)| at_us + GAUGE_US <= now_us)
    }

    /// `vats` has each vat's name and the time of all its cranks, always in the same order.
    pub fn read<'a>(&mut self, now_us: u64, time: ThreadTime, vats: impl Iterator<Item = (&'a str, u64)>) {
        let (names, vats_ns): (Vec<_>, Vec<_>) = vats.unzip();
        let earlier_ns = std::mem::replace(&mut self.vats_ns, vats_ns);
        let Some((since_us, earlier)) = self.taken.replace((now_us, time)) else { return };
        // The kernel may have moved to a new thread.
        let percent =
            |ns: u64, earlier_ns| (ns.saturating_sub(earlier_ns) / 10 / (now_us - since_us)).min(100);
        let earlier_ns = earlier_ns.into_iter().chain(std::iter::repeat(0));
        let shares = self.vats_ns.iter().zip(earlier_ns).map(|(ns, earlier_ns)| percent(*ns, earlier_ns));
        let busiest = shares.zip(names).max().filter(|(percent, _)| *percent > 0);
        self.load = Some(ThreadLoad {
            running_percent: percent(time.ran_ns, earlier.ran_ns),
            starved_percent: percent(time.starved_ns, earlier.starved_ns),
            busiest_vat: busiest.map(|(percent, name)| BusiestVat { name: name.into(), percent }),
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_time_since_the_last_reading_counts() {
        let (mut gauge, second_ns) = (Gauge::default(), 1_000_000_000);
        let time =
            |ran_s, starved_s| ThreadTime { ran_ns: ran_s * second_ns, starved_ns: starved_s * second_ns };

        gauge.read(50_000_000, time(40, 0), [("ledger", 30 * second_ns)].into_iter());
        assert_eq!(gauge.load, None);
        gauge.read(
            60_000_000,
            time(46, 3),
            [("ledger", 31 * second_ns), ("escrow", 4 * second_ns)].into_iter(),
        );

        let busiest_vat = Some(BusiestVat { name: "escrow".into(), percent: 40 });
        assert_eq!(gauge.load, Some(ThreadLoad { running_percent: 60, starved_percent: 30, busiest_vat }));
    }
}

//! Percentiles of waits.

/// Waits in milliseconds. A refusal is an infinite one.
#[derive(Default)]
pub struct Waits(Vec<f64>);

impl FromIterator<f64> for Waits {
    fn from_iter<I: IntoIterator<Item = f64>>(waits: I) -> Self {
        let mut waits: Vec<_> = waits.into_iter().collect();
        waits.sort_by(f64::total_cmp);
        Self(waits)
    }
}

impl Waits {
    /// The nearest rank, or NaN if there are none.
    pub fn percentile(&self, percent: f64) -> f64 {
        let rank = (self.0.len() as f64 * percent / 100.0).ceil() as usize;
        self.0.get(rank.saturating_sub(1)).copied().unwrap_or(f64::NAN)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_refusals_in_a_hundred_make_the_slowest_percent_infinite() {
        let waits = |refusals| (1..=100).map(move |ms| if ms > refusals { ms.into() } else { f64::INFINITY });
        assert_eq!(Waits::from_iter(waits(0)).percentile(50.0), 50.0);
        assert_eq!(Waits::from_iter(waits(1)).percentile(99.0), 100.0);
        assert_eq!(Waits::from_iter(waits(2)).percentile(99.0), f64::INFINITY);
        assert!(Waits::default().percentile(99.0).is_nan());
    }
}

//! Tells when clients have begun more calls than the kernel is finishing.

use crate::load::tuning::{ANSWERS_PER_CALL, CROWD_CALLS, STUCK_SHARE};

#[derive(Clone, Copy, Default)]
struct Counts {
    begun: u64,
    /// Of those.
    under_way: u64,
    answered: u64,
}

/// It counts this second and the last, so calls that only wait, such as long holds, are forgotten.
#[derive(Default)]
pub(super) struct Crowd {
    second: u32,
    /// The newest first.
    counts: [Counts; 2],
    answered_ever: u64,
}

impl Crowd {
    /// `answered_ever` counts the answers that peers have been sent since boot.
    pub fn call_began(&mut self, now_s: u32, answered_ever: u64) {
        for _ in 0..(now_s - std::mem::replace(&mut self.second, now_s)).min(2) {
            self.counts = [Counts::default(), self.counts[0]];
        }
        let counts = &mut self.counts[0];
        counts.answered += answered_ever - std::mem::replace(&mut self.answered_ever, answered_ever);
        counts.begun += 1;
        counts.under_way += 1;
    }

    pub fn call_ended(&mut self, began_s: u32) {
        if let Some(counts) =
            self.second.checked_sub(began_s).and_then(|age| self.counts.get_mut(age as usize))
        {
            counts.under_way = counts.under_way.saturating_sub(1);
        }
    }

    fn sum(&self, count: fn(&Counts) -> u64) -> u64 {
        self.counts.iter().map(count).sum()
    }

    pub fn is_large(&self) -> bool {
        self.sum(|it| it.under_way) >= CROWD_CALLS
            && self.sum(|it| it.begun) * ANSWERS_PER_CALL >= self.sum(|it| it.answered)
    }

    pub fn is_stuck(&self) -> bool {
        self.sum(|it| it.under_way) * STUCK_SHARE > self.sum(|it| it.begun)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A thousand calls a second, of which the last `under_way` have not ended.
    fn after(calls: u32, under_way: u32, answers_per_call: u64) -> Crowd {
        let mut crowd = Crowd::default();
        for call in 0..calls {
            crowd.call_began(call / 1000, u64::from(call) * answers_per_call);
            call.checked_sub(under_way).inspect(|ended| crowd.call_ended(ended / 1000));
        }
        crowd
    }

    #[test]
    fn many_calls_under_way_make_a_crowd_where_clients_bring_much_of_the_work() {
        assert!(after(5000, 5000, 0).is_large() && after(5000, 5000, 4).is_large());
        assert!(!after(5000, 200, 0).is_large());
    }

    #[test]
    fn a_crowd_is_one_for_as_long_as_it_keeps_its_size() {
        assert!(after(9500, 400, 0).is_large());
    }

    #[test]
    fn a_crowd_whose_calls_end_promptly_is_not_stuck() {
        assert!(after(9999, 1000, 0).is_stuck() && !after(9999, 300, 0).is_stuck());
    }

    #[test]
    fn calls_that_only_wait_are_forgotten() {
        let mut crowd = after(1000, 1000, 0);
        crowd.call_began(2, 0);
        assert!(!crowd.is_large());
    }

    #[test]
    fn a_hubs_own_clients_do_not_yield_to_its_peers_work() {
        assert!(!after(5000, 5000, 18).is_large());
    }
}

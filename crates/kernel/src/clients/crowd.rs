//! Tells when clients must yield, so that the calls which they have begun can finish.

/// Clients are a crowd once this many of their calls are under way.
const CROWD_CALLS: u64 = 256;
/// They are none while the kernel answers this many of its peers' calls for each that they begin. Their calls are then
/// slow because of others' work, and yielding would starve them and shorten no queue.
const ANSWERS_PER_CALL: u64 = 8;
/// The counts halve this often, so that calls which only wait, such as long holds, are forgotten.
const HALF_LIFE_US: u64 = 1_000_000;

#[derive(Default)]
pub(super) struct Crowd {
    under_way: u64,
    begun: u64,
    answered: u64,
    answered_ever: u64,
    halved_at_us: u64,
}

impl Crowd {
    /// `answered_ever` counts the answers that peers have been sent since boot.
    pub fn call_began(&mut self, now_us: u64, answered_ever: u64) {
        self.answered += answered_ever - std::mem::replace(&mut self.answered_ever, answered_ever);
        let halvings = (now_us - self.halved_at_us) / HALF_LIFE_US;
        self.halved_at_us += halvings * HALF_LIFE_US;
        for count in [&mut self.under_way, &mut self.begun, &mut self.answered] {
            *count >>= halvings.min(63);
        }
        self.under_way += 1;
        self.begun += 1;
    }

    pub fn call_ended(&mut self) {
        self.under_way = self.under_way.saturating_sub(1);
    }

    pub fn must_yield(&self) -> bool {
        self.under_way >= CROWD_CALLS && self.begun * ANSWERS_PER_CALL >= self.answered
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(calls: u64, answers_per_call: u64) -> Crowd {
        let mut crowd = Crowd::default();
        (0..calls).for_each(|call| crowd.call_began(call * 1000, call * answers_per_call));
        crowd
    }

    #[test]
    fn many_calls_under_way_make_a_crowd_where_clients_bring_much_of_the_work() {
        assert!(after(5000, 0).must_yield() && after(5000, 4).must_yield());
        assert!(!after(200, 0).must_yield());
    }

    #[test]
    fn a_hubs_own_clients_do_not_yield_to_its_peers_work() {
        assert!(!after(5000, 18).must_yield());
    }
}

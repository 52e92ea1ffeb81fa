//! Which requests may go on to a door that is overloaded. The gateway asks, so a refusal costs the kernel nothing.
//!
//! This is start-time fair queueing, with no queue. Each flow has a *lead*: how much more it has been let through
//! than its share. Floods share the door's room by their weights. Beyond it is a reserve, of which a flow may use
//! the more, the less its lead. So one that keeps within its share is not refused beside them.

use super::tuning::{BYTES_PER_ITEM, KEPT_FLOWS, LOOK_UP_WEIGHT, RESERVE};
use crate::Lookup;

/// How full the door is, while it is overloaded.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub struct Level {
    pub waiting: u64,
    /// How many of a flood's requests may wait.
    pub room: u64,
}

/// How much of its flow's share a request uses.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub struct Weight(u64);

impl Weight {
    /// A look-up, or a call with no key, which can be asked again at no risk.
    pub const LOOK_UP: Self = Self(LOOK_UP_WEIGHT);

    /// A call with a key. A long one, such as a file of payments, stands for many.
    pub fn of_change(bytes: usize) -> Self {
        Self(1 + (bytes / BYTES_PER_ITEM) as u64)
    }
}

#[derive(Default)]
pub struct Quota {
    /// What each flow's share has come to. Only a flow that is a whole reserve ahead moves it on.
    share: u64,
    /// What each flow has used, on the same scale.
    used: Lookup<u64, u64>,
}

impl Quota {
    /// `flow` is any number that tells one client's requests of one kind from the rest.
    pub fn admits(&mut self, level: Level, flow: u64, weight: Weight) -> bool {
        let lead = self.used.get(&flow).map_or(0, |used| used.saturating_sub(self.share));
        if level.waiting + lead.min(RESERVE) >= level.room + RESERVE {
            return false;
        }
        if self.used.len() >= KEPT_FLOWS {
            self.used.clear();
        }
        let used = self.share + lead + weight.0;
        self.used.insert(flow, used);
        self.share = self.share.max(used.saturating_sub(RESERVE));
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROOM: u64 = 500;
    const PAYMENT: Weight = Weight(1);

    /// Each flow offers so many in each of 1,000 turns, in which the door serves 100. Returns how many of each passed.
    fn passed<const N: usize>(flows: [(Weight, u64); N]) -> [u64; N] {
        let (mut quota, mut waiting, mut passed) = (Quota::default(), 0, [0; N]);
        for _ in 0..1000 {
            for (flow, (weight, offered)) in flows.into_iter().enumerate() {
                for _ in 0..offered {
                    let admits = quota.admits(Level { waiting, room: ROOM }, flow as u64, weight);
                    waiting += u64::from(admits);
                    passed[flow] += u64::from(admits);
                }
            }
            assert!((100..=ROOM + RESERVE).contains(&waiting), "{waiting} wait");
            waiting -= 100;
        }
        passed
    }

    #[test]
    fn a_flow_within_its_share_is_never_refused_beside_floods() {
        let [.., quiet] = passed([(PAYMENT, 2000), (PAYMENT, 2000), (PAYMENT, 30)]);
        assert_eq!(quiet, 30_000);
    }

    #[test]
    fn floods_share_the_door_evenly_whichever_is_read_first_and_asks_most() {
        let [first, second] = passed([(PAYMENT, 5000), (PAYMENT, 100)]);
        assert!(first.abs_diff(second) < 2000, "{first} and {second}");
    }

    #[test]
    fn payments_go_before_look_ups_and_files_and_neither_starves() {
        let file = Weight::of_change(1 << 20);
        let [look_ups, files, payments] = passed([(Weight::LOOK_UP, 2000), (file, 10), (PAYMENT, 2000)]);
        assert!(payments > 75_000 && look_ups > 15_000, "{payments} payments and {look_ups} look-ups");
        assert!((200..1000).contains(&files), "{files} files");
    }

    #[test]
    fn flows_without_number_fill_neither_the_door_nor_memory() {
        let mut quota = Quota::default();
        for flow in 0..100_000 {
            assert!(quota.admits(Level { waiting: ROOM + RESERVE - 1, room: ROOM }, flow, PAYMENT));
        }
        assert!(!quota.admits(Level { waiting: ROOM + RESERVE, room: ROOM }, u64::MAX, PAYMENT));
        assert!(quota.used.len() <= KEPT_FLOWS);
    }
}

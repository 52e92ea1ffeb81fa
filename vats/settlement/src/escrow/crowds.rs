//! Many settlements that share one `when`.
//!
//! If all their calls woke at once, every other client would wait behind them in the vat's queue. So only the first few wait
//! for the condition itself. Each later cohort waits for a gate, which opens a crank after the one before it. A gate is a
//! call's result, so the kernel still sees a cycle that runs through it.

use vatkeep_sdk::prelude::*;

use super::when::{Unread, fingerprint};

const COHORT: u64 = 50;

#[record(compact)]
pub(super) struct Crowd {
    waiting: u64,
    joined: u64,
    /// What the newest cohort waits for.
    gate: Promise,
}

/// Only its escrow ever holds it.
#[object(name = "Gate")]
pub struct Gate {}

#[methods]
impl Gate {
    pub async fn open_after(_this: Ref<Self>, earlier: Promise) {
        _ = earlier.cast::<Unread>().await;
    }
}

/// What deals wait for.
#[section]
#[derive(Default)]
pub(super) struct Conditions {
    /// The `when` of each try that has yet to act on it.
    #[map(name = "conditions")]
    whens: Map<u64, Promise>,
    /// By the fingerprint of their `when`.
    #[map(name = "crowds")]
    crowds: Map<u64, Crowd>,
}

impl Conditions {
    /// Notes a try's condition. Returns what its call is to wait for first, which may also fail while that is still open.
    pub fn keep(&mut self, number: u64, when: Promise) -> Promise {
        let key = fingerprint(when);
        let mut crowd = self.crowds.get(&key).unwrap_or(Crowd { waiting: 0, joined: 0, gate: when });
        if crowd.joined > 0 && crowd.joined.is_multiple_of(COHORT) {
            crowd.gate = Ref::new(Gate {}).open_after(crowd.gate).cast();
        }
        crowd.waiting += u64::from(!self.whens.contains(&number));
        crowd.joined += 1;
        self.crowds.insert(&key, &crowd);
        self.whens.insert(&number, &when);
        crowd.gate
    }

    pub fn forget(&mut self, number: u64) {
        let Some(key) = self.whens.remove(&number).map(fingerprint) else { return };
        if let Some(crowd @ Crowd { waiting: 2.., .. }) = self.crowds.remove(&key) {
            self.crowds.insert(&key, &Crowd { waiting: crowd.waiting - 1, ..crowd });
        }
    }

    pub fn of(&self, number: u64) -> Option<Promise> {
        self.whens.get(&number)
    }
}

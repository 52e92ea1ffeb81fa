//! Many settlements that share one `when`.
//!
//! If all their calls woke at once, every other client would wait behind them in the vat's queue. So only the first few wait
//! for the condition itself. Each later cohort waits for a gate, which opens a crank after the one before it. A gate is a
//! call's result, so the kernel still sees a cycle that runs through it.

use vatkeep_sdk::prelude::*;

use super::{
    Escrow,
    when::{Unread, fingerprint},
};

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

impl Escrow {
    /// Notes a try's condition. Returns what its call is to wait for first, which may also fail while that is still open.
    pub(super) fn keep_condition(&mut self, number: u64, when: Promise) -> Promise {
        let key = fingerprint(when);
        let mut crowd = self.crowds.get(&key).unwrap_or(Crowd { waiting: 0, joined: 0, gate: when });
        if crowd.joined > 0 && crowd.joined.is_multiple_of(COHORT) {
            crowd.gate = Ref::new(Gate {}).open_after(crowd.gate).cast();
        }
        crowd.waiting += u64::from(!self.conditions.contains(&number));
        crowd.joined += 1;
        self.crowds.insert(&key, &crowd);
        self.conditions.insert(&number, &when);
        crowd.gate
    }

    pub(super) fn forget_condition(&mut self, number: u64) {
        let Some(key) = self.conditions.remove(&number).map(fingerprint) else { return };
        if let Some(crowd @ Crowd { waiting: 2.., .. }) = self.crowds.remove(&key) {
            self.crowds.insert(&key, &Crowd { waiting: crowd.waiting - 1, ..crowd });
        }
    }
}

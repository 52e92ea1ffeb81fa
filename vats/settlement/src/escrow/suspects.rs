//! A trap is never a verdict. When a ledger fails at a message that several tries share, each of them is a *suspect*, and from
//! then on has messages of its own. So only the one at fault fails again.
//!
//! They go alone at once. Halving would cost the ledger more traps, and the others more round trips.

use vatkeep_sdk::prelude::*;

use super::{Courier, Escrow, Task, attempt::Event, round::InHand};
use crate::id::Id;

const FAILING: Alarm = Alarm::new(
    "failing_leg",
    "A ledger traps whenever it is told how this settlement stands, so its money there stays on hold. That kernel's log says why. \
     It is told again at least once a minute.",
);

pub(super) fn is_trap(error: &Error) -> bool {
    matches!(error.code(), Some(Code::Trapped | Code::OutOfFuel | Code::OutOfMemory))
        && error.effect() == Some(Effect::DidNotRun)
}

#[section]
#[derive(Default)]
#[serde(transparent)]
pub(super) struct Suspects {
    /// While it is zero, no try costs a look-up.
    count: u64,
    /// Each until it has finished, with whether the message that failed was its own, and not that of a try whose place it took.
    #[map(name = "suspects")]
    tries: Map<u64, bool>,
}

impl Suspects {
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    fn get(&self, number: u64) -> Option<bool> {
        if self.is_empty() { None } else { self.tries.get(&number) }
    }

    fn set(&mut self, number: u64, has_failed: bool) {
        self.count += u64::from(self.get(number).is_none());
        self.tries.insert(&number, &has_failed);
    }

    pub fn contains(&self, number: u64) -> bool {
        self.get(number).is_some()
    }

    pub fn add(&mut self, number: u64) {
        self.set(number, true);
    }

    /// For a try that takes another's place. Returns whether a ledger may have failed to vote on that one.
    pub fn pass_on(&mut self, first: u64, heir: u64) -> bool {
        self.get(first).inspect(|_| self.set(heir, false)) == Some(true)
    }

    pub fn note_finished(&mut self, number: u64, id: &Id) {
        if !self.is_empty() && self.tries.remove(&number).is_some() {
            self.count -= 1;
            FAILING.clear(id);
        }
    }
}

impl Escrow {
    /// For a part that must be sent again, and at which its ledger has trapped. That has lost nothing, so its link stays open for
    /// the others. The pause grows with the try's age, in case the ledger traps at them all.
    #[cold]
    pub(super) fn put_off(&mut self, this: Ref<Self>, InHand { number, attempt }: &mut InHand, part: usize) {
        attempt.apply(Event::Sent(part));
        self.suspects.add(*number);
        FAILING.raise(&attempt.id);
        let pause_ms = (attempt.begun().elapsed().as_millis() as u64 / 4).clamp(1000, 60_000);
        Courier::spawn(this, Task::AskAfter(*number, part, incarnation(), pause_ms));
    }
}

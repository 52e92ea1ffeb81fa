//! Settlements that are old enough to be [forgotten](super::forget), but are still needed. Each is set aside under what it waits
//! for, and is not looked at again until that has happened. So however many wait, they take nothing from a `prune`.

use vatkeep_sdk::prelude::*;

#[section]
#[derive(Default)]
#[serde(transparent)]
pub(super) struct Spared {
    /// No later try is among the `unfinished`, so none costs a look-up as it finishes.
    last: u64,
    #[map(name = "spared_unfinished")]
    unfinished: Map<u64, ()>,
    /// Under a ledger that may need them in its book.
    #[map(name = "spared_for_books")]
    pub for_books: Map<(String, u64), ()>,
}

impl Spared {
    pub fn is_unused(&self) -> bool {
        self.last == 0
    }

    pub fn await_finish(&mut self, number: u64) {
        self.last = self.last.max(number);
        self.unfinished.insert(&number, &());
    }

    /// For a try that has finished. Returns whether it was spared until now.
    pub fn note_finished(&mut self, number: u64) -> bool {
        number <= self.last && self.unfinished.remove(&number).is_some()
    }

    /// The first that waits for a ledger which `is_served`.
    pub fn next_for_books(&self, is_served: impl Fn(&str) -> bool) -> Option<(String, u64)> {
        let mut from = (String::new(), 0);
        loop {
            let (key, ()) = self.for_books.iter_from(&from).next()?;
            if is_served(&key.0) {
                return Some(key);
            }
            from = (key.0 + "\0", 0);
        }
    }
}

//! Where tries are kept. Nothing else reads or writes their rows.

use vatkeep_sdk::prelude::*;

use super::attempt::Try;

#[section]
#[derive(Default)]
pub(super) struct Tries {
    #[map(name = "tries")]
    own: Map<u64, Bytes>,
}

impl Tries {
    pub fn get(&self, number: u64) -> Option<Try> {
        self.own.get(&number).map(Try::from_row)
    }

    pub fn contains(&self, number: u64) -> bool {
        self.own.contains(&number)
    }

    /// In order, from this number on.
    pub fn from(&self, number: u64) -> impl Iterator<Item = (u64, Try)> + use<'_> {
        self.own.iter_from(&number).map(|(number, row)| (number, Try::from_row(row)))
    }

    pub fn keep(&mut self, number: u64, attempt: &Try) {
        self.own.insert(&number, &attempt.to_row());
    }

    pub fn remove(&mut self, number: u64) -> Option<Try> {
        self.own.remove(&number).map(Try::from_row)
    }
}

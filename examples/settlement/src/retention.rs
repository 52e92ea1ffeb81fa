//! How long a party keeps a try after it has ended. Others recover from those rows, so they outlast the export of their
//! lines. A dated ID is forgotten with its try.

use vatkeep_sdk::prelude::*;

use crate::{Cause, cause::Reason, id::Id};

const DEFAULT_MS: u64 = 5 * 24 * 3600 * 1000;

#[record(compact)]
#[derive(Default, PartialEq)]
pub(crate) struct Retention {
    pub keep_ms: Option<u64>,
    /// The latest date of an ID that has been forgotten. It only rises, so safety rests on no clock.
    pub floor: Time,
}

impl Retention {
    /// What ended by then may go.
    pub fn horizon(&self) -> Time {
        Time(now().0.saturating_sub(self.keep_ms.unwrap_or(DEFAULT_MS)))
    }

    /// Whether the ID's keys may go. If so it is refused from now on.
    pub fn forget(&mut self, id: &Id) -> bool {
        let date = id.date().filter(|date| *date <= self.horizon());
        date.inspect(|date| self.floor = self.floor.max(*date)).is_some()
    }

    /// For an ID that has no key.
    pub fn check(&self, id: &Id) -> Result<(), Reason> {
        if self.floor > Time(0) && id.date().is_some_and(|date| date <= self.floor) {
            let text =
                format!("`{id}` is dated before IDs that have been forgotten, so it may have been paid");
            return Err(Reason::new(Cause::TooOld, text));
        }
        Ok(())
    }
}

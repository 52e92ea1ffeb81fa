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

/// The least by which the wall clock has been ahead of the steady one as a try ended: `since` then, and in the period before.
#[record(packed)]
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Lead {
    since: Moment,
    least: i64,
    earlier: i64,
}

/// One row.
pub(crate) type Clocks = Map<u8, Lead>;

impl Retention {
    /// For each second in which a try may end.
    pub fn read_clocks(&self, clocks: &mut Clocks) -> Lead {
        let since = Moment::now();
        let least = now().0.wrapping_sub(since.0) as i64;
        let known = clocks.get(&0);
        let mut lead = known.unwrap_or(Lead { since, least, earlier: least });
        if since.0.saturating_sub(lead.since.0) > self.keep_ms.unwrap_or(0).max(DEFAULT_MS) {
            lead = Lead { since, least, earlier: lead.least };
        }
        lead.least = lead.least.min(least);
        if known != Some(lead) {
            clocks.insert(&0, &lead);
        }
        lead
    }

    /// What ended by then may go, since it is old enough by both clocks.
    pub fn horizon(&self, clocks: &mut Clocks) -> Time {
        let Lead { least, earlier, .. } = self.read_clocks(clocks);
        let steady = Moment::now().0.saturating_add_signed(least.min(earlier));
        match self.keep_ms.unwrap_or(DEFAULT_MS) {
            0 => now(),
            keep_ms => Time(now().0.min(steady).saturating_sub(keep_ms)),
        }
    }

    /// Whether the keys of an ID with this date may go. If so it is refused from now on.
    pub fn forget(&mut self, date: Option<Time>, horizon: Time) -> bool {
        date.filter(|date| *date <= horizon).inspect(|date| self.floor = self.floor.max(*date)).is_some()
    }

    pub fn may_have_forgotten(&self, date: Option<Time>) -> bool {
        date.is_some_and(|date| date <= self.floor)
    }

    /// For an ID that has no key.
    pub fn check(&self, id: &Id) -> Result<(), Reason> {
        if self.floor > Time(0) && self.may_have_forgotten(id.date()) {
            let text =
                format!("`{id}` is dated before IDs that have been forgotten, so it may have been paid");
            return Err(Reason::new(Cause::TooOld, text));
        }
        Ok(())
    }
}

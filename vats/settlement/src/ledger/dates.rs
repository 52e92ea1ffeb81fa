//! The times of lines.
//!
//! A line is never dated at or before the *floor*, which is the latest time for which a balance has been given. A line that a
//! recovery gives back has its own time if its escrow was told that, and otherwise a guess, with the span in which it lies.

use vatkeep_sdk::prelude::*;

use super::{Change, ConnectionNo, Ledger};
use crate::{
    Cause,
    party::{Role, is_here},
    resync::Dated,
};

/// How a line that was written during a recovery is dated. Books come in any order, so it has no running balance.
#[record]
#[derive(Clone, Copy)]
pub(super) enum Recovered {
    Exact,
    Between(Time, Time),
}

/// The span in which the lines that a restore has lost were written.
#[record(compact)]
#[derive(Clone, Copy)]
pub(super) struct Gap {
    since: Time,
    until: Time,
    /// The incarnation that began at `until`.
    history: u64,
}

/// What is known of when its lines were written.
#[section]
#[derive(Default)]
pub(super) struct Dating {
    /// One row each: see [`dates`].
    #[map(name = "floor")]
    floor: Map<u8, Time>,
    #[map(name = "gap")]
    gap: Map<u8, Gap>,
    /// One row: the most by which the wall clock has been ahead of the steady one.
    #[map(name = "greatest_lead")]
    greatest_lead: Map<u8, i64>,
}

impl Dating {
    pub fn note_lead(&mut self) {
        let lead = now().0.wrapping_sub(Moment::now().0).cast_signed();
        if self.greatest_lead.get(&0) < Some(lead) {
            self.greatest_lead.insert(&0, &lead);
        }
    }

    fn earliest_date(&self) -> Time {
        self.floor.get(&0).map_or(Time(0), |floor| Time(floor.0 + 1))
    }
}

impl Ledger {
    /// The balance now. If `time` has passed, every line from now on is dated after it.
    pub(super) fn raise_floor(&mut self, account: u64, time: Time) -> Result<i64> {
        let balance = self.account(account)?.show(account).balance;
        if (self.dating.earliest_date()..now()).contains(&time) {
            self.dating.floor.insert(&0, &time);
            self.note_clock();
        } else if time >= self.dating.earliest_date() && time <= self.fastest_clock() {
            let why = "the ledger's clock has been set back, so it cannot tell whether that time has passed";
            return Err(Cause::Busy.refusal(why));
        }
        Ok(balance)
    }

    /// What the clock would show if it had never been set back.
    fn fastest_clock(&self) -> Time {
        let lead = self.dating.greatest_lead.get(&0).unwrap_or(i64::MIN);
        Time(Moment::now().0.saturating_add_signed(lead)).max(self.feed.horizon())
    }

    /// For a reading of the clock that a later line must be known to follow.
    pub(super) fn note_clock(&mut self) {
        self.read_clocks();
        self.feed.note_clock();
    }

    /// The time of a line that is written now. Only a clock that was set back can be behind the floor.
    pub(super) fn line_time(&self) -> Time {
        if self.feed.is_set_back() { now().max(self.dating.earliest_date()) } else { now() }
    }

    /// As `line_time`. Under a clock that was set back, that shows neither the line's place nor the day for which it counts.
    pub(super) fn date(&self) -> Dated {
        Dated { at: self.line_time(), beside: None, is_exact: !self.feed.is_set_back() }
    }

    /// What an escrow is told, and may give back. One at another kernel would give a guess back as exact, so it is told zero.
    pub(super) fn time_to_tell(&self, connection: ConnectionNo, dated: Dated) -> Time {
        let may_tell = dated.is_exact || is_here(&self.connections.tie_of(connection).0);
        if may_tell { dated.at } else { Time(0) }
    }

    /// For a try whose end a book gives back. A time that has yet to come was a wrong clock's.
    pub(super) fn date_booked(&self, booked: Option<Dated>) -> Dated {
        let booked = booked.unwrap_or_else(|| Dated { is_exact: false, ..self.date() });
        let at = booked.at.min(now()).max(self.dating.earliest_date());
        Dated { at, is_exact: booked.is_exact && at == booked.at, ..booked }
    }

    /// Comes before the first line of a recovery, and after its last.
    pub(super) fn review_gap(&mut self) {
        let upgraded = self.party().read(|party| party.upgraded());
        self.keep_gap(upgraded.map(|at| Time(at.0 + 1)));
    }

    /// `stored` is a time that the restored store is known to have seen.
    pub(super) fn keep_gap(&mut self, stored: Option<Time>) {
        if self.is_whole() {
            self.dating.gap.remove(&0);
        } else {
            self.dating.gap.insert(&0, &self.gap(stored));
        }
    }

    fn gap(&self, stored: Option<Time>) -> Gap {
        let (until, history) = (self.feed.horizon(), incarnation());
        match self.dating.gap.get(&0) {
            Some(gap) if gap.history == history => gap,
            Some(gap) => Gap { until, history, ..gap },
            None => {
                let last_line = self.feed.time_before_restore(&self.statement).filter(|at| *at <= now());
                let since = last_line.max(stored).unwrap_or_default().max(self.dating.earliest_date());
                Gap { since, until, history }
            }
        }
    }

    pub(super) fn recovered(&self, dated: Dated) -> Recovered {
        if dated.is_exact {
            return Recovered::Exact;
        }
        let Gap { since, until, .. } = self.gap(None);
        Recovered::Between(since.min(dated.at), until.max(dated.at))
    }

    /// For the lines after this number, which a book or the log has just given back.
    pub(super) fn mark_recovered(&mut self, after: u64, dated: Dated) {
        for number in after + 1..=self.feed.last() {
            let recovered = Some(self.recovered(dated));
            self.statement.update(&number, |line| (line.dated, line.recovered) = (Some(dated.at), recovered));
        }
    }

    /// A closed ledger's balances may lack other escrows' books.
    pub(super) fn mark_if_closed(&self, line: &Change) -> Option<Recovered> {
        if self.is_open() || line.id.is_none() {
            return None;
        }
        // A hold from before version 0.6 has no connection, and its commit may be a repeat.
        Some(self.recovered(Dated { is_exact: line.connection > 0, ..self.date() }))
    }
}

//! The times of lines.
//!
//! A line is never dated at or before the *floor*, and no past balance is given until the directory has a floor that covers it. A
//! line that a recovery gives back has its own time if its escrow was told that, and otherwise a guess, with the span in which it lies.

use vatkeep_sdk::prelude::*;

use super::{Act, Change, ConnectionNo, Ledger};
use crate::{
    Cause,
    party::{Party, Role, is_here, recorded},
    resync::Dated,
};

/// The floor goes so far past a time that is asked about, if the clock has, so that few answers wait for the directory.
const FLOOR_STEP: Duration = Duration::from_secs(60);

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
    #[serde(default)]
    began: Option<Moment>,
}

/// The clocks at a restore that no directory could vouch for. If the wall clock has gained since, it may have been slow then.
#[record(compact)]
struct Unvouched {
    history: u64,
    at: Time,
    lead: i64,
}

impl Unvouched {
    /// The end and the start of the span that the lost history may have passed, by the wall clock as it is now.
    fn span(&self) -> (Time, Time) {
        (Time(self.at.0.saturating_add_signed(lead().saturating_sub(self.lead))), self.at)
    }
}

/// How far the wall clock is ahead of the steady one.
fn lead() -> i64 {
    now().0.wrapping_sub(Moment::now().0).cast_signed()
}

/// What is known of when its lines were written.
#[section]
#[derive(Default)]
pub(super) struct Dating {
    /// One row each: see [`dates`].
    #[map(name = "floor")]
    floor: Map<u8, Time>,
    /// The latest that the directory is known to have. It may be from a lost history, whose earlier lines have yet to come back.
    #[map(name = "logged_floor")]
    logged_floor: Map<u8, Time>,
    #[map(name = "gap")]
    gap: Map<u8, Gap>,
    /// One row: the most by which the wall clock has been ahead of the steady one.
    #[map(name = "greatest_lead")]
    greatest_lead: Map<u8, i64>,
    /// Spans for which a history whose floor is lost may have given balances, and in which later lines may be dated. By their ends.
    #[map(name = "unsure_times")]
    unsure_times: Map<Time, Time>,
    /// One row, from such a restore on.
    #[map(name = "unvouched")]
    unvouched: Map<u8, Unvouched>,
}

impl Dating {
    pub fn note_lead(&mut self) {
        let lead = lead();
        if self.greatest_lead.get(&0) < Some(lead) {
            self.greatest_lead.insert(&0, &lead);
        }
    }

    /// Of a line that a book gives back.
    fn earliest_date(&self) -> Time {
        self.floor.get(&0).map_or(Time(0), |floor| Time(floor.0 + 1))
    }

    fn earliest_new_date(&self) -> Time {
        self.logged_floor.get(&0).map_or(Time(0), |floor| Time(floor.0 + 1)).max(self.earliest_date())
    }

    /// In any history that it knows of.
    pub fn latest_floor(&self) -> Time {
        Time(self.earliest_new_date().0.saturating_sub(1))
    }

    fn note_logged(&mut self, floor: Time) {
        self.logged_floor.insert(&0, &self.logged_floor.get(&0).unwrap_or_default().max(floor));
    }

    fn check_known(&self, time: Time) -> Result<()> {
        let gained = self.unvouched.get(&0).filter(|it| it.history == incarnation()).map(|it| it.span());
        let mut spans = self.unsure_times.iter_after(Some(&time)).chain(gained);
        let span = spans.find(|(until, since)| (*since..*until).contains(&time));
        let Some((Time(until), Time(since))) = span else { return Ok(()) };
        let why = format!(
            "the ledger's clock may have been slow after a restore that no directory could vouch for, so it does not know the \
             balances from {since} to {until}"
        );
        Err(Error::new(why).with_data(&Unknown { code: "time_unknown".to_owned(), repeat: false }))
    }
}

#[record]
struct Unknown {
    code: String,
    repeat: bool,
}

/// The balance now. If `time` has passed, every line from now on is dated after it, whatever is restored.
pub(super) async fn balance_after(this: Ref<Ledger>, account: u64, time: Time) -> Result<i64> {
    let (balance, unlogged) = this.update(|ledger| ledger.raise_floor(account, time))?;
    if let Some(floor) = unlogged {
        recorded(this).await.map_err(|_| {
            let why = "the directory has yet to record that this time has passed, so a restore could change the answer; repeat \
                       it, or call the ledger's `gone` if the directory is gone for good";
            Cause::LedgerUnavailable.refusal(why)
        })?;
        this.update(|ledger| ledger.dating.note_logged(floor));
    }
    Ok(balance)
}

impl Ledger {
    /// Also returns the floor, if the answer rests on it and the directory may lack it.
    fn raise_floor(&mut self, account: u64, time: Time) -> Result<(i64, Option<Time>)> {
        self.check_open()?;
        let balance = self.account(account)?.show(account).balance;
        self.dating.check_known(time)?;
        if (self.dating.earliest_new_date()..now()).contains(&time) {
            let floor = (time + FLOOR_STEP).min(Time(now().0 - 1));
            self.dating.floor.insert(&0, &floor);
            self.log(&Act::Floor(floor));
            self.note_clock();
        } else if time >= self.dating.earliest_new_date() && time <= self.fastest_clock() {
            let why = "the ledger's clock has been set back, so it cannot tell whether that time has passed";
            return Err(Cause::Busy.refusal(why));
        }
        let is_unlogged = |floor: &Time| time <= *floor && self.dating.logged_floor.get(&0) < Some(time);
        Ok((balance, self.dating.floor.get(&0).filter(is_unlogged)))
    }

    /// A lost history's clock had passed this floor.
    pub(super) fn replay_floor(&mut self, floor: Time) {
        self.dating.note_logged(floor);
        self.feed.note_time(Time(floor.0 + 1));
    }

    /// If the floor is lost, another's clock still shows how late it may have been.
    pub(super) fn doubt_times(&mut self, their_time: Time) {
        if self.party().read(Party::has_whole_log) {
            return;
        }
        let Gap { until: restored, began, .. } = self.gap(None);
        let elapsed = began.map_or(0, |began| Moment::now().0.saturating_sub(began.0));
        let until = Time(their_time.0.saturating_sub(elapsed)).max(restored);
        if self.dating.unvouched.get(&0).is_none_or(|it| it.history != incarnation()) {
            self.dating.unvouched.insert(&0, &Unvouched { history: incarnation(), at: now(), lead: lead() });
        }
        self.note_clock();
        self.log_unsure(restored.min(self.line_time()), until);
    }

    fn log_unsure(&mut self, since: Time, until: Time) {
        if self.keep_unsure(since, until) {
            self.log(&Act::Unsure(since, until));
        }
    }

    /// Returns whether that is news. An empty span is kept too, since the clock may yet be set back.
    pub(super) fn keep_unsure(&mut self, since: Time, until: Time) -> bool {
        // So no line within it is told to an escrow as exact.
        self.feed.note_time(until);
        let is_new = self.dating.unsure_times.get(&until).is_none_or(|known| since < known);
        if is_new {
            self.dating.unsure_times.insert(&until, &since);
        }
        is_new
    }

    /// The time of a line that is being written.
    pub(super) fn take_line_time(&mut self) -> Time {
        let time = self.line_time();
        if self.feed.is_set_back()
            && let Some((until, _)) = self.dating.unsure_times.iter_after(Some(&time)).next()
        {
            self.log_unsure(time, until);
        }
        time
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
        if self.feed.is_set_back() { now().max(self.dating.earliest_new_date()) } else { now() }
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
        let (until, history, began) = (self.feed.horizon(), incarnation(), Some(Moment::now()));
        match self.dating.gap.get(&0) {
            Some(gap) if gap.history == history => gap,
            Some(gap) => Gap { until, history, began, ..gap },
            None => {
                let last_line =
                    self.feed.time_before_restore(&self.lines.reading()).filter(|at| *at <= now());
                let since = last_line.max(stored).unwrap_or_default().max(self.dating.earliest_date());
                Gap { since, until, history, began }
            }
        }
    }

    pub(super) fn recovered(&self, dated: Dated) -> Recovered {
        if dated.is_exact {
            return Recovered::Exact;
        }
        let Gap { since, until, .. } = self.gap(None);
        let others = self.dating.unsure_times.iter().last().map(|(until, _)| until);
        let lost = self.dating.logged_floor.get(&0).map(|floor| Time(floor.0 + 1)).max(others);
        Recovered::Between(since.min(dated.at), until.max(dated.at).max(lost.unwrap_or_default()))
    }

    /// For the lines after this number, which a book or the log has just given back.
    pub(super) fn mark_recovered(&mut self, after: u64, dated: Dated) {
        for number in after + 1..=self.feed.last() {
            let recovered = Some(self.recovered(dated));
            self.lines
                .apart
                .update(&number, |line| (line.dated, line.recovered) = (Some(dated.at), recovered));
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

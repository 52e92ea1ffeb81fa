//! An account's balance at a time.
//!
//! That is its balance after the last line, by number, that is dated up to then, so the account did have it. Lines that a
//! recovery gave back are in no order, and each counts by its own time. The ledger dates no later line up to a past time that has
//! been asked about, so an answer stands.

use vatkeep_sdk::prelude::*;

use super::{History, HistoryCalls, OPEN, Period, READ_AT_ONCE, Run, Runs, Walk};
use crate::{
    PATIENCE, answer,
    bank::{Bank, THE_BANK, THE_LEDGER},
    companion::catch_up,
    for_now, heard, refusal,
};

/// For a client whose clock is ahead of the ledger's.
const LONGEST_WAIT: Duration = Duration::from_secs(10);

/// A line that was first dated from `since` to `until`.
#[record(compact)]
pub(super) struct Recovered {
    pub amount: i64,
    pub since: Time,
    pub until: Time,
}

impl Recovered {
    fn is_up_to(&self, time: Time) -> Result<bool> {
        let Self { since, until, .. } = *self;
        if (since..until).contains(&time) {
            let (since, until) = (since.0, until.0);
            let why = format!("a restore has lost the time of a line, which is from {since} to {until}");
            return Err(refusal("time_unknown", why));
        }
        Ok(until <= time)
    }
}

pub(in crate::bank) async fn balance_at(bank: Ref<Bank>, account: u64, time: Time) -> Result<i64> {
    let (history, ledger) = bank.read(|bank| (bank.history, bank.place.party));
    let after = Time(time.0.saturating_add(1));
    let wait = Duration::from_millis(after.0.saturating_sub(now().0));
    if (Duration::from_millis(1)..=LONGEST_WAIT).contains(&wait) {
        sleep(wait).await;
    }
    let began_in = incarnation();
    catch_up(bank).await?;
    let present: i64 = answer(THE_LEDGER, PATIENCE, ledger.call("balance_after", (account, time))).await?;
    catch_up(bank).await?;
    let reckoning = Reckoning { account, time, step: Step::Refile, first: 0, next: OPEN, sum: present };
    let balance = heard(THE_BANK, Some(history.reckon(reckoning).await));
    history.read(|it| it.check_kept(after))?;
    if began_in != incarnation() {
        return Err(for_now("unavailable", "the bank was restored meanwhile"));
    }
    balance
}

/// A balance that is being worked out. A map is read only forwards, so that goes back from the first later line, or from the present.
#[record]
#[derive(Clone, Copy)]
pub struct Reckoning {
    account: u64,
    time: Time,
    step: Step,
    /// Every line before this one counts.
    first: u64,
    /// The first later line that has a balance.
    next: u64,
    sum: i64,
}

#[record]
#[derive(Clone, Copy)]
enum Step {
    Refile,
    /// Seeks the last run with balances that had begun by then. It has found the one, and is to look at the other.
    FindRun(Run, Run),
    FindNext(Walk),
    /// Counts each recovered line from this one on by its own time.
    Correct(u64),
    /// Does the same for those that were [put back](super::put_back), and come before this line.
    TakeOff(Walk, u64),
    Done,
}

impl Reckoning {
    pub(super) fn balance(&self) -> Option<i64> {
        matches!(self.step, Step::Done).then_some(self.sum)
    }

    fn later_lines_from(&self, run: Run) -> Walk {
        let period = Period { since: Some(Time(self.time.0.saturating_add(1))), before: None };
        Walk::from_start_of(run, self.account, period)
    }
}

impl History {
    /// Goes on until a step takes more than one slice.
    pub(super) fn reckon_slice(&mut self, mut it: Reckoning) -> Result<Reckoning> {
        loop {
            let step = self.take_step(&mut it)?;
            let is_same = std::mem::discriminant(&step) == std::mem::discriminant(&it.step);
            it.step = step;
            if is_same || is_spent() {
                return Ok(it);
            }
        }
    }

    /// Returns the next.
    fn take_step(&mut self, it: &mut Reckoning) -> Result<Step> {
        let Reckoning { account, time, .. } = *it;
        Ok(match it.step {
            Step::Refile if !self.refile(account) => Step::Refile,
            Step::Refile => {
                let (first, open) = (self.run_of(account, 0), self.run_of(account, OPEN));
                let start = if self.has_begun(account, open, time) { open } else { first };
                Step::FindRun(Run { first: 0, ..first }, start)
            }
            Step::FindRun(mut found, mut run) => {
                for _ in (0..page_of(READ_AT_ONCE)).sliced() {
                    found = if self.has_begun(account, run, time) { run } else { found };
                    if run.end == OPEN {
                        it.first = found.first;
                        return Ok(Step::FindNext(it.later_lines_from(found)));
                    }
                    run = self.run_of(account, run.end);
                }
                Step::FindRun(found, run)
            }
            Step::FindNext(walk) => {
                let rest = self.walk(walk, Runs::WithBalances, |_, line| {
                    let before = line.balance.map(|balance| balance - line.amount);
                    before.inspect(|before| (it.next, it.sum) = (line.number, *before)).is_none()
                });
                rest.map_or(Step::Correct(it.first), Step::FindNext)
            }
            Step::Correct(from) => {
                let lines = self.recovered.iter_from(&(account, from)).take_while(|it| it.0.0 == account);
                let mut last = None;
                for ((_, number), line) in lines.take(page_of(READ_AT_ONCE)).sliced() {
                    let times = i64::from(line.is_up_to(time)?) - i64::from(number < it.next);
                    (it.sum, last) = (it.sum.wrapping_add(line.amount.wrapping_mul(times)), Some(number));
                }
                match (last, self.last_put_back(account)) {
                    (Some(last), _) => Step::Correct(last + 1),
                    (None, Some(last)) => {
                        Step::TakeOff(it.later_lines_from(self.run_of(account, 0)), it.next.min(last + 1))
                    }
                    (None, None) => Step::Done,
                }
            }
            Step::TakeOff(walk, end) => {
                let rest = self.walk(walk, Runs::All, |_, line| {
                    (line.number < end).then(|| it.sum = it.sum.wrapping_sub(line.amount)).is_some()
                });
                rest.map_or(Step::Done, |walk| Step::TakeOff(walk, end))
            }
            Step::Done => Step::Done,
        })
    }

    fn has_begun(&self, account: u64, run: Run, time: Time) -> bool {
        run.earliest <= time && !self.is_recovered(account, run)
    }
}

//! An account's balance at a time.
//!
//! That is its balance after the last line, by number, that is dated up to then, so the account did have it. Lines that a
//! recovery gave back are in no order, and each counts by its own time. The ledger dates no later line up to a past time that has
//! been asked about, so an answer stands.

use vatkeep_sdk::prelude::*;

use super::{History, Line, OPEN, Period, Place, READ_AT_ONCE, Run, misfiled, put_back};
use crate::{
    PATIENCE, answer,
    bank::{Bank, THE_LEDGER},
    companion::catch_up,
    for_now, refusal,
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
    misfiled::refile(history, account).await;

    let run = last_run_begun_by(history, account, time).await;
    let next = first_later_line(history, account, run, after).await;
    let (next_number, before_next) = match next {
        Some(Line { number, amount, balance: Some(balance), .. }) => (number, balance - amount),
        _ => (OPEN, present),
    };
    let correction = correction(history, account, run.first, next_number, time).await;
    let too_early = put_back::sum_since(history, account, next_number, after).await;
    history.read(|it| it.check_kept(after))?;
    if began_in != incarnation() {
        return Err(for_now("unavailable", "the bank was restored meanwhile"));
    }
    Ok(before_next.wrapping_add(correction?).wrapping_sub(too_early))
}

/// Of those whose lines have balances. Every line before it counts.
async fn last_run_begun_by(history: Ref<History>, account: u64, time: Time) -> Run {
    let has_begun = |it: &History, run: Run| run.earliest <= time && !it.is_recovered(account, run);
    let open = history.read(|it| Some(it.run_of(account, OPEN)).filter(|run| has_begun(it, *run)));
    if let Some(open) = open {
        return open;
    }
    let mut run = history.read(|it| it.run_of(account, 0));
    let mut found = Run { first: 0, ..run };
    loop {
        (found, run) = history.read(|it| {
            let next = |run: &Run| (run.end != OPEN).then(|| it.run_of(account, run.end));
            let slice = std::iter::successors(Some(run), next).take(READ_AT_ONCE);
            slice.fold((found, run), |(found, _), run| (if has_begun(it, run) { run } else { found }, run))
        });
        if run.end == OPEN {
            return found;
        }
        sleep(Duration::ZERO).await;
    }
}

/// From this run on, and of those that have a balance. A map is read only forwards, so the answer is worked back from it.
async fn first_later_line(history: Ref<History>, account: u64, run: Run, after: Time) -> Option<Line> {
    let period = Period { since: Some(after), before: None };
    let mut place = Place { run, key: Default::default() };
    loop {
        let (line, rest) = history.read(|it| it.find_with_balance(account, period, place));
        match rest {
            Some(rest) if line.is_none() => place = rest,
            _ => return line,
        }
        sleep(Duration::ZERO).await;
    }
}

/// What the recovered lines from `first` on add to the balance just before the line `next`, to make it that at `time`.
async fn correction(
    history: Ref<History>,
    account: u64,
    mut first: u64,
    next: u64,
    time: Time,
) -> Result<i64> {
    let mut sum = 0_i64;
    loop {
        let slice = history.read(|it| {
            let lines = it.recovered.iter_from(&(account, first));
            Vec::from_iter(lines.take_while(|(key, _)| key.0 == account).take(READ_AT_ONCE))
        });
        for ((_, number), line) in &slice {
            let times = i64::from(line.is_up_to(time)?) - i64::from(*number < next);
            (sum, first) = (sum.wrapping_add(line.amount.wrapping_mul(times)), number + 1);
        }
        if slice.len() < READ_AT_ONCE {
            return Ok(sum);
        }
        sleep(Duration::ZERO).await;
    }
}

impl History {
    /// The first such line of a slice of the period, and where to go on if any may be left.
    fn find_with_balance(&self, account: u64, period: Period, place: Place) -> (Option<Line>, Option<Place>) {
        let (first, rest) = self.search(account, period, place, 1);
        let (lines, rest) = match rest {
            Some(rest) if first.iter().all(|(_, line)| line.balance.is_none()) => {
                self.search(account, period, rest, READ_AT_ONCE)
            }
            _ => (first, rest),
        };
        (lines.into_iter().map(|(_, line)| line).find(|line| line.balance.is_some()), rest)
    }
}

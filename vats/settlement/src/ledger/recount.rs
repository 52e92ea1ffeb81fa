//! Counting the payments that a recovery gives back against their accounts' limits for the day.
//!
//! One that may or may not have been today's is *doubtful*. It counts, but nothing is refunded on its account.

use vatkeep_sdk::prelude::*;

use super::{Act, ConnectionNo, Controls, Ledger, controls::DAY_MS, dates::Recovered, share::PackedShare};
use crate::{Cause, SLICE_ROWS, cause::Reason, feed::Stamps, party::Role, resync::Dated, wire::Objection};

#[record(compact)]
pub(super) struct FirstControl {
    /// No earlier line has a later time, and no later one with an exact time has an earlier.
    at: Time,
    /// The incarnation whose recovery may give back payments from before it. To a store that had it, all are later.
    recovered_in: Option<u64>,
    cut: Option<Cut>,
}

/// Only version 0.7 wrote this. Its `at` may be a wrong clock's.
#[record(compact)]
#[derive(Clone)]
pub(crate) struct Cut {
    last_connection: ConnectionNo,
    tries: Vec<(ConnectionNo, u64, Vec<u64>)>,
}

#[record(compact)]
pub(super) struct Doubtful {
    amount: u64,
    day_ends: Time,
}

#[derive(PartialEq)]
enum Counts {
    Yes,
    No,
    Perhaps,
}

/// What is needed to count accounts' payments by the day, also after a restore.
#[section]
#[derive(Default)]
pub(super) struct Days {
    #[map(name = "first_controls")]
    first_controls: Map<u64, FirstControl>,
    /// For each account, the incarnation whose recovery cannot tell its payments' days by their times.
    #[map(name = "unsure_days")]
    unsure_days: Map<u64, u64>,
    #[map(name = "doubtful")]
    doubtful: Map<u64, Doubtful>,
    /// When each account's controls last counted a payment.
    #[map(name = "counted_at")]
    pub counted_at: Map<u64, Moment>,
}

impl Days {
    /// In this recovery, no time shows for which day one of the account's payments counted.
    pub fn doubt(&mut self, account: u64) {
        self.unsure_days.insert(&account, &incarnation());
    }

    pub fn set_doubtful(&mut self, account: u64, amount: u64, controls: &Controls) {
        if amount > 0 {
            self.doubtful.insert(&account, &Doubtful { amount, day_ends: controls.end_of_day() });
        }
    }
}

impl Ledger {
    pub(super) fn count_from_now(&mut self, account: u64) {
        let is_clear = !self.feed.is_set_back() && !self.may_have_just_paid(account);
        let at = Time(self.feed.horizon().0 - u64::from(is_clear));
        self.log(&Act::CountsFrom(account, at, None));
        self.date_first_control(account, at, None);
    }

    /// In this millisecond.
    fn may_have_just_paid(&self, account: u64) -> bool {
        let (last, lines) = (self.feed.last(), self.lines.reading());
        let first = last.saturating_sub(SLICE_ROWS as u64).max(self.feed.pruned() + 1);
        if last >= first && lines.stamp(last).is_some_and(|it| it.0 < now()) {
            return false;
        }
        let newest = Vec::from_iter(lines.lines_from(first, (last + 1 - first) as usize));
        let newest_first = newest.into_iter().rev().map(Some).chain((first > 1).then_some(None));
        for (nth, line) in newest_first.enumerate() {
            match line {
                Some(line) if line.at.0 < now() => return false,
                Some(line) if nth < SLICE_ROWS && (line.account != account || line.amount >= 0) => {}
                _ => return true,
            }
        }
        false
    }

    /// The earliest stands.
    pub(super) fn date_first_control(&mut self, account: u64, at: Time, cut: Option<Cut>) {
        let first = match self.days.first_controls.get(&account) {
            Some(first) => FirstControl { at: at.min(first.at), cut: first.cut.or(cut), ..first },
            None => FirstControl { at, recovered_in: (!self.is_whole()).then(incarnation), cut },
        };
        self.days.first_controls.insert(&account, &first);
    }

    fn counts_today(&self, account: u64, day_starts: Time, dated: Dated) -> Counts {
        let (earliest, latest) = match self.recovered(dated) {
            Recovered::Exact => (dated.at, dated.at),
            Recovered::Between(since, until) => (since, until),
        };
        let first = self.days.first_controls.get(&account).filter(|it| it.recovered_in.is_some());
        let has_unsure_start = first.as_ref().is_some_and(|it| it.cut.is_some());
        if has_unsure_start || self.days.unsure_days.get(&account) == Some(incarnation()) {
            let is_recent = latest.0.saturating_add(DAY_MS) >= day_starts.0;
            return if is_recent { Counts::Perhaps } else { Counts::No };
        }
        let counts_after = first.map_or(Time(0), |it| it.at);
        if latest < day_starts || dated.is_exact && dated.at < counts_after {
            Counts::No
        } else if earliest >= day_starts && earliest > counts_after {
            Counts::Yes
        } else {
            Counts::Perhaps
        }
    }

    /// For a payment that a book gives back. Returns whether it surely counts for today.
    #[cold]
    pub(super) fn recount(&mut self, account: u64, paid: u64, dated: Dated) -> bool {
        let Some(controls) = self.accounts.get(&account).and_then(|it| it.controls) else { return false };
        let counts = self.counts_today(account, controls.start_of_day(), dated);
        if counts == Counts::Perhaps {
            self.has_rare_rows = true;
            self.days.set_doubtful(account, self.doubtful_today(account).saturating_add(paid), &controls);
        }
        counts == Counts::Yes
    }

    pub(super) fn doubtful_today(&self, account: u64) -> u64 {
        let doubtful = self.has_rare_rows.then(|| self.days.doubtful.get(&account)).flatten();
        doubtful.filter(|it| now() < it.day_ends).map_or(0, |it| it.amount)
    }

    /// Refuses a share that is within a day's limit only if doubtful payments do not count.
    pub(super) fn check_doubtful(&self, share: &PackedShare) -> Result<(), Objection> {
        for debit in share.debits().filter(|it| self.doubtful_today(it.account) > 0) {
            let (account, doubtful) = (debit.account, self.doubtful_today(debit.account));
            let Some(funds) = self.accounts.get(&account) else { continue };
            let controls = funds.controls_today(account, &self.days.counted_at);
            let Some(most) = controls.limits.day else { continue };
            let own = share.debits().filter(|it| it.account == account);
            let paying: i128 = own.map(|it| -i128::from(it.amount)).sum();
            let sure = i128::from(controls.paid_today) + i128::from(funds.show(account).held) + paying;
            if (sure..sure + i128::from(doubtful)).contains(&most.into()) {
                let why = format!(
                    "account {account} may pay at most {most} in a day, and a restore has left it unknown whether it paid \
                     {doubtful} today; repeat this after its day ends, or raise the limit"
                );
                return Err(Objection::Refused(Reason::new(Cause::Busy, why).at(debit.leg)));
            }
        }
        Ok(())
    }
}

//! Going through an account's lines of a period in the ledger's order, a slice at a time.

use vatkeep_sdk::prelude::*;

use super::{History, Line, OPEN, Period, READ_AT_ONCE, Run};

/// Where a walk has come to.
#[record]
#[derive(Clone, Copy)]
pub struct Walk {
    pub(super) account: u64,
    pub(super) period: Period,
    pub(super) run: Run,
    /// The next time and number.
    pub(super) key: (Time, u64),
}

impl Walk {
    pub(super) fn from_start_of(run: Run, account: u64, period: Period) -> Self {
        Self { account, period, run, key: Default::default() }
    }
}

/// Which runs a walk enters.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Runs {
    All,
    WithBalances,
}

impl History {
    /// Shows a slice of the lines to `wants_more`. Returns where to go on, unless none is left or wanted.
    pub(super) fn walk(
        &self,
        mut walk: Walk,
        runs: Runs,
        mut wants_more: impl FnMut(Time, Line) -> bool,
    ) -> Option<Walk> {
        let (Walk { account, period, .. }, mut work) = (walk, 0);
        let mut is_enough = || {
            work += 1;
            work >= page_of(READ_AT_ONCE) || is_spent()
        };
        loop {
            let run @ Run { first, end, earliest, latest } = walk.run;
            let (time, number) = walk.key.max((earliest.max(period.since.unwrap_or_default()), first));
            let is_within = |time| time <= latest && period.before.is_none_or(|before| time < before);
            let lines: Box<dyn Iterator<Item = _>> = match self.is_recovered(account, run) {
                is_recovered if !is_within(time) || is_recovered && runs == Runs::WithBalances => {
                    Box::new(std::iter::empty())
                }
                true => Box::new(self.recovered_since(account, walk.key.1.max(first), end, time)),
                false => Box::new(self.lines_from(account, time, number)),
            };
            for (time, line) in lines.take_while(|it| is_within(it.0)) {
                walk.key = (time, line.number + 1);
                if (first..end).contains(&line.number) && !wants_more(time, line) {
                    return None;
                }
                if is_enough() {
                    return Some(walk);
                }
            }
            if end == OPEN {
                return None;
            }
            walk = Walk::from_start_of(self.run_of(account, end), account, period);
            if is_enough() {
                return Some(walk);
            }
        }
    }

    /// Of one run. Lines come back an escrow at a time, so by their times it may lie among any number of others'.
    fn recovered_since(
        &self,
        account: u64,
        first: u64,
        end: u64,
        since: Time,
    ) -> impl Iterator<Item = (Time, Line)> {
        let from = move |first: u64| {
            let numbers = self.recovered.iter_from(&(account, first));
            let numbers = numbers.map_while(move |((its, it), _)| (its == account && it < end).then_some(it));
            numbers.filter_map(|number| Some((self.by_number.get(&number)?.1, number)))
        };
        let first_if_early = |first| from(first).next().filter(|it| it.0 < since).map(|it| it.1);
        let (mut low, mut high) = (first, if first_if_early(first).is_some() { end } else { first });
        while low < high {
            let middle = low.midpoint(high);
            match first_if_early(middle) {
                Some(number) => low = number + 1,
                None => high = middle,
            }
        }
        from(low).filter_map(move |(time, number)| Some((time, self.lines.get(&(account, time, number))?)))
    }
}

//! Version 0.6 filed each line under the latest time that any had shown. An account's lines are put under their own times
//! when it is first asked about.

use vatkeep_sdk::prelude::*;

use super::{History, Kind, Line, OPEN, Run};
use crate::SLICE_ROWS;

#[record]
#[derive(Clone, Copy)]
pub(super) enum Refiled {
    /// The next time and number to look at, the first number of the run that is left, and the last line's own time.
    UpTo {
        key: (Time, u64),
        first: u64,
        previous: Time,
    },
    All,
}

impl History {
    /// Moves a slice. Returns whether there was nothing to do.
    pub(super) fn refile(&mut self, account: u64) -> bool {
        self.may_have_misfiled(account).then(|| self.refile_slice(account)).is_none()
    }

    /// Version 0.6 left no mark.
    fn may_have_misfiled(&self, account: u64) -> bool {
        let first_marked = self.marks.iter().next().map_or(OPEN, |(first, _)| first);
        let has_unmarked = self.by_number.iter().next().is_some_and(|(number, _)| number < first_marked);
        has_unmarked && !matches!(self.refiled.get(&account), Some(Refiled::All))
    }

    /// Lines of 0.6 are in their account's first run, where the order of their keys is that of their numbers.
    fn refile_slice(&mut self, account: u64) {
        let (mut key, mut first, mut previous) = match self.refiled.get(&account) {
            Some(Refiled::UpTo { key, first, previous }) => (key, first, previous),
            _ => Default::default(),
        };
        let first_marked = self.marks.iter().next().map_or(OPEN, |(first, _)| first);
        let slice = Vec::from_iter(self.apart_from(account, key.0, key.1).take(SLICE_ROWS));
        for (filed, line) in slice.iter().sliced() {
            key = (*filed, line.number + 1);
            if !(first..first_marked).contains(&line.number) {
                continue;
            }
            let at = line.at.unwrap_or(*filed);
            if at < previous {
                self.split_run(account, line.number, previous, at);
                first = line.number;
            }
            if at < *filed {
                self.move_line(line, *filed, at);
            }
            previous = at;
        }
        let is_done = slice.len() < SLICE_ROWS && slice.last().is_none_or(|it| it.1.number + 1 == key.1);
        self.refiled
            .insert(&account, &if is_done { Refiled::All } else { Refiled::UpTo { key, first, previous } });
    }

    fn split_run(&mut self, account: u64, number: u64, previous: Time, at: Time) {
        let run = self.run_of(account, number);
        self.runs.insert(&(account, number), &Run { end: number, latest: previous, ..run });
        let latest = run.latest.min(self.latest);
        self.runs.insert(&(account, run.end), &Run { first: number, earliest: at, latest, ..run });
    }

    fn move_line(&mut self, line: &Line, filed: Time, at: Time) {
        let (account, number) = (line.account, line.number);
        self.lines.remove(&(account, filed, number));
        self.lines.insert(&(account, at, number), line);
        self.by_number.insert(&number, &(account, at));
        if let Some(id) = &line.id {
            self.by_id.update(&(id.clone(), account, number), |time| *time = at);
            self.by_kind.update(&((id.clone(), account), Kind::of(line).digest(), number), |time| *time = at);
        }
    }
}

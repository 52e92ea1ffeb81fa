//! The rows of the feed of outcomes. Those that one crank lists share a row, as a [run](crate::runs), and are exported together.

use vatkeep_sdk::prelude::*;

use super::Filter;
use crate::{
    Cursor, Pruned, SLICE_ROWS,
    feed::{Feed, Row, Stamp, Stamps},
    layout::is_apart,
    packing::{Reader, put_step},
    runs::{self, BLOCK},
};

/// A run takes as many writes as so many rows of their own.
const LEAST_RUN: usize = 3;

/// A settlement's number, and when it was decided.
pub(super) type Announcement = (u64, Stamp);

impl Row for Announcement {
    fn stamp(&self) -> Stamp {
        self.1
    }

    fn only(stamp: Stamp) -> Self {
        (0, stamp)
    }
}

fn pack_numbers(numbers: &[u64]) -> Bytes {
    let (mut packed, mut last) = (Vec::with_capacity(8 + numbers.len()), 0);
    for &number in numbers {
        put_step(&mut packed, &mut last, number);
    }
    packed.into()
}

pub(super) fn unpack_numbers(packed: &[u8]) -> Vec<u64> {
    let (mut from, mut numbers, mut last) =
        (Reader::new(packed, 0..packed.len()), Vec::with_capacity(packed.len()), 0u64);
    while !from.is_at_end() {
        numbers.push(from.step(&mut last));
    }
    numbers
}

/// Outcomes with one stamp.
struct Run {
    /// Of its row, unless that is of one outcome.
    key: Option<u64>,
    stamp: Stamp,
    /// The settlements, from the outcome that was asked for.
    numbers: Vec<u64>,
}

/// The outcomes in the order in which they were decided, and what pruning leaves of them.
#[section]
#[derive(Default)]
#[serde(transparent)]
pub(super) struct Outcomes {
    pub feed: Feed,
    #[map(name = "outcomes")]
    rows: Map<u64, Announcement>,
    #[map(name = "outcome_runs")]
    runs: Map<u64, (Stamp, Bytes)>,
    #[map(name = "outcome_starts")]
    run_starts: Map<u64, u128>,
    /// The settlements whose outcome's row has been pruned, by when they were decided.
    #[map(name = "exported")]
    pub exported: Map<(Time, u64), ()>,
    /// The same for those of a run, under the first.
    #[map(name = "exported_runs")]
    pub exported_runs: Map<(Time, u64), Bytes>,
    /// Whether a pruned settlement was committed, and whether applied, unless it was both.
    pub unusual: Map<u64, (bool, bool)>,
}

impl Stamps for Outcomes {
    fn stamp(&self, number: u64) -> Option<Stamp> {
        self.rows.stamp(number).or_else(|| self.shared_run(number).map(|run| run.stamp))
    }
}

impl Outcomes {
    pub fn start(&self, after: Option<&Cursor>, filter: &Filter) -> Result<u64> {
        let start = self.feed.start(self, after)?;
        Ok(filter.since.map_or(start, |since| start.max(self.feed.before(self, since))))
    }

    /// Lists these settlements' outcomes.
    pub fn append(&mut self, mut numbers: &[u64]) {
        while !numbers.is_empty() {
            let first = self.feed.last() + 1;
            if is_apart(numbers.len() < LEAST_RUN, first) {
                let number = *numbers.split_off_first().expect("it has one");
                self.feed.append(&mut self.rows, |at| (number, at));
                continue;
            }
            let run;
            (run, numbers) = numbers.split_at(numbers.len().min((BLOCK - first % BLOCK) as usize));
            self.runs.insert(&first, &(self.feed.advance(now(), run.len() as u64), pack_numbers(run)));
            runs::begin(&mut self.run_starts, first);
        }
    }

    fn shared_run(&self, number: u64) -> Option<Run> {
        let first = runs::start_of(&self.run_starts, number).filter(|_| number > self.feed.pruned())?;
        let (stamp, numbers) = self.runs.get(&first)?;
        let numbers = unpack_numbers(&numbers).get((number - first) as usize..)?.to_vec();
        (!numbers.is_empty()).then_some(Run { key: Some(first), stamp, numbers })
    }

    fn run(&self, number: u64) -> Option<Run> {
        let own =
            self.rows.get(&number).map(|(number, stamp)| Run { key: None, stamp, numbers: vec![number] });
        own.or_else(|| self.shared_run(number))
    }

    /// In order, from one that has not been pruned.
    pub fn from(&self, mut next: u64) -> impl Iterator<Item = Announcement> + use<'_> {
        let runs = std::iter::from_fn(move || self.run(next).inspect(|run| next += run.numbers.len() as u64));
        runs.flat_map(|Run { stamp, numbers, .. }| numbers.into_iter().map(move |number| (number, stamp)))
    }

    /// Removes a slice of the oldest rows, up to this outcome.
    pub fn export(&mut self, through: u64) -> Pruned {
        let (mut last, mut last_stamp) = (self.feed.pruned(), None);
        for _ in 0..SLICE_ROWS {
            if last >= through {
                break;
            }
            let Run { key, stamp, numbers } = self.run(last + 1).expect("rows have no gaps");
            let some = &numbers[..numbers.len().min((through - last).min(BLOCK) as usize)];
            (last, last_stamp) = (last + some.len() as u64, Some(stamp));
            let Some(first) = key else {
                self.rows.remove(&last);
                self.exported.insert(&(stamp.0, some[0]), &());
                continue;
            };
            self.exported_runs.insert(&(stamp.0, some[0]), &pack_numbers(some));
            if some.len() == numbers.len() {
                self.runs.remove(&first);
                runs::remove(&mut self.run_starts, first);
            }
        }
        last_stamp.inspect(|stamp| self.feed.note_pruned(&mut self.rows, last, *stamp));
        Pruned { through: last, done: last >= through }
    }
}

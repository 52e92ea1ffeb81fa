//! Where tries are kept. Nothing else reads or writes their rows.
//!
//! Those that begin in one crank share the rows of a [batch](super::batch), whatever then becomes of each. A try is kept *apart*, in a
//! row of its own, if it has too little company, is a deal, is long, or has memos that its link had no room for.

use std::ops::Range;

use vatkeep_sdk::prelude::*;

use super::{
    attempt::Try,
    batch::{Batch, Change},
    round::InHand,
    row::{Origin, is_unfinished},
};
use crate::{
    layout::is_apart,
    runs::{BLOCK, are_in_one_block},
};

/// A batch takes as many look-ups as so many rows of their own.
const LEAST_BATCH: usize = 4;
/// Of a try in a batch, so that no look-up reads much more than 100 KiB.
const MOST_BYTES: usize = 768;
const MOST_MEMO_BYTES: usize = 4096;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Home {
    /// It has just been given its number.
    None,
    Apart,
    /// By its first number.
    Batch(u64),
}

/// A place in the batch that was last read, so that the tries which follow take no search. It lacks whatever has been written since.
#[derive(Default)]
pub(super) struct Near(Option<Batch>);

impl Near {
    /// If so, that try is likely to cost no read.
    pub fn covers(&mut self, number: u64) -> bool {
        self.0.as_mut().is_some_and(|batch| batch.covers(number))
    }
}

#[section]
#[derive(Default)]
pub(super) struct Tries {
    #[map(name = "tries")]
    apart: Map<u64, Bytes>,
    #[map(name = "batch_starts")]
    pub starts: Map<u64, u128>,
    #[map(name = "batch_terms")]
    pub terms: Map<u64, Bytes>,
    #[map(name = "batch_ends")]
    pub ends: Map<u64, Bytes>,
    #[map(name = "batch_notes")]
    pub notes: Map<u64, Bytes>,
    #[map(name = "batch_memos")]
    pub memos: Map<u64, Bytes>,
}

impl Tries {
    pub fn get(&self, number: u64, near: &mut Near) -> Option<Try> {
        let mut found = Vec::with_capacity(1);
        self.read(number, near, &mut found);
        found.pop().map(|it| it.attempt)
    }

    /// Adds the try to a list, if there is one. A try is large, so it is made in its place.
    pub fn read(&self, number: u64, near: &mut Near, list: &mut Vec<InHand>) -> bool {
        let (is_near, Near(near)) = (near.covers(number), near);
        if !(is_near && near.as_mut().is_some_and(|batch| batch.has(number))) {
            if let Some(row) = self.apart.get(&number) {
                list.push(InHand { number, attempt: Try::from_row(row) });
                return true;
            }
            if is_near {
                return false;
            }
            *near = self.batch_covering(number);
        }
        let Some(batch) = near else { return false };
        batch.has(number) && {
            list.push(InHand { number, attempt: self.read_batched(batch, number) });
            true
        }
    }

    pub fn contains(&self, number: u64) -> bool {
        self.apart.contains(&number) || self.batch_covering(number).is_some_and(|mut it| it.has(number))
    }

    /// Whether there is any in this range, which is of whole blocks.
    pub fn has_any(&self, numbers: Range<u64>) -> bool {
        self.starts
            .iter_from(&(numbers.start / BLOCK))
            .next()
            .is_some_and(|(block, _)| block < numbers.end / BLOCK)
            || self.apart.iter_from(&numbers.start).next().is_some_and(|(number, _)| number < numbers.end)
    }

    /// In order, from this number on.
    pub fn from(&self, mut from: u64) -> impl Iterator<Item = (u64, Try)> + use<'_> {
        let (mut apart, mut batches) =
            (self.apart.iter_from(&from).peekable(), self.batches_from(from).peekable());
        std::iter::from_fn(move || {
            let batched = loop {
                match batches.peek_mut().map(|batch| batch.next(from, |entry| !entry.is_empty())) {
                    Some(None) => _ = batches.next(),
                    found => break found.flatten(),
                }
            };
            let next = match apart.next_if(|(number, _)| batched.is_none_or(|other| *number < other)) {
                Some((number, row)) => (number, Try::from_row(row)),
                None => (batched?, self.read_batched(batches.peek_mut()?, batched?)),
            };
            from = next.0 + 1;
            Some(next)
        })
    }

    pub fn keep(&mut self, number: u64, attempt: &Try) {
        self.write(attempt.home, [(number, Change::Keep(attempt))].into_iter());
    }

    fn write<'a>(&mut self, home: Home, changes: impl Iterator<Item = (u64, Change<'a>)>) {
        match home {
            Home::Batch(first) => self.change_batch(first, changes),
            Home::None | Home::Apart => {
                changes.for_each(|(number, change)| self.change_apart(number, change))
            }
        }
    }

    pub fn change_apart(&mut self, number: u64, change: Change<'_>) {
        match change {
            Change::Keep(attempt) => self.apart.insert(&number, &attempt.to_row()),
            Change::Remove => _ = self.apart.remove(&number),
        }
    }

    /// Writes each try, or removes it if it `is_gone`.
    pub fn keep_all(&mut self, tries: &mut [InHand], is_gone: impl Fn(&Try) -> bool) {
        let go_together = |one: &InHand, next: &InHand| {
            one.attempt.home == next.attempt.home
                && one.number < next.number
                && are_in_one_block(one.number, next.number)
        };
        for tries in tries.chunk_by_mut(go_together) {
            if tries[0].attempt.home == Home::None {
                self.create(tries, &is_gone);
                continue;
            }
            let changes = tries.iter().map(|InHand { number, attempt }| {
                (*number, if is_gone(attempt) { Change::Remove } else { Change::Keep(attempt) })
            });
            self.write(tries[0].attempt.home, changes);
        }
    }

    fn create(&mut self, tries: &mut [InHand], is_gone: impl Fn(&Try) -> bool) {
        let origin = Origin { begun: tries[0].attempt.begun, submitted: tries[0].attempt.terms.submitted };
        let (is_few, mut first) = (tries.len() < LEAST_BATCH, None);
        for InHand { number, attempt } in &mut *tries {
            let fits = attempt.fits_entries(origin)
                && attempt.terms.packed().len() + attempt.note.len() <= MOST_BYTES
                && attempt.memo_bytes() <= MOST_MEMO_BYTES;
            attempt.home = Home::Apart;
            if is_gone(attempt) {
                continue;
            } else if fits && !is_apart(is_few, *number) {
                attempt.home = Home::Batch(*first.get_or_insert(*number));
            } else {
                self.apart.insert(number, &attempt.to_row());
            }
        }
        if first.is_some() {
            self.create_batch(
                &Vec::from_iter(tries.iter().filter(|it| it.attempt.home != Home::Apart)),
                origin,
            );
        }
    }

    /// For tries that are pruned. Any of their batches' that is still open is kept apart from now on, so that those rows can go.
    pub fn forget(&mut self, tries: &mut [InHand]) {
        self.keep_all(tries, |_| true);
        for tries in tries.chunk_by(|one, next| one.attempt.home == next.attempt.home) {
            let Home::Batch(first) = tries[0].attempt.home else { continue };
            let Some(mut batch) = self.batch_covering(first) else { continue };
            let mut open = Vec::<u64>::new();
            while let Some(number) = batch.next(open.last().map_or(first, |last| last + 1), is_unfinished) {
                self.apart.insert(&number, &self.read_batched(&mut batch, number).to_row());
                open.push(number);
            }
            if !open.is_empty() {
                self.write(Home::Batch(first), open.into_iter().map(|number| (number, Change::Remove)));
            }
        }
    }
}

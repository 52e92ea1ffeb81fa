//! The rows that the tries of one crank share. Each has an [entry](super::row) for each number of the batch's [run](crate::runs).
//!
//! | Row | Is written | Has |
//! |---|---|---|
//! | Terms | Once | What never changes |
//! | Ends | By each crank that changes any of them | When they began, and in a few bytes how far each, and each of its ledgers, has come |
//! | Notes | Once, if any has one, and removed when all have finished | What travels with their ends |
//! | Memos | Once, if its reserves wait for company, and removed when they have left | What travels with those |
//!
//! A try whose entry of ends is empty is kept apart, or is gone.

use std::rc::Rc;

use vatkeep_sdk::prelude::*;

use super::{
    attempt::Try,
    round::InHand,
    row::{Origin, has_memos, is_unfinished},
    tries::Tries,
};
use crate::{
    packing::{Reader, put_bytes},
    runs::{self, Entries, put_entry},
};

/// Of a row of ends: its origin, and which other rows it has.
const HEADER_BYTES: usize = 17;
const NOTES: u8 = 1;
const MEMOS: u8 = 2;

/// A row, and a place in it. A crank reads each once, in whatever order it needs their tries.
struct Open(Rc<Bytes>, Entries);

/// A row that is read when a try first needs it.
struct Lazy(Option<Open>);

impl Lazy {
    #[inline(always)]
    fn open(&mut self, rows: &Map<u64, Bytes>, first: u64) -> &mut Open {
        self.0.get_or_insert_with(|| Open(rows.shared(&first).unwrap_or_default(), Entries::from(0)))
    }

    #[inline(always)]
    fn entry(&mut self, rows: &Map<u64, Bytes>, first: u64, nth: usize) -> &[u8] {
        let Open(row, entries) = self.open(rows, first);
        entries.find(row, nth).map_or(&[], |entry| &row[entry])
    }
}

/// A batch as it was read.
pub(super) struct Batch {
    first: u64,
    origin: Origin,
    terms: Lazy,
    ends: Open,
    has_notes: bool,
    notes: Lazy,
    memos: Lazy,
}

/// What a crank has to store of one try.
pub(super) enum Change<'a> {
    Keep(&'a Try),
    Remove,
}

impl Batch {
    fn open(first: u64, ends: Rc<Bytes>) -> Self {
        let mut header = Reader::new(&ends, 0..HEADER_BYTES);
        let origin = Origin { begun: header.word(), submitted: Time(header.word()) };
        let has_notes = header.byte() & NOTES != 0;
        let ends = Open(ends, Entries::from(HEADER_BYTES));
        Self { first, origin, terms: Lazy(None), ends, has_notes, notes: Lazy(None), memos: Lazy(None) }
    }

    pub fn covers(&mut self, number: u64) -> bool {
        let nth = number.wrapping_sub(self.first);
        nth < runs::BLOCK && self.ends.1.find(&self.ends.0, nth as usize).is_some()
    }

    /// The first of its tries from this number on.
    pub fn next(&mut self, from: u64, is_sought: impl Fn(&[u8]) -> bool) -> Option<u64> {
        let mut nth = usize::try_from(from.saturating_sub(self.first)).ok()?;
        while !is_sought(&self.ends.0[self.ends.1.find(&self.ends.0, nth)?]) {
            nth += 1;
        }
        Some(self.first + nth as u64)
    }

    /// For a number that it covers.
    pub fn has(&mut self, number: u64) -> bool {
        self.ends.1.find(&self.ends.0, (number - self.first) as usize).is_some_and(|it| !it.is_empty())
    }
}

impl Tries {
    pub fn batch_covering(&self, number: u64) -> Option<Batch> {
        let first = runs::start_of(&self.starts, number)?;
        let mut batch = Batch::open(first, self.ends.shared(&first)?);
        batch.covers(number).then_some(batch)
    }

    /// In order, beginning with any that may cover this number.
    pub fn batches_from(&self, number: u64) -> impl Iterator<Item = Batch> + use<'_> {
        let first = runs::start_of(&self.starts, number).unwrap_or(number);
        self.ends.iter_from(&first).map(|(first, ends)| Batch::open(first, Rc::new(ends)))
    }

    /// For a try that it [has](Batch::has).
    #[inline(always)]
    pub fn read_batched(&self, batch: &mut Batch, number: u64) -> Try {
        let Batch { first, origin, terms, ends, has_notes, notes, memos } = batch;
        let nth = (number - *first) as usize;
        let ends = &ends.0[ends.1.find(&ends.0, nth).expect("it has the try")];
        let note =
            if *has_notes && is_unfinished(ends) { notes.entry(&self.notes, *first, nth) } else { &[] };
        let memos = if has_memos(ends) { memos.entry(&self.memos, *first, nth) } else { &[] };
        let terms = terms.open(&self.terms, *first);
        let entry = terms.1.find(&terms.0, nth).expect("each row has every try");
        Try::from_entries((&terms.0, entry), ends, (note, memos), (*first, *origin))
    }

    /// For tries that have just begun, in order, and in one block.
    pub fn create_batch(&mut self, tries: &[&InHand], origin: Origin) {
        let (first, has_notes) = (tries[0].number, tries.iter().any(|it| !it.attempt.note.is_empty()));
        let (mut terms, mut ends) =
            (Vec::with_capacity(96 * tries.len()), Vec::with_capacity(16 * tries.len()));
        let memo_bytes: usize = tries.iter().map(|it| it.attempt.memo_bytes()).sum();
        let (mut notes, mut memos) = (Vec::new(), Vec::new());
        memos.reserve(if memo_bytes > 0 { memo_bytes + 8 * tries.len() } else { 0 });
        ends.extend_from_slice([origin.begun, origin.submitted.0].map(u64::to_le_bytes).as_flattened());
        ends.push(u8::from(has_notes) * NOTES + u8::from(memo_bytes > 0) * MEMOS);
        let mut next = first;
        for InHand { number, attempt } in tries {
            for _ in next..*number {
                [&mut terms, &mut ends, &mut notes, &mut memos]
                    .into_iter()
                    .for_each(|row| put_entry(row, |_| {}));
            }
            next = number + 1;
            put_entry(&mut terms, |row| attempt.put_terms_entry(row));
            put_entry(&mut ends, |row| attempt.put_ends_entry(row, origin));
            if has_notes {
                put_entry(&mut notes, |row| row.extend_from_slice(&attempt.note));
            }
            if memo_bytes > 0 {
                put_entry(&mut memos, |row| attempt.parcels.iter().for_each(|it| put_bytes(row, &it.memo)));
            }
        }
        runs::begin(&mut self.starts, first);
        self.terms.insert(&first, &terms.into());
        self.ends.insert(&first, &ends.into());
        if has_notes {
            self.notes.insert(&first, &notes.into());
        }
        if memo_bytes > 0 {
            self.memos.insert(&first, &memos.into());
        }
    }

    /// The changes are in order. A try that no longer fits, as when its link has no room for its memos, is *spilled*: it is kept apart from now on.
    pub fn change_batch<'a>(&mut self, first: u64, changes: impl Iterator<Item = (u64, Change<'a>)>) {
        let Some(old) = self.ends.shared(&first) else {
            return changes.for_each(|(number, change)| self.change_apart(number, change));
        };
        let mut header = Reader::new(&old, 0..HEADER_BYTES);
        let (origin, rows) = (Origin { begun: header.word(), submitted: Time(header.word()) }, header.byte());
        let (mut new, mut entries, mut copied) =
            (Vec::with_capacity(2 * old.len()), Entries::from(HEADER_BYTES), 0);
        let (mut has_finished, mut has_removed) = (false, false);
        for (number, change) in changes {
            let entry = entries.find(&old, (number - first) as usize).expect("it was read from this batch");
            if copied + 2 < entry.start {
                new.extend_from_slice(&old[copied..entry.start - 2]);
            }
            copied = entry.end;
            match change {
                Change::Keep(attempt)
                    if !entry.is_empty() && attempt.fits_entries(origin) && attempt.memo_bytes() == 0 =>
                {
                    let start = new.len() + 2;
                    put_entry(&mut new, |row| attempt.put_ends_entry(row, origin));
                    has_finished |= !is_unfinished(&new[start..]);
                }
                change => {
                    put_entry(&mut new, |_| {});
                    has_removed = true;
                    if entry.is_empty() || matches!(change, Change::Keep(_)) {
                        self.change_apart(number, change);
                    }
                }
            }
        }
        new.extend_from_slice(&old[copied..]);
        let has_any = |is_sought: fn(&[u8]) -> bool| {
            let mut entries = Entries::from(HEADER_BYTES);
            (0..).map_while(|nth| entries.find(&new, nth)).any(|entry| is_sought(&new[entry]))
        };
        let is_gone = has_removed && !has_any(|entry| !entry.is_empty());
        let lacks_notes = rows & NOTES != 0 && (has_finished || has_removed) && !has_any(is_unfinished);
        if rows & MEMOS != 0 && !has_any(has_memos) {
            self.memos.set_many([(first, None::<Bytes>)]);
            new[HEADER_BYTES - 1] &= !MEMOS;
        }
        if lacks_notes {
            self.notes.set_many([(first, None::<Bytes>)]);
            new[HEADER_BYTES - 1] &= !NOTES;
        }
        if is_gone {
            runs::remove(&mut self.starts, first);
            [&mut self.terms, &mut self.ends]
                .into_iter()
                .for_each(|rows| rows.set_many([(first, None::<Bytes>)]));
        } else {
            self.ends.insert(&first, &new.into());
        }
    }
}

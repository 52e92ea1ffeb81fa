//! A page may cost its reader more than one crank has. So it is taken in slices, and what is left waits here.

use vatkeep_sdk::{Data, prelude::*, serde::Deserialize};

use super::Reading;

/// Asking what a crank has spent costs about a twentieth of a row.
const ROWS_PER_LOOK: usize = 8;
/// What is taken after a first trap, and the most that still counts as little.
const PORTIONS: (usize, usize) = (16, 4096);

/// The rest of a page. Its party has been told that it was read. It is kept in a promise, and not in the vat's root, which
/// every call reads and many write.
#[record]
pub(super) enum Unread {
    Notes(Promise<Vec<Bytes>>),
    /// With how many of their bytes are left.
    Rows(Promise<Bytes>, usize, PageEnd),
}

pub(super) fn keep<T: Data>(value: T) -> Promise<T> {
    let (kept, resolver) = Promise::open_until(Time::NEVER);
    resolver.fulfil(value);
    kept
}

/// What follows from a page of rows, once all are taken.
#[record]
#[derive(Clone, Copy)]
pub(super) struct PageEnd {
    /// The one in which it was read.
    pub history: u64,
    pub reading: Reading,
    /// Whether its party lacked nothing, if those who waited for it may then be answered.
    pub whole: Option<bool>,
}

/// How many rows or notes are asked for and taken at a time. There is no such bound until a trap.
#[record]
#[derive(Clone, Copy, Default)]
pub(super) struct Portion(pub Option<usize>);

impl Portion {
    pub fn shrink(&mut self) {
        self.0 = Some(self.0.map_or(PORTIONS.0, |most| (most / PORTIONS.0).clamp(1, PORTIONS.0)));
    }

    pub fn grow(&mut self) {
        self.0 = self.0.map(|most| 2 * most).filter(|most| *most <= PORTIONS.1);
    }

    pub fn most(self) -> usize {
        self.0.unwrap_or(usize::MAX)
    }
}

/// As many of a party's packed rows as this crank can take, and at least one.
#[derive(Clone)]
pub(crate) struct Rows<'a> {
    rest: &'a [u8],
    taken: usize,
    most: usize,
}

impl<'a> Rows<'a> {
    pub(super) fn new(packed: &'a [u8], portion: Portion) -> Self {
        Self { rest: packed, taken: 0, most: portion.most() }
    }

    /// After a copy has taken all but so many bytes.
    pub fn leave(&mut self, bytes: usize) {
        self.rest = &self.rest[self.rest.len() - bytes..];
    }

    pub fn rest(&self) -> &'a [u8] {
        self.rest
    }

    /// The next, with its bytes. It comes again, unless it is [taken](Self::take).
    pub fn peek<R: Deserialize<'a>>(&self) -> Option<(R, &'a [u8])> {
        let is_look_due = self.taken > 0 && self.taken.is_multiple_of(ROWS_PER_LOOK);
        if self.rest.is_empty() || self.taken >= self.most || is_look_due && is_spent() {
            return None;
        }
        let (row, rest) = postcard::take_from_bytes(self.rest).expect("its party packed it");
        Some((row, &self.rest[..self.rest.len() - rest.len()]))
    }

    pub fn take(&mut self, bytes: &[u8]) {
        (self.rest, self.taken) = (&self.rest[bytes.len()..], self.taken + 1);
    }

    /// Takes each as it gives it.
    pub fn unpack<R: Deserialize<'a>>(&mut self) -> impl Iterator<Item = (R, &'a [u8])> {
        std::iter::from_fn(|| self.peek().inspect(|(_, bytes)| self.take(bytes)))
    }
}

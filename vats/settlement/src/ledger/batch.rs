//! The rows of a *batch*: tries whose reserves came in one message, with rising numbers above those of every earlier batch.
//!
//! Its [`Shares`] are written once, and its [`Ends`] grow as they come. Each connection's [`Tip`] says where its open batches are.

use std::{borrow::Borrow, rc::Rc};

use vatkeep_sdk::prelude::*;

use super::{
    records::{Ended, Held, Kept},
    share::PackedShare,
};
use crate::{
    packing::{Reader, append, put_amount, put_number},
    resync::Dated,
    wire::End,
};

/// Each end of one of its tries reads the whole batch, and writes all its ends again.
const MOST_TRIES: usize = u128::BITS as usize;
const MOST_BYTES: usize = 24 << 10;
pub(super) const MOST_SHARE_BYTES: usize = 4 << 10;
/// A try's number less the first, and where its entry begins.
const SLOT_BYTES: usize = 6;

#[record(compact)]
#[derive(Clone)]
pub(super) struct Shares {
    first: u64,
    since: Time,
    first_hold: u64,
    mandate: Option<String>,
    slots: Bytes,
    /// Each is a share, and then the number of its first hold and its group.
    entries: Bytes,
}

#[record(compact)]
#[derive(Default)]
pub(super) struct Ends {
    /// A bit for each try that has ended.
    ended: u128,
    pub latest: Time,
    /// In the order in which they came.
    records: Bytes,
}

/// The try's place, its end and its tag, how long after its reserve that came, and any other date with whether it is exact.
type EndRecord = (u8, End, Option<[u8; 8]>, i64, Option<(Dated, bool)>);

pub(super) struct Batch<S = Shares> {
    pub shares: S,
    pub ends: Ends,
}

/// One that is only looked at.
pub(super) type SharedBatch = Batch<Rc<Shares>>;

impl From<SharedBatch> for Batch {
    fn from(Batch { shares, ends }: SharedBatch) -> Self {
        Self { shares: Rc::unwrap_or_clone(shares), ends }
    }
}

fn offset_of(slot: &[u8; SLOT_BYTES]) -> u32 {
    u32::from_le_bytes(*slot.first_chunk().expect("it is longer"))
}

impl Batch {
    pub fn new(first: u64, first_hold: u64, mandate: Option<String>) -> Self {
        let (slots, entries) = Default::default();
        Self {
            shares: Shares { first, since: now(), first_hold, mandate, slots, entries },
            ends: Ends::default(),
        }
    }

    /// For a number after its last.
    pub fn has_room(&self, number: u64) -> bool {
        self.len() < MOST_TRIES
            && self.shares.entries.len() < MOST_BYTES
            && number - self.shares.first <= u32::MAX.into()
    }

    /// Returns its place.
    pub fn add(&mut self, number: u64, share: &PackedShare, first_hold: u64, group: Option<u64>) -> usize {
        let Shares { first, first_hold: base, slots, entries, .. } = &mut self.shares;
        slots.extend_from_slice(
            &((number - *first) | ((entries.len() as u64) << 32)).to_le_bytes()[..SLOT_BYTES],
        );
        entries.extend_from_slice(share.bytes());
        put_number(entries, first_hold - *base);
        put_number(entries, group.map_or(0, |group| first_hold - group + 1));
        self.len() - 1
    }

    pub fn end(&mut self, nth: usize, ended: &Ended) {
        assert!(self.is_held(nth), "a try ends once");
        let Ended { end, tag, at, dated, .. } = *ended;
        let after = at.0.wrapping_sub(self.shares.since.0).cast_signed();
        let records = &mut self.ends.records;
        if let (End::Committed, Some(tag), None) = (end, tag, dated) {
            // The same bytes, sooner.
            records.extend_from_slice(&[nth as u8, 0, 1]);
            records.extend_from_slice(&tag);
            put_amount(records, after);
            records.push(0);
        } else {
            append(records, &(nth as u8, end, tag, after, dated.map(|it| (it, it.is_exact))));
        }
        (self.ends.ended, self.ends.latest) = (self.ends.ended | 1 << nth, self.ends.latest.max(at));
    }
}

impl<S: Borrow<Shares>> Batch<S> {
    fn shares(&self) -> &Shares {
        self.shares.borrow()
    }

    fn slots(&self) -> &[[u8; SLOT_BYTES]] {
        self.shares().slots.as_chunks().0
    }

    pub fn len(&self) -> usize {
        self.slots().len()
    }

    pub fn number(&self, nth: usize) -> u64 {
        self.shares().first + u64::from(offset_of(&self.slots()[nth]))
    }

    pub fn last(&self) -> u64 {
        self.number(self.len() - 1)
    }

    pub fn ended_count(&self) -> u8 {
        self.ends.ended.count_ones() as u8
    }

    pub fn place_of(&self, number: u64) -> Option<usize> {
        let offset = u32::try_from(number.checked_sub(self.shares().first)?).ok()?;
        self.slots().binary_search_by_key(&offset, offset_of).ok()
    }

    #[inline]
    pub fn place_of_hold(&self, number: u64) -> Option<usize> {
        self.place_of(number).filter(|nth| self.is_held(*nth))
    }

    pub fn is_held(&self, nth: usize) -> bool {
        self.ends.ended >> nth & 1 == 0
    }

    /// It begins with its ID.
    pub fn entry(&self, nth: usize) -> &[u8] {
        let [.., low, high] = self.slots()[nth];
        &self.shares().entries[u16::from_le_bytes([low, high]).into()..]
    }

    pub fn share(&self, nth: usize) -> PackedShare {
        PackedShare::take_stored(&mut self.entry(nth))
    }

    pub fn hold(&self, nth: usize) -> Held {
        let (mut entry, Shares { since, first_hold, mandate, .. }) = (self.entry(nth), self.shares());
        let share = PackedShare::take_stored(&mut entry);
        let mut rest = Reader::new(entry, 0..entry.len());
        let (first, group) = (first_hold + rest.number(), rest.number().checked_sub(1));
        Held {
            share,
            since: *since,
            first,
            group: group.map(|it| first - it),
            mandate: mandate.clone(),
            place: None,
        }
    }

    fn records(&self) -> impl Iterator<Item = EndRecord> {
        let mut rest = &self.ends.records[..];
        std::iter::repeat_with(move || {
            let record;
            (record, rest) = postcard::take_from_bytes(rest).expect("this vat packed it");
            record
        })
        .take(self.ended_count().into())
    }

    fn ended_by(&self, (nth, end, tag, after, dated): EndRecord) -> Ended {
        let at = Time(self.shares().since.0.wrapping_add_signed(after));
        let dated = dated.map(|(dated, is_exact)| Dated { is_exact, ..dated });
        Ended { share: self.share(nth.into()), end, tag, at, dated }
    }

    pub fn ended(&self, nth: usize) -> Option<Ended> {
        self.records().find(|it| usize::from(it.0) == nth).map(|record| self.ended_by(record))
    }

    pub fn refunded(&self) -> impl Iterator<Item = u64> {
        self.records().filter(|it| it.1 == End::Refunded).map(|it| self.number(it.0.into()))
    }

    /// Its tries from this number on.
    pub fn into_tries(self, from: u64) -> impl Iterator<Item = (u64, Kept)> {
        let mut records = vec![None; self.len()];
        self.records().for_each(|record| records[usize::from(record.0)] = Some(record));
        let first = (0..self.len()).position(|nth| self.number(nth) >= from).unwrap_or(self.len());
        records.into_iter().enumerate().skip(first).map(move |(nth, record)| {
            let kept = record.map_or_else(|| Kept::Held(self.hold(nth)), |it| Kept::Ended(self.ended_by(it)));
            (self.number(nth), kept)
        })
    }
}

/// With more, the oldest are found by a search.
const MOST_LISTED: usize = 64;
/// A batch's last number, how far its first is before that, and how many of its tries have ended.
const LISTED_BYTES: usize = 13;

#[record(compact)]
#[derive(Default, Clone)]
pub(super) struct Tip {
    /// The last number that is, or was, in a batch.
    pub last: u64,
    /// Every open batch after this number is listed.
    pub unlisted: u64,
    listed: Bytes,
    /// No try after this one is held apart. A message of one reserve does not keep that up to date, but clears it.
    pub last_apart: Option<u64>,
}

fn last_of(listed: &[u8; LISTED_BYTES]) -> u64 {
    u64::from_le_bytes(*listed.first_chunk().expect("it is longer"))
}

impl Tip {
    fn listed(&self) -> &[[u8; LISTED_BYTES]] {
        self.listed.as_chunks().0
    }

    /// The last number of the listed batch that spans this one, and how many of its tries have ended.
    pub fn find(&self, number: u64) -> Option<(u64, u8)> {
        let listed = self.listed().get(self.listed().partition_point(|it| last_of(it) < number))?;
        let [.., a, b, c, d, ended] = *listed;
        (last_of(listed) - number <= u32::from_le_bytes([a, b, c, d]).into())
            .then(|| (last_of(listed), ended))
    }

    /// For one that is new, or has changed.
    pub fn note(&mut self, batch: &Batch, is_new: bool) {
        let (last, ended) = (batch.last(), batch.ended_count());
        match (self.listed().binary_search_by_key(&last, last_of), usize::from(ended) < batch.len()) {
            (Ok(nth), true) => self.listed[(nth + 1) * LISTED_BYTES - 1] = ended,
            (Ok(nth), false) => _ = self.listed.drain(nth * LISTED_BYTES..(nth + 1) * LISTED_BYTES),
            (Err(_), true) if is_new => {
                if self.listed().len() == MOST_LISTED {
                    self.unlisted = last_of(&self.listed()[0]);
                    self.listed.drain(..LISTED_BYTES);
                }
                self.listed.extend(last.to_le_bytes());
                self.listed.extend(((last - batch.shares.first) as u32).to_le_bytes());
                self.listed.push(ended);
            }
            (Err(_), _) => {}
        }
    }
}

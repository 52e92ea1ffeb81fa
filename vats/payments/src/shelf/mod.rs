//! Numbered rows that never change, in pages of a few dozen, with an [index] from each of their keys to their pages.
//!
//! A map's entry costs its kernel several microseconds, whatever is in it, and a row here a small part of one entry. All of this
//! is stored, so neither a layout nor a hash may change.

mod index;
#[cfg(test)]
mod tests;

use siphasher::sip::SipHasher13;
use vatkeep_sdk::prelude::*;

const PAGE_BYTES: usize = 4 << 10;
/// One `prune` deals with so many pages.
const PRUNED_AT_ONCE: usize = 16;
/// A search fetches so many pages together at first, and then twice as many each time, up to the most.
const FETCHED: (usize, usize) = (4, 64);

/// Open calls of version 0.7 know no shelf, and have ended by then. One that has not is told to repeat.
const AFTER_UPGRADE: Duration = Duration::from_secs(120);

/// A hash of what a row is found by. A search may also give a row whose key only looks the same.
#[derive(Clone, Copy)]
pub(crate) struct Key {
    hash: u64,
    is_direct: bool,
}

impl Key {
    /// For the rows that have all of this key's parts, and these too.
    pub fn and(self, number: u64, text: &str) -> Self {
        Self { hash: SipHasher13::new_with_keys(self.hash, number).hash(text.as_bytes()), ..self }
    }

    /// A direct key costs a map's entry for each row, and is quicker to find. One must be so always, or never.
    pub fn direct_if(self, is_direct: bool) -> Self {
        Self { is_direct, ..self }
    }

    /// Two of the bits by which a search passes over most of a page's rows unread.
    fn bits(self) -> u32 {
        1 << (self.hash & 31) | 1 << (self.hash >> 5 & 31)
    }
}

#[section]
#[derive(Default)]
pub(crate) struct Shelf {
    /// By its *place*, which is its last row's number. Each row follows its length and its keys' bits, in four bytes each.
    #[map(name = "pages")]
    pages: Map<u64, Bytes>,
    /// By level, bucket and segment.
    #[map(name = "buckets")]
    buckets: Map<(u64, u64, u64), Bytes>,
    /// The places of a key that is direct, or has outgrown its bucket, by that key and the last of them. A key's lists never overlap.
    #[map(name = "lists")]
    lists: Map<(u64, u64), Vec<u64>>,
    #[map(name = "lists_by_place")]
    lists_by_place: Map<(u64, u64), ()>,
    /// No payer can choose IDs that share a bucket.
    salt: u64,
    /// Every page before this place is gone.
    floor: u64,
    levels: Vec<index::Level>,
    /// How many entries the first level has, and how many of those its last segment.
    inbox: (usize, usize),
    /// Until then, rows are to be kept as version 0.7 kept them.
    shut_until: Option<Moment>,
    #[serde(skip)]
    open: Open,
}

/// What has been added since the last [`Shelf::close`].
#[derive(Default)]
struct Open {
    page: Vec<u8>,
    last: u64,
    keys: Vec<u64>,
    direct_keys: Vec<u64>,
    entries: Vec<index::Entry>,
}

/// Each with its bits.
fn rows_of(mut page: &[u8]) -> impl Iterator<Item = (u32, &[u8])> {
    std::iter::from_fn(move || {
        let (head, rest) = page.split_first_chunk()?;
        let (head, row) = (u64::from_le_bytes(*head), rest);
        let (row, rest) = row.split_at(head as u32 as usize);
        page = rest;
        Some(((head >> 32) as u32, row))
    })
}

impl Shelf {
    pub fn note_upgrade(&mut self) {
        if !self.has_ever_had_rows() {
            self.shut_until = Some(Moment::now() + AFTER_UPGRADE);
        }
    }

    /// Comes before the keys of any rows that are to be added. Returns whether they may be.
    #[must_use]
    pub fn open(&mut self) -> bool {
        if self.salt == 0 {
            self.salt = random() | 1;
        }
        self.shut_until.take_if(|until| *until <= Moment::now());
        self.shut_until.is_none()
    }

    pub fn has_ever_had_rows(&self) -> bool {
        !self.levels.is_empty()
    }

    /// Keys of different `kind`s are different.
    pub fn key(&self, kind: u8, number: u64, text: &str) -> Key {
        Key { hash: self.salt ^ u64::from(kind), is_direct: false }.and(number, text)
    }

    /// The row is all of `parts`, and numbers must rise. Nothing finds it until [`Self::close`].
    pub fn add(&mut self, number: u64, parts: &[&[u8]], keys: impl IntoIterator<Item = Key>) {
        let (open, mut bits) = (&mut self.open, 0);
        for key in keys {
            bits |= key.bits();
            if key.is_direct { &mut open.direct_keys } else { &mut open.keys }.push(index::indexed(key));
        }
        let length: usize = parts.iter().map(|part| part.len()).sum();
        open.page.extend_from_slice(&(u64::from(bits) << 32 | length as u64).to_le_bytes());
        parts.iter().for_each(|part| open.page.extend_from_slice(part));
        open.last = number;
        if open.page.len() >= PAGE_BYTES {
            self.close_page();
        }
    }

    fn close_page(&mut self) {
        if !self.open.page.is_empty() {
            let page = std::mem::replace(&mut self.open.page, Vec::with_capacity(PAGE_BYTES + 512));
            self.pages.insert(&self.open.last, &page.into());
            self.index_page();
        }
    }

    pub fn close(&mut self) {
        self.close_page();
        self.keep_entries();
    }

    /// What `pick` makes of the rows that may have a key, in order, from the page that would have the number `from`.
    pub fn find<T, P: Fn(&[u8]) -> Option<T>>(
        &self,
        key: Key,
        from: u64,
        pick: P,
    ) -> impl Iterator<Item = T> + use<'_, T, P> {
        let (mut places, mut most) = (self.places_of(key, from.max(self.floor)), FETCHED.0);
        let fetched = std::iter::from_fn(move || {
            let some = Vec::from_iter(places.by_ref().take(most));
            most = FETCHED.1.min(2 * most);
            (!some.is_empty()).then(|| {
                self.pages.prefetch(&some);
                some
            })
        });
        fetched.flatten().flat_map(move |place| {
            let page = self.pages.shared(&place).expect("a page is kept until the floor has passed it");
            let rows = rows_of(&page).filter(|(bits, _)| bits & key.bits() == key.bits());
            Vec::from_iter(rows.filter_map(|(_, row)| pick(row)))
        })
    }

    /// The first thing that `pick` makes of a row in the page that would have this number.
    pub fn near<T>(&self, number: u64, pick: impl Fn(&[u8]) -> Option<T>) -> Option<T> {
        let (_, page) = self.pages.iter_from(&number.max(self.floor)).next()?;
        rows_of(&page).find_map(|(_, row)| pick(row))
    }

    /// Deletes a slice of the first rows, for as long as each `is_old`. Returns whether there was nothing to delete.
    pub fn prune(&mut self, mut is_old: impl FnMut(&[u8]) -> bool) -> bool {
        let mut has_deleted = false;
        for _ in 0..PRUNED_AT_ONCE {
            let Some((place, page)) = self.pages.iter_from(&self.floor).next() else { break };
            let old = rows_of(&page).take_while(|(_, row)| is_old(row));
            let bytes: usize = old.map(|(_, row)| size_of::<u64>() + row.len()).sum();
            has_deleted |= bytes > 0;
            if bytes < page.len() {
                if bytes > 0 {
                    self.pages.insert(&place, &page[bytes..].to_vec().into());
                }
                break;
            }
            self.pages.set_many([(place, None::<Bytes>)]);
            self.floor = place + 1;
        }
        self.sweep() && !has_deleted
    }
}

/// Two lists that are each in the order of `rank`, as one.
pub(crate) fn merge<T, R: Ord>(
    one: impl Iterator<Item = T>,
    other: impl Iterator<Item = T>,
    rank: impl Fn(&T) -> R,
) -> impl Iterator<Item = T> {
    let (mut one, mut other) = (one.peekable(), other.peekable());
    std::iter::from_fn(move || {
        one.next_if(|first| other.peek().is_none_or(|second| rank(first) <= rank(second)))
            .or_else(|| other.next())
    })
}

//! What an escrow and a ledger say to each other after either has lost state. The escrow leads, and sends no batch meanwhile.
//!
//! Each has a *gap*: the tries after the last that it had when it was restored. It also lacks the ends of those that it had
//! open. A ledger gives an escrow those in its *report*, and an escrow gives a ledger them in its *book*.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use vatkeep_sdk::prelude::*;

use crate::{
    id::Id,
    wire::{End, Grounds, Share},
};

/// What a page has at most, unless it is one try. Payments wait behind it, so it takes either side about a millisecond.
pub const PAGE_LEGS: usize = 100;
/// A book's pages are shorter, since its escrow seals each try again, and waits for no answer before the next.
pub const BOOK_PAGE_LEGS: usize = 25;
pub const PAGE_BYTES: usize = 128 << 10;

/// How many legs a row of these legs and bytes counts for in a page.
pub(crate) fn weight(legs: usize, bytes: usize) -> usize {
    legs.max(bytes / 512).max(1)
}

/// What a restored ledger shows of its escrow.
pub(crate) const TOO_OLD_LEDGER: &str =
    "it has pruned settlements that this ledger lacks; restore a newer backup";

#[record]
#[derive(Clone)]
pub struct Greeting {
    pub epoch: u64,
    /// The last try before its gap, if it has one.
    pub gap: Option<u64>,
    /// Whether it may also lack settlements from before version 0.6.
    pub lacks_earlier: bool,
    /// The ledgers without whose reports its operator will take a book.
    pub excused: Vec<String>,
    /// Another escrow's book may yet show that the money or the key of a hold has been taken.
    #[serde(default, rename = "is_closed")]
    pub is_closed: bool,
    /// It has every settlement from before version 0.6 that was submitted before this time, or holds it. Version 0.6 did not
    /// say, and reads no [`Booked::Listed`].
    #[serde(default, rename = "earlier_since")]
    pub earlier_since: Option<Time>,
    /// Empty if it has none. It is left out if an escrow may have connected the ledger before it had one.
    #[serde(default, rename = "currency")]
    pub currency: Option<String>,
    #[serde(default, rename = "now")]
    pub now: Option<Time>,
}

/// What a ledger has of a try.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Said {
    Held,
    Declined,
    Ended(End, [u8; 8]),
    /// It holds the try, but has not voted.
    Unscreened,
}

#[derive(Serialize, Deserialize)]
pub struct Reported {
    pub number: u64,
    pub said: Said,
    #[serde(with = "crate::id::Packed")]
    pub id: Id,
    pub sealed: Bytes,
}

/// An entry of a book. A ledger only adds to what it has, so each may be repeated.
#[derive(Serialize, Deserialize)]
pub enum Booked {
    /// The end of a try that the ledger holds.
    End {
        number: u64,
        end: End,
        tag: [u8; 8],
    },
    Try {
        number: u64,
        share: Share,
        timeout_ms: Option<u64>,
        end: Option<(End, [u8; 8])>,
    },
    /// A refund that the ledger may have confirmed in a history that both have lost. It only uses up keys that are free.
    Keys(u64, Share),
    /// A settlement from before version 0.6.
    Earlier {
        share: Share,
        end: End,
    },
    /// The same, but the ledger applies no leg of which it has no trace.
    Listed(Share, Listing),
}

/// How a settlement from before version 0.6 stands.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Listing {
    /// It was committed, but not in what the ledger has lost. It may have been paid at a ledger that had this one's name.
    Committed,
    /// It is the last commit that the escrow has pruned. A ledger that lacks it may lack the others.
    Pruned,
    /// It is a funded deal. Its escrow has seen no hold break, and has lost no state, if it `is_sound`.
    Funded { is_sound: bool },
}

/// When a page's tries ended, by the ledger's clock. They follow its entries, where version 0.6 neither wrote nor read anything.
pub type Dates = std::collections::BTreeMap<u64, Dated>;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Dated {
    pub at: Time,
    /// When the lines beside the escrow were written, by its clock, if a book has said so. They may have waited for that book.
    pub beside: Option<Time>,
    /// It is the time that the ledger gave its lines, and no guess. It is packed apart, since version 0.7 lacks it.
    #[serde(skip)]
    pub is_exact: bool,
}

impl From<Time> for Dated {
    fn from(at: Time) -> Self {
        Self { at, beside: None, is_exact: true }
    }
}

/// Why a page's tries did not commit, as far as that is known.
pub type Reasons = std::collections::BTreeMap<u64, Grounds>;

pub struct Paged<T> {
    pub entries: Vec<T>,
    pub dates: Dates,
    pub reasons: Reasons,
}

/// After the dates come the numbers of those that are guesses, where version 0.7 neither wrote nor read anything. Last come the
/// reasons, where 3ff6ef27 did not.
pub fn pack_page<T: Serialize>(entries: &[T], dates: &Dates, reasons: &Reasons) -> Bytes {
    let guesses = dates.iter().filter(|(_, it)| !it.is_exact).map(|(number, _)| *number);
    crate::packing::pack(&(entries, dates, Vec::from_iter(guesses), reasons))
}

/// An escrow of version 0.7 does not say which of its dates it has guessed.
pub fn read_book(page: &[u8]) -> Result<Paged<Booked>> {
    read_page(page, false)
}

pub fn read_report(page: &[u8]) -> Result<Paged<Reported>> {
    read_page(page, true)
}

fn read_page<T: DeserializeOwned>(page: &[u8], is_exact_if_unsaid: bool) -> Result<Paged<T>> {
    let (entries, mut rest) = take(page)?;
    let mut dates: Dates = take_any(&mut rest)?.unwrap_or_default();
    let guesses: Option<BTreeSet<u64>> = take_any(&mut rest)?;
    for (number, dated) in &mut dates {
        dated.is_exact = guesses.as_ref().map_or(is_exact_if_unsaid, |it| !it.contains(number));
    }
    Ok(Paged { entries, dates, reasons: take_any(&mut rest)?.unwrap_or_default() })
}

fn take_any<T: DeserializeOwned>(rest: &mut &[u8]) -> Result<Option<T>> {
    if rest.is_empty() {
        return Ok(None);
    }
    let value;
    (value, *rest) = take(rest)?;
    Ok(Some(value))
}

fn take<T: DeserializeOwned>(page: &[u8]) -> Result<(T, &[u8])> {
    postcard::take_from_bytes(page).map_err(|error| format!("a page cannot be read: {error}").into())
}

//! What a core is told: each offer, and each payment's end. The rows of one crank are stored together, as a *chunk*.

use std::{iter::repeat, ops::Not};

use vatkeep_sdk::prelude::*;

use super::{Clearing, Details, Entry, Name, direction, identity::key, pack, unpack, unpack_extended};
use crate::{bank::notices, page_rows, refusal};

/// A page ends once it has so many bytes of details.
const PAGE_BYTES: usize = 1 << 20;
/// The end of the year 9999. A settlement's reference may give any number as a deadline, and not every core could read a later one.
const LAST_TIME: Time = Time(253_402_300_799_999);

#[record]
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    In,
    Out,
}

#[record]
#[derive(Clone, Copy, PartialEq, Eq, Debug, Default)]
#[serde(rename_all = "snake_case")]
pub enum State {
    #[default]
    Offered,
    Accepted,
    Declined,
    Committed,
    Released,
    /// It may have been pruned, so its end is not known.
    TooOld,
    /// It may have ended in a history that the bank has lost. Its end is yet to come, or to come again. This is never stored.
    Unknown,
}

impl State {
    pub(super) fn is_end(self) -> bool {
        matches!(self, Self::Committed | Self::Released)
    }
}

#[record]
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    Offered,
    Committed,
    Released,
}

#[record]
#[derive(Clone, PartialEq, Eq, Debug)]
pub struct CorePayment {
    pub key: String,
    pub direction: Direction,
    pub state: State,
    pub id: String,
    /// The other one.
    pub bank: String,
    /// The paying one.
    pub account: u64,
    pub amount: i64,
    pub deadline: Time,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub code: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub details: Option<Details>,
    /// A restore has lost them, and the other bank has yet to say whether it has them.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub awaits_details: bool,
    /// The code is the payee's core's own.
    #[serde(default, skip_serializing_if = "Not::not", rename = "by_core")]
    pub by_core: bool,
}

#[record]
#[derive(Clone, PartialEq, Eq, Debug)]
pub struct CoreRow {
    pub number: u64,
    /// A commit has its line's.
    pub at: Time,
    /// With the event, it is the same whenever the row comes again.
    pub key: String,
    pub direction: Direction,
    pub event: Event,
    pub id: String,
    pub bank: String,
    pub account: u64,
    pub amount: i64,
    /// `None` for a line of the settlement account that no offer came before.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub deadline: Option<Time>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub code: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<String>,
    #[serde(default, skip_serializing_if = "Not::not", rename = "by_core")]
    pub by_core: bool,
    /// Only such a line has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reference: Option<String>,
    /// How many such lines came just before it with the same ID, direction and other side, as legs of one settlement do.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub earlier_legs: Option<u32>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub details: Option<Details>,
}

#[record]
#[derive(Clone, PartialEq, Eq, Debug)]
pub struct CorePage {
    pub rows: Vec<CoreRow>,
    pub next: String,
    pub more: bool,
    /// If the bank has been restored since the cursor: the number after which rows come anew.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_shared: Option<u64>,
    /// What the hub calls this bank, once it has had an offer.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub own_name: Option<String>,
}

#[record]
#[derive(Clone, PartialEq, Eq, Debug)]
pub struct CoreReturns {
    pub parts: Vec<CorePayment>,
    /// The bank may lack parts that were refunded up to then: it was restored or deployed anew, or has pruned them.
    pub restored: Option<Time>,
}

/// A payment as it then was. A line that no offer came before has what tells it from others under its ID, and its reference.
pub(super) type Happening = (Name, Entry, Option<(u64, Option<String>)>);

/// What a commit's row has from its line.
#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub(super) struct Booking {
    pub at: Time,
    pub earlier_legs: u32,
    /// Its details are being fetched. One who asks for whole rows gets only the one that follows those.
    pub is_withheld: bool,
}

impl Entry {
    pub(super) fn show(self, name: &Name, details: Option<Details>) -> CorePayment {
        let awaits_details = self.awaits_details();
        let (Self { bank, terms, state, .. }, (code, reason)) = (self.clone(), self.why.unzip());
        CorePayment {
            key: key(name, terms.deadline),
            direction: direction(name),
            state,
            id: name.0.clone(),
            bank,
            account: terms.account,
            amount: terms.amount,
            deadline: terms.deadline.min(LAST_TIME),
            code,
            reason: reason.flatten(),
            details,
            awaits_details,
            by_core: self.is_by_core,
        }
    }
}

fn row(number: u64, booking: Booking, (name, entry, line): Happening, details: Option<Details>) -> CoreRow {
    let (Entry { bank, terms, state, why, is_by_core: by_core, .. }, direction) = (entry, direction(&name));
    let event = match state {
        State::Committed => Event::Committed,
        State::Released => Event::Released,
        _ => Event::Offered,
    };
    let (key, deadline, reference) = match line {
        Some((digest, reference)) => (format!("{}~{digest:016x}~line", name.0), None, reference),
        None => (key(&name, terms.deadline), Some(terms.deadline).filter(|it| *it <= LAST_TIME), None),
    };
    let ((code, reason), id, account, amount) = (why.unzip(), name.0, terms.account, terms.amount);
    let reason = reason.flatten();
    CoreRow {
        number,
        at: booking.at,
        key,
        direction,
        event,
        id,
        bank,
        account,
        amount,
        deadline,
        code,
        reason,
        by_core,
        reference,
        earlier_legs: Some(booking.earlier_legs).filter(|it| *it > 0),
        details,
    }
}

impl Clearing {
    /// Rows from now on are this history's.
    pub(super) fn enter_history(&mut self) {
        let history = self.identity ^ incarnation();
        if history != self.history {
            self.histories.insert(&std::mem::replace(&mut self.history, history), &self.last_row);
            self.inherited = self.serial;
            self.restored = vatkeep_sdk::kernel_may_have_lost_state().then(now);
        }
    }

    /// Either each has a booking, or none.
    pub(super) fn append(&mut self, rows: &[Happening], bookings: &[Booking]) {
        if rows.is_empty() || self.account.is_none() {
            return;
        }
        self.enter_history();
        self.last_row += rows.len() as u64;
        self.chunks.insert(&self.last_row, &pack(&(now(), rows, bookings)));
        self.news.ring();
    }

    /// The last row that a cursor has passed, and whether it is from before a restore.
    fn start(&mut self, after: Option<&str>) -> Result<(u64, bool)> {
        self.enter_history();
        let Some((history, number)) = after.map(notices::parse_own_cursor).transpose()? else {
            return Ok((self.pruned_rows, false));
        };
        let is_current = history == self.history;
        let end = if is_current { Some(self.last_row) } else { self.histories.get(&history) };
        match end.map_or(self.pruned_rows, |end| number.min(end)) {
            start if start < self.pruned_rows => {
                let why = format!("the rows after {start}, up to {}, have been pruned", self.pruned_rows);
                Err(refusal("too_old", why))
            }
            start => Ok((start, !is_current)),
        }
    }

    /// What to wait for, unless a page would have something to say.
    pub(super) fn await_news(&mut self, after: Option<&str>) -> Result<Option<Promise<()>>> {
        Ok((self.start(after)? == (self.last_row, false)).then(|| self.news.listen()))
    }

    pub(super) fn read_page(
        &mut self,
        after: Option<&str>,
        limit: Option<usize>,
        is_whole: bool,
    ) -> Result<CorePage> {
        let (start, is_restored) = self.start(after)?;
        let happenings = self.chunks.iter_after(Some(&start)).flat_map(|(last, chunk)| {
            let ((at, rows), bookings): ((Time, Vec<Happening>), Vec<Booking>) = unpack_extended(&chunk);
            let bookings =
                bookings.into_iter().chain(repeat(Booking { at, earlier_legs: 0, is_withheld: false }));
            (last + 1 - rows.len() as u64..).zip(bookings.zip(rows))
        });
        let (mut rows, mut last, mut bytes) = (Vec::new(), start, 0);
        for (number, (booking, mut it)) in
            happenings.skip_while(|it| it.0 <= start).take(page_rows(limit)).sliced()
        {
            last = number;
            if let (name, entry @ Entry { state: State::Released, .. }, None) = &mut it {
                entry.is_by_core =
                    self.entries.get(name).is_some_and(|it| it.is_by_core && it.why == entry.why);
            }
            let spot = match &it {
                _ if is_whole && booking.is_withheld => continue,
                (_, Entry { state: State::Offered, details, .. }, _) => *details,
                (name, entry, None) if is_whole => entry.details.or_else(|| self.entries.get(name)?.details),
                _ => None,
            };
            let details = self.with_details(spot, |packed| {
                bytes += packed.len();
                Details::unpack(packed)
            });
            rows.push(row(number, booking, it, details));
            if bytes >= PAGE_BYTES {
                break;
            }
        }
        vatkeep_sdk::declare_items(rows.len());
        let (next, more) = (notices::own_cursor(self.history, last), last < self.last_row);
        Ok(CorePage {
            rows,
            next,
            more,
            last_shared: is_restored.then_some(start),
            own_name: self.name.clone(),
        })
    }

    /// Returns whether there was nothing to delete.
    pub(super) fn prune_rows(&mut self, before: Time) -> bool {
        let old = self.chunks.iter().sliced().take_while(|(_, chunk)| unpack::<Time>(chunk) < before);
        let old = Vec::from_iter(old.map(|it| it.0).take(crate::SLICE_ROWS));
        self.chunks.set_many(old.iter().map(|last| (last, None::<Bytes>)));
        self.pruned_rows = old.last().copied().unwrap_or(self.pruned_rows);
        old.is_empty()
    }
}

//! Plain orders that came together are a *lot*, and share its rows. Each has only an entry in an index of its own.
//!
//! | Row | Is written | Has |
//! |---|---|---|
//! | Terms | Once, and again if later lots [leave with it](super::pace) | Each order as it was given |
//! | Progress | By each crank that changes any of them | How far each has come, its payee's account, and its long waits |
//! | Ends | Once for each such crank that ends some | Which those were, by the time, for pruning |
//!
//! Only the lot's [trip](super::trips) carries an order on. Before anything else acts on one that has yet to end, it is
//! *spilled*: it gets the rows that it would have had alone, and leaves the index.

use std::rc::Rc;

use serde::{Deserialize, Serialize};
use vatkeep_sdk::prelude::*;

use super::{
    Bank, Kept, Order, OrderKey, Payee, Payment, THE_HUB,
    orders::SETTLING,
    trips::Client,
    waits::{LOOK_UP, RELAY, SETTLE, Wait},
};
use crate::{
    SLICE_ROWS,
    messages::{Outcome, Side, Status},
    parts::{MOST_LISTED, pack, unpack, unpack_first, unpack_nth},
    silent,
};

#[derive(Serialize, Deserialize)]
pub(super) struct Terms<'a> {
    /// The hub and the history in which they came, and until when they may leave.
    pub hub: &'a str,
    pub history: u64,
    pub until: u64,
    #[serde(borrow)]
    pub slips: Vec<Slip<'a>>,
}

/// The `until` of packed [`Terms`], and their slips.
fn split_terms(terms: &[u8]) -> (Moment, &[u8]) {
    let ((_, _, until), slips) = unpack_first::<(&[u8], u64, u64)>(terms);
    (Moment(until), slips)
}

/// Whether the trip of a lot that may leave until then should have ended.
fn is_overdue(until: Moment) -> bool {
    until + SETTLING < Moment::now()
}

/// An order. One that is only passed over has bytes for its texts, which need no check.
#[derive(Serialize, Deserialize)]
#[serde(bound(deserialize = "&'a Text: Deserialize<'de>"))]
pub(super) struct Slip<'a, Text: ?Sized = str> {
    /// Its call's place in its batch.
    pub seat: u8,
    pub id: &'a Text,
    pub account: u64,
    /// As it was given, with its bank.
    pub alias: Option<&'a Text>,
    pub ledger: &'a Text,
    pub amount: i64,
    pub reference: Option<&'a Text>,
    pub name: Option<&'a Text>,
    pub may_wait: bool,
    pub deadline: Option<Time>,
}

#[derive(Serialize, Deserialize, Default)]
pub(super) struct Progress {
    pub stage: Stage,
    pub is_spilled: bool,
    /// The trip's message that it waits for, and its place in that.
    pub message: u8,
    pub place: u8,
    pub payee: u64,
    /// Those that were long: for its payee's bank, for the hub to relay that, and for the hub to settle it.
    pub waits_ms: [u64; 3],
}

#[derive(Serialize, Deserialize, Default, PartialEq)]
pub(super) enum Stage {
    /// It has failed, is pruned, or is in other hands.
    #[default]
    Gone,
    Arriving,
    Sent,
    Paid,
    /// With its code and its reason.
    Refunded(Option<String>, Option<String>),
}

impl Progress {
    pub fn is_open(&self) -> bool {
        matches!(self.stage, Stage::Arriving | Stage::Sent)
    }
}

impl Slip<'_> {
    pub fn key(&self) -> OrderKey {
        (self.account, self.id.to_owned())
    }

    /// IDs that are dated or counted lie together in the index.
    fn index_key(&self) -> (String, u64) {
        (self.id.to_owned(), self.account)
    }

    pub fn order(&self, progress: &Progress) -> Order {
        let by_number = || Payee::Account { ledger: self.ledger.to_owned(), account: progress.payee };
        Order {
            id: self.id.to_owned(),
            account: self.account,
            to: self.alias.map_or_else(by_number, |it| Payee::Alias(it.to_owned())),
            amount: self.amount,
            reference: self.reference.map(str::to_owned),
            name: self.name.map(str::to_owned),
            queue: None,
            may_wait: self.may_wait,
            deadline: self.deadline,
            details: None,
        }
    }

    /// For one that has its payee.
    pub fn payment(&self, progress: &Progress) -> Payment {
        let (outcome, code, reason) = match &progress.stage {
            Stage::Paid => (Outcome::Committed, None, None),
            Stage::Refunded(code, reason) => (Outcome::Refunded, code.clone(), reason.clone()),
            _ => (Outcome::Pending, None, None),
        };
        Payment {
            id: self.id.to_owned(),
            outcome,
            account: self.account,
            payee: Side { ledger: self.ledger.to_owned(), account: progress.payee },
            amount: self.amount,
            reference: self.reference.map(str::to_owned),
            name: self.name.map(str::to_owned),
            deadline: self.deadline,
            priority: None,
            code,
            reason,
        }
    }

    pub fn kept(&self, progress: &Progress) -> Kept {
        Kept { alias: self.alias.map(str::to_owned), ..self.payment(progress).into() }
    }

    /// Longest first.
    fn waits(&self, progress: &Progress) -> Vec<Wait> {
        let all =
            [(self.ledger, LOOK_UP), (THE_HUB, RELAY), (THE_HUB, SETTLE)].into_iter().zip(progress.waits_ms);
        let wait =
            |((whom, what), ms): ((&str, &str), u64)| Wait { whom: whom.into(), what: what.into(), ms };
        let mut waits = Vec::from_iter(all.filter(|it| it.1 > 0).map(wait));
        waits.sort_by_key(|it| std::cmp::Reverse(it.ms));
        waits
    }
}

/// A lot as it was read.
pub(super) struct Lot<'a> {
    pub number: u64,
    pub terms: Terms<'a>,
    pub progress: Vec<Progress>,
}

impl Lot<'_> {
    fn number_of(&self, nth: usize) -> u64 {
        self.number * MOST_LISTED as u64 + nth as u64
    }
}

#[section]
#[derive(Default)]
pub(super) struct Lots {
    /// The lot of each ID and account, and its place there, as one number.
    #[map(name = "lot_index")]
    index: Map<(String, u64), u64>,
    #[map(name = "lot_terms")]
    terms: Map<u64, Bytes>,
    #[map(name = "lot_progress")]
    progress: Map<u64, Bytes>,
    /// By a time and a serial number: a lot, and the places that ended then.
    #[map(name = "lot_ends")]
    ends: Map<(Time, u64), (u64, Bytes)>,
    /// Those that have yet to [leave](super::pace), each with its client.
    #[map(name = "waiting_lots")]
    pub waiting: Map<u64, Client>,
    /// The answer to each spilled order's sending, until its trip has taken that up.
    #[map(name = "lot_sendings")]
    sendings: Map<u64, (Promise<Status>, Resolver<Status>)>,
}

impl Lots {
    /// Enters a new lot's orders in the index. One whose ID is there already is gone.
    pub fn claim(&mut self, lot: &mut Lot<'_>) {
        let claims = lot.terms.slips.iter().enumerate().map(|(nth, it)| (it.index_key(), lot.number_of(nth)));
        for (holder, progress) in self.index.claim_many(claims).into_iter().zip(&mut lot.progress) {
            progress.stage = if holder.is_none() { Stage::Arriving } else { Stage::Gone };
        }
        if lot.progress.iter().any(Progress::is_open) {
            self.terms.insert(&lot.number, &pack(&lot.terms));
        }
    }

    /// Moves the orders of later lots to the end of this one. None of them has left.
    pub fn merge<'a>(&mut self, lot: &mut Lot<'a>, later: Vec<Lot<'a>>) {
        if later.is_empty() {
            return;
        }
        let first = lot.progress.len();
        for rows in [&mut self.terms, &mut self.progress] {
            rows.set_many(later.iter().map(|it| (it.number, None::<Bytes>)));
        }
        for Lot { terms, progress, .. } in later {
            lot.terms.slips.extend(terms.slips);
            lot.progress.extend(progress);
        }
        let has_entry = |nth: &usize| lot.progress[*nth].is_open() && !lot.progress[*nth].is_spilled;
        let moved = (first..lot.progress.len()).filter(has_entry);
        self.index.set_many(moved.map(|nth| (lot.terms.slips[nth].index_key(), Some(lot.number_of(nth)))));
        self.terms.insert(&lot.number, &pack(&lot.terms));
    }

    pub fn terms(&self, lot: u64) -> Rc<Bytes> {
        self.terms.shared(&lot).expect("a lot is kept while it has an order")
    }

    pub fn open<'a>(&self, number: u64, terms: &'a [u8]) -> Lot<'a> {
        Lot { number, terms: unpack(terms), progress: unpack(&self.progress(number)) }
    }

    fn progress(&self, lot: u64) -> Rc<Bytes> {
        self.progress.shared(&lot).expect("a lot has both rows")
    }

    pub fn keep(&mut self, Lot { number, progress, .. }: &Lot<'_>) {
        if progress.iter().any(|it| it.stage != Stage::Gone) {
            return self.progress.insert(number, &pack(progress));
        }
        [&mut self.terms, &mut self.progress]
            .into_iter()
            .for_each(|it| it.set_many([(number, None::<Bytes>)]));
    }

    pub fn note_ends(&mut self, serial: u64, lot: u64, places: Vec<u8>) {
        self.ends.insert(&(now(), serial), &(lot, places.into()));
    }

    pub fn forget(&mut self, lot: &mut Lot<'_>, nth: usize) {
        self.index.set_many([(lot.terms.slips[nth].index_key(), None::<u64>)]);
        lot.progress[nth].stage = Stage::Gone;
    }

    /// For one that had left when it was spilled.
    pub fn take_sending(&mut self, lot: &Lot<'_>, nth: usize) -> (Promise<Status>, Resolver<Status>) {
        self.sendings.remove(&lot.number_of(nth)).unwrap_or_else(|| Promise::open_until(Time::NEVER))
    }

    /// A trip that has trapped answers none. They stay in doubt, but a probe can then tell. Returns whether there was none.
    pub fn end_overdue_sendings(&mut self) -> bool {
        let is_overdue = |number: &u64| {
            let terms = self.terms.shared(&(number / MOST_LISTED as u64));
            terms.is_none_or(|it| is_overdue(split_terms(&it).0))
        };
        let overdue = self.sendings.iter().take_while(|it| is_overdue(&it.0));
        let overdue = Vec::from_iter(overdue.take(SLICE_ROWS).sliced());
        for (number, (_, sending)) in &overdue {
            sending.reject(silent(THE_HUB));
            self.sendings.remove(number);
        }
        overdue.is_empty()
    }

    /// That in which its lot came.
    pub fn history_of(&self, key: &OrderKey) -> Option<u64> {
        Some(unpack::<(&[u8], u64)>(&self.terms(self.place_of(key)?.0)).1)
    }

    pub fn has(&self, key: &OrderKey) -> bool {
        self.place_of(key).is_some()
    }

    pub fn have(&self, keys: &[OrderKey]) -> impl Iterator<Item = bool> {
        self.index
            .get_many(keys.iter().map(|(account, id)| (id.clone(), *account)))
            .into_iter()
            .map(|it| it.is_some())
    }

    fn place_of(&self, (account, id): &OrderKey) -> Option<(u64, usize)> {
        let number = self.index.get(&(id.clone(), *account))?;
        Some((number / MOST_LISTED as u64, (number % MOST_LISTED as u64) as usize))
    }

    /// Unpacks no other order of its lot. It also gives until when they may leave.
    fn look<T>(&self, key: &OrderKey, see: impl FnOnce(Moment, &Slip<'_>, &Progress) -> T) -> Option<T> {
        let (number, nth) = self.place_of(key)?;
        let (terms, progress) = (self.terms(number), self.progress(number));
        let (until, slips) = split_terms(&terms);
        let slip = unpack_nth::<Slip<'_, [u8]>, _>(slips, nth);
        Some(see(until, &slip, &unpack_nth::<Progress, _>(&progress, nth)))
    }

    /// One that is pending has a sending that is in doubt.
    pub fn order(&self, key: &OrderKey) -> Option<Kept> {
        self.look(key, |_, slip, progress| (progress.stage != Stage::Arriving).then(|| slip.kept(progress)))?
    }

    pub fn is_arriving(&self, key: &OrderKey) -> bool {
        self.look(key, |until, _, progress| progress.is_open() && Moment::now() < until) == Some(true)
    }

    /// Whether its trip is still to end it. Until then no other answer of a hub can speak for it.
    pub fn is_on_its_way(&self, key: &OrderKey) -> bool {
        self.look(key, |until, _, progress| progress.is_open() && !is_overdue(until)) == Some(true)
    }

    /// Whether it is open, though its lot is overdue.
    pub fn is_overdue(&self, key: &OrderKey) -> bool {
        self.look(key, |until, _, progress| progress.is_open() && is_overdue(until)) == Some(true)
    }

    pub fn waits(&self, key: &OrderKey) -> Option<Vec<Wait>> {
        self.look(key, |_, slip, progress| slip.waits(progress)).filter(|it| !it.is_empty())
    }

    /// Deletes a slice of the orders that ended before a time. Returns whether there was none.
    pub fn prune(&mut self, before: Time) -> bool {
        let mut count = 0;
        let has_room = |(key, (_, places)): &((Time, u64), (u64, Bytes))| {
            let has_room = count < 4 * SLICE_ROWS;
            count += places.len().max(4);
            key.0 < before && has_room
        };
        let due = Vec::from_iter(self.ends.iter().take_while(has_room));
        for (key, (number, places)) in due.iter().sliced() {
            vatkeep_sdk::declare_items(places.len());
            let terms = self.terms(*number);
            let mut lot = self.open(*number, &terms);
            places.iter().for_each(|nth| self.forget(&mut lot, usize::from(*nth)));
            self.keep(&lot);
            self.ends.remove(key);
        }
        due.is_empty()
    }
}

impl Bank {
    /// Gives an order rows of its own, if it is in a lot and has yet to end.
    pub(super) fn spill(&mut self, key: &OrderKey) {
        let Some((number, nth)) = self.lots.place_of(key) else { return };
        let terms = self.lots.terms(number);
        let mut lot = self.lots.open(number, &terms);
        if lot.progress[nth].is_open() {
            self.spill_from(&mut lot, nth);
            self.lots.keep(&lot);
        }
    }

    /// For a [roll](super::rolls) whose call has been cancelled. Its open rows may have left, so a probe must tell.
    pub(super) fn abandon_lot(&mut self, number: u64, error: &Error) {
        let Some(terms) = self.lots.terms.shared(&number) else { return };
        let mut lot = self.lots.open(number, &terms);
        for nth in 0..lot.progress.len() {
            if lot.progress[nth].is_open() {
                self.spill_from(&mut lot, nth);
                self.lots.take_sending(&lot, nth).1.reject(error.clone());
                self.end_arrival(&lot.terms.slips[nth].key(), false);
                lot.progress[nth].stage = Stage::Gone;
            }
        }
        self.lots.keep(&lot);
    }

    pub(super) fn spill_from(&mut self, lot: &mut Lot<'_>, nth: usize) {
        if std::mem::replace(&mut lot.progress[nth].is_spilled, true) {
            return;
        }
        let (slip, progress) = (&lot.terms.slips[nth], &lot.progress[nth]);
        let (key, waits) = (slip.key(), slip.waits(progress));
        self.lots.index.remove(&slip.index_key());
        self.arrive_with(&key, slip.amount, slip.deadline, Moment(lot.terms.until));
        if !waits.is_empty() {
            self.waits.insert(&key, &waits);
        }
        if progress.stage == Stage::Sent {
            let sending = Promise::open_until(Time::NEVER);
            self.orders.insert(&key, &slip.kept(progress));
            self.note_sending(&key, lot.terms.hub.to_owned(), sending.0);
            self.lots.sendings.insert(&lot.number_of(nth), &sending);
            // The directory may lack its [roll](super::rolls), and whoever sends it now must wait for a note.
            if super::payrolls::payroll_of(slip.id).is_some() {
                self.record(&super::log::of_order(&key));
                self.only_rolled.insert(&key, &lot.terms.history);
            }
        }
    }
}

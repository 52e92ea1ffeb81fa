//! A try as it is stored: in a row of its own, or in an entry of each of its [batch's rows](super::batch). Every settlement is read twice
//! and written three times, so what those cranks need is laid out by hand, and can be had without unpacking the terms.
//!
//! ```text
//! row          flags, state, ID, terms, count of legs, count of parts, [unfinished], [witnessed], [rare, [applied, [seat]]]
//! unfinished   begun, due, (stage and duties, ledger, memo) for each part, note, sealed terms
//! rare         when, reason, bar and timeline, packed, if it has any
//!
//! terms entry  ID, terms, count of legs, timeout, count of parts, and where the terms have each part's ledger
//! ends entry   flags, state, what it has, [seat], [stage and duties of each part], applied, [witnessed], [rare]
//! ```
//!
//! Counts are LEB128, and bytes and text begin with their length.

use std::{ops::Range, rc::Rc};

use vatkeep_sdk::prelude::*;
use vatkeep_settlement_core::escrow::{Abort, Attempt, Bar, Outcome, Part, Stage, State, Witnessed};

use super::{
    attempt::{Head, Parcel, Try},
    evidence::Delay,
    replies::Seat,
    tries::Home,
};
use crate::{
    Cause,
    cause::Reason,
    id::Id,
    packing::{Fixed, Reader, append, pack, put_bytes, put_count, put_number, put_step, unpack},
    wire::{End, Owner},
};

/// A value is stored as its place in one of these.
pub(super) const ENDS: [Option<End>; 4] =
    [None, Some(End::Committed), Some(End::Refunded), Some(End::Dropped)];
const OUTCOMES: [Outcome; 3] = [Outcome::Pending, Outcome::Committed, Outcome::Refunded];

const _: () = assert!(End::Dropped as usize == 2 && Outcome::Refunded as usize == 2);

// Of the flags.
const HAS_REPLY: u8 = 1;
const REFUSED: u8 = 2;
const FIRM: u8 = 4;
const EARLY: u8 = 8;
const WHEN: u8 = 16;
const MAY_WAIT: u8 = 32;
const PER_PAYER: u8 = 64;
const WITNESSED: u8 = 128;

// Of the state, after its end and its outcome.
const FINISHED: u8 = 16;
const UUID: u8 = 32;
const DUE: u8 = 64;
const ITEM: u8 = 128;

// Of what an entry has.
const SEAT: u8 = 1;
const MEMOS: u8 = 2;

const DONE: u8 = Stage::Done as u8;

type Rare = (Option<u64>, Option<Box<Reason>>, Option<Bar<Box<Reason>, Box<Owner>>>, Vec<Delay>);

/// When a batch's tries began, by both clocks. Their entries have their times from these.
#[derive(Clone, Copy)]
pub(super) struct Origin {
    pub begun: u64,
    pub submitted: Time,
}

pub(super) fn is_unfinished(ends_entry: &[u8]) -> bool {
    ends_entry.get(1).is_some_and(|state| state & FINISHED == 0)
}

pub(super) fn has_memos(ends_entry: &[u8]) -> bool {
    ends_entry.get(2).is_some_and(|has| has & MEMOS != 0)
}

#[inline(always)]
fn id_of(state: u8, bytes: &[u8]) -> Id {
    match bytes.try_into() {
        Ok(uuid) if state & UUID != 0 => Id::Uuid(uuid),
        _ => Id::Text(str::from_utf8(bytes).expect("it was text").to_owned()),
    }
}

#[cold]
fn aborting(end: End, outcome: Outcome, rare: &mut Rare) -> State<Box<Reason>, Box<Owner>> {
    let reason = rare.1.take().unwrap_or_else(|| Reason::new(Cause::UnderWay, "it was dropped").into());
    State::Aborting(Abort { is_refund: end == End::Refunded, reason, bar: rare.2.take(), outcome })
}

#[inline(always)]
fn head_of(
    [flags, state]: [u8; 2],
    (begun, due): (u64, Option<u64>),
    witnessed: Option<Witnessed<String>>,
    rare: &mut Rare,
) -> Head {
    let outcome = OUTCOMES[usize::from(state >> 2 & 3)];
    Head {
        state: match ENDS[usize::from(state & 3)] {
            None => State::Preparing,
            Some(End::Committed) => State::Committing { is_proven: outcome == Outcome::Committed },
            Some(end) => aborting(end, outcome, rare),
        },
        begun,
        due,
        has_when: flags & WHEN != 0,
        is_early: flags & EARLY != 0,
        is_firm: flags & FIRM != 0,
        is_item: state & ITEM != 0,
        may_wait: flags & MAY_WAIT != 0,
        is_refused: flags & REFUSED != 0,
        witnessed,
    }
}

impl Try {
    /// The name of the link to a part's ledger.
    pub fn ledger(&self, part: usize) -> &str {
        str::from_utf8(self.ledger_bytes(part)).expect("it was text")
    }

    pub fn ledger_bytes(&self, part: usize) -> &[u8] {
        match &self.terms.source()[self.parcels[part].name.clone()] {
            [] => self.terms.parts[part].ledger.as_bytes(),
            name => name,
        }
    }

    /// Whether it has an end that it lacked as it was read.
    pub fn has_just_ended(&self) -> bool {
        self.end().is_some() && self.was_undecided
    }

    #[inline(always)]
    fn flags_and_state(&self, is_finished: bool) -> [u8; 2] {
        let bit = |flag: bool, bit: u8| if flag { bit } else { 0 };
        let flags = bit(self.has_reply, HAS_REPLY)
            | bit(self.is_refused, REFUSED)
            | bit(self.is_firm, FIRM)
            | bit(self.is_early, EARLY)
            | bit(self.has_when, WHEN)
            | bit(self.may_wait, MAY_WAIT)
            | bit(self.id_per_payer, PER_PAYER)
            | bit(self.witnessed.is_some(), WITNESSED);
        let state = self.end().map_or(0, |end| end as u8 + 1)
            | (self.life.outcome() as u8) << 2
            | bit(is_finished, FINISHED)
            | bit(matches!(self.id, Id::Uuid(_)), UUID)
            | bit(self.due.is_some(), DUE)
            | bit(self.is_item, ITEM);
        [flags, state]
    }

    /// `has_more` follows it.
    #[inline(always)]
    fn put_rare(&self, row: &mut Vec<u8>, has_more: bool) {
        if let Some(witnessed) = &self.witnessed {
            put_bytes(row, &pack(witnessed));
        }
        if has_more || self.when.is_some() || self.reason().is_some() || !self.timeline.is_empty() {
            append(row, &(self.when, self.reason(), self.bar(), &self.timeline));
        }
    }

    pub fn to_row(&self) -> Bytes {
        let (is_finished, mut row) = (self.is_finished(), Vec::with_capacity(1024));
        row.extend_from_slice(&self.flags_and_state(is_finished));
        put_bytes(&mut row, self.id.as_bytes());
        put_bytes(&mut row, self.terms.packed());
        put_count(&mut row, self.leg_count as usize);
        put_count(&mut row, self.parts().len());
        if !is_finished {
            row.extend_from_slice(&self.begun.to_le_bytes());
            row.extend_from_slice(&self.due.unwrap_or_default().to_le_bytes());
            for (part, it) in self.parts().iter().enumerate() {
                row.push(it.to_byte());
                put_bytes(&mut row, self.ledger_bytes(part));
                put_bytes(&mut row, &self.parcels[part].memo);
            }
            put_bytes(&mut row, &self.note);
            put_bytes(&mut row, &self.sealed);
        }
        let has_more = !self.applied.is_empty() || self.seat.is_some();
        self.put_rare(&mut row, has_more);
        if has_more {
            append(&mut row, &self.applied);
            self.seat.inspect(|seat| seat.put(&mut row));
        }
        row.into()
    }

    #[inline(always)]
    pub fn from_row(row: Bytes) -> Self {
        let mut from = Reader::new(&row, 0..row.len());
        let both @ [flags, state] = from.array();
        let id = id_of(state, &row[from.range()]);
        let (terms, leg_count, count) = (from.range(), from.count() as u32, from.count());
        let (mut times, mut note, mut sealed) = Default::default();
        let (mut parts, mut parcels) = (Vec::with_capacity(count), Vec::with_capacity(count));
        if state & FINISHED != 0 {
            parts.resize(count, Part::from_byte(DONE));
            parcels.resize(count, Parcel::default());
        } else {
            times = (from.word(), Some(from.word()).filter(|_| state & DUE != 0));
            for _ in 0..count {
                parts.push(Part::from_byte(from.byte()));
                parcels.push(Parcel { name: from.range(), memo: from.bytes() });
            }
            (note, sealed) = (from.bytes(), from.bytes());
        }
        let witnessed = (flags & WITNESSED != 0).then(|| unpack(&row[from.range()]));
        let (mut rare, applied) = (from.packed_or_default(), from.packed_or_default());
        let seat = (!from.is_at_end()).then(|| Seat::read(&mut from));
        let (head, stored_bytes) = (head_of(both, times, witnessed, &mut rare), row.len());
        Self {
            id,
            life: Attempt::resume(Fixed::within(Rc::new(row), terms), head, parts),
            leg_count,
            id_per_payer: flags & PER_PAYER != 0,
            parcels,
            note,
            sealed,
            timeline: rare.3,
            applied,
            when: rare.0,
            has_reply: flags & HAS_REPLY != 0,
            seat,
            home: Home::Apart,
            stored_bytes,
            was_undecided: state & 3 == 0,
        }
    }

    /// Whether its entries would have all of it.
    pub fn fits_entries(&self, origin: Origin) -> bool {
        !self.has_when && self.begun == origin.begun && self.sealed.is_empty()
    }

    pub fn memo_bytes(&self) -> usize {
        self.parcels.iter().map(|it| it.memo.len()).sum()
    }

    /// Only for a try that has just begun.
    pub fn put_terms_entry(&self, row: &mut Vec<u8>) {
        put_bytes(row, self.id.as_bytes());
        put_bytes(row, self.terms.packed());
        put_count(row, self.leg_count as usize);
        put_number(row, self.due.unwrap_or_default().wrapping_sub(self.begun));
        put_count(row, self.parcels.len());
        for Parcel { name, .. } in &self.parcels {
            put_count(row, name.start);
            put_count(row, name.len());
        }
    }

    pub fn put_ends_entry(&self, row: &mut Vec<u8>, origin: Origin) {
        let is_finished = self.is_finished();
        row.extend_from_slice(&self.flags_and_state(is_finished));
        row.push(u8::from(self.seat.is_some()) * SEAT + u8::from(self.memo_bytes() > 0) * MEMOS);
        self.seat.inspect(|seat| seat.put(row));
        if !is_finished {
            self.parts().iter().for_each(|it| row.push(it.to_byte()));
        }
        put_count(row, self.applied.len());
        for at in &self.applied {
            row.push((at.0 != 0).into());
            if at.0 != 0 {
                put_step(row, &mut { origin.submitted.0 }, at.0);
            }
        }
        self.put_rare(row, false);
    }

    #[inline(always)]
    pub fn from_entries(
        (row, entry): (&Rc<Bytes>, Range<usize>),
        ends: &[u8],
        (note, memos): (&[u8], &[u8]),
        (first, origin): (u64, Origin),
    ) -> Self {
        let stored_bytes = entry.len() + ends.len() + note.len() + memos.len();
        let mut memos = Reader::new(memos, 0..memos.len());
        let (mut fixed, mut from) = (Reader::new(row, entry), Reader::new(ends, 0..ends.len()));
        let both @ [flags, state] = from.array();
        let id = id_of(state, &row[fixed.range()]);
        let (terms, leg_count) = (fixed.range(), fixed.count() as u32);
        let due = Some(origin.begun.wrapping_add(fixed.number())).filter(|_| state & DUE != 0);
        let seat = (from.byte() & SEAT != 0).then(|| Seat::read(&mut from));
        let count = fixed.count();
        let (mut parts, mut parcels) = (Vec::with_capacity(count), Vec::with_capacity(count));
        for _ in 0..count {
            parts.push(Part::from_byte(if state & FINISHED != 0 { DONE } else { from.byte() }));
            let start = terms.start + fixed.count();
            let memo = if memos.is_at_end() { Bytes::new() } else { memos.bytes() };
            parcels.push(Parcel { name: start..start + fixed.count(), memo });
        }
        let applied = Vec::from_iter((0..from.count()).map(|_| match from.byte() {
            0 => Time(0),
            _ => Time(from.step(&mut { origin.submitted.0 })),
        }));
        let witnessed = (flags & WITNESSED != 0).then(|| unpack(&ends[from.range()]));
        let mut rare = from.packed_or_default();
        let head = head_of(both, (origin.begun, due), witnessed, &mut rare);
        Self {
            id,
            life: Attempt::resume(Fixed::within(row.clone(), terms), head, parts),
            leg_count,
            id_per_payer: flags & PER_PAYER != 0,
            parcels,
            note: if note.is_empty() { Bytes::new() } else { note.to_vec().into() },
            sealed: Bytes::new(),
            timeline: rare.3,
            applied,
            when: rare.0,
            has_reply: flags & HAS_REPLY != 0,
            seat,
            home: Home::Batch(first),
            stored_bytes,
            was_undecided: state & 3 == 0,
        }
    }
}

//! A try's row. Every settlement reads it twice and writes it three times, so what those cranks need is laid out by hand,
//! and can be had without unpacking the terms.
//!
//! ```text
//! row         flags, end and outcome, ID, terms, count of legs, count of parts, [unfinished], [witnessed], [rare], [applied]
//! unfinished  begun, due, (stage and duties, ledger, memo) for each part, note, sealed terms
//! rare        when, reason, bar and timeline, packed, if it has any
//! ```
//!
//! Counts are LEB128, and bytes and text begin with their length.

use std::ops::Range;

use vatkeep_sdk::prelude::*;
use vatkeep_settlement_core::escrow::{Abort, Attempt, Outcome, Part, Stage, State};

use super::attempt::{Head, Parcel, Try};
use crate::{
    Cause,
    cause::Reason,
    id::Id,
    packing::{Fixed, append, pack, unpack},
    wire::End,
};

/// A value is stored as its place in one of these.
pub(super) const ENDS: [Option<End>; 4] =
    [None, Some(End::Committed), Some(End::Refunded), Some(End::Dropped)];
const OUTCOMES: [Outcome; 3] = [Outcome::Pending, Outcome::Committed, Outcome::Refunded];

const _: () = assert!(End::Dropped as usize == 2 && Outcome::Refunded as usize == 2);

const FINISHED: u8 = 16;
const UUID: u8 = 32;
const DUE: u8 = 64;
const ITEM: u8 = 128;

fn put_count(row: &mut Vec<u8>, mut count: usize) {
    while count >= 0x80 {
        row.push(count as u8 | 0x80);
        count >>= 7;
    }
    row.push(count as u8);
}

#[inline(never)]
fn put_bytes(row: &mut Vec<u8>, bytes: &[u8]) {
    put_count(row, bytes.len());
    if !bytes.is_empty() {
        row.extend_from_slice(bytes);
    }
}

struct Reader<'a> {
    row: &'a [u8],
    at: usize,
}

impl<'a> Reader<'a> {
    #[inline(always)]
    fn array<const N: usize>(&mut self) -> [u8; N] {
        self.at += N;
        *self.row[..self.at].last_chunk().expect("it has just been passed")
    }

    fn count(&mut self) -> usize {
        match self.array() {
            [last @ ..0x80] => last.into(),
            [low] => usize::from(low & 0x7f) | self.count() << 7,
        }
    }

    fn range(&mut self) -> Range<usize> {
        let length = self.count();
        self.at += length;
        self.at - length..self.at
    }

    fn bytes(&mut self) -> Bytes {
        self.row[self.range()].to_vec().into()
    }

    fn moment(&mut self) -> u64 {
        u64::from_le_bytes(self.array())
    }

    fn rest(self) -> &'a [u8] {
        &self.row[self.at..]
    }
}

impl Try {
    /// What it was read from, if anything.
    fn row(&self) -> &[u8] {
        self.terms.row()
    }

    /// As it was read.
    pub fn stored_bytes(&self) -> usize {
        self.row().len()
    }

    /// The name of the link to a part's ledger.
    pub fn ledger(&self, part: usize) -> &str {
        str::from_utf8(self.ledger_bytes(part)).expect("it was text")
    }

    pub fn ledger_bytes(&self, part: usize) -> &[u8] {
        match &self.row()[self.parcels[part].name.clone()] {
            [] => self.terms.parts[part].ledger.as_bytes(),
            name => name,
        }
    }

    /// Whether it has an end that its row lacked.
    pub fn has_just_ended(&self) -> bool {
        self.end().is_some() && self.row().get(1).is_some_and(|state| state & 3 == 0)
    }

    pub fn to_row(&self) -> Bytes {
        let flags = [
            self.has_reply,
            self.is_refused,
            self.is_firm,
            self.is_early,
            self.has_when,
            self.may_wait,
            self.id_per_payer,
            self.witnessed.is_some(),
        ];
        let flags = flags.into_iter().rfold(0, |bits, flag| bits << 1 | u8::from(flag));
        let (is_finished, bit) = (self.is_finished(), |flag: bool, bit: u8| if flag { bit } else { 0 });
        let state = self.end().map_or(0, |end| end as u8 + 1)
            | (self.life.outcome() as u8) << 2
            | bit(is_finished, FINISHED)
            | bit(matches!(self.id, Id::Uuid(_)), UUID)
            | bit(self.due.is_some(), DUE)
            | bit(self.is_item, ITEM);
        let mut row = Vec::with_capacity(1024);
        row.extend_from_slice(&[flags, state]);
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
        if let Some(witnessed) = &self.witnessed {
            put_bytes(&mut row, &pack(witnessed));
        }
        let (reason, bar) = (self.reason(), self.bar());
        if self.when.is_some() || reason.is_some() || !self.timeline.is_empty() || !self.applied.is_empty() {
            append(&mut row, &(self.when, reason, bar, &self.timeline, &self.applied));
        }
        row.into()
    }

    pub fn from_row(row: Bytes) -> Self {
        let mut from = Reader { row: &row, at: 0 };
        let [flags, state] = from.array();
        let [has_reply, is_refused, is_firm, is_early, has_when, may_wait, id_per_payer, is_witnessed] =
            std::array::from_fn(|nth| flags >> nth & 1 == 1);
        let id = &row[from.range()];
        let id = match id.try_into() {
            Ok(uuid) if state & UUID != 0 => Id::Uuid(uuid),
            _ => Id::Text(str::from_utf8(id).expect("it was text").to_owned()),
        };
        let (terms, leg_count, count) = (from.range(), from.count() as u32, from.count());
        let (mut begun, mut due, mut note, mut sealed) = Default::default();
        let (mut parts, mut parcels) = (Vec::with_capacity(count), Vec::with_capacity(count));
        if state & FINISHED != 0 {
            parts.resize(count, Part { stage: Stage::Done, ..Part::default() });
            parcels.resize(count, Parcel::default());
        } else {
            (begun, due) = (from.moment(), Some(from.moment()).filter(|_| state & DUE != 0));
            for _ in 0..count {
                let [byte] = from.array();
                parts.push(Part::from_byte(byte));
                parcels.push(Parcel { name: from.range(), memo: from.bytes() });
            }
            (note, sealed) = (from.bytes(), from.bytes());
        }
        let witnessed = is_witnessed.then(|| unpack(&row[from.range()]));
        let ((when, reason, bar, timeline), rest) = match from.rest() {
            [] => Default::default(),
            rare => postcard::take_from_bytes(rare).expect("this vat packed it"),
        };
        let applied = if rest.is_empty() { Vec::new() } else { unpack(rest) };
        let (is_item, outcome) = (state & ITEM != 0, OUTCOMES[usize::from(state >> 2 & 3)]);
        let state = match ENDS[usize::from(state & 3)] {
            None => State::Preparing,
            Some(End::Committed) => State::Committing { is_proven: outcome == Outcome::Committed },
            Some(end) => {
                let reason =
                    Option::unwrap_or_else(reason, || Reason::new(Cause::UnderWay, "it was dropped").into());
                State::Aborting(Abort { is_refund: end == End::Refunded, reason, bar, outcome })
            }
        };
        let head =
            Head { state, begun, due, has_when, is_early, is_firm, is_item, may_wait, is_refused, witnessed };
        Self {
            id,
            life: Attempt::resume(Fixed::within(row, terms), head, parts),
            leg_count,
            id_per_payer,
            parcels,
            note,
            sealed,
            timeline,
            applied,
            when,
            has_reply,
        }
    }
}

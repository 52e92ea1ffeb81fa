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

use super::{
    Outcome,
    attempt::{Progress, Stage, Try},
    beside::Duties,
};
use crate::{
    id::Id,
    packing::{Fixed, append, pack, unpack},
    wire::End,
};

/// A value is stored as its place in one of these.
pub(super) const ENDS: [Option<End>; 4] =
    [None, Some(End::Committed), Some(End::Refunded), Some(End::Dropped)];
const OUTCOMES: [Outcome; 3] = [Outcome::Pending, Outcome::Committed, Outcome::Refunded];
const STAGES: [Stage; 8] = [
    Stage::Asked,
    Stage::Held,
    Stage::Absent,
    Stage::Unknown,
    Stage::Recalled,
    Stage::Done,
    Stage::Unmarked,
    Stage::Revived,
];

const _: () =
    assert!(End::Dropped as usize == 2 && Outcome::Refunded as usize == 2 && Stage::Done as usize == 5);

const SENT: u8 = 8;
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

    fn moment(&mut self) -> Moment {
        Moment(u64::from_le_bytes(self.array()))
    }

    fn rest(self) -> &'a [u8] {
        &self.row[self.at..]
    }
}

impl Try {
    /// The name of the link to a part's ledger.
    pub fn ledger(&self, part: usize) -> &str {
        match &self.row[self.progress[part].name.clone()] {
            [] => &self.terms.parts[part].ledger,
            name => str::from_utf8(name).expect("it was text"),
        }
    }

    /// Whether it has an end that its row lacked.
    pub fn has_just_ended(&self) -> bool {
        self.end.is_some() && self.row.get(1).is_some_and(|state| state & 3 == 0)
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
        let state = self.end.map_or(0, |end| end as u8 + 1)
            | (self.outcome as u8) << 2
            | bit(is_finished, FINISHED)
            | bit(matches!(self.id, Id::Uuid(_)), UUID)
            | bit(self.due.is_some(), DUE)
            | bit(self.is_item, ITEM);
        let mut row = Vec::with_capacity(1024);
        row.extend_from_slice(&[flags, state]);
        put_bytes(&mut row, self.id.as_bytes());
        put_bytes(&mut row, self.terms.packed());
        put_count(&mut row, self.leg_count as usize);
        put_count(&mut row, self.progress.len());
        if !is_finished {
            row.extend_from_slice(&self.begun.0.to_le_bytes());
            row.extend_from_slice(&self.due.unwrap_or_default().0.to_le_bytes());
            for (part, it) in self.progress.iter().enumerate() {
                row.push(it.stage as u8 | bit(it.is_sent, SENT) | it.duties.to_bits());
                put_bytes(&mut row, self.ledger(part).as_bytes());
                put_bytes(&mut row, &it.memo);
            }
            put_bytes(&mut row, &self.note);
            put_bytes(&mut row, &self.sealed);
        }
        if let Some(witnessed) = &self.witnessed {
            put_bytes(&mut row, &pack(witnessed));
        }
        if self.when.is_some()
            || self.reason.is_some()
            || self.bar.is_some()
            || !self.timeline.is_empty()
            || !self.applied.is_empty()
        {
            append(&mut row, &(self.when, &self.reason, &self.bar, &self.timeline, &self.applied));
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
        let (terms, leg_count, parts) = (Fixed::of_packed(from.bytes()), from.count() as u32, from.count());
        let (mut begun, mut due, mut note, mut sealed) = Default::default();
        let mut progress = Vec::with_capacity(parts);
        if state & FINISHED != 0 {
            progress.resize_with(parts, || Progress { stage: Stage::Done, ..Progress::default() });
        } else {
            (begun, due) = (from.moment(), Some(from.moment()).filter(|_| state & DUE != 0));
            for _ in 0..parts {
                let [byte] = from.array();
                let (stage, is_sent) = (STAGES[usize::from(byte % SENT)], byte & SENT != 0);
                progress.push(Progress {
                    stage,
                    is_sent,
                    duties: Duties::from_bits(byte),
                    name: from.range(),
                    memo: from.bytes(),
                });
            }
            (note, sealed) = (from.bytes(), from.bytes());
        }
        let witnessed = is_witnessed.then(|| unpack(&row[from.range()]));
        let ((when, reason, bar, timeline), rest) = match from.rest() {
            [] => Default::default(),
            rare => postcard::take_from_bytes(rare).expect("this vat packed it"),
        };
        let applied = if rest.is_empty() { Vec::new() } else { unpack(rest) };
        let (end, outcome) = (ENDS[usize::from(state & 3)], OUTCOMES[usize::from(state >> 2 & 3)]);
        Self {
            id,
            terms,
            leg_count,
            is_early,
            has_when,
            progress,
            note,
            sealed,
            when,
            begun,
            due,
            end,
            reason,
            bar,
            timeline,
            applied,
            outcome,
            has_reply,
            is_refused,
            is_firm,
            may_wait,
            id_per_payer,
            is_item: state & ITEM != 0,
            witnessed,
            row,
        }
    }
}

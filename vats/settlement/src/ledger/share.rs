//! A [`Share`] as its escrow packed it. The ledger stores those bytes, and unpacks only what it needs.

use std::collections::BTreeSet;

use vatkeep_sdk::prelude::*;

use crate::{
    MAX_NAME_BYTES,
    id::{Id, check_id},
    packing::{pack, unpack},
    wire::{End, Item, ItemOf, MAX_LEGS, MAX_REFERENCE_BYTES, Move, Share},
};

const MAX_SEALED_BYTES: usize = 256 << 10;

/// Reads what [`pack`] writes, in a fraction of its library's time, and no longer form of a number.
#[derive(Clone, Copy)]
pub(super) struct Unread<'a>(pub &'a [u8]);

impl<'a> Unread<'a> {
    #[inline(always)]
    fn byte(&mut self) -> Option<u8> {
        self.0.split_off_first().copied()
    }

    #[inline(always)]
    fn flag(&mut self) -> Option<bool> {
        self.byte().filter(|byte| *byte < 2).map(|byte| byte == 1)
    }

    #[inline(always)]
    fn optional<T>(&mut self, read: impl FnOnce(&mut Self) -> Option<T>) -> Option<Option<T>> {
        if self.flag()? { read(self).map(Some) } else { Some(None) }
    }

    #[inline(always)]
    pub fn number(&mut self) -> Option<u64> {
        let mut byte = self.byte()?;
        if byte < 0x80 {
            return Some(byte.into());
        }
        let (mut number, mut shift) = (u64::from(byte & 0x7f), 0u32);
        while byte >= 0x80 && shift < 63 {
            (byte, shift) = (self.byte()?, shift.wrapping_add(7));
            number |= u64::from(byte & 0x7f).wrapping_shl(shift);
        }
        (byte > 0 && (shift < 63 || byte == 1)).then_some(number)
    }

    #[inline(always)]
    fn count(&mut self) -> Option<u32> {
        self.number()?.try_into().ok()
    }

    #[inline(always)]
    pub fn amount(&mut self) -> Option<i64> {
        self.number().map(|it| (it >> 1 ^ (it & 1).wrapping_neg()).cast_signed())
    }

    #[inline(always)]
    fn bytes(&mut self) -> Option<&'a [u8]> {
        let len = self.count()? as usize;
        self.0.split_off(..len)
    }

    #[inline(always)]
    pub fn shown(&mut self) -> Option<Shown<'a>> {
        let id = match (self.flag()?, self.bytes()?) {
            (false, uuid) => Id::Uuid(uuid.try_into().ok()?),
            (true, text) => Id::Text(str::from_utf8(text).ok()?.to_owned()),
        };
        let count = self.count()? as usize;
        let mut moves = Vec::with_capacity(count.min(MAX_LEGS));
        for _ in 0..count {
            moves.push(Move { leg: self.count()?, account: self.number()?, amount: self.amount()? });
        }
        let side = |rest: &mut Self| Some((rest.bytes()?, rest.number()?));
        let (leg_count, named) = (self.count()?, self.optional(Self::bytes)?);
        let (payer, payee) = (self.optional(side)?, self.optional(side)?);
        Some(Shown { id, moves, leg_count, named, payer, payee, reference: self.optional(Self::bytes)? })
    }

    /// One that is new and past a limit is read all the same, and leaves a `refusal`.
    #[inline(never)]
    fn share(&mut self, refusal: Option<&mut Option<Error>>) -> Option<PackedShare> {
        let mut rest = *self;
        let shown = rest.shown()?;
        let (shown_bytes, sealed) = (self.0.len() - rest.0.len(), rest.bytes()?);
        if let Some(refusal) = refusal
            && let Err(error) = shown.check(sealed.len())
        {
            refusal.get_or_insert(error);
        }
        let bytes = self.0.split_off(..self.0.len() - rest.0.len())?.to_vec();
        Some(PackedShare { id: shown.id, moves: shown.moves, bytes, shown_bytes })
    }

    #[inline(always)]
    fn item(&mut self, refusal: &mut Option<Error>) -> Option<ItemOf<'a, PackedShare>> {
        let start = self.0;
        Some(match self.byte()? {
            0 => ItemOf::Reserve {
                number: self.number()?,
                share: self.share(Some(refusal))?,
                timeout_ms: self.optional(Self::number)?,
                is_firm: self.flag()?,
                may_wait: self.flag()?,
                memo: self.bytes()?,
            },
            1 => ItemOf::End {
                number: self.number()?,
                end: *[End::Committed, End::Refunded, End::Dropped].get(usize::from(self.byte()?))?,
                tag: self.0.split_off(..8)?.try_into().ok()?,
                share: self.optional(|rest| rest.share(Some(refusal)))?,
                note: self.bytes()?,
            },
            _ => {
                let (Item::Recall { owner, id, leg_count, terms }, rest) =
                    postcard::take_from_bytes(start).ok()?
                else {
                    return None;
                };
                self.0 = rest;
                ItemOf::Recall { owner, id, leg_count, terms }
            }
        })
    }
}

/// All of a share but its sealed terms, which is what its lines show.
pub(super) struct Shown<'a> {
    pub id: Id,
    pub moves: Vec<Move>,
    pub leg_count: u32,
    pub named: Option<&'a [u8]>,
    pub payer: Option<(&'a [u8], u64)>,
    pub payee: Option<(&'a [u8], u64)>,
    pub reference: Option<&'a [u8]>,
}

impl Shown<'_> {
    /// No honest escrow sends more, and a page of lines must fit in a message.
    #[inline(always)]
    fn check(&self, sealed_bytes: usize) -> Result<()> {
        if let Id::Text(text) = &self.id {
            check_id(text)?;
        }
        let is_text =
            |text: &[u8], most| text.len() <= most && (text.is_ascii() || str::from_utf8(text).is_ok());
        let fits = (1..=MAX_LEGS).contains(&self.moves.len())
            && sealed_bytes <= MAX_SEALED_BYTES
            && self.reference.is_none_or(|text| is_text(text, MAX_REFERENCE_BYTES))
            && self.named.is_none_or(|name| is_text(name, MAX_NAME_BYTES))
            && self.payer.is_none_or(|(ledger, _)| is_text(ledger, MAX_NAME_BYTES))
            && self.payee.is_none_or(|(ledger, _)| is_text(ledger, MAX_NAME_BYTES));
        ensure!(fits, "a try of the batch is past a limit");
        Ok(())
    }
}

pub(super) struct PackedShare {
    pub id: Id,
    pub moves: Vec<Move>,
    bytes: Vec<u8>,
    shown_bytes: usize,
}

impl PackedShare {
    /// From the start of what this vat has stored.
    #[inline(always)]
    pub fn take_stored(bytes: &mut &[u8]) -> Self {
        let mut rest = Unread(bytes);
        let share = rest.share(None).expect("this vat packed it");
        *bytes = rest.0;
        share
    }

    /// Fails if it is past a limit.
    pub fn of(share: &Share) -> Result<Self> {
        let mut refusal = None;
        let share = Unread(&pack(share)).share(Some(&mut refusal)).expect("this vat packed it");
        refusal.map_or(Ok(share), Err)
    }

    pub fn debits(&self) -> impl Iterator<Item = &Move> {
        self.moves.iter().filter(|it| it.amount < 0)
    }

    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Its [`Shown`].
    pub fn shown_bytes(&self) -> &[u8] {
        &self.bytes[..self.shown_bytes]
    }

    /// At all its ledgers.
    pub fn leg_count(&self) -> u32 {
        Unread(&self.bytes).shown().expect("it has been read").leg_count
    }

    pub fn whole(&self) -> Share {
        unpack(&self.bytes)
    }
}

/// The bytes of some IDs, so that a search need unpack no other ID's share.
pub(super) struct PackedIds(BTreeSet<Vec<u8>>);

impl PackedIds {
    pub fn of(ids: impl Iterator<Item = Id>) -> Self {
        Self(ids.map(|id| id.as_bytes().to_vec()).collect())
    }

    /// Whether a stored share may have one of them.
    pub fn begin(&self, share: &[u8]) -> bool {
        Unread(&share[1..]).bytes().is_some_and(|id| self.0.contains(id))
    }
}

/// As [`crate::wire::items`], which cannot tell where a share's bytes are.
pub(super) fn items(batch: &[u8]) -> Result<Vec<ItemOf<'_, PackedShare>>> {
    let (mut items, mut rest, mut refusal) = (Vec::new(), Unread(batch), None);
    while !rest.0.is_empty() {
        items.push(rest.item(&mut refusal).ok_or("the batch cannot be read")?);
    }
    refusal.map_or(Ok(items), Err)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Side, packing::append, wire::Owner};

    #[test]
    fn items_are_read_as_they_were_packed_and_no_part_of_one_is_taken_for_a_whole() {
        let side = |ledger: &str| Some(Side { ledger: ledger.into(), account: 1 << 40 });
        let share = || Share {
            id: Id::of("née"),
            moves: vec![Move { leg: 300, account: 7, amount: -5 }; 2],
            leg_count: 400,
            named: Some("süd".into()),
            payer: side("north"),
            payee: side("south"),
            reference: Some("rent".into()),
            sealed: vec![9; 200].into(),
        };
        for number in [0, 127, 128, 1 << 32, 1 << 56, (1 << 63) - 1, 1 << 63, u64::MAX] {
            assert_eq!(Unread(&pack(&number)).number(), Some(number));
            assert_eq!(Unread(&pack(&number.cast_signed())).amount(), Some(number.cast_signed()));
        }
        for bad in [&[0x80, 0][..], &[0xff; 11], &[[0xff; 9].as_slice(), &[2]].concat()] {
            assert_eq!(Unread(bad).number(), None);
        }
        for end in [End::Committed, End::Refunded, End::Dropped] {
            let packed = pack(&Item::End { number: 1, end, tag: [0; 8], share: None, note: &[] });
            assert!(matches!(items(&packed).unwrap()[..], [ItemOf::End { end: read, .. }] if read == end));
        }
        let end =
            |share| ItemOf::End { number: 1 << 50, end: End::Refunded, tag: [200; 8], share, note: b"note" };
        for item in [
            ItemOf::Reserve {
                number: 9,
                share: share(),
                timeout_ms: Some(500),
                is_firm: true,
                may_wait: false,
                memo: b"memo",
            },
            end(None),
            end(Some(share())),
            ItemOf::Recall { owner: Owner::default(), id: Id::of("x"), leg_count: 2, terms: vec![(1, -1)] },
        ] {
            let (packed, mut again) = (pack(&item), Vec::new());
            for item in items(&packed.repeat(2)).unwrap() {
                let item = match item {
                    ItemOf::Reserve { number, share, timeout_ms, is_firm, may_wait, memo } => {
                        ItemOf::Reserve { number, share: share.whole(), timeout_ms, is_firm, may_wait, memo }
                    }
                    ItemOf::End { number, end, tag, share, note } => {
                        ItemOf::End { number, end, tag, share: share.map(|it| it.whole()), note }
                    }
                    ItemOf::Recall { owner, id, leg_count, terms } => {
                        ItemOf::Recall { owner, id, leg_count, terms }
                    }
                };
                append(&mut again, &item);
            }
            assert_eq!(again, packed.repeat(2));
            assert!((1..packed.len()).all(|len| items(&packed[..len]).is_err()));
        }
    }
}

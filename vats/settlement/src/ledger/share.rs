//! A [`Share`] as its escrow packed it. The ledger stores those bytes, and unpacks only what it needs.

use serde::Deserialize;
use vatkeep_sdk::prelude::*;

use crate::{
    MAX_NAME_BYTES,
    id::{Id, check_id},
    packing::{pack, unpack},
    wire::{ItemOf, MAX_LEGS, MAX_REFERENCE_BYTES, Move, Share},
};

const MAX_SEALED_BYTES: usize = 256 << 10;

/// All of a share but its sealed terms, which is what its lines show.
#[derive(Deserialize)]
pub(super) struct Shown<'a> {
    #[serde(with = "crate::id::Packed")]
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
            && [self.payer, self.payee].iter().flatten().all(|(ledger, _)| is_text(ledger, MAX_NAME_BYTES));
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

#[inline(always)]
fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Result<T> {
    #[cold]
    fn unreadable(error: postcard::Error) -> Error {
        format!("the batch cannot be read: {error}").into()
    }
    let value;
    (value, *bytes) = postcard::take_from_bytes(bytes).map_err(unreadable)?;
    Ok(value)
}

impl PackedShare {
    #[inline(never)]
    fn take(bytes: &mut &[u8], is_new: bool) -> Result<Self> {
        let (start, shown) = (*bytes, take::<Shown>(bytes)?);
        let (shown_bytes, sealed) = (start.len() - bytes.len(), take::<&[u8]>(bytes)?);
        if is_new {
            shown.check(sealed.len())?;
        }
        Ok(Self {
            id: shown.id,
            moves: shown.moves,
            bytes: start[..start.len() - bytes.len()].to_vec(),
            shown_bytes,
        })
    }

    /// From the start of what this vat has stored.
    pub fn take_stored(bytes: &mut &[u8]) -> Self {
        Self::take(bytes, false).expect("this vat packed it")
    }

    /// Fails if it is past a limit.
    pub fn of(share: &Share) -> Result<Self> {
        Self::take(&mut &pack(share)[..], true)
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

    pub fn whole(&self) -> Share {
        unpack(&self.bytes)
    }
}

/// As [`crate::wire::items`], which cannot tell where a share's bytes are.
pub(super) fn items(mut batch: &[u8]) -> Result<Vec<ItemOf<'_, PackedShare>>> {
    let (mut items, batch) = (Vec::new(), &mut batch);
    while let Some(kind) = batch.first() {
        items.push(match kind {
            0 => {
                let ((_, number), share) = (take::<(u8, _)>(batch)?, PackedShare::take(batch, true)?);
                let (timeout_ms, is_firm, may_wait, memo) = take(batch)?;
                ItemOf::Reserve { number, share, timeout_ms, is_firm, may_wait, memo }
            }
            1 => {
                let (_, number, end, tag, has_share) = take::<(u8, _, _, _, bool)>(batch)?;
                let share = has_share.then(|| PackedShare::take(batch, true)).transpose()?;
                ItemOf::End { number, end, tag, share, note: take(batch)? }
            }
            _ => match take::<ItemOf<()>>(batch)? {
                ItemOf::Recall { owner, id, leg_count, terms } => {
                    ItemOf::Recall { owner, id, leg_count, terms }
                }
                _ => bail!("the batch cannot be read: an item's kind is not in its shortest form"),
            },
        });
    }
    Ok(items)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        Side,
        packing::append,
        wire::{End, Owner},
    };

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

//! One form for all the ways in which JSON libraries spell the same arguments. A repeat is told by its digest.
//!
//! Maps are sorted, their integer keys are text, a whole float is an integer, and a reference is its token and not its
//! place. No vat sees this form: a call runs with the arguments of its first try.

use std::ops::Range;

use ciborium_ll::{Decoder, Encoder, Header};
use smallvec::SmallVec;
use vatkeep_wire::Token;

use crate::ClientValue;

/// Deeper than the gateway allows.
const MAX_DEPTH: usize = 128;
/// How `{"$ref": place}` begins.
const REFERENCE: &[u8] = b"\xa1\x64$ref";
/// How a string of 16 bytes begins.
const TOKEN_HEAD: u8 = 0x50;
/// The first bytes of texts of 0 to 23 bytes.
const SHORT_TEXTS: Range<u8> = 0x60..0x78;
/// The floats that are within the range of the gateway's integers.
const INTEGERS: Range<f64> = i128::MIN as f64..u128::MAX as f64;
/// The tags of integers past 64 bits.
const BIG_POSITIVE: u64 = 2;
const BIG_NEGATIVE: u64 = 3;

/// `None` for what no gateway writes, which has only the one spelling.
pub(crate) fn canonical(args: &ClientValue) -> Option<ClientValue> {
    copy(args, INTEGERS)
}

/// The form of the digests that version 0.6 stored, in which a float from 2^53 on stayed one.
pub(crate) fn canonical_in_0_6(args: &ClientValue) -> Option<ClientValue> {
    let limit = (1u64 << f64::MANTISSA_DIGITS) as f64;
    copy(args, 1.0 - limit..limit)
}

fn copy(args: &ClientValue, integers: Range<f64>) -> Option<ClientValue> {
    let out = Vec::with_capacity(2 * args.body.len() + size_of_val(&args.refs[..]));
    let mut copier = Copier { rest: &args.body, refs: &args.refs, refs_seen: 0, integers, out };
    copier.value(0)?;
    let is_whole = copier.rest.is_empty() && copier.refs_seen == args.refs.len();
    is_whole.then_some(ClientValue { body: copier.out, refs: Vec::new() })
}

struct Copier<'a> {
    rest: &'a [u8],
    refs: &'a [Token],
    refs_seen: usize,
    integers: Range<f64>,
    out: Vec<u8>,
}

impl Copier<'_> {
    fn pull(&mut self) -> Option<Header> {
        Decoder::from(&mut self.rest).pull().ok()
    }

    /// Copies a text whose length is in its first byte. Most items are such, and have only that spelling.
    #[inline]
    fn short_text(&mut self, depth: usize) -> Option<()> {
        let head = self.rest.first().filter(|head| SHORT_TEXTS.contains(head) && depth < MAX_DEPTH)?;
        self.out.extend(self.rest.split_off(..=usize::from(head - SHORT_TEXTS.start))?);
        Some(())
    }

    /// Copies the head of anything but a float, a tag or a simple value, if it has its shortest form, as the gateway's do.
    #[inline]
    fn copy_head(&mut self) -> Option<Header> {
        let (&first, rest) = self.rest.split_first()?;
        let (number, width) = match first & 31 {
            small @ 0..24 => (small.into(), 0),
            info @ 24..28 => {
                let width = 1 << (info - 24);
                let number = rest.get(..width)?.iter().fold(0, |sum, &byte| sum << 8 | u64::from(byte));
                (number >= 24 && number >> (4 * width) > 0).then_some((number, width))?
            }
            _ => return None,
        };
        let length = Some(usize::try_from(number).ok()?);
        let header = match first >> 5 {
            0 => Header::Positive(number),
            1 => Header::Negative(number),
            2 => Header::Bytes(length),
            3 => Header::Text(length),
            4 => Header::Array(length),
            5 => Header::Map(length),
            _ => return None,
        };
        self.out.extend_from_slice(self.rest.split_off(..=width)?);
        Some(header)
    }

    fn push(&mut self, header: Header) -> Option<()> {
        Encoder::from(&mut self.out).push(header).ok()
    }

    fn value(&mut self, depth: usize) -> Option<()> {
        if self.short_text(depth).is_some() {
            return Some(());
        }
        if let Some(rest) = self.rest.strip_prefix(REFERENCE) {
            self.rest = rest;
            return self.reference();
        }
        (depth < MAX_DEPTH).then_some(())?;
        if let Some(header) = self.copy_head() {
            return self.contents(header, depth);
        }
        let header = self.pull()?;
        if let Header::Float(whole) = header
            && whole.fract() == 0.0
            && self.integers.contains(&whole)
            // No integer has the sign of `-0.0`.
            && whole.to_bits() != (-0.0f64).to_bits()
        {
            return self.integer(whole);
        }
        self.push(header)?;
        self.contents(header, depth)
    }

    #[inline]
    fn contents(&mut self, header: Header, depth: usize) -> Option<()> {
        match header {
            Header::Bytes(length) | Header::Text(length) => self.out.extend(self.rest.split_off(..length?)?),
            Header::Array(length) => (0..length?).try_for_each(|_| self.value(depth + 1))?,
            Header::Map(length) => self.entries(length?, depth + 1)?,
            Header::Tag(_) => self.value(depth + 1)?,
            _ => {}
        }
        Some(())
    }

    /// As the gateway writes it.
    fn integer(&mut self, whole: f64) -> Option<()> {
        let (is_negative, size) = (whole < 0.0, whole.abs() as u128);
        let number = size - u128::from(is_negative);
        if let Ok(short) = number.try_into() {
            return self.push(if is_negative { Header::Negative(short) } else { Header::Positive(short) });
        }
        self.push(Header::Tag(if is_negative { BIG_NEGATIVE } else { BIG_POSITIVE }))?;
        Encoder::from(&mut self.out)
            .bytes(&number.to_be_bytes()[number.leading_zeros() as usize / 8..], None)
            .ok()
    }

    fn reference(&mut self) -> Option<()> {
        match self.rest {
            [place @ 0..24, rest @ ..] if usize::from(*place) == self.refs_seen => self.rest = rest,
            _ => _ = self.pull().filter(|place| *place == Header::Positive(self.refs_seen as u64))?,
        }
        let token = self.refs.get(self.refs_seen)?;
        self.refs_seen += 1;
        self.out.extend(REFERENCE);
        self.out.push(TOKEN_HEAD);
        self.out.extend(token.0);
        Some(())
    }

    fn key(&mut self, depth: usize) -> Option<()> {
        if self.short_text(depth).is_some() {
            return Some(());
        }
        let before = self.rest;
        let number = match self.pull()? {
            Header::Positive(number) => i128::from(number),
            Header::Negative(number) => -1 - i128::from(number),
            _ => {
                self.rest = before;
                return self.value(depth);
            }
        };
        Encoder::from(&mut self.out).text(&number.to_string(), None).ok()
    }

    /// Equal keys keep their order, since that decides which a vat takes.
    fn entries(&mut self, count: usize, depth: usize) -> Option<()> {
        let start = self.out.len();
        let mut entries = SmallVec::<[(Range<usize>, usize); 8]>::new();
        for _ in 0..count {
            let key_start = self.out.len();
            self.key(depth)?;
            let key = key_start..self.out.len();
            self.value(depth)?;
            entries.push((key, self.out.len()));
        }
        if entries.is_sorted_by_key(|(key, _)| &self.out[key.clone()]) {
            return Some(());
        }
        entries.sort_by_key(|(key, _)| &self.out[key.clone()]);
        let unsorted = start..self.out.len();
        entries.into_iter().for_each(|(key, end)| self.out.extend_from_within(key.start..end));
        self.out.drain(unsorted);
        Some(())
    }
}

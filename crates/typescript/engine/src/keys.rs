//! Map keys, as bytes that sort the way the keys do. Each part is a tag and then bytes that are no other's prefix. This
//! encoding is stored: it must never change.

use vatkeep_abi::{MAX_KEY_BYTES, Value, ValueBuf};

use crate::cbor::{Integer, Item};
use crate::js::{Js, Kind};
use crate::misfit::{Misfit, Step, Why};
use crate::program::{Type, TypeId};
use crate::read::{self, Reader, Rules};
use crate::vat::type_of;
use crate::write::{self, Form};

const FALSE: u8 = 1;
const TRUE: u8 = 2;
const NUMBER: u8 = 3;
const TEXT: u8 = 4;
const BYTES: u8 = 5;
const REF: u8 = 6;
/// A `bigint`'s tag is this plus its count of bytes, or for a negative one, less one and that count.
const BIG: u8 = 64;
/// Text and bytes end with a zero, and have this after each zero of their own. It is above every tag.
const ESCAPE: u8 = 0xff;
const SIGN: u64 = 1 << 63;

pub fn encode(key: Js, of: TypeId, may_be_prefix: bool) -> Result<ValueBuf, Misfit> {
    let (mut out, mut text_bytes) = (ValueBuf::default(), 0);
    match (type_of(of), key.kind()) {
        (Type::List { items, .. }, Kind::Array)
            if key.items().len() == items.len() || may_be_prefix && key.items().len() < items.len() =>
        {
            let is_reference = |&of: &TypeId| matches!(type_of(of), Type::Ref(_) | Type::Own(_));
            if key.items().len() > 0 && items[key.items().len()..].iter().any(is_reference) {
                return Err(Why::Other("lacks the reference, which the map is sorted by first").into());
            }
            for (index, (part, &of)) in key.items().zip(items).enumerate() {
                text_bytes += put(&mut out, part, of).map_err(|error| error.within(Step::Item(index)))?;
            }
        }
        _ => text_bytes = put(&mut out, key, of)?,
    }
    if text_bytes > MAX_KEY_BYTES { Err(Why::Other("has over 1,024 bytes of text").into()) } else { Ok(out) }
}

/// Returns how many bytes of text it had.
fn put(key: &mut ValueBuf, part: Js, of: TypeId) -> Result<usize, Misfit> {
    let (written, out) = (write::write(part, Form::Stored)?, &mut key.body);
    Reader::of_written(written, Rules::Exact).fit(of, 0)?;
    match Reader::new(written, Rules::Exact).item()? {
        Item::Boolean(is_true) => out.push(if is_true { TRUE } else { FALSE }),
        Item::Integer(integer) => put_number(out, integer.number().expect("it was a number")),
        Item::Float(number) => put_number(out, number),
        Item::Big(Integer { is_negative, size }) => {
            let digits = &size.to_be_bytes()[size.leading_zeros() as usize / 8..];
            out.push(if is_negative { BIG - 1 - digits.len() as u8 } else { BIG + digits.len() as u8 });
            out.extend(digits.iter().map(|&digit| if is_negative { !digit } else { digit }));
        }
        Item::Text(text) => return Ok(put_run(out, TEXT, text.as_bytes())),
        Item::Bytes(bytes) => return Ok(put_run(out, BYTES, bytes)),
        Item::Ref(handle) => {
            out.push(REF);
            key.refs.push(handle);
        }
        _ => unreachable!("the builder allows no other key"),
    }
    Ok(0)
}

fn put_number(out: &mut Vec<u8>, number: f64) {
    out.push(NUMBER);
    out.extend((if number < 0.0 { !number.to_bits() } else { number.to_bits() | SIGN }).to_be_bytes());
}

fn put_run(out: &mut Vec<u8>, tag: u8, bytes: &[u8]) -> usize {
    out.reserve(bytes.len() + 3);
    out.push(tag);
    for piece in bytes.split(|&byte| byte == 0) {
        out.extend_from_slice(piece);
        out.extend([0, ESCAPE]);
    }
    out.pop();
    bytes.len()
}

pub fn decode(mut key: Value<'_>, of: TypeId) -> Js {
    let mut part = |of| take(&mut key, of).expect("a stored key is of its map's key type");
    noted(match type_of(of) {
        Type::List { items, .. } => Js::array(&items.iter().copied().map(part).collect::<Vec<_>>()),
        _ => part(of),
    })
}

fn take(key: &mut Value<'_>, of: TypeId) -> Option<Js> {
    let mut run = Vec::new();
    let item = match *key.body.split_off_first()? {
        tag @ (FALSE | TRUE) => Item::Boolean(tag == TRUE),
        NUMBER => {
            let bits = u64::from_be_bytes(key.body.split_off(..8)?.try_into().ok()?);
            Item::Float(f64::from_bits(if bits & SIGN == 0 { !bits } else { bits ^ SIGN }))
        }
        tag @ (TEXT | BYTES) => {
            while let [byte @ 1..=u8::MAX, rest @ ..] | [byte @ 0, ESCAPE, rest @ ..] = key.body {
                run.push(*byte);
                key.body = rest;
            }
            key.body.split_off_first()?;
            if tag == TEXT { Item::Text(vatkeep_guest::text(&run)?) } else { Item::Bytes(&run) }
        }
        REF => Item::Ref(*key.refs.first()?),
        tag => {
            let is_negative = tag < BIG;
            let digits =
                key.body.split_off(..usize::from(if is_negative { BIG - 1 - tag } else { tag - BIG }))?;
            let digits = digits.iter().map(|&digit| if is_negative { !digit } else { digit });
            Item::Big(Integer {
                is_negative,
                size: digits.fold(0, |sum, digit| sum << 8 | u128::from(digit)),
            })
        }
    };
    Some(noted(read::plain(item, of)))
}

fn noted(made: Js) -> Js {
    if made.is_object() {
        crate::identity::note_copy(made);
    }
    made
}

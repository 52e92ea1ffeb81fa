//! CBOR, an item at a time, in the shapes that the Rust SDK and the gateway use.

use vatkeep_abi::{Handle, REF_BODY, REF_KEY, Value, ValueBuf};

const UNSIGNED: u8 = 0x00;
const NEGATIVE: u8 = 0x20;
const BYTES: u8 = 0x40;
const TEXT: u8 = 0x60;
const LIST: u8 = 0x80;
const MAP: u8 = 0xa0;
const TAG: u8 = 0xc0;
const BIG_UNSIGNED: u8 = 0xc2;
const BIG_NEGATIVE: u8 = 0xc3;
const FALSE: u8 = 0xf4;
const TRUE: u8 = 0xf5;
const NULL: u8 = 0xf6;
const UNDEFINED: u8 = 0xf7;
const FLOAT_16: u8 = 0xf9;
const FLOAT_32: u8 = 0xfa;
const FLOAT_64: u8 = 0xfb;
const BREAK: u8 = 0xff;
const UNSTATED_LENGTH: u8 = 0x1f;
/// A stored value that has been through `n` migrations has this tag plus `n`.
const VERSION_TAGS: u64 = 1000;
/// A reference, up to its number.
const REF_PREFIX: &[u8; 6] = REF_BODY.first_chunk().unwrap();

pub const MAX_SAFE_INTEGER: u64 = (1 << 53) - 1;

/// `size`, or if it is negative, `-1 - size`.
#[derive(Clone, Copy, PartialEq)]
pub struct Integer {
    pub is_negative: bool,
    pub size: u128,
}

impl Integer {
    pub fn of(number: i128) -> Self {
        Self { is_negative: number < 0, size: (if number < 0 { !number } else { number }) as u128 }
    }

    /// `None` if a `number` could lose a digit.
    pub fn number(self) -> Option<f64> {
        let size = u64::try_from(self.size).ok()?.checked_add(self.is_negative.into())?;
        (size <= MAX_SAFE_INTEGER).then(|| if self.is_negative { -(size as f64) } else { size as f64 })
    }
}

/// How many items or entries are left, if that was stated.
pub type Left = Option<u64>;

#[derive(Clone, Copy)]
pub enum Item<'a> {
    Undefined,
    Null,
    Boolean(bool),
    Integer(Integer),
    /// Always a `bigint`. In a message, only one past 64 bits is written so.
    Big(Integer),
    Float(f64),
    Text(&'a str),
    Bytes(&'a [u8]),
    List(Left),
    /// In a stored value, one with no stated length is an object with no prototype.
    Map(Left),
    Ref(Handle),
    Version(usize),
}

fn head(out: &mut Vec<u8>, major: u8, number: u64) {
    if number < 24 {
        return out.push(major | number as u8);
    }
    let bytes = (8 - number.leading_zeros() / 8).next_power_of_two();
    out.push(major | (24 + bytes.trailing_zeros() as u8));
    out.extend_from_slice(&number.to_be_bytes()[8 - bytes as usize..]);
}

fn run(out: &mut Vec<u8>, major: u8, bytes: &[u8]) {
    head(out, major, bytes.len() as u64);
    out.extend_from_slice(bytes);
}

pub fn put(to: &mut ValueBuf, item: Item<'_>) {
    let out = &mut to.body;
    match item {
        Item::Undefined => out.push(UNDEFINED),
        Item::Null => out.push(NULL),
        Item::Boolean(is_true) => out.push(if is_true { TRUE } else { FALSE }),
        Item::Integer(Integer { is_negative, size }) if size <= u64::MAX.into() => {
            head(out, if is_negative { NEGATIVE } else { UNSIGNED }, size as u64);
        }
        Item::Integer(Integer { is_negative, size }) | Item::Big(Integer { is_negative, size }) => {
            out.push(if is_negative { BIG_NEGATIVE } else { BIG_UNSIGNED });
            run(out, BYTES, &size.to_be_bytes()[size.leading_zeros() as usize / 8..]);
        }
        Item::Float(number) => {
            out.push(FLOAT_64);
            out.extend_from_slice(&number.to_be_bytes());
        }
        // With its length written the long way, no reader takes it for a reference's key.
        Item::Text(REF_KEY) => out.extend([TEXT | 24, REF_KEY.len() as u8].iter().chain(REF_KEY.as_bytes())),
        Item::Text(text) => run(out, TEXT, text.as_bytes()),
        Item::Bytes(bytes) => run(out, BYTES, bytes),
        Item::List(count) => head(out, LIST, count.expect("a writer knows it")),
        Item::Map(Some(count)) => head(out, MAP, count),
        Item::Map(None) => out.push(MAP | UNSTATED_LENGTH),
        Item::Ref(handle) => {
            out.extend_from_slice(REF_PREFIX);
            head(out, UNSIGNED, to.refs.len() as u64);
            to.refs.push(handle);
        }
        Item::Version(version) => head(out, TAG, VERSION_TAGS + version as u64),
    }
}

/// Follows the entries of a map that began with `count`.
pub fn end_map(to: &mut ValueBuf, count: Left) {
    to.body.extend(count.is_none().then_some(BREAK));
}

fn take_bytes<'a>(from: &mut Value<'a>, count: u64) -> Option<&'a [u8]> {
    from.body.split_off(..usize::try_from(count).ok()?)
}

#[inline(always)]
fn take_head(from: &mut Value<'_>) -> Option<(u8, Left)> {
    let first = *from.body.split_off_first()?;
    let number = match first & 31 {
        small @ 0..24 => small.into(),
        long @ 24..28 => {
            take_bytes(from, 1 << (long - 24))?.iter().fold(0, |sum, &it| sum << 8 | u64::from(it))
        }
        UNSTATED_LENGTH => return Some((first, None)),
        _ => return None,
    };
    Some((first, Some(number)))
}

fn half(bits: u64) -> f64 {
    let size = match (bits >> 10 & 31, (bits & 1023) as f64) {
        (0, fraction) => fraction * 2_f64.powi(-24),
        (31, _) => f64::NAN,
        (exponent, fraction) => (1024.0 + fraction) * 2_f64.powi(exponent as i32 - 25),
    };
    if bits >> 15 == 1 { -size } else { size }
}

/// `None` if it is malformed.
pub fn take<'a>(from: &mut Value<'a>) -> Option<Item<'a>> {
    while let Some(rest) = from.body.strip_prefix(&[TAG | vatkeep_abi::SOME_TAG]) {
        from.body = rest;
    }
    if let Some((REF_PREFIX, rest)) = from.body.split_first_chunk() {
        from.body = rest;
        let (..NEGATIVE, Some(place)) = take_head(from)? else { return None };
        return Some(Item::Ref(*from.refs.get(usize::try_from(place).ok()?)?));
    }
    let (first, number) = take_head(from)?;
    Some(match (first & 0xe0, first) {
        (major @ (UNSIGNED | NEGATIVE), _) => {
            Item::Integer(Integer { is_negative: major == NEGATIVE, size: number?.into() })
        }
        (BYTES, _) => Item::Bytes(take_bytes(from, number?)?),
        (TEXT, _) => Item::Text(vatkeep_guest::text(take_bytes(from, number?)?)?),
        (LIST, _) => Item::List(number),
        (MAP, _) => Item::Map(number),
        (_, BIG_UNSIGNED | BIG_NEGATIVE) => {
            let (BYTES..TEXT, Some(count @ ..=16)) = take_head(from)? else { return None };
            let size = take_bytes(from, count)?.iter().fold(0, |sum, &byte| sum << 8 | u128::from(byte));
            Item::Big(Integer { is_negative: first == BIG_NEGATIVE, size })
        }
        (TAG, _) => Item::Version(number?.checked_sub(VERSION_TAGS)?.try_into().ok()?),
        (_, FALSE | TRUE) => Item::Boolean(first == TRUE),
        (_, NULL) => Item::Null,
        (_, UNDEFINED) => Item::Undefined,
        (_, FLOAT_16) => Item::Float(half(number?)),
        (_, FLOAT_32) => Item::Float(f32::from_bits(number? as u32).into()),
        (_, FLOAT_64) => Item::Float(f64::from_bits(number?)),
        _ => return None,
    })
}

/// Whether a list or a map goes on. If so, its next item or entry counts as taken.
pub fn has_more(from: &mut Value<'_>, left: &mut Left) -> bool {
    match (left, from.body) {
        (Some(0), _) => false,
        (Some(left), _) => {
            *left -= 1;
            true
        }
        (None, [BREAK, rest @ ..]) => {
            from.body = rest;
            false
        }
        (None, _) => true,
    }
}

//! Values as CBOR bodies with a table of references.
//!
//! The shapes match JSON one to one: a struct is a map with field names, an enum is externally tagged, and `()` and
//! `None` are `null`. A reference is `{"$ref": n}`, and `n` is always looked up in the table of the value being
//! read, so no body can name a reference that did not come with it. Data of that shape has the length of its key
//! written the long way, and no reader takes that for a reference.

/// The methods of a deserializer that read the same form as another.
macro_rules! alike {
    () => {
        alike! {
            deserialize_u8() deserialize_u16() deserialize_u32() => deserialize_u64;
            deserialize_i8() deserialize_i16() deserialize_i32() => deserialize_i64;
            deserialize_char() deserialize_string() => deserialize_str;
            deserialize_byte_buf() => deserialize_bytes;
            deserialize_unit_struct(&str) => deserialize_unit;
            deserialize_tuple(usize) deserialize_tuple_struct(&str, usize) => deserialize_seq;
        }
    };
    ($($($method:ident($($extra:ty),*))+ => $same:ident;)+) => {$($(
        #[inline(always)]
        fn $method<V: Visitor<'de>>(self, $(_: $extra,)* visitor: V) -> Result<V::Value, Self::Error> {
            self.$same(visitor)
        }
    )+)+};
}

mod decode;
mod encode;
pub(crate) mod merge;
mod overflow;
mod quick;
mod read_back;
mod slot;

use std::{cell::Cell, fmt};

pub(crate) use decode::Decoder;
pub(crate) use encode::{Encoder, Form};
pub(crate) use read_back::{
    assert_arrives, assert_is_copy, assert_reads_back, differ_only_by_nan, may_differ, try_alone,
};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
pub(crate) use slot::{AnySlot, AnyValue, Slot};
use vatkeep_abi::{Handle, REF_BODY, REF_KEY, Value, ValueBuf};
use vatkeep_guest::text;

use crate::buffer::Room;

/// The deepest nesting of lists and maps that is read or written.
pub const MAX_DEPTH: u32 = 64;

// Major types, and the other first bytes that are used.
const UNSIGNED: u8 = 0x00;
const NEGATIVE: u8 = 0x20;
const BYTES: u8 = 0x40;
const TEXT: u8 = 0x60;
const LIST: u8 = 0x80;
const MAP: u8 = 0xa0;
const TAG: u8 = 0xc0;
const SIMPLE: u8 = 0xe0;
const UNSTATED_LENGTH: u8 = 0x1f;
const SOME: u8 = TAG | vatkeep_abi::SOME_TAG;
const BIG_UNSIGNED: u8 = 0xc2;
const BIG_NEGATIVE: u8 = 0xc3;
const FALSE: u8 = 0xf4;
const TRUE: u8 = 0xf5;
const NULL: u8 = 0xf6;
/// In a compact struct, a field that was left out.
const ABSENT: u8 = 0xf7;
const FLOAT_16: u8 = 0xf9;
const FLOAT_32: u8 = 0xfa;
const FLOAT_64: u8 = 0xfb;
const BREAK: u8 = 0xff;
/// A reference, up to its number.
const REF_PREFIX: &[u8; 6] = REF_BODY.first_chunk().unwrap();

/// Panics if the value's own `Serialize` fails, or if it is nested too deep.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> ValueBuf {
    encode_as(Form::Plain, value)
}

#[inline(never)]
pub(crate) fn encode_as<T: Serialize + ?Sized>(form: Form, value: &T) -> ValueBuf {
    encode_any(form, &value)
}

#[inline(always)]
pub(crate) fn encode_any(form: Form, value: &dyn AnyValue) -> ValueBuf {
    let mut encoder = Encoder::new(form);
    encoder.write(value);
    encoder.into_value()
}

/// As much of its exact form as can be written.
#[cold]
#[inline(never)]
pub(crate) fn encode_leniently(value: &dyn AnyValue) -> ValueBuf {
    let mut encoder = Encoder::new(Form::Exact);
    encoder.write_leniently(value);
    encoder.into_value()
}

/// Encodes a value that is needed only for a moment, and so seldom allocates.
#[inline(always)]
pub(crate) fn with_encoded<R>(form: Form, value: &dyn AnyValue, look: impl FnOnce(Value<'_>) -> R) -> R {
    let mut room = Room::new();
    let mut encoder = Encoder::within(&mut room, form);
    encoder.write(value);
    look(encoder.as_value())
}

#[cold]
fn unwritable(why: impl fmt::Display) -> ! {
    panic!("a value cannot be written: {why}")
}

#[cold]
fn too_deep() -> Error {
    Error::new(format_args!("nested more than {MAX_DEPTH} deep"))
}

#[inline]
pub fn decode<T: de::DeserializeOwned>(value: Value<'_>) -> Result<T, Error> {
    let mut slot = Slot::EMPTY;
    decode_to(&mut slot, value, Writer::Anyone).map(|()| slot.into_value())
}

/// Who wrote a value. What a vat has kept is never refused for a number's size within serde's buffer.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Writer {
    ThisVat,
    Anyone,
}

#[inline(always)]
pub(crate) fn decode_to(slot: &mut impl AnySlot, value: Value<'_>, by: Writer) -> Result<(), Error> {
    #[cold]
    #[inline(never)]
    fn carefully(
        slot: &mut dyn AnySlot,
        Value { mut body, refs }: Value<'_>,
        by: Writer,
    ) -> Result<(), Error> {
        take_carefully(slot, &mut body, refs, 0, by)?;
        if body.is_empty() {
            return Ok(());
        }
        slot.clear();
        Err(decode::malformed())
    }
    let mut rest = value.body;
    if slot.quickly(&mut rest, value.refs, 0) && rest.is_empty() {
        Ok(())
    } else {
        carefully(slot, value, by)
    }
}

/// Like [`AnySlot::quickly`], for any form.
#[cold]
#[inline(never)]
pub(crate) fn take_carefully(
    slot: &mut dyn AnySlot,
    body: &mut &[u8],
    refs: &[Handle],
    depth: u32,
    by: Writer,
) -> Result<(), Error> {
    slot.clear();
    let mut decoder = Decoder::within(body, depth);
    decoder.read(slot, refs)?;
    if by == Writer::Anyone && !decoder.large.is_empty() {
        overflow::check(slot, Value { body, refs }, &decoder.large)?;
        Decoder::within(body, depth).read(slot, refs)?;
    }
    *body = decoder.rest();
    Ok(())
}

/// The length of the list that `body` is, if that is stated, and its items. Nothing and `null` are empty lists.
#[inline(always)]
pub(crate) fn open_list(body: &[u8]) -> Result<(Option<usize>, &[u8]), Error> {
    #[cold]
    fn carefully(body: &[u8]) -> Result<(Option<usize>, &[u8]), Error> {
        let mut decoder = Decoder::new(if matches!(body, [] | [NULL]) { &[LIST] } else { body });
        Ok((decoder.open(LIST, "a list")?, decoder.rest()))
    }
    match body.split_first().map(|(first, items)| (usize::from(first ^ LIST), items)) {
        Some((len @ ..24, items)) if len <= items.len() => Ok((Some(len), items)),
        _ => carefully(body),
    }
}

/// Moves to the next item of an open list or map.
#[inline(always)]
pub(crate) fn has_next(items: &mut &[u8], left: &mut Option<usize>) -> bool {
    match (&mut *left, *items) {
        (Some(0), _) => return false,
        (Some(count), _) => *count -= 1,
        (None, [BREAK, rest @ ..]) => {
            (*items, *left) = (rest, Some(0));
            return false;
        }
        (None, _) => {}
    }
    true
}

thread_local! {
    /// The references of the value being read. Serde has no way to pass them down.
    static READING: Cell<*const [Handle]> = const { Cell::new(&[]) };
}

#[inline(always)]
fn reading<R>(refs: &[Handle], read: impl FnOnce() -> R) -> R {
    struct Restore(*const [Handle]);
    impl Drop for Restore {
        fn drop(&mut self) {
            READING.set(self.0);
        }
    }
    let _restore = Restore(READING.replace(refs));
    read()
}

/// What `#[record(compact)]` calls a struct. Within the vat it is a list of its fields, of unstated length, that ends
/// at the last one which is there. It is also read in the ordinary form.
const COMPACT_STRUCT: &str = "$compact";

/// The encoder and decoder know this name, and take a short cut.
const REF_STRUCT: &str = REF_KEY;

/// `kind` is the name of the reference's type.
#[inline(always)]
pub(crate) fn write_reference<S: Serializer>(
    handle: Handle,
    kind: &'static str,
    to: S,
) -> Result<S::Ok, S::Error> {
    /// The encoder takes the variant's number for a handle, and writes its place in the table.
    struct Place(Handle, &'static str);
    impl Serialize for Place {
        #[inline(always)]
        fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
            to.serialize_unit_variant(REF_STRUCT, self.0.0, self.1)
        }
    }
    to.serialize_newtype_variant(REF_STRUCT, 0, REF_KEY, &Place(handle, kind))
}

#[inline(always)]
pub(crate) fn read_reference<'de, D: Deserializer<'de>>(from: D) -> Result<Handle, D::Error> {
    struct Place;
    impl<'de> de::Visitor<'de> for Place {
        type Value = u64;

        fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            f.write_str("a reference")
        }

        fn visit_u64<E>(self, place: u64) -> Result<u64, E> {
            Ok(place)
        }

        // Serde's untagged and flattened types copy a value first, and show the copy as the map that it is. The
        // decoder lends them a reference's key, and only shows them any other that is spelt so.
        fn visit_map<A: de::MapAccess<'de>>(self, mut map: A) -> Result<u64, A::Error> {
            match map.next_entry::<&[u8], u64>()? {
                Some((key, place)) if key == REF_KEY.as_bytes() => Ok(place),
                _ => Err(de::Error::custom("expected a reference")),
            }
        }
    }
    let place = from.deserialize_struct(REF_STRUCT, &[REF_KEY], Place)?;
    // SAFETY: the pointer is to a constant, or to a slice that `reading` borrows further up this thread's stack.
    let refs = unsafe { &*READING.get() };
    let handle = usize::try_from(place).ok().and_then(|place| refs.get(place));
    handle.copied().ok_or_else(|| de::Error::custom("a reference that did not come with the value"))
}

thread_local! {
    static IS_QUIET: Cell<bool> = const { Cell::new(false) };
}

/// Reads with errors that have no text. An untagged enum makes one for each variant that it tries, and wording them is
/// most of its cost.
pub(crate) fn quietly<R>(read: impl FnOnce() -> R) -> R {
    struct Restore(bool);
    impl Drop for Restore {
        fn drop(&mut self) {
            IS_QUIET.set(self.0);
        }
    }
    let _restore = Restore(IS_QUIET.replace(true));
    read()
}

/// Why a value could not be read or written, with the path to the place.
#[derive(Clone, PartialEq, Eq, Debug, Serialize, Deserialize)]
#[expect(clippy::box_collection, reason = "one word keeps every `Result` in the codec small")]
pub struct Error(Box<String>);

impl Error {
    #[cold]
    #[inline(never)]
    fn new(message: fmt::Arguments<'_>) -> Self {
        Self(Box::new(if IS_QUIET.get() { String::new() } else { fmt::format(message) }))
    }
}

impl fmt::Display for Error {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

impl std::error::Error for Error {}

impl serde::ser::Error for Error {
    fn custom<T: fmt::Display>(message: T) -> Self {
        Self::new(format_args!("{message}"))
    }
}

// Serde's own messages print the unexpected value, which would link float formatting into every vat.
impl de::Error for Error {
    fn custom<T: fmt::Display>(message: T) -> Self {
        Self::new(format_args!("{message}"))
    }

    fn invalid_type(found: de::Unexpected<'_>, expected: &dyn de::Expected) -> Self {
        if let de::Unexpected::NewtypeStruct = found {
            overflow::note_refusal(expected);
        }
        Self::new(format_args!("expected {expected}"))
    }

    fn invalid_value(_: de::Unexpected<'_>, expected: &dyn de::Expected) -> Self {
        Self::new(format_args!("not a valid {expected}"))
    }
}

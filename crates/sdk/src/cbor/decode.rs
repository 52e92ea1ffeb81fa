//! Reads CBOR from anyone: no input panics, nests past [`MAX_DEPTH`], or allocates more than its length warrants.
//!
//! Each type asks for the one form that it can be, so a vat links only the visitor methods that it can reach.

use serde::de::{DeserializeSeed, Visitor};

use super::*;

const STAND_IN_NEWTYPES: u8 = 8;

pub(crate) struct Decoder<'de> {
    rest: &'de [u8],
    depth: u32,
    /// The length of `rest` at each value that was passed over, or copied by a type that may yet pass it over.
    skipped: Vec<usize>,
    /// The length of `rest` at the latest map key.
    at_key: usize,
    /// Whether a reader has asked what comes next.
    pub has_asked: bool,
    /// The addresses of the numbers past an `f32`'s range that such a reader was given.
    pub(super) large: Vec<usize>,
    /// The address of one that it gets a stand-in for: newtypes within each other, which no value has.
    pub(super) stand_in: usize,
    newtypes: u8,
}

#[cold]
pub(super) fn malformed() -> Error {
    Error::new(format_args!("malformed CBOR"))
}

#[cold]
fn out_of_range() -> Error {
    Error::new(format_args!("the integer is out of range"))
}

impl<'de> Decoder<'de> {
    pub fn new(body: &'de [u8]) -> Self {
        Self::within(body, 0)
    }

    pub(super) fn within(body: &'de [u8], depth: u32) -> Self {
        Self {
            rest: body,
            depth,
            skipped: Vec::new(),
            at_key: 0,
            has_asked: false,
            large: Vec::new(),
            stand_in: 0,
            newtypes: 0,
        }
    }

    #[cold]
    #[inline(never)]
    pub fn read(&mut self, slot: &mut dyn AnySlot, refs: &[Handle]) -> Result<(), Error> {
        reading(refs, || slot.carefully(self))
    }

    /// Each type's reader is compiled once, here, and not into those of the types that hold it.
    #[inline(never)]
    pub(super) fn part<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self)
    }

    pub fn into_skipped(self) -> Vec<usize> {
        self.skipped
    }

    pub(super) fn rest(&self) -> &'de [u8] {
        self.rest
    }

    #[cold]
    #[inline(never)]
    fn expected(&self, what: &str) -> Error {
        let found = match self.rest.first().map(|&first| (first, first & SIMPLE)) {
            None => return malformed(),
            _ if self.rest.starts_with(REF_PREFIX) => "a reference",
            Some((_, UNSIGNED)) | Some((BIG_UNSIGNED, _)) => "an integer",
            Some((_, NEGATIVE)) | Some((BIG_NEGATIVE, _)) => "a negative integer",
            Some((_, BYTES)) => "bytes",
            Some((_, TEXT)) => "text",
            Some((_, LIST)) => "a list",
            Some((_, MAP)) => "a map",
            Some((FALSE | TRUE, _)) => "a boolean",
            Some((NULL, _)) => "null",
            Some((FLOAT_16..=FLOAT_64, _)) => "a number with a decimal point or an exponent",
            Some(_) => "something else",
        };
        Error::new(format_args!("expected {what}, found {found}"))
    }

    #[inline]
    pub(super) fn major(&self) -> u8 {
        self.rest.first().map_or(SIMPLE, |first| first & SIMPLE)
    }

    #[inline]
    pub(super) fn eat(&mut self, byte: u8) -> bool {
        match self.rest {
            [first, rest @ ..] if *first == byte => {
                self.rest = rest;
                true
            }
            _ => false,
        }
    }

    #[inline]
    fn chunk<const N: usize>(&mut self) -> Result<[u8; N], Error> {
        let (chunk, rest) = self.rest.split_first_chunk().ok_or_else(malformed)?;
        self.rest = rest;
        Ok(*chunk)
    }

    /// The number in the next head, whatever its major type.
    fn number(&mut self) -> Result<u64, Error> {
        match self.rest {
            [first, rest @ ..] if first & !SIMPLE < 24 => {
                self.rest = rest;
                Ok((first & !SIMPLE).into())
            }
            _ => self.long_number(),
        }
    }

    fn long_number(&mut self) -> Result<u64, Error> {
        Ok(match self.chunk::<1>()?[0] & !SIMPLE {
            24 => self.chunk::<1>()?[0].into(),
            25 => u16::from_be_bytes(self.chunk()?).into(),
            26 => u32::from_be_bytes(self.chunk()?).into(),
            27 => u64::from_be_bytes(self.chunk()?),
            _ => return Err(malformed()),
        })
    }

    /// Nothing can be longer than what is left of the body.
    #[inline]
    fn length(&mut self, major: u8, what: &str) -> Result<usize, Error> {
        if self.major() != major {
            return Err(self.expected(what));
        }
        let len = self.number()?;
        if len <= self.rest.len() as u64 { Ok(len as usize) } else { Err(malformed()) }
    }

    #[inline(never)]
    fn string(&mut self, major: u8, what: &str) -> Result<&'de [u8], Error> {
        let len = self.length(major, what)?;
        self.rest.split_off(..len).ok_or_else(malformed)
    }

    #[inline(never)]
    fn text(&mut self) -> Result<&'de str, Error> {
        text(self.string(TEXT, "text")?).ok_or_else(malformed)
    }

    /// JSON has only text keys, so a key may be an integer in decimal.
    #[cold]
    fn integer_key<T: std::str::FromStr>(&mut self, what: &str) -> Result<T, Error> {
        let error = self.expected(what);
        if self.rest.len() == self.at_key { self.text()?.parse().map_err(|_| error) } else { Err(error) }
    }

    #[inline(never)]
    fn unsigned(&mut self) -> Result<u64, Error> {
        match self.rest.first() {
            Some(..NEGATIVE) => self.number(),
            Some(&BIG_UNSIGNED) => Err(out_of_range()),
            _ => self.integer_key("an integer of 0 or more"),
        }
    }

    #[inline(never)]
    fn signed(&mut self) -> Result<i64, Error> {
        let negative = match self.rest.first() {
            Some(&first @ ..BYTES) => first >= NEGATIVE,
            Some(&(BIG_UNSIGNED | BIG_NEGATIVE)) => return Err(out_of_range()),
            _ => return self.integer_key("an integer"),
        };
        let magnitude = i64::try_from(self.number()?).map_err(|_| out_of_range())?;
        Ok(if negative { !magnitude } else { magnitude })
    }

    /// Whether it is negative, and its magnitude: one less than its size if it is.
    #[inline(never)]
    fn big(&mut self) -> Result<(bool, u128), Error> {
        let negative = self.rest.first() == Some(&BIG_NEGATIVE) || self.major() == NEGATIVE;
        if self.eat(BIG_UNSIGNED) || self.eat(BIG_NEGATIVE) {
            let bytes = self.string(BYTES, "an integer")?;
            if bytes.len() > 16 {
                return Err(out_of_range());
            }
            Ok((negative, bytes.iter().fold(0, |number, &byte| number << 8 | u128::from(byte))))
        } else if self.major() <= NEGATIVE {
            Ok((negative, self.number()?.into()))
        } else {
            Err(self.expected("an integer"))
        }
    }

    /// Opens an option.
    #[inline(never)]
    fn some(&mut self) -> bool {
        self.eat(SOME) || !self.eat(NULL)
    }

    #[inline(never)]
    fn float(&mut self) -> Result<f64, Error> {
        if self.eat(FLOAT_64) {
            Ok(f64::from_be_bytes(self.chunk()?))
        } else if self.eat(FLOAT_32) {
            Ok(f32::from_be_bytes(self.chunk()?).into())
        } else if self.eat(FLOAT_16) {
            let half = u32::from(u16::from_be_bytes(self.chunk()?));
            // Widening the fields and correcting the exponent's bias by 2^112 is exact, subnormals included.
            let top = if half & 0x7c00 == 0x7c00 { 0x7f80_0000 } else { 0 };
            let single = f32::from_bits((half & 0x8000) << 16 | top | (half & 0x7fff) << 13);
            Ok((single * f32::from_bits((127 + 112) << 23)).into())
        } else if self.major() <= NEGATIVE
            || matches!(self.rest.first(), Some(&(BIG_UNSIGNED | BIG_NEGATIVE)))
        {
            let (negative, magnitude) = self.big()?;
            Ok(if negative { -(magnitude.saturating_add(1) as f64) } else { magnitude as f64 })
        } else {
            Err(self.expected("a number"))
        }
    }

    #[inline(never)]
    fn untyped_float(&mut self) -> Result<f64, Error> {
        let at = self.rest.as_ptr().addr();
        self.float().inspect(|&wide| self.large.extend(overflow::overflows(wide).then_some(at)))
    }

    /// The innermost newtype holds the number. A type that is one takes off only the outermost.
    #[cold]
    fn descend_into_stand_in(&mut self) {
        self.newtypes += 1;
        if self.newtypes == STAND_IN_NEWTYPES {
            self.stand_in = 0;
        }
    }

    fn descend(&mut self) -> Result<(), Error> {
        self.depth += 1;
        if self.depth > MAX_DEPTH { Err(too_deep()) } else { Ok(()) }
    }

    #[inline(never)]
    pub(super) fn open(&mut self, major: u8, what: &str) -> Result<Option<usize>, Error> {
        self.descend()?;
        if self.eat(major | UNSTATED_LENGTH) { Ok(None) } else { self.length(major, what).map(Some) }
    }

    #[inline(never)]
    pub(super) fn close(&mut self, mut left: Option<usize>) -> Result<(), Error> {
        self.depth -= 1;
        if self.has_next(&mut left) { Err(Error::new(format_args!("too many items"))) } else { Ok(()) }
    }

    /// Moves to the next item of an open list or map.
    #[inline(never)]
    pub(super) fn has_next(&mut self, left: &mut Option<usize>) -> bool {
        has_next(&mut self.rest, left)
    }

    /// The place of the next value in the table, if it is a reference.
    #[inline(never)]
    pub(super) fn reference(&mut self) -> Result<u64, Error> {
        match self.rest.split_first_chunk() {
            Some((prefix, rest)) if prefix == REF_PREFIX => self.rest = rest,
            _ => return Err(self.expected("a reference")),
        }
        self.unsigned()
    }

    /// Passes over text or bytes that only spell a reference's key. A visitor must not be lent those, since its copy
    /// would then be read as a reference.
    #[inline(never)]
    fn eat_false_key(&mut self) -> bool {
        let ([0x44, b'$', b'r', b'e', b'f', rest @ ..] | [0x78, 4, b'$', b'r', b'e', b'f', rest @ ..]) =
            self.rest
        else {
            return false;
        };
        self.rest = rest;
        true
    }

    pub(super) fn skip(&mut self) -> Result<(), Error> {
        while self.eat(SOME) {}
        match self.major() {
            major @ (BYTES | TEXT) => self.string(major, "").map(drop),
            major @ (LIST | MAP) => {
                let mut left = self.open(major, "")?;
                while self.has_next(&mut left) {
                    self.skip()?;
                    if major == MAP {
                        self.skip()?;
                    }
                }
                self.close(left)
            }
            TAG => self.big().map(drop),
            _ => self.number().map(drop),
        }
    }

    /// Whether it is just a name, and what is left of its map.
    #[inline(never)]
    fn open_variant(&mut self) -> Result<(bool, Option<usize>), Error> {
        let bare = self.major() == TEXT;
        let mut left = if bare { Some(1) } else { self.open(MAP, "text or a one-entry map")? };
        if !self.has_next(&mut left) {
            return Err(Error::new(format_args!("expected a variant, found an empty map")));
        }
        Ok((bare, left))
    }

    #[inline]
    fn items<R>(
        &mut self,
        major: u8,
        what: &str,
        visit: impl FnOnce(&mut Items<'_, 'de>) -> Result<R, Error>,
    ) -> Result<R, Error> {
        let left = self.open(major, what)?;
        let mut items = Items { decoder: self, left, index: 0, key: &[] };
        let value = visit(&mut items)?;
        let left = items.left;
        self.close(left).map(|()| value)
    }
}

impl<'de> Deserializer<'de> for &mut Decoder<'de> {
    type Error = Error;

    alike!();

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.skipped.push(self.rest.len());
        self.has_asked = true;
        match (self.rest.first(), self.major()) {
            (Some(&SOME), _) => {
                self.descend()?;
                self.deserialize_option(visitor).inspect(|_| self.depth -= 1)
            }
            (_, UNSIGNED) => self.deserialize_u64(visitor),
            (_, NEGATIVE) => self.deserialize_i64(visitor),
            (_, BYTES) if self.eat_false_key() => visitor.visit_bytes(REF_KEY.as_bytes()),
            (_, TEXT) if self.eat_false_key() => visitor.visit_str(REF_KEY),
            (_, BYTES) => self.deserialize_bytes(visitor),
            (_, TEXT) => self.deserialize_str(visitor),
            (_, LIST) => self.deserialize_seq(visitor),
            (_, MAP) => self.deserialize_map(visitor),
            (Some(&BIG_UNSIGNED), _) => self.deserialize_u128(visitor),
            (Some(&BIG_NEGATIVE), _) => self.deserialize_i128(visitor),
            (Some(&(FALSE | TRUE)), _) => self.deserialize_bool(visitor),
            (Some(&NULL), _) => self.deserialize_unit(visitor),
            _ if self.rest.as_ptr().addr() != self.stand_in => visitor.visit_f64(self.untyped_float()?),
            _ => {
                self.descend_into_stand_in();
                visitor.visit_newtype_struct(self)
            }
        }
    }

    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let value = self.eat(TRUE);
        if value || self.eat(FALSE) { visitor.visit_bool(value) } else { Err(self.expected("a boolean")) }
    }

    #[inline]
    fn deserialize_u64<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_u64(self.unsigned()?)
    }

    #[inline]
    fn deserialize_i64<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_i64(self.signed()?)
    }

    fn deserialize_u128<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        if self.major() == TEXT {
            return visitor.visit_u128(self.integer_key("an integer of 0 or more")?);
        }
        match self.big()? {
            (false, value) => visitor.visit_u128(value),
            (true, _) => Err(out_of_range()),
        }
    }

    fn deserialize_i128<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        if self.major() == TEXT {
            return visitor.visit_i128(self.integer_key("an integer")?);
        }
        let (negative, magnitude) = self.big()?;
        let magnitude = i128::try_from(magnitude).map_err(|_| out_of_range())?;
        visitor.visit_i128(if negative { !magnitude } else { magnitude })
    }

    fn deserialize_f32<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        match self.float()? {
            wide if overflow::overflows(wide) => Err(overflow::too_large()),
            wide => visitor.visit_f64(wide),
        }
    }

    fn deserialize_f64<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_f64(self.float()?)
    }

    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_borrowed_str(self.text()?)
    }

    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_borrowed_bytes(self.string(BYTES, "bytes")?)
    }

    #[inline]
    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        if self.some() { visitor.visit_some(self) } else { visitor.visit_none() }
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        if self.eat(NULL) { visitor.visit_unit() } else { Err(self.expected("null")) }
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.items(LIST, "a list", |items| visitor.visit_seq(items))
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.items(MAP, "a map", |items| visitor.visit_map(items))
    }

    #[inline(always)]
    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: &str,
        _: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        match name {
            REF_STRUCT => visitor.visit_u64(self.reference()?),
            COMPACT_STRUCT if self.major() == LIST => {
                self.items(LIST, "a list", |items| visitor.visit_seq(CompactFields(items)))
            }
            _ => self.deserialize_map(visitor),
        }
    }

    fn deserialize_enum<V: Visitor<'de>>(self, _: &str, _: &[&str], visitor: V) -> Result<V::Value, Error> {
        let (bare, left) = self.open_variant()?;
        let value = visitor.visit_enum(Variant { decoder: self, bare })?;
        if bare { Ok(value) } else { self.close(left).map(|()| value) }
    }

    #[inline]
    fn deserialize_identifier<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        if self.major() == TEXT && self.eat_false_key() {
            return visitor.visit_bytes(REF_KEY.as_bytes());
        }
        visitor.visit_borrowed_bytes(self.string(TEXT, "a name")?)
    }

    fn deserialize_ignored_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.skipped.push(self.rest.len());
        self.skip()?;
        visitor.visit_unit()
    }
}

struct Items<'a, 'de> {
    decoder: &'a mut Decoder<'de>,
    left: Option<usize>,
    index: usize,
    /// The body from the latest key on.
    key: &'de [u8],
}

#[cold]
#[inline(never)]
fn in_item(index: usize, error: Error) -> Error {
    Error::new(format_args!("item {index}: {error}"))
}

#[cold]
#[inline(never)]
fn in_field(key: &[u8], error: Error) -> Error {
    match Decoder::new(key).text() {
        Ok(name) => Error::new(format_args!("`{name}`: {error}")),
        Err(_) => error,
    }
}

impl<'de> de::SeqAccess<'de> for Items<'_, 'de> {
    type Error = Error;

    #[inline(never)]
    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>, Error> {
        if !self.decoder.has_next(&mut self.left) {
            return Ok(None);
        }
        self.index += 1;
        self.decoder.part(seed).map(Some).map_err(|error| in_item(self.index - 1, error))
    }

    fn size_hint(&self) -> Option<usize> {
        self.left
    }
}

struct CompactFields<'a, 'b, 'de>(&'a mut Items<'b, 'de>);

impl<'de> de::SeqAccess<'de> for CompactFields<'_, '_, 'de> {
    type Error = Error;

    #[inline(never)]
    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>, Error> {
        if self.0.left != Some(0) && self.0.decoder.rest.first() == Some(&ABSENT) {
            self.0.decoder.has_next(&mut self.0.left);
            self.0.decoder.eat(ABSENT);
            return Ok(None);
        }
        self.0.next_element_seed(seed)
    }
}

impl<'de> de::MapAccess<'de> for Items<'_, 'de> {
    type Error = Error;

    fn next_key_seed<K: DeserializeSeed<'de>>(&mut self, seed: K) -> Result<Option<K::Value>, Error> {
        if !self.decoder.has_next(&mut self.left) {
            return Ok(None);
        }
        (self.key, self.decoder.at_key) = (self.decoder.rest, self.decoder.rest.len());
        seed.deserialize(&mut *self.decoder).map(Some)
    }

    #[inline(never)]
    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, seed: V) -> Result<V::Value, Error> {
        self.decoder.part(seed).map_err(|error| in_field(self.key, error))
    }
}

struct Variant<'a, 'de> {
    decoder: &'a mut Decoder<'de>,
    /// Just a name, with no value.
    bare: bool,
}

impl<'a, 'de> Variant<'a, 'de> {
    fn value(self) -> Result<&'a mut Decoder<'de>, Error> {
        if self.bare { Err(Error::new(format_args!("this variant needs a value"))) } else { Ok(self.decoder) }
    }
}

impl<'de> de::EnumAccess<'de> for Variant<'_, 'de> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<V: DeserializeSeed<'de>>(self, seed: V) -> Result<(V::Value, Self), Error> {
        Ok((seed.deserialize(&mut *self.decoder)?, self))
    }
}

impl<'de> de::VariantAccess<'de> for Variant<'_, 'de> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        if self.bare { Ok(()) } else { <()>::deserialize(self.decoder) }
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value, Error> {
        self.value()?.part(seed)
    }

    fn tuple_variant<V: Visitor<'de>>(self, _: usize, visitor: V) -> Result<V::Value, Error> {
        self.value()?.deserialize_seq(visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, _: &[&str], visitor: V) -> Result<V::Value, Error> {
        self.value()?.deserialize_map(visitor)
    }
}

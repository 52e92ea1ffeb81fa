//! Reads the usual form of a value in a straight line: a struct's fields in the order of their declaration, with no
//! others among them.
//!
//! It gives up on anything else, without saying why, and [`Decoder`] then reads the value from its start. Whatever
//! this reads, that would have read the same. Serde hands over the names of a struct's fields as constants, so once
//! all is inlined, finding a field is a comparison of one or two words.

use std::{marker::PhantomData, mem::ManuallyDrop};

use serde::de::{DeserializeOwned, DeserializeSeed, Visitor};

use super::*;

thread_local! {
    /// Counted here, since a type's own `Deserialize` may swallow an error.
    static MISSES: Cell<u32> = const { Cell::new(0) };
}

/// Reads one value, which is `depth` deep, off the front of `body`. After `false`, neither is of use.
#[inline(always)]
pub(super) fn read<T: DeserializeOwned>(
    to: &mut ManuallyDrop<Result<T, Miss>>,
    body: &mut &[u8],
    depth: u32,
) -> bool {
    let before = MISSES.get();
    *to = ManuallyDrop::new(T::deserialize(Quick { rest: body, depth }));
    to.is_ok() && MISSES.get() == before
}

#[derive(Debug)]
pub(super) struct Miss;

#[cold]
#[inline(never)]
fn miss() -> Miss {
    MISSES.set(MISSES.get().wrapping_add(1));
    Miss
}

impl fmt::Display for Miss {
    fn fmt(&self, _: &mut fmt::Formatter<'_>) -> fmt::Result {
        Ok(())
    }
}

impl std::error::Error for Miss {}

impl de::Error for Miss {
    #[inline(always)]
    fn custom<T>(_: T) -> Self {
        miss()
    }
}

/// The count of a list or map whose length is not stated starts here, far above any other.
const UNSTATED: usize = usize::MAX;

struct Quick<'a, 'de> {
    rest: &'a mut &'de [u8],
    depth: u32,
}

/// The number in 1, 2, 4 or 8 bytes.
#[inline(never)]
fn big_endian(digits: &[u8]) -> u64 {
    match *digits {
        [a] => a.into(),
        [a, b] => u16::from_be_bytes([a, b]).into(),
        [a, b, c, d] => u32::from_be_bytes([a, b, c, d]).into(),
        _ => digits.first_chunk().map_or(0, |digits| u64::from_be_bytes(*digits)),
    }
}

impl<'de> Quick<'_, 'de> {
    #[inline(always)]
    fn again(&mut self) -> Quick<'_, 'de> {
        Quick { rest: self.rest, depth: self.depth }
    }

    #[inline(always)]
    fn eat(&mut self, byte: u8) -> bool {
        self.eat_with(byte, &[])
    }

    #[inline(always)]
    fn eat_with(&mut self, byte: u8, bytes: &[u8]) -> bool {
        match self.rest.split_at_checked(1 + bytes.len()) {
            Some(([first, found @ ..], rest)) if *first == byte && found == bytes => {
                *self.rest = rest;
                true
            }
            _ => false,
        }
    }

    #[inline(always)]
    fn bytes(&mut self, len: usize) -> Result<&'de [u8], Miss> {
        let (bytes, rest) = self.rest.split_at_checked(len).ok_or_else(miss)?;
        *self.rest = rest;
        Ok(bytes)
    }

    #[inline(always)]
    fn float(&mut self) -> Result<f64, Miss> {
        if self.eat(FLOAT_64) { Ok(f64::from_bits(big_endian(self.bytes(8)?))) } else { Err(miss()) }
    }

    #[inline(always)]
    fn head(&mut self, major: u8) -> Result<u64, Miss> {
        match self.bytes(1)?[0] ^ major {
            small @ ..24 => Ok(small.into()),
            size @ 24..28 => self.bytes(1 << (size - 24)).map(big_endian),
            _ => Err(miss()),
        }
    }

    #[inline(always)]
    fn length(&mut self, major: u8) -> Result<usize, Miss> {
        let len = self.head(major)?;
        if len <= self.rest.len() as u64 { Ok(len as usize) } else { Err(miss()) }
    }

    #[inline(always)]
    fn string(&mut self, major: u8) -> Result<&'de [u8], Miss> {
        let len = self.length(major)?;
        self.bytes(len)
    }

    /// The magnitude, and all ones if the number is negative.
    #[inline(always)]
    fn signed(&mut self) -> Result<(u64, i64), Miss> {
        let sign = self.rest.first().map_or(0, |first| first & NEGATIVE);
        Ok((self.head(sign)?, -i64::from(sign == NEGATIVE)))
    }

    #[inline(always)]
    fn open(&mut self, major: u8) -> Result<usize, Miss> {
        if self.depth >= MAX_DEPTH {
            return Err(miss());
        }
        self.depth = self.depth.wrapping_add(1);
        if self.eat(major | UNSTATED_LENGTH) { Ok(UNSTATED) } else { self.length(major) }
    }

    #[inline(always)]
    fn close(&mut self, left: usize) -> Result<(), Miss> {
        if left == 0 || left > UNSTATED / 2 && self.eat(BREAK) { Ok(()) } else { Err(miss()) }
    }
}

impl<'de> Deserializer<'de> for Quick<'_, 'de> {
    type Error = Miss;

    alike!();

    #[inline]
    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Miss> {
        match self.rest.first().map(|first| first & SIMPLE) {
            Some(BYTES) => self.deserialize_bytes(visitor),
            Some(TEXT) => self.deserialize_str(visitor),
            _ => Err(miss()),
        }
    }

    #[inline(always)]
    fn deserialize_bool<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value, Miss> {
        match self.bytes(1)?[0] {
            byte @ (FALSE | TRUE) => visitor.visit_bool(byte == TRUE),
            _ => Err(miss()),
        }
    }

    #[inline(always)]
    fn deserialize_u64<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value, Miss> {
        visitor.visit_u64(self.head(UNSIGNED)?)
    }

    #[inline(always)]
    fn deserialize_i64<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value, Miss> {
        let (magnitude, sign) = self.signed()?;
        visitor.visit_i64(i64::try_from(magnitude).map_err(|_| miss())? ^ sign)
    }

    #[inline(always)]
    fn deserialize_u128<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value, Miss> {
        visitor.visit_u128(self.head(UNSIGNED)?.into())
    }

    #[inline(always)]
    fn deserialize_i128<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value, Miss> {
        let (magnitude, sign) = self.signed()?;
        visitor.visit_i128(i128::from(magnitude) ^ i128::from(sign))
    }

    fn deserialize_f64<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value, Miss> {
        visitor.visit_f64(self.float()?)
    }

    #[inline]
    fn deserialize_f32<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value, Miss> {
        let wide = self.float()?;
        if (wide as f32).is_infinite() { Err(miss()) } else { visitor.visit_f64(wide) }
    }

    #[inline]
    fn deserialize_str<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value, Miss> {
        visitor.visit_borrowed_str(text(self.string(TEXT)?).ok_or_else(miss)?)
    }

    #[inline]
    fn deserialize_bytes<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value, Miss> {
        visitor.visit_borrowed_bytes(self.string(BYTES)?)
    }

    #[inline(always)]
    fn deserialize_option<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value, Miss> {
        if self.eat(SOME) || !self.eat(NULL) { visitor.visit_some(self) } else { visitor.visit_none() }
    }

    #[inline(always)]
    fn deserialize_unit<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value, Miss> {
        if self.eat(NULL) { visitor.visit_unit() } else { Err(miss()) }
    }

    #[inline(always)]
    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value, Miss> {
        visitor.visit_newtype_struct(self)
    }

    #[inline]
    fn deserialize_seq<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value, Miss> {
        let mut left = self.open(LIST)?;
        let value = visitor.visit_seq(Items { from: self.again(), left: &mut left })?;
        self.close(left).map(|()| value)
    }

    fn deserialize_map<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value, Miss> {
        let mut left = self.open(MAP)?;
        let value = visitor.visit_map(Items { from: self.again(), left: &mut left })?;
        self.close(left).map(|()| value)
    }

    #[inline(always)]
    fn deserialize_struct<V: Visitor<'de>>(
        mut self,
        name: &str,
        mut names: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Miss> {
        if name == REF_STRUCT {
            let is_reference = self.eat_with(REF_PREFIX[0], &REF_PREFIX[1..]);
            return if is_reference { self.deserialize_u64(visitor) } else { Err(miss()) };
        }
        if name == COMPACT_STRUCT {
            if self.depth >= MAX_DEPTH || !self.eat(LIST | UNSTATED_LENGTH) {
                return Err(miss());
            }
            self.depth = self.depth.wrapping_add(1);
            let value = visitor.visit_seq(CompactFields(self.again()))?;
            return self.close(UNSTATED).map(|()| value);
        }
        let mut left = self.open(MAP)?;
        let value = visitor.visit_seq(Fields { from: self.again(), left: &mut left, names: &mut names })?;
        // Aliases are among the names, and then a name's place is not its field's.
        if names.is_empty() { self.close(left).map(|()| value) } else { Err(miss()) }
    }

    #[inline]
    fn deserialize_enum<V: Visitor<'de>>(
        mut self,
        _: &str,
        _: &[&str],
        visitor: V,
    ) -> Result<V::Value, Miss> {
        let bare = !self.eat(MAP | 1);
        if !bare && self.depth >= MAX_DEPTH {
            return Err(miss());
        }
        self.depth = self.depth.wrapping_add(1);
        visitor.visit_enum(Variant { from: self, bare })
    }

    #[inline(always)]
    fn deserialize_identifier<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value, Miss> {
        visitor.visit_borrowed_bytes(self.string(TEXT)?)
    }

    fn deserialize_ignored_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Miss> {
        let mut decoder = Decoder::within(self.rest, self.depth);
        decoder.skip().map_err(|_| miss())?;
        *self.rest = decoder.rest();
        visitor.visit_unit()
    }
}

/// Serde's own seed for a type is seldom inlined, and then the place in the body must be kept in memory.
struct Seed<T>(PhantomData<T>);

impl<'de, T: Deserialize<'de>> DeserializeSeed<'de> for Seed<T> {
    type Value = T;

    #[inline(always)]
    fn deserialize<D: Deserializer<'de>>(self, from: D) -> Result<T, D::Error> {
        T::deserialize(from)
    }
}

macro_rules! next_element {
    () => {
        #[inline(always)]
        fn next_element<T: Deserialize<'de>>(&mut self) -> Result<Option<T>, Miss> {
            self.next_element_seed(Seed(PhantomData))
        }
    };
}

/// A struct's map, shown as the list of its fields. One that is not next is shown as missing.
struct Fields<'a, 'de> {
    from: Quick<'a, 'de>,
    left: &'a mut usize,
    names: &'a mut &'static [&'static str],
}

impl<'de> de::SeqAccess<'de> for Fields<'_, 'de> {
    type Error = Miss;

    #[inline(always)]
    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>, Miss> {
        let name = self.names.split_off_first().ok_or_else(miss)?.as_bytes();
        if *self.left == 0 || name.len() >= 24 || !self.from.eat_with(TEXT | name.len() as u8, name) {
            return Ok(None);
        }
        *self.left -= 1;
        seed.deserialize(self.from.again()).map(Some)
    }

    next_element!();
}

struct CompactFields<'a, 'de>(Quick<'a, 'de>);

impl<'de> de::SeqAccess<'de> for CompactFields<'_, 'de> {
    type Error = Miss;

    #[inline(always)]
    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>, Miss> {
        if self.0.rest.first().is_some_and(|&first| first >= ABSENT)
            && (self.0.rest[0] == BREAK || self.0.eat(ABSENT))
        {
            return Ok(None);
        }
        seed.deserialize(self.0.again()).map(Some)
    }

    next_element!();
}

struct Items<'a, 'de> {
    from: Quick<'a, 'de>,
    left: &'a mut usize,
}

impl<'de> de::SeqAccess<'de> for Items<'_, 'de> {
    type Error = Miss;

    next_element!();

    #[inline(always)]
    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>, Miss> {
        if *self.left == 0 || self.from.rest.first() == Some(&BREAK) {
            return Ok(None);
        }
        *self.left -= 1;
        seed.deserialize(self.from.again()).map(Some)
    }

    #[inline]
    fn size_hint(&self) -> Option<usize> {
        Some(*self.left).filter(|&left| left <= UNSTATED / 2)
    }
}

impl<'de> de::MapAccess<'de> for Items<'_, 'de> {
    type Error = Miss;

    fn next_key_seed<K: DeserializeSeed<'de>>(&mut self, seed: K) -> Result<Option<K::Value>, Miss> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, seed: V) -> Result<V::Value, Miss> {
        seed.deserialize(self.from.again())
    }
}

struct Variant<'a, 'de> {
    from: Quick<'a, 'de>,
    /// Just a name, with no value.
    bare: bool,
}

impl<'a, 'de> Variant<'a, 'de> {
    #[inline(always)]
    fn value(self) -> Result<Quick<'a, 'de>, Miss> {
        if self.bare { Err(miss()) } else { Ok(self.from) }
    }
}

impl<'de> de::EnumAccess<'de> for Variant<'_, 'de> {
    type Error = Miss;
    type Variant = Self;

    #[inline(always)]
    fn variant_seed<V: DeserializeSeed<'de>>(mut self, seed: V) -> Result<(V::Value, Self), Miss> {
        // Only a name is bare.
        if self.from.rest.first().is_none_or(|first| first & SIMPLE != TEXT) {
            return Err(miss());
        }
        Ok((seed.deserialize(self.from.again())?, self))
    }
}

impl<'de> de::VariantAccess<'de> for Variant<'_, 'de> {
    type Error = Miss;

    #[inline(always)]
    fn unit_variant(self) -> Result<(), Miss> {
        if self.bare { Ok(()) } else { Err(miss()) }
    }

    #[inline]
    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value, Miss> {
        seed.deserialize(self.value()?)
    }

    #[inline]
    fn tuple_variant<V: Visitor<'de>>(self, _: usize, visitor: V) -> Result<V::Value, Miss> {
        self.value()?.deserialize_seq(visitor)
    }

    #[inline(always)]
    fn struct_variant<V: Visitor<'de>>(
        self,
        names: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Miss> {
        self.value()?.deserialize_struct("", names, visitor)
    }
}

#[cfg(test)]
mod tests {
    use std::{collections::BTreeMap, fmt::Debug};

    use super::*;

    #[derive(Serialize, Deserialize, PartialEq, Debug, Default)]
    #[serde(default)]
    struct Inner {
        a: i64,
        #[serde(skip_serializing_if = "Option::is_none")]
        b: Option<u8>,
    }

    #[derive(Serialize, Deserialize, PartialEq, Debug)]
    enum Choice {
        A,
        B(i128),
        C(bool, ()),
        D { a: Inner },
    }

    #[derive(Serialize, Deserialize, PartialEq, Debug)]
    struct Outer {
        a: Inner,
        b: Option<u8>,
        c: Vec<Choice>,
        d: BTreeMap<String, u64>,
        e: (f64, serde_bytes::ByteBuf, crate::Any),
    }

    #[derive(Serialize, Deserialize, PartialEq, Debug, Default)]
    #[serde(default)]
    struct Aliased {
        #[serde(alias = "x")]
        a: u8,
        #[serde(skip_serializing_if = "Option::is_none")]
        b: Option<u8>,
        #[serde(skip_serializing_if = "Option::is_none")]
        c: Option<u8>,
    }

    #[derive(Serialize, Deserialize, PartialEq, Debug)]
    struct Lenient(#[serde(deserialize_with = "or_none")] Option<f64>);

    fn or_none<'de, D: Deserializer<'de>>(from: D) -> Result<Option<f64>, D::Error> {
        Ok(f64::deserialize(from).ok())
    }

    /// Returns whether the quick way read it.
    fn assert_agrees<T: DeserializeOwned + PartialEq + Debug>(body: &[u8]) -> bool {
        let (mut rest, mut decoder) = (body, Decoder::new(body));
        let (mut value, mut careful) = (Slot::<T>::EMPTY, Slot::<T>::EMPTY);
        if !value.quickly(&mut rest, &[], 0) {
            return false;
        }
        decoder.read(&mut careful, &[]).unwrap();
        let (value, careful) = (value.into_value(), careful.into_value());
        assert_eq!((format!("{value:?}"), rest), (format!("{careful:?}"), decoder.rest()), "{body:x?}");
        true
    }

    fn assert_agrees_after_any_change<T: DeserializeOwned + PartialEq + Debug>(body: &[u8]) {
        for place in 0..body.len() {
            assert_agrees::<T>(&body[..place]);
            for byte in 0..=255 {
                assert_agrees::<T>(&[&body[..place], &[byte], &body[place + 1..]].concat());
                assert_agrees::<T>(&[&body[..place], &[byte], &body[place..]].concat());
            }
        }
    }

    #[test]
    fn what_a_vat_writes_is_read_the_quick_way_and_nothing_is_read_differently() {
        let inner = |a| Inner { a, b: None };
        let outer = Outer {
            a: inner(i64::MIN),
            b: Some(200),
            c: vec![Choice::A, Choice::B(-70_000), Choice::C(true, ()), Choice::D { a: inner(300) }],
            d: [("né".to_owned(), u64::MAX)].into(),
            e: (0.5, vec![1; 30].into(), crate::Any),
        };
        let body = encode(&outer).body;
        assert!(assert_agrees::<Outer>(&body));
        assert_agrees_after_any_change::<Outer>(&body);

        let unstated = b"\x9f\xbf\x61a\x01\xff\xbf\x61b\x02\xff\xff";
        assert!(assert_agrees::<Vec<Inner>>(unstated));
        assert_agrees_after_any_change::<Vec<Inner>>(unstated);
    }

    #[test]
    fn a_compact_struct_is_stored_by_position_and_sent_by_name() {
        #[derive(Serialize, Deserialize, PartialEq, Debug, Default)]
        #[serde(rename = "$compact", default)]
        struct Compact {
            #[serde(skip_serializing_if = "Option::is_none")]
            a: Option<Option<u8>>,
            b: u8,
            #[serde(skip_serializing_if = "Option::is_none")]
            c: Option<Inner>,
        }
        let short = Compact { a: None, b: 7, c: None };
        assert_eq!(encode_as(Form::Exact, &short).body, b"\x9f\xf7\x07\xff");
        assert_eq!(encode(&short).body, b"\xa1\x61b\x07");
        for body in [&b"\xa1\x61b\x07"[..], b"\x82\xf7\x07"] {
            assert_eq!(decode::<Compact>(Value { body, refs: &[] }).as_ref(), Ok(&short));
        }
        for value in [short, Compact { a: Some(None), b: 200, c: Some(Inner::default()) }] {
            let stored = encode_as(Form::Exact, &value);
            assert!(assert_agrees::<Compact>(&stored.body));
            assert_eq!(decode(stored.as_value()), Ok(value));
            assert_agrees_after_any_change::<Compact>(&stored.body);
        }
    }

    #[test]
    fn aliases_and_swallowed_errors_do_not_mislead_it() {
        assert_agrees_after_any_change::<Aliased>(&encode(&Aliased { a: 1, b: Some(2), c: None }).body);
        assert_agrees_after_any_change::<Lenient>(&encode(&1).body);
    }

    #[test]
    fn a_type_that_takes_any_value_is_given_strings() {
        #[derive(Deserialize, PartialEq, Debug)]
        #[serde(untagged)]
        enum Either {
            Text(String),
            Bytes(serde_bytes::ByteBuf),
            Number(u8),
        }
        let body = encode(&["né", ""]).body;
        assert!(assert_agrees::<Vec<Either>>(&body));
        assert_agrees_after_any_change::<Vec<Either>>(&body);
    }

    #[test]
    fn it_stops_at_the_same_depth() {
        #[derive(Deserialize, PartialEq, Debug)]
        enum Nest {
            A,
            B(Vec<Nest>),
        }
        let nested = |pairs| [b"\xa1\x61B\x81".repeat(pairs), b"\x61A".to_vec()].concat();
        assert!(assert_agrees::<Nest>(&nested(MAX_DEPTH as usize / 2)));
        assert!(!assert_agrees::<Nest>(&nested(MAX_DEPTH as usize / 2 + 1)));
    }
}

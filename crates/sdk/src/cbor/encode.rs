//! Writes CBOR in its shortest form, so equal values have equal bytes.

use std::mem::MaybeUninit;

use serde::{Serialize, ser};
use vatkeep_abi::ValueBuf;

use super::*;

pub struct Encoder {
    body: Vec<u8>,
    exact: bool,
}

impl Encoder {
    pub(crate) fn new() -> Self {
        Self { body: Vec::with_capacity(256), exact: false }
    }

    pub(crate) fn exact() -> Self {
        Self { exact: true, ..Self::new() }
    }

    pub fn finish<T: Serialize + ?Sized>(mut self, value: &T) -> ValueBuf {
        let outer = WRITING.take();
        let written = value.serialize(&mut self);
        self.close(outer, written)
    }

    fn close(self, outer: Vec<Handle>, written: Result<(), Error>) -> ValueBuf {
        let refs = WRITING.replace(outer);
        if let Err(error) = written {
            panic!("a value cannot be written: {error}");
        }
        ValueBuf { body: self.body, refs }
    }

    pub(super) fn raw(&mut self, bytes: &[u8]) {
        self.body.extend_from_slice(bytes);
    }

    pub(super) fn into_body(self) -> Vec<u8> {
        self.body
    }

    #[inline]
    pub(super) fn head(&mut self, major: u8, number: u64) {
        if number < 24 { self.body.push(major | number as u8) } else { self.long_head(major, number) }
    }

    #[inline(never)]
    fn long_head(&mut self, major: u8, number: u64) {
        let (code, len) = match number {
            ..=0xff => (24, 1),
            0x100..=0xffff => (25, 2),
            0x1_0000..=0xffff_ffff => (26, 4),
            _ => (27, 8),
        };
        // A copy of fixed length is two stores.
        let (mut head, end) = ([major | code; 9], self.body.len() + 1 + len);
        head[1..].copy_from_slice(&(number << (64 - 8 * len)).to_be_bytes());
        self.body.extend_from_slice(&head);
        self.body.truncate(end);
    }

    #[inline(never)]
    fn string(&mut self, major: u8, bytes: &[u8]) {
        // Most strings are field names. In WebAssembly a copy of varying length is a call to the host, so they
        // are copied as two pieces of fixed length, which may overlap.
        let len = bytes.len();
        match (len, self.body.spare_capacity_mut().first_chunk_mut::<17>()) {
            (2..=16, Some([head, room @ ..])) => {
                head.write(major | len as u8);
                match len {
                    8.. => copy_ends::<8>(bytes, room),
                    4.. => copy_ends::<4>(bytes, room),
                    _ => copy_ends::<2>(bytes, room),
                }
                // SAFETY: the head and all `len` bytes after it have just been written.
                unsafe { self.body.set_len(self.body.len() + 1 + len) };
            }
            _ => {
                self.head(major, len as u64);
                self.raw(bytes);
            }
        }
    }

    fn big(&mut self, negative: bool, magnitude: u128) {
        match u64::try_from(magnitude) {
            Ok(small) => self.head(if negative { NEGATIVE } else { UNSIGNED }, small),
            Err(_) => {
                self.body.push(if negative { BIG_NEGATIVE } else { BIG_UNSIGNED });
                self.string(BYTES, &magnitude.to_be_bytes()[magnitude.leading_zeros() as usize / 8..]);
            }
        }
    }

    fn open(&mut self, major: u8, len: Option<usize>) -> Result<Items<'_>, Error> {
        match len {
            Some(len) => self.head(major, len as u64),
            None => self.body.push(major | UNSTATED_LENGTH),
        }
        Ok(Items { encoder: self, needs_break: len.is_none() })
    }

    #[inline(never)]
    fn mark_some(&mut self, start: usize) {
        if self.exact && matches!(self.body.get(start), Some(&(NULL | SOME))) {
            self.body.insert(start, SOME);
        }
    }

    fn variant(&mut self, name: &str) -> &mut Self {
        self.body.push(MAP | 1);
        self.string(TEXT, name.as_bytes());
        self
    }
}

/// Copies all of `from`, if it is `N` to `2 * N` bytes.
#[inline(always)]
fn copy_ends<const N: usize>(from: &[u8], to: &mut [MaybeUninit<u8>]) {
    let last = from.len() - N;
    to[..N].write_copy_of_slice(&from[..N]);
    to[last..][..N].write_copy_of_slice(&from[last..][..N]);
}

macro_rules! widen {
    ($($method:ident($narrow:ty) => $wide:ident;)+) => {$(
        fn $method(self, value: $narrow) -> Result<(), Error> {
            self.$wide(value.into())
        }
    )+};
}

impl<'a> Serializer for &'a mut Encoder {
    type Ok = ();
    type Error = Error;
    type SerializeSeq = Items<'a>;
    type SerializeTuple = Items<'a>;
    type SerializeTupleStruct = Items<'a>;
    type SerializeTupleVariant = Items<'a>;
    type SerializeMap = Items<'a>;
    type SerializeStruct = Items<'a>;
    type SerializeStructVariant = Items<'a>;

    widen! {
        serialize_u8(u8) => serialize_u64;
        serialize_u16(u16) => serialize_u64;
        serialize_u32(u32) => serialize_u64;
        serialize_i8(i8) => serialize_i64;
        serialize_i16(i16) => serialize_i64;
        serialize_i32(i32) => serialize_i64;
        serialize_f32(f32) => serialize_f64;
    }

    fn serialize_bool(self, value: bool) -> Result<(), Error> {
        self.body.push(if value { TRUE } else { FALSE });
        Ok(())
    }

    fn serialize_u64(self, value: u64) -> Result<(), Error> {
        self.head(UNSIGNED, value);
        Ok(())
    }

    fn serialize_i64(self, value: i64) -> Result<(), Error> {
        let (major, magnitude) = if value < 0 { (NEGATIVE, !value) } else { (UNSIGNED, value) };
        self.head(major, magnitude.cast_unsigned());
        Ok(())
    }

    fn serialize_u128(self, value: u128) -> Result<(), Error> {
        self.big(false, value);
        Ok(())
    }

    fn serialize_i128(self, value: i128) -> Result<(), Error> {
        self.big(value < 0, if value < 0 { !value } else { value }.cast_unsigned());
        Ok(())
    }

    fn serialize_f64(self, value: f64) -> Result<(), Error> {
        self.body.push(FLOAT_64);
        self.raw(&value.to_be_bytes());
        Ok(())
    }

    fn serialize_char(self, value: char) -> Result<(), Error> {
        self.serialize_str(value.encode_utf8(&mut [0; 4]))
    }

    fn serialize_str(self, value: &str) -> Result<(), Error> {
        self.string(TEXT, value.as_bytes());
        Ok(())
    }

    fn serialize_bytes(self, value: &[u8]) -> Result<(), Error> {
        self.string(BYTES, value);
        Ok(())
    }

    fn serialize_none(self) -> Result<(), Error> {
        self.serialize_unit()
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result<(), Error> {
        let start = self.body.len();
        value.serialize(&mut *self)?;
        self.mark_some(start);
        Ok(())
    }

    fn serialize_unit(self) -> Result<(), Error> {
        self.body.push(NULL);
        Ok(())
    }

    fn serialize_unit_struct(self, _: &str) -> Result<(), Error> {
        self.serialize_unit()
    }

    fn serialize_unit_variant(self, _: &str, _: u32, variant: &str) -> Result<(), Error> {
        self.serialize_str(variant)
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: &str, value: &T) -> Result<(), Error> {
        value.serialize(self)
    }

    #[inline]
    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        name: &str,
        _: u32,
        variant: &str,
        value: &T,
    ) -> Result<(), Error> {
        if name == REF_STRUCT {
            self.body.extend_from_slice(REF_PREFIX);
        } else {
            self.variant(variant);
        }
        value.serialize(self)
    }

    fn serialize_seq(self, len: Option<usize>) -> Result<Items<'a>, Error> {
        self.open(LIST, len)
    }

    fn serialize_tuple(self, len: usize) -> Result<Items<'a>, Error> {
        self.open(LIST, Some(len))
    }

    fn serialize_tuple_struct(self, _: &str, len: usize) -> Result<Items<'a>, Error> {
        self.open(LIST, Some(len))
    }

    fn serialize_tuple_variant(self, _: &str, _: u32, variant: &str, len: usize) -> Result<Items<'a>, Error> {
        self.variant(variant).open(LIST, Some(len))
    }

    fn serialize_map(self, len: Option<usize>) -> Result<Items<'a>, Error> {
        self.open(MAP, len)
    }

    fn serialize_struct(self, _: &str, len: usize) -> Result<Items<'a>, Error> {
        self.open(MAP, Some(len))
    }

    fn serialize_struct_variant(
        self,
        _: &str,
        _: u32,
        variant: &str,
        len: usize,
    ) -> Result<Items<'a>, Error> {
        self.variant(variant).open(MAP, Some(len))
    }
}

/// An open list or map.
pub struct Items<'a> {
    encoder: &'a mut Encoder,
    needs_break: bool,
}

macro_rules! items {
    ($($kind:ident: $($method:ident($($name:ident)?)),+;)+) => {$(
        impl ser::$kind for Items<'_> {
            type Ok = ();
            type Error = Error;

            $(fn $method<T: Serialize + ?Sized>(&mut self, $($name: &str,)? value: &T) -> Result<(), Error> {
                $(self.encoder.string(TEXT, $name.as_bytes());)?
                value.serialize(&mut *self.encoder)
            })+

            fn end(self) -> Result<(), Error> {
                if self.needs_break {
                    self.encoder.body.push(BREAK);
                }
                Ok(())
            }
        }
    )+};
}

items! {
    SerializeSeq: serialize_element();
    SerializeTuple: serialize_element();
    SerializeTupleStruct: serialize_field();
    SerializeTupleVariant: serialize_field();
    SerializeMap: serialize_key(), serialize_value();
    SerializeStruct: serialize_field(name);
    SerializeStructVariant: serialize_field(name);
}

//! Writes CBOR in its shortest form, so equal values have equal bytes.

use std::{mem::MaybeUninit, slice};

use serde::{Serialize, ser};
use vatkeep_abi::ValueBuf;

use super::*;

pub struct Encoder {
    body: Vec<u8>,
    refs: Vec<Handle>,
    exact: bool,
}

/// Writes a head that is followed by a number of 24 or more, and returns its length.
#[inline(never)]
fn long_head(room: &mut [MaybeUninit<u8>; 9], major: u8, number: u64) -> usize {
    let mut write = |code, digits: &[u8]| {
        room[0].write(major | code);
        room[1..][..digits.len()].write_copy_of_slice(digits);
        1 + digits.len()
    };
    match number {
        ..=0xff => write(24, &[number as u8]),
        0x100..=0xffff => write(25, &(number as u16).to_be_bytes()),
        0x1_0000..=0xffff_ffff => write(26, &(number as u32).to_be_bytes()),
        _ => write(27, &number.to_be_bytes()),
    }
}

impl Encoder {
    #[inline(always)]
    pub(crate) fn new() -> Self {
        Self { body: Vec::with_capacity(256), refs: Vec::new(), exact: false }
    }

    #[inline(always)]
    pub(crate) fn exact() -> Self {
        Self { exact: true, ..Self::new() }
    }

    #[inline(always)]
    pub fn finish<T: Serialize + ?Sized>(mut self, value: &T) -> ValueBuf {
        #[cold]
        fn unwritable(error: Error) -> ! {
            panic!("a value cannot be written: {error}")
        }
        value.serialize(&mut self).unwrap_or_else(|error| unwritable(error));
        self.into_value()
    }

    #[inline(always)]
    pub(super) fn into_value(self) -> ValueBuf {
        ValueBuf { body: self.body, refs: self.refs }
    }

    #[inline(always)]
    pub(super) fn raw(&mut self, bytes: &[u8]) {
        self.append(bytes.len(), |room| room.write_copy_of_slice(bytes).len());
    }

    /// `write` is lent `most` bytes, and returns how many of them it has written.
    #[inline(always)]
    fn append(&mut self, most: usize, write: impl FnOnce(&mut [MaybeUninit<u8>]) -> usize) {
        #[cold]
        #[inline(never)]
        fn grow(body: &mut Vec<u8>, more: usize) {
            body.reserve(more);
        }
        let len = self.body.len();
        if self.body.spare_capacity_mut().len() < most {
            grow(&mut self.body, most);
        }
        // SAFETY: there is that much room, and each caller writes what it says that it has.
        unsafe {
            let written = write(slice::from_raw_parts_mut(self.body.as_mut_ptr().add(len).cast(), most));
            self.body.set_len(len.unchecked_add(written));
        }
    }

    #[inline(always)]
    pub(super) fn head(&mut self, major: u8, number: u64) {
        self.append(9, |room| {
            if number >= 24 {
                return long_head(room.try_into().expect("that is its length"), major, number);
            }
            room[0].write(major | number as u8);
            1
        });
    }

    #[inline(never)]
    fn string(&mut self, major: u8, bytes: &[u8]) {
        self.head(major, bytes.len() as u64);
        self.raw(bytes);
    }

    /// Once this is inlined, a name is a constant, and takes a store or two.
    #[inline(always)]
    fn name(&mut self, name: &str) {
        if name.len() >= 24 {
            return self.string(TEXT, name.as_bytes());
        }
        self.append(1 + name.len(), |room| {
            room[0].write(TEXT | name.len() as u8);
            1 + room[1..].write_copy_of_slice(name.as_bytes()).len()
        });
    }

    /// Adds a reference to the table, and writes its place there.
    #[inline(never)]
    pub(super) fn place(&mut self, handle: Handle) {
        if self.refs.capacity() == 0 {
            self.refs = Vec::with_capacity(8);
        }
        self.head(UNSIGNED, self.refs.len() as u64);
        self.refs.push(handle);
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

    #[inline(always)]
    fn open(&mut self, major: u8, len: Option<usize>) -> Result<Items<'_>, Error> {
        match len {
            Some(len) => self.head(major, len as u64),
            None => self.raw(&[major | UNSTATED_LENGTH]),
        }
        Ok(Items { encoder: self, needs_break: len.is_none() })
    }

    #[cold]
    fn mark_some(&mut self, start: usize) {
        self.body.insert(start, SOME);
    }

    #[inline(always)]
    fn variant(&mut self, name: &str) -> &mut Self {
        self.raw(&[MAP | 1]);
        self.name(name);
        self
    }
}

macro_rules! widen {
    ($($method:ident($narrow:ty) => $wide:ident;)+) => {$(
        #[inline(always)]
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

    #[inline(always)]
    fn serialize_bool(self, value: bool) -> Result<(), Error> {
        self.raw(&[if value { TRUE } else { FALSE }]);
        Ok(())
    }

    #[inline(always)]
    fn serialize_u64(self, value: u64) -> Result<(), Error> {
        self.head(UNSIGNED, value);
        Ok(())
    }

    #[inline(always)]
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

    #[inline(always)]
    fn serialize_str(self, value: &str) -> Result<(), Error> {
        self.string(TEXT, value.as_bytes());
        Ok(())
    }

    #[inline(always)]
    fn serialize_bytes(self, value: &[u8]) -> Result<(), Error> {
        self.string(BYTES, value);
        Ok(())
    }

    #[inline(always)]
    fn serialize_none(self) -> Result<(), Error> {
        self.serialize_unit()
    }

    #[inline(always)]
    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result<(), Error> {
        let start = self.body.len();
        value.serialize(&mut *self)?;
        if self.exact && matches!(self.body.get(start), Some(&(NULL | SOME))) {
            self.mark_some(start);
        }
        Ok(())
    }

    #[inline(always)]
    fn serialize_unit(self) -> Result<(), Error> {
        self.raw(&[NULL]);
        Ok(())
    }

    #[inline(always)]
    fn serialize_unit_struct(self, _: &str) -> Result<(), Error> {
        self.serialize_unit()
    }

    #[inline(always)]
    fn serialize_unit_variant(self, name: &str, number: u32, variant: &str) -> Result<(), Error> {
        if name == REF_STRUCT {
            self.place(Handle(number))
        } else {
            self.name(variant)
        }
        Ok(())
    }

    #[inline(always)]
    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: &str, value: &T) -> Result<(), Error> {
        value.serialize(self)
    }

    #[inline(always)]
    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        name: &str,
        _: u32,
        variant: &str,
        value: &T,
    ) -> Result<(), Error> {
        if name == REF_STRUCT {
            self.raw(REF_PREFIX);
        } else {
            self.variant(variant);
        }
        value.serialize(self)
    }

    #[inline(always)]
    fn serialize_seq(self, len: Option<usize>) -> Result<Items<'a>, Error> {
        self.open(LIST, len)
    }

    #[inline(always)]
    fn serialize_tuple(self, len: usize) -> Result<Items<'a>, Error> {
        self.open(LIST, Some(len))
    }

    #[inline(always)]
    fn serialize_tuple_struct(self, _: &str, len: usize) -> Result<Items<'a>, Error> {
        self.open(LIST, Some(len))
    }

    #[inline(always)]
    fn serialize_tuple_variant(self, _: &str, _: u32, variant: &str, len: usize) -> Result<Items<'a>, Error> {
        self.variant(variant).open(LIST, Some(len))
    }

    fn serialize_map(self, len: Option<usize>) -> Result<Items<'a>, Error> {
        self.open(MAP, len)
    }

    #[inline(always)]
    fn serialize_struct(self, _: &str, len: usize) -> Result<Items<'a>, Error> {
        self.open(MAP, Some(len))
    }

    #[inline(always)]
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

            $(#[inline(always)]
            fn $method<T: Serialize + ?Sized>(&mut self, $($name: &str,)? value: &T) -> Result<(), Error> {
                $(self.encoder.name($name);)?
                value.serialize(&mut *self.encoder)
            })+

            #[inline(always)]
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

//! Writes CBOR in its shortest form, so equal values have equal bytes. It refuses what is too deep to be read.
//! Only what would be taken for a reference, or for a promise to follow, is written longer.

use std::mem::MaybeUninit;

use serde::{Serialize, ser};
use vatkeep_abi::ValueBuf;

use super::*;
use crate::buffer::{Buffer, Draft, Room};

pub(crate) struct Encoder<'room> {
    to: Draft<'room>,
    form: Form,
    depth: u32,
    /// Where the body ended after the latest reference.
    after_reference: usize,
    has_promise: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Form {
    Plain,
    /// For what never leaves the vat.
    Exact,
}

/// Writes a head that is followed by a number of 24 or more, and returns its length.
#[inline(never)]
fn long_head(room: &mut [MaybeUninit<u8>; 9], major: u8, number: u64) -> usize {
    // It takes 1, 2, 4 or 8 bytes. All eight are written, which needs no branch.
    let size = u32::from(number > 0xff) + u32::from(number > 0xffff) + u32::from(number > 0xffff_ffff);
    room[0].write(major | 24 | size as u8);
    room[1..].write_copy_of_slice(&number.wrapping_shl(64_u32.wrapping_sub(8 << size)).to_be_bytes());
    (1_usize << size).wrapping_add(1)
}

impl<'room> Encoder<'room> {
    /// For a value that is to be kept.
    #[inline(always)]
    pub(crate) fn new(form: Form) -> Self {
        Self::onto(Draft { body: Buffer::with_capacity(Room::BYTES), refs: Buffer::EMPTY }, form)
    }

    #[inline(always)]
    pub(crate) fn within(room: &'room mut Room, form: Form) -> Self {
        Self::onto(Draft::within(room), form)
    }

    #[inline(always)]
    fn onto(to: Draft<'room>, form: Form) -> Self {
        Self { to, form, depth: 0, after_reference: 0, has_promise: false }
    }

    /// Panics if the value cannot be written.
    #[inline]
    pub(crate) fn write(&mut self, value: &dyn AnyValue) {
        value.write(self).unwrap_or_else(|error| unwritable(error));
    }

    /// Writes as much of the value as can be written.
    #[inline]
    pub(crate) fn write_leniently(&mut self, value: &dyn AnyValue) {
        _ = value.write(self);
    }

    #[inline(always)]
    pub(crate) fn as_value(&self) -> Value<'_> {
        self.to.as_value()
    }

    #[inline(always)]
    pub(crate) fn into_value(self) -> ValueBuf {
        self.to.into_value()
    }

    #[inline(always)]
    pub(crate) fn raw(&mut self, bytes: &[u8]) {
        self.to.body.extend(bytes);
    }

    /// Adds a value that is already encoded. Nothing before it may have had references.
    pub(crate) fn end_with(&mut self, value: Value<'_>) {
        self.to.extend(value);
    }

    #[inline(always)]
    pub(super) fn head(&mut self, major: u8, number: u64) {
        let write = |room: &mut [MaybeUninit<u8>]| {
            if number >= 24 {
                return long_head(room.try_into().expect("that is its length"), major, number);
            }
            room[0].write(major | number as u8);
            1
        };
        // SAFETY: it returns how many it wrote.
        unsafe { self.to.body.append(9, write) };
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
        let write = |room: &mut [MaybeUninit<u8>]| {
            room[0].write(TEXT | name.len() as u8);
            1 + room[1..].write_copy_of_slice(name.as_bytes()).len()
        };
        // SAFETY: it returns how many it wrote.
        unsafe { self.to.body.append(1 + name.len(), write) };
    }

    /// Adds a reference to the table, and writes its place there.
    #[inline(never)]
    pub(super) fn place(&mut self, handle: Handle) {
        self.head(UNSIGNED, self.to.refs.len() as u64);
        self.to.refs.push(handle);
        self.after_reference = self.to.body.len();
    }

    /// Lengthens the key of the entry that has just been written, if that looks like a reference and is none. Serde
    /// spreads a flattened reference among other entries.
    #[inline(always)]
    fn end_entry(&mut self, key_at: usize) {
        if let Some([0x64, b'$', b'r', b'e', b'f', UNSIGNED..NEGATIVE, ..]) = self.to.body.get(key_at..)
            && self.after_reference != self.to.body.len()
        {
            self.insert(key_at, TEXT | 24);
            self.to.body[key_at + 1] = REF_KEY.len() as u8;
        }
    }

    /// Serde may spread a reference among a map's other entries, where 0.4 wrote data just so. In a message its place
    /// is therefore written in four bytes, as no number of that size is.
    #[cold]
    fn end_spread_reference(&mut self) {
        let place = self.to.refs.len() as u32 - 1;
        let mut written = Encoder::new(Form::Plain);
        written.head(UNSIGNED, place.into());
        let at = self.after_reference - written.to.body.len();
        for _ in written.to.body.len()..5 {
            self.to.body.push(0);
        }
        self.to.body[at] = UNSIGNED | 26;
        self.to.body[at + 1..].copy_from_slice(&place.to_be_bytes());
        self.after_reference = self.to.body.len();
    }

    #[inline(always)]
    fn descend(&mut self) -> Result<(), Error> {
        self.depth += 1;
        if self.depth > MAX_DEPTH { Err(too_deep()) } else { Ok(()) }
    }

    fn big(&mut self, negative: bool, magnitude: u128) {
        match u64::try_from(magnitude) {
            Ok(small) => self.head(if negative { NEGATIVE } else { UNSIGNED }, small),
            Err(_) => {
                self.to.body.push(if negative { BIG_NEGATIVE } else { BIG_UNSIGNED });
                self.string(BYTES, &magnitude.to_be_bytes()[magnitude.leading_zeros() as usize / 8..]);
            }
        }
    }

    #[inline(always)]
    fn open(&mut self, major: u8, len: Option<usize>) -> Result<Items<'_, 'room>, Error> {
        let outer_depth = self.depth;
        self.descend()?;
        match len {
            Some(len) => self.head(major, len as u64),
            None => self.raw(&[major | UNSTATED_LENGTH]),
        }
        Ok(Items {
            encoder: self,
            needs_break: len.is_none(),
            absent: None,
            outer_depth,
            key_at: 0,
            has_reference: false,
        })
    }

    /// Ends a wrapper that has no form of its own. The kernel follows a result that is just a promise, byte for byte,
    /// so a wrapped one has its place written the long way.
    #[inline(always)]
    fn end_wrapper(&mut self) {
        if self.has_promise && self.form == Form::Plain && *self.to.body == *REF_BODY {
            self.to.body[REF_PREFIX.len()] = UNSIGNED | 24;
            self.to.body.push(0);
        }
    }

    #[cold]
    fn insert(&mut self, at: usize, byte: u8) {
        let end = self.to.body.len();
        self.to.body.push(byte);
        self.to.body.copy_within(at..end, at + 1);
        self.to.body[at] = byte;
    }

    #[inline(always)]
    fn open_variant(&mut self, name: &str, major: u8, len: usize) -> Result<Items<'_, 'room>, Error> {
        let outer_depth = self.depth;
        self.open(MAP, Some(1))?.encoder.name(name);
        self.open(major, Some(len)).map(|items| Items { outer_depth, ..items })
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

impl<'a, 'room> Serializer for &'a mut Encoder<'room> {
    type Ok = ();
    type Error = Error;
    type SerializeSeq = Items<'a, 'room>;
    type SerializeTuple = Items<'a, 'room>;
    type SerializeTupleStruct = Items<'a, 'room>;
    type SerializeTupleVariant = Items<'a, 'room>;
    type SerializeMap = Items<'a, 'room>;
    type SerializeStruct = Items<'a, 'room>;
    type SerializeStructVariant = Items<'a, 'room>;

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
        self.to.body.push(FLOAT_64);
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
        // A packed record's length is a constant, and then this is a few stores.
        if let Ok(len @ 24..) = u8::try_from(value.len()) {
            self.raw(&[BYTES | 24, len])
        } else {
            self.head(BYTES, value.len() as u64)
        }
        self.raw(value);
        Ok(())
    }

    #[inline(always)]
    fn serialize_none(self) -> Result<(), Error> {
        self.serialize_unit()
    }

    #[inline(always)]
    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result<(), Error> {
        let start = self.to.body.len();
        value.serialize(&mut *self)?;
        if matches!(self.to.body.get(start), Some(&(NULL | SOME))) {
            self.insert(start, SOME);
        }
        self.end_wrapper();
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
            self.has_promise |= variant == "Promise";
            self.place(Handle(number))
        } else {
            self.name(variant)
        }
        Ok(())
    }

    #[inline(always)]
    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: &str, value: &T) -> Result<(), Error> {
        value.serialize(&mut *self)?;
        self.end_wrapper();
        Ok(())
    }

    #[inline(always)]
    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        _: &str,
        _: u32,
        variant: &str,
        value: &T,
    ) -> Result<(), Error> {
        let mut entry = self.open(MAP, Some(1))?;
        entry.field(variant, value)?;
        entry.close()
    }

    #[inline(always)]
    fn serialize_seq(self, len: Option<usize>) -> Result<Items<'a, 'room>, Error> {
        self.open(LIST, len)
    }

    #[inline(always)]
    fn serialize_tuple(self, len: usize) -> Result<Items<'a, 'room>, Error> {
        self.open(LIST, Some(len))
    }

    #[inline(always)]
    fn serialize_tuple_struct(self, _: &str, len: usize) -> Result<Items<'a, 'room>, Error> {
        self.open(LIST, Some(len))
    }

    #[inline(always)]
    fn serialize_tuple_variant(
        self,
        _: &str,
        _: u32,
        variant: &str,
        len: usize,
    ) -> Result<Items<'a, 'room>, Error> {
        self.open_variant(variant, LIST, len)
    }

    fn serialize_map(self, len: Option<usize>) -> Result<Items<'a, 'room>, Error> {
        self.open(MAP, len)
    }

    #[inline(always)]
    fn serialize_struct(self, name: &str, len: usize) -> Result<Items<'a, 'room>, Error> {
        if name == COMPACT_STRUCT && self.form == Form::Exact {
            return self.open(LIST, None).map(|items| Items { absent: Some(0), ..items });
        }
        self.open(MAP, Some(len))
    }

    #[inline(always)]
    fn serialize_struct_variant(
        self,
        _: &str,
        _: u32,
        variant: &str,
        len: usize,
    ) -> Result<Items<'a, 'room>, Error> {
        self.open_variant(variant, MAP, len)
    }
}

/// An open list or map.
pub(crate) struct Items<'a, 'room> {
    encoder: &'a mut Encoder<'room>,
    needs_break: bool,
    /// In a compact struct, how many fields have been left out since the last that was written.
    absent: Option<usize>,
    outer_depth: u32,
    /// Where a map's latest key begins.
    key_at: usize,
    /// Whether a reference has been spread among its entries.
    has_reference: bool,
}

impl Items<'_, '_> {
    #[inline(always)]
    fn field<T: Serialize + ?Sized>(&mut self, name: &str, value: &T) -> Result<(), Error> {
        #[inline(never)]
        fn leave_out(encoder: &mut Encoder<'_>, fields: usize) {
            (0..fields).for_each(|_| encoder.raw(&[ABSENT]));
        }
        let key_at = self.encoder.to.body.len();
        match self.absent.as_mut().map(std::mem::take) {
            None => self.encoder.name(name),
            Some(0) => {}
            Some(fields) => leave_out(self.encoder, fields),
        }
        self.item(value)?;
        if name == REF_KEY && self.absent.is_none() {
            self.encoder.end_entry(key_at);
        }
        Ok(())
    }

    #[inline(always)]
    fn item<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<(), Error> {
        value.serialize(&mut *self.encoder)
    }

    #[inline(always)]
    fn key<T: Serialize + ?Sized>(&mut self, key: &T) -> Result<(), Error> {
        self.key_at = self.encoder.to.body.len();
        self.item(key)
    }

    #[inline(always)]
    fn value<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<(), Error> {
        self.item(value)?;
        let encoder = &mut *self.encoder;
        if encoder.after_reference == encoder.to.body.len()
            && encoder.form == Form::Plain
            && matches!(
                encoder.to.body[self.key_at..],
                [0x64, b'$', b'r', b'e', b'f', UNSIGNED..NEGATIVE, ..]
            )
        {
            if std::mem::replace(&mut self.has_reference, true) {
                return Err(Error::new(format_args!(
                    "two flattened references would have the one key `$ref`"
                )));
            }
            encoder.end_spread_reference();
        }
        encoder.end_entry(self.key_at);
        Ok(())
    }

    #[inline(always)]
    fn close(self) -> Result<(), Error> {
        if self.needs_break {
            self.encoder.raw(&[BREAK]);
        }
        self.encoder.depth = self.outer_depth;
        Ok(())
    }
}

macro_rules! items {
    ($($kind:ident: $($method:ident($($name:ident)?) => $write:ident),+;)+) => {$(
        impl ser::$kind for Items<'_, '_> {
            type Ok = ();
            type Error = Error;

            $(#[inline(always)]
            fn $method<T: Serialize + ?Sized>(&mut self, $($name: &str,)? value: &T) -> Result<(), Error> {
                self.$write($($name,)? value)
            }

            $(#[inline(always)]
            fn skip_field(&mut self, $name: &str) -> Result<(), Error> {
                _ = $name;
                self.absent = self.absent.map(|fields| fields.wrapping_add(1));
                Ok(())
            })?)+

            #[inline(always)]
            fn end(self) -> Result<(), Error> {
                self.close()
            }
        }
    )+};
}

items! {
    SerializeSeq: serialize_element() => item;
    SerializeTuple: serialize_element() => item;
    SerializeTupleStruct: serialize_field() => item;
    SerializeTupleVariant: serialize_field() => item;
    SerializeMap: serialize_key() => key, serialize_value() => value;
    SerializeStruct: serialize_field(name) => field;
    SerializeStructVariant: serialize_field(name) => field;
}

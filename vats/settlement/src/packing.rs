//! The encoding of a try's rows and messages. It has no names or tags, so a field or a variant may only be added at the end
//! of its type, and a stored type needs a new map for that.

use std::{
    cell::OnceCell,
    ops::{Deref, Range},
};

use postcard::ser_flavors::Flavor;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use vatkeep_sdk::Bytes;

struct Appending<'a>(&'a mut Vec<u8>);

impl Flavor for Appending<'_> {
    type Output = ();

    #[inline(always)]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        // Most numbers take one byte, and a copy of unknown length is a call out of the sandbox.
        match bytes {
            [only] => self.0.push(*only),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    #[inline(always)]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.try_extend(&[byte])
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

pub fn append(bytes: &mut Vec<u8>, value: &impl Serialize) {
    postcard::serialize_with_flavor(value, Appending(bytes)).expect("every list has its length");
}

pub fn pack(value: &impl Serialize) -> Bytes {
    let mut bytes = Vec::with_capacity(256);
    append(&mut bytes, value);
    bytes.into()
}

/// For what this vat has packed itself.
pub fn unpack<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> T {
    postcard::from_bytes(bytes).expect("this vat packed it")
}

/// A part of a row that never changes. It is packed once, and unpacked only in the cranks that look at it.
pub struct Fixed<T> {
    /// The row that it was read from, or else only itself.
    bytes: Bytes,
    place: Range<usize>,
    value: OnceCell<Box<T>>,
}

impl<T: Serialize> Fixed<T> {
    pub fn new(value: T) -> Self {
        let bytes = pack(&value);
        Self { place: 0..bytes.len(), bytes, value: Box::new(value).into() }
    }

    /// It is not the first thing in its row.
    pub fn within(row: Bytes, place: Range<usize>) -> Self {
        Self { bytes: row, place, value: OnceCell::new() }
    }

    pub fn packed(&self) -> &[u8] {
        &self.bytes[self.place.clone()]
    }

    /// It is empty unless it was read from one.
    pub fn row(&self) -> &[u8] {
        if self.place.start > 0 { &self.bytes } else { &[] }
    }
}

impl<T: DeserializeOwned> Deref for Fixed<T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.value.get_or_init(|| unpack(&self.bytes[self.place.clone()]))
    }
}

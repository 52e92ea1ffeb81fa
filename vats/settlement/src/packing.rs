//! The encoding of a try's rows and messages. It has no names or tags, so a field or a variant may only be added at the end
//! of its type, and a stored type needs a new map for that.

use std::{
    cell::OnceCell,
    ops::{Deref, Range},
    rc::Rc,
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

/// This and the next five write what `append` would.
#[inline(always)]
pub fn put_number(row: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        row.push(number as u8 | 0x80);
        number >>= 7;
    }
    row.push(number as u8);
}

#[inline(always)]
pub fn put_amount(row: &mut Vec<u8>, amount: i64) {
    put_number(row, (amount << 1 ^ amount >> 63).cast_unsigned());
}

#[inline(always)]
pub fn put_count(row: &mut Vec<u8>, count: usize) {
    put_number(row, count as u64);
}

#[inline(never)]
pub fn put_bytes(row: &mut Vec<u8>, bytes: &[u8]) {
    put_count(row, bytes.len());
    if !bytes.is_empty() {
        row.extend_from_slice(bytes);
    }
}

#[inline(always)]
pub fn put_option<T>(row: &mut Vec<u8>, value: Option<T>, put: impl FnOnce(&mut Vec<u8>, T)) {
    row.push(value.is_some().into());
    if let Some(value) = value {
        put(row, value);
    }
}

#[inline(always)]
pub fn put_side(row: &mut Vec<u8>, (ledger, account): (&[u8], u64)) {
    put_bytes(row, ledger);
    put_number(row, account);
}

/// A number that is likely to be near the `last`, on either side, which it then replaces.
#[inline(always)]
pub fn put_step(row: &mut Vec<u8>, last: &mut u64, number: u64) {
    let step = number.wrapping_sub(std::mem::replace(last, number)) as i64;
    put_number(row, (step << 1 ^ step >> 63) as u64);
}

/// For a part of a row that this vat has laid out by hand. Its ranges are of the whole row.
pub struct Reader<'a> {
    row: &'a [u8],
    at: usize,
}

impl<'a> Reader<'a> {
    #[inline(always)]
    pub fn new(row: &'a [u8], part: Range<usize>) -> Self {
        Self { row: &row[..part.end], at: part.start }
    }

    #[inline(always)]
    pub fn byte(&mut self) -> u8 {
        self.at += 1;
        self.row[self.at - 1]
    }

    #[inline(always)]
    pub fn array<const N: usize>(&mut self) -> [u8; N] {
        self.at += N;
        *self.row[..self.at].last_chunk().expect("it has just been passed")
    }

    #[inline(always)]
    pub fn word(&mut self) -> u64 {
        u64::from_le_bytes(self.array())
    }

    #[inline(always)]
    pub fn number(&mut self) -> u64 {
        let (mut number, mut shift) = (0, 0);
        loop {
            let byte = self.byte();
            number |= u64::from(byte & 0x7f).wrapping_shl(shift);
            if byte < 0x80 {
                return number;
            }
            shift += 7;
        }
    }

    #[inline(always)]
    pub fn step(&mut self, last: &mut u64) -> u64 {
        let step = self.number();
        *last = last.wrapping_add(step >> 1 ^ (step & 1).wrapping_neg());
        *last
    }

    #[inline(always)]
    pub fn count(&mut self) -> usize {
        self.number() as usize
    }

    #[inline(always)]
    pub fn range(&mut self) -> Range<usize> {
        let length = self.count();
        self.at += length;
        self.at - length..self.at
    }

    pub fn bytes(&mut self) -> Bytes {
        match self.range() {
            range if range.is_empty() => Bytes::new(),
            range => self.row[range].to_vec().into(),
        }
    }

    pub fn is_at_end(&self) -> bool {
        self.at == self.row.len()
    }

    /// For what is left out if nothing follows it.
    #[inline(always)]
    pub fn packed_or_default<T: Deserialize<'a> + Default>(&mut self) -> T {
        if self.is_at_end() { T::default() } else { self.packed() }
    }

    #[inline(never)]
    fn packed<T: Deserialize<'a>>(&mut self) -> T {
        let (value, rest) = postcard::take_from_bytes(&self.row[self.at..]).expect("this vat packed it");
        self.at = self.row.len() - rest.len();
        value
    }
}

/// A part of a row that never changes. It is packed once, and unpacked only in the cranks that look at it.
pub struct Fixed<T> {
    source: Rc<Bytes>,
    place: Range<usize>,
    value: OnceCell<Box<T>>,
}

impl<T> Fixed<T> {
    pub fn new(value: T, packed: Bytes) -> Self {
        Self { place: 0..packed.len(), source: Rc::new(packed), value: Box::new(value).into() }
    }

    pub fn within(source: Rc<Bytes>, place: Range<usize>) -> Self {
        Self { source, place, value: OnceCell::new() }
    }

    pub fn packed(&self) -> &[u8] {
        &self.source[self.place.clone()]
    }

    /// The row that it was read from, or else only itself.
    pub fn source(&self) -> &[u8] {
        &self.source
    }
}

impl<T: DeserializeOwned> Deref for Fixed<T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.value.get_or_init(|| unpack(self.packed()))
    }
}

//! Map keys, as bytes that sort the way the keys do. No key's bytes are a prefix of another's, so tuples sort by
//! their parts. This encoding is stored: it must never change.

use std::mem::MaybeUninit;

use vatkeep_abi::{Handle, Key, MAX_KEY_BYTES};

use crate::{Bytes, Moment, Ref, Time, buffer::Buffer};

pub struct KeyBuf<'room> {
    object: Option<Handle>,
    bytes: Buffer<'room, u8>,
    /// Of the text and byte strings that have been written, before they were encoded.
    string_bytes: usize,
}

impl KeyBuf<'static> {
    pub(crate) fn of(key: &(impl KeyPart + ?Sized)) -> Self {
        with_key(key, Self::copy)
    }

    #[inline(never)]
    pub(crate) fn copy(key: Key<'_>) -> Self {
        let mut bytes = Buffer::with_capacity(key.bytes.len());
        bytes.extend(key.bytes);
        Self { object: key.object, bytes, string_bytes: 0 }
    }
}

impl KeyBuf<'_> {
    #[inline(always)]
    pub(crate) fn as_key(&self) -> Key<'_> {
        Key { object: self.object, bytes: &self.bytes }
    }
}

/// Encodes a key that is needed only for a moment, and so seldom allocates.
#[inline(always)]
pub(crate) fn with_key<R>(key: &(impl KeyPart + ?Sized), look: impl FnOnce(Key<'_>) -> R) -> R {
    let mut room = [MaybeUninit::uninit(); 80];
    let mut buf = KeyBuf { object: None, bytes: Buffer::within(&mut room), string_bytes: 0 };
    key.write(&mut buf);
    look(buf.as_key())
}

pub struct KeyReader<'a>(pub(crate) Key<'a>);

const CHANGED: &str = "a stored key is not of this map's key type";

impl KeyReader<'_> {
    fn byte(&mut self) -> u8 {
        *self.0.bytes.split_off_first().expect(CHANGED)
    }
}

/// A key, or the borrowed form of one. Implement it for your own type by writing its fields in order.
pub trait KeyPart {
    fn write(&self, key: &mut KeyBuf<'_>);
}

/// Integers, text, bytes, times, references, and tuples of them with at most one reference. Keys with a reference
/// sort by it first, in a stable but meaningless order.
pub trait MapKey: KeyPart {
    fn read(key: &mut KeyReader<'_>) -> Self;
}

/// Its length, then its significant bytes.
impl KeyPart for u64 {
    fn write(&self, key: &mut KeyBuf<'_>) {
        let len = 8 - self.leading_zeros() / 8;
        // A copy of fixed length is two stores.
        let write = |room: &mut [MaybeUninit<u8>]| {
            room[0].write(len as u8);
            room[1..].write_copy_of_slice(&self.unbounded_shl(64 - 8 * len).to_be_bytes());
            1 + len as usize
        };
        // SAFETY: it writes all nine.
        unsafe { key.bytes.append(9, write) };
    }
}

impl MapKey for u64 {
    #[inline(never)]
    fn read(key: &mut KeyReader<'_>) -> Self {
        (0..key.byte()).fold(0, |number, _| number << 8 | Self::from(key.byte()))
    }
}

macro_rules! through_u64 {
    ($($key:ty: |$own:ident| $to:expr, |$number:ident| $from:expr;)+) => {$(
        impl KeyPart for $key {
            fn write(&self, key: &mut KeyBuf<'_>) {
                let $own = *self;
                KeyPart::write(&$to, key);
            }
        }

        impl MapKey for $key {
            fn read(key: &mut KeyReader<'_>) -> Self {
                let $number = u64::read(key);
                $from
            }
        }
    )+};
}

through_u64! {
    u8: |own| u64::from(own), |number| number.try_into().expect(CHANGED);
    u16: |own| u64::from(own), |number| number.try_into().expect(CHANGED);
    u32: |own| u64::from(own), |number| number.try_into().expect(CHANGED);
    i64: |own| (own ^ i64::MIN).cast_unsigned(), |number| number.cast_signed() ^ i64::MIN;
    Time: |own| own.0, |number| Time(number);
    Moment: |own| own.0, |number| Moment(number);
}

/// Ends with 0. Within it, 0 and 1 become 1 1 and 1 2.
impl KeyPart for [u8] {
    #[inline(never)]
    fn write(&self, key: &mut KeyBuf<'_>) {
        key.string_bytes += self.len();
        assert!(
            key.string_bytes <= MAX_KEY_BYTES,
            "a map key has {} bytes; the limit is {MAX_KEY_BYTES}",
            key.string_bytes
        );
        const ONES: u64 = u64::MAX / 255;
        let all_over_one = |word: u64| word.wrapping_sub(2 * ONES) & !word & (128 * ONES) == 0;
        let (words, rest) = self.as_chunks();
        if words.iter().all(|word| all_over_one(u64::from_le_bytes(*word)))
            && rest.iter().all(|&byte| byte > 1)
        {
            key.bytes.extend(self);
        } else {
            for &byte in self {
                if byte > 1 { key.bytes.push(byte) } else { key.bytes.extend(&[1, byte + 1]) }
            }
        }
        key.bytes.push(0);
    }
}

impl KeyPart for Bytes {
    fn write(&self, key: &mut KeyBuf<'_>) {
        self.as_slice().write(key);
    }
}

impl MapKey for Bytes {
    #[inline(never)]
    fn read(key: &mut KeyReader<'_>) -> Self {
        let mut bytes = Self::new();
        loop {
            match key.byte() {
                0 => return bytes,
                1 => bytes.push(key.byte() - 1),
                byte => bytes.push(byte),
            }
        }
    }
}

impl KeyPart for str {
    fn write(&self, key: &mut KeyBuf<'_>) {
        self.as_bytes().write(key);
    }
}

impl KeyPart for String {
    fn write(&self, key: &mut KeyBuf<'_>) {
        self.as_bytes().write(key);
    }
}

impl MapKey for String {
    #[inline(never)]
    fn read(key: &mut KeyReader<'_>) -> Self {
        Self::from_utf8(Bytes::read(key).into_vec()).unwrap_or_else(|_| panic!("{}", CHANGED))
    }
}

impl<T> KeyPart for Ref<T> {
    fn write(&self, key: &mut KeyBuf<'_>) {
        assert!(key.object.replace(self.handle()).is_none(), "a key can hold only one reference");
    }
}

impl<T> MapKey for Ref<T> {
    fn read(key: &mut KeyReader<'_>) -> Self {
        Self::from_handle(key.0.object.expect(CHANGED))
    }
}

macro_rules! tuple {
    ($($part:ident $place:tt),+) => {
        impl<$($part: KeyPart),+> KeyPart for ($($part),+) {
            fn write(&self, key: &mut KeyBuf<'_>) {
                $(self.$place.write(key);)+
            }
        }

        impl<$($part: MapKey),+> MapKey for ($($part),+) {
            fn read(key: &mut KeyReader<'_>) -> Self {
                ($($part::read(key)),+)
            }
        }
    };
}

tuple!(A 0, B 1);
tuple!(A 0, B 1, C 2);
tuple!(A 0, B 1, C 2, D 3);

#[cfg(test)]
mod tests {
    use super::*;

    fn assert_sorted_and_readable<K: MapKey + PartialEq + std::fmt::Debug>(keys: &[K]) {
        let encoded: Vec<_> = keys.iter().map(KeyBuf::of).collect();
        assert!(encoded.windows(2).all(|pair| *pair[0].bytes < *pair[1].bytes));
        for (key, buf) in keys.iter().zip(&encoded) {
            assert_eq!(&K::read(&mut KeyReader(buf.as_key())), key);
        }
    }

    #[test]
    fn keys_sort_as_their_values_do() {
        assert_sorted_and_readable(&[0, 1, 255, 256, 65_535, 1 << 32, u64::MAX]);
        assert_sorted_and_readable(&[i64::MIN, -256, -1, 0, 1, i64::MAX]);
        let pairs =
            [("", 9), ("\0", 0), ("\0\0", 0), ("\u{1}", 0), ("a", 1), ("a", 300), ("a\0", 0), ("ab", 0)];
        for escaped in [0, 1] {
            let long = (0..20).map(|place| [&[2; 20][..place], &[escaped], &[2; 20][place..]].concat());
            assert_sorted_and_readable(&long.map(Bytes::from).collect::<Vec<_>>());
        }
        assert_sorted_and_readable(&pairs.map(|(text, number): (_, u32)| (text.to_owned(), number)));
    }
}

//! Row keys. A key's bytes sort exactly as the key does.

use std::hash::{BuildHasher, Hash, Hasher};

use vatkeep_wire::{Export, KernelId, Question, Tag, Token};

pub(crate) trait Key: Clone + Ord + Hash + 'static {
    fn write(&self, out: &mut Vec<u8>);
    fn read(bytes: &mut &[u8]) -> Option<Self>;

    /// Like `hash`, but always inlined. A hasher gathers small parts into words, which is free only if it sees them all.
    #[inline(always)]
    fn feed(&self, hasher: &mut impl Hasher) {
        self.hash(hasher);
    }

    #[inline(always)]
    fn hash_by(&self, hashers: &impl BuildHasher) -> u64 {
        let mut hasher = hashers.build_hasher();
        self.feed(&mut hasher);
        hasher.finish()
    }

    /// The part of the key that a counter gave, if there is one. Rows that are made together have close numbers,
    /// and are mostly used and deleted together too.
    #[inline]
    fn serial(&self) -> Option<u64> {
        None
    }

    /// The same key with another serial number.
    #[inline]
    fn with_serial(&self, _: u64) -> Self {
        self.clone()
    }

    /// Keys that differ only in this number, which is below 8, hash alike, and so share cache lines in an index.
    #[inline]
    fn sibling(&self) -> u8 {
        0
    }
}

impl<const N: usize> Key for [u8; N] {
    fn write(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(self);
    }

    fn read(bytes: &mut &[u8]) -> Option<Self> {
        let (head, rest) = bytes.split_first_chunk()?;
        *bytes = rest;
        Some(*head)
    }
}

impl Key for u64 {
    #[inline]
    fn write(&self, out: &mut Vec<u8>) {
        self.to_be_bytes().write(out);
    }

    #[inline]
    fn read(bytes: &mut &[u8]) -> Option<Self> {
        Key::read(bytes).map(Self::from_be_bytes)
    }

    #[inline]
    fn serial(&self) -> Option<u64> {
        Some(*self)
    }

    #[inline]
    fn with_serial(&self, serial: u64) -> Self {
        serial
    }
}

/// Makes a type a key by way of another key that sorts the same.
macro_rules! key_via {
    ($type:ty, $into:expr, $from:expr) => {
        impl $crate::state::Key for $type {
            #[inline]
            fn write(&self, out: &mut Vec<u8>) {
                $crate::state::Key::write(&($into)(*self), out)
            }

            #[inline]
            fn read(bytes: &mut &[u8]) -> Option<Self> {
                $crate::state::Key::read(bytes).map($from)
            }

            #[inline]
            fn serial(&self) -> Option<u64> {
                $crate::state::Key::serial(&($into)(*self))
            }

            #[inline]
            fn with_serial(&self, serial: u64) -> Self {
                ($from)($crate::state::Key::with_serial(&($into)(*self), serial))
            }
        }
    };
}
pub(crate) use key_via;

key_via!(u8, u8::to_be_bytes, u8::from_be_bytes);
key_via!(u32, u32::to_be_bytes, u32::from_be_bytes);
key_via!(KernelId, |id: KernelId| id.0, KernelId);
key_via!(Token, |token: Token| token.0, Token);
key_via!(Export, |export: Export| (export.number, export.tag.0), |(number, tag)| Export {
    number,
    tag: Tag(tag)
});
key_via!(
    Question,
    |question| match question {
        Question::Result(number) => (0u8, number),
        Question::Passed(number) => (1, number),
    },
    |(kind, number): (u8, u64)| if kind == 0 { Question::Result(number) } else { Question::Passed(number) }
);

macro_rules! tuple_key {
    ($($part:ident $index:tt),+; $last:tt) => {
        impl<$($part: Key),+> Key for ($($part,)+) {
            #[inline]
            fn write(&self, out: &mut Vec<u8>) {
                $(self.$index.write(out);)+
            }

            #[inline]
            fn read(bytes: &mut &[u8]) -> Option<Self> {
                Some(($($part::read(bytes)?,)+))
            }

            #[inline(always)]
            fn feed(&self, hasher: &mut impl Hasher) {
                $(self.$index.feed(hasher);)+
            }

            #[inline]
            fn serial(&self) -> Option<u64> {
                self.$last.serial()
            }

            #[inline]
            fn with_serial(&self, serial: u64) -> Self {
                let mut key = self.clone();
                key.$last = self.$last.with_serial(serial);
                key
            }

            #[inline]
            fn sibling(&self) -> u8 {
                self.$last.sibling()
            }
        }
    };
}

tuple_key!(A 0, B 1; 1);
tuple_key!(A 0, B 1, C 2; 2);
tuple_key!(A 0, B 1, C 2, D 3; 3);

//! `#[record(packed)]`: a struct of numbers as one byte string, so that reading or writing it is little more than a copy.
//!
//! Each field takes its type's whole width, least significant byte first, in the order of declaration. This encoding is
//! stored: it must never change.

use std::fmt;

use serde::{Deserializer, de};

use crate::{Moment, Time};

/// A field of a packed record.
#[diagnostic::on_unimplemented(message = "a packed record has only integers, `bool`, `Time` and `Moment`")]
pub trait Packed: Copy {
    const BYTES: usize;
    /// What a schema calls it. Unlike an ordinary number, it cannot be widened.
    const KIND: &'static str;
    /// What tells it from others of its kind, or nothing.
    const MEANING: &'static str;

    fn put(self, to: &mut &mut [u8]);
    fn take(from: &mut &[u8]) -> Self;
}

const ROOM: &str = "a packed record is as long as its fields";

macro_rules! packed {
    ($($field:ty as $kind:ident $($meaning:literal)?: |$own:ident| $to:expr, |$number:ident| $from:expr;)+) => {$(
        impl Packed for $field {
            const BYTES: usize = size_of::<Self>();
            const KIND: &'static str = concat!("a packed ", stringify!($kind));
            const MEANING: &'static str = concat!($($meaning)?);

            #[inline(always)]
            fn put(self, to: &mut &mut [u8]) {
                let $own = self;
                to.split_off_mut(..Self::BYTES).expect(ROOM).copy_from_slice(&$to.to_le_bytes());
            }

            #[inline(always)]
            fn take(from: &mut &[u8]) -> Self {
                let $number;
                ($number, *from) = from.split_first_chunk().map(|(first, rest)| (*first, rest)).expect(ROOM);
                $from
            }
        }
    )+};
    ($($integer:ident)+) => { packed! { $($integer as $integer: |own| own, |bytes| Self::from_le_bytes(bytes);)+ } };
}

packed!(u8 u16 u32 u64 u128 i8 i16 i32 i64 i128);

packed! {
    bool as bool: |own| u8::from(own), |bytes| u8::from_le_bytes(bytes) != 0;
    Time as u64: |own| own.0, |bytes| Self(u64::from_le_bytes(bytes));
    Moment as u64 "a Moment": |own| own.0, |bytes| Self(u64::from_le_bytes(bytes));
}

/// Gives `unpack` a byte string of just that length.
#[inline(always)]
pub fn read_packed<'de, D: Deserializer<'de>, T>(
    from: D,
    bytes: usize,
    unpack: impl FnOnce(&[u8]) -> T,
) -> Result<T, D::Error> {
    struct Fields<F>(usize, F);
    impl<T, F: FnOnce(&[u8]) -> T> de::Visitor<'_> for Fields<F> {
        type Value = T;

        fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            write!(f, "a packed record of {} bytes", self.0)
        }

        #[inline(always)]
        fn visit_bytes<E: de::Error>(self, bytes: &[u8]) -> Result<T, E> {
            if bytes.len() == self.0 { Ok(self.1(bytes)) } else { Err(E::invalid_length(bytes.len(), &self)) }
        }

        #[inline(always)]
        fn visit_borrowed_bytes<E: de::Error>(self, bytes: &[u8]) -> Result<T, E> {
            self.visit_bytes(bytes)
        }
    }
    from.deserialize_bytes(Fields(bytes, unpack))
}

//! What a vat can send where no signature states the reader's type: [`Data`], and what borrows or holds some.
//!
//! ```compile_fail,E0277
//! # use vatkeep_sdk::{prelude::*, serde::*};
//! #[derive(Serialize)]
//! #[serde(crate = "vatkeep_sdk::serde", untagged)]
//! enum Sum { Euros(u64), Cents(u64) }
//!
//! fn pay(till: Ref) {
//!     till.call::<()>("pay", (Sum::Cents(5),));
//! }
//! ```
//!
//! ```compile_fail,E0277
//! # use vatkeep_sdk::{prelude::*, serde::*};
//! # #[derive(Serialize)] #[serde(crate = "vatkeep_sdk::serde", untagged)]
//! # pub enum Sum { Euros(u64), Cents(u64) }
//! # #[object] pub struct Till {}
//! #[methods]
//! impl Till {
//!     pub fn tip(&self) -> (&'static str, Sum) { ("tip", Sum::Cents(5)) }
//! }
//! ```

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Serialize, Serializer};

use super::{Claim, Data};
use crate::cbor::{self, Form};

/// What can be given to `call`, `Reply::new`, `Restart::new` or `with_data`, or be a result that borrows. `#[record]`
/// implements it, as do the standard types and borrows of them all.
#[diagnostic::on_unimplemented(
    message = "the SDK cannot tell whether a `{Self}` arrives as the same value",
    note = "make it a #[record] or wrap it in one; if it has no untagged enum, `AsWritten` sends it unchecked"
)]
pub trait Sendable: Serialize {
    /// Traps unless the claim holds.
    #[doc(hidden)]
    fn assert_claim(&self, claim: Claim);
}

/// Sends a value of any type just as it is written, as a client does. Its reader takes the first untagged variant that fits.
#[derive(Clone, Copy, Debug)]
pub struct AsWritten<T>(pub T);

impl<T: Serialize> Serialize for AsWritten<T> {
    #[inline(always)]
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        self.0.serialize(to)
    }
}

#[inline(always)]
pub fn assert_claim<T: Data>(value: &T, claim: Claim) {
    match claim {
        _ if value.proves(claim) => {}
        Claim::Arrives => cbor::assert_arrives(value, T::is_same),
        _ => cbor::assert_is_copy(cbor::encode_as(Form::Exact, value).as_value(), value),
    }
}

/// `[generics] type => |value| each list of its parts`
macro_rules! by_parts {
    ($([$($generics:tt)*] $type:ty => |$value:pat_param| $($parts:expr),*;)+) => {$(
        impl<$($generics)*> Sendable for $type where Self: Serialize {
            #[inline(always)]
            fn assert_claim(&self, _claim: Claim) {
                let $value = self;
                $(IntoIterator::into_iter($parts).for_each(|part| Sendable::assert_claim(part, _claim));)*
            }
        }
    )+};
}

by_parts! {
    [] str => |_|;
    [] serde_bytes::Bytes => |_|;
    [T] AsWritten<T> => |_|;
    [T: Sendable + ?Sized] &T => |own| [&**own];
    [T: Sendable + ?Sized] &mut T => |own| [&**own];
    [T: Sendable + ?Sized] Box<T> => |own| [&**own];
    [T: Sendable + ToOwned + ?Sized] std::borrow::Cow<'_, T> => |own| [&**own];
    [T: Sendable] Option<T> => |own| own;
    [T: Sendable, E: Sendable] Result<T, E> => |own| own, own.as_ref().err();
    [T: Sendable] [T] => |own| own;
    [T: Sendable, const N: usize] [T; N] => |own| own;
    [T: Sendable] Vec<T> => |own| own;
    [T: Sendable] VecDeque<T> => |own| own;
    [T: Sendable] BTreeSet<T> => |own| own;
    [K: Sendable, V: Sendable] BTreeMap<K, V> => |own| own.keys(), own.values();
}

macro_rules! tuples {
    () => {};
    ($first:ident $($rest:ident)*) => {
        #[allow(non_snake_case)]
        const _: () = {
            by_parts! { [$first: Sendable $(, $rest: Sendable)*] ($first, $($rest),*) => |($first, $($rest),*)| [$first] $(, [$rest])*; }
        };
        tuples!($($rest)*);
    };
}

tuples!(A B C D E F G H I J K L M N O P);

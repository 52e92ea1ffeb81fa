//! What a vat can keep: values that can be compared with what they are read back as.
//!
//! Serde cannot do that, since two values may make just the same calls on a serializer. So a type that can be
//! compared in no other way does not compile, in a record, in a method's signature or as a step's result:
//!
//! ```compile_fail,E0277
//! # use vatkeep_sdk::{prelude::*, serde::*};
//! #[derive(Serialize, Deserialize)]
//! #[serde(crate = "vatkeep_sdk::serde", untagged)]
//! enum Sum { Euros(u64), Cents(u64) }
//!
//! #[record]
//! struct Takings(Vec<(Ref, Sum)>);
//! ```
//!
//! ```compile_fail,E0277
//! # use vatkeep_sdk::{prelude::*, serde::*};
//! # #[derive(Serialize, Deserialize)] #[serde(crate = "vatkeep_sdk::serde", untagged)]
//! # pub enum Sum { Euros(u64), Cents(u64) }
//! # #[object] pub struct Till {}
//! #[methods]
//! impl Till {
//!     pub fn pay(&self, sum: Sum) {}
//! }
//! ```
//!
//! ```compile_fail,E0277
//! # use vatkeep_sdk::{prelude::*, serde::*};
//! # #[derive(Serialize, Deserialize)] #[serde(crate = "vatkeep_sdk::serde", untagged)]
//! # enum Sum { Euros(u64), Cents(u64) }
//! # fn step<T: vatkeep_sdk::Object>(this: Ref<T>) {
//! this.read(|_| Sum::Cents(5));
//! # }
//! ```

mod sendable;
mod standard;

use std::marker::PhantomData;

pub use sendable::{AsWritten, Sendable, assert_claim};
use serde::{Serialize, de::DeserializeOwned};

use crate::cbor;

/// What can be stored, or saved as a step's result. `#[record]` implements it, as do the standard types.
///
/// A field, an argument or a result may also be of any type that has `PartialEq`.
#[diagnostic::on_unimplemented(
    message = "the SDK cannot tell whether a `{Self}` is read back as the same value",
    note = "a field, an argument or a result needs a type that is made of #[record]s and standard types, or has `PartialEq`",
    note = "elsewhere, make it a #[record], wrap it in one, or implement `Data` for it"
)]
pub trait Data: Serialize + DeserializeOwned {
    /// Whether `copy`, which was read from what this wrote, may stand for it.
    fn is_same(&self, copy: &Self) -> bool;

    /// Spares the value around this one from being read back. `false` is always safe.
    #[doc(hidden)]
    fn proves(&self, claim: Claim) -> bool {
        cbor::try_alone(self, claim, Self::is_same)
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Claim {
    /// In a message, no variant of it is read as another.
    Arrives,
    /// It reads back equal.
    ReadsBack,
    /// Its type shows that it reads back equal, and has no `Cell` or the like.
    Plain,
}

pub trait Codec: Serialize + DeserializeOwned {}

impl<T: Serialize + DeserializeOwned> Codec for T {}

/// Any type. `(&&&&Judged::<T>(..)).judge()` gives the first of these that fits it, by method lookup.
pub struct Judged<T: ?Sized>(pub PhantomData<T>);

pub struct AsData;
pub struct ByEquality;
/// For a type that cannot be read as itself, such as a result that borrows.
pub struct Unread;

pub trait Judge {
    type By;

    fn judge(&self) -> Self::By;
}

macro_rules! judges {
    ($([$($bounds:tt)+] $judged:ty => $by:ident;)+) => {$(
        impl<T: $($bounds)+> Judge for $judged {
            type By = $by;

            #[inline(always)]
            fn judge(&self) -> $by {
                $by
            }
        }
    )+};
}

judges! {
    [Data] &&&Judged<T> => AsData;
    [Codec + PartialEq] &&Judged<T> => ByEquality;
    // Using this one is the compile error.
    [Codec] &Judged<T> => AsData;
    [?Sized] Judged<T> => Unread;
}

impl AsData {
    #[inline(always)]
    pub fn is_same<T: Data>(&self, value: &T, copy: &T) -> bool {
        value.is_same(copy)
    }

    #[inline(always)]
    pub fn proves<T: Data>(&self, value: &T, claim: Claim) -> bool {
        value.proves(claim)
    }

    #[inline(always)]
    pub fn may_differ<T: Data>(&self, value: &T) -> bool {
        cbor::may_differ(&|| value.proves(Claim::Arrives))
    }

    #[inline(always)]
    pub fn assert_arrives<T: Data>(&self, value: &T) {
        assert_claim(value, Claim::Arrives);
    }
}

impl ByEquality {
    #[inline(always)]
    pub fn is_same<T: Codec + PartialEq>(&self, value: &T, copy: &T) -> bool {
        value == copy || cbor::differ_only_by_nan(value, copy)
    }

    #[inline(always)]
    pub fn proves<T: Codec + PartialEq>(&self, value: &T, claim: Claim) -> bool {
        cbor::try_alone(value, claim, |value, copy| self.is_same(value, copy))
    }

    #[inline(always)]
    pub fn may_differ<T: Codec + PartialEq>(&self, value: &T) -> bool {
        cbor::may_differ(&|| self.proves(value, Claim::Arrives))
    }

    #[inline(always)]
    pub fn assert_arrives<T: Codec + PartialEq>(&self, value: &T) {
        cbor::assert_arrives(value, |value, copy| self.is_same(value, copy));
    }
}

impl Unread {
    /// A field of such a type is read by a function of its own.
    #[inline(always)]
    pub fn is_same<T: PartialEq + ?Sized>(&self, value: &T, copy: &T) -> bool {
        value == copy
    }

    #[inline(always)]
    pub fn proves<T: ?Sized>(&self, _: &T, _: Claim) -> bool {
        false
    }

    #[inline(always)]
    pub fn may_differ<T: ?Sized>(&self, _: &T) -> bool {
        cbor::may_differ(&|| true)
    }

    #[inline(always)]
    pub fn assert_arrives<T: Sendable + ?Sized>(&self, value: &T) {
        value.assert_claim(Claim::Arrives);
    }
}

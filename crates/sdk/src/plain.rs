//! Values whose types show that they read back equal, and that nothing in them changes through a shared borrow. The
//! SDK's checks of both would prove nothing of those, so it leaves them out.
//!
//! `#[record]` implements [`Plain`] field by field, and only if it knows every `#[serde(..)]` attribute to be harmless.

use crate::{Any, Bytes, Data, Moment, Promise, Ref, Resolver, Time, cbor};

#[derive(Clone, Copy, PartialEq)]
pub enum Claim {
    /// It reads back equal. A field of an unknown type is tried by itself.
    ReadsBack,
    /// It reads back equal, and has no `Cell` or the like.
    Plain,
}

pub trait Plain {
    /// `false` is always safe.
    fn proves(&self, claim: Claim) -> bool;
}

/// One with no type parameter to ask in turn. To ask a variable that has would bind a type that is yet to be inferred.
pub trait Whole: Plain {}

impl<T: Whole + ?Sized> Whole for &T {}
impl<T> Whole for Ref<T> {}

/// A value of any type; method lookup chooses how to ask it.
pub struct Asked<'a, T: ?Sized>(pub &'a T);

pub trait Answer {
    #[inline(always)]
    fn answer(&self, _: Claim) -> bool {
        false
    }
}

impl<T: ?Sized> Answer for Asked<'_, T> {}

impl<T: Data> Answer for &Asked<'_, T> {
    #[inline(always)]
    fn answer(&self, claim: Claim) -> bool {
        claim == Claim::ReadsBack && cbor::reads_back_quickly(self.0)
    }
}

impl<T: Plain + ?Sized> Answer for &&Asked<'_, T> {
    #[inline(always)]
    fn answer(&self, claim: Claim) -> bool {
        self.0.proves(claim)
    }
}

macro_rules! plain {
    ($([$($generics:tt)*] $type:ty => |$value:pat_param, $claim:pat_param| $proof:expr;)+) => {$(
        impl<$($generics)*> Plain for $type {
            #[inline(always)]
            fn proves(&self, claim: Claim) -> bool {
                let ($value, $claim) = (self, claim);
                $proof
            }
        }
    )+};
    ($($leaf:ty),+) => {
        plain! { $([] $leaf => |_, _| true;)+ }
        $(impl Whole for $leaf {})+
    };
}

plain!(u8, u16, u32, u64, u128, usize, i8, i16, i32, i64, i128, isize);
plain!((), bool, char, str, String, Bytes, Time, Moment, Any);

/// Serde grows a longer list by doubling, so its reader may need more memory than its writer had.
const EXACT_BYTES: usize = 1 << 20;

// A `BTreeMap` or `BTreeSet` is not among them, since its order may depend on a field that is skipped.
plain! {
    [] f64 => |_, _| true;
    [T] Ref<T> => |_, _| true;
    [T] Promise<T> => |_, _| true;
    [T] Resolver<T> => |_, _| true;
    [T: Plain + ?Sized] &T => |inner, claim| T::proves(inner, claim);
    [T: Plain] Box<T> => |inner, claim| T::proves(inner, claim);
    [T: Plain] Option<T> => |option, claim| option.as_ref().is_none_or(|inner| inner.proves(claim));
    [T: Plain] [T] => |items, claim| size_of_val(items) <= EXACT_BYTES && items.iter().all(|item| item.proves(claim));
    [T: Plain] Vec<T> => |items, claim| items.as_slice().proves(claim);
    [A: Plain, B: Plain] (A, B) => |(a, b), claim| a.proves(claim) && b.proves(claim);
    [A: Plain, B: Plain, C: Plain] (A, B, C) => |(a, b, c), claim| a.proves(claim) && b.proves(claim) && c.proves(claim);
}

//! What a method's return type means, however it is spelt.
//!
//! Rust has no specialisation, but it prefers an inherent constant to a trait's. `#[methods]` asks [`Kind`] about each
//! type, and picks its [`Returns`] by the answers.

use std::marker::PhantomData;

use crate::{Error, Promise, Result, Sendable, data::Claim};

/// The result of a method that sometimes has its value, and sometimes only a promise of it. Its caller gets a `T` either way.
#[derive(serde::Serialize)]
#[serde(untagged, bound = "T: serde::Serialize")]
pub enum Eventual<T> {
    Now(T),
    Later(Promise<T>),
}

impl<T: Sendable> Sendable for Eventual<T> {
    fn assert_claim(&self, claim: Claim) {
        if let Self::Now(value) = self {
            value.assert_claim(claim);
        }
    }
}

/// Is written as its value is, but is never followed, even if that is written as a bare promise.
#[derive(serde::Serialize)]
pub(crate) struct Unfollowed<'a, T>(pub &'a T);

pub struct Kind<T>(PhantomData<T>);

/// The answers for every other type.
pub trait OtherKind {
    const FAILS: bool = false;
    const FOLLOWS: bool = false;
}

impl<T> OtherKind for Kind<T> {}

impl<T, E> Kind<Result<T, E>> {
    pub const FAILS: bool = true;
}

impl<T> Kind<Promise<T>> {
    pub const FOLLOWS: bool = true;
}

impl<T, E> Kind<Result<Promise<T>, E>> {
    pub const FOLLOWS: bool = true;
}

impl<T> Kind<Eventual<T>> {
    pub const FOLLOWS: bool = true;
}

impl<T, E> Kind<Result<Eventual<T>, E>> {
    pub const FOLLOWS: bool = true;
}

pub trait Returns<const FAILS: bool, const FOLLOWS: bool> {
    /// What the method gives to the kernel.
    type Reply;
    /// What its caller gets. The kernel makes a call's result follow a promise that its method returns.
    type Value;
    const IS_FOLLOWED: bool = FOLLOWS;

    fn into_result(self) -> Result<Self::Reply>;
}

macro_rules! returns {
    ($($follows:literal: $reply:ty;)+) => {$(
        impl<T> Returns<false, $follows> for $reply {
            type Reply = Self;
            type Value = T;

            #[inline(always)]
            fn into_result(self) -> Result<Self> {
                Ok(self)
            }
        }

        impl<T, E: Into<Error>> Returns<true, $follows> for Result<$reply, E> {
            type Reply = $reply;
            type Value = T;

            #[inline(always)]
            fn into_result(self) -> Result<$reply> {
                self.map_err(Into::into)
            }
        }
    )+};
}

returns! {
    false: T;
    true: Promise<T>;
    true: Eventual<T>;
}

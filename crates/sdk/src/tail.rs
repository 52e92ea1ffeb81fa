//! Tail calls. One replaces the whole call, so it is sound only if no function between it and the method has more to do.
//!
//! `#[methods]` and `#[tails]` begin each `async` function with [`Last::enter`], and pass each future that it awaits last
//! through [`Last::pass`]. The right to make a tail call so goes down the stack by the name of a function, and is lost
//! at any that is unmarked or goes on afterwards. Outside those functions, `tail!` does not compile:
//!
//! ```compile_fail,E0425
//! # use vatkeep_sdk::prelude::*;
//! # #[object] pub struct Clock {}
//! # #[methods] impl Clock { pub async fn tick(this: Ref<Self>) {} }
//! async fn helper(clock: Ref<Clock>) {
//!     tail!(Clock::tick(clock))
//! }
//! ```

use std::{any::type_name, cell::Cell, future::Pending};

use vatkeep_abi::{Handle, ValueBuf};

use crate::{
    Arguments, Object, Ref,
    cbor::{self, Form},
    data::Codec,
    history::{self, Stop},
    stored,
};

thread_local! {
    /// The type of the future that is about to be awaited last.
    static AWAITED: Cell<&'static str> = const { Cell::new("") };
}

/// Whether the call ends when the running function does.
#[derive(Clone, Copy)]
pub struct Last(bool);

impl Last {
    pub const METHOD: Self = Self(true);

    /// `F` is a closure that is written directly in the function, and so is named after its future.
    #[inline(always)]
    pub fn enter<F>(_: F) -> Self {
        Self(type_name::<F>().strip_suffix("::{{closure}}") == Some(AWAITED.take()))
    }

    /// The function awaits this at once, and returns its output.
    #[inline(always)]
    pub fn pass<F: IntoFuture>(self, future: F) -> F {
        AWAITED.set(if self.0 { type_name::<F>() } else { "" });
        future
    }

    /// The function awaits this at once, drops its output, and returns `()`.
    #[inline(always)]
    pub fn pass_unit<F: IntoFuture>(self, future: F) -> F {
        Self(self.0 && type_name::<F::Output>() == "()").pass(future)
    }

    #[inline(always)]
    #[track_caller]
    pub fn assert(self) {
        assert!(
            self.0,
            "this `tail!` would skip the rest of a caller; each must await the next last, and a helper needs #[tails]"
        );
    }
}

/// Never finishes: the caller's future is dropped, and the method takes its place. It reads `args` as an `A`.
pub fn tail<T: Object, A: Codec, R>(
    this: Ref<T>,
    method: &'static str,
    are_plain: bool,
    are_same: impl Fn(&A) -> bool,
    args: impl Arguments,
) -> Pending<R> {
    let written = cbor::encode_as(Form::Exact, args.as_list());
    if !are_plain {
        cbor::assert_reads_back(written.as_value(), are_same);
    }
    stop(this.handle(), T::CLASS, method, written);
    std::future::pending()
}

#[inline(never)]
fn stop(target: Handle, class: u32, method: &'static str, args: ValueBuf) {
    assert!(stored::is_own(target, class), "a tail call to `{method}` needs an object of this vat");
    history::with(|history| history.stop(Stop::Tail { class, target, method, args }));
}

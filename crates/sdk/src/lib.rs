//! Write a vat: objects whose state is durable, and whose methods may await other vats.
//!
//! ```
//! use vatkeep_sdk::prelude::*;
//!
//! #[object]
//! pub struct Counter {
//!     count: u64,
//! }
//!
//! #[methods]
//! impl Counter {
//!     pub fn add(&mut self, amount: u64) -> u64 {
//!         self.count += amount;
//!         self.count
//!     }
//!
//!     pub async fn copy(this: Ref<Self>, other: Ref<Counter>) -> Result<()> {
//!         let count = other.add(0).await?;
//!         this.update(|counter| counter.count = count);
//!         Ok(())
//!     }
//! }
//!
//! impl Vat for Counter {
//!     fn start(_: Args) -> Result<Ref<Self>> {
//!         Ok(Ref::new(Counter { count: 0 }))
//!     }
//! }
//!
//! vat!(Counter);
//! export!(run);
//! ```
//!
//! Everything here acts on the running crank, and panics outside one. `vatkeep-testkit` runs vats in tests.

mod alarm;
mod args;
mod batch;
mod buffer;
mod captures;
pub mod cbor;
mod clock;
mod crank;
mod data;
mod deed;
mod error;
mod grant;
mod hashing;
mod history;
mod items;
mod key;
mod lending;
mod map;
mod packed;
mod promise;
mod reference;
mod returns;
mod routine;
mod schema;
mod slices;
mod step;
mod stored;
mod tail;
mod trail;
mod vat;
mod wait;

pub use alarm::Alarm;
pub use args::{Args, Arguments};
pub use batch::{Answers, Batch, Item, Replies};
pub use clock::{Moment, Time, incarnation, kernel_may_have_lost_state, now, random};
pub use data::{AsWritten, Data, Sendable};
pub use deed::check_is_kernel;
pub use error::{Error, Result};
pub use grant::{Member, address, caller, granted, member, withdraw_grant};
pub use items::declare_items;
pub use key::{KeyBuf, KeyPart, KeyReader, MapKey};
pub use map::{Entries, Map};
pub use promise::{Promise, Resolver};
pub use reference::{Any, Expiring, OneWay, Ref, Target};
pub use returns::Eventual;
pub use serde;
/// Bytes, which JSON shows as `{"$bytes": "base64"}`. A `Vec<u8>` would be a list of numbers.
pub use serde_bytes::ByteBuf as Bytes;
pub use slices::{Slice, Sliced, is_spent, page_of};
pub use stored::{Object, Stored};
pub use vat::{Cancelled, Reply, Restart, SendFailure, TakeOver, Vat};
pub use vatkeep_abi::{self as abi, Code, Effect};
pub use vatkeep_sdk_macros::{methods, object, record, section, tail, tails};
pub use wait::{Elapsed, Wait, first, join, join_all, sleep, sleep_until, timeout, timeout_at, try_join_all};

/// What nearly every vat uses.
pub mod prelude {
    pub use std::time::Duration;

    pub use crate::{
        Alarm, Answers, Any, Args, Batch, Bytes, Cancelled, Code, Effect, Error, Map, Moment, Promise, Ref,
        Replies, Reply, Resolver, Restart, Result, SendFailure, Sliced, TakeOver, Target, Time, Vat, bail,
        debug, ensure, error, export, first, incarnation, info, is_spent, join, join_all, methods, now,
        object, page_of, random, record, section, sleep, sleep_until, tail, tails, timeout, timeout_at,
        try_join_all, vat, warn,
    };
}

/// What the macros expand to.
#[doc(hidden)]
pub mod __private {
    pub use vatkeep_guest::{AnyHost, entry, seal::Tracking};
    pub use vatkeep_sdk_macros::Describe;

    pub use crate::{
        batch::offer,
        captures::{Capture, TraceCapture},
        crank::log,
        data::{Claim, Codec, Judge, Judged, Unread, assert_claim},
        map::Owner,
        packed::{Packed, read_packed},
        returns::{Kind, OtherKind, Returns},
        schema::{DescribeHeld, Described, Fill, Filled, Held, MapField, Part, Shape, Type, Usage, by_name},
        slices::HAS_SMALL_LIMITS,
        stored::{Section, distinct_maps, migrate, unknown_version},
        tail::{Last, tail},
        vat::{Call, Class, Flow, Methods, distinct, drive, reply, run},
    };
}

/// Lists a vat's object types, the root first, and defines `pub fn run`, which runs one of its cranks.
#[macro_export]
macro_rules! vat {
    ($root:ty $(, $object:ty)* $(,)?) => {
        /// Runs one crank of this vat.
        pub fn run(delivery: $crate::abi::Delivery<'_>, host: &mut $crate::__private::AnyHost<'_>) -> $crate::abi::End {
            use $crate::__private::Class;
            const CLASSES: &[Class] = &[Class::of::<$root>() $(, Class::of::<$object>())*];
            const _: () = assert!(
                $crate::__private::distinct(CLASSES),
                "two of these object types have the same class; rename one, or use #[object(name = \"..\")]"
            );
            $crate::__private::run::<$root>(CLASSES, delivery, host)
        }
    };
}

/// Makes a `run` function from [`vat!`] the entry point of this WebAssembly module. Does nothing on other targets.
#[macro_export]
macro_rules! export {
    ($run:path) => {
        $crate::__private::entry!($run);
    };
}

/// Returns an [`Error`] with a formatted message.
#[macro_export]
macro_rules! bail {
    ($($message:tt)+) => { return ::core::result::Result::Err($crate::Error::new(::std::format!($($message)+))) };
}

/// Returns an [`Error`] with a formatted message unless the condition holds.
#[macro_export]
macro_rules! ensure {
    ($condition:expr, $($message:tt)+) => { if !$condition { $crate::bail!($($message)+); } };
}

/// Logs a line for `vatkeep vat logs`, like [`info!`].
#[macro_export]
macro_rules! debug {
    ($($line:tt)+) => { $crate::__private::log($crate::abi::Level::Debug, ::core::format_args!($($line)+)) };
}

/// Logs a line for `vatkeep vat logs`. It is shown even if the crank is rolled back, and not again on replay.
#[macro_export]
macro_rules! info {
    ($($line:tt)+) => { $crate::__private::log($crate::abi::Level::Info, ::core::format_args!($($line)+)) };
}

/// Logs a line for `vatkeep vat logs`, like [`info!`].
#[macro_export]
macro_rules! warn {
    ($($line:tt)+) => { $crate::__private::log($crate::abi::Level::Warn, ::core::format_args!($($line)+)) };
}

/// Logs a line for `vatkeep vat logs`, like [`info!`].
#[macro_export]
macro_rules! error {
    ($($line:tt)+) => { $crate::__private::log($crate::abi::Level::Error, ::core::format_args!($($line)+)) };
}

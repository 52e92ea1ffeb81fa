//! Records in the store, and lending an object's record to code.
//!
//! A record of version 1 is plain CBOR; a later one starts with a tag that gives its version. Older records are
//! migrated as they are read. A newer one is never read, so old code cannot misunderstand it. An object is lent for
//! writing to one borrower at a time, and written back only if it changed.

use std::{
    collections::{BTreeMap, BTreeSet},
    panic::Location,
};

use serde::{Serialize, de::DeserializeOwned};
use vatkeep_abi::{Handle, Value, ValueBuf};

use crate::{
    Bytes, Time,
    cbor::{
        self, Decoder,
        merge::{self, Original},
    },
    crank,
    names::Names,
};

/// Anything that can be an argument, a result or a field.
pub trait Data: Serialize + DeserializeOwned {}

impl<T: Serialize + DeserializeOwned> Data for T {}

/// What can be an object's record or a map's value. `#[record]` and `#[object]` implement it; for any other
/// [`Data`], an empty `impl` will do.
pub trait Stored: Data {
    #[doc(hidden)]
    const VERSION: u8 = 1;

    #[doc(hidden)]
    fn describe(_: &mut Names) {}

    /// Reads a record of any other version.
    #[doc(hidden)]
    fn migrate(version: u8, _record: Value<'_>) -> Self {
        unknown_version(std::any::type_name::<Self>(), version)
    }

    #[doc(hidden)]
    #[inline(never)]
    fn load(version: u8, record: Value<'_>) -> Self {
        if version != Self::VERSION {
            return Self::migrate(version, record);
        }
        cbor::decode(record).unwrap_or_else(|error| unreadable(std::any::type_name::<Self>(), &error))
    }
}

macro_rules! stored {
    ($($plain:ty),+) => { $(impl Stored for $plain {})+ };
}
stored!((), bool, u8, u16, u32, u64, u128, i8, i16, i32, i64, i128, f64, String, Bytes, Time);
impl<T: Data> Stored for Option<T> {}
impl<T: Data> Stored for Vec<T> {}
impl<T: Data + Ord> Stored for BTreeSet<T> {}
impl<K: Data + Ord, V: Data> Stored for BTreeMap<K, V> {}
impl<A: Data, B: Data> Stored for (A, B) {}
impl<A: Data, B: Data, C: Data> Stored for (A, B, C) {}

/// The state of an object. `#[object]` implements it.
pub trait Object: Stored {
    #[doc(hidden)]
    const NAME: &'static str;
    #[doc(hidden)]
    const CLASS: u32;
    /// Tells the object's maps whose they are.
    #[doc(hidden)]
    fn bind(&mut self, owner: Handle);
    /// Its maps too.
    #[doc(hidden)]
    fn describe_all(names: &mut Names);
}

#[cold]
pub fn unknown_version(name: &str, version: u8) -> ! {
    panic!("this code cannot read version {version} of `{name}`; if it is old code, cancel the call")
}

/// The first two bytes of a CBOR tag whose third is a version.
const VERSION_TAG: [u8; 2] = [0xd9, 0x76];

/// For old code. Also returns where fields were passed over.
#[cold]
#[inline(never)]
fn decode<T: Data>(record: Value<'_>) -> (T, Vec<usize>) {
    let mut decoder = Decoder::new(record.body);
    match decoder.read(record.refs) {
        Ok(state) => (state, decoder.into_skipped()),
        Err(error) => unreadable(std::any::type_name::<T>(), &error),
    }
}

#[cold]
#[inline(never)]
fn unreadable(name: &str, error: &cbor::Error) -> ! {
    panic!("a stored `{name}` cannot be read ({error}); a changed type needs a `version` and a `from`")
}

fn split_version(record: Value<'_>) -> (u8, Value<'_>) {
    match record.body.strip_prefix(&VERSION_TAG) {
        Some([version, body @ ..]) => (*version, Value { body, refs: record.refs }),
        _ => (1, record),
    }
}

pub(crate) fn load<T: Stored>(record: Value<'_>) -> T {
    let (version, record) = split_version(record);
    T::load(version, record)
}

#[inline(always)]
pub(crate) fn is_old_code() -> bool {
    crank::with(|crank| crank.old_code.get())
}

/// `None` for a record of an earlier version, which newer code cannot have written. A later one traps.
#[cold]
#[inline(never)]
fn original<T: Stored>(record: Value<'_>) -> Option<Original> {
    let (version, record) = split_version(record);
    if version > T::VERSION {
        unknown_version(std::any::type_name::<T>(), version);
    }
    (version == T::VERSION).then(|| {
        let (state, skipped) = decode::<T>(record);
        Original { whole: record.to_buf(), skipped, known: cbor::encode_exactly(&state) }
    })
}

/// Old code must give the record that this one `replaces`, if there is one.
pub(crate) fn store<T: Stored>(state: &T, replaces: Option<Value<'_>>) -> ValueBuf {
    let mut record = cbor::encode_exactly(state);
    if is_old_code() {
        record = keep_new_fields(record, replaces.and_then(original::<T>));
        // A field that was kept may be one that this code knows by an alias, and has now written twice.
        decode::<T>(record.as_value());
    }
    if T::VERSION > 1 {
        record.body = [&VERSION_TAG[..], &[T::VERSION], &record.body].concat();
    }
    record
}

#[cold]
#[inline(never)]
fn keep_new_fields(record: ValueBuf, original: Option<Original>) -> ValueBuf {
    crank::with(|crank| {
        let moves = &mut crank.moves.borrow_mut();
        let Some(original) = original else {
            merge::add(record.as_value(), moves);
            return record;
        };
        original.merge(record.as_value(), moves)
    })
}

/// Old code is about to delete this record.
#[cold]
pub(crate) fn note_removal<T: Stored>(record: Value<'_>) {
    if let Some(original) = original::<T>(record) {
        crank::with(|crank| original.remove(&mut crank.moves.borrow_mut()));
    }
}

pub(crate) fn is_own(object: Handle, class: u32) -> bool {
    crank::host(|host| host.class_of(object)) == Some(class)
}

pub(crate) fn fetch(object: Handle, class: u32, name: &str, at: &Location<'_>) -> ValueBuf {
    assert!(is_own(object, class), "the reference at {at} is not an unrevoked `{name}` of this vat");
    crank::host(|host| host.read(object).map(Value::to_buf))
}

fn lend(object: Handle, writing: bool) {
    crank::with(|crank| {
        let mut lent = crank.lent.borrow_mut();
        let clash = lent.iter().any(|&(other, written)| other == object && (writing || written));
        assert!(!clash, "this object is already in use further up the stack; use `self` instead");
        if lent.capacity() == 0 {
            *lent = Vec::with_capacity(4);
        }
        lent.push((object, writing));
    });
}

/// Returns whether the object is still to be written.
fn take_back() -> bool {
    crank::with(|crank| crank.lent.borrow_mut().pop()).is_some_and(|(_, writing)| writing)
}

/// An object may revoke itself in one of its methods.
pub(crate) fn cancel_writes(object: Handle) {
    crank::with(|crank| {
        for (other, writing) in crank.lent.borrow_mut().iter_mut() {
            *writing &= *other != object;
        }
    });
}

fn open<T: Object>(object: Handle, record: Value<'_>, writing: bool) -> T {
    lend(object, writing);
    let mut state = load::<T>(record);
    state.bind(object);
    state
}

fn close<T: Object>(object: Handle, record: Value<'_>, state: &T) {
    if take_back() {
        let changed = store(state, Some(record));
        if changed.as_value() != record {
            crank::host(|host| host.write(object, changed.as_value()));
        }
    }
}

pub(crate) fn read<T: Object, R>(object: Handle, record: Value<'_>, look: impl FnOnce(&T) -> R) -> R {
    let result = look(&open(object, record, false));
    take_back();
    result
}

pub(crate) fn update<T: Object, R>(object: Handle, record: Value<'_>, change: impl FnOnce(&mut T) -> R) -> R {
    let mut state = open(object, record, true);
    let result = change(&mut state);
    close(object, record, &state);
    result
}

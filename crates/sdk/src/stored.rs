//! Records in the store, and opening an object's record for code.
//!
//! A record of version 1 is plain CBOR; a later one starts with a tag that gives its version. Older records are
//! migrated as they are read. A newer one is never read, so old code cannot misunderstand it. An object is written
//! back only if it changed, and nothing is written that would not be read back the same.

use std::{
    any::type_name,
    collections::{BTreeMap, BTreeSet},
    mem::ManuallyDrop,
    panic::Location,
};

use vatkeep_abi::{Handle, Value, ValueBuf};
use vatkeep_guest::Landing;

use crate::{
    Bytes, Moment, Time,
    buffer::Room,
    cbor::{
        self, AnySlot, AnyValue, Decoder, Encoder, Form, Slot,
        merge::{self, Original},
    },
    crank,
    data::{Claim, Data},
    lending::lend,
    map::Owner,
    schema::{Described, MapField},
};

/// What can be an object's record or a map's value. `#[record]` and `#[object]` implement it; for any other
/// [`Data`], an empty `impl` will do.
pub trait Stored: Data {
    #[doc(hidden)]
    const VERSION: u8 = 1;

    /// Tells an object's maps whose they are.
    #[doc(hidden)]
    fn bind(&mut self, _owner: Handle) {}

    /// Traps unless each map is in the field that `bind` found it in, and has the right owner, which a new one lacks.
    #[doc(hidden)]
    fn assert_bound(&self, _owner: Owner) {}

    /// Reads a record of any other version.
    #[doc(hidden)]
    fn migrate(version: u8, _record: Value<'_>) -> Self {
        unknown_version(type_name::<Self>(), version)
    }

    #[doc(hidden)]
    #[inline(always)]
    fn load(version: u8, record: Value<'_>) -> Self {
        if version != Self::VERSION {
            return Self::migrate(version, record);
        }
        let mut state = Slot::EMPTY;
        decode(&mut state, record, type_name::<Self>());
        state.into_value()
    }
}

macro_rules! stored {
    ($($plain:ty),+) => { $(impl Stored for $plain {})+ };
}
stored!((), bool, u8, u16, u32, u64, u128, i8, i16, i32, i64, i128, f64, String, Bytes, Time, Moment);
impl<T: Data> Stored for Option<T> {}
impl<T: Data> Stored for Vec<T> {}
impl<T: Data + Ord> Stored for BTreeSet<T> {}
impl<K: Data + Ord, V: Data> Stored for BTreeMap<K, V> {}
impl<A: Data, B: Data> Stored for (A, B) {}
impl<A: Data, B: Data, C: Data> Stored for (A, B, C) {}

/// The state of an object. `#[object]` implements it.
pub trait Object: Stored + Described {
    #[doc(hidden)]
    const NAME: &'static str;
    /// Its author has written that name in `#[object(name)]`.
    #[doc(hidden)]
    const IS_STATED: bool;
    #[doc(hidden)]
    const CLASS: u32;
    /// Its own, and then each section's.
    #[doc(hidden)]
    const MAPS: &'static [&'static [MapField]];
    /// Reads a little of each map whose stored name is wanted.
    #[doc(hidden)]
    fn sample_maps(&self, is_wanted: fn(&str) -> bool);
}

/// A field of an object that has some of its maps. `#[section]` implements it, as `#[object]` does the same items above.
pub trait Section {
    const MAPS: &'static [MapField];

    fn bind(&mut self, owner: Handle);
    fn assert_bound(&self, owner: Owner);
    fn sample_maps(&self, is_wanted: fn(&str) -> bool);
}

/// Whether no two lists have a map's number in common.
pub const fn distinct_maps(mut lists: &[&[MapField]]) -> bool {
    const fn has(lists: &[&[MapField]], number: u32) -> bool {
        let [mut maps, ref rest @ ..] = *lists else { return false };
        while let [map, further @ ..] = maps {
            if map.number == number {
                return true;
            }
            maps = further;
        }
        has(rest, number)
    }
    while let [mut maps, ref rest @ ..] = *lists {
        while let [map, further @ ..] = maps {
            if has(rest, map.number) {
                return false;
            }
            maps = further;
        }
        lists = rest;
    }
    true
}

#[cold]
pub fn unknown_version(name: &str, version: u8) -> ! {
    panic!("this code cannot read version {version} of `{name}`; if it is old code, cancel the call")
}

/// Reads a record of an earlier version, and converts it. A map's entries stay under its name, so the conversion must
/// not move it to another. It may give a new map in its place, as it must if the type of its values has changed.
pub fn migrate<Old: Stored + Into<New>, New: Stored>(version: u8, record: Value<'_>) -> New {
    const NO_OBJECT: Handle = Handle(u32::MAX);
    let mut old = Old::load(version, record);
    old.bind(NO_OBJECT);
    let new: New = old.into();
    new.assert_bound(Owner::Anyone);
    new
}

/// The first two bytes of a CBOR tag whose third is a version.
const VERSION_TAG: [u8; 2] = [0xd9, 0x76];

#[inline(always)]
fn decode(slot: &mut impl AnySlot, record: Value<'_>, name: &str) {
    cbor::decode_to(slot, record, cbor::Writer::ThisVat).unwrap_or_else(|error| unreadable(name, &error));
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

#[inline]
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
    #[inline(never)]
    fn read(slot: &mut dyn AnySlot, record: Value<'_>, name: &str, own_version: u8) -> Option<Original> {
        let (version, record) = split_version(record);
        if version > own_version {
            unknown_version(name, version);
        }
        (version == own_version).then(|| {
            let mut decoder = Decoder::new(record.body);
            decoder.read(slot, record.refs).unwrap_or_else(|error| unreadable(name, &error));
            Original { whole: record.to_buf(), skipped: decoder.into_skipped(), known: ValueBuf::default() }
        })
    }
    #[inline(never)]
    fn know(original: &mut Original, state: &dyn AnyValue) {
        original.known = cbor::encode_any(Form::Exact, state);
    }
    let mut state = Slot::<T>::EMPTY;
    let mut original = read(&mut state, record, type_name::<T>(), T::VERSION);
    if let Some(original) = &mut original {
        know(original, &state.value());
    }
    state.clear();
    original
}

/// In a longer record, trying a field by itself may cost more than it saves.
const SHORT_BYTES: usize = 256;

/// Gives `state`'s record to `keep`. Old code must give the record that this one `replaces`, if there is one.
#[inline(always)]
pub(crate) fn store<T: Stored, R>(
    state: &T,
    replaces: Option<Value<'_>>,
    keep: impl FnOnce(Value<'_>) -> R,
) -> R {
    let mut room = Room::new();
    let mut encoder = Encoder::within(&mut room, Form::Exact);
    if T::VERSION > 1 {
        encoder.raw(&[VERSION_TAG[0], VERSION_TAG[1], T::VERSION]);
    }
    if is_old_code() {
        write_as_old_code(&mut encoder, state, replaces);
    } else {
        encoder.write(&state);
    }
    // Writing earns the crank the fuel for reading back, and a trap undoes it. Bytes that have not changed are read
    // too, since the value may have.
    let kept = keep(encoder.as_value());
    let claim = if encoder.as_value().body.len() > SHORT_BYTES { Claim::Plain } else { Claim::ReadsBack };
    if !is_old_code() && !state.proves(claim) {
        cbor::assert_is_copy(split_version(encoder.as_value()).1, state);
    }
    kept
}

#[cold]
#[inline(never)]
fn write_as_old_code<T: Stored>(encoder: &mut Encoder<'_>, state: &T, replaces: Option<Value<'_>>) {
    #[inline(never)]
    fn write(
        encoder: &mut Encoder<'_>,
        record: ValueBuf,
        replaces: Option<Value<'_>>,
        read: fn(Value<'_>) -> Option<Original>,
    ) {
        encoder.end_with(keep_new_fields(record, replaces.and_then(read)).as_value());
        // A field that was kept may be one that this code knows by an alias, and has now written twice.
        read(encoder.as_value());
    }
    let record = cbor::encode_as(Form::Exact, state);
    cbor::assert_is_copy(record.as_value(), state);
    write(encoder, record, replaces, original::<T>);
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
#[inline(never)]
pub(crate) fn note_removal<T: Stored>(record: Value<'_>) {
    #[inline(never)]
    fn remove(original: Option<Original>) {
        original.into_iter().for_each(|it| crank::with(|crank| it.remove(&mut crank.moves.borrow_mut())));
    }
    remove(original::<T>(record));
}

pub(crate) fn is_own(object: Handle, class: u32) -> bool {
    crank::host(|host| host.class_of(object)) == Some(class)
}

#[cold]
#[inline(never)]
pub(crate) fn not_own(name: &str, at: &Location<'_>) -> ! {
    panic!("the reference at {at} is not an unrevoked `{name}` of this vat")
}

/// Gives `look` a copy of the object's record, so that it can use the host.
#[inline(always)]
pub(crate) fn fetch<T: Object, R>(object: Handle, at: &Location<'_>, look: impl FnOnce(Value<'_>) -> R) -> R {
    #[inline(never)]
    fn copy(object: Handle, class: u32, landing: &mut Landing) -> Option<Value<'_>> {
        is_own(object, class).then(|| crank::host(|host| landing.read(host, object)))
    }
    look(copy(object, T::CLASS, &mut Landing::empty()).unwrap_or_else(|| not_own(T::NAME, at)))
}

#[inline(always)]
fn close(object: Handle, record: Value<'_>, state: &impl Stored) {
    store(state, Some(record), |changed| {
        if changed != record {
            crank::host(|host| host.write(object, changed));
        }
    });
}

#[inline(always)]
pub(crate) fn read<T: Object, R>(object: Handle, record: Value<'_>, look: impl FnOnce(&T) -> R) -> R {
    let mut call = Once::new(|state: &mut T| look(state));
    lend_for_reading(object, record, &mut call, None);
    call.result.into_value()
}

#[inline(always)]
pub(crate) fn update<T: Object, R>(object: Handle, record: Value<'_>, change: impl FnOnce(&mut T) -> R) -> R {
    let mut call = Once::new(change);
    lend_for_writing(object, record, &mut call, None);
    call.result.into_value()
}

/// Hides a closure, so that the code which lends an object is compiled only once for its type.
pub(crate) trait Borrower<T> {
    /// `saved` is for a step's result.
    fn run(&mut self, state: &mut T, saved: Option<&mut ValueBuf>);
}

struct Once<F, R> {
    closure: ManuallyDrop<Option<F>>,
    result: Slot<R>,
}

impl<F, R> Once<F, R> {
    #[inline(always)]
    fn new(closure: F) -> Self {
        Self { closure: ManuallyDrop::new(Some(closure)), result: Slot::EMPTY }
    }
}

impl<T, R, F: FnOnce(&mut T) -> R> Borrower<T> for Once<F, R> {
    fn run(&mut self, state: &mut T, _: Option<&mut ValueBuf>) {
        self.result = Slot::holding(self.closure.take().expect("an object is lent once")(state));
    }
}

/// The state stays where it is read to, since a root with many maps is dear to move.
#[inline(always)]
fn open<T: Object>(slot: &mut Slot<T>, object: Handle, record: Value<'_>) {
    match split_version(record) {
        (version, record) if version == T::VERSION => decode(slot, record, type_name::<T>()),
        (version, record) => *slot = Slot::holding(T::migrate(version, record)),
    }
    slot.value_mut().bind(object);
}

/// `look` must pass on only a shared borrow.
#[inline(never)]
pub(crate) fn lend_for_reading<T: Object>(
    object: Handle,
    record: Value<'_>,
    look: &mut dyn Borrower<T>,
    saved: Option<&mut ValueBuf>,
) {
    lend(object, false, |_| {
        let mut slot = Slot::EMPTY;
        open::<T>(&mut slot, object, record);
        let state = slot.value_mut();
        // Serde stores a `Cell`, a `Mutex` or an atomic, and no bound on `T` keeps them all out.
        let before = (!T::proves(state, Claim::Plain)).then(|| cbor::encode_leniently(&&*state));
        look.run(state, saved);
        assert!(
            before.is_none_or(|before| before == cbor::encode_leniently(&&*state)),
            "a `{}` was changed while it was lent for reading; take `&mut self`, or use `update`",
            T::NAME
        );
        slot.clear();
    });
}

#[inline(never)]
pub(crate) fn lend_for_writing<T: Object>(
    object: Handle,
    record: Value<'_>,
    change: &mut dyn Borrower<T>,
    saved: Option<&mut ValueBuf>,
) {
    lend(object, true, |loan| {
        let mut slot = Slot::EMPTY;
        open::<T>(&mut slot, object, record);
        let state = slot.value_mut();
        change.run(state, saved);
        if loan.end() {
            state.assert_bound(Owner::Object(object));
            close(object, record, state);
        }
        slot.clear();
    });
}

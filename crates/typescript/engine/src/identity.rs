//! A constant is stored as a copy, which `===`, a `Map` or a `Set` would tell from it. Such a comparison traps.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{c_int, c_void};
use std::hash::{DefaultHasher, Hash, Hasher};

use rquickjs_sys::JSValue;

use crate::changed;
use crate::js::{Js, Kind, Property};

thread_local! {
    static CONSTANTS: RefCell<BTreeSet<Js>> = const { RefCell::new(BTreeSet::new()) };
    /// The objects and arrays that this crank has read from storage.
    static COPIES: RefCell<Vec<Js>> = const { RefCell::new(Vec::new()) };
    /// They move here when one is looked for, which most cranks never do.
    static SORTED_COPIES: RefCell<BTreeSet<Js>> = const { RefCell::new(BTreeSet::new()) };
    /// The keys of each `Map` or `Set` that has met both origins, by its address, their origin and their likeness.
    static KEYS: RefCell<BTreeMap<(usize, c_int, u64), Vec<Js>>> = const { RefCell::new(BTreeMap::new()) };
}

/// Objects that differ only deeper than this are compared one by one.
const LIKENESS_DEPTH: usize = 4;

/// The likeness under which keys that an upgrade has changed are noted too.
const CHANGED: u64 = 0;

// quickjs.patch has these too.
const CONSTANT: c_int = 1;
const COPY: c_int = 2;

pub fn note_constants(all: Js) {
    CONSTANTS.set(all.items().collect());
}

pub fn constants() -> BTreeSet<Js> {
    CONSTANTS.with_borrow(Clone::clone)
}

pub fn note_copy(copy: Js) {
    COPIES.with_borrow_mut(|all| all.push(copy));
}

fn is_copy(object: Js) -> bool {
    SORTED_COPIES.with_borrow_mut(|sorted| {
        sorted.extend(COPIES.take());
        sorted.contains(&object)
    })
}

/// QuickJS asks it of a `Map`'s or a `Set`'s keys.
#[unsafe(no_mangle)]
extern "C" fn vat_origin(object: JSValue) -> c_int {
    // SAFETY: it is an argument from QuickJS.
    let object = unsafe { Js::keep(object) };
    if !crate::vat::is_loaded() || CONSTANTS.with_borrow(|all| all.contains(&object)) {
        CONSTANT
    } else if is_copy(object) {
        COPY
    } else {
        0
    }
}

#[unsafe(no_mangle)]
extern "C" fn vat_note_key(map: *const c_void, key: JSValue) {
    if let origin @ (CONSTANT | COPY) = vat_origin(key) {
        // SAFETY: it is an argument from QuickJS.
        let key = unsafe { Js::keep(key) };
        for likeness in likenesses(key, origin) {
            KEYS.with_borrow_mut(|all| all.entry((map.addr(), origin, likeness)).or_default().push(key));
        }
    }
}

fn likenesses(key: Js, origin: c_int) -> impl Iterator<Item = u64> {
    let is_changed = if origin == COPY { changed::was_constant(key) } else { changed::is_new(key) };
    std::iter::once(likeness(key)).chain(is_changed.then_some(CHANGED))
}

/// The `nth` noted key of the other origin that may be like one that the map has missed, or `undefined`.
#[unsafe(no_mangle)]
extern "C" fn vat_twin(map: *const c_void, missed: JSValue, nth: usize) -> JSValue {
    let origin = vat_origin(missed);
    // SAFETY: it is an argument from QuickJS.
    let places =
        likenesses(unsafe { Js::keep(missed) }, origin).map(|it| (map.addr(), CONSTANT + COPY - origin, it));
    KEYS.with_borrow(|all| places.filter_map(|place| all.get(&place)).flatten().nth(nth).copied())
        .unwrap_or(Js::UNDEFINED)
        .give()
}

/// Equal for two that are alike.
fn likeness(value: Js) -> u64 {
    fn add(value: Js, depth: usize, hasher: &mut DefaultHasher) {
        match value.kind() {
            Kind::Array | Kind::Plain if depth == LIKENESS_DEPTH => {}
            Kind::Array => value.items().for_each(|item| add(item, depth + 1, hasher)),
            Kind::Plain => {
                for (_, property) in value.properties() {
                    if let Property::Value(part) = property {
                        add(part, depth + 1, hasher);
                    }
                }
            }
            Kind::Bytes => value.bytes().hash(hasher),
            Kind::String | Kind::BigInt => value.try_text().hash(hasher),
            Kind::ShortBigInt(whole) => whole.hash(hasher),
            Kind::Integer(whole) => f64::from(whole).to_bits().hash(hasher),
            // Adding zero makes -0 into 0.
            Kind::Float(float) => (float + 0.0).to_bits().hash(hasher),
            _ => {}
        }
    }
    let mut hasher = DefaultHasher::new();
    add(value, 0, &mut hasher);
    hasher.finish()
}

/// QuickJS calls it with two objects that it has found to differ, if one is frozen or is bytes.
#[unsafe(no_mangle)]
extern "C" fn vat_told_apart(one: JSValue, other: JSValue) {
    // SAFETY: they are arguments from QuickJS.
    let (one, other) = unsafe { (Js::keep(one), Js::keep(other)) };
    let (constant, copy) = match CONSTANTS.with_borrow(|all| [one, other].map(|it| all.contains(&it))) {
        [true, false] => (one, other),
        [false, true] => (other, one),
        _ => return,
    };
    let may_be_meant =
        || are_alike(one, other, 0) || changed::is_new(constant) && changed::was_constant(copy);
    if is_copy(copy) && may_be_meant() {
        crate::fault::trap(
            "a constant is stored as a copy, so it cannot be compared with what was stored; \
             store and compare a name or a number",
        );
    }
}

fn are_alike(one: Js, other: Js, depth: usize) -> bool {
    let within = |(one, other)| depth < crate::read::MAX_DEPTH && are_alike(one, other, depth + 1);
    match (one.kind(), other.kind()) {
        (Kind::Array, Kind::Array) => {
            one.items().len() == other.items().len() && one.items().zip(other.items()).all(within)
        }
        (Kind::Plain, Kind::Plain) => {
            one.keys().len() == other.keys().len()
                && one.properties().zip(other.properties()).all(|pair| match pair {
                    ((key, Property::Value(one)), (same, Property::Value(other))) => {
                        key == same && within((one, other))
                    }
                    _ => false,
                })
        }
        (Kind::Bytes, Kind::Bytes) => one.bytes() == other.bytes(),
        (Kind::String, Kind::String) | (Kind::BigInt, Kind::BigInt) => one.try_text() == other.try_text(),
        (Kind::Integer(whole), Kind::Float(float)) | (Kind::Float(float), Kind::Integer(whole)) => {
            f64::from(whole) == float
        }
        (kind, other_kind) => kind == other_kind && kind != Kind::Other,
    }
}

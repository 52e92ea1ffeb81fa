//! A constant is stored as a copy, which `===` would tell from it. Such a comparison traps.

use std::cell::RefCell;
use std::collections::BTreeSet;

use rquickjs_sys::JSValue;

use crate::js::{Js, Kind, Property};

thread_local! {
    static CONSTANTS: RefCell<BTreeSet<Js>> = const { RefCell::new(BTreeSet::new()) };
    /// The objects and arrays that this crank has read from storage.
    static COPIES: RefCell<Vec<Js>> = const { RefCell::new(Vec::new()) };
}

pub fn note_constants(all: Js) {
    CONSTANTS.set(all.items().collect());
}

pub fn note_copy(copy: Js) {
    COPIES.with_borrow_mut(|all| all.push(copy));
}

/// QuickJS calls it with two objects that it has found to differ, if one is frozen.
#[unsafe(no_mangle)]
extern "C" fn vat_told_apart(one: JSValue, other: JSValue) {
    // SAFETY: they are arguments from QuickJS.
    let (one, other) = unsafe { (Js::keep(one), Js::keep(other)) };
    let copy = match CONSTANTS.with_borrow(|all| [one, other].map(|it| all.contains(&it))) {
        [true, false] => other,
        [false, true] => one,
        _ => return,
    };
    if are_alike(one, other, 0) && COPIES.with_borrow(|all| all.contains(&copy)) {
        crate::fault::trap(
            "a constant is stored as a copy, so it cannot be compared with what was stored; compare a property",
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

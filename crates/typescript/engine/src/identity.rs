//! A constant is stored as a copy with the constant's name. Until it is changed, the copy passes for the constant.
//!
//! A copy is in doubt if it has a name, but no one constant has both that name and its contents. To compare it with an equal
//! constant traps.

use std::cell::RefCell;
use std::collections::BTreeSet;

use rquickjs_sys::JSValue;

use crate::js::{Js, Kind, Property};
use crate::program;

/// A hash of the path by which the top level reaches a constant. It is stored.
pub type Name = u32;
pub const NO_CONSTANT: Name = 0;
/// Of what 0.6 stored, which may or may not have been a constant.
pub const UNRECORDED: Name = 1;

/// Every object has one, by `quickjs.patch`.
#[derive(Clone, Copy)]
#[repr(C)]
struct Origin {
    name: Name,
    /// The constant's address, or 0.
    constant: u32,
}

unsafe extern "C" {
    fn vat_origin(object: Js) -> *mut Origin;
}

thread_local! {
    static CONSTANTS: RefCell<BTreeSet<(Name, Js)>> = const { RefCell::new(BTreeSet::new()) };
}

fn origin(value: Js) -> (Name, Option<Js>) {
    if !value.is_object() {
        return (NO_CONSTANT, None);
    }
    // SAFETY: it is a live object, and a constant is never freed.
    unsafe {
        let Origin { name, constant } = *vat_origin(value);
        (name, (constant != 0).then(|| Js::object_at(constant)))
    }
}

fn set_origin(object: Js, name: Name, constant: Option<Js>) {
    assert!(object.is_object());
    // SAFETY: it is a live object.
    unsafe { *vat_origin(object) = Origin { name, constant: constant.map_or(0, |it| it.address() as u32) } }
}

pub fn name_constant(constant: Js, holder: Js, key: &str) {
    let name = (origin(holder).0.rotate_left(13).wrapping_mul(0x9e37_79b1) ^ program::number(key)) | 1 << 31;
    set_origin(constant, name, Some(constant));
    CONSTANTS.with_borrow_mut(|all| all.insert((name, constant)));
}

pub fn name_copy(copy: Js, name: Name) {
    if name == NO_CONSTANT {
        return;
    }
    let constant = CONSTANTS.with_borrow(|all| {
        let named = all.range((name, Js::LEAST)..).take_while(|it| it.0 == name);
        let mut alike = named.map(|it| it.1).filter(|&it| are_alike(it, copy, 0));
        alike.next().filter(|_| alike.next().is_none())
    });
    set_origin(copy, name, constant);
}

/// The name to store it with.
pub fn name_of(value: Js) -> Name {
    match origin(value) {
        (_, Some(constant)) if !are_alike(constant, value, 0) => NO_CONSTANT,
        (name, _) => name,
    }
}

/// QuickJS calls it with two objects that have names.
#[unsafe(no_mangle)]
extern "C" fn vat_are_one(one: JSValue, other: JSValue) -> bool {
    // SAFETY: they are arguments from QuickJS.
    let both = unsafe { [Js::keep(one), Js::keep(other)] };
    let are_like = |constant| both.iter().all(|&it| are_alike(constant, it, 0));
    match both.map(|it| origin(it).1) {
        [Some(constant), Some(other)] => constant == other && are_like(constant),
        [Some(constant), None] | [None, Some(constant)] if are_like(constant) => crate::fault::trap(
            "this data equals a constant, but was stored by 0.6, or as a constant that cannot be found by its name; \
             compare a property, or store it anew",
        ),
        _ => false,
    }
}

/// Until then, any key of a `Map` may turn out to be a constant.
#[unsafe(no_mangle)]
extern "C" fn vat_is_loaded() -> bool {
    crate::vat::is_loaded()
}

fn are_alike(one: Js, other: Js, depth: usize) -> bool {
    let within = |(one, other)| depth < crate::read::MAX_DEPTH && are_alike(one, other, depth + 1);
    match (one.kind(), other.kind()) {
        _ if one == other => true,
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

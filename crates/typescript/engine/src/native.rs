//! JavaScript objects that stand for Rust values. A program cannot see into one, or make one.

use std::cell::Cell;
use std::ffi::c_int;
use std::marker::PhantomData;
use std::ptr;

use rquickjs_sys::*;

use crate::js::{self, Atom, Js};

/// A class of such objects.
pub struct Native<T>(Cell<JSClassID>, PhantomData<T>);

// SAFETY: a module has one thread.
unsafe impl<T> Sync for Native<T> {}

/// A value whose object's properties are its own to decide.
pub trait Exotic: 'static {
    fn get(&'static self, key: Atom) -> Js;
    /// `is_definition` is true for a class's field, and false for an assignment.
    fn set(&'static self, key: Atom, value: Js, is_definition: bool) -> Result<(), Js>;
    fn has(&'static self, _key: Atom) -> bool {
        false
    }
    fn keys(&'static self) -> &'static [Atom];
}

impl<T: 'static> Native<T> {
    pub const fn new() -> Self {
        Self(Cell::new(0), PhantomData)
    }

    pub fn register(&self, prototype: Js) {
        self.register_with(prototype, ptr::null_mut());
    }

    fn register_with(&self, prototype: Js, exotic: *mut JSClassExoticMethods) {
        let class_name = c"Object".as_ptr();
        let class = JSClassDef { class_name, finalizer: None, gc_mark: None, call: None, exotic };
        // SAFETY: QuickJS copies the definition, and `exotic` is null or lasts for good.
        unsafe {
            JS_NewClassID(js::runtime(), self.0.as_ptr());
            JS_NewClass(js::runtime(), self.0.get(), &class);
            JS_SetClassProto(js::context(), self.0.get(), prototype.give());
            // It is never used or freed, so that no crank has to make the shape of such objects.
            JS_NewObjectClass(js::context(), self.0.get());
        }
    }

    /// `make` is given the object that will stand for its result.
    pub fn wrap(&self, make: impl FnOnce(Js) -> T) -> (Js, &'static T) {
        // SAFETY: the object is new, and the value lasts for good.
        unsafe {
            let raw = JS_NewObjectClass(js::context(), self.0.get());
            let object = Js::keep(raw);
            let value: &T = Box::leak(Box::new(make(object)));
            JS_SetOpaque(raw, ptr::from_ref(value) as _);
            (object, value)
        }
    }

    pub fn of(&self, object: Js) -> Option<&'static T> {
        // SAFETY: only `wrap` makes objects of this class.
        unsafe { object.opaque(self.0.get()).cast::<T>().as_ref() }
    }
}

impl<T: Exotic> Native<T> {
    pub fn register_exotic(&self) {
        let methods = JSClassExoticMethods {
            get_own_property: Some(own::<T>),
            get_own_property_names: Some(names::<T>),
            delete_property: Some(delete::<T>),
            define_own_property: Some(define::<T>),
            has_property: Some(has::<T>),
            get_property: Some(get::<T>),
            set_property: Some(set::<T>),
        };
        self.register_with(Js::NULL, Box::leak(Box::new(methods)));
    }
}

type Context = *mut JSContext;

fn inner<T>(object: JSValue) -> &'static T {
    // SAFETY: QuickJS calls a class's methods only for its objects.
    unsafe { &*JS_GetAnyOpaque(object, &mut 0).cast() }
}

fn lent(value: JSValue) -> Js {
    // SAFETY: it is an argument from QuickJS.
    unsafe { Js::keep(value) }
}

extern "C" fn get<T: Exotic>(_: Context, object: JSValue, key: JSAtom, _: JSValue) -> JSValue {
    inner::<T>(object).get(Atom(key)).give()
}

extern "C" fn set<T: Exotic>(
    _: Context,
    object: JSValue,
    key: JSAtom,
    value: JSValue,
    _: JSValue,
    _: c_int,
) -> c_int {
    inner::<T>(object).set(Atom(key), lent(value), false).map_err(Js::throw).map_or(-1, |()| 1)
}

extern "C" fn define<T: Exotic>(
    _: Context,
    object: JSValue,
    key: JSAtom,
    value: JSValue,
    _: JSValue,
    _: JSValue,
    flags: c_int,
) -> c_int {
    if flags as u32 & JS_PROP_HAS_VALUE == 0 {
        crate::fault::trap("a stored object cannot be frozen, or be given a getter");
    }
    inner::<T>(object).set(Atom(key), lent(value), true).map_err(Js::throw).map_or(-1, |()| 1)
}

extern "C" fn delete<T: Exotic>(_: Context, object: JSValue, key: JSAtom) -> c_int {
    inner::<T>(object).set(Atom(key), Js::UNDEFINED, false).map_err(Js::throw).map_or(-1, |()| 1)
}

extern "C" fn has<T: Exotic>(_: Context, object: JSValue, key: JSAtom) -> c_int {
    inner::<T>(object).has(Atom(key)).into()
}

unsafe extern "C" fn own<T: Exotic>(
    _: Context,
    found: *mut JSPropertyDescriptor,
    object: JSValue,
    key: JSAtom,
) -> c_int {
    let is_there = inner::<T>(object).keys().contains(&Atom(key));
    if is_there && !found.is_null() {
        // SAFETY: QuickJS has lent it to be filled.
        unsafe { found.write(js::descriptor(inner::<T>(object).get(Atom(key)))) };
    }
    is_there.into()
}

unsafe extern "C" fn names<T: Exotic>(
    context: Context,
    table: *mut *mut JSPropertyEnum,
    count: *mut u32,
    object: JSValue,
) -> c_int {
    let keys = inner::<T>(object).keys();
    // SAFETY: QuickJS has lent both to be filled, and frees the table and its atoms.
    unsafe {
        *count = keys.len() as u32;
        *table = js_malloc(context, ((keys.len() + 1) * size_of::<JSPropertyEnum>()) as _).cast();
        for (place, key) in keys.iter().enumerate() {
            (*table).add(place).write(JSPropertyEnum { is_enumerable: true, atom: key.give() });
        }
    }
    0
}

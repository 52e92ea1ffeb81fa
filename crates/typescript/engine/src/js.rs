//! QuickJS behind a safe interface.
//!
//! A [`Js`] holds a count on its value that is never given back, so it can be copied freely. The reset after the crank
//! is the collector.

use std::cell::Cell;
use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::{ptr, slice};

use rquickjs_sys::*;

use crate::fault;

thread_local! {
    static CONTEXT: Cell<*mut JSContext> = const { Cell::new(ptr::null_mut()) };
    static PLAIN: Cell<(JSClassID, Js)> = const { Cell::new((0, Js::UNDEFINED)) };
    static ARRAY_PROTOTYPES: Cell<[Js; 2]> = const { Cell::new([Js::UNDEFINED; 2]) };
}

pub fn context() -> *mut JSContext {
    CONTEXT.get()
}

/// Calls a function of QuickJS that takes the context first.
macro_rules! quick {
    ($function:ident($($argument:expr),*)) => {
        // SAFETY: the context and every `Js` are live for good. Pointers are to the caller's own variables and slices.
        unsafe { $function(context(), $($argument),*) }
    };
}

pub fn runtime() -> *mut JSRuntime {
    quick!(JS_GetRuntime())
}

pub fn start() {
    // SAFETY: the runtime is never freed.
    CONTEXT.set(unsafe {
        let runtime = JS_NewRuntime();
        JS_SetGCThreshold(runtime, size_t::MAX);
        // An overflow is then the sandbox's trap, which a vat cannot catch.
        JS_SetMaxStackSize(runtime, 0);
        JS_NewContext(runtime)
    });
    // QuickJS frees an arena that is empty, and each crank would have to make it again.
    (8..=128).step_by(8).for_each(|bytes| _ = quick!(js_malloc(bytes)));
    let plain = Js::object();
    PLAIN.set((plain.class(), plain.prototype()));
    ARRAY_PROTOTYPES.set([Js::array(&[]), Js::from_bytes(&[])].map(Js::prototype));
}

pub fn run_jobs() {
    // SAFETY: the runtime is live.
    while let done @ (..=-1 | 1..) = unsafe { JS_ExecutePendingJob(runtime(), &mut context()) } {
        if done < 0 {
            thrown();
        }
    }
}

#[cold]
fn thrown() -> ! {
    fault::abort_with(Js(quick!(JS_GetException())))
}

fn evaluate(name: &str, source: &str, flags: u32) -> Js {
    let (name, text) = (CString::new(name).expect("a path has no zero"), [source, "\0"].concat());
    Js::checked(quick!(JS_Eval(text.as_ptr().cast(), source.len() as _, name.as_ptr(), flags as _)))
}

pub fn constant(source: &str) -> Js {
    evaluate("a default", &format!("({source})"), JS_EVAL_TYPE_GLOBAL)
}

/// Runs the first of `modules`, and returns the promise of its end.
pub fn run_modules(modules: &[(&str, &str)]) -> Js {
    /// The bundle of packages has `./` before the name of a file of the vat.
    unsafe extern "C" fn normalize(
        _: *mut JSContext,
        _: *const c_char,
        name: *const c_char,
        _: *mut c_void,
    ) -> *mut c_char {
        // SAFETY: QuickJS gives a string.
        let is_relative = unsafe { CStr::from_ptr(name) }.to_bytes().starts_with(b"./");
        quick!(js_strdup(name.wrapping_add(if is_relative { 2 } else { 0 })))
    }
    unsafe extern "C" fn load(_: *mut JSContext, name: *const c_char, all: *mut c_void) -> *mut JSModuleDef {
        // SAFETY: QuickJS gives a C string, and what it was given below.
        let (name, all) = unsafe { (CStr::from_ptr(name).to_bytes(), *all.cast::<&[(&str, &str)]>()) };
        let (name, source) = all.iter().find(|it| it.0.as_bytes() == name).expect("the builder found it");
        evaluate(name, source, JS_EVAL_TYPE_MODULE | JS_EVAL_FLAG_COMPILE_ONLY).address() as _
    }
    // SAFETY: the loader is taken away again before `modules` ends.
    unsafe { JS_SetModuleLoaderFunc(runtime(), Some(normalize), Some(load), &raw const modules as _) };
    let done = evaluate(modules[0].0, modules[0].1, JS_EVAL_TYPE_MODULE);
    run_jobs();
    // SAFETY: the runtime is live.
    unsafe { JS_SetModuleLoaderFunc(runtime(), None, None, ptr::null_mut()) };
    done
}

/// A property's key.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Atom(pub JSAtom);

impl Atom {
    pub fn new(name: &str) -> Self {
        // `JS_NewAtomLen` can mistake UTF-8 for the Latin-1 text with the same bytes.
        if name.is_ascii() {
            return Self(quick!(JS_NewAtomLen(name.as_ptr().cast(), name.len() as _)));
        }
        Self(quick!(JS_ValueToAtom(Js::from(name).0)))
    }

    /// A string or a symbol.
    pub fn value(self) -> Js {
        Js(quick!(JS_AtomToValue(self.0)))
    }

    pub fn text(self) -> &'static str {
        Js(quick!(JS_AtomToString(self.0))).text()
    }

    pub fn give(self) -> JSAtom {
        quick!(JS_DupAtom(self.0))
    }
}

/// What a value is, as far as storing and sending care.
#[derive(PartialEq)]
pub enum Kind {
    Undefined,
    Null,
    Boolean(bool),
    Integer(i32),
    Float(f64),
    ShortBigInt(i32),
    BigInt,
    String,
    Array,
    Plain,
    Bytes,
    Other,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Property {
    Value(Js),
    Getter,
    /// Its key is a symbol, or it is not enumerable.
    Hidden,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
#[repr(transparent)]
pub struct Js(JSValue);

pub type Function = fn(this: Js, arguments: &[Js]) -> Js;

impl Js {
    pub const UNDEFINED: Self = Self(JS_UNDEFINED);
    pub const NULL: Self = Self(JS_NULL);

    /// # Safety
    /// `value` is live.
    pub unsafe fn keep(value: JSValue) -> Self {
        Self(Self(value).give())
    }

    /// For QuickJS to own.
    pub fn give(self) -> JSValue {
        quick!(JS_DupValue(self.0))
    }

    fn checked(value: JSValue) -> Self {
        if value == JS_EXCEPTION { thrown() } else { Self(value) }
    }

    fn address(self) -> usize {
        self.0 as usize
    }

    pub fn global() -> Self {
        Self(quick!(JS_GetGlobalObject()))
    }

    pub fn object() -> Self {
        Self(quick!(JS_NewObject()))
    }

    /// An object with no prototype.
    pub fn dictionary() -> Self {
        Self(quick!(JS_NewObjectProto(JS_NULL)))
    }

    pub fn array(items: &[Self]) -> Self {
        items.iter().for_each(|item| _ = item.give());
        Self(quick!(JS_NewArrayFrom(items.len() as _, items.as_ptr().cast())))
    }

    pub fn from_bytes(bytes: &[u8]) -> Self {
        Self(quick!(JS_NewUint8ArrayCopy(bytes.as_ptr(), bytes.len() as _)))
    }

    pub fn big(number: i64) -> Self {
        Self(quick!(JS_NewBigInt64(number)))
    }

    pub fn big_unsigned(number: u64) -> Self {
        Self(quick!(JS_NewBigUint64(number)))
    }

    /// A promise, and the functions that fulfil and reject it.
    pub fn promise() -> (Self, [Self; 2]) {
        let mut functions = [JS_UNDEFINED; 2];
        (Self(quick!(JS_NewPromiseCapability(functions.as_mut_ptr()))), functions.map(Self))
    }

    /// `code` gets at least `arity` arguments, and `bound`, if there is one, as its `this`.
    pub fn function(code: Function, arity: usize, bound: Option<Self>) -> Self {
        unsafe extern "C" fn enter(
            _: *mut JSContext,
            this: JSValue,
            count: c_int,
            arguments: *mut JSValue,
            arity: c_int,
            data: *mut JSValue,
        ) -> JSValue {
            // SAFETY: QuickJS pads the arguments to the arity, and gives back the data from below.
            unsafe {
                let arguments: &[Js] = match count.max(arity) {
                    0 => &[],
                    count => slice::from_raw_parts(arguments.cast(), count as usize),
                };
                arguments.iter().for_each(|argument| _ = argument.give());
                let [code, bound] = data.cast::<[JSValue; 2]>().read_unaligned();
                let this = Js::keep(if bound == JS_UNDEFINED { this } else { bound });
                std::mem::transmute::<usize, Function>(code as usize)(this, arguments).give()
            }
        }
        let mut data = [JS_MKVAL(JS_TAG_INT, code as usize as i32), bound.unwrap_or(Self::UNDEFINED).0];
        Self(quick!(JS_NewCFunctionData(Some(enter), arity as _, arity as _, 2, data.as_mut_ptr())))
    }

    pub fn class(self) -> JSClassID {
        // SAFETY: it is live.
        unsafe { JS_GetClassID(self.0) }
    }

    pub fn opaque(self, class: JSClassID) -> *mut c_void {
        // SAFETY: it is live.
        unsafe { JS_GetOpaque(self.0, class) }
    }

    fn prototype(self) -> Self {
        Self(quick!(JS_GetPrototype(self.0)))
    }

    pub fn is_object(self) -> bool {
        // SAFETY: this only looks at the tag.
        unsafe { JS_IsObject(self.0) }
    }

    pub fn is_dictionary(self) -> bool {
        self.prototype() == Self::NULL
    }

    /// Of an array, or a `Uint8Array`.
    pub fn is_of_subclass(self) -> bool {
        !ARRAY_PROTOTYPES.get().contains(&self.prototype())
    }

    /// With symbols, and those that are not enumerable.
    pub fn keys(self) -> &'static [JSPropertyEnum] {
        let (mut names, mut count) = (ptr::null_mut(), 0);
        quick!(JS_GetOwnPropertyNames(
            &mut names,
            &mut count,
            self.0,
            (JS_GPN_STRING_MASK | JS_GPN_SYMBOL_MASK) as _
        ));
        // SAFETY: there are so many, in a block that is never null and never freed.
        unsafe { slice::from_raw_parts(names, count as usize) }
    }

    /// Whether an array's only properties are all of its items, and then its length.
    pub fn is_dense(self) -> bool {
        matches!(self.keys().get(self.items().len()..), Some([last]) if Atom(last.atom) == Atom::new("length"))
    }

    pub fn is_instance(self) -> bool {
        self.class() == PLAIN.get().0 && !matches!(self.kind(), Kind::Plain)
    }

    pub fn kind(self) -> Kind {
        // SAFETY: it is live, and is read as what its tag says.
        unsafe {
            match JS_VALUE_GET_NORM_TAG(self.0) {
                JS_TAG_UNDEFINED => Kind::Undefined,
                JS_TAG_NULL => Kind::Null,
                JS_TAG_BOOL => Kind::Boolean(JS_VALUE_GET_BOOL(self.0)),
                JS_TAG_INT => Kind::Integer(JS_VALUE_GET_INT(self.0)),
                JS_TAG_FLOAT64 => Kind::Float(JS_VALUE_GET_FLOAT64(self.0)),
                JS_TAG_SHORT_BIG_INT => Kind::ShortBigInt(JS_VALUE_GET_INT(self.0)),
                JS_TAG_BIG_INT => Kind::BigInt,
                JS_TAG_STRING | JS_TAG_STRING_ROPE => Kind::String,
                JS_TAG_OBJECT if JS_IsArray(self.0) => Kind::Array,
                JS_TAG_OBJECT
                    if self.class() == PLAIN.get().0
                        && [PLAIN.get().1, Self::NULL].contains(&self.prototype()) =>
                {
                    Kind::Plain
                }
                _ if JS_GetTypedArrayType(self.0) == JSTypedArrayEnum_JS_TYPED_ARRAY_UINT8 as c_int => {
                    Kind::Bytes
                }
                _ => Kind::Other,
            }
        }
    }

    /// `None` if it has a lone surrogate.
    pub fn try_text(self) -> Option<&'static str> {
        let mut len = 0;
        let at = quick!(JS_ToCStringLen2(&mut len, self.0, false));
        if at.is_null() {
            thrown();
        }
        // SAFETY: it has that length, and is never freed.
        vatkeep_guest::text(unsafe { slice::from_raw_parts(at.cast(), len as usize) })
    }

    pub fn text(self) -> &'static str {
        self.try_text().unwrap_or_else(|| fault::trap("a string has half of a surrogate pair"))
    }

    /// What a `Uint8Array` holds now.
    pub fn bytes(self) -> Vec<u8> {
        let mut len = 0;
        let at = quick!(JS_GetUint8Array(&mut len, self.0));
        if at.is_null() {
            thrown();
        }
        // SAFETY: it has that length.
        unsafe { slice::from_raw_parts(at, len as usize) }.to_vec()
    }

    pub fn items(self) -> impl ExactSizeIterator<Item = Self> {
        let mut len = 0;
        quick!(JS_GetLength(self.0, &mut len));
        (0..len as u32).map(move |index| self.item(index))
    }

    pub fn item(self, index: u32) -> Self {
        Self::checked(quick!(JS_GetPropertyUint32(self.0, index)))
    }

    /// A plain object's own.
    pub fn properties(self) -> impl Iterator<Item = (Atom, Property)> {
        self.keys().iter().map(move |key| {
            let (key, mut found) = (Atom(key.atom), descriptor(Self::UNDEFINED));
            quick!(JS_GetOwnProperty(&mut found, self.0, key.0));
            let has = |flag| found.flags as u32 & flag != 0;
            // SAFETY: this only looks at the tag.
            if !has(JS_PROP_ENUMERABLE) || unsafe { JS_IsSymbol(key.value().0) } {
                return (key, Property::Hidden);
            }
            (key, if has(JS_PROP_GETSET) { Property::Getter } else { Property::Value(Self(found.value)) })
        })
    }

    /// What an array or a plain object holds.
    pub fn parts(self) -> Vec<Self> {
        let value = |(_, property)| if let Property::Value(value) = property { Some(value) } else { None };
        match self.kind() {
            Kind::Array => self.items().collect(),
            Kind::Plain => self.properties().filter_map(value).collect(),
            _ => Vec::new(),
        }
    }

    pub fn get(self, name: &str) -> Self {
        Self::checked(quick!(JS_GetProperty(self.0, Atom::new(name).0)))
    }

    pub fn define(self, name: &str, value: Self) {
        quick!(JS_DefinePropertyValue(self.0, Atom::new(name).0, value.give(), JS_PROP_C_W_E as _));
    }

    pub fn freeze(self) {
        quick!(JS_FreezeObject(self.0));
    }

    pub fn is_extensible(self) -> bool {
        quick!(JS_IsExtensible(self.0)) != 0
    }

    fn caught(result: JSValue) -> Result<Self, Self> {
        if result == JS_EXCEPTION { Err(Self(quick!(JS_GetException()))) } else { Ok(Self(result)) }
    }

    /// Throws it, and gives what a function that QuickJS called must then return.
    pub fn throw(self) -> Self {
        Self(quick!(JS_Throw(self.give())))
    }

    pub fn try_call(self, this: Self, arguments: &[Self]) -> Result<Self, Self> {
        Self::caught(quick!(JS_Call(self.0, this.0, arguments.len() as _, arguments.as_ptr() as _)))
    }

    pub fn call(self, arguments: &[Self]) -> Self {
        self.try_call(Self::UNDEFINED, arguments).unwrap_or_else(|error| fault::abort_with(error))
    }

    pub fn construct(self, arguments: &[Self]) -> Result<Self, Self> {
        Self::caught(quick!(JS_CallConstructor(self.0, arguments.len() as _, arguments.as_ptr() as _)))
    }

    pub fn then(self, yes: Self, no: Self) -> Self {
        Self::checked(quick!(JS_PromiseThen(self.0, yes.0, no.0)))
    }

    /// How a promise has settled, if it has. Any other value counts as fulfilled.
    pub fn settled(self) -> Option<Result<Self, Self>> {
        let result = || Self(quick!(JS_PromiseResult(self.0)));
        #[expect(non_upper_case_globals)]
        match quick!(JS_PromiseState(self.0)) {
            JSPromiseStateEnum_JS_PROMISE_PENDING => None,
            JSPromiseStateEnum_JS_PROMISE_FULFILLED => Some(Ok(result())),
            JSPromiseStateEnum_JS_PROMISE_REJECTED => Some(Err(result())),
            _ => Some(Ok(self)),
        }
    }
}

/// An ordinary property's.
pub fn descriptor(value: Js) -> JSPropertyDescriptor {
    let flags = JS_PROP_C_W_E as _;
    JSPropertyDescriptor { flags, value: value.give(), getter: JS_UNDEFINED, setter: JS_UNDEFINED }
}

impl From<&str> for Js {
    fn from(text: &str) -> Self {
        Self(quick!(JS_NewStringLen(text.as_ptr().cast(), text.len() as _)))
    }
}

impl From<bool> for Js {
    fn from(is_true: bool) -> Self {
        Self(if is_true { JS_TRUE } else { JS_FALSE })
    }
}

impl From<f64> for Js {
    fn from(number: f64) -> Self {
        Self(quick!(JS_NewNumber(number)))
    }
}

impl From<()> for Js {
    fn from((): ()) -> Self {
        Self::UNDEFINED
    }
}

impl<T: Into<Js>> From<Option<T>> for Js {
    fn from(value: Option<T>) -> Self {
        value.map_or(Self::UNDEFINED, Into::into)
    }
}

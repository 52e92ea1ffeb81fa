//! The loaded program: its types, and the JavaScript values of its classes and of the SDK.

use std::cell::{Cell, RefCell};

use vatkeep_abi::ValueBuf;

use crate::js::{self, Atom, Js};
use crate::program::{self, ClassId, Field, Method, Modules, Program, Type, TypeId};
use crate::{fault, heap, maps, natives, objects, promises, send, write};

/// A crank that allocates less than this keeps its instance.
const HEADROOM_BYTES: usize = 4 << 20;

pub struct Class {
    pub id: ClassId,
    pub name: &'static str,
    pub number: u32,
    pub constructor: Js,
    pub prototype: Js,
    pub fields: &'static [Field],
    pub field_keys: Vec<Atom>,
    /// What each field is in a record that lacks it.
    pub defaults: Vec<ValueBuf>,
    pub methods: Vec<Bound>,
}

pub struct Bound {
    pub method: &'static Method,
    pub key: Atom,
    pub function: Js,
}

impl Class {
    pub fn method(&self, name: &str) -> Option<&Bound> {
        self.methods.iter().find(|bound| bound.method.name == name)
    }
}

pub struct Vat {
    pub program: &'static Program,
    pub classes: Vec<Class>,
    /// What `Hooks` in `engine.ts` describes.
    hooks: Js,
    pub check_top_level: Option<Js>,
    pub then: Atom,
}

thread_local! {
    static VAT: Cell<Option<&'static Vat>> = const { Cell::new(None) };
    pub static ARE_PACKAGES_LOADING: Cell<bool> = const { Cell::new(false) };
    pub static HOOKS: Cell<Js> = const { Cell::new(Js::UNDEFINED) };
    pub static CONSTRUCTORS: RefCell<Vec<(ClassId, Js)>> = const { RefCell::new(Vec::new()) };
}

pub fn is_loaded() -> bool {
    VAT.get().is_some()
}

pub fn vat() -> &'static Vat {
    VAT.get().unwrap_or_else(|| {
        fault::trap("a module's top level has no clock, randomness, objects or calls; do this in a method")
    })
}

pub fn hook(name: &str, arguments: &[Js]) -> Js {
    vat().hooks.get(name).call(arguments)
}

/// For a hook that runs the program's code, which may throw.
pub fn try_hook(name: &str, arguments: &[Js]) -> Result<Js, Js> {
    vat().hooks.get(name).try_call(Js::UNDEFINED, arguments)
}

pub fn type_of(id: TypeId) -> &'static Type {
    &vat().program.schema.types[id]
}

pub fn class_numbered(number: u32) -> Option<&'static Class> {
    vat().classes.iter().find(|class| class.number == number)
}

impl program::Schema {
    /// The class, and then each that it extends.
    pub fn ancestry(&self, class: ClassId) -> impl Iterator<Item = ClassId> {
        std::iter::successors(Some(class), |&class| self.classes[class].parent)
    }

    /// Whether it may be, or hold, an object that is plain data.
    pub fn has_properties(&self, of: TypeId, depth: usize) -> bool {
        let has = |&of: &TypeId| depth > 4 || self.has_properties(of, depth + 1);
        match &self.types[of] {
            Type::List { items, rest } => items.iter().chain(rest).any(has),
            Type::Union(variants) => variants.iter().any(has),
            Type::Promise(of) => has(of),
            other => matches!(other, Type::Object { .. }),
        }
    }

    /// Whether a value of this type may be `null`, or `undefined`.
    pub fn admits(&self, of: TypeId, nothing: &Type) -> bool {
        match &self.types[of] {
            Type::Unknown | Type::Void | Type::Unsupported(_) => true,
            Type::Union(variants) => variants.iter().any(|&variant| self.admits(variant, nothing)),
            other => std::mem::discriminant(other) == std::mem::discriminant(nothing),
        }
    }
}

impl Field {
    pub fn current(&self) -> TypeId {
        self.versions[self.versions.len() - 1]
    }
}

/// Runs the program's top level. Every crank begins with the memory that this leaves.
pub fn load(bytes: &[u8]) {
    let (program, modules): (Program, Modules<'_>) = postcard::from_bytes(bytes).expect("a builder made it");
    let program: &Program = Box::leak(Box::new(program));
    js::start();
    Js::global().define("$engine", natives::all());
    match js::run_modules(&modules).settled() {
        Some(Ok(_)) => {}
        Some(Err(error)) => fault::abort_with(error),
        None => fault::abort("a module's top level waits for a promise that nothing can settle"),
    }
    let hooks = HOOKS.get();
    let check_top_level = Some(hooks.get("seal").call(&[])).filter(|check| check.is_object());
    objects::OBJECTS.register_exotic();
    send::register();
    maps::MAPS.register(hooks.get("mapPrototype"));
    promises::register(hooks);
    let classes = (0..program.schema.classes.len()).map(|id| bind(program, id)).collect();
    VAT.set(Some(Box::leak(Box::new(Vat {
        program,
        classes,
        hooks,
        check_top_level,
        then: Atom::new("then"),
    }))));
    heap::reserve(HEADROOM_BYTES);
}

fn bind(program: &'static Program, id: ClassId) -> Class {
    let class = &program.schema.classes[id];
    let declared = CONSTRUCTORS.with_borrow(|all| all.iter().find(|it| it.0 == id).copied());
    let (_, constructor) = declared.expect("each class's module has run");
    let prototype = constructor.get("prototype");
    let default = |field: &Field| {
        let mut writer = write::Writer::new(write::Form::Stored);
        let value = field.default.as_deref().map(js::constant).into();
        writer.value(value).unwrap_or_else(|error| fault::abort(&error.at_field(&class.name, field)));
        writer.out
    };
    let bound = |method: &'static Method| Bound {
        method,
        key: Atom::new(&method.name),
        function: prototype.get(&method.name),
    };
    Class {
        id,
        name: &class.name,
        number: program::number(&class.stored_as),
        constructor,
        prototype,
        fields: &class.fields,
        field_keys: class.fields.iter().map(|field| Atom::new(&field.name)).collect(),
        defaults: class.fields.iter().map(default).collect(),
        methods: program.methods[id].iter().map(bound).collect(),
    }
}

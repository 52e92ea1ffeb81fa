//! What the builder hands to the engine, which includes this file. Both use postcard.
//!
//! A vat stores its [`Schema`], so that and its parts are a stored format: add variants only at the end.

use serde::{Deserialize, Serialize};

/// A place in [`Schema::types`].
pub type TypeId = usize;
/// A place in [`Schema::classes`].
pub type ClassId = usize;

pub const UNKNOWN: TypeId = 0;

#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Type {
    Unknown,
    Undefined,
    Null,
    Boolean,
    Number,
    BigInt,
    String,
    Bytes,
    Literal(Literal),
    /// An array or a tuple. An item that may be `undefined` may be left off the end.
    List {
        items: Vec<TypeId>,
        rest: Option<TypeId>,
    },
    /// A property that may be `undefined` may be left out.
    Object {
        properties: Vec<(String, TypeId)>,
        rest: Option<TypeId>,
    },
    /// No variant is a union itself.
    Union(Vec<TypeId>),
    /// Any object, with the type that declares its methods.
    Ref(TypeId),
    /// An object of this vat.
    Own(ClassId),
    Promise(TypeId),
    Resolver(TypeId),
    /// A method of an interface, with its result. Overloads are a union of these.
    Method(TypeId),
    /// A result that no one looks at.
    Void,
    /// A type that cannot be checked, with the place and the reason.
    Unsupported(String),
}

#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Literal {
    Boolean(bool),
    /// Its bits.
    Number(u64),
    BigInt(i128),
    String(String),
}

impl Literal {
    pub fn widened(&self) -> Type {
        match self {
            Self::Boolean(_) => Type::Boolean,
            Self::Number(_) => Type::Number,
            Self::BigInt(_) => Type::BigInt,
            Self::String(_) => Type::String,
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Field {
    pub name: String,
    pub stored_as: String,
    /// A file and a line.
    pub place: String,
    /// Only a `StoredMap` has one.
    pub key: Option<TypeId>,
    /// Its type, or that of a map's values, before each migration and then now.
    pub versions: Vec<TypeId>,
    /// The class that has its migrations.
    pub declared_by: ClassId,
    /// Its first value as JavaScript, if that is a constant.
    pub default: Option<String>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Class {
    pub name: String,
    pub stored_as: String,
    pub parent: Option<ClassId>,
    /// With those that it inherits.
    pub fields: Vec<Field>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Schema {
    pub types: Vec<Type>,
    pub classes: Vec<Class>,
    pub root: ClassId,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Method {
    pub name: String,
    pub place: String,
    pub is_public: bool,
    pub parameter_names: Vec<String>,
    /// A [`Type::List`].
    pub parameters: TypeId,
    pub result: TypeId,
}

/// Places that the check of an upgrade passes over.
#[derive(Default, Serialize, Deserialize)]
pub struct Waivers {
    pub dropped: Vec<String>,
    pub despite_open_calls: Vec<String>,
    pub unchecked: Vec<String>,
}

#[derive(Serialize, Deserialize)]
pub struct Program {
    pub schema: Schema,
    /// For each class, with its constructor and those that it inherits.
    pub methods: Vec<Vec<Method>>,
    /// For each of the schema's types that is a [`Type::Method`], the [`Type::List`] of its parameters.
    pub parameters: Vec<TypeId>,
    pub waivers: Waivers,
}

/// Each module's name and JavaScript. The first imports the others. They follow the [`Program`].
pub type Modules<'a> = Vec<(&'a str, &'a str)>;

/// The kernel's number for a class or a map. Its top bit is clear, unlike that of the schema's map.
pub fn number(stored_as: &str) -> u32 {
    stored_as.bytes().fold(0x811c_9dc5, |sum: u32, byte| (sum ^ u32::from(byte)).wrapping_mul(0x100_0193))
        >> 1
}

//! How types describe their stored form. `#[record]` and `#[object]` write the descriptions of a vat's own.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    marker::PhantomData,
};

use super::{
    defaults::Filler,
    probe::{self, Inside},
};
use crate::{Answers, Any, Bytes, Map, Promise, Ref, Resolver, Time, data::Codec};

/// A type, described only when asked, since one may contain itself.
pub type Type = fn() -> Shape;

pub enum Shape {
    /// A kind of value, and what is in it.
    Of(&'static str, Vec<Part>),
    Option(Type),
    /// Stored as its field is. Serde requires it even if that is an `Option`.
    Newtype(Type),
    /// A field of that type, with the default that it states.
    Default(Filler, Type),
    /// Stored as the other type is, but not to be taken for it.
    Meaning(&'static str, Box<Shape>),
    /// A type that does not describe itself: its name, its size, and how to look inside it.
    Opaque(&'static str, usize, fn() -> Inside),
    /// A [`Map`]'s key and value.
    Map(Type, Type),
    Record {
        type_name: &'static str,
        version: u8,
        from: Option<Type>,
        shape: Type,
        /// The paths, from this, of its fields and variants that are under `#[cfg]`, and whether that is `test`.
        under_cfg: &'static [(&'static str, bool)],
    },
}

/// One of an object's maps.
pub struct MapField {
    pub name: &'static str,
    pub number: u32,
    /// Its author has written that name in `#[map(name)]`.
    pub is_stated: bool,
    pub of: Type,
}

pub struct Part {
    /// Every name that it is read by.
    pub names: &'static [&'static str],
    /// The one that it is written by, or nothing.
    pub written_as: &'static str,
    /// Its author has written that name in `#[serde(rename)]`.
    pub is_stated: bool,
    pub usage: Usage,
    pub of: Type,
}

#[derive(Clone, Copy)]
pub enum Usage {
    Field {
        has_default: bool,
        may_be_skipped: bool,
    },
    /// A field whose own fields are stored in its place.
    Flattened,
    Variant,
    /// Part of a tuple, list or `BTreeMap`.
    Item,
}

impl Part {
    #[inline(never)]
    pub fn new(names: &'static [&'static str], usage: Usage, of: Type) -> Self {
        Self { names, written_as: names[0], is_stated: false, usage, of }
    }
}

impl Shape {
    #[inline(never)]
    pub fn leaf(kind: &'static str) -> Self {
        Self::Of(kind, Vec::new())
    }

    #[inline(never)]
    pub fn read_with(kind: &'static str, made: Type) -> Self {
        Self::Of(kind, vec![Part::new(&[MADE], Usage::Item, made)])
    }

    pub fn unread() -> Self {
        Self::leaf(UNREAD)
    }

    pub fn meaning(self, meaning: &'static str) -> Self {
        Self::Meaning(meaning, Box::new(self))
    }

    /// A standard container, by its name in Rust.
    #[inline(never)]
    pub fn container(name: &str, of: &[Type]) -> Self {
        let item = |names, nth: usize| Part::new(names, Usage::Item, of[nth]);
        let variant = |names, nth: usize| Part::new(names, Usage::Variant, of[nth]);
        match name {
            "Box" => of[0](),
            "Option" => Self::Option(of[0]),
            "Map" => Self::Map(of[0], of[1]),
            "BTreeMap" => Self::Of("a map", vec![item(&["key"], 0), item(&["value"], 1)]),
            "Result" => Self::Of("an enum", vec![variant(&["Ok"], 0), variant(&["Err"], 1)]),
            "BTreeSet" => Self::container("Vec", of).meaning(SET),
            _ => Self::Of("a list", vec![item(&[""], 0)]),
        }
    }

    #[inline(never)]
    pub fn tuple(of: &[Type]) -> Self {
        let items = of.iter().map(|of| Part::new(&[""], Usage::Item, *of)).collect();
        Self::Of(if of.is_empty() { "null" } else { TUPLE }, items)
    }
}

pub(super) const TUPLE: &str = "a tuple";
/// The item that a `deserialize_with` function makes, which need not be stored as its type would be.
pub(super) const MADE: &str = "made by a function";
pub(super) const UNREAD: &str = "a field that is never read";
pub(super) const SET: &str = "a set";

pub trait Described {
    fn shape() -> Shape;
}

/// A field's type, which is opaque unless it is [`Described`]. Method lookup chooses.
pub struct Held<T>(pub PhantomData<T>);

pub trait DescribeHeld {
    fn shape(&self) -> Shape;
}

impl<T> DescribeHeld for Held<T> {
    fn shape(&self) -> Shape {
        Shape::Opaque(std::any::type_name::<T>(), size_of::<T>(), || Inside::Unseen)
    }
}

impl<T: Codec> DescribeHeld for &Held<T> {
    fn shape(&self) -> Shape {
        Shape::Opaque(std::any::type_name::<T>(), size_of::<T>(), probe::look_inside::<T>)
    }
}

impl<T: Described> DescribeHeld for &&Held<T> {
    fn shape(&self) -> Shape {
        T::shape()
    }
}

macro_rules! described {
    ($([$($generics:tt)*] $type:ty => $shape:expr;)+) => {$(
        impl<$($generics)*> Described for $type {
            fn shape() -> Shape {
                $shape
            }
        }
    )+};
}

macro_rules! by_name {
    ($($plain:ident)+) => { described! { $([] $plain => Shape::leaf(stringify!($plain));)+ } };
}

by_name!(bool char u8 u16 u32 u64 u128 i8 i16 i32 i64 i128 f32 f64 String Bytes Any);

described! {
    [] () => Shape::tuple(&[]);
    [] usize => u32::shape();
    [] isize => i32::shape();
    [] Time => u64::shape();
    [] crate::Moment => u64::shape().meaning("a Moment");
    [] crate::Error => Shape::leaf("Error");
    [T] Ref<T> => Shape::leaf("Ref");
    [T] Promise<T> => Shape::leaf("Promise");
    [T] Answers<T> => Shape::leaf("Answers");
    [T] Resolver<T> => Shape::leaf("Resolver");
    [T: Described] Box<T> => T::shape();
    [T: Described] Option<T> => Shape::Option(T::shape);
    [T: Described] Vec<T> => Shape::container("Vec", &[T::shape]);
    [T: Described] VecDeque<T> => Vec::<T>::shape();
    [T: Described] BTreeSet<T> => Shape::container("BTreeSet", &[T::shape]);
    [T: Described, const N: usize] [T; N] => Shape::tuple(&[T::shape as Type; N]);
    [K: Described, V: Described] BTreeMap<K, V> => Shape::container("BTreeMap", &[K::shape, V::shape]);
    [T: Described, E: Described] Result<T, E> => Shape::container("Result", &[T::shape, E::shape]);
    [K: Described, V: Described] Map<K, V> => Shape::Map(K::shape, V::shape);
    [A: Described] (A,) => Shape::tuple(&[A::shape]);
    [A: Described, B: Described] (A, B) => Shape::tuple(&[A::shape, B::shape]);
    [A: Described, B: Described, C: Described] (A, B, C) => Shape::tuple(&[A::shape, B::shape, C::shape]);
    [A: Described, B: Described, C: Described, D: Described] (A, B, C, D) =>
        Shape::tuple(&[A::shape, B::shape, C::shape, D::shape]);
}

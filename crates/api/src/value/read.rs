//! Reads the gateway's JSON as Rust values: the inverse of [`super::write`].

use std::fmt;

use serde::{
    Deserialize, Deserializer,
    de::{
        DeserializeSeed, EnumAccess, Error, MapAccess, SeqAccess, Unexpected, VariantAccess, Visitor,
        value::MapDeserializer,
    },
};
use serde_json::{Map, Value, value::RawValue};

use super::is;
use crate::transcode::looks_special;

/// What the type that is being read has asked for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Want {
    Any,
    Float,
    Collection,
    CollectionKey,
    /// Whatever there is. Serde reads like this into a buffer, and chooses the type afterwards.
    Buffer,
    BufferKey,
}

/// Wraps a deserializer, and in turn everything that it is given or gives.
pub(super) struct Exact<T>(pub T, pub Want);

type Name = &'static str;
type Names = &'static [Name];

macro_rules! requests {
    ($($method:ident($($name:ident: $type:ty),*))*) => {$(
        fn $method<V: Visitor<'de>>(self, $($name: $type,)* visitor: V) -> Result<V::Value, Self::Error> {
            self.0.$method($($name,)* Exact(visitor, self.1))
        }
    )*};
}

impl<'de, D: Deserializer<'de>> Deserializer<'de> for Exact<D> {
    type Error = D::Error;

    requests! {
        deserialize_bool() deserialize_char() deserialize_str() deserialize_string()
        deserialize_i8() deserialize_i16() deserialize_i32() deserialize_i64() deserialize_i128()
        deserialize_u8() deserialize_u16() deserialize_u32() deserialize_u64() deserialize_u128()
        deserialize_bytes() deserialize_byte_buf() deserialize_option() deserialize_unit() deserialize_seq()
        deserialize_identifier() deserialize_ignored_any() deserialize_tuple(length: usize)
        deserialize_unit_struct(name: Name) deserialize_newtype_struct(name: Name)
        deserialize_tuple_struct(name: Name, length: usize) deserialize_struct(name: Name, fields: Names)
        deserialize_enum(name: Name, variants: Names)
    }

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, D::Error> {
        self.0.deserialize_any(Exact(visitor, if self.1 == Want::Any { Want::Buffer } else { self.1 }))
    }

    fn deserialize_f32<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, D::Error> {
        self.deserialize_f64(visitor)
    }

    fn deserialize_f64<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, D::Error> {
        self.0.deserialize_any(Exact(visitor, Want::Float))
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, D::Error> {
        if is::<V::Value, Map<String, Value>>() {
            return self.0.deserialize_map(visitor);
        }
        let text = <&RawValue>::deserialize(self.0)?;
        match serde_json::from_str(text.get()) {
            // Serde would also read the form from a list.
            Ok(MapForm { pairs }) if text.get().starts_with('{') => {
                visitor.visit_map(Exact(MapDeserializer::new(pairs.into_iter()), Want::Any))
            }
            _ => text.deserialize_map(Exact(visitor, Want::Collection)),
        }
        .map_err(D::Error::custom)
    }
}

/// A map whose keys are not text.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct MapForm<'a> {
    #[serde(rename = "$map", borrow)]
    pairs: Vec<(&'a RawValue, &'a RawValue)>,
}

impl Want {
    /// In a collection, a key with one `$` is a special form, which the collection cannot hold. A buffer may become a
    /// collection, which must lose the extra `$`, or a [`Value`], which must keep it.
    fn unescape<E: Error>(self, text: &str) -> Result<&str, E> {
        match self {
            Self::CollectionKey if looks_special(text) && text.starts_with("$$") => Ok(&text[1..]),
            Self::CollectionKey if looks_special(text) => {
                Err(E::invalid_type(Unexpected::Other(text), &"a map with text or integer keys"))
            }
            Self::BufferKey if looks_special(text) && text.starts_with("$$") => Err(E::custom(format_args!(
                "the key `{}` cannot be read within an untagged or internally tagged enum, or a flattened field's value",
                &text[1..]
            ))),
            // No type reads these from a buffer, and serde may take that for another variant, or for `None`.
            Self::BufferKey if matches!(text, "$map" | "$float") => Err(E::custom(format_args!(
                "a `{text}` cannot be read within an untagged or internally tagged enum, or a flattened field's value"
            ))),
            _ => Ok(text),
        }
    }
}

macro_rules! visits {
    ($($method:ident($($value:ident: $type:ty)?))*) => {$(
        fn $method<E: Error>(self, $($value: $type)?) -> Result<V::Value, E> {
            self.0.$method($($value)?)
        }
    )*};
}

impl<'de, V: Visitor<'de>> Visitor<'de> for Exact<V> {
    type Value = V::Value;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.expecting(f)
    }

    visits! {
        visit_bool(v: bool) visit_i64(v: i64) visit_i128(v: i128) visit_u64(v: u64) visit_u128(v: u128)
        visit_f64(v: f64) visit_bytes(v: &[u8]) visit_borrowed_bytes(v: &'de [u8]) visit_none() visit_unit()
    }

    fn visit_str<E: Error>(self, text: &str) -> Result<V::Value, E> {
        self.0.visit_str(self.1.unescape(text)?)
    }

    fn visit_borrowed_str<E: Error>(self, text: &'de str) -> Result<V::Value, E> {
        self.0.visit_borrowed_str(self.1.unescape(text)?)
    }

    fn visit_some<D: Deserializer<'de>>(self, from: D) -> Result<V::Value, D::Error> {
        self.0.visit_some(Exact(from, self.1))
    }

    fn visit_newtype_struct<D: Deserializer<'de>>(self, from: D) -> Result<V::Value, D::Error> {
        self.0.visit_newtype_struct(Exact(from, self.1))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, items: A) -> Result<V::Value, A::Error> {
        self.0.visit_seq(Exact(items, Want::Any))
    }

    fn visit_enum<A: EnumAccess<'de>>(self, variant: A) -> Result<V::Value, A::Error> {
        self.0.visit_enum(Exact(variant, Want::Any))
    }

    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<V::Value, A::Error> {
        match self.1 {
            Want::Float => match entries.next_entry::<&str, &str>()? {
                Some(("$float", text)) => self.0.visit_f64(text.parse().map_err(A::Error::custom)?),
                _ => Err(A::Error::invalid_type(Unexpected::Map, &self)),
            },
            _ if is::<V::Value, Value>() || is::<V::Value, Map<String, Value>>() => self.0.visit_map(entries),
            Want::Buffer => self.0.visit_map(Exact(entries, Want::BufferKey)),
            Want::Collection => self.0.visit_map(Exact(entries, Want::CollectionKey)),
            _ => self.0.visit_map(Exact(entries, Want::Any)),
        }
    }
}

impl<'de, S: DeserializeSeed<'de>> DeserializeSeed<'de> for Exact<S> {
    type Value = S::Value;

    fn deserialize<D: Deserializer<'de>>(self, from: D) -> Result<S::Value, D::Error> {
        self.0.deserialize(Exact(from, self.1))
    }
}

impl<'de, A: SeqAccess<'de>> SeqAccess<'de> for Exact<A> {
    type Error = A::Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, A::Error> {
        self.0.next_element_seed(Exact(seed, Want::Any))
    }
}

impl<'de, A: MapAccess<'de>> MapAccess<'de> for Exact<A> {
    type Error = A::Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, A::Error> {
        self.0.next_key_seed(Exact(seed, self.1))
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, A::Error> {
        self.0.next_value_seed(Exact(seed, Want::Any))
    }
}

impl<'de, A: EnumAccess<'de>> EnumAccess<'de> for Exact<A> {
    type Error = A::Error;
    type Variant = Exact<A::Variant>;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self::Variant), A::Error> {
        self.0.variant_seed(seed).map(|(name, variant)| (name, Exact(variant, Want::Any)))
    }
}

impl<'de, A: VariantAccess<'de>> VariantAccess<'de> for Exact<A> {
    type Error = A::Error;

    requests! { tuple_variant(length: usize) struct_variant(fields: Names) }

    fn unit_variant(self) -> Result<(), A::Error> {
        self.0.unit_variant()
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, A::Error> {
        self.0.newtype_variant_seed(Exact(seed, Want::Any))
    }
}

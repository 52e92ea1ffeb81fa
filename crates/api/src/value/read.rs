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

use super::{
    hidden::{self, Fault},
    is,
    number::{self, Number},
    rounding,
};
use crate::transcode::looks_special;

/// What the type that is being read has asked for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Want {
    Any,
    Collection,
    CollectionKey,
    /// A key of a struct with a flattened field, which goes to a buffer unless it names another field.
    FlattenedKey,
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
            self.0.$method($($name,)* Exact(visitor, self.1)).map_err(Error::custom)
        }
    )*};
}

impl<'de, D: Deserializer<'de>> Deserializer<'de> for Exact<D> {
    type Error = Fault;

    requests! {
        deserialize_bool() deserialize_char() deserialize_str() deserialize_string()
        deserialize_i8() deserialize_i16() deserialize_i32() deserialize_i64() deserialize_i128()
        deserialize_u8() deserialize_u16() deserialize_u32() deserialize_u64() deserialize_u128()
        deserialize_bytes() deserialize_byte_buf() deserialize_option() deserialize_unit() deserialize_seq()
        deserialize_ignored_any() deserialize_tuple(length: usize)
        deserialize_unit_struct(name: Name) deserialize_newtype_struct(name: Name)
        deserialize_tuple_struct(name: Name, length: usize) deserialize_struct(name: Name, fields: Names)
        deserialize_enum(name: Name, variants: Names)
    }

    /// Numbers are read from their text, since `serde_json` rounds some, and its features change how it gives others.
    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Fault> {
        if self.1 != Want::Any {
            return self.0.deserialize_any(Exact(visitor, self.1)).map_err(Error::custom);
        }
        let text = raw(self.0)?;
        match Number::of(text)? {
            Some(_) if let Some(stand_in) = rounding::note_number::<V::Value>(text) => {
                stand_in.deserialize_any(visitor)
            }
            Some(Number::Unsigned(long)) if let Ok(short) = long.try_into() => visitor.visit_u64(short),
            Some(Number::Negative(long)) if let Ok(short) = long.try_into() => visitor.visit_i64(short),
            Some(Number::Unsigned(long)) => visitor.visit_u128(long),
            Some(Number::Negative(long)) => visitor.visit_i128(long),
            Some(Number::Float(float)) => visitor.visit_f64(float),
            None => {
                let read = || text.deserialize_any(Exact(visitor, Want::Buffer));
                rounding::buffer(text, read).map_err(Error::custom)
            }
        }
    }

    fn deserialize_identifier<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Fault> {
        let want = if self.1 == Want::CollectionKey { Want::FlattenedKey } else { self.1 };
        self.0.deserialize_identifier(Exact(visitor, want)).map_err(Error::custom)
    }

    fn deserialize_f32<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Fault> {
        visitor.visit_f32(number::single(raw(self.0)?)?)
    }

    fn deserialize_f64<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Fault> {
        visitor.visit_f64(number::double(raw(self.0)?)?)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Fault> {
        if is::<V::Value, Map<String, Value>>() {
            return self.0.deserialize_map(Exact(visitor, Want::Any)).map_err(Error::custom);
        }
        let text = raw(self.0)?;
        match serde_json::from_str(text.get()) {
            // Serde would also read the form from a list.
            Ok(MapForm { pairs }) if text.get().starts_with('{') => {
                visitor.visit_map(Exact(MapDeserializer::new(pairs.into_iter()), Want::Any))
            }
            _ => text.deserialize_map(Exact(visitor, Want::Collection)).map_err(Error::custom),
        }
    }
}

fn raw<'de>(from: impl Deserializer<'de>) -> Result<&'de RawValue, Fault> {
    Deserialize::deserialize(from).map_err(Error::custom)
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
        if matches!(self, Self::BufferKey | Self::FlattenedKey) {
            hidden::note_key(text);
        }
        match self {
            Self::CollectionKey | Self::FlattenedKey if looks_special(text) && text.starts_with("$$") => {
                Ok(&text[1..])
            }
            Self::CollectionKey | Self::FlattenedKey if looks_special(text) => {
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
        if matches!(self.1, Want::FlattenedKey | Want::BufferKey) && rounding::is_tripwire(text) {
            return self.0.visit_unit();
        }
        self.0.visit_str(self.1.unescape(text)?)
    }

    fn visit_borrowed_str<E: Error>(self, text: &'de str) -> Result<V::Value, E> {
        self.0.visit_borrowed_str(self.1.unescape(text)?)
    }

    fn visit_some<D: Deserializer<'de>>(self, from: D) -> Result<V::Value, D::Error> {
        self.0.visit_some(Exact(from, self.1)).map_err(Error::custom)
    }

    fn visit_newtype_struct<D: Deserializer<'de>>(self, from: D) -> Result<V::Value, D::Error> {
        self.0.visit_newtype_struct(Exact(from, self.1)).map_err(Error::custom)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, items: A) -> Result<V::Value, A::Error> {
        self.0.visit_seq(Exact(items, Want::Any)).map_err(Error::custom)
    }

    fn visit_enum<A: EnumAccess<'de>>(self, variant: A) -> Result<V::Value, A::Error> {
        self.0.visit_enum(Exact(variant, Want::Any)).map_err(Error::custom)
    }

    fn visit_map<A: MapAccess<'de>>(self, entries: A) -> Result<V::Value, A::Error> {
        let keys = match self.1 {
            _ if is::<V::Value, Value>() || is::<V::Value, Map<String, Value>>() => Want::Any,
            Want::Buffer => Want::BufferKey,
            Want::Collection => Want::CollectionKey,
            _ => Want::Any,
        };
        self.0.visit_map(Exact(entries, keys)).map_err(Error::custom)
    }
}

impl<'de, S: DeserializeSeed<'de>> DeserializeSeed<'de> for Exact<S> {
    type Value = S::Value;

    fn deserialize<D: Deserializer<'de>>(self, from: D) -> Result<S::Value, D::Error> {
        rounding::within(|| self.0.deserialize(Exact(from, self.1))).map_err(Error::custom)
    }
}

impl<'de, A: SeqAccess<'de>> SeqAccess<'de> for Exact<A> {
    type Error = Fault;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Fault> {
        self.0.next_element_seed(Exact(seed, Want::Any)).map_err(Error::custom)
    }
}

impl<'de, A: MapAccess<'de>> MapAccess<'de> for Exact<A> {
    type Error = Fault;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Fault> {
        self.0.next_key_seed(Exact(seed, self.1)).map_err(Error::custom)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Fault> {
        // Only a struct with a flattened field asks for a map, and then buffers a value.
        if self.1 == Want::CollectionKey && rounding::is_buffer::<S::Value>() {
            let text: &RawValue = self.0.next_value().map_err(Error::custom)?;
            let value = rounding::flattened(text, || Exact(seed, Want::Any).deserialize(text));
            return value.map_err(Error::custom);
        }
        self.0.next_value_seed(Exact(seed, Want::Any)).map_err(Error::custom)
    }
}

impl<'de, A: EnumAccess<'de>> EnumAccess<'de> for Exact<A> {
    type Error = Fault;
    type Variant = Exact<A::Variant>;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self::Variant), Fault> {
        self.0
            .variant_seed(seed)
            .map(|(name, variant)| (name, Exact(variant, Want::Any)))
            .map_err(Error::custom)
    }
}

impl<'de, A: VariantAccess<'de>> VariantAccess<'de> for Exact<A> {
    type Error = Fault;

    requests! { tuple_variant(length: usize) struct_variant(fields: Names) }

    fn unit_variant(self) -> Result<(), Fault> {
        self.0.unit_variant().map_err(Error::custom)
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Fault> {
        self.0.newtype_variant_seed(Exact(seed, Want::Any)).map_err(Error::custom)
    }
}

//! Writes Rust values in the gateway's JSON, where plain `serde_json` would change them.
//!
//! A float that is not finite becomes `$float`, and a map's key that looks special gains a `$`. A `serde_json::Value` or
//! `Map` is JSON already, and is left as it is.

use std::{cell::Cell, panic::Location, sync::LazyLock};

use serde::{
    Serialize, Serializer,
    ser::{
        Error, SerializeMap, SerializeSeq, SerializeStruct, SerializeStructVariant, SerializeTuple,
        SerializeTupleStruct, SerializeTupleVariant,
    },
};
use serde_json::{Map, Value};

use super::{FormText, is};
use crate::transcode::looks_special;

/// Wraps a value, and in turn the serializer of each of its parts.
pub(super) struct Exact<T>(pub T);

impl<T: Serialize + ?Sized> Serialize for Exact<&T> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        self.0.serialize(Exact(to))
    }
}

type Name = &'static str;

macro_rules! plain {
    ($($method:ident($($name:ident: $type:ty),*))*) => {$(
        fn $method(self, $($name: $type),*) -> Result<S::Ok, S::Error> {
            self.0.$method($($name),*)
        }
    )*};
}

macro_rules! holding {
    ($($method:ident($($name:ident: $type:ty),*))*) => {$(
        fn $method<T: Serialize + ?Sized>(self, $($name: $type,)* value: &T) -> Result<S::Ok, S::Error> {
            self.0.$method($($name,)* &Exact(value))
        }
    )*};
}

macro_rules! floats {
    ($($method:ident($type:ty))*) => {$(
        fn $method(self, number: $type) -> Result<S::Ok, S::Error> {
            if number.is_finite() { self.0.$method(number) } else { self.0.collect_map([("$float", number.to_string())]) }
        }
    )*};
}

macro_rules! compounds {
    ($($kind:ident = $method:ident($($name:ident: $type:ty),*))*) => {$(
        type $kind = Exact<S::$kind>;

        fn $method(self, $($name: $type),*) -> Result<Self::$kind, S::Error> {
            self.0.$method($($name),*).map(Exact)
        }
    )*};
}

impl<S: Serializer> Serializer for Exact<S> {
    type Ok = S::Ok;
    type Error = S::Error;
    type SerializeMap = Entries<S::SerializeMap>;

    plain! {
        serialize_bool(v: bool) serialize_char(v: char) serialize_str(v: &str) serialize_bytes(v: &[u8])
        serialize_i8(v: i8) serialize_i16(v: i16) serialize_i32(v: i32) serialize_i64(v: i64) serialize_i128(v: i128)
        serialize_u8(v: u8) serialize_u16(v: u16) serialize_u32(v: u32) serialize_u64(v: u64) serialize_u128(v: u128)
        serialize_none() serialize_unit() serialize_unit_struct(name: Name)
        serialize_unit_variant(name: Name, index: u32, variant: Name)
    }
    holding! {
        serialize_some() serialize_newtype_struct(name: Name)
        serialize_newtype_variant(name: Name, index: u32, variant: Name)
    }
    floats! { serialize_f32(f32) serialize_f64(f64) }
    compounds! {
        SerializeSeq = serialize_seq(length: Option<usize>)
        SerializeTuple = serialize_tuple(length: usize)
        SerializeTupleStruct = serialize_tuple_struct(name: Name, length: usize)
        SerializeTupleVariant = serialize_tuple_variant(name: Name, index: u32, variant: Name, length: usize)
        SerializeStruct = serialize_struct(name: Name, length: usize)
        SerializeStructVariant = serialize_struct_variant(name: Name, index: u32, variant: Name, length: usize)
    }

    #[track_caller]
    fn serialize_map(self, length: Option<usize>) -> Result<Self::SerializeMap, S::Error> {
        let writer = Location::caller();
        LAST_WRITER.set(Some(writer));
        Ok(Entries { map: self.0.serialize_map(length)?, writer })
    }
}

/// The code that began a map.
type Writer = &'static Location<'static>;

thread_local! {
    static LAST_WRITER: Cell<Option<Writer>> = const { Cell::new(None) };
}

/// Where `serde_json` begins its own maps. Nothing else tells them from others, which may make the very same calls.
static JSON_WRITERS: LazyLock<[Writer; 2]> =
    LazyLock::new(|| [writer_of(Map::new()), writer_of(Value::Object(Map::new()))]);

/// Where serde begins a map that it has copied, as it does all in a flattened variant with several or named fields.
static COPY_WRITER: LazyLock<Writer> = LazyLock::new(|| {
    #[derive(Serialize)]
    enum Variant {
        With { map: Map<String, Value> },
    }
    #[derive(Serialize)]
    struct Flattened {
        #[serde(flatten)]
        variant: Variant,
    }
    writer_of(Flattened { variant: Variant::With { map: Map::new() } })
});

/// The code that begins the last map in a value whose maps have no special key.
fn writer_of(value: impl Serialize) -> Writer {
    serde_json::to_value(Exact(&value)).expect("an empty map has a JSON form");
    LAST_WRITER.get().expect("a map was just written")
}

pub(super) struct Entries<S> {
    map: S,
    writer: Writer,
}

impl<S: SerializeMap> SerializeMap for Entries<S> {
    type Ok = S::Ok;
    type Error = S::Error;

    fn serialize_entry<K, V>(&mut self, key: &K, value: &V) -> Result<(), S::Error>
    where
        K: Serialize + ?Sized,
        V: Serialize + ?Sized,
    {
        if is::<V, FormText>() || is::<V, Value>() && JSON_WRITERS.contains(&self.writer) {
            return self.map.serialize_entry(key, value);
        }
        self.serialize_key(key)?;
        self.serialize_value(value)
    }

    fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Result<(), S::Error> {
        match serde_json::to_value(key) {
            // A collection must gain the `$`, and a `Value` must not.
            Ok(Value::String(text)) if looks_special(&text) && self.writer == *COPY_WRITER => {
                Err(S::Error::custom(format_args!(
                    "the key `{text}` cannot be sent within a flattened enum's variant, but in a `Json`, `Ref` or `Bytes`"
                )))
            }
            Ok(Value::String(text)) if looks_special(&text) => self.map.serialize_key(&format!("${text}")),
            _ => self.map.serialize_key(&Exact(key)),
        }
    }

    fn serialize_value<T: Serialize + ?Sized>(&mut self, value: &T) -> Result<(), S::Error> {
        self.map.serialize_value(&Exact(value))
    }

    fn end(self) -> Result<S::Ok, S::Error> {
        self.map.end()
    }
}

macro_rules! parts {
    ($($kind:ident { $($method:ident($($name:ident: $type:ty)?))* })*) => {$(
        impl<S: $kind> $kind for Exact<S> {
            type Ok = S::Ok;
            type Error = S::Error;

            $(fn $method<T: Serialize + ?Sized>(&mut self, $($name: $type,)? value: &T) -> Result<(), S::Error> {
                self.0.$method($($name,)? &Exact(value))
            })*

            fn end(self) -> Result<S::Ok, S::Error> {
                self.0.end()
            }
        }
    )*};
}

parts! {
    SerializeSeq { serialize_element() }
    SerializeTuple { serialize_element() }
    SerializeTupleStruct { serialize_field() }
    SerializeTupleVariant { serialize_field() }
    SerializeStruct { serialize_field(name: Name) }
    SerializeStructVariant { serialize_field(name: Name) }
}

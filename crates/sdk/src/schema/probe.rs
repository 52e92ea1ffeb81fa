//! Finds an untagged enum in a type that does not describe itself.
//!
//! Such an enum writes nothing of its variant, and the schema cannot list them, so an upgrade that reordered them would
//! pass. But the enum shows itself to a reader, by asking for serde's copy of whatever comes.
//! So the type is read from nothing, once for each way into it.

use std::any::type_name;

use serde::{
    Deserializer,
    de::{self, DeserializeOwned, DeserializeSeed, IntoDeserializer, Visitor},
    forward_to_deserialize_any,
};

use crate::cbor::{self, Error};

/// A type with more ways into it is searched only so far.
const MOST_WAYS: usize = 1000;

#[derive(Default)]
struct Probe {
    /// Which field or variant to take at each turn, and of how many.
    way: Vec<(usize, usize)>,
    turns: usize,
    /// The visitors on this way. Meeting one again ends it, since a type may be within itself.
    met: Vec<&'static str>,
    has_found: bool,
}

pub(super) fn has_untagged_enum<T: DeserializeOwned>() -> bool {
    search(|probe| _ = T::deserialize(probe))
}

fn search(read: fn(&mut Probe)) -> bool {
    let mut probe = Probe::default();
    for _ in 0..MOST_WAYS {
        (probe.turns, probe.met) = (0, Vec::new());
        cbor::quietly(|| read(&mut probe));
        while probe.way.pop_if(|(nth, count)| *nth + 1 >= *count).is_some() {}
        match probe.way.last_mut() {
            Some((nth, _)) if !probe.has_found => *nth += 1,
            _ => break,
        }
    }
    probe.has_found
}

/// Whether this is serde's visitor that copies any value.
fn is_copier<V>() -> bool {
    type_name::<V>().split('<').next().is_some_and(|name| name.ends_with("::ContentVisitor"))
}

fn dead_end() -> Error {
    de::Error::custom("")
}

impl Probe {
    fn enter<V>(&mut self, count: usize) -> Result<Parts<'_>, Error> {
        if self.met.contains(&type_name::<V>()) {
            return Err(dead_end());
        }
        self.met.push(type_name::<V>());
        Ok(Parts { probe: self, left: count, name: None })
    }

    fn enter_one_of<V>(&mut self, names: &[&'static str]) -> Result<Parts<'_>, Error> {
        if self.turns == self.way.len() {
            self.way.push((0, names.len()));
        }
        let name = *names.get(self.way[self.turns].0).ok_or_else(dead_end)?;
        self.turns += 1;
        self.enter::<V>(1).map(|parts| Parts { name: Some(name), ..parts })
    }
}

/// A key or an item must be read for what follows it to be reached.
macro_rules! leaves {
    ($($($method:ident)+ => $visit:ident($value:expr);)+) => {$($(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            visitor.$visit($value)
        }
    )+)+};
}

impl<'de> Deserializer<'de> for &mut Probe {
    type Error = Error;

    leaves! {
        deserialize_u8 deserialize_u16 deserialize_u32 deserialize_u64 deserialize_u128 deserialize_f32 => visit_u64(1);
        deserialize_i8 deserialize_i16 deserialize_i32 deserialize_i64 deserialize_i128 deserialize_f64 => visit_u64(1);
        deserialize_char deserialize_str deserialize_string deserialize_bytes deserialize_byte_buf => visit_str("1");
        deserialize_bool => visit_bool(true);
    }

    forward_to_deserialize_any!(unit unit_struct identifier ignored_any);

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        self.has_found |= is_copier::<V>();
        Err(dead_end())
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_some(self)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self.enter::<V>(1)?.probe)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(1, visitor)
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(self.enter::<V>(len)?)
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        len: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(len, visitor)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_map(self.enter::<V>(1)?)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        names: &[&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_map(self.enter_one_of::<V>(names)?)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        names: &[&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_enum(self.enter_one_of::<V>(names)?)
    }
}

/// The items of a list, the entry of a map, or one field or variant by its name.
struct Parts<'a> {
    probe: &'a mut Probe,
    left: usize,
    name: Option<&'static str>,
}

impl<'de> de::SeqAccess<'de> for Parts<'_> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>, Error> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        self.left = left;
        match self.name {
            Some(name) => seed.deserialize(name.into_deserializer()).map(Some),
            None => seed.deserialize(&mut *self.probe).map(Some),
        }
    }
}

impl<'de> de::MapAccess<'de> for Parts<'_> {
    type Error = Error;

    fn next_key_seed<K: DeserializeSeed<'de>>(&mut self, seed: K) -> Result<Option<K::Value>, Error> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, seed: V) -> Result<V::Value, Error> {
        // A flattened or adjacently tagged type asks for the copy itself, and is no untagged enum.
        if is_copier::<V>() { Err(dead_end()) } else { seed.deserialize(&mut *self.probe) }
    }
}

impl<'de> de::EnumAccess<'de> for Parts<'_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<V: DeserializeSeed<'de>>(mut self, seed: V) -> Result<(V::Value, Self), Error> {
        Ok((de::SeqAccess::next_element_seed(&mut self, seed)?.ok_or_else(dead_end)?, self))
    }
}

impl<'de> de::VariantAccess<'de> for Parts<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value, Error> {
        seed.deserialize(self.probe)
    }

    fn tuple_variant<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(Parts { probe: self.probe, left: len, name: None })
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        names: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.probe.deserialize_struct("", names, visitor)
    }
}

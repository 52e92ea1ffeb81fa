//! Proves that a type which does not describe itself has no untagged enum.
//!
//! Such an enum writes nothing of its variant, and the schema cannot list them, so an upgrade that reordered them would
//! pass. The type is read from nothing, once for each way into it. The proof holds only if every part was reached, and was
//! asked for by a reader that serde wrote. Anything else, known or not, leaves the type [`Inside::Unseen`].

use std::any::type_name;

use serde::{
    Deserializer,
    de::{self, DeserializeOwned, DeserializeSeed, IntoDeserializer, Visitor},
    forward_to_deserialize_any,
};

use crate::cbor::{self, Error};

const MOST_WAYS: usize = 1000;

/// What is known of a type's parts, from the best to the worst.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Inside {
    #[default]
    Tagged,
    Unseen,
    Untagged,
}

#[derive(Default)]
struct Probe {
    /// Which field or variant to take at each turn, and of how many.
    way: Vec<(usize, usize)>,
    turns: usize,
    /// The visitors on this way. Meeting one again ends it, since a type may be within itself.
    met: Vec<&'static str>,
    inside: Inside,
}

pub(super) fn look_inside<T: DeserializeOwned>() -> Inside {
    walk(|probe| _ = T::deserialize(probe))
}

fn walk(read: fn(&mut Probe)) -> Inside {
    let mut probe = Probe::default();
    for _ in 0..MOST_WAYS {
        (probe.turns, probe.met) = (0, Vec::new());
        cbor::quietly(|| read(&mut probe));
        while probe.way.pop_if(|(nth, count)| *nth + 1 >= *count).is_some() {}
        match probe.way.last_mut() {
            Some((nth, _)) if probe.inside != Inside::Untagged => *nth += 1,
            _ => return probe.inside,
        }
    }
    probe.inside.max(Inside::Unseen)
}

/// Whether serde derived this visitor, or has it for a standard type. Such a one reads the same parts whatever their values.
fn is_serdes<V>() -> bool {
    let name = type_name::<V>().trim_start_matches('<');
    match name.split_once('<').map_or(name, |(path, _)| path) {
        path if path.starts_with("serde") && path.contains("::de::impls::") => true,
        path => path.ends_with("::_::") && name.contains("::__Visitor"),
    }
}

/// Whether this is serde's visitor that copies any value.
fn is_copier<V>() -> bool {
    type_name::<V>().split('<').next().is_some_and(|name| name.ends_with("::ContentVisitor"))
}

fn dead_end() -> Error {
    de::Error::custom("")
}

impl Probe {
    fn lose_sight_if(&mut self, is_lost: bool) {
        if is_lost {
            self.inside = self.inside.max(Inside::Unseen);
        }
    }

    /// Which of so many ways to take here.
    fn turn(&mut self, count: usize) -> usize {
        if self.turns == self.way.len() {
            self.way.push((0, count));
        }
        self.turns += 1;
        self.way[self.turns - 1].0
    }

    fn enter<V>(&mut self, count: usize) -> Result<Parts<'_>, Error> {
        if self.met.contains(&type_name::<V>()) {
            return Err(dead_end());
        }
        self.met.push(type_name::<V>());
        Ok(Parts { probe: self, left: count, name: None, is_serdes: is_serdes::<V>() })
    }

    fn enter_one_of<V>(&mut self, names: &[&'static str]) -> Result<Parts<'_>, Error> {
        let name = *names.get(self.turn(names.len())).ok_or_else(dead_end)?;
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

    forward_to_deserialize_any!(unit unit_struct identifier);

    /// A visitor that looks into neither a list nor a map has no parts.
    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        if is_copier::<V>() {
            self.inside = Inside::Untagged;
            return Err(dead_end());
        }
        if self.turn(2) == 0 { self.deserialize_seq(visitor) } else { self.deserialize_map(visitor) }
    }

    fn deserialize_ignored_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.lose_sight_if(!is_serdes::<V>());
        visitor.visit_some(self)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value, Error> {
        self.lose_sight_if(!is_serdes::<V>());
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
        name: &str,
        names: &[&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        if name == vatkeep_abi::REF_KEY {
            return Err(dead_end());
        }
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
    is_serdes: bool,
}

impl<'de> de::SeqAccess<'de> for Parts<'_> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>, Error> {
        if !self.is_serdes {
            self.probe.lose_sight_if(true);
            return Err(dead_end());
        }
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        self.left = left;
        let item = match self.name {
            Some(name) => seed.deserialize(name.into_deserializer()),
            None => seed.deserialize(&mut *self.probe),
        };
        self.probe.lose_sight_if(item.is_err() && left > 0);
        item.map(Some)
    }
}

impl<'de> de::MapAccess<'de> for Parts<'_> {
    type Error = Error;

    fn next_key_seed<K: DeserializeSeed<'de>>(&mut self, seed: K) -> Result<Option<K::Value>, Error> {
        de::SeqAccess::next_element_seed(self, seed).inspect_err(|_| self.probe.lose_sight_if(true))
    }

    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, seed: V) -> Result<V::Value, Error> {
        // A flattened or tagged type asks for the copy itself, and is no untagged enum.
        self.probe.lose_sight_if(is_copier::<V>());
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
        visitor.visit_seq(Parts { left: len, name: None, ..self })
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        names: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.probe.deserialize_struct("", names, visitor)
    }
}

//! `StoredMap`: a row for each entry.

use vatkeep_abi::{Host, Key, MapId, Value, ValueBuf};

use crate::fault::trap;
use crate::js::Js;
use crate::misfit::Misfit;
use crate::native::Native;
use crate::objects::{self, Object};
use crate::program::{self, Field};
use crate::read::Reader;
use crate::vat::Class;
use crate::write::{self, Form, Writer};
use crate::{history, keys};

pub static MAPS: Native<Map> = Native::new();

pub struct Map {
    owner: &'static Object,
    class: &'static Class,
    field: &'static Field,
}

pub fn of(owner: &'static Object, class: &'static Class, field: &'static Field) -> Js {
    MAPS.wrap(|_| Map { owner, class, field }).0
}

pub fn bound(map: Js) -> &'static Map {
    MAPS.of(map).unwrap_or_else(|| trap("a StoredMap works only as a field of a stored object"))
}

fn as_key(key: &ValueBuf) -> Key<'_> {
    Key { object: key.refs.first().copied(), bytes: &key.body }
}

impl Map {
    fn id(&self) -> MapId {
        if self.owner.class().is_none() {
            objects::not_own(&self.field.name);
        }
        MapId { owner: self.owner.handle, number: program::number(&self.field.stored_as) }
    }

    fn sure<T>(&self, part: &str, result: Result<T, Misfit>) -> T {
        result.unwrap_or_else(|error| {
            trap(&format!("in {}.{}, {}", self.class.name, self.field.name, error.of(part)))
        })
    }

    fn key(&self, key: Js, may_be_prefix: bool) -> ValueBuf {
        self.sure("key", keys::encode(key, self.field.key.expect("it is a map"), may_be_prefix))
    }

    fn value(&self, row: Value<'static>) -> Js {
        self.sure("value", Reader::of_row(row).versioned(self.field))
    }

    /// The caller freezes it, unless it is to be changed and set again.
    pub fn get(&self, key: Js) -> Js {
        let (map, key) = (self.id(), self.key(key, false));
        let row =
            history::step(|host| Ok(host.map_get(map, as_key(&key))?.map(Value::to_buf).unwrap_or_default()));
        (!row.body.is_empty()).then(|| self.value(row)).into()
    }

    pub fn prefetch(&self, key: Js) {
        let (map, key) = (self.id(), self.key(key, false));
        history::act(|host| host.map_prefetch(map, as_key(&key)));
    }

    pub fn has(&self, key: Js) -> bool {
        let (map, key) = (self.id(), self.key(key, false));
        history::number_step(|host| Ok(host.map_get(map, as_key(&key))?.is_some().into())) == 1
    }

    pub fn set(&self, key: Js, value: Js) {
        let (map, key, mut writer) = (self.id(), self.key(key, false), Writer::new(Form::Stored));
        if history::is_live() {
            self.sure("value", writer.versioned(value, self.field));
        }
        history::act(|host| host.map_set(map, as_key(&key), Some(writer.out.as_value())));
        write::freeze(value);
    }

    pub fn delete(&self, key: Js) {
        let (map, key) = (self.id(), self.key(key, false));
        history::act(|host| host.map_set(map, as_key(&key), None));
    }

    /// The first entry at or after `from`, which is `undefined` for the start.
    pub fn next(&self, from: Js, is_inclusive: bool) -> Option<Js> {
        let (map, from) =
            (self.id(), if from == Js::UNDEFINED { ValueBuf::default() } else { self.key(from, true) });
        let mut row = history::step(|host| {
            let mut row = ValueBuf::default();
            if let Some(entry) = host.map_next(map, as_key(&from), is_inclusive)? {
                history::push(&mut row, Value { body: entry.key.bytes, refs: entry.key.object.as_slice() });
                history::push(&mut row, entry.value);
            }
            Ok(row)
        });
        if row.body.is_empty() {
            return None;
        }
        let key = keys::decode(history::pop(&mut row), self.field.key.expect("it is a map"));
        let entry = [key, self.value(history::pop(&mut row))];
        entry.into_iter().for_each(write::freeze);
        Some(Js::array(&entry))
    }
}

//! `StoredMap`: a row for each entry.

use std::cell::RefCell;

use vatkeep_abi::{Host, Key, MapId, Value, ValueBuf};

use crate::fault::trap;
use crate::js::{Js, Kind};
use crate::misfit::Misfit;
use crate::native::Native;
use crate::objects::{self, Object};
use crate::program::{self, Field};
use crate::read::{Reader, Rules};
use crate::vat::Class;
use crate::write::{self, Form, Writer};
use crate::{history, keys};

pub static MAPS: Native<Map> = Native::new();

pub struct Map {
    owner: &'static Object,
    class: &'static Class,
    field: &'static Field,
}

/// An entry that an `update` is changing. Until that ends, its row is out of date.
#[derive(Clone)]
struct Update {
    map: MapId,
    key: ValueBuf,
    /// `None` once the entry has been set or deleted.
    value: Option<Js>,
    /// The objects and arrays that it began with.
    parts: Vec<Js>,
}

thread_local! {
    /// The outermost first.
    static UPDATES: RefCell<Vec<Update>> = const { RefCell::new(Vec::new()) };
}

fn being_updated(map: MapId, key: Value<'_>) -> Option<Js> {
    UPDATES.with_borrow(|all| all.iter().rfind(|it| it.map == map && it.key.as_value() == key)?.value)
}

fn all_parts(value: Js) -> Vec<Js> {
    let (mut all, mut next) = (vec![value], 0);
    while let Some(part) = all.get(next) {
        all.extend(part.parts().into_iter().filter(|it| it.is_object()));
        next += 1;
    }
    all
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
        self.sure("value", Reader::new(row, Rules::Stored).stored(self.class, self.field))
    }

    fn row(&self, value: Js) -> Result<ValueBuf, Misfit> {
        let mut writer = Writer::new(Form::Stored);
        writer.versioned(value, self.field).map(|()| writer.out)
    }

    /// A copy of an entry as an `update` has it now.
    fn unsaved(&self, map: MapId, key: Value<'_>) -> Option<Js> {
        being_updated(map, key).map(|value| self.value(write::leak(self.sure("value", self.row(value)))))
    }

    /// The caller freezes it.
    pub fn get(&self, key: Js) -> Js {
        let (map, key) = (self.id(), self.key(key, false));
        self.unsaved(map, key.as_value()).unwrap_or_else(|| self.saved(map, &key))
    }

    /// Begins an `update`, if there is such an entry. One within another gets the same object.
    pub fn open(&self, key: Js) -> Js {
        let (map, key) = (self.id(), self.key(key, false));
        let value = being_updated(map, key.as_value()).unwrap_or_else(|| self.saved(map, &key));
        if value != Js::UNDEFINED {
            UPDATES.with_borrow_mut(|all| {
                all.push(Update { map, key, value: Some(value), parts: all_parts(value) })
            });
        }
        value
    }

    /// Ends the latest `update`, whose function has no result if it threw.
    pub fn close(&self, result: Option<Js>) {
        let Update { key, value, parts, .. } = UPDATES.with_borrow_mut(Vec::pop).expect("it was opened");
        let (Some(value), Some(result)) = (value, result) else { return };
        if !parts.contains(&result) && self.is_replacement(result, value) {
            trap(
                "update() changes a value in place, and would drop the new one that its function returned; use set()",
            );
        }
        if being_updated(self.id(), key.as_value()).is_none() {
            self.store(self.id(), &key, Some(value));
        }
    }

    /// Whether `other` is of the same kind as `value`, and is neither a part nor a copy of it.
    fn is_replacement(&self, other: Js, value: Js) -> bool {
        matches!(
            (other.kind(), value.kind()),
            (Kind::Plain, Kind::Plain) | (Kind::Array, Kind::Array) | (Kind::Bytes, Kind::Bytes)
        ) && self.row(other).ok() != self.row(value).ok()
            && !all_parts(value).contains(&other)
    }

    fn saved(&self, map: MapId, key: &ValueBuf) -> Js {
        let row =
            history::step(|host| Ok(host.map_get(map, as_key(key))?.map(Value::to_buf).unwrap_or_default()));
        (!row.body.is_empty()).then(|| self.value(row)).into()
    }

    pub fn prefetch(&self, key: Js) {
        let (map, key) = (self.id(), self.key(key, false));
        if history::is_live() {
            history::sure(history::host().map_prefetch(map, as_key(&key)));
        }
    }

    pub fn has(&self, key: Js) -> bool {
        let (map, key) = (self.id(), self.key(key, false));
        history::number_step(|host| Ok(host.map_get(map, as_key(&key))?.is_some().into())) == 1
    }

    pub fn set(&self, key: Js, value: Js) {
        self.store(self.id(), &self.key(key, false), Some(value));
    }

    pub fn delete(&self, key: Js) {
        self.store(self.id(), &self.key(key, false), None);
    }

    fn store(&self, map: MapId, key: &ValueBuf, value: Option<Js>) {
        let row = value.filter(|_| history::is_live()).map(|value| self.sure("value", self.row(value)));
        history::act(|host| host.map_set(map, as_key(key), row.as_ref().map(ValueBuf::as_value)));
        UPDATES.with_borrow_mut(|all| {
            let replaced = all.iter_mut().filter(|it| it.map == map && it.key == *key);
            replaced.filter_map(|it| it.value.take()).chain(value).for_each(write::freeze);
        });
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
        let key = history::pop(&mut row);
        let value = self.unsaved(map, key).unwrap_or_else(|| self.value(history::pop(&mut row)));
        let entry = [keys::decode(key, self.field.key.expect("it is a map")), value];
        entry.into_iter().for_each(write::freeze);
        Some(Js::array(&entry))
    }
}

//! References, and the records of this vat's own objects.
//!
//! A record is read at its first use in each stretch, and written at the stretch's end if it has changed. Its values
//! are then frozen, since other calls may change the record before this one goes on.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;

use vatkeep_abi::{Handle, Host, Value};

use crate::cbor::{self, Item};
use crate::fault::{abort, trap};
use crate::js::{Atom, Js, Kind};
use crate::misfit::Misfit;
use crate::native::{Exotic, Native};
use crate::program::{Field, Type, TypeId, UNKNOWN};
use crate::read::{self, Reader, Rules};
use crate::vat::{self, Class, type_of, vat};
use crate::write::{self, Form, Writer};
use crate::{call, helpers, history, maps};

pub static OBJECTS: Native<Object> = Native::new();

const EMPTY_RECORD: Value<'static> = Value { body: b"\xa0", refs: &[] };

pub struct Object {
    pub handle: Handle,
    pub js: Js,
    /// The types that it has come by in this call, which declare its methods.
    pub interfaces: RefCell<Vec<TypeId>>,
    /// Once it is known in this stretch. Only a live object of this vat has one.
    class: Cell<Option<Option<&'static Class>>>,
    /// It stays when the object is revoked.
    pub last_class: Cell<Option<&'static Class>>,
    record: Cell<Option<&'static Record>>,
    /// Something outside this call may hold it.
    is_shared: Cell<bool>,
    /// An earlier crank left it unfinished, and so did not store it.
    is_discarded: Cell<bool>,
}

struct Record {
    read: Value<'static>,
    /// By the class's fields.
    values: Vec<Cell<Js>>,
    /// Fields of later code, which old code keeps as they are.
    unknown: Vec<(&'static str, Value<'static>)>,
    may_have_changed: Cell<bool>,
    /// By the class's fields, the [`helpers::time`] from which each may have.
    touched: Vec<Cell<usize>>,
    is_new: bool,
}

thread_local! {
    static BY_HANDLE: RefCell<Vec<Option<&'static Object>>> = const { RefCell::new(Vec::new()) };
    /// Those whose class is known in this stretch.
    static USED: RefCell<Vec<&'static Object>> = const { RefCell::new(Vec::new()) };
}

pub fn reference(handle: Handle) -> &'static Object {
    let new = |js| Object {
        handle,
        js,
        interfaces: RefCell::default(),
        class: Cell::new(None),
        last_class: Cell::new(None),
        record: Cell::new(None),
        is_shared: Cell::new(false),
        is_discarded: Cell::new(false),
    };
    BY_HANDLE.with_borrow_mut(|all| {
        all.resize(all.len().max(handle.0 as usize + 1), None);
        *all[handle.0 as usize].get_or_insert_with(|| OBJECTS.wrap(new).1)
    })
}

pub fn create(constructor: Js) -> Js {
    let Some(class) = vat().classes.iter().find(|class| class.constructor == constructor) else {
        trap(
            "a stored class must be declared at the top level of a .ts file, and name the class that it extends",
        )
    };
    let object = reference(history::handle_step(|host| host.create(class.number, EMPTY_RECORD)));
    object.know_class(Some(class));
    object.record.set(Some(Box::leak(Box::new(Record::blank(class, EMPTY_RECORD, true)))));
    object.js
}

/// A live object of this vat, or else a trap.
pub fn own(value: Js) -> &'static Object {
    let object =
        OBJECTS.of(value).filter(|object| object.class().is_some()).inspect(|object| _ = object.share());
    object.unwrap_or_else(|| trap("this needs an object of this vat that has not been revoked"))
}

/// Some live object of this vat that the crank has met.
pub fn any_own() -> Option<Handle> {
    let is_own = |handle: &Handle| history::sure(history::host().class_of(*handle)).is_some();
    let was_own = |object: &&Object| matches!(object.class.get(), Some(Some(_)));
    BY_HANDLE
        .with_borrow(|all| all.iter().flatten().copied().filter(was_own).map(|it| it.handle).find(is_own))
}

/// Writes what has changed.
pub fn save() {
    let mut seen = Some(BTreeSet::new());
    for object in USED.take() {
        let (Some(Some(class)), Some(record)) = (object.class.get(), object.record.get()) else { continue };
        if record.may_have_changed.get() && (object.is_shared.get() || !object.is_unfinished()) {
            let mut writer = Writer::new(Form::Stored);
            writer.seen = seen;
            record.write(class, &mut writer);
            if writer.out.as_value() != record.read {
                history::sure(history::host().write(object.handle, writer.out.as_value()));
            }
            seen = writer.seen;
        }
    }
    write::check_frozen_bytes();
    vat().check_top_level.map(|check| check.call(&[]));
}

/// Whether a field has changed that this crank had touched by this [`helpers::time`].
pub fn may_have_changed_by(time: usize) -> bool {
    let written = |value: &Cell<Js>| write::write(value.get(), Form::Stored).ok();
    USED.take().into_iter().any(|object| {
        let (Some(Some(class)), Some(record)) = (object.class.get(), object.record.get()) else {
            return false;
        };
        let mut touched = (0..class.fields.len()).filter(|&it| record.touched[it].get() <= time).peekable();
        !record.is_new
            && touched.peek().is_some()
            && Record::read(class, record.read)
                .is_ok_and(|old| touched.any(|it| written(&old.values[it]) != written(&record.values[it])))
    })
}

/// A replay has come to the end of a stretch.
pub fn forget() {
    for object in USED.take() {
        object.is_discarded.set(object.is_discarded.get() || object.is_unfinished());
        object.class.set(None);
        if let Some(record) = object.record.take().filter(|record| record.may_have_changed.get()) {
            record.values.iter().for_each(|value| write::freeze(value.get()));
        }
    }
}

impl Record {
    fn blank(class: &Class, read: Value<'static>, is_new: bool) -> Self {
        let values = vec![Cell::new(Js::UNDEFINED); class.fields.len()];
        let touched = vec![Cell::new(usize::MAX); class.fields.len()];
        Self { read, values, unknown: Vec::new(), may_have_changed: Cell::new(is_new), touched, is_new }
    }

    fn touch(&self, place: usize) {
        self.may_have_changed.set(true);
        self.touched[place].set(self.touched[place].get().min(helpers::time()));
    }

    fn read(class: &'static Class, row: Value<'static>) -> Result<Self, Misfit> {
        let (mut record, mut reader) = (Self::blank(class, row, false), Reader::new(row, Rules::Stored));
        let Item::Map(mut left) = reader.item()? else { unreachable!("a record is a map") };
        let mut seen = vec![false; class.fields.len()];
        let sure = |field, value: Result<Js, Misfit>| {
            value.unwrap_or_else(|error| trap(&format!("the stored {}", error.at_field(class.name, field))))
        };
        while cbor::has_more(&mut reader.from, &mut left) {
            let name = reader.key()?;
            match class.fields.iter().position(|field| field.key.is_none() && field.stored_as == name) {
                Some(place) => {
                    let field = &class.fields[place];
                    record.values[place].set(sure(field, reader.stored(class, field)));
                    seen[place] = true;
                }
                None => {
                    record.unknown.extend(history::IS_OLD_CODE.get().then_some((name, reader.from)));
                    reader.version()?;
                    reader.fit(UNKNOWN, 0)?;
                }
            }
        }
        for (place, field) in class.fields.iter().enumerate() {
            if field.key.is_none() && !seen[place] {
                let default = read::read(class.defaults[place].as_value(), field.current(), Rules::Exact);
                record.values[place].set(sure(field, default));
            }
        }
        Ok(record)
    }

    fn write(&self, class: &Class, writer: &mut Writer) {
        let fields = || class.fields.iter().zip(&self.values).filter(|(field, _)| field.key.is_none());
        writer.put(Item::Map(Some((fields().count() + self.unknown.len()) as u64)));
        for (field, value) in fields() {
            writer.put(Item::Text(&field.stored_as));
            writer
                .versioned(value.get(), field)
                .unwrap_or_else(|error| abort(&error.at_field(class.name, field)));
        }
        for &(name, value) in &self.unknown {
            writer.put(Item::Text(name));
            Reader::new(value, Rules::Stored)
                .copy(UNKNOWN, &mut writer.out)
                .unwrap_or_else(|error| abort(&error.of(name)));
        }
    }
}

impl Object {
    /// It is new and lacks a field, as when its constructor threw.
    fn is_unfinished(&self) -> bool {
        let (Some(Some(class)), Some(record)) = (self.class.get(), self.record.get()) else { return false };
        let is_needed = |field: &Field| {
            field.key.is_none() && !vat().program.schema.admits(field.current(), &Type::Undefined)
        };
        record.is_new
            && class
                .fields
                .iter()
                .zip(&record.values)
                .any(|(field, it)| it.get() == Js::UNDEFINED && is_needed(field))
    }

    /// Its handle, for the host or a value.
    pub fn share(&self) -> Handle {
        if self.is_discarded.get() {
            trap("this object lacked a field when the crank that made it ended");
        }
        self.is_shared.set(true);
        self.handle
    }

    pub fn seen_as(&self, interface: TypeId) -> Js {
        let mut interfaces = self.interfaces.borrow_mut();
        if interface != UNKNOWN && !interfaces.contains(&interface) {
            interfaces.push(interface);
        }
        self.js
    }

    pub fn know_class(&'static self, class: Option<&'static Class>) -> Option<&'static Class> {
        self.class.set(Some(class));
        self.last_class.set(class.or(self.last_class.get()));
        USED.with_borrow_mut(|used| used.push(self));
        class
    }

    pub fn class(&'static self) -> Option<&'static Class> {
        self.class.get().unwrap_or_else(|| {
            let place = history::number_step(|host| {
                Ok(host.class_of(self.handle)?.and_then(vat::class_numbered).map_or(0, |it| it.id as u64 + 1))
            });
            self.know_class(place.checked_sub(1).map(|id| &vat().classes[id as usize]))
        })
    }

    pub fn revoke(&self) {
        history::act(|host| host.revoke(self.handle));
        self.class.set(Some(None));
        self.record.set(None);
    }

    fn record(&self, class: &'static Class) -> &'static Record {
        self.record.get().unwrap_or_else(|| {
            let row = history::step(|host| host.read(self.handle).map(Value::to_buf));
            let record = Record::read(class, row).unwrap_or_else(|error| trap(&error.of(class.name)));
            let record: &Record = Box::leak(Box::new(record));
            self.record.set(Some(record));
            record
        })
    }
}

#[cold]
pub fn not_own(name: &str) -> ! {
    trap(&format!(
        "cannot use `{name}` of an object that is revoked, or is another vat's; call it through E()"
    ))
}

/// Checking as a field is assigned gives the line. What is changed in place is checked as it is written.
fn check_assignment(class: &Class, field: &Field, value: Js) {
    if !matches!(
        (type_of(field.current()), value.kind()),
        (Type::Number, Kind::Integer(_))
            | (Type::BigInt, Kind::ShortBigInt(_))
            | (Type::Boolean, Kind::Boolean(_))
            | (Type::String, Kind::String)
    ) && let Err(error) = Writer::new(Form::Stored).versioned(value, field)
    {
        trap(&error.at_field(class.name, field));
    }
}

impl Exotic for Object {
    fn get(&'static self, key: Atom) -> Js {
        let has_it = |class: &Class| class.field_keys.contains(&key);
        if key == vat().then && !(vat().classes.iter().any(has_it) && self.class().is_some_and(has_it)) {
            return Js::UNDEFINED;
        }
        let Some(class) = self.class() else {
            // Libraries look for these on anything.
            let is_probe =
                !matches!(key.value().kind(), Kind::String) || matches!(key.text(), "toJSON" | "constructor");
            return if is_probe { Js::UNDEFINED } else { not_own(key.text()) };
        };
        let Some(place) = class.field_keys.iter().position(|&field| field == key) else {
            let method = class.methods.iter().find(|method| method.key == key).map(|method| method.function);
            method.inspect(|&method| call::note_receiver(method, self.handle));
            return method.unwrap_or_else(|| {
                vat::try_hook("get", &[class.prototype, key.value(), self.js]).unwrap_or_else(Js::throw)
            });
        };
        if class.fields[place].key.is_some() {
            return maps::of(self, class, &class.fields[place]);
        }
        let record = self.record(class);
        let value = record.values[place].get();
        if value.is_object() && OBJECTS.of(value).is_none() {
            record.touch(place);
        }
        value
    }

    fn set(&'static self, key: Atom, value: Js, is_definition: bool) -> Result<(), Js> {
        let Some(class) = self.class() else { not_own(key.text()) };
        let Some(place) = class.field_keys.iter().position(|&field| field == key) else {
            if is_definition
                || vat::try_hook("set", &[class.prototype, key.value(), value, self.js])? != true.into()
            {
                trap(&format!("{} declares no field `{}`", class.name, key.text()));
            }
            return Ok(());
        };
        let (field, record) = (&class.fields[place], self.record(class));
        if is_definition && record.is_new && value == Js::UNDEFINED {
            // A field with no first value, which its constructor has yet to set.
        } else if field.key.is_none() {
            check_assignment(class, field, value);
        } else if !(is_definition && record.is_new) {
            trap(&format!("the map `{}` cannot be replaced; move or delete its entries", field.name));
        }
        record.values[place].set(value);
        record.touch(place);
        Ok(())
    }

    fn has(&'static self, key: Atom) -> bool {
        self.keys().contains(&key)
            || self.class().is_some_and(|it| vat::hook("has", &[it.prototype, key.value()]) == true.into())
    }

    fn keys(&'static self) -> &'static [Atom] {
        self.class().map_or(&[], |class| &class.field_keys)
    }
}

//! Checking CBOR against a type, and making JavaScript values of it.
//!
//! The type says which integers are `bigint`s, and what a reference's methods return.

use std::collections::BTreeMap;

use vatkeep_abi::{Handle, Host, Value, ValueBuf};

use crate::cbor::{self, Integer, Item, MAX_SAFE_INTEGER};
use crate::js::Js;
use crate::misfit::{Misfit, Step, Why};
use crate::program::{ClassId, Field, Literal, Type, TypeId, UNKNOWN};
use crate::promises::{PROMISES, RESOLVERS};
use crate::vat::{self, Class, type_of, vat};
use crate::{compare, history, identity, objects, promises};

pub const MAX_DEPTH: usize = 64;
const MALFORMED: Why = Why::Other("is not well-formed CBOR");

#[derive(Clone, Copy, PartialEq)]
pub enum Rules {
    /// As JSON would have it: any integer may be a `bigint`, and `null` stands for `undefined`. Undeclared properties are dropped.
    Message,
    /// The same, but a class may be another vat's, since that may run the same code.
    Result,
    /// The same, but any object is of every class, so that a replay decides as its call did. A part that cannot be
    /// checked is `unknown`.
    Unclassed,
    /// Undeclared properties are dropped.
    Stored,
    Exact,
}

/// The variant of a union that fits, how many properties it drops, and what follows the value.
type Choice = (TypeId, usize, &'static [u8]);

pub struct Reader {
    pub from: Value<'static>,
    rules: Rules,
    /// This vat has just written the value, as a replay may not, so the check adds nothing to the history.
    is_written: bool,
    pub dropped: usize,
    /// Where old code is in a row, as `static dropped` would name it.
    path: Vec<&'static str>,
    /// By the value's address and the union. Without it, nested unions would take exponential time.
    choices: BTreeMap<(usize, TypeId), Result<Choice, Misfit>>,
}

pub fn read(from: Value<'static>, of: TypeId, rules: Rules) -> Result<Js, Misfit> {
    if is_void(of) { Ok(Js::UNDEFINED) } else { Reader::new(from, rules).value(of) }
}

/// Whether it is all of a result that no one looks at. As a part of a type, `void` is `undefined`.
pub fn is_void(of: TypeId) -> bool {
    match type_of(of) {
        Type::Union(variants) => !variants.is_empty() && variants.iter().copied().all(is_void),
        other => matches!(other, Type::Void),
    }
}

/// A message that is to leave, without what its type does not declare.
pub fn trimmed(written: Value<'static>, of: TypeId) -> Result<Value<'static>, Misfit> {
    if is_void(of) {
        return Ok(Value { body: vatkeep_abi::NULL_BODY, refs: &[] });
    }
    let mut reader = Reader::of_written(written, Rules::Result);
    reader.fit(of, 0)?;
    Ok(if reader.dropped == 0 { written } else { Reader { from: written, ..reader }.trim(of) })
}

fn item_type(list: &Type, index: usize) -> Option<TypeId> {
    let Type::List { items, rest } = list else { return Some(UNKNOWN) };
    items.get(index).copied().or(*rest)
}

/// With its place, if it is declared by name.
fn property_type(object: &Type, name: &str) -> Option<(TypeId, Option<usize>)> {
    let Type::Object { properties, rest } = object else { return Some((UNKNOWN, None)) };
    let place = properties.iter().position(|property| property.0 == name);
    Some((place.map(|place| properties[place].1).or(*rest)?, place))
}

fn declared(object: &'static Type) -> &'static [(String, TypeId)] {
    if let Type::Object { properties, .. } = object { properties } else { &[] }
}

fn left_off(list: &'static Type, count: usize) -> &'static [TypeId] {
    if let Type::List { items, .. } = list { items.get(count..).unwrap_or(&[]) } else { &[] }
}

impl Reader {
    pub fn new(from: Value<'static>, rules: Rules) -> Self {
        Self { from, rules, is_written: false, dropped: 0, path: Vec::new(), choices: BTreeMap::new() }
    }

    pub fn of_written(written: Value<'static>, rules: Rules) -> Self {
        Self { is_written: true, ..Self::new(written, rules) }
    }

    /// Takes a field's value or a map's. Old code must not drop what newer code has added, but a row in a replay has been
    /// accepted already.
    pub fn stored(&mut self, class: &Class, field: &'static Field) -> Result<Js, Misfit> {
        if history::IS_OLD_CODE.get() && history::is_live() {
            self.path = vec![&vat().program.schema.classes[class.id].stored_as, &field.stored_as];
        }
        self.versioned(field)
    }

    fn may_drop(&self, name: &str) -> bool {
        let is_listed =
            || compare::is_listed(&vat().program.waivers.dropped, &format!("{}.{name}", self.path.join(".")));
        self.rules != Rules::Exact && (self.path.is_empty() || is_listed())
    }

    fn is_message(&self) -> bool {
        matches!(self.rules, Rules::Message | Rules::Result | Rules::Unclassed)
    }

    pub fn value(&mut self, of: TypeId) -> Result<Js, Misfit> {
        let start = self.from;
        self.fit(of, 0)?;
        self.from = start;
        self.make(of)
    }

    /// A field's value or a map's, which is migrated if it is of an earlier version.
    pub fn versioned(&mut self, field: &'static Field) -> Result<Js, Misfit> {
        let version = self.version()?;
        let mut value =
            self.value(*field.versions.get(version).ok_or(Why::Other("is of a later version"))?)?;
        for step in version..field.versions.len() - 1 {
            let steps = vat().classes[field.declared_by].constructor.get("migrations").get(&field.name);
            let migrated = history::without_host(|| steps.item(step as u32).call(&[value]));
            let written = crate::write::write(migrated, crate::write::Form::Stored)?;
            value = read(written, field.versions[step + 1], Rules::Exact)?;
        }
        Ok(value)
    }

    /// Takes the tag that says how many migrations a stored value has been through, if it has one.
    pub fn version(&mut self) -> Result<usize, Misfit> {
        let start = self.from;
        if let Item::Version(version) = self.item()? {
            return Ok(version);
        }
        self.from = start;
        Ok(0)
    }

    pub fn item(&mut self) -> Result<Item<'static>, Misfit> {
        cbor::take(&mut self.from).ok_or_else(|| MALFORMED.into())
    }

    /// A Rust map may have integers for keys.
    pub fn key(&mut self) -> Result<&'static str, Misfit> {
        match self.item()? {
            Item::Text(text) => Ok(text),
            Item::Integer(integer) | Item::Big(integer) => Ok(big(integer).text()),
            _ => Err(Why::Other("has a key that is neither text nor an integer").into()),
        }
    }

    /// What something of this type is if it was left out.
    fn absent(&self, of: TypeId) -> Result<Js, Misfit> {
        let schema = &vat().program.schema;
        if schema.admits(of, &Type::Undefined) {
            Ok(Js::UNDEFINED)
        } else if self.is_message() && schema.admits(of, &Type::Null) {
            Ok(Js::NULL)
        } else {
            Err(Why::Expected(of, None).into())
        }
    }

    /// Passes over one value.
    pub fn fit(&mut self, of: TypeId, depth: usize) -> Result<(), Misfit> {
        let (wanted, is_message) = (type_of(of), self.is_message());
        match wanted {
            Type::Union(variants) => {
                let (_, dropped, rest) = self.choose(of, variants, depth)?;
                (self.dropped, self.from.body) = (self.dropped + dropped, rest);
                return Ok(());
            }
            Type::Unsupported(_) | Type::Method(_) if self.rules == Rules::Unclassed => {
                return self.fit(UNKNOWN, depth);
            }
            Type::Unsupported(why) => crate::fault::trap(why),
            _ => {}
        }
        let item = self.item()?;
        let is_promise = |handle| history::host().is_promise(handle) == Ok(true);
        let fits = match (wanted, item) {
            (_, Item::List(_) | Item::Map(_)) if depth >= MAX_DEPTH => {
                return Err(Why::Other("is nested over 64 deep").into());
            }
            (Type::Unknown | Type::List { .. }, Item::List(left)) => {
                return self.fit_list(wanted, left, depth);
            }
            (Type::Unknown | Type::Object { .. }, Item::Map(left)) => {
                return self.fit_map(wanted, left, depth);
            }
            (_, Item::Version(_)) => return Err(MALFORMED.into()),
            (Type::Unknown | Type::Number, Item::Float(number)) => number.abs() <= MAX_SAFE_INTEGER as f64,
            (Type::Number, Item::Integer(integer)) => integer.number().is_some(),
            (Type::Undefined | Type::Void, Item::Null) | (Type::BigInt, Item::Integer(_)) => is_message,
            (Type::Unknown, _)
            | (Type::Undefined | Type::Void, Item::Undefined)
            | (Type::Null, Item::Null)
            | (Type::Boolean, Item::Boolean(_))
            | (Type::BigInt, Item::Big(_))
            | (Type::String, Item::Text(_))
            | (Type::Bytes, Item::Bytes(_)) => true,
            (Type::Literal(literal), _) => is_literal(literal, item, is_message),
            (Type::Own(class), Item::Ref(handle)) => !is_promise(handle) && self.is_of_class(handle, *class),
            (Type::Ref(_) | Type::Resolver(_), Item::Ref(handle)) => !is_promise(handle),
            (Type::Promise(of), Item::Ref(handle)) => {
                match promises::known(handle).filter(|_| self.is_written) {
                    Some(promise) if self.is_message() => promise.check_is_within(*of),
                    Some(promise) => promise.check_can_be_stored(*of),
                    None => {}
                }
                is_promise(handle)
            }
            _ => false,
        };
        if fits { Ok(()) } else { Err(Why::Expected(of, Some(item)).into()) }
    }

    /// Except as an argument, an object may be revoked or another vat's, since its fields then trap.
    fn is_of_class(&self, handle: Handle, class: ClassId) -> bool {
        let own = match (self.is_written, self.is_message()) {
            (true, _) if history::is_live() && self.rules != Rules::Unclassed => {
                history::sure(history::host().class_of(handle)).and_then(vat::class_numbered)
            }
            (false, true) => objects::reference(handle).class(),
            _ => None,
        };
        own.map_or(self.rules != Rules::Message, |own| {
            vat().program.schema.ancestry(own.id).any(|it| it == class)
        })
    }

    fn fit_list(&mut self, list: &'static Type, mut left: cbor::Left, depth: usize) -> Result<(), Misfit> {
        let mut count = 0;
        while cbor::has_more(&mut self.from, &mut left) {
            let of = item_type(list, count).ok_or_else(|| Why::Undeclared.into());
            of.and_then(|of| self.fit(of, depth + 1)).map_err(|error| error.within(Step::Item(count)))?;
            count += 1;
        }
        for (index, &of) in (count..).zip(left_off(list, count)) {
            self.absent(of).map_err(|error| error.within(Step::Item(index)))?;
        }
        Ok(())
    }

    fn fit_map(&mut self, object: &'static Type, mut left: cbor::Left, depth: usize) -> Result<(), Misfit> {
        let mut seen = vec![false; declared(object).len()];
        while cbor::has_more(&mut self.from, &mut left) {
            let name = self.key()?;
            let fitted = match property_type(object, name) {
                Some((of, place)) => {
                    place.inspect(|&place| seen[place] = true);
                    let outer = self.path.len();
                    if outer > 0 && place.is_some() {
                        self.path.push(name);
                    }
                    let fitted = self.fit(of, depth + 1);
                    self.path.truncate(outer);
                    fitted
                }
                None if !self.may_drop(name) => Err(Why::Undeclared.into()),
                None => {
                    self.dropped += 1;
                    self.fit(UNKNOWN, depth + 1)
                }
            };
            fitted.map_err(|error| error.within(Step::Property(name)))?;
        }
        for ((name, of), _) in declared(object).iter().zip(seen).filter(|(_, is_seen)| !is_seen) {
            self.absent(*of).map_err(|error| error.within(Step::Property(name)))?;
        }
        Ok(())
    }

    /// The first variant of those that drop the fewest properties. Nothing is taken.
    fn choose(&mut self, union: TypeId, variants: &[TypeId], depth: usize) -> Result<Choice, Misfit> {
        let (start, dropped) = (self.from, self.dropped);
        let place = (start.body.as_ptr() as usize, union);
        if let Some(known) = self.choices.get(&place) {
            return known.clone();
        }
        let item = self.item()?;
        if let (Item::Null, Some(&null)) = (item, variants.iter().find(|&&it| *type_of(it) == Type::Null)) {
            return Ok((null, 0, std::mem::replace(&mut self.from, start).body));
        }
        let mut best: Result<Choice, Option<Misfit>> = Err(None);
        for &variant in variants {
            (self.from, self.dropped) = (start, 0);
            match (self.fit(variant, depth), &best) {
                (Ok(()), Ok((_, fewest, _))) if *fewest <= self.dropped => {}
                (Ok(()), _) => best = Ok((variant, self.dropped, self.from.body)),
                (Err(error), Err(nearest))
                    if error.nearness() > nearest.as_ref().map_or(0, Misfit::nearness) =>
                {
                    best = Err(Some(error));
                }
                (Err(_), _) => {}
            }
            if let Ok((_, 0, _)) = best {
                break;
            }
        }
        (self.from, self.dropped) = (start, dropped);
        let best = best.map_err(|nearest| nearest.unwrap_or_else(|| Why::Expected(union, Some(item)).into()));
        if let Item::List(_) | Item::Map(_) = item {
            self.choices.insert(place, best.clone());
        }
        best
    }

    /// What its type declares of a value that fits.
    pub fn trim(mut self, of: TypeId) -> Value<'static> {
        let mut out = ValueBuf::default();
        self.copy(of, &mut out).ok().expect("it fits");
        crate::write::leak(out)
    }

    /// Takes one value, which fits, and writes what its type declares of it.
    pub fn copy(&mut self, of: TypeId, out: &mut ValueBuf) -> Result<(), Misfit> {
        let wanted = type_of(of);
        if let Type::Union(variants) = wanted {
            return self.choose(of, variants, 0).and_then(|choice| self.copy(choice.0, out));
        }
        let (item, start, mut count) = (self.item()?, out.body.len(), 0);
        let (Item::List(mut left) | Item::Map(mut left)) = item else {
            cbor::put(out, item);
            return if let Item::Version(_) = item { self.copy(of, out) } else { Ok(()) };
        };
        while cbor::has_more(&mut self.from, &mut left) {
            let of = if let Item::List(_) = item {
                item_type(wanted, count)
            } else {
                let key = Self::new(self.from, self.rules).item()?;
                property_type(wanted, self.key()?).map(|it| it.0).inspect(|_| cbor::put(out, key))
            };
            match of {
                Some(of) => self.copy(of, out).map(|()| count += 1)?,
                None => self.fit(UNKNOWN, 0)?,
            }
        }
        let (parts, count) = (out.body.split_off(start), left.map(|_| count as u64));
        cbor::put(out, if let Item::List(_) = item { Item::List(count) } else { Item::Map(count) });
        out.body.extend(parts);
        cbor::end_map(out, count);
        Ok(())
    }

    /// Takes one value, which fits.
    fn make(&mut self, of: TypeId) -> Result<Js, Misfit> {
        let wanted = type_of(of);
        match wanted {
            Type::Union(variants) => {
                return self.choose(of, variants, 0).and_then(|choice| self.make(choice.0));
            }
            Type::Undefined | Type::Void => return self.fit(UNKNOWN, 0).map(Js::from),
            _ => {}
        }
        let made = match self.item()? {
            Item::Integer(integer) if matches!(wanted, Type::BigInt | Type::Literal(Literal::BigInt(_))) => {
                big(integer)
            }
            Item::List(mut left) => {
                let mut items = Vec::new();
                while cbor::has_more(&mut self.from, &mut left) {
                    items.push(self.make(item_type(wanted, items.len()).expect("it fits"))?);
                }
                let given = items.len();
                for &of in left_off(wanted, given) {
                    items.push(self.absent(of)?);
                }
                while items.len() > given && items.pop_if(|last| *last == Js::UNDEFINED).is_some() {}
                Js::array(&items)
            }
            Item::Map(mut left) => {
                let object =
                    if left.is_none() && !self.is_message() { Js::dictionary() } else { Js::object() };
                let mut seen = vec![false; declared(wanted).len()];
                while cbor::has_more(&mut self.from, &mut left) {
                    let name = self.key()?;
                    let Some((of, place)) = property_type(wanted, name) else {
                        self.fit(UNKNOWN, 0)?;
                        continue;
                    };
                    place.inspect(|&place| seen[place] = true);
                    object.define(name, self.make(of)?);
                }
                for ((name, of), _) in declared(wanted).iter().zip(seen).filter(|(_, is_seen)| !is_seen) {
                    if self.absent(*of)? == Js::NULL {
                        object.define(name, Js::NULL);
                    }
                }
                object
            }
            item => plain(item, of),
        };
        if made.is_object() && !self.is_message() {
            identity::note_copy(made);
        }
        Ok(made)
    }
}

fn is_literal(literal: &Literal, item: Item<'_>, is_message: bool) -> bool {
    match (literal, item) {
        (Literal::Boolean(wanted), Item::Boolean(found)) => *wanted == found,
        (Literal::String(wanted), Item::Text(found)) => wanted == found,
        (Literal::Number(bits), Item::Float(found)) => f64::from_bits(*bits) == found,
        (Literal::Number(bits), Item::Integer(found)) => Some(f64::from_bits(*bits)) == found.number(),
        (Literal::BigInt(wanted), Item::Integer(found)) => is_message && Integer::of(*wanted) == found,
        (Literal::BigInt(wanted), Item::Big(found)) => Integer::of(*wanted) == found,
        _ => false,
    }
}

/// An item that holds no others.
pub fn plain(item: Item<'_>, of: TypeId) -> Js {
    match item {
        Item::Undefined => Js::UNDEFINED,
        Item::Null => Js::NULL,
        Item::Boolean(is_true) => is_true.into(),
        Item::Integer(integer) => integer.number().map_or_else(|| big(integer), Js::from),
        Item::Big(integer) => big(integer),
        Item::Float(number) => number.into(),
        Item::Text(text) => text.into(),
        Item::Bytes(bytes) => Js::from_bytes(bytes),
        Item::Ref(handle) => match *type_of(of) {
            Type::Promise(result) => promises::seen_as(&PROMISES, handle, result).js,
            Type::Resolver(result) => promises::seen_as(&RESOLVERS, handle, result).js,
            Type::Ref(interface) => objects::reference(handle).seen_as(interface),
            Type::Own(_) => objects::reference(handle).seen_as(of),
            _ if let Some(known) = promises::known(handle) => known.js,
            _ if history::host().is_promise(handle) == Ok(true) => {
                promises::seen_as(&PROMISES, handle, UNKNOWN).js
            }
            _ => objects::reference(handle).js,
        },
        Item::List(_) | Item::Map(_) | Item::Version(_) => unreachable!("it holds others"),
    }
}

fn big(Integer { is_negative, size }: Integer) -> Js {
    match i64::try_from(size) {
        Ok(size) => Js::big(if is_negative { !size } else { size }),
        Err(_) => {
            let [high, low] = [size >> 64, size].map(|half| Js::big_unsigned(half as u64));
            vat::hook("wide", &[is_negative.into(), high, low])
        }
    }
}

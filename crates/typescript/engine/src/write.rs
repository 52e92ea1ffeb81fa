//! Making CBOR of JavaScript values, and refusing those that would not come back the same.

use std::cell::RefCell;
use std::collections::BTreeSet;

use vatkeep_abi::{Value, ValueBuf};

use crate::cbor::{self, Integer, Item, MAX_SAFE_INTEGER};
use crate::js::{Js, Kind, Property};
use crate::misfit::{Misfit, Step, Why};
use crate::program::{Field, TypeId};
use crate::read::{MAX_DEPTH, Reader, Rules};
use crate::{fault, promises, read, vat};

#[derive(Clone, Copy, PartialEq)]
pub enum Form {
    Message,
    /// Keeps `5n` apart from `5`, `undefined` from `null`, `-0` from `0`, and an object with no prototype from others.
    Stored,
}

pub struct Writer {
    pub out: ValueBuf,
    form: Form,
    /// The objects and arrays that have been written, if none may be written twice.
    pub seen: Option<BTreeSet<Js>>,
}

pub fn leak(value: ValueBuf) -> Value<'static> {
    Value { body: value.body.leak(), refs: value.refs.leak() }
}

pub fn write(value: Js, form: Form) -> Result<Value<'static>, Misfit> {
    let mut writer = Writer::new(form);
    writer.value(value)?;
    Ok(leak(writer.out))
}

/// A result, which must be of its declared type.
pub fn message(value: Js, of: TypeId) -> Result<Value<'static>, Misfit> {
    read::trimmed(write(value, Form::Message)?, of)
}

impl Writer {
    pub fn new(form: Form) -> Self {
        Self { out: ValueBuf { body: Vec::with_capacity(64), refs: Vec::new() }, form, seen: None }
    }

    pub fn put(&mut self, item: Item<'_>) {
        cbor::put(&mut self.out, item);
    }

    pub fn value(&mut self, value: Js) -> Result<(), Misfit> {
        self.nested(value, 0)
    }

    /// A field's value or a map's, which must be of its declared type.
    pub fn versioned(&mut self, value: Js, field: &Field) -> Result<(), Misfit> {
        if field.versions.len() > 1 {
            self.put(Item::Version(field.versions.len() - 1));
        }
        let start = self.out.body.len();
        self.value(value)?;
        let written = Value { body: &self.out.body[start..], refs: &self.out.refs };
        // SAFETY: only a misfit could outlast the borrow, and then the buffers are leaked.
        let written = unsafe { std::mem::transmute::<Value<'_>, Value<'static>>(written) };
        let fitted = Reader::of_written(written, Rules::Exact).fit(field.current(), 0);
        fitted.inspect_err(|_| _ = leak(std::mem::take(&mut self.out)))
    }

    pub fn list(&mut self, items: impl ExactSizeIterator<Item = Js>, depth: usize) -> Result<(), Misfit> {
        self.put(Item::List(Some(items.len() as u64)));
        for (index, item) in items.enumerate() {
            self.nested(item, depth + 1).map_err(|error| error.within(Step::Item(index)))?;
        }
        Ok(())
    }

    fn object(&mut self, object: Js, depth: usize) -> Result<(), Misfit> {
        let is_sent = |property| !matches!(property, Property::Hidden | Property::Value(Js::UNDEFINED));
        let is_stored = self.form == Form::Stored;
        let properties: Vec<_> = object.properties().filter(|it| is_stored || is_sent(it.1)).collect();
        let count = (!is_stored || !object.is_dictionary()).then_some(properties.len() as u64);
        self.put(Item::Map(count));
        for (key, property) in properties {
            let name = key.text();
            self.put(Item::Text(name));
            let written = match property {
                Property::Value(value) => self.nested(value, depth + 1),
                Property::Getter => Err(Why::Other("is a getter, which cannot be stored or sent").into()),
                Property::Hidden => {
                    Err(Why::Other("is named by a symbol, or is not enumerable, and would not come back")
                        .into())
                }
            };
            written.map_err(|error| error.within(Step::Property(name)))?;
        }
        cbor::end_map(&mut self.out, count);
        Ok(())
    }

    fn nested(&mut self, value: Js, depth: usize) -> Result<(), Misfit> {
        let refuse = |why| Err(Why::Other(why).into());
        let big = if self.form == Form::Stored { Item::Big } else { Item::Integer };
        let kind = value.kind();
        if let Kind::Array | Kind::Plain | Kind::Bytes = kind {
            if depth >= MAX_DEPTH {
                return refuse("holds itself, or is nested over 64 deep");
            }
            // No one can tell two copies of a frozen value from one.
            if self.seen.as_mut().is_some_and(|seen| !seen.insert(value)) && !is_frozen(value) {
                return refuse("is also stored in another place, and would come back as two; store a copy");
            }
        }
        let bytes;
        self.put(match kind {
            Kind::Undefined if self.form == Form::Stored => Item::Undefined,
            Kind::Undefined | Kind::Null => Item::Null,
            Kind::Boolean(is_true) => Item::Boolean(is_true),
            Kind::Integer(number) => Item::Integer(Integer::of(number.into())),
            Kind::Float(number) if number.is_nan() => return refuse("is NaN"),
            Kind::Float(number) if number.abs() > MAX_SAFE_INTEGER as f64 => {
                return refuse("is a number past 2^53, which has lost digits; use a bigint");
            }
            Kind::Float(zero @ 0.0) if zero.is_sign_negative() && self.form == Form::Stored => {
                Item::Float(zero)
            }
            Kind::Float(number) if number.fract() == 0.0 => {
                Item::Integer(Integer::of((number as i64).into()))
            }
            Kind::Float(number) => Item::Float(number),
            Kind::ShortBigInt(number) => big(Integer::of(number.into())),
            Kind::BigInt => big(integer(value).ok_or(Why::Other("is a bigint past 128 bits"))?),
            Kind::String => Item::Text(value.try_text().ok_or(Why::Other("has half of a surrogate pair"))?),
            Kind::Array | Kind::Bytes if self.form == Form::Stored && value.is_of_subclass() => {
                return refuse(vat::hook("refusal", &[value]).text());
            }
            Kind::Array if self.form == Form::Stored && !value.is_dense() => {
                return refuse("is an array with holes or named properties, which would not come back");
            }
            Kind::Array => return self.list(value.items(), depth),
            Kind::Plain => return self.object(value, depth),
            Kind::Bytes => {
                bytes = value.bytes();
                Item::Bytes(&bytes)
            }
            Kind::Other => match promises::handle_of(value) {
                Some(handle) => Item::Ref(handle),
                None => return refuse(vat::hook("refusal", &[value]).text()),
            },
        });
        Ok(())
    }
}

fn integer(big: Js) -> Option<Integer> {
    let digits = big.text();
    let unsigned = || digits.parse().map(|size| Integer { is_negative: false, size });
    digits.parse().map(Integer::of).or_else(|_| unsigned()).ok()
}

thread_local! {
    /// A `Uint8Array` cannot be frozen, so it is compared with a copy instead.
    static FROZEN_BYTES: RefCell<Vec<(Js, Vec<u8>)>> = const { RefCell::new(Vec::new()) };
}

fn is_frozen(value: Js) -> bool {
    !value.is_extensible() || FROZEN_BYTES.with_borrow(|all| all.iter().any(|it| it.0 == value))
}

/// Freezes all of a value whose changes would not be stored. It has been written, or read, so it has no cycle.
pub fn freeze(value: Js) {
    match value.kind() {
        Kind::Array | Kind::Plain => value.parts().into_iter().for_each(freeze),
        Kind::Bytes => return FROZEN_BYTES.with_borrow_mut(|all| all.push((value, value.bytes()))),
        _ => return,
    }
    value.freeze();
}

pub fn check_frozen_bytes() {
    if FROZEN_BYTES.with_borrow(|all| all.iter().any(|(array, copy)| array.bytes() != *copy)) {
        fault::abort(
            "a Uint8Array was changed that is a constant, a map's value, or a field's from before an await, \
             so the change would be lost",
        );
    }
}

//! Saying why a value cannot be taken, stored or sent.

use std::fmt::Write;

use crate::cbor::Item;
use crate::program::{Field, Literal, Schema, Type, TypeId};
use crate::vat::vat;

#[derive(Clone)]
pub enum Why {
    /// `None` is for something that was left out.
    Expected(TypeId, Option<Item<'static>>),
    Undeclared,
    /// The rest of a sentence.
    Other(&'static str),
}

#[derive(Clone, Copy)]
pub enum Step {
    Item(usize),
    Property(&'static str),
}

#[derive(Clone)]
pub struct Misfit(Box<(Why, Vec<Step>)>);

impl From<Why> for Misfit {
    fn from(why: Why) -> Self {
        Self(Box::new((why, Vec::new())))
    }
}

impl Misfit {
    pub fn within(mut self, step: Step) -> Self {
        self.0.1.push(step);
        self
    }

    /// Of a union's variants, the one with the greatest was most likely meant. A wrong literal is usually the tag.
    pub fn nearness(&self) -> usize {
        let types = &vat().program.schema.types;
        let is_tag = matches!(self.0.0, Why::Expected(of, _) if matches!(types[of], Type::Literal(_)));
        (2 * self.0.1.len()).saturating_sub(is_tag.into())
    }

    pub fn of(&self, subject: &str) -> String {
        let (schema, mut path) = (|| &vat().program.schema, subject.to_owned());
        for step in self.0.1.iter().rev() {
            _ = match step {
                Step::Item(index) => write!(path, "[{index}]"),
                Step::Property(name) => write!(path, ".{name:.60}"),
            };
        }
        match self.0.0 {
            Why::Expected(of, found) => {
                format!("`{path}` must be {}, but is {}", schema().name(of, 3), name(found))
            }
            Why::Undeclared => format!("`{path}` is not in its declared type"),
            Why::Other(text) => format!("`{path}` {text}"),
        }
    }

    pub fn at_field(&self, class: &str, field: &Field) -> String {
        format!("{} (declared at {})", self.of(&format!("{class}.{}", field.name)), field.place)
    }

    pub fn of_arguments(mut self, names: &[String]) -> String {
        match (self.0.1.pop(), &self.0.0) {
            (Some(Step::Item(_)), Why::Undeclared) if self.0.1.is_empty() => {
                format!("there are too many arguments for ({})", names.join(", "))
            }
            (Some(Step::Item(index)), _) if !names.is_empty() => self.of(&names[index.min(names.len() - 1)]),
            _ => self.of("arguments"),
        }
    }
}

fn name(item: Option<Item<'_>>) -> String {
    let Some(item) = item else { return "missing".into() };
    match item {
        Item::Undefined => "undefined".into(),
        Item::Null => "null".into(),
        Item::Boolean(is_true) => is_true.to_string(),
        Item::Integer(integer) => match integer.number() {
            Some(number) => format!("the number {}", number as i64),
            None => "an integer past 2^53, which needs a bigint".into(),
        },
        Item::Big(_) => "a bigint".into(),
        Item::Float(number) => format!("the number {}", crate::js::Js::from(number).text()),
        Item::Text(text) => format!("the string \"{text:.40}\""),
        Item::Bytes(_) => "bytes".into(),
        Item::List(_) => "an array".into(),
        Item::Map(_) => "an object".into(),
        Item::Ref(_) => "some other reference".into(),
        Item::Version(_) => "tagged".into(),
    }
}

impl Schema {
    /// About as TypeScript writes it, down to some depth.
    pub fn name(&self, of: TypeId, depth: usize) -> String {
        let Some(depth) = depth.checked_sub(1) else { return "…".into() };
        let list = |all: &[TypeId]| all.iter().map(|&it| self.name(it, depth)).collect::<Vec<_>>();
        match &self.types[of] {
            Type::Unknown | Type::Method(_) | Type::Unsupported(_) => "unknown".into(),
            Type::Undefined | Type::Void => "undefined".into(),
            Type::Null => "null".into(),
            Type::Boolean => "boolean".into(),
            Type::Number => "number".into(),
            Type::BigInt => "bigint".into(),
            Type::String => "string".into(),
            Type::Bytes => "Uint8Array".into(),
            Type::Literal(Literal::Boolean(is_true)) => is_true.to_string(),
            Type::Literal(Literal::Number(bits)) => crate::js::Js::from(f64::from_bits(*bits)).text().into(),
            Type::Literal(Literal::BigInt(number)) => format!("{number}n"),
            Type::Literal(Literal::String(text)) => format!("\"{text}\""),
            Type::List { items, rest: Some(rest) } if items.is_empty() => {
                format!("Array<{}>", self.name(*rest, depth))
            }
            Type::List { items, .. } => format!("[{}]", list(items).join(", ")),
            Type::Object { properties, rest: Some(rest) } if properties.is_empty() => {
                format!("Record<string, {}>", self.name(*rest, depth))
            }
            Type::Object { properties, .. } => {
                format!("{{ {} }}", properties.iter().map(|it| &*it.0).collect::<Vec<_>>().join(", "))
            }
            Type::Union(variants) if variants.is_empty() => "never".into(),
            Type::Union(variants) => list(variants).join(" | "),
            Type::Ref(_) => "Ref".into(),
            Type::Own(class) => format!("this vat's {}", self.classes[*class].name),
            Type::Promise(of) => format!("Sent<{}>", self.name(*of, depth)),
            Type::Resolver(of) => format!("Resolver<{}>", self.name(*of, depth)),
        }
    }
}

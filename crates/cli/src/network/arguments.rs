//! Arguments in a network file: a TOML array in which `{ "$ref" = "NAME" }` names a vat or a reference.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use vatkeep_abi::REF_KEY;

#[derive(Default, Serialize, Deserialize)]
#[serde(try_from = "Vec<toml::Value>")]
pub struct Arguments(Vec<Value>);

impl TryFrom<Vec<toml::Value>> for Arguments {
    type Error = &'static str;

    fn try_from(values: Vec<toml::Value>) -> Result<Self, Self::Error> {
        values.into_iter().map(convert).collect::<Result<_, _>>().map(Self)
    }
}

fn convert(value: toml::Value) -> Result<Value, &'static str> {
    use toml::Value::{Array, Datetime, Float, Table};
    let converted: Value = match value {
        Datetime(_) => return Err("a vat takes no dates; write milliseconds since 1970, or text in quotes"),
        Float(number) if !number.is_finite() => return Err("a vat takes only finite numbers"),
        Array(items) => items.into_iter().map(convert).collect::<Result<_, _>>()?,
        Table(table) => {
            table.into_iter().map(|(key, it)| convert(it).map(|it| (key, it))).collect::<Result<_, _>>()?
        }
        plain => json!(plain),
    };
    match converted.get(REF_KEY).is_some() && name_in(&converted).is_none() {
        true => Err("a reference is written { \"$ref\" = \"NAME\" }"),
        false => Ok(converted),
    }
}

fn name_in(value: &Value) -> Option<&str> {
    value.as_object().filter(|table| table.len() == 1)?.get(REF_KEY)?.as_str()
}

impl Arguments {
    pub fn of(values: Vec<Value>) -> Self {
        Self(values)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Every value, at any depth.
    fn all(&self) -> Vec<&Value> {
        let mut all: Vec<_> = self.0.iter().collect();
        let mut next = 0;
        while let Some(&value) = all.get(next) {
            all.extend(value.as_array().into_iter().flatten());
            all.extend(value.as_object().into_iter().flat_map(|table| table.values()));
            next += 1;
        }
        all
    }

    pub fn names(&self) -> Vec<&str> {
        self.all().into_iter().filter_map(name_in).collect()
    }

    /// The arguments in JSON, or the first name that is not among `held`.
    pub fn resolve(&self, held: &BTreeMap<&str, impl Serialize>) -> Result<Value, &str> {
        self.0.iter().map(|value| resolve(value, held)).collect()
    }
}

fn resolve<'a>(value: &'a Value, held: &BTreeMap<&str, impl Serialize>) -> Result<Value, &'a str> {
    match (name_in(value), value) {
        (Some(name), _) => held.get(name).map(|target| json!(target)).ok_or(name),
        (_, Value::Array(items)) => items.iter().map(|item| resolve(item, held)).collect(),
        (_, Value::Object(table)) => {
            table.iter().map(|(key, item)| Ok((key.clone(), resolve(item, held)?))).collect()
        }
        (_, plain) => Ok(plain.clone()),
    }
}

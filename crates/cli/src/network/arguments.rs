//! Arguments in a network file: a TOML array in which `{ "$ref" = "NAME" }` names a vat or a reference.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::json;
use toml::Value;
use vatkeep_abi::REF_KEY;

#[derive(Default, Serialize, Deserialize)]
#[serde(try_from = "Vec<Value>")]
pub struct Arguments(Vec<Value>);

impl TryFrom<Vec<Value>> for Arguments {
    type Error = &'static str;

    fn try_from(values: Vec<Value>) -> Result<Self, Self::Error> {
        let arguments = Self(values);
        let mistake = arguments.all().into_iter().find_map(|value| match value {
            Value::Datetime(_) => {
                Some("a vat takes no dates; write milliseconds since 1970, or text in quotes")
            }
            Value::Float(number) if !number.is_finite() => Some("a vat takes only finite numbers"),
            Value::Table(table) if table.contains_key(REF_KEY) && name_in(value).is_none() => {
                Some("a reference is written { \"$ref\" = \"NAME\" }")
            }
            _ => None,
        });
        mistake.map_or(Ok(arguments), Err)
    }
}

fn name_in(value: &Value) -> Option<&str> {
    value.as_table().filter(|table| table.len() == 1)?.get(REF_KEY)?.as_str()
}

impl Arguments {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Every value, at any depth.
    fn all(&self) -> Vec<&Value> {
        let mut all: Vec<_> = self.0.iter().collect();
        let mut next = 0;
        while let Some(&value) = all.get(next) {
            all.extend(value.as_array().into_iter().flatten());
            all.extend(value.as_table().into_iter().flat_map(|table| table.values()));
            next += 1;
        }
        all
    }

    pub fn names(&self) -> Vec<&str> {
        self.all().into_iter().filter_map(name_in).collect()
    }

    /// The arguments in JSON, or the first name that is not among `held`.
    pub fn resolve(&self, held: &BTreeMap<&str, impl Serialize>) -> Result<serde_json::Value, &str> {
        self.0.iter().map(|value| resolve(value, held)).collect()
    }
}

fn resolve<'a>(
    value: &'a Value,
    held: &BTreeMap<&str, impl Serialize>,
) -> Result<serde_json::Value, &'a str> {
    match (name_in(value), value) {
        (Some(name), _) => held.get(name).map(|target| json!(target)).ok_or(name),
        (_, Value::Array(items)) => items.iter().map(|item| resolve(item, held)).collect(),
        (_, Value::Table(table)) => {
            table.iter().map(|(key, item)| Ok((key.clone(), resolve(item, held)?))).collect()
        }
        (_, plain) => Ok(json!(plain)),
    }
}

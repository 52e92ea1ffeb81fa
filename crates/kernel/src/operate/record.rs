//! The record of actions. Each is a row of the step that it describes, so the two are durable together or not at all.

use ciborium::Value;

use super::Operator;
use crate::{
    state::{Call, EarlierAction, Message, ObjectId, PromiseId},
    without_secrets,
};

/// Whoever can change the kernel's directory or start its process, and has not said who they are.
pub(super) const OWNER: &str = "the owner";
/// Longer arguments are recorded by their hash.
const SHOWN_BYTES: usize = 64 << 10;
/// Open calls share the table of routines, from here on, so that a copy that runs 0.6 can read the log.
const OPEN_CALLS: u64 = 1 << 63;

/// An action that a step has seen.
pub(crate) struct Deed {
    pub by: String,
    pub what: String,
}

/// CBOR's diagnostic notation, which is JSON where that has a form for the value.
fn show(value: &Value) -> String {
    let pair = |(key, value): &(Value, Value)| format!("{}:{}", show(key), show(value));
    match value {
        Value::Integer(number) => i128::from(*number).to_string(),
        Value::Float(number) => format!("{number:?}"),
        Value::Text(text) => format!("{text:?}"),
        Value::Bytes(bytes) => format!("h'{}'", hex::encode(bytes)),
        Value::Bool(truth) => truth.to_string(),
        // Integers of over 64 bits.
        Value::Tag(2, _) if let Ok(number) = value.deserialized::<u128>() => number.to_string(),
        Value::Tag(3, _) if let Ok(number) = value.deserialized::<i128>() => number.to_string(),
        Value::Tag(tag, inner) => format!("{tag}({})", show(inner)),
        Value::Array(items) => format!("[{}]", Vec::from_iter(items.iter().map(show)).join(",")),
        Value::Map(pairs) => format!("{{{}}}", Vec::from_iter(pairs.iter().map(pair)).join(",")),
        _ => "null".into(),
    }
}

/// They are followed by what each `$ref` stands for.
pub(crate) fn describe_arguments(args: &Message) -> String {
    let body = &args.body[..];
    let value = (body.len() <= SHOWN_BYTES).then(|| ciborium::from_reader::<Value, _>(body).ok());
    let text = match value.flatten() {
        Some(value) => without_secrets(&show(&value), ""),
        None => format!("[{} bytes with the hash {}]", body.len(), blake3::hash(body)),
    };
    match Vec::from_iter(args.slots.iter().map(|slot| slot.number())) {
        numbers if numbers.is_empty() => text,
        numbers => format!("{text} with the objects {numbers:?}"),
    }
}

/// Private arguments have no hash either, since a short one could be found by trying.
pub(crate) fn describe_call(call: &Call, is_private: bool) -> String {
    let args = match is_private {
        true => format!("[{} private bytes]", call.args.body.len()),
        false => describe_arguments(&call.args),
    };
    format!("{} {args}", without_secrets(&call.method, ""))
}

impl Operator {
    pub(super) fn load_record(&mut self) {
        self.db.head.keep_resident(&0);
        for id in self.db.earlier_actions.keys(&0, usize::MAX, |_| true) {
            let EarlierAction { at, what, .. } = self.db.earlier_actions.remove(&id).expect("it was listed");
            self.append(at, OWNER.into(), what);
        }
    }

    pub fn set_caller(&mut self, result: PromiseId, by: Option<Box<str>>) {
        let key = ObjectId(OPEN_CALLS + result.0);
        match by {
            Some(by) => self.db.routines.create(key, by.into()),
            None => _ = self.db.routines.remove(&key),
        }
    }

    pub fn open_calls(&mut self) -> Vec<(PromiseId, String)> {
        let keys = self.db.routines.keys(&ObjectId(OPEN_CALLS), usize::MAX, |_| true);
        let call = |key: ObjectId| Some((PromiseId(key.0 - OPEN_CALLS), self.db.routines.get(&key)?.clone()));
        keys.into_iter().filter_map(call).collect()
    }

    fn append(&mut self, at: vatkeep_abi::Time, by: String, what: String) {
        let mut head = self.db.head.get(&0).cloned().unwrap_or_default();
        let action = head.append(at, by, what);
        self.db.actions.create(action.id, action);
        self.db.head.put(0, head);
    }

    pub(super) fn record(&mut self, at: vatkeep_abi::Time, Deed { by, what }: Deed) {
        self.append(at, by, what);
    }
}

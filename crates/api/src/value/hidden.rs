//! Notices when serde swallows a failure to read a map's integer keys, or a 128-bit integer.
//!
//! Within an untagged enum or a flattened field, serde copies a value to a buffer before it knows the type. An integer key is
//! text in JSON and stays so in that buffer, where the mismatch is taken for another variant, or for `None`. Its only trace is
//! the error that serde makes and drops, so the reader has an error type of its own.

use std::{cell::RefCell, collections::HashSet, fmt};

use serde::de::{Error, Expected, Unexpected};

use super::rounding::{self, Complaint};

#[derive(Default)]
struct Keys {
    /// Those that went to a buffer, and may be integers.
    buffered: HashSet<String>,
    /// One of them that a type would not take as text.
    refused: Option<String>,
    /// A buffer was asked for a 128-bit integer, which it never gives, however small.
    wants_wide: bool,
}

thread_local! {
    // Serde gives an error's constructor no context.
    static KEYS: RefCell<Keys> = RefCell::default();
}

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(super) struct Fault(String);

impl Error for Fault {
    fn custom<T: fmt::Display>(message: T) -> Self {
        let message = message.to_string();
        if matches!(&*message, "u128 is not supported" | "i128 is not supported") {
            KEYS.with_borrow_mut(|keys| keys.wants_wide = true);
        }
        let lacks_variant = message.starts_with("no variant of enum");
        rounding::complain(if lacks_variant {
            Complaint::TooFewParts
        } else {
            Complaint::Other(message.clone())
        });
        Self(message)
    }

    fn invalid_type(found: Unexpected<'_>, wanted: &dyn Expected) -> Self {
        if let Unexpected::Str(text) = found {
            KEYS.with_borrow_mut(|keys| keys.refused = keys.refused.take().or(keys.buffered.take(text)));
        }
        rounding::note_mismatch(found, wanted);
        Self(serde_json::Error::invalid_type(found, wanted).to_string())
    }

    fn invalid_value(found: Unexpected<'_>, wanted: &dyn Expected) -> Self {
        rounding::note_mismatch(found, wanted);
        Self(serde_json::Error::invalid_value(found, wanted).to_string())
    }

    fn invalid_length(length: usize, wanted: &dyn Expected) -> Self {
        // An excerpt has one item of each list that it cuts.
        rounding::complain(if length == 1 {
            Complaint::TooFewParts
        } else {
            Complaint::Other(wanted.to_string())
        });
        Self(serde_json::Error::invalid_length(length, wanted).to_string())
    }

    fn missing_field(field: &'static str) -> Self {
        rounding::complain(Complaint::MissingField(field));
        Self(serde_json::Error::missing_field(field).to_string())
    }
}

pub(super) fn note_key(key: &str) {
    if key.parse::<i128>().is_ok() || key.parse::<u128>().is_ok() {
        KEYS.with_borrow_mut(|keys| keys.buffered.insert(key.to_owned()));
    }
}

/// Fails if `read` met such a key or integer, whatever it made of it.
pub(super) fn watch<T>(read: impl FnOnce() -> Result<T, Fault>) -> Result<T, Fault> {
    let outer = KEYS.take();
    let value = read();
    let what = match KEYS.replace(outer) {
        Keys { refused: Some(key), .. } => format!("the key `{key}` can be read only as text"),
        Keys { wants_wide: true, .. } => "a `u128` or `i128` cannot be read".into(),
        _ => return value,
    };
    Err(Fault(format!("{what} within an untagged or internally tagged enum, or a flattened field")))
}

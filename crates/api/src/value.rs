//! The Rust types for JSON values that plain `serde` types cannot express.

mod excerpt;
mod hidden;
mod number;
mod read;
mod rounding;
mod write;

use std::{fmt, str::FromStr};

use base64::{Engine, prelude::BASE64_STANDARD};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use serde_json::value::RawValue;
use vatkeep_abi::Effect;
use vatkeep_wire::Token;

use crate::{Code, Error, REFS_PATH};

/// Serde's traits do not say what type they are used for.
fn is<T: ?Sized, Other: 'static>() -> bool {
    typeid::of::<T>() == std::any::TypeId::of::<Other>()
}

/// A reference to an object or promise: the secret part of its capability URL. It is good at every copy of the
/// kernel that gave it. In JSON it is `{"$ref": "URL or token"}`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Debug)]
pub struct Ref(pub Token);

impl Ref {
    /// The capability URL at a kernel's address, such as `http://127.0.0.1:7400`.
    pub fn url(self, address: impl fmt::Display) -> String {
        format!("{address}{REFS_PATH}{}", self.0)
    }
}

impl From<Token> for Ref {
    fn from(token: Token) -> Self {
        Self(token)
    }
}

/// Reads a capability URL or a bare token.
impl FromStr for Ref {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let token = text.split_at_checked(text.len().saturating_sub(32)).and_then(|(address, token)| {
            (address.is_empty() || address.ends_with(REFS_PATH)).then(|| token.parse().ok())?
        });
        let message = "a reference is a capability URL, or its token of 32 hex digits";
        token.map(Self).ok_or_else(|| Error::refused(Code::BadRequest, message))
    }
}

/// The text in a special form. Its type tells the form from a map's entry, which is what serde makes of a flattened one.
#[derive(Serialize, Deserialize)]
#[serde(transparent)]
struct FormText(String);

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct RefForm {
    #[serde(rename = "$ref")]
    url: FormText,
}

impl Serialize for Ref {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        RefForm { url: FormText(self.0.to_string()) }.serialize(to)
    }
}

impl<'de> Deserialize<'de> for Ref {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let form = RefForm::deserialize(from)?;
        form.url.0.parse().map_err(|error: Error| de::Error::custom(error.message))
    }
}

/// A byte string. In JSON it is `{"$bytes": "base64"}`.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Debug, Default)]
pub struct Bytes(pub Vec<u8>);

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct BytesForm {
    #[serde(rename = "$bytes")]
    base64: FormText,
}

impl Serialize for Bytes {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        BytesForm { base64: FormText(BASE64_STANDARD.encode(&self.0)) }.serialize(to)
    }
}

impl<'de> Deserialize<'de> for Bytes {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        BASE64_STANDARD.decode(BytesForm::deserialize(from)?.base64.0).map(Self).map_err(de::Error::custom)
    }
}

/// Any JSON value, kept as text. Unlike `serde_json::Value`, it keeps every digit of integers past 64 bits.
#[derive(Clone, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Json(pub(crate) Box<RawValue>);

impl Json {
    pub fn of(value: &(impl Serialize + ?Sized)) -> Result<Self, Error> {
        serde_json::value::to_raw_value(&write::Exact(value))
            .map(Self)
            .map_err(|error| Error::refused(Code::BadRequest, format!("the value has no JSON form: {error}")))
    }

    pub fn as_str(&self) -> &str {
        self.0.get()
    }

    /// Reads a call's result as a `T`.
    pub fn decode<T: de::DeserializeOwned>(&self) -> Result<T, Error> {
        let read = |json: &str| {
            let mut text = serde_json::Deserializer::from_str(json);
            hidden::watch(|| T::deserialize(read::Exact(&mut text, read::Want::Any)))
        };
        rounding::watch(self.as_str(), read).map_err(|error| Error {
            data: Some(self.clone()),
            ..Error::new(Code::BadResult, Effect::Ran, format!("the result has another type: {error}"))
        })
    }
}

impl FromStr for Json {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let text = text.trim_start_matches('\u{feff}');
        let hint = if text.trim_start().starts_with(['/', '#']) { "; JSON has no comments" } else { "" };
        serde_json::from_str(text)
            .map_err(|error| Error::refused(Code::BadRequest, format!("malformed JSON: {error}{hint}")))
    }
}

impl PartialEq for Json {
    fn eq(&self, other: &Self) -> bool {
        self.as_str() == other.as_str()
    }
}

impl Eq for Json {}

impl fmt::Display for Json {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.as_str())
    }
}

impl fmt::Debug for Json {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.as_str())
    }
}

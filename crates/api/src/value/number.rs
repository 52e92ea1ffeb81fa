//! Reads a number from its JSON text, and never rounds it.

use serde::{Deserialize, de::Error};
use serde_json::value::RawValue;

use super::hidden::Fault;

pub(super) enum Number {
    Unsigned(u128),
    Negative(i128),
    Float(f64),
}

impl Number {
    /// `None` if the value is no number.
    pub fn of(value: &RawValue) -> Result<Option<Self>, Fault> {
        let text = value.get();
        if !text.starts_with(|first| matches!(first, '-' | '0'..='9')) {
            return Ok(None);
        }
        let number = if text.contains(['.', 'e', 'E']) {
            text.parse().ok().filter(|float: &f64| float.is_finite()).map(Self::Float)
        } else if text.starts_with('-') {
            text.parse().ok().map(Self::Negative)
        } else {
            text.parse().ok().map(Self::Unsigned)
        };
        number.map(Some).ok_or_else(|| misfit(value, "128 bits"))
    }
}

fn misfit(value: &RawValue, kind: &str) -> Fault {
    Fault::custom(format_args!("the number {:.80} does not fit in {kind}", value.get()))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FloatForm<'a> {
    #[serde(rename = "$float")]
    name: &'a str,
}

pub(super) fn double(value: &RawValue) -> Result<f64, Fault> {
    let text = value.get();
    let nearest = match Number::of(value)? {
        Some(Number::Float(float)) => return Ok(float),
        Some(Number::Unsigned(whole)) => whole as f64,
        Some(Number::Negative(whole)) => -(whole.unsigned_abs() as f64),
        None => {
            // Serde would also read the form from a list.
            let form = serde_json::from_str::<FloatForm>(text).ok().filter(|_| text.starts_with('{'));
            let float = form.and_then(|form| form.name.parse().ok());
            return float.ok_or_else(|| Fault::custom(format_args!("expected a float, and not {text:.80}")));
        }
    };
    if format!("{nearest:.0}") == text { Ok(nearest) } else { Err(misfit(value, "an `f64`")) }
}

/// An `f32` comes as its exact value from a vat, and as its shortest digits if a client sent it.
pub(super) fn single(value: &RawValue) -> Result<f32, Fault> {
    let wide = double(value)?;
    let narrow = wide as f32;
    let fits = wide.is_nan() || f64::from(narrow) == wide || narrow.to_string().parse() == Ok(wide);
    if fits { Ok(narrow) } else { Err(misfit(value, "an `f32`")) }
}

//! JSON to CBOR and back, in one pass and with no tree between them.
//!
//! Integers keep every digit, from -2^127 to 2^128 - 1. Four one-entry objects stand for what JSON lacks:
//! `$ref`, `$bytes`, `$map` (pairs, for keys that are not text) and `$float` (`NaN`, `inf`, `-inf`). A vat's own
//! key that looks like one of these, with any number of dollar signs, has one more in JSON, so text stays text.
//! Neither direction trusts its input, and work is bounded by size times depth.

mod from_json;
mod to_json;

pub use from_json::arguments;
pub use to_json::{to_json, write_json};

const UNSIGNED: u8 = 0;
const NEGATIVE: u8 = 1;
const BYTES: u8 = 2;
const TEXT: u8 = 3;
const ARRAY: u8 = 4;
const MAP: u8 = 5;
const TAG: u8 = 6;
const SIMPLE: u8 = 7;

/// Whether a key is one or more dollar signs and then the name of a special form.
pub(crate) fn looks_special(key: &str) -> bool {
    key.starts_with('$') && matches!(key.trim_start_matches('$'), "ref" | "bytes" | "map" | "float")
}

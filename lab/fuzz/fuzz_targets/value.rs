//! Any CBOR from a vat is refused or becomes valid JSON. Any JSON from a client is refused or survives the trip to
//! CBOR and back. The SDK's decoder takes anything without a panic.
#![no_main]

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize, de::IgnoredAny};
use vatkeep_abi::Value;
use vatkeep_api::transcode::{arguments, to_json};
use vatkeep_sdk::cbor;
use vatkeep_wire::Token;

#[derive(PartialEq, Debug, Serialize, Deserialize)]
enum Shape {
    A,
    B(i128, u128, Option<u8>),
    C { d: String, e: Vec<Shape>, f: BTreeMap<i64, bool> },
    G(char),
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Ok(json) = to_json(input, &[Token([7; 16])]) {
        serde_json::from_str::<IgnoredAny>(json.as_str()).unwrap();
    }
    if let Some(value) = str::from_utf8(input).ok().and_then(|text| arguments(text).ok()) {
        let json = to_json(&value.body, &value.refs).unwrap();
        assert_eq!(arguments(json.as_str()).unwrap(), value);
    }
    let value = Value { body: input, refs: &[] };
    let _ = cbor::decode::<IgnoredAny>(value);
    if let Ok(shape) = cbor::decode::<Shape>(value) {
        assert_eq!(cbor::decode::<Shape>(cbor::encode(&shape).as_value()).unwrap(), shape);
    }
});

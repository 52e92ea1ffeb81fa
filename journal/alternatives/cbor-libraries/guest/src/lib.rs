//! Reads and writes a two-leg settlement 1,000 times, with the codec that the feature names.

use std::hint::black_box;

use vatkeep_sdk::{Bytes, abi::*, record};

#[record]
struct Leg {
    ledger: u32,
    account: u64,
    amount: i64,
    memo: Option<Bytes>,
}

#[record]
struct Settlement {
    id: String,
    legs: Vec<Leg>,
    timeout_ms: Option<u64>,
}

#[cfg(feature = "sdk")]
fn round_trip(body: &[u8]) -> Result<Vec<u8>, String> {
    let value: Settlement = vatkeep_sdk::cbor::decode(Value { body, refs: &[] }).map_err(|e| e.to_string())?;
    Ok(vatkeep_sdk::cbor::encode(&value).body)
}

#[cfg(feature = "ciborium")]
fn round_trip(body: &[u8]) -> Result<Vec<u8>, String> {
    let value: Settlement = ciborium::from_reader_with_buffer(body, &mut [0; 256]).map_err(|e| e.to_string())?;
    let mut out = Vec::with_capacity(256);
    ciborium::into_writer(&value, &mut out).unwrap();
    Ok(out)
}

#[cfg(feature = "cbor4ii")]
fn round_trip(body: &[u8]) -> Result<Vec<u8>, String> {
    let value: Settlement = cbor4ii::serde::from_slice(body).map_err(|e| e.to_string())?;
    Ok(cbor4ii::serde::to_vec(Vec::with_capacity(256), &value).unwrap())
}

#[cfg(feature = "minicbor-serde")]
fn round_trip(body: &[u8]) -> Result<Vec<u8>, String> {
    use vatkeep_sdk::serde::Serialize;
    let value: Settlement = minicbor_serde::from_slice(body).map_err(|e| e.to_string())?;
    let mut out = Vec::with_capacity(256);
    value.serialize(&mut minicbor_serde::Serializer::new(&mut out)).unwrap();
    Ok(out)
}

fn crank(delivery: Delivery<'_>, _: &mut dyn Host) -> End {
    let Delivery::Start { args } = delivery else { unreachable!() };
    for _ in 0..1000 {
        match round_trip(black_box(args.body)) {
            Ok(body) => assert_eq!(body.len(), args.body.len()),
            Err(error) => return End::BadArguments(error),
        }
    }
    End::Return(ValueBuf::default())
}

vatkeep_guest::entry!(crank);

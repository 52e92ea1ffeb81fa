//! Three ways to turn one request on the wire into the kernel's arguments. See `journal/clients.md`.

use std::{hint::black_box, time::Instant};

use base64::{Engine, prelude::BASE64_STANDARD};
use ciborium::Value as Cbor;
use serde_json::{Value, json};
use vatkeep_api::{Bytes, Ref, stream::RequestLine, transcode};

/// Rejected: libraries only, through two trees.
fn through_trees(value: Value, refs: &mut Vec<Ref>) -> Cbor {
    match value {
        Value::Null => Cbor::Null,
        Value::Bool(flag) => flag.into(),
        Value::Number(number) => number.as_i128().map_or_else(|| number.as_f64().unwrap().into(), Cbor::from),
        Value::String(text) => text.into(),
        Value::Array(items) => Cbor::Array(items.into_iter().map(|item| through_trees(item, refs)).collect()),
        Value::Object(map) => match (map.get("$ref"), map.get("$bytes")) {
            (Some(Value::String(url)), _) => {
                refs.push(url.parse().unwrap());
                Cbor::Map(vec![("$ref".into(), (refs.len() as u64 - 1).into())])
            }
            (_, Some(Value::String(text))) => BASE64_STANDARD.decode(text).unwrap().into(),
            _ => Cbor::Map(map.into_iter().map(|(key, item)| (key.into(), through_trees(item, refs))).collect()),
        },
    }
}

/// Rejected: a binary frame, whose client has already made the CBOR. This does not even check its depth.
#[derive(serde::Serialize, serde::Deserialize)]
struct Frame<'a> {
    id: u64,
    target: [u8; 16],
    method: &'a str,
    key: &'a str,
    refs: Vec<[u8; 16]>,
    body: &'a [u8],
}

fn time(name: &str, bytes: usize, mut work: impl FnMut()) {
    let mut runs = [(); 9].map(|()| {
        let start = Instant::now();
        (0..20_000).for_each(|_| work());
        start.elapsed().as_secs_f64() * 1e6 / 20_000.0
    });
    runs.sort_by(f64::total_cmp);
    println!("{name:24} {bytes:4} bytes {:5.2} µs (best {:.2})", runs[4], runs[0]);
}

fn main() {
    let token = "01".repeat(16);
    let leg = |amount| json!({"ledger": {"$ref": token}, "account": 417, "amount": amount, "memo": Bytes(vec![7; 128])});
    let args = json!([{"id": "invoice-17", "legs": [leg(-250), leg(250)], "timeout_ms": 10_000, "note": Bytes(vec![7; 64])}]);
    let line = json!({"id": 1, "op": "call", "ref": token, "method": "settle", "key": token, "args": args}).to_string();

    time("JSON through trees", line.len(), || {
        let mut request: Value = serde_json::from_str(black_box(&line)).unwrap();
        let (mut body, mut refs) = (Vec::new(), Vec::new());
        ciborium::into_writer(&through_trees(request["args"].take(), &mut refs), &mut body).unwrap();
        black_box((body, refs));
    });
    time("JSON in one pass", line.len(), || {
        let request: RequestLine = serde_json::from_str(black_box(&line)).unwrap();
        black_box(transcode::arguments(request.args.unwrap().get()).unwrap());
    });
    let body = transcode::arguments(&args.to_string()).unwrap().body;
    let frame = Frame { id: 1, target: [1; 16], method: "settle", key: &token, refs: vec![[1; 16]; 2], body: &body };
    let frame = postcard::to_stdvec(&frame).unwrap();
    time("binary frame", frame.len(), || {
        let frame: Frame = postcard::from_bytes(black_box(&frame)).unwrap();
        black_box((frame.body.to_vec(), frame.refs));
    });

    let amount = u128::MAX.to_string();
    println!("{amount} through trees: {:?}", through_trees(serde_json::from_str(&amount).unwrap(), &mut Vec::new()));
}

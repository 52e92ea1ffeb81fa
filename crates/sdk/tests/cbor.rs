use std::{collections::BTreeMap, fmt::Debug};

use serde::{Deserialize, Serialize};
use vatkeep_sdk::{
    Data,
    abi::{Handle, Value, ValueBuf},
    cbor::{MAX_DEPTH, decode, encode},
    prelude::*,
};

#[record]
#[derive(PartialEq, Debug)]
enum Shape {
    Point,
    Circle(f64),
    Line(i8, char),
    Box { sides: BTreeMap<u16, bool>, inside: Vec<Shape>, label: Option<String> },
}

fn shapes() -> Shape {
    let inside = vec![Shape::Point, Shape::Circle(0.1), Shape::Line(-100, 'é')];
    Shape::Box { sides: [(1, true), (300, false)].into(), inside, label: None }
}

fn plain<T: Data>(body: &[u8]) -> Result<T, String> {
    decode(Value { body, refs: &[] }).map_err(|error| error.to_string())
}

fn assert_agrees<T: Data + PartialEq + Debug>(value: T) {
    let mut theirs = Vec::new();
    ciborium::into_writer(&value, &mut theirs).unwrap();
    assert_eq!(plain::<T>(&theirs).as_ref(), Ok(&value));
    assert_eq!(ciborium::from_reader::<T, _>(&encode(&value).body[..]).unwrap(), value);
}

#[test]
fn values_mean_the_same_to_another_cbor_library() {
    for number in (0..128).flat_map(|bits| [1u128 << bits, (1 << bits) - 1]) {
        assert_agrees((
            number,
            number as u64,
            number as i64,
            !(number as i64),
            number as i128,
            !(number as i128),
        ));
    }
    assert_agrees([0.0, 1.5, -65504.0, 5.960464477539063e-8, 100_000.0, 1e300, f64::INFINITY]);
    assert_agrees(((), "x".repeat(300), Bytes::from([0; 70_000]), shapes()));
}

#[test]
fn json_forms_are_read_too() {
    assert_eq!(plain(b"\xa1\x6212\x07"), Ok(BTreeMap::from([(12u64, 7.0)])));
    assert_eq!(plain(b"\x9f\x01\x02\xff"), Ok(vec![1u8, 2]));
    assert_eq!(plain::<u64>(b"\x6212"), Err("expected an integer of 0 or more, found text".to_owned()));
}

#[test]
fn an_error_gives_the_path_to_the_mistake() {
    let body = encode(&BTreeMap::from([("Box", BTreeMap::from([("inside", ["Point", "Circle"])]))])).body;
    assert_eq!(plain::<Shape>(&body).unwrap_err(), "`inside`: item 1: this variant needs a value");
    assert_eq!(plain::<i64>(&encode(&u64::MAX).body).unwrap_err(), "the integer is out of range");
}

#[test]
fn a_body_names_only_the_references_that_came_with_it() {
    #[record]
    #[serde(untagged)]
    enum Either {
        Number(u64),
        Object(Ref),
    }
    let value = ValueBuf::reference(Handle(7));
    assert_eq!(encode(&decode::<Ref>(value.as_value()).unwrap()), value);
    assert_eq!(encode(&decode::<Either>(value.as_value()).unwrap()), value);
    for forged in [&b"\xa1\x64$ref\x07"[..], b"\xa1\x64$ref\x1b\0\0\0\x01\0\0\0\0", b"\x00", b"\x81\x00"] {
        assert!(decode::<Ref>(Value { body: forged, refs: &value.refs }).is_err());
    }
}

#[test]
fn nesting_and_stated_lengths_are_bounded() {
    let nested = |depth| [vec![0x81; depth as usize], vec![0]].concat();
    assert_eq!(plain(&nested(MAX_DEPTH)), Ok(Any));
    assert_eq!(plain::<Any>(&nested(1_000_000)).unwrap_err(), "nested more than 64 deep");
    assert!(plain::<Vec<u8>>(b"\x9b\xff\xff\xff\xff\xff\xff\xff\xff").is_err());
}

#[test]
fn no_cut_or_changed_byte_makes_the_decoder_panic() {
    let body = encode(&shapes()).body;
    for place in 0..body.len() {
        assert!(plain::<Shape>(&body[..place]).is_err() && plain::<Any>(&body[..place]).is_err());
        for byte in 0..=255 {
            let changed = [&body[..place], &[byte], &body[place + 1..]].concat();
            // Whatever reads as a shape is at least well formed.
            assert!(plain::<Any>(&changed).is_ok() || plain::<Shape>(&changed).is_err());
        }
    }
}

#[test]
fn a_packed_record_is_its_fields_bytes_and_nothing_else_is_read_as_one() {
    #[record(packed)]
    #[derive(PartialEq, Debug)]
    struct Counts {
        small: u16,
        is_set: bool,
        at: Time,
        sum: i128,
    }
    let counts = Counts { small: 0x102, is_set: true, at: Time(3), sum: -2 };
    let fields = [&[2, 1, 1, 3, 0, 0, 0, 0, 0, 0, 0, 0xfe][..], &[0xff; 15]].concat();
    assert_eq!(encode(&counts).body, encode(&Bytes::from(fields)).body);
    assert_agrees(counts);
    for length in [0, 26, 28] {
        let error = plain::<Counts>(&encode(&Bytes::from(vec![0; length])).body).unwrap_err();
        assert!(error.contains("a packed record of 27 bytes"), "{error}");
    }
}

#[test]
fn numbers_and_lengths_are_written_in_their_shortest_form() {
    for number in (0..64).flat_map(|bits| [1u64 << bits, (1 << bits) - 1]).chain([23, 24, u64::MAX]) {
        let (value, mut theirs) =
            ((number, !(number as i64), Bytes::from(vec![7; number.min(1 << 16) as usize])), Vec::new());
        ciborium::into_writer(&value, &mut theirs).unwrap();
        assert_eq!(encode(&value).body, theirs, "{number}");
    }
}

#[test]
fn any_integer_is_read_as_a_float_and_a_wide_one_as_a_quoted_key() {
    assert_eq!(plain(&encode(&10_u64.pow(19)).body), Ok(1e19));
    assert_eq!(plain(&encode(&[10_i128.pow(20), -10_i128.pow(20), -1]).body), Ok([1e20, -1e20, -1.0]));
    let quoted = |key: i128| encode(&BTreeMap::from([(key.to_string(), ())])).body;
    assert_eq!(plain(&quoted(1 << 100)), Ok(BTreeMap::from([(1_u128 << 100, ())])));
    assert_eq!(plain(&quoted(i128::MIN)), Ok(BTreeMap::from([(i128::MIN, ())])));
}

#[test]
fn a_reference_among_other_entries_is_marked_and_read() {
    #[record]
    #[serde(tag = "a")]
    #[derive(PartialEq, Debug)]
    enum Tagged {
        B(Ref),
    }
    let tagged = Tagged::B(decode(ValueBuf::reference(Handle(9)).as_value()).unwrap());
    assert_eq!(encode(&tagged).body, b"\xa2\x61a\x61B\x64$ref\x1a\0\0\0\0");
    let many = encode(&[&tagged; 30]);
    assert!(decode::<Vec<Tagged>>(many.as_value()).unwrap().iter().eq([&tagged; 30]));
}

#[test]
fn a_buffered_number_is_refused_only_if_an_f32_would_overflow() {
    #[derive(Serialize, Deserialize, PartialEq, Debug)]
    #[serde(untagged)]
    enum Untagged<T> {
        Text(String),
        Number(Option<Newtype<T>>),
    }
    #[derive(Serialize, Deserialize, PartialEq, Debug)]
    struct Newtype<T>(T);
    #[derive(Serialize, Deserialize, PartialEq, Debug)]
    #[serde(tag = "type")]
    enum Tagged<T> {
        Rows {
            rows: Vec<(f64, Untagged<T>)>,
        },
        Flat {
            #[serde(flatten)]
            rest: BTreeMap<String, T>,
            last: f64,
        },
    }
    for last in [0.5, f64::INFINITY, 1e300, -1e39] {
        let numbers = |count| (1..=count).map(move |nth| (nth, if nth == count { last } else { 1.0 }));
        let rows = numbers(5000).map(|(_, it)| (f64::MAX, Untagged::Number(Some(Newtype(it))))).collect();
        let rest = numbers(100).map(|(nth, it)| (format!("n{nth}"), it)).collect();
        for value in [Tagged::Rows { rows }, Tagged::Flat { rest, last: f64::MAX }] {
            let written = encode(&value);
            let fits = last == 0.5 || last.is_infinite();
            assert_eq!(decode::<Tagged<f32>>(written.as_value()).is_ok(), fits, "{last:e}");
            assert_eq!(decode(written.as_value()), Ok(value));
        }
    }
}

#[test]
#[should_panic = "too large for an `f32`"]
fn known_issue_a_large_f64_is_refused_for_the_f32_of_another_variant() {
    #[derive(Serialize, Deserialize, PartialEq, Debug)]
    #[serde(untagged)]
    enum Limit {
        Share { limit: f32, of: String },
        Fixed { limit: f64 },
    }
    let value = Limit::Fixed { limit: f64::MAX };
    assert_eq!(decode(encode(&value).as_value()).map_err(|error| error.to_string()), Ok(value));
}

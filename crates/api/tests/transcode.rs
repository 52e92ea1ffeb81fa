//! JSON to CBOR and back, checked against `serde_json` and `ciborium`.

use serde_json::{Value, json};
use vatkeep_abi::{MAX_BODY_BYTES, MAX_REFS, REF_BODY};
use vatkeep_api::{
    Code, Effect, MAX_DEPTH,
    transcode::{arguments, to_json},
};
use vatkeep_wire::Token;

fn round_trip(json: &str) -> String {
    let value = arguments(json).unwrap();
    to_json(&value.body, &value.refs).unwrap().to_string()
}

fn refusal(json: &str) -> Code {
    let error = arguments(json).unwrap_err();
    assert_eq!(error.effect, Effect::DidNotRun);
    error.code
}

fn json_of(cbor_hex: &str) -> String {
    to_json(&hex::decode(cbor_hex).unwrap(), &[Token([7; 16])])
        .map_or_else(|error| error.code.to_string(), |json| json.to_string())
}

#[test]
fn integers_keep_every_digit_on_both_sides_of_every_power_of_two() {
    for magnitude in
        (0..128).flat_map(|bit| [(1u128 << bit) - 1, 1 << bit, (1 << bit) + 1]).chain([u128::MAX])
    {
        let text = format!("[{magnitude}]");
        assert_eq!(round_trip(&text), text);
        assert_eq!(
            ciborium::from_reader::<(u128,), _>(&arguments(&text).unwrap().body[..]).unwrap().0,
            magnitude
        );
        if let Some(negative) = 0i128.checked_sub_unsigned(magnitude) {
            let text = format!("[{negative}]");
            assert_eq!(round_trip(&text), text);
            assert_eq!(
                ciborium::from_reader::<(i128,), _>(&arguments(&text).unwrap().body[..]).unwrap().0,
                negative
            );
        }
    }
}

#[test]
fn a_number_that_cannot_be_kept_is_refused_and_never_rounded() {
    for text in
        ["[340282366920938463463374607431768211456]", "[-170141183460469231731687303715884105729]", "[1e999]"]
    {
        assert_eq!(refusal(text), Code::BadRequest);
    }
}

#[test]
fn spacing_escapes_and_a_byte_order_mark_do_not_change_the_arguments() {
    let plain = arguments(r#"[{"a":"é/"},1]"#).unwrap();
    assert_eq!(arguments("\u{feff} [ {\r\n\t\"\\u0061\" : \"\\u00e9\\/\" } , 1 ]\r\n").unwrap(), plain);
    assert_eq!(arguments(" ").unwrap(), arguments("[]").unwrap());
}

#[test]
fn a_reference_is_a_url_or_a_token_and_becomes_an_index() {
    let token = Token([0xab; 16]);
    for text in [token.to_string(), format!("https://bank.example:7400/v1/refs/{token}")] {
        let value = arguments(&format!(r#"[{{"$ref": "{text}"}}]"#)).unwrap();
        assert_eq!((&value.body[1..], &value.refs[..]), (REF_BODY, &[token][..]));
    }
}

#[test]
fn no_spelling_lets_a_client_write_a_bare_reference_index() {
    for text in [
        r#"[{"$ref":0}]"#,
        r#"[{"\u0024ref":0}]"#,
        r#"[{"$$ref":0}]"#,
        r#"[{"a":1,"$ref":0}]"#,
        r#"[{"$map":[["$ref",0]]}]"#,
    ] {
        assert_eq!(refusal(text), Code::BadRequest, "{text}");
    }
}

#[test]
fn the_special_forms_and_text_that_looks_like_them_come_back_unchanged() {
    for text in [
        r#"[{"$bytes":"AAH/"},{"$bytes":""}]"#,
        r#"[{"$float":"NaN"},{"$float":"inf"},{"$float":"-inf"},-0.0,1.5]"#,
        r#"[{"$map":[[[1,2],"pair"],[true,null]]}]"#,
        r#"[{"$$bytes":"text"},{"$$$ref":1,"$price":2},"$ref"]"#,
    ] {
        assert_eq!(round_trip(text), text);
    }
    assert_eq!(round_trip(r#"[{"$map":[[1,"a"],[-2,"b"]]}]"#), r#"[{"1":"a","-2":"b"}]"#);
}

#[test]
fn a_mistake_is_located() {
    let message = arguments("[1,\n  2 3]").unwrap_err().message;
    assert_eq!(message, "expected `,` or `]` (line 2, column 5 of the arguments)");
}

#[test]
fn each_limit_admits_its_own_value_and_refuses_the_next() {
    let nested = |depth| "[".repeat(depth) + &"]".repeat(depth);
    assert_eq!(round_trip(&nested(MAX_DEPTH)), nested(MAX_DEPTH));
    assert_eq!(refusal(&nested(MAX_DEPTH + 1)), Code::TooDeep);
    assert_eq!(refusal(&format!("[{}", r#"{"$map":[["#.repeat(100_000))), Code::TooDeep);

    let text = |bytes: usize| format!("[\"{}\"]", "x".repeat(bytes - 6));
    assert_eq!(arguments(&text(MAX_BODY_BYTES)).unwrap().body.len(), MAX_BODY_BYTES);
    assert_eq!(refusal(&text(MAX_BODY_BYTES + 1)), Code::TooLarge);

    let refs = |count| Value::from(vec![json!({"$ref": Token([1; 16])}); count]).to_string();
    assert_eq!(round_trip(&refs(MAX_REFS)), refs(MAX_REFS));
    assert_eq!(refusal(&refs(MAX_REFS + 1)), Code::TooLarge);
}

#[test]
fn a_vat_may_use_indefinite_lengths_and_short_floats() {
    assert_eq!(json_of("9f01bf6161f93e00ff7f61616162fffa3fc00000ff"), r#"[1,{"a":1.5},"ab",1.5]"#);
    assert_eq!(json_of("bf642472656600ff"), format!(r#"{{"$ref":"{}"}}"#, Token([7; 16])));
}

#[test]
fn a_result_that_is_not_a_value_is_an_error() {
    let too_deep = "81".repeat(100_000) + "00";
    let wrong_index = "a1642472656601";
    for cbor in
        ["", "ff", "0000", "9bffffffffffffffff", "5bffffffffffffffff", "61ff", "c100", wrong_index, &too_deep]
    {
        assert_eq!(json_of(cbor), "BadResult");
    }
}

#[test]
fn rusts_some_of_nothing_is_null() {
    assert_eq!(json_of("82c6f6c6c6f6"), "[null,null]");
}

fn random_value(random: &mut fastrand::Rng, depth: u32) -> Value {
    let text = |random: &mut fastrand::Rng| -> String {
        (0..random.usize(..30))
            .map(|_| ['a', '"', '\\', '\n', '\0', 'é', '😀', '$'][random.usize(..8)])
            .collect()
    };
    match random.u32(..if depth == 0 { 5 } else { 7 }) {
        0 => [json!(null), json!(true), json!(false)][random.usize(..3)].clone(),
        1 => json!(random.i64(..) >> random.u32(..64)),
        2 => json!(random.u64(..)),
        3 => json!(f64::from(random.i16(..)) / 8.0),
        4 => json!(text(random)),
        5 => (0..random.usize(..30)).map(|_| random_value(random, depth - 1)).collect(),
        _ => (0..random.usize(..30)).map(|_| (text(random), random_value(random, depth - 1))).collect(),
    }
}

#[test]
fn random_values_give_the_cbor_that_a_library_reads_and_come_back_equal() {
    let mut random = fastrand::Rng::with_seed(1);
    for _ in 0..2000 {
        let value = json!([random_value(&mut random, 2)]);
        let cbor = arguments(&serde_json::to_string_pretty(&value).unwrap()).unwrap().body;
        assert_eq!(ciborium::from_reader::<Value, _>(&cbor[..]).unwrap(), value);
        assert_eq!(to_json(&cbor, &[]).unwrap().as_str(), value.to_string());
    }
}

#[test]
fn damaged_text_is_accepted_exactly_when_a_library_accepts_it_and_damaged_cbor_never_panics() {
    let mut random = fastrand::Rng::with_seed(2);
    let (mut accepted, mut refused) = (0, 0);
    for _ in 0..100_000 {
        let text = json!([random_value(&mut random, 0), {"k": [random_value(&mut random, 0)]}]).to_string();
        let mut cbor = arguments(&text).unwrap().body;
        let place = random.usize(..cbor.len());
        cbor[place] = random.u8(..);
        drop(to_json(&cbor, &[]));

        let mut damaged: Vec<char> = text.chars().collect();
        let place = random.usize(1..damaged.len());
        damaged[place] = char::from(*random.choice(b"[]{},:\"\\-+.0e \nu").unwrap());
        let damaged = String::from_iter(damaged);
        let valid = serde_json::from_str::<Value>(&damaged).is_ok();
        assert_eq!(arguments(&damaged).is_ok(), valid, "{damaged}");
        *if valid { &mut accepted } else { &mut refused } += 1;
    }
    assert!(accepted > 1000 && refused > 1000);
}

#[test]
fn the_work_on_a_result_does_not_grow_with_its_depth() {
    let quickest = |depth: usize| {
        let zeros = [&[0x9a][..], &100_000u32.to_be_bytes(), &[0; 100_000]].concat();
        let body = [b"\xa2\x61a".repeat(depth), zeros, b"\x61b\x00".repeat(depth)].concat();
        let time = |_| {
            let began = std::time::Instant::now();
            vatkeep_api::transcode::write_json(&body, &[], "", &mut Vec::new()).unwrap();
            began.elapsed()
        };
        (0..20).map(time).min().unwrap()
    };
    assert!(quickest(250) < 10 * quickest(1));
}

#[test]
fn a_reference_among_other_entries_is_told_from_data() {
    let json = |place: &[u8]| {
        let body = [b"\xa2\x61a\x01\x64$ref", place].concat();
        serde_json::to_string(&to_json(&body, &[Token([7; 16])]).unwrap()).unwrap()
    };
    assert_eq!(json(b"\x1a\0\0\0\0"), format!(r#"{{"a":1,"$ref":"{}"}}"#, "07".repeat(16)));
    assert_eq!(json(b"\0"), r#"{"a":1,"$$ref":0}"#);
}

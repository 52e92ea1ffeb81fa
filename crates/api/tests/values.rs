//! What a Rust client sends comes back equal.

use std::{collections::BTreeMap, fmt::Debug};

use serde::{Deserialize, Serialize, Serializer, de::DeserializeOwned, ser::SerializeMap};
use serde_json::{Value, json};
use vatkeep_api::{Bytes, Json, Ref, transcode};

/// Through the CBOR that a vat would be given and return.
fn echo<T: Serialize + DeserializeOwned>(value: &T) -> T {
    let cbor = transcode::arguments(Json::of(&(value,)).unwrap().as_str()).unwrap();
    transcode::to_json(&cbor.body, &cbor.refs).unwrap().decode::<(T,)>().unwrap().0
}

fn assert_echoes<T: Serialize + DeserializeOwned + Debug>(value: T) {
    assert_eq!(format!("{:?}", echo(&value)), format!("{value:?}"));
}

#[derive(Serialize, Deserialize, Debug)]
enum Shape {
    Unit,
    Wrapped(Option<f32>),
    Pair(f64, u128),
    Named { floats: Vec<Option<f64>>, raw: Json, bytes: Bytes },
}

#[test]
fn every_float_comes_back_as_it_was_sent() {
    let mut random = fastrand::Rng::with_seed(1);
    let odd = [f64::NAN, f64::INFINITY, f64::NEG_INFINITY, -0.0];
    let floats = (0..2000).map(|_| f64::from_bits(random.u64(..))).chain(odd).map(Some).collect();
    assert_echoes([
        Shape::Unit,
        Shape::Wrapped(Some(f32::INFINITY)),
        Shape::Pair(f64::NAN, u128::MAX),
        Shape::Named { floats, raw: "[1,2]".parse().unwrap(), bytes: Bytes(vec![1]) },
    ]);
}

#[test]
fn a_key_that_looks_special_stays_text() {
    for key in ["$bytes", "$$bytes", "$map", "$float", "$$ref", "$price"] {
        let map = BTreeMap::from([(key.to_owned(), "AAAA".to_owned())]);
        let cbor = transcode::arguments(Json::of(&(&map,)).unwrap().as_str()).unwrap().body;
        assert_eq!(ciborium::from_reader::<(BTreeMap<_, _>,), _>(&cbor[..]).unwrap().0, map);
        assert_echoes(BTreeMap::from([(u128::MAX, map)]));
    }
}

#[test]
fn a_vat_s_own_key_ref_is_shown_as_text() {
    // A longer head tells it from a reference.
    let result = transcode::to_json(b"\xa1\x78\x04$ref\x01", &[]).unwrap();
    assert_eq!(result.as_str(), r#"{"$$ref":1}"#);
    assert_eq!(result.decode::<BTreeMap<String, u8>>().unwrap(), BTreeMap::from([("$ref".into(), 1)]));
}

#[test]
fn a_map_whose_keys_are_not_text_is_read() {
    type Grid = BTreeMap<(u8, String), BTreeMap<bool, BTreeMap<u8, f64>>>;
    let cell = BTreeMap::from([(true, BTreeMap::from([(7, f64::INFINITY)]))]);
    let grid = Grid::from([((1, "$map".into()), cell), ((2, "b".into()), BTreeMap::new())]);
    let mut cbor = Vec::new();
    ciborium::into_writer(&grid, &mut cbor).unwrap();
    let result = transcode::to_json(&cbor, &[]).unwrap();

    assert_eq!(result.decode::<Grid>(), Ok(grid));
    assert!(result.decode::<serde_json::Map<String, Value>>().unwrap().contains_key("$map"));
    assert!(result.decode::<BTreeMap<String, Value>>().is_err());
}

#[test]
fn a_value_is_json_already() {
    let value = json!([{ "$bytes": "AAAA" }, { "$$bytes": "text" }, { "$float": "inf" }]);
    assert_eq!(Json::of(&value).unwrap().as_str(), value.to_string());
    assert_eq!(echo::<Value>(&value), value);
}

type Texts = BTreeMap<String, String>;

#[derive(Serialize, Deserialize, Debug)]
struct Flattened<T> {
    id: u8,
    #[serde(flatten)]
    rest: T,
}

#[derive(Serialize, Deserialize, Debug)]
#[serde(untagged)]
enum Untagged<T> {
    Only(T),
}

#[test]
fn no_type_changes_a_key() {
    for key in ["$bytes", "$$bytes", "$$$map"] {
        let texts = Texts::from([(key.to_owned(), "AAAA".to_owned())]);
        let object = serde_json::Map::from_iter([(key.to_owned(), "AAAA".into())]);
        assert_echoes(Flattened { id: 1, rest: texts.clone() });
        assert_echoes(Flattened { id: 1, rest: object.clone() });
        assert_echoes(BTreeMap::from([(key.to_owned(), Value::from(object.clone()))]));
        assert_echoes(object);

        let sent = Json::of(&Untagged::Only(&texts)).unwrap();
        assert_eq!(sent.decode::<Texts>().unwrap(), texts);
        assert_eq!(sent.decode::<Untagged<Texts>>().unwrap_err().data, Some(sent));
    }
    assert_echoes(Untagged::Only((Bytes(vec![1]), Texts::from([("$price".into(), "x".into())]))));
}

/// Reads `owed` where serde hides its type, and would take a mismatch for `None`.
fn hidden<T: serde::de::DeserializeOwned>(owed: Value) -> Result<Option<T>, ()> {
    #[derive(Deserialize)]
    struct Debts<T> {
        owed: T,
    }
    let result = Json::of(&json!({ "id": 1, "owed": owed })).unwrap();
    result.decode::<Flattened<Option<Debts<T>>>>().map(|it| it.rest.map(|debts| debts.owed)).map_err(drop)
}

#[test]
fn a_special_form_whose_type_serde_hides_is_not_read_as_nothing() {
    assert_eq!(hidden(json!(1.5)), Ok(Some(1.5)));
    assert_eq!(hidden::<f64>(json!({ "$float": "inf" })), Err(()));
    assert_eq!(hidden::<BTreeMap<(u8, u8), u64>>(json!({ "$map": [[[1, 2], 500]] })), Err(()));
}

#[test]
fn a_map_with_integer_keys_whose_type_serde_hides_is_not_read_as_something_else() {
    #[derive(Deserialize, PartialEq, Debug)]
    #[serde(untagged)]
    enum Debts<Key: Ord> {
        Listed { owed: BTreeMap<Key, u64> },
        None {},
    }
    let mut cbor = Vec::new();
    ciborium::into_writer(&BTreeMap::from([(1, 500)]), &mut cbor).unwrap();
    let owed: Value = transcode::to_json(&cbor, &[]).unwrap().decode().unwrap();
    let debts = Json::of(&json!({ "owed": owed })).unwrap();
    assert_eq!(hidden::<BTreeMap<u8, u64>>(owed.clone()), Err(()));
    assert!(debts.decode::<Debts<u8>>().unwrap_err().message.contains("the key `1`"));
    let spread = Json::of(&json!({ "id": 7, "1": 500 })).unwrap();
    assert!(spread.decode::<Flattened<Option<BTreeMap<u8, u64>>>>().is_err());

    let as_text = BTreeMap::from([("1".to_owned(), 500)]);
    assert_eq!(hidden(owed), Ok(Some(as_text.clone())));
    assert_eq!(debts.decode(), Ok(Debts::Listed { owed: as_text }));
}

#[test]
fn a_128_bit_integer_whose_type_serde_hides_is_not_read_as_nothing() {
    assert_eq!(hidden::<u128>(json!(5)), Err(()));
    assert_eq!(hidden::<i128>(json!(-5)), Err(()));
    assert_eq!(hidden::<BTreeMap<u128, u8>>(json!({ "1": 5 })), Err(()));
    assert_eq!(hidden::<u64>(json!(5)), Ok(Some(5)));
}

#[test]
fn a_float_whose_type_serde_hides_is_not_rounded() {
    #[derive(Deserialize, PartialEq, Debug)]
    struct Rate(Option<f32>);
    assert_eq!(hidden::<f64>(json!(ODD)), Err(()));
    assert_eq!(hidden::<f64>(json!(-(ODD as i64))), Err(()));
    assert_eq!(hidden::<(u64, f64)>(json!([ODD, ODD])), Err(()));
    for number in [json!(1e300), json!(16_777_217), json!(1.0 / 3.0)] {
        assert_eq!(hidden::<Rate>(number.clone()), Err(()));
        assert_eq!(hidden(number.clone()), Ok(number.as_f64()));
    }
    assert_eq!(hidden(json!([ODD, ODD - 1, 0.1])), Ok(Some((ODD, (ODD - 1) as f64, 0.1f32))));
    assert_eq!(hidden(json!([ODD])), Ok(Some(json!([ODD]))));
}

#[test]
fn a_number_that_its_hidden_type_cannot_hold_is_not_read_as_nothing() {
    #[derive(Deserialize, PartialEq, Debug)]
    #[serde(untagged)]
    enum Hold {
        Some { held: i32 },
        None {},
    }
    assert_eq!(hidden::<i32>(json!(3_000_000_000u64)), Err(()));
    assert_eq!(hidden::<u8>(json!(256)), Err(()));
    assert_eq!(hidden::<u64>(json!(-1)), Err(()));
    assert_eq!(hidden::<i64>(json!(1.5)), Err(()));
    assert_eq!(hidden::<String>(json!(1)), Err(()));
    assert_eq!(hidden::<std::num::NonZeroU8>(json!(0)), Err(()));
    assert_eq!(hidden::<Vec<Option<u8>>>(Value::from_iter(200..300)), Err(()));
    assert_eq!(hidden::<u8>(json!(255)), Ok(Some(255)));
    assert_eq!(hidden::<BTreeMap<String, u8>>(json!({})), Ok(Some(BTreeMap::new())));

    let read = |value| Json::of(&value).unwrap().decode::<Hold>().ok();
    assert_eq!(read(json!({ "held": 1u64 << 31 })), None);
    assert_eq!(read(json!({ "held": 1, "other": 1u64 << 31 })), Some(Hold::Some { held: 1 }));
    assert_eq!(read(json!({ "other": 1u64 << 31 })), Some(Hold::None {}));
}

#[test]
fn a_number_that_a_flattened_value_takes_first_is_still_read_exactly() {
    #[derive(Deserialize)]
    struct Twice<T> {
        #[serde(flatten)]
        _all: BTreeMap<String, Value>,
        #[serde(flatten)]
        typed: Option<Sum<T>>,
    }
    fn read<T: DeserializeOwned>(sum: u64) -> Result<Option<T>, ()> {
        let twice = Json::of(&json!({ "sum": sum })).unwrap().decode::<Twice<T>>();
        twice.map(|it| it.typed.map(|typed| typed.sum)).map_err(drop)
    }
    assert_eq!((read::<f64>(ODD), read::<f32>(16_777_217), read::<u8>(256)), (Err(()), Err(()), Err(())));
    assert_eq!((read(ODD), read(16_777_217)), (Ok(Some(ODD)), Ok(Some(16_777_217f64))));
}

#[derive(Deserialize, Debug)]
struct Both<A, B> {
    #[serde(flatten)]
    first: A,
    #[serde(flatten)]
    second: B,
}

#[derive(Deserialize, Debug)]
struct Sum<T> {
    sum: T,
}

#[derive(Deserialize, Debug)]
#[serde(tag = "kind")]
enum Tagged<T> {
    Paid(T),
}

#[derive(Deserialize, Debug)]
struct Nothing {}

type Map<T> = BTreeMap<String, T>;

#[test]
fn a_number_that_a_flattened_map_or_enum_leaves_to_the_next_field_must_fit_every_float() {
    fn refuses<A: DeserializeOwned, B: DeserializeOwned>(around: fn(u64) -> Value) {
        let read = |sum| Json::of(&around(sum)).unwrap().decode::<Both<A, B>>().map(drop);
        assert_eq!(read(16_777_216), Ok(()));
        for sum in [16_777_217, ODD] {
            let why = read(sum).unwrap_err().message;
            assert!(why.contains("use a named field"), "{why}");
        }
    }
    let (bare, tagged) = (|sum| json!({ "sum": sum }), |sum| json!({ "kind": "Paid", "sum": sum }));
    refuses::<Map<u64>, Map<f64>>(bare);
    refuses::<Map<u64>, Sum<f32>>(bare);
    refuses::<Map<Vec<Sum<u64>>>, Map<Vec<Sum<f32>>>>(
        |sum| json!({ "rows": vec![json!({ "sum": sum }); 99] }),
    );
    refuses::<Untagged<Sum<u64>>, Sum<f32>>(bare);
    refuses::<Tagged<Sum<u64>>, Sum<f32>>(tagged);
    refuses::<Map<Value>, Both<Map<u64>, Map<f32>>>(bare);

    let paid = Json::of(&tagged(ODD)).unwrap();
    let why = paid.decode::<Tagged<Both<Map<u64>, Map<f64>>>>().unwrap_err().message;
    assert!(why.contains("use a named field"), "{why}");
}

#[test]
fn the_forms_that_the_refusal_names_take_any_amount() {
    #[derive(Deserialize)]
    enum Kind {
        Paid(u64),
    }
    fn read<T: DeserializeOwned>(value: Value) -> T {
        Json::of(&value).unwrap().decode().unwrap()
    }
    let paid = || json!({ "kind": "Paid", "sum": ODD });
    assert_eq!(read::<Both<Sum<u64>, Map<String>>>(paid()).first.sum, ODD);
    assert_eq!(read::<Both<Tagged<Nothing>, Sum<u64>>>(paid()).second.sum, ODD);
    assert_eq!(read::<Both<Map<Value>, Nothing>>(paid()).first["sum"], ODD);
    assert!(matches!(read(paid()), Tagged::Paid(Sum { sum: ODD })));
    assert!(matches!(read(paid()), Untagged::Only(Sum { sum: ODD })));
    assert!(matches!(read::<Tagged<Map<u64>>>(paid()), Tagged::Paid(sums) if sums["sum"] == ODD));
    assert!(matches!(read(paid()), Tagged::Paid(Both { first: Sum { sum: ODD }, second: Nothing {} })));
    assert!(matches!(read::<Both<Kind, Map<String>>>(json!({ "Paid": ODD })).first, Kind::Paid(ODD)));
}

#[test]
#[should_panic = "they were rounded"]
fn known_issue_the_second_of_two_flattened_fields_that_take_one_number_may_round_it() {
    #[derive(Deserialize)]
    struct Three {
        #[serde(flatten)]
        _first: Tagged<Nothing>,
        #[serde(flatten)]
        _second: Untagged<Sum<u64>>,
        #[serde(flatten)]
        _float: Sum<f64>,
    }
    let paid = Json::of(&json!({ "kind": "Paid", "sum": ODD })).unwrap();
    let within_an_enum = paid.decode::<Tagged<Both<Untagged<Sum<u64>>, Sum<f64>>>>();
    let nested = paid.decode::<Both<Both<Sum<u64>, Nothing>, Sum<f64>>>();
    assert!(
        paid.decode::<Three>().is_err() || within_an_enum.is_err() || nested.is_err(),
        "they were rounded"
    );
}

/// The least integer that an `f64` cannot hold.
const ODD: u64 = (1 << 53) + 1;

#[test]
fn an_untagged_enum_is_refused_only_if_its_float_may_have_taken_the_number() {
    #[derive(Deserialize, PartialEq, Debug)]
    #[serde(untagged)]
    enum Or<A, B> {
        A(A),
        B(B),
    }
    fn read<T: DeserializeOwned>(value: Value) -> Option<T> {
        Json::of(&value).unwrap().decode().ok()
    }
    assert_eq!(read(json!([0.5, ODD, 0.5])), Some(vec![Or::B(0.5), Or::A(ODD), Or::B(0.5)]));
    assert_eq!(read::<Or<String, Or<u64, f64>>>(json!(ODD)), Some(Or::B(Or::A(ODD))));
    assert_eq!(read(json!([1, 256])), Some(vec![Or::A(1u8), Or::B(256u16)]));
    assert_eq!(read::<Or<u8, Value>>(json!(256)), Some(Or::B(json!(256))));
    assert_eq!(read::<Or<u32, f64>>(json!(ODD)), None);
    assert_eq!(read::<Or<String, f64>>(json!(ODD)), None);
    assert_eq!(read::<Or<f64, u64>>(json!(ODD)), None);
    assert_eq!(read::<Or<(Or<u64, i64>, u64), (f64, bool)>>(json!([ODD, true])), None);
}

#[test]
fn each_number_of_a_long_hidden_value_is_checked_without_reading_it_all_again() {
    thread_local!(static ROWS_READ: std::cell::Cell<usize> = const { std::cell::Cell::new(0) });
    fn count_row() {
        ROWS_READ.set(ROWS_READ.get() + 1);
    }
    #[derive(Deserialize, PartialEq)]
    #[serde(tag = "kind")]
    enum Row {
        Count { of: u64 },
        Share { of: f64 },
        Page { rows: Vec<Counted>, named: BTreeMap<String, Counted> },
    }
    #[derive(Deserialize, PartialEq)]
    struct Counted {
        #[serde(default = "count_row")]
        counted: (),
        row: Row,
    }
    let row = |kind| json!({ "row": { "kind": kind, "of": ODD, "ignored": ODD } });
    let mut page = json!({ "kind": "Page", "rows": vec![row("Count"); 500] });
    (0..500).for_each(|nth| page["named"][format!("n{nth}")] = row("Count"));
    assert!(Json::of(&page).unwrap().decode::<Row>().is_ok());
    assert!(ROWS_READ.get() < 10_000, "{}", ROWS_READ.get());
    for place in ["/rows/321", "/named/n321"] {
        let mut page = page.clone();
        *page.pointer_mut(place).unwrap() = row("Share");
        let refusal = Json::of(&page).unwrap().decode::<Row>().err().unwrap();
        assert!(refusal.message.contains("does not fit in an `f64`"), "{refusal}");
    }
}

#[test]
fn a_number_is_read_exactly_or_not_at_all() {
    fn read<T: DeserializeOwned>(text: &str) -> Option<T> {
        text.parse::<Json>().unwrap().decode().ok()
    }
    assert_eq!((read("0.25"), read("-3"), read("1e300")), (Some(0.25), Some(-3.0), Some(1e300)));
    assert_eq!((read("0.1"), read("0.10000000149011612")), (Some(0.1f32), Some(0.1f32)));
    for text in ["9007199254740993", "-9007199254740993", &u128::MAX.to_string(), "\"1\"", "[\"inf\"]"] {
        assert_eq!(read::<f64>(text), None, "{text}");
    }
    for text in ["1e300", "16777217", "0.3333333333333333"] {
        assert_eq!(read::<f32>(text), None, "{text}");
    }
    let long = format!(r#"{{"id":1,"owed":[{}]}}"#, u128::MAX - 1);
    assert!(read::<Value>(&long).is_none_or(|value| Json::of(&value).unwrap().as_str() == long));
    assert!(read::<Flattened<Option<BTreeMap<String, Vec<u128>>>>>(&long).is_none());
}

/// Makes the same calls as `serde_json`'s maps do.
#[derive(Deserialize, Debug)]
#[serde(transparent)]
struct HandWritten(BTreeMap<String, Value>);

impl Serialize for HandWritten {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let mut map = to.serialize_map(Some(self.0.len()))?;
        self.0.iter().try_for_each(|(key, value)| map.serialize_entry(key, value))?;
        map.end()
    }
}

#[test]
fn a_hand_written_map_of_values_keeps_its_keys() {
    for key in ["$$bytes", "$bytes"] {
        assert_echoes(HandWritten(BTreeMap::from([(key.to_owned(), json!({ "$bytes": "AAAA" }))])));
    }
    let value = json!({ "$bytes": "AAAA" });
    assert_eq!(Json::of(&Untagged::Only(Box::new(&value))).unwrap().as_str(), value.to_string());
}

#[test]
fn a_flattened_reference_or_byte_string_is_sent_as_one() {
    #[derive(Serialize)]
    struct Wrapper<T> {
        #[serde(flatten)]
        only: T,
    }
    let (target, bytes) = ("7".repeat(32).parse::<Ref>().unwrap(), Bytes(vec![1]));
    assert_eq!(Json::of(&Wrapper { only: &bytes }), Json::of(&bytes));
    assert_eq!(Json::of(&Wrapper { only: target }), Json::of(&target));
}

#[test]
fn a_key_whose_map_serde_hides_is_not_sent_on_a_guess() {
    #[derive(Serialize)]
    enum Kind<T> {
        Named { to: T },
        Listed(u8, T),
        Only(T),
    }
    fn sent(kind: Kind<impl Serialize>) -> Result<String, String> {
        #[derive(Serialize)]
        struct Order<T> {
            #[serde(flatten)]
            kind: T,
        }
        Json::of(&Order { kind }).map(|json| json.to_string()).map_err(|error| error.message)
    }
    let form = json!({ "$bytes": "AQ==" });
    for refusal in [sent(Kind::Named { to: &form }), sent(Kind::Listed(0, &form))] {
        assert!(refusal.as_ref().is_err_and(|why| why.contains("the key `$bytes`")), "{refusal:?}");
    }
    assert_eq!(sent(Kind::Only(&form)), Ok(json!({ "Only": form }).to_string()));
    let named = Ok(json!({ "Named": { "to": form } }).to_string());
    assert_eq!(sent(Kind::Named { to: Bytes(vec![1]) }), named);
    assert_eq!(sent(Kind::Named { to: Json::of(&form).unwrap() }), named);
    assert_eq!(sent(Kind::Named { to: json!({ "$a": 1 }) }), Ok(r#"{"Named":{"to":{"$a":1}}}"#.into()));
}

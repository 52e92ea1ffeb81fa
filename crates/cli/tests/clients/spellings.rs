//! One request is one request, however a library spells it.

use vatkeep_client::{Code, Json};

use crate::world::{Object, Probe, World};

#[tokio::test]
async fn a_key_in_quotes_is_the_same_key() {
    let world = World::new(1).await;
    let Object { client, url, .. } = &world.probes[0];
    for (key, total) in [("k", 5), (r#"a "b" \c"#, 10), (&"\\".repeat(256), 15)] {
        let (path, quoted) = (url.url(""), format!("{key:?}"));
        let head = format!("POST {path}/add HTTP/1.1\r\nConnection: close\r\nIdempotency-Key: {quoted}");
        let answer = world.raw(format!("{head}\r\nContent-Length: 3\r\n\r\n[5]").as_bytes()).await;
        assert!(answer.ends_with(&format!("{{\"result\":{total}}}\n")), "{answer}");
        for spelling in [key, &quoted] {
            assert_eq!(client.outcome(*url, spelling).await, Ok(Some(total)));
            assert_eq!(client.call_with_key(*url, "add", &(5,), spelling).await, Ok(total));
        }
    }
    assert_eq!(client.outcome::<u64>(*url, r#""""#).await.unwrap_err().code, Code::BadRequest);
}

#[tokio::test]
async fn a_comma_in_a_key_is_never_guessed_at() {
    let world = World::new(1).await;
    let Object { client, url, .. } = &world.probes[0];
    let add = async |key: &str, amount: u8| {
        let head =
            format!("POST {}/add HTTP/1.1\r\nConnection: close\r\nIdempotency-Key: {key}", url.url(""));
        world.raw(format!("{head}\r\nContent-Length: 3\r\n\r\n[{amount}]").as_bytes()).await
    };
    assert!(add("1", 1).await.ends_with("{\"result\":1}\n"));
    for joined in ["1,1", "1, 1", "1, 2", r#""1", "1""#, r#""1";a=1"#] {
        let answer = add(joined, 1).await;
        assert!(answer.starts_with("HTTP/1.1 400") && answer.contains("in_doubt"), "{answer}");
    }
    assert!(add(r#""1,1""#, 1).await.ends_with("{\"result\":2}\n"));
    assert!(add("1;1", 1).await.ends_with("{\"result\":3}\n"));

    // Version 0.6 stored it as `1`, so this may be a repeat.
    let call = async |amount: u8| client.call_with_key::<u64>(*url, "add", &(amount,), "1, 1").await;
    assert_eq!(call(1).await.unwrap_err().code, Code::KeyReused);
    assert_eq!((call(2).await, call(2).await), (Ok(5), Ok(5)));
    assert_eq!(client.outcome(*url, "1").await, Ok(Some(1)));
}

#[tokio::test]
async fn a_repeat_is_told_by_what_its_arguments_mean() {
    let world = World::new(1).await;
    let Object { client, url, .. } = &world.probes[0];
    let other = world.probes[0].get("make").await.url;
    let echo = async |text: &str, key: &str| {
        let [a, b] = [url, &other].map(|it| Json::of(it).unwrap());
        // The probe ignores a field that it does not know.
        let text = format!(r#"{{"extra": {text}}}"#);
        let value: Json = text.replace('A', a.as_str()).replace('B', b.as_str()).parse().unwrap();
        client.call_with_key::<Json>(*url, "echo", &(value,), key).await.map_err(|error| error.code)
    };
    for (first, repeat) in [
        (r#"{"a": 1, "b": [{"c": 2, "d": 3}]}"#, r#"{"b": [{"d": 3, "c": 2}], "a": 1}"#),
        (r#"{"from": A, "to": B}"#, r#"{"to": B, "from": A}"#),
        (r#"{"$map": [[10, 1], [-9, 2]]}"#, r#"{"-9": 2, "10": 1}"#),
        ("[2.0, -1e2, 0.50, 0.0]", "[2, -100, 5e-1, 0]"),
        ("[1e+16, -1e+16]", "[10000000000000000, -10000000000000000]"),
        ("[1e+20, -1e+20]", "[100000000000000000000, -100000000000000000000]"),
        (
            "[18446744073709551616.0, -18446744073709551616.0]",
            "[18446744073709551616, -18446744073709551616]",
        ),
    ] {
        let outcome = echo(first, first).await.unwrap();
        assert_eq!(echo(repeat, first).await, Ok(outcome), "{repeat}");
    }
    for (first, another) in [
        (r#"{"a": 1, "b": 2}"#, r#"{"a": 2, "b": 1}"#),
        (r#"{"payer": A, "payee": B}"#, r#"{"payee": A, "payer": B}"#),
        (r#"{"a": 1, "a": 2}"#, r#"{"a": 2, "a": 1}"#),
        (r#"{"a": null}"#, "{}"),
        ("[1, 2]", "[2, 1]"),
        ("1", r#""1""#),
        ("2", "2.5"),
        ("9007199254740993", "9007199254740993.0"),
        ("1e39", "340282366920938463463374607431768211455"),
        ("0.0", "-0.0"),
    ] {
        echo(first, first).await.unwrap();
        assert_eq!(echo(another, first).await, Err(Code::KeyReused), "{another}");
    }
}

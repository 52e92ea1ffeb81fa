//! Every kind of bad input that can come through the client port gets a clear error and changes nothing.

use serde_json::{Value, json};
use vatkeep_abi::{MAX_BODY_BYTES, MAX_REFS};
use vatkeep_client::{Bytes, Code, Effect, Json, Ref};
use vatkeep_wire::Token;

use crate::world::{Object, Probe, World};

fn forged(real: Ref) -> Ref {
    let mut bytes = real.0.0;
    bytes[15] ^= 1;
    Ref(Token(bytes))
}

#[tokio::test]
async fn each_mistake_is_named_over_http_and_on_a_stream_and_changes_nothing() {
    let world = World::new(1).await;
    let probe = &world.probes[0];
    let (real, fake) = (probe.url, forged(probe.url));
    let before = world.rows(0).await;

    let deep = "[".repeat(65) + &"]".repeat(65);
    let long = json!([{"text": "x".repeat(MAX_BODY_BYTES)}]).to_string();
    let longer = json!([{"text": "x".repeat(5 << 20)}]).to_string();
    let many = json!([{"refs": vec![real; MAX_REFS + 1]}]).to_string();
    let (long_method, fake_argument) = ("m".repeat(129), json!([fake]).to_string());
    let cases = [
        (real, "add", "[1,", 400, "BadRequest", "line 1, column 4"),
        (real, "add", r#"{"amount": 1}"#, 400, "BadRequest", "an array"),
        (real, "add", "[340282366920938463463374607431768211456]", 400, "BadRequest", "128 bits"),
        (real, "subtract", "[1]", 422, "NoSuchMethod", "subtract"),
        (real, &long_method, "[1]", 400, "BadRequest", "128 bytes"),
        (real, "add", r#"["one"]"#, 422, "BadArguments", "amount"),
        (real, "add", "[-1]", 422, "BadArguments", "amount"),
        (real, "add", "[1.5]", 422, "BadArguments", "amount"),
        (real, "add", "[18446744073709551616]", 422, "BadArguments", "amount"),
        (real, "add", "[]", 422, "BadArguments", "missing"),
        (real, "add", "[1, 2]", 422, "BadArguments", "too many"),
        (real, "echo", &deep, 400, "TooDeep", "64"),
        (real, "echo", &long, 413, "TooLarge", "2097152"),
        (real, "echo", &longer, 413, "TooLarge", "4194304"),
        (real, "echo", &many, 413, "TooLarge", "16384"),
        (fake, "add", "[1]", 404, "UnknownUrl", "no such URL"),
        (real, "keep", &fake_argument, 404, "UnknownUrl", "no such URL"),
        (real, "keep", r#"[{"$ref": 0}]"#, 400, "BadRequest", "expected"),
        (real, "keep", r#"[{"$$ref": 0}]"#, 400, "BadRequest", "$ref"),
        (real, "add_then_throw", r#"["<b>no</b>"]"#, 422, "Threw", "<b>no</b>"),
        (real, "add_then_panic", "[]", 422, "Trapped", "asked to panic"),
    ];
    let stream = probe.client.connection().await.unwrap();
    for (url, method, args, status, code, hint) in cases {
        let (got, body) = world.post(url, method, args).await;
        let error = &body["error"];
        assert_eq!(
            (got, &error["code"], &error["effect"]),
            (status, &json!(code), &json!("did_not_run")),
            "{body}"
        );
        assert!(error["message"].as_str().unwrap().contains(hint), "{body}");
        if let Ok(args) = args.parse::<Json>() {
            let error =
                stream.send(&vatkeep_client::Request::call(url, method, args, None)).await.unwrap_err();
            assert_eq!((error.code.name(), error.effect), (code, Effect::DidNotRun));
        }
    }
    assert_eq!(world.rows(0).await, before);
    assert_eq!((probe.add(0).await, probe.answer("kept", ()).await), (0, Value::Null));
}

#[tokio::test]
async fn bytes_that_are_not_http_or_not_lines_end_only_their_own_connection() {
    let world = World::new(1).await;
    assert!(world.raw(b"\x16\x03\x01\x02\x00 a TLS hello\r\n\r\n").await.starts_with("HTTP/1.1 400"));
    let upgrade = "GET /v1/stream HTTP/1.1\r\nConnection: upgrade\r\nUpgrade: vatkeep-stream/";
    assert!(
        world
            .raw(format!("{upgrade}1\r\n\r\n\0\0\0\x05junk\n").as_bytes())
            .await
            .contains("malformed request")
    );
    let other_version = world.raw(format!("{upgrade}2\r\nConnection: close\r\n\r\n").as_bytes()).await;
    assert!(other_version.contains("vatkeep-stream/1"));
    assert_eq!(world.probes[0].add(1).await, 1);
}

#[tokio::test]
async fn a_url_works_only_at_the_kernel_that_gave_it() {
    let world = World::new(2).await;
    let misplaced = Object { url: world.probes[0].url, ..world.probes[1].clone() };
    assert_eq!(misplaced.failure("add", (1,)).await, (Code::UnknownUrl, Effect::DidNotRun));
}

#[tokio::test]
async fn a_mebibyte_and_ten_thousand_references_go_to_another_kernel_and_back() {
    let world = World::new(2).await;
    let (near, far) = (&world.probes[0], world.introduce(&world.probes[1], 0).await);
    let mut refs = Vec::new();
    for _ in 0..10 {
        refs.extend(near.answer::<Vec<Ref>>("make_many", (1000,)).await);
    }
    let mut random = fastrand::Rng::with_seed(1);
    let bytes = Bytes((0..1 << 20).map(|_| random.u8(..)).collect());

    let (status, echoed) =
        world.post(far.url, "echo", &json!([{"bytes": bytes, "refs": refs}]).to_string()).await;
    assert_eq!(status, 200, "{echoed}");
    assert!(echoed["result"]["bytes"] == json!(bytes));
    let returned: Vec<Ref> = serde_json::from_value(echoed["result"]["refs"].clone()).unwrap();
    assert_eq!(returned.len(), 10_000);
    let pairs = refs.iter().zip(&returned).map(|pair| near.answer::<bool>("same", pair));
    assert!(futures::future::join_all(pairs).await.into_iter().all(|same| same));
}

//! What the gateway refuses for a kernel that is overloaded.

use serde_json::{Value, json};
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    net::TcpStream,
};
use vatkeep_client::{Code, Effect, Json, Request};
use vatkeep_kernel::{Reply, Request as KernelRequest, load::Level};

use crate::stage::{Stage, TARGET};

const NO_ROOM: Option<Level> = Some(Level { waiting: 10_000, room: 100 });

fn call(method: &str, key: Option<String>) -> Request {
    Request::call(TARGET, method, Json::of(&(1,)).unwrap(), key)
}

#[tokio::test]
async fn a_refusal_is_in_doubt_unless_the_call_has_no_key() {
    let stage = Stage::new();
    assert!(!stage.port.set_level(NO_ROOM));

    let requests = [
        (call("pay", Some("k".into())), Effect::InDoubt),
        (Request::Outcome { target: TARGET, key: "k".into(), wait: false }, Effect::InDoubt),
        (Request::Promise { promise: TARGET, wait: false }, Effect::InDoubt),
        (call("pay", None), Effect::DidNotRun),
    ];
    for (request, effect) in requests {
        let error = stage.client().attempt(&request).await.unwrap_err();
        assert_eq!((error.code, error.effect, error.retry), (Code::Busy, effect, true), "{request:?}");
    }
    let over_http = [
        ("POST URL/pay?key=k", "429 Busy in_doubt"),
        ("GET URL?key=k", "429 Busy in_doubt"),
        ("GET URL", "429 Busy in_doubt"),
        ("POST URL/pay", "429 Busy did_not_run"),
    ];
    for (line, failure) in over_http {
        let response = stage.http(line, "", b"").await.unwrap();
        assert_eq!(response.failure(), failure, "{line}");
        assert!(response.head.contains("retry-after: 1"), "{}", response.head);
    }

    assert!(stage.is_untouched());
    assert!(stage.port.set_level(NO_ROOM), "the kernel is told of the refusals");
    assert!(!stage.port.set_level(NO_ROOM), "and only once");
}

#[tokio::test]
async fn a_key_that_follows_the_arguments_still_leaves_doubt() {
    let stage = Stage::new();
    stage.port.set_level(NO_ROOM);
    let mut socket = BufReader::new(TcpStream::connect(stage.address).await.unwrap());
    let head = "GET /v1/stream HTTP/1.1\r\nConnection: upgrade\r\nUpgrade: vatkeep-stream/1\r\n\r\n";
    socket.write_all(head.as_bytes()).await.unwrap();
    let mut text = String::new();
    while !text.ends_with("\r\n\r\n") {
        socket.read_line(&mut text).await.unwrap();
    }

    let line = format!(r#"{{"id":7,"op":"call","ref":"{}","method":"pay","args":[],"key":"k"}}"#, TARGET.0);
    socket.write_all((line + "\n").as_bytes()).await.unwrap();
    text.clear();
    socket.read_line(&mut text).await.unwrap();

    let answer: Value = serde_json::from_str(&text).unwrap();
    assert_eq!((&answer["id"], &answer["error"]["effect"]), (&json!(7), &json!("in_doubt")));
}

#[tokio::test]
async fn a_plain_http_request_waits_for_room_and_is_then_served() {
    let mut stage = Stage::new();
    stage.port.set_level(NO_ROOM);
    let paying = stage.http("POST URL/pay?key=k", "", b"[1]");
    while !stage.port.set_level(NO_ROOM) {
        tokio::task::yield_now().await;
    }

    stage.port.set_level(Some(Level { waiting: 0, room: 100 }));

    tokio::select! {
        key = stage.echo() => assert_eq!(key.as_deref(), Some("k")),
        response = paying => panic!("it got {}", response.unwrap().body),
    }
}

#[tokio::test]
async fn a_revocation_is_never_refused() {
    let mut stage = Stage::new();
    stage.port.set_level(NO_ROOM);

    let revoking = stage.client().connection().await.unwrap().send(&Request::Revoke(TARGET));
    assert!(matches!(stage.answer(Reply::Done).await, KernelRequest::Revoke(_)));
    revoking.await.unwrap();
    let revoking = stage.http("DELETE URL", "", b"");
    stage.answer(Reply::Done).await;
    assert_eq!(revoking.await.unwrap().status, 200);
}

#[tokio::test]
async fn a_flood_gets_the_room_and_shuts_out_no_one_even_while_its_calls_stay_open() {
    let mut stage = Stage::new();
    let level = Some(Level { waiting: 0, room: 100 });
    let connection = stage.client().connection().await.unwrap();
    let first = connection.send(&call("pay", None));
    stage.echo().await;
    first.await.unwrap();

    stage.port.set_level(level);
    let send = |method, key: u32| connection.send(&call(method, Some(key.to_string())));
    let mut flood = Vec::from_iter((0..2000).map(|key| send("pay", key)));
    let bystander = send("other", 2000);
    // Its share of the reserve shrinks as it is used.
    let passed = (100 + 1024) / 2;
    for refused in flood.split_off(passed) {
        assert_eq!(refused.await.unwrap_err().code, Code::Busy);
    }
    for _ in 0..passed {
        stage.request().await;
    }
    assert_eq!(stage.echo().await.as_deref(), Some("2000"));
    bystander.await.unwrap();

    // Those calls have left the door, and wait for a peer that is cut off.
    stage.port.set_level(level);
    let next = send("pay", 2001);
    assert_eq!(stage.echo().await.as_deref(), Some("2001"));
    next.await.unwrap();
}

#[tokio::test]
async fn a_call_that_was_refused_runs_under_its_key_once_the_overload_has_ended() {
    let mut stage = Stage::new();
    stage.port.set_level(NO_ROOM);
    let client = stage.client();
    let paying = tokio::spawn(async move { client.call_with_key::<(u8,)>(TARGET, "pay", &(1,), "k").await });
    while !stage.port.set_level(NO_ROOM) {
        tokio::task::yield_now().await;
    }

    stage.port.set_level(None);

    assert_eq!(stage.echo().await.as_deref(), Some("k"));
    assert_eq!(paying.await.unwrap().unwrap(), (1,));
}

use std::time::Duration;

use tempfile::TempDir;
use tokio::{io::AsyncWriteExt, net::TcpStream};
use vatkeep_abi::{Code, Effect, Rejection};
use vatkeep_api::MAX_REQUEST_BYTES;
use vatkeep_gateway::{BindError, Config, Gateway, Input, Role};
use vatkeep_kernel::{
    Refusal, Reply, Request, Shortage,
    admin::{Answer, Mode, Status},
};

use crate::stage::{Stage, TARGET, busy, config};

#[tokio::test]
async fn a_reference_in_a_result_is_a_url_at_the_host_that_was_asked() {
    let mut stage = Stage::new();
    let args = format!(r#"[{{"$ref":"{}"}}]"#, TARGET.0);
    let response = stage.http("POST URL/echo", "Idempotency-Key: k 1\r\n", args.as_bytes());
    assert_eq!(stage.echo().await.as_deref(), Some("k 1"));
    let url = TARGET.url(format!("http://{}", stage.address));
    assert_eq!(response.await.unwrap().body, format!("{{\"result\":[{{\"$ref\":\"{url}\"}}]}}\n"));
}

#[tokio::test]
async fn a_bad_request_never_reaches_the_kernel() {
    let stage = Stage::new();
    let long_key = format!("POST URL/m?key={}", "k".repeat(257));
    let huge = vec![b' '; 2 * MAX_REQUEST_BYTES];
    let cases: [(&str, &str, &[u8], &str); 17] = [
        ("POST URL/m", "", b"[1,", "400 BadRequest"),
        ("POST URL/m", "", b"[\"\xff\"]", "400 BadRequest"),
        ("POST URL/", "", b"", "400 BadRequest"),
        ("POST URL/m?kee=1", "", b"", "400 BadRequest"),
        ("POST URL/m?key=%ff", "", b"", "400 BadRequest"),
        ("POST URL/m?key=a", "Idempotency-Key: b\r\n", b"", "400 BadRequest"),
        ("POST URL/m?wait=1", "", b"", "400 BadRequest"),
        (&long_key, "", b"", "400 BadRequest"),
        ("POST URL/m", "", &huge, "413 TooLarge"),
        ("POST /v1/refs/guess/m", "", b"", "404 UnknownUrl"),
        ("GET /v2", "", b"", "404 NoSuchRoute"),
        ("GET URL/m", "", b"", "405 NoSuchRoute"),
        ("POST URL", "", b"[]", "405 NoSuchRoute"),
        ("DELETE /metrics", "", b"", "405 NoSuchRoute"),
        ("POST URL/m", "Content-Encoding: gzip\r\n", b"[]", "415 BadRequest"),
        ("POST URL/m", "Transfer-Encoding: gzip, chunked\r\n", b"0\r\n\r\n", "501 BadRequest"),
        ("POST URL/m", "Host: another\r\n", b"[]", "400 BadRequest"),
    ];
    for (line, headers, body, expected) in cases {
        // With a key, even a misspelt one, it may repeat a call that ran.
        let effect = if line.contains("?ke") { "in_doubt" } else { "did_not_run" };
        assert_eq!(
            stage.http(line, headers, body).await.unwrap().failure(),
            format!("{expected} {effect}"),
            "{line}"
        );
    }
    assert!(stage.is_untouched());
}

#[tokio::test]
async fn only_the_kernel_can_say_that_a_call_is_pending() {
    let mut stage = Stage::new();
    let response = stage.http("POST URL/m?key=k&wait=0", "", b"");
    let (call, _) = stage.request().await;
    let (look_up, Request::Outcome { wait: false, .. }) = stage.request().await else {
        panic!("expected a look-up")
    };
    tokio::time::sleep(Duration::from_millis(50)).await;
    assert!(!response.is_finished());

    stage.port.reply([(look_up, Reply::Pending)]);
    assert_eq!(response.await.unwrap().status, 202);
    assert!(matches!(stage.input().await, Input::Cancel(id) if id == call));
}

#[tokio::test]
async fn a_reused_key_is_not_mistaken_for_the_earlier_call_that_is_pending() {
    let mut stage = Stage::new();
    let response = stage.http("POST URL/m?key=k&wait=0", "", b"");
    let ((call, _), (look_up, _)) = (stage.request().await, stage.request().await);
    stage.port.reply([(call, Reply::Refused(Refusal::KeyReused)), (look_up, Reply::Pending)]);
    assert_eq!(response.await.unwrap().failure(), "409 KeyReused in_doubt");
}

#[tokio::test]
async fn after_a_restore_each_answer_about_a_key_names_it() {
    let mut stage = Stage::new();
    let restored =
        vatkeep_kernel::Restored { from: vatkeep_abi::Time(1000), at: vatkeep_abi::Time(9000), ago_ms: 0 };
    let null = || Reply::Outcome(Ok(vatkeep_kernel::ClientValue { body: vec![0xf6], refs: vec![] }));
    let lost = || Reply::Refused(Refusal::KeyMayBeLost { restored_s: 1, lost_s: 8 });
    for (restored, request, reply, is_named) in [
        (Some(restored), "POST URL/m?key=k", null(), true),
        (Some(restored), "GET URL?key=k", lost(), true),
        (Some(restored), "POST URL/m", null(), false),
        (None, "POST URL/m?key=k", null(), false),
    ] {
        stage.port.set_restored(restored);
        let response = stage.http(request, "", b"");
        stage.answer(reply).await;
        let body: serde_json::Value = serde_json::from_str(&response.await.unwrap().body).unwrap();

        let named = is_named.then(|| serde_json::json!({ "from": 1000, "at": 9000 }));
        assert_eq!(body.get("restored"), named.as_ref(), "{request}");
    }
}

#[tokio::test]
async fn a_failed_look_up_never_says_that_the_call_did_not_run() {
    let mut stage = Stage::new();
    let response = stage.http("GET URL?key=k", "", b"");
    stage.answer(Reply::Refused(Refusal::UnknownKey)).await;
    assert_eq!(response.await.unwrap().failure(), "404 UnknownKey in_doubt");

    stage.port.set_role(Role::Unavailable("recovering".into()));
    assert_eq!(stage.http("GET URL?key=k", "", b"").await.unwrap().failure(), "503 Unavailable in_doubt");
}

#[tokio::test]
async fn only_a_kernel_that_has_read_the_key_says_that_its_call_did_not_run() {
    let mut stage = Stage::new();
    for (refusal, expected) in [
        (busy(Shortage::DiskFull), "429 Busy did_not_run"),
        (busy(Shortage::OutboxFull), "429 OutboxFull did_not_run"),
        (busy(Shortage::QueueFull), "429 QueueFull did_not_run"),
        (Refusal::Evicted, "429 Busy in_doubt"),
        (Refusal::Unavailable("fenced".into()), "503 Unavailable in_doubt"),
        (Refusal::UrlRevoked, "410 UrlRevoked in_doubt"),
        (Refusal::UnknownUrl, "404 UnknownUrl in_doubt"),
    ] {
        let response = stage.http("POST URL/m?key=k", "", b"");
        stage.answer(Reply::Refused(refusal)).await;
        assert_eq!(response.await.unwrap().failure(), expected);
    }
    for role in [Role::Unavailable("starting".into()), Role::Follower { leader: None }] {
        stage.port.set_role(role);
        let keyed = stage.http("POST URL/m", "Idempotency-Key: k\r\n", b"").await.unwrap();
        assert_eq!(keyed.failure(), "503 Unavailable in_doubt");
        assert_eq!(stage.http("POST URL/m", "", b"").await.unwrap().failure(), "503 Unavailable did_not_run");
    }
}

#[tokio::test]
async fn backpressure_is_429_only_for_a_call_that_did_not_run() {
    let mut stage = Stage::new();
    for (line, effect, expected) in [
        ("POST URL/m", Effect::DidNotRun, "429 OutboxFull did_not_run"),
        ("POST URL/m", Effect::Ran, "422 OutboxFull ran"),
        ("GET URL?key=k", Effect::DidNotRun, "429 OutboxFull did_not_run"),
        ("GET URL", Effect::DidNotRun, "422 OutboxFull did_not_run"),
    ] {
        let response = stage.http(line, "", b"");
        stage.answer(Reply::Outcome(Err(Rejection::new(Code::OutboxFull, effect, "full")))).await;
        assert_eq!(response.await.unwrap().failure(), expected);
    }
}

#[tokio::test]
async fn a_deposed_leader_fails_open_calls_as_in_doubt_and_redirects_new_ones() {
    let (mut old, new) = (Stage::new(), Stage::new());
    let open = old.http("POST URL/m", "", b"");
    old.request().await;
    old.follow(&new);
    assert_eq!(open.await.unwrap().failure(), "503 Interrupted in_doubt");

    let response = old.http("POST URL/m?key=k", "", b"").await.unwrap();
    assert_eq!(response.failure(), "307 NotLeader in_doubt");
    assert!(
        response
            .head
            .contains(&format!("location: {}/m?key=k", TARGET.url(format!("http://{}", new.address))))
    );
    assert!(old.is_untouched());
}

#[tokio::test]
async fn a_client_that_hangs_up_has_its_request_cancelled() {
    let mut stage = Stage::new();
    let response = stage.http("POST URL/m", "", b"");
    let (call, _) = stage.request().await;
    response.abort();
    assert!(matches!(stage.input().await, Input::Cancel(id) if id == call));
}

#[tokio::test]
async fn a_client_that_stalls_at_any_step_gives_up_its_place() {
    let call = format!("POST {}/m HTTP/1.1\r\nContent-Length:", TARGET.url(""));
    for sent in ["", "POST /v1/re", "GET /health/live HTTP/1.1\r\n\r\n", &format!("{call} 9\r\n\r\n[")] {
        let mut stage = Stage::new();
        let mut stalled = TcpStream::connect(stage.address).await.unwrap();
        stalled.write_all(sent.as_bytes()).await.unwrap();
        stage.wait_for_a_free_place().await;
    }
}

#[tokio::test]
async fn a_fenced_kernel_is_live_and_not_ready() {
    let mut stage = Stage::new();
    assert_eq!(stage.http("GET /health/live", "", b"").await.unwrap().status, 200);
    for (mode, expected) in [(Mode::Running, 200), (Mode::Fenced { by: Default::default() }, 503)] {
        let response = stage.http("GET /health/ready", "", b"");
        stage
            .answer(Reply::Admin(Ok(Answer::Status(Status { mode, ..Status::default() }.into())).into()))
            .await;
        assert_eq!(response.await.unwrap().status, expected);
    }
}

/// Without TLS, copies on different machines all have the same loopback address.
#[tokio::test]
async fn a_follower_never_redirects_a_client_to_itself() {
    let stage = Stage::new();
    let call = format!("POST /v1/refs/{}/pay", TARGET.0);
    stage.port.set_role(Role::Follower { leader: Some(format!("http://{}", stage.address)) });
    let answer = stage.http(&call, "", b"").await.unwrap();
    assert_eq!(answer.status, 503);
    assert!(answer.body.contains("did_not_run") && answer.body.contains("client_tls"), "{}", answer.body);

    stage.port.set_role(Role::Follower { leader: Some("http://127.0.0.1:1".into()) });
    assert_eq!(stage.http(&call, "", b"").await.unwrap().status, 307);
}

#[tokio::test]
async fn a_copy_with_no_kernel_can_still_be_scraped() {
    let stage = Stage::new();
    stage.port.set_role(Role::Follower { leader: None });
    let text = stage.http("GET /metrics", "", b"").await.unwrap().body;
    assert!(text.contains("\nvatkeep_ready 0\n"));
    assert!(text.contains(r#"vatkeep_odd{name="a\"b\\c\nd"} 1"#));
}

#[test]
fn without_tls_the_port_opens_only_on_loopback() {
    let directory = TempDir::new().unwrap();
    let config = Config { listen: ([0, 0, 0, 0], 0).into(), ..config(&directory) };
    assert!(matches!(Gateway::bind(config), Err(BindError::NeedsTls(_))));
}

#[test]
fn the_openapi_description_lists_every_code_that_the_port_can_send() {
    use vatkeep_api::Code;
    let description =
        std::fs::read_to_string(concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/openapi.yaml")).unwrap();
    for code in Code::ALL {
        let never_sent = matches!(code, Code::TimedOut | Code::AdminRefused | Code::Unknown);
        assert_eq!(description.contains(&format!("- {code}\n")), !never_sent, "{code}");
    }
}

#[tokio::test]
async fn balancers_and_proxies_may_ask_in_any_way_that_http_allows() {
    let mut stage = Stage::new();
    assert_eq!(stage.http("OPTIONS /health/live", "", b"").await.unwrap().status, 200);
    assert!(stage.http("GET URL/m", "", b"").await.unwrap().head.contains("allow: POST\r\n"));

    let head = stage.http("HEAD URL?key=k", "", b"");
    let (id, Request::Outcome { .. }) = stage.request().await else { panic!("expected a look-up") };
    stage.port.reply([(id, Reply::Pending)]);
    assert_eq!(head.await.unwrap().status, 202);

    let args = format!(r#"[{{"$ref":"{}"}}]"#, TARGET.0);
    let absolute = stage.http("POST http://pay.example:81URL/echo", "", args.as_bytes());
    stage.echo().await;
    assert!(absolute.await.unwrap().body.contains("http://pay.example:81/v1/refs/"));

    for (version, offer, status) in
        [("1.1", "h2c, Vatkeep-Stream/1", "101"), ("1.0", "vatkeep-stream/1", "400")]
    {
        let (mut socket, mut line) = (TcpStream::connect(stage.address).await.unwrap(), [0; 12]);
        let request =
            format!("GET /v1/stream HTTP/{version}\r\nConnection: upgrade\r\nUpgrade: {offer}\r\n\r\n");
        socket.write_all(request.as_bytes()).await.unwrap();
        tokio::io::AsyncReadExt::read_exact(&mut socket, &mut line).await.unwrap();
        assert_eq!(str::from_utf8(&line[9..]), Ok(status));
    }
}

use std::sync::Arc;

use rustls::pki_types::PrivateKeyDer;
use serde_json::Value;
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    net::TcpStream,
};
use vatkeep_api::{MAX_REQUEST_BYTES, transcode::arguments};
use vatkeep_client::{Bytes, Client, Effect, Json, Options, Request, Trust};
use vatkeep_gateway::Input;
use vatkeep_kernel::{Reply, Request as KernelRequest};

use crate::stage::{Stage, TARGET};

fn call(args: &impl serde::Serialize) -> Request {
    Request::call(TARGET, "m", Json::of(args).unwrap(), None)
}

struct Raw(BufReader<TcpStream>);

impl Raw {
    async fn open(stage: &Stage) -> Self {
        Self::open_with(stage, "").await
    }

    async fn open_with(stage: &Stage, headers: &str) -> Self {
        let mut raw = Self(BufReader::new(TcpStream::connect(stage.address).await.unwrap()));
        raw.send("GET /v1/stream HTTP/1.1\r\nConnection: upgrade\r\nUpgrade: vatkeep-stream/1\r\n").await;
        raw.send(&format!("{headers}\r\n")).await;
        while raw.line().await != "\r\n" {}
        raw
    }

    async fn send(&mut self, text: &str) {
        self.0.write_all(text.replace("TOKEN", &TARGET.0.to_string()).as_bytes()).await.unwrap();
    }

    async fn line(&mut self) -> String {
        let mut line = String::new();
        self.0.read_line(&mut line).await.unwrap();
        line
    }

    /// The next answer's ID and error code.
    async fn failure(&mut self) -> String {
        let answer: Value = serde_json::from_str(&self.line().await).unwrap();
        format!("{} {}", answer["id"], answer["error"]["code"].as_str().unwrap())
    }
}

#[tokio::test]
async fn calls_arrive_in_order_and_each_gets_its_own_answer_in_any_order() {
    let mut stage = Stage::new();
    let connection = stage.client().connection().await.unwrap();
    let answers: Vec<_> =
        (0..5000u128).map(|number| connection.send(&call(&(u128::MAX - number,)))).collect();
    let mut replies = Vec::new();
    for number in 0..5000 {
        let (id, KernelRequest::Call { args, .. }) = stage.request().await else { panic!("expected a call") };
        assert_eq!(args.body.last_chunk(), Some(&(u16::MAX - number).to_be_bytes()));
        replies.push((id, Reply::Outcome(Ok(args))));
    }
    stage.port.reply(replies.into_iter().rev());
    for (number, answer) in (0..).zip(answers) {
        assert_eq!(answer.await.unwrap().decode::<(u128,)>().unwrap().0, u128::MAX - number);
    }
}

#[tokio::test]
async fn the_kernel_is_told_which_repeats_are_older_than_its_restore() {
    let mut stage = Stage::new();
    let (from, at) = (vatkeep_abi::Time(1000), vatkeep_abi::Time(9000));
    let restored = Some(vatkeep_kernel::Restored { from, at, ago_ms: 600_000 });
    let mut raw = Raw::open(&stage).await;
    // Over HTTP, a request may have been on its way for a while.
    let cases = [
        (None, 700_000, false, false),
        (restored, 700_000, true, true),
        (restored, 591_000, false, true),
        (restored, 500_000, false, false),
    ];
    for (id, (restored, age_ms, on_stream, over_http)) in cases.into_iter().enumerate() {
        stage.port.set_restored(restored);
        let line =
            format!(r#"{{"id":{id},"op":"call","ref":"TOKEN","method":"m","key":"k","age_ms":{age_ms}}}"#);
        raw.send(&(line + "\n")).await;
        let (_, request) = stage.request().await;
        assert!(
            matches!(request, KernelRequest::Call { predates_restore, .. } if predates_restore == on_stream)
        );

        let response = stage.http("POST URL/m?key=k", &format!("Vatkeep-Age: {age_ms}\r\n"), b"");
        let (id, request) = stage.request().await;
        assert!(
            matches!(request, KernelRequest::Call { predates_restore, .. } if predates_restore == over_http)
        );
        stage.port.reply([(id, Reply::Refused(vatkeep_kernel::Refusal::KeyLost))]);
        assert!(response.await.unwrap().body.contains(r#""code":"KeyLost","effect":"in_doubt""#));
    }
}

#[tokio::test]
async fn a_bad_line_with_an_id_fails_alone_and_one_without_ends_the_stream() {
    let stage = Stage::new();
    let mut raw = Raw::open(&stage).await;
    raw.send("{\"id\":1,\"op\":\"call\",\"ref\":\"TOKEN\",\"method\":\"m\",\"kee\":\"k\"}\r\n\r\n").await;
    assert_eq!(raw.failure().await, "1 BadRequest");
    let deep = "[".repeat(100_000) + &"]".repeat(100_000);
    raw.send(&format!("{{\"id\":2,\"op\":\"call\",\"ref\":\"TOKEN\",\"method\":\"m\",\"args\":{deep}}}\n"))
        .await;
    assert_eq!(raw.failure().await, "2 TooDeep");
    raw.send("{\"id\":3,\n").await;
    assert_eq!(raw.failure().await, "null BadRequest");
    assert_eq!(raw.line().await, "");
    assert!(stage.is_untouched());
}

#[tokio::test]
async fn the_repeat_of_an_open_line_is_in_doubt() {
    let stage = Stage::new();
    let mut raw = Raw::open(&stage).await;
    raw.send(&"{\"id\":1,\"op\":\"call\",\"ref\":\"TOKEN\",\"method\":\"m\",\"key\":\"k\"}\n".repeat(2))
        .await;
    let answer: Value = serde_json::from_str(&raw.line().await).unwrap();
    assert_eq!(answer["error"]["effect"], "in_doubt");
}

#[tokio::test]
async fn a_line_that_never_ends_is_cut_off_at_the_limit() {
    let mut raw = Raw::open(&Stage::new()).await;
    raw.send(&" ".repeat(2 * MAX_REQUEST_BYTES)).await;
    assert_eq!(raw.failure().await, "null TooLarge");
}

#[tokio::test]
async fn an_id_used_again_after_a_cancel_never_gets_the_old_reply() {
    let mut stage = Stage::new();
    let mut raw = Raw::open(&stage).await;
    let look_up = "{\"id\":1,\"op\":\"outcome\",\"ref\":\"TOKEN\"}\n";
    raw.send(&format!("{look_up}{{\"id\":1,\"op\":\"cancel\"}}\n{look_up}")).await;
    let (old, _) = stage.request().await;
    assert!(matches!(stage.input().await, Input::Cancel(id) if id == old));
    stage.port.reply([(old, Reply::Done)]);
    stage.answer(Reply::Pending).await;
    assert_eq!(raw.line().await, "{\"id\":1,\"pending\":true}\n");
}

#[tokio::test]
async fn however_many_requests_are_open_only_the_kernel_refuses_one() {
    let mut stage = Stage::with(|config| config.limits.open_requests = 2);
    let connection = stage.client().connection().await.unwrap();
    let [_first, _second, third] = [1, 2, 3].map(|number| connection.send(&call(&(number,))));
    stage.request().await;
    stage.request().await;
    stage.echo().await;
    assert_eq!(third.await.unwrap().decode::<(u8,)>(), Ok((3,)));
}

#[tokio::test]
async fn a_kernel_that_takes_nothing_is_handed_only_a_bounded_backlog() {
    let mut stage = Stage::with(|config| config.limits.untaken_bytes = 1 << 20);
    let connection = stage.client().connection().await.unwrap();
    let answers = [(); 5].map(|()| connection.send(&call(&("x".repeat(600_000),))));
    tokio::time::sleep(std::time::Duration::from_millis(200)).await;
    assert!(stage.untaken_batches() <= 2);
    for answer in answers {
        stage.echo().await;
        answer.await.unwrap();
    }
}

#[tokio::test]
async fn results_past_the_memory_limit_are_dropped_as_in_doubt() {
    let mut stage = Stage::with(|config| config.limits.reply_bytes = 1000);
    let connection = stage.client().connection().await.unwrap();
    let request = call(&(Bytes(vec![0; 2000]),));
    let [first, second] = [(); 2].map(|()| connection.send(&request));
    let replies = [stage.request().await, stage.request().await].map(|(id, request)| match request {
        KernelRequest::Call { args, .. } => (id, Reply::Outcome(Ok(args))),
        _ => panic!("expected a call"),
    });
    stage.port.reply(replies);
    first.await.unwrap();
    assert_eq!(second.await.unwrap_err().effect, Effect::InDoubt);

    let third = connection.send(&request);
    stage.echo().await;
    third.await.unwrap();
}

#[tokio::test]
async fn a_stream_that_reads_no_answers_is_closed() {
    let mut stage = Stage::new();
    let mut raw = Raw::open(&stage).await;
    let result = arguments(&format!("[\"{}\"]", "x".repeat(1 << 20))).unwrap();
    raw.send(
        &(0..50)
            .map(|id| format!("{{\"id\":{id},\"op\":\"outcome\",\"ref\":\"TOKEN\"}}\n"))
            .collect::<String>(),
    )
    .await;
    for _ in 0..50 {
        stage.answer(Reply::Outcome(Ok(result.clone()))).await;
    }
    stage.wait_for_a_free_place().await;
}

#[tokio::test]
async fn more_large_requests_than_are_read_at_once_all_arrive() {
    let mut stage = Stage::with(|config| config.limits.large_requests = 1);
    let payload = (Bytes(vec![7; 1 << 20]),);
    let calls = [(); 4].map(|()| {
        let (client, payload) = (stage.client(), payload.clone());
        tokio::spawn(async move { client.call::<(Bytes,)>(TARGET, "m", &payload).await })
    });
    for _ in 0..4 {
        stage.echo().await;
    }
    for call in calls {
        assert!(call.await.unwrap().unwrap() == payload);
    }
}

#[tokio::test]
async fn no_arguments_and_arguments_on_several_lines_both_work() {
    let mut stage = Stage::new();
    let client = stage.client();
    let (none, _) = tokio::join!(client.call::<Json>(TARGET, "m", &()), stage.echo());
    assert_eq!(none.unwrap().as_str(), "[]");
    let lines: Json = "[\r\n \"a\\nb\"\r\n]".parse().unwrap();
    let (text, _) = tokio::join!(client.call::<(String,)>(TARGET, "m", &lines), stage.echo());
    assert_eq!(text.unwrap().0, "a\nb");
}

#[tokio::test]
async fn under_tls_a_client_speaks_only_to_a_certificate_that_it_trusts() {
    let [ours, other] = [(); 2].map(|()| rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap());
    #[allow(deprecated, reason = "ring has no post-quantum key exchange")]
    let tls = rustls::ServerConfig::builder_with_provider(rustls::crypto::ring::default_provider().into());
    let key = PrivateKeyDer::Pkcs8(ours.signing_key.serialize_der().into());
    let tls = tls.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let tls = tls.with_single_cert(vec![ours.cert.der().clone()], key).unwrap();
    let mut stage = Stage::with(|config| config.tls = Some(Arc::new(tls)));
    let [trusting, doubting] = [ours, other].map(|authority| {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, authority.cert.pem()).unwrap();
        let options =
            Options { trust: Some(Trust::from_pem_file(file.path()).unwrap()), ..Options::default() };
        Client::with_options(&[format!("https://{}", stage.address).parse().unwrap()], options)
    });

    assert_eq!(doubting.call::<Json>(TARGET, "m", &()).await.unwrap_err().effect, Effect::DidNotRun);
    let payload = ("x".repeat(1 << 20),);
    let (echoed, _) = tokio::join!(trusting.call::<(String,)>(TARGET, "m", &payload), stage.echo());
    assert!(echoed.unwrap() == payload);
}

#[tokio::test]
async fn look_ups_share_a_line_with_payments_only_where_their_order_is_promised() {
    let mut stage = Stage::new();
    let (mut lines, mut streams) = (Vec::new(), Vec::new());
    for request in ["POST URL/settle", "POST URL/settle", "POST URL/status", "GET URL?key=k"] {
        stage.http(request, "", b"");
        lines.push(stage.line().await);
    }
    for headers in ["", "Vatkeep-Order: method\r\n"] {
        let stream = streams.push_mut(Raw::open_with(&stage, headers).await);
        let [settle, status] = ["settle", "status"].map(|method| format!(r#""call","method":"{method}""#));
        for (id, op) in [&settle, &settle, &status, r#""outcome","key":"k""#].into_iter().enumerate() {
            stream.send(&format!("{{\"id\":{id},\"ref\":\"TOKEN\",\"op\":{op}}}\n")).await;
            lines.push(stage.line().await);
        }
    }
    let firsts = lines.iter().map(|line| lines.iter().position(|other| other == line).unwrap());
    assert_eq!(Vec::from_iter(firsts), [0, 0, 2, 3, 4, 4, 4, 7, 8, 8, 10, 11]);
}

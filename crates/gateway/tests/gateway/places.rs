//! Connections that have shown no authority, or do nothing, shut no one out.

use std::time::Duration;

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::timeout,
};
use vatkeep_api::transcode::arguments;
use vatkeep_client::{Bytes, Connection, Json, Request};
use vatkeep_kernel::Reply;

use crate::stage::{Stage, TARGET};

const UPGRADE: &str = "GET /v1/stream HTTP/1.1\r\nConnection: upgrade\r\nUpgrade: vatkeep-stream/1\r\n\r\n";

async fn stranger(stage: &Stage, says: &str) -> TcpStream {
    let mut socket = TcpStream::connect(stage.address).await.unwrap();
    socket.write_all(says.as_bytes()).await.unwrap();
    if says == UPGRADE {
        assert!(socket.read(&mut [0; 1024]).await.unwrap() > 0);
    }
    socket
}

fn call() -> Request {
    Request::call(TARGET, "m", Json::of(&()).unwrap(), None)
}

async fn used_connection(stage: &mut Stage) -> Connection {
    let connection = stage.client().connection().await.unwrap();
    let answer = connection.send(&call());
    stage.echo().await;
    answer.await.unwrap();
    connection
}

#[tokio::test]
async fn strangers_displace_only_each_other() {
    let mut stage = Stage::with(|config| config.limits.connections = 8);
    let story = async {
        let idle_client = used_connection(&mut stage).await;
        let mut strangers = Vec::new();
        for says in [UPGRADE, "", "POST /v1/re"].repeat(20) {
            strangers.push(stranger(&stage, says).await);
        }

        assert_eq!(stage.http("GET /health/live", "", b"").await.unwrap().status, 200);
        used_connection(&mut stage).await;
        assert!(!idle_client.is_closed());
        for mut socket in strangers.drain(..54) {
            assert!(matches!(socket.read(&mut [0]).await, Ok(0) | Err(_)));
        }
    };
    timeout(Duration::from_secs(20), story).await.expect("a client was shut out, or a stranger kept");
}

#[tokio::test]
async fn clients_that_wait_are_evicted_at_a_bounded_rate() {
    let mut stage = Stage::with(|config| config.limits.connections = 8);
    let post = format!("POST {}/m HTTP/1.1\r\nContent-Length: 0\r\n\r\n", TARGET.url(""));
    let (began, mut clients) = (std::time::Instant::now(), Vec::new());

    for _ in 0..8 + 250 {
        clients.push(stranger(&stage, &post).await);
        while !matches!(stage.input().await, vatkeep_gateway::Input::Request(..)) {}
    }

    assert!(began.elapsed() > Duration::from_millis(450), "over 500 a second were evicted");
}

#[tokio::test]
async fn an_idle_client_is_evicted_before_one_that_waits() {
    let mut stage = Stage::with(|config| config.limits.connections = 2);
    let waiting = stage.http("POST URL/m", "", b"");
    let (id, _) = stage.request().await;
    let idle = used_connection(&mut stage).await;

    used_connection(&mut stage).await;
    assert!(idle.send(&call()).await.is_err());
    stage.port.reply([(id, Reply::Done)]);
    assert_eq!(waiting.await.unwrap().status, 200);
}

#[tokio::test]
async fn strangers_cannot_keep_a_large_request_from_being_read() {
    let mut stage = Stage::with(|config| config.limits.large_requests = 1);
    let unending = "x".repeat(100_000);
    let head = format!("POST /v1/refs/{}/m HTTP/1.1\r\nContent-Length: 200000\r\n\r\n", "0".repeat(32));
    let _by_http = stranger(&stage, &(head + &unending)).await;
    let mut by_stream = stranger(&stage, UPGRADE).await;
    by_stream.write_all(unending.as_bytes()).await.unwrap();
    tokio::time::sleep(Duration::from_millis(50)).await;

    let (client, payload) = (stage.client(), (Bytes(vec![7; 1 << 20]),));
    let calls = async {
        tokio::join!(client.call::<(Bytes,)>(TARGET, "m", &payload), stage.echo()).0.unwrap();
        let response = stage.http("POST URL/m", "", format!("[\"{unending}\"]").as_bytes());
        stage.echo().await;
        response.await.unwrap().status
    };
    assert_eq!(timeout(Duration::from_secs(20), calls).await, Ok(200));
}

#[tokio::test]
async fn a_stranger_has_few_requests_open_at_once() {
    let mut stage = Stage::new();
    let mut socket = stranger(&stage, UPGRADE).await;
    let line = |id| format!("{{\"id\":{id},\"op\":\"pin\",\"ref\":\"{}\"}}\n", "0".repeat(32));
    socket.write_all((0..1000).map(line).collect::<String>().as_bytes()).await.unwrap();
    let mut open = 0;
    while open == 0 || timeout(Duration::from_millis(100), stage.request()).await.is_ok() {
        open += 1;
    }
    assert!(open < 200, "{open}");
}

#[tokio::test]
async fn a_stranger_that_reads_no_answers_gives_way_before_the_limit() {
    let mut stage = Stage::with(|config| config.limits.open_requests = 50);
    let mut socket = stranger(&stage, UPGRADE).await;
    let line = |id| format!("{{\"id\":{id},\"op\":\"outcome\",\"ref\":\"{}\"}}\n", "0".repeat(32));
    socket.write_all((0..50).map(line).collect::<String>().as_bytes()).await.unwrap();
    let result = arguments(&format!("[\"{}\"]", "x".repeat(1 << 20))).unwrap();
    let mut replies = Vec::new();
    for _ in 0..50 {
        replies.push((stage.request().await.0, Reply::Outcome(Ok(result.clone()))));
    }
    stage.port.reply(replies);
    drop(timeout(Duration::from_secs(20), socket.read_to_end(&mut Vec::new())).await.expect("it was kept"));
}

async fn is_served(socket: &mut TcpStream) -> bool {
    let mut answer = [0; 12];
    socket.write_all(b"GET /health/live HTTP/1.1\r\n\r\n").await.is_ok()
        && socket.read_exact(&mut answer).await.is_ok()
        && answer.ends_with(b"200")
}

#[tokio::test]
async fn no_one_is_evicted_while_a_place_is_free() {
    let stage = Stage::with(|config| config.limits.connections = 16);
    let mut strangers = Vec::new();
    for _ in 0..16 {
        strangers.push(stranger(&stage, "").await);
    }
    for socket in strangers.iter_mut().rev() {
        assert!(is_served(socket).await);
    }
}

async fn from_elsewhere(stage: &Stage, host: u8) -> TcpStream {
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, host], 0).into()).unwrap();
    socket.connect(stage.address).await.unwrap()
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn the_address_that_holds_most_gives_up_a_place() {
    let stage = Stage::with(|config| config.limits.connections = 8);
    let mut slow = from_elsewhere(&stage, 2).await;
    let mut flood = Vec::new();
    for _ in 0..40 {
        flood.push(stranger(&stage, "").await);
    }
    assert!(is_served(flood.last_mut().unwrap()).await);
    assert!(is_served(&mut slow).await);
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn strangers_at_many_addresses_do_not_displace_newcomers_at_one() {
    let stage = Stage::with(|config| config.limits.connections = 16);
    let mut sockets = Vec::new();
    for host in (10..26).chain([2, 2, 2, 30]) {
        sockets.push(from_elsewhere(&stage, host).await);
    }
    for socket in sockets.iter_mut().rev().take(4) {
        assert!(is_served(socket).await);
    }
}

fn post(length: usize, body: &str) -> String {
    format!("POST {}/m HTTP/1.1\r\nContent-Length: {length}\r\n\r\n{body}", TARGET.url(""))
}

#[tokio::test]
async fn stalled_uploads_do_not_hold_up_another() {
    // The small ones leave room. The large ones take it all, and are ended.
    for (count, bytes) in [(8, 70_000), (3, 4_000_000)] {
        let mut stage = Stage::with(|config| config.limits.large_requests = 1);
        let mut stalled = tokio::task::JoinSet::new();
        for _ in 0..count {
            let mut socket = stranger(&stage, "").await;
            stalled.spawn(async move {
                drop(socket.write_all(post(4_100_000, &"x".repeat(bytes)).as_bytes()).await);
                std::future::pending::<()>().await
            });
        }
        tokio::time::sleep(Duration::from_millis(200)).await;

        let response = stage.http("POST URL/m", "", format!("[\"{}\"]", "x".repeat(1 << 20)).as_bytes());
        timeout(Duration::from_secs(20), stage.echo()).await.expect("it was held up");
        assert_eq!(response.await.unwrap().status, 200);
    }
}

#[tokio::test]
async fn a_stranger_does_not_hold_up_a_long_line_whose_ref_comes_last() {
    let mut stage = Stage::new();
    let start = format!("{{\"args\":[\"{}", "x".repeat(200_000));
    let mut stalled = stranger(&stage, UPGRADE).await;
    stalled.write_all(start.as_bytes()).await.unwrap();
    tokio::time::sleep(Duration::from_millis(50)).await;

    let mut socket = stranger(&stage, UPGRADE).await;
    let line = format!("{start}\"],\"id\":1,\"method\":\"m\",\"op\":\"call\",\"ref\":\"{}\"}}\n", TARGET.0);
    let call = async { tokio::join!(socket.write_all(line.as_bytes()), stage.echo()) };
    timeout(Duration::from_secs(20), call).await.expect("it was held up").0.unwrap();
}

#[tokio::test]
async fn a_call_that_came_whole_runs_though_its_client_hangs_up() {
    let mut stage = Stage::new();
    drop(stranger(&stage, &post(100, "[\"cut short\"]")).await);
    for body in [String::new(), format!("[\"{}\"]", "x".repeat(200_000))].iter().cycle().take(20) {
        drop(stranger(&stage, &post(body.len(), body)).await);
        let (id, call) = timeout(Duration::from_secs(20), stage.request()).await.expect("it was dropped");
        let vatkeep_kernel::Request::Call { args, .. } = call else { panic!("expected a call") };
        assert_eq!(args.body.len(), if body.is_empty() { 1 } else { 200_006 });
        assert!(matches!(stage.input().await, vatkeep_gateway::Input::Cancel(gone) if gone == id));
    }
}

#[tokio::test]
async fn unfinished_requests_past_their_memory_are_ended_and_hold_up_no_other() {
    for head in [post(200_000, ""), UPGRADE.to_owned()] {
        let mut stage = Stage::with(|config| config.limits.unfinished_bytes = 1 << 20);
        let (ended, mut have_ended) = tokio::sync::mpsc::unbounded_channel();
        for _ in 0..30 {
            let (mut socket, ended) = (stranger(&stage, &head).await, ended.clone());
            socket.write_all(&[b' '; 60_000]).await.unwrap();
            tokio::spawn(async move { ended.send(socket.read(&mut [0]).await) });
        }
        for _ in 0..25 {
            let read = timeout(Duration::from_secs(20), have_ended.recv()).await.expect("it is kept");
            assert!(matches!(read, Some(Ok(0) | Err(_))));
        }

        let response = stage.http("POST URL/m", "", format!("[\"{}\"]", "x".repeat(1 << 20)).as_bytes());
        stage.echo().await;
        assert_eq!(response.await.unwrap().status, 200);
    }
}

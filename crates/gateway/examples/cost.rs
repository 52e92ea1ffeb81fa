//! What the gateway alone costs for each call of a two-leg settlement, in front of a backend that answers at once.
//! Linux only: `cargo run --release -p vatkeep-gateway --example cost`.

use std::{collections::VecDeque, net::SocketAddr, sync::Arc, time::Instant};

use serde_json::json;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    runtime::{Builder, Handle},
    task::JoinSet,
};
use vatkeep_client::{Bytes, Client, Json, Ref, Request, new_key};
use vatkeep_gateway::{
    Backend, Batch, BoxFuture, Config, Gateway, Input, Limits, Metrics, Port, Role,
    node::{NodeAnswer, NodeCommand},
};
use vatkeep_kernel::{ClientValue, Reply, admin::AdminError};
use vatkeep_wire::Token;

const TARGET: Ref = Ref(Token([1; 16]));

struct AtOnce(Port);

impl Backend for AtOnce {
    fn submit(&self, batch: Batch) {
        let body = b"\xa3\x62id\x6ainvoice-17\x67outcome\x69committed\x67applied\xf5";
        self.0.reply(batch.into_iter().filter_map(|input| match input {
            Input::Request(id, _) => {
                Some((id, Reply::Outcome(Ok(ClientValue { body: body.into(), refs: Vec::new() }))))
            }
            Input::Cancel(_) => None,
        }));
    }

    fn knows_any(&self, _: Vec<Token>) -> BoxFuture<bool> {
        Box::pin(async { true })
    }

    fn hindrance(&self, _: bool) -> BoxFuture<Option<String>> {
        Box::pin(async { None })
    }

    fn admin(&self, _: NodeCommand) -> BoxFuture<Result<NodeAnswer, AdminError>> {
        Box::pin(async { Ok(NodeAnswer::Done) })
    }

    fn sign(&self, _: serde_json::Value) -> BoxFuture<String> {
        unreachable!("nothing here asks for a proof")
    }

    fn metrics(&self, _: &mut Metrics) {}
}

fn thread_cpu_us() -> f64 {
    let text = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap();
    text.split(' ').next().unwrap().parse::<f64>().unwrap() / 1000.0
}

fn serve(runtime: &Handle, directory: &tempfile::TempDir) -> SocketAddr {
    let gateway = Gateway::bind(Config {
        listen: ([127, 0, 0, 1], 0).into(),
        admin_socket: directory.path().join("admin.sock"),
        tls: None,
        limits: Limits::default(),
    });
    let gateway = gateway.unwrap();
    let (address, port) = (gateway.address(), gateway.port());
    port.set_role(Role::Serving);
    runtime.spawn(gateway.serve(Arc::new(AtOnce(port))));
    address
}

async fn measure(server: &Handle, name: &str, calls: usize, work: impl Future<Output = ()>) {
    let server_cpu_us = || server.spawn(async { thread_cpu_us() });
    let before = (server_cpu_us().await.unwrap(), thread_cpu_us(), Instant::now());
    work.await;
    let rate = calls as f64 / before.2.elapsed().as_secs_f64();
    let gateway = (server_cpu_us().await.unwrap() - before.0) / calls as f64;
    let client = (thread_cpu_us() - before.1) / calls as f64;
    println!("{name:26} {gateway:8.2} µs gateway {client:8.2} µs client {rate:9.0} a second");
}

async fn stream(address: SocketAddr, args: &Json, calls: usize, window: usize) {
    let connection = Client::new(&[address.into()]).connection().await.unwrap();
    let send = || connection.send(&Request::call(TARGET, "settle", args.clone(), Some(new_key())));
    let mut open = VecDeque::<vatkeep_client::Answer>::new();
    for sent in 0..calls + window {
        if sent >= window {
            open.pop_front().unwrap().await.unwrap();
        }
        if sent < calls {
            open.push_back(send());
        }
    }
}

async fn http(address: SocketAddr, args: Json, calls: usize) {
    let mut socket = TcpStream::connect(address).await.unwrap();
    let (path, length) = (TARGET.url(""), args.as_str().len());
    for _ in 0..calls {
        let head = format!("Host: {address}\r\nIdempotency-Key: {}\r\nContent-Length: {length}", new_key());
        socket
            .write_all(format!("POST {path}/settle HTTP/1.1\r\n{head}\r\n\r\n{args}").as_bytes())
            .await
            .unwrap();
        let mut response = Vec::with_capacity(512);
        while !response.ends_with(b"}\n") {
            assert_ne!(socket.read_buf(&mut response).await.unwrap(), 0);
        }
        assert!(response.starts_with(b"HTTP/1.1 200"));
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let runtime = Builder::new_current_thread().enable_all().build().unwrap();
    let server = runtime.handle().clone();
    std::thread::spawn(move || runtime.block_on(std::future::pending::<()>()));
    let directory = tempfile::TempDir::new().unwrap();
    let open = serve(&server, &directory);

    let leg =
        |amount| json!({"ledger": TARGET, "account": 417, "amount": amount, "memo": Bytes(vec![7; 128])});
    let settlement = json!({"id": "invoice-17", "legs": [leg(-250), leg(250)], "timeout_ms": 10_000, "note": Bytes(vec![7; 64])});
    let args = Json::of(&[settlement]).unwrap();
    println!("{} bytes of arguments", args.as_str().len());
    for (window, calls) in [(1, 30_000), (16, 200_000), (1024, 500_000)] {
        measure(&server, &format!("stream, {window} at a time"), calls, stream(open, &args, calls, window))
            .await;
    }
    let connections: JoinSet<_> = (0..64).map(|_| http(open, args.clone(), 1000)).collect();
    measure(&server, "HTTP, 64 connections", 64_000, async { drop(connections.join_all().await) }).await;
    let large = Json::of(&[Bytes(vec![7; 1 << 20])]).unwrap();
    measure(&server, "stream, 1 MiB of bytes", 300, stream(open, &large, 300, 4)).await;
    let many = Json::of(&[vec![TARGET; 10_000]]).unwrap();
    measure(&server, "stream, 10,000 references", 300, stream(open, &many, 300, 4)).await;
}

//! A network in which every kernel runs one probe.

use std::time::{Duration, Instant};

use serde::{Serialize, de::DeserializeOwned};
use serde_json::Value;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};
use vatkeep_client::{Code, Effect, Json, Ref};
use vatkeep_kernel::admin::RowCounts;
pub use vatkeep_local::Object;
use vatkeep_local::{Network, Options, Program};

/// Only a stuck test waits this long.
const PATIENCE: Duration = Duration::from_secs(90);

pub struct World {
    pub network: Network,
    pub probes: Vec<Object>,
}

/// Calls whose answers a test is sure of.
pub trait Probe {
    async fn answer<R: DeserializeOwned>(&self, method: &str, args: impl Serialize) -> R;

    /// Calls a method that returns a reference.
    async fn get(&self, method: &str) -> Object;

    async fn failure(&self, method: &str, args: impl Serialize) -> (Code, Effect);

    async fn revoke(&self);

    async fn run(&self, method: &str, args: impl Serialize) {
        self.answer::<()>(method, args).await;
    }

    async fn add(&self, amount: u64) -> u64 {
        self.answer("add", (amount,)).await
    }
}

impl Probe for Object {
    async fn answer<R: DeserializeOwned>(&self, method: &str, args: impl Serialize) -> R {
        self.call(method, args).await.unwrap()
    }

    async fn get(&self, method: &str) -> Object {
        Object { url: self.answer(method, ()).await, ..self.clone() }
    }

    async fn failure(&self, method: &str, args: impl Serialize) -> (Code, Effect) {
        let error = self.client.call::<Json>(self.url, method, &args).await.expect_err(method);
        (error.code, error.effect)
    }

    async fn revoke(&self) {
        self.client.revoke(self.url).await.unwrap();
    }
}

impl World {
    pub async fn new(kernels: usize) -> Self {
        Self::with(kernels, |_| {}).await
    }

    pub async fn with(kernels: usize, change: impl FnOnce(&mut Options)) -> Self {
        let mut options = Options::new(Program::new(env!("CARGO_BIN_EXE_vatkeep"), &["run"]), kernels);
        change(&mut options);
        let network = Network::launch(options).await.unwrap();
        let deploy = async |kernel| {
            let url = network.operator(kernel).await.unwrap().deploy("probe", vatkeep_vats::PROBE, &()).await;
            Object { kernel, client: network.client(kernel), url: url.unwrap() }
        };
        let probes = futures::future::join_all((0..kernels).map(deploy)).await;
        Self { network, probes }
    }

    /// A first reference at another kernel, passed by the two operators.
    pub async fn introduce(&self, object: &Object, to: usize) -> Object {
        let token = self.network.introduce(object.kernel, object.url.0, to).await.unwrap();
        Object { url: Ref(token), ..self.probes[to].clone() }
    }

    pub async fn restart(&self, kernel: usize) {
        self.network.kill(kernel);
        self.network.start(kernel).unwrap();
        self.network.ready(kernel).await.unwrap();
    }

    pub async fn rows(&self, kernel: usize) -> RowCounts {
        self.network.status(kernel).await.unwrap().rows
    }

    /// Waits for traffic to stop, and asserts that an audit at each kernel then finds nothing.
    pub async fn assert_tables_agree(&self) {
        for kernel in 0..self.probes.len() {
            eventually("traffic stopped", async || {
                let status = self.network.status(kernel).await.unwrap();
                status.outbox_entries + status.rows.in_flight == 0
            })
            .await;
            let report = self.network.operator(kernel).await.unwrap().audit(None, true).await.unwrap();
            assert_eq!(report.differences, [""; 0]);
        }
    }

    /// Sends bytes to the first kernel's client port, and returns all that comes back.
    pub async fn raw(&self, request: &[u8]) -> String {
        let mut socket = TcpStream::connect(self.network.addresses(0).client).await.unwrap();
        socket.write_all(request).await.unwrap();
        let mut response = String::new();
        socket.read_to_string(&mut response).await.unwrap();
        response
    }

    /// Posts to a method of a URL at the first kernel. Returns the status and the body.
    pub async fn post(&self, url: Ref, method: &str, body: &str) -> (u16, Value) {
        let (path, length) = (url.url(""), body.len());
        let head = format!("POST {path}/{method} HTTP/1.1\r\nConnection: close\r\nContent-Length: {length}");
        let response = self.raw(format!("{head}\r\n\r\n{body}").as_bytes()).await;
        let (head, body) = response.split_once("\r\n\r\n").unwrap();
        (head[9..12].parse().unwrap(), serde_json::from_str(body).unwrap())
    }
}

pub async fn eventually(what: &str, holds: impl AsyncFn() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !holds().await {
        assert!(Instant::now() < deadline, "it never came to be that {what}");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

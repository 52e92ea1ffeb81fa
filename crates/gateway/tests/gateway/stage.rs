//! A gateway whose kernel is the test.

use std::{collections::VecDeque, net::SocketAddr, sync::Arc, time::Duration};

use serde_json::Value;
use tempfile::TempDir;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    sync::mpsc,
    task::JoinHandle,
};
use vatkeep_client::{Admin, Client, Ref};
use vatkeep_gateway::{
    Backend, Batch, BoxFuture, Config, Gateway, Input, Limits, Metrics, Port, Role,
    node::{NodeAnswer, NodeCommand},
};
use vatkeep_kernel::{Busy, Refusal, Reply, Request, RequestId, Shortage, admin::AdminError};
use vatkeep_wire::Token;

pub const TARGET: Ref = Ref(Token([0xaa; 16]));

pub fn busy(cause: Shortage) -> Refusal {
    Refusal::Busy(Busy { cause, message: "full".into() })
}

struct Script(mpsc::UnboundedSender<Batch>);

impl Backend for Script {
    fn submit(&self, batch: Batch) {
        drop(self.0.send(batch));
    }

    fn knows_any(&self, tokens: Vec<Token>) -> BoxFuture<bool> {
        Box::pin(async move { tokens.contains(&TARGET.0) })
    }

    fn hindrance(&self, _: bool) -> BoxFuture<Option<String>> {
        Box::pin(async { None })
    }

    fn admin(&self, _: NodeCommand) -> BoxFuture<Result<NodeAnswer, AdminError>> {
        Box::pin(async { Ok(NodeAnswer::Links(Vec::new())) })
    }

    fn sign(&self, _: serde_json::Value) -> BoxFuture<String> {
        unreachable!("nothing here asks for a proof")
    }

    fn metrics(&self, metrics: &mut Metrics) {
        metrics.gauges("odd", "A label that needs escapes.").sample(&[("name", "a\"b\\c\nd")], 1);
    }
}

pub struct Stage {
    pub address: SocketAddr,
    pub port: Port,
    pub admin: Admin,
    pub serving: JoinHandle<()>,
    batches: mpsc::UnboundedReceiver<Batch>,
    inputs: VecDeque<Input>,
    _directory: TempDir,
}

pub fn config(directory: &TempDir) -> Config {
    let admin_socket = directory.path().join("admin.sock");
    Config { listen: ([127, 0, 0, 1], 0).into(), admin_socket, tls: None, limits: Limits::default() }
}

impl Stage {
    pub fn new() -> Self {
        Self::with(|_| {})
    }

    pub fn with(change: impl FnOnce(&mut Config)) -> Self {
        let directory = TempDir::new().unwrap();
        let mut config = config(&directory);
        change(&mut config);
        let admin = Admin::new(&config.admin_socket);
        let gateway = Gateway::bind(config).unwrap();
        let (address, port) = (gateway.address(), gateway.port());
        port.set_role(Role::Serving);
        let (sender, batches) = mpsc::unbounded_channel();
        let serving = tokio::spawn(gateway.serve(Arc::new(Script(sender))));
        Self { address, port, admin, serving, batches, inputs: VecDeque::new(), _directory: directory }
    }

    pub fn client(&self) -> Client {
        Client::new(&[self.address.into()])
    }

    pub fn follow(&self, leader: &Stage) {
        self.port.set_role(Role::Follower { leader: Some(format!("http://{}", leader.address)) });
    }

    pub async fn input(&mut self) -> Input {
        if self.inputs.is_empty() {
            self.inputs.extend(self.batches.recv().await.unwrap());
        }
        self.inputs.pop_front().unwrap()
    }

    pub async fn request(&mut self) -> (RequestId, Request) {
        match self.input().await {
            Input::Request(id, request) => (id, request),
            Input::Cancel(id) => panic!("expected a request, and {id:?} was cancelled"),
        }
    }

    /// The line at the door of the next request, which must come by itself.
    pub async fn line(&mut self) -> vatkeep_kernel::StreamId {
        let batch = self.batches.recv().await.unwrap();
        let order = batch.order;
        let Some(Input::Request(_, request)) = batch.into_iter().next() else { panic!("expected a request") };
        order.stream_of(&request)
    }

    /// Answers the next request, and returns it.
    pub async fn answer(&mut self, reply: Reply) -> Request {
        let (id, request) = self.request().await;
        self.port.reply([(id, reply)]);
        request
    }

    /// Fulfils the next call with its own arguments, and returns its key.
    pub async fn echo(&mut self) -> Option<String> {
        let (id, Request::Call { args, key, .. }) = self.request().await else { panic!("expected a call") };
        self.port.reply([(id, Reply::Outcome(Ok(args)))]);
        key
    }

    /// Asserts that one connection is open, and that it is closed within five virtual minutes.
    pub async fn wait_for_a_free_place(&mut self) {
        assert_eq!(self.other_connections().await, 1);
        for _ in 0..30 {
            tokio::time::pause();
            tokio::time::sleep(Duration::from_secs(10)).await;
            tokio::time::resume();
            if self.other_connections().await == 0 {
                return;
            }
        }
        panic!("the place was never freed");
    }

    async fn other_connections(&mut self) -> usize {
        let scrape = self.http("GET /metrics", "", b"");
        for _ in 0..4 {
            self.answer(Reply::Refused(Refusal::Unavailable("no status".into()))).await;
        }
        let text = scrape.await.unwrap().body;
        let count = text.lines().find_map(|line| line.strip_prefix("vatkeep_client_connections "));
        count.unwrap().parse::<usize>().unwrap() - 1
    }

    pub fn untaken_batches(&self) -> usize {
        self.batches.len()
    }

    pub fn is_untouched(&self) -> bool {
        self.inputs.is_empty() && self.batches.is_empty()
    }

    /// Starts an HTTP request. `URL` in the request line stands for the target's path.
    pub fn http(&self, line: &str, headers: &str, body: &[u8]) -> JoinHandle<Response> {
        let (address, line) = (self.address, line.replace("URL", &TARGET.url("")));
        let length = body.len();
        let head = format!(
            "{line} HTTP/1.1\r\nHost: {address}\r\nConnection: close\r\nContent-Length: {length}\r\n{headers}\r\n"
        );
        let request = [head.as_bytes(), body].concat();
        tokio::spawn(async move {
            let mut socket = TcpStream::connect(address).await.unwrap();
            socket.write_all(&request).await.unwrap();
            let mut text = String::new();
            socket.read_to_string(&mut text).await.unwrap();
            let (head, body) = text.split_once("\r\n\r\n").unwrap();
            Response { status: head[9..12].parse().unwrap(), head: head.into(), body: body.into() }
        })
    }
}

pub struct Response {
    pub status: u16,
    pub head: String,
    pub body: String,
}

impl Response {
    /// The status, code and effect.
    pub fn failure(&self) -> String {
        let error = &serde_json::from_str::<Value>(&self.body).unwrap()["error"];
        format!("{} {} {}", self.status, error["code"].as_str().unwrap(), error["effect"].as_str().unwrap())
    }
}

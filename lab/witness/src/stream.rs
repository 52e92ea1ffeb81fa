//! A client of the stream form, written from `docs/reference/clients.md` alone. It sends each line once, and hides nothing.

use std::{
    collections::HashMap,
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    net::TcpStream,
    sync::{mpsc, oneshot},
    time::timeout,
};

use crate::record::{Answer, Form, Try, now_ms};

/// How long one try waits before it is given up as silent.
const PATIENCE: Duration = Duration::from_millis(1500);

/// The client ports of one kernel's copies.
pub struct Door {
    ports: Vec<(SocketAddr, tokio::sync::Mutex<Option<Arc<Stream>>>)>,
    answered_last: AtomicUsize,
}

struct Stream {
    number: u64,
    lines: mpsc::UnboundedSender<String>,
    /// `None` once it has closed.
    open: Mutex<Option<Open>>,
}

#[derive(Default)]
struct Open {
    written: u64,
    waiting: HashMap<u64, oneshot::Sender<Answer>>,
}

impl Door {
    pub fn new(addresses: impl Iterator<Item = SocketAddr>) -> Self {
        Self { ports: addresses.map(|address| (address, None.into())).collect(), answered_last: 0.into() }
    }

    /// Sends one line to the copy `skip` places after the one that answered last.
    pub async fn send(&self, skip: usize, form: Form, request: &Value) -> Try {
        self.send_within(PATIENCE, skip, form, request).await
    }

    pub async fn send_within(&self, patience: Duration, skip: usize, form: Form, request: &Value) -> Try {
        let (copy, sent_ms) = ((self.answered_last.load(Relaxed) + skip) % self.ports.len(), now_ms());
        let stream = timeout(patience, self.stream(copy)).await.ok().and_then(Result::ok);
        let (mut line, mut answer) = (None, Answer::Unsent);
        if let Some(stream) = stream
            && let Some((id, reply)) = stream.write(request.clone())
        {
            line = Some((stream.number, id));
            answer = timeout(patience, reply).await.ok().and_then(Result::ok).unwrap_or_else(|| {
                let _closed = stream.lines.send(format!("{}\n", json!({"op": "cancel", "id": id})));
                Answer::Silence
            });
        }
        if !answer.is_passing() {
            self.answered_last.store(copy, Relaxed);
        }
        Try { form, sent_ms, answered_ms: now_ms(), line, answer }
    }

    async fn stream(&self, copy: usize) -> Result<Arc<Stream>> {
        let (address, stream) = &self.ports[copy];
        let mut stream = stream.lock().await;
        match stream.as_ref().filter(|stream| stream.open.lock().is_some()) {
            Some(stream) => Ok(stream.clone()),
            None => Ok(stream.insert(Stream::connect(*address).await?).clone()),
        }
    }
}

impl Stream {
    async fn connect(address: SocketAddr) -> Result<Arc<Self>> {
        static STREAMS: AtomicU64 = AtomicU64::new(0);
        let socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        let (reader, mut writer) = socket.into_split();
        let upgrade = "Connection: upgrade\r\nUpgrade: vatkeep-stream/1";
        let head = format!("GET /v1/stream HTTP/1.1\r\nHost: {address}\r\n{upgrade}\r\n\r\n");
        writer.write_all(head.as_bytes()).await?;
        let mut reader = BufReader::new(reader).lines();
        let status = reader.next_line().await?.unwrap_or_default();
        ensure!(status.starts_with("HTTP/1.1 101"), "{status}");
        while reader.next_line().await?.is_some_and(|header| !header.is_empty()) {}

        let (lines, mut unwritten) = mpsc::unbounded_channel::<String>();
        let open = Mutex::new(Some(Open::default()));
        let stream = Arc::new(Self { number: STREAMS.fetch_add(1, Relaxed), lines, open });
        tokio::spawn(async move {
            while let Some(line) = unwritten.recv().await
                && writer.write_all(line.as_bytes()).await.is_ok()
            {}
        });
        let reading = stream.clone();
        tokio::spawn(async move {
            while let Ok(Some(line)) = reader.next_line().await
                && reading.deliver(&line).is_some()
            {}
            *reading.open.lock() = None;
        });
        Ok(stream)
    }

    fn write(&self, mut request: Value) -> Option<(u64, oneshot::Receiver<Answer>)> {
        let mut open = self.open.lock();
        let (open, (sender, receiver)) = (open.as_mut()?, oneshot::channel());
        open.written += 1;
        request["id"] = open.written.into();
        open.waiting.insert(open.written, sender);
        self.lines.send(format!("{request}\n")).ok()?;
        Some((open.written, receiver))
    }

    /// `None` for a line that ends the stream, or that a crash cut short.
    fn deliver(&self, line: &str) -> Option<()> {
        let mut answer: serde_json::Map<String, Value> = serde_json::from_str(line).ok()?;
        let waiting = self.open.lock().as_mut()?.waiting.remove(&answer.remove("id")?.as_u64()?)?;
        // It may stand beside any answer.
        answer.remove("restored");
        let _gave_up = waiting.send(serde_json::from_value(answer.into()).ok()?);
        Some(())
    }
}

//! Plain HTTP clients with no manners. They ignore `Retry-After`, and a slow answer makes them connect again.
//!
//! Each payment holds a connection until it has an outcome or its payer's patience ends. One that finds every
//! connection in use has failed.

use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::timeout;
use vatkeep_api::stream::AnswerLine;

use super::book::{Book, Try};

const HANG_UP_AFTER: Duration = Duration::from_secs(1);

/// With no socket, it has yet to connect.
type Connection = Option<BufReader<TcpStream>>;

pub struct Callers {
    book: Arc<Book>,
    address: SocketAddr,
    path: String,
    idle: Mutex<Vec<Connection>>,
}

impl Callers {
    pub fn new(book: Arc<Book>, address: SocketAddr, connections: usize) -> Arc<Self> {
        let path = book.escrow().url("") + "/settle";
        let idle = Mutex::new((0..connections).map(|_| None).collect());
        Arc::new(Self { book, address, path, idle })
    }

    pub fn pay(self: &Arc<Self>, payments: Range<u64>) {
        for payment in payments {
            let Some(connection) = self.idle.lock().pop() else { return };
            let first = self.book.begin_try(payment, 0).expect("a first try is always made");
            let callers = self.clone();
            tokio::spawn(async move { callers.book.note_fault(callers.insist(first, connection).await) });
        }
    }

    async fn insist(&self, first: Try, mut connection: Connection) -> Result<()> {
        let (key, args) = self.book.call(first.payment)?;
        let (path, host, args) = (&self.path, self.address, args.as_str());
        let length = args.len();
        let request = format!(
            "POST {path} HTTP/1.1\r\nHost: {host}\r\nIdempotency-Key: {key}\r\nContent-Length: {length}\r\n\r\n{args}"
        );
        let (mut next, mut nth) = (Some(first), 0);
        while let Some(tried) = next {
            let exchange = timeout(HANG_UP_AFTER, self.exchange(&mut connection, &request));
            let body = exchange.await.ok().and_then(Result::ok);
            let answer = body.map(|body| serde_json::from_str::<AnswerLine>(&body)).transpose()?;
            if answer.is_none() {
                connection = None;
            }
            self.book.end_try(tried, answer);
            nth += 1;
            next = self.book.begin_try(first.payment, nth);
        }
        self.idle.lock().push(connection);
        Ok(())
    }

    /// Returns the answer's body, which is one line.
    async fn exchange(&self, connection: &mut Connection, request: &str) -> Result<String> {
        if connection.is_none() {
            let socket = TcpStream::connect(self.address).await?;
            socket.set_nodelay(true)?;
            // Closed sockets would otherwise use up the machine's ports.
            socket.set_zero_linger()?;
            *connection = Some(BufReader::with_capacity(1024, socket));
        }
        let socket = connection.as_mut().context("it has just connected")?;
        socket.write_all(request.as_bytes()).await?;
        let mut line = String::new();
        while !line.starts_with('{') {
            line.clear();
            socket.read_line(&mut line).await?;
            ensure!(line.ends_with('\n'), "the connection closed");
        }
        Ok(line)
    }
}

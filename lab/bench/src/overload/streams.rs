//! Clients that write to streams with no library: they repeat by the clock, and never shed or cancel.

use std::collections::VecDeque;
use std::io::Write;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::task::JoinSet;
use vatkeep_api::stream::{AnswerLine, PATH, PROTOCOL};

use super::book::{Book, Try};

const STREAMS: u64 = 4;
const TRIES: u64 = 4;
const REPEAT_AFTER: Duration = Duration::from_millis(250);
const LINES_PER_WRITE: usize = 256;

pub struct Streams {
    /// First, so that they are ended before they can see their streams close.
    _tasks: JoinSet<()>,
    book: Arc<Book>,
    /// The IDs of the lines that each stream has yet to write.
    unwritten: Vec<UnboundedSender<u64>>,
    /// When each group of payments is next tried, and which try that is.
    repeats: VecDeque<(Instant, u64, Range<u64>)>,
}

fn line_id(tried: Try, nth: u64) -> u64 {
    (tried.payment * TRIES + nth) * 2 + u64::from(tried.follows_outcome)
}

fn try_of(id: u64) -> Try {
    Try { payment: id / 2 / TRIES, follows_outcome: id % 2 == 1 }
}

impl Streams {
    pub async fn open(book: Arc<Book>, address: SocketAddr) -> Result<Self> {
        let (mut unwritten, mut tasks) = (Vec::new(), JoinSet::new());
        for _ in 0..STREAMS {
            let (reader, writer) = upgrade(address).await?;
            let (sender, ids) = unbounded_channel();
            unwritten.push(sender);
            let (for_reader, for_writer) = (book.clone(), book.clone());
            tasks.spawn(async move { for_reader.note_fault(read(&for_reader, reader).await) });
            tasks.spawn(async move { for_writer.note_fault(write(&for_writer, writer, ids).await) });
        }
        Ok(Self { book, unwritten, repeats: VecDeque::new(), _tasks: tasks })
    }

    /// Sends these payments, and the repeats that are due.
    pub fn pay(&mut self, payments: Range<u64>) -> Result<()> {
        let now = Instant::now();
        while let Some((_, nth, earlier)) = self.repeats.pop_front_if(|(due, ..)| *due <= now) {
            self.send(earlier, nth, now)?;
        }
        self.send(payments, 0, now)
    }

    fn send(&mut self, payments: Range<u64>, nth: u64, now: Instant) -> Result<()> {
        for tried in payments.clone().filter_map(|payment| self.book.begin_try(payment, nth)) {
            let stream = &self.unwritten[(tried.payment % STREAMS) as usize];
            stream.send(line_id(tried, nth)).context("a stream has closed")?;
        }
        if nth + 1 < TRIES && !payments.is_empty() {
            self.repeats.push_back((now + REPEAT_AFTER, nth + 1, payments));
        }
        Ok(())
    }
}

async fn upgrade(address: SocketAddr) -> Result<(BufReader<OwnedReadHalf>, OwnedWriteHalf)> {
    let socket = TcpStream::connect(address).await?;
    socket.set_nodelay(true)?;
    let (reader, mut writer) = socket.into_split();
    let head = format!(
        "GET {PATH} HTTP/1.1\r\nHost: {address}\r\nConnection: upgrade\r\nUpgrade: {PROTOCOL}\r\n\r\n"
    );
    writer.write_all(head.as_bytes()).await?;
    let (mut reader, mut answer) = (BufReader::with_capacity(64 << 10, reader), String::new());
    while !answer.ends_with("\r\n\r\n") && reader.read_line(&mut answer).await? > 0 {}
    ensure!(answer.starts_with("HTTP/1.1 101"), "a stream was refused with {answer}");
    Ok((reader, writer))
}

async fn write(book: &Book, mut socket: OwnedWriteHalf, mut unwritten: UnboundedReceiver<u64>) -> Result<()> {
    let (mut ids, mut lines, escrow) = (Vec::new(), Vec::new(), book.escrow().0.to_string());
    while unwritten.recv_many(&mut ids, LINES_PER_WRITE).await > 0 {
        for id in ids.drain(..) {
            let (key, args) = book.call(try_of(id).payment)?;
            let args = args.as_str();
            writeln!(
                lines,
                r#"{{"id":{id},"op":"call","ref":"{escrow}","method":"settle","key":"{key}","args":{args}}}"#
            )?;
        }
        socket.write_all(&lines).await?;
        lines.clear();
    }
    Ok(())
}

async fn read(book: &Book, mut socket: BufReader<OwnedReadHalf>) -> Result<()> {
    let mut line = String::new();
    while socket.read_line(&mut line).await? > 0 {
        let answer: AnswerLine = serde_json::from_str(&line)?;
        let id = answer.id.with_context(|| format!("a stream was ended with {line}"))?;
        book.end_try(try_of(id), Some(answer));
        line.clear();
    }
    bail!("the kernel closed a stream")
}

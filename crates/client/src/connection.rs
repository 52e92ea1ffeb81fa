//! One stream to one copy, with no retries.
//!
//! Every request sent gets exactly one answer. When the stream ends, those still open fail as in doubt.

use std::{
    mem,
    pin::Pin,
    sync::{Arc, Mutex, MutexGuard},
    task::{Context, Poll, ready},
    time::Duration,
};

use foldhash::HashMap;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    sync::{Notify, oneshot, watch},
    time::{Instant, sleep},
};
use vatkeep_api::{
    Code, Error, MAX_REQUEST_BYTES,
    stream::{AnswerLine, Op, RequestLine},
};

use crate::{
    Address, Reply, Request, Trust,
    dial::{Ask, Greeting, dial},
};

/// Requests past this much unwritten text are refused as [`Code::Busy`].
const MAX_UNSENT_BYTES: usize = 64 << 20;
/// While requests are open and nothing arrives, the gateway is pinged this often.
const PING_EVERY: Duration = Duration::from_millis(100);
/// A stream that brings no answer and no pulse for this long is doubted, and then given up.
pub(crate) const DOUBTED_AFTER: Duration = Duration::from_secs(1);
const DEAD_AFTER: Duration = Duration::from_secs(15);
/// Requests are numbered from 1.
const PING_ID: u64 = 0;

/// Requests reach the kernel in the order of the calls to [`Connection::send`]. The stream closes once every clone
/// and every [`Answer`] is dropped.
#[derive(Clone)]
pub struct Connection(Arc<Owner>);

struct Owner(Arc<Shared>);

impl Drop for Owner {
    fn drop(&mut self) {
        self.0.close("the connection was dropped");
    }
}

struct Shared {
    address: Address,
    state: Mutex<State>,
    has_unsent: Notify,
    has_open: Notify,
    greeting: Greeting,
    is_relayed: bool,
    /// See [`Connection::doubts`].
    is_doubted: watch::Sender<bool>,
    is_closed: watch::Sender<bool>,
}

#[derive(Default)]
struct State {
    last_id: u64,
    unsent: Vec<u8>,
    open: HashMap<u64, oneshot::Sender<Result<Reply, Error>>>,
    heard: bool,
    is_silent: bool,
    closed: bool,
}

impl Connection {
    /// Fails as [`Code::NotLeader`] or [`Code::Unavailable`] unless that copy is serving.
    pub async fn open(address: &Address, trust: Option<&Trust>) -> Result<Self, Error> {
        Self::open_as(address, None, trust, Ask::Now).await
    }

    pub(crate) async fn open_as(
        address: &Address,
        kernel: Option<&str>,
        trust: Option<&Trust>,
        ask: Ask,
    ) -> Result<Self, Error> {
        let (socket, greeting) = dial(address, kernel, trust, ask).await?;
        let (reader, writer) = tokio::io::split(socket);
        let shared = Arc::new(Shared {
            address: address.clone(),
            state: Mutex::default(),
            has_unsent: Notify::new(),
            has_open: Notify::new(),
            greeting,
            is_relayed: ask == Ask::Relayed,
            is_doubted: watch::Sender::new(false),
            is_closed: watch::Sender::new(false),
        });
        let connection = Self(Arc::new(Owner(shared.clone())));
        let mut is_closed = shared.is_closed.subscribe();
        // A runtime that ends drops its tasks. The stream is closed then too, so that the next request opens another.
        let closer = Owner(shared.clone());
        tokio::spawn(async move {
            let _closer = closer;
            let why = tokio::select! {
                why = shared.read(reader) => why,
                why = shared.write(writer) => why,
                why = shared.ping() => why,
                _ = is_closed.wait_for(|&is_closed| is_closed) => return,
            };
            shared.close(&why);
        });
        Ok(connection)
    }

    fn shared(&self) -> &Shared {
        &self.0.0
    }

    pub fn address(&self) -> &Address {
        &self.shared().address
    }

    pub fn is_closed(&self) -> bool {
        *self.shared().is_closed.borrow()
    }

    /// A ping has gone unanswered.
    pub(crate) fn is_silent(&self) -> bool {
        self.shared().state().is_silent
    }

    /// Whether it has been silent for long enough to look for another way to its copy.
    pub(crate) fn doubts(&self) -> watch::Receiver<bool> {
        self.shared().is_doubted.subscribe()
    }

    pub(crate) fn is_relayed(&self) -> bool {
        self.shared().is_relayed
    }

    pub(crate) fn term(&self) -> Option<u64> {
        self.shared().greeting.term
    }

    pub(crate) fn copies(&self) -> &[String] {
        &self.shared().greeting.copies
    }

    pub(crate) fn close(&self, why: &str) {
        self.shared().close(why);
    }

    /// Queues the request now, whether or not the answer is awaited. Dropping the answer only stops the waiting.
    pub fn send(&self, request: &Request) -> Answer {
        self.send_traced(request, None)
    }

    pub(crate) fn send_traced(&self, request: &Request, traceparent: Option<&str>) -> Answer {
        let (sender, receiver) = oneshot::channel();
        let shared = self.shared();
        let mut state = shared.state();
        let id = match state.queue_request(request, traceparent) {
            Ok(id) => id,
            Err(error) => {
                drop(sender.send(Err(request.not_sent(error))));
                return Answer { receiver, open: None };
            }
        };
        state.open.insert(id, sender);
        let first = state.open.len() == 1;
        drop(state);
        shared.has_unsent.notify_one();
        if first {
            shared.has_open.notify_one();
        }
        Answer { receiver, open: Some((self.clone(), id)) }
    }
}

impl State {
    fn queue_request(&mut self, request: &Request, traceparent: Option<&str>) -> Result<u64, Error> {
        if self.closed {
            return Err(Error::refused(Code::Unavailable, "the connection has closed"));
        }
        if self.unsent.len() > MAX_UNSENT_BYTES {
            return Err(Error::refused(
                Code::Busy,
                "the kernel is not reading requests as fast as they are made",
            ));
        }
        self.last_id += 1;
        let start = self.unsent.len();
        self.queue(&request.line(self.last_id, traceparent));
        if self.unsent.len() - start > MAX_REQUEST_BYTES {
            self.unsent.truncate(start);
            return Err(Error::refused(
                Code::TooLarge,
                format!("a request may take {MAX_REQUEST_BYTES} bytes of JSON"),
            ));
        }
        Ok(self.last_id)
    }

    fn queue(&mut self, line: &RequestLine<'_>) {
        let start = self.unsent.len();
        serde_json::to_writer(&mut self.unsent, line).expect("a request line serialises");
        // Arguments given as text may span lines. JSON allows a bare line break only where it allows a space.
        let text = &mut self.unsent[start..];
        if memchr::memchr(b'\n', text).is_some() {
            text.iter_mut().filter(|byte| **byte == b'\n').for_each(|byte| *byte = b' ');
        }
        self.unsent.push(b'\n');
    }
}

impl Shared {
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics under this lock")
    }

    fn close(&self, why: &str) {
        let open = mem::replace(&mut *self.state(), State { closed: true, ..State::default() }).open;
        self.is_closed.send_replace(true);
        for sender in open.into_values() {
            drop(
                sender.send(Err(Error::interrupted(format!("no answer came from {}: {why}", self.address)))),
            );
        }
    }

    fn set_doubted(&self, is_doubted: bool) {
        self.is_doubted.send_if_modified(|was| mem::replace(was, is_doubted) != is_doubted);
    }

    /// This and the next two run until the stream must end, and return the reason.
    async fn read(&self, mut socket: impl AsyncRead + Unpin) -> String {
        let mut buffer = Vec::new();
        let mut answers = Vec::new();
        loop {
            let old = buffer.len();
            buffer.reserve(32 << 10);
            match socket.read_buf(&mut buffer).await {
                Ok(0) => return "it closed the connection".into(),
                Ok(_) => {}
                Err(error) => return error.to_string(),
            }
            let mut start = 0;
            let mut fatal = None;
            for end in memchr::memchr_iter(b'\n', &buffer[old..]).map(|at| old + at) {
                match serde_json::from_slice(&buffer[start..end]) {
                    Ok(AnswerLine { id: Some(id), result, error, pending }) => {
                        let no_value = if pending { Reply::Pending } else { Reply::Done };
                        answers.push((id, error.map_or(Ok(result.map_or(no_value, Reply::Value)), Err)));
                    }
                    Ok(AnswerLine { error, .. }) => {
                        fatal = Some(error.map(|error| error.message).unwrap_or_default())
                    }
                    Err(error) => fatal = Some(format!("it sent a malformed line: {error}")),
                }
                start = end + 1;
            }
            buffer.drain(..start);
            let mut state = self.state();
            (state.heard, state.is_silent) = (true, false);
            for (id, answer) in answers.drain(..) {
                if let Some(sender) = state.open.remove(&id) {
                    drop(sender.send(answer));
                }
            }
            if let Some(why) = fatal {
                return why;
            }
        }
    }

    async fn write(&self, mut socket: impl AsyncWrite + Unpin) -> String {
        let mut lines = Vec::new();
        loop {
            self.has_unsent.notified().await;
            mem::swap(&mut lines, &mut self.state().unsent);
            if let Err(error) = async { socket.write_all(&lines).await.and(socket.flush().await) }.await {
                return error.to_string();
            }
            lines.clear();
            lines.shrink_to(1 << 20);
        }
    }

    async fn ping(&self) -> String {
        let mut pinged_at: Option<Instant> = None;
        loop {
            if pinged_at.is_none() && self.state().open.is_empty() {
                self.has_open.notified().await;
                self.state().heard = false;
            }
            sleep(PING_EVERY).await;
            let mut state = self.state();
            if mem::take(&mut state.heard) {
                self.set_doubted(false);
                pinged_at = None;
                continue;
            }
            self.set_doubted(pinged_at.is_some_and(|at| at.elapsed() >= DOUBTED_AFTER));
            match pinged_at {
                None => pinged_at = Some(Instant::now()),
                Some(at) if at.elapsed() < DEAD_AFTER => state.is_silent = true,
                Some(_) => return format!("it has been silent for {} s", DEAD_AFTER.as_secs()),
            }
            // Writing again is what draws a reset from a machine that has rebooted.
            state.queue(&RequestLine::bare(PING_ID, Op::Ping));
            self.has_unsent.notify_one();
        }
    }
}

/// The answer to one request.
pub struct Answer {
    receiver: oneshot::Receiver<Result<Reply, Error>>,
    open: Option<(Connection, u64)>,
}

impl Future for Answer {
    type Output = Result<Reply, Error>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let answer = ready!(Pin::new(&mut self.receiver).poll(context));
        self.open = None;
        Poll::Ready(answer.expect("every open request is answered"))
    }
}

impl Drop for Answer {
    fn drop(&mut self) {
        let Some((connection, id)) = &self.open else { return };
        let mut state = connection.shared().state();
        if state.open.remove(id).is_some() {
            state.queue(&RequestLine::bare(*id, Op::Cancel));
            connection.shared().has_unsent.notify_one();
        }
    }
}

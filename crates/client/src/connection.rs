//! One stream to one copy, with no retries.
//!
//! Every request sent gets exactly one answer. When the stream ends, those still open fail as in doubt, unless they
//! were still [held](crate::holding).

use std::{
    mem,
    pin::Pin,
    sync::{Arc, Mutex, MutexGuard, OnceLock},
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
    Code, Effect, Error, MAX_REQUEST_BYTES,
    stream::{AnswerLine, Op, RequestLine, Restored},
};

use crate::{
    Address, Reply, Request, Trust,
    ages::FirstTry,
    dial::{Ask, Greeting, dial},
    holding::{Holding, MARK_ID},
};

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
    /// No stream outlasts a restore.
    restored: OnceLock<Restored>,
    /// See [`Connection::doubts`].
    is_doubted: watch::Sender<bool>,
    is_closed: watch::Sender<bool>,
}

/// How one try failed, and what that says of other tries under its key.
pub(crate) enum Failure {
    /// It was never written, so it says nothing of them.
    Unsent(Error),
    /// A kernel that may have lost them answered it.
    AfterRestore(Error),
    Sent(Error),
}

#[derive(Default)]
struct State {
    last_id: u64,
    unsent: Vec<u8>,
    holding: Holding,
    open: HashMap<u64, oneshot::Sender<Result<Reply, Failure>>>,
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
            restored: OnceLock::new(),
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

    /// The restore that this stream's answers have named. See [`Client::restored`](crate::Client::restored).
    pub fn restored(&self) -> Option<Restored> {
        self.shared().restored.get().copied()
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
    ///
    /// While the kernel is behind with reading, the request is held, and dropping the answer withdraws it. After a second of
    /// standing delay it is shed, as [`Code::Busy`].
    pub fn send(&self, request: &Request) -> Answer {
        self.send_try(request, None, None)
    }

    pub(crate) fn send_try(
        &self,
        request: &Request,
        traceparent: Option<&str>,
        first: Option<FirstTry>,
    ) -> Answer {
        let (sender, receiver) = oneshot::channel();
        let (shared, may_be_repeat) = (self.shared(), request.may_be_repeat());
        let age_ms = first.and_then(|first| first.age_ms(shared.greeting.ages.counted_to()?));
        let mut state = shared.state();
        let id = match state.queue_request(request, traceparent, age_ms) {
            Ok(id) => id,
            Err(error) => {
                drop(sender.send(Err(Failure::Unsent(error))));
                return Answer { receiver, open: None, may_be_repeat };
            }
        };
        state.open.insert(id, sender);
        let first = state.open.len() == 1;
        drop(state);
        shared.has_unsent.notify_one();
        if first {
            shared.has_open.notify_one();
        }
        Answer { receiver, open: Some((self.clone(), id)), may_be_repeat }
    }
}

impl State {
    fn queue_request(
        &mut self,
        request: &Request,
        traceparent: Option<&str>,
        age_ms: Option<u64>,
    ) -> Result<u64, Error> {
        if self.closed {
            return Err(Error::refused(Code::Unavailable, "the connection has closed"));
        }
        self.last_id += 1;
        let start = self.unsent.len();
        self.queue(&request.line(self.last_id, traceparent, age_ms));
        if self.unsent.len() - start > MAX_REQUEST_BYTES {
            self.unsent.truncate(start);
            return Err(Error::refused(
                Code::TooLarge,
                format!("a request may take {MAX_REQUEST_BYTES} bytes of JSON"),
            ));
        }
        self.holding.offer(self.last_id, &mut self.unsent, start, Instant::now);
        Ok(self.last_id)
    }

    fn answer(&mut self, id: u64, answer: Result<Reply, Failure>) {
        if let Some(sender) = self.open.remove(&id) {
            drop(sender.send(answer));
        }
    }

    fn release_held(&mut self) {
        for id in self.holding.release(Instant::now(), &mut self.unsent) {
            let why = "the kernel is not reading requests as fast as they are made";
            self.answer(id, Err(Failure::Unsent(Error::refused(Code::Busy, why))));
        }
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
        let mut last = mem::replace(&mut *self.state(), State { closed: true, ..State::default() });
        self.is_closed.send_replace(true);
        let message = format!("no answer came from {}: {why}", self.address);
        for (id, sender) in last.open {
            let failure = if last.holding.withdraw(id) {
                Failure::Unsent(Error::refused(Code::Unavailable, &*message))
            } else {
                Failure::Sent(Error::interrupted(&*message))
            };
            drop(sender.send(Err(failure)));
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
                    Ok(AnswerLine { id: Some(id), result, error, pending, restored }) => {
                        restored.inspect(|it| _ = self.restored.set(*it));
                        let error =
                            error.map(if restored.is_some() { Failure::AfterRestore } else { Failure::Sent });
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
                if id == MARK_ID {
                    state.release_held();
                    self.has_unsent.notify_one();
                } else {
                    state.answer(id, answer);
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
            // Tokio runs a task next that has just been woken, which would make a packet of each request.
            tokio::task::yield_now().await;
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
            let State { holding, unsent, .. } = &mut *state;
            holding.tick(Instant::now(), unsent);
            self.has_unsent.notify_one();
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
        }
    }
}

/// The answer to one request.
pub struct Answer {
    receiver: oneshot::Receiver<Result<Reply, Failure>>,
    open: Option<(Connection, u64)>,
    may_be_repeat: bool,
}

impl Answer {
    /// For a caller that knows what other tries there have been.
    pub(crate) fn poll_try(&mut self, context: &mut Context<'_>) -> Poll<Result<Reply, Failure>> {
        let answer = ready!(Pin::new(&mut self.receiver).poll(context));
        self.open = None;
        Poll::Ready(answer.expect("every open request is answered"))
    }

    /// Stops waiting. Returns whether the request is sure never to be written.
    pub(crate) fn give_up(&mut self) -> bool {
        let Some((connection, id)) = self.open.take() else { return false };
        let mut state = connection.shared().state();
        let was_held = state.holding.withdraw(id);
        if state.open.remove(&id).is_some() && !was_held {
            state.queue(&RequestLine::bare(id, Op::Cancel));
            connection.shared().has_unsent.notify_one();
        }
        was_held
    }
}

impl Future for Answer {
    type Output = Result<Reply, Error>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        self.poll_try(context).map_err(|failure| match failure {
            Failure::Unsent(error) if self.may_be_repeat => error.in_doubt(),
            Failure::AfterRestore(error) if error.effect == Effect::DidNotRun => error.in_doubt(),
            Failure::Unsent(error) | Failure::AfterRestore(error) | Failure::Sent(error) => error,
        })
    }
}

impl Drop for Answer {
    fn drop(&mut self) {
        self.give_up();
    }
}

//! Serves one stream: every line of one read goes to the kernel as one batch, and every reply that has gathered goes
//! out in one write.
//!
//! A client that does not read its answers is not read from, so a stream holds at most one long request, and one
//! long answer past [`FULL_OUTPUT_BYTES`].

use std::{io, mem, pin::pin};

use serde::Deserialize;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    sync::watch,
    time::{Instant, sleep, sleep_until, timeout},
};
use vatkeep_api::{
    Error, MAX_REQUEST_BYTES, Ref,
    stream::{Op, PULSE, RequestLine},
};
use vatkeep_kernel::{Refusal, Reply};
use vatkeep_wire::Token;

use crate::{
    admission::Ask,
    answer::{Asked, Outcome, write_refusal},
    glance::{Alike, Glance},
    patience::LINGER,
    places::Place,
    port::Charge,
    requests::{self, bad, too_large},
    restored::AgedTo,
    session::Session,
    throttle::{Account, EVICTION_WEIGHT, KERNEL_WEIGHT},
    uploads::{PART_BYTES, Upload},
};

const READ_BYTES: usize = 32 << 10;
/// For a stream that is behind in an overload, most of whose lines are refused.
const FLOOD_READ_BYTES: usize = 128 << 10;
const FULL_OUTPUT_BYTES: usize = 64 << 10;
/// A stranger, or a stream that was throttled a moment ago, is read this much at a time. A stranger is not read while it
/// has this many requests open.
const STRANGERS_READ_BYTES: usize = 4 << 10;
const STRANGERS_REQUESTS: usize = 64;

pub(crate) async fn serve(
    place: &Place,
    socket: impl AsyncRead + AsyncWrite,
    mut stops: watch::Receiver<()>,
    order_spans_methods: bool,
    wants_pulse: bool,
    opened: std::time::Instant,
) {
    let (mut reader, mut writer) = tokio::io::split(socket);
    let mut input = Input::default();
    let context = &place.context;
    let session = Session::for_stream(context.clone(), order_spans_methods);
    let mut stream = Stream {
        place,
        session,
        opened,
        output: Output::default(),
        shown: Vec::new(),
        account: Account::default(),
        refused: 0,
        last_refused: Alike::default(),
    };
    let (mut pulse, mut is_pulse_due, mut has_written) = (pin!(sleep(PULSE)), false, false);
    let last_word = loop {
        let has_room = stream.output.bytes.len() < FULL_OUTPUT_BYTES;
        if !has_room && place.is_stranger() && context.shared.has_too_many_unread(true) {
            return;
        }
        let may_read =
            has_room && !(place.is_stranger() && stream.session.open_requests() >= STRANGERS_REQUESTS);
        place.note_use(stream.session.open_requests() > 0);
        tokio::select! {
            biased;
            written = stream.output.write(&mut writer), if !stream.output.bytes.is_empty() => {
                if written.is_err() {
                    return;
                }
                has_written = true;
            }
            (tag, outcome) = stream.session.next(), if has_room => {
                stream.answer(Some(tag), outcome);
                stream.answer_ready();
            }
            () = async { sleep(LINGER).await }, if !has_room => {
                if context.shared.has_too_many_unread(place.is_stranger()) || input.long.as_ref().is_some_and(Upload::is_wanted) {
                    return;
                }
            }
            _ = stops.changed() => break None,
            () = &mut pulse, if is_pulse_due && has_room => {
                if !mem::take(&mut has_written) {
                    stream.output.bytes.push(b' ');
                }
                is_pulse_due = !input.awaits_client;
                pulse.set(sleep(PULSE));
            }
            read = input.read(place, stream.account.paused_until, &mut reader), if may_read => {
                let handled = match read {
                    Ok(0) | Err(_) => return,
                    Ok(count) => input.lines(count, |line| stream.handle(line)),
                };
                place.note_unfinished(input.bytes.len());
                stream.session.submit();
                stream.count_refused();
                if wants_pulse && !mem::replace(&mut is_pulse_due, true) {
                    pulse.set(sleep(PULSE));
                }
                if let Err(error) = handled {
                    break Some(error);
                }
                place.show(&mem::take(&mut stream.shown)).await;
                // The kernel may share this thread, and a busy socket is always readable.
                if input.filled_read && context.shared.has_read_enough() {
                    tokio::task::yield_now().await;
                }
            }
        }
    };
    stream.answer_ready();
    match last_word {
        // The line may have repeated a call that ran.
        Some(error) => stream.answer(None, Outcome::of(Err(error), Asked::KeyedCall)),
        None => drop(timeout(LINGER, stream.answer_open()).await),
    }
    let Stream { session, output, .. } = stream;
    drop((session, input));
    let close = async {
        writer.write_all(&output.bytes[output.written..]).await?;
        writer.shutdown().await?;
        tokio::io::copy(&mut reader, &mut tokio::io::sink()).await
    };
    drop(timeout(LINGER, close).await);
}

#[derive(Default)]
struct Input {
    bytes: Vec<u8>,
    /// While a long line is being read.
    long: Option<Upload>,
    filled_read: bool,
    /// There is room for more, and none has come.
    awaits_client: bool,
}

impl Input {
    /// Safe to cancel.
    async fn read(
        &mut self,
        place: &Place,
        not_before: Option<Instant>,
        socket: &mut (impl AsyncRead + Unpin),
    ) -> io::Result<usize> {
        self.awaits_client = false;
        if let Some(at) = not_before.filter(|at| *at > Instant::now()) {
            sleep_until(at).await;
        }
        let shared = &place.context.shared;
        shared.untaken_bytes.has_room(shared.limits.untaken_bytes).await;
        if self.bytes.len() > PART_BYTES && self.long.is_none() {
            self.long = Some(place.begin_upload(self.first_ref()).await);
        }
        if let Some(upload) = &mut self.long {
            upload.cover(self.bytes.len()).await;
        }
        let was_paused = not_before.is_some_and(|at| at.elapsed() < LINGER);
        let most_bytes = match () {
            () if place.is_stranger() || was_paused => STRANGERS_READ_BYTES,
            () if self.filled_read && shared.admission.is_overloaded() => FLOOD_READ_BYTES,
            () => READ_BYTES,
        };
        self.bytes.reserve(most_bytes);
        let mut socket = socket.take(most_bytes as u64);
        self.awaits_client = true;
        match &mut self.long {
            Some(upload) => {
                upload.attend(socket.read_buf(&mut self.bytes)).await.ok_or(io::ErrorKind::TimedOut)?
            }
            None => socket.read_buf(&mut self.bytes).await,
        }
    }

    /// The target of a line that has yet to end, if that has come.
    fn first_ref(&self) -> Option<Token> {
        let after_name = &self.bytes[memchr::memmem::find(&self.bytes, b"\"ref\"")? + 5..];
        let Ref(token) = str::from_utf8(after_name.split(|&byte| byte == b'"').nth(1)?).ok()?.parse().ok()?;
        Some(token)
    }

    /// Hands over each line that the last `count` bytes completed.
    fn lines(
        &mut self,
        count: usize,
        mut handle: impl FnMut(&[u8]) -> Result<(), Error>,
    ) -> Result<(), Error> {
        self.awaits_client = false;
        self.filled_read = count >= READ_BYTES || count == STRANGERS_READ_BYTES;
        let old = self.bytes.len() - count;
        let mut start = 0;
        for end in memchr::memchr_iter(b'\n', &self.bytes[old..]).map(|at| old + at) {
            if end - start > MAX_REQUEST_BYTES {
                return Err(too_large());
            }
            handle(self.bytes[start..end].trim_ascii())?;
            start = end + 1;
        }
        self.bytes.drain(..start);
        if start > 0 && (self.long.take().is_some() || !self.filled_read) {
            self.bytes.shrink_to(2 * READ_BYTES);
        }
        if self.bytes.len() > MAX_REQUEST_BYTES { Err(too_large()) } else { Ok(()) }
    }
}

#[derive(Default)]
struct Output {
    bytes: Vec<u8>,
    written: usize,
    charges: Vec<Charge>,
}

impl Output {
    /// Safe to cancel.
    async fn write(&mut self, socket: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
        while self.written < self.bytes.len() {
            match socket.write(&self.bytes[self.written..]).await? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                count => self.written += count,
            }
        }
        socket.flush().await?;
        self.written = 0;
        self.bytes.clear();
        self.bytes.shrink_to(2 * FULL_OUTPUT_BYTES);
        self.charges.clear();
        Ok(())
    }
}

struct Stream<'a> {
    place: &'a Place,
    session: Session,
    opened: std::time::Instant,
    output: Output,
    /// The URLs that a stranger has named in this read.
    shown: Vec<Token>,
    account: Account,
    /// How many lines of this read admission has refused.
    refused: u32,
    /// The last of those. Admission would refuse its like too.
    last_refused: Alike,
}

impl Stream<'_> {
    fn answer(&mut self, id: Option<u64>, outcome: Outcome) {
        let shared = &self.place.context.shared;
        let weight = if matches!(outcome.reply, Ok(Reply::Refused(Refusal::Evicted))) {
            EVICTION_WEIGHT
        } else {
            KERNEL_WEIGHT
        };
        let (status, charge) = outcome.write(shared, id, "", &mut self.output.bytes);
        if status == 429 {
            shared.throttle.charge(&mut self.account, weight);
        }
        self.output.charges.extend(charge);
    }

    fn answer_ready(&mut self) {
        while self.output.bytes.len() < FULL_OUTPUT_BYTES
            && let Some((tag, outcome)) = self.session.take()
        {
            self.answer(Some(tag), outcome);
        }
    }

    /// A kernel that has begun to refuse its clients still says which of their calls it had admitted.
    async fn answer_open(&mut self) {
        while self.session.open_requests() > 0 && self.output.bytes.len() < FULL_OUTPUT_BYTES {
            let (tag, outcome) = self.session.next().await;
            self.answer(Some(tag), outcome);
        }
    }

    /// Answers the request, if the kernel has no room for it.
    fn refuses(&mut self, id: u64, ask: Ask<'_>) -> bool {
        let refuses = !self.session.admits(ask);
        if refuses {
            self.refuse(id, ask);
        }
        refuses
    }

    fn refuse(&mut self, id: u64, ask: Ask<'_>) {
        write_refusal(ask, Some(id), &mut self.output.bytes);
        self.refused += 1;
    }

    fn count_refused(&mut self) {
        self.last_refused.forget();
        if let count @ 1.. = mem::take(&mut self.refused) {
            let shared = &self.place.context.shared;
            shared.count_refused(count);
            shared.throttle.charge(&mut self.account, count);
        }
    }

    /// Fails if the line cannot be given an answer of its own, which ends the stream.
    fn handle(&mut self, line: &[u8]) -> Result<(), Error> {
        if line.is_empty() {
            return Ok(());
        }
        if let Some((id, ask)) = self.last_refused.find(line).filter(|(id, _)| !self.session.is_open(*id)) {
            self.refuse(id, ask);
            return Ok(());
        }
        let bytes = line.len();
        let text =
            str::from_utf8(line).map_err(|_| bad("a line is not UTF-8"))?.trim_start_matches('\u{feff}');
        let glanced = Glance::at(text).filter(|it| !self.session.is_open(it.id));
        if let Some(refused) = glanced.as_ref().filter(|it| self.refuses(it.id, it.ask)) {
            self.last_refused.remember(text, refused);
            return Ok(());
        }
        if glanced.as_ref().is_some_and(|it| self.starts_at_a_glance(it)) {
            return Ok(());
        }
        let line = serde_json::from_str::<RequestLine>(text).map_err(|error| {
            // The parser quotes what it did not expect, which may be megabytes long.
            bad(format!("malformed request: {:.200}", error.to_string()))
        });
        let id = match &line {
            Ok(RequestLine { id, op: Op::Cancel, .. }) => {
                self.session.cancel(*id);
                return Ok(());
            }
            Ok(line) => line.id,
            Err(error) => serde_json::from_str::<OnlyId>(text).map_err(|_| error.clone())?.id,
        };
        if self.session.is_open(id) {
            return Err(bad(format!("the id {id} belongs to a request that is still open")));
        }
        let asked = match &line {
            Ok(RequestLine { op: Op::Outcome, .. }) => Asked::KeyLookUp,
            Ok(RequestLine { op: Op::Call, key: Some(_), .. }) | Err(_) => Asked::KeyedCall,
            _ => Asked::Change,
        };
        if let Ok(RequestLine { op: Op::Call | Op::Outcome, method, .. }) = &line
            && glanced.is_none()
        {
            let method = method.as_ref().map_or(&[][..], |method| method.0.as_bytes());
            if self.refuses(id, Ask { asked, method, bytes }) {
                return Ok(());
            }
        }
        if let Some(reply) = line.and_then(|line| self.start(line)).transpose() {
            self.answer(Some(id), Outcome::of(reply, asked));
        }
        Ok(())
    }

    fn starts_at_a_glance(&mut self, glance: &Glance<'_>) -> bool {
        let Some(request) = glance.request() else { return false };
        self.shown.extend(self.place.is_stranger().then_some(request.target()));
        if let Err(error) = self.session.stage(glance.id, request, None) {
            self.answer(Some(glance.id), Outcome::of(Err(error), glance.ask.asked));
        }
        true
    }

    /// Returns the reply, if the kernel is not needed for it.
    fn start(&mut self, line: RequestLine<'_>) -> Result<Option<Reply>, Error> {
        if line.op == Op::Ping {
            return Ok(Some(Reply::Done));
        }
        let target = requests::target_of(&line)?;
        self.shown.extend(self.place.is_stranger().then_some(target));
        let is_old = self.place.context.shared.restored.follows(line.age_ms, AgedTo::Opening(self.opened));
        self.session
            .stage(
                line.id,
                requests::of_line(target, &line, is_old)?,
                line.traceparent.as_ref().map(|it| &*it.0),
            )
            .map(|()| None)
    }
}

#[derive(Deserialize)]
struct OnlyId {
    id: u64,
}

//! A played member: one real connection to the hub, and just enough of a kernel's tables to call and be called.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use foldhash::HashMap;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep, sleep_until};
use vatkeep_abi::{Code, Effect, REF_BODY, Rejection};
use vatkeep_link::{Decoder, Frame, PREFACE};
use vatkeep_node::connect::{self, Connector};
use vatkeep_wire::reconcile::{Digest, Reconcile, Scope};
use vatkeep_wire::trace::Trace;
use vatkeep_wire::{Batch, Entry, Export, KernelId, Payload, Question, Reference, ReplyTo, Tag, Target};

use super::stream::Stream;
use crate::waits::POLL;

const TICK: Duration = Duration::from_millis(100);
/// The object that lends standing references, as the drill's station does.
pub const STATION: u64 = 1;
/// Lower numbers are for objects that last.
const FIRST_NEW_OBJECT: u64 = 10_000;

/// Stands in a body for one of its value's references.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Slot {
    #[serde(rename = "$ref")]
    pub place: usize,
}

pub const FIRST_REF: Slot = Slot { place: 0 };

pub fn slots(count: usize) -> Vec<Slot> {
    (0..count).map(|place| Slot { place }).collect()
}

/// One of a played member's objects.
pub fn own(number: u64) -> Export {
    Export { number, tag: Tag(u128::from(number).wrapping_mul(u128::MAX / 97).to_le_bytes()) }
}

pub struct Value {
    body: Vec<u8>,
    refs: Vec<Reference>,
}

impl Value {
    pub fn of(body: &impl Serialize) -> Self {
        let mut value = Self { body: Vec::new(), refs: Vec::new() };
        ciborium::into_writer(body, &mut value.body).expect("it is plain data");
        value
    }

    pub fn with(self, refs: impl IntoIterator<Item = Reference>) -> Self {
        Self { refs: refs.into_iter().collect(), ..self }
    }

    pub fn read<T: DeserializeOwned>(&self) -> Result<T> {
        Ok(ciborium::from_reader(&self.body[..])?)
    }

    /// The hub's objects that it mentions. Each is held until it is [released](Pair::release).
    pub fn imports(&self) -> impl Iterator<Item = Export> {
        self.refs.iter().filter_map(|it| if let Reference::Mine(object) = it { Some(*object) } else { None })
    }

    fn is_reference(&self) -> bool {
        self.body == REF_BODY
    }
}

pub type Outcome = Result<Value, Rejection>;

/// Answers the hub's calls. An error is a call that the hub should not have made.
pub trait Objects: Send + 'static {
    fn serve(&mut self, pair: &mut Pair, object: u64, method: &str, args: Value) -> Result<Value>;

    fn serve_grant(&mut self, from: &str, vat: &str, method: &str, _args: Value) -> Result<Value> {
        bail!("the hub's {from} called `{method}` on a grant of {vat}")
    }
}

#[derive(Default)]
pub struct Pair {
    pub id: KernelId,
    pub stream: Stream,
    /// How often each is held. Standing references are only in the digests.
    imports: HashMap<Export, u64>,
    /// The entry that last mentioned each.
    exports: HashMap<Export, u64>,
    pub import_digest: Digest,
    pub export_digest: Digest,
    objects_made: u64,
    calls_made: u64,
    callers: HashMap<u64, oneshot::Sender<Outcome>>,
    /// The objects that the hub's calls have resolved to, while it may still pipeline calls to those.
    answers: HashMap<Question, u64>,
}

impl Pair {
    pub fn new_object(&mut self) -> Export {
        self.objects_made += 1;
        own(FIRST_NEW_OBJECT + self.objects_made)
    }

    fn lend(&mut self, (count,): (usize,)) -> Value {
        Value::of(&slots(count)).with((0..count).map(|_| Reference::Mine(self.new_object())))
    }

    /// Returns a target for pipelined calls, and the outcome.
    pub fn call(
        &mut self,
        target: Target,
        method: &str,
        args: Value,
    ) -> (Target, oneshot::Receiver<Outcome>) {
        let (result, outcome) = self.await_result();
        let args = self.export(&args);
        self.stream.send(&Entry::Call { target, method, args, reply: ReplyTo::Result(result), hops: 0 });
        (Target::Promise(Question::Result(result)), outcome)
    }

    pub fn call_grant(
        &mut self,
        [from, vat, grant]: [&str; 3],
        method: &str,
        args: Value,
    ) -> oneshot::Receiver<Outcome> {
        let ((result, outcome), args) = (self.await_result(), self.export(&args));
        self.stream.send(&Entry::CallGrant { from, vat, grant, method, args, result });
        outcome
    }

    fn await_result(&mut self) -> (u64, oneshot::Receiver<Outcome>) {
        let (caller, outcome) = oneshot::channel();
        self.calls_made += 1;
        self.callers.insert(self.calls_made, caller);
        (self.calls_made, outcome)
    }

    /// Holds an object whose name the hub's operator has given.
    pub fn claim(&mut self, object: Export) {
        self.hold(object);
        self.stream.send(&Entry::Claim(object));
    }

    fn hold(&mut self, object: Export) {
        let holds = self.imports.entry(object).or_default();
        *holds += 1;
        if *holds == 1 {
            self.import_digest.change(object, true);
        }
    }

    pub fn release(&mut self, objects: impl IntoIterator<Item = Export>) {
        for object in objects {
            let holds = self.imports.get_mut(&object).expect("it is held");
            *holds -= 1;
            if *holds == 0 {
                self.imports.remove(&object);
                self.import_digest.change(object, false);
                self.stream.send(&Entry::Drop { object, seen: self.stream.received });
            }
        }
    }

    /// Keeps for ever, and forgets, every reference that no entry will mention again.
    pub fn shelve(&mut self, in_use: impl Fn(&Export) -> bool) {
        self.imports = self.imports.drain().filter(|(object, _)| in_use(object)).collect();
        self.exports = self.exports.drain().filter(|(object, _)| object.number < FIRST_NEW_OBJECT).collect();
    }

    fn export<'a>(&mut self, value: &'a Value) -> Payload<'a> {
        for reference in &value.refs {
            if let Reference::Mine(object) = *reference
                && self.exports.insert(object, self.stream.next_number()).is_none()
            {
                self.export_digest.change(object, true);
            }
        }
        Payload { body: &value.body, refs: value.refs[..].into() }
    }

    fn import(&mut self, Payload { body, refs }: Payload<'_>) -> Value {
        let value = Value { body: body.into(), refs: refs.into_vec() };
        value.imports().for_each(|object| self.hold(object));
        value
    }

    fn take(&mut self, entry: Entry<'_>, objects: &mut impl Objects) -> Result<()> {
        self.stream.received += 1;
        match entry {
            Entry::Call { target, method, args, reply: ReplyTo::Result(result), .. } => {
                let object = match target {
                    Target::Object(object) => Some(object.number),
                    Target::Promise(question) => self.answers.get(&question).copied(),
                };
                let args = self.import(args);
                let serve = |object| match object {
                    STATION => Ok(self.lend(args.read()?)),
                    _ => objects.serve(self, object, method, args),
                };
                let value = object.map(serve).transpose()?;
                self.answer(result, value.ok_or(Code::BadTarget));
            }
            Entry::CallGrant { from, vat, method, args, result, .. } => {
                let value = objects.serve_grant(from, vat, method, self.import(args))?;
                self.answer(result, Ok(value));
            }
            Entry::Expired { result, refs } => {
                self.import(Payload { body: &[], refs });
                self.answer(result, Err(Code::Overdue));
            }
            Entry::Resolve { question: question @ Question::Result(result), outcome, .. } => {
                let caller = self.callers.remove(&result).context("the hub answered a call twice")?;
                let outcome = outcome.map(|value| self.import(value));
                if outcome.as_ref().is_ok_and(Value::is_reference) {
                    self.stream.send(&Entry::Finish(question));
                }
                _ = caller.send(outcome);
            }
            Entry::Finish(question) => _ = self.answers.remove(&question),
            Entry::Drop { object, seen } => {
                if *self.exports.get(&object).context("the hub dropped what it should keep")? <= seen {
                    self.exports.remove(&object);
                    self.export_digest.change(object, false);
                }
            }
            Entry::Claim(object) => {
                self.exports.entry(object).or_insert_with(|| {
                    self.export_digest.change(object, true);
                    0
                });
                self.stream.send(&Entry::Claimed { claim: self.stream.received, found: true });
            }
            Entry::Reconcile(Reconcile::Marker { id, scope: Scope::Total }) => {
                let echo =
                    Reconcile::Echo { id, upto: u64::MAX, digest: self.import_digest, rows: Vec::new() };
                self.stream.send(&Entry::Reconcile(echo));
            }
            Entry::Trace(Trace::Explore { id, .. } | Trace::Confirm { id }) => {
                self.stream.send(&Entry::Trace(Trace::Lost { id }));
            }
            Entry::Claimed { found: true, .. } | Entry::Ping => {}
            other => bail!("the hub sent {other:?}"),
        }
        Ok(())
    }

    fn answer(&mut self, result: u64, outcome: Result<Value, Code>) {
        let question = Question::Result(result);
        let outcome = match &outcome {
            Ok(value) => {
                if let (true, [Reference::Mine(object)]) = (value.is_reference(), &value.refs[..]) {
                    self.answers.insert(question, object.number);
                }
                Ok(self.export(value))
            }
            Err(code) => Err(Rejection::new(*code, Effect::DidNotRun, "")),
        };
        self.stream.send(&Entry::Resolve { question, outcome, keep: false });
    }
}

pub struct Member<O> {
    state: Mutex<(Pair, O)>,
    has_news: Notify,
}

impl<O: Objects> Member<O> {
    pub fn new(id: KernelId, round_trip: Duration, objects: O) -> Self {
        let pair = Pair { id, stream: Stream::new(round_trip), ..Pair::default() };
        Self { state: Mutex::new((pair, objects)), has_news: Notify::new() }
    }

    /// What `act` sends leaves together, as one crank's messages do.
    pub fn crank<T>(&self, act: impl FnOnce(&mut Pair, &mut O) -> T) -> T {
        let (pair, objects) = &mut *self.state.lock();
        if pair.stream.due().is_none() {
            self.has_news.notify_one();
        }
        act(pair, objects)
    }

    pub async fn call(&self, object: Export, method: &str, args: Value) -> Result<Outcome> {
        Ok(self.crank(|pair, _| pair.call(Target::Object(object), method, args)).1.await?)
    }

    /// Calls again after backpressure. Any other rejection is an error.
    pub async fn insist(&self, object: Export, method: &str, args: impl Fn() -> Value) -> Result<Value> {
        self.insist_on(|pair| pair.call(Target::Object(object), method, args()).1).await
    }

    pub async fn insist_on(&self, call: impl Fn(&mut Pair) -> oneshot::Receiver<Outcome>) -> Result<Value> {
        loop {
            match self.crank(|pair, _| call(pair)).await? {
                Err(refusal) if refusal.code.is_backpressure() => sleep(POLL).await,
                outcome => return Ok(outcome?),
            }
        }
    }

    /// Keeps a connection to the hub. It ends only if the hub breaks the protocol.
    pub async fn stay_linked(&self, connector: Connector, hub: KernelId, addresses: &[String]) -> Result<()> {
        loop {
            if let Ok(connection) = connector.dial(hub, addresses).await {
                self.converse(*connection.stream).await?;
            }
            sleep(POLL).await;
        }
    }

    async fn converse(&self, mut socket: connect::Stream) -> Result<()> {
        let (mut decoder, mut input, mut output) = (Decoder::default(), vec![0; 64 << 10], PREFACE.to_vec());
        self.state.lock().0.stream.greeting().encode(&mut output);
        let (mut is_greeted, mut tick, mut due) = (false, Instant::now() + TICK, None);
        loop {
            if socket.write_all(&output).await.is_err() || socket.flush().await.is_err() {
                return Ok(());
            }
            output.clear();
            let mut bytes = tokio::select! {
                biased;
                read = socket.read(&mut input) => match read {
                    Ok(0) | Err(_) => return Ok(()),
                    Ok(length) => &input[..length],
                },
                () = self.has_news.notified() => &[][..],
                () = sleep_until(due.unwrap_or(tick).min(tick)) => &[][..],
            };
            let (pair, objects) = &mut *self.state.lock();
            while let Some(frame) = decoder.next(&mut bytes, Batch::MAX_BYTES as u64)? {
                match frame {
                    Frame::Greeting(greeting) => {
                        pair.stream.resume(greeting);
                        is_greeted = true;
                    }
                    Frame::Batch { batch, .. } => {
                        pair.stream.open(&batch)?.into_iter().try_for_each(|it| pair.take(it, objects))?;
                    }
                    Frame::Ack(ack) => pair.stream.take_ack(ack)?,
                    Frame::Credit { limit } => pair.stream.take_credit(limit),
                    Frame::Ping => Frame::Pong.encode(&mut output),
                    Frame::Timed { at_us } => Frame::Echo { at_us }.encode(&mut output),
                    Frame::Goodbye(reason) if reason.contains("protocol") => bail!("the hub says: {reason}"),
                    _ => {}
                }
            }
            let is_tick = Instant::now() >= tick;
            if is_tick {
                tick = Instant::now() + TICK;
            }
            if is_greeted {
                pair.stream.write(is_tick, &mut output);
                due = pair.stream.due();
            }
        }
    }
}

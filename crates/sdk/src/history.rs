//! The saved state of an `async` call: its method, its arguments, and the result of each step so far.
//!
//! A step is anything that touches the host. On resuming, the method runs again from its start, and each step
//! that is in the history returns what it returned before, and does nothing. An `await` records only how it ended:
//! the promise is in the history, and the kernel keeps its outcome. Before it does anything new, a replay must have
//! asked for just what the first run did: see [`Trail`].
//!
//! ```text
//! body  FORMAT, class (4 bytes), method, count of argument references, arguments, trail (4 bytes), moves, steps
//! refs  the arguments' references, the target, the steps' references in order
//! step  UNIT | REFERENCE | NUMBER n | VALUE count-of-references bytes
//! ```
//!
//! Numbers are LEB128, and `method`, `arguments`, `moves` and `bytes` start with their length. Everything before the trail
//! is read by later versions of a vat, to cancel the call, so a change there needs a new `FORMAT`.

use vatkeep_abi::{Handle, Time, Until, Value, ValueBuf};

use crate::{Data, cbor, crank, trail::Trail};

const FORMAT: u8 = 1;
const UNIT: u8 = 0;
const REFERENCE: u8 = 1;
const NUMBER: u8 = 2;
const VALUE: u8 = 3;

/// Each resume replays all that came before it, so an unbounded history would cost quadratic time.
const MAX_AWAITS: u32 = 256;

/// Which call a history belongs to.
#[derive(Clone, Copy)]
pub(crate) struct Head<'a> {
    pub class: u32,
    pub target: Handle,
    pub method: &'a str,
    pub args: Value<'a>,
}

/// Why a method stopped before its end.
pub(crate) enum Stop {
    Wait { promises: Vec<Handle>, until: Until, deadline: Option<Time> },
    Tail { class: u32, target: Handle, method: &'static str, args: ValueBuf },
}

pub(crate) struct History {
    steps: ValueBuf,
    /// How far replay has come. While recording, the ends of `steps`.
    body_at: usize,
    refs_at: usize,
    awaits: u32,
    /// Whether the wait that suspended the call timed out, until replay reaches that wait.
    pub timed_out: Option<bool>,
    pub trail: Trail,
    /// The trail's digest at that wait.
    expected: u32,
    stop: Option<Stop>,
}

impl History {
    pub const EMPTY: Self = Self {
        steps: ValueBuf { body: Vec::new(), refs: Vec::new() },
        body_at: 0,
        refs_at: 0,
        awaits: 0,
        timed_out: None,
        trail: Trail::EMPTY,
        expected: 0,
        stop: None,
    };

    /// Begins the history of a call, or of the method that a tail call names, unless that is being resumed.
    pub fn begin(&mut self, head: &Head<'_>) {
        if self.timed_out.is_none() {
            self.steps = ValueBuf { body: Vec::with_capacity(128), refs: Vec::with_capacity(16) };
            (self.body_at, self.refs_at, self.awaits) = (0, 0, 0);
        }
        self.trail.clear();
        self.trail.meet(head.args.refs);
        self.trail.meet(&[head.target]);
    }

    /// `rest` is what [`open`] leaves.
    pub fn resume(&mut self, rest: Value<'_>, timed_out: bool) {
        let (expected, body) = rest.body.split_first_chunk().expect("this code saved a trail");
        let mut at = 0;
        if let moves @ [_, ..] = take_bytes(body, &mut at) {
            let moves =
                cbor::decode(Value { body: moves, refs: &[] }).unwrap_or_else(|error| unreadable(&error));
            crank::with(|crank| crank.moves.replace(moves));
        }
        self.steps = ValueBuf { body: with_room(&body[at..], 64), refs: with_room(rest.refs, 8) };
        (self.timed_out, self.expected) = (Some(timed_out), u32::from_le_bytes(*expected));
    }

    /// If replay has come to the wait that suspended the call, whether that timed out.
    pub fn reach_wait(&mut self) -> Option<bool> {
        let timed_out = if self.is_replaying() { None } else { self.timed_out.take() };
        assert!(timed_out.is_none() || self.trail.digest() == self.expected, "{}", DIVERGED);
        timed_out
    }

    pub fn save(&self, head: &Head<'_>) -> ValueBuf {
        let mut body =
            Vec::with_capacity(32 + head.method.len() + head.args.body.len() + self.steps.body.len());
        let [a, b, c, d] = head.class.to_le_bytes();
        body.extend_from_slice(&[FORMAT, a, b, c, d]);
        put_bytes(&mut body, head.method.as_bytes());
        put_number(&mut body, head.args.refs.len());
        put_bytes(&mut body, head.args.body);
        body.extend_from_slice(&self.trail.digest().to_le_bytes());
        crank::with(|crank| match &*crank.moves.borrow() {
            moves if moves.is_empty() => body.push(0),
            moves => put_bytes(&mut body, &cbor::encode(moves).body),
        });
        body.extend_from_slice(&self.steps.body);
        let mut refs = with_room(head.args.refs, 1 + self.steps.refs.len());
        refs.push(head.target);
        refs.extend_from_slice(&self.steps.refs);
        ValueBuf { body, refs }
    }

    fn is_replaying(&self) -> bool {
        self.body_at < self.steps.body.len()
    }

    pub fn stop(&mut self, stop: Stop) {
        assert!(self.stop.is_none(), "a method can wait for one thing at a time; use the SDK's joins");
        self.stop = Some(stop);
    }

    pub fn take_stop(&mut self) -> Stop {
        assert!(self.timed_out.is_none(), "{}", DIVERGED);
        self.stop.take().expect("a method can await only the SDK's promises, joins and sleeps")
    }

    pub fn count_await(&mut self) {
        self.awaits += 1;
        assert!(self.awaits <= MAX_AWAITS, "more than {MAX_AWAITS} awaits in one call; loop with `tail!`");
    }

    /// Whether the next step, which must be of this kind, comes from the history.
    fn replays(&mut self, kind: u8) -> bool {
        let Some(&recorded) = self.steps.body.get(self.body_at) else {
            assert!(self.timed_out.is_none(), "{}", DIVERGED);
            return false;
        };
        assert!(recorded == kind, "{}", DIVERGED);
        self.body_at += 1;
        true
    }

    pub fn replay_number(&mut self) -> Option<usize> {
        self.replays(NUMBER).then(|| take_number(&self.steps.body, &mut self.body_at))
    }

    pub fn record_number(&mut self, number: usize) {
        self.steps.body.push(NUMBER);
        put_number(&mut self.steps.body, number);
        self.body_at = self.steps.body.len();
    }

    fn take_refs(&mut self, count: usize) -> std::ops::Range<usize> {
        let taken = self.refs_at..self.refs_at + count;
        self.refs_at = taken.end;
        self.trail.meet(&self.steps.refs[taken.clone()]);
        taken
    }

    fn take_value(&mut self) -> Value<'_> {
        let count = take_number(&self.steps.body, &mut self.body_at);
        let refs = self.take_refs(count);
        Value { body: take_bytes(&self.steps.body, &mut self.body_at), refs: &self.steps.refs[refs] }
    }

    #[inline(always)]
    fn record(&mut self, kind: u8, value: Value<'_>) {
        self.steps.body.push(kind);
        if kind == VALUE {
            put_number(&mut self.steps.body, value.refs.len());
            put_bytes(&mut self.steps.body, value.body);
        }
        self.trail.meet(value.refs);
        self.steps.refs.extend_from_slice(value.refs);
        (self.body_at, self.refs_at) = (self.steps.body.len(), self.steps.refs.len());
    }
}

pub(crate) const DIVERGED: &str = "this call took another path on replay; \
    between awaits, it may depend only on its arguments and on what the SDK returns";

/// Splits what [`History::save`] made into its head and the rest.
#[inline]
pub(crate) fn open(state: Value<'_>) -> (Head<'_>, Value<'_>) {
    let Some((&[FORMAT, a, b, c, d], body)) = state.body.split_first_chunk() else {
        panic!("this call was suspended by a later version of the SDK")
    };
    let mut at = 0;
    let method = vatkeep_guest::text(take_bytes(body, &mut at)).expect("a method's name is text");
    let count = take_number(body, &mut at);
    let args = Value { body: take_bytes(body, &mut at), refs: &state.refs[..count] };
    let head = Head { class: u32::from_le_bytes([a, b, c, d]), target: state.refs[count], method, args };
    (head, Value { body: &body[at..], refs: &state.refs[count + 1..] })
}

#[inline(always)]
fn with_room<T: Copy>(items: &[T], more: usize) -> Vec<T> {
    let mut copy = Vec::with_capacity(items.len() + more);
    copy.extend_from_slice(items);
    copy
}

#[inline]
fn put_number(body: &mut Vec<u8>, mut number: usize) {
    while number >= 0x80 {
        body.push(number as u8 | 0x80);
        number >>= 7;
    }
    body.push(number as u8);
}

fn take_number(body: &[u8], at: &mut usize) -> usize {
    let (mut number, mut shift) = (0, 0);
    loop {
        let byte = body[*at];
        *at += 1;
        number |= usize::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return number;
        }
        shift += 7;
    }
}

fn put_bytes(body: &mut Vec<u8>, bytes: &[u8]) {
    put_number(body, bytes.len());
    body.extend_from_slice(bytes);
}

fn take_bytes<'a>(body: &'a [u8], at: &mut usize) -> &'a [u8] {
    let len = take_number(body, at);
    *at += len;
    &body[*at - len..*at]
}

#[inline(always)]
pub(crate) fn with<R>(act: impl FnOnce(&mut History) -> R) -> R {
    crank::with(|crank| act(&mut crank.history.borrow_mut()))
}

pub(crate) fn is_replaying() -> bool {
    crank::with(|crank| {
        let history = crank.history.borrow();
        crank.recording.get() && (history.is_replaying() || history.timed_out.is_some())
    })
}

/// Adds what the method asks for to its trail. A plain method has none, and the inside of a step is not replayed.
#[inline]
pub(crate) fn trace(add: impl FnOnce(&mut Trail)) {
    crank::with(|crank| {
        if crank.recording.get() {
            add(&mut crank.history.borrow_mut().trail);
        }
    });
}

enum Begin {
    /// In a plain method, or inside another step.
    Direct,
    Replay,
    Record,
}

#[inline]
fn begin(kind: u8) -> Begin {
    crank::with(|crank| {
        if !crank.recording.get() {
            Begin::Direct
        } else if crank.history.borrow_mut().replays(kind) {
            Begin::Replay
        } else {
            crank.recording.set(false);
            Begin::Record
        }
    })
}

#[inline(always)]
fn end(kind: u8, value: Value<'_>) {
    crank::with(|crank| {
        crank.history.borrow_mut().record(kind, value);
        crank.recording.set(true);
    });
}

#[inline(never)]
fn end_with_value(value: ValueBuf) {
    end(VALUE, value.as_value());
}

/// A step with no result.
pub(crate) fn unit_step(act: impl FnOnce()) {
    let begun = begin(UNIT);
    if !matches!(begun, Begin::Replay) {
        act();
    }
    if matches!(begun, Begin::Record) {
        end(UNIT, Value { body: &[], refs: &[] });
    }
}

/// A step that makes a reference.
pub(crate) fn reference_step(act: &mut dyn FnMut() -> Handle) -> Handle {
    match begin(REFERENCE) {
        Begin::Direct => act(),
        Begin::Replay => with(|history| {
            let at = history.take_refs(1).start;
            history.steps.refs[at]
        }),
        Begin::Record => {
            let handle = act();
            end(REFERENCE, Value { body: &[], refs: &[handle] });
            handle
        }
    }
}

/// A step whose result is a small number.
pub(crate) fn number_step(act: impl FnOnce() -> usize) -> usize {
    let begun = begin(NUMBER);
    if matches!(begun, Begin::Replay) {
        return with(|history| take_number(&history.steps.body, &mut history.body_at));
    }
    let number = act();
    if matches!(begun, Begin::Record) {
        with(|history| history.record_number(number));
        crank::with(|crank| crank.recording.set(true));
    }
    number
}

/// A step with any result.
pub(crate) fn value_step<R: Data>(act: impl FnOnce() -> R) -> R {
    let begun = begin(VALUE);
    if matches!(begun, Begin::Replay) {
        return with(|history| cbor::decode(history.take_value())).unwrap_or_else(|error| unreadable(&error));
    }
    let result = act();
    if matches!(begun, Begin::Record) {
        end_with_value(cbor::encode_exactly(&result));
    }
    result
}

#[cold]
fn unreadable(error: &cbor::Error) -> ! {
    panic!("a step's saved result cannot be read back: {error}")
}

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

use std::{mem, panic::Location};

use vatkeep_abi::{Deadline, Handle, Until, Value, ValueBuf};
use vatkeep_guest::seal::{self, Extent};

use crate::{
    Data,
    buffer::{Buffer, Draft},
    captures::Allowance,
    cbor::{self, AnySlot, Form, Slot},
    crank,
    hashing::Tables,
    slices,
    trail::Trail,
};

const FORMAT: u8 = 1;
const UNIT: u8 = 0;
const REFERENCE: u8 = 1;
const NUMBER: u8 = 2;
const VALUE: u8 = 3;

const NOTHING: Value<'_> = Value { body: &[], refs: &[] };

/// Each resume replays all that came before it, so an unbounded history would cost quadratic time.
const MAX_AWAITS: u32 = 256;
/// In a test with small limits.
const FEW_AWAITS: u32 = 32;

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
    Wait { promises: Vec<Handle>, until: Until, deadline: Option<Deadline> },
    Tail { class: u32, target: Handle, method: &'static str, args: ValueBuf },
}

pub(crate) struct History {
    /// The steps of earlier cranks, which lie in the delivery.
    saved: Value<'static>,
    /// The part of them that replay has yet to reach.
    ahead: Value<'static>,
    /// The steps of this crank.
    steps: Draft<'static>,
    awaits: u32,
    /// Whether the wait that suspended the call timed out, until replay reaches that wait.
    pub timed_out: Option<bool>,
    pub trail: Trail,
    /// The trail's digest at that wait.
    expected: u32,
    pub tables: Tables,
    pub allowance: Allowance,
    /// A closure that changed the method's memory. That is sound for as long as the method is not replayed.
    leak: Option<&'static Location<'static>>,
    /// With the length that `steps` had then.
    stop: Option<(Stop, usize)>,
}

impl History {
    pub const EMPTY: Self = Self {
        saved: NOTHING,
        ahead: NOTHING,
        steps: Draft::EMPTY,
        awaits: 0,
        timed_out: None,
        trail: Trail::EMPTY,
        expected: 0,
        tables: Tables::NONE,
        allowance: Allowance::FIRST,
        leak: None,
        stop: None,
    };

    /// Begins the history of a call, or of the method that a tail call names, unless that is being resumed.
    pub fn begin(&mut self, head: &Head<'_>) {
        if self.timed_out.is_none() {
            (self.saved, self.ahead, self.awaits) = (NOTHING, NOTHING, 0);
            self.steps.body.clear();
            self.steps.refs.clear();
        }
        (self.tables, self.allowance, self.leak) = (Tables::NONE, Allowance::FIRST, None);
        self.tables.watch();
        self.trail.clear();
        self.trail.meet(head.args.refs);
        self.trail.meet(&[head.target]);
    }

    /// `rest` is what [`open`] leaves.
    ///
    /// # Safety
    /// `rest` lasts until the end of the crank.
    #[inline(always)]
    pub unsafe fn resume(&mut self, rest: Value<'_>, timed_out: bool) {
        #[cold]
        #[inline(never)]
        fn restore_moves(body: &[u8]) {
            let moves = cbor::decode(Value { body, refs: &[] }).unwrap_or_else(|error| unreadable(&error));
            crank::with(|crank| crank.moves.replace(moves));
        }
        // SAFETY: this changes only the lifetime, and a history is emptied when its crank ends.
        let rest = unsafe { mem::transmute::<Value<'_>, Value<'static>>(rest) };
        let (expected, mut body) = rest.body.split_first_chunk().expect("this code saved a trail");
        if let moves @ [_, ..] = take_bytes(&mut body) {
            restore_moves(moves);
        }
        let steps = Value { body, refs: rest.refs };
        (self.saved, self.ahead) = (steps, steps);
        (self.timed_out, self.expected) = (Some(timed_out), u32::from_le_bytes(*expected));
    }

    /// If replay has come to the wait that suspended the call, whether that timed out.
    pub fn reach_wait(&mut self) -> Option<bool> {
        let timed_out = if self.is_replaying() { None } else { self.timed_out.take() };
        assert!(timed_out.is_none() || self.trail.digest() == self.expected, "{}", DIVERGED);
        timed_out
    }

    pub fn save(&self, head: &Head<'_>) -> ValueBuf {
        let (saved, steps) = (self.saved, self.steps.as_value());
        let mut body = Buffer::with_capacity(
            32 + head.method.len() + head.args.body.len() + saved.body.len() + steps.body.len(),
        );
        let [a, b, c, d] = head.class.to_le_bytes();
        body.extend(&[FORMAT, a, b, c, d]);
        put_bytes(&mut body, head.method.as_bytes());
        put_number(&mut body, head.args.refs.len());
        put_bytes(&mut body, head.args.body);
        body.extend(&self.trail.digest().to_le_bytes());
        crank::with(|crank| match &*crank.moves.borrow() {
            moves if moves.is_empty() => body.push(0),
            moves => put_bytes(&mut body, &cbor::encode(moves).body),
        });
        let mut refs = Buffer::with_capacity(head.args.refs.len() + 1 + saved.refs.len() + steps.refs.len());
        refs.extend(head.args.refs);
        refs.push(head.target);
        let mut state = Draft { body, refs };
        if !saved.body.is_empty() {
            state.extend(saved);
        }
        state.extend(steps);
        state.into_value()
    }

    fn is_replaying(&self) -> bool {
        !self.ahead.body.is_empty()
    }

    /// Traps unless a replay would find the method's variables as they are.
    pub fn assert_replayable(&mut self) {
        if let Some(at) = self.leak {
            panic!(
                "the closure at {at} changed a variable of its method, which then waited; return what the method needs"
            );
        }
        self.tables.assert_none();
    }

    pub fn stop(&mut self, stop: Stop) {
        assert!(self.stop.is_none(), "a method can wait for one thing at a time; use the SDK's joins");
        self.stop = Some((stop, self.steps.body.len()));
        seal::rest();
    }

    pub fn take_stop(&mut self) -> Stop {
        assert!(self.timed_out.is_none(), "{}", DIVERGED);
        let (stop, steps) =
            self.stop.take().expect("a method can await only the SDK's promises, joins and sleeps");
        assert!(
            steps == self.steps.body.len(),
            "a destructor, or another future, used the SDK as the method stopped; every variable is dropped at each \
             `await` and `tail!`"
        );
        stop
    }

    pub fn count_await(&mut self) {
        self.awaits += 1;
        let most = if slices::has_small_limits() { FEW_AWAITS } else { MAX_AWAITS };
        assert!(self.awaits <= most, "more than {most} awaits in one call; loop with `tail!`");
    }

    /// Whether the next step, which must be of this kind, comes from the history.
    #[inline(always)]
    fn replays(&mut self, kind: u8) -> bool {
        let Some(&recorded) = self.ahead.body.split_off_first() else {
            assert!(self.timed_out.is_none(), "{}", DIVERGED);
            return false;
        };
        assert!(recorded == kind, "{}", DIVERGED);
        true
    }

    #[inline(always)]
    pub fn replay_number(&mut self) -> Option<usize> {
        self.replays(NUMBER).then(|| take_number(&mut self.ahead.body))
    }

    #[inline(always)]
    pub fn record_number(&mut self, number: usize) {
        self.steps.body.push(NUMBER);
        put_number(&mut self.steps.body, number);
    }

    #[inline(always)]
    fn take_refs(&mut self, count: usize) -> &'static [Handle] {
        let refs = take(&mut self.ahead.refs, count);
        self.trail.meet(refs);
        refs
    }

    #[inline(never)]
    fn take_value(&mut self) -> Value<'static> {
        let mut ahead = self.ahead.body;
        let (count, body) = (take_number(&mut ahead), take_bytes(&mut ahead));
        self.ahead.body = ahead;
        Value { body, refs: self.take_refs(count) }
    }

    #[cold]
    #[inline(never)]
    fn record_long(&mut self, value: Value<'_>) {
        self.steps.body.push(VALUE);
        put_number(&mut self.steps.body, value.refs.len());
        put_bytes(&mut self.steps.body, value.body);
    }

    #[inline(always)]
    fn record(&mut self, kind: u8, value: Value<'_>) {
        match (kind, u8::try_from(value.refs.len()), u8::try_from(value.body.len())) {
            (VALUE, Ok(refs @ ..0x80), Ok(bytes @ ..0x80)) => {
                self.steps.body.extend(&[VALUE, refs, bytes]);
                self.steps.body.extend(value.body);
            }
            (VALUE, ..) => self.record_long(value),
            _ => self.steps.body.push(kind),
        }
        self.trail.meet(value.refs);
        for &handle in value.refs {
            self.steps.refs.push(handle);
        }
    }
}

pub(crate) const DIVERGED: &str = "this call took another path on replay; \
    between awaits, it may depend only on its arguments and on what the SDK returns";

/// Splits what [`History::save`] made into its head and the rest.
#[inline(always)]
pub(crate) fn open(state: Value<'_>) -> (Head<'_>, Value<'_>) {
    let Some((&[FORMAT, a, b, c, d], mut body)) = state.body.split_first_chunk() else {
        panic!("this call was suspended by a later version of the SDK")
    };
    let method = vatkeep_guest::text(take_bytes(&mut body)).expect("a method's name is text");
    let (count, mut refs) = (take_number(&mut body), state.refs);
    let args = Value { body: take_bytes(&mut body), refs: take(&mut refs, count) };
    let head = Head { class: u32::from_le_bytes([a, b, c, d]), target: take(&mut refs, 1)[0], method, args };
    (head, Value { body, refs })
}

#[inline(always)]
fn put_number(body: &mut Buffer<'_, u8>, number: usize) {
    #[inline(never)]
    fn put_low_digits(body: &mut Buffer<'_, u8>, mut number: usize) -> usize {
        while number >= 0x80 {
            body.push(number as u8 | 0x80);
            number >>= 7;
        }
        number
    }
    let last = if number < 0x80 { number } else { put_low_digits(body, number) };
    body.push(last as u8);
}

#[inline(always)]
fn take_number(body: &mut &[u8]) -> usize {
    let (mut number, mut shift) = (0, 0_u32);
    loop {
        let byte = take(body, 1)[0];
        number |= usize::from(byte & 0x7f).wrapping_shl(shift);
        if byte < 0x80 {
            return number;
        }
        shift = shift.wrapping_add(7);
    }
}

#[inline(always)]
fn put_bytes(body: &mut Buffer<'_, u8>, bytes: &[u8]) {
    put_number(body, bytes.len());
    body.extend(bytes);
}

#[inline(always)]
fn take_bytes<'a>(body: &mut &'a [u8]) -> &'a [u8] {
    let len = take_number(body);
    take(body, len)
}

#[inline(always)]
fn take<'a, T>(items: &mut &'a [T], count: usize) -> &'a [T] {
    items.split_off(..count).expect("a saved call is whole")
}

#[inline(always)]
pub(crate) fn with<R>(act: impl FnOnce(&mut History) -> R) -> R {
    crank::with(
        #[inline(always)]
        |crank| act(&mut crank.history.borrow_mut()),
    )
}

pub(crate) fn is_replaying() -> bool {
    crank::with(|crank| {
        let history = crank.history.borrow();
        crank.is_recording() && (history.is_replaying() || history.timed_out.is_some())
    })
}

/// Adds what the method asks for to its trail. A plain method has none, and the inside of a step is not replayed.
#[inline(always)]
pub(crate) fn trace(add: impl FnOnce(&mut Trail)) {
    crank::with(|crank| {
        if crank.is_recording() {
            add(&mut crank.history.borrow_mut().trail);
        }
    });
}

/// Traces a value that is sent or stored. That earns fuel, so a replay, which only writes it, must earn as much.
#[inline(always)]
pub(crate) fn trace_given(value: Value<'_>) {
    if is_replaying() {
        crank::host(|host| host.replayed(value));
    }
    trace(|trail| _ = trail.value(value));
}

enum Begin {
    /// In a plain method, or inside another step.
    Direct,
    Replay,
    Record,
}

#[inline(always)]
fn begin(kind: u8) -> Begin {
    if crank::with(|crank| crank.is_recording()) { begin_recorded(kind) } else { Begin::Direct }
}

#[inline(never)]
fn begin_recorded(kind: u8) -> Begin {
    if with(|history| history.replays(kind)) {
        return Begin::Replay;
    }
    crank::with(|crank| crank.set_recording(false));
    with(|history| history.tables.look());
    Begin::Record
}

#[inline(always)]
fn end(kind: u8, value: Value<'_>) {
    with(
        #[inline(always)]
        |history| history.record(kind, value),
    );
    record_again();
}

#[inline(always)]
fn record_again() {
    with(|history| history.tables.watch());
    crank::with(|crank| crank.set_recording(true));
}

#[inline(never)]
fn end_with_value(body: &[u8], refs: &[Handle]) {
    end(VALUE, Value { body, refs });
}

#[inline(never)]
fn end_with_own(result: &dyn cbor::AnyValue) {
    cbor::with_encoded(Form::Exact, result, |value| end_with_value(value.body, value.refs));
}

/// In a hook, what `make` gives, unless it used the SDK for that.
pub(crate) fn without_steps<R>(make: impl FnOnce() -> R) -> Option<R> {
    let before = with(|history| history.steps.body.len());
    record_again();
    let made = make();
    crank::with(|crank| crank.set_recording(false));
    (with(|history| history.steps.body.len()) == before).then_some(made)
}

/// A step with no result.
pub(crate) fn unit_step(act: impl FnOnce()) {
    let begun = begin(UNIT);
    if !matches!(begun, Begin::Replay) {
        act();
    }
    if matches!(begun, Begin::Record) {
        end(UNIT, NOTHING);
    }
}

/// A step that makes a reference.
#[inline(always)]
pub(crate) fn reference_step(act: impl FnOnce() -> Handle) -> Handle {
    let begun = begin(REFERENCE);
    if matches!(begun, Begin::Replay) {
        return with(|history| history.take_refs(1)[0]);
    }
    let handle = act();
    if matches!(begun, Begin::Record) {
        end(REFERENCE, Value { body: &[], refs: &[handle] });
    }
    handle
}

/// A step whose result is a small number.
pub(crate) fn number_step(act: impl FnOnce() -> usize) -> usize {
    let begun = begin(NUMBER);
    if matches!(begun, Begin::Replay) {
        return with(|history| take_number(&mut history.ahead.body));
    }
    let number = act();
    if matches!(begun, Begin::Record) {
        with(|history| history.record_number(number));
        record_again();
    }
    number
}

/// A step that runs the vat's own code. All that the method learns of it is what is saved, which the first run reads just as
/// a replay does. `act` is given a place to save its result, or else this gives `None`.
#[inline(always)]
pub(crate) fn value_step<'a>(
    at: &'static Location<'static>,
    recorded: &'a mut Option<ValueBuf>,
    mut act: impl FnMut(Option<&mut ValueBuf>),
) -> Option<Value<'a>> {
    match begin(VALUE) {
        Begin::Direct => {
            act(None);
            None
        }
        Begin::Replay => Some(with(History::take_value)),
        Begin::Record => {
            let saved = record_sealed(at, &mut || {
                let mut saved = ValueBuf::default();
                act(Some(&mut saved));
                saved
            });
            Some(recorded.insert(saved).as_value())
        }
    }
}

#[inline(never)]
fn record_sealed(at: &'static Location<'static>, act: &mut dyn FnMut() -> ValueBuf) -> ValueBuf {
    let saved = sealed(at, act);
    end_with_value(&saved.body, &saved.refs);
    saved
}

/// Every step that runs the vat's code, even through serde, must use this. Otherwise a static could be left with a block that
/// is not the method's, and a later seal would put back a pointer to it after it was freed.
#[inline(always)]
pub(crate) fn sealed<R>(at: &'static Location<'static>, act: &mut dyn FnMut() -> R) -> R {
    let has_leaked = with(|history| history.leak.is_some());
    let (result, is_unchanged) =
        if has_leaked { (act(), true) } else { seal::sealed(crank::with(Extent::of), act) };
    if !is_unchanged {
        with(|history| history.leak = Some(at));
    }
    result
}

/// A step whose result is of the SDK's own types, which need no reading back.
pub(crate) fn own_step<R: Data>(act: impl FnOnce() -> R) -> R {
    let begun = begin(VALUE);
    if matches!(begun, Begin::Replay) {
        let mut result = Slot::EMPTY;
        read_saved(&mut result, with(History::take_value));
        return result.into_value();
    }
    let result = act();
    if matches!(begun, Begin::Record) {
        end_with_own(&&result);
    }
    result
}

#[inline(never)]
pub(crate) fn read_saved(slot: &mut impl AnySlot, saved: Value<'_>) {
    cbor::decode_to(slot, saved, cbor::Writer::ThisVat).unwrap_or_else(|error| unreadable(&error));
}

#[cold]
fn unreadable(error: &cbor::Error) -> ! {
    panic!("a step's saved result cannot be read back: {error}")
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEAD: Head<'_> =
        Head { class: 7, target: Handle(0), method: "m", args: Value { body: &[0x80], refs: &[Handle(1)] } };

    /// `state` must outlast the result.
    fn resumed(state: &ValueBuf) -> History {
        let (mut history, (head, rest)) = (History::EMPTY, open(state.as_value()));
        // SAFETY: the caller keeps `state`.
        unsafe { history.resume(rest, false) };
        history.begin(&head);
        history
    }

    #[test]
    fn a_saved_call_has_the_documented_bytes() {
        let mut history = History::EMPTY;
        history.begin(&HEAD);
        history.record(UNIT, NOTHING);
        history.record(REFERENCE, Value { body: &[], refs: &[Handle(2)] });
        history.record_number(300);
        history.record(VALUE, Value { body: &[9], refs: &[Handle(3)] });
        let state = history.save(&HEAD);
        let head_and_trail = [1, 7, 0, 0, 0, 1, b'm', 1, 1, 0x80, 0, 0, 0, 0, 0];
        assert_eq!(state.body, [&head_and_trail[..], &[0, 1, 2, 0xac, 2, 3, 1, 1, 9]].concat());
        assert_eq!(state.refs, [1, 0, 2, 3].map(Handle));
    }

    #[test]
    fn steps_of_any_size_from_every_earlier_crank_are_replayed_in_order() {
        let sizes = [(0, 0), (127, 127), (128, 0), (1, 128), (20_000, 3), (5, 1)];
        let values = sizes
            .map(|(bytes, refs)| ValueBuf { body: vec![0xee; bytes], refs: (0..refs).map(Handle).collect() });
        let mut first = History::EMPTY;
        first.begin(&HEAD);
        let mut state = first.save(&HEAD);
        for (crank, new) in values.iter().enumerate() {
            let mut history = resumed(&state);
            for earlier in &values[..crank] {
                assert!(history.replays(VALUE));
                assert_eq!(history.take_value(), earlier.as_value());
            }
            assert_eq!(history.reach_wait(), Some(false));
            history.record(VALUE, new.as_value());
            state = history.save(&HEAD);
        }
    }
}

//! [`Ref::read`] and [`Ref::update`]. A vat has hundreds, so all but the closure itself is compiled once for each type of object.

use std::panic::Location;

use vatkeep_abi::{Handle, Value, ValueBuf};

use crate::{
    Data, Object, Ref,
    cbor::{self, Form, Slot},
    crank,
    data::Claim,
    history,
    reference::trace_use,
    stored::{self, Borrower},
};

trait Closure<T>: Borrower<T> {
    fn read_result(&mut self, saved: Value<'_>);
}

/// A result that is not saved goes straight to the slot.
impl<T, R: Data, F: Fn(&mut T) -> R> Borrower<T> for (&F, &mut Slot<R>) {
    fn run(&mut self, state: &mut T, saved: Option<&mut ValueBuf>) {
        deliver(self.0(state), self.1, saved);
    }
}

impl<T, R: Data, F: Fn(&mut T) -> R> Closure<T> for (&F, &mut Slot<R>) {
    fn read_result(&mut self, saved: Value<'_>) {
        history::read_saved(self.1, saved);
    }
}

#[inline(never)]
fn deliver<R: Data>(result: R, slot: &mut Slot<R>, saved: Option<&mut ValueBuf>) {
    let mut result = Slot::holding(result);
    let Some(saved) = saved else { return *slot = result };
    *saved = cbor::encode_any(Form::Exact, &result.value());
    if !result.value().proves(Claim::ReadsBack) {
        cbor::assert_is_copy(saved.as_value(), result.value());
    }
    crank::discard(&mut result);
}

/// Unless it `WRITES`, `act` must pass on only a shared borrow.
#[inline(always)]
#[track_caller]
pub(crate) fn take<const WRITES: bool, T: Object, R: Data>(object: Ref<T>, act: impl Fn(&mut T) -> R) -> R {
    let mut result = Slot::EMPTY;
    run::<WRITES, T>(object.handle(), Location::caller(), &mut (&act, &mut result));
    result.into_value()
}

#[inline(never)]
fn run<const WRITES: bool, T: Object>(
    object: Handle,
    at: &'static Location<'static>,
    act: &mut dyn Closure<T>,
) {
    trace_use(object, (at.line() << 8) ^ at.column());
    let mut recorded = None;
    let saved = history::value_step(at, &mut recorded, |saved| {
        let lend = if WRITES { stored::lend_for_writing } else { stored::lend_for_reading };
        stored::fetch::<T, _>(object, at, |record| lend(object, record, act, saved));
    });
    if let Some(saved) = saved {
        act.read_result(saved);
    }
}

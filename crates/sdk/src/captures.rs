//! Adds the data that a step's closure captures to the trail. `#[methods]` finds the captures.

use serde::Serialize;

use crate::{
    buffer::Room,
    cbor::{AnyValue, Encoder, Form},
    crank, history,
};

/// How much of its captures a call may still digest. Without a bound, a loop whose every step names one long list would
/// cost its square. A replay spends it just as the first run did.
pub(crate) struct Allowance(isize);

impl Allowance {
    pub const FIRST: Self = Self(128 << 10);
    const BYTES_PER_CAPTURE: isize = 32;
}

/// A variable that a step's closure captures. It counts if it is data; method lookup chooses.
pub struct Capture<'a, T: ?Sized>(pub &'a T);

pub trait TraceCapture {
    fn trace(&self) {}
}

impl<T: ?Sized> TraceCapture for Capture<'_, T> {}

impl<T: Serialize + ?Sized> TraceCapture for &Capture<'_, T> {
    #[inline(always)]
    fn trace(&self) {
        trace(&self.0);
    }
}

#[inline(never)]
fn trace(value: &dyn AnyValue) {
    let add = |bytes| {
        history::with(|history| {
            history.allowance.0 += bytes;
            history.allowance.0
        })
    };
    if crank::with(|crank| crank.is_recording()) && add(Allowance::BYTES_PER_CAPTURE) > 0 {
        let mut room = Room::new();
        let mut encoder = Encoder::within(&mut room, Form::Exact);
        encoder.write_leniently(value);
        add(-encoder.as_value().body.len().cast_signed());
        history::trace(|trail| _ = trail.value(encoder.as_value()));
    }
}

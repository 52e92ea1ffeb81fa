//! A digest of everything that an `async` call has asked for, which its replay must arrive at again.
//!
//! A handle's number differs from crank to crank, so a reference counts by the place at which it first came to the
//! call: as an argument, in a step's result or in an awaited value. The digest guards against mistakes, not malice:
//! only a vat's own code can choose another path.
//!
//! The macros refuse the usual cause of another path outright:
//!
//! ```compile_fail
//! #[vatkeep_sdk::record]
//! struct Prices(std::collections::HashMap<String, u64>);
//! ```

use std::{hash::Hasher, sync::Arc};

use serde::Serialize;
use vatkeep_abi::{Handle, Value};

use crate::{
    buffer::Room,
    cbor::{Encoder, Form},
    history,
    plain::{Claim, Whole},
};

/// A variable that a step's closure captures. It counts if it is data, or shares some; method lookup chooses.
pub struct Capture<'a, T: ?Sized>(pub &'a T);

pub trait TraceCapture {
    fn add_to(&self, _trail: &mut Trail) {}

    fn trace(&self) {
        history::trace(|trail| self.add_to(trail));
    }
}

impl<T: ?Sized> TraceCapture for Capture<'_, T> {}

impl<T: Sharing + ?Sized> TraceCapture for &Capture<'_, T> {
    fn add_to(&self, trail: &mut Trail) {
        self.0.add_shared(trail);
    }
}

/// An `Arc` of data, which serde does not write, or what holds some.
pub trait Sharing {
    fn add_shared(&self, trail: &mut Trail);
}

impl<T: Serialize + ?Sized> Sharing for Arc<T> {
    fn add_shared(&self, trail: &mut Trail) {
        TraceCapture::add_to(&&&Capture(&**self), trail);
    }
}

impl<T: Sharing> Sharing for [T] {
    fn add_shared(&self, trail: &mut Trail) {
        self.iter().for_each(|item| item.add_shared(trail));
    }
}

macro_rules! sharing {
    ($($holder:ty $(where T: ?$sized:ident)? => |$own:ident| $held:expr;)+) => {$(
        impl<T: Sharing $(+ ?$sized)?> Sharing for $holder {
            fn add_shared(&self, trail: &mut Trail) {
                let $own = self;
                $held.add_shared(trail);
            }
        }
    )+};
}

sharing! {
    &T where T: ?Sized => |own| **own;
    &mut T where T: ?Sized => |own| **own;
    Option<T> => |own| own.as_slice();
    Vec<T> => |own| own.as_slice();
}

impl<T: Serialize + ?Sized> TraceCapture for &&Capture<'_, T> {
    fn add_to(&self, trail: &mut Trail) {
        let mut room = Room::new();
        let mut encoder = Encoder::within(&mut room, Form::Exact);
        encoder.write_leniently(self.0);
        trail.value(encoder.as_value());
    }
}

pub trait MayChange {
    fn may_change(&self) -> bool {
        true
    }
}

impl<T: ?Sized> MayChange for Capture<'_, T> {}

impl<T: Whole> MayChange for &Capture<'_, T> {
    fn may_change(&self) -> bool {
        !self.0.proves(Claim::Plain)
    }
}

/// Lasts as long as a step's closure runs, and traps if that changes what it captures, as it can an atomic or a `Mutex`.
/// The replay would not see the change.
pub struct Unchanged<F: Fn(&mut Trail)> {
    add_captures: F,
    before: u64,
}

impl<F: Fn(&mut Trail)> Unchanged<F> {
    pub fn new(add_captures: F) -> Self {
        Self { before: Self::digest(&add_captures), add_captures }
    }

    fn digest(add_captures: &F) -> u64 {
        let mut trail = Trail::EMPTY;
        // Only an `async` call has met its target, and no other is replayed.
        if history::with(|history| history.trail.met != 0) {
            add_captures(&mut trail);
        }
        trail.digest
    }
}

impl<F: Fn(&mut Trail)> Drop for Unchanged<F> {
    fn drop(&mut self) {
        assert!(
            std::thread::panicking() || Self::digest(&self.add_captures) == self.before,
            "a `read` or `update` closure changed a variable of its method; return what the method needs"
        );
    }
}

/// Most cranks have no more handles than this.
const FIRST_HANDLES: usize = 16;

pub struct Trail {
    digest: u64,
    /// By handle. 0 for one that has not come to the call.
    first_places: [u32; FIRST_HANDLES],
    later_places: Vec<u32>,
    met: u32,
}

impl Trail {
    pub const EMPTY: Self = Self { digest: 0, first_places: [0; _], later_places: Vec::new(), met: 0 };

    #[inline(always)]
    pub fn clear(&mut self) {
        if self.met != 0 {
            *self = Self::EMPTY;
        }
    }

    /// These references have come to the call.
    #[inline(always)]
    pub fn meet(&mut self, handles: &[Handle]) {
        for &handle in handles {
            self.met = self.met.wrapping_add(1);
            match self.first_places.get_mut(handle.0 as usize) {
                Some(place @ 0) => *place = self.met,
                Some(_) => {}
                None => self.meet_later(handle),
            }
        }
    }

    #[cold]
    #[inline(never)]
    fn meet_later(&mut self, handle: Handle) {
        let index = handle.0 as usize;
        if index >= self.later_places.len() {
            self.later_places.resize(index + FIRST_HANDLES, 0);
        }
        if self.later_places[index] == 0 {
            self.later_places[index] = self.met;
        }
    }

    #[inline]
    pub fn number(&mut self, number: u64) -> &mut Self {
        self.digest =
            (self.digest.rotate_left(29) ^ number).wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        self
    }

    #[inline(never)]
    pub fn bytes(&mut self, bytes: &[u8]) -> &mut Self {
        let (words, rest) = bytes.as_chunks();
        for word in words {
            self.number(u64::from_le_bytes(*word));
        }
        let last = match bytes.last_chunk() {
            Some(last) => u64::from_le_bytes(*last),
            None => rest.iter().fold(0, |word, &byte| word << 8 | u64::from(byte)),
        };
        self.number(last).number(bytes.len() as u64)
    }

    #[inline(always)]
    pub fn handles(&mut self, handles: &[Handle]) -> &mut Self {
        for handle in handles {
            let index = handle.0 as usize;
            let place = self.first_places.get(index).or_else(|| self.later_places.get(index));
            self.number(place.map_or(0, |&place| place.into()));
        }
        self
    }

    #[inline(always)]
    pub fn value(&mut self, value: Value<'_>) -> &mut Self {
        self.bytes(value.body).handles(value.refs)
    }

    pub fn digest(&self) -> u32 {
        (self.digest >> 32) as u32
    }
}

impl Hasher for Trail {
    fn write(&mut self, bytes: &[u8]) {
        self.bytes(bytes);
    }

    fn finish(&self) -> u64 {
        self.digest
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reference_counts_by_when_it_first_came_whatever_its_number() {
        let mut trail = Trail::EMPTY;
        let mut digest = |met: [u32; 3], used: u32| {
            trail.clear();
            trail.meet(&met.map(Handle));
            trail.handles(&[Handle(used)]).digest()
        };
        let [first, second, unmet] = [0, 1, 2].map(|used| digest([0, 1, 0], used));
        assert!(first != second && second != unmet);
        for [a, b, other] in [[15, 16, 17], [16, 15, 0], [900, 40, 16], [3, 5000, 900]] {
            assert_eq!([a, b, other].map(|used| digest([a, b, a], used)), [first, second, unmet]);
        }
    }
}

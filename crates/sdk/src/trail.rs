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

use serde::Serialize;
use vatkeep_abi::{Handle, Value};

/// A variable that a step's closure captures. It goes into the trail if it is data; method lookup chooses.
pub struct Capture<'a, T: ?Sized>(pub &'a T);

pub trait TraceCapture {
    fn trace(&self) {}
}

impl<T: ?Sized> TraceCapture for Capture<'_, T> {}

impl<T: Serialize + ?Sized> TraceCapture for &Capture<'_, T> {
    fn trace(&self) {
        crate::history::trace(|trail| _ = trail.value(crate::cbor::encode_exactly(self.0).as_value()));
    }
}

pub(crate) struct Trail {
    digest: u64,
    /// By handle. 0 for one that has not come to the call.
    places: Vec<u32>,
    met: u32,
}

impl Trail {
    pub const EMPTY: Self = Self { digest: 0, places: Vec::new(), met: 0 };

    /// Starts again, with room for the references of most calls.
    pub fn clear(&mut self) {
        *self = Self { digest: 0, places: Vec::from([0; 16]), met: 0 };
    }

    /// These references have come to the call.
    pub fn meet(&mut self, handles: &[Handle]) {
        for handle in handles {
            let index = handle.0 as usize;
            if index >= self.places.len() {
                self.grow(index);
            }
            self.met = self.met.wrapping_add(1);
            if self.places[index] == 0 {
                self.places[index] = self.met;
            }
        }
    }

    #[cold]
    #[inline(never)]
    fn grow(&mut self, index: usize) {
        self.places.resize(index + 16, 0);
    }

    #[inline]
    pub fn number(&mut self, number: u64) -> &mut Self {
        self.digest =
            (self.digest.rotate_left(29) ^ number).wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        self
    }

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

    pub fn handles(&mut self, handles: &[Handle]) -> &mut Self {
        for handle in handles {
            self.number(self.places.get(handle.0 as usize).map_or(0, |&place| place.into()));
        }
        self
    }

    pub fn value(&mut self, value: Value<'_>) -> &mut Self {
        self.bytes(value.body).handles(value.refs)
    }

    pub fn digest(&self) -> u32 {
        (self.digest >> 32) as u32
    }
}

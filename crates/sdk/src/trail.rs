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

use vatkeep_abi::{Handle, Value};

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

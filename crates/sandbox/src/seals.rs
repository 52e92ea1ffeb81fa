//! Saves parts of a vat's memory, and later compares some and puts the rest back. See `vatkeep_guest::seal`.
//!
//! A seal writes only where cards are marked already, or writes what is there, so the reset after a crank misses nothing.

use std::{ops::Range, sync::Arc};

use vatkeep_guest::layout::GRAIN_BYTES;

use crate::{
    memory::{Image, written},
    rewrite::CARD_BYTES,
};

/// A method's, and one of its steps'.
const MAX_SEALS: usize = 2;
const BYTES_PER_FUEL: usize = 64;
const RANGE_FUEL: usize = 4;
/// Larger buffers are not kept for the next crank.
const KEPT_BYTES: usize = 64 << 10;

/// Ranges of memory, and their bytes end to end.
#[derive(Default)]
struct Saved {
    ranges: Vec<Range<usize>>,
    bytes: Vec<u8>,
}

impl Saved {
    /// `None` if one is outside the memory, or if together they are larger than it.
    fn fill(&mut self, memory: &[u8], ranges: impl Iterator<Item = Range<usize>>) -> Option<()> {
        self.ranges.clear();
        self.bytes.clear();
        for range in ranges {
            match self.ranges.last_mut() {
                Some(last) if last.end == range.start => last.end = range.end,
                _ => self.ranges.push(range),
            }
        }
        for range in &self.ranges {
            let fits = self.bytes.len() + range.len() <= memory.len();
            self.bytes.extend_from_slice(memory.get(range.clone()).filter(|_| fits)?);
        }
        Some(())
    }

    fn parts(&self) -> impl Iterator<Item = (Range<usize>, &[u8])> {
        let mut rest = &self.bytes[..];
        self.ranges.iter().map_while(move |range| Some((range.clone(), rest.split_off(..range.len())?)))
    }

    fn put_back(&self, memory: &mut [u8]) {
        self.parts().for_each(|(range, bytes)| memory[range].copy_from_slice(bytes));
    }

    fn fuel(&self) -> usize {
        self.bytes.len() / BYTES_PER_FUEL + RANGE_FUEL * self.ranges.len()
    }
}

#[derive(Default)]
struct Seal {
    statics: Range<usize>,
    /// Those that the crank may have written by then. The rest were as in the module's image.
    written: Saved,
    compared: Saved,
}

impl Seal {
    fn fuel(&self) -> usize {
        self.statics.len() / CARD_BYTES / BYTES_PER_FUEL + self.written.fuel() + self.compared.fuel()
    }
}

/// The ranges of a heap whose grains have their bits set.
pub fn set_grains(heap: usize, bits: &[u8]) -> impl Iterator<Item = Range<usize>> {
    bits.as_chunks().0.iter().enumerate().flat_map(move |(nth, word)| {
        let mut word = u64::from_le_bytes(*word);
        std::iter::from_fn(move || {
            let first = word.trailing_zeros();
            let end = first + word.checked_shr(first)?.trailing_ones();
            word &= u64::MAX.unbounded_shl(end);
            let [start, end] = [first, end].map(|bit| heap + (64 * nth + bit as usize) * GRAIN_BYTES);
            Some(start..end)
        })
    })
}

/// Each method gives `None` for a misuse, and otherwise the fuel that it has used.
#[derive(Default)]
pub struct Seals {
    image: Arc<Image>,
    seals: [Seal; MAX_SEALS],
    count: usize,
    kept: Saved,
    has_grown: bool,
}

impl Seals {
    pub fn new(image: Arc<Image>) -> Self {
        Self { image, ..Self::default() }
    }

    pub fn seal(
        &mut self,
        memory: &[u8],
        cards: &[u8],
        statics: Range<usize>,
        compared: impl Iterator<Item = Range<usize>>,
    ) -> Option<usize> {
        let seal = self.seals.get_mut(self.count).filter(|_| statics.end <= memory.len())?;
        self.count += 1;
        seal.statics = statics.clone();
        let filled =
            seal.written.fill(memory, written(cards, statics)).and(seal.compared.fill(memory, compared));
        self.has_grown |= seal.fuel() > KEPT_BYTES / BYTES_PER_FUEL;
        filled.map(|()| seal.fuel())
    }

    /// Ends the latest seal, and puts back its statics but for `kept`. Also gives whether the rest is unchanged.
    pub fn unseal(
        &mut self,
        memory: &mut [u8],
        cards: &[u8],
        kept: &[Range<usize>],
    ) -> Option<(bool, usize)> {
        self.count = self.count.checked_sub(1)?;
        let seal = &self.seals[self.count];
        let is_unchanged = seal.compared.parts().all(|(range, bytes)| memory[range] == *bytes);
        let filled = self.kept.fill(memory, kept.iter().cloned());
        self.has_grown |= self.kept.bytes.len() > KEPT_BYTES;
        let mut fuel = filled.map(|()| seal.fuel() + 2 * self.kept.fuel())?;
        for range in written(cards, seal.statics.clone()) {
            fuel += range.len() / BYTES_PER_FUEL;
            self.image.restore_range(memory, range);
        }
        seal.written.put_back(memory);
        self.kept.put_back(memory);
        Some((is_unchanged, fuel))
    }

    pub fn reset(&mut self) {
        self.count = 0;
        if self.has_grown {
            *self = Self::new(self.image.clone());
        }
    }
}

//! Saves parts of a vat's memory, and later compares some and puts the rest back. See `vatkeep_guest::seal`.
//!
//! A seal writes only where cards are marked already, or writes what is there, so the reset after a crank misses nothing.
//! It clears the heap's cards as it copies them, and marks them again before that reset.

use std::{ops::Range, sync::Arc};

use vatkeep_guest::layout::GRAIN_BYTES;

use crate::{
    memory::{Image, written},
    rewrite::CARD_BYTES,
};

/// A method's, and one of its steps'.
const MAX_SEALS: usize = 2;
const BYTES_PER_FUEL: usize = 64;
const CARDS_PER_FUEL: usize = 128;
/// How much of the heap one word of bits stands for.
const WORD_BYTES: usize = 64 * GRAIN_BYTES;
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
    frames: Saved,
    /// Where the bits are that say which grains of the heap to compare.
    bits: Range<usize>,
}

impl Seal {
    fn fuel(&self) -> usize {
        self.statics.len() / CARD_BYTES / BYTES_PER_FUEL + self.written.fuel() + self.frames.fuel()
    }
}

/// The ranges of a heap whose grains have their bits set.
fn set_grains(heap: usize, bits: &[u8]) -> impl Iterator<Item = Range<usize>> {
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

/// The start of the heap as it was at the latest seal. Only what has been written since is copied or compared, so a step
/// does not pay for memory that it leaves alone.
#[derive(Default)]
struct Shadow {
    heap: usize,
    bytes: Vec<u8>,
}

impl Shadow {
    fn range(&self) -> Range<usize> {
        self.heap..self.heap + self.bytes.len()
    }

    /// A card that begins before the heap also stands for statics, and is left alone.
    fn own_cards<'a>(&self, cards: &'a mut [u8]) -> &'a mut [u8] {
        &mut cards[self.heap.div_ceil(CARD_BYTES)..self.range().end.div_ceil(CARD_BYTES)]
    }

    /// Brings it up to date, with at least `bytes` of the heap.
    fn update(&mut self, memory: &[u8], cards: &mut [u8], heap: usize, bytes: usize) -> Option<usize> {
        if self.bytes.is_empty() {
            self.heap = heap.min(memory.len());
        }
        let whole = memory.get(heap..).filter(|_| heap == self.heap)?;
        let new = whole.get(self.bytes.len()..bytes.min(whole.len())).unwrap_or_default();
        let mut copied = new.len();
        for range in written(cards, self.range()) {
            copied += range.len();
            self.bytes[range.start - heap..range.end - heap].copy_from_slice(&memory[range]);
        }
        self.bytes.extend_from_slice(new);
        let cards = self.own_cards(cards);
        cards.fill(0);
        Some(copied / BYTES_PER_FUEL + cards.len() / CARDS_PER_FUEL)
    }

    /// Whether each grain whose bit is set is as it was, and the fuel.
    fn compare(&self, memory: &[u8], cards: &[u8], bits: &[u8]) -> (bool, usize) {
        let (whole, mut compared) = (&memory[self.range()], 0);
        let is_unchanged = written(cards, self.range()).all(|range| {
            compared += range.len();
            let (start, end) = (range.start - self.heap, range.end - self.heap);
            let [first, last] =
                [start / WORD_BYTES, end.div_ceil(WORD_BYTES)].map(|word| word.min(bits.len() / 8));
            set_grains(first * WORD_BYTES, &bits[8 * first..8 * last])
                .map(|grains| grains.start.clamp(start, end)..grains.end.clamp(start, end))
                .all(|part| whole[part.clone()] == self.bytes[part])
        });
        (is_unchanged, compared / BYTES_PER_FUEL + whole.len() / CARD_BYTES / CARDS_PER_FUEL)
    }
}

/// Each method gives `None` for a misuse, and otherwise the fuel that it has used.
#[derive(Default)]
pub struct Seals {
    image: Arc<Image>,
    seals: [Seal; MAX_SEALS],
    count: usize,
    shadow: Shadow,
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
        cards: &mut [u8],
        statics: Range<usize>,
        frames: &[Range<usize>],
        heap: usize,
        bits: Range<usize>,
    ) -> Option<usize> {
        let seal = self.seals.get_mut(self.count).filter(|_| statics.end.max(bits.end) <= memory.len())?;
        self.count += 1;
        let heap_fuel = match bits.len() / 8 {
            0 => 0,
            words => self.shadow.update(memory, cards, heap, words * WORD_BYTES)?,
        };
        (seal.statics, seal.bits) = (statics.clone(), bits);
        let filled = seal
            .written
            .fill(memory, written(cards, statics))
            .and(seal.frames.fill(memory, frames.iter().cloned()));
        self.has_grown |= seal.fuel() > KEPT_BYTES / BYTES_PER_FUEL || self.shadow.bytes.len() > KEPT_BYTES;
        filled.map(|()| seal.fuel() + heap_fuel)
    }

    /// Ends the latest seal, and gives whether its frames and grains are unchanged. If so, it puts back its statics but for `kept`.
    pub fn unseal(
        &mut self,
        memory: &mut [u8],
        cards: &[u8],
        kept: &[Range<usize>],
    ) -> Option<(bool, usize)> {
        self.count = self.count.checked_sub(1)?;
        let seal = &self.seals[self.count];
        let (is_unchanged, heap_fuel) = self.shadow.compare(memory, cards, &memory[seal.bits.clone()]);
        if !is_unchanged || seal.frames.parts().any(|(range, bytes)| memory[range] != *bytes) {
            return Some((false, seal.fuel() + heap_fuel));
        }
        let filled = self.kept.fill(memory, kept.iter().cloned());
        self.has_grown |= self.kept.bytes.len() > KEPT_BYTES;
        let mut fuel = filled.map(|()| seal.fuel() + heap_fuel + 2 * self.kept.fuel())?;
        for range in written(cards, seal.statics.clone()) {
            fuel += range.len() / BYTES_PER_FUEL;
            self.image.restore_range(memory, range);
        }
        seal.written.put_back(memory);
        self.kept.put_back(memory);
        Some((true, fuel))
    }

    pub fn reset(&mut self, cards: &mut [u8]) {
        if !self.shadow.bytes.is_empty() {
            self.shadow.own_cards(cards).fill(1);
            self.shadow.bytes.clear();
        }
        self.count = 0;
        if self.has_grown {
            *self = Self::new(self.image.clone());
        }
    }
}

//! Putting linear memory back as it was, by the cards that the barrier and the host have marked.

use std::ops::Range;
use std::sync::Arc;

use crate::rewrite::{CARD_BYTES, SPILL_BYTES};

/// A module's initial memory: zeros or another image, but for one stretch.
#[derive(Default)]
pub struct Image {
    start: usize,
    bytes: Vec<u8>,
    /// What comes before the stretch.
    base: Option<Arc<Self>>,
    /// The size of the whole memory.
    pub memory_bytes: usize,
}

impl Image {
    pub fn of(fresh: &[u8]) -> Self {
        let used = |card: &[u8]| card != [0; CARD_BYTES];
        let first = fresh.chunks(CARD_BYTES).position(used).unwrap_or(0);
        let end = fresh.chunks(CARD_BYTES).rposition(used).map_or(0, |last| last + 1);
        let bytes = fresh[first * CARD_BYTES..end * CARD_BYTES].to_vec();
        Self { start: first * CARD_BYTES, bytes, base: None, memory_bytes: fresh.len() }
    }

    /// What a program has made of `base`. Its constants are shared, and its stack, which comes before them, is not kept.
    pub fn over(base: &Arc<Self>, loaded: &[u8]) -> Self {
        let same = base.bytes.iter().zip(&loaded[base.start..]).take_while(|(old, new)| old == new).count();
        let used =
            loaded.chunks(CARD_BYTES).rposition(|card| card != [0; CARD_BYTES]).map_or(0, |last| last + 1);
        let (start, end) = (base.start + same, (used * CARD_BYTES).max(base.start + base.bytes.len()));
        Self {
            start,
            bytes: loaded[start..end].to_vec(),
            base: Some(base.clone()),
            memory_bytes: loaded.len(),
        }
    }

    /// About how much of it each instance copies.
    pub fn copied_bytes(&self) -> usize {
        self.bytes.len() + self.base.as_ref().map_or(0, |base| base.copied_bytes())
    }

    /// Where it differs from its base, if it has one.
    pub fn changes(&self) -> Option<Range<usize>> {
        self.base.as_ref().map(|_| self.start..self.start + self.bytes.len())
    }

    /// Restores whatever is marked, and clears the marks.
    pub fn restore(&self, memory: &mut [u8], cards: &mut [u8]) {
        let cards = &mut cards[..memory.len() / CARD_BYTES];
        let mut end = 0;
        while let Some(gap) = memchr::memchr(1, &cards[end..]) {
            let first = end + gap;
            end = first;
            while let Some(card @ 1) = cards.get_mut(end) {
                *card = 0;
                end += 1;
            }
            self.restore_range(memory, first * CARD_BYTES..memory.len().min(end * CARD_BYTES + SPILL_BYTES));
        }
    }

    pub fn restore_range(&self, memory: &mut [u8], range: Range<usize>) {
        let from = self.start.clamp(range.start, range.end);
        let to = (self.start + self.bytes.len()).clamp(range.start, range.end);
        // Filling nothing is not free: glibc makes a masked store, which is slow on a page that was never written.
        for zeros in [range.start..from, to..range.end].into_iter().filter(|zeros| !zeros.is_empty()) {
            memory[zeros].fill(0);
        }
        if let Some(base) = &self.base
            && from > base.start
        {
            base.restore_range(memory, range.start..from);
        }
        if from < to {
            memory[from..to].copy_from_slice(&self.bytes[from - self.start..to - self.start]);
        }
    }
}

/// The parts of `within`, which is in memory, that the crank may have written.
pub fn written(cards: &[u8], within: Range<usize>) -> impl Iterator<Item = Range<usize>> {
    let first = within.start.saturating_sub(SPILL_BYTES) / CARD_BYTES;
    let mut done = within.start;
    memchr::memchr_iter(1, &cards[first..within.end.div_ceil(CARD_BYTES)]).map(move |nth| {
        let start = (first + nth) * CARD_BYTES;
        let end = (start + CARD_BYTES + SPILL_BYTES).clamp(done, within.end);
        start.clamp(std::mem::replace(&mut done, end), end)..end
    })
}

/// Marks a write of the host's, which is within memory. A card's spill covers the next.
#[inline]
pub fn mark(cards: &mut [u8], written: Range<usize>) {
    match &mut cards[written.start / CARD_BYTES..written.end.div_ceil(CARD_BYTES)] {
        [card] | [card, _] => *card = 1,
        cards => cards.fill(1),
    }
}

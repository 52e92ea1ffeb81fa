//! Putting linear memory back as it was, by the cards that the barrier and the host have marked.

use std::ops::Range;

use crate::rewrite::{CARD_BYTES, SPILL_BYTES};

/// A module's initial memory: zeros, but for one stretch.
pub struct Image {
    start: usize,
    bytes: Vec<u8>,
}

impl Image {
    pub fn of(fresh: &[u8]) -> Self {
        let used = |card: &[u8]| card != [0; CARD_BYTES];
        let first = fresh.chunks(CARD_BYTES).position(used).unwrap_or(0);
        let end = fresh.chunks(CARD_BYTES).rposition(used).map_or(0, |last| last + 1);
        Self { start: first * CARD_BYTES, bytes: fresh[first * CARD_BYTES..end * CARD_BYTES].to_vec() }
    }

    /// Restores whatever is marked, and clears the marks. Memory is whole pages, so its cards are whole groups.
    pub fn restore(&self, memory: &mut [u8], cards: &mut [u8]) {
        let mut run = 0..0;
        let (groups, _) = cards[..memory.len() / CARD_BYTES].as_chunks_mut::<128>();
        for (group_index, group) in groups.iter_mut().enumerate() {
            if group.iter().fold(0, |any, card| any | card) == 0 {
                continue;
            }
            for (word_index, word) in group.as_chunks::<8>().0.iter().enumerate() {
                // A card is 0 or 1, so each set bit is one card.
                let mut marks = u64::from_le_bytes(*word);
                while marks != 0 {
                    let card = group_index * 128 + word_index * 8 + marks.trailing_zeros() as usize / 8;
                    marks &= marks - 1;
                    if card * CARD_BYTES > run.end {
                        self.restore_range(memory, run.clone());
                        run.start = card * CARD_BYTES;
                    }
                    run.end = memory.len().min((card + 1) * CARD_BYTES + SPILL_BYTES);
                }
            }
            group.fill(0);
        }
        self.restore_range(memory, run);
    }

    fn restore_range(&self, memory: &mut [u8], range: Range<usize>) {
        let from = self.start.clamp(range.start, range.end);
        let to = (self.start + self.bytes.len()).clamp(range.start, range.end);
        // Filling nothing is not free: glibc makes a masked store, which is slow on a page that was never written.
        for zeros in [range.start..from, to..range.end].into_iter().filter(|zeros| !zeros.is_empty()) {
            memory[zeros].fill(0);
        }
        if from < to {
            memory[from..to].copy_from_slice(&self.bytes[from - self.start..to - self.start]);
        }
    }
}

/// Marks a write of the host's, which is within memory.
pub fn mark(cards: &mut [u8], written: Range<usize>) {
    cards[written.start / CARD_BYTES..written.end.div_ceil(CARD_BYTES)].fill(1);
}

//! What a table remembers of its deleted rows: that the log has yet to be told, or that a checkpoint may still have them.
//!
//! Keys with neighbouring serial numbers share one plot of bits. So a deleted row gives up its place at once, and
//! draining a backlog leaves a few bits for each row, where whole rows would fill the processor's caches.

use foldhash::fast::FixedState;

use super::{
    Key,
    cache::{Cache, Place},
};

const PLOT_BITS: u32 = u64::BITS.ilog2();

#[derive(Default)]
struct Plot {
    /// Rows that a checkpoint may have.
    stored: u64,
    /// Rows whose deletion no record has yet.
    unlogged: u64,
    /// The epoch in which the last stored row was deleted.
    written: u32,
    changed: bool,
}

/// What is known of one deleted row.
#[derive(Clone, Copy, Default)]
pub(super) struct Grave {
    pub stored: bool,
    pub unlogged: bool,
}

pub(super) struct Graves<K> {
    /// Each is under the first key that it could hold.
    plots: Cache<K, Plot>,
    changed: Vec<Place>,
}

/// The key of a row's plot, and the row's bit there.
#[inline]
fn plot_of<K: Key>(key: &K) -> (K, u64) {
    match key.serial() {
        Some(serial) => (key.with_serial(serial >> PLOT_BITS << PLOT_BITS), 1 << (serial % 64)),
        None => (key.clone(), 1),
    }
}

impl<K: Key> Graves<K> {
    pub fn new(hasher: FixedState) -> Self {
        Self { plots: Cache::new(hasher, PLOT_BITS), changed: Vec::new() }
    }

    pub fn plots(&self) -> usize {
        self.plots.len()
    }

    /// Whether the storage's row with this key, if it has one, has been deleted.
    #[inline]
    pub fn hides(&self, key: &K) -> bool {
        self.plots() > 0 && {
            let (first, bit) = plot_of(key);
            self.plots.search(&first).is_some_and(|place| self.plots.row(place).stored & bit != 0)
        }
    }

    #[inline]
    pub fn bury(&mut self, key: &K, grave: Grave, epoch: u32) {
        let (first, bit) = plot_of(key);
        let place = self.plots.find(&first).unwrap_or_else(|| self.plots.insert(first, Plot::default()));
        let plot = self.plots.row_mut(place);
        if grave.stored {
            plot.stored |= bit;
            plot.written = epoch;
        }
        if grave.unlogged {
            plot.unlogged |= bit;
            if !std::mem::replace(&mut plot.changed, true) {
                self.changed.push(place);
            }
        }
    }

    /// Forgets a row that is about to live again.
    #[inline]
    pub fn exhume(&mut self, key: &K) -> Grave {
        if self.plots() == 0 {
            return Grave::default();
        }
        let (first, bit) = plot_of(key);
        let Some(place) = self.plots.find(&first) else { return Grave::default() };
        let plot = self.plots.row_mut(place);
        let grave = Grave { stored: plot.stored & bit != 0, unlogged: plot.unlogged & bit != 0 };
        plot.stored &= !bit;
        plot.unlogged &= !bit;
        grave
    }

    /// Shows `visit` each deletion since the last call, and whether a checkpoint may have its row.
    pub fn take_unlogged(&mut self, mut visit: impl FnMut(&K, bool)) {
        for place in self.changed.drain(..) {
            let (first, plot) = self.plots.at_mut(place).expect("a changed plot stays");
            plot.changed = false;
            while plot.unlogged != 0 {
                let offset = plot.unlogged.trailing_zeros();
                plot.unlogged &= plot.unlogged - 1;
                let stored = plot.stored >> offset & 1 != 0;
                match first.serial() {
                    Some(serial) => visit(&first.with_serial(serial + u64::from(offset)), stored),
                    None => visit(first, stored),
                }
            }
            if plot.stored == 0 {
                self.plots.remove(place);
            }
        }
        self.changed.shrink_to(4096);
    }

    /// Lets go of the plots in these places that a checkpoint covers. Returns how many places there are.
    pub fn sweep(&mut self, range: std::ops::Range<usize>, checkpointed: u32, all: bool) -> usize {
        let (places, end) = (self.plots.places(), range.end);
        for place in self.plots.range(range).rev() {
            if self.plots.at(place).is_some_and(|(_, plot)| !plot.changed && plot.written <= checkpointed) {
                self.plots.remove(place);
            }
        }
        if end >= places && self.changed.is_empty() && self.plots.is_sparse(all) {
            self.plots.compact();
        }
        places
    }
}

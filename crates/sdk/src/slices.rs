//! Ending a loop before its crank passes a limit.
//!
//! A row may cost a few bytes or a hundred thousand, so no count of rows bounds a crank. The kernel's own count does.

use crate::{crank, history};

/// The rest is for the last item, and for storing and sending what the slice has gathered.
const SLICE_PERCENT: u32 = 25;

/// Whether this crank has used a quarter of what it may read, write, send or compute, or of its memory. A loop should then
/// stop, and go on in another crank. Once true, it stays so until the crank ends.
pub fn is_spent() -> bool {
    let ask = || crank::host(|host| Ok(host.percent_spent() >= SLICE_PERCENT));
    history::number_step(|| {
        let is_spent = crank::with(|crank| crank.is_spent.get()) || ask();
        crank::with(|crank| crank.is_spent.set(is_spent));
        is_spent.into()
    }) != 0
}

pub trait Sliced: Iterator + Sized {
    /// Ends early once the crank [is spent](is_spent), but gives at least one item, so that its loop makes progress. What the loop
    /// does with each item counts. An early end looks like any other, so go on after the last item until a slice is empty.
    fn sliced(self) -> Slice<Self> {
        Slice { items: self, has_begun: false }
    }
}

impl<I: Iterator> Sliced for I {}

pub struct Slice<I> {
    items: I,
    has_begun: bool,
}

impl<I: Iterator> Iterator for Slice<I> {
    type Item = I::Item;

    fn next(&mut self) -> Option<I::Item> {
        if std::mem::replace(&mut self.has_begun, true) && is_spent() {
            return None;
        }
        self.items.next()
    }
}

/// `most`, as the count of rows in a page. A test with small limits gets a hundredth, so that a small job has many pages.
#[inline(always)]
pub fn page_of(most: usize) -> usize {
    if has_small_limits() { most.div_ceil(100).max(most.min(2)) } else { most }
}

thread_local! {
    /// The test kit sets this for each crank that it runs natively.
    pub static HAS_SMALL_LIMITS: std::cell::Cell<bool> = const { std::cell::Cell::new(false) };
}

#[inline(always)]
pub(crate) fn has_small_limits() -> bool {
    cfg!(not(target_arch = "wasm32")) && HAS_SMALL_LIMITS.get()
}

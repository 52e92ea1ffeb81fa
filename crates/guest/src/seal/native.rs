//! A seal in a native vat, whose statics are those of the whole process and so are left alone.

use std::{collections::BTreeMap, hint::black_box, ptr};

use super::{Extent, with_blocks};

/// Their sizes, by address.
pub struct Blocks(BTreeMap<usize, usize>);

impl Blocks {
    pub const NONE: Self = Self(BTreeMap::new());

    pub fn clear(&mut self) {
        self.0.clear();
    }

    fn copy_with(&self, frames: &[Extent]) -> (Vec<Extent>, Vec<u8>) {
        let blocks = self.0.iter().map(|(&at, &bytes)| Extent(at, bytes));
        let (extents, mut copy) = (Vec::from_iter(blocks.chain(frames.iter().copied())), Vec::new());
        // The compiler must not see that this copies padding, which has bits only for the machine.
        let copy_bits = black_box(ptr::copy_nonoverlapping as unsafe fn(*const u8, *mut u8, usize));
        for &Extent(at, bytes) in &extents {
            let start = copy.len();
            copy.resize(start + bytes, 0);
            // SAFETY: each is a live block, or the frames of a caller, and the copy has room for it.
            unsafe { copy_bits(ptr::with_exposed_provenance(at), copy[start..].as_mut_ptr(), bytes) };
        }
        (extents, copy)
    }
}

pub fn add(Extent(at, bytes): Extent) {
    with_blocks(|blocks| blocks.0.insert(at, bytes));
}

pub fn remove(Extent(at, _): Extent) -> bool {
    with_blocks(|blocks| blocks.0.remove(&at).is_some())
}

pub fn begin(_is_first: bool, _kept: Extent) {}

pub fn sealed<R>(frames: &[Extent], _kept: Extent, step: &mut dyn FnMut() -> R) -> (R, bool) {
    let before = with_blocks(|blocks| blocks.copy_with(frames));
    let result = step();
    (result, with_blocks(|blocks| blocks.copy_with(frames) == before))
}

//! A seal in a module. The sandbox copies and compares, for far less than it would cost here.

use super::{Extent, METHOD, with_blocks};
use crate::{
    heap,
    imports::{self, span},
    layout::GRAIN_BYTES,
};

unsafe extern "C" {
    // The linker puts the statics here, and the heap after them.
    static __global_base: u8;
}

pub struct Blocks {
    /// One for each grain of the heap. Blocks begin at grains.
    bits: Vec<u64>,
    /// A block that is freed may keep its bytes, so a seal compares this count too.
    freed: u32,
}

/// The first grain, and how many there are.
#[inline(always)]
fn grains(Extent(at, bytes): Extent) -> (usize, usize) {
    (at.wrapping_sub(heap::HEAP.base()) / GRAIN_BYTES, bytes.div_ceil(GRAIN_BYTES))
}

impl Blocks {
    pub const NONE: Self = Self { bits: Vec::new(), freed: 0 };

    #[inline(always)]
    fn flip(&mut self, (mut first, mut count): (usize, usize)) {
        while count != 0
            && let Some(word) = self.bits.get_mut(first / 64)
        {
            let bits = count.min(64 - first % 64);
            *word ^= u64::MAX.wrapping_shr((bits as u32).wrapping_neg()) << (first % 64);
            (first, count) = (first.wrapping_add(bits), count.wrapping_sub(bits));
        }
    }

    pub fn clear(&mut self) {
        self.bits.clear();
    }
}

/// Like [`with_blocks`], for the allocator while it is tracking. `act` must not allocate.
#[inline(always)]
fn quickly<R>(act: impl FnOnce(&mut Blocks) -> R) -> R {
    // SAFETY: they are borrowed only while nothing is tracked.
    act(unsafe { &mut *METHOD.with(|method| method.blocks.as_ptr()) })
}

#[inline(always)]
pub fn add(block: Extent) {
    #[cold]
    #[inline(never)]
    fn lengthen(words: usize) {
        with_blocks(|blocks| blocks.bits.resize(words, 0));
    }
    let (first, count) = grains(block);
    let last_word = first.wrapping_add(count) / 64;
    if last_word >= quickly(|blocks| blocks.bits.len()) {
        lengthen(last_word + 2);
    }
    quickly(|blocks| blocks.flip((first, count)));
}

#[inline(always)]
pub fn remove(block: Extent) -> bool {
    let (first, count) = grains(block);
    quickly(
        #[inline(always)]
        |blocks| {
            let is_owned = blocks.bits.get(first / 64).is_some_and(|word| word >> (first % 64) & 1 == 1);
            if is_owned {
                blocks.freed = blocks.freed.wrapping_add(1);
                blocks.flip((first, count));
            }
            is_owned
        },
    )
}

fn seal(frames: &[Extent; 3], bits: &[u64]) {
    let (start, end) = (&raw const __global_base as usize, heap::HEAP.base());
    imports::seal(&Extent(start, end - start), frames, end, &span(bits));
}

fn unseal(kept: Extent) -> bool {
    let kept = [kept, METHOD.with(Extent::of), Extent::of(&heap::HEAP)];
    // SAFETY: the statics become what they were at the seal, when the same frames ran. Any block that they then pointed
    // to was a method's, so if one has been freed or changed, they are left as they are.
    unsafe { imports::unseal(&kept) == 1 }
}

pub fn begin(is_first: bool, kept: Extent) {
    if !is_first {
        unseal(kept);
    }
    seal(&[Extent(0, 0); 3], &[]);
}

#[inline(always)]
pub fn sealed<R>(&[future, stack]: &[Extent; 2], kept: Extent, step: &mut dyn FnMut() -> R) -> (R, bool) {
    with_blocks(|blocks| seal(&[future, stack, Extent::of(&blocks.freed)], &blocks.bits));
    (step(), unseal(kept))
}

//! An allocator for a heap that lasts one crank.
//!
//! Blocks are powers of two, cut from the top of the heap and never merged. A freed block goes on the list for its
//! size, so a loop that allocates and frees stays in place, which also leaves the sandbox little to reset. A crank has
//! no room for a power of two above 64 MiB, so a larger block is cut to its size.

use std::alloc::Layout;

const SMALLEST_BLOCK: usize = crate::layout::GRAIN_BYTES;
const LARGEST_ROUNDED_BLOCK: usize = 64 << 20;

/// Addresses are exposed pointers, and 0 is none.
struct Heap {
    /// What the module's constructors allocated is below this. A seal counts that among the statics, so it is never used again.
    base: usize,
    top: usize,
    end: usize,
    /// By the logarithm of the size. A free block's first word is the next one's address.
    free: [usize; usize::BITS as usize],
}

#[inline]
fn class(size: usize) -> usize {
    (usize::BITS - (size.max(SMALLEST_BLOCK) - 1).leading_zeros()) as usize % usize::BITS as usize
}

#[inline]
fn block_bytes(size: usize) -> usize {
    if size > LARGEST_ROUNDED_BLOCK { size.next_multiple_of(SMALLEST_BLOCK) } else { 1 << class(size) }
}

impl Heap {
    const EMPTY: Self = Self { base: 0, top: 0, end: 0, free: [0; _] };

    /// Keeps every block so far where it is.
    #[inline]
    fn begin(&mut self, start: usize) {
        if self.top != start {
            self.free = [0; _];
        }
        self.base = self.top;
    }

    /// Returns 0 if `top..end` has no room.
    #[inline]
    fn take(&mut self, layout: Layout) -> usize {
        let class = class(layout.size());
        let block = self.free[class];
        if block != 0 && block & (layout.align() - 1) == 0 {
            // SAFETY: `give` stored the link there, and no one has had the block since.
            self.free[class] = unsafe { *(block as *const usize) };
            return block;
        }
        let padding = self.top.wrapping_neg() & (layout.align().max(SMALLEST_BLOCK) - 1);
        let needed = padding.saturating_add(block_bytes(layout.size()));
        if needed > self.end.wrapping_sub(self.top) {
            return 0;
        }
        let block = self.top.wrapping_add(padding);
        self.top = self.top.wrapping_add(needed);
        block
    }

    /// # Safety
    /// `block` came from `take` with a size of this class, and is no longer in use.
    #[inline]
    unsafe fn give(&mut self, block: usize, size: usize) {
        if block < self.base {
            return;
        }
        if size > LARGEST_ROUNDED_BLOCK && block.wrapping_add(block_bytes(size)) == self.top {
            self.top = block;
            return;
        }
        let head = &mut self.free[class(size.min(LARGEST_ROUNDED_BLOCK))];
        // SAFETY: every block is large and aligned enough for a link.
        unsafe { *(block as *mut usize) = *head };
        *head = block;
    }

    /// Whether the block can take its new size where it is.
    #[inline]
    fn resize(&mut self, block: usize, old_size: usize, new_size: usize) -> bool {
        let (old, new) = (block_bytes(old_size), block_bytes(new_size));
        if block.wrapping_add(old) == self.top && block >= self.base && new <= self.end.wrapping_sub(block) {
            self.top = block.wrapping_add(new);
            return true;
        }
        old == new
    }
}

#[cfg(target_arch = "wasm32")]
pub use wasm::{Allocator, HEAP};

#[cfg(target_arch = "wasm32")]
mod wasm {
    use std::alloc::{GlobalAlloc, Layout};
    use std::arch::wasm32::{memory_grow, memory_size};
    use std::cell::UnsafeCell;

    use super::{Heap, block_bytes};

    const PAGE_BYTES: usize = 1 << 16;
    const LEAST_GROWTH_PAGES: usize = 16;

    unsafe extern "C" {
        /// The linker puts this after the stack and the data.
        static __heap_base: u8;
    }

    pub struct Shared(UnsafeCell<Heap>);

    // SAFETY: the sandbox allows no threads.
    unsafe impl Sync for Shared {}

    pub static HEAP: Shared = Shared(UnsafeCell::new(Heap::EMPTY));

    impl Shared {
        #[inline(always)]
        pub fn base(&self) -> usize {
            // SAFETY: there are no threads, and the allocator does not call this.
            unsafe { (*self.0.get()).base }
        }
    }

    /// The global allocator that [`crate::entry`] installs.
    pub struct Allocator;

    impl Allocator {
        /// Spares the first allocation the slow way.
        #[inline(always)]
        pub fn start(&self) {
            // SAFETY: there are no threads, and no other method is running.
            let heap = unsafe { &mut *HEAP.0.get() };
            find(heap);
            heap.begin(&raw const __heap_base as usize);
        }
    }

    /// Returns false if the heap had been found already.
    #[inline(always)]
    fn find(heap: &mut Heap) -> bool {
        let is_new = heap.top == 0;
        if is_new {
            (heap.top, heap.end) = (&raw const __heap_base as usize, memory_size(0) * PAGE_BYTES);
        }
        is_new
    }

    /// A module's constructors may allocate before the entry point has found the heap. The sandbox ends a crank that
    /// passes its limit.
    #[cold]
    fn extend(heap: &mut Heap, layout: Layout) -> usize {
        if !find(heap) {
            let pages = block_bytes(layout.size()) / PAGE_BYTES + layout.align() / PAGE_BYTES + 1;
            if memory_grow(0, pages.max(LEAST_GROWTH_PAGES)) == usize::MAX {
                return 0;
            }
            heap.end = memory_size(0) * PAGE_BYTES;
        }
        match heap.take(layout) {
            0 => extend(heap, layout),
            block => block,
        }
    }

    // SAFETY: `Heap` hands out aligned blocks that do not overlap. No method is re-entered while it has the heap.
    unsafe impl GlobalAlloc for Allocator {
        #[inline(always)]
        unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
            // SAFETY: see above.
            let heap = unsafe { &mut *HEAP.0.get() };
            match heap.take(layout) {
                0 => extend(heap, layout) as *mut u8,
                block => block as *mut u8,
            }
        }

        #[inline(always)]
        unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
            // SAFETY: the caller passes a block of ours, with its layout.
            unsafe { (*HEAP.0.get()).give(block as usize, layout.size()) }
        }

        unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
            // SAFETY: the caller passes a block of ours, with its layout, and a valid new size.
            unsafe {
                if (*HEAP.0.get()).resize(block as usize, layout.size(), new_size) {
                    return block;
                }
                let moved = self.alloc(Layout::from_size_align_unchecked(new_size, layout.align()));
                if !moved.is_null() {
                    moved.copy_from_nonoverlapping(block, layout.size().min(new_size));
                    self.dealloc(block, layout);
                }
                moved
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn heap_in(arena: &mut [u8]) -> Heap {
        let top = arena.as_mut_ptr() as usize + 1;
        Heap { top, end: top + arena.len() - 1, ..Heap::EMPTY }
    }

    #[test]
    fn live_blocks_are_aligned_and_never_overlap() {
        let mut arena = vec![0; 4 << 20];
        let mut heap = heap_in(&mut arena);
        let mut live: Vec<(usize, usize)> = Vec::new();
        let mut seed = 1_u64;
        let mut draw = |below: usize| {
            seed = seed.wrapping_mul(6364136223846793005).wrapping_add(1);
            (seed >> 33) as usize % below
        };
        for _ in 0..20_000 {
            let layout = Layout::from_size_align(1 + draw(3000), 1 << draw(8)).unwrap();
            let mut block = heap.take(layout);
            assert!(block != 0 && block.is_multiple_of(layout.align()));
            let mut size = 1 + draw(3000);
            if !heap.resize(block, layout.size(), size) {
                size = layout.size();
            }
            assert!(live.iter().all(|&(other, len)| other + len <= block || block + size <= other));
            live.push((block, size));
            if live.len() > 100 {
                (block, size) = live.swap_remove(draw(100));
                // SAFETY: it was live.
                unsafe { heap.give(block, size) };
            }
        }
    }

    #[test]
    fn a_constructors_blocks_neither_grow_nor_are_used_again() {
        let mut arena = vec![0; 1000];
        let (mut heap, layout) = (heap_in(&mut arena), Layout::new::<u64>());
        let (start, early, late) = (heap.top, heap.take(layout), heap.take(layout));
        // SAFETY: both were live.
        unsafe {
            heap.give(early, 8);
            heap.begin(start);
            assert!(!heap.resize(late, 8, 100));
            heap.give(late, 8);
        }
        assert!(heap.take(layout) > late);
    }

    #[test]
    fn a_full_heap_says_so_and_reuses_what_is_freed() {
        let mut arena = vec![0; 1500];
        let mut heap = heap_in(&mut arena);
        let layout = Layout::new::<[u8; 1000]>();
        let block = heap.take(layout);
        assert_eq!(heap.take(layout), 0);
        assert!(!heap.resize(block, 1000, 2000));
        // SAFETY: it was live.
        unsafe { heap.give(block, 1000) };
        assert_eq!(heap.take(layout), block);
    }
}

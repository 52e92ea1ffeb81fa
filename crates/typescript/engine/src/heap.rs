//! One allocator for Rust and C. The guest crate's cannot serve, since it starts empty in every crank.

use std::alloc::{GlobalAlloc, Layout};
use std::arch::wasm32::{memory_grow, memory_size};
use std::cell::Cell;
use std::ptr;

const PAGE_BYTES: usize = 1 << 16;
/// A block's size is a power of two, whose exponent is in a header of this size. It is also the alignment.
const HEADER_BYTES: usize = 8;
/// More than any crank may have, so asking for it ends the crank as out of memory.
const TOO_MANY_BYTES: usize = 1 << 30;

unsafe extern "C" {
    static __heap_base: u8;
}

thread_local! {
    static END: Cell<usize> = const { Cell::new(0) };
    static FREE: [Cell<*mut u8>; 32] = const { [const { Cell::new(ptr::null_mut()) }; 32] };
}

/// Grows the memory until so many bytes follow the last block.
pub fn reserve(bytes: usize) {
    let pages = (END.get() + bytes).div_ceil(PAGE_BYTES);
    if pages > memory_size(0) {
        memory_grow(0, pages - memory_size(0));
    }
}

/// # Safety
/// `block` came from [`malloc`].
unsafe fn exponent(block: *mut u8) -> usize {
    // SAFETY: its header comes before it.
    unsafe { *block.sub(HEADER_BYTES).cast::<usize>() % 32 }
}

#[unsafe(no_mangle)]
extern "C" fn malloc(bytes: usize) -> *mut u8 {
    let exponent = bytes.clamp(16, TOO_MANY_BYTES).next_power_of_two().trailing_zeros() as usize;
    let block = FREE.with(|free| free[exponent].get());
    if !block.is_null() {
        // SAFETY: a free block holds the address of the next.
        FREE.with(|free| free[exponent].set(unsafe { *block.cast() }));
        return block;
    }
    let at = END.get().max(&raw const __heap_base as usize);
    END.set(at + HEADER_BYTES + (1 << exponent));
    reserve(0);
    // SAFETY: it is within the memory, and in no other block.
    unsafe { *(at as *mut usize) = exponent };
    (at + HEADER_BYTES) as *mut u8
}

#[unsafe(no_mangle)]
unsafe extern "C" fn free(block: *mut u8) {
    if !block.is_null() {
        // SAFETY: the caller has given it up.
        FREE.with(|free| unsafe { *block.cast() = free[exponent(block)].replace(block) });
    }
}

#[unsafe(no_mangle)]
extern "C" fn calloc(count: usize, size: usize) -> *mut u8 {
    let bytes = count.saturating_mul(size);
    // Without `black_box`, LLVM turns this function into a call of itself.
    let block = std::hint::black_box(malloc(bytes));
    // SAFETY: it has that many.
    unsafe { block.write_bytes(0, bytes) };
    block
}

#[unsafe(no_mangle)]
unsafe extern "C" fn malloc_usable_size(block: *mut u8) -> usize {
    // SAFETY: as C requires of the caller.
    if block.is_null() { 0 } else { 1 << unsafe { exponent(block) } }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn realloc(old: *mut u8, bytes: usize) -> *mut u8 {
    // SAFETY: as C requires of the caller. The new block is the larger.
    unsafe {
        let had = malloc_usable_size(old);
        if bytes <= had {
            return old;
        }
        let new = malloc(bytes);
        new.copy_from_nonoverlapping(old, had);
        free(old);
        new
    }
}

struct Heap;

#[global_allocator]
static HEAP: Heap = Heap;

// SAFETY: blocks are apart, aligned and large enough. The few that are aligned further are never used again.
unsafe impl GlobalAlloc for Heap {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if layout.align() <= HEADER_BYTES {
            return malloc(layout.size());
        }
        malloc(layout.size() + layout.align()).map_addr(|at| at.next_multiple_of(layout.align()))
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        if layout.align() <= HEADER_BYTES {
            // SAFETY: it is what `malloc` gave.
            unsafe { free(block) };
        }
    }
}

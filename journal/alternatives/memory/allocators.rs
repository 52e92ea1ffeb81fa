//! One program with four allocators, chosen by `ALLOC`: m (mimalloc), g (glibc), j (jemalloc), or l (mimalloc behind
//! a last-in, first-out cache for each thread).
use mimalloc::MiMalloc;
use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use tikv_jemallocator::Jemalloc;

pub struct Chosen;
static CHOICE: AtomicU8 = AtomicU8::new(0);
unsafe extern "C" {
    fn getenv(name: *const std::ffi::c_char) -> *const u8;
}
#[inline]
fn choice() -> u8 {
    match CHOICE.load(Relaxed) {
        0 => {
            let text = unsafe { getenv(c"ALLOC".as_ptr()) };
            let it = if text.is_null() { b'm' } else { unsafe { *text } };
            CHOICE.store(it, Relaxed);
            it
        }
        it => it,
    }
}
const LARGEST: usize = 1024;
const DEPTH: usize = 256;
thread_local! { static LISTS: [(Cell<*mut u8>, Cell<usize>); LARGEST / 16 + 1] = const { [const { (Cell::new(std::ptr::null_mut()), Cell::new(0)) }; LARGEST / 16 + 1] }; }
fn is_small(layout: Layout) -> bool {
    layout.size() <= LARGEST && layout.align() <= 16
}
unsafe impl GlobalAlloc for Chosen {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe {
            match choice() {
                b'g' => System.alloc(layout),
                b'j' => Jemalloc.alloc(layout),
                b'l' if is_small(layout) => LISTS.with(|lists| {
                    let class = layout.size().div_ceil(16);
                    let (head, count) = &lists[class];
                    let block = head.get();
                    if block.is_null() {
                        return MiMalloc.alloc(Layout::from_size_align_unchecked(class * 16, 16));
                    }
                    head.set(*block.cast());
                    count.set(count.get() - 1);
                    block
                }),
                _ => MiMalloc.alloc(layout),
            }
        }
    }
    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe {
            match choice() {
                b'g' => System.dealloc(block, layout),
                b'j' => Jemalloc.dealloc(block, layout),
                b'l' if is_small(layout) => LISTS.with(|lists| {
                    let (head, count) = &lists[layout.size().div_ceil(16)];
                    if count.get() == DEPTH {
                        return MiMalloc.dealloc(block, layout);
                    }
                    *block.cast() = head.replace(block);
                    count.set(count.get() + 1);
                }),
                _ => MiMalloc.dealloc(block, layout),
            }
        }
    }
    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe {
            match choice() {
                b'g' => System.alloc_zeroed(layout),
                b'j' => Jemalloc.alloc_zeroed(layout),
                b'l' if is_small(layout) => {
                    let block = self.alloc(layout);
                    block.write_bytes(0, layout.size());
                    block
                }
                _ => MiMalloc.alloc_zeroed(layout),
            }
        }
    }
    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        unsafe {
            match choice() {
                b'g' => System.realloc(block, layout, size),
                b'j' => Jemalloc.realloc(block, layout, size),
                b'l' if is_small(layout) || size <= LARGEST => {
                    let new = self.alloc(Layout::from_size_align_unchecked(size, layout.align()));
                    new.copy_from_nonoverlapping(block, size.min(layout.size()));
                    self.dealloc(block, layout);
                    new
                }
                _ => MiMalloc.realloc(block, layout, size),
            }
        }
    }
}

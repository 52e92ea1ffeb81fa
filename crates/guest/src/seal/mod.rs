//! Keeps code that a replay will skip from leaving a trace in the code that it will run again.
//!
//! A method's memory is its future, its stack, and each block that was allocated while it [owned](own) the heap.
//! [`sealed`] compares all of that before and after a step, and if it is unchanged, a module also undoes what the step did to
//! statics. No type can promise as much: a borrowed atomic or lock has every auto trait.

#[cfg_attr(target_arch = "wasm32", path = "module.rs")]
#[cfg_attr(not(target_arch = "wasm32"), path = "native.rs")]
mod memory;

use std::{
    alloc::{GlobalAlloc, Layout},
    cell::{Cell, RefCell},
    hint::black_box,
    mem::ManuallyDrop,
    pin::Pin,
    ptr,
};

use memory::Blocks;

/// An address and a count of bytes.
#[derive(Clone, Copy, PartialEq)]
#[repr(C)]
pub struct Extent(usize, usize);

impl Extent {
    #[inline(always)]
    pub fn of<T>(value: &T) -> Self {
        Self(ptr::from_ref(value).expose_provenance(), size_of::<T>())
    }
}

struct Method {
    /// A method has begun. It is also false while `blocks` is in use, since that allocates too.
    is_tracking: Cell<bool>,
    is_owning: Cell<bool>,
    future: Cell<Extent>,
    stack_top: Cell<usize>,
    /// An allocator cannot use a thread's variable that has a destructor.
    blocks: ManuallyDrop<RefCell<Blocks>>,
}

thread_local! {
    static METHOD: Method = const {
        Method {
            is_tracking: Cell::new(false),
            is_owning: Cell::new(false),
            future: Cell::new(Extent(0, 0)),
            stack_top: Cell::new(0),
            blocks: ManuallyDrop::new(RefCell::new(Blocks::NONE)),
        }
    };
}

#[inline(always)]
fn with_blocks<R>(act: impl FnOnce(&mut Blocks) -> R) -> R {
    METHOD.with(|method| {
        let was_tracking = method.is_tracking.replace(false);
        let result = act(&mut method.blocks.borrow_mut());
        method.is_tracking.set(was_tracking);
        result
    })
}

#[inline(always)]
fn is_tracking() -> bool {
    METHOD.with(|method| method.is_tracking.get())
}

/// A method begins. If it is not the crank's first, a module's statics, but for `kept`, become what that one found.
pub fn begin(kept: Extent) {
    let is_first = !is_tracking();
    if !is_first {
        end();
    }
    memory::begin(is_first, kept);
    METHOD.with(|method| method.is_tracking.set(true));
}

pub fn end() {
    METHOD.with(|method| _ = (method.is_tracking.take(), method.is_owning.take(), method.stack_top.take()));
    with_blocks(Blocks::clear);
}

/// The method will take no more steps, so its blocks need not be followed as they are freed.
pub fn rest() {
    with_blocks(Blocks::clear);
}

/// Says whether new blocks are the method's. Returns whether they were.
#[inline(always)]
pub fn own(is_owning: bool) -> bool {
    METHOD.with(|method| method.is_owning.replace(is_owning))
}

/// For what the host allocates, and will change within a step.
#[inline(always)]
pub fn unowned<R>(act: impl FnOnce() -> R) -> R {
    let was_owning = own(false);
    let result = act();
    own(was_owning);
    result
}

/// Gives `run` an address that is below every frame of the caller, and above every frame of its own.
#[inline(never)]
fn beneath(run: &mut dyn FnMut(usize)) {
    let mark = 0_usize;
    black_box(run)(Extent::of(&mark).0);
    black_box(&mark);
}

/// Has `poll` run the method that `future` is.
#[inline(always)]
pub fn run_method<F>(mut future: Pin<&mut F>, mut poll: impl FnMut(Pin<&mut F>)) {
    METHOD.with(|method| method.future.set(Extent::of(&*future)));
    beneath(&mut |top| {
        METHOD.with(|method| method.stack_top.set(top));
        poll(future.as_mut());
    });
}

/// Runs a step, and says whether the method's memory is unchanged. `kept` is a static whose changes stay.
pub fn sealed<R>(kept: Extent, step: &mut dyn FnMut() -> R) -> (R, bool) {
    let (future, top) = METHOD.with(|method| (method.future.get(), method.stack_top.get()));
    let mut outcome = None;
    beneath(&mut |bottom| {
        // An argument's default may take a step before the method has any variables.
        let frames = if top == 0 { [Extent(bottom, 0); 2] } else { [future, Extent(bottom, top - bottom)] };
        outcome = Some(memory::sealed(&frames, kept, step));
    });
    outcome.expect("the step has run")
}

/// An allocator that knows which blocks are a method's. Without it, only the method's frames are compared.
pub struct Tracking<A>(pub A);

impl<A: GlobalAlloc> Tracking<A> {
    /// # Safety
    /// As for `alloc`.
    #[inline(never)]
    unsafe fn alloc_owned(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as promised.
        let block = unsafe { self.0.alloc(layout) };
        if is_tracking() && !block.is_null() {
            memory::add(Extent(block.expose_provenance(), layout.size()));
        }
        block
    }
}

// SAFETY: every block comes from the inner allocator and goes back to it, with the caller's layout.
unsafe impl<A: GlobalAlloc> GlobalAlloc for Tracking<A> {
    // Inlined, these two make a module an eighth larger and hardly faster.
    #[inline(never)]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let is_owning = METHOD.with(|method| method.is_owning.get());
        // SAFETY: see above.
        unsafe { if is_owning { self.alloc_owned(layout) } else { self.0.alloc(layout) } }
    }

    #[inline(never)]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        if is_tracking() {
            memory::remove(Extent(block.addr(), layout.size()));
        }
        // SAFETY: see above.
        unsafe { self.0.dealloc(block, layout) }
    }

    /// A block keeps its owner.
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: see above.
        let moved = unsafe { self.0.realloc(block, layout, new_size) };
        if is_tracking() && !moved.is_null() && memory::remove(Extent(block.addr(), layout.size())) {
            memory::add(Extent(moved.expose_provenance(), new_size));
        }
        moved
    }
}

//! The pages behind linear memories.
//!
//! An instance that grew is thrown away, and faulting its pages in again was half the cost of the next large crank. So
//! the last such memory is zeroed and closed, and the next instance gets its pages. It cannot tell: it sees zeros up to
//! its own size, and traps beyond. Closed pages go back to the system once no memory has needed them for a moment.

use std::ffi::c_void;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;
use std::{mem, ptr, slice, thread};

use rustix::mm::{self, Advice, MapFlags, MprotectFlags, ProtFlags};
use wasmtime::{LinearMemory, MemoryCreator, MemoryType};

/// Enough for a crank on the largest message.
const MAX_KEPT_BYTES: usize = 32 << 20;
const KEPT_FOR: Duration = Duration::from_millis(500);
const PAGE_BYTES: usize = 4096;

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Addresses for one memory, between two guards. Every closed byte is zero.
struct Mapping {
    base: usize,
    capacity: usize,
    guard: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// This many bytes can be read and written.
    open: usize,
    /// It has been closed since the trimmer last looked.
    is_busy: bool,
    has_trimmer: bool,
}

impl Mapping {
    fn new(capacity: usize, guard: usize) -> rustix::io::Result<Self> {
        let flags = MapFlags::PRIVATE | MapFlags::NORESERVE;
        // SAFETY: the system chooses the place.
        let start =
            unsafe { mm::mmap_anonymous(ptr::null_mut(), capacity + 2 * guard, ProtFlags::empty(), flags) }?;
        Ok(Self { base: start as usize + guard, capacity, guard, state: Mutex::default() })
    }

    fn at(&self, offset: usize) -> *mut c_void {
        (self.base + offset) as *mut c_void
    }

    fn open(&self, bytes: usize) -> rustix::io::Result<()> {
        assert!(bytes <= self.capacity, "the limiter allows far less");
        let mut state = lock(&self.state);
        // SAFETY: it is within the mapping.
        unsafe { mm::mprotect(self.at(0), bytes, MprotectFlags::READ | MprotectFlags::WRITE) }?;
        state.open = bytes;
        Ok(())
    }

    /// # Safety
    /// Nothing is using the memory, and `bytes` of it are open.
    unsafe fn close(self: &Arc<Self>, bytes: usize) -> std::io::Result<()> {
        // SAFETY: as promised.
        let memory = unsafe { slice::from_raw_parts_mut(self.at(0).cast::<u8>(), bytes) };
        // Looking first leaves a page that was never written out of memory.
        memory.chunks_mut(PAGE_BYTES).filter(|page| **page != [0; PAGE_BYTES]).for_each(|page| page.fill(0));
        let mut state = lock(&self.state);
        // SAFETY: as promised.
        unsafe { mm::mprotect(self.at(0), bytes, MprotectFlags::empty()) }?;
        (state.open, state.is_busy) = (0, true);
        if !state.has_trimmer {
            let mapping = self.clone();
            thread::Builder::new().name("trim".into()).spawn(move || while !mapping.trim_later() {})?;
            state.has_trimmer = true;
        }
        Ok(())
    }

    /// Waits, and then gives back the closed pages unless they have been used meanwhile. Returns whether it did.
    fn trim_later(&self) -> bool {
        thread::sleep(KEPT_FOR);
        let mut state = lock(&self.state);
        if mem::take(&mut state.is_busy) {
            return false;
        }
        let closed_bytes = MAX_KEPT_BYTES.saturating_sub(state.open);
        // SAFETY: they are closed, and the lock keeps them so. They are zero whether or not this succeeds.
        _ = unsafe { mm::madvise(self.at(state.open), closed_bytes, Advice::LinuxDontNeed) };
        state.has_trimmer = false;
        true
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: it is the whole mapping, and no memory has it.
        _ = unsafe { mm::munmap((self.base - self.guard) as *mut c_void, self.capacity + 2 * self.guard) };
    }
}

#[derive(Clone, Default)]
pub struct Pages {
    spare: Arc<Mutex<Option<Arc<Mapping>>>>,
}

// SAFETY: a memory is zeros when it is made and as it grows, never moves, and has the room and guard asked for.
unsafe impl MemoryCreator for Pages {
    fn new_memory(
        &self,
        kind: MemoryType,
        bytes: usize,
        _: Option<usize>,
        reserved: Option<usize>,
        guard: usize,
    ) -> Result<Box<dyn LinearMemory>, String> {
        let capacity =
            reserved.filter(|&room| room >= MAX_KEPT_BYTES).ok_or("a memory needs a reservation")?;
        // The cards have a fixed size, and no use for the spare.
        let fits = |spare: &mut Arc<Mapping>| {
            kind.maximum().is_none() && (spare.capacity, spare.guard) == (capacity, guard)
        };
        let spare = lock(&self.spare).take_if(fits);
        let mapping = spare.map_or_else(|| Mapping::new(capacity, guard).map(Arc::new), Ok);
        let mapping = mapping.and_then(|mapping| mapping.open(bytes).map(|()| mapping));
        let mapping = mapping.map_err(|error| format!("cannot map a vat's memory: {error}"))?;
        Ok(Box::new(Memory { mapping, bytes, first_bytes: bytes, pages: self.clone() }))
    }
}

struct Memory {
    mapping: Arc<Mapping>,
    bytes: usize,
    first_bytes: usize,
    pages: Pages,
}

// SAFETY: as above.
unsafe impl LinearMemory for Memory {
    fn byte_size(&self) -> usize {
        self.bytes
    }

    fn byte_capacity(&self) -> usize {
        self.mapping.capacity
    }

    fn grow_to(&mut self, bytes: usize) -> wasmtime::Result<()> {
        self.mapping.open(bytes)?;
        self.bytes = bytes;
        Ok(())
    }

    fn as_ptr(&self) -> *mut u8 {
        self.mapping.at(0).cast()
    }
}

impl Drop for Memory {
    fn drop(&mut self) {
        let is_worth_keeping = (self.first_bytes + 1..=MAX_KEPT_BYTES).contains(&self.bytes);
        // SAFETY: wasmtime is done with it.
        if is_worth_keeping && unsafe { self.mapping.close(self.bytes) }.is_ok() {
            *lock(&self.pages.spare) = Some(self.mapping.clone());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Which of a memory's pages are in RAM, by the system's own account.
    fn resident_pages(base: usize, bytes: usize) -> usize {
        use std::os::unix::fs::FileExt;
        let page_bytes = rustix::param::page_size();
        let mut entries = vec![0; bytes / page_bytes * 8];
        let map = std::fs::File::open("/proc/self/pagemap").unwrap();
        map.read_exact_at(&mut entries, (base / page_bytes * 8) as u64).unwrap();
        entries.as_chunks().0.iter().filter(|entry| u64::from_ne_bytes(**entry) >> 63 == 1).count()
    }

    #[test]
    fn a_grown_memory_serves_the_next_and_its_closed_pages_are_then_given_back() {
        let (pages, small, large) = (Pages::default(), 1 << 16, 4 << 20);
        let new = || pages.new_memory(MemoryType::new(1, None), small, None, Some(1 << 30), 1 << 16).unwrap();
        let mut first = new();
        first.grow_to(large).unwrap();
        let base = first.as_ptr();
        // SAFETY: that much is open.
        unsafe { base.write_bytes(1, large) };
        drop(first);
        let mapping = lock(&pages.spare).clone().unwrap();
        let second = new();
        assert_eq!(second.as_ptr(), base);

        // SAFETY: that much is open.
        unsafe { base.write(7) };
        while lock(&mapping.state).has_trimmer {
            thread::sleep(KEPT_FOR / 10);
        }
        assert_eq!(resident_pages(base as usize + small, large - small), 0);
        // SAFETY: that much is open.
        assert_eq!(unsafe { base.read() }, 7);
    }
}

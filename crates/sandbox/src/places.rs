//! Bounds how many threads compile at once.

use std::sync::{Condvar, Mutex, PoisonError};

/// About what compiling a large vat takes.
const EACH_BYTES: u64 = 64 << 20;
/// One module takes at most this many places, and half of all, since the kernel may be at its peak.
const MOST_FOR_ONE: u64 = 8;

pub(crate) struct Places {
    for_one: u64,
    free: Mutex<u64>,
    freed: Condvar,
}

pub(crate) struct Taken<'a> {
    places: &'a Places,
    pub threads: u64,
}

impl Places {
    pub fn within(memory_bytes: u64) -> Self {
        let cores = std::thread::available_parallelism().map_or(1, |cores| cores.get() as u64);
        Self::new((memory_bytes / EACH_BYTES).clamp(1, cores))
    }

    fn new(count: u64) -> Self {
        Self { for_one: (count / 2).clamp(1, MOST_FOR_ONE), free: Mutex::new(count), freed: Condvar::new() }
    }

    /// Waits only for the first.
    pub fn take(&self) -> Taken<'_> {
        let free = self.free.lock().unwrap_or_else(PoisonError::into_inner);
        let mut free = self.freed.wait_while(free, |free| *free == 0).unwrap_or_else(PoisonError::into_inner);
        let threads = self.for_one.min(*free);
        *free -= threads;
        Taken { places: self, threads }
    }
}

impl Drop for Taken<'_> {
    fn drop(&mut self) {
        *self.places.free.lock().unwrap_or_else(PoisonError::into_inner) += self.threads;
        self.places.freed.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use std::{thread, time::Duration};

    use super::*;

    #[test]
    fn a_module_takes_half_the_cores_or_what_others_have_left() {
        let places = Places::new(5);
        assert_eq!([places.take(), places.take(), places.take()].map(|taken| taken.threads), [2, 2, 1]);
        assert_eq!(places.take().threads, 2);
    }

    #[test]
    fn a_small_budget_compiles_one_module_at_a_time() {
        let (places, alone) = (Places::within(32 << 20), Mutex::new(()));
        let compile = || {
            let _place = places.take();
            let _alone = alone.try_lock().expect("two ran at once");
            thread::sleep(Duration::from_millis(5));
        };
        thread::scope(|scope| (0..8).for_each(|_| _ = scope.spawn(compile)));
    }
}

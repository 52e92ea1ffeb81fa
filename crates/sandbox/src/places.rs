//! Bounds how many modules are compiled at once.

use std::sync::{Condvar, Mutex, PoisonError};

/// About what compiling a large vat takes.
const EACH_BYTES: u64 = 64 << 20;

pub(crate) struct Places {
    free: Mutex<u64>,
    freed: Condvar,
}

pub(crate) struct Place<'a>(&'a Places);

impl Places {
    pub fn within(memory_bytes: u64) -> Self {
        let cores = std::thread::available_parallelism().map_or(1, |cores| cores.get() as u64);
        Self { free: Mutex::new((memory_bytes / EACH_BYTES).clamp(1, cores)), freed: Condvar::new() }
    }

    /// Waits for one.
    pub fn take(&self) -> Place<'_> {
        let free = self.free.lock().unwrap_or_else(PoisonError::into_inner);
        *self.freed.wait_while(free, |free| *free == 0).unwrap_or_else(PoisonError::into_inner) -= 1;
        Place(self)
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        *self.0.free.lock().unwrap_or_else(PoisonError::into_inner) += 1;
        self.0.freed.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use std::{thread, time::Duration};

    use super::*;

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

//! Gives freed memory back to the system, off the kernel's thread while that is busy.
//!
//! mimalloc does that a second after the freeing, in whichever later call notices. That would stop cranks for 10 ms
//! after each checkpoint, and a kernel that fell idle would stay at its peak. An idle kernel is not woken for this.

use std::{sync::Arc, time::Duration};

use rustix::time::{ClockId, clock_gettime};
use tokio::{runtime::Handle, sync::Notify, time::sleep};

/// Under mimalloc's own delay, which therefore never runs out.
const PERIOD: Duration = Duration::from_millis(800);
/// A process is quiet after this many periods: longer than a kernel waits before its idle checkpoint.
const QUIET_PERIODS: u32 = 5;
/// It must have used less CPU time than this in them. Less work than this frees little.
const LITTLE_CPU: Duration = Duration::from_millis(40);

/// Runs on the kernel thread, since a thread can return only its own part-used pages. `turned` is told of each turn of
/// its loop.
pub(crate) async fn give_back(turned: Arc<Notify>, side: Handle) {
    let mut given_back_at = Duration::ZERO;
    loop {
        turned.notified().await;
        let (mut before, mut quiet_periods) = (cpu_time(), 0);
        while quiet_periods < QUIET_PERIODS {
            sleep(PERIOD).await;
            quiet_periods += 1;
            if cpu_time() - before >= LITTLE_CPU {
                side.spawn(async { collect() });
                (before, quiet_periods) = (cpu_time(), 0);
            }
        }
        if cpu_time() - given_back_at >= LITTLE_CPU {
            collect();
            given_back_at = cpu_time();
        }
    }
}

fn collect() {
    // SAFETY: it has no preconditions, and touches only blocks that are free.
    unsafe { libmimalloc_sys::mi_collect(true) };
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("CPU time is not negative")
}

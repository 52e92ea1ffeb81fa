//! Gives freed memory back to the system once a kernel has gone quiet.
//!
//! mimalloc does that only in the course of later allocations, so a kernel that compiled a module or drained a
//! backlog and then fell idle would stay at its peak. An idle kernel is not woken for this.

use std::{sync::Arc, time::Duration};

use rustix::time::{ClockId, clock_gettime};
use tokio::{sync::Notify, time::sleep};

/// Longer than a kernel waits before its idle checkpoint, which frees the most.
const PERIOD: Duration = Duration::from_secs(4);
/// A process is quiet if it has used less CPU time than this in a period. Less work than this frees little.
const LITTLE_CPU: Duration = Duration::from_millis(40);

/// Runs on the kernel thread, since a thread can return only its own pages. `turned` is told of each turn of its loop.
pub(crate) async fn give_back_when_quiet(turned: Arc<Notify>) {
    let mut given_back_at = Duration::ZERO;
    loop {
        turned.notified().await;
        let mut before = cpu_time();
        loop {
            sleep(PERIOD).await;
            let now = cpu_time();
            if now - std::mem::replace(&mut before, now) < LITTLE_CPU {
                break;
            }
        }
        if before - given_back_at >= LITTLE_CPU {
            // SAFETY: it has no preconditions, and touches only blocks that are free.
            unsafe { libmimalloc_sys::mi_collect(true) };
            given_back_at = cpu_time();
        }
    }
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("CPU time is not negative")
}

//! Tokio's threads for blocking work, on a machine that may refuse to start one.

use std::{sync::mpsc, time::Duration};

use tokio::runtime::Handle;

const RETRY_GAP: Duration = Duration::from_secs(3);

/// Has the runtime's blocking work wait for a thread. `spawn_blocking` would otherwise panic, which ends a kernel.
///
/// Tokio queues such work only if its pool has some thread, and tries to start another only when more work comes.
pub fn wait_for_threads(runtime: &Handle) {
    let (is_running, ended) = mpsc::channel::<()>();
    runtime.spawn_blocking(move || ended.recv());
    runtime.spawn(async move {
        let _is_running = is_running;
        loop {
            tokio::time::sleep(RETRY_GAP).await;
            tokio::task::spawn_blocking(|| {});
        }
    });
}

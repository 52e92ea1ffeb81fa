//! A handshake begins only once those that have begun have had the processor.
//!
//! A dialler's part of TLS ends first, and it then waits only `silence_ms` for a word. If a thousand handshakes shared the
//! side threads evenly, each would finish after its dialler had given up and dialled again.

use tokio::{sync::Mutex, task::yield_now};

/// Handshakes that wait to begin, oldest first.
#[derive(Default)]
pub(crate) struct Line(Mutex<()>);

impl Line {
    pub async fn wait(&self) {
        let _first = self.0.lock().await;
        // The runtime runs its other tasks, and looks at its sockets, before it comes back.
        yield_now().await;
    }
}

/// There are two, so that a dial of a peer that is owed something does not wait behind a crowd of returning members.
#[derive(Default)]
pub(crate) struct Turns {
    pub to_accept: Line,
    pub to_dial: Line,
}

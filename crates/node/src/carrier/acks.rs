//! Has TCP acknowledge every second packet from another copy, where it would acknowledge each.
//!
//! Nothing else goes back on that connection, so Linux sees no point in waiting, and each message costs two packets. No
//! sender's window is under two packets, so one that is unacknowledged holds up nothing.

use std::time::{Duration, Instant};

use tokio::net::TcpStream;

/// After 40 ms a timer sends the acknowledgement, which costs more than not to have waited.
const LONGEST_GAP: Duration = Duration::from_millis(35);

#[derive(Default)]
pub(super) struct Acks {
    read_at: Option<Instant>,
    /// Reads since the last acknowledgement, while they are being put off.
    unacknowledged: Option<u32>,
}

impl Acks {
    /// Once all that has come has been read.
    pub fn note_read(&mut self, socket: &TcpStream) {
        let now = Instant::now();
        let is_steady = self.read_at.replace(now).is_some_and(|at| now - at < LONGEST_GAP);
        match self.unacknowledged.take() {
            Some(0) if is_steady => return self.unacknowledged = Some(1),
            Some(_) => set_prompt(socket, true),
            None => {}
        }
        if is_steady {
            set_prompt(socket, false);
            self.unacknowledged = Some(0);
        }
    }
}

fn set_prompt(_socket: &TcpStream, _is_prompt: bool) {
    // Without it there are only more packets.
    #[cfg(target_os = "linux")]
    let _ = rustix::net::sockopt::set_tcp_quickack(_socket, _is_prompt);
}

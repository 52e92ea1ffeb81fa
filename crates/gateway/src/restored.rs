//! Names the kernel's last restore in each answer about an idempotency key.
//!
//! A key that was lost looks new, so its repeat runs again. Only its client knows when it first used it.

use std::{
    io::Write,
    sync::atomic::{AtomicU64, Ordering::SeqCst},
};

use vatkeep_kernel::Restored;

use crate::Port;

#[derive(Default)]
pub(crate) struct LastRestore {
    from_ms: AtomicU64,
    /// Zero if there is none.
    at_ms: AtomicU64,
}

impl LastRestore {
    /// Appends its field to an answer.
    pub fn write(&self, out: &mut Vec<u8>) {
        let at_ms = self.at_ms.load(SeqCst);
        if at_ms > 0 {
            let from_ms = self.from_ms.load(SeqCst);
            write!(out, r#","restored":{{"from":{from_ms},"at":{at_ms}}}"#).expect("a vector takes all");
        }
    }
}

impl Port {
    /// Set it before the kernel serves. It costs little to repeat.
    pub fn set_restored(&self, restored: Option<Restored>) {
        let last = &self.0.restored;
        let at_ms = restored.map_or(0, |restored| restored.at.0);
        if last.at_ms.load(SeqCst) != at_ms {
            restored.inspect(|restored| last.from_ms.store(restored.from.0, SeqCst));
            last.at_ms.store(at_ms, SeqCst);
        }
    }
}

//! A connection between the kernel's loop and whichever thread makes its system calls.
//!
//! The loop only exchanges bytes with the buffers, whose lock is never held over a system call or over TLS. All that it
//! puts there has passed the gate. Bytes leave and arrive in order, because one thread at a time has the pipe.

use std::{
    io,
    sync::Mutex,
    task::{Context, Poll, Waker},
};

use tokio::runtime::Handle;
use vatkeep_engine::ConnId;

use crate::{
    connect::{Stream, explain},
    pipe::Pipe,
    shared::lock,
};

/// How much may wait in each direction.
const WAITING_BYTES: usize = 256 << 10;
const KEPT_BUFFER_BYTES: usize = 8 << 10;

pub(super) struct Line {
    pub conn: ConnId,
    pipe: Mutex<Pipe>,
    buffers: Mutex<Buffers>,
}

#[derive(Default)]
struct Buffers {
    outbound: Vec<u8>,
    /// What the pipe had yet to write when it was last pumped.
    piped_bytes: usize,
    /// The loop has bytes that there was no room for.
    has_more: bool,
    inbound: Vec<u8>,
    is_stirred: bool,
    failure: Option<String>,
}

/// What the loop must do about a line, besides taking its bytes.
pub(super) struct News {
    pub failure: Option<String>,
    /// Something has arrived, though perhaps nothing that can be decrypted yet.
    pub is_stirred: bool,
    /// It was too full to read on, or the loop has more to give it.
    pub wants_more: bool,
}

impl Line {
    pub fn new(conn: ConnId, stream: Box<Stream>) -> Self {
        Self { conn, pipe: Pipe::new(stream).into(), buffers: Mutex::default() }
    }

    /// It hears when the line is worth pumping again.
    pub fn set_waker(&self, waker: Waker) {
        lock(&self.pipe).waker = waker;
    }

    /// Has this runtime watch the socket from now on.
    pub fn move_to(&self, runtime: &Handle) -> io::Result<()> {
        lock(&self.pipe).move_to(runtime)
    }

    /// See [`Pipe::is_delivering`]. The loop does not wait for a thread that is pumping, which may itself be what is late.
    pub fn is_delivering(&self) -> bool {
        self.pipe.try_lock().ok().is_none_or(|pipe| pipe.is_delivering())
    }

    /// Takes as many of these as there is room for, and says how many.
    pub fn give(&self, bytes: &[u8]) -> usize {
        let mut buffers = lock(&self.buffers);
        let count =
            bytes.len().min(WAITING_BYTES.saturating_sub(buffers.outbound.len() + buffers.piped_bytes));
        buffers.outbound.extend_from_slice(&bytes[..count]);
        buffers.has_more = count < bytes.len();
        count
    }

    /// Moves what has arrived into `empty`.
    pub fn take(&self, empty: &mut Vec<u8>) -> News {
        let mut buffers = lock(&self.buffers);
        empty.append(&mut buffers.inbound);
        buffers.inbound.shrink_to(KEPT_BUFFER_BYTES);
        let wants_more = empty.len() >= WAITING_BYTES || buffers.has_more && buffers.piped_bytes == 0;
        News {
            failure: buffers.failure.take(),
            is_stirred: std::mem::take(&mut buffers.is_stirred),
            wants_more,
        }
    }

    /// Writes and reads as far as it can without blocking. Returns whether there is anything to take.
    pub fn pump(&self) -> bool {
        let pipe = &mut *lock(&self.pipe);
        let mut room_bytes = self.fill(pipe);
        let mut result = if pipe.is_pending() { pipe.flush() } else { Poll::Pending }.map_ok(|()| 0);
        let is_stirred = room_bytes > 0 && pipe.is_stirred();
        while room_bytes > 0 && !matches!(result, Poll::Ready(Err(_))) {
            result = pipe.read(|bytes| lock(&self.buffers).inbound.extend_from_slice(bytes));
            let Poll::Ready(Ok(bytes)) = result else { break };
            room_bytes = room_bytes.saturating_sub(bytes);
        }
        let mut buffers = lock(&self.buffers);
        if let Poll::Ready(Err(error)) = result {
            buffers.failure.get_or_insert_with(|| explain(&error));
        } else if room_bytes == 0 && buffers.inbound.len() < WAITING_BYTES {
            // The loop has made room meanwhile.
            pipe.waker.wake_by_ref();
        }
        buffers.piped_bytes = pipe.queued_bytes();
        buffers.is_stirred |= is_stirred;
        !buffers.inbound.is_empty()
            || buffers.is_stirred
            || buffers.failure.is_some()
            || buffers.has_more && buffers.piped_bytes == 0
    }

    /// Moves the outbound bytes to the pipe. Returns how much room there is for inbound ones.
    fn fill(&self, pipe: &mut Pipe) -> usize {
        let mut buffers = lock(&self.buffers);
        if !buffers.outbound.is_empty() {
            pipe.push(&buffers.outbound);
            buffers.outbound.clear();
            buffers.outbound.shrink_to(KEPT_BUFFER_BYTES);
            buffers.piped_bytes = pipe.queued_bytes();
        }
        WAITING_BYTES.saturating_sub(buffers.inbound.len())
    }

    /// These go after all that was given, whatever the room.
    pub fn give_last(&self, bytes: &[u8]) {
        lock(&self.buffers).outbound.extend_from_slice(bytes);
    }

    pub fn poll_close(&self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut pipe = lock(&self.pipe);
        self.fill(&mut pipe);
        pipe.poll_close(context)
    }
}

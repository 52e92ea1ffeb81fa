//! One direction of a connection. Bytes leave in the order they came, and the end of the stream follows the last.

use std::{
    collections::VecDeque,
    io::{self, ErrorKind, Read, Write},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};

use mio::net::TcpStream;

use crate::rules::Verdict;

/// Past this the sender feels backpressure. It allows 200 MB/s at a round trip of 80 ms.
const MAX_HELD_BYTES: usize = 8 << 20;
/// The pause between the pieces of a split stream.
const PIECE_GAP: Duration = Duration::from_micros(50);
/// A capped direction may catch up by this much after a late wake-up, and writes about this much time at once.
const RATE_SLICE: Duration = Duration::from_millis(2);
const PACKET_BYTES: usize = 1448;
/// Linux's least wait for an acknowledgement, besides the round trip.
const RESEND_TIMEOUT: Duration = Duration::from_millis(200);

/// A socket, and what its edge-triggered events have said since it last would have blocked.
pub(crate) struct Side {
    pub stream: TcpStream,
    pub readable: bool,
    pub writable: bool,
    /// A close or an error waits behind the bytes, so a short read does not mean that nothing is left.
    pub hung_up: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Ending {
    Closed,
    Reset,
}

struct Chunk {
    due: Instant,
    bytes: Vec<u8>,
    written: usize,
    /// One of its packets was lost, and it is due only when the sender has timed out.
    is_lost: bool,
}

pub(crate) struct Pipe {
    pub verdict: Verdict,
    held: VecDeque<Chunk>,
    held_bytes: usize,
    /// How the sender ended its stream, and when the receiver may learn of it.
    ending: Option<(Ending, Instant)>,
    next_write: Instant,
    counter: Arc<AtomicU64>,
}

impl Pipe {
    pub fn new(counter: Arc<AtomicU64>, now: Instant) -> Self {
        let verdict = Verdict::default();
        Self { verdict, held: VecDeque::new(), held_bytes: 0, ending: None, next_write: now, counter }
    }

    pub fn has_ended(&self) -> bool {
        self.ending.is_some()
    }

    pub fn is_empty(&self) -> bool {
        self.held.is_empty()
    }

    pub fn has_room(&self) -> bool {
        self.held_bytes < MAX_HELD_BYTES && !self.has_ended()
    }

    /// Reads once from the sender.
    pub fn fill(&mut self, from: &mut Side, buffer: &mut [u8], now: Instant) {
        if !from.readable || !self.has_room() {
            return;
        }
        let shape = self.verdict.shape;
        let due = now + shape.delay + shape.jitter.mul_f64(fastrand::f64());
        match from.stream.read(buffer) {
            Ok(0) => self.ending = Some((Ending::Closed, due)),
            Ok(length) => {
                from.readable = length == buffer.len() || from.hung_up;
                self.counter.fetch_add(length as u64, Ordering::Relaxed);
                self.held_bytes += length;
                self.held.push_back(Chunk {
                    due,
                    bytes: buffer[..length].to_vec(),
                    written: 0,
                    is_lost: false,
                });
                if self.verdict.loss > 0.0 {
                    self.lose_packets();
                }
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => from.readable = false,
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Err(_) => self.ending = Some((Ending::Reset, due)),
        }
    }

    /// For the newest chunk. If it arrives, the sender learns of earlier losses, and makes them good a round trip later.
    fn lose_packets(&mut self) {
        let (round_trip, loss) = (2 * self.verdict.shape.delay, self.verdict.loss);
        let is_lost = || fastrand::f64() < loss;
        let newest = self.held.back_mut().expect("the caller added a chunk");
        if is_lost() {
            (newest.due, newest.is_lost) = (newest.due + round_trip + RESEND_TIMEOUT, true);
            return;
        }
        let resent = newest.due + round_trip;
        if (1..newest.bytes.len().div_ceil(PACKET_BYTES)).any(|_| is_lost()) {
            newest.due = resent;
        }
        for chunk in self.held.iter_mut().filter(|chunk| chunk.is_lost && !is_lost()) {
            (chunk.due, chunk.is_lost) = (chunk.due.min(resent), false);
        }
    }

    /// Writes what is due. Returns the sender's ending once everything before it has gone.
    pub fn drain(&mut self, to: &mut Side, now: Instant) -> Option<Ending> {
        while self.due_at(to).is_some_and(|due| due <= now) {
            if self.held.is_empty() {
                return self.ending.map(|(ending, _)| ending);
            }
            match self.write_front(&mut to.stream, now) {
                Ok(()) => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock => to.writable = false,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                // The receiver is gone. The other direction tells the sender, after what it still holds.
                Err(_) => {
                    self.held.clear();
                    self.held_bytes = 0;
                    (to.readable, to.hung_up) = (true, true);
                    return Some(Ending::Closed);
                }
            }
        }
        None
    }

    /// When `drain` next has something to do, unless it waits for an event.
    pub fn due_at(&self, to: &Side) -> Option<Instant> {
        match self.held.front() {
            _ if self.verdict.silent => None,
            Some(chunk) => to.writable.then(|| chunk.due.max(self.next_write)),
            None => self.ending.map(|(_, due)| due),
        }
    }

    fn write_front(&mut self, to: &mut TcpStream, now: Instant) -> io::Result<()> {
        let shape = self.verdict.shape;
        let chunk = self.held.front_mut().expect("the caller saw a chunk");
        let mut length = chunk.bytes.len() - chunk.written;
        if let Some(rate) = shape.bytes_per_s {
            length = length.min(1 + (rate as f64 * RATE_SLICE.as_secs_f64()) as usize);
        }
        if let Some(most) = shape.split_bytes {
            length = length.min(fastrand::usize(1..=most.max(1)));
        }
        let length = to.write(&chunk.bytes[chunk.written..][..length])?;
        chunk.written += length;
        self.held_bytes -= length;
        if chunk.written == chunk.bytes.len() {
            self.held.pop_front();
        }
        if let Some(rate) = shape.bytes_per_s {
            let cost = Duration::from_secs_f64(length as f64 / rate.max(1) as f64);
            self.next_write = self.next_write.max(now - RATE_SLICE) + cost;
        }
        if shape.split_bytes.is_some() {
            self.next_write = self.next_write.max(now + PIECE_GAP);
        }
        Ok(())
    }
}

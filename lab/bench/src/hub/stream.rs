//! A played member's two streams with the hub: numbers, credit and acknowledgements, with no I/O.
//!
//! It has no store, so an entry counts as saved at once. Each waits for the link's whole round trip before it leaves.

use std::collections::VecDeque;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::time::Instant;
use vatkeep_link::{Frame, Greeting, Serial};
use vatkeep_wire::{Ack, Batch, Entry, Hello, Incarnation, Mark, Tag, record};

pub const INCARNATION: Incarnation = Incarnation(1);
const WINDOW_BYTES: u64 = 1 << 20;
const BATCH_BYTES: usize = 256 << 10;

#[derive(Default)]
pub struct Stream {
    round_trip: Duration,
    /// The entries after `acknowledged`, each with the time at which it may leave.
    outbox: VecDeque<(Instant, Vec<u8>)>,
    acknowledged: u64,
    /// The number of the last entry that was taken.
    pub received: u64,
    hub: Incarnation,
    hubs_mark: Option<Mark>,
    greetings: u64,
    line: Line,
}

/// What lasts for one connection. Credit is in bytes.
#[derive(Default)]
struct Line {
    written: u64,
    spent: u64,
    limit: u64,
    /// The limit that the next entry waits for.
    needed: u64,
    ack_sent: u64,
    hub_spent: u64,
    hub_limit: u64,
}

impl Stream {
    pub fn new(round_trip: Duration) -> Self {
        Self { round_trip, ..Self::default() }
    }

    /// The number that the next entry will have.
    pub fn next_number(&self) -> u64 {
        self.acknowledged + self.outbox.len() as u64 + 1
    }

    pub fn send(&mut self, entry: &Entry<'_>) {
        let mut bytes = Vec::new();
        record::append(&mut bytes, entry);
        self.outbox.push_back((Instant::now() + self.round_trip, bytes));
    }

    pub fn is_drained(&self) -> bool {
        self.outbox.is_empty()
    }

    pub fn greeting(&mut self) -> Frame {
        self.greetings += 1;
        let Self { hub: knows, received, acknowledged, hubs_mark: mark, .. } = *self;
        Frame::Greeting(Greeting {
            hello: Hello { incarnation: INCARNATION, knows, received, acknowledged, mark, probe: false },
            serial: Serial { boot: 1, number: self.greetings },
            window_bytes: WINDOW_BYTES,
        })
    }

    pub fn resume(&mut self, Greeting { hello, window_bytes, .. }: Greeting) {
        self.hub = hello.incarnation;
        self.line =
            Line { written: hello.received, limit: window_bytes, hub_limit: WINDOW_BYTES, ..Line::default() };
    }

    pub fn take_ack(&mut self, Ack { received, mark }: Ack) -> Result<()> {
        ensure!(received <= self.line.written, "the hub acknowledged entry {received}, which has not left");
        self.outbox.drain(..received.saturating_sub(self.acknowledged) as usize);
        (self.acknowledged, self.hubs_mark) = (self.acknowledged.max(received), Some(mark));
        Ok(())
    }

    pub fn take_credit(&mut self, limit: u64) {
        self.line.limit = self.line.limit.max(limit);
    }

    /// The caller counts each entry in `received` as it takes it.
    pub fn open<'a>(&mut self, batch: &'a Batch) -> Result<Vec<Entry<'a>>> {
        let Self { received, .. } = *self;
        ensure!(batch.first == received + 1, "the hub sent entry {} after {received}", batch.first);
        self.hubs_mark = Some(batch.mark);
        self.line.hub_spent += batch.entries.len() as u64;
        let mut rest = &batch.entries[..];
        let mut next = |_| {
            let bytes: &[u8];
            (bytes, rest) = postcard::take_from_bytes(rest)?;
            Entry::decode(bytes).context("the hub sent a malformed entry")
        };
        (0..batch.count).map(&mut next).collect()
    }

    fn unwritten(&self) -> Option<&(Instant, Vec<u8>)> {
        self.outbox.get((self.line.written - self.acknowledged) as usize)
    }

    /// When the next entry may leave, unless it waits for credit.
    pub fn due(&self) -> Option<Instant> {
        self.unwritten().filter(|_| self.line.needed <= self.line.limit).map(|(due, _)| *due)
    }

    /// Writes the frames that are due. As a kernel's does, an acknowledgement waits for a batch or a tick.
    pub fn write(&mut self, is_tick: bool, to: &mut Vec<u8>) {
        let (first, now, mut entries, mut backlog) = (self.line.written + 1, Instant::now(), Vec::new(), 0);
        let was_needed = self.line.needed;
        while let Some((_, entry)) = self.unwritten().filter(|(due, _)| *due <= now) {
            let fitted = entries.len();
            record::append(&mut entries, &serde_bytes::Bytes::new(entry));
            self.line.needed = self.line.spent + entries.len() as u64;
            if self.line.needed > self.line.limit || fitted > BATCH_BYTES {
                entries.truncate(fitted);
                backlog = self.next_number() - 1 - self.line.written;
                break;
            }
            self.line.written += 1;
        }
        let (line, received) = (&mut self.line, self.received);
        let mark = Mark { branch: 1, position: line.written + received, proof: Tag::default() };
        if line.ack_sent < received && (is_tick || !entries.is_empty()) {
            line.ack_sent = received;
            Frame::Ack(Ack { received, mark }).encode(to);
        }
        if line.hub_limit < line.hub_spent + WINDOW_BYTES * 3 / 4 {
            line.hub_limit = line.hub_spent + WINDOW_BYTES;
            Frame::Credit { limit: line.hub_limit }.encode(to);
        }
        if !entries.is_empty() {
            line.spent += entries.len() as u64;
            let count = (line.written + 1 - first) as u32;
            Frame::Batch { batch: Batch { first, count, mark, entries: entries.into() }, backlog }.encode(to);
        }
        if line.needed > line.limit && line.needed != was_needed {
            Frame::Need { limit: line.needed }.encode(to);
        }
    }
}

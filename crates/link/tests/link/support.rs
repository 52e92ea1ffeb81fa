//! Two links joined by a wire with a delay, in virtual time, each with just enough of an owner to drive it.

use std::collections::VecDeque;

use bytes::Bytes;
use vatkeep_link::{ConnId, Event, Expired, Gate, Greeting, Interest, Link, Message, Pool, Serial, Settings};
use vatkeep_wire::{Ack, Batch, Hello, Incarnation, Mark, Protocol, Tag};

pub const MARK: Mark = Mark { branch: 1, position: 1, proof: Tag([7; 16]) };
static ZEROS: [u8; Batch::MAX_BYTES] = [0; Batch::MAX_BYTES];

pub fn greeting(window_bytes: u64) -> Greeting {
    let (incarnation, knows) = (Incarnation(1), Incarnation(1));
    let hello = Hello { incarnation, knows, received: 0, acknowledged: 0, mark: None, probe: false };
    Greeting { hello, serial: Serial { boot: 1, number: 1 }, window_bytes }
}

pub fn batch(first: u64, count: u64, entry_bytes: u64) -> Batch {
    let entries = Bytes::from_static(&ZEROS[..(count * entry_bytes) as usize]);
    Batch { first, count: count as u32, mark: MARK, entries }
}

pub fn offer(link: &mut Link, message: Message) {
    let mut gate = Gate::<()>::default();
    gate.hold_message(ConnId(0), message);
    link.offer(gate.next_message().expect("no record is unsynced").1);
}

pub struct End {
    pub link: Link,
    settings: Settings,
    pub interest: Interest,
    pub expired: Option<(u64, Expired)>,
    pub entry_bytes: u64,
    /// Entries not yet read from the outbox.
    pub backlog: u64,
    sent: u64,
    /// The bytes and entries left of batches that have arrived and have not been taken.
    inbox: VecDeque<(u64, u64)>,
    pub taken: u64,
    pub is_taking: bool,
    /// The most that it takes each millisecond.
    pub takes_entries: u64,
    /// What this end sends is lost.
    pub is_cut: bool,
    pub writes: u64,
    wire: VecDeque<(u64, Vec<u8>)>,
}

impl End {
    fn new(settings: Settings, protocol: Protocol) -> Self {
        let mut link = Link::new(0, settings, protocol);
        offer(&mut link, Message::Greeting(greeting(settings.base_window_bytes)));
        Self {
            link,
            settings,
            interest: Interest::Table,
            expired: None,
            entry_bytes: 180,
            backlog: 0,
            sent: 0,
            inbox: VecDeque::new(),
            taken: 0,
            is_taking: true,
            takes_entries: u64::MAX,
            is_cut: false,
            writes: 0,
            wire: VecDeque::new(),
        }
    }

    pub fn inbox_bytes(&self) -> u64 {
        self.inbox.iter().map(|(bytes, _)| bytes).sum()
    }

    fn step(&mut self, now_ms: u64, other: &mut End, delay_ms: u64, pool: &mut Pool) {
        if self.expired.is_some() {
            return;
        }
        while let Some((_, bytes)) = other.wire.pop_front_if(|(at_ms, _)| *at_ms <= now_ms) {
            let mut input = &bytes[..];
            while let Some(event) = self.link.receive(now_ms * 1000, &mut input).expect("the peer is honest")
            {
                if let Event::Batch { batch, .. } = event {
                    self.inbox.push_back((batch.entries.len() as u64, u64::from(batch.count)));
                }
            }
        }
        let mut allowed = if self.is_taking { self.takes_entries } else { 0 };
        while allowed > 0
            && let Some((bytes, entries)) = self.inbox.pop_front()
        {
            let taken = entries.min(allowed);
            (self.taken, allowed) = (self.taken + taken, allowed - taken);
            if taken < entries {
                self.inbox.push_front((bytes / entries * (entries - taken), entries - taken));
            }
            offer(&mut self.link, Message::Ack(Ack { received: self.taken, mark: MARK }));
        }
        if let Some(credit) = self.link.grant(self.inbox_bytes(), pool) {
            offer(&mut self.link, credit);
        }
        let room_bytes = self.link.room_bytes(u64::MAX).min(self.settings.batch_bytes);
        if self.backlog > 0 && room_bytes > 0 {
            let count = (room_bytes / self.entry_bytes).clamp(1, self.backlog);
            let batch = batch(self.sent + 1, count, self.entry_bytes);
            (self.sent, self.backlog) = (self.sent + count, self.backlog - count);
            self.link.reserve(&batch);
            offer(&mut self.link, Message::Batch { batch, backlog: self.backlog });
        }
        if now_ms.is_multiple_of(self.settings.tick_ms)
            && self.link.tick_by_us(self.interest) <= now_ms * 1000
        {
            self.expired =
                self.link.tick(now_ms * 1000, self.interest).err().map(|expired| (now_ms, expired));
        }
        let bytes = self.link.outbound().to_vec();
        if !bytes.is_empty() {
            self.writes += 1;
            self.link.wrote(bytes.len());
            self.wire.extend((!self.is_cut).then_some((now_ms + delay_ms, bytes)));
        }
    }
}

pub struct Pair {
    pub near: End,
    pub far: End,
    pub now_ms: u64,
    delay_ms: u64,
    near_pool: Pool,
}

impl Pair {
    pub fn new(round_trip_ms: u64) -> Self {
        Self::with(round_trip_ms, Settings::default())
    }

    pub fn with(round_trip_ms: u64, settings: Settings) -> Self {
        Self::speaking(Protocol::NEWEST, round_trip_ms, settings)
    }

    pub fn speaking(protocol: Protocol, round_trip_ms: u64, settings: Settings) -> Self {
        let (near, far) = (End::new(settings, protocol), End::new(settings, protocol));
        Self { near, far, now_ms: 0, delay_ms: round_trip_ms / 2, near_pool: Pool::default() }
    }

    /// One millisecond, with the far end borrowing from `pool`.
    pub fn step(&mut self, pool: &mut Pool) {
        self.now_ms += 1;
        self.near.step(self.now_ms, &mut self.far, self.delay_ms, &mut self.near_pool);
        self.far.step(self.now_ms, &mut self.near, self.delay_ms, pool);
    }

    pub fn run(&mut self, ms: u64, pool: &mut Pool) {
        (0..ms).for_each(|_| self.step(pool));
    }
}

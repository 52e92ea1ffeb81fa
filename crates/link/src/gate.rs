//! The output gate: nothing that depends on a record passes until that record, and every one before it, is durable.
//!
//! What is held leaves in the order in which it was held. This is the only module that can make a [`Durable`].

use std::collections::VecDeque;

use vatkeep_wire::{Ack, Batch, Contest, KernelId, Retirement};

use crate::{ConnId, Greeting};

/// Something whose causes are on disk.
#[derive(Debug)]
pub struct Durable<T>(T);

impl<T> Durable<T> {
    pub fn into_inner(self) -> T {
        self.0
    }
}

/// Everything that a link sends which depends on the kernel's state.
#[derive(Clone, Debug)]
pub enum Message {
    Greeting(Greeting),
    Batch { batch: Batch, backlog: u64 },
    Ack(Ack),
    Credit { limit: u64 },
    Goodbye(String),
    Retired(Retirement),
    Reserve { arbiter: KernelId },
    Reserved,
    Contested(Contest),
    Release { contest: u64 },
}

/// A look at something that has not passed.
#[derive(Debug)]
pub enum Held<'a, T> {
    Message(ConnId, &'a Message),
    Output(&'a T),
}

/// Holds messages for peers, and outputs of type `T` for everyone else.
#[derive(Debug)]
pub struct Gate<T> {
    durable_records: u64,
    /// The size of each record after the durable ones.
    unsynced: VecDeque<usize>,
    unsynced_bytes: usize,
    messages: VecDeque<(u64, (ConnId, Message))>,
    outputs: VecDeque<(u64, T)>,
}

impl<T> Default for Gate<T> {
    fn default() -> Self {
        Self {
            durable_records: 0,
            unsynced: VecDeque::new(),
            unsynced_bytes: 0,
            messages: VecDeque::new(),
            outputs: VecDeque::new(),
        }
    }
}

impl<T> Gate<T> {
    /// Whatever is held from now on waits for this record too. Returns its number; the first is 1.
    pub fn record(&mut self, bytes: usize) -> u64 {
        self.unsynced.push_back(bytes);
        self.unsynced_bytes += bytes;
        self.records()
    }

    pub fn hold_message(&mut self, conn: ConnId, message: Message) {
        self.messages.push_back((self.records(), (conn, message)));
    }

    pub fn hold_output(&mut self, output: T) {
        self.outputs.push_back((self.records(), output));
    }

    /// Counts bytes that wait for the newest record as that record's own.
    pub fn count_held(&mut self, bytes: usize) {
        if let Some(newest) = self.unsynced.back_mut() {
            *newest += bytes;
            self.unsynced_bytes += bytes;
        }
    }

    /// Every record up to this number is durable.
    pub fn open_through(&mut self, number: u64) {
        assert!(number <= self.records(), "record {number} was reported durable before it was sealed");
        while self.durable_records < number {
            self.unsynced_bytes -= self.unsynced.pop_front().expect("counted in `records`");
            self.durable_records += 1;
        }
    }

    pub fn next_message(&mut self) -> Option<(ConnId, Durable<Message>)> {
        release(&mut self.messages, self.durable_records).map(|(conn, message)| (conn, Durable(message)))
    }

    pub fn next_output(&mut self) -> Option<Durable<T>> {
        release(&mut self.outputs, self.durable_records).map(Durable)
    }

    /// What waits for record `number` or a later one.
    pub fn held_from(&self, number: u64) -> impl Iterator<Item = Held<'_, T>> {
        let messages = self.messages.iter().rev().take_while(move |(waits_for, _)| *waits_for >= number);
        let outputs = self.outputs.iter().rev().take_while(move |(waits_for, _)| *waits_for >= number);
        let messages = messages.map(|(_, (conn, message))| Held::Message(*conn, message));
        messages.chain(outputs.map(|(_, output)| Held::Output(output)))
    }

    /// How many records there have been, durable or not.
    pub fn records(&self) -> u64 {
        self.durable_records + self.unsynced.len() as u64
    }

    pub fn durable_records(&self) -> u64 {
        self.durable_records
    }

    pub fn unsynced_bytes(&self) -> usize {
        self.unsynced_bytes
    }
}

fn release<T>(held: &mut VecDeque<(u64, T)>, durable_records: u64) -> Option<T> {
    held.pop_front_if(|(waits_for, _)| *waits_for <= durable_records).map(|(_, item)| item)
}

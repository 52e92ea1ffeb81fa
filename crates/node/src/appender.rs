//! The engine's records on their way through the log, which knows them by tickets of its own.

use std::{collections::VecDeque, time::Instant};

use vatkeep_engine::{Handover, Record};
use vatkeep_store::{Append, DueSync};

pub(crate) struct Appender {
    log: Box<dyn Append>,
    /// The log's ticket and the engine's number for each record that it has and that is not yet durable.
    unsynced: VecDeque<(u64, u64)>,
    durable_ticket: u64,
    has_mustered: bool,
    /// Since when the log has had records, and made none durable.
    pub waiting_since: Option<Instant>,
    /// Left for the kernel's own thread.
    pub due_sync: Option<DueSync>,
}

impl Appender {
    pub fn new(log: Box<dyn Append>) -> Self {
        Self {
            log,
            unsynced: VecDeque::new(),
            durable_ticket: 0,
            has_mustered: false,
            waiting_since: None,
            due_sync: None,
        }
    }

    pub fn append(&mut self, Record { number, bytes }: Record, handover: Handover, may_block: bool) {
        let (ticket, due_sync) = match handover {
            Handover::Stage => (self.log.stage(bytes), None),
            Handover::Barrier if may_block => self.log.barrier_here(),
            Handover::Barrier => (self.log.barrier(), None),
            Handover::Sync if may_block => self.log.append_here(bytes),
            Handover::Sync => (self.log.append(bytes), None),
        };
        self.due_sync = due_sync.or(self.due_sync.take());
        self.unsynced.push_back((ticket, number));
        self.waiting_since.get_or_insert_with(Instant::now);
    }

    /// The newest record that this ticket covers, unless that is durable already.
    pub fn record_of(&self, ticket: u64) -> Option<u64> {
        self.unsynced.iter().rfind(|(its_ticket, _)| *its_ticket <= ticket).map(|&(_, number)| number)
    }

    pub fn synced(&mut self, ticket: u64) {
        self.durable_ticket = ticket;
    }

    /// The newest record that has become durable since the last call.
    pub fn take_durable(&mut self) -> Option<u64> {
        let durable = || self.unsynced.pop_front_if(|(ticket, _)| *ticket <= self.durable_ticket);
        let (_, number) = std::iter::from_fn(durable).last()?;
        self.waiting_since = (!self.unsynced.is_empty()).then(Instant::now);
        Some(number)
    }

    pub fn set_incarnation(&mut self, incarnation: u64) {
        self.log.set_incarnation(incarnation);
    }

    /// Only the first call does anything.
    pub fn note_mustered(&mut self) {
        if !std::mem::replace(&mut self.has_mustered, true) {
            self.log.note_mustered();
        }
    }

    pub fn fail(&mut self, error: vatkeep_store::Error) {
        self.log.fail(error);
    }
}

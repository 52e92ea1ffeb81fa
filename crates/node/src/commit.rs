//! The engine's records on their way through the log.

use std::{
    collections::VecDeque,
    ops::{Deref, DerefMut},
    time::Duration,
};

use vatkeep_engine::{Committer as Policy, Handover, Record, Waiting};
use vatkeep_store::Append;

/// The engine's policy, joined to a log.
pub(crate) struct Committer {
    policy: Policy,
    log: Box<dyn Append>,
    /// The log's ticket and the engine's number for each record that it has and that is not yet durable.
    unsynced: VecDeque<(u64, u64)>,
    durable_ticket: u64,
}

impl Deref for Committer {
    type Target = Policy;
    fn deref(&self) -> &Policy {
        &self.policy
    }
}

impl DerefMut for Committer {
    fn deref_mut(&mut self) -> &mut Policy {
        &mut self.policy
    }
}

impl Committer {
    pub fn new(log: Box<dyn Append>) -> Self {
        Self { policy: Policy::default(), log, unsynced: VecDeque::new(), durable_ticket: 0 }
    }

    /// As [`Policy::append_due`], to this log.
    pub fn append_due(&mut self, now_us: u64, waiting_for: impl Fn(u64) -> Waiting, is_idle: bool) {
        self.policy.append_due(now_us, waiting_for, is_idle, |Record { number, bytes }, handover| {
            let ticket = match handover {
                Handover::Barrier => self.log.barrier(),
                Handover::Stage => self.log.stage(bytes),
                Handover::Sync => self.log.append(bytes),
                Handover::SyncHere => self.log.append_here(bytes),
            };
            self.unsynced.push_back((ticket, number));
        });
    }

    pub fn synced(&mut self, ticket: u64, time: Duration) {
        self.policy.note_sync_time(time);
        self.durable_ticket = ticket;
    }

    /// The newest record that has become durable since the last call.
    pub fn take_durable(&mut self) -> Option<u64> {
        let durable = || self.unsynced.pop_front_if(|(ticket, _)| *ticket <= self.durable_ticket);
        let (_, number) = std::iter::from_fn(durable).last()?;
        self.policy.durable(number);
        Some(number)
    }

    pub fn fail(&mut self, error: vatkeep_store::Error) {
        self.log.fail(error);
    }
}

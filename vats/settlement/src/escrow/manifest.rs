//! What a [flight](super::flight) waits for. Each of its wakes writes this again, so a try takes a few bytes of it.

use serde::Deserialize;
use vatkeep_sdk::prelude::*;

use crate::packing::{Reader, put_bytes, put_count, put_number, put_step, unpack};

/// Version 0.7 packed it as it is derived, and so began with its history, which is never zero.
const TERSE: u8 = 0;

/// In place of a try's number, for an item whose answer an earlier crank has acted on. No try has it.
pub(super) const HEARD: u64 = 0;

#[derive(Deserialize)]
pub(super) struct Message {
    pub ledger: String,
    pub is_remote: bool,
    /// It asks for the vote on a share that is being screened.
    pub is_vote: bool,
    /// The try and the part of each item.
    pub parts: Vec<(u64, usize)>,
}

/// A try, and when it is due.
pub(super) type Timeout = (u64, Moment);

#[derive(Deserialize)]
pub(super) struct Manifest {
    pub history: u64,
    pub messages: Vec<Message>,
    pub timeouts: Vec<Timeout>,
}

impl Manifest {
    pub fn pack(&self) -> Bytes {
        let mut packed = Vec::with_capacity(256 + 8 * self.timeouts.len());
        packed.push(TERSE);
        put_number(&mut packed, self.history);
        put_count(&mut packed, self.messages.len());
        let (mut last, mut last_due) = (0, 0);
        for Message { ledger, is_remote, is_vote, parts } in &self.messages {
            put_bytes(&mut packed, ledger.as_bytes());
            packed.push(u8::from(*is_remote) | u8::from(*is_vote) << 1);
            put_count(&mut packed, parts.len());
            for &(number, part) in parts {
                put_step(&mut packed, &mut last, number);
                put_count(&mut packed, part);
            }
        }
        put_count(&mut packed, self.timeouts.len());
        for &(number, Moment(due)) in &self.timeouts {
            put_step(&mut packed, &mut last, number);
            put_step(&mut packed, &mut last_due, due);
        }
        packed.into()
    }

    pub fn unpack(packed: &[u8]) -> Self {
        let mut from = Reader::new(packed, 0..packed.len());
        if from.byte() != TERSE {
            return unpack(packed);
        }
        let (history, mut last, mut last_due) = (from.number(), 0, 0);
        let messages = Vec::from_iter((0..from.count()).map(|_| {
            let ledger = str::from_utf8(&packed[from.range()]).expect("it was text").to_owned();
            let flags = from.byte();
            let parts = Vec::from_iter((0..from.count()).map(|_| (from.step(&mut last), from.count())));
            Message { ledger, is_remote: flags & 1 != 0, is_vote: flags & 2 != 0, parts }
        }));
        let timeouts = (0..from.count()).map(|_| (from.step(&mut last), Moment(from.step(&mut last_due))));
        Self { history, messages, timeouts: timeouts.collect() }
    }
}

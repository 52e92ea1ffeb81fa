//! Answering a client whose call is not its try's flight. It has a promise of its own, or a *seat* in a batch of calls.

use vatkeep_sdk::{Answers, Replies, prelude::*};

use super::{Status, attempt::Try};
use crate::packing::Reader;

#[derive(Clone, Copy)]
pub(super) struct Seat {
    /// How much lower than the try's number is the one under which those calls are kept.
    pub back: u8,
    pub place: u8,
}

impl Seat {
    pub fn put(self, row: &mut Vec<u8>) {
        row.extend_from_slice(&[self.back, self.place]);
    }

    pub fn read(from: &mut Reader<'_>) -> Self {
        let [back, place] = from.array();
        Self { back, place }
    }
}

pub(super) enum Reply {
    Now(Result<Status>),
    As(Promise<Status>),
}

/// The answers so far to one batch of calls: its number, and how many they are.
#[derive(Default)]
pub(super) struct Outbox(u64, u8, Replies<Status>);

#[section]
#[derive(Default)]
pub(super) struct Clients {
    #[map(name = "replies")]
    pub own: Map<u64, Resolver<Status>>,
    /// Each batch of calls, and how many of those still wait.
    #[map(name = "seated")]
    pub seated: Map<u64, (Answers<Status>, u8)>,
}

impl Clients {
    /// The promise of a try's answer. It has no deadline, which would count as a way out of any cycle through a `when`.
    pub fn promise(&mut self, number: u64, attempt: &mut Try) -> Promise<Status> {
        let (answer, reply) = Promise::open_until(Time::NEVER);
        self.own.insert(&number, &reply);
        attempt.has_reply = true;
        answer
    }

    /// Answers the try's client, if it has one. The outbox is then to be sent.
    pub fn give(&mut self, outbox: &mut Outbox, number: u64, attempt: &mut Try, reply: Reply) {
        if !std::mem::take(&mut attempt.has_reply) {
            return;
        }
        let Some(Seat { back, place }) = attempt.seat.take() else {
            let Some(own) = self.own.remove(&number) else { return };
            match reply {
                Reply::Now(Ok(status)) => own.fulfil(status),
                Reply::Now(Err(error)) => own.reject(error),
                Reply::As(other) => own.follow(other),
            };
            return;
        };
        let calls = number - u64::from(back);
        if outbox.0 != calls {
            self.send(outbox);
        }
        (outbox.0, outbox.1) = (calls, outbox.1 + 1);
        match reply {
            Reply::Now(Ok(status)) => outbox.2.fulfil(place, status),
            Reply::Now(Err(error)) => outbox.2.reject(place, error),
            Reply::As(other) => outbox.2.follow(place, other),
        }
    }

    pub fn send(&mut self, outbox: &mut Outbox) {
        if outbox.1 == 0 {
            return;
        }
        let Outbox(calls, count, replies) = std::mem::take(outbox);
        let (answers, waiting) = self.seated.get(&calls).expect("it is kept while any of them waits");
        answers.send(replies);
        match waiting - count {
            0 => _ = self.seated.remove(&calls),
            waiting => self.seated.insert(&calls, &(answers, waiting)),
        }
    }
}

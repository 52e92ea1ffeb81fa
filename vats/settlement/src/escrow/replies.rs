//! Answering a client whose call is not its try's flight. It has a promise of its own, or a *seat* in a batch of calls or in a
//! [list](super::lists).

use vatkeep_sdk::{Answers, Replies, prelude::*};

use super::{
    Outcome, Status,
    attempt::Try,
    lists::{Fate, Fates},
};
use crate::{packing::Reader, wire::End};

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

/// The answers so far to one batch of calls or one list: its number, how many they are, and those.
#[derive(Default)]
pub(super) struct Outbox(Option<(u64, u8, Gathered)>);

enum Gathered {
    Calls(Replies<Status>),
    /// With how many waited before.
    List(Resolver<Fates>, u8, Vec<(u8, Fate)>),
}

#[section]
#[derive(Default)]
pub(super) struct Clients {
    #[map(name = "replies")]
    pub own: Map<u64, Resolver<Status>>,
    /// Each batch of calls, and how many of those still wait.
    #[map(name = "seated")]
    pub seated: Map<u64, (Answers<Status>, u8)>,
    /// The same for each list.
    #[map(name = "listed")]
    pub listed: Map<u64, (Resolver<Fates>, u8)>,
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
        if outbox.0.as_ref().is_some_and(|it| it.0 != calls) {
            self.send(outbox);
        }
        let (_, count, gathered) = outbox.0.get_or_insert_with(|| match self.listed.get(&calls) {
            Some((resolver, waiting)) => (calls, 0, Gathered::List(resolver, waiting, Vec::new())),
            None => (calls, 0, Gathered::Calls(Replies::new())),
        });
        *count += 1;
        match (gathered, reply) {
            (Gathered::Calls(replies), Reply::Now(Ok(status))) => replies.fulfil(place, status),
            (Gathered::Calls(replies), Reply::Now(Err(error))) => replies.reject(place, error),
            (Gathered::Calls(replies), Reply::As(other)) => replies.follow(place, other),
            (Gathered::List(.., ends), reply) => ends.push((
                place,
                match reply {
                    Reply::Now(Ok(Status { outcome: Outcome::Committed, .. }))
                        if attempt.end() == Some(End::Committed) =>
                    {
                        Fate::Paid
                    }
                    Reply::Now(answer) => answer.map_or_else(Fate::Failed, Fate::Answered),
                    Reply::As(other) => Fate::Later(other),
                },
            )),
        }
    }

    pub fn send(&mut self, outbox: &mut Outbox) {
        match outbox.0.take() {
            None => {}
            Some((calls, count, Gathered::Calls(replies))) => {
                let (answers, waiting) = self.seated.get(&calls).expect("it is kept while any of them waits");
                answers.send(replies);
                self.seated.set_many([(calls, (waiting > count).then(|| (answers, waiting - count)))]);
            }
            Some((list, count, Gathered::List(resolver, waiting, ends))) => {
                let (rest, next) = (waiting > count).then(|| Promise::open_until(Time::NEVER)).unzip();
                resolver.fulfil(Fates { ends, rest });
                self.listed.set_many([(list, next.map(|it| (it, waiting - count)))]);
            }
        }
    }
}

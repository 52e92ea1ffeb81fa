//! Replies to clients, and what a call's end leaves under its key.
//!
//! A result is copied for each request, and the copies wait for a sync. So they are counted as they are made, and those
//! past the bound are told to ask again.
//!
//! Backpressure may turn a call back after it was admitted. Its key keeps that refusal for look-ups, until a repeat of the
//! call replaces it. Only a call that no one can have been told is pending leaves no record.
//!
//! A call that was open in a backup, or turned back there, may have run in the history that was lost. Its key does not say otherwise.

use vatkeep_abi::{Code, Effect, Rejection};
use vatkeep_wire::Token;

use super::{ClientStep, waiters::Waiting, waits::Timing};
use crate::{
    ClientOutcome, ClientValue, Lookup, Output, Refusal, Reply, RequestId,
    limits::LEAVING_BYTES,
    mail::ToClients,
    state::{Outcome, Recorded},
};

/// A result this small is bounded by its request's place among the open ones.
const SMALL_BYTES: usize = 512;
/// What a reference in a result is counted as, since its URL is rows to write too.
const URL_BYTES: usize = 512;

/// The results that have been copied for their requests, and have yet to pass the gate.
#[derive(Default)]
pub(super) struct Leaving {
    by_request: Lookup<RequestId, usize>,
    bytes: usize,
}

impl Leaving {
    fn has_room_for(&self, bytes: usize) -> bool {
        bytes <= SMALL_BYTES || self.bytes < LEAVING_BYTES
    }

    pub fn left(&mut self, id: RequestId) {
        if self.bytes > 0 {
            self.bytes -= self.by_request.remove(&id).unwrap_or(0);
        }
    }
}

fn size_bytes(outcome: Result<(&[u8], usize), &Rejection>) -> usize {
    match outcome {
        Ok((body, refs)) => body.len() + refs * URL_BYTES,
        Err(error) => error.message.len() + error.data.len(),
    }
}

fn reply_bytes(reply: &Reply) -> usize {
    let Reply::Outcome(outcome) = reply else { return 0 };
    size_bytes(outcome.as_ref().map(|value| (&value.body[..], value.refs.len())))
}

fn no_room() -> Reply {
    Reply::Refused(Refusal::InDoubt("too many results are waiting to be sent; ask again by key".into()))
}

fn is_turned_back(error: &Rejection) -> bool {
    error.code.is_backpressure() && error.effect == Effect::DidNotRun
}

impl Recorded {
    /// Whether a repeat of the call is a new try.
    pub(super) fn was_turned_back(&self) -> bool {
        matches!(&self.outcome, Ok(Err(error)) if is_turned_back(error))
    }
}

/// The reply for an outcome that has a key.
pub(super) fn under_key(outcome: ClientOutcome) -> Reply {
    match outcome {
        Err(error) if is_turned_back(&error) => Reply::Refused(Refusal::Busy(error.into())),
        outcome => Reply::Outcome(outcome),
    }
}

impl ClientStep<'_> {
    /// Every result comes by [`Self::reply_to_all`] or [`Self::with_new_urls`], which keep to the bound.
    pub(super) fn reply(&mut self, id: RequestId, reply: Reply) {
        let reply = match reply {
            Reply::Refused(Refusal::UnknownUrl) => Reply::Refused(self.unknown_url()),
            reply => reply,
        };
        self.clients.deeds.take_operator(id);
        if self.clients.waiters.close(id) {
            let (bytes, leaving) = (reply_bytes(&reply), &mut self.clients.leaving);
            if bytes > SMALL_BYTES {
                leaving.by_request.insert(id, bytes);
                leaving.bytes += bytes;
            }
            self.counters.requests_refused += u64::from(matches!(reply, Reply::Refused(_)));
            self.outputs.push(Output::Reply(id, reply));
        }
    }

    pub(super) fn reply_to_all(&mut self, ids: &[RequestId], reply: Reply) {
        let bytes = reply_bytes(&reply);
        let mut copies = std::iter::repeat_n(reply, ids.len());
        for &id in ids {
            let copy = self.clients.leaving.has_room_for(bytes).then(|| copies.next()).flatten();
            self.reply(id, copy.unwrap_or_else(no_room));
        }
    }

    /// A promise has settled: records its outcome under `key`, and answers whoever waits.
    pub(crate) fn take_mail(&mut self, ToClients { promise, key, since_s, owner, outcome }: ToClients) {
        let outcome = &*outcome;
        if let Some((token, _)) = key.as_ref().filter(|(_, key)| key.is_empty()) {
            return self.end_revival(*token, outcome);
        }
        let is_clients = !self.clients.deeds.take_operators_call(promise);
        self.note_end(promise, outcome.as_ref().err());
        let waiting = self.clients.waiters.take(promise);
        if waiting.is_none() && key.is_none() {
            return;
        }
        self.clients.crowd.call_ended(since_s);
        let Waiting { ids, timing, is_unannounced, .. } = waiting.unwrap_or_default();
        let timing = timing
            .or_else(|| key.is_some().then(|| Timing { callee: None, since_us: self.made_at_us(since_s) }));
        let has_begun = outcome.as_ref().err().is_none_or(|error| {
            !is_turned_back(error) && (error.effect, error.code) != (Effect::DidNotRun, Code::NoSuchMethod)
        });
        if let Some(timing) = timing.filter(|_| has_begun) {
            self.clients.timings.ended(timing, ids.first().copied(), self.clock.now.steady_us);
        }
        let Some(key) = key else {
            for id in ids {
                let has_refs = outcome.as_ref().is_ok_and(|value| !value.slots.is_empty());
                let url = (is_clients && has_refs).then(|| self.clients.waiters.url_of(id)).flatten();
                let reply = self.with_new_urls(url, outcome);
                self.reply(id, reply);
            }
            return;
        };
        let (url, key) = (key.0, super::Key::new(key));
        if self.call_ended_at(url, promise).is_err() {
            return self.free_key(&key);
        }
        let (loan, mut outcome) =
            (owner.and_then(|owner| self.policy().loan_of(owner, outcome, 0)), self.for_clients(outcome));
        if is_clients {
            self.pass_on_source(url, &outcome);
        }
        if let Err(Rejection { effect: effect @ Effect::DidNotRun, .. }) = &mut outcome
            && self.past.predates_restore(promise.0)
        {
            *effect = Effect::InDoubt;
        }
        if is_unannounced && outcome.as_ref().is_err_and(is_turned_back) {
            self.free_key(&key);
        } else {
            self.keep_outcome(&key, outcome.clone(), loan);
        }
        self.reply_to_all(&ids, under_key(outcome));
    }

    /// The reply for one request, whose URLs are its own. They take their source from `url`.
    pub(super) fn with_new_urls(&mut self, url: Option<Token>, outcome: &Outcome) -> Reply {
        let bytes = size_bytes(outcome.as_ref().map(|value| (&value.body[..], value.slots.len())));
        if self.clients.leaving.has_room_for(bytes) {
            let outcome = self.for_clients(outcome);
            url.into_iter().for_each(|url| self.pass_on_source(url, &outcome));
            Reply::Outcome(outcome)
        } else {
            no_room()
        }
    }

    fn for_clients(&mut self, outcome: &Outcome) -> ClientOutcome {
        let value = outcome.as_ref().map_err(Clone::clone)?;
        Ok(ClientValue {
            body: value.body.to_vec(),
            refs: value.slots.iter().map(|slot| self.new_url(*slot, false)).collect(),
        })
    }
}

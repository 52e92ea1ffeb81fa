//! Where requests wait for their turn, in order.
//!
//! A call that waits here has cost next to nothing, and one that has been admitted holds rows and perhaps money. So a
//! kernel that is behind finishes what it has begun, and lets this queue take the strain.

use std::collections::VecDeque;

use smallvec::SmallVec;

use super::{Verdict, callee, keys::Pin, outcome_key, pressure::SHORT_ENTRIES, waits::Timing};
use crate::{
    Busy, Kernel, Lookup, Refusal, Reply, Request, RequestId, Shortage, schedule::Source, state::OutcomeKey,
};

/// The most bytes of arguments that may wait for their turn.
pub(super) const QUEUE_BYTES: usize = 64 << 20;
/// Once requests wait this long, those that begin nothing, such as repeats, are answered as they come.
const SLOW_US: u64 = 20_000;

struct Waiting {
    /// The request's own, then those of its repeats.
    ids: SmallVec<[RequestId; 2]>,
    request: Request,
    since_us: u64,
    is_indexed: bool,
    pin: Pin,
}

#[derive(Default)]
pub(super) struct Door {
    queue: VecDeque<Waiting>,
    queued_bytes: usize,
    /// How many have left the queue.
    taken: u64,
    /// Where the first waiting call with each key is, counted as `taken` is.
    places: Lookup<OutcomeKey, u64>,
    /// The place after the newest revocation, which no request may pass.
    after_revoke: u64,
}

impl Door {
    pub fn len(&self) -> u64 {
        self.queue.len() as u64
    }

    fn pop(&mut self) -> Option<Waiting> {
        let waiting = self.queue.pop_front()?;
        self.taken += 1;
        self.queued_bytes -= size_bytes(&waiting.request);
        if waiting.is_indexed {
            self.places.remove(&key_of(&waiting.request).expect("only keyed calls are indexed"));
        }
        if self.queue.is_empty() {
            self.queue.shrink_to(4096);
            self.places.shrink_to(4096);
        }
        Some(waiting)
    }
}

pub(super) fn size_bytes(request: &Request) -> usize {
    if let Request::Call { args, .. } = request { args.body.len() + 16 * args.refs.len() } else { 0 }
}

pub(super) fn key_of(request: &Request) -> Option<OutcomeKey> {
    match request {
        Request::Call { target, key: Some(key), .. } | Request::Outcome { target, key, .. } => {
            outcome_key(*target, key).ok()
        }
        _ => None,
    }
}

fn is_same_call(one: &Request, other: &Request) -> bool {
    matches!((one, other), (Request::Call { method, args, .. }, Request::Call { method: its_method, args: its_args, .. })
        if method == its_method && args == its_args)
}

impl Kernel {
    pub(super) fn queue_request(&mut self, id: RequestId, request: Request) {
        let (door, now_us) = (&mut self.clients.door, self.clock.now.steady_us);
        let most_requests = self.limits.open_requests.max(2 * self.limits.client_queue_entries as usize);
        let is_crowded = self.clients.waiters.queued().max(door.queue.len()) > most_requests;
        let is_full =
            is_crowded || door.len() >= self.limits.client_queue_entries || door.queued_bytes > QUEUE_BYTES;
        let is_slow = is_full || door.queue.front().is_some_and(|head| head.since_us + SLOW_US <= now_us);
        let (key, is_call) = (key_of(&request), matches!(request, Request::Call { .. }));
        let place = key.as_ref().and_then(|key| door.places.get(key).copied());
        if let Some(place) = place.filter(|&place| place >= door.after_revoke && !is_crowded)
            && let original = &mut door.queue[(place - door.taken) as usize]
            && is_same_call(&original.request, &request)
        {
            if original.ids.len() == original.ids.capacity() {
                original.ids.retain(|id| self.clients.waiters.is_open(*id));
                original.ids.reserve(original.ids.len());
            }
            return original.ids.push(id);
        }
        let may_pass = door.after_revoke <= door.taken;
        let is_live = self.knows_url(request.target());
        if place.is_none() && (is_slow || !is_live) {
            let is_known = key.as_ref().is_some_and(|key| self.knows_key(key));
            if !is_live || may_pass && (is_known || key.is_some() && !is_call) {
                return self.serve(&[id], request, now_us);
            }
            if is_full && is_call && !is_known {
                return self.reply(
                    id,
                    Reply::Refused(Refusal::Busy(Busy::new(
                        Shortage::DoorFull,
                        "too many calls are waiting for their turn",
                    ))),
                );
            }
        }
        let door = &mut self.clients.door;
        if is_crowded || door.queued_bytes > 2 * QUEUE_BYTES {
            return self.reply(id, Reply::Refused(Refusal::Evicted));
        }
        let end = door.taken + door.len();
        if matches!(request, Request::Revoke(_)) {
            door.after_revoke = end + 1;
        }
        door.queued_bytes += size_bytes(&request);
        let is_indexed = is_call && key.is_some() && place.is_none();
        door.places.extend(key.filter(|_| is_indexed).map(|key| (key, end)));
        let (ids, pin) = (smallvec::smallvec![id], self.clients.pins.pin(&request));
        door.queue.push_back(Waiting { ids, request, since_us: now_us, is_indexed, pin });
        self.scheduler.wake(Source::Clients);
    }

    pub(crate) fn take_request(&mut self) -> bool {
        let (queue, mut vat) = (std::mem::take(&mut self.clients.door.queue), None);
        // Its rows were at hand when it came, but it may have waited long since.
        let needs = |head: &&Waiting| {
            self.is_at_hand(Source::Clients, |kernel| vat = kernel.need_request(&head.request))
        };
        let since_us = queue.front().filter(needs).map(|head| head.since_us);
        self.clients.door.queue = queue;
        let Some(since_us) = since_us else { return false };
        // A call that will be refused need not wait for its vat.
        if let Some(vat) = vat
            && self.vats[vat].parked.is_some()
            && !self.is_door_overloaded(self.clients.door.len() - 1, since_us)
            && self.holds_back(vat, Source::Clients)
        {
            return false;
        }
        let Some(Waiting { ids, request, pin, .. }) = self.clients.door.pop() else { return false };
        self.serve(&ids, request, since_us);
        self.clients.pins.unpin(pin);
        true
    }

    fn serve(&mut self, ids: &[RequestId], request: Request, since_us: u64) {
        let is_keyless = matches!(request, Request::Call { key: None, .. });
        match self.judge(request, since_us) {
            Err(refusal) => self.reply_to_all(ids, Reply::Refused(refusal)),
            Ok(Verdict::Reply(reply)) => self.reply_to_all(ids, reply),
            Ok(Verdict::Wait(promise, callee)) => {
                self.wait_for(ids, promise);
                if callee.is_some()
                    && let Some(since_s) = self.graph.pending(promise).map(|pending| pending.since_s)
                {
                    let since_us = self.made_at_us(since_s);
                    self.clients.waiters.time(promise, Timing { callee, since_us });
                }
            }
            Ok(Verdict::Run(promise, way, call)) => {
                self.clients.crowd.call_began(self.clock.now.steady_us, self.counters.resolutions_sent);
                self.wait_for(ids, promise);
                let timing = Timing { callee: Some(callee(way, &call.method)), since_us: since_us as i64 };
                self.clients.waiters.time(promise, timing);
                self.vats.last_queued = None;
                if is_keyless {
                    self.admit_keyless(promise, way, call)
                } else {
                    self.admit(way, call)
                }
                self.pay_for_queued();
            }
        }
        self.evict_excess();
    }

    /// Whether so many calls are under way that finishing them matters more than beginning others.
    pub(crate) fn clients_are_a_crowd(&self) -> bool {
        self.clients.crowd.must_yield()
    }

    pub fn clients_are_queueing(&self) -> bool {
        self.clients.door.len() > SHORT_ENTRIES
    }
}

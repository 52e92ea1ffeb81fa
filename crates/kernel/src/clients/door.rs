//! Where requests wait for their turn, in order, and where the excess is refused.
//!
//! A call that waits here has cost next to nothing, and one that has been admitted holds rows and perhaps money. So a
//! kernel that is behind finishes what it has begun, and lets this queue take the strain.

use std::collections::VecDeque;

use smallvec::SmallVec;

use super::{
    Verdict, outcome_key,
    pressure::{Pressure, SHORT_ENTRIES},
};
use crate::{
    Kernel, Lookup, Refusal, Reply, Request, RequestId,
    schedule::Source,
    state::{OutcomeKey, PairId},
};

/// The most bytes of arguments that may wait for their turn.
const QUEUE_BYTES: usize = 64 << 20;
/// Once requests wait this long, clients may be repeating calls that have begun, and those go ahead of the queue.
const REPEATS_US: u64 = 250_000;
/// Clients are a crowd once this many calls are under way.
const CROWD_CALLS: u64 = 256;
/// The count of calls under way halves this often, so that it forgets those that only wait, such as long holds.
const HALF_LIFE_US: u64 = 1_000_000;
/// How far an outbox may grow towards a connected peer that takes nothing, before clients' calls are refused.
const SILENT_PEER_ENTRIES: u64 = 65_536;

struct Waiting {
    /// The request's own, then those of its repeats.
    ids: SmallVec<[RequestId; 2]>,
    request: Request,
    since_us: u64,
    is_indexed: bool,
}

#[derive(Default)]
pub(super) struct Door {
    queue: VecDeque<Waiting>,
    queued_bytes: usize,
    /// How many have left the queue, and how many of those were not refused for overload.
    taken: u64,
    served: u64,
    /// Where the first waiting call with each key is, counted as `taken` is.
    places: Lookup<OutcomeKey, u64>,
    /// The place after the newest revocation, which no request may pass.
    after_revoke: u64,
    pressure: Pressure,
    peers: Lookup<PairId, Pressure>,
    calls_under_way: u64,
    halved_at_us: u64,
}

impl Door {
    pub fn call_ended(&mut self) {
        self.calls_under_way = self.calls_under_way.saturating_sub(1);
    }

    fn call_began(&mut self, now_us: u64) {
        let halvings = (now_us - self.halved_at_us) / HALF_LIFE_US;
        self.halved_at_us += halvings * HALF_LIFE_US;
        self.calls_under_way = (self.calls_under_way >> halvings.min(63)) + 1;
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

fn size_bytes(request: &Request) -> usize {
    if let Request::Call { args, .. } = request { args.body.len() + 16 * args.refs.len() } else { 0 }
}

fn key_of(request: &Request) -> Option<OutcomeKey> {
    let Request::Call { target, key, .. } = request else { return None };
    outcome_key(*target, key.as_deref()?).ok()
}

fn is_same_call(one: &Request, other: &Request) -> bool {
    matches!((one, other), (Request::Call { method, args, .. }, Request::Call { method: its_method, args: its_args, .. })
        if method == its_method && args == its_args)
}

fn too_many_calls() -> Refusal {
    Refusal::Busy("too many calls are waiting for their turn".to_owned())
}

impl Kernel {
    pub(super) fn queue_request(&mut self, id: RequestId, request: Request) {
        let (door, now_us) = (&mut self.clients.door, self.clock.now.steady_us);
        if self.clients.open.len().max(door.queue.len()) > self.limits.open_requests {
            return self.reply(id, Reply::Refused(Refusal::Busy("too many requests are open".to_owned())));
        }
        let is_full =
            door.queue.len() as u64 >= self.limits.client_queue_entries || door.queued_bytes > QUEUE_BYTES;
        let is_slow = is_full || door.queue.front().is_some_and(|head| head.since_us + REPEATS_US <= now_us);
        let key = key_of(&request);
        let place = key.as_ref().and_then(|key| door.places.get(key).copied());
        let original = place.map(|place| &mut door.queue[(place - door.taken) as usize]);
        let original = original.filter(|original| is_same_call(&original.request, &request));
        let is_repeat = original.is_some();
        if let Some(original) = original.filter(|_| place >= Some(door.after_revoke)) {
            if original.ids.len() == original.ids.capacity() {
                original.ids.retain(|id| self.clients.open.contains_key(id));
                original.ids.reserve(original.ids.len());
            }
            return original.ids.push(id);
        }
        let may_pass = is_slow && key.is_some() && place.is_none() && door.after_revoke <= door.taken;
        if may_pass && !self.is_new_call(&request) {
            return self.serve(&[id], request);
        }
        if is_full && !is_repeat && self.is_new_call(&request) {
            return self.reply(id, Reply::Refused(too_many_calls()));
        }
        let door = &mut self.clients.door;
        let end = door.taken + door.queue.len() as u64;
        if matches!(request, Request::Revoke(_)) {
            door.after_revoke = end + 1;
        }
        door.queued_bytes += size_bytes(&request);
        let is_indexed = key.is_some() && place.is_none();
        door.places.extend(key.filter(|_| is_indexed).map(|key| (key, end)));
        door.queue.push_back(Waiting { ids: smallvec::smallvec![id], request, since_us: now_us, is_indexed });
        self.scheduler.wake(Source::Clients);
    }

    /// A repeat of a known call is not new work, and must not be told that nothing ran.
    fn is_new_call(&mut self, request: &Request) -> bool {
        matches!(request, Request::Call { .. })
            && key_of(request).is_none_or(|key| self.db.outcomes.get(&key).is_none())
    }

    /// Overload is refused at the head of the queue, so that the calls which have waited longest are the ones to go.
    pub(crate) fn take_request(&mut self) -> bool {
        let door = &mut self.clients.door;
        let Some(Waiting { ids, request, .. }) = door.pop() else { return false };
        self.scheduler.spent_ns += 1000;
        if door.pressure.refuses(self.clock.now.steady_us, door.queue.len() as u64, door.served)
            && self.is_new_call(&request)
        {
            self.reply_to_all(&ids, Reply::Refused(too_many_calls()));
        } else {
            self.clients.door.served += 1;
            self.serve(&ids, request);
        }
        true
    }

    fn serve(&mut self, ids: &[RequestId], request: Request) {
        match self.judge(request) {
            Err(refusal) => self.reply_to_all(ids, Reply::Refused(refusal)),
            Ok(Verdict::Reply(reply)) => self.reply_to_all(ids, reply),
            Ok(Verdict::Wait(promise)) => self.wait_for(ids, promise),
            Ok(Verdict::Run(promise, way, call)) => {
                self.clients.door.call_began(self.clock.now.steady_us);
                self.wait_for(ids, promise);
                self.vats.last_queued = None;
                self.admit(way, call);
                self.pay_for_queued();
            }
        }
    }

    /// Whether so many calls are under way that finishing them matters more than beginning others.
    pub(crate) fn clients_are_a_crowd(&self) -> bool {
        self.clients.door.calls_under_way >= CROWD_CALLS
    }

    pub fn clients_are_queueing(&self) -> bool {
        self.clients.door.queue.len() as u64 > SHORT_ENTRIES
    }

    /// Whether clients' calls that would add to this outbox are refused. Slowing the whole queue instead would let one
    /// slow peer hold up every client.
    pub(crate) fn is_peer_swamped(&mut self, id: PairId) -> bool {
        let (pair, now_us) = (&self.peers[id], self.clock.now.steady_us);
        let growth = pair.outbox_growth();
        self.clients.door.peers.entry(id).or_default().refuses(now_us, growth, pair.row.acknowledged)
            || growth > SILENT_PEER_ENTRIES
    }
}

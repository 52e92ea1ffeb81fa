//! Where requests wait for their turn.
//!
//! A call that waits here has cost next to nothing, and one that has been admitted holds rows and perhaps money. So a
//! kernel that is behind finishes what it has begun, and lets this queue take the strain.
//!
//! Each stream's requests for each vat are a line, and the queue is served in rounds that take one from each line. So a flood
//! delays only its own line.

use std::{
    collections::{BTreeMap, hash_map::Entry},
    ops::Bound,
};

use smallvec::SmallVec;

use super::{
    Admitted, ClientStep, Clients, Verdict, callee,
    keys::{Keys, Pin},
    spelling::canonical,
    waits::Timing,
};
use crate::{
    Busy, Limits, Lookup, Refusal, Reply, Request, RequestId, Shortage, StreamId,
    limits::{DOOR_BYTES, FEW_ENTRIES, SHORT_ENTRIES},
    load::{
        Level,
        tuning::{FULL_US, LEAST_FULL_ROOM, SHORT_LINE_SHARE, SLOW_US},
    },
    mail::ToVats,
    schedule::Source,
    state::{Call, KeyHash, Load, Message, PromiseId, ReplyTo, Slot, VatId},
    waits::{Probing, Step},
};

/// Lines that have emptied are forgotten once there are this many.
const KEPT_LINES: usize = 256;

/// A search for a batch's items passes over no more requests than this.
const MOST_PASSED: usize = 256;

pub(super) struct Waiting {
    /// It may have been cancelled, and have left `ids`.
    pub first: RequestId,
    /// The request's own, then those of its repeats.
    ids: SmallVec<[RequestId; 2]>,
    pub stream: StreamId,
    pub line: Line,
    /// Requests of another line stay behind it.
    is_followed: bool,
    pub request: Request,
    pub keys: Keys,
    since_us: u64,
    pub pin: Pin,
}

impl Waiting {
    /// It has yet to be given its line and its time.
    pub fn new(stream: StreamId, id: RequestId, request: Request) -> Box<Self> {
        let (ids, keys, pin) = (smallvec::smallvec![id], Keys::of(&request), Pin::default());
        Box::new(Self {
            first: id,
            ids,
            stream,
            line: Line::All,
            is_followed: false,
            request,
            keys,
            since_us: 0,
            pin,
        })
    }
}

/// How far a search for a batch's items has come.
#[derive(Default)]
pub(super) struct Search {
    /// The last request that was passed over, and how many have been.
    last: Option<Place>,
    passed: usize,
    /// The streams of those, whose later calls must wait for them.
    blocked: SmallVec<[StreamId; 8]>,
}

impl Search {
    fn pass_over(&mut self, place: Place, waiting: &Waiting, blocks: bool) {
        self.last = Some(place);
        self.passed += if waiting.line == Line::All || waiting.is_followed { MOST_PASSED } else { 1 };
        if blocks && !self.blocked.contains(&waiting.stream) {
            self.blocked.push(waiting.stream);
        }
    }
}

/// Which requests one keeps its order with.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Debug)]
pub(crate) enum Line {
    /// Those for the same vat. With none, those for objects that no vat here has.
    Of(Option<VatId>),
    /// All on its stream, as a request for a promise must, since that may stand for any object.
    Stream,
    /// All, as a revocation must.
    All,
}

/// The round in which a request is served, and how many came before it.
pub(super) type Place = (u64, u64);

/// The rounds of a stream's newest request, and of its newest that no other of its own may pass.
#[derive(Clone, Copy, Default)]
struct StreamRounds {
    last: u64,
    floor: u64,
}

#[derive(Default)]
pub(super) struct Door {
    queue: BTreeMap<Place, Box<Waiting>>,
    queued_bytes: usize,
    arrivals: u64,
    /// The round that is being served, or that of the newest request that none may pass.
    floor_round: u64,
    /// The round of each line's newest request.
    last_rounds: Lookup<(Option<VatId>, StreamId), u64>,
    streams: Lookup<StreamId, StreamRounds>,
    /// Where the newest waiting call with each key is.
    places: Lookup<KeyHash, Place>,
    /// The newest revocation, while it waits.
    revocation: Option<Place>,
    /// When a request last went ahead of a long line.
    passed_at_us: Option<u64>,
    /// The request that is being served has waited `SLOW_US`.
    is_serving_slowly: bool,
    /// Until when it counts as full.
    full_until_us: u64,
}

impl Door {
    pub fn len(&self) -> u64 {
        self.queue.len() as u64
    }

    /// It is as full as it is let become.
    pub fn note_refusal(&mut self, now_us: u64) {
        self.full_until_us = now_us + FULL_US;
    }

    fn head(&self) -> Option<&Waiting> {
        self.queue.first_key_value().map(|(_, head)| &**head)
    }

    fn next_place(&mut self, line: Line, stream: StreamId, now_us: u64) -> Place {
        let end_round = self.queue.keys().next_back().map_or(self.floor_round, |place| place.0);
        let round = if line == Line::All {
            self.floor_round = end_round + 1;
            self.floor_round
        } else {
            self.last_round(line, stream) + 1
        };
        self.fall_in_behind((round, 0), line, stream);
        if round + SHORT_ENTRIES / 2 < end_round {
            self.passed_at_us = Some(now_us);
        }
        self.arrivals += 1;
        (round, self.arrivals)
    }

    /// Has the line's next requests served after this place.
    fn fall_in_behind(&mut self, (round, _): Place, line: Line, stream: StreamId) {
        let vat = match line {
            Line::Of(vat) => vat,
            Line::Stream => None,
            Line::All => return,
        };
        let (last, rounds) =
            (self.last_rounds.entry((vat, stream)).or_default(), self.streams.entry(stream).or_default());
        (*last, rounds.last) = (round.max(*last), round.max(rounds.last));
        if line == Line::Stream {
            rounds.floor = round.max(rounds.floor);
        }
    }

    /// The round that the line's next request must come after.
    fn last_round(&self, line: Line, stream: StreamId) -> u64 {
        let rounds = self.streams.get(&stream).copied().unwrap_or_default();
        self.floor_round.max(match line {
            Line::Of(vat) => rounds.floor.max(self.last_rounds.get(&(vat, stream)).copied().unwrap_or(0)),
            Line::Stream | Line::All => rounds.last,
        })
    }

    fn pop(&mut self) -> Option<Box<Waiting>> {
        let (place, waiting) = self.queue.pop_first()?;
        self.forget(place, &waiting);
        Some(waiting)
    }

    /// The next call of this method to this vat that keeps its order if it goes now. It must be put back or forgotten.
    pub fn take_alike(
        &mut self,
        search: &mut Search,
        vat: VatId,
        method: &str,
    ) -> Option<(Place, Box<Waiting>)> {
        while search.passed < MOST_PASSED {
            let (&place, next) = match search.last {
                None => self.queue.first_key_value(),
                Some(last) => self.queue.range((Bound::Excluded(last), Bound::Unbounded)).next(),
            }?;
            if next.line == Line::Of(Some(vat))
                && matches!(&next.request, Request::Call { method: its, .. } if its == method)
                && !search.blocked.contains(&next.stream)
            {
                return if search.last.is_none() {
                    self.queue.pop_first()
                } else {
                    self.queue.remove_entry(&place)
                };
            }
            search.pass_over(place, next, !matches!(next.line, Line::Of(Some(other)) if other != vat));
        }
        None
    }

    pub fn put_back(&mut self, search: &mut Search, place: Place, waiting: Box<Waiting>) {
        search.pass_over(place, &waiting, true);
        self.queue.insert(place, waiting);
    }

    /// The request has left the queue.
    pub fn forget(&mut self, place: Place, waiting: &Waiting) {
        let is_new_round =
            place.0 > self.floor_round && self.queue.first_key_value().is_none_or(|(head, _)| place < *head);
        if is_new_round {
            self.floor_round = place.0;
        }
        self.revocation.take_if(|newest| *newest == place);
        self.queued_bytes -= size_bytes(&waiting.request);
        if let Some(Entry::Occupied(newest)) =
            waiting.keys.plain.as_ref().map(|key| self.places.entry(key.hash))
            && *newest.get() == place
        {
            newest.remove();
        }
        if self.queue.is_empty() {
            self.places.shrink_to(4096);
        }
        if is_new_round && self.last_rounds.len() > 2 * self.queue.len() + KEPT_LINES {
            self.last_rounds.retain(|_, last| *last >= self.floor_round);
            self.streams.retain(|_, rounds| rounds.last >= self.floor_round);
        }
    }
}

pub(super) fn size_bytes(request: &Request) -> usize {
    if let Request::Call { args, .. } = request { args.body.len() + 16 * args.refs.len() } else { 0 }
}

fn is_same_call(one: &Request, other: &Request) -> bool {
    matches!((one, other), (Request::Call { method, args, .. }, Request::Call { method: its_method, args: its_args, .. })
        if method == its_method && (args == its_args || canonical(args).is_some_and(|it| Some(it) == canonical(its_args))))
}

impl ClientStep<'_> {
    pub(super) fn queue_request(&mut self, mut waiting: Box<Waiting>) {
        waiting.since_us = self.clock.now.steady_us;
        let Waiting { stream, first: id, ref request, ref keys, .. } = *waiting;
        let (door, now_us) = (&mut self.clients.door, self.clock.now.steady_us);
        let most_requests = self.limits.open_requests.max(2 * self.limits.client_queue_entries as usize);
        let is_crowded = self.clients.waiters.queued().max(door.queue.len()) > most_requests;
        let is_full =
            is_crowded || door.len() >= self.limits.client_queue_entries || door.queued_bytes > DOOR_BYTES;
        if is_full {
            door.note_refusal(now_us);
        }
        let is_slow = is_full || door.head().is_some_and(|head| head.since_us + SLOW_US <= now_us);
        let (key, is_call) =
            (keys.plain.as_ref().map(|key| key.hash), matches!(request, Request::Call { .. }));
        let place = key.and_then(|key| door.places.get(&key).copied());
        if let Some(place) = place.filter(|&place| Some(place) > door.revocation && !is_crowded)
            && let Some(original) = door.queue.get_mut(&place)
            && is_same_call(&original.request, request)
        {
            if original.ids.len() == original.ids.capacity() {
                original.ids.retain(|id| self.clients.waiters.is_open(*id));
                original.ids.reserve(original.ids.len());
            }
            original.ids.push(id);
            original.is_followed = true;
            // A client that has come back on a new stream keeps its order.
            let line = self.line_for(request);
            return self.clients.door.fall_in_behind(place, line, stream);
        }
        let may_pass = door.revocation.is_none();
        let is_live = self.knows_url(request.target());
        if place.is_none() && (is_slow || !is_live) {
            let is_known = keys.iter().any(|key| self.knows_key(key));
            if !is_live || may_pass && (is_known || key.is_some() && !is_call) {
                self.serve_alone(&waiting, false);
                return self.evict_excess();
            }
            if is_full && is_call && !is_known && (is_crowded || !self.is_bystander(stream, request)) {
                return self.reply(
                    id,
                    Reply::Refused(Refusal::Busy(Busy::new(
                        Shortage::DoorFull,
                        "too many calls are waiting for their turn",
                    ))),
                );
            }
        }
        let line = self.line_for(request);
        let door = &mut self.clients.door;
        if is_crowded || door.queued_bytes > 2 * DOOR_BYTES {
            return self.reply(id, Reply::Refused(Refusal::Evicted));
        }
        // It stays behind the call that has its key, whichever stream that came on. A look-up holds up nothing else.
        if let Some(place) = place.filter(|_| is_call) {
            door.fall_in_behind(place, line, stream);
            door.queue.entry(place).and_modify(|earlier| earlier.is_followed = true);
        }
        let mut own_place = door.next_place(line, stream, now_us);
        own_place.0 = own_place.0.max(place.map_or(0, |(round, _)| round));
        if matches!(request, Request::Revoke(_)) {
            door.revocation = Some(own_place);
        }
        door.queued_bytes += size_bytes(request);
        door.places.extend(key.filter(|_| is_call).map(|key| (key, own_place)));
        // Nothing can record a key ahead of the first call that has it.
        if place.is_some() || !is_call || keys.iter().any(|key| self.has_key(key)) {
            waiting.pin = self.clients.pins.pin(keys);
        }
        waiting.line = line;
        self.clients.door.queue.insert(own_place, waiting);
        self.waits.wake(Source::Clients);
    }

    /// Whether a call may join a full door, because others have filled it and its own line is short.
    fn is_bystander(&mut self, stream: StreamId, request: &Request) -> bool {
        let line = self.line_for(request);
        let (door, limit) = (&self.clients.door, self.limits.client_queue_entries);
        let ahead = door.last_round(line, stream) - door.floor_round;
        line != Line::All
            && ahead < limit / SHORT_LINE_SHARE
            && door.len() / 2 < limit
            && door.queued_bytes < DOOR_BYTES * 3 / 2
    }

    pub(super) fn line_for(&mut self, request: &Request) -> Line {
        match (request, self.url(request.target())) {
            (Request::Revoke(_), _) | (_, Err(_)) => Line::All,
            (_, Ok(Slot::Promise(_))) => Line::Stream,
            (_, Ok(object)) => Line::Of(self.graph.need_way(object)),
        }
    }

    pub(crate) fn take_request(&mut self) -> Step {
        let (queue, mut vat) = (std::mem::take(&mut self.clients.door.queue), None);
        // Its rows were at hand when it came, but it may have waited long since.
        let needs = |head: &&Waiting| self.is_at_hand(Source::Clients, |step| vat = step.need_request(head));
        let head =
            queue.values().next().map(Box::as_ref).filter(needs).map(|head| (head.stream, head.since_us));
        self.clients.door.queue = queue;
        let Some((stream, since_us)) = head else { return self.waits.step(Source::Clients, false) };
        let is_slow = since_us + SLOW_US <= self.clock.now.steady_us;
        let is_late = self.is_door_overloaded(since_us) && is_slow
            || vat.is_some_and(|vat| self.is_flooding(stream, vat));
        // A call that will be refused need not wait for its vat.
        if let Some(vat) = vat
            && let Some(reason) = self.policy().holds_back(vat, Source::Clients)
            && !is_late
            && !self.is_in_the_way(vat)
            && !self.policy().is_space_low()
        {
            return Step::Blocked(reason);
        }
        let Some(head) = self.clients.door.pop() else { return Step::Idle };
        self.clients.door.is_serving_slowly = is_slow;
        match self.offer_for(&head) {
            Some(offer) => self.serve_together(&head, is_late, &offer),
            None => self.serve_alone(&head, is_late),
        }
        self.clients.pins.unpin(head.pin);
        Step::Done
    }

    /// The request has been taken, and the vats have had any call that it made.
    pub(crate) fn end_request(&mut self) {
        self.clients.door.is_serving_slowly = false;
        self.evict_excess();
    }

    /// Whether the call at the head should wait in its vat's queue instead, to let another line's be served.
    fn is_in_the_way(&self, vat: VatId) -> bool {
        let door = &self.clients.door;
        let Some(&(round, _)) = door.queue.keys().next() else { return false };
        // They are counted, so their order does not matter.
        let waiting = door.last_rounds.iter().filter(|(line, last)| line.0 != Some(vat) && **last >= round);
        waiting.count() > 0
            && self.policy().vat_has_room(vat, Load::default(), 2)
            && !self.policy().is_held_up_by_checkpoints()
    }

    /// Deals with the request, unless it is a new call that may begin. One that `is_late` is refused.
    pub(super) fn serve<'a>(&mut self, waiting: &'a Waiting, is_late: bool) -> Option<Admitted<'a>> {
        let Waiting { first, ids, request, .. } = waiting;
        let verdict = match self.judge(waiting, is_late) {
            Ok(Verdict::Run(call)) => return Some(call),
            verdict => verdict,
        };
        let (operator, url) = (self.clients.deeds.take_operator(*first), request.target());
        let verb = if matches!(request, Request::Pin(_)) { "pin" } else { "revoke" };
        match verdict {
            Err(refusal) => self.reply_to_all(ids, Reply::Refused(refusal)),
            Ok(Verdict::Reply(Reply::Done)) => {
                self.note_change_of_url(operator, verb, url);
                self.reply_to_all(ids, Reply::Done);
            }
            Ok(Verdict::Reply(reply)) => self.reply_to_all(ids, reply),
            Ok(Verdict::Wait(promise, callee)) => {
                let since_s =
                    self.graph.pending(promise).filter(|_| callee.is_some()).map(|pending| pending.since_s);
                let timing = since_s.map(|since_s| Timing { callee, since_us: self.made_at_us(since_s) });
                self.clients
                    .waiters
                    .wait(ids, promise, |waiting| waiting.timing = waiting.timing.take().or(timing));
            }
            Ok(Verdict::Run(_)) => unreachable!("it has been returned"),
        }
        None
    }

    /// Gives the call a result, which has no row yet, and records its key.
    pub(super) fn begin(&mut self, waiting: &Waiting, call: &Admitted<'_>) -> PromiseId {
        let result = PromiseId(self.ids.draw());
        if let Some(key) = call.key {
            self.open_key(key, call.digest, result);
        }
        let answered = self.counters.resolutions_sent + self.vats.extra_calls_answered;
        self.clients.crowd.call_began(self.clock.uptime_s(), answered);
        let timing =
            Timing { callee: Some(callee(call.way, call.method)), since_us: waiting.since_us as i64 };
        self.clients.waiters.wait(&waiting.ids, result, |waiting| {
            (waiting.timing, waiting.is_unannounced) = (Some(timing), !call.is_announced);
        });
        result
    }

    pub(super) fn begin_alone(&mut self, waiting: &Waiting, call: Admitted<'_>) {
        let result = self.begin(waiting, &call);
        let (way, key) = (call.way, call.key.map(|key| key.name.clone()));
        let (method, args) =
            (call.method.into(), Message { body: call.body.into(), slots: call.slots[..].into() });
        let call =
            Call { method, args, reply: ReplyTo::Promise(result), caller: None, sender: None, items: 0 };
        let operator = self.clients.deeds.take_operator(waiting.first);
        self.note_call(operator, waiting.request.target(), way, &call, result);
        self.note_queued(waiting.stream, way, 1);
        self.mail.vats.push_back(ToVats::Call { way, call, result, key });
    }

    fn serve_alone(&mut self, waiting: &Waiting, is_late: bool) {
        if let Some(call) = self.serve(waiting, is_late) {
            self.begin_alone(waiting, call);
        }
    }

    /// Judged by the request at its head, which came at `since_us`.
    fn is_door_overloaded(&mut self, since_us: u64) -> bool {
        let length = self.clients.door.len() - 1;
        let (Clients { pressure: door, admitted, .. }, now_us) =
            (&mut *self.clients, self.clock.now.steady_us);
        door.outlast_stall(now_us, length, since_us);
        door.refuses(now_us, length, *admitted)
            || door.is_late(now_us, since_us)
            || door.overdue_at_us(since_us).is_some_and(|at_us| at_us <= now_us)
    }
}

impl Clients {
    /// How full the door is, if it is full or has a standing delay.
    pub fn level(&self, now_us: u64, limits: &Limits) -> Option<Level> {
        let room = match self.pressure.kept_entries(now_us) {
            Some(kept) => kept,
            None if now_us < self.door.full_until_us => limits.client_queue_entries.max(LEAST_FULL_ROOM),
            None => return None,
        };
        Some(Level { waiting: self.door.len(), room })
    }

    /// When the call at the head is to be refused.
    pub fn overdue_at_us(&self) -> Option<u64> {
        self.pressure.overdue_at_us(self.door.head()?.since_us)
    }

    /// Whether so many calls are under way that finishing them matters more than beginning others.
    pub fn are_a_crowd(&self) -> bool {
        self.crowd.is_large()
    }

    pub fn are_stuck(&self) -> bool {
        self.crowd.is_stuck()
    }

    /// Whether the call that is being taken in was kept waiting by a crowd.
    pub fn crowd_is_waiting(&self) -> bool {
        self.door.is_serving_slowly && self.are_a_crowd()
    }

    /// Whether to give up promptness for speed, as is right unless others are passing a long line that is not overloaded.
    pub fn are_queueing(&self, now_us: u64) -> bool {
        let door = &self.door;
        let is_being_passed = door.passed_at_us.is_some_and(|at_us| now_us < at_us + SLOW_US);
        match self.pressure.is_shedding(now_us) {
            true => door.len() > FEW_ENTRIES,
            false => door.len() > SHORT_ENTRIES && !is_being_passed,
        }
    }
}

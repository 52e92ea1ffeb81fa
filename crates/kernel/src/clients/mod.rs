//! Clients' requests: capability URLs, idempotency keys and outcomes.
//!
//! A request waits in memory for its turn, and nothing of it is stored until then. A key is recorded in the same
//! step that admits its call, so a call runs at most once for each key.

mod answers;
mod backlogs;
mod crowd;
mod deeds;
mod door;
mod joining;
mod keys;
mod lanes;
pub(crate) mod revival;
pub(crate) mod sketches;
mod sources;
pub(crate) mod spelling;
mod traffic;
mod url_keys;
mod urls;
mod waiters;
mod waits;

use std::{cell::LazyCell, ops::Deref, rc::Rc};

use vatkeep_abi::{MAX_BODY_BYTES, MAX_METHOD_BYTES, MAX_REFS};
use vatkeep_wire::{Tag, Token};

use self::{door::Waiting, keys::Key, waits::Callee};
use crate::{
    ClientValue, MAX_IDEMPOTENCY_KEY_BYTES, Output, Refusal, Reply, Request, RequestId,
    graph::{Slots, Way, undeliverable},
    load::Pressure,
    peers::Peers,
    policy::Class,
    state::{
        Backing, ClientRows, ClientTables, Group, Message, OutcomeKey, PromiseId, REF_BYTES, Recorded, Slot,
        Tail, Timer, TimerKey,
    },
    step::step,
    vats::Vats,
    waits::{Probing, Waiter},
};

pub(crate) use self::door::Line;

pub use traffic::Traffic;

pub(crate) struct ClientPart {
    clients: Clients,
    db: ClientTables,
}

impl Deref for ClientPart {
    type Target = Clients;

    fn deref(&self) -> &Clients {
        &self.clients
    }
}

impl ClientPart {
    pub fn new(backing: &Rc<Backing>) -> Self {
        Self { clients: Clients::default(), db: ClientTables::new(backing) }
    }

    /// For logging, replaying and evicting rows.
    pub fn tables(&mut self) -> &mut dyn Group {
        &mut self.db
    }

    pub fn rows(&mut self) -> ClientRows<'_> {
        self.db.rows()
    }

    /// At a boot: the recorded calls that are open, and who made them.
    pub fn watch(&mut self, calls: Vec<(PromiseId, String)>) {
        self.clients.deeds.watched.extend(calls);
    }

    pub fn set_suspended(&mut self, is_suspended: bool, doubts: Vec<u64>) {
        (self.clients.are_urls_suspended, self.clients.doubts) = (is_suspended, doubts);
    }

    pub fn set_prospects(&mut self, prospects: revival::Prospects) {
        self.clients.prospects = prospects;
    }

    pub fn set_doubts_of_sketches(&mut self, doubts: Vec<u64>) {
        self.clients.doubts_of_sketches = doubts;
    }

    /// Requests have been refused before they came to the door.
    pub fn note_refusals(&mut self, now_us: u64) {
        self.clients.pressure.note_refusal(now_us);
        self.clients.door.note_refusal(now_us);
    }

    /// The client has gone. Its call carries on.
    pub fn cancel(&mut self, id: RequestId) {
        self.clients.waiters.close(id);
    }
}

step! {
    ClientStep of kernel.clients: ClientPart {
        clients: Clients,
        db: ClientTables,
    } sees ((vats, vat_db) = kernel.vats.read_only()) {
        vats: &'a Vats = vats,
        vat_db: crate::step::ReadOnly<'a, crate::state::VatTables> = vat_db,
        peers: &'a Peers = &kernel.peers,
        routines: &'a crate::operate::Routines = &kernel.operator.routines,
        shipped_by_0_7: &'a [crate::state::VatId] = &kernel.operator.shipped_by_0_7,
    }
}

impl ClientStep<'_> {
    fn expire_after(&mut self, ms: u64, timer: Timer) -> TimerKey {
        self.timers.expire_after(self.clock, self.ids, ms, timer)
    }
}

#[derive(Default)]
pub(crate) struct Clients {
    lanes: lanes::Lanes,
    door: door::Door,
    crowd: crowd::Crowd,
    backlogs: backlogs::Backlogs,
    /// The door's.
    pressure: Pressure,
    admitted: u64,
    waiters: waiters::Waiters,
    timings: waits::Timings,
    leaving: answers::Leaving,
    deeds: deeds::Deeds,
    /// Whether [`sources`] has any rows.
    is_any_shown: bool,
    /// See [`crate::Kernel::suspend_urls`].
    pub are_urls_suspended: bool,
    /// The boots that suspended them, and have not found since that the lists were whole.
    doubts: Vec<u64>,
    /// The numbers of those that this store has listed, or has been told of.
    doubts_of_sketches: Vec<u64>,
    /// See [`crate::Kernel::draw_earlier_deeds`].
    pub has_drawn_deeds: std::cell::Cell<bool>,
    /// See [`crate::Kernel::ask_revivers`].
    pub questions: std::cell::RefCell<crate::operate::Questions>,
    prospects: revival::Prospects,

    filling: keys::Filling,
    pins: keys::Pins,
    /// See [`crate::Kernel::take_url_news`].
    pub url_news: std::cell::RefCell<crate::UrlNews>,
}

impl Clients {
    pub fn traffic(&self, now_us: u64) -> Traffic {
        self.timings.gauge.read(now_us)
    }

    pub fn awaits(&self, promise: PromiseId) -> bool {
        self.waiters.awaits(promise) || self.deeds.watches(promise)
    }
}

/// What to do about a request that is not refused.
enum Verdict<'a> {
    Reply(Reply),
    /// With what the call was to, unless this is a look-up.
    Wait(PromiseId, Option<Callee>),
    Run(Admitted<'a>),
}

/// A new call that there is room for. Nothing of it is stored yet.
struct Admitted<'a> {
    way: Way,
    method: &'a str,
    body: &'a [u8],
    slots: Slots,
    key: Option<&'a Key>,
    /// Of the method and arguments, if it has a key.
    digest: Tag,
    /// An earlier try may have been called pending.
    is_announced: bool,
}

fn callee(way: Way, method: &str) -> Callee {
    Callee { vat: if let Way::Vat(vat, _) = way { Some(vat) } else { None }, method: method.into() }
}

/// Unless it is too short or too long.
#[inline]
fn outcome_key(target: Token, key: &str) -> Option<OutcomeKey> {
    let key = vatkeep_requests::plain_key(key);
    (1..=MAX_IDEMPOTENCY_KEY_BYTES).contains(&key.len()).then(|| (target, Tail::from_slice(key.as_bytes())))
}

pub(crate) fn check_size(value: &ClientValue) -> Result<(), Refusal> {
    if value.body.len() > MAX_BODY_BYTES || value.refs.len() > MAX_REFS {
        return Err(Refusal::Invalid(format!(
            "arguments may have at most {MAX_BODY_BYTES} bytes and {MAX_REFS} references"
        )));
    }
    Ok(())
}

impl ClientStep<'_> {
    pub fn request(&mut self, stream: crate::StreamId, id: RequestId, request: Request) {
        self.clients.waiters.open(id, &request);
        match self.past.unavailable().or_else(|| self.suspension(id, &request)) {
            Some(refusal) => self.reply(id, Reply::Refused(refusal)),
            None => self.fetch_and_queue(Waiting::new(stream, id, request)),
        }
    }

    pub fn knows_any_url(&mut self, tokens: &[Token]) -> Option<bool> {
        for &token in tokens {
            self.is_at_hand(Waiter::Url(token), |step| _ = step.is_in_use(token)).then_some(())?;
            if self.is_in_use(token) {
                return Some(true);
            }
        }
        Some(false)
    }

    fn knows_url(&mut self, token: Token) -> bool {
        self.url(token).is_ok()
    }

    /// The kernel has been fenced. Calls that it had admitted may have run, which the refusal says.
    /// It runs nothing more until it is booted again, so the rest of what is known of clients need not be cleared.
    pub(crate) fn refuse_open_requests(&mut self) {
        self.clients.door = Default::default();
        let open = std::mem::take(&mut self.clients.waiters).into_open();
        let refusal = self.past.unavailable().expect("the kernel is not running");
        self.outputs.extend(open.into_iter().map(|(id, was_admitted)| {
            let doubt = || Refusal::InDoubt(format!("{refusal}; the call had been admitted and is in doubt"));
            Output::Reply(id, Reply::Refused(if was_admitted { doubt() } else { refusal.clone() }))
        }));
    }

    /// After the step, since a call that has ended in it needs no place.
    fn evict_excess(&mut self) {
        while let Some(id) = self.clients.waiters.excess(self.limits.open_requests) {
            self.reply(id, Reply::Refused(Refusal::Evicted));
        }
    }

    fn judge<'a>(&mut self, waiting: &'a Waiting, is_late: bool) -> Result<Verdict<'a>, Refusal> {
        let pending =
            |promise, wait| if wait { Verdict::Wait(promise, None) } else { Verdict::Reply(Reply::Pending) };
        match waiting.request {
            Request::Call { .. } => self.judge_call(waiting, is_late),
            Request::Outcome { target, wait, .. } => {
                let key = self.stored_key(&waiting.keys)?;
                let recorded = self.recorded(key)?;
                let Some(recorded) =
                    recorded.filter(|it| !(it.was_turned_back() && self.is_key_restored(key)))
                else {
                    self.url(target)?;
                    return Err(self.unknown_key());
                };
                recorded.outcome.iter().for_each(|outcome| self.pass_on_source(target, outcome));
                Ok(recorded.outcome.map_or_else(
                    |promise| {
                        self.clients.waiters.set_unannounced(promise, false);
                        pending(promise, wait)
                    },
                    |outcome| Verdict::Reply(answers::under_key(outcome)),
                ))
            }
            Request::Promise { promise: url, wait } => {
                let Slot::Promise(promise) = self.url(url)? else {
                    return Err(Refusal::Invalid("the URL is that of an object, not a promise".to_owned()));
                };
                if self.graph.is_dormant(promise) {
                    self.mail.vats.push_back(crate::mail::ToVats::Rouse(promise));
                }
                let outcome = self.graph.value(promise).map(|(_, outcome)| outcome.clone());
                if matches!(outcome.as_deref(), Some(Ok(value)) if !value.slots.is_empty()) {
                    self.policy().admit_new_rows().map_err(Refusal::Busy)?;
                }
                Ok(outcome.map_or(pending(promise, wait), |outcome| {
                    Verdict::Reply(self.with_new_urls(Some(url), &outcome))
                }))
            }
            Request::Pin(token) => self.pin(token).map(|_| Verdict::Reply(Reply::Done)),
            Request::Revoke(token) => match self.revoke_url(token) {
                Ok(()) | Err(Refusal::UrlRevoked) => Ok(Verdict::Reply(Reply::Done)),
                Err(refusal) => Err(refusal),
            },
            Request::Admin(_) | Request::By(_) => unreachable!("commands are not queued"),
        }
    }

    fn recorded(&mut self, key: &Key) -> Result<Option<Recorded>, Refusal> {
        self.check_not_revoked(key.name.0)?;
        Ok(self.recorded_under(key))
    }

    fn judge_call<'a>(&mut self, waiting: &'a Waiting, is_late: bool) -> Result<Verdict<'a>, Refusal> {
        let Request::Call { target, ref method, ref args, ref key, predates_restore } = waiting.request
        else {
            unreachable!("it is a call")
        };
        check_size(args)?;
        if method.is_empty() || method.len() > MAX_METHOD_BYTES {
            return Err(Refusal::Invalid(format!("a method name must have 1 to {MAX_METHOD_BYTES} bytes")));
        }
        let (spelling, past) = (key.as_deref(), self.past);
        let key = spelling.map(|_| self.stored_key(&waiting.keys)).transpose()?;
        // It is most of what a call would cost to refuse.
        let hash =
            LazyCell::new(|| past.call_hash(method, spelling::canonical(args).as_ref().unwrap_or(args)));
        let is_same_call = |recorded: Tag| {
            // Until row format 5, the digest was of the arguments as they were spelt.
            recorded == *hash
                || recorded == past.call_hash(method, args)
                || spelling::canonical_in_0_6(args).is_some_and(|it| recorded == past.call_hash(method, &it))
        };
        let mut is_announced = false;
        if let Some(key) = key
            && let Some(recorded) = self.recorded(key)?
        {
            match recorded.outcome {
                _ if !is_same_call(recorded.call) => return Err(Refusal::KeyReused),
                _ if recorded.was_turned_back() => is_announced = true,
                Ok(outcome) => {
                    self.pass_on_source(target, &outcome);
                    return Ok(Verdict::Reply(Reply::Outcome(outcome)));
                }
                Err(promise) => {
                    let way = self.url(target).ok().map(|target| self.way(target));
                    return Ok(Verdict::Wait(promise, way.map(|way| callee(way, method))));
                }
            }
        } else if spelling.and_then(|key| self.folded_call(target, key)).is_some_and(is_same_call) {
            return Err(Refusal::KeyReused);
        }
        let target = self.url(target)?;
        // A call that the backup had turned back may have been repeated in the history that was lost.
        if predates_restore
            && key.is_some_and(|key| !is_announced || self.is_key_restored(key))
            && !matches!(self.way(target), Way::Vat(vat, _) if self.routines.is_repeatable(self.vats[vat].row.root, method))
        {
            return Err(Refusal::KeyLost);
        }
        let (way, slots) = (self.way(target), self.slots_of(args)?);
        self.policy().admit_at_door(way, is_late).map_err(Refusal::Busy)?;
        self.clients.admitted += 1;
        let room = self.policy().admit_along(
            Class::Outside,
            way,
            (args.body.len() + REF_BYTES * slots.len()) as u64,
        );
        room.map_err(|code| Refusal::Busy(undeliverable(code).into()))?;
        let digest = if key.is_some() { *hash } else { Tag([0; 16]) };
        Ok(Verdict::Run(Admitted { way, method, body: &args.body, slots, key, digest, is_announced }))
    }

    pub(crate) fn client_message(&mut self, value: ClientValue) -> Result<Message, Refusal> {
        Ok(Message { slots: self.slots_of(&value)?[..].into(), body: value.body.into() })
    }

    fn slots_of(&mut self, value: &ClientValue) -> Result<Slots, Refusal> {
        let mut slots = Slots::new();
        value.refs.iter().try_for_each(|token| self.url(*token).map(|slot| slots.push(slot))).map(|()| slots)
    }
}

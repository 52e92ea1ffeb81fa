//! Clients' requests: capability URLs, idempotency keys and outcomes.
//!
//! A request waits in memory for its turn, and nothing of it is stored until then. A key is recorded in the same
//! step that admits its call, so a call runs at most once for each key, and a refusal leaves no record.

mod admission;
mod crowd;
mod door;
mod keys;
mod lanes;
mod pressure;
mod reads;
mod waiters;
mod waits;

use vatkeep_abi::{Code, Effect, MAX_BODY_BYTES, MAX_METHOD_BYTES, MAX_REFS};
use vatkeep_wire::Token;

use self::{
    waiters::Lane,
    waits::{Callee, Timing},
};
use crate::{
    ClientOutcome, ClientValue, Kernel, MAX_IDEMPOTENCY_KEY_BYTES, Output, Refusal, Reply, Request,
    RequestId,
    admin::Mode,
    cold::Waiter,
    graph::By,
    route::Way,
    state::{
        Call, Decider, Load, Message, Outcome, OutcomeKey, PromiseId, Recorded, ReplyTo, Report, Slot, Tail,
        Timer, Url,
    },
};

#[derive(Default)]
pub(crate) struct Clients {
    lanes: lanes::Lanes,
    door: door::Door,
    crowd: crowd::Crowd,
    admission: admission::Admission,
    waiters: waiters::Waiters,
    timings: waits::Timings,
    /// The result of the call that is being taken in, while that may be only a read.
    unstored_result: Option<PromiseId>,
    filling: keys::Filling,
    pins: keys::Pins,
}

impl Clients {
    pub fn awaits(&self, promise: PromiseId) -> bool {
        self.waiters.awaits(promise)
    }
}

/// What to do about a request that is not refused.
enum Verdict {
    Reply(Reply),
    /// With what the call was to, unless this is a look-up.
    Wait(PromiseId, Option<Callee>),
    /// Its result has a row only if it has a key.
    Run(PromiseId, Way, Call),
}

fn callee(way: Way, method: &str) -> Callee {
    Callee { vat: if let Way::Vat(vat, _) = way { Some(vat) } else { None }, method: method.into() }
}

fn outcome_key(target: Token, key: &str) -> Result<OutcomeKey, Refusal> {
    if key.is_empty() || key.len() > MAX_IDEMPOTENCY_KEY_BYTES {
        return Err(Refusal::Invalid(format!(
            "an idempotency key must have 1 to {MAX_IDEMPOTENCY_KEY_BYTES} bytes"
        )));
    }
    Ok((target, Tail::from_slice(key.as_bytes())))
}

pub(crate) fn check_size(value: &ClientValue) -> Result<(), Refusal> {
    if value.body.len() > MAX_BODY_BYTES || value.refs.len() > MAX_REFS {
        return Err(Refusal::Invalid(format!(
            "arguments may have at most {MAX_BODY_BYTES} bytes and {MAX_REFS} references"
        )));
    }
    Ok(())
}

impl Kernel {
    /// Every request gets exactly one [`Output::Reply`], unless it is cancelled or the kernel is dropped.
    pub fn request(&mut self, id: RequestId, request: Request) {
        if let Request::Admin(command) = request {
            return self.command(id, *command);
        }
        let is_keyless = matches!(request, Request::Call { key: None, .. });
        self.clients.waiters.open(id, if is_keyless { Lane::Keyless } else { Lane::Repeatable });
        match self.unavailable() {
            Some(refusal) => self.reply(id, Reply::Refused(refusal)),
            None => self.fetch_and_queue(id, request),
        }
    }

    /// The client has gone. Its call carries on.
    pub fn cancel_request(&mut self, id: RequestId) {
        self.audits.cancel(id);
        self.clients.waiters.close(id);
    }

    /// Whether any of these is a live URL. The answer tells its holder nothing, so it need not wait for the gate. With
    /// `None`, ask again each time that an errand is done.
    pub fn knows_any_url(&mut self, tokens: &[Token]) -> Option<bool> {
        for &token in tokens {
            self.is_at_hand(Waiter::Url(token), |kernel| _ = kernel.knows_url(token)).then_some(())?;
            if self.knows_url(token) {
                return Some(true);
            }
        }
        Some(false)
    }

    fn knows_url(&mut self, token: Token) -> bool {
        self.url(token).is_ok()
    }

    pub(crate) fn unavailable(&self) -> Option<Refusal> {
        Some(Refusal::Unavailable(match &self.identity.mode {
            Mode::Running => return None,
            Mode::Fenced { by } => {
                format!("this kernel is fenced: peer {by} has seen history that its store lacks")
            }
            Mode::Unconfirmed { waiting_for } => {
                format!(
                    "this kernel's store is a copy, and {} peers have yet to confirm it",
                    waiting_for.len()
                )
            }
        }))
    }

    fn reply(&mut self, id: RequestId, reply: Reply) {
        if self.clients.waiters.close(id) {
            self.counters.requests_refused += u64::from(matches!(reply, Reply::Refused(_)));
            self.outputs.push(Output::Reply(id, reply));
        }
    }

    /// The kernel has been fenced. Calls that it had admitted may have run, which the refusal says.
    /// It runs nothing more until it is booted again, so the rest of what is known of clients need not be cleared.
    pub(crate) fn refuse_open_requests(&mut self) {
        self.clients.door = Default::default();
        let open = std::mem::take(&mut self.clients.waiters).into_open();
        let refusal = self.unavailable().expect("the kernel is not running");
        self.outputs.extend(open.into_iter().map(|(id, was_admitted)| {
            let doubt = || Refusal::InDoubt(format!("{refusal}; the call had been admitted and is in doubt"));
            Output::Reply(id, Reply::Refused(if was_admitted { doubt() } else { refusal.clone() }))
        }));
    }

    fn reply_to_all(&mut self, ids: &[RequestId], reply: Reply) {
        let Some((&last, others)) = ids.split_last() else { return };
        others.iter().for_each(|&id| self.reply(id, reply.clone()));
        self.reply(last, reply);
    }

    fn wait_for(&mut self, ids: &[RequestId], promise: PromiseId) {
        ids.iter().for_each(|&id| self.clients.waiters.wait(id, promise));
    }

    /// After the step, since a call that has ended in it needs no place.
    fn evict_excess(&mut self) {
        while let Some(id) = self.clients.waiters.excess(self.limits.open_requests) {
            self.reply(id, Reply::Refused(Refusal::Evicted));
        }
    }

    fn judge(&mut self, request: Request, is_late: bool) -> Result<Verdict, Refusal> {
        let pending =
            |promise, wait| if wait { Verdict::Wait(promise, None) } else { Verdict::Reply(Reply::Pending) };
        match request {
            Request::Call { target, method, args, key } => {
                self.judge_call(target, method, args, key.as_deref(), is_late)
            }
            Request::Outcome { target, key, wait } => {
                let Some(recorded) = self.recorded(&outcome_key(target, &key)?)? else {
                    self.url(target)?;
                    return Err(Refusal::UnknownKey);
                };
                Ok(recorded.outcome.map_or_else(
                    |promise| pending(promise, wait),
                    |outcome| Verdict::Reply(Reply::Outcome(outcome)),
                ))
            }
            Request::Promise { promise, wait } => {
                let Slot::Promise(promise) = self.url(promise)? else {
                    return Err(Refusal::Invalid("the URL is that of an object, not a promise".to_owned()));
                };
                let outcome = self.graph.outcome(promise).cloned();
                Ok(outcome.map_or(pending(promise, wait), |outcome| {
                    Verdict::Reply(Reply::Outcome(self.for_clients(&outcome)))
                }))
            }
            Request::Pin(token) => self.pin(token).map(|_| Verdict::Reply(Reply::Done)),
            Request::Revoke(token) => match self.revoke_url(token) {
                Ok(()) | Err(Refusal::UrlRevoked) => Ok(Verdict::Reply(Reply::Done)),
                Err(refusal) => Err(refusal),
            },
            Request::Admin(_) => unreachable!("commands are not queued"),
        }
    }

    /// An outcome outlasts its URL's lease, but not its revocation.
    fn recorded(&mut self, key: &OutcomeKey) -> Result<Option<Recorded>, Refusal> {
        match self.url(key.0) {
            Err(Refusal::UrlRevoked) => Err(Refusal::UrlRevoked),
            _ => Ok(self.recorded_under(key)),
        }
    }

    fn judge_call(
        &mut self,
        target: Token,
        method: String,
        args: ClientValue,
        key: Option<&str>,
        is_late: bool,
    ) -> Result<Verdict, Refusal> {
        check_size(&args)?;
        if method.is_empty() || method.len() > MAX_METHOD_BYTES {
            return Err(Refusal::Invalid(format!("a method name must have 1 to {MAX_METHOD_BYTES} bytes")));
        }
        let key = key
            .map(|key| outcome_key(target, key))
            .transpose()?
            .map(|key| (key, self.call_hash(&method, &args)));
        if let Some((key, hash)) = &key
            && let Some(recorded) = self.recorded(key)?
        {
            return match recorded.outcome {
                _ if recorded.call != *hash => Err(Refusal::KeyReused),
                Ok(outcome) => Ok(Verdict::Reply(Reply::Outcome(outcome))),
                Err(promise) => {
                    let way = self.url(target).ok().map(|target| self.way(target));
                    Ok(Verdict::Wait(promise, way.map(|way| callee(way, &method))))
                }
            };
        }
        let target = self.url(target)?;
        let (way, args) = (self.way(target), self.client_message(args)?);
        self.admit_new_call(way, Load { entries: 1, bytes: args.size_bytes() }, is_late)
            .map_err(Refusal::Busy)?;
        let result = PromiseId(self.next_id());
        if let Some((key, call)) = key {
            self.open_key(&key, call, result);
            self.create_promise(result, Decider::Queued, Some(Report::Client(key)));
        }
        Ok(Verdict::Run(result, way, Call { method: method.into(), args, reply: ReplyTo::Promise(result) }))
    }

    /// A promise has settled: records its outcome under `key`, and answers whoever waits.
    pub(crate) fn answer_clients(
        &mut self,
        promise: PromiseId,
        key: Option<OutcomeKey>,
        since_s: u32,
        outcome: &Outcome,
    ) {
        let waiting = self.clients.waiters.take(promise);
        if waiting.is_none() && key.is_none() {
            return;
        }
        self.clients.crowd.call_ended(since_s);
        let waiters::Waiting { ids, timing, .. } = waiting.unwrap_or_default();
        let timing = timing
            .or_else(|| key.is_some().then(|| Timing { callee: None, since_us: self.made_at_us(since_s) }));
        let has_begun = outcome.as_ref().err().is_none_or(|error| {
            error.effect != Effect::DidNotRun
                || !(error.code.is_backpressure() || error.code == Code::NoSuchMethod)
        });
        if let Some(timing) = timing.filter(|_| has_begun) {
            self.clients.timings.ended(timing, ids.first().copied(), self.clock.now.steady_us);
        }
        let reply = match (outcome, key) {
            (Err(error), Some(key)) if error.code.is_backpressure() && error.effect == Effect::DidNotRun => {
                self.free_key(&key);
                Reply::Refused(Refusal::Busy(error.clone().into()))
            }
            (_, key) => {
                let outcome = self.for_clients(outcome);
                if let Some(key) = key {
                    self.keep_outcome(&key, outcome.clone());
                }
                Reply::Outcome(outcome)
            }
        };
        self.reply_to_all(&ids, reply);
    }

    pub(crate) fn client_message(&mut self, value: ClientValue) -> Result<Message, Refusal> {
        let slots = value.refs.iter().map(|token| self.url(*token)).collect::<Result<_, _>>()?;
        Ok(Message { body: value.body.into(), slots })
    }

    fn for_clients(&mut self, outcome: &Outcome) -> ClientOutcome {
        let value = outcome.as_ref().map_err(Clone::clone)?;
        Ok(ClientValue {
            body: value.body.to_vec(),
            refs: value.slots.iter().map(|slot| self.new_url(*slot, false)).collect(),
        })
    }

    pub(crate) fn url(&mut self, token: Token) -> Result<Slot, Refusal> {
        self.db.urls.get(&token).ok_or(Refusal::UnknownUrl)?.target.ok_or(Refusal::UrlRevoked)
    }

    pub(crate) fn new_url(&mut self, target: Slot, pinned: bool) -> Token {
        let token = Token(self.secrets.random_bytes());
        let lease = (!pinned).then(|| self.expire_after(self.limits.lease_ms, Timer::Lease(token)));
        self.db.urls.create(token, Url { target: Some(target), lease });
        self.graph.hold(target, By::Root);
        token
    }

    pub(crate) fn pin(&mut self, token: Token) -> Result<Slot, Refusal> {
        let target = self.url(token)?;
        if let Some(lease) = self.db.urls.get_mut(&token).and_then(|url| url.lease.take()) {
            self.db.expiries.remove(&lease);
        }
        Ok(target)
    }

    /// The token is remembered as revoked for as long as outcomes under it may be kept.
    pub(crate) fn revoke_url(&mut self, token: Token) -> Result<(), Refusal> {
        let target = self.pin(token)?;
        let remembered_ms = self.limits.lease_ms.max(self.limits.outcome_retention_ms);
        let lease = self.expire_after(remembered_ms, Timer::Lease(token));
        self.db.urls.put(token, Url { target: None, lease: Some(lease) });
        self.release_url(token, target);
        Ok(())
    }

    pub(crate) fn end_lease(&mut self, token: Token) {
        if let Some(target) = self.db.urls.remove(&token).and_then(|url| url.target) {
            self.release_url(token, target);
        }
    }

    fn release_url(&mut self, token: Token, target: Slot) {
        self.graph.release(target, By::Root);
        if let Slot::Object(id) = target
            && self.db.introductions.get(&id) == Some(&token)
        {
            self.db.introductions.remove(&id);
        }
    }
}

//! Idempotency keys, and the outcomes kept under them.
//!
//! Keys are often random, and a row in random order is rewritten at every merge of the store. So that row is only a
//! hash and a place. The outcomes lie in the order in which they ended, inside the timers that will forget them, where
//! they are written once. Expiry reads those timers in order, and deletes each key's row without reading it.
//!
//! A request is judged when its turn comes. If its key expires while it waits, the outcome stays in memory for it.

mod legacy;

use std::collections::hash_map::Entry;

use siphasher::sip128::SipHasher24;
use vatkeep_wire::Tag;

use self::legacy::with_quotes;
use super::{ClientPart, ClientStep, outcome_key};
use crate::{
    ClientOutcome, Lookup, MAX_IDEMPOTENCY_KEY_BYTES, Refusal, Request, Restored,
    state::{Borrower, Kept, KeyHash, KeyRow, Loan, OutcomeKey, PromiseId, Recorded, Timer, TimerKey},
    timers::Dial,
};

/// How many outcomes, and how many bytes of them, may share a timer. A look-up reads them all.
const OUTCOMES_PER_TIMER: usize = 16;
const BYTES_PER_TIMER: usize = 4096;

/// A timer that no record has yet, and the bytes in it.
#[derive(Default)]
pub(super) struct Filling(Option<(TimerKey, usize)>);

/// The URL's token is the hash's secret, so no client can make a key collide with another URL's.
fn hash((token, key): &OutcomeKey) -> KeyHash {
    SipHasher24::new_with_key(&token.0).hash(key).as_bytes()
}

/// A key and its hash, which is worked out once.
#[derive(Clone)]
pub(super) struct Key {
    pub name: OutcomeKey,
    pub hash: KeyHash,
}

impl Key {
    #[inline]
    pub fn new(name: OutcomeKey) -> Self {
        Self { hash: hash(&name), name }
    }
}

/// Each place where a request's key may be.
#[derive(Default)]
pub(super) struct Keys {
    /// Unless it is malformed.
    pub plain: Option<Key>,
    quoted: Option<Box<Key>>,
}

impl Keys {
    #[inline]
    pub fn of(request: &Request) -> Self {
        match request {
            Request::Call { target, key: Some(key), .. } | Request::Outcome { target, key, .. } => Self {
                plain: outcome_key(*target, key).map(Key::new),
                quoted: with_quotes(*target, key).map(|name| Key::new(name).into()),
            },
            _ => Self::default(),
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &Key> {
        self.plain.iter().chain(self.quoted.as_deref())
    }
}

/// The keys of the requests that wait for their turn: how many have each, and its outcome if that has expired since.
#[derive(Default)]
pub(super) struct Pins {
    pinned: Lookup<KeyHash, (u32, Option<Box<Recorded>>)>,
}

/// To be given back once the request has been judged, or has joined another queue.
#[derive(Default)]
pub(super) struct Pin([Option<KeyHash>; 2]);

impl Pins {
    pub fn pin(&mut self, keys: &Keys) -> Pin {
        let hashes = [keys.plain.as_ref(), keys.quoted.as_deref()].map(|key| Some(key?.hash));
        hashes.iter().flatten().for_each(|hash| self.pinned.entry(*hash).or_default().0 += 1);
        Pin(hashes)
    }

    pub fn unpin(&mut self, Pin(hashes): Pin) {
        for hash in hashes.into_iter().flatten() {
            let Entry::Occupied(mut pinned) = self.pinned.entry(hash) else { continue };
            pinned.get_mut().0 -= 1;
            if pinned.get().0 == 0 {
                pinned.remove();
            }
        }
        if self.pinned.is_empty() {
            self.pinned.shrink_to(4096);
        }
    }

    fn is_pinned(&self, key: &Key) -> bool {
        !self.pinned.is_empty() && self.pinned.contains_key(&key.hash)
    }

    fn expired(&self, hash: &KeyHash) -> Option<&Recorded> {
        self.pinned.get(hash)?.1.as_deref()
    }

    fn expire(&mut self, hash: &KeyHash, recorded: impl FnOnce() -> Option<Recorded>) {
        if let Some((_, expired)) = self.pinned.get_mut(hash) {
            *expired = recorded().map(Box::new);
        }
    }
}

impl ClientPart {
    /// A probe for the end of the call with this key. One that `is_young` began after the last checkpoint.
    pub fn need_to_answer(&self, key: &OutcomeKey, is_young: bool) {
        self.db.urls.need(&key.0);
        self.db.url_keys.need(&key.0);
        self.source_keys(key.0).iter().flatten().for_each(|key| self.db.open_calls.need(key));
        if !is_young {
            self.db.keys.need(&hash(key));
            self.db.outcomes.need(key);
            self.db.open_calls.need(&key.0);
        }
    }

    /// A record is being written. Adding to a timer that is in it would log that timer again.
    pub fn save(&mut self) {
        self.clients.filling.0 = None;
    }
}

impl ClientStep<'_> {
    /// Where this key is, or is to be put.
    pub(super) fn stored_key<'k>(&mut self, keys: &'k Keys) -> Result<&'k Key, Refusal> {
        let earlier = keys.quoted.as_deref().filter(|key| self.recorded_under(key).is_some());
        earlier.or(keys.plain.as_ref()).ok_or_else(|| {
            Refusal::Invalid(format!("an idempotency key must have 1 to {MAX_IDEMPOTENCY_KEY_BYTES} bytes"))
        })
    }

    /// Whether it has a row, which may expire.
    pub(super) fn has_key(&mut self, key: &Key) -> bool {
        self.db.keys.get(&key.hash).is_some()
            || self.old_outcome(&key.name).is_some()
            || self.clients.pins.is_pinned(key)
    }

    /// Whether a call with this key would begin nothing.
    pub(super) fn knows_key(&mut self, key: &Key) -> bool {
        self.recorded_under(key).is_some_and(|recorded| !recorded.was_turned_back())
    }

    /// Whether its call had ended before the last restore or move.
    pub(super) fn is_key_restored(&mut self, key: &Key) -> bool {
        let Some(&KeyRow::Ended((_, timer))) = self.db.keys.get(&key.hash) else {
            return false;
        };
        self.past.predates_restore(timer)
    }

    pub(super) fn unknown_key(&self) -> Refusal {
        let Some(Restored { from, at, .. }) = self.past.restored(self.clock) else {
            return Refusal::UnknownKey;
        };
        let restored_s = self.clock.now.wall.0.saturating_sub(at.0) / 1000;
        // The first is rounded down, so this must make up for it.
        let lost_s = self.clock.now.wall.0.saturating_sub(from.0).div_ceil(1000).saturating_sub(restored_s);
        Refusal::KeyMayBeLost { restored_s, lost_s }
    }

    /// A probe for what a request with this key will read.
    pub(super) fn need_key(&mut self, key: &Key) {
        self.db.open_calls.get(&key.name.0);
        self.db.url_keys.get(&key.name.0);
        let open = match self.db.keys.get(&key.hash) {
            Some(KeyRow::Ended(timer)) => {
                self.timers.on(Dial::Uptime).get(timer);
                self.graph.need_loan(Borrower::Key(key.hash));
                None
            }
            Some(&KeyRow::Open { result, .. }) => Some(result),
            None => self.old_outcome(&key.name).and_then(|recorded| recorded.outcome.as_ref().err().copied()),
        };
        if let Some(result) = open {
            self.graph.need(result);
        }
    }

    pub(super) fn recorded_under(&mut self, key: &Key) -> Option<Recorded> {
        let hash = key.hash;
        match self.db.keys.get(&hash) {
            None => {
                self.old_outcome(&key.name).cloned().or_else(|| self.clients.pins.expired(&hash).cloned())
            }
            Some(&KeyRow::Open { call, result }) => Some(Recorded { call, outcome: Err(result) }),
            Some(KeyRow::Ended(timer)) => {
                let Some(Timer::Kept(kept)) = self.timers.on(Dial::Uptime).get(timer) else {
                    unreachable!("they go together")
                };
                let kept =
                    kept.iter().find(|kept| kept.key == hash).expect("a key's timer holds its outcome");
                let kept = kept.clone();
                Some(self.made_whole(kept))
            }
        }
    }

    fn made_whole(&mut self, Kept { key, call, mut outcome }: Kept) -> Recorded {
        if let Ok(value) = &mut outcome
            && value.body.is_empty()
            && let Some(body) = self.graph.borrowed_body(Borrower::Key(key))
        {
            value.body = body.to_vec();
        }
        Recorded { call, outcome: Ok(outcome) }
    }

    /// No call has this key, or only one that was turned back.
    pub(super) fn open_key(&mut self, key: &Key, call: Tag, result: PromiseId) {
        let hash = key.hash;
        if let Some(&KeyRow::Ended(timer)) = self.db.keys.get(&hash) {
            let Some(Timer::Kept(kept)) = self.timers.expiry_mut(&timer) else {
                unreachable!("they go together")
            };
            kept.retain(|kept| kept.key != hash);
            self.db.keys.put(hash, KeyRow::Open { call, result });
        } else {
            self.db.keys.create(hash, KeyRow::Open { call, result });
        }
        self.call_began_at(key.name.0);
    }

    /// The open call with this key has ended, and no one can ask after it.
    pub(super) fn free_key(&mut self, key: &Key) {
        if self.db.keys.remove(&key.hash).is_none() {
            self.take_old_outcome(&key.name);
        }
    }

    /// The open call with this key has ended.
    pub(super) fn keep_outcome(&mut self, key: &Key, mut outcome: ClientOutcome, loan: Option<Loan>) {
        let hash = key.hash;
        if let (Ok(value), Some(loan)) = (&mut outcome, loan) {
            value.body = Vec::new();
            self.graph.lend(Borrower::Key(hash), loan);
        }
        let found = self.db.keys.get_with_place(&hash);
        let (place, call) = (found.map(|(_, place)| place), found.map(|(row, _)| row));
        let call = match call {
            Some(&KeyRow::Open { call, .. }) => call,
            _ => self.take_old_outcome(&key.name).expect("an open call's key is recorded").call,
        };
        let timer = self.add_to_timer(Kept { key: hash, call, outcome });
        self.db.keys.set(place, hash, Some(KeyRow::Ended(timer)));
    }

    fn add_to_timer(&mut self, kept: Kept) -> TimerKey {
        let bytes = match &kept.outcome {
            Ok(value) => value.body.len() + size_of_val(&value.refs[..]),
            Err(error) => error.message.len() + error.data.len(),
        };
        self.log.count_written(bytes as u64);
        let due_ms = self.clock.uptime_ms().saturating_add(self.limits.outcome_retention_ms);
        if let Some((timer, filled)) = &mut self.clients.filling.0
            && timer.0 == due_ms
            && *filled + bytes <= BYTES_PER_TIMER
            && let Some(Timer::Kept(others)) = self.timers.expiry_mut(timer)
            && others.len() < OUTCOMES_PER_TIMER
        {
            others.push(kept);
            *filled += bytes;
            return *timer;
        }
        let timer = self.expire_after(self.limits.outcome_retention_ms, Timer::Kept(vec![kept]));
        self.clients.filling.0 = Some((timer, bytes));
        timer
    }

    pub(crate) fn forget_outcomes(&mut self, expired: Vec<Kept>) {
        for kept in expired {
            let key = kept.key;
            self.db.keys.remove_unread(&key);
            let recorded = self.clients.pins.pinned.contains_key(&key).then(|| self.made_whole(kept));
            self.clients.pins.expire(&key, || recorded);
            self.graph.end_loan(Borrower::Key(key), self.log);
        }
    }
}

//! How long the idempotency keys of each URL may still give something, which may be long after its lease.
//!
//! Keys are stored as hashes, so this is noted as calls begin and end. A row of `url_keys` lasts as long as its URL's does,
//! and then has a timer of its own.

use vatkeep_wire::Token;

use super::ClientStep;
use crate::{
    Busy, Refusal, Shortage,
    state::{PromiseId, Timer, UrlKeys},
    timers::Dial,
};

/// Added to how long a URL's outcomes are kept, so that a busy URL's row is seldom written.
const SLACK_MS: u64 = 1000;

impl ClientStep<'_> {
    pub(super) fn keys_at(&mut self, token: Token) -> &mut UrlKeys {
        if self.db.url_keys.get(&token).is_none() {
            let has_lapsed = self.db.urls.get(&token).is_none();
            let lapse = has_lapsed.then(|| self.expire_after(0, Timer::Lease(token)));
            self.db.url_keys.create(token, UrlKeys { kept_until_ms: 0, lapse });
        }
        self.db.url_keys.get_mut(&token).expect("it was just made")
    }

    fn kept_until_ms(&mut self, token: Token) -> Option<u64> {
        Some(self.db.url_keys.get(&token)?.kept_until_ms)
    }

    /// A call with a key has been admitted.
    pub(super) fn call_began_at(&mut self, token: Token) {
        match self.db.open_calls.get_mut(&token) {
            Some(count) => *count += 1,
            None => self.db.open_calls.create(token, 1),
        }
    }

    /// A call with a key has ended. Fails if its URL was revoked meanwhile.
    pub(super) fn call_ended_at(&mut self, token: Token, result: PromiseId) -> Result<(), Refusal> {
        if !self.db.uncounted.get(&0).is_some_and(|ids| ids.contains(&result)) {
            match self.db.open_calls.get_mut(&token) {
                Some(count @ 2..) => *count -= 1,
                _ => _ = self.db.open_calls.remove(&token),
            }
        }
        self.check_not_revoked(token)?;
        let until_ms = self.clock.uptime_ms().saturating_add(self.limits.outcome_retention_ms);
        if self.kept_until_ms(token) < Some(until_ms) {
            self.keys_at(token).kept_until_ms = until_ms.saturating_add(SLACK_MS);
        }
        Ok(())
    }

    pub(super) fn may_have_open_calls(&mut self, token: Token) -> bool {
        self.db.open_calls.get(&token).is_some() && !super::sources::is_key(token)
            || !self.db.uncounted.is_empty()
    }

    /// If its keys may still give something, how long until that is worth asking again.
    pub(super) fn keys_last_ms(&mut self, token: Token) -> Option<u64> {
        if self.may_have_open_calls(token) {
            return Some(self.limits.outcome_retention_ms.max(SLACK_MS));
        }
        self.kept_until_ms(token)?.checked_sub(self.clock.uptime_ms()).map(|ms| ms.saturating_add(1))
    }

    /// The URL has no row and no timer any more.
    pub(super) fn lapse(&mut self, token: Token) {
        let kept_until_ms = self.kept_until_ms(token);
        let is_awaited = self.may_pass_on_source(token);
        if kept_until_ms.is_none() && self.db.open_calls.get(&token).is_none() && !is_awaited {
            return self.forget_source(token);
        }
        match self.keys_last_ms(token).or(is_awaited.then_some(SLACK_MS)) {
            Some(ms) => {
                let lapse = Some(self.expire_after(ms, Timer::Lease(token)));
                self.db.url_keys.put(token, UrlKeys { kept_until_ms: kept_until_ms.unwrap_or(0), lapse });
            }
            None => {
                self.db.url_keys.remove(&token);
                self.forget_source(token);
            }
        }
    }

    /// Ends the timer of a URL that has no row, if it has keys. The caller gives it a row.
    pub(super) fn take_lapsed(&mut self, token: Token) -> Result<(), Refusal> {
        match self.db.url_keys.get_mut(&token).and_then(|keys| keys.lapse.take()) {
            Some(timer) => self.timers.cancel(Dial::Uptime, &timer),
            None if self.db.uncounted.is_empty() => return Err(Refusal::UnknownUrl),
            None => {
                let why = "the kernel is still counting the open calls of an earlier version";
                return Err(Refusal::Busy(Busy::new(Shortage::Overload, why)));
            }
        }
        Ok(())
    }
}

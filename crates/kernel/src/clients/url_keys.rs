//! How long the idempotency keys of each URL may still give something, which may be long after its lease.
//!
//! Keys are stored as hashes, so this is noted as calls begin and end. A row of `url_keys` lasts as long as its URL's does,
//! and then has a timer of its own. Calls that were open when the store came to row format 4 are counted by a job, and
//! until that is done, any URL may have one.

use vatkeep_wire::Token;

use super::ClientStep;
use crate::{
    Busy, Refusal, Shortage,
    mail::ToKernel,
    state::{PromiseId, PromiseState, Report, Timer, UrlKeys, Work},
    timers::Dial,
};

/// Added to how long a URL's outcomes are kept, so that a busy URL's row is seldom written.
const SLACK_MS: u64 = 1000;

impl ClientStep<'_> {
    fn keys_at(&mut self, token: Token) -> &mut UrlKeys {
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
        self.db.open_calls.get(&token).is_some() || !self.db.uncounted.is_empty()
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
        if kept_until_ms.is_none() && self.db.open_calls.get(&token).is_none() {
            return;
        }
        match self.keys_last_ms(token) {
            Some(ms) => {
                let lapse = Some(self.expire_after(ms, Timer::Lease(token)));
                self.db.url_keys.put(token, UrlKeys { kept_until_ms: kept_until_ms.unwrap_or(0), lapse });
            }
            None => _ = self.db.url_keys.remove(&token),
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

    pub(crate) fn load(&mut self, stored_format: u32) {
        self.db.uncounted.keep_resident(&0);
        if stored_format >= 4 {
            return;
        }
        let ids = PromiseId(0)..PromiseId(self.ids.draw());
        self.db.uncounted.create(0, ids);
        self.mail.kernel.push_back(ToKernel::Job(Work::CountCalls));
    }

    /// The URLs of the open calls among the next promises to be counted, and where the rest begin.
    fn uncounted_calls(&mut self, limit: usize) -> (Vec<Token>, Option<PromiseId>) {
        let ids = self.db.uncounted.get(&0).expect("it lasts as long as its job").clone();
        let mut tokens = Vec::new();
        let next = self.graph.promises().slice(&ids.start, limit, |id, promise| {
            if let PromiseState::Pending(pending) = &promise.state
                && let Some(Report::Client((token, _))) = pending.report.as_deref()
                && ids.contains(id)
            {
                tokens.push(*token);
            }
        });
        (tokens, next.filter(|next| ids.contains(next)))
    }

    pub(crate) fn need_to_count_calls(&mut self, limit: usize) {
        for token in self.uncounted_calls(limit).0 {
            self.db.urls.get(&token);
            self.db.url_keys.get(&token);
            self.db.open_calls.get(&token);
        }
    }

    /// Returns whether there are more.
    pub(crate) fn count_calls(&mut self, limit: usize) -> bool {
        let (tokens, next) = self.uncounted_calls(limit);
        for token in tokens {
            self.call_began_at(token);
            // Its lease may have ended already, and then it needs a timer.
            self.keys_at(token);
        }
        match next {
            Some(next) => self.db.uncounted.get_mut(&0).expect("it was just read").start = next,
            None => _ = self.db.uncounted.remove(&0),
        }
        next.is_some()
    }
}

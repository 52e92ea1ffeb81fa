//! Capability URLs: their leases, pins and revocations.
//!
//! An unknown token is taken for one whose lease has ended, and its keys are served. So a revoked token is remembered
//! until no call under it is open and no outcome is kept, and a call that ends after the revocation keeps none.

use vatkeep_wire::Token;

use crate::{
    Kernel, Refusal, Reply,
    graph::By,
    state::{OpenCalls, PromiseId, Slot, Timer, Url},
};

impl Kernel {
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

    pub(crate) fn revoke_url(&mut self, token: Token) -> Result<(), Refusal> {
        let target = self.pin(token)?;
        self.remember_revoked(token);
        self.release_url(token, target);
        for (id, is_call) in self.clients.waiters.waiting_at(token) {
            // Libraries take `UrlRevoked` to mean that this try changed nothing.
            let doubt = || Refusal::InDoubt("this URL was revoked while its call was open".into());
            self.reply(id, Reply::Refused(if is_call { doubt() } else { Refusal::UrlRevoked }));
        }
        Ok(())
    }

    fn remember_revoked(&mut self, token: Token) {
        let remembered_ms = self.limits.lease_ms.max(self.limits.outcome_retention_ms);
        let lease = self.expire_after(remembered_ms, Timer::Lease(token));
        self.db.urls.put(token, Url { target: None, lease: Some(lease) });
    }

    pub(crate) fn end_lease(&mut self, token: Token) {
        match self.db.urls.remove(&token).map(|url| url.target) {
            Some(Some(target)) => self.release_url(token, target),
            Some(None) if self.db.open_calls.get(&token).is_some() => self.remember_revoked(token),
            _ => {}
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

    pub(super) fn is_in_use(&mut self, token: Token) -> bool {
        match self.url(token) {
            Err(Refusal::UnknownUrl) => self.db.open_calls.get(&token).is_some(),
            url => url.is_ok(),
        }
    }

    /// A call with a key has been admitted.
    pub(super) fn call_began_at(&mut self, token: Token, result: PromiseId) {
        match self.db.open_calls.get_mut(&token) {
            Some(open) => open.count += 1,
            None => self.db.open_calls.create(token, OpenCalls { count: 1, since: result }),
        }
    }

    /// A call with a key has ended. Fails if its URL was revoked meanwhile.
    pub(super) fn call_ended_at(&mut self, token: Token, result: PromiseId) -> Result<(), Refusal> {
        if let Some(open) = self.db.open_calls.get_mut(&token).filter(|open| open.since <= result) {
            open.count -= 1;
            if open.count == 0 {
                self.db.open_calls.remove(&token);
            }
        }
        self.check_not_revoked(token)
    }

    /// An outcome outlasts its URL's lease, but not its revocation.
    pub(super) fn check_not_revoked(&mut self, token: Token) -> Result<(), Refusal> {
        if self.url(token) == Err(Refusal::UrlRevoked) { Err(Refusal::UrlRevoked) } else { Ok(()) }
    }
}

//! Capability URLs: their leases, pins and revocations.
//!
//! An unknown token is taken for one whose lease has ended, and its keys are served. So a revoked token is remembered
//! until no call under it is open and no outcome is kept, and a call that ends after the revocation keeps none. For
//! the same reason a URL whose lease has ended can be revoked for as long as its keys may give anything.

use vatkeep_wire::Token;

use super::ClientStep;
use crate::{
    Refusal, Reply, Request, RequestId, URLS_SUSPENDED,
    admin::UrlId,
    graph::By,
    state::{ObjectId, Slot, Timer, Url},
    timers::Dial,
};

impl ClientStep<'_> {
    pub(crate) fn url(&mut self, token: Token) -> Result<Slot, Refusal> {
        let url = *self.db.urls.get(&token).ok_or(Refusal::UnknownUrl)?;
        url.target
            .ok_or_else(|| if url.is_lost() { self.refusal_of_lost(token) } else { Refusal::UrlRevoked })
    }

    pub(crate) fn new_url(&mut self, target: Slot, pinned: bool) -> Token {
        let token = Token(self.secrets.random_bytes());
        let lease = (!pinned).then(|| self.expire_after(self.limits.lease_ms, Timer::Lease(token)));
        self.db.urls.create(token, Url { target: Some(target), lease });
        self.graph.hold(target, By::Root);
        if pinned {
            self.clients.url_news.borrow_mut().pinned.push(UrlId::of(token));
        }
        token
    }

    /// What a client is told of a token that has no row.
    pub(super) fn unknown_url(&self) -> Refusal {
        self.past.last_loss().map_or(Refusal::UnknownUrl, |(from, at)| Refusal::UrlMayBeLost { from, at })
    }

    pub(crate) fn pin(&mut self, token: Token) -> Result<Slot, Refusal> {
        if self.db.urls.get(&token).is_some_and(|url| url.target.is_some() && url.lease.is_some()) {
            self.clients.url_news.borrow_mut().pinned.push(UrlId::of(token));
        }
        let target = self.cancel_lease(token)?;
        self.draw_deed(token);
        Ok(target)
    }

    pub(crate) fn cancel_lease(&mut self, token: Token) -> Result<Slot, Refusal> {
        let target = self.url(token)?;
        if let Some(lease) = self.db.urls.get_mut(&token).and_then(|url| url.lease.take()) {
            self.timers.cancel(Dial::Uptime, &lease);
        }
        Ok(target)
    }

    pub(crate) fn revoke_url(&mut self, token: Token) -> Result<(), Refusal> {
        match self.cancel_lease(token) {
            Ok(target) => self.release_url(token, target),
            Err(_) if self.is_lost(token) => self.note_lost(token, false),
            Err(Refusal::UnknownUrl) => self.take_lapsed(token)?,
            Err(refusal) => return Err(refusal),
        }
        self.remember_revoked(token);
        self.clients.url_news.borrow_mut().revoked.push(UrlId::of(token));
        for (id, is_call) in self.clients.waiters.waiting_at(token) {
            // Libraries take `UrlRevoked` to mean that this try changed nothing.
            let doubt = || Refusal::InDoubt("this URL was revoked while its call was open".into());
            self.reply(id, Reply::Refused(if is_call { doubt() } else { Refusal::UrlRevoked }));
        }
        Ok(())
    }

    /// Ends a URL as if its lease had. Returns whether there was one.
    pub(crate) fn end_url(&mut self, token: Token) -> bool {
        if self.is_lost(token) {
            self.note_lost(token, false);
        } else if self.cancel_lease(token).is_err() {
            return false;
        }
        self.end_lease(token);
        true
    }

    pub(super) fn remember_revoked(&mut self, token: Token) {
        let remembered_ms = self.limits.lease_ms.max(self.limits.outcome_retention_ms);
        let lease = self.expire_after(remembered_ms, Timer::Lease(token));
        self.db.urls.put(token, Url { target: None, lease: Some(lease) });
    }

    /// A holder may always give its URL up.
    #[inline]
    pub(super) fn suspension(&self, id: RequestId, request: &Request) -> Option<Refusal> {
        let is_refused = self.clients.are_urls_suspended
            && !self.clients.deeds.is_operators(id)
            && !matches!(request, Request::Revoke(_));
        is_refused.then(|| Refusal::Unavailable(URLS_SUSPENDED.into()))
    }

    /// A suspended URL gets another lease, since it may have been pinned.
    pub(crate) fn lease_is_due(&mut self, token: Token) {
        match self.url(token) {
            Ok(target) if self.clients.are_urls_suspended => {
                let lease = self.expire_after(self.limits.lease_ms, Timer::Lease(token));
                self.db.urls.put(token, Url { target: Some(target), lease: Some(lease) });
            }
            _ => self.end_lease(token),
        }
    }

    pub(crate) fn end_lease(&mut self, token: Token) {
        match self.db.urls.remove(&token).map(|url| url.target) {
            Some(None) if self.keys_last_ms(token).is_some() => return self.remember_revoked(token),
            Some(Some(target)) => self.release_url(token, target),
            _ => {}
        }
        self.lapse(token);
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
            Err(Refusal::UnknownUrl | Refusal::Unavailable(_)) => self.may_have_open_calls(token),
            url => url.is_ok(),
        }
    }

    /// An outcome outlasts its URL's lease, but not its revocation.
    pub(super) fn check_not_revoked(&mut self, token: Token) -> Result<(), Refusal> {
        if self.url(token) == Err(Refusal::UrlRevoked) { Err(Refusal::UrlRevoked) } else { Ok(()) }
    }

    pub(crate) fn need_url(&mut self, token: Token) -> Option<Slot> {
        self.clients.source_keys(token).iter().flatten().for_each(|key| self.db.open_calls.need(key));
        let url = *self.db.urls.get(&token)?;
        if url.is_lost() {
            self.db.open_calls.need(&token);
        }
        let target = url.target?;
        self.graph.need(target);
        Some(target)
    }

    pub(crate) fn need_to_end_url(&mut self, token: Token) {
        self.db.open_calls.get(&token);
        self.need_to_forget_source(token);
        let lapse = self.db.url_keys.get(&token).and_then(|keys| keys.lapse);
        if let Some(timer) = self.db.urls.get(&token).and_then(|url| url.lease).or(lapse) {
            self.timers.on(Dial::Uptime).get(&timer);
        }
        if let Some(Slot::Object(id)) = self.need_url(token) {
            self.db.introductions.get(&id);
        }
    }

    /// An operator has imported the object by name, and been given this URL.
    pub(crate) fn note_introduction(&mut self, id: ObjectId, token: Token) {
        self.db.introductions.create(id, token);
    }
}

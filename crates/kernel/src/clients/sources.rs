//! Which URLs were made with one that a remote operator was shown, so that a withdrawal can find them.
//!
//! A URL's *source* is the nearest shown one from which a chain of clients' requests led to it. A shown URL keeps its rows
//! for good, as it does its line in the record. Any other loses its row once nothing more can come of it.
//!
//! The rows share the table of open calls, under keys that are no tokens, so that a copy that runs 0.6 can read the log.

use vatkeep_wire::Token;

use super::{ClientPart, ClientStep};
use crate::{
    ClientOutcome,
    admin::{Page, UrlId},
};

const SHOWN: u64 = 0;
const SOURCE: u64 = 1;

fn key(kind: u64, id: u64) -> Token {
    Token((u128::from(kind) << 64 | u128::from(id)).to_be_bytes())
}

fn parts(key: Token) -> (u64, u64) {
    let number = u128::from_be_bytes(key.0);
    ((number >> 64) as u64, number as u64)
}

pub(super) fn is_key(token: Token) -> bool {
    parts(token).0 <= SOURCE
}

impl ClientPart {
    pub fn load_sources(&mut self) {
        self.db.open_calls.scan(&key(SHOWN, 0), |first, _| {
            self.clients.is_any_shown = is_key(*first);
            false
        });
    }

    pub fn mark_shown(&mut self, id: UrlId) {
        self.clients.is_any_shown = true;
        self.db.open_calls.put(key(SHOWN, id.0), 0);
    }

    /// Each URL that has a source, and that source.
    pub fn sources(&mut self, from: u64, limit: usize) -> Page<(UrlId, UrlId)> {
        let (mut rows, mut next) = (Vec::new(), None);
        self.db.open_calls.scan(&key(SOURCE, from), |key, source| {
            let (SOURCE, id) = parts(*key) else { return false };
            next = (rows.len() >= limit).then_some(id);
            rows.extend(next.is_none().then_some((UrlId(id), UrlId(*source))));
            next.is_none()
        });
        Page { rows, next }
    }
}

impl super::Clients {
    /// What a probe must read for this URL's source.
    #[inline]
    pub(super) fn source_keys(&self, url: Token) -> Option<[Token; 2]> {
        self.is_any_shown.then(|| UrlId::of(url)).map(|id| [key(SHOWN, id.0), key(SOURCE, id.0)])
    }
}

impl ClientStep<'_> {
    /// A request at `url` is to be given this outcome.
    pub(super) fn pass_on_source(&mut self, url: Token, outcome: &ClientOutcome) {
        let Some(value) = outcome.as_ref().ok().filter(|value| !value.refs.is_empty()) else { return };
        let Some([shown, source]) = self.clients.source_keys(url) else { return };
        let own = self.db.open_calls.get(&shown).map(|_| parts(shown).1);
        let Some(source) = own.or_else(|| self.db.open_calls.get(&source).copied()) else { return };
        for &made in &value.refs {
            let row = key(SOURCE, UrlId::of(made).0);
            let exists = self.db.urls.get(&made).is_some() || self.db.url_keys.get(&made).is_some();
            if exists && self.db.open_calls.get(&row).is_none() {
                self.db.open_calls.create(row, source);
            }
        }
    }

    /// Whether a request at this URL, which has a source, may yet be given others.
    pub(super) fn may_pass_on_source(&mut self, url: Token) -> bool {
        self.clients.source_keys(url).is_some_and(|[_, source]| self.db.open_calls.get(&source).is_some())
            && !self.clients.waiters.waiting_at(url).is_empty()
    }

    pub(super) fn forget_source(&mut self, url: Token) {
        if let Some([shown, source]) = self.clients.source_keys(url)
            && self.db.open_calls.get(&shown).is_none()
        {
            self.db.open_calls.remove(&source);
        }
    }
}

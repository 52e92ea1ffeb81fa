//! Which URLs were made with one that a remote operator was shown, so that a withdrawal can find them.
//!
//! A URL's *source* is the one at which a client asked for it, if that was shown or has a source itself. A shown URL keeps
//! its rows for good, as it does its line in the record. Any other loses them once nothing more can come of it, and it is
//! no URL's source.
//!
//! The rows share the table of open calls, under keys that are no tokens, so that a copy that runs 0.6 can read the log.

use vatkeep_wire::Token;

use super::{ClientPart, ClientStep};
use crate::{
    ClientOutcome,
    admin::{Page, UrlId},
};

/// Why a URL keeps its rows: [`SHOWN`], or [`IN_USE`] and a [`MADE`] for each URL whose source it is.
const HOLDS: u64 = 0;
const SOURCE: u64 = 1;
/// A row for each URL that has had its [deed](super::revival) listed.
const HAD: u64 = 2;

const SHOWN: u64 = 0;
const IN_USE: u64 = 1;
const MADE: u64 = 2;

/// Bounds one step's work. The rest of a longer chain of lapsed URLs keeps its rows.
const MOST_FORGOTTEN: usize = 16;

fn key(kind: u64, id: u64) -> Token {
    Token((u128::from(kind) << 64 | u128::from(id)).to_be_bytes())
}

fn parts(key: Token) -> (u64, u64) {
    let number = u128::from_be_bytes(key.0);
    ((number >> 64) as u64, number as u64)
}

pub(super) fn is_key(token: Token) -> bool {
    parts(token).0 <= HAD
}

pub(super) fn had_key(url: Token) -> Token {
    key(HAD, UrlId::of(url).0)
}

/// Whether the vat with this root has been asked for the deeds that its pinned objects lacked.
pub(super) fn drawn_key(root: crate::state::ObjectId) -> Token {
    key(HAD, root.0)
}

impl ClientPart {
    pub fn load_sources(&mut self) {
        self.db.open_calls.scan(&key(HOLDS, 0), |first, _| {
            self.clients.is_any_shown = parts(*first).0 <= SOURCE;
            false
        });
    }

    pub fn mark_shown(&mut self, id: UrlId) {
        self.clients.is_any_shown = true;
        self.db.open_calls.put(key(HOLDS, id.0), SHOWN);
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
        self.is_any_shown.then(|| UrlId::of(url)).map(|id| [key(HOLDS, id.0), key(SOURCE, id.0)])
    }
}

impl ClientStep<'_> {
    /// A request at `url` is to be given this outcome.
    pub(super) fn pass_on_source(&mut self, url: Token, outcome: &ClientOutcome) {
        let Some(value) = outcome.as_ref().ok().filter(|value| !value.refs.is_empty()) else { return };
        let Some([holds, source]) = self.clients.source_keys(url) else { return };
        let count = self.db.open_calls.get(&holds).copied();
        let Some(mut count) = count.or_else(|| self.db.open_calls.get(&source).map(|_| IN_USE)) else {
            return;
        };
        for &made in &value.refs {
            let row = key(SOURCE, UrlId::of(made).0);
            let exists = self.db.urls.get(&made).is_some() || self.db.url_keys.get(&made).is_some();
            if exists && self.db.open_calls.get(&row).is_none() {
                self.db.open_calls.create(row, parts(source).1);
                if self.db.urls.get(&made).is_some_and(|url| url.lease.is_none()) {
                    self.list_deed(made);
                }
                if count != SHOWN {
                    count += MADE;
                    self.db.open_calls.put(holds, count);
                }
            }
        }
    }

    /// Its source, then that one's, and so on.
    pub(super) fn sources_of(&mut self, url: Token) -> Vec<UrlId> {
        let first = self.clients.is_any_shown.then(|| UrlId::of(url));
        let source = |id: &UrlId| self.db.open_calls.get(&key(SOURCE, id.0)).copied().map(UrlId);
        std::iter::successors(first, source).skip(1).collect()
    }

    /// For a store that may lack those. They keep their rows for good, as the URL is pinned.
    pub(super) fn recall_sources(&mut self, url: Token, sources: &[UrlId]) {
        let mut made = UrlId::of(url);
        for &source in sources {
            if self.db.open_calls.get(&key(SOURCE, made.0)).is_some() {
                return;
            }
            self.clients.is_any_shown = true;
            self.db.open_calls.create(key(SOURCE, made.0), source.0);
            self.db.open_calls.put(key(HOLDS, source.0), SHOWN);
            made = source;
        }
    }

    /// Whether a request at this URL, which has a source, may yet be given others.
    pub(super) fn may_pass_on_source(&mut self, url: Token) -> bool {
        self.clients.source_keys(url).is_some_and(|[_, source]| self.db.open_calls.get(&source).is_some())
            && !self.clients.waiters.waiting_at(url).is_empty()
    }

    pub(super) fn need_to_forget_source(&mut self, url: Token) {
        let Some([mut holds, mut source]) = self.clients.source_keys(url) else { return };
        for _ in 0..MOST_FORGOTTEN {
            self.db.open_calls.get(&holds);
            let Some(&next) = self.db.open_calls.get(&source) else { return };
            (holds, source) = (key(HOLDS, next), key(SOURCE, next));
        }
    }

    pub(super) fn forget_source(&mut self, url: Token) {
        let Some([mut holds, mut source]) = self.clients.source_keys(url) else { return };
        for step in 0..MOST_FORGOTTEN {
            if let Some(&count) = self.db.open_calls.get(&holds) {
                if count == SHOWN {
                    return;
                }
                match if step == 0 { count & !IN_USE } else { count.saturating_sub(MADE) } {
                    0 => _ = self.db.open_calls.remove(&holds),
                    left => {
                        self.db.open_calls.put(holds, left);
                        return;
                    }
                }
            }
            let Some(next) = self.db.open_calls.remove(&source) else { return };
            (holds, source) = (key(HOLDS, next), key(SOURCE, next));
        }
    }
}

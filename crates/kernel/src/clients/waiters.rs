//! The requests that are owed a reply, and which of them gives up its place when there are too many.
//!
//! A call and its outcome are rows, so a caller with a key loses nothing by being told to ask again. A newcomer is
//! therefore never refused for want of a place: the longest wait is evicted, which is one for a peer that is away.

use std::collections::BTreeSet;

use smallvec::SmallVec;

use vatkeep_wire::Token;

use super::waits::Timing;
use crate::{Lookup, Request, RequestId, state::PromiseId};

/// Whether a request's outcome can be found again.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Lane {
    Repeatable,
    Keyless,
}

struct Open {
    lane: Lane,
    url: UrlNumber,
    is_call: bool,
    /// The promise that it waits for, once it has got that far.
    awaited: Option<PromiseId>,
}

#[derive(Default)]
pub(super) struct Waiters {
    open: Lookup<RequestId, Open>,
    by_promise: Lookup<PromiseId, Waiting>,
    /// Those that wait for a promise, oldest first.
    lanes: [BTreeSet<RequestId>; 2],
    /// The same, by the URL that each came by.
    by_url: BTreeSet<(UrlNumber, RequestId)>,
}

/// A token, in a form that is compared with no call to `memcmp`.
type UrlNumber = (u64, u64);

fn number_of(url: Token) -> UrlNumber {
    let number = u128::from_ne_bytes(url.0);
    (number as u64, (number >> 64) as u64)
}

/// A request that leaves stays in `ids` until half have, so that any number may wait for one promise.
#[derive(Default)]
pub(super) struct Waiting {
    pub ids: SmallVec<[RequestId; 2]>,
    live: usize,
    /// Unless only look-ups wait.
    pub timing: Option<Timing>,
    /// Someone has waited ever since the call was admitted, and no one has been told that it is pending.
    pub is_unannounced: bool,
}

impl Waiters {
    pub fn open(&mut self, id: RequestId, request: &Request) {
        let is_keyless = matches!(request, Request::Call { key: None, .. });
        let lane = if is_keyless { Lane::Keyless } else { Lane::Repeatable };
        let is_call = matches!(request, Request::Call { .. });
        self.open.insert(id, Open { lane, url: number_of(request.target()), is_call, awaited: None });
    }

    pub fn is_open(&self, id: RequestId) -> bool {
        self.open.contains_key(&id)
    }

    pub fn url_of(&self, id: RequestId) -> Option<Token> {
        let (low, high) = self.open.get(&id)?.url;
        Some(Token((u128::from(high) << 64 | u128::from(low)).to_ne_bytes()))
    }

    pub fn awaits(&self, promise: PromiseId) -> bool {
        self.by_promise.contains_key(&promise)
    }

    fn waiting(&self) -> usize {
        self.lanes.iter().map(BTreeSet::len).sum()
    }

    /// How many have yet to have their turn.
    pub fn queued(&self) -> usize {
        self.open.len() - self.waiting()
    }

    pub fn wait(&mut self, id: RequestId, promise: PromiseId) {
        let Some(Open { lane, url, awaited, .. }) = self.open.get_mut(&id) else { return };
        self.by_url.insert((*url, id));
        *awaited = Some(promise);
        self.lanes[*lane as usize].insert(id);
        let waiting = self.by_promise.entry(promise).or_default();
        waiting.ids.push(id);
        waiting.live += 1;
    }

    /// Times the call that those who wait for this promise made, unless it is being timed.
    pub fn time(&mut self, promise: PromiseId, timing: Timing) {
        if let Some(waiting) = self.by_promise.get_mut(&promise) {
            waiting.timing.get_or_insert(timing);
        }
    }

    pub fn set_unannounced(&mut self, promise: PromiseId, is_unannounced: bool) {
        if let Some(waiting) = self.by_promise.get_mut(&promise) {
            waiting.is_unannounced = is_unannounced;
        }
    }

    /// Those that came by this URL and wait for a promise, and whether each is a call.
    pub fn waiting_at(&self, url: Token) -> Vec<(RequestId, bool)> {
        let url = number_of(url);
        let ids = self.by_url.range((url, RequestId(0))..=(url, RequestId(u64::MAX)));
        ids.map(|(_, id)| (*id, self.open[id].is_call)).collect()
    }

    /// Whether it was open.
    pub fn close(&mut self, id: RequestId) -> bool {
        let Some(Open { lane, url, awaited, .. }) = self.open.remove(&id) else { return false };
        let Some(promise) = awaited else { return true };
        self.lanes[lane as usize].remove(&id);
        self.by_url.remove(&(url, id));
        if let Some(waiting) = self.by_promise.get_mut(&promise) {
            waiting.live -= 1;
            if waiting.live == 0 {
                self.by_promise.remove(&promise);
            } else if waiting.ids.len() > 2 * waiting.live {
                waiting.ids.retain(|id| self.open.get(id).is_some_and(|open| open.awaited == Some(promise)));
            }
        }
        true
    }

    /// Those that wait for a promise. They are open until they are closed.
    pub fn take(&mut self, promise: PromiseId) -> Option<Waiting> {
        let mut waiting =
            if self.by_promise.is_empty() { return None } else { self.by_promise.remove(&promise)? };
        waiting.ids.retain(|id| self.open.get(id).is_some_and(|open| open.awaited == Some(promise)));
        Some(waiting)
    }

    /// If more than `places` wait, the oldest in the longer lane.
    pub fn excess(&self, places: usize) -> Option<RequestId> {
        let [repeatable, keyless] = &self.lanes;
        let longer = if keyless.len() > repeatable.len() { keyless } else { repeatable };
        (self.waiting() > places).then(|| longer.first().copied())?
    }

    /// Each open request, in order, and whether it had got as far as a promise.
    pub fn into_open(self) -> Vec<(RequestId, bool)> {
        let mut open = Vec::from_iter(self.open.into_iter().map(|(id, open)| (id, open.awaited.is_some())));
        open.sort_unstable();
        open
    }
}

//! The requests that are owed a reply, and which of them gives up its place when there are too many.
//!
//! A call and its outcome are rows, so a caller with a key loses nothing by being told to ask again. A newcomer is
//! therefore never refused for want of a place: the longest wait is evicted, which is one for a peer that is away.

use std::collections::{VecDeque, hash_map::Entry};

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
    url: Token,
    is_call: bool,
    /// The promise that it waits for, once it has got that far.
    awaited: Option<PromiseId>,
}

#[derive(Default)]
pub(super) struct Waiters {
    open: Lookup<RequestId, Open>,
    by_promise: Lookup<PromiseId, Waiting>,
    /// Those that wait for a promise, oldest first.
    lanes: [Roll; 2],
    /// The same, by the URL that each came by.
    by_url: Lookup<Token, Roll>,
}

/// Requests in the order that they began to wait. One that leaves from the middle stays until half have.
#[derive(Default)]
struct Roll {
    ids: VecDeque<RequestId>,
    live: usize,
}

impl Roll {
    fn add(&mut self, id: RequestId) {
        self.ids.push_back(id);
        self.live += 1;
    }

    /// It is no longer `open`.
    fn strike(&mut self, id: RequestId, open: &Lookup<RequestId, Open>) {
        self.live -= 1;
        self.ids.pop_front_if(|first| *first == id);
        if self.ids.len() > 2 * self.live {
            self.ids.retain(|id| open.contains_key(id));
            self.ids.shrink_to(4096.max(2 * self.live));
        }
    }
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
        self.open.insert(id, Open { lane, url: request.target(), is_call, awaited: None });
    }

    pub fn is_open(&self, id: RequestId) -> bool {
        self.open.contains_key(&id)
    }

    pub fn url_of(&self, id: RequestId) -> Option<Token> {
        Some(self.open.get(&id)?.url)
    }

    pub fn awaits(&self, promise: PromiseId) -> bool {
        self.by_promise.contains_key(&promise)
    }

    fn waiting(&self) -> usize {
        self.lanes.iter().map(|lane| lane.live).sum()
    }

    /// How many have yet to have their turn.
    pub fn queued(&self) -> usize {
        self.open.len() - self.waiting()
    }

    /// Unless none of them is open, `note` is then shown all who wait for the promise.
    pub fn wait(&mut self, ids: &[RequestId], promise: PromiseId, note: impl FnOnce(&mut Waiting)) {
        if !ids.iter().any(|id| self.open.contains_key(id)) {
            return;
        }
        let waiting = self.by_promise.entry(promise).or_default();
        for &id in ids {
            let Some(Open { lane, url, awaited, .. }) = self.open.get_mut(&id) else { continue };
            *awaited = Some(promise);
            self.by_url.entry(*url).or_default().add(id);
            self.lanes[*lane as usize].add(id);
            waiting.ids.push(id);
            waiting.live += 1;
        }
        note(waiting);
    }

    pub fn set_unannounced(&mut self, promise: PromiseId, is_unannounced: bool) {
        if let Some(waiting) = self.by_promise.get_mut(&promise) {
            waiting.is_unannounced = is_unannounced;
        }
    }

    /// Those that came by this URL and wait for a promise, and whether each is a call.
    pub fn waiting_at(&self, url: Token) -> Vec<(RequestId, bool)> {
        let ids = self.by_url.get(&url).into_iter().flat_map(|roll| &roll.ids);
        ids.filter_map(|id| Some((*id, self.open.get(id)?.is_call))).collect()
    }

    /// Whether it was open.
    pub fn close(&mut self, id: RequestId) -> bool {
        let Some(Open { lane, url, awaited, .. }) = self.open.remove(&id) else { return false };
        let Some(promise) = awaited else { return true };
        self.lanes[lane as usize].strike(id, &self.open);
        if let Entry::Occupied(mut roll) = self.by_url.entry(url) {
            roll.get_mut().strike(id, &self.open);
            if roll.get().live == 0 {
                roll.remove();
            }
        }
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
        if waiting.ids.len() > waiting.live {
            waiting.ids.retain(|id| self.open.get(id).is_some_and(|open| open.awaited == Some(promise)));
        }
        Some(waiting)
    }

    /// If more than `places` wait, the oldest in the longer lane.
    pub fn excess(&mut self, places: usize) -> Option<RequestId> {
        (self.waiting() > places).then_some(())?;
        let [repeatable, keyless] = &mut self.lanes;
        let longer = if keyless.live > repeatable.live { keyless } else { repeatable };
        while longer.ids.pop_front_if(|id| !self.open.contains_key(id)).is_some() {}
        longer.ids.front().copied()
    }

    /// Each open request, in order, and whether it had got as far as a promise.
    pub fn into_open(self) -> Vec<(RequestId, bool)> {
        let mut open = Vec::from_iter(self.open.into_iter().map(|(id, open)| (id, open.awaited.is_some())));
        open.sort_unstable();
        open
    }
}

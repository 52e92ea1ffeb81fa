//! The requests that are owed a reply, and which of them gives up its place when there are too many.
//!
//! A call and its outcome are rows, so a caller with a key loses nothing by being told to ask again. A newcomer is
//! therefore never refused for want of a place: the longest wait is evicted, which is one for a peer that is away.

use std::collections::BTreeSet;

use smallvec::SmallVec;

use super::waits::Timing;
use crate::{Lookup, RequestId, state::PromiseId};

/// Whether a request's outcome can be found again.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Lane {
    Repeatable,
    Keyless,
}

#[derive(Default)]
pub(super) struct Waiters {
    /// With the promise that each waits for, once it has got that far.
    open: Lookup<RequestId, (Lane, Option<PromiseId>)>,
    by_promise: Lookup<PromiseId, Waiting>,
    /// Those that wait for a promise, oldest first.
    lanes: [BTreeSet<RequestId>; 2],
}

/// A request that leaves stays in `ids` until half have, so that any number may wait for one promise.
#[derive(Default)]
pub(super) struct Waiting {
    pub ids: SmallVec<[RequestId; 2]>,
    live: usize,
    /// Unless only look-ups wait.
    pub timing: Option<Timing>,
}

impl Waiters {
    pub fn open(&mut self, id: RequestId, lane: Lane) {
        self.open.insert(id, (lane, None));
    }

    pub fn is_open(&self, id: RequestId) -> bool {
        self.open.contains_key(&id)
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
        let Some((lane, awaited)) = self.open.get_mut(&id) else { return };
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

    /// Whether it was open.
    pub fn close(&mut self, id: RequestId) -> bool {
        let Some((lane, awaited)) = self.open.remove(&id) else { return false };
        let Some(promise) = awaited else { return true };
        self.lanes[lane as usize].remove(&id);
        if let Some(waiting) = self.by_promise.get_mut(&promise) {
            waiting.live -= 1;
            if waiting.live == 0 {
                self.by_promise.remove(&promise);
            } else if waiting.ids.len() > 2 * waiting.live {
                waiting.ids.retain(|id| self.open.get(id).is_some_and(|open| open.1 == Some(promise)));
            }
        }
        true
    }

    /// Those that wait for a promise. They are open until they are closed.
    pub fn take(&mut self, promise: PromiseId) -> Option<Waiting> {
        let mut waiting =
            if self.by_promise.is_empty() { return None } else { self.by_promise.remove(&promise)? };
        waiting.ids.retain(|id| self.open.get(id).is_some_and(|open| open.1 == Some(promise)));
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
        let mut open =
            Vec::from_iter(self.open.into_iter().map(|(id, (_, awaited))| (id, awaited.is_some())));
        open.sort_unstable();
        open
    }
}

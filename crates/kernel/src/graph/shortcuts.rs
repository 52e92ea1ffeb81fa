//! Crossing a long chain of promises that follow one another, without walking it each time.
//!
//! A chain can grow at its far end to any length, and cranks and probes may change no row. So where a walk has ended is
//! kept in memory, for some of the promises on its way. A follower with no calls queued never gets any, so that holds until
//! a promise leaves the middle of a chain, as when it is rejected on a cycle.

use super::Graph;
use crate::state::{Decider, Pending, PromiseId};

/// One in so many of the promises on a walk gets a shortcut.
const STRIDE: usize = 32;
const MOST_SHORTCUTS: usize = 1 << 18;

impl Graph {
    /// The first promise from `id` on that follows no other, or that has calls which have yet to move on.
    pub fn skip_followers(&mut self, mut id: PromiseId) -> PromiseId {
        let (mut steps, mut starts) = (0, Vec::new());
        while let Some(&Pending { decider: Decider::Follows(leader), queued_calls: 0, .. }) = self.pending(id)
        {
            steps += 1;
            let shortcut = self.shortcuts.get(&id).copied().filter(|end| self.may_be_pending(*end));
            if (shortcut.is_some() || steps % STRIDE == 0) && starts.len() < MOST_SHORTCUTS / 2 {
                starts.push(id);
            }
            id = shortcut.unwrap_or(leader);
        }
        if self.shortcuts.len() + starts.len() > MOST_SHORTCUTS {
            self.shortcuts = Default::default();
        }
        self.shortcuts.extend(starts.into_iter().map(|start| (start, id)));
        id
    }

    /// A probe stops at one that it has missed.
    fn may_be_pending(&mut self, id: PromiseId) -> bool {
        let misses = self.backing.misses.count();
        self.pending(id).is_some() || self.backing.misses.count() > misses
    }

    /// The promise is about to settle, or to get another decider.
    #[inline]
    pub(super) fn leave_chain(&mut self, id: PromiseId) {
        if !self.shortcuts.is_empty()
            && let Some(&Decider::Follows(leader)) = self.decider(id)
        {
            self.shortcuts.remove(&id);
            if self.shortcuts.is_empty() || self.pending(leader).is_some() {
                self.shortcuts = Default::default();
            }
        }
    }
}

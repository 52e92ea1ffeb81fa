//! Knowing, without a trace, that something need not be a suspect.
//!
//! Only a lost hold can make garbage. If a node is held by one that a root holds, it can become garbage only when one
//! of those two holds is lost, and that makes a suspect which leads to it. So it need not be a suspect itself. Edges are
//! stored only forwards, but those that this step has made are known in both directions until it ends.

use smallvec::SmallVec;

use super::Graph;
use crate::{
    Lookup,
    state::{Kind, Local, Node, Slot},
};

/// How many holders back a root is looked for.
const MAX_DEPTH: usize = 8;
/// The most references of a record that are looked at.
const MAX_EDGES: usize = 4;
const KEPT_CAPACITY: usize = 64;

/// For each node that this step has stored, the last node that it was stored in.
#[derive(Default)]
pub(super) struct Keepers(Lookup<Slot, Slot>);

impl Keepers {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn hold(&mut self, slot: Slot, holder: Slot) {
        self.0.insert(slot, holder);
    }

    pub fn release(&mut self, slot: Slot, holder: Slot) {
        if self.0.get(&slot) == Some(&holder) {
            self.0.remove(&slot);
        }
    }
}

impl Graph {
    /// Whether a root leads to it by edges that this step has made.
    pub(super) fn is_kept(&mut self, mut slot: Slot) -> bool {
        for _ in 0..MAX_DEPTH {
            let Some(&holder) = self.keepers.0.get(&slot) else { return false };
            if self.is_anchored(holder) {
                return true;
            }
            slot = holder;
        }
        false
    }

    /// Whether roots are seen to hold all that it holds. Any cycle through it is then alive, and whichever of that cycle
    /// is the last to lose its root will be a suspect.
    pub fn holds_only_rooted(&mut self, slot: Slot) -> bool {
        let Slot::Object(id) = slot else { return false };
        let held = match &self.object(id).kind {
            Kind::Local(Local { maps_hold: false, state, .. }) if state.slots.len() <= MAX_EDGES => {
                SmallVec::<[Slot; MAX_EDGES]>::from_slice(&state.slots)
            }
            _ => return false,
        };
        held.into_iter().all(|held| match held {
            Slot::Object(id) => self
                .objects()
                .cached(&id)
                .is_some_and(|object| !object.is_large() && object.written_counts().holds.rooted > 0),
            Slot::Promise(_) => false,
        })
    }

    /// The step has ended, or some of its edges are about to go without being released.
    pub fn forget_keepers(&mut self) {
        if !self.keepers.0.is_empty() {
            self.keepers.0.clear();
            self.keepers.0.shrink_to(KEPT_CAPACITY);
        }
    }
}

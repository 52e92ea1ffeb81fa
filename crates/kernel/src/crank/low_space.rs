//! Which of its peers' calls a kernel still takes once its disk is full.
//!
//! What room is left must last until all that has begun is finished, or money stays frozen at other kernels. The kernel
//! cannot know what a call means, but it sees what the call's first crank would do. One that only adds to the store
//! begins something, as a reserve does. One that also takes something out finishes something, as a commit does.
//! Either may also make rows longer, but only by a little.
//! Only peers' calls are judged so. Clients' are refused at the door, and a call between vats here is part of something
//! that has begun. But any call is declined for a long message that the disk has no [room](crate::room) for.

use vatkeep_abi::{Code, Effect, End, Rejection};

use super::{
    Cause,
    draft::{Act, Change, Draft, Ending},
};
use crate::{
    Kernel,
    route::Way,
    state::{Kind, Listener, Message, PairId, ReplyTo, Slot},
};

/// How much a crank may add to what it replaces: enough for a count or a flag, or if it finishes something, for a record
/// of that.
const GROWTH_BYTES: u64 = 64;
const FINISHING_GROWTH_BYTES: u64 = 16 << 10;
/// How much may wait for a vat, where nothing has yet seen what it would do.
const WAITING_BYTES: u64 = 1 << 20;
/// What a waiting call takes besides its arguments.
const ROWS_PER_CALL_BYTES: u64 = 128;

impl Kernel {
    /// Whether there is no room to store a call until it can run, here or at a third kernel. Promises are too many for each to have some.
    pub(crate) fn lacks_space_to_wait(&mut self, way: Way, call_bytes: u64) -> bool {
        self.is_space_low()
            && match way {
                Way::Vat(vat, _) => {
                    let queue = self.vats[vat].queue();
                    queue.bytes + queue.entries * ROWS_PER_CALL_BYTES + call_bytes > WAITING_BYTES
                }
                Way::Behind(_) | Way::Peer(..) => true,
                Way::Broken(_) => false,
            }
    }

    /// A pair that the crank has a long message for, while there is no room for one, and that message's bytes.
    #[inline]
    pub(super) fn unsendable(
        &mut self,
        draft: &Draft,
        ending: &Ending,
        reply: ReplyTo,
    ) -> Option<(PairId, u64)> {
        if !self.is_crammed() {
            return None;
        }
        let mut messages = Vec::new();
        if let Ending::Return(value) = ending {
            messages.extend(self.destination(reply).map(|pair| (pair, self.weigh(value))));
        }
        for act in &draft.acts {
            match act {
                Act::Send { target, call, .. } => {
                    messages.extend(self.outbox_of(draft, *target).map(|pair| (pair, self.weigh(&call.args))))
                }
                // A peer that is connected takes it soon.
                Act::Resolve(promise, Ok(value)) if promise.0 < draft.first_new_id => {
                    let pair = self.destination(ReplyTo::Promise(*promise));
                    let absent = pair.filter(|pair| self.peers[*pair].link.is_none());
                    messages.extend(absent.map(|pair| (pair, self.weigh(value))));
                }
                _ => {}
            }
        }
        messages
            .into_iter()
            .filter(|(pair, bytes)| self.lacks_room(*pair, *bytes))
            .max_by_key(|(_, bytes)| *bytes)
    }

    /// Whether a call that has begun may make a message of this size, though it is unsendable.
    pub(super) fn may_finish_with(&self, bytes: u64) -> bool {
        bytes <= FINISHING_GROWTH_BYTES && self.has_room_to_finish()
    }

    /// The rejection for a crank that has run to `end`, if there is no room for it.
    pub(super) fn want_of_space(
        &mut self,
        draft: &Draft,
        cause: Cause<'_>,
        reply: ReplyTo,
        (end, ending): (&End, &Ending),
        unsendable: Option<(PairId, u64)>,
    ) -> Option<Rejection> {
        if !self.is_space_low() || !matches!(cause, Cause::Call { .. }) {
            return None;
        }
        let changes = || draft.handles.iter().map(|(_, change)| change);
        let mut adds = matches!(end, End::Wait { .. })
            || self.returns_open_promise(ending)
            || changes().any(|change| matches!(change, Change::Created { .. } | Change::Opened { .. }))
            || draft.acts.iter().any(|act| matches!(act, Act::Send { .. }));
        let mut removes = changes().any(|change| matches!(change, Change::Revoked))
            || draft.acts.iter().any(|act| matches!(act, Act::Resolve(..)));
        for write in &draft.maps.all {
            adds |= write.value.is_some() && !write.is_stored;
            removes |= write.value.is_none() && write.is_stored;
        }
        let most_bytes = if removes { FINISHING_GROWTH_BYTES } else { GROWTH_BYTES };
        let is_declined = unsendable.is_some_and(|(_, bytes)| bytes > most_bytes)
            || self.is_from_peer(reply) && (adds && !removes || self.growth_bytes(draft, end) > most_bytes);
        let text = "the disk of the target's kernel is full, so it takes no new work";
        is_declined.then(|| Rejection::new(Code::QueueFull, Effect::DidNotRun, text))
    }

    /// Its call is then stored until that settles.
    fn returns_open_promise(&mut self, ending: &Ending) -> bool {
        let Ending::Return(value) = ending else { return false };
        matches!(value.as_reference(), Some(Slot::Promise(id)) if self.graph.pending(id).is_some())
    }

    /// What the crank stores and sends, less what that replaces.
    fn growth_bytes(&mut self, draft: &Draft, end: &End) -> u64 {
        let mut added = if let End::Wait { state, .. } = end { state.body.len() as u64 } else { 0 };
        let mut freed = 0;
        for (slot, change) in &draft.handles {
            if let Change::Created { state, revoked: false, .. } | Change::Written { state, .. } = change {
                added += state.size_bytes();
            }
            if let (Slot::Object(id), Change::Written { .. } | Change::Revoked) = (slot, change)
                && let Kind::Local(local) = &self.graph.object(*id).kind
            {
                freed += local.state.size_bytes();
            }
        }
        for write in &draft.maps.all {
            let entry_bytes = |value: &Message| write.key.3.len() as u64 + value.size_bytes();
            added += write.value.as_ref().map_or(0, entry_bytes);
            if write.is_stored {
                freed += self.db.maps.get(&write.key).map_or(0, entry_bytes);
            }
        }
        for act in &draft.acts {
            if let Act::Send { call, .. } = act {
                added += call.args.size_bytes();
            }
        }
        added.saturating_sub(freed)
    }

    fn is_from_peer(&mut self, reply: ReplyTo) -> bool {
        match reply {
            ReplyTo::Asker(..) | ReplyTo::OneWay { pair: Some(_), .. } => true,
            ReplyTo::Promise(result) => {
                matches!(
                    self.graph.pending(result).and_then(|pending| pending.listener),
                    Some(Listener::Result(..))
                )
            }
            ReplyTo::OneWay { pair: None, .. } | ReplyTo::Nobody => false,
        }
    }
}

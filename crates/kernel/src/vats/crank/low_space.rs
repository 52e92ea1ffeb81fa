//! Which of its peers' calls a kernel still takes once its disk is full.
//!
//! What room is left must last until all that has begun is finished, or money stays frozen at other kernels. The kernel
//! cannot know what a call means, but it sees what the call's first crank would do. One that only adds to the store
//! begins something, as a reserve does. One that also takes something out finishes something, as a commit does.
//! Either may also make rows longer, but only by a little.
//! Only peers' calls are judged so. Clients' are refused at the door, and a call between vats here is part of something
//! that has begun. But any call is declined for a long value that the disk has no [room](crate::room) for.

use vatkeep_abi::{Code, Effect, Raise, Rejection};

use super::{
    Cause,
    draft::{Act, Change, Draft, Ending},
};
use crate::{
    room::{LITTLE_BYTES, SHORT_BYTES},
    state::{Kind, Listener, Message, PairId, PromiseState, ReplyTo, Slot, outcome_bytes},
    vats::{VatStep, withheld::Want},
};

/// How much a crank that finishes nothing may add to what it replaces: enough for a count or a flag.
const GROWTH_BYTES: u64 = 64;
/// The promises in a value are weighed only so far.
const WEIGHED_BYTES: u64 = 64 << 10;

fn sent_bytes(draft: &Draft) -> u64 {
    draft
        .acts
        .iter()
        .map(|act| if let Act::Send { call, .. } = act { call.args.size_bytes() } else { 0 })
        .sum()
}

/// What it sends, and settles promises with.
fn message_bytes(draft: &Draft) -> u64 {
    let settled = |act: &Act| if let Act::Resolve(_, outcome) = act { outcome_bytes(outcome) } else { 0 };
    sent_bytes(draft) + draft.acts.iter().map(settled).sum::<u64>()
}

impl VatStep<'_> {
    /// A pair that the crank has a long message for, while there is no room for one, and that message's bytes.
    #[inline]
    pub(super) fn unsendable(
        &mut self,
        draft: &Draft,
        ending: &Ending,
        reply: ReplyTo,
    ) -> Option<(PairId, u64)> {
        let is_crammed = self.policy().is_crammed();
        if !is_crammed && !self.policy().may_owe_too_many_answers() {
            return None;
        }
        let mut messages = Vec::new();
        if let Ending::Return(value) = ending {
            messages.extend(self.destination(reply).map(|pair| (pair, self.weigh(value))));
        }
        for act in draft.acts.iter().filter(|_| is_crammed) {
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
            .filter(|(pair, bytes)| self.policy().lacks_room(*pair, *bytes))
            .max_by_key(|(_, bytes)| *bytes)
    }

    /// What a call that has begun must wait for, if there is no room for this crank of it.
    pub(super) fn want_of_room(
        &mut self,
        draft: &Draft,
        cause: Cause<'_>,
        ending: &Ending,
        unsendable: Option<(PairId, u64)>,
    ) -> Option<Want> {
        if let Some((pair, bytes)) = unsendable
            && (bytes > LITTLE_BYTES || !self.policy().has_room_to_finish())
        {
            return Some(Want::Outbox(pair));
        }
        if !self.log.room.is_last() {
            return None;
        }
        let (added, freed) = self.row_bytes(draft, cause, ending);
        let result_bytes = if let Ending::Return(value) = ending { value.size_bytes() } else { 0 };
        let bytes = (added + message_bytes(draft) + result_bytes).saturating_sub(freed);
        // The reserve pays only for short rows, so others cannot all go unjudged.
        let is_long =
            bytes > LITTLE_BYTES || added > freed + SHORT_BYTES && !self.policy().has_room_to_finish();
        (is_long && !self.policy().has_room_to_store(bytes)).then_some(Want::Store(bytes))
    }

    /// The rejection for a call's first crank, if there is no room for it.
    pub(super) fn refusal_for_room(
        &mut self,
        draft: &Draft,
        cause: Cause<'_>,
        (reply, ending): (ReplyTo, &Ending),
        unsendable: Option<(PairId, u64)>,
    ) -> Option<Rejection> {
        if !matches!(cause, Cause::Call { .. }) {
            return None;
        }
        let is_low = self.policy().is_space_low();
        let text = if !is_low && unsendable.is_some() {
            "the caller's kernel has yet to take too many answers"
        } else if self.want_of_room(draft, cause, ending, unsendable).is_some()
            || is_low && self.is_new_work(draft, cause, (reply, ending), unsendable.is_some())
        {
            "the disk of the target's kernel is full, so it takes no new work"
        } else {
            return None;
        };
        Some(Rejection::new(Code::QueueFull, Effect::DidNotRun, text))
    }

    fn is_new_work(
        &mut self,
        draft: &Draft,
        cause: Cause<'_>,
        (reply, ending): (ReplyTo, &Ending),
        is_unsendable: bool,
    ) -> bool {
        let changes = || draft.handles.iter().map(|(_, change)| change);
        let mut adds = matches!(ending, Ending::Wait { .. })
            || self.returns_open_promise(ending)
            || changes().any(|change| matches!(change, Change::Created { .. } | Change::Opened { .. }))
            || draft.acts.iter().any(|act| self.adds_a_row(act));
        let mut removes = changes().any(|change| matches!(change, Change::Revoked))
            || draft.acts.iter().any(|act| matches!(act, Act::Resolve(..)));
        for write in &draft.maps.all {
            adds |= write.value.is_some() && !write.is_stored;
            removes |= write.value.is_none() && write.is_stored;
        }
        let (added, freed) = self.row_bytes(draft, cause, ending);
        let growth_bytes = (added + sent_bytes(draft)).saturating_sub(freed);
        let is_too_much =
            if removes { growth_bytes > LITTLE_BYTES } else { adds || growth_bytes > GROWTH_BYTES };
        is_too_much && self.is_from_peer(reply) || is_unsendable && !removes
    }

    fn adds_a_row(&mut self, act: &Act) -> bool {
        match act {
            Act::Send { .. } => true,
            Act::Watch { target, watcher } => self.db.watches.get(&(*target, *watcher)).is_none(),
            Act::Alarm(_, Raise::Never) | Act::Revoke(_) | Act::Finish(_) | Act::Resolve(..) => false,
            Act::Alarm(key, _) => {
                self.db.pending_alarms.get(key).is_none() && self.db.raised_alarms.get(key).is_none()
            }
        }
    }

    /// The crank is about to commit.
    #[inline]
    pub(super) fn note_growth(&mut self, draft: &Draft, cause: Cause<'_>, ending: &Ending) {
        if self.log.room.is_last() {
            let (added, freed) = self.row_bytes(draft, cause, ending);
            self.log.room.note_rows(added, freed);
        }
    }

    /// Its call is then stored until that settles.
    fn returns_open_promise(&mut self, ending: &Ending) -> bool {
        let Ending::Return(value) = ending else { return false };
        matches!(value.as_reference(), Some(Slot::Promise(id)) if self.graph.pending(id).is_some())
    }

    /// What the crank stores in its vat's rows and its own call's, and what that replaces.
    fn row_bytes(&mut self, draft: &Draft, cause: Cause<'_>, ending: &Ending) -> (u64, u64) {
        let mut added = if let Ending::Wait { state, .. } = ending { state.size_bytes() } else { 0 };
        let mut freed = match cause {
            Cause::Resume { state, .. } | Cause::TakeOver { state, .. } => state.size_bytes(),
            _ => 0,
        };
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
        (added, freed)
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

    /// What sending it adds to an outbox, with the values of the settled promises in it.
    fn weigh(&mut self, message: &Message) -> u64 {
        let (mut bytes, mut slots) = (message.size_bytes(), message.slots.to_vec());
        while bytes < WEIGHED_BYTES
            && let Some(slot) = slots.pop()
        {
            if let Slot::Promise(id) = slot
                && let Some(promise) = self.graph.promises().get(&id)
                && let PromiseState::Settled(outcome) = &promise.state
            {
                bytes += outcome_bytes(outcome);
                slots.extend_from_slice(promise.slots());
            }
        }
        bytes
    }
}

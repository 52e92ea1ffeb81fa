//! Measuring what a crank would add to a disk that is short of room, for the [policy](crate::policy) to judge.

use vatkeep_abi::Raise;

use super::{
    Cause,
    draft::{Act, Change, Draft, Ending},
};
use crate::{
    limits::WEIGHED_BYTES,
    policy::Bulk,
    state::{Kind, Listener, Message, PairId, PromiseState, ReplyTo, Slot, outcome_bytes},
    vats::VatStep,
};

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

    /// Its rows must be at hand.
    #[cold]
    pub(super) fn measure(
        &mut self,
        draft: &Draft,
        cause: Cause<'_>,
        (reply, ending): (ReplyTo, &Ending),
        unsendable: Option<(PairId, u64)>,
    ) -> Bulk {
        let changes = || draft.handles.iter().map(|(_, change)| change);
        let mut adds = matches!(ending, Ending::Wait { .. })
            || self.returns_open_promise(ending)
            || changes().any(|change| matches!(change, Change::Created { .. } | Change::Opened { .. }))
            || draft.acts.iter().any(|act| self.adds_a_row(act));
        let mut removes = !draft.maps.cleared.is_empty()
            || changes().any(|change| matches!(change, Change::Revoked))
            || draft.acts.iter().any(|act| matches!(act, Act::Resolve(..) | Act::Answer(..)));
        for write in &draft.maps.all {
            adds |= write.value.is_some() && write.stored.is_none();
            removes |= write.value.is_none() && write.stored.is_some();
        }
        let (added_bytes, freed_bytes) = self.row_bytes(draft, cause, ending);
        let sent = |act: &Act| if let Act::Send { call, .. } = act { call.args.size_bytes() } else { 0 };
        let settled = |act: &Act| match act {
            Act::Resolve(_, outcome) => outcome_bytes(outcome),
            Act::Answer(_, answered) => answered.iter().map(|(_, outcome)| outcome_bytes(outcome)).sum(),
            _ => 0,
        };
        let result_bytes = if let Ending::Return(value) = ending { value.size_bytes() } else { 0 };
        Bulk {
            added_bytes,
            freed_bytes,
            sent_bytes: draft.acts.iter().map(sent).sum(),
            answered_bytes: result_bytes + draft.acts.iter().map(settled).sum::<u64>(),
            adds_rows: adds,
            removes_rows: removes,
            is_for_peer: self.is_from_peer(reply),
            unsendable,
        }
    }

    fn adds_a_row(&mut self, act: &Act) -> bool {
        match act {
            Act::Send { .. } | Act::WakeAtGroupEnd(..) => true,
            Act::Watch { target, watcher } => self.db.watches.get(&(*target, *watcher)).is_none(),
            Act::Alarm(_, Raise::Never)
            | Act::Revoke(_)
            | Act::Finish(_)
            | Act::Resolve(..)
            | Act::Answer(..) => false,
            Act::Alarm(key, _) => {
                self.db.pending_alarms.get(key).is_none() && self.db.raised_alarms.get(key).is_none()
            }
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
            if write.stored.is_some() && !draft.maps.is_cleared(&write.key) {
                freed += self.db.maps.get(&write.key).map_or(0, entry_bytes);
            }
        }
        (added, freed + draft.maps.cleared.iter().map(|it| it.bytes).sum::<u64>())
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

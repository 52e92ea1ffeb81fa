//! A call that opens a promise only to return it. No one else can have that promise, so the call's own result is left open instead.

use vatkeep_abi::Deadline;

use super::draft::{Act, Change, Draft, Ending};
use crate::{
    state::{Kind, Message, ObjectId, PromiseId, ReplyTo, Slot, VatId},
    vats::VatStep,
};

/// A promise that a crank has opened, and that has no row yet.
#[derive(Clone, Copy)]
pub(crate) struct Unmade {
    pub promise: PromiseId,
    resolver: ObjectId,
    deadline: Option<Deadline>,
}

impl Draft {
    pub(super) fn only_returned(&self, ending: &Ending) -> Option<Unmade> {
        let (Ending::Return(value), None) = (ending, &self.batch) else { return None };
        let slot @ Slot::Promise(promise) = value.as_reference()? else { return None };
        let [(_, Change::Opened { deadline }), (Slot::Object(resolver), _), ..] =
            self.handles[self.find(slot)?.0 as usize..]
        else {
            return None;
        };
        let has_it = |value: &Message| value.slots.contains(&slot);
        let in_record = self.handles.iter().any(|(_, change)| {
            matches!(change, Change::Created { state, .. } | Change::Written { state, .. } if has_it(state))
        });
        let in_act = self.acts.iter().any(|act| match act {
            Act::Send { target, call, .. } => *target == slot || has_it(&call.args),
            Act::Resolve(resolved, outcome) => *resolved == promise || outcome.as_ref().is_ok_and(has_it),
            Act::Answer(_, answered) => {
                answered.iter().any(|(_, outcome)| outcome.as_ref().is_ok_and(has_it))
            }
            Act::Watch { .. }
            | Act::WakeAtGroupEnd(..)
            | Act::Alarm(..)
            | Act::Revoke(_)
            | Act::Finish(_) => false,
        });
        let in_map = self.maps.all.iter().any(|write| write.value.as_ref().is_some_and(has_it))
            || self.entry_holds.iter().any(|entry| entry.new.as_ref().is_some_and(|new| new.contains(&slot)));
        (!(in_record || in_act || in_map)).then_some(Unmade { promise, resolver, deadline })
    }
}

impl VatStep<'_> {
    /// Returns whether the call's result has been left open in its place. If not, it has been made after all.
    pub(super) fn hand_over(
        &mut self,
        vat: VatId,
        Unmade { promise, resolver, deadline }: Unmade,
        reply: ReplyTo,
    ) -> bool {
        // Nothing may settle the result ahead of what the crank has put off. A restart rejects by ID what has no deadline.
        let open = match reply {
            ReplyTo::Promise(result)
                if !self.has_put_off()
                    && result.0 > self.ids.last_at_boot
                    && self.graph.pending(result).is_some() =>
            {
                result
            }
            _ => promise,
        };
        self.graph.object_mut(resolver).kind = Kind::Resolver { vat, promise: open };
        if open == promise {
            self.open_promise(promise, vat, deadline);
        } else {
            let decider = self.leave_open(open, vat, deadline);
            self.set_decider(open, decider);
        }
        open != promise
    }
}

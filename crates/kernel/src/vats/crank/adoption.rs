//! Taking a crank that a [stint](super::stint) has run, in place of running it.
//!
//! Only a vat's own cranks change its objects and maps, so what a stint has read of those is right if its earlier cranks have ended as it
//! supposed. The rest is checked here: the promises that it saw pending, and the room for its sends. Its IDs are then replaced by those
//! that it would have drawn. So an adopted crank is just what the kernel would have run in this step.

use vatkeep_abi::Fault;

use super::{
    Ran,
    aside::Venue,
    draft::{Act, Change, Draft, Ending},
    ground::Ground,
    map_writes::EntryHolds,
    stint::{Ahead, FIRST_PASSING_ID, Stint},
};
use crate::{
    state::{Message, Print, ReplyTo, Slot, VatId},
    vats::VatStep,
    waits::Probing,
};

impl VatStep<'_> {
    /// `run` must run the task that the vat's stint ran next, if it has one. Unless that adopts the crank, the stint is over.
    pub(crate) fn following_stint<T>(&mut self, vat: VatId, run: impl FnOnce(&mut Self) -> T) -> T {
        let Some(Stint(stint)) = &mut self.vats[vat].share.stint else { return run(self) };
        let adopted = stint.adopted;
        stint.is_due = true;
        let result = run(self);
        if self.vats[vat].share.stint.as_ref().is_some_and(|stint| stint.0.adopted == adopted) {
            self.end_stint(vat);
        }
        result
    }

    /// With `None`, the kernel must run the crank, and any stint is over.
    #[inline]
    pub(super) fn adopt(&mut self, vat: VatId, venue: Venue) -> Option<Ran> {
        self.vats[vat].share.stint.as_ref()?;
        let ran = self.next_if_right(vat, venue);
        if ran.is_none() {
            self.end_stint(vat);
        }
        ran
    }

    fn next_if_right(&mut self, vat: VatId, due_venue: Venue) -> Option<Ran> {
        let Stint(stint) = self.vats[vat].share.stint.as_mut()?;
        let is_due = std::mem::take(&mut stint.is_due);
        let Ahead { mut ran, venue, ids_drawn } = stint.cranks.ahead.pop_front().filter(|_| is_due)?;
        // Another core has written them.
        stint.cranks.ahead.get(1).inspect(|later| fetch(std::slice::from_ref(&*later.ran.draft)));
        stint.cranks.ahead.front().inspect(|next| next.ran.draft.fetch());

        ran.draft.first_new_id = self.ids.last() + 1;
        stint.ids.extend((ran.draft.first_new_id..).take(ids_drawn as usize));
        if ran.draft.handles.iter().any(|(slot, _)| slot.number() >= FIRST_PASSING_ID) {
            Numbering(&stint.ids).ran(&mut ran);
        }
        // A crank has no handles for what it overwrites unread.
        let replaced = ran.draft.entry_holds.iter_mut().flat_map(|entry| &mut entry.old).flatten();
        replaced.for_each(|slot| Numbering(&stint.ids).slot(slot));
        let refused = (self.counters.sends_refused, self.counters.sends_refused_as_late);
        let mut is_right = venue == due_venue && self.policy().may_run_ahead();
        let is_at_hand = self.prefetch(|step| {
            is_right = is_right
                && step.is_up_to_date(&ran.draft)
                && step.has_room_for_sends(&mut ran.draft) == Ok(true);
        });
        // The crank's second run counts any refusal.
        (self.counters.sends_refused, self.counters.sends_refused_as_late) = refused;
        (is_right && is_at_hand).then(|| {
            (0..ids_drawn).for_each(|_| _ = self.ids.draw());
            ran
        })
    }

    fn has_room_for_sends(&mut self, draft: &mut Draft) -> Result<bool, Fault> {
        for nth in 0..draft.acts.len() {
            let Act::Send { target, ref call, expires_in_ms, .. } = draft.acts[nth] else { continue };
            let handle = |slot| draft.find(slot).expect("a crank names only what it has handles for");
            let result =
                if let ReplyTo::Promise(result) = call.reply { Some(handle(result.into())) } else { None };
            let (target, bytes) = (handle(target), call.args.size_bytes());
            if let Some(span_ms) = expires_in_ms
                && self.refuse_if_late(draft, target, span_ms)?.is_some()
            {
                return Ok(false);
            }
            let Ok(outbox) = self.make_room(draft, target, bytes)? else { return Ok(false) };
            if let Some(result) = result {
                draft.entry(result)?.1 = Change::Result { outbox };
            }
        }
        Ok(true)
    }

    /// The crank has committed, or been rolled back.
    pub(super) fn note_adopted(&mut self, draft: Box<Draft>, is_as_supposed: bool) {
        let vat = draft.vat;
        let Stint(stint) = self.vats[vat].share.stint.as_mut().expect("it gave the crank");
        stint.adopted += 1;
        stint.cranks.spent_drafts.push(draft);
        self.counters.cranks_run_ahead += 1;
        self.runner.helpers.crew.iter_mut().for_each(|crew| crew.adopted(vat.0));
        if !is_as_supposed {
            self.end_stint(vat);
        }
    }
}

fn fetch<T>(items: &[T]) {
    items.iter().take(16).for_each(|item| Print::of(item).fetch());
}

impl Draft {
    fn fetch(&self) {
        fetch(&self.handles);
        fetch(&self.entry_holds);
        fetch(&self.acts);
    }
}

/// The lasting ID of each passing one.
struct Numbering<'a>(&'a [u64]);

impl Numbering<'_> {
    fn id(&self, id: &mut u64) {
        if let Some(nth) = id.checked_sub(FIRST_PASSING_ID) {
            *id = self.0[nth as usize];
        }
    }

    fn slot(&self, slot: &mut Slot) {
        match slot {
            Slot::Object(id) => self.id(&mut id.0),
            Slot::Promise(id) => self.id(&mut id.0),
        }
    }

    fn message(&self, message: &mut Message) {
        message.slots.iter_mut().for_each(|slot| self.slot(slot));
    }

    fn ran(&self, Ran { draft, concluded, .. }: &mut Ran) {
        for (slot, change) in &mut draft.handles {
            self.slot(slot);
            match change {
                Change::Created { state, .. } | Change::Written { state, .. } => self.message(state),
                Change::Resolver(promise) => self.id(&mut promise.0),
                Change::None
                | Change::Batch
                | Change::Revoked
                | Change::Granted(_)
                | Change::Opened { .. }
                | Change::Result { .. }
                | Change::Refused(_) => {}
            }
        }
        draft.reindex();
        draft.checked_writes.renumber(|(owner, _, object, _), value| {
            self.id(&mut owner.0);
            self.id(&mut object.0);
            value.iter_mut().for_each(|value| self.message(value));
        });
        for EntryHolds { owner, key, new, .. } in &mut draft.entry_holds {
            self.id(&mut owner.0);
            new.iter_mut().flatten().chain(key).for_each(|slot| self.slot(slot));
        }
        draft.acts.iter_mut().for_each(|act| self.act(act));
        match concluded {
            Ok(Ending::Return(value)) => self.message(value),
            Ok(Ending::Wait { state, promises, .. }) => {
                self.message(state);
                promises.iter_mut().for_each(|promise| self.id(&mut promise.0));
            }
            Ok(Ending::Started(_)) => unreachable!("no task starts a vat"),
            Err(_) => {}
        }
    }

    fn act(&self, act: &mut Act) {
        match act {
            Act::Send { target, call, .. } => {
                self.slot(target);
                self.message(&mut call.args);
                if let ReplyTo::Promise(result) = &mut call.reply {
                    self.id(&mut result.0);
                }
            }
            Act::Resolve(promise, outcome) => {
                self.id(&mut promise.0);
                outcome.iter_mut().for_each(|value| self.message(value));
            }
            Act::Answer(resolver, answered) => {
                self.id(&mut resolver.0);
                answered.iter_mut().flat_map(|(_, outcome)| outcome).for_each(|value| self.message(value));
            }
            Act::Watch { target, watcher } => [target, watcher].into_iter().for_each(|id| self.id(&mut id.0)),
            Act::WakeAtGroupEnd(_, object) => self.id(&mut object.0),
            Act::Alarm(..) => {}
            Act::Revoke(_) | Act::Finish(_) => unreachable!("these are added as it commits"),
        }
    }
}

//! Collecting what nothing holds.
//!
//! Every stored reference is one hold. Whatever a step makes or lets go of is only looked at when the step ends, so it
//! may be picked up again before that.

use super::VatStep;
use crate::{
    graph::By,
    mail::ToPairs,
    schedule::Source,
    state::{
        Counts, Decider, Kind, Local, Message, Object, ObjectId, Pending, Promise, PromiseId, PromiseState,
        Slot, VatId, outcome_bytes,
    },
    vats::Vats,
    waits::Probing,
};

impl Object {
    /// Whether it may hold anything, here or at its home, besides its vat's root, which is on no garbage cycle.
    pub(crate) fn has_edges(&self, vats: &Vats) -> bool {
        match &self.kind {
            Kind::Local(local) => {
                local.maps_hold
                    || local.state.slots.iter().any(|slot| *slot != vats[local.vat].row.root.into())
            }
            Kind::Import(import) => import.gone.is_none(),
            Kind::Parcel(_) => true,
            Kind::Resolver { .. } | Kind::Granted(_) | Kind::Broken(_) => false,
        }
    }
}

impl Promise {
    /// Whether it stays until it settles, held or not.
    pub(crate) fn stays(&self) -> bool {
        matches!(&self.state, PromiseState::Pending(it) if !matches!(it.decider, Decider::Dormant(_)))
    }

    /// What a settled or dormant promise holds.
    pub(crate) fn slots(&self) -> &[Slot] {
        match &self.state {
            PromiseState::Settled(outcome) => outcome.as_ref().as_ref().map_or(&[], |value| &value.slots),
            PromiseState::Pending(Pending { decider: Decider::Dormant(parcel), .. }) => {
                std::slice::from_ref(parcel)
            }
            PromiseState::Pending(_) => &[],
        }
    }
}

/// Each without what both begin and end with.
pub(crate) fn difference<'a>(old: &'a [Slot], new: &'a [Slot]) -> (&'a [Slot], &'a [Slot]) {
    let head = old.iter().zip(new).take_while(|(old, new)| old == new).count();
    let (old, new) = (&old[head..], &new[head..]);
    let tail = old.iter().rev().zip(new.iter().rev()).take_while(|(old, new)| old == new).count();
    (&old[..old.len() - tail], &new[..new.len() - tail])
}

impl VatStep<'_> {
    /// A vat's record or map entry has gone from holding `old` to holding `new`. The cost is that of the difference.
    pub(crate) fn exchange_holds(&mut self, vat: VatId, by: By, old: &[Slot], new: &[Slot]) {
        let (old, new) = difference(old, new);
        if old.len() <= self.limits.slice_rows {
            self.graph.hold_all(new, by);
            return self.graph.release_all(old, by);
        }
        self.graph.forget_keepers();
        self.graph.hold_all(new, by);
        // Each release may read a row from disk. These holds pass to objects that nothing holds, to be collected in turn.
        for slots in old.chunks(self.limits.slice_rows.div_ceil(4)) {
            let state = Message { body: Default::default(), slots: slots.into() };
            let local =
                Local { vat, class: 0, root: by == By::Root, has_maps: false, maps_hold: false, state };
            let id = self.new_object(Kind::Local(local));
            self.graph.defer(id.into());
        }
    }

    /// Looks at what was released. Past the step's allowance the rest is stored, to be looked at in later slices.
    pub(crate) fn collect_released(&mut self, allowance: &mut usize) {
        while let Some(slot) = self.graph.next_released() {
            if *allowance == 0 {
                self.graph.defer(slot);
            } else {
                *allowance -= 1;
                self.examine(slot);
            }
        }
    }

    /// A step's worth of what was stored to be looked at, if that is at hand.
    pub(crate) fn released_at_hand(&mut self) -> Vec<Slot> {
        let is_at_hand = self.is_at_hand(Source::Released, |step| {
            for slot in step.graph.first_deferred(step.limits.step_rows()) {
                step.graph.is_deferred(slot);
                step.graph.need(slot);
                if step.graph.holds(slot).is_some_and(|holds| holds.all == 0) {
                    step.need_to_dismantle(slot);
                }
            }
        });
        if is_at_hand { self.graph.first_deferred(self.limits.step_rows()) } else { Vec::new() }
    }

    fn examine(&mut self, slot: Slot) {
        let Some((Counts { holds, watched: is_watched, .. }, has_edges)) = self.graph.weigh(slot, self.vats)
        else {
            return;
        };
        if holds.all > 0 {
            if holds.rooted == 0 && has_edges && !self.graph.holds_only_rooted(slot) {
                self.graph.suspect(slot, self.clock.uptime_ms());
            }
            return;
        }
        let is_warm = matches!(slot, Slot::Promise(id) if self.graph.holds_only_warm(id.0));
        if !is_warm && !self.prefetch(|step| step.need_to_dismantle(slot)) {
            return self.graph.defer(slot);
        }
        match slot {
            Slot::Object(id) => self.collect_object(id, is_watched),
            // Its stored body moves, so it waits for a step with room.
            Slot::Promise(id)
                if self.graph.lends_to_keys(id) && self.is_step_full() && !self.graph.is_unlogged(id) =>
            {
                self.graph.defer(slot)
            }
            Slot::Promise(id) => self.collect_promise(id),
        }
    }

    fn collect_promise(&mut self, id: PromiseId) {
        self.graph.leave_body_to_keys(id, self.log);
        let (promise, was_unlogged) = self.graph.remove_promise(id);
        if let PromiseState::Settled(outcome) = &promise.state {
            let bytes = outcome_bytes(outcome);
            self.log.uncount_written(if was_unlogged { bytes } else { 0 });
            self.log.room.note_rows(0, bytes);
        }
        self.graph.release_all(promise.slots(), By::Node(id.into()));
        if let Some(relay) = promise.relay {
            self.mail.post(ToPairs::DropRelay(id, relay));
        }
    }

    fn collect_object(&mut self, id: ObjectId, is_watched: bool) {
        if is_watched && self.end_watches(id, None, self.limits.slice_rows) {
            // It is examined again in a later slice, until no watch is left.
            self.graph.defer(id.into());
            return;
        }
        let object = self.graph.remove_object(id);
        self.counters.objects_collected += 1;
        self.dismantle(id, object.kind);
    }
}

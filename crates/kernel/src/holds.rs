//! Counting holds, and collecting what has none.
//!
//! Every stored reference is one hold. A value in transit within a step holds nothing: whatever a step makes or
//! lets go of is only looked at when the step ends, so it may be picked up again before that.
//!
//! A count that wrapped would free a live object, so counts are checked whatever the build's profile.

use crate::{
    Kernel,
    schedule::ROW_NS,
    state::{Holds, Kind, Local, Message, Object, ObjectId, Promise, PromiseId, PromiseState, Slot, VatId},
    vats::Vats,
};

/// What kind of thing holds a reference.
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub(crate) enum By {
    /// Something that is never garbage: a vat's root, a URL, a waiting call, a handoff, a peer's question.
    Root,
    /// An object, a settled promise or an export, any of which may be on a garbage cycle.
    Node,
}

impl By {
    pub fn object(is_root: bool) -> Self {
        if is_root { Self::Root } else { Self::Node }
    }
}

impl Object {
    /// Whether it may hold anything, here or at its home, besides its vat's root, which is on no garbage cycle.
    pub(crate) fn has_edges(&self, vats: &Vats) -> bool {
        match &self.kind {
            Kind::Local(local) => {
                local.maps_hold
                    || local.state.slots.iter().any(|slot| *slot != vats[local.vat].row.root.into())
            }
            Kind::Import(import) => import.gone.is_none(),
            Kind::Resolver { .. } | Kind::Broken(_) => false,
        }
    }
}

impl Promise {
    /// What a settled promise holds.
    pub(crate) fn slots(&self) -> &[Slot] {
        match &self.state {
            PromiseState::Settled(outcome) => outcome.as_ref().as_ref().map_or(&[], |value| &value.slots),
            PromiseState::Pending(_) => &[],
        }
    }
}

impl Kernel {
    pub(crate) fn holds_mut(&mut self, slot: Slot) -> Option<&mut Holds> {
        match slot {
            Slot::Object(id) => self.db.objects.get_mut(&id).map(|object| &mut object.holds),
            Slot::Promise(id) => self.db.promises.get_mut(&id).map(|promise| &mut promise.holds),
        }
    }

    pub(crate) fn hold(&mut self, slot: impl Into<Slot>, by: By) {
        let slot = slot.into();
        self.cycles.touch(slot);
        let holds = self.holds_mut(slot).expect("only what exists is held");
        holds.all = holds.all.strict_add(1);
        holds.rooted += u32::from(by == By::Root);
        if by == By::Root && holds.suspect {
            self.acquit(slot);
        }
    }

    pub(crate) fn release(&mut self, slot: impl Into<Slot>, by: By) {
        let slot = slot.into();
        self.cycles.touch(slot);
        let holds = self.holds_mut(slot).expect("what is held exists");
        holds.all = holds.all.strict_sub(1);
        holds.rooted = holds.rooted.strict_sub(u32::from(by == By::Root));
        if holds.rooted == 0 {
            self.released.push(slot);
        }
    }

    pub(crate) fn hold_all(&mut self, slots: &[Slot], by: By) {
        slots.iter().for_each(|slot| self.hold(*slot, by));
    }

    pub(crate) fn release_all(&mut self, slots: &[Slot], by: By) {
        slots.iter().for_each(|slot| self.release(*slot, by));
    }

    /// A vat's record or map entry has gone from holding `old` to holding `new`. The cost is that of the difference.
    pub(crate) fn exchange_holds(&mut self, vat: VatId, is_root: bool, old: &[Slot], new: &[Slot]) {
        let head = old.iter().zip(new).take_while(|(old, new)| old == new).count();
        let (old, new) = (&old[head..], &new[head..]);
        let tail = old.iter().rev().zip(new.iter().rev()).take_while(|(old, new)| old == new).count();
        let (old, new) = (&old[..old.len() - tail], &new[..new.len() - tail]);
        self.hold_all(new, By::object(is_root));
        if old.len() <= self.limits.slice_rows {
            return self.release_all(old, By::object(is_root));
        }
        // Each release may read a row from disk. These holds pass to objects that nothing holds, to be collected in turn.
        for slots in old.chunks(self.limits.slice_rows.div_ceil(4)) {
            let state = Message { body: Default::default(), slots: slots.into() };
            let local = Local { vat, class: 0, root: is_root, has_maps: false, maps_hold: false, state };
            let id = self.new_object(Kind::Local(local));
            self.released.pop();
            self.db.released.create(id.into(), ());
            self.scheduler.spend_rows(2);
        }
    }

    /// Looks at what was released. Past the step's allowance the rest is stored, to be looked at in later slices.
    pub(crate) fn collect_released(&mut self, allowance: &mut usize) {
        while let Some(slot) = self.released.pop() {
            if *allowance == 0 {
                self.db.released.put(slot, ());
            } else {
                *allowance -= 1;
                self.examine(slot);
            }
            self.scheduler.spent_ns += 100;
        }
    }

    pub(crate) fn collect_stored(&mut self) -> bool {
        let slots = self.db.released.keys(&Slot::FIRST, self.step_rows(), |_| true);
        let until_ns = self.scheduler.spent_ns + self.step_rows() as u64 * ROW_NS;
        for slot in &slots {
            self.db.released.remove(slot);
            self.released.push(*slot);
            self.scheduler.spend_rows(1);
            self.finish_step();
            if self.scheduler.spent_ns > until_ns {
                break;
            }
        }
        !slots.is_empty()
    }

    fn examine(&mut self, slot: Slot) {
        let found = match slot {
            Slot::Object(id) => self
                .db
                .objects
                .get(&id)
                .map(|object| (object.holds, object.has_edges(&self.vats), object.watched)),
            Slot::Promise(id) => (self.db.promises.get(&id))
                .filter(|promise| matches!(promise.state, PromiseState::Settled(_)))
                .map(|promise| (promise.holds, !promise.slots().is_empty(), false)),
        };
        let Some((holds, has_edges, is_watched)) = found else { return };
        if holds.all > 0 {
            if holds.rooted == 0 && has_edges && !holds.suspect {
                self.suspect(slot);
            }
            return;
        }
        self.cycles.touch(slot);
        if holds.suspect {
            self.acquit(slot);
        }
        match slot {
            Slot::Object(id) => self.collect_object(id, is_watched),
            Slot::Promise(id) => self.collect_promise(id),
        }
    }

    fn collect_promise(&mut self, id: PromiseId) {
        let promise = self.db.promises.remove(&id).expect("it was just examined");
        self.release_all(promise.slots(), By::Node);
        self.forget_relay(promise.relay);
    }

    fn collect_object(&mut self, id: ObjectId, is_watched: bool) {
        if is_watched && self.end_watches(id, None, self.limits.slice_rows) {
            // It is examined again in a later slice, until no watch is left.
            self.db.released.put(id.into(), ());
            return;
        }
        let object = self.db.objects.remove(&id).expect("it was just examined");
        self.counters.objects_collected += 1;
        self.scheduler.spend_rows(2);
        self.dismantle(id, object.kind);
    }
}

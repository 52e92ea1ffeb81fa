//! Making, breaking and dismantling objects.
//!
//! An object that breaks keeps its ID and its name for as long as anything holds it.

use vatkeep_abi::{Code, Effect, Rejection};

use super::{VatPart, VatStep};
use crate::{
    graph::By,
    mail::ToPairs,
    state::{Decider, Kind, Object, ObjectId, Scope, Task, Work, first_map_key, key_slot},
};

impl VatStep<'_> {
    /// It is collected at the end of the step unless something holds it by then.
    pub(crate) fn create_object(&mut self, id: ObjectId, kind: Kind) {
        self.graph.create_object(id, Object::new(self.secrets.branch(), kind));
    }

    pub(crate) fn new_object(&mut self, kind: Kind) -> ObjectId {
        let id = ObjectId(self.ids.draw());
        self.create_object(id, kind);
        id
    }

    /// Empties one of our own objects, and tells those who hold or watch it.
    pub(crate) fn break_object(&mut self, id: ObjectId, code: Code) {
        self.empty_object(id, code);
        self.mail.post(ToPairs::Gone(id, code));
        self.fire_watches(id, code);
    }

    pub(crate) fn empty_object(&mut self, id: ObjectId, code: Code) {
        let kind = std::mem::replace(&mut self.graph.object_mut(id).kind, Kind::Broken(code));
        self.dismantle(id, kind);
    }

    /// Lets go of everything that an object held.
    pub(crate) fn dismantle(&mut self, id: ObjectId, kind: Kind) {
        match kind {
            Kind::Local(local) => {
                // Its maps may be left to a job.
                if local.maps_hold {
                    self.graph.forget_keepers();
                }
                self.exchange_holds(local.vat, By::object(id, local.root), &local.state.slots, &[]);
                if local.has_maps && self.clear_maps(id, local.root, 8) {
                    self.add_job(Work::Maps { owner: id, rooted: local.root });
                }
            }
            Kind::Import(import) => self.mail.post(ToPairs::DropImport(id, import)),
            Kind::Resolver { vat, promise } => {
                if matches!(self.graph.decider(promise), Some(Decider::Open { .. })) {
                    let (code, text) = match self.vats[vat].row.terminated {
                        true => (Code::VatTerminated, "the vat that left the promise open was terminated"),
                        false => (Code::Abandoned, "the promise's resolver was dropped"),
                    };
                    let error = self
                        .due_rejection(promise)
                        .unwrap_or_else(|| Rejection::new(code, Effect::Ran, text));
                    self.reject(promise, error);
                }
            }
            Kind::Granted(_) => {}
            Kind::Parcel(promise) => self.graph.release(promise, By::Node(id.into())),
            Kind::Broken(_) => self.mail.post(ToPairs::DropStray(id)),
        }
    }

    /// Deletes up to `limit` of an owner's map entries, or fewer that hold much. Returns whether there may be more.
    pub(crate) fn clear_maps(&mut self, owner: ObjectId, rooted: bool, limit: usize) -> bool {
        let mut keys = Vec::new();
        self.db.maps.scan_within(Scope::Owner, &first_map_key(owner), |key, _| {
            keys.push(key.clone());
            keys.len() < limit
        });
        let mut holds = 0;
        for key in &keys {
            if holds > self.limits.slice_rows {
                return true;
            }
            let value = self.db.maps.remove(key).expect("it was just listed");
            holds += value.slots.len();
            self.graph.release_all(&value.slots, By::object(owner, rooted));
            self.graph.release_all(key_slot(key).as_slice(), By::object(owner, rooted));
        }
        keys.len() == limit
    }

    pub(crate) fn watch(&mut self, target: ObjectId, watcher: ObjectId) {
        if let Some(code) = self.breakage(target) {
            self.tell_watcher(watcher, target, code);
        } else if self.db.watches.put((target, watcher), ()).is_none() {
            self.graph.change_counts(target.into(), |counts| counts.watched = true);
            self.graph.hold(watcher, By::Root);
        }
    }

    pub(crate) fn fire_watches(&mut self, target: ObjectId, code: Code) {
        if self.graph.counts(target.into()).is_some_and(|counts| counts.watched) {
            self.graph.change_counts(target.into(), |counts| counts.watched = false);
            if self.is_step_full() || self.end_watches(target, Some(code), self.limits.slice_rows) {
                self.graph.hold(target, By::Root);
                self.add_job(Work::Watchers(target, code));
            }
        }
    }

    /// Ends up to `limit` watches on `target`, telling the watchers if it broke. Returns whether there may be more.
    pub(crate) fn end_watches(&mut self, target: ObjectId, code: Option<Code>, limit: usize) -> bool {
        let keys = self.db.watches.keys(&(target, ObjectId(0)), limit, |key| key.0 == target);
        for key @ (_, watcher) in &keys {
            self.db.watches.remove(key);
            if let Some(code) = code {
                self.tell_watcher(*watcher, target, code);
            }
            self.graph.release(*watcher, By::Root);
        }
        keys.len() == limit
    }

    fn tell_watcher(&mut self, watcher: ObjectId, target: ObjectId, code: Code) {
        if let Kind::Local(local) = &self.graph.object(watcher).kind {
            let vat = local.vat;
            self.enqueue(vat, Task::Broken { watcher, target, code });
        }
    }
}

/// A slice of the objects that vats watch.
#[derive(Default)]
pub(crate) struct Watched {
    pub targets: Vec<ObjectId>,
    pub has_more: bool,
}

impl VatPart {
    pub fn watched_from(&mut self, from: ObjectId, limit: usize) -> Watched {
        let mut targets = Vec::new();
        let next =
            self.db.watches.slice(&(from, ObjectId(0)), limit, |(target, _), ()| targets.push(*target));
        targets.dedup();
        Watched { targets, has_more: next.is_some() }
    }
}

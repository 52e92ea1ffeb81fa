//! The graph's methods under the kernel's name, for the modules that do not yet call it directly.

use std::rc::Rc;

use super::By;
use crate::{
    Kernel,
    state::{Decider, Object, ObjectId, Outcome, Pending, PromiseId, Slot},
};

impl Kernel {
    pub(crate) fn object(&mut self, id: ObjectId) -> &Object {
        self.graph.send(id)
    }

    pub(crate) fn pending(&mut self, id: PromiseId) -> Option<&Pending> {
        self.graph.pending(id)
    }

    pub(crate) fn decider(&mut self, id: PromiseId) -> Option<&Decider> {
        self.graph.decider(id)
    }

    pub(crate) fn outcome(&mut self, id: PromiseId) -> Option<&Rc<Outcome>> {
        self.graph.outcome(id)
    }

    pub(crate) fn hold(&mut self, slot: impl Into<Slot>, by: By) {
        self.graph.hold(slot, by);
    }

    pub(crate) fn release(&mut self, slot: impl Into<Slot>, by: By) {
        self.graph.release(slot, by);
    }
}

impl super::Graph {
    pub fn barrier(&self) -> super::Barrier {
        self.barrier.clone()
    }
}

impl crate::cycles::Cycles {
    pub fn touch(&self, slot: Slot) {
        self.barrier.touch(slot);
    }
}

//! Carrying out what a step has set off, or leaving that to later steps.
//!
//! One small crank can settle any number of promises, each of which copies a value, moves a queue of calls or wakes a
//! large saved call. A step does such things only until it is full. The rest are stored in order, and take turns like
//! any other work. Until then each promise is simply still pending, and takes calls behind those that it has.

use crate::{
    Kernel,
    graph::By,
    schedule::Source,
    state::{Consequence, Decider, Pending, Slot, outcome_bytes},
};

impl Consequence {
    /// What it holds while it is stored. A pending promise stays without that.
    pub(crate) fn each_slot(&self, mut visit: impl FnMut(Slot)) {
        match self {
            Self::Settle(_, outcome) => {
                outcome.iter().flat_map(|value| &value.slots).copied().for_each(visit)
            }
            Self::Tell(id) => visit((*id).into()),
            Self::Follow(_) | Self::Forward(_) | Self::Sequels(_) => {}
        }
    }
}

impl Kernel {
    pub(crate) fn carry_out_consequences(&mut self) {
        while let Some(consequence) = self.consequences.pop_front() {
            if self.is_step_full() { self.put_off(consequence) } else { self.carry_out(consequence) }
        }
    }

    /// Leaves it to a later step, even after a restart.
    pub(crate) fn put_off(&mut self, consequence: Consequence) {
        consequence.each_slot(|slot| self.graph.hold(slot, By::Root));
        if let Consequence::Settle(id, outcome) = &consequence {
            // No one else may decide it meanwhile.
            self.set_decider(*id, Decider::Queued);
            self.log.count_written(outcome_bytes(outcome));
        }
        let place = self.next_id();
        self.db.consequences.create_new(place, consequence);
    }

    /// Carries out a step's worth of the stored ones. Returns false if none is at hand.
    pub(crate) fn carry_out_stored(&mut self) -> bool {
        let mut places = Vec::new();
        let is_at_hand = self.is_at_hand(Source::Consequences, |kernel| {
            places = kernel.db.consequences.keys(&0, kernel.step_rows(), |_| true);
            for place in &places {
                kernel.db.consequences.get(place).cloned().inspect(|it| kernel.need_consequence(it));
            }
        });
        for place in places.iter().filter(|_| is_at_hand) {
            let consequence = self.db.consequences.remove(place).expect("it was just listed");
            consequence.each_slot(|slot| self.graph.release(slot, By::Root));
            self.carry_out(consequence);
            if self.is_step_full() {
                break;
            }
        }
        is_at_hand && !places.is_empty()
    }

    fn carry_out(&mut self, consequence: Consequence) {
        match consequence {
            Consequence::Settle(id, outcome) => self.settle_now(id, outcome),
            Consequence::Follow(id) => {
                if let Some(outcome) = self.outcome_of_leader(id) {
                    self.settle_now(id, outcome);
                }
            }
            Consequence::Forward(id) => {
                if let Some(pending @ Pending { decider: Decider::Peer { .. } | Decider::Follows(_), .. }) =
                    self.graph.pending_mut(id)
                {
                    pending.queued_bytes = 0;
                    let queued = std::mem::take(&mut pending.queued_calls);
                    self.forward_queue(id, queued);
                }
            }
            Consequence::Tell(id) => {
                if self.notify_more(id) {
                    self.put_off(consequence);
                }
            }
            Consequence::Sequels(pair) => {
                if self.send_stored_sequels(pair) {
                    self.put_off(consequence);
                }
            }
        }
    }
}

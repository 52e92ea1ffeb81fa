//! Carrying out what a step has set off, or leaving that to later steps.
//!
//! One small crank can settle any number of promises, each of which copies a value, moves a queue of calls or wakes a
//! large saved call. A step does such things only until it is full. The rest are stored in order, and nothing
//! overtakes them: what the crank did afterwards is stored behind them, and the scheduler takes no other step until they
//! are done.

use vatkeep_abi::Code;

use super::VatStep;
use crate::{
    graph::By,
    mail::ToPairs,
    state::{Call, Consequence, Decider, Pending, Slot, outcome_bytes, promise_in},
};

impl Consequence {
    /// What it holds while it is stored. A pending promise stays without that.
    pub(crate) fn each_slot(&self, mut visit: impl FnMut(Slot)) {
        match self {
            Self::Settle(_, outcome) => {
                outcome.iter().flat_map(|value| &value.slots).copied().for_each(visit)
            }
            Self::Tell(id) | Self::Move(id, _) | Self::Rouse(id) => visit((*id).into()),
            Self::Send { target, call, .. } => {
                call.args.slots.iter().chain([target]).copied().for_each(visit)
            }
            Self::Revoke(id) => visit((*id).into()),
            Self::Follow(_) | Self::Forward(_) | Self::Sequels => {}
        }
    }
}

impl VatStep<'_> {
    /// Goes on until there are none, or there is urgent mail.
    pub(crate) fn carry_out_consequences(&mut self) {
        while !self.mail.is_urgent()
            && let Some(consequence) = self.agenda.consequences.pop_front()
        {
            self.carry_out_or_put_off(consequence);
        }
    }

    /// A crank has resolved a promise, and none of its later acts may overtake what follows from that.
    pub(crate) fn settle_followers(&mut self) {
        while let Some(consequence) = self.agenda.consequences.pop_front() {
            self.carry_out_or_put_off(consequence);
        }
    }

    fn carry_out_or_put_off(&mut self, consequence: Consequence) {
        if self.has_put_off() || self.is_step_full() {
            self.put_off(consequence)
        } else {
            self.carry_out(consequence)
        }
    }

    #[inline]
    pub(crate) fn has_put_off(&self) -> bool {
        !self.db.consequences.is_empty()
    }

    /// Whether the rest of a loop over calls or listeners must be put off. It cannot stop for urgent mail in any other way.
    #[inline]
    pub(super) fn is_step_full(&self) -> bool {
        self.log.is_step_full_with(self.mail.bytes()) || self.mail.is_urgent()
    }

    /// For what a crank did. Even a full step has room for what the crank was charged for.
    pub(crate) fn carry_out_in_turn(&mut self, act: Consequence) {
        let must_wait = self.has_put_off() || self.is_step_full() && self.moves_stored_values(&act);
        if must_wait && !self.only_answers_a_client(&act) { self.put_off(act) } else { self.carry_out(act) }
    }

    /// No vat or peer can tell that such an act came early, and the client's next call waits like any step.
    fn only_answers_a_client(&mut self, act: &Consequence) -> bool {
        let Consequence::Settle(id, outcome) = act else { return false };
        self.clients.awaits(*id)
            && promise_in(outcome).is_none()
            && matches!(
                self.graph.pending(*id),
                Some(Pending { listener: None, more_listeners: 0, queued_calls: 0, .. })
            )
    }

    fn moves_stored_values(&mut self, act: &Consequence) -> bool {
        let Consequence::Settle(id, outcome) = act else { return false };
        promise_in(outcome).is_some() || self.graph.pending(*id).is_some_and(|it| it.queued_calls > 0)
    }

    /// Leaves it to a later step, even after a restart.
    pub(crate) fn put_off(&mut self, consequence: Consequence) {
        self.store(consequence, None);
    }

    /// With no place, it goes behind all the others.
    fn store(&mut self, consequence: Consequence, place: Option<u64>) {
        consequence.each_slot(|slot| self.graph.hold(slot, By::Root));
        match &consequence {
            Consequence::Settle(id, outcome) => {
                // No one else may decide it meanwhile.
                self.set_decider(*id, Decider::Queued);
                self.log.count_written(outcome_bytes(outcome));
            }
            Consequence::Send { call, .. } => self.log.count_written(call.args.size_bytes()),
            // Moving a promise's calls and telling its listeners are the rest of settling it, so they go ahead of what was waiting for that.
            Consequence::Move(..) | Consequence::Tell(_)
                if let Some(place) = self.agenda.vacant_place.take() =>
            {
                return self.db.consequences.create(place, consequence);
            }
            _ => {}
        }
        match place {
            Some(place) => self.db.consequences.create(place, consequence),
            None => self.db.consequences.create_new(self.ids.draw(), consequence),
        }
    }

    /// A probe for a step's worth of the stored ones. Returns their places, and whether one ends the sequels.
    pub(crate) fn need_stored(&mut self) -> (Vec<u64>, bool) {
        let mut ends_sequels = false;
        let mut places = self.db.consequences.keys(&0, self.limits.step_rows(), |_| true);
        // A queue may take many steps to move, and what is behind it is not probed before each.
        let moving = places.iter().position(|place| {
            let consequence = self.db.consequences.get(place).cloned();
            ends_sequels |= matches!(consequence, Some(Consequence::Sequels));
            matches!(consequence.inspect(|it| self.need_consequence(it)), Some(Consequence::Move(..)))
        });
        moving.inspect(|last| places.truncate(last + 1));
        (places, ends_sequels)
    }

    /// It must be the first. Returns whether it is finished, with all that it has set off.
    pub(crate) fn carry_out_stored(&mut self, place: u64) -> bool {
        let consequence = self.db.consequences.remove(&place).expect("it was just listed");
        consequence.each_slot(|slot| self.graph.release(slot, By::Root));
        self.agenda.vacant_place = Some(place);
        if let Consequence::Send { target, call, .. } = &consequence
            && let Some(error) = self.doubt_waiting_call(place, *target, call)
        {
            self.fail(call.reply, &call.method, error);
        } else {
            self.carry_out(consequence);
        }
        let is_vacant = self.agenda.vacant_place.take().is_some();
        // These are part of it, so they go ahead of what waits for it. Their promises drew lower IDs, which leaves room.
        let count = self.agenda.consequences.len() as u64;
        let first = (place + u64::from(is_vacant)).checked_sub(count);
        for nth in 0..count {
            let consequence = self.agenda.consequences.pop_front().expect("it was just counted");
            self.store(consequence, first.map(|first| first + nth));
        }
        is_vacant && count == 0
    }

    fn carry_out(&mut self, consequence: Consequence) {
        match consequence {
            Consequence::Settle(id, outcome) => match promise_in(&outcome) {
                Some(leader) => self.follow(id, leader),
                None => self.settle_now(id, outcome),
            },
            Consequence::Send { target, call, expiry, sender } => {
                self.route(target, Call { sender, ..call }, expiry)
            }
            Consequence::Revoke(id) => {
                // An operator may have terminated its vat meanwhile.
                if self.breakage(id).is_none() {
                    self.break_object(id, Code::Revoked);
                }
            }
            Consequence::Rouse(id) => self.rouse(id),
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
                    self.forward_queue(id, 0..queued, usize::MAX);
                }
            }
            Consequence::Move(id, places) => {
                if self.forward_queue(id, places, self.limits.step_rows()) && self.graph.pending(id).is_none()
                {
                    self.put_off(Consequence::Tell(id));
                }
            }
            Consequence::Tell(id) => {
                if self.notify_more(id) {
                    self.put_off(consequence);
                }
            }
            Consequence::Sequels => self.mail.post(ToPairs::EndSequels),
        }
    }
}

//! Calls that only read, and have no key, store nothing.
//!
//! Such a call's result is given a number but no row until the call turns out to need one. If its first crank changes
//! nothing and returns no reference, or is rolled back, it never does. The reply still passes the gate, so it waits for
//! whatever it may have read to be durable, and with copies for a round that shows that this one still leads.

use std::sync::Arc;

use super::VatStep;
use crate::{
    graph::Way,
    mail::ToClients,
    state::{Call, Consequence, Decider, Message, Outcome, PromiseId, Report},
};

impl VatStep<'_> {
    /// Takes in a call with no key, whose `result` has no row yet.
    pub(super) fn admit_keyless(&mut self, result: PromiseId, way: Way, call: Call) {
        self.agenda.unstored_result = Some(result);
        // In a round, a read would be all that its batch had to log.
        let gathering = self.vats.round.least_ns.take_if(|_| !self.log.has_changes());
        if !self.policy().runs_at_once(way) {
            self.store_result();
        }
        self.admit_for_client(way, call);
        self.vats.round.least_ns = self.vats.round.least_ns.or(gathering);
        let has_failed = |last: &mut Consequence| matches!(last, Consequence::Settle(id, _) if *id == result);
        if self.agenda.unstored_result.is_some()
            && let Some(Consequence::Settle(_, outcome)) = self.agenda.consequences.pop_back_if(has_failed)
        {
            self.agenda.unstored_result = None;
            self.answer_unstored(result, outcome);
        }
        self.store_result();
    }

    /// A crank that changed nothing has returned `value`. Returns whether that has ended a call with nothing stored.
    pub(crate) fn answer_read(&mut self, value: &mut Message) -> bool {
        let Some(result) = self.agenda.unstored_result.take_if(|_| value.slots.is_empty()) else {
            return false;
        };
        self.answer_unstored(result, Arc::new(Ok(std::mem::take(value))));
        true
    }

    /// The call that is being taken in is more than a read.
    pub(crate) fn store_result(&mut self) {
        if let Some(result) = self.agenda.unstored_result.take() {
            self.create_promise(result, Decider::Queued, Some(Report::of_client(None)));
        }
    }

    fn answer_unstored(&mut self, result: PromiseId, outcome: Arc<Outcome>) {
        let since_s = self.clock.uptime_s();
        self.mail.clients.push_back(ToClients { promise: result, key: None, since_s, owner: None, outcome });
    }
}

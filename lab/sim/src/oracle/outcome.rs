//! Whether an outcome that someone saw is one that the model can explain, and whether anything is still owed.

use vatkeep_abi::{Code, Effect, Until};

use super::{
    Oracle,
    journal::{ALL_SEEING, Fact},
    model::*,
};

impl Oracle {
    /// The decisions of a promise that `observer` may know of.
    fn decisions(&self, id: Id, observer: Option<usize>) -> impl Iterator<Item = Decision> {
        let promise = self.promise(id);
        let current = promise.decision.filter(|&(stamp, _)| self.is_visible(stamp, observer));
        current.map(|(_, decision)| decision).into_iter().chain(promise.lost_decisions.iter().copied())
    }

    /// A promise and all that it follows.
    fn chain(&self, id: Id, observer: Option<usize>) -> smallvec::SmallVec<[Id; 4]> {
        let mut chain = smallvec::smallvec![id];
        let mut next = 0;
        while let Some(&link) = chain.get(next) {
            next += 1;
            for decision in self.decisions(link, observer) {
                match decision {
                    Decision::Follows(other) if !chain.contains(&other) => chain.push(other),
                    _ => {}
                }
            }
        }
        chain
    }

    pub(super) fn may_end(&self, id: Id, observer: Option<usize>, is: impl Fn(Decision) -> bool) -> bool {
        self.chain(id, observer).into_iter().any(|link| self.decisions(link, observer).any(&is))
    }

    /// The object that a promise was fulfilled with, unless there is none or an old disk has made it two.
    pub fn object_of(&self, id: Id, observer: Option<usize>) -> Option<Id> {
        let chain = self.chain(id, observer);
        let mut objects =
            chain.iter().flat_map(|&link| self.decisions(link, observer)).filter_map(|decision| {
                if let Decision::Object(object) = decision { Some(object) } else { None }
            });
        objects.next().filter(|_| objects.next().is_none())
    }

    /// A vat in the kernel `observer`, or with `None` a client, has seen how a promise or a one-way send ended.
    pub fn observe(&mut self, observer: Option<usize>, id: Id, seen: Seen) {
        let explained = match seen {
            Seen::Value(version) => self.may_end(id, observer, |end| end == Decision::Value(version)),
            Seen::Object => self.may_end(id, observer, |end| matches!(end, Decision::Object(_))),
            Seen::Rejected(code, effect) => {
                self.check_mark(id, code, effect);
                self.may_be_rejected(id, observer, code)
            }
        };
        let promise = self.promise(id);
        assert!(
            explained,
            "outcomes: {id:?} was seen as {seen:?}, which nothing durable explains: {promise:?}"
        );

        let outlived_key = matches!(&promise.origin, Origin::Call(call) if call.outlived_key);
        if let Some(other) = promise.sightings().find(|other| *other != seen && !self.is_loss(*other)) {
            assert!(
                self.may_meet_lost_state(id) || outlived_key || self.is_loss(seen),
                "one outcome: {id:?} was seen as {other:?}, then as {seen:?}"
            );
        }
        let one_way = matches!(&promise.origin, Origin::Call(call) if call.one_way);
        assert!(
            !one_way || promise.seen.is_empty() || self.predates_rollback(id),
            "exactly once: the failure of {id:?} was reported twice"
        );
        let sightings = &mut self.promise_mut(id).seen;
        match sightings.iter_mut().find(|(other, _)| *other == seen) {
            Some((_, count)) => *count += 1,
            None => sightings.push((seen, 1)),
        }
        if let Some(kernel) = observer {
            self.note(kernel, Fact::Seen(id, seen));
        }
    }

    pub(super) fn is_loss(&self, seen: Seen) -> bool {
        matches!(seen, Seen::Rejected(Code::PeerRestarted { state_lost: true } | Code::PeerRetired, _))
    }

    fn check_mark(&self, id: Id, code: Code, effect: Effect) {
        let Origin::Call(call) = &self.promise(id).origin else { return };
        let ran = call.delivery.is_some_and(|delivery| delivery.committed);
        let right = match effect {
            // An old disk takes a client's retry for a first try. Only the client knows better.
            Effect::DidNotRun if self.is_loss(Seen::Rejected(code, effect)) && call.sender.is_some() => !ran,
            // An old disk forgets what it forwarded or ran, and rightly refuses a call that reaches it again.
            Effect::DidNotRun => !ran || self.may_run_twice(id) || self.ran_on_old_disk(id, call, code),
            Effect::Ran => ran || call.ran_in_lost_history,
            Effect::InDoubt => {
                self.may_lead_to_lost_state(id, Id(u32::MAX))
                    || self.severance.may_cross_a_retirement(id)
                    || self
                        .chain(id, ALL_SEEING)
                        .into_iter()
                        .any(|link| self.led_to_a_forged_loss(link, code))
            }
        };
        assert!(right, "marks: {id:?} was rejected as {code:?} ({effect}), but the truth is {call:?}");
    }

    /// A kernel that has yet to hear of a loss still sends to what was lost, and a promise shares the doubt of one that it
    /// follows. Only promises made `before` are asked about as targets, so that a ring of them ends.
    pub(super) fn may_lead_to_lost_state(&self, id: Id, before: Id) -> bool {
        let is_old = |end| matches!(end, Decision::Object(id) if self.may_meet_lost_state(id));
        let is_sent_there = |link: Id| {
            let Origin::Call(call) = &self.promise(link).origin else { return false };
            match call.target {
                Label { id, kind: Kind::Object, .. } => self.may_meet_lost_state(id),
                Label { id, .. } => {
                    self.may_end(id, ALL_SEEING, is_old) || id < before && self.may_lead_to_lost_state(id, id)
                }
            }
        };
        self.chain(id, ALL_SEEING)
            .into_iter()
            .any(|link| self.may_meet_lost_state(link) || is_sent_there(link))
    }

    /// A forged name of an earlier incarnation looks just like one that was lost.
    fn led_to_a_forged_loss(&self, id: Id, code: Code) -> bool {
        let Origin::Call(call) = &self.promise(id).origin else { return false };
        let is_forged = |end| matches!(end, Decision::Object(id) if self.object(id).vat.kernel == usize::MAX);
        code == Code::PeerRestarted { state_lost: true }
            && match (call.target.kind, call.sent) {
                (Kind::Promise, _) => self.may_end(call.target.id, ALL_SEEING, is_forged),
                // Only if it waited through a restart, before which a lost history may have sent it.
                (Kind::Object, Sent::At(sent)) => {
                    is_forged(Decision::Object(call.target.id))
                        && sent.index < self.kernels[sent.kernel].facts_at_boot
                }
                _ => false,
            }
    }

    /// An old disk may still queue a call that the lost history rejected, by its program, by ending its vat, or for want of room.
    fn ran_on_old_disk(&self, id: Id, call: &Call, code: Code) -> bool {
        let vat_came_back = code == Code::VatTerminated
            && call.delivery.is_some_and(|delivery| self.ran_in_revived_vat(delivery));
        let was_declined = code == Code::QueueFull && matches!(call.declined, Some(Declined::InLostHistory));
        self.predates_rollback(id)
            && (vat_came_back || was_declined || !self.promise(id).lost_decisions.is_empty())
    }

    pub(super) fn may_be_rejected(&self, id: Id, observer: Option<usize>, code: Code) -> bool {
        self.chain(id, observer).into_iter().any(|link| self.may_reject(link, observer, code))
    }

    /// Whether this promise itself, rather than one that it follows, may have been rejected with `code`.
    fn may_reject(&self, id: Id, observer: Option<usize>, code: Code) -> bool {
        let refused = code.is_backpressure() && self.may_refuse(id);
        let thrown = |decision| decision == Decision::Rejected(if refused { Code::Threw } else { code });
        let promise = self.promise(id);
        match code {
            _ if self.decisions(id, observer).any(thrown) => return true,
            Code::PeerRestarted { state_lost: true } if self.may_meet_lost_state(id) => return true,
            Code::PeerRetired if self.severance.may_cross_a_retirement(id) => return true,
            Code::Cycle => return self.may_deadlock(id, &mut vec![]),
            _ => {}
        }
        // A vat's termination also settles what it had left following another promise.
        let undecided = promise.decision.is_none() || self.predates_rollback(id);
        let following = matches!(promise.decision, Some((_, Decision::Follows(_))));
        match &promise.origin {
            Origin::Open { .. } => {
                (undecided || following && code == Code::VatTerminated) && self.may_lapse(id, code)
            }
            Origin::Call(call) => {
                let suspended_in =
                    |delivery: Delivered| self.doomed.contains(&self.object(delivery.object).vat);
                let terminated = code == Code::VatTerminated && call.delivery.is_some_and(suspended_in);
                let undelivered =
                    self.may_be_delivered(id) || self.predates_rollback(id) || call.outlived_key;
                let is_retry = promise
                    .decision
                    .zip(call.delivery)
                    .is_some_and(|((decided, _), delivery)| decided.index < delivery.stamp.index);
                (undecided || following || is_retry) && terminated
                    || undelivered && (self.may_turn_away(id, observer, code) || self.may_miss(call, code))
            }
        }
    }

    /// Whether the kernel may end a promise that a program left open, with `code`.
    pub(super) fn may_lapse(&self, id: Id, code: Code) -> bool {
        let Origin::Open { vat, deadline, opened_us, boot } = self.promise(id).origin else { return false };
        let kernel = &self.kernels[vat.kernel];
        match (code, deadline) {
            (Code::Overdue, Some(due)) => self.has_come(vat.kernel, due),
            (Code::Overdue, None) => self.now_us + 1000 >= opened_us + self.open_promise_ms * 1000,
            (Code::PeerRestarted { state_lost: false }, None) => kernel.boots > boot,
            (Code::VatTerminated, _) => self.doomed.contains(&vat),
            // It is checked if the resolver turns up again, and at the end each vat uses all that it can still reach.
            (Code::Abandoned, _) => true,
            _ => false,
        }
    }

    /// Whether a call may fail to reach its target, with `code`.
    fn may_miss(&self, call: &Call, code: Code) -> bool {
        let target = call.target.id;
        if call.target.kind == Kind::Object {
            return self.may_break(target, call.sender.map(|vat| vat.kernel), code);
        }
        match code {
            Code::BadTarget => {
                let fulfilled = self.object_of(target, None).is_some();
                let cut_short = |&link: &Id| self.may_reject(link, None, Code::VatTerminated);
                !fulfilled
                    || self.chain(target, None).iter().any(|&link| self.may_be_cut_off(link))
                    || self.may_deadlock(target, &mut vec![])
                    || self.chain(target, None).iter().any(cut_short)
            }
            Code::Cycle => false,
            // It followed its target to an incarnation that has ended, or that never was.
            Code::NoSuchObject | Code::PeerRestarted { state_lost: true } | Code::PeerRetired
                if self
                    .chain(target, ALL_SEEING)
                    .iter()
                    .any(|&link| self.may_reject(link, ALL_SEEING, code)) =>
            {
                true
            }
            _ => self.may_end(
                target,
                ALL_SEEING,
                |end| matches!(end, Decision::Object(object) if self.may_break(object, None, code)),
            ),
        }
    }

    /// Whether a reference to this object may be broken with `code`: in the kernel `holder`, or with `None` in any.
    pub fn may_break(&self, id: Id, holder: Option<usize>, code: Code) -> bool {
        let object = self.object(id);
        match code {
            Code::Revoked => object.revoked || self.predates_rollback(id),
            Code::VatTerminated => self.doomed.contains(&object.vat),
            Code::PeerRetired => {
                self.severance.may_be_retired(id, self.home(id), holder)
                    || self.severance.may_have_lost_its_giver(id, self.home(id), holder)
            }
            Code::PeerRestarted { state_lost: true } => {
                object.revoked || self.doomed.contains(&object.vat) || self.may_meet_lost_state(id)
            }
            Code::NoSuchObject
                if self.granted.contains(&id)
                    && (self.doomed.contains(&object.vat) || self.may_meet_lost_state(id)) =>
            {
                true
            }
            Code::NoSuchObject if self.missing_grants.contains(&id) => true,
            // Its handoff may have lost its pin.
            Code::NoSuchObject => self.may_be_broken(id),
            _ => false,
        }
    }

    /// Whether the promise has ever waited, with no timer to end the wait, on a loop of promises.
    fn may_deadlock(&self, id: Id, path: &mut Vec<Id>) -> bool {
        if path.contains(&id) {
            return true;
        }
        path.push(id);
        let promise = self.promise(id);
        let decisions = promise.decision.iter().map(|(_, decision)| decision).chain(&promise.lost_decisions);
        let mut stuck = |other: &Id| self.may_deadlock(*other, path);
        let mut found =
            decisions.into_iter().any(|end| matches!(end, Decision::Follows(other) if stuck(other)));
        if let Origin::Call(call) = &promise.origin {
            found = found || call.target.kind == Kind::Promise && stuck(&call.target.id);
            let mut waits = call.waits.iter().map(|&wait| &self.waits[wait as usize]);
            found = found
                || waits.any(|wait| match wait.until {
                    _ if wait.deadline.is_some() || wait.promises.is_empty() => false,
                    Until::All | Until::AllOrRejection => wait.promises.iter().any(&mut stuck),
                    Until::First => wait.promises.iter().all(&mut stuck),
                });
        }
        path.pop();
        found
    }

    /// Whether the call may have been in the store of a kernel that has since lost state, or on a retired link.
    fn may_be_lost(&self, id: Id, call: &Call) -> bool {
        let has_lost = |vat: Vat| self.kernels.get(vat.kernel).is_none_or(|kernel| kernel.has_lost_state);
        self.severance.may_cross_a_retirement(id)
            || self.severance.may_meet_an_outcast(id)
            || self.may_meet_lost_state(id)
                && (call.target.kind == Kind::Promise
                    || call.sender.is_some_and(has_lost)
                    || has_lost(self.object(call.target.id).vat))
    }

    /// A one-way sender whose own kernel has lost nothing is told of a message that never ran, whatever became of its peer.
    fn must_hear_of_loss(&self, id: Id, call: &Call) -> bool {
        let is_intact = |vat: Vat| {
            let may_forget = self.kernels[vat.kernel].has_lost_state && self.may_meet_lost_state(id);
            !(may_forget || self.doomed.contains(&vat))
        };
        let has_run = call.ran_in_lost_history || call.delivery.is_some_and(|delivery| delivery.committed);
        call.one_way && !has_run && call.sender.is_some_and(is_intact)
    }

    /// The first thing that is still owed to a vat: a wake-up, or a delivery or the news of its failure.
    pub fn first_debt(&self) -> Option<String> {
        let alive = |vat: &Vat| !self.doomed.contains(vat);
        if let Some(wait) =
            self.waits.iter().find(|wait| wait.state == WaitState::Waiting && alive(&wait.vat))
        {
            return Some(format!("settling: {wait:?} never woke"));
        }
        let unaccounted = |&(id, call): &(Id, &Call)| {
            let has_run = call.delivery.is_some_and(|delivery| delivery.committed);
            let is_rejected = |end| matches!(end, Decision::Rejected(_));
            let is_intact = |&link: &Id| !self.may_be_cut_off(link);
            let failed_later = || {
                call.one_way
                    && self.may_end(id, ALL_SEEING, is_rejected)
                    && (!self.has_lost_state() || self.chain(id, ALL_SEEING).iter().all(is_intact))
            };
            let is_unheard = matches!(call.sent, Sent::At(_)) && self.promise(id).seen.is_empty();
            let owed = is_unheard && (!has_run || failed_later());
            if !owed || self.may_be_lost(id, call) && !self.must_hear_of_loss(id, call) {
                return false;
            }
            if call.one_way && call.sender.as_ref().is_some_and(alive) {
                return true;
            }
            // Nobody looked at the result, so any failure that could have happened will do.
            let failures = [Code::BadTarget, Code::NoSuchObject, Code::PeerRetired];
            let refusals = [Code::OutboxFull, Code::QueueFull, Code::Overdue];
            call.delivery.is_none()
                && !refusals.iter().any(|&code| self.may_turn_away(id, None, code))
                && !failures.iter().any(|&code| self.may_miss(call, code))
        };
        let (id, call) = self.calls().find(unaccounted)?;
        Some(format!("delivery: {id:?} neither succeeded nor was reported as failed: {call:?}"))
    }
}

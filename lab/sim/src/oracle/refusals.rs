//! When a kernel may keep a call from running though its target is sound: for want of room, or because it expired.

use std::collections::BTreeMap;

use vatkeep_abi::{Code, ValueBuf};

use super::{
    Oracle,
    journal::{ALL_SEEING, Fact},
    model::*,
};

/// A slow vat may shed a call that has waited this long.
const SHED_US: u64 = 30_000_000;
/// What a call that finishes something may add to a full disk.
const FINISHING_BYTES: usize = 16 << 10;
/// A value of this size is paid for by the reserve.
const SHORT_BYTES: usize = 512;

impl Oracle {
    pub fn set_space_low(&mut self, kernel: usize, is_low: bool) {
        if std::mem::replace(&mut self.kernels[kernel].is_space_low, is_low) {
            self.lacked_space_at_us = self.now_us;
        }
        self.has_lacked_space |= is_low;
    }

    pub fn note_size(&mut self, version: u32, value: &ValueBuf) {
        self.sizes.insert(version, [value.body.len(), value.refs.len()]);
        self.crank_bytes += value.body.len() + 32 * value.refs.len();
    }

    pub fn note_resolution(&mut self, value: &ValueBuf) {
        self.has_resolved_at_length |= value.body.len() > FINISHING_BYTES;
    }

    /// A call with an expiry had its outcome in the crank that made it, as it does if its outbox is too far behind.
    pub fn fail_at_once(&mut self, id: Id) {
        self.call_mut(id).failed_at_once = true;
        self.has_refused_as_late = true;
    }

    /// The kernel has thrown away the crank since `savepoint`. Only a full disk allows that, and only for a peer's call
    /// that adds a row, lengthens one or has a costly result, and takes nothing out, or adds over 16 KiB.
    pub fn decline(&mut self, kernel: usize, savepoint: usize, call: Option<Id>) {
        assert!(self.kernels[kernel].is_space_low, "backpressure: k{kernel} has room, but declined {call:?}");
        if let Some(id) = call {
            let Call { sender, target, .. } = *self.call(id);
            let is_local = target.kind == Kind::Object && sender.is_some_and(|vat| vat.kernel == kernel);
            assert!(!is_local, "backpressure: k{kernel} declined {id:?}, which no peer sent");
            let (adds, removes) = self.adds_and_removes(kernel, savepoint, id);
            let is_large = self.crank_bytes > FINISHING_BYTES;
            assert!(
                !removes || is_large,
                "backpressure: k{kernel} declined {id:?}, which finishes something"
            );
            assert!(
                adds || self.has_costly_result || removes && self.has_resolved_at_length,
                "backpressure: k{kernel} declined {id:?}, which needs no room"
            );
        }
        self.abort(kernel, savepoint);
        if let Some(id) = call {
            self.call_mut(id).declined = Some(Declined::At(self.note(kernel, Fact::Declined(id))));
        }
    }

    fn adds_and_removes(&self, kernel: usize, savepoint: usize, call: Id) -> (bool, bool) {
        let (mut adds, mut removes, mut before) = (false, false, BTreeMap::<_, Option<u32>>::new());
        for fact in self.facts_since(kernel, savepoint) {
            match *fact {
                Fact::Sent(_) | Fact::Opened | Fact::Waiting(_) => adds = true,
                Fact::Revoked(owner) => {
                    removes |= before.get(&Cell { owner, place: Place::Record }) != Some(&None)
                }
                Fact::Decided(id) => removes |= id != call,
                Fact::Wrote(cell, was) => _ = before.entry(cell).or_insert(was),
                _ => {}
            }
        }
        // A reference takes 32 bytes, and 64 in all are allowed for a count or a flag.
        let mut growth = 0;
        for (cell, was) in before {
            let (was_stored, is_stored) = (was.is_some(), self.cells.contains_key(&cell));
            if let [Some(old), Some(new)] =
                [was.as_ref(), self.cells.get(&cell)].map(|it| self.sizes.get(it?))
            {
                growth += (new[0] + 32 * new[1]) as i64 - (old[0] + 32 * old[1]) as i64;
            }
            adds |= is_stored && (!was_stored || !self.is_modelled(cell));
            removes |= was_stored && !is_stored && self.is_modelled(cell);
        }
        (adds || growth > 64, removes)
    }

    /// A call to a promise may pass through any kernel. Once a history is lost, its kernel's disk is not heard of.
    fn has_lacked_space_since(&self, since_us: u64) -> bool {
        let is_low = self.kernels.iter().any(|kernel| kernel.is_space_low);
        self.has_lacked_space && (is_low || self.lacked_space_at_us >= since_us || self.has_lost_state())
    }

    /// Whether `kernel` must store something for a caller that is given this answer: a long value, or a promise that may be open there.
    pub fn is_costly(&self, kernel: usize, decision: Decision, value: &ValueBuf) -> bool {
        let Decision::Follows(leader) = decision else { return value.body.len() > SHORT_BYTES };
        let leader = self.promise(leader);
        let is_own = matches!(leader.origin, Origin::Open { vat, .. } if vat.kernel == kernel);
        let is_short = match leader.decision {
            Some((_, Decision::Value(version))) => {
                self.sizes.get(&version).is_some_and(|[bytes, refs]| *bytes <= SHORT_BYTES && *refs == 0)
            }
            Some((_, Decision::Object(_) | Decision::Rejected(_))) => true,
            Some((_, Decision::Follows(_))) | None => false,
        };
        !(is_own && is_short) || self.has_lost_state()
    }

    /// Whether backpressure may have refused any call at all.
    pub(super) fn may_refuse(&self) -> bool {
        self.tight_limits || self.has_refused_as_late || self.has_lacked_space
    }

    /// Whether `observer` may know that this call was refused or withdrawn, with `code`.
    pub(super) fn may_turn_away(&self, id: Id, observer: Option<usize>, code: Code) -> bool {
        let call = self.call(id);
        let is_declined = |declined| match declined {
            Declined::At(stamp) => self.is_visible(stamp, observer),
            Declined::InLostHistory => true,
        };
        match code {
            Code::OutboxFull => self.tight_limits || call.failed_at_once,
            Code::QueueFull => {
                let is_shed = self.now_us >= call.made_us + SHED_US && self.may_be_shed(call.target);
                let had_to_wait =
                    self.has_lacked_space_since(call.made_us) && call.target.kind == Kind::Promise;
                self.tight_limits || call.declined.is_some_and(is_declined) || is_shed || had_to_wait
            }
            Code::Overdue => self.may_be_withdrawn(id, call),
            _ => false,
        }
    }

    fn may_be_shed(&self, target: Label) -> bool {
        let is_slow = |object| self.slow_vats.contains(&self.object(object).vat);
        match target.kind {
            Kind::Object => is_slow(target.id),
            _ => {
                self.may_end(target.id, ALL_SEEING, |end| matches!(end, Decision::Object(it) if is_slow(it)))
            }
        }
    }

    /// A call is withdrawn only from an outbox, and only once it has expired. Streams are in order, so it was not if a
    /// later call to the same kernel arrived before then. The way that a call to a promise takes is not known.
    fn may_be_withdrawn(&self, id: Id, call: &Call) -> bool {
        let (Some(due @ Due::TrueUs(due_us)), Some(sender)) = (call.expiry, call.sender) else {
            return false;
        };
        let way = |call: &Call| {
            let sender = call.sender.filter(|_| call.target.kind == Kind::Object)?;
            Some((sender.kernel, self.home(call.target.id)))
        };
        let is_overtaken = || {
            let mut later = self.calls_from(Id(id.0 + 1)).take_while(|(_, later)| later.made_us < due_us);
            later.any(|(_, later)| {
                later.delivery.is_some_and(|delivery| delivery.at_us + 1000 < due_us)
                    && way(later) == way(call)
            })
        };
        self.has_come(sender.kernel, due)
            && way(call)
                .is_none_or(|(from, to)| from != to && (self.may_meet_lost_state(id) || !is_overtaken()))
    }
}

#[cfg(test)]
mod tests {
    use vatkeep_abi::Effect;

    use super::*;

    const NEAR: Vat = Vat { kernel: 0, number: 0 };
    const FAR: Vat = Vat { kernel: 1, number: 1 };

    /// Kernel 0 has made two calls to an object of kernel 1, and synced.
    fn two_calls() -> (Oracle, Id, [Id; 2]) {
        let mut oracle = Oracle::default();
        (0..2).for_each(|_| oracle.add_kernel());
        let object = oracle.create(FAR);
        let calls = [(); 2].map(|()| oracle.send(Some(NEAR), Label::new(object, Kind::Object), "go", false));
        oracle.sealed(0, 0);
        (oracle, object, calls)
    }

    /// The first call expires at 10 ms, and never runs. The second arrives at this time.
    fn debt_if_the_next_call_arrives_at(at_us: u64) -> Option<String> {
        let (mut oracle, object, [first, second]) = two_calls();
        oracle.set_expiry(first, Some(Due::TrueUs(10_000)));
        oracle.now_us = at_us;
        oracle.deliver(second, object, true);
        oracle.now_us = 30_000;
        oracle.first_debt()
    }

    #[test]
    fn an_expiry_excuses_an_unobserved_call_only_if_it_can_have_been_withdrawn() {
        assert_eq!(debt_if_the_next_call_arrives_at(20_000), None);
        assert!(debt_if_the_next_call_arrives_at(5000).is_some_and(|debt| debt.starts_with("delivery: #1")));
    }

    /// Kernel 1 declines the first call, whose crank creates an object and perhaps revokes another.
    fn decline(is_space_low: bool, revokes: bool) -> (Oracle, Id) {
        let (mut oracle, object, [call, _]) = two_calls();
        oracle.set_space_low(1, is_space_low);
        let owner = oracle.create(FAR);
        oracle.write(Cell { owner, place: Place::Record }, Some(1));
        if revokes {
            oracle.revoke(object);
        }
        oracle.decline(1, 0, Some(call));
        (oracle, call)
    }

    #[test]
    #[should_panic(expected = "k1 has room")]
    fn a_kernel_with_room_may_decline_nothing() {
        decline(false, false);
    }

    #[test]
    #[should_panic(expected = "which finishes something")]
    fn a_full_disk_may_not_decline_a_call_that_takes_something_out() {
        decline(true, true);
    }

    #[test]
    #[should_panic(expected = "nothing durable explains")]
    fn a_refusal_that_a_crash_has_undone_excuses_nothing() {
        let (mut oracle, call) = decline(true, false);
        assert!(oracle.may_turn_away(call, ALL_SEEING, Code::QueueFull));
        oracle.recovered(1, 0, false);
        oracle.observe(Some(0), call, Seen::Rejected(Code::QueueFull, Effect::DidNotRun));
    }
}

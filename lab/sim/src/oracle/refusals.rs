//! When a kernel may keep a call from running though its target is sound: for want of room, or because it expired.

use std::collections::BTreeMap;

use vatkeep_abi::{Code, ValueBuf};

use super::{
    Oracle,
    journal::{ALL_SEEING, Fact},
    model::*,
};

/// A vat may shed a call that has waited this long.
const SHED_US: u64 = 30_000_000;
/// An outbox may shed clients' calls once it is long, this many calls wait in it, and one is this old.
const SWAMPED_CALLS: usize = 64;
const SWAMPED_US: u64 = 500_000;
/// An outbox is long with more entries than this, or more bytes.
const LONG_ENTRIES: u64 = 256;
const LONG_BYTES: u64 = 128 << 10;
/// A kernel may take this long to see that its disk has room again.
const LOOK_US: u64 = 2_000_000;
/// What a call that finishes something may add to a full disk.
const FINISHING_BYTES: i64 = 16 << 10;
/// A value of this size is paid for by the reserve.
const SHORT_BYTES: usize = 512;

/// What a crank that finishes nothing may add to a row.
const FLAG_BYTES: i64 = 64;
/// At most what the key of a map's entry takes.
const KEY_BYTES: i64 = 8;
/// However little room a store has, it may grow by this much.
const GRACE_BYTES: usize = 256 << 10;

/// What a crank has made, besides its rows.
#[derive(Default)]
pub struct Made {
    /// The bytes of its calls and of the state that it waits with.
    call_bytes: usize,
    /// And of what it returns, and fulfils promises with.
    answer_bytes: usize,
    /// One of those is long, or has a promise whose value may be.
    has_long_message: bool,
    /// It returns a promise that may be open at its kernel, so its call is stored.
    may_follow: bool,
    /// It asks for a wake-up, which may be stored as a send is.
    pub asks_to_wake: bool,
    /// The client's call whose first crank it is.
    pub for_client: Option<Id>,
}

fn size_bytes(value: &ValueBuf) -> usize {
    value.body.len() + 32 * value.refs.len()
}

impl Oracle {
    pub fn set_space_low(&mut self, kernel: usize, is_low: bool) {
        let kernel = &mut self.kernels[kernel];
        if std::mem::replace(&mut kernel.is_space_low, is_low) {
            kernel.lacked_space_at_us = Some(self.now_us);
        }
        if is_low {
            kernel.made_before_full_bytes.get_or_insert(self.all_made_bytes);
        }
        self.has_lacked_space |= is_low;
    }

    pub fn note_size(&mut self, version: u32, value: &ValueBuf) {
        self.sizes.insert(version, [value.body.len(), value.refs.len()]);
        self.all_made_bytes += size_bytes(value);
    }

    pub fn note_call(&mut self, value: &ValueBuf) {
        self.made.call_bytes += size_bytes(value);
    }

    pub fn note_message(&mut self, message: &ValueBuf, has_promises: bool) {
        self.made.has_long_message |= has_promises || size_bytes(message) > SHORT_BYTES;
        self.all_made_bytes += size_bytes(message);
    }

    /// A call with an expiry had its outcome in the crank that made it, as it does if its outbox is too far behind.
    pub fn fail_at_once(&mut self, id: Id) {
        self.call_mut(id).failed_at_once = true;
        self.has_refused_as_late = true;
    }

    /// The kernel has thrown away the crank since `savepoint`. A full disk allows that for a peer's call that is new work, and for
    /// over 16 KiB once the store can have grown. Otherwise the call must have a long message, and the world checks the outboxes.
    pub fn decline(&mut self, kernel: usize, savepoint: usize, call: Option<Id>) {
        let is_low = self.kernels[kernel].is_space_low;
        let was_full = is_low
            || self.kernels[kernel].lacked_space_at_us.is_some_and(|at_us| self.now_us < at_us + LOOK_US);
        assert!(
            is_low || self.made.has_long_message,
            "backpressure: k{kernel} has room, but declined {call:?}"
        );
        if let Some(id) = call {
            let Call { sender, target, .. } = *self.call(id);
            let is_local = target.kind == Kind::Object && sender.is_some_and(|vat| vat.kernel == kernel);
            let (adds, removes, row_bytes) = self.changes(kernel, savepoint, id);
            let growth = row_bytes + self.made.call_bytes as i64;
            let is_new_work = match removes {
                true => growth > FINISHING_BYTES,
                false => adds || self.made.may_follow || self.made.asks_to_wake || growth > FLAG_BYTES,
            };
            let may_not_fit = growth + self.made.answer_bytes as i64 > FINISHING_BYTES
                && self.kernels[kernel]
                    .made_before_full_bytes
                    .is_some_and(|before| self.all_made_bytes - before >= GRACE_BYTES);
            if !(is_low && (is_new_work && !is_local || may_not_fit)) {
                let why = match (is_local, removes) {
                    (true, _) => "no peer sent",
                    (_, true) => "finishes something",
                    _ => "needs no room",
                };
                assert!(self.made.has_long_message, "backpressure: k{kernel} declined {id:?}, which {why}");
                self.declined_for_backlog = Some((call, was_full));
            }
        } else if !is_low {
            self.declined_for_backlog = Some((call, was_full));
        }
        self.abort(kernel, savepoint);
        if let Some(id) = call {
            self.call_mut(id).declined = Some(Declined::At(self.note(kernel, Fact::Declined(id))));
        }
    }

    /// Whether the crank adds something, whether it takes something out, and at most how much its rows grow.
    fn changes(&self, kernel: usize, savepoint: usize, call: Id) -> (bool, bool, i64) {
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
        let bytes = |version: Option<&u32>| {
            version.and_then(|it| self.sizes.get(it)).map_or(0, |[body, refs]| (body + 32 * refs) as i64)
        };
        let mut growth = 0;
        for (cell, was) in before {
            let (was_stored, is_stored) = (was.is_some(), self.cells.contains_key(&cell));
            growth += bytes(self.cells.get(&cell)) + KEY_BYTES * i64::from(is_stored && !was_stored);
            growth -= if self.is_modelled(cell) { bytes(was.as_ref()) } else { 0 };
            adds |= is_stored && (!was_stored || !self.is_modelled(cell));
            removes |= was_stored && !is_stored && self.is_modelled(cell);
        }
        (adds, removes, growth)
    }

    /// Whether a disk that the call can have reached has been full since it was made. Once a history is lost, its kernel's disk is not heard of.
    fn may_meet_a_full_disk(&self, id: Id) -> bool {
        let was_full = |kernel: &usize| {
            let made_us = Some(self.call(id).made_us);
            self.kernels.get(*kernel).is_some_and(|it| it.is_space_low || it.lacked_space_at_us >= made_us)
        };
        self.has_lacked_space
            && (self.may_lead_to_lost_state(id, Id(u32::MAX))
                || self.severance.kernels(id).iter().any(was_full))
    }

    /// The crank returns this, or fulfils a promise with it.
    pub fn note_answer(&mut self, kernel: usize, decision: Decision, value: &ValueBuf, is_result: bool) {
        self.made.answer_bytes += size_bytes(value);
        let Decision::Follows(leader) = decision else { return };
        let leader = self.promise(leader);
        let is_own = matches!(leader.origin, Origin::Open { vat, .. } if vat.kernel == kernel);
        let is_decided = !matches!(leader.decision, Some((_, Decision::Follows(_))) | None);
        self.made.may_follow |= is_result && (!(is_own && is_decided) || self.has_lost_state());
        self.made.has_long_message = true;
    }

    /// Whether backpressure may have refused any send of this call.
    pub(super) fn may_refuse(&self, id: Id) -> bool {
        self.tight_limits
            || self.has_refused_as_late
            || self.has_lacked_space
            || self.calls().any(|(_, call)| call.for_client == Some(id) && self.met_a_swamped_outbox(call))
    }

    pub fn has_sent_for_clients(&self, kernel: usize) -> bool {
        !self.kernels[kernel].sent_for_clients.is_empty()
    }

    /// The entries and bytes in each of the kernel's outboxes, which have not shrunk since it last sent for a client.
    pub fn measure_outboxes(&mut self, kernel: usize, mut outboxes: impl Iterator<Item = (u64, u64)>) {
        let is_long = outboxes.any(|(entries, bytes)| entries > LONG_ENTRIES || bytes > LONG_BYTES);
        // A sender sees a refusal at once, while every outbox is still presumed long. So each is judged again.
        let sent = std::mem::take(&mut self.kernels[kernel].sent_for_clients);
        sent.iter().for_each(|id| self.call_mut(*id).met_a_long_outbox = is_long);
        for id in sent {
            let was_refused =
                self.promise(id).sightings().any(|it| matches!(it, Seen::Rejected(Code::OutboxFull, _)));
            assert!(
                !was_refused || self.may_be_rejected(id, Some(kernel), Code::OutboxFull),
                "backpressure: {id:?} was shed, though no outbox of k{kernel} is long"
            );
        }
    }

    fn met_a_swamped_outbox(&self, call: &Call) -> bool {
        let Some(sender) = call.sender.filter(|_| call.met_a_long_outbox) else { return false };
        let was_waiting = |(_, it): &(Id, &Call)| {
            matches!(it.sent, Sent::At(stamp) if stamp.kernel == sender.kernel)
                && it.turn < call.turn
                && it.target.kind == Kind::Object
                && self.home(it.target.id) != sender.kernel
                && (call.target.kind != Kind::Object || self.home(it.target.id) == self.home(call.target.id))
                && it.delivery.is_none_or(|delivery| delivery.at_us > call.made_us)
        };
        let made_us = Vec::from_iter(self.calls().filter(was_waiting).map(|(_, it)| it.made_us));
        made_us.len() >= SWAMPED_CALLS && made_us[0] + SWAMPED_US <= call.made_us
    }

    /// Whether `observer` may know that this call was refused or withdrawn, with `code`.
    pub(super) fn may_turn_away(&self, id: Id, observer: Option<usize>, code: Code) -> bool {
        let call = self.call(id);
        let is_declined = |declined| match declined {
            Declined::At(stamp) => self.is_visible(stamp, observer),
            Declined::InLostHistory => true,
        };
        match code {
            Code::OutboxFull => self.tight_limits || call.failed_at_once || self.met_a_swamped_outbox(call),
            Code::QueueFull => {
                let is_shed = self.now_us >= call.made_us + SHED_US && self.may_be_shed(call.target);
                let had_to_wait = call.target.kind == Kind::Promise && self.may_meet_a_full_disk(id);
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
            // Cranks that ran side by side send in the order of their adoption, and not of their IDs.
            let mut later = self.calls().filter(|(_, later)| later.turn > call.turn);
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

    #[test]
    fn calls_of_one_round_overtake_each_other_in_the_order_in_which_they_were_sent() {
        let is_owed = [0, 1].map(|lost| {
            let (mut oracle, object, calls) = two_calls();
            oracle.call_mut(calls[0]).turn = oracle.next_turn();
            oracle.set_expiry(calls[lost], Some(Due::TrueUs(10_000)));
            oracle.deliver(calls[1 - lost], object, true);
            oracle.now_us = 30_000;
            oracle.first_debt().is_some()
        });
        assert_eq!(is_owed, [false, true]);
    }

    #[test]
    fn only_a_clients_call_may_be_shed_and_only_behind_a_long_and_old_outbox() {
        let cases = [
            (true, 64, 257, 500),
            (false, 64, 257, 500),
            (true, 60, 257, 500),
            (true, 64, 257, 400),
            (true, 64, 256, 500),
        ];
        let may_be_shed = cases.map(|(is_for_client, waiting, entries, age_ms)| {
            let (mut oracle, object, _) = two_calls();
            let send =
                |oracle: &mut Oracle| oracle.send(Some(NEAR), Label::new(object, Kind::Object), "go", false);
            let client = oracle.send(None, Label::new(object, Kind::Object), "client", false);
            (0..waiting).for_each(|_| _ = send(&mut oracle));
            (oracle.now_us, oracle.made.for_client) = (age_ms * 1000, is_for_client.then_some(client));
            let last = send(&mut oracle);
            oracle.measure_outboxes(0, [(entries, 0)].into_iter());
            oracle.may_turn_away(last, Some(0), Code::OutboxFull)
        });
        assert_eq!(may_be_shed, [true, false, false, false, false]);
    }

    fn shed_beside_an_outbox_of(entries: u64) {
        let (mut oracle, object, _) = two_calls();
        let target = Label::new(object, Kind::Object);
        let client = oracle.send(None, target, "client", false);
        (0..64).for_each(|_| _ = oracle.send(Some(NEAR), target, "go", false));
        (oracle.now_us, oracle.made.for_client) = (500_000, Some(client));
        let last = oracle.send(Some(NEAR), target, "go", false);
        oracle.observe(Some(0), last, Seen::Rejected(Code::OutboxFull, Effect::DidNotRun));
        oracle.measure_outboxes(0, [(entries, 0)].into_iter());
    }

    #[test]
    fn a_call_that_is_seen_to_be_shed_is_judged_once_the_outbox_is_measured() {
        shed_beside_an_outbox_of(257);
        assert!(std::panic::catch_unwind(|| shed_beside_an_outbox_of(256)).is_err());
    }

    fn follow_a_refused_call_beside_a_short_outbox(was_late: bool) {
        let (mut oracle, object, _) = two_calls();
        let target = Label::new(object, Kind::Object);
        let client = oracle.send(None, target, "client", false);
        (0..64).for_each(|_| _ = oracle.send(Some(NEAR), target, "go", false));
        (oracle.now_us, oracle.made.for_client) = (500_000, Some(client));
        let [outer, inner] = [(); 2].map(|()| oracle.send(Some(NEAR), target, "go", false));
        oracle.call_mut(inner).failed_at_once = was_late;
        let stamp = oracle.note(0, Fact::Decided(outer));
        let promise = oracle.promise_mut(outer);
        promise.decision = Some((stamp, Decision::Follows(inner)));
        promise.seen.push((Seen::Rejected(Code::OutboxFull, Effect::Ran), 1));
        oracle.measure_outboxes(0, [(256, 0)].into_iter());
    }

    #[test]
    fn a_call_that_passes_on_a_refusal_is_judged_by_the_call_that_was_refused() {
        follow_a_refused_call_beside_a_short_outbox(true);
        assert!(std::panic::catch_unwind(|| follow_a_refused_call_beside_a_short_outbox(false)).is_err());
    }

    #[test]
    fn a_lost_peer_excuses_no_silence_about_a_one_way_send_but_a_lost_sender_does() {
        let is_owed = [1, 0].map(|lost| {
            let mut oracle = Oracle::default();
            (0..2).for_each(|_| oracle.add_kernel());
            let object = oracle.create(FAR);
            oracle.send(Some(NEAR), Label::new(object, Kind::Object), "go", true);
            oracle.lose_state(lost);
            oracle.first_debt().is_some()
        });
        assert_eq!(is_owed, [true, false]);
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
    #[should_panic(expected = "which needs no room")]
    fn a_full_disk_may_not_decline_a_call_that_rewrites_a_long_row() {
        let (mut oracle, owner, [call, _]) = two_calls();
        let (cell, value) =
            (Cell { owner, place: Place::Record }, ValueBuf { body: vec![0; 300_000], refs: Vec::new() });
        (1..=2).for_each(|version| oracle.note_size(version, &value));
        oracle.write(cell, Some(1));
        oracle.set_space_low(1, true);
        let savepoint = oracle.savepoint(1);
        oracle.write(cell, Some(2));
        oracle.decline(1, savepoint, Some(call));
    }

    #[test]
    fn a_full_disk_excuses_only_the_pipelined_calls_that_can_have_reached_it() {
        let (mut oracle, _, [first, _]) = two_calls();
        oracle.add_kernel();
        let pipelined = oracle.send(Some(NEAR), Label::new(first, Kind::Promise), "go", false);
        let is_excused = [2, 1].map(|kernel| {
            oracle.set_space_low(kernel, true);
            oracle.may_turn_away(pipelined, ALL_SEEING, Code::QueueFull)
        });
        assert_eq!(is_excused, [false, true]);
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

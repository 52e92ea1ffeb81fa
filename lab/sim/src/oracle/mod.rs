//! The all-seeing oracle. Vats and clients tell it what they do and see, and it panics at the first broken promise.
//!
//! It is as strict as the contract. Two things loosen it, each for just the things born before it: lost state
//! (references may break, and calls be in doubt), and a disk that went back in time (what the old disk had still to
//! decide may be decided twice). A retirement loosens it for just what can have passed between those two kernels.

mod causes;
mod journal;
mod model;
mod outcome;
mod refusals;
mod severance;

use std::collections::{BTreeMap, BTreeSet};

use journal::{Fact, Journal};
pub use model::*;
use refusals::Made;
use severance::Severance;
use vatkeep_abi::{Code, Effect, Time, Until};

#[derive(Default)]
struct KernelModel {
    journal: Journal,
    boots: u32,
    /// How many of its facts there were at its last boot.
    facts_at_boot: usize,
    has_lost_state: bool,
    /// Its store has said that the disk is full, and not yet that there is room.
    is_space_low: bool,
    /// The end of its last time without space that is over.
    lacked_space_at_us: Option<u64>,
    /// `all_made_bytes` when its disk was first full.
    made_before_full_bytes: Option<usize>,
    /// Calls of which the world has yet to say what outboxes they met.
    sent_for_clients: Vec<Id>,
    /// The latest that its wall clock has ever read.
    latest_wall: Time,
}

#[derive(Default)]
pub struct Oracle {
    /// Roots that are called by name, which fails once their vat is gone.
    pub granted: BTreeSet<Id>,
    /// Those that a scenario has put out of reach of calls by name.
    pub missing_grants: Vec<Id>,
    kernels: Vec<KernelModel>,
    things: Vec<Thing>,
    waits: Vec<Wait>,
    cells: BTreeMap<Cell, u32>,
    /// The last call to run in each lane.
    lanes: foldhash::HashMap<Lane, Id>,
    pasts: foldhash::HashMap<Vat, causes::Past>,
    /// Vats that an operator has asked to terminate, or whose disk was wiped.
    doomed: BTreeSet<Vat>,
    severance: Severance,
    /// The kernel that each forged name gives as its home.
    forged_homes: BTreeMap<Id, usize>,
    versions: u32,
    turns: u64,
    /// For each version that a cell has had, the lengths of its body and of its references.
    sizes: BTreeMap<u32, [usize; 2]>,
    /// What the last crank made.
    pub made: Made,
    /// The bytes of all the messages and records that cranks have made.
    all_made_bytes: usize,
    /// A call that was declined for its long message, so its kernel's outboxes must have had their share, and
    /// whether its disk was full just now, which makes that share small. A suspended call has no ID here.
    pub declined_for_backlog: Option<(Option<Id>, bool)>,
    born_before_loss: usize,
    born_before_rollback: usize,
    born_before_split: usize,
    pub now_us: u64,
    pub open_promise_ms: u64,
    pub outcome_retention_ms: u64,
    /// The limits are low enough for backpressure to refuse calls.
    pub tight_limits: bool,
    /// A disk has been full, so clients may have been refused.
    has_lacked_space: bool,
    /// Vats that have had a long crank, whose queues may be shed.
    pub slow_vats: BTreeSet<Vat>,
    /// A call has been refused because its outbox was too far behind for its expiry.
    has_refused_as_late: bool,
}

impl Oracle {
    pub fn add_kernel(&mut self) {
        self.kernels.push(KernelModel::default());
    }

    pub fn wall_reads(&mut self, kernel: usize, wall: Time) {
        let latest = &mut self.kernels[kernel].latest_wall;
        *latest = wall.max(*latest);
    }

    /// Kernels count in whole milliseconds.
    fn has_come(&self, kernel: usize, due: Due) -> bool {
        match due {
            Due::Wall(time) => time <= self.kernels[kernel].latest_wall,
            Due::TrueUs(at_us) => at_us <= self.now_us + 1000,
        }
    }

    pub fn latest_wall(&self, kernel: usize) -> Time {
        self.kernels[kernel].latest_wall
    }

    /// An incarnation has ended.
    pub fn lose_state(&mut self, kernel: usize) {
        self.kernels[kernel].has_lost_state = true;
        self.born_before_loss = self.born_before_loss.max(self.things.len());
    }

    pub fn retire(&mut self, kernel: usize, peer: usize) {
        self.severance.retire(kernel, peer);
    }

    /// The kernel is running an incarnation that had ended, so whatever goes there may break from now on.
    pub fn cast_out(&mut self, kernel: usize) {
        self.lose_state(kernel);
        self.severance.cast_out(kernel);
    }

    /// An operator has given the kernel this object's name.
    pub fn import(&mut self, id: Id, kernel: usize) {
        self.severance.reaches(id, kernel);
    }

    /// These are in the call's arguments, or the promise's value.
    pub fn carry(&mut self, carrier: Id, things: impl IntoIterator<Item = Id>) {
        things.into_iter().for_each(|id| self.severance.goes_with(id, carrier));
    }

    pub fn doom(&mut self, vat: Vat) {
        self.doomed.insert(vat);
    }

    pub fn has_lost_state(&self) -> bool {
        self.born_before_loss > 0
    }

    fn may_meet_lost_state(&self, id: Id) -> bool {
        (id.0 as usize) < self.born_before_loss || self.severance.may_meet_an_outcast(id)
    }

    fn may_be_cut_off(&self, id: Id) -> bool {
        self.may_meet_lost_state(id) || self.severance.may_cross_a_retirement(id)
    }

    fn predates_rollback(&self, id: Id) -> bool {
        (id.0 as usize) < self.born_before_rollback
    }

    /// Whether a kernel may rightly have two references to this object: a broken one from before an incarnation
    /// that kept its vats, and one from after.
    pub fn may_be_split(&self, id: Id) -> bool {
        (id.0 as usize) < self.born_before_split || self.severance.may_meet_an_outcast(id)
    }

    /// A kernel has begun a new incarnation, and kept its vats.
    pub fn renew(&mut self) {
        self.born_before_split = self.born_before_split.max(self.things.len());
    }

    /// Whether a reference to this object may rightly be broken.
    pub fn may_be_broken(&self, id: Id) -> bool {
        let object = self.object(id);
        object.revoked || self.doomed.contains(&object.vat) || self.may_be_cut_off(id)
    }

    /// A number that no value, record or route has had.
    pub fn new_version(&mut self) -> u32 {
        self.versions += 1;
        self.versions
    }

    pub fn object(&self, id: Id) -> &Object {
        let Thing::Object(object) = &self.things[id.0 as usize] else { panic!("{id:?} is no object") };
        object
    }

    fn object_mut(&mut self, id: Id) -> &mut Object {
        let Thing::Object(object) = &mut self.things[id.0 as usize] else { panic!("{id:?} is no object") };
        object
    }

    pub fn promise(&self, id: Id) -> &Promise {
        let Thing::Promise(promise) = &self.things[id.0 as usize] else { panic!("{id:?} is no promise") };
        promise
    }

    fn promise_mut(&mut self, id: Id) -> &mut Promise {
        let Thing::Promise(promise) = &mut self.things[id.0 as usize] else { panic!("{id:?} is no promise") };
        promise
    }

    pub fn call(&self, id: Id) -> &Call {
        let Origin::Call(call) = &self.promise(id).origin else { panic!("{id:?} is no call") };
        call
    }

    fn call_mut(&mut self, id: Id) -> &mut Call {
        let Origin::Call(call) = &mut self.promise_mut(id).origin else { panic!("{id:?} is no call") };
        call
    }

    pub fn calls(&self) -> impl Iterator<Item = (Id, &Call)> {
        self.calls_from(Id(0))
    }

    fn calls_from(&self, first: Id) -> impl Iterator<Item = (Id, &Call)> {
        self.things[first.0 as usize..].iter().zip(first.0..).filter_map(|(thing, id)| match thing {
            Thing::Promise(Promise { origin: Origin::Call(call), .. }) => Some((Id(id), &**call)),
            _ => None,
        })
    }

    fn next_id(&self) -> Id {
        Id(self.things.len() as u32)
    }

    fn add_promise(&mut self, origin: Origin) -> Id {
        let id = self.next_id();
        self.things.push(Thing::Promise(Promise {
            origin,
            decision: None,
            lost_decisions: vec![],
            seen: vec![],
        }));
        id
    }

    pub fn create(&mut self, vat: Vat) -> Id {
        let id = self.next_id();
        self.things.push(Thing::Object(Object { vat, revoked: false }));
        self.severance.reaches(id, vat.kernel);
        id
    }

    /// What a forged name stands for: an object of no vat, broken from the start. Only `home` can tell, so calls
    /// to it go there.
    pub fn create_phantom(&mut self, home: usize) -> Id {
        let id = self.create(Vat { kernel: usize::MAX, number: u32::MAX });
        self.object_mut(id).revoked = true;
        self.forged_homes.insert(id, home);
        self.severance.reaches(id, home);
        id
    }

    /// The kernel that calls to this object are sent to.
    fn home(&self, id: Id) -> usize {
        self.forged_homes.get(&id).copied().unwrap_or(self.object(id).vat.kernel)
    }

    pub fn revoke(&mut self, id: Id) {
        self.object_mut(id).revoked = true;
        self.note(self.object(id).vat.kernel, Fact::Revoked(id));
    }

    pub fn write(&mut self, cell: Cell, version: Option<u32>) {
        let was = match version {
            Some(version) => self.cells.insert(cell, version),
            None => self.cells.remove(&cell),
        };
        self.note(self.object(cell.owner).vat.kernel, Fact::Wrote(cell, was));
    }

    /// A key whose object may be split can be in a map twice, so the model says nothing of it.
    fn is_modelled(&self, cell: Cell) -> bool {
        !matches!(cell.place, Place::Keyed(key) if self.may_be_split(key))
    }

    pub fn check_read(&self, cell: Cell, found: Option<u32>) {
        let written = self.cells.get(&cell).copied();
        assert!(
            found == written || !self.is_modelled(cell),
            "state: {cell:?} holds version {found:?}, but the last committed write was {written:?}"
        );
    }

    /// The numbers of an object's entries within a range.
    pub fn numbers(&self, owner: Id, range: std::ops::Range<u32>) -> Vec<u32> {
        let has = |number: &u32| self.cells.contains_key(&Cell { owner, place: Place::Numbered(*number) });
        range.filter(has).collect()
    }

    /// A scan of all of an object's map found these places.
    pub fn check_scan(&self, owner: Id, found: &[Place]) {
        let all =
            Cell { owner, place: Place::Numbered(0) }..=Cell { owner, place: Place::Keyed(Id(u32::MAX)) };
        for (&cell, _) in self.cells.range(all) {
            let times = found.iter().filter(|&&place| place == cell.place).count();
            assert!(times == 1 || !self.is_modelled(cell), "state: a scan found {cell:?} {times} times");
        }
    }

    pub fn open(&mut self, vat: Vat, deadline: Option<Due>) -> Id {
        let boot = self.kernels[vat.kernel].boots;
        let id = self.add_promise(Origin::Open { vat, deadline, opened_us: self.now_us, boot });
        self.severance.reaches(id, vat.kernel);
        self.note(vat.kernel, Fact::Opened);
        id
    }

    pub fn send(&mut self, sender: Option<Vat>, target: Label, method: &'static str, one_way: bool) -> Id {
        let id = self.next_id();
        let sent = sender.map_or(Sent::Maybe, |vat| Sent::At(self.note(vat.kernel, Fact::Sent(id))));
        let (delivery, ran_in_lost_history, waits) = (None, false, vec![]);
        let call = Call {
            sender,
            sent,
            turn: self.next_turn(),
            past: self.past_of(sender, target.id, target.kind),
            target,
            method,
            one_way,
            made_us: self.now_us,
            expiry: None,
            failed_at_once: false,
            for_client: sender.and(self.made.for_client),
            met_a_long_outbox: sender.and(self.made.for_client).is_some(),
            declined: None,
            last_crank_us: None,
            outlived_key: false,
            delivery,
            ran_in_lost_history,
            waits,
        };
        if let Some(vat) = call.for_client.and(sender) {
            self.kernels[vat.kernel].sent_for_clients.push(id);
        }
        match sender.filter(|_| target.kind == Kind::Object) {
            Some(vat) => [vat.kernel, self.home(target.id)]
                .into_iter()
                .for_each(|kernel| self.severance.reaches(id, kernel)),
            None => self.severance.goes_with(id, target.id),
        }
        self.add_promise(Origin::Call(Box::new(call)))
    }

    fn next_turn(&mut self) -> u64 {
        self.turns += 1;
        self.turns
    }

    pub fn set_expiry(&mut self, id: Id, expiry: Option<Due>) {
        self.call_mut(id).expiry = expiry;
    }

    /// A client's call reaches a kernel under its key. The key lasts while the call is open, and for a time after.
    pub fn present_key(&mut self, id: Id) {
        let (call, promise) = (self.call(id), self.promise(id));
        let is_alive = |delivery: Delivered| !self.doomed.contains(&self.object(delivery.object).vat);
        let is_open = promise.decision.is_none() && call.delivery.is_some_and(is_alive);
        let kept_until_us = call.last_crank_us.unwrap_or(call.made_us) + self.outcome_retention_ms * 1000;
        self.call_mut(id).outlived_key |= !is_open && kept_until_us <= self.now_us + 1000;
    }

    /// A client's call was refused, so it must not have run and must never run.
    pub fn refuse(&mut self, id: Id) {
        let call = self.call_mut(id);
        assert!(call.delivery.is_none_or(|was| !was.committed), "marks: {id:?} was refused, but it ran");
        call.sent = Sent::Undone;
    }

    /// A call to a promise may have been waiting on the old disk, and be forwarded again from there. A client's
    /// may be retried on a disk that has forgotten its key, or after that has expired.
    fn may_run_twice(&self, id: Id) -> bool {
        let call = self.call(id);
        call.outlived_key
            || self.predates_rollback(id) && (call.target.kind == Kind::Promise || call.sender.is_none())
    }

    /// A call has reached `object`, and its first crank has committed or been rolled back.
    pub fn deliver(&mut self, id: Id, object: Id, committed: bool) {
        let vat = self.object(object).vat;
        if !self.may_run_twice(id) {
            self.check_delivery(id, object, vat, committed);
            self.check_order(id, vat);
            self.check_causal_order(id, vat);
        }
        let (stamp, at_us) = (self.note(vat.kernel, Fact::Delivered(id)), self.now_us);
        let call = self.call_mut(id);
        call.ran_in_lost_history |= call.delivery.is_some_and(|earlier| earlier.committed);
        call.delivery = Some(Delivered { stamp, at_us, object, committed });
    }

    /// Checks that a call which is about to run was sent, and may be known here.
    pub fn check_arrival(&self, id: Id, object: Id) {
        let Object { vat, revoked } = *self.object(object);
        assert!(!revoked, "revocation: {id:?} reached {object:?}, which was revoked");
        match self.call(id).sent {
            Sent::At(stamp) => assert!(
                self.is_visible(stamp, Some(vat.kernel)),
                "nothing leaves early: {id:?} reached {vat:?} before its sender's crank was durable"
            ),
            Sent::Maybe => {}
            Sent::Undone if self.call(id).sender.is_none() && self.predates_rollback(id) => {}
            Sent::Undone => panic!("atomic cranks: {id:?} arrived, but the crank that sent it was undone"),
        }
    }

    /// A refusal is not recorded under a client's key, so a retry is a fresh delivery.
    fn may_be_delivered(&self, id: Id) -> bool {
        let call = self.call(id);
        call.delivery.is_none_or(|earlier| call.sender.is_none() && !earlier.committed && self.may_refuse(id))
    }

    fn check_delivery(&self, id: Id, object: Id, vat: Vat, committed: bool) {
        let call = self.call(id);
        assert!(self.may_be_delivered(id), "exactly once: {id:?} was delivered twice");
        assert!(
            !matches!(call.declined, Some(Declined::At(_))) || call.sender.is_none(),
            "marks: {id:?} was delivered after it had been declined"
        );
        let right = match call.target.kind {
            Kind::Object => call.target.id == object,
            _ => self.may_end(call.target.id, Some(vat.kernel), |end| end == Decision::Object(object)),
        };
        assert!(right, "identity: {id:?} was sent to {:?} but reached {object:?}", call.target.id);
        let denied =
            matches!(self.promise(id).sightings().next(), Some(Seen::Rejected(_, Effect::DidNotRun)));
        assert!(
            !(denied && committed) || self.predates_rollback(id),
            "marks: {id:?} ran after its sender was told that it did not"
        );
    }

    fn check_order(&mut self, id: Id, to: Vat) {
        let call = self.call(id);
        let Some(from) = call.sender else { return };
        let lane = match call.target {
            Label { kind: Kind::Promise, id: promise, route } => Lane::Promise { from, promise, route },
            _ if from.kernel == to.kernel => Lane::Local { from, to },
            _ => Lane::Peer { from: from.kernel, to },
        };
        let last = self.lanes.insert(lane, id);
        assert!(
            last.is_none_or(|last| self.call(last).turn < self.call(id).turn),
            "order: {id:?} ran after {last:?}, which was sent later on {lane:?}"
        );
        self.note(to.kernel, Fact::Ordered(lane, last));
    }

    /// A call has ended. If it had trapped while suspended, its result was rejected then, and this is only a retry.
    pub fn finish(&mut self, kernel: usize, id: Id, decision: Decision) {
        self.call_mut(id).last_crank_us = Some(self.now_us);
        let trap = |code| matches!(code, Code::Trapped | Code::OutOfFuel | Code::OutOfMemory);
        match self.promise(id).decision {
            Some((_, Decision::Rejected(code))) if trap(code) && !self.may_run_twice(id) => {}
            _ => self.decide(kernel, id, decision),
        }
    }

    fn decide(&mut self, kernel: usize, id: Id, decision: Decision) {
        let stamp = self.note(kernel, Fact::Decided(id));
        match decision {
            Decision::Object(object) => self.severance.reaches(id, self.home(object)),
            Decision::Follows(leader) => self.severance.goes_with(id, leader),
            Decision::Value(_) | Decision::Rejected(_) => {}
        }
        let forked = self.predates_rollback(id);
        let promise = self.promise_mut(id);
        if let Some((_, earlier)) = promise.decision.replace((stamp, decision)) {
            let retried = matches!(&promise.origin, Origin::Call(call) if call.sender.is_none());
            assert!(forked || retried, "one outcome: {id:?} was decided as {earlier:?}, then {decision:?}");
            promise.lost_decisions.push(earlier);
        }
    }

    /// A vat used a resolver, and the kernel said whether that was `in_time`.
    pub fn resolve(&mut self, id: Id, decision: Decision, in_time: bool) {
        let promise = self.promise(id);
        let Origin::Open { vat, .. } = promise.origin else { panic!("{id:?} has no resolver") };
        let seen = promise.sightings().find(|seen| !self.may_meet_lost_state(id) && !self.is_loss(*seen));
        let undecided = promise.decision.is_none();
        assert!(
            !(undecided && matches!(seen, Some(Seen::Rejected(Code::Abandoned, _)))),
            "reachability: {id:?} was rejected as abandoned while {vat:?} could reach its resolver"
        );
        if in_time {
            assert!(seen.is_none(), "one outcome: {id:?} was resolved after it was seen as {seen:?}");
            self.decide(vat.kernel, id, decision);
        } else {
            let expired = [Code::Overdue, Code::PeerRestarted { state_lost: false }];
            assert!(
                !undecided
                    || self.may_meet_lost_state(id)
                    || expired.iter().any(|&code| self.may_lapse(id, code)),
                "open promises: {vat:?} was told that it was too late to resolve {id:?}"
            );
        }
    }

    pub fn wait(
        &mut self,
        call: Id,
        vat: Vat,
        promises: Vec<Id>,
        until: Until,
        deadline: Option<Due>,
    ) -> u32 {
        let wait = self.waits.len() as u32;
        self.waits.push(Wait {
            call,
            vat,
            promises,
            until,
            deadline,
            state: WaitState::Waiting,
            is_kept: false,
        });
        self.call_mut(call).waits.push(wait);
        self.note(vat.kernel, Fact::Waiting(wait));
        wait
    }

    pub fn waiting(&self, wait: u32) -> &Wait {
        let found = &self.waits[wait as usize];
        assert!(found.state == WaitState::Waiting, "exactly once: {found:?} was resumed");
        found
    }

    /// A call has woken to find, for each promise that it waited on, whether it is fulfilled, if it has settled.
    pub fn check_wake(&self, wait: u32, timed_out: bool, found: &[Option<bool>]) {
        let wait = self.waiting(wait);
        let all = found.iter().all(Option::is_some);
        let due = match wait.until {
            _ if timed_out => wait.deadline.is_some_and(|due| self.has_come(wait.vat.kernel, due)),
            _ if found.is_empty() => wait.deadline.is_none(),
            Until::All => all,
            Until::AllOrRejection => all || found.contains(&Some(false)),
            Until::First => found.iter().any(Option::is_some),
        };
        assert!(due, "waiting: {wait:?} woke early (timed out: {timed_out}), and found {found:?}");
    }

    /// Whether a call whose crank failed is kept: after a trap, or a retry.
    pub fn keeps(&mut self, wait: u32, is_trap: bool) -> bool {
        if is_trap && !std::mem::replace(&mut self.waits[wait as usize].is_kept, true) {
            self.note(self.waits[wait as usize].vat.kernel, Fact::Trapped(wait));
        }
        self.waits[wait as usize].is_kept
    }

    pub fn end_wait(&mut self, wait: u32) {
        self.waits[wait as usize].state = WaitState::Over;
        self.note(self.waits[wait as usize].vat.kernel, Fact::Resumed(wait));
    }
}

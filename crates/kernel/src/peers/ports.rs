//! All that the pairs ask of the vats.
//!
//! The pairs' steps still run alone, with the whole kernel, so each of these is a call and not yet [mail](crate::mail). The
//! vats' own mail is delivered before it returns, unless a pair is in the middle of taking some.

use std::sync::Arc;

use vatkeep_abi::{Code, Rejection};
use vatkeep_wire::{
    Entry, Target,
    trace::{Party, Trace},
};

use crate::{
    Kernel,
    graph::Way,
    mail::ToKernel,
    room::long_part,
    schedule::Source,
    state::{
        Call, Consequence, Decider, Kind, Listener, ObjectId, Outcome, PairId, PromiseId, ReplyTo, Report,
        Slot, VatId,
    },
};

macro_rules! ports {
    ($(fn $name:ident($($argument:ident: $type:ty),*) $(-> $result:ty)?;)+) => {$(
        #[inline]
        pub(crate) fn $name(&mut self, $($argument: $type),*) $(-> $result)? {
            self.with_vats(|vats| vats.$name($($argument),*))
        }
    )+};
}

impl Kernel {
    ports! {
        fn send_call(pair: PairId, target: Target, stands_for: Slot, call: Call, hops: u8);
        fn has_room_to_move_on(way: Way, call: &Call) -> bool;
        fn refuse_target(target: Slot, call: &Call);
        fn fail(reply: ReplyTo, method: &str, error: Rejection);
        fn fix_calls(pair: PairId, vat: Option<VatId>);

        fn owe_result(pair: PairId, number: u64) -> PromiseId;
        fn new_promise(decider: Decider, report: Option<Report>) -> PromiseId;
        fn set_decider(id: PromiseId, decider: Decider);
        fn listen(id: PromiseId, listener: Listener);
        fn unlisten(id: PromiseId, listener: Listener);
        fn settle(id: PromiseId, outcome: Arc<Outcome>);
        fn reject(id: PromiseId, error: Rejection);
        fn reject_later(id: PromiseId, error: Rejection);
        fn put_off(consequence: Consequence);
        fn destination(reply: ReplyTo) -> Option<PairId>;

        fn find_grant(vat: &str, name: &str) -> Result<ObjectId, Rejection>;
        fn new_object(kind: Kind) -> ObjectId;
        fn fire_watches(target: ObjectId, code: Code);

        fn need_to_settle(id: PromiseId, value: &[Slot]);
        fn need_to_pass(pair: PairId, slots: &[Slot]);
        fn need_to_unlisten(id: PromiseId, listener: Listener);
        fn need_watches(target: ObjectId, limit: usize);
    }

    #[inline]
    pub(crate) fn way(&mut self, target: Slot) -> Way {
        self.graph.way(target, &self.vats, &self.peers)
    }

    #[inline]
    pub(crate) fn breakage(&mut self, id: ObjectId) -> Option<Code> {
        self.graph.breakage(id, &self.vats, &self.peers)
    }

    #[inline]
    pub(super) fn must_put_off(&self) -> bool {
        self.vats.has_put_off() || self.log.is_step_full()
    }

    #[inline]
    pub(super) fn admit_for_peer(&mut self, pair: PairId, way: Way, call: Call) {
        self.peers[pair].loose_at = self.with_vats(|vats| vats.admit_passable(way, call, Some(pair)));
    }

    /// Has `apply` take a peer's entry, and ends the overtaking of its earlier calls unless they are still loose.
    #[inline]
    pub(crate) fn keep_order_of(&mut self, pair: PairId, entry: &Entry<'_>, apply: impl FnOnce(&mut Self)) {
        let before = self.peers[pair].loose_at.take_if(|_| !is_unseen(entry));
        apply(self);
        if before != self.peers[pair].loose_at {
            self.fix_calls(pair, before);
        }
    }

    pub(super) fn take_trace(&mut self, pair: PairId, ahead: &[Party], behind: Vec<Party>, trace: Trace) {
        self.mail.kernel.push_back(ToKernel::Trace { pair, ahead: ahead.to_vec(), behind, trace });
    }

    pub(super) fn waits_for_room(&self, pair: PairId) -> bool {
        self.waits.for_room().any(|(source, _)| source == Source::Peer(pair))
    }

    #[inline]
    pub(crate) fn note_entry(&mut self, pair: PairId, entry_bytes: u64) {
        self.peers[pair].long_bytes += long_part(entry_bytes, 1);
    }
}

/// Whether it bears only on what is collected, for which no time is promised.
fn is_unseen(entry: &Entry<'_>) -> bool {
    use Entry::{Claim, Drop, Finish, Forget, Ping, Release};
    matches!(entry, Finish(_) | Forget(_) | Drop { .. } | Claim(_) | Release { .. } | Ping)
}

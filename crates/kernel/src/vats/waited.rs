//! Whether a call that has waited in this kernel may still go on: it may have expired, or a lost history may have sent it.
//!
//! A call in a backup may have gone anywhere, since the promise that it waits on may have settled in another way. So it
//! is never said not to have run, and it leaves only for an incarnation that has confirmed the backup.
//!
//! In a new incarnation, no one has confirmed anything. A call that was behind a promise then goes nowhere, since it may have run
//! at a peer. Nor does a client's or a peer's call run that had yet to: its caller may have had another answer.

use vatkeep_abi::{Code, Effect, Moment, Rejection};

use super::VatStep;
use crate::{
    graph::{Way, broken},
    mail::ToPairs,
    peers::{expired, is_loss},
    state::{Call, Decider, Listener, PairId, Pending, PromiseId, ReplyTo, Report, Slot, VatId},
};

/// Where a call is about to go, whether by reference or by name.
enum Bound {
    /// To a vat, or to another promise's queue.
    Here,
    /// With no pair if it is the first call to a member.
    Away(Option<PairId>),
    Nowhere(Code),
}

fn may_have_been_sent() -> Rejection {
    let text = "the call had yet to leave in a backup, and a lost history may have sent it";
    Rejection::new(Code::PeerRestarted { state_lost: true }, Effect::InDoubt, text)
}

impl VatStep<'_> {
    fn bound(&mut self, target: Slot, call: &Call) -> Bound {
        let code = match self.way(target) {
            Way::Vat(..) | Way::Behind(_) => return Bound::Here,
            Way::Peer(pair, ..) => return Bound::Away(Some(pair)),
            Way::Broken(code) => code,
        };
        let granted = match call.caller {
            Some(_) => self.stored_grant(target),
            None => self.senders_grant(target, call),
        };
        match granted.and_then(|granted| granted.member) {
            Some(member) if member == self.past.party().id => Bound::Here,
            Some(member) => Bound::Away(self.peers.present(member)),
            None => Bound::Nowhere(code),
        }
    }

    /// The call is about to go to `target`, and has waited since the ID `drawn` was. Returns its rejection, if it must not go.
    pub(super) fn doubt_waiting_call(&mut self, drawn: u64, target: Slot, call: &Call) -> Option<Rejection> {
        if drawn > self.ids.last_at_boot {
            return None;
        }
        let is_from_backup = self.past.predates_restore(drawn);
        match self.bound(target, call) {
            Bound::Here => None,
            Bound::Nowhere(code) if is_loss(code) => {
                Some(Rejection { effect: Effect::InDoubt, ..broken(code) })
            }
            Bound::Away(Some(pair)) if !is_from_backup || self.past.backup_had(pair) => {
                self.mail.post(ToPairs::MayHaveLeft(pair));
                None
            }
            Bound::Away(_) | Bound::Nowhere(_) => is_from_backup.then(may_have_been_sent),
        }
    }

    /// The same for the call with this result, as it leaves the queue of `promise`.
    pub(super) fn doubt_call_behind(
        &mut self,
        result: PromiseId,
        promise: PromiseId,
        call: &Call,
    ) -> Option<Rejection> {
        self.doubt_waiting_call(result.0, promise.into(), call)
            .or_else(|| self.predates_incarnation(result).then(may_have_been_sent))
    }

    #[inline]
    fn predates_incarnation(&self, id: PromiseId) -> bool {
        id.0 <= self.ids.last_at_boot && self.past.predates_incarnation(id.0)
    }

    /// Whether this is a peer's call that a vat had queued in an earlier incarnation. Its listener outlasts its pair, to say so.
    pub(super) fn is_earlier_peers_call(&mut self, result: PromiseId) -> bool {
        self.predates_incarnation(result)
            && matches!(
                self.graph.pending(result),
                Some(Pending { decider: Decider::Queued, listener: Some(Listener::Result(pair, _)), .. })
                    if self.peers[*pair].row.has_lost_our_incarnation()
            )
    }

    /// The rejection of a call, or batch, that is about to run at this vat, if a lost history may have answered it.
    #[inline]
    pub(super) fn doubt_queued_call(&mut self, vat: VatId, call: &Call) -> Option<Rejection> {
        let ReplyTo::Promise(result) = call.reply else { return None };
        if !self.predates_incarnation(result) {
            return None;
        }
        let is_clients = self.graph.pending(result)?.report.as_deref().is_some_and(Report::is_clients);
        let is_in_doubt = match is_clients {
            true => !self.routines.is_repeatable(self.vats[vat].row.root, &call.method),
            false => self.is_earlier_peers_call(result),
        };
        let text = "the call had yet to run in a backup, and a lost history may have run it";
        is_in_doubt.then(|| Rejection::new(Code::PeerRestarted { state_lost: true }, Effect::InDoubt, text))
    }

    /// The rejection of a call that has expired, if it is about to leave this kernel.
    pub(super) fn withdraw_if_due(
        &mut self,
        target: Slot,
        call: &Call,
        expiry: Option<Moment>,
    ) -> Option<Rejection> {
        expiry.filter(|expiry| *expiry < self.clock.moment())?;
        matches!(self.bound(target, call), Bound::Away(_)).then(expired)
    }

    /// What this kernel may say of the call with this result.
    pub(super) fn in_view_of_a_restore(&self, result: PromiseId, mut error: Rejection) -> Rejection {
        if error.effect == Effect::DidNotRun && self.past.predates_restore(result.0) {
            error.effect = Effect::InDoubt;
        }
        error
    }
}

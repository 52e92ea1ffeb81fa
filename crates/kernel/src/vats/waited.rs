//! Whether a call that has waited in this kernel may still go on: it may have expired, or a lost history may have sent it.
//!
//! A call in a backup may have gone anywhere, since the promise that it waits on may have settled in another way. So it
//! is never said not to have run, and it leaves only for an incarnation that has confirmed the backup.
//!
//! Nor does a client's call that had yet to run do so in a new incarnation. It may have run in the lost history, and been undone there.

use vatkeep_abi::{Code, Effect, Moment, Rejection};

use super::VatStep;
use crate::{
    graph::{Way, broken},
    mail::ToPairs,
    peers::{expired, is_loss},
    state::{Call, PairId, PromiseId, ReplyTo, Report, Slot, VatId},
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

    /// The rejection of a client's call, or batch, that is about to run at this vat, if a lost history may have run it.
    #[inline]
    pub(super) fn doubt_clients_call(&mut self, vat: VatId, call: &Call) -> Option<Rejection> {
        let ReplyTo::Promise(result) = call.reply else { return None };
        if result.0 > self.ids.last_at_boot
            || !self.past.predates_incarnation(result.0)
            || self.routines.is_repeatable(self.vats[vat].row.root, &call.method)
        {
            return None;
        }
        let is_clients = match self.graph.pending(result)?.report.as_deref()? {
            // The empty key is the kernel's own.
            Report::Client((_, key)) => !key.is_empty(),
            report => matches!(report, Report::Batch { .. }),
        };
        let text = "the call had yet to run in a backup, and a lost history may have run it";
        is_clients.then(|| Rejection::new(Code::PeerRestarted { state_lost: true }, Effect::InDoubt, text))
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

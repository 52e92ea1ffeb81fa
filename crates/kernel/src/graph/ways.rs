//! Where a call to a reference goes, and the errors of one that goes nowhere.

use vatkeep_abi::{Code, Effect, Rejection};
use vatkeep_wire::Target;

use super::Graph;
use crate::{
    peers::Peers,
    state::{Decider, Kind, ObjectId, PairId, PromiseId, PromiseState, Slot, Standing, VatId},
    vats::Vats,
};

#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub(crate) enum Way {
    Vat(VatId, ObjectId),
    /// The slot is the import or promise that stands for the target here.
    Peer(PairId, Target, Slot),
    Behind(PromiseId),
    Broken(Code),
}

/// The error for a call to a reference that broke with `code`.
pub(crate) fn broken(code: Code) -> Rejection {
    let text = match code {
        Code::Revoked => "the object was revoked",
        Code::VatTerminated => "the object's vat was terminated",
        Code::PeerRestarted { .. } => "the incarnation that this belonged to has ended",
        Code::PeerRetired => "the peer that this belonged to, or came from, was retired",
        _ => "the reference names no object",
    };
    Rejection::new(code, Effect::DidNotRun, text)
}

pub(crate) fn undeliverable(code: Code) -> Rejection {
    let text = match code {
        Code::BadTarget => "the call's target was rejected, or is not an object",
        Code::QueueFull => "too many calls are waiting for the target",
        Code::OutboxFull => "the outbox to the target's kernel is full",
        _ => return broken(code),
    };
    Rejection::new(code, Effect::DidNotRun, text)
}

pub(crate) fn target_rejected_as(code: Code) -> Rejection {
    let text = format!("the call's target was rejected as {}", code.name());
    Rejection::new(Code::BadTarget, Effect::DidNotRun, text)
}

fn way_to_peer(peers: &Peers, pair: PairId, target: Target, slot: Slot) -> Way {
    match peers[pair].row.standing {
        Standing::Ended(code) => Way::Broken(code),
        _ => Way::Peer(pair, target, slot),
    }
}

impl Graph {
    pub fn way(&mut self, mut target: Slot, vats: &Vats, peers: &Peers) -> Way {
        let object = loop {
            let id = match target {
                Slot::Object(id) => break id,
                Slot::Promise(id) => id,
            };
            target = match &self.promises().get(&id).expect("what is held exists").state {
                PromiseState::Settled(outcome) => {
                    match outcome.as_ref().as_ref().map(|value| value.as_reference()) {
                        Ok(Some(slot)) => slot,
                        _ => return Way::Broken(Code::BadTarget),
                    }
                }
                // Calls that have yet to be forwarded go first.
                PromiseState::Pending(pending) if pending.queued_calls > 0 => return Way::Behind(id),
                PromiseState::Pending(pending) => match pending.decider {
                    Decider::Follows(leader) => self.skip_followers(leader).into(),
                    Decider::Peer { pair, question, .. } => {
                        return way_to_peer(peers, pair, Target::Promise(question), target);
                    }
                    _ => return Way::Behind(id),
                },
            };
        };
        match &self.objects().get(&object).expect("what is held exists").kind {
            Kind::Local(local) if vats[local.vat].row.terminated => Way::Broken(Code::VatTerminated),
            Kind::Local(local) => Way::Vat(local.vat, object),
            &Kind::Import(import) => match import.gone {
                Some(code) => Way::Broken(code),
                None => way_to_peer(peers, import.pair, Target::Object(import.export), target),
            },
            Kind::Resolver { .. } | Kind::Parcel(_) | Kind::Granted(_) => Way::Broken(Code::BadTarget),
            Kind::Broken(code) => Way::Broken(*code),
        }
    }

    /// Why the object takes no calls, if it is broken.
    pub fn breakage(&mut self, id: ObjectId, vats: &Vats, peers: &Peers) -> Option<Code> {
        match &self.objects().get(&id).expect("what is held exists").kind {
            Kind::Local(local) => vats[local.vat].row.terminated.then_some(Code::VatTerminated),
            Kind::Import(import) => import.gone.or(match peers[import.pair].row.standing {
                Standing::Ended(code) => Some(code),
                _ => None,
            }),
            Kind::Resolver { .. } | Kind::Parcel(_) | Kind::Granted(_) => None,
            Kind::Broken(code) => Some(*code),
        }
    }

    /// The end of the chain of promises that `id` follows.
    pub fn last_leader(&mut self, mut id: PromiseId) -> PromiseId {
        while let Some(&Decider::Follows(leader)) = self.decider(id) {
            id = self.skip_followers(leader);
        }
        id
    }
}

//! What peers' calls and answers set off, once their pair has checked them and turned their names into IDs.

use std::sync::Arc;

use vatkeep_abi::Code;
use vatkeep_wire::Question;

use super::VatStep;
use crate::{
    graph::{Way, undeliverable},
    mail::{Callee, GrantName, Incoming, ToPairs},
    state::{
        ByName, Call, Decider, Kind, Message, ObjectId, Outcome, PairId, PromiseId, ReplyTo, Slot, VatId,
    },
};

/// A call that has been passed from promise to promise this often waits for its target to settle.
const MAX_HOPS: u8 = 8;

impl VatStep<'_> {
    #[inline]
    pub(super) fn take_call(&mut self, call: Incoming) {
        let pair = call.pair;
        let before = self.vats.loose_at.remove(&pair);
        let after = self.route_from_peer(call);
        self.vats.loose_at.extend(after.map(|vat| (pair, vat)));
        if before != after {
            self.fix_calls(pair, before);
        }
    }

    pub(super) fn fix_loose_calls(&mut self, pair: PairId) {
        let vat = self.vats.loose_at.remove(&pair);
        self.fix_calls(pair, vat);
    }

    /// Returns the vat at which it may now be overtaken.
    #[inline]
    fn route_from_peer(
        &mut self,
        Incoming { pair, callee, method, args, reply, hops }: Incoming,
    ) -> Option<VatId> {
        let (target, caller) = match callee {
            // No limit refuses a flush, so it must wait for nothing but the calls ahead of it. Its sender has seen its
            // target resolve. One that breaks this rule may have come by way of an honest kernel.
            Callee::Slot(Slot::Promise(id))
                if method.is_empty()
                    && let leader = self.graph.last_leader(id)
                    && self.graph.pending(leader).is_some() =>
            {
                (Err(undeliverable(Code::BadTarget).into()), None)
            }
            Callee::Slot(slot) => (Ok((slot, self.way(slot))), None),
            Callee::Grant(grant) => {
                let (GrantName { vat, name }, address) = *grant;
                let target = self.expect_grant(&vat, &name).map(|(vat, it)| (it.into(), Way::Vat(vat, it)));
                (target.map_err(Box::new), Some(Box::new(ByName { address, grant: Some(name) })))
            }
            Callee::None(error) => (Err(error), None),
        };
        let (target, mut way) = target.map_err(|error| self.fail(reply, &method, *error)).ok()?;
        let reply = match reply {
            ReplyTo::Asker(pair, number) if method.is_empty() || !self.policy().runs_at_once(way) => {
                ReplyTo::Promise(self.owe_result(pair, number))
            }
            reply => reply,
        };
        let call = Call { method, args, reply, caller, sender: None, items: 0 };
        self.note_call(way, &call, |step| format!("peer {}", step.peers[pair].row.peer));
        if let Way::Peer(_, _, Slot::Promise(promise)) = way
            && hops >= MAX_HOPS
        {
            way = Way::Behind(promise);
        }
        if !self.has_room_to_move_on(way, &call) {
            way = Way::Broken(Code::OutboxFull);
        }
        match way {
            Way::Broken(Code::BadTarget) => self.refuse_target(target, &call),
            Way::Peer(onward, target, slot) if call.method.is_empty() || !self.policy().is_space_low() => {
                self.send_call(onward, target, slot, call, hops.saturating_add(1))
            }
            _ => return self.admit_passable(way, call, Some(pair)),
        }
        None
    }

    #[inline]
    pub(super) fn take_answer(
        &mut self,
        pair: PairId,
        question: Question,
        id: PromiseId,
        outcome: Arc<Outcome>,
    ) {
        let Some(reference) = outcome.as_ref().as_ref().ok().and_then(Message::as_reference) else {
            return self.settle(id, outcome);
        };
        let pipelined = matches!(self.graph.decider(id), Some(Decider::Peer { pipelined: true, .. }));
        match reference {
            Slot::Object(object) if pipelined && !self.keeps_order(pair, object) => {
                self.embargo(pair, question, id, object)
            }
            _ => self.settle(id, outcome),
        }
        self.mail.post(ToPairs::Finish(pair, question));
    }

    /// Whether direct calls to `object` stay behind those already sent along the pair's stream.
    fn keeps_order(&mut self, pair: PairId, object: ObjectId) -> bool {
        self.breakage(object).is_some()
            || matches!(self.graph.object(object).kind, Kind::Import(import) if import.pair == pair)
    }
}

//! What a slice of a job will read, as [`super::needs`] says it of other steps.

use vatkeep_wire::{Export, Question, Tag};

use super::needs::Slots;
use crate::{
    Kernel,
    state::{
        CallId, Consequence, Decider, EndStep, Kind, Local, ObjectId, PairId, Pending, PromiseId,
        PromiseState, ReplyTo, SequelStage, VatId, Work,
    },
};

impl Kernel {
    /// `limit` is the job's own.
    pub(crate) fn need_job(&mut self, work: Work, limit: usize) {
        match work {
            Work::Maps { owner, .. } => self.need_to_clear_maps(owner, limit),
            Work::Listeners(id) => self.need(id),
            Work::Watchers(target, _) => self.need_watches(target, limit),
            Work::Restarted(before) => {
                for id in self.db.volatile.keys(&PromiseId(0), limit, |id| *id < before) {
                    self.need_to_settle(id, &[]);
                }
            }
            Work::Terminate { vat, objects, from } => {
                self.need_to_sweep_terminated(vat, objects, from, limit)
            }
            Work::EndPair { pair, step, from } => self.need_to_sweep_ended(pair, step, from, limit),
            Work::DeadLetters { through } => _ = self.first_dead_letters(through, limit),
            Work::CountCalls => self.need_to_count_calls(limit),
            Work::Reindex { from, .. } => {
                from.map(|from| self.graph.objects().slice(&from, 16 * limit, |_, _| {}));
            }
        }
    }

    pub(crate) fn need_consequence(&mut self, consequence: &Consequence) {
        match *consequence {
            Consequence::Settle(id, ref outcome) => {
                self.need_to_settle(id, outcome.as_ref().as_ref().map_or(&[], |value| &value.slots))
            }
            Consequence::Follow(id) | Consequence::Forward(id) => {
                let target = match self.graph.decider(id) {
                    Some(&Decider::Follows(leader)) => leader,
                    _ => id,
                };
                self.need_way(target.into());
                self.need_to_settle(id, &[target.into()]);
            }
            Consequence::Move(id, ref places) => {
                self.need_way(id.into());
                let leader = self.last_leader(id);
                let mut value = self.need_value_of(leader);
                value.push(leader.into());
                let end = places.end.min(places.start.saturating_add(self.step_rows() as u32));
                self.need_to_move(id, places.start..end, &value, super::needs::MAX_DEPTH);
            }
            Consequence::Tell(id) => {
                let value = self.need_value_of(id);
                self.need_to_notify_more(id, &value, 2);
            }
            Consequence::Send { target, ref call, .. } => {
                self.need_way(target);
                if let ReplyTo::Promise(result) = call.reply {
                    self.need(result);
                }
                match self.pair_of(target) {
                    Some(pair) => self.need_to_pass(pair, &call.args.slots),
                    None => self.need_all(&call.args.slots),
                }
            }
            Consequence::Revoke(id) => self.need_to_break(id),
            Consequence::Sequels => _ = self.need_sequels(SequelStage::Sent),
        }
    }

    /// Returns whether there are any.
    pub(crate) fn need_sequels(&mut self, stage: SequelStage) -> bool {
        let keys = self.first_sequels(stage, self.step_rows());
        for key @ &(_, pair, id) in &keys {
            let Some(&number) = self.db.sequels.get(key) else { continue };
            if self.db.answers.get(&(pair, Question::Passed(number))).is_some() {
                self.need_to_pass(pair, &[id.into()]);
            }
        }
        !keys.is_empty()
    }

    fn need_to_sweep_terminated(&mut self, vat: VatId, objects: bool, from: u64, limit: usize) {
        if self.db.alarm_kinds.get(&vat).is_some() {
            return self.first_alarms_of(vat).iter().for_each(|key| self.need_alarm(key));
        }
        let mut found = Vec::new();
        if objects {
            self.graph.objects().slice(&ObjectId(from), limit, |id, object| {
                if matches!(object.kind, Kind::Local(Local { vat: owner, .. }) | Kind::Resolver { vat: owner, .. } if owner == vat) {
                    found.push(id.0);
                }
            });
            return found.into_iter().for_each(|id| self.need_to_break(ObjectId(id)));
        }
        self.db
            .suspended
            .slice(&CallId(from), limit, |id, call| found.extend((call.vat == vat).then_some(id.0)));
        for id in found.into_iter().map(CallId) {
            self.need_to_wake(id);
            self.need_suspended(id).inspect(|reply| self.need_to_reply(*reply, &[]));
        }
    }

    fn need_claims(&mut self, pair: PairId, limit: usize) {
        for key in self.db.claims.keys(&(pair, 0), limit, |key| key.0 == pair) {
            self.db.claims.get(&key).inspect(|claim| _ = self.db.unconfirmed.get(&claim.import));
        }
    }

    fn need_to_sweep_ended(&mut self, pair: PairId, step: EndStep, from: u64, limit: usize) {
        let mut held = Slots::new();
        match step {
            EndStep::Promises if self.peers[pair].row.awaited == 0 => {}
            EndStep::Promises => {
                let mut lost = Vec::new();
                self.graph.promises().slice(&self.peers.lost_from, limit, |id, promise| {
                    if let PromiseState::Pending(Pending { decider: Decider::Peer { pair, .. }, .. }) =
                        promise.state
                    {
                        lost.extend(self.peers[pair].has_ended().then_some(*id));
                    }
                });
                lost.into_iter().for_each(|id| self.need_to_settle(id, &[]));
            }
            EndStep::Outbox => _ = self.need_chunk(pair, self.peers[pair].row.first_chunk),
            EndStep::Watches => {
                let mut targets = Vec::new();
                self.db.watches.slice(&(ObjectId(from), ObjectId(0)), limit, |key, ()| targets.push(key.0));
                targets.dedup();
                targets.into_iter().for_each(|target| self.need_watches(target, self.limits.slice_rows));
            }
            EndStep::Claims => self.need_claims(pair, limit),
            EndStep::Passed => {
                for key in self.db.passed.keys(&(pair, 0), limit, |key| key.0 == pair) {
                    held.extend(self.db.passed.get(&key).map(|id| (*id).into()));
                }
            }
            EndStep::Answers => {
                for key in self.db.answers.keys(&(pair, Question::Result(0)), limit, |key| key.0 == pair) {
                    self.need_answer(pair, key.1);
                }
            }
            EndStep::Pins => {
                self.need_claims(pair, limit);
                for key in self.db.pins.keys(&(pair, 0), limit, |key| key.0 == pair) {
                    held.extend(self.db.pins.get(&key).map(|id| (*id).into()));
                }
            }
            EndStep::Exports => {
                for key in self.db.exports.keys(&(pair, ObjectId(from)), limit + 1, |key| key.0 == pair) {
                    held.extend(self.db.exports.get(&key).map(|_| key.1.into()));
                }
            }
            EndStep::Imports => {
                let start = (pair, Export { number: from, tag: Tag::default() });
                for key in self.db.imports.keys(&start, limit, |key| key.0 == pair) {
                    self.db.strays.get(&self.import_name(pair, key.1));
                    held.extend(self.db.imports.get(&key).map(|id| (*id).into()));
                }
            }
        }
        self.need_all(&held);
    }
}

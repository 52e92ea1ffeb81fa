//! What steps will read. Each function here is for a probe: it reads the rows that the step of the same name will, and
//! goes as far as those that are at hand let it.

use smallvec::SmallVec;
use vatkeep_abi::Deadline;
use vatkeep_wire::Question;

use super::VatStep;
use crate::{
    graph::{MAX_DEPTH, Quarry, Slots},
    state::{
        AlarmKey, AlarmTimer, CallId, Consequence, Decider, Expiry, Kind, Listener, Local, ObjectId, PairId,
        PromiseId, ReplyTo, Report, Scope, Slot, Stage, Task, VatId, first_map_key, key_slot,
    },
    timers::Dial,
};

impl VatStep<'_> {
    /// For an entry that names these.
    pub(crate) fn need_to_pass(&mut self, pair: PairId, slots: &[Slot]) {
        self.need_to_pass_within(pair, slots, 2);
    }

    fn need_to_pass_within(&mut self, pair: PairId, slots: &[Slot], depth: u32) {
        for &slot in slots {
            self.graph.need(slot);
            match slot {
                Slot::Object(id) => match self
                    .graph
                    .counts(slot)
                    .zip(self.graph.objects().get(&id))
                    .map(|(counts, it)| (&it.kind, counts.exports))
                {
                    Some((Kind::Broken(_), exports)) => {
                        self.pair_rows.need_stray(id);
                        if exports > 0 {
                            self.pair_rows.need_export(pair, id);
                        }
                    }
                    Some((_, 1..)) => self.pair_rows.need_export(pair, id),
                    _ => {}
                },
                Slot::Promise(id) if self.graph.pending(id).is_some() => {
                    if !self.log.backing().is_young(id.0) {
                        self.pair_rows.need_answer(pair, Question::Passed(id.0));
                    }
                }
                Slot::Promise(id) if depth > 0 => {
                    self.pair_rows.need_sequels(pair, id);
                    let held = self.graph.promises().get(&id).map(|it| Slots::from_slice(it.slots()));
                    self.need_to_pass_within(pair, &held.unwrap_or_default(), depth - 1);
                }
                Slot::Promise(_) => {}
            }
        }
    }

    /// For answering a call with a value that holds these.
    #[inline]
    pub(crate) fn need_to_reply(&mut self, reply: ReplyTo, value: &[Slot]) {
        match reply {
            ReplyTo::Promise(result) => self.need_to_settle(result, value),
            ReplyTo::Asker(pair, _) => self.need_to_pass(pair, value),
            ReplyTo::OneWay { .. } | ReplyTo::Nobody => {}
        }
    }

    pub(crate) fn need_to_settle(&mut self, id: PromiseId, value: &[Slot]) {
        self.graph.need_all(value);
        self.need_to_settle_within(id, value, MAX_DEPTH);
        if let [Slot::Promise(leader)] = *value {
            // It follows the end of that one's chain, or takes its value.
            let end = self.graph.last_leader(leader);
            let held = self.graph.need_value_of(end);
            let end = [end.into()];
            self.need_to_settle_within(id, if held.is_empty() { &end } else { &held }, MAX_DEPTH);
        }
    }

    fn need_to_settle_within(&mut self, id: PromiseId, value: &[Slot], depth: u32) {
        self.graph.need(id);
        let Some(pending) = self.graph.pending(id).filter(|_| depth > 0) else { return };
        if let Some(Report::Client(key)) = pending.report.as_deref() {
            self.clients.need_to_answer(key, self.log.backing().is_young(id.0));
        }
        let report = match pending.report.as_deref() {
            Some(report @ (Report::Batch { .. } | Report::Returned { reply: ReplyTo::Promise(_), .. })) => {
                Some(report.clone())
            }
            _ => None,
        };
        let (listener, has_more, queued) =
            (pending.listener, pending.more_listeners > 0, pending.queued_calls);
        let (decider, is_waiter) = (pending.decider.clone(), pending.waiter);
        if matches!(pending.report.as_deref(), Some(Report::Client(_))) {
            self.graph.lends_to_keys(id);
        }
        match report {
            Some(Report::Batch { open }) => self.need_to_end_items(id, open),
            Some(Report::Returned { reply, .. }) => self.need_to_reply(reply, &[]),
            _ => {}
        }
        match decider {
            Decider::Open { expiry: Expiry::Stated(time), .. } => {
                self.timers.need_deadline(Deadline::Wall(time), id.0)
            }
            Decider::Open { expiry: Expiry::Span(moment), .. } => {
                self.timers.need_deadline(Deadline::Steady(moment), id.0)
            }
            Decider::Open { expiry: Expiry::Default { uptime_ms, .. }, .. } => {
                self.timers.on(Dial::Uptime).get(&(uptime_ms, id.0));
                self.db.volatile.get(&id);
            }
            Decider::Follows(leader) => self.need_to_unlisten(leader, Listener::Follower(id)),
            Decider::Dormant(parcel) => self.graph.need(parcel),
            Decider::Embargo(object) => self.graph.need(object),
            Decider::Peer { pipelined: true, .. } => {
                self.last_call(id).inspect(|result| _ = self.graph.pending(*result));
            }
            Decider::Queued | Decider::Behind(_) | Decider::Suspended(_) | Decider::Peer { .. } => {}
        }
        if is_waiter {
            self.graph.suspects(Quarry::Deadlock).get(&id.into());
        }
        self.need_to_move(id, 0..queued, value, depth);
        if let Some(listener) = listener {
            self.need_to_notify(listener, value, depth - 1);
        }
        if has_more {
            self.need_to_notify_more(id, value, depth.min(2) - 1);
        }
    }

    /// For the calls at these places of the promise's queue, which go on to `value`.
    pub(super) fn need_to_move(
        &mut self,
        id: PromiseId,
        places: std::ops::Range<u32>,
        value: &[Slot],
        depth: u32,
    ) {
        for place in places {
            let Some(call) = self.db.behind.get(&(id, place)).map(|row| &row.call) else { continue };
            let (args, reply) = (Slots::from_slice(&call.args.slots), call.reply);
            match value.first().and_then(|target| self.graph.pair_of(*target)) {
                Some(pair) => self.need_to_pass(pair, &args),
                None if let Some(it) = value.first().and_then(|target| self.stored_grant(*target)) => {
                    self.need_to_call_grant(&it, &args)
                }
                None => self.graph.need_all(&args),
            }
            if let ReplyTo::Promise(result) = reply {
                self.need_to_settle_within(result, &[], depth - 1);
            }
        }
    }

    pub(super) fn need_to_notify_more(&mut self, id: PromiseId, value: &[Slot], depth: u32) {
        for key in self.db.listeners.keys(&(id, Listener::FIRST), self.limits.slice_rows, |key| key.0 == id) {
            self.db.listeners.get(&key);
            self.need_to_notify(key.1, value, depth);
        }
    }

    fn need_to_notify(&mut self, listener: Listener, value: &[Slot], depth: u32) {
        let (pair, question) = match listener {
            Listener::Call(call) => return self.need_to_wake(call),
            Listener::Follower(other) => return self.need_to_settle_within(other, value, depth),
            Listener::Embargo(other) => {
                let Some(&Decider::Embargo(object)) = self.graph.decider(other) else { return };
                return self.need_to_settle_within(other, &[object.into()], depth);
            }
            Listener::Result(pair, number) => (pair, Question::Result(number)),
            Listener::Passed(pair, number) => (pair, Question::Passed(number)),
        };
        self.pair_rows.need_answer(pair, question);
        self.need_to_pass(pair, value);
    }

    pub(crate) fn need_to_unlisten(&mut self, id: PromiseId, listener: Listener) {
        self.graph.need(id);
        if self.graph.pending(id).is_some_and(|pending| pending.listener != Some(listener)) {
            self.db.listeners.get(&(id, listener));
        }
    }

    pub(crate) fn need_to_wake(&mut self, id: CallId) {
        if self.graph.holds_only_warm(id.0) {
            return;
        }
        let Some(call) = self.db.suspended.get(&id).filter(|call| call.stage == Stage::Waiting) else {
            return;
        };
        // A long join is poked once for each of its promises, and looks only at its ends until the last.
        let (promises, deadline) = (call.promises.iter().rev().take(64).copied(), call.deadline);
        for promise in promises.collect::<SmallVec<[_; 4]>>() {
            self.need_to_unlisten(promise, Listener::Call(id));
        }
        if let Some(deadline) = deadline {
            self.timers.need_deadline(deadline, id.0);
        }
    }

    /// For [`Self::take_suspended`]. Returns where its result goes.
    pub(crate) fn need_suspended(&mut self, id: CallId) -> Option<ReplyTo> {
        let call = self.db.suspended.get(&id)?;
        let (mut held, reply) = (Slots::from_slice(&call.state.slots), call.reply);
        held.extend(call.promises.iter().map(|promise| Slot::from(*promise)));
        self.graph.need_all(&held);
        Some(reply)
    }

    /// For taking a task off its queue, and up to the start of its crank.
    pub(crate) fn need_task(&mut self, vat: VatId, place: u64) {
        let (mut held, mut reply, mut called, mut grant) = (Slots::new(), None, None, None);
        let mut batch = None;
        match self.queued_task(vat, place) {
            Some(&Task::Resume(id)) => {
                if self.graph.holds_only_warm(id.0) && !self.vats[vat].row.terminated {
                    return;
                }
                reply = self.need_suspended(id);
            }
            Some(task) => {
                task.each_slot(|slot| held.push(slot));
                if let Task::Call { target, call } = task {
                    (reply, called) = (Some(call.reply), Some((*target, call.method.is_empty())));
                    grant = call.grant().cloned();
                    batch = (call.items > 0).then(|| (call.batch(), call.items));
                    if let ReplyTo::Promise(result) = call.reply {
                        held.push(result.into());
                    }
                }
            }
            None => {}
        }
        batch.inspect(|&(batch, items)| self.need_batch(batch, items));
        let found = grant.filter(|_| !self.vats[vat].row.terminated).map(|name| self.grant_of(vat, &name));
        held.extend(found.iter().flatten().map(|target| Slot::from(*target)));
        self.graph.need_all(&held);
        // A crank probes for its own reply, but some tasks are answered without one.
        let has_no_crank = self.vats[vat].row.terminated || called.is_some_and(|(target, is_flush)| {
            let is_broken =
                matches!(self.graph.objects().get(&target), Some(it) if !matches!(it.kind, Kind::Local(_)));
            is_flush || is_broken || matches!(found, Some(Err(_))) || self.vats[vat].is_swamped()
        });
        reply.filter(|_| has_no_crank).inspect(|reply| self.need_to_reply(*reply, &[]));
    }

    pub(crate) fn need_alarm(&mut self, key: &AlarmKey) {
        self.db.alarm_kinds.get(&key.0);
        match self.db.pending_alarms.get(key) {
            Some(AlarmTimer::Deadline(timer)) => _ = self.timers.on(Dial::Wall).get(timer),
            Some(AlarmTimer::Span(timer)) => _ = self.timers.on(Dial::Steady).get(timer),
            None => _ = self.db.raised_alarms.get(key),
        }
    }

    /// For collecting or emptying it.
    pub(crate) fn need_to_dismantle(&mut self, slot: Slot) {
        self.graph.need(slot);
        let id = match slot {
            Slot::Object(id) => id,
            Slot::Promise(id) if self.graph.holds_only_warm(id.0) => return,
            Slot::Promise(id) => {
                self.graph.need_value_of(id);
                return self.need_to_disown(id);
            }
        };
        let is_watched = self.graph.counts(slot).is_some_and(|counts| counts.watched);
        let Some(object) = self.graph.objects().get(&id) else { return };
        match object.kind {
            Kind::Local(ref local) => {
                let (slots, has_maps) = (&local.state.slots, local.has_maps);
                // More than that are passed on to be released later.
                let held = Slots::from_slice(if slots.len() > self.limits.slice_rows { &[] } else { slots });
                self.graph.need_all(&held);
                if has_maps {
                    self.need_to_clear_maps(id, 8);
                }
            }
            Kind::Import(import) => self.pair_rows.need_import(import),
            Kind::Granted(_) => {}
            Kind::Parcel(promise) => self.graph.need(promise),
            Kind::Resolver { promise, .. } => self.need_to_settle(promise, &[]),
            Kind::Broken(_) => self.pair_rows.need_stray(id),
        }
        if is_watched {
            self.need_watches(id, self.limits.slice_rows);
        }
    }

    pub(crate) fn need_to_disown(&mut self, id: PromiseId) {
        if let Some((pair, alias)) = self.graph.promises().get(&id).and_then(|it| it.relay.as_ref()?.key) {
            self.pair_rows.need_relay(pair, alias);
        }
    }

    pub(crate) fn need_to_break(&mut self, id: ObjectId) {
        self.need_to_dismantle(id.into());
        if let Some(exports @ 1..) = self.graph.counts(id.into()).map(|counts| counts.exports) {
            self.pair_rows.need_exports(self.peers, id, exports);
        }
    }

    pub(crate) fn need_to_clear_maps(&mut self, owner: ObjectId, limit: usize) {
        let (mut keys, mut held) = (Vec::new(), Slots::new());
        self.db.maps.scan_within(Scope::Owner, &first_map_key(owner), |key, value| {
            if held.len() <= self.limits.slice_rows {
                held.extend(value.slots.iter().copied().chain(key_slot(key)));
            }
            keys.push(key.clone());
            keys.len() < limit
        });
        keys.iter().for_each(|key| _ = self.db.maps.get(key));
        self.graph.need_all(&held);
    }

    pub(crate) fn need_watches(&mut self, target: ObjectId, limit: usize) {
        self.graph.need(target);
        for key in self.db.watches.keys(&(target, ObjectId(0)), limit, |key| key.0 == target) {
            self.db.watches.get(&key);
            self.graph.need(key.1);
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
                self.graph.need_way(target.into());
                self.need_to_settle(id, &[target.into()]);
            }
            Consequence::Move(id, ref places) => {
                self.graph.need_way(id.into());
                let leader = self.graph.last_leader(id);
                let mut value = self.graph.need_value_of(leader);
                value.push(leader.into());
                let end = places.end.min(places.start.saturating_add(self.limits.step_rows() as u32));
                self.need_to_move(id, places.start..end, &value, MAX_DEPTH);
            }
            Consequence::Rouse(id) => {
                self.graph.need_value_of(id);
                self.need_to_settle(id, &[]);
            }
            Consequence::Tell(id) => {
                let value = self.graph.need_value_of(id);
                self.need_to_notify_more(id, &value, 2);
            }
            Consequence::Send { target, ref call, .. } => {
                self.graph.need_way(target);
                if let ReplyTo::Promise(result) = call.reply {
                    self.graph.need(result);
                }
                match self.graph.pair_of(target) {
                    Some(pair) => self.need_to_pass(pair, &call.args.slots),
                    None if let Some(it) = self.stored_grant(target) => {
                        self.need_to_call_grant(&it, &call.args.slots)
                    }
                    None => self.graph.need_all(&call.args.slots),
                }
            }
            Consequence::Revoke(id) => self.need_to_break(id),
            Consequence::Sequels => {}
        }
    }

    pub(crate) fn need_to_sweep_terminated(&mut self, vat: VatId, objects: bool, from: u64, limit: usize) {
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

    pub(crate) fn need_restarted(&mut self, before: PromiseId) {
        for id in self.db.volatile.keys(&PromiseId(0), self.limits.slice_rows, |id| *id < before) {
            self.need_to_settle(id, &[]);
        }
    }
}

//! What steps will read. Each function here is for a probe: it reads the rows that the step of the same name will, and
//! goes as far as those that are at hand let it.

use smallvec::SmallVec;
use vatkeep_abi::Deadline;
use vatkeep_wire::{self as wire, Entry, Export, Name, Question, Reference, Target, Token};

use crate::{
    Kernel,
    graph::Quarry,
    objects::{first_map_key, key_slot},
    state::{
        AlarmKey, AlarmTimer, Borrower, CallId, Decider, Expiry, Kind, Listener, ObjectId, PairId, PromiseId,
        PromiseState, ReplyTo, Report, Scope, Slot, Stage, Task, Timer, VatId,
    },
};

/// How far a chain of promises is followed.
pub(super) const MAX_DEPTH: u32 = 8;

pub(crate) type Slots = SmallVec<[Slot; 8]>;

impl Kernel {
    /// For a hold or a release.
    #[inline]
    pub(crate) fn need(&mut self, slot: impl Into<Slot>) {
        let slot = slot.into();
        if !self.log.backing().is_young(slot.number()) {
            self.need_old(slot);
        }
    }

    fn need_old(&mut self, slot: Slot) {
        let holds = self.graph.holds(slot);
        if holds.is_some_and(|holds| holds.suspect) {
            self.graph.suspects(Quarry::Garbage).get(&slot);
        }
        // Past a step's allowance, or if what it holds is cold, it will be listed to be collected later.
        if self.graph.deferred_count() > 0 {
            self.graph.is_deferred(slot);
        }
    }

    /// Whether the node or suspended call with this ID needs no probe, and nor does anything that it holds. To hold
    /// something is to write its row, and what has been written since the last checkpoint is in memory.
    #[inline]
    fn holds_only_warm(&self, id: u64) -> bool {
        self.log.backing().is_young(id) && self.graph.deferred_count() == 0
    }

    #[inline]
    pub(crate) fn need_all(&mut self, slots: &[Slot]) {
        slots.iter().for_each(|slot| self.need(*slot));
    }

    /// For [`Self::way`]. Returns the vat that it leads to, if that is known.
    pub(crate) fn need_way(&mut self, mut target: Slot) -> Option<VatId> {
        for _ in 0..8 * MAX_DEPTH {
            self.need(target);
            target = match target {
                Slot::Object(id) => match &self.graph.objects().get(&id)?.kind {
                    Kind::Local(local) => return Some(local.vat),
                    _ => return None,
                },
                Slot::Promise(id) => match &self.graph.promises().get(&id)?.state {
                    PromiseState::Settled(outcome) => outcome.as_ref().as_ref().ok()?.as_reference()?,
                    PromiseState::Pending(pending) => match pending.decider {
                        Decider::Follows(leader) => leader.into(),
                        _ => return None,
                    },
                },
            };
        }
        None
    }

    /// For an entry that names these.
    pub(crate) fn need_to_pass(&mut self, pair: PairId, slots: &[Slot]) {
        self.need_to_pass_within(pair, slots, 2);
    }

    fn need_to_pass_within(&mut self, pair: PairId, slots: &[Slot], depth: u32) {
        for &slot in slots {
            self.need(slot);
            match slot {
                Slot::Object(id) => match self
                    .graph
                    .counts(slot)
                    .zip(self.graph.objects().get(&id))
                    .map(|(counts, it)| (&it.kind, counts.exports))
                {
                    Some((Kind::Broken(_), exports)) => {
                        self.db.stray_names.get(&id);
                        _ = (exports > 0).then(|| self.db.exports.get(&(pair, id)));
                    }
                    Some((_, 1..)) => _ = self.db.exports.get(&(pair, id)),
                    _ => {}
                },
                Slot::Promise(id) if self.graph.pending(id).is_some() => _ = self.has_passed(pair, id),
                Slot::Promise(id) if depth > 0 => {
                    self.number_in_sequels(pair, id);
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
        self.need_all(value);
        self.need_to_settle_within(id, value, MAX_DEPTH);
        if let [Slot::Promise(leader)] = *value {
            // It follows the end of that one's chain, or takes its value.
            let end = self.last_leader(leader);
            let held = self.need_value_of(end);
            let end = [end.into()];
            self.need_to_settle_within(id, if held.is_empty() { &end } else { &held }, MAX_DEPTH);
        }
    }

    /// For the promise, and for holding what it holds.
    pub(crate) fn need_value_of(&mut self, id: PromiseId) -> Slots {
        self.need(id);
        let held = self.graph.promises().get(&id).map(|it| Slots::from_slice(it.slots())).unwrap_or_default();
        self.need_all(&held);
        self.need_to_lend(id);
        match self.graph.value(id) {
            Some((owner, _)) if owner != id => self.need_value_of(owner),
            _ => held,
        }
    }

    fn need_to_settle_within(&mut self, id: PromiseId, value: &[Slot], depth: u32) {
        self.need(id);
        let Some(pending) = self.graph.pending(id).filter(|_| depth > 0) else { return };
        if let Some(Report::Client(key)) = pending.report.as_deref() {
            self.db.urls.get(&key.0);
            self.db.url_keys.get(&key.0);
            if !self.log.backing().is_young(id.0) {
                self.db.has_key(key);
                self.db.open_calls.get(&key.0);
            }
        }
        let (listener, has_more, queued) =
            (pending.listener, pending.more_listeners > 0, pending.queued_calls);
        let (decider, is_waiter) = (pending.decider.clone(), pending.waiter);
        if matches!(pending.report.as_deref(), Some(Report::Client(_))) {
            self.need_to_lend(id);
        }
        match decider {
            Decider::Open { expiry: Expiry::Stated(time), .. } => {
                self.need_deadline(Deadline::Wall(time), id.0)
            }
            Decider::Open { expiry: Expiry::Span(moment), .. } => {
                self.need_deadline(Deadline::Steady(moment), id.0)
            }
            Decider::Open { expiry: Expiry::Default { uptime_ms, .. }, .. } => {
                self.db.expiries.get(&(uptime_ms, id.0));
                self.db.volatile.get(&id);
            }
            Decider::Follows(leader) => self.need_to_unlisten(leader, Listener::Follower(id)),
            Decider::Embargo(object) => self.need(object),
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
            let Some(call) = self.db.behind.get(&(id, place)) else { continue };
            let (args, reply) = (Slots::from_slice(&call.args.slots), call.reply);
            match value.first().and_then(|target| self.pair_of(*target)) {
                Some(pair) => self.need_to_pass(pair, &args),
                None => self.need_all(&args),
            }
            if let ReplyTo::Promise(result) = reply {
                self.need_to_settle_within(result, &[], depth - 1);
            }
        }
    }

    /// The pair that calls to it go to, as far as its own row says.
    pub(super) fn pair_of(&mut self, target: Slot) -> Option<PairId> {
        match target {
            Slot::Object(id) if let Kind::Import(import) = self.graph.objects().get(&id)?.kind => {
                Some(import.pair)
            }
            Slot::Promise(id) if let Decider::Peer { pair, .. } = self.graph.decider(id)? => Some(*pair),
            _ => None,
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
        self.db.answers.get(&(pair, question));
        self.need_to_pass(pair, value);
    }

    fn need_to_unlisten(&mut self, id: PromiseId, listener: Listener) {
        self.need(id);
        if self.graph.pending(id).is_some_and(|pending| pending.listener != Some(listener)) {
            self.db.listeners.get(&(id, listener));
        }
    }

    pub(crate) fn need_to_wake(&mut self, id: CallId) {
        if self.holds_only_warm(id.0) {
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
            self.need_deadline(deadline, id.0);
        }
    }

    /// For [`Self::take_suspended`]. Returns where its result goes.
    pub(crate) fn need_suspended(&mut self, id: CallId) -> Option<ReplyTo> {
        let call = self.db.suspended.get(&id)?;
        let (mut held, reply) = (Slots::from_slice(&call.state.slots), call.reply);
        held.extend(call.promises.iter().map(|promise| Slot::from(*promise)));
        self.need_all(&held);
        Some(reply)
    }

    /// For taking a task off its queue, and up to the start of its crank.
    pub(crate) fn need_task(&mut self, vat: VatId, place: u64) {
        let (mut held, mut reply, mut called) = (Slots::new(), None, None);
        match self.queued_task(vat, place) {
            Some(&Task::Resume(id)) => {
                if self.holds_only_warm(id.0) && !self.vats[vat].row.terminated {
                    return;
                }
                reply = self.need_suspended(id);
            }
            Some(task) => {
                task.each_slot(|slot| held.push(slot));
                if let Task::Call { target, call } = task {
                    (reply, called) = (Some(call.reply), Some((*target, call.method.is_empty())));
                    if let ReplyTo::Promise(result) = call.reply {
                        held.push(result.into());
                    }
                }
            }
            None => {}
        }
        self.need_all(&held);
        // A crank probes for its own reply, but some tasks are answered without one.
        let has_no_crank = self.vats[vat].row.terminated || called.is_some_and(|(target, is_flush)| {
            let is_broken =
                matches!(self.graph.objects().get(&target), Some(it) if !matches!(it.kind, Kind::Local(_)));
            is_flush || is_broken || self.vats[vat].is_swamped()
        });
        reply.filter(|_| has_no_crank).inspect(|reply| self.need_to_reply(*reply, &[]));
    }

    pub(crate) fn need_alarm(&mut self, key: &AlarmKey) {
        self.db.alarm_kinds.get(&key.0);
        match self.db.pending_alarms.get(key) {
            Some(AlarmTimer::Deadline(timer)) => _ = self.db.deadlines.get(timer),
            Some(AlarmTimer::Span(timer)) => _ = self.db.spans.get(timer),
            None => _ = self.db.raised_alarms.get(key),
        }
    }

    pub(crate) fn need_url(&mut self, token: Token) -> Option<Slot> {
        let target = self.db.urls.get(&token)?.target?;
        self.need(target);
        Some(target)
    }

    pub(crate) fn need_to_end_url(&mut self, token: Token) {
        self.db.open_calls.get(&token);
        let lapse = self.db.url_keys.get(&token).and_then(|keys| keys.lapse);
        if let Some(timer) = self.db.urls.get(&token).and_then(|url| url.lease).or(lapse) {
            self.db.expiries.get(&timer);
        }
        if let Some(Slot::Object(id)) = self.need_url(token) {
            self.db.introductions.get(&id);
        }
    }

    pub(crate) fn need_timer(&mut self, timer: &Timer) {
        match *timer {
            Timer::Wake(call) => self.need_to_wake(call),
            Timer::Overdue(promise) => self.need_to_settle(promise, &[]),
            Timer::Alarm(ref key) => self.need_alarm(key),
            Timer::Lease(token) => self.need_to_end_url(token),
            Timer::Release(promise) => self.need(promise),
            Timer::Kept(ref kept) => kept.iter().for_each(|kept| _ = self.need_loan(Borrower::Key(kept.key))),
            Timer::Outcome(_) | Timer::Outcomes(_) => {}
        }
    }

    /// For collecting or emptying it.
    pub(crate) fn need_to_dismantle(&mut self, slot: Slot) {
        self.need(slot);
        let id = match slot {
            Slot::Object(id) => id,
            Slot::Promise(id) if self.holds_only_warm(id.0) => return,
            Slot::Promise(id) => {
                self.need_value_of(id);
                self.lends_to_keys(id);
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
                self.need_all(&held);
                if has_maps {
                    self.need_to_clear_maps(id, 8);
                }
            }
            Kind::Import(import) => _ = self.db.imports.get(&(import.pair, import.export)),
            Kind::Resolver { promise, .. } => self.need_to_settle(promise, &[]),
            Kind::Broken(_) => _ = self.db.stray_names.get(&id).map(|stray| self.db.strays.get(&stray.name)),
        }
        if is_watched {
            self.need_watches(id, self.limits.slice_rows);
        }
    }

    pub(crate) fn need_to_disown(&mut self, id: PromiseId) {
        if let Some((pair, alias)) = self.graph.promises().get(&id).and_then(|it| it.relay.as_ref()?.key) {
            self.db.relays.get(&(pair, alias.0));
        }
    }

    pub(crate) fn need_to_break(&mut self, id: ObjectId) {
        self.need_to_dismantle(id.into());
        if let Some(exports @ 1..) = self.graph.counts(id.into()).map(|counts| counts.exports) {
            self.find_exports(id, exports, None);
        }
    }

    pub(super) fn need_to_clear_maps(&mut self, owner: ObjectId, limit: usize) {
        let (mut keys, mut held) = (Vec::new(), Slots::new());
        self.db.maps.scan_within(Scope::Owner, &first_map_key(owner), |key, value| {
            if held.len() <= self.limits.slice_rows {
                held.extend(value.slots.iter().copied().chain(key_slot(key)));
            }
            keys.push(key.clone());
            keys.len() < limit
        });
        keys.iter().for_each(|key| _ = self.db.maps.get(key));
        self.need_all(&held);
    }

    pub(super) fn need_watches(&mut self, target: ObjectId, limit: usize) {
        self.need(target);
        for key in self.db.watches.keys(&(target, ObjectId(0)), limit, |key| key.0 == target) {
            self.db.watches.get(&key);
            self.need(key.1);
        }
    }
}

/// A peer's entries.
impl Kernel {
    /// Returns the vat that the entry calls, if that is known.
    pub(crate) fn need_entry(&mut self, pair: PairId, entry: &Entry<'_>) -> Option<VatId> {
        match *entry {
            Entry::Call { target, ref args, reply, .. } => {
                if let wire::ReplyTo::Result(number) = reply {
                    self.db.answers.get(&(pair, Question::Result(number)));
                }
                self.need_references(pair, &args.refs);
                let target = match target {
                    Target::Object(name) => ObjectId(name.number).into(),
                    Target::Promise(question) => self.db.answers.get(&(pair, question))?.0,
                };
                return self.need_way(target);
            }
            Entry::Expired { result, ref refs } => {
                self.db.answers.get(&(pair, Question::Result(result)));
                self.need_references(pair, refs);
            }
            Entry::Resolve { question, ref outcome, .. } => {
                let value = self.need_references(pair, outcome.as_ref().map_or(&[], |value| &value.refs));
                let id = match question {
                    Question::Result(number) => PromiseId(number),
                    Question::Passed(number) => *self.db.passed.get(&(pair, number))?,
                };
                self.need_to_settle(id, &value);
            }
            Entry::Finish(question) => self.need_answer(pair, question),
            Entry::Forget(number) => self.db.passed.get(&(pair, number)).copied().map(|id| self.need(id))?,
            Entry::Release { pin } => self.db.pins.get(&(pair, pin)).copied().map(|id| self.need(id))?,
            Entry::Drop { object, .. } | Entry::Claim(object) => {
                self.db.exports.get(&(pair, ObjectId(object.number)));
                self.need(ObjectId(object.number));
            }
            Entry::Claimed { claim, .. } => {
                let import = self.db.claims.get(&(pair, claim))?.import;
                self.db.unconfirmed.get(&import);
                self.need(import);
            }
            Entry::Gone { object, .. } => {
                self.need_import(pair, object).map(|id| self.need_watches(id, self.limits.slice_rows))?
            }
            Entry::Reconcile(ref message) => self.need_reconcile(pair, message),
            _ => {}
        }
        None
    }

    pub(super) fn need_answer(&mut self, pair: PairId, question: Question) {
        match self.db.answers.get(&(pair, question)).map(|answer| answer.0) {
            Some(Slot::Promise(id)) => self.need_to_unlisten(id, Listener::peer(pair, question)),
            Some(object) => self.need(object),
            None => {}
        }
    }

    fn need_import(&mut self, pair: PairId, export: Export) -> Option<ObjectId> {
        self.find_import(pair, export).inspect(|id| self.need(*id))
    }

    /// For [`Self::take_handoff`]. Returns the object, if the kernel has it already.
    pub(crate) fn need_name(&mut self, name: Name) -> Option<Slot> {
        let export = Export { number: name.number, tag: name.tag };
        let known = if (name.home, name.incarnation) == (self.identity.id, self.identity.incarnation) {
            self.own_object(export).map(|(id, _)| id)
        } else {
            let home = self.peers.find(wire::trace::Party { id: name.home, incarnation: name.incarnation });
            home.and_then(|home| self.find_import(home, export))
        };
        let stray = || self.db.strays.get(&name).copied().inspect(|id| _ = self.db.stray_names.get(id));
        let id = known.or_else(stray)?;
        self.db.unconfirmed.get(&id);
        self.need(id);
        Some(id.into())
    }

    /// Returns those that the kernel has already.
    fn need_references(&mut self, pair: PairId, refs: &[Reference]) -> Slots {
        let mut highest = 0;
        let known = |reference: &Reference| match *reference {
            Reference::Mine(export) => {
                // An earlier one may become the pair's highest import, so that this one has to be looked for.
                if export.number <= highest {
                    self.db.imports.get(&(pair, export));
                }
                highest = highest.max(export.number);
                let has_strays = !self.db.strays.is_empty();
                let known = self.need_import(pair, export).map(Slot::from);
                known.or_else(|| has_strays.then(|| self.need_name(self.import_name(pair, export)))?)
            }
            Reference::Yours(Export { number, tag }) => {
                let (home, incarnation) = (self.identity.id, self.identity.incarnation);
                self.need_name(Name { home, incarnation, number, tag })
            }
            Reference::Third { name, .. } => self.need_name(name),
            Reference::Promise(passed) => {
                let own = (passed.origin.home == self.identity.id).then_some(PromiseId(passed.origin.number));
                let relay = self.db.relays.get(&(pair, passed.alias.0)).copied();
                let known = [own, relay, self.db.passed.get(&(pair, passed.number)).copied()];
                known.iter().flatten().for_each(|id| self.need(*id));
                known.into_iter().flatten().next().map(Slot::from)
            }
        };
        refs.iter().filter_map(known).collect()
    }
}

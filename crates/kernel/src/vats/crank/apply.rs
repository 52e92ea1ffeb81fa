//! Committing a crank's draft to the tables. The draft has been checked, so nothing here can fail.

use smol_str::SmolStr;
use vatkeep_abi::Moment;

use super::{
    draft::{Act, Change, Draft, Ending, Finish},
    map_writes::{EntryHolds, MapWrite},
};
use crate::{
    graph::{By, Slots},
    mail::ToPairs,
    state::{
        CodeNo, Consequence, Decider, Kind, Local, Message, ObjectId, PromiseId, ReplyTo, Report, Slot,
        Stage, Suspended, key_slot,
    },
    vats::{
        VatStep,
        grants::{grant_key, may_be_grant},
        suspend::one_way_label,
    },
};

impl VatStep<'_> {
    pub(super) fn apply(
        &mut self,
        draft: &mut Draft,
        code: CodeNo,
        mut ending: Ending,
        mut reply: ReplyTo,
        method: &str,
    ) {
        if let Ending::Return(value) = &mut ending
            && draft.has_only_read()
            && self.answer_read(value)
        {
            return;
        }
        self.store_result();
        // Even a crank that changed nothing has used up IDs and random numbers.
        self.log.note_change();
        self.account_for_sends(draft);
        let root = if let Ending::Started(root) = ending { Some(root) } else { None };
        let unmade = draft.only_returned(&ending);
        if let (Some(begun), ReplyTo::Promise(batch)) = (&draft.batch, reply) {
            let resolver = begun.handle.map(|handle| draft.handles[handle.0 as usize].0.number());
            let (resolver, waits) =
                (ObjectId(resolver.expect("it commits")), matches!(ending, Ending::Wait { .. }));
            reply = self.open_batch((draft.vat, batch), resolver, begun.alone, waits);
            self.vats[draft.vat].note_turned_back(self.clock.now.steady_us, begun.turned_back);
        }
        self.create_rows(draft, root, unmade.map(|it| it.promise));
        let revoked = self.write_records(draft);
        if let Some(root) = root {
            draft
                .first_grants
                .drain(..)
                .for_each(|(name, value)| draft.maps.set(grant_key(root, &name), value));
        }
        self.write_maps(draft);
        if let Some(mut kinds) = draft.alarm_kinds.take() {
            // A timer may have raised an alarm since a crank that ran aside copied these.
            for (kind, stored) in
                kinds.iter_mut().zip(self.db.alarm_kinds.get(&draft.vat).into_iter().flatten())
            {
                kind.raised = stored.raised;
            }
            self.db.alarm_kinds.put(draft.vat, kinds);
        }
        // The crank has a limit of its own. The step's is for what that sets off.
        self.log.count_written(draft.bytes as u64);
        self.log.begin_step();
        draft.acts.extend(revoked.into_iter().map(Act::Revoke));
        for act in draft.acts.drain(..) {
            if self.mail.is_urgent() { self.agenda.acts.push_back(act) } else { self.act(act) }
        }
        let finish = Finish {
            vat: draft.vat,
            code,
            ending,
            reply,
            method: if let ReplyTo::OneWay { .. } = reply { method.into() } else { SmolStr::default() },
            first_new_id: if draft.is_aside { u64::MAX } else { draft.first_new_id },
            unmade,
        };
        if self.mail.is_urgent() {
            self.agenda.acts.push_back(Act::Finish(finish.into()))
        } else {
            self.finish(finish)
        }
    }

    /// Goes on with the acts that urgent mail held up, until there is more.
    pub(crate) fn resume_acts(&mut self) {
        while !self.mail.is_urgent()
            && let Some(act) = self.agenda.acts.pop_front()
        {
            self.act(act);
        }
    }

    #[inline]
    fn finish(&mut self, Finish { vat, code, ending, reply, method, first_new_id, unmade }: Finish) {
        if unmade.is_some_and(|unmade| self.hand_over(vat, unmade, reply)) {
            return;
        }
        let is_final = matches!(&ending, Ending::Return(value) if !matches!(value.as_reference(), Some(Slot::Promise(_))));
        let reply = match reply {
            ReplyTo::Asker(pair, number) if !is_final || self.has_put_off() => {
                ReplyTo::Promise(self.owe_result(pair, number))
            }
            ReplyTo::OneWay { .. } if !is_final && matches!(ending, Ending::Return(_)) => {
                let report = Report::Returned { reply, method: method.to_string() };
                ReplyTo::Promise(self.new_promise(Decider::Queued, Some(report)))
            }
            reply => reply,
        };
        match (ending, reply) {
            (Ending::Return(value), ReplyTo::Asker(pair, number)) => {
                self.mail.post(ToPairs::Return { pair, number, outcome: Ok(value) })
            }
            (Ending::Return(value), ReplyTo::Promise(result)) => self.resolve(result, Ok(value)),
            (Ending::Return(_), _) => {}
            (Ending::Started(root), _) => {
                self.graph.hold(root, By::Root);
                self.vat_mut(vat).row.root = root;
            }
            (Ending::Wait { state, promises, until, deadline, label }, _) => {
                let stage = Stage::Waiting;
                let label =
                    if let ReplyTo::OneWay { .. } = reply { one_way_label(label, &method) } else { label };
                let call = Suspended { vat, code, label, reply, state, promises, until, deadline, stage };
                self.suspend(call, first_new_id);
            }
        }
    }

    /// Makes a row for each new object and promise, so that what follows can hold them.
    fn create_rows(&mut self, draft: &Draft, root: Option<ObjectId>, unmade: Option<PromiseId>) {
        let vat = draft.vat;
        for (slot, change) in &draft.handles {
            match (*slot, change) {
                (Slot::Object(id), &Change::Created { class, .. }) => {
                    let state = Message::default();
                    let local = Local {
                        vat,
                        class,
                        root: root == Some(id),
                        has_maps: false,
                        maps_hold: false,
                        state,
                    };
                    self.create_object(id, Kind::Local(local));
                }
                (Slot::Object(id), &Change::Resolver(promise)) => {
                    self.create_object(id, Kind::Resolver { vat, promise })
                }
                (Slot::Object(id), Change::Granted(it)) => self.create_object(id, Kind::Granted(it.clone())),
                (Slot::Promise(id), &Change::Opened { deadline }) if unmade != Some(id) => {
                    self.open_promise(id, vat, deadline)
                }
                (Slot::Promise(id), Change::Result { .. }) => self.create_promise(id, Decider::Queued, None),
                (Slot::Promise(id), Change::Refused(error)) => {
                    self.create_promise(id, Decider::Queued, None);
                    self.reject(id, (**error).clone());
                }
                _ => {}
            }
        }
    }

    fn local_mut(&mut self, id: ObjectId) -> &mut Local {
        let Kind::Local(local) = &mut self.graph.object_mut(id).kind else {
            unreachable!("the host checked it")
        };
        local
    }

    /// Returns the objects that the crank revoked.
    fn write_records(&mut self, draft: &mut Draft) -> Vec<ObjectId> {
        let mut revoked = Vec::new();
        for (slot, change) in &mut draft.handles {
            let Slot::Object(id) = *slot else { continue };
            match std::mem::replace(change, Change::None) {
                Change::Created { revoked: true, .. } | Change::Revoked => revoked.push(id),
                Change::Created { state, .. } | Change::Written { state, .. } => {
                    let local = self.local_mut(id);
                    let (vat, by) = (local.vat, By::object(id, local.root));
                    let changed_slots = (local.state.slots != state.slots).then(|| state.slots.clone());
                    let old = std::mem::replace(&mut local.state, state);
                    if let Some(slots) = changed_slots {
                        self.exchange_holds(vat, by, &old.slots, &slots);
                    }
                }
                _ => {}
            }
        }
        revoked
    }

    fn write_maps(&mut self, draft: &mut Draft) {
        draft
            .maps
            .cleared
            .drain(..)
            .for_each(|cleared| self.db.maps.remove_all(cleared.range, &cleared.keys));
        let mut has_maps = None;
        for write in draft.maps.all.drain(..) {
            if may_be_grant(&write.key) {
                self.vats[draft.vat].last_grant = None;
            }
            let is_plain = has_maps == Some(write.key.0) && !write.has_references;
            if is_plain {
                self.db.maps.set(write.stored, write.key, write.value);
            } else {
                has_maps = (write.value.is_some() || write.stored.is_some()).then_some(write.key.0);
                self.write_map_entry(write);
            }
        }
        self.db.maps.write(&mut draft.checked_writes);
        for EntryHolds { owner, key, old, new } in &draft.entry_holds {
            self.exchange_entry_holds(*owner, *key, old.as_deref(), new.as_deref());
        }
    }

    #[inline(never)]
    fn write_map_entry(&mut self, MapWrite { key, value, stored, .. }: MapWrite) {
        let (owner, key_slot) = (key.0, key_slot(&key));
        let new = value.as_ref().map(|value| Slots::from_slice(&value.slots));
        let old = self.db.maps.set(stored, key, value);
        self.exchange_entry_holds(owner, key_slot, old.as_ref().map(|old| &old.slots[..]), new.as_deref());
    }

    /// See [`EntryHolds`].
    #[inline]
    fn exchange_entry_holds(
        &mut self,
        owner: ObjectId,
        key: Option<Slot>,
        old: Option<&[Slot]>,
        new: Option<&[Slot]>,
    ) {
        let Kind::Local(local) = &self.graph.object(owner).kind else { unreachable!("the host checked it") };
        let (vat, by, flags) = (local.vat, By::object(owner, local.root), (local.has_maps, local.maps_hold));
        if let Some(new) = new {
            let needed = (true, flags.1 || key.is_some() || !new.is_empty());
            if flags != needed {
                let local = self.local_mut(owner);
                (local.has_maps, local.maps_hold) = needed;
            }
        }
        match (key, old, new) {
            (Some(slot), None, Some(_)) => self.graph.hold(slot, by),
            (Some(slot), Some(_), None) => self.graph.release(slot, by),
            _ => {}
        }
        let (old, new) = (old.unwrap_or_default(), new.unwrap_or_default());
        if !(old.is_empty() && new.is_empty()) {
            self.exchange_holds(vat, by, old, new);
        }
    }

    fn act(&mut self, act: Act) {
        match act {
            Act::Send { target, mut call, report, expires_in_ms } => {
                if report.is_some() {
                    call.reply = ReplyTo::Promise(self.new_promise(Decider::Queued, report));
                }
                let expiry = expires_in_ms.map(|ms| Moment(self.clock.moment().0.saturating_add(ms)));
                self.carry_out_in_turn(Consequence::Send { target, sender: call.sender, call, expiry });
            }
            Act::Revoke(id) => self.carry_out_in_turn(Consequence::Revoke(id)),
            Act::Finish(finish) => self.finish(*finish),
            Act::Resolve(promise, outcome) => {
                self.resolve(promise, outcome);
                self.settle_followers();
            }
            Act::Answer(resolver, answered) => {
                self.answer_items(resolver, answered);
                self.settle_followers();
            }
            Act::Watch { target, watcher } => self.watch(target, watcher),
            Act::WakeAtGroupEnd(vat, object) => self.ask_to_wake(vat, object),
            Act::Alarm(key, when) => self.set_alarm(key, when),
        }
    }
}

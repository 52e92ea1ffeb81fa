//! Committing a crank's draft to the tables. The draft has been checked, so nothing here can fail.

use vatkeep_abi::Moment;
use vatkeep_wire::Question;

use super::{
    draft::{Act, Change, Draft, Ending},
    map_writes::MapWrite,
};
use crate::{
    Kernel,
    cold::Slots,
    graph::By,
    objects::key_slot,
    state::{
        CodeNo, Consequence, Decider, Kind, Local, Message, ObjectId, ReplyTo, Report, Slot, Stage, Suspended,
    },
    suspend::one_way_label,
};

impl Kernel {
    pub(super) fn apply(
        &mut self,
        draft: &mut Draft,
        code: CodeNo,
        mut ending: Ending,
        reply: ReplyTo,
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
        self.create_rows(draft, root);
        let revoked = self.write_records(draft);
        draft.maps.all.drain(..).for_each(|write| self.write_map_entry(write));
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
        let mut expiry = None;
        for act in draft.acts.drain(..) {
            self.act(act, &mut expiry);
        }
        for id in revoked {
            self.carry_out_in_turn(Consequence::Revoke(id));
        }
        let is_final = matches!(&ending, Ending::Return(value) if !matches!(value.as_reference(), Some(Slot::Promise(_))));
        let reply = match reply {
            ReplyTo::Asker(pair, number) if !is_final || self.has_put_off() => {
                ReplyTo::Promise(self.owe_result(pair, number))
            }
            ReplyTo::OneWay { .. } if !is_final && matches!(ending, Ending::Return(_)) => {
                let report = Report::Returned { reply, method: method.to_owned() };
                ReplyTo::Promise(self.new_promise(Decider::Queued, Some(report)))
            }
            reply => reply,
        };
        match (ending, reply) {
            (Ending::Return(value), ReplyTo::Asker(pair, number)) => {
                if let Some(object) = value.as_reference() {
                    self.add_answer(pair, Question::Result(number), object);
                }
                self.send_resolution(pair, Question::Result(number), &Ok(value))
            }
            (Ending::Return(value), ReplyTo::Promise(result)) => self.resolve(result, Ok(value)),
            (Ending::Return(_), _) => {}
            (Ending::Started(root), _) => {
                self.graph.hold(root, By::Root);
                self.vat_mut(draft.vat).row.root = root;
            }
            (Ending::Wait { state, promises, until, deadline, label }, _) => {
                let stage = Stage::Waiting;
                let label =
                    if let ReplyTo::OneWay { .. } = reply { one_way_label(label, method) } else { label };
                let call =
                    Suspended { vat: draft.vat, code, label, reply, state, promises, until, deadline, stage };
                self.suspend(call, if draft.is_aside { u64::MAX } else { draft.first_new_id });
            }
        }
    }

    /// Makes a row for each new object and promise, so that what follows can hold them.
    fn create_rows(&mut self, draft: &Draft, root: Option<ObjectId>) {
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
                (Slot::Promise(id), &Change::Opened { deadline }) => self.open_promise(id, vat, deadline),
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

    fn write_map_entry(&mut self, MapWrite { key, value, is_stored }: MapWrite) {
        let (owner, key_slot) = (key.0, key_slot(&key));
        let Kind::Local(local) = &self.graph.object(owner).kind else { unreachable!("the host checked it") };
        let (vat, by, flags) = (local.vat, By::object(owner, local.root), (local.has_maps, local.maps_hold));
        let (is_put, mut slots) = (value.is_some(), Slots::new());
        if let Some(value) = &value {
            let needed = (true, flags.1 || key_slot.is_some() || !value.slots.is_empty());
            if flags != needed {
                let local = self.local_mut(owner);
                (local.has_maps, local.maps_hold) = needed;
            }
            if !value.slots.is_empty() {
                slots.extend_from_slice(&value.slots);
            }
        }
        let old = self.db.maps.set(is_stored, key, value);
        match (key_slot, old.is_some(), is_put) {
            (Some(slot), false, true) => self.graph.hold(slot, by),
            (Some(slot), true, false) => self.graph.release(slot, by),
            _ => {}
        }
        let old = old.as_ref().map_or(&[][..], |old| &old.slots);
        if !(old.is_empty() && slots.is_empty()) {
            self.exchange_holds(vat, by, old, &slots);
        }
    }

    /// `expiry` is that of the next send.
    fn act(&mut self, act: Act, expiry: &mut Option<Moment>) {
        match act {
            Act::Send { target, mut call, report } => {
                if report.is_some() {
                    call.reply = ReplyTo::Promise(self.new_promise(Decider::Queued, report));
                }
                self.carry_out_in_turn(Consequence::Send { target, call, expiry: expiry.take() });
            }
            Act::Expire { span_ms } => *expiry = Some(Moment(self.clock.moment().0.saturating_add(span_ms))),
            Act::Resolve(promise, outcome) => self.resolve(promise, outcome),
            Act::Watch { target, watcher } => self.watch(target, watcher),
            Act::Alarm(key, when) => self.set_alarm(key, when),
        }
    }
}

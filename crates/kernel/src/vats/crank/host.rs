//! The kernel as a running crank sees it: the tables, under the crank's own draft.
//!
//! A vat names things only by handles, and a handle exists only if the kernel gave it in this crank. That is the
//! whole of a vat's authority.

use vatkeep_abi::{
    AlarmId, Code, Deadline, Effect, Fault, Handle, Host, Key, Level, MAX_ALARM_BYTES, MAX_ALARM_NAMES,
    MAX_GRANT_BYTES, MAX_METHOD_BYTES, MAX_TEXT_BYTES, MapEntry, MapId, Moment, Raise, Rejection, Settled,
    Time, Value,
    batch::{self, Entry, Verdict},
};

use super::{
    delivery::fuel_for,
    draft::{Act, Change, Draft, too_many_bytes},
    ground::Ground,
};
use crate::{
    clipped,
    state::{
        AlarmKind, Call, Cold, Decider, Granted, Kind, Message, ObjectId, Outcome, Pending, PromiseId,
        PromiseState, ReplyTo, Report, Slot, Tail, key_slot, promise_in,
    },
    vats::{address, grants::grant_key},
};

/// What any host call counts for against the crank's bytes, which so bound its number of calls too.
const CALL_BYTES: usize = 96;
const MAX_LOG_LINES: usize = 100;

pub(super) struct Crank<'a, G> {
    pub ground: &'a mut G,
    pub draft: &'a mut Draft,
}

pub(super) fn fault<T>(text: impl Into<String>) -> Result<T, Fault> {
    Err(Fault(text.into()))
}

impl<G: Ground> Crank<'_, G> {
    pub(super) fn charge(&mut self, bytes: usize) -> Result<(), Fault> {
        self.draft.bytes += CALL_BYTES + bytes;
        self.check_bytes()
    }

    #[inline]
    pub(super) fn check_bytes(&mut self) -> Result<(), Fault> {
        let limit = self.ground.limits().crank_bytes;
        if self.draft.bytes > limit {
            Err(too_many_bytes(limit))
        } else {
            Ok(self.ground.afford(self.draft.bytes)?)
        }
    }

    #[inline(always)]
    fn take(&mut self, value: Value<'_>) -> Result<Message, Fault> {
        let message = self.draft.message(value)?;
        self.charge(message.size_bytes() as usize)?;
        self.ground.leave_footprint(&message);
        Ok(message)
    }

    /// The ID and class of a live object of this vat.
    #[inline]
    pub(super) fn own(&mut self, handle: Handle) -> Result<(ObjectId, u32), Fault> {
        if let Some((_, id, class)) = self.draft.last_own.filter(|last| last.0 == handle) {
            self.draft.questions += 1;
            return Ok((id, class));
        }
        let Some(class) = self.class_of(handle)? else {
            return fault("the object is not this vat's, or was revoked");
        };
        let id = self.draft.object(handle)?;
        // Aside, the object's row may be evicted before the next question.
        self.draft.last_own = (!self.draft.is_aside).then_some((handle, id, class));
        Ok((id, class))
    }

    /// The place of a name among those of the vat's alarms. With `advice`, a new name is given one.
    fn alarm_kind(&mut self, name: &str, advice: Option<&str>) -> Result<Option<u8>, Fault> {
        let stored = self.ground.alarm_kinds(self.draft.vat)?;
        let kinds = self.draft.alarm_kinds.as_ref().or(stored).map_or(&[][..], |kinds| kinds);
        let found = kinds.iter().position(|kind| kind.name == name);
        let Some(advice) = advice.filter(|advice| found.is_none_or(|place| kinds[place].advice != *advice))
        else {
            return Ok(found.map(|place| place as u8));
        };
        let (place, mut kinds) = (found.unwrap_or(kinds.len()), kinds.to_vec());
        match kinds.get_mut(place) {
            Some(kind) => advice.clone_into(&mut kind.advice),
            None if place < MAX_ALARM_NAMES => {
                kinds.push(AlarmKind { name: name.to_owned(), advice: advice.to_owned(), raised: 0 });
            }
            None => return fault(format!("a vat's alarms may have {MAX_ALARM_NAMES} names")),
        }
        self.charge(kinds.iter().map(|kind| kind.name.len() + kind.advice.len()).sum())?;
        self.draft.alarm_kinds = Some(kinds);
        Ok(Some(place as u8))
    }

    fn new_call(&mut self, target: Handle, method: &str, args: Value<'_>) -> Result<Call, Fault> {
        if method.is_empty() || method.len() > MAX_METHOD_BYTES {
            return fault(format!("a method name must have 1 to {MAX_METHOD_BYTES} bytes"));
        }
        let user = match self.draft.entry(target)? {
            (_, Change::Granted(granted)) => Some(granted.user),
            (Slot::Object(id), Change::None) if let Kind::Granted(it) = self.ground.kind(*id)? => {
                Some(it.user)
            }
            _ => None,
        };
        let caller = (user == Some(self.draft.vat))
            .then(|| Box::new(crate::state::ByName { address: self.own_address(), grant: None }));
        let sender = matches!(self.draft.entry(target)?.0, Slot::Promise(_)).then_some(self.draft.vat);
        Ok(Call {
            method: method.into(),
            args: self.take(args)?,
            reply: ReplyTo::Nobody,
            caller,
            sender,
            items: 0,
        })
    }

    fn own_address(&self) -> Box<str> {
        address(self.ground.identity().id, self.ground.name(self.draft.vat))
    }

    fn charge_name(&mut self, text: &str) -> Result<(), Fault> {
        if text.len() > MAX_GRANT_BYTES {
            return fault(format!("a grant's name or address is over {MAX_GRANT_BYTES} bytes"));
        }
        self.draft.questions += 1;
        self.charge(text.len())
    }

    /// It is too late as soon as its rejection is due.
    fn is_open(&mut self, id: PromiseId) -> Result<bool, Cold> {
        Ok(match self.ground.promise(id)? {
            Some(&PromiseState::Pending(Pending { decider: Decider::Open { expiry, .. }, .. })) => {
                expiry.due_rejection(self.ground.clock(), self.ground.branch()).is_none()
            }
            _ => false,
        })
    }

    /// Why a short send would be refused. It takes none of the room.
    fn lack_of_room(&mut self, target: Handle) -> Result<Option<Rejection>, Fault> {
        let (queued, in_outboxes) = (self.draft.queued.clone(), self.draft.queued_in_outboxes);
        let room = self.ground.make_room(self.draft, target, 0)?;
        for (place, (_, load)) in self.draft.queued.iter_mut().enumerate() {
            *load = queued.get(place).map(|it| it.1).unwrap_or_default();
        }
        self.draft.queued_in_outboxes = in_outboxes;
        Ok(room.err())
    }

    fn threw(&mut self, message: &str, data: &[u8]) -> Result<Rejection, Fault> {
        if data.len() > MAX_TEXT_BYTES {
            return fault(format!("an error's data is over {MAX_TEXT_BYTES} bytes"));
        }
        self.charge(message.len() + data.len())?;
        Ok(Rejection { data: data.to_vec(), ..Rejection::new(Code::Threw, Effect::Ran, clipped(message)) })
    }

    /// What an entry of a list of answers says, or `None` if its item is to run by itself.
    fn item_outcome(
        &mut self,
        entry: Entry<'_>,
        refs: &[Handle],
        is_first: bool,
    ) -> Result<Option<Outcome>, Fault> {
        let (code, effect) = match Verdict::numbered(entry.own[1]) {
            Some(Verdict::Fulfilled) => {
                let refs: Option<smallvec::SmallVec<[_; 4]>> =
                    entry.refs().map(|it| refs.get(it).copied()).collect();
                let refs = &refs.ok_or_else(malformed_answers)?;
                return Ok(Some(Ok(self.take(Value { body: entry.body, refs })?)));
            }
            Some(Verdict::Rejected) => (Code::Threw, Effect::Ran),
            Some(_) if !is_first => {
                return fault("only a batch's first crank may refuse an item, or leave it");
            }
            Some(Verdict::Refused) => (Code::Threw, Effect::DidNotRun),
            Some(Verdict::TurnedBack) => (self.draft.refusal.unwrap_or(Code::Threw), Effect::DidNotRun),
            Some(Verdict::Alone) => return self.charge(0).map(|()| None),
            None => return Err(malformed_answers()),
        };
        let (message, data) = batch::read_failure(entry.body).ok_or_else(malformed_answers)?;
        Ok(Some(Err(Rejection { code, effect, ..self.threw(message, data)? })))
    }

    fn resolve(&mut self, resolver: Handle, outcome: Outcome) -> Result<bool, Fault> {
        let id = self.draft.object(resolver)?;
        let (promise, open) = match self.draft.entry(resolver)?.1 {
            Change::Resolver(promise) => (promise, true),
            Change::None => match *self.ground.kind(id)? {
                Kind::Resolver { vat, promise } if vat == self.draft.vat => (promise, self.is_open(promise)?),
                _ => return fault("the reference is not one of this vat's resolvers"),
            },
            _ => return fault("the reference is not a resolver"),
        };
        let in_time = open && self.draft.resolved.insert(promise, ()).is_none();
        if in_time {
            self.draft.acts.push(Act::Resolve(promise, outcome));
        }
        Ok(in_time)
    }
}

fn malformed_answers() -> Fault {
    Fault("a list of answers is malformed".into())
}

impl From<Cold> for Fault {
    fn from(_: Cold) -> Self {
        Self::COLD
    }
}

pub(super) fn lend<'a>(draft: &'a mut Draft, message: &'a Message) -> Value<'a> {
    draft.bytes += message.size_bytes() as usize;
    lend_again(draft, message)
}

fn lend_again<'a>(draft: &'a mut Draft, message: &'a Message) -> Value<'a> {
    draft.lend(&message.slots);
    Value { body: &message.body, refs: &draft.lent_refs }
}

impl<G: Ground> Host for Crank<'_, G> {
    fn charged_bytes(&mut self) -> Option<&mut usize> {
        Some(&mut self.draft.bytes)
    }

    fn is_idle(&self) -> bool {
        self.ground.is_idle()
    }

    fn fuel_per_lent_byte(&self) -> u64 {
        self.draft.fuel_per_lent_byte
    }

    fn full_fuel(&self) -> u64 {
        fuel_for(self.ground.limits(), self.draft.delivered_bytes)
    }

    fn percent_spent(&mut self) -> u32 {
        (self.draft.bytes.saturating_mul(100) / self.ground.limits().crank_bytes).min(100) as u32
    }

    fn now(&mut self) -> Time {
        self.ground.clock().now.wall
    }

    fn moment(&mut self) -> Moment {
        self.ground.clock().moment_rounded_up()
    }

    fn uncounted_ms(&mut self, since: Moment) -> u64 {
        self.draft.questions += 1;
        self.ground.clock().uncounted_ms(since)
    }

    fn incarnation(&mut self) -> u64 {
        self.draft.questions += 1;
        self.ground.mark()
    }

    fn random(&mut self) -> u64 {
        self.draft.questions += 1;
        self.ground.dice().random()
    }

    fn has_open_calls(&mut self) -> Result<bool, Fault> {
        match self.draft.is_upgrade {
            true => Ok(self.ground.has_suspended_calls(self.draft.vat)),
            false => fault("only an upgrade may ask whether calls are open"),
        }
    }

    fn log(&mut self, level: Level, text: &str) {
        self.draft.questions += 1;
        if self.draft.log_lines.len() < MAX_LOG_LINES {
            self.draft.log_lines.push((level, clipped(text).to_owned()));
        }
    }

    fn set_alarm(&mut self, alarm: AlarmId<'_>, advice: &str, when: Raise) -> Result<(), Fault> {
        if [alarm.name, alarm.subject, advice].iter().any(|text| text.len() > MAX_ALARM_BYTES) {
            return fault(format!("an alarm's name, advice or subject is over {MAX_ALARM_BYTES} bytes"));
        }
        self.charge(alarm.subject.len())?;
        if let Some(place) = self.alarm_kind(alarm.name, (when != Raise::Never).then_some(advice))? {
            let key = (self.draft.vat, place, Tail::from_slice(alarm.subject.as_bytes()));
            self.draft.acts.push(Act::Alarm(key, when));
        }
        Ok(())
    }

    fn create(&mut self, class: u32, state: Value<'_>) -> Result<Handle, Fault> {
        let state = self.take(state)?;
        let id = ObjectId(self.ground.draw_id());
        Ok(self.draft.add(id.into(), Change::Created { class, state, revoked: false }))
    }

    fn class_of(&mut self, handle: Handle) -> Result<Option<u32>, Fault> {
        self.draft.questions += 1;
        let vat = self.draft.vat;
        Ok(match self.draft.entry(handle)? {
            (_, Change::Created { class, revoked: false, .. } | Change::Written { class, .. }) => {
                Some(*class)
            }
            (Slot::Object(id), Change::None) => match self.ground.kind(*id)? {
                Kind::Local(local) if local.vat == vat => Some(local.class),
                _ => None,
            },
            _ => None,
        })
    }

    fn is_promise(&mut self, handle: Handle) -> Result<bool, Fault> {
        self.draft.questions += 1;
        Ok(matches!(self.draft.slot(handle)?, Slot::Promise(_)))
    }

    fn fingerprint(&mut self, handle: Handle) -> Result<u64, Fault> {
        self.draft.questions += 1;
        self.charge(0)?;
        let (id, origin) = match *self.draft.entry(handle)? {
            (Slot::Promise(id), _) => (id.0, None),
            (Slot::Object(id), Change::None) => (id.0, self.ground.origin(id)?),
            (Slot::Object(id), _) => (id.0, None),
        };
        let own = crate::state::Origin::Id(ObjectId(self.ground.lasting_id(id)?));
        Ok(self.ground.identity().fingerprint(self.draft.vat, origin.unwrap_or(own)))
    }

    fn read(&mut self, object: Handle) -> Result<Value<'_>, Fault> {
        self.draft.questions += 1;
        self.charge(0)?;
        let (id, _) = self.own(object)?;
        if let Change::Created { state, .. } | Change::Written { state, .. } = &self.draft.entry(object)?.1 {
            let slots = state.slots.clone();
            self.draft.lend(&slots);
        }
        if let Change::None = self.draft.entry(object)?.1 {
            let Kind::Local(local) = self.ground.kind(id)? else { unreachable!("it is this vat's") };
            return Ok(lend(self.draft, &local.state));
        }
        let (Change::Created { state, .. } | Change::Written { state, .. }) =
            &self.draft.handles[object.0 as usize].1
        else {
            unreachable!("it is this vat's")
        };
        self.draft.bytes += state.size_bytes() as usize;
        Ok(Value { body: &state.body, refs: &self.draft.lent_refs })
    }

    fn write(&mut self, object: Handle, state: Value<'_>) -> Result<(), Fault> {
        self.draft.questions += 1;
        let (_, class) = self.own(object)?;
        let state = self.take(state)?;
        match &mut self.draft.entry(object)?.1 {
            Change::Created { state: drafted, .. } => *drafted = state,
            change => *change = Change::Written { class, state },
        }
        Ok(())
    }

    fn revoke(&mut self, object: Handle) -> Result<(), Fault> {
        self.charge(0)?;
        if self.own(object)?.0 == self.ground.root(self.draft.vat) {
            return fault("a vat cannot revoke its root");
        }
        self.draft.last_own = None;
        match &mut self.draft.entry(object)?.1 {
            Change::Created { revoked, .. } => *revoked = true,
            change => *change = Change::Revoked,
        }
        Ok(())
    }

    fn watch(&mut self, target: Handle, watcher: Handle) -> Result<(), Fault> {
        self.charge(0)?;
        let act = Act::Watch { target: self.draft.object(target)?, watcher: self.own(watcher)?.0 };
        self.draft.acts.push(act);
        Ok(())
    }

    fn wake_at_group_end(&mut self, object: Handle) -> Result<(), Fault> {
        self.charge(0)?;
        let act = Act::WakeAtGroupEnd(self.draft.vat, self.own(object)?.0);
        self.draft.acts.push(act);
        Ok(())
    }

    fn declare_items(&mut self, count: u32) -> Result<(), Fault> {
        self.draft.items = self.draft.items.saturating_add(count);
        Ok(())
    }

    fn grant(&mut self, name: &str, object: Option<Handle>) -> Result<(), Fault> {
        self.charge_name(name)?;
        let object = object.map(|handle| self.own(handle)).transpose()?;
        let value = object.map(|(id, _)| Message { slots: [id.into()].into(), ..Message::default() });
        match self.ground.root(self.draft.vat) {
            ObjectId(0) => self.draft.first_grants.push((name.into(), value)),
            root => self.draft.maps.set(grant_key(root, name), value),
        }
        Ok(())
    }

    fn granted(&mut self, address: &str, name: &str) -> Result<Handle, Fault> {
        self.charge_name(address)?;
        self.charge_name(name)?;
        let granted = Granted::new(self.draft.vat, address, name);
        Ok(self.draft.add(ObjectId(self.ground.draw_id()).into(), Change::Granted(Box::new(granted))))
    }

    fn address(&mut self) -> Result<&str, Fault> {
        self.charge(0)?;
        self.draft.lent_address = self.own_address();
        Ok(&self.draft.lent_address)
    }

    fn member(&mut self, name_or_id: &str) -> Result<Option<&str>, Fault> {
        self.charge_name(name_or_id)?;
        let Some((id, name)) = self.ground.names().find(name_or_id) else { return Ok(None) };
        self.draft.lent_address = address(id, name);
        Ok(Some(&self.draft.lent_address))
    }

    fn caller(&mut self) -> Result<Option<&str>, Fault> {
        self.charge(0)?;
        match &self.draft.caller {
            Some(caller) => Ok(caller.as_deref()),
            None => fault("only a method, before its first `await`, may ask who calls"),
        }
    }

    fn map_get(&mut self, map: MapId, key: Key<'_>) -> Result<Option<Value<'_>>, Fault> {
        self.draft.questions += 1;
        if self.draft.is_doomed {
            return fault("its rows are being fetched");
        }
        let key = self.map_key(map, key)?;
        self.map_value(&key)
    }

    fn map_prefetch(&mut self, map: MapId, key: Key<'_>) -> Result<(), Fault> {
        self.draft.questions += 1;
        let key = self.map_key(map, key)?;
        let is_cold = key.0.0 < self.draft.first_new_id && self.ground.map_entry(&key).is_err();
        self.draft.is_doomed |= is_cold && !self.draft.is_aside;
        Ok(())
    }

    fn map_get_many(&mut self, map: MapId, keys: &[u8]) -> Result<Value<'_>, Fault> {
        self.pack_entries(map, keys)?;
        Ok(Value { body: &self.draft.lent_entries, refs: &[] })
    }

    fn map_remove_range(&mut self, map: MapId, from: Key<'_>, to: Key<'_>, most: u32) -> Result<u32, Fault> {
        let range = self.map_key(map, from)?..self.map_key(map, to)?;
        self.remove_entries(range, most as usize)
    }

    fn map_set(&mut self, map: MapId, key: Key<'_>, value: Option<Value<'_>>) -> Result<(), Fault> {
        self.draft.questions += 1;
        let key = self.map_key(map, key)?;
        let value = value.map(|value| self.take(value)).transpose()?;
        self.draft.maps.set(key, value);
        Ok(())
    }

    fn map_next(
        &mut self,
        map: MapId,
        from: Key<'_>,
        inclusive: bool,
    ) -> Result<Option<MapEntry<'_>>, Fault> {
        let from = self.map_key(map, from)?;
        // A crank aside is given a walk's entries many at a time.
        self.draft.questions -= usize::from(!inclusive && from.3 == self.draft.lent_key);
        let Some(key) = self.next_key(&from, inclusive)? else { return Ok(None) };
        let object = key_slot(&key).map(|slot| self.draft.handle(slot));
        self.map_value(&key)?;
        self.draft.lent_key.clone_from(&key.3);
        let message = match self.draft.maps.find(&key) {
            Some(place) => self.draft.maps.all[place].value.as_ref(),
            None => self.ground.map_entry(&key)?,
        };
        let value = Value { body: &message.expect("it was just found").body, refs: &self.draft.lent_refs };
        Ok(Some(MapEntry { key: Key { object, bytes: &self.draft.lent_key }, value }))
    }

    fn call(&mut self, target: Handle, method: &str, args: Value<'_>) -> Result<Handle, Fault> {
        let call = self.new_call(target, method, args)?;
        let room = self.ground.make_room(self.draft, target, call.args.size_bytes())?;
        let result = PromiseId(self.ground.draw_id());
        let change = match room {
            Ok(outbox) => {
                let (target, call) =
                    (self.draft.slot(target)?, Call { reply: ReplyTo::Promise(result), ..call });
                self.draft.acts.push(Act::Send { target, call, report: None, expires_in_ms: None });
                Change::Result { outbox }
            }
            Err(error) => Change::Refused(Box::new(error)),
        };
        Ok(self.draft.add(result.into(), change))
    }

    fn call_expiring(
        &mut self,
        target: Handle,
        method: &str,
        args: Value<'_>,
        span_ms: u64,
    ) -> Result<Handle, Fault> {
        if let Some(refusal) = self.refusal_if_late(target, span_ms)? {
            return self.new_call(target, method, args).map(|_| refusal);
        }
        let place = self.draft.acts.len();
        let result = self.call(target, method, args)?;
        if let Some(Act::Send { expires_in_ms, .. }) = self.draft.acts.get_mut(place) {
            *expires_in_ms = Some(span_ms);
        }
        Ok(result)
    }

    fn refusal_if_late(&mut self, target: Handle, span_ms: u64) -> Result<Option<Handle>, Fault> {
        let refusal = match self.ground.refuse_if_late(self.draft, target, span_ms)? {
            None => self.lack_of_room(target)?,
            late => late,
        };
        let Some(refusal) = refusal else { return Ok(None) };
        self.charge(CALL_BYTES)?;
        self.draft.refusal = Some(refusal.code);
        let result = PromiseId(self.ground.draw_id());
        Ok(Some(self.draft.add(result.into(), Change::Refused(Box::new(refusal)))))
    }

    fn notify(
        &mut self,
        target: Handle,
        method: &str,
        args: Value<'_>,
        label: u64,
    ) -> Result<Option<Code>, Fault> {
        let call = self.new_call(target, method, args)?;
        if let Err(error) = self.ground.make_room(self.draft, target, call.args.size_bytes())? {
            return Ok(Some(error.code));
        }
        let (target, vat) = (self.draft.slot(target)?, self.draft.vat);
        let report = matches!(target, Slot::Promise(_)).then(|| Report::Sender {
            vat,
            label,
            method: method.to_owned(),
        });
        let call = Call { reply: ReplyTo::OneWay { pair: None, vat: vat.0, label }, ..call };
        self.draft.acts.push(Act::Send { target, call, report, expires_in_ms: None });
        Ok(None)
    }

    fn open(&mut self, deadline: Option<Deadline>) -> Result<(Handle, Handle), Fault> {
        self.charge(CALL_BYTES)?;
        let (promise, resolver) = (PromiseId(self.ground.draw_id()), ObjectId(self.ground.draw_id()));
        Ok((
            self.draft.add(promise.into(), Change::Opened { deadline }),
            self.draft.add(resolver.into(), Change::Resolver(promise)),
        ))
    }

    fn fulfil(&mut self, resolver: Handle, value: Value<'_>) -> Result<bool, Fault> {
        let value = self.take(value)?;
        self.resolve(resolver, Ok(value))
    }

    fn reject(&mut self, resolver: Handle, message: &str, data: &[u8]) -> Result<bool, Fault> {
        let error = self.threw(message, data)?;
        self.resolve(resolver, Err(error))
    }

    fn offer_batches(&mut self, spans_objects: bool) -> Result<(), Fault> {
        self.draft.offer = Some(spans_objects);
        self.charge(0)
    }

    fn open_batch(&mut self) -> Result<Handle, Fault> {
        let Some(mut begun) = self.draft.batch.take_if(|begun| begun.handle.is_none()) else {
            return fault("this crank begins no batch");
        };
        let handle =
            *begun.handle.insert(self.draft.add(ObjectId(self.ground.draw_id()).into(), Change::Batch));
        self.declare_items(begun.items.into())?;
        self.draft.batch = Some(begun);
        self.charge(0).map(|()| handle)
    }

    fn answer(&mut self, batch: Handle, Value { body: mut list, refs }: Value<'_>) -> Result<(), Fault> {
        self.charge(0)?;
        let (resolver, own) = (self.draft.object(batch)?, self.draft.vat);
        let is_first = match self.draft.entry(batch)?.1 {
            Change::Batch => true,
            Change::None if matches!(*self.ground.kind(resolver)?, Kind::Resolver { vat, .. } if vat == own) => {
                false
            }
            _ => return fault("the reference is not one of this vat's batches"),
        };
        let mut answered = Vec::new();
        while !list.is_empty() {
            let entry = Entry::take(&mut list).filter(|it| usize::from(it.own[0]) < batch::MAX_ITEMS);
            let entry = entry.ok_or_else(malformed_answers)?;
            let (place, outcome) = (entry.own[0], self.item_outcome(entry, refs, is_first)?);
            if let Some(begun) = self.draft.batch.as_mut().filter(|_| is_first) {
                begun.alone |= u128::from(outcome.is_none()) << place & !begun.answered;
                begun.answered |= 1 << place;
                let is_full = entry.own[1] == Verdict::TurnedBack as u8 && self.draft.refusal.is_none();
                begun.turned_back = begun.turned_back.saturating_add(is_full.into());
            }
            answered.extend(outcome.map(|outcome| (place, outcome)));
        }
        self.draft.acts.push(Act::Answer(resolver, answered));
        Ok(())
    }

    fn outcome(&mut self, promise: Handle) -> Result<Option<Settled<'_>>, Fault> {
        self.draft.questions += 1;
        self.charge(0)?;
        let id = self.draft.promise(promise)?;
        if self.draft.entry(promise)?.1.is_some() {
            let change = &self.draft.entry(promise)?.1;
            return Ok(if let Change::Refused(error) = change {
                Some(Settled::Rejected(error))
            } else {
                None
            });
        }
        let owner = match self.ground.promise(id)?.ok_or(Fault::COLD)? {
            PromiseState::Pending(pending) => {
                let is_noted =
                    self.draft.is_aside || G::IS_AHEAD || matches!(pending.decider, Decider::Dormant(_));
                self.draft.seen_pending.extend(is_noted.then_some(id));
                return Ok(None);
            }
            PromiseState::Settled(outcome) => promise_in(outcome).unwrap_or(id),
        };
        let Some(PromiseState::Settled(outcome)) = self.ground.promise(owner)? else {
            return Err(Fault::COLD);
        };
        Ok(Some(match &**outcome {
            Ok(value) if self.draft.seen_fulfilled.insert(promise) => {
                Settled::Fulfilled(lend(self.draft, value))
            }
            Ok(value) => Settled::Fulfilled(lend_again(self.draft, value)),
            Err(error) => Settled::Rejected(error),
        }))
    }
}

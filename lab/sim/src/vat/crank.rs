//! What a simulated vat can do. Each step goes both to the kernel and to the oracle, and each reference that comes
//! back is checked against its label.

use std::fmt;

use vatkeep_abi::{
    Code, Deadline, Effect, Fault, Handle, Host, Key, MapId, Moment, REF_BODY, Settled, Time, Value,
    ValueBuf,
    packed::{self, Item},
};

use vatkeep_kernel::Limits;

use super::{Finish, Payload, Task};
use crate::{
    oracle::{Cell, Decision, Due, Id, Kind, Label, Place, Seen, Vat},
    stage::Stage,
};

/// A reference, for the length of one crank.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Ref {
    pub(super) handle: Handle,
    pub(super) label: Label,
}

impl Ref {
    pub fn id(&self) -> Id {
        self.label.id
    }

    /// Whether the kernel holds these to be the same.
    pub fn is(&self, other: Self) -> bool {
        self.handle == other.handle
    }
}

impl fmt::Debug for Ref {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let kind = ["o", "p", "r"][self.label.kind as usize];
        write!(f, "{kind}{:?}", self.label.id)
    }
}

/// What a promise is fulfilled with.
#[derive(Clone, Debug)]
pub enum Answer {
    Value(Vec<Ref>),
    /// An object, which then takes the promise's calls, or another promise to follow.
    Just(Ref),
}

pub struct Crank<'a> {
    pub(super) host: &'a mut dyn Host,
    pub(super) stage: &'a mut Stage,
    pub(super) kernel: usize,
    pub(super) vat: Vat,
    met: Vec<Ref>,
    pub root: Ref,
    /// The object that was called.
    pub this: Ref,
    pub args: Vec<Ref>,
    /// The references in this object's record or, on waking, in the values that were waited for.
    pub held: Vec<Ref>,
    /// How many bytes to add to each message, result and record.
    pub padding: u32,
    /// What the kernel is told that the crank has burnt.
    pub fuel: u64,
}

/// These vats never misuse the host. A cold row unwinds to the start of the crank.
#[track_caller]
pub(super) fn sure<T>(result: Result<T, Fault>) -> T {
    match result {
        Ok(value) => value,
        Err(fault) if fault == Fault::COLD => std::panic::resume_unwind(Box::new(fault)),
        Err(fault) => panic!("host: a proper request was refused: {fault}"),
    }
}

impl<'a> Crank<'a> {
    pub(super) fn new(host: &'a mut dyn Host, stage: &'a mut Stage, kernel: usize) -> Self {
        let unset = Ref { handle: Handle(u32::MAX), label: Label::new(Id(0), Kind::Object) };
        let (vat, met) = (Vat { kernel, number: 0 }, Vec::with_capacity(16));
        Self {
            host,
            stage,
            kernel,
            vat,
            met,
            root: unset,
            this: unset,
            args: vec![],
            held: vec![],
            padding: 0,
            fuel: 2000,
        }
    }

    /// Checks a reference that the kernel has handed over, against its label and against the others in this crank.
    pub(super) fn meet(&mut self, handle: Handle, label: Label) -> Ref {
        let new = Ref { handle, label };
        let (vat, oracle) = (self.vat, &self.stage.oracle);
        if self.met.contains(&new) {
            return new;
        }
        let is_sound = || label.kind == Kind::Object && !oracle.may_be_split(label.id);
        // Comparing is quadratic, and scenarios pass thousands of references.
        for old in self.met.iter().rev().take(64) {
            let same = (old.label.id, old.label.kind) == (label.id, label.kind);
            assert!(same || old.handle != handle, "identity: {old:?} and {new:?} are equal in {vat:?}");
            assert!(!same || old.handle == handle || !is_sound(), "identity: {new:?} has two IDs in {vat:?}");
        }
        let is_promise = sure(self.host.is_promise(handle));
        assert!(is_promise == (label.kind == Kind::Promise), "identity: {new:?} changed its kind in {vat:?}");
        if label.kind == Kind::Object {
            let own = oracle.object(label.id).vat == vat && !oracle.object(label.id).revoked;
            let class = sure(self.host.class_of(handle));
            let right =
                class == own.then_some(label.id.0) || oracle.may_be_broken(label.id) && class.is_none();
            assert!(right, "identity: {new:?} has the class {class:?} in {vat:?}");
        }
        self.met.push(new);
        new
    }

    pub(super) fn unpack(&mut self, value: Value<'_>) -> (Payload, Vec<Ref>) {
        let payload = Payload::decode(value.body);
        assert!(payload.labels.len() == value.refs.len(), "integrity: a value gained or lost references");
        let refs = value.refs.iter().zip(&payload.labels).map(|(&handle, &label)| self.meet(handle, label));
        let refs = refs.collect();
        (payload, refs)
    }

    fn pack_to_send(&mut self, number: u32, task: Task, refs: &[Ref]) -> ValueBuf {
        let mut refs = refs.to_vec();
        for reference in refs.iter_mut().filter(|reference| reference.label.kind == Kind::Promise) {
            reference.label.route = self.stage.oracle.new_version();
        }
        let message = Payload::pack(number, task, &refs, self.padding);
        self.stage.oracle.note_message(&message, refs.iter().any(|it| it.label.kind == Kind::Promise));
        message
    }

    fn pack_call(&mut self, call: Id, task: Task, refs: &[Ref]) -> ValueBuf {
        self.stage.oracle.carry(call, refs.iter().map(Ref::id));
        let args = self.pack_to_send(call.0, task, refs);
        self.stage.oracle.note_call(&args);
        args
    }

    pub(super) fn pack_answer(&mut self, promise: Id, answer: &Answer) -> (ValueBuf, Decision) {
        let refs = match answer {
            Answer::Value(refs) => refs,
            Answer::Just(just) => std::slice::from_ref(just),
        };
        self.stage.oracle.carry(promise, refs.iter().map(Ref::id));
        match answer {
            Answer::Value(refs) => {
                let version = self.stage.oracle.new_version();
                (self.pack_to_send(version, Task::Nothing, refs), Decision::Value(version))
            }
            Answer::Just(just) if just.label.kind == Kind::Object => {
                (ValueBuf::reference(just.handle), Decision::Object(just.id()))
            }
            Answer::Just(just) => (ValueBuf::reference(just.handle), Decision::Follows(just.id())),
        }
    }

    /// Makes this crank take as much longer as burning that fuel would.
    pub fn burn(&mut self, fuel: u64) {
        self.stage.unmetered_fuel += fuel;
        self.stage.oracle.slow_vats.extend((fuel > Limits::default().crank_fuel).then_some(self.vat));
    }

    pub fn now(&mut self) -> Time {
        self.host.now()
    }

    /// The wall clock's time after this many seconds.
    pub fn in_s(&mut self, seconds: u64) -> Deadline {
        self.wall_in_ms(seconds * 1000)
    }

    pub fn wall_in_ms(&mut self, ms: u64) -> Deadline {
        Deadline::Wall(Time(self.now().0 + ms))
    }

    /// The end of a span.
    pub fn after_ms(&mut self, ms: u64) -> Deadline {
        Deadline::Steady(Moment(self.host.moment().0 + ms))
    }

    /// The steady clock, and the most that it may have missed since `since`.
    pub fn steady_ms(&mut self, since: u64) -> (u64, u64) {
        (self.host.moment().0, self.host.uncounted_ms(Moment(since)))
    }

    pub(super) fn due(&mut self, deadline: Option<Deadline>) -> Option<Due> {
        Some(match deadline? {
            Deadline::Wall(time) => Due::Wall(time),
            Deadline::Steady(end) => {
                Due::TrueUs(self.stage.oracle.now_us + end.0.saturating_sub(self.host.moment().0) * 1000)
            }
        })
    }

    pub fn script(&mut self, script: impl Fn(&mut Crank<'_>) -> Finish + 'static) -> Task {
        self.stage.add_script(script)
    }

    pub fn fingerprint(&mut self, reference: Ref) -> u64 {
        sure(self.host.fingerprint(reference.handle))
    }

    /// `None` if the kernel withholds it.
    pub fn try_fingerprint(&mut self, reference: Ref) -> Option<u64> {
        match self.host.fingerprint(reference.handle) {
            Err(fault) if fault.0.contains("finish the upgrade") => None,
            result => Some(sure(result)),
        }
    }

    pub fn vat_of(&self, object: Ref) -> Vat {
        self.stage.oracle.object(object.id()).vat
    }

    /// Whether this is a live object of this vat.
    pub fn owns(&mut self, reference: Ref) -> bool {
        sure(self.host.class_of(reference.handle)).is_some()
    }

    fn new_record(&mut self, owner: Id, task: Task, refs: &[Ref]) -> ValueBuf {
        let version = self.stage.oracle.new_version();
        self.stage.oracle.write(Cell { owner, place: Place::Record }, Some(version));
        let record = Payload::pack(version, task, &[&[self.root], refs].concat(), self.padding);
        self.stage.oracle.note_size(version, &record);
        record
    }

    fn create_with(&mut self, task: Task, refs: &[Ref]) -> Ref {
        let id = self.stage.oracle.create(self.vat);
        let record = self.new_record(id, task, refs);
        let handle = sure(self.host.create(id.0, record.as_value()));
        self.stage.say(format_args!("  creates {id:?} holding {refs:?}"));
        self.meet(handle, Label::new(id, Kind::Object))
    }

    pub fn create(&mut self, refs: &[Ref]) -> Ref {
        self.create_with(Task::Nothing, refs)
    }

    /// Replaces the references in an object's record.
    pub fn hold(&mut self, object: Ref, refs: &[Ref]) {
        self.stage.say(format_args!("  has {object:?} hold {refs:?}"));
        let record = self.new_record(object.id(), Task::Nothing, refs);
        sure(self.host.write(object.handle, record.as_value()));
    }

    pub fn held_by(&mut self, object: Ref) -> Vec<Ref> {
        let value = sure(self.host.read(object.handle)).to_buf();
        let (record, mut refs) = self.unpack(value.as_value());
        self.stage.oracle.check_read(Cell { owner: object.id(), place: Place::Record }, Some(record.number));
        refs.remove(0);
        refs
    }

    pub fn revoke(&mut self, object: Ref) {
        self.stage.say(format_args!("  revokes {object:?}"));
        sure(self.host.revoke(object.handle));
        self.stage.oracle.revoke(object.id());
    }

    pub fn wake_at_group_end(&mut self, object: Ref) {
        self.stage.say(format_args!("  asks to wake {object:?}"));
        self.stage.oracle.made.asks_to_wake = true;
        sure(self.host.wake_at_group_end(object.handle));
    }

    pub fn declare_items(&mut self, count: u32) {
        sure(self.host.declare_items(count));
    }

    /// Has a new object watch `target`.
    pub fn watch(&mut self, target: Ref) {
        let watcher = self.create_with(Task::About(target.id()), &[]);
        self.stage.say(format_args!("  has {watcher:?} watch {target:?}"));
        sure(self.host.watch(target.handle, watcher.handle));
    }

    fn set(&mut self, owner: Ref, key: Key<'_>, place: Place, refs: Option<&[Ref]>) {
        self.stage.say(format_args!("  sets {place:?} of {owner:?} to {refs:?}"));
        let version = refs.map(|_| self.stage.oracle.new_version());
        let task = if let Place::Keyed(id) = place { Task::About(id) } else { Task::Nothing };
        let value = version.zip(refs).map(|(version, refs)| Payload::pack(version, task, refs, 0));
        version.zip(value.as_ref()).inspect(|&(version, value)| self.stage.oracle.note_size(version, value));
        sure(self.host.map_set(map_of(owner), key, value.as_ref().map(ValueBuf::as_value)));
        self.stage.oracle.write(Cell { owner: owner.id(), place }, version);
    }

    fn get_at(&mut self, owner: Ref, key: Key<'_>, place: Place) -> Option<Vec<Ref>> {
        let value = sure(self.host.map_get(map_of(owner), key)).map(Value::to_buf);
        let entry = value.map(|value| self.unpack(value.as_value()));
        let version = entry.as_ref().map(|(payload, _)| payload.number);
        self.stage.oracle.check_read(Cell { owner: owner.id(), place }, version);
        entry.map(|(_, refs)| refs)
    }

    pub fn set_numbered(&mut self, owner: Ref, number: u32, refs: Option<&[Ref]>) {
        self.set(owner, Key { object: None, bytes: &number.to_be_bytes() }, Place::Numbered(number), refs);
    }

    pub fn numbered(&mut self, owner: Ref, number: u32) -> Option<Vec<Ref>> {
        self.get_at(owner, Key { object: None, bytes: &number.to_be_bytes() }, Place::Numbered(number))
    }

    /// Whether each has an entry.
    pub fn has_numbered(&mut self, owner: Ref, numbers: &[u32]) -> Vec<bool> {
        let mut keys = Vec::new();
        numbers.iter().for_each(|number| packed::push(&mut keys, Item::Bytes(&number.to_be_bytes())));
        let entries = sure(self.host.map_get_many(map_of(owner), &keys)).body.to_vec();
        let mut rest = &entries[..];
        let has = |&number: &u32| match packed::take(&mut rest).expect("each key has an answer") {
            Item::Bytes(body) => {
                let (payload, _) = self.unpack(Value { body, refs: &[] });
                let cell = Cell { owner: owner.id(), place: Place::Numbered(number) };
                self.stage.oracle.check_read(cell, Some(payload.number));
                true
            }
            // A cold one looks absent, and then this ends the crank.
            item => {
                let has = self.numbered(owner, number).is_some();
                assert_eq!(has, item == Item::Apart, "state: entry {number} of {owner:?} was {item:?}");
                has
            }
        };
        numbers.iter().map(has).collect()
    }

    pub fn remove_numbered(&mut self, owner: Ref, range: std::ops::Range<u32>, most: u32) {
        self.stage.say(format_args!("  removes up to {most} of {range:?} from {owner:?}"));
        let [from, to] = [range.start, range.end].map(u32::to_be_bytes);
        let [from, to] = [&from, &to].map(|bytes| Key { object: None, bytes });
        let removed = sure(self.host.map_remove_range(map_of(owner), from, to, most)) as usize;
        let mut numbers = self.stage.oracle.numbers(owner.id(), range);
        numbers.truncate(most as usize);
        assert_eq!(removed, numbers.len(), "state: a range of {owner:?} had another count");
        for number in numbers {
            self.stage.oracle.write(Cell { owner: owner.id(), place: Place::Numbered(number) }, None);
        }
    }

    pub fn set_keyed(&mut self, owner: Ref, key: Ref, refs: Option<&[Ref]>) {
        self.set(owner, Key { object: Some(key.handle), bytes: b"" }, Place::Keyed(key.id()), refs);
    }

    pub fn keyed(&mut self, owner: Ref, key: Ref) -> Option<Vec<Ref>> {
        self.get_at(owner, Key { object: Some(key.handle), bytes: b"" }, Place::Keyed(key.id()))
    }

    /// Every entry of an object's map: its place, and its references with any key first.
    pub fn scan(&mut self, owner: Ref) -> Vec<(Place, Vec<Ref>)> {
        let mut entries = vec![];
        let (mut object, mut bytes) = (None, vec![]);
        loop {
            let from = Key { object, bytes: &bytes };
            let Some(entry) = sure(self.host.map_next(map_of(owner), from, entries.is_empty())) else {
                break;
            };
            let value = entry.value.to_buf();
            (object, bytes) = (entry.key.object, entry.key.bytes.to_vec());
            let (payload, mut refs) = self.unpack(value.as_value());
            let place = match (object, payload.task, bytes[..].try_into()) {
                (Some(handle), Task::About(id), _) => {
                    refs.insert(0, self.meet(handle, Label::new(id, Kind::Object)));
                    Place::Keyed(id)
                }
                (None, Task::Nothing, Ok(number)) => Place::Numbered(u32::from_be_bytes(number)),
                _ => panic!("state: the map of {owner:?} has a key that was never set"),
            };
            self.stage.oracle.check_read(Cell { owner: owner.id(), place }, Some(payload.number));
            entries.push((place, refs));
        }
        let places: Vec<Place> = entries.iter().map(|(place, _)| *place).collect();
        self.stage.oracle.check_scan(owner.id(), &places);
        entries
    }

    /// Empties an object's record and map.
    pub fn clear(&mut self, owner: Ref) {
        self.hold(owner, &[]);
        for (place, refs) in self.scan(owner) {
            match place {
                Place::Numbered(number) => self.set_numbered(owner, number, None),
                _ => self.set_keyed(owner, refs[0], None),
            }
        }
    }

    /// Has the root keep a reference, for [`Crank::get`]. A resolver is kept apart from its promise.
    pub fn keep(&mut self, reference: Ref) -> Id {
        let resolver = reference.label.kind == Kind::Resolver;
        self.set_numbered(self.root, reference.id().0 * 2 + u32::from(resolver), Some(&[reference]));
        reference.id()
    }

    pub fn get(&mut self, id: Id) -> Ref {
        self.numbered(self.root, id.0 * 2).unwrap_or_else(|| panic!("{id:?} was not kept"))[0]
    }

    pub fn resolver(&mut self, id: Id) -> Ref {
        self.numbered(self.root, id.0 * 2 + 1).unwrap_or_else(|| panic!("no resolver of {id:?} was kept"))[0]
    }

    pub fn forget(&mut self, id: Id) {
        self.set_numbered(self.root, id.0 * 2, None);
        self.set_numbered(self.root, id.0 * 2 + 1, None);
    }

    pub fn call(&mut self, target: Ref, method: &'static str, refs: &[Ref], task: Task) -> Ref {
        let id = self.stage.oracle.send(Some(self.vat), target.label, method, false);
        self.stage.say(format_args!("  calls {target:?}.{method}{refs:?} as {id:?}"));
        let args = self.pack_call(id, task, refs);
        let handle = sure(self.host.call(target.handle, method, args.as_value()));
        self.meet(handle, Label::new(id, Kind::Promise))
    }

    pub fn call_expiring(
        &mut self,
        target: Ref,
        method: &'static str,
        refs: &[Ref],
        task: Task,
        span_ms: u64,
    ) -> Ref {
        let id = self.stage.oracle.send(Some(self.vat), target.label, method, false);
        self.stage
            .say(format_args!("  calls {target:?}.{method}{refs:?} as {id:?}, to expire in {span_ms} ms"));
        let (args, end) = (self.pack_call(id, task, refs), self.after_ms(span_ms));
        let due = self.due(Some(end));
        self.stage.oracle.set_expiry(id, due);
        let handle = sure(self.host.call_expiring(target.handle, method, args.as_value(), span_ms));
        let result = self.meet(handle, Label::new(id, Kind::Promise));
        if sure(self.host.outcome(handle)).is_some() {
            self.stage.oracle.fail_at_once(id);
            self.outcome(result);
        }
        result
    }

    pub fn notify(&mut self, target: Ref, method: &'static str, refs: &[Ref], task: Task) -> Id {
        let id = self.stage.oracle.send(Some(self.vat), target.label, method, true);
        self.stage.say(format_args!("  notifies {target:?}.{method}{refs:?} as {id:?}"));
        let args = self.pack_call(id, task, refs);
        if let Some(code) = sure(self.host.notify(target.handle, method, args.as_value(), id.label())) {
            self.see(id, Seen::Rejected(code, Effect::DidNotRun));
        }
        id
    }

    pub(crate) fn is_wide(&self) -> bool {
        self.stage.mood.is_wide
    }

    pub fn grant(&mut self, name: &str, object: Option<Ref>) {
        sure(self.host.grant(name, object.map(|object| object.handle)));
    }

    /// What `owner` grants as `name`. The oracle expects calls to it to reach `object`.
    pub fn granted(&mut self, owner: Vat, name: &str, object: Id) -> Ref {
        let handle = sure(self.host.granted(&owner.address(), name));
        Ref { handle, label: Label::new(object, Kind::Object) }
    }

    pub fn caller(&mut self) -> Option<String> {
        sure(self.host.caller()).map(str::to_owned)
    }

    /// Leaves a call of this vat waiting on `promise`, so that the oracle learns its outcome.
    pub fn follow(&mut self, promise: Ref) -> Id {
        let wait = self.script(|vat| Finish::wait_for(&vat.args, Task::Nothing));
        self.notify(self.root, "follow", &[promise], wait);
        promise.id()
    }

    /// Returns a promise and its resolver.
    pub fn open(&mut self, deadline: Option<Deadline>) -> (Ref, Ref) {
        let due = self.due(deadline);
        let id = self.stage.oracle.open(self.vat, due);
        self.stage.say(format_args!("  opens {id:?} until {deadline:?}"));
        let (promise, resolver) = sure(self.host.open(deadline));
        (
            self.meet(promise, Label::new(id, Kind::Promise)),
            self.meet(resolver, Label::new(id, Kind::Resolver)),
        )
    }

    /// Fulfils, or with `None` rejects. Returns whether it was in time.
    pub fn resolve(&mut self, resolver: Ref, answer: Option<Answer>) -> bool {
        let (in_time, decision) = match &answer {
            Some(answer) => {
                let (value, decision) = self.pack_answer(resolver.id(), answer);
                self.stage.oracle.note_answer(self.kernel, decision, &value, false);
                (sure(self.host.fulfil(resolver.handle, value.as_value())), decision)
            }
            None => {
                (sure(self.host.reject(resolver.handle, "as planned", &[])), Decision::Rejected(Code::Threw))
            }
        };
        self.stage
            .say(format_args!("  resolves {resolver:?} as {decision:?} {answer:?}, in time: {in_time}"));
        self.stage.oracle.resolve(resolver.id(), decision, in_time);
        in_time
    }

    /// The oracle is not told.
    pub fn has_settled(&mut self, promise: Ref) -> bool {
        sure(self.host.outcome(promise.handle)).is_some()
    }

    /// The references that a promise was fulfilled with, or the code of its rejection, if it has settled.
    pub fn outcome(&mut self, promise: Ref) -> Option<Result<Vec<Ref>, Code>> {
        let value = match sure(self.host.outcome(promise.handle))? {
            Settled::Fulfilled(value) => value.to_buf(),
            Settled::Rejected(rejection) => {
                let (code, effect) = (rejection.code, rejection.effect);
                self.see(promise.id(), Seen::Rejected(code, effect));
                return Some(Err(code));
            }
        };
        if value.body == REF_BODY {
            self.see(promise.id(), Seen::Object);
            let object = self.stage.oracle.object_of(promise.id(), Some(self.kernel));
            return Some(Ok(Vec::from_iter(
                object.map(|id| self.meet(value.refs[0], Label::new(id, Kind::Object))),
            )));
        }
        self.see(promise.id(), Seen::Value(Payload::decode(&value.body).number));
        Some(Ok(self.unpack(value.as_value()).1))
    }

    pub(super) fn see(&mut self, id: Id, seen: Seen) {
        self.stage.say(format_args!("  sees {id:?} as {seen:?}"));
        self.stage.oracle.observe(Some(self.kernel), id, seen);
        self.stage.count_outcome(seen);
    }
}

pub(super) const MAP_NUMBER: u32 = 7;

fn map_of(owner: Ref) -> MapId {
    MapId { owner: owner.handle, number: MAP_NUMBER }
}

//! [`Host`] over the sandbox's imports, and the body of the entry point.

use std::mem::ManuallyDrop;
use std::panic::{self, PanicHookInfo};

use vatkeep_abi::{
    AlarmId, Code, Deadline, Delivery, End, Fault, Handle, Host, Key, Level, MapEntry, MapId, Moment, Raise,
    Rejection, Settled, Time, Value,
};

use crate::imports::{self, raw, raw_key, span};
use crate::inbox::Inbox;
use crate::layout::{CODES, LEVELS, NONE, UNTILS, failure, place, raise};

/// Runs one crank. Nothing is dropped, since the sandbox is about to reset the heap.
#[inline]
pub fn run(delivery_bytes: usize, crank: impl FnOnce(Delivery<'_>, &mut WasmHost) -> End) {
    panic::set_hook(Box::new(report_panic));
    let mut inbox = ManuallyDrop::new(Inbox::new());
    let mut rejection = ManuallyDrop::new(None);
    let mut host = ManuallyDrop::new(WasmHost::new());
    let end = ManuallyDrop::new(crank(inbox.take(delivery_bytes).delivery(&mut rejection), &mut host));
    match &*end {
        End::Return(value) => imports::end_return(&raw(value.as_value())),
        End::Wait { state, promises, until, deadline, label } => {
            let (state, promises, label) = (raw(state.as_value()), span(promises), span(label.as_bytes()));
            let until = place(&UNTILS, *until);
            match *deadline {
                None => imports::end_wait(&state, &promises, until, NONE, &label),
                Some(Deadline::Wall(time)) => {
                    imports::end_wait(&state, &promises, until, raw_time(time), &label)
                }
                Some(Deadline::Steady(moment)) => {
                    imports::end_wait_steady(&state, &promises, until, moment.0, &label)
                }
            }
        }
        End::Throw { message, data } => fail(failure::THROW, message, data),
        End::NoSuchMethod(message) => fail(failure::NO_SUCH_METHOD, message, &[]),
        End::BadArguments(message) => fail(failure::BAD_ARGUMENTS, message, &[]),
        End::Trap(message) | End::HostFailed(message) => fail(failure::TRAP, message, &[]),
        End::OutOfFuel => fail(failure::OUT_OF_FUEL, "", &[]),
        End::OutOfMemory => fail(failure::OUT_OF_MEMORY, "", &[]),
    }
}

/// The latest time there is must still be a deadline.
#[inline]
fn raw_time(time: Time) -> u64 {
    time.0.min(NONE - 1)
}

fn fail(failure: u32, message: &str, data: &[u8]) {
    imports::end_failed(failure, &span(message.as_bytes()), &span(data));
}

fn report_panic(info: &PanicHookInfo<'_>) {
    let message = info.payload_as_str().unwrap_or("no message");
    let at = info.location().map(|at| format!(" at {}:{}", at.file(), at.line())).unwrap_or_default();
    fail(failure::TRAP, &format!("panicked{at}: {message}"), &[]);
}

/// The kernel, as a module sees it. No method returns a [`Fault`]: the sandbox ends the crank instead.
pub struct WasmHost {
    reply: Inbox,
    rejection: Option<Rejection>,
    /// These are fixed for a crank, so each is asked once.
    now: Option<u64>,
    moment: Option<u64>,
    incarnation: Option<u64>,
    /// All time since this moment is known to have been counted.
    counted_from: u64,
}

impl WasmHost {
    #[inline(always)]
    fn new() -> Self {
        Self {
            reply: Inbox::new(),
            rejection: None,
            now: None,
            moment: None,
            incarnation: None,
            counted_from: u64::MAX,
        }
    }
}

impl Host for WasmHost {
    #[inline]
    fn now(&mut self) -> Time {
        Time(*self.now.get_or_insert_with(|| imports::now()))
    }

    #[inline]
    fn moment(&mut self) -> Moment {
        Moment(*self.moment.get_or_insert_with(|| imports::moment()))
    }

    #[inline]
    fn uncounted_ms(&mut self, Moment(since): Moment) -> u64 {
        let ms = if since < self.counted_from { imports::uncounted_ms(since) } else { 0 };
        if ms == 0 {
            self.counted_from = self.counted_from.min(since);
        }
        ms
    }

    #[inline]
    fn incarnation(&mut self) -> u64 {
        *self.incarnation.get_or_insert_with(|| imports::incarnation())
    }

    #[inline]
    fn percent_spent(&mut self) -> u32 {
        imports::percent_spent()
    }

    #[inline]
    fn random(&mut self) -> u64 {
        imports::random()
    }

    #[inline]
    fn has_open_calls(&mut self) -> Result<bool, Fault> {
        Ok(imports::has_open_calls() != 0)
    }

    #[inline]
    fn log(&mut self, level: Level, text: &str) {
        imports::log_line(place(&LEVELS, level), &span(text.as_bytes()));
    }

    #[inline]
    fn set_alarm(&mut self, alarm: AlarmId<'_>, advice: &str, when: Raise) -> Result<(), Fault> {
        let (when, ms) = match when {
            Raise::Never => (raise::NEVER, 0),
            Raise::Now => (raise::NOW, 0),
            Raise::AfterMs(ms) => (raise::AFTER_MS, ms),
            Raise::At(time) => (raise::AT, time.0),
        };
        let [name, subject, advice] = [alarm.name, alarm.subject, advice].map(|text| span(text.as_bytes()));
        imports::set_alarm(&name, &subject, &advice, when, ms);
        Ok(())
    }

    #[inline]
    fn create(&mut self, class: u32, state: Value<'_>) -> Result<Handle, Fault> {
        Ok(imports::create(class, &raw(state)))
    }

    #[inline]
    fn class_of(&mut self, handle: Handle) -> Result<Option<u32>, Fault> {
        Ok(imports::class_of(handle).try_into().ok())
    }

    #[inline]
    fn is_promise(&mut self, handle: Handle) -> Result<bool, Fault> {
        Ok(imports::is_promise(handle) != 0)
    }

    #[inline]
    fn fingerprint(&mut self, handle: Handle) -> Result<u64, Fault> {
        Ok(imports::fingerprint(handle))
    }

    #[inline]
    fn grant(&mut self, name: &str, object: Option<Handle>) -> Result<(), Fault> {
        imports::grant(&span(name.as_bytes()), object.map_or(NONE, |object| object.0.into()));
        Ok(())
    }

    #[inline]
    fn granted(&mut self, address: &str, name: &str) -> Result<Handle, Fault> {
        Ok(imports::granted(&span(address.as_bytes()), &span(name.as_bytes())))
    }

    #[inline]
    fn address(&mut self) -> Result<&str, Fault> {
        // SAFETY: `ask` lends a buffer of that size.
        let reply = self.reply.ask(|at, room| unsafe { imports::address(at, room) });
        Ok(reply.and_then(|mut reply| crate::text(reply.value().body)).expect("every vat has an address"))
    }

    #[inline]
    fn caller(&mut self) -> Result<Option<&str>, Fault> {
        // SAFETY: `ask` lends a buffer of that size.
        let reply = self.reply.ask(|at, room| unsafe { imports::caller(at, room) });
        Ok(reply.and_then(|mut reply| crate::text(reply.value().body)))
    }

    #[inline]
    fn member(&mut self, name_or_id: &str) -> Result<Option<&str>, Fault> {
        let wanted = span(name_or_id.as_bytes());
        // SAFETY: `ask` lends a buffer of that size.
        let reply = self.reply.ask(|at, room| unsafe { imports::member(&wanted, at, room) });
        Ok(reply.and_then(|mut reply| crate::text(reply.value().body)))
    }

    #[inline]
    fn read(&mut self, object: Handle) -> Result<Value<'_>, Fault> {
        Ok(self.reply.record(object))
    }

    #[inline]
    fn write(&mut self, object: Handle, state: Value<'_>) -> Result<(), Fault> {
        imports::write(object, &raw(state));
        Ok(())
    }

    #[inline]
    fn revoke(&mut self, object: Handle) -> Result<(), Fault> {
        imports::revoke(object);
        Ok(())
    }

    #[inline]
    fn watch(&mut self, target: Handle, watcher: Handle) -> Result<(), Fault> {
        imports::watch(target, watcher);
        Ok(())
    }

    #[inline]
    fn wake_at_group_end(&mut self, object: Handle) -> Result<(), Fault> {
        imports::wake_at_group_end(object);
        Ok(())
    }

    #[inline]
    fn declare_items(&mut self, count: u32) -> Result<(), Fault> {
        imports::declare_items(count);
        Ok(())
    }

    #[inline]
    fn map_get(&mut self, map: MapId, key: Key<'_>) -> Result<Option<Value<'_>>, Fault> {
        Ok(self.reply.entry(map, key))
    }

    #[inline]
    fn replayed(&mut self, value: Value<'_>) -> Result<(), Fault> {
        imports::replayed(&raw(value));
        Ok(())
    }

    #[inline]
    fn map_prefetch(&mut self, map: MapId, key: Key<'_>) -> Result<(), Fault> {
        imports::map_prefetch(&raw_key(map, key));
        Ok(())
    }

    fn map_get_many(&mut self, map: MapId, keys: &[u8]) -> Result<Value<'_>, Fault> {
        let keys = raw_key(map, Key { object: None, bytes: keys });
        // SAFETY: `ask` lends a buffer of that size.
        let reply = self.reply.ask(|at, room| unsafe { imports::map_get_many(&keys, at, room) });
        Ok(reply.map_or(Value { body: &[], refs: &[] }, |mut reply| reply.value()))
    }

    fn map_remove_range(&mut self, map: MapId, from: Key<'_>, to: Key<'_>, most: u32) -> Result<u32, Fault> {
        Ok(imports::map_remove_range(&raw_key(map, from), &raw_key(map, to), most))
    }

    #[inline]
    fn map_set(&mut self, map: MapId, key: Key<'_>, value: Option<Value<'_>>) -> Result<(), Fault> {
        match value {
            Some(value) => imports::map_set(&raw_key(map, key), &raw(value)),
            None => imports::map_remove(&raw_key(map, key)),
        }
        Ok(())
    }

    #[inline]
    fn map_next(
        &mut self,
        map: MapId,
        from: Key<'_>,
        inclusive: bool,
    ) -> Result<Option<MapEntry<'_>>, Fault> {
        let from = raw_key(map, from);
        // SAFETY: `ask` lends a buffer of that size.
        let import = |at, room| unsafe { imports::map_next(&from, inclusive.into(), at, room) };
        Ok(self.reply.ask(import).map(|mut reply| reply.entry()))
    }

    #[inline]
    fn call(&mut self, target: Handle, method: &str, args: Value<'_>) -> Result<Handle, Fault> {
        Ok(imports::call(target, &span(method.as_bytes()), &raw(args)))
    }

    #[inline]
    fn call_expiring(
        &mut self,
        target: Handle,
        method: &str,
        args: Value<'_>,
        span_ms: u64,
    ) -> Result<Handle, Fault> {
        Ok(imports::call_expiring(target, &span(method.as_bytes()), &raw(args), span_ms))
    }

    #[inline]
    fn refusal_if_late(&mut self, target: Handle, span_ms: u64) -> Result<Option<Handle>, Fault> {
        let refusal = imports::refusal_if_late(target, span_ms);
        Ok((refusal != NONE).then_some(Handle(refusal as u32)))
    }

    #[inline]
    fn notify(
        &mut self,
        target: Handle,
        method: &str,
        args: Value<'_>,
        label: u64,
    ) -> Result<Option<Code>, Fault> {
        let code = imports::notify(target, &span(method.as_bytes()), &raw(args), label);
        Ok((code != NONE).then(|| CODES[code as usize]))
    }

    #[inline]
    fn open(&mut self, deadline: Option<Deadline>) -> Result<(Handle, Handle), Fault> {
        let pair = match deadline {
            None => imports::open(NONE),
            Some(Deadline::Wall(time)) => imports::open(raw_time(time)),
            Some(Deadline::Steady(moment)) => imports::open_steady(moment.0),
        };
        Ok((Handle(pair as u32), Handle((pair >> 32) as u32)))
    }

    #[inline]
    fn fulfil(&mut self, resolver: Handle, value: Value<'_>) -> Result<bool, Fault> {
        Ok(imports::fulfil(resolver, &raw(value)) != 0)
    }

    #[inline]
    fn reject(&mut self, resolver: Handle, message: &str, data: &[u8]) -> Result<bool, Fault> {
        Ok(imports::reject(resolver, &span(message.as_bytes()), &span(data)) != 0)
    }

    #[inline]
    fn offer_batches(&mut self, spans_objects: bool) -> Result<(), Fault> {
        imports::offer_batches(spans_objects.into());
        Ok(())
    }

    #[inline]
    fn open_batch(&mut self) -> Result<Handle, Fault> {
        Ok(imports::open_batch())
    }

    #[inline]
    fn answer(&mut self, batch: Handle, answers: Value<'_>) -> Result<(), Fault> {
        imports::answer(batch, &raw(answers));
        Ok(())
    }

    #[inline]
    fn outcome(&mut self, promise: Handle) -> Result<Option<Settled<'_>>, Fault> {
        // SAFETY: `ask` lends a buffer of that size.
        let reply = self.reply.ask(|at, room| unsafe { imports::outcome(promise, at, room) });
        Ok(reply.map(|reply| crate::seal::unowned(|| reply.settled(&mut self.rejection))))
    }
}

//! Running a long crank on a thread of its own.
//!
//! The kernel's tables stay on the kernel's thread. So each call to the host is a question, which the crank's thread asks
//! and the kernel's answers in the vat's turn. The two alternate, and each spins for a moment before it sleeps, since most
//! answers and questions come within microseconds.

use std::{
    collections::VecDeque,
    mem,
    sync::{
        Arc, Condvar, LazyLock, Mutex, MutexGuard,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use vatkeep_abi::{
    AlarmId, Code, Deadline, Delivery, End, Fault, Handle, Host, Key, Level, MapEntry, MapId, Moment,
    Progress, Raise, Rejection, Settled, Time, Value, ValueBuf,
};
use vatkeep_guest::layout::Given;

use crate::{
    MAX_STACK_BYTES,
    compiler::Compiled,
    instance::{Instance, Spare},
};

/// How long the kernel's thread answers questions at a time.
const SERVING: Duration = Duration::from_micros(50);
/// How long it spins for the next question, and the crank's thread for an answer.
const KERNEL_SPIN: Duration = Duration::from_micros(10);
const IDLE_KERNEL_SPIN: Duration = Duration::from_micros(200);
const CRANK_SPIN: Duration = Duration::from_millis(2);
/// With few cores, the thread that spins is often in the other's way.
static SPINS: LazyLock<bool> =
    LazyLock::new(|| thread::available_parallelism().is_ok_and(|cores| cores.get() >= 4));
/// The most that one question brings of a map that is being walked.
const ENTRIES_AHEAD: usize = 128;
const BYTES_AHEAD: usize = 64 << 10;

/// Returns false if it met a cold row, and must be put again.
type Question<'a> = &'a mut (dyn FnMut(&mut dyn Host) -> bool + Send);

enum State {
    Running,
    /// The crank's thread waits until the state changes, and so keeps what this borrows.
    Asking(Question<'static>),
    Ended(End, u64),
    Abandoned,
}

struct Exchange {
    state: Mutex<State>,
    changed: Condvar,
    /// A hint, to spin on.
    is_running: AtomicBool,
}

impl Exchange {
    fn new(state: State) -> Arc<Self> {
        Arc::new(Self { state: Mutex::new(state), changed: Condvar::new(), is_running: true.into() })
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        // A read that fails unwinds through the kernel's side, which then abandons the crank.
        self.state.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
    }

    fn set(&self, mut state: MutexGuard<'_, State>, to: State) {
        self.is_running.store(matches!(to, State::Running), Relaxed);
        *state = to;
        drop(state);
        self.changed.notify_all();
    }

    fn spin_until(&self, is_running: bool, most: Duration) {
        let began = Instant::now();
        while *SPINS && self.is_running.load(Relaxed) != is_running && began.elapsed() < most {
            std::hint::spin_loop();
        }
    }

    fn wait_while(&self, is_so: fn(&mut State) -> bool) {
        drop(self.changed.wait_while(self.lock(), is_so));
    }
}

/// The instances that the latest such cranks left, at most one for each thread.
#[derive(Default)]
pub(crate) struct Instances(Mutex<VecDeque<Box<Instance>>>);

impl Instances {
    fn lock(&self) -> MutexGuard<'_, VecDeque<Box<Instance>>> {
        self.0.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
    }

    fn take(&self, compiled: &Compiled) -> Option<Box<Instance>> {
        let mut kept = self.lock();
        kept.iter().position(|instance| instance.is_of(compiled)).and_then(|place| kept.remove(place))
    }

    fn keep(&self, instance: Box<Instance>) {
        let mut kept = self.lock();
        kept.push_front(instance);
        kept.truncate(crate::MAX_CRANK_THREADS);
    }
}

/// A host that refuses everything.
pub(crate) fn no_host() -> impl Host {
    Asker::new(Exchange::new(State::Abandoned), Known::default())
}

/// The kernel's side. Dropping it abandons the crank.
pub(crate) struct Aside(Arc<Exchange>);

impl Aside {
    /// `place` is held for as long as the thread runs.
    pub fn start(
        compiled: Compiled,
        fuel: u64,
        delivery: Delivery<'_>,
        host: &mut dyn Host,
        place: Arc<Instances>,
    ) -> std::io::Result<Self> {
        let exchange = Exchange::new(State::Running);
        let mut laid_out = vec![0; delivery.size_bytes()];
        delivery.write(&mut laid_out);
        let mut asker = Asker::new(exchange.clone(), Known::of(host));
        thread::Builder::new().name("crank".into()).stack_size(MAX_STACK_BYTES + (1 << 20)).spawn(
            move || {
                let mut instance = place.take(&compiled).map_or_else(|| Instance::new(&compiled), Ok);
                let (end, fuel) = match &mut instance {
                    Ok(instance) => {
                        instance.crank_laid_out(fuel, laid_out, &mut asker, &mut Spare::default())
                    }
                    Err(error) => (crate::no_instance(error), 0),
                };
                if asker.owed_bytes > 0 {
                    _ = asker.ask(|_| Ok(()));
                }
                // One that grew is slow to drop, so that waits until the kernel has its answer.
                let mut instance = instance.ok();
                let is_as_large = |it: &mut Box<Instance>| it.memory().len() == compiled.image.memory_bytes;
                if let Some(instance) = instance.take_if(is_as_large).and_then(Instance::reset) {
                    place.keep(instance);
                }
                asker.exchange.set(asker.exchange.lock(), State::Ended(end, fuel));
                drop((instance, place));
            },
        )?;
        Ok(Self(exchange))
    }

    /// Answers its questions for a moment.
    pub fn serve(&self, host: &mut dyn Host) -> Progress {
        let (exchange, began) = (&self.0, Instant::now());
        loop {
            exchange.spin_until(false, if host.is_idle() { IDLE_KERNEL_SPIN } else { KERNEL_SPIN });
            let mut state = exchange.lock();
            match &mut *state {
                State::Running => {
                    let exchange = exchange.clone();
                    let wait = move || exchange.wait_while(|state| matches!(state, State::Running));
                    return Progress::After(Box::new(wait));
                }
                State::Asking(question) => {
                    if began.elapsed() > SERVING || !question(host) {
                        return Progress::Again;
                    }
                    exchange.set(state, State::Running);
                }
                State::Ended(end, fuel) => return Progress::Ended(mem::replace(end, End::OutOfFuel), *fuel),
                State::Abandoned => unreachable!("this is still here"),
            }
        }
    }
}

impl Drop for Aside {
    fn drop(&mut self) {
        self.0.set(self.0.lock(), State::Abandoned);
    }
}

/// Copies of what the host last gave.
#[derive(Default)]
struct Lent {
    address: Option<String>,
    value: ValueBuf,
    rejection: Option<Rejection>,
}

struct Entry {
    object: Option<Handle>,
    key: Vec<u8>,
    value: ValueBuf,
    /// What the host charged for it and gave back, since the crank may never ask for it.
    unpaid_bytes: usize,
}

impl Entry {
    fn after(host: &mut dyn Host, map: MapId, from: Key<'_>, inclusive: bool) -> Result<Option<Self>, Fault> {
        Ok(host.map_next(map, from, inclusive)?.map(|MapEntry { key, value }| Self {
            object: key.object,
            key: key.bytes.to_vec(),
            value: value.to_buf(),
            unpaid_bytes: 0,
        }))
    }

    fn key(&self) -> Key<'_> {
        Key { object: self.object, bytes: &self.key }
    }
}

/// The crank's latest walk through a map. A question for each entry would be slow when cores are short, so the further
/// it goes, the more is read ahead. A write to a map ends it.
struct Walk {
    map: MapId,
    steps: usize,
    at: Entry,
    ahead: VecDeque<Entry>,
}

impl Walk {
    fn read_ahead(&mut self, host: &mut dyn Host) -> Result<(), Fault> {
        let Some(&mut paid) = host.charged_bytes() else { return Ok(()) };
        let (mut charged, mut result) = (paid, Ok(()));
        while self.ahead.len() < self.steps.min(ENTRIES_AHEAD) && charged - paid < BYTES_AHEAD {
            match Entry::after(host, self.map, self.ahead.back().unwrap_or(&self.at).key(), false) {
                Ok(Some(entry)) => {
                    let before =
                        mem::replace(&mut charged, host.charged_bytes().map_or(paid, |bytes| *bytes));
                    self.ahead.push_back(Entry { unpaid_bytes: charged - before, ..entry });
                }
                Err(fault) if fault == Fault::COLD => {
                    self.ahead.clear();
                    result = Err(fault);
                    break;
                }
                // The crank meets the end, or the fault, if it gets this far.
                Ok(None) | Err(_) => break,
            }
        }
        if let Some(bytes) = host.charged_bytes() {
            *bytes = paid;
        }
        result
    }
}

/// What the crank's thread need not ask.
#[derive(Default)]
struct Known {
    now: Time,
    moment: Moment,
    fuel_per_lent_byte: u64,
    full_fuel: u64,
    /// As of the latest question, so it lags by what was read ahead.
    percent_spent: u32,
}

impl Known {
    fn of(host: &mut dyn Host) -> Self {
        Self {
            now: host.now(),
            moment: host.moment(),
            fuel_per_lent_byte: host.fuel_per_lent_byte(),
            full_fuel: host.full_fuel(),
            percent_spent: host.percent_spent(),
        }
    }
}

/// The host, as the crank's thread sees it.
struct Asker {
    exchange: Arc<Exchange>,
    known: Known,
    lent: Lent,
    walk: Option<Walk>,
    /// For entries that were read ahead and then taken. It is paid with the next question.
    owed_bytes: usize,
}

impl Asker {
    fn new(exchange: Arc<Exchange>, known: Known) -> Self {
        Self { exchange, known, lent: Lent::default(), walk: None, owed_bytes: 0 }
    }

    fn ask<T: Send>(
        &mut self,
        mut ask: impl FnMut(&mut dyn Host) -> Result<T, Fault> + Send,
    ) -> Result<T, Fault> {
        let (mut answer, mut owed_bytes) = (None, mem::take(&mut self.owed_bytes));
        let percent_spent = &mut self.known.percent_spent;
        let mut question = |host: &mut dyn Host| {
            let paid = host.charged_bytes().map_or(0, |bytes| {
                *bytes += mem::take(&mut owed_bytes);
                *bytes
            });
            answer = Some(ask(host)).filter(|answer| answer.as_ref().err() != Some(&Fault::COLD));
            // A question that met a cold row is put again, and charged then.
            if let Some(bytes) = host.charged_bytes().filter(|_| answer.is_none()) {
                *bytes = paid;
            }
            *percent_spent = host.percent_spent();
            answer.is_some()
        };
        let state = self.exchange.lock();
        if matches!(*state, State::Running) {
            // SAFETY: this changes only the lifetime. The question is used only under the lock while the state has it,
            // and this function does not return until the state has not.
            let question = unsafe { mem::transmute::<Question<'_>, Question<'static>>(&mut question) };
            self.exchange.set(state, State::Asking(question));
            self.exchange.spin_until(true, CRANK_SPIN);
            self.exchange.wait_while(|state| matches!(state, State::Asking(_)));
        }
        answer.unwrap_or_else(|| Err(Fault("the crank was abandoned".into())))
    }

    fn lend(&mut self, value: ValueBuf) -> Value<'_> {
        self.lent.value = value;
        self.lent.value.as_value()
    }
}

/// Methods whose answers borrow nothing.
macro_rules! ask {
    ($($name:ident($($argument:ident: $type:ty),*) -> $answer:ty;)+) => {$(
        fn $name(&mut self, $($argument: $type),*) -> Result<$answer, Fault> {
            self.ask(|host| host.$name($($argument),*))
        }
    )+};
}

impl Host for Asker {
    fn fuel_per_lent_byte(&self) -> u64 {
        self.known.fuel_per_lent_byte
    }

    fn full_fuel(&self) -> u64 {
        self.known.full_fuel
    }

    fn percent_spent(&mut self) -> u32 {
        self.known.percent_spent
    }

    ask! {
        has_open_calls() -> bool;
        set_alarm(alarm: AlarmId<'_>, advice: &str, when: Raise) -> ();
        create(class: u32, state: Value<'_>) -> Handle;
        class_of(handle: Handle) -> Option<u32>;
        is_promise(handle: Handle) -> bool;
        fingerprint(handle: Handle) -> u64;
        write(object: Handle, state: Value<'_>) -> ();
        watch(target: Handle, watcher: Handle) -> ();
        wake_at_group_end(object: Handle) -> ();
        declare_items(count: u32) -> ();
        map_prefetch(map: MapId, key: Key<'_>) -> ();
        grant(name: &str, object: Option<Handle>) -> ();
        granted(address: &str, name: &str) -> Handle;
        call(target: Handle, method: &str, args: Value<'_>) -> Handle;
        call_expiring(target: Handle, method: &str, args: Value<'_>, span_ms: u64) -> Handle;
        refusal_if_late(target: Handle, span_ms: u64) -> Option<Handle>;
        notify(target: Handle, method: &str, args: Value<'_>, label: u64) -> Option<Code>;
        open(deadline: Option<Deadline>) -> (Handle, Handle);
        fulfil(resolver: Handle, value: Value<'_>) -> bool;
        reject(resolver: Handle, message: &str, data: &[u8]) -> bool;
        offer_batches(spans_objects: bool) -> ();
        open_batch() -> Handle;
        answer(batch: Handle, answers: Value<'_>) -> ();
    }

    fn now(&mut self) -> Time {
        self.known.now
    }

    fn moment(&mut self) -> Moment {
        self.known.moment
    }

    fn random(&mut self) -> u64 {
        self.ask(|host| Ok(host.random())).unwrap_or_default()
    }

    fn uncounted_ms(&mut self, since: Moment) -> u64 {
        self.ask(move |host| Ok(host.uncounted_ms(since))).unwrap_or(u64::MAX)
    }

    fn incarnation(&mut self) -> u64 {
        self.ask(|host| Ok(host.incarnation())).unwrap_or_default()
    }

    fn log(&mut self, level: Level, text: &str) {
        _ = self.ask(|host| {
            host.log(level, text);
            Ok(())
        });
    }

    fn address(&mut self) -> Result<&str, Fault> {
        let address = self.ask(|host| host.address().map(str::to_owned))?;
        Ok(self.lent.address.insert(address))
    }

    fn member(&mut self, name_or_id: &str) -> Result<Option<&str>, Fault> {
        let wanted = name_or_id.to_owned();
        self.lent.address = self.ask(move |host| Ok(host.member(&wanted)?.map(str::to_owned)))?;
        Ok(self.lent.address.as_deref())
    }

    fn caller(&mut self) -> Result<Option<&str>, Fault> {
        self.lent.address = self.ask(|host| Ok(host.caller()?.map(str::to_owned)))?;
        Ok(self.lent.address.as_deref())
    }

    fn read(&mut self, object: Handle) -> Result<Value<'_>, Fault> {
        let value = self.ask(|host| host.read(object).map(Value::to_buf))?;
        Ok(self.lend(value))
    }

    fn map_get(&mut self, map: MapId, key: Key<'_>) -> Result<Option<Value<'_>>, Fault> {
        let value = self.ask(|host| Ok(host.map_get(map, key)?.map(Value::to_buf)))?;
        Ok(value.map(|value| self.lend(value)))
    }

    fn map_next(
        &mut self,
        map: MapId,
        from: Key<'_>,
        inclusive: bool,
    ) -> Result<Option<MapEntry<'_>>, Fault> {
        let mut walk = self.walk.take().filter(|walk| !inclusive && (walk.map, walk.at.key()) == (map, from));
        if let Some(walk) = walk.as_mut().filter(|walk| walk.ahead.is_empty()) {
            self.ask(|host| walk.read_ahead(host))?;
        }
        let (steps, mut ahead) = walk.map_or_else(Default::default, |walk| (walk.steps, walk.ahead));
        let next = match ahead.pop_front() {
            None => self.ask(|host| Entry::after(host, map, from, inclusive))?,
            found => found,
        };
        let Some(at) = next else { return Ok(None) };
        self.owed_bytes += at.unpaid_bytes;
        let at = &self.walk.insert(Walk { map, steps: steps + 1, at, ahead }).at;
        Ok(Some(MapEntry { key: at.key(), value: at.value.as_value() }))
    }

    fn map_set(&mut self, map: MapId, key: Key<'_>, value: Option<Value<'_>>) -> Result<(), Fault> {
        self.walk = None;
        self.ask(|host| host.map_set(map, key, value))
    }

    fn map_get_many(&mut self, map: MapId, keys: &[u8]) -> Result<Value<'_>, Fault> {
        let values = self.ask(|host| host.map_get_many(map, keys).map(Value::to_buf))?;
        Ok(self.lend(values))
    }

    fn map_remove_range(&mut self, map: MapId, from: Key<'_>, to: Key<'_>, most: u32) -> Result<u32, Fault> {
        self.walk = None;
        self.ask(|host| host.map_remove_range(map, from, to, most))
    }

    fn revoke(&mut self, object: Handle) -> Result<(), Fault> {
        self.walk = None;
        self.ask(|host| host.revoke(object))
    }

    fn outcome(&mut self, promise: Handle) -> Result<Option<Settled<'_>>, Fault> {
        let copy = |settled: Settled<'_>| match settled {
            Settled::Fulfilled(value) => Ok(value.to_buf()),
            Settled::Rejected(rejection) => Err(rejection.clone()),
        };
        Ok(match self.ask(|host| Ok(host.outcome(promise)?.map(copy)))? {
            Some(Ok(value)) => Some(Settled::Fulfilled(self.lend(value))),
            Some(Err(rejection)) => Some(Settled::Rejected(self.lent.rejection.insert(rejection))),
            None => None,
        })
    }
}

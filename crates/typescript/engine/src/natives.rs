//! The functions that `Engine` in `engine.ts` declares.

use vatkeep_abi::{AlarmId, Deadline, Host, Moment, Raise, Time};
use vatkeep_guest::layout::LEVELS;

use crate::fault::{self, trap};
use crate::history::{self, act, bytes_step, handle_step, number_step};
use crate::js::{self, Js, Kind};
use crate::objects::{self, OBJECTS};
use crate::program::UNKNOWN;
use crate::promises::{self, PROMISES, RESOLVERS};
use crate::read::{self, Rules};
use crate::waits::{self, Wanted};
use crate::write::{self, Form};
use crate::{call, helpers, identity, maps, send, vat};

/// A span, a time or a label. A fraction is rounded up, and `Infinity` is the most.
fn amount(value: Js) -> u64 {
    match value.kind() {
        Kind::Integer(number) => number.max(0) as u64,
        Kind::Float(number) if !number.is_nan() => number.ceil() as u64,
        _ => trap("a span, a time or a label must be a number"),
    }
}

fn optional(value: Js) -> Option<Js> {
    Some(value).filter(|value| *value != Js::UNDEFINED)
}

fn index(value: Js) -> usize {
    amount(value) as usize
}

fn text(value: Js) -> &'static str {
    if let Kind::String = value.kind() { value.text() } else { trap("a name or an address must be a string") }
}

fn deadline(is_wall: Js, ms: Js) -> Deadline {
    if is_wall == true.into() {
        Deadline::Wall(Time(amount(ms)))
    } else {
        Deadline::Steady(Moment(amount(ms)))
    }
}

fn wait(wanted: Wanted, handlers: [Js; 2], is_weak: Js) -> f64 {
    waits::add(wanted, handlers, is_weak == true.into()).into()
}

fn reference(value: Js) -> vatkeep_abi::Handle {
    promises::handle_of(value).unwrap_or_else(|| trap("this needs a reference"))
}

/// An object of this vat that has this method.
fn listener(value: Js, method: &str) -> vatkeep_abi::Handle {
    let object = objects::own(value);
    match object.class().filter(|class| class.method(method).is_none()) {
        Some(class) => trap(&format!("{} has no {method} method", class.name)),
        None => object.handle,
    }
}

/// One that is about to be used.
fn resolver(value: Js) -> &'static promises::Promise {
    let resolver = RESOLVERS.of(value).unwrap_or_else(|| trap("this needs a Resolver"));
    helpers::note_change();
    resolver
}

fn saved_text(bytes: &[u8]) -> Option<&str> {
    vatkeep_guest::text(bytes).filter(|text| !text.is_empty())
}

/// QuickJS's clock, for `Date`. It also seeds its hash tables from this, before there is a context.
#[unsafe(no_mangle)]
extern "C" fn __rquickjs_host_now_us() -> f64 {
    if js::context().is_null() || vat::ARE_PACKAGES_LOADING.get() {
        1.0
    } else {
        number_step(|host| Ok(host.now().0)) as f64 * 1000.0
    }
}

macro_rules! natives {
    ($($name:ident($($argument:ident),*) $body:block)*) => {
        pub fn all() -> Js {
            let all = Js::object();
            $(
                #[allow(irrefutable_let_patterns, unreachable_code, clippy::diverging_sub_expression)]
                let code: js::Function = |_, arguments| {
                    let &[$($argument,)* ..] = arguments else { unreachable!("they are padded") };
                    Js::from($body)
                };
                all.define(stringify!($name), Js::function(code, <[&str]>::len(&[$(stringify!($argument)),*]), None));
            )*
            all
        }
    };
}

natives! {
    connect(hooks) { vat::HOOKS.set(hooks) }
    declare(id, constructor) { vat::CONSTRUCTORS.with_borrow_mut(|all| all.push((index(id), constructor))) }
    loadPackages(is_now) { vat::ARE_PACKAGES_LOADING.set(is_now == true.into()) }
    noteConstants(all) { identity::note_constants(all) }
    freeze(value) { write::freeze(value) }
    abort(message) { fault::abort(message.text()) as Js }
    trap(message) { trap(message.text()) as Js }
    check(of, value) {
        let checked = write::write(value, Form::Message).and_then(|it| read::read(it, index(of), Rules::Message));
        match checked {
            Ok(value) => Js::array(&[value]),
            Err(error) => error.of("value").as_str().into(),
        }
    }

    create(constructor) { objects::create(constructor) }
    isObject(value) { OBJECTS.of(value).is_some() }
    prototypeOf(value) { OBJECTS.of(value).and_then(|object| object.class()).map(|class| class.prototype) }
    revoke(object) { objects::own(object).revoke() }
    fingerprint(value) {
        let handle = reference(value);
        Js::big_unsigned(number_step(|host| host.fingerprint(handle)))
    }
    watch(target, watcher) {
        let (target, watcher) = (reference(target), listener(watcher, "onBroken"));
        act(|host| host.watch(target, watcher));
    }
    wakeAtGroupEnd(object) {
        let object = listener(object, "onGroupEnd");
        act(|host| host.wake_at_group_end(object));
    }
    wakeOnRestore(object) {
        let object = listener(object, "onGroupEnd");
        act(|host| host.grant(vatkeep_abi::RESTORE_GRANT, Some(object)));
    }

    mapPrefetch(map, key) { maps::bound(map).prefetch(key) }
    mapGet(map, key) { maps::bound(map).get(key) }
    mapHas(map, key) { maps::bound(map).has(key) }
    mapSet(map, key, value) { maps::bound(map).set(key, value) }
    mapOpen(map, key) { maps::bound(map).open(key) }
    mapClose(map, has_returned, result) { maps::bound(map).close((has_returned == true.into()).then_some(result)) }
    mapDelete(map, key) { maps::bound(map).delete(key) }
    mapNext(map, from, is_inclusive) { maps::bound(map).next(from, is_inclusive == true.into()) }

    sender(target, options) {
        let expiry_ms = optional(options).map(|options| amount(options.get("expiryMs")));
        send::sender(target, expiry_ms)
    }
    call(result, target, method, arguments) {
        send::call(target, text(method), &arguments.items().collect::<Vec<_>>(), Some(index(result)), None)
    }
    notify(target, method, arguments, label) {
        send::notify(target, text(method), &arguments.items().collect::<Vec<_>>(), amount(label))
    }
    tail(receiver, method, arguments) { call::tail(receiver, method, arguments) }

    isPromise(value) { PROMISES.of(value).is_some() }
    settled(promise) {
        let promise = promises::sent(promise);
        let has_settled = number_step(|host| Ok(host.outcome(promise.handle)?.is_some().into())) == 1;
        has_settled.then(|| waits::settlement(promise.outcome()))
    }
    awaitOne(promise, yes, no, is_weak) { wait(Wanted::One(promises::sent(promise)), [yes, no], is_weak) }
    awaitAll(list, ends_at_rejection, yes, no, is_weak) {
        let join = if ends_at_rejection == true.into() { Wanted::All } else { Wanted::AllSettled };
        wait(join(list.items().map(promises::sent).collect()), [yes, no], is_weak)
    }
    awaitTime(is_wall, ms, wake, is_weak, made_in) {
        let made_in = optional(made_in).map_or(waits::STRETCH.get(), |it| amount(it) as u32);
        wait(waits::timer(deadline(is_wall, ms), made_in), [wake, wake], is_weak)
    }
    stretch() { f64::from(waits::STRETCH.get()) }
    nextWait() { f64::from(waits::NEXT_ID.get()) }
    endOverdue(first) { waits::end_overdue(amount(first) as u32) }
    noteJoined(members) { helpers::note_joined(members) }
    stayOpen() { wait(Wanted::Nothing, [Js::UNDEFINED; 2], false.into()) }
    cancelWait(id) { waits::cancel(amount(id) as u32) }

    open(result, is_wall, ms) {
        let pair = waits::open(optional(ms).map(|ms| deadline(is_wall, ms)));
        let promise = promises::seen_as(&PROMISES, pair[0], index(result));
        promise.cut_to.set(index(result));
        Js::array(&[promise.js, promises::seen_as(&RESOLVERS, pair[1], index(result)).js])
    }
    fulfil(this, value) {
        let resolver = resolver(this);
        let value = match PROMISES.of(value).inspect(|it| it.check_is_within(resolver.result.get())) {
            Some(_) => write::message(value, UNKNOWN),
            None => resolver.message(value),
        };
        let value = value.unwrap_or_else(|error| trap(&error.of("value")));
        number_step(|host| host.fulfil(resolver.handle, value).map(u64::from)) == 1
    }
    reject(this, error) {
        let (handle, (message, data)) = (resolver(this).handle, call::thrown(error));
        number_step(|host| host.reject(handle, message, data).map(u64::from)) == 1
    }

    grant(name, object) {
        let (name, object) = (text(name), optional(object).map(|object| objects::own(object).handle));
        act(|host| host.grant(name, object));
    }
    granted(interface, address, name) {
        let (address, name) = (text(address), text(name));
        objects::reference(handle_step(|host| host.granted(address, name))).seen_as(index(interface))
    }
    address() { saved_text(bytes_step(|host| Ok(host.address()?.into()))) }
    caller() { saved_text(bytes_step(|host| Ok(host.caller()?.unwrap_or_default().into()))) }
    member(name_or_id) {
        let name_or_id = text(name_or_id);
        saved_text(bytes_step(|host| Ok(host.member(name_or_id)?.unwrap_or_default().into())))
    }

    moment() { number_step(|host| Ok(host.moment().0)) as f64 }
    random() { Js::big_unsigned(number_step(|host| Ok(host.random()))) }
    incarnation() { Js::big_unsigned(number_step(|host| Ok(host.incarnation()))) }
    log(level, line) {
        if vat::is_loaded() && history::is_live() {
            let (level, line) = (LEVELS[index(level)], line.text());
            history::host().log(level, line);
        }
    }
    alarm(name, subject, advice, when, ms) {
        let when = match when.text() {
            "now" => Raise::Now,
            "after" => Raise::AfterMs(amount(ms)),
            "at" => Raise::At(Time(amount(ms))),
            "restore" => Raise::At(Raise::RESTORE),
            _ => Raise::Never,
        };
        let (alarm, advice) = (AlarmId { name: text(name), subject: subject.text() }, text(advice));
        act(|host| host.set_alarm(alarm, advice, when));
    }
}

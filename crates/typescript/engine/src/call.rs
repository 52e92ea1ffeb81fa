//! Running a method until its call ends or must wait.
//!
//! A call ends only when all of its strands have, so work that a method did not await is finished too.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;

use vatkeep_abi::{End, Handle, Host, Level, Value, ValueBuf};

use crate::fault::{self, abort, trap};
use crate::js::{self, Js};
use crate::program::{Method, Type, TypeId, UNKNOWN};
use crate::read::{self, Reader, Rules};
use crate::vat::{self, Bound, Class, type_of};
use crate::waits::{self, Open, STRETCH};
use crate::write::{self, Form};
use crate::{compare, helpers, history, objects, promises};

/// A call as of its latest `tail`. It is the first steps of its history, which later engines read: a stored format.
#[derive(Clone, Copy)]
pub struct Head {
    pub target: Handle,
    pub class: u32,
    pub method: &'static str,
    pub arguments: Value<'static>,
    pub is_message: bool,
    /// After a `tail`, the class and the name of the first method that stated the result's type.
    pub origin: Option<(u32, &'static str)>,
}

/// The first byte of a head.
const TAILED: u8 = 0;
const MESSAGE: u8 = 1;
const TAILED_WITH_ORIGIN: u8 = 2;

fn spelt((class, method): (u32, &str)) -> Vec<u8> {
    [&class.to_le_bytes(), method.as_bytes()].concat()
}

fn named(spelt: &'static [u8]) -> (u32, &'static str) {
    let (class, method) = spelt.split_first_chunk().expect("it is a head");
    (u32::from_le_bytes(*class), vatkeep_guest::text(method).expect("it was text"))
}

impl Head {
    fn steps(&self) -> impl Iterator<Item = ValueBuf> {
        let kind = if self.is_message { MESSAGE } else { self.origin.map_or(TAILED, |_| TAILED_WITH_ORIGIN) };
        let body = [&[kind][..], &spelt((self.class, self.method))].concat();
        let origin = self.origin.map(|it| ValueBuf { body: spelt(it), refs: Vec::new() });
        [ValueBuf { body, refs: vec![self.target] }, self.arguments.to_buf()].into_iter().chain(origin)
    }

    pub fn record(&self) {
        self.steps().for_each(|step| _ = history::step(|_| Ok(step)));
    }

    pub fn from_steps(mut next: impl FnMut() -> Value<'static>) -> Self {
        let (first, arguments) = (next(), next());
        let (kind, (class, method)) = (first.body[0], named(&first.body[1..]));
        let origin = (kind == TAILED_WITH_ORIGIN).then(|| named(next().body));
        Self { target: first.refs[0], class, method, arguments, is_message: kind == MESSAGE, origin }
    }

    fn rules(&self) -> Rules {
        if self.is_message { Rules::Message } else { Rules::Stored }
    }

    /// As `OpenCall` in `stored.ts`.
    pub fn to_js(self) -> Js {
        // In a message, only a type tells `5n` from `5`.
        let method =
            vat::class_numbered(self.class).and_then(|it| it.method(self.method)).map(|it| it.method);
        let is_whole = |method: &&Method| {
            let mut reader = Reader::new(self.arguments, Rules::Result);
            self.is_message
                && method.is_public
                && reader.fit(method.parameters, 0).is_ok()
                && reader.dropped == 0
        };
        let (call, arguments) = match method.filter(is_whole) {
            Some(method) => (Js::object(), read::read(self.arguments, method.parameters, Rules::Result)),
            None => (Js::object(), read::read(self.arguments, UNKNOWN, self.rules())),
        };
        call.define("target", objects::reference(self.target).js);
        call.define("method", self.method.into());
        call.define("args", arguments.unwrap_or_else(|error| abort(&error.of("args"))));
        call
    }
}

thread_local! {
    /// The call that a `tail` would replace.
    pub static CURRENT: Cell<Option<Head>> = const { Cell::new(None) };
    /// What `tail` gave the program, and the call that it stands for.
    static TAIL: Cell<Option<(Js, Head)>> = const { Cell::new(None) };
    /// The result's type, as the running call's origin states it.
    static PROMISED: Cell<TypeId> = const { Cell::new(UNKNOWN) };
    /// The methods that have been taken from an object other than the call's target.
    static OF_OTHERS: RefCell<BTreeSet<Js>> = const { RefCell::new(BTreeSet::new()) };
}

const TAIL_IS_LAST: &str = "the method must return what tail() gives, and call it only once";

/// Objects of one class share their methods, so a function alone does not say whose it is.
pub fn note_receiver(method: Js, object: Handle) {
    if CURRENT.get().is_some_and(|head| head.target != object) {
        OF_OTHERS.with_borrow_mut(|all| all.insert(method));
    }
}

/// `receiver` is `undefined` unless the source names it.
pub fn tail(receiver: Js, function: Js, arguments: Js) -> Js {
    let head = CURRENT.get().unwrap_or_else(|| trap("only a method, or onTakeOver, can end with tail()"));
    let (target, class) = match objects::OBJECTS.of(receiver) {
        Some(object) => (object.handle, object.class()),
        None if OF_OTHERS.with_borrow(|all| all.contains(&function)) => (head.target, None),
        None => (head.target, vat::class_numbered(head.class)),
    };
    let bound = class.and_then(|it| it.methods.iter().find(|it| it.function == function));
    let (Some(class), Some(Bound { method, .. })) = (class, bound) else {
        trap("tail() takes a method of an object of this vat, written out as in tail(object.method, …)")
    };
    let arguments = write::write(arguments, Form::Stored)
        .and_then(|written| {
            Reader::of_written(written, Rules::Stored).fit(method.parameters, 0).map(|()| written)
        })
        .unwrap_or_else(|error| trap(&error.of_arguments(&method.parameter_names)));
    let mark = Js::object();
    let origin =
        head.origin.into_iter().chain([(head.class, head.method)]).find(|&it| is_stated(&result_of(it)));
    let next =
        Head { target, class: class.number, method: &method.name, arguments, is_message: false, origin };
    if TAIL.replace(Some((mark, next))).is_some() {
        trap(TAIL_IS_LAST);
    }
    mark
}

pub fn arguments(method: &Method, from: Value<'static>, rules: Rules) -> Result<Vec<Js>, End> {
    match read::read(from, method.parameters, rules) {
        Ok(list) => Ok(list.items().collect()),
        Err(error) => Err(End::BadArguments(error.of_arguments(&method.parameter_names))),
    }
}

pub fn run(head: Head) -> End {
    let Some(class) = vat::class_numbered(head.class) else {
        return End::NoSuchMethod("this object's class is no longer in the vat's code".into());
    };
    let Some(bound) = class.method(head.method).filter(|it| it.method.is_public || !head.is_message) else {
        let public = class.methods.iter().map(|it| it.method).filter(|it| it.is_public);
        let names = public.map(|it| &*it.name).collect::<Vec<_>>().join(", ");
        return End::NoSuchMethod(format!("{} has no method `{}`; it has {names}", class.name, head.method));
    };
    CURRENT.set(Some(head));
    let this = objects::reference(head.target);
    if head.is_message {
        this.know_class(Some(class));
    }
    PROMISED.set(head.origin.map_or(UNKNOWN, result_of));
    match arguments(bound.method, head.arguments, head.rules()) {
        Ok(arguments) => drive(class, bound.method, bound.function.try_call(this.js, &arguments), true),
        Err(end) => end,
    }
}

/// Runs what `method` has begun.
pub fn drive(class: &Class, method: &Method, begun: Result<Js, Js>, may_wait: bool) -> End {
    let bug = |what: &str| End::Trap(format!("{}.{} ({}) {what}", class.name, method.name, method.place));
    // The kernel would follow a promise to all of its value.
    let awaited = (begun.ok().and_then(|it| promises::PROMISES.of(it)))
        .filter(|it| may_wait && results(method).any(|of| compare::drops(it.cut_to.get(), of)));
    let begun =
        begun.map(|it| if it.is_instance() || awaited.is_some() { vat::hook("adopt", &[it]) } else { it });
    // Whether the method had returned when the call was last suspended.
    let mut had_returned = false;
    // The history that it was resumed with, until a wait has ended. A waking that ends none leaves no trace.
    let mut resumed = None;
    loop {
        js::run_jobs();
        let outcome = match (begun.map_or_else(|error| Some(Err(error)), Js::settled), awaited) {
            (Some(Err(_)), Some(promise)) if promise.is_rejected() => Some(Ok(promise.js)),
            (outcome, _) => outcome,
        };
        let unhandled = || {
            let error = promises::unhandled(begun.ok())?;
            Some(bug(&format!("left a failure unhandled: {}", fault::describe(error))))
        };
        match (outcome, waits::count()) {
            (Some(Err(_)), _) | (_, 0) if let Some(end) = unhandled() => return end,
            (Some(Err(error)), _) if helpers::would_be_lost(begun.ok()) => {
                return bug(&format!(
                    "failed while other work that it had begun was still waiting or uncommitted, and would be lost; \
                     first await Promise.allSettled of that, and then sleep(0). The error was {}",
                    fault::describe(error)
                ));
            }
            (Some(Err(error)), _) => {
                let (message, data) = thrown(error);
                return End::Throw { message: message.into(), data: data.into() };
            }
            (Some(Ok(value)), 0) => return finish(method, value).unwrap_or_else(|what| bug(&what)),
            (None, 0) => return bug("waits for a promise that nothing can settle"),
            _ => {}
        }
        let is_live = history::is_live();
        let unchanged = resumed.take();
        let Err(open) = waits::wake(unchanged.is_some()) else { continue };
        if !is_live {
            (had_returned, resumed) = (outcome.is_some(), Some(history::RESUMED.get()));
            STRETCH.set(STRETCH.get() + 1);
            objects::forget();
            helpers::forget();
            continue;
        }
        if let Some(end) = unhandled() {
            return end;
        }
        if !may_wait {
            return bug("cannot wait; send a call to a method that does");
        }
        if waits::are_used_up() {
            return bug("has waited 256 times; loop with tail()");
        }
        if outcome.is_some() && !had_returned {
            let Method { name, place, .. } = method;
            let text =
                format!("{name} ({place}) has returned, but its answer waits for work that it did not await");
            history::host().log(Level::Warn, &text);
        }
        return suspend(class, &method.name, unchanged.map_or_else(history::take, Value::to_buf), open);
    }
}

fn suspend(class: &Class, method: &str, state: ValueBuf, Open { promises, until, deadline }: Open) -> End {
    objects::save();
    End::Wait { state, promises, until, deadline, label: [class.name, ".", method].concat() }
}

fn is_stated(of: &TypeId) -> bool {
    !matches!(type_of(*of), Type::Unknown | Type::Unsupported(_))
}

fn result_of((class, method): (u32, &str)) -> TypeId {
    vat::class_numbered(class).and_then(|it| it.method(method)).map_or(UNKNOWN, |it| it.method.result)
}

/// The types that the call's result must be of, the earliest first.
fn results(method: &Method) -> impl DoubleEndedIterator<Item = TypeId> {
    [PROMISED.get(), method.result].into_iter().filter(is_stated)
}

fn finish(method: &Method, value: Js) -> Result<End, String> {
    match TAIL.get() {
        // The next method begins in a crank of its own, as each of its replays will.
        Some((mark, head)) if mark == value => {
            let (mut state, class) =
                (ValueBuf::default(), vat::class_numbered(head.class).expect("it was found"));
            head.steps().for_each(|step| history::push(&mut state, step.as_value()));
            Ok(suspend(class, head.method, state, waits::NOTHING_OPEN))
        }
        Some(_) => Err(format!("dropped its tail call: {TAIL_IS_LAST}")),
        None => {
            // The kernel has the result follow a promise.
            let mut types = results(method).rev().filter(|_| promises::PROMISES.of(value).is_none());
            let result = write::write(value, Form::Message).and_then(|it| types.try_fold(it, read::trimmed));
            let result = result.map_err(|error| format!("cannot return: {}", error.of("result")))?;
            objects::save();
            Ok(End::Return(result.to_buf()))
        }
    }
}

/// The message and data that a caller gets for an error. One that only a bug could have made is a trap instead.
pub fn thrown(error: Js) -> (&'static str, &'static [u8]) {
    let said = vat::hook("explain", &[error]);
    if said == Js::UNDEFINED {
        fault::abort_with(error);
    }
    let data = Some(said.item(1)).filter(|data| *data != Js::UNDEFINED).map(|data| {
        let data = write::write(data, Form::Message).unwrap_or_else(|error| trap(&error.of("error.data")));
        if data.refs.is_empty() { data.body } else { trap("an error's data cannot hold references") }
    });
    (said.item(0).text(), data.unwrap_or_default())
}

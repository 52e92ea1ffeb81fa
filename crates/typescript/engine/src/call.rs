//! Running a method until its call ends or must wait.
//!
//! A call ends only when all of its strands have, so work that a method did not await is finished too.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;

use vatkeep_abi::{End, Handle, Host, Level, Until, Value, ValueBuf};

use crate::fault::{self, abort, trap};
use crate::js::{self, Js};
use crate::program::{Method, Type, TypeId, UNKNOWN};
use crate::read::{self, Reader, Rules};
use crate::vat::{self, Bound, Class, type_of};
use crate::waits::{self, MAX_AWAITS, Open, STRETCH};
use crate::write::{self, Form};
use crate::{compare, history, objects, promises};

/// A call as of its latest `tail`. It is the first two steps of its history, which later engines read: a stored format.
#[derive(Clone, Copy)]
pub struct Head {
    pub target: Handle,
    pub class: u32,
    pub method: &'static str,
    pub arguments: Value<'static>,
    pub is_message: bool,
}

impl Head {
    fn steps(&self) -> [ValueBuf; 2] {
        let body =
            [&[self.is_message.into()], &self.class.to_le_bytes()[..], self.method.as_bytes()].concat();
        [ValueBuf { body, refs: vec![self.target] }, self.arguments.to_buf()]
    }

    pub fn record(&self) {
        self.steps().into_iter().for_each(|step| _ = history::step(|_| Ok(step)));
    }

    pub fn from_steps(mut next: impl FnMut() -> Value<'static>) -> Self {
        let (first, arguments) = (next(), next());
        let ([kind, class @ ..], method) = first.body.split_first_chunk::<5>().expect("it is a head");
        let method = vatkeep_guest::text(method).expect("it was text");
        Self {
            target: first.refs[0],
            class: u32::from_le_bytes(*class),
            method,
            arguments,
            is_message: *kind == 1,
        }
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
    /// The result's type, as the first method to state one had it before a `tail`. It is the step that follows such a head.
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
    if TAIL
        .replace(Some((
            mark,
            Head { target, class: class.number, method: &method.name, arguments, is_message: false },
        )))
        .is_some()
    {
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
    } else {
        PROMISED.set(history::number_step(|_| Ok(UNKNOWN as u64)) as TypeId);
    }
    match arguments(bound.method, head.arguments, head.rules()) {
        Ok(arguments) => drive(class, bound.method, bound.function.try_call(this.js, &arguments), true),
        Err(end) => end,
    }
}

/// Runs what `method` has begun.
pub fn drive(class: &Class, method: &Method, begun: Result<Js, Js>, may_wait: bool) -> End {
    let bug = |what: &str| End::Trap(format!("{}.{} ({}) {what}", class.name, method.name, method.place));
    // The kernel would follow a promise to all of its value.
    let is_wider = |value| {
        promises::PROMISES.of(value).is_some_and(|it| results(method).any(|of| compare::drops(it.result, of)))
    };
    let begun = begun.map(|it| if it.is_instance() || is_wider(it) { vat::hook("adopt", &[it]) } else { it });
    // Whether the method had returned when the call was last suspended.
    let mut had_returned = false;
    // The history that it was resumed with, until a wait has ended. A waking that ends none leaves no trace.
    let mut resumed = None;
    loop {
        js::run_jobs();
        let outcome = begun.map_or_else(|error| Some(Err(error)), Js::settled);
        let unhandled = || {
            let error = promises::unhandled(begun.ok())?;
            Some(bug(&format!("left a failure unhandled: {}", fault::describe(error))))
        };
        match (outcome, waits::count()) {
            (Some(Err(_)), _) | (_, 0) if let Some(end) = unhandled() => return end,
            (Some(Err(error)), 1..) if promises::is_earlier_work_pending() => {
                return bug(&format!(
                    "failed while other work that it had begun was still waiting, and would be lost; \
                     wait for that first, as with Promise.allSettled. The error was {}",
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
        let Err(open) = waits::wake() else { continue };
        if !is_live {
            (had_returned, resumed) = (outcome.is_some(), Some(history::RESUMED.get()));
            STRETCH.set(STRETCH.get() + 1);
            objects::forget();
            continue;
        }
        if let Some(end) = unhandled() {
            return end;
        }
        if !may_wait {
            return bug("cannot wait; send a call to a method that does");
        }
        if STRETCH.get() >= MAX_AWAITS {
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

/// The types that the call's result must be of, the earliest first.
fn results(method: &Method) -> impl DoubleEndedIterator<Item = TypeId> {
    let is_stated = |of: &TypeId| !matches!(type_of(*of), Type::Unknown | Type::Unsupported(_));
    [PROMISED.get(), method.result].into_iter().filter(is_stated)
}

fn finish(method: &Method, value: Js) -> Result<End, String> {
    match TAIL.get() {
        // The next method begins in a crank of its own, as each of its replays will.
        Some((mark, head)) if mark == value => {
            let (mut state, class) =
                (ValueBuf::default(), vat::class_numbered(head.class).expect("it was found"));
            head.steps().iter().for_each(|step| history::push(&mut state, step.as_value()));
            let promised = results(method).next().unwrap_or(UNKNOWN);
            history::push(&mut state, Value { body: &promised.to_be_bytes(), refs: &[] });
            Ok(suspend(
                class,
                head.method,
                state,
                Open { promises: Vec::new(), until: Until::All, deadline: None },
            ))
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

//! The kernel's promises and resolvers, as a program sees them.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ffi::c_void;

use rquickjs_sys::{self as quick, JSClassID, JSContext, JSPromiseHookType, JSValue};
use vatkeep_abi::{Code, Effect, Handle, Host, Rejection, Settled, Value};

use crate::js::{self, Js};
use crate::native::Native;
use crate::objects::OBJECTS;
use crate::program::{TypeId, UNKNOWN};
use crate::read::{self, Rules};
use crate::waits::{self, Wanted};
use crate::{fault, history, vat, write};

pub static PROMISES: Native<Promise> = Native::new();
pub static RESOLVERS: Native<(Handle, TypeId)> = Native::new();

pub struct Promise {
    pub handle: Handle,
    pub result: TypeId,
    outcome: Cell<Option<Result<Js, Js>>>,
}

thread_local! {
    static RESOLVING_FUNCTION: Cell<JSClassID> = const { Cell::new(0) };
    /// QuickJS is calling a `then`, as for an `await`, and will not look at its result.
    static IS_ADOPTING: Cell<bool> = const { Cell::new(false) };
    /// JavaScript's own promises that are rejected, and have no handler yet, with their reasons.
    static UNHANDLED: RefCell<BTreeMap<Js, Js>> = const { RefCell::new(BTreeMap::new()) };
    /// JavaScript's own promises, each with the stretch that made it. Every `async` function has one.
    static MADE: RefCell<Vec<(u32, Js)>> = const { RefCell::new(Vec::new()) };
}

pub fn register(hooks: Js) {
    extern "C" fn on_event(
        _: *mut JSContext,
        event: JSPromiseHookType,
        promise: JSValue,
        _: JSValue,
        _: *mut c_void,
    ) {
        IS_ADOPTING.set(event == quick::JSPromiseHookType_JS_PROMISE_HOOK_BEFORE);
        if event == quick::JSPromiseHookType_JS_PROMISE_HOOK_INIT && vat::is_loaded() {
            // SAFETY: it is an argument from QuickJS.
            MADE.with_borrow_mut(|all| all.push((waits::STRETCH.get(), unsafe { Js::keep(promise) })));
        }
    }
    extern "C" fn on_rejection(
        _: *mut JSContext,
        promise: JSValue,
        why: JSValue,
        is_handled: bool,
        _: *mut c_void,
    ) {
        // SAFETY: they are arguments from QuickJS.
        let (promise, why) = unsafe { (Js::keep(promise), Js::keep(why)) };
        UNHANDLED
            .with_borrow_mut(|all| if is_handled { all.remove(&promise) } else { all.insert(promise, why) });
    }
    // SAFETY: the runtime is live, and neither function uses its last argument.
    unsafe {
        quick::JS_SetPromiseHook(js::runtime(), Some(on_event), std::ptr::null_mut());
        quick::JS_SetHostPromiseRejectionTracker(js::runtime(), Some(on_rejection), std::ptr::null_mut());
    }
    RESOLVING_FUNCTION.set(Js::promise().1[0].class());
    let prototype = hooks.get("promisePrototype");
    prototype.define("then", Js::function(then, 2, None));
    PROMISES.register(prototype);
    RESOLVERS.register(hooks.get("resolverPrototype"));
}

fn then(this: Js, handlers: &[Js]) -> Js {
    let (wanted, handlers) = (Wanted::One(sent(this)), [handlers[0], handlers[1]]);
    if IS_ADOPTING.take() && handlers[0].class() == RESOLVING_FUNCTION.get() {
        waits::add(wanted, handlers, false);
        return Js::UNDEFINED;
    }
    let (promise, settle) = Js::promise();
    waits::add(wanted, settle, false);
    promise.then(handlers[0], handlers[1])
}

/// The reason of a rejection that nothing has handled, other than that of the method's own promise.
pub fn unhandled(own: Option<Js>) -> Option<Js> {
    UNHANDLED.with_borrow(|all| all.iter().find(|it| Some(*it.0) != own).map(|it| *it.1))
}

pub fn is_earlier_work_pending() -> bool {
    let now = waits::STRETCH.get();
    MADE.with_borrow(|all| all.iter().take_while(|it| it.0 < now).any(|it| it.1.settled().is_none()))
}

pub fn promise(handle: Handle, result: TypeId) -> Js {
    PROMISES.wrap(|_| Promise { handle, result, outcome: Cell::new(None) }).0
}

pub fn resolver(handle: Handle, result: TypeId) -> Js {
    RESOLVERS.wrap(|_| (handle, result)).0
}

pub fn sent(value: Js) -> &'static Promise {
    PROMISES.of(value).unwrap_or_else(|| fault::trap("this needs the promise of a call, or an open one"))
}

pub fn handle_of(value: Js) -> Option<Handle> {
    let object = OBJECTS.of(value).map(|object| object.share());
    object.or_else(|| PROMISES.of(value).map(|it| it.handle)).or_else(|| RESOLVERS.of(value).map(|it| it.0))
}

fn error(message: &str, code: &str, effect: Effect, data: Js, is_state_lost: bool) -> Js {
    let effect = match effect {
        Effect::DidNotRun => "did_not_run",
        Effect::Ran => "ran",
        Effect::InDoubt => "in_doubt",
    };
    vat::hook("rejection", &[message.into(), code.into(), effect.into(), data, is_state_lost.into()])
}

pub fn rejection(Rejection { code, effect, message, data }: &Rejection) -> Js {
    let data = read::read(Value { body: data.clone().leak(), refs: &[] }, UNKNOWN, Rules::Message).ok();
    error(message, code.name(), *effect, data.into(), *code == Code::PeerRestarted { state_lost: true })
}

impl Promise {
    /// Of a promise that has settled. The kernel keeps that, so the history need not.
    pub fn outcome(&self) -> Result<Js, Js> {
        let outcome = self.outcome.get().unwrap_or_else(|| {
            match history::sure(history::host().outcome(self.handle)).expect("it has settled") {
                Settled::Rejected(why) => Err(rejection(&why.clone())),
                Settled::Fulfilled(value) => {
                    read::read(write::leak(value.to_buf()), self.result, Rules::Result).map_err(|why| {
                        error(&why.of("result"), "BadResult", Effect::Ran, Js::UNDEFINED, false)
                    })
                }
            }
        });
        self.outcome.set(Some(outcome));
        outcome
    }
}

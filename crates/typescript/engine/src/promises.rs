//! The kernel's promises and resolvers, as a program sees them.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ffi::c_void;

use rquickjs_sys::{self as quick, JSClassID, JSContext, JSPromiseHookType, JSValue};
use vatkeep_abi::{Code, Effect, Handle, Host, Rejection, Settled, Value};

use crate::js::{self, Js};
use crate::misfit::Misfit;
use crate::native::Native;
use crate::objects::OBJECTS;
use crate::program::{Type, TypeId, UNKNOWN};
use crate::read::{self, Rules};
use crate::waits::{self, Wanted};
use crate::{compare, fault, helpers, history, vat, write};

pub static PROMISES: Native<Promise> = Native::new();
pub static RESOLVERS: Native<Promise> = Native::new();

/// Or a resolver.
pub struct Promise {
    pub handle: Handle,
    pub js: Js,
    /// The most exact of the types that it has come by in this call.
    pub result: Cell<TypeId>,
    /// All of those types.
    types: RefCell<Vec<TypeId>>,
    /// The type that its value is sure to have been cut to.
    pub cut_to: Cell<TypeId>,
    outcome: Cell<Option<Result<Js, Js>>>,
}

thread_local! {
    static RESOLVING_FUNCTION: Cell<JSClassID> = const { Cell::new(0) };
    /// QuickJS is calling a `then`, as for an `await`, and will not look at its result.
    static IS_ADOPTING: Cell<bool> = const { Cell::new(false) };
    /// JavaScript's own promises that are rejected, and have no handler yet, with their reasons.
    static UNHANDLED: RefCell<BTreeMap<Js, Js>> = const { RefCell::new(BTreeMap::new()) };
    /// A handle has more than one only if it has come by types that disagree.
    static BY_HANDLE: RefCell<Vec<Vec<&'static Promise>>> = const { RefCell::new(Vec::new()) };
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
        // SAFETY: it is an argument from QuickJS.
        let promise = || unsafe { Js::keep(promise) };
        if event == quick::JSPromiseHookType_JS_PROMISE_HOOK_INIT && vat::is_loaded() {
            helpers::note_made(promise());
        } else if event == quick::JSPromiseHookType_JS_PROMISE_HOOK_RESOLVE {
            helpers::note_settled(promise(), true);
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
        helpers::note_settled(promise, false);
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

/// The promise or the resolver that this call already has for a handle.
pub fn known(handle: Handle) -> Option<&'static Promise> {
    BY_HANDLE.with_borrow(|all| all.get(handle.0 as usize)?.first().copied())
}

/// The one object of this kind for a handle.
pub fn seen_as(kind: &Native<Promise>, handle: Handle, result: TypeId) -> &'static Promise {
    let takes_it = |known: &&Promise| {
        let was = known.result.get();
        if was == result || compare::serves(was, result) {
            return true;
        }
        let is_more_exact = compare::serves(result, was);
        if is_more_exact {
            known.result.set(result);
            known.outcome.set(None);
        }
        is_more_exact
    };
    let seen = BY_HANDLE.with_borrow_mut(|all| {
        all.resize(all.len().max(handle.0 as usize + 1), Vec::new());
        let all = &mut all[handle.0 as usize];
        all.iter().copied().find(takes_it).unwrap_or_else(|| {
            let (result, cut_to) = (Cell::new(result), Cell::new(UNKNOWN));
            let (types, outcome) = (RefCell::default(), Cell::new(None));
            let new = kind.wrap(|js| Promise { handle, js, result, types, cut_to, outcome }).1;
            all.push(new);
            new
        })
    });
    if !seen.types.borrow().contains(&result) {
        seen.types.borrow_mut().push(result);
    }
    seen
}

pub fn sent(value: Js) -> &'static Promise {
    PROMISES.of(value).unwrap_or_else(|| fault::trap("this needs the promise of a call, or an open one"))
}

pub fn handle_of(value: Js) -> Option<Handle> {
    let object = OBJECTS.of(value).map(|object| object.share());
    object
        .or_else(|| PROMISES.of(value).map(|it| it.handle))
        .or_else(|| RESOLVERS.of(value).map(|it| it.handle))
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
    /// It is to leave as a promise of this type, and its holder will get all of its value.
    pub fn check_is_within(&self, of: TypeId) {
        // Any promise fits any variant of a union, so the type that it came by counts too.
        let is_uncut = |declared| compare::drops(self.cut_to.get(), declared);
        if *vat::type_of(of) != Type::Unknown && (is_uncut(of) || is_uncut(self.result.get())) {
            fault::trap(
                "this promise's value may have more in it than is declared where it goes; await it first, \
                 or declare that value as `unknown` to pass all of it on",
            );
        }
    }

    /// It stays in this vat, so only its declared type counts.
    pub fn check_can_be_stored(&self, of: TypeId) {
        if self.result.get() != UNKNOWN && compare::drops(self.result.get(), of) {
            fault::trap("this promise's value has more in it than is declared where it goes; await it first");
        }
    }

    /// A resolver takes a value of any type that it has come by. As with a union, the type that drops least is used.
    pub fn message(&self, value: Js) -> Result<Value<'static>, Misfit> {
        let (written, mut types) = (write::write(value, write::Form::Message)?, self.types.borrow().clone());
        if types.len() > 1 && value != Js::UNDEFINED {
            // It would take any value, and drop it.
            types.retain(|&of| *vat::type_of(of) != Type::Void);
        }
        let declared = types.iter().filter(|&&of| of != UNKNOWN).map(|&of| read::trimmed(written, of));
        let best = declared.max_by_key(|cut| cut.as_ref().ok().map(|it| it.body.len()));
        best.filter(|cut| cut.is_ok() || !types.contains(&UNKNOWN))
            .unwrap_or_else(|| read::trimmed(written, UNKNOWN))
    }

    pub fn is_rejected(&self) -> bool {
        matches!(history::host().outcome(self.handle), Ok(Some(Settled::Rejected(_))))
    }

    /// Of a promise that has settled. The kernel keeps that, so the history need not.
    pub fn outcome(&self) -> Result<Js, Js> {
        let outcome = self.outcome.get().unwrap_or_else(|| {
            match history::sure(history::host().outcome(self.handle)).expect("it has settled") {
                Settled::Rejected(why) => Err(rejection(&why.clone())),
                Settled::Fulfilled(value) => {
                    read::read(write::leak(value.to_buf()), self.result.get(), Rules::Result).map_err(|why| {
                        error(&why.of("result"), "BadResult", Effect::Ran, Js::UNDEFINED, false)
                    })
                }
            }
        });
        self.outcome.set(Some(outcome));
        outcome
    }
}

//! Turns a delivery into a call of a method or a hook, and its result into the end of the crank.
//!
//! Only `pub` methods answer messages. A private `async` method is reached only by a tail call, or by resuming one.

use std::{
    future::Future,
    pin::pin,
    task::{Context, Poll, Waker},
};

use serde::Serialize;
use vatkeep_abi::{Delivery, End, Handle, Value, ValueBuf};
use vatkeep_guest::{
    AnyHost,
    seal::{self, Extent},
};

use crate::{
    Args, Arguments, Batch, Error, Object, Ref, Result, Sendable,
    batch::{self, Addressee},
    cbor, crank,
    data::Claim,
    history::{self, Head, History, Stop},
    returns::Unfollowed,
    schema::{self, MapField, Type},
    stored,
};

/// The root object's type, and what the vat does when the kernel rather than a caller speaks to it.
pub trait Vat: Object {
    /// Places that the check of an upgrade passes over, such as `"Shop.maps.orders.v1"` once no record has that version.
    /// A refusal gives the place's path, and a path covers all that is under it.
    const UNCHECKED: &'static [&'static str] = &[];
    /// Object types, maps and fields that earlier code had, and whose data is to be lost, such as `"Shop.v1.motto"`.
    const DROPPED: &'static [&'static str] = &[];
    /// Places that may change beyond what older code can read although calls are open on it, since they never read
    /// them. A call that does read one traps, and is kept for [`Vat::cancel`].
    const DESPITE_OPEN_CALLS: &'static [&'static str] = &[];
    /// Code built with SDK 0.3 or earlier did not save its types, so an upgrade from it is refused unless this says that
    /// each type that it stored is unchanged, or has only had a change that the manual allows.
    const TYPES_UNCHANGED_SINCE_SDK_3: bool = false;
    /// SDK 0.4 did not save fields' defaults, the types under `deserialize_with` or `with`, or which places hold a set, a
    /// `Moment`, an untagged variant or a nested record of a later version. An upgrade from it that could have changed any of
    /// those is refused, unless this says that it has not. Nothing checks that word.
    const TYPES_UNCHANGED_SINCE_SDK_4: bool = false;

    /// Is offered each call that is open on earlier code: soon after the upgrade, and before that call resumes. It leaves
    /// the call there with `None`, and what it wrote is then taken back. An error counts as a trap.
    const TAKE_OVER: Option<TakeOver> = None;

    /// Makes the root. `args` are those of the deploy, which fails if any is not taken.
    fn start(args: Args<'_>) -> Result<Ref<Self>>;

    /// The first crank on new code. If it fails, the vat keeps its old code and nothing has changed.
    fn upgrade(_this: Ref<Self>, args: Args<'_>) -> Result<()> {
        args.finish()
    }

    /// A one-way send has failed.
    fn send_failed(_this: Ref<Self>, failure: SendFailure) -> Result<()> {
        crate::warn!("one-way `{}` failed: {}", failure.method, failure.error);
        Ok(())
    }

    /// An operator has cancelled a suspended call, perhaps one that older code began. The result goes to its caller.
    fn cancel(_this: Ref<Self>, call: Cancelled<'_>) -> Result<Reply> {
        crate::bail!("an operator cancelled `{}`", call.method)
    }
}

#[derive(Clone, Debug)]
pub struct SendFailure {
    /// What was given to [`crate::Target::notify_as`], or 0.
    pub label: u64,
    pub method: String,
    pub error: Error,
}

/// A suspended call, as of its latest tail call. What it did before its last `await` stays done.
pub struct Cancelled<'a> {
    pub target: Ref,
    pub method: &'a str,
    pub args: Args<'a>,
}

pub type TakeOver = fn(Cancelled<'_>) -> Result<Option<Restart>>;

/// What replaces a call that is taken over: a tail call to an `async` method of the same object.
pub struct Restart {
    method: &'static str,
    args: ValueBuf,
}

impl Restart {
    pub fn new(method: &'static str, args: impl Arguments) -> Self {
        args.assert_claim(Claim::ReadsBack);
        Self { method, args: cbor::encode_as(cbor::Form::Exact, args.as_list()) }
    }
}

/// A result of any type.
pub struct Reply(ValueBuf);

impl Reply {
    pub fn new(value: &impl Sendable) -> Self {
        value.assert_claim(Claim::Arrives);
        Self(cbor::encode(value))
    }
}

/// A call on its way to a method.
pub struct Call<'a> {
    head: Head<'a>,
    /// The target's record, if that came with the delivery.
    record: Option<Value<'a>>,
    is_message: bool,
}

impl<'a> Call<'a> {
    pub fn method(&self) -> &'a str {
        self.head.method
    }

    pub fn is_message(&self) -> bool {
        self.is_message
    }

    pub fn this<T>(&self) -> Ref<T> {
        Ref::from_handle(self.head.target)
    }

    #[inline(never)]
    pub fn args(&self) -> Result<Args<'a>> {
        Args::read(self.head.args, self.is_message())
    }

    /// The arguments of an `async` method. Its history begins first, since reading them may use the SDK.
    #[inline(never)]
    pub fn begin(&self) -> Result<Args<'a>> {
        crank::with(|crank| {
            seal::begin(Extent::of(crank));
            crank.history.borrow_mut().begin(&self.head);
            crank.set_recording(true);
        });
        self.args()
    }

    /// The argument of a batch method. `take` reads an item's arguments as the ordinary method does.
    pub fn batch<T: Object, A, R, To: Addressee<T>>(
        &self,
        take: impl Fn(&mut Args<'_>) -> Result<A>,
    ) -> Batch<A, R, To> {
        batch::read(self.head.target, self.head.args, take)
    }

    fn record(&self) -> Value<'a> {
        self.record.expect("no tail call reaches a plain method")
    }

    pub fn read<T: Object, R>(&self, look: impl FnOnce(&T) -> R) -> R {
        stored::read(self.head.target, self.record(), look)
    }

    pub fn update<T: Object, R>(&self, change: impl FnOnce(&mut T) -> R) -> R {
        stored::update(self.head.target, self.record(), change)
    }
}

pub enum Flow {
    Returned(ValueBuf),
    /// The history says why.
    Stopped,
    NoSuchMethod,
}

/// `#[methods]` implements this.
pub trait Methods: Object {
    /// The `pub` methods, for the message that an unknown one gets.
    const NAMES: &'static str;
    /// The one that is marked `#[on_group_end]`.
    const GROUP_END: Option<&'static str> = None;

    fn dispatch(call: &Call<'_>) -> Result<Flow>;

    fn broken(_this: Ref<Self>, _target: Ref, _error: Error) -> Result<()> {
        panic!("`{}` watches a reference, but has no #[on_broken] method", Self::NAME)
    }
}

/// One type of object.
pub struct Class {
    id: u32,
    pub(crate) name: &'static str,
    pub(crate) is_stated: bool,
    pub(crate) shape: Type,
    pub(crate) maps: &'static [&'static [MapField]],
    path: fn() -> &'static str,
    methods: &'static str,
    group_end: Option<&'static str>,
    dispatch: fn(&Call<'_>) -> Result<Flow>,
    broken: fn(Handle, Ref, Error) -> Result<()>,
}

impl Class {
    pub const fn of<T: Methods>() -> Self {
        Self {
            id: T::CLASS,
            name: T::NAME,
            path: std::any::type_name::<T>,
            is_stated: T::IS_STATED,
            shape: T::shape,
            maps: T::MAPS,
            methods: T::NAMES,
            group_end: T::GROUP_END,
            dispatch: T::dispatch,
            broken: |this, target, error| T::broken(Ref::from_handle(this), target, error),
        }
    }
}

pub const fn distinct(mut classes: &[Class]) -> bool {
    while let [class, rest @ ..] = classes {
        let mut others = rest;
        while let [other, further @ ..] = others {
            if other.id == class.id {
                return false;
            }
            others = further;
        }
        classes = rest;
    }
    true
}

pub fn reply<const FOLLOWS: bool, T: Serialize>(value: &T) -> Flow {
    Flow::Returned(if FOLLOWS { cbor::encode(value) } else { cbor::encode(&Unfollowed(value)) })
}

/// Runs an `async` method up to its first wait that is not in the history.
pub fn drive<const FOLLOWS: bool, T: Serialize>(method: impl Future<Output = Result<T>>) -> Result<Flow> {
    let mut polled = Poll::Pending;
    seal::run_method(pin!(method), |method| polled = method.poll(&mut Context::from_waker(Waker::noop())));
    crank::with(|crank| crank.set_recording(false));
    match polled {
        Poll::Ready(result) => {
            assert!(history::with(|history| history.timed_out.is_none()), "{}", history::DIVERGED);
            Ok(reply::<FOLLOWS, T>(&result?))
        }
        Poll::Pending => Ok(Flow::Stopped),
    }
}

#[inline]
pub(crate) fn find(class: u32) -> Option<&'static Class> {
    crank::with(|crank| crank.classes.get().iter().find(|other| other.id == class))
}

const REMOVED: &str = "this object's type is no longer in the vat's code";

/// Runs the method, and then each tail call that follows from it.
fn call(first: &Call<'_>) -> End {
    let (mut next, mut tail_args);
    let mut call = first;
    loop {
        let Some(class) = find(call.head.class) else { return End::NoSuchMethod(REMOVED.to_owned()) };
        match (class.dispatch)(call) {
            Ok(Flow::Returned(value)) => return End::Return(value),
            Ok(Flow::Stopped) => {}
            Ok(Flow::NoSuchMethod) => return no_such_method(class, call.head.method),
            Err(error) => return error.into_end(),
        }
        match history::with(History::take_stop) {
            Stop::Wait { promises, until, deadline } => {
                let state = history::with(|history| history.save(&call.head));
                let mut label = String::with_capacity(class.name.len() + 1 + call.head.method.len());
                label.push_str(class.name);
                label.push('.');
                label.push_str(call.head.method);
                return End::Wait { state, promises, until, deadline, label };
            }
            Stop::Tail { class, target, method, args } => {
                tail_args = args;
                next = Call {
                    head: Head { class, target, method, args: tail_args.as_value() },
                    record: None,
                    is_message: false,
                };
                call = &next;
            }
        }
    }
}

#[cold]
#[inline(never)]
fn no_such_method(class: &Class, method: &str) -> End {
    // Its stored name may be one that the type had long ago.
    let name = (class.path)().rsplit("::").next().unwrap_or(class.name);
    End::NoSuchMethod(format!("{name} has no method `{method}`; it has {}", class.methods))
}

#[inline]
pub fn run<V: Vat>(classes: &'static [Class], delivery: Delivery<'_>, host: &mut AnyHost<'_>) -> End {
    let old_code = matches!(delivery, Delivery::Resume { old_code: true, .. });
    crank::enter(host, classes, old_code, || {
        call(&match delivery {
            Delivery::Call { target, class, state, method, args } => {
                Call { head: Head { class, target, method, args }, record: Some(state), is_message: true }
            }
            Delivery::GroupEnd { target, class, state }
                if let Some(method) = find(class).and_then(|it| it.group_end) =>
            {
                let args = Value { body: &[], refs: &[] };
                Call { head: Head { class, target, method, args }, record: Some(state), is_message: false }
            }
            Delivery::Resume { state, timed_out, .. } => {
                let (head, rest) = history::open(state);
                // SAFETY: the delivery outlasts `enter`, and the history does not.
                history::with(|history| unsafe { history.resume(rest, timed_out) });
                Call { head, record: None, is_message: false }
            }
            Delivery::TakeOver { state } if let Some(offer) = V::TAKE_OVER => return take_over(offer, state),
            _ => return hook::<V>(delivery).map_or_else(Error::into_end, End::Return),
        })
    })
}

fn suspended<'a>(head: &Head<'a>) -> Result<Cancelled<'a>> {
    Ok(Cancelled { target: Ref::from_handle(head.target), method: head.method, args: Args::new(head.args)? })
}

#[cold]
#[inline(never)]
fn take_over(offer: TakeOver, state: Value<'_>) -> End {
    let (head, _) = history::open(state);
    // A replay will not begin with the offer, so the method must not see its statics.
    seal::begin(crank::with(Extent::of));
    match suspended(&head).and_then(offer) {
        Ok(Some(Restart { method, args })) => call(&Call {
            head: Head { method, args: args.as_value(), ..head },
            record: None,
            is_message: false,
        }),
        Ok(None) => End::NoSuchMethod(String::new()),
        Err(error) => End::Trap(format!("`{}` could not be taken over: {error}", head.method)),
    }
}

#[cold]
#[inline(never)]
fn hook<V: Vat>(delivery: Delivery<'_>) -> Result<ValueBuf> {
    let null = |()| cbor::encode(&());
    match delivery {
        Delivery::Call { .. } | Delivery::Resume { .. } => unreachable!("these go to methods"),
        Delivery::TakeOver { .. } => unreachable!("this code did not ask for it"),
        Delivery::GroupEnd { .. } => {
            crate::warn!(
                "an object asked to be woken, but an upgrade has removed its #[on_group_end] method"
            );
            Ok(null(()))
        }
        Delivery::Start { args } => {
            let root = Args::for_hook(args, V::start)?;
            schema::adopt(root, false).map(|()| ValueBuf::reference(root.handle()))
        }
        Delivery::Upgrade { root, args } => {
            let root = Ref::<V>::from_handle(root);
            assert!(root.is_own(), "the vat's root is not a `{}`; is this the right module?", V::NAME);
            schema::adopt(root, true)?;
            Args::for_hook(args, |args| V::upgrade(root, args)).map(null)
        }
        Delivery::SendFailed { root, label, method, error } => {
            let failure = SendFailure { label, method: method.to_owned(), error: error.into() };
            V::send_failed(Ref::from_handle(root), failure).map(null)
        }
        Delivery::Broken { watcher, class, target, error } => {
            (find(class).expect(REMOVED).broken)(watcher, Ref::from_handle(target), error.into()).map(null)
        }
        Delivery::Cancel { root, state } => {
            let call = suspended(&history::open(state).0);
            call.and_then(|call| V::cancel(Ref::from_handle(root), call)).map(|reply| reply.0)
        }
    }
}

//! A test as a client. It holds references as the SDK's own types, whose handles here stand for capability URLs,
//! so it can call vats through the stubs that vats use on each other.

use std::{collections::BTreeMap, marker::PhantomData};

use vatkeep_abi::{Code, Effect, Handle, Rejection, Value, ValueBuf};
use vatkeep_kernel::{
    Busy, ClientValue, Refusal, Reply, Request, RequestId, Shortage,
    admin::{Answer, Command},
};
use vatkeep_sdk::{__private::Codec, Arguments, Error, Promise, Ref, Target, cbor};
use vatkeep_wire::Token;

use crate::{Kernel, World};

#[derive(Default)]
pub(crate) struct Urls {
    /// By handle: the kernel that gave the URL, and its token.
    given: Vec<(Kernel, Token)>,
    imported: BTreeMap<(Handle, Kernel), Token>,
}

impl Urls {
    fn handle(&mut self, kernel: Kernel, token: Token) -> Handle {
        self.given.push((kernel, token));
        Handle(self.given.len() as u32 - 1)
    }

    pub fn add<T>(&mut self, kernel: Kernel, token: Token) -> Ref<T> {
        let value = ValueBuf::reference(self.handle(kernel, token));
        cbor::decode(value.as_value()).expect("it is a reference")
    }
}

impl World {
    fn url(&self, reference: &impl Codec) -> (Kernel, Token) {
        self.urls.borrow().given[cbor::encode(reference).refs[0].0 as usize]
    }

    /// A URL at `kernel` for the same object, made as two operators would if need be.
    fn token_at(&self, kernel: Kernel, handle: Handle) -> Token {
        let (giver, url) = self.urls.borrow().given[handle.0 as usize];
        let known = self.urls.borrow().imported.get(&(handle, kernel)).copied();
        if let Some(token) = known.or((giver == kernel).then_some(url)) {
            return token;
        }
        let imported = match self.admin(giver, Command::Share { url }) {
            Ok(Answer::Name(name)) => self.admin(kernel, Command::Import { name }),
            other => other,
        };
        let Ok(Answer::Url(token)) = imported else {
            panic!("could not pass a reference to {kernel:?}: {imported:?}")
        };
        self.urls.borrow_mut().imported.insert((handle, kernel), token);
        token
    }

    pub(crate) fn export(&self, kernel: Kernel, value: ValueBuf) -> ClientValue {
        let refs = value.refs.iter().map(|&handle| self.token_at(kernel, handle)).collect();
        ClientValue { body: value.body, refs }
    }

    /// The outcome of a promise that a result held.
    pub fn promised<T>(&self, promise: Promise<T>) -> Pending<'_, T> {
        let (kernel, promise) = self.url(&promise);
        let id = self.network().submit(kernel, |_| Request::Promise { promise, wait: true });
        Pending { world: self, kernel, id, result: PhantomData }
    }
}

/// An object that a test can call. It has the object's methods once the trait `<Type>Calls` is imported.
pub struct Remote<'w, T> {
    pub(crate) world: &'w World,
    pub(crate) reference: Ref<T>,
}

impl<T> Clone for Remote<'_, T> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<T> Copy for Remote<'_, T> {}

impl<'w, T> Remote<'w, T> {
    /// For passing as an argument, to a vat on any kernel. Like URLs, two that a test got separately are unequal.
    /// Each is imported at a kernel once, and that import breaks for good when either loses its state. To import the object
    /// anew, get it anew, as by repeating its deploy.
    pub fn reference(self) -> Ref<T> {
        self.reference
    }

    /// The same object under another type, as after an upgrade.
    pub fn cast<U>(self) -> Remote<'w, U> {
        self.world.remote(self.reference.cast())
    }

    /// Pins its URL, so that its vat is asked to [give it again](vatkeep_sdk::Ref::revives) after a restore.
    pub fn pin(self) -> Self {
        let (kernel, token) = self.world.url(&self.reference);
        self.world.network().ask(kernel, Request::Pin(token));
        self
    }

    /// Lets go of the object.
    pub fn forget(self) {
        let (kernel, token) = self.world.url(&self.reference);
        self.world.network().ask(kernel, Request::Revoke(token));
    }
}

impl<'w, T> Target<T> for Remote<'w, T> {
    type Sent<R> = Pending<'w, R>;

    fn call<R>(self, method: &str, args: impl Arguments) -> Pending<'w, R> {
        let Self { world, reference } = self;
        let (kernel, target) = world.url(&reference);
        let (method, args) = (method.to_owned(), world.export(kernel, args.encode()));
        let call = |number: u64| Request::Call {
            target,
            method,
            args,
            key: Some(number.to_string()),
            predates_restore: false,
        };
        let id = world.network().submit(kernel, call);
        Pending { world, kernel, id, result: PhantomData }
    }

    fn __reference(self) -> Ref<T> {
        self.reference
    }
}

/// A call that a test has made. It is not lost if its kernel crashes.
pub struct Pending<'w, R> {
    world: &'w World,
    kernel: Kernel,
    id: RequestId,
    result: PhantomData<fn() -> R>,
}

impl<R: Codec> Pending<'_, R> {
    /// The outcome, if it has come. Nothing runs.
    #[track_caller]
    pub fn poll(&self) -> Option<Result<R, Error>> {
        let reply = self.world.network().replies.get(&self.id).cloned()?;
        Some(self.outcome(reply))
    }

    /// Runs the world until the outcome comes, letting up to an hour pass if it must.
    #[track_caller]
    pub fn wait(self) -> Result<R, Error> {
        let reply = self.world.network().wait(self.id);
        self.outcome(reply)
    }

    #[track_caller]
    fn outcome(&self, reply: Reply) -> Result<R, Error> {
        match reply {
            Reply::Outcome(Ok(ClientValue { body, refs })) => {
                let mut urls = self.world.urls.borrow_mut();
                let refs: Vec<_> = refs.into_iter().map(|token| urls.handle(self.kernel, token)).collect();
                Ok(cbor::decode(Value { body: &body, refs: &refs }).expect("the result has the wrong type"))
            }
            Reply::Outcome(Err(rejection)) => Err((&rejection).into()),
            Reply::Refused(Refusal::Busy(Busy { cause, message })) => {
                let code = if cause == Shortage::OutboxFull { Code::OutboxFull } else { Code::QueueFull };
                Err((&Rejection::new(code, Effect::DidNotRun, message)).into())
            }
            Reply::Refused(refusal) => Err(Error::new(refusal.to_string())),
            other => unreachable!("a call was answered with {other:?}"),
        }
    }
}

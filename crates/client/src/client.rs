//! Calls that are retried, under one idempotency key, until their outcome is known.
//!
//! An error says "did not run" only if that holds for every try under the key, an earlier process's included. So a
//! key that the caller chose needs the kernel's word for it. And once one try here may have been admitted, any later
//! failure that is not the call's own outcome is in doubt. So is an outcome that says "did not run", since a kernel that was
//! restored meanwhile takes a retry for a first try. A kernel that was restored lately cannot speak for a key
//! that the caller chose.

use std::{
    future::poll_fn,
    sync::{Arc, Mutex},
    time::Duration,
};

use serde::{Serialize, de::DeserializeOwned};
use tokio::time::{sleep, timeout};
use vatkeep_api::{Code, Effect, Error, Json, Ref, stream::Restored};

use crate::{
    Address, Answer, Connection, Reply, Request, Trust,
    ages::{Doubts, FirstTry, new_key},
    connection::Failure,
    leader::Leader,
    retries::{Backoff, Refused},
};

#[derive(Clone, Debug)]
pub struct Options {
    /// How long one request may take, with all its retries. The default is 90 s, past the 60 s in which a promise
    /// settles. With `None` it waits for ever.
    pub timeout: Option<Duration>,
    /// Needed for `https` addresses.
    pub trust: Option<Trust>,
}

impl Default for Options {
    fn default() -> Self {
        Self { timeout: Some(Duration::from_secs(90)), trust: None }
    }
}

/// A client of one kernel. Clones share one pipelined connection, which is opened on first use.
///
/// Concurrent calls may run in any order, since one may be retried while another is not.
#[derive(Clone)]
pub struct Client {
    leader: Arc<Leader>,
    refused: Arc<Refused>,
    restored: Arc<Mutex<Option<Restored>>>,
    /// With none, repeats carry no age.
    doubts: Option<Arc<Doubts>>,
    timeout: Option<Duration>,
    traceparent: Option<Arc<dyn Fn() -> Option<String> + Send + Sync>>,
}

impl Client {
    /// `addresses` are the kernel's copies.
    pub fn new(addresses: &[Address]) -> Self {
        Self::with_options(addresses, Options::default())
    }

    pub fn with_options(addresses: &[Address], options: Options) -> Self {
        assert!(!addresses.is_empty(), "a client needs at least one address");
        Self {
            leader: Leader::new(addresses.to_vec(), options.trust),
            refused: Arc::default(),
            restored: Arc::default(),
            doubts: Some(Arc::default()),
            timeout: options.timeout,
            traceparent: None,
        }
    }

    /// A client of the kernel that a capability URL names, and that URL's reference.
    pub fn for_url(url: &str) -> Result<(Self, Ref), Error> {
        Ok((Self::new(&[url.parse()?]), url.trim().parse()?))
    }

    /// The same connection, with another time limit.
    pub fn with_timeout(&self, timeout: Option<Duration>) -> Self {
        Self { timeout, ..self.clone() }
    }

    /// The same connection, whose calls join the caller's trace. `current` gives the W3C `traceparent` of the task that calls,
    /// if it has one. A kernel before 0.6 refuses such a call.
    pub fn with_traceparent(&self, current: impl Fn() -> Option<String> + Send + Sync + 'static) -> Self {
        Self { traceparent: Some(Arc::new(current)), ..self.clone() }
    }

    /// The same connection, for calls that are safe to run twice, as a payment with an ID is. If a restore has lost such a
    /// call's key, it runs again, where another fails as [`Code::KeyLost`].
    pub fn repeatable(&self) -> Self {
        Self { doubts: None, ..self.clone() }
    }

    /// The last restore that an answer to this client has named. If a call's key was first used within it, an earlier try may have
    /// run and had another answer. It is set before that call returns.
    pub fn restored(&self) -> Option<Restored> {
        *self.restored.lock().expect("nothing panics under this lock")
    }

    fn note_restore(&self, connection: &Connection) {
        if let Some(restored) = connection.restored() {
            *self.restored.lock().expect("nothing panics under this lock") = Some(restored);
        }
    }

    /// Calls a method under a fresh key. `args` is a tuple, such as `&()`, `&(5,)` or `&("alice", 5)`.
    ///
    /// If the call must not be repeated after this process restarts, save a key first and use
    /// [`Client::call_with_key`].
    pub async fn call<R: DeserializeOwned>(
        &self,
        target: Ref,
        method: &str,
        args: &(impl Serialize + ?Sized),
    ) -> Result<R, Error> {
        let key = new_key();
        self.call_with_unused_key(target, method, args, &key).await.map_err(|mut error| {
            if error.effect == Effect::InDoubt && !error.is_outcome() {
                error.message += &format!("; its idempotency key is {key}");
            }
            error
        })
    }

    /// Calls a method. Repeating it with the same target and key gives the same outcome, and runs nothing.
    pub async fn call_with_key<R: DeserializeOwned>(
        &self,
        target: Ref,
        method: &str,
        args: &(impl Serialize + ?Sized),
        key: &str,
    ) -> Result<R, Error> {
        let args = Json::of(args).map_err(Error::in_doubt)?;
        self.request(&Request::call(target, method, args, Some(key.to_owned()))).await?.decode()
    }

    /// Like [`Client::call_with_key`], for a key that no one has sent before. So if no kernel could be reached, the
    /// error can say that the call did not run.
    pub async fn call_with_unused_key<R: DeserializeOwned>(
        &self,
        target: Ref,
        method: &str,
        args: &(impl Serialize + ?Sized),
        key: &str,
    ) -> Result<R, Error> {
        self.insist(&Request::call(target, method, Json::of(args)?, Some(key.to_owned())), Key::Fresh)
            .await?
            .decode()
    }

    /// Calls a method that changes nothing, with no key, so that the kernel stores nothing for it. It is repeated
    /// freely, so it may run more than once.
    pub async fn read<R: DeserializeOwned>(
        &self,
        target: Ref,
        method: &str,
        args: &(impl Serialize + ?Sized),
    ) -> Result<R, Error> {
        self.insist(&Request::call(target, method, Json::of(args)?, None), Key::Needless).await?.decode()
    }

    /// The outcome of the call that had this key, or `None` while it is open. If backpressure turned that call back, the
    /// error says that it did not run, and only repeating the call will run it.
    pub async fn outcome<R: DeserializeOwned>(&self, target: Ref, key: &str) -> Result<Option<R>, Error> {
        self.request(&Request::Outcome { target, key: key.to_owned(), wait: false })
            .await?
            .decode_if_settled()
    }

    pub async fn await_outcome<R: DeserializeOwned>(&self, target: Ref, key: &str) -> Result<R, Error> {
        self.request(&Request::Outcome { target, key: key.to_owned(), wait: true }).await?.decode()
    }

    /// The outcome of a promise that a result held, or `None` while it is open.
    pub async fn promise<R: DeserializeOwned>(&self, promise: Ref) -> Result<Option<R>, Error> {
        self.request(&Request::Promise { promise, wait: false }).await?.decode_if_settled()
    }

    pub async fn await_promise<R: DeserializeOwned>(&self, promise: Ref) -> Result<R, Error> {
        self.request(&Request::Promise { promise, wait: true }).await?.decode()
    }

    /// Keeps a URL past its lease, until it is revoked.
    pub async fn pin(&self, url: Ref) -> Result<(), Error> {
        self.request(&Request::Pin(url)).await.map(drop)
    }

    /// Ends one URL, and lets go of its reference. Revoking it again is no error.
    pub async fn revoke(&self, url: Ref) -> Result<(), Error> {
        self.request(&Request::Revoke(url)).await.map(drop)
    }

    /// The connection to the copy that is serving, for requests that must keep their order.
    pub async fn connection(&self) -> Result<Connection, Error> {
        self.leader.connection().await
    }

    /// Sends a request once, to the copy that is serving, and waits for its answer with no time limit.
    pub async fn attempt(&self, request: &Request) -> Result<Reply, Error> {
        let connection = self.connection().await.map_err(|error| request.not_sent(error))?;
        let answer = connection.send(request).await;
        self.note_restore(&connection);
        answer
    }

    /// Sends a request until it gets a final answer or the time limit passes. A call with no key is not sent again
    /// once a try is in doubt.
    pub async fn request(&self, request: &Request) -> Result<Reply, Error> {
        self.insist(request, Key::Given).await
    }

    async fn insist(&self, request: &Request, key: Key) -> Result<Reply, Error> {
        let given = match (request, key, &self.doubts) {
            (Request::Call { target, key: Some(key), .. }, Key::Given, Some(doubts)) => {
                Some((&**doubts, *target, &**key))
            }
            _ => None,
        };
        let first = given.and_then(|(doubts, target, key)| doubts.first_try(target, key));
        let age = Age { first, sent: None, given };
        let mut tries =
            Tries { doubted: request.is_look_up(), may_be_lost: false, open: None, last: None, age };
        let retrying = self.retry(request, key, &mut tries);
        let ended = match self.timeout {
            Some(limit) => timeout(limit, retrying).await.ok(),
            None => Some(retrying.await),
        };
        self.refused.call_ended();
        let is_waiting = tries.open.take().is_some_and(|mut answer| !answer.give_up());
        let error = match ended {
            Some(Ok(reply)) => return Ok(reply),
            Some(Err(error)) if tries.may_be_lost && error.effect == Effect::DidNotRun => error.in_doubt(),
            Some(Err(error)) if request.found_refusal(&error) => return Err(error),
            Some(Err(error)) => error,
            None => tries.last.take().filter(|_| !is_waiting).unwrap_or_else(|| {
                let why = format!("no outcome within {:?}", self.timeout.unwrap_or_default());
                request.not_sent(Error::refused(Code::TimedOut, why))
            }),
        };
        let may_be_forgotten = !request.is_look_up() && error.effect == Effect::DidNotRun;
        let is_unsure =
            (tries.doubted || tries.may_be_lost || is_waiting) && (may_be_forgotten || !error.is_outcome());
        Err(match key {
            _ if is_unsure => error.in_doubt(),
            Key::Fresh if !error.is_outcome() => Error { effect: Effect::DidNotRun, ..error },
            _ => error,
        })
    }

    async fn retry(&self, request: &Request, key: Key, tries: &mut Tries<'_>) -> Result<Reply, Error> {
        let repeatable = matches!(key, Key::Needless) || !matches!(request, Request::Call { key: None, .. });
        let (mut backoff, traceparent) =
            (Backoff::new(), self.traceparent.as_ref().and_then(|current| current()));
        loop {
            let error = match self.connection().await {
                Ok(connection) => {
                    let first = tries.age.first.filter(|_| self.doubts.is_some());
                    tries.age.sent = Some(FirstTry::now());
                    let open = tries.open.insert(connection.send_try(request, traceparent.as_deref(), first));
                    let answer = poll_fn(|context| open.poll_try(context)).await;
                    self.note_restore(&connection);
                    let sent = tries.age.sent.take();
                    tries.open = None;
                    tries.may_be_lost |=
                        matches!((&answer, key), (Err(Failure::AfterRestore(_)), Key::Given));
                    match answer {
                        Ok(reply) => return Ok(reply),
                        Err(Failure::Unsent(error)) => request.not_sent(error),
                        Err(Failure::Sent(error) | Failure::AfterRestore(error)) => {
                            tries.doubted |= error.effect != Effect::DidNotRun && !error.is_turned_away();
                            tries.age.first = tries.age.first.or(sent.filter(|_| tries.doubted));
                            error
                        }
                    }
                }
                Err(error) => request.not_sent(error),
            };
            if !error.retry || request.found_refusal(&error) || (tries.doubted && !repeatable) {
                return Err(error);
            }
            let pause = backoff.after(&error);
            let (awaits_room, awaits_leader) = (error.is_backpressure(), !self.leader.is_found());
            tries.last = Some(error);
            if awaits_room {
                Box::pin(self.refused.wait(pause)).await;
            } else if awaits_leader {
                drop(Box::pin(timeout(pause, self.leader.found())).await);
            } else {
                sleep(pause).await;
            }
        }
    }
}

#[derive(Clone, Copy)]
enum Key {
    /// Made for this call, so there has been no other try.
    Fresh,
    Given,
    /// The call only reads.
    Needless,
}

struct Tries<'a> {
    /// One of these tries may have been admitted.
    doubted: bool,
    /// A restore may have lost an earlier process's try.
    may_be_lost: bool,
    /// The try that has yet to be answered.
    open: Option<Answer>,
    last: Option<Error>,
    age: Age<'a>,
}

/// It is noted when dropped, since a caller may give a call up and then repeat it.
struct Age<'a> {
    /// The first try that may have been admitted.
    first: Option<FirstTry>,
    /// The one that is open.
    sent: Option<FirstTry>,
    given: Option<(&'a Doubts, Ref, &'a str)>,
}

impl Drop for Age<'_> {
    fn drop(&mut self) {
        if let Some((first, (doubts, target, key))) = self.first.or(self.sent).zip(self.given) {
            doubts.note(target, key, first);
        }
    }
}

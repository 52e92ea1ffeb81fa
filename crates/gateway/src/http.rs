//! The client port's routes. `docs/openapi.yaml` describes them.
//!
//! "Pending" is only ever the kernel's word. When a wait runs out the gateway asks again without waiting, because
//! saying so itself would tell a client that a call is saved before it is.

use std::{borrow::Cow, sync::Arc, time::Duration};

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::{
    Method, StatusCode, Uri,
    body::{Body, Incoming},
    header::{self, HeaderValue},
    http::request::Parts,
};
use hyper_util::rt::TokioIo;
use tokio::{
    sync::{Notify, oneshot},
    time::timeout,
};
use vatkeep_api::{
    Code, Error, MAX_REQUEST_BYTES, REFS_PATH,
    stream::{
        AGE_HEADER, ANY_KERNEL, COPIES_HEADER, ORDER_HEADER, PROTOCOL, PULSE_HEADER, START_HEADER,
        TERM_HEADER,
    },
};
use vatkeep_kernel::{Refusal, Reply, Request, is_one_key, plain_key};
use vatkeep_wire::Token;

use crate::{
    admission::Ask,
    answer::{Asked, Outcome},
    manners::{self, Objection, no_route},
    monitor,
    patience::{LINGER, PATIENCE},
    places::Place,
    port::Charge,
    proofs,
    requests::{self, bad, too_large},
    restored::AgedTo,
    session::Session,
    stream,
    uploads::{PART_BYTES, Upload},
};

pub(crate) type Response = hyper::Response<Full<Bytes>>;

pub(crate) struct Http {
    /// It outlives HTTP if the connection becomes a stream.
    pub place: Place,
    pub scheme: &'static str,
    pub public_address: Option<Arc<str>>,
    /// `HOST:PORT` for URLs, when a request has no usable `Host`.
    pub own_host: String,
    /// The gateway's own runtime.
    pub home: tokio::runtime::Handle,
}

impl Http {
    /// Hyper drops what this returns when the client hangs up. A change that came whole must still reach the kernel, so
    /// each request has a task, which is given up only then.
    pub fn start(self: Arc<Self>, request: hyper::Request<Incoming>) -> oneshot::Receiver<Response> {
        let (mut answerer, answer) = oneshot::channel();
        tokio::spawn(async move {
            let (staged, is_change) = (Notify::new(), !request.method().is_safe());
            let serve = async {
                let given_up = async {
                    if is_change {
                        staged.notified().await;
                    }
                    answerer.closed().await;
                };
                tokio::select! {
                    biased;
                    response = self.clone().greet(request, &staged) => drop(answerer.send(response)),
                    () = given_up => {}
                }
            };
            self.place.hold(serve).await;
        });
        answer
    }

    /// An address that one kernel lists may lead to another, as a loopback one does from another machine.
    async fn greet(self: Arc<Self>, request: hyper::Request<Incoming>, staged: &Notify) -> Response {
        let (shared, meant) = (&self.place.context.shared, request.headers().get(COPIES_HEADER));
        let copies = meant.map(|_| shared.copies.lock().clone());
        if let Some((meant, [id, ..])) = meant.zip(copies.as_deref())
            && meant != ANY_KERNEL
            && meant != id
        {
            let (head, body) = request.into_parts();
            discard(body);
            let error = Error::refused(Code::Unavailable, "another kernel has this copy's address");
            return self.json(&head, refusal(&head, error));
        }
        let mut response = self.clone().respond(request, staged).await;
        if let Some(copies) = copies {
            if copies.len() > 1
                && let Ok(listed) = copies.join(" ").try_into()
            {
                response.headers_mut().insert(COPIES_HEADER, listed);
            }
            if shared.serving_term(None).await.is_ok() {
                response.headers_mut().insert(START_HEADER, shared.start.into());
            }
        }
        response
    }

    async fn respond(self: Arc<Self>, request: hyper::Request<Incoming>, staged: &Notify) -> Response {
        let (head, body) = request.into_parts();
        if let Some(Objection { status, error, allow }) = manners::objection(&head) {
            discard(body);
            let mut response = self.json(&head, refusal(&head, error));
            *response.status_mut() = status;
            response
                .headers_mut()
                .extend(allow.map(|allow| (header::ALLOW, HeaderValue::from_static(allow))));
            return response;
        }
        if head.uri.path() == vatkeep_api::stream::PATH {
            let mut request = hyper::Request::from_parts(head, body);
            return match self.clone().upgrade(&mut request).await {
                Ok(response) => response,
                Err(error) => self.json(&request.into_parts().0, Outcome::of(Err(error), Asked::Change)),
            };
        }
        let context = &self.place.context;
        let reads = manners::reads(&head);
        let outcome = match head.uri.path() {
            path @ "/metrics" if reads && !context.backend.has_monitor_port() => {
                return monitor::answer(context, path).await;
            }
            path @ ("/health/live" | "/health/ready" | "/health/sound") if reads => {
                return monitor::answer(context, path).await;
            }
            _ if reads
                && let Some((token, Some("proof"))) = split_path(&head)
                && let Ok(token) = token.parse() =>
            {
                match Box::pin(proofs::for_client(context, token, head.uri.query().unwrap_or_default())).await
                {
                    Ok(body) => return respond(200, "application/json", body.into()),
                    Err(error) => Err(error),
                }
            }
            "/v1/leader" if reads => match self.serving_term(&head.uri).await {
                Ok(term) => return respond(200, "application/json", format!("{{\"term\":{term}}}\n").into()),
                Err(error) => Err(error),
            },
            _ => {
                let target = split_path(&head).and_then(|(token, _)| token.parse().ok());
                self.place.note_use(true);
                let (outcome, ()) = tokio::join!(
                    self.use_url(&head, target, body, staged),
                    self.place.show(target.as_slice())
                );
                self.place.note_use(false);
                outcome
            }
        };
        let outcome = outcome.unwrap_or_else(|error| refusal(&head, error));
        self.json(&head, outcome)
    }

    async fn serving_term(&self, uri: &Uri) -> Result<u64, Error> {
        let after = uri.query().map(|query| {
            let term = query.strip_prefix("after=").and_then(|term| term.parse().ok());
            term.ok_or_else(|| bad("the only query parameter is `after`, a term"))
        });
        self.place.context.shared.serving_term(after.transpose()?).await
    }

    async fn upgrade(self: Arc<Self>, request: &mut hyper::Request<Incoming>) -> Result<Response, Error> {
        if !manners::offers_stream(request) {
            return Err(bad(format!(
                "a stream needs the header `Upgrade: {PROTOCOL}`, which a proxy must pass on in HTTP/1.1"
            )));
        }
        let order_spans_methods = match request.headers().get(ORDER_HEADER) {
            Some(order) if order != "method" => return Err(bad("`Vatkeep-Order` can only be `method`")),
            order => order.is_none(),
        };
        let (uri, wants_pulse) = (request.uri().clone(), request.headers().contains_key(PULSE_HEADER));
        self.serving_term(&uri).await?;
        let stops = self.place.context.shared.stops.subscribe();
        let term = self.place.context.shared.serving_term(None).await?;
        let (upgraded, opened) = (hyper::upgrade::on(request), std::time::Instant::now());
        let (home, roaming) = (self.home.clone(), self.place.context.shared.roaming.clone());
        home.spawn(roaming.serve(Box::pin(async move {
            if let Ok(socket) = upgraded.await {
                self.place
                    .hold(stream::serve(
                        &self.place,
                        TokioIo::new(socket),
                        stops,
                        order_spans_methods,
                        wants_pulse,
                        opened,
                    ))
                    .await;
            }
        })));
        let response = hyper::Response::builder().status(StatusCode::SWITCHING_PROTOCOLS);
        let response = response.header(header::CONNECTION, "upgrade").header(header::UPGRADE, PROTOCOL);
        let response = response.header(TERM_HEADER, term).header(AGE_HEADER, 1);
        Ok(response.body(Full::default()).expect("the headers are well formed"))
    }

    async fn use_url(
        &self,
        head: &Parts,
        target: Option<Token>,
        body: Incoming,
        staged: &Notify,
    ) -> Result<Outcome, Error> {
        let shared = &self.place.context.shared;
        let arrived = std::time::Instant::now();
        // The body comes first: closing a socket with unread bytes resets it, and the refusal would be lost.
        let (body, room) = self.read_body(head, target, body).await?;
        let (_, method) = split_path(head).ok_or_else(no_route)?;
        let target = target.ok_or(Refusal::UnknownUrl)?;
        let Options { key, wait, age_ms } = Options::read(head)?;
        let key = key.as_deref();
        shared.untaken_bytes.has_room(shared.limits.untaken_bytes).await;
        let request = match (&head.method, method) {
            (&Method::POST, Some(_)) if wait.is_some() && key.is_none() => {
                return Err(bad(
                    "a call with `wait` needs an idempotency key, or its outcome could not be found",
                ));
            }
            (&Method::POST, Some(method)) => {
                let method = percent_encoding::percent_decode_str(method).decode_utf8();
                let method = method.map_err(|_| bad("the method's name is not UTF-8"))?;
                let args = str::from_utf8(&body).map_err(|_| bad("the body is not UTF-8"))?;
                requests::call(
                    target,
                    &method,
                    args,
                    key,
                    shared.restored.follows(age_ms, AgedTo::Sending(arrived)),
                )?
            }
            (&Method::GET | &Method::HEAD, None) => requests::look_up(target, key, wait.is_some())?,
            (&Method::PUT, None) => Request::Pin(target),
            (&Method::DELETE, None) => Request::Revoke(target),
            _ => return Err(no_route()),
        };
        let bytes = body.len();
        drop((body, room));

        let waits = matches!(head.method, Method::POST | Method::GET | Method::HEAD);
        let mut session = Session::new(self.place.context.clone());
        let ask = Ask { asked: Asked::by(&request), method: method.unwrap_or_default().as_bytes(), bytes };
        let (request, room) = if waits && !session.admits(ask) {
            // It need not reach the kernel now, so it may be given up with its client.
            staged.notify_one();
            match shared.admission.hold(ask, request).await {
                Some((request, room)) => (request, Some(room)),
                None => return Ok(Outcome::of(Err(ask.refusal().error.clone()), ask.asked)),
            }
        } else {
            (request, None)
        };
        session.stage(0, request, head.headers.get("traceparent").and_then(|header| header.to_str().ok()))?;
        drop(room);
        staged.notify_one();
        if let Some(wait) = wait.filter(|_| waits) {
            if let Ok((_, outcome)) = timeout(wait, session.next()).await {
                return Ok(outcome);
            }
            // If this is refused, the role has changed, and the first request's reply is on its way.
            if session.stage(1, requests::look_up(target, key, false)?, None).is_ok() {
                let (tag, outcome) = session.next().await;
                // A call may have been passed by its look-up, or have been refused and left no key.
                if tag == 0 || manners::reads(head) || matches!(outcome.reply, Ok(Reply::Pending)) {
                    return Ok(session
                        .take()
                        .filter(|(tag, _)| *tag == 0)
                        .map_or(outcome, |(_, first)| first));
                }
            }
        }
        Ok(session.next().await.1)
    }

    async fn read_body(
        &self,
        head: &Parts,
        target: Option<Token>,
        mut body: Incoming,
    ) -> Result<(Vec<u8>, Option<Upload>), Error> {
        let announced = usize::try_from(body.size_hint().lower()).unwrap_or(usize::MAX);
        // Reading this body, even to discard it, would invite the client to send it.
        if announced > MAX_REQUEST_BYTES && head.headers.contains_key(header::EXPECT) {
            return Err(too_large());
        }
        if body.is_end_stream() {
            return Ok((Vec::new(), None));
        }
        let (mut bytes, mut room) = (Vec::new(), None::<Upload>);
        let slow = || Error::refused(Code::Unavailable, "the body came too slowly, or found no room in time");
        let read = async {
            if announced > MAX_REQUEST_BYTES {
                return Err(too_large());
            }
            while let Some(frame) = match &mut room {
                Some(upload) => upload.attend(body.frame()).await.ok_or_else(slow)?,
                None => body.frame().await,
            } {
                let frame = frame.map_err(|error| bad(format!("the body could not be read: {error}")))?;
                let Some(data) = frame.data_ref() else { continue };
                let length = bytes.len() + data.len();
                if length > MAX_REQUEST_BYTES {
                    return Err(too_large());
                }
                if length != announced {
                    self.place.note_unfinished(length);
                }
                if length > PART_BYTES && room.is_none() {
                    room = Some(self.place.begin_upload(target).await);
                }
                if let Some(upload) = &mut room {
                    upload.cover(length).await;
                }
                bytes.extend_from_slice(data);
            }
            Ok(())
        };
        let read = timeout(PATIENCE, read).await;
        self.place.note_unfinished(0);
        if let Err(error) = read.unwrap_or_else(|_| Err(slow())) {
            discard(body);
            return Err(error);
        }
        Ok((bytes, room))
    }

    fn json(&self, head: &Parts, mut outcome: Outcome) -> Response {
        let host = manners::host(head);
        let url_prefix = match &self.public_address {
            Some(address) => [address, REFS_PATH].concat(),
            None => [self.scheme, "://", host.unwrap_or(&self.own_host), REFS_PATH].concat(),
        };
        // Without TLS, copies on different machines have the same loopback address, and a redirect would loop.
        if let Err(error) = &mut outcome.reply
            && error.leader.as_ref().and_then(|url| url.strip_prefix("http://")) == Some(&self.own_host)
        {
            let why = "a copy on another machine leads, and without `client_tls` it serves only that machine";
            **error = Error::refused(Code::Unavailable, why);
        }
        let leader = outcome.reply.as_ref().err().and_then(|error| error.leader.clone());
        let mut text = Vec::with_capacity(256);
        let (status, body) = match outcome.write(&self.place.context.shared, None, &url_prefix, &mut text) {
            (status, None) => (status, text.into()),
            (status, Some(charge)) => (status, Bytes::from_owner(Charged(text, charge))),
        };
        let mut response = respond(status, "application/json", body);
        let path = head.uri.path_and_query().map_or("/", |path| path.as_str());
        if let Some(Ok(location)) = leader.map(|leader| HeaderValue::try_from(leader + path)) {
            response.headers_mut().insert(header::LOCATION, location);
        }
        if matches!(status, 429 | 503) {
            response.headers_mut().insert(header::RETRY_AFTER, HeaderValue::from_static("1"));
        }
        response
    }
}

fn refusal(head: &Parts, error: Error) -> Outcome {
    let asked = match Options::read(head) {
        _ if manners::reads(head) && error.code != Code::NoSuchRoute => Asked::KeyLookUp,
        Ok(Options { key: None, .. }) => Asked::Change,
        _ => Asked::KeyedCall,
    };
    Outcome::of(Err(error), asked)
}

fn discard(mut body: Incoming) {
    tokio::spawn(timeout(LINGER, async move { while let Some(Ok(_)) = body.frame().await {} }));
}

/// A capability URL's token, and the method after it.
fn split_path(head: &Parts) -> Option<(&str, Option<&str>)> {
    let rest = head.uri.path().strip_prefix(REFS_PATH)?;
    Some(rest.split_once('/').map_or((rest, None), |(token, method)| (token, Some(method))))
}

struct Charged(Vec<u8>, #[expect(dead_code, reason = "it is held for its drop")] Charge);

impl AsRef<[u8]> for Charged {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

pub(crate) fn respond(status: u16, content_type: &'static str, body: Bytes) -> Response {
    let mut response = Response::new(Full::new(body));
    *response.status_mut() = StatusCode::from_u16(status).expect("codes have valid statuses");
    response.headers_mut().insert(header::CONTENT_TYPE, HeaderValue::from_static(content_type));
    response.headers_mut().insert(header::CACHE_CONTROL, HeaderValue::from_static("no-store"));
    response
}

/// What the query and headers say. An unknown parameter is refused, since a misspelt `key` would repeat a payment.
struct Options<'a> {
    key: Option<Cow<'a, str>>,
    wait: Option<Duration>,
    age_ms: Option<u64>,
}

impl<'a> Options<'a> {
    fn read(head: &'a Parts) -> Result<Self, Error> {
        let not_utf8 = |_| bad("the idempotency key is not UTF-8");
        let age_ms = head.headers.get(AGE_HEADER).map(|age| {
            let ms = age.to_str().ok().and_then(|ms| ms.parse().ok());
            ms.ok_or_else(|| bad("`Vatkeep-Age` is a whole number of milliseconds"))
        });
        let mut options = Self { key: None, wait: None, age_ms: age_ms.transpose()? };
        for header in head.headers.get_all("idempotency-key") {
            let key = str::from_utf8(header.as_bytes()).map_err(not_utf8)?;
            if !is_one_key(key) {
                return Err(bad(
                    "`Idempotency-Key` must be set once, with no parameter, and in double quotes if it has a comma",
                ));
            }
            options.set_key(key.into())?;
        }
        let query = head.uri.query().unwrap_or_default();
        // The form decoder would replace bad bytes, and so make two keys one.
        percent_encoding::percent_decode_str(query).decode_utf8().map_err(not_utf8)?;
        for (name, value) in form_urlencoded::parse(query.as_bytes()) {
            match &*name {
                "key" => options.set_key(value)?,
                "wait" => {
                    let seconds = value.parse().ok().filter(|seconds| (0.0..=86_400.0).contains(seconds));
                    let seconds =
                        seconds.ok_or_else(|| bad("`wait` is a number of seconds, from 0 to 86400"))?;
                    options.wait = Some(Duration::from_secs_f64(f64::abs(seconds)));
                }
                _ => return Err(bad("the only query parameters are `key` and `wait`")),
            }
        }
        Ok(options)
    }

    fn set_key(&mut self, key: Cow<'a, str>) -> Result<(), Error> {
        if self.key.as_ref().is_some_and(|other| plain_key(other) != plain_key(&key)) {
            return Err(bad("the request has two idempotency keys"));
        }
        self.key.get_or_insert(key);
        Ok(())
    }
}

//! The port that a core uses. Every request needs the secret, and only TLS leaves the machine.

use std::{convert::Infallible, net::SocketAddr, sync::Arc, time::Duration};

use anyhow::{Context, ensure};
use bytes::Bytes;
use foldhash::HashMap;
use http_body_util::{BodyExt, Full, LengthLimitError, Limited};
use hyper::{
    Method, Request, Response,
    body::{Body, Incoming},
    header,
    server::conn::http1,
    service::service_fn,
};
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpSocket},
    time::{sleep, timeout},
};
use tokio_rustls::{TlsAcceptor, rustls::ServerConfig};

use crate::{
    Worker,
    feed::Feed,
    intake::Reply,
    refusal::{Refusal, Result},
    values::{self, DAY_MS},
};

const MOST_BODY_BYTES: usize = 1 << 20;
const MOST_HEAD_BYTES: usize = 16 << 10;
/// For a handshake, a body, or a connection's next request.
const PATIENCE: Duration = Duration::from_secs(60);
const LEAST_SECRET_BYTES: usize = 32;
const PAGE_ROWS: usize = 1000;

pub struct Door {
    listener: std::net::TcpListener,
    tls: Option<TlsAcceptor>,
    /// Hashes are compared in constant time.
    secret: blake3::Hash,
}

impl Door {
    pub fn open(address: SocketAddr, secret: &str, tls: Option<Arc<ServerConfig>>) -> anyhow::Result<Self> {
        ensure!(
            secret.len() >= LEAST_SECRET_BYTES && secret.bytes().all(|it| it.is_ascii_graphic()),
            "the secret must be one word of at least {LEAST_SECRET_BYTES} characters, as from `openssl rand -hex 32`"
        );
        ensure!(
            tls.is_some() || address.ip().is_loopback(),
            "other machines can reach {address}, so it needs --certificate and --key"
        );
        let listen = || {
            let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            socket.set_reuseaddr(true)?;
            socket.bind(address)?;
            socket.listen(4096)?.into_std()
        };
        let listener = listen().with_context(|| format!("cannot listen on {address}"))?;
        Ok(Self { listener, tls: tls.map(TlsAcceptor::from), secret: blake3::hash(secret.as_bytes()) })
    }

    pub fn url(&self) -> std::io::Result<String> {
        Ok(format!("{}://{}", if self.tls.is_some() { "https" } else { "http" }, self.listener.local_addr()?))
    }

    pub async fn serve(self, worker: Worker) -> std::io::Result<Infallible> {
        let (worker, listener) = (Arc::new(worker), TcpListener::from_std(self.listener)?);
        loop {
            let Ok((stream, _)) = listener.accept().await else {
                // It has run out of files.
                sleep(Duration::from_millis(50)).await;
                continue;
            };
            _ = stream.set_nodelay(true);
            let (worker, tls, secret) = (worker.clone(), self.tls.clone(), self.secret);
            tokio::spawn(async move {
                match tls {
                    None => converse(stream, &worker, secret).await,
                    Some(tls) => {
                        if let Ok(Ok(stream)) = timeout(PATIENCE, tls.accept(stream)).await {
                            converse(stream, &worker, secret).await;
                        }
                    }
                }
            });
        }
    }
}

async fn converse(stream: impl AsyncRead + AsyncWrite + Unpin, worker: &Worker, secret: blake3::Hash) {
    let service = service_fn(|request| async move {
        let (Reply(status, body), next) = match route(worker, secret, request).await {
            Ok(answer) => answer,
            Err(refusal) => (refusal.into(), None),
        };
        let mut response = Response::builder().status(status);
        response = response.header(header::CONTENT_TYPE, "application/xml; charset=utf-8");
        response = response.header(header::CACHE_CONTROL, "no-store");
        if let Some(next) = next {
            response = response.header(header::LINK, format!("<{next}>; rel=\"next\""));
        }
        match status {
            401 => response.header(header::WWW_AUTHENTICATE, "Bearer").header(header::CONNECTION, "close"),
            Refusal::TRY_AGAIN => response.header(header::RETRY_AFTER, 1),
            _ => response,
        }
        .body(Full::new(Bytes::from(body)))
    });
    let mut builder = http1::Builder::new();
    builder.timer(TokioTimer::new()).header_read_timeout(PATIENCE).max_buf_size(4 * MOST_HEAD_BYTES);
    _ = builder.serve_connection(TokioIo::new(stream), service).await;
}

/// One that is too large is still read, up to a point, since a caller that is cut off would miss its refusal.
async fn read_body(mut body: Incoming) -> Result<Bytes> {
    let whole = timeout(PATIENCE, Limited::new(&mut body, MOST_BODY_BYTES).collect()).await;
    match whole.map_err(|_| Refusal::new(408, "FF01", "the body took too long"))? {
        Ok(whole) => Ok(whole.to_bytes()),
        Err(error) if error.is::<LengthLimitError>() => {
            let mut rest = Limited::new(body, 64 * MOST_BODY_BYTES);
            _ = timeout(PATIENCE, async {
                while !rest.is_end_stream() && matches!(rest.frame().await, Some(Ok(_))) {}
            })
            .await;
            Err(Refusal::new(413, "FF01", format!("a request has at most {MOST_BODY_BYTES} bytes")))
        }
        Err(error) => Err(Refusal::malformed(error.to_string())),
    }
}

struct Query(HashMap<String, String>);

impl Query {
    fn of(request: &Request<Incoming>, known: &[&str]) -> Result<Self> {
        let pairs = form_urlencoded::parse(request.uri().query().unwrap_or_default().as_bytes());
        let query = HashMap::from_iter(pairs.into_owned());
        match query.keys().find(|it| !known.contains(&&it[..])) {
            Some(other) => {
                Err(Refusal::malformed(format!("it takes only {}, not `{other:.40}`", known.join(", "))))
            }
            None => Ok(Self(query)),
        }
    }

    /// An empty one is none, so that a first cursor can be.
    fn text(&self, name: &str) -> Option<&str> {
        self.0.get(name).map(|it| &it[..]).filter(|it| !it.is_empty())
    }

    fn read<T>(&self, name: &str, what: &str, read: impl FnOnce(&str) -> Option<T>) -> Result<Option<T>> {
        let wrong = || Refusal::malformed(format!("`{name}` must be {what}"));
        self.text(name).map(|it| read(it).ok_or_else(wrong)).transpose()
    }

    fn period(&self) -> Result<(u64, u64)> {
        // A plus sign that was not escaped has become a space.
        let time =
            |it: &str| it.replace(' ', "+").parse::<jiff::Timestamp>().ok()?.as_millisecond().try_into().ok();
        let [since, before] =
            ["since", "before"].map(|it| self.read(it, "a time such as 2027-01-31T00:00:00+01:00", time));
        let day =
            self.read("day", "a date such as 2027-01-31", |it| values::date(it).filter(|_| it.len() == 10))?;
        match (day, since?, before?) {
            (Some(day), None, None) => Ok((day.start_ms(), day.start_ms().saturating_add(DAY_MS))),
            (None, Some(since), Some(before)) => Ok((since, before)),
            _ => Err(Refusal::malformed("give a `day`, or `since` and `before`")),
        }
    }
}

/// Also returns where a next page is.
async fn route(
    worker: &Worker,
    secret: blake3::Hash,
    request: Request<Incoming>,
) -> Result<(Reply, Option<String>)> {
    let given = request.headers().get(header::AUTHORIZATION).and_then(|it| it.to_str().ok()?.split_once(' '));
    if !given.is_some_and(|(kind, it)| {
        kind.eq_ignore_ascii_case("bearer") && blake3::hash(it.as_bytes()) == secret
    }) {
        return Err(Refusal::new(401, "AG01", "it needs the header `Authorization: Bearer SECRET`"));
    }
    match (request.method(), request.uri().path()) {
        (&Method::POST, "/messages") => {
            let query = Query::of(&request, &["key"])?;
            let body = read_body(request.into_body()).await?;
            Ok((worker.post(&body, query.text("key")).await?, None))
        }
        (&Method::GET, path @ ("/messages" | "/entries")) => {
            let query = Query::of(&request, &["after", "limit"])?;
            let limit = query.read("limit", "from 1 to 1000", |it| {
                it.parse().ok().filter(|it| (1..=PAGE_ROWS).contains(it))
            })?;
            let feed = if path == "/entries" { Feed::Entries } else { Feed::Messages };
            Ok((Reply(200, worker.fetch(feed, query.text("after"), limit.unwrap_or(PAGE_ROWS)).await?), None))
        }
        (&Method::GET, "/statement") => {
            let query = Query::of(&request, &["day", "since", "before", "page"])?;
            let (since, before) = query.period()?;
            let (document, page) = worker.statement(since, before, query.text("page")).await?;
            let next = page.map(|page| {
                let pairs = [
                    ("since", values::show_time(since)),
                    ("before", values::show_time(before)),
                    ("page", page),
                ];
                format!(
                    "/statement?{}",
                    form_urlencoded::Serializer::new(String::new()).extend_pairs(pairs).finish()
                )
            });
            Ok((Reply(200, document), next))
        }
        _ => Err(Refusal::new(404, "NARR", "POST to /messages, or GET /messages, /entries or /statement")),
    }
}

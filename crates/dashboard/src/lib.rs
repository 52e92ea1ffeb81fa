//! `vatkeep dashboard`: a read-only page that answers "what is stuck, and on whom?".
//!
//! It reads kernels through their admin sockets or ports, and sends them only commands that change nothing. What it shows is
//! for their owner, so it listens only on loopback, under a random path that other users and web sites cannot guess.

mod sample;
mod view;

use std::{
    collections::VecDeque,
    convert::Infallible,
    io,
    net::SocketAddr,
    sync::{Arc, Mutex},
    time::Duration,
};

use bytes::Bytes;
use http_body_util::Full;
use hyper::{Method, Request, Response, body::Incoming, header, server::conn::http1, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::{net::TcpListener, task::JoinHandle};

use crate::sample::Network;

/// Only the page's own files may load, so even text that slipped through as markup could run nothing.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; \
                      frame-ancestors 'none'; base-uri 'none'; form-action 'none'";

/// Past this many, the oldest is closed.
const MAX_CONNECTIONS: usize = 64;

/// One kernel to watch.
#[derive(Clone, Debug)]
pub struct Source {
    pub name: String,
    /// One for each of its copies that can be reached.
    pub copies: Vec<vatkeep_client::Admin>,
}

pub struct Dashboard {
    listener: TcpListener,
    url: String,
    site: Arc<Site>,
    long_polls: Arc<[String]>,
}

struct Site {
    root: String,
    network: Mutex<Network>,
}

impl Dashboard {
    /// `long_polls` are the methods that are meant to wait, which the p99 leaves out.
    pub async fn bind(listen: SocketAddr, sources: Vec<Source>, long_polls: Vec<String>) -> io::Result<Self> {
        if !listen.ip().to_canonical().is_loopback() {
            let why = "the dashboard listens only on loopback; reach it from elsewhere through an SSH tunnel";
            return Err(io::Error::new(io::ErrorKind::InvalidInput, why));
        }
        let listener = TcpListener::bind(listen).await?;
        let root = format!("/{}/", uuid::Uuid::new_v4().simple());
        let url = format!("http://{}{root}", listener.local_addr()?);
        let network = Mutex::new(Network::new(sources));
        Ok(Self { listener, url, site: Arc::new(Site { root, network }), long_polls: long_polls.into() })
    }

    /// The page's address. It is a secret, and changes with each start.
    pub fn url(&self) -> &str {
        &self.url
    }

    /// Runs until it is dropped.
    pub async fn serve(self) {
        let accept = async {
            let mut connections = VecDeque::<JoinHandle<_>>::new();
            loop {
                match self.listener.accept().await {
                    Ok((socket, _)) => {
                        let site = self.site.clone();
                        let service = service_fn(move |request| {
                            std::future::ready(Ok::<_, Infallible>(site.respond(&request)))
                        });
                        connections.retain(|task| !task.is_finished());
                        if connections.len() == MAX_CONNECTIONS {
                            connections.pop_front().inspect(JoinHandle::abort);
                        }
                        connections.push_back(tokio::spawn(
                            http1::Builder::new()
                                .timer(TokioTimer::new())
                                .serve_connection(TokioIo::new(socket), service),
                        ));
                    }
                    Err(_) => tokio::time::sleep(Duration::from_millis(100)).await,
                }
            }
        };
        tokio::join!(accept, sample::keep_sampling(&self.site.network, &self.long_polls));
    }
}

impl Site {
    fn respond(&self, request: &Request<Incoming>) -> Response<Full<Bytes>> {
        let file = request.uri().path().strip_prefix(&self.root).filter(|_| request.method() == Method::GET);
        let (status, kind, body): (_, _, Bytes) = match file {
            Some("") => (200, "text/html", include_str!("../page/index.html").into()),
            Some("page.css") => (200, "text/css", include_str!("../page/page.css").into()),
            Some("page.js") => (200, "text/javascript", include_str!("../page/page.js").into()),
            Some("state.json") => {
                let selected =
                    request.uri().query().and_then(|query| query.strip_prefix("kernel=")?.parse().ok());
                (
                    200,
                    "application/json",
                    view::render(&self.network.lock().expect("not poisoned"), selected).into(),
                )
            }
            _ => (404, "text/plain", "Open the address that `vatkeep dashboard` printed.\n".into()),
        };
        Response::builder()
            .status(status)
            .header(header::CONTENT_TYPE, format!("{kind}; charset=utf-8"))
            .header(header::CONTENT_SECURITY_POLICY, POLICY)
            .header(header::X_CONTENT_TYPE_OPTIONS, "nosniff")
            .header(header::REFERRER_POLICY, "no-referrer")
            .header(header::CACHE_CONTROL, "no-store")
            .body(Full::new(body))
            .expect("the headers are well formed")
    }
}

//! Opens a socket to one copy and upgrades it to a stream. Only a copy that is serving agrees, unless a relay is asked for.

use std::{io, path::Path, sync::Arc, time::Duration};

use rustls::pki_types::{CertificateDer, ServerName, pem::PemObject};
use socket2::{SockRef, TcpKeepalive};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpStream, lookup_host},
    task::JoinSet,
    time::{sleep, timeout},
};
use vatkeep_api::{Code, Error, admin::Socket, stream};

use crate::Address;

const MAX_RESPONSE_BYTES: usize = 64 << 10;
pub(crate) const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// Each of a name's addresses is tried this long after the last.
const HEAD_START: Duration = Duration::from_millis(100);
/// A standby writes nothing while it waits, so only a probe draws a reset from a machine that has rebooted.
const PROBES: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(1))
    .with_interval(Duration::from_secs(1))
    .with_retries(30);

/// Whom to accept at an `https` address.
#[derive(Clone, Debug)]
pub struct Trust(pub Arc<rustls::ClientConfig>);

impl Trust {
    /// Trusts the certificate authorities in a PEM file, such as the system's bundle or a network's own.
    pub fn from_pem_file(path: &Path) -> Result<Self, Error> {
        let bad = |why: String| Error::refused(Code::BadRequest, format!("{}: {why}", path.display()));
        let pem = std::fs::read_to_string(path).map_err(|error| bad(error.to_string()))?;
        let certificates: Result<Vec<_>, _> =
            CertificateDer::pem_slice_iter(pem.trim_start_matches('\u{feff}').as_bytes()).collect();
        let mut roots = rustls::RootCertStore::empty();
        roots.add_parsable_certificates(certificates.map_err(|error| bad(error.to_string()))?);
        if roots.is_empty() {
            return Err(bad("the file holds no certificate".into()));
        }
        #[allow(deprecated, reason = "ring has no post-quantum key exchange, but kernels use it too")]
        let config =
            rustls::ClientConfig::builder_with_provider(rustls::crypto::ring::default_provider().into());
        let config = config.with_protocol_versions(&[&rustls::version::TLS13]).expect("ring supports it");
        Ok(Self(Arc::new(config.with_root_certificates(roots).with_no_client_auth())))
    }
}

type Upgraded = (Box<dyn Socket>, Greeting);

/// What a copy says as it grants a stream.
#[derive(Default)]
pub(crate) struct Greeting {
    pub term: Option<u64>,
    /// The kernel's ID and then its copies' addresses, if it has copies.
    pub copies: Vec<String>,
    pub ages: Ages,
}

/// What the age of a repeat is counted to.
#[derive(Clone, Copy, Default)]
pub(crate) enum Ages {
    /// A kernel before 0.8 would refuse the field.
    #[default]
    Unknown,
    Opening(tokio::time::Instant),
    /// Each line is a request of its own.
    Sending,
}

impl Ages {
    pub fn counted_to(self) -> Option<tokio::time::Instant> {
        match self {
            Self::Unknown => None,
            Self::Opening(opened) => Some(opened),
            Self::Sending => Some(tokio::time::Instant::now()),
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Ask {
    Now,
    /// The copy holds its answer back for a while, until it serves in a later term than this.
    After(u64),
    /// A follower carries the stream to the leader.
    Relayed,
}

/// With `kernel`, one that has another ID refuses.
pub(crate) async fn dial(
    address: &Address,
    kernel: Option<&str>,
    trust: Option<&Trust>,
    ask: Ask,
) -> Result<Upgraded, Error> {
    if let Some(admin) = &address.admin {
        match admin.stream().await {
            // A kernel that has yet to be restarted with this program takes calls only at its client port.
            Err(error) if error.code == Code::BadRequest => {}
            stream => {
                let (stream, ages) = stream?;
                return Ok((Box::new(stream), Greeting { ages, ..Greeting::default() }));
            }
        }
    }
    if address.tls && trust.is_none() {
        return Err(Error::refused(
            Code::BadRequest,
            format!(
                "{address} needs a certificate authority to trust: give `--ca FILE`, or in a Rust program set `Options::trust`"
            ),
        ));
    }
    upgrade(address, kernel.unwrap_or(stream::ANY_KERNEL), trust.filter(|_| address.tls), ask).await.unwrap_or_else(|error| {
        let untrusted = error.get_ref().is_some_and(|inner| inner.is::<rustls::Error>());
        let mut why = format!("cannot reach {address}: {error}");
        if why.contains("CaUsedAsEndEntity") {
            why += ". Its certificate is marked as an authority's; make it with `-addext basicConstraints=CA:FALSE`";
        }
        Err(Error { retry: !untrusted, ..Error::refused(Code::Unavailable, why) })
    })
}

async fn first_to_answer(address: &Address) -> io::Result<TcpStream> {
    let mut untried = lookup_host((address.bare_host(), address.port)).await?.peekable();
    let (mut trying, mut failure) = (JoinSet::new(), io::Error::other("its name has no address"));
    loop {
        if let Some(target) = untried.next() {
            trying.spawn(TcpStream::connect(target));
        }
        tokio::select! {
            Some(ended) = trying.join_next() => match ended? {
                Ok(tcp) => return Ok(tcp),
                Err(error) => failure = error,
            },
            () = sleep(HEAD_START), if untried.peek().is_some() => {}
            else => return Err(failure),
        }
    }
}

async fn connect(address: &Address, is_standby: bool) -> io::Result<TcpStream> {
    let connecting = first_to_answer(address);
    // During a cut the system tries ever more seldom.
    let tcp = if is_standby { timeout(CONNECT_TIMEOUT, connecting).await?? } else { connecting.await? };
    tcp.set_nodelay(true)?;
    // Otherwise the system goes on sending after a close, and a request that was given up runs when a cut heals.
    tcp.set_zero_linger()?;
    if is_standby {
        SockRef::from(&tcp).set_tcp_keepalive(&PROBES)?;
    }
    Ok(tcp)
}

async fn upgrade(
    address: &Address,
    kernel: &str,
    trust: Option<&Trust>,
    ask: Ask,
) -> io::Result<Result<Upgraded, Error>> {
    let tcp = connect(address, matches!(ask, Ask::After(_))).await?;
    let mut socket: Box<dyn Socket> = match trust {
        Some(Trust(config)) => {
            let name = ServerName::try_from(address.bare_host().to_owned()).map_err(io::Error::other)?;
            Box::new(tokio_rustls::TlsConnector::from(config.clone()).connect(name, tcp).await?)
        }
        None => Box::new(tcp),
    };
    let (path, protocol, Address { host, port, .. }) = (stream::PATH, stream::PROTOCOL, address);
    let (query, relay) = match ask {
        Ask::Now => Default::default(),
        Ask::After(term) => (format!("?after={term}"), String::new()),
        Ask::Relayed => (String::new(), format!("{}: 1\r\n", stream::RELAY_HEADER)),
    };
    let wishes = format!("{}: 1\r\n{}: {kernel}\r\n{relay}", stream::PULSE_HEADER, stream::COPIES_HEADER);
    let request = format!(
        "GET {path}{query} HTTP/1.1\r\nHost: {host}:{port}\r\n{wishes}Connection: upgrade\r\nUpgrade: {protocol}\r\n\r\n"
    );
    socket.write_all(request.as_bytes()).await?;
    socket.flush().await?;

    let mut response = Vec::with_capacity(1024);
    while response.len() < MAX_RESPONSE_BYTES && socket.read_buf(&mut response).await? > 0 {
        let mut headers = [httparse::EMPTY_HEADER; 128];
        let mut head = httparse::Response::new(&mut headers);
        let httparse::Status::Complete(length) = head.parse(&response).map_err(io::Error::other)? else {
            continue;
        };
        if head.code == Some(101) {
            let header = |name| {
                let found = head.headers.iter().find(|header| header.name.eq_ignore_ascii_case(name));
                found.and_then(|header| str::from_utf8(header.value).ok()).unwrap_or_default()
            };
            let copies = header(stream::COPIES_HEADER).split_whitespace().map(str::to_owned).collect();
            let ages = match header(stream::AGE_HEADER) {
                "" => Ages::Unknown,
                _ => Ages::Opening(tokio::time::Instant::now()),
            };
            return Ok(Ok((
                socket,
                Greeting { term: header(stream::TERM_HEADER).parse().ok(), copies, ages },
            )));
        }
        match serde_json::from_slice::<stream::AnswerLine>(&response[length..]) {
            Ok(stream::AnswerLine { error: Some(error), .. }) => return Ok(Err(error)),
            Err(error) if error.is_eof() => {}
            _ => {
                return Err(io::Error::other(format!(
                    "it is not a kernel: HTTP {}",
                    head.code.unwrap_or_default()
                )));
            }
        }
    }
    Err(io::Error::other("it closed the connection without an answer"))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// To make a machine forget a connection takes root.
    #[tokio::test]
    async fn a_standby_probes_its_copy_every_second() {
        let copy = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let address = format!("http://{}", copy.local_addr().unwrap()).parse().unwrap();
        let tcp = connect(&address, true).await.unwrap();
        let socket = SockRef::from(&tcp);
        assert!(socket.keepalive().unwrap());
        let spans = [socket.tcp_keepalive_time(), socket.tcp_keepalive_interval()];
        assert_eq!(spans.map(|span| span.unwrap().as_secs()), [1, 1]);
    }
}

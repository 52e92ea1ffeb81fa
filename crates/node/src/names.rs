//! The addresses of host names. A look-up cannot be cancelled and may take any time, so it runs on a thread of its own,
//! one at a time for each name, and outlives the dial that asked for it. A name keeps its last addresses until a later
//! look-up gives others, so a name server that is slow or dead costs nothing once it has answered.

use std::{
    collections::HashMap,
    io,
    net::{SocketAddr, ToSocketAddrs},
    sync::{Arc, LazyLock, Mutex},
    thread,
    time::{Duration, Instant},
};

use tokio::{
    sync::{Semaphore, watch},
    time::timeout,
};

use crate::shared::lock;

/// A dial that has waited this long for a name reports it, and a later dial takes the answer.
const PATIENCE: Duration = Duration::from_secs(2);
/// How long an answer, or a failure, stands before a dial asks again.
const FRESH: Duration = Duration::from_secs(1);
const MAX_LOOK_UPS: usize = 256;

type LookUp = dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync;

pub struct Names {
    look_up: Arc<LookUp>,
    known: Mutex<HashMap<String, watch::Sender<Name>>>,
    threads: Arc<Semaphore>,
}

#[derive(Default)]
struct Name {
    addresses: Vec<SocketAddr>,
    /// When the look-up in progress began.
    asked: Option<Instant>,
    answered: Option<Instant>,
    failure: Option<String>,
}

pub(crate) struct Found {
    pub addresses: Vec<SocketAddr>,
    /// Why there are none, or why they may be out of date.
    pub trouble: Option<String>,
}

impl Name {
    fn found(&self) -> Found {
        let waited = self.asked.map(|asked| asked.elapsed()).filter(|waited| *waited >= PATIENCE);
        let is_slow = waited.is_some() || self.answered.is_none();
        let slow = is_slow.then(|| "the name server has not answered".to_owned());
        Found { addresses: self.addresses.clone(), trouble: self.failure.clone().or(slow) }
    }

    fn take_answer(&mut self, answer: io::Result<Vec<SocketAddr>>) {
        (self.asked, self.answered) = (None, Some(Instant::now()));
        self.failure = match answer {
            Ok(addresses) if addresses.is_empty() => Some("the name has no address".to_owned()),
            Ok(addresses) => {
                self.addresses = addresses;
                None
            }
            Err(error) => Some(format!("the name could not be looked up: {error}")),
        };
    }
}

impl Names {
    /// `look_up` may block.
    pub fn new(look_up: impl Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync + 'static) -> Arc<Self> {
        let threads = Arc::new(Semaphore::new(MAX_LOOK_UPS));
        Arc::new(Self { look_up: Arc::new(look_up), known: Mutex::default(), threads })
    }

    /// The operating system's.
    pub fn system() -> Arc<Self> {
        static SYSTEM: LazyLock<Arc<Names>> =
            LazyLock::new(|| Names::new(|address| Ok(address.to_socket_addrs()?.collect())));
        SYSTEM.clone()
    }

    /// `address` is `host:port`.
    pub(crate) async fn find(&self, address: &str) -> Found {
        if let Ok(literal) = address.parse() {
            return Found { addresses: vec![literal], trouble: None };
        }
        let name = lock(&self.known).entry(address.to_owned()).or_default().clone();
        let is_due = name.send_if_modified(|name| {
            let is_due = name.asked.is_none() && name.answered.is_none_or(|at| at.elapsed() >= FRESH);
            name.asked = name.asked.or(is_due.then(Instant::now));
            is_due
        });
        if is_due {
            self.ask(address.to_owned(), name.clone());
        }
        let mut changes = name.subscribe();
        let answered = changes.wait_for(|name| !name.addresses.is_empty() || name.asked.is_none());
        drop(timeout(PATIENCE, answered).await);
        name.borrow().found()
    }

    /// With no thread to be had, the name is left for a later dial to ask about.
    fn ask(&self, address: String, name: watch::Sender<Name>) {
        let (look_up, its_name) = (self.look_up.clone(), name.clone());
        let permit = self.threads.clone().try_acquire_owned();
        let started =
            permit.map_err(|_| io::Error::other("too many look-ups are unanswered")).and_then(|permit| {
                thread::Builder::new().name("names".into()).spawn(move || {
                    let answer = look_up(&address);
                    its_name.send_modify(|name| name.take_answer(answer));
                    drop(permit);
                })
            });
        if let Err(error) = started {
            name.send_modify(|name| name.take_answer(Err(error)));
        }
    }
}

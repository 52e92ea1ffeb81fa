//! Keeps one connection, to whichever copy of a kernel is serving.
//!
//! However many requests are waiting, one search runs at a time and they all share its result.
//!
//! A leader that is paused, deaf or without power closes nothing, and silence alone is no reason to leave one, since it
//! may only be slow. So a request for a stream stands by at each other copy, which grants it the moment that it serves
//! in a later term. No timeout is involved.
//!
//! A leader that is silent to this client but answers through a follower is used that way, until it answers directly.

use std::{
    sync::{Arc, Mutex, Weak},
    time::Duration,
};

use tokio::{
    sync::watch,
    task::JoinSet,
    time::{Instant, sleep, timeout, timeout_at},
};
use vatkeep_api::{Code, Error, stream::STANDBY};

use crate::{
    Address, Connection, Trust,
    connection::DOUBTED_AFTER,
    dial::{Ask, CONNECT_TIMEOUT},
};

/// How long a failed search stands for later requests.
const SEARCH_GAP: Duration = Duration::from_millis(20);
const PROBE_GAP: Duration = Duration::from_millis(25);
/// Copies that all say no are asked again for this long. Requests then go as soon as one is elected, and in order,
/// rather than each after its own back-off.
const ELECTION_PATIENCE: Duration = Duration::from_secs(1);
/// How long to leave a copy that is down, or will not have a standby.
const STANDBY_GAP: Duration = Duration::from_millis(200);
/// A relay that is no longer needed has this long to bring its last answers.
const RELAY_GRACE: Duration = Duration::from_secs(2);
/// Addresses that copies name are added up to this many in all.
const MAX_ADDRESSES: usize = 16;

/// How to reach one copy.
#[derive(Clone)]
struct Way {
    address: Address,
    /// The ID of the kernel that listed the address. From here, that may lead to another.
    kernel: Option<String>,
    trust: Option<Trust>,
}

impl Way {
    async fn open(&self, ask: Ask) -> Result<Connection, Error> {
        Connection::open_as(&self.address, self.kernel.as_deref(), self.trust.as_ref(), ask).await
    }
}

pub(crate) struct Leader {
    ways: Mutex<Vec<Way>>,
    current: watch::Sender<Option<Connection>>,
    standbys: Mutex<JoinSet<()>>,
    last_failure: Arc<tokio::sync::Mutex<Option<(Instant, Error)>>>,
}

impl Leader {
    pub fn new(addresses: Vec<Address>, trust: Option<Trust>) -> Arc<Self> {
        let way = |address| Way { address, kernel: None, trust: trust.clone() };
        Arc::new(Self {
            ways: Mutex::new(addresses.into_iter().map(way).collect()),
            current: watch::Sender::new(None),
            standbys: Mutex::default(),
            last_failure: Arc::default(),
        })
    }

    fn current(&self) -> Option<Connection> {
        self.current.borrow().clone().filter(|connection| !connection.is_closed())
    }

    pub async fn connection(self: &Arc<Self>) -> Result<Connection, Error> {
        match self.current() {
            Some(connection) => Ok(connection),
            // Boxed, or every call's future would have room for a TLS handshake.
            None => Box::pin(self.reconnect()).await,
        }
    }

    pub fn is_found(&self) -> bool {
        self.current().is_some()
    }

    /// Ends once there is an open connection.
    pub async fn found(&self) -> Connection {
        let mut current = self.current.subscribe();
        let open = current.wait_for(|current| current.as_ref().is_some_and(|it| !it.is_closed())).await;
        open.expect("the sender is ours").clone().expect("checked above")
    }

    async fn reconnect(self: &Arc<Self>) -> Result<Connection, Error> {
        let asked = Instant::now();
        let mut last_failure = self.last_failure.clone().lock_owned().await;
        if let Some(connection) = self.current() {
            return Ok(connection);
        }
        if let Some((_, error)) = last_failure.as_ref().filter(|(ended, _)| asked < *ended + SEARCH_GAP) {
            return Err(error.clone());
        }
        // It outlasts the request that began it, so that calls with a short time limit still come to a relay.
        let leader = self.clone();
        let search = tokio::spawn(async move {
            let found = tokio::select! {
                found = leader.search() => found,
                connection = leader.found() => return Ok(connection),
            };
            *last_failure = found.as_ref().err().map(|error| (Instant::now(), error.clone()));
            found.map(|connection| leader.adopt(connection))
        });
        search.await.map_err(|error| Error::refused(Code::Unavailable, error.to_string()))?
    }

    /// Moves to this connection, unless an open one is to a later leader, or as good a way to the same. Returns the one in use.
    fn adopt(self: &Arc<Self>, connection: Connection) -> Connection {
        let mut standbys = self.standbys.lock().expect("not poisoned");
        let is_as_good = |current: &Connection| match connection.term() {
            term @ Some(_) if term == current.term() && connection.is_relayed() => {
                !(*current.doubts().borrow() && current.is_silent())
            }
            term @ Some(_) if term == current.term() => {
                !current.is_relayed() || current.address() == connection.address()
            }
            Some(term) => current.term() > Some(term),
            // Until every copy has been upgraded, some give no term.
            None => !current.is_silent(),
        };
        if let Some(current) = self.current().filter(is_as_good) {
            return current;
        }
        *standbys = JoinSet::new();
        match self.current.send_replace(Some(connection.clone())) {
            Some(relay) if relay.is_relayed() && relay.term() == connection.term() && !relay.is_silent() => {
                standbys.spawn(async move {
                    sleep(RELAY_GRACE).await;
                    relay.close("the leader can be reached directly again");
                });
            }
            old => old.iter().for_each(|old| old.close("another copy has taken over")),
        }
        if let [kernel, copies @ ..] = connection.copies() {
            copies.iter().for_each(|url| drop(self.learn(url, Some(kernel))));
        }
        for way in self.ways.lock().expect("not poisoned").iter() {
            self.watch(&mut standbys, way.clone(), &connection);
        }
        connection
    }

    /// Looks out there for something better than `current`.
    fn watch(self: &Arc<Self>, standbys: &mut JoinSet<()>, way: Way, current: &Connection) {
        let leader = Arc::downgrade(self);
        if way.address != *current.address() {
            // A relay makes way for a direct stream in the same term.
            let after = current.term().unwrap_or(0).saturating_sub(current.is_relayed().into());
            standbys.spawn(Self::stand_by(leader.clone(), way.clone(), after));
            standbys.spawn(Self::go_round(leader, way, Ask::Relayed, current.doubts()));
        } else if current.term().is_some() {
            // A balancer there may have found a later leader.
            standbys.spawn(Self::go_round(leader, way, Ask::Now, current.doubts()));
        }
    }

    /// Runs until another connection is adopted, or the client is dropped.
    async fn stand_by(leader: Weak<Self>, way: Way, after: u64) {
        loop {
            let began = Instant::now();
            let opened = timeout(STANDBY + CONNECT_TIMEOUT, way.open(Ask::After(after))).await;
            match (opened, leader.upgrade()) {
                (Ok(Ok(connection)), Some(leader)) => drop(leader.adopt(connection)),
                (Ok(Err(Error { leader: Some(url), .. })), Some(leader)) => {
                    let mut standbys = leader.standbys.lock().expect("not poisoned");
                    if let Some(current) = leader.current()
                        && let Some(named) = leader.learn(&url, None)
                    {
                        leader.watch(&mut standbys, named, &current);
                    }
                }
                _ => {}
            }
            sleep(STANDBY_GAP.saturating_sub(began.elapsed())).await;
        }
    }

    /// Asks for another stream whenever the connection in use is doubted. It runs as long as `stand_by`.
    async fn go_round(leader: Weak<Self>, way: Way, ask: Ask, mut doubts: watch::Receiver<bool>) {
        while doubts.wait_for(|&is_doubted| is_doubted).await.is_ok() {
            let opened = timeout(CONNECT_TIMEOUT, way.open(ask)).await;
            // A leader that had only stalled answers the old connection too.
            sleep(STANDBY_GAP).await;
            if let Ok(Ok(connection)) = opened
                && let Some(leader) = leader.upgrade()
            {
                leader.adopt(connection);
            }
        }
    }

    /// Asks every copy at once, since a dead machine may not answer at all.
    async fn search(&self) -> Result<Connection, Error> {
        let mut dials = JoinSet::new();
        let start = |dials: &mut JoinSet<_>, way: Way, delay: Duration, ask: Ask| {
            dials.spawn(async move {
                if !delay.is_zero() {
                    sleep(delay).await;
                }
                let opened = way.open(ask).await;
                (way, opened)
            });
        };
        let ways = self.ways.lock().expect("not poisoned").clone();
        let mut unheard: Vec<_> = ways.iter().map(|way| way.address.clone()).collect();
        ways.into_iter().for_each(|way| start(&mut dials, way, Duration::ZERO, Ask::Now));

        let began = Instant::now();
        let (deadline, has_copies) = (began + CONNECT_TIMEOUT, unheard.len() > 1);
        let mut failure = Error::refused(Code::Unavailable, "no copy of the kernel answered in time");
        let mut has_hope = false;
        let (mut redirected_at, mut asked_to_relay) = (None::<Instant>, Vec::new());
        while !unheard.is_empty()
            || (has_copies && failure.retry && began.elapsed() < ELECTION_PATIENCE)
            || redirected_at.is_some_and(|at| asked_to_relay.is_empty() && at.elapsed() < 2 * DOUBTED_AFTER)
        {
            let Ok(Some(Ok((way, opened)))) = timeout_at(deadline, dials.join_next()).await else {
                break;
            };
            let error = match opened {
                Ok(connection) => return Ok(connection),
                Err(error) => error,
            };
            let address = &way.address;
            unheard.retain(|other| other != address);
            let leader = error.leader.as_ref().and_then(|url| self.learn(url, None));
            let is_cut_off = error.code == Code::NotLeader
                && redirected_at.get_or_insert_with(Instant::now).elapsed() >= DOUBTED_AFTER;
            if is_cut_off && !asked_to_relay.contains(address) {
                asked_to_relay.push(address.clone());
                unheard.push(address.clone());
            }
            // A bad certificate is final only if every copy has one.
            has_hope |= error.retry;
            if error.retry || (!has_hope && unheard.is_empty()) {
                failure = error;
            }
            if let Some(leader) = leader {
                unheard.push(leader.address.clone());
                start(&mut dials, leader, Duration::ZERO, Ask::Now);
            }
            start(&mut dials, way, PROBE_GAP, if is_cut_off { Ask::Relayed } else { Ask::Now });
        }
        Err(failure)
    }

    /// An address that a copy names, if it is new. A client that uses TLS never goes on to plain HTTP.
    fn learn(&self, url: &str, kernel: Option<&String>) -> Option<Way> {
        let address: Address = url.parse().ok()?;
        let mut known = self.ways.lock().expect("not poisoned");
        let safe = address.tls || known.iter().any(|way| !way.address.tls);
        (safe && known.len() < MAX_ADDRESSES && known.iter().all(|way| way.address != address)).then(|| {
            let way = Way { address, kernel: kernel.cloned(), trust: known[0].trust.clone() };
            known.push(way.clone());
            way
        })
    }
}

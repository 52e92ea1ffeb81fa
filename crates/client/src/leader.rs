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
/// Addresses learned from redirects are added up to this many in all.
const MAX_ADDRESSES: usize = 16;

pub(crate) struct Leader {
    addresses: Mutex<Vec<Address>>,
    trust: Option<Trust>,
    current: watch::Sender<Option<Connection>>,
    standbys: Mutex<JoinSet<()>>,
    last_failure: tokio::sync::Mutex<Option<(Instant, Error)>>,
}

impl Leader {
    pub fn new(addresses: Vec<Address>, trust: Option<Trust>) -> Arc<Self> {
        Arc::new(Self {
            addresses: addresses.into(),
            trust,
            current: watch::Sender::new(None),
            standbys: Mutex::default(),
            last_failure: None.into(),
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
        let mut last_failure = self.last_failure.lock().await;
        if let Some(connection) = self.current() {
            return Ok(connection);
        }
        if let Some((_, error)) = last_failure.as_ref().filter(|(ended, _)| asked < *ended + SEARCH_GAP) {
            return Err(error.clone());
        }
        let found = tokio::select! {
            found = self.search() => found,
            connection = self.found() => return Ok(connection),
        };
        *last_failure = found.as_ref().err().map(|error| (Instant::now(), error.clone()));
        found.map(|connection| self.adopt(connection))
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
        // A relay makes way for a direct stream in the same term.
        let after = connection.term().unwrap_or(0).saturating_sub(connection.is_relayed().into());
        for address in
            self.addresses.lock().expect("not poisoned").iter().filter(|it| *it != connection.address())
        {
            let (leader, trust) = (Arc::downgrade(self), self.trust.clone());
            standbys.spawn(Self::stand_by(leader.clone(), address.clone(), trust.clone(), after));
            standbys.spawn(Self::go_round(leader, address.clone(), trust, connection.doubts()));
        }
        connection
    }

    /// Runs until another connection is adopted, or the client is dropped.
    async fn stand_by(leader: Weak<Self>, address: Address, trust: Option<Trust>, after: u64) {
        loop {
            let began = Instant::now();
            let opening = Connection::open_as(&address, trust.as_ref(), Ask::After(after));
            if let Ok(Ok(connection)) = timeout(STANDBY + CONNECT_TIMEOUT, opening).await
                && let Some(leader) = leader.upgrade()
            {
                leader.adopt(connection);
            }
            sleep(STANDBY_GAP.saturating_sub(began.elapsed())).await;
        }
    }

    /// Asks this copy for a relay whenever the connection in use is doubted. It runs as long as `stand_by`.
    async fn go_round(
        leader: Weak<Self>,
        address: Address,
        trust: Option<Trust>,
        mut doubts: watch::Receiver<bool>,
    ) {
        while doubts.wait_for(|&is_doubted| is_doubted).await.is_ok() {
            let opening = Connection::open_as(&address, trust.as_ref(), Ask::Relayed);
            let opened = timeout(CONNECT_TIMEOUT, opening).await;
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
        let start = |dials: &mut JoinSet<_>, address: Address, delay: Duration, ask: Ask| {
            let trust = self.trust.clone();
            dials.spawn(async move {
                if !delay.is_zero() {
                    sleep(delay).await;
                }
                let opened = Connection::open_as(&address, trust.as_ref(), ask).await;
                (address, opened)
            });
        };
        let mut unheard = self.addresses.lock().expect("not poisoned").clone();
        unheard.iter().for_each(|address| start(&mut dials, address.clone(), Duration::ZERO, Ask::Now));

        let began = Instant::now();
        let (deadline, has_copies) = (began + CONNECT_TIMEOUT, unheard.len() > 1);
        let mut failure = Error::refused(Code::Unavailable, "no copy of the kernel answered in time");
        let mut has_hope = false;
        let (mut redirected_at, mut asked_to_relay) = (None::<Instant>, Vec::new());
        while !unheard.is_empty()
            || (has_copies && failure.retry && began.elapsed() < ELECTION_PATIENCE)
            || redirected_at.is_some_and(|at| asked_to_relay.is_empty() && at.elapsed() < 2 * DOUBTED_AFTER)
        {
            let Ok(Some(Ok((address, opened)))) = timeout_at(deadline, dials.join_next()).await else {
                break;
            };
            let error = match opened {
                Ok(connection) => return Ok(connection),
                Err(error) => error,
            };
            unheard.retain(|other| *other != address);
            let leader = self.learn(&error);
            let is_cut_off = error.code == Code::NotLeader
                && redirected_at.get_or_insert_with(Instant::now).elapsed() >= DOUBTED_AFTER;
            if is_cut_off && !asked_to_relay.contains(&address) {
                asked_to_relay.push(address.clone());
                unheard.push(address.clone());
            }
            // A bad certificate is final only if every copy has one.
            has_hope |= error.retry;
            if error.retry || (!has_hope && unheard.is_empty()) {
                failure = error;
            }
            if let Some(leader) = leader {
                unheard.push(leader.clone());
                start(&mut dials, leader, Duration::ZERO, Ask::Now);
            }
            start(&mut dials, address, PROBE_GAP, if is_cut_off { Ask::Relayed } else { Ask::Now });
        }
        Err(failure)
    }

    /// The address that a redirect names, if it is new. A client that uses TLS never follows one to plain HTTP.
    fn learn(&self, redirect: &Error) -> Option<Address> {
        let leader: Address = redirect.leader.as_ref()?.parse().ok()?;
        let mut known = self.addresses.lock().expect("not poisoned");
        let safe = leader.tls || known.iter().any(|address| !address.tls);
        (safe && known.len() < MAX_ADDRESSES && !known.contains(&leader)).then(|| {
            known.push(leader.clone());
            leader
        })
    }
}

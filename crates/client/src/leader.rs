//! Keeps one connection, to whichever copy of a kernel is serving.
//!
//! However many requests are waiting, one search runs at a time and they all share its result.

use std::{
    sync::{Arc, Mutex, Weak},
    time::Duration,
};

use tokio::{
    task::JoinSet,
    time::{Instant, sleep, timeout_at},
};
use vatkeep_api::{Code, Error};

use crate::{Address, Connection, Trust, connection::Health};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a failed search stands for later requests.
const SEARCH_GAP: Duration = Duration::from_millis(20);
const PROBE_GAP: Duration = Duration::from_millis(25);
/// Copies that all say no are asked again for this long. Requests then go as soon as one is elected, and in order,
/// rather than each after its own back-off.
const ELECTION_PATIENCE: Duration = Duration::from_secs(1);
/// Addresses learned from redirects are added up to this many in all.
const MAX_ADDRESSES: usize = 16;

pub(crate) struct Leader {
    addresses: Mutex<Vec<Address>>,
    trust: Option<Trust>,
    current: Mutex<Option<Connection>>,
    last_failure: tokio::sync::Mutex<Option<(Instant, Error)>>,
}

impl Leader {
    pub fn new(addresses: Vec<Address>, trust: Option<Trust>) -> Arc<Self> {
        Arc::new(Self { addresses: addresses.into(), trust, current: None.into(), last_failure: None.into() })
    }

    fn current(&self) -> Option<Connection> {
        self.current.lock().expect("not poisoned").clone().filter(|connection| !connection.is_closed())
    }

    pub async fn connection(self: &Arc<Self>) -> Result<Connection, Error> {
        match self.current() {
            Some(connection) => Ok(connection),
            // Boxed, or every call's future would have room for a TLS handshake.
            None => Box::pin(self.reconnect()).await,
        }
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
        let found = self.search(None).await;
        *last_failure = found.as_ref().err().map(|error| (Instant::now(), error.clone()));
        found.inspect(|connection| self.adopt(connection.clone()))
    }

    fn adopt(self: &Arc<Self>, connection: Connection) {
        tokio::spawn(Self::leave_if_deposed(
            Arc::downgrade(self),
            connection.health(),
            connection.address().clone(),
        ));
        let old = self.current.lock().expect("not poisoned").replace(connection);
        if let Some(old) = old {
            old.close("another copy has taken over");
        }
    }

    /// Asks every copy at once, since a dead machine may not answer at all.
    async fn search(&self, except: Option<&Address>) -> Result<Connection, Error> {
        let mut dials = JoinSet::new();
        let start = |dials: &mut JoinSet<_>, address: Address, delay: Duration| {
            let trust = self.trust.clone();
            dials.spawn(async move {
                if !delay.is_zero() {
                    sleep(delay).await;
                }
                let opened = Connection::open(&address, trust.as_ref()).await;
                (address, opened)
            });
        };
        let mut unheard = self.addresses.lock().expect("not poisoned").clone();
        unheard.retain(|address| Some(address) != except);
        unheard.iter().for_each(|address| start(&mut dials, address.clone(), Duration::ZERO));

        let began = Instant::now();
        let (deadline, has_copies) = (began + CONNECT_TIMEOUT, unheard.len() > 1);
        let mut failure = Error::refused(Code::Unavailable, "no copy of the kernel answered in time");
        while !unheard.is_empty() || (has_copies && failure.retry && began.elapsed() < ELECTION_PATIENCE) {
            let Ok(Some(Ok((address, opened)))) = timeout_at(deadline, dials.join_next()).await else {
                break;
            };
            failure = match opened {
                Ok(connection) => return Ok(connection),
                Err(error) => error,
            };
            unheard.retain(|other| *other != address);
            if let Some(leader) = self.learn(&failure) {
                unheard.push(leader.clone());
                start(&mut dials, leader, Duration::ZERO);
            }
            start(&mut dials, address, PROBE_GAP);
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

    /// A paused or cut-off leader closes nothing. Silence alone is no reason to leave, since the kernel may only be
    /// slow and resending would slow it more; another copy that serves is.
    async fn leave_if_deposed(
        leader: Weak<Self>,
        mut health: tokio::sync::watch::Receiver<Health>,
        at: Address,
    ) {
        while health
            .wait_for(|&health| health != Health::Answering)
            .await
            .is_ok_and(|health| *health == Health::Silent)
        {
            let Some(leader) = leader.upgrade() else { return };
            if let Ok(connection) = leader.search(Some(&at)).await {
                if *health.borrow() != Health::Closed {
                    leader.adopt(connection);
                }
                return;
            }
            drop(leader);
            sleep(PROBE_GAP).await;
        }
    }
}

//! The ledgers that an escrow has connected. It sends a reserve to no other.
//!
//! A mandate's reference is needed only to connect. From then on the two know each other by address.

use vatkeep_sdk::{granted, prelude::*};

use super::{
    Escrow, Teller,
    courier::{Courier, Task},
    links::{Flow, Link},
};
use crate::{
    Drift, Mandate, MandateCalls, check_name,
    ledger::{Door, DoorCalls, Welcome},
    wire,
};

const MOST_AT_ONCE: usize = 1000;

#[record(compact)]
pub(super) struct Connected {
    pub mandate: Ref<Mandate>,
    pub currency: Option<String>,
    /// What `connect` returns, if it is a live teller. Until one is asked for, the witness stands here.
    teller: Ref<Teller>,
    /// The history in which it was connected, or zero once that has ended.
    pub incarnation: u64,
    /// Only version 0.5 read it, and it is kept for its place.
    #[serde(default)]
    counts_legs: bool,
}

/// The tries of one history. Its numbers are far from any that a lost one used.
#[record(packed)]
#[derive(Default)]
pub(super) struct Epoch {
    pub history: u64,
    pub after: u64,
}

#[record]
#[derive(Clone, PartialEq, Eq, Debug)]
pub struct Connection {
    pub ledger: String,
    pub currency: Option<String>,
}

/// A ledger that `connect_all` could not connect.
#[record]
#[derive(Clone, PartialEq, Eq, Debug)]
pub struct Unconnected {
    pub ledger: String,
    pub error: String,
}

/// A ledger's address, and its answer there.
type Met = Result<(String, Welcome), String>;

async fn wait<T: vatkeep_sdk::Data>(answers: &[Promise<T>], patience: Option<Duration>) {
    match patience {
        Some(patience) => _ = timeout(patience, join_all(answers)).await,
        None => _ = join_all(answers).await,
    }
}

fn heard<T: vatkeep_sdk::Data>(answer: Promise<T>) -> Result<T, String> {
    answer.settled().ok_or("the ledger has not answered")?.map_err(|error| match error.code() {
        Some(Code::NoSuchMethod | Code::BadArguments) => {
            format!("that is no mandate, or its ledger is older than 0.6 and must be upgraded first: {error}")
        }
        _ => format!("the ledger did not accept this escrow: {error}"),
    })
}

/// Asks each mandate for its ledger's address, and shows it there. With `patience`, a silent one does not hold up the rest.
async fn join_ledgers(
    this: Ref<Escrow>,
    ledgers: &[(String, Ref<Mandate>)],
    patience: Option<Duration>,
) -> Vec<Met> {
    let addresses: Vec<_> = this.read(|_| ledgers.iter().map(|(_, mandate)| mandate.address()).collect());
    wait(&addresses, patience).await;
    let joins: Vec<Result<(String, Promise<Welcome>), String>> = this.read(|escrow| {
        let join = |((name, mandate), address): (&(String, _), &Promise<String>)| {
            let address = heard(*address)?;
            if address.len() > vatkeep_sdk::abi::MAX_GRANT_BYTES {
                return Err("that is no mandate".to_owned());
            }
            let welcome = granted::<Door>(&address, wire::GRANT).join(mandate, name, &escrow.name);
            Ok((address, welcome))
        };
        ledgers.iter().zip(&addresses).map(join).collect()
    });
    wait(&Vec::from_iter(joins.iter().flatten().map(|(_, welcome)| *welcome)), patience).await;
    this.read(|_| {
        joins.iter().cloned().map(|join| join.and_then(|(address, it)| Ok((address, heard(it)?)))).collect()
    })
}

/// Keeps those that accept, and returns the rest.
pub(super) async fn connect(
    this: Ref<Escrow>,
    ledgers: &[(String, Ref<Mandate>)],
    patience: Option<Duration>,
) -> Result<Vec<Unconnected>> {
    ensure!(ledgers.len() <= MOST_AT_ONCE, "connect at most {MOST_AT_ONCE} ledgers in one call");
    this.read(|_| -> Result<()> {
        ledgers.iter().try_for_each(|(name, mandate)| {
            ensure!(!mandate.cast::<Teller>().is_own(), "that is a teller; give the mandate of `{name}`");
            check_name(name, "a ledger's")
        })
    })?;
    let history = incarnation();
    let met = join_ledgers(this, ledgers, patience).await;
    ensure!(incarnation() == history, "the escrow was restored meanwhile; `connect` again");
    Ok(this.update(|escrow| {
        let mut failures = Vec::new();
        for ((name, mandate), met) in ledgers.iter().zip(&met) {
            if let Err(error) = met.clone().and_then(|met| escrow.add_ledger(this, name, *mandate, met)) {
                failures.push(Unconnected { ledger: name.clone(), error });
            }
        }
        failures
    }))
}

/// Joins a ledger that a version before 0.6 connected, for the settlements that wait for that.
pub(super) async fn meet(this: Ref<Escrow>, ledger: &str) {
    let met = match this.read(|escrow| escrow.ledgers.get(ledger).map(|it| it.mandate)) {
        Some(mandate) => join_ledgers(this, &[(ledger.to_owned(), mandate)], None).await.remove(0),
        None => Err("it has been disconnected".to_owned()),
    };
    this.update(|escrow| match (escrow.link(ledger), &met) {
        (link @ Link { flow: Flow::Meeting, .. }, Ok((address, _))) => {
            escrow
                .keep_link(ledger, &Link { address: address.clone(), is_remote: is_remote(address), ..link });
            escrow.resume(this, ledger);
        }
        (link @ Link { flow: Flow::Meeting, .. }, Err(error)) => {
            warn!("the ledger `{ledger}` takes no settlement: {error}");
            escrow.keep_link(ledger, &Link { flow: Flow::Unmet, ..link });
            Courier::spawn(this, Task::Drain(ledger.to_owned()));
        }
        _ => {}
    });
}

fn is_remote(address: &str) -> bool {
    address.split('/').next() != vatkeep_sdk::address().split('/').next()
}

impl Escrow {
    pub(super) fn begin_epoch(&mut self) {
        if self.epoch.history != incarnation() {
            if vatkeep_sdk::kernel_may_have_lost_state() {
                self.counts.admitted = ((self.counts.admitted >> 48) + 1) << 48 | random() >> 17;
            }
            self.epoch = Epoch { history: incarnation(), after: self.counts.admitted };
        }
    }

    /// The link for a new try.
    pub(super) fn connected_link(&mut self, this: Ref<Self>, ledger: &str) -> Result<Link> {
        if let Some(link) =
            self.find_link(ledger).filter(|link| link.is_connected && link.flow != Flow::Unmet)
        {
            return Ok(link);
        }
        let Connected { currency, incarnation: met_in, .. } = self.connected(ledger)?;
        let link = Link {
            address: String::new(),
            is_remote: false,
            currency,
            is_connected: true,
            flow: Flow::Meeting,
            met_in,
        };
        self.keep_link(ledger, &link);
        Courier::spawn(this, Task::Meet(ledger.to_owned()));
        Ok(link)
    }

    fn add_ledger(
        &mut self,
        this: Ref<Self>,
        name: &str,
        mandate: Ref<Mandate>,
        (address, Welcome { currency, predates_keys }): (String, Welcome),
    ) -> Result<(), String> {
        let earlier = self.find_link(name);
        if let Some(other) = earlier.as_ref().filter(|it| !it.address.is_empty() && it.address != address) {
            return Err(format!("the name `{name}` belongs to the ledger at {}", other.address));
        }
        self.begin_epoch();
        self.has_old_ledger |= predates_keys;
        let (known, mandate) = (self.ledgers.get(name), mandate.object().unwrap_or(mandate));
        if let Some(known) = &known {
            self.unindex(name, known.mandate);
        }
        self.index(name, mandate);
        self.names.insert(&mandate.fingerprint(), &name.to_owned());
        let (teller, met_in) = (known.map_or(self.witness.cast(), |known| known.teller), incarnation());
        let connected =
            Connected { mandate, currency: currency.clone(), teller, incarnation: met_in, counts_legs: true };
        self.ledgers.insert(name, &connected);
        let is_remote = is_remote(&address);
        self.keep_link(
            name,
            &Link { address, is_remote, currency, is_connected: true, flow: Flow::Open, met_in },
        );
        if earlier.is_some() {
            self.resume(this, name);
        }
        Ok(())
    }

    pub(super) fn remove_ledger(&mut self, name: &str) {
        if let Some(Connected { mandate, .. }) = self.ledgers.remove(name) {
            self.unindex(name, mandate);
        }
        if let Some(link) = self.find_link(name) {
            self.keep_link(name, &Link { is_connected: false, ..link });
        }
    }

    fn index(&mut self, name: &str, mandate: Ref<Mandate>) {
        let Some(mandate) = mandate.object() else { return };
        let mut names = self.connected_as.get(&mandate).unwrap_or_default();
        names.push(name.to_owned());
        names.sort_unstable();
        self.connected_as.insert(&mandate, &names);
    }

    fn unindex(&mut self, name: &str, mandate: Ref<Mandate>) {
        let Some(mandate) = mandate.object() else { return };
        let mut names = self.connected_as.remove(&mandate).unwrap_or_default();
        names.retain(|other| other != name);
        if !names.is_empty() {
            self.connected_as.insert(&mandate, &names);
        }
    }

    /// Code before version 0.6 kept no index.
    pub(super) fn index_once(&mut self) {
        if self.connected_as.iter().next().is_none() {
            let ledgers: Vec<_> = self.ledgers.iter().collect();
            ledgers.iter().for_each(|(name, connected)| self.index(name, connected.mandate));
        }
    }

    /// The one that may do all that the ledger's mandate allows.
    pub(super) fn full_teller(&mut self, this: Ref<Self>, name: &str) -> Result<Ref<Teller>> {
        let mut connected = self.connected(name)?;
        if !connected.teller.is_own() {
            connected.teller = Teller::create(this, name.to_owned(), None);
            self.ledgers.insert(name, &connected);
        }
        Ok(connected.teller)
    }

    pub(super) fn connection_drift(&self, name: &str, mandate: Option<Ref<Mandate>>) -> Option<Drift> {
        let Some(connected) = self.ledgers.get(name) else {
            return Some(Drift::Changed(format!("the ledger `{name}` has been disconnected")));
        };
        if mandate.is_some_and(|mandate| mandate != connected.mandate) {
            return Some(Drift::Changed(format!("the ledger `{name}` is connected with another mandate")));
        }
        let has_lapsed = connected.incarnation != incarnation();
        has_lapsed.then(|| Drift::Lapsed(format!("the ledger `{name}` has not been connected again")))
    }

    /// The ledger whose `connect` returned this teller, which may have been revoked since.
    pub(super) fn connected_for(&self, this: Ref<Self>, teller: Ref<Teller>) -> Option<String> {
        let name = Self::name_of(this, teller).or_else(|| self.names.get(&teller.fingerprint()))?;
        (self.ledgers.get(&name)?.teller == teller).then_some(name)
    }

    pub(super) fn connected(&self, name: &str) -> Result<Connected> {
        self.ledgers.get(name).ok_or_else(|| format!("no ledger `{name}` is connected").into())
    }
}

//! The ledgers that an escrow has connected. It sends a reserve to no other.
//!
//! A mandate's reference is needed only to connect. From then on the two know each other by address.
//!
//! A ledger goes by the last mandate that it was shown under a name, whatever became of that `connect`. So only the latest may
//! succeed, and if it fails, the name's tellers must not lead to its mandate.

use vatkeep_sdk::{granted, prelude::*};

use super::{
    Act, Escrow, Teller,
    courier::{Courier, Task},
    links::{Flow, Link},
};
use crate::{
    Drift, Mandate, MandateCalls, check_name,
    ledger::{Door, DoorCalls, Welcome},
    party::{Party, Role, Tie, check_address, recorded},
    wire,
};

const MOST_AT_ONCE: usize = 1000;
/// Only the first of a mandate's names is looked up. The others are found again once they are needed.
const INDEXED_NAMES: usize = 64;
const NO_ROOM: &str = "the way to the ledger has no room; repeat it later";
/// With their pauses, these take about half a minute.
const MOST_RETRIES: u32 = 14;
const DISCONNECTED: &str = "it has been disconnected";
const RESTORED: &str = "the escrow was restored; `connect` again once it has heard from its directory";

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Asker {
    Operator,
    /// It never replaces a mandate.
    Payee,
    /// For a ledger that a version before 0.6 connected, unless that has been changed meanwhile.
    Upgrade,
}

#[record(compact)]
pub(super) struct Shown {
    /// Its fingerprint.
    mandate: u64,
    /// The operator's call has yet to end.
    is_awaited: bool,
}

fn fingerprint(mandate: Ref<Mandate>) -> u64 {
    mandate.object().unwrap_or(mandate).fingerprint()
}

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
        _ if error.is_backpressure() => NO_ROOM.to_owned(),
        _ => format!("the ledger did not accept this escrow: {error}"),
    })
}

/// Asks each mandate for its ledger's address, and shows it there. With `patience`, a silent one does not hold up the rest.
async fn join_ledgers(
    this: Ref<Escrow>,
    ledgers: &[(String, Ref<Mandate>)],
    patience: Option<Duration>,
    asker: Asker,
) -> Vec<Met> {
    let addresses: Vec<_> = this.read(|_| ledgers.iter().map(|(_, mandate)| mandate.address()).collect());
    wait(&addresses, patience).await;
    let joins: Vec<Result<(String, Promise<Welcome>), String>> = this.update(|escrow| {
        let identity = escrow.party().read(Party::identity);
        let join = |((name, mandate), address): (&(String, _), &Promise<String>)| {
            let address = heard(*address)?;
            check_address(&address).map_err(|_| "that is no mandate")?;
            let has_met = escrow.check_address(name, &address)?;
            if !has_met {
                escrow.check_former_name(name, fingerprint(*mandate))?;
            }
            escrow.note_shown(name, *mandate, asker)?;
            let welcome =
                granted::<Door>(&address, wire::GRANT).join(mandate, name, &escrow.name, identity, has_met);
            Ok((address, welcome))
        };
        ledgers.iter().zip(&addresses).map(join).collect()
    });
    wait(&Vec::from_iter(joins.iter().flatten().map(|(_, welcome)| *welcome)), patience).await;
    let met: Vec<Met> = this.read(|_| {
        joins
            .iter()
            .cloned()
            .map(|join| join.and_then(|(address, it)| Ok((address, heard(it)?.checked()?))))
            .collect()
    });
    wait(
        &Vec::from_iter(met.iter().flatten().filter_map(|(_, welcome)| welcome.receipt)),
        patience.map(|it| it + crate::PATIENCE),
    )
    .await;
    let check = |met: Met| match met.as_ref().ok().and_then(|(_, welcome)| welcome.receipt?.settled()?.err())
    {
        Some(error) => Err(format!("the ledger's directory has not recorded this escrow: {error}")),
        None => met,
    };
    this.read(|_| met.iter().cloned().map(check).collect())
}

/// Keeps those that accept, and returns the rest. Each takes tries once the directories of both sides know of it.
pub(super) async fn connect(
    this: Ref<Escrow>,
    ledgers: &[(String, Ref<Mandate>)],
    patience: Option<Duration>,
    asker: Asker,
) -> Result<Vec<Unconnected>> {
    ensure!(ledgers.len() <= MOST_AT_ONCE, "connect at most {MOST_AT_ONCE} ledgers in one call");
    this.read(|escrow| -> Result<()> {
        ensure!(escrow.party().read(Party::has_log), "{RESTORED}");
        ledgers.iter().try_for_each(|(name, mandate)| {
            ensure!(!mandate.cast::<Teller>().is_own(), "that is a teller; give the mandate of `{name}`");
            check_name(name, "a ledger's")
        })
    })?;
    let history = incarnation();
    let mut met = join_ledgers(this, ledgers, patience, asker).await;
    // Many escrows that connect at once fill their kernel's outbox.
    for failures in 0..patience.map_or(0, |_| MOST_RETRIES) {
        let refused =
            Vec::from_iter((0..met.len()).filter(|&it| met[it].as_ref().is_err_and(|it| it == NO_ROOM)));
        if refused.is_empty() {
            break;
        }
        crate::party::pause(failures).await;
        let again = join_ledgers(
            this,
            &Vec::from_iter(refused.iter().map(|&it| ledgers[it].clone())),
            patience,
            asker,
        )
        .await;
        refused.into_iter().zip(again).for_each(|(place, again)| met[place] = again);
    }
    ensure!(incarnation() == history, "{RESTORED}");
    let (added, failures, words) = this.update(|escrow| {
        let (mut added, mut acts, mut failures, mut words) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        for ((name, mandate), met) in ledgers.iter().zip(&met) {
            let is_latest = escrow.end_showing(name, *mandate);
            match met.clone().and_then(|met| escrow.check_address(name, &met.0).map(|_| met)) {
                Ok((address, welcome)) if is_latest => {
                    let tie = (address, name.clone());
                    escrow.add_ledger(&tie, *mandate, &welcome);
                    added.push(name.clone());
if welcome.has_late_currency { words.push(escrow.link(name).door().knows_currency(name, escrow.counts.admitted)); }
                    acts.push((tie, welcome.currency, welcome.predates_keys));
                }
                met => {
let mut error = met.err().unwrap_or("it has been disconnected, or connected anew, meanwhile".into());
if is_latest && escrow.ledgers.get(name).is_some_and(|it| fingerprint(it.mandate) != fingerprint(*mandate)) && asker == Asker::Operator {
escrow.end_connection(name);
error += "; the ledger may have the new mandate, so it is disconnected until this is repeated";
}
failures.push(Unconnected { ledger: name.clone(), error });
}
            }
        }
        if !acts.is_empty() {
            escrow.log(&Act::Connect(escrow.name.clone(), acts));
        }
        (added, failures, words)
    });
    if !added.is_empty() {
        open_links(this, &added).await?;
    }
    if !words.is_empty() {
        wait(&words, patience).await;
        words.into_iter().try_for_each(heard)?;
    }
    Ok(failures)
}

pub(super) async fn open_links(this: Ref<Escrow>, names: &[String]) -> Result<()> {
    let history = incarnation();
    recorded(this)
        .await
        .map_err(|_| "the escrow's directory has not recorded this, so it takes no settlement; repeat it")?;
    ensure!(incarnation() == history, "{RESTORED}");
    this.update(|escrow| names.iter().for_each(|name| escrow.open_link(this, name)));
    Ok(())
}

/// Joins a ledger that a version before 0.6 connected, for the settlements that wait for that.
pub(super) async fn meet(this: Ref<Escrow>, ledger: &str) {
    let error = match this.read(|escrow| escrow.ledgers.get(ledger).map(|it| it.mandate)) {
        Some(mandate) => match connect(this, &[(ledger.to_owned(), mandate)], None, Asker::Upgrade).await {
            Ok(mut failures) => failures.pop().map(|failure| failure.error),
            Err(error) => Some(error.to_string()),
        },
        None => Some(DISCONNECTED.to_owned()),
    };
    this.update(|escrow| {
        if let (link @ Link { flow: Flow::Meeting, .. }, Some(error)) = (escrow.link(ledger), &error) {
            warn!("the ledger `{ledger}` takes no settlement: {error}");
            escrow.keep_link(ledger, &Link { flow: Flow::Unmet, ..link });
            Courier::spawn(this, Task::Drain(ledger.to_owned()));
        }
    });
}

impl Escrow {
    fn note_shown(&mut self, name: &str, mandate: Ref<Mandate>, asker: Asker) -> Result<(), String> {
        let is_awaited =
            self.shown.get(name).is_some_and(|it| it.is_awaited && it.mandate != fingerprint(mandate));
        let is_overtaken = match asker {
            Asker::Operator => false,
            Asker::Payee => is_awaited || self.can_pay(name, None) != Ok(false),
            Asker::Upgrade => is_awaited || self.ledgers.get(name).is_none_or(|it| it.mandate != mandate),
        };
        if is_overtaken {
            return Err("the escrow's operator is changing its connection".into());
        }
        self.shown
            .insert(name, &Shown { mandate: fingerprint(mandate), is_awaited: asker == Asker::Operator });
        Ok(())
    }

    /// Returns whether no other mandate has been shown since, and the name has not been disconnected.
    fn end_showing(&mut self, name: &str, mandate: Ref<Mandate>) -> bool {
        let latest = self.shown.get(name).filter(|it| it.mandate == fingerprint(mandate));
        latest.map(|it| self.shown.insert(name, &Shown { is_awaited: false, ..it })).is_some()
    }

    /// The link for a new try.
    pub(super) fn connected_link(&mut self, this: Ref<Self>, ledger: &str) -> Result<Link> {
        self.check_member_of(ledger)?;
        let link = match self.find_link(ledger) {
            Some(link) if link.is_connected && link.flow != Flow::Unmet || link.standing.is_stranger => {
                return Ok(link);
            }
            known => known.unwrap_or(Link::closed("", self.connected(ledger)?.currency)),
        };
        let link = Link { is_connected: true, flow: Flow::Meeting, met_in: incarnation(), ..link };
        self.keep_link(ledger, &link);
        Courier::spawn(this, Task::Meet(ledger.to_owned()));
        Ok(link)
    }

    /// After an upgrade, so that a ledger can recover though it has had no settlement since.
    pub(super) fn meet_all(&mut self, this: Ref<Self>) {
        let names =
            self.ledgers.iter().map(|(name, _)| name).take(if self.is_open() { MOST_AT_ONCE } else { 0 });
        Vec::from_iter(names).iter().for_each(|name| _ = self.connected_link(this, name));
    }

    /// A name keeps its address for ever, since tries and books go by it. Returns whether it has this one already.
    fn check_address(&self, name: &str, address: &str) -> Result<bool, String> {
        match self.find_link(name).map(|link| link.address).filter(|it| !it.is_empty()) {
            Some(other) if other != address => {
                Err(format!("the name `{name}` belongs to the ledger at {other}"))
            }
            known => Ok(known.is_some()),
        }
    }

    /// Does what of a `connect` the log has, and returns the link. A new one is closed.
    fn note_connection(&mut self, (address, name): &Tie, currency: Option<&String>, is_old: bool) -> Link {
        self.has_old_ledger |= is_old;
        self.barred.remove(name);
        let known = self.ledgers.get(name).unwrap_or(Connected {
            mandate: self.witness.cast(),
            currency: None,
            teller: self.witness.cast(),
            incarnation: 0,
            counts_legs: true,
        });
        self.ledgers.insert(name, &Connected { currency: currency.cloned(), ..known });
        let mut link = Link { is_connected: true, ..Link::closed(address, currency.cloned()) };
        if let Some(Link { flow, met_in, standing, .. }) = self.find_link(name) {
            (link.flow, link.standing) = (flow, standing);
            link.met_in = if matches!(flow, Flow::Meeting | Flow::Unmet) { link.met_in } else { met_in };
        }
        if std::mem::take(&mut link.standing.is_stranger) {
            self.party().update(|party| {
                party.wait(&link.tie(name), "it is being connected", false);
                party.end_wait(&(name.clone(), name.clone()));
            });
        }
        if std::mem::take(&mut link.standing.is_gone) {
            self.returned.insert(name, &());
            self.confirmed_before.remove(name);
        }
        link
    }

    pub(super) fn reconnect(&mut self, tie: &Tie, currency: Option<&String>, is_old: bool) {
        let is_new = self.check_address(&tie.1, &tie.0) == Ok(false);
        let mut link = self.note_connection(tie, currency, is_old);
        link.standing.gap = link.standing.gap.or(is_new.then_some(0));
        self.keep_link(&tie.1, &link);
    }

    fn add_ledger(&mut self, tie @ (address, name): &Tie, mandate: Ref<Mandate>, welcome: &Welcome) {
        let is_forgotten = welcome.has_tries && self.check_address(name, address) == Ok(false);
        let mut link = self.note_connection(tie, welcome.currency.as_ref(), welcome.predates_keys);
        link.standing.gap = link.standing.gap.or(is_forgotten.then_some(0));
        self.keep_link(name, &link);
        let (known, mandate) =
            (self.ledgers.get(name).expect("it has been noted"), mandate.object().unwrap_or(mandate));
        self.unindex(name, known.mandate);
        self.index(name, mandate);
        self.names.insert(&mandate.fingerprint(), name);
        self.ledgers.insert(name, &Connected { mandate, incarnation: incarnation(), ..known });
    }

    /// Leaves the connection as a restore would give it back.
    pub(super) fn drop_reference(&mut self, name: &str, mandate: Ref<Mandate>) {
        let Some(known) = self.ledgers.get(name).filter(|it| it.mandate == mandate) else { return };
        self.unindex(name, known.mandate);
        self.ledgers.insert(name, &Connected { mandate: self.witness.cast(), ..known });
    }

    fn open_link(&mut self, this: Ref<Self>, name: &str) {
        match self.link(name) {
            link if link.standing.gap.is_some() || link.standing.has_session() => {
                self.await_report(name, link)
            }
            Link { flow: Flow::Failing | Flow::Meeting | Flow::Unmet, .. } => self.resume(this, name),
            _ => {}
        }
        if self.link(name).is_remote {
            self.review_witnesses();
        }
    }

    pub(super) fn end_connection(&mut self, name: &str) {
        if !self.barred.contains(name) || !self.party().read(Party::has_log) {
            self.remove_ledger(name);
            self.log(&Act::Disconnect(name.to_owned()));
        }
    }

    pub(super) fn remove_ledger(&mut self, name: &str) {
        self.barred.insert(name, &());
        self.shown.remove(name);
        if let Some(Connected { mandate, .. }) = self.ledgers.remove(name) {
            self.unindex(name, mandate);
        }
        if let Some(link) = self.find_link(name) {
            self.keep_link(name, &Link { is_connected: false, ..link });
        }
        self.review_refunds(name);
    }

    fn index(&mut self, name: &str, mandate: Ref<Mandate>) {
        let Some(mandate) = mandate.object() else { return };
        let mut names = self.connected_as.get(&mandate).unwrap_or_default();
        names.push(name.to_owned());
        names.sort_unstable();
        names.truncate(INDEXED_NAMES);
        self.connected_as.insert(&mandate, &names);
    }

    fn unindex(&mut self, name: &str, mandate: Ref<Mandate>) {
        let Some(mandate) = mandate.object() else { return };
        let mut names = self.connected_as.remove(&mandate).unwrap_or_default();
        if names.len() == INDEXED_NAMES && names.iter().any(|it| it == name) {
            let next = self.ledgers.iter_after(names.last()).find(|(_, it)| it.mandate == mandate);
            names.extend(next.map(|(name, _)| name));
        }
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
        if !self.is_live(connected.teller) {
            connected.teller = self.make_teller(this, name.to_owned(), None);
            self.ledgers.insert(name, &connected);
        }
        Ok(connected.teller)
    }

    pub(super) fn connection_drift(&self, name: &str, mandate: Option<Ref<Mandate>>) -> Option<Drift> {
        let Some(connected) = self.ledgers.get(name) else {
            return Some(Drift::Changed(format!("the ledger `{name}` has been disconnected")));
        };
        let other = format!("the ledger `{name}` is connected with another mandate");
        // The log gives a connection back without its reference.
        let drift = if connected.mandate == self.witness.cast() { Drift::Lapsed } else { Drift::Changed };
        mandate.is_some_and(|mandate| mandate != connected.mandate).then(|| drift(other))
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

//! The ledgers that an escrow has connected. It sends a reserve to no other.
//!
//! A mandate's reference is needed only to connect. From then on the two know each other by address.

mod joining;

pub(super) use joining::{connect, meet, open_links};
use vatkeep_sdk::{Entries, prelude::*};

use super::{
    Act, Escrow, Teller,
    courier::{Courier, Task},
    links::{Flow, Link},
};
use crate::{
    Drift, Mandate, MandateCalls,
    ledger::Welcome,
    party::{Party, Rank, Role, Tie, id_of},
};

const MOST_AT_ONCE: usize = 1000;
/// Only the first of a mandate's names is looked up. The others are found again once they are needed.
const INDEXED_NAMES: usize = 64;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Asker {
    Operator,
    /// It never replaces a mandate.
    Payee,
    /// For a ledger that a version before 0.6 connected, unless that has been changed meanwhile.
    Upgrade,
    /// A hub has a member's ledger connected, or connected again.
    Member,
}

#[record(compact)]
pub(super) struct Shown {
    /// Its fingerprint.
    mandate: u64,
    /// The operator's call has yet to end.
    is_awaited: bool,
}

/// What a ledger has been asked, in order to connect it.
#[record(compact)]
#[derive(Clone, Copy)]
struct Asked {
    address: Promise<String>,
    /// With the name's mark at that time.
    join: Option<(u64, Promise<Welcome>)>,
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

/// The ledgers that are connected, and the names that they go by.
#[section]
#[derive(Default)]
pub(super) struct Connections {
    ledgers: Map<String, Connected>,
    /// The ledger that each known number stands for.
    names: Map<u64, String>,
    /// The names under which each mandate is connected, in order.
    #[map(name = "connected_as")]
    connected_as: Map<Ref<Mandate>, Vec<String>>,
    /// The latest `join` under each name, unless that has been disconnected since.
    #[map(name = "shown")]
    shown: Map<String, Shown>,
    /// The names that have been disconnected, whether or not they were connected.
    #[map(name = "barred")]
    barred: Map<String, ()>,
    /// What a `connect` has stopped waiting for, with its history and its mandate's fingerprint.
    #[map(name = "unanswered")]
    unanswered: Map<String, ((u64, u64), Asked)>,
    /// Rises whenever something overtakes a name's `join`: another, or a disconnection. Most names have none.
    #[map(name = "marks")]
    marks: Map<String, u64>,
}

impl Connections {
    /// Asks for the mandate's address, unless the ledger still owes an earlier call an answer about it.
    fn ask(&mut self, name: &str, mandate: Ref<Mandate>) -> Asked {
        let is_owed = |asked: &Asked| match asked.join {
            Some((_, welcome)) => welcome.settled().is_none(),
            None => asked.address.settled().is_none(),
        };
        match self.unanswered.remove(name) {
            Some((about, asked)) if about == (incarnation(), fingerprint(mandate)) && is_owed(&asked) => {
                asked
            }
            _ => Asked { address: mandate.address(), join: None },
        }
    }

    fn note_unanswered(&mut self, name: &str, mandate: Ref<Mandate>, asked: &Asked) {
        self.unanswered.insert(name, &((incarnation(), fingerprint(mandate)), *asked));
    }

    fn mark(&self, name: &str) -> u64 {
        self.marks.get(name).unwrap_or(0)
    }

    /// Version 0.7, whose calls may still be open, leaves no mark.
    fn is_latest_join(&self, name: &str, mandate: Ref<Mandate>, mark: u64) -> bool {
        self.mark(name) == mark && self.shown.get(name).is_some_and(|it| it.mandate == fingerprint(mandate))
    }

    fn overtake_join(&mut self, name: &str) {
        if self.shown.contains(name) {
            self.marks.insert(name, &(self.mark(name) + 1));
        }
    }

    /// Returns whether no other mandate has been shown since, and the name has not been disconnected.
    fn end_showing(&mut self, name: &str, mandate: Ref<Mandate>) -> bool {
        let latest = self.shown.get(name).filter(|it| it.mandate == fingerprint(mandate));
        latest.map(|it| self.shown.insert(name, &Shown { is_awaited: false, ..it })).is_some()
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
    pub fn index_once(&mut self) {
        if self.connected_as.iter().next().is_none() {
            let ledgers: Vec<_> = self.ledgers.iter().collect();
            ledgers.iter().for_each(|(name, connected)| self.index(name, connected.mandate));
        }
    }

    pub fn get(&self, name: &str) -> Result<Connected> {
        self.ledgers.get(name).ok_or_else(|| format!("no ledger `{name}` is connected").into())
    }

    pub fn name_of_mandate(&self, mandate: Ref<Mandate>) -> Option<String> {
        self.connected_as.get(&mandate.object()?)?.into_iter().next()
    }

    pub fn find(&self, name: &str) -> Option<Connected> {
        self.ledgers.get(name)
    }

    pub fn contains(&self, name: &str) -> bool {
        self.ledgers.contains(name)
    }

    pub fn after(&self, name: Option<&String>) -> Entries<'_, String, Connected> {
        self.ledgers.iter_after(name)
    }

    pub fn is_barred(&self, name: &str) -> bool {
        self.barred.contains(name)
    }

    /// The ledger that a reference's fingerprint stands for.
    pub fn name_of(&self, number: u64) -> Option<String> {
        self.names.get(&number)
    }

    pub fn note_name(&mut self, number: u64, name: &String) {
        self.names.insert(&number, name);
    }

    pub fn numbers_after(&self, number: Option<&u64>) -> Entries<'_, u64, String> {
        self.names.iter_after(number)
    }

    /// As the log has it. `nothing` stands in for the references that it lacks.
    fn note(&mut self, name: &str, currency: Option<&String>, nothing: Ref) {
        self.barred.remove(name);
        let known = self.ledgers.get(name).unwrap_or(Connected {
            mandate: nothing.cast(),
            currency: None,
            teller: nothing.cast(),
            incarnation: 0,
            counts_legs: true,
        });
        self.ledgers.insert(name, &Connected { currency: currency.cloned(), ..known });
    }

    fn set_mandate(&mut self, name: &String, mandate: Ref<Mandate>) {
        let (known, mandate) =
            (self.ledgers.get(name).expect("it has been noted"), mandate.object().unwrap_or(mandate));
        self.unindex(name, known.mandate);
        self.index(name, mandate);
        self.names.insert(&mandate.fingerprint(), name);
        self.ledgers.insert(name, &Connected { mandate, incarnation: incarnation(), ..known });
    }

    /// Leaves the connection as a restore would give it back.
    pub fn drop_reference(&mut self, name: &str, mandate: Ref<Mandate>, nothing: Ref) {
        let Some(known) = self.ledgers.get(name).filter(|it| it.mandate == mandate) else { return };
        self.unindex(name, known.mandate);
        self.ledgers.insert(name, &Connected { mandate: nothing.cast(), ..known });
    }

    fn remove(&mut self, name: &str) {
        self.barred.insert(name, &());
        self.overtake_join(name);
        self.shown.remove(name);
        self.unanswered.remove(name);
        if let Some(Connected { mandate, .. }) = self.ledgers.remove(name) {
            self.unindex(name, mandate);
        }
    }
}

impl Escrow {
    fn note_shown(&mut self, name: &str, mandate: Ref<Mandate>, asker: Asker) -> Result<(), String> {
        let is_awaited = self
            .connections
            .shown
            .get(name)
            .is_some_and(|it| it.is_awaited && it.mandate != fingerprint(mandate));
        let is_overtaken = match asker {
            Asker::Operator => false,
            Asker::Payee => is_awaited || self.can_pay(name, None) != Ok(false),
            Asker::Member => is_awaited || self.is_disconnected(name),
            Asker::Upgrade => {
                is_awaited || self.connections.find(name).is_none_or(|it| it.mandate != mandate)
            }
        };
        if is_overtaken {
            return Err("the escrow's operator is changing its connection".into());
        }
        self.connections.overtake_join(name);
        self.connections
            .shown
            .insert(name, &Shown { mandate: fingerprint(mandate), is_awaited: asker == Asker::Operator });
        Ok(())
    }

    /// The link for a new try.
    pub(super) fn connected_link(&mut self, this: Ref<Self>, ledger: &str) -> Result<Link> {
        self.check_member_of(ledger)?;
        let link = match self.links.find(ledger) {
            Some(link) if link.is_connected && link.flow != Flow::Unmet || link.standing.is_stranger => {
                return Ok(link);
            }
            known => known.unwrap_or(Link::closed("", self.connections.get(ledger)?.currency)),
        };
        let link = Link { is_connected: true, flow: Flow::Meeting, met_in: incarnation(), ..link };
        self.links.keep(ledger, &link);
        Courier::spawn(this, Task::Meet(ledger.to_owned()));
        Ok(link)
    }

    /// After an upgrade, so that a ledger can recover though it has had no settlement since.
    pub(super) fn meet_all(&mut self, this: Ref<Self>) {
        let names = self.connections.after(None).map(|(name, _)| name).take(if self.recovery.is_open() {
            MOST_AT_ONCE
        } else {
            0
        });
        Vec::from_iter(names).iter().for_each(|name| _ = self.connected_link(this, name));
    }

    /// Does what of a `connect` the log has, and returns the link. A new one is closed.
    fn note_connection(&mut self, (address, name): &Tie, currency: Option<&String>, is_old: bool) -> Link {
        self.has_old_ledger |= is_old;
        self.connections.note(name, currency, self.witness.cast());
        let mut link = Link { is_connected: true, ..Link::closed(address, currency.cloned()) };
        if let Some(Link { flow, met_in, standing, .. }) = self.links.find(name) {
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
            self.recovery.note_returned(name);
        }
        link
    }

    pub(super) fn reconnect(&mut self, tie: &Tie, currency: Option<&String>, is_old: bool) {
        let is_new = self.links.check_address(&tie.1, &tie.0) == Ok(false);
        let mut link = self.note_connection(tie, currency, is_old);
        link.standing.gap = link.standing.gap.or(is_new.then_some(0));
        self.links.keep(&tie.1, &link);
    }

    fn add_ledger(&mut self, tie @ (address, name): &Tie, mandate: Ref<Mandate>, welcome: &Welcome) {
        let is_forgotten = welcome.has_tries && self.links.check_address(name, address) == Ok(false);
        let mut link = self.note_connection(tie, welcome.currency.as_ref(), welcome.predates_keys);
        link.standing.gap = link.standing.gap.or(is_forgotten.then_some(0));
        self.links.keep(name, &link);
        self.connections.set_mandate(name, mandate);
    }

    fn open_link(&mut self, this: Ref<Self>, name: &str) {
        match self.links.get(name) {
            link if link.standing.gap.is_some() || link.standing.has_session() => {
                self.await_report(name, link)
            }
            Link { flow: Flow::Failing | Flow::Meeting | Flow::Unmet, .. } => self.resume(this, name),
            _ => {}
        }
        if self.links.get(name).is_remote {
            self.review_witnesses();
        }
    }

    pub(super) fn end_connection(&mut self, name: &str) {
        if !self.connections.is_barred(name) || !self.party().read(Party::has_log) {
            self.remove_ledger(name);
            self.log(&Act::Disconnect(name.to_owned()));
        }
    }

    pub(super) fn remove_ledger(&mut self, name: &str) {
        self.connections.remove(name);
        if let Some(link) = self.links.find(name) {
            self.links.keep(name, &Link { is_connected: false, ..link });
        }
        self.review_refunds(name);
    }

    /// The one that may do all that the ledger's mandate allows.
    pub(super) fn full_teller(&mut self, this: Ref<Self>, name: &str) -> Result<Ref<Teller>> {
        let mut connected = self.connections.get(name)?;
        if !self.is_live(connected.teller) {
            connected.teller = self.make_teller(this, name.to_owned(), None, Rank::Plain);
            self.connections.ledgers.insert(name, &connected);
        }
        Ok(connected.teller)
    }

    /// For a teller of `connect` that is given again. It is the connection's own once more, unless that has another.
    pub(super) fn adopt_teller(&mut self, name: &str, teller: Ref<Teller>) -> Ref<Teller> {
        let Some(connected) = self.connections.find(name) else { return teller };
        if !self.is_live(connected.teller) {
            self.connections.ledgers.insert(name, &Connected { teller, ..connected });
        } else if id_of(connected.teller) == id_of(teller) {
            return connected.teller;
        }
        teller
    }

    pub(super) fn connection_drift(&self, name: &str, mandate: Option<Ref<Mandate>>) -> Option<Drift> {
        let Some(connected) = self.connections.find(name) else {
            return Some(Drift::Changed(format!("the ledger `{name}` has been disconnected")));
        };
        let other = format!("the ledger `{name}` is connected with another mandate");
        // The log gives a connection back without its reference.
        let drift = if connected.mandate == self.witness.cast() { Drift::Lapsed } else { Drift::Changed };
        mandate.is_some_and(|mandate| mandate != connected.mandate).then(|| drift(other))
    }

    /// The ledger whose `connect` returned this teller, which may have been revoked since.
    pub(super) fn connected_for(&self, this: Ref<Self>, teller: Ref<Teller>) -> Option<String> {
        let name = Self::name_of(this, teller).or_else(|| self.connections.name_of(teller.fingerprint()))?;
        (self.connections.find(&name)?.teller == teller).then_some(name)
    }
}

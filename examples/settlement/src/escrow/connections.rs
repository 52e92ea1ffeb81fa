//! The ledgers that an escrow has connected. It sends a reserve to no other, so each has been greeted before its first
//! leg, and has had the chance to notice that it takes a lost one's place.

use vatkeep_sdk::prelude::*;

use super::{Escrow, Label, Record, Teller};
use crate::{Drift, Mandate, MandateCalls, check_name};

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

/// A ledger's currency, once it has accepted the escrow.
type Greeting = Promise<Option<String>>;

/// Greets them all at once, and keeps those that accept. With `patience`, one that is silent does not hold up the rest.
pub(super) async fn connect(
    this: Ref<Escrow>,
    ledgers: &[(String, Ref<Mandate>)],
    patience: Option<Duration>,
) -> Result<Vec<Unconnected>> {
    ensure!(ledgers.len() <= MOST_AT_ONCE, "connect at most {MOST_AT_ONCE} ledgers in one call");
    let history = incarnation();
    let greetings = this.read(|escrow| -> Result<Vec<Greeting>> {
        ledgers.iter().map(|(name, mandate)| escrow.greet(name, *mandate)).collect()
    })?;
    match patience {
        Some(patience) => _ = timeout(patience, join_all(&greetings)).await,
        None => _ = join_all(&greetings).await,
    }
    ensure!(incarnation() == history, "the escrow was restored meanwhile; `connect` again");
    let (mut failures, names, reminders) = this.update(|escrow| {
        let (mut failures, mut names, mut reminders) = (Vec::new(), Vec::new(), Vec::new());
        for ((name, mandate), greeting) in ledgers.iter().zip(&greetings) {
            match greeting.settled() {
                Some(Ok(currency)) => {
                    escrow.add_ledger(this, name, *mandate, currency);
                    reminders
                        .extend(escrow.begin_reminding(this, name).inspect(|_| names.push(name.clone())));
                }
                answer => {
                    let error = explain(answer.and_then(Result::err));
                    failures.push(Unconnected { ledger: name.clone(), error });
                }
            }
        }
        (failures, names, reminders)
    });
    for (ledger, answer) in names.into_iter().zip(join_all(&reminders).await) {
        if let Err(error) = answer {
            let error =
                format!("the ledger has not been given all its refunds ({error}); `connect` it again");
            failures.push(Unconnected { ledger, error });
        }
    }
    Ok(failures)
}

fn explain(refusal: Option<Error>) -> String {
    let Some(error) = refusal else { return "the ledger has not answered".to_owned() };
    match error.code() {
        Some(Code::NoSuchMethod | Code::BadArguments) => {
            format!("that is no mandate, or its ledger is older than 0.5: {error}")
        }
        _ => format!("the ledger did not accept this escrow: {error}"),
    }
}

impl Escrow {
    fn greet(&self, ledger: &str, mandate: Ref<Mandate>) -> Result<Greeting> {
        check_name(ledger, "a ledger's")?;
        ensure!(!mandate.cast::<Teller>().is_own(), "that is a teller; give the mandate of `{ledger}`");
        let has_met = self.ledgers.contains(ledger)
            || self.former.contains(ledger)
            || self.is_heir() && self.is_unreconciled();
        let is_ready = !self.may_have_forgotten();
        Ok(mandate.greet(&self.name, Some(is_ready), Some(has_met), None, None, Some(ledger.to_owned())))
    }

    fn add_ledger(&mut self, this: Ref<Self>, name: &str, mandate: Ref<Mandate>, currency: Option<String>) {
        let (known, mandate) = (self.ledgers.get(name), mandate.object().unwrap_or(mandate));
        self.note_connection(
            known.as_ref().is_some_and(|it| (it.mandate, it.incarnation) != (mandate, incarnation())),
        );
        let is_as_left = self.disconnected.remove(name) == Some(mandate.fingerprint());
        if known
            .as_ref()
            .map_or_else(|| self.former.contains(name) && !is_as_left, |it| it.mandate != mandate)
        {
            self.former.insert(name, &self.counts.admitted);
        }
        if let Some(known) = &known {
            self.unindex(name, known.mandate);
        }
        self.index(this, name, mandate);
        self.names.insert(&mandate.fingerprint(), &name.to_owned());
        let teller = known.map_or(self.witness.cast(), |known| known.teller);
        self.ledgers.insert(
            name,
            &Connected { mandate, currency, teller, incarnation: incarnation(), counts_legs: true },
        );
    }

    pub(super) fn remove_ledger(&mut self, name: &str) {
        let Some(Connected { mandate, .. }) = self.ledgers.remove(name) else { return };
        self.unindex(name, mandate);
        self.disconnected.insert(name, &mandate.fingerprint());
        if !self.former.contains(name) {
            self.former.insert(name, &0);
        }
    }

    fn index(&mut self, this: Ref<Self>, name: &str, mandate: Ref<Mandate>) {
        let Some(mandate) = mandate.object() else { return };
        mandate.watch(this);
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
    pub(super) fn index_once(&mut self, this: Ref<Self>) {
        if self.connected_as.iter().next().is_none() {
            let ledgers: Vec<_> = self.ledgers.iter().collect();
            ledgers.iter().for_each(|(name, connected)| self.index(this, name, connected.mandate));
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

    /// Refuses legs at these ledgers until they are connected again.
    pub(super) fn end_connections(&mut self, names: &[String]) {
        names.iter().for_each(|name| _ = self.ledgers.update(name, |it| it.incarnation = 0));
    }

    /// For a mandate that has shown that it outlasted a restore. Returns whether that is news.
    pub(super) fn keep_connection(&mut self, name: &str, mandate: Ref<Mandate>) -> bool {
        let renew = |it: &mut Connected| {
            it.mandate == mandate && std::mem::replace(&mut it.incarnation, incarnation()) != it.incarnation
        };
        let is_renewed = self.ledgers.update(name, renew) == Some(true);
        if is_renewed {
            self.note_connection(true);
        }
        is_renewed
    }

    /// Whether a leg was sent to a ledger that another may have replaced since. That one is silent, and not broken.
    pub(super) fn has_former_ledger(&self, number: u64, record: &Record) -> bool {
        record.postings().iter().any(|leg| self.is_former(number, &leg.ledger))
    }

    pub(super) fn is_former(&self, number: u64, ledger: &Label) -> bool {
        matches!(ledger, Label::Connected(name) if self.former.get(name).is_some_and(|last| number <= last))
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

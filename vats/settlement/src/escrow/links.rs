//! The way to each ledger, and what waits while that has no room.
//!
//! Nothing tells a vat when a full outbox or queue has room again. So one call for each such ledger keeps trying, and all
//! that is owed there waits in order, however much it is.

use serde::{Deserialize, Serialize};
use vatkeep_sdk::{granted, prelude::*};

use super::{
    Escrow,
    courier::{Courier, Task},
    flight::Flight,
    gather::Load,
    recovery::Standing,
};
use crate::{
    Cause,
    ledger::{Door, DoorCalls},
    packing::{pack, unpack},
    wire,
};

pub(super) const FIRST_PAUSE_MS: u64 = 10;
pub(super) const LONGEST_PAUSE_MS: u64 = 500;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) enum Flow {
    Open,
    /// Backpressure has refused a message.
    Stalled,
    /// The ledger has been lost, or fails. No new try is taken.
    Failing,
    /// What has waited is being sent.
    Draining,
    /// A version before 0.6 connected it, and it is being asked for its address.
    Meeting,
    /// That has failed, and the next settlement asks again.
    Unmet,
}

/// It outlasts a `disconnect`, for the tries that have begun.
#[derive(Serialize, Deserialize)]
pub(super) struct Link {
    pub address: String,
    pub is_remote: bool,
    pub currency: Option<String>,
    pub is_connected: bool,
    pub flow: Flow,
    /// The history in which it was connected, or last agreed with its ledger.
    pub met_in: u64,
    pub standing: Standing,
}

impl Link {
    pub fn closed(address: &str, currency: Option<String>) -> Self {
        let is_remote = address.split('/').next() != vatkeep_sdk::address().split('/').next();
        let (address, standing) = (address.to_owned(), Standing::default());
        Self {
            address,
            is_remote,
            currency,
            is_connected: false,
            flow: Flow::Failing,
            met_in: incarnation(),
            standing,
        }
    }

    /// It was connected, but has not been opened, since the escrow's directory had yet to record that.
    pub fn awaits_directory(&self) -> bool {
        self.flow == Flow::Failing && !self.standing.has_session()
    }

    pub fn door(&self) -> Ref<Door> {
        granted(&self.address, wire::GRANT)
    }
}

/// Of a ledger's name. Two may share one.
pub(super) fn hash_of(name: &[u8]) -> u32 {
    name.iter().fold(0u32, |hash, byte| hash.wrapping_mul(31).wrapping_add((*byte).into()))
}

pub(super) fn unavailable(ledger: &str) -> Error {
    Cause::LedgerUnavailable.refusal(format!(
        "the ledger `{ledger}` or this escrow has yet to recover, or to be connected or upgraded"
    ))
}

/// The way to each ledger, and what is owed there.
#[section]
#[derive(Default)]
pub(super) struct Links {
    #[map(name = "links")]
    rows: Map<String, Bytes>,
    /// The tries that wait for each link.
    #[map(name = "owed")]
    owed: Map<(String, u64), ()>,
    /// When each crowded ledger's holds may next be looked through.
    #[map(name = "sweeps")]
    sweeps: Map<String, Moment>,
}

impl Links {
    pub fn find(&self, ledger: &str) -> Option<Link> {
        self.rows.get(ledger).map(|row| unpack(&row))
    }

    pub fn get(&self, ledger: &str) -> Link {
        self.find(ledger).expect("a link is never removed")
    }

    pub fn keep(&mut self, ledger: &str, link: &Link) {
        self.rows.insert(ledger, &pack(link));
    }

    pub fn owe(&mut self, ledger: &str, number: u64) {
        self.owed.insert(&(ledger.to_owned(), number), &());
    }

    pub fn check_address(&self, name: &str, address: &str) -> Result<bool, String> {
        match self.find(name).map(|link| link.address).filter(|it| !it.is_empty()) {
            Some(other) if other != address => {
                Err(format!("the name `{name}` belongs to the ledger at {other}"))
            }
            known => Ok(known.is_some()),
        }
    }

    pub fn contains(&self, ledger: &str) -> bool {
        self.rows.contains(ledger)
    }

    pub fn names(&self) -> impl Iterator<Item = String> {
        self.rows.iter().map(|(name, _)| name)
    }

    pub fn after(&self, name: Option<&String>) -> impl Iterator<Item = (String, Link)> + use<'_> {
        self.rows.iter_after(name).map(|(name, row)| (name, unpack(&row)))
    }

    /// From this name on, and round again.
    pub fn round_from(&self, first: &String) -> impl Iterator<Item = (String, Link)> {
        let earlier = self.rows.iter().take_while(move |(name, _)| name < first);
        self.rows.iter_from(first).chain(earlier).map(|(name, row)| (name, unpack(&row)))
    }

    pub fn is_owed(&self, ledger: &str, number: u64) -> bool {
        self.owed.contains(&(ledger.to_owned(), number))
    }

    pub fn clear_owed(&mut self, ledger: &str, number: u64) {
        self.owed.remove(&(ledger.to_owned(), number));
    }

    /// In order. No try has the number zero.
    pub fn owed_after(&self, ledger: &str, after: u64) -> impl Iterator<Item = u64> {
        let owed = self.owed.iter_after(Some(&(ledger.to_owned(), after)));
        owed.map_while(move |((its, number), ())| (its == ledger).then_some(number))
    }

    /// Returns false if the last was too recent.
    pub fn begin_sweep(&mut self, crowded: &str, pause: Duration) -> bool {
        let is_due = self.sweeps.get(crowded).is_none_or(|next| Moment::now() >= next);
        if is_due {
            self.sweeps.insert(crowded, &(Moment::now() + pause));
        }
        is_due
    }
}

impl Escrow {
    /// Whether anything may be sent there, now or once there is room.
    pub(super) fn is_ready(&self, link: &Link) -> bool {
        !matches!(link.flow, Flow::Failing | Flow::Unmet) && link.met_in == incarnation()
    }

    /// For a ledger that may lack what it was sent. It pauses first, since one that fails may go on failing.
    pub(super) fn resync(&mut self, ledger: &str) {
        let link = self.links.get(ledger);
        if self.is_ready(&link) && link.flow != Flow::Meeting {
            self.begin_session(ledger, link, 3);
        }
    }

    pub(super) fn stall(&mut self, this: Ref<Self>, ledger: &str) {
        let link = self.links.get(ledger);
        if matches!(link.flow, Flow::Open | Flow::Draining) {
            Courier::spawn(this, Task::Probe(ledger.to_owned(), FIRST_PAUSE_MS));
            self.links.keep(ledger, &Link { flow: Flow::Stalled, ..link });
        }
    }

    /// Acts on the answer to a probe. Returns whether the link is still stalled.
    pub(super) fn note_probe(&mut self, this: Ref<Self>, ledger: &str, refusal: Option<&Error>) -> bool {
        let link = self.links.get(ledger);
        match refusal {
            _ if link.flow != Flow::Stalled || !self.is_ready(&link) => {}
            Some(error) if error.is_backpressure() => return true,
            Some(_) => self.resync(ledger),
            None => self.resume(this, ledger),
        }
        false
    }

    /// An empty batch, which shows whether the link has room and the ledger serves.
    pub(super) fn probe(link: &Link, ledger: &str, span_ms: Option<u64>) -> Promise<Option<Bytes>> {
        match span_ms {
            Some(ms) => link.door().with_expiry(Duration::from_millis(ms)).exchange(ledger, Bytes::new()),
            None => link.door().exchange(ledger, Bytes::new()),
        }
    }

    /// Begins to send what is owed.
    pub(super) fn resume(&mut self, this: Ref<Self>, ledger: &str) {
        let flow =
            if self.links.owed_after(ledger, 0).next().is_some() { Flow::Draining } else { Flow::Open };
        self.links.keep(ledger, &Link { flow, ..self.links.get(ledger) });
        if flow == Flow::Draining {
            Courier::spawn(this, Task::Drain(ledger.to_owned()));
        } else {
            self.review_refunds(ledger);
        }
    }

    /// Sends the oldest of what is owed, and has another call go on. A link that could not be met refuses it instead.
    pub(super) fn drain(&mut self, this: Ref<Self>, ledger: &str) -> Option<Flight> {
        let link = self.links.get(ledger);
        if !matches!(link.flow, Flow::Draining if self.is_ready(&link)) && link.flow != Flow::Unmet {
            return None;
        }
        let mut load = Load::for_draining();
        let taken: Vec<_> =
            self.links.owed_after(ledger, 0).take_while(|number| load.add(self, *number)).collect();
        vatkeep_sdk::declare_items(load.round.len() as _);
        let flight = self.launch(this, load.round, Some(ledger));
        if self.links.get(ledger).flow == link.flow {
            taken.iter().for_each(|number| self.links.clear_owed(ledger, *number));
            match link.flow {
                Flow::Draining => self.resume(this, ledger),
                _ if taken.is_empty() => {}
                _ => Courier::spawn(this, Task::Drain(ledger.to_owned())),
            }
        }
        flight
    }
}

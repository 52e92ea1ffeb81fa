//! What a ledger has of each try, and the rows in which it keeps that.

use serde::{Deserialize, Serialize};
use vatkeep_sdk::prelude::*;
use vatkeep_settlement_core::ledger::Record;

use super::{ConnectionNo, screening::Unscreened};
use crate::{
    packing::{append, pack, unpack},
    resync::Dated,
    wire::{End, Share},
};

pub(super) type TryName = (ConnectionNo, u64);

#[derive(Serialize, Deserialize)]
pub(super) struct Held {
    pub share: Share,
    pub since: Time,
    /// The number of its first leg among the ledger's holds.
    pub first: u64,
    /// The first of the holds with which it shares an alarm.
    pub group: Option<u64>,
    pub mandate: Option<String>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Ended {
    pub share: Share,
    pub end: End,
    /// Shows its escrow that the end is its own. A try that the ledger declined has none.
    pub tag: Option<[u8; 8]>,
    pub at: Time,
    /// Its first end, if a book has put it back or the clock had been set back. That follows the rest in its row.
    #[serde(skip)]
    pub dated: Option<Dated>,
}

pub(super) enum Kept {
    Held(Held),
    Ended(Ended),
}

impl Ended {
    pub fn first_ended(&self) -> Dated {
        self.dated.unwrap_or(self.at.into())
    }

    fn from_row(row: &[u8]) -> Self {
        let (ended, rest) = postcard::take_from_bytes(row).expect("this vat packed it");
        let dated = (!rest.is_empty()).then(|| {
            // Version 0.7 did not say whether it is exact.
            let (dated, rest) = postcard::take_from_bytes(rest).expect("this vat packed it");
            Dated { is_exact: !rest.is_empty() && unpack(rest), ..dated }
        });
        Self { dated, ..ended }
    }

    fn to_row(&self) -> Bytes {
        let mut row = pack(self);
        self.dated.inspect(|dated| append(&mut row, &(dated, dated.is_exact)));
        row
    }
}

#[section]
#[derive(Default)]
pub(super) struct Tries {
    #[map(name = "held")]
    held: Map<TryName, Bytes>,
    #[map(name = "ended")]
    ended: Map<TryName, Bytes>,
    /// The rows that it had as a deal's witness, without their terms, once those are pruned.
    #[map(name = "deal_facts")]
    deal_facts: Map<TryName, Bytes>,
    /// The latest try of each connection whose end has been deleted.
    #[map(name = "forgotten")]
    forgotten: Map<ConnectionNo, u64>,
    #[map(name = "unscreened")]
    pub unscreened: Map<TryName, Unscreened>,
    /// What each [offer](super::offers) holds, by account and try.
    #[map(name = "offers")]
    pub offers: Map<(u64, TryName), i64>,
    /// What an offer must leave its payer, by account and ID.
    #[map(name = "kept_back")]
    pub kept_back: Map<(u64, String), i64>,
    /// One row, if a bank has queues here: the history in which those are whole.
    #[map(name = "offers_resumed_in")]
    pub offers_resumed_in: Map<u8, u64>,
    /// The hold that had a deal's key when a book put the deal back.
    #[map(name = "rivals")]
    pub rivals: Map<TryName, TryName>,
}

fn rows_of(rows: &Map<TryName, Bytes>, from: TryName) -> impl Iterator<Item = (u64, Bytes)> {
    rows.iter_from(&from).map_while(move |(name, row)| (name.0 == from.0).then_some((name.1, row)))
}

impl Tries {
    pub fn is_held(&self, name: TryName) -> bool {
        self.held.contains(&name)
    }

    pub fn hold(&self, name: TryName) -> Option<Held> {
        self.held.get(&name).map(|row| unpack(&row))
    }

    pub fn ended(&self, name: TryName) -> Option<Ended> {
        self.ended.get(&name).map(|row| Ended::from_row(&row))
    }

    pub fn find(&self, name: TryName) -> Option<Kept> {
        self.hold(name).map(Kept::Held).or_else(|| self.ended(name).map(Kept::Ended))
    }

    /// It outlasts a prune if the ledger was a deal's witness.
    pub fn fact(&self, name: TryName) -> Option<Ended> {
        self.ended(name).or_else(|| self.deal_facts.get(&name).map(|row| Ended::from_row(&row)))
    }

    /// For a try that it does not hold.
    pub fn ended_record(&self, name: TryName) -> Record {
        match self.ended(name) {
            Some(Ended { tag: Some(_), end, .. }) => Record::Ended(end),
            Some(Ended { tag: None, .. }) => Record::Declined,
            None => Record::Nothing,
        }
    }

    pub fn last_forgotten(&self, connection: ConnectionNo) -> u64 {
        self.forgotten.get(&connection).unwrap_or(0)
    }

    /// Whether it is no later than one that has been pruned.
    pub fn is_forgotten(&self, (connection, number): TryName) -> bool {
        self.forgotten.get(&connection) >= Some(number)
    }

    /// Of this connection and all later ones.
    pub fn holds_from(&self, from: TryName) -> impl Iterator<Item = (TryName, Held)> {
        self.held.iter_from(&from).map(|(name, row)| (name, unpack(&row)))
    }

    pub fn holds_of(&self, connection: ConnectionNo, from: u64) -> impl Iterator<Item = (TryName, Held)> {
        self.holds_from((connection, from)).take_while(move |(name, _)| name.0 == connection)
    }

    /// One connection's, in order.
    pub fn all_from(&self, from: TryName) -> impl Iterator<Item = (u64, Kept)> {
        let (mut holds, mut ends) =
            (rows_of(&self.held, from).peekable(), rows_of(&self.ended, from).peekable());
        std::iter::from_fn(move || {
            let hold = holds.next_if(|(number, _)| ends.peek().is_none_or(|(next, _)| number < next));
            let hold = hold.map(|(number, row)| (number, Kept::Held(unpack(&row))));
            hold.or_else(|| ends.next().map(|(number, row)| (number, Kept::Ended(Ended::from_row(&row)))))
        })
    }

    /// A map is read only forwards, and to store this would cost every batch a write. So it is found by halving.
    pub fn last_try(&self, connection: ConnectionNo) -> u64 {
        let mut last = self.last_forgotten(connection);
        for rows in [&self.ended, &self.held] {
            let (mut from, mut most) = (last.saturating_add(1), u64::MAX);
            while last < most {
                match rows_of(rows, (connection, from)).next() {
                    Some((number, _)) => last = number,
                    None => most = from - 1,
                }
                from = most - (most - last) / 2;
            }
        }
        last
    }

    pub fn keep_hold(&mut self, name: TryName, held: Held) {
        self.held.insert(&name, &pack(&held));
    }

    /// For a try that it does not hold.
    pub fn keep_end(&mut self, name: TryName, ended: Ended) {
        self.ended.insert(&name, &ended.to_row());
    }

    pub fn end_hold(&mut self, name: TryName, ended: Ended) {
        self.held.remove(&name);
        self.keep_end(name, ended);
    }

    /// The first that has ended, of this connection or a later one.
    pub fn next_ended(&self, from: TryName) -> Option<(TryName, Ended)> {
        self.ended.iter_from(&from).next().map(|(name, row)| (name, Ended::from_row(&row)))
    }

    pub fn forget(&mut self, name: TryName, ended: Ended) {
        if ended.share.leg_count == 0 && ended.share.id.as_bytes() == crate::wire::DEAL_FACT.as_bytes() {
            let at = ended.first_ended().at;
            let share = Share { sealed: Default::default(), ..ended.share };
            self.deal_facts.insert(&name, &Ended { share, at, dated: None, ..ended }.to_row());
        }
        self.ended.remove(&name);
        self.forgotten.insert(&name.0, &self.last_forgotten(name.0).max(name.1));
    }
}

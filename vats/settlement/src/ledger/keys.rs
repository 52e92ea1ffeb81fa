//! The paying account's ledger owns a settlement's ID.
//!
//! A *key* is a paying account and an ID. No escrow is part of it, so any escrow may be sent any repeat. A try takes the
//! key with its hold, and no other can then debit that account under that ID. A commit keeps the key, and so does a
//! refund. Only a try that is dropped gives it back.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use vatkeep_sdk::prelude::*;

use super::{Connection, EscrowNo, Ledger, TryName, share::PackedShare, staged::Staged};
use crate::{
    Cause,
    cause::Reason,
    id::{Id, IdKey},
    packing::{append, unpack},
    wire::{Objection, Owner},
};

pub(super) type KeyName = (IdKey, u64);

/// A commit does not change it, so it is written once on the usual way.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) enum Key {
    /// This try holds it, or has committed.
    Try(TryName),
    Refunded,
    /// As `Try`, for an escrow of version 0.5: its number, and that of its first hold.
    Hold(EscrowNo, u64),
    /// An arbiter from before version 0.6 may have opened this deal, under an ID of another form.
    EarlierDeal,
}

/// The IDs that accounts have used.
#[section]
#[derive(Default)]
pub(super) struct Keys {
    /// The IDs that each account has paid, has on hold, or has had refunded.
    #[map(name = "keys")]
    rows: Map<KeyName, Bytes>,
    #[serde(skip)]
    staged: Staged<KeyName, Bytes>,
    /// Keys that a book has refunded while a hold from the backup had them.
    #[map(name = "refunded_later")]
    refunded_later: Map<KeyName, ()>,
    /// Keys that a book has refunded for a try whose end is yet to come, and for no other.
    #[map(name = "refunded_ahead")]
    refunded_ahead: Map<KeyName, TryName>,
    /// Refunded keys that are [in the log](super::inquiries), and whether the directory is known to have them.
    #[map(name = "logged_refunds")]
    pub logged: Map<KeyName, bool>,
    /// Dated IDs whose keys have never been forgotten, by account.
    #[map(name = "awaited_ids")]
    pub awaited_ids: Map<(u64, String), ()>,
    /// The runs of a file's items whose keys have been forgotten: the first place, by the last.
    #[map(name = "forgotten_items")]
    forgotten_items: Map<(KeyName, u32), u32>,
    /// One row, once those are noted: the floor until then.
    #[map(name = "items_floor")]
    pub items_floor: Map<u8, Time>,
    /// One row: the floor of the IDs that [stand for a day](super::forget::day_of). Until there is one, the other counts for those too.
    #[map(name = "day_floor")]
    pub day_floor: Map<u8, Time>,
}

impl Keys {
    pub fn stage(&mut self, names: Vec<KeyName>) {
        self.staged = Staged::read(&self.rows, names);
    }

    pub fn write_staged(&mut self) {
        self.staged.write(&mut self.rows);
    }

    /// Whether none is awaited or logged, or is to be refunded once it is free.
    pub fn has_only_usual(&self) -> bool {
        self.awaited_ids.iter().next().is_none()
            && self.refunded_later.iter().next().is_none()
            && self.logged.iter().next().is_none()
    }

    /// The last and the first place of the file's next run of forgotten items.
    fn run_from(&self, name: (KeyName, u32)) -> Option<(u32, u32)> {
        let ((file, last), first) = self.forgotten_items.iter_from(&name).next()?;
        (file == name.0).then_some((last, first))
    }
}

impl Ledger {
    pub(super) fn key_name(&self, id: &Id, account: u64) -> KeyName {
        (id.payers_key(self.counts.salt), account)
    }

    pub(super) fn key_of(&self, id: &Id, account: u64) -> Option<Key> {
        self.keys.staged.get(&self.keys.rows, &self.key_name(id, account)).map(|row| unpack(&row))
    }

    /// Objects unless the key is free. The marks of the escrow `except` do not count. A try `is_deal` if it waits for a `when`.
    pub(super) fn check_key(
        &self,
        id: &Id,
        account: u64,
        except: Option<EscrowNo>,
        is_deal: bool,
    ) -> Result<(), Objection> {
        let refused =
            |cause, what: &str| Objection::Refused(Reason::new(cause, format!("account {account} {what}")));
        let under_way = || refused(Cause::UnderWay, &format!("has `{id}` on hold"));
        let other_arbiter = || refused(Cause::IdUsed, "has had this deal from an arbiter of another version");
        let key = self.key_of(id, account);
        match key {
            Some(Key::Try(name)) if self.tries.is_too_dear_to_look_up(name) => {
                return Err(refused(Cause::UnderWay, &format!("may have `{id}` on hold")));
            }
            Some(Key::Try(name)) if self.tries.is_held(name) => return Err(under_way()),
            Some(Key::Hold(_, hold)) if self.earlier.holds.contains(&hold) => return Err(under_way()),
            Some(Key::Try(name)) => return Err(Objection::Paid(self.owner(name))),
            Some(Key::Hold(escrow, _)) => return Err(self.paid_earlier(escrow)),
            Some(Key::EarlierDeal) => return Err(other_arbiter()),
            Some(Key::Refunded) | None => {}
        }
        if self.unkeyed.is_some() {
            self.check_marks(id, account, except)?;
        }
        if is_deal
            && self.predates_keys()
            && let Some(deal) = id.as_earlier_deal()
            && self.key_of(&deal, account).is_some_and(|key| key != Key::EarlierDeal)
        {
            return Err(other_arbiter());
        }
        if key.is_some() {
            let text = format!("`{id}` has been refunded to account {account}");
            return Err(Objection::Declined(Reason::new(Cause::RefundedBefore, text)));
        }
        match self.retention.check(id) {
            Err(reason)
                if !self.keys.awaited_ids.contains(&(account, id.to_string()))
                    && !self.is_unpaid_item(id, account)
                    && !self.is_of_a_kept_day(id) =>
            {
                Err(Objection::Refused(reason))
            }
            _ => Ok(()),
        }
    }

    /// All of a file's items have its date, though some may wait for long after others are forgotten.
    fn is_unpaid_item(&self, id: &Id, account: u64) -> bool {
        self.keys.items_floor.get(&0).is_some_and(|floor| id.date() > Some(floor))
            && self
                .item_name(id, account)
                .is_some_and(|name| self.keys.run_from(name).is_none_or(|(_, first)| first > name.1))
    }

    fn item_name(&self, id: &Id, account: u64) -> Option<(KeyName, u32)> {
        id.as_item().map(|(file, place)| ((Id::of(file).key(self.counts.salt), account), place))
    }

    pub(super) fn forget_item(&mut self, id: &Id, account: u64) {
        let Some((file, place)) = self.item_name(id, account) else { return };
        let last = match self.keys.run_from((file, place)) {
            Some((_, first)) if first <= place => return,
            Some((last, first)) if first - 1 == place => last,
            _ => place,
        };
        let first = place.checked_sub(1).and_then(|before| self.keys.forgotten_items.remove(&(file, before)));
        self.keys.forgotten_items.insert(&(file, last), &first.unwrap_or(place));
    }

    fn owner(&self, (connection, number): TryName) -> Owner {
        let tie = self.connections.tie_of(connection);
        let escrow = self.connections.get(&tie).and_then(|it| self.escrow_names.own_name(it.escrow, &tie.0));
        Owner { escrow: escrow.unwrap_or_default(), attempt: Some((tie.0, number)) }
    }

    pub(super) fn paid_earlier(&self, escrow: EscrowNo) -> Objection {
        Objection::Paid(Owner { escrow: self.escrow_names.name(escrow).unwrap_or_default(), attempt: None })
    }

    pub(super) fn take_key(&mut self, id: &Id, account: u64, key: Key, is_deal: bool) {
        let (name, mut row) = (self.key_name(id, account), Vec::with_capacity(16));
        append(&mut row, &key);
        self.keys.staged.set(&mut self.keys.rows, &name, Some(row.into()));
        if is_deal
            && self.predates_keys()
            && let Some(deal) = id.as_earlier_deal()
        {
            self.take_key(&deal, account, Key::EarlierDeal, false);
        }
    }

    /// For a refund of which it gets only the keys.
    pub(super) fn refund_ahead(&mut self, id: &Id, account: u64, refund: TryName) {
        let name = self.key_name(id, account);
        let is_first =
            self.key_of(id, account) != Some(Key::Refunded) && !self.is_refunded_later(id, account);
        let first = if is_first { Some(refund) } else { self.keys.refunded_ahead.get(&name) };
        self.refund_once_free(id, account);
        self.keys.refunded_ahead.set_many([(name, first)]);
    }

    /// For a refund that has found no hold: whether another try has used up one of its keys.
    pub(super) fn was_refunded_before(&mut self, own: &Connection, number: u64, share: &PackedShare) -> bool {
        let mut has_met_another = false;
        for account in BTreeSet::from_iter(share.debits().map(|it| it.account)) {
            if self.key_of(&share.id, account) == Some(Key::Refunded) {
                let first = self.keys.refunded_ahead.remove(&self.key_name(&share.id, account));
                has_met_another |= first != Some((own.number, number));
            }
        }
        let is_twin = |it: Connection| {
            self.tries.ended((it.number, number)).is_some_and(|twin| twin.share.debits().next().is_some())
        };
        has_met_another && !self.connections.of_same_escrow(own).any(is_twin)
    }

    pub(super) fn refund_once_free(&mut self, id: &Id, account: u64) {
        self.keys.refunded_ahead.remove(&self.key_name(id, account));
        match self.key_of(id, account) {
            None => self.take_key(id, account, Key::Refunded, false),
            Some(Key::Try(name)) if self.tries.is_held(name) => {
                self.keys.refunded_later.insert(&self.key_name(id, account), &())
            }
            Some(_) => {}
        }
    }

    pub(super) fn is_refunded_later(&self, id: &Id, account: u64) -> bool {
        self.keys.refunded_later.contains(&self.key_name(id, account))
    }

    pub(super) fn free_key(&mut self, id: &Id, account: u64) {
        let name = self.key_name(id, account);
        match self.keys.refunded_later.remove(&name) {
            Some(()) => self.take_key(id, account, Key::Refunded, false),
            None => self.remove_key(id, account),
        }
    }

    pub(super) fn remove_key(&mut self, id: &Id, account: u64) {
        let name = self.key_name(id, account);
        self.keys.staged.set(&mut self.keys.rows, &name, None);
    }
}

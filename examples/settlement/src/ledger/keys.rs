//! The paying account's ledger owns a settlement's ID.
//!
//! A *key* is a paying account and an ID. No escrow is part of it, so any escrow may be sent any repeat. A *try*, which is
//! one escrow's attempt at a settlement, takes the key with its hold, and no other try can then debit that account
//! under that ID. A commit keeps the key for ever, and so does a refund. Only a try that is withdrawn gives it back.
//!
//! Versions before 0.6 kept only [marks](super::once). A ledger that they ran also looks there, which takes one more seek.

use vatkeep_sdk::prelude::*;

use super::{Earlier, EscrowNo, Ledger, LegName, Reserved, closure, once::decline};
use crate::{
    Cause,
    id::{Id, IdKey},
};

pub(super) type KeyName = (IdKey, u64);

/// A commit does not change it, so it is written once on the usual way.
#[record(compact)]
#[derive(Default)]
pub(super) struct Key {
    /// How many legs are on hold or applied under it. With none, it was refunded.
    legs: u32,
    escrow: EscrowNo,
    /// The first hold of its try, unless no hold can give it back.
    hold: Option<u64>,
}

/// What a try finds under a key that it may have.
pub(super) enum Claim {
    Free,
    /// Another of its own legs debits the same account.
    Shared(Key),
}

fn refunded(id: &Id, account: u64) -> Error {
    decline(Cause::RefundedBefore, format!("`{id}` has been refunded to account {account}"))
}

fn taken(id: &Id, account: u64) -> Error {
    Error::new(format!("account {account} has paid `{id}`, or has it on hold")).with_data(&Earlier::Other)
}

impl Ledger {
    fn key_name(&self, id: &Id, account: u64) -> KeyName {
        (id.payers_key(self.counts.salt), account)
    }

    /// Refuses a debit unless its try may have the key. The leg itself must be [new](Self::check_new).
    pub(super) fn claim(&self, LegName { escrow, id, .. }: LegName<'_>, account: u64) -> Result<Claim> {
        match self.keys.get(&self.key_name(id, account)) {
            Some(key) if key.legs > 0 => {
                let first = key.hold.and_then(|hold| self.holds.get(&hold));
                let is_own = first.is_some_and(|first| first.escrow == escrow && first.id == *id);
                if is_own { Ok(Claim::Shared(key)) } else { Err(taken(id, account)) }
            }
            key => {
                self.check_earlier_versions(id, account, Some(escrow))?;
                key.map_or(Ok(Claim::Free), |_| Err(refunded(id, account)))
            }
        }
    }

    pub(super) fn take_key(&mut self, claim: Claim, name: LegName<'_>, account: u64, hold: u64) {
        let key = match claim {
            Claim::Free => Key { legs: 1, escrow: name.escrow, hold: Some(hold) },
            Claim::Shared(key) => Key { legs: key.legs + 1, ..key },
        };
        self.keys.insert(&self.key_name(name.id, account), &key);
    }

    /// For a debit that was applied, whatever else has had the key.
    pub(super) fn note_paid(&mut self, escrow: EscrowNo, id: &Id, account: u64) {
        self.keys.insert(&self.key_name(id, account), &Key { legs: 1, escrow, hold: None });
    }

    /// For a key that is free.
    pub(super) fn note_refunded(&mut self, id: &Id, account: u64) {
        self.keys.insert(&self.key_name(id, account), &Key::default());
    }

    /// Uses up the key of a try that has no hold.
    pub(super) fn refund_key(&mut self, id: &Id, account: u64) -> Result<()> {
        if !self.is_open() {
            return Err(closure::refusal());
        }
        if self.keyholder(id, account).is_some() {
            return Err(taken(id, account));
        }
        self.check_earlier_versions(id, account, None).map(|()| self.note_refunded(id, account))
    }

    /// Takes back the refunds that a restore may have lost. Returns false, and takes none, if it is open.
    pub(super) fn take_refunds<'a>(&mut self, refunds: impl Iterator<Item = &'a (String, u64)>) -> bool {
        if self.is_open() {
            return false;
        }
        for (id, account) in refunds.map(|(id, account)| (Id::of(id), *account)) {
            if !self.keys.contains(&self.key_name(&id, account)) {
                self.note_refunded(&id, account);
            }
        }
        true
    }

    /// For a debit's hold that has ended with no commit.
    pub(super) fn leave_key(&mut self, number: u64, hold: &Reserved, is_refund: bool) {
        let name = self.key_name(&hold.id, hold.account);
        let key = self.keys.get(&name).unwrap_or_default();
        // A hold from before version 0.6 took no key, and is older than any that did.
        match key.legs - u32::from(key.hold.is_some_and(|first| first <= number)) {
            0 if is_refund => self.keys.insert(&name, &Key::default()),
            legs if legs == key.legs => {}
            0 => _ = self.keys.remove(&name),
            legs => self.keys.insert(&name, &Key { legs, ..key }),
        }
    }

    fn keyholder(&self, id: &Id, account: u64) -> Option<EscrowNo> {
        self.keys.get(&self.key_name(id, account)).filter(|key| key.legs > 0).map(|key| key.escrow)
    }

    /// The escrow through which the account has paid the ID, or has it on hold.
    pub(super) fn owner(&self, id: &Id, account: u64) -> Option<EscrowNo> {
        self.keyholder(id, account).or_else(|| Some(self.marked_debit(id, account, None)?.0))
    }

    /// Notes that what came before now has no keys, unless the ledger has kept them already.
    pub(super) fn begin_keys(&mut self) {
        if !self.deployed.contains(&super::KEEPS_KEYS) {
            self.deployed.insert(&super::KEEPS_KEYS, &now());
            self.pruned_unkeyed.insert(&0, &self.feed.pruned());
        }
    }

    /// A mark has no account, so a debit that may have only a mark gets its key before its entry goes.
    pub(super) fn keep_key(&mut self, escrow: EscrowNo, id: &Id, account: u64) {
        if self.predates_keys() && self.keyholder(id, account).is_none() {
            self.note_paid(escrow, id, account);
        }
    }

    /// An escrow whose mark shows a debit of the account, and whether that is certain.
    fn marked_debit(&self, id: &Id, account: u64, except: Option<EscrowNo>) -> Option<(EscrowNo, bool)> {
        let pruned = self.pruned_unkeyed.get(&0)?;
        self.all_traces(id, except).find_map(|(escrow, trace)| match (trace.terms, trace.earlier) {
            (Some((its, amount)), _) => (its == account && amount < 0).then_some((escrow, true)),
            (None, Earlier::Pruned(entry)) if entry <= pruned => Some((escrow, false)),
            (None, _) => None,
        })
    }

    fn check_earlier_versions(&self, id: &Id, account: u64, except: Option<EscrowNo>) -> Result<()> {
        self.check_statement_is_read()?;
        match self.marked_debit(id, account, except) {
            None => Ok(()),
            Some((_, true)) => Err(taken(id, account)),
            Some((_, false)) => {
                let doubt =
                    format!("account {account} may have paid `{id}`, whose entry an earlier version pruned");
                Err(Error::new(doubt).with_data(&Earlier::Other))
            }
        }
    }
}

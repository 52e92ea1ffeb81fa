//! An *offer* is a try that may wait. It is made again and again while another ledger's limit is short, and holds its payer's
//! money each time. So its hold never refunds another try.
//!
//! An offer may come long after it left its bank's queue. So the ledger keeps back what the bank wants for those ahead of it.
//! Many leave together. Their payer's ledger takes each only after the one before, and their payee's lets none of a message
//! use the room in its limit that an earlier one lacked.

use vatkeep_sdk::prelude::*;

use super::{
    Ledger, TryName,
    share::{PackedShare, Unread},
};
use crate::{
    Cause, Decision,
    cause::Reason,
    id::Id,
    wire::{MAX_LEGS, Move, Objection},
};

/// The payers elsewhere whose offers, in one message, have found too little room in the mandate's limit.
#[derive(Default)]
pub(super) struct Stalled(Vec<(Vec<u8>, u64)>);

fn payer_elsewhere(share: &PackedShare) -> Option<(Vec<u8>, u64)> {
    let (ledger, account) = Unread(share.shown_bytes()).shown()?.payer?;
    share.debits().next().is_none().then(|| (ledger.to_vec(), account))
}

impl Stalled {
    pub fn check(&self, share: &PackedShare) -> Result<(), Objection> {
        if self.0.is_empty() || payer_elsewhere(share).is_none_or(|payer| !self.0.contains(&payer)) {
            return Ok(());
        }
        let why = "an earlier payment from that account waits for the mandate's limit";
        Err(Objection::Refused(Reason::new(Cause::Busy, why).at(share.moves[0].leg)))
    }

    #[cold]
    pub fn note(&mut self, share: &PackedShare, objection: &Objection) {
        let lacks_room = match objection {
            Objection::Declined(reason) | Objection::Refused(reason) => reason.code == Cause::OverLimit,
            other => matches!(other, Objection::Deferred),
        };
        self.0.extend(payer_elsewhere(share).filter(|_| lacks_room));
    }
}

impl Ledger {
    pub(super) fn set_kept_back(&mut self, account: u64, id: &Id, amount: i64, after: Option<String>) {
        match amount > 0 || after.is_some() {
            true => self.tries.kept_back.insert(&(account, id.to_string()), &(amount, after)),
            false => _ = self.tries.kept_back.remove(&(account, id.to_string())),
        }
    }

    /// Turns an offer back if it is not its turn. One that an account's controls decline takes nothing, so it goes on.
    #[cold]
    pub(super) fn check_turn(&self, share: &PackedShare) -> Result<(), Objection> {
        for &Move { leg, account, amount } in share.debits() {
            let refuse = |cause, why: &str| Err(Objection::Refused(Reason::new(cause, why).at(leg)));
            if self.tries.offers_resumed_in.get(&0).is_some_and(|it| it != incarnation()) {
                return refuse(Cause::LedgerUnavailable, "the ledger's bank has yet to get its queues back");
            }
            if let Some((kept, after)) = self.tries.kept_back.get(&(account, share.id.to_string()))
                && let Some(mut funds) = self.accounts.get(&account)
                && funds.check_controls(account, amount, &share.moves, &self.days.counted_at).is_ok()
                && (kept == i64::MAX
                    || after.is_some_and(|id| self.check_key(&Id::of(&id), account, None, false).is_ok())
                    || funds.reserve(account, amount.saturating_sub(kept)).is_err())
            {
                return refuse(
                    Cause::InsufficientFunds,
                    "the funds are kept for a payment that is queued ahead",
                );
            }
        }
        Ok(())
    }

    #[cold]
    pub(super) fn note_offer(&mut self, name: TryName, share: &PackedShare) {
        self.has_rare_rows = true;
        for it in share.debits() {
            let key = (it.account, name);
            self.tries
                .offers
                .insert(&key, &self.tries.offers.get(&key).unwrap_or(0).saturating_add(it.amount));
        }
    }

    pub(super) fn forget_offer(&mut self, name: TryName, share: &PackedShare) {
        if self.has_rare_rows {
            share.debits().for_each(|it| _ = self.tries.offers.remove(&(it.account, name)));
        }
    }

    /// Whether the accounts would take a share that they have declined, but for offers.
    #[cold]
    pub(super) fn is_behind_offers(&self, share: &PackedShare) -> bool {
        if !self.has_rare_rows {
            return false;
        }
        let (mut accounts, mut has_offers) = (std::collections::BTreeMap::new(), false);
        let fits = share.debits().all(|it| {
            let funds = accounts.entry(it.account).or_insert_with(|| {
                let mut funds = self.accounts.get(&it.account)?;
                let offers = self.tries.offers.iter_from(&(it.account, TryName::default())).take(MAX_LEGS);
                for ((_, name), amount) in offers.take_while(|(key, _)| key.0 == it.account) {
                    if self.tries.is_held(name) {
                        funds.end(amount, Decision::Release);
                        has_offers = true;
                    }
                }
                Some(funds)
            });
            funds.as_mut().is_some_and(|funds| {
                funds.check_controls(it.account, it.amount, &share.moves, &self.days.counted_at).is_ok()
                    && funds.reserve(it.account, it.amount).is_ok()
            })
        });
        fits && has_offers
    }
}

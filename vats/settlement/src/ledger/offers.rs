//! An *offer* is a try that may wait. It is made again and again while another ledger's limit is short, and holds its payer's
//! money each time. So its hold never refunds another try.
//!
//! An offer may come long after it left its bank's queue. So the ledger keeps back what the bank wants for those ahead of it.

use vatkeep_sdk::prelude::*;

use super::{Ledger, TryName, share::PackedShare};
use crate::{
    Cause, Decision,
    cause::Reason,
    id::Id,
    wire::{MAX_LEGS, Move, Objection},
};

impl Ledger {
    pub(super) fn set_kept_back(&mut self, account: u64, id: &Id, amount: i64) {
        match amount {
            1.. => self.tries.kept_back.insert(&(account, id.to_string()), &amount),
            _ => _ = self.tries.kept_back.remove(&(account, id.to_string())),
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
            if let Some(kept) = self.tries.kept_back.get(&(account, share.id.to_string()))
                && let Some(mut funds) = self.accounts.get(&account)
                && funds.check_controls(account, amount, &share.moves, &self.days.counted_at).is_ok()
                && (kept == i64::MAX || funds.reserve(account, amount.saturating_sub(kept)).is_err())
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

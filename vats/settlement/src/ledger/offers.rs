//! An *offer* is a try that may wait. It is made again and again while another ledger's limit is short, and holds its payer's
//! money each time. So its hold never refunds another try.
//!
//! An offer may come long after it left its bank's queue. So the ledger keeps back what the bank wants for those ahead of it.
//! Many leave together. Their payer's ledger takes each only after the one before, and their payee's lets none of a message
//! use the room in its limit that an earlier one lacked.
//!
//! Each account's offers have a running total, so a short payment costs one look-up however many there are.

use vatkeep_sdk::prelude::*;

use super::{
    Ledger, TryName,
    share::{PackedShare, Unread},
};
use crate::{
    Cause, Decision, SLICE_ROWS,
    cause::Reason,
    id::Id,
    wire::{Move, Objection},
};

/// An account, and the try that holds its money.
type OfferName = (u64, TryName);

/// No account has this number.
const PAST_ALL: OfferName = (u64::MAX, (0, 0));

/// The offers that are on hold.
#[section]
#[derive(Default)]
pub(super) struct Offers {
    #[map(name = "offers")]
    amounts: Map<OfferName, i64>,
    /// By account, the sum of those before `uncounted`.
    #[map(name = "offered")]
    totals: Map<u64, i64>,
    /// One row: the first that is in no total. With none, an earlier version has left them all so.
    #[map(name = "uncounted_offers")]
    uncounted: Map<u8, OfferName>,
}

impl Offers {
    pub fn begin_empty(&mut self) {
        self.uncounted.insert(&0, &PAST_ALL);
    }

    fn first_uncounted(&self) -> OfferName {
        self.uncounted.get(&0).unwrap_or_default()
    }

    fn add_to_total(&mut self, account: u64, amount: i64) {
        match self.totals.get(&account).unwrap_or(0).saturating_add(amount) {
            0.. => _ = self.totals.remove(&account),
            total => self.totals.insert(&account, &total),
        }
    }

    fn count(&mut self, name: OfferName, amount: i64) {
        if name < self.first_uncounted() {
            self.add_to_total(name.0, amount);
        }
    }

    /// How much of what an account has on hold may be for offers. Until they are counted, all of it may.
    fn share_of(&self, account: u64, held: i64) -> i64 {
        match account < self.first_uncounted().0 {
            true => self.totals.get(&account).map_or(0, |total| total.saturating_neg().min(held)),
            false => held,
        }
    }
}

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
            let (key, amounts) = ((it.account, name), &mut self.offers.amounts);
            amounts.insert(&key, &amounts.get(&key).unwrap_or(0).saturating_add(it.amount));
            self.offers.count(key, it.amount);
        }
    }

    pub(super) fn forget_offer(&mut self, name: TryName, share: &PackedShare) {
        for it in share.debits().filter(|_| self.has_rare_rows) {
            if let Some(amount) = self.offers.amounts.remove(&(it.account, name)) {
                self.offers.count((it.account, name), amount.saturating_neg());
            }
        }
    }

    /// Adds a slice of an earlier version's offers to their totals. Returns whether none is left.
    pub(super) fn count_offers(&mut self) -> bool {
        let from = self.offers.first_uncounted();
        if from == PAST_ALL {
            return true;
        }
        let offers = self.offers.amounts.iter_from(&from).take(10 * SLICE_ROWS).sliced();
        let offers = Vec::from_iter(offers.map(|(name, amount)| (name, amount, self.tries.is_held(name.1))));
        for &(name, amount, is_held) in &offers {
            match is_held {
                true => self.offers.add_to_total(name.0, amount),
                false => _ = self.offers.amounts.remove(&name),
            }
        }
        let next = self.offers.amounts.iter_after(Some(offers.last().map_or(&from, |it| &it.0))).next();
        self.offers.uncounted.insert(&0, &next.map_or(PAST_ALL, |(name, _)| name));
        next.is_none()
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
                let offered = self.offers.share_of(it.account, funds.show(it.account).held);
                funds.end(-offered, Decision::Release);
                has_offers |= offered > 0;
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

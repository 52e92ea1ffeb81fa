//! An *offer* is a try that may wait. It is made again and again while another ledger's limit is short, and holds its payer's
//! money each time. So its hold never refunds another try.

use super::{Ledger, TryName};
use crate::{
    Decision,
    wire::{MAX_LEGS, Share},
};

impl Ledger {
    #[cold]
    pub(super) fn note_offer(&mut self, name: TryName, share: &Share) {
        self.has_rare_rows = true;
        for it in share.debits() {
            let key = (it.account, name);
            self.tries
                .offers
                .insert(&key, &self.tries.offers.get(&key).unwrap_or(0).saturating_add(it.amount));
        }
    }

    pub(super) fn forget_offer(&mut self, name: TryName, share: &Share) {
        if self.has_rare_rows {
            share.debits().for_each(|it| _ = self.tries.offers.remove(&(it.account, name)));
        }
    }

    /// Whether the accounts would take a share that they have declined, but for offers.
    #[cold]
    pub(super) fn is_behind_offers(&self, share: &Share) -> bool {
        if !self.has_rare_rows {
            return false;
        }
        let (mut accounts, mut has_offers) = (std::collections::BTreeMap::new(), false);
        let fits = share.debits().all(|it| {
            let funds = accounts.entry(it.account).or_insert_with(|| {
                let mut funds = self.accounts.get(&it.account)?;
                let offers = self.tries.offers.iter_from(&(it.account, TryName::default())).take(MAX_LEGS);
                for ((_, name), amount) in offers.take_while(|(key, _)| key.0 == it.account) {
                    if self.tries.held.contains(&name) {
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

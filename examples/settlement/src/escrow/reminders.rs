//! A refund uses up its ID at the paying account's ledger, but leaves no line from which a restored ledger could get that
//! back. So the escrow keeps each ledger's refunds, pruned or not, and `connect` gives them to one that is closed.

use vatkeep_sdk::prelude::*;

use super::{Closer, Escrow, Label, Posting, Record, closer::CloserCalls};
use crate::{MandateCalls, SLICE_ROWS};

/// A ledger's name, a settlement's number, and a paying account.
pub(super) type RefundKey = (String, u64, u64);

impl Escrow {
    pub(super) fn keep_refund(&mut self, number: u64, id: &str, record: &Record) {
        for Posting { ledger, account, amount, .. } in record.postings() {
            if let (Label::Connected(name), ..0) = (ledger, amount) {
                self.refunds.insert(&(name, number, account), &id.to_owned());
            }
        }
    }

    fn refunds_from(&self, from: &RefundKey) -> impl Iterator<Item = (RefundKey, String)> {
        self.refunds.iter_from(from).take_while(|(key, _)| key.0 == from.0)
    }

    /// The call that gives a ledger its refunds, if it has any.
    pub(super) fn begin_reminding(&self, this: Ref<Self>, ledger: &str) -> Option<Promise<()>> {
        let (first, _) = self.refunds_from(&(ledger.to_owned(), 0, 0)).next()?;
        Some(Closer::of(this).remind(first))
    }

    /// Returns whether the ledger wants more, and where to go on from.
    pub(super) fn remind_of_slice(&self, from: &RefundKey) -> Result<(Promise<bool>, Option<RefundKey>)> {
        let mut refunds = self.refunds_from(from);
        let slice: Vec<_> =
            refunds.by_ref().take(SLICE_ROWS).map(|((.., account), id)| (id, account)).collect();
        Ok((self.connected(&from.0)?.mandate.remind(slice), refunds.next().map(|(next, _)| next)))
    }
}

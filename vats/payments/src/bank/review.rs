//! A refund has no line, and its note may have been lost. So a restored bank asks its ledger about each open order.

use vatkeep_sdk::prelude::*;

use super::{Bank, orders::refund, sendings::IdState};
use crate::{
    SLICE_ROWS,
    companion::{Companion, Reading},
    messages::REFUNDED_BEFORE,
};

#[record]
#[derive(Default)]
pub(super) struct Review {
    history: u64,
    /// The last that it has asked about, until it has ended.
    after: Option<super::queue::Due>,
}

impl Review {
    pub fn has_ended(&self) -> bool {
        self.history == incarnation() && self.after.is_none()
    }
}

/// Reviews a slice, if any is left. Returns how to rest after it.
pub(super) async fn go_on(bank: Ref<Bank>) -> Option<Reading> {
    let most = page_of(SLICE_ROWS);
    let (history, ledger, slice) = bank.read(|bank| {
        let after = bank.review.after.as_ref().filter(|_| bank.review.history == incarnation());
        let slice = || Vec::from_iter(bank.deadlines.iter_after(after).take(most));
        (!bank.is_ready()).then(|| (incarnation(), bank.place.party, slice()))
    })?;
    let asked = Vec::from_iter(slice.iter().map(|(due, id)| ledger.call::<IdState>("await_id", (due.0, id))));
    let Ok(states) = join_all(&asked).await.into_iter().collect::<Result<Vec<_>>>() else {
        return Some(Reading::Unsure);
    };
    if slice.len() < most && super::turns::resume(ledger).await.is_err() {
        return Some(Reading::Unsure);
    }
    bank.update(|bank| {
        for ((due, id), state) in slice.iter().zip(&states) {
            let key = (due.0, id.clone());
            // A note that was on its way in the backup is written anew.
            bank.receipt(&super::log::of_order(&key));
            if let Some(kept) = bank.orders.get(&key).filter(|it| it.payment.is_open())
                && *state == IdState::Refunded
            {
                bank.end_order(&kept, refund(REFUNDED_BEFORE));
            }
        }
        bank.moves.inherited = bank.serial;
        bank.review = Review { history, after: slice.get(most - 1).map(|(due, _)| *due) };
    });
    Some(Reading::Behind)
}

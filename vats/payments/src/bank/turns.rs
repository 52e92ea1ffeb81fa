//! An offer cannot be called back from a hub, so it is the ledger that lets it take funds, or turns it back.
//!
//! The ledger turns back each queued order but those that have *left* in their turn. One that joins the queue takes that turn
//! from those behind it. The bank and its ledger share a kernel, so the ledger hears of these in their order.

use vatkeep_sdk::prelude::*;

use super::{Bank, Kept, OrderKey, THE_LEDGER, queue::Turn};
use crate::{PATIENCE, answer_if_served, heard};

/// As the amount that an offer must leave.
const NOT_ITS_TURN: i64 = i64::MAX;

impl Bank {
    fn keep_back(&self, account: u64, id: &str, amount: i64) -> Promise<()> {
        self.place.party.call("keep_back", (account, id, amount))
    }

    pub(super) fn turn_back(&self, kept: &Kept) {
        kept.turn().inspect(|_| _ = self.keep_back(kept.payment.account, &kept.payment.id, NOT_ITS_TURN));
    }

    pub(super) fn turn_back_those_behind(&self, turn: Turn) -> Vec<Promise<()>> {
        let behind = self.left.iter_after(Some(&turn)).take_while(|(it, _)| it.0 == turn.0);
        behind.map(|(_, id)| self.keep_back(turn.0, &id, NOT_ITS_TURN)).collect()
    }

    /// It must leave the account so much for those that it passes.
    pub(super) fn give_turn(&mut self, kept: &Kept, kept_back: i64) {
        if let Some(turn) = kept.turn() {
            self.left.insert(&turn, &kept.payment.id);
            _ = self.keep_back(turn.0, &kept.payment.id, kept_back);
        }
    }

    /// The same for those that leave together, each of which the ledger takes only after the one before.
    pub(super) fn give_turns(&mut self, account: u64, run: &[(Kept, i64)]) -> Promise<()> {
        self.left.set_many(run.iter().filter_map(|(it, _)| Some((it.turn()?, Some(&it.payment.id)))));
        let offers = Vec::from_iter(run.iter().map(|(kept, kept_back)| (&kept.payment.id, kept_back)));
        self.place.party.call("keep_back_all", (account, offers, true))
    }

    /// For one whose offer has ended, and left it in the queue.
    pub(super) fn end_turn(&mut self, kept: &Kept) {
        if !self.is_in_doubt(&kept.payment.key())
            && kept.turn().is_some_and(|it| self.left.remove(&it).is_some())
        {
            self.turn_back(kept);
        }
    }

    pub(super) fn forget_turn(&mut self, turn: Turn, id: &str) {
        self.left.remove(&turn);
        _ = self.keep_back(turn.0, id, 0);
    }
}

/// Returns once nothing that has left from behind this order can take its funds.
pub(super) async fn secure(bank: Ref<Bank>, key: &OrderKey) -> Result<()> {
    let calls = bank.read(|bank| {
        let turn = bank.orders.get(key).filter(|it| it.payment.is_open()).and_then(|it| it.turn());
        turn.map_or_else(Vec::new, |turn| bank.turn_back_those_behind(turn))
    });
    // The ledger answers them in order.
    let Some(&last) = calls.last() else { return Ok(()) };
    answer_if_served(THE_LEDGER, PATIENCE, last).await?;
    let has_failed = |call: &&Promise<()>| {
        call.settled().is_none_or(|it| it.is_err_and(|it| it.code() != Some(Code::NoSuchMethod)))
    };
    calls.iter().find(has_failed).map_or(Ok(()), |call| heard(THE_LEDGER, call.settled()))
}

/// Tells the ledger that it has heard of every queued order in this history.
pub(super) async fn resume(ledger: Ref) -> Result<()> {
    answer_if_served::<()>(THE_LEDGER, PATIENCE, ledger.call("resume_offers", ())).await.map(drop)
}

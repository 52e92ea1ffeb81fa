//! Whether a payment that a hub has turned down may be paid all the same.
//!
//! It may while the ledger has its ID on hold, or while an earlier *sending* of it, to any hub, has had no clear answer.

use vatkeep_sdk::{abi::Effect, prelude::*};

use super::{Bank, OrderKey, THE_LEDGER};
use crate::{PATIENCE, answer, companion::catch_up, has_code, is_lasting, messages::Status};

/// As the ledger says it.
#[record]
#[derive(Clone, Copy, PartialEq)]
#[serde(rename_all = "snake_case")]
pub(super) enum IdState {
    Unused,
    Held,
    Paid,
    Refunded,
    TooOld,
}

#[record(compact)]
pub(super) struct Sending {
    hub: String,
    answer: Promise<Status>,
}

impl Bank {
    /// The sendings that may have paid, or may yet, newest first.
    fn doubts(&self, key: &OrderKey) -> Vec<Sending> {
        let (mut sendings, mut heard) = (self.sendings.get(key).unwrap_or_default(), Vec::new());
        sendings.retain(|Sending { hub, answer }| {
            // A hub takes a bank's calls in order, so some answers speak for the earlier ones too.
            let (is_in_doubt, covers_earlier) = match answer.settled() {
                _ if heard.contains(hub) => return false,
                None => (true, false),
                Some(Ok(_)) => (true, true),
                Some(Err(error)) if error.code() != Some(Code::Threw) => {
                    [error.effect() != Some(Effect::DidNotRun); 2].into()
                }
                Some(Err(error)) if has_code(&error, &["under_way", "unavailable"]) => (true, true),
                Some(Err(error)) => {
                    (false, is_lasting(&error) || has_code(&error, &["insufficient_funds", "over_limit"]))
                }
            };
            heard.extend(covers_earlier.then(|| hub.clone()));
            is_in_doubt
        });
        sendings
    }

    pub(super) fn is_in_doubt(&self, key: &OrderKey) -> bool {
        !self.doubts(key).is_empty()
    }

    /// Whether the present hub has yet to answer a sending.
    pub(super) fn awaits_answer(&self, key: &OrderKey) -> bool {
        self.doubts(key).iter().any(|it| Some(&it.hub) == self.hub.as_ref() && it.answer.settled().is_none())
    }

    pub(super) fn note_sending(&mut self, key: &OrderKey, hub: String, answer: Promise<Status>) {
        let mut sendings = self.doubts(key);
        sendings.insert(0, Sending { hub, answer });
        self.sendings.insert(key, &sendings);
    }
}

/// If it is paid, the bank has read its line by then.
pub(super) async fn id_state(bank: Ref<Bank>, key: &OrderKey) -> Result<IdState> {
    ask_ledger(bank, "id_state", key).await
}

/// The same, and no prune makes the ID too old from now on.
pub(super) async fn await_id(bank: Ref<Bank>, key: &OrderKey) -> Result<IdState> {
    ask_ledger(bank, "await_id", key).await
}

async fn ask_ledger(bank: Ref<Bank>, method: &str, (account, id): &OrderKey) -> Result<IdState> {
    let state =
        answer(THE_LEDGER, PATIENCE, bank.read(|bank| bank.place.party).call(method, (account, id))).await?;
    if state == IdState::Paid {
        catch_up(bank).await?;
    }
    Ok(state)
}

/// The same, but an ID that a sending may yet take counts as held.
pub(super) async fn prospect(bank: Ref<Bank>, key: &OrderKey) -> Result<IdState> {
    let state = id_state(bank, key).await?;
    Ok(if state == IdState::Unused && bank.read(|bank| bank.is_in_doubt(key)) {
        IdState::Held
    } else {
        state
    })
}

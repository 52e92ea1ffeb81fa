//! Whether a payment that a hub has turned down may be paid all the same.
//!
//! It may while the ledger has its ID on hold, or while an earlier *sending* of it, to any hub, has had no clear answer.

use std::collections::BTreeSet;

use vatkeep_sdk::{abi::Effect, granted, prelude::*};

use super::{Bank, Kept, OrderKey, RELAYED, THE_HUB, THE_LEDGER, funds_if_any};
use crate::{
    PATIENCE, answer, answer_if_served,
    companion::catch_up,
    for_now, has_code,
    hub::{self, Switch, SwitchCalls},
    is_lasting,
    messages::{Outcome, Status},
};

/// As the ledger says it.
#[record]
#[derive(Clone, Copy, PartialEq)]
#[serde(rename_all = "snake_case")]
pub enum IdState {
    Unused,
    Held,
    Paid,
    Refunded,
    TooOld,
}

#[record(compact)]
pub(super) struct Sending {
    hub: String,
    /// None if it is only presumed.
    answer: Option<Promise<Status>>,
}

/// For the failure of a sending's call.
pub(super) fn did_not_run(error: &Error) -> bool {
    error.code() != Some(Code::Threw) && error.effect() == Some(Effect::DidNotRun)
}

/// For the failure of a list's call: whether it did nothing, and its items may fare better alone.
pub(super) fn is_too_much(error: &Error) -> bool {
    use Code::{NoSuchMethod, OutOfFuel, OutOfMemory, Trapped};
    matches!(error.code(), Some(NoSuchMethod | Trapped | OutOfFuel | OutOfMemory)) && did_not_run(error)
}

/// For a hub's own refusal.
pub(super) fn is_in_doubt_after(error: &Error) -> bool {
    has_code(error, &["under_way", "unavailable"])
}

impl Bank {
    /// The sendings that may have paid, or may yet, newest first.
    fn doubts(&self, key: &OrderKey) -> Vec<Sending> {
        let (mut sendings, mut heard) = (self.sendings.get(key).unwrap_or_default(), Vec::new());
        sendings.retain(|Sending { hub, answer }| {
            // A hub takes a bank's calls in order, so some answers speak for the earlier ones too.
            let (is_in_doubt, covers_earlier) = match answer.and_then(Promise::settled) {
                _ if heard.contains(hub) => return false,
                None => (true, false),
                Some(Ok(_)) => (true, true),
                Some(Err(error)) if error.code() != Some(Code::Threw) => [!did_not_run(&error); 2].into(),
                Some(Err(error)) if is_in_doubt_after(&error) => (true, true),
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
        !self.doubts(key).is_empty() || self.lots.order(key).is_some_and(|it| !it.payment.outcome.is_final())
    }

    /// Whether the present hub has yet to answer a sending.
    pub(super) fn awaits_answer(&self, key: &OrderKey) -> bool {
        self.doubts(key).iter().any(|it| {
            Some(&it.hub) == self.hub.as_ref() && it.answer.is_some_and(|it| it.settled().is_none())
        })
    }

    pub(super) fn is_at_another_hub(&self, key: &OrderKey) -> bool {
        self.doubts(key).iter().any(|it| Some(&it.hub) != self.hub.as_ref())
    }

    /// If it is pending, the hubs that only a new question can make say that it did nothing there.
    pub(super) fn stranded_at(&self, key: &OrderKey) -> Vec<String> {
        if self.order(key).is_none_or(|it| it.payment.outcome != Outcome::Pending)
            || self.lots.is_on_its_way(key)
        {
            return Vec::new();
        }
        let doubts = self.doubts(key);
        let mut hubs = BTreeSet::from_iter(doubts.iter().map(|it| it.hub.clone()));
        hubs.extend(self.hub.clone().filter(|_| doubts.is_empty()));
        for unanswered in doubts.iter().filter(|it| it.answer.is_some_and(|it| it.settled().is_none())) {
            hubs.remove(&unanswered.hub);
        }
        hubs.into_iter().filter(|hub| !hub.is_empty()).collect()
    }

    /// Stores a pending order, which is in doubt until the hub has answered a later sending.
    pub(super) fn presume_sent(&mut self, kept: &Kept) {
        let key = &kept.payment.key();
        self.orders.insert(key, kept);
        if !self.is_in_doubt(key) {
            let hub = self.hub.clone().unwrap_or_default();
            self.sendings.insert(key, &vec![Sending { hub, answer: None }]);
        }
    }

    pub(super) fn end_presumption(&mut self, key: &OrderKey) {
        if self.orders.get(key).is_some_and(|it| it.payment.outcome == Outcome::Pending)
            && self.doubts(key).iter().all(|it| it.answer.is_none())
        {
            self.sendings.remove(key);
            self.forget_order(key);
        }
    }

    pub(super) fn note_sending(&mut self, key: &OrderKey, hub: String, answer: Promise<Status>) {
        // Its answer can then speak for that of a trip which is lost.
        if self.lots.is_overdue(key) {
            self.spill(key);
        }
        let mut sendings = self.doubts(key);
        sendings.insert(0, Sending { hub, answer: Some(answer) });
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
    if state == IdState::Unused && funds_if_any(bank, *account).await?.is_none() {
        return ask_keeper(bank, *account, id).await;
    }
    if state == IdState::Paid {
        catch_up(bank).await?;
    }
    Ok(state)
}

/// A ledger calls every ID unused at an account that it lacks, though that may have been split off, and have paid.
async fn ask_keeper(bank: Ref<Bank>, account: u64, id: &str) -> Result<IdState> {
    let Some(hub) = bank.read(|bank| bank.hub.clone()) else { return Ok(IdState::Unused) };
    let asked = granted::<Switch>(&hub, hub::GRANT).with_expiry(PATIENCE).split_off_id_state(account, id);
    match answer_if_served(THE_HUB, RELAYED, asked).await {
        Err(error) if is_lasting(&error) => Err(for_now("unavailable", error.message())),
        Ok(None | Some(None)) if may_have_paid_unseen(bank).await? => Err(for_now(
            "unavailable",
            format_args!(
                "neither the ledger nor the hub knows account {account}. Unless that is mistyped, version 0.6 may have paid \
                 `{id}` from a split-off ledger: call `split` at this hub's escrow"
            ),
        )),
        answer => Ok(answer?.flatten().unwrap_or(IdState::Unused)),
    }
}

/// Version 0.6 paid from split-off accounts, and an escrow knows only its own splits.
async fn may_have_paid_unseen(bank: Ref<Bank>) -> Result<bool> {
    let (ledger, is_from_0_6) = bank.read(|bank| (bank.place.party, bank.is_from_0_6()));
    let past = answer_if_served::<(bool, u32)>(THE_LEDGER, PATIENCE, ledger.call("past", ())).await?;
    Ok(past.map_or(is_from_0_6, |(has_run_0_6, escrows)| (has_run_0_6 || is_from_0_6) && escrows > 1))
}

/// The same, but an ID that a sending may yet take counts as held.
pub(super) async fn prospect(bank: Ref<Bank>, key: &OrderKey) -> Result<IdState> {
    let state = id_state(bank, key).await?;
    Ok(
        if state == IdState::Unused && bank.read(|bank| bank.is_in_doubt(key) || bank.may_be_left_behind(key))
        {
            IdState::Held
        } else {
            state
        },
    )
}

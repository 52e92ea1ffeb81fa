//! A bank's payment as a settlement.
//!
//! To *void* an ID is to settle it with legs that can never commit. The paying account's ledger then keeps it as refunded, so
//! a payment that was cancelled, declined or has expired stays unpaid at every escrow, and after every restore.

use vatkeep_sdk::prelude::*;

use super::{Hub, check_seat, lists, members};
use crate::{
    PATIENCE, Page, Refusal, answer,
    bank::IdState,
    check_text,
    companion::catch_up,
    for_now, has_code,
    messages::{
        EXPIRED, LEDGER_UNAVAILABLE, Mode, Outcome, PAID_BEFORE, REFUNDED_BEFORE, Side, Status, TIME_IS_UP,
        Transfer, Unended, VOIDED,
    },
    refusal, under_way,
};

const TIMEOUT_MS: u64 = 60_000;
/// How long after its timeout a settlement's answer is waited for.
pub(super) const GRACE_MS: u64 = 2000;
/// No ledger can open it.
const NO_ACCOUNT: u64 = u64::MAX;

#[record]
struct Settlement {
    id: String,
    legs: Vec<Leg>,
    timeout_ms: u64,
    reference: Option<String>,
    may_wait: bool,
    id_per_payer: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    deadline: Option<Time>,
}

#[record]
struct Leg {
    ledger: Ref,
    account: u64,
    amount: i64,
}

impl Transfer {
    /// `None` if it is to be voided.
    pub(super) fn time_to_pay(&self, now: Time) -> Option<u64> {
        let left_ms = self.deadline.map_or(TIMEOUT_MS, |it| it.0.saturating_sub(now.0).min(TIMEOUT_MS));
        (self.mode != Mode::Void && left_ms > 0).then_some(left_ms)
    }
}

/// Those of a transfer's settlement that differ if it voids the ID. The payee's ledger is then the payer's.
pub(super) struct Terms {
    pub is_void: bool,
    pub account: u64,
    pub amount: i64,
    pub reference: Option<String>,
    pub timeout_ms: u64,
    pub may_wait: bool,
    pub deadline: Option<Time>,
}

impl Terms {
    /// With no time to pay in, it voids the ID.
    pub fn of(transfer: &Transfer, pay_within_ms: Option<u64>) -> Self {
        let is_void = pay_within_ms.is_none();
        let (account, amount, reference) = match is_void {
            true => (NO_ACCOUNT, 1, Some(VOIDED.to_owned())),
            false => (transfer.payee.account, transfer.amount, transfer.reference.clone()),
        };
        let (timeout_ms, may_wait) =
            (pay_within_ms.unwrap_or(TIMEOUT_MS), transfer.mode == Mode::Offer && !is_void);
        let deadline = transfer.deadline.filter(|_| !is_void);
        Self { is_void, account, amount, reference, timeout_ms, may_wait, deadline }
    }
}

/// The status of a settlement that has the ID, and is not known to have the same terms.
#[record]
struct Other {
    outcome: Outcome,
    #[serde(default)]
    pruned: bool,
}

/// A bank knows its payments only from the ledger beside it, so it may not debit one that was split off from that.
async fn teller(hub: Ref<Hub>, escrow: Ref, ledger: &str) -> Result<Ref> {
    check_text("a ledger's name", ledger, 64)?;
    if let Some(teller) = hub.read(|hub| hub.home_tellers.get(ledger)) {
        return Ok(teller);
    }
    let teller = escrow.call::<Ref>("home_teller", (ledger,));
    let teller = answer("the escrow", PATIENCE, teller).await;
    let teller = teller.map_err(|error| match error.data::<Refusal>() {
        Some(_) => error,
        None => refusal("no_bank", error.message()),
    })?;
    hub.update(|hub| hub.home_tellers.insert(ledger, &teller));
    Ok(teller)
}

/// The same for each of these ledgers, if it has one, and whether it has waited for the escrow. It does so once at most.
pub(super) async fn home_tellers(hub: Ref<Hub>, escrow: Ref, ledgers: &[&str]) -> (Vec<Option<Ref>>, bool) {
    let is_name = |it: &str| check_text("a ledger's name", it, 64).is_ok();
    let find = |hub: &Hub, it: &str| is_name(it).then(|| hub.home_tellers.get(it)).flatten();
    let mut tellers = hub.read(|hub| Vec::from_iter(ledgers.iter().map(|it| find(hub, it))));
    let lacking =
        Vec::from_iter((0..ledgers.len()).filter(|it| tellers[*it].is_none() && is_name(ledgers[*it])));
    if lacking.is_empty() {
        return (tellers, false);
    }
    let asked = Vec::from_iter(lacking.iter().map(|it| escrow.call::<Ref>("home_teller", (ledgers[*it],))));
    for (place, teller) in
        lacking.into_iter().zip(timeout(PATIENCE, join_all(&asked)).await.unwrap_or_default())
    {
        tellers[place] =
            teller.ok().inspect(|it| hub.update(|hub| hub.home_tellers.insert(ledgers[place], it)));
    }
    (tellers, true)
}

async fn teller_of_all(hub: Ref<Hub>, escrow: Ref, ledger: &str) -> Result<Ref> {
    if let Some(teller) = hub.read(|hub| hub.tellers.get(ledger)) {
        return Ok(teller);
    }
    let teller =
        answer("the escrow", PATIENCE, escrow.call("teller", (ledger, vec![(0_u64, u64::MAX)]))).await?;
    hub.update(|hub| hub.tellers.insert(ledger, &teller));
    Ok(teller)
}

/// What the escrow has under the ID, on whatever terms.
async fn status_of(escrow: Ref, own: &str, account: u64, id: &str) -> Result<Option<Status>> {
    let payer = Side { ledger: own.to_owned(), account };
    answer("the escrow", PATIENCE, escrow.call("status_of", (id, payer))).await
}

pub(super) async fn escrow_and_name(hub: Ref<Hub>, bank: &str) -> Result<(Ref, String)> {
    Ok((hub.read(|hub| hub.place.party), members::name_of(hub, bank).await?))
}

/// Returns once the escrow is whole, and has each transfer that came earlier. Those first ask it for a seat and two tellers at most.
async fn let_earlier_arrive(hub: Ref<Hub>, bank: &str) -> Result<(Ref, String)> {
    lists::flush(hub);
    escrow_and_name(hub, bank).await?;
    for _ in 0..3 {
        catch_up(hub).await?;
    }
    escrow_and_name(hub, bank).await
}

pub(super) async fn unended(hub: Ref<Hub>, bank: &str, after: Option<u64>) -> Result<Page<Unended, u64>> {
    let (escrow, own) = match after {
        None => let_earlier_arrive(hub, bank).await?,
        Some(_) => escrow_and_name(hub, bank).await?,
    };
    answer("the escrow", PATIENCE, escrow.call("unended", (own, after))).await
}

pub(super) async fn probe(hub: Ref<Hub>, bank: &str, account: u64, id: &str) -> Result<Status> {
    let (escrow, own) = let_earlier_arrive(hub, bank).await?;
    let status = status_of(escrow, &own, account, id).await?;
    status.ok_or_else(|| refusal("no_payment", format!("the hub is not paying `{id}`")))
}

pub(super) async fn vet(hub: Ref<Hub>, ledger: &str) -> Result<()> {
    teller(hub, hub.read(|hub| hub.place.party), ledger).await.map(drop)
}

/// A bank takes a lasting error to mean that this hub is not paying the ID.
pub(super) async fn make(hub: Ref<Hub>, bank: &str, transfer: &Transfer) -> Result<Status> {
    ensure!(transfer.amount > 0, "an amount must be above zero");
    lists::flush(hub);
    let (escrow, ref own) = escrow_and_name(hub, bank).await?;
    let (tellers, within_ms) = match prepare(hub, escrow, bank, own, transfer).await {
        Ok(prepared) => prepared,
        Err(error) => {
            let is_open = status_of(escrow, own, transfer.account, &transfer.id)
                .await?
                .is_some_and(|it| !it.outcome.is_final());
            return Err(if is_open { under_way(&transfer.id) } else { error });
        }
    };
    let (mut payer, is_void) = (tellers[0], within_ms.is_none());
    // An escrow of version 0.7 takes no deadline, so there a queued payment has only its timeout.
    let is_undated = transfer.mode == Mode::Offer && !is_void && hub.read(|hub| hub.seats.is_escrow_old);
    let transfer = &Transfer { deadline: transfer.deadline.filter(|_| !is_undated), ..transfer.clone() };
    let mut answer = settle(escrow, own, tellers, transfer, within_ms).await;
    // Version 0.6 paid from split-off accounts too, and a repeat gets that outcome.
    if answer.as_ref().is_err_and(|error| has_code(error, &["not_allowed"]))
        && has_ended_at_split_off_ledger(escrow, own, transfer).await?
    {
        payer = teller_of_all(hub, escrow, own).await?;
        answer = settle(escrow, own, [payer, tellers[1]], transfer, within_ms).await;
    }
    // An ID that has ended cannot pay again, so it is safe to ask whether it ended in the other form.
    if answer.as_ref().is_err_and(|error| has_code(error, &["id_used", PAID_BEFORE])) {
        let tellers = [payer, teller(hub, escrow, &transfer.payee.ledger).await?];
        answer = settle(escrow, own, tellers, transfer, is_void.then_some(TIMEOUT_MS)).await;
    }
    answer
}

/// Whether [`make`] goes on after this answer to its first settlement.
pub(super) fn may_have_another_form(error: &Error) -> bool {
    has_code(error, &["not_allowed", "id_used", PAID_BEFORE])
}

pub(super) async fn split_off_id_state(
    escrow: Ref,
    own: &str,
    account: u64,
    id: &str,
) -> Result<Option<IdState>> {
    let payer = Side { ledger: own.to_owned(), account };
    answer("the escrow", PATIENCE, escrow.call("split_off_id_state", (id, payer))).await
}

async fn has_ended_at_split_off_ledger(escrow: Ref, own: &str, transfer: &Transfer) -> Result<bool> {
    let (id, account) = (&transfer.id, transfer.account);
    if status_of(escrow, own, account, id).await?.is_some_and(|it| !it.outcome.is_final()) {
        return Err(under_way(id));
    }
    match split_off_id_state(escrow, own, account, id).await? {
        None | Some(IdState::Unused) => Ok(false),
        Some(IdState::Held) => Err(under_way(id)),
        Some(IdState::Paid | IdState::Refunded | IdState::TooOld) => Ok(true),
    }
}

/// Returns both tellers, and how long there is to pay. A void needs nothing of its payee.
async fn prepare(
    hub: Ref<Hub>,
    escrow: Ref,
    bank: &str,
    own: &str,
    transfer: &Transfer,
) -> Result<([Ref; 2], Option<u64>)> {
    let payer = teller(hub, escrow, own).await?;
    let prepared = match transfer.time_to_pay(now()) {
        None => ([payer; 2], None),
        _ => ([payer, teller(hub, escrow, &transfer.payee.ledger).await?], transfer.time_to_pay(now())),
    };
    check_seat(hub, bank, own).map(|()| prepared)
}

/// With no time to pay in, it voids the ID.
async fn settle(
    escrow: Ref,
    own: &str,
    [payer, payee]: [Ref; 2],
    transfer: &Transfer,
    pay_within_ms: Option<u64>,
) -> Result<Status> {
    let Terms { is_void, account, amount, reference, timeout_ms, may_wait, deadline } =
        Terms::of(transfer, pay_within_ms);
    let legs = vec![
        Leg { ledger: payer, account: transfer.account, amount: -amount },
        Leg { ledger: if is_void { payer } else { payee }, account, amount },
    ];
    let id = transfer.id.clone();
    let settlement = Settlement { id, legs, timeout_ms, reference, may_wait, id_per_payer: true, deadline };
    let mut settling = escrow.call::<Status>("settle", (&settlement,));
    if timeout(Duration::from_millis(timeout_ms + GRACE_MS), settling).await.is_err() {
        check_has_ended(escrow, own, transfer).await?;
        settling = escrow.call("settle", (&settlement,));
    }
    match settling.settled() {
        Some(Err(error)) if is_out_of_reach(&error) => read(transfer, is_void, Err(error)),
        _ => read(transfer, is_void, answer("the escrow", PATIENCE, settling).await),
    }
}

/// A refund's answer waits for a payee's ledger that is cut off. A repeat's does not, and unlike a status it compares the terms.
pub(super) async fn check_has_ended(
    escrow: Ref,
    own: &str,
    Transfer { id, account, .. }: &Transfer,
) -> Result<()> {
    let status = status_of(escrow, own, *account, id).await?;
    status.filter(|it| it.outcome.is_final()).map(drop).ok_or_else(|| under_way(id))
}

/// Unlike the escrow's own silence, this concerns only the payments that need that link.
fn is_out_of_reach(error: &Error) -> bool {
    error.code() == Some(Code::OutboxFull) && error.is_backpressure()
}

/// The escrow's answer, as a bank gets it.
pub(super) fn read(transfer: &Transfer, is_void: bool, answer: Result<Status>) -> Result<Status> {
    let id = &transfer.id;
    let refund =
        |code: &str, reason| Ok(Status { outcome: Outcome::Refunded, code: Some(code.to_owned()), reason });
    match answer {
        // It was not this void that used the ID.
        Ok(status) if status.code.as_deref() == Some(REFUNDED_BEFORE) => Ok(status),
        // A bank has one code for a refund of which it knows nothing more, and this may have been a repeat's.
        Ok(status) if status.code.as_deref() == Some("unknown") => refund(REFUNDED_BEFORE, status.reason),
        Ok(Status { outcome: Outcome::Refunded, .. }) if is_void && transfer.mode == Mode::Void => {
            refund(VOIDED, None)
        }
        Ok(Status { outcome: Outcome::Refunded, .. }) if is_void => match transfer.deadline {
            Some(deadline) if deadline <= now() => refund(EXPIRED, Some(TIME_IS_UP.to_owned())),
            _ => refund(VOIDED, None),
        },
        Ok(status) => Some(status).filter(|it| it.outcome.is_final()).ok_or_else(|| under_way(id)),
        Err(error) if is_out_of_reach(&error) => {
            Err(for_now(LEDGER_UNAVAILABLE, format_args!("a ledger is out of the escrow's reach ({error})")))
        }
        Err(error) => match error.data::<Other>() {
            Some(Other { outcome: Outcome::Committed, .. }) => Err(refusal(PAID_BEFORE, error.message())),
            Some(Other { outcome: Outcome::Refunded, pruned: true }) => {
                refund(REFUNDED_BEFORE, Some(error.message().to_owned()))
            }
            Some(Other { outcome: Outcome::Refunded, .. }) => Err(refusal("id_used", error.message())),
            Some(_) => Err(under_way(id)),
            None => Err(error),
        },
    }
}

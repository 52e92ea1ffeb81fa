//! A bank's payment as a settlement.
//!
//! To *void* an ID is to settle it with legs that can never commit. The paying account's ledger then keeps it as refunded, so
//! a payment that was cancelled, declined or has expired stays unpaid at every escrow, and after every restore.

use vatkeep_sdk::prelude::*;

use super::Hub;
use crate::{
    PATIENCE, Refusal, answer, check_text, for_now,
    messages::{Mode, Outcome, Side, Status, Transfer, VOIDED},
    refusal,
};

const TIMEOUT_MS: u64 = 60_000;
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
}

#[record]
struct Leg {
    ledger: Ref,
    account: u64,
    amount: i64,
}

async fn teller(hub: Ref<Hub>, escrow: Ref, ledger: &str) -> Result<Ref> {
    check_text("a ledger's name", ledger, 64)?;
    if let Some(teller) = hub.read(|hub| hub.tellers.get(ledger)) {
        return Ok(teller);
    }
    let teller = escrow.call::<Ref>("teller", (ledger, vec![(0_u64, u64::MAX)]));
    let teller = answer("the escrow", PATIENCE, teller).await;
    let teller = teller.map_err(|error| match error.data::<Refusal>() {
        Some(_) => error,
        None => refusal("no_bank", error.message()),
    })?;
    hub.update(|hub| hub.tellers.insert(ledger, &teller));
    Ok(teller)
}

pub(super) async fn make(hub: Ref<Hub>, own: &str, transfer: &Transfer) -> Result<Status> {
    ensure!(transfer.amount > 0, "an amount must be above zero");
    let escrow = hub.read(|hub| hub.place.party);
    let tellers = [teller(hub, escrow, own).await?, teller(hub, escrow, &transfer.payee.ledger).await?];
    let left_ms = transfer.deadline.map_or(TIMEOUT_MS, |it| it.0.saturating_sub(now().0).min(TIMEOUT_MS));
    let is_void = transfer.mode == Mode::Void || left_ms == 0;
    let mut answer = settle(escrow, own, tellers, transfer, (!is_void).then_some(left_ms)).await;
    // An ID that has ended cannot pay again, so it is safe to ask whether it ended in the other form.
    if answer.as_ref().is_err_and(|error| error.data::<Refusal>().is_some_and(|it| it.code == "id_used")) {
        answer = settle(escrow, own, tellers, transfer, is_void.then_some(TIMEOUT_MS)).await;
    }
    answer
}

/// With no time to pay in, it voids the ID.
async fn settle(
    escrow: Ref,
    own: &str,
    [payer, payee]: [Ref; 2],
    transfer: &Transfer,
    pay_within_ms: Option<u64>,
) -> Result<Status> {
    let (id, is_void) = (&transfer.id, pay_within_ms.is_none());
    let (ledger, account, amount) =
        if is_void { (payer, NO_ACCOUNT, 1) } else { (payee, transfer.payee.account, transfer.amount) };
    let may_wait = transfer.mode == Mode::Offer && !is_void;
    let legs = vec![
        Leg { ledger: payer, account: transfer.account, amount: -amount },
        Leg { ledger, account, amount },
    ];
    let reference = if is_void { Some(VOIDED.to_owned()) } else { transfer.reference.clone() };
    let timeout_ms = pay_within_ms.unwrap_or(TIMEOUT_MS);
    let settlement = Settlement { id: id.clone(), legs, timeout_ms, reference, may_wait, id_per_payer: true };
    let settling = escrow.call::<Status>("settle", (settlement,));
    // A refund's answer waits for a payee's ledger that is cut off, and its status does not.
    let status = match timeout(Duration::from_millis(timeout_ms + 2000), settling).await {
        Ok(_) => settling.cast::<Option<Status>>(),
        Err(_) => escrow.call("status_of", (id, Side { ledger: own.to_owned(), account: transfer.account })),
    };
    let under_way = || for_now("under_way", format_args!("`{id}` has yet to end"));
    match answer("the escrow", PATIENCE, status).await {
        Ok(Some(Status { outcome: outcome @ Outcome::Refunded, .. })) if is_void => {
            Ok(Status { outcome, code: Some(VOIDED.to_owned()), reason: None })
        }
        Ok(status) => status.filter(|it| it.outcome.is_final()).ok_or_else(under_way),
        Err(error) => Err(match error.data::<Status>() {
            Some(other) if other.outcome.is_final() => refusal("id_used", error.message()),
            Some(_) => under_way(),
            None => error,
        }),
    }
}

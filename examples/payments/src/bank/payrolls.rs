//! A payroll pays each account once, however its rows spell that, and whichever account pays.
//!
//! A row's ID is its payroll's name, a slash and 16 hexadecimal digits. So the lines say whom each payroll has paid, also after
//! a restore. That is kept for ever, as the ledger keeps those IDs.

use vatkeep_sdk::prelude::*;

use super::{
    Bank, Kept, Line, Order, OrderKey, Payment,
    intake::{Arrival, draft},
    orders::send,
};
use crate::{MAX_ID_BYTES, check_text, companion::catch_up, for_now, messages::Outcome};

const MOST_AT_ONCE: usize = 1000;

/// A payroll's name, and its payee's ledger and account.
pub(super) type Claim = (String, String, u64);

fn claim_of(Payment { id, payee, .. }: &Payment) -> Option<Claim> {
    let (name, row) = id.rsplit_once('/')?;
    let is_row = row.len() == 16 && row.bytes().all(|it| it.is_ascii_hexdigit());
    is_row.then(|| (name.to_owned(), payee.ledger.clone(), payee.account))
}

impl Bank {
    pub(super) fn see_row_paid(&mut self, line: &Line) {
        if let (Some(id), Some(payee), ..0) = (&line.id, &line.payee, line.amount)
            && let key = (line.account, id.clone())
            && let Ok(payment) =
                Payment::new(key.clone(), payee.clone(), line.amount.saturating_neg(), line.reference.clone())
            && let Some(claim) = claim_of(&payment)
        {
            self.claims.insert(&claim, &key);
            self.paid_rows.insert(&key, &Payment { outcome: Outcome::Committed, ..payment });
        }
    }

    /// Looks through a slice of the lines that version 0.6 read. Returns whether it has seen them all.
    pub(super) fn index_rows(&mut self) -> bool {
        if !self.has_indexed {
            let lines = self.history.read(|history| history.slice_after(self.indexed));
            lines.iter().for_each(|line| self.see_row_paid(line));
            (self.indexed, self.has_indexed) = lines.last().map_or((0, true), |line| (line.number, false));
        }
        self.has_indexed
    }

    fn paid_row(&self, key: &OrderKey) -> Option<Payment> {
        self.paid_rows
            .get(key)
            .or_else(|| self.known_outcome(key).filter(|it| it.outcome == Outcome::Committed))
    }

    /// Returns the payment that has this row's payee, which is the row's own unless another is paid or pending.
    fn claim(&mut self, row: &Kept) -> Result<Kept> {
        let claim = claim_of(&row.payment).ok_or("a row's ID ends in a slash and 16 hexadecimal digits")?;
        let pending = |key| self.order(key).filter(|it| it.payment.outcome == Outcome::Pending);
        let holder = self.claims.get(&claim).filter(|key| *key != row.payment.key());
        let other =
            holder.as_ref().and_then(|key| self.paid_row(key).map(Kept::from).or_else(|| pending(key)));
        Ok(other.filter(|it| it.payment.payee == row.payment.payee).unwrap_or_else(|| {
            self.claims.insert(&claim, &row.payment.key());
            row.clone()
        }))
    }
}

async fn know_all_rows(bank: Ref<Bank>) -> Result<()> {
    catch_up(bank).await?;
    let behind = || for_now("unavailable", "the bank is still reading its earlier payrolls");
    bank.read(|bank| bank.has_indexed).then_some(()).ok_or_else(behind)
}

pub(super) async fn paid(bank: Ref<Bank>, account: u64, ids: &[String]) -> Result<Vec<Option<Payment>>> {
    ensure!(ids.len() <= MOST_AT_ONCE, "ask for at most {MOST_AT_ONCE} rows in one call");
    ids.iter().try_for_each(|id| check_text("an ID", id, MAX_ID_BYTES))?;
    know_all_rows(bank).await?;
    Ok(bank.read(|bank| ids.iter().map(|id| bank.paid_rows.get(&(account, id.clone()))).collect()))
}

pub(super) async fn pay(bank: Ref<Bank>, order: &Order, arrival: Arrival) -> Result<Payment> {
    ensure!(order.queue.is_none(), "a payroll's row cannot be queued");
    let history = incarnation();
    know_all_rows(bank).await?;
    if let Some(ended) =
        bank.read(|bank| bank.paid_row(&order.key()).or_else(|| bank.known_outcome(&order.key())))
    {
        return Ok(ended);
    }
    let row = draft(bank, order).await?;
    if history != incarnation() {
        know_all_rows(bank).await?;
    }
    arrival.check()?;
    let holder = bank.update(|bank| bank.claim(&row))?;
    let Payment { id, account, amount, reference, outcome, .. } = &holder.payment;
    match outcome {
        Outcome::Committed => Ok(holder.payment),
        _ if (*account, *amount, reference) == (order.account, order.amount, &order.reference) => {
            send(bank, &holder, order.mode()).await
        }
        _ => Err(for_now(
            "under_way",
            format_args!("account {account} may be paying this payee, under the ID `{id}`"),
        )),
    }
}

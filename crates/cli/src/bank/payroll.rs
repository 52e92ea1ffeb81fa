//! `payroll`: one account pays each row of a file.

use std::cell::Cell;
use std::collections::{BTreeMap, HashMap};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::StreamExt;
use serde::Serialize;
use serde_json::json;
use tokio::sync::Semaphore;
use vatkeep_client::{
    Code, Error,
    payments::{Bank, Order, Payee, Payment, PaymentOutcome},
};

use super::{
    Refusal,
    amount::{Money, Notation},
    insist,
    sheet::{Reading, Sheet},
};
use crate::call::Target;
use crate::operator::Global;
use crate::output::{Consent, count, printable, with_progress};
use crate::{Exit, files};

/// Rows go in lists, and so many of those are under way. More would be faster, and would keep other payments waiting longer.
const LIST_ROWS: usize = 128;
const LISTS_AT_ONCE: usize = 9;
const LEAST_LISTS: usize = 2;
/// Of all banks' together. See [`in_turn`].
const MOST_LISTS: usize = 16;
const TURN: Duration = Duration::from_secs(1);
/// A row that its list has not paid goes alone.
const AT_ONCE: usize = 256;
/// Each bank has its share of those places, but at least these, so one that is away holds up no other's rows.
const LEAST_SHARE: usize = 32;
/// After this many rows in a row have had no outcome, no more are sent. Of one bank's it takes its places, or [`AT_ONCE`]
/// that are short of funds.
const MOST_UNFINISHED: usize = 8 * AT_ONCE;
const LOOKED_UP_AT_ONCE: usize = 500;
const MAX_ID_BYTES: usize = 100;

#[derive(clap::Args)]
pub struct Payroll {
    #[command(flatten)]
    bank: Target,
    /// CSV with the columns `to` (ALIAS@BANK) or else `bank` and `account`, `amount`, and perhaps `name` and `reference`
    file: PathBuf,
    /// The account that pays
    #[arg(long)]
    account: u64,
    /// Names this payroll, such as wages-2027-03. To send it again under this name pays no one twice
    #[arg(long)]
    id: String,
    /// Pay rows that have an account's number and a `name`, which only an alias can be checked against
    #[arg(long)]
    unchecked_names: bool,
    #[command(flatten)]
    notation: Notation,
    #[command(flatten)]
    consent: Consent,
}

#[derive(Serialize)]
struct Problem {
    line: u64,
    /// It may have been paid, or may be when the file is sent again.
    unfinished: bool,
    code: Option<String>,
    reason: String,
}

impl Problem {
    fn new(line: u64, code: Option<&str>, reason: String) -> Self {
        Self { line, unfinished: false, code: code.map(str::to_owned), reason }
    }
}

struct Row {
    line: u64,
    order: Order,
    /// `None` until it is sent, or found to have been paid.
    answer: Option<Result<Payment, Error>>,
    was_paid: bool,
    is_paid_in_list: bool,
}

impl Row {
    /// Returns the ID under which it has been paid.
    fn judge(&self, money: &Money) -> Result<&str, Problem> {
        let (line, order) = (self.line, &self.order);
        let (unfinished, code, reason) = match &self.answer {
            None if self.is_paid_in_list => return Ok(&order.id),
            None => (true, None, "it was not sent this time".to_owned()),
            Some(Ok(paid)) if paid.outcome == PaymentOutcome::Committed => {
                if (paid.account, paid.amount, &paid.reference)
                    == (order.account, order.amount, &order.reference)
                {
                    return Ok(&paid.id);
                }
                let reason = format!(
                    "under this --id, account {} has already paid this payee {}, with {}; another payment needs another --id",
                    paid.account,
                    money.label(paid.amount.into()),
                    paid.reference
                        .as_ref()
                        .map_or("no reference".to_owned(), |it| format!("the reference `{it}`"))
                );
                (false, Some("paid_before".to_owned()), reason)
            }
            Some(Ok(Payment { outcome, code, reason, .. })) => (
                *outcome != PaymentOutcome::Refunded,
                code.clone(),
                reason.clone().or(code.clone()).unwrap_or_default(),
            ),
            Some(Err(error)) => match Refusal::of(error) {
                Some(Refusal { code, repeat }) => {
                    (repeat || code == "too_old", Some(code), error.message.clone())
                }
                None => (!error.is_outcome(), None, error.message.clone()),
            },
        };
        Err(Problem { line, unfinished, code, reason })
    }
}

/// How many rows there are, and their sum.
fn tally<'a>(rows: impl Iterator<Item = &'a Row>) -> (u64, i128) {
    rows.fold((0, 0), |(count, sum), row| (count + 1, sum + i128::from(row.order.amount)))
}

/// Returns the rows that have been paid. A payment counts for only one, which is its own if the file has that.
fn sort_out<'a>(rows: &'a [Row], money: &Money, problems: &mut Vec<Problem>) -> Vec<&'a Row> {
    let (mut paid, mut lines) =
        (Vec::new(), HashMap::<_, _>::from_iter(rows.iter().map(|it| (&it.order.id[..], it.line))));
    for row in rows {
        match row.judge(money).map(|id| *lines.entry(id).or_insert(row.line)) {
            Ok(line) if line == row.line => paid.push(row),
            Ok(line) => {
                let reason =
                    format!("line {line} has paid the same account; put this in a file with another --id");
                problems.push(Problem::new(row.line, Some("paid_before"), reason));
            }
            Err(problem) => problems.push(problem),
        }
    }
    paid
}

impl Payroll {
    pub async fn run(self, global: &Global) -> Result<Exit> {
        ensure!((1..=MAX_ID_BYTES).contains(&self.id.len()), "--id must be 1 to {MAX_ID_BYTES} bytes");
        let text = files::read_text(&self.file)?;
        let (client, target, _) = self.bank.open(global, None).await?;
        let bank = Bank(client, target);
        let money = self.notation.of(insist(async || bank.currency().await).await?)?;
        let address: String = bank.0.read(bank.1, "address", &()).await?;
        let kernel = address.split('/').next().unwrap_or_default();
        let allows_unchecked_names = self.unchecked_names;
        let sheet =
            Sheet { id: &self.id, kernel, payer: self.account, money: &money, allows_unchecked_names };
        let Reading { rows: read, ignored } =
            sheet.read(&text).with_context(|| self.file.display().to_string())?;
        let (all, mut rows, mut problems) = (read.len(), Vec::new(), Vec::new());
        ensure!(all > 0, "{} has no payments", self.file.display());
        if !ignored.is_empty() {
            eprintln!("These columns are ignored: {}.", printable(&ignored.join(", ")));
        }
        for (line, order) in read {
            match order {
                Ok(order) => {
                    rows.push(Row { line, order, answer: None, was_paid: false, is_paid_in_list: false })
                }
                Err(error) => problems.push(Problem::new(line, None, error.to_string())),
            }
        }
        let mut paid = Vec::new();
        if problems.is_empty() {
            let payers = async || {
                insist(async || bank.0.read::<Vec<u64>>(bank.1, "payroll_payers", &(&self.id,)).await).await
            };
            if !payers().await.is_ok_and(|it| it.is_empty()) {
                look_up(&bank, self.account, &mut rows).await?;
            }
            let (new, sum) = tally(rows.iter().filter(|it| !it.was_paid));
            let others = match all as u64 - new {
                0 => String::new(),
                old => format!(" Under this --id it has already paid {}.", count(old, "row")),
            };
            let (payments, sum) = (count(new, "payment"), money.label(sum));
            self.consent
                .ask(format_args!("Account {} makes {payments}, of {sum} in all.{others}", self.account))?;
            let mut others = payers().await?;
            others.retain(|it| *it != self.account);
            pay(&bank, &sheet, &others, &mut rows).await;
            paid = sort_out(&rows, &money, &mut problems);
        }

        let (before, sum_before) = tally(paid.iter().copied().filter(|it| it.was_paid));
        let (paid, sum) = tally(paid.into_iter());
        let lines = problems.iter().map(|it| format!("line {}: {}\n", it.line, printable(&it.reason)));
        let mut summary = String::from_iter(lines);
        summary += &format!("Paid {} of {all}: {}.", paid - before, money.label(sum - sum_before));
        if before > 0 {
            summary += &format!(" An earlier sending had paid {before}: {}.", money.label(sum_before));
        }
        let report = json!({
            "rows": all, "paid": paid, "total": money.show(sum),
            "paid_now": paid - before, "total_now": money.show(sum - sum_before), "problems": problems,
        });
        global.output().either(&report, summary)?;
        Ok(if problems.iter().any(|it| it.unfinished) {
            eprintln!(
                "Some rows have no outcome yet, or were short of funds. Send the file again with the same --id."
            );
            Exit::Unfinished
        } else if problems.is_empty() {
            Exit::Success
        } else {
            Exit::Failure
        })
    }
}

/// Finds the rows that earlier sendings paid.
async fn look_up(bank: &Bank, account: u64, rows: &mut [Row]) -> Result<()> {
    for rows in rows.chunks_mut(LOOKED_UP_AT_ONCE) {
        let ids = Vec::from_iter(rows.iter().map(|it| &it.order.id));
        let paid: Vec<Option<Payment>> = insist(async || bank.0.read(bank.1, "paid_rows", &(account, &ids)).await)
            .await
            .context("nothing was sent, since the bank does not say which rows it has paid; it needs its hub, and version 0.7 or later")?;
        for (row, paid) in rows.iter_mut().zip(paid) {
            (row.was_paid, row.answer) = (paid.is_some(), paid.map(Ok));
        }
    }
    Ok(())
}

fn payees_bank(order: &Order) -> &str {
    match &order.to {
        Payee::Alias(to) => to.rsplit('@').next().unwrap_or_default().trim(),
        Payee::Account(payee) => &payee.ledger,
    }
}

/// Bounds the calls that keep the bank busy, however many banks a file names. One that takes long waits for its payees' bank,
/// and so gives up its place.
async fn in_turn<T>(places: &Semaphore, call: impl Future<Output = T>) -> T {
    let (place, mut call) = (places.acquire().await, std::pin::pin!(call));
    if let Ok(answer) = tokio::time::timeout(TURN, &mut call).await {
        return answer;
    }
    drop(place);
    call.await
}

/// `others` are the accounts that have sent this payroll before.
async fn pay(bank: &Bank, sheet: &Sheet<'_>, others: &[u64], rows: &mut [Row]) {
    let (all, mut by_bank) = (rows.len(), BTreeMap::<_, Vec<_>>::new());
    for row in rows.iter_mut().filter(|it| it.answer.is_none()) {
        by_bank.entry(payees_bank(&row.order).to_owned()).or_default().push(row);
    }
    let unpaid: usize = by_bank.values().map(Vec::len).sum();
    let (done, overall) = (Cell::new(all - unpaid), Cell::new(0));
    let takes_lists = Cell::new(others.is_empty());
    let (all_lists, all_alone) = (Semaphore::new(MOST_LISTS), Semaphore::new(AT_ONCE));
    let pay_bank = async |mut rows: Vec<&mut Row>| {
        let (places, unfinished) = ((AT_ONCE * rows.len() / unpaid).max(LEAST_SHARE), Cell::new(0));
        let (lists, alone) = ((LISTS_AT_ONCE * rows.len() / unpaid).max(LEAST_LISTS), Semaphore::new(places));
        let goes_on = || unfinished.get() < AT_ONCE && overall.get() < MOST_UNFINISHED;
        let pay = async |row: &mut Row| {
            let _place = alone.acquire().await;
            if goes_on() {
                let others = Vec::from_iter(others.iter().map(|&it| (it, sheet.row_id(it, &row.order.to))));
                let call = insist(async || bank.0.call(bank.1, "pay_row", &(&row.order, &others)).await);
                let answer: Result<Payment, _> = in_turn(&all_alone, call).await;
                let weight = answer.as_ref().err().and_then(|error| match Refusal::of(error) {
                    Some(it) if it.repeat && it.code == "insufficient_funds" => Some(1),
                    it => it.map_or(!error.is_outcome(), |it| it.repeat).then(|| AT_ONCE.div_ceil(places)),
                });
                unfinished.update(|count| weight.map_or(0, |weight| count + weight));
                overall.update(|count| weight.map_or(0, |_| count + 1));
                row.was_paid = answer.as_ref().is_ok_and(|it| it.id != row.order.id);
                row.answer = Some(answer);
            }
        };
        let pay_list = async |rows: &mut [&mut Row]| {
            if goes_on() && takes_lists.get() {
                let orders = Vec::from_iter(rows.iter().map(|it| &it.order));
                let call = async { bank.0.call::<Vec<bool>>(bank.1, "pay_rows", &(orders,)).await };
                let answer = in_turn(&all_lists, call).await;
                takes_lists.set(!answer.as_ref().is_err_and(|it| it.code == Code::NoSuchMethod));
                for (row, is_paid) in rows.iter_mut().zip(answer.unwrap_or_default()) {
                    row.is_paid_in_list = is_paid;
                }
                if rows.iter().any(|it| it.is_paid_in_list) {
                    unfinished.set(0);
                    overall.set(0);
                }
            }
            futures::future::join_all(rows.iter_mut().filter(|it| !it.is_paid_in_list).map(|it| pay(it)))
                .await;
            done.update(|done| done + rows.len());
        };
        futures::stream::iter(rows.chunks_mut(LIST_ROWS))
            .map(pay_list)
            .buffer_unordered(lists)
            .collect::<()>()
            .await;
    };
    let paying = futures::future::join_all(by_bank.into_values().map(pay_bank));
    with_progress(paying, async || format!("{} of {all} rows", done.get())).await;
}

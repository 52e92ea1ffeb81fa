//! `payroll`: one account pays each row of a file.

use std::cell::Cell;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use futures::StreamExt;
use serde::Serialize;
use serde_json::json;
use vatkeep_client::{
    Error,
    payments::{Bank, Order, Payment, PaymentOutcome},
};

use super::{Refusal, amount::Notation, insist, sheet::Sheet};
use crate::call::Target;
use crate::operator::Global;
use crate::output::{Consent, count, printable, with_progress};
use crate::{Exit, files};

const AT_ONCE: usize = 256;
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
    fn of(line: u64, answer: Result<Payment, Error>) -> Option<Self> {
        let (unfinished, code, reason) = match answer {
            Ok(payment) if payment.outcome == PaymentOutcome::Committed => return None,
            Ok(payment) => (
                payment.outcome != PaymentOutcome::Refunded,
                payment.code,
                payment.reason.unwrap_or_default(),
            ),
            Err(error) => match Refusal::of(&error) {
                Some(Refusal { code, repeat }) => (repeat, Some(code), error.message),
                None => (!error.is_outcome(), None, error.message),
            },
        };
        Some(Self { line, unfinished, code, reason })
    }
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
        let sheet = Sheet { id: &self.id, kernel, payer: self.account, money: &money };
        let (mut orders, mut problems) = (Vec::new(), Vec::new());
        for (line, order) in sheet.read(&text).with_context(|| self.file.display().to_string())? {
            match order {
                Ok(order) => orders.push((line, order)),
                Err(error) => {
                    problems.push(Problem { line, unfinished: false, code: None, reason: error.to_string() })
                }
            }
        }
        let (rows, sum) = (orders.len() + problems.len(), |orders: &[(u64, Order)]| {
            orders.iter().map(|it| i128::from(it.1.amount)).sum::<i128>()
        });
        ensure!(rows > 0, "{} has no payments", self.file.display());
        if problems.is_empty() {
            let payments = count(rows as u64, "payment");
            self.consent.ask(format_args!(
                "Account {} makes {payments}, of {} in all.",
                self.account,
                money.label(sum(&orders))
            ))?;
            problems = pay(&bank, &orders).await;
            orders.retain(|(line, _)| problems.binary_search_by_key(line, |it| it.line).is_err());
        } else {
            orders.clear();
        }

        let lines = problems.iter().map(|it| format!("line {}: {}\n", it.line, printable(&it.reason)));
        let summary = format!(
            "{}Paid {} of {rows}: {}.",
            String::from_iter(lines),
            orders.len(),
            money.label(sum(&orders))
        );
        global.output().either(&json!({ "rows": rows, "paid": orders.len(), "total": money.show(sum(&orders)), "problems": problems }), summary)?;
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

/// The ID is made of the payee, so a row is paid if its ID is, wherever its alias leads now.
async fn pay_row(bank: &Bank, order: &Order) -> Result<Payment, Error> {
    match bank.pay(order).await {
        Err(error) if Refusal::of(&error).is_some_and(|it| it.code == "paid_before") => bank
            .payment(order.account, &order.id, false)
            .await?
            .filter(|it| it.amount == order.amount)
            .ok_or(error),
        answer => answer,
    }
}

/// Returns the rows that are not known to be paid, in order.
async fn pay(bank: &Bank, orders: &[(u64, Order)]) -> Vec<Problem> {
    let (done, unfinished_in_a_row) = (Cell::new(0), Cell::new(0));
    let pay = async |(line, order): &(u64, Order)| {
        if unfinished_in_a_row.get() >= AT_ONCE {
            return Some(Problem {
                line: *line,
                unfinished: true,
                code: None,
                reason: "it was not sent this time".into(),
            });
        }
        let problem = Problem::of(*line, insist(async || pay_row(bank, order).await).await);
        unfinished_in_a_row
            .update(|count| if problem.as_ref().is_some_and(|it| it.unfinished) { count + 1 } else { 0 });
        done.update(|done| done + 1);
        problem
    };
    let all = futures::stream::iter(orders).map(pay).buffer_unordered(AT_ONCE).filter_map(std::future::ready);
    let mut problems: Vec<_> =
        with_progress(all.collect(), async || format!("{} of {} rows", done.get(), orders.len())).await;
    problems.sort_unstable_by_key(|it: &Problem| it.line);
    problems
}

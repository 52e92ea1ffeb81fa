//! The rows of a payroll.

use std::collections::HashSet;

use anyhow::{Result, bail, ensure};
use vatkeep_client::{
    payments::{Order, Payee},
    settlement::Party,
};

use super::{
    amount::Money,
    table::{Form, MAX_TEXT_BYTES, Table, account_number, check_currency, with_plain_breaks},
};

#[cfg(test)]
mod generated;
#[cfg(test)]
mod tests;

pub struct Sheet<'a> {
    pub id: &'a str,
    /// The paying bank's kernel, so that a payee's lines from two banks have different IDs.
    pub kernel: &'a str,
    pub payer: u64,
    pub money: &'a Money,
    pub allows_unchecked_names: bool,
}

pub struct Reading {
    /// Each row's line, and its payment or what is wrong with it.
    pub rows: Vec<(u64, Result<Order>)>,
    /// The headings that mean nothing to a payroll.
    pub ignored: Vec<String>,
}

impl Sheet<'_> {
    pub fn read(&self, text: &str) -> Result<Reading> {
        let text = with_plain_breaks(text);
        let table = Table::of(self, &text)?;
        let mut seen = HashSet::new();
        let mut once = |order: Order| {
            ensure!(
                seen.insert(order.id.clone()),
                "an earlier row has this payee; add them up, or put this in a file with another --id"
            );
            Ok(order)
        };
        let rows = table.rows().map(|(line, order)| (line, order.and_then(&mut once)));
        Ok(Reading { rows: rows.collect(), ignored: table.ignored() })
    }

    /// A payment's ID follows its payee and not its line, so a file may be sent again with rows moved, added or taken out.
    pub fn row_id(&self, payer: u64, payee: &Payee) -> String {
        let key = match payee {
            Payee::Account(Party { ledger, account }) => format!("{ledger} {account}"),
            Payee::Alias(to) => String::from_iter(to.to_lowercase().split_whitespace()),
        };
        let digest = blake3::hash(format!("{} {payer} {key}", self.kernel).as_bytes()).to_hex();
        format!("{}/{}", self.id, &digest[..16])
    }
}

impl Form for Sheet<'_> {
    type Row = Order;
    const COLUMNS: &'static [&'static str] =
        &["to", "bank", "account", "amount", "currency", "name", "reference"];
    const NEEDED: &'static str = "`amount`, and `to` or else `bank` and `account`";
    const AMOUNT: &'static str = "amount";
    const EXACT: &'static [&'static str] = &["to", "bank", "account"];

    fn is_header(has: impl Fn(&str) -> bool) -> bool {
        has("amount") && (has("to") || has("bank") && has("account"))
    }

    fn money(&self) -> &Money {
        self.money
    }

    fn row(&self, cells: &[&str]) -> Result<Order> {
        let [to, bank, account, amount, currency, name, reference] = cells.try_into()?;
        let payee = match (to, bank, account) {
            ("", "", _) | ("", _, "") => bail!("it has no payee"),
            ("", ..) => Payee::Account(Party { ledger: bank.to_owned(), account: account_number(account)? }),
            (_, "", "") if to.contains('@') => Payee::Alias(to.to_owned()),
            (_, "", "") => bail!("`{to}` is not of the form ALIAS@BANK"),
            _ => bail!("it has `to`, and also a `bank` or an `account`"),
        };
        check_currency(currency, self.money)?;
        ensure!(
            name.len().max(reference.len()) <= MAX_TEXT_BYTES,
            "a name or a reference is at most {MAX_TEXT_BYTES} bytes"
        );
        let amount = self.money.parse(amount)?;
        ensure!(
            name.is_empty() || !to.is_empty() || self.allows_unchecked_names,
            "only an alias has a name that can be checked; give `to`, or --unchecked-names to pay by the number alone"
        );
        let text = |cell: &str| (!cell.is_empty()).then(|| cell.to_owned());
        let name = text(name).filter(|_| matches!(payee, Payee::Alias(_)));
        let order = Order::new(self.row_id(self.payer, &payee), self.payer, payee, amount);
        Ok(Order { name, reference: text(reference), may_wait: true, ..order })
    }
}

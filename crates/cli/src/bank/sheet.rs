//! A payroll as a spreadsheet saves it.
//!
//! Each row has exactly one [cell](super::cells) for each heading, so no cell can stand under another's. What is left to doubt
//! is where a cell without quotes ends: at a separator that may be an amount's own mark, or at the end of a file that may be cut.

use std::collections::HashSet;

use anyhow::{Context, Result, anyhow, bail, ensure};
use vatkeep_client::{
    payments::{Order, Payee},
    settlement::Party,
};

use super::{
    amount::Money,
    cells::{Cell, Row, rows},
};

#[cfg(test)]
mod generated;
#[cfg(test)]
mod tests;

const SEPARATORS: [char; 4] = [',', ';', '\t', '|'];
/// Titles may stand above the header.
const MOST_TITLES: usize = 20;
/// An amount has no more marks in it.
const MOST_GROUPS: usize = 9;
const MAX_TEXT_BYTES: usize = 140;
const COLUMNS: [&str; 7] = ["to", "bank", "account", "amount", "currency", "name", "reference"];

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

fn is_head(cell: &str, column: &str) -> bool {
    cell.eq_ignore_ascii_case(column)
}

impl Sheet<'_> {
    pub fn read(&self, text: &str) -> Result<Reading> {
        let text = text.replace("\r\n", "\n").replace('\r', "\n");
        let headers = SEPARATORS.into_iter().filter_map(|separator| {
            rows(&text, separator).take(MOST_TITLES).find_map(|row| Header::of(self, row, separator))
        });
        let header = headers
            .min_by_key(|header| header.line)
            .context("it has no header with the columns `amount`, and `to` or else `bank` and `account`")?;
        for column in COLUMNS {
            let count = header.cells.iter().filter(|cell| is_head(&cell.text, column)).count();
            ensure!(count <= 1, "line {}: the header has `{column}` twice", header.line);
        }

        let mut seen = HashSet::new();
        let mut once = |order: Order| {
            ensure!(
                seen.insert(order.id.clone()),
                "an earlier row has this payee; add them up, or put this in a file with another --id"
            );
            Ok(order)
        };
        let read = rows(&text, header.separator).filter_map(|row| {
            let line = row.line;
            if line > header.line {
                return Some((line, header.read(row).and_then(&mut once)));
            }
            let is_payment = row.cells.is_ok_and(|cells| header.order(&texts(&cells)).is_ok());
            is_payment.then(|| (line, Err(anyhow!("it stands above the header"))))
        });
        let is_ignored =
            |cell: &&str| !cell.is_empty() && !COLUMNS.iter().any(|column| is_head(cell, column));
        let ignored = texts(&header.cells).into_iter().filter(is_ignored).map(str::to_owned);
        Ok(Reading { rows: read.collect(), ignored: ignored.collect() })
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

    fn order(&self, cells: [&str; COLUMNS.len()]) -> Result<Order> {
        let [to, bank, account, amount, currency, name, reference] = cells;
        let payee = match (to, bank, account) {
            ("", "", _) | ("", _, "") => bail!("it has no payee"),
            ("", ..) => {
                let account: u64 = account.parse().ok().with_context(|| {
                    format!("`{account}` is no account number; format that column as text")
                })?;
                Payee::Account(Party { ledger: bank.to_owned(), account })
            }
            (_, "", "") if to.contains('@') => Payee::Alias(to.to_owned()),
            (_, "", "") => bail!("`{to}` is not of the form ALIAS@BANK"),
            _ => bail!("it has `to`, and also a `bank` or an `account`"),
        };
        ensure!(
            currency.is_empty() || is_head(currency, self.money.currency()),
            "the ledger is not in {currency}"
        );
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

fn texts<'a>(cells: &'a [Cell<'_>]) -> Vec<&'a str> {
    cells.iter().map(|cell| &*cell.text).collect()
}

struct Header<'a> {
    sheet: &'a Sheet<'a>,
    line: u64,
    cells: Vec<Cell<'a>>,
    separator: char,
    places: [Option<usize>; COLUMNS.len()],
    amount: usize,
}

impl<'a> Header<'a> {
    fn of(sheet: &'a Sheet<'a>, row: Row<'a>, separator: char) -> Option<Self> {
        let cells = row.cells.ok()?;
        let places = COLUMNS.map(|column| cells.iter().position(|cell| is_head(&cell.text, column)));
        let [to, bank, account, amount, ..] = places;
        to.or(bank.and(account))?;
        Some(Self { sheet, line: row.line, cells, separator, places, amount: amount? })
    }

    fn order(&self, cells: &[&str]) -> Result<Order> {
        let under = |place: Option<usize>| place.and_then(|place| cells.get(place).copied());
        self.sheet.order(self.places.map(|place| under(place).unwrap_or_default()))
    }

    fn read(&self, row: Row<'_>) -> Result<Order> {
        let cells = row.cells?;
        self.check_shape(&cells)?;
        let order = self.order(&texts(&cells))?;
        if let Some(longer) = self.longer_amount(&cells) {
            bail!("`{longer}` may be one amount or several cells; put quotes round the amount");
        }
        let last = &cells[cells.len() - 1];
        ensure!(
            !(row.is_unended && self.may_be_cut(last)),
            "the file ends in `{}`, which may have been cut short; if it is whole, add a line break",
            last.text
        );
        Ok(order)
    }

    fn check_shape(&self, cells: &[Cell<'_>]) -> Result<()> {
        const QUOTES: &str = "put quotes round a cell that holds the separator";
        let (width, heads) = (cells.len(), self.cells.len());
        ensure!(
            !cells.iter().any(|cell| cell.written.contains('\n')),
            "it has a line break in a cell, or a quote that is never closed"
        );
        ensure!(
            width <= heads,
            "it has {width} cells under {heads} headings; {QUOTES}, and end it as the header ends"
        );
        ensure!(
            width == heads,
            "it has {width} of {heads} cells; write the separators of empty cells too, or see if it was cut short"
        );
        // The first column may number the rows.
        let mut pairs = cells.iter().zip(&self.cells).skip(1);
        let is_headless = pairs.any(|(cell, head)| head.text.is_empty() && !cell.text.is_empty());
        ensure!(!is_headless, "it has a cell under no heading; {QUOTES}");
        Ok(())
    }

    /// The amount with the cells after it, if the row is also a payment with those as one.
    fn longer_amount(&self, cells: &[Cell<'_>]) -> Option<String> {
        let texts = texts(cells);
        let mut ends = (self.amount + 1..cells.len()).take(MOST_GROUPS).rev();
        ends.find_map(|last| {
            let parts = Vec::from_iter(cells[self.amount..=last].iter().map(|cell| cell.written));
            let joined = parts.join(&self.separator.to_string());
            if texts[last].is_empty() || !self.sheet.money.may_read(&joined) {
                return None;
            }
            let other = [&texts[..self.amount], &["1"], &texts[last + 1..]].concat();
            self.order(&other).is_ok().then(|| joined.trim().to_owned())
        })
    }

    /// Whether more of the file's last cell could have changed who is paid, or how much.
    fn may_be_cut(&self, last: &Cell<'_>) -> bool {
        let [to, bank, account, ..] = self.places;
        let place = self.cells.len() - 1;
        if last.is_quoted() || place != self.amount {
            return !last.is_quoted() && !last.text.is_empty() && [to, bank, account].contains(&Some(place));
        }
        let money = self.sheet.money;
        let may_go_on = |more: &str| {
            !more.contains(self.separator) && money.parse(&format!("{}{more}", last.written)).is_ok()
        };
        // Only decimals or a symbol show where an amount ends.
        let unmarked =
            last.text.trim_end_matches(|letter: char| letter.is_whitespace() || ".,'’".contains(letter));
        let may_have_more_groups =
            money.decimals == 0 && unmarked.ends_with(|letter: char| letter.is_ascii_digit());
        may_have_more_groups || ["1", "001", "0.1", "0,1", ".1", ",1"].into_iter().any(may_go_on)
    }
}

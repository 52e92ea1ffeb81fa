//! A payroll as a spreadsheet saves it.

use std::collections::HashSet;

use anyhow::{Context, Result, anyhow, bail, ensure};
use csv::{ReaderBuilder, StringRecord};
use vatkeep_client::{
    payments::{Order, Payee},
    settlement::Party,
};

use super::amount::Money;

const DELIMITERS: [u8; 4] = *b",;\t|";
/// Titles may stand above the header.
const MOST_TITLES: usize = 20;
const MAX_TEXT_BYTES: usize = 140;
const COLUMNS: [&str; 7] = ["to", "bank", "account", "amount", "currency", "name", "reference"];

pub struct Sheet<'a> {
    pub id: &'a str,
    /// The paying bank's kernel, so that a payee's lines from two banks have different IDs.
    pub kernel: &'a str,
    pub payer: u64,
    pub money: &'a Money,
}

/// The rows that are not empty, each with the number of its first line.
fn records(text: &str, delimiter: u8) -> impl Iterator<Item = (u64, StringRecord)> {
    let mut builder = ReaderBuilder::new();
    builder.delimiter(delimiter).has_headers(false).flexible(true);
    let records =
        builder.from_reader(text.as_bytes()).into_records().map(|it| it.expect("it is UTF-8 in memory"));
    records.filter(|record| record.iter().any(|cell| !cell.trim().is_empty())).map(|record| {
        let start = record.position().expect("it has been read");
        let blank = text[start.byte() as usize..].bytes().take_while(|it| *it == b'\n').count();
        (start.line() + blank as u64, record)
    })
}

fn is_head(cell: &str, column: &str) -> bool {
    cell.trim().eq_ignore_ascii_case(column)
}

impl Sheet<'_> {
    /// Each row's line, and its payment or what is wrong with it.
    pub fn read(&self, text: &str) -> Result<Vec<(u64, Result<Order>)>> {
        let text = text.replace("\r\n", "\n").replace('\r', "\n") + "\n";
        let found = DELIMITERS.into_iter().find_map(|delimiter| {
            let rows = records(&text, delimiter);
            let header =
                rows.take(MOST_TITLES).find(|(_, row)| row.iter().any(|cell| is_head(cell, "amount")))?;
            Some((header, delimiter))
        });
        let needs = "the columns `amount`, and `to` or else `bank` and `account`";
        let ((line, header), delimiter) = found.with_context(|| format!("it has no header with {needs}"))?;
        for column in COLUMNS {
            let count = header.iter().filter(|cell| is_head(cell, column)).count();
            ensure!(count <= 1, "line {line}: the header has `{column}` twice");
        }
        let places @ [to, bank, account, ..] =
            COLUMNS.map(|column| header.iter().position(|cell| is_head(cell, column)));
        ensure!(to.or(bank.and(account)).is_some(), "line {line}: the header needs {needs}");
        let mut seen = HashSet::new();
        let mut order = |row: &StringRecord| {
            let is_headless = |(place, cell): (usize, &str)| {
                place > 0 && !cell.trim().is_empty() && header.get(place).is_none_or(str::is_empty)
            };
            ensure!(
                !row.iter().enumerate().any(is_headless),
                "it has a cell under no heading; put quotes round a cell that holds the separator"
            );
            ensure!(
                !row.as_slice().contains('\n'),
                "it has a line break in a cell, or a quote that is never closed"
            );
            self.order(
                places.map(|place| place.and_then(|place| row.get(place)).unwrap_or_default().trim()),
                &mut seen,
            )
        };
        let rows = records(&text, delimiter).filter_map(|(own, row)| match order(&row) {
            order if own > line => Some((own, order)),
            Ok(_) => Some((own, Err(anyhow!("it stands above the header")))),
            Err(_) => None,
        });
        Ok(rows.collect())
    }

    /// A payment's ID follows its payee and not its line, so a file may be sent again with rows moved, added or taken out.
    fn order(&self, cells: [&str; COLUMNS.len()], seen: &mut HashSet<String>) -> Result<Order> {
        let [to, bank, account, amount, currency, name, reference] = cells;
        let (payee, key) = match (to, bank, account) {
            ("", "", _) | ("", _, "") => bail!("it has no payee"),
            ("", ..) => {
                let account: u64 = account.parse().ok().with_context(|| {
                    format!("`{account}` is no account number; format that column as text")
                })?;
                (Payee::Account(Party { ledger: bank.to_owned(), account }), format!("{bank} {account}"))
            }
            (_, "", "") if to.contains('@') => {
                (Payee::Alias(to.to_owned()), String::from_iter(to.to_lowercase().split_whitespace()))
            }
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
        let (amount, digest) = (
            self.money.parse(amount)?,
            blake3::hash(format!("{} {} {key}", self.kernel, self.payer).as_bytes()).to_hex(),
        );
        ensure!(
            seen.insert(key),
            "an earlier row has this payee; add them up, or put this in a file with another --id"
        );
        let text = |cell: &str| (!cell.is_empty()).then(|| cell.to_owned());
        let name = text(name).filter(|_| matches!(payee, Payee::Alias(_)));
        let order = Order::new(format!("{}/{}", self.id, &digest[..16]), self.payer, payee, amount);
        Ok(Order { name, reference: text(reference), may_wait: true, ..order })
    }
}

#[cfg(test)]
mod tests {
    use super::{super::amount::tests::money, *};

    fn read(text: &str) -> Vec<(u64, Result<Order>)> {
        Sheet { id: "may", kernel: "k", payer: 1, money: &money("EUR", None) }.read(text).unwrap()
    }

    #[test]
    fn a_payment_keeps_its_id_however_the_file_is_saved_or_sorted() {
        let terms = |text: &str| {
            Vec::from_iter(read(text).into_iter().map(|(_, it)| it.map(|it| (it.id, it.amount)).unwrap()))
        };
        let plain = terms("to,amount\nann@north,1200.5\nbo@south,7\ncy@west,8");
        let saved = terms(
            "sep=;\r\nWages, May;;\r\n;;\r\nAmount;Team; To \r\n7;x;bo@south\r\n\r\n1.200,50 €;y;ANN@north\r\n8;;cy@west;;\r\n",
        );
        assert_eq!(plain, [1, 0, 2].map(|place| saved[place].clone()));
        assert!(plain[0].1 == 120_050 && plain[1].0 != plain[2].0);
    }

    #[test]
    fn each_bad_row_has_its_line() {
        assert!(matches!(read("a@b,1\nto,amount\nc@d,\"12")[..], [(1, Err(_)), (3, Err(_))]));
        let rows = read(
            "to,bank,account,amount\r\n\r\na@b,,,1,50\r\n,south,1.2E+11,5\r\n\r\n\r\n,south,7,5\r\n,south,7,9\r\na@b,,,\"5\r\nc@d,,,6",
        );
        assert_eq!(
            Vec::from_iter(rows.iter().map(|(line, it)| (*line, it.is_ok()))),
            [(3, false), (4, false), (7, true), (8, false), (9, false)]
        );
    }
}

//! A payroll as a spreadsheet saves it.

use std::collections::{HashMap, HashSet};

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
    pub fn read(&self, text: &str) -> Result<Reading> {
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
        let (mut seen, mut widths) = (HashSet::new(), HashMap::new());
        records(&text, delimiter)
            .filter(|it| it.0 > line)
            .for_each(|it| *widths.entry(it.1.len()).or_default() += 1);
        let layout = Layout { sheet: self, header, delimiter: delimiter.into(), places, widths };
        let lines = Vec::from_iter(text.lines());
        let rows = records(&text, delimiter).filter_map(|(own, row)| {
            let cells = Vec::from_iter(&row);
            if own <= line {
                return layout
                    .order(&cells)
                    .is_ok()
                    .then(|| (own, Err(anyhow!("it stands above the header"))));
            }
            let order = layout.read(&cells, lines[own as usize - 1], own as usize == lines.len());
            let twice = || {
                anyhow!("an earlier row has this payee; add them up, or put this in a file with another --id")
            };
            Some((
                own,
                order.and_then(|order| seen.insert(order.id.clone()).then_some(order).ok_or_else(twice)),
            ))
        });
        let is_ignored =
            |cell: &&str| !cell.trim().is_empty() && !COLUMNS.iter().any(|column| is_head(cell, column));
        Ok(Reading {
            rows: rows.collect(),
            ignored: layout.header.iter().filter(is_ignored).map(str::to_owned).collect(),
        })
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

/// What a file's header and its other rows say of each row.
struct Layout<'a> {
    sheet: &'a Sheet<'a>,
    header: StringRecord,
    delimiter: char,
    places: [Option<usize>; COLUMNS.len()],
    /// How many rows have each number of cells.
    widths: HashMap<usize, usize>,
}

impl Layout<'_> {
    fn order(&self, cells: &[&str]) -> Result<Order> {
        self.sheet.order(
            self.places.map(|place| place.and_then(|place| cells.get(place)).map_or("", |it| it.trim())),
        )
    }

    /// Refuses a row that could have been meant in another way. One that `is_unended` has no line break after it.
    fn read(&self, cells: &[&str], line: &str, is_unended: bool) -> Result<Order> {
        const QUOTES: &str = "put quotes round a cell that holds the separator";
        let is_headless = |(place, cell): (usize, &&str)| {
            place > 0 && !cell.trim().is_empty() && self.header.get(place).is_none_or(str::is_empty)
        };
        ensure!(!cells.iter().enumerate().any(is_headless), "it has a cell under no heading; {QUOTES}");
        ensure!(
            !cells.iter().any(|cell| cell.contains('\n')),
            "it has a line break in a cell, or a quote that is never closed"
        );
        let (order, money, heads) = (self.order(cells)?, self.sheet.money, self.header.len());
        let [_, _, account, amount, ..] = self.places;
        let (amount, width) = (amount.expect("the header has it"), cells.len());

        // Each of these is the row as it would be if some of its cells were one.
        let is_also = |first: usize, last: usize| {
            let joined = cells[first..=last].join(&self.delimiter.to_string());
            let mut other = [&cells[..first], &[&joined[..]], &cells[last + 1..]].concat();
            let has_amount =
                other.get_mut(amount).is_some_and(|it| money.may_read(std::mem::replace(it, "1")));
            (has_amount
                && !cells[last].trim().is_empty()
                && line.contains(&joined)
                && self.order(&other).is_ok())
            .then_some(joined)
        };
        if let Some(joined) =
            (amount + 1..width).take(MOST_GROUPS).filter_map(|last| is_also(amount, last)).next_back()
        {
            bail!("`{joined}` may be one amount or several cells; put quotes round the amount");
        }
        let last_number =
            account.filter(|_| matches!(order.to, Payee::Account(_))).map_or(amount, |it| it.max(amount));
        ensure!(
            width <= heads
                || (0..=last_number.min(width - 2)).all(|first| is_also(first, first + 1).is_none()),
            "it has {width} cells under {heads} headings; {QUOTES}"
        );
        ensure!(
            width >= heads || self.widths[&width] > 1 || self.widths.len() == 1,
            "it alone has {width} cells under {heads} headings; was the file cut short?"
        );
        let may_go_on = |more: &str| {
            money.parse(&format!("{}{more}", cells[amount])).is_ok() && !more.contains(self.delimiter)
        };
        // Only decimals or a symbol show where an amount ends.
        let is_whole = (money.decimals > 0
            || !cells[amount]
                .trim_end_matches(|it: char| it.is_whitespace() || ".,".contains(it))
                .ends_with(|it: char| it.is_ascii_digit()))
            && !["1", "001", "0.1", "0,1", ".1", ",1"].into_iter().any(may_go_on);
        let ends_in_number = is_unended && last_number + 1 == width && !line.ends_with('"');
        ensure!(
            !ends_in_number || last_number == amount && is_whole,
            "the file ends in `{}`, which may have been cut short; if it is whole, add a line break",
            cells[last_number]
        );
        Ok(order)
    }
}

#[cfg(test)]
mod tests {
    use super::{super::amount::tests::money, *};

    fn read(text: &str) -> Vec<(u64, Result<Order>)> {
        Sheet { id: "may", kernel: "k", payer: 1, money: &money("EUR", None), allows_unchecked_names: false }
            .read(text)
            .unwrap()
            .rows
    }

    #[test]
    fn a_payment_keeps_its_id_however_the_file_is_saved_or_sorted() {
        let terms = |text: &str| {
            Vec::from_iter(read(text).into_iter().map(|(_, it)| it.map(|it| (it.id, it.amount)).unwrap()))
        };
        let plain = terms("to,amount\nann@north,1200.5\nbo@south,7\ncy@west,8.00");
        let saved = terms(
            "sep=;\r\nWages, May;;\r\n;;\r\nAmount;Team; To \r\n7;x;bo@south\r\n\r\n1.200,50 €;y;ANN@north\r\n8;;cy@west;;\r\n",
        );
        assert_eq!(plain, [1, 0, 2].map(|place| saved[place].clone()));
        assert!(plain[0].1 == 120_050 && plain[1].0 != plain[2].0);
    }

    #[test]
    fn a_row_that_could_be_meant_in_another_way_is_refused() {
        for text in [
            "to,amount,reference\na@b,1,850.50,\n",
            "to,amount,reference\na@b,1850,50\n",
            "to,amount,reference\na@b,€1,850\n",
            "to,amount,reference,team\na@b,1,00,000.50\n",
            "to;reference;amount;team\na@b;Bills 7;8;500;\n",
            "to,amount,reference\na@b,5,x\nc@d,18\n",
            "to,amount,reference\nc@d,18",
            "to,amount\na@b,5\nc@d,1850.5",
            "to;amount\nc@d;1.85",
            "amount,bank,account\n5.00,south,12",
            "bank,account,name,amount\nsouth,2,Bo Baker,5\n",
        ] {
            assert!(read(text).last().unwrap().1.is_err(), "{text}");
        }
        for text in [
            "to,amount,reference\na@b,\"1850\",50\n",
            "to,amount,reference\na@b,1850.00,50\nc@d,1850,1042\ne@f,1850,",
            "to,amount,reference\na@b,1850\nc@d,1850\ne@f,1850,x,\n",
            "bank,amount,account\nsouth,1850,12\n",
            "to,amount\na@b,1850.00",
        ] {
            assert!(read(text).into_iter().all(|it| it.1.unwrap().amount == 185_000), "{text}");
        }
    }

    #[test]
    fn no_cut_of_an_amount_is_paid() {
        for (currency, amount) in [("JPY", "1 850 000"), ("JPY", "1,000,000"), ("EUR", "1 850 000,50")] {
            let money = &money(currency, None);
            let sheet = Sheet { id: "may", kernel: "k", payer: 1, money, allows_unchecked_names: false };
            let is_read =
                |cell: &str| sheet.read(&format!("to;amount\na@b;{cell}")).unwrap().rows[0].1.is_ok();
            (1..amount.len()).for_each(|end| assert!(!is_read(&amount[..end]), "{}", &amount[..end]));
            assert!(is_read(&format!("{amount}\n")) && is_read(&format!("{amount} {currency}")));
        }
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

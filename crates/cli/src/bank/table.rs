//! A table with a column of money, as a spreadsheet saves it.
//!
//! Each row has exactly one [cell](super::cells) for each heading, so no cell can stand under another's. What is left to doubt
//! is where a cell without quotes ends: at a separator that may be an amount's own mark, or at the end of a file that may be cut.

use anyhow::{Context, Result, anyhow, bail, ensure};

use super::{
    amount::Money,
    cells::{Cell, Row, rows},
};

pub const SEPARATORS: [char; 4] = [',', ';', '\t', '|'];
/// Titles may stand above the header.
const MOST_TITLES: usize = 20;
/// An amount has no more marks in it.
const MOST_GROUPS: usize = 9;
pub const MAX_TEXT_BYTES: usize = 140;

/// What a kind of file has.
pub trait Form {
    type Row;
    const COLUMNS: &[&str];
    /// Those that a header must have, in words.
    const NEEDED: &str;
    const AMOUNT: &str;
    /// The other columns in which a cell that was cut short would mean something else.
    const EXACT: &[&str];

    fn is_header(has: impl Fn(&str) -> bool) -> bool;
    fn money(&self) -> &Money;
    /// It gets a cell for each of the columns.
    fn row(&self, cells: &[&str]) -> Result<Self::Row>;
}

pub fn with_plain_breaks(text: &str) -> String {
    text.replace("\r\n", "\n").replace('\r', "\n")
}

pub fn account_number(cell: &str) -> Result<u64> {
    cell.parse().ok().with_context(|| format!("`{cell}` is no account number; format that column as text"))
}

pub fn check_currency(cell: &str, money: &Money) -> Result<()> {
    ensure!(cell.is_empty() || is_head(cell, money.currency()), "the ledger is not in {cell}");
    Ok(())
}

fn is_head(cell: &str, column: &str) -> bool {
    cell.eq_ignore_ascii_case(column)
}

fn texts<'a>(cells: &'a [Cell<'_>]) -> Vec<&'a str> {
    cells.iter().map(|cell| &*cell.text).collect()
}

pub struct Table<'a, F> {
    form: &'a F,
    text: &'a str,
    line: u64,
    cells: Vec<Cell<'a>>,
    separator: char,
    places: Vec<Option<usize>>,
}

impl<'a, F: Form> Table<'a, F> {
    /// Finds the header of a text from [`with_plain_breaks`].
    pub fn of(form: &'a F, text: &'a str) -> Result<Self> {
        let with_header = |row: Row<'a>, separator| {
            let cells = row.cells.ok()?;
            let place = |column: &str| cells.iter().position(|cell| is_head(&cell.text, column));
            let places = F::COLUMNS.iter().map(|column| place(column)).collect();
            F::is_header(|column| place(column).is_some()).then_some(Self {
                form,
                text,
                line: row.line,
                cells,
                separator,
                places,
            })
        };
        let tables = SEPARATORS.into_iter().filter_map(|separator| {
            rows(text, separator).take(MOST_TITLES).find_map(|row| with_header(row, separator))
        });
        let table = tables.min_by_key(|table| table.line);
        let table = table.with_context(|| format!("it has no header with the columns {}", F::NEEDED))?;
        for column in F::COLUMNS {
            let count = table.cells.iter().filter(|cell| is_head(&cell.text, column)).count();
            ensure!(count <= 1, "line {}: the header has `{column}` twice", table.line);
        }
        Ok(table)
    }

    /// Each row's line, and what it says or what is wrong with it.
    pub fn rows(&self) -> impl Iterator<Item = (u64, Result<F::Row>)> {
        rows(self.text, self.separator).filter_map(|row| {
            let line = row.line;
            if line > self.line {
                return Some((line, self.read(row)));
            }
            let is_meant = row.cells.is_ok_and(|cells| self.row(&texts(&cells)).is_ok());
            is_meant.then(|| (line, Err(anyhow!("it stands above the header"))))
        })
    }

    /// The headings that mean nothing to the form.
    pub fn ignored(&self) -> Vec<String> {
        let is_ignored =
            |cell: &&str| !cell.is_empty() && !F::COLUMNS.iter().any(|column| is_head(cell, column));
        texts(&self.cells).into_iter().filter(is_ignored).map(str::to_owned).collect()
    }

    fn place_of(&self, column: &str) -> Option<usize> {
        self.places[F::COLUMNS.iter().position(|it| *it == column)?]
    }

    fn row(&self, cells: &[&str]) -> Result<F::Row> {
        let under = |place: &Option<usize>| place.and_then(|place| cells.get(place).copied());
        self.form.row(&Vec::from_iter(self.places.iter().map(|place| under(place).unwrap_or_default())))
    }

    fn read(&self, row: Row<'_>) -> Result<F::Row> {
        let cells = row.cells?;
        self.check_shape(&cells)?;
        let read = self.row(&texts(&cells))?;
        if let Some(longer) = self.longer_amount(&cells) {
            bail!("`{longer}` may be one amount or several cells; put quotes round the amount");
        }
        let last = &cells[cells.len() - 1];
        ensure!(
            !(row.is_unended && self.may_be_cut(last)),
            "the file ends in `{}`, which may have been cut short; if it is whole, add a line break",
            last.text
        );
        Ok(read)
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

    /// The amount with the cells after it, if the row can also be read with those as one.
    fn longer_amount(&self, cells: &[Cell<'_>]) -> Option<String> {
        let (texts, amount) = (texts(cells), self.place_of(F::AMOUNT)?);
        let mut ends = (amount + 1..cells.len()).take(MOST_GROUPS).rev();
        ends.find_map(|last| {
            let parts = Vec::from_iter(cells[amount..=last].iter().map(|cell| cell.written));
            let joined = parts.join(&self.separator.to_string());
            if texts[last].is_empty() || !self.form.money().may_read(&joined) {
                return None;
            }
            let other = [&texts[..amount], &["1"], &texts[last + 1..]].concat();
            self.row(&other).is_ok().then(|| joined.trim().to_owned())
        })
    }

    /// Whether more of the file's last cell could have changed whom the row is about, or its amount.
    fn may_be_cut(&self, last: &Cell<'_>) -> bool {
        let place = self.cells.len() - 1;
        if last.is_quoted() || Some(place) != self.place_of(F::AMOUNT) {
            let counts = F::EXACT.iter().any(|column| self.place_of(column) == Some(place));
            return !last.is_quoted() && !last.text.is_empty() && counts;
        }
        let money = self.form.money();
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

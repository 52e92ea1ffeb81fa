//! The rows and cells of CSV, by a grammar that has no lenient case.
//!
//! A cell is wholly within quotes, where a quote is doubled, or else has no quote at all. Spaces round it do not count.
//! The `csv` crate reads any text somehow, and so cannot say that a row is malformed.

use std::borrow::Cow;

use anyhow::{Result, anyhow, ensure};

pub struct Cell<'a> {
    /// As in the file, with its quotes and spaces.
    pub written: &'a str,
    pub text: Cow<'a, str>,
}

impl Cell<'_> {
    pub fn is_quoted(&self) -> bool {
        self.written.contains('"')
    }
}

pub struct Row<'a> {
    /// The number of its first line.
    pub line: u64,
    pub cells: Result<Vec<Cell<'a>>>,
    /// The file ends with no line break after it.
    pub is_unended: bool,
}

/// The rows that are not empty. Lines end in `\n`, and a malformed row takes only its first line.
pub fn rows(text: &str, separator: char) -> impl Iterator<Item = Row<'_>> {
    let (mut rest, mut next_line) = (text, 1);
    let all = std::iter::from_fn(move || {
        let first_line = rest.split_inclusive('\n').next()?;
        let (cells, length) = match row(rest, separator) {
            Ok((cells, length)) => (Ok(cells), length),
            Err(error) => (Err(error), first_line.len()),
        };
        let (written, line) = (&rest[..length], next_line);
        rest = &rest[length..];
        next_line += written.matches('\n').count() as u64;
        Some(Row { line, cells, is_unended: !written.ends_with('\n') })
    });
    all.filter(|row| !row.cells.as_ref().is_ok_and(|cells| cells.iter().all(|cell| cell.text.is_empty())))
}

/// The first row, and its length with its line break.
fn row(text: &str, separator: char) -> Result<(Vec<Cell<'_>>, usize)> {
    let (mut cells, mut length) = (Vec::new(), 0);
    loop {
        let cell = cell(&text[length..], separator)?;
        length += cell.written.len();
        cells.push(cell);
        let end = text[length..].chars().next();
        length += end.map_or(0, char::len_utf8);
        if end != Some(separator) {
            return Ok((cells, length));
        }
    }
}

fn cell(text: &str, separator: char) -> Result<Cell<'_>> {
    const STRAY: &str =
        "it has a quote within a cell; put quotes round that whole cell, and double those inside";
    let is_end = |letter: char| letter == separator || letter == '\n';
    let is_padding = |letter: char| letter.is_whitespace() && !is_end(letter);
    let Some(inside) = text.trim_start_matches(is_padding).strip_prefix('"') else {
        let written = &text[..text.find(is_end).unwrap_or(text.len())];
        ensure!(!written.contains('"'), STRAY);
        return Ok(Cell { written, text: written.trim().into() });
    };
    let closing = closing_quote(inside).ok_or_else(|| anyhow!("it has a quote that is never closed"))?;
    let after = inside[closing + 1..].trim_start_matches(is_padding);
    ensure!(after.chars().next().is_none_or(is_end), STRAY);
    let written = &text[..text.len() - after.len()];
    Ok(Cell { written, text: inside[..closing].trim().replace("\"\"", "\"").into() })
}

fn closing_quote(inside: &str) -> Option<usize> {
    let mut from = 0;
    loop {
        let quote = from + inside[from..].find('"')?;
        if !inside[quote + 1..].starts_with('"') {
            return Some(quote);
        }
        from = quote + 2;
    }
}

//! `statement`: one account's lines, as CSV for a spreadsheet.

use std::io::Write;

use anyhow::Result;
use jiff::{Timestamp, civil::Date, tz::TimeZone};
use vatkeep_abi::Time;
use vatkeep_client::{
    payments::{Bank, Period},
    settlement::Entry,
};

use super::{amount::Notation, insist};
use crate::call::Target;
use crate::operator::Global;
use crate::output::{print_json, time, with_progress};

const HEADS: [&str; 9] =
    ["number", "time", "amount", "balance", "currency", "id", "other_bank", "other_account", "reference"];
/// A spreadsheet keeps no more of a number.
const MOST_DIGITS: usize = 15;

#[derive(clap::Args)]
pub struct Statement {
    #[command(flatten)]
    bank: Target,
    account: u64,
    /// The first day in UTC, such as 2027-03-01, or a time, such as 2027-03-01T00:00+01:00
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    since: Option<u64>,
    /// The first day or time to leave out
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    before: Option<u64>,
    #[command(flatten)]
    notation: Notation,
}

fn parse_time(text: &str) -> Result<u64, jiff::Error> {
    let time: Timestamp = match text.contains(':') {
        true => text.parse()?,
        false => text.parse::<Date>()?.to_zoned(TimeZone::UTC)?.timestamp(),
    };
    Ok(time.as_millisecond().max(0).cast_unsigned())
}

/// Puts an apostrophe before text that a spreadsheet could take for a formula, a number, a date or a truth value.
fn as_text(text: &str) -> String {
    const VALUES: &str = "true false am pm e t z january february march april may june july august september october november december";
    let is_word = |run: &str| {
        !VALUES.split(' ').any(|value| value.starts_with(&run.to_lowercase()))
            && iso_currency::Currency::from_code(run).is_none()
    };
    let is_plain =
        text.starts_with(char::is_alphanumeric) && text.split(|it: char| !it.is_alphabetic()).any(is_word);
    // A spreadsheet that splits at another separator than the file's heeds no quotes, so a cell may begin after each.
    let may_be_formula = |part: &str| {
        part.trim_start_matches(|it: char| it.is_whitespace() || it == '"').starts_with(['=', '+', '-', '@'])
    };
    let parts = text.split_inclusive([',', ';', '\t', '|', '\r', '\n']).enumerate();
    String::from_iter(parts.flat_map(|(place, part)| {
        [if place == 0 && !is_plain || may_be_formula(part) { "'" } else { "" }, part]
    }))
}

fn as_number(text: String) -> String {
    if text.matches(|it: char| it.is_ascii_digit()).count() > MOST_DIGITS { as_text(&text) } else { text }
}

/// A time that a restore has lost is shown as the span in which it lies.
fn show_time(line: &Entry) -> String {
    match line.between {
        Some((since, until)) => format!("{} to {}", time(Time(since)), time(Time(until))),
        None => line.at.map(|at| time(Time(at))).unwrap_or_default(),
    }
}

impl Statement {
    pub async fn run(self, global: &Global) -> Result<()> {
        let (client, target, _) = self.bank.open(global, None).await?;
        let written = std::cell::Cell::new(0);
        with_progress(self.export(&Bank(client, target), global.json, &written), async || {
            format!("{} lines", written.get())
        })
        .await
    }

    async fn export(&self, bank: &Bank, is_json: bool, written: &std::cell::Cell<usize>) -> Result<()> {
        let period = Period { since: self.since, before: self.before };
        let fetch = async |after: Option<&str>| {
            insist(async || bank.statement(self.account, period, after).await).await
        };
        let mut page = fetch(None).await?;
        if let Some(since) = page.whole_since.filter(|_| self.since.is_none()) {
            eprintln!("Lines before {} have been pruned.", time(Time(since)));
        }
        let mut sheet = None;
        if !is_json {
            let money = self.notation.of(insist(async || bank.currency().await).await?)?;
            // Without the mark, Excel does not read UTF-8.
            std::io::stdout().write_all("\u{feff}".as_bytes())?;
            let mut builder = csv::WriterBuilder::new();
            builder
                .delimiter(if money.mark == Some(',') { b';' } else { b',' })
                .quote_style(csv::QuoteStyle::Always);
            sheet.insert((builder.from_writer(std::io::stdout()), money)).0.write_record(HEADS)?;
        }
        loop {
            for line in &page.rows {
                let Some((sheet, money)) = &mut sheet else {
                    print_json(line)?;
                    continue;
                };
                let other = if line.amount < 0 { &line.payee } else { &line.payer }.as_ref();
                sheet.write_record([
                    line.number.to_string(),
                    show_time(line),
                    as_number(money.show(line.amount.into())),
                    line.balance.map(|it| as_number(money.show(it.into()))).unwrap_or_default(),
                    money.currency().to_owned(),
                    line.id.as_deref().map(as_text).unwrap_or_default(),
                    other.map(|it| as_text(&it.ledger)).unwrap_or_default(),
                    other.map(|it| as_number(it.account.to_string())).unwrap_or_default(),
                    line.reference.as_deref().map(as_text).unwrap_or_default(),
                ])?;
            }
            written.update(|count| count + page.rows.len());
            let Some(next) = page.next else { break };
            page = fetch(Some(&next)).await?;
        }
        Ok(sheet.map_or(Ok(()), |(mut sheet, _)| sheet.flush())?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_that_is_a_guess_is_shown_as_its_span() {
        let line =
            r#"{"number": 2, "at": 5000, "between": [0, 9000], "account": 1, "amount": 5, "balance": null}"#;
        let shown = show_time(&serde_json::from_str(line).unwrap());
        assert_eq!(shown, format!("{} to {}", time(Time(0)), time(Time(9000))));
    }

    #[test]
    fn text_stays_text_in_a_spreadsheet() {
        for text in [
            "=1+1", "+44 20", "-cmd", "@SUM(A1)", " =x", "007", "1E5", "1/2", "MARCH1", "Sept 2", "true",
            "5 PM", "'a", "EUR 5", "#N/A",
        ] {
            assert_eq!(as_text(text), format!("'{text}"));
        }
        for text in ["Rent, March", "invoice-17", "0190d2f3-7a1b", "Müller", "家賃", ""] {
            assert_eq!(as_text(text), text);
        }
        assert_eq!(as_text("\t=x"), "'\t'=x");
        assert_eq!(as_text("Rent;=1,\" @x\t+1\n-2"), "Rent;'=1,'\" @x\t'+1\n'-2");
        assert_eq!(
            ["-12.50", "1234567890123456"].map(|it| as_number(it.into())),
            ["-12.50", "'1234567890123456"]
        );
    }
}

//! What commands print. Data goes to stdout, as a table or as JSON; advice and progress go to stderr.
//!
//! Text that came from a vat or a peer never reaches a terminal with its control characters.

use std::fmt::Display;
use std::io::{self, IsTerminal, Write};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use indicatif::{ProgressBar, ProgressStyle};
use serde::Serialize;
use unicode_width::UnicodeWidthStr;
use vatkeep_abi::Time;

/// Like `println!`, but a closed pipe is an error to return rather than a panic.
macro_rules! say {
    ($($arguments:tt)*) => {{
        use std::io::Write as _;
        writeln!(std::io::stdout(), $($arguments)*)
    }};
}
pub(crate) use say;

/// The cells of a table row, from values of any printable types.
macro_rules! cells {
    ($($cell:expr),* $(,)?) => { vec![$($cell.to_string()),*] };
}
pub(crate) use cells;

#[derive(Clone, Copy)]
pub struct Output {
    pub json: bool,
}

impl Output {
    /// Prints `data` as JSON, or else `text`.
    pub fn either(self, data: &impl Serialize, text: impl Display) -> Result<()> {
        if self.json { print_json(data) } else { Ok(say!("{text}")?) }
    }

    /// Reports a change that has no data of its own.
    pub fn done(self, what: impl Display) -> Result<()> {
        self.either(&serde_json::json!({ "done": what.to_string() }), what)
    }

    /// Prints a listing that is all in hand.
    pub fn rows<T: Serialize>(
        self,
        heads: &'static [&'static str],
        rows: &[T],
        cells: impl Fn(&T) -> Vec<String>,
    ) -> Result<()> {
        let mut listing = Listing::new(self, heads);
        listing.extend(rows, cells)?;
        listing.finish(None)
    }
}

pub fn print_json(data: &impl Serialize) -> Result<()> {
    Ok(say!("{}", serde_json::to_string(data)?)?)
}

/// A table, or `{"rows": [...], "next": cursor}`, printed a page at a time so that its length costs no memory.
pub struct Listing {
    json: bool,
    heads: &'static [&'static str],
    widths: Vec<usize>,
    begun: bool,
}

impl Listing {
    pub fn new(output: Output, heads: &'static [&'static str]) -> Self {
        Self { json: output.json, heads, widths: heads.iter().map(|head| head.len()).collect(), begun: false }
    }

    pub fn extend<T: Serialize>(&mut self, rows: &[T], cells: impl Fn(&T) -> Vec<String>) -> Result<()> {
        let mut text = String::new();
        if self.json {
            for row in rows {
                text += if std::mem::replace(&mut self.begun, true) { ",\n" } else { "{\"rows\":[\n" };
                text += &serde_json::to_string(row)?;
            }
        } else if !rows.is_empty() {
            let mut lines: Vec<Vec<String>> =
                rows.iter().map(|row| cells(row).iter().map(|cell| printable(cell)).collect()).collect();
            if !std::mem::replace(&mut self.begun, true) {
                lines.insert(0, self.heads.iter().map(ToString::to_string).collect());
            }
            for (column, cell) in lines.iter().flat_map(|line| line.iter().enumerate()) {
                self.widths[column] = self.widths[column].max(cell.width());
            }
            for line in lines {
                let padded: String = line
                    .iter()
                    .zip(&self.widths)
                    .map(|(cell, width)| cell.clone() + &" ".repeat(width + 2 - cell.width()))
                    .collect();
                text += padded.trim_end();
                text.push('\n');
            }
        }
        Ok(io::stdout().write_all(text.as_bytes())?)
    }

    pub fn finish(self, next: Option<u64>) -> Result<()> {
        if self.json {
            let opening = if self.begun { "\n" } else { "{\"rows\":[" };
            say!("{opening}],\"next\":{}}}", serde_json::json!(next))?;
        } else if let Some(next) = next {
            eprintln!("There may be more: add --from {next}, or --all.");
        } else if !self.begun {
            eprintln!("None.");
        }
        Ok(())
    }
}

/// Aligned `label  value` lines.
pub fn fields(pairs: &[(&str, String)]) -> String {
    let width = pairs.iter().map(|(label, _)| label.len()).max().unwrap_or(0);
    let lines: Vec<_> =
        pairs.iter().map(|(label, value)| format!("{label:width$}  {}", printable(value))).collect();
    lines.join("\n")
}

pub fn printable(text: &str) -> String {
    text.chars().map(|c| if c.is_control() { c.escape_default().to_string() } else { c.into() }).collect()
}

pub fn or_dash(value: Option<impl Display>) -> String {
    value.map_or_else(|| "-".into(), |value| value.to_string())
}

/// UTC, to the second. A vat may state a deadline past any calendar, which is shown as its number.
pub fn time(at: Time) -> String {
    date(at).map_or_else(|| format!("{} ms", at.0), |date| date.to_string())
}

/// A module states `Time::NEVER` as the last time but one.
pub fn comes(deadline: &Time) -> bool {
    deadline.0 < u64::MAX - 1
}

pub fn date(at: Time) -> Option<jiff::Timestamp> {
    jiff::Timestamp::from_second((at.0 / 1000).cast_signed()).ok()
}

/// Such as "1 entry" or "2 entries".
pub fn count(number: u64, noun: &str) -> String {
    match noun.strip_suffix('y') {
        _ if number == 1 => format!("1 {noun}"),
        Some(stem) => format!("{number} {stem}ies"),
        None => format!("{number} {noun}s"),
    }
}

pub fn span(seconds: u64) -> String {
    match seconds {
        0..120 => format!("{seconds} s"),
        120..7200 => format!("{} min", seconds / 60),
        7200..172_800 => format!("{} h", seconds / 3600),
        _ => format!("{} days", seconds / 86_400),
    }
}

pub fn size(bytes: u64) -> String {
    match bytes {
        0..10_240 => format!("{bytes} B"),
        10_240..10_485_760 => format!("{} KiB", bytes >> 10),
        _ => format!("{} MiB", bytes >> 20),
    }
}

/// The flag of every command that cannot be undone.
#[derive(clap::Args, Clone, Copy, Default)]
pub struct Consent {
    /// Go ahead without asking
    #[arg(long)]
    yes: bool,
}

impl Consent {
    /// Shows what is about to happen, and fails unless the operator agrees.
    pub fn ask(self, consequences: impl Display) -> Result<()> {
        eprintln!("{consequences}");
        if self.yes {
            return Ok(());
        }
        if !io::stdin().is_terminal() {
            bail!("nothing was changed; add --yes to go ahead");
        }
        eprint!("Type yes to go ahead: ");
        let mut answer = String::new();
        io::stdin().read_line(&mut answer)?;
        if answer.trim() != "yes" {
            bail!("nothing was changed");
        }
        Ok(())
    }
}

/// A progress bar, if stderr is a terminal. It goes when it is dropped.
pub fn bar(length: u64, figures: &str) -> ProgressBar {
    let style = ProgressStyle::with_template(&format!("{{wide_bar}} {figures}, {{eta}} left"));
    ProgressBar::new(length).with_style(style.expect("our templates are well formed"))
}

/// Awaits `job`, and meanwhile prints what `describe` says of it every two seconds.
pub async fn with_progress<T>(job: impl Future<Output = T>, describe: impl AsyncFn() -> String) -> T {
    let began = Instant::now();
    let report = async {
        loop {
            tokio::time::sleep(Duration::from_secs(2)).await;
            eprintln!("[{:>4} s] {}", began.elapsed().as_secs(), printable(&describe().await));
        }
    };
    tokio::select! {
        result = job => result,
        never = report => never,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_from_a_vat_cannot_drive_the_terminal_or_forge_a_line() {
        assert_eq!(printable("é\x1b[2J\nok"), "é\\u{1b}[2J\\nok");
    }

    #[test]
    fn a_deadline_past_any_calendar_is_still_shown() {
        assert_eq!(time(Time(86_400_500)), "1970-01-02T00:00:00Z");
        assert_eq!(time(Time(u64::MAX)), format!("{} ms", u64::MAX));
    }
}

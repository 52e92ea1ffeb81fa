//! A copy of the ledger's statement, by account and time. It outlasts the ledger's own pruning.

use vatkeep_sdk::prelude::*;

use super::{Bank, funds, parse_cursor};
use crate::{Page, SLICE_ROWS, companion::catch_up, messages::Side, refusal};

#[record(compact)]
#[derive(Clone, PartialEq, Eq, Debug)]
pub struct Line {
    /// In the ledger's statement.
    pub number: u64,
    pub at: Option<Time>,
    pub account: u64,
    pub amount: i64,
    pub balance: i64,
    /// `None` for an opening balance.
    pub id: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub payer: Option<Side>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub payee: Option<Side>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reference: Option<String>,
}

/// A line as the ledger gives it.
#[record]
#[derive(Clone)]
pub(crate) struct Entry {
    number: u64,
    at: Option<Time>,
    account: u64,
    amount: i64,
    balance: i64,
    id: Option<String>,
    pub(super) legs: Option<u32>,
    escrow: Option<String>,
    payer: Option<Side>,
    payee: Option<Side>,
    reference: Option<String>,
}

impl Entry {
    /// The line, and the escrow whose names for ledgers it has.
    pub(super) fn split(&self) -> (Line, Option<&String>) {
        let Self { number, at, account, amount, balance, id, payer, payee, reference, .. } = self.clone();
        (Line { number, at, account, amount, balance, id, payer, payee, reference }, self.escrow.as_ref())
    }
}

#[record]
#[derive(Clone, Copy, Default, Debug)]
#[serde(deny_unknown_fields)]
pub struct Period {
    #[serde(default)]
    pub since: Option<Time>,
    /// The first time that is left out.
    #[serde(default)]
    pub before: Option<Time>,
}

#[record]
#[derive(Clone, PartialEq, Eq, Debug)]
pub struct Statement {
    pub rows: Vec<Line>,
    pub next: Option<String>,
    pub more: bool,
    /// Earlier lines may have been pruned.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub whole_since: Option<Time>,
}

#[object]
#[derive(Default)]
pub struct History {
    /// By account, time and number. These times never fall, though the clock may.
    lines: Map<(u64, Time, u64), Line>,
    by_id: Map<(String, u64, u64), Time>,
    by_number: Map<u64, (u64, Time)>,
    /// The escrow of each credit, unless version 0.6 read it.
    #[map(name = "escrows")]
    pub(super) escrows: Map<u64, String>,
    /// The credits whose settlement had legs enough for a payer in another currency, whom no line shows.
    #[map(name = "wide")]
    pub(super) wide: Map<u64, ()>,
    latest: Time,
    whole_since: Option<Time>,
    /// No line has come since a gap. The next shows how early that ended.
    is_after_gap: bool,
}

#[methods]
impl History {}

impl History {
    pub(super) fn add(&mut self, line: &Line, escrow: Option<&String>, legs: Option<u32>) {
        if line.amount > 0 && legs >= Some(4) {
            self.wide.insert(&line.number, &());
        }
        escrow.filter(|_| line.amount > 0).inspect(|escrow| self.escrows.insert(&line.number, escrow));
        self.latest = self.latest.max(line.at.unwrap_or_default());
        if std::mem::take(&mut self.is_after_gap) {
            self.whole_since = Some(Time(self.latest.0 + 1));
        }
        self.lines.insert(&(line.account, self.latest, line.number), line);
        self.by_number.insert(&line.number, &(line.account, self.latest));
        if let Some(id) = &line.id {
            self.by_id.insert(&(id.clone(), line.account, line.number), &self.latest);
        }
    }

    pub(super) fn note_gap(&mut self) {
        (self.whole_since, self.is_after_gap) = (Some(Time(now().0 + 1)), true);
    }

    fn check_kept(&self, time: Time) -> Result<()> {
        match self.whole_since.filter(|since| time < *since) {
            Some(Time(since)) => {
                Err(refusal("too_old", format!("lines before the time {since} have been pruned")))
            }
            None => Ok(()),
        }
    }

    fn lines_from(&self, account: u64, time: Time, number: u64) -> impl Iterator<Item = (Time, Line)> {
        let lines = self.lines.iter_from(&(account, time, number));
        lines.map_while(move |((its, time, _), line)| (its == account).then_some((time, line)))
    }

    pub(super) fn statement(
        &self,
        account: u64,
        period: Period,
        after: Option<&str>,
        limit: Option<usize>,
    ) -> Result<Statement> {
        period.since.map(|since| self.check_kept(since)).transpose()?;
        let (time, number) = after.map_or(Ok((0, 0)), parse_cursor)?;
        let first_kept = self.by_number.iter().next().map_or(u64::MAX, |(first, _)| first);
        if after.is_some() && number.saturating_add(1) < first_kept {
            self.check_kept(Time(time))?;
        }
        let (time, number) =
            (Time(time), number.saturating_add(1)).max((period.since.unwrap_or_default(), 0));
        let lines = self
            .lines_from(account, time, number)
            .take_while(|(time, _)| period.before.is_none_or(|end| *time < end));
        let Page { rows, next, more } =
            Page::of(lines.map(|(time, line)| (format!("{}-{}", time.0, line.number), line)), limit);
        Ok(Statement { rows, next, more, whole_since: self.whole_since })
    }

    pub(super) fn slice_after(&self, number: u64) -> Vec<Line> {
        let keys = self.by_number.iter_after(Some(&number)).take(SLICE_ROWS);
        keys.filter_map(|(number, (account, time))| self.lines.get(&(account, time, number))).collect()
    }

    /// The lines of a settlement's ID, at one account or at any.
    pub(super) fn lines_of(&self, id: &str, account: Option<u64>) -> Vec<Line> {
        let keys = self.by_id.iter_from(&(id.to_owned(), account.unwrap_or(0), 0));
        let keys = keys.take_while(|(key, _)| key.0 == id && account.is_none_or(|account| account == key.1));
        keys.filter_map(|((_, account, number), time)| self.lines.get(&(account, time, number))).collect()
    }

    /// Returns whether there was nothing to delete.
    pub(super) fn prune(&mut self, before: Time) -> bool {
        let old = Vec::from_iter(
            self.by_number.iter().take_while(|(_, (_, time))| *time < before).take(SLICE_ROWS),
        );
        for &(number, (account, time)) in &old {
            self.by_number.remove(&number);
            self.escrows.remove(&number);
            if let Some(id) = self.lines.remove(&(account, time, number)).and_then(|line| line.id) {
                self.by_id.remove(&(id, account, number));
            }
            self.whole_since = self.whole_since.max(Some(Time(time.0 + 1)));
        }
        old.is_empty()
    }
}

/// A map is read only forwards, so this goes back from the next line. With none, the balance has not changed since.
pub(super) async fn balance_at(bank: Ref<Bank>, account: u64, time: Time) -> Result<i64> {
    catch_up(bank).await?;
    let present = funds(bank, account).await?.balance;
    catch_up(bank).await?;
    bank.read(|bank| bank.history).read(|history| {
        let after = Time(time.0.saturating_add(1));
        history.check_kept(after)?;
        Ok(history
            .lines_from(account, after, 0)
            .next()
            .map_or(present, |(_, next)| next.balance - next.amount))
    })
}

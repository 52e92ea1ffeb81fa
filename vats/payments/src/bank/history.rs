//! A copy of the ledger's statement, by account and time. It outlasts the ledger's own pruning.

mod balances;
mod misfiled;
mod paged;
mod put_back;
mod taking;
mod walks;

use balances::Reckoning;
pub(super) use balances::balance_at;
use paged::Seen;
pub(super) use taking::Entry;
use vatkeep_sdk::prelude::*;
use walks::{Runs, Walk};

use super::{Bank, Payment, THE_BANK, parse_cursor};
use crate::{
    Page, SLICE_ROWS, digest, heard,
    messages::{Outcome, Side},
    refusal,
    shelf::{Shelf, merge},
};

/// Of one settlement.
const MOST_LEGS: usize = 1000;
const READ_AT_ONCE: usize = 10 * SLICE_ROWS;

#[record(compact)]
#[derive(Clone, PartialEq, Eq, Debug)]
pub struct Line {
    /// In the ledger's statement.
    pub number: u64,
    pub at: Option<Time>,
    pub account: u64,
    pub amount: i64,
    /// `None` for a line of a recovery, which may be out of its order.
    pub balance: Option<i64>,
    /// `None` for an opening balance.
    pub id: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub payer: Option<Side>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub payee: Option<Side>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reference: Option<String>,
    /// If a restore lost its time, so that `at` is a guess: the earliest and the latest that it can have had.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub between: Option<(Time, Time)>,
}

impl Line {
    /// For a debit. `amount` is that of all its settlement's debits of the account.
    pub(super) fn into_payment(self, amount: i64) -> Option<Payment> {
        let payment = Payment::new((self.account, self.id?), self.payee?, amount, self.reference).ok()?;
        Some(Payment { outcome: Outcome::Committed, ..payment })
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

/// Which of an account's lines under one ID.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Kind<'a> {
    Debits,
    /// From this payer, or from any.
    Credits(Option<&'a Side>),
}

impl<'a> Kind<'a> {
    fn of(line: &'a Line) -> Self {
        if line.amount < 0 { Self::Debits } else { Self::Credits(line.payer.as_ref()) }
    }

    fn digest(self) -> u64 {
        match self {
            Self::Debits => 0,
            Self::Credits(None) => 1,
            Self::Credits(Some(Side { ledger, account })) => digest(&format!("{account}/{ledger}")) | 2,
        }
    }
}

/// An account's lines from the number `first` to just before `end`, whose times never fall. Either all have a balance, or none.
#[record(compact)]
#[derive(Clone, Copy)]
struct Run {
    first: u64,
    end: u64,
    earliest: Time,
    latest: Time,
}

/// The `end` of an account's last run.
const OPEN: u64 = u64::MAX;

impl Run {
    const ONLY: Self = Self { first: 0, end: OPEN, earliest: Time(0), latest: Time::NEVER };
}

#[object]
#[derive(Default)]
pub struct History {
    /// Those that are [apart](paged), by account, time and number.
    lines: Map<(u64, Time, u64), Line>,
    /// Only version 0.6 wrote this.
    by_id: Map<(String, u64, u64), Time>,
    by_number: Map<u64, (u64, Time)>,
    /// The escrow of each credit, unless version 0.6 read it.
    #[map(name = "escrows")]
    escrows: Map<u64, String>,
    /// The credits that are [wide](Seen::is_wide).
    #[map(name = "wide")]
    wide: Map<u64, ()>,
    /// By ID, account, [kind](Kind::digest) and number.
    #[map(name = "by_kind")]
    by_kind: Map<((String, u64), u64, u64), Time>,
    /// By account and number, the lines that have no balance.
    #[map(name = "recovered")]
    recovered: Map<(u64, u64), balances::Recovered>,
    /// Only version 0.7 wrote this: the number and the balance of each account's last line that has an earlier time than one before it.
    #[map(name = "last_fall")]
    last_fall: Map<u64, (u64, i64)>,
    /// One row, from the first upgrade past version 0.7: whether that may have [put lines back](put_back).
    #[map(name = "was_restored")]
    was_restored: Map<u8, bool>,
    /// How far each account's lines from version 0.6 have been put under their own times.
    #[map(name = "refiled")]
    refiled: Map<u64, misfiled::Refiled>,
    /// By account and end, for each account that has more than one.
    #[map(name = "runs")]
    runs: Map<(u64, u64), Run>,
    /// A random mark for each history that has added lines, by its first number.
    #[map(name = "marks")]
    marks: Map<u64, u64>,
    /// The first number of some lines on the shelf, by the time of the last of them.
    #[map(name = "spans")]
    spans: Map<Time, u64>,
    /// The payee and the end of each return that no order keeps. Each stays for ever, as its ID does at the ledger.
    #[map(name = "past_returns")]
    past_returns: Map<(u64, String), (Side, Outcome)>,
    #[section]
    #[serde(default, rename = "shelf")]
    shelf: Shelf,
    latest: Time,
    whole_since: Option<Time>,
    /// No line has come since a gap. The next shows how early that ended.
    is_after_gap: bool,
    /// The incarnation of the last mark.
    #[serde(default, rename = "marked_in")]
    marked_in: u64,
    /// From this line on, a return's debit on the shelf can be found by its root too.
    #[serde(default, rename = "rooted_from")]
    rooted_from: Option<u64>,
    /// It is known that `by_id` and `by_kind` are empty, which saves each search two walks.
    #[serde(default, rename = "has_no_id_apart")]
    has_no_id_apart: bool,
}

/// Each of these may take any number of cranks, so it is a call of its own.
#[methods]
impl History {
    /// The first lines of a period that follow a cursor, each with its time.
    pub async fn find_lines(
        this: Ref<Self>,
        account: u64,
        period: Period,
        after: Option<String>,
        wanted: usize,
    ) -> Result<Vec<(Time, Line)>> {
        if !this.update(|it| it.refile(account)) {
            sleep(Duration::ZERO).await;
            tail!(Self::find_lines(this, account, period, after, wanted));
        }
        let walk = this.read(|it| it.walk_after(account, period, after.as_deref()))?;
        tail!(Self::finding_lines(this, walk, wanted, Vec::new()))
    }

    async fn finding_lines(
        this: Ref<Self>,
        walk: Walk,
        wanted: usize,
        mut lines: Vec<(Time, Line)>,
    ) -> Result<Vec<(Time, Line)>> {
        let lacking = wanted - lines.len();
        let (found, rest) = this.read(|it| {
            let mut found = Vec::new();
            let rest = it.walk(walk, Runs::All, |time, line| {
                found.push((time, line));
                found.len() < lacking
            });
            (found, rest)
        });
        lines.extend(found);
        let Some(walk) = rest else { return Ok(lines) };
        tail!(Self::find_more_lines(this, walk, wanted, lines))
    }

    async fn find_more_lines(
        this: Ref<Self>,
        walk: Walk,
        wanted: usize,
        lines: Vec<(Time, Line)>,
    ) -> Result<Vec<(Time, Line)>> {
        sleep(Duration::ZERO).await;
        tail!(Self::finding_lines(this, walk, wanted, lines))
    }

    pub async fn reckon(this: Ref<Self>, reckoning: Reckoning) -> Result<i64> {
        let reckoning = this.update(|it| it.reckon_slice(reckoning))?;
        if let Some(balance) = reckoning.balance() {
            return Ok(balance);
        }
        sleep(Duration::ZERO).await;
        tail!(Self::reckon(this, reckoning))
    }
}

impl History {
    pub(super) fn new() -> Self {
        Self { has_no_id_apart: true, ..Self::default() }
    }

    /// Whether no line has been pruned.
    pub(super) fn is_whole(&self) -> bool {
        self.whole_since.is_none()
    }

    pub(super) fn has_shelved_lines(&self) -> bool {
        self.shelf.has_ever_had_rows()
    }

    fn add_apart(&mut self, seen: &Seen<'_>) {
        let line = &seen.line();
        if seen.is_wide() {
            self.wide.insert(&line.number, &());
        }
        if let Some(escrow) = seen.escrow.filter(|_| line.amount > 0) {
            self.escrows.insert(&line.number, &escrow.to_owned());
        }
        let at = line.at.unwrap_or(self.latest);
        self.latest = self.latest.max(at);
        self.extend_run(line.account, line.number, at, line.balance.is_none());
        if line.balance.is_none() {
            let (since, until) = line.between.unwrap_or((at, at));
            let recovered = balances::Recovered { amount: line.amount, since, until };
            self.recovered.insert(&(line.account, line.number), &recovered);
        }
        self.end_gap(at);
        self.lines.insert(&(line.account, at, line.number), line);
        self.by_number.insert(&line.number, &(line.account, at));
        if let Some(id) = line.id.clone().filter(|_| line.amount != 0) {
            self.has_no_id_apart = false;
            self.by_kind.insert(&((id, line.account), Kind::of(line).digest(), line.number), &at);
        }
    }

    fn end_gap(&mut self, at: Time) {
        if std::mem::take(&mut self.is_after_gap) {
            self.whole_since = Some(Time(at.0 + 1));
        }
    }

    fn extend_run(&mut self, account: u64, number: u64, at: Time, is_recovered: bool) {
        let mut run = match self.runs.get(&(account, OPEN)) {
            Some(run) => run,
            // It may have no later line, but only a search of the shelf could tell.
            None if is_recovered || at < self.latest => Run { latest: self.latest, ..Run::ONLY },
            None => return,
        };
        if at < run.latest || is_recovered != self.is_recovered(account, run) {
            self.runs.insert(&(account, number), &Run { end: number, ..run });
            (run.first, run.earliest) = (number, at);
        }
        self.runs.insert(&(account, OPEN), &Run { latest: at, ..run });
    }

    fn is_recovered(&self, account: u64, run: Run) -> bool {
        let next = self.recovered.iter_from(&(account, run.first)).next();
        next.is_some_and(|((its, number), _)| its == account && number < run.end)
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

    /// By time and number.
    fn lines_from(&self, account: u64, time: Time, number: u64) -> impl Iterator<Item = (Time, Line)> {
        let (apart, paged) = (self.apart_from(account, time, number), self.paged_from(account, time, number));
        merge(apart, paged, |(time, line)| (*time, line.number))
    }

    /// The first line from this number on: its number, its account and its time.
    fn first_from(&self, number: u64) -> Option<(u64, (u64, Time))> {
        let paged = self.paged_head(number).map(|it| (it.number, (it.account, it.at)));
        self.by_number.iter_from(&number).next().into_iter().chain(paged).min()
    }

    fn apart_from(&self, account: u64, time: Time, number: u64) -> impl Iterator<Item = (Time, Line)> {
        let lines = self.lines.iter_from(&(account, time, number));
        lines.map_while(move |((its, time, _), line)| (its == account).then_some((time, line)))
    }

    /// A restore may give a line its old number and time, with other lines before it. So a cursor names its line's history.
    fn cursor(&self, time: Time, number: u64) -> String {
        let mark = self.marks.iter().take_while(|(first, _)| *first <= number).last();
        format!("{}-{number}{}", time.0, mark.map_or(String::new(), |(_, mark)| format!(".{mark:x}")))
    }

    fn walk_after(&self, account: u64, period: Period, after: Option<&str>) -> Result<Walk> {
        period.since.map(|since| self.check_kept(since)).transpose()?;
        let (time, number) = after.and_then(|it| it.split('.').next()).map_or(Ok((0, 0)), parse_cursor)?;
        let first_kept = self.first_from(0).map_or(u64::MAX, |(first, _)| first);
        if after.is_some_and(|after| {
            after != self.cursor(Time(time), number)
                || number >= first_kept && self.first_from(number) != Some((number, (account, Time(time))))
        }) {
            return Err(refusal(
                "bad_cursor",
                "this cursor is another account's, or from before a restore; begin again",
            ));
        }
        if after.is_some() && number.saturating_add(1) < first_kept {
            self.check_kept(Time(time))?;
        }
        Ok(Walk {
            account,
            period,
            run: self.run_of(account, number),
            key: (Time(time), number.saturating_add(1)),
        })
    }

    /// The run that would have a line with this number.
    fn run_of(&self, account: u64, number: u64) -> Run {
        let next = self.runs.iter_after(Some(&(account, number.min(OPEN - 1)))).next();
        next.filter(|(key, _)| key.0 == account).map_or(Run::ONLY, |(_, run)| run)
    }

    /// Of those that are apart, as all are that version 0.6 read.
    pub(super) fn slice_after(&self, number: u64) -> Vec<Line> {
        let keys = self.by_number.iter_after(Some(&number)).take(SLICE_ROWS);
        keys.filter_map(|(number, (account, time))| self.lines.get(&(account, time, number)))
            .sliced()
            .collect()
    }

    /// An account's lines under a settlement's ID. Of any payer's credits, it gives enough to show that several have paid.
    pub(super) fn lines_of(&self, id: &str, account: u64, kind: Kind) -> Vec<Line> {
        let (name, digest, is_any) = ((id.to_owned(), account), kind.digest(), kind == Kind::Credits(None));
        let earlier = self.by_id.iter_from(&(id.to_owned(), account, 0));
        let earlier =
            earlier.map_while(|(key, time)| (key.0 == id && key.1 == account).then_some((time, key.2)));
        let later = self.by_kind.iter_from(&(name.clone(), digest, 0));
        let later = later
            .map_while(|(key, time)| (key.0 == name && (is_any || key.1 == digest)).then_some((time, key.2)));
        let lines =
            earlier.chain(later).filter_map(|(time, number)| self.lines.get(&(account, time, number)));
        let is_wanted = |line: &Line| line.amount != 0 && Kind::of(line) == kind || is_any && line.amount > 0;
        let lines = (!self.has_no_id_apart).then_some(lines).into_iter().flatten();
        lines.chain(self.paged_under(id, account, kind)).filter(is_wanted).take(MOST_LEGS).collect()
    }

    /// The IDs of the parts that have debited the account in return for this credit, and perhaps others.
    pub(super) fn ids_of_returns(&self, root: &str, credit: &Line, most: usize) -> Vec<String> {
        self.ids_apart(root).chain(self.paged_returns(root, credit, most)).take(most).collect()
    }

    /// The same, of the parts with this number that return any payer's payment.
    pub(super) fn ids_of_part(&self, stem: &str, number: u32, account: u64, most: usize) -> Vec<String> {
        self.paged_parts(&format!("{stem}{number}"), account).chain(self.ids_apart(stem)).take(most).collect()
    }

    /// For a payment that has ended. Only a return is kept.
    pub(super) fn keep_if_return(this: Ref<Self>, payment: &Payment) {
        if payment.id.starts_with(super::returns::PREFIX) {
            this.update(|it| it.keep_return(payment));
        }
    }

    fn keep_return(&mut self, Payment { account, id, payee, outcome, .. }: &Payment) {
        self.past_returns.insert(&(*account, id.clone()), &(payee.clone(), *outcome));
    }

    pub(super) fn past_returns<'a>(
        &'a self,
        account: u64,
        stem: &'a str,
    ) -> impl Iterator<Item = (String, (Side, Outcome))> + 'a {
        let all = self.past_returns.iter_from(&(account, stem.to_owned()));
        all.map_while(move |((its, id), end)| (its == account && id.starts_with(stem)).then_some((id, end)))
    }

    fn ids_apart(&self, root: &str) -> impl Iterator<Item = String> {
        let earlier = self.by_id.iter_from(&(root.to_owned(), 0, 0)).map(|(key, _)| key.0);
        let later = self.by_kind.iter_from(&((root.to_owned(), 0), 0, 0)).map(|(key, _)| key.0.0);
        let is_its = move |id: &String| id.starts_with(root);
        let apart = earlier.take_while(is_its).chain(later.take_while(is_its));
        (!self.has_no_id_apart).then_some(apart).into_iter().flatten()
    }

    pub(super) fn is_from_0_6(&self, line: &Line) -> bool {
        line.id.clone().is_some_and(|id| self.by_id.contains(&(id, line.account, line.number)))
    }

    /// The credit that version 0.6 filed for one of this bank's requests, under any name that the bank has had.
    pub(super) fn earlier_line_of_request(&self, id: &str, account: u64) -> Option<Line> {
        use super::requests::{PREFIX, parts};
        let name_from =
            |start: String| Some(parts(&self.by_id.iter_from(&(start, 0, 0)).next()?.0.0)?.0.to_owned());
        std::iter::successors(name_from(PREFIX.to_owned()), |name| name_from(format!("{PREFIX}{name}\x7f")))
            .find_map(|name| {
                self.lines_of(&format!("{PREFIX}{name}~{id}"), account, Kind::Credits(None)).pop()
            })
    }

    /// Returns whether there was nothing to delete.
    pub(super) fn prune(&mut self, before: Time) -> bool {
        let first_apart = self.by_number.iter().next().map_or(u64::MAX, |(number, _)| number);
        let is_done = self.prune_paged(before, first_apart);
        let first_paged = self.paged_head(0).map_or(u64::MAX, |it| it.number);
        let old =
            self.by_number.iter().take_while(|(number, (_, time))| *time < before && *number < first_paged);
        let old = Vec::from_iter(old.take(SLICE_ROWS));
        for &(number, (account, time)) in old.iter().sliced() {
            self.by_number.remove(&number);
            self.escrows.remove(&number);
            self.wide.remove(&number);
            self.runs.remove(&(account, number));
            if let Some(line) = self.lines.remove(&(account, time, number))
                && let Some(id) = line.id.clone()
            {
                self.by_kind.remove(&((id.clone(), account), Kind::of(&line).digest(), number));
                // Earlier code may have read it with no order.
                if id.starts_with(super::returns::PREFIX) {
                    let amount = line.amount.saturating_neg();
                    line.into_payment(amount).inspect(|it| self.keep_return(it));
                }
                self.by_id.remove(&(id, account, number));
            }
            let latest = self.recovered.remove(&(account, number)).map_or(time, |it| it.until);
            self.whole_since = self.whole_since.max(Some(Time(latest.0 + 1)));
        }
        is_done && old.is_empty()
    }
}

pub(super) async fn statement(
    bank: Ref<Bank>,
    account: u64,
    period: Period,
    after: Option<&str>,
    limit: Option<usize>,
) -> Result<Statement> {
    let (history, ledger) = bank.read(|bank| (bank.history, bank.place.party));
    let state = || (incarnation(), history.read(|it| it.whole_since));
    let (began, wanted) = (state(), crate::page_rows(limit) + 1);
    let lines =
        heard(THE_BANK, Some(history.find_lines(account, period, after.map(str::to_owned), wanted).await))?;
    let lines = lines.into_iter().map(|(time, line)| ((time, line.number), line));
    let Page { mut rows, next, more } = Page::of_found(lines, limit);
    put_back::hide_balances(ledger, &mut rows).await?;
    if state() != began {
        return Err(crate::for_now("unavailable", "the bank was pruned or restored meanwhile"));
    }
    let next = next.map(|(time, number)| history.read(|it| it.cursor(time, number)));
    Ok(Statement { rows, next, more, whole_since: began.1 })
}

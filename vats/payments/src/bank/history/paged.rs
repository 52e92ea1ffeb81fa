//! The lines that are kept on a [shelf](crate::shelf): all that have a balance, and no earlier time than any line before them. So
//! the order of their numbers is that of their times. Any other is *apart*, in entries of its own, as are those of version 0.7.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use vatkeep_sdk::prelude::*;

use super::{History, Kind, Line, OPEN};
use crate::{bank::returns, messages::Side, shelf::Key};

/// Of the lines that one entry of `spans` leads to.
const MOST_IN_SPAN: usize = 256;

const ACCOUNT: u8 = 0;
const DEBIT: u8 = 1;
const CREDIT: u8 = 2;
const RETURN: u8 = 3;

/// A line as its ledger packs it, and as it is stored.
#[derive(Serialize, Deserialize)]
pub(in crate::bank) struct Seen<'a> {
    pub number: u64,
    pub at: Option<u64>,
    pub account: u64,
    pub amount: i64,
    pub balance: Option<i64>,
    pub between: Option<(u64, u64)>,
    /// How many its settlement has.
    pub legs: Option<u32>,
    pub id: Option<&'a str>,
    /// It gave the names of these two ledgers.
    pub escrow: Option<&'a str>,
    pub payer: Option<(&'a str, u64)>,
    pub payee: Option<(&'a str, u64)>,
    pub reference: Option<&'a str>,
}

impl<'a> Seen<'a> {
    fn of(row: &'a [u8]) -> Self {
        postcard::from_bytes(row).expect("it was read as it came")
    }

    pub fn line(&self) -> Line {
        let Self { number, account, amount, balance, .. } = *self;
        let side = |(ledger, account): (&str, u64)| Side { ledger: ledger.to_owned(), account };
        Line {
            number,
            at: self.at.map(Time),
            account,
            amount,
            balance,
            id: self.id.map(str::to_owned),
            payer: self.payer.map(side),
            payee: self.payee.map(side),
            reference: self.reference.map(str::to_owned),
            between: self.between.map(|(since, until)| (Time(since), Time(until))),
        }
    }

    /// If it is the debit of a return: its ID, up to the number of its part.
    fn root(&self) -> Option<&'a str> {
        let id = self.id.filter(|id| self.amount < 0 && id.starts_with(returns::PREFIX))?;
        id.rfind('~').map(|last| &id[..=last])
    }

    /// The same ID without the digest of whom it pays, which the returns to several payers share.
    fn part(&self) -> Option<String> {
        let (root, number) = self.id?.split_at(self.root()?.len());
        Some(format!("{}{number}", root.get(..root.len().checked_sub(17)?)?))
    }

    /// Whether its settlement had legs enough for a payer in another currency, whom no line shows.
    pub(super) fn is_wide(&self) -> bool {
        self.amount > 0 && self.legs >= Some(4)
    }
}

/// As much of a stored line as most searches need.
#[derive(Clone, Copy)]
pub(super) struct Head {
    pub number: u64,
    pub at: Time,
    pub account: u64,
}

impl Head {
    fn of(row: &[u8]) -> Self {
        let (number, at, account): (u64, Option<u64>, u64) =
            postcard::from_bytes(row).expect("it was read as it came");
        Self { number, at: Time(at.expect("a line with no time is apart")), account }
    }
}

impl History {
    /// Each line comes with its bytes.
    pub(super) fn add_all(&mut self, lines: &[(Seen<'_>, &[u8])]) {
        if let Some((first, _)) = lines.first()
            && std::mem::replace(&mut self.marked_in, incarnation()) != incarnation()
        {
            self.marks.insert(&first.number, &random());
        }
        if !self.shelf.open() {
            return lines.iter().for_each(|(line, _)| self.add_apart(line));
        }
        let mut rest = lines;
        while let Some((first, _)) = rest.first() {
            let mut latest = self.latest.0;
            let is_paged = |(line, _): &&(Seen, _)| {
                let at =
                    line.at.filter(|at| *at >= latest && line.balance.is_some() && line.between.is_none());
                at.inspect(|at| latest = *at).is_some()
            };
            let (paged, others) = rest.split_at(rest.iter().take_while(is_paged).count());
            if paged.is_empty() {
                self.add_apart(first);
                rest = &rest[1..];
            } else {
                self.add_paged(paged);
                rest = others;
            }
        }
    }

    fn add_paged(&mut self, lines: &[(Seen<'_>, &[u8])]) {
        let time_of = |line: &Seen| Time(line.at.expect("a line with no time is apart"));
        self.end_gap(time_of(&lines[0].0));
        self.rooted_from.get_or_insert(lines[0].0.number);
        let (has_runs, mut extended) = (self.runs.iter().next().is_some(), BTreeMap::new());
        for (line, bytes) in lines {
            let (account, at) = (line.account, time_of(line));
            self.latest = at;
            if has_runs && extended.get(&account) != Some(&at) && self.runs.contains(&(account, OPEN)) {
                self.extend_run(account, line.number, at, false);
                extended.insert(account, at);
            }
            let by_id =
                line.id.filter(|_| line.amount != 0).map(|id| self.key_of(id, account, line.amount < 0));
            let by_payer = by_id.zip(line.payer).filter(|_| line.amount > 0);
            let by_payer = by_payer.map(|(key, (ledger, payer))| key.and(payer, ledger));
            let by_root = line.root().map(|root| self.key_of_root(root, account));
            let by_part = line.part().map(|part| self.key_of_root(&part, account));
            let keys = [Some(self.shelf.key(ACCOUNT, account, "")), by_id, by_payer, by_root, by_part];
            self.shelf.add(line.number, &[bytes], keys.into_iter().flatten());
        }
        self.shelf.close();
        let spans = lines.chunks(MOST_IN_SPAN);
        self.spans.claim_many(spans.map(|span| (time_of(&span[span.len() - 1].0), span[0].0.number)));
    }

    fn key_of_root(&self, root: &str, account: u64) -> Key {
        self.shelf.key(RETURN, account, root).direct_if(true)
    }

    /// As [`Self::ids_of_part`], of those on the shelf.
    pub(super) fn paged_parts(&self, part: &str, account: u64) -> impl Iterator<Item = String> {
        let id_of = move |row: &[u8]| {
            let line = (Head::of(row).account == account).then(|| Seen::of(row))?;
            line.id.filter(|_| line.part().as_deref() == Some(part)).map(str::to_owned)
        };
        self.shelf.find(self.key_of_root(part, account), 0, id_of)
    }

    /// As [`Self::ids_of_returns`], of those on the shelf.
    pub(super) fn paged_returns(&self, root: &str, credit: &Line, most: usize) -> Vec<String> {
        let account = credit.account;
        // A credit on the shelf comes before its returns. One that was recovered may not.
        if credit.balance.is_none() || self.rooted_from.is_none_or(|first| credit.number < first) {
            let parts = (1..=returns::MOST_PARTS).map(|part| format!("{root}{part}"));
            let is_paid = |id: &String| self.paged_under(id, account, Kind::Debits).next().is_some();
            return parts.filter(is_paid).take(most).collect();
        }
        let id_of = |row: &[u8]| {
            let line = (Head::of(row).account == account).then(|| Seen::of(row))?;
            line.id.filter(|_| line.root() == Some(root)).map(str::to_owned)
        };
        self.shelf.find(self.key_of_root(root, account), 0, id_of).take(most).collect()
    }

    /// A return asks about its parts, and a payroll about each row.
    fn key_of(&self, id: &str, account: u64, is_debit: bool) -> Key {
        let may_be_row = || id.len().checked_sub(17).is_some_and(|slash| id.as_bytes()[slash] == b'/');
        let key = self.shelf.key(if is_debit { DEBIT } else { CREDIT }, account, id);
        key.direct_if(is_debit && (id.starts_with(returns::PREFIX) || may_be_row()))
    }

    /// No earlier line on the shelf has this time, or a later one.
    fn first_since(&self, time: Time) -> u64 {
        self.spans.iter_from(&time).next().map_or(u64::MAX, |(_, number)| number)
    }

    pub(super) fn paged_from(
        &self,
        account: u64,
        time: Time,
        number: u64,
    ) -> impl Iterator<Item = (Time, Line)> {
        let from = self.first_since(time).max(number.min(self.first_since(Time(time.0.saturating_add(1)))));
        self.shelf.find(self.shelf.key(ACCOUNT, account, ""), from, move |row| {
            let head = Head::of(row);
            let is_wanted = head.account == account && (head.at, head.number) >= (time, number);
            is_wanted.then(|| (head.at, Seen::of(row).line()))
        })
    }

    /// It may give others of the account's lines under that ID too.
    pub(super) fn paged_under<'a>(
        &'a self,
        id: &'a str,
        account: u64,
        kind: Kind,
    ) -> impl Iterator<Item = Line> + use<'a> {
        let key = match kind {
            Kind::Credits(Some(payer)) => self.key_of(id, account, false).and(payer.account, &payer.ledger),
            _ => self.key_of(id, account, kind == Kind::Debits),
        };
        self.shelf.find(key, 0, move |row| {
            let line = (Head::of(row).account == account).then(|| Seen::of(row))?;
            (line.id == Some(id)).then(|| line.line())
        })
    }

    /// The first line on the shelf from this number on.
    pub(super) fn paged_head(&self, from: u64) -> Option<Head> {
        self.shelf.near(from, |row| Some(Head::of(row)).filter(|it| it.number >= from))
    }

    /// The escrow of a credit, unless version 0.6 read it, and whether it [is wide](Seen::is_wide).
    pub(in crate::bank) fn origin_of(&self, number: u64) -> (Option<String>, bool) {
        let paged = self.shelf.near(number, |row| {
            let line = (Head::of(row).number == number).then(|| Seen::of(row))?;
            Some((line.escrow.map(str::to_owned), line.is_wide()))
        });
        paged.unwrap_or_else(|| (self.escrows.get(&number), self.wide.contains(&number)))
    }

    /// Of the lines before both of these. Returns whether there was nothing to delete.
    pub(super) fn prune_paged(&mut self, before: Time, end: u64) -> bool {
        let mut old = Vec::new();
        let is_done = self.shelf.prune(|row| {
            let head = Some(Head::of(row)).filter(|it| it.at < before && it.number < end);
            old.extend(head);
            head.is_some()
        });
        crate::declare_rows(old.len());
        if let Some(last) = old.last() {
            self.whole_since = self.whole_since.max(Some(Time(last.at.0 + 1)));
            let kept = self.paged_head(0).map_or(Time::NEVER, |first| first.at);
            self.spans.remove_range(&Time(0), &kept, usize::MAX);
        }
        if self.runs.iter().next().is_some() {
            old.iter().for_each(|it| _ = self.runs.remove(&(it.account, it.number)));
        }
        is_done
    }
}

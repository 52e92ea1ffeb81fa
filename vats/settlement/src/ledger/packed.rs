//! The statement as the vat beside the ledger reads it. That stores these bytes, so their layout may never change.

use vatkeep_sdk::prelude::*;

use super::{
    Ledger,
    lines::{Source, declare_lines},
    statement::{Entry, Names},
};
use crate::{
    Cursor,
    feed::Packed,
    packing::{put_amount, put_bytes, put_number, put_option, put_side},
    wire::Move,
};

/// A line that is apart costs as much as so many of a run.
const APART_WEIGHT: u64 = 4;

/// An [`Entry`], which is packed as a tuple of these.
struct Line<'a> {
    number: u64,
    at: Option<Time>,
    account: u64,
    amount: i64,
    balance: Option<i64>,
    between: Option<(Time, Time)>,
    legs: Option<u32>,
    id: Option<&'a [u8]>,
    escrow: Option<&'a [u8]>,
    payer: Option<(&'a [u8], u64)>,
    payee: Option<(&'a [u8], u64)>,
    reference: Option<&'a [u8]>,
}

impl<'a> Line<'a> {
    fn of(entry: &'a Entry) -> Self {
        let Entry { number, at, account, amount, balance, between, legs, .. } = *entry;
        let [id, escrow, reference] =
            [&entry.id, &entry.escrow, &entry.reference].map(|text| text.as_ref().map(String::as_bytes));
        let [payer, payee] = [&entry.payer, &entry.payee]
            .map(|side| side.as_ref().map(|it| (it.ledger.as_bytes(), it.account)));
        Self { number, at, account, amount, balance, between, legs, id, escrow, payer, payee, reference }
    }

    fn put(&self, row: &mut Vec<u8>) {
        put_number(row, self.number);
        put_option(row, self.at, |row, at| put_number(row, at.0));
        put_number(row, self.account);
        put_amount(row, self.amount);
        put_option(row, self.balance, put_amount);
        put_option(row, self.between, |row, (since, until)| {
            [since, until].iter().for_each(|it| put_number(row, it.0))
        });
        put_option(row, self.legs.map(u64::from), put_number);
        put_option(row, self.id, put_bytes);
        put_option(row, self.escrow, put_bytes);
        put_option(row, self.payer, put_side);
        put_option(row, self.payee, put_side);
        put_option(row, self.reference, put_bytes);
    }
}

impl Ledger {
    pub(super) fn pack_entries(&self, after: Option<&Cursor>, most: u64) -> Result<Packed> {
        let (lines, mut names) = (self.lines.reading(), Names::default());
        let start = self.feed.start(&lines, after)?;
        let (mut rows, mut last, mut weight) = (Vec::new(), start, 0);
        let end = self.feed.last().min(start.saturating_add(most));
        while last < end && Packed::has_room(&rows, weight) && (last == start || !is_spent()) {
            let (first, run) = match lines.source_of(last + 1) {
                Source::Run(run) => (last + 1, run),
                Source::Apart(change) => {
                    (last, weight) = (last + 1, weight + APART_WEIGHT);
                    Line::of(&self.entry_of(last, *change, &mut names)).put(&mut rows);
                    continue;
                }
            };
            let (escrow, tie) = names.of(self, run.escrow, run.connection);
            for (number, shown, balances) in
                run.tries().filter(|(number, it, _)| number + it.moves.len() as u64 > first)
            {
                let id = String::from(shown.id);
                let name = tie.map(|(_, ledger)| shown.named.unwrap_or(ledger.as_bytes()));
                for ((number, Move { account, amount, .. }), balance) in
                    (number..).zip(shown.moves).zip(balances)
                {
                    let own = name.map(|name| (name, account));
                    let (payer, payee) = if amount < 0 { (own, shown.payee) } else { (shown.payer, own) };
                    let line = Line {
                        number,
                        at: Some(run.at.0).filter(|at| at.0 > 0),
                        account,
                        amount,
                        balance: Some(balance),
                        between: None,
                        legs: Some(shown.leg_count),
                        id: Some(id.as_bytes()),
                        escrow: escrow.map(String::as_bytes),
                        payer,
                        payee,
                        reference: shown.reference,
                    };
                    if (first..=end).contains(&number) {
                        line.put(&mut rows);
                        (last, weight) = (number, weight + 1);
                    }
                }
            }
        }
        declare_lines(weight);
        Ok(self.feed.packed(&lines, start..last, rows))
    }
}

//! What a bank does with each new line of its ledger. Most need only be kept, and are never unpacked further.

use std::collections::BTreeSet;

use vatkeep_sdk::prelude::*;

use super::paged::Seen;
use crate::{
    bank::{Bank, History, core::Booked, payrolls::payroll_of, requests, returns},
    companion::Rows,
    messages::Side,
};

/// A crank whose memory grows past a megabyte costs a new instance.
const AT_ONCE: usize = 400;
/// A slice can end only between such groups, and a low `crank_bytes` may have no room for a usual one.
const AT_ONCE_AFTER_TRAPS: usize = 32;

/// A line as a ledger of version 0.7 gives it.
#[record]
pub(crate) struct Entry {
    number: u64,
    at: Option<Time>,
    account: u64,
    amount: i64,
    balance: Option<i64>,
    id: Option<String>,
    legs: Option<u32>,
    escrow: Option<String>,
    payer: Option<Side>,
    payee: Option<Side>,
    reference: Option<String>,
    between: Option<(Time, Time)>,
}

impl Entry {
    pub(in crate::bank) fn seen(&self) -> Seen<'_> {
        let Self { number, account, amount, balance, legs, .. } = *self;
        Seen {
            number,
            at: self.at.map(|at| at.0),
            account,
            amount,
            balance,
            between: self.between.map(|(since, until)| (since.0, until.0)),
            legs,
            id: self.id.as_deref(),
            escrow: self.escrow.as_deref(),
            payer: self.payer.as_ref().map(|it| (&it.ledger[..], it.account)),
            payee: self.payee.as_ref().map(|it| (&it.ledger[..], it.account)),
            reference: self.reference.as_deref(),
        }
    }
}

impl Seen<'_> {
    fn booked(&self) -> Option<Booked<'_>> {
        let Self { id, account, amount, reference, legs, escrow, payer, payee, .. } = *self;
        let span = self.between.or(self.at.zip(self.at));
        Some(Booked {
            id: id?,
            at: self.at.map(Time),
            recovered: span.filter(|_| self.balance.is_none()).map(|it| (Time(it.0), Time(it.1))),
            account,
            amount,
            other: if amount < 0 { payee } else { payer },
            reference,
            legs,
            escrow,
        })
    }
}

impl Bank {
    pub(in crate::bank) fn take_packed(&mut self, rows: &mut Rows<'_>) {
        let (mut rest, mut lines) = (rows.unpack().peekable(), Vec::with_capacity(AT_ONCE));
        let most = if self.place.keeps_trapping() { AT_ONCE_AFTER_TRAPS } else { AT_ONCE };
        while rest.peek().is_some() {
            lines.clear();
            lines.extend(rest.by_ref().take(page_of(most)));
            self.take_lines(&lines);
        }
    }

    fn take_lines(&mut self, lines: &[(Seen<'_>, &[u8])]) {
        self.history.update(|history| history.add_all(lines));
        let lines = || lines.iter().map(|(line, _)| line);
        self.see_lines(lines().filter_map(Seen::booked));

        let debits = || lines().filter(|line| line.amount < 0).filter_map(|line| Some((line, line.id?)));
        let rows = debits().filter(|(_, id)| payroll_of(id).is_some());
        let rows = Vec::from_iter(rows.map(|(line, _)| (line.line(), line.escrow)));
        self.see_rows_paid(rows.iter().map(|(line, escrow)| (line, *escrow)));
        let orders = self.orders.get_many(debits().map(|(line, id)| (line.account, id.to_owned())));
        for ((line, id), order) in debits().zip(orders) {
            if order.is_none() && id.starts_with(returns::PREFIX) {
                line.line()
                    .into_payment(line.amount.saturating_neg())
                    .inspect(|it| History::keep_if_return(self.history, it));
            }
            if order.is_some_and(|it| !it.payment.outcome.is_final()) {
                self.see_order_paid(&line.line());
            }
        }
        let mut located = BTreeSet::new();
        for line in lines() {
            if line.id.is_some_and(|id| id.starts_with(requests::PREFIX)) {
                self.see_request_paid(&line.line());
            }
            // The escrow may be gone by the time of a return.
            if let (0.., Some((ledger, _)), Some(escrow)) = (line.amount, line.payer, line.escrow)
                && located.insert((ledger, escrow))
            {
                _ = self.locate(ledger, Some(&escrow.to_owned()), line.number);
            }
        }
        if self.watched.iter().next().is_some() {
            for account in BTreeSet::from_iter(lines().map(|line| line.account)) {
                self.nudge(account);
            }
        }
    }
}

//! One account's arithmetic. However its open holds end, `balance` stays between `balance - held` and
//! `balance + incoming`, so checking those two at each reserve rules out both overdraft and overflow.

use vatkeep_sdk::prelude::*;

use super::{Controls, staged::Staged};
use crate::{Cause, Decision, cause::Reason, is_default, wire::Move};

#[record(compact)]
#[derive(Clone)]
pub(super) struct Account {
    balance: i64,
    #[serde(default, skip_serializing_if = "is_default")]
    held: i64,
    #[serde(default, skip_serializing_if = "is_default")]
    incoming: i64,
    #[serde(default, skip_serializing_if = "is_default")]
    pub unlimited: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub controls: Option<Controls>,
}

/// Every account. Those of one message are staged.
#[section]
#[derive(Default)]
pub(super) struct AccountRows {
    #[map(name = "accounts")]
    rows: Map<u64, Account>,
    #[serde(skip)]
    staged: Staged<u64, Account>,
}

impl AccountRows {
    pub fn stage(&mut self, numbers: Vec<u64>) {
        self.staged = Staged::read(&self.rows, numbers);
    }

    pub fn write_staged(&mut self) {
        self.staged.write(&mut self.rows);
    }

    pub fn prefetch(&self, numbers: impl Iterator<Item = u64>) {
        if self.staged.is_empty() {
            self.rows.prefetch(numbers);
        }
    }

    pub fn get(&self, number: &u64) -> Option<Account> {
        self.staged.get(&self.rows, number)
    }

    /// No message opens one.
    pub fn contains(&self, number: &u64) -> bool {
        self.rows.contains(number)
    }

    pub fn insert(&mut self, number: &u64, account: Account) {
        self.staged.set(&mut self.rows, number, Some(account));
    }

    #[inline]
    pub fn update<R>(&mut self, number: &u64, change: impl FnOnce(&mut Account) -> R) -> Option<R> {
        self.staged.update(&mut self.rows, number, change)
    }

    pub fn iter_after(&self, number: Option<&u64>) -> impl Iterator<Item = (u64, Account)> {
        self.rows.iter_after(number)
    }
}

type CountedAt = Map<u64, Moment>;

#[record]
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub struct Balance {
    pub account: u64,
    pub balance: i64,
    /// Reserved for payments.
    pub held: i64,
    /// Reserved for receipts.
    pub incoming: i64,
}

pub(super) fn overflow(account: u64) -> Reason {
    Reason::new(Cause::Overflow, format!("the amount would overflow account {account}"))
}

impl Account {
    pub fn open(balance: i64, unlimited: bool) -> Self {
        Self { balance, held: 0, incoming: 0, unlimited, controls: None }
    }

    pub fn show(&self, account: u64) -> Balance {
        Balance { account, balance: self.balance, held: self.held, incoming: self.incoming }
    }

    /// For one of these `moves`.
    pub fn check_controls(
        &self,
        number: u64,
        amount: i64,
        moves: &[Move],
        counted_at: &CountedAt,
    ) -> Result<(), Reason> {
        let Some(controls) = self.controls.map(|_| self.controls_today(number, counted_at)) else {
            return Ok(());
        };
        let controls =
            Controls { closed: controls.closed && !(amount < 0 && self.is_closed_with_money()), ..controls };
        let own = moves.iter().filter(|it| it.account == number && it.amount < 0);
        controls.check(number, amount, self.held, own.map(|it| -i128::from(it.amount)).sum())
    }

    pub fn reserve(&mut self, number: u64, amount: i64) -> Result<(), Reason> {
        let overflow = || overflow(number);
        if amount < 0 {
            let held = self.held.checked_sub(amount).ok_or_else(overflow)?;
            let lowest = self.balance.checked_sub(held).ok_or_else(overflow)?;
            if lowest < 0 && !self.unlimited {
                return Err(Reason::new(
                    Cause::InsufficientFunds,
                    format!("insufficient funds in account {number}"),
                ));
            }
            self.held = held;
        } else {
            let incoming = self.incoming.checked_add(amount).ok_or_else(overflow)?;
            self.balance.checked_add(incoming).ok_or_else(overflow)?;
            self.incoming = incoming;
        }
        Ok(())
    }

    /// How far it could move in the amount's direction without overflow, and how much of that is on hold. It has none
    /// where its funds are the bound.
    pub fn room(&self, amount: i64) -> Option<(i128, i128)> {
        match amount {
            0.. => Some((i128::from(i64::MAX - self.balance.max(0)), self.incoming.into())),
            _ => self.unlimited.then(|| (self.balance.saturating_sub(i64::MIN).into(), self.held.into())),
        }
    }

    pub fn controls_today(&self, number: u64, counted_at: &CountedAt) -> Controls {
        self.controls.unwrap_or_default().today(|| counted_at.get(&number).unwrap_or_default())
    }

    /// As `reserve`, though that overdraws it.
    pub fn force(&mut self, number: u64, amount: i64) -> Result<(), Reason> {
        let unlimited = std::mem::replace(&mut self.unlimited, true);
        let reserved = self.reserve(number, amount);
        self.unlimited = unlimited;
        reserved
    }

    /// As when every party has lost the payment that emptied it.
    pub fn is_closed_with_money(&self) -> bool {
        self.balance > 0 && self.controls.is_some_and(|it| it.closed)
    }

    pub fn is_overdrawn(&self) -> bool {
        self.balance < self.held && !self.unlimited
    }

    /// Ends a reserved amount, and returns the balance.
    pub fn end(&mut self, amount: i64, decision: Decision) -> i64 {
        if amount < 0 {
            self.held = self.held.strict_add(amount);
        } else {
            self.incoming = self.incoming.strict_sub(amount);
        }
        if decision == Decision::Commit {
            self.balance = self.balance.strict_add(amount);
        }
        self.balance
    }

    /// As `end`, and has its controls count a payment if it `counts` for today.
    pub fn end_and_count(
        &mut self,
        number: u64,
        amount: i64,
        decision: Decision,
        counts: bool,
        counted_at: &mut CountedAt,
    ) -> i64 {
        if decision == Decision::Commit && amount < 0 && counts && self.controls.is_some() {
            self.controls = Some(self.controls_today(number, counted_at).counting(amount.unsigned_abs()));
            counted_at.insert(&number, &Moment::now());
        }
        self.end(amount, decision)
    }
}

//! The ledger's side.

use vatkeep_sdk::prelude::*;

use crate::Party;

#[record(packed)]
pub(crate) struct Account {
    pub balance: i64,
    pub held: i64,
    pub incoming: i64,
    unlimited: bool,
}

impl Account {
    fn set_aside(&mut self, amount: i64) -> &mut i64 {
        if amount < 0 { &mut self.held } else { &mut self.incoming }
    }
}

/// A hold or an entry. An opening balance has an empty ID.
#[record(compact)]
pub struct Line {
    pub id: String,
    pub leg: u32,
    pub account: u64,
    pub amount: i64,
}

impl Party {
    /// Returns whether the account is new.
    pub(crate) fn open(&mut self, account: u64, balance: i64, unlimited: bool) -> bool {
        let is_new = !self.accounts.contains(&account);
        if is_new {
            self.accounts.insert(&account, &Account { balance, held: 0, incoming: 0, unlimited });
            self.enter(&Line { id: String::new(), leg: 0, account, amount: balance });
        }
        is_new
    }

    fn enter(&mut self, line: &Line) {
        self.counts.entries += 1;
        self.counts.total += i128::from(line.amount);
        self.statement.insert(&self.counts.entries, line);
    }

    pub(crate) fn hold(&mut self, this: Ref<Self>, line: &Line) -> Result<Ref<LegHold>> {
        let Line { account, amount, .. } = *line;
        let mut funds =
            self.accounts.get(&account).ok_or_else(|| format!("there is no account {account}"))?;
        *funds.set_aside(amount) += amount.abs();
        ensure!(funds.unlimited || funds.held <= funds.balance, "insufficient funds in account {account}");
        self.accounts.insert(&account, &funds);
        self.counts.reserved += 1;
        self.holds.insert(&self.counts.reserved, line);
        Ok(Ref::new(LegHold { party: this, number: self.counts.reserved }))
    }

    fn end_hold(&mut self, number: u64, commits: bool) {
        let Some(line) = self.holds.remove(&number) else { return };
        self.accounts.update(&line.account, |funds| {
            *funds.set_aside(line.amount) -= line.amount.abs();
            funds.balance += if commits { line.amount } else { 0 };
        });
        self.counts.ended += 1;
        if commits {
            self.enter(&line);
        }
    }
}

#[object(compact)]
pub struct LegHold {
    party: Ref<Party>,
    number: u64,
}

#[methods]
impl LegHold {
    pub fn end(&self, commits: bool, _note: Option<Bytes>) {
        self.party.update(|party| party.end_hold(self.number, commits));
    }
}

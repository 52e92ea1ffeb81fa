//! A register of IDs, as an escrow keeps them, and a book of balances, as a ledger does.

use vatkeep_sdk::{Bytes, prelude::*};

#[object]
pub struct Register {
    ids: Map<(u64, Bytes), u64>,
    balances: Map<u64, (i64, i64)>,
}

fn mixed(number: u64) -> u64 {
    let mixed = (number ^ 0x5bd1_e995).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (mixed ^ mixed >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9)
}

/// A dated one begins with a time, which 64 of them share.
fn id(number: u64, is_dated: bool) -> (u64, Bytes) {
    let hash = [mixed(number).to_be_bytes(), mixed(!number).to_be_bytes()];
    (if is_dated { (1 << 32) + number / 64 } else { 0 }, hash.as_flattened().to_vec().into())
}

#[methods]
impl Register {
    pub(crate) fn new() -> Self {
        Self { ids: Map::new(), balances: Map::new() }
    }

    /// Claims the IDs with these numbers. Returns how many had been claimed, each under its own number.
    pub fn claim(&mut self, first: u64, count: u64, is_dated: bool, singly: bool) -> u64 {
        let claims = (first..first + count).map(|number| (id(number, is_dated), number));
        let claim = |(id, number)| self.ids.get(&id).or_else(|| (self.ids.insert(&id, &number), None).1);
        let found = if singly { claims.map(claim).collect() } else { self.ids.claim_many(claims) };
        found.iter().zip(first..).filter(|(found, number)| **found == Some(*number)).count() as u64
    }

    /// Forgets dated IDs before that number, which is a multiple of 64.
    pub fn forget(&mut self, before: u64, most: u32, singly: bool) -> u64 {
        let (from, to) = ((1, Bytes::new()), (id(before, true).0, Bytes::new()));
        if !singly {
            return self.ids.remove_range(&from, &to, most as usize) as u64;
        }
        let ids = self.ids.iter_from(&from).map(|(id, _)| id).take_while(|id| *id < to).take(most as usize);
        Vec::from_iter(ids).iter().filter_map(|id| self.ids.remove(id)).count() as u64
    }

    /// Adds one to the balance of each of `count` accounts, chosen by these numbers, or with none opens those accounts.
    pub fn credit(&mut self, first: u64, count: u64, accounts: Option<u64>, singly: bool) -> u64 {
        let chosen =
            (first..first + count).map(|number| accounts.map_or(number, |all| (mixed(number) >> 16) % all));
        let mut chosen = Vec::from_iter(chosen);
        chosen.sort_unstable();
        chosen.dedup();
        let found = match singly {
            true => chosen.iter().map(|account| self.balances.get(account)).collect(),
            false => self.balances.get_many(&chosen),
        };
        let credited =
            |found: &Option<(i64, i64)>| Some(found.map_or((1_000_000, 0), |(sum, held)| (sum + 1, held)));
        self.balances.set_many(chosen.iter().zip(found.iter().map(credited)));
        found.iter().filter(|found| found.is_none()).count() as u64
    }
}

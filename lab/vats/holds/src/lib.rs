//! The swap of version 0.5, as messages: for each leg a reserve that returns a hold, a commit to that hold, a one-way
//! receipt, and the hold's drop. It stays as it is when the shipped escrow changes, so that it measures the kernel alone.
//!
//! It outlasts crashes, cuts and backpressure, but not a lost disk, and it trusts every caller.

mod book;
mod swap;

use book::{Account, Line};
pub use book::{LegHold, LegHoldCalls};
use swap::{Outcome, Settlement, Status};
use vatkeep_sdk::prelude::*;

vat!(Party, LegHold);

const PAGE_ROWS: usize = 1000;

#[record]
pub struct Page<Row, Key> {
    rows: Vec<Row>,
    next: Option<Key>,
}

impl<Row, Key> Page<Row, Key> {
    fn of<V>(entries: impl Iterator<Item = (Key, V)>, row: impl Fn(&Key, V) -> Row) -> Self {
        let mut page = Self { rows: Vec::new(), next: None };
        for (key, value) in entries.take(PAGE_ROWS) {
            page.rows.push(row(&key, value));
            page.next = Some(key);
        }
        page
    }
}

/// It serves as an escrow or as a ledger, with those of their methods that the drill and the benchmarks call.
#[object(compact)]
#[derive(Default)]
pub struct Party {
    outcomes: Map<String, Outcome>,
    accounts: Map<u64, Account>,
    holds: Map<u64, Line>,
    statement: Map<u64, Line>,
    /// Kept, as a ledger keeps them, so that a reserve causes no drop of its own.
    witnesses: Map<Ref, ()>,
    counts: Counts,
}

#[record(packed)]
#[derive(Default)]
struct Counts {
    total: i128,
    reserved: u64,
    ended: u64,
    entries: u64,
    receipts: u64,
}

#[record]
pub struct Summary {
    total: i128,
    open_holds: u64,
    receipts: u64,
}

#[record]
pub struct Balance {
    account: u64,
    balance: i64,
    held: i64,
    incoming: i64,
}

impl Vat for Party {
    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Self::default()))
    }
}

#[methods]
impl Party {
    pub async fn settle(this: Ref<Self>, settlement: Settlement) -> Result<Status> {
        let swap = this.update(|party| party.begin(this, &settlement))?;
        tail!(Self::decide(this, swap))
    }

    async fn decide(this: Ref<Self>, swap: swap::Swap) -> Result<Status> {
        swap.decide(this).await
    }

    pub fn reserve(
        &mut self,
        this: Ref<Self>,
        leg: (String, u32, u64, i64),
        witness: Ref,
        _memo: Option<Bytes>,
    ) -> Result<Ref<LegHold>> {
        if !self.witnesses.contains(&witness) {
            self.witnesses.insert(&witness, &());
        }
        let (id, leg, account, amount) = leg;
        self.hold(this, &Line { id, leg, account, amount })
    }

    pub fn receipt(&mut self, _id: String, _leg: u32, _note: Option<Bytes>) {
        self.counts.receipts += 1;
    }

    pub fn open_accounts(&mut self, first: u64, count: u64, balance: i64, unlimited: Option<bool>) -> u64 {
        (first..first + count).filter(|account| self.open(*account, balance, unlimited == Some(true))).count()
            as u64
    }

    pub fn summary(&self) -> Summary {
        let Counts { total, reserved, ended, receipts, .. } = self.counts;
        Summary { total, open_holds: reserved - ended, receipts }
    }

    pub fn balances(&self, after: Option<u64>) -> Page<Balance, u64> {
        Page::of(
            self.accounts.iter_after(after.as_ref()),
            |&account, Account { balance, held, incoming, .. }| Balance { account, balance, held, incoming },
        )
    }

    pub fn statement(&self, after: Option<u64>) -> Page<Line, u64> {
        Page::of(self.statement.iter_after(after.as_ref()), |_, line| line)
    }

    pub fn holds(&self, after: Option<u64>) -> Page<Line, u64> {
        Page::of(self.holds.iter_after(after.as_ref()), |_, line| line)
    }

    /// Each has only its ID and its outcome.
    pub fn settlements(&self, after: Option<String>) -> Page<Status, String> {
        Page::of(self.outcomes.iter_after(after.as_ref()), |id, outcome| Status {
            id: id.clone(),
            outcome,
            applied: false,
            reason: None,
        })
    }

    /// It lists nothing: a leg that cannot be ended fails its call.
    pub fn in_doubt(&self, _after: Option<u64>) -> Page<Line, u64> {
        Page { rows: Vec::new(), next: None }
    }
}

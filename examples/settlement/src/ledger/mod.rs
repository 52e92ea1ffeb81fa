//! The ledger vat.
//!
//! Every check is made when a hold is reserved, so ending one cannot fail. A hold ends once, and only on the word
//! of its holder or of the ledger's operator: never by a timeout, and never because its escrow has vanished.
//! Every change to a balance is one entry in the statement.

mod account;
mod hold;

use account::Account;
pub use account::Balance;
use hold::Reserved;
pub use hold::{Hold, HoldCalls, HoldResolution, OpenHold, Teller, TellerCalls};
use vatkeep_sdk::prelude::*;

use crate::{Decision, Page, check_id, check_note};

vat!(Ledger, Teller, Hold);

const MAX_OPENED_AT_ONCE: u64 = 5000;

/// The root, for the ledger's operator. Escrows need only its [`Teller`].
#[object]
#[derive(Default)]
pub struct Ledger {
    accounts: Map<u64, Account>,
    statement: Map<u64, Change>,
    holds: Map<u64, Reserved>,
    resolutions: Map<u64, HoldResolution>,
    /// The statement number of each adjusted leg.
    adjustments: Map<(String, u32), u64>,
    /// Escrows are known by a number, since a lost one's reference may work again after a restore.
    escrows: Map<Ref, u64>,
    lost_escrows: Map<u64, Time>,
    opened: u64,
    total: i128,
    entries: u64,
    reserved: u64,
    ended: u64,
    receipts: u64,
}

#[record]
struct Change {
    account: u64,
    amount: i64,
    balance: i64,
    id: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    leg: Option<u32>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    note: Option<String>,
}

/// One line of the statement.
#[record]
#[derive(Clone, PartialEq, Eq, Debug)]
pub struct Entry {
    pub number: u64,
    pub account: u64,
    pub amount: i64,
    /// The account's balance afterwards.
    pub balance: i64,
    /// The settlement; `None` for an opening balance.
    pub id: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub leg: Option<u32>,
    /// The operator's reason for an adjustment.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub note: Option<String>,
}

#[record]
#[derive(Clone, Copy, PartialEq, Eq, Debug)]
pub struct Summary {
    pub accounts: u64,
    pub total: i128,
    pub open_holds: u64,
    pub entries: u64,
    pub receipts: u64,
}

impl Vat for Ledger {
    fn start(args: Args) -> Result<Ref<Self>> {
        args.finish().map(|()| Self::create())
    }
}

#[methods]
impl Ledger {
    pub fn create() -> Ref<Self> {
        Ref::new(Self::default())
    }

    /// Returns how many of the accounts were new.
    pub fn open_accounts(
        &mut self,
        first: u64,
        count: u64,
        balance: i64,
        unlimited: Option<bool>,
    ) -> Result<u64> {
        ensure!(count <= MAX_OPENED_AT_ONCE, "open at most {MAX_OPENED_AT_ONCE} accounts in one call");
        ensure!(balance >= 0, "an opening balance cannot be negative");
        let end = first.checked_add(count).ok_or("account numbers must be below 2^64 - 1")?;
        let before = self.opened;
        for account in first..end {
            if !self.accounts.contains(&account) {
                self.accounts.insert(&account, &Account::open(balance, unlimited.unwrap_or(false)));
                self.enter(&Change { account, amount: balance, balance, id: None, leg: None, note: None });
                self.opened += 1;
            }
        }
        Ok(self.opened - before)
    }

    pub fn balance(&self, account: u64) -> Result<Balance> {
        Ok(self.account(account)?.show(account))
    }

    pub fn balances(&self, after: Option<u64>, limit: Option<usize>) -> Page<Balance, u64> {
        Page::of(self.accounts.iter_after(after.as_ref()), limit, |&number, account| {
            Some(account.show(number))
        })
    }

    pub fn summary(&self) -> Summary {
        let Self { opened: accounts, total, entries, receipts, .. } = *self;
        Summary { accounts, total, open_holds: self.reserved - self.ended, entries, receipts }
    }

    /// `next` is always set, so a back office can keep it and ask again later.
    pub fn statement(&self, after: Option<u64>, limit: Option<usize>) -> Page<Entry, u64> {
        let mut page = Page::of(self.statement.iter_after(after.as_ref()), limit, |&number, change| {
            let Change { account, amount, balance, id, leg, note } = change;
            Some(Entry { number, account, amount, balance, id, leg, note })
        });
        page.next = Some(page.rows.last().map_or(after.unwrap_or(0), |entry| entry.number));
        page
    }

    pub fn teller(&self, this: Ref<Self>) -> Ref<Teller> {
        Teller::create(this)
    }

    /// Sets aside a payment (a negative amount), or room for a receipt (a positive one). `escrow` is any object of
    /// the caller's: when its reference breaks, the caller's holds are listed as in doubt.
    #[expect(
        clippy::too_many_arguments,
        reason = "this message is sent often, and a struct would add field names"
    )]
    pub fn reserve(
        &mut self,
        this: Ref<Self>,
        id: String,
        leg: u32,
        account: u64,
        amount: i64,
        escrow: Ref,
        _memo: Option<Bytes>,
    ) -> Result<Ref<Hold>> {
        check_id(&id)?;
        let mut funds = self.account(account)?;
        funds.reserve(account, amount)?;
        self.accounts.insert(&account, &funds);
        self.reserved += 1;
        let number = self.reserved;
        let escrow = self.escrows.get(&escrow).unwrap_or_else(|| {
            self.escrows.insert(&escrow, &number);
            escrow.watch(this);
            number
        });
        self.holds.insert(&number, &Reserved { id, leg, account, amount, since: now(), escrow });
        Ok(Hold::create(this, number))
    }

    /// The escrow has seen every leg of the settlement committed.
    pub fn receipt(&mut self, _id: String, _leg: u32, _note: Option<Bytes>) {
        self.receipts += 1;
    }

    pub fn holds(&self, after: Option<u64>, limit: Option<usize>) -> Page<OpenHold, u64> {
        Page::of(self.holds.iter_after(after.as_ref()), limit, |&number, hold| {
            let escrow_lost = self.lost_escrows.contains(&hold.escrow);
            Some(hold.show(number, escrow_lost))
        })
    }

    /// The holds whose escrow has been lost. Each stays frozen until it is resolved.
    pub fn in_doubt(&self, after: Option<u64>, limit: Option<usize>) -> Page<OpenHold, u64> {
        let mut page = self.holds(after, limit);
        page.rows.retain(|hold| hold.escrow_lost);
        page
    }

    /// Ends a hold by hand. Find out first what became of the settlement's other legs.
    pub fn resolve(&mut self, hold: u64, decision: Decision, note: String) -> Result<HoldResolution> {
        check_note(&note)?;
        if let Some(Reserved { id, leg, account, amount, .. }) = self.end_hold(hold, decision)? {
            let resolution = HoldResolution { hold, id, leg, account, amount, decision, note, at: now() };
            self.resolutions.insert(&hold, &resolution);
        }
        Ok(self.resolutions.get(&hold).expect("the hold has been resolved"))
    }

    pub fn resolutions(&self, after: Option<u64>, limit: Option<usize>) -> Page<HoldResolution, u64> {
        Page::of(self.resolutions.iter_after(after.as_ref()), limit, |_, resolution| Some(resolution))
    }

    /// Applies a committed leg that this ledger lost with a disk, and returns its statement number.
    pub fn adjust(&mut self, id: String, leg: u32, account: u64, amount: i64, note: String) -> Result<u64> {
        check_id(&id)?;
        check_note(&note)?;
        let key = (id, leg);
        if let Some(number) = self.adjustments.get(&key) {
            let earlier = self.statement.get(&number).expect("statement entries are kept");
            ensure!(
                (earlier.account, earlier.amount) == (account, amount),
                "entry {number} adjusted this leg differently"
            );
            return Ok(number);
        }
        let mut funds = self.account(account)?;
        funds.reserve(account, amount)?;
        let balance = funds.end(amount, Decision::Commit);
        self.accounts.insert(&account, &funds);
        self.adjustments.insert(&key, &(self.entries + 1));
        self.enter(&Change { account, amount, balance, id: Some(key.0), leg: Some(leg), note: Some(note) });
        Ok(self.entries)
    }

    #[on_broken]
    fn escrow_lost(&mut self, escrow: Ref, error: Error) {
        if let Some(number) = self.escrows.remove(&escrow) {
            self.lost_escrows.insert(&number, &now());
            warn!("an escrow was lost ({error}); `in_doubt` lists any holds that it left");
        }
    }

    fn account(&self, number: u64) -> Result<Account> {
        self.accounts.get(&number).ok_or_else(|| format!("there is no account {number}").into())
    }

    fn enter(&mut self, change: &Change) {
        self.entries += 1;
        self.total += i128::from(change.amount);
        self.statement.insert(&self.entries, change);
    }

    /// Returns the hold, or `None` if the operator had already ended it in the same way.
    fn end_hold(&mut self, number: u64, decision: Decision) -> Result<Option<Reserved>> {
        let Some(hold) = self.holds.remove(&number) else {
            let Some(earlier) = self.resolutions.get(&number) else { bail!("hold {number} is not open") };
            ensure!(
                earlier.decision == decision,
                "the operator has {} hold {number}",
                earlier.decision.past_tense()
            );
            return Ok(None);
        };
        let Reserved { account, amount, leg, .. } = hold;
        let balance = self.accounts.update(&account, |funds| funds.end(amount, decision));
        let balance = balance.expect("accounts are never closed");
        if decision == Decision::Commit {
            self.enter(&Change {
                account,
                amount,
                balance,
                id: Some(hold.id.clone()),
                leg: Some(leg),
                note: None,
            });
        }
        self.ended += 1;
        Ok(Some(hold))
    }
}

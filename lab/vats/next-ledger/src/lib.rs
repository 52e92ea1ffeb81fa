//! What tests upgrade the example ledger to: its amounts have a currency. It is cut down to ending holds.

use vatkeep_sdk::prelude::*;

vat!(Ledger, Teller, Hold);
export!(run);

#[record]
#[derive(Clone, PartialEq, Debug)]
pub struct Money {
    pub cents: i64,
    pub currency: String,
}

/// The example's compact records are known by the order of their fields, so these list even those that are dropped.
macro_rules! old {
    ($(#[$options:meta])* $name:ident { $($field:ident $(: $kept:ty)?),+ }) => {
        $(#[$options])*
        #[allow(dead_code)]
        struct $name { $(#[serde(default)] $field: old!(@ $($kept)?)),+ }
    };
    (@) => { Option<Any> };
    (@ $kept:ty) => { $kept };
}

old! {
    #[record(compact)]
    OldReserved { id, leg, account: u64, amount: i64, since, escrow, escrow_name, has_sole_mark, group, mandate, legs, is_orphan }
}

#[record(version = 2, from = OldReserved)]
struct Reserved {
    account: u64,
    amount: Money,
}

impl From<OldReserved> for Reserved {
    fn from(old: OldReserved) -> Self {
        Self { account: old.account, amount: Money { cents: old.amount, currency: "EUR".to_owned() } }
    }
}

old! {
    #[record(compact)]
    OldAccount { balance: i64, held, incoming, unlimited }
}

#[record(version = 2, from = OldAccount)]
struct Account {
    balance: Money,
}

impl From<OldAccount> for Account {
    fn from(old: OldAccount) -> Self {
        Self { balance: Money { cents: old.balance, currency: "EUR".to_owned() } }
    }
}

#[record]
struct FirstLedger {}

#[record(packed)]
#[derive(Default)]
struct Counts {
    opened: u64,
    total: i128,
    reserved: u64,
    ended: u64,
    receipts: u64,
    named_escrows: u32,
    salt: u64,
    open_in: u64,
}

old! {
    #[record(version = 2, from = FirstLedger, compact)]
    OldLedger {
        counts: Counts, feed, group, currency, wary, has_unnamed, unmarked, unreviewed
    }
}

impl From<FirstLedger> for OldLedger {
    fn from(_: FirstLedger) -> Self {
        unreachable!("the tests start from this release's ledger")
    }
}

impl From<OldLedger> for Ledger {
    fn from(old: OldLedger) -> Self {
        Self { accounts: Map::new(), open: Map::new(), ended: old.counts.ended }
    }
}

#[object(version = 3, from = OldLedger)]
pub struct Ledger {
    accounts: Map<u64, Account>,
    #[map(name = "holds")]
    open: Map<u64, Reserved>,
    ended: u64,
}

impl Vat for Ledger {
    const DROPPED: &[&str] = &["Ledger", "Teller", "Hold", "LedgerReader"];

    fn start(_: Args) -> Result<Ref<Self>> {
        bail!("only an upgrade leads here")
    }
}

#[methods]
impl Ledger {
    /// An account's money, and how many holds are open and have ended.
    pub fn books(&self, account: u64) -> (Money, usize, u64) {
        (self.accounts.get(&account).unwrap().balance, self.open.iter().count(), self.ended)
    }
}

#[object]
pub struct Teller {
    ledger: Ref<Ledger>,
}

#[methods]
impl Teller {}

#[record]
#[serde(rename_all = "snake_case")]
enum Decision {
    Commit,
    Release,
}

#[object(compact)]
pub struct Hold {
    ledger: Ref<Ledger>,
    number: u64,
    #[serde(default)]
    ended: Option<Decision>,
}

#[methods]
impl Hold {
    pub fn commit(&mut self, _note: Option<Bytes>) {
        self.ledger.update(|ledger| {
            let hold = ledger.open.remove(&self.number).expect("each commit comes once");
            ledger.ended += 1;
            ledger.accounts.update(&hold.account, |account| account.balance.cents += hold.amount.cents);
        });
    }
}

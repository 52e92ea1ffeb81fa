//! What tests upgrade the example ledger to: its amounts have a currency. It is cut down to committing one escrow's holds.

use vatkeep_sdk::prelude::*;
use vatkeep_settlement::wire::{self, End, Item, Share};

vat!(Ledger, Teller, Door);
export!(run);
vatkeep_sdk::routine! { payments: [*], reads: [] }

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
    OldAccount { balance: i64, held, incoming, unlimited, controls }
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
        counts: Counts, feed, group, currency, wary, has_unnamed, unmarked, unreviewed, keeps_keys, connected,
        unkeyed, retention, swept, listens_in, only_debtor, has_screened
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
    #[map(name = "held")]
    open: Map<(u32, u64), Bytes>,
    ended: u64,
}

impl Vat for Ledger {
    const DROPPED: &[&str] = &["Ledger", "Teller", "Hold", "LedgerReader", "SettlementParty", "LedgerAgent"];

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

#[object(compact)]
pub struct Door {
    ledger: Ref<Ledger>,
}

#[methods]
impl Door {
    pub fn exchange(&self, _name: String, batch: Bytes) -> Result<()> {
        for item in wire::items(&batch) {
            let Item::End { number, end: End::Committed, .. } = item? else { bail!("only commits come") };
            self.ledger.update(|ledger| {
                let held = ledger.open.remove(&(1, number)).expect("each commit comes once");
                for leg in postcard::from_bytes::<Share>(&held).expect("its row begins with that").moves {
                    ledger.ended += 1;
                    ledger.accounts.update(&leg.account, |account| account.balance.cents += leg.amount);
                }
            });
        }
        Ok(())
    }
}

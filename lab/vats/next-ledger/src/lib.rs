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
        Self {
            accounts: Map::new(),
            open: Map::new(),
            batches: Map::new(),
            taken: Map::new(),
            ended: old.counts.ended,
        }
    }
}

#[object(version = 3, from = OldLedger)]
pub struct Ledger {
    accounts: Map<u64, Account>,
    #[map(name = "held")]
    open: Map<(u32, u64), Bytes>,
    #[map(name = "batches")]
    batches: Map<(u32, u64), Shares>,
    /// The tries of those that have ended.
    #[map(name = "taken_from_batches")]
    taken: Map<u64, ()>,
    ended: u64,
}

/// The reserves of one message, under the number of the last.
#[record(compact)]
struct Shares {
    first: u64,
    since: Time,
    first_hold: u64,
    mandate: Option<String>,
    /// For each, its number less the first, and where its entry begins.
    slots: Bytes,
    entries: Bytes,
}

impl Shares {
    fn slots(&self) -> &[[u8; 6]] {
        self.slots.as_chunks().0
    }

    fn entry(&self, number: u64) -> Option<&[u8]> {
        let offset = u32::try_from(number.checked_sub(self.first)?).ok()?.to_le_bytes();
        let [.., low, high] = *self.slots().iter().find(|slot| slot.starts_with(&offset))?;
        Some(&self.entries[u16::from_le_bytes([low, high]).into()..])
    }
}

impl Ledger {
    fn take_hold(&mut self, number: u64) -> Option<Share> {
        let unpack = |row: &[u8]| postcard::from_bytes(row).expect("its row begins with that");
        if let Some(held) = self.open.remove(&(1, number)) {
            return Some(unpack(&held));
        }
        let (_, batch) =
            self.batches.iter_from(&(1, number)).next().filter(|_| !self.taken.contains(&number))?;
        self.taken.insert(&number, &());
        batch.entry(number).map(unpack)
    }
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
        let in_batches: usize = self.batches.iter().map(|(_, batch)| batch.slots().len()).sum();
        let open = self.open.iter().count() + in_batches - self.taken.iter().count();
        (self.accounts.get(&account).unwrap().balance, open, self.ended)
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
                for leg in ledger.take_hold(number).expect("each commit comes once").moves {
                    ledger.ended += 1;
                    ledger.accounts.update(&leg.account, |account| account.balance.cents += leg.amount);
                }
            });
        }
        Ok(())
    }
}

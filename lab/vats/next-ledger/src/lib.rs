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

#[record]
struct OldReserved {
    account: u64,
    amount: i64,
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

#[record]
struct OldAccount {
    balance: i64,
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
struct OldLedger {
    receipts: u64,
}

impl From<OldLedger> for Ledger {
    fn from(old: OldLedger) -> Self {
        Self { accounts: Map::new(), open: Map::new(), receipts: old.receipts }
    }
}

#[object(version = 2, from = OldLedger)]
pub struct Ledger {
    accounts: Map<u64, Account>,
    #[map(name = "holds")]
    open: Map<u64, Reserved>,
    receipts: u64,
}

impl Vat for Ledger {
    fn start(_: Args) -> Result<Ref<Self>> {
        bail!("only an upgrade leads here")
    }
}

#[methods]
impl Ledger {
    /// An account's money, the open holds and the receipts.
    pub fn books(&self, account: u64) -> (Money, usize, u64) {
        (self.accounts.get(&account).unwrap().balance, self.open.iter().count(), self.receipts)
    }
}

#[object]
pub struct Teller {
    ledger: Ref<Ledger>,
}

#[methods]
impl Teller {
    pub fn receipt(&self, _id: String, _leg: u32, _note: Option<Bytes>) {
        self.ledger.update(|ledger| ledger.receipts += 1);
    }
}

#[object]
pub struct Hold {
    ledger: Ref<Ledger>,
    number: u64,
}

#[methods]
impl Hold {
    pub fn commit(&mut self, _note: Option<Bytes>) {
        self.ledger.update(|ledger| {
            let hold = ledger.open.remove(&self.number).expect("each commit comes once");
            ledger.accounts.update(&hold.account, |account| account.balance.cents += hold.amount.cents);
        });
    }
}

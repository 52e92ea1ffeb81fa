//! An upgrade adds a time to the entries of the root's map, with the default `now`, or in the variant `zero` with 0.
use vatkeep_sdk::prelude::*;
vat!(Bank);
export!(run);

#[cfg(v = "1")]
#[record]
#[derive(Default)]
pub struct Account {
    balance: u64,
}

#[cfg(v = "now")]
#[record]
#[derive(Default)]
pub struct Account {
    balance: u64,
    #[serde(default = "now")]
    seen: Time,
}

#[cfg(v = "zero")]
#[record]
#[derive(Default)]
pub struct Account {
    balance: u64,
    #[serde(default)]
    seen: Time,
}

#[object]
#[derive(Default)]
pub struct Bank {
    accounts: Map<u64, Account>,
}

impl Vat for Bank {
    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Bank::default()))
    }
}

#[methods]
impl Bank {
    pub fn open(&mut self, this: Ref<Self>) -> Ref<Self> {
        self.accounts.insert(&1, &Account { balance: 1000, ..Account::default() });
        this
    }

    pub fn show(&self) -> Option<u64> {
        self.accounts.get(&1).map(|account| account.balance)
    }
}

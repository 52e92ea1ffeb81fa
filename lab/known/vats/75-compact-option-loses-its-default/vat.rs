//! A compact object gains an optional field, as the manual says, and later loses the attribute on it.
use vatkeep_sdk::prelude::*;
vat!(Bank, Account);
export!(run);

#[object]
pub struct Bank {}

impl Vat for Bank {
    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Bank {}))
    }
}

#[cfg(v = "1")]
#[object(compact)]
#[derive(Default)]
pub struct Account {
    balance: u64,
}

#[cfg(v = "default")]
#[object(compact)]
#[derive(Default)]
pub struct Account {
    balance: u64,
    #[serde(default)]
    note: Option<String>,
}

#[cfg(v = "bare")]
#[object(compact)]
#[derive(Default)]
pub struct Account {
    balance: u64,
    note: Option<String>,
}

#[methods]
impl Bank {
    pub fn open(&self) -> Ref<Account> {
        Ref::new(Account { balance: 1000, ..Account::default() })
    }
}

#[methods]
impl Account {
    pub fn show(&self) -> u64 {
        self.balance
    }
}

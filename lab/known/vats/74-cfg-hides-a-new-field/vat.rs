//! A field that is compiled in only with a feature. Here a variant stands for the feature.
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

#[object]
#[derive(Default)]
pub struct Account {
    balance: u64,
    #[cfg(v = "required")]
    limit: u64,
    #[cfg(v = "optional")]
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

//! `2` changes the overdraft in the struct's `Default`. With `c`, that also sets another field to `now()`.
use vatkeep_sdk::prelude::*;
vat!(Bank);
export!(run);

#[record]
#[serde(default)]
pub struct Account {
    opened: Time,
    #[cfg_attr(any(v = "1", v = "1c"), serde(skip_serializing_if = "Option::is_none"))]
    overdraft: Option<u64>,
}

impl Default for Account {
    fn default() -> Self {
        let opened = if cfg!(any(v = "1c", v = "2c")) { now() } else { Time(0) };
        Account { opened, overdraft: cfg!(any(v = "2", v = "2c")).then_some(500) }
    }
}

#[object]
pub struct Bank {
    accounts: Map<u64, Account>,
}

impl Vat for Bank {
    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Bank { accounts: Map::new() }))
    }
}

#[methods]
impl Bank {
    pub fn revoke_overdraft(&mut self, id: u64) {
        self.accounts.insert(&id, &Account { overdraft: None, ..Account::default() });
    }

    pub fn overdraft(&self, id: u64) -> Option<u64> {
        self.accounts.get(&id)?.overdraft
    }
}

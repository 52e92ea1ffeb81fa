//! `1` leaves out an overdraft of `None`. `2` gives the field a default of 500, and always writes it, as `kept` does.
use vatkeep_sdk::prelude::*;
vat!(Bank);
export!(run);

fn usual() -> Option<u64> {
    Some(500)
}

#[record]
pub struct Account {
    #[cfg_attr(v = "1", serde(skip_serializing_if = "Option::is_none"))]
    #[cfg_attr(v = "2", serde(default = "usual"))]
    overdraft: Option<u64>,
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
        self.accounts.insert(&id, &Account { overdraft: None });
    }

    pub fn overdraft(&self, id: u64) -> Option<u64> {
        self.accounts.get(&id)?.overdraft
    }
}

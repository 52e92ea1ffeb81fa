//! `2` makes one more variant of a partly untagged enum untagged. `same` changes no type.
use vatkeep_sdk::prelude::*;
vat!(Book);
export!(run);

#[record]
#[derive(Debug)]
pub enum Payee {
    Held,
    #[cfg_attr(v = "2", serde(untagged))]
    Nobody,
    #[serde(untagged)]
    Account(String),
}

#[object]
pub struct Book {
    payees: Map<u64, Payee>,
}

impl Vat for Book {
    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Book { payees: Map::new() }))
    }
}

#[methods]
impl Book {
    pub fn waive(&mut self, id: u64) {
        self.payees.insert(&id, &Payee::Nobody);
    }

    pub fn payee(&self, id: u64) -> Option<String> {
        self.payees.get(&id).map(|payee| format!("{payee:?}"))
    }

    pub fn is_first(&self) -> bool {
        cfg!(v = "1")
    }
}

//! An address is stored as text. `strict` expects the `@` that it always writes.
use vatkeep_sdk::{prelude::*, serde::{Deserialize, Serialize}};
vat!(Bank);
export!(run);

#[derive(Clone, Serialize, Deserialize)]
#[serde(crate = "vatkeep_sdk::serde", from = "String", into = "String")]
pub struct Address {
    name: String,
    branch: String,
}

impl From<Address> for String {
    fn from(address: Address) -> Self {
        address.name + "@" + &address.branch
    }
}

impl From<String> for Address {
    fn from(text: String) -> Self {
        let parts = text.split_once('@');
        let (name, branch) = if cfg!(v = "strict") { parts.expect("an address has an @") } else { parts.unwrap_or_default() };
        Address { name: name.into(), branch: branch.into() }
    }
}

#[object]
pub struct Bank {
    owner: Option<Address>,
}

impl Vat for Bank {
    const UNCHECKED: &[&str] = &["Bank.v1.owner"];

    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Bank { owner: None }))
    }
}

#[methods]
impl Bank {
    pub fn open(&mut self, address: String) {
        self.owner = Some(address.into());
    }

    pub fn branch(&self) -> Option<String> {
        Some(self.owner.as_ref()?.branch.clone())
    }
}

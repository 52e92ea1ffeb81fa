//! Returns what `caller.rs` reads as the same types.
use std::collections::BTreeMap;
use vatkeep_sdk::prelude::*;
vat!(Desk);
export!(run);

#[record]
pub struct Debts {
    owed: BTreeMap<(u8, u8), u64>,
}

#[record]
pub struct Report {
    #[serde(flatten)]
    debts: Option<Debts>,
}

#[record]
#[serde(untagged)]
pub enum Standing {
    Owing { owed: BTreeMap<(u8, u8), u64> },
    Clear {},
}

#[object]
pub struct Desk {}

impl Vat for Desk {
    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Desk {}))
    }
}

#[methods]
impl Desk {
    pub fn debts(&self) -> Debts {
        Debts { owed: [((1, 2), 500)].into() }
    }

    pub fn report(&self) -> Report {
        Report { debts: Some(self.debts()) }
    }

    pub fn standing(&self) -> Standing {
        Standing::Owing { owed: self.debts().owed }
    }
}

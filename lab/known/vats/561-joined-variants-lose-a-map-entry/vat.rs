//! `2` joins two variants with an alias. They are the keys of a `BTreeMap`.
use std::collections::BTreeMap;
use vatkeep_sdk::prelude::*;
vat!(Purse);
export!(run);

#[record]
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub enum Pot {
    Current,
    #[cfg_attr(v = "2", serde(alias = "Deposit"))]
    Savings,
    #[cfg(v = "1")]
    Deposit,
}

#[object]
pub struct Purse {
    pots: BTreeMap<Pot, u64>,
}

impl Vat for Purse {
    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Purse { pots: BTreeMap::new() }))
    }
}

#[methods]
impl Purse {
    pub fn add(&mut self, pot: Pot, sum: u64) {
        *self.pots.entry(pot).or_default() += sum;
    }

    pub fn total(&self) -> u64 {
        self.pots.values().sum()
    }
}

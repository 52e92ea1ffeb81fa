//! Each variant is upgraded to itself.
use vatkeep_sdk::prelude::*;
vat!(Account);
export!(run);

#[cfg(v = "newtype")]
#[record]
#[derive(Default)]
pub struct Limit(Option<u64>);

#[cfg(not(v = "newtype"))]
type Limit = Option<u64>;

#[cfg(not(v = "cfg"))]
#[object]
pub struct Account {
    balance: u64,
    limit: Limit,
}

#[cfg(v = "cfg")]
#[object]
pub struct Account {
    balance: u64,
    limit: Limit,
    #[cfg(test)]
    probes: u64,
}

impl Vat for Account {
    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Account { balance: 7, limit: Limit::default() }))
    }
}

#[methods]
impl Account {
    pub fn balance(&self) -> u64 {
        self.balance
    }
}

//! `twostep-1` requires `fee`; `twostep-2` gives it a default; `twostep-3` removes it.
use vatkeep_sdk::prelude::*;
vat!(Till);
export!(run);

#[cfg(v = "1")]
#[object]
pub struct Till {
    held: u64,
    paid: u64,
    fee: u64,
    gate: Option<Resolver<()>>,
}

#[cfg(v = "2")]
#[object]
pub struct Till {
    held: u64,
    paid: u64,
    #[serde(default)]
    fee: u64,
    gate: Option<Resolver<()>>,
}

#[cfg(v = "3")]
#[object]
pub struct Till {
    held: u64,
    paid: u64,
    gate: Option<Resolver<()>>,
}

impl Vat for Till {
    const DROPPED: &[&str] = &["Till.v1.fee"];

    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Till { held: 0, paid: 0, #[cfg(not(v = "3"))] fee: 1, gate: None }))
    }
}

#[methods]
impl Till {
    pub fn show(&self) -> (u64, u64) {
        (self.held, self.paid)
    }

    pub fn approve(&mut self) -> bool {
        self.gate.take().is_some_and(|gate| gate.fulfil(()))
    }

    pub async fn pay(this: Ref<Self>, amount: u64) -> Result<u64> {
        let (approval, gate) = Promise::open_for(Duration::from_secs(3600));
        this.update(|till| (till.held, till.gate) = (till.held + amount, Some(gate)));
        approval.await?;
        this.update(|till| (till.held, till.paid) = (till.held - amount, till.paid + amount));
        Ok(amount)
    }
}

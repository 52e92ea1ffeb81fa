//! Two ways to go on after a wait, both by a message to the vat's own object.
use std::time::Duration;
use vatkeep_sdk::prelude::*;
vat!(Purse);
export!(run);

#[object]
pub struct Purse {
    from: u64,
    to: u64,
    ticks: u64,
}

impl Vat for Purse {
    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Purse { from: 100, to: 0, ticks: 0 }))
    }
}

#[methods]
impl Purse {
    pub async fn pay_later(this: Ref<Self>, amount: u64, seconds: u64) -> Result<()> {
        sleep(Duration::from_secs(seconds)).await;
        this.update(|purse| purse.from -= amount);
        this.credit(amount).await
    }

    pub fn credit(&mut self, amount: u64) {
        self.to += amount;
    }

    pub async fn tick(this: Ref<Self>, seconds: u64) -> Result<()> {
        this.update(|purse| purse.ticks += 1);
        sleep(Duration::from_secs(seconds)).await;
        this.notify().tick(seconds)
    }

    pub fn state(&self) -> (u64, u64, u64) {
        (self.from, self.to, self.ticks)
    }
}

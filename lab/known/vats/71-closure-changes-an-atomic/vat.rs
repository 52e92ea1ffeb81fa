//! A closure tells its method whether it took the money. With a `Cell` that does not compile, and the compiler advises
//! `AtomicBool`. The variant `returned` uses the closure's result.
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use vatkeep_sdk::prelude::*;
vat!(Purse);
export!(run);

#[object]
pub struct Purse {
    balance: u64,
    held: u64,
    paid: u64,
}

impl Vat for Purse {
    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Purse { balance: 100, held: 0, paid: 0 }))
    }
}

#[methods]
impl Purse {
    pub async fn pay(this: Ref<Self>, amount: u64) -> Result<bool> {
        let taken = AtomicBool::new(false);
        #[cfg(v = "atomic")]
        this.update(|purse| taken.store(purse.hold(amount), SeqCst));
        #[cfg(v = "returned")]
        taken.store(this.update(|purse| purse.hold(amount)), SeqCst);
        sleep(Duration::from_millis(10)).await;
        if taken.load(SeqCst) {
            this.update(|purse| (purse.held, purse.paid) = (purse.held - amount, purse.paid + amount));
        }
        Ok(taken.load(SeqCst))
    }

    pub fn show(&self) -> [u64; 3] {
        [self.balance, self.held, self.paid]
    }

    fn hold(&mut self, amount: u64) -> bool {
        let Some(left) = self.balance.checked_sub(amount) else { return false };
        (self.balance, self.held) = (left, self.held + amount);
        true
    }
}

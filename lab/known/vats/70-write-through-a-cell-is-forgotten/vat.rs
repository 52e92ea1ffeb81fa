//! A balance in a `Cell`. The variant `mutable` differs only in taking `&mut self`.
use std::cell::Cell;

use vatkeep_sdk::prelude::*;
vat!(Purse);
export!(run);

#[object]
pub struct Purse {
    balance: Cell<u64>,
}

impl Vat for Purse {
    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Purse { balance: Cell::new(100) }))
    }
}

macro_rules! purse {
    ($($mutable:tt)?) => {
        #[methods]
        impl Purse {
            /// Returns what is left.
            pub fn spend(&$($mutable)? self, amount: u64) -> Result<u64> {
                self.balance.set(self.balance.get().checked_sub(amount).ok_or("insufficient funds")?);
                Ok(self.balance.get())
            }

            pub fn balance(&self) -> u64 {
                self.balance.get()
            }
        }
    };
}

#[cfg(v = "shared")]
purse!();
#[cfg(v = "mutable")]
purse!(mut);

//! Numbers tickets in a static, and adds up in a `usize`. The variant `field` uses a field, and a `u64`.
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use vatkeep_sdk::prelude::*;
vat!(Tickets);
export!(run);

static LAST: AtomicU64 = AtomicU64::new(0);

#[cfg(v = "static")]
type Sum = usize;
#[cfg(v = "field")]
type Sum = u64;

#[object]
pub struct Tickets {
    last: u64,
}

impl Vat for Tickets {
    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Tickets { last: 0 }))
    }
}

#[methods]
impl Tickets {
    pub fn take(&mut self) -> u64 {
        self.last = if cfg!(v = "static") { LAST.fetch_add(1, SeqCst) + 1 } else { self.last + 1 };
        self.last
    }

    pub fn keep(&self, cents: u64) -> u64 {
        cents as Sum as u64
    }
}

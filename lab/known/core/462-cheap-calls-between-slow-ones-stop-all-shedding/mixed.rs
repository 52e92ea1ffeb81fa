//! A vat with a slow method and a cheap one. Build: `vatkeep new mixed`, use this as its `src/lib.rs`.

use vatkeep_sdk::prelude::*;

vat!(Mixed);
export!(run);

#[object]
pub struct Mixed {
    count: u64,
}

impl Vat for Mixed {
    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Self { count: 0 }))
    }
}

#[methods]
impl Mixed {
    /// It runs out of fuel.
    pub fn faulty(&self) -> u64 {
        loop {
            std::hint::black_box(self.count);
        }
    }

    pub fn add(&mut self) -> u64 {
        self.count += 1;
        self.count
    }

    /// Returns the result of a sound call that follows the others.
    pub fn burst(&self, other: Ref<Mixed>, rounds: u32, cheap_between: u32) -> Promise<u64> {
        for _ in 0..rounds {
            _ = other.faulty();
            (0..cheap_between).for_each(|_| _ = other.add());
        }
        other.add()
    }
}

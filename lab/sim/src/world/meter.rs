//! A seeded meter, so that the scheduler meets uneven costs and runs still repeat.

use vatkeep_kernel::Meter;

use crate::stage::Shared;

const FUEL_PER_NS: u64 = 8;

pub struct SimMeter {
    pub stage: Shared,
    pub rng: fastrand::Rng,
}

impl Meter for SimMeter {
    fn lap_ns(&mut self) -> u64 {
        let fuel = std::mem::take(&mut self.stage.borrow_mut().unmetered_fuel);
        let most_ns = if self.rng.u32(..1000) == 0 { 500_000 } else { 3000 };
        fuel / FUEL_PER_NS + self.rng.u64(1000..most_ns)
    }

    fn fuel_ns(&self, fuel: u64) -> u64 {
        fuel / FUEL_PER_NS
    }
}

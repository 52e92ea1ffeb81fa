//! The clocks by which a kernel that boots measures its outage.

use std::{
    fs,
    time::{Duration, Instant},
};

use anyhow::Result;
use vatkeep_abi::Time;
use vatkeep_kernel::{HeardTime, MachineTime, Recovery, Start};
use vatkeep_store::{Age, Clocks, Dating};

use crate::shared::{Shared, lock};

/// The monotonic clock, which every process shares from one start of the operating system to the next, unless a time
/// namespace shifts it. Machines that were cloned with their memory have one boot ID and different clocks, so a clock is
/// also named for the copy that reads it, and for the move that brought its store.
#[derive(Clone, Copy, PartialEq, Debug)]
pub(crate) struct MachineClock([u8; 16]);

impl MachineClock {
    pub fn of(shared: &Shared) -> Result<Option<Self>> {
        let copy = lock(&shared.copies).as_ref().map(|it| it.this);
        Ok(Self::named(copy, &crate::moving::last_move(&shared.dir)?))
    }

    /// Its earlier name, if this process began as the only copy and has gained others.
    pub fn while_alone(shared: &Shared) -> Result<Option<Self>> {
        let has_grown = shared.config.copies.is_none() && lock(&shared.copies).is_some();
        Ok(Self::named(None, &crate::moving::last_move(&shared.dir)?).filter(|_| has_grown))
    }

    fn named(copy: Option<u64>, last_move: &str) -> Option<Self> {
        let mut name = fs::read("/proc/sys/kernel/random/boot_id").ok()?;
        name.extend(fs::read("/proc/self/timens_offsets").unwrap_or_default());
        name.extend(copy.iter().flat_map(|copy| copy.to_le_bytes()));
        name.extend(last_move.bytes());
        Some(Self(*blake3::hash(&name).as_bytes().first_chunk()?))
    }

    pub fn read(self, wall: Time) -> Option<Clocks> {
        let read = rustix::time::clock_gettime(rustix::time::ClockId::Monotonic);
        let monotonic_us = Duration::try_from(read).ok()?.as_micros() as u64;
        Some(Clocks { name: self.0, monotonic_us, wall_ms: wall.0 })
    }
}

/// Says when and how the kernel starts, and all that is known of how long it was down.
pub(super) fn date(
    recovery: Recovery,
    shared: &Shared,
    start: Start,
    [clock, while_alone]: [Option<MachineClock>; 2],
    dating: Option<&(Dating, Instant)>,
) -> Recovery {
    let aged = || dating.map_or(Dating::UNKNOWN, |(it, at)| it.after_us(at.elapsed().as_micros() as u64));
    let (least, now) = (aged(), shared.now());
    let (own, most) = (clock.and_then(|clock| clock.read(now.wall)), aged());
    let machine = |it: Clocks| MachineTime { clock: it.name, us: it.monotonic_us };
    let hear = |((clocks, least), (_, most)): ((Clocks, Age), (Clocks, Age))| HeardTime {
        machine: machine(clocks),
        wall: Time(clocks.wall_ms),
        age_us: (least.least_us, most.most_us),
    };
    let just_now = Age { least_us: 0, most_us: 0 };
    let renamed = own.zip(while_alone).map(|(own, name)| (Clocks { name: name.0, ..own }, just_now));
    let heard = least.clocks.into_iter().chain(renamed).zip(most.clocks.into_iter().chain(renamed));
    recovery
        .at(now, start)
        .on_machine(own.map(machine))
        .last_record_between(least.last_record.least_us, most.last_record.most_us)
        .beside_machines(heard.map(hear).collect())
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_steady_clock_belongs_to_one_copy() {
        let clock = |copy| super::MachineClock::named(Some(copy), "").unwrap();
        assert_eq!(clock(1), clock(1));
        assert_ne!(clock(1), clock(2));
    }
}

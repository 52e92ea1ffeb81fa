//! Where a vat that runs natively answers otherwise than its module would.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use vatkeep_sdk::prelude::*;
use vatkeep_testkit::World;

vat!(Tickets);

#[object]
pub struct Tickets {}

impl Vat for Tickets {
    fn start(_: Args) -> Result<Ref<Self>> {
        Ok(Ref::new(Self {}))
    }
}

#[methods]
impl Tickets {
    pub fn take(&self) -> u64 {
        static TAKEN: AtomicU64 = AtomicU64::new(0);
        TAKEN.fetch_add(1, Relaxed)
    }

    pub fn narrow(&self, number: u64) -> usize {
        number as usize
    }
}

#[test]
#[should_panic = "a static outlived its crank"]
fn known_issue_the_kit_keeps_statics() {
    let world = World::new();
    let tickets = world.deploy::<Tickets>(world.kernels::<1>()[0], "tickets", run, ());
    assert_eq!([(); 2].map(|()| tickets.take().wait().unwrap()), [0, 0], "a static outlived its crank");
}

#[test]
#[should_panic = "a module's has 32 bits"]
fn known_issue_the_kit_has_a_wider_usize() {
    let world = World::new();
    let tickets = world.deploy::<Tickets>(world.kernels::<1>()[0], "tickets", run, ());
    assert_eq!(tickets.narrow(1_u64 << 32).wait().unwrap(), 0, "a module's has 32 bits");
}

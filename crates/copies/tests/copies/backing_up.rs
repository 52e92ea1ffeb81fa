use std::sync::Arc;

use vatkeep_store::{Options, SimDisk, Store};

use crate::world::{Kernel, World};

#[test]
fn a_backup_holds_what_the_followers_confirmed_before_the_leader_had_synced_it() {
    let mut world = World::with_seed(16);
    let leader = world.leader();
    world.machine(leader).disk_hangs = true;
    world.run_ms(200);

    let mut backup = Vec::new();
    world.store(leader).backup(&mut backup).unwrap();
    let disk = Arc::new(SimDisk::new(0));
    Store::restore(disk.clone(), Options::tiny(), &backup[..]).unwrap();
    let restored = Kernel::boot(0, &Store::open(disk, Options::tiny()).unwrap()).unwrap();
    assert_eq!(restored.history.len(), world.confirmed.len());
}

use std::time::Duration;

use vat_name::{Counter, CounterCalls};
use vatkeep_testkit::World;

#[test]
fn a_call_made_during_a_cut_runs_once_after_a_crash() {
    let world = World::new();
    let [east, west] = world.kernels();
    let ours = world.deploy::<Counter>(east, "counter", vat_name::run, ());
    let theirs = world.deploy::<Counter>(west, "counter", vat_name::run, ());

    world.cut(east, west);
    let both = ours.add_to_both(theirs.reference(), 5);
    world.advance(Duration::from_secs(3600));
    world.crash_and_restart(east);
    assert!(both.poll().is_none());

    world.heal();
    assert_eq!(both.wait(), Ok(10));
    assert_eq!(theirs.total().wait(), Ok(5));
}

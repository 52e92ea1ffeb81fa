//! With the default limits, a built module has fuel and memory for what it may store.

use std::collections::BTreeMap;

use vatkeep_sandbox::{Compiler, Sandbox};
use vatkeep_sdk::{abi::MAX_BODY_BYTES, prelude::*};
use vatkeep_testkit::{Limits, World};
use vatkeep_vats::{MANY_PLACES, PROBE};

fn world() -> World {
    world_with(Limits::default())
}

fn world_with(limits: Limits) -> World {
    let compiler = Compiler::new(None).unwrap();
    World::with_limits(limits).with_vm(move || Box::new(Sandbox::new(compiler.clone())))
}

#[test]
fn the_largest_map_value_can_be_written_and_changed() {
    let world = world();
    let [kernel] = world.kernels();
    let probe = world.deploy::<Any>(kernel, "probe", PROBE, ());
    let count = MAX_BODY_BYTES / 3 - 10;
    probe.call::<()>("put_texts", (vec!["ab"; count],)).wait().unwrap();
    assert_eq!(probe.call("add_text", ("cd",)).wait(), Ok(count + 1));
}

#[test]
fn an_open_call_changes_a_large_object_after_an_upgrade() {
    let world = world();
    let [kernel] = world.kernels();
    let probe = world.deploy::<Any>(kernel, "probe", PROBE, ());
    let row = BTreeMap::from([("a", 1), ("b", 2)]);
    probe.call::<()>("put_rows", (vec![row; MAX_BODY_BYTES / 7 - 20],)).wait().unwrap();
    let added = probe.call("add_later", (5, 60_000));
    world.run();
    let with_an_empty_section = [PROBE, &[0, 1, 0]].concat();
    world.upgrade(kernel, "probe", &with_an_empty_section[..], ()).unwrap();
    assert_eq!(added.wait(), Ok(5));
}

#[test]
fn reading_writes_back_leaves_room_for_as_many_as_there_would_be_without() {
    // The endless loop must end for want of fuel.
    let world = world_with(Limits { crank_bytes: 256 << 20, ..Limits::default() });
    let [kernel] = world.kernels();
    let probe = world.deploy::<Any>(kernel, "probe", PROBE, ());
    let put = |times: u32| probe.call::<()>("put_texts_often", (vec!["ab"; 100], times)).wait();
    put(4000).unwrap();
    assert_eq!(put(u32::MAX).unwrap_err().code(), Some(Code::OutOfFuel));
}

#[test]
fn a_loop_that_ends_at_the_limit_on_bytes_is_throttled_too() {
    let world = world_with(Limits { crank_bytes: 1 << 13, ..Limits::default() });
    let [kernel] = world.kernels();
    let probe = world.deploy::<Any>(kernel, "probe", PROBE, ());
    let began = world.now();
    // Every crank takes the kit 1 µs, and a vat is spared a short delay.
    for _ in 0..1100 {
        let looped = probe.call::<()>("put_texts_often", (["x".repeat(1000)], u32::MAX)).wait();
        assert_eq!(looped.unwrap_err().code(), Some(Code::Trapped));
    }
    assert!(world.now() > began);
}

#[test]
fn one_allocation_may_take_most_of_the_memory() {
    let world = world();
    let [kernel] = world.kernels();
    let probe = world.deploy::<Any>(kernel, "probe", PROBE, ());
    let allocate = |mib: u32| probe.call::<u64>("add_with_memory", (mib << 20,)).wait();
    assert_eq!([allocate(65), allocate(120)], [Ok(1), Ok(2)]);
    assert_eq!(allocate(128).unwrap_err().code(), Some(Code::OutOfMemory));
}

#[test]
fn a_vat_with_a_large_schema_can_be_upgraded() {
    let world = world();
    let [kernel] = world.kernels();
    world.deploy::<Any>(kernel, "books", MANY_PLACES, ());
    let with_an_empty_section = [MANY_PLACES, &[0, 1, 0]].concat();
    world.upgrade(kernel, "books", &with_an_empty_section[..], ()).unwrap();
}

#[test]
fn an_endless_loop_that_is_sliced_ends_in_time_whatever_it_uses_up() {
    let world = world();
    let [kernel] = world.kernels();
    let probe = world.deploy::<Any>(kernel, "probe", PROBE, ());
    for texts in [vec!["x".repeat(100_000)], vec!["a".to_owned(); 30_000], Vec::new()] {
        probe.call::<()>("put_texts", (texts,)).wait().unwrap();
        for work in [(0, 0, 0), (1, 0, 0), (0, 100_000, 0), (1, 500_000, 0), (1, 0, 1 << 20)] {
            let times = probe.call::<u64>("work_until_spent", work).wait();
            assert!(times.as_ref().is_ok_and(|&times| times > 2), "{work:?}: {times:?}");
        }
    }
}

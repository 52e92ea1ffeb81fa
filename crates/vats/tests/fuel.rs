//! With the default limits, a built module has fuel for a value of any size that it may store.

use std::collections::BTreeMap;

use vatkeep_sandbox::{Compiler, Sandbox};
use vatkeep_sdk::{abi::MAX_BODY_BYTES, prelude::*};
use vatkeep_testkit::World;
use vatkeep_vats::PROBE;

fn world() -> World {
    let compiler = Compiler::new(None).unwrap();
    World::new().with_vm(move || Box::new(Sandbox::new(compiler.clone())))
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

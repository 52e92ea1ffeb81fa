//! A built module reaches the kernel's grants through the sandbox.

use vatkeep_sandbox::{Compiler, Sandbox};
use vatkeep_sdk::prelude::*;
use vatkeep_testkit::World;
use vatkeep_vats::PROBE;

#[test]
fn a_module_grants_calls_by_name_and_is_told_who_calls() {
    let compiler = Compiler::new(None).unwrap();
    let world = World::new().with_vm(move || Box::new(Sandbox::new(compiler.clone())));
    let kernels @ [here, _] = world.kernels();
    let [caller, callee] = kernels.map(|kernel| world.deploy::<Any>(kernel, "probe", PROBE, ()));

    let address = callee.call::<String>("grant", ("desk",)).wait().unwrap();

    assert_eq!(caller.call("call_grant", (address, "desk")).wait(), Ok(Some(here.address_of("probe"))));
    assert_eq!(callee.call("caller", ()).wait(), Ok(None::<String>));
}

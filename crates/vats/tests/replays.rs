//! In a built module, a method's first run sees nothing that its replay will not.

use vatkeep_sandbox::{Compiler, Sandbox};
use vatkeep_sdk::prelude::*;
use vatkeep_testkit::World;
use vatkeep_vats::PROBE;

#[test]
fn a_closure_leaves_no_trace_in_its_method() {
    let compiler = Compiler::new(None).unwrap();
    let world = World::new().with_vm(move || Box::new(Sandbox::new(compiler.clone())));
    let [kernel] = world.kernels();
    let probe = world.deploy::<Any>(kernel, "probe", PROBE, ());
    let replays = world.remote(probe.call::<Ref>("replays", ()).wait().unwrap());
    for what in ["variable", "lock", "last item", "static's list"] {
        let error = replays.call::<()>("change", (what,)).wait().expect_err(what);
        assert!(error.message().contains("changed a variable of its method"), "{what}: {error}");
    }
    assert_eq!(replays.call("change", ("nothing",)).wait(), Ok(()));
    assert_eq!(replays.call("statics", (false,)).wait(), Ok((18, 18)));

    let payments = vec![("a payment's reference", 1); 5000];
    assert_eq!(replays.call("add_each", (payments,)).wait(), Ok(5000), "there is fuel to check each step");
}

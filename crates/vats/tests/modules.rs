//! What the SDK needs the sandbox for.

use vatkeep_sandbox::{Compiler, Sandbox};
use vatkeep_sdk::prelude::*;
use vatkeep_testkit::{Remote, World};
use vatkeep_vats::PROBE;

fn world() -> World {
    let compiler = Compiler::new(None).unwrap();
    World::new().with_vm(move || Box::new(Sandbox::new(compiler.clone())))
}

fn replays(world: &World) -> Remote<'_, Any> {
    let [kernel] = world.kernels();
    let probe = world.deploy::<Any>(kernel, "probe", PROBE, ());
    world.remote(probe.call::<Ref>("replays", ()).wait().unwrap())
}

#[test]
fn a_closure_leaves_no_trace_in_its_method() {
    let world = world();
    let replays = replays(&world);
    for what in ["variable", "lock", "last item", "static's list"] {
        let error = replays.call::<()>("change", (what,)).wait().expect_err(what);
        assert!(error.message().contains("changed a variable of its method"), "{what}: {error}");
    }
    assert_eq!(replays.call("change", ("nothing",)).wait(), Ok(()));
    assert_eq!(replays.call("statics", (false,)).wait(), Ok((18, 18)));

    let payments = vec![("a payment's reference", 1); 5000];
    assert_eq!(replays.call("add_each", (payments,)).wait(), Ok(5000), "there is fuel to check each step");
}

#[test]
#[should_panic = "OutOfFuel"]
fn known_issue_a_loop_of_steps_costs_the_square_of_its_list() {
    let payments = vec![("x".repeat(100), 1); 10_000];
    assert_eq!(replays(&world()).call("add_each", (payments,)).wait(), Ok(10_000));
}

#[test]
fn the_calls_of_a_commit_group_share_one_message() {
    let world = world();
    let [here, there] = world.kernels();
    let [near, far] = [here, there].map(|kernel| world.deploy::<Any>(kernel, "probe", PROBE, ()));
    let batcher = world.remote(near.call::<Ref>("batcher", (far.reference(),)).wait().unwrap());
    for count in [1, 20] {
        let before = world.status(there).counters.cranks;
        let calls: Vec<_> = (0..count).map(|_| batcher.call::<usize>("add_one", ())).collect();
        calls.into_iter().for_each(|call| assert_eq!(call.wait(), Ok(count)));
        assert_eq!(world.status(there).counters.cranks - before, 1);
    }
    assert_eq!(far.call("add", (0,)).wait(), Ok(21));
}

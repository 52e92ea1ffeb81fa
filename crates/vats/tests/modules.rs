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
fn a_method_that_waits_no_more_may_share_caches_with_its_closures() {
    let numbers = Vec::from_iter(0..40_u64);
    assert_eq!(replays(&world()).call("share_caches", ()).wait(), Ok((numbers.clone(), numbers)));
}

#[test]
fn a_step_does_not_pay_for_its_methods_arguments_or_variables() {
    let world = world();
    let replays = replays(&world);
    let payments = |count| vec![("x".repeat(100), 1); count];
    assert_eq!(replays.call("add_each", (payments(10_000),)).wait(), Ok(10_000));

    let fuel = |items, steps: u64| {
        let before = world.fuel();
        assert_eq!(replays.call("add_first", (payments(items), steps)).wait(), Ok(2 * steps));
        world.fuel() - before
    };
    // A method's first long crank is begun twice.
    fuel(10_000, 1);
    let for_a_step = (fuel(10_000, 200) - fuel(10_000, 100)) / 100;
    assert!(for_a_step < 5000, "{for_a_step}");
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

#[test]
fn making_an_object_leaves_nothing_in_a_static() {
    assert_eq!(replays(&world()).call("after_making", ()).wait(), Ok(Vec::<u64>::new()));
}

#[test]
fn a_replay_has_the_fuel_to_write_again_all_that_its_call_has_sent() {
    assert_eq!(replays(&world()).call("tell_many", (4,)).wait(), Ok(16_000_000));
}

#[test]
#[should_panic = "OutOfFuel"]
fn known_issue_a_call_that_has_sent_a_hundred_megabytes_cannot_replay() {
    assert_eq!(replays(&world()).call("tell_many", (12,)).wait(), Ok(48_000_000));
}

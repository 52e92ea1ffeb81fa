//! A promise that has had calls pipelined on it, and that its decider fulfils with a third kernel's object.

use crate::*;

/// The caller asks the decider for the home's object, and calls the result at once. Returns that object, the promise and the call.
fn pipeline(world: &mut World, [caller, decider, home]: [Vat; 3], is_home_cut_off: bool) -> [Id; 3] {
    let (object, root) = (world.share_object(home, decider), world.introduce(decider, caller));
    let find = world.script(move |vat| Finish::with(vat.get(object)));
    world.run_until_quiet();
    if is_home_cut_off {
        world.cut(decider.kernel, home.kernel);
    }
    world.crank(caller, move |vat| {
        let root = vat.get(root);
        let promise = vat.call(root, "find", &[], find);
        let first = vat.call(promise, "first", &[], Task::Nothing);
        vat.keep(promise);
        [object, vat.follow(promise), vat.follow(first)]
    })
}

#[test]
fn it_is_fulfilled_though_its_decider_is_lost_once_its_calls_have_been_answered() {
    for (seed, is_retired) in (0..8).flat_map(|seed| [(seed, false), (seed, true)]) {
        let setup = Setup { latency_us: 20_000, cold_percent: seed % 2 * 50, ..Setup::default() };
        let (mut world, vats @ [caller, decider, _]) = World::with_setup(seed, setup);
        let [object, promise, first] = pipeline(&mut world, vats, false);
        assert!(world.run_until(1000, |world| world.outcome(first).is_some()));

        world.wipe(decider.kernel);
        if is_retired {
            world.order_retirement(caller.kernel, decider.kernel);
        } else {
            world.start(decider.kernel);
        }
        world.run_for_ms(10_000);
        world.notify(caller, promise, "second");
        world.run_for_ms(1000);

        assert_eq!((world.outcome(promise), world.deliveries(object)), (FULFILLED, vec!["first", "second"]));
    }
}

#[test]
#[should_panic = "the promise was rejected"]
fn known_issue_it_is_in_doubt_if_its_decider_is_lost_with_a_call_that_may_yet_arrive() {
    let (mut world, vats @ [caller, decider, _]) = World::of(1);
    let [_, promise, _] = pipeline(&mut world, vats, true);
    world.run_for_ms(1000);

    world.order_retirement(caller.kernel, decider.kernel);
    world.run_for_ms(1000);

    assert_eq!(world.outcome(promise), FULFILLED, "the promise was rejected");
}

#[test]
#[should_panic = "the promise waits"]
fn known_issue_it_waits_while_its_calls_are_behind_a_cut_between_two_other_kernels() {
    let (mut world, vats) = World::of(1);
    let [_, promise, _] = pipeline(&mut world, vats, true);

    world.run_for_ms(60_000);

    assert_eq!(world.outcome(promise), FULFILLED, "the promise waits");
}

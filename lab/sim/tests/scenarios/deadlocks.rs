//! Promises that wait on themselves are found whatever else is going on.

use vatkeep_abi::Until;
use vatkeep_sim::Crank;

use crate::*;

/// The later calls wait rightly, for so much that the trace of their batch is at its limit before it gets to the cycle.
#[test]
fn a_promise_that_waits_on_itself_is_rejected_beside_many_that_rightly_wait() {
    let (mut world, [a]) = with_limits(|limits| limits.trace_nodes = 64);
    let root = world.introduce(a, a);
    let wait = world.script(|vat| Finish::wait_for(&vat.args, Task::Nothing));
    let tally = move |vat: &mut Crank<'_>| {
        let deadline = vat.in_s(DAY_S);
        let votes = [(); 4].map(|()| vat.open(Some(deadline)));
        votes.iter().for_each(|vote| _ = vat.keep(vote.1));
        vat.call(vat.root, "tally", &votes.map(|vote| vote.0), wait);
    };
    // The next batch is of all that begin in the 5 s after this one.
    world.crank(a, tally);
    world.run_for_ms(1000);
    let begin = world.script(move |vat| {
        let own = vat.args[0];
        Finish::wait_for(&[vat.call(vat.root, "inner", &[own], wait)], Task::Nothing)
    });
    let outer = world.crank(a, move |vat| {
        let (root, (own, resolver)) = (vat.get(root), vat.open(None));
        let outer = vat.call(root, "outer", &[own], begin);
        vat.resolve(resolver, Some(Answer::Just(outer)));
        vat.follow(outer)
    });
    world.crank(a, move |vat| (0..100).for_each(|_| tally(vat)));

    world.run_for_ms(60_000);

    assert!(world.outcome(outer).is_some() && world.counters().get("promise cycles") > 0);
}

#[test]
fn a_cycle_that_is_longer_than_any_bounded_trace_is_rejected() {
    let (mut world, [a]) = with_limits(|limits| limits.trace_nodes = 16);
    let wait = world.script(|vat| Finish::wait_for(&vat.args, Task::Nothing));
    let last = world.crank(a, move |vat| {
        let (first, resolver) = vat.open(None);
        let last = (0..200).fold(first, |before, _| vat.call(vat.root, "wait", &[before], wait));
        vat.resolve(resolver, Some(Answer::Just(last)));
        vat.follow(last)
    });

    world.run_for_ms(60_000);

    assert!(world.outcome(last).is_some() && world.counters().get("promise cycles") > 0);
}

/// Each trace sees some ways round, and takes the rest for ways out.
#[test]
fn a_race_between_more_cycles_than_a_bounded_trace_holds_is_rejected() {
    let (mut world, [a]) = with_limits(|limits| limits.trace_nodes = 16);
    let wait = world.script(|vat| Finish::wait_for(&vat.args, Task::Nothing));
    let race = world.script(move |vat| {
        let own = vat.args[0];
        let promises = (0..40).map(|_| vat.call(vat.root, "wait", &[own], wait)).collect();
        Finish::Wait { promises, until: Until::First, deadline: None, keep: vec![], then: Task::Nothing }
    });
    let result = world.crank(a, move |vat| {
        let (own, resolver) = vat.open(None);
        let result = vat.call(vat.root, "race", &[own], race);
        vat.resolve(resolver, Some(Answer::Just(result)));
        vat.follow(result)
    });

    world.run_for_ms(60_000);

    assert!(world.outcome(result).is_some() && world.counters().get("promise cycles") > 0);
}

/// A's promise follows a call to B, which waits for that promise. Returns the promise.
fn tie_across_a_link(world: &mut World, a: Vat, b_root: Id) -> Id {
    let wait = world.script(|vat| Finish::wait_for(&vat.args, Task::Nothing));
    world.crank(a, move |vat| {
        let (root, (promise, resolver)) = (vat.get(b_root), vat.open(None));
        let call = vat.call(root, "wait", &[promise], wait);
        vat.resolve(resolver, Some(Answer::Just(call)));
        vat.follow(promise);
        vat.keep(promise)
    })
}

#[test]
fn a_cycle_is_rejected_while_other_calls_keep_using_its_promise() {
    let (mut world, [a, b]) = World::with_setup(1, Setup { latency_us: 40_000, ..large(Limits::default()) });
    let root = world.introduce(b, a);
    let promise = tie_across_a_link(&mut world, a, root);

    for nth in 0..1500 {
        world.crank(a, move |vat| {
            let promise = vat.get(promise);
            vat.hold(vat.root, &[promise][nth % 2..]);
        });
        world.run_for_ms(20);
    }

    assert!(world.outcome(promise).is_some() && world.counters().get("promise cycles") > 0);
}

/// Its trace outlasts several that run beside it and are cut short.
#[test]
fn a_cycle_that_crosses_a_long_link_many_times_is_rejected() {
    let (mut world, [a, b]) = World::with_setup(1, Setup { latency_us: 150_000, ..large(Limits::default()) });
    let call = crate::cycles::knot(&mut world, &[a, b].repeat(120), None);
    world.run_for_ms(40_000);

    assert!(world.run_until(120_000, |world| world.outcome(call).is_some()));
    assert!(world.counters().get("promise cycles") > 0);
}

/// Each crossing takes a question and its answer.
#[test]
#[should_panic = "it is late"]
fn known_issue_a_cycle_that_crosses_a_long_link_hundreds_of_times_is_rejected_late() {
    let (mut world, [a, b]) = World::with_setup(1, Setup { latency_us: 100_000, ..large(Limits::default()) });
    let call = crate::cycles::knot(&mut world, &[a, b].repeat(400), None);
    // By then the last of its calls has begun to wait.
    world.run_for_ms(90_000);

    assert!(world.run_until(60_000, |world| world.outcome(call).is_some()), "it is late");
}

/// Closes a cycle of so many crossings after one of 1,600 over the same link. Returns whether it ends in 60 s.
fn is_rejected_beside_a_long_cycle(crossings: usize) -> bool {
    let (mut world, [a, b]) = World::with_setup(1, Setup { latency_us: 100_000, ..large(Limits::default()) });
    let long = crate::cycles::knot(&mut world, &[a, b].repeat(801)[..1601], None);
    world.run_for_ms(120_000);
    // A trace has been following close behind its calls.
    world.lose_power_and_recover(a.kernel);
    world.run_for_ms(50_000);
    let call = crate::cycles::knot(&mut world, &[a, b].repeat(crossings)[..=crossings], None);
    world.run_for_ms(100 * crossings as u64 + 1000);
    assert_eq!(world.counters().get("promise cycles"), 0);
    // This puts their waits in one batch.
    world.lose_power_and_recover(a.kernel);

    let is_rejected = world.run_until(60_000, |world| world.outcome(call).is_some());
    assert!(world.run_until(600_000, |world| [long, call].iter().all(|it| world.outcome(*it).is_some())));
    is_rejected
}

#[test]
fn a_short_cycle_is_rejected_beside_a_long_one_over_the_same_link() {
    assert!(is_rejected_beside_a_long_cycle(2));
}

#[test]
#[should_panic = "it waits for the long one"]
fn known_issue_a_cycle_that_takes_over_5_s_to_trace_waits_for_a_long_one_over_the_same_link() {
    assert!(is_rejected_beside_a_long_cycle(100), "it waits for the long one");
}

/// A hasty trace sees every wait but the last ones, which lead out.
#[test]
fn a_long_ring_of_waits_that_ends_in_a_deadline_is_not_rejected() {
    let (mut world, [a, b]) = World::with_setup(1, Setup { latency_us: 100_000, ..large(Limits::default()) });
    let call = crate::cycles::knot(&mut world, &[a, b].repeat(200), Some(150));

    assert!(world.run_until(300_000, |world| world.outcome(call).is_some()));
    assert_eq!(world.counters().get("promise cycles"), 0);
}

/// The first kernel reaches two others, each of those the next two, and so on. A call races two calls to those in front of
/// it, and the last ones wait for the first one's result. Returns whether that ends in 90 s.
fn is_rejected_through_pairs_of_kernels<const KERNELS: usize>() -> bool {
    let (mut world, vats) = World::with_setup::<KERNELS>(1, large(Limits::default()));
    let rank = |vat: &Vat| vat.kernel.div_ceil(2);
    let wait = world.script(|vat| Finish::wait_for(&vat.args, Task::Nothing));
    let mut tasks = [wait; KERNELS];
    for from in vats[..KERNELS - 2].iter().rev() {
        let next = vats.iter().filter(|to| rank(to) == rank(from) + 1);
        let next = Vec::from_iter(next.map(|to| (world.introduce(*to, *from), tasks[to.kernel])));
        tasks[from.kernel] = world.script(move |vat| {
            let (args, mut promises) = (vat.args.clone(), vec![]);
            for &(root, task) in &next {
                let root = vat.get(root);
                promises.push(vat.call(root, "race", &args, task));
            }
            Finish::Wait { promises, until: Until::First, deadline: None, keep: vec![], then: Task::Nothing }
        });
    }
    for (a, b) in vats.iter().flat_map(|a| vats[..a.kernel].iter().map(move |b| (a, b))) {
        if rank(a) != rank(b) + 1 {
            world.cut(a.kernel, b.kernel);
        }
    }
    let (promise, own) = (open(&mut world, vats[0], Some(DAY_S)), world.introduce(vats[0], vats[0]));
    let call = world.send(vats[0], own, "race", &[promise], tasks[0]);
    fulfil(&mut world, vats[0], promise, Some(call));

    world.run_for_ms(90_000);
    world.counters().get("promise cycles") > 0
}

#[test]
fn a_race_between_cycles_that_are_traced_by_dozens_of_routes_is_rejected() {
    assert!(is_rejected_through_pairs_of_kernels::<13>());
}

/// Each of the last two kernels is asked by 128 routes over each of its links, and takes part by 64.
#[test]
#[should_panic = "it stays open"]
fn known_issue_a_race_between_cycles_that_are_traced_by_hundreds_of_routes_is_never_rejected() {
    assert!(is_rejected_through_pairs_of_kernels::<19>(), "it stays open");
}

#[test]
fn a_cycle_is_rejected_over_a_link_that_has_a_standing_queue() {
    let mut setup = Setup { latency_us: 50_000, ..large(Limits::default()) };
    (setup.engine.links.base_window_bytes, setup.engine.links.max_window_bytes) = (2000, 2000);
    let (mut world, [a, b]) = World::with_setup(1, setup);
    let roots = [(a, world.introduce(b, a)), (b, world.introduce(a, b))];
    let promise = tie_across_a_link(&mut world, a, roots[0].1);

    for _ in 0..120 {
        for (vat, root) in roots {
            let waiting = world.peer(vat.kernel, 1 - vat.kernel).unwrap().outbox_entries;
            world.crank(vat, move |vat| {
                let root = vat.get(root);
                vat.padding = 1800;
                (waiting..70).for_each(|_| _ = vat.notify(root, "upload", &[], Task::Nothing));
                vat.padding = 0;
            });
        }
        world.run_for_ms(500);
    }

    assert!(world.outcome(promise).is_some() && world.counters().get("promise cycles") > 0);
}

#[test]
fn a_cycle_is_rejected_in_time_behind_a_flood_of_sound_waits_over_a_long_link() {
    let limits = Limits { slice_rows: 8, ..Limits::default() };
    let (mut world, [a, b]) = World::with_setup(1, Setup { latency_us: 150_000, ..large(limits) });
    let (root, far) = (world.introduce(b, a), open(&mut world, b, Some(DAY_S)));
    let nap = world.script(move |vat| Finish::with(vat.get(far)));
    let wait = world.script(|vat| Finish::wait_for(&vat.args, Task::Nothing));
    for _ in 0..5 {
        world.crank(a, move |vat| {
            let root = vat.get(root);
            for _ in 0..1000 {
                let call = vat.call(root, "nap", &[], nap);
                vat.call(vat.root, "wait", &[call], wait);
            }
        });
    }
    let knot = world.crank(a, move |vat| {
        let (own, resolver) = vat.open(None);
        let call = vat.call(vat.root, "wait", &[own], wait);
        vat.resolve(resolver, Some(Answer::Just(call)));
        vat.follow(call)
    });

    world.run_for_ms(60_000);

    assert!(world.outcome(knot).is_some() && world.counters().get("promise cycles") > 0);
}

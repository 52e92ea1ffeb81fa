//! Garbage cycles go, live ones stay, and promises that wait on themselves are rejected.

mod standing;

use vatkeep_abi::Until;

use crate::*;

/// Makes a ring of objects, one in each vat, which keeps it.
pub fn held_ring(world: &mut World, vats: &[Vat]) -> Vec<Id> {
    let objects: Vec<Id> = vats.iter().map(|&vat| create(world, vat)).collect();
    for (place, &vat) in vats.iter().enumerate() {
        let before = (place + vats.len() - 1) % vats.len();
        let (root, holder) = (world.introduce(vats[before], vat), objects[before]);
        let hold = world.script(move |vat| {
            let holder = vat.get(holder);
            vat.hold(holder, &vat.args.clone());
            Finish::DONE
        });
        let call = world.send(vat, root, "hold", &[objects[place]], hold);
        world.run_until_settled();
        world.forget(vat, call);
    }
    objects
}

/// Only the first vat keeps its object, which is returned.
fn ring(world: &mut World, vats: &[Vat]) -> Id {
    let objects = held_ring(world, vats);
    (1..vats.len()).for_each(|place| world.forget(vats[place], objects[place]));
    objects[0]
}

fn collected(world: &mut World) -> u64 {
    world.counters().get("cycle objects collected")
}

/// Calls an object, which calls the one that it holds, and so on. Returns whether every call ran.
fn walk(world: &mut World, vat: Vat, first: Id, steps: usize) -> bool {
    let mut step = Task::Nothing;
    for _ in 0..steps {
        step = world.script(move |vat| Finish::with(vat.call(vat.held[0], "step", &[], step)));
    }
    let call = world.send(vat, first, "step", &[], step);
    world.run_until_settled();
    world.outcome(call) == FULFILLED
}

fn objects(world: &mut World) -> u64 {
    world.all_kernels().map(|kernel| world.rows(kernel)).map(|rows| rows.objects - rows.imports).sum()
}

#[test]
fn a_garbage_cycle_is_collected_in_one_vat_between_two_and_across_five_kernels() {
    let (mut world, vats) = World::of::<5>(1);
    let neighbour = world.deploy(0);
    for members in [&[vats[0], vats[0]][..], &[vats[0], neighbour], &vats[..2], &vats] {
        let before = objects(&mut world);
        let first = ring(&mut world, members);
        assert_eq!(objects(&mut world), before + members.len() as u64);

        world.forget(vats[0], first);
        world.run_for_ms(60_000);

        assert_eq!(objects(&mut world), before);
    }
    world.assert_tables_agree();
}

fn large_world() -> (World, [Vat; 2]) {
    let limits = Limits { checkpoint_bytes: 4 << 20, ..Limits::default() };
    World::with_setup(1, large(limits))
}

fn run_until_objects_are(world: &mut World, expected: u64) {
    world.run_until_content(600_000, |world| {
        Some(objects(world)).filter(|&left| left != expected).map(|left| format!("{left} objects are left"))
    });
}

#[test]
fn a_ring_of_two_hundred_thousand_lives_while_it_is_held_and_is_then_collected() {
    let (mut world, [a, _]) = large_world();
    let first = create(&mut world, a);
    for _ in 0..20 {
        world.crank(a, move |vat| {
            let first = vat.get(first);
            let next = vat.held_by(first).pop().unwrap_or(first);
            let newest = (0..10_000).fold(next, |next, _| vat.create(&[next]));
            vat.hold(first, &[newest]);
        });
    }
    world.run_for_ms(60_000);
    assert_eq!(objects(&mut world), 200_003);

    world.forget(a, first);

    run_until_objects_are(&mut world, 2);
}

/// Puts a chain of 300,000 objects between `head`, which the vat keeps, and what that holds. Each also holds `head`.
fn lengthen(world: &mut World, vat: Vat, head: Id) {
    for _ in 0..30 {
        world.crank(vat, move |vat| {
            let head = vat.get(head);
            let next = vat.held_by(head)[0];
            let newest = (0..10_000).fold(next, |next, _| vat.create(&[next, head]));
            vat.hold(head, &[newest]);
        });
    }
}

#[test]
fn a_cycle_that_is_too_large_for_one_trace_in_each_of_its_kernels_lives_while_held_and_is_then_collected() {
    let (mut world, vats @ [a, b]) = large_world();
    let heads = held_ring(&mut world, &vats);
    lengthen(&mut world, a, heads[0]);
    lengthen(&mut world, b, heads[1]);
    world.forget(b, heads[1]);
    world.run_for_ms(600_000);
    assert_eq!(objects(&mut world), 600_004);

    world.forget(a, heads[0]);

    run_until_objects_are(&mut world, 2);
}

#[test]
fn a_cycle_with_more_references_in_a_peer_than_the_tracer_takes_is_collected_by_that_peer() {
    let (mut world, vats @ [a, b]) = large_world();
    let heads = held_ring(&mut world, &vats);
    let head = heads[1];
    for _ in 0..25 {
        world.crank(b, move |vat| {
            let head = vat.get(head);
            let next = vat.held_by(head)[0];
            let newest = (0..20).fold(next, |next, _| vat.create(&[next; 5000]));
            vat.hold(head, &[newest]);
        });
    }
    world.forget(b, head);
    world.run_for_ms(60_000);
    assert_eq!(objects(&mut world), 504);

    world.forget(a, heads[0]);

    run_until_objects_are(&mut world, 2);
}

#[test]
fn an_object_that_leads_into_a_peers_large_live_structure_is_cleared_of_suspicion() {
    let (mut world, vats @ [a, b]) = large_world();
    let heads = held_ring(&mut world, &vats);
    let head = heads[1];
    lengthen(&mut world, b, head);
    world.crank(b, move |vat| {
        let held = vat.get(head);
        let owner = vat.create(&[held]);
        vat.keep(owner);
        vat.forget(head);
    });

    world.forget(a, heads[0]);

    world.run_until_content(600_000, |world| (world.rows(a.kernel).suspects > 0).then(|| "suspected".into()));
    assert_eq!(objects(&mut world), 300_005);
}

/// Cuts or retires every link but those between neighbours on a ring of all the kernels.
fn part_all_but_neighbours(world: &mut World, is_retired: bool) {
    let count = world.all_kernels().len();
    for (a, b) in (0..count).flat_map(|a| (2..count - 1).map(move |step| (a, (a + step) % count))) {
        if is_retired { world.order_retirement(a, b) } else { world.cut(a, b) }
    }
}

#[test]
fn a_cycle_whose_kernels_reach_only_their_neighbours_lives_while_held_and_is_then_collected() {
    for (is_retired, holder) in [(false, 0), (false, 3), (true, 0), (true, 3)] {
        let (mut world, vats) = World::of::<6>(1);
        let ring = held_ring(&mut world, &vats);
        part_all_but_neighbours(&mut world, is_retired);
        (0..6).filter(|place| *place != holder).for_each(|place| world.forget(vats[place], ring[place]));
        world.run_for_ms(600_000);
        assert_eq!(objects(&mut world), 12);

        world.forget(vats[holder], ring[holder]);

        run_until_objects_are(&mut world, 6);
    }
}

#[test]
fn a_small_garbage_cycle_that_points_into_more_than_a_trace_can_explore_is_collected() {
    for (is_a_map, crosses_kernels) in [(false, false), (true, false), (true, true)] {
        let (mut world, [a, b]) = large_world();
        let (large, far) = (create(&mut world, a), world.introduce(if crosses_kernels { b } else { a }, a));
        for batch in 0..30 {
            world.crank(a, move |vat| {
                let large = vat.get(large);
                let mut lists = vat.held_by(large);
                for number in 0..100 {
                    let items = [(); 100].map(|()| vat.create(&[]));
                    let list = vat.create(&items);
                    if is_a_map {
                        vat.set_numbered(large, batch * 100 + number, Some(&[list]))
                    } else {
                        lists.push(list)
                    }
                }
                vat.hold(large, &lists);
            });
        }
        world.crank(a, move |vat| {
            let large = vat.get(large);
            let owner = vat.create(&[large]);
            vat.keep(owner);
        });
        let (live, hold) =
            (objects(&mut world), world.script(|vat| Finish::with(vat.create(&vat.args.clone()))));

        world.crank(a, move |vat| {
            let (large, far, first) = (vat.get(large), vat.get(far), vat.create(&[]));
            let last = (0..10).fold(first, |next, _| vat.create(&[next, large]));
            let holder = vat.call(far, "hold", &[last], hold);
            vat.hold(first, &[holder, large]);
            vat.forget(large.id());
        });

        run_until_objects_are(&mut world, live);
    }
}

#[test]
fn a_cycle_whose_one_holder_is_cut_off_survives() {
    let (mut world, [a, b, c]) = World::of(1);
    let (first, c_root) = (ring(&mut world, &[a, b]), world.introduce(c, a));
    give(&mut world, a, c_root, first);
    world.run_until_settled();

    world.isolate(c.kernel);
    world.forget(a, first);
    world.run_for_ms(600_000);
    world.heal();

    assert!(walk(&mut world, c, first, 4));
    world.assert_all_is_collected();
}

#[test]
fn a_cycle_whose_one_reference_is_in_flight_survives() {
    let (mut world, [a, b, c]) = World::of(1);
    let (first, c_root) = (ring(&mut world, &[a, b]), world.introduce(c, a));

    world.isolate(c.kernel);
    give(&mut world, a, c_root, first);
    world.forget(a, first);
    world.run_for_ms(600_000);
    world.heal();
    world.run_until_settled();

    assert!(walk(&mut world, c, first, 4));
    world.assert_all_is_collected();
}

#[test]
fn a_cycle_whose_one_holder_keeps_moving_survives() {
    for seed in 0..20 {
        let limits = Limits { suspect_ms: 1, ..Setup::default().limits };
        let (mut world, vats) =
            World::with_setup::<3>(seed, Setup { limits, jitter_us: 3000, ..Setup::default() });
        let first = ring(&mut world, &vats);
        // Each object that is called makes its root hold it for a moment, then hands that job to the next.
        let mut hop = Task::Nothing;
        for _ in 0..200 {
            let go_on = world.script(move |vat| {
                let next = vat.held_by(vat.this)[0];
                vat.notify(next, "hop", &[], hop);
                vat.forget(vat.this.id());
                Finish::DONE
            });
            hop = world.script(move |vat| {
                vat.keep(vat.this);
                let deadline = Some(vat.wall_in_ms(seed));
                Finish::Wait { promises: vec![], until: Until::All, deadline, keep: vec![], then: go_on }
            });
        }

        world.send(vats[0], first, "hop", &[], hop);
        world.run_until_settled();

        assert_eq!(world.deliveries(first).len(), 67);
        world.assert_all_is_collected();
    }
}

#[test]
fn a_cycle_survives_while_its_only_use_is_stuck_between_two_kernels_that_both_answer_the_tracer() {
    for is_from_its_home in [false, true] {
        let (mut world, vats @ [a, b, c]) = World::of(1);
        let (first, b_root) = (ring(&mut world, &vats), world.introduce(b, c));
        let kept = std::rc::Rc::new(std::cell::Cell::new(first));
        // The ring runs from A to B to C. C sends B its own object, or B calls C's with it.
        let slot = kept.clone();
        let at_c = world.script(move |vat| {
            slot.set(vat.keep(vat.this));
            Finish::DONE
        });
        let at_b = world.script(move |vat| {
            vat.keep(vat.held[0]);
            Finish::with(vat.call(vat.held[0], "step", &[], at_c))
        });
        let at_a = world.script(move |vat| Finish::with(vat.call(vat.held[0], "step", &[], at_b)));
        let call = world.send(a, first, "step", &[], at_a);
        world.run_until_settled();
        let third = kept.get();
        let (sender, taker) = if is_from_its_home { (c, b) } else { (b, c) };
        world.forget(taker, third);
        world.run_for_ms(60_000);

        world.cut(b.kernel, c.kernel);
        give(&mut world, sender, if is_from_its_home { b_root } else { third }, third);
        world.forget(sender, third);
        world.run_for_ms(60_000);
        [first, call].into_iter().for_each(|id| world.forget(a, id));
        world.run_for_ms(60_000);
        world.heal();
        world.run_until_settled();

        assert!(walk(&mut world, taker, third, 6));
        world.assert_all_is_collected();
    }
}

#[test]
fn collection_resumes_after_a_cut_and_a_crash_at_any_moment() {
    for moment_ms in (0..8000).step_by(250) {
        let (mut world, vats) =
            World::with_setup::<3>(moment_ms, Setup { latency_us: 100_000, ..Setup::default() });
        let first = ring(&mut world, &vats);
        let victim = moment_ms as usize % 3;

        world.forget(vats[0], first);
        world.run_for_ms(moment_ms);
        world.lose_power(victim);
        world.run_for_ms(20_000);
        world.start(victim);
        world.run_for_ms(60_000);

        assert_eq!(objects(&mut world), 3, "k{victim} failed after {moment_ms} ms");
        assert!(collected(&mut world) > 0);
    }
}

#[test]
fn promises_that_follow_each_other_across_kernels_are_both_rejected() {
    let (mut world, [a, b]) = World::of(1);
    let (a_follows, b_promise) = await_open_promise(&mut world, a, b, Some(DAY_S));
    let (b_follows, a_promise) = await_open_promise(&mut world, b, a, Some(DAY_S));

    fulfil(&mut world, a, a_promise, Some(a_follows));
    fulfil(&mut world, b, b_promise, Some(b_follows));
    world.run_until_settled();

    assert_eq!(
        [a_follows, b_follows].map(|call| world.outcome(call)),
        [rejected(Code::Cycle, Effect::Ran); 2]
    );
    world.assert_all_is_collected();
}

/// Starts a call in each vat that waits for the next one's result. The first also has this deadline.
pub fn knot(world: &mut World, vats: &[Vat], deadline_s: Option<u64>) -> Id {
    let promise = open(world, vats[0], Some(DAY_S));
    let mut task = world.script(move |vat| {
        let (promises, deadline) = (vat.args.clone(), deadline_s.map(|seconds| vat.in_s(seconds)));
        Finish::Wait { promises, until: Until::All, deadline, keep: vec![], then: Task::Nothing }
    });
    for pair in vats.windows(2).rev() {
        let (next, then) = (world.introduce(pair[1], pair[0]), task);
        task = world.script(move |vat| {
            let next = vat.get(next);
            let result = vat.call(next, "wait", &vat.args.clone(), then);
            let give_up = vat.script(|vat| Finish::with(vat.args[0]));
            Finish::wait_for(&[result], give_up)
        });
    }
    let own = world.introduce(vats[0], vats[0]);
    let call = world.send(vats[0], own, "wait", &[promise], task);
    fulfil(world, vats[0], promise, Some(call));
    call
}

#[test]
fn calls_that_wait_on_each_other_through_five_kernels_are_woken_by_a_cycle_rejection() {
    let (mut world, vats) = World::of::<5>(1);

    let call = knot(&mut world, &vats, None);
    world.run_until_settled();

    assert!(world.outcome(call).is_some() && world.counters().get("Cycle") > 0);
    world.assert_all_is_collected();
}

#[test]
fn a_new_cycle_is_rejected_in_time_among_three_hundred_thousand_calls_that_rightly_wait() {
    let (mut world, [a, b]) = large_world();
    let release = open(&mut world, a, Some(DAY_S));
    let hold = world.script(move |vat| Finish::with(vat.get(release)));
    for _ in 0..30 {
        world.crank(a, move |vat| (0..10_000).for_each(|_| _ = vat.call(vat.root, "hold", &[], hold)));
        world.run_until_quiet();
    }
    world.run_for_ms(300_000);
    let faults: [fn(&mut World, usize); 3] = [
        |_, _| {},
        World::lose_power_and_recover,
        |world, kernel| {
            world.isolate(kernel);
            world.run_for_ms(300_000);
            world.heal();
        },
    ];

    for fault in faults {
        // The call that waits for its own result runs in the crowded kernel, and the other only relays.
        let call = knot(&mut world, &[a, b, a], None);
        world.run_until_quiet();
        fault(&mut world, a.kernel);

        assert!(world.run_until(60_000, |world| world.outcome(call).is_some()));
    }
}

#[test]
fn a_promise_cycle_is_rejected_when_only_the_links_that_it_runs_along_are_up() {
    for is_retired in [false, true] {
        let (mut world, vats) = World::of::<6>(1);
        let call = knot(&mut world, &vats, None);
        world.run_until_quiet();

        part_all_but_neighbours(&mut world, is_retired);

        assert!(world.run_until(60_000, |world| world.outcome(call).is_some()));
        assert!(world.counters().get("Cycle") > 0);
    }
}

#[test]
fn a_promise_cycle_is_rejected_through_seventy_kernels_that_reach_only_their_neighbours() {
    let (mut world, vats) = World::with_setup::<70>(1, Setup { trace: false, ..Setup::default() });
    let call = knot(&mut world, &vats, None);
    world.run_until_quiet();

    part_all_but_neighbours(&mut world, true);

    assert!(world.run_until(60_000, |world| world.outcome(call).is_some()));
    assert!(world.counters().get("Cycle") > 0);
}

#[test]
fn a_promise_cycle_is_rejected_in_time_though_a_relayed_kernel_was_away_at_first() {
    let (mut world, [a, b, c]) = World::with_setup(1, large(Limits::default()));
    let release = open(&mut world, a, Some(DAY_S));
    let hold = world.script(move |vat| Finish::with(vat.get(release)));
    for _ in 0..30 {
        world.crank(a, move |vat| (0..10_000).for_each(|_| _ = vat.call(vat.root, "hold", &[], hold)));
        world.run_until_quiet();
    }
    world.cut(a.kernel, c.kernel);
    world.run_for_ms(300_000);

    for _ in 0..3 {
        let call = knot(&mut world, &[a, b, c, b, a], None);
        world.run_for_ms(1000);
        world.cut(b.kernel, c.kernel);
        world.run_for_ms(30_000);
        world.join(b.kernel, c.kernel);

        assert!(world.run_until(60_000, |world| world.outcome(call).is_some()));
    }
}

#[test]
fn a_promise_cycle_that_enters_an_unreachable_kernel_from_two_neighbours_is_rejected() {
    for is_retired in [false, true] {
        let (mut world, [a, b, c, d]) = World::of(1);
        let call = knot(&mut world, &[a, b, c, b, a, d, c, d, a], None);
        world.run_until_quiet();

        part_all_but_neighbours(&mut world, is_retired);

        assert!(world.run_until(60_000, |world| world.outcome(call).is_some()));
        assert!(world.counters().get("Cycle") > 0);
    }
}

#[test]
fn a_loop_of_waits_that_a_timer_can_end_is_no_cycle() {
    let (mut world, vats) = World::of::<3>(1);

    let call = knot(&mut world, &vats, Some(600));
    world.run_for_ms(590_000);
    assert_eq!(world.outcome(call), None);
    world.run_until_settled();

    assert_eq!(world.outcome(call), FULFILLED);
}

#[test]
fn why_shows_a_path_from_a_root_to_the_object() {
    let (mut world, [a]) = World::of(1);
    let Reply::Vats(vats) = world.admin(a.kernel, Command::Vats) else { panic!("no list of vats") };
    world.crank(a, |vat| {
        let inner = vat.create(&[]);
        let outer = vat.create(&[inner]);
        vat.keep(outer);
    });

    let paths = (vats[0].root..vats[0].root + 20).filter_map(|object| {
        match world.try_admin(a.kernel, Command::Why { object }) {
            Ok(Reply::Path(path)) => Some(path.len()),
            _ => None,
        }
    });
    let mut lengths: Vec<usize> = paths.collect();
    lengths.sort_unstable();

    assert!(matches!(lengths[..], [root, outer, inner] if root < outer && outer < inner), "{lengths:?}");
}

/// A kernel with a small budget, an hour after it let go of a ring that outweighs that.
fn ring_past_the_budget() -> World {
    let (mut world, [a]) = World::with_setup(1, large(Limits { trace_nodes: 16, ..Limits::default() }));
    world.set_row_cache_bytes(a.kernel, 200_000);
    world.crank(a, |vat| {
        let first = vat.create(&[]);
        let last = (0..3000).fold(first, |before, _| vat.create(&[before]));
        vat.hold(first, &[last]);
    });
    world.run_for_ms(3_600_000);
    world
}

#[test]
fn a_trace_that_would_outgrow_the_budget_is_given_up_with_an_alarm_until_that_is_raised() {
    let mut world = ring_past_the_budget();
    assert!(world.alarms(0).iter().any(|alarm| alarm.contains("memory_bytes")));

    world.set_row_cache_bytes(0, 2 << 20);
    world.run_for_ms(600_000);

    assert!(world.rows(0).objects < 10);
}

#[test]
#[should_panic(expected = "the ring stays")]
fn known_issue_a_garbage_cycle_whose_trace_outgrows_the_budget_stays() {
    assert!(ring_past_the_budget().rows(0).objects < 10, "the ring stays");
}

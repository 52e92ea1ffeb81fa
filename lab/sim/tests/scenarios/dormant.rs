//! Promises that have travelled far inside others, and are relayed only once they are wanted.

use vatkeep_kernel::Request;
use vatkeep_sim::Ref;

use crate::*;

fn hand_along(world: &mut World, chain: &[Vat], promise: Id) {
    for pair in chain.windows(2) {
        let root = world.introduce(pair[1], pair[0]);
        give(world, pair[0], root, promise);
        world.run_until_quiet();
    }
}

fn wrap(world: &mut World, vat: Vat, outer: Id, inner: Id) {
    world.crank(vat, move |vat| {
        let (resolver, inner) = (vat.resolver(outer), vat.get(inner));
        vat.resolve(resolver, Some(Answer::Value(vec![inner])));
    });
    world.run_until_quiet();
}

/// A promise of the first vat, which only the last keeps, and has not looked at.
fn far_promise(world: &mut World, chain: &[Vat]) -> Id {
    let [outer, inner] = [(); 2].map(|()| open(world, chain[0], Some(DAY_S)));
    hand_along(world, chain, outer);
    wrap(world, chain[0], outer, inner);
    world.crank(chain[chain.len() - 1], move |vat| {
        let outer = vat.get(outer);
        let inner: Ref = vat.outcome(outer).unwrap().unwrap()[0];
        vat.keep(inner);
    });
    chain.iter().for_each(|vat| world.forget(*vat, outer));
    world.run_until_quiet();
    inner
}

fn await_it(world: &mut World, vat: Vat, promise: Id) -> Id {
    let wait = world.script(move |vat| Finish::with(vat.get(promise)));
    world.crank(vat, move |vat| {
        let call = vat.call(vat.root, "wait", &[], wait);
        vat.follow(call)
    })
}

#[test]
fn calls_to_a_dormant_promise_arrive_in_order_and_leave_nothing() {
    for (is_settled, restarted) in [true, false].into_iter().flat_map(|it| (0..7).map(move |nth| (it, nth))) {
        let (mut world, vats @ [first, .., last]) = World::of::<6>(1);
        let (promise, object) = (far_promise(&mut world, &vats), create(&mut world, first));
        assert_eq!(world.rows(last.kernel).open_promises, 0);
        if is_settled {
            fulfil(&mut world, first, promise, Some(object));
            world.forget(first, promise);
            world.run_for_ms(60_000);
        }
        world.assert_tables_agree();

        world.notify(last, promise, "1");
        vats.get(restarted).inspect(|vat| world.lose_power_and_recover(vat.kernel));
        world.notify(last, promise, "2");
        if !is_settled {
            fulfil(&mut world, first, promise, Some(object));
        }
        world.notify(last, promise, "3");
        world.run_until_settled();

        assert_eq!(world.deliveries(object), ["1", "2", "3"]);
        world.assert_all_is_collected();
    }
}

#[test]
fn a_dormant_promise_settles_for_a_vat_or_a_client_that_only_polls_it() {
    for is_client in [false, true] {
        let (mut world, vats @ [first, .., last]) = World::of::<4>(1);
        let promise = far_promise(&mut world, &vats);
        fulfil(&mut world, first, promise, None);
        let show = world.script(move |vat| Finish::Return(Answer::Value(vec![vat.get(promise)])));
        let (call, reply) = world.call(world.root(last), &[], show);
        let url = world.read_reply(last.kernel, call, reply, false).unwrap()[0];

        let polls = [(); 2].map(|()| {
            world.run_for_ms(1000);
            if is_client {
                let reply = world.ask(last.kernel, Request::Promise { promise: url.token, wait: false });
                return !matches!(reply, vatkeep_kernel::Reply::Pending);
            }
            world.crank(last, move |vat| {
                let promise = vat.get(promise);
                vat.has_settled(promise)
            })
        });

        assert_eq!(polls, [false, true]);
    }
}

#[test]
fn a_dormant_promise_settles_for_a_vat_that_fails_whenever_it_finds_it_pending() {
    for code in [Code::Threw, Code::Trapped] {
        let (mut world, vats @ [first, .., last]) = World::of::<4>(1);
        let promise = far_promise(&mut world, &vats);
        fulfil(&mut world, first, promise, None);

        let polls = [(); 2].map(|()| {
            let poll = world.script(move |vat| {
                let promise = vat.get(promise);
                if vat.has_settled(promise) { Finish::DONE } else { Finish::Fail(code) }
            });
            let call = world.crank(last, move |vat| {
                let call = vat.call(vat.root, "poll", &[], poll);
                vat.follow(call)
            });
            world.run_for_ms(1000);
            world.outcome(call)
        });

        assert_eq!(polls, [rejected(code, Effect::DidNotRun), FULFILLED]);
    }
}

#[test]
fn a_dormant_promise_whose_relay_has_lost_its_disk_is_in_doubt() {
    for is_known in [false, true] {
        let (mut world, vats @ [.., relay, last]) = World::of::<4>(1);
        let promise = far_promise(&mut world, &vats);
        world.cut(relay.kernel, last.kernel);
        world.wipe(relay.kernel);
        world.start(relay.kernel);
        if is_known {
            world.heal();
            world.run_for_ms(120_000);
        }

        let call = await_it(&mut world, last, promise);
        world.heal();
        world.run_for_ms(10_000);

        assert_eq!(world.outcome(call), rejected(STATE_LOST, Effect::InDoubt));
    }
}

/// An object holds a dormant promise that has been fulfilled with that object.
#[test]
fn a_garbage_cycle_through_a_parcel_is_collected() {
    let (mut world, vats @ [first, .., last]) = World::of::<5>(1);
    let promise = far_promise(&mut world, &vats);
    let object = world.crank(last, move |vat| {
        let promise = vat.get(promise);
        let object = vat.create(&[promise]);
        vat.keep(object)
    });
    hand_along(&mut world, &[last, first], object);
    fulfil(&mut world, first, promise, Some(object));
    world.run_until_settled();

    world.assert_all_is_collected();
    assert!(world.counters().get("cycle objects collected") > 0);
}

/// Its value comes round a ring, so the copy of itself that it holds is dormant, and leads round that ring again.
#[test]
fn a_result_that_holds_a_far_copy_of_itself_is_not_unrolled_for_ever() {
    let (mut world, vats @ [first, .., last]) = World::of::<4>(1);
    let (outer, root) = (open(&mut world, first, Some(DAY_S)), world.introduce(last, first));
    hand_along(&mut world, &vats, outer);
    let follow = world.script(move |vat| Finish::with(vat.get(outer)));
    let result = world.crank(first, move |vat| {
        let root = vat.get(root);
        let call = vat.call(root, "await", &[], follow);
        vat.keep(call)
    });
    world.run_until_quiet();

    world.cut(first.kernel, vats[1].kernel);
    world.crank(first, move |vat| {
        let (resolver, result) = (vat.resolver(outer), vat.get(result));
        vat.resolve(resolver, Some(Answer::Value(vec![result])));
    });
    // After a boot, a kernel does not know its own promise's name.
    world.lose_power_and_recover(first.kernel);
    world.heal();
    world.run_for_ms(3000);

    assert!(world.counters().get("entries received") < 500);
    world.assert_all_is_collected();
}

/// The cycle closes when the promise is opened, which makes no new wait. Those that rightly wait make the rounds slow.
#[test]
fn a_cycle_that_closes_as_a_dormant_promise_is_opened_after_a_cut_is_rejected_in_time() {
    let (mut world, vats @ [first, _, third, fourth, last]) = World::with_setup(1, large(Limits::default()));
    let promise = far_promise(&mut world, &vats);
    let wait = world.script(|vat| Finish::wait_for(&vat.args, Task::Nothing));
    for vat in [first, last] {
        let mut before = open(&mut world, vat, Some(DAY_S));
        for _ in 0..100 {
            before = world.crank(vat, move |vat| {
                let before = vat.get(before);
                let end = (0..500).fold(before, |before, _| vat.call(vat.root, "wait", &[before], wait));
                vat.keep(end)
            });
        }
    }
    let root = world.introduce(last, first);
    for (home, holder) in vats[1..4].iter().flat_map(|home| [(*home, first), (*home, last)]) {
        let root = world.introduce(home, holder);
        assert_eq!(ping(&mut world, holder, root), FULFILLED);
    }
    assert_eq!(ping(&mut world, first, root), FULFILLED);
    world.run_for_ms(30_000);

    world.cut(third.kernel, fourth.kernel);
    let await_own = world.script(move |vat| Finish::wait_for(&[vat.get(promise)], Task::Nothing));
    let call = world.crank(first, move |vat| {
        let (root, resolver) = (vat.get(root), vat.resolver(promise));
        let call = vat.call(root, "wait", &[], await_own);
        vat.resolve(resolver, Some(Answer::Just(call)));
        vat.follow(call)
    });
    world.run_for_ms(12_000);
    world.heal();
    world.run_for_ms(30_000);

    assert!(world.outcome(call).is_some() && world.counters().get("promise cycles") > 0);
}

#[test]
#[should_panic(expected = "it is still open")]
fn known_issue_a_dormant_promise_takes_a_round_trip_for_each_time_that_it_was_handed_back() {
    let (mut world, vats @ [first, _, third, last]) = World::with_setup(1, large(Limits::default()));
    let promise = far_promise(&mut world, &vats);
    fulfil(&mut world, first, promise, None);
    let ways = [(third, world.introduce(last, third)), (last, world.introduce(third, last))];
    let show = world.script(move |vat| Finish::Return(Answer::Value(vec![vat.get(promise)])));
    let keep = world.script(|vat| {
        let shown = vat.outcome(vat.args[0]).unwrap().unwrap()[0];
        vat.keep(shown);
        Finish::DONE
    });
    for (taker, giver) in ways.repeat(100) {
        let fetch = world.script(move |vat| {
            let giver = vat.get(giver);
            Finish::wait_for(&[vat.call(giver, "show", &[], show)], keep)
        });
        let (id, reply) = world.call(world.root(taker), &[], fetch);
        world.read_reply(taker.kernel, id, reply, false);
    }
    world.setup.latency_us = 200_000;

    let call = await_it(&mut world, last, promise);
    world.run_for_ms(60_000);

    assert!(world.outcome(call).is_some(), "it is still open");
}

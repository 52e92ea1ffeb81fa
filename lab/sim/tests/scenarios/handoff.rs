//! One identity for an object, by whatever route it comes.

use crate::*;

/// B holds an object of A, and knows C.
fn triangle(seed: u64) -> (World, [Vat; 3], Id, Id) {
    let (mut world, [a, b, c]) = World::of(seed);
    let (object, c_root) = (world.share_object(a, b), world.introduce(c, b));
    (world, [a, b, c], object, c_root)
}

#[test]
fn a_reference_from_a_third_kernel_equals_the_one_from_its_home_and_is_the_same_map_key() {
    let (mut world, [a, b, c]) = World::of(1);
    let object = create(&mut world, a);
    for holder in [b, c] {
        let root = world.introduce(holder, a);
        give(&mut world, a, root, object);
    }
    let c_root = world.introduce(c, b);
    world.run_until_settled();
    world.crank(c, move |vat| {
        let key = vat.get(object);
        vat.set_keyed(vat.root, key, Some(&[]));
        vat.forget(object);
    });

    world.lose_power_and_recover(c.kernel);
    give(&mut world, b, c_root, object);
    world.run_until_settled();

    assert!(world.crank(c, move |vat| {
        let key = vat.get(object);
        vat.keyed(vat.root, key).is_some()
    }));
    assert_eq!(world.peer(c.kernel, a.kernel).map(|peer| peer.imports), Some(1));
}

#[test]
fn a_handed_off_reference_works_at_once_and_after_its_giver_has_died() {
    let (mut world, [_, b, c], object, c_root) = triangle(1);
    let use_it = world.script(|vat| {
        vat.notify(vat.args[0], "at once", &[], Task::Nothing);
        vat.keep(vat.args[0]);
        Finish::DONE
    });

    world.send(b, c_root, "take", &[object], use_it);
    assert!(world.run_until(1000, |world| world.deliveries(c_root).contains(&"take")));
    world.lose_power(b.kernel);

    assert_eq!(ping(&mut world, c, object), FULFILLED);
    assert_eq!(world.deliveries(object), ["at once", "ping"]);
}

#[test]
fn a_reference_sent_home_is_the_homes_own_object() {
    let (mut world, [a, b, c], object, c_root) = triangle(1);
    let a_root = world.introduce(a, c);

    give(&mut world, b, c_root, object);
    world.run_until_quiet();
    give(&mut world, c, a_root, object);
    world.run_until_settled();

    assert!(world.crank(a, move |vat| {
        let object = vat.get(object);
        vat.owns(object)
    }));
    world.assert_all_is_collected();
}

#[test]
fn a_handoff_holds_when_the_giver_drops_it_and_any_of_the_three_fails_at_any_step() {
    let faults: [fn(&mut World, usize); 3] = [World::lose_power, World::kill, World::isolate];
    for (victim, fault) in (0..3).flat_map(|victim| faults.map(|fault| (victim, fault))) {
        for step in 0..150 {
            let (mut world, [_, b, c], object, c_root) = triangle(step);
            let keep = world.keeping();
            world.crank(b, move |vat| {
                let (taker, given) = (vat.get(c_root), vat.get(object));
                vat.notify(taker, "take", &[given], keep);
                vat.forget(object);
            });

            let mut events = 0..step;
            world.run_until(1000, |_| events.next().is_none());
            fault(&mut world, victim);
            world.run_for_ms(3000);
            world.heal();
            world.start(victim);
            world.run_until_settled();

            assert_eq!(ping(&mut world, c, object), FULFILLED, "k{victim} failed at step {step}");
            world.assert_all_is_collected();
        }
    }
}

#[test]
fn a_reference_passed_along_ten_kernels_while_its_home_is_away_ends_up_direct() {
    let (mut world, vats) = World::of::<11>(1);
    let (home, last) = (vats[0], vats[10]);
    let object = world.share_object(home, vats[1]);
    let mut pass_on = world.keeping();
    for pair in vats[1..].windows(2).rev() {
        let (next, then) = (world.introduce(pair[1], pair[0]), pass_on);
        pass_on = world.script(move |vat| {
            let next = vat.get(next);
            vat.notify(next, "take", &vat.args.clone(), then);
            Finish::DONE
        });
    }

    world.isolate(home.kernel);
    world.crank(vats[1], move |vat| {
        let given = vat.get(object);
        vat.notify(vat.root, "take", &[given], pass_on);
        vat.forget(object);
    });
    world.run_for_ms(10_000);
    (1..10).for_each(|kernel| world.join(home.kernel, kernel));
    world.run_for_ms(10_000);
    world.heal();
    world.run_until_settled();
    world.assert_tables_agree();
    assert_eq!(world.rows(home.kernel).exports, 2);
    (1..10).for_each(|kernel| world.lose_power(kernel));

    assert_eq!(ping(&mut world, last, object), FULFILLED);
}

#[test]
fn a_claim_that_crosses_the_same_kernels_drop_keeps_the_object() {
    let (mut world, [a, b, c], object, c_root) = triangle(1);
    give(&mut world, b, c_root, object);
    world.run_until_settled();

    world.cut(a.kernel, c.kernel);
    world.forget(c, object);
    world.run_for_ms(5000);
    give(&mut world, b, c_root, object);
    world.forget(b, object);
    world.run_for_ms(5000);
    world.heal();
    world.run_until_settled();

    assert!(world.counters().get("claims crossing drops") > 0);
    assert_eq!(ping(&mut world, c, object), FULFILLED);
    world.assert_all_is_collected();
}

#[test]
fn a_reference_whose_home_has_ended_is_still_one_reference_by_every_route() {
    for has_it_already in [false, true] {
        let (mut world, [a, b, c], object, c_root) = triangle(1);
        if has_it_already {
            give(&mut world, b, c_root, object);
            world.run_until_settled();
        }
        world.wipe(a.kernel);
        world.start(a.kernel);
        retire_rogue(&mut world);
        assert!(matches!(ping(&mut world, b, object), Some(Err((STATE_LOST, _)))));

        give(&mut world, b, c_root, object);
        world.run_until_settled();
        let compare = world.script(move |vat| {
            let is_equal = vat.get(object).is(vat.args[0]) && vat.args[0].is(vat.args[1]);
            if is_equal { Finish::DONE } else { Finish::Fail(Code::Threw) }
        });
        let call = world.send(b, c_root, "compare", &[object, object], compare);
        world.run_until_settled();

        assert_eq!(world.outcome(call), FULFILLED);
        assert!(matches!(ping(&mut world, c, object), Some(Err((STATE_LOST, _)))));
        world.assert_all_is_collected();
    }
}

#[test]
fn calls_on_a_promise_keep_their_order_wherever_it_resolves_to() {
    for home in 0..3 {
        let (mut world, vats @ [a, b, _]) =
            World::with_setup(1, Setup { latency_us: 10_000, ..Setup::default() });
        let object = world.share_object(vats[home], b);
        let (result, promise) = await_open_promise(&mut world, a, b, None);

        (0..30).for_each(|_| _ = world.notify(a, result, "next"));
        fulfil(&mut world, b, promise, Some(object));
        (0..100).for_each(|_| _ = world.notify(a, result, "next"));
        world.run_until_settled();

        assert_eq!(world.deliveries(object), ["next"; 130]);
        world.assert_all_is_collected();
    }
}

#[test]
fn revoking_an_object_revoking_a_url_and_terminating_a_vat_give_distinct_errors() {
    use vatkeep_kernel::{Refusal, Reply, Request};
    let (mut world, [a, b]) = World::of(1);
    let (revoked, orphaned) = (world.share_object(b, a), world.share_object(b, a));
    let make = world.script(|vat| Finish::with(vat.create(&[])));
    let (call, reply) = world.call(world.root(a), &[], make);
    let url = world.read_reply(a.kernel, call, reply, false).expect("it was fulfilled")[0];
    let revoke = world.script(|vat| {
        vat.revoke(vat.this);
        Finish::DONE
    });

    world.send(a, revoked, "revoke", &[], revoke);
    assert_eq!(ping(&mut world, a, revoked), rejected(Code::Revoked, Effect::DidNotRun));
    world.order_termination(b);
    assert_eq!(ping(&mut world, a, orphaned), rejected(Code::VatTerminated, Effect::DidNotRun));
    world.ask(a.kernel, Request::Revoke(url.token));
    assert!(matches!(world.call(url, &[], Task::Nothing).1, Reply::Refused(Refusal::UrlRevoked)));
}

#[test]
fn an_object_has_one_identity_at_a_kernel_that_adds_its_home_between_two_arrivals() {
    for is_from_home in [false, true] {
        let (mut world, [a, b, c]) = World::of(1);
        let (object, c_root) = (world.share_object(a, b), world.introduce(c, b));
        world.leave_off_roster(c.kernel, Some(a.kernel));
        give(&mut world, b, c_root, object);
        world.run_for_ms(1000);

        world.leave_off_roster(c.kernel, None);
        let (giver, c_root) = if is_from_home { (a, world.introduce(c, a)) } else { (b, c_root) };
        let compare = world.script(move |vat| {
            assert!(vat.get(object).is(vat.args[0]), "it has a second identity");
            Finish::DONE
        });
        if is_from_home {
            let (a_root, keep) = (world.introduce(a, b), world.keeping());
            world.send(b, a_root, "take", &[object], keep);
            world.run_for_ms(1000);
        }
        let call = world.send(giver, c_root, "compare", &[object], compare);
        world.run_for_ms(1000);

        assert_eq!((world.outcome(call), ping(&mut world, c, object)), (FULFILLED, FULFILLED));
    }
}

#[test]
fn a_second_giver_holds_an_object_until_its_home_has_answered_the_taker() {
    let (mut world, [home, lost, giver, taker]) = World::of(1);
    let object = world.share_object(home, lost);
    let giver_root = world.introduce(giver, lost);
    give(&mut world, lost, giver_root, object);
    world.run_until_settled();
    world.run_for_ms(1000);

    let roots = [lost, giver].map(|vat| (vat, world.introduce(taker, vat)));
    world.cut(taker.kernel, home.kernel);
    for (vat, root) in roots {
        give(&mut world, vat, root, object);
        world.forget(vat, object);
        world.run_for_ms(1000);
    }
    world.wipe(lost.kernel);
    world.start(lost.kernel);
    retire_rogue(&mut world);
    world.run_for_ms(120_000);
    world.heal();

    assert_eq!(ping(&mut world, taker, object), FULFILLED);
}

#[test]
fn repeated_handoffs_do_not_fill_the_outbox_to_a_home_that_is_away() {
    let (mut world, [home, giver, taker]) = with_limits(|limits| limits.peer_outbox_entries = 20);
    let [held, new] = [(); 2].map(|()| world.share_object(home, giver));
    let root = world.introduce(taker, giver);
    give(&mut world, giver, root, held);
    world.run_until_settled();

    world.cut(taker.kernel, home.kernel);
    for object in [new, held].repeat(30) {
        give(&mut world, giver, root, object);
        world.run_for_ms(100);
    }
    let call = world.send(taker, new, "ping", &[], Task::Nothing);
    world.heal();

    world.run_until_settled();
    assert_eq!(world.outcome(call), FULFILLED);
    world.assert_all_is_collected();
}

/// The giver has its object from the home, or from a holder and has not yet claimed it.
#[test]
fn a_reference_outlives_its_only_givers_disk_and_is_collected_afterwards() {
    for (is_claimed, restarts) in [(true, false), (true, true), (false, false), (false, true)] {
        let (mut world, [home, holder, giver, taker]) = World::of(1);
        let object = world.share_object(home, holder);
        let (giver_root, taker_root) = (world.introduce(giver, holder), world.introduce(taker, giver));
        if !is_claimed {
            world.cut(giver.kernel, home.kernel);
        }
        world.cut(taker.kernel, home.kernel);
        for (vat, root) in [(holder, giver_root), (giver, taker_root)] {
            give(&mut world, vat, root, object);
            world.forget(vat, object);
            world.run_for_ms(1000);
        }

        world.wipe(giver.kernel);
        world.start(giver.kernel);
        retire_rogue(&mut world);
        world.join(giver.kernel, home.kernel);
        world.run_for_ms(60_000);
        for vat in [taker, holder, home].into_iter().filter(|_| restarts) {
            world.lose_power_and_recover(vat.kernel);
            world.run_for_ms(60_000);
        }
        world.heal();

        assert_eq!(ping(&mut world, taker, object), FULFILLED);
        world.assert_all_is_collected();
    }
}

/// The gift is stuck in the network, on a link or behind the greeting that would make one, until the home has had time to let go.
#[test]
fn a_lost_givers_delayed_message_brings_no_reference_that_its_home_has_let_go() {
    let mut gifts = 0;
    for cut_after_ms in (0..40).map(|step| Some(step * 10)).chain([None]) {
        let mut setup = Setup { latency_us: 20_000, ..Setup::default() };
        (setup.engine.links.silence_ms, setup.engine.links.handshake_ms) = (60_000, 60_000);
        let (mut world, [home, taker, giver]) = World::with_setup(1, setup);
        let (object, root) = (world.share_object(home, giver), world.introduce(taker, giver));
        retire_rogue(&mut world);
        world.run_until_settled();
        world.cut_one_way(giver.kernel, taker.kernel);
        give(&mut world, giver, root, object);
        if let Some(ms) = cut_after_ms {
            world.reset(giver.kernel, taker.kernel);
            world.heal();
            world.run_for_ms(ms);
            world.cut_one_way(giver.kernel, taker.kernel);
        }
        world.run_for_ms(1000);
        world.wipe(giver.kernel);
        world.start(giver.kernel);
        retire_rogue(&mut world);
        // The home finds out as it next sends something.
        let giver = world.deploy(giver.kernel);
        world.introduce(home, giver);
        world.run_for_ms(10_000);
        world.heal();
        world.run_for_ms(1000);

        if world.deliveries(root).contains(&"take") {
            gifts += 1;
            assert_eq!(ping(&mut world, taker, object), FULFILLED, "cut after {cut_after_ms:?} ms");
        }
    }
    assert!(gifts > 1);
}

#[test]
fn a_reference_that_is_on_its_way_outlives_its_givers_retiring_its_home() {
    let (mut world, [home, giver, taker]) = World::of(1);
    let (object, root) = (world.share_object(home, giver), world.introduce(taker, giver));
    retire_rogue(&mut world);
    world.cut(giver.kernel, taker.kernel);
    give(&mut world, giver, root, object);
    world.run_for_ms(2000);

    world.order_retirement(giver.kernel, home.kernel);
    world.run_for_ms(60_000);
    world.heal();
    world.run_for_ms(10_000);

    assert_eq!(ping(&mut world, taker, object), FULFILLED);
}

#[test]
fn a_reference_outlives_a_retirement_between_its_home_and_a_kernel_that_had_handed_it_on_unclaimed() {
    for (is_told, is_on_its_way) in [(true, false), (true, true), (false, false), (false, true)] {
        let (mut world, [home, giver, middle, taker]) = World::of(1);
        let object = world.share_object(home, giver);
        let (middle_root, taker_root) = (world.introduce(middle, giver), world.introduce(taker, middle));
        retire_rogue(&mut world);
        world.cut(middle.kernel, home.kernel);
        world.cut(taker.kernel, if is_on_its_way { middle.kernel } else { home.kernel });
        for (vat, root) in [(giver, middle_root), (middle, taker_root)] {
            give(&mut world, vat, root, object);
            world.run_for_ms(1000);
            world.forget(vat, object);
        }

        let (first, second) = if is_told { (home, middle) } else { (middle, home) };
        world.order_retirement(first.kernel, second.kernel);
        world.run_for_ms(1000);
        world.join(middle.kernel, home.kernel);
        world.run_for_ms(30_000);
        world.lose_power_and_recover(middle.kernel);
        world.run_for_ms(30_000);
        world.heal();
        world.run_for_ms(30_000);

        assert_eq!(ping(&mut world, taker, object), FULFILLED);
        world.order_retirement(second.kernel, first.kernel);
        world.run_until_settled();
        assert_eq!([giver, middle].map(|vat| world.rows(vat.kernel).in_flight), [0, 0]);
    }
}

#[test]
fn a_reference_that_is_on_its_way_outlives_its_homes_retiring_its_only_giver() {
    for (is_told, restarted) in [true, false].into_iter().flat_map(|told| (0..4).map(move |nth| (told, nth)))
    {
        let (mut world, vats @ [home, giver, taker]) = World::of(1);
        let (object, root) = (world.share_object(home, giver), world.introduce(taker, giver));
        retire_rogue(&mut world);
        if is_told {
            world.cut(giver.kernel, taker.kernel);
            give(&mut world, giver, root, object);
        } else {
            world.cut(giver.kernel, home.kernel);
        }
        world.run_for_ms(2000);

        world.order_retirement(home.kernel, giver.kernel);
        world.run_for_ms(60_000);
        vats.get(restarted).inspect(|vat| world.lose_power_and_recover(vat.kernel));
        world.run_for_ms(60_000);
        if !is_told {
            give(&mut world, giver, root, object);
        }
        world.heal();
        world.run_for_ms(60_000);

        assert_eq!(ping(&mut world, taker, object), FULFILLED, "it was collected");
        assert_eq!(world.rows(home.kernel).in_flight, 0, "what the giver held is still kept");
    }
}

/// The home has never met the kernel that it retires, and holds nothing for it.
#[test]
fn a_reference_outlives_its_givers_disk_and_its_homes_retiring_the_kernel_that_hands_it_on() {
    let (mut world, [home, lost, middle, taker]) = World::of(1);
    let object = world.share_object(home, lost);
    let (middle_root, taker_root) = (world.introduce(middle, lost), world.introduce(taker, middle));
    retire_rogue(&mut world);
    [home, taker].iter().for_each(|vat| world.cut(middle.kernel, vat.kernel));
    for (vat, root) in [(lost, middle_root), (middle, taker_root)] {
        give(&mut world, vat, root, object);
        world.run_for_ms(1000);
    }

    world.order_retirement(home.kernel, middle.kernel);
    world.wipe(lost.kernel);
    world.start(lost.kernel);
    retire_rogue(&mut world);
    world.run_for_ms(180_000);
    world.heal();
    world.run_for_ms(60_000);

    assert_eq!(ping(&mut world, taker, object), FULFILLED, "it was collected");
    assert_eq!(world.rows(home.kernel).in_flight, 0);
}

#[test]
fn a_reference_outlives_its_givers_retiring_a_taker_that_has_yet_to_reach_its_home() {
    let (mut world, [home, giver, taker], object, root) = triangle(1);
    retire_rogue(&mut world);
    world.cut(taker.kernel, home.kernel);
    give(&mut world, giver, root, object);
    world.forget(giver, object);
    world.run_for_ms(1000);

    world.order_retirement(giver.kernel, taker.kernel);
    world.run_for_ms(60_000);
    world.heal();
    world.run_for_ms(60_000);

    assert_eq!(ping(&mut world, taker, object), FULFILLED, "it was collected");
    assert_eq!(world.rows(giver.kernel).in_flight, 0);
}

#[test]
fn what_a_dead_member_held_is_let_go_once_the_last_kernel_retires_it_and_that_one_says_so() {
    let (mut world, [home, dead, other]) = World::of(1);
    world.share_object(home, dead);
    retire_rogue(&mut world);
    world.lose_power(dead.kernel);
    world.order_retirement(home.kernel, dead.kernel);
    world.run_for_ms(60_000);
    let jobs = world.status(other.kernel).unwrap().jobs;
    assert!(jobs.iter().any(|job| job.what.contains("retire it here too")), "{jobs:?}");

    world.order_retirement(other.kernel, dead.kernel);

    assert!(world.run_until(10_000, |world| world.rows(home.kernel).in_flight == 0));
}

/// The asker canvasses for what the giver held, and the taker's answer waits for a claim that cannot reach its home.
fn hold_up_an_answer(world: &mut World, [home, giver, taker, asker]: [Vat; 4]) {
    let (object, root) = (world.share_object(home, giver), world.introduce(taker, giver));
    world.share_object(asker, giver);
    retire_rogue(world);
    world.cut(taker.kernel, home.kernel);
    give(world, giver, root, object);
    world.run_for_ms(1000);
    world.wipe(giver.kernel);
    world.start(giver.kernel);
    retire_rogue(world);
    world.run_for_ms(120_000);
}

#[test]
fn an_answer_to_a_canvass_does_not_wait_for_a_claim_whose_home_has_ended() {
    let (mut world, [home, giver, taker, asker, far]) = World::of(1);
    world.cut(taker.kernel, far.kernel);
    hold_up_an_answer(&mut world, [home, giver, taker, asker]);

    world.order_retirement(taker.kernel, home.kernel);

    assert!(world.run_until(60_000, |world| world.rows(asker.kernel).in_flight == 0));
}

/// Only the first giver's pin for the lost one holds the object.
#[test]
fn a_reference_outlives_a_givers_disk_and_the_next_givers_retiring_its_home() {
    for is_retired_first in [false, true] {
        let (mut world, [home, first, lost, middle, taker]) = World::of(1);
        let object = world.share_object(home, first);
        let chain = [(first, lost), (lost, middle), (middle, taker)];
        let chain = chain.map(|(giver, next)| (giver, world.introduce(next, giver)));
        retire_rogue(&mut world);
        world.run_until_quiet();
        for (a, b) in [(lost, home), (middle, home), (middle, taker)] {
            world.cut(a.kernel, b.kernel);
        }
        for (vat, root) in chain {
            give(&mut world, vat, root, object);
            world.run_for_ms(1000);
            world.forget(vat, object);
        }

        for is_retirement in [is_retired_first, !is_retired_first] {
            if is_retirement {
                world.order_retirement(middle.kernel, home.kernel);
            } else {
                world.wipe(lost.kernel);
                world.start(lost.kernel);
                retire_rogue(&mut world);
            }
            world.run_for_ms(120_000);
        }
        world.heal();
        world.run_for_ms(60_000);

        assert_eq!(ping(&mut world, taker, object), FULFILLED, "retired first: {is_retired_first}");
        assert_eq!(world.rows(first.kernel).in_flight, 0);
    }
}

/// The second hands the object on only once it has answered a round, and the taker has answered the next.
#[test]
fn a_reference_outlives_a_givers_disk_and_two_more_givers_retiring_its_home() {
    let (mut world, [home, first, lost, one, two, taker]) = World::of(1);
    let object = world.share_object(home, first);
    let chain = [(first, lost), (lost, one), (one, two), (two, taker)];
    let [chain @ .., (_, taker_root)] = chain.map(|(giver, next)| (giver, world.introduce(next, giver)));
    retire_rogue(&mut world);
    world.run_until_quiet();
    for (a, b) in [(lost, home), (one, home), (two, home), (taker, home), (one, two), (two, taker)] {
        world.cut(a.kernel, b.kernel);
    }
    for (vat, root) in chain {
        give(&mut world, vat, root, object);
        world.run_for_ms(1000);
        world.forget(vat, object);
    }
    world.order_retirement(one.kernel, home.kernel);
    world.wipe(lost.kernel);
    world.start(lost.kernel);
    retire_rogue(&mut world);
    world.run_for_ms(120_000);

    world.cut(first.kernel, two.kernel);
    world.join(one.kernel, two.kernel);
    world.run_for_ms(30_000);
    give(&mut world, two, taker_root, object);
    world.order_retirement(two.kernel, home.kernel);
    [first, taker].iter().for_each(|vat| world.join(vat.kernel, two.kernel));
    world.run_for_ms(60_000);
    world.heal();
    world.run_for_ms(60_000);

    assert_eq!(ping(&mut world, taker, object), FULFILLED);
    assert_eq!(world.rows(first.kernel).in_flight, 0);
}

/// The question would be forgotten with the link, and one that takes longer than `idle_ms` would never be answered.
#[test]
fn a_member_that_owes_a_canvass_its_answer_keeps_the_link() {
    let mut setup = Setup::default();
    setup.engine.links.idle_ms = 300;
    let (mut world, [home, giver, taker, asker]) = World::with_setup(1, setup);
    hold_up_an_answer(&mut world, [home, giver, taker, asker]);
    let sent = |world: &mut World| world.peer(asker.kernel, taker.kernel).unwrap().sent;
    let before = sent(&mut world);

    world.run_for_ms(20_000);

    assert!(world.rows(asker.kernel).in_flight > 0, "the taker's claim did not hold up its answer");
    assert_eq!(sent(&mut world), before, "it had to ask again");
    world.heal();
    assert!(world.run_until(60_000, |world| world.rows(asker.kernel).in_flight == 0));
}

#[test]
fn a_reference_outlives_the_disks_of_two_givers_in_a_row() {
    let (mut world, [home, first, second, taker]) = World::of(1);
    let object = world.share_object(home, first);
    let (second_root, taker_root) = (world.introduce(second, first), world.introduce(taker, second));
    retire_rogue(&mut world);
    let lose = |world: &mut World, giver: Vat, root| {
        give(world, giver, root, object);
        world.run_for_ms(1000);
        world.wipe(giver.kernel);
        world.start(giver.kernel);
        retire_rogue(world);
        world.join(giver.kernel, home.kernel);
        world.run_for_ms(120_000);
    };

    world.cut(second.kernel, home.kernel);
    lose(&mut world, first, second_root);
    world.cut(taker.kernel, home.kernel);
    lose(&mut world, second, taker_root);
    world.heal();

    assert_eq!(ping(&mut world, taker, object), FULFILLED);
    world.run_until_settled();
}

#[test]
fn a_reference_outlives_its_givers_disk_while_its_taker_is_off_the_homes_roster() {
    let (mut world, [home, giver, taker]) = World::of(1);
    let (object, root) = (world.share_object(home, giver), world.introduce(taker, giver));
    retire_rogue(&mut world);
    world.cut(taker.kernel, home.kernel);
    give(&mut world, giver, root, object);
    world.run_for_ms(1000);
    world.wipe(giver.kernel);
    world.start(giver.kernel);
    retire_rogue(&mut world);
    assert!(world.run_until(120_000, |world| world.rows(home.kernel).in_flight > 0));
    world.run_for_ms(1000);

    for absent in [Some(taker.kernel), None] {
        world.leave_off_roster(home.kernel, absent);
        world.run_for_ms(10_000);
    }
    world.heal();

    assert_eq!(ping(&mut world, taker, object), FULFILLED);
    world.assert_all_is_collected();
}

/// The member has no table with the home, so nothing else would make either dial the other.
#[test]
fn a_lost_peers_holds_end_though_a_member_loses_power_before_it_answers() {
    let (mut world, [home, lost, member, holder, far]) = World::of(1);
    world.share_object(home, lost);
    let (object, root) = (world.share_object(far, holder), world.introduce(member, holder));
    retire_rogue(&mut world);
    world.cut(member.kernel, far.kernel);
    give(&mut world, holder, root, object);
    world.run_for_ms(1000);
    world.wipe(lost.kernel);
    world.start(lost.kernel);
    retire_rogue(&mut world);
    assert!(world.run_until(120_000, |world| world.rows(home.kernel).in_flight > 0));
    world.run_for_ms(2000);
    assert!(world.rows(home.kernel).in_flight > 0);

    world.cut(member.kernel, home.kernel);
    world.lose_power_and_recover(member.kernel);
    world.heal();
    assert!(world.run_until(30_000, |world| world.rows(home.kernel).in_flight == 0));
}

/// Returns what becomes of the taker's call.
fn lose_a_giver_before_the_home_adds_the_taker<const KERNELS: usize>(
    is_retired: bool,
) -> Option<Result<(), (Code, Effect)>> {
    let (mut world, vats): (_, [_; KERNELS]) = World::of(1);
    let (home, giver, taker) = (vats[0], vats[1], vats[2]);
    let (object, root) = (world.share_object(home, giver), world.introduce(taker, giver));
    // It never answers, which would keep the object anyway.
    (0..KERNELS).for_each(|kernel| world.order_retirement(kernel, world.rogue()));
    world.leave_off_roster(home.kernel, Some(taker.kernel));
    if !is_retired {
        world.cut(home.kernel, giver.kernel);
    }
    give(&mut world, giver, root, object);
    world.run_for_ms(1000);
    world.wipe(giver.kernel);
    if is_retired {
        for kernel in (0..KERNELS).filter(|kernel| *kernel != giver.kernel) {
            world.order_retirement(kernel, giver.kernel);
        }
    } else {
        world.order_new_incarnation(giver.kernel);
        world.start(giver.kernel);
        world.run_for_ms(1000);
        world.order_retirement(giver.kernel, world.rogue());
        world.heal();
    }
    world.run_for_ms(30_000);
    world.kill(home.kernel);
    world.start(home.kernel);
    world.run_for_ms(30_000);

    world.leave_off_roster(home.kernel, None);
    world.run_for_ms(60_000);

    let outcome = ping(&mut world, taker, object);
    for kernel in (0..KERNELS).filter(|kernel| !is_retired || *kernel != giver.kernel) {
        let jobs = world.status(kernel).expect("it runs").jobs;
        assert!(jobs.is_empty(), "{jobs:?}");
    }
    outcome
}

#[test]
fn what_a_lost_hub_held_is_collected_though_its_spokes_do_not_list_each_other() {
    let (mut world, [home, hub, other]) = World::of(1);
    retire_rogue(&mut world);
    world.leave_off_roster(home.kernel, Some(other.kernel));
    world.leave_off_roster(other.kernel, Some(home.kernel));
    world.share_object(home, hub);
    world.run_for_ms(1000);
    let objects = world.rows(home.kernel).objects;

    world.kill(hub.kernel);
    world.order_new_incarnation(hub.kernel);
    world.start(hub.kernel);
    world.run_for_ms(60_000);

    let jobs = world.status(home.kernel).expect("it runs").jobs;
    assert!(jobs.is_empty(), "{jobs:?}");
    assert!(world.rows(home.kernel).objects < objects);
}

#[test]
fn an_object_outlives_its_giver_until_its_home_has_added_the_taker() {
    assert_eq!(lose_a_giver_before_the_home_adds_the_taker::<3>(false), FULFILLED);
    assert_eq!(lose_a_giver_before_the_home_adds_the_taker::<4>(true), FULFILLED);
}

#[test]
fn a_reference_that_dies_with_its_retired_giver_says_so() {
    let outcome = lose_a_giver_before_the_home_adds_the_taker::<3>(true);

    assert_eq!(outcome, rejected(Code::PeerRetired, Effect::DidNotRun));
}

#[test]
#[should_panic = "the holds stay"]
fn known_issue_a_lost_givers_holds_stay_while_a_kernel_lists_a_home_that_never_adds_it() {
    let (mut world, [home, giver, stranger]) = World::of(1);
    retire_rogue(&mut world);
    world.leave_off_roster(home.kernel, Some(stranger.kernel));
    world.share_object(home, giver);

    world.kill(giver.kernel);
    world.order_new_incarnation(giver.kernel);
    world.start(giver.kernel);
    world.run_for_ms(300_000);

    assert_eq!(world.rows(home.kernel).in_flight, 0, "the holds stay");
}

#[test]
#[should_panic = "the reference died"]
fn known_issue_a_reference_dies_if_its_home_retires_the_only_member_that_lists_its_taker() {
    assert_eq!(lose_a_giver_before_the_home_adds_the_taker::<3>(true), FULFILLED, "the reference died");
}

#[test]
fn members_are_not_asked_about_a_lost_peer_while_the_sweep_of_another_would_have_them_asked_again() {
    let (mut world, [home, large, small, _]) = World::of(1);
    world.share_object(home, small);
    let (root, keep) = (world.introduce(large, home), world.keeping());
    for _ in 0..20 {
        world.crank(home, move |vat| {
            let (root, objects) = (vat.get(root), Vec::from_iter((0..200).map(|_| vat.create(&[]))));
            vat.call(root, "keep", &objects, keep);
        });
    }
    world.run_until_quiet();
    retire_rogue(&mut world);
    let has_job = |world: &mut World, text: &str| {
        world.status(home.kernel).is_some_and(|status| status.jobs.iter().any(|job| job.what.contains(text)))
    };

    for lost in [small, large] {
        world.order_retirement(home.kernel, lost.kernel);
    }

    assert!(world.run_until(60_000, |world| has_job(world, "keeping what a lost peer held")));
    assert!(!has_job(&mut world, "clearing incarnation"));
    assert!(world.run_until(60_000, |world| !has_job(world, "keeping what a lost peer held")));
}

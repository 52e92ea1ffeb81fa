//! Faults that other capability kernels have had. A frame that skips a number is in `nonsense`, and the two about
//! cycles are in `cycles`.

use vatkeep_abi::{Code, Effect};
use vatkeep_kernel::admin::Command;
use vatkeep_sim::{Answer, Finish, Setup, Task, World};

use crate::*;

#[test]
fn a_resolution_and_a_drop_made_during_a_day_long_cut_both_arrive() {
    let (mut world, [a, b]) = World::of(1);
    let object = world.share_object(a, b);
    let (call, promise) = await_open_promise(&mut world, a, b, Some(3 * DAY_S));
    let exports = world.rows(a.kernel).exports;

    world.cut(a.kernel, b.kernel);
    fulfil(&mut world, b, promise, None);
    world.forget(b, object);
    world.run_for_ms(DAY_S * 1000);
    assert!(world.counters().get("give-ups") > 0);
    assert_eq!(world.outcome(call), None);
    world.heal();
    world.run_until_settled();
    world.assert_tables_agree();

    assert_eq!(world.outcome(call), FULFILLED);
    assert_eq!(world.rows(a.kernel).exports, exports - 1);
}

#[test]
fn a_full_outbox_still_takes_a_resolution_and_a_drop() {
    let (mut world, [a, b]) = with_limits(|limits| limits.peer_outbox_entries = 8);
    let (kept, dropped) = (world.share_object(a, b), world.share_object(a, b));
    let (call, promise) = await_open_promise(&mut world, a, b, Some(DAY_S));
    let exports = world.rows(a.kernel).exports;

    world.cut(a.kernel, b.kernel);
    let sends: Vec<Id> = (0..12).map(|_| world.notify(b, kept, "fill")).collect();
    assert_eq!(world.outcome(sends[11]), rejected(Code::OutboxFull, Effect::DidNotRun));
    assert!(fulfil(&mut world, b, promise, None));
    world.forget(b, dropped);
    world.run_for_ms(5000);
    world.heal();
    world.run_until_settled();
    world.assert_tables_agree();

    assert_eq!(world.outcome(call), FULFILLED);
    assert_eq!(world.rows(a.kernel).exports, exports - 1);
}

#[test]
fn a_frame_a_handshake_and_a_command_outlive_the_cranks_that_abort_around_them() {
    let (mut world, [a, b]) = World::with_setup(1, Setup { budget_us: 1_000_000, ..Setup::default() });
    let object = world.share_object(a, b);
    let throw = world.script(|vat| {
        vat.create(&[]);
        Finish::Fail(Code::Threw)
    });

    world.reset(a.kernel, b.kernel);
    world.notify(b, object, "deposit");
    let new_vat = world.order_vat(a.kernel);
    for _ in 0..2000 {
        let (_, request) = world.prepare_call(world.root(a), &[], throw, false);
        world.submit(a.kernel, request, |_, _, _| {});
        world.run_until(0, |_| false);
    }
    world.run_until_quiet();
    world.lose_power_and_recover(a.kernel);
    world.run_until_settled();

    assert_eq!(world.deliveries(object), ["deposit"]);
    assert!(world.crank(new_vat, |vat| vat.owns(vat.root)));
    world.assert_tables_agree();
}

#[test]
fn only_the_throwing_crank_of_a_batch_vanishes() {
    let (mut world, [a]) = World::with_setup(1, Setup { budget_us: 1_000_000, ..Setup::default() });
    let write = |world: &mut World, slot, code: Option<Code>| {
        world.script(move |vat| {
            let object = vat.create(&[]);
            vat.set_numbered(vat.root, slot, Some(&[object]));
            code.map_or(Finish::DONE, Finish::Fail)
        })
    };
    let tasks =
        [write(&mut world, 1, None), write(&mut world, 2, Some(Code::Threw)), write(&mut world, 3, None)];
    let slots =
        |world: &mut World| world.crank(a, |vat| [1, 2, 3].map(|n| vat.numbered(vat.root, n).is_some()));

    world.crank(a, move |vat| tasks.map(|task| vat.notify(vat.root, "write", &[], task)));
    world.run_until_settled();
    let rows = world.rows(a.kernel);
    assert_eq!(slots(&mut world), [true, false, true]);
    world.lose_power_and_recover(a.kernel);

    assert_eq!(slots(&mut world), [true, false, true]);
    assert_eq!(world.rows(a.kernel), rows);
}

#[test]
fn a_crank_that_exports_and_then_fails_leaves_no_trace() {
    let (mut world, [a, b]) = World::of(1);
    let root = world.introduce(b, a);
    world.run_until_settled();
    let before = (world.rows(a.kernel), world.rows(b.kernel));

    for code in [Code::Threw, Code::Trapped, Code::OutOfFuel, Code::OutOfMemory] {
        let task = world.script(move |vat| {
            let (target, object, (promise, resolver)) = (vat.get(root), vat.create(&[]), vat.open(None));
            vat.keep(resolver);
            vat.call(target, "take", &[object, promise], Task::Nothing);
            Finish::Fail(code)
        });
        let (call, _) = world.call(world.root(a), &[], task);
        assert_eq!(world.outcome(call), rejected(code, Effect::DidNotRun));
    }
    world.run_until_settled();

    assert!(!world.deliveries(root).contains(&"take"));
    assert_eq!((world.rows(a.kernel), world.rows(b.kernel)), before);
}

#[test]
fn ten_queued_before_a_restart_and_an_eleventh_after_it_arrive_in_order() {
    let (mut world, [a, b]) = World::of(1);
    let object = world.share_object(b, a);
    let methods = ["1", "2", "3", "4", "5", "6", "7", "8", "9", "10", "11"];

    world.cut(a.kernel, b.kernel);
    methods[..10].iter().for_each(|method| _ = world.notify(a, object, method));
    world.lose_power(a.kernel);
    world.heal();
    world.start(a.kernel);
    world.notify(a, object, "11");
    world.run_until_settled();

    assert_eq!(world.deliveries(object), methods);
}

#[test]
fn dials_that_cross_end_in_one_link_and_no_more_dialling() {
    let mut crossings = 0;
    for seed in 0..30 {
        let (mut world, [a, b]) = World::with_setup(seed, Setup { jitter_us: 5000, ..Setup::default() });
        let (at_b, at_a) = (world.share_object(b, a), world.share_object(a, b));
        world.cut(a.kernel, b.kernel);
        world.notify(a, at_b, "hello");
        world.notify(b, at_a, "hello");
        [a, b].iter().for_each(|vat| world.lose_power(vat.kernel));
        world.heal();
        [a, b].iter().for_each(|vat| world.start(vat.kernel));
        world.run_until_settled();
        world.run_for_ms(1000);
        let handshakes = world.counters().get("handshakes");
        world.run_for_ms(30_000);

        assert_eq!((world.deliveries(at_a), world.deliveries(at_b)), (vec!["hello"], vec!["hello"]));
        assert_eq!(world.counters().get("handshakes"), handshakes);
        crossings += world.counters().get("dials crossed");
    }
    assert!(crossings > 0);
}

#[test]
fn a_call_whose_acknowledgement_is_lost_gets_its_true_result_once() {
    let (mut world, [a, b]) = World::of(1);
    let object = world.share_object(b, a);

    world.cut_one_way(b.kernel, a.kernel);
    let call = world.send(a, object, "pay", &[], Task::Nothing);
    world.run_for_ms(600_000);
    assert_eq!((world.deliveries(object), world.outcome(call)), (vec!["pay"], None));
    world.heal();
    world.run_until_settled();

    assert_eq!((world.deliveries(object), world.outcome(call)), (vec!["pay"], FULFILLED));
}

#[test]
fn the_first_message_of_a_wiped_sender_reaches_a_restarted_receiver() {
    let (mut world, [a, b]) = World::of(1);
    let root = world.introduce(b, a);
    (0..5).for_each(|_| _ = world.notify(a, root, "old"));
    world.run_until_settled();

    world.lose_power_and_recover(b.kernel);
    world.wipe(a.kernel);
    world.start(a.kernel);
    let a = world.deploy(a.kernel);
    world.introduce(b, a);
    world.notify(a, root, "new");
    world.run_until_settled();

    assert_eq!(world.deliveries(root).last(), Some(&"new"));
    world.assert_tables_agree();
}

#[test]
fn a_call_queued_for_a_wiped_peer_never_reaches_the_object_that_took_its_number() {
    let (mut world, [a, b]) = World::of(1);
    let old = world.share_object(b, a);

    world.wipe(b.kernel);
    world.cut(a.kernel, b.kernel);
    world.run_for_ms(100);
    let call = world.send(a, old, "pay", &[], Task::Nothing);
    world.start(b.kernel);
    let b = world.deploy(b.kernel);
    let new: Vec<Id> = (0..10).map(|_| create(&mut world, b)).collect();
    world.heal();
    world.run_until_settled();

    assert!(matches!(world.outcome(call), Some(Err((STATE_LOST, _)))));
    assert!(new.iter().all(|&object| world.deliveries(object).is_empty()));
}

#[test]
fn a_promise_passed_before_or_after_it_settles_settles_at_the_receiver() {
    let (mut world, [a, b]) = World::of(1);
    let root = world.introduce(b, a);
    let wait = world.script(|vat| Finish::wait_for(&vat.args, Task::Nothing));
    let promise = open(&mut world, a, None);

    let before = world.send(a, root, "before", &[promise], wait);
    world.run_until_quiet();
    assert_eq!(world.outcome(before), None);
    fulfil(&mut world, a, promise, None);
    let after = world.send(a, root, "after", &[promise], wait);
    world.run_until_settled();

    assert_eq!([before, after].map(|call| world.outcome(call)), [FULFILLED; 2]);
}

#[test]
fn calls_that_cross_a_resolution_to_the_callers_own_object_run_once_and_in_order() {
    let (mut world, [a, b]) = World::with_setup(1, Setup { latency_us: 20_000, ..Setup::default() });
    let (own, root) = (create(&mut world, a), world.introduce(b, a));
    let reflect = world.script(|vat| Finish::with(vat.args[0]));

    let promise = world.send(a, root, "reflect", &[own], reflect);
    for _ in 0..200 {
        world.notify(a, promise, "next");
    }
    world.run_until_settled();

    assert_eq!(world.deliveries(own), ["next"; 200]);
    assert!(world.counters().get("embargoes") > 0);
}

#[test]
fn no_call_overtakes_one_that_a_retired_decider_still_passes_on() {
    let (mut world, [a, b, c]) = World::of(1);
    let (object, root) = (world.share_object(c, b), world.introduce(b, a));
    let find = world.script(move |vat| Finish::with(vat.get(object)));
    world.cut(b.kernel, c.kernel);
    let promise = world.crank(a, move |vat| {
        let root = vat.get(root);
        let promise = vat.call(root, "find", &[], find);
        vat.notify(promise, "first", &[], Task::Nothing);
        vat.keep(promise)
    });
    world.run_for_ms(1000);

    world.order_retirement(a.kernel, b.kernel);
    world.run_for_ms(1000);
    world.notify(a, promise, "second");
    world.run_for_ms(1000);
    world.heal();
    world.run_for_ms(10_000);

    assert_eq!(world.deliveries(object), ["first"]);
}

#[test]
fn promises_fulfilled_with_each_other_cause_finite_traffic_and_leave_empty_tables() {
    let (mut world, [a, b]) = World::of(1);
    let root = world.introduce(b, a);
    let keep = world.keeping();

    world.crank(a, move |vat| {
        let ((p, resolve_p), (q, resolve_q), root) = (vat.open(None), vat.open(None), vat.get(root));
        vat.resolve(resolve_p, Some(Answer::Value(vec![q])));
        vat.resolve(resolve_q, Some(Answer::Value(vec![p])));
        vat.notify(root, "take", &[p], keep);
    });
    world.run_until_settled();

    assert!(world.counters().get("entries received") < 30);
    world.assert_all_is_collected();
}

/// Each vat opens a promise and gives it to the vat before, which fulfils its own with it. All do so unaware of the
/// others, so every promise is still pending wherever it is first mentioned.
fn fulfil_in_a_ring(world: &mut World, vats: &[Vat], answer: fn(vatkeep_sim::Ref) -> Answer) -> Vec<Id> {
    let promises = Vec::from_iter(vats.iter().map(|&vat| open(world, vat, Some(DAY_S))));
    let after = |place: usize| (place + 1) % vats.len();
    for (place, &vat) in vats.iter().enumerate() {
        let root = world.introduce(vat, vats[after(place)]);
        give(world, vats[after(place)], root, promises[after(place)]);
    }
    world.run_until_quiet();
    vats.iter().for_each(|vat| world.isolate(vat.kernel));
    for (place, &vat) in vats.iter().enumerate() {
        let (own, next) = (promises[place], promises[after(place)]);
        world.crank(vat, move |vat| {
            let (resolver, next) = (vat.resolver(own), vat.get(next));
            vat.resolve(resolver, Some(answer(next)));
        });
    }
    world.heal();
    promises
}

#[test]
fn promises_of_different_kernels_fulfilled_with_each_other_cause_finite_traffic() {
    for (kernels, is_kept) in [(2, true), (2, false), (3, true), (3, false)] {
        let (mut world, vats) = World::of::<3>(1);

        let promises = fulfil_in_a_ring(&mut world, &vats[..kernels], |next| Answer::Value(vec![next]));
        for (&vat, &promise) in vats.iter().zip(&promises).filter(|_| !is_kept) {
            world.forget(vat, promise);
        }
        world.run_until_settled();

        assert!(world.counters().get("entries received") < 200);
        world.assert_all_is_collected();
    }
}

#[test]
fn promises_of_five_kernels_that_all_hold_each_other_are_not_copied_along_every_path() {
    let (mut world, vats) = World::with_setup::<5>(1, Setup { trace: false, ..Setup::default() });
    let promises =
        Vec::from_iter((0..15).map(|nth| (vats[nth % 5], open(&mut world, vats[nth % 5], Some(DAY_S)))));
    for (&(owner, promise), holder) in
        promises.iter().flat_map(|promise| vats.map(|holder| (promise, holder)))
    {
        let root = world.introduce(holder, owner);
        give(&mut world, owner, root, promise);
    }
    world.run_until_quiet();
    vats.iter().for_each(|vat| world.isolate(vat.kernel));
    for &(owner, promise) in &promises {
        let all = promises.clone();
        world.crank(owner, move |vat| {
            let (resolver, all) =
                (vat.resolver(promise), Vec::from_iter(all.iter().map(|(_, id)| vat.get(*id))));
            vat.resolve(resolver, Some(Answer::Value(all)));
        });
    }

    world.heal();
    world.run_until(5000, |world| {
        let entries = world.counters().get("entries received");
        assert!(entries < 300_000, "they are being copied along every path");
        false
    });

    world.run_until_settled();
    world.assert_all_is_collected();
}

/// Each rung is a promise that holds two of other kernels, which both hold the next rung. Every rung doubles the chains
/// by which the last one reaches the holder of the first, and no two of them have the same kernels.
#[test]
fn a_ladder_of_promises_over_many_kernels_is_not_copied_along_every_path() {
    const RUNGS: usize = 12;
    let (mut world, vats) =
        World::with_setup::<{ 3 * RUNGS + 1 }>(1, Setup { trace: false, ..Setup::default() });
    let promises = vats.map(|vat| open(&mut world, vat, Some(DAY_S)));
    let held_by = |place: usize| match place % 3 {
        0 => vec![place + 1, place + 2],
        side => vec![place + 3 - side],
    };
    for holder in 0..3 * RUNGS {
        for owner in held_by(holder) {
            let root = world.introduce(vats[holder], vats[owner]);
            give(&mut world, vats[owner], root, promises[owner]);
        }
    }
    world.run_until_quiet();

    let before = world.counters().get("entries received");
    for holder in (0..3 * RUNGS).rev() {
        let (own, held) = (promises[holder], Vec::from_iter(held_by(holder).iter().map(|it| promises[*it])));
        world.crank(vats[holder], move |vat| {
            let (resolver, held) = (vat.resolver(own), Vec::from_iter(held.iter().map(|id| vat.get(*id))));
            vat.resolve(resolver, Some(Answer::Value(held)));
        });
        world.run_until_quiet();
    }

    let entries = world.counters().get("entries received") - before;
    assert!(entries < 1 << (RUNGS + 1), "{entries} entries: they are being copied along every path");
}

#[test]
fn a_call_to_promises_that_follow_each_other_does_not_go_round_for_ever() {
    for kernels in [2, 3] {
        let (mut world, vats) = World::of::<3>(1);

        let promises = fulfil_in_a_ring(&mut world, &vats[..kernels], Answer::Just);
        let call = world.send(vats[0], promises[0], "chase", &[], Task::Nothing);
        world.run_until_settled();

        assert!(matches!(world.outcome(call), Some(Err((_, Effect::DidNotRun)))));
        assert!(world.counters().get("entries received") < 2000);
        world.assert_all_is_collected();
    }
}

#[test]
fn a_drop_that_crosses_a_new_export_and_is_sent_again_leaves_one_working_id() {
    let (mut world, [a, b]) = World::of(1);
    let (object, root) = (create(&mut world, a), world.introduce(b, a));
    give(&mut world, a, root, object);
    world.run_until_settled();

    world.cut(a.kernel, b.kernel);
    world.forget(b, object);
    world.run_for_ms(5000);
    give(&mut world, a, root, object);
    world.forget(a, object);
    world.heal();
    assert!(world.run_until(5000, |world| world.counters().get("stale drops") > 0));
    world.lose_power_and_recover(a.kernel);
    world.run_until_settled();

    assert_eq!(ping(&mut world, b, object), FULFILLED);
    world.assert_all_is_collected();
}

#[test]
fn an_object_lives_when_one_of_its_two_holders_drops_it() {
    let (mut world, [a, b, c]) = World::of(1);
    let (object, neighbour) = (create(&mut world, a), world.deploy(b.kernel));
    for holder in [b, neighbour, c] {
        let root = world.introduce(holder, a);
        give(&mut world, a, root, object);
    }
    world.run_until_settled();

    [a, b, c].into_iter().for_each(|holder| world.forget(holder, object));
    world.run_for_ms(60_000);

    assert_eq!(ping(&mut world, neighbour, object), FULFILLED);
}

#[test]
fn a_million_calls_and_then_silence_leave_the_tables_and_the_disk_as_they_were() {
    let limits = Limits { checkpoint_bytes: 1 << 16, ..Limits::default() };
    let (mut world, [a, b]) = World::with_setup(1, large(limits));
    let root = world.introduce(b, a);
    let make = world.script(|vat| Finish::with(vat.create(&[])));
    let thousand_calls = world.script(move |vat| {
        let root = vat.get(root);
        Finish::wait_for(&Vec::from_iter((0..1000).map(|_| vat.call(root, "make", &[], make))), Task::Nothing)
    });
    let mut run = |thousands| {
        (0..thousands).for_each(|_| _ = world.call(world.root(a), &[], thousand_calls));
        world.run_until_settled();
        world.assert_tables_agree();
        [a, b].map(|vat| (world.rows(vat.kernel), world.disk(vat.kernel).used_bytes()))
    };

    let (early, late) = (run(300), run(700));

    for ((early_rows, early_bytes), (late_rows, late_bytes)) in early.into_iter().zip(late) {
        assert_eq!(late_rows, early_rows);
        assert!(late_rows.objects <= 2 && late_rows.promises == 0, "{late_rows:?}");
        assert!(late_bytes <= early_bytes + early_bytes / 2, "{early_bytes} bytes grew to {late_bytes}");
    }
}

#[test]
fn others_are_served_while_a_vat_with_half_a_million_references_is_terminated() {
    let limits = Limits { checkpoint_bytes: 1 << 20, ..Limits::default() };
    let (mut world, [a, b]) = World::with_setup(1, large(limits));
    let (hoarder, keep) = (
        world.deploy(b.kernel),
        world.script(|vat| {
            let list = vat.create(&vat.args.clone());
            vat.keep(list);
            Finish::DONE
        }),
    );
    let (hoard, bystander) = (world.introduce(hoarder, a), world.introduce(b, a));
    for _ in 0..500 {
        world.crank(a, move |vat| {
            let (hoard, objects) = (vat.get(hoard), Vec::from_iter((0..1000).map(|_| vat.create(&[]))));
            vat.notify(hoard, "take", &objects, keep);
        });
    }
    world.run_until_settled();
    assert!(world.rows(b.kernel).imports >= 500_000);

    world.order_termination(hoarder);
    let (began_ms, mut longest_wait_ms) = (world.now_ms(), 0);
    while world.rows(a.kernel).exports > 1000 {
        let sent_ms = world.now_ms();
        assert_eq!(ping(&mut world, a, bystander), FULFILLED);
        longest_wait_ms = longest_wait_ms.max(world.now_ms() - sent_ms);
        assert!(sent_ms - began_ms < 60_000, "the references are not being dropped");
    }

    let whole_ms = world.now_ms() - began_ms;
    assert!(
        longest_wait_ms < whole_ms / 10,
        "one call waited for {longest_wait_ms} of the job's {whole_ms} ms"
    );
    assert!(matches!(world.admin(b.kernel, Command::Vats), Reply::Vats(vats) if vats.len() == 1));
}

#[test]
fn nothing_unsaved_is_confirmed_when_one_sync_fails_and_later_ones_succeed() {
    for seed in 0..20 {
        let (mut world, [a, b]) = World::of(seed);
        let object = world.share_object(b, a);

        world.disk(b.kernel).fail_next_sync();
        let calls = ["1", "2", "3"].map(|method| world.send(a, object, method, &[], Task::Nothing));
        world.run_until_settled();
        world.lose_power_and_recover(b.kernel);

        assert_eq!(world.counters().get("failed syncs"), 1);
        assert_eq!(calls.map(|call| world.outcome(call)), [FULFILLED; 3]);
        assert_eq!(world.deliveries(object), ["1", "2", "3"]);
    }
}

//! A disk that crashes, fills or rots confirms nothing false.

use crate::*;

#[test]
fn a_payment_committed_during_a_cut_arrives_once() {
    let (mut world, [payer, escrow]) = World::of(7);
    let vault = world.share_object(escrow, payer);

    world.cut(payer.kernel, escrow.kernel);
    world.notify(payer, vault, "deposit");
    world.lose_power_and_recover(payer.kernel);
    world.heal();
    world.run_until_settled();

    assert_eq!(world.deliveries(vault), ["deposit"]);
    world.assert_tables_agree();
}

#[test]
fn a_crash_at_any_disk_operation_loses_and_repeats_nothing() {
    for operation in 0..150 {
        let (mut world, [a, b]) = World::of(operation);
        let object = world.share_object(b, a);

        world.disk(b.kernel).crash_after(operation);
        while world.counters().get("crashes inside the disk's work") == 0 {
            assert_eq!(ping(&mut world, a, object), FULFILLED);
        }
        assert_eq!(ping(&mut world, a, object), FULFILLED);

        world.assert_all_is_collected();
    }
}

#[test]
fn a_full_disk_confirms_nothing_and_the_kernel_recovers_by_itself_when_space_returns() {
    let (mut world, [a, b]) = World::of(1);
    let object = world.share_object(b, a);
    // Each call also takes something out, so none is declined.
    let grow = world.script(|vat| {
        let object = vat.create(&[]);
        vat.keep(object);
        let turn = u32::from(vat.numbered(vat.this, 0).is_none());
        vat.set_numbered(vat.this, turn, None);
        vat.set_numbered(vat.this, 1 - turn, Some(&[]));
        Finish::DONE
    });
    world.send(a, object, "grow", &[], grow);
    world.run_until_settled();

    world.disk(b.kernel).set_full(true);
    let calls = Vec::from_iter((0..500).map(|_| world.send(a, object, "grow", &[], grow)));
    world.run_for_ms(10_000);
    assert!(world.disk(b.kernel).refused_writes() > 0);
    assert_eq!(world.outcome(calls[499]), None);
    world.disk(b.kernel).set_full(false);
    world.run_until_settled();

    assert!(calls.iter().all(|&call| world.outcome(call) == FULFILLED));
    assert_eq!(world.deliveries(object).len(), 501);
}

#[test]
fn a_disk_that_fills_declines_calls_that_only_add_and_goes_on_answering() {
    for seed in 0..10 {
        let (mut world, [a, b]) = World::with_setup(seed, large(Limits::default()));
        let object = world.share_object(b, a);
        let grow = world.script(|vat| {
            let object = vat.create(&[]);
            vat.keep(object);
            Finish::DONE
        });

        let disk = world.disk(b.kernel);
        disk.set_capacity(Some(disk.used_bytes()));
        let calls = Vec::from_iter((0..8000).map(|_| world.send(a, object, "grow", &[], grow)));
        world.run_until_settled();

        let ran = calls.iter().take_while(|&&call| world.outcome(call) == FULFILLED).count();
        let is_declined = |&call: &Id| world.outcome(call) == rejected(Code::QueueFull, Effect::DidNotRun);
        assert!(ran < 4000 && calls[ran..].iter().all(is_declined), "{ran} ran");
        assert_eq!(world.deliveries(object).len(), ran);
        assert_eq!(ping(&mut world, a, object), FULFILLED);
    }
}

#[test]
fn a_full_disk_stores_no_calls_to_wait_for_promises() {
    let (mut world, [a, b]) =
        World::with_setup(1, large(Limits { peer_outbox_bytes: 1 << 30, ..Limits::default() }));
    let object = world.share_object(b, a);
    let promises = Vec::from_iter((0..1000).map(|_| await_open_promise(&mut world, a, b, Some(DAY_S)).0));

    let disk = world.disk(b.kernel);
    disk.set_capacity(Some(disk.used_bytes()));
    let calls = Vec::from_iter(promises.into_iter().map(|promise| {
        world.crank(a, move |vat| {
            let promise = vat.get(promise);
            vat.padding = 15_000;
            let call = vat.call(promise, "deposit", &[], Task::Nothing);
            vat.padding = 0;
            vat.follow(call)
        })
    }));
    world.run_for_ms(10_000);

    assert_eq!(world.outcome(calls[999]), rejected(Code::QueueFull, Effect::DidNotRun));
    assert_eq!(ping(&mut world, a, object), FULFILLED);
}

#[test]
fn a_full_disk_stores_no_calls_to_follow_an_open_promise() {
    let (mut world, [a, b]) = World::with_setup(1, large(Limits::default()));
    let (root, promise) = (world.introduce(b, a), open(&mut world, b, Some(DAY_S)));
    let follow = world.script(move |vat| Finish::with(vat.get(promise)));
    fill(&mut world, a, b, root);

    let call = world.send(a, root, "await", &[], follow);
    world.run_for_ms(5000);

    assert_eq!(world.outcome(call), rejected(Code::QueueFull, Effect::DidNotRun));
}

#[test]
fn a_full_disk_stores_no_calls_to_forward() {
    let (mut world, [a, b, c]) = World::with_setup(1, large(Limits::default()));
    let (root, (far, _)) = (world.introduce(b, a), await_open_promise(&mut world, b, c, Some(DAY_S)));
    let follow = world.script(move |vat| Finish::with(vat.get(far)));
    let promise = world.send(a, root, "await", &[], follow);
    world.run_until_quiet();
    world.cut(b.kernel, c.kernel);
    fill(&mut world, a, b, root);

    let call = world.send(a, promise, "deposit", &[], Task::Nothing);
    world.run_for_ms(5000);

    assert_eq!(world.outcome(call), rejected(Code::QueueFull, Effect::DidNotRun));
}

/// Has the disk of `vat` fill, and calls its root until that is declined.
fn fill(world: &mut World, caller: Vat, vat: Vat, root: Id) {
    let disk = world.disk(vat.kernel);
    disk.set_capacity(Some(disk.used_bytes()));
    let grow = world.script(|vat| {
        vat.padding = 100_000;
        let object = vat.create(&[]);
        vat.padding = 0;
        vat.keep(object);
        Finish::DONE
    });
    let is_full = (0..1000).any(|_| {
        let call = world.send(caller, root, "grow", &[], grow);
        world.run_for_ms(200);
        world.outcome(call) == rejected(Code::QueueFull, Effect::DidNotRun)
    });
    assert!(is_full);
}

#[test]
fn a_call_that_began_before_the_disk_filled_may_still_send_to_its_own_vat() {
    let (mut world, [a, b]) = World::with_setup(1, large(Limits::default()));
    let object = world.share_object(b, a);
    let grow = world.script(|vat| {
        let object = vat.create(&[]);
        vat.keep(object);
        Finish::DONE
    });
    let go_on = world.script(move |vat| Finish::with(vat.call(vat.this, "go on", &[], grow)));
    let begin = world.script(move |vat| Finish::Wait {
        promises: vec![],
        until: vatkeep_abi::Until::All,
        deadline: Some(vat.in_s(30)),
        keep: vec![],
        then: go_on,
    });
    let begun = world.send(a, object, "begin", &[], begin);

    let disk = world.disk(b.kernel);
    disk.set_capacity(Some(disk.used_bytes()));
    let calls = Vec::from_iter((0..8000).map(|_| world.send(a, object, "grow", &[], grow)));
    assert_eq!(world.outcome(begun), None);
    world.run_until_settled();

    assert_eq!(world.outcome(calls[7999]), rejected(Code::QueueFull, Effect::DidNotRun));
    assert_eq!(world.outcome(begun), FULFILLED);
}

#[test]
fn a_flipped_bit_is_detected_or_harmless_and_never_served() {
    let mut detected = 0;
    for seed in 0..400 {
        // Which flips land on live bytes changes with every change to the rows.
        if seed >= 100 && detected > 10 {
            break;
        }
        let (mut world, [a]) = World::of(seed);
        let objects = [(); 60].map(|()| create(&mut world, a));

        world.kill(a.kernel);
        world.flip_bit(world.machine_of(a.kernel));
        world.start(a.kernel);
        // The oracle compares each record with the last write.
        let read_all = world.script(move |vat| {
            objects.iter().for_each(|&id| {
                let object = vat.get(id);
                vat.held_by(object);
            });
            Finish::DONE
        });
        if let Some(&(_, root)) = world.roots().first() {
            let (_, request) = world.prepare_call(root, &[], read_all, false);
            world.submit(a.kernel, request, |_, _, _| {});
        }
        world.run_until_settled();
        detected += world.counters().get("flipped bits detected");
    }
    assert!(detected > 10, "only {detected} flips were detected");
}

#[test]
fn quiet_kernels_have_synced_their_calls_while_old_outcomes_go_on_expiring() {
    let limits = Limits { outcome_retention_ms: 70_000, ..Limits::default() };
    let (mut world, vats) = World::with_setup::<3>(1, large(limits));
    let roots = vats.map(|vat| world.root(vat));
    for _ in 0..700 {
        for root in roots {
            let (_, request) = world.prepare_call(root, &[], Task::Nothing, true);
            world.submit(root.kernel, request, |_, _, _| {});
        }
        world.run_for_ms(100);
    }
    let object = world.share_object(vats[0], vats[1]);
    world.notify(vats[1], object, "deposit");

    world.run_until_quiet();

    assert!(world.status(vats[0].kernel).unwrap().rows.outcomes > 0, "it waited until the last had expired");
    world.lose_power_and_recover(vats[0].kernel);
    assert_eq!(world.deliveries(object), ["deposit"]);
}

#[test]
fn a_full_disk_stores_few_claims_for_a_kernel_that_is_away() {
    let (mut world, [a, b, c]) =
        World::with_setup(1, large(Limits { peer_outbox_bytes: 1 << 30, ..Limits::default() }));
    let (root, home) = (world.introduce(b, a), world.introduce(a, c));
    let keep = world.keeping();
    let objects = world.crank(c, move |vat| {
        let (home, objects) = (vat.get(home), Vec::from_iter((0..3000).map(|_| vat.create(&[]))));
        vat.notify(home, "take", &objects, keep);
        Vec::from_iter(objects.iter().map(|object| object.id()))
    });
    world.run_until_quiet();
    world.cut(b.kernel, c.kernel);
    fill(&mut world, a, b, root);

    for objects in objects.chunks(100).map(<[Id]>::to_vec) {
        world.crank(a, move |vat| {
            let (root, objects) = (vat.get(root), Vec::from_iter(objects.iter().map(|id| vat.get(*id))));
            vat.notify(root, "look", &objects, Task::Nothing);
        });
    }
    world.run_for_ms(5000);

    let claims = world.status(b.kernel).expect("it is running").outbox_entries;
    assert!(claims < 2500, "{claims} entries wait");
}

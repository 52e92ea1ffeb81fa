//! Full queues refuse new work, and never lose or block what has begun.

use crate::*;

/// Sends `count` one-way messages of this many bytes, and returns how many were taken.
fn flood(world: &mut World, vat: Vat, target: Id, count: usize, bytes: u32) -> usize {
    let sends = world.crank(vat, move |vat| {
        let target = vat.get(target);
        vat.padding = bytes;
        let sends = Vec::from_iter((0..count).map(|_| vat.notify(target, "fill", &[], Task::Nothing)));
        vat.padding = 0;
        sends
    });
    sends.into_iter().filter(|&send| world.outcome(send).is_none()).count()
}

#[test]
fn each_outbox_limit_refuses_new_sends_and_every_send_that_was_taken_arrives() {
    let limits: [fn(&mut Limits); 4] = [
        |limits| limits.peer_outbox_entries = 20,
        |limits| limits.peer_outbox_bytes = 20_000,
        |limits| (limits.kernel_outbox_entries, limits.short_outbox_entries) = (20, 2),
        |limits| (limits.kernel_outbox_bytes, limits.short_outbox_entries) = (20_000, 2),
    ];
    for limit in limits {
        let (mut world, [a, b]) = with_limits(limit);
        let object = world.share_object(b, a);

        world.cut(a.kernel, b.kernel);
        let taken = flood(&mut world, a, object, 100, 1000);
        assert!((15..=21).contains(&taken), "{taken} were taken");
        assert_eq!(flood(&mut world, a, object, 1, 1000), 0);
        world.heal();
        world.run_until_settled();

        assert_eq!(world.deliveries(object).len(), taken);
        assert_eq!(ping(&mut world, a, object), FULFILLED);
    }
}

#[test]
fn a_peer_with_a_short_outbox_is_not_refused_because_of_another() {
    let (mut world, [a, b, c]) =
        with_limits(|limits| (limits.kernel_outbox_entries, limits.short_outbox_entries) = (50, 10));
    let (away, near) = (world.share_object(b, a), world.share_object(c, a));

    world.cut(a.kernel, b.kernel);
    assert!(flood(&mut world, a, away, 100, 0) <= 50);

    assert_eq!(ping(&mut world, a, near), FULFILLED);
}

#[test]
fn two_kernels_that_are_full_towards_each_other_recover() {
    let (mut world, [a, b]) = with_limits(|limits| limits.peer_outbox_entries = 10);
    let (at_b, at_a) = (world.share_object(b, a), world.share_object(a, b));

    world.cut(a.kernel, b.kernel);
    let calls = [(a, at_b), (b, at_a)]
        .map(|(vat, target)| [(); 15].map(|()| world.send(vat, target, "pay", &[], Task::Nothing)));
    world.heal();
    world.run_until_settled();

    for calls in calls {
        assert_eq!(world.outcome(calls[0]), FULFILLED);
        assert_eq!(world.outcome(calls[14]), rejected(Code::OutboxFull, Effect::DidNotRun));
    }
    world.assert_all_is_collected();
}

#[test]
fn a_call_that_has_begun_may_finish_past_a_full_outbox() {
    let (mut world, [a, b]) = with_limits(|limits| limits.peer_outbox_entries = 10);
    let (object, promise) = (world.share_object(b, a), open(&mut world, a, None));
    let commit = world.script(move |vat| {
        let object = vat.get(object);
        vat.notify(object, "commit", &[], Task::Nothing);
        Finish::DONE
    });
    let begin = world.script(move |vat| Finish::wait_for(&[vat.get(promise)], commit));
    world.crank(a, move |vat| vat.notify(vat.root, "begin", &[], begin));

    world.cut(a.kernel, b.kernel);
    assert!(flood(&mut world, a, object, 20, 0) <= 10);
    fulfil(&mut world, a, promise, None);
    world.run_for_ms(1000);
    world.heal();
    world.run_until_settled();

    assert_eq!(world.deliveries(object).last(), Some(&"commit"));
}

#[test]
fn calls_queued_on_a_promise_are_bounded_and_do_not_block_their_link() {
    let (mut world, [a, b]) = with_limits(|limits| limits.promise_queue_entries = 10);
    let (other, object) = (world.share_object(b, a), create(&mut world, b));
    let (result, promise) = await_open_promise(&mut world, a, b, None);

    let sends = [(); 30].map(|()| world.notify(a, result, "next"));
    assert_eq!(ping(&mut world, a, other), FULFILLED);
    fulfil(&mut world, b, promise, Some(object));
    world.run_until_settled();

    assert_eq!(world.outcome(sends[29]), rejected(Code::QueueFull, Effect::DidNotRun));
    assert!((10..30).contains(&world.deliveries(object).len()));
}

#[test]
fn a_vat_that_floods_its_neighbour_is_refused() {
    let (mut world, [a]) = with_limits(|limits| limits.vat_queue_entries = 10);
    let neighbour = world.deploy(a.kernel);
    let object = world.share_object(neighbour, a);

    let taken = flood(&mut world, a, object, 100, 0);
    world.run_until_settled();

    assert!(taken <= 10);
    assert_eq!(world.deliveries(object).len(), taken);
}

#[test]
fn clients_past_the_limit_are_refused_and_their_calls_never_run() {
    let (mut world, [a]) = with_limits(|limits| limits.client_queue_entries = 10);
    let root = world.root(a);

    for _ in 0..50 {
        let (id, request) = world.prepare_call(root, &[], Task::Nothing, false);
        world.submit(a.kernel, request, move |world, reply, _| {
            drop(world.read_reply(a.kernel, id, reply, false))
        });
    }
    world.run_until_settled();

    assert_eq!(world.counters().get("requests refused"), 40);
    assert_eq!(world.deliveries(root.label.id).len(), 10);
}

#[test]
fn a_vat_that_keeps_running_out_of_fuel_does_not_hold_up_others_on_its_link() {
    let (mut world, [a, b]) = World::of(1);
    let looper = world.deploy(b.kernel);
    let (stuck, sound) = (world.introduce(looper, a), world.introduce(b, a));
    let spin = world.script(|_| Finish::Fail(Code::OutOfFuel));

    let spins = world.crank(a, move |vat| {
        let stuck = vat.get(stuck);
        Vec::from_iter((0..200).map(|_| vat.notify(stuck, "spin", &[], spin)))
    });
    assert_eq!(ping(&mut world, a, sound), FULFILLED);

    assert!(world.counters().get("cranks rolled back") < 10);
    world.run_until_settled();
    assert_eq!(world.outcome(spins[199]), rejected(Code::OutOfFuel, Effect::DidNotRun));
}

#[test]
fn a_window_of_a_few_entries_still_passes_dozens_in_each_round_trip() {
    let mut setup = Setup { latency_us: 100_000, ..Setup::default() };
    (setup.engine.links.base_window_bytes, setup.engine.links.max_window_bytes) = (200, 200);
    let (mut world, [a, b]) = World::with_setup(1, setup);
    let object = world.share_object(b, a);

    world.crank(a, move |vat| {
        let object = vat.get(object);
        (0..1000).for_each(|_| _ = vat.notify(object, "pay", &[], Task::Nothing));
    });
    world.run_for_ms(50 * 200);

    assert_eq!(world.deliveries(object).len(), 1000);
}

/// Kernel 0 has 68 MB waiting for an object on kernel 1, and knows that their link is down.
fn crowded_behind_a_cut() -> (World, Vat, Id) {
    let setup = large(Limits::default());
    let (mut world, [a, b]) = World::with_setup(1, setup);
    let object = world.share_object(b, a);
    world.cut(a.kernel, b.kernel);
    (0..17).for_each(|_| assert_eq!(flood(&mut world, a, object, 4, 1_000_000), 4));
    assert!(world.run_until(60_000, |world| !world.peer(0, 1).unwrap().connected));
    (world, a, object)
}

#[test]
fn a_vat_that_piles_up_long_messages_behind_a_cut_is_slowed_and_loses_none() {
    let (mut world, a, object) = crowded_behind_a_cut();

    let began_ms = world.now_ms();
    (0..5).for_each(|_| assert_eq!(flood(&mut world, a, object, 4, 1_000_000), 4));
    let took_ms = world.now_ms() - began_ms;

    assert!(took_ms >= 200, "20 MB more went into a crowded outbox in {took_ms} ms");
    world.heal();
    world.run_until_settled();
    assert_eq!(world.deliveries(object).len(), 88);
}

#[test]
fn a_vat_with_a_long_queue_is_not_slowed_for_long_messages_behind_a_cut() {
    let (mut world, a, object) = crowded_behind_a_cut();
    let send = world.script(move |vat| {
        let object = vat.get(object);
        vat.padding = 400_000;
        vat.notify(object, "fill", &[], Task::Nothing);
        vat.padding = 0;
        Finish::DONE
    });

    let began_ms = world.now_ms();
    world.crank(a, move |vat| (0..800).for_each(|_| _ = vat.notify(vat.this, "send", &[], send)));
    world.crank(a, |_| ());
    let took_ms = world.now_ms() - began_ms;

    assert!(took_ms < 3500, "a call behind 320 MB of sends waited {took_ms} ms");
}

#[test]
fn a_vat_with_a_long_queue_is_not_slowed_for_an_outbox_whose_link_is_up_but_slow() {
    let setup = Setup { latency_us: 400_000, ..large(Limits::default()) };
    let (mut world, [a, b]) = World::with_setup(1, setup);
    let object = world.share_object(b, a);
    let send = world.script(move |vat| {
        let object = vat.get(object);
        (0..500).for_each(|_| _ = vat.notify(object, "fill", &[], Task::Nothing));
        Finish::DONE
    });

    let began_ms = world.now_ms();
    world.crank(a, move |vat| (0..700).for_each(|_| _ = vat.notify(vat.this, "send", &[], send)));
    world.crank(a, |_| ());
    let took_ms = world.now_ms() - began_ms;

    assert!(world.peer(0, 1).unwrap().connected);
    assert!(took_ms < 4000, "a call behind 350,000 sends waited {took_ms} ms");
}

#[test]
fn a_call_pipelined_on_one_that_a_peer_had_no_room_for_says_so_even_across_its_restart() {
    for restarts in [false, true] {
        let (mut world, [a, b]) = with_limits(|limits| limits.promise_queue_entries = 1);
        let (crowded, _) = await_open_promise(&mut world, a, b, Some(DAY_S));
        world.notify(a, crowded, "fill");
        world.run_until_quiet();

        world.cut_one_way(b.kernel, a.kernel);
        let refused = world.send(a, crowded, "refused", &[], Task::Nothing);
        world.run_for_ms(100);
        if restarts {
            world.lose_power(b.kernel);
        }
        let pipeline = world.script(move |vat| {
            let refused = vat.get(refused);
            let first = vat.call(refused, "first", &[], Task::Nothing);
            Finish::with(vat.call(first, "second", &[], Task::Nothing))
        });
        let answer = std::rc::Rc::new(std::cell::RefCell::new(None));
        let ((id, request), heard) =
            (world.prepare_call(world.root(a), &[], pipeline, false), answer.clone());
        world.submit(a.kernel, request, move |world, reply, _| {
            heard.replace(Some(reply.clone()));
            drop(world.read_reply(a.kernel, id, reply, false));
        });
        world.run_for_ms(100);
        if restarts {
            world.start(b.kernel);
        }
        world.heal();
        world.run_until(60_000, |_| answer.borrow().is_some());

        let Some(vatkeep_kernel::Reply::Outcome(Err(error))) = answer.take() else { panic!("no rejection") };
        assert_eq!(error.message, "the call's target was rejected as QueueFull", "{restarts}");
    }
}

#[test]
fn sends_that_waited_for_a_local_promise_fill_no_more_than_an_overdraft() {
    let (mut world, [a, b]) =
        with_limits(|limits| (limits.peer_outbox_entries, limits.vat_overdraft_entries) = (20, 10));
    let object = world.share_object(b, a);
    let look_up = world.script(move |vat| Finish::with(vat.get(object)));
    let send = move |vat: &mut vatkeep_sim::Crank<'_>| {
        let found = vat.call(vat.root, "look up", &[], look_up);
        vat.notify(found, "fill", &[], Task::Nothing)
    };

    world.cut(a.kernel, b.kernel);
    let sends: Vec<_> = (0..100).map(|_| world.crank(a, send)).collect();
    world.run_for_ms(100);
    let waiting = world.peer(a.kernel, b.kernel).unwrap().outbox_entries;
    world.heal();
    world.run_until_settled();

    assert!(waiting <= 31, "{waiting} entries waited");
    let refused =
        sends.iter().filter(|send| world.outcome(**send) == rejected(Code::OutboxFull, Effect::DidNotRun));
    assert_eq!(refused.count() + world.deliveries(object).len(), 100);
}

/// Until the link is closed, such a peer looks like one that is connected and takes nothing.
#[test]
fn a_silent_cut_does_not_refuse_what_an_outbox_has_room_for() {
    let (mut world, [a, b]) = World::with_setup(1, large(Limits::default()));
    let ledger = world.share_object(b, a);
    world.run_until_quiet();
    world.cut(a.kernel, b.kernel);

    for _ in 0..8 {
        world.crank(a, move |vat| {
            let ledger = vat.get(ledger);
            (0..10_000).for_each(|_| _ = vat.notify(ledger, "pay", &[], Task::Nothing));
        });
    }

    let peer = world.peer(a.kernel, b.kernel).unwrap();
    assert_eq!(peer.outbox_entries, 80_000, "{peer:?}");
}

#[test]
#[should_panic = "it was refused"]
fn known_issue_an_outbox_with_a_few_long_calls_is_refused_because_of_another() {
    let limits = Limits { kernel_outbox_bytes: 8 << 20, ..Limits::default() };
    let (mut world, [a, away, near]) = World::with_setup(1, large(limits));
    let [full, short] = [away, near].map(|peer| world.share_object(peer, a));
    world.isolate(a.kernel);
    let send_long = |world: &mut World, target| {
        world.crank(a, move |vat| {
            let target = vat.get(target);
            vat.padding = 900_000;
            vat.notify(target, "long", &[], Task::Nothing);
            vat.padding = 0;
        })
    };
    (0..10).for_each(|_| send_long(&mut world, full));

    (0..3).for_each(|_| send_long(&mut world, short));

    let entries = world.peer(a.kernel, near.kernel).unwrap().outbox_entries;
    assert!(entries >= 3, "it was refused with {entries} entries");
}

#[test]
fn a_kernel_that_stalls_runs_what_it_has_stored_before_it_takes_new_calls() {
    let limits = Limits { checkpoint_bytes: 2000, ..Limits::default() };
    let setup = Setup { limits, checkpoint_us: 200_000, trace: false, ..Setup::default() };
    let (mut world, [vat]) = World::with_setup(1, setup);
    let other = world.deploy(vat.kernel);
    let write = world.script(|vat| {
        vat.padding = 200;
        vat.set_numbered(vat.root, 1, Some(&[]));
        let object = vat.create(&[]);
        vat.keep(object);
        Finish::DONE
    });
    world.crank(vat, move |vat| (0..1500).for_each(|_| _ = vat.notify(vat.root, "write", &[], write)));
    world.run_for_ms(1000);
    let is_taken = |world: &mut World| {
        let (_, call) = world.prepare_call(world.root(other), &[], write, true);
        matches!(world.ask(vat.kernel, call), vatkeep_kernel::Reply::Outcome(_))
    };

    assert!(!is_taken(&mut world));
    assert!(world.status(vat.kernel).unwrap().queued > 256);
    assert!(world.run_until(60_000, |world| world.status(vat.kernel).unwrap().queued < 200));
    assert!(is_taken(&mut world));
}

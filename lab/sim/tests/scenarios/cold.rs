//! A cold row or a module that is being compiled delays only the calls that need it, and those ordered behind them.

use vatkeep_kernel::RequestId;

use crate::*;

const OUTBOX_TABLE: u8 = 19;

fn cold_world<const N: usize>() -> (World, [Vat; N]) {
    let limits = Limits { checkpoint_bytes: 2000, ..Limits::default() };
    World::with_setup(1, Setup { cold_percent: 100, limits, ..Setup::default() })
}

/// Restarts the vat's kernel with all that it had stored on the disk alone.
fn chill(world: &mut World, vat: Vat) {
    world.run_for_ms(10_000);
    world.kill(vat.kernel);
    world.start(vat.kernel);
    world.run_for_ms(1000);
}

fn set_entry(world: &mut World, vat: Vat) -> Task {
    world.crank(vat, |vat| vat.set_numbered(vat.root, 1_000_001, Some(&[])));
    world.script(|vat| {
        assert!(vat.numbered(vat.root, 1_000_001).is_some());
        Finish::DONE
    })
}

fn submit(world: &mut World, vat: Vat, task: Task, keyed: bool) -> Id {
    let (id, request) = world.prepare_call(world.root(vat), &[], task, keyed);
    let _: RequestId = world.submit(vat.kernel, request, move |world, reply, repeated| {
        world.read_reply(vat.kernel, id, reply, repeated);
    });
    id
}

#[track_caller]
fn assert_never_waited(world: &mut World, vat: Vat) {
    assert_eq!(world.reads_waited_for(vat.kernel), [0_u8; 0], "it waited for reads of these tables");
}

#[test]
fn a_cold_entry_holds_up_its_own_vat_in_order_and_no_other() {
    let (mut world, [a, cold]) = cold_world();
    let warm = world.deploy(cold.kernel);
    let [cold_root, warm_root] = [cold, warm].map(|vat| world.introduce(vat, a));
    let read = set_entry(&mut world, cold);
    chill(&mut world, cold);
    for (vat, root) in [(cold, cold_root), (warm, warm_root)] {
        assert_eq!(ping(&mut world, a, root), FULFILLED);
        world.crank(vat, |_| ());
    }

    world.hold_errands(cold.kernel);
    let first = world.send(a, cold_root, "read", &[], read);
    let second = world.send(a, cold_root, "after", &[], Task::Nothing);
    assert_eq!(ping(&mut world, a, warm_root), FULFILLED);
    world.crank(warm, |_| ());
    assert_eq!([first, second].map(|call| world.outcome(call)), [None; 2]);

    world.release_errands(cold.kernel, false);
    world.run_until_quiet();
    assert_eq!([first, second].map(|call| world.outcome(call)), [FULFILLED; 2]);
    assert!(world.deliveries(cold_root).ends_with(&["read", "after"]));
    assert_never_waited(&mut world, cold);
}

/// Writes enough for a checkpoint.
fn fill_an_epoch(world: &mut World, vat: Vat) {
    world.crank(vat, |vat| {
        vat.padding = 1 << 20;
        vat.hold(vat.root, &[]);
        vat.padding = 0;
    });
}

#[test]
fn a_flood_of_clients_behind_a_cold_entry_holds_up_no_other_vats_clients() {
    let (mut world, [cold]) = World::with_setup(1, Setup { cold_percent: 100, ..large(Limits::default()) });
    let warm = world.deploy(cold.kernel);
    let read = set_entry(&mut world, cold);
    fill_an_epoch(&mut world, warm);
    chill(&mut world, cold);
    [cold, warm].into_iter().for_each(|vat| world.crank(vat, |_| ()));

    world.hold_errands(cold.kernel);
    let flood = [(); 400].map(|()| submit(&mut world, cold, read, false));
    world.run_for_ms(100);
    let other = submit(&mut world, warm, Task::Nothing, false);
    world.run_for_ms(100);
    assert_eq!([other, flood[0]].map(|call| world.outcome(call)), [FULFILLED, None]);

    world.release_errands(cold.kernel, false);
    world.run_until_quiet();
    assert!(flood.iter().all(|call| world.outcome(*call) == FULFILLED));
}

#[test]
fn a_flood_of_reads_that_outweigh_the_row_cache_never_holds_the_thread() {
    let (mut world, [vat]) = World::with_setup(1, Setup { cold_percent: 100, ..large(Limits::default()) });
    let create = |vat: &mut vatkeep_sim::Crank<'_>| {
        vat.padding = 100_000;
        let object = vat.create(&[]);
        vat.padding = 0;
        vat.keep(object)
    };
    let shelves = [(); 60].map(|()| world.crank(vat, move |vat| [(); 5].map(|()| create(vat))));
    chill(&mut world, vat);
    world.set_row_cache_bytes(vat.kernel, 4 << 20);

    let flood = Vec::from_iter(shelves.into_iter().map(|objects| {
        let read = world.script(move |vat| {
            objects.map(|object| vat.get(object)).into_iter().for_each(|object| _ = vat.held_by(object));
            Finish::DONE
        });
        submit(&mut world, vat, read, false)
    }));
    world.run_until_quiet();

    assert!(flood.iter().all(|call| world.outcome(*call) == FULFILLED));
    assert_never_waited(&mut world, vat);
}

#[test]
fn a_flood_from_a_peer_behind_a_cold_entry_holds_up_none_of_its_calls_to_another_vat() {
    let (mut world, [a, cold]) =
        World::with_setup(1, Setup { cold_percent: 100, ..large(Limits::default()) });
    let warm = world.deploy(cold.kernel);
    let [cold_root, warm_root] = [cold, warm].map(|vat| world.introduce(vat, a));
    let read = set_entry(&mut world, cold);
    fill_an_epoch(&mut world, warm);
    chill(&mut world, cold);
    for root in [cold_root, warm_root] {
        assert_eq!(ping(&mut world, a, root), FULFILLED);
    }

    world.hold_errands(cold.kernel);
    world.crank(a, move |vat| {
        let root = vat.get(cold_root);
        (0..600).for_each(|_| _ = vat.notify(root, "read", &[], read));
    });
    assert_eq!(ping(&mut world, a, warm_root), FULFILLED);
    assert!(!world.deliveries(cold_root).contains(&"read"));

    world.release_errands(cold.kernel, false);
    world.run_until_quiet();
    assert_eq!(world.deliveries(cold_root).iter().filter(|method| **method == "read").count(), 600);
}

#[test]
fn a_cold_key_holds_up_later_calls_to_its_object_and_no_other() {
    let (mut world, [cold]) = cold_world();
    let warm = world.deploy(cold.kernel);
    for _ in 0..20 {
        submit(&mut world, cold, Task::Nothing, true);
    }
    chill(&mut world, cold);
    [cold, warm].into_iter().for_each(|vat| world.crank(vat, |_| ()));

    world.hold_errands(cold.kernel);
    let order = std::rc::Rc::new(std::cell::RefCell::new(Vec::new()));
    for (vat, keyed, name) in [(cold, true, "keyed"), (cold, false, "behind it"), (warm, false, "other")] {
        let order = order.clone();
        let note = world.script(move |_| {
            order.borrow_mut().push(name);
            Finish::DONE
        });
        submit(&mut world, vat, note, keyed);
        world.run_for_ms(100);
    }
    assert_eq!(*order.borrow(), ["other"]);

    world.release_errands(cold.kernel, false);
    world.run_until_quiet();
    order.borrow_mut().dedup();
    assert_eq!(*order.borrow(), ["other", "keyed", "behind it"]);
    assert_never_waited(&mut world, cold);
}

#[test]
fn a_module_that_is_being_compiled_holds_up_only_its_own_vats() {
    let (mut world, [a, slow]) = freezing_world(Limits { checkpoint_bytes: 2000, ..Limits::default() });
    let ready = world.deploy(slow.kernel);
    let [slow_root, ready_root] = [slow, ready].map(|vat| world.introduce(vat, a));
    world.order_upgrade(slow);
    chill(&mut world, slow);
    // A boot reads every module, so this pushes them out of memory again.
    world.set_row_cache_bytes(slow.kernel, 1);
    fill_an_epoch(&mut world, ready);
    world.run_for_ms(10_000);
    world.set_row_cache_bytes(slow.kernel, 64 << 20);
    assert_eq!(ping(&mut world, a, ready_root), FULFILLED);

    world.hold_errands(slow.kernel);
    let call = world.send(a, slow_root, "first", &[], Task::Nothing);
    let mut rounds = 0;
    // Its object, its module and then the compiler each take a round, and only the first holds up the link.
    while world.outcome(call).is_none() {
        world.run_for_ms(100);
        world.release_errands(slow.kernel, true);
        world.run_for_ms(100);
        rounds += 1;
        if rounds == 2 {
            assert_eq!((ping(&mut world, a, ready_root), world.outcome(call)), (FULFILLED, None));
        }
    }
    assert!(rounds > 2 && world.outcome(call) == FULFILLED);
    assert_never_waited(&mut world, slow);
}

#[test]
fn the_rows_of_many_calls_to_one_vat_are_fetched_together() {
    const CALLS: usize = 100;
    let (mut world, [a, b]) = cold_world();
    let objects = [(); CALLS].map(|()| world.share_object(b, a));
    let fill = world.script(|vat| {
        // Enough that one fetch does not reach the next object's.
        (0..16).for_each(|number| vat.set_numbered(vat.this, number, Some(&[])));
        Finish::DONE
    });
    let read = world.script(|vat| {
        assert!(vat.numbered(vat.this, 0).is_some());
        Finish::DONE
    });
    let call_all = |world: &mut World, task| {
        world.crank(a, move |vat| {
            objects.map(|object| {
                let object = vat.get(object);
                vat.notify(object, "go", &[], task)
            })
        })
    };
    call_all(&mut world, fill);
    chill(&mut world, b);

    world.hold_errands(b.kernel);
    call_all(&mut world, read);
    let mut rounds = 0;
    while objects.iter().any(|object| world.deliveries(*object).len() < 2) {
        world.run_for_ms(100);
        world.release_errands(b.kernel, true);
        rounds += 1;
        assert!(rounds < 20, "one at a time, they would take {} rounds", 2 * CALLS);
    }
    assert_never_waited(&mut world, b);
}

#[test]
fn the_results_of_many_queued_calls_are_fetched_together_after_a_checkpoint_has_evicted_them() {
    const CALLS: usize = 100;
    let (mut world, [a, b]) = freezing_world(Limits::default());
    let root = world.introduce(b, a);
    let read = set_entry(&mut world, b);
    chill(&mut world, b);
    assert_eq!(ping(&mut world, a, root), FULFILLED);

    world.hold_errands(b.kernel);
    let calls = world.crank(a, move |vat| {
        let root = vat.get(root);
        [(); CALLS].map(|()| {
            let result = vat.call(root, "read", &[], read);
            vat.follow(result)
        })
    });
    let mut rounds = 0;
    while calls.iter().any(|call| world.outcome(*call).is_none()) {
        world.run_for_ms(100);
        world.release_errands(b.kernel, true);
        rounds += 1;
        assert!(rounds < CALLS / 2, "one at a time, they would take at least {CALLS} rounds");
    }
    assert_never_waited(&mut world, b);
}

#[test]
fn waking_answering_expiring_and_collecting_never_wait_for_the_disk() {
    let (mut world, [a, b]) = cold_world();
    let objects = [(); 10].map(|()| world.share_object(b, a));
    let (answered, promise) = await_open_promise(&mut world, a, b, Some(1000));
    let (overdue, _) = await_open_promise(&mut world, a, b, Some(60));
    [a, b].into_iter().for_each(|vat| chill(&mut world, vat));

    assert!(fulfil(&mut world, b, promise, None));
    objects.into_iter().for_each(|object| world.forget(a, object));
    world.run_for_ms(120_000);
    assert_eq!(world.outcome(answered), FULFILLED);
    assert_eq!(world.outcome(overdue), rejected(Code::Overdue, Effect::Ran));
    assert_eq!(world.rows(b.kernel).exports, 1);
    [a, b].into_iter().for_each(|vat| assert_never_waited(&mut world, vat));
}

/// Each checkpoint leaves every row cold, its own meta row too.
fn freezing_world<const N: usize>(limits: Limits) -> (World, [Vat; N]) {
    let limits = Limits { checkpoint_bytes: 2000, ..limits };
    let setup = Setup { cold_percent: 100, eviction_percent: 100, has_cold_meta: true, ..Setup::default() };
    World::with_setup(1, Setup { limits, ..setup })
}

#[test]
fn a_backlog_drains_after_a_cut_and_a_restart_with_no_wait_for_the_disk() {
    let (mut world, [a, b]) = freezing_world(Limits { slice_rows: 2, ..Limits::default() });
    let (root, revoked) = (world.introduce(b, a), world.share_object(b, a));
    let objects = [(); 60].map(|()| create(&mut world, a));
    world.cut(a.kernel, b.kernel);
    let keep = world.keeping();
    let calls = objects.map(|object| world.send(a, root, "take", &[object], keep));
    let revoke = world.script(|vat| {
        vat.revoke(vat.this);
        Finish::DONE
    });
    let last_calls = [revoke, Task::Nothing].map(|task| world.send(a, revoked, "last", &[], task));
    assert_never_waited(&mut world, a);
    [a, b].into_iter().for_each(|vat| chill(&mut world, vat));

    world.join(a.kernel, b.kernel);
    world.run_until(60_000, |world| world.outcome(calls[20]).is_some());
    world.reset(a.kernel, b.kernel);
    // Each is exported again while the tables are being compared.
    objects.into_iter().for_each(|object| give(&mut world, a, root, object));
    world.run_until_settled();
    assert_eq!(calls.map(|call| world.outcome(call)), [FULFILLED; 60]);
    assert_eq!(
        last_calls.map(|call| world.outcome(call)),
        [FULFILLED, rejected(Code::Revoked, Effect::DidNotRun)]
    );

    objects.into_iter().for_each(|object| world.forget(a, object));
    world.order_termination(b);
    world.run_until_settled();
    assert_eq!(world.audit(a.kernel).difference_count, 0);
    assert_eq!(world.rows(a.kernel).exports, 0);
    [a, b].into_iter().for_each(|vat| assert_never_waited(&mut world, vat));
}

#[test]
fn an_operators_commands_wait_for_cold_rows_off_the_thread_and_list_all_that_is_there() {
    let (mut world, [a, b]) = freezing_world(Limits::default());
    let root = world.introduce(b, a);
    world.cut(a.kernel, b.kernel);
    let calls = [(); 30].map(|()| world.send(a, root, "stranded", &[], Task::Nothing));
    chill(&mut world, a);

    let (paging, peer) = (EVERYTHING, vatkeep_sim::kernel_id(b.kernel));
    let Reply::Outbox(outbox) = world.admin(a.kernel, Command::Outbox { peer, paging }) else { panic!() };
    let stranded = outbox.rows.iter().filter(|entry| entry.method.as_deref() == Some("stranded"));
    assert_eq!(stranded.count(), calls.len());
    let Reply::Calls(waiting) = world.admin(a.kernel, Command::Calls { vat: None, stuck: false, paging })
    else {
        panic!()
    };
    assert_eq!(waiting.rows.len(), calls.len());
    let Reply::Promises(open) = world.admin(a.kernel, Command::Promises { paging }) else { panic!() };
    assert!(open.rows.len() >= calls.len());
    let actions = |world: &mut World| match world.admin(a.kernel, Command::Actions { paging }) {
        Reply::Actions(page) => page.rows.len(),
        _ => panic!(),
    };
    let before = actions(&mut world);

    world.order_upgrade(a);
    world.run_for_ms(1000);
    assert_eq!(actions(&mut world), before + 1, "a command that was put off is recorded once");
    let another = world.deploy(a.kernel);
    world.introduce(b, another);
    assert_never_waited(&mut world, a);
}

/// Makes 40 calls, takes their answers while the outbox is too cold to trim, and is killed.
fn answer_behind_a_cold_outbox(send: fn(&mut World, Vat, Id) -> Id) -> (World, Vat, [Id; 40]) {
    let limits = Limits { checkpoint_bytes: 2000, ..Limits::default() };
    let setup = Setup { cold_percent: 100, eviction_percent: 100, limits, ..Setup::default() };
    let (mut world, [a, b]) = World::with_setup(1, setup);
    let object = world.share_object(b, a);
    assert_eq!(ping(&mut world, a, object), FULFILLED);

    // The calls leave from memory, and a checkpoint lets go of them before they are acknowledged.
    let machine = world.machine_of(b.kernel);
    world.run_for_ms(10);
    world.pause_machine(machine);
    let calls = [(); 40].map(|()| send(&mut world, a, object));
    world.run_for_ms(500);
    assert_eq!(world.outcome(calls[0]), None);
    world.keep_cold(a.kernel, OUTBOX_TABLE);
    world.resume_machine(machine);
    world.run_for_ms(1000);
    assert!(world.peer(a.kernel, b.kernel).is_some_and(|peer| peer.outbox_bytes > 0), "it has trimmed");

    world.kill(a.kernel);
    (world, a, calls)
}

fn pay(world: &mut World, vat: Vat, object: Id) -> Id {
    world.send(vat, object, "pay", &[], Task::Nothing)
}

fn begin_anew(world: &mut World, vat: Vat) {
    world.order_new_incarnation(vat.kernel);
    world.start(vat.kernel);
    world.run_until_settled();
}

#[test]
fn a_failed_send_is_reported_once_though_its_outbox_was_too_cold_to_trim() {
    let (mut world, a, sends) = answer_behind_a_cold_outbox(|world, a, object| {
        let throw = world.script(|_| Finish::Fail(Code::Threw));
        world.crank(a, move |vat| {
            let object = vat.get(object);
            vat.notify(object, "pay", &[], throw)
        })
    });

    begin_anew(&mut world, a);

    assert_eq!(sends.map(|send| world.outcome(send)), [rejected(Code::Threw, Effect::DidNotRun); 40]);
    assert_eq!(dead_letters(&mut world, a.kernel).len(), 0);
}

#[test]
fn an_answered_call_is_no_dead_letter_though_its_outbox_was_too_cold_to_trim() {
    let (mut world, a, calls) = answer_behind_a_cold_outbox(pay);

    begin_anew(&mut world, a);

    assert_eq!(calls.map(|call| world.outcome(call)), [FULFILLED; 40]);
    assert_eq!(dead_letters(&mut world, a.kernel).len(), 0);
}

#[test]
fn a_trim_that_a_crash_forestalled_is_done_after_it() {
    let (mut world, a, _) = answer_behind_a_cold_outbox(pay);

    world.isolate(a.kernel);
    world.start(a.kernel);
    world.run_for_ms(5000);

    let status = world.status(a.kernel).expect("it is running");
    assert_eq!((status.outbox_entries, status.outbox_bytes), (0, 0));
}

#[test]
fn a_step_reads_only_the_part_of_a_promises_queue_that_it_moves() {
    let limits = Limits { checkpoint_bytes: 20_000, promise_queue_entries: 4000, ..Limits::default() };
    let (mut world, [a]) = World::with_setup(1, Setup { checkpoint_us: 100_000, ..large(limits) });
    let (gate, target) = (open(&mut world, a, Some(DAY_S)), create(&mut world, a));
    for _ in 0..40 {
        world.crank(a, move |vat| {
            let gate = vat.get(gate);
            vat.padding = 2000;
            (0..100).for_each(|_| _ = vat.notify(gate, "post", &[], Task::Nothing));
            vat.padding = 0;
        });
    }
    world.run_for_ms(10_000);
    let finish = world.script(move |vat| {
        let (resolver, target) = (vat.resolver(gate), vat.get(target));
        vat.resolve(resolver, Some(Answer::Just(target)));
        Finish::DONE
    });
    submit(&mut world, a, finish, true);
    world.run_for_ms(300);

    world.kill(a.kernel);
    world.start(a.kernel);
    world.run_for_ms(300);

    let cached = world.cached_row_bytes(a.kernel);
    let moved = world.status(a.kernel).expect("it is running").queued;
    assert!((1..2000).contains(&moved), "{moved} calls have moved");
    assert!(cached < 3 << 20, "{cached} bytes were read");
    assert!(world.run_until(120_000, |world| world.deliveries(target).len() == 4000));
}

/// A vat on a disk whose reads take up to `read_us`, and objects of its own that are not in memory.
fn archive(objects: usize, read_us: u64) -> (World, [Vat; 2], Id, Vec<Id>) {
    let (mut world, [a, cold]) =
        World::with_setup(1, Setup { cold_percent: 100, ..large(Limits::default()) });
    let root = world.introduce(cold, a);
    let objects = Vec::from_iter((0..objects).map(|_| create(&mut world, cold)));
    let filler = world.deploy(cold.kernel);
    fill_an_epoch(&mut world, filler);
    chill(&mut world, cold);
    assert_eq!(ping(&mut world, a, root), FULFILLED);
    world.slow_down_reads(cold, read_us);
    (world, [a, cold], root, objects)
}

fn reading(world: &mut World, objects: &[Id]) -> Task {
    let objects = objects.to_vec();
    world.script(move |vat| {
        for object in &objects {
            let object = vat.get(*object);
            vat.held_by(object);
        }
        Finish::DONE
    })
}

#[test]
fn calls_that_queue_behind_slow_reads_run_or_are_shed_within_a_minute() {
    let (mut world, [a, _], root, objects) = archive(2000, 100_000);
    let reads = Vec::from_iter(objects.chunks(4).map(|some| reading(&mut world, some)));
    let calls = world.crank(a, move |vat| {
        let root = vat.get(root);
        Vec::from_iter(reads.iter().map(|read| {
            let result = vat.call(root, "read", &[], *read);
            vat.follow(result)
        }))
    });

    world.run_for_ms(45_000);

    let count = |outcome| calls.iter().filter(|call| world.outcome(**call) == outcome).count();
    assert_eq!(count(None), 0);
    assert!(count(FULFILLED) > 0 && count(rejected(Code::QueueFull, Effect::DidNotRun)) > 0);
}

#[test]
fn a_crank_that_misses_row_after_row_never_holds_the_thread() {
    let (mut world, [a, cold], root, objects) = archive(600, 500);
    let read = reading(&mut world, &objects);

    let call = world.send(a, root, "read", &[], read);

    assert!(world.run_until(60_000, |world| world.outcome(call) == FULFILLED));
    assert_never_waited(&mut world, cold);
    assert!(world.status(cold.kernel).unwrap().counters.cranks_run_aside > 0);
}

//! One long value goes to so many callers that the copies would fill the disk twice.

mod endings;

use vatkeep_sim::Crank;
use vatkeep_store::Disk;

use crate::*;

const DISK_BYTES: u64 = 30 << 20;
const VALUE_BYTES: u32 = 200_000;
const CALLS: usize = 300;

fn small_disks<const N: usize>(count: usize) -> (World, [Vat; N]) {
    let setup = Setup { checkpoint_us: 100_000, socket_bytes: 1 << 20, ..large(Limits::default()) };
    let (mut world, vats) = World::with_setup(1, setup);
    for vat in &vats[..count] {
        world.disk(vat.kernel).set_capacity(Some(DISK_BYTES));
        world.lose_power_and_recover(vat.kernel);
    }
    (world, vats)
}

/// How a call comes by its long value.
type Way = fn(&mut World, Id) -> Task;

fn following(world: &mut World, promise: Id) -> Task {
    world.script(move |vat| Finish::with(vat.get(promise)))
}

fn resuming(world: &mut World, promise: Id) -> Task {
    let answer = long_answer(world);
    world.script(move |vat| Finish::wait_for(&[vat.get(promise)], answer))
}

fn long_answer(world: &mut World) -> Task {
    world.script(|vat| {
        vat.padding = VALUE_BYTES;
        Finish::DONE
    })
}

fn long_row(world: &mut World) -> Task {
    row_of(world, VALUE_BYTES)
}

fn row_of(world: &mut World, bytes: u32) -> Task {
    world.script(move |vat| {
        vat.padding = bytes;
        let object = vat.create(&[]);
        vat.padding = 0;
        vat.keep(object);
        Finish::DONE
    })
}

/// Makes calls whose results are seen and not kept.
fn make_calls(world: &mut World, caller: Vat, target: Id, task: Task) -> Vec<Id> {
    let call = |_| {
        world.crank(caller, move |vat| {
            let target = vat.get(target);
            let result = vat.call(target, "await", &[], task);
            vat.follow(result)
        })
    };
    (0..CALLS).map(call).collect()
}

/// Has calls wait for a promise of `decider`.
fn wait_at(world: &mut World, decider: Vat, caller: Vat, way: Way) -> (Id, Vec<Id>) {
    let (root, promise) = (world.introduce(decider, caller), open(world, decider, Some(DAY_S)));
    let task = way(world, promise);
    let calls = make_calls(world, caller, root, task);
    world.run_until_quiet();
    (promise, calls)
}

/// Calls from the second kernel wait for a promise of the first.
fn waiting_calls() -> (World, [Vat; 2], Id, Vec<Id>) {
    let (mut world, [a, b]) = small_disks(1);
    let (promise, calls) = wait_at(&mut world, a, b, following);
    (world, [a, b], promise, calls)
}

fn assert_room_is_left(world: &World, vat: Vat) {
    assert_leaves_room(world.disk(vat.kernel).used_bytes());
}

fn assert_leaves_room(used: u64) {
    assert!(used < DISK_BYTES - (2 << 20), "{used} bytes are used");
}

fn assert_refuses_clients(world: &mut World, vat: Vat) {
    let (_, reply) = world.call(world.root(vat), &[], Task::Nothing);
    assert!(matches!(reply, vatkeep_kernel::Reply::Refused(vatkeep_kernel::Refusal::Busy(_))), "{reply:?}");
}

fn publish(world: &mut World, vat: Vat, promise: Id) {
    publish_all(world, vat, vec![promise]);
}

fn publish_all(world: &mut World, vat: Vat, promises: Vec<Id>) {
    world.crank(vat, move |vat| {
        for promise in &promises {
            let resolver = vat.resolver(*promise);
            vat.padding = VALUE_BYTES;
            vat.resolve(resolver, Some(Answer::Value(vec![])));
            vat.padding = 0;
        }
    });
}

fn assert_all_settle(world: &mut World, calls: &[Id]) {
    let settled = |world: &World| calls.iter().filter(|&&call| world.outcome(call) == FULFILLED).count();
    world.run_until(60_000, |world| world.outcome(calls[CALLS - 1]).is_some() && settled(world) == CALLS);
    assert_eq!(settled(world), CALLS, "not all calls were fulfilled");
}

#[test]
fn a_kernel_logs_no_more_than_it_has_room_to_checkpoint() {
    let (mut world, [a, _], promise, calls) = waiting_calls();

    publish(&mut world, a, promise);

    assert_all_settle(&mut world, &calls);
}

#[test]
fn copies_for_a_peer_that_is_away_leave_room_to_drain_them_however_often_the_kernel_restarts() {
    let (mut world, [a, b], promise, calls) = waiting_calls();
    world.cut(a.kernel, b.kernel);

    publish(&mut world, a, promise);
    for _ in 0..12 {
        world.run_for_ms(5000);
        world.kill(a.kernel);
        world.start(a.kernel);
    }
    world.run_for_ms(5000);
    // The store has refilled its reserve, which it gives up when the room is needed.
    let disk = world.disk(a.kernel);
    assert_leaves_room(disk.used_bytes() - disk.open("reserve").unwrap().size().unwrap());
    world.join(a.kernel, b.kernel);

    assert_all_settle(&mut world, &calls);
}

fn owe_each_other(way: Way) {
    let (mut world, [a, b]) = small_disks(2);
    let (at_a, from_b) = wait_at(&mut world, a, b, way);
    let (at_b, from_a) = wait_at(&mut world, b, a, way);
    world.cut(a.kernel, b.kernel);

    publish(&mut world, a, at_a);
    publish(&mut world, b, at_b);
    world.run_for_ms(5000);
    world.join(a.kernel, b.kernel);

    assert_all_settle(&mut world, &from_a);
    assert_all_settle(&mut world, &from_b);
}

#[test]
fn two_kernels_that_owe_each_other_long_messages_take_each_others() {
    owe_each_other(following);
    owe_each_other(resuming);
}

fn owe_two_peers(way: Way) {
    let (mut world, [a, b, c]) = small_disks(1);
    let root = world.introduce(a, c);
    let (for_b, from_b) = wait_at(&mut world, a, b, way);
    let (for_c, from_c) = wait_at(&mut world, a, c, way);
    world.cut(a.kernel, b.kernel);
    world.cut(a.kernel, c.kernel);

    // Both in one crank, since clients are refused once the disk is full.
    publish_all(&mut world, a, vec![for_b, for_c]);
    world.run_for_ms(5000);
    world.join(a.kernel, c.kernel);

    assert_all_settle(&mut world, &from_c);
    assert_eq!(ping(&mut world, c, root), FULFILLED);
    world.lose_power_and_recover(a.kernel);
    world.join(a.kernel, b.kernel);
    assert_all_settle(&mut world, &from_b);
}

#[test]
fn copies_for_a_peer_that_is_away_hold_up_no_other_peer() {
    owe_two_peers(following);
    owe_two_peers(resuming);
}

#[test]
fn retiring_the_peer_that_is_owed_the_copies_makes_no_more() {
    for way in [following, resuming] {
        let (mut world, [a, b, c]) = small_disks(1);
        let root = world.introduce(a, c);
        let (promise, _) = wait_at(&mut world, a, b, way);
        world.cut(a.kernel, b.kernel);
        publish(&mut world, a, promise);
        world.run_for_ms(5000);

        world.order_retirement(a.kernel, b.kernel);
        world.run_for_ms(30_000);

        assert!(world.peer(a.kernel, b.kernel).is_some_and(|peer| peer.retired));
        assert_eq!(ping(&mut world, c, root), FULFILLED);
        assert_eq!(world.rows(a.kernel).suspended_calls, 0);
        assert_room_is_left(&world, a);
    }
}

#[test]
fn long_values_that_are_passed_on_for_a_peer_that_is_away_leave_room_to_drain_them() {
    let (mut world, [a, b, c]) = small_disks(1);
    let (far, promise) = (world.introduce(c, a), open(&mut world, c, Some(DAY_S)));
    let (root, follow) = (world.introduce(a, b), following(&mut world, promise));
    let relay = world.script(move |vat| {
        let far = vat.get(far);
        Finish::with(vat.call(far, "await", &[], follow))
    });
    let calls = make_calls(&mut world, b, root, relay);
    world.run_until_quiet();
    world.cut(a.kernel, b.kernel);

    publish(&mut world, c, promise);
    world.run_for_ms(20_000);

    assert_room_is_left(&world, a);
    world.join(a.kernel, b.kernel);
    assert_all_settle(&mut world, &calls);
}

#[test]
fn reads_of_long_values_are_declined_while_their_answers_have_no_room() {
    let (mut world, [a, b]) = small_disks(1);
    let (root, read) = (world.introduce(a, b), long_answer(&mut world));
    world.cut(a.kernel, b.kernel);
    let calls = make_calls(&mut world, b, root, read);

    world.join(a.kernel, b.kernel);
    world.run_until(60_000, |world| world.outcome(calls[CALLS - 1]).is_some());
    world.run_for_ms(5000);

    let ends = [FULFILLED, rejected(Code::QueueFull, Effect::DidNotRun)];
    assert!(calls.iter().all(|call| ends.contains(&world.outcome(*call))));
    assert_room_is_left(&world, a);
}

#[test]
fn short_messages_that_drain_do_not_pass_for_long_ones_that_are_added() {
    drain_short_messages(following);
    drain_short_messages(resuming);
}

fn drain_short_messages(way: Way) {
    let (mut world, [a, b, c]) = small_disks(1);
    let (root, far) = (world.introduce(a, c), world.introduce(c, a));
    let (promise, _) = wait_at(&mut world, a, b, way);
    world.cut(a.kernel, b.kernel);
    world.cut(a.kernel, c.kernel);
    for _ in 0..10 {
        world.crank(a, move |vat| {
            let far = vat.get(far);
            (0..500).for_each(|_| _ = vat.notify(far, "short", &[], Task::Nothing));
        });
    }
    publish(&mut world, a, promise);
    world.run_for_ms(5000);

    world.join(a.kernel, c.kernel);
    world.run_for_ms(30_000);

    assert_eq!(world.peer(a.kernel, c.kernel).map(|peer| peer.outbox_entries), Some(0));
    assert_eq!(ping(&mut world, c, root), FULFILLED);
}

/// The values of settled promises follow the entry that mentions them, and nothing may overtake them.
#[test]
fn long_values_inside_one_message_for_a_peer_that_is_away_are_not_copied() {
    let (mut world, [a, b, c]) = small_disks(1);
    let (root, taker) = (world.introduce(a, c), world.introduce(b, a));
    let promises = Vec::from_iter((0..40).map(|_| open(&mut world, a, Some(DAY_S))));
    promises.iter().for_each(|promise| publish(&mut world, a, *promise));
    world.cut(a.kernel, b.kernel);

    let read = world.script(|vat| {
        vat.args.clone().into_iter().for_each(|promise| _ = vat.outcome(promise));
        Finish::DONE
    });
    let take = world.script(move |vat| Finish::wait_for(&vat.args.clone(), read));
    let send = world.script(move |vat| {
        let (taker, promises) = (vat.get(taker), Vec::from_iter(promises.iter().map(|id| vat.get(*id))));
        vat.notify(taker, "take", &promises, take);
        Finish::DONE
    });
    world.send(c, root, "send", &[], send);
    world.run_for_ms(5000);

    assert_eq!(ping(&mut world, c, root), FULFILLED);
    assert_room_is_left(&world, a);
    world.lose_power_and_recover(a.kernel);
    world.join(a.kernel, b.kernel);
    world.run_until_settled();
    assert!(world.deliveries(taker).contains(&"take"));
    world.add_space(a.kernel);
    world.assert_all_is_collected();
}

/// The second kernel answers calls of the first, which keeps their long results.
fn keep_results() -> (World, [Vat; 3], Vec<Id>) {
    let (mut world, [a, b, c]) = small_disks(1);
    let (root, promise) = (world.introduce(b, a), open(&mut world, b, Some(DAY_S)));
    world.introduce(a, b);
    world.introduce(a, c);
    let follow = following(&mut world, promise);
    let calls = Vec::from_iter((0..CALLS).map(|_| world.send(a, root, "await", &[], follow)));
    world.run_until_quiet();
    publish(&mut world, b, promise);
    world.run_for_ms(20_000);
    (world, [a, b, c], calls)
}

#[test]
fn long_results_that_do_not_fit_wait_in_their_stream_until_there_is_space() {
    let (mut world, [a, _, c], calls) = keep_results();
    let root = world.root(a).label.id;

    for _ in 0..12 {
        world.lose_power_and_recover(a.kernel);
        world.run_for_ms(5000);
    }

    assert_room_is_left(&world, a);
    assert_eq!(ping(&mut world, c, root), FULFILLED);
    assert_refuses_clients(&mut world, a);
    world.add_space(a.kernel);
    assert_all_settle(&mut world, &calls);
}

/// A result can be neither refused nor overtaken.
#[test]
#[should_panic(expected = "its stream waits")]
fn known_issue_a_peers_calls_wait_behind_its_long_result_that_does_not_fit() {
    let (mut world, [a, b, _], _) = keep_results();
    let root = world.root(a).label.id;

    assert!(ping(&mut world, b, root).is_some(), "its stream waits");
}

#[test]
fn calls_that_have_begun_wait_to_store_long_rows_until_there_is_space() {
    let (mut world, [a, b]) = small_disks(1);
    let root = world.introduce(a, b);
    let (promise, calls) = wait_at(&mut world, a, b, |world, promise| {
        let store = long_row(world);
        world.script(move |vat| Finish::wait_for(&[vat.get(promise)], store))
    });

    fulfil(&mut world, a, promise, None);
    world.run_for_ms(20_000);
    world.lose_power_and_recover(a.kernel);
    world.run_for_ms(5000);

    assert_room_is_left(&world, a);
    assert_eq!(ping(&mut world, b, root), FULFILLED);
    assert_refuses_clients(&mut world, a);
    world.add_space(a.kernel);
    assert_all_settle(&mut world, &calls);
}

#[test]
fn promises_that_follow_one_long_value_share_it() {
    let (mut world, [a, b]) = small_disks(1);
    let (root, promise) = (world.introduce(a, b), open(&mut world, a, Some(DAY_S)));
    let (own, follow) = (create(&mut world, a), following(&mut world, promise));
    let calls = Vec::from_iter((0..CALLS).map(|_| world.send(a, own, "await", &[], follow)));
    world.run_until_quiet();

    publish(&mut world, a, promise);

    assert_all_settle(&mut world, &calls);
    assert_room_is_left(&world, a);
    world.add_space(a.kernel);
    world.forget(a, promise);
    world.lose_power_and_recover(a.kernel);
    let last = following(&mut world, calls[CALLS - 1]);
    let read = world.send(b, root, "read", &[], last);
    world.run_until_settled();
    assert_eq!(world.outcome(read), FULFILLED);
    world.assert_all_is_collected();
}

#[test]
fn clients_keys_share_one_long_value() {
    let (mut world, [a]) = small_disks(1);
    let promise = open(&mut world, a, Some(DAY_S));
    let follow = following(&mut world, promise);
    let (calls, requests): (Vec<_>, Vec<_>) =
        (0..CALLS).map(|_| world.prepare_call(world.root(a), &[], follow, true)).unzip();
    for request in &requests {
        let id = world.submit(a.kernel, request.clone(), |_, _, _| {});
        world.run_for_ms(5);
        world.hang_up(id);
    }

    publish(&mut world, a, promise);
    world.run_for_ms(5000);
    world.lose_power_and_recover(a.kernel);

    assert!(world.longest_record_bytes() < 2 << 20, "a record has {} bytes", world.longest_record_bytes());
    assert_room_is_left(&world, a);
    for (call, request) in calls.iter().zip(requests) {
        let reply = world.ask(a.kernel, request);
        world.read_reply(a.kernel, *call, reply, true);
    }
    assert_all_settle(&mut world, &calls);
}

#[test]
fn a_dead_letter_keeps_the_last_copy_of_a_long_value() {
    let (mut world, [a, b], promise, _) = waiting_calls();
    world.cut(a.kernel, b.kernel);
    // The calls then hold all that is left of it.
    world.crank(a, move |vat| {
        let resolver = vat.resolver(promise);
        vat.forget(promise);
        vat.padding = VALUE_BYTES;
        vat.resolve(resolver, Some(Answer::Value(vec![])));
        vat.padding = 0;
    });
    world.run_for_ms(5000);

    world.order_retirement(a.kernel, b.kernel);
    world.run_for_ms(30_000);

    let (mut last, mut next) = (None, Some(0));
    while let Some(from) = next {
        let list = Command::DeadLetters { export: true, paging: Paging { from, ..EVERYTHING } };
        let Reply::DeadLetters(page) = world.admin(a.kernel, list) else { panic!("no list of dead letters") };
        next = page.next;
        last = page.rows.into_iter().rfind(|letter| letter.entry.kind == "resolution").or(last);
    }
    assert!(last.and_then(|letter| letter.body).is_some_and(|hex| hex.len() > VALUE_BYTES as usize));
    assert_room_is_left(&world, a);
}

#[test]
fn a_send_does_not_overtake_long_resolutions() {
    let (mut world, [a, b], promise, calls) = waiting_calls();
    let (root, reader) = (world.introduce(a, b), world.introduce(b, a));
    let follow = following(&mut world, promise);
    let last = world.send(b, root, "await", &[], follow);
    world.run_until_quiet();
    let check = world.script(move |vat| {
        let last = vat.get(last);
        assert!(vat.has_settled(last), "the send came first");
        Finish::DONE
    });
    let tell = world.script(move |vat| {
        let reader = vat.get(reader);
        Finish::with(vat.call(reader, "check", &[], check))
    });

    let told = world.crank(a, move |vat| {
        let (resolver, teller) = (vat.resolver(promise), vat.create(&[]));
        vat.padding = VALUE_BYTES;
        vat.resolve(resolver, Some(Answer::Value(vec![])));
        vat.padding = 0;
        let result = vat.call(teller, "tell", &[], tell);
        vat.follow(result)
    });

    assert_all_settle(&mut world, &calls);
    world.run_for_ms(5000);
    assert_eq!(world.outcome(told), FULFILLED);
}

/// The first kernel's disk is full of long messages for the second, which is away.
fn cram(world: &mut World, [a, b]: [Vat; 2]) {
    let (promise, _) = wait_at(world, a, b, resuming);
    world.cut(a.kernel, b.kernel);
    publish(world, a, promise);
    world.run_for_ms(5000);
}

#[test]
fn a_call_that_has_begun_may_send_a_little_to_a_peer_that_is_away() {
    let (mut world, [a, b, c]) = small_disks(1);
    let (root, away) = (world.introduce(a, c), world.introduce(b, a));
    let post = world.script(move |vat| {
        let away = vat.get(away);
        vat.padding = 1000;
        vat.notify(away, "post", &[], Task::Nothing);
        vat.padding = 0;
        Finish::DONE
    });
    let (promise, finish) = promise_to_settle_later(&mut world, a, 0);
    let wait = world.script(move |vat| Finish::wait_for(&[vat.get(promise)], post));
    let call = world.send(c, root, "await", &[], wait);
    cram(&mut world, [a, b]);

    world.send(c, root, "finish", &[], finish);
    world.run_for_ms(5000);

    assert_eq!(world.outcome(call), FULFILLED);
}

/// An open promise, and a task that fulfils it with a value of that size.
fn promise_to_settle_later(world: &mut World, decider: Vat, bytes: u32) -> (Id, Task) {
    let promise = open(world, decider, Some(DAY_S));
    let finish = world.script(move |vat| {
        let resolver = vat.resolver(promise);
        vat.padding = bytes;
        vat.resolve(resolver, Some(Answer::Value(vec![])));
        vat.padding = 0;
        Finish::DONE
    });
    (promise, finish)
}

#[test]
fn an_answer_for_a_peer_that_is_away_does_not_hold_up_the_stream_that_brings_it() {
    relay_answers(1, 1000);
    relay_answers(CALLS, 10_000);
}

fn relay_answers(count: usize, bytes: u32) {
    let (mut world, [a, b, c]) = small_disks(1);
    let (far, for_b, for_c) = (world.introduce(c, a), world.introduce(a, b), world.introduce(a, c));
    let (promise, finish) = promise_to_settle_later(&mut world, c, bytes);
    let follow = following(&mut world, promise);
    let relay = world.script(move |vat| {
        let far = vat.get(far);
        Finish::with(vat.call(far, "await", &[], follow))
    });
    (0..count).for_each(|_| _ = world.send(b, for_b, "relay", &[], relay));
    let own = world.crank(c, |vat| {
        let object = vat.create(&[]);
        vat.keep(object)
    });
    cram(&mut world, [a, b]);

    world.send(c, own, "finish", &[], finish);
    world.run_for_ms(5000);

    assert_eq!(ping(&mut world, c, for_c), FULFILLED);
}

#[test]
fn a_call_that_would_fulfil_a_promise_with_a_long_value_for_a_peer_that_is_away_is_declined() {
    let (mut world, [a, b, c]) = small_disks(1);
    let (for_b, for_c) = (world.introduce(a, b), world.introduce(a, c));
    let (promise, finish) = promise_to_settle_later(&mut world, a, VALUE_BYTES);
    let follow = following(&mut world, promise);
    world.send(b, for_b, "await", &[], follow);
    cram(&mut world, [a, b]);

    let call = world.send(c, for_c, "finish", &[], finish);
    world.run_for_ms(5000);

    assert_eq!(world.outcome(call), rejected(Code::QueueFull, Effect::DidNotRun));
}

/// Peers' calls that each finish something, and send a little to the peer that is away. Restarts come between so many of them.
fn finish_many(between_restarts: usize) {
    let (mut world, [a, b, c]) = small_disks(1);
    let (root, away) = (world.introduce(a, c), world.introduce(b, a));
    let objects = world.crank(a, |vat| {
        Vec::from_iter((0..1200).map(|_| {
            let object = vat.create(&[]);
            vat.keep(object)
        }))
    });
    cram(&mut world, [a, b]);
    let outbox_bytes =
        |world: &mut World| world.peer(a.kernel, b.kernel).expect("they have met").outbox_bytes;
    let before = outbox_bytes(&mut world);

    for objects in objects.chunks(between_restarts) {
        for &object in objects {
            let finish = world.script(move |vat| {
                let (away, object) = (vat.get(away), vat.get(object));
                vat.revoke(object);
                vat.padding = 15_000;
                vat.notify(away, "post", &[], Task::Nothing);
                vat.padding = 0;
                Finish::DONE
            });
            world.send(c, root, "finish", &[], finish);
        }
        world.run_for_ms(5000);
        world.lose_power_and_recover(a.kernel);
    }

    assert_eq!(ping(&mut world, c, root), FULFILLED);
    assert_room_is_left(&world, a);
    let added = outbox_bytes(&mut world) - before;
    assert!(added < 5 << 19, "{added} bytes were added");
}

#[test]
fn calls_that_finish_something_send_a_peer_that_is_away_no_more_than_there_is_room_for() {
    finish_many(1200);
}

#[test]
fn a_restart_gives_no_new_share_of_the_last_room() {
    finish_many(50);
}

#[test]
fn long_answers_for_a_peer_that_acknowledges_nothing_are_bounded_in_bytes() {
    let limits = Limits { peer_outbox_bytes: 4 << 20, ..Limits::default() };
    let (mut world, [a, b]) = World::with_setup(1, large(limits));
    let (root, read) = (world.introduce(a, b), long_answer(&mut world));
    assert_eq!(ping(&mut world, b, root), FULFILLED);
    world.cut_one_way(a.kernel, b.kernel);

    world.crank(b, move |vat| {
        let root = vat.get(root);
        (0..CALLS).for_each(|_| _ = vat.call(root, "read", &[], read));
    });
    world.run_for_ms(1000);

    let outbox = world.peer(a.kernel, b.kernel).expect("they have met").outbox_bytes;
    assert!((2 << 20..3 << 20).contains(&outbox), "{outbox} bytes wait");
    world.heal();
    world.assert_all_is_collected();
}

/// Each entry has references of its own, and nothing may overtake it.
#[test]
#[should_panic(expected = "the kernel has stalled")]
fn known_issue_megabytes_of_references_for_a_peer_that_is_away_stall_the_kernel() {
    let (mut world, [a, b, c]) = small_disks(1);
    let root = world.introduce(a, c);
    let (promise, _) = wait_at(&mut world, a, b, following);
    world.cut(a.kernel, b.kernel);

    world.crank(a, move |vat| {
        let resolver = vat.resolver(promise);
        vat.resolve(resolver, Some(Answer::Value(vec![vat.root; 5000])));
    });
    world.run_for_ms(5000);

    assert!(ping(&mut world, c, root).is_some(), "the kernel has stalled");
}

/// Each answer that drains is taken for copies, so the kernel stalls later. But it too needs room, so they cannot use that up.
#[test]
fn copies_for_a_peer_that_is_away_leave_room_while_long_answers_go_to_another() {
    let (mut world, [a, b, c]) = small_disks(1);
    let (for_b, for_c) = (world.introduce(a, b), world.introduce(a, c));
    let round = |_| {
        let (promise, gate) = (open(&mut world, a, Some(DAY_S)), open(&mut world, c, Some(DAY_S)));
        let follow = following(&mut world, promise);
        let calls = [(); 10].map(|()| world.send(b, for_b, "await", &[], follow));
        let decide = world.script(move |vat| {
            let resolver = vat.resolver(promise);
            vat.resolve(resolver, Some(Answer::Value(vec![vat.root; 500])));
            Finish::DONE
        });
        give(&mut world, c, for_c, gate);
        world.run_until_quiet();
        let answer = world.script(|vat| {
            vat.padding = 120_000;
            Finish::DONE
        });
        for task in [decide, answer] {
            let wait = world.script(move |vat| Finish::wait_for(&[vat.get(gate)], task));
            world.send(c, for_c, "await", &[], wait);
        }
        (gate, calls[0])
    };
    let (gates, calls): (Vec<_>, Vec<_>) = (0..CALLS).map(round).unzip();
    world.run_until_quiet();
    world.cut(a.kernel, b.kernel);

    for gate in gates {
        fulfil(&mut world, c, gate, None);
        world.run_for_ms(200);
    }

    assert!(world.peer(a.kernel, b.kernel).is_some_and(|peer| peer.outbox_bytes > 3 << 20));
    world.lose_power_and_recover(a.kernel);
    assert_room_is_left(&world, a);
    world.join(a.kernel, b.kernel);
    assert_all_settle(&mut world, &calls);
}

/// The first kernel is in the last of its room, and its second peer can tell whether it answers.
fn near_the_end(world: &mut World, [a, _, c]: [Vat; 3]) -> Id {
    let root = world.introduce(a, c);
    leave_spare(world, a, 11 << 20);
    root
}

fn leave_spare(world: &mut World, vat: Vat, bytes: u64) {
    let used = world.disk(vat.kernel).used_bytes();
    world.disk(vat.kernel).set_capacity(Some(used + bytes));
    world.lose_power_and_recover(vat.kernel);
}

/// Until clients are refused.
fn fill(world: &mut World, vat: Vat) {
    leave_spare(world, vat, 0);
    let store = long_row(world);
    while let (_, vatkeep_kernel::Reply::Outcome(_)) = world.call(world.root(vat), &[], store) {
        world.run_for_ms(200);
    }
}

#[test]
fn long_sends_that_fit_do_not_stall_the_kernel() {
    for is_pipelined in [false, true] {
        let (mut world, [a, b, c]) = small_disks(0);
        let (away, gate) = (world.introduce(b, a), open(&mut world, a, Some(DAY_S)));
        let post = move |vat: &mut Crank<'_>, target| {
            let target = vat.get(target);
            vat.padding = 1_700_000;
            (0..2).for_each(|_| _ = vat.notify(target, "post", &[], Task::Nothing));
            vat.padding = 0;
            Finish::DONE
        };
        let first = world.script(move |vat| match is_pipelined {
            true => post(vat, gate),
            false => Finish::wait_for(&[vat.get(gate)], vat.script(move |vat| post(vat, away))),
        });
        world.crank(a, move |vat| _ = vat.notify(vat.root, "begin", &[], first));
        world.run_for_ms(5000);
        let root = near_the_end(&mut world, [a, b, c]);
        world.cut(a.kernel, b.kernel);

        fulfil(&mut world, a, gate, Some(away));
        world.run_for_ms(5000);

        assert!(world.peer(a.kernel, b.kernel).is_some_and(|peer| peer.outbox_bytes > 3 << 20));
        assert_eq!(ping(&mut world, c, root), FULFILLED);
    }
}

#[test]
fn a_key_keeps_a_long_value_and_nothing_that_it_refers_to() {
    let (mut world, [a, b, c]) = small_disks(0);
    near_the_end(&mut world, [a, b, c]);
    let before = world.rows(a.kernel);
    let answer = world.script(|vat| {
        let object = vat.create(&[]);
        vat.padding = 1000;
        Finish::Return(Answer::Value(vec![object]))
    });
    let (call, request) = world.prepare_call(world.root(a), &[], answer, true);
    let reply = world.ask(a.kernel, request.clone());

    let urls = world.read_reply(a.kernel, call, reply.clone(), false).expect("it was fulfilled");
    world.ask(a.kernel, vatkeep_kernel::Request::Revoke(urls[0].token));
    world.run_for_ms(5000);

    let after = world.rows(a.kernel);
    assert_eq!((after.objects, after.promises), (before.objects, before.promises));
    assert_eq!(format!("{:?}", world.ask(a.kernel, request)), format!("{reply:?}"));
}

#[test]
fn notices_wait_to_store_long_rows_until_there_is_space() {
    for is_break in [false, true] {
        let (mut world, [a, _, c]) = small_disks(1);
        let (other, target) = (world.deploy(a.kernel), create(&mut world, a));
        let (root, gate) = (world.introduce(other, c), open(&mut world, a, Some(DAY_S)));
        let store = long_row(&mut world);
        world.on_notice(a, store);

        world.crank(a, move |vat| {
            let (target, gate) = (vat.get(target), vat.get(gate));
            for _ in 0..CALLS {
                if is_break { vat.watch(target) } else { _ = vat.notify(gate, "fail", &[], Task::Nothing) }
            }
        });
        world.crank(a, move |vat| {
            let (target, resolver) = (vat.get(target), vat.resolver(gate));
            vat.revoke(target);
            vat.resolve(resolver, None);
        });
        world.run_for_ms(20_000);
        assert_room_is_left(&world, a);
        world.lose_power_and_recover(a.kernel);
        world.run_for_ms(5000);

        assert_room_is_left(&world, a);
        assert_eq!(ping(&mut world, c, root), FULFILLED);
        assert_refuses_clients(&mut world, other);
        world.add_space(a.kernel);
        world.run_for_ms(30_000);
        let status = world.status(a.kernel).expect("it is running");
        assert!(status.queued == 0 && status.rows.objects > CALLS as u64, "{status:?}");
    }
}

#[test]
fn keys_copy_no_long_value_until_its_promise_is_collected() {
    const VALUES: u64 = 30;
    let (mut world, [a, c]) = small_disks(0);
    let (root, (gate, open_gate)) = (world.introduce(a, c), promise_to_settle_later(&mut world, a, 0));
    let (mut values, mut requests) = (Vec::new(), Vec::new());
    for _ in 0..VALUES {
        let (value, finish) = promise_to_settle_later(&mut world, a, 1_000_000);
        world.call(world.root(a), &[], finish);
        let follow = following(&mut world, value);
        let wait = world.script(move |vat| Finish::wait_for(&[vat.get(gate)], follow));
        let (_, request) = world.prepare_call(world.root(a), &[], wait, true);
        let id = world.submit(a.kernel, request.clone(), |_, _, _| {});
        world.run_for_ms(500);
        world.hang_up(id);
        values.push(value);
        requests.push(request);
    }
    world.run_for_ms(10_000);
    fill(&mut world, a);
    let logged = world.status(a.kernel).expect("it is running").counters.record_bytes;
    let ask = |world: &mut World| {
        Vec::from_iter(requests.iter().map(|request| match world.ask(a.kernel, request.clone()) {
            vatkeep_kernel::Reply::Outcome(Ok(value)) if value.body.len() > 1_000_000 => value.body,
            other => panic!("{other:?}"),
        }))
    };

    world.send(c, root, "open", &[], open_gate);
    world.run_for_ms(20_000);

    let status = world.status(a.kernel).expect("it is running");
    assert!(
        status.rows.suspended_calls == 0 && status.counters.record_bytes - logged < 1 << 20,
        "{status:?}"
    );
    let bodies = ask(&mut world);
    let forget = world.script(move |vat| {
        values.iter().for_each(|value| vat.forget(*value));
        Finish::DONE
    });
    world.send(c, root, "forget", &[], forget);
    world.run_for_ms(30_000);
    world.lose_power_and_recover(a.kernel);
    assert_eq!(ping(&mut world, c, root), FULFILLED);
    assert_eq!(world.rows(a.kernel).promises, status.rows.promises - VALUES);
    assert!(ask(&mut world) == bodies);
}

#[test]
fn a_key_keeps_a_long_value_whose_promise_was_on_a_garbage_cycle() {
    let (mut world, [a, b, c]) = small_disks(0);
    near_the_end(&mut world, [a, b, c]);
    let before = world.rows(a.kernel).promises;
    let answer = world.script(|vat| {
        let (promise, resolver) = vat.open(None);
        let object = vat.create(&[promise]);
        vat.padding = 1000;
        vat.resolve(resolver, Some(Answer::Value(vec![object])));
        vat.padding = 0;
        Finish::with(promise)
    });
    let (call, request) = world.prepare_call(world.root(a), &[], answer, true);
    let reply = world.ask(a.kernel, request.clone());

    let urls = world.read_reply(a.kernel, call, reply.clone(), false).expect("it was fulfilled");
    world.ask(a.kernel, vatkeep_kernel::Request::Revoke(urls[0].token));
    world.run_for_ms(30_000);

    assert_eq!(world.rows(a.kernel).promises, before);
    assert_eq!(format!("{:?}", world.ask(a.kernel, request)), format!("{reply:?}"));
}

/// The oracle checks that each runs once, and in order.
#[test]
fn a_long_queue_moves_on_from_its_promise_within_the_room_that_is_left() {
    for (is_remote, follows) in [(false, false), (true, false), (true, true)] {
        let (mut world, [a, b, c]) = small_disks(0);
        let (root, gate) = (world.introduce(a, c), open(&mut world, a, Some(DAY_S)));
        let target = if is_remote { world.introduce(b, a) } else { create(&mut world, a) };
        let post = move |vat: &mut Crank<'_>, method| {
            let gate = vat.get(gate);
            vat.notify(gate, method, &[], Task::Nothing);
        };
        for _ in 0..75 {
            world.crank(a, move |vat| {
                vat.padding = VALUE_BYTES;
                post(vat, "post");
                vat.padding = 0;
            });
        }
        let itself = world.script(|vat| Finish::with(vat.this));
        let finish = world.script(move |vat| {
            let (resolver, target) = (vat.resolver(gate), vat.get(target));
            let value = if follows { vat.call(target, "itself", &[], itself) } else { target };
            vat.resolve(resolver, Some(Answer::Just(value)));
            post(vat, "last");
            Finish::DONE
        });
        world.run_for_ms(15_000);
        leave_spare(&mut world, a, 6 << 20);
        world.cut(a.kernel, b.kernel);

        world.send(c, root, "finish", &[], finish);
        world.run_for_ms(500);
        world.lose_power_and_recover(a.kernel);
        world.run_for_ms(20_000);

        assert_eq!(ping(&mut world, c, root), FULFILLED);
        world.join(a.kernel, b.kernel);
        world.run_for_ms(60_000);
        let delivered = world.deliveries(target);
        assert_eq!(delivered.iter().filter(|method| **method == "post").count(), 75);
        assert_eq!(delivered.last(), Some(&"last"));
    }
}

#[test]
fn a_vat_that_waits_with_a_notice_holds_up_no_other_vats_withheld_calls() {
    let (mut world, [a, b, c]) = small_disks(0);
    let other = world.deploy(a.kernel);
    let (root, (gate, _)) = (world.introduce(a, c), promise_to_settle_later(&mut world, a, 0));
    let store = world.script(|vat| {
        vat.padding = VALUE_BYTES;
        (0..150).for_each(|_| _ = vat.create(&[]));
        vat.padding = 0;
        Finish::DONE
    });
    world.on_notice(a, store);
    world.crank(a, move |vat| {
        let gate = vat.get(gate);
        vat.notify(gate, "fail", &[], Task::Nothing);
    });
    let fail = world.script(move |vat| {
        let resolver = vat.resolver(gate);
        vat.resolve(resolver, None);
        Finish::DONE
    });
    let (first, _) = wait_at(&mut world, a, b, resuming);
    let (second, calls) = wait_at(&mut world, other, b, resuming);
    let wake = world.script(move |vat| {
        let resolver = vat.resolver(second);
        vat.resolve(resolver, Some(Answer::Value(vec![])));
        Finish::DONE
    });
    let other_root = world.introduce(other, c);
    leave_spare(&mut world, a, 11 << 20);
    world.cut(a.kernel, b.kernel);
    publish(&mut world, a, first);
    world.run_for_ms(5000);
    world.send(c, other_root, "wake", &[], wake);
    world.send(c, root, "fail", &[], fail);
    world.run_for_ms(5000);
    assert_eq!(ping(&mut world, c, root), None, "the vat is not parked");

    world.join(a.kernel, b.kernel);

    assert_all_settle(&mut world, &calls);
}

#[test]
fn many_rows_of_a_few_kilobytes_wait_until_there_is_space() {
    let (mut world, [a, b]) = small_disks(1);
    let (root, gate) = (world.introduce(a, b), open(&mut world, a, Some(DAY_S)));
    let store = row_of(&mut world, 15_000);
    let wait = world.script(move |vat| Finish::wait_for(&[vat.get(gate)], store));
    let batches = [(); 10].map(|()| make_calls(&mut world, b, root, wait));
    world.run_until_quiet();

    fulfil(&mut world, a, gate, None);
    world.run_for_ms(30_000);

    assert_eq!(ping(&mut world, b, root), FULFILLED);
    world.add_space(a.kernel);
    batches.iter().for_each(|calls| assert_all_settle(&mut world, calls));
}

#[test]
fn garbage_cycles_leave_their_values_to_keys_a_steps_worth_at_a_time() {
    let (mut world, [a, c]) = small_disks(0);
    let (gate, open_gate) = promise_to_settle_later(&mut world, a, 0);
    let (mut values, mut requests) = (Vec::new(), Vec::new());
    for _ in 0..20 {
        let value = world.crank(a, |vat| {
            let (promise, resolver) = vat.open(None);
            let object = vat.create(&[promise]);
            vat.padding = VALUE_BYTES;
            vat.resolve(resolver, Some(Answer::Value(vec![object])));
            vat.padding = 0;
            vat.keep(promise)
        });
        let follow = following(&mut world, value);
        let wait = world.script(move |vat| Finish::wait_for(&[vat.get(gate)], follow));
        let (call, request) = world.prepare_call(world.root(a), &[], wait, true);
        let id = world.submit(a.kernel, request.clone(), |_, _, _| {});
        world.run_for_ms(500);
        world.hang_up(id);
        values.push(value);
        requests.push((call, request));
    }
    world.run_for_ms(10_000);
    let root = world.introduce(a, c);
    fill(&mut world, a);
    world.send(c, root, "open", &[], open_gate);
    world.run_for_ms(5000);
    for (call, request) in requests {
        let reply = world.ask(a.kernel, request);
        let urls = world.read_reply(a.kernel, call, reply, true).expect("it was fulfilled");
        world.ask(a.kernel, vatkeep_kernel::Request::Revoke(urls[0].token));
    }
    let before = world.rows(a.kernel).promises;

    let forget = world.script(move |vat| {
        values.iter().for_each(|value| vat.forget(*value));
        Finish::DONE
    });
    world.send(c, root, "forget", &[], forget);
    world.run_for_ms(60_000);

    let longest = world.longest_record_bytes();
    assert!(longest < 2 << 20, "a record has {longest} bytes");
    assert!(world.rows(a.kernel).promises <= before - 20);
}

#[test]
fn lending_a_value_to_a_key_waits_for_no_cold_row() {
    let setup = Setup { cold_percent: 100, ..large(Limits { checkpoint_bytes: 2000, ..Limits::default() }) };
    let (mut world, [a]) = World::with_setup(1, setup);
    let waiting = [(); 3].map(|()| {
        let (value, finish) = promise_to_settle_later(&mut world, a, 5000);
        let follow = following(&mut world, value);
        let (_, request) = world.prepare_call(world.root(a), &[], follow, true);
        let id = world.submit(a.kernel, request, |_, _, _| {});
        world.run_for_ms(500);
        world.hang_up(id);
        finish
    });

    for finish in waiting {
        world.run_for_ms(10_000);
        leave_spare(&mut world, a, 11 << 20);
        world.run_for_ms(1000);
        world.call(world.root(a), &[], finish);
        world.run_for_ms(1000);

        assert_eq!(world.reads_waited_for(a.kernel), [0_u8; 0]);
    }
}

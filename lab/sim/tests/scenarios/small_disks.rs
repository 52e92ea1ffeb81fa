//! One long value goes to so many callers that the copies would fill the disk twice.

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
    let used = world.disk(vat.kernel).used_bytes();
    assert!(used < DISK_BYTES - (2 << 20), "{used} bytes are used");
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
    assert_room_is_left(&world, a);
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
    owe_each_other(resuming);
}

/// Each must drain, and takes no entry meanwhile.
#[test]
#[should_panic(expected = "calls were fulfilled")]
fn known_issue_two_kernels_that_owe_each_other_many_long_resolutions_stall() {
    owe_each_other(following);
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
    owe_two_peers(resuming);
}

/// Nothing may overtake a resolution.
#[test]
#[should_panic(expected = "calls were fulfilled")]
fn known_issue_many_long_resolutions_for_a_peer_that_is_away_stall_the_kernel() {
    owe_two_peers(following);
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
    let (mut world, [a, b, c]) = small_disks(1);
    let (root, far) = (world.introduce(a, c), world.introduce(c, a));
    let (promise, _) = wait_at(&mut world, a, b, resuming);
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
#[should_panic(expected = "the kernel has stalled")]
fn known_issue_long_values_inside_one_message_for_a_peer_that_is_away_stall_the_kernel() {
    let (mut world, [a, b, c]) = small_disks(1);
    let (root, taker) = (world.introduce(a, c), world.introduce(b, a));
    let promises = Vec::from_iter((0..40).map(|_| open(&mut world, a, Some(DAY_S))));
    promises.iter().for_each(|promise| publish(&mut world, a, *promise));
    world.cut(a.kernel, b.kernel);

    let send = world.script(move |vat| {
        let (taker, promises) = (vat.get(taker), Vec::from_iter(promises.iter().map(|id| vat.get(*id))));
        vat.notify(taker, "take", &promises, Task::Nothing);
        Finish::DONE
    });
    world.send(c, root, "send", &[], send);
    world.run_for_ms(5000);

    assert!(ping(&mut world, c, root).is_some(), "the kernel has stalled");
}

/// A result cannot be refused, and the reserve counts 192 bytes for each.
#[test]
#[should_panic(expected = "bytes are used")]
fn known_issue_long_results_that_a_vat_keeps_use_up_the_last_of_its_disk() {
    let (mut world, [a, b]) = small_disks(1);
    let (root, promise) = (world.introduce(b, a), open(&mut world, b, Some(DAY_S)));
    let follow = following(&mut world, promise);
    (0..CALLS).for_each(|_| _ = world.send(a, root, "await", &[], follow));
    world.run_until_quiet();

    publish(&mut world, b, promise);
    world.run_for_ms(20_000);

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
    let (mut world, [a, b, c]) = small_disks(1);
    let (far, for_b, for_c) = (world.introduce(c, a), world.introduce(a, b), world.introduce(a, c));
    let (promise, finish) = promise_to_settle_later(&mut world, c, 1000);
    let follow = following(&mut world, promise);
    let relay = world.script(move |vat| {
        let far = vat.get(far);
        Finish::with(vat.call(far, "await", &[], follow))
    });
    world.send(b, for_b, "relay", &[], relay);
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

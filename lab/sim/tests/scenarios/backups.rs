//! Calls that waited in a backup. The history that was lost may have sent any of them, anywhere.

use vatkeep_sim::{Backup, Restore};

use crate::*;

const IN_DOUBT: Option<Result<(), (Code, Effect)>> = Some(Err((STATE_LOST, Effect::InDoubt)));

/// A call and a one-way call wait on `promise` in the backup.
struct Waiting {
    promise: Id,
    calls: [Id; 2],
    backup: Backup,
}

fn wait_in_a_backup(world: &mut World, vat: Vat, task: Task) -> Waiting {
    let promise = open(world, vat, Some(DAY_S));
    let calls = world.crank(vat, move |vat| {
        let promise = vat.get(promise);
        let call = vat.call(promise, "pay", &[], task);
        [vat.follow(call), vat.notify(promise, "tell", &[], task)]
    });
    Waiting { promise, calls, backup: world.back_up(vat.kernel).unwrap() }
}

/// The calls run at an object of `b`, and `a` is then restored. Returns that object.
fn run_and_restore(world: &mut World, [a, b]: [Vat; 2], task: Task) -> (Waiting, Id) {
    let waiting = wait_in_a_backup(world, a, task);
    let root = world.introduce(b, a);
    fulfil(world, a, waiting.promise, Some(root));
    world.run_until_settled();
    assert_eq!(world.deliveries(root), ["pay", "tell"]);
    world.restore(a.kernel, &waiting.backup, Restore::NewIncarnation);
    world.start(a.kernel);
    (waiting, root)
}

#[test]
fn they_are_in_doubt_if_their_promise_is_then_rejected_or_is_no_object() {
    for is_rejected in [true, false] {
        let (mut world, [a, b]) = World::of(1);
        let (Waiting { promise, calls, .. }, _) = run_and_restore(&mut world, [a, b], Task::Nothing);

        world.crank(a, move |vat| {
            let resolver = vat.resolver(promise);
            vat.resolve(resolver, (!is_rejected).then(|| Answer::Value(vec![])));
        });
        world.run_until_settled();

        assert_eq!(calls.map(|call| world.outcome(call)), [IN_DOUBT; 2]);
    }
}

#[test]
fn they_do_not_run_again_by_a_new_reference() {
    for is_by_way_of_a_promise in [false, true] {
        let (mut world, [a, b]) = World::of(1);
        let (Waiting { promise, calls, .. }, root) = run_and_restore(&mut world, [a, b], Task::Nothing);

        let fresh = world.introduce(b, a);
        if is_by_way_of_a_promise {
            let between = open(&mut world, a, Some(DAY_S));
            fulfil(&mut world, a, promise, Some(between));
            fulfil(&mut world, a, between, Some(fresh));
        } else {
            fulfil(&mut world, a, promise, Some(fresh));
        }
        world.notify(a, promise, "new");
        world.run_until_settled();

        assert_eq!(world.deliveries(root), ["pay", "tell", "new"]);
        assert_eq!(calls.map(|call| world.outcome(call)), [IN_DOUBT; 2]);
    }
}

#[test]
fn they_are_in_doubt_if_a_local_vat_then_turns_them_down() {
    let (mut world, [a, b]) = World::of(1);
    let fail_here = world
        .script(move |vat| if vat.vat_of(vat.this) == a { Finish::Fail(Code::Threw) } else { Finish::DONE });
    let (Waiting { promise, calls, .. }, _) = run_and_restore(&mut world, [a, b], fail_here);

    let local = create(&mut world, a);
    fulfil(&mut world, a, promise, Some(local));
    world.run_until_settled();

    assert_eq!(calls.map(|call| world.outcome(call)), [rejected(Code::Threw, Effect::InDoubt); 2]);
}

#[test]
fn they_still_reach_a_local_vat_and_a_peer_that_has_confirmed_the_backup() {
    for is_local in [true, false] {
        let (mut world, [a, b]) = World::of(1);
        retire_rogue(&mut world);
        let target = if is_local { create(&mut world, a) } else { world.share_object(b, a) };
        world.run_until_quiet();
        let Waiting { promise, calls: [call, _], backup } = wait_in_a_backup(&mut world, a, Task::Nothing);
        world.restore(a.kernel, &backup, if is_local { Restore::NewIncarnation } else { Restore::Copied });
        world.start(a.kernel);
        world.run_until_quiet();

        fulfil(&mut world, a, promise, Some(target));
        world.run_until_settled();

        assert_eq!((world.outcome(call), world.deliveries(target)), (FULFILLED, vec!["pay", "tell"]));
    }
}

#[test]
fn a_clients_call_does_not_run_again_in_a_new_incarnation() {
    let (mut world, [a]) = World::of(1);
    let promise = open(&mut world, a, Some(DAY_S));
    let give = world.script(move |vat| Finish::Return(Answer::Value(vec![vat.get(promise)])));
    let (id, request) = world.prepare_call(world.root(a), &[], give, true);
    let reply = world.ask(a.kernel, request);
    let url = world.read_reply(a.kernel, id, reply, false).unwrap()[0];
    let (call, request) = world.prepare_call(url, &[], Task::Nothing, true);
    let waiting = world.submit(a.kernel, request.clone(), |_, _, _| {});
    world.run_for_ms(500);
    world.hang_up(waiting);
    // That also writes the call's record, for which no one waits.
    let target = create(&mut world, a);
    let backup = world.back_up(a.kernel).unwrap();
    fulfil(&mut world, a, promise, Some(target));
    world.run_for_ms(500);
    assert_eq!(world.deliveries(target), ["client"]);

    world.restore(a.kernel, &backup, Restore::NewIncarnation);
    world.start(a.kernel);
    fulfil(&mut world, a, promise, Some(target));
    let reply = world.ask(a.kernel, request);
    world.read_reply(a.kernel, call, reply, true);

    assert_eq!(world.outcome(call), IN_DOUBT);
}

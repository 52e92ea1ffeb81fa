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
fn they_do_not_run_again_at_a_local_object() {
    let (mut world, [a, b]) = World::of(1);
    let (Waiting { promise, calls, .. }, _) = run_and_restore(&mut world, [a, b], Task::Nothing);

    let local = create(&mut world, a);
    fulfil(&mut world, a, promise, Some(local));
    world.notify(a, promise, "new");
    world.run_until_settled();

    assert_eq!(
        (calls.map(|call| world.outcome(call)), world.deliveries(local)),
        ([IN_DOUBT; 2], vec!["new"])
    );
}

/// Every peer confirms the backup, and the calls then go to `target`.
fn restore_unseen(world: &mut World, vat: Vat, target: Id, task: Task) -> [Id; 2] {
    retire_rogue(world);
    world.run_until_quiet();
    let Waiting { promise, calls, backup } = wait_in_a_backup(world, vat, task);
    world.restore(vat.kernel, &backup, Restore::Copied);
    world.start(vat.kernel);
    world.run_until_quiet();

    fulfil(world, vat, promise, Some(target));
    world.run_until_settled();
    calls
}

#[test]
fn they_are_in_doubt_if_a_local_vat_then_turns_them_down() {
    let (mut world, [a, _]) = World::of(1);
    let (local, fail) = (create(&mut world, a), world.script(|_| Finish::Fail(Code::Threw)));

    let calls = restore_unseen(&mut world, a, local, fail);

    assert_eq!(calls.map(|call| world.outcome(call)), [rejected(Code::Threw, Effect::InDoubt); 2]);
}

#[test]
fn they_still_reach_a_local_vat_or_a_peer_once_every_peer_has_confirmed_the_backup() {
    for is_local in [true, false] {
        let (mut world, [a, b]) = World::of(1);
        let target = if is_local { create(&mut world, a) } else { world.share_object(b, a) };

        let [call, _] = restore_unseen(&mut world, a, target, Task::Nothing);

        assert_eq!((world.outcome(call), world.deliveries(target)), (FULFILLED, vec!["pay", "tell"]));
    }
}

/// Calls of every kind queue at a slow vat, and a backup is taken at some step. Returns how many had run by then, and how many
/// have once that backup has been restored and has settled.
fn restore_a_queue(seed: u64, is_from_peer: bool) -> [usize; 2] {
    let mut rng = fastrand::Rng::with_seed(seed);
    let setup = Setup { cold_percent: seed % 2 * 30, cores: 1 + seed as usize % 3, ..Setup::default() };
    let (mut world, [peer, neighbour]) = World::with_setup(seed, setup);
    let (from, to) = (if is_from_peer { peer } else { neighbour }, world.deploy_slow(neighbour.kernel));
    let (object, root) = (grants::grant_new(&mut world, to), world.introduce(to, from));
    let (itself, kinds) =
        (world.script(|vat| Finish::with(vat.this)), Vec::from_iter((0..200).map(|_| rng.u8(..4))));
    world.crank(from, move |vat| {
        let (root, desk) = (vat.get(root), vat.granted(to, "desk", object));
        let mut last = root;
        for kind in &kinds {
            match kind {
                0 => _ = vat.notify(root, "tell", &[], Task::Nothing),
                kind => last = vat.call([root, desk, last][usize::from(kind - 1)], "pay", &[], itself),
            }
        }
    });
    let runs = |world: &World| {
        [root, object]
            .into_iter()
            .flat_map(|it| world.deliveries(it))
            .filter(|it| ["pay", "tell"].contains(it))
            .count()
    };
    let least = rng.usize(10..60);
    assert!(world.run_until(60_000, |world| runs(world) >= least));
    let (backup, before) = (world.back_up(to.kernel).unwrap(), runs(&world));
    assert!(before < 100, "the queue was too short");
    world.run_until_settled();
    assert_eq!(runs(&world), 200);

    world.restore(to.kernel, &backup, Restore::NewIncarnation);
    world.start(to.kernel);
    world.run_for_ms(rng.u64(..20));
    world.lose_power_and_recover(to.kernel);
    // A quiet peer would not learn of the new incarnation.
    ping(&mut world, from, root);
    world.run_until_settled();
    world.assert_tables_agree();
    [before, runs(&world)]
}

#[test]
fn a_peers_calls_do_not_run_again_in_a_new_incarnation() {
    for seed in 0..60 {
        let [before, after] = restore_a_queue(seed, true);
        assert!(after <= before, "seed {seed}: {} calls ran again", after - before);
    }
}

/// What vats here ask of each other is part of their state, as their timers and suspended calls are.
#[test]
#[should_panic = "ran again"]
fn known_issue_a_call_between_vats_of_one_kernel_runs_again_in_a_new_incarnation() {
    let [before, after] = restore_a_queue(0, false);
    assert!(after <= before, "{} calls ran again", after - before);
}

/// No call is queued in this backup, so to fail those would not help.
#[test]
#[should_panic = "it was sent again"]
fn known_issue_a_call_that_was_suspended_in_a_backup_sends_by_name_again() {
    let (mut world, [a, b]) = World::of(1);
    let (desk, gate) = (grants::grant_new(&mut world, b), open(&mut world, a, Some(DAY_S)));
    let pay = world.script(move |vat| {
        let desk = vat.granted(b, "desk", desk);
        vat.notify(desk, "pay", &[], Task::Nothing);
        Finish::DONE
    });
    let wait = world.script(move |vat| Finish::wait_for(&[vat.get(gate)], pay));
    world.crank(a, move |vat| _ = vat.notify(vat.root, "await", &[], wait));
    world.run_until_quiet();
    let backup = world.back_up(a.kernel).unwrap();
    fulfil(&mut world, a, gate, None);
    world.run_until_settled();
    assert_eq!(world.deliveries(desk), ["pay"]);

    world.restore(a.kernel, &backup, Restore::NewIncarnation);
    world.start(a.kernel);
    fulfil(&mut world, a, gate, None);
    world.run_until_settled();

    assert_eq!(world.deliveries(desk), ["pay"], "it was sent again");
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

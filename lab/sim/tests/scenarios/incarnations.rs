//! Lost and old disks, and parting with a peer.

use vatkeep_kernel::{Refusal, admin::Mode};
use vatkeep_sim::{Restore, kernel_id};

use crate::*;

fn mode(world: &mut World, vat: Vat) -> Mode {
    world.status(vat.kernel).expect("it is running").mode
}

fn refuses_clients(world: &mut World, vat: Vat) -> bool {
    let (_, reply) = world.call(world.root(vat), &[], Task::Nothing);
    matches!(reply, vatkeep_kernel::Reply::Refused(Refusal::Unavailable(_)))
}

#[test]
fn a_disk_rolled_back_underneath_is_fenced_on_first_contact_and_stays_fenced() {
    let (mut world, [a, b]) = World::of(1);
    let object = world.share_object(b, a);
    let old = world.image(b.kernel).expect("it is running");
    assert_eq!(ping(&mut world, a, object), FULFILLED);

    world.restore(b.kernel, &old, Restore::Unnoticed);
    world.start(b.kernel);
    let call = world.send(a, object, "pay", &[], Task::Nothing);
    world.run_for_ms(10_000);
    assert_eq!(mode(&mut world, b), Mode::Fenced { by: kernel_id(a.kernel) });
    world.cut(a.kernel, b.kernel);
    world.lose_power_and_recover(b.kernel);

    assert!(refuses_clients(&mut world, b));
    assert!(!world.alarms(b.kernel).is_empty());
    assert_eq!((world.outcome(call), world.deliveries(object)), (None, vec![]));
}

#[test]
fn an_old_disk_that_has_run_far_past_its_lost_position_is_still_fenced() {
    let (mut world, [a, b]) = World::of(1);
    let (at_b, at_a) = (world.share_object(b, a), world.share_object(a, b));
    let old = world.image(b.kernel).expect("it is running");
    assert_eq!(ping(&mut world, a, at_b), FULFILLED);

    world.cut(a.kernel, b.kernel);
    world.restore(b.kernel, &old, Restore::Unnoticed);
    world.start(b.kernel);
    (0..100).for_each(|_| _ = world.notify(b, at_a, "from another history"));
    world.heal();
    world.run_for_ms(10_000);

    assert!(world.is_fenced(b.kernel));
    assert!(world.deliveries(at_a).is_empty());
}

#[test]
fn an_old_disk_is_fenced_by_a_peer_that_has_since_begun_a_new_incarnation() {
    let (mut world, [a, b]) = World::of(1);
    let object = world.share_object(a, b);
    world.cut(a.kernel, b.kernel);
    world.run_for_ms(120_000);
    let call = world.send(b, object, "pay", &[], Task::Nothing);
    let old = world.image(b.kernel).expect("it is running");
    world.heal();
    world.run_until_settled();

    world.restore(b.kernel, &old, Restore::Unnoticed);
    world.kill(a.kernel);
    world.order_new_incarnation(a.kernel);
    [a, b].iter().for_each(|vat| world.start(vat.kernel));
    world.run_for_ms(10_000);

    assert!(world.is_fenced(b.kernel));
    assert_eq!((world.outcome(call), world.deliveries(object)), (None, vec!["pay"]));
}

/// Images the sender, lets `meanwhile` happen, and then loses both that history and the only peer that saw it.
fn lose_history_and_its_witness(
    world: &mut World,
    sender: Vat,
    witness: Vat,
    meanwhile: impl FnOnce(&mut World),
) {
    let old = world.image(sender.kernel).expect("it is running");
    meanwhile(world);
    world.wipe(witness.kernel);
    world.restore(sender.kernel, &old, Restore::Unnoticed);
    world.heal();
    [sender, witness].iter().for_each(|vat| world.start(vat.kernel));
    world.run_for_ms(10_000);
}

/// Lets what `a` has for `b` get there, and no answer come back.
fn deliver_unanswered(world: &mut World, a: Vat, b: Vat, object: Id, count: usize) {
    world.join(a.kernel, b.kernel);
    assert!(world.run_until(60_000, |world| world.deliveries(object).len() == count));
    world.cut(a.kernel, b.kernel);
}

#[test]
fn sends_that_only_a_lost_history_let_out_are_in_doubt_when_their_peer_is_wiped() {
    let (mut world, [a, b]) = World::of(1);
    let object = world.share_object(b, a);
    world.cut(a.kernel, b.kernel);
    world.run_for_ms(120_000);
    let sends = [world.send(a, object, "pay", &[], Task::Nothing), world.notify(a, object, "tell")];

    lose_history_and_its_witness(&mut world, a, b, |world| deliver_unanswered(world, a, b, object, 2));

    assert_eq!(sends.map(|send| world.outcome(send)), [rejected(STATE_LOST, Effect::InDoubt); 2]);
    assert!(dead_letters(&mut world, a.kernel).iter().all(|letter| letter.error.effect == Effect::InDoubt));
}

/// A limit of one copy. The old disk looks just as it would after a crash, when the call must run.
#[test]
fn an_old_disk_runs_a_call_that_was_rejected_when_its_lost_history_ended_the_vat_and_is_then_fenced() {
    let (mut world, [a, b]) = World::of(1);
    let ended = world.deploy(b.kernel);
    let (object, busy) = (world.share_object(ended, b), world.introduce(ended, b));
    let (root, keep) = (world.introduce(a, b), world.keeping());
    let call = world.crank(b, move |vat| {
        let (object, busy, root) = (vat.get(object), vat.get(busy), vat.get(root));
        (0..5000).for_each(|_| _ = vat.call(busy, "work", &[], Task::Nothing));
        let result = vat.call(object, "pay", &[], Task::Nothing);
        vat.notify(root, "take", &[result], keep);
        result.id()
    });
    let old = world.image(b.kernel).expect("it is running");
    world.order_termination(ended);
    world.run_until_quiet();

    world.cut(a.kernel, b.kernel);
    world.restore(b.kernel, &old, Restore::Unnoticed);
    world.start(b.kernel);
    world.run_for_ms(10_000);
    world.crank(a, move |vat| {
        let call = vat.get(call);
        vat.follow(call)
    });
    world.run_for_ms(1000);

    assert_eq!(world.deliveries(object), ["pay"]);
    assert_eq!(world.outcome(call), rejected(Code::VatTerminated, Effect::DidNotRun));
    world.heal();
    assert!(world.run_until(120_000, |world| world.is_fenced(b.kernel)));
}

#[test]
fn a_call_that_waited_for_a_promise_which_a_lost_history_resolved_is_in_doubt_when_its_peer_is_wiped() {
    for is_wiped_first in [false, true] {
        let (mut world, [a, b]) = World::of(1);
        let (object, promise) = (world.share_object(b, a), open(&mut world, a, Some(DAY_S)));
        let call = world.send(a, promise, "pay", &[], Task::Nothing);
        world.cut(a.kernel, b.kernel);
        let old = world.image(a.kernel).expect("it is running");
        fulfil(&mut world, a, promise, Some(object));
        deliver_unanswered(&mut world, a, b, object, 1);
        world.wipe(b.kernel);
        world.restore(a.kernel, &old, Restore::Unnoticed);
        [a, b].iter().for_each(|vat| world.start(vat.kernel));

        if is_wiped_first {
            world.heal();
            world.run_for_ms(120_000);
        }
        fulfil(&mut world, a, promise, Some(object));
        world.heal();
        world.run_for_ms(10_000);

        assert_eq!(world.outcome(call), rejected(STATE_LOST, Effect::InDoubt));
    }
}

#[test]
fn a_call_that_a_lost_history_passed_on_is_in_doubt_when_its_last_kernel_is_wiped() {
    let (mut world, [a, b, c]) = World::of(1);
    let object = world.share_object(b, a);
    let (result, promise) = await_open_promise(&mut world, c, a, Some(DAY_S));
    world.cut(a.kernel, b.kernel);
    world.run_for_ms(20_000);
    world.cut_one_way(a.kernel, c.kernel);
    fulfil(&mut world, a, promise, Some(object));
    let mut call = None;

    lose_history_and_its_witness(&mut world, a, b, |world| {
        call = Some(world.send(c, result, "pay", &[], Task::Nothing));
        deliver_unanswered(world, a, b, object, 1);
    });

    assert_eq!(world.outcome(call.expect("it was sent")), rejected(STATE_LOST, Effect::InDoubt));
}

#[test]
fn a_backup_answers_no_one_until_every_peer_has_confirmed_it() {
    let (mut world, [a, b, c]) = World::of(1);
    let object = world.share_object(b, a);
    world.share_object(b, c);
    world.run_for_ms(10_000);
    let backup = world.back_up(b.kernel).expect("it is running");

    world.cut(b.kernel, c.kernel);
    world.restore(b.kernel, &backup, Restore::Copied);
    world.start(b.kernel);
    let call = world.send(a, object, "pay", &[], Task::Nothing);
    world.run_for_ms(10_000);
    world.lose_power_and_recover(b.kernel);
    world.run_for_ms(10_000);
    assert_eq!(mode(&mut world, b), Mode::Unconfirmed { waiting_for: vec![kernel_id(c.kernel)] });
    assert!(refuses_clients(&mut world, b));
    assert_eq!(world.outcome(call), None);
    world.heal();
    world.run_until_settled();

    assert_eq!(world.outcome(call), FULFILLED);
    world.assert_tables_agree();
}

#[test]
fn a_backup_waits_for_a_member_that_first_connected_after_it_was_taken() {
    let (mut world, [a, b]) = World::of(1);
    let backup = world.back_up(b.kernel).expect("it is running");
    let object = world.share_object(b, a);
    assert_eq!(ping(&mut world, a, object), FULFILLED);

    world.cut(a.kernel, b.kernel);
    world.restore(b.kernel, &backup, Restore::Copied);
    world.start(b.kernel);
    world.run_for_ms(10_000);
    assert_eq!(world.awaited_by(b.kernel), [a.kernel]);
    assert!(refuses_clients(&mut world, b));
    world.heal();

    assert!(world.run_until(10_000, |world| world.is_fenced(b.kernel)));
}

#[test]
fn a_backup_waits_for_a_peer_that_has_left_the_roster_until_it_is_listed_again() {
    let (mut world, [a, b]) = World::of(1);
    world.share_object(b, a);
    world.run_for_ms(10_000);
    let backup = world.back_up(b.kernel).expect("it is running");

    world.kill(a.kernel);
    world.restore(b.kernel, &backup, Restore::Copied);
    world.start(b.kernel);
    world.run_for_ms(1000);
    world.leave_off_roster(b.kernel, Some(a.kernel));
    world.start(a.kernel);
    world.run_for_ms(60_000);
    assert!(refuses_clients(&mut world, b));

    world.leave_off_roster(b.kernel, None);
    world.run_for_ms(60_000);
    assert!(!refuses_clients(&mut world, b));
}

/// The kernel takes an idle peer off its roster, and may list it again, before the backup or after it.
#[test]
fn a_backup_waits_for_a_peer_that_had_left_its_roster_since_that_may_have_returned() {
    for (has_left, has_returned, is_idle) in
        [(true, false, true), (false, false, true), (true, true, true), (true, false, false)]
    {
        let (mut world, [a, b]) = World::of(1);
        let object = world.share_object(b, a);
        if is_idle {
            world.assert_all_is_collected();
        } else {
            assert_eq!(ping(&mut world, a, object), FULFILLED);
        }
        world.run_for_ms(1000);
        world.kill(a.kernel);
        world.leave_off_roster(b.kernel, has_left.then_some(a.kernel));
        world.run_for_ms(1000);
        if has_returned {
            world.leave_off_roster(b.kernel, None);
        }
        world.run_for_ms(10_000);
        let backup = world.back_up(b.kernel).expect("it is running");

        world.leave_off_roster(b.kernel, Some(a.kernel));
        world.restore(b.kernel, &backup, Restore::Copied);
        world.start(b.kernel);
        world.run_for_ms(60_000);

        assert!(refuses_clients(&mut world, b));
    }
}

#[test]
fn retiring_a_member_does_not_confirm_a_backup_and_a_new_incarnation_gets_past_it() {
    let (mut world, [a, b]) = World::of(1);
    let (own, object) = (create(&mut world, b), world.share_object(b, a));
    let backup = world.back_up(b.kernel).expect("it is running");
    assert_eq!(ping(&mut world, a, object), FULFILLED);

    world.kill(a.kernel);
    world.restore(b.kernel, &backup, Restore::Copied);
    world.start(b.kernel);
    world.order_retirement(b.kernel, a.kernel);
    world.run_for_ms(10_000);
    assert!(refuses_clients(&mut world, b));
    world.lose_power_and_recover(b.kernel);
    world.run_for_ms(10_000);
    assert!(refuses_clients(&mut world, b));

    world.kill(b.kernel);
    world.order_new_incarnation(b.kernel);
    world.start(b.kernel);
    assert_eq!(ping(&mut world, b, own), FULFILLED);
}

#[test]
fn a_member_that_has_retired_a_kernel_confirms_only_a_store_that_had_heard_so_from_that_incarnation() {
    for (has_heard, is_wiped) in [(true, false), (false, false), (true, true)] {
        let (mut world, [a, b, _]) = World::of(1);
        world.order_retirement(b.kernel, world.rogue());
        world.share_object(b, a);
        let early = world.back_up(b.kernel).expect("it is running");
        world.order_retirement(a.kernel, b.kernel);
        world.run_for_ms(1000);
        let late = world.back_up(b.kernel).expect("it is running");
        if is_wiped {
            world.wipe(a.kernel);
            world.start(a.kernel);
            world.order_retirement(a.kernel, b.kernel);
            world.run_for_ms(1000);
        }

        world.restore(b.kernel, if has_heard { &late } else { &early }, Restore::Copied);
        world.start(b.kernel);
        world.run_for_ms(30_000);

        assert_eq!(mode(&mut world, b) == Mode::Running, has_heard && !is_wiped);
    }
}

#[test]
fn a_peer_that_has_lost_its_own_disk_does_not_confirm_a_backup() {
    let (mut world, [a, b]) = World::of(1);
    let object = world.share_object(b, a);
    let backup = world.back_up(b.kernel).expect("it is running");
    assert_eq!(ping(&mut world, a, object), FULFILLED);

    world.wipe(a.kernel);
    world.restore(b.kernel, &backup, Restore::Copied);
    [a, b].iter().for_each(|vat| world.start(vat.kernel));
    world.run_for_ms(10_000);

    assert_eq!(world.awaited_by(b.kernel), [a.kernel]);
    assert!(refuses_clients(&mut world, b));
}

#[test]
fn a_backup_asks_again_if_its_first_confirmation_has_grown_old() {
    let (mut world, [a, b, c]) = World::of(1);
    let object = world.share_object(b, a);
    world.share_object(b, c);
    world.order_retirement(b.kernel, world.rogue());
    world.run_for_ms(10_000);
    let backup = world.back_up(b.kernel).expect("it is running");

    world.kill(c.kernel);
    world.cut(b.kernel, c.kernel);
    let mode = world.with_twin(b.kernel, &backup, |world| {
        world.run_for_ms(5000);
        assert_eq!(ping(world, a, object), FULFILLED);
        world.start(c.kernel);
        world.run_for_ms(10_000);
    });

    assert_eq!(mode, Mode::Fenced { by: kernel_id(a.kernel) });
}

#[test]
fn once_a_backup_has_run_every_member_fences_the_store_that_it_was_taken_from() {
    let (mut world, [a, b]) = World::of(1);
    world.order_retirement(b.kernel, world.rogue());
    world.run_for_ms(1000);
    let original = world.image(b.kernel).expect("it is running");

    world.restore(b.kernel, &original, Restore::Copied);
    world.start(b.kernel);
    world.run_for_ms(10_000);
    assert_eq!(mode(&mut world, b), Mode::Running);
    world.restore(b.kernel, &original, Restore::Unnoticed);
    world.start(b.kernel);
    world.order_import(world.root(a), b.kernel, |_, _| {});

    assert!(world.run_until(10_000, |world| world.is_fenced(b.kernel)));
}

#[test]
fn a_peer_that_is_fenced_or_unconfirmed_itself_does_not_confirm_a_backup() {
    for is_fenced in [true, false] {
        let (mut world, [home, lost, other]) = World::of(1);
        let objects = [home, other].map(|owner| world.share_object(owner, lost));
        let backups = [home, lost].map(|vat| (vat, world.back_up(vat.kernel).expect("it is running")));
        objects.iter().for_each(|object| assert_eq!(ping(&mut world, lost, *object), FULFILLED));

        world.cut(lost.kernel, other.kernel);
        for (vat, backup) in &backups {
            world.restore(vat.kernel, backup, Restore::Copied);
        }
        [home, lost].iter().for_each(|vat| world.start(vat.kernel));
        world.run_for_ms(10_000);
        if is_fenced {
            world.heal();
            world.run_for_ms(10_000);
        }

        assert_eq!(world.is_fenced(lost.kernel), is_fenced);
        assert_eq!(world.awaited_by(home.kernel), [lost.kernel]);
    }
}

#[test]
fn stores_that_are_moved_together_confirm_each_other() {
    for seed in 0..10 {
        let (mut world, vats @ [a, b, c]) = World::of(seed);
        let objects = [b, c].map(|owner| world.share_object(owner, a));
        world.run_until_settled();
        world.run_for_ms(1000);
        vats.iter().for_each(|vat| world.isolate(vat.kernel));
        let calls = objects.map(|object| world.send(a, object, "pay", &[], Task::Nothing));
        for vat in vats {
            let store = world.image(vat.kernel).expect("it is running");
            world.restore(vat.kernel, &store, Restore::Copied);
        }

        world.heal();
        vats.iter().for_each(|vat| world.start(vat.kernel));
        world.run_until_settled();

        assert_eq!(calls.map(|call| world.outcome(call)), [FULFILLED; 2]);
    }
}

#[test]
fn a_stale_copy_is_fenced_before_it_runs_a_crank() {
    let (mut world, [a, b]) = World::of(1);
    let object = world.share_object(b, a);
    let old = world.image(b.kernel).expect("it is running");
    assert_eq!(ping(&mut world, a, object), FULFILLED);
    world.run_until_settled();

    world.restore(b.kernel, &old, Restore::Copied);
    let cranks = world.counters().get("cranks");
    world.start(b.kernel);
    assert!(refuses_clients(&mut world, b));
    world.run_for_ms(10_000);

    assert!(world.is_fenced(b.kernel));
    assert_eq!(world.counters().get("cranks"), cranks);
}

#[test]
fn a_fence_ends_when_the_newer_store_is_brought_back() {
    let (mut world, [a, b]) = World::of(1);
    let object = world.share_object(b, a);
    let old = world.image(b.kernel).expect("it is running");
    assert_eq!(ping(&mut world, a, object), FULFILLED);
    world.run_until_settled();

    world.kill(b.kernel);
    world.notify(a, object, "meanwhile");
    let old_mode = world.with_twin(b.kernel, &old, |world| world.run_for_ms(10_000));
    assert_eq!(old_mode, Mode::Fenced { by: kernel_id(a.kernel) });
    world.start(b.kernel);
    world.run_until_settled();

    assert_eq!(world.deliveries(object), ["ping", "meanwhile"]);
    world.assert_tables_agree();
}

#[test]
fn a_new_incarnation_from_a_backup_keeps_its_vats_and_lists_what_broke() {
    let (mut world, [a, b]) = World::of(1);
    let (own, imported) = (create(&mut world, b), world.share_object(a, b));
    let exported = world.share_object(b, a);
    let (waiting, _) = await_open_promise(&mut world, b, a, Some(DAY_S));
    world.crank(a, move |vat| {
        let exported = vat.get(exported);
        vat.watch(exported);
    });
    let backup = world.back_up(b.kernel).expect("it is running");

    world.restore(b.kernel, &backup, Restore::NewIncarnation);
    world.start(b.kernel);

    assert_eq!(ping(&mut world, b, own), FULFILLED);
    assert!(matches!(ping(&mut world, b, imported), Some(Err((STATE_LOST, Effect::DidNotRun)))));
    assert!(matches!(ping(&mut world, a, exported), Some(Err((STATE_LOST, _)))));
    world.run_until_quiet();
    assert_eq!(world.outcome(waiting), rejected(STATE_LOST, Effect::InDoubt));
    assert_eq!(world.breaks(), [(exported, STATE_LOST)]);
    let Reply::Breaks(breaks) = world.admin(b.kernel, Command::Breaks { paging: EVERYTHING }) else {
        panic!()
    };
    for kind in ["import", "export", "promise"] {
        assert!(breaks.rows.iter().any(|broken| broken.kind == kind), "no {kind} is listed");
    }
    world.assert_all_is_collected();
}

#[test]
fn an_ended_incarnation_that_returns_is_refused_and_stops() {
    let (mut world, [a, b]) = World::of(1);
    let object = world.share_object(a, b);
    world.cut(a.kernel, b.kernel);
    world.notify(b, object, "from the dead");
    world.run_for_ms(5000);
    let ended = world.image(b.kernel).expect("it is running");
    world.wipe(b.kernel);
    world.heal();
    world.start(b.kernel);
    let b = world.deploy(b.kernel);
    let successor = world.share_object(b, a);

    world.kill(b.kernel);
    world.notify(a, successor, "meanwhile");
    let ended_mode = world.with_twin(b.kernel, &ended, |world| world.run_for_ms(10_000));
    assert_eq!(ended_mode, Mode::Fenced { by: kernel_id(a.kernel) });
    world.start(b.kernel);
    world.run_until_settled();

    assert_eq!((world.deliveries(object), world.deliveries(successor)), (vec![], vec!["meanwhile"]));
    assert!(world.alarms(b.kernel).iter().any(|alarm| alarm.contains("refuses this store's earlier one")));
    world.assert_tables_agree();
}

#[test]
fn an_ended_incarnation_stops_for_the_first_of_its_peers_that_shows_its_successors_mark() {
    let (mut world, [a, b, c]) = World::of(1);
    let _ = [a, c].map(|peer| world.share_object(peer, b));
    let ended = world.image(b.kernel).expect("it is running");
    world.wipe(b.kernel);
    world.start(b.kernel);
    let b = world.deploy(b.kernel);
    let successor = world.share_object(b, a);

    world.kill(c.kernel);
    world.kill(b.kernel);
    world.notify(a, successor, "meanwhile");
    let ended_mode = world.with_twin(b.kernel, &ended, |world| world.run_for_ms(10_000));

    assert_eq!(ended_mode, Mode::Fenced { by: kernel_id(a.kernel) });
}

#[test]
fn an_ended_incarnation_stops_for_one_peer_after_a_change_of_key() {
    let (mut world, [a, b]) = World::of(1);
    world.share_object(a, b);
    let ended = world.image(b.kernel).expect("it is running");
    world.restore(b.kernel, &ended, Restore::NewIncarnation);
    world.use_key(1);
    world.start(b.kernel);
    let successor = world.share_object(b, a);

    world.kill(b.kernel);
    world.notify(a, successor, "meanwhile");
    world.use_key(0);
    let ended_mode = world.with_twin(b.kernel, &ended, |world| world.run_for_ms(10_000));

    assert_eq!(ended_mode, Mode::Fenced { by: kernel_id(a.kernel) });
}

/// The successor has neither the store nor the key of the ended incarnation, so there is only the peers' word.
#[test]
fn the_fence_of_an_ended_incarnation_outlasts_a_restart_while_its_peers_are_away() {
    for key in [0, 1] {
        let (mut world, [a, b, c]) = World::of(1);
        let _ = [a, c].map(|peer| world.share_object(peer, b));
        let ended = world.image(b.kernel).expect("it is running");
        world.wipe(b.kernel);
        world.use_key(key);
        world.start(b.kernel);
        let b = world.deploy(b.kernel);
        let _ = [a, c].map(|peer| world.share_object(b, peer));

        world.kill(b.kernel);
        world.use_key(0);
        let ended_mode = world.with_twin(b.kernel, &ended, |world| {
            world.run_for_ms(10_000);
            [a, c].iter().for_each(|peer| world.kill(peer.kernel));
            world.restart_twin();
            world.run_for_ms(1000);
        });

        assert!(matches!(ended_mode, Mode::Fenced { .. }), "with key {key} it is {ended_mode:?}");
    }
}

#[test]
fn a_second_process_with_the_same_key_and_an_older_store_is_fenced_and_the_first_carries_on() {
    let (mut world, [a, b]) = World::of(1);
    let (at_a, at_b) = (world.share_object(a, b), world.share_object(b, a));
    world.cut(a.kernel, b.kernel);
    world.notify(b, at_a, "once");
    let twin = world.image(b.kernel).expect("it is running");
    world.heal();
    assert_eq!(ping(&mut world, a, at_b), FULFILLED);

    let twin_mode = world.with_twin(b.kernel, &twin, |world| world.run_for_ms(10_000));

    assert_eq!(twin_mode, Mode::Fenced { by: kernel_id(a.kernel) });
    assert_eq!(ping(&mut world, a, at_b), FULFILLED);
    assert_eq!(world.deliveries(at_a), ["once"]);
    world.assert_tables_agree();
}

#[test]
fn messages_for_an_ended_incarnation_are_reported_and_kept_as_dead_letters() {
    let (mut world, [a, b]) = World::of(1);
    let object = world.share_object(b, a);
    world.cut_one_way(b.kernel, a.kernel);
    let may_have_left = world.notify(a, object, "may have left");
    world.run_for_ms(5000);
    let never_left = world.send(a, object, "never left", &[], Task::Nothing);

    world.wipe(b.kernel);
    world.heal();
    world.start(b.kernel);
    world.run_until_settled();
    world.lose_power_and_recover(a.kernel);

    assert_eq!(world.outcome(may_have_left), rejected(STATE_LOST, Effect::InDoubt));
    assert_eq!(world.outcome(never_left), rejected(STATE_LOST, Effect::DidNotRun));
    let letters = dead_letters(&mut world, a.kernel);
    let calls =
        letters.iter().filter_map(|letter| Some((letter.entry.method.as_deref()?, letter.body.is_some())));
    assert_eq!(Vec::from_iter(calls), [("may have left", true), ("never left", true)]);
}

#[test]
fn a_kernel_that_only_holds_something_for_a_peer_soon_learns_that_the_peer_has_ended() {
    let (mut world, [a, b, c]) = World::of(1);
    let (object, c_root) = (world.share_object(a, b), world.introduce(c, b));
    world.cut(a.kernel, c.kernel);
    give(&mut world, b, c_root, object);
    [object, c_root].into_iter().for_each(|id| world.forget(b, id));
    world.run_for_ms(5000);
    assert_eq!(world.rows(b.kernel).in_flight, 1);

    world.wipe(c.kernel);
    world.heal();
    world.start(c.kernel);
    retire_rogue(&mut world);
    world.run_for_ms(10_000);

    assert_eq!(world.rows(b.kernel).in_flight, 0);
    world.assert_all_is_collected();
}

#[test]
fn a_peer_with_a_new_incarnation_fences_every_old_disk_that_lacks_what_it_saw() {
    let (mut world, [a, b]) = World::of(1);
    let object = world.share_object(b, a);
    let old = world.image(b.kernel).expect("it is running");
    assert_eq!(ping(&mut world, a, object), FULFILLED);
    world.run_for_ms(1000);
    [a, b].iter().for_each(|vat| world.kill(vat.kernel));
    world.order_new_incarnation(a.kernel);
    world.start(a.kernel);

    for _ in 0..2 {
        world.restore(b.kernel, &old, Restore::Unnoticed);
        world.start(b.kernel);
        assert!(world.run_until(10_000, |world| world.is_fenced(b.kernel)));
        world.run_for_ms(1000);
    }
}

#[test]
fn a_retired_kernel_is_told_so_and_its_promises_settle() {
    for is_away in [false, true] {
        let (mut world, [a, b]) = World::of(1);
        let object = world.share_object(a, b);
        let (call, _) = await_open_promise(&mut world, b, a, Some(DAY_S));
        let queued = is_away.then(|| {
            world.cut(a.kernel, b.kernel);
            world.run_for_ms(20_000);
            world.send(b, object, "queued", &[], Task::Nothing)
        });

        world.order_retirement(a.kernel, b.kernel);
        world.run_for_ms(1000);
        world.lose_power_and_recover(a.kernel);
        world.heal();
        world.run_for_ms(10_000);

        assert_eq!(world.outcome(call), rejected(Code::PeerRetired, Effect::InDoubt));
        assert_eq!(
            world.outcome(queued.unwrap_or(call)).map(|it| it.unwrap_err().1 == Effect::DidNotRun),
            Some(is_away)
        );
        assert_eq!(ping(&mut world, b, object), rejected(Code::PeerRetired, Effect::DidNotRun));
    }
}

#[test]
fn a_kernel_that_was_retired_refuses_only_the_incarnation_that_said_so() {
    let (mut world, [a, b]) = World::of(1);
    let (object, theirs) = (world.share_object(b, a), world.share_object(a, b));
    world.run_until_settled();
    let old = world.image(a.kernel).expect("it is running");
    world.order_retirement(a.kernel, b.kernel);
    world.run_for_ms(1000);
    let times_told = |world: &World| {
        world.alarms(b.kernel).iter().filter(|it| it.contains("has retired this kernel")).count()
    };
    assert_eq!(times_told(&world), 1);
    world.lose_power_and_recover(b.kernel);

    world.restore(a.kernel, &old, Restore::Unnoticed);
    world.start(a.kernel);
    world.notify(a, object, "unwelcome");
    world.run_for_ms(10_000);
    assert!(world.peer(b.kernel, a.kernel).is_some_and(|peer| !peer.retired && !peer.connected));
    assert_eq!(world.deliveries(object), Vec::<&str>::new());
    // It remembers, though the other has forgotten.
    assert_eq!(ping(&mut world, b, theirs), rejected(Code::PeerRetired, Effect::DidNotRun));

    world.wipe(a.kernel);
    world.start(a.kernel);
    world.run_for_ms(1000);
    let a = world.deploy(a.kernel);
    let object = world.share_object(b, a);
    assert_eq!(ping(&mut world, a, object), FULFILLED);
}

#[test]
fn retiring_a_peer_reports_its_messages_and_refuses_it_for_good() {
    let (mut world, [a, b]) = World::of(1);
    let (at_b, at_a) = (world.share_object(b, a), world.share_object(a, b));
    let (waiting, _) = await_open_promise(&mut world, a, b, Some(DAY_S));
    world.cut(a.kernel, b.kernel);
    world.run_for_ms(20_000);
    let queued = world.notify(a, at_b, "queued");

    world.order_retirement(a.kernel, b.kernel);
    world.run_for_ms(1000);
    world.lose_power_and_recover(a.kernel);
    world.heal();
    world.notify(b, at_a, "unwelcome");
    world.run_for_ms(60_000);

    assert_eq!(world.outcome(waiting), rejected(Code::PeerRetired, Effect::InDoubt));
    assert_eq!(world.outcome(queued), rejected(Code::PeerRetired, Effect::DidNotRun));
    assert_eq!(dead_letters(&mut world, a.kernel).len(), 1);
    assert_eq!((world.deliveries(at_a), world.deliveries(at_b)), (vec![], vec![]));
    assert_eq!(world.rows(a.kernel).exports, 0);
}

#[test]
fn the_dead_letter_of_an_answer_says_that_its_call_ran() {
    let (mut world, [a, b]) = World::of(1);
    let (_, promise) = await_open_promise(&mut world, a, b, Some(DAY_S));
    world.kill(a.kernel);
    world.run_for_ms(20_000);
    fulfil(&mut world, b, promise, None);

    world.order_retirement(b.kernel, a.kernel);
    world.run_for_ms(1000);

    let letters = dead_letters(&mut world, b.kernel).into_iter().filter(|it| it.entry.kind == "resolution");
    assert_eq!(Vec::from_iter(letters.map(|letter| letter.error.effect)), [Effect::Ran]);
}

#[test]
fn giving_up_raises_an_alarm_and_discards_nothing() {
    let (mut world, [a, b]) = World::of(1);
    let object = world.share_object(b, a);

    world.lose_power(b.kernel);
    let call = world.send(a, object, "pay", &[], Task::Nothing);
    let rows = world.rows(a.kernel);
    world.run_for_ms(3_600_000);
    assert!(world.alarms(a.kernel).iter().any(|alarm| alarm.contains("unreachable")));
    assert_eq!((world.rows(a.kernel).imports, world.outcome(call)), (rows.imports, None));
    world.start(b.kernel);
    world.run_until_settled();

    assert_eq!((world.outcome(call), world.deliveries(object)), (FULFILLED, vec!["pay"]));
}

//! Calls by name. The oracle holds them to the same order and marks as calls to the object itself.

use vatkeep_sim::Restore;

use crate::*;

pub fn grant_new(world: &mut World, vat: Vat) -> Id {
    world.crank(vat, |vat| {
        let object = vat.create(&[]);
        vat.grant("desk", Some(object));
        object.id()
    })
}

/// The call hands over a new object, and checks who it is from.
pub fn call_desk(world: &mut World, from: Vat, to: Vat, object: Id, method: &'static str) -> Id {
    let check = world.script(move |vat| {
        assert_eq!(vat.caller(), Some(from.address()));
        Finish::DONE
    });
    world.crank(from, move |vat| {
        let (desk, gift) = (vat.granted(to, "desk", object), vat.create(&[]));
        let call = vat.call(desk, method, &[gift], check);
        vat.follow(call)
    })
}

#[test]
fn the_first_calls_between_strangers_run_once_and_in_order_when_either_fails_at_any_step() {
    for (victim, step) in (0..2).flat_map(|victim| (0..60).map(move |step| (victim, step))) {
        let (mut world, [a, b]) = World::with_setup(step, Setup { cold_percent: 20, ..Setup::default() });
        let desk = grant_new(&mut world, b);
        world.cut(a.kernel, b.kernel);
        let first = ["1", "2"].map(|method| call_desk(&mut world, a, b, desk, method));
        world.heal();

        let mut events = 0..step;
        world.run_until(1000, |_| events.next().is_none());
        world.lose_power_and_recover(victim);
        call_desk(&mut world, a, b, desk, "3");
        world.run_until_settled();

        assert_eq!(first.map(|call| world.outcome(call)), [FULFILLED; 2]);
        assert_eq!(world.deliveries(desk), ["1", "2", "3"]);
        world.crank(b, |vat| vat.grant("desk", None));
        world.assert_all_is_collected();
    }
}

#[test]
fn a_grant_works_after_either_end_or_both_are_restored() {
    for restored in [&[0][..], &[1], &[0, 1]] {
        let (mut world, [a, b]) = World::of(1);
        let desk = grant_new(&mut world, b);
        let backups = [a, b].map(|vat| world.back_up(vat.kernel).unwrap());
        call_desk(&mut world, a, b, desk, "before");
        world.run_until_settled();

        restored.iter().for_each(|&kernel| world.restore(kernel, &backups[kernel], Restore::NewIncarnation));
        restored.iter().for_each(|&kernel| world.start(kernel));
        if restored == [1] {
            // Nothing has told the caller, so this goes to the incarnation that has ended, and to no other.
            let lost = call_desk(&mut world, a, b, desk, "lost");
            world.run_until_settled();
            assert!(matches!(world.outcome(lost), Some(Err((STATE_LOST, _)))));
            assert!(!world.deliveries(desk).contains(&"lost"));
        }
        let call = call_desk(&mut world, a, b, desk, "after");
        world.run_until_settled();

        assert_eq!(world.outcome(call), FULFILLED);
        world.assert_tables_agree();
    }
}

#[test]
fn a_first_call_by_name_shares_its_stream_with_a_reference_that_arrives_meanwhile() {
    let (mut world, [a, b, giver]) = World::of(1);
    let (desk, object, root) =
        (grant_new(&mut world, b), world.share_object(b, giver), world.introduce(a, giver));
    world.cut(a.kernel, b.kernel);
    let call = call_desk(&mut world, a, b, desk, "first");
    give(&mut world, giver, root, object);
    world.run_for_ms(1000);
    world.lose_power_and_recover(a.kernel);
    world.heal();

    assert_eq!((ping(&mut world, a, object), world.outcome(call)), (FULFILLED, FULFILLED));
    assert_eq!(world.counters().get("incarnations ended"), 0);
}

/// The caller has never met the home, is cut off from it, and is given a reference to its ended incarnation.
/// Returns the two, the home's desk and that reference.
fn hear_of_an_ended_incarnation(seed: u64) -> (World, [Vat; 2], [Id; 2]) {
    hear_of_an_ended_incarnation_with(1, seed)
}

fn hear_of_an_ended_incarnation_with(copies: usize, seed: u64) -> (World, [Vat; 2], [Id; 2]) {
    let (cold_percent, cores) = (seed % 2 * 30, 1 + seed as usize % 3);
    let setup = Setup { copies, cold_percent, cores, ..Setup::default() };
    let (mut world, [a, b, giver]) = World::with_setup(seed, setup);
    let (desk, old, root) =
        (grant_new(&mut world, b), world.share_object(b, giver), world.introduce(a, giver));
    [a, giver].iter().for_each(|vat| world.cut(vat.kernel, b.kernel));
    world.kill(b.kernel);
    world.order_new_incarnation(b.kernel);
    world.start(b.kernel);
    give(&mut world, giver, root, old);
    world.run_for_ms(1000);
    (world, [a, b], [desk, old])
}

#[test]
fn calls_by_name_that_wait_beside_an_old_reference_reach_the_incarnation_that_answers() {
    for seed in 0..40 {
        let (mut world, [a, b], [object, old]) = hear_of_an_ended_incarnation(seed);
        let open = world.script(|vat| Finish::with(vat.this));
        call_desk(&mut world, a, b, object, "first");
        let failing = world.crank(a, move |vat| {
            let (desk, old) = (vat.granted(b, "desk", object), vat.get(old));
            let account = vat.call(desk, "open", &[old], open);
            let lost = vat.call(old, "lost", &[], Task::Nothing);
            let late = vat.call_expiring(desk, "late", &[], Task::Nothing, 3000);
            (0..2000).for_each(|_| _ = vat.call(desk, "fill", &[], Task::Nothing));
            vat.call_expiring(account, "put", &[account], Task::Nothing, 600_000);
            let behind_late = vat.call(late, "behind", &[], Task::Nothing);
            [lost, late, behind_late].map(|call| vat.follow(call))
        });
        world.run_for_ms(5000);
        world.heal();
        assert!(world.run_until(60_000, |world| world.counters().get("incarnations ended") > 1));
        let mut events = 0..seed;
        world.run_until(1000, |_| events.next().is_none());
        call_desk(&mut world, a, b, object, "last");
        world.run_until_settled();

        let expected = [&["first", "open"][..], &["fill"; 2000], &["put", "last"]].concat();
        assert!(world.deliveries(object) == expected, "only {} calls ran", world.deliveries(object).len());
        assert_eq!(
            failing.map(|call| world.outcome(call)),
            [STATE_LOST, Code::Overdue, Code::BadTarget].map(|code| rejected(code, Effect::DidNotRun))
        );
        world.assert_tables_agree();
    }
}

#[test]
fn a_caller_that_fails_while_it_moves_calls_by_name_runs_none_twice_and_reports_the_rest() {
    for step in 0..60 {
        let (mut world, [a, b], [object, _]) = hear_of_an_ended_incarnation(step);
        let calls = world.crank(a, move |vat| {
            let desk = vat.granted(b, "desk", object);
            let calls = Vec::from_iter((0..2000).map(|_| vat.call(desk, "fill", &[], Task::Nothing)));
            [0, 1000, 1999].map(|nth| vat.follow(calls[nth]))
        });
        world.run_for_ms(100);
        world.heal();
        world.cut(2, b.kernel);
        assert!(world.run_until(60_000, |world| world.counters().get("incarnations ended") > 1));
        let mut events = 0..step;
        world.run_until(1000, |_| events.next().is_none());
        world.lose_power_and_recover(a.kernel);
        world.heal();
        world.run_until_settled();

        assert!(calls.iter().all(|call| world.outcome(*call).is_some()));
        world.assert_tables_agree();
    }
}

#[test]
fn with_copies_a_call_by_name_waits_beside_an_old_reference_through_a_restart() {
    for seed in 0..6 {
        let (mut world, [a, b], [desk, _]) = hear_of_an_ended_incarnation_with(3, seed);
        let call = call_desk(&mut world, a, b, desk, "first");
        world.lose_power_and_recover(a.kernel);
        world.heal();
        world.run_until_settled();

        assert_eq!((world.outcome(call), world.deliveries(desk)), (FULFILLED, vec!["first"]));
    }
}

#[test]
#[should_panic = "the call failed"]
fn known_issue_an_old_reference_fails_a_call_by_name_that_waits_through_a_restart() {
    let (mut world, [a, b], [desk, _]) = hear_of_an_ended_incarnation(1);
    let call = call_desk(&mut world, a, b, desk, "first");
    world.lose_power_and_recover(a.kernel);
    world.heal();
    world.run_until_settled();

    assert_eq!(world.outcome(call), FULFILLED, "the call failed");
}

#[test]
#[should_panic = "the call failed"]
fn known_issue_an_old_reference_fails_a_call_by_name_that_carries_a_promise_which_is_gone() {
    let (mut world, [a, b], [object, _]) = hear_of_an_ended_incarnation(1);
    let call = world.crank(a, move |vat| {
        let (desk, (promise, resolver)) = (vat.granted(b, "desk", object), vat.open(None));
        let call = vat.call(desk, "first", &[promise], Task::Nothing);
        vat.resolve(resolver, Some(Answer::Value(vec![])));
        vat.follow(call)
    });
    world.heal();
    world.run_until_settled();

    assert_eq!(world.outcome(call), FULFILLED, "the call failed");
}

#[test]
fn a_call_that_waits_at_a_slow_vat_keeps_its_caller_across_a_restart() {
    let (mut world, [a, b]) = World::of(1);
    let slow = world.deploy_slow(b.kernel);
    let desk = grant_new(&mut world, slow);
    world.cut(a.kernel, b.kernel);
    (0..200).for_each(|_| _ = call_desk(&mut world, a, slow, desk, "pay"));
    world.heal();

    assert!(world.run_until(5000, |world| world.status(a.kernel).unwrap().outbox_entries == 0));
    world.lose_power(b.kernel);
    assert!(world.deliveries(desk).len() < 200);
    world.start(b.kernel);
    world.run_until_settled();

    assert_eq!(world.deliveries(desk).len(), 200);
}

#[test]
fn calls_that_are_pipelined_on_a_call_by_name_keep_their_order_and_their_expiry() {
    let (mut world, [a, b]) = World::of(1);
    let object = grant_new(&mut world, b);
    let open = world.script(|vat| Finish::with(vat.this));
    world.cut(a.kernel, b.kernel);
    let late = world.crank(a, move |vat| {
        let desk = vat.granted(b, "desk", object);
        let account = vat.call(desk, "open", &[], open);
        vat.call(account, "put", &[], Task::Nothing);
        let late = vat.call_expiring(account, "late", &[], Task::Nothing, 1000);
        vat.call(desk, "total", &[], Task::Nothing);
        vat.follow(late)
    });
    world.run_for_ms(5000);
    world.heal();
    world.run_until_settled();

    assert_eq!(world.deliveries(object), ["open", "put", "total"]);
    assert_eq!(world.outcome(late), rejected(Code::Overdue, Effect::DidNotRun));
}

#[test]
fn a_call_by_name_finds_the_grant_as_the_calls_before_it_have_left_it() {
    for (seed, is_local) in (0..24).flat_map(|seed| [(seed, false), (seed, true)]) {
        let setup = Setup { cold_percent: seed % 2 * 30, cores: 1 + seed as usize % 3, ..Setup::default() };
        let (mut world, [a, b]) = World::with_setup(seed, setup);
        let (from, to) = (if is_local { b } else { a }, world.deploy_slow(b.kernel));
        let root = world.introduce(to, from);
        let desks = world.crank(to, |vat| {
            [(); 3].map(|()| {
                let desk = vat.create(&[]);
                vat.keep(desk);
                desk.id()
            })
        });
        world.expect_missing_grant(desks[2]);
        let changes = [Some(desks[0]), Some(desks[1]), None].map(|desk| {
            world.script(move |vat| {
                let desk = desk.map(|desk| vat.get(desk));
                vat.grant("desk", desk);
                Finish::DONE
            })
        });
        let calls = world.crank(from, move |vat| {
            [0, 1, 2].map(|nth| {
                let (root, desk) = (vat.get(root), vat.granted(to, "desk", desks[nth]));
                vat.call(root, "change", &[], changes[nth]);
                let call = vat.call(desk, "read", &[], Task::Nothing);
                vat.follow(call)
            })
        });
        let mut events = 0..4 * seed;
        world.run_until(1000, |_| events.next().is_none());
        world.lose_power_and_recover(a.kernel + usize::from(!is_local));
        world.run_until_settled();

        let missing = rejected(Code::NoSuchObject, Effect::DidNotRun);
        assert_eq!(calls.map(|call| world.outcome(call)), [FULFILLED, FULFILLED, missing]);
        assert_eq!(desks.map(|desk| world.deliveries(desk).len()), [1, 1, 0]);
    }
}

#[test]
fn a_member_that_was_removed_gets_no_new_call_by_name_but_those_that_finish_something_wait_for_it() {
    for seed in 0..12 {
        let mut setup =
            Setup { cold_percent: seed % 2 * 30, cores: 1 + seed as usize % 3, ..Setup::default() };
        // The oracle expects no refusal under the shipped limits.
        setup.limits.peer_outbox_entries = 1000;
        let (mut world, [a, b]) = World::with_setup(seed, setup);
        let (desk, gate) = (grant_new(&mut world, b), open(&mut world, a, Some(DAY_S)));
        call_desk(&mut world, a, b, desk, "before");
        let finish = world.script(move |vat| {
            let desk = vat.granted(b, "desk", desk);
            vat.notify(desk, "finishing", &[], Task::Nothing);
            Finish::DONE
        });
        let begin = world.script(move |vat| Finish::wait_for(&[vat.get(gate)], finish));
        world.crank(a, move |vat| _ = vat.notify(vat.root, "begin", &[], begin));
        world.run_until_quiet();

        world.leave_off_roster(a.kernel, Some(b.kernel));
        let new = call_desk(&mut world, a, b, desk, "new");
        fulfil(&mut world, a, gate, None);
        world.run_for_ms(1000);
        assert_eq!(world.outcome(new), rejected(Code::OutboxFull, Effect::DidNotRun));

        world.leave_off_roster(a.kernel, None);
        call_desk(&mut world, a, b, desk, "after");
        world.run_until_settled();
        assert_eq!(world.deliveries(desk), ["before", "finishing", "after"]);
    }
}

#[test]
fn calls_on_a_promise_of_the_vats_own_granted_reference_run_in_order_across_a_restart() {
    for (seed, is_local) in (0..30).flat_map(|seed| [(seed, false), (seed, true)]) {
        let setup = Setup { cold_percent: seed % 2 * 30, cores: 1 + seed as usize % 3, ..Setup::default() };
        let (mut world, [a, b]) = World::with_setup(seed, setup);
        let to = if is_local { a } else { b };
        let object = grant_new(&mut world, to);
        let check = world.script(move |vat| {
            assert_eq!(vat.caller(), Some(a.address()));
            Finish::DONE
        });
        let promise = open(&mut world, a, Some(DAY_S));
        world.crank(a, move |vat| {
            let promise = vat.get(promise);
            vat.call(promise, "1", &[], check);
            vat.notify(promise, "2", &[], check);
            vat.call(promise, "3", &[], check);
        });
        world.lose_power_and_recover(a.kernel);
        world.crank(a, move |vat| {
            let (promise, resolver, desk) =
                (vat.get(promise), vat.resolver(promise), vat.granted(to, "desk", object));
            vat.resolve(resolver, Some(Answer::Just(desk)));
            vat.call(promise, "4", &[], check);
            vat.call(desk, "5", &[], check);
        });
        let mut events = 0..seed;
        world.run_until(1000, |_| events.next().is_none());
        world.lose_power_and_recover(a.kernel);
        world.run_until_settled();

        assert_eq!(world.deliveries(object), ["1", "2", "3", "4", "5"]);
    }
}

#[test]
fn a_call_that_waited_on_a_promise_in_a_backup_does_not_reach_a_grant_twice() {
    let (mut world, [a, b]) = World::of(1);
    let (object, promise) = (grant_new(&mut world, b), open(&mut world, a, Some(DAY_S)));
    let itself = world.script(|vat| Finish::with(vat.this));
    let calls = world.crank(a, move |vat| {
        let mut last = vat.get(promise);
        ["pay", "then", "last"].map(|method| {
            last = vat.call(last, method, &[], itself);
            vat.follow(last)
        })
    });
    let backup = world.back_up(a.kernel).unwrap();
    let fulfil = |world: &mut World| {
        world.crank(a, move |vat| {
            let (resolver, desk) = (vat.resolver(promise), vat.granted(b, "desk", object));
            vat.resolve(resolver, Some(Answer::Just(desk)));
        });
        world.run_until_settled();
    };
    fulfil(&mut world);
    world.restore(a.kernel, &backup, Restore::NewIncarnation);
    world.start(a.kernel);
    fulfil(&mut world);

    assert_eq!(world.deliveries(object), ["pay", "then", "last"]);
    assert_eq!(calls.map(|call| world.outcome(call)), [rejected(STATE_LOST, Effect::InDoubt); 3]);
}

#[test]
#[should_panic = "Rejected(BadTarget, DidNotRun)"]
fn known_issue_a_call_that_is_pipelined_through_a_peer_does_not_reach_the_vats_own_grant() {
    let (mut world, [a, b]) = World::of(1);
    let (object, root) = (grant_new(&mut world, a), world.introduce(b, a));
    let echo = world.script(|vat| Finish::with(vat.args[0]));
    world.crank(a, move |vat| {
        let (root, desk) = (vat.get(root), vat.granted(a, "desk", object));
        let echoed = vat.call(root, "echo", &[desk], echo);
        let call = vat.call(echoed, "pay", &[], Task::Nothing);
        vat.follow(call)
    });
    world.run_until_settled();

    assert_eq!(world.deliveries(object), ["pay"]);
}

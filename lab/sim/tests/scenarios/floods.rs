//! What a kernel sets off by itself all at once goes a little at a time, and still all of it goes.

use vatkeep_abi::Until;

use crate::*;

/// The most entries that kernel 0 has had waiting for kernel 1 by the time that `done` holds.
fn longest_outbox(world: &mut World, mut done: impl FnMut(&mut World) -> bool) -> u64 {
    let mut longest = 0;
    for _ in 0..30_000 {
        world.run_for_ms(1);
        longest = longest.max(world.peer(0, 1).unwrap().outbox_entries);
        if done(world) {
            return longest;
        }
    }
    panic!("the flood did not end");
}

#[test]
fn deadlines_that_all_fall_at_once_do_not_fill_the_link_ahead_of_other_calls() {
    let (mut world, [a, b]) = World::of(1);
    let (root, keep) = (world.introduce(b, a), world.keeping());
    let last = world.crank(a, move |vat| {
        let (root, deadline) = (vat.get(root), vat.in_s(100));
        let (promises, resolvers): (Vec<_>, Vec<_>) = (0..5000).map(|_| vat.open(Some(deadline))).unzip();
        let holder = vat.create(&resolvers);
        vat.keep(holder);
        vat.notify(root, "take", &promises, keep);
        promises[4999].id()
    });
    world.run_for_ms(99_000);
    world.crank(b, move |vat| {
        let last = vat.get(last);
        vat.follow(last)
    });

    let longest = longest_outbox(&mut world, |world| world.status(1).unwrap().rows.open_promises == 0);

    assert!((1..2500).contains(&longest), "{longest} entries waited");
}

#[test]
fn a_short_sleep_does_not_wait_for_a_flood_of_deadlines() {
    let (mut world, [a, b]) = World::of(1);
    let (root, keep) = (world.introduce(b, a), world.keeping());
    let (own, began_ms) = (world.introduce(a, a), world.now_ms());
    let last = world.crank(a, move |vat| {
        let (root, deadline) = (vat.get(root), vat.after_ms(100_000));
        let (promises, resolvers): (Vec<_>, Vec<_>) = (0..15_000).map(|_| vat.open(Some(deadline))).unzip();
        let holder = vat.create(&resolvers);
        vat.keep(holder);
        vat.notify(root, "take", &promises, keep);
        promises[14_999].id()
    });
    world.run_for_ms(99_000);
    world.crank(b, move |vat| {
        let last = vat.get(last);
        vat.follow(last)
    });
    let open = |world: &mut World| world.status(0).unwrap().rows.open_promises;
    world.run_until(5000, |world| open(world) < 15_000);
    assert!(world.now_ms() >= began_ms + 100_000);

    let nap = world.script(|vat| {
        let deadline = Some(vat.after_ms(2));
        Finish::Wait { promises: vec![], until: Until::All, deadline, keep: vec![], then: Task::Nothing }
    });
    let call = world.send(a, own, "nap", &[], nap);
    world.run_until(60_000, |world| world.outcome(call).is_some());

    assert!(open(&mut world) > 1000, "the sleep ended with the flood");
}

#[test]
fn a_record_that_lets_go_of_thousands_of_references_keeps_the_rest_and_frees_those_through_a_crash() {
    for crash_after_ms in [0, 2, 10] {
        let (mut world, [a, b]) = World::of(crash_after_ms);
        let root = world.introduce(a, b);
        let gather = world.script(|vat| {
            let refs = vat.args.clone();
            let holder = vat.create(&refs);
            vat.keep(refs[0]);
            Finish::with(holder)
        });
        let (holder, first) = world.crank(b, move |vat| {
            let (root, objects) = (vat.get(root), Vec::from_iter((0..3000).map(|_| vat.create(&[]))));
            let holder = vat.call(root, "gather", &objects, gather);
            (vat.keep(holder), objects[0].id())
        });
        world.run_until_settled();
        let before = world.peer(0, 1).unwrap().imports;

        let thin = world.script(|vat| {
            let held = vat.held_by(vat.this);
            vat.hold(vat.this, &[&held[..10], &held[2990..]].concat());
            Finish::Return(Answer::Value(vec![]))
        });
        let call = world.send(b, holder, "thin", &[], thin);
        world.run_until(60_000, |world| world.outcome(call).is_some());
        world.run_for_ms(crash_after_ms);
        world.lose_power_and_recover(a.kernel);
        world.run_until_settled();

        assert_eq!(world.peer(0, 1).unwrap().imports, before - 2980);
        assert_eq!(ping(&mut world, a, first), FULFILLED);
        world.assert_tables_agree();
        world.assert_all_is_collected();
    }
}

#[test]
fn timers_that_drop_references_at_a_slow_peer_make_no_other_timer_over_fifteen_seconds_late() {
    let limits = Limits { checkpoint_bytes: 4 << 20, ..Limits::default() };
    let setup = large(limits);
    let (mut world, [a, b]) = World::with_setup(1, setup);
    let root = world.introduce(a, b);
    let ([due, just_after], due_ms) =
        (world.crank(a, |vat| [100_000, 100_001].map(|ms| vat.wall_in_ms(ms))), world.now_ms() + 100_000);
    let sleep = world.script(move |vat| Finish::Wait {
        promises: vec![],
        until: vatkeep_abi::Until::All,
        deadline: Some(due),
        keep: vat.args.clone(),
        then: Task::Nothing,
    });
    for _ in 0..120 {
        world.crank(b, move |vat| {
            let root = vat.get(root);
            for _ in 0..100 {
                let objects = Vec::from_iter((0..100).map(|_| vat.create(&[])));
                vat.notify(root, "sleep", &objects, sleep);
            }
        });
    }
    let promise = world.crank(a, move |vat| {
        let (promise, resolver) = vat.open(Some(just_after));
        vat.keep(resolver);
        vat.follow(promise);
        vat.keep(promise)
    });

    world.run_for_ms(50_000);
    world.run_until(200_000, |world| world.status(0).unwrap().rows.suspended_calls < 11_950);

    while world.outcome(promise).is_none() {
        world.pause_machine(b.kernel);
        world.run_for_ms(200);
        world.resume_machine(b.kernel);
        world.run_for_ms(8);
    }

    let late_ms = world.now_ms().saturating_sub(due_ms);
    assert!(late_ms < 16_000, "the deadline was met {late_ms} ms late");
}

#[test]
#[should_panic = "the deadline was met"]
fn known_issue_a_flood_of_timers_makes_a_deadline_seconds_late() {
    let (mut world, [a, b]) = World::with_setup(1, large(Limits::default()));
    let (there, here, keep) = (world.introduce(b, a), world.introduce(a, b), world.keeping());
    let ([due, just_after], due_ms) =
        (world.crank(a, |vat| [100_000, 100_001].map(|ms| vat.wall_in_ms(ms))), world.now_ms() + 100_000);
    let then = world.script(move |vat| {
        let there = vat.get(there);
        vat.notify(there, "take", &[], keep);
        Finish::DONE
    });
    let sleep = world.script(move |_| Finish::Wait {
        promises: vec![],
        until: vatkeep_abi::Until::All,
        deadline: Some(due),
        keep: vec![],
        then,
    });
    for _ in 0..600 {
        world.crank(b, move |vat| {
            let here = vat.get(here);
            for _ in 0..100 {
                vat.notify(here, "sleep", &[], sleep);
            }
        });
    }
    let bystander = world.crank(a, move |vat| {
        let (promise, resolver) = vat.open(Some(just_after));
        vat.keep(resolver);
        vat.follow(promise);
        vat.keep(promise)
    });
    world.run_for_ms(due_ms - 1000 - world.now_ms());

    while world.outcome(bystander).is_none() {
        world.pause_machine(b.kernel);
        world.run_for_ms(200);
        world.resume_machine(b.kernel);
        world.run_for_ms(8);
    }

    let late_ms = world.now_ms().saturating_sub(due_ms);
    assert!(late_ms < 2000, "the deadline was met {late_ms} ms late");
}

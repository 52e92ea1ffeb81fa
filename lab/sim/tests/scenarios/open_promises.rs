//! How each kind of open promise ends, with its code and its mark.

use vatkeep_abi::Until;

use crate::*;

#[test]
fn a_queued_call_survives_restarts_of_both_sides_with_its_true_result() {
    let (mut world, [a, b]) = World::of(1);
    let object = world.share_object(b, a);

    world.lose_power(b.kernel);
    let call = world.send(a, object, "pay", &[], Task::Nothing);
    world.run_for_ms(3_600_000);
    world.lose_power_and_recover(a.kernel);
    world.start(b.kernel);
    world.run_until_settled();

    assert_eq!((world.outcome(call), world.deliveries(object)), (FULFILLED, vec!["pay"]));
}

#[test]
fn a_suspended_call_survives_a_restart_with_its_true_result() {
    let (mut world, [a, b, c]) = World::of(1);
    let (middle, far) = (world.introduce(b, a), world.share_object(c, b));
    let relay = world.script(move |vat| {
        let far = vat.get(far);
        Finish::wait_for(&[vat.call(far, "pay", &[], Task::Nothing)], Task::Nothing)
    });

    world.cut(b.kernel, c.kernel);
    let call = world.send(a, middle, "relay", &[], relay);
    world.run_for_ms(3_600_000);
    world.lose_power_and_recover(b.kernel);
    assert_eq!(world.rows(b.kernel).suspended_calls, 1);
    world.heal();
    world.run_until_settled();

    assert_eq!((world.outcome(call), world.deliveries(far)), (FULFILLED, vec!["pay"]));
}

#[test]
fn a_promise_left_open_is_overdue_after_thirty_seconds_and_a_late_resolver_is_told() {
    let (mut world, [a, b]) = World::of(1);
    let (call, promise) = await_open_promise(&mut world, a, b, None);

    world.run_for_ms(28_000);
    assert_eq!(world.outcome(call), None);
    world.run_for_ms(3000);

    assert_eq!(world.outcome(call), rejected(Code::Overdue, Effect::Ran));
    assert!(!fulfil(&mut world, b, promise, None));
}

#[test]
fn a_restart_rejects_a_promise_left_open_behind_the_resolutions_already_committed() {
    let (mut world, [a, b]) = World::of(1);
    let (resolved, promise) = await_open_promise(&mut world, a, b, None);
    let (left_open, _) = await_open_promise(&mut world, a, b, None);

    world.cut(a.kernel, b.kernel);
    fulfil(&mut world, b, promise, None);
    world.lose_power_and_recover(b.kernel);
    world.heal();
    assert!(world.run_until(5000, |world| world.outcome(left_open).is_some()));

    assert_eq!(world.outcome(resolved), FULFILLED);
    assert_eq!(world.outcome(left_open), rejected(Code::PeerRestarted { state_lost: false }, Effect::Ran));
}

#[test]
fn a_resolver_dropped_just_after_a_restart_does_not_turn_that_into_abandonment() {
    let (mut world, [a, b]) = with_limits(|limits| limits.slice_rows = 1);
    let waits = [(); 200].map(|()| await_open_promise(&mut world, a, b, None));
    let (call, promise) = waits[199];

    world.lose_power_and_recover(b.kernel);
    world.forget(b, promise);
    world.run_until_settled();

    assert_eq!(world.outcome(call), rejected(Code::PeerRestarted { state_lost: false }, Effect::Ran));
}

#[test]
fn a_promise_with_a_deadline_survives_restarts_until_it_is_resolved_or_due() {
    let (mut world, [a, b]) = World::of(1);
    let (resolved, promise) = await_open_promise(&mut world, a, b, Some(3600));
    let (overdue, _) = await_open_promise(&mut world, a, b, Some(3600));

    world.lose_power_and_recover(b.kernel);
    world.run_for_ms(3_500_000);
    world.lose_power_and_recover(a.kernel);
    assert!(fulfil(&mut world, b, promise, None));
    world.run_for_ms(90_000);
    assert_eq!((world.outcome(resolved), world.outcome(overdue)), (FULFILLED, None));
    world.run_for_ms(20_000);

    assert_eq!(world.outcome(overdue), rejected(Code::Overdue, Effect::Ran));
}

#[test]
fn an_importer_never_times_a_promise_out() {
    let (mut world, [a, b]) = World::of(1);
    let (call, promise) = await_open_promise(&mut world, a, b, None);

    world.cut(a.kernel, b.kernel);
    fulfil(&mut world, b, promise, None);
    world.run_for_ms(3_600_000);
    assert_eq!(world.outcome(call), None);
    world.heal();
    world.run_until_settled();

    assert_eq!(world.outcome(call), FULFILLED);
}

#[test]
fn a_promise_whose_resolver_is_dropped_is_abandoned_at_once() {
    let (mut world, [a, b]) = World::of(1);
    let (call, promise) = await_open_promise(&mut world, a, b, Some(DAY_S));

    world.forget(b, promise);
    world.run_for_ms(100);

    assert_eq!(world.outcome(call), rejected(Code::Abandoned, Effect::Ran));
}

#[test]
fn terminating_a_vat_rejects_its_promises_and_later_calls_at_once() {
    let (mut world, [a, b]) = World::of(1);
    let object = world.share_object(b, a);
    let (left_open, _) = await_open_promise(&mut world, a, b, Some(DAY_S));
    let sleep = world.script(|vat| {
        let deadline = Some(vat.in_s(DAY_S));
        Finish::Wait { promises: vec![], until: Until::All, deadline, keep: vec![], then: Task::Nothing }
    });
    let suspended = world.send(a, object, "sleep", &[], sleep);
    world.run_until_quiet();

    world.order_termination(b);
    world.run_for_ms(100);

    assert_eq!(
        [left_open, suspended].map(|call| world.outcome(call)),
        [rejected(Code::VatTerminated, Effect::Ran); 2]
    );
    assert_eq!(ping(&mut world, a, object), rejected(Code::VatTerminated, Effect::DidNotRun));
    world.assert_all_is_collected();
}

#[test]
fn a_promise_of_an_ended_incarnation_is_in_doubt_also_through_a_relay() {
    let (mut world, [a, b, c]) = World::of(1);
    let (direct, _) = await_open_promise(&mut world, b, c, Some(DAY_S));
    let middle = world.introduce(b, a);
    let follow = world.script(move |vat| Finish::with(vat.get(direct)));
    let relayed = world.send(a, middle, "relay", &[], follow);
    world.run_until_quiet();

    world.wipe(c.kernel);
    world.start(c.kernel);
    world.run_until_settled();

    assert_eq!(world.outcome(direct), rejected(STATE_LOST, Effect::InDoubt));
    assert!(matches!(world.outcome(relayed), Some(Err((STATE_LOST, Effect::InDoubt | Effect::Ran)))));
}

#[test]
fn a_call_that_throws_did_not_run_unless_it_had_already_waited() {
    let (mut world, [a, b]) = World::of(1);
    let root = world.introduce(b, a);
    let throw = world.script(|_| Finish::Fail(Code::Threw));
    let wait_and_throw = world.script(move |_| Finish::wait_for(&[], throw));

    let calls = [throw, wait_and_throw].map(|task| world.send(a, root, "pay", &[], task));
    let pipelined = world.send(a, calls[0], "then", &[], Task::Nothing);
    world.run_until_settled();

    assert_eq!(world.outcome(calls[0]), rejected(Code::Threw, Effect::DidNotRun));
    assert_eq!(world.outcome(calls[1]), rejected(Code::Threw, Effect::Ran));
    assert_eq!(world.outcome(pipelined), rejected(Code::BadTarget, Effect::DidNotRun));
}

#[test]
fn a_call_to_a_rejected_promise_says_how_that_was_rejected() {
    let (mut world, [a, b]) = World::of(1);
    let (lost, _) = await_open_promise(&mut world, a, b, Some(DAY_S));
    world.wipe(b.kernel);
    world.start(b.kernel);
    world.run_until_settled();

    let pipeline = world.script(move |vat| {
        let lost = vat.get(lost);
        let first = vat.call(lost, "first", &[], Task::Nothing);
        Finish::with(vat.call(first, "second", &[], Task::Nothing))
    });
    let (_, reply) = world.call(world.root(a), &[], pipeline);

    let vatkeep_kernel::Reply::Outcome(Err(error)) = reply else { panic!("{reply:?}") };
    assert_eq!(
        (error.code, &error.message[..]),
        (Code::BadTarget, "the call's target was rejected as PeerRestarted")
    );
}

#[test]
fn a_suspended_call_that_traps_is_rejected_as_having_run_and_kept_for_an_operator_across_a_restart() {
    let (mut world, [a, b]) = World::of(1);
    let root = world.introduce(b, a);
    let is_fixed = std::rc::Rc::new(std::cell::Cell::new(false));
    let fixed = is_fixed.clone();
    let trap = world.script(move |_| if fixed.get() { Finish::DONE } else { Finish::Fail(Code::Trapped) });
    let wait_and_trap = world.script(move |_| Finish::wait_for(&[], trap));

    let call = world.send(a, root, "pay", &[], wait_and_trap);
    world.run_for_ms(120_000);
    world.lose_power_and_recover(b.kernel);
    assert_eq!(
        (world.outcome(call), world.rows(b.kernel).trapped_calls),
        (rejected(Code::Trapped, Effect::Ran), 1)
    );
    is_fixed.set(true);
    world.order_retries(b.kernel);
    world.run_until_settled();

    assert_eq!(world.rows(b.kernel).trapped_calls, 0);
}

#[test]
fn the_watches_on_a_collected_object_end_a_slice_at_a_time() {
    let (mut world, [a, b]) = with_limits(|limits| limits.slice_rows = 10);
    let target = world.share_object(b, a);
    world.crank(a, move |vat| {
        let target = vat.get(target);
        (0..20_000).for_each(|_| vat.watch(target));
    });
    world.run_until_quiet();

    world.forget(a, target);
    let imports_at_first = world.rows(a.kernel).imports;
    world.run_for_ms(10_000);

    assert_eq!((imports_at_first, world.rows(a.kernel).imports), (2, 1));
    assert_eq!(world.breaks(), []);
    world.assert_all_is_collected();
}

#[test]
fn a_failed_one_way_send_and_a_broken_reference_are_reported_to_their_vat() {
    let (mut world, [a, b]) = World::of(1);
    let object = world.share_object(b, a);
    world.crank(a, move |vat| {
        let object = vat.get(object);
        vat.watch(object);
    });
    let revoke = world.script(|vat| {
        vat.revoke(vat.this);
        Finish::DONE
    });

    world.send(a, object, "revoke", &[], revoke);
    let send = world.notify(a, object, "too late");
    world.run_until_settled();

    assert_eq!(world.outcome(send), rejected(Code::Revoked, Effect::DidNotRun));
    assert_eq!(world.breaks(), [(object, Code::Revoked)]);
}

#[test]
fn a_wall_clock_that_jumps_expires_no_default_deadline() {
    let (mut world, [a, b]) = World::of(1);
    let (call, promise) = await_open_promise(&mut world, a, b, None);

    for days in [400, -400] {
        world.skew_clock(b.kernel, days * DAY_S as i64 * 1000);
        world.run_for_ms(5000);
    }
    assert!(fulfil(&mut world, b, promise, None));
    world.run_until_settled();

    assert_eq!(world.outcome(call), FULFILLED);
}

#[test]
fn a_call_that_only_returns_the_promise_that_it_opened_has_one_row_and_is_still_answered() {
    for is_also_kept in [false, true] {
        let (mut world, [a]) = World::of(1);
        let opened = std::rc::Rc::new(std::cell::Cell::new(None));
        let noted = opened.clone();
        let leave_open = world.script(move |vat| {
            let (promise, resolver) =
                vat.open(Some(vatkeep_abi::Deadline::Wall(vatkeep_abi::Time(u64::MAX - 1))));
            noted.set(Some(vat.keep(resolver)));
            is_also_kept.then(|| vat.keep(promise));
            Finish::with(promise)
        });
        let call = world.crank(a, move |vat| {
            let call = vat.call(vat.root, "await", &[], leave_open);
            vat.follow(call)
        });
        world.run_until_quiet();
        world.lose_power_and_recover(a.kernel);
        world.run_for_ms(60_000);
        assert_eq!(
            (world.outcome(call), world.rows(a.kernel).open_promises),
            (None, 1 + u64::from(is_also_kept))
        );

        assert!(fulfil(&mut world, a, opened.get().unwrap(), None));
        world.run_until_settled();

        assert_eq!(world.outcome(call), FULFILLED);
        world.assert_all_is_collected();
    }
}

#[test]
fn a_call_does_not_overtake_the_resolution_of_a_returned_promise() {
    [1, 300, 1000].into_iter().for_each(resolve_and_call);
}

fn resolve_and_call(followers: usize) {
    let (mut world, [a, b]) = World::of(1);
    let (price, feed, listener) =
        (open(&mut world, b, Some(DAY_S)), world.introduce(b, a), world.introduce(a, b));
    let next_price = world.script(move |vat| Finish::with(vat.get(price)));
    let asked = world.crank(a, move |vat| {
        let feed = vat.get(feed);
        (1..followers).for_each(|_| _ = vat.call(feed, "next_price", &[], next_price));
        let call = vat.call(feed, "next_price", &[], next_price);
        vat.keep(call)
    });
    assert!(
        world.run_until(20_000, |world| world
            .deliveries(feed)
            .iter()
            .filter(|it| **it == "next_price")
            .count()
            == followers)
    );
    world.run_for_ms(100);
    let check = world.script(move |vat| {
        let asked = vat.get(asked);
        assert!(vat.has_settled(asked), "the call came first");
        Finish::DONE
    });

    let closed = world.crank(b, move |vat| {
        let (resolver, listener) = (vat.resolver(price), vat.get(listener));
        vat.resolve(resolver, Some(Answer::Value(vec![])));
        let call = vat.call(listener, "closed", &[], check);
        vat.follow(call)
    });
    world.run_until_settled();

    assert_eq!(world.outcome(closed), FULFILLED);
}

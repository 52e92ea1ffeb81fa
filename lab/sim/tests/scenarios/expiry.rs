//! Calls with an expiry.

use super::*;

fn send_expiring(world: &mut World, vat: Vat, target: Id, span_ms: u64) -> Id {
    world.crank(vat, move |vat| {
        let (target, gift) = (vat.get(target), vat.create(&[]));
        let call = vat.call_expiring(target, "reserve", &[gift], Task::Nothing, span_ms);
        vat.follow(call)
    })
}

#[test]
fn a_waiting_call_is_withdrawn_whether_or_not_the_peer_restarts() {
    for restarts in [false, true] {
        let (mut world, [a, b]) = World::of(1);
        let ledger = world.share_object(b, a);
        world.cut(a.kernel, b.kernel);
        let call = send_expiring(&mut world, a, ledger, 1000);
        world.notify(a, ledger, "after");
        world.run_for_ms(5000);
        if restarts {
            world.kill(b.kernel);
            world.start(b.kernel);
        }
        world.heal();
        world.run_until_settled();

        let (outcome, deliveries) = (rejected(Code::Overdue, Effect::DidNotRun), &["after"][..]);
        assert_eq!((world.outcome(call), &world.deliveries(ledger)[..]), (outcome, deliveries));
        world.assert_tables_agree();
    }
}

#[test]
fn a_call_that_ran_before_its_sender_restarted_is_not_reported_as_expired() {
    let (mut world, [a, b]) = World::of(1);
    let ledger = world.share_object(b, a);
    world.run_until_quiet();
    world.cut_one_way(b.kernel, a.kernel);
    let call = send_expiring(&mut world, a, ledger, 1000);
    world.run_for_ms(5000);
    world.lose_power_and_recover(a.kernel);
    world.run_for_ms(5000);
    world.heal();
    world.run_until_settled();

    assert_eq!((world.outcome(call), world.deliveries(ledger)), (FULFILLED, vec!["reserve"]));
}

/// Sends calls with spans of 8 and 60 s while a slow link works off a flood from the last 3 s of a cut.
fn after_a_cut_of(cut_ms: u64) -> [Option<Result<(), (Code, Effect)>>; 2] {
    let mut setup = large(Limits::default());
    setup.latency_us = 50_000;
    (setup.engine.links.base_window_bytes, setup.engine.links.max_window_bytes) = (200, 200);
    let (mut world, [a, b]) = World::with_setup(1, setup);
    let ledger = world.share_object(b, a);
    world.cut(a.kernel, b.kernel);
    world.notify(a, ledger, "first");
    world.run_for_ms(cut_ms - 3000);
    world.crank(a, move |vat| {
        let ledger = vat.get(ledger);
        (0..1500).for_each(|_| _ = vat.notify(ledger, "flood", &[], Task::Nothing));
    });
    world.run_for_ms(3000);
    world.heal();
    world.run_for_ms(1200);
    let calls = [8000, 60_000].map(|span_ms| send_expiring(&mut world, a, ledger, span_ms));
    world.run_until_settled();

    let later = send_expiring(&mut world, a, ledger, 8000);
    world.run_until_settled();
    assert_eq!(world.outcome(later), FULFILLED);
    assert_eq!(world.deliveries(ledger).iter().filter(|method| **method == "flood").count(), 1500);
    calls.map(|call| world.outcome(call))
}

#[test]
fn what_a_short_cut_leaves_behind_only_delays_new_calls() {
    assert_eq!(after_a_cut_of(4000), [FULFILLED; 2]);
}

#[test]
fn after_a_cut_longer_than_its_span_a_call_is_refused_until_the_peer_has_nearly_caught_up() {
    assert_eq!(after_a_cut_of(9000), [rejected(Code::OutboxFull, Effect::DidNotRun), FULFILLED]);
}

#[test]
fn an_idle_link_that_has_been_down_for_longer_than_its_span_refuses_a_call_until_it_is_healed() {
    for restarts in [false, true] {
        let (mut world, [a, b]) = World::of(1);
        let ledger = world.share_object(b, a);
        send_expiring(&mut world, a, ledger, 2000);
        world.run_until_settled();
        world.run_for_ms(30_000);

        world.cut(a.kernel, b.kernel);
        if restarts {
            world.lose_power_and_recover(a.kernel);
        }
        for outage_ms in [10_000, 600_000] {
            world.run_for_ms(outage_ms);
            let call = send_expiring(&mut world, a, ledger, 2000);
            world.run_for_ms(100);
            assert_eq!(world.outcome(call), rejected(Code::OutboxFull, Effect::DidNotRun));
        }
        world.heal();
        world.run_for_ms(600);
        let call = send_expiring(&mut world, a, ledger, 2000);
        world.run_until_settled();

        assert_eq!(world.outcome(call), FULFILLED);
    }
}

#[test]
fn a_restart_forgets_none_of_a_wait_and_adds_none_of_its_own_time() {
    for (cut_ms, outcome) in [(1000, FULFILLED), (9000, rejected(Code::OutboxFull, Effect::DidNotRun))] {
        let (mut world, [a, b]) = World::of(1);
        let ledger = world.share_object(b, a);
        world.cut(a.kernel, b.kernel);
        world.notify(a, ledger, "first");
        world.run_for_ms(cut_ms);
        create(&mut world, a);
        world.kill(a.kernel);
        world.run_for_ms(20_000);
        world.start(a.kernel);

        let call = send_expiring(&mut world, a, ledger, 8000);
        world.heal();
        world.run_until_settled();

        assert_eq!(world.outcome(call), outcome);
    }
}

#[test]
fn a_call_keeps_its_expiry_while_it_waits_on_a_local_promise() {
    let withdrawn = rejected(Code::Overdue, Effect::DidNotRun);
    // How long it waits on the promise, and then in the outbox.
    let cases = [(5000, 0, withdrawn), (100, 5000, withdrawn), (100, 100, FULFILLED)];
    for ((behind_ms, cut_ms, outcome), restarts) in cases.into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let (mut world, [a, b]) = World::of(1);
        let ledger = world.share_object(b, a);
        let [first, second] = [(); 2].map(|()| open(&mut world, a, Some(DAY_S)));
        let call = send_expiring(&mut world, a, first, 3000);
        fulfil(&mut world, a, first, Some(second));
        if restarts {
            world.lose_power_and_recover(a.kernel);
        }
        world.run_for_ms(behind_ms);
        if cut_ms > 0 {
            world.cut(a.kernel, b.kernel);
        }
        fulfil(&mut world, a, second, Some(ledger));
        world.run_for_ms(cut_ms);
        world.heal();
        world.run_until_settled();

        assert_eq!(world.outcome(call), outcome, "after {behind_ms} and {cut_ms} ms");
        assert_eq!(world.deliveries(ledger).len(), usize::from(outcome == FULFILLED));
    }
}

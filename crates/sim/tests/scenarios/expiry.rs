//! Calls with an expiry, and peers that speak an earlier protocol.

use vatkeep_wire::Protocol;

use super::*;

fn send_expiring(world: &mut World, vat: Vat, target: Id, span_ms: u64) -> Id {
    world.crank(vat, move |vat| {
        let (target, gift) = (vat.get(target), vat.create(&[]));
        let call = vat.call_expiring(target, "reserve", &[gift], Task::Nothing, span_ms);
        vat.follow(call)
    })
}

fn install(world: &mut World, vat: Vat, protocol: Protocol) {
    world.install(world.machine_of(vat.kernel), protocol);
    world.start(vat.kernel);
}

#[test]
fn a_waiting_call_is_withdrawn_only_if_the_peer_comes_back_speaking_a_version_that_can() {
    for (before, after) in
        Protocol::ALL.into_iter().flat_map(|before| Protocol::ALL.map(|after| (before, after)))
    {
        let (mut world, [a, b]) = World::of(1);
        install(&mut world, b, before);
        let ledger = world.share_object(b, a);
        world.cut(a.kernel, b.kernel);
        let call = send_expiring(&mut world, a, ledger, 1000);
        world.notify(a, ledger, "after");
        world.run_for_ms(5000);
        install(&mut world, b, after);
        world.heal();
        world.run_until_settled();

        let (outcome, deliveries) = match after {
            Protocol::V1 => (FULFILLED, &["reserve", "after"][..]),
            Protocol::V2 => (rejected(Code::Overdue, Effect::DidNotRun), &["after"][..]),
        };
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

#[test]
fn a_peer_that_is_connected_but_far_behind_is_given_only_calls_that_can_wait() {
    let mut setup = large(Limits::default());
    (setup.latency_us, setup.engine.links.base_window_bytes, setup.engine.links.max_window_bytes) =
        (50_000, 200, 200);
    let (mut world, [a, b]) = World::with_setup(1, setup);
    let ledger = world.share_object(b, a);
    world.crank(a, move |vat| {
        let ledger = vat.get(ledger);
        (0..3000).for_each(|_| _ = vat.notify(ledger, "backlog", &[], Task::Nothing));
    });
    world.run_for_ms(2500);
    let [hasty, patient] = [8000, 60_000].map(|span_ms| send_expiring(&mut world, a, ledger, span_ms));
    world.run_until_settled();
    let later = send_expiring(&mut world, a, ledger, 8000);
    world.run_until_settled();

    assert_eq!(world.outcome(hasty), rejected(Code::OutboxFull, Effect::DidNotRun));
    assert_eq!([world.outcome(patient), world.outcome(later)], [FULFILLED; 2]);
    assert_eq!(world.deliveries(ledger).len(), 3002);
}

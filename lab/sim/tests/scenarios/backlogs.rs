//! What a kernel admits behind a cut, it can finish in time, however the cut ends.

use vatkeep_abi::Until;
use vatkeep_sim::Crank;

use crate::*;

/// Has a vat keep so many promises open.
fn open_many(world: &mut World, vat: Vat, thousands: usize) {
    let open = |vat: &mut Crank<'_>| {
        let deadline = vat.in_s(DAY_S);
        let (_, resolver) = vat.open(Some(deadline));
        vat.keep(resolver);
    };
    (0..thousands).for_each(|_| world.crank(vat, move |vat| (0..1000).for_each(|_| open(vat))));
}

/// The time that a hub's jobs take to reject one call to each of these peers, after its new incarnation.
fn time_to_reject_ns(peers: usize) -> u64 {
    let (mut world, vats) = World::with_setup::<9>(1, large(Limits::default()));
    let hub = vats[0];
    open_many(&mut world, hub, 20);
    let calls: Vec<_> = vats[1..=peers]
        .iter()
        .map(|peer| await_open_promise(&mut world, hub, *peer, Some(DAY_S)).0)
        .collect();

    world.kill(hub.kernel);
    world.order_new_incarnation(hub.kernel);
    world.start(hub.kernel);
    assert!(world.run_until(60_000, |world| calls.iter().all(|call| world.outcome(*call).is_some())));
    world.status(hub.kernel).unwrap().time.jobs_ns
}

#[test]
fn one_pass_over_the_promises_serves_every_peer_that_has_ended() {
    let [one_ns, eight_ns] = [1, 8].map(time_to_reject_ns);

    assert!(eight_ns < 2 * one_ns, "{eight_ns} ns for eight peers, and {one_ns} ns for one");
}

/// Each payment times out behind the cut, and then owes a release. Returns how many were taken.
fn payments_that_fit(fuel: u64) -> usize {
    let (mut world, [a, b]) = with_limits(|limits| {
        (limits.backlog_entries, limits.kernel_outbox_entries, limits.peer_outbox_entries) = (600, 600, 600);
        (limits.short_outbox_entries, limits.vat_overdraft_entries) = (2, 1);
    });
    let ledger = world.share_object(b, a);
    let release = world.script(move |vat| {
        let ledger = vat.get(ledger);
        vat.notify(ledger, "release", &[], Task::Nothing);
        Finish::DONE
    });
    let pay = world.script(move |vat| {
        let (ledger, deadline) = (vat.get(ledger), Some(vat.after_ms(30_000)));
        let reserve = vat.call(ledger, "reserve", &[], Task::Nothing);
        vat.fuel = fuel;
        match vat.outcome(reserve) {
            Some(_) => Finish::Fail(Code::Threw),
            None => Finish::Wait {
                promises: vec![reserve],
                until: Until::All,
                deadline,
                keep: vec![],
                then: release,
            },
        }
    });
    let ask = |world: &mut World, count| {
        world.crank(a, move |vat| (0..count).for_each(|_| _ = vat.notify(vat.root, "pay", &[], pay)));
        world.run_for_ms(1000);
    };

    world.cut(a.kernel, b.kernel);
    ask(&mut world, 40);
    world.lose_power_and_recover(a.kernel);
    let percent = world.status(a.kernel).and_then(|status| status.outbox_percent).expect("it is running");
    ask(&mut world, 700);
    world.run_for_ms(40_000);
    world.heal();
    world.run_until_settled();
    ask(&mut world, 1);

    let ran = |method| world.deliveries(ledger).into_iter().filter(|it| *it == method).count() - 1;
    if fuel > 2000 {
        assert_eq!(ran("release"), ran("reserve"), "every payment has room to finish");
    }
    let share = 40 * 100 / ran("reserve") as u64;
    assert!(percent.abs_diff(share) < 10, "{share}% of what fits showed as {percent}%");
    ran("reserve")
}

#[test]
fn costly_calls_are_admitted_only_as_far_as_they_can_be_finished_and_plain_ones_to_the_limit() {
    let [plain, costly] = [2000, 40_000].map(payments_that_fit);

    assert!(plain > 590 && (50..60).contains(&costly), "{plain} plain calls fit, and {costly} costly ones");
}

/// Makes so many hundred calls behind a cut, whose answers each take their caller `fuel`. Returns how many were taken, once
/// they have ended in time.
fn await_behind_a_cut(world: &mut World, (a, far): (Vat, Id), hundreds: u64, fuel: u64) -> u64 {
    let end = world.script(move |vat| {
        vat.burn(fuel);
        Finish::DONE
    });
    let ask = world.script(move |vat| {
        let far = vat.get(far);
        let call = vat.call(far, "ask", &[], Task::Nothing);
        if vat.outcome(call).is_some() { Finish::DONE } else { Finish::wait_for(&[call], end) }
    });
    world.run_until_quiet();
    world.cut(0, 1);
    world.lose_power_and_recover(a.kernel);
    for _ in 0..hundreds {
        world.crank(a, move |vat| (0..100).for_each(|_| _ = vat.notify(vat.root, "go", &[], ask)));
    }
    world.run_for_ms(3000);
    let taken = world.rows(a.kernel).suspended_calls;
    world.heal();
    assert!(
        world.run_until(60_000, |world| world.rows(a.kernel).suspended_calls == 0),
        "{taken} calls are late"
    );
    taken
}

/// With the fuel that makes them so.
fn slow_machines() -> (World, (Vat, Id), u64) {
    let most = 60_000;
    let limits = Limits {
        backlog_entries: most,
        kernel_outbox_entries: most,
        peer_outbox_entries: most,
        ..Limits::default()
    };
    let (mut world, [a, b]) = World::with_setup(1, Setup { budget_us: 30_000, ..large(limits) });
    let far = world.share_object(b, a);
    (world, (a, far), 12_000_000)
}

#[test]
#[should_panic = "calls are late"]
fn known_issue_the_first_backlog_of_slow_machines_is_late() {
    let (mut world, pair, fuel) = slow_machines();
    await_behind_a_cut(&mut world, pair, 500, fuel);
}

#[test]
fn slow_machines_admit_what_they_have_shown_that_they_can_settle_and_all_again_once_they_are_fast() {
    let (mut world, pair, fuel) = slow_machines();

    await_behind_a_cut(&mut world, pair, 30, fuel);
    let shown = world.peer(0, 1).unwrap().outbox_limit_entries.unwrap();
    let slow = await_behind_a_cut(&mut world, pair, 500, fuel);
    await_behind_a_cut(&mut world, pair, 30, 0);
    let fast = await_behind_a_cut(&mut world, pair, 500, 0);

    assert!((20_000..40_000).contains(&slow) && slow.abs_diff(shown) < 10, "{slow} were taken, of {shown}");
    assert_eq!(fast, 50_000);
}

#[test]
fn what_one_slow_drain_showed_wears_off_and_what_two_did_stands() {
    let (mut world, pair, fuel) = slow_machines();
    let mut limits_after_a_slow_drain = || {
        await_behind_a_cut(&mut world, pair, 30, fuel);
        let at_once = world.peer(0, 1).unwrap().outbox_limit_entries.unwrap();
        world.run_for_ms(35 * 60_000);
        // Uptime is saved only with a record.
        assert_eq!(ping(&mut world, pair.0, pair.1), FULFILLED);
        (at_once, world.peer(0, 1).unwrap().outbox_limit_entries.unwrap())
    };

    let (first, second) = (limits_after_a_slow_drain(), limits_after_a_slow_drain());

    assert!(first.0 < 40_000 && first.1 == 60_000, "{first:?}");
    assert!(second.0 < 40_000 && second.1 < 40_000, "{second:?}");
}

#[test]
fn a_message_for_many_calls_counts_as_all_of_them() {
    let limits = Limits { backlog_entries: 60_000, kernel_outbox_entries: 60_000, ..Limits::default() };
    let (mut world, [a, b]) = World::with_setup(1, large(limits));
    let ledger = world.share_object(b, a);
    let batch = world.script(move |vat| {
        let ledger = vat.get(ledger);
        (0..108).for_each(|number| vat.set_numbered(vat.this, 10_000 + number, Some(&[])));
        let call = vat.call(ledger, "reserve", &[], Task::Nothing);
        if vat.outcome(call).is_some() { Finish::DONE } else { Finish::wait_for(&[call], Task::Nothing) }
    });

    world.cut(a.kernel, b.kernel);
    world.lose_power_and_recover(a.kernel);
    world.crank(a, move |vat| (0..100).for_each(|_| _ = vat.notify(vat.root, "go", &[], batch)));
    world.run_for_ms(1000);

    let peer = world.peer(0, 1).unwrap();
    assert!((55..65).contains(&peer.outbox_entries) && peer.outbox_percent >= 100, "{peer:?}");
}

/// Two seconds away, a link carries 2 MiB a second.
#[test]
fn a_long_link_is_given_no_more_than_it_can_drain_in_time() {
    let limits = Limits { peer_outbox_bytes: 1 << 30, ..Limits::default() };
    let mut setup = Setup { latency_us: 1_000_000, socket_bytes: 16 << 20, ..large(limits) };
    setup.engine.links.silence_ms = 5000;
    let (mut world, [a, b]) = World::with_setup(1, setup);
    let far = world.share_object(b, a);
    assert_eq!(ping(&mut world, a, far), FULFILLED);

    world.cut(a.kernel, b.kernel);
    world.lose_power_and_recover(a.kernel);
    let send = move |vat: &mut Crank<'_>| {
        let far = vat.get(far);
        vat.padding = 1 << 20;
        vat.notify(far, "large", &[], Task::Nothing);
    };
    (0..130).for_each(|_| world.crank(a, send));

    let taken = world.status(a.kernel).unwrap().outbox_entries;
    assert!((80..=90).contains(&taken), "{taken} MiB were taken");
}

/// Sends `first` calls of a length, and then `most` behind a cut. Returns how many of those were taken, once all have run.
fn drain_in_time(setup: Setup, bytes: u32, (first, most): (usize, usize)) -> u64 {
    let (mut world, [a, b]) = World::with_setup(1, setup);
    let far = world.share_object(b, a);
    let send = move |vat: &mut Crank<'_>| {
        let far = vat.get(far);
        vat.padding = bytes;
        vat.notify(far, "large", &[], Task::Nothing);
    };
    let left = |world: &mut World| world.status(a.kernel).unwrap().outbox_entries;
    (0..first).for_each(|_| world.crank(a, send));
    assert!(world.run_until(60_000, |world| left(world) == 0));

    world.cut(a.kernel, b.kernel);
    world.run_for_ms(1000);
    world.lose_power_and_recover(a.kernel);
    (0..most).for_each(|_| world.crank(a, send));
    let taken = left(&mut world);
    world.heal();
    assert!(world.run_until(60_000, |world| left(world) < taken));
    assert!(world.run_until(55_000, |world| left(world) == 0), "the backlog is late");
    taken
}

fn line(latency_us: u64, socket_bytes: usize) -> Setup {
    let limits = Limits { peer_outbox_bytes: 1 << 30, ..Limits::default() };
    let mut setup = Setup { latency_us, socket_bytes, ..large(limits) };
    setup.engine.links.silence_ms = 5000;
    setup
}

#[test]
fn a_slow_line_is_given_no_more_than_it_has_shown_that_it_can_drain() {
    // It carries a megabyte in a second.
    let taken = drain_in_time(line(10_000, 10_000), 100_000, (80, 800));
    assert!(taken > 400, "only {taken} were taken");
}

#[test]
fn a_line_too_slow_to_widen_its_window_is_seen_to_be_full() {
    // It carries 30 KB in a second.
    let taken = drain_in_time(line(10_000, 300), 10_000, (60, 400));
    assert!(taken > 100, "only {taken} were taken");
}

#[test]
#[should_panic = "the backlog is late"]
fn known_issue_a_slow_line_that_was_never_full_is_given_more_than_it_can_drain() {
    drain_in_time(line(10_000, 10_000), 100_000, (1, 800));
}

#[test]
fn a_long_link_carries_a_whole_window_of_long_messages_in_each_round_trip() {
    let taken = drain_in_time(line(1_000_000, 16 << 20), 1_400_000, (8, 80));
    assert!(taken > 60, "only {taken} were taken");
}

#[test]
fn a_lost_peers_promises_are_rejected_ahead_of_a_backlog_of_dead_maps() {
    let (mut world, [a, b]) = World::with_setup(1, large(Limits::default()));
    let (call, _) = await_open_promise(&mut world, a, b, Some(DAY_S));
    let owners = Vec::from_iter((0..300).map(|_| {
        world.crank(a, |vat| {
            let owner = vat.create(&[]);
            (0..1000).for_each(|number| vat.set_numbered(owner, number, Some(&[])));
            vat.keep(owner)
        })
    }));
    world.crank(a, move |vat| owners.iter().for_each(|owner| vat.forget(*owner)));

    world.order_retirement(a.kernel, b.kernel);

    assert!(world.run_until(60_000, |world| world.outcome(call).is_some()));
    let jobs = world.status(a.kernel).unwrap().jobs.len();
    assert!(jobs >= 32, "it waited until only {jobs} jobs were left");
    assert!(world.run_until(60_000, |world| world.status(a.kernel).unwrap().jobs.is_empty()));
}

#[test]
fn a_few_long_calls_get_none_of_a_backlog_refused() {
    let limits = Limits { vat_queue_entries: 2000, ..Limits::default() };
    let (mut world, [a, b]) = World::with_setup(1, Setup { cold_percent: 1, read_us: 3000, ..large(limits) });
    let far = world.share_object(b, a);
    let long = world.script(|vat| {
        vat.fuel = 20_000_000;
        Finish::DONE
    });
    assert_eq!(ping(&mut world, a, far), FULFILLED);
    world.cut(a.kernel, b.kernel);
    for _ in 0..200 {
        world.crank(a, move |vat| {
            let far = vat.get(far);
            vat.notify(far, "long", &[], long);
            (1..100).for_each(|_| _ = vat.notify(far, "short", &[], Task::Nothing));
        });
    }

    world.heal();
    world.run_until_settled();

    assert_eq!(world.deliveries(far).len(), 20_001);
}

fn notify_many(world: &mut World, (a, far): (Vat, Id), hundreds: u64, bytes: u32, task: Task) {
    for _ in 0..hundreds {
        world.crank(a, move |vat| {
            let far = vat.get(far);
            vat.padding = bytes;
            (0..100).for_each(|_| _ = vat.notify(far, "take", &[], task));
        });
    }
}

fn burning(world: &mut World, fuel: u64) -> Task {
    world.script(move |vat| {
        vat.burn(fuel);
        Finish::DONE
    })
}

#[test]
fn a_busy_peer_is_not_taken_for_a_slow_line() {
    let (mut world, [a, b]) = World::with_setup(1, Setup { budget_us: 30_000, ..line(100, 16 << 20) });
    let (far, work) = (world.share_object(b, a), burning(&mut world, 5_000_000));
    assert_eq!(ping(&mut world, a, far), FULFILLED);

    notify_many(&mut world, (a, far), 200, 0, work);
    world.run_until_settled();

    let limit = world.peer(0, 1).unwrap().outbox_limit_bytes.unwrap();
    assert!(limit > 100 << 20, "only {limit} bytes are admitted");
}

#[test]
fn an_outbox_for_a_slow_peer_is_not_refused_for_what_a_fast_one_will_soon_take() {
    let limits = Limits { backlog_entries: 60_000, kernel_outbox_entries: 60_000, ..Limits::default() };
    let limits = Limits { short_outbox_entries: 10, ..limits };
    let (mut world, [a, b, c]) = World::with_setup(1, Setup { budget_us: 30_000, ..large(limits) });
    let (slow, fast) = (world.share_object(b, a), world.share_object(c, a));
    await_behind_a_cut(&mut world, (a, slow), 30, 12_000_000);
    assert!(world.peer(0, 1).unwrap().outbox_limit_entries < Some(40_000));
    world.run_until_quiet();

    world.cut(0, 1);
    world.cut(0, 2);
    world.lose_power_and_recover(a.kernel);
    notify_many(&mut world, (a, fast), 400, 0, Task::Nothing);
    notify_many(&mut world, (a, slow), 90, 0, Task::Nothing);

    let peer = world.peer(0, 1).unwrap();
    assert!(peer.outbox_entries.abs_diff(peer.outbox_limit_entries.unwrap() / 3) < 200, "{peer:?}");
}

#[test]
fn pauses_during_a_drain_do_not_lower_what_is_admitted() {
    let (mut world, pair, _) = slow_machines();
    let work = burning(&mut world, 1_000_000);
    world.cut(0, 1);
    world.lose_power_and_recover(0);
    notify_many(&mut world, pair, 100, 0, work);
    let left = |world: &mut World| world.status(0).unwrap().outbox_entries;

    world.heal();
    for most in [9000, 6000, 3000] {
        assert!(world.run_until(60_000, |world| left(world) < most) && left(&mut world) > 0);
        (0..2).for_each(|kernel| world.pause_machine(kernel));
        world.run_for_ms(10_000);
        (0..2).for_each(|kernel| world.resume_machine(kernel));
    }
    world.run_until_settled();

    assert_eq!(world.peer(0, 1).unwrap().outbox_limit_entries, Some(60_000));
}

#[test]
fn a_backlog_of_minutes_for_one_vat_does_not_hold_up_a_peers_call_to_another() {
    let limits = Limits { vat_queue_entries: 1000, ..Limits::default() };
    let (mut world, [a, b]) = World::with_setup(1, Setup { budget_us: 30_000, ..large(limits) });
    let other = world.deploy(b.kernel);
    let (busy, idle) = (world.share_object(b, a), world.share_object(other, a));
    let work = world.script(|vat| {
        vat.fuel = 20_000_000;
        vat.burn(40_000_000);
        Finish::DONE
    });
    world.cut(0, 1);
    world.lose_power_and_recover(0);
    notify_many(&mut world, (a, busy), 150, 0, work);
    notify_many(&mut world, (a, idle), 1, 0, Task::Nothing);

    world.heal();

    assert!(world.run_until(60_000, |world| !world.deliveries(idle).is_empty()), "the call is late");
}

/// A line of a megabyte a second, which has been full.
fn measured_line() -> (World, [Vat; 2]) {
    let (mut world, [a, b]) = World::with_setup(1, line(10_000, 10_000));
    let far = world.share_object(b, a);
    notify_many(&mut world, (a, far), 8, 10_000, Task::Nothing);
    world.run_until_settled();
    (world, [a, b])
}

#[test]
fn a_line_stays_measured_through_a_new_incarnation_at_either_end() {
    for renewed in [0, 1] {
        let (mut world, [a, b]) = measured_line();

        world.kill(renewed);
        world.order_new_incarnation(renewed);
        world.start(renewed);
        world.run_until_settled();
        let far = world.share_object(b, a);
        assert_eq!(ping(&mut world, a, far), FULFILLED);

        let limit = world.peer(0, 1).unwrap().outbox_limit_bytes.unwrap();
        assert!(limit < 60_000_000, "{limit} bytes are admitted");
    }
}

#[test]
#[should_panic = "the answers are late"]
fn known_issue_short_calls_with_long_answers_drain_late() {
    let (mut world, [a, b]) = measured_line();
    let far = world.share_object(b, a);
    let read = world.script(|vat| {
        vat.padding = 100_000;
        Finish::DONE
    });
    world.cut(0, 1);
    let last = world.crank(a, move |vat| {
        let far = vat.get(far);
        let calls = Vec::from_iter((0..800).map(|_| vat.call(far, "read", &[], read)));
        let holder = vat.create(&calls);
        vat.keep(holder);
        vat.follow(calls[799]);
        vat.keep(calls[799])
    });

    world.heal();

    assert!(world.run_until(60_000, |world| world.outcome(last).is_some()), "the answers are late");
}

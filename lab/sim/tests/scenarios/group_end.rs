//! A request to be woken at the end of a commit group is as durable as the crank that made it.

use std::{cell::Cell, rc::Rc};

use vatkeep_sim::Crank;

use crate::*;

/// Each wake-up at `vat` does `first`, and then sends a message to `peer`. Returns the message's target.
fn flush_to(
    world: &mut World,
    vat: Vat,
    peer: Vat,
    first: impl Fn(&mut Crank<'_>) -> Finish + 'static,
) -> Id {
    let target = world.share_object(peer, vat);
    let flush = world.script(move |vat| {
        let (finish, target) = (first(vat), vat.get(target));
        vat.notify(target, "batch", &[], Task::Nothing);
        finish
    });
    world.on_notice(vat, flush);
    target
}

/// Nothing else holds the object that asks.
fn ask(vat: &mut Crank<'_>) {
    let object = vat.create(&[]);
    vat.wake_at_group_end(object);
    vat.wake_at_group_end(object);
}

#[track_caller]
fn assert_sent_once(world: &mut World, target: Id) {
    world.run_for_ms(30_000);
    world.run_until_settled();
    assert_eq!(world.deliveries(target), ["batch"]);
    world.assert_tables_agree();
    world.assert_all_is_collected();
}

#[test]
fn a_peers_calls_that_arrive_together_share_messages() {
    let (mut world, [a, b]) = with_limits(|_| {});
    let (target, root) = (flush_to(&mut world, a, b, |_| Finish::DONE), world.introduce(a, b));
    let pay = world.script(|vat| {
        vat.wake_at_group_end(vat.root);
        Finish::DONE
    });
    world.crank(b, move |vat| {
        let root = vat.get(root);
        (0..500).for_each(|_| _ = vat.notify(root, "pay", &[], pay));
    });
    world.run_until_quiet();
    let messages = world.deliveries(target).len();
    assert!((1..=25).contains(&messages), "{messages} messages");
}

#[test]
fn its_message_is_durable_once_the_call_that_asked_is_answered() {
    for seed in 0..10 {
        let (mut world, [a, b]) = World::of(seed);
        let target = flush_to(&mut world, a, b, |_| Finish::DONE);
        world.crank(a, ask);
        world.set_sick(a.kernel, true);
        world.lose_power_and_recover(a.kernel);
        world.run_for_ms(5000);
        assert_eq!(world.deliveries(target), ["batch"]);
    }
}

#[test]
fn one_that_fails_outlasts_the_loss_of_its_leader() {
    for (copies, code) in [(1, Code::Trapped), (3, Code::OutOfFuel), (3, Code::Threw)] {
        let (mut world, [a, b]) = World::with_setup(1, Setup { copies, ..Setup::default() });
        let is_mended = Rc::new(Cell::new(false));
        let seen = is_mended.clone();
        let target =
            flush_to(&mut world, a, b, move |_| if seen.get() { Finish::DONE } else { Finish::Fail(code) });
        world.run_for_ms(10_000);
        world.crank(a, ask);
        if copies == 1 {
            world.lose_power_and_recover(a.kernel);
        } else {
            world.swap_disk(world.machine_of(a.kernel), None);
        }
        world.run_for_ms(5000);
        assert!(world.deliveries(target).is_empty());
        is_mended.set(true);
        assert_sent_once(&mut world, target);
    }
}

#[test]
fn one_that_waits_for_a_row_holds_up_no_answer_and_outlasts_a_crash() {
    let limits = Limits { checkpoint_bytes: 2000, ..Limits::default() };
    let (mut world, [a, b]) = World::with_setup(1, Setup { cold_percent: 100, limits, ..Setup::default() });
    let target = flush_to(&mut world, a, b, |_| Finish::DONE);
    world.run_for_ms(10_000);
    world.lose_power_and_recover(a.kernel);
    world.crank(a, |vat| _ = vat.create(&[]));

    world.hold_errands(a.kernel);
    world.crank(a, ask);
    assert_eq!(world.status(a.kernel).unwrap().queued, 1);
    world.lose_power_and_recover(a.kernel);
    world.release_errands(a.kernel, false);
    assert_sent_once(&mut world, target);
}

#[test]
fn a_slow_vat_is_woken_in_its_own_turn() {
    let (mut world, [a, b]) = with_limits(|_| {});
    let slow = world.deploy_slow(a.kernel);
    let target = flush_to(&mut world, slow, b, |_| Finish::DONE);
    world.crank(slow, ask);
    world.lose_power_and_recover(a.kernel);
    assert_sent_once(&mut world, target);
}

#[test]
fn those_that_would_fill_the_disk_wait_for_room() {
    const DISK_BYTES: u64 = 30 << 20;
    let (mut world, [a, b]) =
        World::with_setup(1, Setup { checkpoint_us: 100_000, ..large(Limits::default()) });
    world.disk(a.kernel).set_capacity(Some(DISK_BYTES));
    world.lose_power_and_recover(a.kernel);
    let target = flush_to(&mut world, a, b, |vat| {
        vat.padding = 200_000;
        let long = vat.create(&[]);
        vat.padding = 0;
        vat.keep(long);
        Finish::DONE
    });
    world.crank(a, |vat| (0..300).for_each(|_| ask(vat)));
    world.run_for_ms(20_000);
    world.lose_power_and_recover(a.kernel);
    world.run_for_ms(5000);
    assert!(world.disk(a.kernel).used_bytes() < DISK_BYTES - (2 << 20));
    assert!(world.status(a.kernel).unwrap().queued > 0);

    world.add_space(a.kernel);
    world.run_for_ms(30_000);
    assert_eq!(world.deliveries(target).len(), 300);
}

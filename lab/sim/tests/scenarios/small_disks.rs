//! One long value goes to so many callers that the copies would fill the disk twice.

use crate::*;

const DISK_BYTES: u64 = 30 << 20;
const VALUE_BYTES: u32 = 200_000;
const CALLS: usize = 300;

/// Calls from the second kernel wait for a promise of the first.
fn waiting_calls() -> (World, [Vat; 2], Id, Vec<Id>) {
    let setup = Setup { checkpoint_us: 100_000, socket_bytes: 1 << 20, ..large(Limits::default()) };
    let (mut world, [a, b]) = World::with_setup(1, setup);
    world.disk(a.kernel).set_capacity(Some(DISK_BYTES));
    world.lose_power_and_recover(a.kernel);
    let (root, promise) = (world.introduce(a, b), open(&mut world, a, Some(DAY_S)));
    let follow = world.script(move |vat| Finish::with(vat.get(promise)));
    let calls = Vec::from_iter((0..CALLS).map(|_| world.send(b, root, "await", &[], follow)));
    world.run_until_quiet();
    (world, [a, b], promise, calls)
}

fn publish(world: &mut World, vat: Vat, promise: Id) {
    world.crank(vat, move |vat| {
        let resolver = vat.resolver(promise);
        vat.padding = VALUE_BYTES;
        vat.resolve(resolver, Some(Answer::Value(vec![])));
        vat.padding = 0;
    });
}

fn assert_all_settle(world: &mut World, calls: &[Id]) {
    let settled = |world: &World| calls.iter().filter(|&&call| world.outcome(call) == FULFILLED).count();
    world.run_until(60_000, |world| world.outcome(calls[CALLS - 1]).is_some() && settled(world) == CALLS);
    assert_eq!(settled(world), CALLS);
}

#[test]
fn a_kernel_logs_no_more_than_it_has_room_to_checkpoint() {
    let (mut world, [a, _], promise, calls) = waiting_calls();

    publish(&mut world, a, promise);

    assert_all_settle(&mut world, &calls);
}

#[test]
fn copies_for_a_peer_that_is_away_leave_room_to_drain_them_however_often_the_kernel_restarts() {
    let (mut world, [a, b], promise, calls) = waiting_calls();
    world.cut(a.kernel, b.kernel);

    publish(&mut world, a, promise);
    for _ in 0..12 {
        world.run_for_ms(5000);
        world.kill(a.kernel);
        world.start(a.kernel);
    }
    world.run_for_ms(5000);
    let disk = world.disk(a.kernel);
    assert!(disk.used_bytes() < DISK_BYTES - (2 << 20), "{} bytes are used", disk.used_bytes());
    world.join(a.kernel, b.kernel);

    assert_all_settle(&mut world, &calls);
}

//! A machine that cannot run a vat decides nothing for it.

use crate::*;

fn queued(world: &mut World, vat: Vat) -> u64 {
    world.status(vat.kernel).unwrap().queued
}

#[test]
fn calls_wait_in_order_for_a_machine_that_cannot_run_them_or_load_their_module() {
    let (mut world, [a, b]) = with_limits(|_| {});
    let root = world.introduce(b, a);
    world.set_sick(b.kernel, true);
    let calls = [(); 5].map(|()| world.send(a, root, "pay", &[], Task::Nothing));
    world.run_for_ms(10_000);
    assert_eq!(queued(&mut world, b), 5);

    world.kill(b.kernel);
    world.start(b.kernel);
    world.run_for_ms(10_000);
    assert_eq!(queued(&mut world, b), 5);
    assert_eq!(calls.map(|call| world.outcome(call)), [None; 5]);

    world.set_sick(b.kernel, false);
    world.run_for_ms(2500);
    assert_eq!(calls.map(|call| world.outcome(call)), [FULFILLED; 5]);
    assert_eq!(queued(&mut world, b), 0);
    world.assert_tables_agree();
}

#[test]
fn a_status_says_what_a_vat_waits_for_until_it_goes_on() {
    let (mut world, [a, b]) = with_limits(|_| {});
    let root = world.introduce(b, a);
    world.set_sick(b.kernel, true);
    let call = world.send(a, root, "pay", &[], Task::Nothing);
    world.run_for_ms(1000);

    let [blocked] = &world.status(b.kernel).unwrap().blocked[..] else { panic!("one vat waits") };
    assert!(blocked.what.starts_with("vat "), "{blocked:?}");
    assert_eq!(blocked.waits_for, "this machine to be able to run it");

    world.set_sick(b.kernel, false);
    world.run_for_ms(2500);
    assert_eq!(world.outcome(call), FULFILLED);
    assert_eq!(world.status(b.kernel).unwrap().blocked, []);
}

#[test]
fn a_suspended_call_that_wakes_on_a_sick_machine_is_neither_rejected_nor_kept_as_trapped() {
    let (mut world, [a, b]) = with_limits(|_| {});
    let root = world.introduce(b, a);
    let promise = open(&mut world, b, Some(5));
    let wait = world.script(move |vat| Finish::wait_for(&[vat.get(promise)], Task::Nothing));
    let call = world.send(a, root, "wait", &[], wait);
    world.run_for_ms(1000);

    world.set_sick(b.kernel, true);
    world.run_for_ms(10_000);
    assert_eq!((queued(&mut world, b), world.outcome(call)), (1, None));
    assert_eq!(world.status(b.kernel).unwrap().rows.trapped_calls, 0);

    world.set_sick(b.kernel, false);
    world.run_for_ms(2500);
    assert_eq!(world.outcome(call), FULFILLED);
    world.assert_tables_agree();
}

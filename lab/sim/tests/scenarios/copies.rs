//! With three copies, peers and vats see one kernel that never loses anything.

use crate::*;

fn with_copies<const N: usize>(seed: u64) -> (World, [Vat; N]) {
    let (mut world, vats) = World::with_setup(seed, Setup { copies: 3, ..Setup::default() });
    assert!(
        world.run_until(10_000, |world| world.all_kernels().all(|kernel| world.has_sound_copies(kernel)))
    );
    (world, vats)
}

#[test]
fn a_leader_lost_with_its_disk_costs_its_peer_only_a_reconnect() {
    let (mut world, [a, b]) = with_copies(1);
    let object = world.share_object(b, a);
    let (held, promise) = await_open_promise(&mut world, a, b, Some(DAY_S));
    let incarnation = world.peer(a.kernel, b.kernel).map(|peer| peer.incarnation);
    assert_eq!(ping(&mut world, a, object), FULFILLED);

    world.swap_disk(world.machine_of(b.kernel), None);
    assert_eq!(ping(&mut world, a, object), FULFILLED);
    assert!(fulfil(&mut world, b, promise, None));
    world.run_until_settled();

    assert_eq!((world.outcome(held), world.deliveries(object)), (FULFILLED, vec!["ping"; 2]));
    assert_eq!(world.peer(a.kernel, b.kernel).map(|peer| peer.incarnation), incarnation);
}

#[test]
fn a_paused_leader_that_wakes_releases_nothing() {
    let (mut world, [a, b]) = with_copies(1);
    let (object, old_leader) = (world.share_object(b, a), world.machine_of(b.kernel));

    world.pause_machine(old_leader);
    assert_eq!(ping(&mut world, a, object), FULFILLED);
    world.resume_machine(old_leader);
    world.run_until_settled();

    assert_eq!(world.counters().get("leaders deposed unawares"), 1);
    assert_eq!(world.deliveries(object), ["ping"]);
    world.assert_all_is_collected();
}

#[test]
fn an_old_disk_and_a_lagging_copy_wait_for_the_one_that_is_up_to_date() {
    let (mut world, [a, b]) = with_copies(1);
    let (object, leader) = (world.share_object(b, a), world.machine_of(b.kernel));
    let followers = Vec::from_iter(world.copies_of(b.kernel).filter(|&machine| machine != leader));
    let old = world.image_of(followers[0]);
    world.isolate_machine(followers[1]);
    assert_eq!(ping(&mut world, a, object), FULFILLED);

    world.power_off(leader);
    world.swap_disk(followers[0], Some(&old));
    world.start_machine(followers[0]);
    world.heal();
    world.run_for_ms(30_000);
    assert_eq!(world.leader_of(b.kernel), None);
    world.start_machine(leader);

    assert_eq!(ping(&mut world, a, object), FULFILLED);
    assert_eq!(world.deliveries(object), ["ping"; 2]);
}

#[test]
fn all_three_copies_losing_power_together_recover_unaided() {
    for seed in 0..20 {
        let (mut world, [a, b]) = with_copies(seed);
        let object = world.share_object(b, a);
        let call = world.send(a, object, "pay", &[], Task::Nothing);

        let mut events = 0..seed * 3;
        world.run_until(1000, |_| events.next().is_none());
        world.copies_of(b.kernel).for_each(|machine| world.power_off(machine));
        world.start(b.kernel);
        world.run_until_settled();

        assert_eq!((world.outcome(call), world.deliveries(object)), (FULFILLED, vec!["pay"]));
    }
}

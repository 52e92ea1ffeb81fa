//! A vat knows a reference by its fingerprint for as long as it is equal to itself.

use crate::*;

fn fingerprint(world: &mut World, vat: Vat, id: Id) -> u64 {
    world.crank(vat, move |vat| {
        let reference = vat.get(id);
        vat.fingerprint(reference)
    })
}

#[test]
fn a_fingerprint_outlasts_every_kind_of_break_and_a_restart() {
    let breaks: [fn(&mut World, Vat, Vat); 4] = [
        |world, home, _| world.order_termination(home),
        |world, home, holder| world.order_retirement(holder.kernel, home.kernel),
        |world, home, _| {
            world.wipe(home.kernel);
            world.start(home.kernel);
        },
        |world, _, holder| {
            world.kill(holder.kernel);
            world.order_new_incarnation(holder.kernel);
            world.start(holder.kernel);
        },
    ];
    for (break_it, cores) in breaks.into_iter().flat_map(|it| [(it, 1), (it, 3)]) {
        let (mut world, [home, holder]) = World::with_setup(1, Setup { cores, ..Setup::default() });
        let object = world.share_object(home, holder);
        let before = fingerprint(&mut world, holder, object);

        break_it(&mut world, home, holder);
        assert_ne!(ping(&mut world, holder, object), FULFILLED);
        world.run_until_quiet();
        let broken = fingerprint(&mut world, holder, object);
        world.lose_power_and_recover(holder.kernel);

        assert_eq!([broken, fingerprint(&mut world, holder, object)], [before; 2]);
    }
}

#[test]
fn a_broken_reference_that_is_dropped_and_comes_again_has_its_old_fingerprint() {
    let (mut world, [home, holder, giver]) = World::of(1);
    let (object, root) = (world.share_object(home, giver), world.introduce(holder, giver));
    give(&mut world, giver, root, object);
    world.run_until_settled();
    let before = fingerprint(&mut world, holder, object);
    world.order_retirement(holder.kernel, home.kernel);
    world.forget(holder, object);
    world.run_for_ms(1000);

    give(&mut world, giver, root, object);
    world.run_for_ms(1000);

    assert_eq!(fingerprint(&mut world, holder, object), before);
}

#[test]
fn a_reference_that_came_before_its_home_was_listed_keeps_its_fingerprint() {
    for is_dropped in [false, true] {
        keeps_its_fingerprint(Setup::default(), is_dropped);
    }
}

fn keeps_its_fingerprint(setup: Setup, is_dropped: bool) {
    let (mut world, [home, holder, giver]) = World::with_setup(1, setup);
    world.leave_off_roster(holder.kernel, Some(home.kernel));
    let (object, root) = (world.share_object(home, giver), world.introduce(holder, giver));
    give(&mut world, giver, root, object);
    world.run_for_ms(1000);
    let before = fingerprint(&mut world, holder, object);

    if is_dropped {
        world.forget(holder, object);
        world.run_for_ms(1000);
    }
    world.leave_off_roster(holder.kernel, None);
    give(&mut world, giver, root, object);
    world.run_for_ms(1000);

    assert_eq!(ping(&mut world, holder, object), FULFILLED);
    assert_eq!(fingerprint(&mut world, holder, object), before, "it has another fingerprint");

    world.forget(holder, object);
    world.run_for_ms(1000);
    world.lose_power_and_recover(holder.kernel);
    give(&mut world, giver, root, object);
    world.run_for_ms(5000);
    assert_eq!(fingerprint(&mut world, holder, object), before, "it has another fingerprint");
}

#[test]
fn fingerprints_that_were_given_by_the_rules_of_0_7_last() {
    thread_local!(static IS_UPGRADED: std::cell::Cell<bool> = false.into());
    let mut setup = Setup::default();
    setup.store.may_raise_format = || IS_UPGRADED.get();
    let (mut world, [home, holder, giver]) = World::with_setup(1, setup);
    world.leave_off_roster(holder.kernel, Some(home.kernel));
    let objects = [home, home, giver].map(|at| match at.kernel == giver.kernel {
        true => create(&mut world, giver),
        false => world.share_object(at, giver),
    });
    let root = world.introduce(holder, giver);
    let give_all = |world: &mut World| {
        objects.iter().for_each(|&object| give(world, giver, root, object));
        world.run_for_ms(5000);
        objects.map(|object| fingerprint(world, holder, object))
    };
    let before = give_all(&mut world);

    IS_UPGRADED.set(true);
    world.lose_power_and_recover(holder.kernel);
    world.forget(holder, objects[0]);
    world.run_for_ms(1000);
    world.leave_off_roster(holder.kernel, None);
    assert_eq!(give_all(&mut world), before);
    objects.iter().for_each(|&object| world.forget(holder, object));
    world.run_for_ms(1000);
    assert_eq!(give_all(&mut world), before);
}

#[test]
#[should_panic = "it has another fingerprint"]
fn known_issue_by_the_rules_of_0_7_a_reference_that_came_before_its_home_gets_another_fingerprint() {
    let mut setup = Setup::default();
    setup.store.may_raise_format = || false;
    keeps_its_fingerprint(setup, true);
}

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
        keeps_its_fingerprint(is_dropped);
    }
}

fn keeps_its_fingerprint(is_dropped: bool) {
    let (mut world, [home, holder, giver]) = World::of(1);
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

thread_local!(static IS_UPGRADED: std::cell::Cell<bool> = false.into());

fn beside_a_copy_of_0_7<const N: usize>() -> (World, [Vat; N]) {
    IS_UPGRADED.set(false);
    let mut setup = Setup::default();
    setup.store.may_raise_format = || IS_UPGRADED.get();
    World::with_setup(1, setup)
}

fn finish_upgrade(world: &mut World, vat: Vat) {
    IS_UPGRADED.set(true);
    world.lose_power_and_recover(vat.kernel);
}

fn try_fingerprint(world: &mut World, vat: Vat, id: Id) -> Option<u64> {
    world.crank(vat, move |vat| {
        let reference = vat.get(id);
        vat.try_fingerprint(reference)
    })
}

#[test]
fn fingerprints_that_were_given_by_the_rules_of_0_7_last() {
    let (mut world, [holder, giver]) = beside_a_copy_of_0_7();
    let (object, root) = (create(&mut world, giver), world.introduce(holder, giver));
    let give_again = |world: &mut World| {
        give(world, giver, root, object);
        world.run_for_ms(5000);
        fingerprint(world, holder, object)
    };
    let before = give_again(&mut world);

    finish_upgrade(&mut world, holder);
    assert_eq!(give_again(&mut world), before);
    world.forget(holder, object);
    world.run_for_ms(1000);
    assert_eq!(give_again(&mut world), before);
}

/// The reference comes five times. Its home is listed before one of them, and the upgrade ends before one.
#[test]
fn a_reference_that_came_before_its_home_has_one_fingerprint_or_none_whenever_the_upgrade_ends() {
    let cases = (1..4).flat_map(|listed| (1..5).map(move |upgraded| (listed, upgraded)));
    for ((listed, upgraded), is_dropped) in cases.flat_map(|it| [(it, false), (it, true)]) {
        let (mut world, [home, holder, giver]) = beside_a_copy_of_0_7();
        world.leave_off_roster(holder.kernel, Some(home.kernel));
        let (object, root) = (world.share_object(home, giver), world.introduce(holder, giver));
        let mut given = std::collections::BTreeSet::new();
        for time in 0..5 {
            if time == listed {
                world.leave_off_roster(holder.kernel, None);
                world.introduce(home, holder);
            }
            if time == upgraded {
                finish_upgrade(&mut world, holder);
                given.insert(fingerprint(&mut world, holder, object));
            }
            if time > 0 && is_dropped || time == 4 {
                world.forget(holder, object);
                world.run_for_ms(1000);
            }
            give(&mut world, giver, root, object);
            world.run_for_ms(5000);
            let number = try_fingerprint(&mut world, holder, object);
            given.extend(number);
            let case = format!("listed {listed}, upgraded {upgraded}, dropped {is_dropped}, time {time}");
            assert!(given.len() <= 1, "it has another fingerprint: {case}");
            assert_eq!(number.is_some(), time >= listed || time >= upgraded, "{case}");
        }
        assert_eq!(ping(&mut world, holder, object), FULFILLED);
    }
}

#[test]
fn a_reference_to_a_rumoured_incarnation_keeps_its_fingerprint_each_time_the_rumour_is_refuted() {
    let (mut world, [holder, home]) = beside_a_copy_of_0_7();
    let [(root, name), (_, real)] = [holder, home].map(|vat| nonsense::name_of_root(&mut world, vat));
    world.introduce(holder, home);
    world.run_until_settled();
    let rumoured =
        vatkeep_wire::Name { incarnation: vatkeep_wire::Incarnation(real.incarnation.0 + 1), ..real };
    let mut given = Vec::new();
    for time in 1..=3 {
        if time == 3 {
            finish_upgrade(&mut world, holder);
        }
        world.cut(holder.kernel, home.kernel);
        let keep = world.keeping();
        let (entry, ids) = world.rogue_call(root, name, "take", &[rumoured], keep);
        world.speak_as_rogue(holder.kernel, &[vatkeep_sim::batch(time, &[entry])], &[]);
        world.run_for_ms(100);
        given.push(try_fingerprint(&mut world, holder, ids[0]));
        world.forget(holder, ids[0]);
        world.heal();
        world.run_for_ms(10_000);
    }
    assert!(given[0].is_some());
    assert_eq!(given[1..], [None, given[0]]);
}

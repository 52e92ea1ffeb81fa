//! Copies that are sick, and not dead.

use vatkeep_copies::Trouble;

use crate::world::World;

/// Checks all along that every copy sees `sick` as unsound for that reason.
fn assert_stays_unsound(
    world: &mut World,
    sick: u64,
    trouble: Trouble,
    mut meanwhile: impl FnMut(&mut World),
) {
    let is_seen = |world: &World| {
        let seen_from = |copy| world.status(copy).copies[sick as usize - 1].clone();
        (1..=3).map(seen_from).all(|seen| !seen.sound && seen.trouble == Some(trouble))
    };
    meanwhile(world);
    world.run_until("all saw the trouble", is_seen);
    for _ in 0..200 {
        meanwhile(world);
        world.run_ms(50);
        assert!((1..=3).all(|copy| !world.status(copy).copies[sick as usize - 1].sound));
        assert!((1..=3).all(|copy| world.status(copy).alarm.is_some()));
    }
    assert!(world.status(sick).disk_errors > 0);
}

#[test]
fn a_follower_that_cannot_store_is_not_sound_until_it_can() {
    type Strike = fn(&mut World, u64);
    let faults: [(_, Strike); 3] = [
        (Trouble::Full, |world, copy| world.machine(copy).disk.set_full(true)),
        (Trouble::Failing, |world, copy| world.machine(copy).disk.fail_next_sync()),
        (Trouble::Hung, |world, copy| world.machine(copy).disk_hangs = true),
    ];
    for (trouble, strike) in faults {
        let mut world = World::with_seed(1);
        let [sick, _] = world.followers();
        assert_stays_unsound(&mut world, sick, trouble, |world| strike(world, sick));
        world.heal();
    }
}

#[test]
fn a_leader_whose_disk_fills_hands_over_before_its_kernel_refuses_anything() {
    for seed in 0..20 {
        let mut world = World::with_seed(seed);
        let full = world.leader();
        world.machine(full).disk.set_full(true);
        world.run_until("another led", |world| ![0, full].contains(&world.leader()));
        let term = world.status(world.leader()).term;
        world.run_ms(10_000);
        assert_eq!((world.status(world.leader()).term, world.told_space_low), (term, 0));
    }
}

#[test]
fn three_full_disks_do_not_pass_the_lead_around() {
    let mut world = World::with_seed(2);
    (1..=3).for_each(|copy| world.machine(copy).disk.set_full(true));
    world.run_until("a kernel was told", |world| world.told_space_low > 0);
    world.writing = false;
    let term = world.status(world.leader()).term;
    world.run_ms(10_000);
    assert_eq!(world.status(world.leader()).term, term);
}

//! A copy is sent a checkpoint, and something cuts that short.

use vatkeep_store::{Share, SimDisk};

use crate::{random::each_seed, world::World};

/// An emptied follower has about half of the rows. Returns it, and the other follower.
fn half_filled(seed: u64) -> (World, [u64; 2]) {
    let mut world = World::empty(seed, &[1, 2, 3]);
    (world.kept_log_bytes, world.padding_bytes, world.has_passing_rows) = (1 << 20, 400, true);
    let mut world = world.founded();
    world.run_ms(15_000);
    world.padding_bytes = 0;
    let [emptied, other] = world.followers();
    world.swap_disk(emptied, SimDisk::new(seed));
    world.machine(emptied).bytes_per_ms = 100;
    world.start(emptied);
    world.run_until("it was half filled", |world| share(world, emptied) >= Share::of(0.5));
    (world, [emptied, other])
}

fn share(world: &World, copy: u64) -> Share {
    let status = world.status(copy);
    status.copies.iter().find(|it| it.number == copy).and_then(|it| it.filling).unwrap_or_default().share
}

fn count_notes(world: &World, text: &str) -> usize {
    world.notes.iter().filter(|note| note.contains(text)).count()
}

/// The world checks every row that its kernel boots on.
fn make_it_lead(world: &mut World, copy: u64) {
    // So its first checkpoint nets entries that its later rows have with some that they lack.
    world.machine(copy).checkpoints_hang = true;
    world.cuts.clear();
    (1..=3).for_each(|copy| _ = world.machine(copy).core.is_none().then(|| world.start(copy)));
    for _ in 0..16 {
        world.run_ms(500);
        let leader = world.leader().max(1);
        world.machine(leader).core.iter_mut().for_each(|core| _ = core.hand_over(Some(copy)));
    }
    world.machine(copy).checkpoints_hang = false;
    world.heal();
    while world.leader() != copy {
        let leader = world.leader();
        world.machine(leader.max(1)).core.iter_mut().for_each(|core| _ = core.hand_over(Some(copy)));
        world.run_ms(500);
        world.heal();
    }
    world.confirm_more();
}

#[test]
fn a_refill_goes_on_after_a_restart_of_any_copy_or_an_election() {
    each_seed(8, |seed| {
        let (mut world, [emptied, other]) = half_filled(seed);
        let leader = world.leader();
        match seed % 4 {
            0 => world.power_off(emptied),
            1 => world.power_off(leader),
            2 => _ = world.core(leader).hand_over(Some(other)),
            _ => {
                world.kill(emptied);
                world.writing = false;
                world.run_ms(11_000);
                world.writing = true;
                world.run_ms(1000);
            }
        }
        make_it_lead(&mut world, emptied);
        assert_eq!(count_notes(&world, "a checkpoint of the log"), 2, "{:#?}", world.notes);
        assert!(count_notes(&world, "the rest of a checkpoint") > 0);
    });
}

#[test]
fn every_copy_shows_how_far_a_refill_has_got() {
    let (mut world, [emptied, other]) = half_filled(1);
    world.run_ms(100);
    let filling = world.status(other).copies[emptied as usize - 1].filling.unwrap();
    let took_ms = world.run_until("it was filled", |world| world.status(emptied).checkpoints_received > 0);
    assert!(
        filling.share > Share::of(0.4) && filling.left_s.unwrap().abs_diff(took_ms / 1000) <= 2,
        "{filling}"
    );
}

#[test]
fn no_mix_of_faults_during_a_refill_loses_or_revives_a_row() {
    each_seed(30, |seed| {
        let (mut world, [emptied, _]) = half_filled(seed);
        world.mishaps_per_mille = [0, 10][seed as usize % 2];
        for _ in 0..12 {
            let (copy, number) = (world.rng.u64(1..=3), world.rng.u64(..));
            let copy = if world.rng.bool() { emptied } else { copy };
            match world.rng.u8(..7) {
                0 => world.power_off(copy),
                1 => world.kill(copy),
                2 => world.machine(copy).disk.crash_after(number % 40),
                3 => world.machine(copy).disk.fail_next_sync(),
                4 => world.isolate(copy),
                5 => world.machine(copy).core.iter_mut().for_each(|core| _ = core.hand_over(None)),
                _ => world.machine(copy).disk.set_full(number % 4 == 0),
            }
            world.run_ms(number % 700);
            world.cuts.clear();
            (1..=3).for_each(|copy| _ = world.machine(copy).core.is_none().then(|| world.start(copy)));
            world.run_ms(number % 900);
        }
        world.machines.values().for_each(|machine| machine.disk.crash_after(u64::MAX / 2));
        make_it_lead(&mut world, emptied);
    });
}

#[test]
fn the_first_newcomer_is_filled_though_the_second_has_not_started() {
    let mut world = World::of(1, 1);
    world.run_ms(5000);
    world.set_wanted(&[1, 2, 3]);
    world.start(2);
    world.run_until("it was filled", |world| world.status(2).checkpoints_received > 0);
    assert_eq!(world.voters(1), [1]);
    world.heal();
}

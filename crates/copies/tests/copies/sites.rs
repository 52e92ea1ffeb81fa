//! Which copy leads, when copies 1 and 2 are near each other and copy 3 is far from both.

use vatkeep_copies::Packets;

use crate::world::World;

/// Copy 1 leads.
fn sites(seed: u64) -> World {
    let mut world = World::with_seed(seed);
    (world.delay_us, world.distances_us) = (0, [((1, 2), 2000), ((1, 3), 14_000), ((2, 3), 14_000)].into());
    (1..=3).for_each(|copy| world.machine(copy).sync_us = 0);
    world.run_ms(3000 + 14 * seed);
    assert_eq!(world.leader(), 1);
    world
}

fn term(world: &World) -> u64 {
    (1..=3).map(|copy| world.status(copy).term).max().unwrap()
}

fn until_led_by(world: &mut World, copy: u64) -> u64 {
    world.run_until("that copy led", |world| world.leader() == copy)
}

fn assert_lead_stays_for_ms(world: &mut World, ms: u64) {
    let before = term(world);
    world.run_ms(ms);
    assert_eq!(term(world), before, "{:?}", world.notes);
}

#[test]
fn a_leader_whose_site_loses_packets_gives_way_to_the_near_copy_within_five_seconds() {
    for seed in 0..20 {
        let mut world = sites(seed);
        world.machine(1).loss_per_mille = 50;
        let ms = until_led_by(&mut world, 2);
        assert!(ms < 5000, "{ms} ms with seed {seed}");
        assert_lead_stays_for_ms(&mut world, 15_000);
    }
}

#[test]
fn loss_at_the_near_follower_leaves_the_lead_and_loss_at_the_far_one_or_everywhere_does_not_send_it_round() {
    for (seed, (lossy, most_moves)) in (0..9).zip([(&[2][..], 0), (&[3], 1), (&[1, 2, 3], 1)].repeat(3)) {
        let mut world = sites(seed);
        let before = term(&world);
        lossy.iter().for_each(|&copy| world.machine(copy).loss_per_mille = 50);
        world.run_ms(60_000);
        assert!(term(&world) - before <= most_moves, "{lossy:?}: {:?}", world.notes);
    }
}

/// The system counts losses on the links of these copies, though nothing is held up.
fn count_losses(world: &mut World, lossy: &[u64], per_mille: u32, ms: u64) {
    for _ in 0..ms / 50 {
        for (from, to) in [(1, 2), (1, 3), (2, 1), (2, 3), (3, 1), (3, 2)] {
            let sent = if [from, to].contains(&world.leader()) { 10 } else { 1 };
            let is_lossy = lossy.contains(&from) || lossy.contains(&to);
            let lost = (0..sent).filter(|_| is_lossy && world.rng.u32(..1000) < per_mille).count() as u64;
            world.core(from).count_packets(to, Packets { sent, lost });
        }
        world.run_ms(50);
    }
}

#[test]
fn counted_losses_move_the_lead_only_if_they_last_and_are_the_leaders_own() {
    for seed in 0..4 {
        let mut world = sites(seed);
        let before = term(&world);
        count_losses(&mut world, &[1], 1000, 400);
        count_losses(&mut world, &[], 0, 5000);
        assert_eq!(term(&world), before);
        count_losses(&mut world, &[1], 50, 4000);
        assert_eq!(world.leader(), 2);
        count_losses(&mut world, &[1], 50, 10_000);
        count_losses(&mut world, &[3], 50, 10_000);
        count_losses(&mut world, &[1, 2, 3], 20, 40_000);
        assert_eq!(term(&world), before + 1, "{:?}", world.notes);
    }
}

#[test]
fn a_sick_leader_chooses_the_near_copy_and_a_far_one_gives_the_lead_back() {
    let mut world = sites(0);
    world.writing = false;
    world.run_ms(1000);
    world.core(1).step_aside();
    assert!(until_led_by(&mut world, 2) < 200);
    world.writing = true;
    world.run_ms(1000);
    world.core(2).hand_over(Some(3)).unwrap();
    until_led_by(&mut world, 3);
    assert!(until_led_by(&mut world, 2) < 5000);
}

#[test]
fn a_preferred_copy_leads_however_far_it_is_but_not_while_it_loses_packets() {
    let mut world = sites(1);
    world.core(3).set_preferred(true);
    assert!(until_led_by(&mut world, 3) < 11_000);
    assert_lead_stays_for_ms(&mut world, 20_000);
    world.machine(3).loss_per_mille = 50;
    assert!(world.run_until("another led", |world| ![0, 3].contains(&world.leader())) < 5000);
    assert_lead_stays_for_ms(&mut world, 40_000);
    world.machine(3).loss_per_mille = 0;
    until_led_by(&mut world, 3);
}

#[test]
fn a_preference_yields_to_a_hand_over_and_two_preferred_copies_do_not_contend() {
    let mut world = sites(2);
    world.writing = false;
    world.core(1).set_preferred(true);
    world.core(1).hand_over(Some(2)).unwrap();
    until_led_by(&mut world, 2);
    assert_lead_stays_for_ms(&mut world, 30_000);
    world.core(2).hand_over(Some(1)).unwrap();
    until_led_by(&mut world, 1);
    world.core(3).set_preferred(true);
    assert_lead_stays_for_ms(&mut world, 30_000);
}

#[test]
fn a_preferred_copy_that_crashes_whenever_it_leads_is_tried_ever_more_seldom() {
    let mut world = sites(3);
    (world.writing, world.reading) = (false, false);
    let mut crashes = 0;
    for _ in 0..600 {
        if world.leader() == 1 {
            world.kill(1);
            world.run_ms(1000);
            world.start_with(1, |config| config.is_preferred = true);
            crashes += 1;
        }
        world.run_ms(1000);
    }
    assert!((3..=12).contains(&crashes), "{crashes}");
}

//! Copies that are sick, and not dead.

use vatkeep_copies::Trouble;
use vatkeep_store::SimDisk;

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
fn a_copy_whose_log_has_no_room_keeps_its_store_open_and_waits_for_some() {
    for full in [&[3][..], &[2, 3], &[1, 2, 3]] {
        let mut world = World::with_seed(2);
        full.iter().for_each(|&copy| world.machine(copy).disk.set_full(true));
        world.padding_bytes = 2000;
        world.run_ms(10_000);
        let upsets =
            |world: &World| ([1, 2, 3].map(|copy| world.status(copy).disk_errors), world.told_copied.len());
        let before = upsets(&world);
        for _ in 0..100 {
            world.run_ms(100);
            assert_eq!(upsets(&world), before, "with {full:?} full");
            assert_eq!(world.status(1).copies[2].trouble, Some(Trouble::Full));
        }
        world.heal();
    }
}

#[test]
fn a_copy_with_no_room_for_a_checkpoint_gives_the_space_back_and_waits_for_more() {
    let mut world = World::with_seed(2);
    world.padding_bytes = 200;
    world.run_ms(20_000);
    world.writing = false;
    let (small, capacity) = (SimDisk::new(1), 200_000);
    small.set_capacity(Some(capacity));
    world.swap_disk(3, small.clone());
    world.start(3);
    world.run_ms(70_000);
    let errors = world.status(3).disk_errors;
    for _ in 0..300 {
        world.run_ms(100);
        assert_eq!(
            (world.status(3).disk_errors, world.status(1).copies[2].trouble),
            (errors, Some(Trouble::Full))
        );
    }
    assert!(small.used_bytes() < capacity / 2);
    // The checkpoint may have become smaller.
    world.run_until("it had tried again", |world| world.status(3).disk_errors > errors);
    small.set_capacity(None);
    assert!(world.run_until("it was filled", |world| world.status(3).checkpoints_received > 0) < 10_000);
    world.writing = true;
    world.heal();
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

/// Returns the milliseconds until another copy confirms something. The old leader must not come back.
fn time_failover(world: &mut World, old: u64) -> u64 {
    let elected_ms = world.run_until("another led", |world| ![0, old].contains(&world.leader()));
    let before = world.confirmed.len();
    let ms = elected_ms + world.run_until("more was confirmed", |world| world.confirmed.len() > before);
    let (term, tenures) = (world.status(world.leader()).term, world.told_copied.len());
    world.run_ms(5000);
    assert_eq!((world.status(world.leader()).term, world.told_copied.len()), (term, tenures));
    ms
}

#[test]
fn a_leader_whose_kernel_waits_to_read_a_hung_disk_hands_over_even_if_it_was_quiet() {
    for (writing, most_ms) in [(false, 300), (true, 150)] {
        let mut world = World::with_seed(3);
        world.writing = writing;
        world.run_ms(2000);
        let hung = world.leader();
        (world.machine(hung).disk_hangs, world.machine(hung).kernel_hangs, world.writing) =
            (true, true, true);
        let ms = time_failover(&mut world, hung);
        assert!(ms < most_ms, "{ms} ms");
        assert_stays_unsound(&mut world, hung, Trouble::Hung, |_| {});
        world.heal();
    }
}

#[test]
fn a_leader_whose_disk_hangs_before_its_kernel_has_begun_says_so() {
    let mut world = World::with_seed(3);
    let (old, [new, _]) = (world.leader(), world.followers());
    world.reading = false;
    world.run_ms(1000);
    world.machine(new).disk_hangs = true;
    world.power_off(old);
    world.core(new).lost(old);
    world.run_until("it was elected", |world| world.status(new).leader == Some(new));
    world.run_ms(2500);
    assert_eq!(world.status(new).copies[new as usize - 1].trouble, Some(Trouble::Hung));
}

#[test]
fn a_kernel_that_waits_while_all_three_disks_stall_keeps_the_lead() {
    let mut world = World::with_seed(4);
    let (leader, term) = (world.leader(), world.status(1).term);
    world.machine(leader).kernel_hangs = true;
    (1..=3).for_each(|copy| world.machine(copy).disk_hangs = true);
    world.run_ms(10_000);
    world.heal();
    assert_eq!((world.leader(), world.status(1).term), (leader, term));
}

#[test]
fn a_stuck_kernel_is_replaced_but_a_step_that_is_long_at_every_copy_ends_up_being_waited_for() {
    let mut world = World::with_seed(5);
    let stuck = world.leader();
    world.machine(stuck).kernel_hangs = true;
    assert!(time_failover(&mut world, stuck) < 3500);
    world.heal();

    let term = world.status(1).term;
    for _ in 0..10 {
        let leader = world.leader();
        world.machine(leader).kernel_hangs = true;
        world.run_ms(5000);
        world.heal();
    }
    assert!(world.status(1).term <= term + 3);
}

#[test]
fn a_leader_that_can_send_but_not_hear_is_replaced_as_soon_as_a_silent_one() {
    for (seed, (writing, most_ms)) in (0..50).zip([(true, 160), (false, 700)].repeat(25)) {
        let mut world = World::with_seed(seed);
        world.writing = writing;
        world.run_ms(500 + seed * 14);
        world.writing = true;
        let (deaf, followers) = (world.leader(), world.followers());
        world.cuts.extend(followers.map(|copy| (copy, deaf)));
        let ms = time_failover(&mut world, deaf);
        assert!(ms < most_ms, "{ms} ms");
    }
}

#[test]
fn followers_that_stall_together_do_not_blame_the_leader() {
    let mut world = World::with_seed(6);
    let (followers, term) = (world.followers(), world.status(1).term);
    world.run_ms(1000);
    followers.into_iter().for_each(|copy| world.machine(copy).paused = true);
    world.run_ms(400);
    world.heal();
    world.run_ms(1000);
    assert_eq!(world.status(1).term, term);
}

#[test]
fn a_leader_on_a_slow_and_lossy_network_or_a_slow_disk_hands_over_and_a_follower_changes_nothing() {
    for (seed, (delay_us, loss_per_mille, sync_us)) in
        (0..10).zip([(15_000, 100, 2000), (0, 0, 60_000)].repeat(5))
    {
        let mut world = World::with_seed(seed);
        world.run_ms(2000);
        let (slow, term) = (world.leader(), world.status(1).term);
        let machine = world.machine(slow);
        (machine.delay_us, machine.loss_per_mille, machine.sync_us) = (delay_us, loss_per_mille, sync_us);
        assert!(time_failover(&mut world, slow) < 5000);
        world.run_ms(20_000);
        assert_eq!(world.status(slow).term, term + 1);
    }
}

#[test]
fn three_slow_copies_keep_their_leader() {
    for seed in 0..5 {
        let mut world = World::with_seed(seed);
        let term = world.status(1).term;
        for copy in 1..=3 {
            let machine = world.machine(copy);
            (machine.delay_us, machine.loss_per_mille, machine.sync_us) = (8000, 50, 30_000);
        }
        world.run_ms(60_000);
        assert_eq!(world.status(1).term, term);
    }
}

/// Each of these copies is held up every 50 ms or so, for up to 40 ms.
fn run_short_of_cpu(world: &mut World, copies: &[u64], ms: u64) {
    let (until_us, mut wakes_at_us) = (world.now_us + ms * 1000, [0; 4]);
    while world.now_us < until_us {
        for &copy in copies {
            if world.now_us >= wakes_at_us[copy as usize] && world.rng.u8(..25) == 0 {
                wakes_at_us[copy as usize] = world.now_us + world.rng.u64(..40_000);
            }
            world.machine(copy).paused = world.now_us < wakes_at_us[copy as usize];
        }
        world.run_ms(2);
    }
    copies.iter().for_each(|&copy| world.machine(copy).paused = false);
}

#[test]
fn a_leader_may_stall_or_wait_for_its_disk_if_the_others_are_short_of_cpu_too() {
    for (seed, is_disk) in (0..20).zip([false, true].repeat(10)) {
        let mut world = World::with_seed(seed);
        let (leader, term) = (world.leader(), world.status(1).term);
        for _ in 0..3 {
            run_short_of_cpu(&mut world, &[1, 2, 3], 3000);
            let machine = world.machine(leader);
            (machine.paused, machine.disk_hangs, machine.kernel_hangs) = (!is_disk, is_disk, is_disk);
            world.run_ms(200);
            world.heal();
        }
        assert_eq!(world.status(1).term, term, "seed {seed}");
    }
}

#[test]
fn a_leader_that_alone_is_short_of_cpu_is_excused_nothing() {
    let mut world = World::with_seed(9);
    let leader = world.leader();
    run_short_of_cpu(&mut world, &[leader], 1000);
    world.stall(leader, 300);
    assert_ne!(world.leader(), leader);
}

#[test]
fn followers_that_read_late_do_not_take_the_leader_for_deaf() {
    for seed in 0..20 {
        let mut world = World::with_seed(seed);
        world.run_ms(1000 + seed * 2);
        let (followers, term) = (world.followers(), world.status(1).term);
        followers.into_iter().for_each(|copy| world.machine(copy).reads_nothing = true);
        world.run_ms(60);
        followers.into_iter().for_each(|copy| world.machine(copy).reads_nothing = false);
        world.run_ms(1000);
        assert_eq!(world.status(1).term, term);
    }
}

#[test]
fn a_delay_that_comes_of_leading_passes_the_lead_round_once_at_most() {
    let mut world = World::with_seed(7);
    let term = world.status(1).term;
    world.leading_delay_us = 50_000;
    world.run_ms(100_000);
    assert!((1..=2).contains(&(world.status(1).term - term)));
}

#[test]
fn a_copy_that_steps_aside_is_passed_over_and_three_that_keep_asking_slow_down() {
    let mut world = World::with_seed(8);
    let (unfit, term) = (world.leader(), world.status(1).term);
    world.core(unfit).step_aside();
    time_failover(&mut world, unfit);
    world.writing = false;
    for _ in 0..2400 {
        world.run_ms(100);
        if let leader @ 1.. = world.leader() {
            world.core(leader).step_aside();
        }
    }
    let elections = world.status(1).term - term;
    assert!(elections <= 12, "{elections}");
}

#[test]
fn a_few_short_outages_of_an_idle_leader_do_not_make_it_slow() {
    for seed in 0..10 {
        let mut world = World::with_seed(seed);
        world.writing = false;
        world.run_ms(10_000);
        let (leader, term) = (world.leader(), world.status(1).term);
        for _ in 0..5 {
            world.stall(leader, 420);
            world.run_ms(700 + seed * 30);
        }
        world.run_ms(10_000);
        assert_eq!(world.status(1).term, term);
    }
}

#[test]
fn a_leader_whose_certificate_has_expired_hands_over_and_is_named() {
    let mut world = World::with_seed(1);
    world.core(1).watch_certificate(true);
    world.run_until("another led", |world| world.leader() > 1);
    assert!(world.status(2).alarm.unwrap().contains("copy 1: its certificate for clients has expired"));
    world.core(1).watch_certificate(false);
    world.heal();
}

//! One of three copies that is long silent is voted out, and taken back once it has caught up.

use vatkeep_copies::Role;
use vatkeep_store::SimDisk;

use crate::{
    random::{self, each_seed},
    world::World,
};

/// It votes a copy out after this many ticks, in place of a minute.
fn hasty(seed: u64, absent_ticks: u64) -> World {
    let mut world = World::empty(seed, &[1, 2, 3]);
    world.absent_ticks = absent_ticks;
    world.founded()
}

/// The leader, or any copy if there is none.
fn witness(world: &World) -> u64 {
    world.leader().max(1)
}

fn await_voters(world: &mut World, count: usize) {
    world.run_until("the voters changed", |world| world.voters(witness(world)).len() == count);
}

/// Returns the leader, the other voter and the copy that is dead.
fn with_one_voted_out(seed: u64) -> (World, [u64; 3]) {
    let mut world = hasty(seed, 40);
    let (leader, [partner, dead]) = (world.leader(), world.followers());
    world.power_off(dead);
    await_voters(&mut world, 2);
    world.run_ms(300);
    (world, [leader, partner, dead])
}

#[test]
fn after_a_minute_a_dead_copy_is_voted_out_and_the_others_crash_in_turn_unaided() {
    let mut world = World::with_seed(1);
    world.power_off(1);
    world.run_ms(59_000);
    assert_eq!(world.voters(2), [1, 2, 3]);
    world.run_ms(2000);
    for copy in [2, 3] {
        let alarm = world.status(copy).alarm.unwrap();
        assert!(alarm.contains("Copy 1 is voted out") && alarm.contains("cannot stand in"), "{alarm}");
    }
    for crashed in [2, 3, 3] {
        world.power_off(crashed);
        world.start(crashed);
        let ms = world.confirm_more();
        assert!(ms <= 1000, "{crashed}: {ms} ms");
    }
    world.heal();
    world.power_off(2);
    world.confirm_more();
}

#[test]
fn two_voters_that_crash_together_wait_for_the_third_or_for_one_override() {
    each_seed(6, |seed| {
        let (mut world, [leader, partner, third]) = with_one_voted_out(seed);
        [leader, partner].into_iter().for_each(|copy| world.power_off(copy));
        [leader, partner].into_iter().for_each(|copy| world.start(copy));
        world.assert_nothing_is_confirmed_for_ms(10_000);
        assert_eq!(world.status(leader).waiting_for, [third]);
        match seed % 3 {
            0 => world.start(third),
            1 => world.core(leader).join_without_the_others(),
            _ => world.core(partner).join_without_the_others(),
        }
        assert!(world.confirm_more() <= 1000);
    });
}

#[test]
fn a_voter_that_has_stopped_cleanly_repairs_the_other_with_no_checkpoint_and_no_third() {
    each_seed(40, |seed| {
        let mut world = World::empty(seed, &[1, 2, 3]);
        (world.absent_ticks, world.kept_log_bytes) = (40, 1 << 20);
        let mut world = world.founded();
        let (leader, [partner, third]) = (world.leader(), world.followers());
        let (kept, lost) = if seed % 2 == 0 { (leader, partner) } else { (partner, leader) };
        let old = world.machine(lost).disk.image();
        // A quiet kernel makes no checkpoint that covers the vote.
        world.writing = false;
        world.power_off(third);
        await_voters(&mut world, 2);
        world.run_ms(500);
        world.writing = true;
        world.confirm_more();
        world.kill(lost);
        match seed / 2 % 5 {
            0 => world.swap_disk(lost, SimDisk::new(seed)),
            1 => world.swap_disk(lost, old),
            2 => [20, 4116].into_iter().for_each(|at| world.machine(lost).disk.flip_bit_at("rows", at, 0)),
            3 => world.power_off(lost),
            _ => {}
        }
        world.stop(kept);
        // So that its token lasts as long as a real one.
        world.absent_ticks = 1200;
        [kept, lost].into_iter().for_each(|copy| world.start(copy));
        world.confirm_more();
        world.heal();
    });
}

#[test]
fn either_of_the_two_may_come_back_empty_or_with_a_disk_from_before_the_vote() {
    for (seed, is_empty) in (0..4).zip([false, false, true, true]) {
        let mut world = hasty(seed, 40);
        let (leader, [partner, dead]) = (world.leader(), world.followers());
        let forgetful = if seed % 2 == 0 { leader } else { partner };
        let old = if is_empty { SimDisk::new(1) } else { world.machine(forgetful).disk.image() };
        world.power_off(dead);
        world.run_ms(4000);
        world.swap_disk(forgetful, old);
        world.start(forgetful);
        world.confirm_more();
    }
}

#[test]
fn a_copy_that_is_voted_out_cannot_stand_in_for_another_but_an_empty_store_can() {
    let (mut world, [kept, lost, dead]) = with_one_voted_out(1);
    world.swap_disk(lost, SimDisk::new(1));
    world.start(dead);
    world.run_ms(20);
    world.core(dead).join_without_the_others();
    world.assert_nothing_is_confirmed_for_ms(5000);
    let alarm = world.status(kept).alarm.unwrap();
    assert!(alarm.contains(&format!("needs copy {lost}")) && alarm.contains("same number"), "{alarm}");
    world.heal();
}

#[test]
fn a_disk_from_the_time_of_two_voters_does_not_go_on_without_the_third_once_that_is_back() {
    for restarts in [false, true] {
        let (mut world, [forgetful, lagging, third]) = with_one_voted_out(2);
        let old = world.machine(forgetful).disk.image();
        world.heal();
        world.isolate(lagging);
        world.run_ms(500);
        world.power_off(third);
        world.swap_disk(forgetful, old);
        world.cuts.clear();
        world.start(forgetful);
        if restarts {
            world.power_off(lagging);
            world.start(lagging);
        }
        world.assert_nothing_is_confirmed_for_ms(10_000);
        assert_eq!(world.status(forgetful).waiting_for, [third]);
        assert_eq!(world.status(lagging).waiting_for, Vec::from_iter(restarts.then_some(third)));
        world.heal();
    }
}

#[test]
fn a_pledge_that_was_left_with_the_copy_that_is_voted_out_vouches_for_no_disk() {
    each_seed(8, |seed| {
        let (mut world, [leader, partner, third]) = with_one_voted_out(seed);
        // It rejoins, but the leader never hears of that, so it stays a learner.
        world.start(third);
        world.run_until("it had rejoined", |world| world.status(third).role == Role::Follower);
        world.cuts.extend([(third, leader), (partner, leader), (leader, partner)]);
        world.run_ms(10);
        world.stop(partner);
        assert!(world.notes.iter().all(|note| !note.contains("no other copy has noted this stop")));
        let stopped = world.machine(partner).disk.image();
        world.cuts.clear();
        world.isolate(third);
        world.start(partner);
        world.confirm_more();
        world.power_off(leader);
        world.swap_disk(partner, stopped);
        world.cuts.clear();
        world.start(partner);
        world.run_ms(5000);
        assert_eq!((world.voters(partner).len(), world.status(partner).waiting_for), (2, vec![leader]));
        world.heal();
    });
}

#[test]
fn two_and_four_never_shrink_and_nor_do_three_while_one_of_them_hears_the_third() {
    for copies in [2, 3, 4] {
        let mut world = World::empty(copies, &Vec::from_iter(1..=copies));
        world.absent_ticks = 40;
        let mut world = world.founded();
        let (leader, silent) = (world.leader(), world.leader() % copies + 1);
        if copies == 3 {
            world.cuts.extend([(leader, silent), (silent, leader)])
        } else {
            world.power_off(silent)
        }
        world.run_ms(10_000);
        assert_eq!(world.voters(leader), world.wanted);
    }
}

#[test]
fn a_copy_that_is_voted_out_can_be_replaced_or_dropped() {
    for newcomers in [&[][..], &[4]] {
        let (mut world, [leader, partner, _]) = with_one_voted_out(4);
        world.set_wanted(&[&[leader, partner], newcomers].concat());
        world.heal();
    }
}

/// Runs until a change of the voters is at most a few messages away, or just past.
fn approach_a_change(world: &mut World, third: u64, is_return: bool) {
    if world.rng.bool() {
        world.isolate(third)
    } else {
        world.power_off(third)
    }
    if is_return {
        await_voters(world, 2);
        world.run_ms(100);
        world.cuts.clear();
        if world.machine(third).core.is_none() {
            world.start(third);
        }
        world.run_until("it was nearly back", |world| {
            let copies = world.status(witness(world)).copies;
            copies.iter().any(|copy| copy.number == third && copy.sound && copy.behind < Some(50))
        });
    } else {
        world.run_ms(950);
    }
    let longest = if is_return { 80 } else { 700 };
    let ms = world.rng.u64(..longest);
    let (until_us, before) = (world.now_us + 1000 * ms, world.voters(witness(world)));
    world
        .run_until("it was time", |world| world.now_us >= until_us || world.voters(witness(world)) != before);
}

fn disturb(world: &mut World, forgetful: u64, images: &mut Vec<SimDisk>) {
    let (copy, other) = (world.rng.u64(1..=3), world.rng.u64(1..=3));
    images.push(world.machine(forgetful).disk.image());
    match world.rng.u8(..15) {
        0 => world.power_off(copy),
        1 => world.stop(copy),
        2 => world.isolate(copy),
        3 => world.cuts.push((copy, other)),
        4 | 5 => world.cuts.clear(),
        6 => world.machine(copy).paused ^= true,
        7 => world.machine(copy).sync_us = 50_000,
        8 if world.machine(copy).core.is_some() => _ = world.core(copy).hand_over(None),
        8 => {}
        // The forgetful copy confirms records with one other, and comes back beside the one that lacks them.
        9..12 => {
            let lagging = (forgetful + world.rng.u64(..2)) % 3 + 1;
            let helper = 6 - forgetful - lagging;
            world.cuts.clear();
            world.isolate(lagging);
            let ms = world.rng.u64(..900);
            world.run_ms(ms);
            world.power_off(helper);
            let old = images[world.rng.usize(..images.len())].image();
            world.swap_disk(forgetful, old);
            world.cuts.clear();
            world.start(forgetful);
            world.run_ms(4000);
        }
        _ => {
            let old = images[world.rng.usize(..images.len())].image();
            world.swap_disk(forgetful, old);
        }
    }
    for copy in 1..=3 {
        if world.machine(copy).core.is_none() && world.rng.bool() {
            world.start(copy);
        }
    }
    let longest = [4, 20, 300, 4000][world.rng.usize(..4)];
    let ms = world.rng.u64(..longest);
    world.run_ms(ms);
}

#[test]
fn no_mix_of_faults_and_old_disks_around_either_change_loses_a_confirmed_record() {
    each_seed(100, |seed| {
        let mut world = hasty(seed, 20);
        let mut images = [(); 3].map(|()| vec![SimDisk::new(seed)]);
        for _ in 0..5 {
            let (third, forgetful, is_return) =
                (world.rng.u64(1..=3), world.rng.u64(1..=3), world.rng.bool());
            let images = &mut images[forgetful as usize - 1];
            images.push(world.machine(forgetful).disk.image());
            // A follower that lags makes the changes last longer.
            let (slow, delay_us) = (world.rng.u64(1..=3), [0, 10_000, 60_000][world.rng.usize(..3)]);
            world.machine(slow).delay_us = delay_us;
            approach_a_change(&mut world, third, is_return);
            images.push(world.machine(forgetful).disk.image());
            for _ in 0..world.rng.usize(1..8) {
                disturb(&mut world, forgetful, images);
            }
            heal(&mut world);
        }
    });
}

/// And lets a change that was proposed just before run its course.
fn heal(world: &mut World) {
    world.heal();
    world.run_ms(200);
    world.heal();
}

#[test]
fn no_mix_of_faults_loses_a_confirmed_record_where_copies_are_voted_out_in_half_a_second() {
    each_seed(40, |seed| {
        random::run(hasty(seed, 12), seed % 16 == 0);
        random::stop_and_roll_back(hasty(seed, 12));
        random::replace_volumes(hasty(seed, 12), seed);
    });
}

#[test]
fn a_copy_that_is_resumed_from_either_side_of_either_change_loses_nothing() {
    each_seed(81, |seed| {
        let (third, resumed, stage) = (seed % 3 + 1, seed / 3 % 3 + 1, seed / 9 % 3);
        let make = || {
            let mut world = hasty(seed, 20);
            approach_a_change(&mut world, third, stage == 2);
            world.run_ms(if stage == 1 { 1500 } else { 0 });
            world
        };
        let mut world = make();
        if stage == 1 && world.rng.bool() {
            world.heal();
        }
        let longest = [30, 300, 3000][world.rng.usize(..3)];
        let ms = world.rng.u64(..longest);
        world.run_ms(ms);
        world.resume(resumed, make());
        // Three voters need the second to stay up, since the third has been out of touch ever since the snapshot.
        if stage > 0 && world.rng.bool() {
            let partner = (1..=3).find(|&copy| copy != resumed && copy != third).unwrap();
            world.power_off(partner);
            world.start(partner);
        }
        world.run_ms(1000);
        heal(&mut world);
        for copy in 1..=3 {
            world.power_off(copy);
            world.heal();
        }
    });
}

#[test]
fn a_copy_that_returns_just_too_late_does_not_help_to_vote_itself_out() {
    for ms in (900..1800).step_by(50) {
        let mut world = hasty(ms, 20);
        let (leader, [partner, third]) = (world.leader(), world.followers());
        world.isolate(third);
        world.run_ms(ms);
        world.machine(partner).disk_hangs = true;
        world.run_ms(100);
        let voters = world.voters(leader);
        world.run_ms(400);
        world.cuts.clear();
        world.run_ms(2000);
        assert!(world.voters(third).len() >= voters.len(), "after {ms} ms");
        world.heal();
    }
}

#[test]
fn a_leader_that_loses_its_disk_while_it_takes_the_third_copy_back_is_refilled() {
    for ms in (0..400).step_by(20) {
        let (mut world, [leader, partner, third]) = with_one_voted_out(ms);
        world.machine(partner).delay_us = 60_000;
        world.start(third);
        world.run_until("it had rejoined", |world| world.status(leader).copies[third as usize - 1].sound);
        world.run_ms(ms);
        world.isolate(leader);
        world.swap_disk(leader, SimDisk::new(1));
        world.run_ms(200);
        world.heal();
    }
}

#[test]
fn a_restarted_voter_waits_for_the_third_until_the_repeat_of_the_change_is_committed() {
    for seed in 0..4 {
        let mut world = hasty(seed, 40);
        let (leader, [partner, third]) = (world.leader(), world.followers());
        world.power_off(third);
        await_voters(&mut world, 2);
        world.swap_disk(partner, SimDisk::new(seed));
        world.run_ms(20);
        world.start(partner);
        world.run_ms(5000);
        assert_eq!((world.voters(leader).len(), world.status(partner).waiting_for), (2, vec![third]));
        world.heal();
    }
}

/// The third copy is away for a while, and returns. Then all lose power, and the other two disks go back to that while.
fn with_two_disks_back(seed: u64, absent_ticks: u64) -> (World, [u64; 2]) {
    let mut world = World::empty(seed, &[1, 2, 3]);
    (world.absent_ticks, world.kept_log_bytes) = (absent_ticks, 1 << 20);
    let mut world = world.founded();
    let (leader, [partner, third]) = (world.leader(), world.followers());
    // Or its checkpoint would show how much was committed.
    world.machine(third).checkpoints_hang = true;
    world.writing = false;
    world.power_off(third);
    world.run_ms(4000);
    let images = [leader, partner].map(|copy| (copy, world.machine(copy).disk.image()));
    world.writing = true;
    world.heal();
    world.run_ms(100);
    world.writing = false;
    world.run_ms(200);
    world.power_off(third);
    images.into_iter().for_each(|(copy, image)| world.swap_disk(copy, image));
    world.run_ms(200);
    (world.writing, world.machine(third).checkpoints_hang) = (true, false);
    (world, [leader, partner])
}

#[test]
fn two_disks_from_the_time_of_two_voters_lose_nothing_if_the_third_copy_starts_with_them() {
    each_seed(20, |seed| {
        let (mut world, [leader, partner]) = with_two_disks_back(seed, 40);
        world.machine(6 - leader - partner).delay_us = seed % 4 * 20_000;
        (1..=3).for_each(|copy| world.start(copy));
        world.run_ms(2000);
        world.heal();
    });
}

fn start_two_old_disks_before_the_third(absent_ticks: u64) {
    let (mut world, old) = with_two_disks_back(1, absent_ticks);
    old.into_iter().for_each(|copy| world.start(copy));
    world.run_ms(5000);
    world.heal();
}

#[test]
fn two_disks_from_a_time_of_three_voters_wait_for_the_third_copy() {
    start_two_old_disks_before_the_third(1200);
}

#[test]
fn two_disks_from_the_time_of_two_voters_wait_for_the_third_copy() {
    start_two_old_disks_before_the_third(40);
    each_seed(20, |seed| {
        let (mut world, old) = with_two_disks_back(seed, 40);
        if seed % 3 > 0 {
            world.swap_disk(old[seed as usize % 3 - 1], SimDisk::new(seed));
        }
        old.into_iter().for_each(|copy| world.start(copy));
        world.assert_nothing_is_confirmed_for_ms(8000);
        world.start(6 - old[0] - old[1]);
        world.run_ms(3000);
    });
}

#[test]
fn no_disks_from_a_stop_of_two_voters_lose_a_record_however_late_or_briefly_the_third_answers() {
    each_seed(60, |seed| {
        let (mut world, [leader, partner, third]) = with_one_voted_out(seed);
        let mut images = [leader, partner].map(|copy| {
            if world.rng.u8(..4) > 0 {
                world.stop(copy)
            } else {
                world.power_off(copy)
            }
            (copy, world.machine(copy).disk.image())
        });
        if let Some((_, image)) = images.get_mut(world.rng.usize(..4)) {
            *image = SimDisk::new(seed);
        }
        heal(&mut world);
        world.reading = false;
        world.run_ms(1000);
        world.isolate(third);
        world.rng.bool().then(|| world.power_off(third));
        images.iter().for_each(|(copy, image)| world.swap_disk(*copy, image.image()));
        world.run_ms(20);
        world.reading = true;
        for _ in 0..3 {
            (1..=3).for_each(|copy| _ = world.machine(copy).core.is_none().then(|| world.start(copy)));
            let unreached = [leader, partner][world.rng.usize(..2)];
            world.cuts = vec![(third, unreached), (unreached, third)];
            let ms = [0, 10, 100][world.rng.usize(..3)];
            world.run_ms(ms);
            world.isolate(third);
            world.run_ms(4500);
            let crashed = [leader, partner][world.rng.usize(..2)];
            world.power_off(crashed);
        }
        world.heal();
    });
}

/// One voter stops cleanly, and all three serve again. Returns it with its disk from that stop, and the others.
fn stopped_as_one_of_two(serves_again: bool) -> (World, SimDisk, [u64; 3]) {
    let (mut world, copies @ [leader, ..]) = with_one_voted_out(1);
    world.stop(leader);
    let image = world.machine(leader).disk.image();
    if serves_again {
        heal(&mut world);
    }
    (world, image, copies)
}

#[test]
fn an_image_from_a_clean_stop_that_is_put_under_the_next_process_vouches_for_nothing() {
    let (mut world, image, [leader, partner, third]) = stopped_as_one_of_two(true);
    world.machine(leader).disk.replace_with(&image);
    world.run_until("its store failed", |world| world.status(leader).role == Role::Down);
    world.power_off(third);
    world.swap_disk(partner, SimDisk::new(1));
    world.start(partner);
    world.run_ms(20);
    world.assert_nothing_is_confirmed_for_ms(8000);
    world.heal();
}

#[test]
#[should_panic(expected = "two copies led in one term")]
fn known_issue_one_of_two_voters_that_goes_back_with_its_memory_and_an_empty_disk_lose_a_record() {
    let (mut world, _, [leader, partner, third]) = stopped_as_one_of_two(true);
    world.power_off(third);
    world.resume(leader, stopped_as_one_of_two(false).0);
    world.swap_disk(partner, SimDisk::new(1));
    [leader, partner].into_iter().for_each(|copy| world.start(copy));
    world.run_ms(8000);
}

#[test]
fn a_token_that_a_copy_has_left_on_another_machine_loses_nothing_that_three_voters_confirmed() {
    each_seed(150, |seed| {
        let mut world = hasty(seed, 200);
        let (leader, [partner, third]) = (world.leader(), world.followers());
        let (moved, lost) = if seed % 2 == 0 { (leader, partner) } else { (partner, leader) };
        world.power_off(third);
        await_voters(&mut world, 2);
        world.run_ms(300);
        // The stop may come at any step of the third's return, and the other voter's last words may be lost.
        if seed % 3 > 0 {
            world.start(third);
            world.run_until("it had rejoined", |world| world.status(leader).copies[third as usize - 1].sound);
            let ms = world.rng.u64(..150);
            world.run_ms(ms);
            world.rng.bool().then(|| world.cuts.push((lost, moved)));
            let ms = world.rng.u64(..60);
            world.run_ms(ms);
        }
        world.stop(moved);
        let (token, image) = (world.machine(moved).stop_token.take(), world.machine(moved).disk.image());
        if world.rng.u8(..3) == 0 {
            world.swap_disk(moved, SimDisk::new(seed));
        }
        world.heal();
        world.reading = false;
        world.run_ms(100);
        world.power_off(third);
        world.swap_disk(moved, image);
        world.swap_disk(lost, SimDisk::new(seed));
        world.run_ms(20);
        (world.machine(moved).stop_token, world.reading) = (token, true);
        [moved, lost].into_iter().for_each(|copy| world.start(copy));
        world.assert_nothing_is_confirmed_for_ms(5000);
    });
}

#[test]
fn a_token_lasts_for_ten_seconds_and_a_restart_of_a_voter_keeps_the_third_out_for_fifteen() {
    let (mut world, [leader, partner, third]) = with_one_voted_out(1);
    world.absent_ticks = 1200;
    for (away_ms, waiting_for) in [(8000, vec![]), (10_000, vec![third])] {
        world.confirm_more();
        world.power_off(partner);
        world.stop(leader);
        world.run_ms(away_ms);
        [leader, partner].into_iter().for_each(|copy| world.start(copy));
        world.run_ms(1000);
        assert_eq!(world.status(leader).waiting_for, waiting_for);
    }
    world.start(third);
    assert!(world.confirm_more() < 1000);
    let ms = world.run_until("it voted", |world| world.voters(leader).len() == 3);
    assert!((13_000..15_000).contains(&ms), "{ms} ms");
}

#[test]
fn however_often_the_two_restart_the_third_votes_again_once_their_tokens_have_lapsed() {
    each_seed(24, |seed| {
        let mut world = hasty(seed, 200);
        let (leader, [partner, third]) = (world.leader(), world.followers());
        world.power_off(third);
        await_voters(&mut world, 2);
        world.run_ms(300);
        for round in 0..5 {
            let restarted = [leader, partner][[0, 1, round % 2][seed as usize % 3]];
            if world.rng.bool() {
                world.stop(restarted)
            } else {
                world.power_off(restarted)
            }
            [restarted].into_iter().chain((round == 0).then_some(third)).for_each(|copy| world.start(copy));
            world.confirm_more();
            world.run_ms(1000);
        }
        assert_eq!(world.voters(witness(&world)), [1, 2, 3]);
    });
}

fn restart_the_two_after_a_brief_return_of_the_third(silent_ms: u64) {
    let (mut world, [leader, partner, third]) = with_one_voted_out(1);
    world.absent_ticks = 200;
    [leader, partner].into_iter().for_each(|copy| world.stop(copy));
    (1..=3).for_each(|copy| world.start(copy));
    world.run_ms(1500);
    world.power_off(third);
    world.run_ms(silent_ms);
    [leader, partner].into_iter().for_each(|copy| world.stop(copy));
    [leader, partner].into_iter().for_each(|copy| world.start(copy));
    assert!(world.confirm_more() < 1000);
}

#[test]
fn the_two_leave_tokens_again_once_a_third_that_was_briefly_back_has_long_been_silent() {
    restart_the_two_after_a_brief_return_of_the_third(11_000);
}

#[test]
#[should_panic(expected = "never saw that more was confirmed")]
fn known_issue_two_clean_stops_soon_after_a_brief_return_of_the_third_wait_for_it() {
    restart_the_two_after_a_brief_return_of_the_third(5000);
}

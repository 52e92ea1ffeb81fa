//! The log says which format is in force. The world checks each kernel that starts against that of the confirmed records.

use std::sync::Arc;

use vatkeep_store::{FORMAT_VERSION, Options, SimDisk, Store};

use crate::{random::each_seed, world::World};

const EARLIER: u32 = FORMAT_VERSION - 1;

fn of_the_earlier_program(copies: u64, seed: u64) -> World {
    let mut world = World::empty(seed, &Vec::from_iter(1..=copies));
    (1..=copies).for_each(|copy| world.machine(copy).format = EARLIER);
    world.founded()
}

fn stored(world: &mut World, copy: u64) -> Store {
    let options = Options { may_raise_format: || false, ..Options::tiny() };
    Store::open(Arc::new(world.machine(copy).disk.image()), options).unwrap()
}

/// A program does not start on a store of a later format.
fn start_as(world: &mut World, copy: u64, format: u32) {
    world.machine(copy).format = format;
    if stored(world, copy).format() <= format {
        world.start(copy);
    }
}

fn upgrade(world: &mut World, copy: u64) {
    world.stop(copy);
    start_as(world, copy, FORMAT_VERSION);
}

fn lead_at(world: &mut World, copy: u64) {
    for _ in 0..100 {
        match world.leader() {
            leader if leader == copy => return,
            0 => {}
            leader => _ = world.core(leader).hand_over(Some(copy)),
        }
        world.run_ms(200);
    }
    panic!("copy {copy} never led");
}

#[test]
fn an_upgrade_can_be_given_up_until_the_last_copy_has_it() {
    let mut world = of_the_earlier_program(3, 1);
    for copy in [1, 2] {
        upgrade(&mut world, copy);
        world.heal();
    }
    lead_at(&mut world, 1);
    world.power_off(3);
    world.run_ms(3000);
    assert!((1..=3).all(|copy| stored(&mut world, copy).format() == EARLIER));
    world.heal();
    lead_at(&mut world, 3);
    upgrade(&mut world, 3);
    world.heal();
    world.run_ms(200);
    assert!((1..=3).all(|copy| stored(&mut world, copy).format() == FORMAT_VERSION));
}

#[test]
fn a_machine_that_is_put_back_gets_no_entry_until_it_is_upgraded_again() {
    let mut world = of_the_earlier_program(3, 2);
    let old = world.machine(3).disk.image();
    for copy in 1..=3 {
        upgrade(&mut world, copy);
        world.heal();
    }
    world.run_ms(500);
    world.swap_disk(3, old);
    let last = stored(&mut world, 3).last();
    start_as(&mut world, 3, EARLIER);
    world.core(3).join_without_the_others();
    world.run_ms(3000);
    world.confirm_more();
    assert_eq!(stored(&mut world, 3).last(), last);
    assert!(world.status(1).alarm.unwrap().contains("copy 3 runs an earlier program"));
    upgrade(&mut world, 3);
    world.heal();
    assert_eq!(world.status(1).alarm, None);
}

#[test]
fn a_copy_that_is_refilled_beside_a_dead_one_leads_in_the_newest_format() {
    let mut world = World::of(4, 3);
    assert_eq!(world.confirmed_format, FORMAT_VERSION);
    world.run_ms(3000);
    world.power_off(4);
    world.swap_disk(3, SimDisk::new(1));
    world.start(3);
    lead_at(&mut world, 3);
    assert_eq!(world.store(3).format(), FORMAT_VERSION);
}

#[test]
fn no_program_leads_that_cannot_read_what_was_confirmed_however_copies_are_upgraded_and_put_back() {
    each_seed(120, |seed| {
        let copies = [3, 3, 2, 4][seed as usize % 4];
        let mut world = of_the_earlier_program(copies, seed);
        let forgetful = world.rng.u64(1..=copies);
        let mut images = vec![SimDisk::new(seed), world.machine(forgetful).disk.image()];
        for copy in (1..=copies).filter(|&copy| copy != forgetful) {
            upgrade(&mut world, copy);
            world.heal();
        }
        upgrade(&mut world, forgetful);
        for _ in 0..12 {
            let longest = [20, 100, 1500][world.rng.usize(..3)];
            let (ms, copy, other) =
                (world.rng.u64(..longest), world.rng.u64(1..=copies), world.rng.u64(1..=copies));
            world.run_ms(ms);
            images.push(world.machine(forgetful).disk.image());
            let format = if world.rng.u8(..3) == 0 { FORMAT_VERSION } else { EARLIER };
            match world.rng.u8(..10) {
                0 => world.cuts.push((copy, other)),
                1 => world.isolate(copy),
                2 => world.cuts.clear(),
                3 if copy != forgetful => {
                    world.power_off(copy);
                    world.start(copy);
                }
                4 | 5 => {
                    world.stop(forgetful);
                    start_as(&mut world, forgetful, format);
                }
                6 | 7 => {
                    let old = images[world.rng.usize(..images.len())].image();
                    world.swap_disk(forgetful, old);
                    start_as(&mut world, forgetful, format);
                }
                _ if world.leader() > 0 => _ = world.core(world.leader()).hand_over(Some(forgetful)),
                _ => {}
            }
        }
        world.run_ms(1000);
        upgrade(&mut world, forgetful);
        world.heal();
        world.run_ms(500);
        assert_eq!(world.confirmed_format, FORMAT_VERSION);
        (1..=copies).for_each(|copy| lead_at(&mut world, copy));
    });
}

#[test]
fn the_copied_files_of_a_machine_that_is_refused_do_not_make_a_refill_a_backup() {
    each_seed(12, |seed| {
        let copies = 3 + seed % 2;
        let mut world = of_the_earlier_program(copies, seed);
        let old = world.machine(3).disk.copy();
        for copy in 1..=copies {
            upgrade(&mut world, copy);
            world.heal();
        }
        world.run_ms(500);
        world.swap_disk(3, old);
        start_as(&mut world, 3, EARLIER);
        world.run_ms(65_000);
        assert_eq!(world.voters(1).len(), if copies == 3 { 2 } else { 4 });

        world.told_copied.clear();
        world.swap_disk(2, SimDisk::new(seed));
        // Either may be the first that the empty one hears.
        world.machine(if seed % 4 < 2 { 1 } else { 3 }).delay_us = 20_000;
        if copies == 3 {
            upgrade(&mut world, 1);
        }
        world.start(2);
        world.run_ms(10_000);
        world.confirm_more();
        lead_at(&mut world, 2);
        assert!(!world.told_copied.contains(&true), "{:?}", world.told_copied);
    });
}

#[test]
fn an_earlier_backup_that_is_restored_at_the_one_upgraded_copy_shuts_out_no_other() {
    each_seed(9, |seed| {
        let (mut old, mut backup) = (of_the_earlier_program(3, seed), Vec::new());
        let options = Options { may_raise_format: || false, ..Options::tiny() };
        Store::backup_stopped(Arc::new(old.machine(1).disk.image()), options, &mut backup).unwrap();
        let (mut world, upgraded) = (World::empty(seed, &[1, 2, 3]), 1 + seed % 3);
        Store::restore(Arc::new(world.machine(upgraded).disk.clone()), options, &backup[..]).unwrap();
        (1..=3).filter(|&copy| copy != upgraded).for_each(|copy| world.machine(copy).format = EARLIER);
        world.heal();
        lead_at(&mut world, upgraded % 3 + 1);
        for copy in 1..=3 {
            upgrade(&mut world, copy);
            world.heal();
        }
        world.run_ms(500);
        assert_eq!(stored(&mut world, 1).format(), FORMAT_VERSION);
    });
}

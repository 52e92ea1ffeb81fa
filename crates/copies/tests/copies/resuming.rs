//! One of two or three copies goes back with its memory, as from a snapshot of its machine.

use std::sync::Arc;

use vatkeep_store::{Entry, Kind, Options, Position, Store};

use crate::{random::each_seed, world::World};

/// `make` gives the same world each time.
fn resume_one(make: impl Fn() -> World, is_leader: bool, seed: u64) {
    let mut world = make();
    let (leader, copies) = (world.leader(), world.wanted.len() as u64);
    let resumed = if is_leader { leader } else { leader % copies + 1 };
    world.is_busy = true;
    world.run_ms(10 + 4 * (seed % 25));
    world.confirm_more();
    world.resume(resumed, make());
    if seed.is_multiple_of(2) {
        world.isolate(resumed);
        world.run_ms(seed % 7 * 10);
        world.cuts.clear();
    }
    world.run_ms(300);
    world.is_busy = false;
    world.heal();
    for copy in 1..=copies {
        world.power_off(copy);
        world.heal();
    }
}

fn after_2_s(copies: u64, seed: u64) -> World {
    let mut world = World::of(copies, seed);
    world.is_busy = seed % 4 < 2;
    world.run_ms(2000);
    world
}

#[test]
fn a_resumed_leader_of_two_or_three_answers_nothing_from_its_old_state() {
    each_seed(100, |seed| {
        [2, 3].into_iter().for_each(|copies| resume_one(|| after_2_s(copies, seed), true, seed))
    });
}

#[test]
fn a_resumed_follower_of_two_or_three_loses_nothing() {
    each_seed(50, |seed| {
        [2, 3].into_iter().for_each(|copies| resume_one(|| after_2_s(copies, seed), false, seed))
    });
}

/// Three stores as 0.7 left them: their log names three voters, and has no guard.
fn upgraded(seed: u64) -> World {
    let mut world = World::empty(seed, &[1, 2, 3]);
    for copy in 1..=3 {
        let store = Store::open(Arc::new(world.machine(copy).disk.clone()), Options::tiny()).unwrap();
        for index in 1..=2 {
            let data = vec![3, 1, 2, 3, 0, 1, 0].into();
            store.append(Entry { position: Position { index, term: 1 }, kind: Kind::Members, data });
        }
        store.sync().unwrap();
        store.save_ballot(vec![1, 1, 7, 1, 1, 2, 0, 0, 1].into()).unwrap();
    }
    world.heal();
    world.run_ms(500);
    world
}

#[test]
fn copies_from_0_7_are_guarded_though_their_members_never_change() {
    each_seed(10, |seed| {
        let mut world = upgraded(seed);
        let (leader, store) = (world.leader(), world.store(world.leader()).clone());
        let members =
            store.later_members().unwrap().pop().map_or(store.snapshot().members(), |entry| entry.data);
        assert!(members.len() > 7, "copy {leader} has no guard");
        world.confirm_more();
        resume_one(|| upgraded(seed), true, seed);
    });
}

#[test]
#[should_panic(expected = "a stale or forgetful leader answered")]
fn known_issue_a_copy_that_is_resumed_from_a_snapshot_of_its_memory_helps_to_lose_a_record() {
    let make = || after_2_s(3, 2);
    let mut world = make();
    let (leader, [resumed, lagging]) = (world.leader(), world.followers());
    world.isolate(lagging);
    world.run_ms(300);
    world.power_off(leader);
    // Or the leader's last messages would tell the resumed copy what it has forgotten.
    world.run_ms(20);
    world.resume(resumed, make());
    world.cuts.clear();
    world.run_ms(10_000);
    world.heal();
}

/// It hears the others, and syncs nothing.
fn with_a_lagging_copy(seed: u64) -> (World, [u64; 3]) {
    let mut world = after_2_s(3, seed);
    let (leader, [other, lagging]) = (world.leader(), world.followers());
    world.machine(lagging).disk_hangs = true;
    world.run_ms(3000);
    (world, [leader, other, lagging])
}

#[test]
fn a_copy_that_lags_but_was_in_touch_tells_a_resumed_one_before_the_two_can_serve() {
    each_seed(40, |seed| {
        let (mut world, [leader, other, lagging]) = with_a_lagging_copy(seed);
        let (resumed, dead) = if seed % 8 < 4 { (leader, other) } else { (other, leader) };
        world.run_ms(300);
        world.power_off(dead);
        world.run_ms(20);
        world.resume(resumed, with_a_lagging_copy(seed).0);
        world.machine(lagging).disk_hangs = false;
        world.assert_nothing_is_confirmed_for_ms(5000);
        assert_eq!(world.status(resumed).waiting_for, [dead]);
        world.heal();
    });
}

/// One copy is cut off, and the other two confirm more. One of those is resumed, and then the other restarts.
/// Returns it, the resumed one, and the one that is still cut off.
fn resumed_beside_a_restart(seed: u64, is_leader: bool) -> (World, [u64; 3]) {
    let make = || {
        let mut world = World::with_seed(seed);
        // A holder that has only a checkpoint to give must be elected first.
        world.machines.values_mut().for_each(|machine| machine.checkpoints_hang = seed % 16 < 8);
        world.is_busy = seed % 4 > 1;
        world.isolate(world.followers()[0]);
        world.run_ms(1000);
        world
    };
    let mut world = make();
    let (leader, [lagging, other]) = (world.leader(), world.followers());
    let (resumed, holder) = if is_leader { (leader, other) } else { (other, leader) };
    world.run_ms(20 + seed % 3 * 200);
    world.confirm_more();
    world.power_off(holder);
    world.run_ms(20);
    world.resume(resumed, make());
    world.start(holder);
    world.machines.values_mut().for_each(|machine| machine.checkpoints_hang = false);
    (world, [holder, resumed, lagging])
}

#[test]
fn a_resumed_copy_loses_no_record_if_the_one_that_holds_it_has_only_restarted() {
    each_seed(40, |seed| {
        let (mut world, _) = resumed_beside_a_restart(seed, seed % 2 == 1);
        world.run_ms([20, 1000][seed as usize / 4 % 2]);
        world.heal();
    });
}

#[test]
fn a_resumed_leaders_longer_branch_does_not_win_by_the_vote_of_a_copy_that_has_neither() {
    each_seed(20, |seed| {
        let (mut world, [holder, resumed, _]) = resumed_beside_a_restart(seed * 6, true);
        world.is_busy = true;
        world.isolate(resumed);
        world.run_ms(200);
        world.cuts.retain(|cut| ![(holder, resumed), (resumed, holder)].contains(cut));
        world.run_ms(100);
        world.heal();
    });
}

#[test]
fn a_restarted_copy_that_reaches_only_one_other_lends_it_what_a_resumed_one_has_forgotten() {
    each_seed(48, |seed| {
        let (mut world, [holder, resumed, lagging]) = resumed_beside_a_restart(seed, seed % 2 == 1);
        let unreached = if seed % 8 < 4 { lagging } else { resumed };
        let between = |one, other| [(one, other), (other, one)];
        world.cuts = [between(holder, unreached), between(resumed, lagging)].concat();
        world.run_ms(100);
        world.cuts = between(holder, unreached).into();
        world.run_ms(3000);
        if seed % 2 == 0 && seed % 16 < 8 {
            world.confirm_more();
        }
        world.heal();
    });
}

#[test]
fn a_copy_that_has_heard_what_was_committed_elects_no_resumed_one_that_lacks_it() {
    each_seed(10, |seed| {
        let make = || after_2_s(3, seed);
        let mut world = make();
        let (leader, [resumed, lagging]) = (world.leader(), world.followers());
        world.cuts = vec![(resumed, lagging), (lagging, resumed), (lagging, leader)];
        world.machine(lagging).disk.set_full(true);
        world.run_ms(1500);
        world.power_off(leader);
        world.run_ms(20);
        world.resume(resumed, make());
        world.machine(lagging).disk.set_full(false);
        world.cuts.clear();
        world.assert_nothing_is_confirmed_for_ms(5000);
        world.heal();
    });
}

#[test]
fn a_resumed_leader_does_not_lend_its_own_branch_to_a_copy_that_was_down() {
    each_seed(40, |seed| {
        let make = || {
            let mut world = World::with_seed(seed);
            world.power_off(world.followers()[0]);
            world.reading = false;
            world.run_ms(100);
            world
        };
        let mut world = make();
        let (leader, [down, holder]) = (world.leader(), world.followers());
        (world.reading, world.is_busy) = (true, true);
        world.confirm_more();
        world.reading = false;
        world.run_ms(20);
        world.reading = true;
        world.resume(leader, make());
        world.isolate(leader);
        world.run_ms(4 + seed % 10 * 4);
        world.cuts.clear();
        world.run_ms(300);
        if seed % 2 == 0 {
            world.cuts = vec![(holder, leader)];
            world.start(down);
            world.run_ms(1000);
        }
        world.is_busy = false;
        world.heal();
    });
}

//! A backup that is started beside its original, which has met two of its four members.

mod far;

use vatkeep_kernel::admin::Mode;

use crate::*;

struct Scene {
    home: Vat,
    /// It has the object that the original calls.
    member: Vat,
    object: Id,
}

impl Scene {
    fn call(&self, world: &mut World) {
        let object = self.object;
        let task = world.script(move |vat| {
            let object = vat.get(object);
            vat.notify(object, "work", &[], Task::Nothing);
            Finish::DONE
        });
        let (_, request) = world.prepare_call(world.root(self.home), &[], task, false);
        world.submit(self.home.kernel, request, |_, _, _| {});
    }
}

fn network(seed: u64, sync_us: u64) -> (World, [Vat; 5]) {
    World::with_setup(seed, Setup { sync_us, ..Setup::default() })
}

/// Returns the backup's mode when it was stopped.
fn run_twin(network: (World, [Vat; 5]), meanwhile: impl Fn(&mut World, &Scene)) -> (World, Scene, Mode) {
    let (mut world, [home, first, member, _, _]) = network;
    world.order_retirement(home.kernel, world.rogue());
    let [_, object] = [first, member].map(|member| world.share_object(member, home));
    world.run_for_ms(20_000);
    let backup = world.back_up(home.kernel).expect("it is running");

    let scene = Scene { home, member, object };
    let mode = world.with_twin(home.kernel, &backup, |world| meanwhile(world, &scene));
    (world, scene, mode)
}

/// Checks that exactly one of the two goes on, and returns whether that is the backup.
fn backup_wins(network: (World, [Vat; 5]), meanwhile: impl Fn(&mut World, &Scene)) -> bool {
    let (mut world, Scene { home, object, .. }, mode) = run_twin(network, |world, scene| {
        meanwhile(world, scene);
        world.run_for_ms(120_000);
    });

    match (mode, world.is_fenced(home.kernel)) {
        (Mode::Running, true) => true,
        (Mode::Fenced { .. }, false) => {
            assert_eq!(world.deliveries(object), ["work"]);
            false
        }
        (Mode::Fenced { .. }, true) => panic!("both are fenced"),
        other => panic!("they ended as {other:?}"),
    }
}

#[test]
fn a_backup_that_is_started_beside_its_idle_original_takes_its_place() {
    for seed in 0..20 {
        assert!([500, 1_500_000].into_iter().all(|sync_us| backup_wins(network(seed, sync_us), |_, _| {})));
    }
}

#[test]
fn one_of_the_two_goes_on_whenever_the_original_calls_a_member() {
    for is_reset in [false, true] {
        let wins = (0..100).filter(|&delay_ms| {
            backup_wins(network(1, 500), |world, scene| {
                world.run_for_ms(delay_ms);
                if is_reset {
                    world.reset(scene.home.kernel, scene.member.kernel);
                }
                scene.call(world);
            })
        });
        assert!((1..100).contains(&wins.count()));
    }
}

/// Cuts the backup off from the member, while the original has only that member.
fn part(world: &mut World, scene: &Scene, delay_ms: u64, cut_ms: u64, then: fn(&mut World, &Scene)) {
    world.run_for_ms(delay_ms);
    world.part_twin(scene.member.kernel);
    then(world, scene);
    scene.call(world);
    world.run_for_ms(cut_ms);
    world.heal();
}

/// At each moment in turn.
fn part_them(cut_ms: u64, then: fn(&mut World, &Scene)) {
    for delay_ms in 0..100 {
        backup_wins(network(1, 500), |world, scene| part(world, scene, delay_ms, cut_ms, then));
    }
}

#[test]
fn one_of_the_two_goes_on_when_a_short_cut_gives_each_some_of_the_members() {
    part_them(20_000, |_, _| {});
}

#[test]
fn one_of_the_two_goes_on_when_a_long_cut_gives_each_some_of_the_members() {
    part_them(40_000, |_, _| {});
}

#[test]
fn one_of_the_two_goes_on_when_the_member_that_is_cut_off_from_the_backup_restarts() {
    part_them(20_000, |world, scene| {
        world.kill(scene.member.kernel);
        world.start(scene.member.kernel);
    });
}

#[test]
fn one_of_the_two_goes_on_when_the_backup_restarts_during_the_cut() {
    part_them(40_000, |world, _| world.restart_twin());
}

#[test]
fn an_original_gets_its_members_back_from_a_backup_that_vanished_before_it_had_won() {
    let survivals = (0..100).filter(|&delay_ms| {
        let (mut world, scene, _) = run_twin(network(1, 500), |world, _| world.run_for_ms(delay_ms));
        scene.call(&mut world);
        world.run_for_ms(90_000);
        let survives = !world.is_fenced(scene.home.kernel);
        assert_eq!(world.deliveries(scene.object).len(), usize::from(survives), "after {delay_ms} ms");
        survives
    });
    assert!((1..100).contains(&survivals.count()));
}

#[test]
fn an_operator_gets_a_member_back_from_a_vanished_backup_while_the_arbiter_is_away() {
    let releases = (0..100).filter(|&delay_ms| {
        let (world, vats) = network(1, 500);
        let (mut world, scene, _) = run_twin((world, vats), |world, _| world.run_for_ms(delay_ms));
        [1, 3, 4].into_iter().for_each(|other| world.kill(vats[other].kernel));
        scene.call(&mut world);
        world.run_for_ms(90_000);
        let is_shut_out = !world.is_fenced(scene.home.kernel) && world.deliveries(scene.object).is_empty();
        if is_shut_out {
            world.order_release(scene.home.kernel, scene.member.kernel);
            world.run_for_ms(5000);
            assert_eq!(world.deliveries(scene.object), ["work"], "after {delay_ms} ms");
        }
        is_shut_out
    });
    assert!(releases.count() > 0);
}

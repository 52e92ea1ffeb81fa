//! A backup that is started beside its original, which has met two of its four members.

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

/// Checks that exactly one of the two goes on, and returns whether that is the backup.
fn backup_wins(seed: u64, sync_us: u64, meanwhile: impl Fn(&mut World, &Scene)) -> bool {
    let (mut world, [home, first, member, _, _]) =
        World::with_setup(seed, Setup { sync_us, ..Setup::default() });
    world.order_retirement(home.kernel, world.rogue());
    let [_, object] = [first, member].map(|member| world.share_object(member, home));
    world.run_for_ms(20_000);
    let backup = world.back_up(home.kernel).expect("it is running");

    let mode = world.with_twin(home.kernel, &backup, |world| {
        meanwhile(world, &Scene { home, member, object });
        world.run_for_ms(120_000);
    });

    match (mode, world.is_fenced(home.kernel)) {
        (Mode::Running, true) => true,
        (Mode::Fenced { .. }, false) => {
            assert_eq!(world.deliveries(object), ["work"]);
            false
        }
        (Mode::Fenced { .. }, true) => panic!("both are fenced"),
        other => panic!("with seed {seed} they ended as {other:?}"),
    }
}

#[test]
fn a_backup_that_is_started_beside_its_idle_original_takes_its_place() {
    for seed in 0..20 {
        assert!([500, 1_500_000].into_iter().all(|sync_us| backup_wins(seed, sync_us, |_, _| {})));
    }
}

#[test]
fn one_of_the_two_goes_on_whenever_the_original_calls_a_member() {
    for is_reset in [false, true] {
        let wins = (0..100).filter(|&delay_ms| {
            backup_wins(1, 500, |world, scene| {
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

/// Cuts the backup off from the member at each moment in turn, while the original has only that member.
fn part_them(cut_ms: u64) {
    for delay_ms in 0..100 {
        backup_wins(1, 500, |world, scene| {
            world.run_for_ms(delay_ms);
            world.part_twin(scene.member.kernel);
            scene.call(world);
            world.run_for_ms(cut_ms);
            world.heal();
        });
    }
}

#[test]
fn one_of_the_two_goes_on_when_a_short_cut_gives_each_some_of_the_members() {
    part_them(20_000);
}

#[test]
#[should_panic = "both are fenced"]
fn known_issue_both_are_fenced_when_a_long_cut_gives_each_some_of_the_members_as_the_marks_leave() {
    part_them(40_000);
}

//! Many entries of a map in one call. The oracle checks each read and each count against the committed writes.

use vatkeep_sim::Crank;

use crate::*;

const KEYS: u32 = 600;

fn work(vat: &mut Crank<'_>, register: Id, seed: u64) {
    let (register, mut rng) = (vat.get(register), fastrand::Rng::with_seed(seed));
    for _ in 0..rng.u8(1..5) {
        let first = rng.u32(..KEYS);
        match rng.u8(..10) {
            0..3 => vat.remove_numbered(
                register,
                [0, first][rng.usize(..2)]..first + rng.u32(..200),
                rng.u32(..90),
            ),
            3 => _ = vat.scan(register),
            _ => {
                let numbers = Vec::from_iter((0..rng.u8(..120)).map(|_| first + rng.u32(..100)));
                for (&number, is_taken) in numbers.iter().zip(vat.has_numbered(register, &numbers)) {
                    if !is_taken {
                        let held = Vec::from_iter((rng.u8(..150) == 0).then(|| vat.create(&[])));
                        vat.set_numbered(register, number, Some(&held));
                    }
                }
            }
        }
    }
}

#[test]
fn claims_and_removed_ranges_outlast_crashes_failovers_refills_and_an_upgrade() {
    thread_local!(static IS_UPGRADED: std::cell::Cell<bool> = false.into());
    for seed in 0..24 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let (copies, cores, cold_percent) =
            ([1, 3][seed as usize % 2], [1, 3][rng.usize(..2)], [0, 30][rng.usize(..2)]);
        let limits = Limits { checkpoint_bytes: 4096 << rng.u8(..7), ..Limits::default() };
        let mut setup = Setup {
            copies,
            cores,
            cold_percent,
            eviction_percent: 20,
            limits,
            trace: false,
            ..Setup::default()
        };
        setup.store.may_raise_format = || IS_UPGRADED.get();
        IS_UPGRADED.set(false);
        let (mut world, [a]) = World::with_setup(seed, setup);
        let (register, own) = (create(&mut world, a), world.introduce(a, a));
        for turn in 0..60 {
            IS_UPGRADED.set(turn >= 8);
            let seeds = [(); 3].map(|()| rng.u64(..));
            let tasks =
                seeds.map(|seed| world.script(move |vat| (work(vat, register, seed), Finish::DONE).1));
            world.crank(a, move |vat| tasks.iter().for_each(|task| _ = vat_notify(vat, own, *task)));
            world.run_for_ms(rng.u64(..8));
            match rng.u8(..12) {
                0 => world.lose_power_and_recover(a.kernel),
                1 if copies > 1 => {
                    let machine = world.machine_of(a.kernel);
                    world.swap_disk(machine, None);
                    world.start(a.kernel);
                    world.run_for_ms(20_000);
                }
                _ => {}
            }
        }
        world.crank(a, move |vat| {
            let register = vat.get(register);
            vat.scan(register);
            vat.remove_numbered(register, 0..2 * KEYS, u32::MAX);
        });
        world.assert_all_is_collected();
    }
}

fn vat_notify(vat: &mut Crank<'_>, target: Id, task: Task) -> Id {
    let target = vat.get(target);
    vat.notify(target, "work", &[], task)
}

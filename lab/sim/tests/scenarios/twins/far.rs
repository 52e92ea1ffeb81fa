//! Its members are far apart, and one has retired it.

use super::*;

#[test]
fn one_of_the_two_goes_on_over_uneven_links_and_beside_a_retirement() {
    for seed in 0..20 {
        let setup =
            Setup { latency_us: 20_000 * seed, jitter_us: 100_000, detour_us: 300_000, ..Setup::default() };
        let (mut world, vats @ [home, .., last]) = World::with_setup::<5>(seed, setup);
        if seed % 2 == 1 {
            world.order_retirement(last.kernel, home.kernel);
        }

        let (mut world, _, mode) = run_twin((world, vats), |world, _| world.run_for_ms(120_000));

        assert_eq!(
            world.is_fenced(home.kernel),
            mode == Mode::Running,
            "seed {seed}: the backup is {mode:?}"
        );
    }
}

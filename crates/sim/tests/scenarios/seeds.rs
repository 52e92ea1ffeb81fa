//! Fixed seeds of the random simulation.

use vatkeep_sim::{run_seed, run_seeds};

#[test]
fn the_first_seeds_keep_every_promise_and_reach_the_rare_paths() {
    let report = run_seeds(0..400, 1, 2, 1);

    assert_eq!(report.failures, []);
    for path in [
        "stale drops",
        "claims crossing drops",
        "claims making exports",
        "embargoes",
        "torn tails",
        "failures during recovery",
        "failures during a checkpoint",
        "failed syncs",
        "writes failed by a full disk",
        "flipped bits detected",
        "fences",
        "calls in doubt",
        "give-ups",
        "dials crossed",
        "OutboxFull",
        "QueueFull",
        "audits under traffic",
        "cycle objects collected",
        "cycle traces cancelled",
        "promise cycles",
    ] {
        assert!(report.counters.get(path) > 0, "no seed reached: {path}");
    }
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..10 {
        let (first, second) = (run_seed(seed, 1, true), run_seed(seed, 1, true));

        assert!(first == second, "seed {seed} went two ways");
        assert_eq!(run_seed(seed, 1, false).fingerprint, first.fingerprint, "tracing changed seed {seed}");
    }
}

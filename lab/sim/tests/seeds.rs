//! Fixed seeds of the random simulation. They have a process of their own, since the watchdog counts all its memory.

use vatkeep_sim::{
    FIRST_CRAMPED_SEED, FIRST_HASTY_SEED, FIRST_PACED_SEED, FIRST_SEED_WITH_BATCHES, FIRST_SEED_WITH_CORES,
    FIRST_WIDE_SEED, run_seed, run_seeds,
};

#[test]
fn the_first_seeds_keep_every_promise_and_reach_the_rare_paths() {
    let report = run_seeds(0..300, 1, 2, 1);

    assert_eq!(report.failures, []);
    assert!(report.fewest_cranks >= Some(2000));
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
        "calls expired",
        "sends refused as late",
        "calls declined for want of space",
        "audits under traffic",
        "cycle objects collected",
        "cycle traces cancelled",
        "promise cycles",
        "cranks that the host failed",
        "cranks rehearsed",
        "cranks run aside",
        "rows fetched",
        "modules compiled aside",
    ] {
        assert!(report.counters.get(path) > 0, "no seed reached: {path}");
    }
    // Repairs, ended incarnations and steps that are out of tries may wait. No common kind of step may.
    let [waited, fetched] = ["reads that waited", "rows fetched"].map(|name| report.counters.get(name));
    assert!(
        waited * 3000 < fetched,
        "the kernel's thread waited for {waited} reads, beside {fetched} fetched"
    );
}

#[test]
fn a_seed_replays_exactly() {
    for (seed, copies) in (0..10).zip([1, 3].into_iter().cycle()) {
        let (first, second) = (run_seed(seed, copies, true), run_seed(seed, copies, true));

        assert!(first == second, "seed {seed} went two ways");
        assert_eq!(
            run_seed(seed, copies, false).fingerprint,
            first.fingerprint,
            "tracing changed seed {seed}"
        );
    }
}

#[test]
fn the_first_seeds_with_three_copies_lose_nothing() {
    let report = run_seeds(0..100, 3, 2, 1);

    assert_eq!(report.failures, []);
    for path in [
        "leaders deposed unawares",
        "checkpoints sent to a copy",
        "old disks",
        "wiped disks",
        "leaders that could not run a vat",
        "leaders whose disk had hung",
        "leaders whose disk was full",
        "syncs that freed the log before their round ended",
    ] {
        assert!(report.counters.get(path) > 0, "no seed reached: {path}");
    }
    assert_eq!([report.counters.get("calls in doubt"), report.counters.get("fences")], [0, 0]);
}

#[test]
fn seeds_in_which_copies_are_voted_out_and_taken_back_lose_nothing() {
    let report = run_seeds(FIRST_HASTY_SEED..FIRST_HASTY_SEED + 40, 3, 2, 1);

    assert_eq!(report.failures, []);
    assert!(report.counters.get("copies voted out") > 40);
    assert!(report.counters.get("disks lost beside a copy that was voted out") > 0);
    assert_eq!([report.counters.get("calls in doubt"), report.counters.get("fences")], [0, 0]);
}

#[test]
fn seeds_whose_kernels_space_their_groups_keep_every_promise_and_empty_their_outboxes() {
    for copies in [1, 3] {
        let report = run_seeds(FIRST_PACED_SEED..FIRST_PACED_SEED + 20, copies, 2, 1);

        assert_eq!(report.failures, []);
        assert!(report.counters.get("groups of a crowded kernel") > 1000);
    }
}

#[test]
fn the_first_seeds_with_two_copies_lose_nothing() {
    assert_copies_lose_nothing(2, 40);
}

#[test]
fn the_first_seeds_with_four_copies_lose_nothing() {
    assert_copies_lose_nothing(4, 20);
}

fn assert_copies_lose_nothing(copies: usize, seeds: u64) {
    let report = run_seeds(0..seeds, copies, 2, 1);

    assert_eq!(report.failures, []);
    assert!(report.counters.get("old disks") > 0 && report.counters.get("wiped disks") > 0);
    assert_eq!([report.counters.get("calls in doubt"), report.counters.get("fences")], [0, 0]);
}

/// Its last answer is acknowledged while a member is past its share, and nothing more comes to wake that member's stream.
#[test]
fn a_member_is_heard_again_once_its_acknowledged_answers_are_trimmed() {
    let report = run_seeds(23_181..23_182, 1, 1, 1);

    assert_eq!(report.failures, []);
}

#[test]
fn seeds_with_calls_by_name_and_open_results_keep_every_promise() {
    assert_eq!(run_seeds(FIRST_WIDE_SEED..FIRST_WIDE_SEED + 60, 1, 2, 1).failures, []);
}

#[test]
fn seeds_on_several_cores_keep_every_promise() {
    for (copies, seeds) in [(1, 60), (3, 60), (4, 40)] {
        let report = run_seeds(FIRST_SEED_WITH_CORES..FIRST_SEED_WITH_CORES + seeds, copies, 2, 1);

        assert_eq!(report.failures, []);
        assert!(report.counters.get("cranks run ahead") > report.counters.get("cranks") / 4);
        assert!(report.counters.get("stints cut short") > 0);
    }
}

#[test]
fn seeds_whose_cranks_pass_their_rounds_budget_of_bytes_keep_every_promise() {
    let report = run_seeds(FIRST_CRAMPED_SEED..FIRST_CRAMPED_SEED + 64, 1, 2, 1);

    assert_eq!(report.failures, []);
    assert!(report.counters.get("cranks run ahead") > 0);
}

#[test]
fn seeds_whose_clients_calls_are_joined_into_batches_keep_every_promise() {
    for (copies, seeds) in [(1, 40), (3, 10)] {
        let report = run_seeds(FIRST_SEED_WITH_BATCHES..FIRST_SEED_WITH_BATCHES + seeds, copies, 2, 1);

        assert_eq!(report.failures, []);
        assert!(report.counters.get("calls joined into batches") > 50 * seeds);
    }
}

#[test]
fn seeds_in_which_a_clients_call_passes_on_a_refusal_keep_every_promise() {
    for (seed, copies) in [(2_040_000_253, 1), (3_011_000_187, 1), (3_013_001_214, 3)] {
        assert_eq!(run_seeds(seed..seed + 1, copies, 1, 1).failures, []);
    }
}

/// Each has several cores, cold rows and tiny checkpoints, and has been late or shed a call at a quick vat.
#[test]
fn seeds_with_the_slowest_disk_settle_in_time() {
    let seeds = [
        1273,
        1459,
        1657,
        2575,
        5425,
        8413,
        7_200_711,
        9_382_049,
        11_000_491,
        13_637_777,
        31_000_872,
        33_906_195,
        45_525_433,
        64_936_173,
        84_231_189,
        86_472_705,
        97_927_387,
        3_110_006_949,
        4_110_001_673,
    ];
    let run = |(seed, copies): (u64, usize)| {
        let seed = FIRST_SEED_WITH_CORES + seed;
        run_seeds(seed..seed + 1, copies, 1, 1).failures
    };
    let seeds = seeds.map(|seed| (seed, 3)).into_iter().chain([(15_000_763, 4)]);

    assert_eq!(Vec::from_iter(seeds.flat_map(run)), []);
}

#[test]
fn a_seed_in_which_an_import_loses_its_answer_leaves_no_url() {
    assert_eq!(run_seeds(2_700_001_295..2_700_001_296, 1, 1, 1).failures, []);
}

/// The rogue names an earlier incarnation of a member that a single copy has yet to meet, and that copy then restarts.
#[test]
#[should_panic = "was rejected as PeerRestarted"]
fn known_issue_a_forged_reference_puts_a_call_by_name_in_doubt_after_a_restart() {
    assert_eq!(run_seeds(6_100_004_547..6_100_004_548, 1, 1, 1).failures, []);
}

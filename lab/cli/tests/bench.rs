//! Each benchmark at a small size. They check every answer; no figure is judged here.

use std::process::Command;

use serde_json::Value;

/// Runs a benchmark, which must find every answer right and measure each of `keys`.
fn bench(args: &str, keys: &str) -> Value {
    let mut lab = Command::new(env!("CARGO_BIN_EXE_vatkeep-lab"));
    let output = lab.arg("bench").args(args.split_whitespace()).arg("--json").output().unwrap();
    let [stdout, stderr] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(output.status.success(), "{stdout}{stderr}");
    let figures: Value = serde_json::from_str(stdout.lines().last().unwrap()).unwrap();
    for key in keys.split_whitespace() {
        assert!(figures[key].is_number(), "`{key}` was not measured: {figures}");
    }
    figures
}

const BYSTANDERS: &str = "--bystanders 200 --calm-s 0.3";

#[test]
fn each_call_on_a_busy_pair_runs_once_and_gets_its_own_answer() {
    bench("pair --seconds 0.5 --window 64", "calls_per_s");
}

#[test]
fn each_call_in_a_batch_runs_once_and_gets_its_own_answer() {
    let figures = bench("door --seconds 0.5 --window 256", "cpu_us_per_call calls_per_crank");
    assert!(figures["calls_per_crank"].as_f64() > Some(1.0), "{figures}");
}

#[test]
fn each_call_between_typescript_vats_runs_once() {
    bench(
        "typescript --seconds 0.5 --window 64 --backlog 500",
        "calls_per_s fifty_modules_mib deploy_s drain_s",
    );
}

#[test]
fn each_call_on_a_busy_pair_runs_once_with_three_copies() {
    bench("pair --seconds 0.5 --window 64 --copies 3 --rtt-ms 10", "calls_per_s");
}

#[test]
fn every_balance_is_right_after_saturation_and_overload() {
    let args = "settle --accounts 300 --seconds 2 --window 32 --lone 25 --overload-s 0.5 --soak-s 0.5";
    bench(args, "settlements_per_core_s floor_ratio overload_throughput_ratio cranks_per_swap");
}

#[test]
fn no_payment_is_lost_or_disowned_among_clients_that_repeat() {
    let args = "overload --links near --times 3 --windows 300 --connections 300 --saturate-s 0.5 \
        --overload-s 2 --calm-s 1 --accounts 1000";
    bench(args, "goodput_ratio max_rss_mib");
}

#[test]
fn every_balance_is_right_after_swaps_and_payments_beside_upkeep() {
    let sizes = "--accounts 300 --seconds 1 --window 32 --lone 5 --upkeep --keep-s 5";
    bench(&format!("settle {sizes} --overload-s 0"), "settlements_per_s exported_pct pruned_pct");
    let figures = bench(&format!("pay {sizes}"), "payments_per_s payments_per_core_s lone_p50_ms");
    assert!(figures["pruned_pct"].as_f64() > Some(0.0), "{figures}");
}

#[test]
fn every_balance_is_right_after_a_refill_under_load() {
    bench("refill --accounts 3000 --per-s 100 --calm-s 0.3", "mib_per_s p99_ratio");
}

#[test]
fn a_swap_with_hold_objects_stays_at_nine_cranks() {
    let args = "settle --hold-swaps --accounts 300 --seconds 1 --window 32 --lone 5 --overload-s 0";
    assert_eq!(bench(args, "cranks_per_swap")["cranks_per_swap"].as_f64(), Some(9.0));
}

#[test]
fn a_swap_and_its_probe_each_cross_the_proxy_in_five_rounds_and_four_hops() {
    let figures = bench("rounds --copies 3 --rtt-ms 10 --per-s 50 --seconds 0.5", "p99_ratio");
    for key in ["p50_ms", "probe_p50_ms"] {
        assert!(figures[key].as_f64() >= Some(5.0 * 10.0 + 4.0 * 5.0), "{figures}");
    }
}

#[test]
fn every_balance_is_right_after_swaps_by_each_protocol() {
    let args = "protocols --accounts 300 --rounds 1 --lone 10 --per-s 200 --seconds 0.3";
    bench(args, "applied_p99_ms decided_p99_ms");
}

#[test]
fn nothing_that_was_seen_is_erased_by_a_power_loss() {
    let figures = bench("commit --seconds 0.5 --window 64 --lone 25 --power-losses 6", "idle_ratio");
    assert_eq!(figures["early_outputs"], 0);
}

#[test]
fn a_backlog_survives_a_crash_and_drains_through_cuts() {
    let args = format!("backlog --load echo --calls 20000 --cuts 3 --new-per-s 200 {BYSTANDERS}");
    let figures = bench(&args, "max_rss_mib disk_bytes_per_entry restart_s settle_s wire_ratio");
    assert_eq!((figures["entries"].as_u64(), figures["refused"].as_u64()), (Some(20_000), Some(0)));
}

#[test]
fn a_backlog_of_the_shipped_vats_ends_with_every_balance_right() {
    for load in ["refunds --timeout-s 1", "commits", "payments"] {
        let args = format!("backlog --load {load} --calls 4000 --cuts 1 --new-per-s 200 {BYSTANDERS}");
        let figures = bench(&args, "settle_s wire_ratio");
        assert_eq!(figures["calls"].as_u64(), Some(4000 - figures["refused"].as_u64().unwrap()), "{figures}");
        assert_eq!(figures["reserves_answered_s"].is_number(), load == "commits");
    }
}

#[test]
fn full_outboxes_refuse_new_calls_and_lose_none() {
    let args =
        format!("backlog --load echo --calls 30000 --peers 3 --outbox-entries 20000 --cuts 0 {BYSTANDERS}");
    let figures = bench(&args, "settle_s");
    let [entries, refused] = ["entries", "refused"].map(|key| figures[key].as_u64().unwrap());
    assert!(entries <= 20_000 && entries + refused == 30_000, "{figures}");
}

#[test]
fn backlogs_that_converge_on_one_kernel_all_drain() {
    bench(
        &format!("backlog --load echo --calls 20000 --peers 3 --inbound --cuts 0 {BYSTANDERS}"),
        "small_settle_s",
    );
}

#[test]
fn a_hub_reconciles_repairs_restarts_and_sweeps() {
    let args = format!("storm --peers 4 --references 3000 --planted 2 --idle-s 0.1 {BYSTANDERS}");
    bench(&args, "resume_s reconcile_s audit_s repair_s restart_s sweep_s max_rss_mib");
}

#[test]
fn a_hub_is_timed_with_full_and_small_tables_and_collects_a_cycle() {
    let args = "hub --real-members --peers 2 --references 2000 --from 100 --to 115 --step-s 1";
    bench(args, "swaps_per_s p99_ms peak_table_ratio collect_s");
}

#[test]
fn played_members_give_a_hub_the_entries_that_real_ones_do() {
    let args = "hub --peers 2 --references 400 --from 100 --to 100 --step-s 1 --no-ratio --collect-s 0";
    for protocol in ["", "--hold-swaps"] {
        let entries = |members| {
            bench(&format!("{args} {protocol} {members}"), "")["entries_per_swap"].as_f64().unwrap()
        };
        let [real, played] = ["--real-members", ""].map(entries);
        // Real members also trace cycles, and may put two tries in one message.
        assert!((0.8..1.25).contains(&(played / real)), "{played} against {real}");
    }
}

#[test]
fn a_ledger_and_then_an_escrow_get_back_what_they_lost_while_others_settle() {
    bench(
        &format!("recover --settlements 1000 {BYSTANDERS}"),
        "ledger_reopened_s escrow_reopened_s reopened_s",
    );
}

#[test]
fn each_row_of_a_payroll_is_paid_once_though_it_is_sent_twice() {
    bench(&format!("payroll --rows 1500 {BYSTANDERS}"), "rows_per_s bystander_ratio");
}

#[test]
fn each_row_of_a_file_gets_its_account_and_alias() {
    bench("load --rows 2500", "load_s rows_per_s");
}

#[test]
fn each_item_of_a_file_is_paid_once_beside_instant_payments() {
    bench(&format!("file --items 2500 --part-items 1000 {BYSTANDERS}"), "items_per_s");
}

#[test]
fn garbage_cycles_go_and_live_ones_stay() {
    bench("cycles --cycles 1000 --live 5", "collect_s collect_released_s");
}

#[test]
fn callers_who_give_up_their_places_are_each_paid_once() {
    let args = "waiters --callers 1000 --places 100 --seconds 0.2 --calm-s 0.2 --bystanders 100";
    bench(args, "answered_s bystander_ratio");
    bench(&format!("{args} --eager"), "repeats_per_s");
}

#[test]
fn dropped_references_are_collected_and_held_ones_stay_good() {
    bench("drops --seconds 1 --per-s 5000 --held 1000", "drops_per_s");
}

#[test]
fn long_cranks_give_right_answers_from_another_thread() {
    bench("hog --seconds 1 --table-mib 2 --bystanders 200 --calm-s 1", "bystander_ratio cranks_run_aside");
}

#[test]
fn every_feature_gives_right_answers_at_each_size() {
    bench("features --shrink 200", "objects_growth timers_growth legs_growth http_calls_growth");
}

#[test]
fn every_balance_is_right_on_an_aged_store_through_a_backup_a_pruning_and_an_expiry() {
    let args = "aged --settlements 4000 --accounts 300 --seconds 1 --per-s 200";
    bench(args, "aged_throughput_ratio written_bytes_per_swap longest_gap_ms blocking_reads");
}

#[test]
fn an_escrow_that_is_restored_from_its_archive_has_every_settlement() {
    let args = "archive --settlements 2000 --accounts 300 --seconds 0.5 --per-s 200 --rounds 1";
    bench(args, "worst_lag_s archive_cpu_share restore_archive_mb_per_s restore_file_mb_per_s");
}

#[test]
fn each_call_of_a_killed_leaders_peers_runs_once() {
    bench("peers --peers 6 --strikes 1 --copies 4", "killed_max_ms");
}

#[test]
fn every_kind_of_failed_leader_is_replaced_and_every_balance_is_right() {
    let args =
        "failover --rate 1000 --strikes 1 --kinds killed,power-lost,paused,deaf --calm-s 1 --apart-s 0.3";
    assert_eq!(bench(args, "killed_max_ms silent_max_ms needless_elections")["strikes_without_failover"], 0);
}

#[test]
fn every_change_of_membership_reaches_every_kernel_and_fails_no_payment() {
    bench(&format!("members --kernels 12 --escrows 1 --ledgers 2 {BYSTANDERS}"), "spread_s");
}

#[test]
fn ids_are_claimed_once_and_forgotten_by_ranges() {
    bench("claims --entries 20000 --accounts 5000", "random_claim_cpu_us dated_removal_cpu_us credit_cpu_us");
}

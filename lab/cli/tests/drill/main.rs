//! Small drills on real processes. They judge invariants only: limits on time belong to the full workloads.

mod by_name;
mod doctored;
mod machines;

use std::{
    fs,
    os::unix::fs::PermissionsExt,
    path::Path,
    process::{Command, Output},
    sync::{
        Mutex,
        atomic::{AtomicUsize, Ordering},
    },
};

use serde_json::Value;
use tempfile::TempDir;
use vatkeep_drill::history::{self, Event};

const EVERY_OPERATION: &str = "swap = 20, open_promise = 5, multi_party = 10, pipelined = 10, long_hold = 5, \
                               refund = 5, throw = 5, churn = 10, handoff = 10, notice = 20";

/// Four kernels and three seconds of every operation. `top` adds top-level fields, and `rest` adds tables.
fn workload(top: &str, rest: &str) -> String {
    format!(
        r#"name = "small"
        kernels = 4
        programs_per_kernel = 4
        accounts_per_ledger = 10
        opening_balance = 1000000
        {top}
        time = {{ setup_s = 60, load_s = 3, drain_s = 40, audit_s = 30 }}
        groups = {{ all = [0, 3] }}
        link = [{{ a = "all", b = "all", standing_refs = 100, rtt_ms = 1, jitter_ms = 1 }}]
        client = {{ retry_after_ms = 300, max_retries = 2, duplicate_pct = 10, old_status_per_s = 50 }}

        [[stream]]
        name = "mixed"
        origin = "all"
        targets = "all"
        rate = [[0, 200], [3, 200]]
        mix = {{ {EVERY_OPERATION} }}
        legs = [2, 3]
        depth = [1, 3]
        churn_refs = [2, 6]
        hold_s = [0.1, 0.5]
        deadline_s = 30
        {rest}"#
    )
}

fn fault(at_s: f64, kind: &str, target: usize, rest: &str) -> String {
    format!(
        "\n[[fault]]\nat_s = {at_s}\nkind = \"{kind}\"\ntarget = [{target}]\n{}\n",
        rest.replace(", ", "\n")
    )
}

fn lab() -> Command {
    Command::new(env!("CARGO_BIN_EXE_vatkeep-lab"))
}

fn report(output: &Output) -> Value {
    let stdout = String::from_utf8_lossy(&output.stdout);
    let report: Value = serde_json::from_str(stdout.lines().last().unwrap_or_default())
        .unwrap_or_else(|_| panic!("no report:\n{stdout}{}", String::from_utf8_lossy(&output.stderr)));
    assert_eq!(output.status.success(), report["pass"] == true);
    report
}

fn assert_sound(report: &Value) {
    assert_eq!(report["violations"], Value::Array(Vec::new()), "{report:#}");
    assert!(report["operations"].as_u64() > Some(300));
}

/// Drills take turns, so that two cores are enough. A large machine has a second lane.
static LANES: [Mutex<()>; 2] = [const { Mutex::new(()) }; 2];
static TURN: &Mutex<()> = &LANES[0];

fn any_lane() -> &'static Mutex<()> {
    static NEXT: AtomicUsize = AtomicUsize::new(1);
    let is_large = std::thread::available_parallelism().unwrap().get() >= 32;
    if is_large { &LANES[NEXT.fetch_add(1, Ordering::Relaxed) % LANES.len()] } else { TURN }
}

fn drill_in(dir: &Path, workload: &str) -> Value {
    drill_with(dir, workload, &[])
}

fn drill_with(dir: &Path, workload: &str, options: &[&str]) -> Value {
    let _turn = any_lane().lock().unwrap_or_else(|failed| failed.into_inner());
    let file = dir.join("workload.toml");
    fs::write(&file, workload).unwrap();
    report(&lab().arg("drill").arg(file).arg("--json").arg("--keep").arg(dir).args(options).output().unwrap())
}

fn sound_drill(workload: &str) -> Value {
    let dir = TempDir::new().unwrap();
    let report = drill_in(dir.path(), workload);
    assert_sound(&report);
    assert_eq!(self::report(&lab().args(["check", "--json"]).arg(dir.path()).output().unwrap()), report);
    report
}

#[test]
fn crashes_pauses_cuts_and_bad_disks_break_no_invariant() {
    let faults = [
        fault(0.0, "slow_disk", 1, "sync_ms = 10, for_s = 2"),
        fault(0.3, "crash", 0, "for_s = 0.3"),
        fault(0.5, "cut", 1, "peers = [2], for_s = 1"),
        fault(1.0, "power_loss", 1, "for_s = 0.2"),
        fault(1.2, "pause", 2, "for_s = 0.5"),
        fault(1.5, "one_way_cut", 3, "for_s = 0.5"),
        fault(2.0, "flap", 0, "down_ms = 50, up_ms = 100, for_s = 0.8"),
        fault(2.0, "full_disk", 2, "for_s = 0.8"),
        "[[event]]\nkind = \"drop_standing\"\nat_s = 1\ntarget = \"all\"\nshare_pct = 50".into(),
    ];
    let report = sound_drill(&workload("", &faults.concat()));
    assert!(
        report["restart_s"].is_f64() && report["failed_writes"].is_u64() && report["touched_p99_ms"].is_f64()
    );
}

#[test]
fn half_failures_of_distant_sites_break_no_invariant_and_a_stream_is_held_to_its_own_limit() {
    let rest = [
        "pass = { max_wait_s = 0.01 }".into(),
        fault(0.2, "packet_loss", 0, "site = 0, loss_pct = 5, for_s = 3"),
        fault(0.4, "client_cut", 1, "for_s = 3"),
        fault(0.6, "cut", 2, "peers = [0,1,3], for_s = 3"),
        fault(1.0, "power_loss", 3, "site = 1, for_s = 1"),
    ];
    let report = sound_drill(&workload("copies = 3\nsites = { rtt_ms = [10, 30, 30] }", &rest.concat()));
    assert!(report["touched_p50_ms"].as_f64() > Some(30.0));
    assert!(report["missed_limits"].to_string().contains("max_wait_s of mixed"));
}

#[test]
fn swaps_with_hold_objects_and_receipts_outlast_a_crash_and_a_cut() {
    let (dir, faults) =
        (TempDir::new().unwrap(), fault(0.5, "crash", 0, "for_s = 0.3") + &fault(1.5, "cut", 1, "for_s = 1"));
    let (file, mix) = (dir.path().join("holds.toml"), "swap = 80, multi_party = 10, refund = 10");
    fs::write(&file, workload("", &faults).replace(EVERY_OPERATION, mix)).unwrap();
    let _turn = TURN.lock();
    assert_sound(&report(&lab().arg("drill").arg(file).args(["--hold-swaps", "--json"]).output().unwrap()));
}

#[test]
fn full_outboxes_refuse_new_work_and_lose_nothing() {
    let report = sound_drill(&workload("outbox_limit = 10", &fault(0.2, "cut", 0, "for_s = 2.5")));
    assert!(report["refused_pct"].as_f64() > Some(0.0));
}

#[test]
fn wiped_and_restored_disks_are_recovered_with_exact_books() {
    let faults = [
        fault(0.7, "wipe_disk", 0, "for_s = 0.2"),
        fault(1.5, "backup", 1, ""),
        fault(2.3, "restore_old_disk", 1, "for_s = 0.2"),
    ];
    sound_drill(&workload("pass = { state_loss = true }", &faults.concat()));
}

#[test]
fn a_disk_is_put_back_only_once_its_backup_is_whole() {
    let faults = [fault(1.5, "restore_old_disk", 1, "for_s = 0.2"), fault(1.5, "backup", 1, "")];
    sound_drill(&workload("pass = { state_loss = true }", &faults.concat()));
}

#[test]
fn a_wiped_disk_breaks_invariants_unless_the_workload_allows_for_it() {
    let report =
        drill_in(TempDir::new().unwrap().path(), &workload("", &fault(2.0, "wipe_disk", 0, "for_s = 0.2")));
    assert!(report["violations"].to_string().contains("with no disk lost"), "{report:#}");
}

#[test]
fn three_disks_that_suddenly_stall_cause_no_election() {
    // Its kernels inherit this. A leader that other tests keep from a core is rightly replaced.
    vatkeep_rig::run_ahead();
    let (dir, stall) = (TempDir::new().unwrap(), "copy = \"all\", sync_ms = 2000, for_s = 0.5");
    assert_sound(&drill_in(dir.path(), &workload("copies = 3", &fault(1.0, "slow_disk", 0, stall))));
    for copy in 1..=3 {
        let log = fs::read_to_string(dir.path().join(format!("kernels/k0-{copy}/kernel.log"))).unwrap();
        assert_eq!(log.matches("leading in term").count(), usize::from(copy == 1), "{log}");
    }
}

#[test]
fn three_copies_lose_nothing_with_a_disk_or_a_leader() {
    let faults = [
        fault(0.2, "backup", 1, "copy = \"all\""),
        fault(0.5, "wipe_disk", 0, "for_s = 0.5"),
        fault(1.0, "restore_old_disk", 1, "for_s = 0.2"),
        fault(1.0, "cut", 2, "for_s = 1.5"),
        fault(1.5, "power_loss", 3, "copy = \"all\", for_s = 0.2"),
    ];
    assert_eq!(sound_drill(&workload("copies = 3", &faults.concat()))["in_doubt"], 0);
}

#[test]
fn the_restart_of_one_copy_is_timed() {
    let crash = fault(1.0, "crash", 0, "for_s = 0.2");
    let report = sound_drill(&workload("copies = 3\npass = { restart_s = 0.000001 }", &crash));
    assert!(report["restart_s"].is_f64() && report["missed_limits"].to_string().contains("restart_s"));
}

#[test]
fn changes_of_members_and_keys_break_no_invariant() {
    let faults = [fault(0.5, "leave", 1, "for_s = 2.5"), fault(0.5, "new_key", 2, "for_s = 0.5")];
    let report = sound_drill(&workload("", &faults.concat()));
    assert_eq!(report["faults"].as_array().unwrap().len(), 2);
}

#[test]
fn look_ups_keep_a_rate_above_one_a_millisecond() {
    let often = workload("", "").replace("old_status_per_s = 50", "old_status_per_s = 2500");
    let (dir, mut events) = (TempDir::new().unwrap(), Vec::new());
    assert_sound(&drill_in(dir.path(), &often));
    history::read(&history::files_in(dir.path()).unwrap()[0], &mut events).unwrap();
    let times = events.iter().filter_map(|event| match event {
        Event::Ask { t, due: Some(_), .. } => Some(*t),
        _ => None,
    });
    // Timers that count milliseconds could send 4,000 at most by a second after the load.
    assert!(times.filter(|t| *t < 4_000_000).count() > 5000);
}

#[test]
fn chosen_kernels_run_another_program_until_they_are_upgraded() {
    let dir = TempDir::new().unwrap();
    let other = dir.path().join("other");
    let script =
        format!("#!/bin/sh\necho the other program\nexec '{}' \"$@\"\n", env!("CARGO_BIN_EXE_vatkeep-lab"));
    fs::write(&other, script).unwrap();
    fs::set_permissions(&other, fs::Permissions::from_mode(0o700)).unwrap();
    // A hub that restarts while its peers reconnect.
    let faults = [fault(0.5, "cut", 1, "for_s = 1"), fault(1.52, "crash", 1, "for_s = 0.1")].concat();
    let options = ["--program", other.to_str().unwrap(), "--only", "1-2", "--upgrade"];
    let report = drill_with(dir.path(), &workload("", &faults), &options);
    assert_sound(&report);
    assert!(report["restart_s"].is_f64() && report["faults"][1]["commits_after_s"].is_f64());
    let log = |kernel| fs::read_to_string(dir.path().join(format!("kernels/k{kernel}/kernel.log"))).unwrap();
    assert_eq!([0, 1, 2, 3].map(|kernel| log(kernel).matches("the other program").count()), [0, 1, 1, 0]);
}

#[test]
fn a_mistake_in_the_file_is_named_and_starts_nothing() {
    let dir = TempDir::new().unwrap();
    let file = dir.path().join("workload.toml");
    fs::write(&file, workload("kernals = 5", "")).unwrap();
    let output = lab().arg("drill").arg(file).arg("--keep").arg(dir.path().join("kept")).output().unwrap();
    let error = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && error.contains("line 6") && error.contains("kernals"), "{error}");
    assert!(!dir.path().join("kept").exists());
}

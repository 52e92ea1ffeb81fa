//! `demo`, `up` and `run`.

use std::path::Path;
use std::process::Command;

use serde_json::Value;
use vatkeep_local::{Process, Signal};

use crate::harness::{At, VATKEEP, Workshop, World, eventually};

#[tokio::test]
async fn the_demo_passes_its_three_checks_and_cleans_up() {
    let scratch = tempfile::tempdir().unwrap();
    let output = Command::new(VATKEEP).arg("demo").env("TMPDIR", scratch.path()).output().unwrap();
    let text = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success(), "{text}{}", String::from_utf8_lossy(&output.stderr));
    assert_eq!(text.lines().filter(|line| line.starts_with("ok ")).count(), 3, "{text}");
    assert_eq!(scratch.path().read_dir().unwrap().count(), 0);
}

/// Starts `up`, and returns it with its kernels' process IDs.
async fn up(shop: &Workshop, run: &str) -> (Process, Vec<u64>) {
    let log = shop.dir.path().join(run);
    let mut command = Command::new(VATKEEP);
    let process = shop.spawn(command.args(["up", "--example", "--json"]).current_dir(shop.dir.path()), &log);
    let listing = || {
        let text = std::fs::read_to_string(&log).unwrap();
        assert!(!text.contains("error"), "{text}");
        text.lines().find_map(|line| serde_json::from_str::<Value>(line).ok())
    };
    eventually("the network was up", async || listing().is_some()).await;
    (
        process,
        listing().unwrap()["kernels"]
            .as_array()
            .unwrap()
            .iter()
            .map(|it| it["pid"].as_u64().unwrap())
            .collect(),
    )
}

fn is_alive(pid: &u64) -> bool {
    std::fs::read_link(Path::new("/proc").join(pid.to_string()).join("exe")).is_ok()
}

#[tokio::test]
async fn ctrl_c_stops_the_whole_network_and_the_next_up_has_its_state() {
    let shop = Workshop::new();
    let bank = At(shop.dir.path().join("net/k1"));
    let (mut first, pids) = up(&shop, "first").await;
    assert_eq!(pids.iter().filter(|pid| is_alive(pid)).count(), 4);
    bank.ok("call ledger open_accounts 77 1 123").await;

    first.signal(Signal::SIGINT);
    eventually("`up` ended", async || !is_alive(&first.id().into())).await;
    assert!(!pids.iter().any(is_alive));

    let _second = up(&shop, "second").await;
    assert_eq!(bank.call("ledger balance 77").await["balance"], 123);
}

#[tokio::test]
async fn up_starts_an_example_whose_vats_have_other_code() {
    let shop = Workshop::new();
    let bank = At(shop.dir.path().join("net/k1"));
    let (mut first, _) = up(&shop, "first").await;
    // An empty custom section makes it another module.
    bank.put("other.wasm", [vatkeep_vats::LEDGER, b"\0\x02\x01x"].concat());
    bank.ok("vat upgrade ledger other.wasm").await;
    first.signal(Signal::SIGINT);
    eventually("`up` ended", async || !is_alive(&first.id().into())).await;

    // The next start may get the same ports, so the addresses on file are spoilt in another way.
    let env = shop.dir.path().join("net/example.env");
    let read = || std::fs::read_to_string(&env).unwrap();
    std::fs::write(&env, read().replace("http://", "https://")).unwrap();

    let _second = up(&shop, "second").await;
    let variables = read();
    let ledger = variables.lines().find_map(|line| line.strip_prefix("export LEDGER_A=")).unwrap();
    assert_eq!(bank.call(format!("{ledger} balance 1")).await["balance"], 1_000_000);
}

#[tokio::test]
async fn killing_up_leaves_no_kernel_behind() {
    let shop = Workshop::new();
    let (mut process, pids) = up(&shop, "log").await;
    process.signal(Signal::SIGKILL);
    eventually("every kernel ended", async || !pids.iter().any(is_alive)).await;
}

#[tokio::test]
async fn sigterm_under_load_is_a_clean_exit_that_fails_no_settlement() {
    let world = World::new().await;
    let load = world.load(world.network.client(0));
    for kernel in 0..3 {
        load.flows().await;
        assert!(world.network.stop(kernel).await.unwrap().success());
        world.restart(kernel).await;
    }
    load.finish(&world).await;
}

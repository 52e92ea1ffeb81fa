//! An idle hub's CPU with 300 connected peers, under the default heartbeats and under a steady ping.
//! Copy it to `crates/cli/tests/`, and run `cargo test --release --test idle_hub -- --nocapture`.

use std::time::Duration;

use vatkeep_local::{Network, Options, Program};

async fn measure(table_ping_ms: u64, seconds: u64) {
    let program = Program::new(env!("CARGO_BIN_EXE_vatkeep"), &["run"]);
    let network = Network::create(Options::new(program, 301)).unwrap();
    for slot in network.slots() {
        network.configure(slot, |config| config.links.table_ping_ms = table_ping_ms).unwrap();
    }
    network.start_all().await.unwrap();
    network.deploy(1, "compiles", vatkeep_vats::LEDGER, serde_json::json!([])).await.unwrap();
    let ledger = network.deploy(0, "ledger", vatkeep_vats::LEDGER, serde_json::json!([])).await.unwrap();
    for peer in 1..=300 {
        network.introduce(0, ledger, peer).await.unwrap();
    }
    tokio::time::sleep(Duration::from_secs(8)).await;
    let cpu_ns = |kernel: usize| -> u64 {
        let tasks = std::fs::read_dir(format!("/proc/{}/task", network.pid(kernel).unwrap())).unwrap();
        let stats = tasks.map(|task| std::fs::read_to_string(task.unwrap().path().join("schedstat")).unwrap());
        stats.map(|stat| stat.split(' ').next().unwrap().parse::<u64>().unwrap()).sum()
    };
    let before = [0, 2].map(cpu_ns);
    tokio::time::sleep(Duration::from_secs(seconds)).await;
    let percent = |index: usize| (cpu_ns(2 * index) - before[index]) as f64 / seconds as f64 / 1e7;
    let (hub, leaf) = (percent(0), percent(1));
    let links = network.admin(0).links().await.unwrap().iter().filter(|link| link.connected).count();
    let mib = [0, 1, 2].map(|kernel: usize| network.usage(kernel).rss_bytes >> 20);
    println!("ping {table_ping_ms} ms, {links} links: hub {hub:.4}%, leaf {leaf:.4}%; MiB of hub, compiler, leaf {mib:?}");
}

#[tokio::test]
async fn idle_hub() {
    measure(60_000, 70).await;
    measure(250, 10).await;
}

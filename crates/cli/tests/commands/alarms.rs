//! What a vat reports, and what a machine that cannot run one does.

use std::time::{Duration, Instant};

use rustix::process::{Pid, Resource, Rlimit, prlimit};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use vatkeep_client::Ref;
use vatkeep_local::{Network, Options, Program, Slot};

use crate::harness::{At, VATKEEP, World, committed, eventually};

pub async fn metrics(network: &Network, slot: impl Into<Slot>) -> String {
    let mut stream = tokio::net::TcpStream::connect(network.addresses(slot).client).await.unwrap();
    stream.write_all(b"GET /metrics HTTP/1.1\r\nhost: kernel\r\nconnection: close\r\n\r\n").await.unwrap();
    let mut text = String::new();
    stream.read_to_string(&mut text).await.unwrap();
    text
}

fn limit(network: &Network, slot: impl Into<Slot>, resource: Resource, bytes: Option<u64>) {
    let pid = Pid::from_raw(network.pid(slot).unwrap() as i32);
    prlimit(pid, resource, Rlimit { current: bytes, maximum: None }).unwrap();
}

pub async fn probe_on(copies: usize) -> (Network, Ref) {
    let network = Network::launch(Options { kernels: 1, copies, ..World::options() }).await.unwrap();
    let probe = Ref(network.deploy(0, "probe", vatkeep_vats::PROBE, json!([])).await.unwrap());
    (network, probe)
}

pub async fn sound_leader(network: &Network) -> Slot {
    let leader = network.ready(0).await.unwrap();
    let at = At(network.dir(leader));
    eventually("all were sound", async || at.run("copies status").await.err.contains("3 of 3 are sound"))
        .await;
    leader
}

#[tokio::test]
async fn a_vats_alarm_outlasts_a_failover_and_shows_everywhere_until_it_is_cleared() {
    let (network, probe) = probe_on(3).await;
    let (client, first) = (network.client(0), sound_leader(&network).await);
    client.call::<()>(probe, "raise", &("now", 0)).await.unwrap();
    client.call::<()>(probe, "raise", &("later", 1000)).await.unwrap();
    network.kill(first);

    let leader = network.ready(0).await.unwrap();
    let at = At(network.dir(leader));
    let text = "CRITICAL: vat probe has raised trouble for later, now: The probe was asked to raise this.";
    assert_eq!(at.until("check", text).await.code, Some(2));
    assert!(at.ok("status").await.starts_with(text));
    assert!(metrics(&network, leader).await.contains("vatkeep_vat_alarms{vat=\"probe\"} 2\n"));

    for subject in ["now", "later"] {
        client.call::<()>(probe, "clear", &(subject,)).await.unwrap();
    }
    assert!(!at.run("check").await.out.contains("probe"));
    assert!(!metrics(&network, leader).await.contains("vatkeep_vat_alarms{"));
}

#[tokio::test]
async fn a_commit_waits_for_a_ledger_that_has_too_few_addresses_to_load_its_module() {
    let world = World::new().await;
    world.quiet().await;
    world.network.kill(1);
    let settlement = world.submit("waiting", 5);
    let has_hold = async || {
        let holds = world.banks[1].call::<Value>(world.example.ledgers[1], "holds", &(Value::Null, 10)).await;
        holds.unwrap()["rows"][0].is_object() && world.network.status(2).await.unwrap().outbox_entries == 0
    };
    eventually("the escrow had the payee's hold", has_hold).await;
    world.network.kill(2);
    world.restart(1).await;
    eventually("the payer was debited", async || world.account(0).await == (-5, 0)).await;

    let limited = ["-c", "ulimit -S -v 6291456 && exec \"$0\" run \"$1\"", VATKEEP];
    world.network.set_program(2, Program::new("sh", &limited));
    world.restart(2).await;
    let check = world.at(2).until("check", "CRITICAL").await;
    assert!(check.out.contains("this machine cannot run vat ledger, and"), "{check:?}");
    assert!(metrics(&world.network, 2).await.contains("vatkeep_ready 0\n"));
    assert!(!settlement.is_finished());

    limit(&world.network, 2, Resource::As, None);
    assert_eq!(settlement.await.unwrap(), committed("waiting"));
    assert_eq!(world.account(1).await, (5, 0));
    assert_eq!(world.at(2).ok("check").await, "OK");
}

#[tokio::test]
async fn a_crank_that_the_machine_has_no_memory_for_runs_once_it_has() {
    let (network, probe) = probe_on(1).await;
    let status = std::fs::read_to_string(format!("/proc/{}/status", network.pid(0).unwrap())).unwrap();
    let data_kib = status.lines().find_map(|line| line.strip_prefix("VmData:")?.strip_suffix("kB"));
    let data_bytes = data_kib.unwrap().trim().parse::<u64>().unwrap() << 10;
    limit(&network, 0, Resource::Data, Some(data_bytes + (40 << 20)));
    let client = network.client(0);
    let call =
        tokio::spawn(async move { client.call::<Value>(probe, "add_with_memory", &(60 << 20,)).await });
    At(network.dir(0)).until("check", "cannot grow its memory").await;

    limit(&network, 0, Resource::Data, None);
    assert_eq!(call.await.unwrap().unwrap(), 1);
}

#[tokio::test]
async fn a_leader_that_cannot_run_a_vat_hands_over() {
    let (network, probe) = probe_on(3).await;
    let (client, first) = (network.client(0), sound_leader(&network).await);
    // An instance that has grown is not used again.
    assert_eq!(client.call::<u64>(probe, "add_with_memory", &(60 << 20,)).await.unwrap(), 1);
    limit(&network, first, Resource::As, Some(6 << 30));

    assert_eq!(client.call::<u64>(probe, "add", &(1,)).await.unwrap(), 2);
    assert_ne!(network.ready(0).await.unwrap(), first);
}

#[tokio::test]
async fn a_method_that_has_been_long_runs_aside_until_it_has_been_short_for_a_while() {
    let (network, probe) = probe_on(1).await;
    let client = network.client(0);
    let run_aside = async || network.status(0).await.unwrap().counters.cranks_run_aside;
    for count in 1..=3 {
        assert_eq!(client.call::<u64>(probe, "add_with_memory", &(10 << 20,)).await.unwrap(), count);
    }
    assert_eq!(run_aside().await, 2);

    // Sixteen short cranks follow them aside, but one that is held up there for 20 ms is the last.
    let mut least = 16;
    for short in 1..=100 {
        let began = Instant::now();
        assert_eq!(client.call::<u64>(probe, "add_with_memory", &(1,)).await.unwrap(), 3 + short);
        if began.elapsed() >= Duration::from_millis(20) {
            least = least.min(short);
        }
    }
    let followed = run_aside().await - 2;
    assert!((least..=16).contains(&followed), "{followed} followed, and at least {least} should have");
}

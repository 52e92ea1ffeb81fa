//! "What is stuck, and on whom?"

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use serde_json::Value;
use vatkeep_client::{Code, Effect, Json, Request};
use vatkeep_local::Network;

use crate::harness::{World, committed, eventually};

/// Settlements that come further apart than this never share a message.
const APART: Duration = Duration::from_millis(65);

async fn vat(at: &crate::harness::At, name: &str) -> Value {
    at.rows("vat list").await.into_iter().find(|vat| vat["name"] == name).unwrap()
}

#[tokio::test]
async fn every_command_points_at_the_peer_that_is_down_and_is_content_once_it_is_back() {
    let world = World::new().await;
    let escrow = world.at(0);
    world.settle("first", 1).await;
    world.quiet().await;
    assert_eq!(escrow.ok("check").await, "OK");

    world.network.kill(2);
    let ids: Vec<_> = (0..120).map(|n| format!("stuck-{n}")).collect();
    let mut stuck = Vec::new();
    for (held, id) in (1..).zip(&ids) {
        tokio::time::sleep(APART).await;
        stuck.push(world.submit(id, 1));
        eventually("it was on hold", async || world.account(0).await.1 == held).await;
    }

    assert_eq!(escrow.until("check", "peer k2 is away").await.code, Some(1));
    assert_eq!(world.at(2).run("check").await.code, Some(2));
    assert!(escrow.ok("status").await.lines().next().unwrap().contains("k2"));
    let peers = escrow.rows("peer list").await;
    assert_eq!(peers[0]["name"], "k2");
    assert!(peers[0]["streams"]["oldest_entry_ms"].as_u64() > Some(0) && peers[0]["round_trip_us"].is_null());
    assert!(peers[1]["round_trip_us"].as_u64() > Some(0) && peers[1]["protocol"] == 3, "{peers:?}");

    let (all, first) = (escrow.rows("outbox show k2 --all").await, escrow.json("outbox show k2").await);
    assert_eq!(all.iter().filter(|entry| entry["method"] == "exchange").count(), 120);
    let rest = escrow.rows(format_args!("outbox show k2 --all --from {}", first["next"])).await;
    assert_eq!([first["rows"].as_array().unwrap().clone(), rest].concat(), all);

    let oldest = escrow.rows("promise list --oldest").await;
    assert_eq!(oldest.len(), 10);
    assert!(escrow.ok(format_args!("promise show {}", oldest[0]["id"])).await.contains("k2"));
    assert_eq!(escrow.rows("vat calls escrow --all").await.len(), 120);
    let why = escrow.ok("why stuck-1").await;
    assert!(why.matches("has been open").count() == 1 && why.contains("on peer k2 for"), "{why}");
    let why = escrow.ok("why first").await;
    assert!(why.starts_with("first was committed") && !why.contains("has been open"), "{why}");
    assert_eq!(escrow.run("why unknown").await.code, Some(1));

    world.restart(2).await;
    for (id, settlement) in ids.iter().zip(stuck) {
        assert_eq!(settlement.await.unwrap(), committed(id));
    }
    world.quiet().await;
    assert_eq!(escrow.ok("check").await, "OK");
    assert_eq!(escrow.rows("promise list").await, [] as [Value; 0]);
    assert_eq!(escrow.json("audit").await["difference_count"], 0);
}

#[tokio::test]
async fn a_full_outbox_is_critical_refuses_new_work_and_drains_whole() {
    let mut options = World::options();
    options.limits.peer_outbox_entries = 20;
    let world = World::on(Network::create(options).unwrap()).await;
    world.quiet().await;
    world.network.kill(2);
    let mut accepted = Vec::new();
    for n in 1..=20 {
        tokio::time::sleep(APART).await;
        accepted.push(world.submit(&format!("accepted-{n}"), 1));
        eventually("it was on hold", async || world.account(0).await.1 == n).await;
    }

    assert_eq!(world.at(0).until("check", "the outbox to k2 is full").await.code, Some(2));
    tokio::time::sleep(APART).await;
    let client = world.network.client(0);
    let try_once = async |id: String| {
        let args = Json::of(&(world.terms(&id, 1),)).unwrap();
        let request = Request::call(world.example.escrow, "settle", args, Some(id));
        let reply = tokio::time::timeout(Duration::from_secs(60), client.attempt(&request)).await;
        reply.expect("it was taken").and_then(|reply| reply.decode::<Value>()).unwrap_err()
    };
    for refused in futures::future::join_all((0..30).map(|n| try_once(format!("refused-{n}")))).await {
        assert_eq!(
            (refused.code, refused.effect, refused.retry),
            (Code::OutboxFull, Effect::DidNotRun, true)
        );
    }
    assert_eq!(world.account(0).await, (0, 20));

    world.restart(2).await;
    futures::future::try_join_all(accepted).await.unwrap();
    assert_eq!((world.account(0).await, world.account(1).await), ((-20, 0), (20, 0)));
}

#[tokio::test]
async fn an_outcome_is_found_by_its_key_after_the_caller_gave_up() {
    let world = World::new().await;
    let escrow = world.at(0);
    world.network.kill(2);
    let call = format!("call escrow settle '{}' --key late", world.terms("late", 3));
    assert_eq!(escrow.run(format_args!("{call} --timeout 1")).await.code, Some(3));
    assert_eq!(escrow.until("outcome escrow late", "pending").await.code, Some(3));
    assert!(escrow.ok("why late").await.contains("on peer k2"));

    world.restart(2).await;
    assert_eq!(escrow.json("outcome escrow late --wait").await["result"], committed("late"));
    assert_eq!(escrow.json(call).await["result"], committed("late"));
    assert_eq!(world.account(1).await, (3, 0));
}

#[tokio::test]
async fn a_repeat_by_a_vats_name_does_not_run_again_once_its_url_is_revoked() {
    let world = World::new().await;
    let bank = world.at(1);
    let call = "call ledger reader --key once";
    bank.ok(call).await;
    bank.ok(format_args!("url revoke {} --yes", bank.ok("vat url ledger").await)).await;

    for _ in 0..2 {
        let ran = bank.run(call).await;
        assert!(
            ran.code == Some(3) && ran.err.contains("UrlRevoked") && ran.err.contains("vat url"),
            "{ran:?}"
        );
        assert!(bank.run("outcome ledger once").await.err.contains("UrlRevoked"));
        bank.ok("call ledger summary").await;
    }
    bank.ok(format_args!("call {} summary --key new", bank.ok("vat url ledger").await)).await;
    bank.ok("call ledger summary --key new").await;
    bank.ok("outcome ledger new").await;
}

#[tokio::test]
async fn a_repeat_by_a_vats_name_does_not_run_again_while_it_is_open_at_any_earlier_url() {
    let world = World::new().await;
    let escrow = world.at(0);
    world.quiet().await;
    world.network.kill(2);
    world.network.kill(0);
    let shorten = |config: &mut vatkeep_node::Config| {
        (config.limits.lease_ms, config.limits.outcome_retention_ms) = (500, 500);
    };
    world.network.configure(0, shorten).unwrap();
    world.restart(0).await;
    let call = format!("call escrow settle '{}' --key once --timeout 1", world.terms("late", 3));
    let is_open = async || {
        escrow.run(&call).await;
        escrow.run("outcome escrow once").await.out == "pending"
    };
    eventually("the call was open", is_open).await;
    escrow.ok("url revoke escrow --yes").await;
    let second = escrow.ok("vat url escrow").await;
    escrow.ok(format_args!("url revoke {second} --yes")).await;
    let is_forgotten = async || escrow.run(format_args!("url pin {second}")).await.err.contains("UnknownUrl");
    eventually("the second URL was forgotten", is_forgotten).await;

    let ran = escrow.run(call).await;
    assert!(ran.err.contains("UrlRevoked"), "{ran:?}");
}

#[tokio::test]
async fn revoking_a_url_and_terminating_a_vat_give_holders_distinct_errors() {
    let world = World::new().await;
    let bank = world.at(1);
    let [kept, revoked] = [bank.call("ledger reader").await, bank.call("ledger reader").await];
    let summary = |url: &Value| format!("call {} summary", url["$ref"]);
    bank.ok(format_args!("url pin {}", kept["$ref"])).await;
    bank.ok(format_args!("url revoke {} --yes", revoked["$ref"])).await;
    bank.refuses(summary(&revoked), "UrlRevoked").await;

    let root = bank.rows("vat list").await[0]["root"].clone();
    assert!(!bank.json(format_args!("object why {root}")).await["path"].as_array().unwrap().is_empty());
    bank.refuses("vat terminate ledger", "deletes all the state").await;
    bank.ok("vat terminate ledger --yes").await;
    bank.refuses(summary(&kept), "VatTerminated").await;
}

#[tokio::test]
async fn no_listing_log_or_open_file_holds_a_secret() {
    let world = World::new().await;
    let bank = world.at(1);
    world.settle("first", 1).await;
    let reference = bank.ok("ref share ledger").await;
    bank.ok("backup saved").await;
    let key = fs::read_to_string(bank.0.join("key.pem")).unwrap();
    let token = world.example.ledgers[0].0.to_string();
    let secrets = [reference.rsplit(':').next().unwrap(), key.lines().nth(1).unwrap(), &token];

    let mut shown = fs::read_to_string(world.network.log(1)).unwrap();
    for line in
        ["status", "check", "peer list", "vat list", "vat logs", "action export", "member list", "key show"]
    {
        shown += &bank.ok(format_args!("--json {line}")).await;
    }
    assert!(secrets.iter().all(|secret| !shown.contains(secret)), "{shown}");
    for path in
        [bank.0.clone(), bank.0.join("key.pem"), bank.0.join("admin.sock"), bank.0.with_file_name("saved")]
    {
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o077, 0, "{}", path.display());
    }
}

#[tokio::test]
async fn a_call_suspended_across_an_upgrade_and_a_crash_is_taken_over_or_listed_with_its_old_code() {
    let world = World::new().await;
    let escrow = world.at(0);
    world.network.kill(2);
    let suspended = world.submit("across", 3);
    eventually("the money was on hold", async || world.account(0).await.1 == 3).await;
    // The escrow's new code takes its calls over, and the probe's does not.
    let probe = world.network.deploy(0, "probe", vatkeep_vats::PROBE, serde_json::json!([])).await.unwrap();
    let client = world.network.client(0);
    tokio::spawn(async move {
        client.call::<u64>(vatkeep_client::Ref(probe), "add_later", &(1, 3_600_000)).await
    });
    escrow.until("vat calls probe", "add_later").await;
    assert_eq!(escrow.rows("vat calls --stuck").await.len(), 0);

    // An empty custom section named "v2" makes it another module.
    escrow.put("v2.wasm", [vatkeep_vats::ESCROW, b"\x00\x03\x02v2"].concat());
    let before = vat(&escrow, "escrow").await["code"].clone();
    escrow.ok("vat upgrade escrow v2.wasm").await;
    escrow.put("probe.wasm", [vatkeep_vats::PROBE, b"\x00\x03\x02v2"].concat());
    escrow.ok("vat upgrade probe probe.wasm").await;
    world.network.kill(0);
    world.restart(0).await;
    assert_ne!(vat(&escrow, "escrow").await["code"], before);
    assert_eq!(escrow.rows("vat calls --stuck").await[0]["old_code"], true);

    world.restart(2).await;
    assert_eq!(suspended.await.unwrap(), committed("across"));
    assert_eq!(escrow.rows("vat calls escrow").await.len(), 0);
}

#[tokio::test]
async fn a_dead_letters_export_names_its_target_and_the_objects_among_its_arguments() {
    let world = World::new().await;
    let (near, far) = (world.at(0), world.at(2));
    let (escrow, ledger) = (vat(&near, "escrow").await, vat(&far, "ledger").await);
    let named = async |at: &crate::harness::At, vat: &Value| {
        format!("object {} of kernel {}", vat["root"], at.json("member card").await["id"].as_str().unwrap())
    };
    let target = near.ok(format_args!("ref import {}", far.ok("ref share ledger").await)).await;
    world.quiet().await;
    world.network.kill(2);
    let argument = serde_json::json!({ "$ref": near.ok("vat url escrow").await });
    near.run(format_args!("call {target} take '{argument}' --timeout 1")).await;
    near.until("outbox show k2", "take").await;
    near.ok("peer retire k2 --yes").await;

    let export = near.ok("dead-letter export").await;
    let letter: Value =
        serde_json::from_str(export.lines().find(|line| line.contains("take")).unwrap()).unwrap();
    assert_eq!(letter["target"], named(&far, &ledger).await);
    assert_eq!(letter["refs"], serde_json::json!([named(&near, &escrow).await]));
}

#[tokio::test]
async fn a_store_that_waits_to_be_confirmed_says_that_its_lists_lack_what_a_retirement_broke() {
    let world = World::new().await;
    world.settle("first", 5).await;
    world.network.kill(1);
    world.network.kill(2);
    world.network.stop(0).await.unwrap();
    let near = world.at(0);
    let (store, moved) = (world.network.store_dir(0), near.0.join("moved"));
    std::fs::rename(&store, &moved).unwrap();
    assert!(std::process::Command::new("cp").arg("-a").args([moved, store]).status().unwrap().success());
    world.network.start(0).unwrap();
    near.until("peer list", "k2").await;
    near.ok("peer retire k2 --yes").await;
    for line in ["dead-letter list", "dead-letter export", "broken list"] {
        let ran = near.run(line).await;
        assert!(ran.code == Some(3) && ran.err.contains("are not complete"), "{ran:?}");
    }
}

//! "OK", "nothing is stuck" and "no differences" are said only when they are known.

use serde_json::{Value, json};
use vatkeep_client::Ref;
use vatkeep_local::{Network, Options, Slot};

use crate::alarms::{metrics, probe_on, sound_leader};
use crate::harness::{At, World, eventually};

#[tokio::test]
async fn an_outbox_that_refuses_calls_a_few_bytes_short_of_its_limit_is_critical() {
    let mut options = Options { kernels: 2, ..World::options() };
    options.limits.peer_outbox_bytes = 1 << 20;
    let network = Network::launch(options).await.unwrap();
    let (near, far) = (At(network.dir(0)), At(network.dir(1)));
    network.deploy(1, "probe", vatkeep_vats::PROBE, json!([])).await.unwrap();
    let probe = near.ok(format_args!("ref import {}", far.ok("ref share probe").await)).await;
    near.call(format_args!("{probe} echo {{}}")).await;
    network.kill(1);

    near.put("long.json", json!([{ "text": "x".repeat(600_000) }]).to_string());
    let call = format!("call {probe} echo --args-file long.json --timeout 1");
    let is_refused = async || {
        near.run(&call).await;
        metrics(&network, 0).await.contains("cause=\"OutboxFull\"")
    };
    eventually("a call was refused", is_refused).await;
    let check = near.run("check").await;
    assert!(check.code == Some(2) && check.out.contains("the outbox to k1 is full"), "{check:?}");

    network.start(1).unwrap();
    near.until("check", "OK").await;
}

#[tokio::test]
async fn money_that_waits_on_a_peer_off_the_roster_is_a_warning_and_owed() {
    let world = World::new().await;
    let escrow = world.at(0);
    world.network.kill(2);
    let _held = world.submit("held", 3);
    eventually("the money was on hold", async || world.account(0).await.1 == 3).await;
    escrow.ok("member remove k2 --yes").await;

    let check = escrow.run("check").await;
    assert!(check.code == Some(1) && check.out.contains("is off roster"), "{check:?}");
    let peer = escrow.rows("peer list").await.remove(0);
    let owed = format!("vatkeep_peer_owed{{peer={}}} 1\n", peer["id"]);
    assert!(metrics(&world.network, 0).await.contains(&owed), "{peer}");
}

#[tokio::test]
async fn why_finds_a_settlement_that_was_answered_at_its_decision_and_still_waits() {
    let world = World::new().await;
    world.network.kill(2);
    let mut terms = world.terms("decided", 3);
    (terms["timeout_ms"], terms["wait_until"]) = (json!(500), json!("decided"));
    assert_eq!(world.at(0).call(format_args!("escrow settle '{terms}'")).await["applied"], false);

    world.at(0).until("why decided", "on peer k2").await;
    assert_eq!(world.at(0).run("why decide").await.code, Some(1));
}

#[tokio::test]
async fn a_follower_speaks_only_for_itself() {
    let (network, _) = probe_on(3).await;
    let leader = sound_leader(&network).await;
    let follower = At(network.dir(Slot { copy: (leader.copy + 1) % 3, ..leader }));
    let said = follower.until("check", "ask there what is stuck").await.out;
    assert!(!said.contains("OK"), "{said}");
    follower.until("status", "which says:\nNothing is stuck").await;
}

#[tokio::test]
async fn an_audit_does_not_pass_for_a_peer_that_lost_its_state_meanwhile() {
    let world = World::new().await;
    let escrow = world.at(0);
    world.quiet().await;
    world.network.kill(2);
    let lose_state = async {
        escrow.until("status", "auditing").await;
        world.at(2).ok("incarnation new --yes").await;
        world.restart(2).await;
    };
    let (audit, ()) = tokio::join!(escrow.run("audit"), lose_state);
    assert_eq!(audit.code, Some(3), "{audit:?}");
    assert!(audit.out.contains("was not compared") && audit.out.contains("with 2 peers,"), "{audit:?}");
    assert_eq!(escrow.json("audit").await["unfinished"], json!([]));
}

#[tokio::test]
async fn the_oldest_promise_is_found_behind_thousands_that_have_settled() {
    let network = Network::launch(Options { kernels: 1, ..World::options() }).await.unwrap();
    let questions = Ref(network.deploy(0, "questions", vatkeep_vats::QUESTIONS, json!([])).await.unwrap());
    let client = network.client(0);
    let ask = async |text, ms: u64| client.call::<Value>(questions, "ask", &(text, ms)).await.unwrap();
    for _ in 0..90 {
        futures::future::join_all((0..100).map(|_| ask("ended", 1))).await;
    }
    let open = async || network.status(0).await.unwrap().rows.open_promises;
    eventually("they had ended", async || open().await == 0).await;
    ask("stuck", 600_000).await;

    let has_aged = async || {
        let text = metrics(&network, 0).await;
        text.lines()
            .filter_map(|line| line.strip_prefix("vatkeep_oldest_promise_age_seconds "))
            .any(|age| age != "0")
    };
    eventually("the metric showed it", has_aged).await;
    let paging = vatkeep_kernel::admin::Paging { from: 0, limit: 1 };
    assert_eq!(network.admin(0).promises(paging).await.unwrap().rows.len(), 1, "the search is not repeated");
}

#[tokio::test]
async fn a_call_that_its_vat_says_to_repeat_is_unfinished_and_not_failed() {
    let world = World::new().await;
    let mut terms = world.terms("too-much", 1 << 50);
    terms["may_wait"] = json!(true);

    let ran = world.at(0).run(format_args!("call escrow settle '{terms}' --json")).await;

    assert!(ran.out.contains(r#""repeat":true"#) && ran.code == Some(3), "{ran:?}");
    assert!(ran.out.contains(r#""code":"Threw","effect":"in_doubt""#), "{ran:?}");
    assert_eq!(world.at(0).run("call escrow settle {}").await.code, Some(1));
}

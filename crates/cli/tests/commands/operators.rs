//! Operators who set their kernels up by hand.

use serde_json::json;

use crate::harness::{At, Workshop, committed};

pub async fn exchange_cards(a: &At, b: &At) {
    for (from, to) in [(a, b), (b, a)] {
        to.put("card.toml", from.ok("member card").await);
        to.ok("member add card.toml").await;
    }
}

/// Deploys a ledger whose account 1 has 500, and returns the URL of a mandate.
pub async fn open_bank(at: &At) -> String {
    at.ok("vat deploy ledger example:ledger").await;
    at.ok("call ledger open_accounts 1 1 500").await;
    at.call(r#"ledger mandate '"escrow"' '{"debit": [[1, 1]], "limit": 500}'"#).await["$ref"]
        .as_str()
        .unwrap()
        .to_owned()
}

/// Has the escrow at `at` connect two ledgers, and move 200 from account 1 of one to account 1 of the other.
pub async fn pay(at: &At, id: &str, from: &str, to: &str) {
    for (name, mandate) in [("from", from), ("to", to)] {
        at.call(format_args!(r#"escrow connect '"{name}"' '{}'"#, json!({ "$ref": mandate }))).await;
    }
    let leg = |teller, amount| json!({ "ledger": { "$ref": teller }, "account": 1, "amount": amount });
    let terms = json!({ "id": id, "legs": [leg(from, -200), leg(to, 200)] });
    assert_eq!(at.call(format_args!("escrow settle '{terms}'")).await, committed(id));
}

#[tokio::test]
async fn two_operators_who_share_only_cards_and_one_reference_reach_a_settlement() {
    let mut shop = Workshop::new();
    let (alpha, beta) = (shop.init("alpha").await, shop.init("beta").await);
    let _running = (shop.run(&alpha).await, shop.run(&beta).await);
    exchange_cards(&alpha, &beta).await;

    let reference = beta.ok(format_args!("ref share {}", open_bank(&beta).await)).await;

    let (ours, theirs) = (open_bank(&alpha).await, alpha.ok(format_args!("ref import {reference}")).await);
    alpha.ok("vat deploy escrow example:escrow").await;
    pay(&alpha, "invoice-1", &ours, &theirs).await;

    assert_eq!(alpha.call("ledger balance 1").await["balance"], 300);
    assert_eq!(beta.call("ledger balance 1").await["balance"], 700);
    alpha.refuses(format_args!("call {theirs} open_accounts 2 1 999"), "NoSuchMethod").await;
    assert_eq!(beta.json("audit").await["difference_count"], 0);
}

#[tokio::test]
async fn a_member_moves_to_another_address_and_its_references_still_work() {
    let mut shop = Workshop::new();
    let (alpha, beta) = (shop.init("alpha").await, shop.init("beta").await);
    exchange_cards(&alpha, &beta).await;
    let (_alpha, old_beta) = (shop.run(&alpha).await, shop.run(&beta).await);
    open_bank(&beta).await;
    let ledger = alpha.ok(format_args!("ref import {}", beta.ok("ref share ledger").await)).await;
    assert_eq!(alpha.call(format_args!("{ledger} balance 1")).await["balance"], 500);

    drop(old_beta);
    let (dir, port) = (vatkeep_node::Dir::new(&beta.0), shop.ports(1));
    let mut config = dir.config().unwrap();
    config.peer_listen.set_port(port);
    config.save(&dir.config_path()).unwrap();
    // So that only alpha's dialling can join them.
    beta.ok(format_args!("member set alpha --address 127.0.0.1:{}", shop.ports(1))).await;
    let _beta = shop.run(&beta).await;
    alpha.ok(format_args!("member set beta --address 127.0.0.1:{port}")).await;
    assert_eq!(alpha.call(format_args!("{ledger} balance 1")).await["balance"], 500);
}

#[tokio::test]
async fn a_card_that_would_replace_a_members_key_needs_consent() {
    let mut shop = Workshop::new();
    let (alpha, beta, other) = (shop.init("alpha").await, shop.init("beta").await, shop.init("other").await);
    exchange_cards(&alpha, &beta).await;
    let before = alpha.ok("member list").await;

    let card = beta.ok("member card").await.replace(&beta.ok("key show").await, &other.ok("key show").await);
    alpha.put("card.toml", card);
    alpha.refuses("member add card.toml", "acts as that member").await;
    assert_eq!(alpha.ok("member list").await, before);
}

#[tokio::test]
async fn a_restore_is_recorded_though_a_new_incarnation_follows() {
    let mut shop = Workshop::new();
    let alpha = shop.init("alpha").await;
    let _running = shop.run(&alpha).await;
    for line in ["backup saved", "stop", "restore saved --yes", "incarnation new --yes"] {
        alpha.ok(line).await;
    }

    for _ in 0..2 {
        let _running = shop.run(&alpha).await;
        let record = alpha.ok("action export").await;
        assert_eq!(record.matches("start on a backup").count(), 1, "{record}");
        alpha.ok("stop").await;
    }
}

#[tokio::test]
async fn what_is_done_to_a_stopped_kernel_is_recorded_once_at_its_next_start() {
    let mut shop = Workshop::new();
    let (alpha, beta) = (shop.init("alpha").await, shop.init("beta").await);
    let _running = shop.run(&alpha).await;
    alpha.ok("backup saved").await;
    alpha.ok("stop").await;
    alpha.put("beta.card", beta.ok("member card").await);
    for line in ["restore saved --yes", "member add beta.card", "key prepare", "key switch --yes"] {
        alpha.ok(line).await;
    }

    for _ in 0..2 {
        let _running = shop.run(&alpha).await;
        let record = alpha.ok("action export").await;
        for what in ["added member", &beta.ok("key show").await, "switched to key"] {
            assert_eq!(record.matches(what).count(), 1, "{what}: {record}");
        }
        assert!(record.contains("start on a backup"), "{record}");
        alpha.ok("stop").await;
    }
}

#[tokio::test]
async fn a_kernel_whose_key_was_withdrawn_before_its_retirement_is_told_of_that() {
    for is_governed in [false, true] {
        let mut shop = Workshop::new();
        let alpha = shop.init("alpha").await;
        let beta = At(alpha.0.with_file_name("beta"));
        beta.ok(format_args!("init --address 127.0.0.1:{}", shop.ports(2))).await;
        exchange_cards(&alpha, &beta).await;
        let _running = (shop.run(&alpha).await, shop.run(&beta).await);
        open_bank(&alpha).await;
        let ledger = beta.ok(format_args!("ref import {}", alpha.ok("ref share ledger").await)).await;
        if is_governed {
            crate::governors::found(&[alpha.clone(), beta.clone()]).await;
            crate::governors::comes_to_list(&alpha, "beta", "keys", json!([beta.ok("key rotate").await]))
                .await;
        }
        beta.ok(format_args!("call {ledger} summary")).await;

        alpha.ok(format_args!("member set beta --withdraw-key {}", beta.ok("key show").await)).await;
        alpha.ok("peer retire beta --yes").await;

        let ran = beta.run(format_args!("call {ledger} open_accounts 2 1 5 --timeout 60")).await;
        assert!(ran.err.contains("PeerRetired"), "{ran:?}");
        assert_eq!(alpha.call("ledger summary").await["total"], 500);
    }
}

#[tokio::test]
#[should_panic = "it confirmed a write"]
async fn known_issue_an_ended_incarnation_serves_though_its_only_peer_knows_a_later_one_with_another_key() {
    let mut shop = Workshop::new();
    let (north, south) = (shop.init("north").await, shop.init("south").await);
    exchange_cards(&north, &south).await;
    let _running = (shop.run(&north).await, shop.run(&south).await);
    let meet = async |at: &At| {
        open_bank(at).await;
        let ledger = south.ok(format_args!("ref import {}", at.ok("ref share ledger").await)).await;
        south.ok(format_args!("call {ledger} summary")).await;
        at.ok("stop").await;
    };
    meet(&north).await;

    let spare = At(north.0.with_file_name("spare"));
    std::fs::create_dir(&spare.0).unwrap();
    for file in ["kernel.toml", "roster.toml"] {
        std::fs::copy(north.0.join(file), spare.0.join(file)).unwrap();
    }
    let key = north.ok("governor new spare/key.pem").await;
    for at in [&spare, &south] {
        at.ok(format_args!("member set north --add-key {key}")).await;
    }
    spare.ok("incarnation new --yes").await;
    let _spare = shop.run(&spare).await;
    meet(&spare).await;

    let _returned = shop.run(&north).await;
    assert_eq!(north.until("check", "all that it confirms now will be lost").await.code, Some(2));
    assert_ne!(
        north.run("call ledger open_accounts 2 1 5 --timeout 30").await.code,
        Some(0),
        "it confirmed a write"
    );
}

#[tokio::test]
async fn an_original_hears_that_a_vanished_backup_has_reserved_a_member_and_can_take_it_back() {
    let mut shop = Workshop::new();
    let (north, absent) = (shop.init("north").await, shop.init("absent").await);
    let mut members = [("south", shop.init("south").await), ("west", shop.init("west").await)];
    members.sort_by_key(|(_, at)| vatkeep_node::Dir::new(&at.0).config().unwrap().id);
    let [(_, arbiter), (name, member)] = members;
    for (one, other) in [(&north, &arbiter), (&north, &member), (&arbiter, &absent)] {
        exchange_cards(one, other).await;
    }
    let _running = (shop.run(&north).await, shop.run(&arbiter).await, shop.run(&member).await);
    open_bank(&member).await;
    let ledger = north.ok(format_args!("ref import {}", member.ok("ref share ledger").await)).await;
    north.ok(format_args!("call {ledger} summary")).await;
    let release = format!("peer release {name} --yes");
    north.refuses(&release, "has not said").await;
    for (at, file) in [(&north, "one"), (&arbiter, "other")] {
        for line in ["stop", &format!("backup {file}"), &format!("restore {file} --yes")] {
            at.ok(line).await;
        }
    }
    // It awaits confirmation itself, so it answers probes and opens no link.
    let _arbiter = shop.start(&arbiter);
    let (store, original) = (north.0.join("store"), north.0.join("store.replaced-1"));
    let swap = || {
        use rustix::fs::{CWD, RenameFlags, renameat_with};
        renameat_with(CWD, &store, CWD, &original, RenameFlags::EXCHANGE).unwrap();
    };
    let says = async |at: &At, text| {
        crate::harness::eventually_within(10, async || at.run("peer list").await.out.contains(text)).await
    };
    // A backup that is not killed within 5 s releases the member itself.
    for _ in 0..4 {
        let backup = shop.start(&north);
        says(&member, "connected").await;
        drop(backup);
        swap();
        let running = shop.run(&north).await;
        let call = format!("call {ledger} summary --key first");
        north.run(format_args!("{call} --timeout 1")).await;
        if says(&north, "a copy of this store has reserved it").await {
            north.ok(release).await;
            return drop(north.ok(call).await);
        }
        drop(running);
        swap();
    }
    panic!("it never heard of the reservation: {:?}", member.run("peer list").await);
}

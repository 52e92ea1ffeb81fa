//! What an auditor is shown, and what a backup or a listing does not give away.

use std::fs;

use serde_json::Value;
use vatkeep_kernel::admin::{Action, Head};

use crate::harness::Workshop;
use crate::operators::{exchange_cards, open_bank};
use crate::remote::who;

#[tokio::test]
async fn every_way_to_create_money_is_recorded_and_no_edit_of_an_export_passes() {
    let mut shop = Workshop::new();
    let (bank, peer) = (shop.init("bank").await, shop.init("peer").await);
    exchange_cards(&bank, &peer).await;
    let _running = (shop.run(&bank).await, shop.run(&peer).await);
    let root = bank.ok("vat deploy ledger example:ledger").await;
    let imported = peer.ok(format_args!("ref import {}", bank.ok("ref share ledger").await)).await;
    for (number, target) in ["ledger", &root, &imported].into_iter().enumerate() {
        bank.ok(format_args!("call {target} open_accounts {number} 1 99{number}")).await;
        bank.ok(format_args!("call {target} balance {number}")).await;
    }
    bank.refuses(format_args!("call ledger shift_position '\"{root}\"' 5"), "Threw").await;
    bank.refuses("call ledger open_accounts 90071992547409931234 -90071992547409931234", "BadArguments")
        .await;

    assert!(who(&bank, "[90071992547409931234,-90071992547409931234]").await.starts_with("local user"));
    assert!(who(&bank, "[0,1,990]").await.starts_with("local user"));
    assert!(who(&bank, "[1,1,991]").await.starts_with("a holder of url:"));
    assert!(who(&bank, "[2,1,992]").await.starts_with("peer "));
    let export = bank.ok("action export").await;
    assert!(
        export.contains("failed: ")
            && !export.contains("balance")
            && !export.contains(&root[root.len() - 32..])
    );

    let lines = Vec::from_iter(export.lines());
    let mut head = Head::default();
    let rechained = lines.iter().map(|line| {
        let Action { at, by, what, .. } =
            serde_json::from_str(&line.replace("[0,1,990]", "[0,1,1]")).unwrap();
        let mut forged = serde_json::to_value(head.append(at, by, what)).unwrap();
        forged["signature"] = serde_json::from_str::<Value>(line).unwrap()["signature"].take();
        format!("{forged}\n")
    });
    let rechained = String::from_iter(rechained);
    bank.ok("stop").await;
    for (text, why) in [
        (export.replace("[0,1,990]", "[0,1,1]"), "has been changed"),
        ([&lines[..2], &lines[3..]].concat().join("\n"), "action 3 is missing"),
        (lines[..lines.len() - 1].join("\n"), "cut short"),
        (export.replacen('{', r#"{"note":"approved","#, 1), "line 1 is not a chained action"),
        (export.replacen('{', r#"{"signature":"approved","#, 1), "is not the last"),
        (rechained, "not the one that was signed"),
        (peer.ok("action export").await, "not that kernel's key"),
    ] {
        peer.put("export", text);
        peer.refuses("action verify export --card card.toml", why).await;
    }
    peer.put("export", format!("\u{feff}{}", export.replace('\n', "\r\n")));
    let hash = peer.json("action verify export --card card.toml").await["hash"].take();
    let _running = shop.run(&bank).await;
    bank.ok(format_args!("action verify --extends {hash}")).await;
    peer.refuses(format_args!("action verify --extends {hash}"), "no action has the hash").await;
}

#[tokio::test]
async fn urls_are_listed_and_revoked_by_id_and_are_in_no_backup_even_after_a_rotation() {
    let mut shop = Workshop::new();
    let bank = shop.init("bank").await;
    let _running = shop.run(&bank).await;
    let mut urls = vec![open_bank(&bank).await, bank.ok("vat url ledger").await];
    urls.push(bank.call("ledger reader").await["$ref"].as_str().unwrap().into());
    let tokens = Vec::from_iter(urls.iter().map(|url| url.parse::<vatkeep_client::Ref>().unwrap().0));

    let (mut listed, mut from) = (Vec::new(), Value::from(0));
    while !from.is_null() {
        let mut page = bank.json(format_args!("url list --limit 1 --from {from}")).await;
        listed.extend(page["rows"].as_array().unwrap().clone());
        from = page["next"].take();
    }
    let row = |place: usize| {
        let start = format!("url:{:.6}", tokens[place].to_string());
        listed.iter().find(|row| row["id"].as_str().unwrap().starts_with(&start)).unwrap()
    };
    assert_eq!((listed.len(), &row(1)["kind"], &row(2)["vat"]), (3, &"root".into(), &"ledger".into()));
    let stand_in = urls[1]
        .replace(&tokens[1].to_string(), &format!("{}{:016}", &row(1)["id"].as_str().unwrap()[4..], 0));
    bank.refuses(format_args!("call {stand_in} summary"), "UnknownUrl").await;
    bank.ok(format_args!("url revoke {} --yes", row(2)["id"])).await;
    bank.refuses(format_args!("call {} summary", urls[2]), "UrlRevoked").await;

    bank.ok("backup saved").await;
    let backup = fs::read(bank.0.with_file_name("saved")).unwrap();
    let shown = [
        &backup[..],
        Value::from(listed.clone()).to_string().as_bytes(),
        &fs::read(bank.0.join("kernel.log")).unwrap(),
    ]
    .concat();
    for secret in tokens.iter().flat_map(|token| [token.0.to_vec(), token.to_string().into()]) {
        assert!(!shown.windows(secret.len()).any(|window| window == secret));
    }

    fs::copy(bank.0.join("key.pem"), bank.0.with_file_name("old.pem")).unwrap();
    let saved = format!("key saved {}", bank.ok("key prepare").await);
    for line in ["key switch --yes", &saved, "backup later", "stop", "restore saved --yes"] {
        bank.ok(line).await;
    }
    fs::write(bank.0.with_file_name("cut"), &backup[..backup.len() - 100]).unwrap();
    bank.refuses("restore cut --yes", "not a whole backup").await;
    fs::remove_file(bank.0.join("backup.keys")).unwrap();
    bank.refuses("restore saved --yes", "an earlier key").await;
    bank.ok("restore saved --yes --key old.pem").await;
    bank.ok("restore later --yes").await;
    fs::copy(bank.0.with_file_name("old.pem"), bank.0.join("key.pem")).unwrap();
    bank.refuses("restore later --yes", "an earlier key").await;
    let _running = shop.run(&bank).await;
    assert_eq!(bank.call(format_args!("{} balance 1", urls[1])).await["balance"], 500);
}

#[tokio::test]
#[should_panic = "the store has the token"]
async fn known_issue_whoever_can_read_the_live_store_has_its_urls() {
    let mut shop = Workshop::new();
    let bank = shop.init("bank").await;
    let _running = shop.run(&bank).await;
    // The end of a sector may split any one of them.
    let mut roots = Vec::<vatkeep_client::Ref>::new();
    for vat in 0..6 {
        roots.push(bank.ok(format_args!("vat deploy q{vat} example:questions")).await.parse().unwrap());
    }
    bank.ok("stop").await;
    let files = fs::read_dir(bank.0.join("store")).unwrap().flat_map(|file| fs::read(file.unwrap().path()));
    for bytes in files {
        assert!(
            !bytes.windows(16).any(|window| roots.iter().any(|root| window == root.0.0)),
            "the store has the token"
        );
    }
}

#[tokio::test]
async fn a_peers_call_by_name_on_a_root_is_recorded() {
    let world = crate::harness::World::new().await;
    for kernel in 0..2 {
        world
            .network
            .deploy(kernel, "probe", &crate::record::unlisted_probe(), serde_json::json!([]))
            .await
            .unwrap();
    }
    let address = world.at(0).call(r#"probe grant '"root"'"#).await;

    world.at(1).call(format_args!(r#"probe call_grant '{address}' '"root"'"#)).await;

    let record = world.at(0).ok("action export").await;
    assert!(record.contains("call: probe.caller"), "{record}");
}

#[tokio::test]
async fn a_url_that_is_typed_for_a_method_stays_out_of_the_record() {
    let (world, token) = (crate::harness::World::new().await, "5e".repeat(16));

    world.at(0).run(format_args!("call escrow url-{token}")).await;

    let record = world.at(0).ok("action export").await;
    assert!(record.contains("escrow.url-5e5e5e") && !record.contains(&token), "{record}");
}

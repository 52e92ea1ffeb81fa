//! Networks with governors, in which a member's key has been stolen.

use serde_json::{Value, json};
use vatkeep_local::Slot;

use crate::governors::{comes_to_list, enact, entry, found, governed, restart};
use crate::harness::{At, Workshop};

/// A stopped directory with that kernel's key and files.
fn steal(from: &At) -> At {
    let thief = At(from.0.with_file_name("thief"));
    std::fs::create_dir(&thief.0).unwrap();
    for file in ["key.pem", "kernel.toml", "roster.toml", "roster.charter"] {
        std::fs::copy(from.0.join(file), thief.0.join(file)).unwrap();
    }
    thief
}

async fn tell(from: &At, to: &At) {
    to.put("invitation", from.ok("charter invite").await);
    to.ok("join invitation").await;
}

#[tokio::test]
async fn a_key_that_a_thief_has_added_is_reported_and_goes_with_the_stolen_one() {
    let (_network, all) = governed(2, 1).await;
    let (stolen, thief) = (all[1].ok("key show").await, steal(&all[1]));
    let added = thief.ok("key prepare").await;
    tell(&thief, &all[0]).await;
    all[1].until("charter log", &added).await;
    assert!(!all[1].ok("member card").await.contains(&added));
    all[1].until("check", "a key has been stolen").await;
    let next = all[1].ok("key prepare").await;
    all[1].ok("key switch --yes").await;
    all[1].ok(format_args!("member set k1 --withdraw-key {stolen}")).await;
    comes_to_list(&all[0], "k1", "keys", json!([next])).await;
    all[1].ok(format_args!("key saved {next}")).await;
    all[1].ok("check").await;
}

#[tokio::test]
async fn a_member_whose_key_a_thief_has_rotated_away_is_told_and_can_be_admitted_again() {
    let (network, all) = governed(2, 1).await;
    network.stop(1).await.unwrap();
    let thief = steal(&all[1]);
    thief.ok("key rotate --yes").await;
    tell(&thief, &all[0]).await;
    restart(&network, 1).await;
    all[1].until("check", "the charter does not list this kernel's key").await;
    let next = all[1].ok("key rotate --yes").await;
    all[0].put("card", all[1].ok("member card").await);
    enact(&all[0], "admit card").await;
    assert_eq!(entry(&all[0], "k1").await["keys"], json!([next]));
    all[1].until("check", "OK").await;
}

#[tokio::test]
async fn a_member_that_a_thief_has_moved_and_shut_out_raises_an_alarm() {
    let (network, all) = governed(2, 1).await;
    network.stop(1).await.unwrap();
    let thief = steal(&all[1]);
    thief.ok(format_args!("member set k1 --address {}", network.spare_address().unwrap())).await;
    thief.ok("key rotate --yes").await;
    tell(&thief, &all[0]).await;
    restart(&network, 1).await;
    all[1].until("check", "members refuse this kernel's key").await;
}

#[tokio::test]
async fn a_key_that_is_withdrawn_at_one_kernel_adds_no_other_there() {
    let (_network, all) = governed(3, 1).await;
    let (stolen, known) = (all[1].ok("key show").await, all[1].ok("key prepare").await);
    comes_to_list(&all[0], "k1", "keys", json!([stolen, known])).await;
    all[0].ok(format_args!("member set k1 --withdraw-key {stolen}")).await;
    let thief = steal(&all[1]);
    let added = thief.ok("key prepare").await;
    tell(&thief, &all[2]).await;
    all[0].until("charter log", &added).await;
    assert_eq!(entry(&all[0], "k1").await["keys"], json!([known]));
    all[0].until("check", "refuses the new key of k1").await;
    all[0].ok(format_args!("member set k1 --add-key {added}")).await;
    assert!(entry(&all[0], "k1").await["keys"].as_array().unwrap().contains(&Value::from(added)));
}

#[tokio::test]
async fn a_replaced_key_opens_no_backup_though_the_charter_never_listed_it_or_has_been_left() {
    let mut shop = Workshop::new();
    let at = shop.init("bank").await;
    let (first, old) = (std::fs::read(at.0.join("key.pem")).unwrap(), at.ok("key show").await);
    let _running = shop.run(&at).await;
    for line in ["key prepare", "key switch --yes", &format!("member set bank --withdraw-key {old}")] {
        at.ok(line).await;
    }
    found(std::slice::from_ref(&at)).await;
    at.put("card", at.ok("member card").await);
    enact(&at, "admit card").await;
    for line in ["backup governed", "stop", "charter leave --yes", "backup left"] {
        at.ok(line).await;
    }
    std::fs::remove_file(at.0.join("backup.keys")).unwrap();
    std::fs::write(at.0.join("key.pem"), first).unwrap();
    for backup in ["governed", "left"] {
        at.refuses(format_args!("restore {backup} --yes"), "an earlier key").await;
    }
}

#[tokio::test]
async fn a_key_is_not_withdrawn_from_under_the_copies_that_use_it() {
    let (network, all) = governed(1, 3).await;
    let copies = [0, 1, 2].map(|copy| At(network.dir(Slot { kernel: 0, copy })));
    let withdraw = format!("member set k0 --withdraw-key {}", all[0].ok("key show").await);
    for (at, why) in copies.iter().zip(["still use that key", "add --yes"]) {
        at.until("charter show", "quorum").await;
        at.ok("copies status --wait").await;
        at.ok("key rotate").await;
        copies[0].refuses(&withdraw, why).await;
    }
    copies[2].ok("key rotate").await;
    copies[0].ok(&withdraw).await;
    copies[0].ok("copies status --wait").await;
    for at in &copies {
        at.ok(format_args!("key saved {}", at.ok("key show").await)).await;
    }
    copies[0].until("check", "OK").await;
}

#[tokio::test]
async fn a_machine_that_returns_after_the_governors_have_admitted_its_replacement_confirms_nothing() {
    let (network, all) = governed(2, 1).await;
    let root = all[1].ok("vat deploy ledger example:ledger").await;
    network.kill(1);
    let mut card = all[1].json("member card").await;
    card["keys"] = json!([all[0].ok("governor new replacement.pem").await]);
    card["addresses"] = json!([network.spare_address().unwrap()]);
    all[0].put("card", card.to_string());
    enact(&all[0], "admit card").await;

    network.start(1).unwrap();
    all[1].until("check", "have admitted another key").await;
    let ran = all[1].run(format_args!("call {root} open_accounts 1 1 5 --timeout 1")).await;
    assert!(ran.code != Some(0) && ran.err.contains("have admitted another key"), "{ran:?}");

    all[1].ok("key rotate --yes").await;
    all[1].until("call ledger summary", r#""total":0"#).await;
}

#[tokio::test]
async fn a_member_that_had_rotated_and_was_suspended_while_a_kernel_left_and_joined_comes_back() {
    let (network, all) = governed(3, 1).await;
    let keys = json!([all[1].ok("key rotate").await]);
    comes_to_list(&all[0], "k1", "keys", keys.clone()).await;
    enact(&all[2], "suspend k1").await;
    comes_to_list(&all[0], "k1", "keys", json!([])).await;
    network.stop(0).await.unwrap();
    all[0].ok("charter leave --yes").await;
    assert_eq!(entry(&all[0], "k1").await, Value::Null);
    all[0].put("invitation", all[2].ok("charter invite").await);
    all[0].ok("join invitation --yes").await;
    restart(&network, 0).await;
    enact(&all[2], "reinstate k1").await;
    comes_to_list(&all[0], "k1", "keys", keys).await;
}

#[tokio::test]
async fn a_copy_that_began_as_the_only_one_is_counted_among_those_that_use_a_key() {
    let mut shop = Workshop::new();
    let ports = [(); 3].map(|()| shop.ports(3));
    let places = [1, 2, 3].map(|number| format!("{number}=127.0.0.1:{}", ports[number - 1])).join(" ");
    let first = shop.home("first");
    first.ok(format_args!("init --address 127.0.0.1:{}", ports[0])).await;
    let _running = shop.run(&first).await;
    for line in [&format!("copies set {places}"), "copies prepare 2 second", "copies prepare 3 third"] {
        first.ok(line).await;
    }
    let [second, third] = ["second", "third"].map(|name| At(first.0.with_file_name(name)));
    let _running = (shop.start(&second), shop.start(&third));
    first.ok("copies status --wait").await;
    second.ok("key prepare").await;
    second.ok("key switch --yes").await;
    first.ok("copies status --wait").await;

    let withdraw = format!("member set first --yes --withdraw-key {}", first.ok("key show").await);
    second.refuses(&withdraw, "copies [1, 3] still use that key").await;
}

//! `apply` succeeds only if the kernel matches the file, and takes back what the file drops once the operator agrees.

use std::fs;

use serde_json::json;
use vatkeep_client::Admin;
use vatkeep_kernel::admin::Command;
use vatkeep_node::Dir;

use crate::harness::{At, eventually};
use crate::network_file::PARTS;
use crate::reapply::{APPLY, MANDATE, Pair, TELLER};

pub async fn paying_pair() -> Pair {
    let pair = Pair::new().await;
    pair.join().await;
    pair.beta.ok("call ledger open_accounts 1 2 500").await;
    assert!(pays(&pair.alpha, &url(&pair.alpha, "beta-teller").await).await);
    pair
}

pub async fn url(at: &At, reference: &str) -> String {
    let name = fs::read_to_string(at.0.join(format!("references/{reference}.ref"))).unwrap();
    at.ok(format_args!("ref import {name}")).await
}

pub async fn pays(at: &At, teller: &str) -> bool {
    let leg = |account, amount| json!({ "ledger": { "$ref": teller }, "account": account, "amount": amount });
    let terms = json!({ "id": vatkeep_client::new_key(), "legs": [leg(1, -1), leg(2, 1)] });
    let ran = at.run(format_args!("call escrow settle '{terms}'")).await;
    ran.code == Some(0) && ran.out.contains("committed")
}

pub async fn waits(at: &At, options: &str, why: &str) {
    let ran = at.run(format_args!("{APPLY} {options}")).await;
    assert!(ran.code == Some(3) && ran.out.contains(why), "it should wait with {why:?}: {ran:#?}");
}

pub async fn finishes(at: &At, options: &str) {
    at.ok(format_args!("{APPLY} {options}")).await;
    assert_eq!(at.ok(APPLY).await, "Nothing to change.");
}

pub fn of_alpha(name: &str, vat: &str, rest: &str) -> String {
    format!("[[reference]]\nname = '{name}'\nkernel = 'alpha'\nvat = '{vat}'\n{rest}\n")
}

pub fn without_references(pair: &Pair) -> &str {
    pair.file.split("[[reference]]").next().unwrap()
}

#[tokio::test]
async fn a_mandate_that_leaves_the_file_is_revoked_and_a_later_file_gives_a_new_one() {
    for is_from_0_5 in [false, true] {
        let pair = paying_pair().await;
        let teller = url(&pair.alpha, "beta-teller").await;
        if is_from_0_5 {
            // That release kept no list, and a copy that did not lead then has no file.
            let admin = Admin::new(Dir::new(&pair.beta.0).admin_socket());
            admin.kernel(Command::SetGiven { text: String::new() }).await.unwrap();
            fs::remove_file(pair.beta.0.join(MANDATE)).unwrap();
        }
        pair.beta.put("network.toml", without_references(&pair));
        for _ in 0..2 {
            waits(&pair.beta, "", "beta-mandate has left the file").await;
        }
        assert!(pays(&pair.alpha, &teller).await);
        finishes(&pair.beta, "--yes").await;
        assert!(!pays(&pair.alpha, &teller).await);
        assert_eq!(pair.mandate().await["revoked"], true);
        waits(&pair.alpha, "", "for a new one").await;

        pair.edit("", "");
        pair.join().await;
        assert!(pays(&pair.alpha, &teller).await);
    }
}

#[tokio::test]
async fn a_mandate_is_revoked_when_its_taker_or_its_name_changes_but_not_when_only_its_label_does() {
    for (from, to, is_revoked) in [
        ("to = [\"alpha\"]", "", true),
        ("[\"alpha\", {", "[\"other\", {", true),
        ("beta-mandate", "other", false),
    ] {
        let pair = paying_pair().await;
        pair.beta.put("network.toml", pair.file.replace(TELLER, "").replace(from, to));
        assert_eq!(pair.beta.run(APPLY).await.code, Some(if is_revoked { 3 } else { 0 }), "{from}");
        finishes(&pair.beta, "--yes").await;
        assert_eq!(pays(&pair.alpha, &url(&pair.alpha, "beta-teller").await).await, !is_revoked, "{from}");
    }
}

#[tokio::test]
async fn a_change_by_hand_is_shown_and_undone_once_the_operator_agrees() {
    let pair = paying_pair().await;
    pair.beta.call(r#"ledger mandate '"alpha"' '{"debit": [[1, 99]], "limit": 999999}'"#).await;
    waits(&pair.beta, "", "a limit of 999999").await;
    assert_eq!(pair.limit().await, 999_999);
    finishes(&pair.beta, "--yes").await;
    assert_eq!(pair.limit().await, 500);

    pair.alpha.call(r#"escrow disconnect '"beta"'"#).await;
    waits(&pair.alpha, "", "has been disconnected").await;
    finishes(&pair.alpha, "--yes").await;
    assert!(pays(&pair.alpha, &url(&pair.alpha, "beta-teller").await).await);

    let rival =
        PARTS[PARTS.find("[[reference]]").unwrap()..].replace("beta-mandate", "rival").replace("500", "7");
    pair.beta.put("network.toml", pair.file.clone() + &rival);
    waits(&pair.beta, "--yes", "another entry may undo it").await;
}

#[tokio::test]
async fn a_restored_escrow_s_own_ledger_stays_connected() {
    let mut pair = Pair::new().await;
    let alpha = pair.alpha.clone();
    let mandate =
        of_alpha("mandate", "ledger", "method = 'mandate'\nargs = ['own', { debit = [[1, 1]], limit = 9 }]");
    let teller = of_alpha("teller", "escrow", "method = 'connect'\nargs = ['own', { '$ref' = 'mandate' }]");
    alpha.put("network.toml", format!("{}{mandate}{teller}", without_references(&pair)));
    let lines = [
        APPLY,
        "call ledger open_accounts 1 2 500",
        "backup backup",
        "stop",
        "restore backup --yes",
        "incarnation new --yes",
    ];
    for line in lines {
        alpha.ok(line).await;
    }
    pair.running.push(pair.shop.run(&alpha).await);
    alpha.open("escrow").await;
    alpha.open("ledger").await;
    assert!(!alpha.ok(APPLY).await.contains("Called"));
    let teller = url(&alpha, "teller").await;
    eventually("it paid", async || pays(&alpha, &teller).await).await;
}

#[tokio::test]
async fn connections_tellers_desks_and_readers_are_revoked_when_they_leave_the_file() {
    let pair = paying_pair().await;
    let alpha = &pair.alpha;
    let parts = [
        of_alpha("narrow", "escrow", "method = 'teller'\nargs = ['beta', [[1, 1]]]"),
        of_alpha("desk", "escrow", "method = 'desk'"),
        of_alpha("outcomes", "escrow", "method = 'reader'"),
        of_alpha("books", "ledger", "method = 'reader'"),
    ];
    let file = pair.file.clone() + &parts.concat();
    alpha.put("network.toml", &file);
    alpha.ok(APPLY).await;
    let names = ["narrow", "desk", "outcomes", "books", "beta-teller"];
    let urls = futures::future::join_all(names.map(|name| url(alpha, name))).await;

    let file = file.replace("['beta', [[1, 1]]]", "['beta', [[2, 2]]]");
    alpha.put("network.toml", &file);
    waits(alpha, "", "what narrow was before").await;
    assert!(pays(alpha, &urls[0]).await);
    finishes(alpha, "--yes").await;
    assert!(!pays(alpha, &urls[0]).await && pays(alpha, &urls[4]).await);

    alpha.put("network.toml", file.replace(TELLER, ""));
    waits(alpha, "--yes", "narrow does not work").await;
    assert_eq!(alpha.call("escrow ledgers").await["rows"], json!([]));
    alpha.put("network.toml", pair.file.replace(TELLER, ""));
    finishes(alpha, "--yes").await;
    for url in urls {
        alpha.refuses(format_args!("call {url} anything"), "Revoked").await;
    }
}

#[tokio::test]
async fn what_apply_cannot_take_back_is_waited_for_until_it_is_ended_or_kept() {
    let pair = Pair::new().await;
    let alpha = &pair.alpha;
    let vat = "[[vat]]\nkernel = 'alpha'\nname = 'help'\nmodule = 'example:questions'\n";
    let parts = of_alpha("asker", "help", "method = 'asker'") + &of_alpha("all", "ledger", "to = ['beta']");
    alpha.put("network.toml", format!("{}{vat}{parts}", without_references(&pair)));
    alpha.ok(APPLY).await;
    alpha.put("network.toml", without_references(&pair));
    for why in ["help has no `revoke_given`", "is the root of ledger", "the vat help has left"] {
        waits(alpha, "--yes", why).await;
    }
    alpha.ok("vat terminate help --yes").await;
    finishes(alpha, "--keep all").await;

    alpha.ok("stop").await;
    alpha.put("network.toml", pair.file.split("[[vat]]").next().unwrap());
    waits(alpha, "", "start the kernel").await;
}

#[tokio::test]
async fn a_connection_that_is_made_after_it_has_left_the_file_is_revoked() {
    let mut pair = paying_pair().await;
    pair.beta.ok("stop").await;
    let late = of_alpha("late", "escrow", "method = 'connect'\nargs = ['late', { '$ref' = 'beta-mandate' }]");
    pair.alpha.put("network.toml", pair.file.clone() + &late);
    tokio::select! {
        ran = pair.alpha.run(APPLY) => assert_eq!(ran.code, Some(3)),
        _ = pair.alpha.until("vat calls escrow", "connect") => {}
    }
    pair.alpha.put("network.toml", &pair.file);
    waits(&pair.alpha, "--yes", "its call may still be open").await;
    pair.running.push(pair.shop.run(&pair.beta).await);
    pair.alpha.until(APPLY, "late has left the file. Revoking").await;
    finishes(&pair.alpha, "--yes").await;
    assert!(!pair.alpha.ok("call escrow ledgers").await.contains("late"));
}

#[tokio::test]
async fn a_member_or_a_key_that_leaves_the_file_is_locked_out_once_the_operator_agrees() {
    let pair = Pair::new().await;
    let (old, new) = (pair.beta.ok("key show").await, pair.beta.ok("key prepare").await);
    let members = pair.file.split("[[vat]]").next().unwrap();
    let alone = &members[..members.rfind("[[kernel]]").unwrap()];
    for (file, dropped) in [(&*members.replace(&old, &new), &*old), (alone, "beta")] {
        pair.alpha.put("network.toml", file);
        waits(&pair.alpha, "", dropped).await;
        assert!(pair.alpha.ok("member list").await.contains(dropped));
        finishes(&pair.alpha, "--yes").await;
        assert!(!pair.alpha.ok("member list").await.contains(dropped));
    }
}

#[tokio::test]
async fn a_mistake_in_the_roster_s_file_does_not_spare_the_operator_s_word() {
    let pair = Pair::new().await;
    let members = pair.file.split("[[vat]]").next().unwrap();
    pair.alpha.put("roster.toml", "mistake");
    pair.alpha.put("network.toml", &members[..members.rfind("[[kernel]]").unwrap()]);
    waits(&pair.alpha, "", "drops the member beta").await;
    pair.alpha.put("network.toml", members);
    finishes(&pair.alpha, "").await;
    assert_eq!(Dir::new(&pair.alpha.0).roster().unwrap().members.len(), 2);
}

#[tokio::test]
async fn a_mandate_that_was_renewed_by_hand_is_revoked_when_it_leaves_the_file() {
    let pair = Pair::new().await;
    pair.beta.ok(APPLY).await;
    for method in ["revoke_mandate", "renew_mandate"] {
        pair.beta.ok(format_args!(r#"call ledger {method} '"alpha"'"#)).await;
    }
    pair.beta.put("network.toml", without_references(&pair));
    waits(&pair.beta, "", "beta-mandate has left the file").await;
    finishes(&pair.beta, "--yes").await;
    assert_eq!(pair.mandate().await["revoked"], true);
}

#[tokio::test]
async fn a_member_that_has_left_the_file_is_retired_by_its_name_and_holds_up_no_restore() {
    let mut pair = paying_pair().await;
    let (alpha, members) = (pair.alpha.clone(), pair.file.split("[[vat]]").next().unwrap());
    alpha.put("network.toml", &members[..members.rfind("[[kernel]]").unwrap()]);
    let ran = alpha.run(format_args!("{APPLY} --yes")).await;
    assert!(ran.err.contains("vatkeep peer retire beta"), "{ran:#?}");
    for line in ["peer retire beta --yes", "stop", "backup backup", "restore backup --yes"] {
        alpha.ok(line).await;
    }
    pair.running.push(pair.shop.run(&alpha).await);
    alpha.until("call escrow ledgers", "rows").await;
}

#[tokio::test]
async fn a_file_opens_vats_to_payments_by_name_with_no_reference_and_closes_them_again() {
    let pair = Pair::new().await;
    let plain = without_references(&pair);
    let open = plain
        .replace(r#":ledger""#, ":ledger\"\naccept = 70")
        .replace(r#":escrow""#, ":escrow\"\npay_by_name = true");
    for at in [&pair.alpha, &pair.beta] {
        at.put("network.toml", &open);
        finishes(at, "").await;
    }
    let payee = format!(r#"call {} payee '"beta"'"#, pair.alpha.call("escrow desk").await["$ref"]);
    pair.alpha.ok(&payee).await;
    assert_eq!(pair.mandate().await["terms"], json!({ "debit": [], "limit": 70 }));
    for at in [&pair.alpha, &pair.beta] {
        at.put("network.toml", plain);
        waits(at, "", "the file makes that null").await;
        finishes(at, "--yes").await;
    }
    pair.alpha.refuses(&payee, "pay_by_name").await;
    assert_eq!(pair.beta.call("ledger acceptance").await, json!(null));
    assert_eq!(pair.limit().await, 0);

    // The mandate stays with the kernel, and not with its name.
    let roster = pair.beta.0.join("roster.toml");
    fs::write(&roster, fs::read_to_string(&roster).unwrap().replace("alpha", "renamed")).unwrap();
    pair.beta.ok("member reload").await;
    pair.beta.until("call ledger mandates", "member:renamed").await;
}

//! `apply` takes rights back first, goes on past a failure, and undoes nothing unasked.

use serde_json::json;

use crate::dropped::{finishes, of_alpha, paying_pair, url, waits, without_references};
use crate::governors::found;
use crate::harness::{At, Workshop};
use crate::reapply::{APPLY, Pair, TELLER};

const DIRECTORY: &str = "[[vat]]\nkernel = 'beta'\nname = 'directory'\nmodule = 'example:directory'\n";

fn mandate(name: &str) -> String {
    let call =
        format!("method = 'mandate'\nargs = ['{name}', {{ debit = [[1, 9]], limit = 9 }}]\nto = ['beta']");
    of_alpha(name, "ledger", &call)
}

async fn in_force(at: &At) -> Vec<String> {
    let rows = at.call("ledger mandates").await["rows"].take();
    let live = rows.as_array().unwrap().iter().filter(|it| it["revoked"] == false);
    live.map(|it| it["name"].as_str().unwrap().to_owned()).collect()
}

/// Beta has the directory, in place of its ledger. Returns the file.
async fn enrolled(pair: &Pair) -> String {
    let (alphas, _) = without_references(pair).rsplit_once("[[vat]]").unwrap();
    let file = alphas.to_owned() + DIRECTORY;
    pair.beta.put("network.toml", &file);
    pair.beta.ok(APPLY).await;
    pair.alpha.put("network.toml", &file);
    assert!(pair.alpha.ok(APPLY).await.contains("Enrolled escrow"));
    file
}

#[tokio::test]
async fn a_member_that_leaves_the_file_loses_its_mandate_and_returns_only_once_the_operator_agrees() {
    let pair = Pair::new().await;
    let (alpha, members) = (&pair.alpha, pair.file.split("[[vat]]").next().unwrap());
    let parts =
        "[[vat]]\nkernel = 'alpha'\nname = 'ledger'\nmodule = 'example:ledger'\n".to_owned() + &mandate("m");
    alpha.put("network.toml", format!("{members}{parts}"));
    alpha.ok(APPLY).await;
    let (given, parts) = (url(alpha, "m").await, parts.replace("to = ['beta']", ""));
    alpha.put("network.toml", format!("{}{parts}", &members[..members.rfind("[[kernel]]").unwrap()]));
    finishes(alpha, "--yes").await;
    alpha.refuses(format_args!("call {given} address"), "Revoked").await;
    alpha.put("network.toml", format!("{members}{parts}"));
    waits(alpha, "", "beta was locked out").await;
}

#[tokio::test]
async fn a_change_by_hand_to_the_roster_is_undone_only_once_the_operator_agrees() {
    let pair = Pair::new().await;
    let alpha = &pair.alpha;
    alpha.put("network.toml", pair.file.split("[[vat]]").next().unwrap());
    let elsewhere = format!("member set beta --address {}", alpha.json("member card").await["addresses"][0]);
    for (command, why) in
        [("member remove beta --yes", "beta was locked out"), (&elsewhere, "the addresses of")]
    {
        alpha.ok(command).await;
        let roster = alpha.ok("member list").await;
        waits(alpha, "", why).await;
        assert_eq!(alpha.ok("member list").await, roster);
        finishes(alpha, "--yes").await;
    }
}

#[tokio::test]
async fn a_copy_is_dropped_only_once_the_operator_agrees() {
    let mut shop = Workshop::new();
    let at = shop.init("alpha").await;
    let kernel = crate::network_file::entry(&at, "machines = ['a', 'a', 'a']").await;
    let file = format!("version = 1\nmachines.a = '127.0.0.1'\n{kernel}");
    at.put("network.toml", format!("{file}numbers = [1, 2, 4]"));
    at.ok("apply network.toml --copy 1").await;
    at.put("network.toml", file);
    waits(&at, "", "drops copy 4").await;
}

#[tokio::test]
async fn an_edit_of_the_file_undoes_no_change_by_hand_unasked() {
    let pair = paying_pair().await;
    pair.beta.call(r#"ledger mandate '"alpha"' '{"debit": [], "limit": 500}'"#).await;
    for (from, to) in [("limit = 500", "limit = 7"), ("beta-mandate", "renamed")] {
        pair.edit(from, to);
        waits(&pair.beta, "", "may debit []").await;
        assert_eq!(pair.mandate().await["terms"]["debit"], json!([]));
    }
    pair.alpha.call(r#"escrow disconnect '"beta"'"#).await;
    pair.alpha.put("network.toml", pair.file.replace("beta-teller", "renamed"));
    waits(&pair.alpha, "", "has been disconnected").await;
    assert_eq!(pair.alpha.call("escrow ledgers").await["rows"], json!([]));
}

#[tokio::test]
async fn what_was_closed_to_payments_by_name_by_hand_is_not_reopened_unasked() {
    let pair = Pair::new().await;
    let open = without_references(&pair)
        .replace(r#":ledger""#, ":ledger\"\naccept = 70")
        .replace(r#":escrow""#, ":escrow\"\npay_by_name = true");
    pair.alpha.put("network.toml", open);
    finishes(&pair.alpha, "").await;
    for (closer, getter, closed) in [
        ("ledger accept_members", "ledger acceptance", json!(null)),
        ("escrow pay_by_name false", "escrow pays_by_name", json!(false)),
    ] {
        pair.alpha.call(closer).await;
        waits(&pair.alpha, "", "--yes").await;
        assert_eq!(pair.alpha.call(getter).await, closed);
        finishes(&pair.alpha, "--yes").await;
    }
}

#[tokio::test]
async fn what_the_file_drops_is_revoked_before_anything_is_given_and_whatever_else_fails() {
    let pair = Pair::new().await;
    let (alpha, file) = (&pair.alpha, without_references(&pair));
    alpha.put("network.toml", [file, &mandate("old")].concat());
    alpha.ok(APPLY).await;
    alpha.put("network.toml", [file, &mandate("slip").replace("limit", "limt"), &mandate("new")].concat());
    let ran = alpha.run(format_args!("{APPLY} --yes")).await;
    assert!(
        ran.code == Some(3) && ran.out.starts_with("Revoked") && ran.out.contains("BadArguments"),
        "{ran:#?}"
    );
    assert_eq!(in_force(alpha).await, ["new"]);
}

#[tokio::test]
async fn every_mandate_that_the_file_drops_is_revoked_while_the_directory_is_down() {
    let pair = Pair::new().await;
    let (alpha, file) = (&pair.alpha, enrolled(&pair).await);
    alpha.put("network.toml", file.clone() + &mandate("first") + &mandate("second"));
    alpha.ok(APPLY).await;
    pair.beta.ok("stop").await;
    alpha.put("network.toml", file);
    tokio::select! {
        _ = alpha.run("apply network.toml --yes") => {}
        () = crate::harness::eventually("both were revoked", async || in_force(alpha).await.is_empty()) => {}
    }
    assert_eq!(in_force(alpha).await, [""; 0]);
}

#[tokio::test]
async fn a_reference_whose_urls_were_revoked_is_still_followed_and_taken_back() {
    let pair = paying_pair().await;
    for url in pair.beta.rows("url list --all").await {
        pair.beta.ok(format_args!("url revoke {} --yes", url["id"])).await;
    }
    assert_eq!(pair.beta.ok(APPLY).await, "Nothing to change.");
    pair.beta.put("network.toml", without_references(&pair));
    finishes(&pair.beta, "--yes").await;
    assert_eq!(in_force(&pair.beta).await, [""; 0]);
}

#[tokio::test]
async fn after_a_restore_what_a_forgotten_file_gave_is_named_and_what_it_renewed_is_taken() {
    let mut pair = Pair::new().await;
    let (alpha, plain) = (pair.alpha.clone(), enrolled(&pair).await);
    let file = plain.clone() + &mandate("renewed");
    alpha.put("network.toml", &file);
    alpha.ok(APPLY).await;
    alpha.ok("backup saved").await;
    for later in [plain, file.replace(r#":ledger""#, ":ledger\"\naccept = 70") + &mandate("forgotten")] {
        alpha.put("network.toml", later);
        finishes(&alpha, "--yes").await;
    }
    alpha.ok("stop").await;
    alpha.ok("restore saved --new-incarnation --yes").await;
    pair.running.push(pair.shop.run(&alpha).await);
    for vat in ["ledger", "escrow"] {
        alpha.until(format_args!("call {vat} recovery"), r#""open":true"#).await;
    }
    alpha.put("network.toml", file);
    crate::harness::eventually("URLs were back", async || !alpha.ok("url list").await.contains("lost")).await;
    waits(&alpha, "--yes", r#"have: `accept_members`, the mandate "forgotten", the pinned URL"#).await;
    finishes(&alpha, "--keep ledger").await;
}

#[tokio::test]
async fn a_new_name_or_port_is_waited_for_until_the_kernel_has_restarted() {
    let mut pair = Pair::new().await;
    let members = pair.file.split("[[vat]]").next().unwrap();
    pair.alpha.put("network.toml", members.replace("alpha", "first"));
    for _ in 0..2 {
        waits(&pair.alpha, "", "restart the kernel").await;
    }
    pair.alpha.ok("stop").await;
    pair.running.push(pair.shop.run(&pair.alpha).await);
    finishes(&pair.alpha, "").await;
}

#[tokio::test]
async fn arguments_match_in_any_order_and_a_reference_that_cannot_be_checked_is_named() {
    let pair = Pair::new().await;
    let beta = &pair.beta;
    beta.put(
        "shop.ts",
        r#"import { Stored } from "@vatkeep/vat";
        export default class Shop extends Stored {
          constructor(terms: { limit: number, fee: number }) { super(); }
          card(): Card { return new Card(); }
        }
        class Card extends Stored {}"#,
    );
    beta.ok(r#"vat deploy shop shop.ts '{"limit": 6, "fee": 1}'"#).await;
    let parts = "[[vat]]\nkernel = 'beta'\nname = 'shop'\nmodule = 'shop.ts'\nargs = [{ limit = 6, fee = 1 }]\n\
                 [[reference]]\nname = 'card'\nkernel = 'beta'\nvat = 'shop'\nmethod = 'card'";
    beta.put("network.toml", pair.file.replace(TELLER, parts));
    let ran = beta.run(APPLY).await;
    assert!(ran.code == Some(0) && ran.err.contains("card cannot be checked"), "{ran:#?}");
}

#[tokio::test]
async fn joining_again_leaves_what_the_operator_has_narrowed() {
    let mut shop = Workshop::new();
    let at = shop.init("bank").await;
    let _running = shop.run(&at).await;
    found(std::slice::from_ref(&at)).await;
    at.ok("join change.toml --accept 100").await;
    at.call("ledger accept_members 100 '[[1, 5]]'").await;
    at.call(r#"ledger mandate '"member:bank"' '{"debit": [[1, 1]], "limit": 3}'"#).await;
    at.call(r#"escrow disconnect '"bank"'"#).await;
    at.ok("join change.toml --accept 50").await;
    assert_eq!(at.call("ledger acceptance").await, json!({ "limit": 50, "credit": [[1, 5]] }));
    assert_eq!(at.call("ledger mandates").await["rows"][0]["terms"]["limit"], 3);
}

#[tokio::test]
async fn nothing_is_given_by_a_ledger_that_has_yet_to_hear_what_was_changed_by_hand() {
    let mut pair = Pair::new().await;
    let (alpha, file) = (pair.alpha.clone(), enrolled(&pair).await + &mandate("m"));
    for (limit, then) in [
        ("limit = 9", "backup saved"),
        ("limit = 5", r#"call ledger mandate '"m"' '{"debit": [], "limit": 0}'"#),
    ] {
        alpha.put("network.toml", file.replace("limit = 9", limit));
        alpha.ok(APPLY).await;
        alpha.ok(then).await;
    }
    pair.beta.ok("stop").await;
    alpha.ok("stop").await;
    alpha.ok("restore saved --new-incarnation --yes").await;
    pair.running.push(pair.shop.run(&alpha).await);
    let directory_returns = async {
        let enrols = async || {
            alpha.ok("action export").await.rsplit("start on a backup").next().unwrap().contains(".enrol")
        };
        crate::harness::eventually("apply had begun", enrols).await;
        crate::harness::eventually_within(5, async || {
            alpha.ok("action export").await.contains(r#"limit\":5"#)
        })
        .await;
        pair.shop.run(&pair.beta).await
    };
    let (_, _beta) = tokio::join!(waits(&alpha, "", ""), directory_returns);
    alpha.until("call ledger recovery", r#""open":true"#).await;
    assert_eq!(alpha.call("ledger mandates").await["rows"][0]["terms"]["limit"], 0);
}

#[tokio::test]
async fn after_a_restore_a_taker_that_only_a_forgotten_file_had_is_named() {
    let mut pair = Pair::new().await;
    let (alpha, file) = (pair.alpha.clone(), enrolled(&pair).await + &mandate("m"));
    let unshared = file.replace("to = ['beta']", "");
    for (file, then) in [(&unshared, "backup saved"), (&file, "status")] {
        alpha.put("network.toml", file);
        alpha.ok(APPLY).await;
        alpha.ok(then).await;
    }
    let name = std::fs::read_to_string(alpha.0.join("references/m.ref")).unwrap();
    let given = json!({ "$ref": pair.beta.ok(format_args!("ref import {name}")).await });
    pair.beta.ok("vat deploy taker example:escrow").await;
    pair.beta.call(format_args!(r#"taker connect '"alpha"' '{given}'"#)).await;
    alpha.ok("stop").await;
    alpha.ok("restore saved --new-incarnation --yes").await;
    pair.running.push(pair.shop.run(&alpha).await);
    for vat in ["ledger", "escrow"] {
        alpha.until(format_args!("call {vat} recovery"), r#""open":true"#).await;
    }
    alpha.put("network.toml", unshared);
    waits(&alpha, "--yes", r#"beta's use of the mandate "m""#).await;
    alpha.put("network.toml", file);
    finishes(&alpha, "").await;
}

#[tokio::test]
#[should_panic = "the money has no line"]
async fn known_issue_money_that_comes_back_after_a_restore_has_no_line_in_the_record() {
    let mut pair = Pair::new().await;
    let alpha = pair.alpha.clone();
    enrolled(&pair).await;
    for line in
        ["backup saved", "call ledger open_accounts 1 1 999", "stop", "restore saved --new-incarnation --yes"]
    {
        alpha.ok(line).await;
    }
    pair.running.push(pair.shop.run(&alpha).await);
    alpha.until("call ledger balance 1", r#""balance":999"#).await;
    assert!(alpha.ok("action export").await.contains("[1,1,999]"), "the money has no line");
}

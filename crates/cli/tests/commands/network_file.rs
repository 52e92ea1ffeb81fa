//! One file for the whole network, of which each member applies its own part.

use std::fs;

use crate::harness::{At, Workshop};
use crate::operators::pay;

async fn entry(at: &At, rest: &str) -> String {
    let card = at.json("member card").await;
    format!("[[kernel]]\nname = {}\nid = {}\nkeys = {}\n{rest}\n", card["name"], card["id"], card["keys"])
}

const PARTS: &str = r#"
[[vat]]
kernel = "alpha"
name = "escrow"
module = "example:escrow"

[[vat]]
kernel = "alpha"
name = "ledger"
module = "example:ledger"

[[vat]]
kernel = "beta"
name = "ledger"
module = "example:ledger"

[[reference]]
name = "beta-teller"
kernel = "beta"
vat = "ledger"
method = "teller"
to = ["alpha"]
"#;

#[tokio::test]
async fn each_member_applies_its_own_part_and_applying_again_changes_nothing() {
    let mut shop = Workshop::new();
    let (alpha, beta) = (shop.init("alpha").await, shop.init("beta").await);
    let mut file = "version = 1\n[machines]\nbox = \"127.0.0.1\"\n".to_owned();
    for at in [&alpha, &beta] {
        file += &entry(at, &format!("machines = [\"box\"]\nport = {}", shop.ports(3))).await;
    }
    file += PARTS;
    alpha.put("network.toml", &file);
    beta.put("network.toml", format!("\u{feff}{}", file.replace('\n', "\r\n")));

    for at in [&alpha, &beta] {
        assert_eq!(at.until("apply network.toml", "start the kernel").await.code, Some(3));
    }
    let _running = (shop.run(&alpha).await, shop.run(&beta).await);
    assert_eq!(alpha.until("apply network.toml", "ask beta's operator").await.code, Some(3));
    assert!(beta.ok("apply network.toml").await.contains("Send it privately to alpha"));
    fs::create_dir(alpha.0.join("references")).unwrap();
    let reference = "references/beta-teller.ref";
    fs::copy(beta.0.join(reference), alpha.0.join(reference)).unwrap();
    assert!(alpha.ok("apply network.toml").await.contains("Imported beta-teller"));

    for at in [&alpha, &beta] {
        let state =
            async || (at.ok("action export").await, at.json("status").await["kernel"]["rows"]["urls"].take());
        let before = state().await;
        assert_eq!(at.ok("apply network.toml").await, "Nothing to change.");
        assert_eq!(state().await, before);
        at.ok("call ledger open_accounts 1 1 500").await;
    }
    assert_eq!(beta.rows("vat list").await.len(), 1);
    let theirs =
        alpha.ok(format_args!("ref import {}", fs::read_to_string(alpha.0.join(reference)).unwrap())).await;
    pay(&alpha, "first", &alpha.ok("vat url ledger").await, &theirs).await;
    assert_eq!(beta.call("ledger balance 1").await["balance"], 700);
}

#[tokio::test]
async fn a_mistake_names_its_line_and_key_and_changes_nothing() {
    let mut shop = Workshop::new();
    let (alpha, beta) = (shop.init("alpha").await, shop.init("beta").await);
    let good = format!(
        "version = 1\n[machines]\nbox = \"127.0.0.1\"\nfar = \"far.example\"\n{}{}{PARTS}",
        entry(&alpha, "machines = [\"box\"]\nport = 7400").await,
        entry(&beta, "machines = ['box']\nport = 7410").await,
    );
    let before = alpha.ok("member list").await;
    for (right, wrong, error) in [
        ("version = 1", "version = 2", "line 1, key `version`"),
        ("far.example", "far.example:7400", "line 4, key `machines.far`"),
        ("port = 7410", "prot = 7410", "line 16, key `kernel[1].prot`"),
        ("port = 7410", "port = 7402", "line 16, key `kernel.1.port`: alpha also uses"),
        ("['box']", "['bx']", "line 15, key `kernel.1.machines`"),
        (
            "['box']",
            "['far']",
            "line 9, key `kernel.0.machines`: a network that spans machines has three copies",
        ),
        ("['box']", "['box', 'box']", "line 15, key `kernel.1.machines`"),
        ("to = [\"alpha\"]", "to = [\"gamma\"]", "line 38, key `reference.0.to`"),
        (
            "\"example:escrow\"",
            "\"example:escrow\"\nargs = [{ '$ref' = 'nothing' }]",
            "line 22, key `vat.0.args`",
        ),
        ("\"example:escrow\"", "\"example:escrow\"\nargs = [{ '$ref' = 'escrow' }]", "wait for each other"),
        ("\"example:escrow\"", "\"missing.wasm\"", "cannot read missing.wasm"),
    ] {
        alpha.put("network.toml", good.replace(right, wrong));
        alpha.refuses("apply network.toml", error).await;
    }
    assert_eq!(alpha.ok("member list").await, before);
}

//! The record of actions has a line for each change, however that was made, and a check passes only what was signed.

use std::fs;

use serde_json::json;

use crate::governors::{comes_to_list, enact, governed, restart};
use crate::harness::{At, VATKEEP, Workshop};
use crate::operators::exchange_cards;
use crate::remote::configure;

/// A module that lists nothing as routine.
pub fn unlisted_probe() -> Vec<u8> {
    let mut module = vatkeep_vats::PROBE.to_vec();
    while let Some(at) = module.windows(16).position(|it| it == b"vatkeep_routine:") {
        module[at + 15] = b'_';
    }
    module
}

async fn lines_with(at: &At, text: &str) -> usize {
    at.ok("action export").await.matches(text).count()
}

#[tokio::test]
async fn a_signer_is_named_by_its_card_in_either_form_and_by_no_rosters_file() {
    let mut shop = Workshop::new();
    let (bank, other) = (shop.init("bank").await, shop.init("other").await);
    let _running = shop.run(&bank).await;
    bank.ok("vat deploy questions example:questions").await;
    bank.put("export", bank.ok("action export").await);

    let joined = format!("{}\n{}", bank.ok("member card").await, other.ok("member card").await);
    for roster in [fs::read_to_string(bank.0.join("roster.toml")).unwrap(), joined] {
        bank.put("card", roster);
        bank.refuses("action verify export --card card", "keys that were withdrawn").await;
    }
    for form in ["", "--json"] {
        bank.put("card", bank.ok(format_args!("member card {form}")).await);
        bank.ok("action verify export --card card").await;
    }
}

#[tokio::test]
async fn no_number_of_calls_makes_a_method_routine() {
    let mut shop = Workshop::new();
    let bank = shop.init("bank").await;
    let _running = shop.run(&bank).await;
    bank.put("probe.wasm", unlisted_probe());
    let root = bank.ok("vat deploy probe probe.wasm").await;
    for _ in 0..105 {
        bank.ok(format_args!("call {root} caller")).await;
    }
    assert_eq!(lines_with(&bank, "probe.caller").await, 105);
}

#[tokio::test]
async fn a_command_that_cannot_print_is_recorded_with_its_failure() {
    let mut shop = Workshop::new();
    let bank = shop.init("bank").await;
    let _running = shop.run(&bank).await;
    bank.ok(format_args!("archive set {}", shop.dir.path().join("archive").display())).await;

    let mut unset = std::process::Command::new(VATKEEP);
    unset.args(["archive", "unset"]).env("VATKEEP_DIR", &bank.0);
    assert!(!unset.stdout(fs::File::create("/dev/full").unwrap()).output().unwrap().status.success());

    for text in ["run archive unset", "did not finish archive unset"] {
        assert_eq!(lines_with(&bank, text).await, 1, "{text}");
    }
}

#[tokio::test]
async fn edits_of_the_operators_and_the_settings_are_recorded_once() {
    let mut shop = Workshop::new();
    let bank = shop.init("bank").await;
    let (key, path) = (bank.ok("operator keygen ada.pem").await, bank.0.join("operators.toml"));
    let _first = shop.run(&bank).await;
    bank.ok("stop").await;
    fs::write(&path, format!("[[operator]]\nname = 'ada'\nkey = '{key}'\nrole = 'admin'\n")).unwrap();
    let port = shop.ports(1);
    configure(&bank, |config| config.admin_listen = Some(([127, 0, 0, 1], port).into()));
    let _second = shop.run(&bank).await;
    bank.ok("stop").await;
    fs::remove_file(path).unwrap();

    let _third = shop.run(&bank).await;
    for text in [&format!("{key} has the role admin"), &format!("{key} is no longer listed"), "admin_listen"]
    {
        assert_eq!(lines_with(&bank, text).await, 1, "{text}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn decisions_that_a_kernel_had_before_it_ran_are_recorded_once() {
    let (network, all) = governed(3, 1).await;
    all[0].ok("stop").await;
    enact(&all[1], "suspend k2").await;
    all[0].ok("charter submit change.toml").await;

    for _ in 0..2 {
        network.kill(0);
        restart(&network, 0).await;
        comes_to_list(&all[0], "k2", "keys", json!([])).await;
        assert_eq!(lines_with(&all[0], "signed by a, b").await, 1);
    }
}

#[tokio::test]
async fn a_call_that_fails_after_its_client_has_gone_and_its_kernel_has_restarted_gets_its_second_line() {
    let mut shop = Workshop::new();
    let (bank, peer) = (shop.init("bank").await, shop.init("peer").await);
    exchange_cards(&bank, &peer).await;
    let running = (shop.run(&bank).await, shop.run(&peer).await);
    for at in [&bank, &peer] {
        at.put("probe.wasm", unlisted_probe());
        at.ok("vat deploy probe probe.wasm").await;
    }
    let address = peer.call(r#"probe grant '"root"'"#).await;
    drop(running.1);
    let url = format!("{}/call_grant", bank.ok("vat url probe").await).parse().unwrap();
    let request = vatkeep_node::http_client(&url, None).unwrap().post(url);
    let client = tokio::spawn(request.body(json!([address, "root"]).to_string()).send());
    bank.until("action export", "probe.call_grant").await;
    client.abort();
    drop(running.0);

    let _running = shop.run(&bank).await;
    bank.ok("peer retire peer --yes").await;
    bank.until("action export", " failed: ").await;
}

#[tokio::test]
async fn a_record_that_went_back_with_a_restore_is_not_called_whole() {
    let mut shop = Workshop::new();
    let bank = shop.init("bank").await;
    let _running = shop.run(&bank).await;
    for line in ["backup saved", "vat deploy questions example:questions", "stop", "restore saved --yes"] {
        bank.ok(line).await;
    }
    let _running = shop.run(&bank).await;
    let said = bank.ok("action verify").await;
    assert!(said.contains("was restored at") && !said.contains("whole"), "{said}");
}

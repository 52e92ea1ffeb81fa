//! A URL that was given after the backup is lost, unless its vat [gives it again](crate::revived_urls). Its holder and the operator are told so.

use std::fs;

use vatkeep_local::Network;

use crate::harness::{At, Workshop};
use crate::revocations::{id, lose_and_restore, restore, three_copies, until_listed};

async fn deploy_probe(network: &Network) {
    network.deploy(0, "probe", vatkeep_vats::PROBE, serde_json::json!([])).await.unwrap();
}

async fn create(shop: &mut Workshop) -> (Network, At) {
    let (network, at, _) = crate::revocations::create(shop).await;
    deploy_probe(&network).await;
    (network, at)
}

/// Its object has no deed.
async fn make(at: &At) -> String {
    at.call("probe make").await["$ref"].as_str().unwrap().into()
}

async fn pinned(at: &At) -> String {
    let url = make(at).await;
    at.ok(format_args!("url pin {url}")).await;
    url
}

async fn lost(at: &At) -> Vec<String> {
    at.rows("url lost").await.iter().map(|row| row["id"].as_str().unwrap().into()).collect()
}

fn time_after(text: &str, words: &str) -> i64 {
    let date = text.split_once(words).unwrap().1.split(',').next().unwrap();
    date.parse::<jiff::Timestamp>().unwrap().as_second()
}

#[tokio::test]
async fn the_holder_of_a_lost_url_is_told_of_the_restore_and_what_to_do() {
    let mut shop = Workshop::new();
    let began = jiff::Timestamp::now().as_second();
    let (network, at) = create(&mut shop).await;
    let stranger = at.run(format_args!("call {} summary", "ab".repeat(16))).await.err;
    assert!(stranger.contains("UnknownUrl") && !stranger.contains("restored"), "{stranger}");
    at.ok("backup saved").await;
    let saved = jiff::Timestamp::now().as_second();
    let url = pinned(&at).await;
    restore(&network, &at, "saved").await;
    at.ok("stop").await;
    network.start_all().await.unwrap();

    let as_argument = format!(r#"call ledger revoke_reader '{{"$ref":"{url}"}}'"#);
    for line in [format!("call {url} summary --read"), format!("url pin {url}"), as_argument] {
        let told = at.run(&line).await.err;
        assert!(told.contains("UnknownUrl") && told.contains("ask whoever gave it for a new one"), "{told}");
        assert!((began..=saved).contains(&time_after(&told, "given since ")), "{told}");
        assert!(time_after(&told, "restored at ") >= saved, "{told}");
    }
}

#[tokio::test]
async fn a_repeat_under_a_lost_key_runs_only_if_nothing_tells_its_age() {
    let mut shop = Workshop::new();
    let (network, at) = create(&mut shop).await;
    let root = at.ok("vat url ledger").await;
    at.ok("backup saved").await;
    let dated = vatkeep_client::new_key();
    at.ok(format_args!("call {root} open_accounts 901 1 5 --key {dated}")).await;
    at.ok(format_args!("call {root} open_accounts 902 1 5 --key bare")).await;
    restore(&network, &at, "saved").await;

    for target in [&root, "ledger"] {
        let told = at.run(format_args!("call {target} open_accounts 901 1 5 --key {dated}")).await;
        assert!(told.code == Some(3) && told.err.contains("KeyLost (in doubt)"), "{told:?}");
    }
    assert_eq!(at.call(format_args!("{root} open_accounts 901 2 5 --key bare")).await, 2);
}

#[tokio::test]
async fn the_operator_is_told_just_which_pinned_urls_were_lost_until_they_are_dismissed() {
    let mut shop = Workshop::new();
    let (network, at) = create(&mut shop).await;
    let (kept, pinned_later) = (pinned(&at).await, make(&at).await);
    at.ok("backup older").await;
    at.ok(format_args!("url pin {pinned_later}")).await;
    let (made, revoked) = (pinned(&at).await, pinned(&at).await);
    let root = at.ok("vat deploy other example:ledger").await;
    let _leased = make(&at).await;
    at.ok(format_args!("url revoke {revoked} --yes")).await;
    at.ok("backup newer").await;
    let mut expected = [id(&made), id(&root)];
    expected.sort();

    restore(&network, &at, "older").await;
    at.ok("backup told").await;
    for backup in ["told", "older"] {
        assert_eq!(lost(&at).await, expected);
        restore(&network, &at, backup).await;
    }
    assert!(at.run("check").await.out.contains("WARNING: a restore has lost 2 of the pinned URLs"));
    let listing = at.run("url lost").await;
    assert!(listing.out.contains(&format!(" {}", &made.rsplit('/').next().unwrap()[..6])), "{listing:?}");
    assert!(!listing.err.contains("No whole"), "{listing:?}");
    let rest = at.rows(format_args!("url lost --from {}", u64_of(&expected[0]) + 1)).await;
    assert_eq!(Vec::from_iter(rest.iter().map(|row| &row["id"])), [&expected[1]]);
    at.refuses(format_args!("url pin {}", id(&made)), "a restore has lost").await;

    at.refuses("url dismiss", "--yes").await;
    at.ok("url dismiss --yes").await;
    for backup in ["older", "told", "newer"] {
        assert!(!at.run("check").await.out.contains("pinned URLs"));
        restore(&network, &at, backup).await;
        assert!(lost(&at).await.is_empty(), "{backup}");
        at.refuses(format_args!("url pin {made}"), "UnknownUrl").await;
        at.ok(format_args!("url pin {kept}")).await;
    }
}

fn u64_of(id: &str) -> u64 {
    id.parse::<vatkeep_kernel::admin::UrlId>().unwrap().0
}

#[tokio::test]
async fn a_later_backup_that_has_a_lost_url_gives_it_back() {
    let mut shop = Workshop::new();
    let (network, at) = create(&mut shop).await;
    at.ok("backup older").await;
    let made = pinned(&at).await;
    at.ok("backup newer").await;
    restore(&network, &at, "older").await;
    assert_eq!(lost(&at).await, [id(&made)]);
    restore(&network, &at, "newer").await;
    assert!(lost(&at).await.is_empty());
    at.ok(format_args!("url pin {made}")).await;
}

#[tokio::test]
async fn with_no_whole_list_the_operator_is_told_that_others_may_be_lost() {
    for is_copy_saved in [false, true] {
        let mut shop = Workshop::new();
        let (network, at) = create(&mut shop).await;
        at.ok("backup saved").await;
        let listed = pinned(&at).await;
        let (list, copy) = (at.0.join("urls.revoked"), at.0.join("copy"));
        fs::copy(&list, &copy).unwrap();
        pinned(&at).await;
        at.ok("stop").await;
        if is_copy_saved { fs::rename(&copy, &list) } else { fs::remove_file(&list) }.unwrap();
        restore(&network, &at, "saved").await;

        for line in ["url keep --yes", "url lost"] {
            assert!(at.run(line).await.err.contains("its holder needs a new one"), "{line}");
        }
        assert_eq!(lost(&at).await, Vec::from_iter(is_copy_saved.then(|| id(&listed))));
        assert_eq!(at.run("check").await.out.contains("lost at least 1 of"), is_copy_saved);
        at.ok("url dismiss --yes").await;
        assert_eq!(at.ok("url dismiss").await, "No pinned URL is known to be lost.");
    }
}

#[tokio::test]
async fn a_kernel_that_begins_again_with_no_backup_says_that_its_urls_are_lost() {
    let mut shop = Workshop::new();
    let (network, at, _) = crate::revocations::create(&mut shop).await;
    let root = at.ok("vat url ledger").await;
    network.wipe(network.slots()[0]).unwrap();
    at.ok("incarnation new --yes").await;
    network.start_all().await.unwrap();

    at.refuses(format_args!("call {root} summary"), "since its backup, if it had one").await;
    assert_eq!(lost(&at).await, [id(&root)]);
    assert!(at.run("check").await.out.contains("lost at least 1 of"));
}

#[tokio::test]
async fn a_lost_url_that_only_other_copies_list_is_named() {
    let (network, first, away) = three_copies().await;
    let at = At(network.dir(away));
    deploy_probe(&network).await;
    let backup = format!("{:?}", network.root().join("saved"));
    first.ok(format_args!("backup {backup}")).await;
    network.kill(away);
    let made = pinned(&first).await;
    until_listed(&first, &id(&made)).await;
    lose_and_restore(&network, &at, &format!("{backup} --new-incarnation")).await;
    network.start_all().await.unwrap();

    assert_eq!(lost(&at).await, [id(&made)]);
}

#[tokio::test]
#[should_panic = "a first try is refused"]
async fn known_issue_a_random_key_that_looks_dated_is_taken_for_a_repeat_after_a_restore() {
    let mut shop = Workshop::new();
    let (network, at) = create(&mut shop).await;
    at.ok("backup saved").await;
    restore(&network, &at, "saved").await;
    at.ok("call ledger open_accounts 901 1 5 --key 00c3f19a52be6d04e8a1b7f2395cd6e0").await;
    let told = at.run("call ledger open_accounts 902 1 5 --key 00c3f19a52be7d04e8a1b7f2395cd6e0").await;
    assert!(!told.err.contains("KeyLost"), "a first try is refused");
}

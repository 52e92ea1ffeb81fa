//! What was taken back, or pinned, stays so through restores.

use std::{fs, net::SocketAddr};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use vatkeep_local::{Network, Options, Slot};

use crate::harness::{At, Workshop, World, eventually};
use crate::remote::{Person, configure, open_port};

pub async fn create(shop: &mut Workshop) -> (Network, At, [SocketAddr; 1]) {
    let network = Network::create(Options { kernels: 1, copies: 1, ..World::options() }).unwrap();
    let at = At(network.dir(network.slots()[0]));
    let port = [open_port(shop, &at)];
    network.start_all().await.unwrap();
    at.ok("vat deploy ledger example:ledger").await;
    (network, at, port)
}

/// With a reader's URL, which the backup `saved` has.
async fn with_a_saved_url(shop: &mut Workshop) -> (Network, At, String) {
    let (network, at, _) = create(shop).await;
    let url = reader(&at, "ledger").await;
    at.ok("backup saved").await;
    until_listed(&at, "listed").await;
    (network, at, url)
}

/// With the one that leads, and one that follows.
pub async fn three_copies() -> (Network, At, Slot) {
    let network = Network::create(Options { kernels: 1, copies: 3, ..World::options() }).unwrap();
    network.start_all().await.unwrap();
    let leader = network.ready(0).await.unwrap();
    let first = At(network.dir(leader));
    first.ok("copies status --wait").await;
    (network, first, Slot { kernel: 0, copy: (leader.copy + 1) % 3 })
}

pub async fn lose_and_restore(network: &Network, at: &At, backup: &str) {
    network.slots().into_iter().for_each(|slot| network.wipe(slot).unwrap());
    at.ok(format_args!("restore {backup} --yes")).await;
}

pub async fn restore(network: &Network, at: &At, backup: &str) {
    at.run("stop").await;
    lose_and_restore(network, at, backup).await;
    network.start_all().await.unwrap();
}

pub async fn reader(at: &At, ledger: &str) -> String {
    at.call(format_args!("{ledger} reader")).await["$ref"].as_str().unwrap().into()
}

pub fn id(url: &str) -> String {
    vatkeep_kernel::admin::UrlId::of(url.parse::<vatkeep_client::Ref>().unwrap().0).to_string()
}

pub async fn until_listed(at: &At, text: &str) {
    let list = at.0.join("urls.revoked");
    let is_listed = async || fs::read_to_string(&list).is_ok_and(|it| it.contains(text));
    eventually(&format!("{} had {text}", list.display()), is_listed).await;
}

/// The file stays the same one.
pub fn forget_lines(at: &At, is_lost: impl Fn(&str) -> bool) {
    let list = at.0.join("urls.revoked");
    let lines = fs::read_to_string(&list).unwrap();
    fs::write(&list, Vec::from_iter(lines.lines().filter(|line| !is_lost(line))).join("\n")).unwrap();
}

/// Until the leader has listed these copies' lists, as they are now.
pub async fn until_met(leader: &At, copies: &[At]) {
    for copy in copies {
        let file = std::os::unix::fs::MetadataExt::ino(&copy.0.join("urls.revoked").metadata().unwrap());
        let is_met = |line: &str| {
            line.contains("beside") && line.contains(&format!(r#""{file}."#)) && !line.contains("null")
        };
        let list = leader.0.join("urls.revoked");
        let has_met = async || fs::read_to_string(&list).unwrap().lines().any(is_met);
        eventually(&format!("the leader met {}", copy.0.display()), has_met).await;
    }
}

/// What one try of a client is told, at this copy.
pub async fn answer(at: &At, url: &str) -> String {
    let address = vatkeep_node::Dir::new(&at.0).config().unwrap().client_listen;
    let token = url.rsplit('/').next().unwrap();
    let head = format!("POST /v1/refs/{token}/summary HTTP/1.1\r\nHost: kernel\r\nConnection: close");
    let request = format!("{head}\r\nContent-Type: application/json\r\nContent-Length: 2\r\n\r\n[]");
    let (mut socket, mut response) = (TcpStream::connect(address).await.unwrap(), String::new());
    socket.write_all(request.as_bytes()).await.unwrap();
    socket.read_to_string(&mut response).await.unwrap();
    let has_reached_its_vat = ["HTTP/1.1 200", "HTTP/1.1 422"].iter().any(|it| response.starts_with(it));
    if has_reached_its_vat { "served".into() } else { response }
}

async fn assert_suspended(at: &At, url: &str) {
    let told = answer(at, url).await;
    assert!(told.contains("vatkeep url keep"), "{told}");
    assert!(at.run("check").await.out.contains("URLs are suspended"));
}

#[tokio::test]
async fn a_restore_suspends_urls_unless_their_own_list_is_whole() {
    for fate in ["kept", "lost", "an old copy", "written by 0.7", "written by 0.6"] {
        let mut shop = Workshop::new();
        let (network, at, _) = create(&mut shop).await;
        let (kept, revoked) = (reader(&at, "ledger").await, reader(&at, "ledger").await);
        at.ok("backup saved").await;
        let (list, copy) = (at.0.join("urls.revoked"), at.0.join("copy"));
        fs::copy(&list, &copy).unwrap();
        at.ok(format_args!("url revoke {revoked} --yes")).await;
        network.kill(network.slots()[0]);
        let earlier = fs::read_to_string(&copy).unwrap();
        match fate {
            "kept" => Ok(()),
            "lost" => fs::remove_file(&list),
            "an old copy" => fs::rename(&copy, &list),
            "written by 0.7" => fs::write(&list, earlier + "\n{\"listed\":7}"),
            _ => fs::write(&list, ""),
        }
        .unwrap();
        restore(&network, &at, "saved").await;
        if fate != "kept" {
            assert_suspended(&at, &revoked).await;
            at.ok("stop").await;
            network.start_all().await.unwrap();
            assert_suspended(&at, &revoked).await;
            at.ok(format_args!("url revoke {} --yes", id(&revoked))).await;
            at.refuses("url keep", "--yes").await;
            at.ok("url keep --yes").await;
        }
        assert!(answer(&at, &revoked).await.contains("UrlRevoked"), "{fate}");
        assert_eq!(answer(&at, &kept).await, "served", "{fate}");
        assert_eq!(at.ok("url keep").await, "No URL is suspended.");

        // The loss does not reach a later backup, and stays with the earlier one.
        at.ok("backup later").await;
        restore(&network, &at, "later").await;
        assert_eq!(answer(&at, &kept).await, "served", "{fate}");
        restore(&network, &at, "saved").await;
        assert_eq!(answer(&at, &kept).await == "served", fate == "kept", "{fate}");
    }
}

#[tokio::test]
async fn a_revocation_is_not_confirmed_until_a_restore_would_know_of_it() {
    let mut shop = Workshop::new();
    let (_network, at, _) = create(&mut shop).await;
    let revoked = reader(&at, "ledger").await;
    until_listed(&at, "listed").await;
    let files = ["urls.revoked", "urls.unlisted"].map(|name| at.0.join(name));
    fs::remove_file(&files[0]).unwrap();
    files.iter().for_each(|file| fs::create_dir(file).unwrap());
    assert_ne!(at.run(format_args!("url revoke {revoked} --yes --timeout 2")).await.code, Some(0));
    files.iter().for_each(|file| fs::remove_dir(file).unwrap());
    at.ok(format_args!("url revoke {revoked} --yes")).await;
    assert!(fs::read_to_string(&files[0]).unwrap().contains(&id(&revoked)) || files[1].exists());
}

#[tokio::test]
async fn a_revocation_that_a_crash_kept_off_the_list_is_listed_by_its_repeat() {
    let mut shop = Workshop::new();
    let (network, at, revoked) = with_a_saved_url(&mut shop).await;
    // A write to a pipe that no one reads hangs.
    let (list, aside) = (at.0.join("urls.revoked"), at.0.join("aside"));
    fs::rename(&list, &aside).unwrap();
    rustix::fs::mkfifoat(rustix::fs::CWD, &list, rustix::fs::Mode::RWXU).unwrap();
    assert_ne!(at.run(format_args!("url revoke {revoked} --yes --timeout 2")).await.code, Some(0));
    network.kill(network.slots()[0]);
    fs::rename(&aside, &list).unwrap();
    network.start_all().await.unwrap();
    at.run(format_args!("url revoke {revoked} --yes")).await;
    assert!(answer(&at, &revoked).await.contains("UrlRevoked"));
    restore(&network, &at, "saved").await;
    assert!(answer(&at, &revoked).await.contains("UrlRevoked"), "the revoked URL works");
}

#[tokio::test]
#[should_panic = "the revoked URL works"]
async fn known_issue_a_list_that_goes_back_in_its_own_file_looks_whole() {
    let mut shop = Workshop::new();
    let (network, at, _) = create(&mut shop).await;
    let revoked = reader(&at, "ledger").await;
    at.ok("backup saved").await;
    let list = at.0.join("urls.revoked");
    let image = fs::read(&list).unwrap();
    at.ok(format_args!("url revoke {revoked} --yes")).await;
    at.ok("stop").await;
    fs::write(&list, image).unwrap();
    restore(&network, &at, "saved").await;
    assert_ne!(answer(&at, &revoked).await, "served", "the revoked URL works");
}

#[tokio::test]
async fn an_unfinished_demotion_is_finished_after_a_restore_and_only_once() {
    for is_list_lost in [false, true] {
        let mut shop = Workshop::new();
        let (network, at, port) = create(&mut shop).await;
        until_listed(&at, "listed").await;
        at.ok("backup saved").await;
        let root = Person::admit(&shop, &at, "ada", "admin", &port).await.ok("vat url ledger").await;
        let key = at.rows("operator list").await[0]["key"].take();
        let demote = format!("operator add ada {key} --role viewer");
        at.ok("stop").await;
        assert_eq!(at.run(format_args!("{demote} --yes")).await.code, Some(3));
        if is_list_lost {
            fs::remove_file(at.0.join("urls.revoked")).unwrap();
        }
        restore(&network, &at, "saved").await;
        at.ok(format_args!("{demote} --yes")).await;
        if is_list_lost {
            at.ok("url keep --yes").await;
        }
        at.refuses(format_args!("call {root} summary"), "UrlRevoked").await;

        until_listed(&at, "listed").await;
        until_listed(&at, "settled").await;
        at.ok("vat url ledger").await;
        at.ok("backup later").await;
        restore(&network, &at, "later").await;
        at.ok(demote).await;
    }
}

#[tokio::test]
async fn a_restored_copy_heeds_what_only_the_others_list_before_it_serves() {
    restore_at_a_copy_that_was_away(false).await;
}

#[tokio::test]
async fn a_restored_copy_that_serves_beside_a_new_one_suspends_urls() {
    restore_at_a_copy_that_was_away(true).await;
}

#[tokio::test]
async fn a_restore_suspends_urls_if_the_copies_that_went_on_without_it_have_lost_their_lists() {
    let network = Network::create(Options { kernels: 1, copies: 3, ..World::options() }).unwrap();
    network.start_all().await.unwrap();
    let first = network.ready(0).await.unwrap();
    let others = Vec::from_iter(network.slots().into_iter().filter(|it| *it != first));
    let at = At(network.dir(first));
    at.ok("copies status --wait").await;
    let root = at.ok("vat deploy ledger example:ledger").await;
    at.ok("backup saved").await;
    network.kill(first);
    let second = At(network.dir(network.ready(0).await.unwrap()));
    second.ok(format_args!("url revoke {} --yes", id(&root))).await;

    lose_and_restore(&network, &at, "saved --new-incarnation").await;
    // As if it had gone before it had heard of the others' lists, however slow this machine is.
    forget_lines(&at, |line| {
        line.contains("kept_by") || line.contains("beside") && !line.contains(r#""turn":0"#)
    });
    others.iter().for_each(|slot| fs::remove_file(network.dir(*slot).join("urls.revoked")).unwrap());
    network.start_all().await.unwrap();
    assert_suspended(&At(network.dir(network.ready(0).await.unwrap())), &root).await;
}

async fn restore_at_a_copy_that_was_away(serves_in_a_pair: bool) {
    let (network, first, away) = three_copies().await;
    let at = At(network.dir(away));
    let root = first.ok("vat deploy ledger example:ledger").await;
    let backup = format!("{:?}", network.root().join("saved"));
    first.ok(format_args!("backup {backup}")).await;
    until_met(&first, std::slice::from_ref(&at)).await;
    network.kill(away);
    first.ok(format_args!("url revoke {root} --yes")).await;
    until_listed(&first, "revoked").await;
    lose_and_restore(&network, &at, &format!("{backup} --new-incarnation")).await;
    network.start(away).unwrap();
    eventually("it answered", async || at.run("copies status").await.out.contains("COPY")).await;
    let pin = format!("url pin {root}");
    if serves_in_a_pair {
        let new = Slot { kernel: 0, copy: (away.copy + 1) % 3 };
        fs::remove_file(network.dir(new).join("urls.revoked")).unwrap();
        network.start(new).unwrap();
        At(network.dir(new)).until("copies status", "COPY").await;
        let is_listed = |member: &vatkeep_node::CopyMember| {
            [away, new].iter().any(|it| it.copy as u64 + 1 == member.number)
        };
        for slot in [away, new] {
            network
                .configure(slot, |config| config.copies.as_mut().unwrap().members.retain(is_listed))
                .unwrap();
            At(network.dir(slot)).run("member reload").await;
        }
        network.ready(0).await.unwrap();
        return assert_suspended(&at, &root).await;
    }
    network.start_all().await.unwrap();
    assert_eq!(at.ok("url keep --yes").await, "No URL is suspended.");
    at.refuses(pin, "UrlRevoked").await;
}

#[tokio::test]
async fn a_revocation_that_could_not_be_listed_is_listed_later_even_after_a_crash() {
    for crashes in [false, true] {
        let mut shop = Workshop::new();
        let (network, at, _) = create(&mut shop).await;
        let (kept, revoked) = (reader(&at, "ledger").await, reader(&at, "ledger").await);
        at.ok("backup saved").await;
        until_listed(&at, "listed").await;
        let (list, aside) = (at.0.join("urls.revoked"), at.0.join("aside"));
        fs::rename(&list, &aside).and_then(|()| fs::create_dir(&list)).unwrap();
        at.ok(format_args!("url revoke {revoked} --yes")).await;
        eventually("it warned", async || at.run("check").await.out.contains("cannot write urls.revoked"))
            .await;
        if crashes {
            network.kill(network.slots()[0]);
        }
        rustix::fs::renameat_with(
            rustix::fs::CWD,
            &aside,
            rustix::fs::CWD,
            &list,
            rustix::fs::RenameFlags::EXCHANGE,
        )
        .unwrap();
        if crashes {
            network.start_all().await.unwrap();
        }
        until_listed(&at, if crashes { "live" } else { "revoked" }).await;
        restore(&network, &at, "saved").await;
        at.ok("url keep --yes").await;
        at.refuses(format_args!("url pin {revoked}"), "UrlRevoked").await;
        at.ok(format_args!("url pin {kept}")).await;
    }
}

#[tokio::test]
async fn a_withdrawal_on_an_older_backup_holds_in_a_newer_one() {
    let mut shop = Workshop::new();
    let (network, at, port) = create(&mut shop).await;
    let ada = Person::admit(&shop, &at, "ada", "admin", &port).await;
    let spared = reader(&at, &ada.ok("vat url ledger").await).await;
    at.ok("backup older").await;
    let root = ada.ok("vat deploy other example:ledger").await;
    let made = reader(&ada.0, &root).await;
    ada.ok("ref share other").await;
    at.ok(format_args!("url pin {made}")).await;
    at.ok("backup newer").await;
    until_listed(&at, "shared").await;
    restore(&network, &at, "older").await;
    at.ok(format_args!("operator withdraw ada --yes --keep {}", id(&spared))).await;
    until_listed(&at, "settled").await;
    restore(&network, &at, "newer").await;
    at.refuses(format_args!("url pin {root}"), "UnknownUrl").await;
    at.refuses(format_args!("url pin {made}"), "UrlRevoked").await;
    at.refuses("ref share other", "was closed").await;
    at.ok(format_args!("url pin {spared}")).await;
}

#[tokio::test]
async fn a_url_that_was_pinned_after_the_backup_is_pinned_after_its_restore() {
    let mut shop = Workshop::new();
    let (network, at, _) = create(&mut shop).await;
    let (pinned, leased) = (reader(&at, "ledger").await, reader(&at, "ledger").await);
    at.ok("backup saved").await;
    at.ok(format_args!("url pin {pinned}")).await;
    until_listed(&at, &id(&pinned)).await;
    restore(&network, &at, "saved").await;
    let rows = at.rows("url list").await;
    let is_pinned = |url| rows.iter().find(|row| row["id"] == id(url)).unwrap()["lease_s"].is_null();
    assert!(is_pinned(&pinned) && !is_pinned(&leased), "{rows:?}");
}

#[tokio::test]
async fn a_promotion_takes_nothing_back_after_a_restore_whose_record_shows_no_lower_role() {
    let mut shop = Workshop::new();
    let (network, at, port) = create(&mut shop).await;
    let root = at.ok("vat url ledger").await;
    Person::admit(&shop, &at, "otto", "viewer", &port).await;
    let key = at.rows("operator list").await[0]["key"].take();
    at.ok("backup before").await;
    at.ok(format_args!("operator add otto {key} --role auditor")).await;
    for backup in ["before", "after"] {
        at.ok("stop").await;
        fs::remove_file(at.0.join("urls.revoked")).ok();
        restore(&network, &at, backup).await;
        at.ok(format_args!("operator add otto {key} --role operator")).await;
        at.ok("url keep --yes").await;
        at.ok(format_args!("call {root} summary")).await;
        if backup == "before" {
            at.ok("backup after").await;
        }
    }
}

#[tokio::test]
async fn what_a_kept_url_has_made_or_makes_later_outlasts_the_withdrawal_and_a_restore() {
    let mut shop = Workshop::new();
    let (network, at, port) = create(&mut shop).await;
    network.deploy(0, "probe", vatkeep_vats::PROBE, serde_json::json!([])).await.unwrap();
    let ada = Person::admit(&shop, &at, "ada", "admin", &port).await;
    let make = async |url: &str| ada.0.call(format!("{url} make")).await["$ref"].as_str().unwrap().to_owned();
    let root = ada.ok("vat url probe").await;
    let (kept, other) = (make(&root).await, make(&root).await);
    let (early, others) = (make(&make(&kept).await).await, make(&make(&other).await).await);
    at.ok("backup before").await;
    at.ok(format_args!("operator withdraw ada --yes --keep {}", id(&kept))).await;
    let late = make(&kept).await;
    at.ok("backup after").await;
    until_listed(&at, "settled").await;
    restore(&network, &at, "after").await;
    for url in [&late, &early, &kept] {
        at.ok(format_args!("url pin {url}")).await;
    }
    at.refuses(format_args!("url pin {others}"), "UrlRevoked").await;
    restore(&network, &at, "before").await;
    at.ok(format_args!("url pin {early}")).await;
    at.refuses(format_args!("url pin {others}"), "UrlRevoked").await;
}

#[tokio::test]
async fn a_withdrawal_follows_what_was_made_through_urls_that_have_lapsed() {
    let mut shop = Workshop::new();
    let (network, at, port) = create(&mut shop).await;
    network.deploy(0, "probe", vatkeep_vats::PROBE, serde_json::json!([])).await.unwrap();
    at.ok("stop").await;
    configure(&at, |config| config.limits.lease_ms = 3000);
    network.start_all().await.unwrap();
    let ada = Person::admit(&shop, &at, "ada", "admin", &port).await;
    let make = async |url: String| {
        let made =
            serde_json::from_str::<serde_json::Value>(&ada.0.run(format!("call {url} make")).await.out);
        Some(made.ok()?["$ref"].as_str()?.to_owned())
    };
    let grandchild = async |url: &str| loop {
        if let Some(url) = make(make(url.into()).await.unwrap()).await
            && at.run(format!("url pin {url}")).await.code == Some(0)
        {
            break url;
        }
    };
    let root = ada.ok("vat url probe").await;
    let (kept, other) = (grandchild(&root).await, grandchild(&root).await);
    let spared = grandchild(&kept).await;
    let have_lapsed = async || at.rows("url list").await.iter().all(|row| row["lease_s"].is_null());
    crate::harness::eventually("the leases ended", have_lapsed).await;
    at.ok(format_args!("operator withdraw ada --yes --keep {}", id(&kept))).await;
    at.ok(format_args!("url pin {spared}")).await;
    at.refuses(format_args!("url pin {other}"), "Url").await;
}

#[tokio::test]
async fn a_restore_suspends_urls_if_a_revocation_was_lost_before_it_could_be_listed() {
    let mut shop = Workshop::new();
    let (network, at, revoked) = with_a_saved_url(&mut shop).await;
    let (list, aside) = (at.0.join("urls.revoked"), at.0.join("aside"));
    fs::rename(&list, &aside).and_then(|()| fs::create_dir(&list)).unwrap();
    at.ok(format_args!("url revoke {revoked} --yes")).await;
    network.kill(network.slots()[0]);
    fs::remove_dir(&list).and_then(|()| fs::rename(&aside, &list)).unwrap();
    restore(&network, &at, "saved").await;
    assert_suspended(&at, &revoked).await;
    eventually("it listed the hole", async || !at.0.join("urls.unlisted").exists()).await;
    restore(&network, &at, "saved").await;
    assert_suspended(&at, &revoked).await;
}

#[tokio::test]
async fn no_lease_ends_after_a_restore_that_may_have_undone_a_pin_of_0_6() {
    let mut shop = Workshop::new();
    let (network, at, _) = create(&mut shop).await;
    at.ok("stop").await;
    configure(&at, |config| config.limits.lease_ms = 4000);
    network.start_all().await.unwrap();
    let pinned = reader(&at, "ledger").await;
    at.ok("backup saved").await;
    at.ok(format_args!("url pin {pinned}")).await;
    at.ok("stop").await;
    // As 0.6 leaves it.
    fs::write(at.0.join("urls.revoked"), "").unwrap();
    network.start_all().await.unwrap();
    until_listed(&at, "listed").await;
    restore(&network, &at, "saved").await;
    tokio::time::sleep(std::time::Duration::from_secs(5)).await;
    at.ok("url keep --pin --yes").await;
    assert_eq!(answer(&at, &pinned).await, "served");
    assert!(at.rows("url list").await.iter().all(|row| row["lease_s"].is_null()), "it has a lease again");
}

#[tokio::test]
async fn each_url_counts_as_shown_to_an_operator_who_acted_under_0_6() {
    for spares in [false, true] {
        let mut shop = Workshop::new();
        let (network, at, port) = create(&mut shop).await;
        let (root, made) = (at.ok("vat url ledger").await, reader(&at, "ledger").await);
        at.ok("stop").await;
        // All that 0.6 recorded of showing her a root.
        vatkeep_node::Dir::new(&at.0).leave_note("ada", "ask for Root").unwrap();
        network.start_all().await.unwrap();
        at.until("action export", "ask for Root").await;
        for name in ["ada", "bob"] {
            Person::admit(&shop, &at, name, "admin", &port).await.ok("call ledger summary").await;
        }
        let later = at.ok("vat deploy other example:ledger").await;

        at.ok("operator withdraw bob").await;
        assert_eq!(at.run("operator withdraw ada").await.code, Some(3));
        at.ok(format_args!("operator withdraw ada {}", if spares { "--keep-unrecorded" } else { "--yes" }))
            .await;
        for url in [&root, &made] {
            assert_eq!(answer(&at, url).await == "served", spares);
        }
        let next = at.ok("vat url ledger").await;
        at.ok("operator withdraw ada --yes").await;
        for url in [&later, &next] {
            assert_eq!(answer(&at, url).await, "served");
        }
    }
}

/// Ada shares a ledger, and is withdrawn. Returns whether a member can then call it.
async fn is_share_usable(is_imported_first: bool) -> bool {
    let mut shop = Workshop::new();
    let (bank, member) = (shop.init("bank").await, shop.init("member").await);
    crate::operators::exchange_cards(&bank, &member).await;
    let port = [open_port(&mut shop, &bank)];
    let (mut _bank, _member) = (shop.run(&bank).await, shop.run(&member).await);
    let ada = Person::admit(&shop, &bank, "ada", "admin", &port).await;
    bank.ok("vat deploy ledger example:ledger").await;
    let import = format!("ref import {}", ada.ok("ref share ledger").await);
    let call = async || member.run(format_args!("call {} summary", member.ok(&import).await)).await;
    if is_imported_first {
        assert_eq!(call().await.code, Some(0));
        bank.ok("operator withdraw ada --yes").await;
    } else {
        for line in ["backup saved", "operator withdraw ada --yes", "stop", "restore saved --yes"] {
            bank.ok(line).await;
        }
        fs::remove_file(bank.0.join("urls.revoked")).unwrap();
        _bank = shop.run(&bank).await;
    }
    call().await.code == Some(0)
}

#[tokio::test]
#[should_panic = "the member can use it"]
async fn known_issue_a_member_keeps_what_a_withdrawn_operator_shared_with_it() {
    assert!(!is_share_usable(true).await, "the member can use it");
}

#[tokio::test]
async fn a_restore_with_no_list_lets_no_member_import_a_reference_that_may_have_been_closed() {
    assert!(!is_share_usable(false).await, "the member can use it");
}
